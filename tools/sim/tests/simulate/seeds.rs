//! The fixed set of random plans.

use hotshard_sim::{Plan, Theme, run};

use crate::script::{assert_passes, assert_reaches};

const UNDER_LOAD: [&str; 9] = [
    "writes waiting for credit",
    "jobs queued for admission",
    "large reads queued",
    "shedding batches",
    "lookups_referred",
    "moves for load",
    "pool links congested",
    "pacing rounds",
    "steward behind",
];

#[test]
fn the_first_seeds_pass_and_reach_the_rare_paths() {
    let tally = assert_passes(30 * Theme::TURNS.len() as u64, Plan::random);
    let paths = [
        "DATALOSS",
        "OOM",
        "TRYAGAIN",
        "UNKNOWN",
        "atomic lists",
        "catch_ups",
        "cued scenes",
        "damaged_records",
        "departures",
        "doubts that a repeat settled",
        "ids refused to another kind of write",
        "drafts",
        "expirations",
        "hashes read",
        "hedges",
        "invalidations",
        "lookups_local",
        "lookups_direct",
        "lookups_shared",
        "rejoins",
        "relocations",
        "reshapes",
        "segments freed",
        "segments kept",
        "server drains",
        "servers lost",
        "shards with only stale tables",
        "tails with records",
        "whole scans",
        "writes whose node died",
    ];
    for path in paths.into_iter().chain(UNDER_LOAD) {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}

/// A sample of the test above, for the quick tier.
#[test]
fn a_few_seeds_of_every_theme_pass() {
    assert_passes(6 * Theme::TURNS.len() as u64, Plan::random);
}

#[test]
fn the_planner_balances_forty_nodes_under_faults() {
    let paths = ["moves for load among over 32 nodes", "invalidations", "recoveries"];
    assert_reaches(&paths, 2, |seed| {
        let mut large = (seed * 100..).map(|seed| Plan::themed(Theme::Large, seed));
        large.find(|plan| (plan.setup.nodes, plan.setup.servers) == (40, 12)).unwrap()
    });
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..Theme::TURNS.len() as u64 {
        let replay = || run(&Plan::random(seed), false);
        let elsewhere = std::thread::scope(|scope| scope.spawn(replay).join().unwrap());
        assert_eq!(replay(), elsewhere, "seed {seed}");
    }
}

/// Few seeds draw both, and reading a whole segment then takes seconds.
#[test]
fn the_first_seeds_with_packaged_segments_and_slow_upkeep_pass() {
    let is_rare = |plan: &Plan| {
        plan.setup.segment_bytes == 16 << 20 && plan.setup.tuning.bulk_bytes_per_second.is_some()
    };
    let plans = Vec::from_iter((0..).map(Plan::scarce).filter(is_rare).take(40));
    assert_passes(plans.len() as u64, |nth| plans[nth as usize].clone());
}
