//! Scripts about how stewards find and move the live records of victims.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{SEGMENT, assert_passes, assert_reaches, at, crash, on, plan};

/// Clients write a pool over that is about half full.
pub fn overwrites(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.setup.first_buckets) = (6, 128);
    plan.setup.region_bytes = 100 * SEGMENT;
    plan.load = Load {
        keys: 1000,
        hot_keys: 1000,
        most_value_bytes: 1000,
        overfull: true,
        filled_percent: 0,
        rate: 1000,
        write_percent: 90,
        hurried_percent: 0,
        span: 5 * SECOND,
        ..plan.load
    };
    plan
}

pub fn overwrites_with_little_memory(seed: u64) -> Plan {
    let mut plan = overwrites(seed);
    (plan.setup.policy, plan.setup.node_memory) = (Policy::Pooled, 16 << 10);
    plan
}

#[test]
fn a_steward_walks_an_index_once_however_many_passes_there_are() {
    for policy in [Policy::Static, Policy::Pooled] {
        let tally = assert_passes(1, |seed| {
            let mut plan = overwrites(seed);
            plan.setup.policy = policy;
            plan
        });
        assert!(tally.counts["relocations"] > 500, "{:#?}", tally.counts);
        // Heirs walk in the crashes that end a run.
        let [pages, freed] = ["pages_walked", "segments freed"].map(|name| tally.counts[name]);
        assert!(pages * 10 < freed, "{pages} pages were walked to free {freed} segments");
    }
}

#[test]
fn with_little_memory_an_index_is_walked_again() {
    let tally = assert_passes(2, overwrites_with_little_memory);
    assert!(
        tally.counts["pages_walked"] * 10 > tally.counts["segments freed"],
        "{:#?}",
        tally.counts
    );
}

/// Tables have many pages, so a walk for lists is often under way when its shards move, are damaged or lose a table.
#[test]
fn lists_come_back_whole_while_shards_move_and_tables_fail() {
    let tally = assert_passes(12, |seed| {
        let mut plan = overwrites_with_little_memory(seed);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (1024, 260 * SEGMENT);
        (plan.load.keys, plan.load.hot_keys, plan.load.rate) = (2000, 2000, 2000);
        let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
        let failures = [crash(300), Fault::DamageTables { flips: Flips::Several, one_in: 50 }];
        let fails = [(0, Who::AnyServer, failures[seed as usize % 2])];
        let moves = (1000..5000).step_by(100).map(|ms| at(ms, Who::AnyNode, &moved));
        let failures = [2500, 4000].map(|ms| on(ms, Cue::Relocate, &fails));
        plan.scenes = moves.chain(failures).collect();
        plan
    });
    assert!(tally.counts["relocations"] > 10_000, "{:#?}", tally.counts);
}

/// One steward of four turns slow once the pool has wrapped, and shards keep moving.
pub fn one_slow_steward(seed: u64) -> Plan {
    let mut plan =
        if seed % 2 == 1 { overwrites_with_little_memory(seed) } else { overwrites(seed) };
    (plan.setup.nodes, plan.setup.shards) = (4, 8);
    (plan.setup.segment_bytes, plan.setup.region_bytes) = (64 << 10, 16 << 20);
    (plan.load.keys, plan.load.hot_keys, plan.load.most_value_bytes) = (1500, 1500, 8000);
    plan.load.rate = 1500;
    let slow = Slowness { delay: 150 * MILLI, course: Course::Steady, span: 2 * SECOND };
    let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
    plan.scenes = Vec::from_iter((2500..5000).step_by(400).map(|ms| at(ms, Who::AnyNode, &moved)));
    plan.scenes.push(at(3000, Who::Host(Host::Node(0)), &[(0, Who::Subject, Fault::Slow(slow))]));
    plan
}

#[test]
fn victims_are_freed_beside_a_slow_steward() {
    assert_reaches(&["segments freed"], 2, one_slow_steward);
}

/// The pool is three quarters live.
#[test]
fn no_put_lacks_room_while_a_steward_is_paused_for_a_third_of_the_time() {
    assert_room_beside_pauses(12, |plan| {
        (plan.setup.servers, plan.setup.region_bytes) = (4, 300 * SEGMENT);
        plan.load.keys = 7000;
    });
}

/// It has more garbage, so cleaning begins later.
#[test]
fn no_put_lacks_room_beside_a_paused_steward_in_a_pool_that_outlasts_a_server() {
    assert_room_beside_pauses(16, |plan| {
        (plan.setup.servers, plan.setup.region_bytes) = (12, 250 * SEGMENT);
        (plan.load.keys, plan.setup.first_buckets) = (16_000, 256);
    });
}

/// Shards have moved, so the steward that pauses has records in every victim.
fn assert_room_beside_pauses(seconds: u64, size: fn(&mut Plan)) {
    let tally = assert_passes(2, |seed| {
        let mut plan = overwrites(seed);
        size(&mut plan);
        (plan.setup.nodes, plan.setup.shards, plan.load.span) = (4, 16, seconds * SECOND);
        (plan.load.hot_keys, plan.load.rate, plan.load.filled_percent) = (plan.load.keys, 400, 100);
        let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
        let paused = [(0, Who::Subject, Fault::Pause(300 * MILLI))];
        let moves = (0..1000).step_by(50).map(|ms| at(ms, Who::AnyNode, &moved));
        let pauses =
            (2..seconds).map(|second| at(1000 * second, Who::Host(Host::Node(0)), &paused));
        plan.scenes = moves.chain(pauses).collect();
        plan
    });
    assert!(tally.counts["relocations"] > 10_000, "{:#?}", tally.counts);
    assert_eq!(
        tally.counts.get("maps with no room before any failure").copied().unwrap_or(0),
        0,
        "{:#?}",
        tally.counts
    );
}

/// Stewards are paused as they relocate, for so long that their passes are overdue.
pub fn paused_in_passes(seed: u64) -> Plan {
    let mut plan = overwrites(seed);
    (plan.setup.segment_bytes, plan.setup.region_bytes) = (64 << 10, 4 << 20);
    (plan.load.keys, plan.load.hot_keys) = (2500, 2500);
    let paused = [(0, Who::Subject, Fault::Pause(300 * MILLI))];
    plan.scenes = Vec::from_iter((0..5000).step_by(500).map(|ms| on(ms, Cue::Relocate, &paused)));
    plan
}

/// Shards move faster than a pass over the victims ends.
pub fn restless_shards(seed: u64) -> Plan {
    let mut plan = overwrites(seed);
    let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
    plan.scenes = Vec::from_iter((1000..5000).step_by(25).map(|ms| at(ms, Who::AnyNode, &moved)));
    plan
}

#[test]
fn victims_are_freed_while_shards_never_stop_moving() {
    let [calm, restless] =
        [overwrites, restless_shards].map(|script| assert_passes(2, script).counts);
    assert!(restless["segments freed"] * 2 > calm["segments freed"], "{restless:#?}");
}
