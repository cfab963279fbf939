//! How hard pressed each node is, and how that would change with its load.
//!
//! Busy time shows what load cannot: that a node is slower, or shares its core. But it jumps with
//! every stall and wanders with the host's other tenants, and a move that chases either is wasted.
//! So busy time only sets each node's cost for a unit of work, slowly, and load does the rest. Both are held
//! against its *capacity*, which is the share of a core that the rest of its program leaves it.
//! A node that has shown a [ceiling](super::ceilings) is at least as busy as its load is near that.

use std::collections::BTreeMap;

use hotshard_format::ids::Incarnation;
use hotshard_map::Report;

use super::board::{Board, Node, Piece, Pressure};
use super::ceilings::Ceilings;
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
/// Its weight in a node's capacity, and the least that a thread gets beside others that never sleep.
const CAPACITY_WEIGHT: f64 = 0.2;
const LEAST_CAPACITY: f64 = 1.0 / 3.0;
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
pub(super) const SATURATED: f64 = 0.75;
/// A node that is busy for this share of its time has none left.
pub(super) const FULL: f64 = 0.9;
/// No node counts in the mean as needing more than this many times what it has.
const HOPELESS: f64 = 4.0;
/// For normal noise, the median change between two samples is this many standard deviations.
const MEDIAN_CHANGE: f64 = 0.95;
/// A shard with less than this share of the mean shard's load stays. Such shards are all that can
/// move when no node has room for another table, and dozens of them would relieve nothing.
const SLIGHT: f64 = 0.25;
const WEIGHTY: f64 = 2.0;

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

/// What a node's last few reports show.
#[derive(Clone, Copy, Debug)]
struct Recent {
    /// As a share of its capacity.
    busy: f64,
    capacity: f64,
    /// By the newest, over the mean.
    load: f64,
}

#[derive(Debug, Default)]
pub(super) struct Gauge {
    costs: BTreeMap<Incarnation, Cost>,
    pub ceilings: Ceilings,
    /// The mean share of busy time, and the same with no regard to ceilings.
    pub busy: f64,
    pub threads_busy: f64,
    /// Whether most of the load is with stewards whose readers are detached.
    is_heavy: bool,
    /// Whether there is enough traffic for pressure to mean anything.
    pub loaded: bool,
    /// Whether lookups outnumber writes, as they do not in a bulk load.
    pub is_live: bool,
    loaded_turns: u32,
    /// For how many more turns the traffic is remembered to have been unsteady.
    shaken: u32,
    recent: BTreeMap<Incarnation, Recent>,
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
        let detached = mean(serving().map(|node| node.load * f64::from(node.is_detached)));
        self.is_heavy = detached * 2.0 > mean_load;
        let shares = serving().filter_map(|node| Some((node, reports.last(node.id)?)));
        let (shares, unmeasured): (Vec<_>, Vec<_>) =
            shares.partition(|(_, report)| !self.would_detach(report));
        let unmeasured = Vec::from_iter(unmeasured.iter().map(|(node, _)| node.id));
        let mean_busy = mean(shares.iter().map(|(_, report)| busy_share(report)));
        self.threads_busy += (mean_busy - self.threads_busy) * 0.3;
        self.busy = self.threads_busy;
        self.loaded = mean_load >= 1.0 && mean_busy >= IDLE;
        let surplus = heat.shards.iter().map(|it| it.direct + it.quick.lookups - it.quick.writes);
        self.is_live = surplus.sum::<f32>() > 0.0;
        self.loaded_turns = if self.loaded { self.loaded_turns.saturating_add(1) } else { 0 };
        if !self.loaded {
            return;
        }
        self.recent.retain(|id, _| view.map.members.contains_key(id) && !unmeasured.contains(id));
        self.follow(&shares, mean_newest);
        // Neither a spell of lateness nor one with little to steward says what a node costs afterwards.
        self.node_load = mean_load;
        let tells = |node: &Node| !node.is_suspect && !self.stands_by(node);
        let samples = Vec::from_iter(shares.iter().filter(|(node, _)| tells(node)));
        let samples = samples.iter().map(|(node, report)| {
            let busy = (report.busy_micros as f64 / report.micros.max(1) as f64).min(1.0);
            (node.id, (busy.max(IDLE / 4.0) / work(node, node.newest_load / mean_newest)).ln())
        });
        let usual = mean(samples.clone().map(|(_, sample)| sample));
        samples.for_each(|(id, sample)| {
            self.costs.entry(id).or_default().learn(sample - usual, self.wander)
        });

