//! Rate limits, by the generic cell rate algorithm.
//!
//! A limit's key holds the time at which its bucket is full again, in nanoseconds since 1970, and expires then.
//! How far off that time is, is its *backlog*. Each token that is taken adds one interval to it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Outcome;

/// With a backlog of up to a hundred years, the time still fits in a counter.
const LONGEST_BACKLOG: u128 = Duration::from_secs(100 * 365 * 86_400).as_nanos();

/// A bucket of tokens that fills at a steady rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    /// The nanoseconds in which it gains a token.
    interval: u64,
    tokens: u64,
}

/// Why there is no such [`Rate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRate {
    #[error("zero rates are not supported")]
    Zero,
    #[error("a rate is at most a billion a second; count in larger units")]
    TooFast,
    #[error("at this rate, the burst would take over 100 years to come back")]
    TooSlow,
}

/// What a [`Write::Throttle`](super::Write::Throttle) came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// Whether the tokens were there, and were taken.
    pub allowed: bool,
    /// The tokens that are left.
    pub remaining: u64,
    /// When there will be enough. It is `None` if there were, or if the bucket never holds that many.
    pub retry_after: Option<Duration>,
    /// When the bucket will be full.
    pub reset_after: Duration,
}

impl Rate {
    /// Allows `count` in each `period`, and `burst` ahead of that, so the bucket holds `burst + 1` tokens.
    /// The time for one token is rounded up to whole nanoseconds.
    pub fn new(burst: u64, count: u64, period: Duration) -> Result<Self, BadRate> {
        let (count, period) = (u128::from(count), period.as_nanos());
        (count > 0 && period > 0).then_some(()).ok_or(BadRate::Zero)?;
        (count <= period).then_some(()).ok_or(BadRate::TooFast)?;
        let (interval, tokens) = (period.div_ceil(count), u128::from(burst) + 1);
        (interval.saturating_mul(tokens) <= LONGEST_BACKLOG)
            .then_some(Self { interval: interval as u64, tokens: tokens as u64 })
            .ok_or(BadRate::TooSlow)
    }

    /// The tokens in a full bucket.
    pub fn tokens(self) -> u64 {
        self.tokens
    }

    /// The backlog that so many tokens make.
    #[doc(hidden)]
    #[inline]
    pub fn cost(self, quantity: u64) -> u64 {
        self.interval.saturating_mul(quantity)
    }

    /// The backlog once so many tokens are taken, if the bucket has them.
    #[doc(hidden)]
    #[inline]
    pub fn take(self, backlog: u64, quantity: u64) -> Option<u64> {
        Some(backlog.saturating_add(self.cost(quantity))).filter(|it| *it <= self.cost(self.tokens))
    }

    /// Reads the outcome of a throttle with this rate and `quantity`.
    pub fn decision(self, quantity: u64, outcome: &Outcome) -> Decision {
        let (backlog, most) = (outcome.number.cast_unsigned(), self.cost(self.tokens));
        let allowed = outcome.applied || self.take(backlog, quantity).is_some();
        let wait = most.checked_sub(self.cost(quantity)).map(|room| backlog.saturating_sub(room));
        Decision {
            allowed,
            remaining: most.saturating_sub(backlog) / self.interval,
            retry_after: wait.filter(|_| !allowed).map(Duration::from_nanos),
            reset_after: Duration::from_nanos(backlog),
        }
    }
}
