//! Which sessions have a frame due, so that a poll looks only at those.

use std::time::Duration;

use hotshard_format::time::Moment;

/// What one session waits for, or the earliest of each among several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Times {
    /// When a frame must leave.
    pub due: Moment,
    /// When the last frame left, if patient messages have gathered since.
    pub quiet_since: Moment,
    /// When the oldest lookups that have no answers yet left.
    pub asked_at: Moment,
}

impl Times {
    pub const NONE: Self =
        Self { due: Moment::NEVER, quiet_since: Moment::NEVER, asked_at: Moment::NEVER };

    /// When the next frame must leave.
    #[inline]
    pub fn due(self, patience: Duration) -> Moment {
        self.due.min(self.quiet_since + patience)
    }

    #[inline]
    fn min(self, other: Self) -> Self {
        Self {
            due: self.due.min(other.due),
            quiet_since: self.quiet_since.min(other.quiet_since),
            asked_at: self.asked_at.min(other.asked_at),
        }
    }
}

/// A tournament over the seats. The root is at 1, the children of `n` are at `2n` and `2n + 1`, and
/// the second half holds the seats.
#[derive(Debug, Default)]
pub struct Agenda(Vec<Times>);

impl Agenda {
    #[inline]
    pub fn earliest(&self) -> Times {
        self.0.get(1).copied().unwrap_or(Times::NONE)
    }

    pub fn get(&self, seat: usize) -> Times {
        self.0.get(self.0.len() / 2 + seat).copied().unwrap_or(Times::NONE)
    }

    #[inline]
    pub fn set(&mut self, seat: usize, mut times: Times) {
        if seat >= self.0.len() / 2 {
            self.grow(seat);
        }
        let mut at = self.0.len() / 2 + seat;
        while at > 0 && std::mem::replace(&mut self.0[at], times) != times {
            (times, at) = (times.min(self.0[at ^ 1]), at / 2);
        }
    }

    #[cold]
    fn grow(&mut self, seat: usize) {
        let larger = Self(vec![Times::NONE; 2 * (seat + 1).next_power_of_two()]);
        let old = std::mem::replace(self, larger);
        (0..old.0.len() / 2).for_each(|seat| self.set(seat, old.get(seat)));
    }

    /// A seat that has a frame due. Members pass their own as `first`, which gives each another
    /// order, so that their rounds do not all reach one steward first.
    #[inline]
    pub fn next_due(&self, first: usize, patience: Duration, now: Moment) -> Option<usize> {
        let is_due = |times: Times| times.due(patience) <= now;
        if !is_due(self.earliest()) {
            return None;
        }
        let seats = self.0.len() / 2;
        let descend = |at: usize, level: u32| {
            let nearer = 2 * at + (first >> level & 1);
            nearer ^ usize::from(!is_due(self.0[nearer]))
        };
        Some((0..seats.ilog2()).rev().fold(1, descend) - seats)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_a_walk_over_all_seats_would(
            changes in prop::collection::vec((0..40usize, [0..99u64, 0..99, 0..99]), 0..80),
            first in 0..70usize,
        ) {
            let (mut agenda, mut all) = (Agenda::default(), [Times::NONE; 40]);
            for (seat, moments) in changes {
                let [due, quiet_since, asked_at] = moments.map(Moment);
                all[seat] = Times { due, quiet_since, asked_at };
                agenda.set(seat, all[seat]);
                prop_assert_eq!(agenda.earliest(), all.into_iter().fold(Times::NONE, Times::min));
            }
            let (patience, now) = (Duration::from_nanos(20), Moment(40));
            while let Some(seat) = agenda.next_due(first, patience, now) {
                prop_assert!(std::mem::replace(&mut all[seat], Times::NONE).due(patience) <= now);
                agenda.set(seat, Times::NONE);
            }
            prop_assert!(all.iter().all(|times| times.due(patience) > now));
        }
    }
}
