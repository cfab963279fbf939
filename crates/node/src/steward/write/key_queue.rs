//! A key queue orders the writes of one fingerprint. It has at most one change in the log at a time;
//! the writes that arrive meanwhile wait, and are then combined into one record.
//!
//! A queue exists only while it has work, and is always in one [`Stage`]. Every change of stage is
//! in this file.
//!
//! ```text
//!                 ┌─────────────── Stalled ◄─────┬───────────┬────────────┐
//!                 ▼ retry                        │           │ failed     │ waited too long
//!   new work ─► Ready ─► Running ─── held up ────┴──────► Reading    AwaitingLog
//!                         │ ▲ ▲                              │            │
//!         no work ◄───────┤ │ └────── answered, or room ─────┴────────────┘
//!                         ▼ └──────── published ─┐
//!                       Logged ─────────────► Committed
//! ```

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_wire::prefetch::prefetch_whole;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::ids::Chore;
use super::work::{KeyProbe, Logged, Queued, Task};
use crate::context::Context;
use crate::owned_record::OwnedRecord;
use crate::pace::Every;
use crate::steward::RECHECK;
use crate::steward::shard::{STRIDE, ShardState};

const SPARE_QUEUES: usize = 4096;
/// The most that queued writes may add up to. Beyond it they are refused.
const QUEUE_BYTES: usize = 64 << 20;
/// The longest wait for a log that moves.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
enum Stage {
    /// In the list of those that the next poll runs.
    #[default]
    Ready,
    /// Taking steps, which is only ever so within one call.
    Running,
    /// One read of its buckets or of a record is under way.
    Reading,
    /// In the list of those that are held up, and are tried again from time to time.
    Stalled,
    /// In the list of those that wait for room in the log's window. Overload queues here, where a
    /// write can still be refused, and not on the pool's links, where it would hold up reads,
    /// heartbeats and barriers.
    AwaitingLog,
    /// In the list of a batch that is not committed.
    Logged(Logged),
    /// In the list of those whose change may not be published yet.
    Committed(Logged),
}

/// What a queue that still has work waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    Read,
    Retry,
    /// Room in a log that is committed this far.
    Log(BatchNumber),
}

#[derive(Default)]
pub struct KeyQueue {
    stage: Stage,
    writes: VecDeque<Queued>,
    /// What `writes` count against the limit.
    bytes: usize,
    /// Before any write, relocate records in victims and delete expired ones.
    needs_upkeep: bool,
    /// Then read or write these chunks of ids.
    pub chores: Vec<Chore>,
    /// The records read for this fingerprint's slots; `None` for one that is lost.
    pub records: SmallVec<[(Slot, Option<OwnedRecord>); 1]>,
    pub probe: Option<KeyProbe>,
}

fn bytes(queued: &Queued) -> usize {
    size_of::<KeyQueue>() + queued.length
}

impl KeyQueue {
    /// What its next step is for, unless it has no work or has logged a change.
    #[inline]
    pub fn task(&self) -> Option<Task> {
        if self.logged().is_some() {
            None
        } else if self.needs_upkeep {
            Some(Task::Upkeep)
        } else if !self.chores.is_empty() {
            Some(Task::Chore)
        } else {
            (!self.writes.is_empty()).then_some(Task::Write)
        }
    }

    /// Its change that is in the log and not published, committed or not.
    #[inline]
    pub fn logged(&self) -> Option<&Logged> {
        let (Stage::Logged(logged) | Stage::Committed(logged)) = &self.stage else { return None };
        Some(logged)
    }

    #[inline]
    pub fn log(&mut self, logged: Logged) {
        assert!(matches!(self.stage, Stage::Running), "a key has one change in the log at a time");
        self.stage = Stage::Logged(logged);
    }

    #[inline]
    pub fn writes(&self) -> &VecDeque<Queued> {
        &self.writes
    }

    #[inline]
    pub fn pop_write(&mut self) -> Option<Queued> {
        self.writes.pop_front().inspect(|queued| self.bytes -= bytes(queued))
    }

    pub fn end_upkeep(&mut self, shard: &mut ShardState) {
        shard.in_upkeep -= u32::from(std::mem::take(&mut self.needs_upkeep));
    }

    /// Refuses the writes whose limit is no later than `due`.
    pub fn refuse_due(&mut self, ctx: &mut Context, due: Moment) {
        if !upheld(Rule::WriteLimit) || self.writes.iter().all(|queued| queued.limit > due) {
            return;
        }
        self.writes.retain(|queued| {
            let late = queued.limit <= due;
            if late {
                self.bytes -= bytes(queued);
                queued.asker.reply(ctx, Err(Error::TryAgain));
            }
            !late
        });
    }
}

struct LogWait {
    of: Fingerprint,
    since: Moment,
    /// How far the log was committed then.
    committed: BatchNumber,
}

