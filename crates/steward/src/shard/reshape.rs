//! The one operation behind moving, owning, pooling and rebuilding a shard: freeze its writes,
//! finish those in the log, recall its copies, and have the coordinators end its epoch.

use std::time::Duration;

use hotshard_context::Context;
use hotshard_format::ids::{BatchNumber, Epoch, ShardId};
use hotshard_format::peer::{Cursor, Message};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Advice, Placement, Proposal, Shard};
use rustc_hash::FxHashMap;

use super::bequests::Bequests;
use super::index::{Index, Retired};
use super::rebuild::stays;
use super::stage::Stage;
use super::{ShardState, Shards};
use crate::log::Log;
use crate::write::ids::Moved;

const LONG_FREEZE: Duration = Duration::from_millis(10);

/// Advice is kept for this long, which is well before the planner gives it up and plans afresh.
const ADVICE_KEEPS: Duration = Duration::from_millis(500);

/// A token bucket spaces the freezes that advice causes. Every member has to be sent the rows of all shards that are
/// frozen together before any of them thaws, and a shard that waits for its turn still takes writes.
const FREEZE_GAP: Duration = Duration::from_micros(125);
const FREEZE_BURST: u32 = 32;

#[derive(Default)]
pub struct Reshaper {
    /// The shards that are not in [`Stage::Serving`], oldest first.
    reshaping: Vec<ShardId>,
    /// Releases for epochs that this node's map has not reached.
    early_releases: FxHashMap<ShardId, Epoch>,
    /// Advice that a rebuild stands in the way of, with when it came. The loss of a server may end that rebuild.
    put_off: Vec<(Advice, Moment)>,
    /// When the bucket of freezes is full again.
    rested_at: Moment,
}

impl Reshaper {
    pub fn is_busy(&self) -> bool {
        !self.reshaping.is_empty()
    }

    /// Takes the planner's advice, if the shard is free to be reshaped.
    pub fn advised(&mut self, ctx: &Context, shards: &mut Shards, advice: Advice) {
        self.consider(ctx, shards, (advice, ctx.now));
    }

    fn consider(&mut self, ctx: &Context, shards: &mut Shards, (advice, came): (Advice, Moment)) {
        if let Some(shard) = shards.get_mut(advice.shard).filter(|it| it.epoch == advice.epoch)
            && shard.stage.is_serving()
            && ctx.now - came < ADVICE_KEEPS
            && ctx.shard(shard.id).placement != advice.placement
        {
            if !rebuild_allows_advice(ctx, shard) {
                return self.put_off.push((advice, came));
            }
            shard.stage.advise(advice.placement, ctx.now);
            self.reshaping.push(shard.id);
        }
    }

    /// For how long the newest advice has waited for sharers or the log, if any does.
    pub fn advice_waited(&self, shards: &Shards, now: Moment) -> Option<Duration> {
        let mut newest_first = self.reshaping.iter().rev().filter_map(|&id| shards.get(id));
        newest_first.find_map(|shard| match shard.stage {
            Stage::Advised(goal) => Some(now - goal.since),
            Stage::Frozen(goal) if shard.rebuild.is_none() => Some(now - goal.since),
            _ => None,
        })
    }

    /// Begins the reshape that adopts a shard's new tables. One cannot begin before the barriers of
    /// the last have passed.
    pub fn freeze(&mut self, ctx: &Context, shard: &mut ShardState, placement: Placement) {
        if shard.may_change(ctx) {
            self.reshaping.extend(shard.stage.is_serving().then_some(shard.id));
            shard.stage.freeze(placement, ctx.now);
        }
    }

    /// Takes each reshape as far as it can go.
    pub fn poll(&mut self, ctx: &mut Context, shards: &mut Shards, log: &Log) {
        std::mem::take(&mut self.put_off).into_iter().for_each(|it| self.consider(ctx, shards, it));
        self.reshaping.retain(|&id| {
            let Some(shard) = shards.get_mut(id) else { return false };
            follow_advice(ctx, shard, &mut self.rested_at);
            propose_when_flushed(ctx, shard, log.finished);
            if let Stage::Proposed { goal, adopt, ref mut repeat } = shard.stage
                && repeat.proposal_due(ctx.now)
            {
                let (epoch, placement) = (shard.epoch, goal.placement);
                let bequeaths = placement.steward != ctx.me && shard.index.keys().is_some();
                let sees_table = bequeaths.then(|| sees_table(ctx, id));
                let start = log.last_version();
                ctx.proposals.push(Proposal::EndEpoch {
                    shard: id,
                    epoch,
                    placement,
                    adopt,
                    sees_table,
                    start,
                    fed: log.surely_fed(),
                });
            }
            !shard.stage.is_serving()
        });
    }

