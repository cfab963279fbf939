//! Going on after memory servers have lost data, and a pool that a load has filled.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use hotshard_client::{Error, Store, Trouble};
use hotshard_cluster::{Role, Signal, http_get};
use redis::Commands;

use crate::damage::read_region;
use crate::support::{Content, Local, Running, eventually, fails, succeeds};

fn budget(nth: usize) -> String {
    format!("budget:{nth}")
}

/// Whether `/health` says 200 on a node and on a coordinator.
pub fn health(local: &Local) -> [bool; 2] {
    [Role::Node, Role::Coordinator].map(|role| {
        http_get(local.cluster.process(role, 0).metrics.unwrap(), "/health").unwrap().0 == 200
    })
}

/// Repeats a read for as long as it is refused.
fn read(store: &Store, key: &str) -> Result<Option<Vec<u8>>, Error> {
    let mut result = Err(Error::TryAgain);
    eventually("the key is answered", || {
        result = store.get(key).wait();
        result != Err(Error::TryAgain)
    });
    result
}

fn spend(store: &Store, key: &str, id: usize) -> i64 {
    let mut left = None;
    eventually("the spend ends", || {
        match store.spend_once(key, 1, id.to_string()).wait() {
            Ok(outcome) if outcome.applied => left = Some(outcome.number),
            Err(Error::TryAgain | Error::Unknown) => {}
            other => panic!("{key}: {other:?}"),
        }
        left.is_some()
    });
    left.unwrap()
}

/// With `lose_a_node`, some indexes are lost too, and not only the records.
fn restore_budgets_after_a_power_cut(policy: &str, lose_a_node: bool) {
    const BUDGETS: usize = 300;
    let mut local = Local::with(|spec| {
        spec.add_flags(Role::Coordinator, ["--policy", policy]);
        spec.add_flags(Role::Node, ["--remember-ids=1"]);
    });
    let features = local.fill(3000);
    (0..BUDGETS).for_each(|nth| local.redis(0).set(budget(nth), 1000).unwrap());
    succeeds(&mut local.command("dump budgets.dump --prefix budget:"));
    let bidder = local.embed();
    assert_eq!((bidder.status().trouble, health(&local)), (None, [true; 2]));
    // These turn hot, so stewards cache them and the bidder gets copies.
    let hot = || (0..8).map(|nth| (nth, read(&bidder, &budget(nth))));
    (0..8).for_each(|nth| assert_eq!(spend(&bidder, &budget(nth), 0), 999));
    (0..200).for_each(|_| hot().for_each(drop));

    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    if lose_a_node {
        local.cluster.kill(Role::Node, 2).unwrap();
    }
    eventually("all say that the pool is gone", || {
        bidder.status().trouble == Some(Trouble::NoPool) && health(&local) == [false; 2]
    });
    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    eventually("the loss shows", || bidder.status().trouble == Some(Trouble::DataLost));
    for nth in 0..BUDGETS {
        let found = read(&bidder, &budget(nth));
        assert!(
            found == Err(Error::DataLoss) || nth < 8 && found == Ok(Some("999".into())),
            "{found:?}"
        );
    }
    assert_eq!(health(&local), [false; 2]);

    assert!(local.json("accept-loss")["were_lost"].as_u64() > Some(0));
    // A value that a steward still had is saved, and then the dump's older one must not replace it.
    let saved: BTreeSet<usize> =
        hot().filter(|(_, found)| found.as_ref().unwrap().is_some()).map(|(nth, _)| nth).collect();
    assert_eq!(read(&bidder, "key:7"), Ok(None));
    let () = local.redis(0).set(budget(100), 5).unwrap();
    succeeds(&mut local.command("load budgets.dump --if-absent"));
    eventually("the lost ids' time is over on every steward", || {
        (0..BUDGETS).all(|nth| bidder.spend_once(budget(nth), 0, "probe").wait().is_ok())
    });
    for nth in 0..BUDGETS {
        let left = if nth == 100 { 4 } else { 999 - i64::from(saved.contains(&nth)) };
        assert_eq!(spend(&bidder, &budget(nth), 1), left, "{}", budget(nth));
        assert_eq!(read(&bidder, &budget(nth)), Ok(Some(left.to_string().into())));
    }
    eventually("all is well", || {
        bidder.status().trouble.is_none()
            && health(&local) == [true; 2]
            && local.json("status")["healthy"] == true
    });
    let () = local.redis(0).del(Vec::from_iter((0..BUDGETS).map(budget))).unwrap();
    local.fill(3000);
    local.assert_holds(1, &features);
}

