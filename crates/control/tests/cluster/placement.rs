//! The planner, under modelled traffic.

use hotshard_control::{Policy, Request};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;

use crate::model::recording::Recording;
use crate::model::traffic::{Hosts, HotSet, Spell};
use crate::model::{Cluster, Node, Shape, ms};
use crate::operators::ask;

const TABLE: u64 = 2048 * 4 * hotshard_map::INDEX_BYTES_PER_KEY;

fn shape() -> Shape {
    Shape { nodes: 10, shards: 1024, buckets: 2048, segments_per_server: 400, ..Shape::default() }
}

fn loaded(shape: &Shape, rate: f64) -> Cluster {
    let mut cluster = Cluster::formed(shape);
    cluster.steady(rate, 0.5);
    cluster
}

#[test]
fn even_load_moves_nothing() {
    for (rate, batching) in [(200.0, 1.0), (20e3, 1.0), (5e6, 1.0), (5e6, 0.1)] {
        let mut cluster = loaded(&shape(), rate);
        (cluster.world.traffic.batching, cluster.world.traffic.noise) = (batching, 0.1);
        cluster.run(ms(60_000));
        assert_eq!(cluster.status().moves, 0, "at {rate} a second");
    }
}

/// Forty nodes with memory to spare, so that most are reserves.
fn roomy() -> Shape {
    Shape { nodes: 40, shards: 4096, segments_per_server: 2000, ..shape() }
}

/// Forty nodes whose memory is all needed.
fn forty() -> Shape {
    Shape { index_budget: 141 * TABLE, ..roomy() }
}

/// The places of the nodes that have shards.
fn stewards(cluster: &Cluster) -> Vec<usize> {
    let has_shards = |id| cluster.map().shards.iter().any(|row| Some(row.placement.steward) == id);
    (0..cluster.nodes.len()).filter(|nth| has_shards(cluster.nodes[*nth].id)).collect()
}

#[test]
fn only_as_many_nodes_steward_as_the_frames_and_the_index_call_for() {
    let shapes = [
        (Shape { nodes: 12, ..roomy() }, 12),
        (Shape { nodes: 20, ..roomy() }, 10),
        (roomy(), 10),
        (Shape { policy: Policy::Static, ..roomy() }, 10),
        (Shape { index_budget: 300 * TABLE, ..roomy() }, 20),
        (forty(), 40),
    ];
    for (shape, count) in shapes {
        let mut cluster = loaded(&shape, 5e6);
        cluster.world.traffic.demand = 0.1;
        cluster.run(ms(12_000));
        let status = cluster.status();
        assert_eq!((stewards(&cluster).len(), status.moves, status.shards_pooled), (count, 0, 0));
    }
}

#[test]
fn a_reserve_stands_in_for_a_steward_that_dies_drains_or_is_slow() {
    let faults: [fn(&mut Cluster, usize); 3] = [
        |cluster, nth| cluster.nodes[nth].running = false,
        |cluster, nth| {
            let drain = Request::DrainNode(cluster.nodes[nth].id.unwrap());
            let now = cluster.now;
            cluster.control().request(drain, now).unwrap();
        },
        |cluster, nth| cluster.nodes[nth].slowness = 5.0,
    ];
    for fault in faults {
        let mut cluster = loaded(&roomy(), 5e6);
        cluster.world.traffic.demand = 0.15;
        cluster.run(ms(2000));
        let before = stewards(&cluster);
        fault(&mut cluster, before[0]);
        cluster.run(ms(2000));
        let called: Vec<_> =
            stewards(&cluster).into_iter().filter(|it| !before.contains(it)).collect();
        assert_eq!(called.len(), 1);
        cluster.run(ms(20_000));
        let after = stewards(&cluster).into_iter().filter(|nth| *nth != before[0]);
        assert_eq!(after.count(), 10);
        assert!(cluster.status().moves <= 2 * 410, "{}", cluster.status().moves);
    }
}

#[test]
fn reserves_are_called_until_the_stewards_have_time_to_spare() {
    let mut cluster = loaded(&roomy(), 5e6);
    cluster.world.traffic.demand = 0.45;
    cluster.run(ms(30_000));
    let (count, status) = (stewards(&cluster).len(), cluster.status());
    assert!((20..=30).contains(&count), "{count}");
    cluster.run(ms(20_000));
    assert_eq!((stewards(&cluster).len(), cluster.status().moves), (count, status.moves));
}

