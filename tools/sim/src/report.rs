//! What a run found, and what it reached.

use std::collections::BTreeMap;
use std::fmt;

use hotshard_map::Counters;

use crate::dice::Nanos;
use crate::figures::Figures;

/// What must hold in every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// Each key's history is linearizable, the last reads of all keys included.
    Linearizable,
    /// One lost memory server takes the last replica of nothing.
    Durable,
    /// While one node takes a shard's writes, no other serves it.
    Exclusive,
    /// No node could read by a map that the floor has passed, or that misses a write.
    Floor,
    /// A ledger's feed has each applied write once and in order, and no other.
    Feed,
    /// Each job ends once, by its deadline.
    EndsOnce,
    /// Each error has a fault that explains it.
    Explained,
    /// With no fault, no node is evicted, no server goes down, no table goes stale and no shard moves twice.
    Calm,
    /// Once the faults end, the cluster repairs itself and serves every key.
    Progress,
    /// No process breaks one of its own invariants, or sends what its receiver must refuse.
    Invariant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub check: Check,
    pub at: Nanos,
    pub detail: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {:.6} s: {}", self.check, self.at as f64 / 1e9, self.detail)
    }
}

/// How often things happened, to show that runs reach the paths that they are meant to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub events: u64,
    pub operations: u64,
    pub packets: u64,
    pub simulated: Nanos,
    pub figures: Figures,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Tally {
    pub(crate) fn add(&mut self, name: &'static str, count: u64) {
        if count > 0 {
            *self.counts.entry(name).or_default() += count;
        }
    }

    pub(crate) fn add_counters(&mut self, counters: &Counters) {
        for (name, _, count) in counters.list() {
            self.add(name, count);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.events += other.events;
        self.operations += other.operations;
        self.packets += other.packets;
        self.simulated += other.simulated;
        self.figures.merge(&other.figures);
        for (name, count) in &other.counts {
            self.add(name, *count);
        }
    }
}

/// The end of one run. Two runs of one plan give equal reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub failure: Option<Failure>,
    pub tally: Tally,
}
