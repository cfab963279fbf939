//! Overlaps the cache misses of a stride of key queues that are about to go on.
//!
//! Each loop reads only what an earlier one has asked for, so a stride waits for memory once for each
//! link in the chain from a queue to its value or slot, and not once for each link of each queue.

use hotshard_wire::prefetch::{prefetch_start, prefetch_whole};

use super::apply::put_value;
use super::queue_table::QueueId;
use super::work::Queued;
use super::{Parts, Writes};
use crate::context::Context;
use crate::steward::shard::{Ahead, Shards};

impl Writes {
    /// For queues that are about to find their records.
    #[inline]
    pub(super) fn prefetch_ready(&self, ctx: &Context, shards: &Shards, stride: &[QueueId]) {
        let ahead = self.prefetch_queues(ctx, shards, stride);
        self.first_writes(stride).for_each(prefetch_whole);
        ahead.prefetch_searches();
        for QueueId { of, .. } in stride {
            let found = shards.get(of.shard()).and_then(|shard| shard.index.find(of.tag()));
            found.iter().flatten().for_each(|&(_, slot)| ctx.prefetch_segment(slot));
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
