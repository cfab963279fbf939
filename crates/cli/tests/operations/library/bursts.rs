//! The costliest requests within the limits, many at once. None may keep a node from its lease.

use std::time::Duration;

use hotshard_client::{
    Condition, Error, Expiry, FieldsBuf, MAX_STEPS, MAX_VALUE, Outcome, Pending, Store, Write,
    WriteId,
};

use crate::support::{Local, eventually};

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
/// every time.
fn assert_harmless<T>(local: &Local, what: &str, burst: impl Fn() -> Vec<Pending<T>>) {
    let evictions = || local.json("status")["evictions"].as_u64().unwrap();
    let is_harmless = |_| {
        let before = evictions();
        let errors = Vec::from_iter(burst().into_iter().filter_map(|it| it.wait().err()));
        errors.iter().all(|error| *error == Error::TryAgain) && evictions() == before
    };
    assert!((0..3).any(is_harmless), "{what} got a node evicted, or ended as unknown");
}

#[test]
fn no_burst_of_writes_gets_a_steward_evicted() {
    let local = Local::start();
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
        assert_harmless(&local, what, burst);
        surely(&store, &key(0), &write);
    }
}

#[test]
fn a_burst_of_reads_of_one_large_value_does_not_stall_its_node() {
    let local = Local::start();
    let store = local.embed();
    surely(&store, "large", &put(vec![7; MAX_VALUE], Condition::Always, false));
    eventually("the value is copied", || {
        store.get("large").wait().is_ok() && store.status().has_copies
    });
    // The values are dropped as they come, so that this process stays small.
    let burst = || {
        (0..30_000).for_each(|_| drop(store.get_many(["large"], Duration::from_secs(2))));
        vec![store.put("small", "1")]
    };
    assert_harmless(&local, "reading one value", burst);
}

#[test]
fn the_longest_lists_are_applied() {
    let local = Local::start();
    let store = local.embed();
    let longest = |step: &dyn Fn(usize) -> Write| Write::Atomic((0..MAX_STEPS).map(step).collect());
    let last =
        |key, list: &Write| surely(&store, key, list).steps().last().unwrap().unwrap().number;
    surely(&store, "hash", &largest_hash());
    let fields = longest(&|nth| Write::IncrementField { name: nth.to_string().into(), by: 1 });
    assert!(last("hash", &fields) >= 1);
    let with_ids = |round: usize| {
        let id = |nth| WriteId::new(format!("{round}:{nth}")).unwrap();
        longest(&|nth| Write::IncrementOnce { by: 1, id: id(nth), expiry: Expiry::Never })
    };
    for round in [1, 2, 2, 3, 1, 4, 3] {
        assert_eq!(last("counter", &with_ids(round)) as usize, round * MAX_STEPS);
    }
    assert_eq!(surely(&store, "counter", &Write::Increment(0)).number as usize, 4 * MAX_STEPS);
}
