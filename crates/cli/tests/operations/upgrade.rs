//! What an earlier release stored comes through the upgrade step whole.
//!
//! These tests need that release's binary, which `packaging/old-release` builds:
//! `HOTSHARD_OLD_RELEASE=$(packaging/old-release 0.2.0) cargo test --test operations upgrade -- --ignored`

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hotshard_cluster::{COORDINATORS, Cluster, Role, Signal, Spec};
use hotshard_format::cell::Cell;
use hotshard_format::slot::Slot;
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::Verb;
use redis::Commands;

use crate::damage::{problems, read_region, run};
use crate::support::{Content, Local, PATIENCE, PROGRAM, eventually, fails, succeeds};
use crate::tables::{flip, flip_every_bit, one_shard, table, tables_alike};

const NODES: usize = 3;
const SERVERS: usize = 3;
const COUNTERS: usize = 2_000;
/// The first moment of 2100.
const FAR_MILLIS: i64 = 4_102_444_800_000;

fn old_release() -> PathBuf {
    let path = env::var_os("HOTSHARD_OLD_RELEASE").expect("HOTSHARD_OLD_RELEASE is not set");
    fs::canonicalize(path).unwrap()
}

/// Release 0.1.0 had neither ids nor hashes.
fn is_first_release() -> bool {
    succeeds(Command::new(old_release()).arg("--version")).contains(" 0.1.0")
}

/// Spends 100 of the budget on the old release.
fn spend(local: &Local) -> (u8, u64) {
    let id = (!is_first_release()).then_some("before the upgrade");
    redis::cmd("HS.SPEND").arg(("budget", 100, id)).query(&mut local.redis(0)).unwrap()
}

/// A cluster of the old release, whose processes start from a link that [`install`] changes.
fn released_cluster(policy: &str) -> Local {
    released_cluster_with(policy, |_| {})
}

fn released_cluster_with(policy: &str, change: impl FnOnce(&mut Spec)) -> Local {
    let dir = tempfile::tempdir().unwrap();
    let program = dir.path().join("hotshard");
    symlink(old_release(), &program).unwrap();
    let released_servers = is_first_release();
    let mut spec = Spec { shards: 64, released_servers, ..Spec::new(program, dir.path()) };
    spec.add_flags(Role::Coordinator, ["--policy", policy]);
    change(&mut spec);
    Local { cluster: Cluster::start(spec).unwrap_or_else(|error| panic!("{error}")), dir }
}

fn install(local: &Local) {
    fs::remove_file(local.path("hotshard")).unwrap();
    symlink(PROGRAM, local.path("hotshard")).unwrap();
}

fn everything_but_the_pool() -> impl Iterator<Item = (Role, usize)> {
    let nodes = (0..NODES).map(|index| (Role::Node, index));
    nodes.chain((0..COORDINATORS).map(|id| (Role::Coordinator, id)))
}

fn upgrade(local: &mut Local) {
    install(local);
    everything_but_the_pool().for_each(|(role, index)| local.cluster.restart(role, index).unwrap());
    local.wait_serving();
}

/// Stores strings of every kind.
fn fill(local: &Local) -> Content {
    let (mut content, mut redis) = (local.fill(20_000), local.redis(1));
    let odd = [(vec![], vec![]), ((0..=255).collect(), vec![0]), (vec![7; 4096], vec![9; 1 << 20])];
    for (key, value) in odd {
        let () = redis.set(&key, &value).unwrap();
        content.insert(key, value);
    }
    let () = redis.set("budget", 1000).unwrap();
    assert_eq!(spend(local), (1, 900));
    content.insert("budget".into(), "900".into());
    redis::cmd("SET").arg(("key:1", "1", "PXAT", FAR_MILLIS)).exec(&mut redis).unwrap();
    let () = redis.del("key:2").unwrap();
    content.remove(&b"key:2"[..]);
    content
}

#[track_caller]
fn assert_whole(local: &Local, content: &Content) {
    local.assert_holds(1, content);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let left: i64 = local.redis(1).pttl("key:1").unwrap();
    assert!((now + left).abs_diff(FAR_MILLIS) < 60_000);
}

fn counter(nth: usize) -> String {
    format!("counter:{nth}")
}

/// Kills the coordinators and then two nodes while writes flow, so that the old release recovers
/// neither log. Returns how many rounds of increments were acknowledged.
fn crash_amid_writes(local: &mut Local) -> u64 {
    let (rounds, mut redis) = (AtomicU64::new(0), local.redis(0));
    let mut increments = redis::pipe();
    (0..COUNTERS).for_each(|nth| _ = increments.incr(counter(nth), 1));
    thread::scope(|scope| {
        scope.spawn(|| {
            while increments.query::<Vec<u64>>(&mut redis).is_ok() {
                rounds.fetch_add(1, Ordering::Relaxed);
            }
        });
        eventually("writes flow", || rounds.load(Ordering::Relaxed) >= 10);
        (0..COORDINATORS).for_each(|id| local.cluster.kill(Role::Coordinator, id).unwrap());
        [1, 0].into_iter().for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    });
    rounds.into_inner()
}

