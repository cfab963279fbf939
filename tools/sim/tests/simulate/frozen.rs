//! Nodes that are stopped together with their clocks, and so wake up believing in their leases.

use hotshard_control::Policy;
use hotshard_node::{Route, Tuning};
use hotshard_sim::*;

use crate::script::{
    assert_all_pass, assert_passes, assert_reaches, at, crash, cut, on, plan, server,
};

const LONG: u64 = 1500;
/// As long as a hurried write lasts.
const HURRIED: u64 = 1500;

/// The victims wake up cut off from `unreachable`, so they do not learn at once what has happened.
fn frozen(seed: u64, policy: Policy, victims: &[Who], unreachable: Hosts, millis: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.policy, plan.setup.nodes) = (policy, 4);
    plan.load = Load { keys: 6, rate: 1500, write_percent: 3, span: 3 * SECOND, ..plan.load };
    plan.load.scan_every = Some(50);
    let acts = [
        (0, Who::Subject, Fault::Freeze(millis * MILLI)),
        (0, Who::Subject, cut(unreachable, Way::Both, millis + 200)),
    ];
    plan.scenes = victims.iter().map(|&victim| at(500, victim, &acts)).collect();
    plan
}

fn outside() -> Hosts {
    Hosts::COORDINATORS.and(Hosts::SERVERS)
}

/// It and one sharer stop together, and so have each other to ask.
pub fn frozen_owner(seed: u64) -> Plan {
    let guest = Host::Node(3);
    let mut plan = frozen(seed, Policy::Static, &[Who::Owner, Who::Host(guest)], outside(), LONG);
    plan.setup.guest = seed.is_multiple_of(2);
    plan
}

/// It wakes up alone with a server whose table has gone stale, and which has not been fenced. That
/// stops with it, so its clock tells it nothing.
pub fn frozen_direct_reader(seed: u64) -> Plan {
    let (guest, s) = (Host::Node(3), seed as usize % 3);
    let outside = Hosts::ALL.without(Hosts::only(guest)).without(Hosts::only(Host::Server(s)));
    let mut plan = frozen(seed, Policy::Pooled, &[Who::Host(guest)], outside, LONG);
    plan.setup.guest = true;
    let acts = [cut(outside, Way::Both, LONG + 200), Fault::Freeze(LONG * MILLI)];
    plan.scenes.push(at(500, server(s), &acts.map(|fault| (0, Who::Subject, fault))));
    plan
}

/// It stops once it has proposed a move, and wakes up alone with two servers that nobody can fence.
/// Those stop with it, so their clocks tell it nothing.
pub fn frozen_giver(seed: u64) -> Plan {
    let policy = [Policy::Static, Policy::Pooled][seed as usize % 2];
    let mut plan = frozen(seed, policy, &[], Hosts(0), LONG);
    (plan.setup.servers, plan.setup.shards, plan.load.keys) = (4, 4, 12);
    let pair = [[0, 1], [2, 3], [0, 2], [1, 3], [0, 3], [1, 2]][seed as usize / 2 % 6];
    let island = [Host::Node(0), Host::Server(pair[0]), Host::Server(pair[1])];
    let outside = island.iter().fold(Hosts::ALL, |all, host| all.without(Hosts::only(*host)));
    let (sent, giver) = (500 * MICRO, Who::Host(island[0]));
    let apart = island.map(|host| (sent, Who::Host(host), cut(outside, Way::Both, LONG + 300)));
    let stopped = island.map(|host| (sent, Who::Host(host), Fault::Freeze(LONG * MILLI)));
    let acts = [apart, stopped].concat();
    let moved = Fault::Reshape { moved: Some(true), owned: Some(policy == Policy::Static) };
    plan.scenes = vec![on(499, Cue::ProposeReshape, &acts), at(500, giver, &[(0, giver, moved)])];
    plan
}

/// A steward stops for longer than the writes to it last, and the coordinators are paused, so it is not
/// evicted. The writes are late on their way to it, or on their way from it to the pool.
pub fn frozen_past_limits(seed: u64) -> Plan {
    frozen_for(HURRIED, [0, 2, 20][seed as usize / 2 % 3] * MILLI, seed)
}

