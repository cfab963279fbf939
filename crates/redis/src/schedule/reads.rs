//! A connection's lookups, from their batches to answers that are fit to send.
//!
//! Batches run side by side, and so do the keys of one batch. That leaves two kinds of read unsettled:
//!
//! - One that *repeats* a read of its key which was still under way. Either may have run first. That
//!   does not matter if they agree, or if their versions show that the later answer is the newer.
//!   Within one batch, both just get the first answer. So they do if that is the newer: it was then
//!   found after the other, and so while both were under way.
//! - One whose value was *put off*, because it was past its batch's allowance of bytes.
//!
//! Reads are settled in their order. The first that cannot be starts a *round*: one more batch, for
//! it and for all like it that have ended behind it. A round begins after every earlier read of its
//! keys has ended, and before any later write to them, so its answers are in order.

use std::collections::VecDeque;

use foldhash::HashMap;
use hotshard_client::{Content, Error, Large, Lookups, Moment, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::latest::{Latest, Number};
use super::{Place, Spares};
use crate::limits::LEAST_SHARE;

/// The most bytes of values in a round. It is several of the largest, so that they overlap.
const ROUND_BYTES: usize = 4 << 20;
/// A value of up to this length may be copied to a later read without asking the budget.
const SHORT: usize = 1 << 10;

/// What a key holds, if anything.
pub type Found<'a> = Result<Option<Content<'a>>, Error>;

/// When a lookup must end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Due {
    pub at: Moment,
    /// Whether the client chose that time, so that nothing moves it.
    pub firm: bool,
}

#[derive(Default)]
pub struct Reads {
    reads: VecDeque<Read>,
    /// The oldest read that has not been delivered, and the oldest that is not settled.
    first: Number,
    settled: Number,
    /// The reads before this one belong to a command that has failed.
    wanted_from: Number,
    batches: VecDeque<Batch>,
    /// How many of `batches` are settled.
    settled_batches: usize,
    latest: Latest,
    rounds: VecDeque<Round>,
    first_round: Number,
    running: Option<Running>,
    /// What the batches and rounds hold, or may bring.
    bytes: usize,
    round_bytes: usize,
}

struct Read {
    place: Place,
    repeats: bool,
    /// Whether a write to its key follows it, so that no later read overlaps it.
    precedes_write: bool,
    /// How far on the read that repeats this one is, or zero.
    next: u32,
    /// The last answer that its key was given, if it repeats a read.
    earlier: Option<Shown>,
    /// What its value needs if that was put off, or zero.
    put_off: u32,
    source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Batch,
    /// A round failed for it, so it has the batch's answer if that is in order, or else this error.
    BatchOr(Error),
    Round(Number, u32),
    Failed(Error),
}

struct Batch {
    place: Place,
    first: Number,
    end: Number,
    due: Due,
    repeats: bool,
    /// Here once it has ended.
    lookups: Option<Lookups>,
    bytes: usize,
}

struct Round {
    lookups: Lookups,
    /// The read after the last that it answers.
    end: Number,
    bytes: usize,
}

/// The round that is under way: its reads with the places of their keys, and its allowance.
struct Running {
    reads: Vec<(Number, u32)>,
    bytes: usize,
}

/// The read that waits for a round.
pub struct Stuck {
    pub place: Place,
    pub due: Due,
    pub bytes: usize,
    /// Whether every read before it has been delivered.
    pub is_first: bool,
}

impl Reads {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn batch_bytes(&self, place: Place) -> usize {
        self.batches[self.batch_at(place)].bytes
    }

    /// What the rounds hold or may bring, if the newest has a read that comes after `place`.
    pub fn rounds_past(&self, place: Place) -> usize {
        let running = self.running.as_ref();
        let last = running.and_then(|it| Some(it.reads.last()?.0));
        let last = last.or_else(|| self.rounds.back()?.end.checked_sub(1));
        let read = last.and_then(|last| self.reads.get(last.checked_sub(self.first)?));
        match read.is_some_and(|read| read.place > place) {
            true => self.round_bytes + running.map_or(0, |it| it.bytes),
            false => 0,
        }
    }

    pub fn capacity(&self) -> usize {
        self.reads.capacity()
    }

    /// Gives back memory that it does not use.
    pub fn shrink(&mut self) {
        self.reads.shrink_to(2 * self.reads.len());
        self.batches.shrink_to(2 * self.batches.len());
        self.rounds.shrink_to(2 * self.rounds.len());
        self.latest.shrink(self.settled);
    }

