//! The operator's steps, taken in the wrong order, taken back or interrupted.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use hotshard_cluster::{Role, Signal};

use super::release::*;
use super::scenarios::{assert_goes_on, assert_refuses};
use super::stored::Stored;
use super::traffic::Traffic;
use crate::support::{Local, PROGRAM, Running, eventually, fails};

const STEP_TO_TAKE: &str = "hotshard-0.5.1 upgrade --finalize";

/// Starts the last coordinator with this binary beside those of another release, so that it never joins.
fn try_canary(local: &mut Local, binary: &Path) {
    let log = local.cluster.process(Role::Coordinator, 2).log.clone();
    let waits =
        || fs::read_to_string(&log).unwrap().matches("waiting for the other coordinators").count();
    let before = waits();
    link(local, binary);
    restart(local, coordinators().last());
    eventually("it has opened its folder", || waits() > before);
    kill(local, coordinators().last());
}

fn restart_coordinators_in_turn(local: &mut Local, release: Release) {
    link(local, release.binary());
    for coordinator in coordinators() {
        restart(local, [coordinator]);
        local.wait_serving();
    }
}

pub fn only_the_coordinators_need_the_bridge_and_each_step_can_be_taken_back(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    for next in [Release::Bridge, release, Release::Bridge] {
        restart_coordinators_in_turn(&mut local, next);
    }
    Release::Bridge.run(&local, "upgrade --finalize");
    try_canary(&mut local, Path::new(PROGRAM));
    link(&local, Release::Bridge.binary());
    restart(&mut local, coordinators().last());
    Release::Bridge.run(&local, "upgrade --undo");
    local.wait_serving();

    kill(&mut local, coordinators());
    assert_refuses(&local, Path::new(PROGRAM), STEP_TO_TAKE);
    restart(&mut local, coordinators());
    finalize(&mut local, release);
    arrive(&mut local);
    traffic.stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

/// Its folder is moved aside, as its refusal advises. Then it gets the bridge's snapshot from the leader.
pub fn a_coordinator_that_missed_the_bridge_is_filled_anew(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    cross_the_bridge(&mut local, release);
    kill(&mut local, coordinators().last());
    fs::remove_dir_all(local.path("coordinator-2")).unwrap();
    arrive(&mut local);
    for coordinator in coordinators() {
        kill(&mut local, [coordinator]);
        eventually("another leads", || {
            local.cluster.status().is_ok_and(|it| it["leading"] == true)
        });
        stored.change(&local);
        restart(&mut local, [coordinator]);
        local.wait_serving();
    }
    assert_goes_on(&mut local, &mut stored);
}

/// The command and some processes are killed amid recoveries and conversions, and then amid the freeze.
pub fn kills_at_each_step_lose_nothing(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys) = (256, Some(6_000_000));
    });
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    switch_to(&mut local, Release::Bridge.binary());
    let victims: [Vec<_>; 4] = [
        nodes().take(1).collect(),
        everything_but_the_pool().collect(),
        coordinators().collect(),
        nodes().collect(),
    ];
    for processes in victims {
        let command = Running::start(&mut Release::Bridge.command(&local, "upgrade --finalize"));
        sleep(Duration::from_millis(1500));
        kill(&mut local, processes.clone());
        drop(command);
        restart(&mut local, processes);
    }
    // The freeze itself takes about a third of a second, once nothing else is left.
    for (millis, coordinator) in
        (20..400).step_by(60).zip(coordinators().collect::<Vec<_>>().into_iter().cycle())
    {
        Release::Bridge.run(&local, "upgrade");
        let mut command =
            Running::start(&mut Release::Bridge.command(&local, "upgrade --finalize"));
        sleep(Duration::from_millis(millis));
        kill(
            &mut local,
            if millis % 120 == 20 { vec![coordinator] } else { coordinators().collect() },
        );
        command.stop(Signal::KILL);
        restart(&mut local, coordinators());
        Release::Bridge.run(&local, "upgrade --finalize");
        Release::Bridge.run(&local, "upgrade --undo");
    }
    finalize(&mut local, release);
    switch_to(&mut local, Path::new(PROGRAM));
    sleep(Duration::from_millis(700));
    switch_to(&mut local, Path::new(PROGRAM));
    local.wait_serving();
    traffic.stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

/// They show no clock, so a write could apply after `UNKNOWN`.
pub fn its_servers_are_kept_out_of_the_pool(release: Release) {
    let mut local = release.cluster("planner");
    upgrade(&mut local, release);
    link(&local, release.binary());
    local.cluster.add(Role::MemoryServer).unwrap();
    fails(&mut local.command("add memory-server-3"), "shows no clock");
}
