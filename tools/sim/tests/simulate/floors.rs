//! Readers whose maps are old, because they are paused, cut off, frozen or evicted.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, by_tables, crash, cut, on, plan, server};

/// The last node has no shards, and all nodes read the tables.
fn pooled(seed: u64, servers: usize) -> (Plan, Host) {
    let mut plan = plan(seed);
    (plan.setup.policy, plan.setup.guest) = (Policy::Pooled, true);
    (plan.setup.nodes, plan.setup.servers) = (4, servers);
    plan.load = Load { keys: 6, rate: 1500, write_percent: 10, hurried_percent: 0, ..plan.load };
    (plan, Host::Node(3))
}

/// Cuts these hosts off from all others.
fn island(hosts: &[Host], millis: u64) -> Vec<(Nanos, Who, Fault)> {
    let outside = hosts.iter().fold(Hosts::ALL, |all, host| all.without(Hosts::only(*host)));
    hosts.iter().map(|host| (0, Who::Host(*host), cut(outside, Way::Both, millis))).collect()
}

/// A guest hears late that a drain has replaced a table. It reads the old one, and has the new map before
/// the circle's replies.
pub fn reads_of_a_replaced_table(seed: u64) -> Plan {
    let (mut plan, guest) = pooled(seed, 4);
    let drained = Host::Server(seed as usize % 4);
    let hold = |others, millis| Fault::Hold { others, way: Way::In, span: millis * MILLI };
    let acts =
        [(0, Who::Subject, hold(Hosts::COORDINATORS, 250)), (0, Who::Host(drained), Fault::Drain)];
    (plan.setup.latency, plan.scenes) = (MILLI, vec![at(300, Who::Host(guest), &acts)]);
    by_tables(plan)
}

/// A guest's direct reads are held up while tables grow, and the old ones' memory is used again.
#[test]
fn late_reads_of_outgrown_tables_count_for_nothing() {
    assert_reaches(&["lookups_direct"], 20, |seed| {
        let mut plan = plan(seed);
        (plan.setup.policy, plan.setup.guest) = (Policy::Pooled, true);
        (plan.setup.shards, plan.setup.first_buckets) = (8, 1);
        (plan.load.keys, plan.load.filled_percent, plan.load.rate) = (1000, 5, 5000);
        let guest = Who::Host(Host::Node(plan.setup.nodes - 1));
        let hold = Fault::Hold { others: Hosts::SERVERS, way: Way::Out, span: 200 * MILLI };
        plan.scenes = (0..7).map(|nth| at(100 + 250 * nth, guest, &[(0, guest, hold)])).collect();
        plan
    });
}

/// A reader is frozen together with a server and its clock. The others do without that server and evict
/// the reader, which wakes with its lease and reaches every server.
pub fn evicted_reader_of_a_stale_table(seed: u64) -> Plan {
    let (mut plan, guest) = pooled(seed, 3);
    let pair = [guest, Host::Server(seed as usize % 3)];
    let others = Hosts::ALL.without(Hosts::SERVERS).without(Hosts::only(guest));
    let mut acts = Vec::new();
    for host in pair {
        acts.push((0, Who::Host(host), Fault::Freeze(1200 * MILLI)));
        acts.push((0, Who::Host(host), cut(others, Way::Both, 1500)));
    }
    plan.scenes = vec![at(500, Who::Host(guest), &acts)];
    plan
}

#[test]
fn an_evicted_reader_takes_nothing_from_a_stale_table() {
    assert_reaches(&["evicted readers shut out"], 24, evicted_reader_of_a_stale_table);
}

/// In a pool this large, its log can often be recovered without those servers.
pub fn steward_alone_with_a_circle(seed: u64) -> Plan {
    let (mut plan, _) = pooled(seed, 12);
    plan.load.rate = 200;
    plan.scenes = vec![at(300, Who::Owner, &[(0, Who::Subject, Fault::Maroon(2 * SECOND))])];
    plan
}

#[test]
fn a_circle_that_is_cut_off_with_a_steward_costs_only_time() {
    assert_passes(24, steward_alone_with_a_circle);
}

