//! What nodes say to each other. A frame is a [`Head`] and then messages.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub use crate::cursor::Cursor;
use crate::ids::{Epoch, Incarnation, RequestId, ShardId};
use crate::packed::LentWrite;
use crate::record::Kind;
use crate::slot::{Fingerprint, Slot};
use crate::time::{Moment, UnixMillis};
use crate::write::{Error, Outcome, Write};

/// What every frame carries for the session and the [read leases](crate::lease).
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Head {
    /// The frame's number, from 1. In a [bare](Head::BARE) frame, that of the last frame before it.
    pub number: U64,
    /// The sender has acted on all frames up to this number.
    pub confirmed: U64,
    /// The sender's clock, no later than when the frame left; or zero. It asks for leases.
    pub clock: U64,
    /// Its wall clock at that time, or zero.
    pub wall: U64,
    /// The time by which it judged expiry then, or zero.
    pub judging: U64,
    /// The receiver's clock in the latest frame that the sender had then, or zero.
    pub echo: U64,
    /// The least that this clock showed by then, or zero.
    pub assumed: U64,
    /// The receiver's clock in the asks that its two leases run from, or zero.
    pub answers_lease: U64,
    pub tables_lease: U64,
    /// The bytes of writes that the receiver may have unanswered at the sender.
    pub credit: U32,
    /// The bytes of the sender's writes that the receiver has yet to answer, and all that it has, modulo 2^32.
    pub owed: U32,
    pub answered: U32,
    /// The time between the sender's rounds in microseconds, while it paces them; else zero.
    pub period: U16,
    pub flags: u8,
}

impl Head {
    /// The frame has no messages, and needs no confirmation.
    pub const BARE: u8 = 1;
    /// The sender's callers are looking keys up, so bulk work must leave the pool and the processors time.
    pub const LOOKS_UP: u8 = 8;
    /// Live writes have waited long for credit.
    pub const WAITING: u8 = 32;
    /// None of them has been refused yet, but they will be unless they get more.
    pub const PRESSED: u8 = 64;
    /// Bulk writes are under way, and no others wait for credit.
    pub const BULK: u8 = 128;

    #[inline]
    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }
}

