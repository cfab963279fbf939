//! What each kind of client asks for.
//!
//! Every put has a value of its own, and counters only move one way by one. So each reply pins its
//! operation's place in the order, which makes the check both sharp and quick.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fastrand::Rng;
use hotshard_history::{Action, Condition, Expiry, Guard, Reply};
use serde::Deserialize;

use super::recorder::{Recorder, Request};
use super::repeats::reuse_of;
use super::resp::Fate;
use super::{Group, Site, tangles};

const HOT_KEYS: u64 = 16;
/// A quarter of the hot keys change this often, in nanoseconds.
const SHIFT: u64 = 1_000_000_000;
pub const COUNTERS: u64 = 4;
const COLD_KEYS: u64 = 1000;
const PROFILES: u64 = 64;
const TANGLES: u64 = 6;
const SMALL: usize = 40;
/// Short, so that a stalled shard does not stop the reads of the other hot keys.
const HOT_DEADLINE: Duration = Duration::from_millis(2);
const AUCTION_DEADLINE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Reads all hot keys, often enough for its node to get copies.
    HotReads,
    HotWrites,
    /// Increments, spends and reads a few write-hot keys, repeats writes with ids, and reuses ids.
    Counters,
    /// Increments one of those counters many times in a pipeline, which must apply in order.
    Pipelines,
    /// Every kind of put and delete, with and without expiry.
    Cold,
    /// Changes and reads hashes, with single commands and atomic lists.
    Profiles,
    /// Puts new keys, so that tables grow.
    Inserts,
    /// Reads ballast keys with a deadline of 10 ms.
    Auctions,
    /// Overwrites ballast keys.
    Overwrites,
    /// Writes and then reads `depth` keys of its own, enough to be in every shard.
    Sweeps,
    /// The runner's own loading, filling and auditing.
    #[serde(skip)]
    Bulk,
    /// Uses fields that expire, budgets in fields, and caps. Only a scenario that names it has it.
    Campaigns,
    /// Like an auction, with all the write-hot keys among its own. Only a scenario that names it has it.
    Bids,
    /// Reads, swaps, deletes and expires a few keys many times in a pipeline. Only a scenario that names it has it.
    Tangles,
    /// Sets fields and their expiry under every condition. Only a scenario that names it has it.
    Guards,
    /// Changes and reads sets, and takes from rate limits. Only a scenario that names it has it.
    Audiences,
}

impl Kind {
    pub const USUAL: [(Self, Group); 10] = [
        (Self::HotReads, Group { count: 1, depth: HOT_KEYS as usize, pause_ms: 2 }),
        (Self::HotWrites, Group { count: 1, depth: 1, pause_ms: 20 }),
        (Self::Counters, Group { count: 2, depth: 1, pause_ms: 1 }),
        (Self::Pipelines, Group { count: 1, depth: 6, pause_ms: 20 }),
        (Self::Cold, Group { count: 2, depth: 4, pause_ms: 2 }),
        (Self::Profiles, Group { count: 1, depth: 2, pause_ms: 5 }),
        (Self::Inserts, Group { count: 1, depth: 4, pause_ms: 10 }),
        (Self::Auctions, Group { count: 1, depth: 20, pause_ms: 5 }),
        (Self::Overwrites, Group { count: 1, depth: 8, pause_ms: 5 }),
        (Self::Sweeps, Group { count: 1, depth: 128, pause_ms: 50 }),
    ];

    /// Whether its requests have the longest deadline.
    pub fn is_patient(self) -> bool {
        !matches!(self, Self::Auctions | Self::Bids | Self::HotReads)
    }
}

/// One client's source of requests.
pub struct Mix {
    site: Arc<Site>,
    id: u32,
    kind: Kind,
    rng: Rng,
    puts: u64,
    /// A cold key and the value last read from it, for a compare-and-set.
    seen: Option<(String, Vec<u8>)>,
}

