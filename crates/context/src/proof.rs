//! Holds back each request to a steward, until something that it sent after the request came shows
//! that it had not been evicted by then, and [what time it is](hotshard_channel::missed_time).
//!
//! A lease cannot show that, since the node's clock may have stood still. Either of two things can:
//!
//! - Its fence word on both replicas of an open segment, which is also what commits a write. A recovery
//!   raises at least one of them before the shards go to others.
//! - Grants from a majority of the coordinators. They are asked only when the pool is late.
//!
//! The coordinators may have been frozen with this node. So with grants a request also waits for any one
//! memory server's clock, unless every write that it could miss is [overdue](hotshard_channel::clocks::cutoff) as it is.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hotshard_channel::missed_time::read_clock;
use hotshard_channel::pool::Pool;
use hotshard_format::Fingerprint;
use hotshard_format::ids::ServerId;
use hotshard_format::peer::Cursor;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::table::Cell;
use hotshard_format::time::{LEASE, Moment, less_drift};
use hotshard_map::Map;
use smallvec::SmallVec;

use crate::asker::Asker;
use crate::purpose::Purpose;
use crate::tokens::{Fetch, Swap};

/// How long the pool may take before the coordinators are asked too: this long, and so many of its shortest round trips.
/// On a slow network they would otherwise be asked in most cycles of every steward.
const PATIENCE: (Duration, u32) = (Duration::from_millis(2), 3);
/// No more of a round trip counts as the network's.
const FARTHEST: Duration = Duration::from_millis(3);
/// The least time between two such appeals.
const BETWEEN_APPEALS: Duration = Duration::from_millis(1);
/// The time between two rounds of asking for the servers' clocks alone.
const BETWEEN_READINGS: Duration = Duration::from_millis(2);
/// A renewal counts only if its moment is later than the request's.
const INSTANT: Duration = Duration::from_micros(1);

pub enum Held {
    Lookup(Asker, Fingerprint),
    Scan(Asker, Cursor, u32),
    Survey(Asker, Range<u32>),
    /// The first in the steward's inbox that has no proof.
    Write,
    /// Buckets that look damaged, and that a successor may have changed.
    Fetch(Box<Fetch>),
    /// A write-back, and the damage that it found where a successor's slot may have been.
    Swap(Box<(Swap, Cell)>),
}

/// Reads of the fence word.
struct Probe {
    number: u64,
    /// It speaks for the requests before this one.
    end: u64,
    unanswered: SmallVec<[ServerId; 2]>,
    patience: Duration,
}

/// Requests are numbered as they come.
#[derive(Default)]
pub struct Proofs {
    /// Each with when it came.
    held: VecDeque<(Moment, Held)>,
    first: u64,
    /// Those before this may go.
    proven: u64,
    /// Those from this one on are all writes, which wait for their steward's next cycle.
    patient: u64,
    /// Since when the held requests want a proof, or else from when they will.
    wanted: Option<Moment>,
    planned: Moment,
    /// How much longer than usual the pool may take over it.
    slack: Duration,
    probe: Option<Probe>,
    probes: u64,
    appealed: Moment,
    /// The first request lacks only a server's clock, and when those were last asked for.
    lacks_time: bool,
    asked_time: Moment,
}

impl Proofs {
    #[inline]
    pub fn hold(&mut self, request: Held, now: Moment) {
        if !matches!(request, Held::Write) {
            self.patient = self.next_number() + 1;
        }
        self.held.push_back((now, request));
    }

    /// When the oldest request came that has no proof yet.
    #[inline]
    pub fn held_since(&self) -> Moment {
        self.held.front().map_or(Moment::NEVER, |&(came, _)| came)
    }

    /// Takes note of when writes are to get their proof, and of how long they gather.
    pub fn plan(&mut self, now: Moment, for_writes: (Moment, Duration)) {
        (self.planned, self.slack) =
            if self.first < self.patient { (now, Duration::ZERO) } else { for_writes };
        self.wanted = (self.planned <= now).then(|| self.wanted.unwrap_or(now));
    }

