//! The slots at 128 neighbouring positions, as a steward keeps them. A table is about half empty, so
//! only the used ones take their 24 bytes.

use std::ops::Range;

use hotshard_format::slot::Slot;
use hotshard_wire::prefetch::prefetch_span;

pub const RUN_SLOTS: u32 = u128::BITS;
/// A list grows by this many entries, and is cut when twice as many are to spare.
const STEP: usize = 4;

/// Its methods take positions in the table, which must lie in this run.
#[derive(Default)]
#[repr(align(64))]
pub struct Run {
    /// A bit for each position whose slot is in `used`.
    mask: u128,
    used: Vec<Slot>,
    /// The place and the version of each empty slot that has a version, in order.
    emptied: Vec<u64>,
}

fn insert<T>(list: &mut Vec<T>, at: usize, entry: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(STEP);
    }
    list.insert(at, entry);
}

fn remove<T>(list: &mut Vec<T>, at: usize) {
    list.remove(at);
    if list.capacity() - list.len() >= 2 * STEP {
        list.shrink_to_fit();
    }
}

impl Run {
    /// With the slots from position `first` on. All others are unused.
    pub fn new(first: u32, slots: &[Slot]) -> Self {
        let used = Vec::with_capacity(slots.iter().filter(|slot| !slot.is_empty()).count());
        let mut run = Self { used, ..Self::default() };
        (first..).zip(slots).for_each(|(position, &slot)| run.set(position, slot));
        run
    }

    pub fn bytes(&self) -> u64 {
        let lists = self.used.capacity() * size_of::<Slot>() + self.emptied.capacity() * 8;
        (size_of::<Self>() + lists) as u64
    }

    pub fn used(&self) -> &[Slot] {
        &self.used
    }

    /// How many used slots come before the position, and whether its own is used.
    #[inline]
    fn rank(&self, position: u32) -> (usize, bool) {
        let bit = 1 << (position % RUN_SLOTS);
        ((self.mask & (bit - 1)).count_ones() as usize, self.mask & bit != 0)
    }

    fn find_emptied(&self, position: u32) -> Result<usize, usize> {
        let place = u64::from(position % RUN_SLOTS);
        self.emptied.binary_search_by_key(&place, |entry| entry >> Slot::VERSION_BITS)
    }

    /// A bit for each of a bucket's positions that is used, and the slots there.
    #[inline]
    pub fn bucket(&self, positions: Range<u32>) -> (u32, &[Slot]) {
        let mask =
            (self.mask >> (positions.start % RUN_SLOTS)) as u32 & ((1 << positions.len()) - 1);
        (mask, &self.used[self.rank(positions.start).0..][..mask.count_ones() as usize])
    }

    #[inline]
    pub fn prefetch(&self, positions: Range<u32>) {
        let slots = self.bucket(positions).1;
        prefetch_span(slots.as_ptr().cast(), size_of_val(slots));
    }

    #[inline]
    pub fn get(&self, position: u32) -> Slot {
        match self.rank(position) {
            (at, true) => self.used[at],
            (_, false) => self.find_emptied(position).map_or(Slot::UNUSED, |at| {
                Slot::UNUSED.with_version(self.emptied[at] % (1 << Slot::VERSION_BITS))
            }),
        }
    }

    #[inline]
    pub fn set(&mut self, position: u32, slot: Slot) {
        let (place, (at, is_used)) = (position % RUN_SLOTS, self.rank(position));
        match (is_used, slot.is_empty()) {
            (true, false) => return self.used[at] = slot,
            (true, true) => remove(&mut self.used, at),
            (false, false) => insert(&mut self.used, at, slot),
            (false, true) => {}
        }
        self.mask = self.mask & !(1 << place) | u128::from(!slot.is_empty()) << place;
        let entry = u64::from(place) << Slot::VERSION_BITS | slot.version();
        match (self.find_emptied(position), slot.is_empty() && slot.version() > 0) {
            (Ok(at), true) => self.emptied[at] = entry,
            (Ok(at), false) => remove(&mut self.emptied, at),
            (Err(at), true) => insert(&mut self.emptied, at, entry),
            (Err(_), false) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_an_array(steps in proptest::collection::vec((0..RUN_SLOTS, 0u32..2, 0u64..3), 1..600)) {
            let (mut run, mut twin) = (Run::default(), [Slot::UNUSED; RUN_SLOTS as usize]);
            for (place, tag, version) in steps {
                let slot = if tag == 0 { Slot::UNUSED } else { Slot::in_batch(1 + place, 0, 24, false) };
                twin[place as usize] = slot.with_version(version << (Slot::VERSION_BITS - 2));
                run.set(RUN_SLOTS + place, twin[place as usize]);
            }
            for run in [run, Run::new(RUN_SLOTS, &twin)] {
                prop_assert!((RUN_SLOTS..2 * RUN_SLOTS).map(|at| run.get(at)).eq(twin));
                prop_assert!(run.used().iter().eq(twin.iter().filter(|slot| !slot.is_empty())));
            }
        }
    }
}
