//! Placement by rack and by side.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_control::{Progress, Request};
use hotshard_format::ids::ServerId;
use hotshard_map::{Extent, Map, Side, Space};

use crate::cleaning::filled;
use crate::model::{Cluster, Shape, ms};

fn shape(racks: &'static str) -> Shape {
    Shape { servers: racks.len(), racks, ..Shape::default() }
}

/// The servers of every segment, table and draft that has two replicas.
fn pairs(map: &Map) -> Vec<[ServerId; 2]> {
    let tables = map.shards.iter().flat_map(|row| row.draft.iter().chain([&row.tables]));
    let all = map.all_segments().map(|(_, row)| &row.replicas).chain(tables.map(|it| &it.replicas));
    let pair = |it: &[Extent]| Some(it.first_chunk()?.map(|replica| replica.server));
    all.filter_map(|replicas| pair(replicas)).collect()
}

fn in_one_rack(map: &Map) -> usize {
    pairs(map).iter().filter(|[a, b]| map.rack_of(*a) == map.rack_of(*b)).count()
}

fn on_one_side(map: &Map) -> usize {
    pairs(map).iter().filter(|[a, b]| map.side_of(*a) == map.side_of(*b)).count()
}

fn label(cluster: &mut Cluster, racks: &str) {
    for (nth, name) in racks.chars().enumerate() {
        let (address, rack) = (format!("server-{nth}"), name.to_string().parse().unwrap());
        let request = Request::LabelServer { address, rack };
        cluster.within(ms(200), |c| {
            let now = c.now;
            c.control().request(request.clone(), now) == Ok(Progress::Done)
        });
    }
}

fn set_rack(cluster: &mut Cluster, name: &str, answers: bool) {
    for server in cluster.world.servers.iter_mut().filter(|it| it.rack == name.parse().ok()) {
        (server.answers, server.incarnation) = (answers, server.incarnation + 100);
    }
}

fn is_repaired(cluster: &mut Cluster) -> bool {
    let status = cluster.status();
    status.under_replicated == 0 && status.shards_stale == 0 && status.space == Space::Ample
}

/// The share of the usable servers' room that is taken on the fullest, less that on the emptiest.
fn spread(cluster: &Cluster) -> f64 {
    let servers = cluster.status().server_list;
    let used = || servers.iter().map(|it| it.used_bytes as f64 / it.region_bytes as f64);
    used().fold(0.0, f64::max) - used().fold(1.0, f64::min)
}

#[test]
fn an_even_pool_keeps_racks_and_sides_apart_and_fills_evenly_under_churn() {
    for racks in ["abcabcabcabc", "aaaabbbbcccc", "abababab", "aaabbb", "aabc", "abcdef"] {
        let mut cluster = filled(&shape(racks), 65);
        let map = cluster.map();
        assert!(on_one_side(map) * 100 <= pairs(map).len(), "{racks}: {}", on_one_side(map));
        for side in [Side::Left, Side::Right] {
            let mut on_it = map.servers.values().filter(|row| row.berth.side == side);
            let first = on_it.next().unwrap().berth.rack;
            assert!(on_it.any(|row| row.berth.rack != first), "a side of {racks} is one rack");
        }
        cluster.world.records.put_rate = 20.0 * racks.len() as f64;
        for _ in 0..60 {
            cluster.run(ms(500));
            assert_eq!(
                (in_one_rack(cluster.map()), cluster.status().space),
                (0, Space::Ample),
                "{racks}"
            );
        }
        let map = cluster.map();
        println!(
            "{racks}: {} of {} on one side, spread {}",
            on_one_side(map),
            pairs(map).len(),
            spread(&cluster)
        );
        assert!(cluster.status().segments_cleaned > 0 && spread(&cluster) < 0.2, "{racks}");
    }
}

#[test]
fn an_odd_pool_uses_all_its_room() {
    for racks in ["abc", "abcde", "aabbc", "abcabcabc"] {
        let cluster = filled(&shape(racks), 70);
        assert!(in_one_rack(cluster.map()) == 0 && spread(&cluster) < 0.1, "{racks}");
    }
}

#[test]
fn growth_stops_where_the_smaller_rack_is_full_and_nothing_is_moved_in_vain() {
    let mut cluster = filled(&shape("aaab"), 20);
    cluster.run(ms(20_000));
    let before = cluster.map().version;
    cluster.run(ms(20_000));
    assert_eq!((cluster.map().version, cluster.status().space), (before, Space::Ample));

    let mut cluster = Cluster::formed(&shape("aaab"));
    cluster.world.records.size_for(100);
    (cluster.world.records.loading, cluster.world.records.put_rate) = (true, 50.0);
    cluster.within(ms(60_000), |c| matches!(c.status().space, Space::Crowded | Space::Full));
    assert_eq!(in_one_rack(cluster.map()), 0);
}

