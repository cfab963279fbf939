//! Cleaning, a full pool, and repair.

use std::time::Duration;

use hotshard_control::{Progress, Request};
use hotshard_map::Space;

use crate::model::{Cluster, Node, RECORD_BYTES, Records, STEP, Server, Shape, ms};

/// A cluster of `shape` whose pool is `percent` full, and idle.
pub fn filled(shape: &Shape, percent: u64) -> Cluster {
    let mut cluster = Cluster::formed(shape);
    cluster.load(shape.servers as u64 * shape.segments_per_server / 2 * percent / 100);
    cluster
}

pub fn has_victims(cluster: &Cluster) -> bool {
    cluster.map().all_segments().any(|(_, row)| row.state.is_victim())
}

fn tiny() -> Shape {
    Shape { nodes: 3, segments_per_server: 32, ..Shape::default() }
}

/// Writes new keys until they are refused.
fn overfilled(shape: &Shape, waste: u32) -> Cluster {
    let mut cluster = Cluster::formed(shape);
    let records = &mut cluster.world.records;
    records.size_for(shape.servers as u64 * shape.segments_per_server / 2);
    (records.loading, records.put_rate, records.waste) = (true, 400.0, waste);
    cluster.within(ms(60_000), |c| c.map().globals.space == Space::Full);
    cluster
}

#[test]
fn sustained_overwrites_never_wait() {
    let mut cluster =
        filled(&Shape { nodes: 10, segments_per_server: 1908, ..Shape::default() }, 60);
    cluster.world.records.put_rate = 220e6 / f64::from(RECORD_BYTES) / 10.0;
    cluster.run(ms(120_000));
    let records = &cluster.world.records;
    records.assert_none_freed(cluster.map());
    assert_eq!((records.held, records.refused), (0, 0));
    assert!(records.moved * 4 < records.puts * 3, "{} moved for {}", records.moved, records.puts);

    cluster.world.records.put_rate = 0.0;
    cluster.run(ms(5000));
    let rounds = cluster.status().rounds;
    cluster.run(ms(30_000));
    assert_eq!(cluster.status().rounds, rounds);
}

/// Each second, puts overwrite a twentieth of the pool. A second of them would take a third of the garbage.
#[test]
fn a_small_and_busy_pool_keeps_little_free() {
    let mut cluster = filled(&Shape { nodes: 3, segments_per_server: 260, ..Shape::default() }, 70);
    cluster.world.records.put_rate = 420.0;
    cluster.run(ms(20_000));
    let records = &mut cluster.world.records;
    (records.puts, records.moved, records.held) = (0, 0, 0);
    cluster.run(ms(20_000));
    let Records { puts, moved, held, .. } = cluster.world.records;
    assert!(2 * moved < 5 * puts && held == 0, "{moved} moved for {puts}, and {held} held");
}

#[test]
fn no_put_waits_when_writes_leap_to_a_twelfth_of_the_pool_a_second() {
    let shape = Shape { nodes: 27, servers: 5, segments_per_server: 1330, ..Shape::default() };
    let mut cluster = filled(&Shape { shards: 1024, ..shape }, 60);
    for (megabytes, millis) in [(500.0, 30_000), (0.0, 8000), (1200.0, 10_000)] {
        cluster.world.records.put_rate = megabytes * 1e6 / f64::from(RECORD_BYTES) / 27.0;
        for _ in 0..ms(millis).div_duration_f64(STEP) as u32 {
            cluster.step();
            assert_eq!(cluster.map().globals.space, Space::Ample, "at {megabytes} MB/s");
        }
    }
    cluster.world.records.assert_none_freed(cluster.map());
}

#[test]
fn a_tiny_pool_is_overwritten_many_times_through_elections() {
    let mut cluster = filled(&tiny(), 45);
    cluster.world.records.put_rate = 60.0;
    for nth in 1..=100 {
        cluster.run(ms(3170));
        cluster.elect(nth % 3);
    }
    let records = &cluster.world.records;
    records.assert_none_freed(cluster.map());
    assert!(records.refused == 0 && records.puts > 10 * 48 * 64, "{} puts", records.puts);
}

