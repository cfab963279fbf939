//! A record: a 24-byte head, the key, the value, the [ids](crate::seen) that the key has seen
//! with their length before them if it has any, and zeros up to a multiple of 8 bytes.
//!
//! A long value has the *digest* of itself and the ids before it. The checksum then covers only the
//! record's *start*, up to the value's first bytes, so that this can be read and checked alone.

use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::{Address, Checksums};
use crate::fields::{Fields, MARK_BYTES};
use crate::members::Members;
use crate::patch::Patch;
use crate::rules::{Rule, upheld};
use crate::seen::{Chunks, LossMark, Seen};
use crate::slot::Slot;
use crate::time::{NotAhead, UnixMillis};
use crate::write::Error;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// Covers the rest of the head, and all that follows it or else the record's start.
    checksum: U64,
    /// Zero for never.
    expires: U64,
    /// With [`DIGESTED`].
    key_length: U16,
    flags: U16,
    value_length: U32,
}

impl Head {
    /// Whether these bytes, which begin with it, have its checksum.
    #[inline]
    fn covers(&self, bytes: &[u8], at: Address, checksums: &Checksums) -> bool {
        self.checksum == checksums.of_content(&bytes[8..]) ^ checksums.of_address(at)
    }
}

const DIGESTED: u16 = 1 << 15;
/// The shortest value that has a digest.
const LONG: usize = 4 << 10;

const HAS_IDS: u16 = 2;
/// The other three low bits say what sort of record it is.
const SORT: u16 = 0b1101;
const STRING: u16 = 0;
const HASH: u16 = 1;
const TOMBSTONE: u16 = 4;
const CHUNK: u16 = 8;
const SET: u16 = 9;
const SET_PATCH: u16 = 12;
const HASH_PATCH: u16 = 13;
const LOSS_AT: u32 = u16::BITS - LossMark::BITS;

/// A record's role, kind and mark, as its head has them.
#[derive(Clone, Copy, Debug)]
pub struct Flags(u16);

impl Flags {
    #[inline]
    pub fn of(record: &Record<'_>) -> Self {
        let sort = match (record.role, record.kind) {
            (Role::Value, Kind::String) => STRING,
            (Role::Value, Kind::Hash) => HASH,
            (Role::Value, Kind::Set) => SET,
            (Role::Patch, Kind::Set) => SET_PATCH,
            (Role::Patch, _) => HASH_PATCH,
            (Role::Tombstone, _) => TOMBSTONE,
            (Role::Chunk, _) => CHUNK,
        };
        let loss = record.loss.map_or(0, |mark| mark.0.get() << LOSS_AT);
        Self(sort | (u16::from(!record.ids.is_empty()) * HAS_IDS) | loss)
    }

    /// A record that has these and nothing else.
    #[inline]
    pub fn record(self) -> Record<'static> {
        let (role, kind) = match self.0 & SORT {
            STRING => (Role::Value, Kind::String),
            HASH => (Role::Value, Kind::Hash),
            SET => (Role::Value, Kind::Set),
            SET_PATCH => (Role::Patch, Kind::Set),
            HASH_PATCH => (Role::Patch, Kind::Hash),
            CHUNK => (Role::Chunk, Kind::String),
            _ => (Role::Tombstone, Kind::String),
        };
        let loss = NonZeroU16::new(self.0 >> LOSS_AT).map(LossMark);
        Record { role, kind, loss, ..Record::default() }
    }
}

/// What a record is for. Only stewards read tombstones and chunks, so their slots are hidden.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Value,
    /// Keeps the ids of a key that is absent, and expires with them.
    Tombstone,
    /// Has older ids of a key as its value.
    Chunk,
    /// Stands for a value's record, but has a [`Patch`] as its value. It is [joined](Record::joined) with its base
    /// as soon as it is read.
    Patch,
}

/// What sort of value a key holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Any bytes, counters included.
    #[default]
    String,
    /// Named [`Fields`].
    Hash,
    /// Distinct [`Members`].
    Set,
}

impl Kind {
    /// What the Redis command `TYPE` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Hash => "hash",
            Self::Set => "set",
        }
    }

    /// Whether its value is encoded as [`Fields`], so that a key with an empty one does not exist.
    #[doc(hidden)]
    #[inline]
    pub fn has_parts(self) -> bool {
        self != Self::String
    }
}

/// What a key holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Content<'a> {
    pub kind: Kind,
    /// A string's bytes, or the encoded fields of a hash or members of a set.
    pub value: &'a [u8],
    pub expires: Option<UnixMillis>,
}

