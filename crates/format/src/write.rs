//! The operations that a key's steward orders, and how they end.

use serde::{Deserialize, Serialize};

use crate::time::UnixMillis;

/// An operation on one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Stores a value if `condition` holds.
    Put {
        #[serde(with = "serde_bytes")]
        value: Vec<u8>,
        condition: Condition,
        expiry: Expiry,
        return_old: bool,
    },
    /// Removes the key. Applied if it existed.
    Delete { return_old: bool },
    /// Adds to a decimal counter, taking an absent key for zero. The expiry stays.
    Increment(i64),
    /// Takes the amount from a counter only if that much is left. An absent key has nothing left,
    /// and stays absent.
    Spend(u64),
    /// Changes the expiry of a key that exists, if `guard` allows. A past time deletes the key.
    Expire { expiry: Expiry, guard: ExpiryGuard },
    /// Reads the key by the steward's clock, which deletes it if it has expired. The outcome has
    /// the value in `old` and the expiry time, or zero, in `number`.
    Inspect,
}

impl Write {
    /// Whether it may need room for a new record.
    pub fn stores(&self) -> bool {
        !matches!(self, Self::Delete { .. } | Self::Inspect)
    }
}

/// When a put applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Always,
    Absent,
    Present,
    Equals(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// When a key expires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    #[default]
    Never,
    /// As it did before this write.
    Keep,
    /// This many milliseconds after the write applies.
    AfterMillis(u64),
    At(UnixMillis),
}

/// What must hold for an expiry to change. Having no expiry counts as the latest of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryGuard {
    pub has_none: bool,
    pub has_one: bool,
    pub later: bool,
    pub sooner: bool,
}

/// What a write did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Whether its condition held, so that it took effect.
    pub applied: bool,
    /// Whether the key existed just before.
    pub existed: bool,
    /// The counter after an increment or a spend, applied or not.
    pub number: i64,
    /// The value just before, if there was one and the write asked for it.
    #[serde(with = "serde_bytes")]
    pub old: Option<Vec<u8>>,
}

impl Outcome {
    /// The expiry time that a [`Write::Inspect`] found.
    pub fn inspected_expiry(&self) -> Option<UnixMillis> {
        (self.number != 0).then_some(UnixMillis(self.number.cast_unsigned()))
    }
}

/// Why a request has no answer. Only after [`Error::Unknown`] can anything have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the request was not served in time and will never be applied; try again")]
    TryAgain,
    #[error("the write's outcome could not be learnt in time; it takes effect at most once")]
    Unknown,
    #[error("the pool is full; nothing was changed")]
    OutOfMemory,
    #[error("both copies of this data are gone")]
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
}

/// Reads a counter: a decimal `i64` in its one shortest spelling.
#[inline]
pub fn parse_counter(bytes: &[u8]) -> Option<i64> {
    // Summed below zero, where there is room for one more.
    let negated = |digits: &[u8]| {
        digits.iter().try_fold(0i64, |sum, &digit| {
            sum.checked_mul(10)?.checked_sub(char::from(digit).to_digit(10)?.into())
        })
    };
    match bytes {
        [b'0'] | [b'1'..=b'9', ..] => negated(bytes)?.checked_neg(),
        [b'-', b'1'..=b'9', ..] => negated(&bytes[1..]),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_counter_is_what_prints_as_itself(text in "[-+]?(922337203685477580)?[0-9a ]{0,3}") {
            let expected = text.parse::<i64>().ok().filter(|number| number.to_string() == text);
            assert_eq!(parse_counter(text.as_bytes()), expected);
        }
    }
}
