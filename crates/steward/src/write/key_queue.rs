//! A key queue holds the writes of one fingerprint that cannot be logged at once. A fingerprint has at
//! most one unpublished change; the writes that arrive meanwhile are then combined into one record.
//!
//! A queue exists only while it has work, and is always in one [`Stage`]. Every change of stage is
//! in this file.
//!
//! ```text
//!                 ┌─────────────── Stalled ◄─────┬───────────┬────────────┐
//!                 ▼ retry                        │           │ failed     │ waited too long
//!   new work ─► Ready ─► Running ─── held up ────┴──────► Reading    AwaitingLog
//!                 ▲       │ │ ▲                              │            │
//!       published │       │ │ └────── answered, or room ─────┴────────────┘
//!    AwaitingPublish ◄────┘ └─► no work
//! ```
//!
//! A running queue goes back to `Ready` when the [turn](hotshard_context::turn) is spent, and by way of
//! `AwaitingPass` if its next step is a heavy one.

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::pace::Every;
use hotshard_channel::pool::Unreadable;
use hotshard_context::Context;
use hotshard_context::tokens::QueueId;
use hotshard_format::Fingerprint;
use hotshard_format::ids::ShardId;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{FINAL_AFTER, Moment, NotAhead, SHORT_LAG};
use hotshard_format::write::Error;
use rustc_hash::{FxHashMap, FxHashSet};

use super::ids::Chore;
use super::queue_table::QueueTable;
use super::work::{Kept, Queued, Task};
use crate::RECHECK;
use crate::shard::{STRIDE, ShardState};

/// The queues that wait for the log are run again after this long, which refuses their overdue writes.
const LOG_WAIT: Duration = Duration::from_millis(250);
/// A step for a write that goes through this many KiB needs a pass. Passes are out for only so many
/// KiB at once, which bounds the records that are being read, and what a light step waits behind.
const HEAVY: u16 = 16;
const PASSES: u32 = 8 << 10;
/// How often the writes that wait for a turn or a pass are looked over, and how long before its limit
/// one is refused, so that its origin hears in time.
const HOPELESS: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(50));
/// Even in an overload a write may wait this long, however short its deadline.
const LEAST_WAIT: Duration = Duration::from_millis(100);

#[derive(Default, PartialEq, Eq)]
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
    /// In the list of those that wait for room in the log's window. They wait here, and not on the pool's
    /// links, where they would hold up reads, heartbeats and barriers.
    AwaitingLog,
    /// In the list of those that wait for a pass.
    AwaitingPass,
    /// Its fingerprint has an unpublished change.
    AwaitingPublish,
}

/// What a queue that still has work waits for.
#[derive(Clone, Copy)]
pub enum Wait {
    Read,
    Retry,
    Turn,
    Publish,
    /// A pass for this many KiB.
    Pass(u16),
    /// Room in the log's window.
    Log,
}

/// Whether a queue is to relocate records in victims and delete expired ones, before any write.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Upkeep {
    #[default]
    Unasked,
    Due,
    /// Its logged change is all that there was to do.
    Ending,
    /// The same two, if the cleaner has asked.
    RelocationDue,
    RelocationEnding,
}

impl Upkeep {
    fn relocates(self) -> bool {
        matches!(self, Self::RelocationDue | Self::RelocationEnding)
    }
}

#[derive(Default)]
pub struct KeyQueue {
    stage: Stage,
    writes: VecDeque<Queued>,
    /// What `writes` count against the limit.
    bytes: u32,
    /// The KiB of the pass that it has, or zero.
    pass: u16,
    upkeep: Upkeep,
    /// Upkeep has logged the last change. Fields may expire faster than changes are published, so the
    /// next expiry waits for a write to have its turn.
    owes_a_turn: bool,
    /// When reads that cannot be logged were looked at, and the time by the wall clock then.
    looked: Option<Box<(Moment, NotAhead)>>,
    /// The chunks of ids to read or write, after upkeep and before any write.
    #[expect(clippy::box_collection, reason = "few queues have any, and all are loaded whole")]
    chores: Option<Box<Vec<Chore>>>,
    pub kept: Option<Box<Kept>>,
}

