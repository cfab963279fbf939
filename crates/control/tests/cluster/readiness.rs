//! What the leader tells a memory server that asks whether the pool could lose one.

use crate::model::{Cluster, Shape, ms};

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
