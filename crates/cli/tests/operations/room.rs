//! What goes on in a pool that has little room.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use hotshard_client::{Error, Store};
use hotshard_cluster::{Role, Signal, Spec};
use redis::Commands;

use crate::support::{Local, PATIENCE, eventually};

const MEMORY: u64 = 128 << 20;
const VALUE: [u8; 10_000] = [b'x'; 10_000];
const BUDGETS: u64 = 100;

/// Repeats a request for as long as it is only held up.
fn settled<T>(mut request: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    let mut result = Err(Error::TryAgain);
    eventually("a request has its result", || {
        result = request();
        !matches!(result, Err(Error::TryAgain | Error::Unknown))
    });
    result
}

/// Adds keys from `first` on until one is refused, and returns the number of that one.
fn fill(store: &Store, first: u64) -> u64 {
    let put = |nth| settled(|| store.put(format!("feature:{nth}"), VALUE).wait());
    (first..).find(|nth| put(*nth) == Err(Error::OutOfMemory)).unwrap()
}

/// A cluster with budgets that takes no new key, and the number of its other keys.
fn crowded(change: impl FnOnce(&mut Spec)) -> (Local, Store, u64) {
    let local = Local::with(|spec| {
        (spec.memory, spec.segment_bytes, spec.nodes) = (MEMORY, 4 << 20, 3);
        change(spec);
    });
    let store = local.embed();
    for nth in 0..BUDGETS {
        settled(|| store.put(format!("budget:{nth}"), "1000000000").wait()).unwrap();
    }
    let keys = fill(&store, 0);
    (local, store, keys)
}

/// Whether any of these spends was applied, and whether any was refused for its id. None gets `OOM`.
fn spend(store: &Store, ids: Range<u64>) -> (bool, bool) {
    let send = |id: u64| store.spend_once(format!("budget:{}", id % BUDGETS), 1, id.to_le_bytes());
    let results = Vec::from_iter(Vec::from_iter(ids.map(send)).into_iter().map(|it| it.wait()));
    assert!(!results.contains(&Err(Error::OutOfMemory)));
    (results.iter().any(Result::is_ok), results.contains(&Err(Error::TooManyIds)))
}

/// Writes more than is free, so the cleaner must keep up.
#[track_caller]
fn assert_overwrites_go_on(store: &Store) {
    for nth in 0..MEMORY / 2 / VALUE.len() as u64 {
        settled(|| store.put(format!("feature:{}", nth % 500), VALUE).wait()).unwrap();
    }
}

#[test]
fn the_ids_of_spends_never_fill_a_crowded_pool() {
    let (_local, store, _) = crowded(|spec| spec.add_flags(Role::Node, ["--remember-ids=3600"]));
    let mut batches = (0..).map(|nth| spend(&store, nth * 5000..(nth + 1) * 5000));
    let taken = batches.position(|(_, is_rationed)| is_rationed).unwrap();
    assert!(taken * 5000 > 300_000, "there was room for only {taken} batches");
    batches.by_ref().take(50).for_each(drop);
    assert_overwrites_go_on(&store);
    eventually("spends go on", || batches.next().unwrap().0);
}

/// The ids come while the pool is ample, and nothing writes their keys again.
#[test]
fn the_forgotten_ids_of_budgets_that_are_left_alone_make_room_for_keys() {
    let keys_without_ids = crowded(|_| {}).2;
    let local = Local::with(|spec| {
        (spec.memory, spec.segment_bytes, spec.nodes) = (MEMORY, 4 << 20, 3);
        spec.add_flags(Role::Node, ["--remember-ids=1"]);
    });
    // A spend leaves an id for each field that it names, even if it is refused.
    let (mut redis, amounts) = (local.redis(0), Vec::from_iter((0..60).map(|field| (field, 1))));
    for first in (0..20_000).step_by(200) {
        let mut spends = redis::pipe();
        for budget in first..first + 200 {
            spends.hset(budget, 0, 1).cmd("HS.HSPEND").arg((budget, "auction", &amounts));
        }
        eventually("the ids are taken", || spends.exec(&mut redis).is_ok());
    }
    let store = local.embed();
    let mut keys = fill(&store, 0);
    while keys * 100 < keys_without_ids * 90 {
        let before = keys;
        eventually("more keys have the room of the ids", || {
            keys = fill(&store, keys);
            keys > before
        });
    }
}

