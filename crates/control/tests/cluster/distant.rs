//! Cleaning among many stewards that are far from the pool, one of which is on a crowded host.

use std::time::Duration;

use hotshard_control::Policy;
use hotshard_format::ids::ShardId;
use hotshard_map::{Advice, Placement, ToNode};
use rand::RngExt;

use crate::cleaning::filled;
use crate::model::{Cluster, STEP, Shape, ms};

/// Each steward's puts in a second. Together they overwrite a seventieth of the pool.
const PUTS: f64 = 120.0;

/// Its pool is 57% live and has wrapped. So many shards have just moved that most segments have records of most stewards.
fn mixed() -> Cluster {
    let shape = Shape { nodes: 20, servers: 24, segments_per_server: 220, ..Shape::default() };
    let mut cluster = filled(&Shape { shards: 1024, policy: Policy::Static, ..shape }, 57);
    cluster.nodes.iter_mut().for_each(|node| node.is_distant(ms(200), ms(1500)));
    cluster.world.records.put_rate = PUTS;
    cluster.run(ms(60_000));
    for shard in (0..1024).step_by(3).map(ShardId) {
        let row = cluster.map().shards[shard.index()].clone();
        let heir = &cluster.nodes[cluster.world.random.random_range(0..shape.nodes)];
        let placement = Placement { steward: heir.id.unwrap(), ..row.placement };
        let giver = cluster.nodes.iter_mut().find(|it| it.id == Some(row.placement.steward));
        giver.unwrap().receive(ToNode::Advice(vec![Advice { shard, epoch: row.epoch, placement }]));
    }
    cluster.run(ms(3000));
    cluster
}

/// For how much of the next `span` puts have no room.
fn shortage(cluster: &mut Cluster, span: Duration) -> Duration {
    let steps = (0..span.div_duration_f64(STEP) as u32).filter(|_| {
        cluster.step();
        !cluster.map().globals.space.has_room()
    });
    let shortage = STEP * steps.count() as u32;
    cluster.world.records.assert_none_freed(cluster.map());
    shortage
}

/// Its share of the cleaning is eight times what it can do.
#[test]
fn no_put_lacks_room_beside_a_slow_steward_when_a_node_and_a_server_die() {
    let mut cluster = mixed();
    assert_eq!(cluster.world.records.held, 0);
    cluster.nodes[0].relocates(PUTS / 10.0);
    assert_eq!(shortage(&mut cluster, ms(15_000)), Duration::ZERO);
    (cluster.nodes[1].running, cluster.world.servers[1].answers) = (false, false);
    assert_eq!(shortage(&mut cluster, ms(20_000)), Duration::ZERO);
    assert_eq!(cluster.status().under_replicated, 0);
}
