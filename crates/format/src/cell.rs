//! A slot as a table holds it: with eight bits that check the other 120.
//!
//! They make it a word of an extended Hamming code. So up to three flipped bits are noticed, and so
//! is any change within one byte, and one flipped bit can be put right. Zeros are a word of the code,
//! but no slot's: an empty slot has a pattern where others have a size and a location.
//!
//! Pool formats 1 and 2 had neither the check nor the pattern.

use crate::slot::{SLOT_BYTES, Slot, VERSION_BITS};

/// The place of the check's lowest bit.
const CHECK_AT: u32 = 119;
const CHECK: u128 = 0xFF << CHECK_AT;
/// The bits below the version, and what an empty slot has there. No byte above the tag is zero.
const CONTENT: u128 = (1 << (CHECK_AT - VERSION_BITS)) - 1;
const EMPTY: u128 = 0xD_B6A5_C396_5AE1 << 32;

/// What flipping each bit does to the syndrome: each of the 128 bytes with an odd number of ones.
///
/// The first 127 bits are a cyclic code, whose generator is x + 1 times the primitive x^7 + x + 1.
/// That factor itself is the one such byte that is no power of x.
const COLUMNS: [u8; 128] = {
    const PRIMITIVE: u16 = 0x83;
    let (mut columns, mut power, mut exponent) = ([PRIMITIVE as u8; 128], 1u16, 0);
    while exponent < 127 {
        columns[(CHECK_AT as usize + exponent) % 127] = power as u8;
        power = (power << 1) ^ ((power >> 7) * (PRIMITIVE << 1 ^ PRIMITIVE));
        exponent += 1;
    }
    columns
};

/// The syndrome of each value of each byte.
static SYNDROMES: [[u8; 256]; SLOT_BYTES] = {
    let (mut all, mut next) = ([[0; 256]; SLOT_BYTES], 0);
    while next < SLOT_BYTES * 256 {
        let (byte, value) = (next / 256, next % 256);
        if value > 0 {
            let lowest = COLUMNS[8 * byte + value.trailing_zeros() as usize];
            all[byte][value] = all[byte][value & (value - 1)] ^ lowest;
        }
        next += 1;
    }
    all
};

/// The 16 bytes at one position of a table, whatever has happened to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell([u8; SLOT_BYTES]);

impl Cell {
    #[inline]
    pub fn of(slot: Slot) -> Self {
        Self::with_check(slot.bits() | if slot.is_empty() { EMPTY } else { 0 })
    }

    /// A cell that no correction makes a slot of, and that cannot pass for unwritten memory.
    pub fn ruined() -> Self {
        Self::with_check(!EMPTY & CONTENT & !u128::from(u32::MAX))
    }

    #[inline]
    fn with_check(bits: u128) -> Self {
        let bare = Self::from_bits(bits & !CHECK);
        Self::from_bits(bare.bits() | u128::from(bare.syndrome()) << CHECK_AT)
    }

    /// The cells in a part of a table.
    #[inline]
    pub fn all_in(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().copied().map(Self)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8; SLOT_BYTES] {
        &self.0
    }

    /// Its slot, if it passes its check.
    #[inline]
    pub fn sound(self) -> Option<Slot> {
        let slot = self.unchecked();
        // Zeros over either half of a cell fail here, whatever they do to the check.
        let is_formed = match slot.is_empty() {
            true => self.bits() & CONTENT == EMPTY,
            false => slot.version() != 0,
        };
        (is_formed && self.syndrome() == 0).then_some(slot)
    }

    /// Its slot, if at most one bit has flipped. Three or more flipped bits may give another slot.
    pub fn corrected(self) -> Option<Slot> {
        self.sound().or_else(|| {
            let syndrome = self.syndrome();
            let flipped = COLUMNS.iter().position(|&column| column == syndrome)?;
            Self::from_bits(self.bits() ^ 1 << flipped).sound()
        })
    }

    /// Each slot that it may have been, if two bits have flipped.
    pub fn readings(self) -> impl Iterator<Item = Slot> {
        let syndrome = self.syndrome();
        let pairs = (0..128).flat_map(|high| (0..high).map(move |low| (high, low)));
        pairs.filter(move |&(high, low)| COLUMNS[high] ^ COLUMNS[low] == syndrome).filter_map(
            move |(high, low)| Self::from_bits(self.bits() ^ 1 << high ^ 1 << low).sound(),
        )
    }

