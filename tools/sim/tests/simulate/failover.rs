//! Scripts in which a steward fails while it has other nodes' writes, all of which must get their answers.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, plan};

/// Reading its open segment from the start would take 3 s.
#[test]
fn a_recovery_reads_only_the_end_of_a_long_segment() {
    const SEGMENT: u64 = 16 << 20;
    let tally = assert_passes(3, |seed| {
        let mut plan = plan(seed);
        (plan.setup.segment_bytes, plan.setup.region_bytes) = (SEGMENT as u32, 16 * SEGMENT);
        plan.setup.bandwidth = Some(4_000_000);
        plan.load = Load {
            hot_keys: 40,
            filled_percent: 0,
            most_value_bytes: 10_000,
            overfull: true,
            rate: 100,
            write_percent: 100,
            hurried_percent: 0,
            span: 14 * SECOND,
            ..plan.load
        };
        plan.scenes = vec![at(12_000, Who::Owner, &[(0, Who::Subject, crash(100))])];
        plan
    });
    assert_eq!(tally.counts.get("UNKNOWN"), None);
}
