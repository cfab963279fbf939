//! Scans, through the Redis port and the library.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use hotshard_client::{Done, Job, REQUEST_LIMIT, Store};
use hotshard_cluster::Role;
use redis::Commands;

use crate::support::{Local, eventually};

/// Every key that a scan lists, in order. `between` runs after each page, with the keys so far.
fn scan(store: &Store, mut between: impl FnMut(usize)) -> Vec<Vec<u8>> {
    let (mut keys, mut cursor) = (Vec::new(), 0);
    loop {
        let mut answer = None;
        eventually("a page comes", || {
            answer = store.scan(cursor, 50).wait().ok();
            answer.is_some()
        });
        let page = answer.unwrap();
        keys.extend(page.entries.into_iter().map(|entry| entry.key));
        if page.cursor == 0 {
            keys.sort();
            return keys;
        }
        cursor = page.cursor;
        between(keys.len());
    }
}

#[test]
fn a_client_that_keeps_the_cursor_in_a_double_gets_every_key_once() {
    let local = Local::with(|spec| spec.shards = 1024);
    let content = local.fill(20_000);
    let (mut nodes, mut keys, mut cursor) = ([0, 1, 2].map(|node| local.redis(node)), vec![], 0.0);
    for call in 0..content.len() {
        let (next, found): (u64, Vec<Vec<u8>>) =
            redis::cmd("SCAN").arg(cursor as u64).query(&mut nodes[call % 3]).unwrap();
        keys.extend(found);
        cursor = next as f64;
        assert!(next < 1 << 53, "{next}");
        if next == 0 {
            break;
        }
    }
    keys.sort();
    assert!(cursor == 0.0 && keys.iter().eq(content.keys()));
}

#[test]
fn the_port_lists_keys_without_reading_long_values() {
    let local = Local::with(|spec| spec.shards = 4);
    let (store, mut port) = (local.embed(), local.redis(0));
    let mut keys = BTreeSet::from_iter((0..40).map(|nth| nth.to_string()));
    keys.iter().for_each(|key| port.set::<_, _, ()>(key, vec![7u8; 200_000]).unwrap());
    let (mut pipeline, mut done) = (store.pipeline(|| {}), Vec::new());
    eventually("one page has far more than the 1 MiB that it may read", || {
        pipeline.submit(0, Job::ScanKeys { cursor: 0, count: 100 }, REQUEST_LIMIT);
        pipeline.flush();
        pipeline.drain(&mut done);
        done.iter().any(|it| matches!(&it.1, Done::Scan(Ok(page)) if page.entries.len() == 40))
    });
    // This record's start is longer than what is read of it at first.
    let () = port.set("k".repeat(4000), vec![7u8; 200_000]).unwrap();
    keys.insert("k".repeat(4000));
    let (mut listed, mut cursor) = (BTreeSet::new(), Some(0));
    while let Some(from) = cursor {
        let (next, found): (u64, Vec<String>) =
            redis::cmd("SCAN").arg(from).query(&mut port).unwrap();
        listed.extend(found);
        cursor = Some(next).filter(|next| *next != 0);
    }
    assert_eq!(listed, keys);
}

#[test]
fn empty_shards_take_no_pages_of_their_own() {
    const SHARDS: u32 = 8192;
    for policy in ["planner", "pooled"] {
        let local = Local::with(|spec| {
            spec.shards = SHARDS;
            spec.add_flags(Role::Coordinator, ["--policy", policy]);
        });
        let (store, mut content) = (local.embed(), local.fill(3));
        for late in ["first", "second"] {
            let mut pages = 1;
            assert!(scan(&store, |_| pages += 1).iter().eq(content.keys()));
            assert!(pages < SHARDS / 4, "{pages} pages");
            assert_eq!(store.count().wait(), Ok(content.len() as u64));
            // Its shard is known to be empty by now.
            let () = local.redis(0).set(late, 1).unwrap();
            content.insert(late.into(), "1".into());
        }
    }
}

