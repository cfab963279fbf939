//! Who is left out, and when a member without shards is evicted for that.

use hotshard_control::LinkId;
use hotshard_map::{MemberState, Proposal, Reach, ToCoordinator};

use crate::model::{Cluster, Node, Shape, ms};

/// The first node misses the first server, and is evicted for that. Returns the further evictions
/// while each of its later reports shows a write under way to this server.
fn evictions_while_writing_to(server: usize) -> u64 {
    let mut cluster = Cluster::formed(&Shape { nodes: 5, ..Shape::default() });
    let id_of = |cluster: &Cluster, nth: usize| {
        let mut servers = cluster.map().servers.iter();
        *servers.find(|(_, row)| row.address == cluster.world.servers[nth].address).unwrap().0
    };
    let (silent_servers, writing_to) = (vec![id_of(&cluster, 0)], vec![id_of(&cluster, server)]);
    let reach = Reach { silent_servers, writing_to, ..Reach::default() };
    cluster.nodes[0].blind_to = vec![cluster.world.servers[0].address.clone()];
    cluster.run(ms(8000));
    assert_eq!(cluster.status().evictions, 1);
    for _ in 0..500 {
        if let (Some(member), now) = (cluster.nodes[0].id, cluster.now) {
            cluster.control().received(LinkId(0), ToCoordinator::Reach(member, reach.clone()), now);
        }
        cluster.run(ms(10));
    }
    cluster.status().evictions - 1
}

/// Every eviction makes each member sweep, so this one would feed the next.
#[test]
fn one_that_sweeps_the_servers_that_it_reaches_stays() {
    assert_eq!(evictions_while_writing_to(1), 0);
}

#[test]
fn one_whose_write_is_stuck_at_the_server_that_it_misses_is_evicted() {
    assert!(evictions_while_writing_to(0) > 0);
}

/// A healed link may deliver what it held, and then be closed and dialled again.
#[test]
fn a_steward_outlasts_the_redial_of_a_link_that_has_just_healed() {
    for (silence, evictions) in [(600, 0), (2000, 1)] {
        let mut cluster = Cluster::formed(&Shape::default());
        cluster.nodes.push(Node::new(4, 0));
        for (is_cut, millis) in [(true, 3000), (false, 150), (true, silence), (false, 2000)] {
            cluster.nodes[4].deaf_to = Vec::from_iter(is_cut.then(|| "node-0".into()));
            cluster.run(ms(millis));
        }
        assert_eq!(cluster.status().evictions, evictions, "{silence} ms");
    }
}

/// Two nodes that miss the steward regain another peer in turn, so one of them is always redialling.
#[test]
fn links_that_flap_elsewhere_put_an_eviction_off_for_one_redial_at_most() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes.extend([10, 11].map(|nth| Node::new(nth, 0)));
    let ends = [2, 3].map(|nth| cluster.nodes[nth].id.unwrap());
    for turn in 0..8 {
        assert_eq!(cluster.status().evictions, 0);
        cluster.nodes[2].deaf_to = Vec::from_iter((turn >= 6).then(|| "node-3".into()));
        cluster.nodes[5 - turn % 2].deaf_to = vec!["node-3".into()];
        cluster.run(ms(150));
        cluster.nodes[4 + turn % 2].deaf_to = ["node-0", "node-1", "node-3"].map(Into::into).into();
        cluster.run(ms(550));
    }
    let stays = |id| cluster.map().members.get(id).is_some_and(|it| it.takes_shards());
    assert!(!ends.iter().all(stays));
}

/// Three stewards are joined by four nodes without shards, which `cut` cuts from something. Returns
/// the evictions, and the servers that are up.
fn joined_by_four(is_guest: bool, cut: fn(&mut Node)) -> (u64, u32) {
    let mut cluster = Cluster::formed(&Shape { nodes: 3, ..Shape::default() });
    for nth in 3..7 {
        let mut node = Node::new(nth, 0);
        node.is_guest = is_guest;
        cut(&mut node);
        cluster.nodes.push(node);
    }
    cluster.run(ms(8000));
    (cluster.status().evictions, cluster.status().memory_servers)
}

