//! Scripts about bulk work, expiry and tables that shrink.

use hotshard_sim::*;

use crate::script::{assert_reaches, at, crash, plan};

/// No write may end as unknown, or apply twice, for having waited in a queue that is lost.
#[test]
fn bulk_writes_that_yield_survive_their_steward() {
    assert_reaches(&["writes_yielded", "recoveries"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.cost, plan.load.rate) = (200 * MICRO, 4000);
        plan.scenes = vec![at(700, Who::Owner, &[(0, Who::Subject, crash(300))])];
        plan
    });
}
