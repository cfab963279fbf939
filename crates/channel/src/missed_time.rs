//! Finds out how much time this node's boot clock has missed, as it does while a virtual machine is frozen.
//!
//! The memory servers and the coordinators show their own boot clocks with every proof, and a
//! server does with every direct read. When one of those has run further than ours, the difference is added to
//! the clock that peers are shown, which stamps, the [cutoff](crate::clocks::cutoff) and read leases are on. That clock
//! thus keeps up with the fastest witness, and is within the same bounds of drift.
//!
//! A witness shows only the freezes after its first reading. So it counts once an older one has been
//! heard since, or no write from before can be left.
//!
//! A node that was evicted may have been frozen with every server that it hears. Some coordinator of each majority ran
//! when it was evicted, so the next lease shows that freeze, unless coordinators have restarted. Then it is assumed.
//!
//! Deadlines stay on the boot clock. One that came early would end a write before it is final.
//! But a freeze counts against every write that was made before it was found, since none can tell on which side it lay.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::lease::{Bearing, Lease};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{FINAL_AFTER, LEASE, Moment, REQUEST_LIMIT, plus_drift};
use hotshard_map::Map;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use crate::pace::Every;
use crate::pool::{Pool, Token};

/// Less than this is left to add up. Readings that are on their way during a step are of little use.
const LEAST_STEP: Duration = Duration::from_millis(5);
/// How often each server's clock is read at least.
const WATCH: Duration = Duration::from_millis(70);
/// Drift alone adds up to less than this between two readings.
const FREEZE: Duration = Duration::from_millis(50);
/// How long a write waits at least for a second server's clock, since the first may have been frozen with this node.
const SECOND_OPINION: Duration = Duration::from_millis(250);
/// What a freeze of unknown length counts as. TCP waits no longer than this to send lost bytes again.
const UNMEASURED: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Witness {
    Server(ServerId),
    /// Its id, and when its process started.
    Coordinator(u64, Moment),
}

#[derive(Clone)]
struct Lead {
    bearing: Option<Bearing>,
    /// Its latest reading.
    clock: Moment,
    /// When its first reading came, and when its last was asked for.
    first: Moment,
    last: Moment,
    /// Its readings have shown all that it gained before this. A late one hides as much as it was late.
    settled: Moment,
    /// It has begun anew after an absence, so only the other servers can show a freeze before `first`.
    is_back: bool,
}

/// What a reading has shown, if that is more than the drift of a moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stop {
    pub missed: Duration,
    /// The part of that which drift cannot explain.
    pub frozen: Duration,
    /// It began no earlier.
    pub since: Moment,
}

#[derive(Clone, Default)]
pub struct MissedTime {
    total: Duration,
    leads: BTreeMap<Witness, Lead>,
    /// When the first reading of all came. Those that follow at once have no write before them either.
    began: Option<Moment>,
    /// When the latest reading was asked for, of any witness that counts and of a memory server that does.
    shown: Moment,
    shown_by_pool: Moment,
    /// The server of that reading, and when the latest of any other was asked for.
    latest_server: Option<ServerId>,
    shown_by_two: Moment,
    /// The last step, on the boot clock.
    stepped: Moment,
    /// The steps within [`FINAL_AFTER`] of that, each with the total before it.
    steps: VecDeque<(Moment, Duration)>,
    /// The freezes that a write may still span, each with a moment by which callers' threads knew of it.
    freezes: VecDeque<(Moment, Duration)>,
    watching: Every,
    /// When the servers' clocks were last asked for in turn.
    watched: Moment,
    /// The servers whose clocks were read for the direct reads of this moment.
    guarded: (Moment, Vec<ServerId>),
    /// When the latest lease ends.
    leased_until: Moment,
    /// The node has had no lease since it was evicted.
    was_evicted: bool,
}

impl MissedTime {
    #[inline]
    pub fn total(&self) -> Duration {
        self.total
    }

    /// A write's deadline on the clock that peers are shown. A step that came in its last [`FINAL_AFTER`] is
    /// left out, or the frames before that step would seem early enough to stamp it.
    #[inline]
    pub fn shown_deadline(&self, deadline: Moment) -> Moment {
        deadline + self.total_before(deadline.before(FINAL_AFTER))
    }

    /// What the clock that peers are shown read at this moment. For one over [`FINAL_AFTER`] ago it may give more,
    /// but still a time that is that long ago.
    pub fn shown_at(&self, moment: Moment) -> Moment {
        moment + self.total_before(moment)
    }

