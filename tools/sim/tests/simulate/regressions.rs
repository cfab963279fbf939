//! One script for each bug that the simulator has found. Each names the state that its bug needed,
//! and fails if its runs no longer reach that.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{
    SEGMENT, assert_passes, assert_reaches, at, crash, cut, on, overfull, plan, server,
};

/// One of two servers restarts. Before repair has begun, the other dies without a sign.
fn lose_both_servers(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.shards, plan.setup.reckless) = (2, 4, true);
    let vanish = Fault::Crash { down: 600 * MILLI, silent: true };
    let acts = [(0, server(0), crash(10)), (5 * MILLI, server(1), vanish)];
    plan.scenes = vec![at(100 + seed % 20 * 10, Who::AnyNode, &acts)];
    plan
}

#[test]
fn an_index_that_outlives_its_tables_never_calls_a_lost_key_absent() {
    assert_reaches(&["segments freed past lost tables", "DATALOSS"], 15, |seed| {
        let mut plan = lose_both_servers(seed);
        (plan.load.keys, plan.load.most_value_bytes, plan.load.rate) = (300, 4, 1000);
        // At this pace victims are freed before the tables are written anew.
        plan.setup.tuning.bulk_bytes_per_second = Some(10 << 10);
        plan
    });
}

#[test]
fn a_node_can_leave_with_a_shard_that_lost_its_tables_during_a_rebuild() {
    assert_reaches(&["tables lost before their repair", "lost shards handed over"], 6, |seed| {
        let mut plan = lose_both_servers(seed);
        (plan.setup.policy, plan.setup.first_buckets) = (Policy::Pooled, 200);
        // A batch that cannot be committed keeps its shard on the node until the map has lost the tables.
        let mut acts = plan.scenes[0].acts.clone();
        acts.push((1200 * MILLI, Who::Subject, Fault::Leave));
        plan.scenes = vec![on(100 + seed % 20 * 10, Cue::Write, &acts)];
        plan
    });
}

#[test]
fn a_node_can_leave_with_a_lost_shard_that_nobody_has_the_memory_to_own() {
    assert_reaches(&["lost shards handed over", "departures"], 3, |seed| {
        let mut plan = lose_both_servers(seed);
        (plan.setup.node_memory, plan.setup.first_buckets) = (1 << 10, 200);
        plan.scenes.push(at(1400, Who::Owner, &[(0, Who::Subject, Fault::Leave)]));
        plan
    });
}

#[test]
fn a_hurried_lookup_does_not_wait_for_an_owner_that_has_long_been_silent() {
    let refused_early = |pause_millis: u64| {
        let tally = assert_passes(10, |seed| {
            let mut plan = plan(seed);
            (plan.setup.tuning.no_copies, plan.load.rate, plan.load.span) = (true, 2000, SECOND);
            let pause = [(0, Who::Subject, Fault::Pause(pause_millis * MILLI))];
            plan.scenes = vec![at(300, Who::Owner, &pause)];
            plan
        });
        tally.counts.contains_key("lookups refused early")
    };
    assert!(refused_early(150) && !refused_early(15));
}

/// Keys expire and are renewed all the time, and scans never stop.
fn scan_expiring_keys(seed: u64, acts: &[(Nanos, Who, Fault)]) -> Plan {
    let mut plan = plan(seed);
    (plan.load.expiring_percent, plan.load.scan_every) = (100, Some(2));
    plan.scenes = vec![at(100, Who::Owner, acts)];
    plan
}

#[test]
fn a_scan_leaves_expiry_to_the_steward() {
    let slow_clock = [(0, Who::Subject, Fault::StepWall { millis: -1000 })];
    assert_reaches(&["whole scans", "expirations"], 2, |seed| {
        scan_expiring_keys(seed, &slow_clock)
    });
}

/// A stray reply seldom does harm here, so a unit test of the node's scan guards against that.
#[test]
fn a_scan_ignores_the_replies_in_a_recovered_tail() {
    let acts =
        [(0, Who::Subject, Fault::Flood(21 * MILLI)), (20 * MILLI, Who::Subject, crash(100))];
    assert_reaches(&["tails with replies in a scan"], 20, |seed| {
        let mut plan = scan_expiring_keys(seed, &acts);
        (plan.load.keys, plan.load.rate, plan.load.span) = (300, 20, SECOND);
        plan.setup.first_buckets = 32;
        plan
    });
}

#[test]
fn a_scan_finds_the_good_replica_of_each_damaged_record() {
    assert_reaches(&["damaged_records", "whole scans"], 6, |seed| {
        let mut plan = plan(seed);
        (plan.setup.servers, plan.setup.first_buckets) = (2, 32);
        (plan.load.keys, plan.load.most_value_bytes, plan.load.scan_every) = (300, 2000, Some(50));
        plan.scenes = vec![at(500, Who::AnyServer, &[(0, Who::Subject, Fault::Damage)])];
        plan
    });
}

#[test]
fn a_full_pool_goes_on_cleaning_recovering_and_repairing() {
    assert_reaches(&["full pools", "relocations", "recoveries"], 12, overfull);
}

#[test]
fn a_write_that_waits_for_room_through_moves_is_refused_and_not_unknown() {
    assert_reaches(&["moves while space is short", "OOM"], 12, |seed| {
        let mut plan = overfull(seed);
        (plan.setup.shards, plan.load.write_percent, plan.load.delete_percent) = (1, 70, 10);
        let reshape = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
        plan.scenes = (1..40).map(|nth| at(50 * nth, Who::Owner, &reshape)).collect();
        plan
    });
}