#[test]
fn a_full_pool_recovers_a_node_and_takes_puts_again_after_deletes() {
    for shape in [tiny(), Shape::default()] {
        let mut cluster = overfilled(&shape, 0);
        let capacity = cluster.world.records.homes.len();
        assert!(cluster.world.records.stored() * 2 > capacity);
        cluster.run(ms(30_000));
        assert_eq!(cluster.map().globals.space, Space::Full);

        cluster.nodes[0].running = false;
        cluster.world.servers[0].answers = false;
        cluster.within(ms(800), |c| c.status().evictions == 1 && c.status().shards_recovering == 0);
        cluster.world.servers[0].answers = true;
        cluster.run(ms(1000));

        cluster.world.records.put_rate = 0.0;
        cluster.world.records.homes[capacity / 2..].fill(None);
        cluster.within(ms(6000), |c| c.map().globals.space == Space::Ample);
        cluster.world.records.assert_none_freed(cluster.map());
    }
}

/// Until it is, even a repeated spend waits for room.
#[test]
fn an_idle_pool_whose_room_goes_to_new_nodes_is_soon_called_full() {
    let mut cluster = Cluster::formed(&tiny());
    let records = &mut cluster.world.records;
    records.size_for(tiny().servers as u64 * tiny().segments_per_server / 2);
    (records.loading, records.put_rate) = (true, 400.0);
    cluster.within(ms(60_000), |c| c.map().globals.headroom <= 3);
    cluster.world.records.put_rate = 0.0;
    cluster.run(ms(3000));
    cluster.elect(1);
    cluster.nodes.extend((3..9).map(|nth| Node::new(nth, tiny().index_budget)));
    cluster.nodes[0].running = false;
    cluster.within(ms(60_000), |c| !c.map().globals.space.has_room());
    cluster.within(ms(1000), |c| c.map().globals.space != Space::Tight);
}

#[test]
fn records_that_pack_badly_end_in_a_full_pool_and_not_in_endless_cleaning() {
    let mut cluster = overfilled(&Shape::default(), 16);
    cluster.run(ms(5000));
    assert_eq!(cluster.map().globals.space, Space::Full);
}

#[test]
fn a_restarted_server_is_filled_again_under_load() {
    let mut cluster = filled(&Shape { segments_per_server: 400, ..Shape::default() }, 60);
    cluster.world.records.put_rate = 200.0;
    cluster.run(ms(60_000));
    for nth in 0..3 {
        cluster.world.servers[nth].answers = false;
        cluster.run(ms(5000));
        cluster.world.servers[nth].incarnation += 100;
        cluster.world.servers[nth].answers = true;
        cluster.run(ms(500));
        cluster.within(ms(20_000), |c| c.status().healthy);
    }
    cluster.run(ms(60_000));
    let used = || cluster.status().server_list.into_iter().map(|server| server.used_bytes);
    assert!(used().min().unwrap() * 10 > used().max().unwrap() * 9, "{:#?}", cluster.status());
    assert_eq!(cluster.world.records.refused, 0);
    assert!(cluster.map().all_segments().all(|(_, row)| row.replicas.len() == 2));
    cluster.world.records.assert_none_freed(cluster.map());
}

#[test]
fn repair_waits_for_a_server_that_is_merely_down_and_frees_its_rows() {
    let mut cluster = filled(&Shape { servers: 4, ..Shape::default() }, 50);
    let segments = cluster.status().segments;
    cluster.world.servers[0].answers = false;
    cluster.run(ms(3000));
    assert_eq!(cluster.status().segments_repaired, 0);
    cluster.within(ms(8000), |c| c.status().under_replicated == 0);
    assert!(cluster.status().segments <= segments + 4);
    cluster.world.servers[0].answers = true;
    cluster.within(ms(1000), |c| c.status().server_list[0].used_bytes < 1 << 20);
}