    #[inline]
    fn total_before(&self, moment: Moment) -> Duration {
        let early = self.steps.partition_point(|(at, _)| *at < moment);
        self.steps.get(early).map_or(self.total, |(_, before)| *before)
    }

    /// For how long the node may have been frozen since a write was `made`.
    #[inline]
    pub fn frozen_since(&self, made: Moment) -> Duration {
        self.freezes.iter().filter(|(known, _)| *known >= made).map(|(_, length)| *length).sum()
    }

    /// Whether every freeze up to `moment` has been noticed, even one that took the coordinators and a
    /// memory server too. If not, the servers' clocks are soon read.
    #[inline]
    pub fn check_until(&mut self, moment: Moment, now: Moment) -> bool {
        if self.watched < moment {
            self.watching = Every::default();
        }
        // A second server that was heard until just now may be silent only because of the freeze.
        let has_no_second =
            || self.shown_by_two == Moment::default() || now - self.shown_by_two >= REQUEST_LIMIT;
        let needs_no_second = || {
            self.shown_by_pool() == Moment::NEVER
                || now - moment >= SECOND_OPINION && has_no_second()
        };
        !self.was_evicted
            && moment <= self.known_until().min(self.shown_by_pool())
            && (moment <= self.shown_by_two || needs_no_second())
    }

    pub fn note_eviction(&mut self) {
        self.was_evicted = true;
    }

    /// Takes in a lease that holds, after the clocks of its grants. Returns the freeze that must be assumed, if any.
    pub fn leased(&mut self, until: Moment) -> Option<Duration> {
        let last_renewal = self.leased_until.before(LEASE);
        self.leased_until = self.leased_until.max(until);
        let is_new = |(witness, lead): (&Witness, &Lead)| {
            matches!(witness, Witness::Coordinator(..)) && lead.first > last_renewal
        };
        let is_unmeasured = std::mem::take(&mut self.was_evicted) && self.leads.iter().any(is_new);
        is_unmeasured.then(|| {
            self.freezes.push_back((Moment::NEVER, UNMEASURED));
            UNMEASURED
        })
    }

    /// Every freeze up to this moment has been noticed.
    #[inline]
    pub fn known_until(&self) -> Moment {
        if upheld(Rule::MissedTime) && upheld(Rule::OldWitness) {
            self.shown
        } else {
            Moment::NEVER
        }
    }

    /// When the latest reading of a memory server's clock was asked for.
    #[inline]
    pub fn shown_by_pool(&self) -> Moment {
        let is_needed = upheld(Rule::MissedTime) && upheld(Rule::TimeFromPool);
        if is_needed { self.shown_by_pool } else { Moment::NEVER }
    }

    fn counts(&self, witness: Witness, now: Moment) -> bool {
        self.leads.get(&witness).is_some_and(|lead| {
            lead.first <= if lead.is_back { self.shown_by_pool } else { self.shown }
                || lead.first + REQUEST_LIMIT <= now
                || self.began.is_some_and(|began| lead.first <= began + 2 * WATCH)
        })
    }

    /// Whether a lease holds by this node's clock and by the server's latest reading.
    #[inline]
    pub fn upholds(&self, lease: Lease, server: ServerId, now: Moment) -> bool {
        let shown = now + self.total;
        let by_server =
            |lead: &Lead| lead.bearing.is_some_and(|it| lease.holds_by(shown, it, lead.clock));
        self.leads.get(&Witness::Server(server)).is_some_and(by_server)
    }

    /// Whether any server has shown its clock, without which none [upholds](Self::upholds) a lease.
    #[inline]
    pub fn knows_a_server(&self) -> bool {
        self.leads.keys().any(|witness| matches!(witness, Witness::Server(_)))
    }

    /// Whether a reply from this server would show a freeze. Up to release 0.2.0 a server shows no clock.
    #[inline]
    pub fn is_shown_by(&self, server: ServerId, now: Moment) -> bool {
        self.counts(Witness::Server(server), now)
            || !upheld(Rule::MissedTime)
            || !upheld(Rule::ShownClock)
    }

