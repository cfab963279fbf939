//! Wall clocks that are wrong, and grants that are late.

use hotshard_sim::*;

use crate::ids::busy_counters;
use crate::script::{assert_reaches, at, crash, cut, plan, server};

pub const HOUR: i64 = 3_600_000;

fn coordinator(number: usize) -> Who {
    Who::Host(Host::Coordinator(number))
}

pub fn step(hosts: Hosts, millis: i64) -> Vec<(Nanos, Who, Fault)> {
    hosts.iter().map(|host| (0, Who::Host(host), Fault::StepWall { millis })).collect()
}

pub fn expiring_keys(seed: u64, acts: &[(Nanos, Who, Fault)]) -> Plan {
    let mut plan = plan(seed);
    plan.load = Load { span: 3 * SECOND, expiring_percent: 100, write_percent: 20, ..plan.load };
    plan.scenes = vec![at(100, Who::Owner, acts)];
    plan
}

#[test]
fn one_wrong_coordinator_moves_no_expiry_while_another_is_down() {
    assert_reaches(&["expirations"], 6, |seed| {
        let wrong = Fault::StepWall { millis: [-HOUR, HOUR][seed as usize % 2] };
        expiring_keys(seed, &[(0, coordinator(1), wrong), (MILLI, coordinator(2), crash(1500))])
    });
}

#[test]
fn no_key_expires_early_whatever_all_coordinators_clocks_do() {
    assert_reaches(&["expirations"], 6, |seed| {
        let millis = [-HOUR, HOUR][seed as usize % 2];
        let back = step(Hosts::COORDINATORS, -millis).into_iter();
        let back = back.map(|(_, who, fault)| (SECOND, who, fault));
        expiring_keys(seed, &[step(Hosts::COORDINATORS, millis), back.collect()].concat())
    });
}

#[test]
fn late_grants_move_no_expiry() {
    let hold = Fault::Hold { others: Hosts::COORDINATORS, way: Way::In, span: 250 * MILLI };
    let acts = Vec::from_iter((0..10).map(|nth| (nth * 260 * MILLI, Who::Subject, hold)));
    assert_reaches(&["expirations"], 6, |seed| expiring_keys(seed, &acts));
}

#[test]
fn a_steward_whose_clock_alone_is_wrong_keeps_no_key_for_long() {
    assert_reaches(&["expirations"], 6, |seed| {
        let wrong = Fault::StepWall { millis: [-HOUR, HOUR][seed as usize % 2] };
        let mut plan = expiring_keys(seed, &[(0, Who::Subject, wrong)]);
        (plan.load.span, plan.load.write_percent) = (8 * SECOND, 3);
        plan
    });
}

#[test]
fn a_slow_steward_sets_no_early_expiry_for_its_heir() {
    let slow = Fault::StepWall { millis: -HOUR };
    let acts = [(0, Who::Subject, slow), (SECOND, Who::Subject, crash(5000))];
    assert_reaches(&["expirations", "recoveries"], 6, |seed| expiring_keys(seed, &acts));
}

/// The clocks step, the steward dies, and in every other run all coordinators restart too.
#[test]
fn no_step_of_wall_clocks_makes_an_id_be_forgotten() {
    assert_reaches(&["ids_repeated", "id_chunks_written", "recoveries"], 12, |seed| {
        let mut plan = busy_counters(seed);
        let hosts = [Hosts::COORDINATORS, Hosts::ALL][seed as usize / 2 % 2];
        let millis = [HOUR, -HOUR][seed as usize / 4 % 2];
        plan.scenes.push(at(200, Who::Owner, &step(hosts, -millis)));
        plan.scenes.push(at(700, Who::Owner, &step(hosts, 2 * millis)));
        if seed % 2 == 1 {
            plan.scenes.push(at(
                800,
                Who::Owner,
                &[0, 1, 2].map(|c| (0, coordinator(c), crash(50))),
            ));
        }
        plan
    });
}

#[test]
fn ids_are_forgotten_although_all_wall_clocks_go_back() {
    assert_reaches(&["id_records_expired"], 2, |seed| {
        let mut plan = busy_counters(seed);
        (plan.setup.id_memory, plan.load.span) = (SECOND, 8 * SECOND);
        plan.scenes = vec![at(1000, Who::Owner, &step(Hosts::ALL, -HOUR))];
        plan
    });
}

/// Keys expire while one of two servers is away, and then all clocks turn out to have been an hour ahead.
pub fn ahead_with_no_room(seed: u64) -> Plan {
    let mut plan = expiring_keys(seed, &[]);
    (plan.setup.servers, plan.setup.shards, plan.load.span) = (2, 3, 14 * SECOND);
    plan.load.rate = 100;
    plan.scenes = vec![
        at(300, server(0), &[(0, Who::Subject, cut(Hosts::ALL, Way::Both, 7500))]),
        at(4000, Who::Owner, &step(Hosts::ALL, -HOUR)),
    ];
    plan
}

/// While the map has that time, writes with an expiry are refused, and in the end nothing excuses that.
#[test]
fn a_wrong_time_that_has_passed_for_all_ends_with_its_correction() {
    assert_reaches(&["expiries with no delete"], 6, ahead_with_no_room);
}

/// Boot clocks drift, and what they gain behind late replies must not pass for a freeze of a right wall clock.
#[test]
fn late_replies_let_no_key_expire_early_while_the_coordinators_are_ahead() {
    let others = Hosts::COORDINATORS.and(Hosts::SERVERS);
    let hold = (0, Who::Subject, Fault::Hold { others, way: Way::In, span: 2 * SECOND });
    let acts = [step(Hosts::COORDINATORS, HOUR), vec![hold]].concat();
    assert_reaches(&["expirations"], 24, |seed| {
        let mut plan = expiring_keys(seed, &acts);
        (plan.setup.drift, plan.setup.shards, plan.load.span) = (true, 6, 5 * SECOND);
        plan
    });
}
