//! `ledger`, `tail` and `restore`.

mod last_changes;
mod loading;
mod named;
mod restoring;
mod traffic;

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hotshard_client::{Write, WriteId};
use hotshard_cluster::{PortRange, Role, Signal, http_get};
use hotshard_control::{Era, Request, Status};
use hotshard_coordinator::admin::Client;
use hotshard_format::ids::MapVersion;
use hotshard_format::write::Restoring;
use hotshard_ledger::{Present, Saved};
use hotshard_map::{Guard, RestoreStep, Run};
use redis::{Connection, FromRedisValue};
use serde_json::{Value, json};

use crate::damage::{damage, problems};
use crate::support::{Local, Running, eventually, fails, hotshard, succeeds};

#[track_caller]
fn ask<T: FromRedisValue>(redis: &mut Connection, line: &str) -> T {
    let (name, words) = line.split_once(' ').unwrap();
    let mut answer = None;
    eventually(line, || {
        match redis::cmd(name).arg(Vec::from_iter(words.split(' '))).query(redis) {
            Err(error) if error.code() == Some("TRYAGAIN") => false,
            result => answer.replace(result.unwrap()).is_none(),
        }
    });
    answer.unwrap()
}

fn with_ledger() -> Local {
    Local::with(|spec| spec.ledger = vec!["budget:".into(), "user:".into()])
}

/// The next `count` lines, without their times and places.
#[track_caller]
fn tail(local: &Local, ledger: &str, count: usize) -> Vec<Value> {
    let mut lines = Vec::<Value>::new();
    eventually("the ledger has the changes", || {
        let mut command = hotshard(["tail", ledger, &format!("--cursor={ledger}.cursor")]);
        lines.extend(
            succeeds(command.current_dir(&local.dir))
                .lines()
                .map(|it| it.parse::<Value>().unwrap()),
        );
        lines.len() >= count
    });
    for name in ["time_ms", "block", "line"] {
        lines
            .iter_mut()
            .for_each(|line| assert!(line.as_object_mut().unwrap().remove(name).is_some()));
    }
    lines
}

#[test]
fn each_kind_of_change_is_in_the_feed_and_nothing_else_is() {
    let local = with_ledger();
    let redis = &mut local.redis(0);
    let far = 4_000_000_000_000u64;
    let steps = [
        ("SET other 1", json!(null)),
        ("SET budget:é 100", json!({"op": "set", "value": "100"})),
        (
            "HS.SPEND budget:é 70 bid-1",
            json!({"op": "spend", "id": "bid-1", "amount": 70, "value": 30}),
        ),
        ("HS.SPEND budget:é 70 bid-1", json!(null)),
        ("HS.SPEND budget:é 70 bid-2", json!(null)),
        ("SET budget:é 5 NX", json!(null)),
        (
            "HS.INCRBY budget:é 5 refund",
            json!({"op": "increment", "id": "refund", "amount": 5, "value": 35}),
        ),
        ("INCRBYFLOAT budget:é 0.5", json!({"op": "increment", "amount": "0.5", "value": "35.5"})),
        ("PEXPIREAT budget:é 4000000000000", json!({"op": "ttl", "expires_at_ms": far})),
        ("DEL budget:é", json!({"op": "delete"})),
        ("DEL budget:é", json!(null)),
        ("HSET budget:é a 1 b 2", json!({"op": "hset", "fields": {"a": "1", "b": "2"}})),
        (
            "HINCRBY budget:é a 2",
            json!({"op": "hincrement", "field": "a", "amount": 2, "value": 3}),
        ),
        ("HDEL budget:é b", json!({"op": "hdel", "fields": {"b": ""}})),
        (
            "HS.HSPEND budget:é bid-3 a 2",
            json!({"op": "hspend", "id": "bid-3", "spends": [{"field": "a", "amount": 2, "value": 1}]}),
        ),
        (
            "HPEXPIREAT budget:é 4000000000000 FIELDS 1 a",
            json!({"op": "httl", "fields": {"a": ""}, "fields_expire_at_ms": far}),
        ),
        ("DEL budget:é", json!({"op": "delete"})),
        ("SADD budget:é b a", json!({"op": "sadd", "members": ["a", "b"]})),
        ("SADD budget:é a", json!(null)),
        ("SADD budget:é a c", json!({"op": "sadd", "members": ["c"]})),
        ("SREM budget:é a d", json!({"op": "srem", "members": ["a"]})),
    ];
    steps.iter().for_each(|(line, _)| ask::<()>(redis, line));
    let mut expected =
        Vec::from_iter(steps.map(|(_, line)| line).into_iter().filter(|it| !it.is_null()));
    expected.iter_mut().for_each(|line| line["key"] = "budget:é".into());
    assert_eq!(tail(&local, "ledger-0", expected.len()), expected);

    ask::<()>(redis, "SET user:1 x PX 20");
    assert_eq!(tail(&local, "ledger-0", 2)[1..], [json!({"key": "user:1", "op": "expire"})]);
    ask::<()>(redis, "HSETEX user:2 PX 20 FIELDS 1 f x");
    let expired = json!({"key": "user:2", "op": "hexpire", "fields": {"f": ""}});
    assert_eq!(tail(&local, "ledger-0", 2)[1..], [expired]);
    fails(&mut local.command("ledger --data ledger-0 --prefix x"), "another ledger is using it");
    fails(&mut hotshard(["tail", "/nowhere"]), "give the folder of a ledger");
}

