//! The measured loop. Requests start when their time comes, whatever became of earlier ones.
//!
//! It never spins. While requests or answers are dense it wakes once in the plan's cadence, and otherwise
//! for each. An update may wait a little longer, for a wake that comes anyway. All waits count as latency.

use std::num::NonZero;
use std::sync::OnceLock;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use hotshard_client::{Done, Error, Job, Lookups};
use hotshard_format::time::REQUEST_LIMIT;
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::Plan;
use super::ticks::{Tick, Ticks};
use crate::check::{Event, Floor, Judge, Seen, Ticket, Wrong, Wrongs};
use crate::target::Target;
use crate::traffic::{Arrivals, Heat, Kind, Pick};

/// Keys under way. A request that would pass this is not sent, and counts as late.
const MOST_UNDER_WAY: usize = 1 << 19;
/// Requests started in one turn, so that a backlog does not keep answers waiting.
const MOST_IN_A_TURN: usize = 64;
const MOST_EVENTS: usize = 1 << 20;
/// How long after the last start a request may still end.
const DRAIN_NANOS: u64 = 3_000_000_000;

/// What the loop found, besides the ticks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Offered {
    pub wrongs: Wrongs,
    /// Sampled requests, if the ledger does not know every generator's writes.
    pub events: Vec<Event>,
    /// The puts of a rewrite that were acknowledged.
    pub rewritten: u64,
    pub complaint: Option<String>,
}

impl Offered {
    pub fn merge(&mut self, other: Self) {
        self.wrongs.merge(&other.wrongs);
        self.events.extend(other.events);
        self.rewritten += other.rewritten;
        self.complaint = self.complaint.take().or(other.complaint);
    }
}

pub struct Run<'a> {
    pub plan: &'a Plan,
    pub start: Instant,
    /// One for the start and one for each shift.
    pub heats: &'a [OnceLock<Heat>],
    pub arrivals: Arrivals,
    pub judge: &'a mut Judge,
    pub ended: Sender<Tick>,
}

/// The keys of an auction, each with its floor once it has started.
#[derive(Default)]
struct Asked {
    picks: Vec<Pick>,
    floors: Vec<Floor>,
}

/// A request that is due and has not started.
enum Drawn {
    Auction(Asked),
    Update(Pick),
    /// An auction that has lost half of its time already. Dropping it costs next to nothing, so a
    /// generator that is behind still gives the store the others in good time.
    Overdue,
}

/// A request under way, with its intended start.
struct Flight {
    at: u64,
    cargo: Cargo,
}

enum Cargo {
    Auction(Asked),
    /// With the time at which it really began.
    Update(Ticket, Pick, u64),
}

/// Times are nanoseconds from the run's start.
struct Loop<'a, T> {
    target: &'a mut T,
    run: Run<'a>,
    ticks: Ticks,
    /// All that are due are drawn before any starts, so that their ledger words load side by side.
    drawn: Vec<(u64, Drawn)>,
    /// When the next request that is not drawn yet is to start.
    next_at: u64,
    shifts_passed: usize,
    flights: Slab<Flight>,
    keys_under_way: usize,
    spare_asked: Vec<Asked>,
    spare_lookups: Vec<Lookups>,
    found: Offered,
}

impl<'a> Run<'a> {
    pub fn offer(mut self, target: &'a mut impl Target) -> Offered {
        // Without this a sleep overshoots by a further 50 µs. It is only slower if refused.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        hotshard_link::ask_for_short_slices();
        let mut state = Loop {
            target,
            ticks: Ticks::new(self.ended.clone()),
            next_at: self.arrivals.next_time(),
            run: self,
            drawn: Vec::new(),
            shifts_passed: 0,
            flights: Slab::new(),
            keys_under_way: 0,
            spare_asked: Vec::new(),
            spare_lookups: Vec::new(),
            found: Offered::default(),
        };
        state.go();
        Offered { complaint: state.target.complaint(), ..state.found }
    }
}

