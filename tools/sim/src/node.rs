//! Drives the real [`Node`] of each bidder, in turns that can be paused or killed at any step.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hotshard_format::time::Now;
use hotshard_map::Counters;
use hotshard_node::{Config, Deadline, Done, Io, Job, LinkId, Mirror, Node, Phase, Ticket};
use hotshard_wire::{Identity, frame};
use rustc_hash::FxHashMap;

use crate::dice::{MICRO, MILLI, Nanos};
use crate::host::{COORDINATORS, Host};
use crate::net::{Packet, SocketId};
use crate::world::World;

#[allow(clippy::large_enum_variant)]
pub enum Input {
    Packet(SocketId, Packet),
    Job(Ticket, Job, Deadline),
    Leave,
}

pub enum Output {
    Dial(LinkId, Host, Identity),
    Close(LinkId),
    Frame(LinkId, Vec<u8>),
    Complete(Ticket, Done),
}

#[derive(Default)]
struct Outputs(VecDeque<Output>, Undelivered);

/// For the links to memory servers, in a plan with a network.
type Undelivered = Vec<(LinkId, usize)>;

impl Io for Outputs {
    fn dial(&mut self, link: LinkId, address: &str, local: Identity) {
        self.0.push_back(Output::Dial(link, Host::parse(address), local));
    }

    fn close(&mut self, link: LinkId) {
        self.0.push_back(Output::Close(link));
    }

    fn send(&mut self, link: LinkId, mut frames: &[u8]) {
        self.1.iter_mut().filter(|it| it.0 == link).for_each(|it| it.1 += frames.len());
        while !frames.is_empty() {
            let body = frame::take(&mut frames, frame::MAX_BODY).ok().flatten();
            self.0.push_back(Output::Frame(link, body.expect("a node sends whole frames").into()));
        }
    }

    fn complete(&mut self, ticket: Ticket, done: Done) {
        self.0.push_back(Output::Complete(ticket, done));
    }

    fn undelivered(&self, link: LinkId) -> Option<usize> {
        self.1.iter().find(|it| it.0 == link).map(|it| it.1)
    }
}

pub struct NodeProcess {
    pub node: Node,
    pub mirror: Arc<Mirror>,
    inbox: Vec<Input>,
    /// A clock reading from before a pause, and how many inputs had arrived by then.
    stale_reading: Option<(Now, usize)>,
    /// It is at work on its last turn until then.
    busy_until: Nanos,
    /// The end of its last turn that took as long as a pause.
    pub held_up_until: Nanos,
    unsent: Outputs,
    sockets: FxHashMap<LinkId, SocketId>,
    links: FxHashMap<usize, LinkId>,
    /// Its counters before the present turn.
    pub counted: Counters,
}

impl NodeProcess {
    pub fn unsent(&self) -> impl Iterator<Item = &Output> {
        self.unsent.0.iter()
    }

    pub fn socket(&self, link: LinkId) -> Option<SocketId> {
        self.sockets.get(&link).copied()
    }

    /// The next turn will use this reading, however late it comes.
    pub fn read_clock(&mut self, now: Now) {
        if self.unsent.0.is_empty() {
            self.stale_reading.get_or_insert((now, self.inbox.len()));
        }
    }

    fn bind(&mut self, link: LinkId, socket: SocketId) {
        self.sockets.insert(link, socket);
        self.links.insert(socket.0, link);
    }

    fn unbind(&mut self, link: LinkId) -> Option<SocketId> {
        self.sockets.remove(&link).inspect(|socket| _ = self.links.remove(&socket.0))
    }
}

impl World {
    pub(crate) fn start_node(&mut self, n: usize) {
        let is_guest = self.setup.guest && n == self.setup.nodes - 1;
        // A guest has either no memory at all, or memory for copies only.
        let no_shards = is_guest && self.setup.nodes > 3;
        let config = Config {
            redis_address: None,
            address: Host::Node(n).to_string(),
            coordinators: (0..COORDINATORS).map(|c| Host::Coordinator(c).to_string()).collect(),
            memory_budget: if is_guest && !no_shards { 0 } else { self.setup.node_memory },
            no_shards,
            rack: self.setup.label(Host::Node(n)),
            remember_ids_for: Duration::from_nanos(self.setup.id_memory),
            tuning: self.setup.tuning,
        };
        let mirror = Arc::new(Mirror::default());
        let mut node = Node::new(config, mirror.clone(), self.dice.any());
        self.follower_for(n).into_iter().for_each(|follower| node.attach(follower));
        self.nodes[n] = Some(Box::new(NodeProcess {
            node,
            mirror,
            inbox: Vec::new(),
            stale_reading: None,
            busy_until: 0,
            held_up_until: 0,
            unsent: Outputs::default(),
            sockets: FxHashMap::default(),
            links: FxHashMap::default(),
            counted: Counters::default(),
        }));
    }

    pub(crate) fn stop_node(&mut self, n: usize) {
        if let Some(process) = self.nodes[n].take() {
            self.tally.add_counters(&process.node.status().counters);
            self.abandon_jobs(n);
        }
    }

