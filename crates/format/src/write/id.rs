//! The id that makes a write safe to repeat.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Error;
use crate::MAX_ID;

/// What tells a repeated write from a new one on the same key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct WriteId {
    digest: IdDigest,
    /// The caller's bytes, which only a ledger needs.
    bytes: [u8; MAX_ID],
    length: u8,
}

/// What a key remembers of an id: the first half of its SHA-256. Ids may come from outside, as an
/// auction's does, so nobody must be able to make two that count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdDigest(pub(crate) [u8; 16]);

impl WriteId {
    /// Takes any bytes, up to 64.
    #[inline]
    pub fn new(id: impl AsRef<[u8]>) -> Result<Self, Error> {
        let mut id = Self::of(IdDigest([0; 16]), id.as_ref())?;
        id.digest.0 = *Sha256::digest(id.as_bytes()).first_chunk().expect("a digest has 32 bytes");
        Ok(id)
    }

    #[inline]
    pub(crate) fn of(digest: IdDigest, id: &[u8]) -> Result<Self, Error> {
        let mut bytes = [0; MAX_ID];
        bytes.get_mut(..id.len()).ok_or(Error::IdTooLong)?.copy_from_slice(id);
        Ok(Self { digest, bytes, length: id.len() as u8 })
    }

    /// The id as it was given.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    #[doc(hidden)]
    #[inline]
    pub fn digest(&self) -> IdDigest {
        self.digest
    }
}

impl std::fmt::Debug for WriteId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "WriteId(\"{}\")", self.as_bytes().escape_ascii())
    }
}

impl Serialize for WriteId {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        (self.digest, serde_bytes::Bytes::new(self.as_bytes())).serialize(output)
    }
}

impl<'de> Deserialize<'de> for WriteId {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let (digest, id) = <(IdDigest, &[u8])>::deserialize(input)?;
        Self::of(digest, id).map_err(serde::de::Error::custom)
    }
}