    /// Whether the time for a proof has come.
    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some()
    }

    /// The number of the next request that is held.
    pub fn next_number(&self) -> u64 {
        self.first + self.held.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Takes the next request that has its proof, given when the node's lease ends. With grants it must
    /// also be timed, given when it came.
    #[inline]
    pub fn next_proven(
        &mut self,
        lease: Moment,
        is_timed: impl FnOnce(Moment, &Held) -> bool,
    ) -> Option<Held> {
        self.lacks_time = false;
        let (came, held) = self.held.front()?;
        if self.first < self.proven || !upheld(Rule::Proof) {
            return self.pop();
        }
        let is_granted = *came + less_drift(LEASE) < lease;
        self.lacks_time = is_granted && !is_timed(*came, held);
        (is_granted && !self.lacks_time).then(|| self.pop())?
    }

    /// Whether the first request lacks only a server's clock.
    pub fn lacks_time(&self) -> bool {
        self.lacks_time && !self.held.is_empty()
    }

    /// Reads the clocks of the prompt servers, since any one will do, if that is due. Says whether it was.
    pub fn ask_time(&mut self, pool: &mut Pool<Purpose>, map: &Map, now: Moment) -> bool {
        if !self.lacks_time() || now < self.asked_time + BETWEEN_READINGS {
            return false;
        }
        self.asked_time = now;
        for &id in map.servers.keys() {
            let _ = pool.is_healthy(id) && read_clock(pool, id, now);
        }
        true
    }

    pub fn pop(&mut self) -> Option<Held> {
        let (_, request) = self.held.pop_front()?;
        self.first += 1;
        if self.held.is_empty() {
            // The next ones then start at the same, warm place.
            self.held.clear();
        }
        Some(request)
    }

    /// Reads the fence word on the `witnesses`, unless a probe is out that can be expected back soon.
    /// Says whether it did.
    pub fn probe(
        &mut self,
        pool: &mut Pool<Purpose>,
        now: Moment,
        witnesses: impl FnOnce(&Pool<Purpose>) -> Option<SmallVec<[ServerId; 2]>>,
    ) -> bool {
        let is_prompt = |probe: &Probe| probe.unanswered.iter().all(|id| pool.is_healthy(*id));
        if self.held.is_empty()
            || self.wanted.is_none()
            || self.probe.as_ref().is_some_and(is_prompt)
        {
            return false;
        }
        let Some(unanswered) = witnesses(pool) else { return false };
        self.probes += 1;
        let (number, end) = (self.probes, self.next_number());
        let read = [pool.fence_read()];
        let sent = (unanswered.iter())
            .all(|&id| read_clock(pool, id, now) && pool.send(id, &read, Purpose::Proof(number)));
        let patience = PATIENCE.0 + pool.waits(now).0.min(FARTHEST) * PATIENCE.1;
        self.probe = sent.then_some(Probe { number, end, unanswered, patience });
        true
    }

    /// Takes in whether a server's fence word lets this life go on. It does not if the link broke.
    pub fn answered(&mut self, server: ServerId, number: u64, passes: bool) {
        let Some(mut probe) = self.probe.take_if(|probe| probe.number == number) else { return };
        probe.unanswered.retain(|id| *id != server);
        match passes {
            true if probe.unanswered.is_empty() => self.proven = probe.end,
            true => self.probe = Some(probe),
            false => {}
        }
    }

    /// When there is something to ask for.
    pub fn due(&self) -> Moment {
        match self.wanted {
            _ if self.lacks_time() => self.asked_time + BETWEEN_READINGS,
            None if !self.held.is_empty() => self.planned,
            _ => self.appeal_due(),
        }
    }

    /// When to ask the coordinators.
    pub fn appeal_due(&self) -> Moment {
        let Some(wanted) = self.wanted.filter(|_| !self.lacks_time && !self.held.is_empty()) else {
            return Moment::NEVER;
        };
        let patience = self.probe.as_ref().map_or(INSTANT, |probe| probe.patience + self.slack);
        (self.held_since().max(wanted) + patience).max(self.appealed + BETWEEN_APPEALS)
    }

    pub fn appealed(&mut self, now: Moment) {
        self.appealed = now;
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    #[test]
    fn the_coordinators_are_not_asked_within_the_pools_usual_round_trip() {
        // Its shortest round trip is 1 ms.
        let (mut pool, mut proofs, now) =
            (Pool::answering(8, 2), Proofs::default(), Moment(1 << 30));
        proofs.hold(Held::Lookup(asker(), Fingerprint(1)), now);
        proofs.plan(now, (now, Duration::ZERO));
        assert!(proofs.probe(&mut pool, now, |_| Some(smallvec![ServerId(0)])));
        assert_eq!(proofs.appeal_due() - now, Duration::from_millis(5));
    }

    fn asker() -> Asker {
        Asker { peer: Default::default(), request: Default::default() }
    }
}