    /// Takes in a clock that was read between two of our moments.
    pub fn heard(
        &mut self,
        witness: Witness,
        clock: Moment,
        [asked, now]: [Moment; 2],
    ) -> Option<Stop> {
        if clock == Moment::default() || !upheld(Rule::MissedTime) {
            // It is of no use to wait for this server's clock.
            self.note_shown_by_pool(witness, asked);
            return None;
        }
        self.began.get_or_insert(now);
        if let Witness::Coordinator(id, _) = witness
            && !self.leads.contains_key(&witness)
        {
            self.leads
                .retain(|it, _| !matches!(it, Witness::Coordinator(other, _) if *other == id));
        }
        let first =
            Lead { bearing: None, clock, first: now, last: asked, settled: asked, is_back: false };
        let lead = self.leads.entry(witness).or_insert(first);
        let since = std::mem::replace(&mut lead.last, asked);
        let mut missed =
            lead.bearing.map_or(Duration::ZERO, |it| it.time_at(clock) - (now + self.total));
        let drift_since = |from: Moment| FREEZE + (plus_drift(now - from) - (now - from));
        let (is_drift, is_frozen) =
            (missed < drift_since(since), missed >= drift_since(lead.settled));
        // Drift takes four times as long to gain what this reading may hide.
        lead.settled = lead.settled.max(asked.before(4 * (now - asked)));
        // Two servers that were heard while it was away have shown every freeze, or will at their next reading.
        let is_covered =
            since + 2 * WATCH < self.shown_by_two && now < self.shown_by_two + 2 * WATCH;
        if missed >= FREEZE && is_drift && is_covered {
            (lead.bearing, lead.first, lead.is_back, missed) = (None, now, true, Duration::ZERO);
        }
        lead.clock = clock;
        if asked > self.stepped {
            let later = Bearing::new(clock, [asked + self.total, now + self.total]);
            lead.bearing.get_or_insert(later).follow(later);
        }
        if missed >= LEAST_STEP {
            while self.steps.pop_front_if(|(at, _)| now - *at > FINAL_AFTER).is_some() {}
            self.steps.push_back((now, self.total));
            (self.total, self.stepped) = (self.total + missed, now);
        }
        if self.counts(witness, now) {
            self.shown = self.shown.max(asked);
            self.note_shown_by_pool(witness, asked);
        }
        if missed < FREEZE {
            return None;
        }
        // What drift explains may be a freeze all the same, so only the wall clock is spared.
        self.freezes.push_back((Moment::NEVER, missed));
        Some(Stop { missed, frozen: if is_frozen { missed } else { Duration::ZERO }, since })
    }

    fn note_shown_by_pool(&mut self, witness: Witness, asked: Moment) {
        let Witness::Server(server) = witness else { return };
        if self.latest_server != Some(server) {
            self.shown_by_two = self.shown_by_two.max(asked.min(self.shown_by_pool));
        }
        if asked >= self.shown_by_pool {
            (self.latest_server, self.shown_by_pool) = (Some(server), asked);
        }
    }

    /// Reads a server's clock ahead of a direct read, which rests on a lease.
    #[inline]
    pub fn guard(&mut self, pool: &mut Pool<impl Token>, server: ServerId, now: Moment) {
        let (at, servers) = &mut self.guarded;
        if std::mem::replace(at, now) != now {
            servers.clear();
        }
        if !servers.contains(&server) && read_clock(pool, server, now) {
            servers.push(server);
        }
    }

    /// Reads each server's clock from time to time, so that a proof has a recent reading to compare with.
    pub fn watch(&mut self, pool: &mut Pool<impl Token>, map: &Map, now: Moment) {
        self.freezes.retain_mut(|(known, _)| {
            *known = now.min(*known);
            now - *known <= REQUEST_LIMIT
        });
        if !self.watching.due(now, WATCH) {
            return;
        }
        self.watched = now;
        self.leads
            .retain(|it, _| !matches!(it, Witness::Server(id) if !map.servers.contains_key(id)));
        for &id in map.servers.keys() {
            // The link then needs no heartbeat of its own.
            let fence = [pool.fence_read()];
            let _ = read_clock(pool, id, now) && pool.send(id, &fence, Token::HEARTBEAT);
        }
    }
}

/// Its result comes before those of later verbs.
#[must_use]
pub fn read_clock(pool: &mut Pool<impl Token>, server: ServerId, now: Moment) -> bool {
    pool.send(server, &[Verb::Read { offset: region::CLOCK, length: 8 }], Token::clock(now))
}

#[cfg(test)]
mod tests {
    use hotshard_format::peer::Head;

