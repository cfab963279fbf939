//! Timers and rate limits.

use std::time::Duration;

use hotshard_format::time::Moment;

/// Lets something happen at most once in a period, and at once the first time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Every {
    last: Moment,
    next: Moment,
}

impl Every {
    pub fn due(&mut self, now: Moment, period: Duration) -> bool {
        let due = now >= self.next;
        if due {
            (self.last, self.next) = (now, now + period);
        }
        due
    }

    /// Whether to make, or repeat, a proposal whose effect the map does not show yet.
    pub fn proposal_due(&mut self, now: Moment) -> bool {
        self.due(now, Duration::from_millis(50))
    }

    /// Makes it due as soon as `gap` has passed since the last time.
    pub fn hasten(&mut self, gap: Duration) {
        self.next = self.next.min(self.last + gap);
    }

    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

/// How often something has lately happened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rate {
    counted: Moment,
    per_second: u64,
}

impl Rate {
    /// The time over which it is averaged.
    const SMOOTHING: Duration = Duration::from_millis(200);

    /// Takes in how often it has happened since the last call.
    pub fn count(&mut self, times: u64, now: Moment) {
        let passed = (now - std::mem::replace(&mut self.counted, now)).as_micros() as u64;
        let span = Self::SMOOTHING.as_micros() as u64;
        self.per_second = (self.per_second * span + times * 1_000_000) / (span + passed);
    }

    pub fn per_second(&self) -> u64 {
        self.per_second
    }
}

/// Spreads background work over time, so that it never takes a whole turn from requests.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    free_at: Moment,
}

impl Pace {
    /// When more work may be done.
    pub fn free_at(&self) -> Moment {
        self.free_at
    }

    /// Accounts for `units` of work at `per_second`. Unused time counts only from `since`.
    pub fn spend(&mut self, since: Moment, units: u64, per_second: u64) {
        let from = self.free_at.max(since).0;
        self.free_at = Moment(from + units * 1_000_000_000 / per_second.max(1));
    }
}
