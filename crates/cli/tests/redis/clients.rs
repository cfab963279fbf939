//! Unmodified clients, with their default settings, write through one node and read through another.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use hotshard_cluster::{COORDINATORS, Role};
use redis::{Commands, Value};

use crate::rig::{Rig, run, script};

#[test]
#[ignore = "needs python3 with redis"]
fn redis_py() {
    let rig = Rig::new();
    let arguments = [script("with_redis_py.py"), rig.port(0), rig.port(1)];
    assert_eq!(run(Command::new("python3").args(arguments)), "passed");
}

#[test]
#[ignore = "needs node with ioredis"]
fn ioredis() {
    let rig = Rig::new();
    let arguments = [script("with_ioredis.cjs"), rig.port(0), rig.port(1)];
    assert_eq!(run(Command::new("node").args(arguments)), "passed");
}

#[test]
fn redis_rs() -> redis::RedisResult<()> {
    let rig = Rig::new();
    let mut writer = rig.redis(0);
    let resp3 = format!("redis://{}/?protocol=resp3", rig.address(1));
    let readers = [rig.redis(1), redis::Client::open(resp3)?.get_connection()?];
    for (id, mut reader) in readers.into_iter().enumerate() {
        let pairs: Vec<_> = (0..500).map(|n| (format!("key:{n}"), n)).collect();
        let () = writer.mset(&pairs)?;
        let found: Vec<Option<u32>> = reader.mget(&["key:7", "absent", "key:499"])?;
        assert_eq!(found, [Some(7), None, Some(499)]);
        let keys: HashSet<String> = reader.scan_match("key:*")?.collect::<Result<_, _>>()?;
        assert_eq!(keys, pairs.into_iter().map(|(key, _)| key).collect());

        let mut pipeline = redis::pipe();
        pipeline
            .set("budget", 10)
            .ignore()
            .incr("budget", 5)
            .cmd("HS.SPEND")
            .arg(("budget", 12, id));
        let replies: (i64, (bool, i64)) = pipeline.query(&mut writer)?;
        assert_eq!(replies, (15, (true, 3)));
        assert!(redis::pipe().atomic().del("budget").del("other").exec(&mut writer).is_err());
        let mut capped = redis::pipe();
        capped.atomic().incr("budget", 1).pexpire("budget", 100_000).get("budget");
        assert_eq!(capped.query::<(i64, bool, i64)>(&mut reader)?, (4, true, 4));
    }
    Ok(())
}

/// No node reads a table in place of its steward, so a stalled node makes its own keys late, and no others.
fn asking_stewards() -> Rig {
    Rig::with(|spec, _| spec.add_flags(Role::Node, ["--route=steward"]))
}

/// The coordinators stop too, so that they cannot give its shards to the first.
fn stall_second_node(rig: &Rig) {
    (0..COORDINATORS).for_each(|index| rig.pause(Role::Coordinator, index));
    rig.pause(Role::Node, 1);
}

#[test]
fn redis_rs_gets_the_keys_that_are_not_late() -> redis::RedisResult<()> {
    let rig = asking_stewards();
    let (mut client, keys) = (rig.redis(0), (0..100).collect::<Vec<_>>());
    let () = client.mset(&keys.iter().map(|n| (n, n)).collect::<Vec<_>>())?;
    stall_second_node(&rig);
    let answers: Vec<Value> = redis::cmd("HS.MGET").arg(100_000).arg(&keys).query(&mut client)?;
    let late = Value::Array(vec![Value::SimpleString("TRYAGAIN".into())]);
    let own = |n: usize| Value::BulkString(n.to_string().into());
    assert!(answers.iter().enumerate().all(|(n, answer)| *answer == late || *answer == own(n)));
    assert!(answers.len() == 100 && answers.contains(&late), "{answers:?}");
    Ok(())
}

#[test]
#[ignore = "needs python3 with valkey-glide-sync"]
fn valkey_glide() {
    let rig = asking_stewards();
    let mut python = Command::new("python3");
    python.args([script("with_glide.py"), rig.port(0)]);
    let mut python = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(python.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "ready"));
    stall_second_node(&rig);
    assert!(python.wait().unwrap().success() && lines.any(|line| line == "passed"));
}

#[test]
#[ignore = "needs python3 with feast[redis]"]
fn feast() {
    let rig = Rig::new();
    let arguments = [script("with_feast.py"), rig.port(0), rig.port(1)];
    let output = run(Command::new("python3").args(arguments).current_dir(&rig.folder));
    assert!(output.ends_with("passed"), "{output}");
}