#[test]
fn reserves_with_many_lookups_of_their_own_are_called_only_once_writes_are_refused() {
    for (demand, counts) in [(0.5, 10..=10), (0.7, 13..=22)] {
        let mut cluster = loaded(&roomy(), 5e6);
        (cluster.world.traffic.demand, cluster.world.traffic.fixed_share) = (demand, 0.83);
        cluster.run(ms(15_000));
        let count = stewards(&cluster).len();
        assert!(counts.contains(&count), "{count}");
    }
}

#[test]
fn reserves_are_called_for_stewards_whose_lookups_have_a_thread_of_their_own() {
    let mut cluster = loaded(&roomy(), 5e6);
    (cluster.world.traffic.demand, cluster.world.traffic.fixed_share) = (0.5, 0.83);
    cluster.world.traffic.is_detached = true;
    cluster.run(ms(15_000));
    assert!(stewards(&cluster).len() > 10);
}

/// Forty nodes, of which the index calls for 34. Readers go to the tables, and have threads of their own.
fn six_in_reserve(demand: f64) -> Cluster {
    let mut cluster = loaded(&Shape { index_budget: 166 * TABLE, ..roomy() }, 14e6);
    let traffic = &mut cluster.world.traffic;
    (traffic.direct, traffic.is_detached, traffic.fixed_share) = (1.0, true, 0.2);
    (traffic.demand, traffic.hot_set) = (demand, HotSet::AUCTION);
    assert_eq!(stewards(&cluster).len(), 34);
    cluster
}

#[test]
fn the_last_reserves_take_hot_shards_in_an_overload_and_no_share_of_the_rest_afterwards() {
    let mut cluster = six_in_reserve(0.9);
    for _ in 0..4 {
        cluster.shift(&Vec::from_iter(0..40));
        cluster.run(ms(10_000));
    }
    let (count, moves) = (stewards(&cluster).len(), cluster.status().moves);
    assert!(count == 40 && moves < 4096 / 10, "{count} stewards after {moves} moves");
    cluster.world.traffic.demand = 0.0;
    cluster.elect(1);
    cluster.run(ms(15_000));
    assert_eq!(cluster.status().moves, moves);
}

fn is_refusing(cluster: &Cluster) -> bool {
    cluster.world.traffic.refused.values().any(|writes| *writes > 0.0)
}

#[test]
fn reserves_are_called_while_writes_are_refused_although_no_thread_is_busy() {
    let mut cluster = read_directly(&roomy(), 0.1);
    cluster.nodes.iter_mut().for_each(|node| node.ceiling = Some(5e6 / 12.0));
    cluster.run(ms(1000));
    cluster.within(ms(10_000), |c| !is_refusing(c));
    cluster.run(ms(15_000));
    let count = stewards(&cluster).len();
    assert!((13..=22).contains(&count) && !is_refusing(&cluster), "{count}");
    assert_moves_little_in_a_minute(&mut cluster);
}

#[test]
fn refusals_that_more_stewards_do_not_end_call_them_only_once() {
    let mut cluster = read_directly(&roomy(), 0.1);
    cluster.world.traffic.pool_serves = 0.7;
    cluster.run(ms(40_000));
    let (count, moves) = (stewards(&cluster).len(), cluster.status().moves);
    assert!(count <= 13 && moves < 4096 / 4, "{count} stewards after {moves} moves");
}

#[test]
fn a_steward_whose_writes_are_refused_keeps_what_it_can_carry_and_is_dealt_no_more() {
    let mut cluster = six_in_reserve(0.3);
    cluster.world.traffic.hosts = Hosts::SHARED;
    cluster.run(ms(3000));
    let (all, fair) = (stewards(&cluster), 4096 / 34);
    let crowded = cluster.nodes[all[0]].id.unwrap();
    let held = |c: &Cluster| {
        c.map().shards.iter().filter(|row| row.placement.steward == crowded).count() as u64
    };
    (cluster.nodes[all[0]].ceiling, cluster.nodes[all[0]].delay) = (Some(14e6 / 68.0), ms(2));
    cluster.run(ms(3000));
    let (kept, moves) = (held(&cluster), cluster.status().moves);
    assert!(!is_refusing(&cluster) && kept < fair / 2 && moves <= fair, "{kept} {moves}");
    cluster.nodes[all[1]].running = false;
    cluster.run(ms(10_000));
    assert!(held(&cluster) <= kept && !is_refusing(&cluster), "{}", held(&cluster));
}

