//! One step of one key queue: find the key's record, apply the queued writes, and log the result.

mod combine;
mod unlogged;
mod upkeep;

use std::borrow::Cow;
use std::time::Duration;

use hotshard_format::batch::{Entry, USUAL_REPLY, USUAL_UPDATE, Update};
use hotshard_format::ids::BatchNumber;
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_map::Settings;

use crate::channel::pool::{BULKY, Unreadable};
use crate::context::Context;
use crate::cutoff::Dates;
use crate::owned_record::OwnedRecord;
use crate::purpose::Reader;
use crate::steward::log::Log;
use crate::steward::log::streams::Stream;
use crate::steward::read::sketch::Sketch;
use crate::steward::shard::ShardState;
use crate::steward::shard::index::Candidates;
use crate::steward::upkeep::clean::footprint;
use crate::steward::upkeep::timers::{End, Timers};
use crate::steward::write::ids::Ids;
use crate::steward::write::key_queue::KeyQueue;
use crate::steward::write::queue_table::QueueId;
use crate::steward::write::work::{Change, Fresh, Logged, Readings, Replies, Task};
use crate::steward::{Asker, Waiter};

/// A logged write cannot be refused, and has yet to stand in the servers' queues: for its append, and perhaps
/// for its swap. So it needs this many times their length before its limit, up to half the longest deadline.
const QUEUES_AHEAD: (u32, Duration) = (3, Duration::from_millis(900));

/// Why a key queue cannot go on now.
pub enum Pause {
    Reading,
    Stalled,
    /// The log's window is full.
    Crowded,
    /// It is about to go through this many KiB, and needs a pass for that.
    Heavy(u16),
    /// Its writes cannot be served here.
    TurnAway(Unreadable),
}

/// The replies to the writes of one change, and the earliest of their dates.
type Applied = (Replies, Dates);

/// A slot of the key queue's tag: its position, its content, and its record unless that is lost.
type Known<'a> = (u32, Slot, Option<Record<'a>>);

/// One step of one key queue.
pub struct WriteStep<'a> {
    pub ctx: &'a mut Context,
    pub shard: &'a mut ShardState,
    pub log: &'a mut Log,
    pub sketch: &'a mut Sketch,
    pub ids: &'a mut Ids,
    pub timers: &'a mut Timers,
    pub queue: &'a mut KeyQueue,
    pub id: QueueId,
}

/// The most that a key and its value may add up to, so that a batch has room for replies too.
pub fn longest_entry(settings: &Settings) -> usize {
    settings.segment_bytes as usize / 3
}

impl From<Unreadable> for Pause {
    fn from(why: Unreadable) -> Self {
        if why == Unreadable::Lost { Self::TurnAway(why) } else { Self::Stalled }
    }
}