/// What was held up comes this `late` after it wakes.
fn frozen_for(millis: u64, late: Nanos, seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.setup.policy = [Policy::Static, Policy::Pooled][seed as usize % 2];
    (plan.load.keys, plan.load.rate, plan.load.span) = (6, 1500, (millis + 800) * MILLI);
    (plan.load.write_percent, plan.load.hurried_percent) = (20, 100);
    let stop = millis * MILLI;
    let (others, way) =
        [(Hosts::NODES, Way::In), (Hosts::only(Host::Server(0)), Way::Out)][seed as usize / 6 % 2];
    let mut acts = vec![
        (0, Who::Subject, Fault::Hold { others, way, span: MILLI + stop + late }),
        (MILLI, Who::Subject, Fault::Freeze(stop)),
    ];
    // Its peers give their links up meanwhile, and new ones would not be held.
    let anew = Fault::Cut { others, way, span: stop / 2 + late };
    acts.extend((way == Way::In && late > 0).then_some((stop / 2, Who::Subject, anew)));
    acts.extend(Hosts::COORDINATORS.iter().map(|host| (0, Who::Host(host), Fault::Pause(stop))));
    plan.scenes = vec![at(300, Who::Owner, &acts)];
    plan
}

/// It wakes to its own callers' writes, of which some change nothing, and then to late writes of the
/// same keys. All that is before the pool can answer.
pub fn frozen_before_own_writes(seed: u64) -> Plan {
    before_own_writes(HURRIED, 2 * MILLI, seed)
}

/// The same on few and busy keys. Every write that its origins had credit for has ended when it wakes, and
/// comes before it finds the pool late.
pub fn frozen_just_before_own_writes(seed: u64) -> Plan {
    let mut plan = before_own_writes(HURRIED + 100, 300 * MICRO, seed);
    (plan.load.keys, plan.load.rate) = (20, 6000);
    plan
}

fn before_own_writes(millis: u64, late: Nanos, seed: u64) -> Plan {
    let mut plan = frozen_for(millis, late, 12 * seed + 2);
    (plan.load.keys, plan.load.filled_percent) = (200, 0);
    (plan.load.write_percent, plan.load.delete_percent) = (70, 60);
    let hold = Fault::Hold {
        others: Hosts::ALL.without(Hosts::NODES),
        way: Way::In,
        span: (millis + 10) * MILLI,
    };
    plan.scenes[0].acts.push((0, Who::Subject, hold));
    plan
}

/// Some or all of the memory servers show no clock.
pub fn frozen_among_old_servers(seed: u64) -> Plan {
    let mut plan = frozen_past_limits(seed / 2);
    plan.setup.old_servers = plan.setup.servers - seed as usize % 2;
    plan
}

#[test]
fn servers_without_a_clock_hide_no_freeze() {
    assert_reaches(&["UNKNOWN"], 48, frozen_among_old_servers);
}

/// The coordinators restart during the freeze, and the servers show no clock or answer late.
pub fn frozen_while_coordinators_restart(seed: u64) -> Plan {
    let mut plan = frozen_past_limits(seed);
    plan.setup.old_servers = plan.setup.servers;
    let pauses = plan.scenes[0].acts.iter_mut().filter(|act| matches!(act.2, Fault::Pause(_)));
    pauses.for_each(|act| act.2 = crash(HURRIED - 250));
    plan
}

/// The coordinators are frozen with it, and answer before the pool does.
pub fn frozen_with_coordinators(seed: u64) -> Plan {
    let mut plan = frozen_past_limits(12 * (seed / 6) + seed % 6);
    let acts = &mut plan.scenes[0].acts;
    let pauses = acts.iter_mut().filter(|act| matches!(act.2, Fault::Pause(_)));
    pauses.for_each(|act| (act.0, act.2) = (MILLI, Fault::Freeze(HURRIED * MILLI)));
    let hold = Fault::Hold { others: Hosts::SERVERS, way: Way::In, span: (HURRIED + 30) * MILLI };
    acts.push((0, Who::Subject, hold));
    plan
}

#[test]
fn a_server_that_the_steward_has_never_heard_hides_no_freeze() {
    assert_reaches(&["UNKNOWN"], 24, |seed| {
        let mut plan = frozen_with_coordinators(seed);
        (plan.setup.servers, plan.load.span, plan.scenes[0].at) = (4, 4800 * MILLI, 3 * SECOND);
        plan.scenes.push(at(10, server(3), &[(0, Who::Subject, Fault::Pause(4800 * MILLI))]));
        let restart = |node| (0, Who::Host(Host::Node(node)), crash(10));
        plan.scenes.push(at(600, Who::Owner, &Vec::from_iter((0..plan.setup.nodes).map(restart))));
        plan
    });
}

