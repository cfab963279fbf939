//! Scripts in which a steward fails while it has other nodes' writes, all of which must get their answers.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, cut, on, plan};

/// Reading its open segment from the start would take 3 s.
#[test]
fn a_recovery_reads_only_the_end_of_a_long_segment() {
    const SEGMENT: u64 = 16 << 20;
    let tally = assert_passes(3, |seed| {
        let mut plan = plan(seed);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (SEGMENT as u32, 16 * SEGMENT);
        plan.setup.bandwidth = Some(4_000_000);
        plan.load = Load {
            hot_keys: 40,
            filled_percent: 0,
            most_value_bytes: 10_000,
            overfull: true,
            rate: 100,
            write_percent: 100,
            hurried_percent: 0,
            span: 14 * SECOND,
            ..plan.load
        };
        plan.scenes = vec![at(12_000, Who::Owner, &[(0, Who::Subject, crash(100))])];
        plan
    });
    assert_eq!(tally.counts.get("UNKNOWN"), None);
}

/// No memory is used again while an evicted node has a link, and a server takes 2 s to give one up.
#[test]
fn a_paused_node_is_ousted_before_its_links_time_out() {
    let tally = assert_passes(6, |seed| {
        let mut plan = plan(seed);
        let node = Who::Host(Host::Node(seed as usize / 2));
        plan.load.span = 5 * SECOND;
        plan.scenes = vec![at(500, node, &[(0, Who::Subject, Fault::Pause(4 * SECOND))])];
        plan
    });
    assert_eq!(tally.counts.get("links that servers gave up"), None);
}

/// The eviction comes after every deadline.
#[test]
fn writes_with_short_deadlines_learn_their_fate() {
    let tally = assert_passes(10, |seed| {
        let mut plan = plan(seed);
        (plan.load.hurried_percent, plan.load.write_percent, plan.load.rate) = (100, 100, 2000);
        let death = Fault::Crash { down: SECOND, silent: true };
        let slow =
            Hosts::COORDINATORS.iter().map(|it| (0, Who::Host(it), Fault::Lag(1300 * MILLI)));
        let acts = Vec::from_iter(slow.chain([(0, Who::Subject, death)]));
        plan.scenes = vec![on(500, Cue::Swap, &acts)];
        plan
    });
    assert!(tally.counts["writes answered past their deadlines"] >= 10, "{:#?}", tally.counts);
}

/// The second cut hits an heir or the recoverer, at about the time of the first one's eviction.
#[test]
fn two_cuts_in_a_row_leave_no_write_of_other_nodes_unknown() {
    let tally = assert_passes(48, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (5, 4, 20);
        (plan.load.hurried_percent, plan.load.span) = (0, 3 * SECOND);
        let scene = |millis, node, from| {
            let others = if from % 2 == 0 { Hosts::SERVERS } else { Hosts::NODES };
            at(
                millis,
                Who::Host(Host::Node(node)),
                &[(0, Who::Subject, cut(others, Way::Both, 3000))],
            )
        };
        plan.scenes = vec![scene(500, 0, seed), scene(1100 + seed / 4 * 40, 1, seed / 2)];
        plan
    });
    assert_eq!(tally.counts.get("UNKNOWN on nodes that were not cut off"), None);
}

/// Each recoverer is cut from the pool just as it gets its share. A write that has waited for two
/// recoveries has no time for the third, and must not be sent.
#[test]
fn a_chain_of_cuts_leaves_no_write_of_other_nodes_unknown() {
    let tally = assert_passes(8, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (5, 4, 60);
        plan.load = Load { keys: 400, hot_keys: 400, rate: 1000, hurried_percent: 0, ..plan.load };
        plan.load.span = 3 * SECOND;
        let acts = [(0, Who::Subject, cut(Hosts::SERVERS, Way::Both, 4000))];
        let recoverer = |millis| on(millis, Cue::ProposeRecovered, &acts);
        plan.scenes = vec![at(100, Who::AnyNode, &acts), recoverer(100), recoverer(1400)];
        plan
    });
    assert_eq!(tally.counts.get("UNKNOWN on nodes that were not cut off"), None);
}

/// Random plans seldom have a pause with no other fault near it, which would excuse its errors.
#[test]
fn a_pause_of_any_length_costs_other_nodes_clients_at_most_two_seconds() {
    assert_passes(60, |seed| {
        let mut plan = plan(seed);
        (plan.setup.shards, plan.load.span) = (6, 5 * SECOND);
        let who = [Who::Owner, Who::Owner, Who::Leader][seed as usize / 20 % 3];
        let pause = Fault::Pause((200 + (seed % 20).pow(2) * 9) * MILLI);
        plan.scenes = vec![at(500, who, &[(0, Who::Subject, pause)])];
        plan
    });
}