#[test]
fn each_pipelined_write_of_one_key_has_its_own_line() {
    let local = with_ledger();
    let (mut pipe, mut expected) = (redis::pipe(), Vec::new());
    for value in ["a", "b", &"c".repeat(20_000), &"d".repeat(20_000), "0"] {
        pipe.set("budget:1", value);
        expected.push(json!({"key": "budget:1", "op": "set", "value": value}));
    }
    for (by, sum) in [(1, 1), (2, 3), (4, 7)] {
        pipe.incr("budget:1", by);
        expected.push(json!({"key": "budget:1", "op": "increment", "amount": by, "value": sum}));
    }
    pipe.del("budget:1").exec(&mut local.redis(0)).unwrap();
    expected.push(json!({"key": "budget:1", "op": "delete"}));
    let mut lines = Vec::new();
    while lines.last() != expected.last() {
        lines.extend(tail(&local, "ledger-0", 1));
    }
    assert_eq!(lines.len(), expected.len());
    assert_eq!(lines, expected);
}

fn spend_9000_times(local: &Local) {
    spend_many_times(local, "budget:busy", 9000);
}

fn spend_many_times(local: &Local, key: &str, count: u32) {
    let store = local.embed();
    for first in (0..count).step_by(1000) {
        let spend =
            |nth: u32| Write::SpendOnce { amount: 1, id: WriteId::new(nth.to_string()).unwrap() };
        let list = Write::Atomic((first..first + 1000).map(spend).collect());
        eventually("the spends are taken", || store.write(key, list.clone()).wait().is_ok());
    }
    store.leave(crate::support::PATIENCE);
}

fn is_refused_as_lost(redis: &mut Connection, line: &str) -> bool {
    let mut code = None;
    eventually(line, || {
        let result = redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).exec(redis);
        code = result.err().and_then(|error| error.code().map(str::to_owned));
        code.as_deref() != Some("TRYAGAIN")
    });
    code.as_deref() == Some("DATALOSS")
}