/// The key queues that have work, and a list for each stage that nothing else keeps track of.
#[derive(Default)]
pub struct KeyQueues {
    active: FxHashMap<Fingerprint, Box<KeyQueue>>,
    #[expect(clippy::vec_box, reason = "the boxes move in and out of `active`")]
    spare: Vec<Box<KeyQueue>>,
    ready: VecDeque<Fingerprint>,
    stalled: Vec<Fingerprint>,
    awaiting_log: VecDeque<LogWait>,
    committed: Vec<Fingerprint>,
    retry: Every,
    /// The sum of the queues' `bytes`.
    bytes: usize,
}

/// Giving queues work, and looking at them.
impl KeyQueues {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= QUEUE_BYTES
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Whether some queue waits for a thing of which no message will tell.
    pub fn needs_recheck(&self) -> bool {
        !self.committed.is_empty() || !self.stalled.is_empty()
    }

    #[inline]
    pub fn push_write(&mut self, of: Fingerprint, queued: Queued) {
        self.bytes += bytes(&queued);
        let queue = self.open(of);
        queue.bytes += bytes(&queued);
        queue.writes.push_back(queued);
    }

    pub fn push_chore(&mut self, of: Fingerprint, chore: Chore) {
        self.open(of).chores.push(chore);
    }

    /// Has the tag's records relocated if they are in victims, and deleted if they have expired.
    pub fn ask_upkeep(&mut self, shard: &mut ShardState, tag: u32) {
        let queue = self.open(Fingerprint::new(shard.id, tag));
        shard.in_upkeep += u32::from(!std::mem::replace(&mut queue.needs_upkeep, true));
    }

    #[inline]
    pub fn get_mut(&mut self, of: Fingerprint) -> Option<&mut KeyQueue> {
        self.active.get_mut(&of).map(|queue| &mut **queue)
    }

    #[inline]
    pub fn logged_mut(&mut self, of: Fingerprint) -> Option<&mut Logged> {
        let (Stage::Logged(logged) | Stage::Committed(logged)) = &mut self.get_mut(of)?.stage
        else {
            return None;
        };
        Some(logged)
    }

    #[inline]
    pub fn prefetch(&self, of: Fingerprint) {
        self.active.get(&of).into_iter().for_each(|queue| prefetch_whole::<KeyQueue>(queue));
    }

    #[inline]
    pub fn prefetch_first_write(&self, of: Fingerprint) {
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
}

/// The changes of stage. Whoever takes a queue from a list must [`run`](Self::run) it.
impl KeyQueues {
    /// The queue, which starts as `Ready` if there was none.
    #[inline]
    fn open(&mut self, of: Fingerprint) -> &mut KeyQueue {
        self.active.entry(of).or_insert_with(|| {
            self.ready.push_back(of);
            let queue = self.spare.pop().unwrap_or_default();
            self.spare.last().into_iter().for_each(|next| prefetch_whole::<KeyQueue>(next));
            queue
        })
    }

    /// Lets a queue take its `steps`, and puts it where they leave it.
    #[inline]
    pub fn run(
        &mut self,
        of: Fingerprint,
        now: Moment,
        steps: impl FnOnce(&mut KeyQueue) -> Option<Wait>,
    ) {
        let Some(queue) = self.active.get_mut(&of) else { return };
        assert!(
            matches!(
                queue.stage,
                Stage::Ready | Stage::Reading | Stage::AwaitingLog | Stage::Running
            ),
            "a key queue was resumed while it waited for something else"
        );
        queue.stage = Stage::Running;
        let before = queue.bytes;
        let wait = steps(queue);
        self.bytes -= before - queue.bytes;
        match wait {
            Some(Wait::Read) => queue.stage = Stage::Reading,
            Some(Wait::Retry) => {
                queue.stage = Stage::Stalled;
                self.stalled.push(of);
            }
            Some(Wait::Log(committed)) => {
                queue.stage = Stage::AwaitingLog;
                let wait = LogWait { of, since: now, committed };
                // Upkeep and chores go first, since they make the room that writes need.
                match queue.task() {
                    Some(Task::Write) => self.awaiting_log.push_back(wait),
                    _ => self.awaiting_log.push_front(wait),
                }
            }
            None if queue.logged().is_some() => {}
            None => self.close(of),
        }
    }

    fn close(&mut self, of: Fingerprint) {
        let mut queue = self.active.remove(&of).expect("it ran a moment ago");
        assert!(queue.task().is_none(), "a key queue ends only when it has no work");
        if self.spare.len() < SPARE_QUEUES {
            queue.records.clear();
            (queue.stage, queue.probe) = (Stage::Ready, None);
            // Clearing starts the next writes at the same, warm place.
            queue.writes.clear();
            queue.writes.shrink_to(8);
            self.spare.push(queue);
        }
    }

    #[inline]
    pub fn next_ready(&mut self) -> ArrayVec<Fingerprint, STRIDE> {
        self.ready.drain(..self.ready.len().min(STRIDE)).collect()
    }

    /// Takes note that the queue's read has failed, or that it has waited for the log too long.
    pub fn stall(&mut self, of: Fingerprint) {
        self.run(of, Moment::NEVER, |_| Some(Wait::Retry));
    }

    /// Something has changed that stalled queues may have waited for.
    pub fn retry_soon(&mut self) {
        self.retry.reset();
    }

