//! What a consumer of `tail` can rely on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use hotshard_client::{
    Expiry, ExpiryGuard, Field, Fields, FieldsBuf, Kind, Store, UnixMillis, Write, WriteId,
};
use hotshard_cluster::{Role, Signal};
use redis::ConnectionLike;
use serde_json::Value;

use crate::support::{Local, PATIENCE, Running, eventually, hotshard, succeeds};

const FAR: u64 = 4_000_000_000_000;

/// What a key holds. A string is one field with no name.
#[derive(Debug, Default, PartialEq)]
struct Held {
    fields: BTreeMap<String, (String, Option<u64>)>,
    expires: Option<u64>,
}

impl Held {
    fn in_store(store: &Store, key: &str) -> Self {
        let mut found = None;
        eventually("the key is read", || {
            found = store.write(key, Write::Inspect).wait().ok();
            found.is_some()
        });
        let Some(live) = found.as_ref().unwrap().inspected() else { return Self::default() };
        let text = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap();
        let fields = match live.kind {
            Kind::String => [(String::new(), (text(live.value), None))].into(),
            Kind::Hash | Kind::Set => Fields::new(live.value)
                .entries()
                .map(|it| (text(it.name), (text(it.value), it.expires.map(|at| at.0))))
                .collect(),
        };
        Self { fields, expires: live.expires.map(|at| at.0) }
    }

    /// Does what the manual says of the line, which must name no field that it leaves alone.
    fn replay(&mut self, line: &Value) {
        let (op, held) = (line["op"].as_str().unwrap(), &mut self.fields);
        let text = |it: &Value| it.as_str().map_or_else(|| it.to_string(), String::from);
        if matches!(op, "set" | "delete" | "expire") {
            held.clear();
        }
        let counted = line["spends"].as_array().into_iter().flatten().chain([line]);
        for change in counted.filter(|it| !it["value"].is_null()) {
            let name = change["field"].as_str().unwrap_or_default();
            held.entry(name.into()).or_default().0 = text(&change["value"]);
        }
        for (name, value) in line["fields"].as_object().into_iter().flatten() {
            let [own, common] = [&line["field_expires_at_ms"][name], &line["fields_expire_at_ms"]];
            let time = own.as_u64().or(common.as_u64());
            match op {
                "hdel" | "hexpire" => assert!(held.remove(name).is_some(), "{line}"),
                "httl" => {
                    let old = std::mem::replace(&mut held.get_mut(name).unwrap().1, time);
                    assert_ne!(old, time, "{line}");
                }
                _ => drop(held.insert(name.clone(), (text(value), time))),
            }
        }
        self.expires = line["expires_at_ms"].as_u64();
    }
}