#[inline]
pub fn is_heavy(bytes: usize) -> bool {
    bytes >> 10 >= HEAVY.into()
}

/// What a write counts against the limit on those that are queued.
#[inline]
pub fn bytes(queued: &Queued) -> u32 {
    (size_of::<KeyQueue>() + size_of::<Queued>() + queued.length) as u32
}

impl KeyQueue {
    /// What its next step is for, unless it has no work.
    #[inline]
    pub fn task(&self) -> Option<Task> {
        let gives_way = || self.owes_a_turn && !self.writes.is_empty();
        if self.upkeep == Upkeep::RelocationDue || self.upkeep == Upkeep::Due && !gives_way() {
            Some(Task::Upkeep)
        } else if self.chores.is_some() {
            Some(Task::Chore)
        } else {
            (!self.writes.is_empty()).then_some(Task::Write)
        }
    }

    #[inline]
    pub fn is_in_upkeep(&self) -> bool {
        self.upkeep != Upkeep::Unasked
    }

    #[inline]
    pub fn writes(&self) -> &VecDeque<Queued> {
        &self.writes
    }

    #[inline]
    pub fn pop_write(&mut self) -> Option<Queued> {
        self.remove_write(0)
    }

    #[inline]
    pub fn remove_write(&mut self, nth: usize) -> Option<Queued> {
        self.owes_a_turn = false;
        self.writes.remove(nth).inspect(|queued| self.bytes -= bytes(queued))
    }

    /// The pass that it needs for its next write and records of `stored` bytes, unless it has one.
    #[inline]
    pub fn lacks_pass(&self, stored: u32) -> Option<u16> {
        let kib = (stored as usize + self.writes.front()?.length) >> 10;
        Some(kib.try_into().unwrap_or(u16::MAX)).filter(|&kib| kib >= HEAVY && self.pass == 0)
    }

    #[inline]
    pub fn give_pass_back(&mut self) {
        self.pass = 0;
    }

    /// The chore that a step for [`Task::Chore`] is about.
    pub fn chore(&self) -> &Chore {
        &self.chores.as_ref().expect("its task is a chore")[0]
    }

    pub fn pop_chore(&mut self) -> Option<Chore> {
        let chore = self.chores.as_mut()?.remove(0);
        self.chores.take_if(|left| left.is_empty());
        Some(chore)
    }

    pub fn end_upkeep(&mut self, shard: &mut ShardState) {
        shard.relocating -= u32::from(self.upkeep.relocates());
        shard.in_upkeep -= u32::from(std::mem::take(&mut self.upkeep) != Upkeep::Unasked);
    }

    /// Has upkeep end when the logged change is published, unless it is asked for again before that.
    pub fn end_upkeep_when_published(&mut self) {
        self.upkeep =
            if self.upkeep.relocates() { Upkeep::RelocationEnding } else { Upkeep::Ending };
    }

    /// The time of an earlier look at which the nth request was here already, or else the present.
    pub fn first_look(&mut self, nth: usize, ctx: &Context) -> NotAhead {
        let has_seen =
            |at: Moment| self.writes.iter().any(|it| it.may_log_nothing() && it.came < at);
        self.looked.take_if(|look| !has_seen(look.0));
        let (at, wall) =
            **self.looked.get_or_insert_with(|| Box::new((ctx.now, ctx.walls.judging)));
        if self.writes[nth].came < at { wall } else { ctx.walls.judging }
    }

    pub fn upkeep_has_logged(&mut self) {
        self.owes_a_turn = true;
    }

    #[inline]
    fn reset(&mut self) {
        assert!(self.task().is_none(), "a key queue ends only when it has no work");
        (self.stage, self.kept, self.owes_a_turn) = (Stage::Ready, None, false);
        // Clearing starts the next writes at the same, warm place.
        self.writes.clear();
        self.writes.shrink_to(8);
    }

