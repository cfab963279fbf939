//! A node's lookups on a thread of their own.

use hotshard_sim::*;

use crate::script::{assert_passes, at, plan};

const TURNS: u64 = Theme::TURNS.len() as u64;

#[test]
fn the_first_seeds_pass_with_detached_readers() {
    let tally = assert_passes(10 * TURNS, |seed| Plan::random(seed).with_detached_readers());
    for path in ["reader detached", "threads paused alone", "invalidations", "drafts", "rejoins"] {
        assert!(tally.counts.contains_key(path), "no seed reached {path:?}");
    }
}

#[test]
fn they_pass_with_freezes_and_expiring_fields_too() {
    assert_passes(6 * TURNS, |seed| {
        Plan::random(1000 + seed).with_campaigns().with_freezes().with_detached_readers()
    });
}

/// A steward that makes about 200 changes a second, and far more for a while if there is a `flood`.
fn writing(seed: u64, flood: bool) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.tuning.least_changes, plan.load.span) = (Some(1000), 6 * SECOND);
    let loader = Fault::Load(Loader { under_way: 16, value_bytes: 20, span: 500 * MILLI });
    plan.scenes = Vec::from_iter(flood.then(|| at(200, Who::Owner, &[(0, Who::Subject, loader)])));
    plan
}

#[test]
fn only_a_steward_with_much_to_do_detaches_its_reader_and_only_for_that_time() {
    let light = assert_passes(3, |seed| writing(seed, false));
    assert!(!light.counts.contains_key("reader detached"));
    let heavy = assert_passes(3, |seed| writing(seed, true));
    assert_eq!(["detachments", "attachments"].map(|it| heavy.counts.get(it)), [Some(&3); 2]);
}
