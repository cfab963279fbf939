//! Segments are copied to twins, while copiers, servers and coordinators fail at each step.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, crash, cut, on, plan, server};

/// A segment of this size is copied in several pieces.
const SEGMENT: u64 = 192 << 10;

/// About twenty full segments on five servers, the first of which then suffers this.
fn after(loss: Fault, seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.setup = Setup {
        servers: 5,
        shards: 6,
        first_buckets: 64,
        segment_bytes: SEGMENT as u32,
        region_bytes: 80 * SEGMENT,
        policy: if seed.is_multiple_of(3) { Policy::Pooled } else { Policy::Static },
        ..plan.setup
    };
    plan.load = Load { keys: 400, most_value_bytes: 8000, overfull: true, rate: 150, ..plan.load };
    plan.scenes = vec![at(
        0,
        Who::AnyNode,
        &[(0, Who::Subject, Fault::Litter), (300 * MILLI, server(0), loss)],
    )];
    plan
}

fn ambushed(loss: Fault, cue: Cue, acts: &[(Nanos, Who, Fault)], seed: u64) -> Plan {
    let mut plan = after(loss, seed);
    plan.scenes.push(on(300, cue, acts));
    plan
}

fn held(others: Hosts, way: Way, millis: u64) -> Fault {
    Fault::Hold { others, way, span: millis * MILLI }
}

/// A copier's links break with pieces on them.
pub fn broken_links(seed: u64) -> Plan {
    let fault = Fault::Break { others: Hosts::SERVERS, far_end: true, lag: MILLI };
    ambushed(crash(20), Cue::Copy, &[(0, Who::Subject, fault)], seed)
}

/// A twin's server restarts, and the segment gets another twin, before the word on the first arrives.
pub fn late_word(seed: u64) -> Plan {
    let acts = [
        (0, Who::Subject, held(Hosts::COORDINATORS, Way::Both, 250)),
        (0, Who::AnyServer, crash(1)),
    ];
    ambushed(Fault::Drain, Cue::ProposeCopied, &acts, seed)
}

/// A source is away until its twins have been dropped and their extents are in use again.
pub fn source_returns(seed: u64) -> Plan {
    ambushed(crash(20), Cue::Copy, &[(0, Who::AnyServer, Fault::Pause(1500 * MILLI))], seed)
}

/// The other replica of damaged segments is away for long enough to be repaired.
pub fn damaged_source(seed: u64) -> Plan {
    let mut plan = after(Fault::Damage, seed);
    plan.scenes.push(at(300, server(1), &[(0, Who::Subject, Fault::Pause(4500 * MILLI))]));
    plan
}

#[test]
fn a_loss_and_a_drain_are_repaired_by_copying() {
    let tally = assert_passes(6, |seed| after([crash(20), Fault::Drain][seed as usize % 2], seed));
    assert!(tally.counts["twins adopted"] > 6 * 8, "{:#?}", tally.counts);
    assert_eq!(tally.counts.get("damaged_records"), None);
}

#[test]
fn anything_may_fail_at_each_step() {
    let zombie = [
        (0, Who::Subject, held(Hosts::SERVERS, Way::Out, 1800)),
        (0, Who::Subject, cut(Hosts::COORDINATORS, Way::Both, 1800)),
    ];
    let faults: [&[_]; 8] = [
        &[(0, Who::Subject, crash(300))],
        &[(0, Who::Subject, Fault::Pause(1500 * MILLI))],
        &[(0, Who::Subject, Fault::Freeze(1500 * MILLI))],
        &zombie,
        &[(0, Who::Subject, Fault::Leave)],
        &[(0, Who::Leader, crash(300))],
        &[(0, Who::Leader, Fault::LoseProposals(300 * MILLI))],
        &[(0, Who::AnyServer, crash(20))],
    ];
    let tally = assert_passes(64, |seed| {
        let nth = seed as usize;
        let (loss, cue) =
            ([crash(20), Fault::Drain][nth % 2], [Cue::Copy, Cue::ProposeCopied][nth / 2 % 2]);
        ambushed(loss, cue, faults[nth / 4 % faults.len()], seed)
    });
    assert!(tally.counts["cued scenes"] >= 60, "{:#?}", tally.counts);
    assert!(tally.counts["twins dropped"] >= 30, "{:#?}", tally.counts);
}