    /// Refuses the writes whose limit is no later than `due`, and sends back those that are overdue.
    #[inline]
    pub fn refuse_due(&mut self, ctx: &mut Context, due: Moment) {
        let stamp = ctx.cutoff.at(ctx.shown());
        self.refuse(ctx, Dates { stamp, limit: due });
    }

    /// Refuses the writes that have no later limit, or an earlier stamp even when they are dated anew.
    pub fn refuse(&mut self, ctx: &mut Context, Dates { stamp, limit }: Dates) {
        let aged = ctx.shown().before(SHORT_LAG);
        let passes = |dates: Dates, stamp| dates.stamp >= stamp && dates.limit > limit;
        let all_pass = self.writes.iter().all(|queued| passes(queued.dates, stamp.max(aged)));
        if all_pass || !upheld(Rule::RefuseOverdue) {
            return;
        }
        self.writes.retain_mut(|queued| {
            let renews = queued.date(ctx);
            if passes(queued.dates, stamp) {
                return true;
            }
            self.bytes -= bytes(queued);
            match renews && queued.dates.stamp < stamp {
                true => queued.asker.turn_away(ctx, Unreadable::ForNow),
                false => queued.asker.reply(ctx, Err(Error::TryAgain)),
            }
            false
        });
    }
}

/// The key queues that have work, and a list for each stage that nothing else keeps track of.
#[derive(Default)]
pub struct KeyQueues {
    /// Until then, an origin is taken to refuse live writes for want of this steward's credit.
    pub overloaded_until: Moment,
    active: QueueTable<KeyQueue>,
    ready: VecDeque<QueueId>,
    /// The first so many of them have been ready since then, and the lot before them took this long.
    long_ready: (usize, Moment),
    last_lot: Duration,
    /// It may still name a queue that a read has woken.
    stalled: Vec<QueueId>,
    awaiting_log: VecDeque<(QueueId, Moment)>,
    awaiting_pass: VecDeque<(QueueId, u16)>,
    /// How many queues are `Reading`.
    reading: usize,
    retry: Every,
    hopeless: Every,
    /// When each shard's oldest write came, as of the last survey.
    oldest: FxHashMap<ShardId, Moment>,
    survey: Every,
    /// The sum of the queues' `pass`.
    passes: u32,
    /// The sum of the queues' `bytes`.
    bytes: usize,
}

/// Giving queues work, and looking at them.
impl KeyQueues {
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn is_reading(&self) -> bool {
        self.reading > 0
    }

    pub fn awaits_log(&self) -> bool {
        !self.awaiting_log.is_empty()
    }

    pub fn first_awaiting_log(&self) -> ArrayVec<QueueId, STRIDE> {
        self.awaiting_log.iter().take(STRIDE).map(|wait| wait.0).collect()
    }

    /// For how long queues wait to be run.
    pub fn ready_delay(&self) -> Duration {
        self.last_lot * u32::from(self.has_ready())
    }

    /// For how long they wait for the log. Upkeep may have gone before the one that came first.
    #[inline]
    pub fn log_delay(&self, now: Moment) -> Duration {
        self.awaiting_log.iter().take(STRIDE).map(|wait| now - wait.1).max().unwrap_or_default()
    }

    /// Whether some queue waits for a thing of which no message will tell.
    pub fn needs_recheck(&self) -> bool {
        !self.stalled.is_empty() || !self.awaiting_pass.is_empty()
    }

    #[inline(always)]
    pub fn push_write(&mut self, queued: Queued) {
        self.bytes += bytes(&queued) as usize;
        let (of, is_read) = (queued.of, queued.is_read());
        let queue = self.open(of);
        queue.bytes += bytes(&queued);
        queue.writes.push_back(queued);
        // A read may need nothing of what the queue waits for, and the next retry can be seconds away.
        if is_read && queue.stage == Stage::Stalled {
            queue.stage = Stage::Ready;
            self.ready.extend(self.active.find(of));
        }
    }

