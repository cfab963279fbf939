//! Hosts whose other tenants take their time, in spells of a moment, of seconds and of minutes.

use std::time::Duration;

use rand_distr::{Distribution, StandardNormal};

use super::{Cluster, ms};

const REDRAWN: Duration = ms(100);
/// For each kind of spell, its seconds and the standard deviation that it gives the logarithm of a host's delay.
const SPELLS: [(f64, f64); 3] = [(0.2, 0.5), (5.0, 0.4), (300.0, 0.35)];
/// What the typical host adds to a round trip.
const DELAY: Duration = Duration::from_micros(3500);

/// With an `unrest` of one, round trips take 7 ms in the median, and some hosts have 15 to 24 ms for minutes.
pub struct Tenants {
    unrest: f64,
    /// Each spell's present depth in standard deviations, for the nodes and then the servers.
    hosts: Vec<[f64; 3]>,
}

impl Tenants {
    pub fn new(cluster: &mut Cluster, unrest: f64) -> Self {
        let (count, random) =
            (cluster.nodes.len() + cluster.world.servers.len(), &mut cluster.world.random);
        let hosts = (0..count).map(|_| SPELLS.map(|_| StandardNormal.sample(random)));
        Self { unrest, hosts: hosts.collect() }
    }

    /// Runs the cluster. `fault` may then change what was drawn.
    pub fn run(&mut self, cluster: &mut Cluster, span: Duration, fault: impl Fn(&mut Cluster)) {
        for _ in 0..span.div_duration_f64(REDRAWN) as u64 {
            for (nth, depths) in self.hosts.iter_mut().enumerate() {
                let mut crowding = 1.0;
                for (depth, (seconds, deviation)) in depths.iter_mut().zip(SPELLS) {
                    let kept = (-REDRAWN.as_secs_f64() / seconds).exp();
                    let new: f64 = StandardNormal.sample(&mut cluster.world.random);
                    *depth = *depth * kept + new * (1.0 - kept * kept).sqrt();
                    crowding *= (*depth * deviation * self.unrest).exp();
                }
                match nth.checked_sub(cluster.nodes.len()) {
                    Some(nth) => cluster.world.servers[nth].delay = DELAY.mul_f64(crowding),
                    None => {
                        cluster.nodes[nth].delay = DELAY.mul_f64(crowding);
                        // The typical host takes an eighth of the time, and one that is seven times as late half.
                        cluster.nodes[nth].slowness = (7.0 + crowding) / 8.0;
                    }
                }
            }
            fault(cluster);
            cluster.run(REDRAWN);
        }
    }
}
