//! The step that applies a key's queued writes as one group, and logs one record for them all.

use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::pool::Unreadable;
use hotshard_context::large_replies::{LARGE_REPLY, large_bytes};
use hotshard_format::batch::{MOST_FRAMING, MOST_REPLY};
use hotshard_format::record::{Record, Role};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::seen::Until;
use hotshard_format::slot::Slot;
use hotshard_format::time::Uptime;
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_map::Space;
use smallvec::SmallVec;

use super::room::{Cause, only_deletes};
use super::{Known, Pause, WriteStep, is_nameless, longest_entry, terms};
use crate::log::changes::{Change, Reply};
use crate::shard::index::Candidates;
use crate::upkeep::timers::End;
use crate::write::apply::{State, growth, is_blind, returns_value};
use crate::write::ids::{self, Gate, Passage, lost_until, remember_until};
use crate::write::import;
use crate::write::work::{Key, Queued};

type Replies = SmallVec<[Reply; 4]>;

/// One key, while its writes are applied.
struct Group<'a> {
    key: &'a [u8],
    state: State<'a>,
    gate: Gate<'a>,
    has_place: bool,
    /// The pool has the room for a tombstone.
    may_leave_record: bool,
    /// The key's record, which may stand in for one.
    own: Option<Record<'a>>,
    /// The key's record may be one whose replicas are both gone.
    lost: bool,
    /// Nothing shows whether such a record's slot is the key's, so not even a put has a slot to go to.
    lacks_slot: bool,
}

