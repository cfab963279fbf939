//! The reads and repeats that pass through a key queue, while the pool gives the log no room.
//!
//! A key is called expired only once no node can read it any more. Without a delete, that is so when the
//! map says that its time has passed for all.

use hotshard_channel::pool::Unreadable;
use hotshard_context::large_replies::large_bytes;
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::Until;
use hotshard_format::time::NotAhead;
use hotshard_format::write::{Error, Write};
use hotshard_map::{Proposal, Space};

use super::{Known, Pause, WriteStep, terms};
use crate::write::apply::{State, Terms};

impl WriteStep<'_> {
    /// A read passes the writes before it. None of those has been answered, and an origin that needs
    /// an order waits for that.
    fn next_read(&self, from: usize) -> Option<usize> {
        (from..self.queue.writes().len()).find(|&nth| self.queue.writes()[nth].may_log_nothing())
    }

    pub(super) fn has_unlogged_read(&self) -> bool {
        !self.ctx.map.globals.space.has_room()
            && self.next_read(0).is_some()
            && !self.shard.is_slotless(self.id.of.tag())
    }

    /// Answers those reads. All else that the queue has to do goes on waiting.
    pub(super) fn read_unlogged<'r>(
        &mut self,
        known: impl Iterator<Item = Known<'r>> + Clone,
    ) -> Result<(), Pause> {
        let any_awaited = known.clone().any(|(_, slot, _)| slot.is_awaited());
        let (records, mut from) = (known.map(|(.., record)| record), 0);
        let queued = self.queue.writes().len();
        while let Some(nth) = self.next_read(from).filter(|_| self.ctx.may_answer()) {
            if self.ctx.turn.is_spent() && self.queue.writes().len() < queued {
                return Ok(());
            }
            let key = &self.queue.writes()[nth].key[..];
            let is_own = |record: &Record<'_>| record.key == key && record.role != Role::Chunk;
            let own = records.clone().flatten().find(is_own);
            let (wall, passed) = (self.ctx.walls.judging, self.ctx.map.passed_for_all());
            let mut state = own.map(|it| State::of(self.ctx, it)).unwrap_or_default();
            let write = &self.queue.writes()[nth].write;
            let has_chunks = !state.ids.chunks().numbers().is_empty();
            let mut sought = write.steps().iter().flat_map(Write::sought_ids);
            if state.would_store(write)
                || has_chunks && sought.any(|id| state.ids.find(id).is_none())
            {
                // Any of its ids may lie in a chunk, or in a record that cannot be read.
                let is_new = !has_chunks && records.clone().all(|record| record.is_some());
                if is_new && self.ctx.map.globals.space == Space::Tight {
                    let queued = self.queue.remove_write(nth).expect("it was there a moment ago");
                    queued.asker.hand_back(self.ctx);
                } else {
                    from = nth + 1;
                }
                continue;
            }
            // Fields may expire faster than the map can follow, so a read keeps the time of its first look.
            let settled = wall.0.min(passed);
            let then = NotAhead(self.queue.first_look(nth, self.ctx).0.max(settled));
            state.expire(NotAhead(settled));
            if state.expire(then) {
                if self.log.passing.proposal_due(self.ctx.now) {
                    self.ctx.proposals.push(Proposal::Passed(wall.0));
                }
                from = nth + 1;
                continue;
            }
            let queued = self.queue.remove_write(nth).expect("it was there a moment ago");
            if own.is_none() && any_awaited || !self.has_room_for_reply(&queued, &state, 0) {
                queued.asker.turn_away(self.ctx, Unreadable::ForNow);
                continue;
            }
            let terms = Terms { wall: then, ..terms(self.ctx, &queued.key, Until::NEVER) };
            let is_lost = own.is_none() && records.clone().any(|record| record.is_none());
            state.changed = false;
            let result =
                if is_lost { Err(Error::DataLoss) } else { state.apply(queued.write, terms) };
            assert!(!state.changed, "what is not logged changes nothing");
            self.ctx.counters.ids_repeated += state.ids.repeats as u64;
            self.ctx.turn.pay(state.work + large_bytes(&result));
            queued.asker.reply(self.ctx, result);
        }
        Err(Pause::Stalled)
    }
}