    /// Adds a batch, by the hashes of its keys.
    #[inline]
    pub fn add(&mut self, place: Place, due: Due, hashes: &[u64]) {
        self.latest.load(hashes);
        let (first, mut any) = (self.end(), false);
        for &hash in hashes {
            let number = self.end();
            let earlier = self.open_read(hash);
            self.latest.push(hash, self.settled);
            if let Some(earlier) = earlier {
                self.reads[earlier - self.first].next = (number - earlier) as u32;
            }
            any |= earlier.is_some();
            self.reads.push_back(Read {
                place,
                repeats: earlier.is_some(),
                precedes_write: false,
                next: 0,
                earlier: None,
                put_off: 0,
                source: Source::Batch,
            });
        }
        let (end, lookups) = (self.end(), None);
        self.batches.push_back(Batch { place, first, end, due, repeats: any, lookups, bytes: 0 });
    }

    /// The batch that a new write to this key must wait for. Once that one is final, so is every
    /// earlier read of the key.
    pub fn before_write(&mut self, hash: u64) -> Option<Place> {
        let at = self.open_read(hash)? - self.first;
        self.reads[at].precedes_write = true;
        Some(self.reads[at].place)
    }

    /// Sets aside the allowance of a batch that starts. Returns false if nobody wants its answers.
    pub fn start(&mut self, place: Place, allowance: usize) -> bool {
        let at = self.batch_at(place);
        self.batches[at].bytes = allowance;
        self.bytes += allowance;
        self.batches[at].end > self.wanted_from
    }

    /// Takes in a batch that has ended. Returns the mean length of its values, and whether its
    /// answers are final already.
    pub fn answered(&mut self, place: Place, mut lookups: Lookups) -> (usize, bool) {
        let at = self.batch_at(place);
        let batch = &mut self.batches[at];
        let (mut held, mut put_off, mut spare) = (0, 0, LEAST_SHARE);
        // The budget counts what it holds from here on, borrowed or not.
        lookups.allow(0);
        let reads = self.reads.range_mut(batch.first - self.first..batch.end - self.first);
        for (index, read) in reads.enumerate() {
            if read.next > 0 && index + (read.next as usize) < lookups.len() {
                lookups.repeat(index, index + read.next as usize, &mut spare);
            }
            lookups.prefetch_value(index);
            held += length(lookups.content(index));
            if let Some(bytes) = lookups.put_off(index) {
                read.put_off = bytes as u32;
                put_off += bytes;
            }
        }
        self.bytes = self.bytes - std::mem::replace(&mut batch.bytes, held) + held;
        let mean = (held + put_off) / lookups.len();
        batch.lookups = Some(lookups);
        (mean, !batch.repeats && put_off == 0)
    }

    /// Settles reads as far as the end of the next batch, and returns its place if it got there.
    pub fn settle(&mut self) -> Option<Place> {
        let batch = self.batches.get(self.settled_batches).filter(|_| self.running.is_none())?;
        let (place, end) = batch.lookups.as_ref().map(|_| (batch.place, batch.end))?;
        loop {
            let unsettled = self.reads.range(self.settled - self.first..end - self.first);
            let is_plain = |read: &&Read| !read.repeats && read.next == 0 && read.put_off == 0;
            self.settled += unsettled.take_while(is_plain).count();
            if self.settled == end {
                break;
            }
            let at = self.settled - self.first;
            let Read { next, earlier, put_off, source, .. } = self.reads[at];
            let mut shown = None;
            if next > 0 || earlier.is_some() {
                let answer = self.answer(self.settled_batches, self.settled);
                shown = answer.ok().and_then(|answer| Shown::of(self.settled, answer, earlier));
            }
            let in_order =
                earlier.zip(shown.as_mut()).is_none_or(|(earlier, now)| now.follow(earlier));
            if !in_order && earlier.zip(shown).and_then(|both| self.catch_up(both)).is_some() {
                shown = earlier.map(|earlier| Shown { read: self.settled, ..earlier });
            } else if put_off > 0 || !in_order {
                let error = match source {
                    Source::Batch if self.settled >= self.wanted_from => return None,
                    Source::Batch => Some(Error::TryAgain),
                    Source::BatchOr(error) => Some(error),
                    Source::Round(..) | Source::Failed(_) => None,
                };
                if let Some(error) = error {
                    (self.reads[at].source, shown) = (Source::Failed(error), None);
                }
            }
            if next > 0 {
                self.reads[at + next as usize].earlier = shown.or(earlier);
            }
            self.settled += 1;
        }
        self.settled_batches += 1;
        Some(place)
    }