/// All data is on the other side too, so no circle may be lost with this one.
#[test]
fn a_steward_that_is_cut_off_with_a_whole_side_is_replaced() {
    let tally = assert_passes(12, |seed| {
        let (mut plan, _) = pooled(seed, 6);
        (plan.setup.shards, plan.load.span) = (3, 4 * SECOND);
        let side = (0..3).map(|nth| Host::Server(2 * nth + seed as usize % 2));
        let hosts = Vec::from_iter(side.chain([Host::Node(0)]));
        plan.scenes = vec![at(300, Who::Owner, &island(&hosts, 3500))];
        plan
    });
    assert_eq!(tally.counts.get("UNKNOWN on nodes that were not cut off"), None);
}

/// Shards move, while a member with no clients is paused for almost as long as its lease.
fn moves(seed: u64, pause: Option<Fault>) -> Plan {
    let (mut plan, guest) = pooled(seed, 6);
    let moved = Fault::Reshape { moved: Some(true), owned: Some(false) };
    let faults = [Fault::Deserted].into_iter().zip([0]).chain(pause.zip(Some(490 * MILLI)));
    let acts = Vec::from_iter(faults.map(|(fault, delay)| (delay, Who::Subject, fault)));
    plan.scenes =
        vec![at(0, Who::Host(guest), &acts), at(500, Who::Owner, &[(0, Who::Subject, moved)])];
    plan
}

#[test]
fn a_paused_reader_holds_a_move_up_only_for_its_grace() {
    let tally = assert_passes(12, |seed| moves(seed, Some(Fault::Pause(300 * MILLI))));
    assert!(tally.counts["late readers shut out"] >= 12, "{:#?}", tally.counts);
    assert_eq!(tally.counts.get("writes that took 50 ms in a pause"), None);
}

fn assert_no_write_waits_20_ms(nodes: usize) {
    let tally = assert_passes(4, |seed| {
        let mut plan = moves(seed, Some(Fault::Pause(300 * MILLI)));
        plan.setup.nodes = nodes;
        plan.scenes[0].start = Start::With(Who::Host(Host::Node(nodes - 1)));
        (plan.load.write_percent, plan.load.span) = (50, SECOND);
        plan
    });
    assert_eq!(tally.counts.get("writes that took 20 ms in a pause"), None, "writes waited");
}

#[test]
fn a_small_cluster_does_not_wait_long_for_a_paused_reader() {
    assert_no_write_waits_20_ms(4);
}

/// A known issue.
#[test]
#[should_panic(expected = "writes waited")]
fn a_large_cluster_does_not_wait_long_for_a_paused_reader() {
    assert_no_write_waits_20_ms(40);
}

#[test]
fn prompt_readers_are_never_shut_out() {
    let tally = assert_passes(12, |seed| moves(seed, None));
    assert!(tally.counts["reshapes"] >= 12, "{:#?}", tally.counts);
    assert_eq!(tally.counts.get("late readers shut out"), None);
}

/// The steward dies with a change that no table has. Its replay waits for a server until that is down,
/// and a reader sleeps through that.
pub fn table_lost_in_a_replay(seed: u64) -> Plan {
    let (mut plan, guest) = pooled(seed, 4);
    let acts = [
        (0, server(seed as usize % 4), Fault::Pause(SECOND)),
        (100 * MILLI, Who::Host(guest), Fault::Pause(300 * MILLI)),
    ];
    let death = [(0, Who::Subject, crash(2000))];
    plan.scenes = vec![on(100, Cue::Swap, &death), on(100, Cue::Replay, &acts)];
    plan
}

/// The same change reaches the tables late, while origins can read its result in the tail.
pub fn late_replay_of_a_pooled_shard(seed: u64) -> Plan {
    let mut plan = table_lost_in_a_replay(seed);
    let hold = Fault::Hold { others: Hosts::SERVERS, way: Way::Out, span: 100 * MILLI };
    plan.scenes[1].acts = vec![(0, Who::Subject, hold)];
    plan
}
