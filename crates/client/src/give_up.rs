//! How a request ends by itself, if the node's thread is kept from ending it in time.
//!
//! A write is stamped [well before](hotshard_format::time::FINAL_AFTER) its deadline, however late the
//! node gets to it. So from that deadline on, `Unknown` is as final as if the node had said it.
//!
//! A batch ends with the answers of its last *draft*: a copy that the node sends its caller when
//! the batch is near its deadline.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_node::{Done, Job, Lookups};
use slab::Slab;

use crate::jobs::Kind;

/// The time that the node gets after a deadline, for handing back a result other than a batch.
const GRACE: Duration = Duration::from_millis(100);
/// The bounds on the time that a batch's answers get to reach the caller.
const HAND_BACK: (Duration, Duration) = (Duration::from_micros(200), Duration::from_millis(1));
/// An idle pipeline keeps memory for at most this many jobs.
const KEPT_PLACES: usize = 4096;
/// So many jobs begin, at least, between two passes over all times.
const LEAST_TIDIED: usize = 32;

#[inline]
fn hand_back(within: Duration) -> Duration {
    (within / 10).clamp(HAND_BACK.0, HAND_BACK.1)
}

/// How long to let a batch run so that what it has found reaches its caller `within` this long.
/// [`Store::get_many`](crate::Store::get_many) allows for that itself, and a
/// [`Pipeline`](crate::Pipeline) does not.
pub fn less_hand_back(within: Duration) -> Duration {
    within - hand_back(within).min(within / 4)
}

pub(crate) struct GiveUp {
    pub at: Moment,
    kind: Kind,
    /// A batch as it was sent, or its last draft.
    batch: Option<Lookups>,
    /// It is a write, and has not been given more time yet.
    may_wait_again: bool,
}

impl GiveUp {
    #[inline]
    pub fn of(job: &Job, began: Moment, deadline: Moment) -> Self {
        let (batch, grace) = match job {
            Job::Lookups(lookups) => (Some(lookups.clone()), hand_back(deadline - began)),
            _ if job.is_write() => return Self::of_write(deadline),
            _ => (None, GRACE),
        };
        Self { at: deadline + grace, kind: Kind::of(job), batch, may_wait_again: false }
    }

    #[inline]
    pub fn of_write(deadline: Moment) -> Self {
        Self { at: deadline + GRACE, kind: Kind::Write, batch: None, may_wait_again: true }
    }

    pub fn keep(&mut self, draft: Lookups) {
        self.batch = Some(draft);
    }

    /// Whether the time has come. If a write's has long passed, the whole process may have stood
    /// still, so the node gets its grace again, since it can often tell what became of the write.
    pub fn is_due(&mut self, now: Moment) -> bool {
        if now > self.at + GRACE / 2 && std::mem::take(&mut self.may_wait_again) {
            self.at = now + GRACE / 2;
        }
        now >= self.at
    }

    /// The job's result, given the node's if there is one.
    #[inline]
    pub fn end_with(self, done: Option<Done>) -> Done {
        done.filter(|done| !is_lost(done)).unwrap_or_else(|| self.end())
    }

    #[cold]
    fn end(self) -> Done {
        self.batch.map_or_else(|| self.kind.failure(Error::Unknown), Done::Lookups)
    }
}

/// A node that has stopped gives an empty batch for each that it had, and no empty one is ever sent to it.
#[inline]
fn is_lost(done: &Done) -> bool {
    matches!(done, Done::Lookups(batch) if batch.is_empty())
}

/// A pipeline's jobs that the node has not ended. It knows each by its place here.
#[derive(Default)]
pub(crate) struct Flights {
    /// With its caller's token. One that was given up keeps its place until the node ends it too.
    all: Slab<Option<(u64, GiveUp)>>,
    /// Each place with its time. A job that ends leaves its entry behind, since to find it would cost
    /// more than all else here.
    by_time: BinaryHeap<Reverse<(Moment, usize)>>,
    /// The number of entries at which those that were left behind are cleared away.
    tidy_at: usize,
}

impl Flights {
    /// Returns the token for the node.
    #[inline]
    pub fn begin(&mut self, token: u64, give_up: GiveUp) -> u64 {
        if self.by_time.len() >= self.tidy_at {
            self.by_time.retain(|entry| is_awaited(&self.all, entry));
            self.tidy_at = 2 * self.by_time.len() + LEAST_TIDIED;
        }
        let (at, place) = (give_up.at, self.all.insert(Some((token, give_up))));
        self.by_time.push(Reverse((at, place)));
        place as u64
    }

    pub fn keep(&mut self, token: u64, draft: Lookups) {
        if let Some((_, give_up)) = &mut self.all[token as usize] {
            give_up.keep(draft);
        }
    }

    /// Takes the node's results, and adds to `out` those that were not given up, with their callers' tokens.
    #[inline]
    pub fn end(&mut self, mut results: Vec<(u64, Done)>, out: &mut Vec<(u64, Done)>) {
        // Results are large, and another core wrote them. So they are copied once, and all together.
        let first = out.len();
        out.append(&mut results);
        let is_given_up = |(token, done): &mut (u64, Done)| {
            let Some((callers, give_up)) = self.all.remove(*token as usize) else { return true };
            *token = callers;
            if is_lost(done) {
                *done = give_up.end();
            }
            false
        };
        out.extract_if(first.., is_given_up).for_each(drop);
        if self.all.is_empty() {
            self.by_time.clear();
            if self.all.capacity() > KEPT_PLACES {
                *self = Self::default();
            }
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    #[inline]
    pub fn next_due(&mut self) -> Option<Moment> {
        while self.by_time.peek().is_some_and(|entry| !is_awaited(&self.all, entry)) {
            self.by_time.pop();
        }
        self.by_time.peek().map(|Reverse((at, _))| *at)
    }

    #[inline]
    pub fn give_up(&mut self, now: Moment, out: &mut Vec<(u64, Done)>) {
        while let Some(&entry @ Reverse((_, place))) =
            self.by_time.peek().filter(|it| it.0.0 <= now)
        {
            self.by_time.pop();
            if !is_awaited(&self.all, &entry) {
                continue;
            }
            let ended = self.all[place].take_if(|(_, give_up)| give_up.is_due(now));
            out.extend(ended.map(|(token, give_up)| (token, give_up.end())));
            let later = self.all[place].as_ref().map(|(_, give_up)| Reverse((give_up.at, place)));
            self.by_time.extend(later);
        }
    }
}

/// Whether the job in an entry's place is to be given up at that entry's time.
#[inline]
fn is_awaited(
    all: &Slab<Option<(u64, GiveUp)>>,
    &Reverse((at, place)): &Reverse<(Moment, usize)>,
) -> bool {
    matches!(all.get(place), Some(Some((_, give_up))) if give_up.at == at)
}
