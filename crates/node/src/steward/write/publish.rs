//! The second half of a write: once it is committed, write it back, and once all current tables
//! have it, publish it and acknowledge it.

use hotshard_format::Fingerprint;
use hotshard_format::checksum::Address;

use super::queue_table::QueueId;
use super::work::{Change, Fresh, Logged};
use super::{Parts, Writes};
use crate::context::Context;
use crate::steward::shard::{STRIDE, ShardState};

impl Writes {
    /// Goes on with the changes of each batch that has just been committed.
    pub fn follow_commits(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        while let Some((at, queues)) = parts.log.next_committed(ctx.now) {
            for stride in queues.chunks(STRIDE) {
                self.prefetch_logged(ctx, parts.shards, stride);
                stride.iter().for_each(|&id| self.commit(ctx, parts, id, at));
                stride.iter().for_each(|&id| self.publish(ctx, parts, id));
            }
        }
    }

    fn commit(&mut self, ctx: &mut Context, parts: &mut Parts<'_>, id: QueueId, at: Address) {
        let (of, Some(logged)) = (id.of, self.queues.commit(id)) else { return };
        logged.new = logged.new.placed(at.segment, at.offset);
        // An evicted steward may have loaded its heir's slot, but commits nothing after that.
        assert!(logged.new.is_after(logged.old), "a slot's version only rises");
        logged.awaited = parts.write_back.begin(ctx, parts.log, of, logged);
    }

    /// Takes note that a table has a key queue's change, or is out of use.
    pub fn in_table(&mut self, of: Fingerprint) {
        self.queues.logged_mut(of).into_iter().for_each(|logged| logged.awaited -= 1);
    }

    /// Makes a key queue's committed change visible if it may be. If not, a later poll tries again.
    pub(super) fn publish(&mut self, ctx: &mut Context, parts: &mut Parts<'_>, id: QueueId) {
        let of = id.of;
        let Some(shard) = parts.shards.get_mut(of.shard()) else { return };
        let may_publish = |shard: &mut ShardState, logged: &Logged| {
            logged.awaited == 0 && shard.barriers_passed(ctx)
        };
        let Some(logged) = self.queues.publish(id, shard, may_publish) else { return };
        shard.publish(&logged);
        if let Change::Value(record) = logged.change {
            parts.reads.replace_cached(shard, of.tag(), record);
        }
        parts.log.published(logged.batch);
        logged.replies.into_iter().for_each(|(asker, result)| asker.reply(ctx, result));
        self.advance(ctx, parts, id, Fresh::Nothing);
    }
}