#[test]
fn labels_put_a_used_pool_right() {
    for (racks, percent) in [("aabbcc", 65), ("aaabbb", 65), ("aaab", 20)] {
        let mut cluster = filled(&Shape { servers: racks.len(), ..Shape::default() }, percent);
        cluster.world.records.put_rate = 20.0;
        label(&mut cluster, racks);
        assert!(cluster.status().in_one_rack > 0);
        cluster.within(ms(120_000), |c| in_one_rack(c.map()) == 0 && is_repaired(c));
    }
}

#[test]
fn labels_that_leave_too_little_room_stop_no_write_and_the_status_says_what_to_add() {
    let mut cluster = filled(&Shape { servers: 4, ..Shape::default() }, 65);
    cluster.world.records.put_rate = 20.0;
    label(&mut cluster, "aaab");
    for _ in 0..100 {
        cluster.run(ms(100));
        assert_eq!(cluster.status().space, Space::Ample);
    }
    let status = cluster.status();
    assert!(!status.survives_rack_loss && status.rack_advice[0].contains("MiB more outside"));
}

#[test]
fn writes_go_on_in_the_last_rack_and_placement_is_put_right_when_the_other_returns() {
    let mut cluster = filled(&shape("ababab"), 30);
    cluster.world.records.put_rate = 20.0;
    set_rack(&mut cluster, "b", false);
    cluster.within(ms(60_000), |c| c.status().memory_servers == 3 && is_repaired(c));
    assert!(cluster.status().lost == 0 && in_one_rack(cluster.map()) > 0);

    // One server cannot hold a replica of everything, and must not be made to.
    (cluster.world.servers[1].answers, cluster.world.servers[1].incarnation) = (true, 77);
    for _ in 0..100 {
        cluster.run(ms(100));
        assert_eq!(cluster.status().space, Space::Ample);
    }
    [3, 5].into_iter().for_each(|nth| cluster.world.servers[nth].answers = true);
    cluster.within(ms(120_000), |c| in_one_rack(c.map()) == 0 && is_repaired(c));
}

/// The second rack is only away, but the map hears of that first.
#[test]
fn nothing_is_opened_in_a_last_rack_that_has_died() {
    let mut cluster = filled(&shape("aab"), 10);
    cluster.world.records.put_rate = 200.0;
    cluster.world.servers[2].answers = false;
    cluster.within(ms(2000), |c| c.status().memory_servers == 2);
    set_rack(&mut cluster, "a", false);
    cluster.run(ms(3000));
    assert_eq!(in_one_rack(cluster.map()), 0);
}

#[test]
fn the_status_names_what_each_rack_would_take_with_it() {
    let advice = |racks, percent, coordinators: &str, nodes: &str| {
        let mut cluster = filled(&shape(racks), percent);
        let rack = |name: char| name.to_string().parse().ok();
        cluster.control().set_coordinator_racks(coordinators.chars().map(rack).collect());
        cluster.nodes.iter_mut().zip(nodes.chars()).for_each(|(node, name)| node.rack = rack(name));
        cluster.run(ms(3000));
        let status = cluster.status();
        assert_eq!(status.survives_rack_loss, status.rack_advice.is_empty());
        status.rack_advice.join("\n")
    };
    assert_eq!(advice("abcabc", 30, "abc", "ab"), "");
    assert_eq!(advice("abab", 20, "abw", "ab"), "");
    for (lack, expected) in [
        (advice("abcab?", 30, "abc", "ab"), "1 memory servers have no rack"),
        (advice("abcabc", 65, "abc", "ab"), "without rack a, the pool would hold"),
        (advice("abcabc", 30, "aab", "ab"), "without rack a, no majority"),
        (advice("abcabc", 30, "ab?", "ab"), "without rack a, no majority"),
        (advice("abcabc", 30, "abc", "bb"), "without rack b, no node"),
        (advice("aab", 10, "abc", "ab"), "without rack a, puts would lack two"),
        (advice("aaabc", 10, "abc", "ab"), "without rack a, the other coordinators would reach"),
    ] {
        assert!(lack.contains(expected), "{expected:?} is not in {lack:?}");
    }
}

#[test]
fn a_rack_cannot_be_lost_if_the_data_would_fit_but_cleaning_would_not_keep_up() {
    let verdicts = [(20, 800.0), (55, 800.0), (55, 100.0)].map(|(percent, put_rate)| {
        let shape = Shape { segments_per_server: 400, ..shape("abcdabcd") };
        let mut cluster = filled(&shape, percent);
        let racks = "abcd".chars().map(|name| name.to_string().parse().ok());
        cluster.nodes.iter_mut().zip(racks).for_each(|(node, rack)| node.rack = rack);
        cluster.world.records.put_rate = put_rate;
        cluster.within(ms(120_000), |c| c.status().segments_cleaned > 0);
        let advice = cluster.status().rack_advice.concat();
        assert!(!advice.contains("the pool would hold"), "{advice}");
        advice.contains("cleaning would not keep up")
    });
    assert_eq!(verdicts, [false, true, false]);
}

