//! The write path. A write waits in the inbox for the next cycle. If the index says all that it needs,
//! it is then logged at once. Any other joins its key's queue, which takes steps until it is in the log.
//! Once its batch is committed, and nobody can read the old value any more, it is published.

mod ahead;
mod apply;
mod blind;
mod bulk;
pub mod change;
pub mod ids;
mod import;
mod inbox;
pub mod key_queue;
pub mod outlook;
mod publish;
pub mod queue_table;
mod step;
pub mod work;

use std::time::Duration;

use hotshard_channel::pool::Unreadable;
use hotshard_context::Context;
use hotshard_context::tokens::QueueId;
use hotshard_format::time::Moment;

use self::bulk::BulkQueue;
use self::ids::{Done, Ids};
use self::inbox::Inbox;
use self::key_queue::{KeyQueue, KeyQueues, Wait};
use self::outlook::Outlook;
use self::step::{Pause, WriteStep};
use self::work::{Fresh, Queued};
use super::log::Log;
use super::read::Reads;
use super::shard::{STRIDE, ShardState, Shards};
use super::spare::Spare;
use super::upkeep::timers::Timers;

/// Key queues are run this many strides at a time, so that lookups wait behind no more.
const STRIDES_AT_ONCE: usize = 8;
/// Writes that were left over get a turn for one of them in each so long a time since. They would otherwise be bound by
/// the number of turns, which are few where frames are dear.
const FOR_WRITE: Duration = Duration::from_micros(4);
/// The most that queued writes may add up to. Beyond it they are refused.
const QUEUE_BYTES: usize = 64 << 20;

/// The steward's other parts that a write passes through.
pub struct Parts<'a> {
    pub shards: &'a mut Shards,
    pub log: &'a mut Log,
    pub reads: &'a mut Reads,
}

#[derive(Default)]
pub struct Writes {
    pub inbox: Inbox,
    pub queues: KeyQueues,
    pub bulk: BulkQueue,
    pub ids: Ids,
    pub timers: Timers,
    pub outlook: Outlook,
    behind: bool,
    /// When the last turn left writes that could have gone on, if it did.
    left_over: Option<Moment>,
}

impl Writes {
    /// Whether more writes were ready than the last poll took up.
    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// For how long writes wait for the thread or the log. To gather for a cycle is no such wait.
    #[inline]
    pub fn delay(&self, ctx: &Context) -> Duration {
        let for_thread = || {
            self.inbox.delay(ctx.now).saturating_sub(ctx.pacing.gathering)
                + self.queues.ready_delay()
        };
        self.queues.log_delay(ctx.now) + if self.behind { for_thread() } else { Duration::ZERO }
    }

    pub fn is_empty(&self) -> bool {
        self.inbox.is_empty() && self.queues.is_empty() && self.bulk.is_empty()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.inbox.bytes() + self.queues.bytes() >= QUEUE_BYTES
    }

    /// Lets the bulk writes whose turn has come join their keys' queues.
    pub fn release_bulk(&mut self, ctx: &mut Context, spare: &Spare, log: &Log) {
        let logged = if log.is_crowded() { QUEUE_BYTES } else { 0 };
        while let Some((_, queued)) = self.bulk.next(ctx, spare, logged + self.queues.bytes()) {
            match self.is_full() {
                true => queued.asker.turn_away(ctx, Unreadable::ForNow),
                false => self.queues.push_write(queued),
            }
        }
    }

    /// Takes up the inbox, and runs the key queues that can go on.
    pub fn serve(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        while self.queues.awaits_log() && !parts.log.is_crowded() && !ctx.turn.is_spent() {
            let stride = self.queues.first_awaiting_log();
            self.prefetch_reading(ctx, parts, &stride);
            for _ in stride {
                if !parts.log.is_crowded()
                    && !ctx.turn.is_spent()
                    && let Some(id) = self.queues.next_awaiting_log()
                {
                    self.advance(ctx, parts, id, Fresh::Nothing);
                }
            }
        }
        self.queues.end_long_waits(ctx);
        self.queues.retry_stalled(ctx.now);
        let waited = self.left_over.replace(ctx.now).map_or(Duration::ZERO, |at| ctx.now - at);
        let least = waited.div_duration_f32(FOR_WRITE) as usize;
        self.take_inbox(ctx, parts, least);
        // A hot key's writes of the whole cycle are combined.
        if self.inbox.is_mid_cycle() && !self.inbox.is_behind() && !ctx.turn.is_spent() {
            return self.behind = false;
        }
        for _ in 0..STRIDES_AT_ONCE.max(least / STRIDE) {
            self.queues.give_passes();
            if !self.queues.has_ready() || ctx.turn.is_spent() {
                break;
            }
            let stride = self.queues.next_ready(ctx.now);
            self.prefetch_ready(ctx, parts.shards, &stride);
            stride.iter().for_each(|&id| self.advance(ctx, parts, id, Fresh::Nothing));
        }
        self.queues.give_passes();
        self.queues.refuse_hopeless(ctx);
        let is_put_off = self.queues.awaits_log() && ctx.turn.is_spent();
        self.behind = self.queues.has_ready()
            || self.inbox.is_behind()
            || self.inbox.is_mid_cycle()
            || is_put_off;
        self.left_over.take_if(|_| !self.behind);
    }