/// The server is drained first, because its own drain on SIGTERM cannot reach new coordinators.
fn replace_server(local: &mut Local, index: usize) {
    succeeds(&mut local.command(&format!("drain memory-server-{index}")));
    local.cluster.signal(Role::MemoryServer, index, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::MemoryServer, index, PATIENCE).is_some());
    assert_eq!(local.json("status")["under_replicated"], 0);
    local.cluster.restart(Role::MemoryServer, index).unwrap();
    local.wait_serving();
}

/// A server that is `away` is paused from before the crash until the new nodes have started.
fn a_running_pool_comes_through(policy: &str, away: Option<usize>) {
    let mut local = released_cluster(policy);
    let mut content = fill(&local);
    if let Some(server) = away {
        local.cluster.signal(Role::MemoryServer, server, Signal::STOP).unwrap();
        eventually("it is down", || {
            local.cluster.status().unwrap()["memory_servers"] == SERVERS - 1
        });
    }
    let rounds = crash_amid_writes(&mut local);

    install(&local);
    (0..COORDINATORS).for_each(|id| local.cluster.restart(Role::Coordinator, id).unwrap());
    (0..2).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    if let Some(server) = away {
        local.cluster.signal(Role::MemoryServer, server, Signal::CONT).unwrap();
    }
    // Node 2 was overlooked. It still runs the old release, and must neither answer nor hinder.
    eventually("the new nodes serve", || {
        local.cluster.status().is_ok_and(|it| it["healthy"] == true && it["evictions"] == NODES)
    });
    assert!(local.redis(2).get::<_, Vec<u8>>("budget").is_err());
    local.cluster.restart(Role::Node, 2).unwrap();
    local.wait_serving();

    let keys = Vec::from_iter((0..COUNTERS).map(counter));
    let counts: Vec<u64> = local.redis(0).mget(&keys).unwrap();
    for (key, count) in keys.into_iter().zip(counts) {
        assert!([rounds, rounds + 1].contains(&count), "{key} is {count} after {rounds} rounds");
        content.insert(key.into(), count.to_string().into());
    }
    assert_whole(&local, &content);

    for index in 0..SERVERS {
        let spend = ("budget", 100, index);
        redis::cmd("HS.SPEND").arg(spend).exec(&mut local.redis(index)).unwrap();
        replace_server(&mut local, index);
    }
    content.insert("budget".into(), "600".into());
    assert_whole(&local, &content);
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn a_running_pool_of_owned_shards_comes_through() {
    a_running_pool_comes_through("planner", None);
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn a_running_pool_of_pooled_shards_comes_through() {
    a_running_pool_comes_through("pooled", None);
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn a_running_pool_with_a_server_away_comes_through() {
    a_running_pool_comes_through("planner", Some(1));
}

/// Undoes the swaps of slots since a server held `before`, and counts them. Appends only replace zeros.
fn undo_swaps(local: &Local, server: usize, before: &[u8]) -> usize {
    const SLOT: usize = 16;
    let now = read_region(local, server);
    let slots = (0..).step_by(SLOT).zip(before.chunks(SLOT).zip(now.chunks(SLOT)));
    let swapped = slots.filter(|(offset, (old, new))| {
        *offset >= FIRST_EXTENT && old.iter().zip(*new).any(|(old, new)| *old != 0 && old != new)
    });
    let writes = Vec::from_iter(swapped.map(|(offset, (bytes, _))| Verb::Write { offset, bytes }));
    if !writes.is_empty() {
        run(local, server, &writes);
    }
    writes.len()
}

/// An owner acknowledges a write before the tables have it. A kill seldom falls between the two, so
/// the tables are put back to where such a kill leaves them.
#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn a_write_that_is_only_in_a_killed_nodes_log_comes_through() {
    let mut local = released_cluster("planner");
    let () = local.redis(0).set("budget", 1000).unwrap();
    let regions = || Vec::from_iter((0..SERVERS).map(|server| read_region(&local, server)));
    let mut before = regions();
    eventually("the pool is at rest", || {
        let earlier = std::mem::replace(&mut before, regions());
        let extents = FIRST_EXTENT as usize..;
        earlier.iter().zip(&before).all(|(a, b)| a[extents.clone()] == b[extents.clone()])
    });
    assert_eq!(spend(&local), (1, 900));
    let mut undone = 0;
    eventually("both tables have had the write", || {
        undone += (0..SERVERS).map(|it| undo_swaps(&local, it, &before[it])).sum::<usize>();
        undone == 2
    });
    everything_but_the_pool().for_each(|(role, index)| local.cluster.kill(role, index).unwrap());
    upgrade(&mut local);
    assert_eq!(local.redis(0).get("budget"), Ok(900));
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn after_an_orderly_upgrade_the_old_release_refuses_the_folders_and_harms_none() {
    let mut local = released_cluster("planner");
    let content = fill(&local);
    for (role, index) in everything_but_the_pool() {
        local.cluster.signal(role, index, Signal::TERM).unwrap();
        assert!(local.cluster.wait_exit(role, index, PATIENCE).is_some());
    }
    upgrade(&mut local);
    assert_whole(&local, &content);

    // All are stopped, so that no coordinator could refill another's harmed folder.
    (0..COORDINATORS).for_each(|id| local.cluster.kill(Role::Coordinator, id).unwrap());
    for coordinator in local.cluster.manifest().of(Role::Coordinator) {
        fails(Command::new(old_release()).args(&coordinator.command[1..]), "it has format 1.5");
    }
    (0..COORDINATORS).for_each(|id| local.cluster.restart(Role::Coordinator, id).unwrap());
    local.wait_serving();
    assert_whole(&local, &content);
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn a_dump_of_the_old_release_loads_whole() {
    let old = released_cluster("planner");
    let content = fill(&old);
    let mut dump = Command::new(old_release());
    succeeds(dump.args(["dump", "all.dump", "--dir", "."]).current_dir(old.dir.path()));
    let new = Local::start();
    succeeds(new.command("load").arg(old.path("all.dump")));
    assert_whole(&new, &content);
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn ids_and_hashes_come_through_in_a_cluster_that_has_accepted_a_loss() {
    /// Enough for some to lie in chunks.
    const IDS: u64 = 3000;
    if is_first_release() {
        return;
    }
    let mut local = released_cluster("planner");
    local.fill(1000);
    (0..SERVERS).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    let mut accept = Command::new(old_release());
    succeeds(accept.args(["accept-loss", "--dir", "."]).current_dir(local.dir.path()));
    local.wait_serving();
    let mut increments = redis::pipe();
    (1..=IDS).for_each(|id| _ = increments.cmd("HS.INCRBY").arg(("counter", 1, id)));
    increments.cmd("HS.INCRBY").arg(("deleted", 1, "id"));
    let replies = Vec::from_iter((1..=IDS).chain([1]));
    assert_eq!(increments.query(&mut local.redis(0)), Ok(replies.clone()));
    let () = local.redis(0).del("deleted").unwrap();
    let () = local.redis(0).hset("profile", "likes", "cars").unwrap();

    everything_but_the_pool().for_each(|(role, index)| local.cluster.kill(role, index).unwrap());
    upgrade(&mut local);
    eventually("each repeat gets its first reply", || {
        increments.query::<Vec<u64>>(&mut local.redis(1)).is_ok_and(|again| again == replies)
    });
    assert_eq!(local.redis(1).mget(&["counter", "deleted", "key:1"]), Ok([Some(IDS), None, None]));
    assert_eq!(local.redis(1).hget("profile", "likes"), Ok("cars".to_owned()));
}

/// Upgrades 500 keys while memory server 1 is paused, and the other's table has this many slots wiped.
/// It also gives the table as it was before each key's last write.
fn upgraded_with_one_table(policy: &str, wiped: usize) -> (Local, Content, Vec<u128>) {
    let mut local = released_cluster_with(policy, |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let mut content = local.fill(500);
    let (earlier, used) = tables_alike(&local, content.len());
    content.values_mut().for_each(|value| value.iter_mut().for_each(|byte| *byte = !*byte));
    let () = local.redis(0).mset(&Vec::from_iter(&content)).unwrap();
    let mut cells = Vec::new();
    eventually("both tables have the last writes", || {
        cells = tables_alike(&local, content.len()).0;
        used.iter().all(|&at| cells[at] != earlier[at])
    });
    // A killed steward's log would be replayed, which fills the slots again.
    for (role, index) in everything_but_the_pool() {
        local.cluster.signal(role, index, Signal::TERM).unwrap();
        assert!(local.cluster.wait_exit(role, index, PATIENCE).is_some());
    }
    flip(&local, 0, used.iter().take(wiped).map(|&at| (at, cells[at])));
    local.cluster.signal(Role::MemoryServer, 1, Signal::STOP).unwrap();
    install(&local);
    everything_but_the_pool().for_each(|(role, nth)| local.cluster.restart(role, nth).unwrap());
    eventually("the shard has a new steward", || {
        let status = local.cluster.status();
        status.is_ok_and(|it| it["nodes"] == NODES && it["shards_recovering"] == 0)
    });
    eventually("its table is stale", || local.json("status")["shards_stale"] == 1);
    assert!(problems(&local).contains("still being upgraded"));
    (local, content, earlier)
}

/// Flipped bits can make a slot of an earlier release lead to an older record of its key, which is no less sound.
#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn one_old_table_gives_no_older_value_and_loses_no_key_while_the_other_is_away() {
    /// The bits of a slot's offset and segment.
    const LOCATION: u128 = (1 << 84) - (1 << 41);
    for policy in ["planner", "pooled"] {
        let (mut local, content, earlier) = upgraded_with_one_table(policy, 0);
        // Only now is there no log left whose replay would put the slots right again.
        let used = table(&local, 0).into_iter().enumerate().filter(|&(_, cell)| cell as u32 != 0);
        let used = Vec::from_iter(used);
        flip(&local, 0, used[..100].iter().copied());
        let misled = used[100..200].iter().map(|&(at, cell)| (at, (cell ^ earlier[at]) & LOCATION));
        flip(&local, 0, misled.clone());
        // A write needs two servers.
        local.cluster.add(Role::MemoryServer).unwrap();
        succeeds(&mut local.command("add memory-server-2"));
        let (store, keys) = (local.embed(), Vec::from_iter(content.keys().cloned()));
        for _ in 0..2 {
            let reads = Vec::from_iter(keys.iter().map(|key| (key, store.get(key))));
            for (key, value) in
                reads.into_iter().filter_map(|(key, it)| Some((key, it.wait().ok()?)))
            {
                assert_eq!(value.as_ref(), Some(&content[key]));
            }
        }
        // A put that rests on a wrong slot loses the key's ids, and a new key may take a wiped one's place.
        let fresh = (0..100).map(|nth| format!("fresh:{nth}").into_bytes());
        let puts = Vec::from_iter(keys.into_iter().chain(fresh).map(|key| store.put(key, "wrong")));
        assert!(puts.into_iter().all(|put| put.wait().is_err()));

        // Two slots that lead to sound records of one key would count as lost.
        flip(&local, 0, misled);
        local.cluster.signal(Role::MemoryServer, 1, Signal::CONT).unwrap();
        eventually("all is well", || local.json("status")["healthy"] == true);
        local.assert_holds(0, &content);
        let () = local.redis(0).set("fresh:0", 1).unwrap();
    }
}

/// An unused slot of an earlier release is all zeros, so only the other table tells it from a wiped one.
#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn zeros_in_an_old_table_make_no_key_absent_while_the_other_is_away() {
    for (policy, is_wiped) in [("planner", true), ("pooled", true), ("pooled", false)] {
        let (local, content, _) = upgraded_with_one_table(policy, if is_wiped { 500 } else { 0 });
        let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
        let keys = Vec::from_iter(content.keys());
        let read = || client.get_connection()?.mget::<_, Vec<Option<Vec<u8>>>>(&keys);
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(3) {
            let answer = read();
            assert!(answer.iter().flatten().all(Option::is_some), "a key is absent");
        }
        match is_wiped {
            true => local.cluster.signal(Role::MemoryServer, 1, Signal::CONT).unwrap(),
            false => drop(succeeds(&mut local.command("remove memory-server-1"))),
        }
        eventually("the keys are served", || {
            read().is_ok_and(|values| {
                values.iter().map(Option::as_ref).eq(content.values().map(Some))
            })
        });
    }
}

#[test]
#[ignore = "needs an earlier release's binary in HOTSHARD_OLD_RELEASE"]
fn slots_get_their_checks_although_bits_have_flipped_in_one_table() {
    for (policy, server) in [("planner", 0), ("pooled", 0), ("pooled", 1)] {
        let mut local = released_cluster_with(policy, |spec| {
            one_shard(spec);
            spec.nodes = NODES;
        });
        let content = local.fill(500);
        let (cells, used) = tables_alike(&local, content.len());
        everything_but_the_pool()
            .for_each(|(role, index)| local.cluster.kill(role, index).unwrap());
        flip_every_bit(&local, server, &cells, &used);
        upgrade(&mut local);
        local.assert_holds(1, &content);
        // Only the tags are sure to stay. A recovery may move a record, and of two versions the later is kept.
        let is_sound = |(&before, now): (&u128, u128)| {
            Cell::of(Slot::from_bits(now)).as_bytes() == &now.to_le_bytes()
                && (before as u32 == now as u32)
        };
        eventually("both tables are mended and have their checks", || {
            let [one, other] = [0, 1].map(|server| table(&local, server));
            one == other && cells.iter().zip(one).all(is_sound)
        });
        local.assert_holds(0, &content);
    }
}