/// Each rack is one server, so both must change at the same fill.
#[test]
fn the_advice_on_racks_agrees_with_the_room_after_the_loss_of_a_server() {
    let mut verdicts = Vec::from_iter((28..=52).step_by(2).map(|percent| {
        let mut cluster = filled(&shape("abc"), percent);
        cluster.run(ms(5000));
        let status = cluster.status();
        let is_advised = status.rack_advice.concat().contains("the pool would hold");
        assert_eq!(is_advised, status.room_after_loss_bytes.unwrap() < 0, "at {percent}%");
        is_advised
    }));
    verdicts.dedup();
    assert_eq!(verdicts, [false, true]);
}

#[test]
fn the_sides_are_whole_again_after_a_server_has_been_away() {
    for racks in ["abcabcabcabc", "abcd"] {
        let mut cluster = filled(&Shape { segments_per_server: 200, ..shape(racks) }, 45);
        cluster.world.servers[1].answers = false;
        cluster.within(ms(60_000), |c| {
            c.status().memory_servers < racks.len() as u32 && is_repaired(c)
        });
        cluster.world.records.put_rate = 200.0;
        cluster.run(ms(60_000));
        cluster.world.records.put_rate = 0.0;
        assert!(on_one_side(cluster.map()) * 25 > pairs(cluster.map()).len());
        (cluster.world.servers[1].answers, cluster.world.servers[1].incarnation) = (true, 77);
        cluster.run(ms(90_000));
        let (map, rounds) = (cluster.map(), cluster.status().rounds);
        println!("{racks} back: {} of {}", on_one_side(map), pairs(map).len());
        assert!(on_one_side(map) * 50 <= pairs(map).len(), "{racks}: {}", on_one_side(map));
        cluster.run(ms(30_000));
        assert_eq!(cluster.status().rounds, rounds);
    }
}

#[test]
fn a_stewards_tables_lie_on_few_servers_and_each_server_has_its_share() {
    let cluster = filled(&Shape { servers: 12, nodes: 16, shards: 512, ..Shape::default() }, 10);
    let (mut haunts, mut tables) = (BTreeSet::new(), BTreeMap::<_, u32>::new());
    for row in &cluster.map().shards {
        for table in &row.tables.replicas {
            haunts.insert((row.placement.steward, table.server));
            *tables.entry(table.server).or_default() += 1;
        }
    }
    assert!(haunts.len() <= 16 * 5, "{} pairs of a steward and a server", haunts.len());
    assert!(tables.len() == 12 && tables.values().all(|it| (72..=96).contains(it)), "{tables:?}");
}

fn in_three_racks() -> Cluster {
    let mut cluster = filled(&shape("abcabc"), 30);
    let racks = || "abc".chars().map(|name| name.to_string().parse().ok());
    cluster.control().set_coordinator_racks(racks().collect());
    cluster.nodes.iter_mut().zip(racks()).for_each(|(node, rack)| node.rack = rack);
    cluster
}

#[test]
fn coordinators_that_are_cut_from_each_other_do_not_survive_the_third_ones_rack() {
    let mut cluster = in_three_racks();
    for apart in [vec![], vec![1, 2], vec![]] {
        cluster.apart = apart.clone();
        cluster.run(ms(3000));
        let advice = cluster.status().rack_advice;
        assert_eq!(advice.len(), apart.len() / 2, "{advice:?}");
        assert!(advice.iter().all(|it| it.contains("without rack a, no majority")), "{advice:?}");
    }
}

#[test]
fn nodes_that_are_left_out_help_to_survive_no_rack() {
    let mut cluster = in_three_racks();
    for (node, server) in [(0, 1), (1, 0)] {
        cluster.nodes[node].blind_to = vec![cluster.world.servers[server].address.clone()];
    }
    cluster.run(ms(20_000));
    let advice = cluster.status().rack_advice;
    assert!(advice.iter().any(|it| it.contains("without rack c, no node")), "{advice:?}");
}

#[test]
fn a_coordinator_that_the_nodes_do_not_reach_helps_to_survive_no_rack() {
    let mut cluster = in_three_racks();
    for cut_from in [vec![], vec![1], vec![]] {
        cluster.nodes.iter_mut().for_each(|node| node.cut_from = cut_from.clone());
        cluster.run(ms(3000));
        assert_eq!(cluster.status().survives_rack_loss, cut_from.is_empty());
    }
}