#[test]
fn refusals_that_soon_pass_move_nothing() {
    let mut cluster = read_directly(&shape(), 0.3);
    for nth in 0..20 {
        cluster.nodes[nth % 5].ceiling = Some(1000.0);
        cluster.run(ms(800));
        cluster.nodes[nth % 5].ceiling = None;
    }
    assert_eq!(cluster.status().moves, 0);
}

#[test]
fn an_outage_of_the_pool_calls_no_reserves_once_it_is_over() {
    for millis in [2500, 10_000] {
        let mut cluster = read_directly(&roomy(), 0.1);
        cluster.world.traffic.pool_serves = 0.01;
        cluster.run(ms(millis));
        let during = (stewards(&cluster).len(), cluster.status().moves);
        cluster.world.traffic.pool_serves = 1.0;
        cluster.run(ms(15_000));
        let after = (stewards(&cluster).len(), cluster.status().moves);
        assert_eq!(after, during, "after {millis} ms");
    }
}

/// Runs at this demand for so many seconds, and returns the number of stewards.
fn stewards_after(cluster: &mut Cluster, demand: f64, seconds: u64) -> usize {
    cluster.world.traffic.demand = demand;
    cluster.run(ms(seconds * 1000));
    stewards(cluster).len()
}

#[test]
fn stewards_are_released_in_a_lull_and_more_slowly_once_they_had_to_be_called_back() {
    let mut cluster = loaded(&Shape { shards: 512, ..roomy() }, 5e6);
    let busy = stewards_after(&mut cluster, 0.45, 30);
    assert_eq!((busy >= 20, stewards_after(&mut cluster, 0.05, 55)), (true, busy));
    let light = stewards_after(&mut cluster, 0.05, 200);
    assert!(light <= 12 && cluster.status().shards_pooled == 0, "{light}");
    assert_moves_little_in_a_minute(&mut cluster);
    let busy = stewards_after(&mut cluster, 0.45, 30);
    assert_eq!((busy >= 20, stewards_after(&mut cluster, 0.05, 115)), (true, busy));
    assert!(stewards_after(&mut cluster, 0.05, 20) < busy);
}

#[test]
fn no_steward_is_released_whose_memory_or_time_is_needed() {
    let shape = Shape { shards: 512, ..roomy() };
    for (shape, demand) in [(Shape { index_budget: 36 * TABLE, ..shape }, 0.05), (shape, 0.45)] {
        let mut cluster = loaded(&shape, 5e6);
        let (count, moves) = (stewards_after(&mut cluster, demand, 40), cluster.status().moves);
        assert!(count >= 20);
        assert_eq!(
            (stewards_after(&mut cluster, demand, 90), cluster.status().moves),
            (count, moves)
        );
    }
}

fn assert_moves_little_in_a_minute(cluster: &mut Cluster) {
    let before = cluster.status().moves;
    cluster.run(ms(60_000));
    let moves = cluster.status().moves - before;
    assert!(moves * 20 < cluster.map().shards.len() as u64, "{moves} moves");
}

#[test]
fn a_recorded_bulk_load_moves_few_shards() {
    let mut cluster = loaded(&forty(), 1e6);
    cluster.world.traffic.recording = Some(Recording::bulk_load());
    assert_moves_little_in_a_minute(&mut cluster);
    cluster.nodes[..4].iter_mut().for_each(|node| node.slowness = 5.0);
    assert_moves_little_in_a_minute(&mut cluster);
}

#[test]
fn a_recorded_overload_moves_few_shards_even_with_hot_keys_everywhere() {
    let mut cluster = loaded(&forty(), 1e6);
    cluster.world.traffic.recording = Some(Recording::overload());
    cluster.world.traffic.hot_set = HotSet::AUCTION;
    cluster.shift(&Vec::from_iter(0..40));
    assert_moves_little_in_a_minute(&mut cluster);
}

#[test]
fn a_clustered_hot_set_is_spread_even_while_every_node_is_busy() {
    let mut cluster = loaded(&forty(), 20e6);
    (cluster.world.traffic.demand, cluster.world.traffic.batching) = (0.3, 0.1);
    cluster.run(ms(3000));
    let spell = cluster.spell(&[0, 1]);
    assert!(spell.imbalance[0] > 4.0 && spell.imbalance[1] < 2.0, "{spell:?}");
}

#[test]
fn even_load_moves_few_shards_between_nodes_that_are_unequal_but_keep_up() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.nodes.iter_mut().step_by(2).for_each(|node| node.slowness = 1.5);
    (0..4).for_each(|_| assert_moves_little_in_a_minute(&mut cluster));
    assert!(cluster.imbalance() <= 1.15, "{}", cluster.imbalance());
}

