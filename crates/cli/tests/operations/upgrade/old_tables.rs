//! Upgrades of tables whose bytes were changed in the memory servers.

use std::time::{Duration, Instant};

use hotshard_cluster::{Role, Signal};
use hotshard_format::former::{BUCKET_CELLS, FormerCell};
use hotshard_format::slot::Slot;
use hotshard_format::{BUCKET_BYTES, MIN_SEGMENT_BYTES};
use hotshard_wire::region::FIRST_EXTENT;
use hotshard_wire::verb::Verb;
use redis::Commands;

use super::release::*;
use super::stored::Stored;
use crate::damage::{problems, read_region, run};
use crate::support::{Content, Local, eventually, fails, succeeds};
use crate::tables::{cells_of, flip, flip_every_bit, is_used, one_shard, tables_alike, xor};

type Cell = crate::tables::Cell<1>;

/// The bits of a slot's offset and segment.
const LOCATION: u128 = (1 << 84) - (1 << 41);

/// Undoes what was overwritten since a server held `before`: slots, and the footers that say which
/// batches the tables have. Appends only replace zeros. It counts the slots, which lie before any footer.
fn undo_swaps(local: &Local, server: usize, before: &[u8]) -> usize {
    const LINE: usize = 64;
    let now = read_region(local, server);
    let lines = (0..).step_by(LINE).zip(before.chunks(LINE).zip(now.chunks(LINE)));
    let swapped = Vec::from_iter(lines.filter(|(offset, (old, new))| {
        *offset >= FIRST_EXTENT && old.iter().zip(*new).any(|(old, new)| *old != 0 && old != new)
    }));
    for &(offset, (bytes, _)) in &swapped {
        run(local, server, &[Verb::Write { offset, bytes }]);
    }
    swapped.iter().filter(|(offset, _)| *offset < MIN_SEGMENT_BYTES.into()).count()
}

/// An owner acknowledges a write before the tables have it. A kill seldom falls between the two, so
/// the tables are put back to where such a kill leaves them.
pub fn a_write_that_is_only_in_a_killed_nodes_log_comes_through(release: Release) {
    let mut local = release.cluster("planner");
    let () = local.redis(0).set("budget", 1000).unwrap();
    let regions = || Vec::from_iter((0..SERVERS).map(|server| read_region(&local, server)));
    let mut before = regions();
    eventually("the pool is at rest", || {
        let earlier = std::mem::replace(&mut before, regions());
        let extents = FIRST_EXTENT as usize..;
        earlier.iter().zip(&before).all(|(a, b)| a[extents.clone()] == b[extents.clone()])
    });
    let id = release.has_ids_and_hashes().then_some("auction");
    let spent = redis::cmd("HS.SPEND").arg(("budget", 100, id)).query(&mut local.redis(0));
    assert_eq!(spent, Ok((1, 900)));
    let mut undone = 0;
    eventually("both tables have had the write", || {
        undone += (0..SERVERS).map(|it| undo_swaps(&local, it, &before[it])).sum::<usize>();
        undone == 2
    });
    kill(&mut local, everything_but_the_pool());
    (0..SERVERS).for_each(|server| assert_eq!(undo_swaps(&local, server, &before[server]), 0));
    upgrade(&mut local);
    assert_eq!(local.redis(0).get("budget"), Ok(900));
}

/// A spend is only in the log, and that is wiped on one server. The log's other server has no table.
fn with_a_wiped_spend(release: Release, segments: usize) -> Option<(Local, usize)> {
    const POOL: usize = 4;
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.memory_servers, spec.memory) = (1, POOL, 128 << 20);
    });
    // These move the log on to other servers.
    for nth in 0..4 * segments {
        eventually("a put is stored", || {
            local.redis(0).set::<_, _, ()>(nth, vec![1; 1 << 20]).is_ok()
        });
    }
    let () = local.redis(0).set("budget", 1000).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let before = Vec::from_iter((0..POOL).map(|server| read_region(&local, server)));
    assert_eq!(local.redis(0).decr("budget", 100), Ok(900));
    kill(&mut local, everything_but_the_pool());
    let has_spend = |server| read_region(&local, server).windows(9).any(|it| it == b"budget900");
    let has_table = |server: usize| {
        before[server][FIRST_EXTENT as usize..][..1 << 20].iter().any(|&it| it != 0)
    };
    let away = (0..POOL).find(|&server| !has_table(server) && has_spend(server))?;
    for server in (0..POOL).filter(|&server| server != away) {
        let parts = (FIRST_EXTENT..)
            .step_by(4 << 20)
            .zip(before[server][FIRST_EXTENT as usize..].chunks(4 << 20));
        parts.for_each(|(offset, bytes)| _ = run(&local, server, &[Verb::Write { offset, bytes }]));
    }
    Some((local, away))
}

