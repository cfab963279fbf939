//! One step of one key queue: find the key's record, apply the queued writes, and log the result.

mod combine;
mod patch;
mod room;
mod unlogged;
mod upkeep;

use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::pool::{BULKY, Unreadable};
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_context::owned_record::OwnedRecord;
use hotshard_context::purpose::Reader;
use hotshard_context::tokens::QueueId;
use hotshard_format::ids::BatchNumber;
use hotshard_format::packed::LentWrite;
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::Until;
use hotshard_format::slot::Slot;
use hotshard_map::Settings;

use crate::log::Log;
use crate::log::changes::{Change, Reply};
use crate::read::sketch::Sketch;
use crate::shard::ShardState;
use crate::shard::index::Candidates;
use crate::upkeep::timers::Timers;
use crate::write::apply::Terms;
use crate::write::blind::{self, needs_no_value};
use crate::write::change::Logger;
use crate::write::ids::Ids;
use crate::write::key_queue::KeyQueue;
use crate::write::outlook::Outlook;
use crate::write::work::{Fresh, Queued, Readings, Task};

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

/// A slot of the key queue's tag: its position, its content, and its record unless that is lost.
type Known<'a> = (u32, Slot, Option<Record<'a>>);

/// Whether only a record that cannot be read says whose the slot is. Taking it could make another key absent. Taking
/// a second slot would give the key two values once the record is mended, and none that a delete could remove.
fn is_nameless((_, slot, record): Known<'_>) -> bool {
    record.is_none() && !slot.is_lost() && slot.proof().is_none() && upheld(Rule::OneSlotForCopies)
}

/// One step of one key queue.
pub struct WriteStep<'a> {
    pub ctx: &'a mut Context,
    pub shard: &'a mut ShardState,
    pub log: &'a mut Log,
    pub sketch: &'a mut Sketch,
    pub ids: &'a mut Ids,
    pub timers: &'a mut Timers,
    pub outlook: &'a Outlook,
    pub queue: &'a mut KeyQueue,
    pub id: QueueId,
}

/// The most that a key and its value may add up to, so that a batch has room for replies too.
pub fn longest_entry(settings: &Settings) -> usize {
    settings.segment_bytes as usize / 3
}

/// The terms for a write of this key that is applied now.
#[inline]
pub fn terms(ctx: &Context, key: &[u8], until: Until) -> Terms {
    let room = longest_entry(&ctx.map.settings) - key.len();
    Terms { wall: ctx.walls.judging, from: ctx.walls.setting, until, room, turn: ctx.turn.fresh() }
}

#[inline]
fn lone_blind_write(queue: &KeyQueue) -> Option<&Queued> {
    queue.writes().front().filter(|it| queue.writes().len() == 1 && needs_no_value(&it.write))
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
        self.queue.kept = kept;
        result
    }

    fn step_with(&mut self, task: Task, readings: Readings<'_>) -> Result<(), Pause> {
        let reads_only =
            self.log.is_backed_up() || self.outlook.has_late_table(self.ctx, self.shard.id);
        if !self.shard.takes_writes(self.ctx) || reads_only && !self.has_unlogged_read() {
            return Err(Pause::Stalled);
        }
        let found = match self.shard.index.find(self.id.of.tag()) {
            Some(found) => found,
            None => self.find_in_pool(task)?,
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
        if task == Task::Write && !reads_only && self.write_blind()? {
            return Ok(());
        }
        let wanted = match task == Task::Upkeep && !reads_only {
            true => {
                &found.iter().map(|&(at, slot)| (at, self.for_upkeep(slot, readings))).collect()
            }
            false => &found,
        };
        self.read_records(wanted, readings)?;
        if !reads_only {
            self.wait_for_window()?;
        }
        let cached = self.shard.cache.get(self.id.of.tag()).map(|cached| cached.record.clone());
        let known = found.iter().zip(wanted).map(|(&(position, slot), &(_, wanted))| {
            let record = readings.record(wanted).or(slot.is_lost().then_some(None));
            let record = record.unwrap_or_else(|| cached.as_ref().map(OwnedRecord::get));
            (position, slot, record.map(|it| if slot.is_buried() { it.buried() } else { it }))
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

    /// Fetches the tag's buckets. A blind write does with the home alone, if a slot there proves its key.
    fn find_in_pool(&mut self, task: Task) -> Result<Candidates, Pause> {
        let (tag, mut waiter) = (self.id.of.tag(), Waiter::KeyQueue);
        if let Some(only) = lone_blind_write(self.queue).filter(|_| task == Task::Write) {
            let index = &self.shard.index;
            if let Some(found) = index.find_sure(tag, blind::suffices(self.ctx, &only.key)) {
                return Ok(found);
            }
            if index.lacks_home(tag) && !self.shard.needs_all_buckets {
                waiter = Waiter::BlindWrite;
            }
        }
        self.shard.fetch_buckets(self.ctx, self.id.of, waiter)?;
        Err(Pause::Reading)
    }

    /// Logs the queue's only write with no read if it can, and says whether it did.
    #[inline]
    fn write_blind(&mut self) -> Result<bool, Pause> {
        let (only, tag) = (lone_blind_write(self.queue), self.id.of.tag());
        let only = only.filter(|it| !super::ids::is_outrun(self.ctx, &it.write));
        let place = only.and_then(|it| blind::place(self.ctx, self.shard, tag, &it.key));
        let Some(place) = place else { return Ok(false) };
        self.wait_for_window()?;
        let queued = self.queue.pop_write().expect("it was there a moment ago");
        let Self { ctx, shard, log, timers, sketch, .. } = self;
        let write = (&queued.key[..], LentWrite { write: queued.write, value: None });
        let logger = Logger { ctx, shard, log, timers };
        logger.write_blind(sketch, (queued.of, place), write, (queued.asker, queued.dates));
        Ok(true)
    }

    /// Refuses the writes that would hardly be published in time, or that are older than the steward's
    /// hold on the shard. Says whether none is left.
    #[inline]
    fn refuse_late(&mut self, stored: u32) -> bool {
        let length = self.queue.writes().front().map_or(0, |queued| queued.length);
        let ahead = self.outlook.time_needed(length.max(stored as usize));
        let now = self.ctx.shown();
        let stamp = self.ctx.cutoff.of_heir(self.shard.id, now).unwrap_or_default();
        self.queue.refuse(self.ctx, Dates { stamp, limit: now + ahead });
        self.queue.writes().is_empty()
    }

    /// This comes after the reads, so that a key queue waits for the log only once.
    #[inline]
    fn wait_for_window(&self) -> Result<(), Pause> {
        if self.log.is_crowded() { Err(Pause::Crowded) } else { Ok(()) }
    }

    /// Makes sure that each slot's record is read, cached or lost. A tag is never taken for the key.
    /// It takes the whole record, since only its checksum vouches for its key and its ids.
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

    fn log(
        &mut self,
        position: u32,
        old: Slot,
        record: Option<Record<'_>>,
        change: Change,
        applied: (impl IntoIterator<Item = Reply>, Dates),
    ) -> BatchNumber {
        let Self { ctx, shard, log, timers, id, .. } = self;
        Logger { ctx, shard, log, timers }.log(
            id.of.tag(),
            (position, old),
            record,
            change,
            applied,
        )
    }
}