#[test]
fn a_node_that_is_slowed_to_a_fifth_is_relieved_within_two_seconds() {
    // The last is as real nodes were: 42% busy, and the slow one only 66%.
    for (shape, demand, batching) in
        [(shape(), 0.15, 1.0), (shape(), 0.6, 1.0), (forty(), 0.3, 1.0), (shape(), 0.045, 0.28)]
    {
        let mut cluster = loaded(&shape, 5e6);
        cluster.world.traffic.batching = batching;
        (cluster.world.traffic.demand, cluster.world.traffic.hosts) = (demand, Hosts::SHARED);
        cluster.run(ms(3000));
        cluster.nodes[3].slowness = 5.0;
        cluster.run(ms(2000));
        let (status, id) = (cluster.status(), cluster.nodes[3].id.unwrap());
        let node = status.node_list.iter().find(|node| node.incarnation == id).unwrap();
        assert!(node.shards_owned <= 102 / 5, "at {demand}: {node:?}");
        assert!(status.moves <= 102, "at {demand}: {} moves", status.moves);
    }
}

#[test]
fn a_slow_node_keeps_no_shard_even_if_a_bulk_load_has_only_just_ended() {
    let mut cluster = loaded(&forty(), 5e6);
    cluster.world.traffic.recording = Some(Recording::bulk_load());
    cluster.run(ms(6000));
    (cluster.world.traffic.recording, cluster.world.traffic.demand) = (None, 0.1);
    cluster.nodes[3].slowness = 5.0;
    cluster.run(ms(2000));
    assert!(!stewards(&cluster).contains(&3));
}

/// Readers ask only their own nodes.
fn read_directly(shape: &Shape, demand: f64) -> Cluster {
    let mut cluster = loaded(shape, 5e6);
    let traffic = &mut cluster.world.traffic;
    (traffic.direct, traffic.demand) = (1.0 - 1.0 / shape.nodes as f64, demand);
    cluster.run(ms(3000));
    cluster
}

#[test]
fn lookups_that_no_steward_sees_are_not_taken_for_a_bulk_load() {
    for shape in [shape(), forty()] {
        let mut cluster = read_directly(&shape, 0.1);
        cluster.nodes[3].slowness = 5.0;
        cluster.run(ms(2000));
        assert!(!stewards(&cluster).contains(&3));
    }
}

#[test]
fn clustered_writes_are_spread_although_no_steward_sees_the_lookups() {
    let mut cluster = read_directly(&shape(), 0.5);
    assert_eq!(cluster.status().moves, 0);
    let spell = cluster.spell(&[0, 1]);
    assert!(spell.imbalance[0] > 1.4 && spell.imbalance[1] <= 1.15, "{spell:?}");
    assert_eq!(spell.late_moves, 0);
}

#[test]
fn an_emptied_node_takes_hot_shards_only_once_it_has_stayed_well() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.run(ms(3000));
    cluster.nodes[3].slowness = 5.0;
    cluster.run(ms(2000));
    cluster.nodes[3].slowness = 1.0;
    for (hot, takes) in [([0, 1], false), ([4, 5], true)] {
        cluster.shift(&hot);
        cluster.run(ms(3000));
        assert_eq!(stewards(&cluster).contains(&3), takes);
        cluster.run(ms(8000));
    }
}

#[test]
fn a_long_and_steady_bulk_load_on_unequal_nodes_moves_few_shards() {
    let mut cluster = loaded(&forty(), 1e6);
    let traffic = &mut cluster.world.traffic;
    (traffic.only_writes, traffic.demand) = (true, 0.5);
    cluster.nodes.iter_mut().step_by(4).for_each(|node| node.slowness = 2.0);
    assert_moves_little_in_a_minute(&mut cluster);
}

#[test]
fn hot_sets_are_followed_however_long_they_last() {
    for spell in [3000, 30_000] {
        let mut cluster = loaded(&shape(), 5e6);
        for nth in 0..4 {
            cluster.run(ms(spell - 500));
            cluster.shift(&[2 * nth, 2 * nth + 1]);
            cluster.run(ms(500));
            assert!(cluster.imbalance() <= 1.2, "{} with spells of {spell}", cluster.imbalance());
        }
    }
}

