//! The judge, with parts that are slow but not silent.

use std::time::Duration;

use hotshard_control::{Progress, Request};

use crate::model::tenants::Tenants;
use crate::model::traffic::HotSet;
use crate::model::{Cluster, Server, Shape, ms};

/// Six nodes, and six servers that each hold about 800 MB.
fn cluster() -> Cluster {
    filled(600, 3000)
}

fn filled(segments: u64, segments_per_server: u64) -> Cluster {
    let shape = Shape { nodes: 6, servers: 6, shards: 96, segments_per_server, ..Shape::default() };
    let mut cluster = Cluster::formed(&shape);
    cluster.load(segments);
    cluster.steady(1e6, 0.2);
    cluster.run(ms(2000));
    cluster
}

fn shards_of(cluster: &Cluster, nth: usize) -> usize {
    let id = cluster.nodes[nth].id;
    cluster.map().shards.iter().filter(|row| Some(row.placement.steward) == id).count()
}

fn servers_up(cluster: &Cluster) -> usize {
    cluster.map().servers.values().filter(|row| row.up).count()
}

#[test]
fn servers_that_take_turns_at_being_a_little_late_stay_in_use() {
    let mut cluster = cluster();
    for turn in 0..12 {
        cluster.world.servers[turn % 6].delay = ms(8);
        for _ in 0..50 {
            cluster.run(ms(100));
            assert_eq!(servers_up(&cluster), 6, "in turn {turn}");
        }
        cluster.world.servers[turn % 6].delay = Duration::ZERO;
    }
}

#[test]
fn a_server_that_stays_late_is_set_aside_the_sooner_the_later_it_is_and_the_less_it_holds() {
    let waits = [(600, 8), (600, 30), (60, 30), (6000, 100)].map(|(segments, delay)| {
        let mut cluster = filled(segments, 6000);
        cluster.world.servers[0].delay = ms(delay);
        cluster.within(ms(60_000), |c| servers_up(c) == 5)
    });
    assert!(waits.is_sorted_by(|a, b| *a > 2 * *b) && waits[3] < ms(400), "{waits:?}");
}

#[test]
fn a_pool_that_would_be_left_nearly_full_keeps_a_late_server_until_requests_would_fail() {
    let mut cluster = filled(370, 200);
    cluster.world.servers[0].delay = ms(20);
    cluster.run(ms(40_000));
    let status = cluster.status();
    assert_eq!(servers_up(&cluster), 6, "{status:#?}");
    assert!(status.warnings.iter().any(|it| it.contains("cannot be spared")), "{status:#?}");
    cluster.world.servers[0].delay = ms(150);
    cluster.within(ms(400), |c| servers_up(c) == 5);
}

#[test]
fn hosts_that_take_turns_at_being_crowded_cost_one_nodes_shards_at_most() {
    let mut cluster = cluster();
    for turn in 0..60 {
        let crowded = [turn % 6, (turn + 3) % 6];
        crowded.iter().for_each(|nth| cluster.nodes[*nth].slowness = 5.0);
        cluster.run(ms(3000));
        crowded.iter().for_each(|nth| cluster.nodes[*nth].slowness = 1.0);
        cluster.elect(turn % 3);
    }
    assert!(cluster.status().moves <= 96 / 4, "{}", cluster.status().moves);
    // One that stays slow still stands out from those.
    let nth = (0..6).max_by_key(|nth| shards_of(&cluster, *nth)).unwrap();
    cluster.nodes[nth].slowness = 5.0;
    cluster.within(ms(60_000), |c| shards_of(c, nth) == 0);
}

#[test]
fn slow_nodes_are_emptied_one_at_a_time_unless_requests_fail() {
    for (delay, soon) in [(20, 1), (120, 2)] {
        let mut cluster = cluster();
        let emptied = |c: &Cluster| (0..6).filter(|nth| shards_of(c, *nth) == 0).count();
        cluster.nodes[..2].iter_mut().for_each(|node| node.delay = ms(delay));
        cluster.run(ms(2000));
        assert_eq!(emptied(&cluster), soon);
        cluster.within(ms(60_000), |c| emptied(c) == 2);
    }
}

#[test]
fn a_node_that_is_well_again_gets_shards_back_only_when_the_others_need_help() {
    let mut cluster = cluster();
    cluster.nodes[0].delay = ms(120);
    cluster.within(ms(1000), |c| shards_of(c, 0) == 0);
    cluster.nodes[0].delay = Duration::ZERO;
    cluster.run(ms(30_000));
    assert_eq!((shards_of(&cluster, 0), cluster.status().warnings), (0, vec![]));
    cluster.world.traffic.demand = 0.8;
    cluster.within(ms(5000), |c| shards_of(c, 0) >= 8);
}

