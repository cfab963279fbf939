//! A table of the index, and the check that each slot is stored with.
//!
//! ```text
//!   bucket = 8 cells         cell = slot (24 bytes), check (8 bytes)
//! ```

mod geometry;

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

pub use self::geometry::{Geometry, Layout};
use crate::BUCKET_BYTES;
use crate::ids::{MapVersion, ShardId};
use crate::rules::{Rule, upheld};
use crate::slot::{SLOT_BYTES, Slot};

/// The number of cells in a bucket.
pub const BUCKET_CELLS: usize = 8;
/// The size of a cell.
pub const CELL_BYTES: usize = SLOT_BYTES + size_of::<u64>();

const _: () = assert!((BUCKET_CELLS * CELL_BYTES) as u64 == BUCKET_BYTES);

/// The bytes at one position of a table, whatever has happened to them.
pub type Cell = [u8; CELL_BYTES];

/// Where a position's cell begins in its table.
#[inline]
pub fn offset_of(position: u32) -> u64 {
    u64::from(position) * CELL_BYTES as u64
}

#[inline]
pub fn bucket_of(position: u32) -> u32 {
    position / BUCKET_CELLS as u32
}

#[inline]
pub fn positions_in(buckets: Range<u32>) -> Range<u32> {
    buckets.start * BUCKET_CELLS as u32..buckets.end * BUCKET_CELLS as u32
}

/// The cells in a part of a table.
#[inline]
pub fn cells_in(bytes: &[u8]) -> impl Iterator<Item = Cell> {
    bytes.as_chunks().0.iter().copied()
}

/// The cell that a swap has found.
#[inline]
pub fn as_cell(bytes: &[u8]) -> Cell {
    bytes.try_into().expect("a swap's result is as long as what it expected")
}

/// What some of a tag's cells say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// Only the record can say whether the slot at this position is the key's.
    Hit(u32, Slot),
    /// `newest` is the highest version of any slot that the key can have left.
    Miss { newest: u64 },
}

/// Makes and checks the cells of one shard's tables. Any other bytes pass once in 2^64 times: noise, zeros,
/// and the cells of another position, shard, generation or cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checks(u64);

impl Checks {
    #[inline]
    pub fn new(seed: u64, shard: ShardId, generation: MapVersion) -> Self {
        Self(xxh3_64_with_seed([shard.0.into(), generation.0].map(u64::to_le).as_bytes(), seed))
    }

    #[inline]
    fn of(self, position: u32, slot: &[u8; SLOT_BYTES]) -> [u8; 8] {
        let (key, position) = if upheld(Rule::BoundChecks) { (self.0, position) } else { (0, 0) };
        let mut covered = [0; CELL_BYTES];
        covered[..SLOT_BYTES].copy_from_slice(slot);
        covered[SLOT_BYTES..].copy_from_slice(&u64::from(position).to_le_bytes());
        xxh3_64_with_seed(&covered, key).to_le_bytes()
    }

    /// A position is 8 times the bucket, plus the place in that.
    #[inline]
    pub fn cell(self, position: u32, slot: Slot) -> Cell {
        let (mut cell, slot) = ([0; CELL_BYTES], slot.to_bytes());
        cell[..SLOT_BYTES].copy_from_slice(&slot);
        cell[SLOT_BYTES..].copy_from_slice(&self.of(position, &slot));
        cell
    }

    /// The cells for slots that follow each other, as a table has them.
    pub fn encode(self, first: u32, slots: impl IntoIterator<Item = Slot>) -> Vec<u8> {
        let cells = (first..).zip(slots).map(|(position, slot)| self.cell(position, slot));
        Vec::from_iter(cells).into_flattened()
    }

    /// The cell's slot, if it passes its check.
    #[inline(always)]
    pub fn slot(self, position: u32, cell: &Cell) -> Option<Slot> {
        let (slot, check) = cell.split_first_chunk()?;
        (check == self.of(position, slot)).then(|| Slot::from_bytes(*slot))
    }

    /// The same, unless it is lost.
    #[inline(always)]
    pub fn plain(self, position: u32, cell: &Cell) -> Option<Slot> {
        self.slot(position, cell).filter(|slot| !slot.is_lost())
    }

