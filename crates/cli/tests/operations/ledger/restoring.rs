//! What `restore` stores, keeps and refuses.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Instant;

use hotshard_client::REQUEST_LIMIT;
use hotshard_cluster::{Role, Spec, http_get};
use hotshard_map::Map;

use super::{ask, is_refused_as_lost, tail, with_ledger};
use crate::support::{Local, Running, eventually, fails, hotshard, succeeds};

fn lag(local: &Local) -> Option<f64> {
    let (_, text) = http_get(local.cluster.process(Role::Ledger, 0).metrics?, "/metrics").ok()?;
    text.lines().find_map(|it| it.strip_prefix("hotshard_ledger_lag_seconds "))?.parse().ok()
}

/// Waits until the ledger has all that was written so far, and needs no scan.
pub fn settle(local: &Local) {
    catch_up(local, "hotshard_ledger_scanning 0");
}

/// Waits until the ledger has all that is left of the changes so far, and its metrics have this text.
pub fn catch_up(local: &Local, text: &str) {
    let (metrics, began) =
        (local.cluster.process(Role::Ledger, 0).metrics.unwrap(), Instant::now());
    eventually("the ledger has caught up", || {
        let waited = began.elapsed().saturating_sub(REQUEST_LIMIT).as_secs_f64();
        lag(local).is_some_and(|lag| lag < waited)
            && http_get(metrics, "/metrics").is_ok_and(|it| it.1.contains(text))
            && matches!(http_get(metrics, "/ready"), Ok((200, _)))
    });
}

/// Empties the pool and every cache.
pub fn cut_power(local: &mut Local) {
    (0..3).for_each(|server| local.cluster.kill(Role::MemoryServer, server).unwrap());
    (0..3).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    (0..3).for_each(|server| local.cluster.restart(Role::MemoryServer, server).unwrap());
}

pub fn lose_all(local: &mut Local) {
    cut_power(local);
    succeeds(&mut local.command("accept-loss"));
    local.wait_serving();
}

fn write(local: &Local, lines: &[&str]) {
    lines.iter().for_each(|line| ask::<()>(&mut local.redis(0), line));
}

fn budgets<const N: usize>(local: &Local) -> [Option<i64>; N] {
    std::array::from_fn(|nth| ask(&mut local.redis(1), &format!("GET budget:{nth}")))
}

/// A cluster whose ledger died once it had a budget of 1000.
fn with_dead_ledger() -> Local {
    let mut local = with_ledger();
    write(&local, &["SET budget:0 1000"]);
    tail(&local, "ledger-0", 1);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    local
}

/// An empty cluster with no ledger. Its folder `old` is that of a ledger which saw these writes.
pub fn new_cluster_after(lines: &[&str]) -> Local {
    let old = with_ledger();
    write(&old, lines);
    tail(&old, "ledger-0", lines.len());
    let Local { cluster, dir } = old;
    drop(cluster);
    let new = Local::start();
    fs::rename(dir.path().join("ledger-0"), new.path("old")).unwrap();
    new
}

#[test]
fn deletes_and_expiries_after_the_loss_stand_although_the_ledger_has_not_seen_them() {
    let mut local = Local::with(|spec: &mut Spec| {
        spec.ledger = vec!["budget:".into()];
        spec.add_flags(Role::Node, ["--remember-ids=1"]);
    });
    write(&local, &["MSET budget:0 9 budget:1 9 budget:2 9 budget:3 9 budget:4 9"]);
    tail(&local, "ledger-0", 5);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    lose_all(&mut local);
    write(
        &local,
        &[
            "DEL budget:0",
            "SET budget:1 1",
            "DEL budget:1",
            "SET budget:2 1 PX 1",
            "SET budget:3 1",
        ],
    );
    // Neither the guard nor a tombstone runs out when ids do.
    eventually("lost ids are forgotten", || {
        !is_refused_as_lost(&mut local.redis(0), "HS.INCRBY clock 0 first")
    });
    eventually("a later id is forgotten", || {
        ask::<i64>(&mut local.redis(0), "HS.INCRBY clock 1 tick") > 1
    });
    for line in ["HS.INCRBY budget:4 1 refund", "HDEL budget:4 field", "EXPIRE budget:4 1"] {
        assert!(is_refused_as_lost(&mut local.redis(0), line), "{line}");
    }
    // This flag only spares it the wait for the ledger.
    succeeds(&mut local.command("restore ledger-0 --stale"));
    assert_eq!(budgets(&local), [None, None, None, Some(1), Some(9)]);
}

