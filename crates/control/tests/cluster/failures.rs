//! Leases, evictions, and memory servers that stop or restart.

use hotshard_control::{LinkId, Output};
use hotshard_format::ids::Incarnation;
use hotshard_format::time::Moment;
use hotshard_map::{MemberState, Proposal, Renewal, ToCoordinator, ToNode};

use crate::model::{Cluster, Node, Shape, ms};

fn recovered(cluster: &Cluster, id: Incarnation) -> bool {
    cluster.map().recoveries.get(&id).is_some_and(|row| row.done)
}

/// Runs until a node is evicted, and checks that its lease had run out by then.
fn await_eviction(cluster: &mut Cluster, nth: usize, limit: u64) {
    let id = cluster.nodes[nth].id.unwrap();
    let mut lease = Moment(0);
    cluster.within(ms(limit), |c| {
        lease = lease.max(c.nodes[nth].lease_until());
        !c.map().members.contains_key(&id)
    });
    assert!(lease < cluster.now.moment, "evicted while it held a lease");
}

#[test]
fn a_cluster_forms_evenly_and_then_leaves_the_log_alone() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(1000));
    let entries = cluster.log.len();
    cluster.run(ms(20_000));
    assert_eq!(cluster.log.len(), entries);
    let status = cluster.status();
    assert!(status.healthy, "{status:#?}");
    assert!(status.node_list.iter().all(|node| node.shards_owned == 16));
    assert!(status.server_list.iter().all(|server| (42..=43).contains(&server.tables)));
    assert!(cluster.nodes.iter().all(|node| node.map == *cluster.map()));
}

#[test]
fn forming_waits_for_every_server_and_says_so() {
    let mut cluster = Cluster::new(&Shape::default());
    cluster.world.servers[2].answers = false;
    cluster.run(ms(3000));
    let missing = &cluster.world.servers[2].address;
    let problem = format!("waiting for memory servers: 2 of 3 are up, and {missing} is not");
    assert_eq!(cluster.status().problems, [problem]);
    cluster.world.servers[2].answers = true;
    cluster.within(ms(500), |c| c.status().healthy);
}

#[test]
fn a_node_a_server_and_the_leader_die_together() {
    for phase in 0..20 {
        let mut cluster = Cluster::formed(&Shape::default());
        cluster.run(ms(1000 + 5 * phase));
        let id = cluster.nodes[0].id.unwrap();
        cluster.nodes[0].running = false;
        cluster.world.servers[1].answers = false;
        cluster.coordinators[0].running = false;
        cluster.run(ms(300));
        cluster.elect(1);
        cluster.within(ms(300), |c| recovered(c, id) && c.status().memory_servers == 2);
        assert_eq!((cluster.status().evictions, cluster.status().nodes), (1, 3));
        cluster.run(ms(4900));
        assert!(recovered(&cluster, id), "requests to it may still be waiting");
        cluster.within(ms(300), |c| c.map().recoveries.is_empty());
    }
}

#[test]
fn a_pause_of_the_coordinators_evicts_nobody() {
    for paused in [1, 3] {
        let mut cluster = Cluster::formed(&Shape::default());
        cluster.coordinators[..paused].iter_mut().for_each(|each| each.running = false);
        cluster.run(ms(10_000));
        cluster.coordinators.iter_mut().for_each(|each| each.running = true);
        cluster.run(ms(3000));
        assert!(cluster.status().healthy && cluster.status().evictions == 0);
    }
}

#[test]
fn nodes_cut_off_together_and_healed_one_by_one_are_not_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes.iter_mut().for_each(|node| node.cut_from = vec![0, 1, 2]);
    cluster.run(ms(10_000));
    for nth in 0..4 {
        cluster.nodes[nth].cut_from.clear();
        cluster.run(ms(100));
    }
    cluster.run(ms(3000));
    assert!(cluster.status().healthy && cluster.status().evictions == 0);
}

/// Each coordinator misses one node, so none would be a better leader.
fn cut_each_coordinator_from_one_node(cluster: &mut Cluster) {
    cluster.run(ms(2000));
    (0..3).for_each(|nth| cluster.nodes[nth].cut_from = vec![nth]);
}

#[test]
fn a_node_that_misses_only_the_leader_keeps_its_lease_until_it_is_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    cut_each_coordinator_from_one_node(&mut cluster);
    cluster.run(ms(1000));
    assert!(cluster.nodes[0].lease_until() > cluster.now.moment);
    await_eviction(&mut cluster, 0, 1200);
}

