//! Scripts in which the links to the pool are the narrowest part.

use hotshard_control::Policy;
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

#[test]
fn cleaning_refuses_no_update_on_links_with_room() {
    let tally = assert_passes(2, steady_updates);
    assert!(tally.counts["relocations"] > 200, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "UNKNOWN"]);
}

/// A pass that begins with a burst keeps a write from the log for too long in about one seed in eighty.
#[test]
fn cleaning_refuses_no_update_in_many_runs() {
    let tally = assert_passes(24, |seed| steady_updates(80 + seed));
    assert!(tally.counts["relocations"] > 2400, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "UNKNOWN"]);
}

/// Each second, clients overwrite a fiftieth of a small pool that is 60% live and 16 ms away. A pass that
/// used all its time for relocations would stop puts as it ends, in over 600 maps.
#[test]
fn cleaning_keeps_up_in_a_small_and_distant_pool() {
    let tally = assert_passes(1, |seed| {
        let mut plan = steady_updates(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (3, 3, 6);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (1 << 20, 136 << 20);
        (plan.setup.bandwidth, plan.setup.latency) = (Some(50_000_000), 8 * MILLI);
        (plan.load.keys, plan.load.hot_keys, plan.load.filled_percent) = (6000, 6000, 100);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) = (20_000, 240, 40 * SECOND);
        plan
    });
    let stopped = tally.counts.get("maps with no room").copied().unwrap_or(0);
    assert!(tally.counts["relocations"] > 10_000 && stopped < 200, "{:#?}", tally.counts);
}

fn steady_updates_at(bandwidth: u64) -> impl Fn(u64) -> Plan {
    move |seed| {
        let mut plan = steady_updates(seed);
        plan.setup.bandwidth = Some(bandwidth);
        plan
    }
}

/// Here it does so in about every other seed.
#[test]
fn cleaning_refuses_no_update_on_still_slower_links() {
    assert_passes(6, steady_updates_at(3_000_000));
}

/// Needless second appends would make a third more to clean.
#[test]
fn cleaning_refuses_no_update_on_the_slowest_links() {
    let tally = assert_passes(8, steady_updates_at(2_500_000));
    assert!((800..17_000).contains(&tally.counts["relocations"]), "{:#?}", tally.counts);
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
    assert!(tally.counts["repaired_bytes"] > 400 * 10_000, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "UNKNOWN"]);
}

/// The clients of every node ask for several times what the links carry.
fn overload(seed: u64, nodes: usize, (keys, value_bytes): (usize, u64), gap: Nanos) -> Plan {
    let mut plan = slow_links(seed, nodes, 20_000_000);
    (plan.setup.segment_bytes, plan.setup.region_bytes) = (2 << 20, 160 << 20);
    plan.load =
        Load { keys, hot_keys: keys, most_value_bytes: value_bytes, overfull: true, ..plan.load };
    (plan.load.rate, plan.load.span) = (5, 5 * SECOND);
    let rush = Fault::Rush { span: 4 * SECOND, gap, batch: 2, write_percent: 50 };
    let rush_on = |node| at(500, Who::Host(Host::Node(node)), &[(0, Who::Subject, rush)]);
    plan.scenes = (0..nodes).map(rush_on).collect();
    plan
}

#[test]
fn an_overload_of_large_values_is_refused_and_gets_no_server_marked_down() {
    let tally = assert_passes(2, |seed| overload(seed, 14, (25, 500_000), 20 * MILLI));
    assert!(tally.counts["TRYAGAIN"] > 100, "{:#?}", tally.counts);
    assert_none(&tally, &["UNKNOWN", "live servers marked down"]);
}

#[test]
fn an_overload_of_pooled_shards_ends_no_write_as_unknown() {
    let tally = assert_passes(2, |seed| {
        let mut plan = overload(seed, 6, (400, 20_000), MILLI);
        (plan.setup.policy, plan.setup.bandwidth) = (Policy::Pooled, Some(10_000_000));
        plan
    });
    assert!(tally.counts["TRYAGAIN"] > 100, "{:#?}", tally.counts);
    assert_none(&tally, &["UNKNOWN", "live servers marked down"]);
}

