//! Upgrades as clients and operators see them.

use std::process::Command;
use std::thread;
use std::time::Duration;

use hotshard_client::Error;
use hotshard_cluster::{Role, Signal};
use hotshard_format::former::FIRST_WITH_CHECKS;
use redis::Commands;
use serde_json::Value;

use super::release::*;
use super::stored::{Key, Stored, unix_millis};
use super::traffic::Traffic;
use crate::support::{Local, PATIENCE, eventually, fails, succeeds};

fn await_status(local: &Local, what: &str, holds: impl Fn(&Value) -> bool) {
    eventually(what, || local.cluster.status().is_ok_and(|status| holds(&status)));
}

fn pause_server(local: &Local, server: usize) {
    local.cluster.signal(Role::MemoryServer, server, Signal::STOP).unwrap();
}

fn resume_server(local: &Local, server: usize) {
    local.cluster.signal(Role::MemoryServer, server, Signal::CONT).unwrap();
}

fn await_server_down(local: &Local) {
    await_status(local, "a server is down", |it| it["memory_servers"] == SERVERS - 1);
}

fn await_answers(local: &Local) {
    eventually("every node serves", || {
        (0..NODES).all(|node| local.redis(node).exists("budget") == Ok(true))
    });
}

/// Leaves no index in any node's memory, so that all answers come from the pool.
fn renew_nodes(local: &mut Local) {
    let evictions = local.json("status")["evictions"].as_u64().unwrap() + NODES as u64;
    kill(local, nodes());
    restart(local, nodes());
    await_status(local, "the new nodes have the shards", |it| {
        it["evictions"] == evictions && it["shards_recovering"] == 0 && it["nodes"] == NODES
    });
}

/// Everything is there, and what is changed now outlasts the nodes.
#[track_caller]
fn assert_goes_on(local: &mut Local, stored: &mut Stored) {
    stored.assert_whole(local);
    stored.change(local);
    renew_nodes(local);
    local.wait_serving();
    stored.assert_whole(local);
}

/// The server is drained first, because the drain of one of 0.1.0 cannot reach new coordinators.
pub fn replace_server(local: &mut Local, index: usize) {
    succeeds(&mut local.command(&format!("drain memory-server-{index}")));
    local.cluster.signal(Role::MemoryServer, index, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::MemoryServer, index, PATIENCE).is_some());
    assert_eq!(local.json("status")["under_replicated"], 0);
    local.cluster.restart(Role::MemoryServer, index).unwrap();
    local.wait_serving();
}

/// The old nodes are killed amid writes. A server that is `away` is paused from before that until the
/// new nodes have started. In the end the servers are upgraded too.
fn a_running_pool_comes_through(release: Release, policy: &str, away: Option<usize>) {
    let mut local = release.cluster(policy);
    let mut stored = Stored::fill(&local, release);
    if let Some(server) = away {
        pause_server(&local, server);
        await_server_down(&local);
    }
    let traffic = Traffic::start(&local, &stored);
    let all_but_one = || coordinators().chain(nodes().take(NODES - 1));
    kill(&mut local, all_but_one());
    install(&local);
    restart(&mut local, all_but_one());
    away.into_iter().for_each(|server| resume_server(&local, server));
    // The last node was overlooked. It still runs the old release, and must neither answer nor hinder.
    await_status(&local, "the new nodes serve", |it| {
        it["healthy"] == true && it["evictions"] == NODES
    });
    assert!(local.redis(NODES - 1).get::<_, Vec<u8>>("budget").is_err());
    restart(&mut local, nodes().last());
    local.wait_serving();
    traffic.stop(&mut stored);
    stored.assert_whole(&local);

    for index in 0..SERVERS {
        stored.change(&local);
        let spend = ("budget", 100, index);
        redis::cmd("HS.SPEND").arg(spend).exec(&mut local.redis(index)).unwrap();
        replace_server(&mut local, index);
    }
    stored.strings.insert("budget".into(), "600".into());
    assert_goes_on(&mut local, &mut stored);
}

