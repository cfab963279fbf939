//! Time as the protocol sees it. Callers read the clocks and pass the readings in.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on one machine's `CLOCK_BOOTTIME`. It means nothing on another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    /// Later than any reading.
    pub const NEVER: Self = Self(u64::MAX);

    /// The moment so much earlier, or zero.
    #[inline]
    pub fn before(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// The time since `earlier`, or zero if that is later.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Milliseconds since 1970. Only expiry uses it, so a wrong one cannot break a lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMillis(pub u64);

/// A wall time that is not ahead of the true one. Only such a time may judge that a key has expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NotAhead(pub UnixMillis);

impl NotAhead {
    #[inline]
    pub fn has_reached(self, time: UnixMillis) -> bool {
        time <= self.0
    }

    /// How long it will take to reach `time`.
    pub fn until(self, time: UnixMillis) -> Duration {
        Duration::from_millis(time.0.saturating_sub(self.0.0))
    }
}

/// A wall time that is not behind the true one. Only from such a time may a key's life be counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NotBehind(pub UnixMillis);

impl NotBehind {
    #[inline]
    pub fn plus_millis(self, millis: u64) -> UnixMillis {
        UnixMillis(self.0.0.saturating_add(millis))
    }
}

/// The seconds that the coordinators have counted in the map. No wall clock has a part in it.
///
/// Each lasts at least a true second, and none begins until every steward has seen the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uptime(pub u32);

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub moment: Moment,
    pub wall: UnixMillis,
}

/// How long a lease lasts on the grantor's clock.
pub const LEASE: Duration = Duration::from_millis(500);

/// How often a node renews its lease with each coordinator, and reports its load.
pub const RENEWAL: Duration = Duration::from_millis(100);

/// The longest that a request waits. It leaves time to deliver the answer within 2 s.
pub const REQUEST_LIMIT: Duration = Duration::from_millis(1800);

/// A write is final this long after it was stamped, so it is stamped that long before its deadline.
pub const FINAL_AFTER: Duration = Duration::from_secs(1);

/// The least time that a write gets, however short a deadline its caller sets. With less than
/// [`FINAL_AFTER`] it could be overdue from the start.
pub const LEAST_WRITE_TIME: Duration = Duration::from_millis(1100);

/// How long a [read lease](crate::lease) lasts from the asking.
pub const READ_LEASE: Duration = less_drift(FINAL_AFTER);

/// A steward and each member exchange a frame at least this often, which renews their stamps and read leases.
pub const ASK_EVERY: Duration = Duration::from_millis(100);

/// How far a steward's cutoff trails its clock as a rule, and at most. A write that is not in the log by
/// then is sent back, and a read lease is that old when it is given.
pub const SHORT_LAG: Duration = Duration::from_millis(150);
pub const LONG_LAG: Duration = Duration::from_millis(500);

/// For how long at least the id of a write is remembered, unless a node is told otherwise.
pub const REMEMBER_IDS_FOR: Duration = Duration::from_secs(60);

/// The least that any other clock advances while one advances by `span`. So it is also what a
/// holder may use of a lease of that length.
///
/// Linux lets a time daemon change a clock's rate by 10% either way, and 0.9 / 1.1 is over 4 / 5.
#[inline]
pub const fn less_drift(span: Duration) -> Duration {
    Duration::from_nanos(span.as_nanos() as u64 / 5 * 4)
}

/// The most that any other clock advances while one advances by `span`.
pub const fn plus_drift(span: Duration) -> Duration {
    Duration::from_nanos(span.as_nanos() as u64 / 4 * 5)
}

const _: () = {
    assert!(
        less_drift(LEASE).as_nanos() >= 4 * RENEWAL.as_nanos(),
        "a lease survives lost renewals"
    );
    let [lease, ask] = [READ_LEASE.as_millis(), ASK_EVERY.as_millis()];
    assert!(LEAST_WRITE_TIME.as_millis() > FINAL_AFTER.as_millis());
    assert!(SHORT_LAG.as_millis() > ask, "a quiet origin's stamp is not overdue");
    assert!(LONG_LAG.as_millis() + 2 * ask < lease, "a quiet reader's lease does not lapse");
    assert!(SHORT_LAG.as_millis() + LEASE.as_millis() < lease, "it outlasts a steward's eviction");
    assert!(REQUEST_LIMIT.as_millis() * 10 / 9 <= 2000, "a request ends in 2 s on a slow clock");
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_holder_stops_before_a_fast_grantor_gives_it_up() {
        // The kernel's bounds: a tenth through the tick's length, and 500 ppm through the frequency.
        let (slow, fast) = (0.8995, 1.1005);
        assert!(less_drift(LEASE).div_f64(slow) < LEASE.div_f64(fast));
        assert!(plus_drift(LEASE).div_f64(fast) > LEASE.div_f64(slow));
    }
}
