//! Hashes that are logged as patches, under the faults that whole records are tried with.

use hotshard_sim::*;

use crate::cleaning::{overwrites, overwrites_with_little_memory, restless_shards};
use crate::script::{assert_passes, assert_reaches, crash, on, plan};

#[test]
fn random_plans_pass() {
    let tally = assert_passes(8 * Theme::TURNS.len() as u64, |seed| {
        let plan = Plan::random(seed).with_large_hashes();
        match seed / Theme::TURNS.len() as u64 % 4 {
            0 => plan,
            1 => plan.with_campaigns(),
            2 => plan.with_campaigns().with_ledger(),
            _ => plan.with_damaged_logs().with_damaged_tables(),
        }
    });
    assert!(tally.counts["patches"] > 5000, "{:#?}", tally.counts);
}

/// One write in twenty replaces or deletes the hash, and then it is stored and fetched whole.
#[test]
fn a_change_costs_its_steward_and_its_readers_far_less_than_the_hash() {
    let busy = |seed| {
        let mut plan = plan(seed);
        (plan.setup.segment_bytes, plan.setup.tuning.no_reader) = (64 << 10, false);
        (plan.load.keys, plan.load.rate, plan.load.write_percent) = (3, 3000, 20);
        plan.with_large_hashes()
    };
    let (counts, hash) = (assert_passes(3, busy).counts, busy(0).load.large_hash_bytes as u64);
    let whole = counts["records"] * hash;
    assert!(counts["stored_bytes"] < whole / 5, "{counts:#?}");
    assert!(counts["received_bytes"] < whole, "{counts:#?}");
}

/// Each hash rests for long enough that the cleaner comes to its patch and to its base.
pub fn among_overwrites(seed: u64) -> Plan {
    let scripts = [overwrites, overwrites_with_little_memory, restless_shards];
    scripts[seed as usize % scripts.len()](seed).with_large_hashes()
}

#[test]
fn cleaning_keeps_both_parts_while_stewards_and_servers_die() {
    assert_reaches(&["patches", "relocations", "recoveries", "servers lost"], 9, |seed| {
        let mut plan = among_overwrites(seed);
        plan.setup.servers = 4;
        let acts = [(0, Who::Subject, crash(500)), (300 * MILLI, Who::AnyServer, crash(500))];
        plan.scenes.push(on(3000, Cue::Relocate, &acts));
        plan
    });
}
