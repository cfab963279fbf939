//! Bulk work beside live requests.

mod expiry;
mod growth;

use std::thread;

use hotshard_cluster::{Role, http_get};
use redis::Commands;

use crate::support::{Local, eventually, succeeds};

const KEYS: usize = 5000;

/// The sum of a counter over all nodes.
fn counted(local: &Local, name: &str) -> usize {
    let prefix = format!("hotshard_node_{name}_total ");
    let nodes = local.cluster.manifest().processes.iter().filter(|it| it.role == Role::Node);
    let pages = nodes.map(|node| http_get(node.metrics.unwrap(), "/metrics").unwrap().1);
    let count = |line: &str| line.strip_prefix(&prefix)?.parse().ok();
    pages.map(|page| page.lines().find_map(count).unwrap_or(0_usize)).sum()
}

#[test]
fn a_load_and_a_long_pipeline_yield_to_a_reader_and_lose_nothing() {
    let local = Local::start();
    let mut reader = local.redis(1);
    local.write_rows("rows.csv", "key:", KEYS, "loaded");
    let mut pipeline = redis::pipe();
    (0..KEYS).for_each(|nth| _ = pipeline.set(format!("key:{nth}"), "piped"));
    let load = || drop(succeeds(&mut local.command("load rows.csv")));
    let pipe = || pipeline.exec(&mut local.redis(0)).unwrap();
    let absent = Vec::from_iter((0..50).map(|nth| format!("absent:{nth}")));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for (write, value) in [(&load as &dyn Fn(), "loaded"), (&pipe, "piped")] {
                let before = counted(&local, "writes_yielded");
                eventually("the writes yield", || {
                    write();
                    counted(&local, "writes_yielded") >= before + KEYS
                });
                let pair = |nth| (format!("key:{nth}").into_bytes(), value.into());
                local.assert_holds(2, &(0..KEYS).map(pair).collect());
            }
        });
        while !writer.is_finished() {
            let _: Vec<Option<String>> = reader.mget(&absent).unwrap();
        }
    });
}
