//! The costliest requests within the limits, many at once. None may keep a node from its lease.
//!
//! They map and unmap gigabytes, which stalls every thread of a process that also forks, and with them
//! every node that is embedded in it. So they have a process of their own, and run one at a time.

#[expect(dead_code, reason = "these tests use a small part of it")]
#[path = "operations/support.rs"]
mod support;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hotshard_client::{
    Condition, Error, Expiry, FieldsBuf, MAX_STEPS, MAX_VALUE, Outcome, Pending, Store, Write,
    WriteId,
};
use redis::Value;

use crate::support::{Local, eventually};

fn alone() -> MutexGuard<'static, ()> {
    static ALONE: Mutex<()> = Mutex::new(());
    ALONE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn surely(store: &Store, key: &str, write: &Write) -> Outcome {
    let mut result = Err(Error::TryAgain);
    eventually("the write is served", || {
        result = store.write(key, write.clone()).wait();
        !matches!(result, Err(Error::TryAgain | Error::Unknown))
    });
    result.unwrap()
}

fn put(value: impl Into<Vec<u8>>, condition: Condition, return_old: bool) -> Write {
    Write::Put { value: value.into(), condition, expiry: Expiry::Never, return_old }
}

fn largest_hash() -> Write {
    let fields = (0..150_000u32).map(|nth| (nth.to_le_bytes(), [])).collect();
    Write::SetFields { fields, replace: true }
}

/// A host that stands still gets a node evicted too, so the burst is to blame only if it does so
/// every time. It begins and ends with a cluster that `serves`, so that no eviction is missed.
fn assert_harmless<T>(
    local: &Local,
    what: &str,
    serves: impl Fn(),
    burst: impl Fn() -> Vec<Pending<T>>,
) {
    let evictions = || {
        serves();
        eventually("the cluster is healthy", || local.json("status")["healthy"] == true);
        local.json("status")["evictions"].as_u64().unwrap()
    };
    let is_harmless = |_| {
        let before = evictions();
        let errors = Vec::from_iter(burst().into_iter().filter_map(|it| it.wait().err()));
        evictions() == before && errors.iter().all(|error| *error == Error::TryAgain)
    };
    assert!((0..3).any(is_harmless), "{what} got a node evicted, or ended as unknown");
}

#[test]
fn no_burst_of_writes_gets_a_steward_evicted() {
    let (_alone, local) = (alone(), Local::start());
    let store = local.embed();
    let add = |by: &str| Write::IncrementFloat(by.into());
    let list = |step: Write, steps| Write::Atomic(vec![step; steps]);
    let (value, absent) = (|value| put(value, Condition::Always, false), FieldsBuf::names(["x"]));
    let (large, huge) = ("7".repeat(MAX_VALUE), format!("1{}", "0".repeat(4932)));
    // These digits are just short of halfway between two floats.
    let near_tie = format!("18446744073709551616.{}", "9".repeat(4900));
    for (what, keys, stored, write, times) in [
        ("deleting no field", 1, largest_hash(), Write::DeleteFields(absent.clone()), 5000),
        ("reading many hashes", 48, largest_hash(), Write::GetFields(absent.clone()), 5000),
        ("lists on a hash", 1, largest_hash(), list(Write::GetFields(absent), MAX_STEPS), 100),
        ("returning a value", 1, value(&large[..]), put("", Condition::Absent, true), 6000),
        ("sums that overflow", 1, value(&huge), list(add("1e4932"), MAX_STEPS), 50),
        ("sums of no number", 1, value(&large), list(add("1"), MAX_STEPS), 50),
        ("long sums", 1, value("0"), list(add(&near_tie), 250), 50),
        ("tiny sums", 1, value("0"), list(add("1e-4940"), MAX_STEPS), 50),
    ] {
        let key = |nth: usize| format!("{what}:{}", nth % keys);
        (0..keys).for_each(|nth| drop(surely(&store, &key(nth), &stored)));
        let burst = || (0..times).map(|nth| store.write(key(nth), write.clone())).collect();
        assert_harmless(&local, what, || drop(surely(&store, &key(0), &write)), burst);
    }
}

