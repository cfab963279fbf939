//! Each shard's load, from the members' reports.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ShardId};
use hotshard_format::time::RENEWAL;
use hotshard_map::Map;

use crate::HotShard;
use crate::command::Loads;
use crate::reports::{Heard, Reports};
use crate::view::View;

/// What ordering a write costs a steward, in lookups: it is logged twice and written back twice.
pub(super) const WRITE_COST: f32 = 4.0;
/// The weight of the newest reports in the load that moves follow.
const QUICK: f32 = 0.6;
/// Their weight in the heat that ownership follows.
const CALM: f32 = 0.25;
/// A load that changes by this many standard deviations of chance is not smoothed.
const JUMP: f32 = 4.0;
/// For this long after a move, the new steward's report may cover only a part of its time.
pub(super) const ARRIVING: Duration = RENEWAL.saturating_mul(2);

/// Requests a second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rates {
    pub lookups: f32,
    pub writes: f32,
}

impl Rates {
    /// What they cost the steward, in lookups a second. Those of a pooled shard pass it by.
    pub fn load(self, owned: bool) -> f32 {
        WRITE_COST * self.writes + if owned { self.lookups } else { 0.0 }
    }

    /// The variance of the load that one second would show if requests came at random.
    pub fn variance(self, owned: bool) -> f32 {
        Self { writes: self.writes * WRITE_COST, ..self }.load(owned)
    }
}

fn jumps(from: Rates, to: Rates) -> bool {
    let (from, to) = (from.load(true), to.load(true));
    (to - from).powi(2) > JUMP * JUMP * (from + to) / RENEWAL.as_secs_f32()
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ShardHeat {
    pub newest: Rates,
    pub quick: Rates,
    /// The newest rate of lookups in its tables, which cost the steward nothing.
    pub direct: f32,
    /// The variance that chance gives a second's count of those. A sample's is above its mean.
    direct_noise: f32,
    /// Lookups and writes together, and the same variance for them.
    pub calm: f32,
    pub noise: f32,
}

#[derive(Debug, Default)]
pub(crate) struct Heat {
    pub(super) shards: Vec<ShardHeat>,
    /// No shard has any heat.
    pub(super) is_cold: bool,
}

impl Heat {
    /// Reports do not arrive in step with the planner, so each member's newest is taken as a rate.
    pub(super) fn update(&mut self, view: View, reports: &Reports) {
        self.shards.resize(view.map.shards.len(), ShardHeat::default());
        let is_idle = |(_, heard): (_, &Heard)| {
            heard.report.shards.is_empty() && heard.report.direct.is_empty()
        };
        if self.is_cold && reports.fresh(view.awake).all(is_idle) {
            return;
        }
        for shard in &mut self.shards {
            (shard.newest, shard.direct, shard.direct_noise) = Default::default();
        }
        let is_arriving = |id| view.moves.within(id, ARRIVING, view.now);
        for (from, heard) in reports.fresh(view.awake) {
            let per_second = heard.per_second();
            let stride = heard.report.stride() as f32;
            for (shard, lookups) in &heard.report.direct {
                if let Some(shard) = self.shards.get_mut(shard.index()) {
                    shard.direct += *lookups as f32 * per_second;
                    shard.direct_noise += *lookups as f32 * per_second * stride;
                }
            }
            for load in &heard.report.shards {
                let Some(row) = view.map.shards.get(load.shard.index()) else { continue };
                if !is_arriving(load.shard) || row.placement.steward == from {
                    let shard = &mut self.shards[load.shard.index()];
                    shard.newest.lookups += load.lookups as f32 * per_second;
                    shard.newest.writes += load.writes as f32 * per_second;
                }
            }
        }
        // Tiny values are cut off, since arithmetic on subnormal floats is slow.
        let blend = |old: f32, new: f32, weight| {
            Some(old + (new - old) * weight).filter(|rate| *rate > 1e-3).unwrap_or(0.0)
        };
        let is_silent = |(id, _): &(Incarnation, _)| !reports.is_fresh(*id, view.awake);
        let silent = Vec::from_iter(view.state.holdings().filter(is_silent).map(|(id, _)| id));
        for (heat, (id, row)) in self.shards.iter_mut().zip(view.map.all_shards()) {
            // A dead steward reports nothing, but its shards will be as hot as they were.
            if !silent.is_empty()
                && heat.newest.load(true) == 0.0
                && silent.contains(&row.placement.steward)
            {
                continue;
            }
            // A taker that seemed idler than it is would be given more, which could not move again.
            if heat.newest.load(true) < heat.quick.load(true) && is_arriving(id) {
                heat.newest = heat.quick;
            }
            let weight = if jumps(heat.quick, heat.newest) { 1.0 } else { QUICK };
            heat.quick.lookups = blend(heat.quick.lookups, heat.newest.lookups, weight);
            heat.quick.writes = blend(heat.quick.writes, heat.newest.writes, weight);
            let counted = heat.newest.lookups + heat.newest.writes;
            heat.calm = blend(heat.calm, counted + heat.direct, CALM);
            heat.noise = blend(heat.noise, counted + heat.direct_noise, CALM);
        }
        self.is_cold = self.shards.iter().all(|it| it.calm == 0.0 && it.quick.load(true) == 0.0);
    }

    /// The load of each steward, and of each shard of the `evicted`.
    pub fn for_dealing(&self, evicted: &[Incarnation], map: &Map) -> Loads {
        let mut members: BTreeMap<Incarnation, u64> = BTreeMap::new();
        let mut shards = Vec::new();
        for ((id, row), heat) in map.all_shards().zip(&self.shards) {
            let load = heat.quick.load(row.placement.owned) as u64;
            *members.entry(row.placement.steward).or_default() += load;
            if evicted.contains(&row.placement.steward) {
                shards.push((id, heat.quick.load(true) as u64));
            }
        }
        Loads { members: members.into_iter().collect(), shards }
    }

    pub fn hottest(&self, count: usize, map: &Map) -> Vec<HotShard> {
        let all = (0..).map(ShardId).zip(&self.shards).map(|(id, heat)| (id, heat.quick));
        let mut all: Vec<(ShardId, Rates)> = all.filter(|(_, r)| r.load(true) >= 1.0).collect();
        let hotter = |a: &(_, Rates), b: &(_, Rates)| b.1.load(true).total_cmp(&a.1.load(true));
        if all.len() > count {
            all.select_nth_unstable_by(count, hotter);
            all.truncate(count);
        }
        all.sort_unstable_by(hotter);
        let list = all.into_iter().map(|(shard, rates)| {
            let placement = map.shards[shard.index()].placement;
            HotShard {
                shard,
                steward: placement.steward,
                owned: placement.owned,
                lookups_per_s: rates.lookups.into(),
                writes_per_s: rates.writes.into(),
            }
        });
        list.collect()
    }
}