#[test]
fn a_late_request_to_join_does_not_bring_back_a_life_that_has_ended() {
    let mut cluster = Cluster::new(&Shape::default());
    let node = &cluster.nodes[0];
    let late = ToCoordinator::Join(node.applicant.clone().unwrap(), node.map.version);
    cluster.run(ms(3000));
    cluster.nodes[0].running = false;
    await_eviction(&mut cluster, 0, 2000);
    cluster.nodes[0].running = true;
    cluster.within(ms(3000), |c| c.status().healthy && c.status().nodes == 4);

    let now = cluster.now;
    cluster.control().received(LinkId(0), late, now);
    cluster.run(ms(3000));
    assert_eq!((cluster.status().nodes, cluster.status().evictions), (4, 1));
}

#[test]
fn a_leader_that_is_about_to_hand_over_admits_nobody_unless_that_fails() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    cluster.hand_overs_fail = true;
    cluster.nodes[..2].iter_mut().for_each(|node| node.cut_from = vec![0]);
    // The cut is suspected by then, but the lead is not yet offered.
    cluster.run(ms(450));
    assert_eq!(cluster.hand_overs, 0);
    cluster.nodes.push(Node::new(4, u64::MAX));
    cluster.within(ms(300), |c| c.hand_overs > 0);
    cluster.run(ms(400));
    assert_eq!(cluster.nodes[4].id, None);
    cluster.within(ms(500), |c| c.nodes[4].id.is_some());
}

#[test]
fn a_restarted_coordinator_grants_nothing_until_it_has_caught_up() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.coordinators[2] = cluster.start(2);
    cluster.nodes[0].cut_from = vec![1];
    cluster.run(ms(1000));
    assert!(cluster.nodes[0].lease_until() < cluster.now.moment);
    cluster.coordinators[2].control.caught_up(cluster.now);
    cluster.within(ms(150), |c| c.nodes[0].lease_until() > c.now.moment);
}

#[test]
fn a_restarted_coordinator_assumes_that_it_had_just_granted() {
    let mut cluster = Cluster::formed(&Shape::default());
    let id = cluster.nodes[0].id.unwrap();
    cut_each_coordinator_from_one_node(&mut cluster);
    cluster.within(ms(2000), |c| c.map().members[&id].state == MemberState::Evicting);
    cluster.coordinators[2] = cluster.start(2);
    await_eviction(&mut cluster, 0, 700);
}

#[test]
fn a_node_that_wakes_just_after_its_eviction_is_decided_is_not_called_healthy() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    (cluster.disks_stall, cluster.nodes[0].running) = (true, false);
    cluster.run(ms(650));
    cluster.nodes[0].running = true;
    cluster.within(ms(200), |c| c.nodes[0].lease_until() > c.now.moment);
    assert!(!cluster.status().healthy);
    cluster.disks_stall = false;
    cluster.within(ms(2000), |c| c.status().evictions == 1 && c.status().healthy);
}

#[test]
fn a_node_that_holds_up_a_barrier_is_evicted_and_rejoins() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes[1].wedged = true;
    cluster.nodes.push(Node::new(4, u64::MAX));
    await_eviction(&mut cluster, 1, 2500);
    cluster.run(ms(10_000));
    assert!(cluster.status().healthy && cluster.nodes[1].id.is_some());
    assert_eq!((cluster.status().evictions, cluster.status().memory_servers), (1, 3));
}

fn shards_of(cluster: &Cluster, nth: usize) -> usize {
    let id = cluster.nodes[nth].id;
    cluster.map().shards.iter().filter(|row| Some(row.placement.steward) == id).count()
}

/// These nodes stop hearing node 1.
fn deafen(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|nth| cluster.nodes[*nth].deaf_to = vec!["node-1".to_owned()]);
}

#[test]
fn a_node_with_cut_links_is_evicted_once_and_gets_no_shards_until_they_heal() {
    let faults: [fn(&mut Cluster); 5] = [
        |c| c.nodes[1].blind_to = vec!["server-0".to_owned()],
        |c| deafen(c, &[0, 2, 3, 4, 5, 6]),
        |c| deafen(c, &[0, 6]),
        |c| deafen(c, &[0]),
        |c| c.nodes[1].cut_from = vec![1, 2],
    ];
    for fault in faults {
        let mut cluster = Cluster::formed(&Shape { nodes: 7, ..Shape::default() });
        cluster.run(ms(2000));
        fault(&mut cluster);
        await_eviction(&mut cluster, 1, 1600);
        cluster.run(ms(30_000));
        let status = cluster.status();
        assert_eq!((status.evictions, status.nodes, status.memory_servers), (1, 7, 3));
        assert_eq!(shards_of(&cluster, 1), 0);
        let [problem] = &status.problems[..] else { panic!("{status:#?}") };
        assert!(problem.starts_with("node node-1 is left out: it is cut from"), "{problem}");

        for node in &mut cluster.nodes {
            (node.blind_to, node.deaf_to, node.cut_from) = Default::default();
        }
        cluster.within(ms(3000), |c| c.status().healthy && shards_of(c, 1) == 9);
        assert_eq!(cluster.status().evictions, 1);
    }
}