    /// Gives the next read to settle the earlier one's answer, if that is newer than its own, short and still here.
    #[cold]
    fn catch_up(&mut self, (earlier, own): (Shown, Shown)) -> Option<()> {
        own.version.later(earlier.version).filter(|later| *later != own.version)?;
        let place = self.reads[earlier.read.checked_sub(self.first)?].place;
        let (from, index) = self.answer(self.batch_at(place), earlier.read).ok()?;
        let (found, bytes) = (from.content(index), from.value_length(index));
        let key =
            self.answer(self.settled_batches, self.settled).map(|(own, at)| own.key(at)).ok()?;
        (bytes <= SHORT && bytes == length(found) && key == from.key(index)).then_some(())?;
        let mut lookups = Lookups::new();
        lookups.push(key).ok()?;
        lookups.set_content(0, found);
        let round = self.first_round + self.rounds.len();
        self.reads[self.settled - self.first].source = Source::Round(round, 0);
        let end = self.rounds.back().map_or(0, |last| last.end).max(self.settled + 1);
        self.keep(Round { lookups, end, bytes });
        Some(())
    }

    fn keep(&mut self, round: Round) {
        self.bytes += round.bytes;
        self.round_bytes += round.bytes;
        self.rounds.push_back(round);
    }

    /// The read that [`Reads::settle`] stopped at, if a round may start for it.
    pub fn stuck(&self) -> Option<Stuck> {
        let batch = self.batches.get(self.settled_batches).filter(|_| self.running.is_none())?;
        batch.lookups.as_ref()?;
        let is_first = self.settled == self.first;
        let bytes = self.needs(self.settled_batches, self.settled)?;
        let stuck = Stuck { place: batch.place, due: batch.due, bytes, is_first };
        (is_first || self.round_bytes < ROUND_BYTES).then_some(stuck)
    }

    /// Whether the next read to settle waits for room for its value.
    pub fn is_put_off(&self) -> bool {
        self.reads.get(self.settled - self.first).is_some_and(|read| read.put_off > 0)
    }

    /// Starts a round for the stuck read, and for as many more as fit in the `room` for their places.
    pub fn start_round(&mut self, room: impl Fn(Place) -> usize, mut lookups: Lookups) -> Lookups {
        let mut running = Running { reads: Vec::new(), bytes: 0 };
        let mut chosen = HashMap::<&[u8], u32>::default();
        let ended = self.batches.iter().enumerate().skip(self.settled_batches);
        let ended = ended.map_while(|(at, batch)| Some((at, batch, batch.lookups.as_ref()?)));
        let reads = ended.flat_map(|(at, batch, keys)| {
            let numbers = batch.first.max(self.settled)..batch.end;
            numbers.map(move |number| (at, number, keys.key(number - batch.first)))
        });
        for (at, number, key) in reads {
            // A key is looked up once, but counts for each of its reads, since each makes a reply.
            let Some(bytes) = self.needs(at, number) else { continue };
            let room = room(self.batches[at].place).min(ROUND_BYTES);
            if running.bytes + bytes > room && !running.reads.is_empty() {
                break;
            }
            let index = *chosen.entry(key).or_insert(lookups.len() as u32);
            if index as usize == lookups.len() && lookups.push(key).is_err() {
                break;
            }
            running.reads.push((number, index));
            running.bytes += bytes;
        }
        lookups.allow(running.bytes);
        lookups.keep_versions();
        self.bytes += running.bytes;
        self.running = Some(running);
        lookups
    }

    /// Takes in the round that has ended.
    pub fn round_answered(&mut self, mut lookups: Lookups) {
        lookups.allow(0);
        let Running { reads, bytes } = self.running.take().expect("a round is under way");
        let round = self.first_round + self.rounds.len();
        // The round had the first batch's time. Later ones may have more, and get their own round.
        let out_of_time = self.batches[self.settled_batches].end;
        let mut held = 0;
        for &(number, index) in &reads {
            let (read, found) =
                (&mut self.reads[number - self.first], lookups.content(index as usize));
            match (lookups.put_off(index as usize), found) {
                (Some(bytes), _) => read.put_off = bytes as u32,
                (None, Ok(_)) => (read.source, read.put_off) = (Source::Round(round, index), 0),
                (None, Err(error)) if number < out_of_time => read.source = Source::BatchOr(error),
                (None, Err(_)) => {}
            }
            held += length(found);
        }
        self.bytes -= bytes;
        let end = reads.last().map_or(0, |(number, _)| number + 1);
        self.keep(Round { lookups, end, bytes: held });
    }

    /// Fails the reads of the stuck batch that need a round.
    pub fn give_up(&mut self) {
        let unsettled =
            self.settled - self.first..self.batches[self.settled_batches].end - self.first;
        for read in self.reads.range_mut(unsettled).filter(|read| read.source == Source::Batch) {
            read.source = Source::BatchOr(Error::TryAgain);
        }
    }

    /// Saves the work of the next `count` reads to deliver.
    pub fn abandon(&mut self, count: usize) {
        self.wanted_from = self.first + count;
    }