#[test]
fn a_clustered_hot_set_is_spread_within_half_a_second_and_no_shard_moves_twice() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.nodes.iter_mut().step_by(2).for_each(|node| node.slowness = 1.5);
    cluster.run(ms(10_000));
    for nth in 0..10 {
        let spell = cluster.spell(&[nth, (nth + 3) % 10]);
        assert!(spell.imbalance[0] > 1.4 && spell.imbalance[1] <= 1.15, "{spell:?}");
        assert_eq!(spell.late_moves, 0);
        if nth == 4 {
            cluster.elect(1);
            cluster.run(ms(3000));
        }
    }
    assert!(cluster.status().least_move_gap_ms.unwrap() >= 10_000);
}

#[test]
fn no_node_of_forty_is_given_too_much_while_its_new_shards_go_unreported() {
    // A steward that cannot keep up understates its shards, so their takers are chosen less well.
    for (reports_demand, most) in [(true, 1.1), (false, 1.25)] {
        let mut cluster = loaded(&forty(), 20e6);
        cluster.world.traffic.hot_set = HotSet::SHARED_READS;
        cluster.world.traffic.reports_demand = reports_demand;
        cluster.run(ms(5000));
        for nth in 0..4 {
            let spell = cluster.spell(&[2 * nth, 2 * nth + 1]);
            assert!(spell.imbalance[0] > 4.0 && spell.imbalance[1] <= most, "{spell:?}");
        }
    }
}

#[test]
fn unequal_nodes_settle_and_stay() {
    for seed in 0..8 {
        let mut cluster = loaded(&Shape { seed, ..shape() }, 5e6);
        cluster.nodes.iter_mut().step_by(2).for_each(|node| node.slowness = 2.0);
        cluster.run(ms(15_000));
        let moves = cluster.status().moves;
        cluster.run(ms(45_000));
        assert!(cluster.imbalance() <= 1.15, "{}", cluster.imbalance());
        assert_eq!(cluster.status().moves, moves);
    }
}

#[test]
fn nodes_whose_programs_fill_their_cores_give_shards_to_those_with_cores_to_spare() {
    let mut cluster = read_directly(&shape(), 0.5);
    cluster.nodes[..5].iter_mut().for_each(|node| node.taken = 0.45);
    cluster.run(ms(2000));
    let demand = |c: &Cluster, it: &Node| c.world.traffic.demand_on(it.id.unwrap(), c.map(), 1.0);
    for node in &cluster.nodes {
        assert!(demand(&cluster, node) / (1.0 - node.taken) < 0.75, "{}", demand(&cluster, node));
    }
    assert_moves_little_in_a_minute(&mut cluster);
}

#[test]
fn hot_shards_are_exchanged_for_cold_ones_when_no_node_has_room_for_more() {
    let mut cluster = loaded(&Shape { shards: 1000, index_budget: 117 * TABLE, ..shape() }, 5e6);
    // Values then take a seventh of the memory.
    cluster.world.traffic.cached = 0.3;
    cluster.run(ms(3000));
    let spell = cluster.spell(&[0, 1]);
    assert!(spell.imbalance[0] > 1.4 && spell.imbalance[1] <= 1.2, "{spell:?}");
    assert_eq!((spell.late_moves, cluster.status().shards_pooled), (0, 0));
}

#[test]
fn speeds_that_wander_are_not_chased() {
    for hosts in [Hosts::SHARED, Hosts::UNEVEN] {
        let mut cluster = loaded(&shape(), 5e6);
        cluster.world.traffic.hosts = hosts;
        cluster.run(ms(30_000));
        let moves = cluster.status().moves;
        cluster.run(ms(60_000));
        assert_eq!(cluster.status().moves, moves, "{hosts:?}");
    }
}

#[test]
fn a_node_that_turns_slow_for_good_is_relieved() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.world.traffic.hosts = Hosts::SHARED;
    cluster.run(ms(60_000));
    cluster.nodes[3].slowness = 2.0;
    cluster.within(ms(8000), |cluster| cluster.imbalance() < 1.25);
}

#[test]
fn a_slow_node_is_not_given_back_its_shards_when_the_load_eases() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.nodes[3].slowness = 2.0;
    cluster.run(ms(40_000));
    let moves = cluster.status().moves;
    assert!(moves > 30);
    for demand in [0.1, 0.5, 0.0, 0.5] {
        cluster.world.traffic.demand = demand;
        cluster.run(ms(12_000));
        assert_eq!(cluster.status().moves, moves, "at {demand} of a CPU");
    }
}

