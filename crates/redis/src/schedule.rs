//! Runs one connection's jobs as early as their keys allow, and hands back results in order.
//!
//! A job waits only for earlier jobs that touch one of its keys, where one of the two is a write,
//! and for room in the window. Keys are compared by hash: a collision only makes a job wait.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hotshard_client::{Answer, Done, Error, Job, Lookups, Outcome, Page, REQUEST_LIMIT, Write};

use crate::merge;

/// The weight of the jobs that may run, or hold their results, at once. It lets one connection fill
/// the thread, at 2M lookups a second, with a round trip of 2 ms.
const WINDOW: usize = 4096;
/// A lookup weighs one and a write two, and each one more for this many bytes of its value.
const WEIGHT_BYTES: usize = 4 << 10;
/// The most keys in a batch of lookups.
const BATCH_KEYS: usize = 128;
/// The most keys looked up at once before any value's size is known. Each may bring 1 MiB.
const FIRST_KEYS: usize = 32;
/// The most jobs that wait for their keys. It bounds a chain that must run one by one in 2 s.
const MAX_BLOCKED: usize = 256;
/// How long a scan goes on to further shards for the keys that it was asked for.
const SCAN_TIME: Duration = Duration::from_millis(50);

/// A job's place in its connection's order.
type Place = u64;

/// The jobs of one connection, from the oldest whose result has not been taken.
#[derive(Default)]
pub struct Schedule {
    steps: VecDeque<Step>,
    first: Place,
    /// The lookups that later ones may still join, and their deadline.
    gathering: Option<(Lookups, Instant)>,
    /// Steps that wait for nothing but the window.
    ready: BinaryHeap<Reverse<Place>>,
    hasher: RandomState,
    /// The latest unfinished write of each key.
    writers: HashMap<u64, Place>,
    /// Every key that the steps look up, in order.
    readers: VecDeque<(u64, Place)>,
    /// The weight of all steps, and of those that have started.
    queued: usize,
    started: usize,
    blocked: usize,
    /// The typical length of the latest values. None is known at first.
    value_bytes: Option<usize>,
}

struct Step {
    /// Here until it is handed over. The writes of a merged group stay, for their amounts.
    job: Option<Job>,
    done: Option<Done>,
    kind: Kind,
    deadline: Instant,
    weight: usize,
    /// What it added to `started`, or zero.
    charged: usize,
    blockers: usize,
    dependents: Vec<Place>,
}

enum Kind {
    Lookups {
        keys: usize,
        unwanted: bool,
    },
    /// `group` lists the merged writes, this one first, while it runs for them all.
    Write {
        hash: u64,
        group: Vec<Place>,
        alone: bool,
    },
    /// `found` gathers the pages so far.
    Scan {
        wanted: u32,
        found: Option<Page>,
    },
    Count,
}

/// Emptied batches, whose memory is used again.
#[derive(Default)]
pub struct Spares(Vec<Lookups>);

impl Spares {
    const MAX: usize = 256;
    const MAX_BYTES: usize = 128 << 10;

    fn keep(&mut self, mut lookups: Lookups, bytes: usize) {
        if self.0.len() < Self::MAX && bytes <= Self::MAX_BYTES {
            lookups.clear();
            self.0.push(lookups);
        }
    }
}

impl Schedule {
    /// Whether it should be given more commands. One command may overfill it.
    pub fn has_room(&self) -> bool {
        self.queued < WINDOW && self.blocked < MAX_BLOCKED
    }

    /// Whether [`Schedule::start`] has something to do.
    pub fn can_start(&self) -> bool {
        self.ready.peek().is_some_and(|&Reverse(place)| {
            place <= self.first || self.started + self.charge(place) <= WINDOW
        })
    }

    /// Adds the lookup of a key of valid length, in one batch with those just before it.
    #[inline]
    pub fn look_up(&mut self, key: &[u8], deadline: Instant, spares: &mut Spares) {
        let batch_keys = (WINDOW / self.key_weight()).clamp(1, BATCH_KEYS);
        let apart = |(batch, due): &(Lookups, _)| batch.len() >= batch_keys || *due != deadline;
        if self.gathering.as_ref().is_some_and(apart) {
            self.close_batch();
        }
        let fresh = || (spares.0.pop().unwrap_or_default(), deadline);
        let (batch, _) = self.gathering.get_or_insert_with(fresh);
        batch.push(key).expect("commands check their keys");
    }

    /// Adds a write.
    pub fn write(&mut self, key: &[u8], write: Write, deadline: Instant) {
        self.close_batch();
        let hash = self.hasher.hash_one(key);
        let writer = self.writers.insert(hash, self.end());
        // Lookups from before that write are covered by waiting for it.
        let later = self.readers.iter().rev().take_while(|(_, place)| Some(*place) > writer);
        let readers = later.filter(|(read, _)| *read == hash).map(|(_, place)| *place);
        let blockers = readers.chain(writer).collect();
        let bytes = if let Write::Put { value, .. } = &write { value.len() } else { 0 };
        let kind = Kind::Write { hash, group: Vec::new(), alone: false };
        let job = Job::Write { key: key.to_vec(), write };
        self.push(job, kind, deadline, 2 + bytes / WEIGHT_BYTES, blockers);
    }

