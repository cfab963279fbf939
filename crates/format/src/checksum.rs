//! Checksums that depend on the cluster's seed and on where the bytes lie, so that neither an older
//! segment's bytes nor a user's value can pass for a record or a batch.

use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::{xxh3_64_with_secret, xxh3_64_with_seed};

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

    #[inline]
    pub(crate) fn of_content(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_secret(bytes, &self.secret)
    }

    #[inline]
    pub(crate) fn of_address(&self, Address { segment, born, offset }: Address) -> u64 {
        let bits = u128::from(born.0) << 64 | u128::from(segment.0) << 32 | u128::from(offset);
        xxh3_64_with_seed(&bits.to_le_bytes(), self.seed)
    }
}