impl Mix {
    pub fn new(site: Arc<Site>, id: u32, kind: Kind) -> Self {
        let rng = Rng::with_seed(site.seed << 32 | u64::from(id));
        Self { site, id, kind, rng, puts: 0, seen: None }
    }

    /// Sends one batch.
    pub fn play(&mut self, recorder: &mut Recorder, depth: usize, stop: &AtomicBool) {
        let mut requests: Vec<_> = (0..depth as u64).map(|place| self.request(place)).collect();
        if self.kind == Kind::Tangles {
            return tangles::play(recorder, &requests, &mut self.rng);
        }
        requests.sort_by(|a, b| a.0.cmp(&b.0));
        requests.dedup_by(|a, b| a.0 == b.0 && self.kind != Kind::Pipelines);
        match self.kind {
            Kind::HotReads => recorder.get_many(&requests, HOT_DEADLINE),
            Kind::Auctions | Kind::Bids => recorder.get_many(&requests, AUCTION_DEADLINE),
            Kind::Pipelines => pipeline(recorder, &requests),
            Kind::Sweeps => self.sweep(recorder, requests, stop),
            _ => {
                for ((reply, fate), request) in recorder.send(&requests).into_iter().zip(requests) {
                    // Only an id that is surely taken is reused, so that counters still move one way.
                    if fate == Fate::Served
                        && let Some(reuse) = reuse_of(&request)
                    {
                        recorder.send(&[reuse]);
                    }
                    if let Reply::Value(Some(value)) = reply {
                        self.seen = Some((request.0, value));
                    } else if fate != Fate::Served || self.rng.u8(..4) == 0 {
                        self.site.repeats.add(request);
                    }
                }
            }
        }
    }

    fn sweep(&mut self, recorder: &mut Recorder, writes: Vec<Request>, stop: &AtomicBool) {
        let (call, stopped) = (self.site.now(), || stop.load(Ordering::Relaxed));
        let reads = writes.iter().map(|(key, _)| (key.clone(), Action::Get)).collect();
        recorder.insist(writes, |(_, action)| *action = self.swap(SMALL), stopped);
        recorder.insist(reads, |_| (), stopped);
        recorder.swept(call);
    }

    /// Reads of the keys that other clients change most.
    pub fn busiest_keys(&self) -> Vec<Request> {
        let hot = (0..HOT_KEYS).map(|place| self.hot_key(place));
        let counters = (0..COUNTERS).flat_map(|n| [self.key("counter", n), self.key("budget", n)]);
        let cold = (0..100).map(|n| self.key("cold", n));
        hot.chain(counters).chain(cold).map(|key| (key, Action::Get)).collect()
    }

    pub fn request(&mut self, place: u64) -> Request {
        let draw = self.rng.u64(..);
        let ballast = |mix: &Self| mix.key("ballast", draw % mix.site.workload.ballast_keys.max(1));
        match self.kind {
            Kind::HotReads => (self.hot_key(place % HOT_KEYS), Action::Get),
            Kind::HotWrites => (self.hot_key(draw % HOT_KEYS), Action::put(self.value(SMALL))),
            Kind::Counters => self.count(draw % COUNTERS),
            Kind::Profiles if self.rng.u8(..3) == 0 => {
                let steps = (0..self.rng.u8(2..5)).map(|_| self.profile_step()).collect();
                (self.key("profile", draw % PROFILES), Action::Atomic(steps))
            }
            Kind::Profiles => (self.key("profile", draw % PROFILES), self.profile_step()),
            Kind::Campaigns => self.campaign(draw % COUNTERS),
            Kind::Guards => (self.key("profile", 2 * PROFILES + draw % PROFILES), self.guarded()),
            Kind::Audiences => self.audience(draw % PROFILES),
            Kind::Pipelines => (self.key("counter", 0), Action::Increment(1)),
            Kind::Tangles => self.tangle(draw % TANGLES),
            Kind::Cold => self.cold(draw % COLD_KEYS),
            Kind::Inserts | Kind::Bulk => {
                (self.key(&format!("new{}", self.id), self.puts), self.swap(SMALL))
            }
            Kind::Bids if place < 2 * COUNTERS => {
                (self.key(["budget", "counter"][place as usize % 2], place / 2), Action::Get)
            }
            Kind::Auctions | Kind::Bids => (ballast(self), Action::Get),
            Kind::Overwrites => {
                (ballast(self), Action::put(self.value(self.site.workload.ballast_bytes)))
            }
            Kind::Sweeps => (self.key(&format!("sweep{}", self.id), place), self.swap(SMALL)),
        }
    }