    pub(crate) fn node_receives(&mut self, n: usize, socket: SocketId, packet: Packet) {
        self.give_node(n, Input::Packet(socket, packet));
    }

    pub(crate) fn give_node(&mut self, n: usize, input: Input) {
        if let Some(process) = &mut self.nodes[n] {
            process.inbox.push(input);
            let due = self.queue.now() + self.dice.between(MICRO, self.setup.reaction);
            self.queue.wake(Host::Node(n), due.max(process.busy_until));
        }
    }

    pub(crate) fn node_turn(&mut self, n: usize) {
        let host = Host::Node(n);
        self.send_output(n, usize::MAX);
        let Some(mut process) = self.nodes[n].take() else { return };
        let fresh = (self.clock(host), process.inbox.len());
        let (now, arrived) = process.stale_reading.take().unwrap_or(fresh);
        let mut inbox = std::mem::take(&mut process.inbox);
        self.tracer.running(host);
        for input in inbox.drain(..arrived) {
            self.feed(&mut process, input, now);
        }
        let spent = Duration::from_nanos(self.setup.cost * arrived as Nanos);
        process.node.add_busy(spent);
        if self.setup.network.is_some() {
            process.unsent.1.clear();
            for (&link, &socket) in &process.sockets {
                if matches!(self.net.remote(socket), Host::Server(_)) {
                    process.unsent.1.push((link, self.net.socket(socket).tcp.undelivered()));
                }
            }
        }
        let next = process.node.poll(now, &mut process.unsent);
        let next = self.clocks[host.index()].when(next);
        let next = if inbox.is_empty() { next } else { 0 };
        let steps = arrived + process.unsent.0.len();
        process.busy_until = self.now() + self.setup.work * steps as Nanos;
        if process.busy_until > self.now() + 5 * MILLI {
            process.held_up_until = process.busy_until;
        }
        self.queue.wake(host, next.max(self.now() + 10 * MICRO).max(process.busy_until));
        process.inbox = inbox;
        process.node.audit();
        process.node.strains().for_each(|strain| self.tally.add(strain, 1));
        self.nodes[n] = Some(process);

        self.run_ledger_disk();
        self.check_exclusive(n);
        self.check_writer(n);
        self.watch_for_cues(n);
        if self.is_running(host) {
            self.send_output(n, usize::MAX);
            self.exit_if_left(n);
        }
    }

    fn feed(&mut self, process: &mut NodeProcess, input: Input, now: Now) {
        let (socket, packet) = match input {
            Input::Job(ticket, job, by) => return process.node.submit(ticket, job, by, now),
            Input::Leave => return process.node.leave(),
            Input::Packet(socket, packet) => (socket, packet),
        };
        match (packet, process.links.get(&socket.0).copied()) {
            (Packet::Hello(remote), _) => {
                self.send(socket, Packet::Welcome(process.node.identity()));
                match process.node.accepted(remote, now) {
                    Some(link) => {
                        process.bind(link, socket);
                    }
                    None => self.close(socket, 0),
                }
            }
            (Packet::Welcome(remote), Some(link)) => {
                process.node.connected(link, remote, now);
            }
            (Packet::Frame(body), Some(link)) => process.node.received(link, &body, now),
            (Packet::Progress, Some(link)) => process.node.progressed(link, now),
            (Packet::Closed, Some(link)) => {
                process.unbind(link);
                process.node.closed(link, now);
            }
            (_, None) => {}
        }
    }

    /// Sends a random part of what the node has made, as if it were stopped in the middle.
    pub(crate) fn send_some_output(&mut self, n: usize) {
        let unsent = self.nodes[n].as_ref().map_or(0, |process| process.unsent.0.len());
        let most = self.dice.below(unsent + 1);
        self.send_output(n, most);
    }

    fn send_output(&mut self, n: usize, most: usize) {
        for _ in 0..most {
            let Some(process) = &mut self.nodes[n] else { return };
            match process.unsent.0.pop_front() {
                None => return,
                Some(Output::Dial(link, to, identity)) => {
                    let socket = self.dial(Host::Node(n), to, identity);
                    self.nodes[n].as_mut().expect("seen above").bind(link, socket);
                }
                Some(Output::Close(link)) => {
                    if let Some(socket) = process.unbind(link) {
                        self.close(socket, 0);
                    }
                }
                Some(Output::Frame(link, body)) => {
                    if let Some(socket) = process.socket(link) {
                        self.send(socket, Packet::Frame(body));
                    }
                }
                Some(Output::Complete(ticket, done)) => self.job_ended(ticket, done),
            }
        }
    }

    fn exit_if_left(&mut self, n: usize) {
        if self.phase(n) == Some(Phase::Left) {
            self.trace(format_args!("node{n} has left"));
            self.tally.add("departures", 1);
            self.faults.leaving[n] = false;
            let down = self.dice.spread(MILLI, 500 * MILLI);
            self.restart(Host::Node(n), down);
        }
    }

    pub(crate) fn phase(&self, n: usize) -> Option<Phase> {
        Some(self.nodes[n].as_ref()?.node.status().phase)
    }
}
