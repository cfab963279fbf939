//! Measures the CPU time that the coordinators' logic takes on a map of the full size: 65,536 shards,
//! 3 TB of segments on 12 servers, and 128 nodes that open 300 segments a second. Three arguments give other
//! numbers of nodes, terabytes and servers.
//!
//! The nodes are the models of the tests. The time includes encoding what is sent to them, but not
//! sockets, decoding or the replicated log. It needs about 5 GB, for the nodes' copies of the map.

#[allow(dead_code, unused_imports)]
#[path = "../tests/cluster/model/mod.rs"]
mod model;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use model::{Cluster, SEGMENT, Shape, ms};

fn measure(cluster: &mut Cluster, name: &str, span: Duration) {
    for each in &mut cluster.coordinators {
        (each.cpu, each.longest) = Default::default();
    }
    let (frames, entries, before) = (cluster.frames, cluster.log.len(), cluster.status());
    cluster.run(span);
    let began = Instant::now();
    let (after, status_took) = (cluster.status(), began.elapsed());
    let rate = |count: u64| (count as f64 / span.as_secs_f64()).round();
    let [leader, follower] =
        [0, 1].map(|id| cluster.coordinators[id].cpu.div_duration_f64(span) * 100.0);
    println!(
        "{name}: leader {leader:.1}% of a core, follower {follower:.1}%, longest call {:.1?}, a status {status_took:.1?}; each second \
         {} segments opened, {} repaired, {} log entries, {} frames to nodes; {} rounds, {} moves",
        cluster.coordinators[0].longest,
        rate(after.segments + after.segments_cleaned - before.segments - before.segments_cleaned),
        rate(after.segments_repaired - before.segments_repaired),
        rate((cluster.log.len() - entries) as u64),
        rate(cluster.frames - frames),
        after.rounds - before.rounds,
        after.moves - before.moves,
    );
}

/// The nodes that have shards. The planner gathers those on as few as the load needs.
fn stewards(cluster: &Cluster) -> Vec<usize> {
    let ids = BTreeSet::from_iter(cluster.map().shards.iter().map(|it| Some(it.placement.steward)));
    (0..cluster.nodes.len()).filter(|&nth| ids.contains(&cluster.nodes[nth].id)).collect()
}

fn main() {
    let argument = |nth| std::env::args().nth(nth).map(|it| it.parse().expect("it takes numbers"));
    let (nodes, terabytes): (usize, _) = (argument(1).unwrap_or(128), argument(2).unwrap_or(3));
    let servers = argument(3).unwrap_or(12);
    let segments = terabytes as u64 * 1_000_000_000_000 / 2 / SEGMENT;
    let segments_per_server = (segments * 2 + 65_536 * 2 / 3) * 102 / 100 / servers as u64;
    let shape = Shape {
        nodes,
        servers,
        shards: 65_536,
        buckets: 5120,
        segments_per_server,
        ..Shape::default()
    };
    let mut cluster = Cluster::formed(&shape);
    println!("forming: longest call {:.1?}", cluster.coordinators[0].longest);
    cluster.world.records.huge = true;
    cluster.load(segments);
    cluster.run(ms(2000));
    cluster.encode = true;

    let began = Instant::now();
    let snapshot = postcard::to_stdvec(cluster.control().state()).expect("the state encodes");
    let segments = cluster.status().segments;
    println!(
        "{segments} segments; a snapshot is {} MB and takes {:.0?}",
        snapshot.len() / 1_000_000,
        began.elapsed()
    );
    measure(&mut cluster, "idle", ms(3000));
    cluster.steady(25e6, 0.5);
    measure(&mut cluster, "traffic begins", ms(20_000));
    cluster.world.records.put_rate = 300.0 / stewards(&cluster).len() as f64;
    measure(&mut cluster, "peak load", ms(20_000));
    cluster.shift(&stewards(&cluster)[..2]);
    measure(&mut cluster, "a clustered shift", ms(2000));
    let doomed = stewards(&cluster)[2];
    cluster.nodes[doomed].running = false;
    cluster.world.servers[3].answers = false;
    measure(&mut cluster, "a node and a server die", ms(700));
    assert_eq!((cluster.status().evictions, cluster.status().shards_recovering), (1, 0));
    cluster.run(ms(3000));
    measure(&mut cluster, "repair", ms(3000));
}
