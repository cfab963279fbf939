//! A reader's side of the rule that an unknown write is final.
//!
//! A write is stamped at least [`FINAL_AFTER`](crate::time::FINAL_AFTER) before it can end as unknown. A
//! *read lease* is a steward's word that no write which was stamped before the reader asked can still take the
//! reader by surprise. So while less than that time has passed since the asking, the word covers every write
//! that has ended.
//!
//! Time counts as passed if the reader's clock or a memory server's says so. One of them may thus stand still.

use crate::time::{Moment, NotAhead, READ_LEASE, UnixMillis, plus_drift};

/// How a memory server's clock stands to the reader's.
#[derive(Clone, Copy, Debug)]
pub struct Bearing {
    /// The most that the reader's clock is known to have been ahead, in nanoseconds.
    lead: i128,
    /// It tells nothing of the time before this.
    since: Moment,
}

impl Bearing {
    /// From a `clock` that was read between two moments of the reader's.
    pub fn new(clock: Moment, [asked, arrived]: [Moment; 2]) -> Self {
        Self { lead: i128::from(asked.0) - i128::from(clock.0), since: arrived }
    }

    /// Takes in a later reading, which keeps up with a server whose clock is the slower.
    pub fn follow(&mut self, later: Self) {
        self.lead = self.lead.max(later.lead);
    }

    /// The least that the reader's clock would show at this reading, had it missed nothing.
    #[inline]
    pub fn time_at(self, clock: Moment) -> Moment {
        Moment((i128::from(clock.0) + self.lead).clamp(0, u64::MAX.into()) as u64)
    }
}

/// One steward's word, for all the shards that the reader's map gives it. The default never holds.
///
/// It covers a shard that came later, since that came with all its writes published. It may cover one that
/// has gone, since the heir logs only what was sent after the last read under the old map could count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease {
    /// On the reader's clock.
    pub asked: Moment,
}

impl Lease {
    /// Whether it holds by the reader's clock. `now` must have been read after the read began.
    #[inline]
    pub fn holds(self, now: Moment) -> bool {
        self != Self::default() && now < self.asked + READ_LEASE
    }

    /// Whether it also holds by a server's `clock`, which must have been read after the read began too.
    #[inline]
    pub fn holds_by(self, now: Moment, server: Bearing, clock: Moment) -> bool {
        server.since <= self.asked && self.holds(now.max(server.time_at(clock)))
    }
}

/// What a reader holds from one steward.
#[derive(Clone, Copy, Debug, Default)]
pub struct Leases {
    /// For what the steward says in reply to later requests. It holds back the key of a write that is stuck
    /// in its log, and renews this all the same. An answer that rests on a proof needs no check of it, since
    /// the steward has then seen both clocks.
    pub answers: Lease,
    /// For what is read in its shards' tables. A write that is stuck lets this run out.
    pub tables: Lease,
}

/// How late the stewards' wall clocks can be. A reader leaves a key that has expired by that to its steward.
#[derive(Clone, Copy, Debug, Default)]
pub struct WallBound {
    wall: UnixMillis,
    /// The reader's clock showed at least this when that was read.
    at: Moment,
}

impl WallBound {
    /// Takes in the time by which a peer judged expiry. The latest stands, for as long as a lease.
    #[inline]
    pub fn heard(&mut self, wall: UnixMillis, at: Moment) {
        if wall >= self.wall || at > self.at + READ_LEASE {
            *self = Self { wall, at };
        }
    }

    /// The same bound on another clock.
    pub fn retimed(self, on_other: impl FnOnce(Moment) -> Moment) -> Self {
        Self { at: on_other(self.at), ..self }
    }

    /// `now` is the later of the reader's time and [a server's](Bearing::time_at). Past a lease the bound
    /// stops, since nothing can be read on so old a word.
    #[inline]
    pub fn doubted_from(self, now: Moment) -> NotAhead {
        let passed = plus_drift((now - self.at).min(READ_LEASE));
        NotAhead(UnixMillis(self.wall.0.saturating_add(passed.as_millis() as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    #[test]
    fn either_clock_ends_a_lease() {
        let (lease, server) = (Lease { asked: at(100) }, Bearing::new(at(5000), [at(90), at(91)]));
        let holds = |own, theirs| lease.holds_by(at(own), server, at(theirs));
        assert!(holds(899, 5809) && !holds(900, 5000) && !holds(101, 5810));
        assert!(!Lease::default().holds(at(1)));
    }

    #[test]
    fn a_server_that_was_first_heard_after_the_asking_shows_nothing() {
        let server = Bearing::new(at(9000), [at(101), at(102)]);
        assert!(!Lease { asked: at(100) }.holds_by(at(103), server, at(9001)));
    }

    #[test]
    fn a_reading_after_a_freeze_does_not_hide_it() {
        let mut server = Bearing::new(at(5000), [at(90), at(91)]);
        server.follow(Bearing::new(at(7000), [at(110), at(111)]));
        assert_eq!(server.time_at(at(7000)), at(2090));
    }

    #[test]
    fn the_bound_outruns_the_latest_wall_clock_until_that_is_old() {
        let mut bound = WallBound::default();
        bound.heard(UnixMillis(50_000), at(100));
        bound.heard(UnixMillis(40_000), at(200));
        let doubted = |bound: WallBound, now| bound.doubted_from(at(now)).0.0;
        assert_eq!([50, 500, 9000].map(|now| doubted(bound, now)), [50_000, 50_500, 51_000]);
        bound.heard(UnixMillis(41_000), at(1000));
        assert_eq!(doubted(bound, 1000), 41_000);
    }
}