#[test]
fn budgets_deletes_and_ids_come_back_after_a_power_cut() {
    let mut local = with_ledger();
    let redis = &mut local.redis(0);
    ask::<()>(redis, "MSET budget:1 1000 budget:2 1000 budget:busy 10000 user:1 x feature y");
    succeeds(&mut local.command("dump old.dump"));
    for line in [
        "HS.SPEND budget:1 900 bid-1",
        "HS.SPEND budget:2 1 bid-1",
        "DEL user:1",
        "HSET user:2 a 3 b 9",
        "HS.HSPEND user:2 bid-1 a 2 b 2",
    ] {
        ask::<()>(redis, line);
    }
    spend_9000_times(&local);
    tail(&local, "ledger-0", 9009);
    assert_eq!(local.json("restore ledger-0")["restored"], 0);

    restoring::cut_power(&mut local);
    assert!(succeeds(&mut local.command("accept-loss")).contains("hotshard restore"));
    local.wait_serving();
    let is_awaited = || local.json("status")["problems"].to_string().contains("hotshard restore");
    assert!(is_awaited());
    let (data, dump) = (local.path("ledger-0"), local.path("old.dump"));
    let check = |cluster: &Local, of_second: i64| {
        let redis = &mut cluster.redis(1);
        assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND budget:1 900 bid-1"), (1, 100));
        assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND budget:1 30 bid-2"), (1, 70));
        assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND budget:2 1 bid-1"), (1, 999));
        assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND budget:2 0 bid-2"), (1, of_second));
        assert_eq!(ask::<[i64; 3]>(redis, "HS.HSPEND user:2 bid-1 a 2 b 2"), [1, 1, 7]);
        for nth in [0, 4500, 8999] {
            assert_eq!(
                ask::<(i64, i64)>(redis, &format!("HS.SPEND budget:busy 1 {nth}")),
                (1, 9999 - nth)
            );
        }
        let values: (i64, Option<String>, String) = ask(redis, "MGET budget:busy user:1 feature");
        assert_eq!((values, ask(redis, "HGET user:2 a")), ((1000, None, "y".into()), 1));
    };
    ask::<()>(&mut local.redis(0), "SET budget:2 5000");
    assert_eq!(local.json("load old.dump --if-absent")["skipped"], 4);
    // A restore has come only as far as the first list of a key's ids.
    let (store, saved) = (local.embed(), Saved::open(&data).unwrap());
    let (keys, folder) = (saved.selection.clone(), saved.identity);
    drop(saved);
    let run = Run { id: 1, keys, folder, guard: Guard::Lost, has_ended: false, lacked_ids: None };
    let begin =
        RestoreStep::Begin(run, store.with_map(|it| it.feed.restores.clone()).unwrap().into());
    let admin = Client::new(
        local.cluster.manifest().coordinators().iter().map(ToString::to_string).collect(),
        None,
    );
    admin.carry_out(Request::Restore(begin), drop).unwrap();
    let head = Write::Restoring(Restoring { run: 1, up_to: None, lacks_ids: false });
    let first = Write::Atomic(vec![head, Write::Remember([1; _])]);
    eventually("the list is taken", || store.write("budget:busy", first.clone()).wait().is_ok());
    store.leave(crate::support::PATIENCE);
    eventually("a later id is refused", || {
        is_refused_as_lost(&mut local.redis(0), "HS.SPEND budget:busy 1 8999")
    });
    // Each of these would leave a wrong balance, or be undone.
    for line in [
        "INCRBY budget:1 5",
        "INCRBY budget:busy 5",
        "SET budget:1 5 NX",
        "HINCRBY user:2 a 1",
        "GETDEL budget:1",
    ] {
        assert!(is_refused_as_lost(&mut local.redis(0), line), "{line}");
    }
    assert_eq!(ask::<i64>(&mut local.redis(0), "INCRBY budget:2 0"), 5000);
    let summary = local.json("restore ledger-0");
    assert!(!is_awaited());
    assert_eq!(["restored", "deleted", "ids"].map(|it| summary[it].clone()), [3, 1, 9004]);
    check(&local, 5000);
    // A key that the ledger has not heard of had no ids, but any other may have had some.
    let redis = &mut local.redis(2);
    ask::<()>(redis, "MSET budget:new 9 unfollowed 9");
    assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND budget:new 1 bid-1"), (1, 8));
    assert!(is_refused_as_lost(redis, "HS.SPEND unfollowed 1 bid-1"));

    // The ledger has followed the restore, and now serves a new cluster that was loaded first.
    restoring::settle(&local);
    let Local { cluster, dir: _dir } = local;
    drop(cluster);
    let new = Local::start();
    succeeds(new.command("load").arg(&dump));
    fails(new.command("restore").arg(&data), "other values for 4 keys");
    succeeds(new.command("restore --replace").arg(data));
    succeeds(new.command("load").arg(dump));
    check(&new, 5000);
}

