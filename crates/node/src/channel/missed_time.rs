//! Finds out how much time this node's boot clock has missed, as it does while a virtual machine is frozen.
//!
//! A write's limit is a moment on its steward's clock, so that clock must not stand still. The memory
//! servers and the coordinators show their own boot clocks with every [proof](crate::proof). When one of
//! those has run further than ours, the difference is added to the clock that limits are set and judged by.
//! That clock thus keeps up with the fastest of them, and is within the same bounds of drift.
//!
//! A witness shows only the freezes after its first reading. So it counts once an older one has been
//! heard since, or no write from before can be left.
//!
//! The witnesses may have been frozen too. So each frame also says what its sender takes that clock to
//! show at least, which is the reckoning by which it sets limits, and the clock is put forward to that.
//! Whatever an origin asks after a write has ended thus finds the write past its limit.
//!
//! Deadlines stay on the boot clock. One that came early would end a write before its limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, PAIR_LEASE, REQUEST_LIMIT, plus_drift};
use hotshard_map::Map;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

use crate::channel::pool::Pool;
use crate::pace::Every;
use crate::purpose::Purpose;

/// Less than this is left to add up. Readings that are on their way during a step are of little use.
const LEAST_STEP: Duration = Duration::from_millis(5);
/// How often each server's clock is read at least.
const WATCH: Duration = Duration::from_millis(70);
/// Drift alone adds up to less than this between two readings.
const FREEZE: Duration = PAIR_LEASE.checked_div(2).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Witness {
    Server(ServerId),
    /// Its id, and when its process started.
    Coordinator(u64, Moment),
}

struct Lead {
    /// The most that the mended clock is known to have been ahead of the witness's, in nanoseconds.
    nanos: i128,
    /// When its first reading came, and when its last was asked for.
    first: Moment,
    last: Moment,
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

#[derive(Default)]
pub struct MissedTime {
    /// What the witnesses have shown, and what peers have. A freeze may count in both, which only brings
    /// limits forward. A peer shows just a part of it, and the wall clock needs to know the whole.
    total: Duration,
    put_forward: Duration,
    leads: BTreeMap<Witness, Lead>,
    /// The memory servers of older releases.
    clockless: BTreeSet<ServerId>,
    /// When the first reading of all came. Those that follow at once have no write before them either.
    began: Option<Moment>,
    /// When the latest reading was asked for, of any witness that counts and of a memory server that does.
    shown: Moment,
    shown_by_pool: Moment,
    /// On the boot clock: the last step, and the end of all requests that began before the last freeze was noticed.
    stepped: Moment,
    doubted_until: Moment,
    /// The latest end of a lease that was dropped on a sign of a freeze.
    pub dropped_lease: Moment,
    watching: Every,
    /// The servers whose clocks were read for the direct reads of this moment.
    guarded: (Moment, Vec<ServerId>),
}

impl MissedTime {
    pub fn total(&self) -> Duration {
        self.total + self.put_forward
    }

