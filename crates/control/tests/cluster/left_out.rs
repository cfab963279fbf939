//! When a member that is left out, and has no shards, is evicted all the same.

use hotshard_control::LinkId;
use hotshard_map::{Reach, ToCoordinator};

use crate::model::{Cluster, Shape, ms};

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
