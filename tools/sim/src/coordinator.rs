//! Drives the real [`Control`] of each coordinator.

use hotshard_control::{Config, Control, Gossip, LinkId, Output, Probe, Probed, Seed};
use hotshard_map::ToNode;
use hotshard_wire::{Identity, Role};

use crate::dice::{MICRO, SECOND};
use crate::host::{COORDINATORS, Host};
use crate::net::{Packet, SocketId};
use crate::world::{Event, World};

pub struct Coordinator {
    pub control: Control,
    /// Tells this process from the host's earlier ones.
    process: u64,
    pub applied: usize,
    pub caught_up: bool,
    pub leading: bool,
}

impl World {
    pub(crate) fn start_coordinator(&mut self, c: usize) {
        let setup = self.setup;
        let stewards = setup.nodes as u64 - u64::from(setup.guest);
        // A cluster that waits for all its nodes has moved no shard, so the planner may move any.
        let awaited = if self.dice.percent(60) { stewards } else { self.dice.between(1, stewards) };
        let config = Config {
            shards: setup.shards,
            segment_bytes: setup.segment_bytes,
            first_buckets: setup.first_buckets,
            servers: (0..setup.servers).map(|s| Host::Server(s).to_string()).collect(),
            nodes: awaited as u32,
            policy: setup.policy,
            ..Config::default()
        };
        let random = [self.dice.any(), self.dice.any()];
        let seed = Seed { id: c as u64, voters: COORDINATORS as u8, random };
        let disk_is_lost = self.dice.percent(20);
        let (applied, state) =
            if disk_is_lost { self.raft.oldest.clone() } else { self.raft.stored[c].clone() };
        let control = Control::new(seed, config, state, self.clock(Host::Coordinator(c)));
        let process = self.dice.any();
        self.coordinators[c] =
            Some(Coordinator { control, process, applied, caught_up: false, leading: false });
    }

    pub(crate) fn stop_coordinator(&mut self, c: usize) {
        self.coordinators[c] = None;
        self.raft.leader.take_if(|leader| *leader == c);
    }

    pub(crate) fn coordinator_receives(&mut self, c: usize, socket: SocketId, packet: Packet) {
        let (host, link) = (Host::Coordinator(c), LinkId(socket.0 as u64));
        let now = self.clock(host);
        let Some(Coordinator { control, .. }) = &mut self.coordinators[c] else { return };
        match packet {
            Packet::Hello(_) => {
                self.send(socket, Packet::Welcome(Identity::anonymous(Role::Coordinator)));
            }
            Packet::Frame(body) => {
                control.received(link, postcard::from_bytes(&body).expect("a node's message"), now);
            }
            Packet::Closed => control.ended(link, now),
            Packet::Welcome(_) | Packet::Progress => {
                unreachable!("a coordinator got {packet:?}")
            }
        }
        self.queue.wake(host, self.now() + 20 * MICRO);
    }

    pub(crate) fn coordinator_turn(&mut self, c: usize) {
        let host = Host::Coordinator(c);
        let now = self.clock(host);
        let sync_time = std::time::Duration::from_nanos(self.majority_sync());
        let Some(coordinator) = &mut self.coordinators[c] else { return };
        coordinator.control.set_sync_time(sync_time);
        let (process, mut outputs) = (coordinator.process, Vec::new());
        let next = self.clocks[host.index()].when(coordinator.control.poll(now, &mut outputs));
        self.queue.wake(host, next.max(self.now() + 20 * MICRO));
        for output in outputs {
            match output {
                Output::Send(link, message) => self.tell_node(SocketId(link.0 as usize), &message),
                Output::Propose(command) => self.propose(c, command),
                Output::Gossip(gossip) => self.spread_gossip(c, &gossip),
                Output::HandOver(successors) => self.hand_over_lead(c, &successors),
                Output::Probe(probe) => {
                    let delay = self.latency();
                    self.queue.after(delay, Event::Probe(c, process, probe));
                }
            }
        }
    }

    pub(crate) fn tell_node(&mut self, socket: SocketId, message: &ToNode) {
        if let ToNode::Advice(advice) = message {
            advice.iter().for_each(|advice| self.planner_advised(advice));
        }
        self.tally.add("segments closed for a table", matches!(message, ToNode::Close(_)).into());
        let body = postcard::to_stdvec(message).expect("a vector takes any message");
        self.send(socket, Packet::Frame(body));
    }

    /// Gossip across a partition is lost, or arrives when the partition ends.
    fn spread_gossip(&mut self, from: usize, gossip: &Gossip) {
        for to in (0..COORDINATORS).filter(|&to| to != from) {
            let cut_until = self.net.cut_until(Host::Coordinator(from), Host::Coordinator(to));
            if cut_until <= self.now() || self.dice.percent(20) {
                let due = cut_until.max(self.now()) + self.latency();
                self.queue.at(due, Event::Gossip(to, gossip.clone()));
            }
        }
    }

    pub(crate) fn hear_gossip(&mut self, c: usize, gossip: Gossip) {
        let host = Host::Coordinator(c);
        if self.paused_until(host) > self.now() {
            return self.queue.at(self.paused_until(host), Event::Gossip(c, gossip));
        }
        let now = self.clock(host);
        if let Some(coordinator) = &mut self.coordinators[c] {
            coordinator.control.gossip(gossip, now);
            self.queue.wake(host, self.now() + 20 * MICRO);
        }
    }

    pub(crate) fn probe(&mut self, c: usize, process: u64, probe: Probe) {
        let target = Host::parse(&probe.address);
        let Host::Server(s) = target else { panic!("{target} is probed") };
        // On a network, a probe outlasts a short pause.
        let paused_for = self.paused_until(target).saturating_sub(self.now());
        let longest_pause = if self.setup.network.is_some() { SECOND } else { 0 };
        let exchange = self.modelled_exchange(Host::Coordinator(c), target);
        let answers = self.net.connects(Host::Coordinator(c), target, self.now())
            && paused_for <= longest_pause
            && exchange.is_some();
        let (result, delay) = match &mut self.servers[s] {
            Some(server) if answers => {
                let found = server.claim(probe.cluster, self.setup.label(target));
                let detour = 2 * self.detour([Host::Coordinator(c), target]);
                (found, self.latency() + detour + paused_for + exchange.unwrap_or_default())
            }
            _ => (Probed::Unreachable, if answers { self.latency() } else { SECOND }),
        };
        self.queue.after(delay, Event::Probed(c, process, probe, result));
    }

    pub(crate) fn probed(&mut self, c: usize, process: u64, probe: Probe, result: Probed) {
        let host = Host::Coordinator(c);
        if self.paused_until(host) > self.now() {
            let later = Event::Probed(c, process, probe, result);
            return self.queue.at(self.paused_until(host), later);
        }
        let now = self.clock(host);
        if let Some(coordinator) = self.coordinators[c].as_mut().filter(|c| c.process == process) {
            coordinator.control.probed(probe, result, now);
            self.queue.wake(host, self.now());
        }
    }
}
