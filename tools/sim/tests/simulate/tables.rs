//! Bits flip in the tables, and every answer is checked.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, crash, cut, on, plan, server};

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
    for path in ["damaged_slots", "lost slots", "servers lost", "catch_ups"] {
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
