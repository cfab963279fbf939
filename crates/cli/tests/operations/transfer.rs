//! `hotshard load` and `hotshard dump`.

use std::fmt::Write;
use std::fs::{self, File};
use std::io::Write as _;
use std::process::Stdio;

use hotshard_client::Write::Describe;
use hotshard_client::{FieldsBuf, UnixMillis};
use hotshard_cluster::Role;
use redis::Commands;

use crate::support::{Content, Local, Running, fails, fixture, succeeds};

/// The first moment of 2100, which the fixtures use.
const FAR_MILLIS: u64 = 4_102_444_800_000;

/// Whether `key` expires then, to within a minute.
fn expires_in_2100(local: &Local, key: &str) -> bool {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let left: i64 = local.redis(0).pttl(key).unwrap();
    (now + left).abs_diff(FAR_MILLIS as i64) < 60_000
}

#[test]
fn each_format_loads_the_same_keys() {
    let local = Local::start();
    let expected = [
        ("budget:1", "250000"),
        ("budget:2", "1200"),
        ("user:17", "sports,cars"),
        ("user:18", "says \"olá\""),
        ("user:19", "0.75"),
    ];
    let content = expected.map(|(key, value)| (key.into(), value.into())).into();
    for name in ["budgets.csv", "budgets.jsonl", "version-1.dump"] {
        succeeds(local.command("load").arg(fixture(name)));
        local.assert_holds(1, &content);
        assert!(expires_in_2100(&local, "user:17"), "{name}");
        let ttl: i64 = local.redis(0).ttl("budget:2").unwrap();
        assert!(if name.ends_with("dump") { ttl == -1 } else { (86_300..=86_400).contains(&ttl) });
        assert_eq!(local.redis(0).del(&expected.map(|(key, _)| key)), Ok(5));
    }
}

#[test]
fn the_last_row_for_a_key_wins_and_the_loader_leaves_cleanly() {
    let local = Local::start();
    let (mut file, mut content) = ("key,value\n".to_owned(), Content::new());
    for row in 0..200_000_u64 {
        // Runs of one key, keys that recur far apart, and keys that occur once.
        let key = [row / 30, row * row % 1009, row][row as usize % 3];
        writeln!(file, "k{key},{row}").unwrap();
        content.insert(format!("k{key}").into(), row.to_string().into());
    }
    fs::write(local.path("rows.csv"), file).unwrap();
    let report = local.json("load rows.csv --parallel 2");
    assert_eq!((&report["rows"], &report["keys"]), (&200_000.into(), &content.len().into()));
    local.assert_holds(2, &content);
    let status = local.json("status");
    assert_eq!((&status["nodes"], &status["evictions"]), (&3.into(), &0.into()));
}

#[test]
fn a_dump_taken_with_a_server_down_restores_every_key_into_a_new_cluster() {
    let mut old = Local::start();
    let mut content = old.fill(20_000);
    let odd =
        [(vec![], vec![]), ((0..=255).collect(), vec![0, 255]), (vec![7; 4096], vec![9; 1 << 20])];
    for (key, value) in odd {
        let () = old.redis(0).set(&key, &value).unwrap();
        content.insert(key, value);
    }
    let () =
        redis::cmd("SET").arg(("key:1", "1", "PXAT", FAR_MILLIS)).query(&mut old.redis(0)).unwrap();
    old.cluster.kill(Role::MemoryServer, 0).unwrap();
    assert_eq!(old.json("dump all.dump")["keys"], content.len());
    let Local { cluster, dir } = old;
    drop(cluster);

    let new = Local::with(|spec| (spec.nodes, spec.shards) = (2, 17));
    let file = File::open(dir.path().join("all.dump")).unwrap();
    let report = succeeds(new.command("load - --json").stdin(file));
    assert_eq!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["keys"], content.len());
    new.assert_holds(1, &content);
    assert!(expires_in_2100(&new, "key:1"));
    assert_eq!(new.redis(0).ttl("key:2"), Ok(-1));
}

#[test]
fn a_load_takes_no_shards_and_survives_the_death_of_a_node_and_a_server() {
    let mut local = Local::start();
    let mut loader =
        Running::start(local.command("load - --no-header --parallel 1").stdin(Stdio::piped()));
    let (mut input, mut content) = (loader.0.stdin.take().unwrap(), Content::new());
    let mut feed = |rows: std::ops::Range<u32>| {
        let mut text = String::new();
        for row in rows {
            let (key, value) = (format!("k{}", row % 50_000), format!("{row:0100}"));
            writeln!(text, "{key},{value}").unwrap();
            content.insert(key.into(), value.into());
        }
        input.write_all(text.as_bytes()).unwrap();
    };
    feed(0..120_000);
    let status = local.json("status");
    let nodes = status["node_list"].as_array().unwrap();
    let guest = nodes.iter().find(|node| node["index_budget"] == 0).unwrap();
    assert_eq!((&guest["shards_owned"], &guest["shards_pooled"]), (&0.into(), &0.into()));

    feed(120_000..140_000);
    local.cluster.kill(Role::Node, 0).unwrap();
    local.cluster.kill(Role::MemoryServer, 0).unwrap();
    feed(140_000..160_000);
    drop(input);
    assert!(loader.0.wait().unwrap().success());
    local.assert_holds(1, &content);
}

