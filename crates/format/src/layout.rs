//! One view of the tables of [this pool format](crate::table) and of the [former ones](crate::former), for
//! those who write tables or keep them in memory. Direct readers need only the first.

use std::ops::Range;

use crate::BUCKET_BYTES;
use crate::former::{self, FormerCell};
use crate::slot::Slot;
use crate::table::{self, CELL_BYTES, Cell, Checks, Geometry, two_of};

/// Where a table has its slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub buckets: u32,
    pub is_former: bool,
}

impl Shape {
    /// The number of cells in a bucket.
    #[inline]
    pub fn width(self) -> u32 {
        (if self.is_former { former::BUCKET_CELLS } else { table::BUCKET_CELLS }) as u32
    }

    #[inline]
    pub fn cell_bytes(self) -> usize {
        BUCKET_BYTES as usize >> self.width().trailing_zeros()
    }

    /// Where a position's cell begins in the table.
    #[inline]
    pub fn offset(self, position: u32) -> u64 {
        u64::from(position) * self.cell_bytes() as u64
    }

    #[inline]
    pub fn bucket_of(self, position: u32) -> u32 {
        position >> self.width().trailing_zeros()
    }

    #[inline]
    pub fn positions(self, buckets: Range<u32>) -> Range<u32> {
        buckets.start * self.width()..buckets.end * self.width()
    }

    /// The tag's home, if the table has homes, and the two buckets of which it takes the emptier otherwise.
    #[inline]
    pub fn choices(self, tag: u32) -> (Option<u32>, [u32; 2]) {
        let geometry = Geometry { buckets: self.buckets };
        match self.is_former {
            true => (None, two_of(tag, self.buckets)),
            false => ((self.buckets > 1).then(|| geometry.home(tag)), geometry.overflow(tag)),
        }
    }

    /// Each bucket that the tag may sit in, once.
    #[inline]
    pub fn buckets_of(self, tag: u32) -> impl Iterator<Item = u32> + Clone {
        let (home, [first, second]) = self.choices(tag);
        [home, Some(first), (second != first).then_some(second)].into_iter().flatten()
    }

    /// What takes the place of a slot that is damaged beyond repair, with no version yet. It has the first
    /// tag of its bucket, but any key that may sit there may have been its key.
    pub fn lost_at(self, position: u32) -> Slot {
        let (bucket, geometry) = (self.bucket_of(position), Geometry { buckets: self.buckets });
        let (nth, range) = match bucket.checked_sub(geometry.homes()) {
            _ if self.is_former => (bucket, self.buckets),
            Some(nth) => (nth, geometry.overflows()),
            None => (bucket, geometry.homes()),
        };
        Slot::lost_with(((u64::from(nth) << 32).div_ceil(range.into()) as u32).max(1))
    }

    /// Whether a steward could have put the slot at this position.
    pub fn fits(self, position: u32, slot: Slot) -> bool {
        match slot.tag() {
            0 => slot.says_the_same(Slot::UNUSED),
            _ if slot.is_lost() => slot.says_the_same(self.lost_at(position)),
            tag => self.buckets_of(tag).any(|bucket| bucket == self.bucket_of(position)),
        }
    }

    /// Whether `slot` has a later version than `other`, which is for the same position.
    #[inline]
    pub fn is_after(self, slot: Slot, other: Slot) -> bool {
        if self.is_former { former::is_after(slot, other) } else { slot.is_after(other) }
    }
}

/// How one shard's tables store their slots. A former table's cell fills the start of a [`Cell`], and the
/// rest is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub buckets: u32,
    /// Tables of a former format have none.
    pub checks: Option<Checks>,
}

impl Layout {
    #[inline]
    pub fn shape(self) -> Shape {
        Shape { buckets: self.buckets, is_former: self.checks.is_none() }
    }

    #[inline]
    pub fn cell(self, position: u32, slot: Slot) -> Cell {
        match self.checks {
            Some(checks) => checks.cell(position, slot),
            None => padded(&FormerCell::of(slot).0.to_le_bytes()),
        }
    }

    /// What the table has of a cell.
    #[inline]
    pub fn bytes(self, cell: &Cell) -> &[u8] {
        &cell[..self.shape().cell_bytes()]
    }

    /// The cells for slots that follow each other, as a table has them.
    pub fn encode(self, first: u32, slots: impl IntoIterator<Item = Slot>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (position, slot) in (first..).zip(slots) {
            bytes.extend_from_slice(self.bytes(&self.cell(position, slot)));
        }
        bytes
    }

    /// The cells in a part of a table.
    #[inline]
    pub fn cells(self, bytes: &[u8]) -> impl Iterator<Item = Cell> {
        bytes.chunks_exact(self.shape().cell_bytes()).map(padded)
    }

    /// The cell's slot, if it passes its check. In a former table that shows little.
    #[inline]
    pub fn sound(self, position: u32, cell: &Cell) -> Option<Slot> {
        match self.checks {
            Some(checks) => checks.slot(position, cell),
            None => {
                let cell = Some(FormerCell::at_start(cell)).filter(|cell| cell.is_sound());
                cell.map(FormerCell::unchecked).filter(|&slot| self.shape().fits(position, slot))
            }
        }
    }

    /// The same, but also if one bit has flipped, or if a former table's cell has no check.
    pub fn legible(self, position: u32, cell: &Cell) -> Option<Slot> {
        match self.checks {
            Some(checks) => checks.corrected(position, cell),
            None => FormerCell::at_start(cell).slot().filter(|&it| self.shape().fits(position, it)),
        }
    }
}

/// The cell of which a table has these bytes.
#[inline]
pub fn padded(bytes: &[u8]) -> Cell {
    bytes.try_into().unwrap_or_else(|_| {
        let mut cell = [0; CELL_BYTES];
        cell[..bytes.len()].copy_from_slice(bytes);
        cell
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_lost_slot_is_found_by_its_own_tag(place: u32, buckets in prop_oneof![1u32..30, 1u32..=1 << 22], is_former: bool) {
            let shape = Shape { buckets, is_former };
            let position = place % (buckets * shape.width());
            let slot = shape.lost_at(position);
            prop_assert!(slot.is_lost() && !slot.is_visible() && shape.fits(position, slot));
            prop_assert!(shape.buckets_of(slot.tag()).any(|it| it == shape.bucket_of(position)));
        }
    }
}
