//! The first half of a write: it joins its key's lane, which takes turns until it is in the log.

use hotshard_format::Fingerprint;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_format::write::{Error, Write};

use super::apply::put_length;
use super::held::Held;
use super::ids::Done;
use super::lane::{Glimpse, Key, Lanes, Queued, Task};
use super::turn::{Fresh, Pause, Turn, longest_entry};
use super::{Asker, Steward};
use crate::context::Context;
use crate::pool::Unreadable;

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
        if self.shards.get(of.shard()).is_none() || self.lanes.queued_bytes >= QUEUE_BYTES {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        let length = key.len() + write.payload();
        let queued = Queued { asker, key: Key::from_slice(key), write, limit, length };
        self.lanes.queued_bytes += queued.bytes();
        self.lanes.open(of).queue.push_back(queued);
    }

    /// Has the lane relocate its records that are in victims, and delete those that have expired.
    pub(super) fn tidy(lanes: &mut Lanes, held: &mut Held, tag: u32) {
        let lane = lanes.open(Fingerprint::new(held.id, tag));
        held.tidying += u32::from(!std::mem::replace(&mut lane.tidy, true));
    }

    /// Takes in the record for one of a lane's slots, or none if the read failed.
    pub fn lane_read(
        &mut self,
        ctx: &mut Context,
        of: Fingerprint,
        slot: Slot,
        record: Option<Record<'_>>,
    ) {
        match record {
            Some(record) => self.advance_with(ctx, of, Some((slot, record))),
            None if self.lanes.get_mut(of).is_some() => self.lanes.stalled.push(of),
            None => {}
        }
    }

    /// Takes in the start of the record for a lane's slot, or none if the read failed.
    pub fn key_read(
        &mut self,
        ctx: &mut Context,
        of: Fingerprint,
        slot: Slot,
        bytes: Option<&[u8]>,
    ) {
        let Some(lane) = self.lanes.get_mut(of) else { return };
        let Some(bytes) = bytes else { return self.lanes.stalled.push(of) };
        let seen =
            Record::decode_key(bytes).map(|record| (Key::from_slice(record.key), record.expires));
        lane.glimpse = Some(Glimpse { slot, seen });
        self.advance(ctx, of);
    }

    /// Takes a lane that is waiting as far as it can go.
    #[inline]
    pub(super) fn advance(&mut self, ctx: &mut Context, of: Fingerprint) {
        self.advance_with(ctx, of, None);
    }

    /// The same, with a record that has just been read. It is copied only if the lane must wait.
    fn advance_with(&mut self, ctx: &mut Context, of: Fingerprint, fresh: Fresh<'_>) {
        let Some((lane, queued_bytes)) = self.lanes.with_queued_bytes(of) else { return };
        *queued_bytes -= lane.refuse_due(ctx, ctx.now);
        let mut pause = None;
        while pause.is_none()
            && lane.logged.is_none()
            && let Some(task) = lane.task()
        {
            let (log, sketch, ids) = (&mut self.log, &mut self.sketch, &mut self.ids);
            let step = match self.shards.get_mut(of.shard()) {
                Some(held) => {
                    Turn { ctx, held, log, sketch, ids, lane, queued_bytes, of }.step(task, fresh)
                }
                None => Err(Pause::TurnAway(Unreadable::ForNow)),
            };
            let Err(Pause::TurnAway(why)) = step else {
                pause = step.err();
                continue;
            };
            for queued in lane.queue.drain(..) {
                *queued_bytes -= queued.bytes();
                queued.asker.turn_away(ctx, why);
            }
            let (tidy, chores) = (std::mem::take(&mut lane.tidy), std::mem::take(&mut lane.chores));
            if let Some(held) = self.shards.get_mut(of.shard()) {
                held.tidying -= u32::from(tidy);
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
        lane.waiting = pause.is_some();
        if let Some((slot, record)) = fresh.filter(|_| lane.waiting) {
            lane.records.push((slot, Some(record.into())));
        }
        match pause {
            Some(Pause::Stalled) => self.lanes.stalled.push(of),
            Some(Pause::Crowded) => {
                let is_upkeep = lane.task() != Some(Task::Write);
                self.line_up(of, is_upkeep, ctx.now);
            }
            None if lane.logged.is_none() => self.lanes.close(of),
            _ => {}
        }
        for (of, chore) in self.ids.chores.drain(..) {
            self.lanes.open(of).chores.push(chore);
        }
        if std::mem::take(&mut self.ids.progressed) {
            self.unstall.reset();
        }
    }
}