/// Every memory server and coordinator is frozen with it, so only the other nodes know the time.
fn frozen_with_all_witnesses(seed: u64) -> Plan {
    let mut plan = frozen_past_limits(seed);
    let (acts, stop) = (&mut plan.scenes[0].acts, Fault::Freeze(HURRIED * MILLI));
    acts.retain(|act| !matches!(act.2, Fault::Pause(_)));
    let witnesses =
        Hosts::SERVERS.iter().take(plan.setup.servers).chain(Hosts::COORDINATORS.iter());
    acts.extend(witnesses.map(|host| (MILLI, Who::Host(host), stop)));
    plan
}

/// The same, and all clients are at other nodes.
pub fn frozen_with_all_witnesses_and_no_client(seed: u64) -> Plan {
    let mut plan = frozen_with_all_witnesses(seed);
    plan.scenes.push(at(0, Who::Owner, &[(0, Who::Subject, Fault::Deserted)]));
    plan
}

#[test]
fn unknown_is_final_at_running_nodes_whoever_was_frozen_with_the_steward() {
    assert_reaches(&["UNKNOWN"], 96, frozen_with_all_witnesses_and_no_client);
}

/// The steward's own clients read by its clock, and it and every memory server's stood still. With a freeze
/// of one or the other, as in the tests above, the same plans pass.
#[test]
#[should_panic(expected = "Linearizable")]
fn unknown_is_not_final_for_a_reader_that_was_frozen_with_the_memory_servers() {
    assert_passes(300, frozen_with_all_witnesses);
}

/// The reader runs, but hears nothing of the steward from long before the freeze until it has woken.
#[test]
fn unknown_is_final_at_a_running_node_that_was_cut_off_from_the_frozen_steward() {
    assert_reaches(&["UNKNOWN"], 48, |seed| {
        let mut plan = frozen_with_all_witnesses_and_no_client(seed);
        let (reader, span) =
            (Who::Host(Host::Node(seed as usize / 12 % 3)), (HURRIED + 250) * MILLI);
        let hold = Fault::Hold { others: Hosts::NODES, way: Way::Both, span };
        plan.scenes.push(at(50, reader, &[(0, Who::Subject, hold)]));
        plan
    });
}

/// All nodes but one origin are frozen, and the coordinators too. Only the servers' clocks show it.
#[test]
fn unknown_is_final_at_frozen_nodes_while_the_memory_servers_run() {
    assert_reaches(&["UNKNOWN"], 48, |seed| {
        let mut plan = frozen_with_coordinators(seed);
        let reader = Who::Host(Host::Node(seed as usize / 6 % 3));
        plan.scenes[0].acts.push((MILLI, reader, Fault::Freeze(HURRIED * MILLI)));
        plan
    });
}

/// Writes wait at the heir for the giver's word. Both are then frozen with the pool and the coordinators,
/// and wake to a reader that has not heard of the move.
pub fn frozen_in_a_move(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.nodes, plan.setup.shards, plan.setup.tuning.no_copies) = (4, 4, true);
    (plan.load.keys, plan.load.rate, plan.load.span) = (12, 2000, (HURRIED + 800) * MILLI);
    (plan.load.write_percent, plan.load.hurried_percent) = (20, 100);
    let [giver, heir, origin, reader] = [0, 1, 2, 3].map(Host::Node);
    let (stops, stop) = (50 * MILLI, HURRIED * MILLI);
    let deaf = |others, longer| Fault::Hold { others, way: Way::In, span: stop + longer * MILLI };
    let mut acts = vec![
        (0, Who::Host(giver), deaf(Hosts::COORDINATORS, 80)),
        (0, Who::Host(reader), deaf(Hosts::COORDINATORS, 150)),
        (stops, Who::Host(heir), deaf(Hosts::only(origin).and(Hosts::only(reader)), 100)),
    ];
    let stopped = Hosts::SERVERS.iter().take(plan.setup.servers).chain(Hosts::COORDINATORS.iter());
    acts.extend(stopped.chain([giver, heir]).map(|it| (stops, Who::Host(it), Fault::Freeze(stop))));
    let deserted = [giver, heir].map(|host| (0, Who::Host(host), Fault::Deserted));
    let moved = Fault::Reshape { moved: Some(true), owned: Some(true) };
    plan.scenes = vec![
        at(0, Who::Owner, &deserted),
        on(499, Cue::ProposeReshape, &acts),
        at(500, Who::Host(giver), &[(0, Who::Subject, moved)]),
    ];
    plan
}

