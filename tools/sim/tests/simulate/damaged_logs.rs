//! Logs that are damaged just before a recovery or a stale table reads them.

use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, crash, cut, on, plan, server};

const PARTS: [Part; 3] = [Part::Head, Part::Records, Part::Trailer];
const BATCHES: [Which; 3] = [Which::First, Which::Last, Which::Any];

/// Nine seeds in a row flip a bit in each part of each batch.
fn flip(seed: u64) -> Harm {
    Harm::Flip(PARTS[seed as usize % 3], BATCHES[seed as usize / 3 % 3])
}

fn mangle(seed: u64) -> Harm {
    Harm::Mangle(PARTS[seed as usize % 3], BATCHES[seed as usize / 3 % 3])
}

/// Two servers have every segment, and the steward dies with changes that no table has.
fn steward_dies(seed: u64, harm: Harm, both: bool) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.load.keys, plan.load.span) = (2, 12, SECOND);
    plan.load.delete_percent = 20;
    let damage = Fault::DamageLogs { harm, both };
    let acts = [(0, Who::Subject, crash(100)), (10 * MILLI, Who::AnyServer, damage)];
    plan.scenes = vec![on(300, Cue::Swap, &acts)];
    plan
}

#[test]
fn a_log_that_was_read_ahead_may_grow_and_be_damaged_before_its_recovery() {
    assert_reaches(&["tails with records"], 36, |run| {
        let seed = run / 2;
        let mut plan = steward_dies(seed, mangle(seed), false);
        // Only another steward reads ahead.
        plan.setup.shards = [1, 3][run as usize % 2];
        let silence = cut(Hosts::NODES, Way::Out, 400);
        plan.scenes.insert(0, at(50, Who::Owner, &[(0, Who::Subject, silence)]));
        plan
    });
}

#[test]
fn a_recovery_reads_past_damage_in_one_replica_and_mends_it() {
    assert_reaches(&["damaged_records", "tails with records"], 27, |seed| {
        steward_dies(seed, flip(seed), false)
    });
}

#[test]
fn a_recovery_reads_past_a_head_that_is_wiped_in_one_replica() {
    assert_reaches(&["damaged_records", "tails with records"], 9, |seed| {
        steward_dies(seed, Harm::Wipe(BATCHES[seed as usize % 3]), false)
    });
}

fn good_replica_is_away(seed: u64, harm: Harm) -> Plan {
    let mut plan = steward_dies(seed, harm, false);
    plan.scenes[0].acts[1].1 = server(0);
    plan.scenes[0].acts.push((0, server(1), Fault::Pause(2500 * MILLI)));
    plan
}

#[test]
fn a_recovery_waits_for_the_good_replica_that_is_away() {
    assert_reaches(&["logs damaged", "tails with records"], 18, |seed| {
        good_replica_is_away(seed, mangle(seed))
    });
}

/// The steward has acknowledged writes that no table has, and one replica shows no trace of their batch.
#[test]
fn zeros_over_the_last_batch_do_not_pass_for_the_end_of_the_log() {
    assert_reaches(&["logs damaged", "tails with records"], 60, |seed| {
        let bytes = [512, 4096, u32::MAX][seed as usize % 3];
        let mut plan = good_replica_is_away(seed, Harm::Zero(Which::Last, bytes));
        plan.scenes[0].acts.push((0, Who::Subject, cut(Hosts::SERVERS, Way::Out, 50)));
        plan.scenes[0].acts[0].0 = MILLI;
        plan.setup.policy = hotshard_control::Policy::Static;
        plan
    });
}

#[test]
fn a_recovery_waits_for_the_other_replica_of_a_segment_that_is_all_zeros() {
    for seed in 0..20 {
        let mut plan = good_replica_is_away(seed, Harm::Blank);
        plan.scenes[0].acts.push((0, Who::Subject, cut(Hosts::SERVERS, Way::Out, 50)));
        plan.scenes[0].acts[0].0 = MILLI;
        plan.setup.policy = hotshard_control::Policy::Static;
        let failure = run(&plan, false).failure;
        assert!(failure.is_none(), "seed {seed} lost a write: {failure:?}");
    }
}