pub fn a_running_pool_of_owned_shards_comes_through(release: Release) {
    a_running_pool_comes_through(release, "planner", None);
}

pub fn a_running_pool_of_pooled_shards_comes_through(release: Release) {
    a_running_pool_comes_through(release, "pooled", None);
}

pub fn a_running_pool_with_a_server_away_comes_through(release: Release) {
    a_running_pool_comes_through(release, "planner", Some(1));
}

/// A server misses overwrites, deletes and new keys, and is back before the new release starts.
pub fn a_stale_table_undoes_nothing(release: Release) {
    let mut local = release.cluster_with("pooled", |spec| {
        // The third server is too small for a table that would take the stale one's place.
        let keys = 5_000_000 / if release.pool_format() < FIRST_WITH_CHECKS { 1 } else { 3 };
        (spec.shards, spec.expected_keys, spec.memory) = (1, Some(keys), 256 << 20);
        spec.setup(Role::MemoryServer, 2).flags.push("--memory=96MiB".into());
    });
    let mut stored = Stored::fill(&local, release);
    pause_server(&local, 0);
    await_server_down(&local);
    stored.change(&local);
    let traffic = Traffic::start(&local, &stored);
    // 0.1.0 dropped the tables of a server that was down.
    let stale = local.cluster.status().unwrap()["shards_stale"].as_u64();
    assert!(stale > Some(0) || release == Release::V0_1, "no table is stale");
    kill(&mut local, everything_but_the_pool());
    resume_server(&local, 0);
    upgrade(&mut local);
    traffic.stop(&mut stored);
    stored.assert_whole(&local);
    assert_whole_without(&mut local, &stored, 1);
}

/// The old release never saw it down, so its tables count as current.
pub fn a_server_may_go_away_as_the_upgrade_begins(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    kill(&mut local, everything_but_the_pool());
    pause_server(&local, 2);
    begin_upgrade(&mut local);
    await_server_down(&local);
    await_status(&local, "the old nodes are recovered", |it| {
        it["evictions"] == NODES && release.is_recovered_without_a_server(it)
    });
    // Long enough for the clients to be answered, or refused, many times over.
    thread::sleep(Duration::from_secs(5));
    resume_server(&local, 2);
    local.wait_serving();
    traffic.stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

/// How many shards `status` counts in its problem about the upgrade, once there is a leader to ask.
fn shards_to_upgrade(status: &Value) -> u64 {
    let problems = status["problems"].as_array().unwrap().iter().filter_map(Value::as_str);
    let counts = problems.filter(|it| it.contains("upgrade")).filter_map(|it| it.split(' ').next());
    counts.filter_map(|count| count.parse::<u64>().ok()).sum()
}

/// Each kill waits until some more shards are done, so that it finds others half done.
pub fn kills_in_the_middle_of_the_upgrade_lose_nothing(release: Release) {
    const SHARDS: u32 = 256;
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys, spec.memory) = (SHARDS, Some(6_000_000), 512 << 20);
    });
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    begin_upgrade(&mut local);
    let victims: [Vec<_>; 4] = [
        nodes().take(1).collect(),
        everything_but_the_pool().collect(),
        coordinators().collect(),
        nodes().collect(),
    ];
    let mut left_at_kills = Vec::new();
    for processes in victims {
        let before = left_at_kills.last().copied().unwrap_or(u64::from(SHARDS));
        let mut left = 0;
        eventually("the upgrade goes on", || {
            local.cluster.status().is_ok_and(|status| {
                left = shards_to_upgrade(&status);
                (1..before).contains(&left) || status["healthy"] == true
            })
        });
        left_at_kills.push(left);
        kill(&mut local, processes.clone());
        restart(&mut local, processes);
    }
    let has_work = release.pool_format() < FIRST_WITH_CHECKS;
    assert_eq!(left_at_kills[0] > 0, has_work, "shards left at each kill: {left_at_kills:?}");
    local.wait_serving();
    traffic.stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