        self.round_trip = view.group.judge.round_trip().as_secs_f64();
        self.shard_load = mean_load / mean(serving().map(|node| node.holding.shards().into()));
        // The median, so that one node that really changes is not excused by its own change.
        self.wander = median(self.costs.values().map(|cost| cost.wander));
        let capacity = |id| self.recent.get(&id).map_or(1.0, |it| it.capacity);
        let cost = |id| {
            self.costs.get(&id).map_or(1.0, |it| it.lasting.exp().clamp(0.25, 4.0)) / capacity(id)
        };
        let uses = shares.iter().map(|(node, _)| cost(node.id) * work(node, node.load / mean_load));
        let scale = self.threads_busy / mean(uses);
        for node in &mut board.nodes {
            node.busy = self.recent.get(&node.id).map_or(0.0, |it| it.busy);
        }
        self.ceilings.learn(board, reports, mean_load);
        for node in &mut board.nodes {
            // A change in all nodes' load together shows here first, and is no imbalance.
            node.newest_load *= mean_load / mean_newest;
            node.is_detached |= unmeasured.contains(&node.id);
            let [none, usual] = [0.0, 1.0].map(|it| scale * cost(node.id) * work(node, it));
            let by_thread = Pressure { base: none, slope: (usual - none) / mean_load };
            let steepness = self.ceilings.of(node.id).map_or(0.0, f64::recip);
            let (slope, busy) = (by_thread.slope.max(steepness), by_thread.at(node.load));
            let base = busy.max(node.load * steepness) - node.load * slope;
            node.pressure = Pressure { base, slope };
            node.busy = node.busy.max(node.load * steepness);
            node.capacity = capacity(node.id);
        }
        // A node that serves next to nothing would otherwise make all the others look idle.
        self.busy =
            mean(board.serving().map(|at| board.nodes[at].pressure_with(0.0).min(HOPELESS)));
        for Node { pressure, .. } in &mut board.nodes {
            *pressure =
                Pressure { base: pressure.base / self.busy, slope: pressure.slope / self.busy };
        }
    }

    /// Whether a node is busy with lookups that would get another thread if it had a steward's usual load.
    pub fn would_detach(&self, report: &Report) -> bool {
        self.is_heavy && report.may_detach && !report.is_detached
    }

    /// Takes in each serving node's newest busy time and load.
    fn follow(&mut self, shares: &[(&Node, &Report)], mean_load: f64) {
        let mut changes = Vec::new();
        for (node, report) in shares {
            let load = node.newest_load / mean_load;
            let newest = Recent { busy: busy_share(report), capacity: capacity(report), load };
            let recent = self.recent.entry(node.id).or_insert(newest);
            recent.busy += (newest.busy - recent.busy) * BUSY_WEIGHT;
            recent.capacity += (newest.capacity - recent.capacity) * CAPACITY_WEIGHT;
            changes.push(load - std::mem::replace(&mut recent.load, load));
        }
        self.typical = median(shares.iter().map(|(node, _)| self.recent[&node.id].busy));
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

    /// Whether a node is there to take load, and has little yet.
    pub fn stands_by(&self, node: &Node) -> bool {
        node.is_extra && node.load < self.node_load / 2.0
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

    /// Whether a shard has so much load that it pays to take a cold one in exchange.
    pub fn is_weighty(&self, piece: &Piece) -> bool {
        piece.load() >= WEIGHTY * self.shard_load
    }

    pub fn is_slight(&self, piece: &Piece) -> bool {
        piece.load() < SLIGHT * self.shard_load
    }
}

/// The lower one, if there are two.
pub(super) fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut all: Vec<f64> = values.collect();
    all.sort_by(f64::total_cmp);
    all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

fn capacity(report: &Report) -> f64 {
    (1.0 - report.taken_micros as f64 / report.micros.max(1) as f64).max(LEAST_CAPACITY)
}

/// Of the time that the node could have had.
pub(super) fn busy_share(report: &Report) -> f64 {
    (report.busy_micros as f64 / report.micros.max(1) as f64 / capacity(report)).min(1.0)
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// A node's work, from its load over the mean. Half of the mean node's is taken to be its own
/// clients' and fixed costs, which no move changes. An error here is made up for by the cost.
/// Of that half, a steward whose lookups have another thread keeps about a quarter.
pub(super) fn work(node: &Node, load: f64) -> f64 {
    (if node.is_detached { 0.25 } else { 1.0 } + load) / 2.0
}
