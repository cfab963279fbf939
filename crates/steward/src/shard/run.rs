//! The slots at 128 neighbouring positions, as a steward keeps them. A table is about half empty, so
//! only the used ones take their 24 bytes.

use std::ops::Range;

use hotshard_format::slot::Slot;

pub const RUN_SLOTS: u32 = 8 * GROUPS as u32;
/// Positions are kept in groups of eight, which is one bucket.
const GROUPS: usize = 16;
/// A list grows by this many entries, and is cut when twice as many are to spare.
const STEP: usize = 4;

/// Its methods take positions in the table, which must lie in this run.
#[derive(Default)]
#[repr(align(64))]
pub struct Run {
    /// For each group: a bit for each position whose slot is in `used`, and where those slots start.
    masks: [u8; GROUPS],
    starts: [u8; GROUPS],
    used: Vec<Slot>,
    /// The place and the version of each empty slot that has a version, in order.
    #[expect(clippy::box_collection, reason = "a run fills one cache line")]
    emptied: Option<Box<Vec<u64>>>,
}

#[inline]
fn group_of(position: u32) -> usize {
    position as usize / 8 % GROUPS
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
        for (position, &slot) in (first..).zip(slots) {
            if !slot.is_empty() {
                run.masks[group_of(position)] |= 1 << (position % 8);
                run.used.push(slot);
            } else if slot.version() > 0 {
                let emptied = run.emptied.get_or_insert_default();
                insert(emptied, emptied.len(), emptied_entry(position, slot));
            }
        }
        // Each byte of the product is the sum of the counts before it, which is under 128.
        let counts = u128::from_le_bytes(run.masks.map(|mask| mask.count_ones() as u8));
        run.starts = counts.wrapping_mul((u128::MAX / 0xff) << 8).to_le_bytes();
        run
    }

    pub fn bytes(&self) -> u64 {
        let emptied = self.emptied.as_ref().map_or(0, |it| size_of_val(&**it) + it.capacity() * 8);
        (size_of::<Self>() + self.used.capacity() * size_of::<Slot>() + emptied) as u64
    }

    pub fn used(&self) -> &[Slot] {
        &self.used
    }

    /// How many used slots come before the position, and whether its own is used.
    #[inline]
    fn rank(&self, position: u32) -> (usize, bool) {
        let (mask, bit) = (self.masks[group_of(position)], 1 << (position % 8));
        let start = usize::from(self.starts[group_of(position)]);
        (start + (mask & (bit - 1)).count_ones() as usize, mask & bit != 0)
    }

    /// The used slots of the bucket that has these positions.
    #[inline]
    pub fn slots(&self, positions: &Range<u32>) -> &[Slot] {
        let end = self.starts.get(group_of(positions.end - 1) + 1);
        let start = self.starts[group_of(positions.start)].into();
        &self.used[start..end.map_or(self.used.len(), |&end| end.into())]
    }

    /// A bit for each of a bucket's positions that is used, and the slots there.
    #[inline]
    pub fn bucket(&self, positions: Range<u32>) -> (u32, &[Slot]) {
        let mask = |position| u32::from(self.masks[group_of(position)]);
        let last = mask(positions.end - 1) << (positions.len() - 8);
        (mask(positions.start) | last, self.slots(&positions))
    }

    #[inline]
    pub fn get(&self, position: u32) -> Slot {
        if let (at, true) = self.rank(position) {
            return self.used[at];
        }
        let entry = self.emptied.as_ref().and_then(|it| Some(it[find_emptied(it, position).ok()?]));
        Slot::UNUSED.with_version(entry.unwrap_or(0) % (1 << Slot::VERSION_BITS))
    }

    /// The slot at a position, if it is used. It must stay so.
    #[inline]
    pub fn used_mut(&mut self, position: u32) -> Option<&mut Slot> {
        let (at, is_used) = self.rank(position);
        self.used.get_mut(at).filter(|_| is_used)
    }

    pub fn set(&mut self, position: u32, slot: Slot) {
        let (group, (at, is_used)) = (group_of(position), self.rank(position));
        match (is_used, slot.is_empty()) {
            (true, false) => return self.used[at] = slot,
            (true, true) => remove(&mut self.used, at),
            (false, false) => insert(&mut self.used, at, slot),
            (false, true) => {}
        }
        let (was, is) = (u8::from(is_used), u8::from(!slot.is_empty()));
        self.masks[group] ^= (was ^ is) << (position % 8);
        for (later, start) in (0..).zip(&mut self.starts) {
            *start = if later > group as u8 { *start + is - was } else { *start };
        }
        let is_emptied = slot.is_empty() && slot.version() > 0;
        if !is_emptied && self.emptied.is_none() {
            return;
        }
        let emptied = self.emptied.get_or_insert_default();
        let entry = emptied_entry(position, slot);
        match (find_emptied(emptied, position), is_emptied) {
            (Ok(at), true) => emptied[at] = entry,
            (Ok(at), false) => remove(emptied, at),
            (Err(at), true) => insert(emptied, at, entry),
            (Err(_), false) => {}
        }
        self.emptied.take_if(|it| it.is_empty());
    }
}

fn emptied_entry(position: u32, slot: Slot) -> u64 {
    u64::from(position % RUN_SLOTS) << Slot::VERSION_BITS | slot.version()
}

fn find_emptied(emptied: &[u64], position: u32) -> Result<usize, usize> {
    let place = u64::from(position % RUN_SLOTS);
    emptied.binary_search_by_key(&place, |entry| entry >> Slot::VERSION_BITS)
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
