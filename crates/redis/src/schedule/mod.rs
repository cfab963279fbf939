//! Runs one connection's jobs as early as their keys allow, and hands back results in order.
//!
//! A job waits only for earlier jobs that touch one of its keys, where one of the two is a write,
//! and for room in the window and in the budget. Keys are compared by hash: a collision only makes a
//! job wait. Reads of one key do not wait for each other, and `reads` puts them in order afterwards.

mod behind;
mod latest;
mod merge;
mod parts;
mod reads;
mod start;

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hotshard_client::{Done, Error, Flow, Job, Large, Lookups, Moment, Page, REQUEST_LIMIT, Write};

use self::behind::Behind;
pub use self::merge::put;
use self::parts::Parts;
use self::reads::Reads;
pub use self::reads::{Due, Found};

/// The weight of the jobs that may run, or hold their results, at once. It lets one connection fill
/// the thread, at 2M lookups a second, with a round trip of 2 ms.
const WINDOW: usize = 4096;
/// A lookup weighs one and a write two, and each one more for this many bytes of its value.
const WEIGHT_BYTES: usize = 4 << 10;
/// The most keys in a batch of lookups, and their greatest weight.
const BATCH_KEYS: usize = 128;
const BATCH_WEIGHT: usize = 256;
/// The most jobs that wait for their keys. It bounds a chain that must run one by one in 2 s.
const MAX_BLOCKED: usize = 256;
/// A client's live writes take no room in the window for their number, up to those of this long and
/// this many. That outlasts the node's queues, so an excess is refused there and does not wait in the socket.
const PACED: (Duration, u32) = (Duration::from_millis(500), 16 << 10);
/// So many of those may wait in line for each key, beside [`MAX_BLOCKED`].
const SHORT_LINE: u32 = 32;
/// How long a scan goes on to further shards for the keys that it was asked for.
const SCAN_TIME: Duration = Duration::from_millis(50);
/// The tag of a round. A step's tag is the low bits of its place.
const ROUND: u32 = 1 << 31;

/// A job's place in its connection's order.
type Place = u64;

/// The jobs of one connection, from the oldest whose result has not been taken.
#[derive(Default)]
pub struct Schedule {
    steps: VecDeque<Step>,
    first: Place,
    /// The lookups that later ones may still join.
    gathering: Option<(Lookups, Due)>,
    /// Steps that wait for nothing but room.
    ready: BinaryHeap<Reverse<Place>>,
    hasher: RandomState,
    /// Those of the last batch.
    hashes: Vec<u64>,
    /// The latest unfinished write of each key, and how many the key has.
    writers: HashMap<u64, (Place, u32)>,
    /// The unfinished commands that have several writes, by their first places.
    parts: HashMap<Place, Parts>,
    reads: Reads,
    behind: Behind,
    /// The weight of all steps, and of those that have started.
    queued: usize,
    started: usize,
    /// The steps that wait for their keys, and those of them that are in short lines.
    blocked: usize,
    in_short_lines: usize,
    /// What the writes that return values hold, or may bring.
    returned_bytes: usize,
    /// The keys and values of the unfinished writes.
    carried: usize,
    /// The typical length of the latest values.
    value_bytes: usize,
    /// The last time at which lookups waited for the client to take earlier replies.
    renewed: Option<Moment>,
    /// It counts a write until its turn to be answered, since that is what fills the window.
    flow: Flow,
}

struct Step {
    /// Here until it is handed over. Merged writes and the parts of a command stay, to run again.
    job: Option<Job>,
    /// The result, of any job but a batch of lookups.
    done: Option<Done>,
    /// Whether its result can no longer change, so that the jobs that depend on it may run.
    is_final: bool,
    work: Work,
    due: Due,
    weight: usize,
    /// What it added to `started` and to `returned_bytes`.
    charged: usize,
    returned_bytes: usize,
    bytes_behind_write: usize,
    carried: usize,
    blockers: usize,
    is_in_short_line: bool,
    /// For how long a write may yield. One that waits for its key may not, or a chain's waits would add up.
    patience: Duration,
    dependents: Vec<Place>,
}