#[test]
fn a_second_restore_undoes_no_delete() {
    let old = with_ledger();
    ask::<()>(&mut old.redis(0), "SET budget:1 100");
    ask::<()>(&mut old.redis(0), "HSET user:1 a 1");
    tail(&old, "ledger-0", 2);
    let data = old.path("ledger-0");
    let Local { cluster, dir: _dir } = old;
    drop(cluster);
    let new = Local::start();
    for (line, restored) in [("restore", 2), ("restore", 0)] {
        let text = succeeds(new.command(line).arg(&data));
        assert_eq!(ask::<i64>(&mut new.redis(0), "DEL budget:1 user:1"), restored, "{text}");
        assert_eq!(text.contains("No key of this ledger waits"), restored == 0, "{text}");
    }
    fails(new.command("restore --replace").arg(&data), "restored already");
    assert_eq!(ask::<i64>(&mut new.redis(0), "EXISTS budget:1 user:1"), 0);
}

/// The busy budget loses its steward and the first chunk of its ids, which is then accepted.
fn lose_a_chunk(local: &mut Local) {
    change_stewards(local);
    let chunk = "budget:busy\0\0\0\0\0\0\0\0";
    // The cleaner may copy it meanwhile.
    eventually("no copy is left", || {
        (0..6).filter(|nth| damage(local, nth % 3, chunk)).count() == 0
    });
    eventually("the loss shows", || {
        is_refused_as_lost(&mut local.redis(0), "HS.SPEND budget:busy 1 new")
            && problems(local).contains("no good replica")
    });
    succeeds(&mut local.command("accept-loss"));
}

fn with_a_busy_budget() -> Local {
    let local = Local::with(|spec| {
        (spec.ledger, spec.memory) = (vec!["budget:".into()], 128 << 20);
        spec.add_flags(Role::Node, ["--remember-ids=3600"]);
    });
    ask::<()>(&mut local.redis(0), "SET budget:busy 10001");
    ask::<()>(&mut local.redis(0), "HS.SPEND budget:busy 1 first");
    tail(&local, "ledger-0", 2);
    local
}

/// Its log is trimmed too, so that no recovery meets the damage.
fn change_stewards(local: &mut Local) {
    for node in 0..3 {
        local.cluster.signal(Role::Node, node, Signal::TERM).unwrap();
        local.cluster.wait_exit(Role::Node, node, crate::support::PATIENCE).unwrap();
        local.cluster.restart(Role::Node, node).unwrap();
        local.wait_serving();
    }
}

#[test]
fn a_budget_that_outlived_some_ids_and_its_steward_takes_spends_once_it_is_restored() {
    let mut local = with_a_busy_budget();
    spend_9000_times(&local);
    tail(&local, "ledger-0", 9000);
    lose_a_chunk(&mut local);
    assert_eq!(local.json("restore ledger-0")["restored"], 0);
    for (id, left) in [("new", 999), ("newer", 998)] {
        let (redis, line) = (&mut local.redis(0), format!("HS.SPEND budget:busy 1 {id}"));
        eventually("a new id is taken", || !is_refused_as_lost(redis, &line));
        assert_eq!(ask::<(i64, i64)>(redis, &line), (1, left));
        for nth in (0..9000).step_by(250) {
            let repeat = format!("HS.SPEND budget:busy 1 {nth}");
            assert_eq!(ask::<(i64, i64)>(redis, &repeat), (1, 9999 - nth));
        }
        change_stewards(&mut local);
    }
}