impl WriteStep<'_> {
    /// The most that the queued writes can add to the log in one step: a record, its update, and replies.
    #[inline]
    pub(super) fn most_bytes(&self, found: &Candidates) -> usize {
        let stored = found.iter().map(|(_, slot)| slot.size() as usize).max().unwrap_or(0);
        let (mut written, mut grown, mut results, mut values, mut new_ids) = (0, 0, 0, 0, 0);
        for queued in self.queue.writes() {
            written = queued.length.max(written);
            results += usize::from(matches!(queued.write, Write::Atomic(_)));
            for step in queued.write.steps() {
                (grown, results) = (grown + growth(step), results + 1);
                values += usize::from(returns_value(step));
                new_ids += step.sought_ids().count();
            }
        }
        let (settings, ample) = (&self.ctx.map.settings, self.ctx.map.globals.space.has_room());
        let longest = longest_entry(settings);
        let value = if ample { (stored.max(written) + grown).min(longest) } else { stored };
        // In a shortage no record grows, and deletes must leave the cleaner room to move records to.
        let record = if ample {
            value + ids::most_bytes(settings, stored, new_ids)
        } else {
            longest.max(stored)
        };
        let longest_reply =
            MOST_REPLY + if results > self.queue.writes().len() { longest } else { value };
        let replies = results * MOST_REPLY + values * value;
        record + MOST_FRAMING + replies.min(self.most_replies() + longest_reply)
    }

    /// Writes are combined until their replies are this long.
    fn most_replies(&self) -> usize {
        self.ctx.map.settings.segment_bytes as usize / 8
    }

    /// Applies the leading writes that have the same key, and logs what they leave.
    pub(super) fn combine<'r>(
        &mut self,
        mut known: impl ExactSizeIterator<Item = Known<'r>> + Clone,
    ) -> Result<(), Pause> {
        let key = Key::from_slice(&self.queue.writes()[0].key);
        let (slots, any_lost) = (known.len(), known.clone().any(|(.., record)| record.is_none()));
        let is_own = |record: Record<'_>| record.key == &key[..] && record.role != Role::Chunk;
        let all = known.clone();
        let own = known.find(|(.., record)| record.is_some_and(is_own));
        if own.is_none() && all.clone().any(|(_, slot, _)| slot.is_awaited()) {
            return Err(Pause::TurnAway(Unreadable::ForNow));
        }
        let (mut state, place) = match own {
            Some((position, slot, Some(mut record))) => {
                if !upheld(Rule::PutKeepsIds) && is_blind(&self.queue.writes()[0].write) {
                    record.ids = &[];
                }
                (State::of(self.ctx, record), Some((position, slot)))
            }
            _ => {
                // A reader may still have a copy of a record that is lost, and a blind write would take its slot.
                let proof = upheld(Rule::OneSlotForCopies).then(|| self.ctx.checksums.of_key(&key));
                let lost =
                    all.clone().find(|(_, slot, _)| proof.is_some() && slot.proof() == proof);
                let place = lost.map(|(position, slot, _)| (position, slot));
                (State::default(), place.or_else(|| self.shard.vacancy(self.id.of.tag())))
            }
        };
        state.take_notes(self.ctx, &key);
        let (old, expired) =
            (place.map_or(Slot::UNUSED, |it| it.1), state.expire(self.ctx.walls.judging));
        let may_leave_record = self.has_claim(old, 0, Cause::Request);
        let own_record = own.and_then(|(.., record)| record);
        if expired && !may_leave_record && state.record(&key).is_some() {
            let is_delete = matches!(self.queue.writes()[0].write, Write::Delete { .. });
            let buries = (is_delete || state.is_tombstone())
                && own_record.is_some_and(|it| self.may_bury(it, &state));
            if !(buries || is_delete && state.ids.as_bytes().is_empty()) {
                return self.read_unlogged(all);
            }
        }
        self.ctx.counters.expirations += u64::from(expired);
        if expired && matches!(self.queue.writes()[0].write, Write::Inspect) {
            own_record.inspect(|record| self.timers.note_lookup(*record, self.ctx.walls.judging));
        }
        let (has_place, lost) = (place.is_some(), own.is_none() && any_lost);
        let lacks_slot =
            lost && place.is_none_or(|it| it.1.is_empty()) && all.clone().any(is_nameless);
        let lost_ids = own.is_none().then(|| self.lost_ids(all)).flatten();
        if let Some(loss) = lost_ids {
            state.ids.lose(self.ctx, loss);
        }
        if lost || lost_ids.is_some() {
            // The ids went with the record. Logging what is left of them would make the key absent.
            self.shard.histories.forget(&key, self.ids);
        }
        let (parts, closed) = ((&mut self.shard.histories, &mut *self.ids), self.log.open_number());
        let (gate, changed) =
            Gate::open(self.ctx, (self.shard.id, &key), &mut state.ids, parts, closed);
        state.changed |= changed && has_place;
        let mut group = Group {
            key: &key,
            state,
            gate,
            may_leave_record,
            own: own_record,
            has_place,
            lost,
            lacks_slot,
        };
        let queued = self.queue.writes().len();
        let (replies, dates) = self.apply_queued(&mut group);
        let Group { mut state, gate, .. } = group;
        self.ids.meet(state.ids.newest_until().max(state.known.unwrap_or_default()));
        let parts = (&mut self.shard.histories, &mut *self.ids);
        gate.close(self.ctx, &state.ids, self.queue.writes().is_empty(), parts);
        self.count(&state, replies.len());
        let Some((position, old)) = place.filter(|_| state.changed) else {
            if self.queue.writes().len() == queued {
                return Err(Pause::Stalled);
            }
            for (asker, result) in replies {
                asker.reply(self.ctx, result);
            }
            return Ok(());
        };
        let noted = state.noted(self.ctx, &key);
        let record = state.record(&key);
        let patch = self.patch(old, own_record, record);
        let record = record.map(|it| Record { patch: &patch, ..it });
        let hot = replies.len() > 1
            || self.shard.cache.get(self.id.of.tag()).is_some()
            || self.sketch.sees(self.id.of);
        let is_alone = slots == usize::from(own.is_some());
        let cached = record.filter(|record| hot && is_alone && record.role == Role::Value);
        if let Some(at) = own_record.and_then(End::of).filter(|_| is_alone) {
            self.timers.cancel(at, self.id.of);
        }
        let (counters, added) = (&mut self.ctx.counters, state.ids.added as u64);
        let seconds = added.saturating_mul(self.ctx.config.remember_ids_for.as_secs());
        counters.ids_taken += added;
        counters.id_seconds = counters.id_seconds.saturating_add(seconds);
        // Ids stay in a record until it is next written, which a crowded pool cannot wait for.
        if state.ids.added > 0 && self.ctx.map.globals.space == Space::Crowded {
            let at = End::Ids(state.ids.newest_until());
            let size = record.map_or(0, |record| record.length() as u32);
            self.timers.set(at, self.id.of, size, self.ctx.config.memory_budget);
        }
        let buries = !may_leave_record && self.buries(own_record, &state);
        let change = if buries { Change::Burial } else { Change::Value(cached.map(Into::into)) };
        noted.into_iter().for_each(|group| self.log.feed(self.ctx, change.stream(), group));
        self.log(position, old, record.map(Record::stored), change, (replies, dates));
        Ok(())
    }

    /// When a key that has no record may have lost ids with one, if those can still be repeated. Nothing
    /// tells them from new ids, so the key takes neither, and its next record says so.
    fn lost_ids<'r>(&self, known: impl Iterator<Item = Known<'r>>) -> Option<Uptime> {
        let ageing = self.ctx.map.ageing;
        let is_gone =
            |slot: Slot| !slot.is_lost() && self.segments_of(slot).any(|it| it.replicas.is_empty());
        let unaccepted = known.filter(|(.., record)| record.is_none()).map(|(_, slot, _)| {
            if is_gone(slot) { ageing.last_loss.unwrap_or_default() } else { ageing.uptime }
        });
        let deleting = self.shard.renewal.may_delete.then_some(ageing.uptime);
        let loss = unaccepted.chain(deleting).chain(ageing.accepted_loss).max();
        lost_until(self.ctx, loss).and(loss)
    }

    /// Gives the replies to the writes that it has applied, and the earliest of their dates.
    fn apply_queued(&mut self, group: &mut Group<'_>) -> (Replies, Dates) {
        let space = self.ctx.map.globals.space;
        let (mut replies, mut bytes, mut dates) = (Replies::new(), 0, Dates::NONE);
        replies.reserve(self.queue.writes().len().min(self.most_replies() / MOST_REPLY));
        let (key, may_store) = (group.key, space.has_room() && group.has_place);
        // Under a guard even the delete of an absent key leaves a record.
        let delete_waits = !group.has_place && self.ctx.map.feed.restores.guard(key).is_some();
        let waits = |write: &Write| {
            !may_store
                && space != Space::Full
                && (write.stores() || delete_waits && !write.only_reads())
        };
        // A repeat needs no room. The gate finds those whose ids lie in chunks.
        let has_ids =
            !(group.state.ids.as_bytes().is_empty() || group.state.ids.chunks().are_lost());
        let may_repeat = |step: &Write| has_ids && (step.id().is_some() || !step.stores());
        // The first write pays for reading the value, which those after it share. So they have a
        // budget of their own, or else a value that takes a whole turn would take one for each write.
        let (mut share, queued) = (self.ctx.turn.fresh(), self.queue.writes().len());
        while bytes < self.most_replies()
            && group.state.notes.as_ref().is_none_or(|notes| notes.length() < self.most_replies())
            && !share.is_spent()
            && !(self.ctx.turn.is_overrun() && self.queue.writes().len() < queued)
            && let Some(next) = self.queue.writes().front().filter(|it| &it.key[..] == key)
            // The first write must not wait, since each step can begin with the note of an expiry.
            && !(self.queue.writes().len() < queued
                && group.state.is_too_noted_for(self.ctx, &next.write))
        {
            let passage = match waits(&next.write) && !next.write.steps().iter().all(may_repeat) {
                true => Passage::LacksRoom,
                false => group.gate.pass(self.ctx, &next.write, &mut group.state.ids, self.ids),
            };
            if let Passage::Wait = passage {
                let later = self.queue.writes().iter().filter(|queued| &queued.key[..] == key);
                group.gate.look_ahead(self.ctx, later.map(|queued| &queued.write), self.ids);
                break;
            }
            if matches!(passage, Passage::LacksRoom)
                || waits(&next.write) && group.state.would_store(&next.write)
            {
                if space != Space::Tight || !next.write.stores() {
                    break;
                }
                let queued = self.queue.pop_write().expect("it was there a moment ago");
                queued.asker.hand_back(self.ctx);
                continue;
            }
            let is_first = self.queue.writes().len() == queued;
            let queued = self.queue.pop_write().expect("it was there a moment ago");
            let result = match passage {
                Passage::Refuse(error) => Err(error),
                _ if !import::admits(self.ctx, &queued.write) => Err(Error::TryAgain),
                _ if !self.has_room_for_reply(&queued, &group.state, bytes) => Err(Error::TryAgain),
                _ if group.may_leave_record && group.has_place => self.apply(group, queued.write),
                _ => self.apply_unless_it_leaves_a_record(group, queued.write),
            };
            let work = std::mem::take(&mut group.state.work) + queued.length + large_bytes(&result);
            self.ctx.turn.pay(work);
            if !is_first {
                share.pay(work);
            }
            if result == Err(Error::TryAgain) {
                queued.asker.turn_away(self.ctx, Unreadable::ForNow);
                continue;
            }
            dates = dates.min(queued.dates);
            self.ctx.counters.ids_refused += u64::from(matches!(result, Err(Error::TooManyIds)));
            bytes += MOST_REPLY
                + result.as_ref().ok().and_then(|outcome| outcome.old.as_ref()).map_or(0, Vec::len);
            replies.push((queued.asker, result));
        }
        (replies, dates)
    }

    /// `made` is the length of the replies that this step has made so far.
    #[inline]
    pub(super) fn has_room_for_reply(
        &mut self,
        queued: &Queued,
        to: &State<'_>,
        made: usize,
    ) -> bool {
        let steps = queued.write.steps();
        let values = steps.iter().filter(|step| returns_value(step)).count();
        let longest =
            || to.value_length() + queued.length + steps.iter().map(growth).sum::<usize>();
        values == 0
            || values * longest() < LARGE_REPLY
            || queued.asker.has_room_for_reply(self.ctx, made)
    }

    #[inline]
    fn apply(
        &self,
        Group { key, state, lost, lacks_slot, .. }: &mut Group<'_>,
        write: Write,
    ) -> Result<Outcome, Error> {
        if self.ctx.map.globals.space == Space::Full && write.stores() {
            if let Some(result) = state.repeat(&write) {
                return result;
            }
            if state.would_store(&write)
                && !only_deletes(&write, state, terms(self.ctx, key, Until::NEVER))
            {
                return Err(Error::OutOfMemory);
            }
        }
        if *lacks_slot || *lost && !state.changed && !is_blind(&write) {
            return Err(Error::DataLoss);
        }
        let has_id = write.steps().iter().any(|step| step.id().is_some());
        let until = if has_id { remember_until(self.ctx) } else { Until::NEVER };
        let terms = terms(self.ctx, key, until);
        ids::under_guard(self.ctx, (key, state), write, |state, write| {
            match self.ctx.map.globals.space {
                Space::Crowded => state.apply_unless_it_grows(write, terms),
                _ => state.apply(write, terms),
            }
        })
    }

    /// Turns a write away if its change could not be logged, for want of room or of a slot.
    fn apply_unless_it_leaves_a_record(
        &self,
        group: &mut Group<'_>,
        write: Write,
    ) -> Result<Outcome, Error> {
        let before = group.state.clone();
        let result = self.apply(group, write);
        let needs_no_room = before.changed
            || group.state.record(group.key).is_none()
            || self.buries(group.own, &group.state);
        if !group.state.changed || group.has_place && needs_no_room {
            return result;
        }
        group.state = before;
        Err(Error::TryAgain)
    }

    /// Whether the key is gone, and its `own` record can be its tombstone.
    fn buries(&self, own: Option<Record<'_>>, state: &State<'_>) -> bool {
        state.is_tombstone() && own.is_some_and(|record| self.may_bury(record, state))
    }

    fn count(&mut self, state: &State<'_>, requests: usize) {
        let writes = u32::from(requests > 0);
        self.shard.load.writes += writes;
        self.shard.load.lookups += requests as u32 - writes;
        self.ctx.counters.writes_served += requests as u64;
        self.ctx.counters.ids_repeated += state.ids.repeats as u64;
        if let Some(cached) = self.shard.cache.get_mut(self.id.of.tag()) {
            cached.requested();
        }
    }
}
