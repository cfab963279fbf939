//! Scripts about the pool's space.

use hotshard_sim::*;

use crate::script::{SEGMENT, assert_passes, assert_reaches, at, crash, cut, plan};

/// The table's rebuild is so slow that it stays stale while clients write the pool over.
/// Only about every other run seals a kept segment, so it takes many for some to be sure to.
#[test]
fn records_are_cleaned_while_a_table_is_stale() {
    let tally = assert_passes(24, |seed| {
        let mut plan = plan(seed);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (256, 100 * SEGMENT);
        plan.setup.tuning.bulk_bytes_per_second = Some(40_000);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 1000, 5 * SECOND);
        let away = [(0, Who::Subject, Fault::Pause(4 * SECOND))];
        plan.scenes = vec![at(500, Who::AnyServer, &away)];
        plan
    });
    let [kept, freed] = ["segments kept", "segments freed"].map(|name| tally.counts[name]);
    assert!(kept * 10 < freed, "{kept} segments were kept, and {freed} freed");
}

/// Tables of 12 segments lie among the many open segments of a pool that has been written over.
#[test]
fn open_segments_make_way_for_the_replica_that_a_large_table_lacks() {
    assert_reaches(&["segments closed for a table", "drafts of one replica"], 4, |seed| {
        let mut plan = plan(seed);
        (plan.setup.nodes, plan.setup.servers, plan.setup.shards) = (5, 4, 10);
        (plan.setup.first_buckets, plan.setup.region_bytes) = (768, 128 * SEGMENT);
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 1000, 4 * SECOND);
        plan.scenes = vec![at(3500, Who::AnyServer, &[(0, Who::Subject, crash(5000))])];
        plan
    });
}

/// A node without shards is left out and not evicted, so it never confirms its last replies. Meanwhile
/// the others write the pool over several times.
#[test]
fn a_node_that_is_left_out_keeps_no_segments_from_the_cleaner() {
    let tally = assert_passes(8, |seed| {
        let mut plan = plan(seed);
        (plan.setup.guest, plan.setup.region_bytes) = (true, 60 * SEGMENT);
        plan.load.write_percent = 90;
        (plan.load.most_value_bytes, plan.load.rate, plan.load.span) =
            (SEGMENT / 4, 4000, 4 * SECOND);
        let acts = [(0, Who::Subject, cut(Hosts::NODES, Way::In, 3000))];
        plan.scenes = vec![at(500, Who::Host(Host::Node(2)), &acts)];
        plan
    });
    assert!(tally.counts["segments freed"] > 8 * 150, "{:?}", tally.counts);
    assert_eq!(tally.counts.get("logs held back"), None);
}
