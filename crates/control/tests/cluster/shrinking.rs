//! The room of nodes that have gone.

use hotshard_map::Space;

use crate::model::{Cluster, Node, Shape, ms};

/// A half-full cluster of four, which twelve more nodes have crowded for so long and have just left.
fn visited(millis: u64) -> Cluster {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.load(75);
    cluster.run(ms(2000));
    assert_eq!(cluster.map().globals.space, Space::Ample);
    cluster.nodes.extend((4..16).map(|nth| Node::new(nth, u64::MAX)));
    cluster.run(ms(millis));
    cluster.nodes[4..].iter_mut().for_each(|node| node.running = false);
    cluster
}

/// The pool's state after so many seconds, in which no leader lasts for more than five.
fn space_after(cluster: &mut Cluster, seconds: usize) -> Space {
    for _ in 0..seconds / 5 {
        cluster.elect((cluster.leader + 1) % 3);
        cluster.run(ms(5000));
    }
    cluster.map().globals.space
}

#[test]
fn visitors_soon_give_their_room_back_though_leaders_change() {
    let mut cluster = visited(5000);
    assert_eq!(space_after(&mut cluster, 10), Space::Crowded);
    assert_eq!(space_after(&mut cluster, 20), Space::Ample);
    assert_eq!(cluster.map().packed.or(cluster.map().rationed), None);
}

#[test]
fn nodes_that_stayed_long_keep_their_room_as_long() {
    let mut cluster = visited(120_000);
    assert_eq!(space_after(&mut cluster, 100), Space::Crowded);
    assert_eq!(space_after(&mut cluster, 50), Space::Ample);
}

#[test]
fn the_nodes_that_a_cluster_forms_with_never_lose_their_room() {
    let mut cluster = Cluster::formed(&Shape::default());
    cluster.run(ms(2000));
    cluster.nodes[1..].iter_mut().for_each(|node| node.running = false);
    cluster.run(ms(10_000));
    let room = cluster.status().room_after_loss_bytes.unwrap();
    cluster.run(ms(120_000));
    assert_eq!(cluster.status().room_after_loss_bytes, Some(room));
}
