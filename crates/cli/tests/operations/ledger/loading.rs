//! What `load` does with a dump's rows for a ledger's keys.

use std::fs;

use hotshard_client::{Condition, Error, Expiry, FieldsBuf, Write};
use hotshard_cluster::Role;

use super::restoring::{lose_all, new_cluster_after};
use super::{ask, is_refused_as_lost, tail, with_ledger};
use crate::support::{Local, eventually, fails, succeeds};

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

/// These are the writes that a paused load has queued.
#[test]
fn an_old_row_is_refused_although_the_restore_that_began_after_its_load_has_ended() {
    let new = new_cluster_after(&["SET budget:spent 100"]);
    let store = new.embed();
    let version = || store.with_map(|map| map.version).unwrap();
    let rows = |since| {
        let (fields, expiry) = (FieldsBuf::from_iter([("total", "1000")]), Expiry::Never);
        let [always, absent] =
            [false, true].map(|if_absent| Condition::Unguarded { since, if_absent });
        let put =
            |condition| Write::Put { value: b"1000".into(), condition, expiry, return_old: false };
        let merge = Write::SetFields { fields: fields.clone(), replace: true };
        [
            ("budget:spent", put(always.clone())),
            ("budget:erased", put(absent)),
            ("budget:hash", Write::PutHash { fields, condition: always, expiry }),
            (
                "budget:merged",
                Write::Atomic(vec![Write::AllOrNone, merge, Write::Unguarded(since)]),
            ),
        ]
    };
    let errors = |rows: [(&str, Write); 4]| {
        rows.map(|(key, write)| {
            let mut error = None;
            eventually("the write is answered", || {
                error = store.write(key, write.clone()).wait().err();
                !matches!(error, Some(Error::TryAgain | Error::Unknown))
            });
            error
        })
    };
    let queued = rows(version());
    succeeds(&mut new.command("restore old"));
    assert_eq!(errors(queued), [Some(Error::DataLoss); 4]);
    assert_eq!(values(&new), [None, Some(100), None]);
    assert_eq!(errors(rows(version())), [None; 4]);
}

/// A cluster that has lost all that `all.dump` has, and has given up its ledger, whose folder is gone.
fn with_ledger_given_up() -> Local {
    let mut local = changed_since_dumps();
    local.cluster.kill(Role::Ledger, 0).unwrap();
    fs::remove_dir_all(local.path("ledger-0")).unwrap();
    lose_all(&mut local);
    succeeds(&mut local.command("accept-loss --no-restore"));
    for probe in ["SET budget:erased 0 XX", "SET budget:spent 0 XX"] {
        eventually("the key waits no more", || !is_refused_as_lost(&mut local.redis(0), probe));
    }
    local
}

#[test]
fn the_keys_of_a_ledger_whose_folder_is_lost_are_loaded_when_asked_for() {
    let local = with_ledger_given_up();
    succeeds(&mut local.command("load all.dump --if-absent --ledger-keys"));
    assert_eq!(values(&local), [Some(1000), Some(1000), Some(1)]);
}

/// A known issue: the map keeps the row of a ledger that was given up.
#[test]
#[should_panic(expected = "they are left for a restore")]
fn the_keys_of_a_ledger_that_was_given_up_are_loaded_from_an_earlier_dump() {
    let local = with_ledger_given_up();
    succeeds(&mut local.command("load all.dump --if-absent"));
    assert_eq!(values(&local), [Some(1000), Some(1000), Some(1)], "they are left for a restore");
}

/// A known issue, for the same cause.
#[test]
#[should_panic(expected = "it is left out")]
fn a_key_that_was_made_after_its_ledger_was_retired_is_loaded() {
    let local = with_ledger_given_up();
    ask::<()>(&mut local.redis(0), "SET budget:spent 5");
    succeeds(&mut local.command("dump later.dump"));
    ask::<()>(&mut local.redis(0), "DEL budget:spent");
    succeeds(&mut local.command("load later.dump --if-absent"));
    assert_eq!(values(&local)[1], Some(5), "it is left out");
}
