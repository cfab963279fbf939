//! Real coordinators' logic among stand-ins for everything else: a log that commits after a delay,
//! and nodes that keep the map's contract but hold no data. Time is simulated.

mod node;
pub mod recording;
mod records;
pub mod tenants;
pub mod traffic;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use hotshard_control::{
    Config, Control, Decision, LinkId, Notice, Output, Policy, Probed, Seed, State, Status,
};
use hotshard_format::time::{Moment, Now};
use hotshard_map::{Extent, Map, Rack};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

pub use node::Node;
pub use records::{BYTES as RECORD_BYTES, Records};
use traffic::Traffic;

pub const STEP: Duration = Duration::from_millis(5);
pub const SEGMENT: u64 = 4 << 20;
const COORDINATORS: usize = 3;
const FIRST_INCARNATION: u64 = 1000;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub servers: usize,
    /// A letter for each server that is labelled.
    pub racks: &'static str,
    pub segments_per_server: u64,
    pub shards: u32,
    pub buckets: u32,
    pub index_budget: u64,
    pub policy: Policy,
    /// How many ledgers are expected for `budget:`.
    pub ledgers: Option<u32>,
    pub seed: u64,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: 4,
            servers: 3,
            racks: "",
            segments_per_server: 100,
            shards: 64,
            buckets: 16,
            index_budget: u64::MAX,
            policy: Policy::Planner,
            ledgers: None,
            seed: 1,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Server {
    pub address: String,
    pub incarnation: u64,
    pub region_bytes: u64,
    pub answers: bool,
    /// What it adds to each round trip.
    pub delay: Duration,
    pub rack: Option<Rack>,
}

/// What the nodes act on.
pub struct World {
    pub servers: Vec<Server>,
    pub records: Records,
    pub traffic: Traffic,
    pub random: Xoshiro256PlusPlus,
}

impl World {
    /// A pool may have hundreds of servers, so this first looks where the incarnation began.
    fn position(&self, incarnation: u64) -> Option<usize> {
        let is_at =
            |nth: &usize| self.servers.get(*nth).is_some_and(|it| it.incarnation == incarnation);
        let first = incarnation.wrapping_sub(FIRST_INCARNATION) as usize;
        std::iter::once(first).chain(0..self.servers.len()).find(is_at)
    }

    fn reaches(&self, extent: &Extent, map: &Map) -> bool {
        let found = self.position(map.servers[&extent.server].incarnation);
        found.is_some_and(|nth| self.servers[nth].answers)
    }
}

pub struct Coordinator {
    pub control: Control,
    pub running: bool,
    applied: usize,
    /// The real time spent in `control`.
    pub cpu: Duration,
    /// The longest single call.
    pub longest: Duration,
}

impl Coordinator {
    fn timed<T>(&mut self, call: impl FnOnce(&mut Control) -> T) -> T {
        let began = Instant::now();
        let result = call(&mut self.control);
        let took = began.elapsed();
        (self.cpu, self.longest) = (self.cpu + took, self.longest.max(took));
        result
    }
}

pub struct Cluster {
    pub now: Now,
    pub world: World,
    pub nodes: Vec<Node>,
    pub coordinators: Vec<Coordinator>,
    pub leader: usize,
    pub log: Vec<Decision>,
    uncommitted: VecDeque<Decision>,
    /// Nothing is committed while this is set.
    pub disks_stall: bool,
    /// A coordinator that is cut from the others, and so from the log.
    pub cut_off: Option<usize>,
    /// Coordinators that do not hear one another's gossip.
    pub apart: Vec<usize>,
    /// How often a leader has offered the lead, and whether it is then left with it.
    pub hand_overs: u32,
    pub hand_overs_fail: bool,
    config: Config,
    /// Whether the servers' addresses are names.
    pub has_names: bool,
    /// The servers that have been told that they may stop.
    pub released: BTreeSet<u64>,
    /// By incarnation: the servers' open questions about the pool, and the objection in their last answers.
    pub questions: BTreeMap<u64, u64>,
    pub answers: BTreeMap<u64, Option<String>>,
    /// Further addresses of servers, each with the server's own.
    pub aliases: Vec<(String, String)>,
    /// Whether to encode each message to a node, and count that as the sender's time.
    pub encode: bool,
    pub frames: u64,
}

