//! Bits flip in the tables, and every answer is checked.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{SEGMENT, assert_passes, assert_reaches, at, crash, cut, on, plan, server};

fn flips(flips: Flips, one_in: u32) -> Fault {
    Fault::DamageTables { flips, one_in }
}

/// Many keys that are seldom written, scans, and any placement.
fn quiet(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.setup.policy = [Policy::Static, Policy::Pooled][seed as usize % 2];
    (plan.setup.servers, plan.setup.first_buckets) = (2, 32);
    (plan.load.keys, plan.load.write_percent, plan.load.scan_every) = (200, 20, Some(50));
    plan
}

#[test]
fn the_first_seeds_pass_with_damaged_tables() {
    let seeds = 8 * Theme::TURNS.len() as u64;
    assert_passes(seeds, |seed| Plan::random(seed).with_freezes().with_damaged_tables());
    let tally = assert_passes(seeds, |seed| Plan::random(seed).with_damaged_tables());
    for path in
        ["damaged_slots", "lost slots", "servers lost", "catch_ups", "tables given their checks"]
    {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}

#[test]
fn damage_in_one_table_gives_no_error_through_moves() {
    assert_reaches(&["doubtful tables gone over", "reshapes", "whole scans"], 12, |seed| {
        let reshape = Fault::Reshape { moved: Some(true), owned: None };
        let acts = [(0, Who::AnyServer, flips(Flips::Several, 3)), (MILLI, Who::Owner, reshape)];
        Plan {
            scenes: Vec::from_iter((1..6).map(|nth| at(300 * nth, Who::Owner, &acts))),
            ..quiet(seed)
        }
    });
}

#[test]
fn zeros_or_noise_in_one_table_give_no_error_through_moves_and_replays() {
    assert_reaches(
        &["doubtful tables gone over", "tails with records", "whole scans"],
        12,
        |seed| {
            let zeros =
                (0, Who::AnyServer, flips([Flips::Zeros, Flips::Noise][seed as usize / 2 % 2], 50));
            let reshape = (MILLI, Who::Owner, Fault::Reshape { moved: Some(true), owned: None });
            let mut scenes =
                Vec::from_iter((1..4).map(|nth| at(300 * nth, Who::Owner, &[zeros, reshape])));
            scenes.push(on(1200, Cue::Swap, &[zeros, (0, Who::Subject, crash(100))]));
            Plan { scenes, ..quiet(seed) }
        },
    );
}

/// Keys are deleted too, so that a misplaced slot could bring one back.
#[test]
fn misplaced_bytes_in_one_table_give_no_error_through_moves_and_replays() {
    assert_reaches(
        &["doubtful tables gone over", "tails with records", "whole scans"],
        24,
        |seed| {
            let damage = (0, Who::AnyServer, flips(Flips::Misplace, 30));
            let reshape = (MILLI, Who::Owner, Fault::Reshape { moved: Some(true), owned: None });
            let mut plan = quiet(seed);
            plan.scenes.extend((1..4).map(|nth| at(300 * nth, Who::Owner, &[damage, reshape])));
            plan.scenes.push(on(1200, Cue::Swap, &[damage, (0, Who::Subject, crash(100))]));
            (plan.setup.shards, plan.load.delete_percent) = (1 + seed as u32 / 2 % 3, 20);
            plan
        },
    );
}

#[test]
fn a_replay_raises_damaged_slots() {
    assert_reaches(&["slots damaged", "tails with records"], 20, |seed| {
        let both = [0, 1].map(|s| (0, server(s), flips(Flips::One, 1)));
        let acts = [&[(0, Who::Subject, crash(100))][..], &both].concat();
        Plan { scenes: vec![on(100, Cue::Swap, &acts)], ..quiet(seed) }
    });
}

#[test]
fn a_damaged_stale_table_catches_up_and_outlives_the_other() {
    assert_reaches(&["slots damaged", "catch_ups", "servers lost"], 12, |seed| {
        let acts = [
            (0, server(0), cut(Hosts::ALL, Way::In, 1200)),
            (1100 * MILLI, server(0), flips(Flips::One, 1)),
            (1100 * MILLI, server(1), crash(500)),
            (1100 * MILLI, Who::Owner, crash(100)),
        ];
        Plan { scenes: vec![on(100, Cue::Swap, &acts)], ..quiet(seed) }
    });
}

fn damaged_upgrade(seed: u64) -> Plan {
    let acts = [(0, Who::Subject, Fault::Upgrade { damaged: true })];
    Plan { scenes: vec![at(500, Who::Owner, &acts)], ..quiet(seed) }
}

#[test]
fn damaged_tables_of_an_older_format_get_their_checks() {
    assert_reaches(&["unchecked slots damaged", "tables given their checks"], 20, damaged_upgrade);
}

/// No batch says where a rebuild has put a slot, so only the whole logs tell a wiped one from a stray copy.
#[test]
fn damaged_tables_of_an_older_format_that_had_grown_lose_no_key() {
    assert_passes(100, |seed| {
        let mut plan = damaged_upgrade(seed);
        plan.setup.first_buckets = 2;
        plan
    });
}

#[test]
fn misplaced_bytes_in_one_former_table_cost_no_key_when_accepted() {
    let paths = ["former tables blamed", "victims freed beside a disputed slot"];
    assert_reaches(&paths, 6, |seed| accepted_late(misplaced_before_deletes(seed)));
}

#[test]
fn misplaced_bytes_in_one_former_table_bring_no_deleted_key_back() {
    assert_passes(40, misplaced_before_deletes);
}

/// A rebuild drops emptied cells, so the present tables have no trace of those keys' deletes.
#[test]
fn strays_from_an_outgrown_table_bring_no_deleted_key_back_even_when_accepted() {
    assert_reaches(&["strays from outgrown tables", "tables given their checks"], 40, with_strays);
}

fn with_strays(seed: u64) -> Plan {
    let acts = [
        (0, Who::AnyServer, Fault::StrayFromOutgrown),
        (0, Who::Subject, Fault::Upgrade { damaged: false }),
        (3 * SECOND, Who::Subject, Fault::AcceptLoss),
    ];
    let mut plan = Plan { scenes: vec![at(500, Who::Owner, &acts)], ..quiet(seed) };
    (plan.setup.shards, plan.setup.first_buckets, plan.load.span) = (1, 2, 4 * SECOND);
    (plan.load.keys, plan.load.write_percent, plan.load.delete_percent) = (400, 80, 40);
    plan
}

fn misplaced_before_deletes(seed: u64) -> Plan {
    let upgrade = (800 * MILLI, Who::Subject, Fault::Upgrade { damaged: false });
    let acts = [(0, Who::AnyServer, flips(Flips::Misplace, 30)), upgrade];
    let mut plan = Plan { scenes: vec![at(500, Who::Owner, &acts)], ..quiet(seed) };
    (plan.setup.first_buckets, plan.load.delete_percent) = (2, 60);
    plan
}

/// The operator comes only after cleaning rounds and a steward's death.
fn accepted_late(mut plan: Plan) -> Plan {
    let acts = [
        (0, Who::Subject, Fault::Flood(100 * MILLI)),
        (500 * MILLI, Who::Subject, crash(100)),
        (2 * SECOND, Who::Subject, Fault::AcceptLoss),
    ];
    plan.scenes.push(at(3500, Who::Owner, &acts));
    plan.setup.region_bytes = 32 * SEGMENT;
    (plan.load.span, plan.load.most_value_bytes) = (4 * SECOND, 3000);
    plan.load.write_percent = 60;
    plan
}

/// The lone tables have wiped slots, whose records must be there when the other tables are back.
#[test]
fn other_shards_are_cleaned_while_a_server_is_away_in_an_upgrade() {
    assert_reaches(&["victims freed beside a lone former table"], 3, |seed| {
        flooded_after(damaged_upgrade(seed), &[(0, server(0), cut(Hosts::ALL, Way::Both, 5000))])
    });
}

#[test]
fn a_server_that_is_lost_in_an_upgrade_stops_no_cleaning_and_takes_no_key() {
    assert_reaches(&["victims freed beside a lone former table", "servers lost"], 3, |seed| {
        let acts = [
            (0, Who::Subject, Fault::Upgrade { damaged: false }),
            (0, server(0), crash(100)),
            (5 * SECOND, Who::Subject, Fault::AcceptLoss),
        ];
        flooded_after(quiet(seed), &acts)
    });
}

/// Some shards have no table on the first server, and get more writes than the pool holds.
fn flooded_after(mut plan: Plan, acts: &[(Nanos, Who, Fault)]) -> Plan {
    plan.scenes.push(at(500, Who::Owner, acts));
    plan.scenes.push(at(3500, Who::Owner, &[(0, Who::Subject, Fault::Flood(300 * MILLI))]));
    (plan.setup.servers, plan.setup.shards, plan.setup.region_bytes) = (5, 6, 32 * SEGMENT);
    (plan.load.span, plan.load.most_value_bytes, plan.load.scan_every) = (4 * SECOND, 3000, None);
    plan
}

#[test]
fn misplaced_bytes_in_a_former_table_give_no_wrong_answer() {
    assert_reaches(&["slots damaged", "upgrades"], 100, |seed| {
        let upgrade = (0, Who::Subject, Fault::Upgrade { damaged: false });
        let acts = [(0, Who::AnyServer, flips(Flips::Misplace, 200)), upgrade];
        Plan { scenes: vec![at(500, Who::Owner, &acts)], ..quiet(seed) }
    });
}

#[test]
fn a_conversion_outlives_its_steward() {
    assert_reaches(&["tables given their checks", "cued scenes"], 20, |seed| {
        let cue = [Cue::ProposeDraft, Cue::ProposeReshape][seed as usize / 2 % 2];
        let mut plan = quiet(seed);
        plan.scenes.push(at(
            500,
            Who::Owner,
            &[(0, Who::Subject, Fault::Upgrade { damaged: false })],
        ));
        plan.scenes.push(on(501, cue, &[(seed * 100 * MICRO, Who::Subject, crash(100))]));
        (plan.setup.shards, plan.load.span, plan.load.delete_percent) = (4, 4 * SECOND, 20);
        plan
    });
}

/// Tables skip sizes until the stewards notice that others use the cluster.
#[test]
fn the_first_seeds_pass_whatever_size_a_load_announces() {
    assert_passes(3 * Theme::TURNS.len() as u64, |seed| {
        let mut plan = Plan::random(seed);
        let keys = [0, plan.load.keys as u64, u64::MAX][seed as usize / Theme::TURNS.len()];
        plan.setup.tuning.loading = Some(keys);
        plan
    });
}

/// A slot is wiped in one table, and in the other while its mend is on the way. This seed has hit that moment, and the
/// node's `mending_tests` try every order.
#[test]
fn a_mend_that_is_on_its_way_brings_no_slot_back_that_was_taken_for_lost() {
    assert_passes(1, |_| Plan::random(210_240).with_damaged_tables());
}
