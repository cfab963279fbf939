//! A node's lookups on a thread of their own.

use hotshard_sim::*;

use crate::script::{assert_passes, at, crash, plan};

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

/// Every node is detached when the fault comes.
fn detached(seed: u64, subject: Who, fault: Fault) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.tuning.least_changes, plan.setup.tuning.no_reader) = (Some(0), false);
    plan.scenes = vec![at(700, subject, &[(0, Who::Subject, fault)])];
    plan
}

#[test]
fn a_node_that_leaves_keeps_its_thread_for_the_hand_over_and_misses_no_server() {
    let tally = assert_passes(6, |seed| detached(seed, Who::Owner, Fault::Leave));
    assert!(!tally.counts.contains_key("stays for a last index"));
    assert!(tally.counts.contains_key("hands over while detached"));
}

#[test]
fn a_new_memory_server_sends_no_lookup_back_to_the_members_thread() {
    let tally = assert_passes(6, |seed| {
        let mut plan = detached(seed, Who::AnyServer, crash(300));
        // So it takes some ticks to reach the new server.
        (plan.setup.servers, plan.setup.latency) = (4, 5 * MILLI);
        plan
    });
    assert!(tally.counts.contains_key("detachments") && !tally.counts.contains_key("attachments"));
}
