//! Sets and rate limits through the library, the Redis port and files.

use std::fs;
use std::time::Duration;

use hotshard_client::{Error, Expiry, Kind, MembersBuf, Rate};
use hotshard_cluster::Role;
use redis::{Commands, Value, cmd};

use crate::support::{Local, eventually, fails, succeeds};

#[test]
fn a_set_stays_a_set_through_patches_a_failover_and_both_dumps() {
    let mut local = Local::start();
    let store = local.embed();
    let mut long = Vec::from_iter((0..5000).map(|nth| format!("user-{nth}").into_bytes()));
    store.put_set("long", &long, Expiry::AfterMillis(3_600_000)).wait().unwrap();
    assert_eq!(store.add_members("long", [&b"\xff"[..], b"user-7"]).wait().unwrap().number, 1);
    assert_eq!(store.remove_members("long", ["user-0", "nobody"]).wait().unwrap().number, 1);
    long.remove(0);
    long.push(b"\xff".into());
    store.add_members("short", ["", "NULL", "1e+15"]).wait().unwrap();
    store.add_members("gone", ["a"]).wait().unwrap();
    assert_eq!(store.put("gone", "b").wait().unwrap().kind, Kind::Set);
    assert_eq!(store.put_set("gone", ["c"], Expiry::Never).wait().unwrap().kind, Kind::String);
    assert_eq!(store.delete("gone").wait().unwrap().kind, Kind::Set);
    assert_eq!(store.get("long").wait(), Err(Error::WrongType));
    assert_eq!(store.get_hash("long").wait(), Err(Error::WrongType));

    local.cluster.kill(Role::Node, 0).unwrap();
    let sets = [
        ("long", MembersBuf::from_iter(&long)),
        ("short", MembersBuf::from_iter(["", "NULL", "1e+15"])),
    ];
    eventually("the sets are read", || {
        sets.iter().all(|(key, set)| store.get_set(key).wait().as_ref() == Ok(set))
    });
    for file in ["all.dump", "all.jsonl"] {
        succeeds(&mut local.command(&format!("dump {file}")));
        sets.iter().for_each(|(key, _)| assert!(store.delete(key).wait().unwrap().applied));
        succeeds(&mut local.command(&format!("load {file}")));
        sets.iter().for_each(|(key, set)| assert_eq!(store.get_set(key).wait().as_ref(), Ok(set)));
        assert!(local.redis(1).ttl::<_, i64>("long").unwrap() > 3000);
    }
}

#[test]
fn a_merged_row_adds_its_members_and_spares_other_kinds() {
    let local = Local::start();
    let mut redis = local.redis(0);
    redis::pipe().sadd("a", "old").expire("a", 3600).set("budget", 5).exec(&mut redis).unwrap();
    fs::write(local.path("a.csv"), "key,segments\na,\"[\"\"new\"\", 7]\"\n").unwrap();
    succeeds(&mut local.command("load a.csv --members-column segments --merge"));
    assert_eq!(
        cmd("SMEMBERS").arg("a").query(&mut redis),
        Ok(["old", "new", "7"].map(String::from))
    );
    assert!(redis.ttl::<_, i64>("a").unwrap() > 3000);
    fs::write(local.path("b.jsonl"), r#"{"key": "budget", "members": ["x"]}"#).unwrap();
    fails(&mut local.command("load b.jsonl --merge"), "members cannot be merged");
    fails(&mut local.command("load b.jsonl"), "members would replace the counter 5");
    assert_eq!(redis.get("budget"), Ok(5));

    let found =
        cmd("HS.MGET").arg((1_000_000, "a")).query::<[[Vec<Value>; 1]; 1]>(&mut redis).unwrap();
    assert_eq!(found[0][0].len(), 3);
}

#[test]
fn the_library_and_every_port_share_one_bucket() {
    let local = Local::start();
    let (store, rate) = (local.embed(), Rate::new(99, 1, Duration::from_secs(3600)).unwrap());
    let throttle = |words: &str| cmd("CL.THROTTLE").arg(Vec::from_iter(words.split(' '))).clone();
    assert_eq!(throttle("user123 15 30 60 1").query(&mut local.redis(0)), Ok([0, 16, 15, -1, 2]));
    let pending = Vec::from_iter((0..60).map(|_| store.throttle("pace", rate, 1)));
    let mut pipe = redis::pipe();
    (0..60).for_each(|_| _ = pipe.add_command(throttle("pace 99 1 3600")));
    let replies: Vec<[i64; 5]> = pipe.query(&mut local.redis(1)).unwrap();
    let decisions = pending.into_iter().map(|it| rate.decision(1, &it.wait().unwrap()));
    let mut left = Vec::from_iter(decisions.filter(|it| it.allowed).map(|it| it.remaining as i64));
    left.extend(replies.iter().filter(|it| it[0] == 0).map(|it| it[2]));
    left.sort();
    assert_eq!(left, Vec::from_iter(0..100));
    let [refused, tokens, left, retry, _]: [i64; 5] =
        throttle("pace 99 1 3600").query(&mut local.redis(2)).unwrap();
    assert!((refused, tokens, left) == (1, 100, 0) && (3000..=3600).contains(&retry));

    for (words, why) in
        [("k 1 0 1", "zero rates"), ("k -1 1 1", "not an integer"), ("k 1 1 1 1 1", "wrong number")]
    {
        assert!(throttle(words).exec(&mut local.redis(0)).unwrap_err().to_string().contains(why));
    }
}
