//! Upgrades as clients and operators see them.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use hotshard_client::Error;
use hotshard_cluster::{Role, Signal};
use hotshard_format::table::Layout;
use redis::Commands;
use serde_json::Value;

use super::release::*;
use super::stored::{Key, Stored, unix_millis};
use super::traffic::Traffic;
use crate::support::{Local, PROGRAM, eventually, fails, succeeds};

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
pub fn assert_goes_on(local: &mut Local, stored: &mut Stored) {
    stored.assert_whole(local);
    stored.change(local);
    renew_nodes(local);
    local.wait_serving();
    stored.assert_whole(local);
}

/// Each coordinator of the `binary` must refuse its folder with this complaint.
pub fn assert_refuses(local: &Local, binary: &Path, complaint: &str) {
    for coordinator in local.cluster.manifest().of(Role::Coordinator) {
        fails(Command::new(binary).args(&coordinator.command[1..]), complaint);
    }
}

/// The nodes are killed amid writes, both times. In the end the servers are upgraded too.
pub fn a_running_pool_and_its_dump_come_through(release: Release) {
    let mut local = release.cluster(["planner", "pooled"][release as usize % 2]);
    let mut stored = Stored::fill(&local, release);
    release.run(&local, "dump all.dump");
    let new = Local::start();
    succeeds(new.command("load").arg(local.path("all.dump")));
    stored.clone().without_ids().assert_whole(&new);
    drop(new);

    fails(&mut local.command("upgrade"), "hotshard-0.5.1 upgrade");
    let traffic = Traffic::start(&local, &stored);
    kill(&mut local, everything_but_the_pool());
    assert_refuses(&local, Path::new(PROGRAM), "hotshard-0.5.1 upgrade --finalize");
    cross_the_bridge(&mut local, release);
    let evictions = local.cluster.status().unwrap()["evictions"].as_u64().unwrap() + NODES as u64;
    let all_but_one = || coordinators().chain(nodes().take(NODES - 1));
    kill(&mut local, all_but_one());
    link(&local, Path::new(PROGRAM));
    restart(&mut local, all_but_one());
    // The last node was overlooked. It still runs the bridge, and must neither answer nor hinder.
    await_status(&local, "the new nodes serve", |it| {
        it["healthy"] == true && it["evictions"] == evictions
    });
    assert!(local.redis(NODES - 1).get::<_, Vec<u8>>("budget").is_err());
    restart(&mut local, nodes().last());
    local.wait_serving();
    traffic.stop(&mut stored);
    // No table or record is left half upgraded.
    (0..SERVERS).for_each(|server| assert_whole_without(&mut local, &stored, server));

    // All are stopped, so that no coordinator could refill another's harmed folder.
    kill(&mut local, coordinators());
    for earlier in [release, Release::Bridge] {
        assert_refuses(&local, earlier.binary(), "it has format 1.8");
    }
    restart(&mut local, coordinators());
    local.wait_serving();
    let releases = |local: &Local, list: &str| {
        Vec::from_iter(
            local.json("status")[list].as_array().unwrap().iter().map(|it| it["release"].clone()),
        )
    };
    eventually("each has said its release", || {
        releases(&local, "server_list") == ["0.5 or earlier"; SERVERS]
    });
    for index in 0..SERVERS {
        eventually("only the old servers are left", || {
            local.json("upgrade")["waits_for"].as_array().unwrap().len() == SERVERS - index
        });
        stored.change(&local);
        let spend = ("budget", 100, index);
        redis::cmd("HS.SPEND").arg(spend).exec(&mut local.redis(index)).unwrap();
        replace_server(&mut local, index);
    }
    for list in ["node_list", "server_list", "coordinators"] {
        eventually("all run this release", || {
            releases(&local, list) == [env!("CARGO_PKG_VERSION"); 3]
        });
    }
    assert_eq!(
        local.json("upgrade --finalize"),
        serde_json::json!({"cluster_version": "0.6", "waits_for": []})
    );
    stored.strings.insert("budget".into(), "600".into());
    assert_goes_on(&mut local, &mut stored);
}

/// A server misses overwrites, deletes and new keys, and is back before the bridge starts.
pub fn a_stale_table_undoes_nothing(release: Release) {
    let mut local = release.cluster_with("pooled", |spec| {
        // The third server is too small for a table that would take the stale one's place.
        let keys = 5_000_000 / 3;
        (spec.shards, spec.expected_keys, spec.memory) = (1, Some(keys), 256 << 20);
        spec.setup(Role::MemoryServer, 2).flags.push("--memory=96MiB".into());
    });
    let mut stored = Stored::fill(&local, release);
    pause_server(&local, 0);
    await_server_down(&local);
    stored.change(&local);
    let traffic = Traffic::start(&local, &stored);
    let stale = local.cluster.status().unwrap()["shards_stale"].as_u64();
    assert!(stale > Some(0), "no table is stale");
    kill(&mut local, everything_but_the_pool());
    resume_server(&local, 0);
    upgrade(&mut local, release);
    traffic.stop(&mut stored);
    stored.assert_whole(&local);
    assert_whole_without(&mut local, &stored, 1);
}

