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
