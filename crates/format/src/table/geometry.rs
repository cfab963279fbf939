//! Where in a table a key's slot may be.
//!
//! ```text
//!   home buckets                                  overflow buckets
//!   ┌────┬────┬────┬────┬────┬────┬────┬────┬ ─ ─ ┬────┬────┬────┐
//!   └────┴────┴─▲──┴────┴────┴────┴────┴────┴ ─ ─ ┴─▲──┴────┴─▲──┘
//!               └ some of its cells are             └─────────┴ the emptier, if the home is full
//!                 the tag's home
//! ```
//!
//! Slots never move, and nothing marks a home that has overflowed. So a key is absent only if neither its home
//! nor its overflow buckets have it. The tag alone picks them, so a table can be rebuilt without reading any key.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{BUCKET_CELLS, bucket_of, positions_in};
use crate::cursor::Cursor;
use crate::slot::{Slot, scale};

const CELLS: u32 = BUCKET_CELLS as u32;

/// How a table weighs the bytes of a lookup against its own. In both, 1.5% of the keys that it is made
/// for lie outside their homes. `journal/design/tables/narrow-homes.md` has the figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    /// A lookup reads 96 bytes, and a key takes 96.
    #[default]
    Narrow,
    /// A lookup reads 256 bytes, and a key takes 64.
    Wide,
}

impl Layout {
    #[inline(always)]
    fn home_cells(self) -> u32 {
        match self {
            Self::Narrow => 3,
            Self::Wide => CELLS,
        }
    }

    #[inline(always)]
    fn overflows_among(self, buckets: u32) -> u32 {
        match self {
            Self::Narrow => buckets.div_ceil(24),
            Self::Wide => buckets.div_ceil(9),
        }
    }

    fn cells_for_key(self) -> u64 {
        match self {
            Self::Narrow => 3,
            Self::Wide => 2,
        }
    }

    /// The size of a table that is made for so many keys, if there were no limit.
    pub fn buckets_for(self, keys: u64) -> u64 {
        keys.saturating_mul(self.cells_for_key()).div_ceil(CELLS.into())
    }
}

/// Which cells a tag has in one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    pub buckets: u32,
    pub layout: Layout,
}

impl Geometry {
    /// A table that cannot grow any more is wide, since that holds more keys.
    #[inline]
    pub fn new(buckets: u32, layout: Layout) -> Self {
        Self { buckets, layout: if buckets < Cursor::BUCKETS { layout } else { Layout::Wide } }
    }

    pub fn narrow(buckets: u32) -> Self {
        Self::new(buckets, Layout::Narrow)
    }

    pub fn wide(buckets: u32) -> Self {
        Self::new(buckets, Layout::Wide)
    }

    /// A narrow table for as many keys.
    pub fn narrowed(self) -> Self {
        Self::narrow(Layout::Narrow.buckets_for(self.capacity()).min(Cursor::BUCKETS.into()) as u32)
    }

    /// The number of keys that it is made for. It is crowded at a quarter more, and inserts fail at over half more.
    pub fn capacity(self) -> u64 {
        (u64::from(self.buckets) * u64::from(CELLS)).div_ceil(self.layout.cells_for_key())
    }

    /// The number of home buckets, which is the first overflow bucket. A table of one bucket has it for both.
    #[inline]
    pub fn homes(self) -> u32 {
        self.buckets - self.overflows()
    }

    #[inline]
    fn overflows(self) -> u32 {
        self.layout.overflows_among(self.buckets)
    }

    /// The positions of the tag's home. They lie in one bucket, around the cell that the tag picks.
    #[inline(always)]
    pub fn home(self, tag: u32) -> Range<u32> {
        self.home_around(scale(tag, self.homes() * CELLS))
    }

    #[inline(always)]
    fn home_around(self, position: u32) -> Range<u32> {
        let (width, place) = (self.layout.home_cells(), position % CELLS);
        let first = position - place + place.saturating_sub(width / 2).min(CELLS - width);
        first..first + width
    }

    /// The position in its home for a new key, given a bit for each cell of that bucket that is `taken`.
    ///
    /// Homes overlap, so it spares the fullest ones. Taking the first free cell would make three quarters more keys spill.
    pub fn place_at_home(self, tag: u32, taken: u32) -> Option<u32> {
        let harm = |position: &u32| -> u32 {
            let homes = (0..CELLS).map(|place| self.home_around(place));
            let homes = homes.filter(|home| home.contains(&(position % CELLS)));
            homes.map(|it| 1 << ((taken % (1 << it.end)) >> it.start).count_ones()).sum()
        };
        self.home(tag).filter(|position| taken >> (position % CELLS) & 1 == 0).min_by_key(harm)
    }