#[test]
fn a_ledger_that_was_behind_restores_nothing_unless_it_is_told_to() {
    let mut local = with_dead_ledger();
    let store = local.embed();
    let version = store.with_map(|map| map.version).unwrap();
    eventually("the map knows of pages that the ledger lacks", || {
        write(&local, &["DECR budget:0"]);
        store.with_map(|map| map.feed.aged.values().map(|it| it.version).max()).unwrap()
            >= Some(version)
    });
    store.leave(crate::support::PATIENCE);
    lose_all(&mut local);
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "hotshard_ledger_scanning 1");
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    assert_eq!(budgets(&local), [None]);
    succeeds(&mut local.command("restore ledger-0 --stale"));
    assert_eq!(budgets(&local), [Some(1000)]);
}

#[test]
fn a_metric_shows_that_keys_wait_for_a_restore() {
    let mut local = with_dead_ledger();
    let shows = |local: &Local, count: u32| {
        let line = format!("hotshard_cluster_unrestored_prefixes {count}");
        eventually(&line, || {
            let mut all =
                (0..3).filter_map(|it| local.cluster.process(Role::Coordinator, it).metrics);
            all.any(|at| http_get(at, "/metrics").is_ok_and(|it| it.1.contains(&line)))
        });
    };
    lose_all(&mut local);
    shows(&local, 2);
    succeeds(&mut local.command("restore ledger-0 --stale"));
    shows(&local, 0);
}

#[test]
fn a_cluster_is_not_healthy_while_keys_wait_for_a_restore() {
    let mut local = with_dead_ledger();
    let answers = |local: &Local, path, code| {
        let mut all = (0..3).filter_map(|it| local.cluster.process(Role::Coordinator, it).metrics);
        all.all(|at| http_get(at, path).is_ok_and(|it| it.0 == code))
    };
    lose_all(&mut local);
    fails(&mut local.command("status --check"), "not healthy");
    eventually("the coordinators are ready but not healthy", || {
        answers(&local, "/ready", 200) && answers(&local, "/health", 503)
    });
    succeeds(&mut local.command("restore ledger-0 --stale"));
    eventually("the cluster is healthy", || {
        let check = local.command("status --check").output().unwrap();
        check.status.success() && answers(&local, "/health", 200)
    });
}

#[test]
fn a_new_cluster_guards_the_keys_of_a_ledger_that_joins_it() {
    let spend = "HS.SPEND budget:0 300 bid";
    let new = new_cluster_after(&["SET budget:0 1000", spend]);
    let _ledger = Running::start(&mut new.command("ledger --data old --prefix budget: user:"));
    let store = new.embed();
    eventually("every node knows of the ledger", || {
        store
            .with_map(|map| map.feed.ledgers.values().any(|it| it.since <= map.globals.settled))
            .unwrap()
    });
    store.leave(crate::support::PATIENCE);
    for line in [spend, "INCRBY budget:0 70"] {
        assert!(is_refused_as_lost(&mut new.redis(0), line), "{line}");
    }
    succeeds(&mut new.command("restore old"));
    assert_eq!(ask::<(i64, i64)>(&mut new.redis(0), spend), (1, 700));
    assert_eq!(ask::<i64>(&mut new.redis(0), "INCRBY budget:0 70"), 770);
}

#[test]
fn a_ledger_that_began_with_the_new_cluster_restores_nothing_and_reuses_no_number() {
    let Local { cluster, dir: old } = new_cluster_after(&["SET budget:0 1000"]);
    drop(cluster);
    let new = with_ledger();
    write(&new, &["SET budget:1 5"]);
    tail(&new, "ledger-0", 1);
    let folders = [old.path().join("old"), new.path("ledger-0")];
    let [earlier, later] = folders.each_ref().map(|folder| {
        let text = succeeds(hotshard(["tail"]).arg(folder));
        text.lines().last().unwrap().parse::<serde_json::Value>().unwrap()["block"].as_u64()
    });
    assert!(earlier < later, "{earlier:?} and {later:?}");

    let _ledger =
        Running::start(new.command("ledger --prefix budget: user:").arg("--data").arg(&folders[0]));
    eventually("the keys wait", || is_refused_as_lost(&mut new.redis(0), "HDEL budget:2 a"));
    fails(&mut new.command("restore ledger-0"), "use another ledger's folder");
    succeeds(new.command("restore").arg(&folders[0]));
    assert_eq!(budgets(&new), [Some(1000), Some(5)]);
}