    fn count(&mut self, number: u64) -> Request {
        let (repeats, now) = (&self.site.repeats, self.site.now());
        let (counter, budget) = (self.key("counter", number), self.key("budget", number));
        match self.rng.u8(..7) {
            0 => (counter, Action::Get),
            1 if let Some(request) = repeats.take(&mut self.rng, now) => request,
            1..3 => (budget, Action::Get),
            3 => (counter, Action::Increment(1)),
            4 => (counter, repeats.once(Action::Increment(1), now)),
            _ => (budget, repeats.once(Action::Spend(1), now)),
        }
    }

    fn campaign(&mut self, number: u64) -> Request {
        let (repeats, now) = (&self.site.repeats, self.site.now());
        let expiry = Expiry::After(self.rng.u64(1..200) * 1_000_000);
        let segment = Vec::from(format!("segment{}", self.rng.u8(..3)));
        let action = match self.rng.u8(..19) {
            0 if let Some(request) = repeats.take(&mut self.rng, now) => return request,
            1 => {
                let cap = repeats.once(Action::IncrementUpTo { by: 1, most: 5 }, now);
                return (self.key("cap", now / SHIFT * COUNTERS + number), cap);
            }
            2 => {
                let budgets = [("total", now), ("today", 9)];
                let fields = budgets.map(|(name, sum)| (name.into(), sum.to_string().into()));
                Action::PutFields(fields.into(), Expiry::Never)
            }
            3 => Action::PutFields(vec![(segment, self.value(SMALL))], expiry),
            4 => Action::ExpireFields { names: vec![segment], expiry, return_old: false },
            5..10 => repeats
                .once(Action::SpendFields(vec![("total".into(), 1), ("today".into(), 1)]), now),
            16 => Action::IncrementFloat { field: Some("score".into()), by: "0.25".into() },
            17.. => Action::GetExpiry(Some(segment)),
            _ => Action::GetFields,
        };
        (self.key("profile", PROFILES + number), action)
    }

    fn audience(&mut self, number: u64) -> Request {
        let members = Vec::from_iter(
            (0..self.rng.u8(1..3)).map(|_| format!("segment{}", self.rng.u8(..6)).into()),
        );
        let action = match self.rng.u8(..16) {
            // Each second has new buckets. Half of them gain nothing in a run, so their tokens are counted exactly.
            ..6 => {
                let cost = [1, 3600][number as usize % 2] * SHIFT;
                let key = self.key("pace", self.site.now() / SHIFT * COUNTERS + number % COUNTERS);
                return (key, Action::Throttle { cost, most: 20 * cost });
            }
            6..9 => Action::AddMembers(members),
            9..12 => Action::RemoveMembers(members),
            12 => Action::Atomic(vec![Action::GetMembers, Action::AddMembers(members)]),
            _ => Action::GetMembers,
        };
        (self.key("audience", number), action)
    }

    fn guarded(&mut self) -> Action {
        const GUARDS: [Guard; 4] =
            [Guard::HasNone, Guard::HasOne, Guard::NewIsLater, Guard::NewIsSooner];
        let expiry = Expiry::After(self.rng.u64(1..900) * 1_000_000);
        let (name, value) = (Vec::from(["cars", "pets"][self.rng.usize(..2)]), self.value(SMALL));
        let [exists, fields_exist] = [(); 2].map(|()| self.rng.bool().then(|| self.rng.bool()));
        match self.rng.u8(..8) {
            nth @ ..3 => {
                let expiry = if nth == 0 { Expiry::Never } else { expiry };
                Action::PutFieldsIf { fields: vec![(name, value)], expiry, exists, fields_exist }
            }
            3..6 => Action::ExpireFieldIf { name, expiry, guard: GUARDS[self.rng.usize(..4)] },
            6 => Action::GetExpiry(Some(name)),
            _ => Action::GetFields,
        }
    }

