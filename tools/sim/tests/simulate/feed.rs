//! A ledger's feed, against what the clients were told.

use hotshard_sim::*;

use crate::script::{SEGMENT, assert_passes, at, crash, cut, on, plan, server};

const LEDGER: Who = Who::Host(Host::Node(3));

fn followed(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.guest, plan.setup.shards) = (4, true, 4);
    plan.setup.ledger = Some(("k", Gaps::Forbidden));
    (plan.load.delete_percent, plan.load.expiring_percent) = (5, 20);
    plan
}

/// Some of a steward's appends are held up, and it dies before it hedges.
pub fn death_between_appends(seed: u64) -> Plan {
    let mut plan = followed(seed);
    plan.setup.servers = 5;
    let pair = [0, 1].map(|nth| {
        Hosts::only(Host::Server((seed as usize + nth * (1 + seed as usize / 5 % 2)) % 5))
    });
    let acts = [
        (0, Who::Subject, cut(pair[0].and(pair[1]), Way::Out, 2000)),
        (MILLI, Who::Subject, crash(2000)),
    ];
    plan.scenes = vec![on(300, Cue::Write, &acts)];
    (plan.load.rate, plan.load.span) = (1500, 500 * MILLI);
    plan
}

pub fn away_through_moves_and_deaths(seed: u64) -> Plan {
    let mut plan = followed(seed);
    let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
    plan.scenes = (0..10).map(|nth| at(100 + 150 * nth, Who::Owner, &moved)).collect();
    let absence = if seed.is_multiple_of(2) { crash(1800) } else { Fault::Pause(1800 * MILLI) };
    plan.scenes.extend([
        at(200 + seed % 7 * 5, LEDGER, &[(0, LEDGER, absence)]),
        at(400, Who::Owner, &[(0, Who::Subject, Fault::Burst { span: 20 * MILLI })]),
        on(
            600,
            Cue::Swap,
            &[(0, Who::Subject, crash(300)), (0, server(seed as usize % 3), crash(100))],
        ),
    ]);
    plan
}

/// The ledger reads an heir's pages before it hears of the move.
pub fn late_map(seed: u64) -> Plan {
    let mut plan = followed(seed);
    let deaf = Fault::Hold { others: Hosts::COORDINATORS, way: Way::In, span: 200 * MILLI };
    let others = Hosts::only(Host::Server(seed as usize % 3));
    let slow = Fault::Hold { others, way: Way::In, span: 150 * MILLI };
    let moved = Fault::Reshape { moved: Some(true), owned: None };
    let acts = [(0, LEDGER, deaf), (0, LEDGER, slow), (30 * MILLI, Who::Subject, moved)];
    plan.scenes = (0..4).map(|nth| at(100 + 300 * nth, Who::Owner, &acts)).collect();
    (plan.load.keys, plan.load.rate, plan.load.span) = (8, 1000, 1300 * MILLI);
    plan
}

/// The pool is cleaned while the ledger is away. It follows one key of many.
pub fn away_while_cleaning(seed: u64) -> Plan {
    let mut plan = followed(seed);
    plan.setup.ledger = Some(("k199", Gaps::Forbidden));
    plan.load = Load {
        keys: 200,
        most_value_bytes: SEGMENT / 4,
        rate: 2500,
        write_percent: 100,
        ..plan.load
    };
    plan.setup.region_bytes = 160 * SEGMENT;
    plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(1900))])];
    plan
}

#[test]
fn the_feed_has_no_gap_through_moves_deaths_and_the_ledgers_absence() {
    for script in
        [death_between_appends, away_through_moves_and_deaths, late_map, away_while_cleaning]
    {
        let counts = assert_passes(12, script).counts;
        assert!(counts["changes fed"] > 100, "{counts:#?}");
    }
}

#[test]
fn a_ledger_knows_whose_last_changes_went_with_two_servers() {
    assert_passes(feed_seeds(24), |seed| {
        let mut plan = followed(seed);
        (plan.setup.ledger, plan.setup.shards) = (Some(("k", Gaps::Allowed)), 8);
        let mut acts =
            Vec::from_iter([seed, seed + 1].map(|nth| (0, server(nth as usize % 3), crash(300))));
        // The steward lives on, dies at once, or dies while it has nowhere to append its pages again.
        acts.extend(
            [None, Some(0), Some(150 * MILLI)][seed as usize / 3 % 3]
                .map(|at| (at, Who::Subject, crash(300))),
        );
        acts.extend(seed.is_multiple_of(2).then(|| (seed % 7 * 100 * MILLI, LEDGER, crash(200))));
        let moved = [(0, Who::Subject, Fault::Reshape { moved: Some(true), owned: None })];
        plan.scenes = vec![at(280 + seed % 20, Who::Owner, &moved), on(300, Cue::Write, &acts)];
        (plan.load.rate, plan.load.span) = (1500, 800 * MILLI);
        plan
    });
}

