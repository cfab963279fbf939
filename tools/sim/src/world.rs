//! The whole of a run's state, and the loop that moves it.

use hotshard_control::{Gossip, Probe, Probed};
use hotshard_format::time::Now;
use hotshard_map::Map;

use crate::calm::Calm;
use crate::coordinator::Coordinator;
use crate::dice::{Dice, Nanos};
use crate::faults::Faults;
use crate::host::{COORDINATORS, Clock, HOSTS, Host};
use crate::ledger::Ledger;
use crate::net::{Net, SocketId};
use crate::network::Parcel;
use crate::node::NodeProcess;
use crate::plan::{Fault, Plan, Setup};
use crate::queue::{Due, Queue};
use crate::raft::Raft;
use crate::repeats::Repeats;
use crate::report::{Check, Failure, Tally};
use crate::server::Server;
use crate::trace::Tracer;
use crate::traffic::{Bidder, Loader, Puts, Shift};
use crate::workload::{Rush, Workload};

pub enum Event {
    Arrival(SocketId),
    /// A packet comes to its receiver's port, and has passed it.
    AtPort(Parcel),
    Parcel(Parcel),
    /// The timer of this socket's TCP may be due.
    Retransmit(SocketId),
    /// The host's process pauses briefly.
    Hiccup(Host),
    Start(Host),
    /// The plan's scene at this index is due.
    Scene(usize),
    Fault(Host, Fault),
    /// An operator repeats the request to drain this host.
    Drain(Host),
    /// A client begins a job.
    Job,
    /// A client in a rush begins one.
    Rush(Rush),
    Load(Shift<Loader>),
    Bid(Shift<Bidder>),
    /// A client repeats the write with an id that was first sent in this place.
    Repeat(usize),
    /// A caller's thread goes on with this job.
    Caller(usize),
    RaftTick,
    Commit,
    Apply(usize),
    Gossip(usize, Gossip),
    /// A probe, from the given process of a coordinator, reaches its server.
    Probe(usize, u64, Probe),
    Probed(usize, u64, Probe, Probed),
}

pub struct World {
    pub setup: Setup,
    pub dice: Dice,
    pub queue: Queue<Event>,
    pub net: Net,
    pub clocks: [Clock; HOSTS],
    /// `None` while the process is down. Each turn takes one out, and a node is too large to copy.
    pub nodes: Vec<Option<Box<NodeProcess>>>,
    pub servers: Vec<Option<Server>>,
    pub coordinators: [Option<Coordinator>; COORDINATORS],
    pub raft: Raft,
    /// The map as it was before the change that is being committed.
    pub map_before: Map,
    pub faults: Faults,
    pub workload: Workload,
    pub puts: Puts,
    pub calm: Calm,
    pub repeats: Repeats,
    pub ledger: Ledger,
    pub feed: crate::feed::Feed,
    pub tracer: Tracer,
    pub tally: Tally,
    pub failure: Option<Failure>,
}

impl World {
    pub fn new(plan: &Plan, tracer: Tracer) -> Self {
        let (setup, mut dice) = (plan.setup, Dice::new(plan.seed));
        let mut world = Self {
            setup,
            queue: Queue::new(),
            net: Net::new(),
            clocks: std::array::from_fn(|_| Clock::new(&mut dice, setup.drift)),
            nodes: (0..setup.nodes).map(|_| None).collect(),
            servers: (0..setup.servers).map(|_| None).collect(),
            coordinators: [const { None }; COORDINATORS],
            raft: Raft::default(),
            map_before: Map::default(),
            faults: Faults::new(plan.scenes.clone()),
            workload: Workload::new(plan),
            puts: Puts::default(),
            calm: Calm::new(plan),
            repeats: Repeats::new(plan),
            ledger: Ledger::default(),
            feed: crate::feed::Feed::new(plan.seed),
            tracer,
            tally: Tally::default(),
            failure: None,
            dice,
        };
        for host in setup.hosts().iter() {
            let delay = world.dice.between(0, 20 * setup.latency);
            world.queue.after(delay, Event::Start(host));
            world.await_hiccup(host, delay);
        }
        for &(at, host, fault) in &plan.prologue {
            world.queue.at(at, Event::Fault(host, fault));
        }
        world.queue.after(0, Event::RaftTick);
        world
    }