fn lines(local: &Local) -> Vec<Value> {
    let text = succeeds(hotshard(["tail", "ledger-0"]).current_dir(&local.dir));
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// Sends commands for one key, whose name they leave out. Any may be refused.
fn send(redis: &mut redis::Connection, key: &str, commands: &[&str]) {
    for (nth, command) in (0..).zip(commands) {
        let command = command.replace("FAR", &(FAR + nth).to_string());
        let mut words = command.split(' ');
        let _ = redis::cmd(words.next().unwrap()).arg(key).arg(Vec::from_iter(words)).exec(redis);
    }
}

const COMMANDS: [&str; 22] = [
    "SET 5",
    "SET 6 KEEPTTL",
    "INCRBY 2",
    "GETEX PXAT 1",
    "PERSIST",
    "PEXPIREAT FAR GT",
    "HSET a 7 d 8",
    "HSETNX d 9",
    "HDEL a d",
    "HDEL a b c",
    "HINCRBY a 1",
    "HINCRBYFLOAT a 0.5",
    "HS.HSPEND id a 1 b 1",
    "HSETEX KEEPTTL FIELDS 2 a 3 d 4",
    "HSETEX PXAT FAR FIELDS 1 b 3",
    "HSETEX PXAT 1 FIELDS 2 a 3 d 4",
    "HPEXPIREAT FAR NX FIELDS 3 a b d",
    "HPEXPIREAT FAR GT FIELDS 2 a b",
    "HPEXPIREAT 1 XX FIELDS 2 a b",
    "HPERSIST FIELDS 2 a b",
    "HGETEX PXAT FAR FIELDS 2 c d",
    "HGETDEL FIELDS 2 b d",
];

#[test]
fn replaying_the_feed_gives_the_values_and_expiries_of_the_store() {
    let local = Local::with(|spec| spec.ledger = vec!["k:".into()]);
    let (redis, mut keys) = (&mut local.redis(0), vec!["k:loaded".to_owned(), "k:brief".into()]);
    let start = ["HSET a 10 b 20 c 30", "HPEXPIREAT FAR FIELDS 1 a", "PEXPIREAT FAR"];
    for pair in COMMANDS.into_iter().flat_map(|first| COMMANDS.map(|second| [first, second])) {
        keys.push(format!("k:{pair:?}"));
        send(redis, keys.last().unwrap(), &[&start[..], &pair].concat());
    }
    let row = format!(
        r#"{{"key": "k:loaded", "fields": {{"a": 1, "b": 2}}, "field_expires_at_ms": {{"a": {FAR}}}}}"#
    );
    fs::write(local.path("row.jsonl"), row).unwrap();
    succeeds(&mut local.command("load row.jsonl"));
    send(redis, "k:brief", &[&start[..], &["HPEXPIRE 20 FIELDS 1 b"]].concat());

    let store = local.embed();
    let is_lasting = |it: &(String, Option<u64>)| it.1.is_none_or(|at| at >= FAR);
    eventually("the field expires", || {
        Held::in_store(&store, "k:brief").fields.values().all(is_lasting)
    });
    let stored = Vec::from_iter(keys.iter().map(|key| (key, Held::in_store(&store, key))));
    eventually("the feed says what the store has", || {
        let mut replayed = BTreeMap::<String, Held>::new();
        for line in lines(&local) {
            replayed.entry(line["key"].as_str().unwrap().into()).or_default().replay(&line);
        }
        let mut all =
            stored.iter().map(|(key, it)| (key, it, replayed.remove(*key).unwrap_or_default()));
        all.find(|(_, stored, fed)| *stored != fed).inspect(|it| eprintln!("{it:?}")).is_none()
    });
}

/// Sets the key until the ledger has that, and returns all lines.
fn lines_up_to(local: &Local, key: &str) -> Vec<Value> {
    eventually("the ledger has a change", || {
        send(&mut local.redis(0), key, &["SET 1"]);
        let output = hotshard(["tail", "ledger-0"]).current_dir(&local.dir).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(key)
    });
    lines(local)
}

#[test]
fn a_consumer_is_told_when_the_folder_is_replaced_by_a_backup_or_an_empty_one() {
    let mut local = Local::with(|spec| spec.ledger = vec!["k:".into()]);
    let restart_after = |local: &mut Local, script: &str| {
        local.cluster.kill(Role::Ledger, 0).unwrap();
        succeeds(Command::new("sh").args(["-c", script]).current_dir(&local.dir));
        local.cluster.restart(Role::Ledger, 0).unwrap();
    };
    let place = |line: &Value| (line["block"].as_u64(), line["line"].as_u64());
    lines_up_to(&local, "k:first");
    restart_after(&mut local, "cp -r ledger-0 backup");
    (0..5).for_each(|nth| drop(lines_up_to(&local, &format!("k:{nth}"))));
    // A ledger that starts tells the cluster at once how far it has come.
    restart_after(&mut local, "true");
    for replace in ["mv backup ledger-0", "mkdir ledger-0"] {
        let had = lines_up_to(&local, &format!("k:before {replace}")).iter().map(place).max();
        let mut command = hotshard(["tail", "ledger-0", "--follow"]);
        let mut follower = Running::start(command.current_dir(&local.dir).stdout(Stdio::piped()));
        BufReader::new(follower.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();

        restart_after(&mut local, &format!("rm -r ledger-0 && {replace}"));
        let mut news = lines_up_to(&local, "k:after");
        news.retain(|line| Some(place(line)) > had);
        assert_eq!(news.first().map(|line| &line["op"]), Some(&"gap".into()), "{news:?}");
        assert!(news.iter().any(|line| line["key"] == "k:after"));
        eventually("the follower fails", || {
            follower.0.try_wait().unwrap().is_some_and(|status| !status.success())
        });
    }
}

#[test]
fn a_consumer_is_told_when_a_stopped_ledger_is_rolled_back_in_place() {
    let mut local = Local::with(|spec| spec.ledger = vec!["k:".into()]);
    let restart_after = |local: &mut Local, script: &str| {
        local.cluster.signal(Role::Ledger, 0, Signal::TERM).unwrap();
        local.cluster.wait_exit(Role::Ledger, 0, PATIENCE).unwrap();
        succeeds(Command::new("sh").args(["-c", script]).current_dir(&local.dir));
        local.cluster.restart(Role::Ledger, 0).unwrap();
    };
    lines_up_to(&local, "k:first");
    restart_after(&mut local, "true");
    // The ledger reports this at once, and by itself would not report again at once.
    lines_up_to(&local, "k:reported");
    local.cluster.signal(Role::Ledger, 0, Signal::STOP).unwrap();
    succeeds(Command::new("cp").args(["-r", "ledger-0", "snapshot"]).current_dir(&local.dir));
    local.cluster.signal(Role::Ledger, 0, Signal::CONT).unwrap();
    lines_up_to(&local, "k:last");
    restart_after(&mut local, "cp snapshot/* ledger-0");
    let all = lines_up_to(&local, "k:after");
    let mut later = all.iter().skip_while(|line| line["key"] != "k:reported");
    assert_eq!(later.find(|line| line["key"] != "k:reported").unwrap()["op"], "gap", "{all:?}");
}

#[test]
fn a_line_that_was_followed_comes_again_only_after_a_gap_although_the_ledger_was_killed() {
    let mut local = Local::with(|spec| spec.ledger = vec!["k:".into()]);
    lines_up_to(&local, "k:first");
    let mut command = hotshard(["tail", "ledger-0", "--follow"]);
    let mut follower = Running::start(command.current_dir(&local.dir).stdout(Stdio::piped()));
    let mut followed = BufReader::new(follower.0.stdout.take().unwrap()).lines();
    let mut await_line = |local: &Local, key: &str| {
        crate::pipelines::ask::<()>(local, &format!("SET {key} 1"));
        followed.find(|line| line.as_ref().unwrap().contains(key)).unwrap().unwrap();
    };
    let run = |local: &Local, script| {
        succeeds(Command::new("sh").args(["-c", script]).current_dir(&local.dir));
    };
    await_line(&local, "k:reported");
    local.cluster.signal(Role::Ledger, 0, Signal::STOP).unwrap();
    run(&local, "cp -r ledger-0 snapshot");
    local.cluster.signal(Role::Ledger, 0, Signal::CONT).unwrap();
    await_line(&local, "k:last");
    local.cluster.kill(Role::Ledger, 0).unwrap();
    run(&local, "cp snapshot/* ledger-0");
    local.cluster.restart(Role::Ledger, 0).unwrap();
    let all = lines_up_to(&local, "k:after");
    let mut later = all.iter().skip_while(|line| line["key"] != "k:reported");
    assert_eq!(later.find(|line| line["key"] != "k:reported").unwrap()["op"], "gap", "{all:?}");
}

#[test]
fn the_cursor_passes_no_line_that_a_dead_consumer_left_in_the_pipe() {
    let local = Local::with(|spec| spec.ledger = vec!["budget:".into()]);
    let tail = |flags: &[&str]| {
        let mut command = hotshard(["tail", "ledger-0"].iter().chain(flags));
        command.current_dir(&local.dir);
        command
    };
    crate::pipelines::ask::<()>(&local, "SET budget:1 100");
    eventually("the ledger has the change", || succeeds(&mut tail(&[])).contains("budget:1"));
    let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    let ends: [(OwnedFd, OwnedFd); 2] =
        [(pipe.0.into(), pipe.1.into()), (socket.0.into(), socket.1.into())];
    for (reader, writer) in ends {
        let mut running = Running::start(tail(&["--cursor=cursor"]).stdout(writer));
        fs::File::from(reader).read_exact(&mut [0]).unwrap();
        running.0.wait().unwrap();
    }
    assert!(succeeds(&mut tail(&["--cursor=cursor"])).contains("budget:1"));
    assert_eq!(succeeds(&mut tail(&["--cursor=cursor"])), "");
}

/// Makes `k:h` a hash with a budget, and with a field whose name has this length.
fn with_long_name(length: usize) -> (Local, String) {
    let (local, name) = (Local::with(|spec| spec.ledger = vec!["k:".into()]), "n".repeat(length));
    let mut set = redis::cmd("HSET");
    set.arg(&["k:h", "total", "1000000", &name, "1"]);
    eventually("the hash is set", || set.exec(&mut local.redis(0)).is_ok());
    (local, name)
}

/// Returns the number of gaps that `k:h` has, if the feed has a spend with each of these ids.
#[track_caller]
fn gaps_beside(local: &Local, spent: &[String]) -> usize {
    assert!(!spent.is_empty());
    let mut lines = Vec::new();
    // The same steward notes a later change to the key after all of those.
    eventually("the ledger has the last change", || {
        send(&mut local.redis(0), "k:h", &["SET last"]);
        lines = self::lines(local);
        lines.iter().any(|line| line["value"] == "last")
    });
    let fed = BTreeSet::from_iter(lines.iter().filter_map(|line| line["id"].as_str()));
    assert_eq!(
        spent.iter().filter(|id| !fed.contains(id.as_str())).count(),
        0,
        "spends are missing"
    );
    lines.iter().filter(|line| line["op"] == "gap" && line["key"] == "k:h").count()
}

/// The notes of a new expiry have the field's name twice.
#[test]
fn a_pipeline_whose_notes_outgrow_a_group_is_fed_whole() {
    let ((local, name), mut pipeline) = (with_long_name(20_000), redis::pipe());
    for nth in 0..200 {
        pipeline.cmd("HPEXPIREAT").arg("k:h").arg(FAR + nth).arg(&["FIELDS", "1", &name]);
        pipeline.cmd("HS.HSPEND").arg("k:h").arg(nth).arg("total").arg(1);
    }
    let packed = pipeline.get_packed_pipeline();
    let replies = local.redis(0).req_packed_commands(&packed, 0, 400).unwrap();
    let spends = replies.iter().skip(1).step_by(2).enumerate();
    let spent = spends.filter(|(_, reply)| reply.as_sequence().is_some());
    assert_eq!(gaps_beside(&local, &Vec::from_iter(spent.map(|(nth, _)| nth.to_string()))), 0);
}

#[test]
fn a_list_that_is_too_long_for_the_feed_takes_no_other_write_with_it() {
    let (local, name) = with_long_name(600_000);
    let (store, mut spent) = (local.embed(), Vec::new());
    let retime = |at| Write::ExpireFields {
        names: FieldsBuf::names([&name]),
        expiry: Expiry::At(UnixMillis(at)),
        guard: ExpiryGuard::default(),
    };
    let spend = |id: &String| {
        let (amounts, id) = (vec![("total".into(), 1)], WriteId::new(id).unwrap());
        store.write("k:h", Write::SpendFieldsOnce { amounts, id })
    };
    for round in 0..5 {
        let ids = [0, 1, 2].map(|nth| format!("{round}-{nth}"));
        let list = || store.atomically("k:h", [retime(FAR), retime(FAR + 1)]);
        let sent = ids.each_ref().map(|id| (spend(id), list()));
        for (id, (spend, list)) in ids.into_iter().zip(sent) {
            spent.extend(spend.wait().is_ok().then_some(id));
            _ = list.wait();
        }
    }
    assert!(gaps_beside(&local, &spent) > 0);
}

/// Each step of the steward then begins with the note of an expiry.
#[test]
fn fields_that_keep_expiring_do_not_starve_a_write_with_long_notes() {
    let (local, _) = with_long_name(400_000);
    let store = local.embed();
    let end = store.wall().0 + 30_000;
    let names = Vec::from_iter((0..30_000).map(|nth: u64| nth.to_string()));
    let fields = FieldsBuf::from_iter(names.iter().zip(0..).map(|(name, nth)| Field {
        name: name.as_bytes(),
        value: b"1",
        expires: Some(UnixMillis(end - nth)),
    }));
    let set = || Write::SetFields { fields: fields.clone(), replace: true };
    eventually("they are set", || store.write("k:h", set()).wait().is_ok());
    let mut sums = redis::pipe();
    for nth in 0..420 {
        sums.atomic().cmd("HINCRBYFLOAT").arg("k:h").arg(format!("sum-{nth}")).arg("0.5");
    }
    eventually("the transaction applies", || sums.exec(&mut local.redis(0)).is_ok());
    assert!(store.wall().0 < end - 10_000, "it waited until most had expired");
}
