//! Keeps a storm of new connections from delaying those that are established.
//!
//! An event loop serves its established connections first. Accepting and inbound handshakes then get a small part of
//! the time that this took, so they neither stretch a turn by much nor starve. The rest wait for the next turn.

use std::collections::VecDeque;

/// New connections get one part in so many of the time of other work.
const SHARE: u64 = 4;
/// A longer gap between two turns was a pause, and not work.
const LONGEST_TURN_NANOS: u64 = 10_000_000;

/// What is to be done next for a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Accept one, and [`knock`](Arrivals::knock) again if there was one.
    Accept,
    /// Serve the one with this key, which may be gone.
    Serve(usize),
}

#[derive(Default)]
pub struct Arrivals {
    /// Handshakes that have begun go first, so that some end however many more come.
    handshakes: VecDeque<usize>,
    knocked: bool,
    /// When this turn's time ends, once its first chore has begun.
    until: Option<u64>,
    /// When the last turn left chores undone. The loop has not slept since.
    left_off: Option<u64>,
}

impl Arrivals {
    /// Notes that the listener may have a connection.
    pub fn knock(&mut self) {
        self.knocked = true;
    }

    /// Notes that this connection's handshake can go on.
    pub fn list(&mut self, key: usize) {
        self.handshakes.push_back(key);
    }

    /// Whether to come back without waiting for an event.
    #[inline]
    pub fn are_waiting(&self) -> bool {
        self.knocked || !self.handshakes.is_empty()
    }

    /// Call it in each turn until it gives nothing, with the boot clock's time. There is always time for one chore.
    pub fn next_chore(&mut self, now: u64) -> Option<Chore> {
        if !self.are_waiting() || self.until.is_some_and(|until| now >= until) {
            (self.until, self.left_off) = (None, self.are_waiting().then_some(now));
            return None;
        }
        let worked = self.left_off.map_or(0, |then| (now - then).min(LONGEST_TURN_NANOS));
        self.until.get_or_insert(now + worked / SHARE);
        let key = self.handshakes.pop_front();
        self.knocked &= key.is_some();
        Some(key.map_or(Chore::Accept, Chore::Serve))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_stretches_each_turn_by_a_quarter_and_one_chore() {
        const CHORE: u64 = 50_000;
        let (mut arrivals, mut now) = (Arrivals::default(), 0);
        (0..1000).for_each(|key| arrivals.list(key));
        let mut chores_after = |work: u64| {
            now += work;
            std::iter::from_fn(|| arrivals.next_chore(now).inspect(|_| now += CHORE)).count()
        };
        let (sleep, pause) = (5_000_000, 1_000_000_000);
        assert_eq!([sleep, 0, 10_000, 1_000_000, pause].map(&mut chores_after), [1, 1, 1, 5, 50]);
    }
}