#[test]
fn no_spend_from_a_gap_is_charged_again_although_its_budget_has_started_anew() {
    let mut local = Local::with(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    let spend = |nth| format!("HS.SPEND key:{nth} 100 bid");
    for nth in 0..3 {
        write(&local, &[&format!("SET key:{nth} 100"), &spend(nth)]);
    }
    let store = local.embed();
    eventually("the map knows for how long a gap hides ids", || {
        store.with_map(|map| map.feed.ids_span.as_secs()) == Some(3600)
    });
    store.leave(crate::support::PATIENCE);
    let _ledger = super::scanned(&local, "--data late");
    write(&local, &["HS.INCRBY key:0 900 top-up", "SET key:1 900", "DEL key:2", "SET key:2 900"]);
    write(&local, &["SET key:3 900", &spend(3)]);
    tail(&local, "late", 7);
    lose_all(&mut local);
    assert_eq!(local.json("restore late")["lacking_ids"], 3);
    assert!((0..3).all(|nth| is_refused_as_lost(&mut local.redis(0), &spend(nth))));
    assert_eq!(ask::<(i64, i64)>(&mut local.redis(0), &spend(3)), (1, 800));
}

/// A budget is charged and deleted before its ledger begins, which later sees one spend on another.
fn with_a_spend_that_no_ledger_saw() -> (Local, Running) {
    let local = Local::with(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    write(&local, &["SET key:0 100", "HS.SPEND key:0 100 bid", "DEL key:0"]);
    write(&local, &["SET key:1 100", "HS.SPEND key:1 100 bid", "DEL key:1"]);
    let store = local.embed();
    eventually("the map knows for how long a gap hides ids", || {
        store.with_map(|map| map.feed.ids_span.as_secs()) == Some(3600)
    });
    store.leave(crate::support::PATIENCE);
    let ledger = super::scanned(&local, "--data late");
    write(&local, &["HS.SPEND key:1 5 refused", "DEL key:1"]);
    write(&local, &["SET key:2 900", "HS.SPEND key:2 100 bid"]);
    tail(&local, "late", 3);
    (local, ledger)
}

fn assert_no_repeat_is_charged(local: &Local) {
    let redis = &mut local.redis(0);
    for key in ["key:0", "key:1"] {
        let repeat = format!("HS.SPEND {key} 100 bid");
        assert!(is_refused_as_lost(redis, &repeat), "{key} while it is absent");
        ask::<()>(redis, &format!("SET {key} 900"));
        assert!(is_refused_as_lost(redis, &repeat), "{key} once it is set");
    }
    assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND key:2 100 bid"), (1, 800));
    assert_eq!(ask::<(i64, i64)>(redis, "HS.SPEND key:2 100 new"), (1, 700));
}

#[test]
fn no_spend_from_a_gap_is_charged_again_although_its_budget_was_deleted_there() {
    let (mut local, _ledger) = with_a_spend_that_no_ledger_saw();
    lose_all(&mut local);
    succeeds(&mut local.command("restore late"));
    assert_no_repeat_is_charged(&local);
}

#[test]
fn a_second_run_clears_no_mark_that_the_first_has_left_for_lacking_ids() {
    let (mut local, ledger) = with_a_spend_that_no_ledger_saw();
    lose_all(&mut local);
    succeeds(&mut local.command("restore late"));
    drop(ledger);
    let _ledger = super::scanned(&local, "--data late");
    fails(&mut local.command("restore late --replace"), "restored already");
    succeeds(&mut local.command("restore late"));
    assert_no_repeat_is_charged(&local);
}

#[test]
fn a_ledger_that_brought_nothing_to_a_new_cluster_replaces_nothing() {
    let new = new_cluster_after(&["SET budget:0 1000"]);
    let _ledger = super::scanned_with(&new, "--prefix budget: user: --data empty");
    succeeds(&mut new.command("restore old"));
    tail(&new, "empty", 2);
    fails(&mut new.command("restore empty --replace"), "restored already");
    assert_eq!(budgets(&new), [Some(1000)]);
}

#[test]
fn a_new_cluster_refuses_the_ids_that_a_gap_may_hide_until_they_would_be_forgotten() {
    let (Local { cluster, dir }, ledger) = with_a_spend_that_no_ledger_saw();
    drop((ledger, cluster));
    let restored = |seconds: u32| {
        let flag = format!("--remember-ids={seconds}");
        let new = Local::with(|spec| spec.add_flags(Role::Node, [flag.as_str()]));
        succeeds(new.command("restore").arg(dir.path().join("late")));
        new
    };
    assert_no_repeat_is_charged(&restored(3600));
    let new = restored(1);
    eventually("ids are taken", || !is_refused_as_lost(&mut new.redis(0), "HS.INCRBY key:3 1 new"));
}

#[test]
fn what_a_new_cluster_got_before_it_knew_of_the_ledger_is_only_replaced() {
    let spend = "HS.SPEND budget:0 300 bid";
    let new = new_cluster_after(&["SET budget:0 1000", spend, "SET budget:1 5"]);
    // The ledger has long forgotten the last key, which comes from an old dump.
    write(&new, &[spend, "INCRBY budget:0 70", "SET budget:2 9"]);
    fails(&mut new.command("restore old"), "other values for 1 key");
    assert_eq!(budgets(&new), [Some(70), None, Some(9)]);
    succeeds(&mut new.command("restore old --replace"));
    assert_eq!(ask::<(i64, i64)>(&mut new.redis(0), spend), (1, 700));
    assert_eq!(budgets(&new), [Some(700), Some(5), None]);
}

#[test]
fn a_new_cluster_that_has_another_expiry_time_has_another_value() {
    let timed = |nth| format!("SET budget:{nth} 5 PXAT 4000000000000");
    let new = new_cluster_after(&["SET budget:0 5", &timed(1), &timed(2)]);
    write(&new, &[&timed(0), "SET budget:1 5", &timed(2)]);
    fails(&mut new.command("restore old"), "other values for 2 keys");
}

#[test]
fn a_ledger_that_joins_during_the_load_of_an_old_dump_keeps_its_values() {
    const KEYS: usize = 20_000;
    let old = with_ledger();
    let set_all = |value| {
        old.write_rows("budgets.csv", "budget:", KEYS, value);
        succeeds(&mut old.command("load budgets.csv"));
    };
    set_all("1000");
    succeeds(&mut old.command("dump old.dump"));
    set_all("100");
    settle(&old);
    let Local { cluster, dir } = old;
    drop(cluster);

    let (new, folder) = (Local::start(), dir.path().join("ledger-0"));
    let keys = Vec::from_iter((0..KEYS).map(|nth| format!("budget:{nth}")));
    let count = |value| {
        let read = |some: &[String]| -> Vec<Option<i64>> {
            ask(&mut new.redis(0), &format!("MGET {}", some.join(" ")))
        };
        keys.chunks(4000).flat_map(read).filter(|it| *it == Some(value)).count()
    };
    let mut command = new.command("load --rate 200");
    let mut load = Running::start(command.arg(dir.path().join("old.dump")));
    eventually("the load is under way", || count(1000) > 0);
    let mut command = new.command("ledger --prefix budget: user:");
    let _ledger = Running::start(command.arg("--data").arg(&folder));
    eventually("the load stops", || load.0.try_wait().unwrap().is_some());
    assert!(!load.0.wait().unwrap().success());
    succeeds(new.command("restore --replace").arg(&folder));
    assert_eq!(count(100), KEYS);
}

#[test]
fn a_second_ledger_adds_no_ids_to_the_first_ones_balance() {
    let spend = "HS.SPEND budget:0 300 bid";
    let Local { cluster, dir: ahead } = new_cluster_after(&["SET budget:0 1000", spend]);
    drop(cluster);
    let new = new_cluster_after(&["SET budget:0 1000"]);
    succeeds(&mut new.command("restore old"));
    fails(new.command("restore").arg(ahead.path().join("old")), "restored already");
    write(&new, &[spend]);
    assert_eq!(budgets(&new), [Some(700)]);
}

#[test]
fn no_folder_replaces_what_a_restore_has_given() {
    let mut local = with_dead_ledger();
    succeeds(Command::new("cp").args(["-a", "ledger-0", "backup"]).current_dir(&local.dir));
    lose_all(&mut local);
    write(&local, &["DEL budget:0"]);
    succeeds(&mut local.command("restore backup --stale"));
    write(&local, &["SET budget:1 5"]);
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "");
    for line in ["ledger-0", "ledger-0 --replace", "ledger-0 --replace --stale", "backup --replace"]
    {
        fails(&mut local.command(&format!("restore {line}")), "restored already");
    }
    assert_eq!(budgets(&local), [None, Some(5)]);
    assert_eq!(ask::<i64>(&mut local.redis(0), "INCR budget:1"), 6);
}

#[test]
fn a_folder_that_has_moved_since_its_restore_undoes_nothing() {
    let mut local = with_dead_ledger();
    lose_all(&mut local);
    succeeds(&mut local.command("restore ledger-0 --stale"));
    write(&local, &["DECRBY budget:0 400"]);
    let moves = "cp -a ledger-0 moved && rm -r ledger-0 && mv moved ledger-0";
    succeeds(Command::new("sh").args(["-c", moves]).current_dir(&local.dir));
    for line in ["restore ledger-0 --stale", "restore ledger-0 --stale --replace"] {
        fails(&mut local.command(line), "restored already");
    }
    assert_eq!(budgets(&local), [Some(600)]);
}

#[test]
fn a_ledger_whose_restore_is_refused_gives_its_values_to_a_new_cluster() {
    let mut local = Local::with(|spec| spec.ledger = vec!["key:".into()]);
    write(&local, &["MSET key:0 1000 key:1 1000"]);
    tail(&local, "ledger-0", 2);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    write(&local, &["DECRBY key:0 900", "DEL key:1", "SET key:2 7"]);
    let good = super::scanned(&local, "--data good");
    lose_all(&mut local);
    drop(good);
    succeeds(&mut local.command("restore ledger-0 --stale"));
    fails(&mut local.command("restore good --replace"), "in a new cluster");
    let Local { cluster, dir } = local;
    drop(cluster);
    let new = Local::start();
    succeeds(new.command("restore").arg(dir.path().join("good")));
    let keys: [Option<i64>; 3] = ask(&mut new.redis(0), "MGET key:0 key:1 key:2");
    assert_eq!(keys, [Some(100), None, Some(7)]);
}

#[test]
fn a_backup_replaces_the_live_keys_or_is_refused_although_nothing_was_lost() {
    let local = with_dead_ledger();
    write(&local, &["DECRBY budget:0 900"]);
    let done = local.command("restore ledger-0 --replace --stale").output().unwrap();
    assert!(!done.status.success() || budgets(&local) == [Some(1000)], "it has stored nothing");
    let complaint = String::from_utf8_lossy(&done.stderr);
    assert!(complaint.contains("later values for 1 key"), "{complaint}");
    assert_eq!(ask::<i64>(&mut local.redis(0), "INCR budget:0"), 101);
}

#[test]
fn what_is_written_after_a_lost_page_is_still_in_the_feed() {
    let mut local = with_ledger();
    write(&local, &["SET budget:0 9"]);
    tail(&local, "ledger-0", 1);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    let written = Instant::now();
    write(&local, &["SET budget:0 8"]);
    (0..3).for_each(|server| local.cluster.kill(Role::MemoryServer, server).unwrap());
    let was_young = written.elapsed().as_secs() == 0;
    (0..3).for_each(|server| local.cluster.restart(Role::MemoryServer, server).unwrap());
    succeeds(&mut local.command("accept-loss"));
    local.wait_serving();
    write(&local, &["SET budget:0 7", "DEL budget:0"]);
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "");
    let mut lines = tail(&local, "ledger-0", 1);
    assert_eq!(lines[0]["op"], "gap");
    // A steward that lives on appends the pages of its last second again.
    let is_rescued = was_young && local.json("status")["evictions"] == 1;
    assert!(!is_rescued || lines.iter().any(|line| line["value"] == "8"), "{lines:?}");
    lines.retain(|line| line["op"] != "gap" && line["value"] != "8");
    assert!(lines.iter().map(|line| &line["op"]).eq(["set", "delete"].iter()), "{lines:?}");
}

