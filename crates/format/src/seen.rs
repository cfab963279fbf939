//! The ids that a key has seen, each with the reply to its first write.
//!
//! A key's record ends with its newest ids, so that they commit with the change that they stand for,
//! and go wherever the record goes. Older ones lie in numbered *chunks*: hidden records in the same
//! shard, which expire with their last id. The record says which chunks are the key's.

use std::num::NonZeroU16;
use std::ops::Range;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::ids::{MapVersion, ShardId};
use crate::rules::{Rule, upheld};
use crate::slot::Fingerprint;
use crate::time::{REQUEST_LIMIT, UnixMillis, Uptime};
use crate::write::{Error, IdDigest, Outcome};

/// When an id may be forgotten: an [`Uptime`] plus [`COUNTED`].
///
/// Pool formats before 3 stored seconds since 1970 here. Those are all less than `COUNTED`, and
/// [`Horizon::at`] takes them for ids that came when the count began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Until(u32);

const COUNTED: u32 = 1 << 31;

impl Until {
    /// Later than any time.
    pub const NEVER: Self = Self(u32::MAX);

    /// No sooner than `span` after the end of a request that a steward serves while its map shows
    /// `uptime`. The count may be one further already, and that second all but over.
    #[inline]
    pub fn after(uptime: Uptime, span: Duration) -> Self {
        let seconds = span.saturating_add(REQUEST_LIMIT).as_millis().div_ceil(1000) + 2;
        let until = u128::from(COUNTED) + u128::from(uptime.0) + seconds;
        Self(until.try_into().unwrap_or(u32::MAX))
    }

    /// What a tombstone or a chunk has in place of an expiry time.
    #[inline]
    pub fn as_expiry(self) -> UnixMillis {
        UnixMillis(u64::from(self.0) * 1000)
    }

    #[inline]
    pub fn from_expiry(stored: UnixMillis) -> Self {
        Self((stored.0 / 1000).try_into().unwrap_or(u32::MAX))
    }

    #[inline]
    pub fn has_come(self, horizon: Horizon) -> bool {
        self <= horizon.0
    }
}

/// The latest [`Until`] that has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Horizon(Until);

impl Horizon {
    /// For a node that remembers ids for `span`.
    #[inline]
    pub fn at(uptime: Uptime, span: Duration) -> Self {
        let now = Until(COUNTED.saturating_add(uptime.0));
        Self(if now < Until::after(Uptime(0), span) { Until(0) } else { now })
    }
}

/// The kind of write that an id was first used for. Only a write of the same kind is a repeat of it.
///
/// The numbers are stored, and there is room for 14. Writes need different kinds if one may be
/// meant to undo the other, or if their replies have different forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdUse {
    Spend = 1,
    Add = 2,
    Subtract = 3,
    AddUpTo = 4,
    SubtractUpTo = 5,
    /// A spend from fields has an [entry for each](crate::write::Write::ids).
    FirstField = 6,
    LaterField = 7,
}

/// One id, what it was used for, and how its first write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Seen {
    id: [u8; 16],
    number: I64,
    until: U32,
    /// The low bits have [`APPLIED`] and [`EXISTED`], or else [`FAILED`] plus a place in [`ERRORS`].
    /// The [`IdUse`] is above them.
    use_and_ending: u8,
}

const ENDING_BITS: u32 = 4;
const APPLIED: u8 = 1;
const EXISTED: u8 = 2;
const FAILED: u8 = 4;
const RECEIPT: u8 = u8::MAX;
/// The errors that come from what the key held, and so are a write's result as much as a sum is.
const ERRORS: [Error; 4] =
    [Error::NotAnInteger, Error::Overflow, Error::WrongType, Error::FieldNotAnInteger];
const _: () = assert!(FAILED as usize + ERRORS.len() <= 1 << ENDING_BITS);

impl Seen {
    /// `result` is that of a spend or an increment.
    #[inline]
    pub fn new(id: IdDigest, used: IdUse, result: &Result<Outcome, Error>, until: Until) -> Self {
        let (number, ending) = match result {
            Ok(it) => (it.number, u8::from(it.applied) * APPLIED + u8::from(it.existed) * EXISTED),
            Err(error) => {
                let place = ERRORS.iter().position(|known| known == error);
                (0, FAILED + place.expect("a counter fails in no other way") as u8)
            }
        };
        let use_and_ending = (used as u8) << ENDING_BITS | ending;
        Self { id: id.0, number: number.into(), until: until.0.into(), use_and_ending }
    }

