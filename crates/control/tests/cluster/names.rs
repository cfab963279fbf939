//! Names of memory servers that lead to the wrong host.

use hotshard_control::{Refusal, Request};
use hotshard_format::ids::ServerId;

use crate::model::{Cluster, Server, Shape, ms};

/// Four servers with data, and two hosts that run a server of no cluster.
fn with_strangers() -> Cluster {
    let mut cluster = Cluster::formed(&Shape { servers: 4, ..Shape::default() });
    cluster.load(100);
    for nth in 0..2 {
        let (address, incarnation) = (format!("stranger-{nth}"), 9 + nth);
        let stranger = Server { address, incarnation, ..cluster.world.servers[0].clone() };
        cluster.world.servers.push(stranger);
    }
    cluster
}

/// Each of two hosts gets the other's name.
fn swap_names(cluster: &mut Cluster, pairs: &[[usize; 2]]) {
    for &pair in pairs {
        let [one, other] = cluster.world.servers.get_disjoint_mut(pair).unwrap();
        std::mem::swap(&mut one.address, &mut other.address);
    }
}

/// The worst case: the nodes have lost their links too, and cannot dial the right hosts.
fn mislead(cluster: &mut Cluster, pairs: &[[usize; 2]]) {
    swap_names(cluster, pairs);
    let names = pairs.iter().flatten().map(|nth| cluster.world.servers[*nth].address.clone());
    let names = Vec::from_iter(names);
    cluster.nodes.iter_mut().for_each(|node| node.blind_to.clone_from(&names));
}

fn set_right(cluster: &mut Cluster, pairs: &[[usize; 2]]) {
    swap_names(cluster, pairs);
    cluster.nodes.iter_mut().for_each(|node| node.blind_to.clear());
}

fn incarnations(cluster: &Cluster) -> Vec<u64> {
    cluster.map().servers.values().map(|row| row.incarnation).collect()
}

#[track_caller]
fn assert_whole_again(cluster: &mut Cluster, before: &[u64]) {
    cluster.within(ms(20_000), |c| c.status().healthy && c.status().memory_servers == 4);
    assert_eq!(incarnations(cluster), before);
    cluster.world.records.assert_none_freed(cluster.map());
}

#[test]
fn a_name_that_is_wrong_for_a_second_drops_no_server() {
    for pairs in [&[[0, 1]][..], &[[0, 4]], &[[0, 4], [1, 5]]] {
        let mut cluster = with_strangers();
        let before = incarnations(&cluster);
        mislead(&mut cluster, pairs);
        cluster.run(ms(1000));
        set_right(&mut cluster, pairs);
        assert_whole_again(&mut cluster, &before);
    }
}

#[test]
fn last_replicas_are_never_given_up_on_the_word_of_a_name() {
    let (mut cluster, pairs) = (with_strangers(), [[0, 4], [1, 5]]);
    let before = incarnations(&cluster);
    mislead(&mut cluster, &pairs);
    cluster.run(ms(20_000));
    cluster.elect(1);
    cluster.run(ms(20_000));
    let answer = crate::operators::add(&mut cluster, "server-0");
    assert!(matches!(&answer, Err(Refusal::Unusable(why)) if why.contains("--lose-data")));
    assert!(cluster.status().problems.iter().any(|it| it.contains("the wrong host")));
    set_right(&mut cluster, &pairs);
    assert_whole_again(&mut cluster, &before);
}

#[test]
fn accept_loss_does_not_ask_for_servers_to_be_started_whose_names_lead_to_new_ones() {
    let mut cluster = with_strangers();
    mislead(&mut cluster, &[[0, 4], [1, 5]]);
    cluster.run(ms(5000));
    let accept = |c: &mut Cluster, give_up_servers| {
        let now = c.now;
        c.control().request(Request::AcceptLoss { give_up_servers, waited: ms(5000) }, now)
    };
    let refusal = accept(&mut cluster, false).unwrap_err().to_string();
    assert!(refusal.contains("new processes") && refusal.contains("server-1"), "{refusal}");
    cluster.nodes.iter_mut().for_each(|node| node.blind_to.clear());
    assert!(accept(&mut cluster, true).is_ok());
    cluster.within(ms(5000), |c| [9, 10].iter().all(|new| incarnations(c).contains(new)));
}

