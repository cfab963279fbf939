//! Both servers of a shard's tables are lost at each step of a move, a drain, a shutdown or an eviction.
//! The index must outlive them, so that each key whose record survives stays readable.

use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, crash, cut, on, plan};

const MOVE: Fault = Fault::Reshape { moved: Some(true), owned: Some(true) };

/// One owned shard of four pages, which an heir takes 400 ms to load.
fn slow_loads(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.reckless, plan.setup.servers) = (true, 3 + seed as usize % 3);
    (plan.setup.first_buckets, plan.setup.tuning.bulk_bytes_per_second) = (256, Some(160 << 10));
    (plan.load.keys, plan.load.span, plan.load.delete_percent) = (300, 3 * SECOND, 20);
    plan
}

fn lose_tables(seed: u64, down_millis: u64) -> Fault {
    let (down, silent) = (down_millis * MILLI, seed.is_multiple_of(2));
    Fault::LoseTables { down, silent, index_survives: true }
}

/// The loss comes at 1 s. The `step` comes from long after it, when the map shows it, to so long before it
/// that the heir has loaded all.
fn around_the_loss(seed: u64, step: Fault) -> Plan {
    const STARTS: [u64; 13] = [300, 650, 750, 850, 900, 950, 990, 997, 999, 1000, 1010, 1100, 1500];
    let start = STARTS[seed as usize % STARTS.len()];
    let scenes = vec![
        at(1000, Who::Owner, &[(0, Who::Subject, lose_tables(seed, 1500))]),
        at(start, Who::Owner, &[(0, Who::Subject, step)]),
    ];
    Plan { scenes, ..slow_loads(seed) }
}

#[track_caller]
fn assert_survives(paths: &[&str], script: impl Fn(u64) -> Plan + Sync) -> Tally {
    let tally = assert_passes(78, script);
    for path in [&["runs that lost data", "keys read after their tables were lost"], paths].concat()
    {
        assert!(tally.counts.contains_key(path), "no run reached {path:?}: {:#?}", tally.counts);
    }
    assert_eq!(tally.counts.get("keys refused after their tables were lost"), None);
    tally
}

#[track_caller]
fn assert_survives_whole(paths: &[&str], script: impl Fn(u64) -> Plan + Sync) {
    assert_eq!(assert_survives(paths, script).counts.get("lost slots"), None);
}

pub fn moved(seed: u64) -> Plan {
    around_the_loss(seed, MOVE)
}

#[test]
fn an_index_outlives_its_tables_in_a_move() {
    assert_survives_whole(&["spare bequests", "supplied_pages"], moved);
}

#[test]
fn an_index_outlives_its_tables_in_a_drain() {
    let paths = ["spare bequests", "sole bequests", "supplied_pages", "departures"];
    assert_survives_whole(&paths, |seed| around_the_loss(seed, Fault::Drain));
}

#[test]
fn an_index_outlives_its_tables_in_a_shutdown() {
    let paths = ["spare bequests", "sole bequests", "supplied_pages", "departures"];
    assert_survives_whole(&paths, |seed| around_the_loss(seed, Fault::Leave));
}

#[test]
fn an_index_outlives_its_tables_when_its_heir_moves_it_on_or_leaves() {
    assert_survives_whole(&["supplied_pages"], |seed| {
        let mut plan = moved(seed);
        let again = [(0, Who::Subject, [MOVE, Fault::Leave][seed as usize / 6 % 2])];
        plan.scenes.extend([995, 1005, 1050].map(|millis| at(millis, Who::Owner, &again)));
        plan
    });
}

/// The tables are lost as their shard is pooled, on its steward or on another.
pub fn pooled(seed: u64) -> Plan {
    let pool = Fault::Reshape { moved: Some(seed / 6 % 2 == 1), owned: Some(false) };
    let scenes = vec![
        on(990, Cue::ProposeReshape, &[(0, Who::Subject, lose_tables(seed, 1500))]),
        at(1000, Who::Owner, &[(0, Who::Subject, pool)]),
    ];
    let mut plan = Plan { scenes, ..slow_loads(seed) };
    // A write that is under way would hold the reshape up until the map shows the loss.
    plan.load.write_percent = seed % 5;
    plan
}

#[test]
fn an_index_outlives_its_tables_as_it_is_pooled() {
    assert_survives_whole(&["spare bequests", "supplied_pages"], pooled);
}

/// The only node that is left is told to leave, and another comes only later.
pub fn last_node_leaves(seed: u64) -> Plan {
    let mut plan = slow_loads(seed);
    (plan.setup.nodes, plan.setup.servers, plan.load.span) = (2, 3, 4 * SECOND);
    let leave = [0, 1, 400][seed as usize % 3] * MILLI;
    let acts = [(0, Who::Subject, lose_tables(seed, 3000)), (leave, Who::Subject, Fault::Leave)];
    plan.scenes =
        vec![at(100, Who::Owner, &[(0, Who::Subject, crash(3000))]), at(1800, Who::Owner, &acts)];
    plan
}

