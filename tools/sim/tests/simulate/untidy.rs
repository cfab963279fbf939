//! Scripts about bulk work, expiry and tables that shrink.

use hotshard_control::Policy;
use hotshard_sim::*;

use crate::script::{assert_passes, assert_reaches, at, crash, plan};

/// No write may end as unknown, or apply twice, for having waited in a queue that is lost.
#[test]
fn bulk_writes_that_yield_survive_their_steward() {
    assert_reaches(&["writes_yielded", "recoveries"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.cost, plan.load.rate) = (200 * MICRO, 4000);
        plan.scenes = vec![at(700, Who::Owner, &[(0, Who::Subject, crash(300))])];
        let bulk = |n| at(0, Who::Host(Host::Node(n)), &[(0, Who::Subject, Fault::Bulk)]);
        plan.scenes.extend([0, 1].map(bulk));
        plan
    });
}

/// The few reads that find an expired key come while its deletion is under way. With little memory most
/// keys have no timer, and the walk must find them.
#[test]
fn keys_are_deleted_before_readers_find_them_expired() {
    for (node_memory, keys_for_one_found) in [(4 << 20, 50), (64 << 10, 10)] {
        let tally = assert_passes(2, |seed| {
            let mut plan = plan(seed);
            plan.setup.node_memory = node_memory;
            plan.load = Load { keys: 1500, expiring_percent: 100, rate: 3000, ..plan.load };
            (plan.load.hot_keys, plan.load.span) = (1500, 5 * SECOND);
            plan
        });
        let found = tally.counts.get("lookups_expired").copied().unwrap_or(0);
        let expired = tally.counts["expirations"];
        assert!(found * keys_for_one_found < expired, "{found} of {expired} were found expired");
    }
}

/// Scans go on all the while, and must show every key that is there throughout.
#[test]
fn tables_shrink_after_most_keys_are_deleted() {
    for policy in [Policy::Static, Policy::Pooled] {
        assert_reaches(&["tables shrunk"], 2, |seed| {
            let mut plan = plan(seed);
            plan.setup.policy = policy;
            plan.load = Load { keys: 2000, delete_percent: 90, write_percent: 90, ..plan.load };
            (plan.load.rate, plan.load.span) = (1000, 18 * SECOND);
            (plan.load.hot_keys, plan.load.scan_every) = (2000, Some(100));
            plan
        });
    }
}