impl<T: Target> Loop<'_, T> {
    #[inline]
    fn now(&self) -> u64 {
        self.run.start.elapsed().as_nanos() as u64
    }

    fn go(&mut self) {
        let end = u64::from(self.run.plan.measured.end) * Ticks::NANOS;
        let cadence = self.run.plan.cadence.as_nanos() as u64;
        let mut ended = Vec::new();
        std::thread::sleep(self.run.start - Instant::now());
        let (mut last_turn, mut now) = (0, self.now());
        while self.next_at < end
            || now < end
            || (!self.flights.is_empty() && now < end + DRAIN_NANOS)
        {
            let started = self.start_due(now, end);
            self.target.turn(&mut ended);
            let worked = started > 0 || !ended.is_empty();
            self.finish_all(&mut ended);
            self.ticks.close_before(now.min(self.next_at));
            let left = |until: u64| Duration::from_nanos(until.saturating_sub(self.now()));
            let due = self.next_wake(end).min((now + 1).next_multiple_of(Ticks::NANOS));
            let is_dense = due < now + cadence || now < last_turn + cadence;
            if !(worked && is_dense) {
                self.target.sleep(left(due));
            } else if started < MOST_IN_A_TURN {
                self.target.nap(left(now + cadence), &mut ended);
            }
            last_turn = now;
            now = self.now();
        }
        self.finish_all(&mut ended);
        now = self.now();
        for Flight { at, cargo } in self.flights.drain() {
            let (tick, auction) = (self.ticks.at(at), matches!(cargo, Cargo::Auction(_)));
            tick.counts.unknown_updates += u64::from(!auction);
            tick.end(auction, now - at, true);
        }
        self.ticks.close_before(now);
    }

    /// When the requests that are not drawn yet need a turn.
    fn next_wake(&self, end: u64) -> u64 {
        let Plan { cadence, limits, .. } = self.run.plan;
        let patience = cadence.as_nanos() as f64 * limits.update_ms / limits.auction_ms;
        match self.run.arrivals.auction_after_update() {
            _ if self.next_at >= end => u64::MAX,
            Some(auction) => auction.min(self.next_at + patience as u64),
            None => self.next_at,
        }
    }

    /// Returns how many requests it started.
    fn start_due(&mut self, now: u64, end: u64) -> usize {
        let mut drawn = std::mem::take(&mut self.drawn);
        while self.next_at <= now.min(end - 1) && drawn.len() < MOST_IN_A_TURN {
            drawn.push((self.next_at, self.draw(now)));
            self.next_at = self.run.arrivals.next_time();
        }
        let count = drawn.len();
        drawn.drain(..).for_each(|(at, request)| self.start(now, at, request));
        self.drawn = drawn;
        count
    }

    #[inline]
    fn draw(&mut self, now: u64) -> Drawn {
        let (tick, shifts) = (self.next_at / Ticks::NANOS, &self.run.plan.shifts);
        while shifts.get(self.shifts_passed).is_some_and(|&shift| u64::from(shift) <= tick) {
            self.shifts_passed += 1;
        }
        let (heat, ledger) = (self.run.heats[self.shifts_passed].wait(), self.run.judge.ledger());
        if let Some(pick) = self.run.arrivals.next_update(heat) {
            ledger.claim(pick.key);
            return Drawn::Update(pick);
        }
        if Duration::from_nanos(now - self.next_at) > self.run.plan.deadline / 2 {
            return Drawn::Overdue;
        }
        let mut asked = self.spare_asked.pop().unwrap_or_default();
        asked.picks.clear();
        self.run.arrivals.next_auction(heat, &mut asked.picks);
        asked.picks.iter().for_each(|pick| ledger.prefetch(pick.key));
        Drawn::Auction(asked)
    }

    #[inline]
    fn start(&mut self, now: u64, at: u64, request: Drawn) {
        self.ticks.at(at).under_way += 1;
        let (late, plan) = (Duration::from_nanos(now - at), self.run.plan);
        let has_room = self.keys_under_way < MOST_UNDER_WAY;
        match request {
            Drawn::Auction(mut asked) if has_room => {
                let mut lookups = self.spare_lookups.pop().unwrap_or_default();
                for pick in &asked.picks {
                    lookups.push(&pick.key.name()).expect("the workload's batch was checked");
                }
                asked.floors.clear();
                asked.floors.extend(asked.picks.iter().map(|pick| self.run.judge.floor(pick.key)));
                self.keys_under_way += asked.picks.len();
                // The store must leave time for the answer to be collected.
                let left = plan.deadline.saturating_sub(late + plan.cadence);
                let token = self.flights.insert(Flight { at, cargo: Cargo::Auction(asked) });
                self.target.submit(token as u64, Job::Lookups(lookups), left);
            }
            Drawn::Update(pick) if has_room && late < REQUEST_LIMIT => {
                let judge = &mut *self.run.judge;
                let (ticket, job) =
                    if pick.deletes { judge.begin_delete(pick.key) } else { judge.begin(pick.key) };
                self.keys_under_way += 1;
                let token =
                    self.flights.insert(Flight { at, cargo: Cargo::Update(ticket, pick, now) });
                self.target.submit(token as u64, job, REQUEST_LIMIT);
            }
            unsent => {
                let tick = self.ticks.at(at);
                tick.counts.unsent += 1;
                tick.end(!matches!(unsent, Drawn::Update(_)), now - at, true);
            }
        }
    }

    fn finish_all(&mut self, ended: &mut Vec<(u64, Done)>) {
        let now = self.now();
        // Another core wrote the answers. Each step asks for what the next one needs.
        for (token, done) in &*ended {
            if let Cargo::Update(ticket, ..) = &self.flights[*token as usize].cargo {
                self.run.judge.ledger().claim(ticket.key);
            } else if let Done::Lookups(lookups) = done {
                lookups.prefetch_states();
            }
        }
        let mut loading = None;
        for (token, done) in ended.drain(..) {
            let loaded = match &done {
                Done::Lookups(lookups) => {
                    lookups.prefetch_answers();
                    loading.replace((token, done))
                }
                _ => Some((token, done)),
            };
            loaded.into_iter().for_each(|end| self.finish(end, now));
        }
        loading.into_iter().for_each(|end| self.finish(end, now));
    }

    #[inline]
    fn finish(&mut self, (token, done): (u64, Done), now: u64) {
        let Flight { at, cargo } = self.flights.remove(token as usize);
        match (cargo, done) {
            (Cargo::Auction(asked), Done::Lookups(mut lookups)) => {
                let mut answered = 0;
                for (index, (&pick, &floor)) in asked.picks.iter().zip(&asked.floors).enumerate() {
                    let verdict = self.run.judge.read(pick.key, floor, lookups.content(index));
                    answered += usize::from(self.enter(pick, verdict, at, None));
                }
                let is_hot = |pick: &&Pick| pick.hot & (pick.key.kind == Kind::Feature);
                let copied = lookups.copied().map(|index| &asked.picks[index]);
                let counts = &mut self.ticks.at(at).counts;
                counts.hot_features += asked.picks.iter().filter(is_hot).count() as u64;
                counts.hot_features_local += copied.filter(is_hot).count() as u64;
                self.ticks.at(at).end(true, now - at, answered < asked.picks.len());
                self.ticks.at(now).counts.lookups_answered += answered as u64;
                self.keys_under_way -= asked.picks.len();
                self.spare_asked.push(asked);
                lookups.clear();
                self.spare_lookups.push(lookups);
            }
            (Cargo::Update(ticket, pick, began), Done::Write(end)) => {
                let verdict = self.run.judge.end(ticket, &end);
                let acknowledged = self.enter(pick, verdict, began, Some(now));
                self.ticks.at(at).end(false, now - at, !acknowledged);
                self.ticks.at(at).counts.unknown_updates += u64::from(end == Err(Error::Unknown));
                self.ticks.at(now).counts.updates_acknowledged += u64::from(acknowledged);
                self.keys_under_way -= 1;
            }
            (_, done) => unreachable!("a request ended as another kind: {done:?}"),
        }
    }

    /// Keeps what the report needs of a verdict. Says whether it was a right answer.
    #[inline]
    fn enter(
        &mut self,
        pick: Pick,
        verdict: Result<Option<Seen>, Wrong>,
        began: u64,
        acknowledged: Option<u64>,
    ) -> bool {
        let Offered { wrongs, events, .. } = &mut self.found;
        let Some(seen) = verdict.inspect_err(|&wrong| wrongs.add(pick.key, wrong)).ok().flatten()
        else {
            return false;
        };
        if pick.sampled && !self.run.judge.ledger().is_complete() && events.len() < MOST_EVENTS {
            let acknowledged = acknowledged.map(|nanos| nanos.div_ceil(1000));
            events.push(Event { key: pick.key, seen, began: began / 1000, acknowledged });
        }
        true
    }
}

#[cfg(test)]
mod tests;