#[test]
fn a_node_with_a_last_index_and_no_heir_stays() {
    assert_survives_whole(&["sole bequests", "departures"], last_node_leaves);
}

#[test]
fn a_node_whose_log_has_lost_a_segment_stays_until_no_recovery_needs_that() {
    assert_survives_whole(&["departures"], |seed| {
        let mut plan = last_node_leaves(seed);
        plan.scenes[1].acts[0].2 = Fault::LoseLog { down: 3 * SECOND };
        plan
    });
}

/// One server is left, so a write to a shard that still has a table is stuck in the log. Its steward is drained
/// of another shard, whose index takes over a second to supply.
pub fn drained_with_a_stuck_write(seed: u64) -> Plan {
    let mut plan = slow_loads(seed);
    (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (2, 3, 6);
    plan.setup.node_memory = 32 << 20;
    (plan.setup.first_buckets, plan.setup.region_bytes) = (8192, 32 << 20);
    (plan.setup.latency, plan.setup.tuning.bulk_bytes_per_second) = (6 * MILLI, None);
    (plan.load.write_percent, plan.load.span) = (3 + seed % 7, 4 * SECOND);
    let loss = Fault::LoseLog { down: 6 * SECOND };
    let acts = [(0, Who::Subject, loss), (2500 * MILLI, Who::Subject, Fault::Drain)];
    Plan { scenes: vec![on(2500, Cue::Write, &acts)], ..plan }
}

#[test]
fn a_drain_does_not_end_for_a_stuck_write_before_the_heirs_are_supplied() {
    assert_reaches(&["sole bequests", "late bequests"], 3, drained_with_a_stuck_write);
}

/// No client writes, and the first heir is dead before the move.
#[test]
fn a_last_index_outlives_its_first_heir() {
    assert_survives_whole(&["sole bequests", "recoveries", "supplied_pages"], |seed| {
        let mut plan = slow_loads(seed);
        (plan.setup.servers, plan.load.write_percent, plan.load.span) = (3, 0, 4 * SECOND);
        let (down, silent) = (1500 * MILLI, true);
        let others = Hosts::NODES;
        plan.scenes = vec![
            at(500, Who::Owner, &[(0, Who::Subject, lose_tables(seed, 3000))]),
            at(1500, Who::Owner, &[(0, Who::Subject, Fault::Leave)]),
            on(1500, Cue::ProposeReshape, &[(0, Who::Subject, cut(others, Way::Both, 150))]),
            at(1650, Who::Owner, &[(0, Who::Subject, Fault::Crash { down, silent })]),
        ];
        plan
    });
}

/// The steward is paused until it is evicted, while its changes are on their way to the log.
pub fn evicted(seed: u64) -> Plan {
    let acts = [
        (0, Who::Subject, Fault::Pause(1500 * MILLI)),
        (MILLI, Who::Subject, lose_tables(seed, 50)),
    ];
    let mut plan = Plan { scenes: vec![on(1000, Cue::Write, &acts)], ..slow_loads(seed) };
    plan.setup.servers = 5;
    plan
}

#[test]
fn an_index_outlives_its_tables_and_the_eviction_of_its_steward() {
    assert_survives(&["late bequests", "supplied_pages", "tails with records"], evicted);
}

#[test]
fn an_eviction_with_no_write_under_way_loses_no_slot() {
    // The bequest is late only if the map does not show the loss by the eviction.
    for (lost, path) in [(&[0][..], "sole bequests"), (&[1000, 1100, 1200], "late bequests")] {
        assert_survives_whole(&[path, "supplied_pages"], |seed| {
            let mut plan = slow_loads(seed);
            (plan.setup.servers, plan.load.write_percent) = (3, 0);
            let loss =
                (lost[seed as usize % lost.len()] * MILLI, Who::Subject, lose_tables(seed, 3000));
            let pause = (500 * MILLI, Who::Subject, Fault::Pause(1000 * MILLI));
            plan.scenes = vec![at(500, Who::Owner, &[loss, pause])];
            plan
        });
    }
}

/// The steward is paused just after it is told to leave. The tables are lost before its eviction, between that
/// and its waking, or just after, so the first map without it may show nothing wrong.
pub fn evicted_while_leaving(seed: u64) -> Plan {
    let pause = Fault::Pause([800, 1500][seed as usize / 6 % 2] * MILLI);
    let loss = [100, 500, 700, 790, 850][seed as usize % 5] * MILLI;
    let acts = [
        (0, Who::Subject, Fault::Leave),
        (MILLI, Who::Subject, pause),
        (loss, Who::Subject, lose_tables(seed, 50)),
    ];
    let mut plan = Plan { scenes: vec![at(1000, Who::Owner, &acts)], ..slow_loads(seed) };
    plan.load.write_percent = 0;
    plan
}

#[test]
fn an_index_outlives_the_eviction_of_a_steward_that_is_leaving() {
    assert_survives(&["late bequests", "supplied_pages", "departures"], evicted_while_leaving);
}

/// The steward is told to leave behind a cut, which hides from it that its tables are lost.
pub fn cut_off_while_leaving(seed: u64) -> Plan {
    let acts = [
        (0, Who::Subject, cut(Hosts::ALL, Way::Both, 2000)),
        (MILLI, Who::Subject, lose_tables(seed, 50)),
        ([2, 400, 1200][seed as usize % 3] * MILLI, Who::Subject, Fault::Leave),
        (1900 * MILLI, Who::Subject, Fault::QuitIfFree),
    ];
    let mut plan = Plan { scenes: vec![at(1000, Who::Owner, &acts)], ..slow_loads(seed) };
    (plan.load.write_percent, plan.load.span) = (0, 4 * SECOND);
    plan
}

#[test]
fn an_index_outlives_a_cut_behind_which_its_steward_is_told_to_leave() {
    assert_survives(&["supplied_pages", "departures"], cut_off_while_leaving);
}

/// The heir of an evicted steward writes, loses the tables before it has loaded them, and is offered the old index.
pub fn offered_too_late(seed: u64) -> Plan {
    let mut plan = slow_loads(seed);
    (plan.setup.first_buckets, plan.setup.region_bytes) = (4096, 16 << 20);
    (plan.setup.latency, plan.setup.tuning.bulk_bytes_per_second) = (MILLI, Some(2 << 20));
    let loss = Fault::LoseTables { down: 50 * MILLI, silent: false, index_survives: false };
    let heir = [
        (0, Who::Subject, Fault::Flood(30 * MILLI)),
        ((20 + seed % 10 * 5) * MILLI, Who::Subject, loss),
    ];
    plan.scenes = vec![
        at(1000, Who::Owner, &[(0, Who::Subject, Fault::Pause(1500 * MILLI))]),
        on(1000, Cue::ProposeRecovered, &heir),
    ];
    plan
}

#[test]
fn an_index_that_its_heir_has_outdated_is_not_used() {
    let tally = assert_passes(30, offered_too_late);
    assert!(tally.counts.contains_key("late bequests"));
}

/// A giver that has just lost sight of the tables moves their shard. The heir loads a part from them, is asked
/// to write, and dies with them.
pub fn heir_dies_with_a_part(seed: u64) -> Plan {
    let mut plan = slow_loads(seed);
    (plan.setup.servers, plan.setup.first_buckets, plan.setup.latency) = (5, 4096, MILLI);
    (plan.setup.region_bytes, plan.setup.tuning.bulk_bytes_per_second) = (16 << 20, Some(2 << 20));
    plan.load.write_percent = 0;
    let loss = Fault::LoseTables { down: 50 * MILLI, silent: false, index_survives: false };
    let blind =
        [(0, Who::Subject, cut(Hosts::SERVERS, Way::Both, 330)), (300 * MILLI, Who::Subject, MOVE)];
    let death = [(0, Who::Subject, crash(100)), (0, Who::Subject, loss)];
    plan.scenes = vec![
        at(1000, Who::Owner, &blind),
        at(1310, Who::Owner, &[(0, Who::Subject, Fault::Flood(20 * MILLI))]),
        at(1330 + seed % 10 * 5, Who::Owner, &death),
    ];
    plan
}

#[test]
fn a_last_index_is_not_outdated_by_an_heir_that_dies() {
    let tally = assert_passes(40, heir_dies_with_a_part);
    assert!(tally.counts.contains_key("sole bequests"));
}

/// The steward is paused for longer than its recovery is remembered, and its first heir dies meanwhile.
#[test]
fn an_index_outlives_a_long_pause_of_its_steward_and_the_death_of_its_heir() {
    let tally = assert_passes(6, |seed| {
        let mut plan = slow_loads(seed);
        (plan.setup.servers, plan.load.write_percent, plan.load.span) = (3, 0, 13 * SECOND);
        let pause = (0, Who::Subject, Fault::Pause(12 * SECOND));
        plan.scenes = vec![
            at(500, Who::Owner, &[(0, Who::Subject, lose_tables(seed, 50)), pause]),
            at(11_000, Who::Owner, &[(0, Who::Subject, crash(100))]),
        ];
        plan
    });
    assert!(
        tally.counts.contains_key("supplied_pages") && !tally.counts.contains_key("lost slots")
    );
}

/// A known issue. The heir was allowed to write, so its death outdates what the giver still has.
#[test]
#[should_panic(expected = "is gone")]
fn an_index_outlives_its_tables_and_an_heir_that_was_loading_them() {
    assert_passes(6, |seed| {
        let mut plan = slow_loads(seed);
        plan.scenes = vec![
            at(900, Who::Owner, &[(0, Who::Subject, MOVE)]),
            at(
                1000,
                Who::Owner,
                &[(0, Who::Subject, lose_tables(seed, 50)), (0, Who::Subject, crash(100))],
            ),
        ];
        plan
    });
}
