//! The reader as its driver sees it: batches in, rounds of reads out, and batches back.

use hotshard_format::time::Moment;
use slab::Slab;

use crate::batch::{Batch, Claim, Key};
use crate::circles::Circles;
use crate::lookup::Lookup;
use crate::parcels::{Parcels, Want};
use crate::{Host, Lookups, ParcelId};

/// The most keys that it has at once. Past that there are queues, and the node decides who waits.
const MOST_KEYS: usize = 8192;
/// A caller with more lookups than this under way would hold up those who ask for little.
const MOST_DEPTH: usize = 1024;

/// A batch that the reader is done with. If it has open keys and time left, it is for the node.
#[derive(Debug)]
pub struct Finished {
    pub ticket: u64,
    pub deadline: Moment,
    pub lookups: Lookups,
}

/// What has happened since the driver last asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The keys that it answered, and those that it left open.
    pub answered: u64,
    pub referred: u64,
    /// The reads that it made again, because a server was stuck.
    pub repeated: u64,
}

#[derive(Default)]
pub struct Reader {
    batches: Slab<Batch>,
    /// Those that wait for their first round, and those that have all their results.
    unasked: Vec<u32>,
    unjudged: Vec<u32>,
    /// The batches that have not left, and those of them with several keys.
    held: usize,
    several: usize,
    /// Of all batches, since one that has left may still have reads on a link.
    keys: usize,
    /// No deadline comes before this.
    next_deadline: Option<Moment>,
    parcels: Parcels,
    circles: Circles,
    /// Reads that will have no result, with the lengths that they asked for.
    lost: Vec<(Want, u32)>,
    spare_claims: Vec<Vec<Claim>>,
    pub finished: Vec<Finished>,
    pub tally: Tally,
}

impl Reader {
    /// Whether it has room for this batch.
    #[inline]
    pub fn takes(&self, host: &impl Host, lookups: &Lookups) -> bool {
        lookups.depth() <= MOST_DEPTH
            && self.keys + lookups.len() <= MOST_KEYS
            && host.seat().is_some()
            && !host.map().shards.is_empty()
    }

    /// Takes a batch that it [has room for](Self::takes). It is finished by the first poll after its deadline.
    pub fn submit(&mut self, ticket: u64, lookups: Lookups, deadline: Moment) {
        let mut claims = self.spare_claims.pop().unwrap_or_default();
        claims.resize(lookups.len(), Claim::default());
        self.held += 1;
        self.several += usize::from(lookups.len() > 1);
        self.keys += lookups.len();
        self.next_deadline = Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
        let place = self.batches.insert(Batch::new(ticket, deadline, lookups, claims));
        self.unasked.push(place as u32);
    }

    /// The number of batches that it has.
    pub fn len(&self) -> usize {
        self.held
    }

    pub fn is_empty(&self) -> bool {
        self.held == 0
    }

    /// Whether none of them has more than one key.
    pub fn has_only_singles(&self) -> bool {
        self.several == 0
    }

    /// Whether any of them has had a round.
    pub fn has_started(&self) -> bool {
        self.held > 0 && self.batches.len() > self.unasked.len()
    }

    /// Whether a round would send anything.
    pub fn wants_round(&self) -> bool {
        self.has_unasked() || self.has_sequels()
    }

    /// Whether a batch waits for its first round.
    pub fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// Whether batches that have begun wait for a round, and for nothing else.
    pub fn is_held_up(&self) -> bool {
        self.has_sequels() && !self.parcels.are_awaited()
    }

    fn has_sequels(&self) -> bool {
        self.parcels.has_gathered() || self.circles.is_wanted
    }

    /// Asks for the home buckets of the batches that have come, and sends all that has gathered. Returns the
    /// number of servers that it sent to.
    pub fn round(&mut self, host: &mut impl Host) -> usize {
        self.parcels.survey(host);
        let mut unasked = std::mem::take(&mut self.unasked);
        for place in unasked.drain(..) {
            let batch = &mut self.batches[place as usize];
            batch.asked = host.map().version;
            for part in 0..batch.claims.len() as u16 {
                let key = Key { batch: place, part };
                Lookup::new(host, &mut self.parcels, &mut self.circles, batch, key)
                    .and_then(Lookup::read_home);
            }
            self.unjudged.extend((batch.reads == 0).then_some(place));
        }
        self.unasked = unasked;
        self.circles.read(host, &mut self.parcels);
        self.parcels.send(host, &mut self.lost)
    }

