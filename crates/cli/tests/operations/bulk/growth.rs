//! Tables that grow for a load before its keys have come.

use hotshard_client::{Config, Store, Tuning};
use hotshard_cluster::Role;

use super::counted;
use crate::support::{Content, Local, PATIENCE, eventually, fails, succeeds};

const SHARDS: usize = 16;
const MEMORY: u64 = 128 << 20;

fn cluster() -> Local {
    Local::with(|spec| {
        (spec.shards, spec.memory, spec.segment_bytes) = (SHARDS as u32, MEMORY, 4 << 20);
        spec.add_flags(Role::Coordinator, ["--policy", "static"]);
    })
}

fn rows(count: usize, value: &str) -> Content {
    (0..count).map(|nth| (format!("key:{nth}").into_bytes(), value.into())).collect()
}

/// All that is allocated but for segments, to within a few of those.
fn table_bytes(local: &Local) -> u64 {
    let status = local.json("status");
    let of = |name: &str| status[name].as_u64().unwrap();
    of("pool_used_bytes") - 2 * of("segments") * of("segment_bytes")
}

/// Step by step, each table would grow five times.
#[test]
fn tables_grow_at_once_for_a_load_and_not_again_for_the_same_keys() {
    let local = cluster();
    for value in ["old", "new"] {
        local.write_rows("rows.csv", "key:", 60_000, value);
        succeeds(&mut local.command("load rows.csv"));
        let rebuilds = counted(&local, "reshapes");
        assert!((SHARDS..=3 * SHARDS).contains(&rebuilds), "{rebuilds}");
    }
    local.assert_holds(0, &rows(60_000, "new"));
}

#[test]
fn a_load_that_does_not_fit_takes_no_room_for_the_keys_that_are_refused() {
    let local = cluster();
    local.write_rows("large.csv", "large:", 100_000, &"x".repeat(2000));
    local.write_rows("small.csv", "small:", 600_000, "x");
    fails(&mut local.command("load large.csv small.csv"), "the pool is full");
    let bytes = table_bytes(&local);
    assert!(bytes < 40 << 20, "{bytes}");
}

#[test]
fn a_load_that_announces_far_too_much_and_dies_takes_bounded_room_and_gives_it_back() {
    let local = cluster();
    let tuning = Tuning { guest: true, loading: Some(u64::MAX), ..Tuning::default() };
    let coordinators = local.cluster.manifest().coordinators();
    let liar = Store::join(Config { memory_budget: 0, tuning, ..Config::new(coordinators) });
    let liar = liar.unwrap();
    assert!(liar.wait_ready(PATIENCE));
    local.write_rows("rows.csv", "key:", 20_000, "value");
    succeeds(&mut local.command("load rows.csv"));
    let bytes = table_bytes(&local);
    assert!((MEMORY / 4..MEMORY).contains(&bytes), "{bytes}");
    let content = rows(20_000, "value");
    local.assert_holds(0, &content);
    drop(liar);
    eventually("the tables shrink", || table_bytes(&local) < bytes / 4);
    local.assert_holds(1, &content);
}
