//! The steps that no caller waits for: relocating and expiring records, and chunks of ids.

use hotshard_channel::pool::Unreadable;
use hotshard_context::owned_record::OwnedRecord;
use hotshard_format::batch::MOST_FRAMING;
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::Seen;
use hotshard_format::slot::Slot;
use hotshard_map::{SegmentState, Space};
use zerocopy::IntoBytes;

use super::room::Cause;
use super::{Known, Pause, WriteStep, is_nameless};
use crate::log::changes::Change;
use crate::shard::index::Candidates;
use crate::upkeep::timers::End;
use crate::write::apply::State;
use crate::write::change::unasked;
use crate::write::ids::{Done, Need, Recent, forgetting_time, lost_until};
use crate::write::work::Readings;

impl WriteStep<'_> {
    /// The most that upkeep adds to the log, or `None` if there is nothing to relocate or expire.
    pub(super) fn plan_upkeep(&mut self, found: &Candidates) -> Option<usize> {
        if let Some(record) = self.slotless_record() {
            return Some(record.get().length() + MOST_FRAMING);
        }
        let is_due =
            |slot: Slot| slot.is_expiring() || self.is_in_victim(slot) || self.is_forfeit(slot);
        if !found.iter().any(|&(_, slot)| is_due(slot) || self.sheds_ids()) {
            self.queue.end_upkeep(self.shard);
            return None;
        }
        found.iter().map(|(_, slot)| slot.size() as usize + MOST_FRAMING).max()
    }

    fn slotless_record(&self) -> Option<&OwnedRecord> {
        let tag = self.id.of.tag();
        self.shard.is_slotless(tag).then(|| Some(&self.shard.cache.get(tag)?.record))?
    }

    /// Whether a record is written again only to be rid of its ids.
    fn sheds_ids(&self) -> bool {
        self.ctx.map.globals.space != Space::Ample
    }

    /// When a value's record is to shed its ids.
    fn end_of_ids(&mut self, record: Record<'_>) -> Option<End> {
        let has_ids = record.role == Role::Value && !record.ids.is_empty();
        let ids = (has_ids && self.sheds_ids()).then(|| Recent::of(self.ctx, record))?;
        self.ids.meet(ids.newest_until());
        Some(End::Ids(ids.newest_until())).filter(|end| !end.left(self.ctx).is_zero())
    }

    fn has_only_old_ids(&self, record: Record<'_>) -> bool {
        record.role == Role::Value
            && !record.ids.is_empty()
            && Recent::new(record.ids, forgetting_time(self.ctx)).as_bytes().is_empty()
    }

    /// Whether it is a lost slot that is to be deleted. Many key queues see one, and only its own tag's may.
    fn is_forfeit(&self, slot: Slot) -> bool {
        slot.is_lost()
            && !slot.is_awaited()
            && slot.tag() == self.id.of.tag()
            && self.shard.renewal.may_delete
    }

    /// The slot to read. A patch moves or gets its timer without its base, which may be a thousand times as long.
    pub(super) fn for_upkeep(&self, slot: Slot, readings: Readings<'_>) -> Slot {
        if !slot.is_patched() || self.is_in_victim(slot.base()) || readings.record(slot).is_some() {
            return slot;
        }
        let sheds = self.sheds_ids() && !self.is_in_victim(slot);
        let may_change =
            |it: Record<'_>| it.has_expired(self.ctx.walls.judging) || sheds && !it.ids.is_empty();
        if readings.record(slot.own()).flatten().is_some_and(may_change) {
            slot
        } else {
            slot.own()
        }
    }

    /// Logs the first relocation or expiry that is due. Either drops the ids whose time has come.
    /// A record that is yet to expire gets a timer.
    pub(super) fn relocate_or_expire<'r>(
        &mut self,
        known: impl ExactSizeIterator<Item = Known<'r>>,
    ) -> Result<(), Pause> {
        if let Some(record) = self.slotless_record().cloned() {
            let tag = self.id.of.tag();
            // It cannot wait for larger tables, since those wait for it.
            let Some((position, old)) = self.shard.vacancy(tag) else {
                self.shard.give_up_slotless(self.ctx, tag);
                return Ok(());
            };
            self.log(position, old, Some(record.get()), Change::Relocation, unasked());
            return Ok(());
        }
        let is_alone = known.len() == 1;
        for (position, slot, record) in known {
            let end = record.and_then(End::of);
            if let Some(End::Ids(until)) = end {
                self.ids.meet(until);
            }
            let expired = end.is_some_and(|end| end.left(self.ctx).is_zero());
            let sheds = self.sheds_ids() && record.is_some_and(|it| self.has_only_old_ids(it));
            if !expired && !sheds && !self.is_in_victim(slot) && !self.is_forfeit(slot) {
                for at in end.into_iter().chain(record.and_then(|it| self.end_of_ids(it))) {
                    self.timers.set(at, self.id.of, slot.size(), self.ctx.config.memory_budget);
                }
                if let Some(tombstone) = record.filter(|_| slot.is_buried()) {
                    self.shard.slack.note(self.ctx, slot, Some(tombstone.length()));
                }
                continue;
            }
            let Some(record) = record else {
                if slot.is_lost()
                    || self.segments_of(slot).any(|row| row.state == SegmentState::Forfeit)
                {
                    self.ctx.counters.forfeits += 1;
                    self.log(position, slot, None, Change::Value(None), unasked());
                    return Ok(());
                }
                self.shard.cleaning.give_up();
                continue;
            };
            if record.role == Role::Patch {
                self.ctx.counters.relocations += 1;
                self.log_upkeep((position, slot), Some(record), Change::Relocation, is_alone);
                return Ok(());
            }
            let mut state = State::of(self.ctx, record);
            self.ids.meet(state.ids.newest_until().max(state.known.unwrap_or_default()));
            state.take_notes(self.ctx, record.key);
            state.expire(self.ctx.walls.judging);
            let length = state.record(record.key).map(|left| left.length());
            let moves_patch = self.moves_patch_alone(slot);
            let may_rewrite = self.may_change(slot, length, Cause::Upkeep);
            // Expired fields stay until the hash may be folded. Without them, nothing would show that its base has slack.
            if moves_patch
                && !(expired && may_rewrite)
                && state.value_length() > 0
                && let Some(patch) = self.encode_patch(slot, record, record)
            {
                self.ctx.counters.relocations += 1;
                let moved = Record { patch: &patch, ..record }.stored();
                self.log_upkeep((position, slot), Some(moved), Change::Relocation, is_alone);
                return Ok(());
            }
            let may_change = may_rewrite || moves_patch;
            // A burial gives nothing back, so no expiry has the last of the reserve for it.
            let buries = !may_change
                && state.is_tombstone()
                && self.may_bury(record, &state)
                && self.may_change(slot, Some(0), Cause::Upkeep);
            if !may_change && !buries {
                self.leave_for_cleaner(slot, state.record(record.key));
                continue;
            }
            let noted = state.noted(self.ctx, record.key);
            let (left, counters) = (state.record(record.key), &mut self.ctx.counters);
            let (left, count) = match (record.role, expired) {
                (Role::Value, true) => (left, &mut counters.expirations),
                (_, true) if state.known.is_some() => (left, &mut counters.relocations),
                (_, true) => (None, &mut counters.id_records_expired),
                (Role::Chunk, false) => (Some(record), &mut counters.relocations),
                (_, false) => (left, &mut counters.relocations),
            };
            *count += 1;
            let change = match expired || left.is_none() {
                _ if buries => Change::Burial,
                true => Change::Value(None),
                false => Change::Relocation,
            };
            let patch = self.patch(slot, Some(record).filter(|_| expired), left);
            let left = left.map(|it| Record { patch: &patch, ..it }.stored());
            noted.into_iter().for_each(|group| self.log.feed(self.ctx, change.stream(), group));
            self.log_upkeep((position, slot), left, change, is_alone);
            return Ok(());
        }
        self.queue.end_upkeep(self.shard);
        Ok(())
    }

    fn log_upkeep(
        &mut self,
        (position, old): (u32, Slot),
        record: Option<Record<'_>>,
        change: Change,
        is_alone: bool,
    ) {
        self.log(position, old, record, change, unasked());
        self.queue.upkeep_has_logged();
        if is_alone {
            self.queue.end_upkeep_when_published();
        }
    }

    /// Leaves a record as it is, although only `left` of it is needed, until it is moved or there is room.
    fn leave_for_cleaner(&mut self, slot: Slot, left: Option<Record<'_>>) {
        self.shard.lacks_timers = true;
        self.shard.slack.note(self.ctx, slot, left.map(|it| it.length()));
        if let Some(at) = left.and_then(End::of).filter(|at| !at.left(self.ctx).is_zero()) {
            self.timers.set(at, self.id.of, slot.size(), self.ctx.config.memory_budget);
        }
    }

    /// The most that the first chore adds to the log, or `None` if it has ended without a step.
    pub(super) fn plan_chore(&mut self) -> Option<usize> {
        let chore = self.queue.chore();
        match self.shard.histories.need(chore) {
            Some(Need::Read) => return Some(0),
            Some(Need::Write(ids)) if self.ctx.map.globals.space.has_room() => {
                return Some(chore.key.len() + size_of_val(ids) + MOST_FRAMING);
            }
            Some(Need::Write(_)) => self.end_chore(Done::Written(None)),
            None => drop(self.queue.pop_chore()),
        }
        None
    }

    pub(super) fn do_chore<'r>(
        &mut self,
        mut known: impl Iterator<Item = Known<'r>> + Clone,
    ) -> Result<(), Pause> {
        let chore = self.queue.chore();
        let any_lost = known.clone().any(|(.., record)| record.is_none());
        let any_awaited = known.clone().any(|(_, slot, _)| slot.is_awaited());
        let any_nameless = known.clone().any(is_nameless);
        let is_own = |record: Record<'_>| record.role == Role::Chunk && record.key == chore.key;
        let own = known.find(|(.., record)| record.is_some_and(is_own));
        if own.is_none() && any_awaited {
            return Err(Pause::TurnAway(Unreadable::ForNow));
        }
        let Some(Need::Write(ids)) = self.shard.histories.need(chore) else {
            let ids = own.and_then(|(.., record)| Some(Seen::all_in(record?.value)));
            self.ctx.counters.id_chunks_read += 1;
            let after_loss = self.shard.renewal.may_delete
                || lost_until(self.ctx, self.ctx.map.ageing.accepted_loss).is_some();
            self.end_chore(Done::Read { seen: ids.or((!any_lost).then_some(&[])), after_loss });
            return Ok(());
        };
        if own.is_none() && any_nameless {
            self.end_chore(Done::Written(None));
            return Ok(());
        }
        let (key, ids) = (chore.key.clone(), ids.to_vec());
        let place = own
            .map(|(position, slot, _)| (position, slot))
            .or_else(|| self.shard.vacancy(self.id.of.tag()));
        let (position, old) = place.ok_or(Pause::Stalled)?;
        let (value, expires) = (ids.as_bytes(), Some(Seen::latest(&ids).as_expiry()));
        let record = Record { key: &key, role: Role::Chunk, value, expires, ..Record::default() };
        let batch = self.log(position, old, Some(record), Change::Value(None), unasked());
        self.ctx.counters.id_chunks_written += 1;
        self.end_chore(Done::Written(Some(batch)));
        Ok(())
    }

    fn end_chore(&mut self, done: Done<'_>) {
        let chore = self.queue.pop_chore().expect("its task is a chore");
        let seed = self.ctx.map.settings.seed;
        self.shard.histories.finish(self.id.of.shard(), &chore, done, self.ids, seed);
    }
}
