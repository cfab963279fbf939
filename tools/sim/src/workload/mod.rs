//! The clients: which keys they use, and what they ask and when.

mod audiences;
mod campaigns;
mod large_hashes;
mod writes;

use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::write::{Condition, Expiry, Write};
use hotshard_node::{Job, Lookups};
use rustc_hash::FxHashMap;

use crate::dice::{Dice, MICRO, MILLI, Nanos, SECOND};
use crate::keys;
use crate::ledger::{PATIENT, SENDABLE};
use crate::plan::{Fault, Load, Plan};
use crate::world::{Event, World};

/// The checker's work grows fast with the writes that are in doubt on one key at one time.
const MOST_OPEN_WRITES: u32 = 5;
const MOST_DOUBTFUL_WRITES: u32 = 8;
/// The large hashes are among so many first keys.
pub const LARGE_HASHES: usize = 24;
const WIDE_BATCH: u64 = 60;
const FLOOD_GAP: Nanos = 40 * MICRO;
const BURST_GAP: Nanos = 150 * MICRO;

pub struct Workload {
    pub load: Load,
    keys: Vec<Key>,
    places: FxHashMap<Vec<u8>, usize>,
    /// How many keys follow those of the load, for loaders to write in turn.
    loaded_keys: usize,
    loaded: usize,
    /// The shard of the first key. The first keys are the hot ones.
    pub hot_shard: ShardId,
    /// Makes each value unique.
    written: u64,
    /// Clients begin jobs at this rate, or not at all.
    pub rate: Option<u64>,
    /// The nodes whose clients are bulk jobs.
    pub bulk_nodes: Vec<usize>,
    pub deserted_nodes: Vec<usize>,
    next_job: Nanos,
    flood_until: Nanos,
    burst_until: Nanos,
    /// The share of writes in the present burst.
    burst_write_percent: u64,
}

/// See [`Fault::Rush`](crate::Fault::Rush).
#[derive(Clone, Copy)]
pub struct Rush {
    pub node: usize,
    pub until: Nanos,
    pub gap: Nanos,
    pub batch: u64,
    pub write_percent: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    Text,
    Counter,
    /// Mostly a hash, which atomic lists change too.
    Profile,
    LargeHash,
    /// Mostly a set.
    Audience,
    Bucket,
}

struct Key {
    name: Vec<u8>,
    holds: Use,
    /// How many ids its writes have used.
    ids: u64,
    expiring: bool,
    /// What a read last found, for a conditional put to name.
    seen: Option<Vec<u8>>,
    open_writes: u32,
    /// When each write whose outcome is unknown becomes final.
    doubts: Vec<Nanos>,
}

impl Key {
    fn pending_writes(&self, now: Nanos) -> u32 {
        self.open_writes + self.doubts.iter().filter(|&&until| until >= now).count() as u32
    }
}

impl Workload {
    pub fn new(plan: &Plan) -> Self {
        let acts = plan.scenes.iter().flat_map(|scene| &scene.acts);
        let under_way = acts.map(|act| if let Fault::Load(it) = act.2 { it.under_way } else { 0 });
        Self {
            load: plan.load,
            loaded_keys: under_way.sum::<usize>() * 3 / 2,
            loaded: 0,
            keys: Vec::new(),
            places: FxHashMap::default(),
            hot_shard: ShardId(0),
            written: 0,
            rate: None,
            bulk_nodes: Vec::new(),
            deserted_nodes: Vec::new(),
            next_job: 0,
            flood_until: 0,
            burst_until: 0,
            burst_write_percent: 0,
        }
    }

    pub fn write_began(&mut self, name: &[u8]) {
        self.keys[self.places[name]].open_writes += 1;
    }

    pub fn saw(&mut self, name: &[u8], value: Option<&[u8]>) {
        if let Some(&place) = self.places.get(name) {
            self.keys[place].seen = value.map(Vec::from);
        }
    }

    /// A write whose outcome is unknown comes with the time at which it is final.
    pub fn write_ended(&mut self, name: &[u8], in_doubt_until: Option<Nanos>) {
        let key = &mut self.keys[self.places[name]];
        key.open_writes -= 1;
        key.doubts.extend(in_doubt_until);
    }

