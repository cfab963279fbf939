//! Keeps the backlog of a caller that drives its node where the node can see it.
//!
//! If each handful of requests is followed by all the work that it causes, the node never has a queue, however far
//! the caller falls behind. It then sheds nothing. So a caller that is behind gets as much of its thread's time as the
//! node does, as it would with two threads on one core.

use std::time::Duration;

use hotshard_format::time::Moment;

/// A caller is behind once it has brought new requests with every call for this long, and never waited.
const BEHIND: Duration = Duration::from_millis(20);
/// The node is left alone for at most this long.
const LONGEST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct CatchingUp {
    /// When the caller last had nothing to bring.
    was_idle: Moment,
    has_brought: bool,
    next_turn: Moment,
}

impl CatchingUp {
    #[inline]
    pub fn bring(&mut self) {
        self.has_brought = true;
    }

    /// Whether a caller that would `wait` so long is to go on without a turn of the node.
    #[inline]
    pub fn skips(&mut self, wait: Duration, now: Moment) -> bool {
        if !(std::mem::take(&mut self.has_brought) && wait.is_zero()) {
            self.was_idle = now + wait;
        }
        now - self.was_idle >= BEHIND && now < self.next_turn
    }

    #[inline]
    pub fn turned(&mut self, began: Moment, ended: Moment) {
        self.was_idle = self.was_idle.min(ended);
        self.next_turn = ended + (ended - began).min(hotshard_wire::trial::micros(b'c').unwrap_or(LONGEST));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 1 s that is left to a caller which works for 50 µs between calls, if turns take 450.
    fn callers_share(brings: impl Fn(u64) -> bool, wait: Duration) -> f64 {
        let (mut state, mut now, mut calls) = (CatchingUp::default(), Moment(0), 0);
        while now < Moment(1_000_000_000) {
            (now, calls) = (now + Duration::from_micros(50), calls + 1);
            brings(calls).then(|| state.bring());
            if !state.skips(wait, now) {
                let began = now;
                now = now + Duration::from_micros(450);
                state.turned(began, now);
            }
        }
        calls as f64 * 50e-6
    }

    #[test]
    fn only_a_caller_that_is_behind_takes_turns_from_the_node() {
        assert!((0.48..0.52).contains(&callers_share(|_| true, Duration::ZERO)));
        assert!(callers_share(|call| call % 30 > 0, Duration::ZERO) < 0.101);
        assert!(callers_share(|_| true, Duration::from_micros(1)) < 0.101);
    }
}
