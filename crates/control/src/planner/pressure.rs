//! How hard pressed each node is, and how that would change with its load.
//!
//! Busy time shows what load cannot: that a node is slower, or shares its core. But it jumps with
//! every stall and wanders with the host's other tenants, and a move that chases either is wasted.
//! So busy time only sets each node's cost for a unit of work, slowly, and load does the rest.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;
use hotshard_map::Report;

use super::board::{Board, Node, Piece, Pressure};
use super::heat::Heat;
use crate::reports::Reports;

/// The weight of the newest report in a node's recent cost and in its lasting one: they look back
/// about 1 s and 30 s.
const RECENT: f64 = 0.1;
const LASTING: f64 = 0.003;
/// The most by which one report's cost may differ from the recent one. More than that is a stall.
const OUTLIER: f64 = 0.2;
/// A recent cost this many times the usual wander from the lasting one is a real change, and
/// the past is forgotten.
const CHANGE: f64 = 4.0;
/// Below this mean share of busy time, it shows timers more than requests.
const IDLE: f64 = 0.02;
/// The weight of the newest report in a node's share of busy time.
const BUSY_WEIGHT: f64 = 0.4;
/// The weight of the newest reports in the jitter, as it rises and as it falls. One shift must not
/// raise it much, nor one lull lower it.
const JITTER_WEIGHTS: (f64, f64) = (0.1, 0.05);
/// The turns of traffic after which there have been two whole reports to compare.
const ONSET: u32 = 3;
/// With less jitter than this, a node's load shows what is asked of it. Forty real nodes have 0.06 while
/// they keep up, and 0.25 to 0.6 in a bulk load or an overload.
const STEADY: f64 = 0.12;
/// A bulk load can look steady for a while, but not for this many turns.
const SHAKEN: u32 = 50;
/// Once the typical node is this busy, a move mostly chooses whose requests are refused.
const SATURATED: f64 = 0.75;
/// For normal noise, the median change between two samples is this many standard deviations.
const MEDIAN_CHANGE: f64 = 0.95;
/// A shard with less than this share of the mean shard's load stays. Such shards are all that can
/// move when no node has room for another table, and dozens of them would relieve nothing.
const SLIGHT: f64 = 0.25;

/// The logarithm of a node's busy time for a unit of work, where zero is usual.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    recent: f64,
    lasting: f64,
    /// The usual distance between the two.
    wander: f64,
    samples: f64,
}

impl Cost {
    /// `wander` is that of the whole cluster.
    fn learn(&mut self, sample: f64, wander: f64) {
        self.recent += (sample - self.recent).clamp(-OUTLIER, OUTLIER) * RECENT;
        let distance = (self.recent - self.lasting).abs();
        if distance > OUTLIER + CHANGE * wander {
            self.samples = 0.0;
        }
        self.samples += 1.0;
        let weight = LASTING.max(1.0 / self.samples);
        self.wander += (distance - self.wander) * weight;
        self.lasting += (self.recent - self.lasting) * weight;
    }
}

#[derive(Debug, Default)]
pub(super) struct Gauge {
    costs: BTreeMap<Incarnation, Cost>,
    /// The mean share of busy time.
    pub busy: f64,
    /// Whether there is enough traffic for pressure to mean anything.
    pub loaded: bool,
    /// Whether lookups outnumber writes, as they do not in a bulk load.
    pub is_live: bool,
    loaded_turns: u32,
    /// For how many more turns the traffic is remembered to have been unsteady.
    shaken: u32,
    /// For each node, its share of busy time and its newest load over the mean.
    recent: BTreeMap<Incarnation, (f64, f64)>,
    /// The share of busy time that half of the nodes stay within.
    pub typical: f64,
    /// The mean load of a node, and of a shard.
    pub node_load: f64,
    shard_load: f64,
    /// By what share of the mean a node's load usually strays from one report to the next. Nodes that
    /// are behind serve in fits and starts, and so do those of callers that wait for answers.
    pub jitter: f64,
    /// By what share a node's speed usually strays from its lasting speed.
    pub wander: f64,
    /// The seconds of a usual round trip to the pool.
    pub round_trip: f64,
}

