//! A record: a 24-byte head, the key, the value, and zeros up to a multiple of 8 bytes.

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Address, Checksums};
use crate::fields::Fields;
use crate::time::UnixMillis;
use crate::write::Error;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// Covers the rest of the head, the key and the value.
    checksum: U64,
    /// Zero for never.
    expires: U64,
    key_length: U16,
    flags: U16,
    value_length: U32,
}

const HASH: u16 = 1;

/// What sort of value a key holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Any bytes, counters included.
    #[default]
    String,
    /// Named [`Fields`].
    Hash,
}

/// What a key holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Content<'a> {
    pub kind: Kind,
    /// A string's bytes, or a hash's encoded fields.
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
}

impl<'a> Content<'a> {
    /// The fields, if it is a hash.
    #[inline]
    pub fn fields(&self) -> Result<Fields<'a>, Error> {
        (self.kind == Kind::Hash).then_some(Fields::new(self.value)).ok_or(Error::WrongType)
    }
}

/// One version of a key. It never changes once written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Record<'a> {
    pub key: &'a [u8],
    pub kind: Kind,
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
}

impl<'a> Record<'a> {
    /// Reads the record at the start of `bytes`, if one was written at that address.
    #[inline]
    pub fn decode(bytes: &'a [u8], at: Address, checksums: &Checksums) -> Option<Self> {
        let (head, keyed) = (Head::ref_from_prefix(bytes).ok()?.0, Self::decode_key(bytes)?);
        let value = bytes[keyed.length()..].get(..head.value_length.get() as usize)?;
        let record = Self { value, ..keyed };
        let content = checksums.of_content(&bytes[8..record.length()]);
        (head.checksum == content ^ checksums.of_address(at)).then_some(record)
    }

    /// Reads a record as if its value were empty. Nothing is checked, so this is only for a reader
    /// who knows by other means that the record is there.
    #[inline]
    pub fn decode_key(bytes: &'a [u8]) -> Option<Self> {
        let (head, rest) = Head::ref_from_prefix(bytes).ok()?;
        let expires = (head.expires != 0).then_some(UnixMillis(head.expires.get()));
        let kind = if head.flags.get() & HASH == 0 { Kind::String } else { Kind::Hash };
        Some(Self { key: rest.get(..head.key_length.get().into())?, kind, value: &[], expires })
    }

    /// The record of a key that holds `content`.
    #[inline]
    pub fn new(key: &'a [u8], Content { kind, value, expires }: Content<'a>) -> Self {
        Self { key, kind, value, expires }
    }

    /// What readers see of it.
    #[inline]
    pub fn content(&self) -> Content<'a> {
        Content { kind: self.kind, value: self.value, expires: self.expires }
    }

    /// Whether the expiry time has come.
    #[inline]
    pub fn has_expired(&self, wall: UnixMillis) -> bool {
        self.expires.is_some_and(|expires| expires <= wall)
    }

    /// The length without padding.
    #[inline]
    pub fn length(&self) -> usize {
        size_of::<Head>() + self.key.len() + self.value.len()
    }

    /// Appends the record with a checksum that does not cover an address yet.
    pub(crate) fn encode(&self, out: &mut Vec<u8>, checksums: &Checksums) {
        let start = out.len();
        let head = Head {
            checksum: 0.into(),
            expires: self.expires.unwrap_or_default().0.into(),
            key_length: (self.key.len() as u16).into(),
            flags: (if self.kind == Kind::Hash { HASH } else { 0 }).into(),
            value_length: (self.value.len() as u32).into(),
        };
        out.extend_from_slice(head.as_bytes());
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.value);
        let content = checksums.of_content(&out[start + 8..]);
        out[start..start + 8].copy_from_slice(&content.to_le_bytes());
        out.resize(out.len().next_multiple_of(8), 0);
    }
}