#[test]
fn a_burst_of_reads_of_one_large_value_does_not_stall_its_node() {
    let (_alone, local) = (alone(), Local::start());
    let store = local.embed();
    surely(&store, "large", &put(vec![7; MAX_VALUE], Condition::Always, false));
    let has_copy = || {
        eventually("the value is copied", || {
            (0..20).all(|_| store.get("large").wait().is_ok()) && store.status().has_copies
        });
    };
    // Most values are dropped as they come, so that this process stays small.
    let burst = || {
        let read = |_| store.get_many(["large"], Duration::from_secs(2));
        (0..20_000).filter_map(|nth| Some(read(nth)).filter(|_| nth % 1000 == 999)).collect()
    };
    assert_harmless(&local, "reading one value", has_copy, burst);
}

#[test]
fn the_longest_lists_are_applied() {
    let (_alone, local) = (alone(), Local::start());
    let store = local.embed();
    let longest = |step: &dyn Fn(usize) -> Write| Write::Atomic((0..MAX_STEPS).map(step).collect());
    let last =
        |key, list: &Write| surely(&store, key, list).steps().last().unwrap().unwrap().number;
    surely(&store, "hash", &largest_hash());
    let fields = longest(&|nth| Write::IncrementField { name: nth.to_string().into(), by: 1 });
    assert!(last("hash", &fields) >= 1);
    let short = |from: u32| (from..from + 5000).map(|nth| (nth.to_le_bytes()[..3].to_vec(), []));
    let fill =
        |nth: u32| Write::SetFields { fields: short(nth % 40 * 5000).collect(), replace: true };
    assert_eq!(last("short fields", &Write::Atomic((0..50).map(fill).collect())), 0);
    let with_ids = |round: usize| {
        let id = |nth| WriteId::new(format!("{round}:{nth}")).unwrap();
        longest(&|nth| Write::IncrementOnce { by: 1, id: id(nth), expiry: Expiry::Never })
    };
    for round in [1, 2, 2, 3, 1, 4, 3] {
        assert_eq!(last("counter", &with_ids(round)) as usize, round * MAX_STEPS);
    }
    assert_eq!(surely(&store, "counter", &Write::Increment(0)).number as usize, 4 * MAX_STEPS);
}

#[test]
fn a_transaction_is_charged_only_for_what_it_shows_of_large_values() {
    let (_alone, local) = (alone(), Local::start());
    let (store, large) = (local.embed(), "x".repeat(MAX_VALUE / 3));
    let hash = |fields: [(&str, &str); 2]| Write::SetFields {
        fields: FieldsBuf::from_iter(fields),
        replace: true,
    };
    surely(&store, "text", &put(&large[..], Condition::Always, false));
    surely(&store, "values", &hash([("b", &large), ("a", "1")]));
    surely(&store, "names", &hash([(&large, "2"), ("a", "1")]));
    let (length, both) = (large.len() as i64, |parts: [&str; 2]| {
        Value::Array(parts.map(|part| Value::BulkString(part.into())).into())
    });
    for (command, expected) in [
        ("STRLEN text", Value::Int(length)),
        ("STRLEN absent", Value::Int(0)),
        ("HLEN values", Value::Int(2)),
        ("HLEN absent", Value::Int(0)),
        ("HEXISTS values b", Value::Int(1)),
        ("HEXISTS values c", Value::Int(0)),
        ("HSTRLEN values b", Value::Int(length)),
        ("HKEYS values", both(["b", "a"])),
        ("HKEYS absent", Value::Array(Vec::new())),
        ("HVALS names", both(["2", "1"])),
        ("HTTL values FIELDS 2 b c", Value::Array(vec![Value::Int(-1), Value::Int(-2)])),
        (
            "HSCAN values 0 MATCH a",
            Value::Array(vec![Value::BulkString("0".into()), both(["a", "1"])]),
        ),
    ] {
        let (mut transaction, words) = (redis::pipe(), Vec::from_iter(command.split(' ')));
        (0..100).for_each(|_| _ = transaction.atomic().cmd(words[0]).arg(&words[1..]));
        eventually(command, || {
            let replies = transaction.query::<Vec<Value>>(&mut local.redis(0));
            replies.inspect(|all| assert_eq!(*all, vec![expected.clone(); 100])).is_ok()
        });
    }
}