/// Without a footer, zeros over the end of a log look like its end.
pub fn one_replica_of_a_log_without_footers_is_not_believed(release: Release) {
    assert_eq!(budget_after_a_wiped_spend(release, None), Some(900));
    assert_eq!(budget_after_a_wiped_spend(release, Some("give-up")), None);
}

/// The operator has agreed that the last writes may be undone, and to nothing more.
pub fn a_wiped_log_that_is_kept_costs_at_most_its_last_write(release: Release) {
    let budget = budget_after_a_wiped_spend(release, Some("keep"));
    assert!(matches!(budget, Some(900 | 1000)), "the budget is {budget:?}");
}

/// The server with the good replica returns, or its loss is accepted with this `choice`. The key must be refused
/// until then.
fn budget_after_a_wiped_spend(release: Release, choice: Option<&str>) -> Option<u32> {
    let mut tries = (1..8).filter_map(|segments| with_a_wiped_spend(release, segments));
    let (mut local, away) = tries.next().expect("the log always lay beside the tables");
    match choice.is_none() {
        true => local.cluster.signal(Role::MemoryServer, away, Signal::STOP).unwrap(),
        false => local.cluster.restart(Role::MemoryServer, away).unwrap(),
    }
    begin_upgrade(&mut local);
    eventually("the old nodes are evicted", || {
        local.cluster.status().is_ok_and(|it| it["evictions"] == NODES)
    });
    let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
    let read = || client.get_connection()?.get::<_, Option<u32>>("budget");
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(4) {
        read().unwrap_err();
    }
    let Some(choice) = choice else {
        local.cluster.signal(Role::MemoryServer, away, Signal::CONT).unwrap();
        local.wait_serving();
        return read().unwrap();
    };
    assert_refused(&local, &Content::from([("budget".into(), Vec::new())]));
    // The pool's bytes are just those of one in which the spend was never made.
    fails(&mut local.command("accept-loss"), "--unchecked-logs");
    read().unwrap_err();
    let report = local.json(&format!("accept-loss --unchecked-logs {choice}"));
    assert_eq!(report["were_lost"], 1, "{report}");
    local.wait_serving();
    let budget = read().unwrap();
    if choice == "keep" {
        assert_eq!(report["disputed"], 0, "{report}");
    } else {
        let file = report["disputed_file"].as_str().unwrap();
        assert!(std::fs::read_to_string(file).unwrap().contains("budget"), "{report}");
        succeeds(local.command("load --if-absent").arg(file));
        assert!(matches!(read(), Ok(Some(900 | 1000))), "the file lacks the budget's value");
    }
    for nth in 0..4 {
        assert!(local.redis(0).get(nth) == Ok(vec![1u8; 1 << 20]), "an earlier put is gone");
    }
    budget
}

/// This frees about half of what the tables would grow by.
pub fn tables_that_would_fill_the_pool_wait_for_room(release: Release) {
    upgrade_a_full_pool(release, 90, |local| {
        assert!(problems(local).contains("still being upgraded"));
        tables_wait_for_room(local)
    });
}

/// This frees about as much as they would grow by, so they may be converted or wait.
pub fn tables_that_barely_fit_never_crowd_the_pool(release: Release) {
    upgrade_a_full_pool(release, 150, |local| {
        let space = local.json("status")["space"].clone();
        assert!(space != "Crowded" && space != "Full", "the pool is {space}");
        let is_converted = !problems(local).contains("still being upgraded");
        space == "Ample" && (is_converted || tables_wait_for_room(local))
    });
}

