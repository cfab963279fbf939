//! A key queue orders the writes of one fingerprint. It has at most one change in the log at a time; the
//! writes that arrive meanwhile wait, and are then combined into one record.

use std::collections::VecDeque;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_wire::prefetch::prefetch_whole;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::context::Context;
use crate::owned_record::OwnedRecord;
use crate::steward::Asker;
use crate::steward::write::ids::Chore;

const SPARE_QUEUES: usize = 4096;

pub type Key = SmallVec<[u8; 32]>;
pub type Replies = SmallVec<[(Asker, Result<Outcome, Error>); 1]>;

/// A write that has not begun.
pub struct Queued {
    pub asker: Asker,
    pub key: Key,
    pub write: Write,
    /// It is logged before this time or never.
    pub limit: Moment,
    /// Of its key and all that the write carries.
    pub length: usize,
}

impl Queued {
    /// What it counts against the steward's queue limit.
    pub fn bytes(&self) -> usize {
        size_of::<KeyQueue>() + self.length
    }
}

/// What a logged change does to its key.
pub enum Change {
    /// The record only moves, so copies stay good.
    Relocation,
    /// With the record to cache, if the key is hot and alone under its tag.
    Value(Option<OwnedRecord>),
}

/// A change that is in the log and not yet visible.
pub struct Logged {
    pub batch: BatchNumber,
    /// The earliest limit of its writes.
    pub limit: Moment,
    pub position: u32,
    pub old: Slot,
    /// Relative to the batch until that is committed.
    pub new: Slot,
    pub committed: bool,
    /// Direct readers will see it once the primary table has it.
    pub exposed: bool,
    pub awaits_primary: bool,
    pub change: Change,
    pub replies: Replies,
    /// Lookups that wait for an exposed change.
    pub readers: Vec<Asker>,
}

/// What the start of a record showed: its key and expiry, or `None` if all of it must be read.
pub struct KeyProbe {
    pub slot: Slot,
    pub seen: Option<(Key, Option<UnixMillis>)>,
}

/// What a key queue's next step is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Upkeep,
    Chore,
    Write,
}

#[derive(Default)]
pub struct KeyQueue {
    pub writes: VecDeque<Queued>,
    /// Before any write, relocate records in victims and delete expired ones.
    pub needs_upkeep: bool,
    /// Then read or write these chunks of ids.
    pub chores: Vec<Chore>,
    /// The key queue waits for a read, or is in the list of ready or of stalled key queues, or in the line.
    pub waiting: bool,
    /// The records read for this fingerprint's slots; `None` for one that is lost.
    pub records: SmallVec<[(Slot, Option<OwnedRecord>); 1]>,
    pub probe: Option<KeyProbe>,
    pub logged: Option<Logged>,
}

impl KeyQueue {
    #[inline]
    pub fn task(&self) -> Option<Task> {
        if self.needs_upkeep {
            Some(Task::Upkeep)
        } else if !self.chores.is_empty() {
            Some(Task::Chore)
        } else {
            (!self.writes.is_empty()).then_some(Task::Write)
        }
    }

    /// Refuses the writes whose limit is no later than `due`, and returns the sum of their `bytes`.
    pub fn refuse_due(&mut self, ctx: &mut Context, due: Moment) -> usize {
        if !upheld(Rule::WriteLimit) || self.writes.iter().all(|queued| queued.limit > due) {
            return 0;
        }
        let mut bytes = 0;
        self.writes.retain(|queued| {
            let late = queued.limit <= due;
            if late {
                bytes += queued.bytes();
                queued.asker.reply(ctx, Err(Error::TryAgain));
            }
            !late
        });
        bytes
    }
}

/// The key queues that have work.
#[derive(Default)]
pub struct KeyQueues {
    active: FxHashMap<Fingerprint, Box<KeyQueue>>,
    #[expect(clippy::vec_box, reason = "the boxes move in and out of `active`")]
    spare: Vec<Box<KeyQueue>>,
    /// Key queues to advance at the next poll.
    pub ready: VecDeque<Fingerprint>,
    /// Key queues that are held up, and are tried again from time to time.
    pub stalled: Vec<Fingerprint>,
    /// The sum of `bytes` over all queues.
    pub queued_bytes: usize,
}

impl KeyQueues {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    #[inline]
    pub fn get_mut(&mut self, of: Fingerprint) -> Option<&mut KeyQueue> {
        self.active.get_mut(&of).map(|queue| &mut **queue)
    }

    #[inline]
    pub fn prefetch(&self, of: Fingerprint) {
        self.active.get(&of).into_iter().for_each(|queue| prefetch_whole::<KeyQueue>(queue));
    }

    #[inline]
    pub fn prefetch_queue(&self, of: Fingerprint) {
        self.active
            .get(&of)
            .and_then(|queue| queue.writes.front())
            .into_iter()
            .for_each(prefetch_whole);
    }

    /// After a burst, makes the table small enough again to stay in the processor's cache.
    pub fn shrink(&mut self) {
        let usual = self.active.len().max(256);
        if self.active.capacity() > 8 * usual {
            self.active.shrink_to(4 * usual);
        }
    }

    #[inline]
    pub fn logged_mut(&mut self, of: Fingerprint) -> Option<&mut Logged> {
        self.get_mut(of)?.logged.as_mut()
    }

    /// The key queue, which will be advanced when it can be.
    #[inline]
    pub fn open(&mut self, of: Fingerprint) -> &mut KeyQueue {
        let queue = self.active.entry(of).or_insert_with(|| self.spare.pop().unwrap_or_default());
        self.spare.last().into_iter().for_each(|next| prefetch_whole::<KeyQueue>(next));
        if queue.logged.is_none() && !std::mem::replace(&mut queue.waiting, true) {
            self.ready.push_back(of);
        }
        queue
    }

    /// The key queue, and the sum that its queue counts toward.
    #[inline]
    pub fn with_queued_bytes(&mut self, of: Fingerprint) -> Option<(&mut KeyQueue, &mut usize)> {
        Some((self.active.get_mut(&of)?, &mut self.queued_bytes))
    }

    /// Ends a key queue that has nothing left to do.
    pub fn close(&mut self, of: Fingerprint) {
        if let Some(mut queue) = self.active.remove(&of).filter(|_| self.spare.len() < SPARE_QUEUES)
        {
            debug_assert!(queue.task().is_none());
            queue.records.clear();
            queue.probe = None;
            // Clearing starts the next queue at the same, warm place.
            queue.writes.clear();
            queue.writes.shrink_to(8);
            self.spare.push(queue);
        }
    }

    /// Forgets what key queues know of a shard that this node has lost. Their writes will be refused.
    pub fn forget(&mut self, shard: ShardId) {
        for (_, queue) in self.active.iter_mut().filter(|(of, _)| of.shard() == shard) {
            queue.needs_upkeep = false;
            queue.chores.clear();
            queue.logged = None;
        }
    }
}
