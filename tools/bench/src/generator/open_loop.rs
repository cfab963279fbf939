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
use hotshard_wire::prefetch::{claim, prefetch_each, prefetch_span};
use hotshard_wire::ring::Ring;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::tape::{Request, Sort, Tape};
use super::ticks::{Tick, Ticks};
use crate::check::{Event, Floor, Judge, Seen, Ticket, Wrong, Wrongs};
use crate::target::Target;
use crate::traffic::{Arrivals, Heat, Kind, Pick};

/// Keys under way. A request that would pass this is not sent, and counts as late.
const MOST_UNDER_WAY: usize = 1 << 19;
/// Requests started in one turn, so that a backlog does not keep answers waiting. The rest miss the round that it sends.
const MOST_IN_A_TURN: usize = 256;
/// The answers whose cache misses overlap.
const STRIDE: usize = 64;
/// So many values are compared with most of the bytes that all are cut from.
const MANY_VALUES: usize = 32;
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

/// The keys of an auction, each with its floor.
type Asked = Vec<(Pick, Floor)>;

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
    plan: &'a Plan,
    start: Instant,
    boot: u64,
    judge: &'a mut Judge,
    ticks: Ticks,
    flights: Ring<Flight>,
    keys_under_way: usize,
    spare_asked: Vec<Asked>,
    spare_lookups: Vec<Lookups>,
    found: Offered,
}

impl<'a> Run<'a> {
    pub fn offer(self, target: &'a mut impl Target) -> Offered {
        // Without this a sleep overshoots by a further 50 µs. It is only slower if refused.
        let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
        hotshard_link::ask_for_short_slices();
        let Self { plan, start, heats, arrivals, judge, ended } = self;
        let mut state = Loop {
            target,
            plan,
            start,
            boot: 0,
            judge,
            ticks: Ticks::new(ended),
            flights: Ring::default(),
            keys_under_way: 0,
            spare_asked: Vec::new(),
            spare_lookups: Vec::new(),
            found: Offered::default(),
        };
        state.go(&mut Tape::new(plan, heats, arrivals));
        Offered { complaint: state.target.complaint(), ..state.found }
    }
}