pub fn its_tables_stay_wide_through_a_repair_and_turn_narrow_as_they_grow(release: Release) {
    // A smaller pool would not afford narrow tables.
    let mut local = release.cluster_with("pooled", |spec| {
        (spec.expected_keys, spec.memory) = (Some(40_000), 512 << 20);
    });
    let mut stored = Stored::fill(&local, release);
    upgrade(&mut local, release);
    let are_all = |local: &Local, layout| {
        let layouts = local
            .embed()
            .with_map(|map| Vec::from_iter(map.shards.iter().map(|it| it.tables.layout)));
        layouts.unwrap().iter().all(|it| *it == layout)
    };
    stored.assert_whole(&local);
    replace_server(&mut local, 0);
    stored.change(&local);
    stored.assert_whole(&local);
    assert!(are_all(&local, Layout::Wide));

    let traffic = Traffic::start(&local, &stored);
    let more = (0..100_000).map(|nth| (format!("more:{nth}").into(), nth.to_string().into()));
    stored.put(&mut local.redis(0), more);
    traffic.stop(&mut stored);
    eventually("all tables are narrow", || are_all(&local, Layout::Narrow));
    assert_goes_on(&mut local, &mut stored);
}

/// The frozen map never saw it go, and only the logs have the last writes.
pub fn a_server_may_be_lost_after_the_bridge(release: Release) {
    let mut local = release.cluster("planner");
    let mut stored = Stored::fill(&local, release);
    let traffic = Traffic::start(&local, &stored);
    cross_the_bridge(&mut local, release);
    restart(&mut local, [(Role::MemoryServer, 2)]);
    arrive(&mut local);
    traffic.stop(&mut stored);
    assert_goes_on(&mut local, &mut stored);
}

/// Tables of 0.3.0 and earlier have no room to be converted. Then a dump is one way on, and another server is one.
pub fn a_full_pool_comes_through(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys, spec.memory) = (4, Some(1000), 160 << 20);
    });
    let (mut stored, mut redis) = (Stored::fill(&local, release), local.redis(0));
    let small =
        Vec::from_iter((0..100_000).map(|nth| (Key::from(format!("small:{nth}")), vec![1])));
    stored.put(&mut redis, small.clone());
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

    switch_to(&mut local, Release::Bridge.binary());
    if release < Release::V0_4 {
        await_status(&local, "the old logs are recovered", |it| {
            it["evictions"] == NODES && it["shards_recovering"] == 0
        });
        eventually("it is refused", || {
            let mut finalize = Release::Bridge.command(&local, "upgrade --finalize --wait 1");
            fails(&mut finalize, "cannot finish").contains("the pool has no room")
        });
        Release::Bridge.run(&local, "dump all.dump");
        let new = Local::start();
        succeeds(new.command("load").arg(local.path("all.dump")));
        stored.clone().without_ids().assert_whole(&new);
        // Each of the old ones may have to be drained.
        for server in [SERVERS, SERVERS + 1] {
            local.cluster.add(Role::MemoryServer).unwrap();
            Release::Bridge.run(&local, &format!("add memory-server-{server}"));
        }
    }
    finalize(&mut local, release);
    arrive(&mut local);
    // Overwrites are taken at once, and go on while the cleaner begins.
    let (began, mut redis) = (Instant::now(), local.redis(0));
    for piece in small.chunks(200).cycle().take_while(|_| began.elapsed() < Duration::from_secs(3))
    {
        stored.put(&mut redis, piece.iter().map(|(key, _)| (key.clone(), vec![2])));
    }
    stored.assert_whole(&local);

    stored.delete(&mut local.redis(0), taken.into_iter().map(|(key, _)| key));
    await_status(&local, "there is room again", |it| {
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

pub fn old_servers_that_are_labelled_can_lose_a_rack(release: Release) {
    let mut local = release.cluster("planner");
    let stored = Stored::fill(&local, release);
    upgrade(&mut local, release);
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
        let at = unix_millis() + 25 * nth as i64;
        pipeline.cmd("SET").arg((format!("brief:{nth}"), 1, "PXAT", at));
    }
    pipeline.exec(&mut local.redis(0)).unwrap();
    upgrade(&mut local, release);
    renew_nodes(&mut local);
    eventually("they are gone", || redis::cmd("DBSIZE").query(&mut local.redis(0)) == Ok(KEYS));
    local.assert_holds(0, &lasting);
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

    upgrade(&mut local, release);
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
    upgrade(&mut local, release);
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
