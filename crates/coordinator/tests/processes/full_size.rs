//! Not a test: this prints the figures for real coordinators with a map of the full size.
//! It needs about 16 cores and 24 GB.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use hotshard_cluster::PortRange;
use hotshard_coordinator::{ClusterConfig, Status};
use hotshard_map::Map;
use parking_lot::Mutex;

use crate::group::{Group, eventually};
use crate::measure::timed;
use crate::model::traffic::Traffic;
use crate::model::{Cluster, Node, SEGMENT, Server, Shape, World};
use crate::stand_ins::{StandIn, serve_probes};

const NODES: usize = 40;
/// Members without shards, which join at once.
const CROWD: usize = 400;
const SERVERS: usize = 200;
const SHARDS: u32 = 65_536;
/// The model's segments are a quarter of the real ones, so its tables are too.
const REAL_SEGMENT: u64 = 16 << 20;
const KEYS: u64 = 4_000_000_000 * SEGMENT / REAL_SEGMENT;
/// 6.7 TB, both replicas counted.
const SEGMENTS: u64 = 200_000;
const LOOKUPS_PER_SECOND: f64 = 25e6;
/// A load of 4.5M keys a second writes 3.4 GB, both replicas counted. This is twice that.
const SEGMENTS_PER_SECOND: f64 = 3.4e9 / REAL_SEGMENT as f64;
const REPEATS: usize = 2;

struct Rig {
    group: Group,
    world: Arc<Mutex<World>>,
    /// The world's, where no answer to a coordinator waits for the nodes' work.
    servers: Vec<Arc<Mutex<Server>>>,
    traffic: Traffic,
    nodes: Vec<StandIn>,
    started: usize,
}

impl Rig {
    fn new() -> Self {
        let (mut group, ports) = (Group::new(3), PortRange::reserve(SERVERS as u16).unwrap());
        let first_buckets = ClusterConfig::buckets_for(KEYS, SHARDS);
        let narrow = hotshard_format::table::Geometry::wide(first_buckets).narrowed();
        let tables = u64::from(SHARDS * narrow.buckets) * hotshard_format::BUCKET_BYTES / SEGMENT;
        // The cleaner keeps about a fiftieth free.
        let segments_per_server = (SEGMENTS + tables) * 2 * 102 / 100 / SERVERS as u64;
        let shape =
            Shape { servers: SERVERS, segments_per_server, shards: SHARDS, ..Shape::default() };
        let mut world = Cluster::new(&shape).world;
        for (nth, server) in world.servers.iter_mut().enumerate() {
            server.address = format!("127.0.0.1:{}", ports.first() + nth as u16);
        }
        world.records.huge = true;
        group.cluster = ClusterConfig {
            shards: SHARDS,
            segment_bytes: SEGMENT as u32,
            first_buckets,
            servers: world.servers.iter().map(|server| server.address.clone()).collect(),
            nodes: NODES as u32,
            ..ClusterConfig::default()
        };
        let rates = vec![LOOKUPS_PER_SECOND / f64::from(SHARDS); SHARDS as usize];
        let traffic = Traffic { rates, demand: 0.5, ..world.traffic.clone() };
        let servers = Vec::from_iter(world.servers.iter().cloned().map(Mutex::new).map(Arc::new));
        servers.iter().cloned().for_each(serve_probes);
        let world = Arc::new(Mutex::new(world));
        group.start_all();
        let mut rig = Self { group, world, servers, traffic, nodes: Vec::new(), started: 0 };
        rig.watch("the cluster forms", |rig| {
            (0..NODES).for_each(|_| rig.start_node());
            rig.until("every node has a log", Node::has_log);
            rig.until("all take writes", |node| node.map.unwritten_shards().next().is_none());
        });
        rig.watch("the tables grow to their expected size", |rig| {
            rig.until("all have", |node| node.map.shards.iter().all(|row| row.draft.is_none()));
        });
        rig
    }

    fn start_node(&mut self) {
        let node = Node::new(self.started, 4 << 30);
        self.nodes.push(StandIn::start(node, &self.group.addresses, &self.traffic, &self.world));
        self.started += 1;
    }