    pub fn can_deliver(&self) -> bool {
        self.first < self.settled
    }

    /// Shows the oldest batch's settled answers to `take`, until that returns false. Returns whether
    /// the batch is over.
    #[inline]
    pub fn deliver(
        &mut self,
        spares: &mut Spares,
        mut take: impl FnMut(Found<'_>, (usize, Option<&Large>)) -> bool,
    ) -> bool {
        let (end, mut goes_on) = (self.batches[0].end, true);
        while goes_on && self.first < end.min(self.settled) {
            goes_on = match self.answer(0, self.first) {
                Ok((lookups, index)) => take(
                    lookups.content(index),
                    (lookups.value_length(index), lookups.large(index)),
                ),
                Err(error) => take(Err(error), (0, None)),
            };
            self.reads.pop_front();
            self.first += 1;
        }
        while let Some(round) = self.rounds.pop_front_if(|round| round.end <= self.first) {
            self.first_round += 1;
            self.bytes -= round.bytes;
            self.round_bytes -= round.bytes;
            spares.keep(round.lookups, round.bytes);
        }
        let Some(batch) = self.batches.pop_front_if(|_| self.first == end) else { return false };
        self.settled_batches -= 1;
        self.bytes -= batch.bytes;
        spares.keep(batch.lookups.expect("a settled batch has ended"), batch.bytes);
        true
    }

    fn end(&self) -> Number {
        self.first + self.reads.len()
    }

    /// The latest read of a key, if it is not settled and no write has followed it.
    #[inline]
    fn open_read(&self, hash: u64) -> Option<Number> {
        let latest = self.latest.find(hash, self.settled);
        latest.filter(|number| !self.reads[number - self.first].precedes_write)
    }

    fn batch_at(&self, place: Place) -> usize {
        self.batches.partition_point(|batch| batch.place < place)
    }

    /// Where the answer so far lies, for a read of the batch at `at`, which has ended.
    #[inline]
    fn answer(&self, at: usize, number: Number) -> Result<(&Lookups, usize), Error> {
        match self.reads[number - self.first].source {
            Source::Batch | Source::BatchOr(_) => {
                let Batch { first, lookups, .. } = &self.batches[at];
                Ok((lookups.as_ref().expect("the batch has ended"), number - first))
            }
            Source::Round(round, index) => {
                Ok((&self.rounds[round - self.first_round].lookups, index as usize))
            }
            Source::Failed(error) => Err(error),
        }
    }

    /// The allowance that a read would need in a round, if it belongs in one. The store counts the
    /// key too, and rounds up.
    fn needs(&self, at: usize, number: Number) -> Option<usize> {
        let (read, batch) = (&self.reads[number - self.first], &self.batches[at]);
        let found = self.answer(at, number).and_then(|(lookups, index)| lookups.content(index));
        let bytes = match (read.source, found) {
            (Source::Batch, _) if read.put_off > 0 => read.put_off as usize,
            (Source::Batch, found @ Ok(_)) if read.repeats => length(found),
            _ => return None,
        };
        let record = bytes + batch.lookups.as_ref()?.key(number - batch.first).len();
        Some(record + record / 8 + 64)
    }
}

fn length(found: Found<'_>) -> usize {
    found.ok().flatten().map_or(0, |content| content.value.len())
}

/// An answer, as far as its order goes.
#[derive(Clone, Copy)]
struct Shown {
    /// The read whose answer has that version.
    read: Number,
    /// Stands for all that a reply can show of it.
    digest: u64,
    /// No earlier answer for its key was newer than this.
    version: Version,
}

impl Shown {
    /// An error shows nothing. An answer of the `earlier` one's version is spared a pass over its value.
    fn of(
        read: Number,
        (lookups, index): (&Lookups, usize),
        earlier: Option<Self>,
    ) -> Option<Self> {
        let (found, version) = (lookups.content(index).ok()?, lookups.version(index));
        let digest = match earlier {
            Some(same) if same.version == version && version != Version::default() => same.digest,
            _ => found.map_or(0, |Content { kind, value, expires }| {
                let length = (lookups.value_length(index) as u64).reverse_bits();
                xxh3_64(value) ^ length ^ (expires.unwrap_or_default().0 << 1 | kind as u64)
            }),
        };
        Some(Self { read, digest, version })
    }

    /// Says whether it may come after `earlier`. One that only agrees with that may be older.
    fn follow(&mut self, earlier: Self) -> bool {
        let later = self.version.later(earlier.version);
        if self.digest == earlier.digest {
            let read = if later == Some(self.version) { self.read } else { earlier.read };
            (self.read, self.version) = (read, later.unwrap_or_default());
        }
        self.digest == earlier.digest || later == Some(self.version)
    }
}