/// Clients store values of 100 KB well within what the links carry, and all expire in the same instant.
/// Reading them takes the links several seconds. Any that stayed would make the run's closing read an overload.
fn large_values_expire(seed: u64, at: Nanos) -> Plan {
    let mut plan = slow_links(seed, 2, 4_000_000);
    (plan.setup.segment_bytes, plan.setup.region_bytes) = (2 << 20, 160 << 20);
    plan.setup.node_memory = 1 << 20;
    plan.load = Load {
        keys: 3000,
        hot_keys: 3000,
        most_value_bytes: 100_000,
        overfull: true,
        rate: 10,
        write_percent: 70,
        expiring_percent: 100,
        expire_at: Some(at),
        span: 70 * SECOND,
        ..plan.load
    };
    plan.setup.first_buckets = 128;
    plan
}

#[test]
fn large_values_that_expire_together_hold_up_no_request() {
    let tally = assert_passes(3, |seed| large_values_expire(seed, 55 * SECOND));
    // Clients store about 250 in a run. The closing read meets any that expiry has left.
    let met = tally.counts.get("lookups_expired").copied().unwrap_or_default();
    assert!(tally.counts["expirations"] > 600 && met < 20, "{:#?}", tally.counts);
    assert_none(&tally, &["UNKNOWN", "live servers marked down"]);
}

/// Keys of one shard expire so often, and the pool is so far, that some are always being deleted.
#[test]
fn keys_that_keep_expiring_hold_up_no_cleaning() {
    let tally = assert_passes(2, |seed| {
        let mut plan = plan(seed);
        (plan.setup.latency, plan.setup.first_buckets) = (3 * MILLI, 512);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (64 << 10, 6 << 20);
        plan.load = Load {
            keys: 3000,
            hot_keys: 3000,
            most_value_bytes: 500,
            overfull: true,
            filled_percent: 0,
            rate: 3000,
            write_percent: 100,
            hurried_percent: 0,
            expiring_percent: 80,
            span: 15 * SECOND,
            ..plan.load
        };
        plan
    });
    assert!(tally.counts["expirations"] > 10_000, "{:#?}", tally.counts);
    assert!(tally.counts["relocations"] > 200, "{:#?}", tally.counts);
    assert_none(&tally, &["maps with no room", "TRYAGAIN in spite of time"]);
}

/// The recovery shares the servers' links with all other stewards' writes.
#[test]
fn a_double_failure_in_an_overload_gives_no_unknown() {
    assert_passes(4, |seed| {
        let mut plan = overload(seed, 4, (4000, 20_000), 500 * MICRO);
        (plan.setup.servers, plan.setup.first_buckets) = (4, 512);
        for (.., rush) in plan.scenes.iter_mut().flat_map(|scene| &mut scene.acts) {
            let Fault::Rush { write_percent, .. } = rush else { continue };
            *write_percent = [100, 50][seed as usize % 2];
        }
        let victims = [Who::Host(Host::Node(2)), server(2), Who::Leader];
        plan.scenes.push(at(2500, Who::AnyNode, &victims.map(|who| (0, who, crash(3000)))));
        plan
    });
}

/// A write that is over a second old when its steward dies ends as unknown, unless the recovery is a quick one.
#[test]
fn an_overloaded_steward_keeps_no_write_for_most_of_its_time() {
    let tally = assert_passes(2, |seed| {
        let mut plan = overload(seed, 4, (4000, 20_000), 500 * MICRO);
        (plan.setup.servers, plan.setup.first_buckets) = (4, 512);
        plan
    });
    let updates = tally.figures.of(Request::Update);
    assert!(updates.completed > 5000 && updates.quantile(0.99) < SECOND, "{}", tally.figures);
}
