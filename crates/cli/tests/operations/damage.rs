//! Records whose bytes change in a memory server's RAM.

use std::io;

use hotshard_client::{Answer, Config, REQUEST_LIMIT, Store};
use hotshard_cluster::Role;
use hotshard_wire::verb::Verb;
use redis::Commands;

use crate::memory_client::{Client, node};
use crate::support::{Local, PATIENCE, eventually, fails};

const MEMORY: u64 = 192 << 20;

fn dial(local: &Local, server: usize) -> io::Result<Client> {
    let address = local.cluster.process(Role::MemoryServer, server).address;
    Client::connect(address, node(u64::MAX), None)
}

/// Runs reads and writes on a memory server. That closes a link which is silent for 2 s, as a test's
/// may be on a busy machine, so each try has a link of its own.
pub fn run(local: &Local, server: usize, verbs: &[Verb<'_>]) -> Vec<u8> {
    let mut results = None;
    eventually("the memory server answers", || {
        results = dial(local, server).and_then(|mut link| Ok(link.call(verbs)?[1..].to_vec())).ok();
        results.is_some()
    });
    results.unwrap()
}

/// All that a memory server holds.
pub fn read_region(local: &Local, server: usize) -> Vec<u8> {
    const PIECE: u64 = 4 << 20;
    let mut bytes = 0;
    eventually("it says its size", || {
        dial(local, server).map(|it| bytes = it.server.region_bytes).is_ok()
    });
    let reads = (0..bytes)
        .step_by(PIECE as usize)
        .map(|offset| Verb::Read { offset, length: PIECE.min(bytes - offset) as u32 });
    Vec::from_iter(reads.map(|read| run(local, server, &[read]))).concat()
}

/// Changes one byte wherever this server holds `value`, and says whether it holds it at all.
pub fn damage(local: &Local, server: usize, value: &str) -> bool {
    let writes: Vec<_> = memchr::memmem::find_iter(&read_region(local, server), value)
        .map(|offset| Verb::Write { offset: offset as u64, bytes: b"?" })
        .collect();
    !writes.is_empty() && run(local, server, &writes).is_empty()
}

fn two_servers() -> Local {
    Local::with(|spec| {
        (spec.nodes, spec.memory_servers) = (2, 2);
        (spec.memory, spec.segment_bytes) = (MEMORY, 4 << 20);
        // Searching the regions may take minutes on a busy machine.
        spec.add_flags(Role::Node, ["--remember-ids", "3600"]);
    })
}

pub fn problems(local: &Local) -> String {
    local.json("status")["problems"].to_string()
}

/// Kills the leading coordinator, and sees that the next one names the problem too.
pub fn outlast_the_leader(local: &mut Local, problem: &str) {
    let leader = local.json("status")["coordinator"].as_u64().unwrap();
    local.cluster.kill(Role::Coordinator, leader as usize).unwrap();
    eventually("another one leads", || {
        local.cluster.status().is_ok_and(|it| it["leading"] == true && it["coordinator"] != leader)
    });
    assert!(problems(local).contains(problem), "{}", problems(local));
}

#[test]
fn a_put_keeps_the_ids_of_a_record_whose_flag_for_them_has_flipped() {
    /// How far before its key a record has its flags.
    const FLAGS: usize = 6;
    let local = two_servers();
    let mut redis = local.redis(0);
    let keys = Vec::from_iter((10..50).map(|nth| format!("budget:{nth}")));
    let spend = |redis: &mut redis::Connection, key| {
        redis::cmd("HS.SPEND").arg((key, 100, "auction")).query::<(u8, u64)>(redis).unwrap()
    };
    for key in &keys {
        let () = redis.set(key, 1000).unwrap();
        assert_eq!(spend(&mut redis, key), (1, 900));
    }
    for server in 0..2 {
        let region = read_region(&local, server);
        for key in &keys[20 * server..][..20] {
            let at = memchr::memmem::find(&region, format!("{key}900").as_bytes()).unwrap() - FLAGS;
            run(&local, server, &[Verb::Write { offset: at as u64, bytes: &[region[at] ^ 2] }]);
        }
    }
    for key in &keys {
        let () = redis.set(key, 5000).unwrap();
        assert_eq!((spend(&mut redis, key), redis.get(key)), ((1, 900), Ok(5000)));
    }
}

#[test]
fn reads_mend_a_record_from_its_other_replica() {
    let local = two_servers();
    let content = Vec::from_iter((0..40).map(|nth| (nth, format!("still whole {nth}"))));
    let () = local.redis(0).mset(&content).unwrap();
    let whole =
        |server| memchr::memmem::find_iter(&read_region(&local, server), "still whole").count();
    assert!(damage(&local, 0, "still whole") && whole(0) == 0);
    for (key, value) in &content {
        assert_eq!(local.redis(1).get(key), Ok(value.clone()));
    }
    // A read that goes to the good replica sees nothing to mend, and leaves a copy that answers from then on.
    // So each try has a new node, and asks twice for each key, which reads both replicas unless one is slow.
    let keys = Vec::from_iter(content.iter().flat_map(|(key, _)| [key; 2].map(i32::to_string)));
    eventually("all are mended", || {
        let reader = local.embed();
        _ = reader.get_many(&keys, REQUEST_LIMIT).wait();
        whole(0) >= content.len()
    });
    let values: Vec<String> = local.redis(1).mget(Vec::from_iter(0..40)).unwrap();
    assert!(values.iter().eq(content.iter().map(|(_, value)| value)));
}

#[test]
fn a_record_with_no_good_replica_is_lost_until_that_is_accepted() {
    const PROBLEM: &str = "1 segments hold a record with no good replica";
    let mut local = two_servers();
    let content = local.fill(100);
    let () = local.redis(0).set("budget", "has no good replica").unwrap();
    assert!((0..2).all(|server| damage(&local, server, "has no good replica")));
    for node in 0..2 {
        let read = local.redis(node).get::<_, Option<String>>("budget");
        assert_eq!(read.unwrap_err().code(), Some("DATALOSS"));
    }
    // On a busy machine, a page may end before it comes to that key.
    let mut cursor = 0;
    let error = loop {
        match redis::cmd("SCAN").arg((cursor, "COUNT", 1000)).query(&mut local.redis(0)) {
            Ok::<(u64, Vec<Vec<u8>>), _>((next, _)) => cursor = next,
            Err(error) => break error,
        }
        assert_ne!(cursor, 0, "the scan has passed over the key");
    };
    assert_eq!(error.code(), Some("DATALOSS"));
    eventually("it is a problem", || problems(&local).contains(PROBLEM));
    let status = local.json("status");
    assert!(
        status["lost"] == 1 && status["unreadable"] == 1 && status["era"].is_null(),
        "{status}"
    );
    eventually("no process is healthy", || crate::loss::health(&local) == [false; 2]);
    outlast_the_leader(&mut local, PROBLEM);

    assert_eq!(local.json("accept-loss")["were_lost"], 1);
    local.assert_holds(1, &content);
    assert_eq!(local.redis(1).incr("budget", 1), Ok(1));
    assert!(!problems(&local).contains("no good replica"));
}

/// The record has an expiry time, so the put tries to read it.
#[test]
fn a_key_that_is_put_over_its_lost_record_and_deleted_is_absent() {
    let local = two_servers();
    let mut redis = local.redis(0);
    let () = redis.set_ex("budget", "has no good replica", 1000).unwrap();
    assert!((0..2).all(|server| damage(&local, server, "has no good replica")));
    let () = redis.set("budget", 1).unwrap();
    assert_eq!([(); 2].map(|()| redis.del("budget")), [Ok(1), Ok(0)]);
    assert_eq!(redis.get("budget"), Ok(None::<String>));
}

#[test]
fn damage_to_the_last_batch_of_a_log_at_rest_holds_up_no_other_key() {
    let mut local = Local::with(|spec| {
        crate::tables::one_shard(spec);
        spec.memory = MEMORY;
    });
    let content = local.fill(100);
    let () = local.redis(0).set("large", "far too long to correct ".repeat(1000)).unwrap();
    // The log notes within 20 ms that it has come to rest.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(damage(&local, 0, "far too long"));
    (0..2).for_each(|node| local.cluster.kill(Role::Node, node).unwrap());
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    local.cluster.restart(Role::Node, 0).unwrap();
    let client = redis::Client::open(format!("redis://{}", local.redis_address(0))).unwrap();
    eventually("the other keys are served", || {
        let keys = Vec::from_iter(content.keys());
        let read = client.get_connection().and_then(|mut it| it.mget::<_, Vec<Vec<u8>>>(keys));
        read.is_ok_and(|values| values.iter().eq(content.values()))
    });
}

#[test]
fn a_server_that_is_down_with_the_only_good_replica_is_waited_for_or_given_up() {
    for is_ruined in [false, true] {
        let mut local = Local::with(|spec| spec.memory = MEMORY);
        // An append that is hedged leaves its bytes on a third server too.
        let on_two = (0..20).find_map(|nth| {
            let value = format!("is on two servers, {nth}.");
            let () = local.redis(0).set("budget", &value).unwrap();
            let has_it = |&server: &usize| {
                memchr::memmem::find(&read_region(&local, server), value.as_bytes()).is_some()
            };
            <[usize; 2]>::try_from(Vec::from_iter((0..3).filter(has_it))).ok()
        });
        let [damaged, down] = on_two.unwrap();
        assert!(damage(&local, damaged, "is on two servers"));
        let read = |local: &Local| local.redis(0).get::<_, Option<String>>("budget");
        if is_ruined {
            assert!(damage(&local, down, "is on two servers") && read(&local).is_err());
        }
        local.cluster.kill(Role::MemoryServer, down).unwrap();
        if !is_ruined {
            eventually("the server is seen to be needed", || {
                assert!(read(&local).is_err());
                problems(&local).contains("may hold the only good replica")
            });
            fails(&mut local.command("accept-loss --wait 1"), "--give-up-down-servers");
        }
        assert_ne!(local.json("accept-loss --give-up-down-servers")["were_lost"], 0);
        assert_eq!(read(&local), Ok(None));
    }
}

#[test]
fn a_damaged_record_is_an_error_or_is_healed_and_holds_up_no_cleaning() {
    let local = two_servers();
    let mut redis = local.redis(0);
    let () =
        redis.mset(&[("one", "has one good replica"), ("none", "has no good replica")]).unwrap();
    assert!(damage(&local, 0, "has one good replica"));
    assert!(damage(&local, 0, "has no good replica") && damage(&local, 1, "has no good replica"));

    // The keys below turn hot, so it takes others to fill the damaged segments and have them sealed.
    for key in 1000..4000 {
        let () = redis.set(key, [7; 10_000].as_slice()).unwrap();
    }
    let () = redis.del(Vec::from_iter(1000..4000)).unwrap();

    let mut overwrites = redis::pipe();
    (0..100).for_each(|key| _ = overwrites.set(key, [7; 10_000].as_slice()));
    let mut written = 0;
    eventually("the pool is overwritten three times", || {
        let stored = (0..10).filter(|_| overwrites.exec(&mut redis).is_ok()).count();
        written += stored as u64 * 1_000_000;
        written > 3 * MEMORY
    });

    let problems = local.json("status")["problems"].to_string();
    assert!(problems.contains("1 segments hold a record with no good replica"), "{problems}");
    assert_eq!(redis.get("one"), Ok("has one good replica".to_owned()));
    assert!(redis.get::<_, Option<String>>("none").is_err());
    assert_eq!(redis.incr::<_, _, i64>("none", 1).unwrap_err().code(), Some("DATALOSS"));

    assert_eq!(local.json("accept-loss")["were_lost"], 1);
    assert_eq!(redis.get("one"), Ok("has one good replica".to_owned()));
    assert_eq!(redis.incr("none", 1), Ok(1));
}

/// A record with ids has no proof in its slot.
#[test]
fn a_mend_undoes_no_put_over_a_damaged_budget() {
    let local = two_servers();
    let mut redis = local.redis(0);
    let () = redis.set("budget", 987_654_322).unwrap();
    redis::cmd("HS.SPEND").arg(("budget", 1, "auction")).exec(&mut redis).unwrap();
    assert!((0..2).all(|server| damage(&local, server, "987654321")));
    assert_eq!(redis.set::<_, _, ()>("budget", 5).unwrap_err().code(), Some("DATALOSS"));
    for offset in memchr::memmem::find_iter(&read_region(&local, 0), "?87654321") {
        run(&local, 0, &[Verb::Write { offset: offset as u64, bytes: b"9" }]);
    }
    eventually("a put finds the record", || redis.set::<_, _, ()>("budget", 7).is_ok());
    assert_eq!([0, 1].map(|node| local.redis(node).get("budget")), [Ok(7), Ok(7)]);
    assert_eq!((redis.del("budget"), redis.get("budget")), (Ok(1), Ok(None::<String>)));
}

/// The steward answers a referred lookup from its cache.
#[test]
fn a_hot_record_that_only_lookups_read_is_mended() {
    let local = two_servers();
    let () = local.redis(0).set("budget", 987_654_322).unwrap();
    redis::cmd("HS.SPEND").arg(("budget", 1, "auction")).exec(&mut local.redis(0)).unwrap();
    // A node that has a copy of the record reads neither replica.
    let mut config =
        Config { no_shards: true, ..Config::new(local.cluster.manifest().coordinators()) };
    config.tuning.no_copies = true;
    let reader = Store::join(config).unwrap();
    assert!(reader.wait_ready(PATIENCE));
    // Lone lookups all read the same replica while it is prompt. Neighbours in a batch read one each.
    let read = || {
        let found = reader.get_many(["budget"; 2], REQUEST_LIMIT).wait().unwrap();
        let right = Answer::Value { value: b"987654321", expires: None };
        assert_eq!(Vec::from_iter(found.answers()), [right; 2]);
    };
    (0..300).for_each(|_| read());
    std::thread::scope(|scope| {
        let (_reading, has_ended) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            while has_ended.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                read();
            }
        });
        for server in 0..2 {
            assert!(damage(&local, server, "987654321"));
            eventually("it is mended", || {
                memchr::memmem::find(&read_region(&local, server), b"987654321").is_some()
            });
        }
    });
}

#[test]
fn a_floor_word_that_damage_has_raised_is_mended() {
    let local = two_servers();
    let (content, reader) = (local.fill(100), local.embed());
    for bit in [40, 20] {
        let (offset, word) = (hotshard_wire::region::FLOOR, (1u64 << bit).to_le_bytes());
        let before = local.json("status")["map_version"].as_u64().unwrap();
        run(&local, 0, &[Verb::Write { offset, bytes: &word }]);
        eventually("it has a version from since", || {
            // The second time, no lookup meets it.
            if bit == 40 {
                _ = reader.get_many(content.keys(), hotshard_client::REQUEST_LIMIT).wait();
            }
            let found = run(&local, 0, &[Verb::Read { offset, length: 8 }]);
            (before..1 << bit).contains(&u64::from_le_bytes(found.try_into().unwrap()))
        });
    }
}