    /// Adds a scan or a count. It touches every key, so it weighs more than the window: it starts
    /// after all earlier jobs, and no command is taken until it ends.
    pub fn scan_or_count(&mut self, job: Job, deadline: Instant) {
        self.close_batch();
        let kind = match job {
            Job::Scan { count, .. } => Kind::Scan { wanted: count, found: None },
            _ => Kind::Count,
        };
        self.push(job, kind, deadline, WINDOW + 1, Vec::new());
    }

    /// Hands every job that may run now to `submit`, with a tag for [`Schedule::complete`].
    pub fn start(&mut self, now: Instant, mut submit: impl FnMut(u32, Job, Duration)) {
        self.close_batch();
        while self.can_start() {
            let Some(Reverse(place)) = self.ready.pop() else { break };
            if place < self.first || self.step(place).done.is_some() {
                continue; // It was merged into an earlier write.
            }
            let charge = self.charge(place);
            let step = self.step(place);
            let within = step.deadline.saturating_duration_since(now);
            step.charged += charge;
            self.started += charge;
            match (self.take_job(place, within), &self.step(place).kind) {
                (Job::Write { .. }, _) if within.is_zero() => {
                    self.finish(place, Done::Write(Err(Error::TryAgain)));
                }
                (Job::Lookups(lookups), Kind::Lookups { unwanted: true, .. }) => {
                    self.finish(place, Done::Lookups(lookups));
                }
                (job, _) => submit(place as u32, job, within),
            }
        }
    }

    /// Takes in the result of a job.
    pub fn complete(&mut self, tag: u32, done: Done, now: Instant) {
        let place = self.first + u64::from(tag.wrapping_sub(self.first as u32));
        match (done, &mut self.step(place).kind) {
            (Done::Write(result), Kind::Write { group, .. }) if !group.is_empty() => {
                let group = std::mem::take(group);
                self.complete_group(&group, result);
            }
            (Done::Scan(result), _) => self.complete_page(place, result, now),
            (done, _) => self.finish(place, done),
        }
    }

    /// Shows the oldest job's result to `take` and forgets the job, if it has ended.
    pub fn pop(&mut self, spares: &mut Spares, take: impl FnOnce(&Done)) -> bool {
        let Some(step) = self.steps.pop_front_if(|step| step.done.is_some()) else {
            return false;
        };
        self.first += 1;
        self.queued -= step.weight;
        self.started -= step.charged;
        let done = step.done.expect("the step has ended");
        take(&done);
        if let Done::Lookups(lookups) = done {
            self.readers.drain(..lookups.len());
            let bytes = lookups.answers().map(value_length).sum();
            let faded = self.value_bytes.unwrap_or(0) / 2;
            self.value_bytes = Some(faded.max(bytes / lookups.len()));
            spares.keep(lookups, bytes);
        }
        true
    }

    /// Saves the work of the next `keys` lookups, whose command has already failed.
    pub fn abandon(&mut self, mut keys: usize) {
        for step in &mut self.steps {
            match &mut step.kind {
                Kind::Lookups { keys: own, unwanted } if *own <= keys => {
                    keys -= *own;
                    *unwanted = true;
                }
                _ => break,
            }
        }
    }

    fn end(&self) -> Place {
        self.first + self.steps.len() as u64
    }

    fn step(&mut self, place: Place) -> &mut Step {
        &mut self.steps[(place - self.first) as usize]
    }

    fn peek(&self, place: Place) -> &Step {
        &self.steps[(place - self.first) as usize]
    }

    /// What a lookup weighs. Until a value has been seen, a few keys fill the window.
    fn key_weight(&self) -> usize {
        self.value_bytes.map_or(WINDOW / FIRST_KEYS, |bytes| 1 + bytes / WEIGHT_BYTES)
    }

    /// What starting a step would add to the window.
    fn charge(&self, place: Place) -> usize {
        let step = self.peek(place);
        match step.kind {
            _ if step.charged > 0 || step.done.is_some() => 0,
            Kind::Lookups { keys, .. } => keys * self.key_weight(),
            _ => step.weight,
        }
    }

    fn close_batch(&mut self) {
        let Some((lookups, deadline)) = self.gathering.take() else { return };
        let (place, keys) = (self.end(), lookups.len());
        let mut blockers = Vec::new();
        for index in 0..keys {
            let hash = self.hasher.hash_one(lookups.key(index));
            self.readers.push_back((hash, place));
            blockers.extend(self.writers.get(&hash));
        }
        let kind = Kind::Lookups { keys, unwanted: false };
        self.push(Job::Lookups(lookups), kind, deadline, keys * self.key_weight(), blockers);
    }

