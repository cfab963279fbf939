//! Nodes whose fault comes back again and again.

use crate::model::{Cluster, Shape, ms};

fn shards_of(cluster: &Cluster, nth: usize) -> usize {
    let id = cluster.nodes[nth].id;
    cluster.map().shards.iter().filter(|row| Some(row.placement.steward) == id).count()
}

/// For a minute, the first node misses the others whenever it has shards. Returns the evictions.
fn fail_under_work(cluster: &mut Cluster, changes_leader: bool) -> u64 {
    for step in 0..6000 {
        let others = (1..4).map(|nth| format!("node-{nth}"));
        cluster.nodes[0].deaf_to = others.filter(|_| shards_of(cluster, 0) > 0).collect();
        if changes_leader && step % 300 == 299 {
            cluster.elect((cluster.leader + 1) % 3);
        }
        cluster.run(ms(10));
    }
    cluster.status().evictions
}

#[test]
fn one_that_fails_whenever_it_has_shards_waits_ever_longer_for_them_under_any_leader() {
    for changes_leader in [false, true] {
        let mut cluster = Cluster::formed(&Shape::default());
        // Twice at once, and then after 5, 10 and 20 s.
        assert_eq!(fail_under_work(&mut cluster, changes_leader), 5);
        cluster.within(ms(41_000), |c| shards_of(c, 0) > 0);
    }
}

#[test]
fn one_on_probation_takes_the_shards_if_no_other_can() {
    let mut cluster = Cluster::formed(&Shape::default());
    fail_under_work(&mut cluster, false);
    cluster.nodes[1..].iter_mut().for_each(|node| node.running = false);
    cluster.within(ms(2500), |c| shards_of(c, 0) == 64);
}

/// Each new connection to the server works for a moment, and then stalls.
#[test]
fn its_own_regaining_of_a_server_is_no_excuse() {
    let mut cluster = Cluster::formed(&Shape::default());
    for _ in 0..4 {
        cluster.nodes[0].blind_to = vec!["server-0".into()];
        cluster.run(ms(500));
        cluster.nodes[0].blind_to.clear();
        cluster.run(ms(100));
    }
    cluster.nodes[0].blind_to = vec!["server-0".into()];
    cluster.within(ms(1200), |c| c.map().members.values().any(|it| !it.takes_shards()));
}