/// A deaf node reads the log ahead. The steward then logs a third node's writes, whose replies only its tail has.
pub fn blank_after_reading_ahead(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.servers, plan.setup.segment_bytes, plan.setup.region_bytes) =
        (2, 1 << 18, 16 << 20);
    (plan.load.keys, plan.load.span, plan.load.write_percent) = (12, SECOND, 90);
    plan.setup.shards = 3;
    let (deaf, blank) = (Host::Node(seed as usize / 2 % 3), seed as usize % 2);
    let death = 230 * MILLI;
    let acts = [
        (0, Who::Host(deaf), cut(Hosts::NODES, Way::In, 200)),
        (0, Who::Subject, cut(Hosts::only(deaf), Way::Out, 1000)),
        (200 * MILLI, Who::Subject, cut(Hosts::NODES, Way::Out, 1000)),
        (death, Who::Subject, crash(100)),
        (death, server(1 - blank), Fault::Pause(1500 * MILLI)),
        (death + MILLI, server(blank), Fault::DamageLogs { harm: Harm::Blank, both: false }),
    ];
    Plan { scenes: vec![at(100, Who::Owner, &acts)], ..plan }
}

#[test]
fn a_log_that_was_read_ahead_does_not_end_where_it_ended_then() {
    assert_reaches(&["logs damaged", "recoveries"], 12, blank_after_reading_ahead);
}

/// Only the map says that the segment had a footer.
#[test]
fn a_last_replica_whose_end_is_wiped_is_a_loss_and_never_an_old_value() {
    assert_reaches(&["logs damaged", "tails lost"], 12, |seed| {
        let mut plan = steward_dies(seed, Harm::Zero(Which::Last, u32::MAX), true);
        let damage = plan.scenes[0].acts[1].2;
        plan.scenes[0].acts = vec![
            (0, Who::Subject, cut(Hosts::SERVERS, Way::Out, 50)),
            (MILLI, Who::Subject, crash(100)),
            (2 * MILLI, server(1), crash(10)),
            (3 * MILLI, server(0), damage),
        ];
        plan
    });
}

/// Segments fill so fast that the steward dies at any step of making a new one ready.
#[test]
fn a_spare_that_has_no_footer_yet_does_not_make_a_recovery_wait_for_a_server() {
    for seed in 0..24 {
        let mut plan = plan(seed);
        (plan.load.most_value_bytes, plan.load.write_percent) = (4000, 90);
        (plan.load.span, plan.setup.commit) = (SECOND, 10 * MILLI);
        let pause = Fault::Pause(2500 * MILLI);
        let acts = [(0, server(0), pause), (seed * 2 * MILLI, Who::Subject, crash(100))];
        plan.scenes = vec![on(300, Cue::ProposeSeal, &acts)];
        let Report { failure, tally } = run(&plan, false);
        assert_eq!(failure, None, "seed {seed}");
        assert!(tally.counts.contains_key("tails with a server down"), "seed {seed} waited");
    }
}

#[test]
fn one_flipped_bit_does_not_make_a_recovery_wait_for_a_server() {
    for seed in 0..18 {
        let Report { failure, tally } = run(&good_replica_is_away(seed, flip(seed)), false);
        assert_eq!(failure, None, "seed {seed}");
        let paths = ["logs damaged", "tails with a server down"];
        assert!(paths.iter().all(|path| tally.counts.contains_key(path)), "seed {seed} waited");
    }
}

/// Replies do not reach the origins, so they depend on batches that the tables have.
#[test]
fn a_write_whose_reply_is_damaged_in_both_replicas_is_not_applied_again() {
    assert_reaches(&["tails that lack replies"], 12, |seed| {
        let mut plan = steward_dies(seed, Harm::Mangle(Part::Trailer, Which::Any), true);
        let damage = plan.scenes[0].acts[1].2;
        let acts = [
            (0, Who::Subject, cut(Hosts::NODES, Way::Out, 100)),
            (0, Who::Subject, Fault::Burst { span: 60 * MILLI }),
            (70 * MILLI, Who::Subject, crash(100)),
            (80 * MILLI, Who::AnyServer, damage),
        ];
        (plan.scenes, plan.load.write_percent) = (vec![at(50, Who::Owner, &acts)], 90);
        plan
    });
}

#[test]
fn damage_to_both_replicas_is_a_loss_and_never_an_old_value() {
    assert_reaches(&["DATALOSS", "tails lost"], 12, |seed| steward_dies(seed, mangle(seed), true));
}

#[test]
fn a_record_that_is_damaged_in_both_replicas_does_not_take_the_tail_with_it() {
    let harm = Harm::Flip(Part::Records, Which::Last);
    let tally = assert_passes(12, |seed| steward_dies(seed, harm, true));
    assert!(tally.counts.contains_key("DATALOSS") && !tally.counts.contains_key("tails lost"));
}

