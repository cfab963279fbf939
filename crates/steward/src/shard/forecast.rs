//! Lets tables grow at once to the size that a load will need.
//!
//! All tables fill together, and a fast load stands still while they grow. So it says how many keys it has,
//! and tables skip the sizes that those would overfill. They end about as large as by growing step by step.

use std::time::Duration;

use hotshard_context::Context;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::peer::Cursor;
use hotshard_format::table::{Geometry, Layout};
use hotshard_format::time::Moment;
use hotshard_map::{INDEX_BYTES_PER_KEY, Map, Space};

use super::size::larger;
use crate::log::segments::capacity;

/// Nearly every table must grow before it has this multiple of its capacity.
const CROWDED: (u64, u64) = (11, 8);
/// A load that has said nothing for this long has ended.
const LASTS: Duration = Duration::from_millis(500);
/// Inserts wait for new tables. So skipping adds at most this much to a steward's, which a gigabit link
/// takes to both replicas in a second.
const MOST_ADDED: u64 = 64 << 20;
/// Whatever is announced, it takes neither all tables past this part of the pool, nor a steward's past its memory.
const POOL_SHARE: u64 = 4;

#[derive(Default)]
pub struct Forecast {
    /// The cluster will have at least so many.
    keys: u64,
    until: Moment,
}

/// How far one table may skip.
#[derive(Clone, Copy)]
pub struct Leap {
    keys: u64,
    most_added: u64,
    most_buckets: u64,
}

impl Forecast {
    pub fn hear(&mut self, keys: u64, now: Moment) {
        if keys >= self.keys || now >= self.until {
            *self = Self { keys, until: now + LASTS };
        }
    }

    /// Whether a load runs that has at least one key for each bucket of such a table.
    pub fn would_fill(&self, map: &Map, buckets: u32, now: Moment) -> bool {
        now < self.until && self.keys >= u64::from(buckets) * map.shards.len() as u64
    }

    /// For a steward of so many shards, while a load runs and the pool has room.
    pub fn leap(&self, ctx: &Context, own: u64) -> Option<Leap> {
        let all = ctx.map.shards.len() as u64;
        (ctx.now < self.until && own > 0 && ctx.map.globals.space == Space::Ample).then(|| Leap {
            keys: self.keys / all,
            most_added: MOST_ADDED / BUCKET_BYTES / own,
            most_buckets: (capacity(&ctx.map) / POOL_SHARE / BUCKET_BYTES / all).min(
                Layout::Narrow.buckets_for(ctx.config.index_budget() / INDEX_BYTES_PER_KEY / own),
            ),
        })
    }
}

impl Leap {
    /// The size for a table of so many `buckets`, which would otherwise get the `next`.
    pub fn size(self, buckets: u32, next: Geometry) -> Geometry {
        let most = self.most_buckets.min(u64::from(buckets) + self.most_added);
        let mut size = next;
        while (buckets + 1..Cursor::BUCKETS).contains(&size.buckets)
            && size.capacity() * CROWDED.0 / CROWDED.1 < self.keys
            && u64::from(larger(size.buckets)) <= most
        {
            size = Geometry::new(larger(size.buckets), size.layout);
        }
        size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_grows_skips_only_the_sizes_that_are_too_small_and_only_within_bounds() {
        let leap = |keys| Leap { keys, most_added: 1 << 20, most_buckets: 1 << 20 };
        let size = |leap: Leap, old, next| leap.size(old, Geometry::wide(next)).buckets;
        let sizes = [0, 352, 353, 5120, 7812].map(|keys| size(leap(keys), 16, 64));
        assert_eq!(sizes, [64, 64, 128, 1024, 1536]);
        assert_eq!(leap(5120).size(16, Geometry::narrow(64)), Geometry::narrow(1536));
        assert_eq!([65, 256].map(|next| size(leap(7812), 256, next)), [65, 256]);
        assert!(((1 << 19)..=1 << 20).contains(&size(leap(u64::MAX), 16, 64)));
        assert_eq!(size(Leap { most_added: 1000, ..leap(7812) }, 16, 64), 512);
        assert_eq!(size(Leap { most_buckets: 10, ..leap(7812) }, 16, 64), 64);
    }
}