    fn tangle(&mut self, number: u64) -> Request {
        let action = match (self.rng.u8(..100), number % 3) {
            (0, 1..) => Action::Delete { return_old: true },
            (1, 2) => Action::Expire(Expiry::After(self.rng.u64(1..5) * 1_000_000)),
            (2, _) => self.swap(200 * SMALL),
            (..12, _) => self.swap(SMALL),
            _ => Action::Get,
        };
        (self.key("tangle", self.site.now() / SHIFT * TANGLES + number), action)
    }

    fn profile_step(&mut self) -> Action {
        let name = Vec::from(["age", "city"][self.rng.usize(..2)]);
        match self.rng.u8(..16) {
            0 => Action::Delete { return_old: false },
            1..3 => Action::DeleteField(name),
            3..7 => Action::IncrementField("clicks".into(), 1),
            7..11 => {
                let fields = vec![(name, self.value(SMALL))];
                Action::SetFields { fields, replace: self.rng.bool() }
            }
            _ => Action::GetFields,
        }
    }

    /// The read that shows all that a key holds.
    pub fn read_of(key: &str) -> Action {
        match key {
            _ if key.contains(":profile:") => Action::GetFields,
            _ if key.contains(":audience:") => Action::GetMembers,
            _ => Action::Get,
        }
    }

    fn cold(&mut self, number: u64) -> Request {
        let (key, return_old) = (self.key("cold", number), self.rng.bool());
        // Most keys never expire, so that one of those that vanishes has no excuse.
        let brief =
            number.is_multiple_of(8).then(|| Expiry::After(self.rng.u64(1..900) * 1_000_000));
        let (key, condition) = match (self.rng.u8(..10), brief) {
            (0, Some(expiry)) => return (key, Action::Expire(expiry)),
            (..4, _) => return (key, Action::Get),
            (4, _) => return (key, Action::Delete { return_old }),
            (5, _) => (key, Condition::Absent),
            (6, _) => (key, Condition::Present),
            (7, None) if let Some((key, old)) = self.seen.take() => (key, Condition::Equals(old)),
            _ => (key, Condition::Always),
        };
        let size = SMALL << self.rng.u8(..6);
        let expiry = brief.unwrap_or(Expiry::Keep);
        (key, Action::Put { value: self.value(size), condition, expiry, return_old })
    }

    fn hot_key(&self, place: u64) -> String {
        self.key("hot", (self.site.now() / SHIFT * HOT_KEYS / 4 + place) % (16 * HOT_KEYS))
    }

    pub fn key(&self, family: &str, number: u64) -> String {
        format!("{}{family}:{number}", self.site.prefix)
    }

    /// The label of a new value of this size.
    pub fn value(&mut self, bytes: usize) -> Vec<u8> {
        self.puts += 1;
        format!("{}.{}/{bytes}", self.id, self.puts).into()
    }

    /// A put that returns the old value, so that it also checks the put before it.
    fn swap(&mut self, bytes: usize) -> Action {
        let (condition, expiry) = (Condition::Always, Expiry::Never);
        Action::Put { value: self.value(bytes), condition, expiry, return_old: true }
    }
}

fn pipeline(recorder: &mut Recorder, increments: &[Request]) {
    let replies = recorder.send(increments);
    let sums = replies.iter().filter_map(|(reply, _)| match reply {
        Reply::Number(sum) => Some(sum),
        _ => None,
    });
    if !sums.is_sorted() {
        recorder.complain(format_args!("applied a pipeline out of order: {replies:?}"));
    }
}
