//! The reader as its driver sees it: batches in, rounds of reads out, and batches back.

use hotshard_format::ids::{Incarnation, ShardId};
use hotshard_format::time::Moment;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::batch::{Batch, Claim, Key, Way};
use crate::circles::CheckNumber;
use crate::lookup::{Lookup, Means};
use crate::parcels::{Source, Want};
use crate::routes::Routes;
use crate::waiting::{SHALLOW, Waiting};
use crate::{Copies, Host, Lookups, Pace, ParcelId, Route, ahead};

/// The keys that begin between two looks at the window.
const STRIDE: usize = 32;
/// The claims of a batch with more keys are not kept for their memory.
const MOST_SPARE: usize = 256;
/// The bytes of large values that copies give in one round.
const MOST_COPIED: usize = 8 << 20;
/// One lookup in this many counts towards its shard's heat. It is prime, so as not to keep step with batches.
const HEAT_SAMPLE: usize = 31;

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
    /// The keys that it answered: from copies, and otherwise by who gave the slot.
    pub by_copies: u64,
    pub by_tables: u64,
    pub by_owners: u64,
    /// The keys that it left open with time to spare.
    pub referred: u64,
    /// The requests that it made again, because a server or an owner was late.
    pub repeated: u64,
}

/// The batches that a reader has, and their keys by how many lookups their callers have under way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    pub batches: usize,
    pub shallow: usize,
    pub deep: usize,
}

impl Held {
    fn of(&mut self, lookups: &Lookups) -> &mut usize {
        if lookups.depth() > SHALLOW { &mut self.deep } else { &mut self.shallow }
    }
}

pub struct Reader {
    pub held: Held,
    batches: Slab<Batch>,
    waiting: Waiting,
    /// The batches that have all their results.
    unjudged: Vec<u32>,
    /// The batches with several keys that have not left.
    several: usize,
    /// No deadline comes before this.
    next_deadline: Moment,
    means: Means,
    /// Requests that will have no result, with the lengths that they asked for.
    lost: Vec<(Want, u32)>,
    spare_claims: Vec<Vec<Claim>>,
    next_sample: usize,
    /// About how many lookups each shard has had that no steward saw, since the driver last took them.
    pub heat: FxHashMap<ShardId, u32>,
    pub finished: Vec<Finished>,
    pub tally: Tally,
}

impl Reader {
    /// For a node with this budget of memory.
    pub fn new(route: Route, memory_budget: u64) -> Self {
        let (routes, copies) = (Routes::new(route), Copies::new(memory_budget));
        let (parcels, circles, bypassed, found) = Default::default();
        Self {
            means: Means {
                parcels,
                circles,
                routes,
                copies,
                bypassed,
                window: usize::MAX,
                may_copy: 0,
                found,
            },
            batches: Slab::new(),
            waiting: Waiting::default(),
            unjudged: Vec::new(),
            held: Held::default(),
            several: 0,
            next_deadline: Moment::NEVER,
            lost: Vec::new(),
            spare_claims: Vec::new(),
            next_sample: 0,
            heat: FxHashMap::default(),
            finished: Vec::new(),
            tally: Tally::default(),
        }
    }

    /// Takes a batch, and finishes it by the first poll after its deadline. The map must have shards. In an
    /// overload it gives the batch back.
    #[must_use]
    pub fn submit(
        &mut self,
        ticket: u64,
        lookups: Lookups,
        [now, deadline]: [Moment; 2],
    ) -> Option<Lookups> {
        let Some(line) = self.waiting.line_for(&lookups, now, deadline) else {
            return Some(lookups);
        };
        let mut claims = self.spare_claims.pop().unwrap_or_default();
        claims.resize(lookups.len(), Claim::default());
        self.held.batches += 1;
        *self.held.of(&lookups) += lookups.len();
        self.several += usize::from(lookups.len() > 1);
        self.next_deadline = self.next_deadline.min(deadline);
        line.keys += lookups.len();
        let place = self.batches.insert(Batch::new(ticket, deadline, lookups, claims));
        line.batches.push_back((place as u32, now));
        None
    }

    pub fn copies(&self) -> &Copies {
        &self.means.copies
    }

    pub fn copies_mut(&mut self) -> &mut Copies {
        &mut self.means.copies
    }

    /// The number of batches that it has.
    pub fn len(&self) -> usize {
        self.held.batches
    }

    pub fn is_empty(&self) -> bool {
        self.held.batches == 0
    }

    /// Whether none of them has more than one key.
    pub fn has_only_singles(&self) -> bool {
        self.several == 0
    }

