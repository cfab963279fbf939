//! Restarts in turn, as an orchestrator makes them: it kills, starts again, and waits only for a probe.

use std::fs;

use hotshard_cluster::{Cluster, Role, Signal, Spec, http_get};
use serde_json::Value;

use crate::support::{Local, PROGRAM, eventually};

fn is_ready(cluster: &Cluster, role: Role, index: usize) -> bool {
    let answer = http_get(cluster.process(role, index).metrics.unwrap(), "/ready");
    answer.is_ok_and(|(code, _)| code == 200)
}

fn passes_check(local: &Local) -> bool {
    local.command("status --check").output().unwrap().status.success()
}

/// Restarts every process of each role, and each coordinator with an empty folder.
fn roll(may_go_on: impl Fn(&Local, Role, usize) -> bool) {
    let mut local = Local::with(|spec| spec.memory_servers = 4);
    let content = local.fill(20_000);
    for role in [Role::MemoryServer, Role::Coordinator, Role::Node] {
        for index in 0..local.cluster.manifest().of(role).count() {
            local.cluster.kill(role, index).unwrap();
            local
                .cluster
                .process(role, index)
                .data
                .iter()
                .for_each(|it| fs::remove_dir_all(it).unwrap());
            local.cluster.restart(role, index).unwrap();
            eventually("the roll may go on", || may_go_on(&local, role, index));
        }
    }
    local.wait_serving();
    local.assert_holds(0, &content);
}

#[test]
fn a_roll_that_waits_for_each_process_to_be_ready_loses_nothing() {
    roll(|local, role, index| is_ready(&local.cluster, role, index));
}

#[test]
fn a_roll_that_waits_for_the_status_check_loses_nothing() {
    roll(|local, _, _| passes_check(local));
}

#[test]
fn the_check_fails_from_the_moment_that_any_process_stops() {
    let local = Local::start();
    for role in [Role::MemoryServer, Role::Coordinator, Role::Node] {
        eventually("all is well", || passes_check(&local));
        local.cluster.signal(role, 1, Signal::STOP).unwrap();
        let check = local.command("status --check --json").output().unwrap();
        let status: Value = serde_json::from_slice(&check.stdout).unwrap();
        assert!(status["healthy"] == false, "{role}: {status}");
        assert_eq!(status["healthy"], check.status.success());
        assert!(String::from_utf8(check.stderr).unwrap().contains("not healthy"));
        local.cluster.signal(role, 1, Signal::CONT).unwrap();
    }
}

#[test]
fn no_server_is_ready_once_another_stops_or_the_coordinators_lose_their_majority() {
    let local = Local::start();
    local.fill(1000);
    for stopped in
        [&[(Role::MemoryServer, 1)][..], &[(Role::Coordinator, 0), (Role::Coordinator, 2)]]
    {
        let send = |signal| {
            stopped
                .iter()
                .for_each(|&(role, nth)| local.cluster.signal(role, nth, signal).unwrap());
        };
        eventually("it is ready", || is_ready(&local.cluster, Role::MemoryServer, 0));
        send(Signal::STOP);
        assert!(!is_ready(&local.cluster, Role::MemoryServer, 0), "{stopped:?}");
        send(Signal::CONT);
    }
}

#[test]
fn a_server_is_ready_only_once_a_cluster_has_claimed_it() {
    let mut local = Local::start();
    let index = local.cluster.add(Role::MemoryServer).unwrap();
    let process = local.cluster.process(Role::MemoryServer, index).clone();
    let unclaimed = (503, "no cluster has claimed this server\n".to_owned());
    eventually("it says so", || {
        http_get(process.metrics.unwrap(), "/ready").is_ok_and(|it| it == unclaimed)
    });
    local.json(&format!("add {}", process.address));
    eventually("it is ready", || is_ready(&local.cluster, Role::MemoryServer, index));
}

#[test]
fn a_new_cluster_forms_if_each_server_starts_only_when_the_one_before_is_ready() {
    let dir = tempfile::tempdir().unwrap();
    let mut spec = Spec { shards: 64, ..Spec::new(PROGRAM, dir.path()) };
    spec.add_flags(Role::MemoryServer, ["--no-prefault"]);
    let mut cluster = Cluster::launch(spec).unwrap();
    // The cluster may have formed already, so all of it begins again.
    let each = |role| (0..3).map(move |index| (role, index));
    let others = || each(Role::Node).chain(each(Role::Coordinator));
    for (role, index) in others().chain(each(Role::MemoryServer)) {
        cluster.kill(role, index).unwrap();
        let data = cluster.process(role, index).data.iter().filter(|it| it.exists());
        data.for_each(|it| fs::remove_dir_all(it).unwrap());
    }
    others().for_each(|(role, index)| cluster.restart(role, index).unwrap());
    for index in 0..3 {
        cluster.restart(Role::MemoryServer, index).unwrap();
        eventually("it is ready", || is_ready(&cluster, Role::MemoryServer, index));
    }
    cluster.wait_serving(crate::support::PATIENCE).unwrap();
}
