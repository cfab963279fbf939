//! The slots and tables of pool formats 1 to 3, which stay in use until their shards are converted.
//!
//! A bucket has 16 cells of 16 bytes, and a tag has two buckets. A cell is the first 128 bits of a
//! [`Slot`], with a version of 35 bits that wraps around. Formats 1 and 2 have nothing more, and their
//! cells are *bare*. Format 3 has an 8-bit check, and a pattern in an empty slot. Noise passes that once in
//! 256 times, and a cell of another position always does, so such a table is never believed alone.

use serde::{Deserialize, Serialize};

use crate::batch::Update;
use crate::ids::{Epoch, ShardId};
use crate::slot::Slot;

/// The first pool format whose tables are believed alone.
pub const FIRST_WITH_CHECKS: u16 = 4;

/// The number of cells in a bucket, and the size of each.
pub const BUCKET_CELLS: usize = 16;
pub const CELL_BYTES: usize = 16;

const VERSION_AT: u32 = 84;
const VERSION_BITS: u32 = 35;
const VERSIONS: u64 = 1 << VERSION_BITS;
/// Above any version that a steward has for such a table. In its memory they do not wrap around.
pub const ABOVE_VERSIONS: u64 = 2 * VERSIONS;
const CHECK_AT: u32 = VERSION_AT + VERSION_BITS;
const CHECK: u128 = 0xFF << CHECK_AT;
/// The bits below the version, and what an empty slot has there.
const CONTENT: u128 = (1 << VERSION_AT) - 1;
const EMPTY: u128 = 0xD_B6A5_C396_5AE1 << 32;

/// For each bit of the check, the bits whose parity it is. They make an extended Hamming code, whose first
/// 127 bits are cyclic, with the generator x + 1 times the primitive x^7 + x + 1.
const ROWS: [u128; 8] = {
    const PRIMITIVE: u16 = 0x83;
    let (mut rows, mut power, mut exponent) = ([0; 8], 1u16, 0);
    while exponent < 128 {
        let (bit, column) = match exponent {
            127 => (127, PRIMITIVE),
            _ => ((CHECK_AT + exponent) % 127, power),
        };
        let mut row = 0;
        while row < 8 {
            rows[row] |= ((column >> row & 1) as u128) << bit;
            row += 1;
        }
        power = (power << 1) ^ ((power >> 7) * (PRIMITIVE << 1 ^ PRIMITIVE));
        exponent += 1;
    }
    rows
};

/// The 16 bytes at one position of such a table, whatever has happened to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormerCell(pub u128);

impl FormerCell {
    /// As pool format 3 has it.
    pub fn of(slot: Slot) -> Self {
        let bits = slot.low_bits() & !CHECK | if slot.is_empty() { EMPTY } else { 0 };
        let parities = ROWS.iter().rev().map(|row| u128::from((bits & row).count_ones() % 2));
        Self(bits | parities.fold(0, |check, parity| check << 1 | parity) << CHECK_AT)
    }

    /// The cell that `bytes` begin with.
    pub fn at_start(bytes: &[u8]) -> Self {
        Self(u128::from_le_bytes(*bytes.first_chunk().expect("a table has whole cells")))
    }

    /// What it says, true or not.
    pub fn unchecked(self) -> Slot {
        let pattern = if self.0 & CONTENT == EMPTY { EMPTY } else { 0 };
        Slot::from_low_bits(self.0 & !(CHECK | pattern))
    }

    /// Whether it passes the check of pool format 3.
    pub fn is_sound(self) -> bool {
        Self::of(self.unchecked()) == self
    }

    /// Whether it looks as pool formats 1 and 2 would have written it. So does one in 256 of format 3's.
    pub fn is_bare(self) -> bool {
        self.0 & CHECK == 0
    }

    /// Whether it is neither bare, nor one flipped bit from that.
    pub fn has_a_check(self) -> bool {
        (self.0 & CHECK).count_ones() > 1
    }

    /// What it says, if some release could have written it.
    pub fn slot(self) -> Option<Slot> {
        (self.is_bare() || self.is_sound()).then(|| self.unchecked())
    }

    /// Whether it may be a bare cell in which a bit of the version has flipped, so that it looked newer
    /// than the change that `other` has had, and was passed over. Only a high bit counts, since with a low one
    /// it cannot be told from the true cell beside a misplaced one.
    pub fn may_have_missed(self, other: Self) -> bool {
        let seeming = self.unchecked().version();
        let highest = seeming.checked_ilog2().map_or(0, |bit| 1 << bit);
        let changes = other.unchecked().version().wrapping_sub(seeming - highest);
        self.is_bare() && (1..=highest >> 12).contains(&changes)
    }
}

/// Whether `slot` has a later version than `other`, in a table whose versions wrap around.
pub fn is_after(slot: Slot, other: Slot) -> bool {
    (1..VERSIONS / 2).contains(&(slot.version().wrapping_sub(other.version()) % VERSIONS))
}

/// Whether `later` has the version of `slot`, or one of the `next` after that.
pub fn is_within(later: Slot, slot: Slot, next: u64) -> bool {
    !is_after(slot, later) && is_after(slot.with_version(slot.version() + next + 1), later)
}

/// An [`Update`] as those formats' logs have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerUpdate(ShardId, Epoch, u32, [u8; CELL_BYTES]);

impl From<FormerUpdate> for Update {
    fn from(FormerUpdate(shard, epoch, position, slot): FormerUpdate) -> Self {
        Self { shard, epoch, position, slot: FormerCell::at_start(&slot).unchecked() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_check_is_that_of_pool_format_3() {
        let bits = 0x8000_0000_0150_0000_4000_0A03_1234_5678;
        assert_eq!(FormerCell::of(Slot::from_low_bits(bits)).0, bits | 0x0A << 119);
        assert!(!FormerCell::default().is_sound() && FormerCell::of(Slot::UNUSED).has_a_check());
    }

    #[test]
    fn versions_keep_their_order_where_they_wrap() {
        let last = Slot::UNUSED.with_version(VERSIONS - 1);
        let next = FormerCell::of(last.after(last)).unchecked();
        assert!(is_after(next, last) && !is_after(last, next) && !is_after(next, last.after(last)));
    }

    proptest! {
        #[test]
        fn a_flipped_bit_fails_the_check(bits: u128, bit in 0..128) {
            let slot = Slot::from_low_bits(bits & !CHECK | 1);
            prop_assert_eq!(FormerCell::of(slot).slot(), Some(slot));
            prop_assert!(!FormerCell(FormerCell::of(slot).0 ^ 1u128 << bit).is_sound());
        }
    }
}