/// `FEED_SEEDS` asks for more than CI has time for.
fn feed_seeds(usual: u64) -> u64 {
    std::env::var("FEED_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

#[test]
fn the_feed_is_right_under_random_faults() {
    let tally = assert_passes(feed_seeds(51), |seed| {
        let plan = Plan::random(seed).with_ledger();
        if seed.is_multiple_of(4) { plan.with_campaigns() } else { plan }
    });
    println!("{:#?}", Vec::from_iter(tally.counts.iter().filter(|it| it.0.contains(" fe"))));
    assert!(tally.counts["changes fed together"] > 0);
}

#[test]
fn a_backlog_is_taken_in_few_deliveries() {
    let counts = assert_passes(2, |seed| {
        let mut plan = followed(seed);
        (plan.setup.shards, plan.setup.segment_bytes) = (1, 4 << 20);
        plan.setup.region_bytes = 256 << 20;
        (plan.load.rate, plan.load.write_percent, plan.load.most_value_bytes) =
            (4000, 100, 64 << 10);
        plan.scenes = vec![at(0, LEDGER, &[(0, LEDGER, crash(2000))])];
        plan
    })
    .counts;
    assert!(counts["bytes fed"] > 2 * (12 << 20) && counts["deliveries"] < 2 * 100, "{counts:#?}");
}

#[test]
fn what_is_kept_for_a_ledger_is_repaired_between_two_lost_servers() {
    assert_passes(3, |seed| {
        let mut plan = away_while_cleaning(seed);
        (plan.setup.ledger, plan.setup.region_bytes) =
            (Some(("k19", Gaps::Forbidden)), 500 * SEGMENT);
        plan.load.span = 12_000 * MILLI;
        plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(11_900))])];
        for (nth, time) in [(seed, 7000), (seed + 1, 10_500)] {
            let lost = server(nth as usize % 3);
            plan.scenes.push(at(time, lost, &[(0, lost, crash(100))]));
        }
        plan
    });
}

/// Each restart seals segments with a few pages. Whole, they would take far more than the feed's share.
#[test]
fn a_few_changes_are_kept_for_a_ledger_however_many_servers_restart() {
    const RESTARTS: u64 = 12;
    let counts = assert_passes(feed_seeds(3), |seed| {
        let mut plan = followed(seed);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (256 << 10, 24 << 20);
        (plan.load.rate, plan.load.most_value_bytes) = (100, 64);
        let span = 1500 * (RESTARTS + 1);
        plan.load.span = span * MILLI;
        plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(span))])];
        plan.scenes.extend((1..=RESTARTS).map(|nth| {
            let lost = server((seed + nth) as usize % 3);
            at(1500 * nth, lost, &[(0, lost, crash(100))])
        }));
        plan
    })
    .counts;
    assert!(counts["stubs adopted"] > RESTARTS, "{counts:#?}");
}

/// Its changes take about a quarter of the pool.
#[test]
fn an_absent_ledger_keeps_its_changes_in_whatever_room_the_data_leaves() {
    assert_passes(feed_seeds(3), |seed| {
        let mut plan = away_while_cleaning(seed);
        (plan.setup.ledger, plan.load.span) = (Some(("k1", Gaps::Forbidden)), 900 * MILLI);
        plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(700))])];
        plan
    });
}

/// The pool is nearly all garbage, so it is short of room until the cleaner has caught up.
#[test]
fn garbage_and_a_failed_server_cost_an_absent_ledger_nothing() {
    assert_passes(feed_seeds(6), |seed| {
        let mut plan = away_while_cleaning(seed);
        (plan.setup.ledger, plan.load.span) = (Some(("k19", Gaps::Forbidden)), 7000 * MILLI);
        let failed = server(seed as usize % 3);
        let fault = if seed.is_multiple_of(2) { crash(1500) } else { Fault::Pause(1500 * MILLI) };
        plan.scenes = vec![
            at(3000, LEDGER, &[(0, LEDGER, crash(3900))]),
            at(5200, failed, &[(0, failed, fault)]),
        ];
        plan
    });
}

/// Such a pool sets no segments aside for the feed, so each pause mixes its pages with other records.
#[test]
fn a_dozen_pauses_of_servers_cost_the_absent_ledger_of_a_small_pool_nothing() {
    const PAUSES: u64 = 12;
    assert_passes(feed_seeds(3), |seed| {
        let (mut plan, span) = (away_while_cleaning(seed), 1500 * (PAUSES + 1));
        (plan.setup.ledger, plan.setup.region_bytes) =
            (Some(("k9", Gaps::Forbidden)), 88 * SEGMENT);
        (plan.load.keys, plan.load.most_value_bytes) = (80, SEGMENT / 8);
        (plan.load.rate, plan.load.span) = (250, span * MILLI);
        plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(span))])];
        plan.scenes.extend((1..=PAUSES).map(|nth| {
            let paused = server((seed + nth) as usize % 3);
            at(1500 * nth, paused, &[(0, paused, Fault::Pause(1000 * MILLI))])
        }));
        plan
    });
}

/// Its changes would overfill the pool.
#[test]
fn an_absent_ledger_is_dropped_before_a_write_lacks_room() {
    let counts = assert_passes(feed_seeds(3), |seed| {
        let mut plan = away_while_cleaning(seed);
        (plan.setup.ledger, plan.load.span) = (Some(("k", Gaps::Allowed)), 6200 * MILLI);
        // Any node's death holds barriers up for a lease, and the free room must last as long.
        plan.load.rate = 1200;
        plan.scenes = vec![at(100, LEDGER, &[(0, LEDGER, crash(6000))])];
        plan
    })
    .counts;
    assert_eq!(counts["gaps in the feed"], feed_seeds(3), "{counts:#?}");
    assert_eq!(counts.get("maps with no room").unwrap_or(&0), &0, "puts were stopped");
}