    use super::*;
    use crate::read_leases::ReadLeases;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    const FIRST: Witness = Witness::Server(ServerId(1));
    const SECOND: Witness = Witness::Coordinator(1, Moment(0));

    #[test]
    fn a_freeze_counts_once_however_many_show_it() {
        let mut missed = MissedTime::default();
        assert!(missed.heard(FIRST, at(50_000), [at(100), at(101)]).is_none());
        assert!(missed.heard(SECOND, at(7), [at(100), at(101)]).is_none());
        assert!(missed.heard(FIRST, at(52_050), [at(150), at(151)]).is_some());
        // This one was read before the freeze, and comes after it.
        assert!(missed.heard(SECOND, at(47), [at(140), at(152)]).is_none());
        assert!(missed.heard(SECOND, at(2_067), [at(160), at(161)]).is_none());
        assert_eq!(missed.total(), Duration::from_millis(1999));
    }

    /// The origin finds at 2120 that it was frozen for 400 ms. Its frames echo the time at which they left.
    #[test]
    fn a_freeze_that_is_found_late_gives_no_write_a_stamp_from_its_last_second() {
        let (mut missed, mut steward) = (MissedTime::default(), ReadLeases::default());
        missed.heard(FIRST, at(100), [at(100), at(100)]);
        for millis in [1900, 2000, 2100, 2150] {
            if millis == 2150 {
                missed.heard(FIRST, at(2520), [at(2120), at(2120)]);
            }
            let [clock, echo] = [at(millis) + missed.total(), at(millis)].map(|it| it.0.into());
            let _ = steward.receive(&Head { clock, echo, ..Head::default() }, at(0), at(millis));
        }
        let stamp = |deadline| steward.date(missed.shown_deadline(at(deadline))).0.stamp;
        assert_eq!([2800, 2950, 3050, 3200].map(stamp), [0, 1900, 2000, 2150].map(at));
    }

    #[test]
    fn a_coordinator_alone_cannot_rule_a_freeze_out() {
        let mut missed = MissedTime::default();
        missed.heard(FIRST, at(100), [at(100), at(100)]);
        missed.heard(SECOND, at(200), [at(200), at(200)]);
        let late = at(150) + SECOND_OPINION;
        assert!(!missed.check_until(at(150), late));
        missed.heard(FIRST, at(210), [at(210), at(210)]);
        assert!(missed.check_until(at(150), late));
    }

    const OTHERS: [Witness; 2] = [Witness::Server(ServerId(2)), Witness::Server(ServerId(3))];

    #[test]
    fn a_write_waits_for_a_second_server_in_case_the_first_was_frozen_too() {
        let mut missed = MissedTime::default();
        for witness in [FIRST, OTHERS[0]] {
            missed.heard(witness, at(100), [at(100), at(100)]);
        }
        for millis in [150, 151] {
            missed.heard(FIRST, at(millis), [at(millis), at(millis)]);
            assert!(!missed.check_until(at(150), at(millis)));
        }
        missed.heard(OTHERS[0], at(4152), [at(150), at(152)]);
        assert!(missed.check_until(at(150), at(152)));
        assert_eq!(missed.frozen_since(at(150)), Duration::from_secs(4));
    }

    #[test]
    fn a_second_server_that_falls_silent_is_waited_for_as_long_as_a_write_lasts() {
        let mut missed = MissedTime::default();
        for witness in [FIRST, OTHERS[0]] {
            missed.heard(witness, at(100), [at(100), at(100)]);
        }
        missed.heard(FIRST, at(150), [at(150), at(150)]);
        assert!(!missed.check_until(at(150), at(1000)));
        assert!(missed.check_until(at(150), at(100) + REQUEST_LIMIT));
    }

    /// The node and the only two servers that answer it were frozen at 1100, and it has been evicted meanwhile.
    #[test]
    fn a_write_is_held_and_then_refused_although_two_servers_shared_the_freeze() {
        let restarted = Witness::Coordinator(1, Moment(7));
        for (granting, clock, frozen) in [(SECOND, 5200, 4), (restarted, 900, 120)] {
            let mut missed = MissedTime::default();
            for millis in [100, 1100] {
                for witness in [FIRST, OTHERS[0], OTHERS[1], SECOND] {
                    missed.heard(witness, at(millis), [at(millis); 2]);
                }
                assert_eq!(missed.leased(at(millis + 400)), None);
            }
            missed.note_eviction();
            for frozen in [FIRST, OTHERS[0]] {
                missed.heard(frozen, at(1150), [at(1150); 2]);
            }
            assert!(!missed.check_until(at(1150), at(1151)));
            missed.heard(granting, at(clock), [at(1200); 2]);
            missed.leased(at(1600));
            assert!(missed.check_until(at(1150), at(1200)));
            assert_eq!(missed.frozen_since(at(1150)), Duration::from_secs(frozen));
        }
    }

