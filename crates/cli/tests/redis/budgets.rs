//! Clients with their default settings resend after a timeout or a reconnection. Through kills and
//! pauses of their node, each budget must still lose just what they were told that they had spent.

use std::process::{Command, Stdio};
use std::time::Duration;

use hotshard_cluster::{Role, Signal};
use redis::Commands;

use crate::rig::{Rig, script};

const BUDGETS: usize = 4;
const START: i64 = 1_000_000_000_000;

/// `program` spends through the node whose port it is given, until its input ends. Then it prints a
/// line for each budget: the sum that it has spent, and how many spends that took. It counts those
/// in the store too.
fn totals_are_exact(program: &str, name: &str) {
    let mut rig = Rig::with(|spec, _| spec.nodes = 3);
    let mut witness = rig.redis(1);
    let keys = |kind| (0..BUDGETS).map(|n| format!("{kind}:{n}")).collect::<Vec<_>>();
    keys("budget").iter().for_each(|key| witness.set(key, START).unwrap());
    let mut bidder = Command::new(program);
    bidder.args([script(name), rig.port(0), BUDGETS.to_string()]);
    let bidder = bidder.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();

    let mut spending_goes_on = |rig: &Rig| {
        let mut first = None;
        rig.until(|| {
            let wins = witness.get::<_, u64>("wins:0").ok();
            first = first.or(wins);
            wins > first.map(|first| first + 50)
        });
    };
    // The short pause ends before the node is evicted, and the long one after the clients' timeouts.
    for pause in [None, Some(200), None, Some(6000), None] {
        spending_goes_on(&rig);
        rig.pause(Role::Node, 0);
        // Writes that the node has passed on take effect now, and their replies are stuck in it.
        std::thread::sleep(Duration::from_millis(pause.unwrap_or(20)));
        if pause.is_some() {
            rig.cluster.signal(Role::Node, 0, Signal::CONT).unwrap();
        } else {
            rig.cluster.kill(Role::Node, 0).unwrap();
            rig.cluster.restart(Role::Node, 0).unwrap();
        }
    }
    spending_goes_on(&rig);

    let told = bidder.wait_with_output().unwrap();
    assert!(told.status.success());
    let [left, wins] =
        ["budget", "wins"].map(|kind| witness.mget::<_, Vec<i64>>(keys(kind)).unwrap());
    let stored = left.iter().zip(wins).map(|(left, wins)| format!("{} {wins}\n", START - left));
    assert_eq!(stored.collect::<String>(), String::from_utf8(told.stdout).unwrap());
}

#[test]
#[ignore = "needs python3 with redis"]
fn redis_py_spends_exactly_once() {
    totals_are_exact("python3", "spend_with_redis_py.py");
}

#[test]
#[ignore = "needs node with ioredis"]
fn ioredis_spends_exactly_once() {
    totals_are_exact("node", "spend_with_ioredis.cjs");
}

#[test]
fn a_repeat_through_another_node_gets_the_first_reply() {
    let rig = Rig::new();
    let commands = "HS.INCRBY b 10 a PX 100000\nHS.SPEND b 7 b\nHS.SPEND b 7 b\nHS.SPEND b 7 c\n\
                    HS.INCRBY b 10 d\nHS.SPEND b 7 c\nGET b\n";
    let spent = |applied| format!(r"*2\r\n:{applied}\r\n:3\r\n");
    let expected = format!(r":10\r\n{0}{0}{1}:13\r\n{1}$2\r\n13\r\n", spent(1), spent(0));
    for node in 0..2 {
        let mut client = rig.raw(node);
        client.send(commands);
        assert_eq!((0..7).map(|_| client.reply()).collect::<String>(), expected);
    }
    assert!(rig.redis(0).pttl::<_, i64>("b").unwrap() > 0);
}

#[test]
fn a_refund_needs_an_id_of_its_own_in_a_pipeline_and_in_a_transaction() {
    let rig = Rig::new();
    let reused = format!(r"-ERR {}\r\n", hotshard_client::Error::IdReused);
    let spent = r"*2\r\n:1\r\n:30\r\n";
    let script = [
        ("HS.INCRBY b 100 funds", r":100\r\n"),
        ("HS.SPEND b 70 won", spent),
        ("HS.INCRBY b 70 won", &reused),
        ("HS.INCRBY b -70 won", &reused),
        ("HS.SPEND b 5 funds", &reused),
        ("HS.INCRBY b -100 funds", &reused),
        ("HS.SPEND b 5 won", spent),
        ("HS.INCRBY b 70 won:refund", r":100\r\n"),
        ("HS.INCRBY b 70 won:refund", r":100\r\n"),
    ];
    let commands = script.map(|(command, _)| format!("{command}\n")).concat();
    let expected = script.map(|(_, reply)| reply).concat();
    let mut client = rig.raw(0);
    client.send(&commands);
    assert_eq!(script.map(|_| client.reply()).concat(), expected);

    let mut client = rig.raw(1);
    client.send(format!("MULTI\n{}EXEC\n", commands.replace(" b ", " c ")));
    let executed = (0..script.len() + 2).map(|_| client.reply()).last();
    assert_eq!(executed, Some(format!(r"*{}\r\n{expected}", script.len())));
    assert_eq!(rig.redis(0).mget(&["b", "c"]), Ok([100, 100]));
}
