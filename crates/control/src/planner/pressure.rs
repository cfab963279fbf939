//! How hard pressed each node is, and how that would change with its load.
//!
//! Busy time shows what load cannot: that a node is slower, or shares its core. But it jumps with
//! every stall and wanders with the host's other tenants, and a move that chases either is wasted.
//! So busy time only sets each node's cost for a unit of work, slowly, and load does the rest.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;

use super::board::Board;
use crate::leader::Reports;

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

/// A straight line from load to pressure. The mean pressure of the serving nodes is one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pressure {
    base: f64,
    pub slope: f64,
}

impl Pressure {
    pub fn at(self, load: f64) -> f64 {
        self.base + self.slope * load
    }
}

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
    /// The mean load of a shard.
    pub shard_load: f64,
    /// By what share a node's speed usually strays from its lasting speed.
    pub wander: f64,
}

impl Gauge {
    /// Learns from the newest reports, and gives each node on the board its line.
    pub fn measure(&mut self, board: &mut Board, reports: &Reports) {
        let view = board.view;
        self.costs.retain(|id, _| view.map.members.contains_key(id));
        let busy_share = |id| {
            let report = reports.last(id)?;
            Some((report.busy_micros as f64 / report.micros.max(1) as f64).min(1.0))
        };
        let serving = || board.nodes.iter().filter(|node| node.serving);
        let mean_load = mean(serving().map(|node| node.load));
        let mean_newest = mean(serving().map(|node| node.newest_load)).max(1.0);
        let shares: Vec<_> = serving().filter_map(|n| Some((n, busy_share(n.id)?))).collect();
        let mean_busy = mean(shares.iter().map(|(_, busy)| *busy));
        self.busy += (mean_busy - self.busy) * 0.3;
        self.loaded = mean_load >= 1.0 && mean_busy >= IDLE;
        if !self.loaded {
            return;
        }
        let samples = shares.iter().map(|(node, busy)| {
            (node.id, (busy.max(IDLE / 4.0) / work(node.newest_load / mean_newest)).ln())
        });
        let usual = mean(samples.clone().map(|(_, sample)| sample));
        samples.for_each(|(id, sample)| {
            self.costs.entry(id).or_default().learn(sample - usual, self.wander)
        });

        self.shard_load = mean_load / mean(serving().map(|node| node.holding.shards().into()));
        self.wander = self.median_wander();
        let cost = |id| self.costs.get(&id).map_or(1.0, |cost| cost.lasting.exp().clamp(0.25, 4.0));
        let mean_use = mean(serving().map(|node| cost(node.id) * work(node.load / mean_load)));
        for node in &mut board.nodes {
            // A change in all nodes' load together shows here first, and is no imbalance.
            node.newest_load *= mean_load / mean_newest;
            let half = cost(node.id) / mean_use * work(0.0);
            node.pressure = Pressure { base: half, slope: half / mean_load };
        }
    }

    /// The median, so that one node that really changes is not excused by its own change.
    fn median_wander(&self) -> f64 {
        let mut all: Vec<f64> = self.costs.values().map(|cost| cost.wander).collect();
        all.sort_by(f64::total_cmp);
        all.get(all.len() / 2).copied().unwrap_or(0.0)
    }
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// A node's work, from its load over the mean. Half of the mean node's is taken to be its own
/// clients' and fixed costs, which no move changes. An error here is made up for by the cost.
fn work(load: f64) -> f64 {
    (1.0 + load) / 2.0
}