    pub fn has(&self, name: &[u8]) -> bool {
        self.places.contains_key(name)
    }

    pub fn names(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.keys.iter().map(|key| &key.name)
    }

    /// The least and the most keys that a count may find, if nothing changed since all were read.
    pub fn count_bounds(&self) -> (u64, u64) {
        let count =
            |test: fn(&Key) -> bool| self.keys.iter().filter(|key| test(key)).count() as u64;
        (
            // A rate limit expires by itself once its bucket is full.
            count(|key| key.seen.is_some() && !key.expiring && key.holds != Use::Bucket),
            count(|key| key.seen.is_some() || key.expiring),
        )
    }

    pub fn write(&self, place: usize, write: Write) -> Job {
        Job::Write { key: self.keys[place].name.clone(), write }
    }

    pub fn plain_put(&mut self, place: usize, dice: &mut Dice) -> Job {
        let value = self.value(place, dice);
        let (condition, expiry) = (Condition::Always, Expiry::Never);
        self.write(place, Write::Put { value, condition, expiry, return_old: false })
    }

    /// A put on the next of the loaders' keys that no write is pending on, if there is one.
    pub fn next_loaded(&mut self, value_bytes: usize, now: Nanos) -> Option<Job> {
        let place = (0..self.loaded_keys).find_map(|_| {
            self.loaded += 1;
            let place = self.load.keys + self.loaded % self.loaded_keys;
            (self.keys[place].pending_writes(now) == 0).then_some(place)
        })?;
        self.written += 1;
        let mut value = format!("v{}", self.written).into_bytes();
        value.resize(value.len().max(value_bytes), b'.');
        let (condition, expiry) = (Condition::Always, Expiry::Never);
        Some(self.write(place, Write::Put { value, condition, expiry, return_old: false }))
    }

    pub fn lookups(&self, places: impl Iterator<Item = usize>) -> Job {
        let mut lookups = Lookups::new();
        for place in places {
            lookups.push(&self.keys[place].name).expect("the keys are few and short");
        }
        Job::Lookups(lookups)
    }

    fn usual_job(&mut self, now: Nanos, dice: &mut Dice) -> Job {
        let shares = if now < self.flood_until {
            (10, 90)
        } else if now < self.burst_until {
            (95, self.burst_write_percent)
        } else {
            (35, self.load.write_percent)
        };
        let batch = if dice.percent(70) { 1 } else { 1 + dice.spread(1, 6) };
        self.random_job(shares, batch, now, dice)
    }

    pub fn random_job(
        &mut self,
        (hot_percent, write_percent): (u64, u64),
        batch: u64,
        now: Nanos,
        dice: &mut Dice,
    ) -> Job {
        let all = if self.load.budgets > 0 { self.load.budgets } else { self.load.keys };
        let hot = self.load.hot_keys;
        let pick = |dice: &mut Dice| {
            let among = if dice.percent(hot_percent) { hot } else { all };
            dice.below(among)
        };
        let place = pick(dice);
        let key = &self.keys[place];
        if dice.percent(write_percent)
            && key.open_writes < MOST_OPEN_WRITES
            && key.pending_writes(now) < MOST_DOUBTFUL_WRITES
        {
            let write = self.random_write(place, now, dice);
            return self.write(place, write);
        }
        self.lookups(std::iter::once(place).chain((1..batch).map(|_| pick(dice))))
    }
}

impl World {
    /// Chooses the keys, which needs the cluster's hash seed.
    pub(crate) fn choose_keys(&mut self) {
        let (load, settings) = (self.workload.load, self.map().settings);
        let names = keys::choose(
            &settings,
            load.keys + self.workload.loaded_keys,
            load.collision,
            &mut self.dice,
        );
        self.workload.hot_shard = keys::shard_of(&settings, &names[0]);
        for (place, mut name) in names.into_iter().enumerate() {
            if load.caps {
                name.resize(load.most_value_bytes as usize, b'.');
            }
            self.workload.places.insert(name.clone(), place);
            let holds = match self.dice.percent(if load.overfull { 4 } else { 45 }) {
                _ if place < load.budgets || load.caps => Use::Counter,
                _ if load.audiences && place % 4 < 3 => [Use::Audience, Use::Bucket][place % 2],
                _ if load.large_hash_bytes > 0 && place < LARGE_HASHES && place % 4 < 3 => {
                    Use::LargeHash
                }
                true => self.dice.pick(&[Use::Counter, Use::Counter, Use::Profile]),
                false if load.campaigns && !load.overfull && place % 2 == 0 => Use::Profile,
                false => Use::Text,
            };
            self.workload.keys.push(Key {
                name,
                holds,
                ids: 0,
                expiring: self.dice.percent(load.expiring_percent),
                seen: None,
                open_writes: 0,
                doubts: Vec::new(),
            });
        }
    }