    /// Makes the stalled queues ready, if it is time to try them again.
    #[inline]
    pub fn retry_stalled(&mut self, now: Moment) {
        let pause = RECHECK.max(Duration::from_micros(10) * self.stalled.len() as u32);
        if !self.stalled.is_empty() && self.retry.due(now, pause) {
            for of in self.stalled.drain(..) {
                self.active.get_mut(&of).expect("a stalled queue has work").stage = Stage::Ready;
                self.ready.push_back(of);
            }
        }
    }

    #[inline]
    pub fn next_awaiting_log(&mut self) -> Option<Fingerprint> {
        self.awaiting_log.pop_front().map(|wait| wait.of)
    }

    /// Refuses the writes that have waited too long for a log that is now committed this far.
    #[inline]
    pub fn end_long_waits(&mut self, ctx: &mut Context, committed: BatchNumber) {
        let now = ctx.now;
        while let Some(wait) = self.awaiting_log.pop_front_if(|first| now - first.since > PATIENCE)
        {
            // A log that stands still waits for a server to be given up, and will then catch up.
            let due = if wait.committed < committed { Moment::NEVER } else { now };
            self.run(wait.of, now, |queue| {
                queue.refuse_due(ctx, due);
                Some(Wait::Retry)
            });
        }
    }

    /// Takes note that the batch with the queue's change is committed. The caller then tries to
    /// [`publish`](Self::publish) it.
    #[inline]
    pub fn commit(&mut self, of: Fingerprint) -> Option<&mut Logged> {
        let queue = self.get_mut(of)?;
        queue.stage = match std::mem::take(&mut queue.stage) {
            Stage::Logged(logged) => Stage::Committed(logged),
            other => other,
        };
        if let Stage::Committed(logged) = &mut queue.stage { Some(logged) } else { None }
    }

    /// Hands over the queue's committed change if `may_publish` agrees, and leaves it `Running`.
    #[inline]
    pub fn publish(
        &mut self,
        of: Fingerprint,
        may_publish: impl FnOnce(&Logged) -> bool,
    ) -> Option<Logged> {
        let queue = self.active.get_mut(&of)?;
        let Stage::Committed(logged) = &queue.stage else { return None };
        if !may_publish(logged) {
            self.committed.push(of);
            return None;
        }
        match std::mem::replace(&mut queue.stage, Stage::Running) {
            Stage::Committed(logged) => Some(logged),
            _ => unreachable!("it was committed a moment ago"),
        }
    }

    /// The queues whose changes could not be published so far. The caller tries each again.
    #[inline]
    pub fn take_committed(&mut self) -> Vec<Fingerprint> {
        std::mem::take(&mut self.committed)
    }

    /// Forgets what queues know of a shard that this node has lost. Their writes will be refused.
    pub fn forget(&mut self, shard: ShardId) {
        for (&of, queue) in self.active.iter_mut().filter(|(of, _)| of.shard() == shard) {
            queue.needs_upkeep = false;
            queue.chores.clear();
            if queue.logged().is_some() {
                queue.stage = Stage::Stalled;
                self.stalled.push(of);
            }
        }
    }
}

/// Checking the invariants.
impl KeyQueues {
    /// Each queue is in just the list that its stage says, and the bytes add up.
    pub fn audit(&self) {
        type Belongs = fn(&Stage) -> bool;
        let lists: [(Vec<_>, Belongs); 4] = [
            (self.ready.iter().collect(), |stage| matches!(stage, Stage::Ready)),
            (self.stalled.iter().collect(), |stage| matches!(stage, Stage::Stalled)),
            (self.awaiting_log.iter().map(|it| &it.of).collect(), |it| {
                matches!(it, Stage::AwaitingLog)
            }),
            (self.committed.iter().collect(), |stage| matches!(stage, Stage::Committed(_))),
        ];
        for (list, belongs) in lists {
            let members = self.active.iter().filter(|(_, queue)| belongs(&queue.stage));
            let (members, listed) = (FxHashSet::from_iter(members.map(|(of, _)| of)), list.len());
            assert!(
                members.len() == listed && members == list.into_iter().collect(),
                "a list is wrong"
            );
        }
        for queue in self.active.values() {
            assert!(!matches!(queue.stage, Stage::Running), "a key queue was left running");
            assert_eq!(queue.bytes, queue.writes.iter().map(bytes).sum());
        }
        assert_eq!(self.bytes, self.active.values().map(|queue| queue.bytes).sum());
    }

    /// The changes that are logged and not published, each with whether it is committed.
    pub fn unpublished(&self) -> impl Iterator<Item = (Fingerprint, &Logged, bool)> {
        self.active.iter().filter_map(|(&of, queue)| {
            Some((of, queue.logged()?, matches!(queue.stage, Stage::Committed(_))))
        })
    }

    pub fn in_upkeep(&self) -> impl Iterator<Item = Fingerprint> {
        self.active.iter().filter(|(_, queue)| queue.needs_upkeep).map(|(&of, _)| of)
    }
}