enum Work {
    Lookups {
        keys: usize,
    },
    /// `group` lists the merged writes, this one first, while it runs for them all.
    Write {
        hash: u64,
        group: Vec<Place>,
        alone: bool,
        only_reads: bool,
        /// It may return more than was expected, so it runs with room for the most that it can.
        is_large: bool,
        /// The first place of its command, if that has several writes.
        command: Option<Place>,
        /// Until when it may wait for a steward that has not answered by its deadline.
        in_doubt: Moment,
        /// How many of its key's jobs in a row, up to this one, are [reads in line](merge).
        reads: u8,
    },
    /// `found` gathers the pages so far.
    Scan {
        wanted: u32,
        found: Option<Page>,
    },
    Count,
}

/// The next result, in the order of the commands.
pub enum Taken<'a> {
    /// With its value's length, since the bytes may have been spared, and a large value's index.
    Found(Found<'a>, (usize, Option<&'a Large>)),
    Done(&'a Done),
}

impl Taken<'_> {
    /// The bytes that its reply may have to go through.
    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Found(Ok(Some(content)), _) => content.value.len(),
            Self::Done(Done::Write(Ok(outcome))) => outcome.old.as_ref().map_or(0, Vec::len),
            Self::Done(Done::Scan(Ok(page))) => page.entries.iter().map(|it| it.key.len()).sum(),
            _ => 0,
        }
    }
}

/// Emptied batches, whose memory is used again.
#[derive(Default)]
pub struct Spares(Vec<Lookups>);

impl Spares {
    const MAX: usize = 256;
    const MAX_BYTES: usize = 128 << 10;