    pub(crate) fn set_rate(&mut self, rate: Option<u64>) {
        self.workload.rate = rate;
        self.schedule_job(0);
    }

    pub(crate) fn burst(&mut self, span: Nanos) {
        self.workload.burst_until = self.workload.burst_until.max(self.now() + span);
        self.workload.burst_write_percent = self.dice.pick(&[0, 0, 1, 3, 10, 60]);
        self.schedule_job(0);
    }

    pub(crate) fn flood(&mut self, span: Nanos) {
        self.workload.flood_until = self.workload.flood_until.max(self.now() + span);
        self.schedule_job(0);
    }

    fn schedule_job(&mut self, gap: Nanos) {
        self.workload.next_job = self.now() + gap;
        self.queue.after(gap, Event::Job);
    }

    pub(crate) fn next_job(&mut self) {
        let now = self.now();
        let Some(rate) = self.workload.rate.filter(|_| self.workload.next_job == now) else {
            return;
        };
        let mean = if now < self.workload.flood_until {
            FLOOD_GAP
        } else if now < self.workload.burst_until {
            BURST_GAP
        } else {
            SECOND / rate
        };
        let gap = self.dice.between(1, 2 * mean);
        self.schedule_job(gap);

        let n = self.dice.below(self.setup.nodes);
        if self.nodes[n].is_none() || self.workload.deserted_nodes.contains(&n) {
            return;
        }
        if self.workload.load.scan_every.is_some_and(|every| self.dice.below(every) == 0) {
            return match self.dice.percent(10) {
                true => self.call(n, Job::Count, PATIENT, 0),
                false => self.begin_scan(n),
            };
        }
        let job = match self.setup.wide_batches && self.dice.percent(2) {
            true => self.workload.random_job((5, 0), WIDE_BATCH, now, &mut self.dice),
            false => self.workload.usual_job(now, &mut self.dice),
        };
        self.call_as_client(n, job);
    }

    pub(crate) fn rush(&mut self, rush: Rush) {
        let now = self.now();
        if now < rush.until && self.nodes[rush.node].is_some() {
            self.queue.after(self.dice.between(1, 2 * rush.gap), Event::Rush(rush));
            let (shares, batch) = ((5, rush.write_percent), self.dice.between(1, rush.batch));
            let job = self.workload.random_job(shares, batch, now, &mut self.dice);
            self.call_as_client(rush.node, job);
        }
    }

    fn call_as_client(&mut self, n: usize, job: Job) {
        self.note_first_attempt(&job);
        // The library gives a write a least time, but a node must be safe with any deadline.
        let within = match job {
            Job::Write { .. } if self.dice.percent(self.workload.load.hurried_percent) => {
                match self.dice.percent(10) {
                    true => self.dice.between(150 * MILLI, SENDABLE),
                    false => self.dice.between(SENDABLE, SENDABLE + 500 * MILLI),
                }
            }
            Job::Lookups(_) if self.dice.percent(10) => self.dice.spread(100 * MICRO, SECOND),
            _ => PATIENT,
        };
        let stall = if self.dice.percent(1) { self.dice.spread(10 * MICRO, SECOND) } else { 0 };
        let patience = if self.workload.bulk_nodes.contains(&n) { within } else { 0 };
        let job = job.yielding(Duration::from_nanos(patience));
        // As a pipeline does, unless its caller fixes the deadline.
        let waits = job.is_write() && within % 4 > 0;
        self.call_until(n, job, (within, if waits { PATIENT } else { within }), stall);
    }
}
