//! The [read leases](hotshard_format::lease) that two members give each other, on the heads of their frames.
//!
//! Every frame asks for them, by showing its sender's clock. The steward notes when it came. Any write that
//! ends within a lease of the asking has an earlier stamp, so it grants once its
//! [cutoff](crate::clocks::cutoff) has reached that time.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::lease::{Lease, Leases};
use hotshard_format::peer::Head;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{ASK_EVERY, FINAL_AFTER, Moment, READ_LEASE, less_drift, plus_drift};

use crate::clocks::cutoff::Dates;

/// Asks are noted at least this far apart, which bounds their number.
const NOTE_EVERY: Duration = Duration::from_millis(10);
/// A peer whose lease is this old will have lost it before it asks again.
const LAPSING: Duration = READ_LEASE.saturating_sub(ASK_EVERY.checked_div(2).unwrap());
/// A freeze that is no longer than this leaves a write within 2 s of when it was made.
const HARMLESS_FREEZE: Duration = Duration::from_millis(200);

/// A steward meets the asks that came up to these moments of its boot clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grantable {
    pub answers: Moment,
    pub tables: Moment,
}

/// What a frame showed.
#[derive(Clone, Copy, Debug, Default)]
struct Ask {
    /// The peer's clock, and ours in the latest frame that it had.
    theirs: Moment,
    echo: Moment,
    /// On our boot clock.
    came: Moment,
}

#[derive(Debug, Default)]
pub struct ReadLeases {
    latest: Ask,
    /// Some of the asks within a lease of the latest.
    noted: VecDeque<Ask>,
    given: Leases,
    /// How many of `noted` have been met, with a lease for answers and with one for tables.
    met: [usize; 2],
    pub held: Leases,
    /// How much more the peer's clock has lately advanced than ours allows.
    gained: Duration,
    /// When that last became too much: its frames were held up, or this node was frozen.
    /// Up to the first frame there is nothing to compare with, so a freeze may lie just before that too.
    pub outran_at: Moment,
}

impl ReadLeases {
    pub fn new(now: Moment) -> Self {
        Self { outran_at: now, ..Self::default() }
    }

    /// The peer's clock in its latest frame, and the least that it shows by `now`; or zeros.
    pub fn peers_clock(&self, now: Moment) -> [Moment; 2] {
        let Ask { theirs, came, .. } = self.latest;
        if theirs == Moment::default() {
            return [theirs; 2];
        }
        [theirs, theirs + less_drift(now - came)]
    }

    /// The dates of a write of the peer's that has this deadline on its clock, and whether later frames
    /// can still bring it a later stamp.
    #[inline]
    pub fn date(&self, deadline: Moment) -> (Dates, bool) {
        if deadline == Moment::NEVER {
            return (Dates::NONE, true);
        }
        let last =
            if upheld(Rule::TimeToBeFinal) { deadline.before(FINAL_AFTER) } else { deadline };
        let in_time = |ask: &&Ask| ask.theirs <= last;
        let ask = Some(&self.latest).filter(in_time).or_else(|| self.noted.iter().rfind(in_time));
        let Ask { theirs, echo, .. } = self.latest;
        let stamp = ask.map_or(Moment::default(), |ask| ask.echo);
        (Dates { stamp, limit: echo + less_drift(deadline - theirs) }, theirs <= last)
    }

    /// The latest leases that the peer may have. Each frame repeats them, since any may be lost.
    pub fn give(&mut self, Grantable { answers, tables }: Grantable) -> Leases {
        let kinds = [(&mut self.given.answers, answers), (&mut self.given.tables, tables)];
        for ((given, by), met) in kinds.into_iter().zip(&mut self.met) {
            while let Some(ask) = self.noted.get(*met).filter(|ask| ask.came <= by) {
                (*given, *met) = (Lease { asked: ask.theirs }, *met + 1);
            }
        }
        self.given
    }

    /// From the last ask that came by `moment`.
    fn lease_for(&self, moment: Moment) -> Lease {
        let last = self.noted.partition_point(|ask| ask.came <= moment).checked_sub(1);
        last.map_or(Lease::default(), |last| Lease { asked: self.noted[last].theirs })
    }

