//! Puts one change into the log. Every change of a slot passes through here.

use std::borrow::Cow;

use hotshard_channel::clocks::cutoff::Dates;
use hotshard_context::Context;
use hotshard_context::asker::Asker;
use hotshard_format::Fingerprint;
use hotshard_format::batch::{Entry, USUAL_REPLY, USUAL_UPDATE, Update};
use hotshard_format::ids::BatchNumber;
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_wire::prefetch::claim_next;

use crate::log::Log;
use crate::log::changes::{Change, Logged, Progress, Reply};
use crate::log::streams::{OpenBatch, Stream};
use crate::shard::ShardState;
use crate::upkeep::census::footprints;
use crate::upkeep::timers::{End, Timers};

/// In place of the replies and dates of a change that no caller waits for.
pub fn unasked() -> (Option<Reply>, Dates) {
    (None, Dates::NONE)
}

pub struct Logger<'a> {
    pub ctx: &'a mut Context,
    pub shard: &'a mut ShardState,
    pub log: &'a mut Log,
    pub timers: &'a mut Timers,
}

impl Logger<'_> {
    /// Appends the slot's next content and the replies to the open batch. A change of value also
    /// recalls the key's copies, while the batch is on its way. `dates` are the earliest of its writes.
    #[inline(always)]
    pub fn log(
        self,
        tag: u32,
        (position, old): (u32, Slot),
        record: Option<Record<'_>>,
        change: Change,
        (replies, dates): (impl IntoIterator<Item = Reply>, Dates),
    ) -> BatchNumber {
        let Self { ctx, shard, log, timers } = self;
        let stream = change.stream();
        let (of, lead) = (Fingerprint::new(shard.id, tag), log.lead());
        let (batch, OpenBatch { builder, changes }) = log.open_batch(stream, dates);
        let (new, written) = match record {
            Some(_) if matches!(change, Change::Burial) => (old.buried(), None),
            Some(it) => (builder.record(tag, it, &ctx.checksums), record),
            None => (Slot::UNUSED, None),
        };
        claim_next(builder.buffer(), new.own().size() as usize);
        let new = new.with_version(lead + batch.0);
        let update = Update { shard: shard.id, epoch: shard.epoch, position, slot: new };
        builder.entry(&Entry::Update(update));
        let first = changes.replies.len();
        changes.replies.extend(replies);
        for (Asker { peer, request }, result) in &changes.replies[first..] {
            let (origin, request, result) = (peer.incarnation, *request, Cow::Borrowed(result));
            builder.entry(&Entry::Reply { origin, request, result });
        }
        let replies = first as u32..changes.replies.len() as u32;
        let answered = replies.len();
        changes.progress.push(Progress::Uncommitted);
        let effect = changes.keep(change);
        changes.list.push(Logged { of, position, old, new, effect, replies });
        log.close_if_long(ctx);
        shard.note_logged((tag, dates.stamp), (position, old), batch);

        ctx.counters.records += 1;
        ctx.counters.patches += u64::from(new.is_patched() && stream != Stream::Moved);
        if new.is_buried() {
            ctx.counters.burials += 1;
            shard.slack.note(ctx, new, record.map(|it| it.length()));
        }
        let room = |slot| footprints(ctx, slot).map(|(_, bytes)| i64::from(bytes)).sum::<i64>();
        ctx.grown += room(new) - room(old);
        let end = record.and_then(End::of);
        if let Some(at) = end {
            timers.set(at, of, new.size(), ctx.config.memory_budget);
        }
        if stream == Stream::Moved {
            return batch;
        }
        // What expiry leaves of a hash must not raise expiry's own pace.
        if answered == 0 && record.is_some_and(|it| matches!(it.role, Role::Value | Role::Patch)) {
            timers.rewritten += u64::from(new.size());
        } else if end.is_some() {
            timers.written.0 += 1;
            timers.written.1 += u64::from(new.size());
        }
        if answered > 0 || record.is_some() {
            let bytes = written.map_or(0, |it| it.length()) + USUAL_UPDATE + USUAL_REPLY * answered;
            ctx.counters.stored_bytes += bytes as u64;
            log.count_written(stream, bytes);
        }
        if let Some(entry) = shard.cache.get_mut(tag) {
            entry.written(ctx.peers.count());
            entry.recall(ctx, of);
        }
        batch
    }
}
