//! Keys that readers call expired before their deletes are logged.

use hotshard_sim::*;

use crate::clocks::{HOUR, step};
use crate::script::{assert_passes, assert_reaches, at, crash, on, plan};

const DUE: u64 = 2000;
const AT_ONCE: &str = "lookups_expired_at_once";

/// Thousands of caps expire in one instant, while clients read them.
fn together(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.setup.first_buckets) = (4, 2048);
    (plan.setup.segment_bytes, plan.setup.region_bytes) = (128 << 10, 32 << 20);
    plan.setup.tuning.no_reader = false;
    plan.load = Load {
        span: (DUE + 1500) * MILLI,
        keys: 20_000,
        hot_keys: 20_000,
        caps: true,
        most_value_bytes: 20,
        expiring_percent: 100,
        expire_at: Some(DUE * MILLI),
        rate: 2000,
        write_percent: 5,
        ..plan.load
    };
    plan
}

#[test]
fn lookups_of_keys_that_expire_together_do_not_wait_for_their_deletes() {
    let counts = assert_passes(3, together).counts;
    assert!(counts[AT_ONCE] > 4 * counts["lookups_expired"], "{counts:#?}");
}

/// The steward, the leader or a server dies as the time is raised, or a node's clock steps back.
#[test]
fn no_fault_brings_back_a_key_that_expired_with_many_others() {
    let tally = assert_passes(12, |seed| {
        let who = [Who::Subject, Who::Leader, Who::AnyServer, Who::AnyNode][seed as usize % 4];
        let fault = if seed % 4 == 3 { Fault::StepWall { millis: -HOUR } } else { crash(2000) };
        let scenes = vec![on(0, Cue::ProposePassed, &[(seed / 4 * 3 % 10 * MILLI, who, fault)])];
        Plan { scenes, ..together(seed) }
    });
    assert!(tally.counts[AT_ONCE] > 0 && tally.counts["recoveries"] > 0, "{:#?}", tally.counts);
}

/// The keys have a minute left when all clocks are an hour ahead for a moment. Only those go that are deleted in it.
#[test]
fn a_brief_step_of_all_clocks_does_not_end_every_key() {
    let counts = assert_passes(2, |seed| {
        let mut plan = together(seed);
        plan.load.expire_at = Some(60 * SECOND);
        let steps = [(DUE, HOUR), (DUE + 20, -HOUR)];
        plan.scenes = steps.map(|(time, by)| at(time, Who::Owner, &step(Hosts::ALL, by))).into();
        plan
    })
    .counts;
    assert!((1..20_000).contains(&counts["expirations"]), "{counts:#?}");
}

/// Stewards have no room for timers, so their deletes always lag. Clients keep changing the times of keys and fields.
fn lagging(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.shards, plan.setup.node_memory) = (3, 4 << 10);
    (plan.setup.first_buckets, plan.setup.tuning.no_reader) = (64, false);
    plan.load = Load {
        keys: 200,
        hot_keys: 30,
        most_value_bytes: 20,
        campaigns: seed % 2 == 1,
        expiring_percent: 100,
        rate: 4000,
        write_percent: 25,
        hurried_percent: 0,
        ..plan.load
    };
    plan
}

/// Again and again, the answers to a steward's append come late, and then its swaps reach one server late. So it
/// confirms the version that raises the time, while a change from before is not published.
pub fn lagging_with_late_changes(seed: u64) -> Plan {
    let held = |nth: u64| {
        let others = Hosts::only(Host::Server((seed + nth) as usize % 3));
        let answers = Fault::Hold { others: Hosts::SERVERS, way: Way::In, span: 20 * MILLI };
        let swaps = Fault::Hold { others, way: Way::Out, span: 40 * MILLI };
        [(0, Who::Subject, answers), (20 * MILLI - 10 * MICRO, Who::Subject, swaps)]
    };
    let scenes = (0..24).map(|nth| on(100 + 70 * nth, Cue::Write, &held(nth))).collect();
    Plan { scenes, ..lagging(seed) }
}

/// The nodes' clocks are stepped a little, each by its own amount.
pub fn lagging_with_skewed_clocks(seed: u64) -> Plan {
    let skew = |nth: usize| {
        at(
            300 * nth as u64,
            Who::Owner,
            &step(Hosts::only(Host::Node(nth % 3)), [30, -20][nth % 2]),
        )
    };
    Plan { scenes: (1..6).map(skew).collect(), ..lagging(seed) }
}

#[test]
fn a_change_that_races_with_expiry_wins_or_loses_for_all_readers() {
    assert_reaches(&[AT_ONCE], 12, lagging_with_late_changes);
}

#[test]
fn readers_agree_on_what_has_expired_although_their_clocks_do_not() {
    assert_reaches(&[AT_ONCE], 12, lagging_with_skewed_clocks);
}
