//! What a run cost: CPU time, messages and memory.

use std::collections::BTreeMap;

use hotshard_client::Counters;
use hotshard_control::{NodeStatus, Status};
use serde::{Deserialize, Serialize};

use super::timeline::{self, Timeline};
use super::{Raw, ratio, share};
use crate::generator::{Dataset, REWRITER, THREAD, Tick};
use crate::rig::sizes;

/// In cores: CPU seconds for each second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cpu {
    /// Every process that the benchmark could see, generators included.
    pub cores_used: f64,
    pub lookups_per_core: f64,
    pub by_kind: BTreeMap<String, f64>,
    /// The generators' processes again, by thread.
    pub by_thread: BTreeMap<String, f64>,
    /// The CPU time of all those processes, with that for updates, for each lookup.
    pub ns_per_lookup: f64,
    /// The cores that nodes used for each generator. It leaves out the generators' own threads, and
    /// so what the library does on those, which is all of a node's work if it is driven.
    pub cores_per_bidder: f64,
    /// The CPU time of the generators' own threads, with updates, checks and the client's code.
    pub generator_ns_per_lookup: f64,
    /// The share of a core that each thread of the busiest generator used. Near 1 it was the limit.
    pub busiest_generator: f64,
}

impl Cpu {
    pub fn new(raw: &Raw, dataset: &Dataset, all: &Tick) -> Self {
        let mut by_thread: BTreeMap<String, f64> = BTreeMap::new();
        for (name, seconds) in raw.parts.iter().flat_map(|part| &part.watched.threads) {
            *by_thread.entry(name.clone()).or_default() += seconds;
        }
        let mut by_kind = raw.cpu.clone();
        by_kind.insert(raw.generator_kind.to_owned(), by_thread.values().sum());
        let (seconds, lookups) = (raw.plan.seconds(), all.lookups_answered as f64);
        let used: f64 = by_kind.values().sum();
        for cores in by_kind.values_mut().chain(by_thread.values_mut()) {
            *cores = ratio(*cores, seconds);
        }
        let own = raw.parts.iter().filter_map(|part| part.watched.threads.get(THREAD)).copied();
        let kinds = ["nodes", "stewards"].iter().filter_map(|kind| by_kind.get(*kind));
        let loading: f64 = [THREAD, REWRITER].iter().filter_map(|name| by_thread.get(*name)).sum();
        let embedded = if raw.generator_kind == "nodes" { loading } else { 0.0 };
        let store = kinds.fold(0.0, |sum, cores| sum + cores) - embedded;
        Self {
            cores_used: ratio(used, seconds),
            lookups_per_core: ratio(lookups, used).round(),
            ns_per_lookup: ratio(used * 1e9, lookups).round(),
            cores_per_bidder: ratio(store, raw.parts.len() as f64),
            by_kind,
            by_thread,
            generator_ns_per_lookup: ratio(own.clone().sum::<f64>() * 1e9, lookups).round(),
            busiest_generator: ratio(own.fold(0.0, f64::max), seconds * f64::from(dataset.threads)),
        }
    }
}

/// From hotshard's own counters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nodes {
    /// For each node, the share of the time in which it had work.
    pub busy: Vec<f64>,
    pub busiest_over_mean: Option<f64>,
    /// These three count the updates' and the cleaner's messages too.
    pub pool_verbs_per_lookup: Option<f64>,
    pub pool_frames_per_lookup: Option<f64>,
    pub peer_frames_per_lookup: Option<f64>,
    /// All that comes into a node counts, the updates that it stewards too.
    pub bytes_per_lookup: Option<f64>,
    /// The mean time between a node's rounds, and the frames that a memory server gets in that time.
    pub period_ms: Option<f64>,
    pub server_frames_per_period: Option<f64>,
    pub rounds_per_batch: Option<f64>,
    /// Of the batches: those that took over two rounds, and those that waited for a watermark.
    pub long_batch_share: Option<f64>,
    pub watermark_wait_share: Option<f64>,
    pub coherence_frames_per_update: Option<f64>,
    pub invalidations_per_update: Option<f64>,
    pub local_share: Option<f64>,
    pub direct_share: Option<f64>,
    pub hot_feature_local_share: Option<f64>,
    pub mean_freeze_ms: Option<f64>,
    /// The sum of each node's peak of index, cache and copies.
    pub memory_bytes: u64,
    /// Summed over the nodes, for the measured time.
    pub counters: Counters,
}

pub fn busiest_over_mean(busy: &[f64]) -> Option<f64> {
    let busiest = busy.iter().copied().reduce(f64::max)?;
    Some(ratio(busiest * busy.len() as f64, busy.iter().sum()))
}

