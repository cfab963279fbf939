//! A new cluster whose coordinators were told the ledgers' prefixes.

use std::fs;

use hotshard_cluster::Role;

use super::{ask, is_refused_as_lost, tail, with_ledger};
use crate::support::{Local, Running, eventually, succeeds};

const TOP_UP: &str = "INCRBY budget:1 70";

/// It has no ledger yet. The folder `old` has a budget of 600, and `old.jsonl` is from before that was charged.
fn named(ledgers: u32) -> Local {
    let old = with_ledger();
    ask::<()>(&mut old.redis(0), "MSET budget:1 1000 other 1");
    ask::<()>(&mut old.redis(0), "HSET budget:erased total 1000");
    succeeds(&mut old.command("dump old.jsonl"));
    ask::<()>(&mut old.redis(0), "DECRBY budget:1 400");
    ask::<()>(&mut old.redis(0), "DEL budget:erased");
    tail(&old, "ledger-0", 4);
    let Local { cluster, dir } = old;
    drop(cluster);
    let flags = ["--ledger-prefix=budget:".to_owned(), format!("--ledgers={ledgers}")];
    let new = Local::with(|spec| spec.add_flags(Role::Coordinator, flags.clone()));
    for (from, to) in [("ledger-0", "old"), ("old.jsonl", "old.jsonl")] {
        fs::rename(dir.path().join(from), new.path(to)).unwrap();
    }
    new
}

fn join(local: &Local, folder: &str, count: u64) -> Running {
    let line = format!("ledger --data {folder} --prefix budget: user:");
    let ledger = Running::start(&mut local.command(&line));
    eventually("it has joined", || local.json("status")["ledgers"] == count);
    ledger
}

#[test]
fn no_client_and_no_load_makes_a_budget_before_its_ledger_has_joined() {
    let new = named(1);
    let redis = &mut new.redis(0);
    for line in [TOP_UP, "HS.SPEND budget:1 0 bid", "HINCRBY budget:erased total 5"] {
        assert!(is_refused_as_lost(redis, line), "{line}");
    }
    for flags in ["", " --if-absent", " --merge"] {
        succeeds(&mut new.command(&format!("load old.jsonl{flags}")));
        assert_eq!(ask::<i64>(redis, "EXISTS budget:1 budget:erased other"), 1, "{flags}");
    }
    succeeds(&mut new.command("restore old"));
    assert_eq!((ask(redis, TOP_UP), ask(redis, "EXISTS budget:erased")), (670, 0));
    let _ledger = join(&new, "old", 1);
    assert_eq!(ask::<i64>(redis, TOP_UP), 740);
}

#[test]
fn a_ledger_that_has_lost_its_folder_opens_no_key_that_the_other_has() {
    let new = named(2);
    let _empty = join(&new, "empty", 1);
    assert!(is_refused_as_lost(&mut new.redis(0), TOP_UP));
    let _old = join(&new, "old", 2);
    assert!(is_refused_as_lost(&mut new.redis(0), TOP_UP));
    succeeds(&mut new.command("restore old"));
    assert_eq!(ask::<i64>(&mut new.redis(0), TOP_UP), 670);
}

#[test]
fn the_keys_are_open_once_all_their_ledgers_are_new_or_an_operator_says_so() {
    for is_told in [false, true] {
        let new = named(2);
        let _first = join(&new, "first", 1);
        assert!(new.json("status")["problems"].to_string().contains("empty folders"));
        let _second = (!is_told).then(|| join(&new, "second", 2));
        is_told.then(|| succeeds(&mut new.command("accept-loss --no-restore")));
        eventually("the key is open", || !is_refused_as_lost(&mut new.redis(0), TOP_UP));
        eventually("the cluster is healthy", || new.json("status")["healthy"] == true);
    }
}