    #[inline]
    pub fn id(&self) -> IdDigest {
        IdDigest(self.id)
    }

    #[inline]
    pub fn until(&self) -> Until {
        Until(self.until.get())
    }

    /// As a restore gives it back, which never equals the original.
    pub fn kept_until(self, until: Until) -> Self {
        Self { until: until.0.saturating_add((until == self.until()).into()).into(), ..self }
    }

    /// No write's id, but a receipt: in the era that began then, a restore gave the key back every id of its
    /// chunks before this one.
    pub fn receipt(era: MapVersion, chunk: u64, until: Until) -> Self {
        let (id, number) = (u128::from(era.0).to_le_bytes(), chunk.cast_signed().into());
        Self { id, number, until: until.0.into(), use_and_ending: RECEIPT }
    }

    /// The era and the chunk, if this is a [receipt](Self::receipt).
    pub fn as_receipt(&self) -> Option<(MapVersion, u64)> {
        let era = MapVersion(u128::from_le_bytes(self.id) as u64);
        (self.use_and_ending == RECEIPT).then(|| (era, self.number.get().cast_unsigned()))
    }

    /// The reply to a later write with this id: the first write's result, if it is of the same kind.
    ///
    /// Releases 0.2.0 and 0.3.0 stored no kind, and a spend and an increment can leave the same bytes.
    pub fn reply_to(&self, used: IdUse) -> Result<Outcome, Error> {
        let (first, ending) =
            (self.use_and_ending >> ENDING_BITS, self.use_and_ending % (1 << ENDING_BITS));
        if first == 0 {
            return Err(Error::IdUnclear);
        }
        if first != used as u8 && upheld(Rule::IdHasOneUse) {
            return Err(Error::IdReused);
        }
        if let Some(place) = ending.checked_sub(FAILED) {
            return Err(ERRORS[usize::from(place)]);
        }
        let (applied, existed) = (ending & APPLIED != 0, ending & EXISTED != 0);
        Ok(Outcome { applied, existed, number: self.number.get(), ..Outcome::default() })
    }

    /// The ids in a chunk's value, or in what follows a record's [`Chunks`].
    #[inline]
    pub fn all_in(bytes: &[u8]) -> &[Self] {
        <[Self]>::ref_from_bytes(bytes).expect("a checked record holds whole ids")
    }

    /// When all of these may be forgotten.
    pub fn latest(ids: &[Self]) -> Until {
        ids.iter().map(Self::until).max().unwrap_or_default()
    }
}

/// Which chunks hold a key's older ids. A record's ids begin with this.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Chunks {
    first: U64,
    count: U32,
    ids: U32,
    until: U32,
}

impl Chunks {
    /// The chunks with these numbers, which hold at most `ids` ids.
    #[inline]
    pub fn new(numbers: Range<u64>, ids: u32, until: Until) -> Self {
        let count = u32::try_from(numbers.end - numbers.start).expect("a key's chunks are bounded");
        Self {
            first: numbers.start.into(),
            count: count.into(),
            ids: ids.into(),
            until: until.0.into(),
        }
    }

    /// Stands for ids that were lost, and that may be repeated until then.
    pub fn lost(until: Until) -> Self {
        Self::new(0..0, u32::MAX, until)
    }

    #[inline]
    pub fn are_lost(&self) -> bool {
        self.count == 0 && self.ids == u32::MAX
    }

    #[inline]
    pub fn numbers(&self) -> Range<u64> {
        self.first.get()..self.first.get() + u64::from(self.count.get())
    }

    /// At least the number of ids in them.
    #[inline]
    pub fn ids(&self) -> u32 {
        self.ids.get()
    }

    /// When all of them may be forgotten.
    #[inline]
    pub fn until(&self) -> Until {
        Until(self.until.get())
    }
}

/// Says in a record's flags what [`Chunks::lost`] says in its ids, so that a restored key takes no more
/// room than it had. It has only the low bits of the loss's time, and the map gives the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossMark(pub(crate) NonZeroU16);

impl LossMark {
    pub(crate) const BITS: u32 = 12;
    const CYCLE: u32 = (1 << Self::BITS) - 1;

