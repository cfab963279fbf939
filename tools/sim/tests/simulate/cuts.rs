//! Fixed sets of cut links. Each run checks that a group serves every key from 2 s after the cut.

use hotshard_sim::*;

use crate::script::{SEGMENT, assert_passes, assert_reaches, at, crash, cut, plan};

const RUNS: u64 = 6;

fn nodes(numbers: &[usize]) -> Hosts {
    numbers.iter().map(|n| Hosts::only(Host::Node(*n))).fold(Hosts(0), Hosts::and)
}

fn server(number: usize) -> Hosts {
    Hosts::only(Host::Server(number))
}

/// Five nodes and four servers, led by the first coordinator. Returns for one run the nodes that are
/// left out, the evictions, and the servers that are given up.
fn outcome(cuts: impl Fn(u64) -> Cuts + Sync) -> [f64; 3] {
    let tally = assert_passes(RUNS, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (5, 4, 20);
        (plan.load.span, plan.load.rate, plan.cuts) = (SECOND, 100, vec![cuts(seed)]);
        let first = Who::Host(Host::Coordinator(0));
        plan.scenes = vec![at(0, first, &[(0, Who::Subject, Fault::Elect { lag: 0 })])];
        plan
    });
    ["nodes left out", "evictions for cuts", "servers given up"]
        .map(|name| tally.counts.get(name).copied().unwrap_or(0) as f64 / RUNS as f64)
}

fn between(near: Hosts, far: Hosts) -> impl Fn(u64) -> Cuts + Sync {
    move |_| Cuts::default().between(near, far)
}

#[test]
fn a_node_is_evicted_once_if_it_is_cut_from_all_of_its_peers_and_else_never() {
    for (peers, evictions) in [(&[1][..], 0.0), (&[1, 2], 0.0), (&[1, 2, 3, 4], 1.0)] {
        assert_eq!(outcome(between(nodes(&[0]), nodes(peers))), [1.0, evictions, 0.0]);
    }
}

/// A relay drops what it gets for a node that it misses.
#[test]
fn frames_that_a_relay_has_dropped_are_sent_again() {
    let tally = assert_passes(48, |seed| {
        let mut plan = plan(seed);
        (plan.setup.shards, plan.load.span, plan.load.hurried_percent) = (6, 6 * SECOND, 0);
        let paused = Who::Host(Host::Node(seed as usize / 3 % 2));
        let acts = [
            (0, Who::Subject, cut(nodes(&[1]), Way::Both, 5000)),
            (2 * SECOND, paused, Fault::Pause((150 + seed / 6 * 15) * MILLI)),
        ];
        plan.scenes = vec![at(500, Who::Host(Host::Node(0)), &acts)];
        plan
    });
    assert_eq!(tally.counts.get("errors of patient callers"), None);
}

#[test]
fn one_cut_link_costs_no_caller_an_error_however_long_it_lasts() {
    let tally = assert_passes(36, |seed| {
        let mut plan = plan(seed);
        (plan.setup.shards, plan.load.span, plan.load.hurried_percent) = (6, 5 * SECOND, 0);
        let way = [Way::Both, Way::Out, Way::In][seed as usize / 3 % 3];
        let fault = cut(nodes(&[1]), way, [300, 700, 1200, 3000][seed as usize / 9]);
        plan.scenes = vec![at(1000, Who::Host(Host::Node(0)), &[(0, Who::Subject, fault)])];
        plan
    });
    for harm in ["rejoins", "errors of patient callers"] {
        assert_eq!(tally.counts.get(harm), None, "{harm}");
    }
}

#[test]
fn the_larger_side_of_a_split_goes_on() {
    assert_eq!(outcome(between(nodes(&[0, 1]), nodes(&[2, 3, 4]))), [2.0, 2.0, 0.0]);
}

#[test]
fn a_leader_that_is_cut_from_nodes_costs_none() {
    for cut in [nodes(&[0]), nodes(&[0, 1]), Hosts::NODES] {
        assert_eq!(outcome(between(Hosts::only(Host::Coordinator(0)), cut)), [0.0; 3]);
    }
}

#[test]
fn a_server_that_most_miss_is_given_up_and_its_return_evicts_nobody() {
    for cut in [nodes(&[0, 1, 2]), Hosts::ALL] {
        assert_eq!(outcome(between(server(0), cut)), [0.0, 0.0, 1.0]);
    }
}

#[test]
fn when_each_node_misses_some_server_the_fewest_are_left_out() {
    let each = |cuts: Cuts, n| cuts.between(nodes(&[n]), server(n % 4));
    assert_eq!(outcome(|_| (0..5).fold(Cuts::default(), each)), [3.0, 3.0, 1.0]);
}

