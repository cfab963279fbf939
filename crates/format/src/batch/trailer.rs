//! Packs the usual entries of a batch's trailer. A trailer stays in its segment for as long as the records
//! do, so its bytes take room that cleaning needs.
//!
//! An entry's first byte says how it is written. Below [`REPLY`] it is the number of an [`Entry`]'s variant,
//! and all is in postcard. Otherwise its lower bits are flags, and it leaves out what the entries before it show.

use std::borrow::Cow;

use serde::Deserialize;

use super::{Entry, HEAD, Update};
use crate::encoding::append;
use crate::ids::{Incarnation, RequestId};
use crate::record::Kind;
use crate::slot::Slot;
use crate::write::Outcome;

/// The update for the record that follows that of the last such update.
const UPDATE: u8 = 0x80;
const NEW_VERSION: u8 = 1;
const EXPIRING: u8 = 2;
const HIDDEN: u8 = 4;

/// A reply that is no error, has no old value and did not find a set.
const REPLY: u8 = 0x40;
const NEW_ORIGIN: u8 = 1;
const APPLIED: u8 = 2;
const EXISTED: u8 = 4;
const HASH: u8 = 8;
const NUMBER: u8 = 16;

#[inline]
fn flag(bit: u8, is_set: bool) -> u8 {
    bit * u8::from(is_set)
}