#[test]
fn hashes_come_back_as_hashes() {
    let local = Local::start();
    let mut redis = local.redis(0);
    let store = local.embed();
    let hash = || {
        let expires = store.write("profile:1", Describe).wait().unwrap().inspected_expiry();
        (store.get_hash("profile:1").wait().unwrap(), expires)
    };
    let profile = FieldsBuf::from_iter([(&b"age"[..], &b"31"[..]), (&[0, 255], &[7; 300])]);
    let profile = (profile, Some(UnixMillis(FAR_MILLIS)));
    for dump in ["version-2.dump", "version-3.dump"] {
        let () = redis.del(&["profile:1", "budget:1"]).unwrap();
        succeeds(local.command("load").arg(fixture(dump)));
        assert_eq!((hash(), redis.get("budget:1")), (profile.clone(), Ok(250_000)));
    }

    assert_eq!(local.json("dump all.dump")["keys"], 2);
    assert_eq!(redis.del(&["profile:1", "budget:1"]), Ok(2));
    assert_eq!(local.json("load all.dump --if-absent")["keys"], 2);
    assert_eq!(hash(), profile);
    assert_eq!(redis.get("budget:1"), Ok(250_000));
}

#[test]
fn the_summary_says_what_was_stored() {
    let local = Local::start();
    let first = "key,value,expires_at_ms\na,1,\ngone,1,\n";
    let second = "\u{feff}key,value,expires_at_ms\na,2,\nb,3,\ngone,2,1500000000000\n";
    fs::write(local.path("joined.csv"), [first, second].concat()).unwrap();
    let piped = File::open(local.path("joined.csv")).unwrap();
    let text = succeeds(local.command("load -").stdin(piped));
    for part in ["Loaded 2 keys from 5 rows", "2 rows repeated a key", "1 key had expired"] {
        assert!(text.contains(part), "{text}");
    }
    local.assert_holds(1, &[("a".into(), "2".into()), ("b".into(), "3".into())].into());
    for line in ["load joined.csv", "load joined.csv --dry-run"] {
        let report = local.json(line);
        let counts = ["rows", "keys", "repeated", "expired"].map(|name| report[name].as_u64());
        assert_eq!(counts, [5, 2, 2, 1].map(Some));
        assert!(report["notes"][0].as_str().unwrap().starts_with("line 4 is a header"));
    }
}

#[test]
fn budgets_are_saved_by_prefix_and_restored_around_live_writes() {
    let local = Local::start();
    let mut content = local.fill(2000);
    let saved = [("budget:1", "100"), ("budget:2", "200"), ("cap:1", "3"), ("budget", "none")];
    let mut redis = local.redis(0);
    let () = redis.mset(&saved).unwrap();
    assert_eq!(local.json("dump some.dump --prefix budget: --prefix cap:")["keys"], 3);

    assert_eq!(redis.del(&["budget:1", "cap:1", "budget", "key:7"]), Ok(4));
    let () = redis.set("budget:2", "150").unwrap();
    let report = local.json("load some.dump --if-absent");
    assert_eq!((&report["keys"], &report["existed"]), (&2.into(), &1.into()));
    content.remove(b"key:7".as_slice());
    let restored = [("budget:1", "100"), ("budget:2", "150"), ("cap:1", "3")];
    content.extend(restored.map(|(key, value)| (key.into(), value.into())));
    local.assert_holds(1, &content);

    fs::write(local.path("thrice.csv"), "key,value\nnew,1\nnew,2\nnew,3\n").unwrap();
    let report = local.json("load thrice.csv --if-absent");
    assert_eq!((&report["keys"], &report["repeated"]), (&1.into(), &2.into()));
    assert_eq!(redis.get("new"), Ok(1));
}

#[test]
fn a_bad_file_changes_nothing() {
    let local = Local::start();
    let mut content = local.fill(20_000);
    succeeds(&mut local.command("dump good.dump"));
    let () = local.redis(0).set("key:1", "newer").unwrap();
    content.insert("key:1".into(), "newer".into());

    let good = fs::read(local.path("good.dump")).unwrap();
    let mut damaged = good.clone();
    damaged[good.len() - 100] ^= 1;
    let files: [(_, &[u8], _); _] = [
        ("cut.dump", &good[..good.len() - 12], "cut short"),
        ("damaged.dump", &damaged, "damaged"),
        ("late.csv", b"key,value\nkey:1,older\nkey:2\n", "line 3"),
    ];
    for (name, bytes, complaint) in files {
        fs::write(local.path(name), bytes).unwrap();
        let message = fails(local.command("load").arg(name), complaint);
        assert!(message.contains("nothing was loaded"), "{message}");
    }
    local.assert_holds(0, &content);
    fails(&mut local.command("load late.csv --no-check"), "only the first 1 rows were loaded");
    assert_eq!(local.redis(0).get("key:1"), Ok("older".to_owned()));
}