#[test]
fn the_burst_after_a_failure_is_not_taken_for_a_hot_set() {
    let mut cluster = cluster();
    cluster.world.traffic.demand = 0.5;
    cluster.run(ms(3000));
    cluster.world.servers[0].answers = false;
    cluster.within(ms(600), |c| servers_up(c) == 5);
    cluster.shift(&[0]);
    cluster.run(ms(600));
    assert_eq!(cluster.status().moves, 0);
    cluster.within(ms(1500), |c| c.status().moves > 0);
}

#[test]
fn a_late_node_that_rejoins_gets_no_shard_back() {
    let mut cluster = cluster();
    cluster.nodes[0].delay = ms(120);
    cluster.within(ms(1000), |c| shards_of(c, 0) == 0);
    let moves = cluster.status().moves;
    cluster.nodes[0].running = false;
    cluster.within(ms(1500), |c| c.status().evictions == 1);
    // Its links are only slow under the load that shards bring.
    (cluster.nodes[0].running, cluster.nodes[0].delay) = (true, Duration::ZERO);
    cluster.run(ms(20_000));
    assert_eq!((cluster.status().nodes, cluster.status().moves), (6, moves));
}

#[test]
fn under_heavy_writes_an_empty_server_gets_about_twice_its_share_of_new_segments() {
    let shape = Shape { servers: 31, segments_per_server: 400, ..Shape::default() };
    let mut cluster = Cluster::formed(&shape);
    cluster.load(1500);
    cluster.world.records.put_rate = 1000.0;
    let address = "new".to_owned();
    let new =
        Server { address: address.clone(), incarnation: 9, ..cluster.world.servers[0].clone() };
    cluster.world.servers.push(new);
    cluster.within(ms(500), |c| {
        let now = c.now;
        c.control().request(Request::AddServer(address.clone()), now) == Ok(Progress::Done)
    });
    cluster.run(ms(5000));
    let since = cluster.map().version;
    cluster.run(ms(5000));
    let (map, newest) = (cluster.map(), *cluster.map().servers.keys().last().unwrap());
    let opened = map.all_segments().filter(|(_, row)| row.born > since);
    let homes = Vec::from_iter(opened.flat_map(|(_, row)| &row.replicas).map(|it| it.server));
    let shares =
        32.0 * homes.iter().filter(|id| **id == newest).count() as f64 / homes.len() as f64;
    assert!((1.2..2.5).contains(&shares), "{shares} shares of {}", homes.len());
}

/// Twenty nodes and sixteen servers on such hosts, under auctions that keep the stewards over half busy.
fn among_tenants(unrest: f64, seed: u64) -> (Cluster, Tenants) {
    let index_budget = 175 * 64 * hotshard_map::INDEX_BYTES_PER_BUCKET;
    let shape = Shape { nodes: 20, servers: 16, shards: 2048, buckets: 64, ..Shape::default() };
    let mut cluster =
        Cluster::formed(&Shape { index_budget, segments_per_server: 1000, seed, ..shape });
    cluster.load(1500);
    cluster.steady(4e6, 0.55);
    let traffic = &mut cluster.world.traffic;
    (traffic.direct, traffic.hot_set, traffic.fixed_share) = (0.95, HotSet::AUCTION, 0.7);
    let tenants = Tenants::new(&mut cluster, unrest);
    (cluster, tenants)
}

#[test]
fn hosts_whose_tenants_come_and_go_move_under_a_tenth_of_the_shards_and_lose_no_server() {
    let (mut cluster, mut tenants) = among_tenants(1.3, 1);
    for _ in 0..18 {
        cluster.shift(&Vec::from_iter(0..20));
        tenants.run(&mut cluster, ms(10_000), |c| assert_eq!(servers_up(c), 16));
    }
    assert!(cluster.status().moves < 2048 / 10, "{}", cluster.status().moves);
}

#[test]
fn a_part_that_fails_requests_is_soon_dealt_with_among_such_hosts_too() {
    let (mut cluster, mut tenants) = among_tenants(1.3, 1);
    tenants.run(&mut cluster, ms(60_000), |_| {});
    tenants.run(&mut cluster, ms(900), |c| c.world.servers[0].delay = ms(400));
    assert_eq!(servers_up(&cluster), 15);
    let nth = (0..20).max_by_key(|nth| shards_of(&cluster, *nth)).unwrap();
    tenants.run(&mut cluster, ms(6000), |c| c.nodes[nth].delay = ms(160));
    assert_eq!(shards_of(&cluster, nth), 0);
}