    /// Whether it is all zeros but for at most one flipped bit, as memory is that was never written.
    #[inline]
    pub fn is_blank(self) -> bool {
        self.bits().count_ones() <= 1
    }

    /// What it says, for a reader who has checked it or who cannot.
    #[inline]
    pub fn unchecked(self) -> Slot {
        let pattern = if self.bits() & CONTENT == EMPTY { EMPTY } else { 0 };
        Slot::from_bits(self.bits() & !(CHECK | pattern))
    }

    /// Whether it looks as an older pool format would have written it. So does one in 256 of this format's.
    #[inline]
    pub fn is_bare(self) -> bool {
        self.bits() & CHECK == 0
    }

    /// Whether it is neither of an older pool format, nor one flipped bit from such a cell.
    pub fn has_a_check(self) -> bool {
        (self.bits() & CHECK).count_ones() > 1
    }

    /// Whether it may be an older format's cell in which a bit of the version has flipped, so that it
    /// looked newer than the change that `other` has had, and was passed over.
    pub fn may_have_missed(self, other: Self) -> bool {
        // In those formats the check's bits were the top of the version.
        let check = (self.bits() & CHECK) >> CHECK_AT;
        let seeming = self.unchecked().version() | (check as u64) << VERSION_BITS;
        let highest = seeming.checked_ilog2().map_or(0, |bit| 1 << bit);
        (other.is_bare() || other.sound().is_some())
            && (seeming - highest + 1..=seeming).contains(&other.unchecked().version())
    }

    #[inline]
    fn syndrome(self) -> u8 {
        let parts = self.0.iter().zip(&SYNDROMES);
        parts.fold(0, |syndrome, (&byte, table)| syndrome ^ table[usize::from(byte)])
    }

    #[inline]
    fn bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    #[inline]
    fn from_bits(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn any_three_flipped_bits_and_any_change_of_one_byte_are_noticed() {
        // The code is linear, so what holds for the word of zeros holds for all.
        for (a, b, c) in (0..1 << 21).map(|all| (all >> 14, all >> 7 & 127, all & 127)) {
            assert_ne!(Cell::from_bits(1 << a | 1 << b | 1 << c).syndrome(), 0);
        }
        for (byte, change) in (0..16).flat_map(|byte| (1..256).map(move |change| (byte, change))) {
            assert_ne!(Cell::from_bits(change << (8 * byte)).syndrome(), 0);
        }
    }

    #[test]
    fn zeros_and_a_ruined_cell_are_no_slot() {
        for cell in [Cell::default(), Cell::ruined()] {
            assert_eq!((cell.corrected(), cell.readings().count()), (None, 0));
        }
        let unused = Cell::of(Slot::UNUSED);
        assert!(unused.sound() == Some(Slot::UNUSED) && unused.has_a_check());
        assert!(!unused.is_blank() && !Cell::ruined().is_blank());
    }

    #[test]
    fn the_check_is_that_of_pool_format_3() {
        let slot = Slot::from_bits(0x8000_0000_0150_0000_4000_0A03_1234_5678);
        assert_eq!(Cell::of(slot).bits(), slot.bits() | 0x0A << 119);
    }

    fn any_slot() -> impl Strategy<Value = Slot> {
        let content = prop_oneof![Just(0), any::<u128>().prop_map(|bits| bits & !CHECK | 1)];
        (content, any::<u128>())
            .prop_map(|(bits, before)| Slot::from_bits(bits).after(Slot::from_bits(before)))
    }

    proptest! {
        #[test]
        fn zeros_over_either_half_are_noticed(slot in any_slot()) {
            for kept in [u128::from(u64::MAX), !u128::from(u64::MAX)] {
                prop_assert_eq!(Cell::from_bits(Cell::of(slot).bits() & kept).sound(), None);
            }
        }

        #[test]
        fn one_flipped_bit_is_put_right_and_two_are_not_guessed_at(slot in any_slot(), other in 1..128) {
            let cell = Cell::of(slot);
            prop_assert_eq!(cell.sound(), Some(slot));
            for bit in 0..128 {
                let once = cell.bits() ^ 1 << bit;
                prop_assert_eq!(Cell::from_bits(once).corrected(), Some(slot));
                let twice = Cell::from_bits(once ^ 1u128 << ((bit + other) % 128));
                prop_assert_eq!(twice.corrected(), None);
                prop_assert!(twice.readings().any(|reading| reading == slot));
            }
        }
    }
}