fn tables_wait_for_room(local: &Local) -> bool {
    local.json("status")["warnings"].to_string().contains("would crowd the pool")
}

/// Fills a pool, and deletes `freed` values of 100 kB. The other values are so short that the tables
/// take much of the pool.
fn upgrade_a_full_pool(release: Release, freed: u32, is_settled: fn(&Local) -> bool) {
    const KEYS: usize = 600_000;
    let mut local = release.cluster_with("planner", |spec| {
        (spec.expected_keys, spec.memory) = (Some(KEYS as u64), 160 << 20);
    });
    let keys = Vec::from_iter((0..KEYS).map(|nth| format!("key:{nth}")));
    let put_all = |local: &Local, value: u32| {
        for keys in keys.chunks(5000) {
            let pairs = Vec::from_iter(keys.iter().map(|key| (key, value)));
            eventually("the puts are stored", || {
                let result = local.redis(0).mset::<_, _, ()>(&pairs);
                assert_ne!(result.as_ref().err().and_then(|it| it.code()), Some("OOM"));
                result.is_ok()
            });
        }
    };
    put_all(&local, 1);
    let put_ballast = |nth: &usize| local.redis(0).set::<_, _, ()>(nth, vec![1; 100_000]);
    (0..).find(|nth| put_ballast(nth).is_err_and(|error| error.code() == Some("OOM")));
    eventually("some is deleted", || local.redis(0).del::<_, ()>(Vec::from_iter(0..freed)).is_ok());
    eventually("there is room", || local.cluster.status().unwrap()["space"] == "Ample");
    begin_upgrade(&mut local);
    eventually("the new nodes serve", || {
        local
            .cluster
            .status()
            .is_ok_and(|it| it["evictions"] == NODES && it["shards_recovering"] == 0)
    });
    put_all(&local, 2);
    eventually("the tables that fit are converted", || is_settled(&local));
    let status = local.json("status");
    assert_eq!(
        status["space"],
        "Ample",
        "{}, with {} bytes live",
        problems(&local),
        status["live_bytes"]
    );
    local.cluster.add(Role::MemoryServer).unwrap();
    succeeds(&mut local.command("add memory-server-3"));
    local.wait_serving();
    for keys in keys.chunks(5000) {
        assert_eq!(local.redis(1).mget(keys), Ok(vec![2; keys.len()]));
    }
}