#[test]
fn nodes_that_are_unequal_but_all_far_from_their_limit_are_left_alone() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.world.traffic.demand = 0.12;
    cluster.nodes.iter_mut().step_by(3).for_each(|node| node.slowness = 2.0);
    cluster.run(ms(30_000));
    assert_eq!(cluster.status().moves, 0);
}

#[test]
fn a_steward_too_swamped_to_hear_its_peers_is_relieved() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.run(ms(5000));
    cluster.shift(&[0, 1]);
    assert!(cluster.imbalance() > 1.4);
    cluster.nodes[0].stall = ms(400);
    cluster.nodes[0].deaf_to = (1..cluster.nodes.len()).map(|nth| format!("node-{nth}")).collect();
    cluster.run(ms(500));
    assert!(cluster.imbalance() <= 1.15, "{}", cluster.imbalance());
    cluster.nodes[0].deaf_to.clear();
    cluster.run(ms(2000));
    assert_eq!(cluster.status().evictions, 0);
}

#[test]
fn a_shard_too_hot_for_any_node_does_not_keep_the_others_moving() {
    let mut cluster = loaded(&shape(), 5e6);
    cluster.world.traffic.hosts = Hosts::SHARED;
    cluster.run(ms(10_000));
    cluster.world.traffic.rates[0] = 2e6;
    cluster.run(ms(15_000));
    let moves = cluster.status().moves;
    cluster.run(ms(30_000));
    assert!(cluster.imbalance() > 1.5);
    assert_eq!(cluster.status().moves, moves);
}

#[test]
fn two_shards_that_each_fill_a_node_are_parted() {
    let mut cluster = loaded(&shape(), 5e6);
    let steward = |cluster: &Cluster, shard: usize| cluster.map().shards[shard].placement.steward;
    let other = (1..1024).find(|shard| steward(&cluster, *shard) == steward(&cluster, 0)).unwrap();
    cluster.world.traffic.rates[0] = 2e6;
    cluster.world.traffic.rates[other] = 2e6;
    cluster.within(ms(500), |cluster| steward(cluster, 0) != steward(cluster, other));
}

#[test]
fn a_slight_excess_on_nodes_with_time_to_spare_moves_nothing() {
    let mut cluster = loaded(&shape(), 5e6);
    (cluster.world.traffic.demand, cluster.world.traffic.hot_set) = (0.2, HotSet::AUCTION);
    let all: Vec<usize> = (0..10).collect();
    assert!((0..5).all(|_| cluster.spell(&all).moves == 0));
}

/// One hot set on two of ten nodes, which have four tables each.
fn heavy_spell(mebibytes: u32, demand: f64, seed: u64) -> Spell {
    let (buckets, segments_per_server) = (mebibytes << 12, u64::from(mebibytes) * 10);
    let mut cluster =
        loaded(&Shape { shards: 40, buckets, segments_per_server, seed, ..shape() }, 5e6);
    cluster.world.traffic.demand = demand;
    cluster.spell(&[0, 1])
}

#[test]
fn a_large_table_moves_only_if_that_relieves_more_than_its_loading_takes() {
    let large = heavy_spell(300, 0.5, 1);
    assert!((1..=6).contains(&large.moves), "{large:?}");
    assert!(large.imbalance[1] < 0.85 * large.imbalance[0], "{large:?}");
    assert_eq!(heavy_spell(1500, 0.25, 1).moves, 0);
}

#[test]
fn an_overloaded_node_is_relieved_however_large_its_tables_are() {
    for (mebibytes, seed) in [300, 1500].into_iter().flat_map(|size| [1, 2, 3].map(|it| (size, it)))
    {
        let spell = heavy_spell(mebibytes, 0.55, seed);
        assert!(spell.imbalance[0] * 0.55 > 0.9 && spell.imbalance[2] * 0.55 < 0.8, "{spell:?}");
        assert!(spell.moves <= 6, "{spell:?}");
    }
}

#[test]
fn a_node_that_still_reads_large_tables_is_given_no_more_than_it_has_time_for() {
    let moves = [false, true].map(|loads_nothing| {
        let shape = Shape { shards: 80, buckets: 100 << 12, segments_per_server: 2000, ..shape() };
        let mut cluster = Cluster::formed(&shape);
        cluster.steady(5e6, 0.6);
        cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = loads_nothing);
        cluster.nodes[2..].iter_mut().for_each(|node| node.taken = 0.35);
        cluster.run(ms(5000));
        cluster.status().moves
    });
    assert!((1..moves[0]).contains(&moves[1]), "{moves:?}");
}