impl Gauge {
    /// Learns from the newest reports, and gives each node on the board its line.
    pub fn measure(&mut self, board: &mut Board, heat: &Heat, reports: &Reports) {
        let view = board.view;
        self.costs.retain(|id, _| view.map.members.contains_key(id));
        let serving = || board.nodes.iter().filter(|node| node.serving);
        let mean_load = mean(serving().map(|node| node.load));
        let mean_newest = mean(serving().map(|node| node.newest_load)).max(1.0);
        let shares: Vec<_> =
            serving().filter_map(|n| Some((n, busy_share(reports.last(n.id)?)))).collect();
        let mean_busy = mean(shares.iter().map(|(_, busy)| *busy));
        self.busy += (mean_busy - self.busy) * 0.3;
        self.loaded = mean_load >= 1.0 && mean_busy >= IDLE;
        let surplus = heat.shards.iter().map(|it| it.direct + it.quick.lookups - it.quick.writes);
        self.is_live = surplus.sum::<f32>() > 0.0;
        self.loaded_turns = if self.loaded { self.loaded_turns.saturating_add(1) } else { 0 };
        if !self.loaded {
            return;
        }
        self.recent.retain(|id, _| view.map.members.contains_key(id));
        self.follow(&shares, mean_newest);
        // A spell of lateness says nothing of what a node costs afterwards.
        let samples = shares.iter().filter(|(node, _)| !node.is_suspect).map(|(node, busy)| {
            (node.id, (busy.max(IDLE / 4.0) / work(node.newest_load / mean_newest)).ln())
        });
        let usual = mean(samples.clone().map(|(_, sample)| sample));
        samples.for_each(|(id, sample)| {
            self.costs.entry(id).or_default().learn(sample - usual, self.wander)
        });

        self.node_load = mean_load;
        self.round_trip = view.group.judge.round_trip().as_secs_f64();
        self.shard_load = mean_load / mean(serving().map(|node| node.holding.shards().into()));
        // The median, so that one node that really changes is not excused by its own change.
        self.wander = median(self.costs.values().map(|cost| cost.wander));
        let cost = |id| self.costs.get(&id).map_or(1.0, |cost| cost.lasting.exp().clamp(0.25, 4.0));
        let mean_use = mean(serving().map(|node| cost(node.id) * work(node.load / mean_load)));
        for node in &mut board.nodes {
            // A change in all nodes' load together shows here first, and is no imbalance.
            node.newest_load *= mean_load / mean_newest;
            let half = cost(node.id) / mean_use * work(0.0);
            node.pressure = Pressure { base: half, slope: half / mean_load };
            node.busy = self.recent.get(&node.id).map_or(0.0, |(busy, _)| *busy);
        }
    }

    /// Takes in each serving node's newest busy time and load.
    fn follow(&mut self, shares: &[(&Node, f64)], mean_load: f64) {
        let mut changes = Vec::new();
        for (node, newest) in shares {
            let load = node.newest_load / mean_load;
            let (busy, before) = self.recent.entry(node.id).or_insert((*newest, load));
            *busy += (newest - *busy) * BUSY_WEIGHT;
            changes.push(load - std::mem::replace(before, load));
        }
        self.typical = median(shares.iter().map(|(node, _)| self.recent[&node.id].0));
        // A shift onto a few nodes lowers all the others' shares alike.
        let common = median(changes.iter().copied());
        let sample = median(changes.iter().map(|it| (it - common).abs())) / MEDIAN_CHANGE;
        let weight = if sample > self.jitter { JITTER_WEIGHTS.0 } else { JITTER_WEIGHTS.1 };
        // Traffic that has only just begun has no past, and its first reports cover only a part of it.
        self.jitter +=
            (sample - self.jitter) * if self.loaded_turns <= ONSET { 1.0 } else { weight };
        let is_shaken = self.loaded_turns > ONSET && self.jitter >= STEADY;
        self.shaken = if is_shaken { SHAKEN } else { self.shaken.saturating_sub(1) };
    }

    pub fn is_steady(&self) -> bool {
        self.loaded_turns >= ONSET && self.jitter < STEADY
    }

    pub fn has_been_steady(&self) -> bool {
        self.shaken == 0
    }

    pub fn is_saturated(&self) -> bool {
        self.typical >= SATURATED
    }

    pub fn is_slight(&self, piece: &Piece) -> bool {
        piece.load() < SLIGHT * self.shard_load
    }
}

/// The lower one, if there are two.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut all: Vec<f64> = values.collect();
    all.sort_by(f64::total_cmp);
    all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

pub(super) fn busy_share(report: &Report) -> f64 {
    (report.busy_micros as f64 / report.micros.max(1) as f64).min(1.0)
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// A node's work, from its load over the mean. Half of the mean node's is taken to be its own
/// clients' and fixed costs, which no move changes. An error here is made up for by the cost.
pub(super) fn work(load: f64) -> f64 {
    (1.0 + load) / 2.0
}