    /// The slots of the bucket with this number, empty ones too, if it can be taken as it is: `bytes` are
    /// a whole bucket, each cell passes its check, and no slot is lost. Else only the steward can answer.
    #[inline]
    pub fn bucket(self, number: u32, bytes: &[u8]) -> Option<[Slot; BUCKET_CELLS]> {
        let (cells @ &[_, _, _, _, _, _, _, _], []) = bytes.as_chunks() else { return None };
        let mut slots = [Slot::UNUSED; BUCKET_CELLS];
        for ((slot, cell), position) in
            slots.iter_mut().zip(cells).zip(number * BUCKET_CELLS as u32..)
        {
            *slot = self.plain(position, cell)?;
        }
        Some(slots)
    }

    /// Looks for a tag at these `runs` of positions, whose `bytes` follow each other. With `None`, only
    /// the steward can answer.
    ///
    /// A key has one slot, so a hit needs only its own cell to be sound.
    #[inline(always)]
    pub fn search<const N: usize>(
        self,
        tag: u32,
        runs: [Range<u32>; N],
        bytes: &[u8],
    ) -> Option<Search> {
        let mut rest = bytes.as_chunks().0;
        for run in runs.clone() {
            let cells = rest.split_off(..run.len())?.iter().zip(run);
            for (cell, position) in cells.filter(|(cell, _)| cell.starts_with(&tag.to_le_bytes())) {
                let slot = self.slot(position, cell)?;
                if slot.is_visible() {
                    return Some(Search::Hit(position, slot));
                }
            }
        }
        let mut newest = 0;
        for (position, cell) in runs.into_iter().flatten().zip(bytes.as_chunks().0) {
            let slot = self.plain(position, cell)?;
            if slot.is_empty() || slot.tag() == tag {
                newest = newest.max(slot.version());
            }
        }
        Some(Search::Miss { newest })
    }

    /// The cell's slot, if at most one bit has flipped. Among so few tries, only what was written can pass.
    pub fn corrected(self, position: u32, cell: &Cell) -> Option<Slot> {
        let flipped = |bit: usize| {
            let mut cell = *cell;
            cell[bit / 8] ^= 1 << (bit % 8);
            self.slot(position, &cell)
        };
        self.slot(position, cell).or_else(|| (0..8 * CELL_BYTES).find_map(flipped))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const CHECKS: fn() -> Checks = || Checks::new(7, ShardId(3), MapVersion(5));

    #[test]
    fn a_bucket_is_plain_only_if_it_is_whole_and_has_no_lost_slot() {
        let bytes = |slot| Vec::from_iter((16..24).flat_map(|at| CHECKS().cell(at, slot)));
        let unused = bytes(Slot::UNUSED);
        assert_eq!(CHECKS().bucket(2, &unused), Some([Slot::UNUSED; BUCKET_CELLS]));
        assert_eq!(CHECKS().bucket(3, &unused), None);
        for other in [&unused[..224], &unused.repeat(2), &[0; 256], &bytes(Slot::LOST)] {
            assert_eq!(CHECKS().bucket(2, other), None);
        }
    }

    proptest! {
        #[test]
        fn a_cell_passes_only_where_it_was_made_for(bytes: [u8; SLOT_BYTES], position in 0u32..1 << 25, noise: Cell) {
            for slot in [Slot::from_bytes(bytes), Slot::UNUSED] {
                let cell = CHECKS().cell(position, slot);
                prop_assert_eq!(CHECKS().slot(position, &cell), Some(slot));
                for (seed, shard, generation, at) in [(8, 3, 5, 0), (7, 4, 5, 0), (7, 3, 6, 0), (7, 5, 3, 0), (7, 3, 5, 1)] {
                    let other = Checks::new(seed, ShardId(shard), MapVersion(generation));
                    prop_assert_eq!(other.corrected(position + at, &cell), None);
                }
            }
            prop_assert_eq!([noise, [0; CELL_BYTES]].map(|it| CHECKS().corrected(position, &it)), [None; 2]);
        }

        #[test]
        fn one_flipped_bit_is_put_right_and_two_are_not_guessed_at(bytes: [u8; SLOT_BYTES], bit in 0usize..256, gap in 1usize..256) {
            let slot = Slot::from_bytes(bytes);
            let mut cell = CHECKS().cell(9, slot);
            for (bit, corrected) in [(bit, Some(slot)), ((bit + gap) % 256, None)] {
                cell[bit / 8] ^= 1 << (bit % 8);
                prop_assert_eq!((CHECKS().slot(9, &cell), CHECKS().corrected(9, &cell)), (None, corrected));
            }
        }
    }
}
