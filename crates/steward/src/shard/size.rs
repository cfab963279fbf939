//! What size a shard's next tables should have.

use std::time::Duration;

use hotshard_format::peer::Cursor;
use hotshard_format::table::{Geometry, Layout};
use hotshard_format::time::Moment;

use super::index::Index;

/// A table shrinks so that its keys are this part of its capacity, if that is at most two fifths
/// of its size. It grows by half at five quarters, so neither undoes the other.
const FILL: (u64, u64) = (3, 4);
const GAIN: (u32, u32) = (2, 5);
/// In a shortage it is wide and filled to its capacity, and this gain will do.
const SNUG_GAIN: (u32, u32) = (2, 3);
/// A table must be that sparse for this long. One that is emptied to be loaded again keeps its size.
const SPARSE_FOR: Duration = Duration::from_secs(10);

/// A table is rebuilt at the same size only if it has at most this many keys.
pub fn most_keys(table: Geometry) -> u64 {
    table.capacity() * 5 / 4
}

/// The table that follows a crowded one. It is narrow if the pool `affords` that at its size.
pub fn grown(old: Geometry, affords: impl Fn(u32) -> bool) -> Geometry {
    let next = Geometry::narrow(larger(old.buckets));
    let narrow = if next.capacity() > most_keys(old) {
        next
    } else {
        Geometry::narrow(larger(next.buckets))
    };
    if affords(narrow.buckets) { narrow } else { Geometry::wide(next.buckets) }
}

/// Whether a table of so many buckets still stands in for those of the size that its cluster was made with.
/// One that has shrunk is of another generation.
pub fn stands_in(buckets: u32, first: u32) -> bool {
    larger(buckets) <= first && Cursor::before(first, buckets) == buckets
}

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

fn smaller(buckets: u32, keys: u32, least: u32) -> Option<Geometry> {
    let wanted = Layout::Narrow.buckets_for(u64::from(keys) * FILL.1 / FILL.0) as u32;
    shrunk(buckets, wanted.max(least), least, GAIN).map(Geometry::narrow)
}

/// The table for a pool that has no room, which keeps none for keys that are only expected.
pub fn snug(buckets: u32, keys: u32, first: u32) -> Option<Geometry> {
    let size = shrunk(buckets, Layout::Wide.buckets_for(keys.into()) as u32, first, SNUG_GAIN)?;
    Some(Geometry::wide(size))
}

/// Watches for a table that deletes have left far too large.
#[derive(Default)]
pub struct Sparseness {
    since: Option<Moment>,
    /// The slots that the tally leaves out, when the whole index was last in memory.
    hidden: u32,
    /// The size to shrink to, once it is time.
    pub wanted: Option<Geometry>,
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
            self.wanted = size.filter(|size| size.buckets <= index.buckets() / 2);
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
            let cycles = std::iter::successors(Some(first), |&it| {
                Some(smaller(regrown(it)?, 0, first)?.buckets)
            });
            assert_eq!(cycles.take(40).count(), 16, "{first}");
        }
    }

    #[test]
    fn only_a_table_that_began_small_stands_in_for_the_first_size() {
        let (first, small) = (45_000, Cursor::before(45_000, 300));
        assert!(stands_in(small, first) && stands_in(larger(small), first));
        let shrunk = snug(first, 1000, first).unwrap().buckets;
        assert!(![first, shrunk, larger(shrunk)].iter().any(|&it| stands_in(it, first)));
    }

    proptest! {
        #[test]
        fn a_table_that_grows_gains_room_whatever_its_layout(
            buckets in prop_oneof![1u32..3000, 1u32..Cursor::BUCKETS * 3 / 4], is_wide: bool, is_ample: bool,
        ) {
            let old = Geometry::new(buckets, if is_wide { Layout::Wide } else { Layout::Narrow });
            let new = grown(old, |_| is_ample);
            prop_assert!(new.capacity() > most_keys(old) && Cursor::tells_apart(buckets, new.buckets));
            let is_narrow = new.buckets < Cursor::BUCKETS && is_ample;
            prop_assert_eq!(new.layout == Layout::Narrow, is_narrow);
        }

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
                    Some(keys) if keys % 2 == 1 => snug(last, keys, first).map(|it| it.buckets),
                    Some(keys) => smaller(last, keys, first).map(|it| it.buckets),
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