#[test]
fn unknown_is_final_through_a_move() {
    assert_reaches(&["UNKNOWN", "cued scenes"], 24, frozen_in_a_move);
}

/// Writes wait for a server's clock. Reads of cached keys that have expired, which have no limit, are among them.
#[test]
fn writes_that_come_while_no_server_answers_are_refused_in_time() {
    let tally = assert_passes(6, |seed| {
        let mut plan = plan(seed);
        (plan.load.keys, plan.load.rate, plan.load.span) = (12, 1500, 6 * SECOND);
        (plan.load.expiring_percent, plan.load.write_percent) = (100, 5);
        let stop = |s| (0, server(s), Fault::Pause(5 * SECOND));
        plan.scenes = vec![at(500, Who::Owner, &Vec::from_iter((0..plan.setup.servers).map(stop)))];
        plan
    });
    // Only those that were under way when the servers stopped, or when they woke, may be unknown.
    assert!(
        tally.counts.get("UNKNOWN").unwrap_or(&0) * 10 < tally.counts["TRYAGAIN"],
        "{:#?}",
        tally.counts
    );
}

#[test]
fn coordinators_that_restart_or_are_frozen_too_hide_no_freeze() {
    assert_reaches(&["UNKNOWN"], 24, frozen_while_coordinators_restart);
    assert_reaches(&["UNKNOWN"], 24, frozen_with_coordinators);
}

/// It is not evicted, and wakes to answers from the stewards before it hears another clock. With one
/// server left, they cannot delete what has expired.
pub fn frozen_reader_of_expired_keys(seed: u64) -> Plan {
    let mut plan = plan(seed);
    (plan.setup.guest, plan.setup.wide_batches) = (true, seed.is_multiple_of(2));
    (plan.load.keys, plan.load.rate, plan.load.expiring_percent) = (100, 1500, 100);
    (plan.setup.servers, plan.load.write_percent, plan.load.span) = (2, 40, 1500 * MILLI);
    let stops = [(0, Who::Subject, Fault::Freeze(220 * MILLI))];
    let guest = Who::Host(Host::Node(plan.setup.nodes - 1));
    plan.scenes = Vec::from_iter([500, 850, 1200].map(|millis| at(millis, guest, &stops)));
    plan.scenes.push(at(400, server(0), &[(0, Who::Subject, Fault::Pause(1100 * MILLI))]));
    plan
}

#[test]
fn a_frozen_reader_serves_no_expired_key_of_another_node() {
    assert_reaches(&["expirations"], 24, frozen_reader_of_expired_keys);
}

#[test]
fn the_first_seeds_pass_with_freezes() {
    assert_passes(30 * Theme::TURNS.len() as u64, |seed| Plan::random(seed).with_freezes());
}

/// Where nothing expires, a leap of the wall clock makes no write overdue, and so hides no other rule.
#[test]
fn they_also_pass_with_freezes_and_no_expiry() {
    assert_passes(15 * Theme::TURNS.len() as u64, |seed| {
        let mut plan = Plan::random(seed).with_freezes();
        (plan.load.expiring_percent, plan.load.campaigns, plan.load.audiences) = (0, false, false);
        plan
    });
}