    pub fn of(loss: Uptime) -> Self {
        Self(NonZeroU16::MIN.saturating_add((loss.0 % Self::CYCLE) as u16))
    }

    /// The latest time that it may stand for, given that of the `last` loss. So it is never too early.
    pub fn time(self, last: Uptime) -> Uptime {
        let [own, latest] = [self, Self::of(last)].map(|mark| u32::from(mark.0.get()));
        Uptime(last.0.saturating_sub((latest + Self::CYCLE - own) % Self::CYCLE))
    }
}

/// The key of a chunk's record. It is apart from users' keys by the record's role alone.
pub fn chunk_key(key: &[u8], number: u64) -> Vec<u8> {
    [key, &number.to_le_bytes()].concat()
}

/// The key whose chunk has this key of its own.
pub fn chunk_owner(chunk_key: &[u8]) -> &[u8] {
    &chunk_key[..chunk_key.len().saturating_sub(size_of::<u64>())]
}

/// Where the chunk with this key of its own lies: in its owner's shard, so with the same steward.
pub fn chunk_fingerprint(shard: ShardId, chunk_key: &[u8], seed: u64) -> Fingerprint {
    Fingerprint::new(shard, Fingerprint::of(chunk_key, seed, 1).tag())
}

impl IdDigest {
    /// A hash that only those who know the cluster's seed can aim.
    #[inline]
    pub fn short(self, seed: u64) -> u64 {
        xxh3_64_with_seed(&self.0, seed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USES: [IdUse; 3] = [IdUse::Spend, IdUse::Add, IdUse::Subtract];

    #[test]
    fn every_result_of_a_counter_comes_back_but_only_to_a_write_of_its_kind() {
        let (id, until) = (crate::write::WriteId::new("a").unwrap().digest(), Until(7));
        let outcomes =
            [(true, true, i64::MIN), (true, false, 5), (false, true, 0), (false, false, 0)].map(
                |(applied, existed, number)| Outcome {
                    applied,
                    existed,
                    number,
                    ..Outcome::default()
                },
            );
        for result in outcomes.map(Ok).into_iter().chain(ERRORS.map(Err)) {
            for first in USES {
                let seen = Seen::new(id, first, &result, until);
                let [read] = Seen::all_in(seen.as_bytes()) else { panic!("not one id") };
                let expected =
                    USES.map(|it| if it == first { result.clone() } else { Err(Error::IdReused) });
                let replies = USES.map(|it| read.reply_to(it));
                assert_eq!((read.id(), replies, read.until()), (id, expected, until));
            }
        }
    }

    #[test]
    fn an_id_that_was_stored_without_its_use_is_no_writes_repeat() {
        for ending in 0..FAILED + ERRORS.len() as u8 {
            let stored = [&[7; 16][..], &500i64.to_le_bytes(), &[0; 4], &[ending]].concat();
            let replies = USES.map(|it| Seen::all_in(&stored)[0].reply_to(it));
            assert_eq!(replies, USES.map(|_| Err(Error::IdUnclear)));
        }
    }

    #[test]
    fn a_mark_is_never_taken_for_an_earlier_loss() {
        for loss in [0, 1, 4094, 4095, 4096, 1_000_000] {
            for later in 0..10_000 {
                let time = LossMark::of(Uptime(loss)).time(Uptime(loss + later));
                assert_eq!(time.0, loss + later / LossMark::CYCLE * LossMark::CYCLE);
            }
        }
    }

    const MINUTE: Duration = Duration::from_secs(60);

    fn first_due(until: Until) -> Option<u32> {
        (0..1000).find(|&second| until.has_come(Horizon::at(Uptime(second), MINUTE)))
    }

    #[test]
    fn an_id_is_never_due_early() {
        let until = Until::after(Uptime(100), MINUTE);
        assert_eq!(first_due(until), Some(164));
        assert_eq!(Until::from_expiry(until.as_expiry()), until);
        assert_eq!(Until::after(Uptime(1), Duration::MAX), Until::NEVER);
    }

    #[test]
    fn an_id_that_has_a_wall_time_gets_its_whole_span_from_the_upgrade_on() {
        for stored in [63, 1_800_000_000] {
            assert_eq!(first_due(Until(stored)), Some(64));
        }
    }
}