    /// Takes in the least that a peer took the mended clock to show, some time before `now`.
    #[inline]
    pub fn assumed(&mut self, least: Moment, now: Moment) {
        let behind = least - (now + self.total());
        if !behind.is_zero() && upheld(Rule::AssumedClock) {
            self.put_forward += behind;
            self.doubted_until = now + REQUEST_LIMIT;
        }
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

    /// Whether a memory server has shown the time since `moment`, or one of them is known to show none.
    #[inline]
    pub fn was_shown_by_pool(&self, moment: Moment) -> bool {
        moment <= self.shown_by_pool || !self.clockless.is_empty() || !upheld(Rule::TimeFromPool)
    }

    /// When the latest reading of a memory server's clock was asked for.
    pub fn shown_by_pool(&self) -> Moment {
        self.shown_by_pool
    }

    fn counts(&self, witness: Witness, now: Moment) -> bool {
        self.leads.get(&witness).is_some_and(|lead| {
            lead.first <= self.shown
                || lead.first + REQUEST_LIMIT <= now
                || self.began.is_some_and(|began| lead.first <= began + 2 * WATCH)
        })
    }

    /// Whether a pair lease may have been given or used on the word of a clock that had stood still.
    #[inline]
    pub fn was_frozen_lately(&self, now: Moment) -> bool {
        now < self.doubted_until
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
            if let Witness::Server(id) = witness {
                self.clockless.insert(id);
            }
            return None;
        }
        self.began.get_or_insert(now);
        if let Witness::Coordinator(id, _) = witness
            && !self.leads.contains_key(&witness)
        {
            self.leads
                .retain(|it, _| !matches!(it, Witness::Coordinator(other, _) if *other == id));
        }
        let lead_at = |moment: Moment| i128::from((moment + self.total).0) - i128::from(clock.0);
        let (least, most) = (lead_at(asked), lead_at(now));
        let lead =
            self.leads.entry(witness).or_insert(Lead { nanos: i128::MIN, first: now, last: asked });
        let since = std::mem::replace(&mut lead.last, asked);
        let missed = Duration::from_nanos(lead.nanos.saturating_sub(most).try_into().unwrap_or(0));
        if asked > self.stepped {
            lead.nanos = least.max(lead.nanos);
        }
        if missed >= LEAST_STEP {
            (self.total, self.stepped) = (self.total + missed, now);
        }
        if self.counts(witness, now) {
            self.shown = self.shown.max(asked);
            if let Witness::Server(_) = witness {
                self.shown_by_pool = self.shown_by_pool.max(asked);
            }
        }
        if missed < FREEZE {
            return None;
        }
        self.doubted_until = now + REQUEST_LIMIT;
        let is_drift = missed < FREEZE + (plus_drift(now - since) - (now - since));
        Some(Stop { missed, frozen: if is_drift { Duration::ZERO } else { missed }, since })
    }

    /// Reads a server's clock ahead of a direct read, which rests on a pair lease.
    #[inline]
    pub fn guard(&mut self, pool: &mut Pool<Purpose>, server: ServerId, now: Moment) {
        let (at, servers) = &mut self.guarded;
        if std::mem::replace(at, now) != now {
            servers.clear();
        }
        if !servers.contains(&server) && read_clock(pool, server, now) {
            servers.push(server);
        }
    }

    /// Reads each server's clock from time to time, so that a proof has a recent reading to compare with.
    pub fn watch(&mut self, pool: &mut Pool<Purpose>, map: &Map, now: Moment) {
        if !self.watching.due(now, WATCH) {
            return;
        }
        self.leads
            .retain(|it, _| !matches!(it, Witness::Server(id) if !map.servers.contains_key(id)));
        self.clockless.retain(|id| map.servers.contains_key(id));
        for &id in map.servers.keys() {
            // The link then needs no heartbeat of its own.
            let fence = [pool.fence_read()];
            let _ = read_clock(pool, id, now) && pool.send(id, &fence, Purpose::Heartbeat);
        }
    }
}

/// Its result comes before those of later verbs.
#[must_use]
pub fn read_clock(pool: &mut Pool<Purpose>, server: ServerId, now: Moment) -> bool {
    pool.send(server, &[Verb::Read { offset: region::CLOCK, length: 8 }], Purpose::Clock(now))
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert!(missed.was_frozen_lately(at(1900)) && !missed.was_frozen_lately(at(2000)));
    }

    #[test]
    fn peers_put_the_clock_forward_only_to_what_they_assume_and_hide_nothing_from_witnesses() {
        let mut missed = MissedTime::default();
        missed.heard(FIRST, at(100), [at(100), at(100)]);
        missed.assumed(at(110), at(110));
        assert!(missed.total().is_zero() && !missed.was_frozen_lately(at(110)));
        [920, 900, 920].into_iter().for_each(|least| missed.assumed(at(least), at(120)));
        assert_eq!(missed.total(), Duration::from_millis(800));
        assert!(missed.was_frozen_lately(at(120)));
        let stop = missed.heard(FIRST, at(1130), [at(130), at(130)]).unwrap();
        assert_eq!(stop.frozen, Duration::from_secs(1));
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
        let stop = missed.heard(FIRST, at(17_370), [at(15_170), at(15_170)]).unwrap();
        assert_eq!(stop.frozen, Duration::from_secs(1));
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