/// A steward is frozen with writes that have their proofs, five times. Its wall clock leaps as it wakes, and the
/// coordinators' show the same time, since they were frozen with it. The pool and the other nodes are heard later.
pub fn frozen_with_proven_writes(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.setup.policy = [Policy::Static, Policy::Pooled][seed as usize % 2];
    plan.setup.latency = MILLI;
    plan.load = Load { keys: 150, hot_keys: 150, rate: 20, span: 20 * SECOND, ..plan.load };
    (plan.load.write_percent, plan.load.expiring_percent) = (0, 100);
    let (stops, stop) = (5 * MILLI, 2 * SECOND);
    let hold = |way, span| Fault::Hold { others: Hosts::SERVERS, way, span };
    let mut acts = vec![
        (stops - MILLI, Who::Subject, hold(Way::In, MILLI + stop)),
        (stops, Who::Subject, Fault::Freeze(stop)),
        (stops, Who::Subject, cut(Hosts::NODES, Way::In, stop / MILLI + 10)),
        (stop, Who::Subject, hold(Way::Out, stops + 10 * MILLI)),
    ];
    acts.extend(Hosts::COORDINATORS.iter().map(|it| (stops, Who::Host(it), Fault::Freeze(stop))));
    let writes = Fault::Rush { span: stops, gap: 100 * MICRO, batch: 1, write_percent: 100 };
    let reads = Fault::Rush { span: SECOND, gap: 10 * MILLI, batch: 20, write_percent: 0 };
    for node in (0..plan.setup.nodes).map(|n| Who::Host(Host::Node(n))) {
        acts.extend([(0, node, writes), (stops + stop, node, reads)]);
    }
    plan.scenes = Vec::from_iter((0..5).map(|nth| at(300 + 4000 * nth, Who::Owner, &acts)));
    plan
}

#[test]
fn no_write_is_dated_after_it_has_ended() {
    assert_reaches(&["UNKNOWN"], 24, frozen_with_proven_writes);
    assert_all_pass(0..24, 2, |seed| run(&frozen_with_proven_writes(seed), false));
}

/// Other scripts with freezes run without the rule that a leap of the wall clock ends a lease.
#[test]
fn further_seeds_pass_with_freezes_and_every_rule() {
    let seeds = 1000..1000 + 4 * Theme::TURNS.len() as u64;
    assert_all_pass(seeds, 2, |seed| run(&Plan::random(seed).with_freezes(), false));
}

#[test]
fn the_scripted_freezes_pass_with_every_rule() {
    for script in [
        frozen_owner,
        frozen_direct_reader,
        frozen_giver,
        frozen_past_limits,
        frozen_before_own_writes,
        frozen_among_old_servers,
        frozen_while_coordinators_restart,
        frozen_with_coordinators,
        frozen_with_all_witnesses_and_no_client,
        frozen_in_a_move,
        frozen_reader_of_expired_keys,
        frozen_past_expiry,
    ] {
        assert_all_pass(0..12, 2, |seed| run(&script(seed), false));
    }
}

/// These scripts pick their cases by the same remainder of the seed that picks the route.
#[test]
fn unknown_is_final_through_a_freeze_by_either_route() {
    for script in [frozen_past_limits, frozen_before_own_writes] {
        assert_passes(24, |seed| {
            let mut plan = script(seed / 2);
            plan.setup.tuning.route = [Route::Table, Route::Owner][seed as usize % 2];
            plan.setup.tuning.no_reader = false;
            plan
        });
    }
}

#[test]
fn no_late_write_follows_one_that_came_after_it_ended() {
    assert_reaches(&["UNKNOWN"], 12, frozen_before_own_writes);
}

#[test]
fn a_write_that_ends_while_its_steward_is_frozen_is_final() {
    assert_reaches(&["UNKNOWN"], 36, frozen_past_limits);
}

#[test]
fn a_steward_that_is_frozen_in_a_move_answers_nothing_stale() {
    assert_reaches(&["cued scenes", "recoveries"], 36, frozen_giver);
}

#[test]
fn a_frozen_owner_answers_nothing_stale() {
    assert_reaches(&["recoveries", "lookups_local"], 6, frozen_owner);
}

#[test]
fn nor_does_one_that_reaches_the_pool_or_the_coordinators() {
    assert_reaches(&["recoveries"], 6, |seed| {
        let unreachable = [Hosts::COORDINATORS, Hosts::SERVERS, Hosts(0)][seed as usize % 3];
        frozen(seed, Policy::Static, &[Who::Owner], unreachable, LONG)
    });
}

/// It wakes up with the whole pool, so nobody has fenced it, and its last grants show an earlier time.
pub fn frozen_past_expiry(seed: u64) -> Plan {
    let (node, stop) = (Host::Node(0), Fault::Freeze(LONG * MILLI));
    let mut plan = frozen(seed, Policy::Static, &[], Hosts(0), LONG);
    (plan.setup.shards, plan.load.keys, plan.load.expiring_percent) = (4, 40, 100);
    plan.load.write_percent = 20;
    let outside = Hosts::ALL.without(Hosts::SERVERS).without(Hosts::only(node));
    let apart = cut(outside, Way::Both, LONG + 300);
    let island = Hosts::SERVERS.iter().take(plan.setup.servers).chain([node]);
    let acts = island.map(|host| (0, Who::Host(host), apart)).chain([(0, Who::Subject, stop)]);
    plan.scenes = vec![at(500, Who::Host(node), &Vec::from_iter(acts))];
    plan
}

