//! A node falls silent while it has the last index of some shards.

use hotshard_control::{LinkId, Progress, Refusal, Request};
use hotshard_map::{BequestKind, ClusterVersion, Proposal, Renewal, ToCoordinator};

use crate::model::{Cluster, Node, Shape, ms};
use crate::operators::accept_loss;

/// The whole pool has restarted, and the first node has just stopped.
fn with_a_silent_node() -> Cluster {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(500));
    cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = true);
    cluster.world.servers.iter_mut().for_each(|server| server.incarnation += 100);
    cluster.within(ms(3000), |it| it.status().memory_servers == 0);
    cluster.nodes[0].running = false;
    cluster
}

/// Long after that. The node `hangs_up` if its process has ended.
fn after_an_eviction(hangs_up: bool) -> Cluster {
    let mut cluster = with_a_silent_node();
    if hangs_up {
        let now = cluster.now;
        cluster.control().ended(LinkId(0), now);
    }
    cluster.run(ms(70_000));
    cluster
}

#[test]
fn a_silent_node_is_waited_for_by_any_leader_until_it_is_given_up() {
    let mut cluster = after_an_eviction(false);
    cluster.elect(1);
    cluster.run(ms(1000));
    assert!(cluster.status().problems.iter().any(|it| it.contains("node-0 is out of reach")));
    assert_eq!(
        accept_loss(&mut cluster, false),
        Err(Refusal::MayHoldIndexes(vec!["node-0".into()]))
    );
    assert!(matches!(accept_loss(&mut cluster, true), Ok(Progress::Pending(_))));
    cluster.within(ms(100), |it| it.map().index_holders().is_empty());
}

#[test]
fn a_silent_node_is_waited_for_by_a_leader_that_has_restarted_since() {
    let mut cluster = after_an_eviction(false);
    cluster.coordinators[1] = cluster.start(1);
    cluster.run(ms(1000));
    let now = cluster.now;
    cluster.coordinators[1].control.caught_up(now);
    cluster.elect(1);
    cluster.run(ms(2000));
    assert_eq!(
        accept_loss(&mut cluster, false),
        Err(Refusal::MayHoldIndexes(vec!["node-0".into()]))
    );
    cluster.nodes[0] = Node::new(0, u64::MAX);
    cluster.nodes[0].applicant.as_mut().unwrap().nonce = 77;
    cluster.within(ms(1000), |it| it.map().index_holders().is_empty());
}

/// The tables are lost so many milliseconds after a silent node's shards were dealt out.
fn assert_is_waited_for_if_the_tables_are_lost_after(millis: u64) {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(500));
    cluster.nodes.iter_mut().for_each(|node| node.loads_nothing = true);
    let silent = cluster.nodes[0].id.unwrap();
    cluster.nodes[0].running = false;
    cluster.within(ms(5000), |it| it.map().shards.iter().all(|it| it.placement.steward != silent));
    cluster.run(ms(millis));
    cluster.world.servers.iter_mut().for_each(|server| server.incarnation += 100);
    cluster.within(ms(3000), |it| it.status().memory_servers == 0);
    assert!(cluster.map().index_holders().contains(&silent), "nobody waits for its index");
}

#[test]
fn a_silent_node_is_waited_for_if_its_heirs_lose_the_tables_before_they_have_loaded_them() {
    assert_is_waited_for_if_the_tables_are_lost_after(0);
}

#[test]
fn a_silent_node_is_waited_for_if_its_heirs_never_load_the_tables() {
    assert_is_waited_for_if_the_tables_are_lost_after(10_000);
}

#[test]
fn an_upgrade_waits_for_a_silent_node_only_while_its_tables_lack_a_replica() {
    let finalize = |cluster: &mut Cluster| {
        let (next, now) = (ClusterVersion(ClusterVersion::LATEST.0 + 1), cluster.now);
        cluster.control().request(Request::Finalize(next), now)
    };
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(500));
    cluster.nodes[0].running = false;
    cluster.run(ms(5000));
    assert_eq!(finalize(&mut cluster), Ok(Progress::Pending(0)));
    let servers = cluster.status().memory_servers;
    cluster.world.servers[0].answers = false;
    cluster.within(ms(5000), |it| it.status().memory_servers < servers);
    assert_eq!(finalize(&mut cluster), Err(Refusal::MayHoldIndexes(vec!["node-0".into()])));
}

