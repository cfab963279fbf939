//! Limits, failures and shutdown, as a client of a real cluster meets them.

use std::thread;
use std::time::Duration;

use hotshard_client::{MAX_KEY, MAX_KEYS, MAX_VALUE};
use hotshard_cluster::{Role, Signal};
use redis::{Commands, RedisResult};

use crate::rig::Rig;

fn code<T: std::fmt::Debug>(result: RedisResult<T>) -> String {
    result.unwrap_err().code().expect("the server's own error").into()
}

#[test]
fn commands_work_at_each_limit_and_are_refused_past_it() -> RedisResult<()> {
    let rig = Rig::new();
    let (mut writer, mut reader) = (rig.redis(0), rig.redis(1));
    let (key, value) = ("k".repeat(MAX_KEY), "v".repeat(MAX_VALUE));
    let () = writer.set(&key, &value)?;
    assert_eq!(code(writer.set::<_, _, ()>(key.clone() + "k", "v")), "ERR");
    assert_eq!(code(writer.set::<_, _, ()>(&key, value.clone() + "v")), "ERR");
    assert!(reader.get::<_, String>(&key)? == value);
    let swap = redis::cmd("SET").arg(&key).arg(&value).arg("IFEQ").arg(&value).arg("GET").clone();
    assert!(swap.query::<String>(&mut reader)? == value);

    let pairs: Vec<_> = (0..=MAX_KEYS).map(|n| (n, n)).collect();
    assert_eq!(code(writer.mset::<_, _, ()>(&pairs)), "ERR");
    assert_eq!(redis::cmd("DBSIZE").query::<u64>(&mut reader)?, 1);
    let () = writer.mset(&pairs[..MAX_KEYS])?;
    let keys: Vec<_> = (0..MAX_KEYS).collect();
    assert_eq!(reader.mget::<_, Vec<usize>>(&keys)?, keys);
    assert_eq!(writer.del::<_, usize>(&keys)?, MAX_KEYS);
    Ok(())
}

#[test]
fn a_long_value_and_its_length_may_be_asked_for_together() -> RedisResult<()> {
    let rig = Rig::new();
    let (mut client, value) = (rig.redis(0), "v".repeat(5000));
    let () = client.set_ex("a", &value, 1000)?;
    for _ in 0..20 {
        let mut pipeline = redis::pipe();
        pipeline.strlen("a").get("a").key_type("a").ttl("a").get("a");
        let (length, first, kind, left, last): (usize, String, String, u64, String) =
            pipeline.query(&mut client)?;
        assert!(
            (length, &*kind) == (5000, "string") && left > 900 && first == value && last == value
        );
    }
    Ok(())
}

#[test]
fn clients_that_ask_for_gigabytes_do_not_cost_the_node_its_service() -> RedisResult<()> {
    let rig = Rig::new();
    let mut modest = rig.redis(0);
    let () = modest.set("large", "v".repeat(MAX_VALUE))?;
    let (mut greedy, mut deaf) = (rig.raw(0), rig.raw(0));
    greedy.send(format!("MGET{}\n", " large".repeat(MAX_KEYS)));
    deaf.send("GET large\n".repeat(5000));
    for count in 1..=500 {
        assert_eq!(modest.incr::<_, _, u64>("count", 1)?, count);
    }
    assert!(greedy.reply().starts_with('-'));
    assert_eq!(greedy.send("STRLEN large\n").reply(), format!(r":{MAX_VALUE}\r\n"));
    Ok(())
}

#[test]
fn a_pipeline_of_large_reads_takes_a_small_part_of_their_size_in_memory() -> RedisResult<()> {
    const KEYS: usize = 100;
    const READS: usize = 2000;
    let rig = Rig::new();
    let value = |key: usize| vec![key as u8; MAX_VALUE];
    let mut writer = rig.redis(1);
    (0..KEYS).for_each(|key| rig.until(|| writer.set::<_, _, ()>(key, value(key)).is_ok()));
    let mut reader = rig.raw(0);
    // The port sizes a connection's batches by the values that it has had.
    assert_eq!(reader.send("SET small 1\n").reply(), r"+OK\r\n");
    assert_eq!(reader.send("GET small\n").reply(), r"$1\r\n1\r\n");
    reader.send(String::from_iter((0..READS).map(|nth| format!("GET {}\n", nth % KEYS))));
    let mut answered = 0;
    for nth in 0..READS {
        let reply = reader.bytes();
        let is_value = reply.strip_suffix(b"\r\n").unwrap().ends_with(&value(nth % KEYS));
        assert!(is_value || reply.starts_with(b"-TRYAGAIN"), "reply {nth} is wrong");
        answered += usize::from(is_value);
    }
    let status = format!("/proc/{}/status", rig.cluster.process(Role::Node, 0).pid);
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    let peak = peak.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10;
    assert!(answered > READS / 2 && peak < READS * MAX_VALUE / 2, "{answered} took {peak} bytes");
    Ok(())
}