#[test]
fn frozen_nodes_serve_no_expired_key() {
    assert_reaches(&["expirations"], 60, frozen_past_expiry);
}

/// No witness shows such a freeze, and all wall clocks are right.
#[test]
fn short_freezes_shift_no_expiry() {
    assert_reaches(&["expirations"], 12, |seed| {
        let mut plan = plan(seed);
        plan.load = Load { keys: 40, rate: 3000, span: SECOND, write_percent: 20, ..plan.load };
        plan.load.expiring_percent = 100;
        let stop = [(0, Who::Subject, Fault::Freeze(20 * MILLI))];
        plan.scenes = (1..10).map(|nth| at(100 * nth, Who::Owner, &stop)).collect();
        plan
    });
}

/// The node is frozen with the whole pool, and they wake cut off from the rest. Only its wall clock shows
/// the time.
fn frozen_with_the_pool(mut plan: Plan, node: Host) -> Plan {
    (plan.load.keys, plan.load.expiring_percent, plan.load.write_percent) = (40, 100, 20);
    let outside = Hosts::ALL.without(Hosts::SERVERS).without(Hosts::only(node));
    let faults = [cut(outside, Way::Both, LONG + 300), Fault::Freeze(LONG * MILLI)];
    let island = Hosts::SERVERS.iter().take(plan.setup.servers).chain([node]);
    let acts = island.flat_map(|host| faults.map(|fault| (0, Who::Host(host), fault)));
    plan.scenes = vec![at(500, Who::Host(node), &Vec::from_iter(acts))];
    plan
}

/// Its leases for the tables still hold when it wakes.
pub fn guest_frozen_with_the_pool(seed: u64) -> Plan {
    let mut plan = frozen(seed, Policy::Pooled, &[], Hosts(0), LONG);
    (plan.setup.guest, plan.setup.wide_batches) = (true, seed.is_multiple_of(2));
    frozen_with_the_pool(plan, Host::Node(3))
}

pub fn steward_frozen_with_the_pool(seed: u64) -> Plan {
    frozen_with_the_pool(frozen_past_expiry(seed), Host::Node(0))
}

#[test]
fn nodes_that_were_frozen_with_the_pool_serve_no_expired_key() {
    for script in [guest_frozen_with_the_pool, steward_frozen_with_the_pool] {
        assert_all_pass(0..24, 2, |seed| run(&script(seed), false));
    }
}

/// A short freeze ends before the sharer is evicted.
#[test]
fn a_frozen_sharer_answers_nothing_stale() {
    assert_reaches(&["lookups_local", "invalidations"], 8, |seed| {
        frozen(seed, Policy::Static, &[Who::Sharer], Hosts::ALL, [200, LONG][seed as usize % 2])
    });
}

#[test]
fn a_frozen_direct_reader_answers_nothing_stale() {
    assert_reaches(&["lookups_direct", "rejoins"], 6, frozen_direct_reader);
}

/// An owner reaches a reader only through a relay, whose links break now and then. An invalidation is lost
/// with them, and later frames come before it is sent again.
pub fn lost_invalidation(seed: u64) -> Plan {
    let mut plan = plan(seed);
    plan.setup.shards = 3;
    plan.setup.tuning = Tuning { route: Route::Owner, ..Tuning::default() };
    plan.load = Load { keys: 4, rate: 4000, write_percent: 2, span: 2 * SECOND, ..plan.load };
    let [owner, reader, relay] = [0, 1, 2].map(Host::Node);
    let apart = cut(Hosts::only(reader), Way::Both, 2000);
    let broken = Fault::Break { others: Hosts::NODES, far_end: false, lag: 3 * MILLI };
    plan.scenes = vec![at(100, Who::Host(owner), &[(0, Who::Subject, apart)])];
    let breaks = [(0, Who::Host(relay), broken)];
    plan.scenes.extend([600, 1100, 1600].map(|millis| on(millis, Cue::Invalidate, &breaks)));
    plan
}

#[test]
fn no_voucher_overtakes_a_lost_invalidation() {
    assert_reaches(&["lookups_local", "cued scenes"], 8, lost_invalidation);
}