#[test]
fn neither_stewards_nor_servers_give_way_to_the_streams_of_a_dump() {
    let from_stewards = |node: &mut Node| node.deaf_to = vec!["node-0".into(), "node-1".into()];
    let from_a_server = |node: &mut Node| node.blind_to = vec!["server-0".into()];
    assert_eq!(joined_by_four(true, from_stewards), (0, 3));
    assert_eq!(joined_by_four(true, from_a_server), (0, 3));
    // They do give way to bidders, whose callers cannot move.
    assert_eq!(joined_by_four(false, from_stewards), (2, 3));
    assert_eq!(joined_by_four(false, from_a_server), (0, 2));
}

#[test]
fn one_that_gives_its_lease_up_is_evicted_before_that_would_run_out() {
    let mut cluster = Cluster::formed(&Shape::default());
    let id = cluster.nodes[0].id.unwrap();
    cluster.nodes[0].blind_to = vec!["server-0".into()];
    cluster.within(ms(1500), |c| c.map().members[&id].state == MemberState::Evicting);
    let (message, now) = (ToCoordinator::Propose(id, vec![Proposal::Depart]), cluster.now);
    cluster.control().received(LinkId(0), message, now);
    cluster.within(ms(50), |c| !c.map().members.contains_key(&id));
}

/// Its shards may go to a node that is cut off next, and both stalls must fit in 2 s.
#[test]
fn one_whose_cut_stalls_its_shards_is_evicted_in_under_half_of_the_time_allowed() {
    let names = |role: &str| Vec::from_iter((0..4).map(|nth| format!("{role}-{nth}")));
    // The model's nodes report a peer at once, where a real one waits 400 ms.
    let cuts = [(names("server"), vec![], 890), (vec![], names("node").split_off(1), 490)];
    for (blind_to, deaf_to, millis) in cuts {
        let mut cluster = Cluster::formed(&Shape::default());
        cluster.run(ms(2000));
        let id = cluster.nodes[0].id.unwrap();
        (cluster.nodes[0].blind_to, cluster.nodes[0].deaf_to) = (blind_to, deaf_to);
        cluster.within(ms(millis), |c| c.map().members[&id].state == MemberState::Evicting);
    }
}

/// Links that heal together come back one by one.
#[test]
fn a_steward_is_not_evicted_for_a_node_whose_links_are_coming_back() {
    let mut cluster = Cluster::formed(&Shape { nodes: 2, ..Shape::default() });
    cluster.nodes[0].blind_to = vec!["server-0".into(), "server-1".into()];
    cluster.nodes[0].deaf_to = vec!["node-1".into()];
    cluster.nodes[1].blind_to = vec!["server-2".into()];
    cluster.run(ms(8000));
    let evictions = cluster.status().evictions;
    cluster.nodes[0].blind_to.clear();
    cluster.run(ms(150));
    cluster.nodes[1].blind_to.clear();
    cluster.run(ms(550));
    cluster.nodes[0].deaf_to.clear();
    cluster.run(ms(3000));
    assert_eq!(cluster.status().evictions, evictions);
}

#[test]
fn a_cluster_whose_nodes_all_lack_a_lease_is_not_healthy() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes.iter_mut().for_each(|node| node.cut_from = vec![1, 2]);
    cluster.run(ms(3000));
    let problems = cluster.status().problems;
    let named = problems.iter().filter(|it| it.contains("cut from most coordinators"));
    assert_eq!(named.count(), cluster.nodes.len(), "{problems:?}");
    cluster.nodes.iter_mut().for_each(|node| node.cut_from.clear());
    cluster.within(ms(3000), |it| it.status().healthy);
}