    /// Takes in a frame's head. Says whether the `cutoff` must reach `now` before the frame's requests are
    /// served, as when the peer has just joined or woken, or this node's clock has stood still.
    #[must_use]
    pub fn receive(&mut self, head: &Head, cutoff: Moment, now: Moment) -> bool {
        let [answers, tables] = [head.answers_lease, head.tables_lease]
            .map(|asked| Lease { asked: Moment(asked.get()) });
        self.held.answers = self.held.answers.max(answers);
        self.held.tables = self.held.tables.max(tables);
        let [theirs, echo] = [head.clock, head.echo].map(|it| Moment(it.get()));
        if theirs <= self.latest.theirs {
            return false;
        }
        if self.latest.theirs == Moment::default() {
            self.outran_at = now;
        } else {
            let allowed = plus_drift(now - self.latest.came);
            self.gained = (self.gained + (theirs - self.latest.theirs)).saturating_sub(allowed);
            if self.gained > HARMLESS_FREEZE {
                (self.gained, self.outran_at) = (Duration::ZERO, now);
            }
        }
        self.latest = Ask { theirs, echo, came: now };
        let lapses = |it: Lease| it == Lease::default() || theirs - it.asked >= LAPSING;
        let is_lapsing = lapses(self.given.answers) && lapses(self.lease_for(cutoff));
        while self.noted.pop_front_if(|old| theirs - old.theirs >= READ_LEASE).is_some() {
            self.met = self.met.map(|met| met.saturating_sub(1));
        }
        if is_lapsing || self.noted.back().is_none_or(|last| now - last.came >= NOTE_EVERY) {
            self.noted.push_back(self.latest);
        }
        is_lapsing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    fn ask(leases: &mut ReadLeases, theirs: u64, ours: u64) -> bool {
        let head = Head { clock: at(theirs).0.into(), ..Head::default() };
        leases.receive(&head, at(0), at(ours))
    }

    fn give(leases: &mut ReadLeases, answers: u64, tables: u64) -> [Moment; 2] {
        let (answers, tables) = (at(answers), at(tables));
        let given = leases.give(Grantable { answers, tables });
        [given.answers.asked, given.tables.asked]
    }

    #[test]
    fn each_lease_runs_from_the_last_ask_that_came_early_enough_for_it() {
        let mut leases = ReadLeases::default();
        (0..4).for_each(|nth| _ = ask(&mut leases, 5000 + 100 * nth, 100 + 100 * nth));
        assert_eq!(give(&mut leases, 99, 99), [at(0); 2]);
        assert_eq!(give(&mut leases, 350, 150), [at(5200), at(5000)]);
        assert_eq!(give(&mut leases, 350, 0), [at(5200), at(5000)]);
    }

    #[test]
    fn only_a_peer_that_is_new_or_was_long_away_cannot_wait() {
        let mut leases = ReadLeases::default();
        assert!(ask(&mut leases, 50, 100));
        give(&mut leases, 100, 100);
        assert!(!ask(&mut leases, 700, 750) && ask(&mut leases, 850, 751));
        assert_eq!(give(&mut leases, 751, 0)[0], at(850));
    }

    #[test]
    fn a_stamp_stays_fresh_only_while_its_write_has_the_time_to_become_final() {
        let mut leases = ReadLeases::default();
        let stamps = [5000, 5100, 5200, 5300].map(|theirs| {
            let [clock, echo] = [theirs, theirs - 4000].map(|it| at(it).0.into());
            let _ =
                leases.receive(&Head { clock, echo, ..Head::default() }, at(0), at(theirs - 3990));
            leases.date(at(6150)).0.stamp
        });
        assert_eq!(stamps, [1000, 1100, 1100, 1100].map(at));
    }

    #[test]
    fn asks_that_are_never_met_take_bounded_memory() {
        let mut leases = ReadLeases::default();
        for millis in 1..10_000 {
            ask(&mut leases, millis, millis);
            give(&mut leases, millis, 0);
        }
        assert!(leases.noted.len() <= 81);
    }

    #[test]
    fn a_freeze_may_lie_before_a_session_or_its_first_frame() {
        let mut leases = ReadLeases::new(at(100));
        assert_eq!(leases.outran_at, at(100));
        ask(&mut leases, 5000, 120);
        ask(&mut leases, 5010, 130);
        assert_eq!(leases.outran_at, at(120));
    }

    #[test]
    fn frames_that_waited_through_a_freeze_outrun_our_clock_and_a_fast_clock_does_not() {
        let mut leases = ReadLeases::default();
        (0..100).for_each(|nth| _ = ask(&mut leases, 5000 + 120 * nth, 100 * nth));
        assert_eq!(leases.outran_at, at(0));
        (100..103).for_each(|nth| _ = ask(&mut leases, 5000 + 120 * nth, 9901));
        assert_eq!(leases.outran_at, at(9901));
    }
}