#[test]
fn a_missing_value_replaces_a_live_one_only_on_request() {
    let local = Local::start();
    let mut redis = local.redis(0);
    let () = redis.mset(&[("a", 1), ("b", 2), ("c", 3)]).unwrap();
    let mut values = || redis.mget::<_, Vec<String>>(&["a", "b", "c"]).unwrap();
    fs::write(local.path("nulls.csv"), "key,value\na,5\nb,\nc,NA\n").unwrap();
    fails(&mut local.command("load nulls.csv"), "line 3: the value \"\" is what an export writes");
    assert_eq!(values(), ["1", "2", "3"]);
    let report = local.json("load nulls.csv --skip-missing --literal=NA");
    let counts = ["rows", "keys", "skipped"].map(|name| report[name].as_u64());
    assert_eq!(
        (counts, values()),
        ([3, 2, 1].map(Some), ["5", "2", "NA"].map(String::from).into())
    );
    succeeds(&mut local.command("load nulls.csv --literal= --literal=NA"));
    assert_eq!(values(), ["5", "", "NA"]);
}

#[test]
fn a_doubtful_row_is_stored_unless_it_would_take_something_from_a_live_key() {
    let local = Local::start();
    let mut redis = local.redis(0);
    let () = redis.set_ex("cap", 1, 3600).unwrap();
    let () = redis.mset(&[("budget", "900"), ("score", "0.5")]).unwrap();
    let () = redis.hset_multiple("user", &[("age", 31), ("clicks", 7)]).unwrap();
    // Only the last row shows what the first two lack.
    let rows = r#"{"key": "cap", "value": 2}
                  {"key": "user", "fields": {"age": 32}}
                  {"key": "budget", "value": 800.0}
                  {"key": "score", "value": 1.0}
                  {"key": "new", "value": 2.0}
                  {"key": "other", "fields": {"age": 9, "clicks": 0}, "ttl_seconds": 600}"#;
    fs::write(local.path("gaps.jsonl"), rows).unwrap();
    let mut state = || {
        let values: Vec<String> = redis.mget(&["cap", "budget", "score", "new"]).unwrap();
        let (ttl, fields): (i64, u64) = (redis.ttl("cap").unwrap(), redis.hlen("user").unwrap());
        (values.join(" "), ttl > 0, fields)
    };
    let message = fails(&mut local.command("load gaps.jsonl"), "line 1: the expiry is missing");
    assert!(message.contains("(3 in all)") && message.contains("--overwrite"), "{message}");
    assert_eq!(state(), ("1 900 1.0 2.0".into(), true, 2));
    let report = local.json("load gaps.jsonl --skip-missing");
    assert_eq!((&report["keys"], &report["existed"]), (&3.into(), &3.into()));
    assert_eq!(state(), ("1 900 1.0 2.0".into(), true, 2));
    succeeds(&mut local.command("load gaps.jsonl --overwrite"));
    assert_eq!(state(), ("2 800.0 1.0 2.0".into(), false, 1));
}

#[test]
fn a_dump_that_fails_leaves_the_earlier_file() {
    let mut local = Local::with(|spec| spec.memory_servers = 2);
    local.fill(100);
    assert_eq!(local.json("dump backup")["keys"], 100);
    let earlier = fs::read(local.path("backup")).unwrap();
    fails(&mut local.command("dump cluster.json"), "exists and is not a dump");

    (0..3).for_each(|index| local.cluster.kill(Role::Coordinator, index).unwrap());
    fails(&mut local.command("dump backup"), "backup was not written");
    assert_eq!(fs::read(local.path("backup")).unwrap(), earlier);
    let mut names = fs::read_dir(local.dir.path()).unwrap().map(|entry| entry.unwrap().path());
    assert!(names.all(|path| path.extension().is_none_or(|extension| extension != "partial")));
}

#[test]
fn a_load_that_overfills_the_pool_says_so() {
    let local =
        Local::with(|spec| (spec.nodes, spec.memory_servers, spec.memory) = (1, 2, 96 << 20));
    let value = "v".repeat(100_000);
    local.write_rows("big.csv", "k", 1200, &value);
    fails(&mut local.command("load big.csv"), "the pool is full");
    assert_eq!(local.redis(0).get("k0"), Ok(value));
}
