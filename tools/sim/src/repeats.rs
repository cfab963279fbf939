//! Clients that send a write with an id again: after a doubt, a refusal, or for no reason. Some also
//! try to undo it with the same id.

use std::collections::BTreeSet;

use hotshard_format::write::{Expiry, IdDigest, Write};
use hotshard_history::Reply;
use hotshard_node::Job;
use rustc_hash::FxHashMap;

use crate::dice::{MICRO, MILLI, Nanos};
use crate::ledger::{PATIENT, SENDABLE};
use crate::plan::Plan;
use crate::world::{Event, World};

/// How many ids are tried once more after every node was lost.
const LAST_REPEATS: usize = 40;
/// One id in this many is also used for another kind of write, whenever it is repeated.
const REUSED_ONE_IN: usize = 8;
/// The least time in which a repeat is worth sending.
const LEAST_TIME: Nanos = SENDABLE + 100 * MILLI;
/// The same in a run with no fault, where it is answered at once.
const LEAST_CALM_TIME: Nanos = 50 * MILLI;

pub struct Repeats {
    /// For how long after its first call the store is sure to know an id.
    memory: Nanos,
    /// That is shorter than any deadline, but no fault will hold a repeat up.
    is_calm: bool,
    /// By the order of their first calls, with the time of that.
    first_calls: Vec<(Nanos, Vec<u8>, Write)>,
    places: FxHashMap<(Vec<u8>, IdDigest), usize>,
    /// Those of which an attempt has ended unknown, and none has been answered since.
    doubted: BTreeSet<usize>,
}

impl Repeats {
    pub fn new(plan: &Plan) -> Self {
        let (first_calls, places, doubted) = Default::default();
        let memory = plan.setup.id_memory;
        let is_calm = memory < LEAST_TIME && plan.scenes.is_empty() && plan.cuts.is_empty();
        Self { memory, is_calm, first_calls, places, doubted }
    }
}

impl World {
    pub(crate) fn note_first_attempt(&mut self, job: &Job) {
        let Job::Write { key, write } = job else { return };
        let Some(id) = write.id() else { return };
        let place = self.repeats.first_calls.len();
        self.repeats.places.insert((key.clone(), id), place);
        self.repeats.first_calls.push((self.now(), key.clone(), write.clone()));
        if self.dice.percent(10) {
            self.repeat_within(place, 20 * self.setup.latency);
        }
    }

    pub(crate) fn consider_repeating(&mut self, key: &[u8], write: Write, reply: &Reply) {
        let Some(id) = write.id() else { return };
        let place = self.repeats.places[&(key.to_vec(), id)];
        self.tally.add("ids refused to another kind of write", (*reply == Reply::IdReused).into());
        if write != self.repeats.first_calls[place].2 {
            return;
        }
        let (chance, most_delay) = match reply {
            Reply::Unknown => {
                self.repeats.doubted.insert(place);
                (90, 500 * MILLI)
            }
            Reply::Refused => (50, 500 * MILLI),
            _ => {
                let settled = self.repeats.doubted.remove(&place);
                self.tally.add("doubts that a repeat settled", settled.into());
                (20, 2 * PATIENT)
            }
        };
        if self.dice.percent(chance) {
            self.repeat_within(place, most_delay);
        }
    }

    fn repeat_within(&mut self, place: usize, most_delay: Nanos) {
        let delay = self.dice.spread(MICRO, most_delay).max(self.dice.spread(MICRO, most_delay));
        self.queue.after(delay, Event::Repeat(place));
    }

    /// A repeat goes to any node, with a deadline by which its id is not yet forgotten.
    pub(crate) fn repeat(&mut self, place: usize) {
        let (first_call, key, write) = self.repeats.first_calls[place].clone();
        let left = (first_call + self.repeats.memory).saturating_sub(self.now()) / 10 * 9;
        let is_prompt = self.repeats.is_calm && self.workload.rate == Some(self.workload.load.rate);
        let left = if is_prompt && left >= LEAST_CALM_TIME { PATIENT } else { left };
        if left >= LEAST_TIME
            && let n = self.dice.below(self.setup.nodes)
            && !self.workload.deserted_nodes.contains(&n)
        {
            self.tally.add("repeats", 1);
            let is_reused = self.workload.load.reuses_ids && place.is_multiple_of(REUSED_ONE_IN);
            let undo = is_reused.then(|| undoing(&write));
            for (write, n) in [write].into_iter().chain(undo).zip(n..) {
                let job = Job::Write { key: key.clone(), write };
                self.call(n % self.setup.nodes, job, left.min(PATIENT), 0);
            }
        }
    }

    /// Repeats the writes that are still in doubt, and some others.
    pub(crate) fn repeat_old_ids(&mut self) {
        let all = self.repeats.first_calls.len();
        let mut places = Vec::from_iter(self.repeats.doubted.iter().copied().take(LAST_REPEATS));
        places.extend((0..all.min(LAST_REPEATS)).map(|_| self.dice.below(all)));
        places.into_iter().for_each(|place| self.repeat(place));
    }
}

/// A write of another kind with the same id.
fn undoing(write: &Write) -> Write {
    let add = |by, id| Write::IncrementOnce { by, id, expiry: Expiry::Never };
    match *write {
        Write::SpendOnce { amount, id } => add(amount.cast_signed(), id),
        Write::IncrementOnce { by, id, .. } if by % 2 == 0 => add(-by, id),
        Write::IncrementOnce { by, id, .. } => Write::SpendOnce { amount: by.unsigned_abs(), id },
        Write::IncrementUpTo { id, .. } | Write::SpendFieldsOnce { id, .. } => add(-1, id),
        _ => unreachable!("{write:?} has no id"),
    }
}