#[test]
fn lost_segments_keep_their_rows_and_hold_up_no_cleaning() {
    let mut cluster = filled(&Shape { servers: 5, ..Shape::default() }, 30);
    cluster.world.servers[0].incarnation += 100;
    cluster.nodes.iter_mut().for_each(|node| node.copies_nothing = true);
    cluster.run(ms(1000));
    cluster.world.servers[1].incarnation += 100;
    cluster.nodes.iter_mut().for_each(|node| node.copies_nothing = false);
    cluster.run(ms(20_000));
    let status = cluster.status();
    assert!(status.unreadable > 0 && status.under_replicated == status.unreadable, "{status:#?}");
    cluster.world.records.assert_none_freed(cluster.map());

    cluster.world.records.homes.fill(None);
    cluster.within(ms(5000), |c| c.status().healthy);
}

/// Most stewards hold the queue up until it is withdrawn, and then any batch that they have a part in.
#[test]
fn the_victims_that_were_emptied_before_a_withdrawal_are_freed_before_more_is_moved() {
    let mut cluster = filled(&Shape::default(), 60);
    cluster.world.records.put_rate = 200.0;
    cluster.within(ms(60_000), |c| c.world.records.moved > 500);
    cluster.nodes[1..].iter_mut().for_each(Node::cannot_move);
    cluster.within(ms(10_000), |c| c.map().globals.space == Space::Tight);
    cluster.run(ms(500));
    let victims = cluster.map().all_segments().filter(|(_, row)| row.state.is_victim());
    let mut emptied = Vec::from_iter(victims.map(|(id, row)| (id, row.born)));
    emptied.retain(|segment| !cluster.world.records.homes.contains(&Some(*segment)));
    assert!(!emptied.is_empty());
    cluster.within(ms(8000), |c| {
        emptied.iter().all(|(id, born)| c.map().segment(*id).is_none_or(|row| row.born != *born))
    });
    cluster.world.records.assert_none_freed(cluster.map());
}

/// For how long steady overwrites find no room in a pool that is 60% live, if for `span` one steward of ten
/// needs at least 10 s for whatever it has in the queue.
fn shortage_behind_a_steward(span: Duration) -> Duration {
    let shape = Shape { nodes: 10, segments_per_server: 400, ..Shape::default() };
    let mut cluster = filled(&shape, 60);
    cluster.world.records.put_rate = 40.0;
    cluster.run(ms(60_000));
    cluster.within(ms(20_000), |c| has_victims(c));
    assert_eq!(cluster.world.records.held, 0);

    let mut shortage = Duration::ZERO;
    for (part, span) in [(ms(10_000), span), (Duration::ZERO, ms(12_000))] {
        cluster.nodes[0].cleans_in(part);
        for _ in 0..span.div_duration_f64(STEP) as u32 {
            cluster.step();
            shortage += STEP * u32::from(!cluster.map().globals.space.has_room());
        }
        cluster.world.records.assert_none_freed(cluster.map());
    }
    assert_eq!((cluster.map().globals.space, cluster.world.records.refused), (Space::Ample, 0));
    shortage
}

#[test]
fn room_never_runs_out_with_no_slow_steward() {
    assert_eq!(shortage_behind_a_steward(Duration::ZERO), Duration::ZERO);
}

#[test]
fn room_never_runs_out_with_one_slow_steward() {
    assert_eq!(shortage_behind_a_steward(ms(10_100)), Duration::ZERO);
}

#[test]
fn room_never_runs_out_while_one_steward_stays_slow() {
    assert_eq!(shortage_behind_a_steward(ms(120_000)), Duration::ZERO);
}

#[test]
fn a_shortage_that_outlasts_a_put_is_a_problem() {
    let mut cluster = filled(&tiny(), 45);
    let waited = |c: &mut Cluster| c.status().problems.iter().any(|it| it.starts_with("puts have"));
    (cluster.world.servers[0].answers, cluster.world.servers[1].answers) = (false, false);
    cluster.within(ms(2000), |c| c.map().globals.space == Space::Tight);
    assert!(cluster.within(ms(2000), waited) > ms(1700));
    (cluster.world.servers[0].answers, cluster.world.servers[1].answers) = (true, true);
    cluster.within(ms(5000), |c| c.status().healthy);
}