    /// Takes in a parcel's results, or none if its link broke.
    pub fn received(&mut self, host: &impl Host, id: ParcelId, results: Option<&[u8]>) {
        let parcel = self.parcels.take(id);
        let Some(mut results) = results else { return self.lost.extend(parcel.wants) };
        for &(want, length) in &parcel.wants {
            let bytes = results.split_off(..length as usize).expect("the host checks lengths");
            match want {
                Want::Home(key) => self.step(host, key, |it| it.home_read(parcel.server, bytes)),
                Want::Record(key, at) => self.step(host, key, |it| it.record_read(at, bytes)),
                Want::Overflow(key) => {
                    self.step(host, key, |it| it.overflow_read(parcel.server, bytes));
                }
                Want::Floor(number) => self.circles.heard(host, number, parcel.server, bytes),
                Want::Watermarks => self.circles.watermarks.heard(host.map(), bytes),
            }
        }
        self.parcels.recycle(parcel);
    }

    /// Goes on with a key whose read has ended.
    #[inline]
    fn step<H: Host>(
        &mut self,
        host: &H,
        key: Key,
        next: impl FnOnce(Lookup<'_, H>) -> Option<()>,
    ) {
        let batch = &mut self.batches[key.batch as usize];
        batch.reads -= 1;
        Lookup::new(host, &mut self.parcels, &mut self.circles, batch, key).and_then(next);
        self.unjudged.extend((batch.reads == 0).then_some(key.batch));
    }

    /// Finishes the batches that are decided or out of time, and moves reads away from stuck servers.
    pub fn poll(&mut self, host: &impl Host) {
        self.parcels.give_up_stuck(host, &mut self.lost);
        if !self.lost.is_empty() {
            self.read_again(host);
        }
        let now = host.now();
        if self.next_deadline.is_some_and(|next| next <= now) {
            self.end_late(host);
        }
        let mut unjudged = std::mem::take(&mut self.unjudged);
        unjudged.retain(|&place| {
            let waits = self.batches[place as usize].waits(host.map(), &mut self.circles, now);
            if !waits {
                self.finish(host, place as usize);
                let mut claims = self.batches.remove(place as usize).claims;
                self.keys -= claims.len();
                claims.clear();
                self.spare_claims.push(claims);
            }
            waits
        });
        self.unjudged = unjudged;
    }

    /// When a poll has something to do even if nothing comes in.
    pub fn wake(&self) -> Moment {
        match self.lost.is_empty() {
            true => self.next_deadline.filter(|_| self.held > 0).unwrap_or(Moment::NEVER),
            false => Moment::default(),
        }
    }

    #[cold]
    fn read_again(&mut self, host: &impl Host) {
        self.parcels.survey(host);
        for (want, length) in std::mem::take(&mut self.lost) {
            self.tally.repeated += 1;
            match want {
                Want::Home(key) => self.step(host, key, |it| it.read_home()),
                Want::Overflow(key) => self.step(host, key, |it| it.read_overflow()),
                Want::Record(key, at) => self.step(host, key, |it| it.read_record(at, length)),
                Want::Floor(number) => self.circles.lost(number),
                Want::Watermarks => {}
            }
        }
    }

    fn end_late(&mut self, host: &impl Host) {
        let held = self.batches.iter().filter(|(_, batch)| batch.lookups.is_some());
        let (mut late, mut next) = (Vec::new(), Moment::NEVER);
        for (place, batch) in held {
            if batch.deadline <= host.now() {
                late.push(place);
            } else {
                next = next.min(batch.deadline);
            }
        }
        self.next_deadline = Some(next);
        late.into_iter().for_each(|place| self.finish(host, place));
    }

    fn finish(&mut self, host: &impl Host, place: usize) {
        let batch = &mut self.batches[place];
        let Some(lookups) = batch.close(host.map(), &self.circles) else { return };
        self.held -= 1;
        self.several -= usize::from(lookups.len() > 1);
        self.tally.referred += lookups.unanswered() as u64 * u64::from(host.now() < batch.deadline);
        self.tally.answered += (batch.open - lookups.unanswered()) as u64;
        self.finished.push(Finished { ticket: batch.ticket, deadline: batch.deadline, lookups });
    }
}
