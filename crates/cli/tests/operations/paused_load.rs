//! A load that loses the replies to its writes.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::process::Stdio;

use hotshard_cluster::Signal;
use redis::Commands;
use rustix::process::{Pid, kill_process};
use serde_json::Value;

use crate::support::{Local, Running, eventually};

const ROWS: usize = 100_000;
/// More than a stream has under way.
const CHANGED: usize = 6000;

fn values(local: &Local) -> Vec<Option<u32>> {
    let (mut redis, mut all) = (local.redis(0), Vec::new());
    for keys in Vec::from_iter((0..ROWS).map(|nth| format!("b:{nth}"))).chunks(1000) {
        eventually("the keys are read", || {
            redis.mget(keys).map(|some: Vec<Option<u32>>| all.extend(some)).is_ok()
        });
    }
    all
}

#[test]
fn a_paused_load_undoes_no_write_and_lists_each_row_that_it_may_not_have_stored() {
    let local = Local::start();
    local.write_rows("rows.csv", "b:", ROWS, "1000");
    let mut command = local.command("load rows.csv --parallel 1");
    let mut load = Running::start(command.env("TMPDIR", local.dir.path()).stderr(Stdio::piped()));
    let (pid, mut redis) = (Pid::from_child(&load.0), local.redis(0));
    eventually("the load is under way", || (0..10_000).any(|_| redis.exists("b:9000") == Ok(true)));
    kill_process(pid, Signal::STOP).unwrap();
    eventually("the load is no member", || local.json("status")["nodes"] == 3);

    let mut expected = vec![Some(1000); ROWS];
    let stored = values(&local).into_iter().enumerate().filter(|(_, it)| it.is_some());
    let changed = Vec::from_iter(stored.map(|(nth, _)| nth).rev().take(CHANGED));
    for some in changed.chunks(200) {
        let mut writes = redis::pipe();
        for &nth in some {
            expected[nth] = (nth % 2 == 0).then_some(600);
            match expected[nth] {
                Some(value) => writes.set(format!("b:{nth}"), value),
                None => writes.del(format!("b:{nth}")),
            };
        }
        eventually("the keys are changed", || writes.exec(&mut redis).is_ok());
    }
    kill_process(pid, Signal::CONT).unwrap();
    let mut said = String::new();
    load.0.stderr.take().unwrap().read_to_string(&mut said).unwrap();

    let list = said.split_once("are listed in ").map(|it| fs::read_to_string(it.1.trim()).unwrap());
    assert_eq!(load.0.wait().unwrap().success(), list.is_none(), "{said}");
    let key = |line| serde_json::from_str::<Value>(line).unwrap()["key"].as_str().map(String::from);
    let in_doubt = BTreeSet::from_iter(list.iter().flat_map(|it| it.lines()).filter_map(key));
    for (nth, (found, expected)) in values(&local).into_iter().zip(expected).enumerate() {
        let is_excused = expected == Some(1000) && in_doubt.contains(&format!("b:{nth}"));
        assert!(found == expected || is_excused, "b:{nth} is {found:?}, and not {expected:?}");
    }
}