    fn push(&mut self, job: Job, kind: Kind, deadline: Instant, weight: usize, after: Vec<Place>) {
        let place = self.end();
        let mut blockers = 0;
        for earlier in after {
            let earlier = self.step(earlier);
            if earlier.done.is_none() && earlier.dependents.last() != Some(&place) {
                earlier.dependents.push(place);
                blockers += 1;
            }
        }
        match blockers {
            0 => self.ready.push(Reverse(place)),
            _ => self.blocked += 1,
        }
        self.queued += weight;
        let (job, dependents) = (Some(job), Vec::new());
        self.steps.push_back(Step {
            job,
            done: None,
            kind,
            deadline,
            weight,
            charged: 0,
            blockers,
            dependents,
        });
    }

    /// The job to run for a step: its own, or one for it and the writes in line behind it.
    fn take_job(&mut self, place: Place, within: Duration) -> Job {
        let merged = if within.is_zero() { None } else { self.merged(place) };
        let Some((members, mut write)) = merged else {
            return self.step(place).job.take().expect("a ready step has its job");
        };
        let Some(Job::Write { key, write: last }) = &mut self.step(members[members.len() - 1]).job
        else {
            unreachable!("a group holds writes");
        };
        if let (Write::Put { value, .. }, Write::Put { value: last, .. }) = (&mut write, last) {
            std::mem::swap(value, last);
        }
        let job = Job::Write { key: key.clone(), write };
        if let Kind::Write { group, .. } = &mut self.step(place).kind {
            *group = members;
        }
        job
    }

    /// The writes from `place` on that can run as one, if there are several, and that one write.
    fn merged(&self, place: Place) -> Option<(Vec<Place>, Write)> {
        let (key, first) = self.mergeable(place)?;
        let (mut followers, mut combined) = (Vec::new(), None);
        let mut last = place;
        // A lookup of the key between two writes would be a dependent before the later one.
        while let Some(&next) = self.peek(last).dependents.first()
            && self.peek(next).blockers == 1
            && let Some((_, write)) = self.mergeable(next).filter(|(other, _)| *other == key)
            && let Some(both) = merge::combine(combined.as_ref().unwrap_or(first), write)
        {
            combined = Some(both);
            followers.push(next);
            last = next;
        }
        combined.map(|write| ([place].into_iter().chain(followers).collect(), write))
    }

    fn mergeable(&self, place: Place) -> Option<(&[u8], &Write)> {
        let step = self.peek(place);
        match (&step.job, &step.kind) {
            (Some(Job::Write { key, write }), Kind::Write { alone: false, .. }) => {
                Some((key, write))
            }
            _ => None,
        }
    }

    fn complete_group(&mut self, group: &[Place], result: Result<Outcome, Error>) {
        let writes = group.iter().filter_map(|&place| self.mergeable(place));
        let writes: Vec<_> = writes.map(|(_, write)| write).collect();
        if let Some(results) = merge::split(&writes, result) {
            for (&place, result) in group.iter().zip(results) {
                self.finish(place, Done::Write(result));
            }
            return;
        }
        for &place in group {
            if let Kind::Write { alone, .. } = &mut self.step(place).kind {
                *alone = true;
            }
        }
        self.ready.push(Reverse(group[0]));
    }

    /// A page ends with its shard, so a scan of a sparse store needs many to find its keys.
    fn complete_page(&mut self, place: Place, result: Result<Page, Error>, now: Instant) {
        let step = self.step(place);
        let Kind::Scan { wanted, found } = &mut step.kind else {
            unreachable!("only scans give pages")
        };
        let mut page = match result {
            Ok(page) => page,
            Err(error) => {
                // The next call starts at the page that failed, and reports the error if it lasts.
                let so_far = found.take().ok_or(error);
                return self.finish(place, Done::Scan(so_far));
            }
        };
        let all = found.get_or_insert_default();
        all.cursor = page.cursor;
        page.entries.iter_mut().for_each(|entry| entry.value = Vec::new());
        all.entries.append(&mut page.entries);
        let missing = wanted.saturating_sub(all.entries.len() as u32);
        if all.cursor == 0 || missing == 0 || now + REQUEST_LIMIT > step.deadline + SCAN_TIME {
            let all = std::mem::take(all);
            return self.finish(place, Done::Scan(Ok(all)));
        }
        step.job = Some(Job::Scan { cursor: all.cursor, count: missing });
        self.ready.push(Reverse(place));
    }

    fn finish(&mut self, place: Place, done: Done) {
        self.step(place).done = Some(done);
        if let Kind::Write { hash, .. } = self.peek(place).kind
            && self.writers.get(&hash) == Some(&place)
        {
            self.writers.remove(&hash);
        }
        for dependent in std::mem::take(&mut self.step(place).dependents) {
            let step = self.step(dependent);
            step.blockers -= 1;
            if step.blockers == 0 {
                self.blocked -= 1;
                self.ready.push(Reverse(dependent));
            }
        }
    }
}

fn value_length(answer: Answer<'_>) -> usize {
    if let Answer::Value { value, .. } = answer { value.len() } else { 0 }
}