/// A request to a steward, its reply, or a note about copies or a move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message<'a> {
    Lookup(RequestId, Fingerprint),
    /// No key has the fingerprint.
    Absent(RequestId),
    /// One key has it.
    Found(RequestId, Slot),
    /// Several keys have it.
    Several(RequestId, Vec<Slot>),
    /// One key has it, and this is its record.
    Value {
        request: RequestId,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        kind: Kind,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
        expires: Option<UnixMillis>,
    },
    Write {
        request: RequestId,
        /// On the clock in the origin's heads. It may end as unknown from then on.
        deadline: Moment,
        /// For how many milliseconds it may be held back for the sake of other requests.
        patience: u16,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        write: Cow<'a, Write>,
    },
    Written(RequestId, Cow<'a, Outcome>),
    /// Asks for the slots of about `count` keys, or with zero only for the number of keys.
    Scan {
        request: RequestId,
        cursor: Cursor,
        count: u32,
    },
    /// `whole` says that the page starts at the shard's start; `next` is `None` at its end.
    Page {
        request: RequestId,
        whole: bool,
        keys: u32,
        slots: Vec<Slot>,
        next: Option<Cursor>,
    },
    /// Asks for the number of keys in each of these shards that the steward holds and has counted. It need not answer.
    Survey(RequestId, Range<u32>),
    Tallies(RequestId, Vec<(ShardId, u32)>),
    /// The request was not applied and never will be. It may be sent again, to any node.
    Refused(RequestId),
    /// The request ends with this error, and was not applied.
    Failed(RequestId, Error),
    /// The sharer must drop its copy before it confirms this frame.
    Invalidate(Fingerprint),
    /// How many lookups an invalidated copy answered.
    Used(Fingerprint, u32),
    /// The old steward has seen this epoch of the shard, and answers for it no more.
    Released(ShardId, Epoch),
    /// Asks an owner where the keys with these fingerprints are. It replies at once, after all invalidations so far.
    Locate(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A [location](crate::location) for each.
    Located(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Asks an owner for the tags in these buckets. It replies as to `Locate`, with 4 bytes for each and a zero to
    /// end them, or with nothing if it lacks a bucket.
    Tags(u64, ShardId, std::ops::Range<u32>),
    /// The steward of this epoch asks a former one for a page of the index.
    Claim(ShardId, Epoch, u32),
    /// All slots of that page by position, or none if it cannot be given now.
    Supply(ShardId, Epoch, u32, Vec<Slot>),
    /// Frames, with their lengths, for a member that the sender misses. With none it only calls that member.
    Relay(Incarnation, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The same as they are passed on, with the member that they are from.
    Relayed(Incarnation, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Between the giver of a shard and its steward in this epoch.
    Ids {
        shard: ShardId,
        epoch: Epoch,
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        about: Box<AboutIds>,
    },
    /// The sender is loading about so many distinct keys, or with zero cannot tell. It only guides the tables' growth.
    Loading(u64),
    /// The write is no repeat, and was not applied because the pool is tight. It may be sent again.
    NoRoom(RequestId),
}

/// What they say of the [chunks](crate::seen::Chunks) of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AboutIds {
    /// The giver knows the ids in all chunks before this one.
    Offer(u64),
    /// The hashes of some ids.
    Ask(Vec<u64>),
    /// Each of those, with the chunks that may hold it.
    Chunks(Vec<(u64, Vec<u64>)>),
}

/// Nine messages in ten are these, so they have fixed layouts, under codes that postcard's
/// encoding of the others never starts with.
const LOOKUP: u8 = 0x80;
const FOUND: u8 = 0x81;
const WRITE: u8 = 0x82;
/// With no old value. The low three bits hold `applied`, `existed` and whether the key was a hash.
const WRITTEN: u8 = 0x88;
const LAST_WRITTEN: u8 = WRITTEN | 7;

impl<'a> Message<'a> {
    /// The request that it answers, if it is a reply.
    #[inline(always)]
    pub fn reply_to(&self) -> Option<RequestId> {
        match *self {
            Self::Absent(request)
            | Self::Found(request, _)
            | Self::Several(request, _)
            | Self::Value { request, .. }
            | Self::Written(request, _)
            | Self::Page { request, .. }
            | Self::Tallies(request, _)
            | Self::Refused(request)
            | Self::NoRoom(request)
            | Self::Failed(request, _) => Some(request),
            _ => None,
        }
    }

    /// Appends this message to a frame.
    #[inline(always)]
    pub fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Lookup(request, of) => {
                out.extend_from_slice(Fixed::new(LOOKUP, request, of.0.to_le_bytes()).as_bytes())
            }
            Self::Found(request, slot) => {
                out.extend_from_slice(Fixed::new(FOUND, request, slot.to_bytes()).as_bytes())
            }
            Self::Write { request, deadline, patience, key, ref write } => {
                let mut bytes = key.to_vec();
                crate::encoding::append(write, &mut bytes);
                let key_length = key.len().try_into().expect("a key is short");
                SentWrite { request, deadline, patience, key_length, bytes: &bytes }.encode(out);
            }
            Self::Written(request, ref outcome)
                if outcome.old.is_none() && outcome.kind != Kind::Set =>
            {
                let Outcome { applied, existed, kind, number, old: _ } = **outcome;
                let is_hash = u8::from(kind == Kind::Hash) << 2;
                let code = WRITTEN | u8::from(applied) | u8::from(existed) << 1 | is_hash;
                out.extend_from_slice(Fixed::new(code, request, number.to_le_bytes()).as_bytes())
            }
            _ => crate::encoding::append(self, out),
        }
    }

    /// Takes one message from the front of `bytes`, and returns the rest too.
    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        match *bytes.first()? {
            LOOKUP => {
                Fixed::take(bytes, |id, of| Self::Lookup(id, Fingerprint(u64::from_le_bytes(of))))
            }
            FOUND => Fixed::take(bytes, |id, slot| Self::Found(id, Slot::from_bytes(slot))),
            WRITE => {
                let (sent, rest) = SentWrite::take(bytes)?;
                let SentWrite { request, deadline, patience, .. } = sent;
                let (key, write) = sent.bytes.split_at(sent.key_length.into());
                let write = Cow::Owned(LentWrite::decode(write)?.into_owned());
                Some((Self::Write { request, deadline, patience, key, write }, rest))
            }
            code @ WRITTEN..=LAST_WRITTEN => Fixed::take(bytes, |id, number| {
                let [applied, existed, is_hash] = [1, 2, 4].map(|bit| code & bit != 0);
                let kind = if is_hash { Kind::Hash } else { Kind::String };
                let number = i64::from_le_bytes(number);
                Self::Written(id, Cow::Owned(Outcome { applied, existed, kind, number, old: None }))
            }),
            _ => postcard::take_from_bytes(bytes)
                .ok()
                .filter(|(it, _)| !matches!(it, Self::Write { .. })),
        }
    }
}

