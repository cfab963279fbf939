//! The loads and dumps of nightly jobs.

use std::fs;
use std::time::{Duration, Instant};

use redis::Commands;

use crate::support::{Local, fails, succeeds};

pub fn ask<T: redis::FromRedisValue>(local: &Local, line: &str) -> T {
    redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).query(&mut local.redis(0)).unwrap()
}

#[test]
fn a_merge_keeps_other_fields_and_expiries() {
    let local = Local::start();
    for line in [
        "HSET u opt-out 1 age 30 geo de",
        "EXPIREAT u 4102444800",
        "HEXPIREAT u 4000000000 FIELDS 1 age",
        "HSET v opt-out 1",
        "SET s old EXAT 4102444800",
        "SET gone 1",
    ] {
        ask::<()>(&local, line);
    }
    fs::create_dir(local.path("out")).unwrap();
    let rows = r#"{"key": "u", "fields": {"age": 31}}
        {"key": "u", "fields": {"a": 1}, "field_expires_at_ms": {"a": 4000000001000}}
        {"key": "u", "fields": {"b": 2}}
        {"key": "v", "fields": {"age": 5}, "expires_at_ms": 4102444800000}
        {"key": "s", "value": "new"}"#;
    for (name, text) in [("a", rows), ("b", ""), ("c", "key,delete\ngone,true\n"), ("_SUCCESS", "")]
    {
        fs::write(local.path("out").join(name), text).unwrap();
    }
    let report = local.json("load out --merge");
    assert_eq!([&report["keys"], &report["deleted"], &report["repeated"]], [3, 1, 2]);
    let all = |key| ask::<Vec<String>>(&local, &format!("HGETALL {key}")).join(" ");
    assert_eq!([all("u"), all("v")], ["opt-out 1 age 31 geo de a 1 b 2", "opt-out 1 age 5"]);
    let times: Vec<i64> = ask(&local, "HEXPIRETIME u FIELDS 3 age a b");
    assert_eq!(times, [4_000_000_000, 4_000_000_001, -1]);
    assert_eq!(local.redis(0).exists("gone"), Ok(false));

    let clashes = r#"{"key": "s", "fields": {"a": 1}, "ttl_seconds": 500}
        {"key": "s", "fields": {"b": 2}}
        {"key": "u", "fields": {"age": 32.0}}
        {"key": "v", "value": "text"}"#;
    fs::write(local.path("clashes"), clashes).unwrap();
    fails(&mut local.command("load clashes --merge"), "(4 in all)");
    for key in ["u", "v", "s"] {
        assert_eq!(ask::<i64>(&local, &format!("EXPIRETIME {key}")), 4_102_444_800);
    }
    assert_eq!([ask(&local, "GET s"), all("v")], ["new", "opt-out 1 age 5"]);
    succeeds(&mut local.command("load clashes --merge --overwrite"));
    assert_eq!([all("s"), ask(&local, "GET v")], ["a 1 b 2", "text"]);

    fs::write(local.path("out/d"), "key,value\nk,\n").unwrap();
    ask::<()>(&local, "SET gone 1");
    fails(&mut local.command("load out"), "nothing was loaded: out/d: line 2");
    assert_eq!(local.redis(0).exists("gone"), Ok(true));
}

#[test]
fn parts_in_any_format_restore_every_key_once() {
    let old = Local::start();
    let content = old.fill(3000);
    ask::<()>(&old, "HSETEX u EXAT 4000000000 FIELDS 1 cars NULL");
    fs::create_dir(old.path("out")).unwrap();
    for flags in ["1.jsonl.gz --part 1/3", "2.dump.zst --part 2/3", "1.jsonl.gz --part 1/3"] {
        succeeds(&mut old.command(&format!("dump out/{flags}")));
    }
    let start = Instant::now();
    let keys = old.json("dump out/3 --format jsonl --part 3/3 --rate 1000")["keys"].as_u64();
    assert!(start.elapsed() >= Duration::from_millis(keys.unwrap()));
    fails(&mut old.command("dump out/budgets.csv"), "writes no .csv files");
    assert_eq!(fs::read_dir(old.path("out")).unwrap().count(), 3);
    let Local { cluster, dir } = old;
    drop(cluster);

    let new = Local::start();
    fs::rename(dir.path().join("out"), new.path("out")).unwrap();
    let report = new.json("load out");
    assert_eq!([&report["rows"], &report["keys"]], [3001, 3001]);
    assert_eq!(ask::<Vec<i64>>(&new, "HEXPIRETIME u FIELDS 1 cars"), [4_000_000_000]);
    ask::<()>(&new, "DEL u");
    new.assert_holds(0, &content);
    assert!(new.json("dump out/1.jsonl.gz")["notes"].to_string().contains("kept-1"));
}
