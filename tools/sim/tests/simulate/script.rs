//! A small cluster to write scenarios for.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hotshard_control::Policy;
use hotshard_format::rules::{Rule, switch_off};
use hotshard_node::{Route, Tuning};
use hotshard_sim::*;

pub const SEGMENT: u64 = 16 << 10;
/// A script that reaches its paths in fewer than one run in this many needs to be written anew.
const RAREST: u64 = 25;

/// Three nodes, three servers with ample room, one shard, a light load and no faults.
pub fn plan(seed: u64) -> Plan {
    let setup = Setup {
        nodes: 3,
        servers: 3,
        racks: 0,
        shards: 1,
        first_buckets: 4,
        segment_bytes: SEGMENT as u32,
        region_bytes: 256 * SEGMENT,
        node_memory: 4 << 20,
        guest: false,
        policy: Policy::Static,
        tuning: Tuning {
            route: [Route::Auto, Route::Table, Route::Owner][seed as usize % 3],
            no_reader: seed % 5 == 4,
            ..Tuning::default()
        },
        id_memory: 60 * SECOND,
        latency: 100 * MICRO,
        network: None,
        commit: 2 * MILLI,
        reaction: 20 * MICRO,
        cost: MICRO,
        work: 0,
        bandwidth: None,
        wide_batches: false,
        drift: false,
        old_servers: 0,
        reckless: false,
        ledger: None,
    };
    let load = Load {
        span: 2 * SECOND,
        keys: 40,
        filled_percent: 100,
        hot_keys: 2,
        collision: false,
        most_value_bytes: 200,
        rate: 300,
        write_percent: 50,
        hurried_percent: 1,
        delete_percent: 0,
        reuses_ids: false,
        campaigns: false,
        audiences: false,
        large_hash_bytes: 0,
        expiring_percent: 0,
        expire_at: None,
        scan_every: None,
        overfull: false,
        budgets: 0,
        caps: false,
    };
    Plan { seed, setup, load, prologue: Vec::new(), scenes: Vec::new(), cuts: Vec::new() }
}

/// Like [`plan`], with more keys than fit, three to a segment.
pub fn overfull(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.setup.region_bytes) = (4, 54 * SEGMENT);
    plan.load = Load { keys: 500, most_value_bytes: SEGMENT / 4, overfull: true, ..plan.load };
    plan
}

/// Faults that follow a moment, in milliseconds since the cluster formed.
pub fn at(millis: u64, subject: Who, acts: &[(Nanos, Who, Fault)]) -> Scene {
    Scene { at: millis * MILLI, start: Start::With(subject), acts: acts.to_vec() }
}

/// Faults that follow the first cue after a moment.
pub fn on(millis: u64, cue: Cue, acts: &[(Nanos, Who, Fault)]) -> Scene {
    Scene { at: millis * MILLI, start: Start::On { cue, skip: 0 }, acts: acts.to_vec() }
}

pub fn server(number: usize) -> Who {
    Who::Host(Host::Server(number))
}

pub fn crash(down_millis: u64) -> Fault {
    Fault::Crash { down: down_millis * MILLI, silent: false }
}

pub fn cut(others: Hosts, way: Way, millis: u64) -> Fault {
    Fault::Cut { others, way, span: millis * MILLI }
}

/// For a fixed set of seeds, so that the longest tests do not end alone on two cores.
fn threads() -> usize {
    std::thread::available_parallelism().unwrap().get().min(8)
}

/// Runs a script with many seeds, so that it keeps reaching its bug when timings change.
pub fn assert_passes(seeds: u64, script: impl Fn(u64) -> Plan + Sync) -> Tally {
    assert_all_pass(0..seeds, threads(), |seed| run_without(None, &script(seed)))
}

/// Runs a plan with some rules switched off. A wall clock here always leaps at the end of a freeze, which a
/// real one need not. So no node takes that hint, or it would hide every other rule about freezes.
/// Only where writes depend on the wall clock does its leap make them overdue.
pub fn run_without(rules: impl IntoIterator<Item = Rule>, plan: &Plan) -> Report {
    let mut acts = plan.scenes.iter().flat_map(|scene| &scene.acts);
    let freezes = acts.any(|act| matches!(act.2, Fault::Freeze(_)));
    let expires = plan.load.expiring_percent > 0 || plan.load.campaigns || plan.load.audiences;
    let hints = [(Rule::RenewAfterLeap, freezes), (Rule::CutoffAfterLeap, freezes && !expires)];
    switch_off(rules.into_iter().chain(hints.iter().filter(|it| it.1).map(|it| it.0)));
    let report = run(plan, false);
    switch_off(None);
    report
}

pub fn assert_all_pass(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    attempt: impl Fn(u64) -> Report + Sync,
) -> Tally {
    let Findings { failures, tally, .. } = search(seeds, threads, 1, attempt);
    if let Some((seed, failure)) = failures.first() {
        panic!("seed {seed} failed: {failure}");
    }
    tally
}

/// Runs a script until `times` runs have each reached all of `paths`. Every run must pass.
///
/// Any change to the store shifts the traces, so no single seed can be relied on to reach a bug.
pub fn assert_reaches(paths: &[&str], times: u64, script: impl Fn(u64) -> Plan + Sync) {
    let (reached, most) = (AtomicU64::new(0), RAREST * times);
    let seeds = (0..most).take_while(|_| reached.load(Relaxed) < times);
    // Each further thread would run a seed that is not needed.
    let tally = assert_all_pass(seeds, 2, |seed| {
        let report = run_without(None, &script(seed));
        let all = paths.iter().all(|path| report.tally.counts.contains_key(path));
        reached.fetch_add(all.into(), Relaxed);
        report
    });
    let (reached, counts) = (reached.into_inner(), tally.counts);
    assert!(reached >= times, "only {reached} of {most} runs reached {paths:?}: {counts:#?}");
}

/// The same plan, with readers that ask no owner. Otherwise its seed picks their route.
pub fn by_tables(mut plan: Plan) -> Plan {
    (plan.setup.tuning.route, plan.setup.tuning.no_reader) = (Route::Table, false);
    plan
}
