//! One step of one lane: find the key's record, apply the queued writes, and log the result.

use std::borrow::Cow;

use hotshard_format::Fingerprint;
use hotshard_format::batch::{Entry, MOST_FRAMING, MOST_REPLY, USUAL_REPLY, Update};
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_format::write::{Error, Write};
use hotshard_map::{SegmentState, Settings, Space};

use super::apply::{MOST_WORK, State, Terms, growth, is_blind, returns_value};
use super::held::Held;
use super::index::Candidates;
use super::lane::{Change, Key, Lane, Logged, Queued, Replies};
use super::log::Log;
use super::sketch::Sketch;
use super::streams::Stream;
use super::{Asker, Waiter};
use crate::context::Context;
use crate::owned_record::OwnedRecord;
use crate::pool::{Reader, Unreadable};

/// Why a lane cannot go on now.
pub enum Pause {
    Reading,
    Stalled,
    /// The log's window is full.
    Crowded,
    /// Its writes cannot be served here.
    TurnAway(Unreadable),
}

/// A record that is still in the frame that brought it.
pub type Fresh<'a> = Option<(Slot, Record<'a>)>;

/// The replies to the writes of one change, and the earliest of their limits.
type Applied = (Replies, Moment);

/// One step of one lane.
pub struct Turn<'a> {
    pub ctx: &'a mut Context,
    pub held: &'a mut Held,
    pub log: &'a mut Log,
    pub sketch: &'a mut Sketch,
    pub lane: &'a mut Lane,
    pub queued_bytes: &'a mut usize,
    pub of: Fingerprint,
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