#[test]
fn budgets_are_restored_after_the_whole_pool_is_killed() {
    restore_budgets_after_a_power_cut("planner", false);
}

#[test]
fn budgets_are_restored_after_a_node_is_killed_with_the_pool() {
    restore_budgets_after_a_power_cut("planner", true);
}

#[test]
fn budgets_are_restored_when_no_index_was_in_memory() {
    restore_budgets_after_a_power_cut("pooled", false);
}

/// One budget is set again before the loss is accepted, one is restored, and one is so hot that its
/// record may be saved from a cache while its older ids are not.
#[test]
fn a_repeat_of_a_spend_whose_id_was_lost_is_not_charged_again() {
    let mut local = Local::with(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    let bidder = local.embed();
    let spends = [("set", 1), ("restored", 1), ("hot", 200)];
    for (key, ids) in spends {
        let () = local.redis(0).set(key, 1000).unwrap();
        (0..ids).for_each(|id| _ = spend(&bidder, key, id));
    }
    (0..200).for_each(|_| _ = read(&bidder, "hot"));
    succeeds(&mut local.command("dump budgets.dump"));
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    eventually("the loss shows", || bidder.status().trouble == Some(Trouble::DataLost));
    _ = bidder.put("set", "999").wait();
    succeeds(&mut local.command("accept-loss"));
    succeeds(&mut local.command("load budgets.dump --if-absent"));

    for (key, ids) in spends {
        (0..ids).for_each(|id| assert_not_charged_again(&bidder, key, id));
        assert_eq!(read(&bidder, key), Ok(Some((1000 - ids).to_string().into())));
        eventually("a spend with no id goes on", || bidder.spend(key, 1).wait().is_ok());
    }
}

/// If they took more, a restore would not fit in the pool that held the keys.
#[test]
fn restored_records_take_no_more_room_than_before_and_still_refuse_lost_ids() {
    let mut local = Local::with(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    local.write_rows("budgets.csv", "budget:", 1000, "1000");
    // A batch has its records side by side, so this is the room that one takes.
    let least_gap = |local: &Local| {
        let gaps = (0..2).filter_map(|server| {
            let region = read_region(local, server);
            let starts = Vec::from_iter(memchr::memmem::find_iter(&region, "budget:"));
            starts.windows(2).map(|pair| pair[1] - pair[0]).min()
        });
        gaps.min().expect("one of two servers has each record")
    };
    succeeds(&mut local.command("load budgets.csv"));
    let before = least_gap(&local);
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    let bidder = local.embed();
    eventually("the loss shows", || bidder.status().trouble == Some(Trouble::DataLost));
    succeeds(&mut local.command("accept-loss"));
    succeeds(&mut local.command("load budgets.csv --if-absent"));
    assert_eq!(least_gap(&local), before);

    // Each key still knows of its lost ids once it has been written again, and on another steward.
    let keys = Vec::from_iter((0..100).map(budget));
    for key in &keys {
        eventually("the budget is set", || bidder.put(key, "500").wait().is_ok());
    }
    (0..3).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    for key in &keys {
        assert_not_charged_again(&bidder, key, 0);
        assert_eq!(read(&bidder, key), Ok(Some("500".into())));
    }
}

/// Tries a repeat until it has its first reply or is refused for good.
fn assert_not_charged_again(bidder: &Store, key: &str, id: usize) {
    eventually("the repeat is answered", || {
        match bidder.spend_once(key, 1, id.to_string()).wait() {
            Ok(outcome) => assert_eq!(outcome.number, 999 - id as i64, "{key}"),
            Err(Error::DataLoss) => {}
            Err(_) => return false,
        }
        true
    });
}

#[test]
fn spends_that_come_while_a_loss_is_accepted_do_not_hide_the_lost_ids() {
    let mut local = Local::with(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    let bidder = local.embed();
    for nth in 0..200 {
        let () = local.redis(0).set(budget(nth), 1000).unwrap();
        spend(&bidder, &budget(nth), 0);
    }
    succeeds(&mut local.command("dump budgets.dump"));
    let all = || {
        [Role::MemoryServer, Role::Node].into_iter().flat_map(|it| (0..3).map(move |nth| (it, nth)))
    };
    all().for_each(|(role, nth)| local.cluster.kill(role, nth).unwrap());
    all().for_each(|(role, nth)| local.cluster.restart(role, nth).unwrap());
    eventually("the loss shows", || read(&bidder, &budget(0)) == Err(Error::DataLoss));
    let mut accepting = Running::start(&mut local.command("accept-loss --wait 60"));
    while accepting.0.try_wait().unwrap().is_none() {
        let spends = Vec::from_iter((0..200).map(|nth| bidder.spend_once(budget(nth), 5, "later")));
        spends.into_iter().for_each(|it| _ = it.wait());
    }
    assert!(accepting.0.wait().unwrap().success());
    succeeds(&mut local.command("load budgets.dump --if-absent"));
    (0..200).for_each(|nth| assert_not_charged_again(&bidder, &budget(nth), 0));
}

#[test]
fn a_node_that_has_yet_to_reach_the_pool_is_not_ready() {
    let local = Local::start();
    (0..3).for_each(|nth| local.cluster.signal(Role::MemoryServer, nth, Signal::STOP).unwrap());
    // It stops waiting only when the coordinators have given the servers up.
    let bidder = local.embed();
    assert_ne!(bidder.status().trouble, None);
    assert!(local.json("status")["memory_servers"].as_u64() < Some(3));
    (0..3).for_each(|nth| local.cluster.signal(Role::MemoryServer, nth, Signal::CONT).unwrap());
    eventually("it serves", || bidder.status().trouble.is_none());
}

#[test]
fn accepting_a_loss_keeps_what_survived_and_gives_up_no_server_unasked() {
    let mut local = Local::with(|spec| (spec.memory_servers, spec.segment_bytes) = (5, 4 << 20));
    let pair = |nth: usize| (format!("key:{nth}").into(), format!("{nth:10}").repeat(1000).into());
    let mut content: Content = (0..12_000).map(pair).collect();
    for pairs in Vec::from_iter(&content).chunks(100) {
        let () = local.redis(0).mset(pairs).unwrap();
    }
    assert_eq!(local.json("accept-loss")["were_lost"], 0);
    local.assert_holds(0, &content);

    // Three of the ten pairs of servers are away, and the keys fill thirty segments.
    (0..3).for_each(|nth| local.cluster.signal(Role::MemoryServer, nth, Signal::STOP).unwrap());
    fails(&mut local.command("accept-loss --wait 8"), "--give-up-down-servers");
    (0..3).for_each(|nth| local.cluster.signal(Role::MemoryServer, nth, Signal::CONT).unwrap());
    local.wait_serving();
    local.assert_holds(0, &content);

    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    succeeds(&mut local.command("accept-loss --give-up-down-servers"));
    let bidder = local.embed();
    content.retain(|key, _| read(&bidder, str::from_utf8(key).unwrap()).unwrap().is_some());
    assert!((3000..12_000).contains(&content.len()), "{} keys are left", content.len());
    local.assert_holds(0, &content);
}

#[test]
fn accepting_a_loss_waits_for_servers_that_are_slow_to_start() {
    let mut local = Local::start();
    local.fill(100);
    (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    eventually("the pool is gone", || local.json("status")["memory_servers"] == 0);
    let mut accepting = Running::start(local.command("accept-loss").stderr(Stdio::piped()));
    let notes = BufReader::new(accepting.0.stderr.take().unwrap()).lines();
    let waits = notes.filter(|note| note.as_ref().unwrap().contains("waiting up to"));
    assert_eq!(waits.take(2).count(), 2);

    (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    eventually("it ends", || accepting.0.try_wait().unwrap().is_some());
    assert!(accepting.0.wait().unwrap().success());
    assert_eq!(local.json("status")["lost"], 0);
}

#[test]
fn a_load_that_is_too_large_leaves_room_to_spend_and_overwrite() {
    const MEMORY: usize = 256 << 20;
    let local = Local::with(|spec| (spec.memory, spec.segment_bytes) = (MEMORY as u64, 4 << 20));
    let (bidder, value) = (local.embed(), "x".repeat(10_000));
    let () = local.redis(0).set(budget(0), 1_000_000).unwrap();
    local.write_rows("large.csv", "feature:", 2 * MEMORY / value.len(), &value);
    fails(&mut local.command("load large.csv"), "full");
    // The load's own nodes have left, so the reserve has shrunk a little.
    let mut extra = (0..).map(|nth| bidder.put(format!("extra:{nth}"), &*value).wait());
    eventually("status warns", || {
        extra.find(|result| *result == Err(Error::OutOfMemory));
        local.json("status")["warnings"].to_string().contains("crowded")
    });

    // Together these write more than is free, so the cleaner must keep up.
    for nth in 1..=MEMORY / 2 / value.len() {
        assert_eq!(spend(&bidder, &budget(0), nth), 1_000_000 - nth as i64);
        eventually("the overwrite ends", || {
            match bidder.put(format!("feature:{}", nth % 2000), &*value).wait() {
                Err(Error::TryAgain | Error::Unknown) => false,
                result => result.unwrap().applied,
            }
        });
    }
    let () =
        local.redis(0).del(Vec::from_iter((0..5000).map(|nth| format!("feature:{nth}")))).unwrap();
    eventually("new keys are taken again", || bidder.put("new", "1").wait().is_ok());
}

/// The nodes are too small for the index, so they have hot values in their caches and not their slots.
#[test]
fn accepting_the_loss_of_pooled_shards_keeps_the_values_that_are_cached() {
    const SHARDS: u32 = 64;
    let mut local = Local::with(|spec| {
        (spec.node_memory, spec.shards, spec.expected_keys) = (8 << 20, SHARDS, Some(2_000_000));
        spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
    });
    let keys = Vec::from_iter((0..300).map(budget));
    let mut redis = local.redis(0);
    let mut values = || {
        let mut reads = redis::pipe();
        keys.iter().for_each(|key| _ = reads.cmd("HS.MGET").arg((20_000, key)));
        let replies: Vec<Vec<redis::Value>> = reads.query(&mut redis).unwrap_or_default();
        Vec::from_iter(replies.into_iter().map(|mut reply| reply.remove(0)))
    };
    let whole = redis::Value::BulkString("1000".into());
    let (budgets, mut cached) = (Vec::from_iter(keys.iter().map(|key| (key, 1000))), 0);
    // A busy machine may cost a node its lease, and so its cache.
    eventually("values outlive the pool in a cache", || {
        let _ = local.command("accept-loss").output();
        (0..6).for_each(|_| _ = local.redis(0).mset::<_, _, ()>(&budgets));
        (0..3).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
        (0..3).for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
        eventually("all tables are lost", || {
            values();
            local.cluster.status().is_ok_and(|it| it["lost"].as_u64() >= Some(SHARDS.into()))
        });
        cached = values().iter().filter(|&value| *value == whole).count();
        cached > 0
    });
    let mut accept = Running::start(&mut local.command("accept-loss"));
    let mut absent = BTreeSet::new();
    eventually("the loss is accepted", || {
        for (key, value) in keys.iter().zip(values()) {
            assert!(value != whole || !absent.contains(key), "{key} came back");
            absent.extend((value == redis::Value::Nil).then_some(key));
        }
        accept.0.try_wait().unwrap().is_some_and(|status| status.success())
    });
    let store = local.embed();
    let saved =
        || Vec::from_iter(keys.iter().filter_map(|key| Some((key, read(&store, key).unwrap()?))));
    let before = saved();
    assert!(!before.is_empty(), "none of {cached} cached keys is left");
    assert!(before.iter().all(|(key, value)| value == b"1000" && !absent.contains(key)));
    // They are in the pool again, and not only in the caches.
    (0..3).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    (0..3).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    assert_eq!(saved(), before);
}