    /// The previous steward has seen this epoch.
    pub fn released(&mut self, shards: &mut Shards, id: ShardId, epoch: Epoch) {
        match shards.get_mut(id).filter(|shard| shard.epoch >= epoch) {
            Some(shard) => shard.released |= shard.epoch == epoch,
            None => drop(self.early_releases.insert(id, epoch)),
        }
    }

    /// Follows one shard's row in the map, and says whether this node has let go of the shard.
    pub fn follow(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        (bequests, moved): (&mut Bequests, &mut Moved),
        id: ShardId,
    ) -> bool {
        let row = ctx.shard(id).clone();
        let (own, mut let_go) = (row.placement.steward == ctx.me, false);
        if let Some(shard) = shards.get_mut(id).filter(|shard| shard.epoch != row.epoch) {
            let direct_successor = row.epoch == shard.epoch.next();
            thaw(ctx, shard);
            let_go = !(own && direct_successor);
            if let_go {
                let histories = std::mem::take(&mut shard.histories);
                shards.remove(id).into_iter().for_each(|shard| bequests.add(*shard, []));
                if let Some(heir) =
                    ctx.peers.named(row.placement.steward).filter(|_| direct_successor)
                {
                    moved.give(ctx, heir, id, histories);
                    ctx.peers.send(heir, &Message::Released(id, row.epoch));
                }
            } else {
                begin_epoch(shard, &row, &mut bequests.retired);
            }
        }
        let released = self.early_releases.get(&id).is_some_and(|epoch| *epoch == row.epoch);
        self.early_releases.retain(|shard, epoch| *shard != id || *epoch > row.epoch);
        if own && shards.get(id).is_none() {
            let mut shard = ShardState::new(id, &row, released);
            shard.custody.came = ctx.now;
            shards.insert(shard);
        }
        let_go
    }

    /// No reshape is left without a poll.
    pub fn audit(&self, shards: &Shards) {
        assert!(shards.all().all(|it| it.stage.is_serving() || self.reshaping.contains(&it.id)));
    }
}

/// Goes on with a shard that has stayed on this node, perhaps with new tables.
pub(super) fn begin_epoch(shard: &mut ShardState, row: &Shard, retired: &mut Retired) {
    shard.epoch = row.epoch;
    let image = shard.rebuild.take().and_then(|rebuild| rebuild.into_image(row.tables.born));
    if shard.born != row.tables.born {
        let index = image.unwrap_or_else(|| Index::new(row.tables.geometry()));
        // Lost slots keep a table at its size, so it has to grow once they are deleted.
        shard.fill.reordered &=
            index.buckets() == shard.index.buckets() && index.buckets() < Cursor::BUCKETS;
        retired.add(std::mem::replace(&mut shard.index, index));
        (shard.born, shard.loading.cursor, shard.loading.forfeit) = (row.tables.born, 0, false);
        shard.loading.slotless = None;
        (shard.fill.full, shard.fill.too_small, shard.fill.sparse) = Default::default();
        shard.fill.crowded = shard.fill.reordered;
        shard.renewal.begin_again();
        shard.custody.tables_replaced();
        shard.latest = Default::default();
    }
}

/// A node sees the loss of its tables up to a second before the map does.
fn sees_table(ctx: &Context, id: ShardId) -> bool {
    let silent = ctx.pool.silent(ctx.now);
    ctx.shard(id).tables.replicas.iter().any(|replica| !silent.contains(&replica.server))
}

/// A rebuild comes first. But the pool may never have room for a draft, and a last index must be able to move.
/// So must every shard of a node that is leaving.
fn rebuild_allows_advice(ctx: &Context, shard: &ShardState) -> bool {
    let row = ctx.shard(shard.id);
    let must_move = !ctx.map.can_load(&row.tables) || !stays(ctx);
    shard.rebuild.is_none() || row.draft.is_none() && must_move && !shard.loading.forfeit
}

/// Advice often comes with the loss of a server, so it waits out the barrier that the loss has raised.
fn follow_advice(ctx: &mut Context, shard: &mut ShardState, rested_at: &mut Moment) {
    if let Stage::Advised(goal) = shard.stage
        && shard.barriers_passed(ctx)
    {
        if !rebuild_allows_advice(ctx, shard) || !shard.may_change(ctx) {
            shard.stage.drop_advice();
        } else if *rested_at - ctx.now >= FREEZE_GAP * FREEZE_BURST {
            ctx.wake_at(*rested_at);
        } else {
            *rested_at = ctx.now.max(*rested_at) + FREEZE_GAP;
            shard.rebuild = None;
            shard.stage.freeze(goal.placement, ctx.now);
        }
    }
}

