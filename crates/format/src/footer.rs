//! The last bytes of a segment, in which its writer says how far it has come.
//!
//! Zeros over a segment's last batch look like an append that never arrived, and no batch can say
//! of itself that it is finished. The footer is written with each append, far from the batch, and
//! again when the log comes to rest. Pool formats 1 and 2 have none.

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, IntoBytes};

use crate::batch::Marks;
use crate::checksum::{Address, Checksums};
use crate::ids::BatchNumber;

/// A checksum, and then the fields.
type Words = [U64; 5];

/// The length of a footer.
pub const FOOTER: usize = size_of::<Words>();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footer {
    /// Both replicas have all that lies before this offset, and all of it is below the trim mark.
    pub trimmed: u32,
    /// This replica has been given batches up to this offset.
    pub end: u32,
    /// Their numbers are all below this.
    pub next: BatchNumber,
    /// Those of the whole log.
    pub marks: Marks,
}

impl Footer {
    /// Where it lies in the segment that `at` is in.
    pub fn address(at: Address, segment_bytes: u32) -> Address {
        Address { offset: segment_bytes - FOOTER as u32, ..at }
    }

    pub fn encode(&self, at: Address, checksums: &Checksums) -> [u8; FOOTER] {
        let Self { trimmed, end, next, marks } = *self;
        let offsets = u64::from(trimmed) << 32 | u64::from(end);
        let mut words: Words = [0, offsets, next.0, marks.trim.0, marks.finished.0].map(U64::new);
        words[0] = checksum(&words, at, checksums).into();
        zerocopy::transmute!(words)
    }

    /// Reads the footer in `bytes`, if one was written at that address.
    pub fn decode(bytes: &[u8], at: Address, checksums: &Checksums) -> Option<Self> {
        let words = Words::read_from_bytes(bytes).ok()?;
        let [sum, offsets, next, trim, finished] = words.map(U64::get);
        let marks = Marks { trim: BatchNumber(trim), finished: BatchNumber(finished) };
        let (trimmed, end) = ((offsets >> 32) as u32, offsets as u32);
        let footer = Self { trimmed, end, next: BatchNumber(next), marks };
        (sum == checksum(&words, at, checksums)).then_some(footer)
    }
}

/// The turn keeps a record that an older pool format put here from passing for a footer.
fn checksum(words: &Words, at: Address, checksums: &Checksums) -> u64 {
    checksums.of_content(words[1..].as_bytes()).rotate_left(2) ^ checksums.of_address(at)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{MapVersion, SegmentId};

    #[test]
    fn a_footer_reads_back_only_in_its_own_segment() {
        let at = Address { segment: SegmentId(1), born: MapVersion(5), offset: 4056 };
        let marks = Marks { trim: BatchNumber(4), finished: BatchNumber(7) };
        let (footer, checksums) =
            (Footer { trimmed: 40, end: 80, next: BatchNumber(9), marks }, Checksums::new(1));
        let bytes = footer.encode(at, &checksums);
        assert_eq!(Footer::decode(&bytes, at, &checksums), Some(footer));
        assert_eq!(Footer::decode(&bytes, Address { born: MapVersion(6), ..at }, &checksums), None);
        assert_eq!(Footer::decode(&[0; FOOTER], at, &checksums), None);
    }
}