/// Tables of 75 segments, in a pool that is half live and whose free blocks cleaning has scattered.
fn churned_around_large_tables(seed: u64) -> Cluster {
    let (shards, buckets) = (8, 300 << 12);
    let shape = Shape { servers: 5, segments_per_server: 640, shards, buckets, seed, ..tiny() };
    let mut cluster = filled(&shape, 15);
    cluster.world.records.put_rate = 400.0;
    cluster.run(ms(120_000));
    assert!(cluster.status().segments_cleaned > 1000);
    cluster
}

#[test]
fn large_tables_get_their_second_replicas_back_while_puts_go_on() {
    for seed in 1..=6 {
        let mut cluster = churned_around_large_tables(seed);
        cluster.world.servers[0].incarnation += 100;
        cluster.run(ms(1000));
        cluster.within(ms(20_000), |c| c.status().healthy);
        cluster.world.records.assert_none_freed(cluster.map());
        assert_eq!(cluster.world.records.refused, 0);
    }
}

/// The log that the stale tables keep may leave no gap for new ones, and use up the pool. But it is
/// mostly garbage, so puts only wait.
#[test]
fn large_tables_are_repaired_once_a_server_that_was_long_away_restarts() {
    for seed in [2, 140] {
        let mut cluster = churned_around_large_tables(seed);
        cluster.world.servers[0].answers = false;
        cluster.run(ms(40_000));
        cluster.world.servers[0].incarnation += 100;
        cluster.world.servers[0].answers = true;
        cluster.within(ms(20_000), |c| c.status().healthy);
        cluster.world.records.assert_none_freed(cluster.map());
        assert_eq!(cluster.world.records.refused, 0);
    }
}

#[test]
fn large_tables_are_repaired_in_an_idle_pool_under_a_new_leader() {
    let mut cluster = churned_around_large_tables(5);
    cluster.world.records.put_rate = 0.0;
    cluster.world.servers[0].incarnation += 100;
    for leader in [1, 2] {
        cluster.run(ms(1500));
        cluster.elect(leader);
    }
    cluster.within(ms(30_000), |c| c.status().healthy);
    // The new server still gets its share of the records.
    cluster.run(ms(15_000));
    let rounds = cluster.status().rounds;
    cluster.run(ms(10_000));
    assert_eq!(cluster.status().rounds, rounds);
}

/// Puts stop while the server is away, and repair then uses what cleaning frees.
#[test]
fn a_pool_that_holds_its_data_is_never_full_after_a_short_fault() {
    for seed in 1..=8 {
        let mut cluster = filled(&Shape { nodes: 3, segments_per_server: 256, seed, ..tiny() }, 76);
        cluster.world.records.put_rate = 400.0;
        cluster.run(ms(3000));
        cluster.world.servers[0].answers = false;
        cluster.run(ms(2000));
        cluster.world.servers[0].incarnation += 100;
        cluster.world.servers[0].answers = true;
        cluster.run(ms(1000));
        cluster.within(ms(30_000), |c| c.status().healthy);
        cluster.world.records.put_rate = 0.0;
        cluster.within(ms(2000), |c| c.map().globals.space.has_room());
        assert_eq!(cluster.world.records.refused, 0, "seed {seed}");
    }
}

#[test]
fn a_full_pool_tries_again_what_gained_nothing_before() {
    let mut cluster = overfilled(&Shape::default(), 16);
    cluster.run(ms(5000));
    cluster.world.records.waste = 0;
    cluster.world.records.loading = false;
    cluster.within(ms(10_000), |c| c.map().globals.space.has_room());
}

/// These seeds leave no gap for some table if whole segments of records are kept for the stale ones.
#[test]
fn large_tables_are_repaired_while_their_server_stays_down() {
    for seed in [2, 15, 19, 51, 62, 74, 96, 99, 124, 198] {
        let mut cluster = churned_around_large_tables(seed);
        cluster.world.servers[0].answers = false;
        cluster.run(ms(1000));
        cluster.within(ms(39_000), |c| c.status().under_replicated == 0);
        cluster.world.records.assert_none_freed(cluster.map());
        assert_eq!((cluster.map().globals.space, cluster.world.records.refused), (Space::Ample, 0));
    }
}

