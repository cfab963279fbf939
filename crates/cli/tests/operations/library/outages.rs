//! What a bidder can still do, and is told, while much of the cluster is gone.

use std::thread;
use std::time::{Duration, Instant};

use hotshard_client::{Done, Error, Expiry, Job, REQUEST_LIMIT, Write};
use hotshard_cluster::{Role, Signal};

use crate::support::{Local, eventually};

#[test]
fn a_list_of_reads_is_answered_with_one_server_left() {
    let mut local = Local::with(|spec| spec.memory_servers = 2);
    let store = local.embed();
    eventually("the key is stored", || store.put("budget", "100").wait().is_ok());
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    eventually("writes are refused", || store.put("other", "1").wait() == Err(Error::TryAgain));
    eventually("the list is answered, even behind a write", || {
        let _refused = store.put("budget", "100");
        let reads = [Write::Describe, Write::Inspect, Write::GetAndExpire(Expiry::Keep)];
        let Ok(found) = store.atomically("budget", reads).wait() else { return false };
        let values = Vec::from_iter(found.into_iter().map(|it| it.unwrap().old));
        assert_eq!(values, [None, Some("100".into()), Some("100".into())]);
        true
    });
}

#[test]
fn a_node_is_in_trouble_while_a_shard_has_no_steward() {
    let mut local = Local::with(|spec| spec.nodes = 1);
    let store = local.embed();
    local.cluster.kill(Role::Node, 0).unwrap();
    eventually("the trouble shows", || {
        store.metrics().health().is_err_and(|why| why.contains("no steward"))
    });
    local.cluster.restart(Role::Node, 0).unwrap();
    eventually("the trouble ends", || store.status().trouble.is_none());
    eventually("a key is stored", || store.put("key", "1").wait().is_ok());
}

/// The eviction comes after their deadlines, so only waiting for it can tell what became of them.
#[test]
fn short_writes_to_a_steward_that_stops_wait_for_their_answers() {
    let local = Local::start();
    let store = local.embed();
    let keys = Vec::from_iter((0..64).map(|key| format!("views:{key}")));
    for key in &keys {
        eventually("the key is stored", || store.put(key, "0").wait().is_ok());
    }
    let rejoins = store.status().counters.rejoins;
    local.cluster.signal(Role::Node, 0, Signal::STOP).unwrap();
    let (mut pipeline, began) = (store.pipeline(|| {}).shared(), Instant::now());
    for (token, key) in (0..).zip(&keys) {
        let job = Job::Write { key: key.clone().into(), write: Write::Increment(1) };
        pipeline.submit(token, job, Duration::from_millis(10));
    }
    pipeline.flush();
    // Their own pause does not count as the steward's silence, so it puts the eviction off.
    for signal in [Signal::STOP, Signal::CONT] {
        for index in 0..local.cluster.manifest().of(Role::Coordinator).count() {
            local.cluster.signal(Role::Coordinator, index, signal).unwrap();
        }
        thread::sleep(Duration::from_millis(250));
    }
    let mut ends = Vec::new();
    while ends.len() < keys.len() {
        thread::sleep(Duration::from_millis(1));
        pipeline.drain(&mut ends);
        let is_unknown = |(_, end): &(u64, Done)| matches!(end, Done::Write(Err(Error::Unknown)));
        // A host that is short of CPU time can keep the recovery from ending, or get this node evicted.
        if ends.iter().any(is_unknown) && began.elapsed() < REQUEST_LIMIT {
            eventually("this node's own eviction shows", || {
                store.status().counters.rejoins > rejoins
            });
        }
    }
    local.cluster.signal(Role::Node, 0, Signal::CONT).unwrap();
    for (token, end) in ends {
        let expected = match end {
            Done::Write(Ok(_)) => "1",
            Done::Write(Err(Error::TryAgain)) => "0",
            Done::Write(Err(Error::Unknown)) => continue,
            other => panic!("{other:?}"),
        };
        eventually("the key is read", || {
            let read = store.get(&keys[token as usize]).wait();
            read.map(|value| assert_eq!(value, Some(expected.into()))).is_ok()
        });
    }
}
