//! The write path. A write joins its key's queue, which takes steps until the write is in the log.
//! Once that is committed, and nobody can read the old value any more, it is published.

mod ahead;
mod apply;
mod bulk;
pub mod ids;
pub mod key_queue;
mod publish;
pub mod queue_table;
mod step;
pub mod work;

use hotshard_format::Fingerprint;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Write};

use self::apply::put_value;
use self::bulk::BulkQueue;
use self::ids::{Done, Ids};
use self::key_queue::{KeyQueue, KeyQueues, Wait};
use self::queue_table::QueueId;
use self::step::{Pause, WriteStep, longest_entry};
use self::work::{Fresh, Key, Queued};
use super::Asker;
use super::log::Log;
use super::log::write_back::WriteBack;
use super::read::Reads;
use super::shard::{ShardState, Shards};
use super::spare::Spare;
use super::upkeep::timers::Timers;
use crate::channel::pool::Unreadable;
use crate::context::Context;

/// Key queues are run this many strides at a time, so that lookups wait behind no more.
const STRIDES_AT_ONCE: usize = 8;

/// The steward's other parts that a write passes through.
pub struct Parts<'a> {
    pub shards: &'a mut Shards,
    pub log: &'a mut Log,
    pub write_back: &'a mut WriteBack,
    pub reads: &'a mut Reads,
}

#[derive(Default)]
pub struct Writes {
    pub queues: KeyQueues,
    pub bulk: BulkQueue,
    pub ids: Ids,
    pub timers: Timers,
    behind: bool,
}

impl Writes {
    /// Whether more key queues were ready than the last poll ran.
    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// Queues a write from an origin.
    #[inline]
    pub fn accept(
        &mut self,
        ctx: &mut Context,
        shards: &Shards,
        (asker, deadline, patience): (Asker, Moment, u16),
        key: &[u8],
        write: Write,
    ) {
        let settings = &ctx.map.settings;
        let of = Fingerprint::of(key, settings.seed, settings.shards);
        let longest_put = write.steps().iter().map(|step| put_value(step).len()).max().unwrap_or(0);
        if key.len() + longest_put > longest_entry(settings) {
            return asker.reply(ctx, Err(Error::ValueTooLong));
        }
        if shards.get(of.shard()).is_none() || self.queues.is_full() {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        let length = key.len() + write.payload();
        let (key, dates) = (Key::from_slice(key), Default::default());
        let mut queued = Queued { asker, key, write, deadline, dates, length };
        queued.date(ctx);
        match patience {
            1.. => self.bulk.push(ctx, of, queued, patience),
            0 => self.queues.push_write(of, queued),
        }
    }

    /// Lets the bulk writes whose turn has come join their keys' queues.
    pub fn release_bulk(&mut self, ctx: &mut Context, spare: &Spare) {
        while let Some((of, queued)) = self.bulk.next(ctx, spare) {
            match self.queues.is_full() {
                true => queued.asker.turn_away(ctx, Unreadable::ForNow),
                false => self.queues.push_write(of, queued),
            }
        }
    }

    /// Publishes what may be, and runs the key queues that can go on.
    pub fn serve(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        self.queues.take_committed().into_iter().for_each(|id| self.publish(ctx, parts, id));
        while self.queues.awaits_log() && !parts.log.is_crowded(ctx) && !ctx.turn.is_spent() {
            let stride = self.queues.first_awaiting_log();
            self.prefetch_reading(ctx, parts, &stride);
            for _ in stride {
                if !parts.log.is_crowded(ctx)
                    && !ctx.turn.is_spent()
                    && let Some(id) = self.queues.next_awaiting_log()
                {
                    self.advance(ctx, parts, id, Fresh::Nothing);
                }
            }
        }
        self.queues.end_long_waits(ctx, parts.log.committed);
        self.queues.retry_stalled(ctx.now);
        for _ in 0..STRIDES_AT_ONCE {
            self.queues.give_passes();
            if !self.queues.has_ready() || ctx.turn.is_spent() {
                break;
            }
            let stride = self.queues.next_ready();
            self.prefetch_ready(ctx, parts.shards, &stride);
            stride.iter().for_each(|&id| self.advance(ctx, parts, id, Fresh::Nothing));
        }
        self.queues.give_passes();
        self.queues.refuse_hopeless(ctx);
        let is_put_off = self.queues.awaits_log() && ctx.turn.is_spent();
        self.behind = self.queues.has_ready() || is_put_off;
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
        let (ids, timers) = (&mut self.ids, &mut self.timers);
        self.queues.run(id, ctx.now, |queue| {
            let wait = take_steps(ctx, parts, (ids, timers), (id, queue), fresh);
            if wait.is_some() && !matches!(fresh, Fresh::Nothing) {
                queue.kept.get_or_insert_default().add(fresh);
            }
            wait
        });
        self.behind |= ctx.turn.is_spent();
        if !self.ids.chores.is_empty() {
            self.ids.chores.drain(..).for_each(|(of, chore)| self.queues.push_chore(of, chore));
        }
        if std::mem::take(&mut self.ids.progressed) {
            self.queues.retry_soon();
        }
    }
}

#[inline]
fn take_steps(
    ctx: &mut Context,
    parts: &mut Parts<'_>,
    (ids, timers): (&mut Ids, &mut Timers),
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
        let (log, sketch) = (&mut *parts.log, &mut parts.reads.sketch);
        match (WriteStep { ctx, shard, log, sketch, ids, timers, queue, id }).step(task, fresh) {
            Ok(()) => queue.give_pass_back(),
            Err(Pause::Heavy(kib)) => return Some(Wait::Pass(kib)),
            Err(Pause::Reading) => return Some(Wait::Read),
            Err(Pause::Stalled) => return Some(Wait::Retry),
            Err(Pause::Crowded) => return Some(Wait::Log(log.committed)),
            Err(Pause::TurnAway(why)) => {
                turn_away(ctx, queue, why);
                give_up_other_work(ctx, shard, ids, queue);
            }
        }
    }
    None
}

fn turn_away(ctx: &mut Context, queue: &mut KeyQueue, why: Unreadable) {
    while let Some(queued) = queue.pop_write() {
        queued.asker.turn_away(ctx, why);
    }
}

fn give_up_other_work(ctx: &Context, shard: &mut ShardState, ids: &mut Ids, queue: &mut KeyQueue) {
    queue.end_upkeep(shard);
    while let Some(chore) = queue.pop_chore() {
        shard.histories.finish(shard.id, &chore, Done::Failed, ids, ctx.map.settings.seed);
    }
}
