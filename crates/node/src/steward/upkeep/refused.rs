//! Lets cleaning rounds end beside shards whose data of an earlier release waits for a server or an operator.
//!
//! Nobody can tell which records such a shard has. But it gets no new ones, so only the segments that are older
//! than its last change have to stay. Surveys count those as full, and any that is a victim leaves the round.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, ShardId};
use hotshard_format::time::Moment;
use hotshard_map::Proposal;

use super::survey::Surveyor;
use crate::context::Context;
use crate::pace::Every;
use crate::steward::log::Log;
use crate::steward::log::inventory::{Inventory, Item};
use crate::steward::shard::{ShardState, Shards};

const REVIEW: Duration = Duration::from_millis(100);
/// A round waits this long for such a shard, since a true count of it is worth more than a guess.
const PATIENCE: Duration = Duration::from_secs(1);

impl ShardState {
    /// Whether its index can be had neither from memory nor from the tables that are left.
    pub fn is_refused(&self, ctx: &Context) -> bool {
        ctx.map.refuses(&ctx.shard(self.id).tables) && !self.has_custody(ctx)
    }
}

#[derive(Clone, Copy)]
struct Rest {
    /// Any change of the shard changes one of these.
    state: (Epoch, BatchNumber),
    /// It has no record in a segment that is born later, unless a recovery still pins that.
    version: MapVersion,
    since: Moment,
}

#[derive(Default)]
pub struct Refused {
    shards: BTreeMap<ShardId, Rest>,
    round: Option<MapVersion>,
    /// The shards that the round has had a survey of, and what that tells.
    surveyed: Vec<ShardId>,
    guess: Inventory,
    surveyor: Surveyor,
    review: Every,
}

impl Refused {
    pub fn poll(&mut self, ctx: &mut Context, shards: &Shards, log: &Log) {
        if self.round != ctx.map.globals.round {
            (self.round, self.surveyor) = (ctx.map.globals.round, Surveyor::default());
            self.surveyed.clear();
            self.review.reset();
        }
        if self.review.due(ctx.now, REVIEW) {
            self.follow(ctx, shards, log);
            self.report(ctx);
        }
        if let Some(round) = self.round.filter(|_| self.surveyor.is_busy()) {
            self.surveyor.poll(ctx, &mut self.guess, round);
        }
    }

    /// Every node follows the shards of a footerless log, since its recovery may come to any.
    fn follow(&mut self, ctx: &Context, shards: &Shards, log: &Log) {
        let own = shards.all().filter(|it| it.is_refused(ctx) && it.needed() <= log.committed);
        let own = own.map(|it| (it.id, (it.epoch, it.needed())));
        let waiting = ctx.map.recoveries.keys().filter(|&&it| ctx.map.awaits_footerless_log(it));
        let orphans = waiting.flat_map(|&evicted| {
            let left = ctx.map.all_shards().filter(move |(_, it)| it.placement.steward == evicted);
            left.map(|(id, row)| (id, (row.epoch, BatchNumber(0))))
        });
        let all = own.chain(orphans).map(|(id, state)| {
            let known = self.shards.get(&id).copied().filter(|it| it.state == state);
            (id, known.unwrap_or(Rest { state, version: ctx.map.version, since: ctx.now }))
        });
        self.shards = all.collect();
    }

    fn report(&mut self, ctx: &mut Context) -> Option<()> {
        let round = self.round?;
        let due = self.shards.iter().filter(|&(&id, rest)| {
            ctx.now - rest.since >= PATIENCE && ctx.map.cleaner_of(ctx.shard(id)) == ctx.me
        });
        let version = due.clone().map(|(_, rest)| rest.version).max()?;
        let shards = Vec::from_iter(due.map(|(&id, _)| id));
        if shards != self.surveyed && !self.surveyor.is_busy() {
            self.surveyed = shards.clone();
            self.survey(ctx, round, version);
        }
        let kept =
            ctx.map.all_segments().filter(|(_, it)| it.born <= version && it.state.is_victim());
        let spared = Vec::from_iter(kept.map(|(segment, _)| Proposal::Spare { round, segment }));
        let is_clean = spared.is_empty() && !self.surveyor.is_busy();
        ctx.proposals.extend(spared);
        is_clean.then(|| ctx.proposals.push(Proposal::Cleaned { round, shards }))
    }

    /// Each shard is taken to have its share of the segments that are born up to this `version`.
    fn survey(&mut self, ctx: &mut Context, round: MapVersion, version: MapVersion) {
        let (bytes, of) = (ctx.map.settings.segment_bytes, Fingerprint::new(ShardId(0), 1));
        self.guess.clear();
        for (segment, _) in ctx.map.all_segments().filter(|(_, row)| row.born <= version) {
            self.guess.add(Item { segment, offset: 0, size: 8, of }, bytes);
        }
        let share = self.guess.live_bytes() / ctx.map.shards.len() as u64;
        self.surveyor.guesses = true;
        self.surveyor.begin(self.surveyed.iter().map(|&id| (id, share)).collect());
        self.surveyor.poll(ctx, &mut self.guess, round);
    }
}