/// A link that heals delivers the renewals that it held up, though the node has to dial again.
#[test]
fn a_node_that_is_left_out_gets_no_shards_for_being_heard_once() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    for _ in 0..10 {
        cluster.nodes[1].cut_from = vec![1, 2];
        cluster.run(ms(4015));
        cluster.nodes[1].cut_from.clear();
        cluster.run(ms(100));
    }
    assert_eq!((cluster.status().evictions, shards_of(&cluster, 1)), (1, 0));
}

#[test]
fn a_node_that_is_silent_because_it_is_busy_is_given_longer() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    cluster.nodes[1].stall = ms(400);
    for _ in 0..10 {
        deafen(&mut cluster, &[0, 2]);
        cluster.run(ms(1100));
        cluster.nodes.iter_mut().for_each(|node| node.deaf_to.clear());
        cluster.run(ms(200));
    }
    assert!(cluster.status().healthy && cluster.status().evictions == 0);
    deafen(&mut cluster, &[0, 2]);
    await_eviction(&mut cluster, 1, 2100);
}

#[test]
fn nodes_that_stall_together_and_wake_to_the_coordinators_in_turn_are_not_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    for (cut_from, millis) in [(vec![0, 1, 2], 1000), (vec![0, 1], 150), (vec![], 3000)] {
        cluster.nodes[1..].iter_mut().for_each(|node| node.cut_from.clone_from(&cut_from));
        cluster.run(ms(millis));
    }
    assert!(cluster.status().healthy && cluster.status().evictions == 0);
}

#[test]
fn a_node_that_is_slow_to_find_a_returning_server_is_not_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.world.servers[0].answers = false;
    cluster.run(ms(4000));
    cluster.world.servers[0].answers = true;
    cluster.nodes[1].blind_to = vec!["server-0".to_owned()];
    cluster.run(ms(900));
    cluster.nodes[1].blind_to.clear();
    cluster.run(ms(3000));
    assert!(cluster.status().healthy && cluster.status().evictions == 0);
}

#[test]
fn a_server_that_is_silent_to_one_node_after_another_is_swamped_and_not_cut() {
    let mut cluster = Cluster::formed(&Shape { nodes: 7, ..Shape::default() });
    cluster.run(ms(2000));
    cluster.nodes[1].blind_to = vec!["server-0".to_owned()];
    for turn in 0..15 {
        assert!(turn > 8 || cluster.status().healthy && cluster.status().evictions == 0);
        cluster.nodes[2 + turn % 5].blind_to = vec!["server-0".to_owned()];
        cluster.run(ms(400));
        cluster.nodes[2 + turn % 5].blind_to.clear();
    }
    assert_eq!(cluster.status().evictions, 1, "a link that never answers is cut after all");
}

#[test]
fn a_leader_that_misses_nodes_hands_over_and_evicts_none() {
    for missed in [1, 2, 4] {
        let mut cluster = Cluster::formed(&Shape::default());
        cluster.run(ms(2000));
        cluster.nodes[..missed].iter_mut().for_each(|node| node.cut_from = vec![0]);
        cluster.within(ms(800), |c| c.leader != 0);
        let leader = cluster.leader;
        for _ in 0..100 {
            cluster.run(ms(100));
            assert_eq!(cluster.leader, leader);
        }
        assert!(cluster.status().healthy && cluster.status().evictions == 0);
    }
}

/// The node has no shards, and the new leader hears it, so it is in nobody's way.
#[test]
fn a_deposed_leader_evicts_nobody_as_it_comes_back_in_touch() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes.push(Node::new(4, 0));
    cluster.run(ms(2000));
    (cluster.cut_off, cluster.leader, cluster.nodes[4].cut_from) = (Some(0), 2, vec![0, 1]);
    cluster.coordinators[2].control.set_leading(true, cluster.now);
    cluster.run(ms(5000));
    cluster.cut_off = None;
    cluster.run(ms(150));
    cluster.coordinators[0].control.set_leading(false, cluster.now);
    cluster.nodes[4].cut_from.clear();
    cluster.run(ms(3000));
    assert!(cluster.status().healthy && cluster.status().evictions == 0);
}

/// It may have been deposed, and then its successor may have left out the nodes that it would choose.
#[test]
fn a_leader_moves_no_shards_as_it_comes_back_in_touch() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    let (now, id) = (cluster.now, cluster.nodes[1].id.unwrap());
    cluster.control().received(LinkId(1), ToCoordinator::Propose(id, vec![Proposal::Drain]), now);
    cluster.within(ms(100), |c| c.map().members[&id].state == MemberState::Draining);
    cluster.cut_off = Some(0);
    cluster.run(ms(5000));
    cluster.cut_off = None;
    cluster.run(ms(250));
    assert_eq!(shards_of(&cluster, 1), 16);
    cluster.within(ms(1000), |c| shards_of(c, 1) == 0);
}

