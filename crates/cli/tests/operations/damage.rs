//! Records whose bytes change in a memory server's RAM.

use hotshard_cluster::Role;
use hotshard_wire::verb::Verb;
use redis::Commands;

use crate::memory_client::{Client, node};
use crate::support::{Local, eventually};

const MEMORY: u64 = 192 << 20;

/// A link to a memory server, and all that the server holds.
pub fn read_region(local: &Local, server: usize) -> (Client, Vec<u8>) {
    const PIECE: u64 = 1 << 20;
    let address = local.cluster.process(Role::MemoryServer, server).address;
    let mut client = Client::connect(address, node(u64::MAX), None).unwrap();
    let mut region = Vec::new();
    for offset in (0..client.server.region_bytes).step_by(PIECE as usize) {
        region.extend(&client.call(&[Verb::Read { offset, length: PIECE as u32 }]).unwrap()[1..]);
    }
    (client, region)
}

/// Changes one byte wherever this server holds `value`, and says whether it holds it at all.
fn damage(local: &Local, server: usize, value: &str) -> bool {
    let (mut client, region) = read_region(local, server);
    let writes: Vec<_> = memchr::memmem::find_iter(&region, value)
        .map(|offset| Verb::Write { offset: offset as u64, bytes: b"?" })
        .collect();
    client.call(&writes).is_ok() && !writes.is_empty()
}

#[test]
fn a_damaged_record_is_an_error_or_is_healed_and_holds_up_no_cleaning() {
    let local = Local::with(|spec| {
        (spec.nodes, spec.memory_servers) = (2, 2);
        (spec.memory, spec.segment_bytes) = (MEMORY, 4 << 20);
    });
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
