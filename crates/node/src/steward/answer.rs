//! Answering lookups from the index and the value cache.

use hotshard_format::Fingerprint;
use hotshard_format::peer::Message;
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;

use super::held::STRIDE;
use super::{Asker, Steward, Waiter};
use crate::context::Context;
use crate::pool::{Reader, Unreadable};

impl Steward {
    /// Answers the lookups that came in since the last poll.
    pub fn answer_all(&mut self, ctx: &mut Context) {
        let mut lookups = std::mem::take(&mut self.lookups);
        for stride in lookups.chunks(STRIDE) {
            self.growth.looked_up = ctx.now;
            self.shards.prefetch(stride.iter().map(|&(_, of)| of));
            stride.iter().for_each(|&(asker, of)| self.answer(ctx, asker, of));
        }
        lookups.clear();
        self.lookups = lookups;
    }

    #[inline]
    pub(super) fn answer(&mut self, ctx: &mut Context, asker: Asker, of: Fingerprint) {
        let Some(held) = self.shards.get_mut(of.shard()).filter(|_| ctx.may_answer()) else {
            return asker.turn_away(ctx, Unreadable::ForNow);
        };
        // The origin may have said "unknown" by now, and this lookup would then be the last word.
        if ctx.now >= self.log.overdue_at()
            && self.lanes.logged_mut(of).is_some_and(|logged| ctx.now >= logged.limit)
            && upheld(Rule::AwaitOverdue)
        {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        // A direct reader may have seen a logged write already, so nobody may see what it replaces.
        if held.exposed > 0
            && let Some(logged) = self.lanes.logged_mut(of).filter(|logged| logged.exposed)
        {
            return logged.readers.push(asker);
        }
        let request = asker.request;
        let reshaping = held.frozen.is_some() || held.advised.is_some();
        // A lookup that gets a copy will not come again, so it is no reason to move the shard.
        let mut is_load = true;
        if let Some(cached) = held.cache.get_mut(of.tag()) {
            cached.requested(1);
            let (length, now) = (cached.record.get().value.len(), ctx.now);
            let link = ctx.peers.session(asker.peer);
            let has_room = [false, true].map(|is_copy| {
                link.as_ref().is_none_or(|link| link.has_room_for_value(length, is_copy, now))
            });
            let grant = cached.read(ctx, self.horizon)
                && has_room[1]
                && !reshaping
                && !ctx.config.tuning.no_copies
                && !ctx.has_direct_readers(of.shard())
                && self.lanes.logged_mut(of).is_none();
            if grant {
                cached.share_with(asker.peer.seat);
                ctx.counters.grants += 1;
                is_load = false;
            }
            let (Record { key, kind, value, expires, .. }, grant) =
                (cached.record.get(), grant.then_some(of));
            if grant.is_none()
                && !has_room[0]
                && let Some(&[(_, slot)]) = held.index.find(of.tag()).as_deref()
            {
                ctx.peers.send(asker.peer, &Message::Found(request, slot));
            } else {
                ctx.peers.send(
                    asker.peer,
                    &Message::Value { request, key, kind, value, expires, grant },
                );
                ctx.counters.cache_hits += 1;
            }
        } else {
            let Some(mut found) = held.index.find(of.tag()) else {
                let fetched = held.fetch_buckets(ctx, of, Waiter::Lookup(asker));
                return fetched.unwrap_or_else(|why| asker.turn_away(ctx, why));
            };
            found.retain(|(_, slot)| slot.is_visible());
            let reply = match found[..] {
                [] => Message::Absent(request),
                [(_, slot)] => {
                    if self.sketch.sees(of) && u64::from(slot.size()) < self.cache_room {
                        // If the read cannot be made now, the key's next lookups will try again.
                        let _ = ctx.read_record(slot, Reader::Cache(of, slot));
                    }
                    Message::Found(request, slot)
                }
                _ => Message::Several(request, found.iter().map(|&(_, slot)| slot).collect()),
            };
            ctx.peers.send(asker.peer, &reply);
        }
        held.load.lookups += u32::from(is_load);
        ctx.counters.lookups_served += 1;
    }

    /// Caches a hot key's record, if the slot that it was read for is still the only one.
    pub fn warmed(&mut self, of: Fingerprint, slot: Slot, record: Record<'_>) {
        if let Some(held) = self.shards.get_mut(of.shard())
            && matches!(held.index.find(of.tag()).as_deref(), Some([(_, only)]) if *only == slot)
            && self.lanes.logged_mut(of).is_none()
        {
            held.cache.admit(of.tag(), record.into(), &mut self.cache_room);
        }
    }
}
