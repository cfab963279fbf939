//! Sets and rate limits, under the faults that other keys are tried with.

use hotshard_sim::*;

use crate::script::assert_passes;

#[test]
fn random_plans_pass() {
    let tally = assert_passes(4 * Theme::TURNS.len() as u64, |seed| {
        let plan = Plan::random(seed).with_audiences();
        if seed < 2 * Theme::TURNS.len() as u64 { plan } else { plan.with_ledger() }
    });
    assert!(tally.counts["patches"] > 100, "{:#?}", tally.counts);
}
