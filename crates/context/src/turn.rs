//! The budget of one turn, which lasts from the end of one poll to the end of the next.
//!
//! The lease is renewed between turns, so no turn may last long. Every step of a key queue and every
//! copy of a large value is paid for, and what finds the budget spent waits for a later turn. Work is
//! counted in bytes gone through, which a simulation can replay. A driver on real time adds a clock,
//! which also catches work that costs more than it declares.

use std::time::Duration;

use hotshard_format::time::Moment;

/// A turn ends at either of these.
const MOST_WORK: usize = 32 << 20;
const LONGEST: Duration = Duration::from_millis(10);
/// Work that cannot be put off half done is given up after this long, well within a lease.
const LONGEST_PIECE: Duration = Duration::from_millis(100);
/// What anything costs, however few bytes it touches.
const LEAST_WORK: usize = 256;
/// The clock is read once for so much work.
const BETWEEN_READINGS: usize = 4 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Turn {
    clock: Option<fn() -> Moment>,
    work: usize,
    /// The work at which the clock is read next.
    next_reading: usize,
    /// The time of the first payment, and how long after it the clock was last read.
    began: Option<Moment>,
    lasted: Duration,
}

impl Turn {
    pub const UNTIMED: Self =
        Self { clock: None, work: 0, next_reading: 0, began: None, lasted: Duration::ZERO };

    pub fn timed_by(clock: fn() -> Moment) -> Self {
        Self { clock: Some(clock), ..Self::UNTIMED }
    }

    /// The time, if the driver has given a clock.
    #[inline]
    pub fn now(&self) -> Option<Moment> {
        self.clock.map(|clock| clock())
    }

    /// Another budget, with nothing spent.
    #[inline]
    pub fn fresh(&self) -> Self {
        Self { clock: self.clock, ..Self::UNTIMED }
    }

    #[inline]
    pub fn pay(&mut self, bytes: usize) {
        self.work += LEAST_WORK + bytes;
        if self.work >= self.next_reading
            && let Some(now) = self.now()
        {
            self.lasted = now - *self.began.get_or_insert(now);
            self.next_reading = self.work + BETWEEN_READINGS;
        }
    }

    #[inline]
    pub fn is_spent(&self) -> bool {
        self.work >= MOST_WORK || self.lasted >= LONGEST
    }

    /// The node's own callers stop here, so that they cannot starve the shards that all nodes need.
    #[inline]
    pub fn is_half_spent(&self) -> bool {
        self.work >= MOST_WORK / 2 || self.lasted >= LONGEST / 2
    }

    /// Background work stops here, however urgent it is, so that requests have most of each turn.
    #[inline]
    pub fn is_quarter_spent(&self) -> bool {
        self.work >= MOST_WORK / 4 || self.lasted >= LONGEST / 4
    }

    /// Whether going on would put the lease at risk.
    #[inline]
    pub fn is_overrun(&self) -> bool {
        self.lasted >= LONGEST_PIECE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::slow_clock;

    #[test]
    fn work_that_declares_nothing_still_ends_a_turn() {
        let payments = |mut turn: Turn| {
            std::iter::repeat_with(|| (turn.pay(0), turn.is_spent()).1).position(|spent| spent)
        };
        assert_eq!(payments(Turn::UNTIMED), Some(MOST_WORK / LEAST_WORK - 1));
        assert_eq!(payments(Turn::timed_by(slow_clock)), Some(10 * BETWEEN_READINGS / LEAST_WORK));
    }
}