/// Writes 500 keys twice, and leaves only the memory servers running. It also gives the table as it was
/// before each key's last write.
fn stopped_after_two_writes(release: Release, policy: &str) -> (Local, Content, Vec<Cell>) {
    let mut local = release.cluster_with(policy, |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let mut content = local.fill(500);
    let (earlier, used) = tables_alike(&local, content.len());
    content.values_mut().for_each(|value| value.iter_mut().for_each(|byte| *byte = !*byte));
    let () = local.redis(0).mset(&Vec::from_iter(&content)).unwrap();
    eventually("both tables have the last writes", || {
        let cells = tables_alike(&local, content.len()).0;
        used.iter().all(|&at| cells[at] != earlier[at])
    });
    // A killed steward's log would be replayed, which fills the slots again.
    stop_in_order(&mut local);
    (local, content, earlier)
}

/// Upgrades those keys while memory server 1 is paused, and the other's table has this many slots wiped.
fn upgraded_with_one_table(
    release: Release,
    policy: &str,
    wiped: usize,
) -> (Local, Content, Vec<Cell>) {
    let (mut local, content, earlier) = stopped_after_two_writes(release, policy);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    flip(&local, 0, used.iter().take(wiped).map(|&at| (at, cells[at])));
    local.cluster.signal(Role::MemoryServer, 1, Signal::STOP).unwrap();
    begin_upgrade(&mut local);
    eventually("the new nodes have joined", || {
        let status = local.cluster.status();
        status.is_ok_and(|it| it["nodes"] == NODES && release.is_recovered_without_a_server(&it))
    });
    eventually("its table is stale", || local.json("status")["shards_stale"] == 1);
    assert!(problems(&local).contains("still being upgraded"));
    (local, content, earlier)
}

/// Flipped bits can make a slot of an earlier release lead to an older record of its key, which is no less sound.
pub fn one_old_table_gives_no_older_value_and_loses_no_key_while_the_other_is_away(
    release: Release,
) {
    for policy in ["planner", "pooled"] {
        let (mut local, content, earlier) = upgraded_with_one_table(release, policy, 0);
        // Only now is there no log left whose replay would put the slots right again.
        let used =
            cells_of::<1>(&local, 0).into_iter().enumerate().filter(|(_, cell)| is_used(cell));
        let used = Vec::from_iter(used);
        flip(&local, 0, used[..100].iter().copied());
        let misled = used[100..200]
            .iter()
            .map(|&(at, cell)| (at, xor(cell, earlier[at]).map(|bits| bits & LOCATION)));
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

fn try_to_get(local: &Local, key: &[u8]) -> redis::RedisResult<Option<Vec<u8>>> {
    redis::Client::open(format!("redis://{}", local.redis_address(0)))?.get_connection()?.get(key)
}

fn assert_none_is_back(local: &Local, deleted: &Content) {
    for key in deleted.keys() {
        eventually("the key is absent or refused", || match try_to_get(local, key) {
            Ok(Some(_)) => panic!("a deleted key came back"),
            Ok(None) => true,
            Err(error) => error.code() == Some("DATALOSS"),
        });
    }
}

fn assert_refused(local: &Local, content: &Content) {
    for key in content.keys() {
        eventually("the key is refused", || {
            try_to_get(local, key).unwrap_err().code() == Some("DATALOSS")
        });
    }
}

/// Every key is refused, and `status` says what to do, until that is done. It gives the report.
fn accept_last_table(local: &mut Local, release: Release, content: &Content) -> serde_json::Value {
    eventually("it is a problem", || {
        problems(local).contains("only one table of an earlier release")
    });
    assert_refused(local, content);
    local.cluster.add(Role::MemoryServer).unwrap();
    succeeds(&mut local.command("add memory-server-2"));
    let choice = if release.pool_format() < 3 { " --unchecked-logs keep" } else { "" };
    let report = local.json(&format!("accept-loss{choice}"));
    assert_eq!(report["were_lost"], 1);
    report
}

/// Upgrades with only the table on server `last`, and waits until the logs are replayed.
fn upgrade_with_last_table(local: &mut Local, last: usize) {
    local.cluster.restart(Role::MemoryServer, 1 - last).unwrap();
    begin_upgrade(local);
    eventually("the shard has a new steward", || {
        local.cluster.status().is_ok_and(|it| it["nodes"] == NODES && it["shards_recovering"] == 0)
    });
}

/// The slots of one table lead to older records or look unused, and the other table's server restarts.
pub fn a_last_old_table_is_refused_until_it_is_accepted(release: Release) {
    for (policy, last) in [("planner", 0), ("pooled", 0), ("pooled", 1)] {
        let (mut local, content, earlier) = stopped_after_two_writes(release, policy);
        let (cells, used) = tables_alike::<1>(&local, content.len());
        let wrong = |&at: &usize| {
            (at, xor(cells[at], if at % 2 == 0 { earlier[at] } else { cells[at | 15] }))
        };
        flip(&local, last, used.iter().map(wrong));
        upgrade_with_last_table(&mut local, last);
        assert_refused(&local, &content);
        // With the damage undone, the file must have every key. The last node to stop had no heir, so
        // if it wrote the keys, the replay of its log has put some slots right already.
        let now = cells_of::<1>(&local, last);
        let is_left = |&(at, bits): &(usize, Cell)| now[at] == xor(cells[at], bits);
        flip(&local, last, used.iter().map(wrong).filter(is_left));
        assert_only_the_file_has(&mut local, release, &content);
    }
}

/// No key may have a value after the acceptance, and its file must give each its right one.
fn assert_only_the_file_has(local: &mut Local, release: Release, content: &Content) {
    let report = accept_last_table(local, release, content);
    local.wait_serving();
    for key in content.keys() {
        let found = try_to_get(local, key).unwrap();
        assert_eq!(found, None, "a lone table is believed");
    }
    assert_eq!(report["disputed"], content.len());
    succeeds(local.command("load --if-absent").arg(report["disputed_file"].as_str().unwrap()));
    local.assert_holds(0, content);
}

/// The cells have their true versions of then, and any check that they had.
pub fn a_last_table_that_leads_to_older_records_is_not_believed(release: Release) {
    let (mut local, content, earlier) = stopped_after_two_writes(release, "planner");
    let (_, used) = tables_alike::<1>(&local, content.len());
    upgrade_with_last_table(&mut local, 0);
    let cells = cells_of::<1>(&local, 0);
    flip(&local, 0, used.iter().step_by(50).map(|&at| (at, xor(cells[at], earlier[at]))));
    assert_only_the_file_has(&mut local, release, &content);
}

/// A write would change only the first of the two.
pub fn a_doubled_slot_in_a_last_table_undoes_no_later_delete(release: Release) {
    let (mut local, content, _) = stopped_after_two_writes(release, "planner");
    let (cells, mut used) = tables_alike::<1>(&local, content.len());
    used.retain(|&at| !is_used(&cells[at | 15]));
    used.dedup_by_key(|at| *at | 15);
    flip(&local, 0, used.iter().map(|&at| (at | 15, xor(cells[at], cells[at | 15]))));
    upgrade_with_last_table(&mut local, 0);
    assert_only_the_file_has(&mut local, release, &content);
    eventually("all are deleted", || {
        local.redis(0).del::<_, ()>(Vec::from_iter(content.keys())).is_ok()
    });
    assert_none_is_back(&local, &content);
}

/// The tables have grown, segments were cleaned, and nodes were killed and recovered, all under the old release.
pub fn the_last_tables_of_a_pool_that_has_lived_are_saved_whole(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        (spec.shards, spec.expected_keys, spec.memory) = (8, Some(1000), 192 << 20);
        spec.memory_servers = 2;
    });
    let mut stored = Stored::fill(&local, release).without_ids();
    for node in 0..NODES {
        let put = || local.redis(0).set::<_, _, ()>("ballast", vec![1; 1 << 20]).is_ok();
        (0..70).for_each(|_| eventually("a put is stored", put));
        eventually("it is deleted", || local.redis(0).del::<_, ()>("ballast").is_ok());
        stored.change(&local);
        let evictions = local.cluster.status().unwrap()["evictions"].as_u64();
        restart(&mut local, [(Role::Node, node)]);
        eventually("it is recovered", || {
            local.cluster.status().is_ok_and(|it| {
                it["evictions"].as_u64() > evictions
                    && it["nodes"] == NODES
                    && it["shards_recovering"] == 0
            })
        });
    }
    stored.change(&local);
    let evictions = local.cluster.status().unwrap()["evictions"].as_u64().unwrap();
    kill(&mut local, everything_but_the_pool());
    upgrade_with_last_table(&mut local, 0);
    // The old nodes count until they are evicted, and the restarted server is at first only down.
    eventually("the old nodes are recovered, and each table is alone", || {
        let status = local.json("status");
        status["evictions"].as_u64() >= Some(evictions + NODES as u64)
            && status["shards_recovering"] == 0
            && problems(&local).contains("8 shards have only one table")
    });
    let report = local.json("accept-loss --unchecked-logs keep");
    assert!(report["were_lost"].as_u64() > Some(0), "{report}");
    local.wait_serving();
    succeeds(local.command("load --if-absent").arg(report["disputed_file"].as_str().unwrap()));
    stored.assert_keys(&local);
}

/// An unused slot of an earlier release is all zeros, so only the other table tells it from a wiped one.
pub fn zeros_in_an_old_table_make_no_key_absent_while_the_other_is_away(release: Release) {
    for (policy, is_wiped) in [("planner", true), ("pooled", true), ("pooled", false)] {
        let (mut local, content, _) =
            upgraded_with_one_table(release, policy, if is_wiped { 500 } else { 0 });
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
            false => {
                succeeds(&mut local.command("remove memory-server-1"));
                let report = accept_last_table(&mut local, release, &content);
                succeeds(
                    local
                        .command("load --if-absent")
                        .arg(report["disputed_file"].as_str().unwrap()),
                );
            }
        }
        eventually("the keys are served", || {
            read().is_ok_and(|values| {
                values.iter().map(Option::as_ref).eq(content.values().map(Some))
            })
        });
    }
}