#[test]
fn ownership_follows_the_heat_within_the_budget() {
    let index_budget = 1024 / 10 / 4 * TABLE;
    let mut cluster = loaded(&Shape { index_budget, ..shape() }, 1e6);
    let before = cluster.map().shards.clone();
    for leader in [1, 2, 0] {
        cluster.run(ms(3030));
        cluster.elect(leader);
    }
    assert!(cluster.map().shards == before, "even load changes no mode");
    for nth in 0..5 {
        cluster.heat_fifth(nth);
        cluster.run(ms(2000));
        assert!(cluster.owned_share() >= 0.78, "{}", cluster.owned_share());
        assert!(
            cluster
                .status()
                .node_list
                .iter()
                .all(|n| u64::from(n.shards_owned) * TABLE <= index_budget)
        );
        cluster.run(ms(8000));
    }
}

#[test]
fn the_chance_in_a_sample_of_few_lookups_changes_no_ownership() {
    let mut cluster = loaded(&Shape { index_budget: 1024 / 10 / 2 * TABLE, ..shape() }, 100e3);
    cluster.world.traffic.direct = 1.0;
    let before = cluster.map().shards.clone();
    cluster.run(ms(10_000));
    assert!(cluster.map().shards == before);
}

#[test]
fn the_chance_in_a_denser_sample_changes_under_one_shard_in_a_hundred() {
    for rate in [3e3, 30e3] {
        let mut cluster = loaded(&Shape { index_budget: 1024 / 10 / 2 * TABLE, ..shape() }, rate);
        cluster.world.traffic.direct = 1.0;
        let before = cluster.map().shards.clone();
        cluster.run(ms(10_000));
        let changed = before.iter().zip(&cluster.map().shards).filter(|(a, b)| a != b).count();
        assert!(changed <= 10, "{changed} at {rate} a second");
    }
}

#[test]
fn ownership_follows_a_shards_share_of_the_lookups_at_low_rates_too() {
    for rate in [100e3, 10e3, 3e3, 1e3] {
        let shape = Shape { nodes: 4, shards: 64, index_budget: 6 * TABLE, ..shape() };
        let mut cluster = loaded(&shape, rate);
        cluster.world.traffic.direct = 1.0;
        for nth in 0..5 {
            cluster.heat_fifth(nth);
            cluster.run(ms(2000));
            assert!(cluster.owned_share() >= 0.8, "{} at {rate} a second", cluster.owned_share());
        }
    }
}

#[test]
fn hot_shards_that_crowd_some_nodes_are_owned_by_others() {
    let mut cluster = loaded(&Shape { index_budget: 22 * TABLE, ..shape() }, 1e6);
    let mut places: Vec<usize> = (0..1024).collect();
    places.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    for nth in 0..5 {
        let before = cluster.status().moves;
        cluster.heat_fifth_by(nth, |shard| places[shard]);
        cluster.run(ms(2000));
        let (share, moves) = (cluster.owned_share(), cluster.status().moves);
        assert!(share >= 0.8 && moves - before < 25, "{share} after {} moves", moves - before);
        cluster.run(ms(8200));
        assert_eq!(cluster.status().moves, moves, "nothing moves once the hot shards are owned");
    }
}

#[test]
fn values_take_memory_from_the_index_only_while_they_answer_lookups() {
    let mut cluster = loaded(&Shape { index_budget: 28 * TABLE, ..shape() }, 1e6);
    for (cached, millis, owned) in
        [(0.04, 2000, 28), (0.3, 1000, 24), (0.0, 9000, 24), (0.04, 2000, 28)]
    {
        cluster.world.traffic.cached = cached;
        cluster.run(ms(millis));
        let nodes = cluster.status().node_list;
        assert!(nodes.iter().all(|node| node.shards_owned == owned), "{cached}: {nodes:?}");
    }
}

#[test]
fn a_pressed_node_keeps_its_cold_shards_when_its_hot_ones_fit_nowhere() {
    let mut cluster = loaded(&Shape { index_budget: 1024 / 10 / 2 * TABLE, ..shape() }, 5e6);
    cluster.heat_fifth(0);
    cluster.run(ms(3000));
    cluster.nodes[3].slowness = 1.6;
    cluster.run(ms(20_000));
    assert!(cluster.status().moves < 10, "{}", cluster.status().moves);
}