#[test]
fn a_recovery_ends_when_its_decided_tail_is_lost() {
    assert_reaches(&["recoveries past a lost tail"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.servers, plan.setup.reckless) = (2, true);
        plan.scenes = vec![
            on(100, Cue::Swap, &[(0, Who::Subject, crash(100))]),
            on(
                100,
                Cue::ProposeDecide,
                &[(MILLI, server(0), crash(10)), (MILLI, server(1), crash(10))],
            ),
        ];
        plan
    });
}

/// A steward fills much of the pool while `fault` befalls `victim`, and then dies.
fn long_tail(seed: u64, victim: Who, fault: Fault) -> Plan {
    let mut plan = overfull(seed);
    (plan.setup.shards, plan.setup.first_buckets) = (1, 64);
    let acts = [
        (0, victim, fault),
        (0, Who::Subject, Fault::Flood(50 * MILLI)),
        (180 * MILLI, Who::Subject, crash(100)),
    ];
    plan.scenes = vec![at(0, Who::Owner, &acts)];
    plan.load.filled_percent = 10;
    plan
}

#[test]
fn a_silent_origin_does_not_make_a_tail_too_long_for_the_reserve() {
    let silence = cut(Hosts::NODES, Way::Out, 1000);
    assert_reaches(&["long logs left behind"], 6, |seed| {
        long_tail(seed, Who::Host(Host::Node(2)), silence)
    });
}

#[test]
fn a_table_out_of_reach_does_not_make_a_tail_too_long_for_the_reserve() {
    assert_reaches(&["long logs left behind"], 6, |seed| {
        let lost = Hosts::only(Host::Server(seed as usize % 5));
        let mut plan = long_tail(seed, Who::Subject, cut(lost, Way::Out, 500));
        (plan.setup.servers, plan.setup.region_bytes) = (5, 33 * SEGMENT);
        plan
    });
}

#[test]
fn the_last_of_many_recoveries_finds_room_in_a_full_pool() {
    let paths = ["many recoveries while space is short", "spares freed for a recovery"];
    assert_reaches(&paths, 8, |seed| {
        let mut plan = overfull(seed);
        (plan.setup.nodes, plan.setup.shards, plan.setup.region_bytes) = (8, 8, 112 * SEGMENT);
        (plan.load.keys, plan.load.delete_percent) = (1000, 10);
        let mut acts = vec![(0, Who::Subject, Fault::Flood(10 * MILLI))];
        acts.extend((0..8).map(|n| (8 * MILLI, Who::Host(Host::Node(n)), crash(10))));
        plan.scenes = vec![at(300 + seed % 10 * 100, Who::AnyNode, &acts)];
        plan
    });
}

#[test]
fn puts_do_not_take_the_room_that_a_new_server_brings_for_repair() {
    assert_reaches(&["servers added to a short pool in need of repair"], 12, |seed| {
        let mut plan = overfull(seed);
        let down = 10 + seed % 7 * 100;
        let flood = ((down + 50) * MILLI, Who::Subject, Fault::Flood(60 * MILLI));
        let acts = [(0, Who::AnyServer, crash(down)), flood];
        plan.scenes = vec![at(800, Who::AnyNode, &acts)];
        plan
    });
}

/// Wrong findings seldom do harm here, so a test of the coordinators' cleaning guards against them.
#[test]
fn a_survey_of_no_table_does_not_pass_for_complete() {
    assert_reaches(&["surveys with every server down"], 8, |seed| {
        let mut plan = overfull(seed);
        plan.load.delete_percent = 20;
        let acts = [0, 1, 2].map(|s| (0, server(s), Fault::Pause(1200 * MILLI)));
        plan.scenes = vec![on(seed % 10 * 50, Cue::Relocate, &acts)];
        plan
    });
}

/// A server is paused, and a second dies before the tables are rebuilt. It stays dead for so long
/// that no error is allowed any more, so every key must be served from the first one's tables.
fn away_and_lost(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.shards, plan.setup.first_buckets) = (4, 8, 200);
    plan.setup.tuning.bulk_bytes_per_second = Some(1 << 20);
    (plan.load.keys, plan.load.delete_percent, plan.load.span) = (100, 20, 6 * SECOND);
    let lost = server(1 + seed as usize % 3);
    let acts = [(0, server(0), Fault::Pause(1500 * MILLI)), (400 * MILLI, lost, crash(6000))];
    plan.scenes = vec![at(100, Who::AnyNode, &acts)];
    plan
}

fn assert_catches_up(script: impl Fn(u64) -> Plan + Sync) {
    assert_reaches(&["shards with only stale tables", "catch_ups"], 4, script);
}

#[test]
fn a_server_that_was_only_away_brings_its_shards_back() {
    assert_reaches(&["shards with only stale tables"], 4, away_and_lost);
    // At that pace the owners have written new tables before it is back.
    assert_catches_up(|seed| {
        let mut plan = away_and_lost(seed);
        plan.setup.first_buckets *= 4;
        plan
    });
}

#[test]
fn pooled_shards_come_back_on_nodes_with_no_memory_for_them() {
    assert_catches_up(|seed| {
        let mut plan = away_and_lost(seed);
        (plan.setup.policy, plan.setup.node_memory) = (Policy::Pooled, 1 << 10);
        plan
    });
}

#[test]
fn shards_come_back_though_every_node_died_while_their_servers_were_missing() {
    assert_catches_up(|seed| {
        let mut plan = away_and_lost(seed);
        let acts = [0, 1, 2].map(|n| (0, Who::Host(Host::Node(n)), crash(100)));
        plan.scenes.push(at(300 + seed % 10 * 100, Who::AnyNode, &acts));
        plan
    });
}