    /// It has a world of its own, so that it holds nobody up. No server may change from now on.
    fn start_idle_node(&mut self) {
        let (servers, traffic) = (self.world.lock().servers.clone(), Traffic::idle(SHARDS));
        let (records, random) = (Default::default(), rand::make_rng());
        let world =
            Arc::new(Mutex::new(World { servers, records, traffic: traffic.clone(), random }));
        let node = Node::new(self.started, 0);
        self.nodes.push(StandIn::start(node, &self.group.addresses, &traffic, &world));
        self.started += 1;
    }

    fn change_server(&self, nth: usize, change: fn(&mut Server)) {
        change(&mut self.world.lock().servers[nth]);
        change(&mut self.servers[nth].lock());
    }

    fn status(&self) -> Status {
        self.group.client().status().unwrap().status
    }

    fn until(&self, what: &str, holds: impl Fn(&Node) -> bool) {
        for each in &self.nodes {
            eventually(what, || holds(&each.0.lock().node).then_some(()));
        }
    }

    /// Writes as fast as segments are given out until the pool is full, with 60% of it live.
    fn fill(&self) {
        let mut world = self.world.lock();
        world.records.size_for(SEGMENTS * 6 / 10);
        (world.records.loading, world.records.put_rate) = (true, 600.0);
        drop(world);
        while let Status { segments, segments_cleaned: ..2000, .. } = self.status() {
            thread::sleep(SAMPLE);
            let records = &mut self.world.lock().records;
            // The cleaner keeps a second of writes free, so the rate falls to the peak rate toward the end.
            let left = (SEGMENTS * 99 / 100).saturating_sub(segments) as f64;
            records.put_rate = (SEGMENTS_PER_SECOND.max(left / 3.0) / NODES as f64).min(600.0);
            records.loading = records.stored() < records.homes.len();
        }
        self.world.lock().records.put_rate = SEGMENTS_PER_SECOND / NODES as f64;
    }

    /// Prints what the coordinators and the leases went through during `work`.
    fn watch(&mut self, name: &str, work: impl FnOnce(&mut Self)) {
        let pids = self.group.roles().map(|id| self.group.process(id).pid());
        self.nodes.iter().for_each(|each| each.0.lock().least_lease = Duration::MAX);
        let (before, held) = (self.status(), self.world.lock().records.held);
        let (running, stop) = std::sync::mpsc::channel::<()>();
        let sampler = thread::spawn(move || {
            let mut samples = vec![pids.map(cpu_ticks)];
            while stop.recv_timeout(SAMPLE) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
                samples.push(pids.map(cpu_ticks));
            }
            samples
        });
        println!("{name}");
        let seconds = timed(|| work(self)).as_secs_f64();
        drop(running);
        let (samples, after) = (sampler.join().unwrap(), self.status());
        for (nth, role) in ["leader", "follower", "follower"].into_iter().enumerate() {
            let ticks: Vec<u64> = samples.iter().map_while(|sample| sample[nth]).collect();
            let worst = ticks.windows(SAMPLES_A_SECOND + 1).map(|w| w[SAMPLES_A_SECOND] - w[0]);
            if let Some((worst, memory)) = worst.max().zip(peak_memory(pids[nth])) {
                let mean = (ticks[ticks.len() - 1] - ticks[0]) as f64 / seconds;
                println!(
                    "  {role}: {mean:.0}% of a core, {worst}% in its busiest second, {memory}"
                );
            }
        }
        let held = self.world.lock().records.held - held;
        let opened = |status: &Status| status.segments + status.segments_cleaned;
        println!(
            "  {seconds:.1} s: {:.0} segments opened and {:.0} versions a second; {} rounds, {} \
             moves, {} evictions; {} puts found no segment; least lease left {:.0?}",
            opened(&after).saturating_sub(opened(&before)) as f64 / seconds,
            (after.map_version.0 - before.map_version.0) as f64 / seconds,
            after.rounds - before.rounds,
            after.moves - before.moves,
            after.evictions - before.evictions,
            held,
            self.nodes.iter().map(|each| each.0.lock().least_lease).min().unwrap(),
        );
    }

    /// Kills the oldest node, and waits until every other can use all of its shards again.
    fn lose(&mut self, server: Option<usize>, leader: bool) {
        let dead = self.nodes[0].0.lock().node.id.unwrap();
        let leader = leader.then(|| self.group.leader());
        let address = server.map(|nth| self.world.lock().servers[nth].address.clone());
        let up = |map: &Map| {
            map.servers.values().any(|it| it.up && Some(&it.address) == address.as_ref())
        };
        let dealt = |map: &Map| map.recoveries.get(&dead).is_some_and(|row| row.done);
        let took = timed(|| {
            self.nodes.remove(0);
            server.inspect(|nth| self.change_server(*nth, |it| it.answers = false));
            leader.inspect(|id| self.group.kill(*id));
            self.until("the shards are dealt out", |node| dealt(&node.map) && !up(&node.map));
            let awaited = self.nodes[0].0.lock().node.map.globals.awaited;
            self.until("the barriers pass", |node| node.map.globals.settled >= awaited);
        });
        println!("  every node has the shards dealt out, and the barriers passed: {took:.1?}");
        thread::sleep(Duration::from_secs(1));
        server.inspect(|nth| self.change_server(*nth, |it| it.answers = true));
        if leader.is_some() {
            println!("  the coordinator serves again: {:.0?}", timed(|| self.group.start_all()));
        }
        self.join();
        eventually("the cluster is healthy", || {
            thread::sleep(SAMPLE);
            self.status().healthy.then_some(())
        });
    }

    fn join(&mut self) {
        let began = Instant::now();
        self.start_node();
        let wait = |holds: fn(&Node) -> bool| {
            let life = &self.nodes.last().unwrap().0;
            eventually("the node joins", || holds(&life.lock().node).then(|| began.elapsed()))
        };
        let map = wait(|node| node.whole_maps > 0);
        let lease = wait(|node| node.lease_until().0 > 0);
        println!("  a new node has the map after {map:.0?}, and a lease after {lease:.0?}");
    }

    fn restart_follower(&mut self, wipe: bool) {
        let id = self.group.roles()[1];
        self.group.kill(id);
        if wipe {
            self.group.wipe(id);
        }
        let folder = if wipe { "an empty" } else { "its" };
        println!("  with {folder} folder, it serves: {:.0?}", timed(|| self.group.start_all()));
    }
}

