//! Readers of either table, while changes have reached only one of them.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_passes, at, by_tables, crash, cut, on, plan, server};

/// All nodes read a few keys from the tables, with no copies.
fn pooled(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.policy, plan.setup.tuning.no_copies) = (Policy::Pooled, true);
    (plan.setup.nodes, plan.setup.shards) = (4, 4);
    plan.load = Load { keys: 8, rate: 2000, write_percent: 20, hurried_percent: 0, ..plan.load };
    plan
}

fn held_swaps(seed: u64, millis: u64) -> (Nanos, Who, Fault) {
    let others = Hosts::only(Host::Server(seed as usize % 3));
    (0, Who::Subject, Fault::Hold { others, way: Way::Out, span: millis * MILLI })
}

/// Again and again, a steward's swaps reach one server late.
pub fn uneven_tables(seed: u64) -> Plan {
    let mut plan = pooled(seed);
    let scene = |nth| on(100 + 40 * nth, Cue::Swap, &[held_swaps(seed + nth, 20)]);
    plan.scenes = (0..16).map(scene).collect();
    plan
}

/// The same, while shards move between stewards whose logs are of different lengths.
pub fn uneven_tables_after_moves(seed: u64) -> Plan {
    let mut plan = uneven_tables(seed);
    let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: Some(false) })];
    plan.scenes.extend((0..8).map(|nth| at(130 + 80 * nth, Who::Owner, &moved)));
    plan
}

/// The same, after a steward has died.
pub fn uneven_tables_after_a_recovery(seed: u64) -> Plan {
    let mut plan = uneven_tables(seed);
    plan.load.span = 2500 * MILLI;
    plan.scenes.iter_mut().for_each(|scene| scene.at += 1500 * MILLI);
    plan.scenes.push(on(900, Cue::Swap, &[(0, Who::Subject, crash(2000))]));
    plan
}

/// A table catches up, and its steward is the last to hear that it is current.
pub fn late_word_of_a_catch_up(seed: u64) -> Plan {
    let mut plan = pooled(seed);
    // With no third server, no repair replaces the table first.
    plan.setup.servers = 2;
    let deaf = Fault::Hold { others: Hosts::COORDINATORS, way: Way::In, span: 100 * MILLI };
    plan.scenes = vec![
        at(100, Who::Owner, &[(0, server(seed as usize % 2), Fault::Pause(700 * MILLI))]),
        on(100, Cue::ProposeCaughtUp, &[(0, Who::Subject, deaf)]),
    ];
    plan
}

/// Again and again, one node takes a steward for silent, while that one's traffic with one server is held.
fn in_silence(seed: u64, way: Way) -> Plan {
    let mut plan = pooled(seed);
    plan.setup.policy = [Policy::Pooled, Policy::Static][seed as usize % 2];
    (plan.setup.tuning.no_reader, plan.load.scan_every) = (false, Some(50));
    let scene = |nth| {
        let hosts = [Host::Server((seed + nth) as usize % 3), Host::Node(nth as usize % 4)];
        let [others, node] = hosts.map(Hosts::only);
        let faults = [Fault::Hold { others, way, span: 40 * MILLI }, cut(node, Way::Both, 40)];
        on(300 + 100 * nth, Cue::Swap, &faults.map(|fault| (0, Who::Subject, fault)))
    };
    plan.scenes = (0..16).map(scene).collect();
    plan
}

pub fn half_swapped_in_silence(seed: u64) -> Plan {
    in_silence(seed, Way::Out)
}

pub fn unconfirmed_in_silence(seed: u64) -> Plan {
    in_silence(seed, Way::In)
}

#[test]
fn a_steward_agrees_with_readers_that_bypass_its_watermark() {
    assert_passes(16, half_swapped_in_silence);
    assert_passes(16, unconfirmed_in_silence);
}

#[test]
fn keys_whose_steward_stops_amid_their_swaps_are_read_all_the_same() {
    for fault in [crash(3000), Fault::Pause(300 * MILLI)] {
        let counts = assert_passes(16, |seed| {
            let mut plan = by_tables(pooled(seed));
            plan.load.span = 1500 * MILLI;
            plan.scenes = vec![on(500, Cue::Swap, &[(30 * MICRO, Who::Subject, fault)])];
            plan
        })
        .counts;
        let [direct, referred] = ["lookups_direct under load", "lookups_referred under load"]
            .map(|name| counts.get(name).copied().unwrap_or(0));
        assert!(referred * 100 < direct, "{referred} of {direct} were referred after {fault:?}");
    }
}

#[test]
fn readers_of_different_tables_agree() {
    for script in [uneven_tables, uneven_tables_after_moves, uneven_tables_after_a_recovery] {
        assert_passes(16, script);
    }
    assert_passes(16, late_word_of_a_catch_up);
}

#[test]
fn a_write_outlasts_a_table_that_is_paused_or_dead() {
    for policy in [Policy::Pooled, Policy::Static] {
        let tally = assert_passes(16, |seed| {
            let mut plan = pooled(seed);
            plan.setup.policy = policy;
            let fault = if seed % 2 == 0 { Fault::Pause(2 * SECOND) } else { crash(2000) };
            plan.scenes = vec![on(300, Cue::Swap, &[(0, server(seed as usize % 3), fault)])];
            plan
        });
        assert!(tally.counts.keys().all(|name| !name.contains("UNKNOWN")), "{:#?}", tally.counts);
    }
}

#[test]
fn watermarks_settle_most_reads_of_keys_that_are_often_written() {
    let counts = assert_passes(8, |seed| by_tables(pooled(seed))).counts;
    let direct = counts["lookups_direct"];
    assert!(counts.get("lookups_referred").unwrap_or(&0) * 8 < direct, "{counts:#?}");
}
