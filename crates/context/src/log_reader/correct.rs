//! Finds a single flipped bit by trying each in turn, when no replica within reach is good.
//!
//! A checksum has 64 bits, so among this few tries only the bytes that were written can pass it.

use std::ops::Range;

use hotshard_format::batch::{HEAD, Stamped, Stored};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::footer::Footer;
use hotshard_format::ids::ServerId;

use super::replica::Replica;
use super::{Checked, record_in};

/// The most bytes that one reader hashes for this, which takes some tens of milliseconds. It is
/// enough for a trailer or a record of 4 KiB, or the head of a batch with 64 times that.
const EFFORT: usize = 256 << 20;

#[derive(Default)]
pub struct Corrector {
    spent: usize,
    /// The last two tries at a batch, one for each replica, which need not be made again.
    tried: [Option<(ServerId, Address)>; 2],
}

impl Corrector {
    /// The batch that the replica has at `at`, if one bit of its head or trailer is all that is wrong.
    pub fn batch(
        &mut self,
        replica: &Replica,
        at: Address,
        checksums: &Checksums,
    ) -> Option<Checked> {
        let (attempt, window) = (Some((replica.server, at)), replica.window(at));
        (!self.tried.contains(&attempt)).then(|| self.tried = [self.tried[1], attempt])?;
        let Stamped { trailer, .. } = Stamped::at_start(window, at, checksums)?;
        let mut bytes = window.to_vec();
        let decode = |bytes: &[u8]| Stored::decode(bytes, at, checksums).ok();
        // The head's own word for the trailer's length may be the one that is wrong.
        let hashed = HEAD + trailer.len().min(bytes.len());
        let stored = [0..HEAD, trailer]
            .into_iter()
            .find_map(|range| self.undo(&mut bytes, range, hashed, decode))?;
        Some(Checked::new(at, stored, &bytes, checksums))
    }

    pub fn records(&mut self, batch: &mut Checked, checksums: &Checksums) {
        for slot in batch.damaged(checksums) {
            let (at, start) = (batch.at, slot.offset() as usize);
            let range = start..batch.bytes.len().min(start + slot.own().size() as usize);
            // A flip in a length must not make a try hash more than the record.
            let (hashed, bytes) = (range.len(), &mut batch.bytes[..range.end]);
            self.undo(bytes, range, hashed, |bytes| {
                record_in(bytes, at, slot, checksums).map(drop)
            });
        }
        batch.is_whole = batch.damaged(checksums).is_empty();
    }

    /// The footer in `bytes`, if at most one bit is wrong.
    pub fn footer(bytes: &[u8], at: Address, checksums: &Checksums) -> Option<Footer> {
        let decode = |bytes: &[u8]| Footer::decode(bytes, at, checksums);
        decode(bytes)
            .or_else(|| Self::default().undo(&mut bytes.to_vec(), 0..bytes.len(), 0, decode))
    }

    /// Flips the bit in `range` with which the bytes pass a `check` that hashes about this many.
    fn undo<T>(
        &mut self,
        bytes: &mut [u8],
        range: Range<usize>,
        hashed: usize,
        check: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let bits = 8 * range.start..8 * range.end;
        let spent = self.spent.saturating_add(bits.len().saturating_mul(hashed));
        (range.end <= bytes.len() && spent <= EFFORT).then(|| self.spent = spent)?;
        bits.into_iter().find_map(|bit| {
            bytes[bit / 8] ^= 1 << (bit % 8);
            check(bytes).or_else(|| {
                bytes[bit / 8] ^= 1 << (bit % 8);
                None
            })
        })
    }
}
