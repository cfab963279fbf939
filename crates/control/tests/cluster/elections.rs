//! Work that takes longer than any one leader lasts.

use std::time::Duration;

use crate::model::{Cluster, Node, Shape, ms};

/// Passes the lead on every 1.5 s until `done`, which must come within `limit`.
#[track_caller]
fn amid_elections(
    cluster: &mut Cluster,
    limit: Duration,
    mut done: impl FnMut(&mut Cluster) -> bool,
) -> Duration {
    let mut next = cluster.now.moment;
    cluster.within(limit, |c| {
        if c.now.moment >= next {
            next = c.now.moment + ms(1500);
            c.elect((c.leader + 1) % c.coordinators.len());
        }
        done(c)
    })
}

#[test]
fn a_recovered_tail_is_kept_as_long_as_ever_and_then_repaired() {
    let mut cluster = Cluster::formed(&Shape { servers: 2, ..Shape::default() });
    cluster.nodes[0].running = false;
    cluster.within(ms(1000), |c| c.map().recoveries.values().any(|row| row.done));
    cluster.world.servers[0].incarnation += 100;
    let kept = amid_elections(&mut cluster, ms(6000), |c| c.map().recoveries.is_empty());
    assert!(kept >= ms(5000), "{kept:?}");
    amid_elections(&mut cluster, ms(3000), |c| c.status().under_replicated == 0);
}

#[test]
fn a_recoverer_that_gets_nowhere_is_replaced() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes[0].running = false;
    cluster.within(ms(1000), |c| c.map().recoveries.values().any(|row| row.recoverer.is_some()));
    let recoverer = cluster.map().recoveries.values().next().unwrap().recoverer;
    cluster.nodes.iter_mut().find(|node| node.id == recoverer).unwrap().wedged = true;
    amid_elections(&mut cluster, ms(4000), |c| c.map().recoveries.values().all(|row| row.done));
}

#[test]
fn members_that_all_hold_up_a_barrier_are_evicted() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.nodes[1..].iter_mut().for_each(|node| node.wedged = true);
    cluster.world.servers[0].answers = false;
    amid_elections(&mut cluster, ms(9000), |c| c.status().evictions > 0);
}

#[test]
fn a_queue_that_is_stuck_is_withdrawn() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(90);
    cluster.nodes.iter_mut().for_each(Node::cannot_move);
    cluster.world.records.put_rate = 200.0;
    cluster.within(ms(9000), |c| c.map().all_segments().any(|(_, row)| row.state.is_victim()));
    cluster.world.records.put_rate = 0.0;
    let withdrawn = cluster.map().globals.cleaning.withdrawn;
    let lasted =
        amid_elections(&mut cluster, ms(8000), |c| c.map().globals.cleaning.withdrawn != withdrawn);
    assert!(lasted >= ms(5000), "{lasted:?}");
}

#[test]
fn a_new_leader_knows_what_is_live() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(90);
    cluster.world.records.put_rate = 200.0;
    cluster.run(ms(10_000));
    for leader in [1, 2, 0] {
        cluster.elect(leader);
        let live = cluster.status().live_bytes.expect("the surveys have reached it");
        assert!((80..100).contains(&(live / crate::model::SEGMENT)), "{live}");
        cluster.run(ms(500));
    }
}

#[test]
fn restarted_servers_that_had_last_replicas_are_given_up() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(30);
    cluster.world.servers[..2].iter_mut().for_each(|server| server.incarnation += 100);
    let is_new = |c: &mut Cluster| c.map().servers.values().any(|row| row.incarnation >= 1100);
    assert!(amid_elections(&mut cluster, ms(8000), is_new) >= ms(3000));
}
