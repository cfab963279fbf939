//! A record: a 24-byte head, the key, the value, the [ids](crate::seen) that the key has seen
//! with their length before them if it has any, and zeros up to a multiple of 8 bytes.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Address, Checksums};
use crate::fields::Fields;
use crate::rules::{Rule, upheld};
use crate::seen::LossMark;
use crate::slot::Slot;
use crate::time::{NotAhead, UnixMillis};
use crate::write::Error;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// Covers the rest of the head, and all that follows it.
    checksum: U64,
    /// Zero for never.
    expires: U64,
    key_length: U16,
    flags: U16,
    value_length: U32,
}

const HASH: u16 = 1;
const HAS_IDS: u16 = 2;
const TOMBSTONE: u16 = 4;
const CHUNK: u16 = 8;
const LOSS_AT: u32 = u16::BITS - LossMark::BITS;

/// A record's role, kind and mark, as its head has them.
#[derive(Clone, Copy, Debug)]
pub struct Flags(u16);

impl Flags {
    #[inline]
    pub fn of(record: &Record<'_>) -> Self {
        Self(
            (u16::from(record.kind == Kind::Hash) * HASH)
                | (u16::from(!record.ids.is_empty()) * HAS_IDS)
                | (u16::from(record.role == Role::Tombstone) * TOMBSTONE)
                | (u16::from(record.role == Role::Chunk) * CHUNK)
                | record.loss.map_or(0, |mark| mark.0.get() << LOSS_AT),
        )
    }

    /// A record that has these and nothing else.
    #[inline]
    pub fn record(self) -> Record<'static> {
        let kind = if self.0 & HASH == 0 { Kind::String } else { Kind::Hash };
        let role = match self.0 & (TOMBSTONE | CHUNK) {
            0 => Role::Value,
            TOMBSTONE => Role::Tombstone,
            _ => Role::Chunk,
        };
        let loss = NonZeroU16::new(self.0 >> LOSS_AT).map(LossMark);
        Record { role, kind, loss, ..Record::default() }
    }
}

/// What a record is for. Only stewards read any but a value, so the others' slots are hidden.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Value,
    /// Keeps the ids of a key that is absent, and expires with them.
    Tombstone,
    /// Has older ids of a key as its value.
    Chunk,
}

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
    pub role: Role,
    pub kind: Kind,
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
    pub ids: &'a [u8],
    /// It has no ids, because they went with this loss.
    pub loss: Option<LossMark>,
}

impl<'a> Record<'a> {
    /// The record of a key that holds `content` and has no ids.
    #[inline]
    pub fn new(key: &'a [u8], Content { kind, value, expires }: Content<'a>) -> Self {
        Self { key, role: Role::Value, kind, value, expires, ids: &[], loss: None }
    }

    /// Reads the record at the start of `bytes`, if one was written at that address.
    #[inline]
    pub fn decode(bytes: &'a [u8], at: Address, checksums: &Checksums) -> Option<Self> {
        let (head, mut record, rest) = Self::decode_head(bytes)?;
        let (value, rest) = rest.split_at_checked(head.value_length.get() as usize)?;
        record.value = value;
        if head.flags.get() & HAS_IDS != 0 {
            let (length, rest) = U32::ref_from_prefix(rest).ok()?;
            record.ids = rest.get(..length.get() as usize)?;
        }
        let content = checksums.of_content(&bytes[8..record.length()]);
        (head.checksum == content ^ checksums.of_address(at)).then_some(record)
    }

    /// Also gives what follows the key.
    #[inline]
    fn decode_head(bytes: &'a [u8]) -> Option<(&'a Head, Self, &'a [u8])> {
        let (head, rest) = Head::ref_from_prefix(bytes).ok()?;
        let (key, rest) = rest.split_at_checked(head.key_length.get().into())?;
        let expires = (head.expires != 0).then_some(UnixMillis(head.expires.get()));
        Some((head, Self { key, expires, ..Flags(head.flags.get()).record() }, rest))
    }

    /// What readers see of it.
    #[inline]
    pub fn content(&self) -> Content<'a> {
        Content { kind: self.kind, value: self.value, expires: self.expires }
    }

    /// When it expires, or the first of its fields does. From then on, only its steward can say what is left.
    #[inline]
    pub fn first_expiry(&self) -> Option<UnixMillis> {
        let is_hash = self.kind == Kind::Hash && upheld(Rule::EarliestField);
        match is_hash.then(|| Fields::new(self.value).earliest()).flatten() {
            Some(of_field) => Some(self.expires.map_or(of_field, |own| own.min(of_field))),
            None => self.expires,
        }
    }

    /// Whether that time has come.
    #[inline]
    pub fn has_expired(&self, wall: NotAhead) -> bool {
        self.first_expiry().is_some_and(|at| wall.has_reached(at))
    }

    /// The length without padding.
    #[inline]
    pub fn length(&self) -> usize {
        let ids = if self.ids.is_empty() { 0 } else { size_of::<U32>() + self.ids.len() };
        size_of::<Head>() + self.key.len() + self.value.len() + ids
    }

    /// A slot for it at `offset` in a batch that has no place yet.
    #[inline]
    pub fn slot(&self, tag: u32, offset: u32) -> Slot {
        let slot = Slot::in_batch(tag, offset, self.length() as u32, self.first_expiry().is_some());
        if self.role == Role::Value { slot } else { slot.hidden() }
    }

    /// Appends the record with a checksum that does not cover an address yet.
    pub(crate) fn encode(&self, out: &mut Vec<u8>, checksums: &Checksums) {
        let start = out.len();
        let head = Head {
            checksum: 0.into(),
            expires: self.expires.unwrap_or_default().0.into(),
            key_length: (self.key.len() as u16).into(),
            flags: Flags::of(self).0.into(),
            value_length: (self.value.len() as u32).into(),
        };
        out.extend_from_slice(head.as_bytes());
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.value);
        if !self.ids.is_empty() {
            out.extend_from_slice(U32::new(self.ids.len() as u32).as_bytes());
            out.extend_from_slice(self.ids);
        }
        let content = checksums.of_content(&out[start + 8..]);
        out[start..start + 8].copy_from_slice(&content.to_le_bytes());
        out.resize(out.len().next_multiple_of(8), 0);
    }
}
