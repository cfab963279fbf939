//! The second half of a write: once it is committed, write it back, and once nobody can read the
//! old value any more, make it visible and acknowledge it.

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::{SLOT_BYTES, Slot};
use hotshard_map::Extent;
use hotshard_wire::prefetch::prefetch_whole;

use crate::context::Context;
use crate::steward::Steward;
use crate::steward::log::write_back::Swap;
use crate::steward::shard::STRIDE;
use crate::steward::write::key_queue::{Change, Logged};

impl Steward {
    /// Takes in one server's answer to an append: its fence word, or nothing if the link broke.
    pub fn appended(
        &mut self,
        ctx: &mut Context,
        server: ServerId,
        (batch, attempt): (BatchNumber, u32),
        fence: Option<&[u8]>,
    ) {
        let stored = fence.is_some_and(|word| ctx.pool.passes_fence(word));
        self.log.answered(server, batch, attempt, stored);
        while let Some((batch, at, queues)) = self.log.next_committed(ctx.now) {
            for stride in queues.chunks(STRIDE) {
                for &of in stride {
                    self.queues.prefetch(of);
                    prefetch_whole(ctx.shard(of.shard()));
                }
                for &of in stride {
                    self.committed(ctx, of, batch, |slot| slot.placed(at.segment, at.offset));
                }
                for &of in stride {
                    if !self.publish(ctx, of) {
                        self.hidden.push(of);
                    }
                }
            }
        }
    }

    fn committed(
        &mut self,
        ctx: &mut Context,
        of: Fingerprint,
        batch: BatchNumber,
        place: impl Fn(Slot) -> Slot,
    ) {
        let Some(logged) = self.queues.logged_mut(of) else { return };
        (logged.committed, logged.new) = (true, place(logged.new));
        self.shards.get(of.shard()).inspect(|held| held.index.prefetch_slot(logged.position));
        let tables = &ctx.shard(of.shard()).tables;
        let (born, copies) = (tables.born, tables.copies.clone());
        logged.awaits_primary = logged.exposed && !copies.is_empty() && upheld(Rule::WriteThrough);
        let Logged { position, old, new, awaits_primary, .. } = *logged;
        let swap = |Extent { server, offset }, awaited| {
            let offset = offset + u64::from(position) * SLOT_BYTES as u64;
            Swap { of, batch, server, born, offset, old, new, awaited }
        };
        for (which, &table) in copies.iter().enumerate() {
            self.log.owes_swap(batch);
            self.write_back.push(ctx, swap(table, which == 0 && awaits_primary));
        }
        for stale in &ctx.shard(of.shard()).tables.stale {
            self.miss(swap(stale.copy, false));
        }
    }

    /// Notes that a table has a change, or is no longer in the map.
    pub fn written_back(&mut self, swap: &Swap) {
        self.log.swapped(swap.batch);
        if let Some(logged) = swap.awaited.then(|| self.queues.logged_mut(swap.of)).flatten() {
            logged.awaits_primary = false;
        }
    }

    /// Makes visible the committed changes that had to wait.
    pub fn publish_committed(&mut self, ctx: &mut Context) {
        let mut hidden = std::mem::take(&mut self.hidden);
        hidden.retain(|&of| !self.publish(ctx, of));
        self.hidden = hidden;
    }

    /// Makes a key queue's committed change visible if it may be, and says whether that is done.
    fn publish(&mut self, ctx: &mut Context, of: Fingerprint) -> bool {
        let (Some(held), Some(queue)) = (self.shards.get_mut(of.shard()), self.queues.get_mut(of))
        else {
            return true;
        };
        let Some(logged) = queue.logged.as_ref().filter(|logged| logged.committed) else {
            return true;
        };
        let recalled = matches!(logged.change, Change::Relocation)
            || !upheld(Rule::Recall)
            || held.cache.get_mut(of.tag()).is_none_or(|cached| cached.is_recalled(ctx));
        if logged.awaits_primary || !recalled || !held.barriers_passed(ctx) {
            return false;
        }
        let logged = queue.logged.take().expect("it was there a moment ago");
        held.index.set(logged.position, logged.new);
        held.may_expire |= logged.new.is_expiring();
        held.exposed -= u32::from(logged.exposed);
        if logged.old.is_empty() {
            held.reserved.remove(&logged.position);
        }
        if let Some(rebuild) = &mut held.rebuild {
            rebuild.mirror(logged.position, logged.old, logged.new);
        }
        if let Change::Value(record) = logged.change {
            held.cache.replace(of.tag(), record, &mut self.cache_room);
        }
        self.log.published(logged.batch);
        logged.replies.into_iter().for_each(|(asker, result)| asker.reply(ctx, result));
        logged.readers.into_iter().for_each(|asker| self.answer(ctx, asker, of));
        self.advance(ctx, of);
        true
    }
}