#[test]
fn status_warns_while_the_pool_could_not_take_the_loss_of_a_server() {
    let warns = |c: &mut Cluster| c.status().warnings.iter().any(|it| it.contains("the loss of"));
    let mut cluster = filled(&Shape::default(), 33);
    cluster.world.records.put_rate = 200.0;
    for _ in 0..300 {
        cluster.run(ms(100));
        assert!(!warns(&mut cluster), "garbage is no reason: {:#?}", cluster.status());
    }
    cluster.load(90);
    cluster.within(ms(3000), warns);
    assert!(cluster.status().healthy && cluster.status().room_after_loss_bytes < Some(0));

    cluster.within(ms(10_000), |c| c.map().globals.cleaning.survey.is_none());
    cluster.world.records.homes.truncate(64 * 40);
    cluster.world.records.put_rate = 1.0;
    cluster.within(ms(35_000), |c| !warns(c));
    cluster.world.records.put_rate = 200.0;
    cluster.world.servers[0].answers = false;
    cluster.run(ms(1000));
    cluster.within(ms(20_000), |c| c.status().under_replicated == 0);
    assert_eq!(cluster.world.records.refused, 0);
    assert!(cluster.status().warnings[0].contains("none can be lost"));
}

/// Each server's live records, as a part of an even share.
fn shares_of_records(cluster: &Cluster) -> Vec<f64> {
    let (map, records) = (cluster.map(), &cluster.world.records);
    let replicas =
        || records.homes.iter().flatten().flat_map(|(id, _)| &map.segment(*id).unwrap().replicas);
    let even = replicas().count() as f64 / map.servers.len() as f64;
    map.servers
        .keys()
        .map(|id| replicas().filter(|replica| replica.server == *id).count() as f64 / even)
        .collect()
}

#[test]
fn an_added_server_gets_its_share_of_records_that_nobody_overwrites_and_then_nothing_moves() {
    for (servers, percent) in [(2, 20), (3, 70), (12, 10), (12, 60)] {
        let mut cluster =
            filled(&Shape { servers, segments_per_server: 200, ..Shape::default() }, percent);
        cluster.run(ms(10_000));
        assert_eq!(cluster.world.records.moved, 0);
        let new = Server {
            address: "new".to_owned(),
            incarnation: 9,
            ..cluster.world.servers[0].clone()
        };
        cluster.world.servers.push(new);
        cluster.within(ms(500), |c| {
            let now = c.now;
            c.control().request(Request::AddServer("new".to_owned()), now) == Ok(Progress::Done)
        });
        cluster.run(ms(60_000));
        let (shares, records) = (shares_of_records(&cluster), &cluster.world.records);
        assert!(shares.iter().all(|share| (0.8..1.25).contains(share)), "{shares:?}");
        let least = 2 * records.stored() / (servers + 1);
        assert!(records.moved < 2 * least as u64, "{} moved where {least} must", records.moved);
        records.assert_none_freed(cluster.map());

        let rounds = cluster.status().rounds;
        cluster.run(ms(30_000));
        assert_eq!(cluster.status().rounds, rounds);
    }
}

/// Tables of 51 segments, whose replicas would take 71% of any three of the four servers.
fn mostly_tables(seed: u64, segments: u64) -> Cluster {
    let (shards, buckets) = (8, 204 << 12);
    let shape = Shape { servers: 4, segments_per_server: 384, shards, buckets, seed, ..tiny() };
    let mut cluster = Cluster::formed(&shape);
    cluster.load(segments);
    cluster
}

