//! What the clients got while they were busy, and what the store did meanwhile.

use std::collections::BTreeMap;
use std::fmt;

use hotshard_format::write::Error;
use hotshard_map::Counters;

use crate::dice::{MILLI, Nanos, SECOND};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Request {
    /// A batch, which fails if any of its keys does.
    Lookups,
    Update,
    /// A [`Loader`](crate::Loader)'s.
    Put,
}

/// How the requests of one kind ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcomes {
    pub completed: u64,
    pub refused: u64,
    pub unknown: u64,
    /// How many of the completed ones took each time, to six bits.
    times: BTreeMap<Nanos, u64>,
}

impl Outcomes {
    pub(crate) fn note(&mut self, took: Nanos, error: Option<Error>) {
        match error {
            Some(Error::Unknown) => self.unknown += 1,
            Some(_) => self.refused += 1,
            None => {
                let shift = took.max(1).ilog2().saturating_sub(5);
                *self.times.entry(took >> shift << shift).or_default() += 1;
                self.completed += 1;
            }
        }
    }

    /// The time within which this share of the completed ones ended.
    pub fn quantile(&self, share: f64) -> Nanos {
        let mut left = (self.completed as f64 * share).ceil() as u64;
        let reaches = |(_, count): &(&Nanos, &u64)| {
            left = left.saturating_sub(**count);
            left == 0
        };
        self.times.iter().find(reaches).map_or(0, |(time, _)| *time)
    }
}

/// They cover a plan's [`span`](crate::Load::span).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Figures {
    pub span: Nanos,
    pub requests: BTreeMap<Request, Outcomes>,
    /// The puts that each node's loader completed.
    pub loaded: BTreeMap<usize, u64>,
    /// The nodes' own counts.
    pub counters: Counters,
    pub moves: u64,
    /// The moves of shards that had already moved.
    pub bounces: u64,
    pub evictions: u64,
    pub stale_tables: u64,
    pub servers_down: u64,
}

impl Figures {
    pub fn of(&self, request: Request) -> Outcomes {
        self.requests.get(&request).cloned().unwrap_or_default()
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (request, theirs) in &other.requests {
            let own = self.requests.entry(*request).or_default();
            own.completed += theirs.completed;
            own.refused += theirs.refused;
            own.unknown += theirs.unknown;
            theirs.times.iter().for_each(|(at, count)| *own.times.entry(*at).or_default() += count);
        }
        other.loaded.iter().for_each(|(node, puts)| *self.loaded.entry(*node).or_default() += puts);
        self.span += other.span;
        self.counters = self.counters.zip(&other.counters, u64::wrapping_add);
        self.moves += other.moves;
        self.bounces += other.bounces;
        self.evictions += other.evictions;
        self.stale_tables += other.stale_tables;
        self.servers_down += other.servers_down;
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (request, it @ Outcomes { completed, refused, unknown, .. }) in &self.requests {
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|q| it.quantile(q) as f64 / MILLI as f64);
            let rate = *completed as f64 * SECOND as f64 / self.span.max(1) as f64;
            writeln!(
                f,
                "{request:?}: {completed} completed ({rate:.0} a second), {refused} refused, {unknown} unknown; \
                 p50 {p50:.1} ms, p99 {p99:.1}, p99.9 {p999:.1}"
            )?;
        }
        let Self { moves, bounces, evictions, stale_tables, servers_down, counters, .. } = self;
        let Counters { hedges, retries, pool_verbs, .. } = counters;
        write!(
            f,
            "{moves} moves, {bounces} bounces, {evictions} evictions, {stale_tables} stale tables, {servers_down} servers down; \
             {hedges} hedges in {pool_verbs} verbs, {retries} retries"
        )
    }
}