#[test]
fn a_ledger_that_lacks_the_lost_ids_vouches_for_none_however_often_it_is_restored() {
    let mut local = with_a_busy_budget();
    local.cluster.kill(Role::Ledger, 0).unwrap();
    spend_9000_times(&local);
    lose_a_chunk(&mut local);
    let redis = &mut local.redis(0);
    assert!(is_refused_as_lost(redis, "INCRBY budget:new 1"));
    succeeds(&mut local.command("accept-loss --no-restore"));
    eventually("a new key is taken", || !is_refused_as_lost(redis, "INCRBY budget:new 1"));
    fails(&mut local.command("restore ledger-0"), "were given up");
    for _ in 0..2 {
        succeeds(&mut local.command("restore ledger-0 --stale"));
        eventually("it is refused", || is_refused_as_lost(redis, "HS.SPEND budget:busy 1 500"));
    }
    assert_eq!(ask::<i64>(redis, "GET budget:busy"), 1000);
}

#[test]
fn a_ledger_with_an_old_disk_has_a_gap_and_its_consumer_is_told() {
    let mut local = with_ledger();
    let copy = |local: &mut Local, from: &str, to: &str| {
        local.cluster.kill(Role::Ledger, 0).unwrap();
        let _ = std::fs::remove_dir_all(local.path(to));
        succeeds(std::process::Command::new("cp").args(["-a", from, to]).current_dir(&local.dir));
        local.cluster.restart(Role::Ledger, 0).unwrap();
    };
    copy(&mut local, "ledger-0", "old");
    // Segments are filled, read and let go.
    let (redis, large) = (&mut local.redis(0), format!("SET budget:1 {}", "x".repeat(500_000)));
    for _ in 0..20 {
        ask::<()>(redis, &large);
        tail(&local, "ledger-0", 1);
    }
    copy(&mut local, "old", "ledger-0");
    let mut command = hotshard(["tail", "ledger-0", "--cursor=ledger-0.cursor"]);
    fails(command.current_dir(&local.dir), "gone back to an older state");
    std::fs::remove_file(local.path("ledger-0.cursor")).unwrap();
    assert_eq!(tail(&local, "ledger-0", 1), [json!({"key": "", "op": "gap"})]);
}

#[test]
fn a_drain_leaves_two_replicas_of_what_is_kept_for_a_ledger() {
    let mut local =
        Local::with(|spec| (spec.ledger, spec.memory) = (vec!["budget:".into()], 256 << 20));
    local.cluster.kill(Role::Ledger, 0).unwrap();
    (0..30).for_each(|nth| ask::<()>(&mut local.redis(0), &format!("SET budget:{nth} 9")));
    change_stewards(&mut local);
    let (store, large) = (local.embed(), format!("SET other {}", "x".repeat(500_000)));
    let kept = || store.with_map(|map| map.feed.retained.clone()).unwrap_or_default();
    eventually("a segment is cleaned and kept", || {
        (0..10).for_each(|_| ask::<()>(&mut local.redis(0), &large));
        !kept().is_empty()
    });
    let server = kept().into_values().next().unwrap().replicas[0].server;
    let address = store.with_map(|map| map.servers.clone()).unwrap()[&server].address.clone();
    succeeds(&mut local.command(&format!("drain {address}")));
    let (status, kept) = (local.json("status"), kept());
    store.leave(crate::support::PATIENCE);
    assert!(!kept.is_empty() && status["under_replicated"] == 0, "{kept:?} are kept: {status}");
}