#[test]
fn a_load_gets_none_of_the_room_of_nodes_that_are_away() {
    let (mut local, store, keys) = crowded(|_| {});
    for node in [1, 2] {
        local.cluster.signal(Role::Node, node, Signal::TERM).unwrap();
        local.cluster.wait_exit(Role::Node, node, PATIENCE).unwrap();
    }
    local.wait_serving();
    assert_eq!(fill(&store, keys), keys);
    [1, 2].into_iter().for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    assert_overwrites_go_on(&store);
}

/// Two servers have no room for the tables that three had, so those would stay stale, and each delete
/// would leave an entry that cannot be cleaned.
#[test]
fn tables_for_keys_that_never_came_make_way_for_their_own_repair() {
    let (mut local, store, keys) = crowded(|spec| spec.expected_keys = Some(1_666_666));
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("every table has two replicas", || {
        let status = local.json("status");
        status["memory_servers"] == 2 && status["shards_stale"] == 0
    });
    for nth in 0..keys {
        let key = format!("feature:{nth}");
        assert!(settled(|| store.get(&key).wait()).unwrap().is_some());
        settled(|| store.delete(&key).wait()).unwrap();
    }
    eventually("new keys are taken again", || store.put("new", "1").wait().is_ok());
}

#[test]
fn a_full_pool_deletes_fields() {
    let mut local = Local::with(|spec| (spec.memory, spec.segment_bytes) = (2 * MEMORY, 4 << 20));
    let mut redis = local.redis(0);
    eventually("the hashes are stored", || {
        ["a", "b"].iter().all(|key| redis.hset::<_, _, _, ()>(key, "field", 1).is_ok())
    });
    fill(&local.embed(), 0);
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("overwrites fill the pool", || {
        (0..100).any(|nth| redis.set::<_, _, ()>(format!("feature:{nth}"), &VALUE[..]).is_err())
            && local.json("status")["space"] == "Full"
    });
    assert_eq!(redis.hdel("a", "field"), Ok(1));
    assert_eq!(redis.expire("b", 0), Ok(1));
}

#[test]
fn a_hash_whose_fields_keep_expiring_answers_with_one_server_or_two() {
    let mut local = Local::with(|spec| {
        spec.memory_servers = 2;
        spec.add_flags(Role::MemoryServer, ["--delay-us=5000"]);
    });
    let mut redis = local.redis(0);
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let mut fields = redis::pipe();
    fields.atomic().hset("campaign", "total", 100);
    // They go on expiring for longer than eight tries of each request can take.
    for nth in 0..9000 {
        fields.cmd("HSETEX").arg(("campaign", "PXAT", now + 5 * nth, "FIELDS", 1, nth, 1));
    }
    eventually("the fields are stored", || fields.exec(&mut redis).is_ok());
    assert!((0..8).any(|_| redis.hset("campaign", "total", 7) == Ok(0)));
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("one server is left", || local.json("status")["memory_servers"] == 1);
    assert!((0..8).any(|_| redis.hget("campaign", "total") == Ok(7)));
}

/// One server can take no append, so the pool stays tight.
#[test]
fn a_tight_pool_answers_repeats_and_applies_no_new_spend() {
    let mut local = Local::with(|spec| spec.memory_servers = 2);
    let store = local.embed();
    let spend = |id: &str| store.spend_once("budget", 10, id).wait();
    settled(|| store.put("budget", "100").wait()).unwrap();
    let first = settled(|| spend("first")).unwrap();
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    eventually("one server is left", || {
        let status = local.json("status");
        status["memory_servers"] == 1 && status["space"] == "Tight"
    });
    assert_eq!(settled(|| spend("first")), Ok(first));
    assert!(matches!(spend("second"), Err(Error::TryAgain | Error::Unknown)));
    assert_eq!(settled(|| store.get("budget").wait()).unwrap().as_deref(), Some(&b"90"[..]));
}