pub fn slots_get_their_checks_although_bits_have_flipped_in_one_table(release: Release) {
    for (policy, server) in [("planner", 0), ("pooled", 0), ("pooled", 1)] {
        let mut local = release.cluster_with(policy, |spec| {
            one_shard(spec);
            spec.nodes = NODES;
        });
        let content = local.fill(500);
        let (cells, used) = tables_alike::<1>(&local, content.len());
        kill(&mut local, everything_but_the_pool());
        flip_every_bit(&local, server, &cells, &used);
        upgrade(&mut local);
        local.assert_holds(1, &content);
        eventually("the tables are converted", || local.json("status")["healthy"] == true);
        assert_eq!(redis::cmd("DBSIZE").query(&mut local.redis(0)), Ok(content.len()));
        local.assert_holds(0, &content);
    }
}

/// Both shards' tables have one size, so each slot fits its place in the other, and passes any check it has.
pub fn another_shards_bytes_in_an_old_table_add_no_key_and_cost_none(release: Release) {
    for (keys, server) in [(40, 0), (2000, 1)] {
        let mut local = release.cluster_with("planner", |spec| {
            one_shard(spec);
            (spec.nodes, spec.shards) = (NODES, 2);
            spec.expected_keys = spec.expected_keys.map(|keys| 2 * keys);
        });
        let content = local.fill(keys);
        stop_in_order(&mut local);
        let first = cells_of::<1>(&local, server);
        let bytes = Vec::from_iter(first.iter().flat_map(|[cell]| cell.to_le_bytes()));
        let offset = FIRST_EXTENT + bytes.len() as u64;
        let second = run(&local, server, &[Verb::Read { offset, length: bytes.len() as u32 }]);
        let second = second.as_chunks().0.iter().map(|&cell| [u128::from_le_bytes(cell)]);
        assert_eq!(first.into_iter().chain(second).filter(is_used).count(), keys);
        run(&local, server, &[Verb::Write { offset, bytes: &bytes }]);
        upgrade(&mut local);
        local.assert_holds(0, &content);
        let () = local.redis(0).del(Vec::from_iter(content.keys())).unwrap();
        assert_eq!(local.redis(1).scan::<Vec<u8>>().unwrap().count(), 0);
    }
}

