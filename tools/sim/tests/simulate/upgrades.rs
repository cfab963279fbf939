//! Upgrades that lose a memory server before the tables are converted, so that some shards await `accept-loss`.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, plan, server};

const RUNS: u64 = 12;

fn upgrade(millis: u64) -> Scene {
    at(millis, Who::AnyNode, &[(0, Who::Subject, Fault::Upgrade { damaged: false })])
}

fn accepted(mut plan: Plan) -> Plan {
    plan.scenes.push(at(4000, Who::AnyNode, &[(0, Who::Subject, Fault::AcceptLoss)]));
    plan.load.span = 5 * SECOND;
    plan
}

/// The drain has begun before the upgrade, so it is not refused.
fn drained(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.shards) = (4, 8);
    plan.scenes = vec![
        at(100, server(2), &[(0, Who::Subject, Fault::Drain)]),
        at(100, server(1), &[(0, Who::Subject, crash(1800))]),
        upgrade(110),
    ];
    plan
}

/// One link between two nodes is cut for good.
fn cut_apart(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (4, 4, 16);
    plan.scenes = vec![upgrade(500), at(510, server(1), &[(0, Who::Subject, crash(300))])];
    let node = |n| Hosts::only(Host::Node(n));
    plan.cuts = vec![Cuts::default().between(node(0), node(2))];
    plan
}

/// A known issue.
#[test]
#[should_panic(expected = "draining: true")]
fn a_drain_ends_while_a_loss_awaits_acceptance() {
    assert_passes(RUNS, drained);
}

#[test]
fn that_drain_ends_once_the_loss_is_accepted() {
    assert_passes(RUNS, |seed| accepted(drained(seed)));
}

/// A known issue.
#[test]
#[should_panic(expected = "is left out, but has shards")]
fn a_node_that_is_left_out_gives_up_shards_that_await_acceptance() {
    assert_passes(RUNS, cut_apart);
}

#[test]
fn a_node_that_is_left_out_gives_up_shards_whose_loss_was_accepted() {
    assert_passes(RUNS, |seed| accepted(cut_apart(seed)));
}
