//! Whole racks are lost, with their nodes and coordinators.

use hotshard_sim::*;

use crate::script::{assert_passes, at, plan, server};

#[test]
fn the_first_seeds_with_racks_pass() {
    let tally =
        assert_passes(8 * Theme::TURNS.len() as u64, |seed| Plan::random(seed).with_racks());
    assert!(tally.counts["racks of several servers lost"] >= 20, "{:#?}", tally.counts);
}

#[test]
fn writes_go_on_in_the_last_of_two_racks() {
    let tally = assert_passes(24, |seed| {
        let mut plan = plan(seed);
        plan.setup = Setup {
            nodes: 4,
            servers: 4 + 2 * (seed as usize % 3),
            racks: 2,
            shards: 12,
            ..plan.setup
        };
        plan.load = Load { hurried_percent: 0, span: 4 * SECOND, ..plan.load };
        let fault = Fault::CrashRack { down: 6 * SECOND, silent: seed % 2 == 0 };
        plan.scenes = vec![at(500 + seed * 7, server(1), &[(0, Who::Subject, fault)])];
        plan
    });
    assert_eq!((tally.counts["racks lost"], tally.counts.get("UNKNOWN")), (24, None));
}

#[test]
fn the_last_rack_is_used_even_if_no_coordinator_reaches_all_of_it() {
    assert_passes(4, |seed| {
        let mut plan = plan(seed);
        plan.setup.racks = 2;
        let cuts = [(Host::Server(1), Hosts::NODES), (Host::Server(2), Hosts::COORDINATORS)];
        plan.cuts = vec![Cuts(cuts.into())];
        plan
    });
}

/// Any refusal from 2 s after the loss fails the run.
#[test]
fn the_loss_of_a_rack_leaves_no_write_unknown() {
    let tally = assert_passes(48, |seed| {
        let mut plan = plan(seed);
        let servers = if seed % 2 == 0 { 12 } else { 6 };
        plan.setup = Setup { nodes: 6, servers, racks: 3, shards: 24, ..plan.setup };
        plan.load = Load { keys: 300, hurried_percent: 0, span: 4 * SECOND, ..plan.load };
        let fault = Fault::CrashRack { down: 6 * SECOND, silent: seed % 4 < 2 };
        let subject = if seed % 3 == 0 { Who::Leader } else { Who::AnyServer };
        plan.scenes = vec![at(500 + seed * 7, subject, &[(0, Who::Subject, fault)])];
        plan
    });
    assert_eq!((tally.counts["racks lost"], tally.counts.get("UNKNOWN")), (48, None));
}
