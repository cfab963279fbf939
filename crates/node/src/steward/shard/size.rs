//! What size a shard's next tables should have.

use std::time::Duration;

use hotshard_format::peer::Cursor;
use hotshard_format::table::KEYS_PER_BUCKET;
use hotshard_format::time::Moment;

use super::index::Index;

/// A table shrinks to this many keys for each bucket, if that is at most two fifths
/// of its size. It grows by half at about five, so neither undoes the other.
const KEYS_FOR_BUCKET: u32 = 3;
const GAIN: (u32, u32) = (2, 5);
/// The same in a shortage.
const SNUG_KEYS_FOR_BUCKET: u32 = KEYS_PER_BUCKET;
const SNUG_GAIN: (u32, u32) = (2, 3);
/// A table is rebuilt at the same size only if it has at most this many keys for each bucket.
pub const MOST_KEYS_FOR_BUCKET: u32 = 5;
/// A table must be that sparse for this long. One that is emptied to be loaded again keeps its size.
const SPARSE_FOR: Duration = Duration::from_secs(10);

/// Small tables grow fast, so that a bulk load rebuilds them only a few times.
pub fn larger(buckets: u32) -> u32 {
    let wanted = match buckets {
        ..64 => buckets * 4,
        64..1024 => buckets * 2,
        _ => buckets + buckets.div_ceil(2),
    };
    Cursor::grown(buckets, wanted)
}

/// The next size of a table whose cluster began with `first`, if it needs only `wanted` and that `gain`s enough.
fn shrunk(buckets: u32, wanted: u32, first: u32, gain: (u32, u32)) -> Option<u32> {
    let grown = std::iter::successors(Some(first), |&size| (size < buckets).then(|| larger(size)));
    Cursor::shrunk(buckets, wanted, grown).filter(|shrunk| shrunk * gain.1 <= buckets * gain.0)
}

fn smaller(buckets: u32, keys: u32, least: u32) -> Option<u32> {
    shrunk(buckets, keys.div_ceil(KEYS_FOR_BUCKET).max(least), least, GAIN)
}

/// The size for a table when the pool has no room, which keeps none for keys that are only expected.
pub fn snug(buckets: u32, keys: u32, first: u32) -> Option<u32> {
    shrunk(buckets, keys.div_ceil(SNUG_KEYS_FOR_BUCKET), first, SNUG_GAIN)
}

/// Watches for a table that deletes have left far too large.
#[derive(Default)]
pub struct Sparseness {
    since: Option<Moment>,
    /// The slots that the tally leaves out, when the whole index was last in memory.
    hidden: u32,
    /// The size to shrink to, once it is time.
    pub wanted: Option<u32>,
}

impl Sparseness {
    pub fn put_off(&mut self) {
        (self.since, self.wanted) = (None, None);
    }

    /// No table shrinks below `least`, which is the size that the cluster was created with, unless the pool
    /// `is_full`.
    pub fn follow(&mut self, index: &Index, least: u32, is_full: bool, now: Moment) {
        let visible = index.tally.of_table();
        if let (Some(all), Some(visible)) = (index.keys(), visible) {
            self.hidden = all - visible;
        }
        let size = visible.and_then(|keys| smaller(index.buckets(), keys + self.hidden, least));
        self.since = size.map(|_| self.since.unwrap_or(now));
        self.wanted = size.filter(|_| self.since.is_some_and(|since| now - since >= SPARSE_FOR));
        if is_full {
            let size = visible.and_then(|keys| snug(index.buckets(), keys + self.hidden, least));
            self.wanted = size.filter(|size| *size <= index.buckets() / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_table_shrinks_fifteen_times_and_then_keeps_its_size() {
        for first in [2, 63, 64, 1000] {
            let regrown = |size| std::iter::successors(Some(size), |&it| Some(larger(it))).nth(4);
            let cycles = std::iter::successors(Some(first), |&it| smaller(regrown(it)?, 0, first));
            assert_eq!(cycles.take(40).count(), 16, "{first}");
        }
    }

    proptest! {
        /// Each step grows the table, or else deletes down to that many keys, if that is odd in a shortage.
        #[test]
        fn a_cursor_restarts_in_every_later_table(
            first in 2u32..3000,
            steps in proptest::collection::vec(proptest::option::weighted(0.3, 0u32..20_000), 1..200),
        ) {
            let mut sizes = vec![first];
            for step in steps {
                let last = sizes[sizes.len() - 1];
                let next = match step {
                    None => Some(larger(last)).filter(|_| last < Cursor::BUCKETS),
                    Some(keys) if keys % 2 == 1 => snug(last, keys, first),
                    Some(keys) => smaller(last, keys, first),
                };
                let Some(next) = next else { continue };
                let least = if step.is_some_and(|keys| keys % 2 == 1) { 1 } else { first.min(last) };
                prop_assert!((least..=Cursor::BUCKETS).contains(&next));
                prop_assert!(sizes.iter().all(|&old| Cursor(0).at(1, old).bucket(next) == 0));
                sizes.push(next);
            }
        }
    }
}