    fn take(&mut self) -> Lookups {
        self.0.pop().unwrap_or_default()
    }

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
        self.queued < WINDOW && self.blocked - self.in_short_lines < MAX_BLOCKED
    }

    /// What tells its client's bulk writes from live ones.
    pub fn flow(&mut self) -> &mut Flow {
        &mut self.flow
    }

    /// The bytes of the results that it holds, and that its running jobs may bring.
    pub fn held(&self) -> usize {
        self.reads.bytes() + self.returned_bytes
    }

    /// The bytes that its unfinished writes carry.
    pub fn carried(&self) -> usize {
        self.carried
    }

    /// Whether a command has made it grow past what any pipeline of small ones would.
    pub fn is_oversized(&self) -> bool {
        self.steps.capacity().max(self.reads.capacity()) > 2 * WINDOW
    }

    /// Gives back memory that it does not use.
    pub fn shrink(&mut self) {
        self.steps.shrink_to(2 * self.steps.len());
        self.ready.shrink_to(2 * self.ready.len());
        self.writers.shrink_to(2 * self.writers.len());
        self.parts.shrink_to(2 * self.parts.len());
        self.hashes = Vec::new();
        self.reads.shrink();
    }

    /// The typical length of the values that it has looked up of late.
    pub fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    /// Adds the lookups of a command's keys, of valid length, in one batch with those just before them.
    ///
    /// A batch ends only with its slowest key, and a deadline leaves no time for another after it.
    /// So the keys of a command with a firm one stay together.
    #[inline]
    pub fn look_up<'k>(
        &mut self,
        mut keys: impl ExactSizeIterator<Item = &'k [u8]>,
        (due, shows_values): (Due, bool),
        spares: &mut Spares,
    ) {
        let batch_keys = (BATCH_WEIGHT / self.key_weight()).clamp(1, BATCH_KEYS);
        while keys.len() > 0 {
            let together = if due.firm { keys.len() } else { 1 };
            let apart =
                |(batch, its): &(Lookups, Due)| batch.len() + together > batch_keys || *its != due;
            if self.gathering.as_ref().is_some_and(apart) {
                self.close_batch();
            }
            let (batch, _) = self.gathering.get_or_insert_with(|| (spares.take(), due));
            for key in keys.by_ref().take(together.max(batch_keys - batch.len())) {
                batch.push(key).expect("commands check their keys");
                if !shows_values {
                    batch.spare_last_value();
                }
            }
        }
    }

    /// Adds a write, which takes effect by `deadline` or never. What it waited before it was `taken`
    /// has shortened that, but leaves it the whole time to learn its fate.
    pub fn write(&mut self, key: &[u8], write: Write, taken: Moment, deadline: Moment) {
        self.close_batch();
        let hash = self.hasher.hash_one(key);
        let place = self.end();
        let (latest, line) = self.writers.entry(hash).or_default();
        let writer = (*line > 0).then_some(*latest);
        (*latest, *line) = (place, *line + 1);
        self.behind.write = self.behind.write.or(Some(place));
        let reader = self.reads.before_write(hash);
        let patience = self.flow.begin_write();
        let is_paced = patience.is_zero() && self.flow.is_within(PACED.0, PACED.1);
        let is_in_short_line = is_paced && (2..=SHORT_LINE).contains(line) && reader.is_none();
        let payload = write.payload();
        let weight = if is_paced { 0 } else { 2 } + payload / WEIGHT_BYTES;
        let work = Work::Write {
            hash,
            group: Vec::new(),
            alone: false,
            only_reads: write.only_reads(),
            is_large: false,
            command: None,
            in_doubt: taken + REQUEST_LIMIT,
            reads: 0,
        };
        let job = Job::Write { key: key.to_vec(), write };
        let blockers = reader.into_iter().chain(writer);
        self.push(job, work, Due { at: deadline, firm: true }, weight, blockers);
        self.in_short_lines += usize::from(is_in_short_line);
        self.carried += key.len() + payload;
        let step = self.step(place);
        step.carried = key.len() + payload;
        step.is_in_short_line = is_in_short_line;
        if step.blockers == 0 {
            step.patience = patience;
        }
    }

    /// Adds a scan or a count. It touches every key, so it weighs more than the window: it starts
    /// after all earlier jobs, and no command is taken until it ends.
    pub fn scan_or_count(&mut self, job: Job, deadline: Moment) {
        self.close_batch();
        let work = match job {
            Job::ScanKeys { count, .. } => Work::Scan { wanted: count, found: None },
            _ => Work::Count,
        };
        self.push(job, work, Due { at: deadline, firm: true }, WINDOW + 1, []);
    }

    /// Takes in the result of a job.
    pub fn complete(&mut self, tag: u32, done: Done, now: Moment) {
        let place = self.first + u64::from(tag.wrapping_sub(self.first as u32) % ROUND);
        match done {
            Done::Lookups(lookups) if tag == ROUND => {
                self.reads.round_answered(lookups);
                self.settle();
            }
            Done::Lookups(lookups) => self.complete_batch(place, lookups),
            Done::Write(result) => match &mut self.step(place).work {
                Work::Write { group, .. } if !group.is_empty() => {
                    let group = std::mem::take(group);
                    self.complete_group(&group, result);
                }
                _ if matches!(result, Err(Error::TryAgain)) => self.refused(place, now),
                _ => self.finish(place, Done::Write(result)),
            },
            Done::Scan(result) => self.complete_page(place, result, now),
            Done::Count(_) => self.finish(place, done),
        }
    }

    /// Whether [`Schedule::pop`] has a result.
    pub fn can_pop(&self) -> bool {
        self.steps.front().is_some_and(|step| match step.work {
            Work::Lookups { .. } => self.reads.can_deliver(),
            _ => step.is_final,
        })
    }

    /// Shows the oldest job's results to `take`, until that returns false, and forgets them.
    pub fn pop(&mut self, spares: &mut Spares, mut take: impl FnMut(Taken<'_>) -> bool) {
        match &self.steps[0].done {
            Some(done) => _ = take(Taken::Done(done)),
            None if self.reads.deliver(spares, |found, value| take(Taken::Found(found, value))) => {
            }
            None => return,
        }
        let step = self.steps.pop_front().expect("it was there a moment ago");
        if let Work::Write { .. } = step.work {
            self.flow.end_write();
        }
        self.first += 1;
        self.queued -= step.weight;
        self.started -= step.charged;
        self.returned_bytes -= step.returned_bytes;
    }

    /// Saves the work of the next `keys` lookups, whose command has already failed.
    pub fn abandon(&mut self, keys: usize) {
        if keys > 0 {
            self.reads.abandon(keys);
            self.settle();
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

    fn key_weight(&self) -> usize {
        1 + self.value_bytes / WEIGHT_BYTES
    }

    fn close_batch(&mut self) {
        let Some((lookups, due)) = self.gathering.take() else { return };
        let (place, keys) = (self.end(), lookups.len());
        self.flow.look_up(keys);
        self.hashes.clear();
        self.hashes.extend((0..keys).map(|index| self.hasher.hash_one(lookups.key(index))));
        self.reads.add(place, due, &self.hashes);
        let blockers: Vec<_> =
            self.hashes.iter().filter_map(|it| Some(self.writers.get(it)?.0)).collect();
        let weight = keys * self.key_weight();
        self.push(Job::Lookups(lookups), Work::Lookups { keys }, due, weight, blockers);
    }

    fn push(
        &mut self,
        job: Job,
        work: Work,
        due: Due,
        weight: usize,
        after: impl IntoIterator<Item = Place>,
    ) {
        let place = self.end();
        let mut blockers = 0;
        for earlier in after {
            let earlier = self.step(earlier);
            if !earlier.is_final && earlier.dependents.last() != Some(&place) {
                earlier.dependents.push(place);
                blockers += 1;
            }
        }
        match blockers {
            0 => self.ready.push(Reverse(place)),
            _ => self.blocked += 1,
        }
        self.queued += weight;
        self.steps.push_back(Step {
            job: Some(job),
            done: None,
            is_final: false,
            work,
            due,
            weight,
            charged: 0,
            returned_bytes: 0,
            bytes_behind_write: 0,
            carried: 0,
            blockers,
            is_in_short_line: false,
            patience: Duration::ZERO,
            dependents: Vec::new(),
        });
    }

    fn complete_batch(&mut self, place: Place, lookups: Lookups) {
        let (mean, is_final) = self.reads.answered(place, lookups);
        self.value_bytes = mean.max(self.value_bytes / 2);
        self.count_behind_write(place);
        if is_final {
            self.release(place);
        }
        self.settle();
    }

    fn settle(&mut self) {
        while let Some(place) = self.reads.settle() {
            self.release(place);
        }
    }

    /// A page ends with its shard, so a scan of a sparse store needs many to find its keys.
    fn complete_page(&mut self, place: Place, result: Result<Page, Error>, now: Moment) {
        let step = self.step(place);
        let Work::Scan { wanted, found } = &mut step.work else {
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
        if all.cursor == 0 || missing == 0 || now + REQUEST_LIMIT > step.due.at + SCAN_TIME {
            let all = std::mem::take(all);
            return self.finish(place, Done::Scan(Ok(all)));
        }
        step.job = Some(Job::ScanKeys { cursor: all.cursor, count: missing });
        self.ready.push(Reverse(place));
    }

    fn finish(&mut self, place: Place, mut done: Done) {
        if let Done::Write(Err(error)) = &mut done
            && let Work::Write { only_reads: true, .. } = self.peek(place).work
        {
            *error = error.of_read();
        }
        let (returned, applied) = match &done {
            Done::Write(Ok(outcome)) => (outcome.old.as_ref().map_or(0, Vec::len), outcome.applied),
            _ => (0, false),
        };
        let (step, has_outcome) = (self.step(place), matches!(done, Done::Write(Ok(_))));
        let set_aside = std::mem::replace(&mut step.returned_bytes, returned);
        let shows_value = match &step.job {
            Some(Job::Write { write, .. }) => has_outcome && merge::shows_value(write),
            _ => set_aside > 0,
        };
        (step.job, step.done) = (None, Some(done));
        self.carried -= std::mem::take(&mut step.carried);
        self.returned_bytes = self.returned_bytes - set_aside + returned;
        if shows_value {
            self.value_bytes = returned.max(self.value_bytes / 2);
        }
        if let Work::Write { hash, .. } = self.peek(place).work
            && let Entry::Occupied(mut writers) = self.writers.entry(hash)
        {
            writers.get_mut().1 -= 1;
            if writers.get().1 == 0 {
                writers.remove();
            }
        }
        self.release(place);
        self.part_finished(place, applied);
    }

    /// Marks a step as final, and lets the steps go that waited only for it.
    fn release(&mut self, place: Place) {
        self.step(place).is_final = true;
        self.count_behind_write(place);
        for dependent in std::mem::take(&mut self.step(place).dependents) {
            let step = self.step(dependent);
            step.blockers -= 1;
            if step.blockers == 0 {
                self.in_short_lines -= usize::from(step.is_in_short_line);
                self.blocked -= 1;
                // A write that was merged into this one has its result already.
                if !self.peek(dependent).is_final {
                    self.ready.push(Reverse(dependent));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hotshard_client::{Account, Outcome};

    use super::*;
    use crate::budget::Share;

    /// Gives it increments by 0, 1 and so on, of so many `keys` in turn, and returns how many it took.
    fn fill(schedule: &mut Schedule, keys: usize, most: usize, now: Moment) -> usize {
        let mut count = 0;
        while count < most && schedule.has_room() {
            let key = (count % keys).to_le_bytes();
            schedule.write(&key, Write::Increment(count as i64), now, now + REQUEST_LIMIT);
            count += 1;
        }
        count
    }

    /// Runs its writes to their ends, and returns them as the store got them.
    fn drain(schedule: &mut Schedule, now: Moment) -> Vec<Write> {
        let share = Share { room: usize::MAX, spare: 0, favoured: false, free_behind_writes: 0 };
        let (account, mut spares) = (Account::new(&Arc::default()), Spares::default());
        let mut writes = Vec::new();
        while !schedule.ready.is_empty() {
            let mut jobs = Vec::new();
            let submit = |tag, job, _, _| jobs.push((tag, job));
            schedule.start(now, (share, &account), &mut spares, submit);
            for (tag, job) in jobs {
                let Job::Write { write, .. } = job else { panic!("{job:?}") };
                let mut outcome = Outcome::default();
                write.steps().iter().for_each(|_| outcome.push_step(&Ok(Outcome::default())));
                schedule.complete(tag, Done::Write(Ok(outcome)), now);
                writes.push(write);
            }
            while schedule.can_pop() {
                schedule.pop(&mut spares, |_| true);
            }
        }
        let Schedule { queued, started, blocked, in_short_lines, .. } = *schedule;
        assert_eq!([queued, started, blocked, in_short_lines, schedule.writers.len()], [0; 5]);
        writes
    }

    /// That of a client which has a pace. Its lookups keep it live however fast this test runs.
    fn paced(now: Moment) -> Schedule {
        let (mut schedule, mut has_pace) = (Schedule::default(), false);
        while !has_pace {
            fill(&mut schedule, 50, 50, now);
            has_pace = schedule.flow.is_within(PACED.0 / 10, PACED.1);
            drain(&mut schedule, now);
        }
        schedule.flow.look_up(1 << 29);
        schedule
    }

    #[test]
    fn only_a_client_with_a_pace_gets_more_than_the_window_and_even_that_is_bounded() {
        let now = hotshard_client::moment();
        assert_eq!(fill(&mut Schedule::default(), usize::MAX, usize::MAX, now), WINDOW / 2);
        let more = fill(&mut paced(now), usize::MAX, usize::MAX, now) - WINDOW / 2;
        assert!((1..PACED.1 as usize).contains(&more), "{more}");
    }

    #[test]
    fn a_line_that_is_too_long_for_one_list_runs_in_order() {
        let now = hotshard_client::moment();
        let mut schedule = paced(now);
        let count = fill(&mut schedule, 1, usize::MAX, now);
        assert_eq!(count, SHORT_LINE as usize + MAX_BLOCKED);
        let lists = drain(&mut schedule, now);
        assert_eq!(lists[0].steps().len(), MAX_BLOCKED + 1);
        let steps = lists.iter().flat_map(Write::steps).cloned();
        assert!(steps.eq((0..count as i64).map(Write::Increment)));
    }
}