#[test]
fn a_server_that_the_nodes_still_reach_is_kept_however_long_its_name_is_wrong() {
    let mut cluster = with_strangers();
    let before = incarnations(&cluster);
    swap_names(&mut cluster, &[[0, 4]]);
    cluster.run(ms(20_000));
    assert_whole_again(&mut cluster, &before);
}

#[test]
fn servers_whose_names_are_swapped_for_good_are_followed() {
    let mut cluster = with_strangers();
    let before = incarnations(&cluster);
    swap_names(&mut cluster, &[[0, 1]]);
    cluster.run(ms(4000));
    assert_whole_again(&mut cluster, &before);
    assert_eq!(cluster.map().servers[&ServerId(1)].address, "server-1");
}

#[test]
fn a_new_host_takes_over_the_name_of_one_whose_data_is_safe() {
    let mut cluster = with_strangers();
    cluster.world.servers[0].answers = false;
    swap_names(&mut cluster, &[[0, 4]]);
    cluster.run(ms(4000));
    assert_whole_again(&mut cluster, &[1001, 1002, 1003, 9]);
}

#[test]
fn servers_that_restart_together_in_place_are_used_again() {
    let mut cluster = with_strangers();
    cluster.world.servers.iter_mut().for_each(|server| server.incarnation += 100);
    cluster.run(ms(6000));
    let mut restarted = incarnations(&cluster);
    restarted.sort_unstable();
    assert_eq!(restarted, [1100, 1101, 1102, 1103]);
}

#[test]
fn a_server_that_restarts_and_joins_under_its_other_address_is_given_up_under_the_first() {
    let mut cluster = with_strangers();
    cluster.aliases.push(("alias".into(), "server-0".into()));
    cluster.watch("alias");
    cluster.run(ms(1000));
    cluster.world.servers[0].incarnation += 100;
    cluster.run(ms(4000));
    assert_whole_again(&mut cluster, &[1001, 1002, 1003, 1100]);
}

#[test]
fn named_servers_that_restart_in_place_are_used_again_by_a_leader_that_never_knew_them() {
    let mut cluster = with_strangers();
    cluster.world.servers.iter_mut().for_each(|server| server.incarnation += 100);
    cluster.elect(1);
    cluster.within(ms(6000), |c| incarnations(c).iter().filter(|it| **it >= 1100).count() == 4);
}

#[test]
fn a_server_whose_name_went_to_a_new_host_is_released_when_it_is_back() {
    let mut cluster = with_strangers();
    cluster.world.servers[0].answers = false;
    swap_names(&mut cluster, &[[0, 4]]);
    cluster.within(ms(20_000), |c| !incarnations(c).contains(&1000));
    cluster.world.servers[0].answers = true;
    cluster.within(ms(5000), |c| c.released.contains(&1000));
}

#[test]
fn last_replicas_are_not_given_up_because_their_addresses_lead_to_a_later_member() {
    let mut cluster = with_strangers();
    let before = incarnations(&cluster);
    // A route is wrong, so the addresses seem to lead where they always did.
    cluster.aliases = ["server-0", "server-1"].map(|it| (it.into(), "server-3".into())).into();
    cluster.has_names = false;
    let misled = Vec::from_iter(cluster.aliases.iter().map(|(address, _)| address.clone()));
    cluster.nodes.iter_mut().for_each(|node| node.blind_to.clone_from(&misled));
    cluster.run(ms(10_000));
    cluster.aliases.clear();
    set_right(&mut cluster, &[]);
    assert_whole_again(&mut cluster, &before);
}