#[test]
fn info_has_what_exporters_read() -> redis::RedisResult<()> {
    let rig = Rig::new();
    let mut client = rig.redis(0);
    for (keys, sections) in [(3, "all"), (5, "keyspace")] {
        let () = rig.redis(1).mset(&(0..keys).map(|n| (n, n)).collect::<Vec<_>>())?;
        let info: redis::InfoDict = redis::cmd("INFO").arg(sections).query(&mut client)?;
        assert_eq!(info.get("db0"), Some(format!("keys={keys},expires=0,avg_ttl=0")));
    }
    let info: redis::InfoDict = redis::cmd("INFO").query(&mut client)?;
    assert!(info.contains_key(&"db0") && info.get::<u64>("used_memory") > Some(0));
    assert_eq!(info.get("arch_bits"), Some(usize::BITS));
    let (seconds, micros): (u64, u32) = redis::cmd("TIME").query(&mut client)?;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(now.abs_diff(seconds) < 60 && micros < 1_000_000);
    Ok(())
}

#[test]
#[ignore = "needs redis-cli"]
fn redis_cli() {
    let rig = Rig::new();
    let cli = |node, line: &str| {
        let mut command = Command::new("redis-cli");
        command.args(["-p", &rig.port(node)]).args(line.split(' '));
        command
    };
    assert_eq!(run(&mut cli(0, "SET greeting hello EX 1000")), "OK");
    assert_eq!(run(&mut cli(1, "GET greeting")), "hello");
    assert_eq!(run(&mut cli(1, "-3 --no-raw MGET greeting absent")), "1) \"hello\"\n2) (nil)");

    let commands = rig.folder.path().join("commands");
    fs::write(&commands, (0..20_000).map(|n| format!("SET bulk:{n} {n}\r\n")).collect::<String>())
        .unwrap();
    let report = run(cli(0, "--pipe").stdin(File::open(commands).unwrap()));
    assert!(report.ends_with("errors: 0, replies: 20000"), "{report}");
    assert_eq!(run(&mut cli(1, "DBSIZE")), "20001");
    let keys = run(&mut cli(1, "--scan --pattern bulk:1???"));
    assert_eq!(keys.lines().collect::<HashSet<_>>().len(), 1000);
    for option in ["--bigkeys", "--memkeys"] {
        let report = run(&mut cli(1, option));
        assert!(report.contains("20001 strings with"), "{report}");
    }
    assert!(run(&mut cli(1, "CLIENT LIST")).contains("addr=127.0.0.1:"));
}

#[test]
#[ignore = "needs valkey-benchmark"]
fn valkey_benchmark() {
    let rig = Rig::new();
    for depth in ["1", "16"] {
        let options = ["-p", &rig.port(0), "-P", depth, "-n", "4000", "--csv"];
        let report = run(Command::new("valkey-benchmark")
            .args(options)
            .args(["-t", "ping,set,get,incr,mset"]));
        assert_eq!(report.lines().count(), 7, "{report}");
    }
    // It may send a few more than it was asked to.
    assert!(rig.redis(1).get::<_, u64>("counter:__rand_int__").unwrap() >= 8000);
}

#[test]
#[ignore = "needs redis-cli"]
fn tls_a_password_and_the_unix_socket() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let rig = Rig::with(|spec, folder| {
        let flags = &mut spec.setup(Role::Node, 0).flags;
        for (flag, content) in [
            ("tls-certificate", Some(made.cert.pem())),
            ("tls-key", Some(made.signing_key.serialize_pem())),
            ("password-file", Some("sesame\n".into())),
            ("unix-socket", None),
        ] {
            let path = folder.path().join(flag);
            content.inspect(|content| fs::write(&path, content).unwrap());
            flags.extend([format!("--{flag}"), path.display().to_string()]);
        }
    });
    let cli = |line: &str| {
        let mut command = Command::new("redis-cli");
        run(command.current_dir(rig.folder.path()).arg("--no-auth-warning").args(line.split(' ')))
    };
    let tls = format!("-p {} --tls --cacert tls-certificate", rig.port(0));
    assert!(cli(&format!("{tls} SET a 0")).starts_with("NOAUTH"));
    assert!(cli("-s unix-socket SET a 0").starts_with("NOAUTH"));
    assert_eq!(cli(&format!("{tls} -a sesame INCR a")), "1");
    assert_eq!(cli("-s unix-socket -a sesame INCR a"), "2");
    assert_eq!(rig.redis(1).get::<_, u64>("a").unwrap(), 2);
    let log = fs::read_to_string(&rig.cluster.process(Role::Node, 0).log).unwrap();
    assert!(!log.contains("sesame"));
}
