//! Checksums that depend on the cluster's seed and on where the bytes lie, so that neither an older
//! segment's bytes nor a user's value can pass for a record or a batch.

use siphasher::sip::SipHasher13;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ids::{MapVersion, SegmentId};
use crate::slot::KeyProof;

/// An offset in one generation of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub segment: SegmentId,
    pub born: MapVersion,
    pub offset: u32,
}

impl Address {
    /// The address `bytes` further on.
    #[inline]
    pub fn plus(self, bytes: u32) -> Self {
        Self { offset: self.offset + bytes, ..self }
    }
}

/// A checksum is the hash of the content xor the hash of the address, so a batch can be given
/// another address without hashing its content again.
#[derive(Clone, Debug)]
pub struct Checksums {
    seed: u64,
    secret: [u8; 192],
}

impl Checksums {
    pub fn new(seed: u64) -> Self {
        let mut secret = [0; 192];
        for (count, word) in (0u8..).zip(secret.as_chunks_mut().0) {
            *word = xxh3_64_with_seed(&[count], seed).to_le_bytes();
        }
        Self { seed, secret }
    }

    /// It is SipHash, because some inputs collide in XXH3 under every seed, and the tag is that already.
    #[inline]
    pub fn of_key(&self, key: &[u8]) -> KeyProof {
        let purpose = u64::from_le_bytes(*b"keyproof");
        KeyProof::from_hash(SipHasher13::new_with_keys(self.seed, purpose).hash(key))
    }

    /// This library picks the processor's widest vectors when it runs, and the other when it is compiled.
    #[inline]
    pub(crate) fn of_content(&self, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_secret(&self.secret, bytes).expect("the secret is long enough")
    }

    #[inline]
    pub(crate) fn of_address(&self, Address { segment, born, offset }: Address) -> u64 {
        let bits = u128::from(born.0) << 64 | u128::from(segment.0) << 32 | u128::from(offset);
        xxh3_64_with_seed(&bits.to_le_bytes(), self.seed)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64_with_secret;

    use super::*;

    /// XXH3 changes its method at several lengths, the last of which is each block of 1 KiB.
    #[test]
    fn content_of_any_length_has_the_checksum_that_earlier_releases_stored() {
        let bytes = Vec::from_iter((0..1u32 << 20).map(|at| (at.wrapping_mul(at) >> 7) as u8));
        for (seed, length) in (0..).zip((0..=4200).chain([bytes.len() - 8])) {
            let (sums, content) = (Checksums::new(seed), &bytes[length % 8..][..length]);
            assert_eq!(sums.of_content(content), xxh3_64_with_secret(content, &sums.secret));
        }
    }
}
