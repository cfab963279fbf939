//! Scripts in which the links to the pool are the narrowest part.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, plan, server};

const LARGE_SEGMENT: u64 = 256 << 10;

fn slow_links(seed: u64, nodes: usize, bandwidth: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.shards) = (nodes, 2 * nodes as u32);
    (plan.setup.segment_bytes, plan.setup.region_bytes) =
        (LARGE_SEGMENT as u32, 400 * LARGE_SEGMENT);
    (plan.setup.bandwidth, plan.setup.first_buckets) = (Some(bandwidth), 64);
    // Filling would be an overload by itself.
    (plan.load.hurried_percent, plan.load.filled_percent) = (0, 0);
    plan
}

fn assert_none(tally: &Tally, names: &[&str]) {
    for name in names {
        assert_eq!(tally.counts.get(name), None, "{name}: {:#?}", tally.counts);
    }
}

/// Clients overwrite values of 10 KB at about a fifth of what the links carry, until the pool has wrapped.
/// A refusal fails the run, unless it comes just after a crash or the pool has no room.
fn steady_updates(seed: u64) -> Plan {
    let mut plan = slow_links(seed, 4, 4_000_000);
    (plan.setup.servers, plan.setup.region_bytes) = (4, 64 * LARGE_SEGMENT);
    plan.load = Load {
        keys: 1000,
        hot_keys: 1000,
        most_value_bytes: 10_000,
        overfull: true,
        rate: 200,
        write_percent: 100,
        span: 25 * SECOND,
        ..plan.load
    };
    plan
}

/// An open bug: see journal/bug-upkeep-fills-slow-links.md.
#[test]
#[should_panic(expected = "ended in TryAgain")]
fn cleaning_still_refuses_an_update_on_links_with_room() {
    let tally = assert_passes(2, steady_updates);
    assert!(tally.counts["relocations"] > 200, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "UNKNOWN"]);
}

#[test]
fn repair_refuses_no_update_on_links_with_room() {
    let tally = assert_passes(2, |seed| {
        let mut plan = steady_updates(seed);
        (plan.setup.region_bytes, plan.load.span) = (400 * LARGE_SEGMENT, 14 * SECOND);
        plan.scenes = vec![at(6000, server(0), &[(0, Who::Subject, crash(100))])];
        plan
    });
    assert!(tally.counts["relocations"] > 400, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "UNKNOWN"]);
}