impl Nodes {
    pub fn new(raw: &Raw, timeline: &Timeline<'_>, all: &Tick) -> Option<Self> {
        let mut counted = timeline.counted(raw.plan.measured.clone());
        let peaks = raw.parts.iter().map(|part| &part.watched.samples);
        let mut memory_bytes =
            peaks.filter_map(|all| all.iter().map(|sample| sample.memory_bytes).max()).sum();
        let elsewhere = |[_, after]: &[Status; 2]| after.node_list.len() > raw.parts.len();
        if counted.is_empty() || raw.status.as_ref().is_some_and(elsewhere) {
            let status = raw.status.as_ref()?;
            counted = reported(status, raw.plan.seconds());
            let held = |node: &NodeStatus| node.index_bytes + node.cache_bytes + node.copy_bytes;
            memory_bytes = status[1].node_list.iter().map(held).sum();
        }
        let (sum, busy) = (timeline::total(&counted), timeline::busy(&counted));
        let per_lookup = |count| share(count, all.lookups_answered);
        let sending = counted.iter().filter(|(counters, _)| counters.batches > 0);
        let [senders, rounds, micros] = sending
            .fold([0; 3], |[a, b, c], (counters, micros)| [a + 1, b + counters.rounds, c + micros]);
        let servers = raw.status.as_ref().map_or(0, |[_, after]| after.server_list.len() as u64);
        Some(Self {
            bytes_per_lookup: per_lookup(sum.received_bytes),
            period_ms: share(micros, rounds * 1000),
            server_frames_per_period: share(sum.pool_frames * senders, rounds * servers),
            rounds_per_batch: share(sum.batch_rounds, sum.batches),
            long_batch_share: share(sum.long_batches, sum.batches),
            watermark_wait_share: share(sum.watermark_waits, sum.batches),
            busiest_over_mean: busiest_over_mean(&busy),
            busy,
            pool_verbs_per_lookup: per_lookup(sum.pool_verbs),
            pool_frames_per_lookup: per_lookup(sum.pool_frames),
            peer_frames_per_lookup: per_lookup(sum.peer_frames),
            coherence_frames_per_update: share(sum.coherence_frames, all.updates_acknowledged),
            invalidations_per_update: share(sum.invalidations, all.updates_acknowledged),
            local_share: per_lookup(sum.lookups_local),
            direct_share: per_lookup(sum.lookups_direct),
            hot_feature_local_share: share(all.hot_features_local, all.hot_features),
            mean_freeze_ms: share(sum.frozen_micros, sum.reshapes * 1000),
            memory_bytes,
            counters: sum,
        })
    }
}

/// What nodes in other processes told the coordinators between two readings.
fn reported([before, after]: &[Status; 2], seconds: f64) -> Vec<(Counters, u64)> {
    let grown = |node: &NodeStatus| {
        let old = before.node_list.iter().find(|old| old.address == node.address)?;
        Some((node.counters.zip(&old.counters, u64::saturating_sub), (seconds * 1e6) as u64))
    };
    after.node_list.iter().filter_map(grown).collect()
}

/// From the coordinators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pool {
    pub bytes: u64,
    /// The share that was allocated when measuring began.
    pub used_share: f64,
    /// The share that both replicas of the live records and their slots take, by arithmetic.
    pub live_share: f64,
    /// Whether the cleaner freed a segment in the measured time.
    pub cleaner_at_work: bool,
    pub segments_cleaned: u64,
    pub moves: u64,
    /// The least time between two moves of one shard, since the cluster started.
    pub least_move_gap_ms: Option<u64>,
    pub evictions: u64,
    /// At the end.
    pub shards_owned: u32,
    pub shards_pooled: u32,
    pub under_replicated: u64,
}

impl Pool {
    pub fn new(raw: &Raw, dataset: &Dataset) -> Option<Self> {
        let [before, after] = raw.status.as_ref()?;
        let segments_cleaned = after.segments_cleaned.saturating_sub(before.segments_cleaned);
        Some(Self {
            bytes: before.pool_bytes,
            used_share: ratio(before.pool_used_bytes as f64, before.pool_bytes as f64),
            live_share: ratio(sizes::live_bytes(dataset) as f64, before.pool_bytes as f64),
            cleaner_at_work: segments_cleaned > 0,
            segments_cleaned,
            moves: after.moves.saturating_sub(before.moves),
            least_move_gap_ms: after.least_move_gap_ms,
            evictions: after.evictions.saturating_sub(before.evictions),
            shards_owned: after.shards_owned,
            shards_pooled: after.shards_pooled,
            under_replicated: after.under_replicated,
        })
    }
}