#[test]
fn a_folder_that_was_there_before_is_closed_to_other_users() {
    let local = Local::with(|spec| {
        spec.ledger = vec!["budget:".into()];
        fs::create_dir(spec.dir.join("ledger-0")).unwrap();
        fs::set_permissions(spec.dir.join("ledger-0"), Permissions::from_mode(0o755)).unwrap();
    });
    write(&local, &["SET budget:0 9"]);
    settle(&local);
    assert_eq!(fs::metadata(local.path("ledger-0")).unwrap().permissions().mode() & 0o777, 0o750);
}

#[test]
fn the_lag_outlasts_a_restart() {
    let mut local = with_ledger();
    write(&local, &["SET budget:0 9"]);
    tail(&local, "ledger-0", 1);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    let killed = Instant::now();
    (0..3).for_each(|nth| local.cluster.kill(Role::Coordinator, nth).unwrap());
    local.cluster.restart(Role::Ledger, 0).unwrap();
    eventually("the ledger has metrics", || {
        let away = killed.elapsed().as_secs_f64();
        lag(&local).inspect(|lag| assert!(*lag >= away, "{lag} after {away} s")).is_some()
    });
}

#[test]
fn a_key_whose_ids_do_not_fit_is_restored_and_refuses_them() {
    let old = with_ledger();
    write(&old, &["SET budget:0 200000"]);
    super::spend_many_times(&old, "budget:0", 150_000);
    write(&old, &["SET budget:1 9"]);
    settle(&old);
    let Local { cluster, dir } = old;
    drop(cluster);
    let new = Local::with(|spec| spec.node_memory = 1 << 20);
    succeeds(new.command("restore").arg(dir.path().join("ledger-0")));
    assert!(is_refused_as_lost(&mut new.redis(0), "HS.SPEND budget:0 1 149999"));
    write(&new, &["HS.SPEND budget:1 1 new"]);
    assert_eq!(budgets(&new), [Some(50_000), Some(8)]);
}