#[test]
fn a_paused_restore_does_not_fill_the_disk() {
    let local = Local::with(|spec| spec.memory = 256 << 20);
    let _ledger = scanned(&local, "--data a --retention-size 8MiB");
    let log = || local.path("a/values.db-wal").metadata().unwrap();
    // Each round changes 16 MB of values.
    let log_after = |round: u8| {
        let (redis, before) = (&mut local.redis(0), log().modified().unwrap());
        let value = round.to_string().repeat(400_000);
        (0..40).for_each(|nth| ask::<()>(redis, &format!("SET key:{nth} {value}")));
        eventually("the ledger folds some of it", || log().modified().unwrap() != before);
        log().len()
    };
    // A snapshot that is small would be read from its cache.
    let size = |name| local.path(name).metadata().unwrap().len();
    eventually("the values are large", || log_after(0) > 0 && size("a/values.db") > 12 << 20);
    let paused = Saved::open(&local.path("a")).unwrap();
    let longest = (1..=8).map(log_after).max().unwrap();
    assert!(longest < 80 << 20, "the log has {longest} bytes");

    let status =
        Status { era: Some(Era::new(1, MapVersion(0))), leading: true, ..Status::default() };
    let error = paused.each_value(Present::of(&status).unwrap(), |_, _| {}).unwrap_err();
    assert!(error.to_string().contains("stood still"), "{error}");
    drop(paused);
    Saved::open(&local.path("a")).unwrap();
}

/// Starts a ledger, and waits until its scan has ended.
fn scanned(local: &Local, flags: &str) -> Running {
    scanned_with(local, &format!("--prefix key: {flags}"))
}

fn scanned_with(local: &Local, flags: &str) -> Running {
    let ports = PortRange::reserve(1).unwrap();
    let metrics = SocketAddr::from(([127, 0, 0, 1], ports.first()));
    let line = format!("ledger --metrics {metrics} {flags}");
    let ledger = Running::start(&mut local.command(&line));
    eventually("the ledger has scanned", || {
        matches!(http_get(metrics, "/ready"), Ok((200, _)))
            && http_get(metrics, "/metrics")
                .is_ok_and(|it| it.1.contains("hotshard_ledger_scanning 0"))
    });
    ledger
}

#[test]
fn late_ledgers_share_keys_out_and_one_that_was_away_for_too_long_says_so() {
    let local = Local::with(|spec| spec.memory = 128 << 20);
    let mut content = local.fill(300);
    let mut ledgers = ["--data a --part 1/2", "--data b --part 2/2"].map(|it| scanned(&local, it));
    let gap = || [json!({"key": "", "op": "gap"})];
    assert_eq!([tail(&local, "a", 1), tail(&local, "b", 1)], [gap(), gap()]);

    assert!(ledgers[0].stop(Signal::TERM));
    let before_scan = ["a/values.db", "a/values.db-wal"].map(|name| local.path(name));
    let before_scan = before_scan.map(|path| (std::fs::read(&path).unwrap(), path));
    let redis = &mut local.redis(0);
    for key in BTreeSet::from_iter(content.keys().step_by(7).cloned()) {
        ask::<()>(redis, &format!("DEL {}", key.escape_ascii()));
        content.remove(&key);
    }
    let large = format!("SET key:large {}", "x".repeat(200_000));
    eventually("the pool gives the ledger up", || {
        (0..20).for_each(|_| ask::<()>(redis, &large));
        local.json("status")["ledgers"] == 1
    });
    ask::<()>(redis, "DEL key:large");
    let warns = || local.json("status")["warnings"].to_string().contains("will have a gap");
    eventually("status warns of the dropped ledger", warns);
    ledgers[0] = scanned(&local, "--data a --part 1/2");
    eventually("status knows that it is back", || !warns());
    assert_eq!(tail(&local, "a", 1), gap());
    assert!(ledgers[1].stop(Signal::TERM));
    ledgers[1] = scanned(&local, "--data b --part 2/2");

    assert!(ledgers[0].stop(Signal::TERM));
    let Local { cluster, dir } = local;
    drop((ledgers, cluster));
    let new = Local::start();
    for name in ["a", "b"] {
        let restored =
            new.json(&format!("restore {}", dir.path().join(name).display()))["restored"].as_u64();
        assert!((80..180).contains(&restored.unwrap()));
    }
    new.assert_holds(0, &content);

    // SQLite takes damage in its log for a torn write, and so goes back to an older state.
    before_scan.into_iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    fails(new.command("restore").arg(dir.path().join("a")), "lacks what a scan had found");
}
