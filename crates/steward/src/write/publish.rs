//! The second half of a batch: once it is committed, write its changes back, and once all current
//! tables have them, publish and acknowledge them.

use hotshard_context::Context;
use hotshard_format::write::Error;
use hotshard_wire::prefetch::{prefetch_span, prefetch_whole};

use super::{Parts, Writes};
use crate::log::changes::{Changes, Effect, Logged, Progress};
use crate::shard::{STRIDE, Shards};

impl Writes {
    /// Makes the committed changes visible that may be. The others are tried again by later polls.
    pub fn publish(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        let Parts { shards, log, reads, .. } = parts;
        log.publish(ctx, |ctx, inventory, Changes { list, progress, replies, records }| {
            let mut published = 0;
            for (stride, progress) in list.chunks_mut(STRIDE).zip(progress.chunks_mut(STRIDE)) {
                self.queues.prefetch_searches(stride.iter().map(|logged| logged.of));
                let own = replies.get(stride[0].replies.start as usize..).unwrap_or_default();
                prefetch_span(own.as_ptr().cast(), size_of_val(&own[..own.len().min(STRIDE)]));
                prefetch_slots(ctx, shards, stride, progress);
                let all = stride.iter_mut().zip(progress);
                for (logged, progress) in all.filter(|(_, it)| **it == Progress::Awaits(0)) {
                    let shard = shards.get_mut(logged.of.shard());
                    let Some(shard) = shard.filter(|it| it.barriers_passed(ctx)) else { continue };
                    shard.publish(logged);
                    shard.count_change(ctx, inventory, logged);
                    (*progress, published) = (Progress::Published, published + 1);
                    if let Effect::Value(cached) = logged.effect {
                        let record = cached.and_then(|nth| records[nth as usize].take());
                        reads.replace_cached(shard, logged.of.tag(), record);
                    }
                    for nth in logged.replies.clone() {
                        let (asker, result) = &mut replies[nth as usize];
                        asker.reply(ctx, std::mem::replace(result, Err(Error::Unknown)));
                    }
                    self.queues.published(shard, logged.of);
                }
            }
            published
        });
    }
}

/// Each loop reads only what the one before has asked for, so the stride's cache misses overlap.
#[inline]
fn prefetch_slots(ctx: &Context, shards: &Shards, stride: &[Logged], progress: &[Progress]) {
    prefetch_span(stride.as_ptr_range().end.cast(), size_of_val(stride));
    let due = stride.iter().zip(progress).filter(|(_, it)| **it == Progress::Awaits(0));
    let due = due.map(|(logged, _)| logged).filter(|it| shards.get(it.of.shard()).is_some());
    let keys = due.clone().map(|it| it.of).inspect(|of| prefetch_whole(ctx.shard(of.shard())));
    shards.prefetch_for_writes(keys).prefetch_positions(due.map(|it| it.position));
}