/// Each table is larger than a segment, so there is little room to build another beside it.
pub fn a_pool_that_takes_no_more_keys_comes_through(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys, spec.memory) = (4, Some(1_000_000), 160 << 20);
    });
    let (mut stored, mut redis) = (Stored::fill(&local, release), local.redis(0));
    let ballast = |nth: usize| (Key::from(format!("ballast:{nth}")), vec![nth as u8; 20_000]);
    let mut is_taken = |(key, value): &(Key, Vec<u8>)| {
        let mut result = Ok(());
        eventually("a put has its result", || {
            result = redis.set(key, value);
            result.as_ref().err().is_none_or(|error| error.code() == Some("OOM"))
        });
        result.is_ok()
    };
    let taken = Vec::from_iter((0..).map(ballast).take_while(|pair| is_taken(pair)));
    stored.strings.extend(taken.iter().cloned());

    begin_upgrade(&mut local);
    // The tables may have to wait for room, and nothing else may be amiss.
    await_status(&local, "the new nodes serve", |it| {
        let mut problems = it["problems"].as_array().unwrap().iter().filter_map(Value::as_str);
        let is_expected =
            |problem: &str| problem.contains("upgrade") || problem.contains("is full");
        it["evictions"] == NODES && it["nodes"] == NODES && problems.all(is_expected)
    });
    await_answers(&local);
    stored.assert_whole(&local);
    stored.delete(&mut local.redis(1), (0..1000).map(|nth| format!("key:{nth}").into()));
    renew_nodes(&mut local);
    await_answers(&local);
    stored.assert_whole(&local);

    stored.delete(&mut local.redis(0), taken.into_iter().map(|(key, _)| key));
    await_status(&local, "there is room again, and the upgrade is done", |it| {
        it["space"] == "Ample" && it["healthy"] == true
    });
    assert_goes_on(&mut local, &mut stored);
}

#[track_caller]
fn assert_whole_without(local: &mut Local, stored: &Stored, server: usize) {
    pause_server(local, server);
    await_server_down(local);
    renew_nodes(local);
    await_answers(local);
    stored.assert_whole(local);
    resume_server(local, server);
    local.wait_serving();
}

/// A healthy cluster can do without any one server, so no table or record is left half upgraded.
pub fn each_replica_has_everything_afterwards(release: Release) {
    let mut local = release.cluster("planner");
    let stored = Stored::fill(&local, release);
    upgrade(&mut local);
    (0..SERVERS).for_each(|server| assert_whole_without(&mut local, &stored, server));
}

pub fn old_servers_that_are_labelled_can_lose_a_rack(release: Release) {
    let mut local = release.cluster("planner");
    let stored = Stored::fill(&local, release);
    upgrade(&mut local);
    local.json("label --rack a memory-server-0 memory-server-1");
    local.json("label --rack b memory-server-2");
    await_status(&local, "they are apart", |it| it["in_one_rack"] == 0 && it["healthy"] == true);
    let rack = [0, 1].map(|index| (Role::MemoryServer, index));
    kill(&mut local, rack);
    restart(&mut local, rack);
    await_status(&local, "the loss shows", |it| it["server_list"][0]["rack"] == "b");
    local.wait_serving();
    renew_nodes(&mut local);
    stored.assert_whole(&local);
}

/// Nothing reads these keys, so their slots alone must say that they expire.
pub fn keys_still_expire(release: Release) {
    const KEYS: usize = 1000;
    let mut local = release.cluster("planner");
    let (lasting, mut pipeline) = (local.fill(KEYS), redis::pipe());
    for nth in 0..KEYS {
        // Some expire before the upgrade, some during it and the rest after it.
        let at = unix_millis() + 15 * nth as i64;
        pipeline.cmd("SET").arg((format!("brief:{nth}"), 1, "PXAT", at));
    }
    pipeline.exec(&mut local.redis(0)).unwrap();
    upgrade(&mut local);
    renew_nodes(&mut local);
    eventually("they are gone", || redis::cmd("DBSIZE").query(&mut local.redis(0)) == Ok(KEYS));
    local.assert_holds(0, &lasting);
}