    #[test]
    fn coordinators_that_restart_without_an_eviction_show_no_freeze() {
        let mut missed = MissedTime::default();
        for (started, millis) in [(0, 1000), (7, 3000)] {
            missed.heard(Witness::Coordinator(1, Moment(started)), at(50), [at(millis); 2]);
            assert_eq!(missed.leased(at(millis + 400)), None);
        }
    }

    #[test]
    fn a_fast_clock_that_comes_back_beside_two_servers_neither_shows_a_freeze_nor_hides_one() {
        for (returning, frozen) in [(FIRST, 0), (FIRST, 900), (SECOND, 0), (SECOND, 900)] {
            let mut missed = MissedTime::default();
            missed.heard(returning, at(100), [at(100), at(100)]);
            for (millis, other) in
                (100..=15_000).step_by(50).flat_map(|at| OTHERS.map(|it| (at, it)))
            {
                missed.heard(other, at(millis), [at(millis), at(millis)]);
            }
            assert!(missed.heard(returning, at(16_210 + frozen), [at(15_010); 2]).is_none());
            assert_eq!(missed.known_until(), at(15_000), "it rules no freeze out yet");
            missed.heard(OTHERS[0], at(15_020 + frozen), [at(15_020); 2]);
            missed.heard(returning, at(16_230 + frozen), [at(15_030); 2]);
            assert_eq!(missed.known_until(), at(15_030));
            assert_eq!(missed.frozen_since(at(15_000)), Duration::from_millis(frozen));
        }
    }

    #[test]
    fn a_slow_reply_neither_shows_a_freeze_nor_hides_one() {
        let mut missed = MissedTime::default();
        missed.heard(FIRST, at(100), [at(100), at(100)]);
        assert!(missed.heard(FIRST, at(3000), [at(200), at(3000)]).is_none());
        assert!(missed.heard(FIRST, at(3500), [at(3000), at(3000)]).is_some());
        assert_eq!(missed.total(), Duration::from_millis(500));
    }

    #[test]
    fn what_a_fast_clock_gains_while_it_is_not_heard_is_no_freeze_of_the_wall_clock() {
        let mut missed = MissedTime::default();
        missed.heard(FIRST, at(100), [at(100), at(100)]);
        let stop = missed.heard(FIRST, at(16_300), [at(15_100), at(15_100)]).unwrap();
        assert_eq!((missed.total(), stop.frozen), (Duration::from_millis(1200), Duration::ZERO));
        assert_eq!(missed.frozen_since(at(15_100)), stop.missed, "writes must allow for one");
        let stop = missed.heard(FIRST, at(17_370), [at(15_170), at(15_170)]).unwrap();
        assert_eq!(stop.frozen, Duration::from_secs(1));
    }

    /// The witness's clock gains a fifth. Its replies are held until 2000, and so show no gain.
    #[test]
    fn nor_is_what_it_gains_while_its_replies_are_late() {
        let mut missed = MissedTime::default();
        missed.heard(SECOND, at(120), [at(100), at(100)]);
        for asked in (200..=1600).step_by(100) {
            assert!(missed.heard(SECOND, at(asked * 6 / 5), [at(asked), at(2000)]).is_none());
        }
        let stop = missed.heard(SECOND, at(2520), [at(2100), at(2100)]).unwrap();
        assert_eq!((stop.missed, stop.frozen), (Duration::from_millis(400), Duration::ZERO));
        let stop = missed.heard(SECOND, at(2820), [at(2200), at(2200)]).unwrap();
        assert_eq!(stop.frozen, Duration::from_millis(200), "a prompt reply ends the doubt");
    }

    #[test]
    fn a_witness_that_is_frozen_or_restarts_adds_nothing() {
        let mut missed = MissedTime::default();
        for (clock, own) in [(9000, 100), (9010, 2000), (5, 3000), (105, 3100)] {
            missed.heard(SECOND, at(clock), [at(own), at(own)]);
        }
        assert_eq!(missed.total(), Duration::ZERO);
    }
}