fn propose_when_flushed(ctx: &mut Context, shard: &mut ShardState, finished: BatchNumber) {
    let Stage::Frozen(_) = shard.stage else { return };
    shard.cache.recall_all(ctx, shard.id);
    let flushed = shard.needed() <= finished || !upheld(Rule::FlushBeforeReshape);
    let verdict = shard.rebuild.as_ref().map_or(Some(None), |rebuild| rebuild.verdict());
    if let Some(adopt) = verdict.filter(|_| flushed) {
        shard.stage.propose(adopt);
    }
}

fn thaw(ctx: &mut Context, shard: &mut ShardState) {
    let frozen = shard.stage.thaw(ctx.now);
    ctx.counters.reshapes += 1;
    ctx.counters.frozen_micros += frozen.as_micros() as u64;
    ctx.counters.long_freezes += u64::from(frozen > LONG_FREEZE);
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::ids::{Incarnation, MapVersion, ServerId};
    use hotshard_map::{Applicant, Extent, Member, MemberState, Server};

    use super::*;
    use crate::log::streams::Stream;

    #[test]
    fn a_move_counts_no_page_that_may_never_reach_the_pool() {
        let (id, mut ctx) = (ShardId(0), with_tables([Extent { server: ServerId(1), offset: 0 }]));
        let mut log = Log::with_room();
        // Batches 0, 2 and 4 are pages, each followed by a batch for the records of other shards.
        for version in 1..=3 {
            ctx.map.version = MapVersion(version);
            log.feed(&ctx, Stream::New, vec![0]);
            log.close(&ctx);
        }
        for (committed, pages) in [(0, 0), (1, 1), (2, 1), (3, 2), (4, 2), (5, 3), (6, 3)] {
            log.committed = BatchNumber(committed);
            let mut shard = ShardState::new(id, ctx.shard(id), true);
            shard.stage.freeze(Placement { steward: Incarnation(9), owned: true }, ctx.now);
            let mut shards = Shards::default();
            shards.insert(shard);
            let mut reshaper = Reshaper { reshaping: vec![id], ..Reshaper::default() };
            reshaper.poll(&mut ctx, &mut shards, &log);
            let Some(Proposal::EndEpoch { fed, .. }) = ctx.proposals.pop() else { panic!() };
            assert_eq!((fed.pages, fed.version.0, fed.committed.0), (pages, pages, committed));
        }
    }

    #[test]
    fn much_advice_freezes_few_shards_at_a_time() {
        let mut ctx = with_tables([Extent { server: ServerId(1), offset: 0 }]);
        ctx.map.shards.resize(100, ctx.map.shards[0].clone());
        ctx.lease = Moment::NEVER;
        let (mut shards, mut reshaper, log) =
            (Shards::default(), Reshaper::default(), Log::with_room());
        let placement = Placement { steward: Incarnation(9), owned: true };
        for (id, row) in ctx.map.all_shards() {
            shards.insert(ShardState::new(id, row, true));
            reshaper.advised(&ctx, &mut shards, Advice { shard: id, epoch: row.epoch, placement });
        }
        let frozen = [0, 1, 4, 4, 4].map(|millis| {
            ctx.now = ctx.now + Duration::from_millis(millis);
            reshaper.poll(&mut ctx, &mut shards, &log);
            shards.all().filter(|it| it.is_frozen()).count()
        });
        assert_eq!(frozen, [32, 40, 72, 100, 100]);
    }

    #[test]
    fn a_rebuild_that_waits_for_a_draft_does_not_hold_up_a_drain() {
        let server = ServerId(1);
        let mut ctx = with_tables([Extent { server, offset: 0 }]);
        let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
        let row = Server { address, incarnation, region_bytes, up: true, draining, swept, berth };
        ctx.map.servers.insert(server, row);
        let mut shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        shard.rebuild = Some(Box::default());
        for (state, moves) in [(MemberState::Active, false), (MemberState::Draining, true)] {
            let (address, seat, trim, allocations, rack) = Default::default();
            let applicant = Applicant {
                nonce: 0,
                release: hotshard_wire::Release::THIS,
                redis_address: None,
                address,
                index_budget: 1,
            };
            let member = Member { applicant, seat, state, trim, allocations, rack };
            ctx.map.members.insert(ctx.me, member);
            assert_eq!(rebuild_allows_advice(&ctx, &shard), moves);
        }
    }
}