    pub fn push_chore(&mut self, of: Fingerprint, chore: Chore) {
        self.open(of).chores.get_or_insert_default().push(chore);
    }

    /// Has the tag's records relocated if they are in victims, and deleted if they have expired.
    pub fn ask_upkeep(&mut self, shard: &mut ShardState, tag: u32) {
        let queue = self.open(Fingerprint::new(shard.id, tag));
        let due = if queue.upkeep.relocates() { Upkeep::RelocationDue } else { Upkeep::Due };
        shard.in_upkeep += u32::from(std::mem::replace(&mut queue.upkeep, due) == Upkeep::Unasked);
    }

    /// Asks for upkeep that also counts in the shard's `relocating`.
    pub fn ask_relocation(&mut self, shard: &mut ShardState, tag: u32) {
        self.ask_upkeep(shard, tag);
        let queue = self.open(Fingerprint::new(shard.id, tag));
        shard.relocating +=
            u32::from(!std::mem::replace(&mut queue.upkeep, Upkeep::RelocationDue).relocates());
    }

    /// Whether a write to the shard that `came` earlier still waits, and has time left. The answer may be a little old.
    pub fn has_write_before(&mut self, ctx: &Context, shard: ShardId, came: Moment) -> bool {
        let pause = RECHECK.max(Duration::from_micros(1) * self.active.len() as u32);
        if self.survey.due(ctx.now, pause) {
            self.oldest.clear();
            let has_time = |it: &&Queued| (ctx.shown()..Moment::NEVER).contains(&it.dates.limit);
            for first in self.active.iter().filter_map(|(_, it)| it.writes.iter().find(has_time)) {
                let oldest = self.oldest.entry(first.of.shard()).or_insert(first.came);
                *oldest = first.came.min(*oldest);
            }
        }
        self.oldest.get(&shard).is_some_and(|oldest| *oldest < came)
    }

    pub fn is_in_upkeep(&self, of: Fingerprint) -> bool {
        self.find(of).and_then(|id| self.get(id)).is_some_and(KeyQueue::is_in_upkeep)
    }

    #[inline]
    pub fn find(&self, of: Fingerprint) -> Option<QueueId> {
        self.active.find(of)
    }

    #[inline]
    pub fn get(&self, id: QueueId) -> Option<&KeyQueue> {
        self.active.get(id)
    }

    #[inline]
    pub fn prefetch(&self, id: QueueId) {
        self.active.prefetch(id);
    }

    #[inline]
    pub fn prefetch_searches(&self, keys: impl Iterator<Item = Fingerprint>) {
        self.active.prefetch_searches(keys);
    }

    pub fn shrink(&mut self) {
        self.active.shrink();
    }
}

/// The changes of stage. Whoever takes a queue from a list must [`run`](Self::run) it.
impl KeyQueues {
    /// The queue, which starts as `Ready` if there was none.
    #[inline]
    fn open(&mut self, of: Fingerprint) -> &mut KeyQueue {
        self.active.open(of, |id| self.ready.push_back(id))
    }

    /// Lets a queue take its `steps`, and puts it where they leave it.
    #[inline]
    pub fn run(
        &mut self,
        id: QueueId,
        now: Moment,
        steps: impl FnOnce(&mut KeyQueue) -> Option<Wait>,
    ) {
        let Some(queue) = self.active.get_mut(id) else { return };
        assert!(
            matches!(
                queue.stage,
                Stage::Ready | Stage::Reading | Stage::AwaitingLog | Stage::Running
            ),
            "a key queue was resumed while it waited for something else"
        );
        self.reading -= usize::from(queue.stage == Stage::Reading);
        queue.stage = Stage::Running;
        let (before, pass) = (queue.bytes, queue.pass);
        let wait = steps(queue);
        if !matches!(wait, Some(Wait::Read | Wait::Turn | Wait::Log)) {
            queue.give_pass_back();
        }
        self.passes -= u32::from(pass - queue.pass);
        self.bytes -= (before - queue.bytes) as usize;
        match wait {
            Some(Wait::Read) => (queue.stage, self.reading) = (Stage::Reading, self.reading + 1),
            Some(Wait::Turn) => {
                queue.stage = Stage::Ready;
                self.ready.push_back(id);
            }
            Some(Wait::Pass(kib)) => {
                queue.stage = Stage::AwaitingPass;
                queue.kept.take_if(|_| self.passes >= PASSES);
                self.awaiting_pass.push_back((id, kib));
            }
            Some(Wait::Retry) => {
                queue.stage = Stage::Stalled;
                self.stalled.push(id);
            }
            Some(Wait::Log) => {
                queue.stage = Stage::AwaitingLog;
                // Upkeep and chores go first, since they make the room that writes need.
                match queue.task() {
                    Some(Task::Write) => self.awaiting_log.push_back((id, now)),
                    _ => self.awaiting_log.push_front((id, now)),
                }
            }
            Some(Wait::Publish) => (queue.stage, queue.kept) = (Stage::AwaitingPublish, None),
            None => {
                queue.reset();
                self.active.close(id);
            }
        }
    }