/// The key follows it, and then the write in postcard's encoding.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct WriteHead {
    code: u8,
    request: U64,
    deadline: U64,
    patience: U16,
    key_length: U16,
    length: U32,
}

/// A [`Message::Write`] whose write is not decoded.
#[derive(Clone, Copy, Debug)]
pub struct SentWrite<'a> {
    pub request: RequestId,
    pub deadline: Moment,
    pub patience: u16,
    pub key_length: u16,
    /// The key and then the write.
    pub bytes: &'a [u8],
}

impl<'a> SentWrite<'a> {
    /// Takes the message at the front of `bytes` if it is one, and returns the rest too.
    #[inline]
    pub fn take(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (head, rest) =
            WriteHead::ref_from_prefix(bytes).ok().filter(|it| it.0.code == WRITE)?;
        let (bytes, rest) = rest.split_at_checked(head.length.get() as usize)?;
        let (request, deadline) = (RequestId(head.request.get()), Moment(head.deadline.get()));
        let (patience, key_length) = (head.patience.get(), head.key_length.get());
        let sent = Self { request, deadline, patience, key_length, bytes };
        (usize::from(key_length) <= bytes.len()).then_some((sent, rest))
    }

    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        let head = WriteHead {
            code: WRITE,
            request: self.request.0.into(),
            deadline: self.deadline.0.into(),
            patience: self.patience.into(),
            key_length: self.key_length.into(),
            length: (self.bytes.len() as u32).into(),
        };
        out.extend_from_slice(head.as_bytes());
        out.extend_from_slice(self.bytes);
    }
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Fixed<const N: usize> {
    code: u8,
    request: U64,
    payload: [u8; N],
}

impl<const N: usize> Fixed<N> {
    #[inline(always)]
    fn new(code: u8, request: RequestId, payload: [u8; N]) -> Self {
        Self { code, request: request.0.into(), payload }
    }

    #[inline(always)]
    fn take<T>(bytes: &[u8], make: impl Fn(RequestId, [u8; N]) -> T) -> Option<(T, &[u8])> {
        let (fixed, rest) = Self::read_from_prefix(bytes).ok()?;
        Some((make(RequestId(fixed.request.get()), fixed.payload), rest))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn whatever_parses_survives_a_round_trip(kind in prop_oneof![0u8..26, LOOKUP..=LAST_WRITTEN], noise: Vec<u8>) {
            let bytes = [&[kind], &noise[..]].concat();
            if let Some((message, _)) = Message::decode(&bytes) {
                let mut again = Vec::new();
                message.encode(&mut again);
                prop_assert_eq!(Message::decode(&again), Some((message, &[][..])));
            }
        }
    }
}