impl WriteStep<'_> {
    #[inline]
    pub fn step(&mut self, task: Task, fresh: Fresh<'_>) -> Result<(), Pause> {
        let kept = self.queue.kept.take();
        let result = self.step_with(task, Readings(fresh, kept.as_deref()));
        self.queue.kept = kept.filter(|_| self.queue.logged().is_none());
        result
    }

    fn step_with(&mut self, task: Task, readings: Readings<'_>) -> Result<(), Pause> {
        let reads_only = self.log.is_backed_up() || self.has_late_table();
        if !self.shard.takes_writes(self.ctx) || reads_only && !self.has_unlogged_read() {
            return Err(Pause::Stalled);
        }
        let Some(found) = self.shard.index.find(self.id.of.tag()) else {
            self.shard.fetch_buckets(self.ctx, self.id.of, Waiter::KeyQueue)?;
            return Err(Pause::Reading);
        };
        let stored = found.iter().map(|(_, slot)| slot.size()).sum();
        if task == Task::Write && self.refuse_late(stored) {
            return Ok(());
        }
        let most_bytes = match task {
            Task::Upkeep => self.plan_upkeep(&found),
            Task::Chore => self.plan_chore(),
            Task::Write => Some(self.most_bytes(&found)),
        };
        let Some(most_bytes) = most_bytes else { return Ok(()) };
        let reads_only = reads_only || !self.log.admits(most_bytes);
        if reads_only && !self.has_unlogged_read() {
            return Err(Pause::Stalled);
        }
        if task == Task::Write {
            self.queue.lacks_pass(stored).map(Pause::Heavy).map_or(Ok(()), Err)?;
        }
        self.read_records(&found, readings)?;
        if !reads_only {
            self.wait_for_window()?;
        }
        let cached = self.shard.cache.get(self.id.of.tag()).map(|cached| cached.record.clone());
        let known = found.iter().map(|&(position, slot)| {
            let record = readings.record(slot).or(slot.is_lost().then_some(None));
            (position, slot, record.unwrap_or_else(|| cached.as_ref().map(OwnedRecord::get)))
        });
        let result = match task {
            _ if reads_only => self.read_unlogged(known),
            Task::Upkeep => self.relocate_or_expire(known),
            Task::Chore => self.do_chore(known),
            Task::Write => self.combine(known),
        };
        self.ctx.turn.pay(stored as usize);
        result
    }

    /// A change could not be published now. While it is not logged, it can still be refused in time.
    #[inline]
    fn has_late_table(&self) -> bool {
        let tables = &self.ctx.shard(self.shard.id).tables.replicas;
        tables.iter().any(|table| self.ctx.pool.is_stuck(table.server, self.ctx.now))
    }

    /// Refuses the writes that would hardly be published in time, or that are older than the steward's
    /// hold on the shard. Says whether none is left.
    /// Bulky records need twice as long, since a few that meet on one server double its queue.
    #[inline]
    fn refuse_late(&mut self, stored: u32) -> bool {
        let length = self.queue.writes().front().map_or(0, |queued| queued.length);
        let times = QUEUES_AHEAD.0 << u32::from(length.max(stored as usize) >= BULKY as usize);
        let ahead = (times * self.ctx.pool.backlog()).min(QUEUES_AHEAD.1);
        let now = self.ctx.shown();
        let stamp = self.ctx.cutoff.of_heir(self.shard.id, now).unwrap_or_default();
        self.queue.refuse(self.ctx, Dates { stamp, limit: now + ahead });
        self.queue.writes().is_empty()
    }

    /// This comes after the reads, so that a key queue waits for the log only once.
    #[inline]
    fn wait_for_window(&self) -> Result<(), Pause> {
        if self.log.is_crowded(self.ctx) { Err(Pause::Crowded) } else { Ok(()) }
    }

    /// Makes sure that each slot's record is read, cached or lost. A tag is never taken for the key.
    /// Even a put needs the whole record, since only its checksum vouches for its key and its ids.
    #[inline]
    fn read_records(&mut self, found: &Candidates, readings: Readings<'_>) -> Result<(), Pause> {
        for &(_, slot) in found {
            if readings.record(slot).is_some() || self.shard.cache.get(self.id.of.tag()).is_some() {
                continue;
            }
            // It is too dear to read for a change that is then refused at the log.
            if slot.size() >= BULKY && !self.has_unlogged_read() {
                self.wait_for_window()?;
            }
            match self.ctx.read_record(slot, Reader::Write(self.id, slot)) {
                Ok(()) => return Err(Pause::Reading),
                Err(Unreadable::ForNow) => return Err(Pause::Stalled),
                Err(Unreadable::Lost) => {}
            }
        }
        Ok(())
    }

    /// Appends the slot's next content and the replies to the open batch. A change of value also
    /// recalls the key's copies, while the batch is on its way.
    fn log(
        &mut self,
        position: u32,
        old: Slot,
        record: Option<Record<'_>>,
        change: Change,
        (replies, dates): Applied,
    ) -> BatchNumber {
        let (ctx, shard, tag) = (&mut *self.ctx, &mut *self.shard, self.id.of.tag());
        let stream = match change {
            Change::Relocation => Stream::Moved,
            Change::Value(Some(_)) => Stream::Hot,
            Change::Value(None) => Stream::New,
        };
        let lead = self.log.lead();
        let (batch, builder) = self.log.open_batch(self.id, stream, dates);
        let new = record.map_or(Slot::UNUSED, |record| builder.record(tag, record, &ctx.checksums));
        let new = match shard.index.shape().is_former {
            true => new.after(old),
            false => new.with_version(lead + batch.0),
        };
        builder.entry(&Entry::Update(Update {
            shard: shard.id,
            epoch: shard.epoch,
            position,
            slot: new,
        }));
        for (Asker { peer, request }, result) in &replies {
            let (origin, request, result) = (peer.incarnation, *request, Cow::Borrowed(result));
            builder.entry(&Entry::Reply { origin, request, result });
        }
        self.log.close_if_long(ctx);
        ctx.counters.records += 1;
        if let Some(at) = record.and_then(End::of) {
            self.timers.set(at, self.id.of, new.size(), ctx.config.memory_budget);
            if stream != Stream::Moved {
                self.timers.written.0 += 1;
                self.timers.written.1 += u64::from(new.size());
            }
        }
        let room = |slot: Slot| match slot.is_empty() {
            true => 0,
            false => i64::from(footprint(slot.size(), ctx.map.settings.segment_bytes)),
        };
        ctx.grown += room(new) - room(old);
        if !replies.is_empty()
            || record.is_some_and(|it| it.role == Role::Chunk) && stream != Stream::Moved
        {
            let bytes = record.map_or(0, |record| record.length())
                + USUAL_UPDATE
                + USUAL_REPLY * replies.len();
            ctx.counters.stored_bytes += bytes as u64;
        }
        shard.note_logged((position, old), batch);
        if let Some(entry) = shard.cache.get_mut(tag).filter(|_| matches!(change, Change::Value(_)))
        {
            entry.written(ctx.peers.len());
            entry.recall(ctx, self.id.of);
        }
        self.queue.log(Logged {
            batch,
            stamp: dates.stamp,
            position,
            old,
            new,
            awaited: 0,
            change,
            replies,
        });
        batch
    }
}