/// Far more slots differ than a steward asks about at once. Among so many keys, about five pairs share a tag.
pub fn a_large_old_table_that_is_wiped_is_mended_from_the_other(release: Release) {
    const KEYS: usize = 200_000;
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        (spec.nodes, spec.expected_keys) = (NODES, Some(KEYS as u64));
    });
    let content = local.fill(KEYS);
    stop_in_order(&mut local);
    // Earlier releases made a bucket for every 12 keys, and a few more.
    let zeros = vec![0; KEYS / 12 * BUCKET_BYTES as usize];
    run(&local, 0, &[Verb::Write { offset: FIRST_EXTENT, bytes: &zeros }]);
    upgrade(&mut local);
    local.assert_holds(0, &content);
}

/// A flipped bit can make a cell with no check pass for one that has it, and look newer than its replay. It then
/// keeps pointing at the killed steward's record, while the other table gets the copy.
pub fn a_slot_that_a_replay_has_passed_over_is_not_lost(release: Release) {
    const LOW_VERSION_BITS: std::ops::Range<u32> = 86..96;
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let content = local.fill(1500);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    kill(&mut local, everything_but_the_pool());
    let flips = Vec::from_iter(used.into_iter().filter_map(|at| {
        let mut bits = LOW_VERSION_BITS.map(|bit| 1 << bit);
        Some((at, [bits.find(|bit| FormerCell(cells[at][0] ^ bit).is_sound())?]))
    }));
    assert!(!flips.is_empty());
    flip(&local, 0, flips);
    upgrade(&mut local);
    local.assert_holds(0, &content);
}