    #[inline]
    pub fn next_ready(&mut self, now: Moment) -> ArrayVec<QueueId, STRIDE> {
        let (count, since) = match self.long_ready {
            (0, _) => (self.ready.len(), now),
            counted => counted,
        };
        self.last_lot = (now - since).max(self.last_lot * u32::from(count > STRIDE));
        self.long_ready = (count.saturating_sub(STRIDE), since);
        self.ready.drain(..self.ready.len().min(STRIDE)).collect()
    }

    /// Makes queues ready that wait for a pass, while there are passes.
    #[inline]
    pub fn give_passes(&mut self) {
        while let Some((id, kib)) = self.awaiting_pass.pop_front_if(|_| self.passes < PASSES) {
            let queue = self.active.get_mut(id).expect("a queue ends only when it runs");
            (queue.stage, queue.pass) = (Stage::Ready, kib);
            self.passes += u32::from(kib);
            self.ready.push_back(id);
        }
    }

    /// Refuses the writes whose turn or pass will hardly come in time. They would end as unknown. While the
    /// pool has a queue, so would those behind a read or a change of their key.
    ///
    /// In an overload another write takes the place of each that is refused. So none then waits here for long
    /// with less time than its origin would need to learn its fate, were this steward to die.
    #[inline]
    pub fn refuse_hopeless(&mut self, ctx: &mut Context) {
        let is_any_put_off = ctx.turn.is_spent() || !self.awaiting_pass.is_empty();
        let is_overloaded = ctx.now < self.overloaded_until;
        let may_all_wait = is_overloaded || ctx.pool.backlog() >= HOPELESS.0;
        if !(is_any_put_off || may_all_wait) || !self.hopeless.due(ctx.now, HOPELESS.0) {
            return;
        }
        let waiting: Vec<QueueId> = if may_all_wait {
            self.active.iter().filter(|(_, it)| !it.writes.is_empty()).map(|(id, _)| id).collect()
        } else {
            self.ready.iter().chain(self.awaiting_pass.iter().map(|(id, _)| id)).copied().collect()
        };
        for id in waiting {
            let queue = self.active.get_mut(id).expect("a queue ends only when it runs");
            let before = queue.bytes;
            let has_waited = queue.writes.front().is_some_and(|it| ctx.now - it.came > LEAST_WAIT);
            let needed = if is_overloaded && has_waited { FINAL_AFTER } else { HOPELESS.1 };
            queue.refuse_due(ctx, ctx.shown() + needed);
            self.bytes -= (before - queue.bytes) as usize;
        }
    }

