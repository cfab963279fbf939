//! The writes that have their proofs, and the *cycles* in which the steward takes them up.
//!
//! A batch costs up to two frames to every memory server, however few changes it has. So while its
//! origins pace their requests, a steward lets writes gather. It then takes them through proof, append,
//! swaps and post with no pause, which also keeps the time short in which readers meet unsettled slots.

use std::collections::VecDeque;

use hotshard_format::batch::{MOST_FRAMING, MOST_REPLY};
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, SHORT_LAG};
use hotshard_wire::prefetch::{prefetch_start, prefetch_whole};

use super::apply::put_value;
use super::blind::{self, needs_no_value};
use super::change::Logger;
use super::key_queue::{bytes, is_heavy};
use super::work::Queued;
use super::{Parts, Writes};
use crate::context::Context;
use crate::steward::shard::STRIDE;

/// Writes are taken this many strides at a time, so that lookups wait behind no more.
const STRIDES_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct Inbox {
    writes: VecDeque<Queued>,
    /// What they count against the limit on queued writes.
    bytes: usize,
    /// When the last cycle had taken up all that there was.
    pub emptied: Moment,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn push(&mut self, queued: Queued) {
        self.bytes += bytes(&queued) as usize;
        self.writes.push_back(queued);
    }

    /// When the writes that have gathered are to get their proof.
    #[inline]
    pub fn proof_due(&self, ctx: &Context) -> Moment {
        self.emptied + ctx.gathering
    }

    /// When the next cycle begins. It waits for that proof, but no longer than it has gathered.
    #[inline]
    pub fn cycle_due(&self, ctx: &Context) -> Moment {
        let due = self.proof_due(ctx);
        if ctx.proofs.held_since() <= due { due + ctx.gathering } else { due }
    }
}

impl Writes {
    /// Logs the writes in the inbox that need nothing else, and gives the others to their keys' queues.
    pub(super) fn take_inbox(&mut self, ctx: &mut Context, parts: &mut Parts<'_>) {
        for _ in 0..STRIDES_AT_ONCE {
            if self.inbox.is_empty() || ctx.turn.is_spent() {
                break;
            }
            let count = self.inbox.writes.len().min(STRIDE);
            let blind = self.inbox.writes.range(..count).filter(|it| needs_no_value(&it.write));
            for Queued { of, .. } in blind.clone() {
                prefetch_whole(ctx.shard(of.shard()));
                parts.reads.sketch.prefetch(*of);
            }
            parts.shards.prefetch_for_writes(blind.clone().map(|it| it.of)).prefetch_searches();
            blind.for_each(|queued| prefetch_start(put_value(&queued.write)));
            for _ in 0..count {
                let queued = self.inbox.writes.pop_front().expect("it was counted");
                self.inbox.bytes -= bytes(&queued) as usize;
                match self.blind_place(ctx, parts, &queued) {
                    Some(place) => {
                        let shard =
                            parts.shards.get_mut(queued.of.shard()).expect("it has a place");
                        let logger =
                            Logger { ctx, shard, log: parts.log, timers: &mut self.timers };
                        logger.write_blind(&mut parts.reads.sketch, place, queued);
                    }
                    None => self.queues.push_write(queued),
                }
            }
        }
    }

    /// The [place](blind::place) of a write that nothing holds up. Only a key queue can wait or refuse.
    #[inline]
    fn blind_place(
        &mut self,
        ctx: &mut Context,
        Parts { shards, log, .. }: &mut Parts<'_>,
        &Queued { of, ref key, ref write, dates, length, .. }: &Queued,
    ) -> Option<(u32, Slot)> {
        if !needs_no_value(write) || is_heavy(length) || self.queues.find(of).is_some() {
            return None;
        }
        let (shard, now, pool) = (shards.get_mut(of.shard())?, ctx.shown(), self.outlook.at(ctx));
        let is_clear = shard.takes_writes(ctx)
            && !shard.is_changing(of.tag())
            && !pool.has_late_table(ctx, shard.id)
            && !log.is_crowded(ctx)
            && !log.is_backed_up()
            && log.admits(length + MOST_FRAMING + MOST_REPLY)
            && dates.limit > now + pool.time_needed(length)
            && dates.stamp >= ctx.cutoff.at(now).max(now.before(SHORT_LAG))
            && ctx.cutoff.of_heir(shard.id, now).is_none_or(|since| dates.stamp >= since);
        let found = shard.index.find(of.tag()).filter(|_| is_clear)?;
        blind::place(ctx, shard, (of.tag(), key), &found)
    }
}
