//! Who copies which segments, and where to.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_map::Twin;

use crate::cleaning::filled;
use crate::model::{Cluster, Node, Shape, ms};

fn twelve_servers() -> Cluster {
    filled(&Shape { nodes: 6, servers: 12, segments_per_server: 400, ..Shape::default() }, 50)
}

/// Runs until a lost server is repaired, and lists the twins that this took.
fn twins_of_repair(cluster: &mut Cluster) -> Vec<Twin> {
    let mut twins = BTreeMap::new();
    cluster.world.servers[0].answers = false;
    cluster.within(ms(12_000), |c| {
        twins.extend(c.map().twins.iter().map(|(id, twin)| ((*id, twin.begun), *twin)));
        !twins.is_empty() && c.status().under_replicated == 0
    });
    twins.into_values().collect()
}

#[test]
fn a_lost_server_is_copied_evenly_to_all_others_and_no_record_moves() {
    let mut cluster = twelve_servers();
    let (moved, version) = (cluster.world.records.moved, cluster.map().version.0);
    let twins = twins_of_repair(&mut cluster);
    let mut taken: BTreeMap<_, usize> = BTreeMap::new();
    twins.iter().for_each(|twin| *taken.entry(twin.extent.server).or_default() += 1);
    assert!(taken.len() == 11 && taken.values().all(|n| *n < twins.len() / 8), "{taken:?}");
    assert_eq!(BTreeSet::from_iter(twins.iter().map(|twin| twin.copier)).len(), 6);
    assert_eq!(cluster.world.records.moved, moved);
    let versions = cluster.map().version.0 - version;
    assert!(versions < twins.len() as u64, "{versions} for {}", twins.len());
}

#[test]
fn stewards_copy_nothing_while_there_are_enough_other_members() {
    let mut cluster = twelve_servers();
    cluster.nodes.extend((6..18).map(|nth| Node::new(nth, 0)));
    cluster.run(ms(1000));
    for twin in twins_of_repair(&mut cluster) {
        assert_eq!(cluster.map().members[&twin.copier].applicant.index_budget, 0);
    }
}

#[test]
fn a_copier_that_stalls_loses_its_twins() {
    let mut cluster = twelve_servers();
    cluster.nodes[0].copies_nothing = true;
    let stalled = cluster.nodes[0].id;
    assert!(twins_of_repair(&mut cluster).iter().any(|twin| Some(twin.copier) == stalled));
}

#[test]
fn twins_give_their_room_back_when_the_server_returns() {
    let mut cluster = twelve_servers();
    cluster.nodes.iter_mut().for_each(|node| node.copies_nothing = true);
    cluster.world.servers[0].answers = false;
    cluster.within(ms(5000), |c| !c.map().twins.is_empty());
    cluster.world.servers[0].answers = true;
    cluster.within(ms(1500), |c| c.status().healthy && c.map().twins.is_empty());
    let status = cluster.status();
    let tables: u64 = cluster.map().shards.iter().map(|row| row.tables.bytes()).sum();
    let mapped = 2 * (tables + status.segments * u64::from(status.segment_bytes));
    assert!(status.pool_used_bytes - mapped < status.segment_bytes.into());
}

#[test]
fn in_a_pool_at_its_low_mark_cleaning_makes_room_and_no_put_waits() {
    let mut cluster = twelve_servers();
    cluster.world.records.put_rate = 1000.0;
    cluster.within(ms(60_000), |c| c.status().segments_cleaned > 300);
    cluster.world.records.put_rate = 200.0;
    cluster.world.servers[0].answers = false;
    cluster.run(ms(1000));
    cluster.within(ms(15_000), |c| {
        assert!(c.map().globals.space.has_room());
        c.status().under_replicated == 0
    });
    cluster.world.records.assert_none_freed(cluster.map());
}

#[test]
fn twins_take_scarce_room_a_few_at_a_time() {
    let most_at_once = |cluster: &mut Cluster, nth: usize| {
        let mut most = 0;
        cluster.world.servers[nth].answers = false;
        cluster.within(ms(15_000), |c| {
            most = most.max(c.map().twins.len());
            most > 0 && c.status().under_replicated == 0
        });
        most
    };
    let mut tight = twelve_servers();
    tight.world.records.put_rate = 1000.0;
    tight.within(ms(60_000), |c| c.status().segments_cleaned > 300);
    tight.world.records.put_rate = 200.0;
    // The first repair uses up the room that was kept for it.
    most_at_once(&mut tight, 0);
    let (tight, roomy) = (most_at_once(&mut tight, 1), most_at_once(&mut twelve_servers(), 0));
    assert!(3 * tight <= 2 * roomy, "{tight} and {roomy}");
}

#[test]
fn replacing_the_replicas_of_a_server_that_is_down_hurries_nobody() {
    let mut cluster = twelve_servers();
    cluster.world.servers[0].answers = false;
    cluster.within(ms(5000), |c| !c.map().twins.is_empty());
    let awaited = cluster.map().globals.awaited;
    cluster.within(ms(5000), |c| c.status().under_replicated == 0);
    assert_eq!(cluster.map().globals.awaited, awaited);
    cluster.world.servers[0].answers = true;
    cluster.within(ms(3000), |c| c.map().globals.settled > awaited);
}

#[test]
fn a_pool_that_is_being_cleaned_keeps_the_room_to_repair_a_server_or_a_rack() {
    for (racks, percent) in [("", 50), ("abcdefabcdef", 35)] {
        let shape = Shape { nodes: 6, servers: 12, segments_per_server: 400, ..Shape::default() };
        let mut cluster = filled(&Shape { racks, ..shape }, percent);
        cluster.world.records.put_rate = 1000.0;
        cluster.within(ms(60_000), |c| c.status().segments_cleaned > 1000);
        let share = if racks.is_empty() { 400 / 2 } else { 400 };
        for _ in 0..100 {
            cluster.run(ms(50));
            let headroom = cluster.map().globals.headroom;
            assert!(headroom > share * 2 / 3, "{headroom} free for {share}");
        }
    }
}