#[test]
fn a_twin_that_goes_wrong_is_made_again() {
    assert_reaches(&["cued scenes", "twins adopted"], 3, broken_links);
    for script in [late_word, source_returns] {
        assert_reaches(&["twins dropped", "twins adopted"], 3, script);
    }
}

#[test]
fn a_replica_that_is_away_is_not_replaced_from_a_damaged_one() {
    assert_reaches(&["flawed segments", "servers needed for damage"], 3, damaged_source);
}

#[test]
fn a_drain_takes_from_the_leaving_replica_what_is_damaged_in_the_other() {
    assert_reaches(&["server drains", "damaged_records", "twins adopted"], 3, |seed| {
        let mut plan = after(Fault::Damage, seed);
        plan.scenes.push(at(300, server(1), &[(0, Who::Subject, Fault::Drain)]));
        plan
    });
}

fn little_room(seed: u64) -> Plan {
    let mut plan = after(crash(20), seed);
    (plan.setup.region_bytes, plan.setup.bandwidth) = (24 * SEGMENT, Some(40_000_000));
    (plan.load.rate, plan.load.span, plan.scenes[0].at) = (1000, 3 * SECOND, 2 * SECOND);
    plan
}

#[test]
fn segments_are_cleaned_while_they_are_copied_in_a_pool_with_little_room() {
    assert_reaches(&["segments freed", "twins adopted"], 12, little_room);
    // A copy nearly always ends before a round does, unless a copier with no shards is held up.
    assert_reaches(&["segments freed with a twin", "twins adopted"], 4, |seed| {
        let mut plan = little_room(seed);
        (plan.setup.nodes, plan.setup.shards) = (6, 2);
        let hold = (0, Who::Subject, held(Hosts::SERVERS, Way::Out, 150));
        plan.scenes.push(on(2000, Cue::Copy, &[hold]));
        plan
    });
}

/// The MB that three nodes copy in the second after a server has restarted, which includes the start of their windows.
fn copied_over(network: Network) -> u64 {
    let tally = assert_passes(2, |seed| {
        let mut plan = plan(seed);
        (plan.setup.servers, plan.setup.shards, plan.setup.first_buckets) = (4, 6, 64);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (4 << 20, 200 << 20);
        (plan.setup.network, plan.setup.latency) = (Some(network), 2 * MILLI);
        (plan.load.keys, plan.load.most_value_bytes, plan.load.overfull) = (1200, 100_000, true);
        (plan.load.rate, plan.load.hurried_percent, plan.load.span) = (20, 0, 1300 * MILLI);
        plan.scenes = vec![at(300, server(0), &[(0, Who::Subject, crash(10))])];
        plan
    });
    tally.figures.counters.repaired_bytes / 2_000_000
}

/// With one piece of each twin in a round trip, they copy 22 MB.
#[test]
fn repair_is_not_bound_by_long_round_trips() {
    let far = Network { round_trip: 10 * MILLI, round_trip_p99: 40 * MILLI, ..Network::QUIET };
    let copied = copied_over(far);
    assert!(copied > 35, "{copied} MB");
}

/// The shards that have new tables in the second after a server's restart, while lookups go on.
fn tables_rebuilt_over(network: Network) -> u64 {
    let tally = assert_passes(1, |seed| {
        let mut plan = plan(seed);
        (plan.setup.servers, plan.setup.shards, plan.setup.first_buckets) = (3, 128, 1 << 13);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (1 << 20, 400 << 20);
        (plan.setup.network, plan.setup.latency) = (Some(network), 2 * MILLI);
        (plan.setup.nodes, plan.setup.node_memory) = (2, 1 << 30);
        (plan.load.rate, plan.load.hurried_percent, plan.load.span) = (2000, 0, 2300 * MILLI);
        plan.scenes = vec![at(1300, server(0), &[(0, Who::Subject, crash(10))])];
        plan
    });
    tally.figures.counters.reshapes
}

/// With the slices that suit short links, 19 are rebuilt.
#[test]
fn the_repair_of_tables_is_not_slowed_for_lookups_that_cross_long_links() {
    let far = Network { round_trip: 4 * MILLI, round_trip_p99: 16 * MILLI, ..Network::QUIET };
    let rebuilt = tables_rebuilt_over(far);
    assert!(rebuilt > 32, "{rebuilt} tables");
}
