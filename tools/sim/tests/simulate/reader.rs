//! Lookups through the reader, which is off in all other scripts.

use hotshard_sim::*;

use crate::floors::{evicted_reader_of_a_stale_table, reads_of_a_replaced_table};
use crate::script::assert_passes;

#[test]
fn random_plans_pass_with_freezes_and_damaged_tables_too() {
    let tally = assert_passes(9 * Theme::TURNS.len() as u64, |seed| {
        let plan = Plan::random(seed).with_reader();
        match seed / Theme::TURNS.len() as u64 % 3 {
            0 => plan,
            1 => plan.with_freezes(),
            _ => plan.with_damaged_tables(),
        }
    });
    assert!(tally.counts["lookups_direct"] > tally.counts["lookups_referred"]);
}

#[test]
fn an_old_map_gives_no_old_value() {
    assert_passes(24, |seed| evicted_reader_of_a_stale_table(seed).with_reader());
    assert_passes(24, |seed| reads_of_a_replaced_table(seed).with_reader());
}