#[test]
fn pipelined_spends_from_two_nodes_never_overdraw() {
    let rig = Rig::new();
    let () = rig.redis(0).set("budget", 10_000).unwrap();
    let spend = |node| {
        let mut pipeline = redis::pipe();
        (0..3000).for_each(|n| _ = pipeline.cmd("HS.SPEND").arg(("budget", 3, 2 * n + node)));
        pipeline.query::<Vec<(bool, i64)>>(&mut rig.redis(node)).unwrap()
    };
    let replies = thread::scope(|scope| {
        [0, 1].map(|node| scope.spawn(move || spend(node))).map(|t| t.join().unwrap())
    });
    let mut left: Vec<_> =
        replies.concat().iter().filter(|reply| reply.0).map(|reply| reply.1).collect();
    left.sort_unstable();
    assert_eq!(left, (1..10_000).step_by(3).collect::<Vec<_>>());
}

#[test]
fn a_line_of_writes_that_returns_more_than_one_list_can_runs_one_by_one() -> RedisResult<()> {
    let rig = Rig::new();
    let (mut client, value) = (rig.redis(0), "v".repeat(MAX_VALUE / 2));
    let mut pipeline = redis::pipe();
    pipeline.set("a", &value).ignore();
    (0..20).for_each(|_| _ = pipeline.cmd("GETEX").arg(("a", "EX", 1000)));
    assert!(pipeline.query::<Vec<String>>(&mut client)? == vec![value; 20]);
    Ok(())
}

#[test]
fn memory_usage_counts_the_value_also_behind_a_line_of_writes() -> RedisResult<()> {
    let rig = Rig::new();
    let (mut client, mut pipeline) = (rig.redis(0), redis::pipe());
    pipeline.del("a").ignore().set("a", "v".repeat(1000)).ignore();
    pipeline.cmd("MEMORY").arg(("USAGE", "a"));
    assert!(pipeline.query::<(usize,)>(&mut client)?.0 > 1000);
    Ok(())
}

#[test]
fn with_the_pool_out_of_reach_requests_end_with_honest_errors() -> RedisResult<()> {
    let rig = Rig::new();
    let mut client = rig.redis(0);
    let () = client.set("a", 1)?;
    let signal =
        |signal| (0..2).for_each(|n| rig.cluster.signal(Role::MemoryServer, n, signal).unwrap());
    signal(Signal::STOP);
    let mut raw = rig.raw(1);
    raw.send("HS.MGET 2000 a\nMSET b 1 c 1 d 1\nINCR a\n");
    let [read, many, one] = [(); 3].map(|()| raw.reply());
    signal(Signal::CONT);
    // The owner may have the value in its own memory.
    assert!(read == r"*1\r\n*1\r\n+TRYAGAIN\r\n" || read == r"*1\r\n$1\r\n1\r\n", "{read}");
    for reply in [many, one] {
        assert!(["-UNKNOWN", "-TRYAGAIN"].iter().any(|code| reply.starts_with(code)), "{reply}");
    }
    Ok(())
}

#[test]
fn a_node_that_is_told_to_stop_answers_every_write_that_it_applies() {
    let mut rig = Rig::new();
    let mut client = rig.redis(0);
    let (started, has_started) = std::sync::mpsc::channel();
    let counting = thread::spawn(move || {
        let mut last = 0;
        loop {
            match client.incr::<_, _, u64>("count", 1) {
                Ok(count) => last = count,
                Err(error) => return (last, error),
            }
            if last == 100 {
                started.send(()).unwrap();
            }
        }
    });
    has_started.recv().unwrap();
    rig.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    let (last, error) = counting.join().unwrap();
    assert!(error.is_io_error(), "{error}");
    assert!(rig.cluster.wait_exit(Role::Node, 0, Duration::from_secs(60)).unwrap().success());
    assert_eq!(rig.redis(1).get::<_, u64>("count").unwrap(), last);
}