impl Cluster {
    /// Returns once the cluster has formed and each node has a log.
    pub fn formed(shape: &Shape) -> Self {
        let mut cluster = Self::new(shape);
        cluster.within(ms(2000), |c| c.nodes.iter().all(Node::has_log));
        cluster
    }

    pub fn new(shape: &Shape) -> Self {
        let server = |nth| Server {
            address: format!("server-{nth}"),
            incarnation: FIRST_INCARNATION + nth as u64,
            region_bytes: shape.segments_per_server * SEGMENT,
            answers: true,
            delay: Duration::ZERO,
            rack: shape.racks.get(nth..=nth).and_then(|name| name.parse().ok()),
        };
        let servers: Vec<Server> = (0..shape.servers).map(server).collect();
        let config = Config {
            shards: shape.shards,
            segment_bytes: SEGMENT as u32,
            first_buckets: shape.buckets,
            servers: servers.iter().map(|server| server.address.clone()).collect(),
            nodes: shape.nodes as u32,
            policy: shape.policy,
            ledger_prefixes: Vec::from_iter(shape.ledgers.map(|_| "budget:".into())),
            ledgers: shape.ledgers.unwrap_or(1),
        };
        let mut cluster = Self {
            now: Now::default(),
            world: World {
                servers,
                records: Records::default(),
                traffic: Traffic::idle(shape.shards),
                random: Xoshiro256PlusPlus::seed_from_u64(shape.seed),
            },
            nodes: (0..shape.nodes).map(|nth| Node::new(nth, shape.index_budget)).collect(),
            coordinators: Vec::new(),
            leader: 0,
            log: Vec::new(),
            uncommitted: VecDeque::new(),
            disks_stall: false,
            cut_off: None,
            apart: Vec::new(),
            hand_overs: 0,
            hand_overs_fail: false,
            config,
            has_names: true,
            aliases: Vec::new(),
            released: BTreeSet::new(),
            questions: BTreeMap::new(),
            answers: BTreeMap::new(),
            encode: false,
            frames: 0,
        };
        cluster.coordinators = (0..COORDINATORS).map(|id| cluster.start(id)).collect();
        cluster.coordinators.iter_mut().for_each(|each| each.control.caught_up(cluster.now));
        cluster.elect(0);
        cluster
    }

    /// A coordinator with an empty disk, which has not caught up.
    pub fn start(&self, id: usize) -> Coordinator {
        let seed = Seed { id: id as u64, voters: COORDINATORS as u8, random: [77 + id as u64, 5] };
        let control = Control::new(seed, self.config.clone(), State::default(), self.now);
        Coordinator {
            control,
            running: true,
            applied: 0,
            cpu: Duration::ZERO,
            longest: Duration::ZERO,
        }
    }

    /// Restarts the coordinators with one more address in their settings.
    pub fn watch(&mut self, address: &str) {
        self.config.servers.push(address.into());
        for id in 0..COORDINATORS {
            self.coordinators[id] = self.start(id);
            self.coordinators[id].control.caught_up(self.now);
        }
        self.elect(0);
    }

    pub fn elect(&mut self, id: usize) {
        self.uncommitted.clear();
        self.leader = id;
        for (each, coordinator) in self.coordinators.iter_mut().enumerate() {
            coordinator.control.set_leading(each == id, self.now);
        }
    }

    pub fn control(&mut self) -> &mut Control {
        &mut self.coordinators[self.leader].control
    }

    pub fn map(&self) -> &Map {
        self.coordinators[self.leader].control.state().map()
    }

    pub fn status(&self) -> Status {
        self.coordinators[self.leader].control.status(self.now)
    }

    pub fn run(&mut self, span: Duration) {
        (0..span.div_duration_f64(STEP) as u64).for_each(|_| self.step());
    }