/// The records and both replicas of each table fit on three servers, but no third replica beside them.
#[test]
fn a_large_table_is_repaired_if_there_is_room_for_its_missing_replica() {
    for seed in 1..=12 {
        let mut cluster = mostly_tables(seed, 100);
        cluster.world.records.put_rate = 100.0;
        cluster.run(ms(60_000));
        assert_eq!(cluster.status().warnings, [""; 0]);
        cluster.world.records.put_rate = 0.0;
        cluster.world.servers[seed as usize % 4].answers = false;
        cluster.run(ms(1000));
        cluster.within(ms(39_000), |c| c.status().under_replicated == 0);
        cluster.world.records.assert_none_freed(cluster.map());
    }
}

/// The log that is kept for stale tables would leave no run for their replicas, and then fill the pool.
#[test]
fn fast_puts_go_on_while_the_server_of_large_tables_stays_down() {
    for seed in [3, 6, 7, 13, 17] {
        let mut cluster = mostly_tables(seed, 100);
        cluster.world.records.put_rate = 3000.0;
        cluster.run(ms(20_000));
        assert_eq!(cluster.status().warnings, [""; 0]);
        cluster.world.servers[seed as usize % 4].answers = false;
        cluster.run(ms(40_000));
        let has_room_within_a_minute = (0..6000).any(|_| {
            cluster.run(ms(10));
            cluster.map().globals.space.has_room()
        });
        assert!(has_room_within_a_minute, "puts have stopped in seed {seed}");
        assert!(cluster.map().shards.iter().all(|row| row.tables.stale.is_empty()), "seed {seed}");
        cluster.world.records.assert_none_freed(cluster.map());
    }
}

/// A known issue: puts write the whole pool over three times a second, and the kept log takes the last table's room.
#[test]
#[should_panic(expected = "a table stays stale")]
fn large_tables_are_repaired_before_the_log_of_the_fastest_puts_has_their_room() {
    for seed in 1..=60 {
        let mut cluster = mostly_tables(seed, 100);
        cluster.world.records.put_rate = 10_000.0;
        cluster.run(ms(20_000));
        cluster.world.servers[seed as usize % 4].answers = false;
        let is_repaired = (0..10).any(|_| {
            cluster.run(ms(2000));
            cluster.map().shards.iter().all(|row| row.tables.stale.is_empty())
        });
        assert!(is_repaired, "a table stays stale in seed {seed}");
    }
}

#[test]
fn status_warns_if_a_large_table_could_not_be_repaired() {
    let mut cluster = mostly_tables(1, 40);
    cluster.world.records.put_rate = 10.0;
    cluster.run(ms(2000));
    assert_eq!(cluster.status().warnings, [""; 0]);
    cluster.load(120);
    cluster.within(ms(3000), |c| c.status().warnings.concat().contains("the loss of"));
}

#[test]
fn each_side_of_a_large_pool_has_a_replica_of_nearly_every_segment() {
    let cluster = filled(&Shape { servers: 12, segments_per_server: 200, ..Shape::default() }, 60);
    let map = cluster.map();
    let side = |replica: &hotshard_map::Extent| map.side_of(replica.server);
    let split =
        map.all_segments().filter(|(_, row)| side(&row.replicas[0]) != side(&row.replicas[1]));
    let (split, all) = (split.count(), map.all_segments().count());
    assert!(all > 500 && split * 100 >= all * 99, "{split} of {all}");
}

#[test]
fn the_queue_waits_for_a_search_as_long_as_that_advances() {
    for (advances, is_finished) in [(20_000, true), (10_000, false)] {
        let mut cluster = filled(&Shape::default(), 60);
        cluster.within(ms(9000), |c| !has_victims(c));
        cluster.nodes.iter_mut().for_each(|node| node.searches(ms(20_000), ms(advances)));
        cluster.world.records.put_rate = 200.0;
        cluster.within(ms(30_000), |c| has_victims(c));
        let state =
            |c: &mut Cluster| (c.status().segments_cleaned, c.map().globals.cleaning.withdrawn);
        let before = state(&mut cluster);
        cluster.run(ms(advances - 100));
        assert_eq!(state(&mut cluster), before, "it was withdrawn amid the search");
        cluster.within(ms(6000), |c| state(c) != before);
        let (cleaned, withdrawn) = state(&mut cluster);
        assert_eq!((cleaned > before.0, withdrawn == before.1), (is_finished, is_finished));
    }
}