pub fn the_old_release_refuses_upgraded_folders_and_harms_none(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    stop_in_order(&mut local);
    upgrade(&mut local);
    stored.assert_whole(&local);

    // All are stopped, so that no coordinator could refill another's harmed folder.
    kill(&mut local, coordinators());
    for coordinator in local.cluster.manifest().of(Role::Coordinator) {
        fails(Command::new(release.binary()).args(&coordinator.command[1..]), "it has format 1.6");
    }
    restart(&mut local, coordinators());
    local.wait_serving();
    // Servers that show no clock leave only the coordinators as witnesses, and new ones count after 2 s.
    Traffic::start(&local, &stored).stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

pub fn a_dump_loads_whole(release: Release) {
    let old = release.cluster("planner");
    let stored = Stored::fill(&old, release);
    release.run(&old, "dump all.dump");
    let new = Local::start();
    succeeds(new.command("load").arg(old.path("all.dump")));
    stored.without_ids().assert_whole(&new);
}

/// Only 0.2.0 took ids right after a loss.
pub fn ids_and_hashes_come_through_in_a_cluster_that_has_accepted_a_loss(release: Release) {
    let mut local = release.cluster("planner");
    local.fill(1000);
    // Restarted one by one, they could repair keys onto each other.
    kill(&mut local, (0..SERVERS).map(|nth| (Role::MemoryServer, nth)));
    restart(&mut local, (0..SERVERS).map(|nth| (Role::MemoryServer, nth)));
    release.run(&local, "accept-loss");
    local.wait_serving();
    let (mut stored, mut redis) = (Stored::default(), local.redis(0));
    stored.has_unclear_ids = true;
    stored.add_hashes(&mut redis);
    stored.add_ids(&mut redis);

    upgrade(&mut local);
    eventually("each repeat is answered", || stored.repeat(&mut local.redis(1)).is_empty());
    stored.assert_whole(&local);
}

/// Those releases stored no kind with an id. The spends are so many that most ids lie in chunks.
pub fn a_refund_with_the_id_of_an_earlier_spend_is_refused(release: Release) {
    const SPENDS: u64 = 2000;
    let mut local = release.cluster("planner");
    let all = |local: &Local, command: &str| {
        let mut pipeline = redis::pipe();
        (0..SPENDS).for_each(|id| _ = pipeline.cmd(command).arg(("budget", 5, id)));
        pipeline.ignore_errors().query::<Vec<redis::Value>>(&mut local.redis(0)).unwrap()
    };
    let () = local.redis(0).set("budget", 6 * SPENDS).unwrap();
    eventually("every spend is answered", || {
        !all(&local, "HS.SPEND").iter().any(|it| matches!(it, redis::Value::ServerError(_)))
    });
    upgrade(&mut local);
    let unclear = Error::IdUnclear.to_string();
    for command in ["HS.SPEND", "HS.INCRBY"] {
        eventually("each is refused for its id", || {
            let refused = all(&local, command).into_iter().filter(|reply| match reply {
                redis::Value::ServerError(error) if error.code() == "TRYAGAIN" => false,
                redis::Value::ServerError(error) => {
                    assert_eq!((error.code(), error.details()), ("DATALOSS", Some(&*unclear)));
                    true
                }
                _ => panic!("a refund answered {reply:?}"),
            });
            refused.count() as u64 == SPENDS
        });
    }
    assert_eq!(local.redis(0).get("budget"), Ok(SPENDS));
    let refund = redis::cmd("HS.INCRBY").arg(("budget", 5, "refund")).query(&mut local.redis(0));
    assert_eq!(refund, Ok(SPENDS + 5));
}