/// As postcard writes it, which would make a call to copy its few bytes.
#[inline]
fn put(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
fn put_signed(number: i64, out: &mut Vec<u8>) {
    put((number << 1 ^ number >> 63).cast_unsigned(), out);
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// What the packed entries so far have shown.
#[derive(Debug, Default)]
pub struct Packer {
    /// The bytes of their records.
    passed: u32,
    version: u64,
    origin: Incarnation,
    request: RequestId,
}

impl Packer {
    /// `record` is the batch's last: its slot with no version, and its length with padding.
    #[inline(always)]
    pub fn pack(&mut self, entry: &Entry<'_>, record: Option<(Slot, u32)>, out: &mut Vec<u8>) {
        match *entry {
            Entry::Update(Update { shard, epoch, position, slot })
                if let Some((bare, length)) = record
                    // A patch may be damaged in the replica that is read, and its slot must keep the base.
                    && !slot.is_patched()
                    && slot == bare.with_version(slot.version())
                    && slot.offset() == HEAD as u32 + self.passed =>
            {
                let is_new = std::mem::replace(&mut self.version, slot.version()) != slot.version();
                let kind = flag(EXPIRING, slot.is_expiring()) | flag(HIDDEN, slot.is_hidden());
                out.push(UPDATE | flag(NEW_VERSION, is_new) | kind);
                out.extend_from_slice(&slot.tag().to_le_bytes());
                for number in [shard.0.into(), epoch.0, position.into(), (length / 8).into()] {
                    put(number, out);
                }
                if is_new {
                    put(self.version, out);
                }
                self.passed += length;
            }
            Entry::Reply { origin, request, ref result }
                if let Ok(Outcome { applied, existed, kind, number, old: None }) = **result
                    && kind != Kind::Set =>
            {
                let is_new = origin != self.origin;
                let outcome = flag(APPLIED, applied)
                    | flag(EXISTED, existed)
                    | flag(HASH, kind == Kind::Hash)
                    | flag(NUMBER, number != 0);
                out.push(REPLY | flag(NEW_ORIGIN, is_new) | outcome);
                put_signed(request.0.wrapping_sub(self.request.0) as i64, out);
                if is_new {
                    put(origin.0, out);
                }
                if number != 0 {
                    put_signed(number, out);
                }
                (self.origin, self.request) = (origin, request);
            }
            _ => append(entry, out),
        }
    }

    /// Takes the next entry. `complete` gives the slot for the record that a slot points at, or the
    /// same slot if that record is damaged.
    pub fn unpack(
        &mut self,
        bytes: &mut &[u8],
        complete: impl Fn(Slot) -> Slot,
    ) -> Option<Entry<'static>> {
        if *bytes.first()? < REPLY {
            return take(bytes).map(Entry::modern);
        }
        let first: u8 = take(bytes)?;
        let has = |bit| first & bit != 0;
        if has(UPDATE) {
            let (tag, shard, epoch, position, units): (_, _, _, _, u32) = take(bytes)?;
            if has(NEW_VERSION) {
                self.version = take(bytes).filter(|&it: &u64| it < 1 << Slot::VERSION_BITS)?;
            }
            let (offset, length) = (HEAD as u32 + self.passed, units.checked_mul(8)?);
            let end = offset.checked_add(length)?;
            if length > Slot::MOST_BYTES || end >= crate::MAX_SEGMENT_BYTES {
                return None;
            }
            self.passed += length;
            let slot = Slot::in_batch(u32::from_le_bytes(tag), offset, length, has(EXPIRING));
            let slot = complete(if has(HIDDEN) { slot.hidden() } else { slot });
            let slot = slot.with_version(self.version);
            return Some(Entry::Update(Update { shard, epoch, position, slot }));
        }
        self.request.0 = self.request.0.wrapping_add_signed(take(bytes)?);
        if has(NEW_ORIGIN) {
            self.origin = take(bytes)?;
        }
        let number = if has(NUMBER) { take(bytes)? } else { 0 };
        let kind = if has(HASH) { Kind::Hash } else { Kind::String };
        let outcome =
            Outcome { applied: has(APPLIED), existed: has(EXISTED), kind, number, old: None };
        let Self { origin, request, .. } = *self;
        Some(Entry::Reply { origin, request, result: Cow::Owned(Ok(outcome)) })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::{Builder, Marks, Stored, USUAL_REPLY, USUAL_UPDATE};
    use super::*;
    use crate::checksum::{Address, Checksums};
    use crate::ids::{BatchNumber, Epoch, MapVersion, SegmentId, ShardId};
    use crate::record::{Record, Role};
    use crate::time::UnixMillis;
    use crate::write::Error;

    const AT: Address = Address { segment: SegmentId(1), born: MapVersion(5), offset: 64 };

    fn update(slot: Slot) -> Entry<'static> {
        Entry::Update(Update { shard: ShardId(4000), epoch: Epoch(90), position: 40_000, slot })
    }

    fn reply(origin: u64, request: u64, result: Result<Outcome, Error>) -> Entry<'static> {
        let (origin, request) = (Incarnation(origin), RequestId(request));
        Entry::Reply { origin, request, result: Cow::Owned(result) }
    }

    fn bytes_of(mut builder: Builder, checksums: &Checksums) -> Vec<u8> {
        builder.finish(BatchNumber(0), Marks::default(), checksums).bytes_for(AT, checksums).into()
    }

    #[test]
    fn a_put_takes_no_more_than_is_usual() {
        let (checksums, mut builder) = (Checksums::new(1), Builder::default());
        let record = Record { key: b"user", value: &[7; 372], ..Record::default() };
        for nth in 0..100 {
            let slot = builder.record(7, record, &checksums);
            builder.entry(&update(slot.with_version(1 << 40)));
            builder.entry(&reply(nth / 10, (1 << 44) + (nth << 18), Ok(Outcome::default())));
        }
        assert!(builder.length() <= 100 * (record.length() + USUAL_UPDATE + USUAL_REPLY));
    }

    #[test]
    fn the_slot_of_a_damaged_record_lacks_only_its_proof() {
        let (checksums, mut builder) = (Checksums::new(1), Builder::default());
        let plain = Record { key: b"budget", expires: Some(UnixMillis(9)), ..Record::default() };
        let slots = [plain, Record { role: Role::Tombstone, ..plain }].map(|record| {
            let slot = builder.record(7, record, &checksums);
            builder.entry(&update(slot.with_version(3)));
            record.slot(7, slot.offset()).with_version(3)
        });
        let mut bytes = bytes_of(builder, &checksums);
        slots.iter().for_each(|slot| bytes[slot.offset() as usize + 24] ^= 1);
        assert_eq!(Stored::decode(&bytes, AT, &checksums).unwrap().entries, slots.map(update));
    }

    proptest! {
        #[test]
        fn any_entries_read_back(steps in vec((0u8..8, 0u64..3, any::<u64>(), any::<[bool; 4]>()), 1..40)) {
            let (checksums, mut builder) = (Checksums::new(1), Builder::default());
            let entries = Vec::from_iter(steps.into_iter().map(|(sort, few, wide, [a, b, c, d])| {
                let (value, kind) = (vec![1; wide as usize % 3000], if c { Kind::Hash } else { Kind::String });
                let (role, expires) = (if a { Role::Chunk } else { Role::Value }, b.then_some(UnixMillis(9)));
                let record = Record { key: b"k", value: &value, role, expires, ..Record::default() };
                let number = if d { wide as i64 } else { 0 };
                let outcome = Outcome { applied: a, existed: b, kind, number, old: None };
                let entry = match sort {
                    0 => update(Slot::UNUSED.with_version(few)),
                    1 if a && b => update(builder.damaged_record(Slot::LOST, &checksums)),
                    1..4 => update(builder.record(wide as u32 | 1, record, &checksums).with_version(few << 45)),
                    4 if a => reply(few, wide, Err(Error::WrongType)),
                    4 => reply(few, wide, Ok(Outcome { old: Some(vec![1]), ..outcome })),
                    _ => reply(few, wide, Ok(outcome)),
                };
                builder.entry(&entry);
                entry
            }));
            let stored = Stored::decode(&bytes_of(builder, &checksums), AT, &checksums);
            prop_assert_eq!(stored.unwrap().entries, entries);
        }
    }
}
