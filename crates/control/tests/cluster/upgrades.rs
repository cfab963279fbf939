//! Room for the tables that an upgrade converts.

use hotshard_control::{Findings, Progress, Request, Ruling};
use hotshard_format::POOL_FORMAT;
use hotshard_map::Space;

use crate::model::{Cluster, Node, SEGMENT, Shape, ms};

fn former(shape: Shape) -> Cluster {
    Cluster::formed(&Shape { pool_format: 3, ..shape })
}

fn is_converted(cluster: &Cluster) -> bool {
    cluster.map().shards.iter().all(|row| !row.tables.is_former())
}

fn warns(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|it| it.contains("would crowd the pool"))
}

/// While the tables cannot be compared, surveys take all segments for full. Nobody writes afterwards.
#[test]
fn garbage_that_was_taken_for_live_keeps_no_table_from_being_converted() {
    let mut cluster =
        former(Shape { nodes: 3, servers: 2, segments_per_server: 48, ..Shape::default() });
    cluster.load(2);
    cluster.world.records.put_rate = 100.0;
    cluster.within(ms(60_000), |c| c.status().segments >= 25);
    cluster.world.records.put_rate = 0.0;
    cluster.pool_format = POOL_FORMAT;
    cluster.world.servers[0].incarnation += 100;
    cluster.within(ms(20_000), |c| c.map().globals.space == Space::Crowded);
    cluster.run(ms(10_000));
    cluster.within(ms(5000), |c| {
        let rulings = c.map().all_shards().map(|(id, _)| (id, Ruling::Believed)).collect();
        let (saved, now) = (Findings { rulings, ..Findings::default() }, c.now);
        let request = Request::AcceptLoss { give_up_servers: false, waited: ms(1000), saved };
        c.control().request(request, now) == Ok(Progress::Done)
    });
    cluster.within(ms(20_000), |c| is_converted(c) && c.status().healthy);
    assert_eq!(cluster.status().live_bytes, Some(2 * SEGMENT));
}

/// A former pool with so many segments of data fewer than the most that leaves it ample.
fn below_its_limit(segments: u64, buckets: u32) -> Cluster {
    let loaded = |count| {
        let mut cluster = former(Shape { segments_per_server: 200, buckets, ..Shape::default() });
        cluster.load(count);
        cluster.run(ms(5000));
        cluster
    };
    let is_ample = |count: &u64| loaded(*count).map().globals.space == Space::Ample;
    let crowding = Vec::from_iter(0..250).partition_point(is_ample) as u64;
    let mut cluster = loaded(crowding - 1 - segments);
    cluster.pool_format = POOL_FORMAT;
    // The upgrade comes with the next command, and a node without shards needs no room.
    cluster.nodes.push(Node::new(4, 0));
    cluster.within(ms(5000), |c| c.map().settings.pool_format == POOL_FORMAT);
    cluster
}

#[test]
fn a_pool_just_below_its_limit_converts_tables_that_fit() {
    let mut cluster = below_its_limit(2, 16);
    cluster.within(ms(20_000), |c| {
        assert_eq!(c.map().globals.space, Space::Ample);
        is_converted(c)
    });
    assert!(!warns(&cluster));
}

#[test]
fn tables_that_would_crowd_the_pool_wait_and_the_status_says_so() {
    let mut cluster = below_its_limit(2, 1024);
    cluster.run(ms(20_000));
    assert_eq!(cluster.map().globals.space, Space::Ample);
    assert!(cluster.map().shards.iter().all(|row| row.tables.is_former()) && warns(&cluster));
    cluster.world.records.size_for(100);
    cluster.world.records.put_rate = 1.0;
    cluster.within(ms(60_000), |c| is_converted(c));
    assert!(!warns(&cluster));
}
