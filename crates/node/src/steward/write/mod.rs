//! The write path. A write waits in the inbox for the next cycle. If the index says all that it needs,
//! it is then logged at once. Any other joins its key's queue, which takes steps until it is in the log.
//! Once its batch is committed, and nobody can read the old value any more, it is published.

mod ahead;
mod apply;
mod blind;
mod bulk;
pub mod change;
pub mod ids;
mod inbox;
pub mod key_queue;
pub mod outlook;
mod publish;
pub mod queue_table;
mod step;
pub mod work;

use self::bulk::BulkQueue;
use self::ids::{Done, Ids};
use self::inbox::Inbox;
use self::key_queue::{KeyQueue, KeyQueues, Wait};
use self::outlook::Outlook;
use self::step::{Pause, WriteStep};
use self::work::{Fresh, Queued};
use super::log::Log;
use super::read::Reads;
use super::shard::{ShardState, Shards};
use super::spare::Spare;
use super::upkeep::timers::Timers;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::context::tokens::QueueId;

/// Key queues are run this many strides at a time, so that lookups wait behind no more.
const STRIDES_AT_ONCE: usize = 8;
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
}

impl Writes {
    /// Whether more writes were ready than the last poll took up.
    pub fn is_behind(&self) -> bool {
        self.behind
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
        let logged = if log.is_crowded(ctx) { QUEUE_BYTES } else { 0 };
        while let Some((_, queued)) = self.bulk.next(ctx, spare, logged + self.queues.bytes()) {
            match self.is_full() {
                true => queued.asker.turn_away(ctx, Unreadable::ForNow),
                false => self.queues.push_write(queued),
            }
        }
    }

    /// Takes up the inbox, and runs the key queues that can go on.
    pub fn serve(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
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
        self.take_inbox(ctx, parts);
        // A hot key's writes of the whole cycle are combined.
        if self.inbox.is_mid_cycle() && !self.inbox.is_behind() && !ctx.turn.is_spent() {
            return self.behind = false;
        }
        for _ in 0..STRIDES_AT_ONCE {
            self.queues.give_passes();
            if !self.queues.has_ready() || ctx.turn.is_spent() {
                break;
            }
            let stride = self.queues.next_ready(ctx.now);
            self.prefetch_ready(ctx, parts.shards, &stride);
            stride.iter().for_each(|&id| self.advance(ctx, parts, id, Fresh::Nothing));
        }
        self.queues.give_passes();
        for idle in self.queues.refuse_hopeless(ctx) {
            self.advance(ctx, parts, idle, Fresh::Nothing);
        }
        let is_put_off = self.queues.awaits_log() && ctx.turn.is_spent();
        self.behind = self.queues.has_ready()
            || self.inbox.is_behind()
            || self.inbox.is_mid_cycle()
            || is_put_off;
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
            Err(Pause::Crowded) => return Some(Wait::Log(log.committed)),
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
    use std::time::Duration;

    use hotshard_format::Fingerprint;
    use hotshard_format::ids::{RequestId, ShardId};
    use hotshard_format::packed::PackedWrite;
    use hotshard_format::peer::SentWrite;
    use hotshard_format::time::Moment;
    use hotshard_format::write::Write;
    use hotshard_map::{Placement, Shard, Tables};

    use super::*;
    use crate::Config;
    use crate::context::asker::Asker;

    /// Has 10,000 writes `come` to a steward, and returns how many turns of this length it needs to answer them.
    fn turns(millis: u64, come: impl Fn(&mut Writes, &mut Context, u32)) -> usize {
        let (mut writes, ctx) = (Writes::default(), &mut Context::new(Config::for_tests()));
        let (epoch, draft, retabled, handed_over, start, (steward, born)) = Default::default();
        let (placement, tables) = (Placement { steward, owned: true }, Tables::new(born, 0, []));
        ctx.map.shards.push(Shard {
            placement,
            epoch,
            tables,
            draft,
            retabled,
            handed_over,
            start,
        });
        ctx.map.settings.shards = 1;
        (1..=10_000).for_each(|nth| come(&mut writes, ctx, nth));
        let (shards, log, reads) = &mut Default::default();
        let turns = (1..100).find(|_| {
            writes.serve(ctx, &mut Parts { shards, log, reads });
            writes.queues.audit(|_| false);
            (ctx.now, ctx.turn) = (ctx.now + Duration::from_millis(millis), ctx.turn.fresh());
            writes.is_empty()
        });
        turns.unwrap()
    }

    #[test]
    fn a_starved_steward_does_not_let_its_inbox_grow_old() {
        let come = |writes: &mut Writes, ctx: &mut Context, nth: u32| {
            let mut frame = Vec::new();
            let write = PackedWrite::new(b"key", &Write::Increment(1), Duration::ZERO).unwrap();
            write.encode(RequestId(nth.into()), Moment::NEVER, &mut frame);
            writes.inbox.push(ctx, Default::default(), SentWrite::take(&frame).unwrap().0);
            writes.inbox.prove(ctx);
        };
        assert_eq!([turns(10, come), turns(200, come)], [23, 4]);
    }

    #[test]
    fn a_starved_steward_does_not_let_its_ready_key_queues_grow_old() {
        let come = |writes: &mut Writes, ctx: &mut Context, nth: u32| {
            let (peer, key, dates, length) = Default::default();
            let (of, write) = (Fingerprint::new(ShardId(0), nth), Write::Increment(1));
            let (asker, deadline) = (Asker { peer, request: RequestId(0) }, Moment::NEVER);
            let came = ctx.now;
            writes.queues.push_write(Queued {
                of,
                asker,
                key,
                write,
                deadline,
                dates,
                came,
                length,
            });
        };
        assert_eq!([turns(5, come), turns(100, come)], [40, 4]);
    }
}
