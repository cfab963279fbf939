//! `hotshard upgrade`.

use std::process::Command;

use hotshard_cluster::Role;
use redis::Commands;

use super::release::*;
use super::scenarios::replace_server;
use super::stored::{Key, Stored};
use super::traffic::Traffic;
use crate::support::{Local, eventually, fails, succeeds};

fn assert_frozen(local: &Local) {
    let status = local.json("status");
    assert!(status["problems"].to_string().contains("frozen"), "{status}");
    for coordinator in status["coordinators"].as_array().unwrap() {
        // Each election adds one of Raft's own.
        assert!(coordinator["health"]["log_entries"].as_u64() < Some(4), "{coordinator}");
    }
}

pub fn finalizing_can_be_repeated_and_undone(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    begin_upgrade(&mut local);
    for server in (0..SERVERS).filter(|_| release.pool_format() < 3) {
        local.wait_serving();
        fails(&mut local.command("upgrade --finalize --wait 1"), "shows no clock");
        replace_server(&mut local, server);
    }
    assert_eq!(local.json("upgrade")["finalized"], false);
    for _ in 0..2 {
        assert_eq!(local.json("upgrade --finalize")["finalized"], true);
        assert_frozen(&local);
        kill(&mut local, coordinators());
        restart(&mut local, coordinators());
        assert_eq!(local.json("upgrade")["finalized"], true);
        fails(&mut local.command("drain node-0"), "frozen");
        local.json("upgrade --undo");
        local.wait_serving();
    }
    traffic.stop(&mut stored);
    stored.assert_whole(&local);
}

pub fn a_coordinator_that_never_joins_leaves_its_folder_to_the_old_release(release: Release) {
    let mut local = release.cluster("planner");
    let content = local.fill(100);
    install(&local);
    restart(&mut local, coordinators().last());
    let log = local.cluster.process(Role::Coordinator, 2).log.clone();
    eventually("it has opened its folder", || {
        std::fs::read_to_string(&log).unwrap().contains("waiting for the other coordinators")
    });
    link(&local, release.binary());
    restart(&mut local, coordinators().last());
    local.wait_serving();
    local.assert_holds(0, &content);
}

pub fn a_pool_without_room_is_refused_and_can_be_dumped(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys, spec.memory) = (4, Some(1000), 160 << 20);
    });
    let (mut stored, mut redis) = (Stored::fill(&local, release), local.redis(0));
    stored.put(&mut redis, (0..200_000).map(|nth| (format!("small:{nth}").into(), vec![1])));
    for (key, value) in (0..).map(|n| (Key::from(format!("ballast:{n}")), vec![n as u8; 20_000])) {
        let mut result = Ok(());
        eventually("a put has its result", || {
            result = redis.set(&key, &value);
            result.as_ref().err().is_none_or(|error| error.code() == Some("OOM"))
        });
        if result.is_err() {
            break;
        }
        stored.strings.insert(key, value);
    }
    begin_upgrade(&mut local);
    fails(&mut local.command("upgrade --finalize"), "the pool has no room");
    succeeds(&mut local.command("dump all.dump"));
    let new = Local::start();
    succeeds(new.command("load").arg(local.path("all.dump")));
    stored.without_ids().assert_whole(&new);
}

/// They are restarted in turn, and can be put back until the map is frozen.
pub fn only_the_coordinators_need_the_bridge(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    let bridge = std::path::Path::new(crate::support::PROGRAM);
    for binary in [bridge, release.binary(), bridge] {
        link(&local, binary);
        for (role, id) in coordinators() {
            restart(&mut local, [(role, id)]);
            local.wait_serving();
            if binary == bridge && id == 1 {
                fails(&mut local.command("upgrade --finalize --wait 1"), "coordinator 2");
            }
        }
    }
    traffic.stop(&mut stored);
    local.json("upgrade --finalize");
    assert_frozen(&local);
    kill(&mut local, coordinators());
    for coordinator in local.cluster.manifest().of(Role::Coordinator) {
        fails(Command::new(release.binary()).args(&coordinator.command[1..]), "it has format 1.7");
    }
    restart(&mut local, coordinators());
    local.json("upgrade --undo");
    local.wait_serving();
    stored.assert_whole(&local);
}