/// The leader gives up two servers before it learns of the one node that reaches the second.
fn one_node_reaches_the_second_server(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.shards, plan.load.span) = (4, 8, SECOND);
    let first = Host::Coordinator(0);
    plan.scenes = vec![at(0, Who::Host(first), &[(0, Who::Subject, Fault::Elect { lag: 0 })])];
    let cuts = Cuts::default().between(nodes(&[2]), nodes(&[0, 1]).and(Hosts::only(first)));
    let second = server(1 + seed as usize % 3);
    plan.cuts = vec![cuts.between(Hosts::NODES, server(0)).between(nodes(&[0, 1]), second)];
    plan
}

#[test]
fn the_lead_stays_with_the_coordinator_whose_group_reaches_all_data() {
    let paths = ["shards with only stale tables", "hand-overs of the lead"];
    assert_reaches(&paths, 6, one_node_reaches_the_second_server);
}

#[test]
fn those_cuts_always_settle_in_time() {
    assert_passes(300, one_node_reaches_the_second_server);
}

/// The recovery ends as the links heal, when the group is made of nodes that are on trial.
#[test]
fn a_recovery_that_waited_for_a_cut_server_gets_nobody_evicted() {
    assert_passes(24, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.shards, plan.setup.region_bytes) = (16, 16, 1024 * SEGMENT);
        (plan.setup.latency, plan.load.span, plan.load.rate) = (1400 * MICRO, SECOND, 100);
        let damage = Fault::DamageLogs { harm: Harm::Blank, both: true };
        plan.scenes = vec![at(900, Who::Host(Host::Server(1)), &[(0, Who::Subject, damage)])];
        // All nodes but one are evicted, and their recoveries wait for the first server.
        let others = Hosts::NODES.without(nodes(&[0]));
        let majority = Hosts::COORDINATORS.without(Hosts::only(Host::Coordinator(2)));
        let cuts = Cuts::default().between(others, Hosts::NODES.and(majority));
        plan.cuts = vec![cuts.between(Hosts::NODES, server(0))];
        plan
    });
}

/// Many groups are of nearly one size, and each coordinator has others to choose from.
#[test]
fn forty_nodes_with_half_their_links_cut_settle_once() {
    assert_reaches(&["hand-overs of the lead", "evictions for cuts"], 3, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.shards, plan.setup.region_bytes) = (40, 40, 1024 * SEGMENT);
        (plan.load.span, plan.load.rate) = (SECOND, 100);
        plan.cuts = vec![Cuts::dense(&plan.setup, seed)];
        plan
    });
}

#[test]
fn any_cuts_are_ridden_out() {
    let tally = assert_passes(60, |seed| Plan::themed(Theme::Cuts, seed));
    for path in
        ["evictions for cuts", "hand-overs of the lead", "nodes left out", "servers given up"]
    {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}

/// Nine of ten nodes are cut from two of twelve servers.
#[test]
fn a_cluster_that_evicts_most_of_its_nodes_settles_in_time() {
    assert_passes(1, |_| Plan::random(88501));
}

/// A follower gets a node's old renewals on a link that heals, and its new ones on another.
#[test]
fn a_node_that_is_heard_on_two_links_does_not_move_the_lead() {
    assert_passes(1, |_| Plan::random(6357));
}

/// Memory is used again only once its server has been swept for the last eviction. The stewards are
/// restarted first, so the oldest member is the guest, which no cut gets evicted.
#[test]
fn puts_go_on_after_an_eviction_while_the_oldest_member_is_cut_from_the_pool() {
    let tally = assert_passes(RUNS, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.guest, plan.setup.shards) = (4, true, 3);
        plan.setup.region_bytes = 64 * SEGMENT;
        (plan.load.span, plan.load.most_value_bytes) = (4 * SECOND, SEGMENT / 4);
        let restart = |n: usize| {
            at(1000 * n as u64, Who::Host(Host::Node(n)), &[(0, Who::Subject, crash(100))])
        };
        plan.scenes = (0..3).map(restart).collect();
        let cuts = Cuts::default().between(nodes(&[3]), Hosts::SERVERS);
        plan.cuts = vec![cuts.between(nodes(&[0]), nodes(&[1, 2, 3]))];
        plan
    });
    assert!(tally.counts["evictions for cuts"] >= RUNS);
}

/// A damaged log waits for a server that the group is cut from. Its one shard has no key, so only counts are refused.
#[test]
fn a_count_may_be_refused_while_a_damaged_log_waits() {
    assert_passes(1, |_| Plan::random(720289).with_damaged_logs());
}

/// A known issue. Twelve nodes each lack some of four servers, and the group changes again long after the cuts.
#[test]
#[should_panic(expected = "changed to")]
fn a_group_stays_as_it_is_under_a_tangle_of_cuts_from_the_pool() {
    assert_passes(3, |seed| Plan { seed, ..Plan::random(600_235).with_freezes() });
}