impl<'a> Content<'a> {
    /// The fields, if it is a hash.
    #[inline]
    pub fn fields(&self) -> Result<Fields<'a>, Error> {
        (self.kind == Kind::Hash).then_some(Fields::new(self.value)).ok_or(Error::WrongType)
    }

    /// The members, if it is a set.
    #[inline]
    pub fn members(&self) -> Result<Members<'a>, Error> {
        (self.kind == Kind::Set).then_some(Members::new(self.value)).ok_or(Error::WrongType)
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
    /// Its value is long, but is from a pool format that had no digests.
    pub lacks_digest: bool,
    /// The patch that gave its value, if any did. It is no part of what is encoded.
    pub patch: &'a [u8],
}

impl<'a> Record<'a> {
    /// The record of a key that holds `content` and has no ids.
    #[inline]
    pub fn new(key: &'a [u8], Content { kind, value, expires }: Content<'a>) -> Self {
        Self { key, role: Role::Value, kind, value, expires, ..Self::default() }
    }

    /// Reads the record at the start of `bytes`, if one was written at that address.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8], at: Address, checksums: &Checksums) -> Option<Self> {
        let (head, mut record, digest, rest) = Self::decode_head(bytes)?;
        let (value, rest) = rest.split_at_checked(head.value_length.get() as usize)?;
        (record.value, record.lacks_digest) = (value, value.len() >= LONG && digest.is_none());
        if head.flags.get() & HAS_IDS != 0 {
            let (length, rest) = U32::ref_from_prefix(rest).ok()?;
            record.ids = rest.get(..length.get() as usize)?;
        }
        let whole = &bytes[..record.length()];
        let is_intact = match digest {
            None => head.covers(whole, at, checksums),
            Some(digest) => {
                Self::decode_own_start(whole, at, checksums).is_some()
                    && digest == checksums.of_content(&whole[record.value_at()..])
            }
        };
        is_intact.then_some(record)
    }

    /// The length of the start of a record with this key.
    #[inline]
    pub fn start_length(key: &[u8]) -> usize {
        size_of::<Head>() + key.len() + size_of::<U64>() + MARK_BYTES
    }

    /// Reads the start of a record that has a digest, or a whole patch, and gives the value's length too. The
    /// record has no ids, and only as much of its value as [`Self::first_expiry`] needs.
    pub fn decode_start(
        bytes: &'a [u8],
        at: Address,
        checksums: &Checksums,
    ) -> Option<(Self, usize)> {
        match Self::decode_head(bytes)?.1.role {
            Role::Patch => Self::decode(bytes, at, checksums)?.start_of_patched(),
            _ => Self::decode_own_start(bytes, at, checksums),
        }
    }

    /// What [`Self::decode_start`] gives for this record, if it is a patch.
    pub fn start_of_patched(self) -> Option<(Self, usize)> {
        let length = self.as_patch()?.length();
        Some((
            Self { role: Role::Value, value: &self.value[..MARK_BYTES], ids: &[], ..self },
            length,
        ))
    }

    fn decode_own_start(
        bytes: &'a [u8],
        at: Address,
        checksums: &Checksums,
    ) -> Option<(Self, usize)> {
        let (head, record, digest, rest) = Self::decode_head(bytes)?;
        let record = Self { value: digest.and(rest.get(..MARK_BYTES))?, ..record };
        head.covers(&bytes[..Self::start_length(record.key)], at, checksums)
            .then_some((record, head.value_length.get() as usize))
    }

    /// Also gives the digest if there is one, and all from the value on.
    #[inline]
    fn decode_head(bytes: &'a [u8]) -> Option<(&'a Head, Self, Option<u64>, &'a [u8])> {
        let (head, rest) = Head::ref_from_prefix(bytes).ok()?;
        let (key, rest) = rest.split_at_checked((head.key_length.get() & !DIGESTED).into())?;
        let (digest, rest) = match head.key_length.get() & DIGESTED {
            0 => (None, rest),
            _ => U64::ref_from_prefix(rest).map(|(it, rest)| (Some(it.get()), rest)).ok()?,
        };
        let expires = (head.expires != 0).then_some(UnixMillis(head.expires.get()));
        Some((head, Self { key, expires, ..Flags(head.flags.get()).record() }, digest, rest))
    }

    /// The tombstone that a value's record stands for under a [buried](Slot::buried) slot.
    pub fn buried(self) -> Self {
        let (chunks, list) = Chunks::read_from_prefix(self.ids).unwrap_or_default();
        let expires = Some(Seen::latest(Seen::all_in(list)).max(chunks.until()).as_expiry());
        Self { key: self.key, role: Role::Tombstone, expires, ids: self.ids, ..Self::default() }
    }

    /// Its value, if that is a patch.
    #[inline]
    pub fn as_patch(&self) -> Option<Patch<'a>> {
        (self.role == Role::Patch).then(|| Patch::decode(self.value))?
    }

    /// The value's record that this patch stands for, given the `value` that it makes of its base.
    pub fn joined(self, value: &'a [u8]) -> Self {
        Self { role: Role::Value, value, patch: self.value, ..self }
    }

    /// What is stored for it, which is its patch if it has one.
    #[inline]
    pub fn stored(self) -> Self {
        match self.patch {
            [] => self,
            value => Self { role: Role::Patch, value, patch: &[], lacks_digest: false, ..self },
        }
    }

    /// What readers see of it.
    #[inline]
    pub fn content(&self) -> Content<'a> {
        Content { kind: self.kind, value: self.value, expires: self.expires }
    }

    /// When it expires, or the first of its fields does.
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
        self.value_at() + self.value.len() + ids
    }

    #[inline]
    fn has_digest(&self) -> bool {
        self.value.len() >= LONG && !self.lacks_digest
    }

    #[inline]
    fn value_at(&self) -> usize {
        size_of::<Head>() + self.key.len() + usize::from(self.has_digest()) * size_of::<U64>()
    }

    /// A slot for it at `offset` in a batch that has no place yet.
    #[inline]
    pub fn slot(&self, tag: u32, offset: u32) -> Slot {
        let slot = Slot::in_batch(tag, offset, self.length() as u32, self.first_expiry().is_some());
        match self.as_patch() {
            Some(patch) => slot.with_base(patch.base()),
            None if self.role == Role::Value => slot,
            None => slot.hidden(),
        }
    }

    /// Appends the record with a checksum that does not cover an address yet.
    pub(crate) fn encode(&self, out: &mut Vec<u8>, checksums: &Checksums) {
        let start = out.len();
        let head = Head {
            checksum: 0.into(),
            expires: self.expires.unwrap_or_default().0.into(),
            key_length: (self.key.len() as u16 | (u16::from(self.has_digest()) * DIGESTED)).into(),
            flags: Flags::of(self).0.into(),
            value_length: (self.value.len() as u32).into(),
        };
        out.extend_from_slice(head.as_bytes());
        out.extend_from_slice(self.key);
        let value_at = start + self.value_at();
        out.resize(value_at, 0);
        out.extend_from_slice(self.value);
        if !self.ids.is_empty() {
            out.extend_from_slice(U32::new(self.ids.len() as u32).as_bytes());
            out.extend_from_slice(self.ids);
        }
        let mut covered = out.len();
        if self.has_digest() {
            let digest = checksums.of_content(&out[value_at..]);
            out[value_at - 8..value_at].copy_from_slice(&digest.to_le_bytes());
            covered = value_at + MARK_BYTES;
        }
        let content = checksums.of_content(&out[start + 8..covered]);
        out[start..start + 8].copy_from_slice(&content.to_le_bytes());
        out.resize(out.len().next_multiple_of(8), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{MapVersion, SegmentId};

    #[test]
    fn any_flipped_bit_in_what_is_read_of_a_long_record_is_noticed() {
        let (sums, at) =
            (Checksums::new(7), Address { segment: SegmentId(1), born: MapVersion(2), offset: 8 });
        for lacks_digest in [false, true] {
            let record = Record {
                key: b"key",
                value: &[5; LONG],
                ids: &[6; 9],
                lacks_digest,
                ..Record::default()
            };
            let (mut bytes, start) = (Vec::new(), Record::start_length(record.key));
            record.encode(&mut bytes, &sums);
            *U64::mut_from_prefix(&mut bytes).unwrap().0 ^= sums.of_address(at);
            let length =
                |bytes: &[u8], at| Record::decode_start(&bytes[..start], at, &sums).map(|it| it.1);
            assert_eq!(Record::decode(&bytes[..record.length()], at, &sums), Some(record));
            assert_eq!(
                [at, at.plus(8)].map(|at| length(&bytes, at)),
                [(!lacks_digest).then_some(LONG), None]
            );
            for bit in 0..8 * record.length() {
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(Record::decode(&bytes, at, &sums), None, "bit {bit}");
                assert!(bit >= 8 * start || length(&bytes, at).is_none(), "bit {bit}");
                bytes[bit / 8] ^= 1 << (bit % 8);
            }
        }
    }
}