/// The same bytes would be left if the key lived at the copy's place, and the other table had that cell wiped.
pub fn a_stray_copy_of_a_slot_does_not_bring_its_deleted_key_back(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let content = local.fill(1);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    flip(&local, 1, [(used[0] + 1, xor(cells[used[0]], cells[used[0] + 1]))]);
    let () = local.redis(0).del(Vec::from_iter(content.keys())).unwrap();
    stop_in_order(&mut local);
    begin_upgrade(&mut local);
    assert_refused(&local, &content);
    local.json("accept-loss");
    local.wait_serving();
    assert!(content.keys().all(|key| try_to_get(&local, key) == Ok(None)));
}

pub fn stray_copies_bring_no_key_back_beside_noise_in_the_other_table(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let content = local.fill(100);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    let mut buckets = used.chunk_by(|one, other| one / BUCKET_CELLS == other / BUCKET_CELLS);
    let bucket = buckets.find(|it| (2..BUCKET_CELLS - 1).contains(&it.len())).unwrap();
    let free = bucket[0] + bucket.len();
    flip(&local, 1, [free, free + 1].map(|at| (at, xor(cells[at - 2], cells[at]))));
    let () = local.redis(0).del(Vec::from_iter(content.keys())).unwrap();
    stop_in_order(&mut local);
    flip(&local, 0, [(free + 1, [u128::MAX / 7])]);
    begin_upgrade(&mut local);
    assert_none_is_back(&local, &content);
}

/// Damage that shows in one table does not make the other true.
pub fn a_stray_copy_brings_no_key_back_because_the_other_table_has_wiped_cells(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let mut content = local.fill(300);
    let (before, used) = tables_alike::<1>(&local, content.len());
    let live = content.split_off(&content.keys().nth(50).unwrap().clone());
    let () = local.redis(0).del(Vec::from_iter(content.keys())).unwrap();
    stop_in_order(&mut local);
    let (cells, _) = tables_alike::<1>(&local, live.len());
    let (mut wipes, mut copies) = (Vec::new(), Vec::new());
    for bucket in used.chunk_by(|one, other| one / BUCKET_CELLS == other / BUCKET_CELLS) {
        let free = bucket[0] + bucket.len();
        match bucket.iter().find(|&&at| !is_used(&cells[at])) {
            Some(&deleted) => copies.push((free, xor(before[deleted], cells[free]))),
            None => wipes.push((bucket[0], cells[bucket[0]])),
        }
    }
    flip(&local, 0, wipes);
    flip(&local, 1, copies);
    begin_upgrade(&mut local);
    assert_none_is_back(&local, &content);
}

/// Only the whole logs show that the key was not deleted.
pub fn a_slot_that_looks_emptied_in_one_table_is_settled_by_the_logs(release: Release) {
    let (mut local, content, _) = stopped_after_two_writes(release, "planner");
    let (cells, used) = tables_alike::<1>(&local, content.len());
    let emptied = FormerCell::of(Slot::UNUSED.with_version(9));
    flip(&local, 0, [(used[0], xor(cells[used[0]], [emptied.0]))]);
    upgrade(&mut local);
    local.assert_holds(0, &content);
}

/// A stopped pool of one shard in which segments have been cleaned, so that a delete may have left no trace.
fn stopped_after_cleaning(release: Release, keys: usize) -> (Local, Content) {
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        (spec.nodes, spec.memory) = (NODES, 128 << 20);
        spec.expected_keys = spec.expected_keys.max(Some(keys as u64));
    });
    let content = local.fill(keys);
    let put = || local.redis(0).set::<_, _, ()>("ballast", vec![1; 1 << 20]).is_ok();
    (0..150).for_each(|_| eventually("a put is stored", put));
    eventually("it is deleted", || local.redis(0).del::<_, ()>("ballast").is_ok());
    stop_in_order(&mut local);
    (local, content)
}

/// The keys that answer `DATALOSS`, once `count` do. All others must be right.
fn refused_keys(local: &Local, content: &Content, count: usize) -> Content {
    let mut refused = Content::new();
    eventually("the keys are refused", || {
        refused = content.clone();
        refused.retain(|key, value| match try_to_get(local, key) {
            Ok(found) => {
                assert_eq!(found.as_ref(), Some(&*value));
                false
            }
            Err(error) => error.code() == Some("DATALOSS"),
        });
        refused.len() == count
    });
    refused
}

