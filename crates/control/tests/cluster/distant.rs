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

/// It owes every victim meanwhile, so others that are queued in their place would only use up the room.
#[test]
fn the_queue_waits_for_an_heir_that_counts_for_a_long_time() {
    let mut cluster = mixed();
    cluster.nodes[0].is_distant(ms(200), ms(8000));
    let (shard, heir) = (ShardId(1), cluster.nodes[0].id.unwrap());
    let row = cluster.map().shards[shard.index()].clone();
    assert_ne!(row.placement.steward, heir);
    let placement = Placement { steward: heir, ..row.placement };
    let giver = cluster.nodes.iter_mut().find(|it| it.id == Some(row.placement.steward));
    giver.unwrap().receive(ToNode::Advice(vec![Advice { shard, epoch: row.epoch, placement }]));
    println!("RES heir {:?} {:?}", shortage(&mut cluster, ms(20_000)), cluster.map().globals.cleaning.withdrawn);
}
fn trial(name: &str, f: impl Fn(&mut Cluster)) {
    let mut cluster = mixed();
    f(&mut cluster);
    let a = shortage(&mut cluster, ms(20_000));
    (cluster.nodes[10].running, cluster.world.servers[1].answers) = (false, false);
    println!("RES {name} {a:?} {:?} {:?} short {}", shortage(&mut cluster, ms(20_000)), cluster.map().globals.cleaning.withdrawn, cluster.status().under_replicated);
}
#[test] fn t_slow25() { trial("slow25", |c| c.nodes[0].relocates(PUTS / 30.0)); }
#[test] fn t_lag1() { trial("lag1", |c| (0..4).for_each(|n| c.nodes[n].is_distant(ms(900 + 100 * n as u64), ms(1500)))); }
#[test] fn t_lag2() { trial("lag2", |c| (0..4).for_each(|n| c.nodes[n].is_distant(ms(1700 + 200 * n as u64), ms(2500)))); }
#[test] fn t_count() { trial("count", |c| c.nodes.iter_mut().enumerate().for_each(|(n, it)| it.is_distant(ms(200), ms(if n % 5 == 0 { 5000 } else { 1500 })))); }
