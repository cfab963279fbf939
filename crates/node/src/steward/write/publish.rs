//! The second half of a batch: once it is committed, write its changes back, and once all current
//! tables have them, publish and acknowledge them.

use hotshard_format::write::Error;
use hotshard_wire::prefetch::prefetch_whole;

use super::{Parts, Writes};
use crate::context::Context;
use crate::steward::log::changes::{Change, Changes, Logged, Progress};
use crate::steward::shard::{STRIDE, Shards};

impl Writes {
    /// Makes the committed changes visible that may be. The others are tried again by later polls.
    pub fn publish(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        let Parts { shards, log, reads, .. } = parts;
        log.publish(ctx, |ctx, inventory, Changes { list, replies }| {
            let mut published = 0;
            for stride in list.chunks_mut(STRIDE) {
                prefetch_slots(ctx, shards, stride);
                for logged in stride.iter_mut().filter(|it| it.progress == Progress::Awaits(0)) {
                    let shard = shards.get_mut(logged.of.shard());
                    let Some(shard) = shard.filter(|it| it.barriers_passed(ctx)) else { continue };
                    shard.publish(logged);
                    shard.count_change(ctx, inventory, logged);
                    (logged.progress, published) = (Progress::Published, published + 1);
                    if let Change::Value(record) = &mut logged.change {
                        reads.replace_cached(shard, logged.of.tag(), record.take());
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
fn prefetch_slots(ctx: &Context, shards: &Shards, stride: &[Logged]) {
    let due = stride.iter().filter(|it| it.progress == Progress::Awaits(0));
    let keys = due.clone().map(|it| it.of).inspect(|of| prefetch_whole(ctx.shard(of.shard())));
    let ahead = shards.prefetch_for_writes(keys);
    let positions = due.filter_map(|it| Some((&shards.get(it.of.shard())?.index, it.position)));
    positions.clone().for_each(|(index, position)| index.prefetch_page(position));
    positions.clone().for_each(|(index, position)| index.prefetch_run(position));
    ahead.prefetch_changes().prefetch_cached();
    positions.for_each(|(index, position)| index.prefetch_slot(position));
}
