//! What the leader tells a memory server that asks whether the pool could lose one.

use hotshard_control::LinkId;
use hotshard_format::time::Moment;
use hotshard_map::ToCoordinator;

use crate::model::{Cluster, Node, Shape, ms};

/// Whether the server hears within a second that it could.
fn is_ready(cluster: &mut Cluster, nth: usize) -> bool {
    let incarnation = cluster.world.servers[nth].incarnation;
    cluster.answers.remove(&incarnation);
    cluster.questions.insert(incarnation, cluster.now.moment.0);
    let end = cluster.now.moment + ms(1000);
    cluster.within(ms(1005), |it| it.answers.contains_key(&incarnation) || it.now.moment >= end);
    cluster.answers.get(&incarnation) == Some(&None)
}

/// A cluster in which the first server has just heard yes, and `pause` has passed.
fn ready(pause: u64) -> Cluster {
    let mut cluster = Cluster::formed(&Shape { servers: 4, ..Shape::default() });
    assert!(is_ready(&mut cluster, 0));
    cluster.run(ms(pause));
    cluster
}

#[test]
fn no_server_is_ready_from_the_moment_that_another_dies_until_it_is_repaired() {
    for (pause, restarts) in (0..240).step_by(20).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = ready(pause);
        match restarts {
            true => cluster.world.servers[1].incarnation += 100,
            false => cluster.world.servers[1].answers = false,
        }
        assert!(!is_ready(&mut cluster, 0), "{pause} ms after a probe");
        cluster.within(ms(30_000), |it| is_ready(it, 0));
        assert_eq!(cluster.status().under_replicated, 0);
    }
}

#[test]
fn a_leader_that_cannot_commit_vouches_for_nothing() {
    let mut cluster = ready(0);
    cluster.disks_stall = true;
    assert!(!is_ready(&mut cluster, 0));
    cluster.disks_stall = false;
    assert!(is_ready(&mut cluster, 0));
}

#[test]
fn a_status_is_confirmed_only_by_those_that_were_heard_after_the_question() {
    let awaited_after_300_ms = |cluster: &mut Cluster| {
        cluster.step();
        let asked = cluster.now;
        assert!(!cluster.control().awaited_since(asked.moment, asked).is_empty());
        cluster.run(ms(300));
        let now = cluster.now;
        cluster.control().awaited_since(asked.moment, now)
    };
    let mut cluster = ready(0);
    assert_eq!(awaited_after_300_ms(&mut cluster), [""; 0]);
    cluster.nodes[1].running = false;
    let awaited = awaited_after_300_ms(&mut cluster);
    assert!(matches!(&awaited[..], [one] if one.starts_with("node ")), "{awaited:?}");
}

/// The nodes that a question from that moment still waits for.
fn awaited_nodes(cluster: &mut Cluster, asked: Moment) -> Vec<String> {
    let now = cluster.now;
    let mut awaited = cluster.control().awaited_since(asked, now);
    awaited.retain(|who| who.starts_with("node "));
    awaited
}

#[test]
fn a_leaders_stall_does_not_make_a_dead_node_look_alive() {
    let mut cluster = ready(0);
    let renewal = loop {
        cluster.step();
        let sent = cluster.nodes[1].step(cluster.now.moment, &mut cluster.world).into_iter();
        let mut renewals = sent.filter(|(_, it)| matches!(it, ToCoordinator::Renew(_)));
        if let Some((_, renewal)) = renewals.next() {
            break renewal;
        }
    };
    cluster.nodes[1].running = false;
    cluster.step();
    let asked = cluster.now.moment;
    cluster.now.moment = asked + ms(200);
    cluster.run(ms(250));
    assert_eq!(awaited_nodes(&mut cluster, asked), ["node node-1"]);

    // Nor does a renewal that has lain unread.
    let now = cluster.now;
    cluster.control().received(LinkId(1), renewal, now);
    assert_eq!(awaited_nodes(&mut cluster, asked), ["node node-1"]);
}

#[test]
fn a_node_that_is_evicted_while_it_is_awaited_stays_awaited() {
    let mut cluster = ready(0);
    cluster.nodes.push(Node::new(4, 0));
    cluster.run(ms(1000));
    cluster.nodes[4].running = false;
    let asked = cluster.now.moment;
    cluster.within(ms(3000), |it| it.map().members.len() == 4);
    assert_eq!(awaited_nodes(&mut cluster, asked), ["node node-4"]);
}

#[test]
fn a_steward_that_has_left_is_awaited_until_another_joins_or_a_minute_has_passed() {
    let awaited_after = |cluster: &mut Cluster, millis| {
        cluster.step();
        let asked = cluster.now.moment;
        cluster.run(ms(millis));
        awaited_nodes(cluster, asked).len()
    };
    let mut cluster = ready(0);
    for nth in 0..2 {
        cluster.nodes[nth].running = false;
        cluster.within(ms(3000), |it| it.map().members.len() == 3 - nth);
    }
    assert_eq!(awaited_after(&mut cluster, 10_000), 2);
    cluster.nodes.push(Node::new(4, u64::MAX));
    assert_eq!(awaited_after(&mut cluster, 1000), 1);
    assert_eq!(awaited_after(&mut cluster, 50_000), 0);
}
