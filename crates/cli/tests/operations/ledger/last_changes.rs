//! What `restore` knows of the last changes before a loss.

use hotshard_client::Store;
use hotshard_cluster::{Role, Signal};
use hotshard_format::slot::Fingerprint;
use hotshard_map::Map;

use super::restoring::{catch_up, cut_power, lose_all, settle};
use super::{ask, tail, with_ledger};
use crate::support::{Local, PATIENCE, eventually, fails, succeeds};

const KEYS: u64 = 200;

fn with_budgets() -> Local {
    let local = with_ledger();
    let pairs = String::from_iter((0..KEYS).map(|nth| format!(" budget:{nth} 9")));
    ask::<()>(&mut local.redis(0), &format!("MSET{pairs}"));
    tail(&local, "ledger-0", KEYS as usize);
    local
}

/// Empties the pool, and restarts so many nodes while it is away. Returns how many budgets lost their stewards.
fn lose_pool_and_nodes(local: &mut Local, nodes: usize) -> u64 {
    let store = local.embed();
    (0..3).for_each(|server| local.cluster.kill(Role::MemoryServer, server).unwrap());
    let before = map_of(&store);
    (0..nodes).for_each(|node| local.cluster.restart(Role::Node, node).unwrap());
    (0..3).for_each(|server| local.cluster.restart(Role::MemoryServer, server).unwrap());
    succeeds(&mut local.command("accept-loss"));
    local.wait_serving();
    eventually("the loss is accepted", || map_of(&store).last_forfeit > before.last_forfeit);
    let (members, settings) = (map_of(&store).members, &before.settings);
    store.leave(PATIENCE);
    let is_orphan = |nth: &u64| {
        let key = format!("budget:{nth}");
        let shard = Fingerprint::of(key.as_bytes(), settings.seed, settings.shards).shard();
        !members.contains_key(&before.shards[shard.index()].placement.steward)
    };
    (0..KEYS).filter(is_orphan).count() as u64
}

fn map_of(store: &Store) -> Map {
    let mut map = None;
    eventually("the node has a map", || {
        map = store.with_map(Map::clone).filter(|map| !map.shards.is_empty());
        map.is_some()
    });
    map.unwrap()
}

/// Returns a cluster that has lost its pool and so many stewards, and the number of their budgets. On a crowded host
/// other stewards may be evicted too, and then it starts over.
fn after_a_loss(nodes: usize, prepare: impl Fn(&mut Local)) -> (Local, u64) {
    for _ in 0..10 {
        let mut local = with_budgets();
        prepare(&mut local);
        let orphans = lose_pool_and_nodes(&mut local, nodes);
        if orphans < KEYS && (orphans > 0) == (nodes > 0) {
            return (local, orphans);
        }
        eprintln!("{orphans} budgets lost their stewards when {nodes} were restarted");
    }
    panic!("the wrong stewards ended in every try");
}

#[test]
fn no_key_is_in_doubt_if_its_steward_has_outlived_the_pool() {
    let (local, _) = after_a_loss(0, |_| {});
    assert_eq!(local.json("restore ledger-0")["doubtful"], 0);
}

#[test]
fn only_the_keys_of_a_steward_that_went_with_the_pool_are_in_doubt() {
    let (local, orphans) = after_a_loss(1, |_| {});
    assert_eq!(local.json("restore ledger-0")["doubtful"], orphans);
}

#[test]
fn the_map_shows_the_same_doubts_for_a_ledger_that_has_not_seen_the_loss() {
    let (local, orphans) = after_a_loss(1, |local| local.cluster.kill(Role::Ledger, 0).unwrap());
    // This flag spares it the wait for the ledger.
    assert_eq!(local.json("restore ledger-0 --stale")["doubtful"], orphans);
}

/// The ledger has every change, and is away while the nodes end by this signal. Later the pool is lost.
fn restore_without_the_logs_of_ended_nodes(signal: Signal, tries: u32) {
    let mut local = with_budgets();
    let evictions = |local: &Local| local.json("status")["evictions"].as_u64();
    let before = evictions(&local);
    local.cluster.kill(Role::Ledger, 0).unwrap();
    eventually("the ledger is evicted", || evictions(&local) > before);
    let before = evictions(&local);
    for node in 0..3 {
        local.cluster.signal(Role::Node, node, signal).unwrap();
        local.cluster.wait_exit(Role::Node, node, PATIENCE).unwrap();
        local.cluster.restart(Role::Node, node).unwrap();
        local.wait_serving();
    }
    let store = local.embed();
    eventually("the map knows that their pages were there to read", || {
        let have_aged = |map: &Map| {
            let mut segments = map.feed.items.keys().filter(|it| it.segment.is_some());
            map.recoveries.is_empty() && segments.any(|it| map.feed.aged.contains_key(it))
        };
        store.with_map(have_aged) == Some(true)
    });
    store.leave(PATIENCE);
    // On a crowded host a node may have been evicted, which is the other case.
    if signal == Signal::TERM && evictions(&local) > before {
        assert!(tries > 1, "a node was evicted in every try");
        eprintln!("a node was evicted; {} tries are left", tries - 1);
        drop(local);
        return restore_without_the_logs_of_ended_nodes(signal, tries - 1);
    }
    let orphans = lose_pool_and_nodes(&mut local, 0);
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "");
    let output = local.command("restore ledger-0 --json").output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!complaint.contains("values may be out of date"), "the ledger counts as behind");
    assert!(output.status.success(), "{complaint}");
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["doubtful"], orphans);
}

#[test]
fn a_ledger_that_was_away_only_while_nodes_left_is_not_behind() {
    restore_without_the_logs_of_ended_nodes(Signal::TERM, 5);
}

/// A known issue: nothing says how many pages a steward had written when it died.
#[test]
#[should_panic(expected = "the ledger counts as behind")]
fn a_ledger_that_was_away_only_while_idle_nodes_died_is_not_behind() {
    restore_without_the_logs_of_ended_nodes(Signal::KILL, 1);
}

/// No node is left to recover their logs, so only the coordinators can tell that the pages were there to read.
#[test]
fn a_ledger_is_behind_if_the_pool_has_long_outlived_all_stewards() {
    let mut local = with_budgets();
    local.cluster.kill(Role::Ledger, 0).unwrap();
    ask::<()>(&mut local.redis(0), "DEL budget:0");
    (0..3).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    cut_power(&mut local);
    succeeds(&mut local.command("accept-loss"));
    local.wait_serving();
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    local.cluster.restart(Role::Ledger, 0).unwrap();
    catch_up(&local, "");
    fails(&mut local.command("restore ledger-0"), "may be out of date");
    assert_eq!(ask::<Option<i64>>(&mut local.redis(0), "GET budget:0"), None);
}

#[test]
fn a_ledger_that_has_caught_up_is_not_behind_because_all_nodes_were_silent_while_it_was_away() {
    let mut local = with_budgets();
    local.cluster.kill(Role::Ledger, 0).unwrap();
    (0..3).for_each(|node| local.cluster.signal(Role::Node, node, Signal::STOP).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..3).for_each(|node| local.cluster.signal(Role::Node, node, Signal::CONT).unwrap());
    local.cluster.restart(Role::Ledger, 0).unwrap();
    local.wait_serving();
    settle(&local);
    lose_all(&mut local);
    assert_eq!(local.json("restore ledger-0")["restored"], KEYS);
}
