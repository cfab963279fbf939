//! Whether the pool fits on the servers that it has, or would have.

use hotshard_control::{Progress, Request};
use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::ServerId;
use hotshard_map::Space;

use crate::cleaning::filled;
use crate::model::{Cluster, Node, SEGMENT, Shape, ms};

/// Slowly stores more of the keys, until there are `enough`.
fn grow(cluster: &mut Cluster, enough: impl Fn(&mut Cluster) -> bool) {
    (cluster.world.records.loading, cluster.world.records.put_rate) = (true, 25.0);
    cluster.within(ms(120_000), |c| {
        c.run(ms(50));
        enough(c)
    });
    cluster.world.records.put_rate = 0.0;
}

#[test]
fn growth_in_racks_after_a_dead_server_was_repaired_stops_no_write() {
    let mut cluster = Cluster::formed(&Shape { servers: 4, racks: "abab", ..Shape::default() });
    cluster.world.records.size_for(90);
    let keys = cluster.world.records.homes.len();
    grow(&mut cluster, |c| c.world.records.stored() > keys / 2);
    cluster.world.servers[0].answers = false;
    cluster
        .within(ms(60_000), |c| c.status().memory_servers == 3 && c.status().under_replicated == 0);
    grow(&mut cluster, |c| c.world.records.stored() == keys || c.world.records.refused > 0);
    assert_eq!(cluster.world.records.refused, 0);
}

#[test]
fn a_drain_for_which_the_status_shows_room_does_not_crowd_the_pool() {
    let drained = [31, 33, 35, 37].into_iter().filter(|percent| {
        let mut cluster = filled(&Shape::default(), *percent);
        // Model nodes do not tell of growth, so it takes overwrites and their surveys to count the data.
        cluster.world.records.put_rate = 200.0;
        cluster.run(ms(8000));
        cluster.world.records.put_rate = 0.0;
        let shows_room = cluster.status().room_after_loss_bytes >= Some(0);
        cluster.within(ms(60_000), |c| {
            assert_ne!(c.map().globals.space, Space::Crowded, "at {percent}%");
            let (now, drain) = (c.now, Request::DrainServer(ServerId(1)));
            !shows_room || c.control().request(drain, now) == Ok(Progress::Done)
        });
        shows_room
    });
    assert!(drained.count() > 0);
}

#[test]
fn half_live_segments_are_cleaned_after_new_nodes_took_most_of_the_reserve() {
    let mut cluster = filled(&Shape::default(), 60);
    let remove = Request::RemoveServer { address: "server-0".to_owned(), lose_data: false };
    cluster.within(ms(1000), |c| {
        let now = c.now;
        c.control().request(remove.clone(), now) == Ok(Progress::Done)
    });
    cluster.run(ms(20_000));
    cluster.nodes.extend((4..8).map(|nth| Node::new(nth, u64::MAX)));
    cluster.run(ms(20_000));
    assert!(cluster.map().globals.scarce);

    cluster.world.records.homes.iter_mut().skip(1).step_by(3).for_each(|home| *home = None);
    cluster.world.records.homes.iter_mut().step_by(5).for_each(|home| *home = None);
    cluster.within(ms(60_000), |c| c.status().healthy && c.status().space.has_room());
    cluster.world.records.assert_none_freed(cluster.map());
}

#[test]
fn a_cluster_whose_tables_have_the_bytes_but_no_place_says_so() {
    let buckets = (52 * SEGMENT / BUCKET_BYTES) as u32;
    let mut cluster = Cluster::new(&Shape { shards: 2, buckets, ..Shape::default() });
    cluster.run(ms(3000));
    let status = cluster.status();
    assert!(!status.formed && status.problems[0].contains("no room for two tables"), "{status:?}");
}

#[test]
fn repair_ends_while_puts_outrun_the_cleaner() {
    let mut cluster = filled(&Shape { servers: 8, ..Shape::default() }, 62);
    cluster.world.records.cold = cluster.world.records.homes.len() / 3;
    cluster.world.records.put_rate = 30_000.0;
    cluster.run(ms(1000));
    cluster.world.servers[0].answers = false;
    cluster.run(ms(2000));
    cluster.within(ms(30_000), |c| {
        c.run(ms(100));
        c.status().under_replicated == 0
    });
    assert_eq!(cluster.world.records.refused, 0);
}

#[test]
fn a_pool_of_two_servers_is_warned_of_however_empty_it_is() {
    let mut cluster = Cluster::formed(&Shape { servers: 2, ..Shape::default() });
    cluster.run(ms(3000));
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|it| it.contains("none can be lost")), "{warnings:?}");
}

/// With a status that placed every table, this took hours.
#[test]
fn a_wide_cluster_forms_with_its_tables_spread_so_evenly_that_none_moves() {
    let mut cluster = Cluster::new(&Shape { servers: 200, shards: 65_536, ..Shape::default() });
    cluster.within(ms(2000), |c| c.status().formed);
    let tables = |c: &Cluster| Vec::from_iter(c.status().server_list.iter().map(|it| it.tables));
    let first = tables(&cluster);
    assert!(first.iter().all(|count| count.abs_diff(655) < 100), "{first:?}");
    cluster.run(ms(4000));
    assert_eq!(tables(&cluster), first);
}
