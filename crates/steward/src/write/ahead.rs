//! Overlaps the cache misses of a stride of key queues that are about to go on.
//!
//! Each loop reads only what an earlier one has asked for, so a stride waits for memory once for each
//! link in the chain from a queue to its value or slot, and not once for each link of each queue.

use arrayvec::ArrayVec;
use hotshard_context::Context;
use hotshard_context::tokens::QueueId;
use hotshard_wire::prefetch::{prefetch_start, prefetch_whole};

use super::apply::put_value;
use super::work::Queued;
use super::{Parts, Writes};
use crate::shard::{Ahead, STRIDE, Shards};

impl Writes {
    /// For queues that are about to find their records.
    #[inline]
    pub(super) fn prefetch_ready(&self, ctx: &Context, shards: &Shards, stride: &[QueueId]) {
        let ahead = self.prefetch_queues(ctx, shards, stride);
        self.first_writes(stride).for_each(prefetch_whole);
        ahead.prefetch_searches();
        let queues = stride
            .iter()
            .filter_map(|&id| Some((shards.get(id.of.shard())?, self.queues.get(id)?)));
        let with_ids = queues.filter(|(shard, _)| shard.histories.bytes() > 0);
        let histories = ArrayVec::<_, STRIDE>::from_iter(with_ids.filter_map(|(shard, queue)| {
            let history = shard.histories.get(&queue.writes().front()?.key)?;
            prefetch_whole(history);
            Some((history, queue.writes()))
        }));
        for (history, writes) in histories {
            let ids =
                writes.iter().take(STRIDE).flat_map(|queued| queued.write.ids()).map(|(id, _)| id);
            history.prefetch(ids, ctx.map.settings.seed);
        }
    }

    /// For queues whose records have come, so that they are about to log a change.
    #[inline]
    pub fn prefetch_reading(&self, ctx: &Context, parts: &Parts<'_>, stride: &[QueueId]) {
        stride.iter().for_each(|id| parts.reads.sketch.prefetch(id.of));
        let ahead = self.prefetch_queues(ctx, parts.shards, stride);
        self.first_writes(stride).for_each(prefetch_whole);
        ahead.prefetch_searches();
        self.first_writes(stride).for_each(|queued| prefetch_start(put_value(&queued.write)));
    }

    #[inline]
    fn prefetch_queues<'a>(
        &self,
        ctx: &Context,
        shards: &'a Shards,
        stride: &[QueueId],
    ) -> Ahead<'a> {
        for &id in stride {
            shards.prefetch_address(id.of.shard());
            self.queues.prefetch(id);
            prefetch_whole(ctx.shard(id.of.shard()));
        }
        shards.prefetch_for_writes(stride.iter().map(|id| id.of))
    }

    #[inline]
    fn first_writes(&self, stride: &[QueueId]) -> impl Iterator<Item = &Queued> {
        stride.iter().filter_map(|&id| self.queues.get(id)?.writes().front())
    }
}