    /// The tag's overflow buckets. They differ, unless the table has only one.
    #[inline]
    pub fn overflow(self, tag: u32) -> [u32; 2] {
        two_of(tag, self.overflows()).map(|nth| self.homes() + nth)
    }

    /// The bucket of the tag's home, unless the table has only one bucket, and its overflow buckets.
    #[inline]
    pub fn choices(self, tag: u32) -> (Option<u32>, [u32; 2]) {
        ((self.buckets > 1).then(|| scale(tag, self.homes())), self.overflow(tag))
    }

    /// Each bucket that the tag may sit in, once.
    #[inline]
    pub fn buckets_of(self, tag: u32) -> impl Iterator<Item = u32> + Clone {
        let (home, [first, second]) = self.choices(tag);
        [home, Some(first), (second != first).then_some(second)].into_iter().flatten()
    }

    /// The positions of the tag's home, and of each of its overflow buckets.
    #[inline(always)]
    pub fn cells_of(self, tag: u32) -> [Range<u32>; 3] {
        let [first, second] = self.overflow(tag).map(|at| positions_in(at..at + 1));
        [self.home(tag), first, second]
    }

    /// What takes the place of a slot that is damaged beyond repair, with no version yet. It has the first
    /// tag of its bucket, but any key that may sit there may have been its key.
    pub fn lost_at(self, position: u32) -> Slot {
        let bucket = bucket_of(position);
        let (nth, range) = match bucket.checked_sub(self.homes()) {
            Some(nth) => (nth, self.overflows()),
            None => (bucket, self.homes()),
        };
        Slot::lost_with(((u64::from(nth) << 32).div_ceil(range.into()) as u32).max(1))
    }
}

/// Two numbers below `range`, which differ unless it is one. The first rises with the tag.
#[inline]
fn two_of(tag: u32, range: u32) -> [u32; 2] {
    let first = scale(tag, range);
    let second = first + 1 + scale(tag.wrapping_mul(0x9E37_79B1), range - 1);
    [first, if second >= range { second - range } else { second }]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn geometries() -> impl Strategy<Value = Geometry> {
        let layouts = prop_oneof![Just(Layout::Narrow), Just(Layout::Wide)];
        (prop_oneof![1u32..40, 1u32..=1 << 22], layouts).prop_map(|it| Geometry::new(it.0, it.1))
    }

    proptest! {
        #[test]
        fn a_lost_slot_is_found_by_its_own_tag(place: u32, geometry in geometries()) {
            let position = place % positions_in(0..geometry.buckets).end;
            let slot = geometry.lost_at(position);
            prop_assert!(slot.is_lost() && !slot.is_visible());
            prop_assert!(geometry.buckets_of(slot.tag()).any(|it| it == bucket_of(position)));
        }

        #[test]
        fn a_tags_buckets_lie_in_their_areas(tag: u32, geometry in geometries()) {
            let (Geometry { buckets, layout }, (home, [first, second])) = (geometry, geometry.choices(tag));
            prop_assert!(home.is_none_or(|home| home < geometry.homes()));
            prop_assert!(geometry.home(tag).all(|position| bucket_of(position) == home.unwrap_or(0)));
            prop_assert!([first, second].iter().all(|it| (geometry.homes()..buckets).contains(it)));
            prop_assert_eq!(first == second, buckets < if layout == Layout::Wide { 10 } else { 25 });
        }

        #[test]
        fn a_key_is_placed_where_a_reader_looks(tag: u32, taken in 0u32..256, geometry in geometries()) {
            let mut free = geometry.home(tag).filter(|position| taken >> (position % 8) & 1 == 0);
            match geometry.place_at_home(tag, taken) {
                Some(place) => prop_assert!(free.any(|position| position == place)),
                None => prop_assert_eq!(free.next(), None),
            }
        }

        /// Tables that are stored depend on it.
        #[test]
        fn a_wide_home_is_a_whole_bucket_of_the_first_eight_ninths(tag: u32, buckets in 1u32..=1 << 22) {
            let bucket = scale(tag, buckets - buckets.div_ceil(9));
            prop_assert_eq!(Geometry::new(buckets, Layout::Wide).home(tag), 8 * bucket..8 * bucket + 8);
        }
    }
}