    /// Runs until `done`, which must come within `limit`, and returns how long that took.
    #[track_caller]
    pub fn within(&mut self, limit: Duration, mut done: impl FnMut(&mut Self) -> bool) -> Duration {
        let began = self.now.moment;
        while !done(self) {
            assert!(self.now.moment - began < limit, "not within {limit:?}: {:#?}", self.status());
            self.step();
        }
        self.now.moment - began
    }

    pub fn step(&mut self) {
        self.now.moment = self.now.moment + STEP;
        if self.coordinators[self.leader].running && !self.disks_stall {
            self.log.extend(self.uncommitted.drain(..));
        }
        self.step_nodes();
        for id in 0..COORDINATORS {
            if self.coordinators[id].running {
                self.step_coordinator(id);
            }
        }
    }

    fn step_nodes(&mut self) {
        let now = self.now;
        for (nth, node) in self.nodes.iter_mut().enumerate().filter(|(_, node)| node.running) {
            for (id, message) in node.step(now.moment, &mut self.world) {
                let coordinator = &mut self.coordinators[id];
                if coordinator.running && !node.cut_from.contains(&id) {
                    coordinator.timed(|control| control.received(LinkId(nth as u64), message, now));
                }
            }
        }
    }

    fn step_coordinator(&mut self, id: usize) {
        let (now, mut outputs) = (self.now, Vec::new());
        let coordinator = &mut self.coordinators[id];
        let known = if self.cut_off == Some(id) { coordinator.applied } else { self.log.len() };
        for command in &self.log[std::mem::replace(&mut coordinator.applied, known)..known] {
            coordinator.timed(|control| control.apply(command, now));
        }
        let next: Moment = coordinator.timed(|control| control.poll(now, &mut outputs));
        assert!(next > now.moment, "a driver would spin");
        for output in outputs {
            self.carry_out(id, output);
        }
    }

    fn carry_out(&mut self, from: usize, output: Output) {
        let now = self.now;
        match output {
            Output::Send(link, message) => {
                self.frames += 1;
                if self.encode {
                    self.coordinators[from].timed(|_| postcard::to_stdvec(&message).unwrap());
                }
                let node = &mut self.nodes[link.0 as usize];
                if node.running && !node.cut_from.contains(&from) {
                    node.receive(message);
                } else {
                    self.coordinators[from].control.closed(link);
                }
            }
            Output::Propose(_) | Output::Gossip(_) if self.cut_off == Some(from) => {}
            Output::Propose(command) => self.uncommitted.push_back(command),
            Output::Gossip(gossip) => {
                for (id, other) in self.coordinators.iter_mut().enumerate() {
                    let is_apart = [from, id].iter().all(|it| self.apart.contains(it));
                    if other.running && self.cut_off != Some(id) && !is_apart {
                        other.timed(|control| control.gossip(gossip.clone(), now));
                    }
                }
            }
            Output::HandOver(successors) => {
                self.hand_overs += 1;
                if !self.hand_overs_fail {
                    self.elect(successors[0] as usize);
                }
            }
            Output::Probe(probe) => {
                if let Some((incarnation, Notice::Released)) = probe.notice {
                    self.released.insert(incarnation);
                }
                if let Some((incarnation, answer)) = probe.answer.clone()
                    && self.questions.get(&incarnation) == Some(&answer.question)
                {
                    self.questions.remove(&incarnation);
                    self.answers.insert(incarnation, answer.objection);
                }
                let mut hosts = (1..).zip(&self.world.servers);
                let alias = self.aliases.iter().find(|(alias, _)| *alias == probe.address);
                let address = alias.map_or(&probe.address, |(_, own)| own);
                let found = hosts.find(|(host, s)| {
                    [&s.address, &format!("127.0.0.{host}:7200")].contains(&address) && s.answers
                });
                let result = found.map_or(Probed::Unreachable, |(host, server)| Probed::Found {
                    incarnation: server.incarnation,
                    region_bytes: server.region_bytes,
                    resolved: self.has_names.then(|| ([127, 0, 0, host], 7200).into()),
                    leaving: false,
                    rack: server.rack,
                    release: hotshard_wire::Release::THIS,
                    question: self.questions.get(&server.incarnation).copied(),
                });
                self.coordinators[from].control.probed(probe, result, now);
            }
        }
    }
}