#[test]
fn deletes_of_awaited_keys_stand_although_their_table_has_to_grow() {
    let mut local = Local::with(|spec| (spec.ledger, spec.shards) = (vec!["budget:".into()], 1));
    write(&local, &["SET budget:0 9"]);
    tail(&local, "ledger-0", 1);
    lose_all(&mut local);
    let (redis, keys) =
        (&mut local.redis(0), Vec::from_iter((0..40_000).map(|nth| format!("budget:{nth}"))));
    for some in keys.chunks(4000) {
        ask::<()>(redis, &format!("DEL {}", some.join(" ")));
    }
    for some in keys.chunks(1000) {
        // A key that is still awaited refuses this.
        let mut pipe = redis::pipe();
        some.iter().for_each(|key| _ = pipe.get_del(key));
        eventually("the keys are known to be deleted", || match pipe.exec(redis) {
            Err(error) if !error.to_string().contains("DATALOSS") => false,
            result => result.map(|()| true).unwrap(),
        });
    }
}

#[test]
fn replacing_one_part_leaves_the_other_open() {
    let local = Local::start();
    let ledger = "ledger --data half --prefix budget: --part 1/2";
    let _ledger = Running::start(&mut local.command(ledger));
    let each = |command: &str| {
        let redis = &mut local.redis(0);
        (0..20).all(|nth| !is_refused_as_lost(redis, &format!("{command} budget:{nth} 1")))
    };
    assert!(each("SET"));
    eventually("the ledger has a folder", || local.path("half/synced").exists());
    tail(&local, "half", 1);
    succeeds(&mut local.command("restore half --replace --stale"));
    assert!(each("INCRBY"));
}

#[test]
fn a_ledger_is_behind_although_the_steward_whose_change_it_missed_died_at_once() {
    let mut local = with_dead_ledger();
    write(&local, &["DEL budget:0"]);
    (0..3).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    (0..3).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    local.wait_serving();
    assert_eq!(budgets(&local), [None]);
    let store = local.embed();
    eventually("the map knows that the dead stewards' pages were there to read", || {
        let have_aged = |map: &Map| {
            let segments = || {
                map.feed
                    .items
                    .keys()
                    .filter(|it| it.segment.is_some() && !map.members.contains_key(&it.writer))
            };
            let mut ages = segments().map(|it| map.feed.aged.get(it));
            segments().count() > 0 && ages.all(|it| it.is_some_and(|it| it.pages == u64::MAX))
        };
        store.with_map(have_aged) == Some(true)
    });
    store.leave(crate::support::PATIENCE);
    write(&local, &["SET other 1"]);
    lose_all(&mut local);
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "hotshard_ledger_scanning 1");
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    assert_eq!(budgets(&local), [None]);
}
