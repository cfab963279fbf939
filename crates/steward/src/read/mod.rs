//! Answering lookups from the index and the value cache.

pub mod bypass;
pub mod cache;
mod locate;
pub mod scan;
pub mod sketch;

use std::time::Duration;

use hotshard_channel::pace::Pace;
use hotshard_channel::pool::Unreadable;
use hotshard_context::Context;
use hotshard_context::asker::{Asker, Waiter};
use hotshard_context::owned_record::OwnedRecord;
use hotshard_context::purpose::Reader;
use hotshard_format::Fingerprint;
use hotshard_format::peer::Message;
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_reader::Copies;

use self::sketch::Sketch;
use super::log::Log;
use super::shard::{STRIDE, ShardState, Shards};

/// A copy that goes unused is likely to last until its node has made this many lookups for each place.
const LOOKUPS_FOR_PLACE: usize = 4;
/// Each lookup of a hot key starts a read for the cache until one is back. For records of this many
/// bytes, those reads keep to this many bytes a second, of which this much time's may go at once.
const WARMING: (u32, u64, Duration) = (4 << 10, 128 << 20, Duration::from_millis(20));

/// What an answer depends on: the published state, and the changes that are not published yet.
pub type Sources<'a> = (&'a mut Shards, &'a Log);

#[derive(Default)]
pub struct Reads {
    /// Lookups to answer at the next poll, all together.
    waiting: Vec<(Asker, Fingerprint)>,
    pub sketch: Sketch,
    /// See [`cache::Cached::read`].
    horizon: u32,
    /// The bytes that the value caches may still take.
    room: u64,
    warming: Pace,
    /// Kept for its memory.
    locations: Vec<u8>,
}

impl Reads {
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    #[inline]
    pub fn queue(&mut self, asker: Asker, of: Fingerprint) {
        self.waiting.push((asker, of));
    }

    /// Answers the lookups that came in since the last poll.
    pub fn answer_waiting(&mut self, ctx: &mut Context, (shards, log): Sources<'_>) {
        let mut waiting = std::mem::take(&mut self.waiting);
        for stride in waiting.chunks(STRIDE) {
            stride.iter().for_each(|&(_, of)| self.sketch.prefetch(of));
            shards.prefetch_for_lookups(stride.iter().map(|&(_, of)| of)).prefetch_searches();
            stride.iter().for_each(|&(asker, of)| self.answer(ctx, (shards, log), asker, of));
        }
        waiting.clear();
        self.waiting = waiting;
    }

    #[inline]
    pub fn answer(
        &mut self,
        ctx: &mut Context,
        (shards, log): Sources<'_>,
        asker: Asker,
        of: Fingerprint,
    ) {
        let Some(shard) = shards.get_mut(of.shard()).filter(|_| ctx.may_answer()) else {
            return asker.turn_away(ctx, Unreadable::ForNow);
        };
        // The origin may have said "unknown" by now, and this lookup would then be the last word.
        if ctx.is_overdue(log.oldest_stamp())
            && shard.logged_stamp(of.tag()).is_some_and(|stamp| ctx.is_overdue(stamp))
            && upheld(Rule::AwaitOverdue)
        {
            return asker.turn_away(ctx, Unreadable::ForNow);
        }
        if Self::answer_from_cache(ctx, shard, asker, of).is_none() {
            self.answer_from_index(ctx, shard, asker, of);
        }
    }

    #[inline]
    fn answer_from_cache(
        ctx: &mut Context,
        shard: &mut ShardState,
        Asker { peer, request }: Asker,
        of: Fingerprint,
    ) -> Option<()> {
        let cached = shard.cache.get_mut(of.tag())?;
        cached.requested();
        let (Record { key, kind, value, expires, .. }, now) = (cached.record.get(), ctx.now);
        ctx.peers.session(peer).filter(|link| link.has_room_for_value(value.len(), now))?;
        ctx.peers.send(peer, &Message::Value { request, key, kind, value, expires });
        shard.load.lookups += 1;
        ctx.counters.lookups_served += 1;
        ctx.counters.cache_hits += 1;
        Some(())
    }

