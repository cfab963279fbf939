//! What `load` does with a dump's rows for a ledger's keys.

use super::{ask, tail, with_ledger};
use crate::support::{Local, fails, succeeds};

fn values(local: &Local) -> [Option<i64>; 3] {
    ask(&mut local.redis(0), "MGET budget:erased budget:spent other")
}

/// A cluster whose ledger has seen changes since its dumps were made.
fn changed_since_dumps() -> Local {
    let local = with_ledger();
    ask::<()>(&mut local.redis(0), "MSET budget:erased 1000 budget:spent 1000 other 1");
    tail(&local, "ledger-0", 2);
    for dump in ["dump all.dump", "dump all.jsonl"] {
        succeeds(&mut local.command(dump));
    }
    ask::<()>(&mut local.redis(0), "DEL budget:erased");
    ask::<()>(&mut local.redis(0), "DECRBY budget:spent 400");
    local
}

/// A loss that has ended by itself leaves the cluster just as this one, in the era of the dump.
#[test]
fn a_dump_of_the_present_era_undoes_no_spend_or_delete_unless_it_is_told_to() {
    let local = changed_since_dumps();
    let left_out = "left out 2 keys that a ledger has followed";
    for dump in ["all.dump", "all.jsonl"] {
        ask::<()>(&mut local.redis(0), "DEL other");
        let summary = local.json(&format!("load {dump} --if-absent"));
        assert_eq!(values(&local), [None, Some(600), Some(1)]);
        assert_eq!(["rows", "keys", "skipped"].map(|it| summary[it].clone()), [3, 1, 2]);
        assert!(summary["notes"].to_string().contains(left_out), "{summary}");

        ask::<()>(&mut local.redis(0), "DEL other");
        fails(&mut local.command(&format!("load {dump}")), left_out);
        assert_eq!(values(&local), [None, Some(600), Some(1)]);
    }
    succeeds(&mut local.command("load all.dump --if-absent --ledger-keys"));
    assert_eq!(values(&local), [Some(1000), Some(600), Some(1)]);
    succeeds(&mut local.command("load all.dump --ledger-keys"));
    assert_eq!(values(&local), [Some(1000), Some(1000), Some(1)]);
}

#[test]
fn a_dump_fills_a_new_cluster_whose_ledger_is_new_too() {
    let Local { cluster, dir } = changed_since_dumps();
    drop(cluster);
    let new = with_ledger();
    ask::<()>(&mut new.redis(0), "SET user:1 x");
    tail(&new, "ledger-0", 1);
    succeeds(new.command("load").arg(dir.path().join("all.dump")));
    assert_eq!(values(&new), [Some(1000), Some(1000), Some(1)]);
}
