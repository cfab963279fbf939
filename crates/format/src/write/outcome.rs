//! How a write ends.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::record::{Content, Kind};
use crate::time::UnixMillis;

/// What a write did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Whether its condition held, so that it took effect.
    pub applied: bool,
    /// Whether the key existed just before.
    pub existed: bool,
    /// What it held then, if it existed.
    pub kind: Kind,
    /// The counter after an increment or a spend, applied or not.
    pub number: i64,
    /// The value just before, if there was one and the write asked for it.
    #[serde(with = "serde_bytes")]
    pub old: Option<Vec<u8>>,
}

impl Outcome {
    /// The expiry time that a [`Write::Inspect`](super::Write::Inspect) found.
    pub fn inspected_expiry(&self) -> Option<UnixMillis> {
        (self.number != 0).then_some(UnixMillis(self.number.cast_unsigned()))
    }

    /// All that a [`Write::Inspect`](super::Write::Inspect) found, if the key exists.
    pub fn inspected(&self) -> Option<Content<'_>> {
        Some(Content {
            kind: self.kind,
            value: self.old.as_ref()?,
            expires: self.inspected_expiry(),
        })
    }

    /// The result of each step of a [`Write::Atomic`](super::Write::Atomic). They are encoded in `old`, which keeps the
    /// outcome of every other write small.
    pub fn steps(&self) -> impl Iterator<Item = Result<Self, Error>> {
        self.parts()
    }

    /// A number for each field of a [`Write::SpendFieldsOnce`](super::Write::SpendFieldsOnce) or a [`Write::ExpireFields`](super::Write::ExpireFields).
    pub fn numbers(&self) -> impl Iterator<Item = i64> {
        self.parts()
    }

    #[doc(hidden)]
    pub fn push_number(&mut self, number: i64) {
        crate::encoding::append(&number, self.old.get_or_insert_default());
    }

    fn parts<T: DeserializeOwned>(&self) -> impl Iterator<Item = T> {
        let mut rest = self.old.as_deref().unwrap_or_default();
        std::iter::from_fn(move || {
            let result;
            (result, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(result)
        })
    }

    /// Adds the result of the next step to the outcome of a list.
    #[doc(hidden)]
    pub fn push_step(&mut self, result: &Result<Self, Error>) {
        self.applied |= result.as_ref().is_ok_and(|outcome| outcome.applied);
        crate::encoding::append(result, self.old.get_or_insert_default());
    }
}

/// Why a request has no answer. Only after [`Error::Unknown`] can anything have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the request was not served in time and will never be applied; try again")]
    TryAgain,
    #[error(
        "the write's outcome could not be learnt in time; it has taken effect once or never will, and a read now tells which"
    )]
    Unknown,
    #[error("the pool is full; nothing was changed")]
    OutOfMemory,
    #[error(
        "both replicas of this data are gone, or the key may have lost recent ids, or it waits for a restore"
    )]
    DataLoss,
    #[error("value is not an integer or out of range")]
    NotAnInteger,
    #[error("increment or decrement would overflow")]
    Overflow,
    #[error("a key is at most 4 KiB")]
    KeyTooLong,
    #[error("a value is at most 1 MiB")]
    ValueTooLong,
    #[error("a request has at most 10,000 keys")]
    TooManyKeys,
    #[error("the key holds the wrong kind of value for this operation")]
    WrongType,
    #[error("hash value is not an integer")]
    FieldNotAnInteger,
    #[error("value is not a valid float")]
    NotAFloat,
    #[error("increment would produce NaN or Infinity")]
    NotFinite,
    #[error("an id is at most 64 bytes")]
    IdTooLong,
    #[error("no more ids can be remembered just now; nothing was changed, so try again")]
    TooManyIds,
    #[error(
        "an atomic list has at most 10,000 steps, which carry at most 1.25 MiB, return at most as much, and spend from at most 10,000 fields in all"
    )]
    ListTooLong,
    #[error("an atomic list cannot hold another")]
    NestedList,
    #[error(
        "this id was used on this key for another kind of command, so nothing was changed; give a refund or any other new command an id of its own"
    )]
    IdReused,
    #[error("hash value is not a float")]
    FieldNotAFloat,
    #[error("value is NaN or Infinity")]
    InfiniteAmount,
    #[error(
        "a command with this id was carried out by release 0.3.0 or earlier, which did not store its kind, so nothing was changed; a repeat needs nothing more, and another command needs an id of its own"
    )]
    IdUnclear,
}

impl Error {
    /// The error for a request that changes nothing, and so leaves nothing in doubt.
    #[doc(hidden)]
    pub fn of_read(self) -> Self {
        if self == Self::Unknown { Self::TryAgain } else { self }
    }
}
