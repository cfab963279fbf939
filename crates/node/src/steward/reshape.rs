//! The one operation behind moving, owning, pooling and rebuilding a shard: freeze its writes,
//! finish those in the log, recall its copies, and have the coordinators end its epoch.

use std::time::Duration;

use hotshard_format::ids::{Epoch, MapVersion, ShardId};
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Advice, Placement, Proposal};

use super::Steward;
use super::held::Held;
use super::index::Index;
use crate::context::Context;
use crate::pace::Every;

const LONG_FREEZE: Duration = Duration::from_millis(10);

/// The longest that advice waits for copies to go. The sharers of a swamped steward answer late.
const RECALL_AHEAD: Duration = Duration::from_millis(20);

/// A shard that is to be frozen once its copies are gone, so that no write waits for that. It grants
/// no more of them.
#[derive(Clone, Copy)]
pub struct Advised {
    since: Moment,
    placement: Placement,
}

/// A shard that begins no write and grants no copy. Only a new epoch thaws it.
pub struct Frozen {
    since: Moment,
    placement: Placement,
    /// Once the proposal is made, the draft that it adopts. Every repeat says the same.
    pub proposed: Option<Option<MapVersion>>,
    repeat: Every,
}

impl Steward {
    /// Takes the planner's advice, if the shard is free to be reshaped.
    pub fn advised(&mut self, ctx: &mut Context, Advice { shard, epoch, placement }: Advice) {
        if let Some(held) = self.shards.get_mut(shard).filter(|held| held.epoch == epoch)
            && (held.rebuild.is_none() && held.frozen.is_none() && held.advised.is_none())
            && ctx.shard(shard).placement != placement
        {
            held.advised = Some(Advised { since: ctx.now, placement });
            self.reshaping.push(shard);
        }
    }

    /// For how long the newest advice has waited for sharers or the log, if any does.
    pub fn advice_waited(&self, now: Moment) -> Option<Duration> {
        let mut newest_first = self.reshaping.iter().rev().filter_map(|&id| self.shards.get(id));
        let since = newest_first.find_map(|held| match &held.frozen {
            Some(frozen) => {
                (frozen.proposed.is_none() && held.rebuild.is_none()).then_some(frozen.since)
            }
            None => held.advised.map(|advised| advised.since),
        })?;
        Some(now - since)
    }

    pub(super) fn freeze(&mut self, ctx: &mut Context, shard: ShardId, placement: Placement) {
        let Some(held) = self.shards.get_mut(shard) else { return };
        if freeze(ctx, held, placement) && held.advised.take().is_none() {
            self.reshaping.push(shard);
        }
    }

    pub(super) fn poll_reshapes(&mut self, ctx: &mut Context) {
        self.reshaping.retain(|&shard| {
            let Some(held) = self.shards.get_mut(shard) else { return false };
            follow_advice(ctx, held);
            let Some(frozen) = &mut held.frozen else { return held.advised.is_some() };
            if frozen.proposed.is_none() {
                let recalled = held.cache.recall_all(ctx, shard) || !upheld(Rule::Recall);
                let flushed = held.needed <= self.log.finished || !upheld(Rule::FlushBeforeReshape);
                let adopt = held.rebuild.as_ref().map_or(Some(None), |rebuild| rebuild.verdict());
                frozen.proposed = adopt.filter(|_| recalled && flushed);
            }
            if let Some(adopt) = frozen.proposed.filter(|_| frozen.repeat.proposal_due(ctx.now)) {
                ctx.proposals.push(Proposal::Reshape {
                    shard,
                    epoch: held.epoch,
                    placement: frozen.placement,
                    adopt,
                });
            }
            true
        });
    }

    /// The previous steward has seen this epoch.
    pub fn released(&mut self, shard: ShardId, epoch: Epoch) {
        match self.shards.get_mut(shard).filter(|held| held.epoch >= epoch) {
            Some(held) => held.released |= held.epoch == epoch,
            None => drop(self.early_releases.insert(shard, epoch)),
        }
        self.unstall.reset();
    }

    /// Follows one shard's row in the map.
    pub fn follow_shard(&mut self, ctx: &mut Context, id: ShardId) {
        let row = ctx.shard(id).clone();
        let own = row.placement.steward == ctx.me;
        if let Some(held) = self.shards.get_mut(id).filter(|held| held.epoch != row.epoch) {
            let direct_successor = row.epoch == held.epoch.next();
            thaw(ctx, held);
            if own && direct_successor {
                held.epoch = row.epoch;
                let image =
                    held.rebuild.take().and_then(|rebuild| rebuild.into_image(row.tables.born));
                if held.born != row.tables.born {
                    let index = image.unwrap_or_else(|| Index::new(row.tables.buckets));
                    self.retired.add(std::mem::replace(&mut held.index, index));
                    (held.born, held.load_cursor) = (row.tables.born, 0);
                    (held.crowded, held.full) = (false, false);
                }
            } else {
                if let Some(held) = self.shards.remove(id) {
                    self.retired.add(held.index);
                }
                self.lanes.forget(id);
                if let Some(heir) =
                    ctx.peers.named(row.placement.steward).filter(|_| direct_successor)
                {
                    ctx.peers.send(heir, &Message::Released(id, row.epoch));
                }
            }
        }
        let released = self.early_releases.get(&id).is_some_and(|epoch| *epoch == row.epoch);
        self.early_releases.retain(|shard, epoch| *shard != id || *epoch > row.epoch);
        if own && self.shards.get(id).is_none() {
            self.shards.insert(Held { released, ..Held::new(id, &row) });
        }
        if own || self.shards.ids.is_empty() {
            self.hasten_review();
        }
        self.unstall.reset();
    }
}

fn follow_advice(ctx: &mut Context, held: &mut Held) {
    let is_ready = |advised: &mut Advised| {
        held.cache.recall_all(ctx, held.id) || ctx.now - advised.since >= RECALL_AHEAD
    };
    if let Some(advised) = held.advised.take_if(is_ready).filter(|_| held.rebuild.is_none()) {
        freeze(ctx, held, advised.placement);
    }
}

/// Begins a reshape, and says whether it could. One cannot begin before the barriers of the last
/// have passed.
fn freeze(ctx: &Context, held: &mut Held, placement: Placement) -> bool {
    let begins = held.takes_writes(ctx);
    if begins {
        let repeat = Every::default();
        held.frozen = Some(Frozen { since: ctx.now, placement, proposed: None, repeat });
    }
    begins
}

fn thaw(ctx: &mut Context, held: &mut Held) {
    let frozen = held.frozen.take().expect("only a steward's own reshape ends its epoch");
    ctx.counters.reshapes += 1;
    ctx.counters.frozen_micros += (ctx.now - frozen.since).as_micros() as u64;
    ctx.counters.long_freezes += u64::from(ctx.now - frozen.since > LONG_FREEZE);
}