/// No pass can end, so the survey is given up with answers missing. If it passed for complete,
/// every segment would look dead, and the next batch would have victims that there is no room to move.
#[test]
fn a_survey_with_every_server_down_does_not_make_live_segments_look_dead() {
    let mut given_up = 0;
    for seed in 1..=10 {
        let mut cluster = filled(&Shape { seed, ..Shape::default() }, 60);
        cluster.world.records.put_rate = 200.0;
        cluster.run(ms(10_000));
        cluster.world.servers.iter_mut().for_each(|server| server.answers = false);
        cluster.within(ms(3000), |c| c.map().servers.values().all(|server| !server.up));
        let withdrawn = cluster.map().globals.cleaning.withdrawn;
        cluster
            .within(ms(30_000), |c| !has_victims(c) && c.map().globals.cleaning.survey.is_none());
        cluster.run(ms(100));
        given_up += u32::from(cluster.map().globals.cleaning.withdrawn > withdrawn);

        let live = cluster.world.records.stored() as u64 * u64::from(RECORD_BYTES);
        let believed = cluster.status().live_bytes;
        assert!(
            believed.is_none_or(|it| it > live / 10 * 9),
            "{believed:?} of {live}, seed {seed}"
        );
    }
    assert!(given_up > 0, "no victim outlasted the servers");
}

/// Loads a pool a segment at a time until `enough`, with time for a survey after each.
fn load_until(cluster: &mut Cluster, enough: impl Fn(&Cluster) -> bool) -> u64 {
    let first = cluster.world.records.stored() as u64 / 64 + 1;
    let is_enough = |segments: &u64| {
        // Any overwrite of a key that is not there yet adds it.
        cluster.world.records.size_for(*segments);
        cluster.world.records.put_rate = 400.0;
        cluster.run(ms(10_000));
        enough(cluster)
    };
    (first..200).find(is_enough).unwrap()
}

#[test]
fn a_crowded_pool_has_room_for_ids_and_stays_crowded_while_nodes_are_away() {
    let mut cluster = filled(&Shape::default(), 45);
    let crowded = load_until(&mut cluster, |c| c.map().globals.space == Space::Crowded);
    cluster.nodes[1..].iter_mut().for_each(|node| node.running = false);
    for _ in 0..100 {
        cluster.run(ms(100));
        assert_ne!(cluster.map().globals.space, Space::Ample);
    }
    cluster.nodes.iter_mut().for_each(|node| node.running = true);
    cluster.run(ms(5000));

    let [packed, rationed] = [
        load_until(&mut cluster, |c| c.map().packed.is_some()),
        load_until(&mut cluster, |c| c.map().rationed.is_some()),
    ];
    assert!(packed >= crowded + 7 && rationed >= packed + 7, "{crowded}, {packed}, {rationed}");
    // Each steward may still take a segment of ids, and all the while overwrites spread their garbage evenly.
    let fullest = cluster.world.records.stored() + 64 * cluster.nodes.len();
    load_until(&mut cluster, |c| {
        assert_eq!(c.world.records.refused, 0, "the pool has been full");
        c.world.records.stored() >= fullest
    });
    cluster.elect(1);
    cluster.run(ms(1000));
    assert!(cluster.map().rationed.is_some());
    cluster.world.records.homes.truncate(64 * crowded as usize);
    cluster.within(ms(5000), |c| c.map().packed.or(c.map().rationed).is_none());
}

#[test]
fn nodes_that_take_no_shards_take_no_room() {
    let mut cluster = filled(&Shape { segments_per_server: 400, ..Shape::default() }, 30);
    cluster.run(ms(2000));
    let room = |c: &Cluster| (c.map().globals.headroom, c.status().room_after_loss_bytes);
    let before = room(&cluster);
    cluster.nodes.extend((4..36).map(|nth| Node::new(nth, 0)));
    cluster.within(ms(3000), |c| c.map().members.len() == 36);
    assert_eq!(room(&cluster), before);
}