#[test]
fn an_old_batch_that_is_damaged_in_both_replicas_is_skipped() {
    for harm in [Harm::Mangle(Part::Head, Which::First), Harm::Wipe(Which::First)] {
        let tally = assert_passes(8, |seed| {
            let mut plan = steward_dies(seed, harm, true);
            (plan.setup.segment_bytes, plan.setup.region_bytes) = (1 << 20, 64 << 20);
            (plan.load.hot_keys, plan.setup.tuning.no_copies) = (12, true);
            plan
        });
        assert!(
            tally.counts.contains_key("logs damaged") && !tally.counts.contains_key("tails lost")
        );
    }
}

#[test]
fn a_decided_tail_is_read_from_its_good_replica_or_is_lost() {
    for (both, path) in [(false, "damaged_records"), (true, "tails lost")] {
        assert_reaches(&[path, "tails with records"], 9, |seed| {
            let mut plan = steward_dies(seed, mangle(seed), both);
            let (_, who, damage) = plan.scenes[0].acts.remove(1);
            plan.scenes.push(on(300, Cue::ProposeDecide, &[(0, who, damage)]));
            plan
        });
    }
}

/// The first server is away while the keys change. Once it has caught up, its tables are the only
/// ones, and no node has them in memory.
fn table_catches_up(seed: u64, before_its_return: Fault) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.load.keys, plan.load.delete_percent) = (3, 200, 20);
    // No table is replaced at this pace.
    (plan.setup.first_buckets, plan.setup.tuning.bulk_bytes_per_second) = (2000, Some(400 << 10));
    let absence =
        [(0, server(0), Fault::Pause(900 * MILLI)), (850 * MILLI, server(1), before_its_return)];
    let pause = Fault::Pause(3 * SECOND);
    let others = [(server(1), pause), (server(2), pause), (Who::Subject, crash(100))];
    let others = others.map(|(who, fault)| (20 * MILLI, who, fault));
    plan.scenes = vec![at(100, Who::AnyNode, &absence), on(100, Cue::ProposeCaughtUp, &others)];
    plan
}

#[test]
fn a_stale_table_catches_up_past_damage_in_one_replica() {
    assert_reaches(&["damaged_records", "catch_ups"], 9, |seed| {
        table_catches_up(seed, Fault::DamageLogs { harm: flip(seed), both: false })
    });
}

/// The second server shows nothing of the missed changes, and the third goes away `ahead` of the first one's return.
fn log_of_stale_table_is_blank(seed: u64, ahead: u64) -> Plan {
    let mut plan = table_catches_up(seed, Fault::DamageLogs { harm: Harm::Blank, both: false });
    plan.scenes[0].acts.push(((900 - ahead) * MILLI, server(2), Fault::Pause(SECOND)));
    // No node is killed.
    plan.scenes[1].acts.pop();
    plan
}

#[test]
fn a_stale_table_does_not_catch_up_on_a_blank_replica_while_the_other_is_away() {
    assert_reaches(&["logs damaged", "catch_ups"], 9, |seed| log_of_stale_table_is_blank(seed, 5));
}

/// With one server left, a steward joins anew, so its kept segments are those of no member.
#[test]
fn a_stale_table_does_not_catch_up_on_the_blank_replica_of_a_node_that_has_left() {
    assert_passes(100, |seed| log_of_stale_table_is_blank(seed, 100));
}

#[test]
fn a_stale_table_whose_log_is_damaged_in_both_replicas_never_turns_current() {
    let harm = Harm::Mangle(Part::Trailer, Which::First);
    let tally =
        assert_passes(6, |seed| table_catches_up(seed, Fault::DamageLogs { harm, both: true }));
    assert!(tally.counts.contains_key("logs damaged") && !tally.counts.contains_key("catch_ups"));
}

/// The simulator fails a run in which a server refuses a frame.
#[test]
fn old_bytes_in_large_segments_cause_no_read_that_a_server_refuses() {
    assert_reaches(&["catch_ups", "recoveries"], 4, |seed| {
        let mut plan = table_catches_up(seed, Fault::Litter);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (16 << 20, 1 << 30);
        plan.prologue = vec![(0, Host::Node(0), Fault::Litter)];
        plan
    });
}

#[test]
fn the_first_seeds_pass_with_damaged_logs() {
    let seeds = 12 * Theme::TURNS.len() as u64;
    assert_passes(seeds, |seed| Plan::random(seed).with_freezes().with_damaged_logs());
    let tally = assert_passes(seeds, |seed| Plan::random(seed).with_damaged_logs());
    for path in ["damaged_records", "catch_ups", "tails with records"] {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}