    #[inline]
    fn answer_from_index(
        &mut self,
        ctx: &mut Context,
        shard: &mut ShardState,
        asker: Asker,
        of: Fingerprint,
    ) {
        let Some(mut found) = shard.index.find(of.tag()) else {
            let fetched = shard.fetch_buckets(ctx, of, Waiter::Lookup(asker));
            return fetched.unwrap_or_else(|why| asker.turn_away(ctx, why));
        };
        found.retain(|(_, slot)| slot.is_visible() || slot.is_lost());
        let reply = match found[..] {
            [] => Message::Absent(asker.request),
            [(_, slot)] => {
                if shard.cache.get(of.tag()).is_none() {
                    self.warm_if_hot(ctx, of, slot);
                }
                Message::Found(asker.request, slot)
            }
            _ => Message::Several(asker.request, found.iter().map(|&(_, slot)| slot).collect()),
        };
        ctx.peers.send(asker.peer, &reply);
        shard.load.lookups += 1;
        ctx.counters.lookups_served += 1;
    }

    #[inline]
    fn warm_if_hot(&mut self, ctx: &mut Context, of: Fingerprint, slot: Slot) {
        if self.sketch.sees(of) && self.may_warm(slot.size(), ctx.now) {
            // If the read cannot be made now, the key's next lookups will try again.
            let _ = ctx.read_record(slot, Reader::Cache(of, slot));
        }
    }

    fn may_warm(&mut self, bytes: u32, now: Moment) -> bool {
        let (is_large, fits) = (bytes >= WARMING.0, u64::from(bytes) < self.room);
        if !is_large || !fits || self.warming.free_at() > now {
            return fits && !is_large;
        }
        let since = Moment(now.0.saturating_sub(WARMING.2.as_nanos() as u64));
        self.warming.spend(since, bytes.into(), WARMING.1);
        true
    }

    /// Caches a hot key's record, if the slot that it was read for is still the only one.
    pub fn warm(
        &mut self,
        (shards, _): Sources<'_>,
        of: Fingerprint,
        slot: Slot,
        record: Record<'_>,
    ) {
        if let Some(shard) = shards.get_mut(of.shard())
            && matches!(shard.index.find(of.tag()).as_deref(), Some([(_, only)]) if *only == slot)
            && !shard.is_changing(of.tag())
        {
            shard.cache.admit(of.tag(), record.into(), &mut self.room);
        }
    }

    /// Follows a published change of a tag's value.
    #[inline]
    pub fn replace_cached(
        &mut self,
        shard: &mut ShardState,
        tag: u32,
        record: Option<OwnedRecord>,
    ) {
        shard.cache.replace(tag, record, &mut self.room);
    }

    pub fn room(&self) -> u64 {
        self.room
    }

    pub fn set_room(&mut self, room: u64) {
        self.room = room;
    }

    /// Follows the number of shards that this node has.
    pub fn set_horizon(&mut self, ctx: &Context, shards: usize) {
        // Other nodes are taken to have room for as many copies as this one.
        let lookups = LOOKUPS_FOR_PLACE * Copies::places(ctx.config.memory_budget);
        self.horizon = (lookups * shards / ctx.map.shards.len().max(1)) as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_of_lookups_starts_few_large_reads_for_the_cache() {
        let (mut reads, now) = (Reads { room: u64::MAX, ..Reads::default() }, Moment(1 << 40));
        let mut started = |bytes, now| (0..1000).filter(|_| reads.may_warm(bytes, now)).count();
        assert_eq!([started(1 << 20, now), started(100, now)], [3, 1000]);
        assert_eq!(started(1 << 20, now + Duration::from_secs(1)), 3);
    }
}