impl<T: Target> Loop<'_, T> {
    #[inline]
    fn now(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    fn go(&mut self, tape: &mut Tape<'_>) {
        let end = u64::from(self.plan.measured.end) * Ticks::NANOS;
        let cadence = self.plan.cadence.as_nanos() as u64;
        let mut ended = Vec::new();
        std::thread::sleep(self.start - Instant::now());
        let (mut last_turn, mut now) = (0, self.now());
        self.boot = hotshard_link::clock::boot_nanos() - now;
        while tape.next_at() < end
            || now < end
            || (!self.flights.is_empty() && now < end + DRAIN_NANOS)
        {
            // Answers come first, so that new requests get memory that has just been in use.
            tape.prefetch();
            self.target.collect(&mut ended);
            let collected = self.finish_all(&mut ended);
            let started = self.start_due(tape, now);
            self.target.turn(&mut ended);
            let worked = collected + started + self.finish_all(&mut ended) > 0;
            self.ticks.close_before(now.min(tape.next_at()));
            let left = |until: u64| Duration::from_nanos(until.saturating_sub(self.now()));
            let due = self.next_wake(tape, end).min((now + 1).next_multiple_of(Ticks::NANOS));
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
        for (_, &Flight { at, ref cargo }) in self.flights.iter() {
            let (tick, auction) = (self.ticks.at(at), matches!(cargo, Cargo::Auction(_)));
            tick.counts.unknown_updates += u64::from(!auction);
            tick.end(auction, now - at, true);
        }
        self.ticks.close_before(now);
    }

    /// When the requests that have not started need a turn.
    fn next_wake(&self, tape: &Tape<'_>, end: u64) -> u64 {
        let Plan { cadence, limits, .. } = self.plan;
        let patience = cadence.as_nanos() as u64 as f64 * limits.update_ms / limits.auction_ms;
        match tape.next_at() {
            at if at < end => tape.next_auction(at + patience as u64),
            _ => u64::MAX,
        }
    }

    /// Returns how many requests it started.
    #[inline(never)]
    fn start_due(&mut self, tape: &mut Tape<'_>, now: u64) -> usize {
        let due = tape.take_due(now, MOST_IN_A_TURN, self.judge.ledger());
        let updates =
            due.clone().filter(|(it, _)| it.sort == Sort::Update).map(|(_, it)| it[0].key);
        self.judge.prefetch_puts(updates.filter(|key| key.kind != Kind::Budget).map(|key| key.id));
        due.fold(0, |count, (request, picks)| {
            self.start(now, request, picks);
            count + 1
        })
    }

    #[inline]
    fn start(&mut self, now: u64, Request { at, sort, .. }: Request, picks: &[Pick]) {
        self.ticks.at(at).under_way += 1;
        let (late, plan) = (Duration::from_nanos(now - at), self.plan);
        let has_room = self.keys_under_way < MOST_UNDER_WAY;
        match sort {
            Sort::Auction if has_room => {
                let mut lookups = self.spare_lookups.pop().unwrap_or_default();
                let names = picks.iter().map(|pick| pick.key.name());
                lookups.push_all(names).expect("the workload's batch was checked");
                let mut asked = self.spare_asked.pop().unwrap_or_default();
                asked.clear();
                asked.extend(picks.iter().map(|&pick| (pick, self.judge.floor(pick.key))));
                self.keys_under_way += picks.len();
                // The store must leave time for the answer to be collected.
                let left = plan.deadline.saturating_sub(late + plan.cadence);
                let token = self.flights.add(Flight { at, cargo: Cargo::Auction(asked) });
                self.target.submit(token, Job::Lookups(lookups), left);
            }
            Sort::Update if has_room && late < REQUEST_LIMIT => {
                let (judge, pick) = (&mut *self.judge, picks[0]);
                let (ticket, write) =
                    if pick.deletes { judge.begin_delete(pick.key) } else { judge.begin(pick.key) };
                self.keys_under_way += 1;
                let token =
                    self.flights.add(Flight { at, cargo: Cargo::Update(ticket, pick, now) });
                if let Some(write) = self.target.write(token, &pick.key.name(), write) {
                    judge.recycle(write);
                }
            }
            _ => {
                let tick = self.ticks.at(at);
                tick.counts.unsent += 1;
                tick.end(sort != Sort::Update, now - at, true);
            }
        }
    }

    /// Returns how many requests it finished.
    #[inline(never)]
    fn finish_all(&mut self, ended: &mut Vec<(u64, Done)>) -> usize {
        let Some(now) = ended.first().map(|_| self.now()) else { return 0 };
        let (count, mut left) = (ended.len(), ended.drain(..));
        while left.len() > 0 {
            let part = left.len().min(STRIDE);
            self.prefetch(&left.as_slice()[..part]);
            for behind in (0..part).rev() {
                let (token, done) = left.next().expect("it was counted");
                if matches!(done, Done::Lookups(_)) {
                    batches(&left.as_slice()[..behind]).take(1).for_each(Lookups::prefetch_answers);
                }
                self.finish(token, done, now);
            }
        }
        count
    }

    /// Another core wrote the answers, and all else has left the caches. Each pass asks for what the next needs.
    #[inline]
    fn prefetch(&self, ended: &[(u64, Done)]) {
        ended.iter().for_each(|(token, _)| self.flights.prefetch(*token));
        batches(ended).for_each(Lookups::prefetch_head);
        if batches(ended).map(Lookups::len).sum::<usize>() >= MANY_VALUES {
            self.judge.prefetch_values();
        }
        prefetch_each(batches(ended).map(Lookups::landmarks));
        let ledger = self.judge.ledger();
        let cargoes = || ended.iter().filter_map(|it| self.flights.get(it.0)).map(|it| &it.cargo);
        prefetch_each(cargoes().map(|cargo| match cargo {
            Cargo::Auction(asked) => [asked.as_ptr().cast()],
            Cargo::Update(ticket, ..) => [ledger.address(ticket.key)],
        }));
        cargoes().for_each(|cargo| match cargo {
            Cargo::Auction(asked) => {
                prefetch_span(asked.as_ptr().cast(), size_of_val(&asked[..]).min(1024));
            }
            Cargo::Update(ticket, ..) => claim(ledger.address(ticket.key), 1),
        });
        batches(ended).for_each(Lookups::prefetch_states);
        batches(ended).take(1).for_each(Lookups::prefetch_answers);
    }

    #[inline]
    fn finish(&mut self, token: u64, done: Done, now: u64) {
        let Flight { at, cargo } = self.flights.remove(token).expect("a request ends once");
        match (cargo, done) {
            (Cargo::Auction(asked), Done::Lookups(mut lookups)) => {
                let is_hot = |pick: Pick| u64::from(pick.hot & (pick.key.kind == Kind::Feature));
                let (mut answered, mut hot) = (0, 0);
                let t = lookups.trace;
                if at >= u64::from(self.plan.measured.start) * Ticks::NANOS && t[4] != 0 {
                    let gap = |a: u32, b: u32| (b.wrapping_sub(a) as i32).max(0) as u64;
                    let (began, ended) = ((self.boot + at) as u32, (self.boot + now) as u32);
                    hotshard_wire::trial::auction(now - at, [gap(began, t[0]), gap(t[0], t[1]), gap(t[1], t[2]), gap(t[2], t[3]), gap(t[3], t[4]), gap(t[4], ended), t[5].into(), t[6].into()]);
                }
                for (index, &(pick, floor)) in asked.iter().enumerate() {
                    let verdict = self.judge.read(pick.key, floor, lookups.content(index));
                    answered += usize::from(self.enter(pick, verdict, at, None));
                    hot += is_hot(pick);
                }
                let tick = self.ticks.at(at);
                tick.counts.hot_features += hot;
                tick.counts.hot_features_local +=
                    lookups.copied().map(|index| is_hot(asked[index].0)).sum::<u64>();
                tick.end(true, now - at, answered < asked.len());
                self.ticks.at(now).counts.lookups_answered += answered as u64;
                self.keys_under_way -= asked.len();
                self.spare_asked.push(asked);
                lookups.clear();
                self.spare_lookups.push(lookups);
            }
            (Cargo::Update(ticket, pick, began), Done::Write(end)) => {
                let verdict = self.judge.end(ticket, &end);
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
    #[inline(always)]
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
        if pick.sampled && !self.judge.ledger().is_complete() && events.len() < MOST_EVENTS {
            let acknowledged = acknowledged.map(|nanos| nanos.div_ceil(1000));
            events.push(Event { key: pick.key, seen, began: began / 1000, acknowledged });
        }
        true
    }
}

#[inline]
fn batches(ended: &[(u64, Done)]) -> impl Iterator<Item = &Lookups> {
    ended.iter().filter_map(|(_, done)| if let Done::Lookups(it) = done { Some(it) } else { None })
}

#[cfg(test)]
mod tests;