    /// Takes note that the queue's read has failed, or that it has waited for the log too long.
    pub fn stall(&mut self, id: QueueId) {
        self.run(id, Moment::NEVER, |_| Some(Wait::Retry));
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
            for id in self.stalled.drain(..) {
                if let Some(queue) = self.active.get_mut(id).filter(|it| it.stage == Stage::Stalled)
                {
                    queue.stage = Stage::Ready;
                    self.ready.push_back(id);
                }
            }
        }
    }

    #[inline]
    pub fn next_awaiting_log(&mut self) -> Option<QueueId> {
        self.awaiting_log.pop_front().map(|wait| wait.0)
    }

    /// Refuses the overdue writes of the queues that have waited long for the log.
    #[inline]
    pub fn end_long_waits(&mut self, ctx: &mut Context) {
        let now = ctx.now;
        while let Some((id, _)) = self.awaiting_log.pop_front_if(|first| now - first.1 > LOG_WAIT) {
            self.run(id, now, |queue| {
                queue.refuse_due(ctx, ctx.shown());
                Some(Wait::Retry)
            });
        }
    }

    /// Takes note that a change of the fingerprint has been published.
    #[inline]
    pub fn published(&mut self, shard: &mut ShardState, of: Fingerprint) {
        let Some(id) = self.find(of) else { return };
        let queue = self.active.get_mut(id).expect("it was there a moment ago");
        if matches!(queue.upkeep, Upkeep::Ending | Upkeep::RelocationEnding) {
            queue.end_upkeep(shard);
        }
        if queue.stage == Stage::AwaitingPublish && queue.task().is_some() {
            queue.stage = Stage::Ready;
            self.ready.push_back(id);
        } else if queue.stage == Stage::AwaitingPublish {
            queue.reset();
            self.active.close(id);
        }
    }

    /// Forgets what queues know of a shard that this node has lost. Their writes will be refused.
    pub fn forget(&mut self, shard: ShardId) {
        let all = self.active.iter().map(|(id, _)| id);
        for id in Vec::from_iter(all.filter(|id| id.of.shard() == shard)) {
            let queue = self.active.get_mut(id).expect("it was there a moment ago");
            (queue.upkeep, queue.chores) = (Upkeep::Unasked, None);
            if queue.stage == Stage::AwaitingPublish {
                queue.stage = Stage::Stalled;
                self.stalled.push(id);
            }
        }
    }
}

/// Checking the invariants.
impl KeyQueues {
    /// Each queue is in just the list that its stage says, and the bytes add up.
    pub fn audit(&self, is_changing: impl Fn(Fingerprint) -> bool) {
        let is_stalled = |id: &QueueId| self.get(*id).is_some_and(|it| it.stage == Stage::Stalled);
        let stalled = FxHashSet::from_iter(self.stalled.iter().copied().filter(is_stalled));
        let lists = [
            (self.ready.iter().copied().collect(), Stage::Ready),
            (Vec::from_iter(stalled), Stage::Stalled),
            (self.awaiting_log.iter().map(|it| it.0).collect(), Stage::AwaitingLog),
            (self.awaiting_pass.iter().map(|it| it.0).collect(), Stage::AwaitingPass),
        ];
        for (list, stage) in lists {
            let members = self.active.iter().filter(|(_, queue)| queue.stage == stage);
            let (members, listed) = (FxHashSet::from_iter(members.map(|(id, _)| id)), list.len());
            assert!(
                members.len() == listed && members == list.into_iter().collect(),
                "a list is wrong"
            );
        }
        for (id, queue) in self.active.iter() {
            assert!(!matches!(queue.stage, Stage::Running), "a key queue was left running");
            assert!(queue.stage != Stage::AwaitingPublish || is_changing(id.of));
            assert_eq!(queue.bytes, queue.writes.iter().map(bytes).sum());
        }
        assert_eq!(
            self.reading,
            self.active.iter().filter(|it| it.1.stage == Stage::Reading).count()
        );
        assert_eq!(self.passes, self.active.iter().map(|(_, queue)| u32::from(queue.pass)).sum());
        assert_eq!(self.bytes, self.active.iter().map(|(_, queue)| queue.bytes as usize).sum());
    }

    pub fn in_upkeep(&self) -> impl Iterator<Item = Fingerprint> {
        self.active.iter().filter(|(_, queue)| queue.upkeep != Upkeep::Unasked).map(|(id, _)| id.of)
    }
}