    /// Takes a key queue as far as it can go. A record that has just been read for it is copied only
    /// if the queue must wait.
    pub fn advance(
        &mut self,
        ctx: &mut Context,
        parts: &mut Parts<'_>,
        id: QueueId,
        fresh: Fresh<'_>,
    ) {
        let (ids, timers, outlook) = (&mut self.ids, &mut self.timers, self.outlook.at(ctx));
        self.queues.run(id, ctx.now, |queue| {
            let wait = take_steps(ctx, parts, (ids, timers, outlook), (id, queue), fresh);
            let needs_it = !matches!(wait, None | Some(Wait::Publish));
            if needs_it && !matches!(fresh, Fresh::Nothing) {
                queue.kept.get_or_insert_default().add(fresh);
            }
            if let Some(shard) = parts.shards.get_mut(id.of.shard()) {
                shard.index.hold(id.of.tag(), needs_it && !matches!(wait, Some(Wait::Retry)));
            }
            wait
        });
        self.behind |= ctx.turn.is_spent();
        if !self.ids.chores.is_empty() {
            self.ids.chores.drain(..).for_each(|(of, chore)| self.queues.push_chore(of, chore));
        }
        self.ids.moved.send_questions(ctx);
        if std::mem::take(&mut self.ids.progressed) {
            self.queues.retry_soon();
        }
    }
}

#[inline]
fn take_steps(
    ctx: &mut Context,
    parts: &mut Parts<'_>,
    (ids, timers, outlook): (&mut Ids, &mut Timers, &Outlook),
    (id, queue): (QueueId, &mut KeyQueue),
    fresh: Fresh<'_>,
) -> Option<Wait> {
    queue.refuse_due(ctx, ctx.shown());
    while let Some(task) = queue.task() {
        if ctx.turn.is_spent() {
            return Some(Wait::Turn);
        }
        // Each step goes over all the queued writes.
        ctx.turn.pay(queue.writes().len() * size_of::<Queued>());
        let Some(shard) = parts.shards.get_mut(id.of.shard()) else {
            turn_away(ctx, queue, Unreadable::ForNow);
            while queue.pop_chore().is_some() {}
            return None;
        };
        if shard.is_changing(id.of.tag()) {
            return Some(Wait::Publish);
        }
        let (log, sketch) = (&mut *parts.log, &mut parts.reads.sketch);
        let mut step = WriteStep { ctx, shard, log, sketch, ids, timers, outlook, queue, id };
        match step.step(task, fresh) {
            Ok(()) => queue.give_pass_back(),
            Err(Pause::Heavy(kib)) => return Some(Wait::Pass(kib)),
            Err(Pause::Reading) => return Some(Wait::Read),
            Err(Pause::Stalled) => return Some(Wait::Retry),
            Err(Pause::Crowded) => {
                ctx.counters.log_waits += 1;
                return Some(Wait::Log);
            }
            Err(Pause::TurnAway(why)) => {
                turn_away(ctx, queue, why);
                give_up_other_work(ctx, shard, ids, queue);
            }
        }
    }
    queue.is_in_upkeep().then_some(Wait::Publish)
}

fn turn_away(ctx: &mut Context, queue: &mut KeyQueue, why: Unreadable) {
    while let Some(queued) = queue.pop_write() {
        queued.asker.turn_away(ctx, why);
    }
}

fn give_up_other_work(ctx: &Context, shard: &mut ShardState, ids: &mut Ids, queue: &mut KeyQueue) {
    shard.census.doubt();
    queue.end_upkeep(shard);
    while let Some(chore) = queue.pop_chore() {
        shard.histories.finish(shard.id, &chore, Done::Failed, ids, ctx.map.settings.seed);
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::asker::Asker;
    use hotshard_context::testing::with_tables;
    use hotshard_format::Fingerprint;
    use hotshard_format::ids::{RequestId, ShardId};
    use hotshard_format::write::Write;

    use super::*;
    use crate::Steward;

    /// The steward has no shard, so one step ends each write.
    #[test]
    fn a_steward_with_few_turns_takes_more_writes_in_each() {
        let served = |turn: Duration| {
            let (mut steward, ctx) = (Steward::default(), &mut with_tables([]));
            for tag in 0..10_000 {
                let (key, dates, came, length) = Default::default();
                let of = Fingerprint::new(ShardId(0), tag);
                let asker = Asker { peer: Default::default(), request: RequestId(0) };
                let (write, deadline) = (Write::DeleteIfEquals(Vec::new()), Moment::NEVER);
                let queued = Queued { of, asker, key, write, deadline, dates, came, length };
                steward.writes.queues.push_write(queued);
            }
            let each = steward.writes.queues.bytes() / 10_000;
            steward.serve(ctx);
            let before = steward.writes.queues.bytes();
            ctx.now = ctx.now + turn;
            steward.serve(ctx);
            (before - steward.writes.queues.bytes()) / each
        };
        assert_eq!(served(Duration::from_micros(100)), STRIDES_AT_ONCE * STRIDE);
        assert!((1900..=2000).contains(&served(Duration::from_millis(8))));
    }
}