const SAMPLES_A_SECOND: usize = 10;
const SAMPLE: Duration = Duration::from_millis(1000 / SAMPLES_A_SECOND as u64);

/// In hundredths of a second, threads that have ended included.
fn cpu_ticks(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(|it| it.parse::<u64>().ok()).sum()
}

fn peak_memory(pid: u32) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(format!(
        "at most {} MiB so far",
        line.split_whitespace().next()?.parse::<u64>().ok()? >> 10
    ))
}

#[test]
#[ignore = "a measurement"]
fn map() {
    let mut rig = Rig::new();
    rig.watch("filling the pool", |rig| rig.fill());
    rig.watch("the peak rate", |_| thread::sleep(Duration::from_secs(20)));
    let snapshot = fs::metadata(rig.group.folder(0).join("snapshot")).map_or(0, |it| it.len());
    println!("  {} segments; a snapshot is {} MB", rig.status().segments, snapshot / 1_000_000);
    rig.watch("a follower restarts", |rig| {
        [false, true].repeat(REPEATS).into_iter().for_each(|wipe| rig.restart_follower(wipe));
    });
    for nth in 0..REPEATS {
        rig.watch("a node dies", |rig| rig.lose(None, false));
        rig.watch("a node and a server die", |rig| rig.lose(Some(nth), false));
        rig.watch("a node, a server and the leader die", |rig| rig.lose(Some(REPEATS + nth), true));
    }
    rig.watch("a server restarts empty, and repair begins", |rig| {
        rig.change_server(SERVERS - 1, |it| it.incarnation += SERVERS as u64);
        thread::sleep(Duration::from_secs(8));
    });
    rig.watch("a crowd joins at once", |rig| {
        (0..CROWD).for_each(|_| rig.start_idle_node());
        rig.until("every node has a lease", |node| node.lease_until().0 > 0);
    });
    rig.watch("the peak rate beside the crowd", |_| thread::sleep(Duration::from_secs(10)));
    rig.watch("a node and the leader die", |rig| rig.lose(None, true));
    assert_eq!(rig.status().evictions, 3 * REPEATS as u64 + 1, "a live node was evicted");
}
