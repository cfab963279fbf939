//! The first half of a write: it joins its key's key queue, which takes turns until it is in the log.

pub mod apply;
pub mod ids;
pub mod key_queue;
pub mod log_wait;
pub mod publish;
pub mod step;

use hotshard_format::Fingerprint;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Write};

use crate::context::Context;
use crate::pool::Unreadable;
use crate::steward::shard::ShardState;
use crate::steward::write::apply::put_length;
use crate::steward::write::ids::Done;
use crate::steward::write::key_queue::{Key, KeyProbe, KeyQueues, Queued, Task};
use crate::steward::write::step::{Fresh, Pause, WriteStep, longest_entry};
use crate::steward::{Asker, Steward};

/// The most that queued writes may add up to. Beyond it they are refused.
const QUEUE_BYTES: usize = 64 << 20;

impl Steward {
    /// Queues a write from an origin.
    pub fn write(
        &mut self,
        ctx: &mut Context,
        asker: Asker,
        limit: Moment,
        key: &[u8],
        write: Write,
    ) {
        let settings = &ctx.map.settings;
        let of = Fingerprint::of(key, settings.seed, settings.shards);
        if key.len() + write.steps().iter().map(put_length).max().unwrap_or(0)
            > longest_entry(settings)
        {
            return asker.reply(ctx, Err(Error::ValueTooLong));
        }
        if self.shards.get(of.shard()).is_none() || self.queues.queued_bytes >= QUEUE_BYTES {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        let length = key.len() + write.payload();
        let queued = Queued { asker, key: Key::from_slice(key), write, limit, length };
        self.queues.queued_bytes += queued.bytes();
        self.queues.open(of).writes.push_back(queued);
    }

    /// Has the key queue relocate its records that are in victims, and delete those that have expired.
    pub fn ask_upkeep(queues: &mut KeyQueues, held: &mut ShardState, tag: u32) {
        let queue = queues.open(Fingerprint::new(held.id, tag));
        held.in_upkeep += u32::from(!std::mem::replace(&mut queue.needs_upkeep, true));
    }

    /// Takes in the record for one of a key queue's slots, or none if the read failed.
    pub fn lane_read(
        &mut self,
        ctx: &mut Context,
        of: Fingerprint,
        slot: Slot,
        record: Option<Record<'_>>,
    ) {
        match record {
            Some(record) => self.advance_with(ctx, of, Some((slot, record))),
            None if self.queues.get_mut(of).is_some() => self.queues.stalled.push(of),
            None => {}
        }
    }

    /// Takes in the start of the record for a key queue's slot, or none if the read failed.
    pub fn key_read(
        &mut self,
        ctx: &mut Context,
        of: Fingerprint,
        slot: Slot,
        bytes: Option<&[u8]>,
    ) {
        let Some(queue) = self.queues.get_mut(of) else { return };
        let Some(bytes) = bytes else { return self.queues.stalled.push(of) };
        let seen =
            Record::decode_key(bytes).map(|record| (Key::from_slice(record.key), record.expires));
        queue.probe = Some(KeyProbe { slot, seen });
        self.advance(ctx, of);
    }

    /// Takes a key queue that is waiting as far as it can go.
    #[inline]
    pub fn advance(&mut self, ctx: &mut Context, of: Fingerprint) {
        self.advance_with(ctx, of, None);
    }

    /// The same, with a record that has just been read. It is copied only if the key queue must wait.
    fn advance_with(&mut self, ctx: &mut Context, of: Fingerprint, fresh: Fresh<'_>) {
        let Some((queue, queued_bytes)) = self.queues.with_queued_bytes(of) else { return };
        *queued_bytes -= queue.refuse_due(ctx, ctx.now);
        let mut pause = None;
        while pause.is_none()
            && queue.logged.is_none()
            && let Some(task) = queue.task()
        {
            let (log, sketch, ids) = (&mut self.log, &mut self.sketch, &mut self.ids);
            let step = match self.shards.get_mut(of.shard()) {
                Some(held) => WriteStep { ctx, held, log, sketch, ids, queue, queued_bytes, of }
                    .step(task, fresh),
                None => Err(Pause::TurnAway(Unreadable::ForNow)),
            };
            let Err(Pause::TurnAway(why)) = step else {
                pause = step.err();
                continue;
            };
            for queued in queue.writes.drain(..) {
                *queued_bytes -= queued.bytes();
                queued.asker.turn_away(ctx, why);
            }
            let (needs_upkeep, chores) =
                (std::mem::take(&mut queue.needs_upkeep), std::mem::take(&mut queue.chores));
            if let Some(held) = self.shards.get_mut(of.shard()) {
                held.in_upkeep -= u32::from(needs_upkeep);
                for chore in chores {
                    held.histories.finish(
                        of,
                        &chore,
                        Done::Failed,
                        &mut self.ids,
                        ctx.map.settings.seed,
                    );
                }
            }
        }
        queue.waiting = pause.is_some();
        if let Some((slot, record)) = fresh.filter(|_| queue.waiting) {
            queue.records.push((slot, Some(record.into())));
        }
        match pause {
            Some(Pause::Stalled) => self.queues.stalled.push(of),
            Some(Pause::Crowded) => {
                let is_upkeep = queue.task() != Some(Task::Write);
                self.line_up(of, is_upkeep, ctx.now);
            }
            None if queue.logged.is_none() => self.queues.close(of),
            _ => {}
        }
        for (of, chore) in self.ids.chores.drain(..) {
            self.queues.open(of).chores.push(chore);
        }
        if std::mem::take(&mut self.ids.progressed) {
            self.unstall.reset();
        }
    }
}