/// Accepts the loss, and returns the file with the values that were in doubt.
fn accept_disputes(local: &mut Local, values: usize) -> String {
    let report = local.json("accept-loss");
    assert_eq!(report["disputed"], values);
    local.wait_serving();
    report["disputed_file"].as_str().unwrap().to_owned()
}

/// Nothing can tell it from a deleted key's stray copy, so only the operator may bring it back.
pub fn a_slot_that_looks_emptied_in_a_cleaned_pool_is_kept_for_the_operator(release: Release) {
    let (mut local, content) = stopped_after_cleaning(release, 40);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    let emptied = FormerCell::of(Slot::UNUSED.with_version(999));
    flip(&local, 0, [(used[7], xor(cells[used[7]], [emptied.0]))]);
    begin_upgrade(&mut local);
    let refused = refused_keys(&local, &content, 1);
    fails(&mut local.command("accept-loss --wait 0 --save-in nowhere"), "gave up waiting");
    assert_refused(&local, &refused);
    let file = accept_disputes(&mut local, 1);
    let mut spared = content.clone();
    spared.retain(|key, _| !refused.contains_key(key));
    local.assert_holds(0, &spared);
    assert!(refused.keys().all(|key| try_to_get(&local, key) == Ok(None)));
    succeeds(local.command("load --if-absent").arg(file));
    local.assert_holds(0, &content);
}

/// Each table has lost another key of one bucket, so each has a value that the other lacks.
pub fn disputed_values_are_saved_from_both_tables(release: Release) {
    let (mut local, content) = stopped_after_cleaning(release, 100);
    let (cells, used) = tables_alike::<1>(&local, content.len());
    let emptied = FormerCell::of(Slot::UNUSED.with_version(999));
    let pair = used.windows(2).find(|it| it[0] / BUCKET_CELLS == it[1] / BUCKET_CELLS).unwrap();
    for (server, &at) in pair.iter().enumerate() {
        flip(&local, server, [(at, xor(cells[at], [emptied.0]))]);
    }
    begin_upgrade(&mut local);
    refused_keys(&local, &content, 2);
    let file = accept_disputes(&mut local, 2);
    succeeds(local.command("load --if-absent").arg(file));
    local.assert_holds(0, &content);
}

/// They are more than a steward keeps track of, so it meets the rest only after the acceptance.
pub fn a_whole_table_of_disputed_slots_costs_no_value(release: Release) {
    const KEYS: usize = 6000;
    let (mut local, content) = stopped_after_cleaning(release, KEYS);
    let emptied = FormerCell::of(Slot::UNUSED.with_version(999)).0.to_le_bytes();
    let bytes = &emptied.repeat(KEYS / 12 * BUCKET_CELLS);
    run(&local, 0, &[Verb::Write { offset: FIRST_EXTENT, bytes }]);
    begin_upgrade(&mut local);
    eventually("it is a problem", || problems(&local).contains("saves the values in doubt"));
    let report = local.json("accept-loss");
    assert!(report["disputed"].as_u64() > Some(5000), "{report}");
    local.wait_serving();
    succeeds(local.command("load --if-absent").arg(report["disputed_file"].as_str().unwrap()));
    local.assert_holds(0, &content);
}

pub fn a_flipped_bit_that_leads_to_an_older_record_costs_no_key(release: Release) {
    let mut local = release.cluster_with("planner", |spec| {
        one_shard(spec);
        spec.nodes = NODES;
    });
    let mut earlier = Vec::<u128>::new();
    let found = (1..1000).find_map(|length| {
        let () = local.redis(0).set("key", vec![1; length]).unwrap();
        let mut last = (0, 0);
        eventually("both tables have the write", || {
            let (cells, used) = tables_alike::<1>(&local, 1);
            last = (used[0], cells[used[0]][0] & LOCATION);
            earlier.last() != Some(&last.1)
        });
        earlier.push(last.1);
        let mut flips = earlier.iter().rev().skip(2).map(|it| it ^ last.1);
        Some((length, last.0, flips.find(|it| it.is_power_of_two())?))
    });
    let (length, position, bit) = found.unwrap();
    stop_in_order(&mut local);
    flip(&local, 0, [(position, [bit])]);
    upgrade(&mut local);
    local.assert_holds(0, &Content::from([("key".into(), vec![1; length])]));
}