#[test]
fn a_new_node_that_misses_the_leader_gets_to_join() {
    let mut cluster = Cluster::formed(&Shape::default());
    let mut node = Node::new(4, u64::MAX);
    node.cut_from = vec![0];
    cluster.nodes.push(node);
    cluster.within(ms(4000), |c| shards_of(c, 4) > 0);
    assert_eq!(cluster.status().evictions, 0);
}

#[test]
fn a_cluster_forms_without_a_node_that_is_cut_from_the_start() {
    let mut cluster = Cluster::new(&Shape::default());
    deafen(&mut cluster, &[0, 2]);
    cluster.within(ms(4000), |c| c.status().formed);
    cluster.run(ms(5000));
    assert_eq!((shards_of(&cluster, 1), cluster.status().evictions), (0, 0));
}

#[test]
fn a_dead_recoverer_is_replaced() {
    let mut cluster = Cluster::formed(&Shape::default());
    let id = cluster.nodes[0].id.unwrap();
    cluster.nodes[0].running = false;
    cluster
        .within(ms(700), |c| c.map().recoveries.get(&id).is_some_and(|row| !row.room.is_empty()));
    let recoverer = cluster.map().recoveries[&id].recoverer;
    cluster.nodes.iter_mut().find(|node| node.id == recoverer).unwrap().running = false;
    cluster.within(ms(700), |c| recovered(c, id) && c.status().shards_recovering == 0);
}

#[test]
fn a_paused_server_goes_down_fast_and_comes_back_as_it_was() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(1000));
    let servers: Vec<_> = cluster.map().servers.keys().copied().collect();
    cluster.world.servers[0].answers = false;
    cluster.within(ms(350), |c| c.status().memory_servers == 2);
    assert!(
        cluster.map().shards.iter().all(|row| row
            .tables
            .replicas
            .iter()
            .all(|c| c.server != servers[0]))
    );
    cluster.run(ms(1000));
    cluster.world.servers[0].answers = true;
    cluster.within(ms(600), |c| c.status().healthy);
    assert!(cluster.map().servers.keys().eq(&servers));
}

#[test]
fn a_short_silence_of_all_servers_costs_no_table() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(1000));
    let shards = cluster.map().shards.clone();
    cluster.world.servers.iter_mut().for_each(|server| server.answers = false);
    cluster.run(ms(700));
    cluster.world.servers.iter_mut().for_each(|server| server.answers = true);
    cluster.run(ms(2000));
    assert_eq!(cluster.map().shards, shards);
}

#[test]
fn a_node_far_behind_gets_the_whole_map() {
    let mut cluster = Cluster::formed(&Shape::default());
    let snapshot = cluster.control().state().encode();
    for coordinator in &mut cluster.coordinators {
        coordinator
            .control
            .install(hotshard_control::State::decode(&snapshot).unwrap(), cluster.now);
    }
    cluster.nodes.push(Node::new(4, u64::MAX));
    cluster.run(ms(5000));
    assert_eq!((cluster.nodes[4].whole_maps, cluster.nodes[0].whole_maps), (1, 0));
    assert!(cluster.nodes.iter().all(|node| node.map == *cluster.map()));
}

#[test]
fn a_node_of_another_cluster_gets_no_lease_no_map_and_no_say() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(500));
    let (now, link, member) = (cluster.now, LinkId(99), cluster.nodes[0].id);
    let renewal = Renewal { member, cluster: 1, sent: now.moment, ..Renewal::default() };
    let depart = ToCoordinator::Propose(member.unwrap(), vec![Proposal::Depart]);
    let mut outputs = Vec::new();
    cluster.control().received(link, ToCoordinator::Renew(renewal), now);
    cluster.control().received(link, depart, now);
    cluster.control().poll(now, &mut outputs);
    let [Output::Send(_, ToNode::Grant(grant))] = outputs[..] else {
        panic!("{outputs:?}");
    };
    assert_eq!(grant.lease_from, None);
}

#[test]
fn four_hundred_nodes_form_a_cluster_and_lose_only_a_steward_that_dies() {
    let shape = Shape { nodes: 400, segments_per_server: 2000, ..Shape::default() };
    let mut cluster = Cluster::formed(&shape);
    let steward = Some(cluster.map().shards[0].placement.steward);
    cluster.nodes.iter_mut().find(|node| node.id == steward).unwrap().running = false;
    cluster.run(ms(1000));
    let status = cluster.status();
    assert_eq!((status.nodes, status.evictions, status.shards_recovering), (399, 1, 0));
}