    /// Whether any of them has had a round.
    pub fn has_started(&self) -> bool {
        self.held.batches > self.waiting.len()
            || self.held.batches > 0 && self.means.parcels.are_awaited()
    }

    /// Whether a round would send anything.
    pub fn wants_round(&self) -> bool {
        self.has_unasked() || self.has_sequels()
    }

    /// Whether a round would begin any key.
    pub fn has_unasked(&self) -> bool {
        self.waiting.can_start(self.means.parcels.bytes, self.means.window)
    }

    /// The keys that have not begun.
    pub fn unasked(&self) -> usize {
        self.waiting.shallow.keys + self.waiting.deep.keys
    }

    /// Whether batches that have begun wait for a round, and for nothing else.
    pub fn is_held_up(&self) -> bool {
        self.has_sequels() && !self.means.parcels.are_awaited()
    }

    fn has_sequels(&self) -> bool {
        self.means.parcels.has_gathered() || self.means.circles.is_wanted
    }

    /// Begins the keys that there is room for, and sends all that has gathered. Returns the number of links
    /// that it sent on.
    pub fn round(&mut self, host: &mut impl Host, pace: Pace) -> usize {
        let means = &mut self.means;
        means.parcels.survey(host);
        means.routes.begin_round(host, &means.parcels, pace);
        (means.window, means.may_copy) = (host.window(), MOST_COPIED);
        for (line, mut most, window) in self.waiting.turns(host.now(), means.window, pace.is_behind)
        {
            while let Some(&(place, _)) = line.batches.front()
                && most > 0
                && means.parcels.bytes < window
            {
                let batch = &mut self.batches[place as usize];
                let parts = batch.begin(host, most.min(STRIDE));
                (most, line.keys) = (most - parts.len(), line.keys - parts.len());
                ahead::keys(host.map(), &means.copies, batch, parts.clone());
                for part in parts {
                    let key = Key { batch: place, part: part as u16 };
                    Lookup::new(host, means, batch, key).and_then(|mut it| it.begin());
                }
                if batch.begun == batch.claims.len() {
                    line.batches.pop_front();
                    batch.reads -= 1;
                    self.unjudged.extend((batch.reads == 0).then_some(place));
                }
            }
            line.is_blocked = !line.batches.is_empty();
        }
        means.circles.read(host, &mut means.parcels);
        means.parcels.send(host, &mut self.lost)
    }

    /// Takes in a parcel's results, or none if its link broke.
    pub fn received(&mut self, host: &impl Host, id: ParcelId, results: Option<&[u8]>) {
        let Some((source, parcel)) = self.means.parcels.take(id) else { return };
        let Some(mut results) = results else { return self.lost.extend(parcel.wants) };
        let stride = |nth| parcel.wants.chunks(ahead::STRIDE).nth(nth).unwrap_or_default();
        (0..2).for_each(|nth| ahead::later(&self.batches, stride(nth)));
        ahead::next(host.map(), &self.means.copies, &mut self.batches, stride(0));
        for (nth, wants) in parcel.wants.chunks(ahead::STRIDE).enumerate() {
            ahead::later(&self.batches, stride(nth + 2));
            ahead::next(host.map(), &self.means.copies, &mut self.batches, stride(nth + 1));
            for &(want, length) in wants {
                let bytes =
                    results.split_off(..length as usize).expect("each request has its result");
                self.take_in(host, (want, source), bytes);
            }
            for nth in 0..self.means.found.len() {
                let (key, slot) = self.means.found[nth];
                self.step(host, key, |it| it.follow(slot));
            }
            self.means.found.clear();
        }
        self.means.parcels.recycle(parcel);
    }

    #[inline]
    fn take_in(&mut self, host: &impl Host, (want, source): (Want, Source), bytes: &[u8]) {
        use Source::{Owner, Server};
        match (want, source) {
            (Want::Home(key), Server(id)) => self.step(host, key, |it| it.home_read(id, bytes)),
            (Want::Record(key, at), _) => self.step(host, key, |it| it.record_read(at, bytes)),
            (Want::Cell(key, position), Server(id)) => {
                self.step(host, key, |it| it.cell_read(id, position, bytes));
            }
            (Want::Overflow(key), Server(id)) => {
                self.step(host, key, |it| it.overflow_read(id, bytes));
            }
            (Want::Location(key), Owner(id)) => self.step(host, key, |it| it.located(id, bytes)),
            (Want::Silence(key), Owner(id)) => self.step(host, key, |it| it.vouched(id)),
            (Want::Floor(check), Server(id)) => self.means.circles.heard(host, check, id, bytes),
            (Want::Other(key, position, is_second), Server(id)) => {
                self.step(host, key, |it| it.compared(id, (position, is_second), bytes));
            }
            (Want::Presence, _) => {}
            (Want::Watermarks, _) => self.means.circles.watermarks.heard(host.map(), bytes),
            _ => unreachable!("{want:?} is not asked of {source:?}"),
        }
    }