    pub fn now(&self) -> Nanos {
        self.queue.now()
    }

    /// What the host's clocks show.
    pub fn clock(&self, host: Host) -> Now {
        self.clocks[host.index()].read(self.now())
    }

    /// The newest map that is committed.
    pub fn map(&self) -> &Map {
        self.raft.state.map()
    }

    pub fn is_up(&self, host: Host) -> bool {
        match host {
            Host::Node(n) => self.nodes[n].is_some(),
            Host::Server(s) => self.servers[s].is_some(),
            Host::Coordinator(c) => self.coordinators[c].is_some(),
        }
    }

    pub fn paused_until(&self, host: Host) -> Nanos {
        self.faults.paused_until[host.index()]
    }

    pub fn is_running(&self, host: Host) -> bool {
        self.is_up(host) && self.paused_until(host) <= self.now()
    }

    /// Ends the run. Only the first failure is kept.
    pub fn fail(&mut self, check: Check, detail: String) {
        let at = self.now();
        self.failure.get_or_insert(Failure { check, at, detail });
    }

    /// Lets `span` pass.
    pub fn run_for(&mut self, span: Nanos) -> Result<(), Failure> {
        let limit = self.now() + span;
        while self.failure.is_none() {
            let Some(due) = self.queue.advance(limit) else { break };
            self.tally.events += 1;
            self.tracer.time_is(self.now());
            match due {
                Due::Event(event) => self.dispatch(event),
                Due::Alarm(host) => self.ring(host),
            }
        }
        self.failure.take().map_or(Ok(()), Err)
    }

    fn ring(&mut self, host: Host) {
        match host {
            Host::Node(n) => self.node_turn(n),
            _ if self.paused_until(host) > self.now() => {
                self.queue.wake(host, self.paused_until(host));
            }
            Host::Server(s) => self.close_idle_links(s),
            Host::Coordinator(c) => self.coordinator_turn(c),
        }
    }

    fn dispatch(&mut self, event: Event) {
        match event {
            Event::Arrival(socket) => self.arrive(socket),
            Event::AtPort(parcel) => self.parcel_reaches_port(parcel),
            Event::Parcel(parcel) => self.parcel_arrives(parcel),
            Event::Retransmit(socket) => self.retransmit(socket),
            Event::Hiccup(host) => self.hiccup(host),
            Event::Start(host) => self.start(host),
            Event::Scene(index) => self.scene_is_due(index),
            Event::Fault(host, fault) => self.inflict(host, fault),
            Event::Drain(host) => self.drain(host),
            Event::Job => self.next_job(),
            Event::Rush(rush) => self.rush(rush),
            Event::Load(shift) => self.load(shift),
            Event::Bid(shift) => self.bid(shift),
            Event::Repeat(place) if self.workload.rate.is_some() => self.repeat(place),
            Event::Repeat(_) => {}
            Event::Caller(job) => self.caller_goes_on(job),
            Event::RaftTick => self.raft_tick(),
            Event::Commit => self.commit(),
            Event::Apply(c) => self.apply(c),
            Event::Gossip(c, gossip) => self.hear_gossip(c, gossip),
            Event::Probe(c, process, probe) => self.probe(c, process, probe),
            Event::Probed(c, process, probe, result) => self.probed(c, process, probe, result),
        }
    }

    fn start(&mut self, host: Host) {
        self.trace(format_args!("{host} starts"));
        match host {
            Host::Node(n) => self.start_node(n),
            Host::Server(s) => self.start_server(s),
            Host::Coordinator(c) => self.start_coordinator(c),
        }
        self.queue.wake(host, self.now());
    }

    /// Ends the host's process, and starts another after `down`.
    pub fn restart(&mut self, host: Host, down: Nanos) {
        match host {
            Host::Node(n) => self.stop_node(n),
            Host::Server(s) => self.servers[s] = None,
            Host::Coordinator(c) => self.stop_coordinator(c),
        }
        self.faults.paused_until[host.index()] = 0;
        for socket in self.net.open_on(host) {
            self.close(socket, 0);
        }
        self.queue.after(down, Event::Start(host));
    }
}