#[test]
fn a_new_node_gets_its_share_under_every_policy() {
    for policy in [Policy::Planner, Policy::Static, Policy::Pooled] {
        for demand in [0.0, 0.5] {
            let mut cluster = loaded(&Shape { policy, ..shape() }, 1e6);
            cluster.world.traffic.demand = demand;
            cluster.nodes.push(Node::new(10, u64::MAX));
            cluster.run(ms(3000));
            let status = cluster.status();
            let new = &status.node_list[10];
            assert!(
                (80..=100).contains(&(new.shards_owned + new.shards_pooled)),
                "{policy:?} {new:?}"
            );
            assert!(status.moves <= 110);
            assert_eq!(status.shards_pooled, if policy == Policy::Pooled { 1024 } else { 0 });
        }
    }
}

/// No victim is freed until it has read all that it was given.
#[test]
fn a_new_node_gets_its_share_no_faster_than_it_reads_the_tables() {
    let shape = Shape { buckets: 8 << 12, segments_per_server: 2000, ..shape() };
    let mut cluster = loaded(&shape, 1e6);
    cluster.nodes.push(Node::new(10, u64::MAX));
    let mut owned_after = |loads_nothing| {
        cluster.nodes[10].loads_nothing = loads_nothing;
        cluster.run(ms(4000));
        cluster.status().node_list[10].shards_owned
    };
    let owned = [true, false].map(&mut owned_after);
    assert!((32..=40).contains(&owned[0]) && (80..=100).contains(&owned[1]), "{owned:?}");
}

#[test]
fn a_drain_gives_the_emptiest_node_no_more_to_read_than_the_others() {
    let shape = Shape { buckets: 8 << 12, segments_per_server: 2000, ..shape() };
    let mut cluster = loaded(&shape, 1e6);
    cluster.nodes.push(Node::new(10, u64::MAX));
    cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = true);
    cluster.run(ms(4000));
    let owned = |cluster: &mut Cluster, nth: usize| {
        let id = cluster.nodes[nth].id;
        cluster.map().shards.iter().filter(|row| Some(row.placement.steward) == id).count()
    };
    let (before, leaver) = (owned(&mut cluster, 10), cluster.nodes[0].id.unwrap());
    assert!(ask(&mut cluster, Request::DrainNode(leaver)).is_ok());
    cluster.within(ms(5000), |c| owned(c, 0) == 0);
    assert_eq!(owned(&mut cluster, 10), before);
}

#[test]
fn a_new_nodes_memory_is_used_for_shards_that_did_not_fit() {
    let mut cluster = Cluster::formed(&Shape { index_budget: 80 * TABLE, ..shape() });
    assert_eq!(cluster.status().shards_pooled, 224);
    cluster.nodes.push(Node::new(10, 400 * TABLE));
    cluster.within(ms(5000), |c| c.status().shards_pooled == 0);
}

#[test]
fn shards_turn_owned_only_while_they_have_no_current_table() {
    let mut cluster = Cluster::formed(&Shape { policy: Policy::Pooled, ..Shape::default() });
    cluster.run(ms(1000));
    cluster.world.servers[0].answers = false;
    cluster.within(ms(400), |c| c.status().memory_servers == 2);
    assert_eq!(cluster.status().shards_owned, 0);
    cluster.world.servers[1].answers = false;
    cluster.within(ms(400), |c| c.status().shards_owned > 0);
    cluster.world.servers[..2].iter_mut().for_each(|server| server.answers = true);
    cluster.within(ms(1000), |c| c.status().shards_owned == 0);
}

#[test]
fn the_static_policy_ignores_heat_and_the_rank_rule_chases_noise() {
    let mut fixed = loaded(&Shape { policy: Policy::Static, ..shape() }, 5e6);
    assert_eq!(fixed.spell(&[0, 1]).moves, 0);
    let mut ranked = loaded(&Shape { policy: Policy::Rank, ..shape() }, 5e6);
    ranked.run(ms(5000));
    assert!(ranked.status().moves > 1000);
}

#[test]
fn a_member_with_no_budget_is_never_a_steward() {
    let mut cluster = Cluster::formed(&Shape { nodes: 1, ..Shape::default() });
    cluster.nodes.push(Node::new(1, 0));
    cluster.run(ms(2000));
    cluster.nodes[0].running = false;
    cluster.run(ms(3000));
    assert_eq!((cluster.status().moves, cluster.status().shards_recovering), (0, 64));
    cluster.nodes.push(Node::new(2, u64::MAX));
    cluster.within(ms(500), |c| c.status().healthy);
    assert_eq!(cluster.status().shards_owned, 64);
}