#[test]
fn a_scan_goes_on_where_it_was_in_a_table_that_was_repaired() {
    let mut local = Local::with(|spec| (spec.shards, spec.expected_keys) = (1, Some(8000)));
    let (store, content) = (local.embed(), local.fill(4000));
    let mut killed = 0;
    let keys = scan(&store, |listed| {
        // One of the two servers that die in turn has a replica of the table.
        if killed < 2 && listed > (killed + 1) * content.len() / 3 {
            local.lose_server(killed);
            killed += 1;
        }
    });
    assert!(killed == 2 && keys.iter().eq(content.keys()), "{} keys", keys.len());
}

#[test]
fn a_scan_misses_no_key_while_its_tables_grow() {
    let local = Local::with(|spec| spec.shards = 2);
    let (store, content) = (local.embed(), local.fill(300));
    let (mut redis, mut added) = (local.redis(1), 0);
    let keys = scan(&store, |_| {
        if added < 6000 {
            let pairs = Vec::from_iter((added..added + 1500).map(|n| (format!("new:{n}"), n)));
            eventually("the keys are added", || redis.mset::<_, _, ()>(&pairs).is_ok());
            added += pairs.len();
        }
    });
    let keys = BTreeSet::from_iter(keys);
    assert!(added == 6000 && content.keys().all(|key| keys.contains(key)));
}

#[test]
fn a_scan_and_a_count_agree_with_the_get_before_them() {
    let local = Local::with(|spec| {
        spec.shards = 2;
        spec.add_flags(Role::Coordinator, ["--policy", "pooled"]);
        spec.add_flags(Role::MemoryServer, ["--jitter-us", "8000"]);
    });
    let (writer, reader) = (local.embed(), local.embed());
    let agrees = |nth: usize, is_there: bool| {
        let began = Instant::now();
        while reader.get("key").wait().ok().map(|found| found.is_some()) != Some(is_there) {
            // The write was refused.
            if began.elapsed() > REQUEST_LIMIT {
                return;
            }
        }
        if nth.is_multiple_of(2) {
            assert_eq!(scan(&reader, |_| {}).len(), usize::from(is_there), "scan {nth}");
        } else if let Ok(count) = reader.count().wait() {
            assert_eq!(count, u64::from(is_there), "count {nth}");
        }
    };
    for nth in 0..300 {
        let put = writer.put("key", "value");
        agrees(nth, true);
        _ = put.wait();
        let delete = writer.delete("key");
        agrees(nth, false);
        _ = delete.wait();
    }
}

/// With one server nothing can be deleted, so each page meets all of its expired keys.
#[test]
fn many_expired_keys_stop_no_scan_with_one_server_left() {
    let mut local = Local::with(|spec| (spec.memory_servers, spec.shards) = (2, 1024));
    let content = local.fill(500);
    let due = SystemTime::now() + Duration::from_secs(10);
    let due_millis = due.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    for thousand in 0..20 {
        let mut puts = redis::pipe();
        for nth in 0..1000 {
            puts.cmd("SET").arg((format!("cap:{thousand}:{nth}"), 1, "PXAT", due_millis));
        }
        eventually("they are stored", || puts.exec(&mut local.redis(0)).is_ok());
    }
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    std::thread::sleep(due.duration_since(SystemTime::now()).unwrap_or_default());

    let (mut cursor, mut keys) = (Some(0u64), BTreeSet::new());
    while let Some(from) = cursor {
        eventually("the page is read", || {
            let page = redis::cmd("SCAN").arg((from, "COUNT", 2000)).query(&mut local.redis(0));
            page.map(|(next, found): (u64, Vec<Vec<u8>>)| {
                cursor = (next != 0).then_some(next);
                keys.extend(found.into_iter().filter(|key| !key.starts_with(b"cap:")));
            })
            .is_ok()
        });
    }
    assert!(keys.iter().eq(content.keys()));
}