    /// No more replies will come from this owner.
    pub fn owner_gone(&mut self, host: &impl Host, owner: Incarnation) {
        for id in self.means.parcels.sent_to(Source::Owner(owner)) {
            self.received(host, id, None);
        }
    }

    /// Goes on with a key whose request has ended.
    #[inline]
    fn step<H: Host>(
        &mut self,
        host: &H,
        key: Key,
        next: impl FnOnce(&mut Lookup<'_, H>) -> Option<()>,
    ) {
        let batch = &mut self.batches[key.batch as usize];
        batch.reads -= 1;
        Lookup::new(host, &mut self.means, batch, key).as_mut().and_then(next);
        self.unjudged.extend((batch.reads == 0).then_some(key.batch));
    }

    /// Finishes the batches that are decided or out of time, and moves requests away from those who are late.
    pub fn poll(&mut self, host: &impl Host) {
        self.means.parcels.give_up(host, self.means.routes.patience(), &mut self.lost);
        if !self.lost.is_empty() {
            self.ask_again(host);
        }
        let now = host.now();
        if self.next_deadline <= now {
            self.end_late(host);
        }
        let mut unjudged = std::mem::take(&mut self.unjudged);
        unjudged.retain(|&place| {
            let batch = &mut self.batches[place as usize];
            let mut waits = batch.waits(host.map(), &mut self.means.circles, now);
            if batch.has_doubts(waits, &self.means.circles, now) {
                waits |= self.means.doubt_stewards(host, batch, place);
                if batch.reads > 0 {
                    return false;
                }
            }
            if !waits {
                self.finish(host, place as usize);
                let mut claims = self.batches.remove(place as usize).claims;
                claims.clear();
                self.spare_claims.extend((claims.capacity() <= MOST_SPARE).then_some(claims));
            }
            waits
        });
        self.unjudged = unjudged;
    }

    /// When a poll has something to do even if nothing comes in.
    pub fn wake(&self) -> Moment {
        if !self.lost.is_empty() {
            return Moment::default();
        }
        let owed = self.means.parcels.owed_by_owners().filter(|(.., is_awaited)| *is_awaited);
        let overdue = owed.map(|(_, asked, _)| asked + self.means.routes.patience());
        overdue
            .chain((self.held.batches > 0).then_some(self.next_deadline))
            .min()
            .unwrap_or(Moment::NEVER)
    }

    #[cold]
    fn ask_again(&mut self, host: &impl Host) {
        self.means.parcels.survey(host);
        for (want, length) in std::mem::take(&mut self.lost) {
            self.tally.repeated += 1;
            match want {
                Want::Home(key)
                | Want::Cell(key, _)
                | Want::Other(key, ..)
                | Want::Location(key)
                | Want::Silence(key) => {
                    self.step(host, key, |it| it.read_home());
                }
                Want::Overflow(key) => self.step(host, key, |it| it.read_overflow()),
                Want::Record(key, at) => self.step(host, key, |it| it.read_record(at, length)),
                Want::Floor(number) => self.means.circles.lost(number),
                Want::Watermarks | Want::Presence => {}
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
        self.next_deadline = next;
        late.into_iter().for_each(|place| self.finish(host, place));
    }

    fn finish(&mut self, host: &impl Host, place: usize) {
        let batch = &mut self.batches[place];
        let Some(mut lookups) = batch.close(host, &self.means.circles) else { return };
        self.held.batches -= 1;
        *self.held.of(&lookups) -= lookups.len();
        self.several -= usize::from(lookups.len() > 1);
        self.tally.referred += lookups.unanswered() as u64 * u64::from(host.now() < batch.deadline);
        for (part, claim) in batch.claims.iter().enumerate() {
            if claim.check == CheckNumber::default() || lookups.is_open(part) {
                continue;
            }
            match claim.way {
                Way::Copy => self.tally.by_copies += 1,
                Way::Owner => self.tally.by_owners += 1,
                Way::Table => {
                    self.tally.by_tables += 1;
                    self.next_sample = self.next_sample.checked_sub(1).unwrap_or_else(|| {
                        let shard = lookups.fingerprint(part, &host.map().settings).shard();
                        *self.heat.entry(shard).or_default() += HEAT_SAMPLE as u32;
                        HEAT_SAMPLE - 1
                    });
                }
            }
        }
        self.finished.push(Finished { ticket: batch.ticket, deadline: batch.deadline, lookups });
    }
}