impl Turn<'_> {
    pub fn step(&mut self, fresh: Fresh<'_>) -> Result<(), Pause> {
        if !self.held.takes_writes(self.ctx) || self.log.is_backed_up() {
            return Err(Pause::Stalled);
        }
        let Some(found) = self.held.index.find(self.of.tag()) else {
            self.held.fetch_buckets(self.ctx, self.of, Waiter::Lane)?;
            return Err(Pause::Reading);
        };
        if self.lane.tidy
            && !found.iter().any(|&(_, slot)| slot.is_expiring() || self.is_in_victim(slot))
        {
            self.tidied();
            return Ok(());
        }
        if !self.log.admits(self.most_bytes(&found)) {
            return Err(Pause::Stalled);
        }
        if let [(position, slot)] = found[..]
            && let Some((key, expires)) = self.check_key_only(slot)?
        {
            self.wait_for_window()?;
            let record = Record { key: &key, expires, ..Record::default() };
            return self.combine([(position, slot, Some(record))].into_iter());
        }
        self.read_records(&found, fresh)?;
        self.wait_for_window()?;
        let records = std::mem::take(&mut self.lane.records);
        let known = found.iter().map(|&(position, slot)| {
            let kept = || records.iter().find(|(read, _)| *read == slot)?.1.as_ref();
            let fresh = fresh.filter(|(read, _)| *read == slot).map(|(_, record)| record);
            (position, slot, fresh.or_else(|| kept().map(OwnedRecord::get)))
        });
        let result = if self.lane.tidy {
            self.tidy(known);
            Ok(())
        } else {
            self.combine(known)
        };
        if self.lane.logged.is_none() {
            self.lane.records = records;
        }
        result
    }

    /// This comes after the reads, so that a lane stands in line only once.
    #[inline]
    fn wait_for_window(&self) -> Result<(), Pause> {
        if self.log.is_crowded(self.ctx) { Err(Pause::Crowded) } else { Ok(()) }
    }

    /// The most that this step can add to the log: one record, its update, and replies.
    #[inline]
    fn most_bytes(&self, found: &Candidates) -> usize {
        let stored = found.iter().map(|(_, slot)| slot.size() as usize).max().unwrap_or(0);
        if self.lane.tidy {
            return stored + MOST_FRAMING;
        }
        let (ample, queue) = (self.ctx.map.globals.space == Space::Ample, &self.lane.queue);
        let (mut written, mut grown, mut steps, mut olds, mut has_list) = (0, 0, 0, 0, false);
        for queued in queue {
            written = queued.length.max(written);
            has_list |= matches!(queued.write, Write::Atomic(_));
            for step in queued.write.steps() {
                (grown, steps) = (grown + growth(step), steps + 1);
                olds += usize::from(returns_value(step));
            }
        }
        let longest = longest_entry(&self.ctx.map.settings);
        let value =
            if ample { (stored.max(written) + grown).min(longest).max(stored) } else { stored };
        let replies = (steps + usize::from(has_list) * queue.len()) * MOST_REPLY + olds * value;
        let last = if has_list { longest } else { value };
        // In a shortage nothing is stored, but deletes must leave the cleaner room to move records to.
        let record = if ample { value } else { longest };
        record + MOST_FRAMING + replies.min(self.most_replies() + MOST_REPLY + last)
    }

    /// Writes are combined until their replies are this long.
    fn most_replies(&self) -> usize {
        self.ctx.map.settings.segment_bytes as usize / 8
    }

    /// A put that is sure to replace the value needs only to know that the slot is its key's.
    ///
    /// The checksum goes unread, which is sound here: the lease has held since before the read, so
    /// the slot was this steward's and its segment was not reused.
    fn check_key_only(&mut self, slot: Slot) -> Result<Option<(Key, Option<UnixMillis>)>, Pause> {
        let Some(first) = self.lane.queue.front().filter(|first| is_blind(&first.write)) else {
            return Ok(None);
        };
        let length = Record { key: &first.key, ..Record::default() }.length() as u32;
        if self.lane.tidy
            || self.ctx.map.globals.space != Space::Ample
            || slot.size() <= length
            || self.held.cache.get(self.of.tag()).is_some()
        {
            return Ok(None);
        }
        if let Some(glimpse) = self.lane.glimpse.as_ref().filter(|glimpse| glimpse.slot == slot) {
            return Ok(glimpse.seen.clone().filter(|(key, _)| *key == first.key));
        }
        let read = self.ctx.read_record_start(slot, length, Reader::Key(self.of, slot));
        read.map_or(Ok(None), |()| Err(Pause::Reading))
    }

    /// Makes sure that the lane has the record of each slot. A tag is never taken for the key.
    fn read_records(&mut self, found: &Candidates, fresh: Fresh<'_>) -> Result<(), Pause> {
        for &(_, slot) in found {
            let kept = self.lane.records.iter().map(|(read, _)| *read);
            if fresh.map(|(read, _)| read).into_iter().chain(kept).any(|read| read == slot) {
                continue;
            }
            let record = match self.held.cache.get(self.of.tag()) {
                Some(cached) => Some(cached.record.clone()),
                None => match self.ctx.read_record(slot, Reader::Lane(self.of, slot)) {
                    Ok(()) => return Err(Pause::Reading),
                    Err(Unreadable::ForNow) => return Err(Pause::Stalled),
                    Err(Unreadable::Lost) => None,
                },
            };
            self.lane.records.push((slot, record));
        }
        Ok(())
    }

    fn is_in_victim(&self, slot: Slot) -> bool {
        self.ctx.map.segment(slot.segment()).is_some_and(|row| row.state == SegmentState::Victim)
    }

    fn tidied(&mut self) {
        self.lane.tidy = false;
        self.held.tidying -= 1;
    }

    /// Logs the first relocation or expiry that is due.
    fn tidy<'r>(&mut self, known: impl Iterator<Item = (u32, Slot, Option<Record<'r>>)>) {
        for (position, slot, record) in known {
            match record {
                Some(record) if record.has_expired(self.ctx.wall) => {
                    self.ctx.counters.expirations += 1;
                    return self.log(
                        position,
                        slot,
                        None,
                        Change::Value(None),
                        (Replies::new(), Moment::NEVER),
                    );
                }
                Some(record) if self.is_in_victim(slot) => {
                    self.ctx.counters.relocations += 1;
                    return self.log(
                        position,
                        slot,
                        Some(record),
                        Change::Place,
                        (Replies::new(), Moment::NEVER),
                    );
                }
                None if self.is_in_victim(slot) => self.held.cleaning.give_up(),
                _ => {}
            }
        }
        self.tidied();
    }

    /// Applies the leading writes that have the same key, and logs what they leave.
    fn combine<'r>(
        &mut self,
        mut known: impl ExactSizeIterator<Item = (u32, Slot, Option<Record<'r>>)> + Clone,
    ) -> Result<(), Pause> {
        let key = self.lane.queue[0].key.clone();
        let (others, any_lost) =
            (known.len(), known.clone().any(|(_, _, record)| record.is_none()));
        let own = known.find(|(_, _, record)| record.is_some_and(|record| record.key == &key[..]));
        let mut state = State::default();
        let place = match own {
            Some((position, slot, record)) => {
                state = record.map(|record| record.content().into()).unwrap_or_default();
                self.ctx.counters.expirations += u64::from(state.expire(self.ctx.wall));
                Some((position, slot))
            }
            None => self.vacancy(),
        };
        let (replies, limit) =
            self.apply_queued(&key, &mut state, place.is_some(), own.is_none() && any_lost);
        let Some((position, old)) = place.filter(|_| state.changed) else {
            if replies.is_empty() {
                return Err(Pause::Stalled);
            }
            replies.into_iter().for_each(|(asker, result)| asker.reply(self.ctx, result));
            return Ok(());
        };
        let record = state.content().map(|content| Record::new(&key, content));
        let hot = replies.len() > 1
            || self.held.cache.get(self.of.tag()).is_some()
            || self.sketch.sees(self.of);
        let cached = hot && others == usize::from(own.is_some());
        self.log(
            position,
            old,
            record,
            Change::Value(record.filter(|_| cached).map(Into::into)),
            (replies, limit),
        );
        Ok(())
    }

    fn vacancy(&mut self) -> Option<(u32, Slot)> {
        let reserved = &self.held.reserved;
        let vacancy =
            self.held.index.vacancy(self.of.tag(), |position| reserved.contains(&position));
        self.held.crowded |= vacancy.is_none_or(|(_, _, last)| last);
        self.held.full |= vacancy.is_none();
        self.held.inserts += u32::from(vacancy.is_some());
        vacancy.map(|(position, slot, _)| (position, slot))
    }

    /// `lost` says that the key's record may be one whose copies are both gone.
    fn apply_queued(
        &mut self,
        key: &[u8],
        state: &mut State<'_>,
        has_place: bool,
        lost: bool,
    ) -> Applied {
        let space = self.ctx.map.globals.space;
        let (mut replies, mut bytes, mut limit) = (Replies::new(), 0, Moment::NEVER);
        let room = longest_entry(&self.ctx.map.settings) - key.len();
        let terms = Terms { wall: self.ctx.wall, room };
        let may_begin = |next: &mut Queued| {
            &next.key[..] == key
                && (!next.write.stores()
                    || space == Space::Full
                    || space == Space::Ample && has_place)
        };
        while bytes < self.most_replies()
            && state.work < MOST_WORK
            && let Some(queued) = self.lane.queue.pop_front_if(may_begin)
        {
            *self.queued_bytes -= queued.bytes();
            limit = limit.min(queued.limit);
            let result = if space == Space::Full && queued.write.stores() {
                Err(Error::OutOfMemory)
            } else if lost && !state.changed && !is_blind(&queued.write) {
                Err(Error::DataLoss)
            } else {
                state.apply(queued.write, terms)
            };
            bytes += MOST_REPLY
                + result.as_ref().ok().and_then(|outcome| outcome.old.as_ref()).map_or(0, Vec::len);
            replies.push((queued.asker, result));
        }
        let writes = u32::from(!replies.is_empty());
        self.held.load.writes += writes;
        self.held.load.lookups += replies.len() as u32 - writes;
        self.ctx.counters.writes_served += replies.len() as u64;
        if let Some(cached) = self.held.cache.get_mut(self.of.tag()) {
            cached.requested(replies.len() as u32);
        }
        (replies, limit)
    }

    /// Appends the slot's next content and the replies to the open batch. A change of value also
    /// recalls the key's copies, while the batch is on its way.
    fn log(
        &mut self,
        position: u32,
        old: Slot,
        record: Option<Record<'_>>,
        change: Change,
        (replies, limit): Applied,
    ) {
        let (ctx, held, tag) = (&mut *self.ctx, &mut *self.held, self.of.tag());
        let stream = match change {
            Change::Place => Stream::Moved,
            Change::Value(Some(_)) => Stream::Hot,
            Change::Value(None) => Stream::New,
        };
        let (batch, builder) = self.log.open_batch(self.of, stream, limit);
        let new = record
            .map_or(Slot::UNUSED, |record| builder.record(tag, record, &ctx.checksums))
            .after(old);
        builder.entry(&Entry::Update(Update {
            shard: held.id,
            epoch: held.epoch,
            position,
            slot: new,
        }));
        for (Asker { peer, request }, result) in &replies {
            let (origin, request, result) = (peer.incarnation, *request, Cow::Borrowed(result));
            builder.entry(&Entry::Reply { origin, request, result });
        }
        self.log.close_if_long(ctx);
        ctx.counters.records += 1;
        if !replies.is_empty() {
            let bytes =
                record.map_or(0, |record| record.length()) + USUAL_REPLY * (2 + replies.len());
            ctx.counters.stored_bytes += bytes as u64;
        }
        held.index.pin(position, batch);
        held.needed = held.needed.max(batch.next());
        if old.is_empty() {
            held.reserved.insert(position);
        }
        if let Some(entry) = held.cache.get_mut(tag).filter(|_| matches!(change, Change::Value(_)))
        {
            entry.written(ctx.peers.len());
            entry.recall(ctx, self.of);
        }
        let exposed = ctx.has_direct_readers(held.id);
        held.exposed += u32::from(exposed);
        let (committed, awaits_primary, readers) = (false, false, Vec::new());
        self.lane.logged = Some(Logged {
            batch,
            limit,
            position,
            old,
            new,
            committed,
            exposed,
            awaits_primary,
            change,
            replies,
            readers,
        });
    }
}
