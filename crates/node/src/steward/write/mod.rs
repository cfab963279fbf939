//! The write path. A write joins its key's queue, which takes steps until the write is in the log.
//! Once that is committed, and nobody can read the old value any more, it is published.

mod apply;
mod bulk;
pub mod ids;
pub mod key_queue;
mod publish;
mod step;
pub mod work;

use hotshard_format::Fingerprint;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Write};

use self::apply::put_length;
use self::bulk::BulkQueue;
use self::ids::{Done, Ids};
use self::key_queue::{KeyQueue, KeyQueues, Wait};
use self::step::{Fresh, Pause, WriteStep, longest_entry};
use self::work::{Key, KeyProbe, Queued};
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
        (asker, limit, yields): (Asker, Moment, bool),
        key: &[u8],
        write: Write,
    ) {
        let settings = &ctx.map.settings;
        let of = Fingerprint::of(key, settings.seed, settings.shards);
        let longest_put = write.steps().iter().map(put_length).max().unwrap_or(0);
        if key.len() + longest_put > longest_entry(settings) {
            return asker.reply(ctx, Err(Error::ValueTooLong));
        }
        if shards.get(of.shard()).is_none() || self.queues.is_full() {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        let length = key.len() + write.payload();
        let queued = Queued { asker, key: Key::from_slice(key), write, limit, length };
        match yields {
            true => self.bulk.push(ctx, of, queued),
            false => self.queues.push_write(of, queued),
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
        self.queues.take_committed().into_iter().for_each(|of| self.publish(ctx, parts, of));
        while !parts.log.is_crowded(ctx)
            && let Some(of) = self.queues.next_awaiting_log()
        {
            self.advance(ctx, parts, of, None);
        }
        self.queues.end_long_waits(ctx, parts.log.committed);
        self.queues.retry_stalled(ctx.now);
        for _ in 0..STRIDES_AT_ONCE {
            if !self.queues.has_ready() {
                break;
            }
            let stride = self.queues.next_ready();
            parts.shards.prefetch_for_writes(stride.iter().copied()).prefetch_searches();
            for &of in &stride {
                let found =
                    parts.shards.get(of.shard()).and_then(|shard| shard.index.find(of.tag()));
                found.iter().flatten().for_each(|&(_, slot)| ctx.prefetch_segment(slot));
            }
            stride.iter().for_each(|&of| self.advance(ctx, parts, of, None));
        }
        self.behind = self.queues.has_ready();
    }

    /// Takes in the start of the record for a key queue's slot.
    #[inline]
    pub fn probed(
        &mut self,
        ctx: &mut Context,
        parts: &mut Parts<'_>,
        of: Fingerprint,
        slot: Slot,
        bytes: &[u8],
    ) {
        let Some(queue) = self.queues.get_mut(of) else { return };
        let seen =
            Record::decode_key(bytes).map(|record| (Key::from_slice(record.key), record.expires));
        queue.probe = Some(KeyProbe { slot, seen });
        self.advance(ctx, parts, of, None);
    }

    /// Takes note that the record for a key queue's slot has no good replica.
    pub fn record_lost(
        &mut self,
        ctx: &mut Context,
        parts: &mut Parts<'_>,
        of: Fingerprint,
        slot: Slot,
    ) {
        self.queues.get_mut(of).into_iter().for_each(|queue| queue.records.push((slot, None)));
        self.advance(ctx, parts, of, None);
    }

    /// Takes a key queue as far as it can go. A record that has just been read for it is copied only
    /// if the queue must wait.
    pub fn advance(
        &mut self,
        ctx: &mut Context,
        parts: &mut Parts<'_>,
        of: Fingerprint,
        fresh: Fresh<'_>,
    ) {
        let (ids, timers) = (&mut self.ids, &mut self.timers);
        self.queues.run(of, ctx.now, |queue| {
            queue.refuse_due(ctx, ctx.now);
            let wait = take_steps(ctx, parts, (ids, timers), (of, queue), fresh);
            if let Some((slot, record)) = fresh.filter(|_| wait.is_some()) {
                queue.records.push((slot, Some(record.into())));
            }
            wait
        });
        self.ids.chores.drain(..).for_each(|(of, chore)| self.queues.push_chore(of, chore));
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
    (of, queue): (Fingerprint, &mut KeyQueue),
    fresh: Fresh<'_>,
) -> Option<Wait> {
    while let Some(task) = queue.task() {
        let Some(shard) = parts.shards.get_mut(of.shard()) else {
            turn_away(ctx, queue, Unreadable::ForNow);
            queue.chores.clear();
            return None;
        };
        let (log, sketch) = (&mut *parts.log, &mut parts.reads.sketch);
        match (WriteStep { ctx, shard, log, sketch, ids, timers, queue, of }).step(task, fresh) {
            Ok(()) => {}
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
    for chore in queue.chores.drain(..) {
        shard.histories.finish(shard.id, &chore, Done::Failed, ids, ctx.map.settings.seed);
    }
}