#[test]
fn a_silent_node_is_waited_for_although_no_coordinator_has_ever_heard_it() {
    let mut cluster = with_a_silent_node();
    for nth in 0..cluster.coordinators.len() {
        cluster.coordinators[nth] = cluster.start(nth);
        let now = cluster.now;
        cluster.coordinators[nth].control.caught_up(now);
    }
    cluster.elect(1);
    cluster.run(ms(10_000));
    assert_eq!(
        accept_loss(&mut cluster, false),
        Err(Refusal::MayHoldIndexes(vec!["node-0".into()]))
    );
}

#[test]
fn a_node_that_has_ended_or_restarted_is_not_waited_for() {
    assert!(after_an_eviction(true).map().index_holders().is_empty());
    let mut cluster = after_an_eviction(false);
    assert!(!cluster.map().index_holders().is_empty());
    cluster.nodes[0] = Node::new(0, u64::MAX);
    cluster.nodes[0].applicant.as_mut().unwrap().nonce = 77;
    cluster.within(ms(1000), |it| it.map().index_holders().is_empty());
}

/// A node closes a link that is cut. If that heals, its old renewals arrive together with the close.
#[test]
fn a_link_that_was_closed_in_a_cut_does_not_show_that_its_node_has_ended() {
    let mut cluster = with_a_silent_node();
    let (member, sent) = (cluster.nodes[0].id, cluster.now.moment);
    let echo = cluster.nodes[0].echoes[0];
    let renewal = Renewal { member, sent, echo, ..Renewal::default() };
    let renewal = Renewal { cluster: cluster.map().settings.cluster, ..renewal };
    cluster.run(ms(3000));
    let now = cluster.now;
    cluster.control().received(LinkId(0), ToCoordinator::Renew(renewal), now);
    cluster.control().ended(LinkId(0), now);
    for wait in [100, 70_000] {
        cluster.run(ms(wait));
        assert!(!cluster.map().index_holders().is_empty(), "after {wait} ms");
    }
}

#[test]
fn a_stranded_index_outlasts_an_heir_and_is_then_taken_as_the_sole_one() {
    let mut cluster = after_an_eviction(false);
    let (shard, stranded) = cluster.map().stranded_indexes().next().unwrap();
    let row = |cluster: &Cluster| cluster.map().shards[shard.index()].clone();
    let first = row(&cluster);
    let heir = cluster.nodes.iter().position(|it| it.id == Some(first.placement.steward)).unwrap();
    cluster.nodes[heir].running = false;
    cluster.within(ms(5000), |it| row(it).epoch > first.epoch);
    assert_eq!(cluster.map().stranded(shard), Some(stranded));

    let nth = heir % 3 + 1;
    let offer = vec![Proposal::Offer { shard, epoch: row(&cluster).epoch }];
    let (offer, now) = (ToCoordinator::Propose(cluster.nodes[nth].id.unwrap(), offer), cluster.now);
    cluster.control().received(LinkId(nth as u64), offer, now);
    cluster.within(ms(100), |it| it.map().stranded(shard).is_none());
    assert_eq!(cluster.map().bequest(shard).unwrap().kind, BequestKind::Sole);
}

#[test]
fn a_leader_with_no_report_yet_names_the_last_indexes_of_the_last_node() {
    let mut cluster = Cluster::formed(&Shape { nodes: 1, ..Shape::default() });
    cluster.world.servers[..2].iter_mut().for_each(|server| server.answers = false);
    cluster.within(ms(5000), |it| it.status().memory_servers == 1);
    cluster.run(ms(100));
    cluster.elect(1);
    let (drain, now) = (Request::DrainNode(cluster.nodes[0].id.unwrap()), cluster.now);
    assert!(matches!(cluster.control().request(drain, now), Err(Refusal::LastIndexes(_))));
}
