//! Drives the real [`Node`] of each bidder, in turns that can be paused or killed at any step.
//!
//! As in the library, a node has two threads: the member's, and that of its detached reader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hotshard_format::time::{Moment, Now};
use hotshard_map::Counters;
use hotshard_node::{
    Config, Deadline, Done, Io, Job, LinkId, Mirror, Node, Note, Phase, Sockets, Ticket,
};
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
    Notes(Vec<Note>),
}

/// One of a node's threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Half {
    Member,
    Reader,
}

pub enum Output {
    Dial(LinkId, Host, Identity),
    Close(LinkId),
    Frame(LinkId, Vec<u8>),
    Complete(Ticket, Done),
    /// With whether they are urgent.
    Notes(Vec<Note>, bool),
}

#[derive(Default)]
struct Outputs(VecDeque<Output>, Undelivered);

/// For the links to memory servers, in a plan with a network.
type Undelivered = Vec<(LinkId, usize)>;

impl Sockets for Outputs {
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

    fn undelivered(&self, link: LinkId) -> Option<usize> {
        self.1.iter().find(|it| it.0 == link).map(|it| it.1)
    }
}

impl Io for Outputs {
    fn complete(&mut self, ticket: Ticket, done: Done) {
        self.0.push_back(Output::Complete(ticket, done));
    }

    fn post(&mut self, notes: Vec<Note>, is_urgent: bool) {
        self.0.push_back(Output::Notes(notes, is_urgent));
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
    /// When its next turn is due.
    due: Nanos,
    /// Only the member's thread has these. The second is a thread that goes on during the pause that ends then.
    reader: Option<Box<Self>>,
    pub spared: Option<(Half, Nanos)>,
}

impl NodeProcess {
    fn new(node: Node, mirror: Arc<Mirror>, reader: Option<Box<Self>>) -> Box<Self> {
        let (inbox, stale_reading, busy_until, held_up_until, unsent) = Default::default();
        let (sockets, links, counted, due, spared) = Default::default();
        Box::new(Self {
            node,
            mirror,
            inbox,
            stale_reading,
            busy_until,
            held_up_until,
            unsent,
            sockets,
            links,
            counted,
            due,
            reader,
            spared,
        })
    }

    fn half(&mut self, half: Half) -> &mut Self {
        match half {
            Half::Member => self,
            Half::Reader => self.reader.as_mut().expect("a member has a reader"),
        }
    }

    /// The member, and its detached reader if that could read by the map that it has now.
    pub fn readers(&self) -> impl Iterator<Item = &Node> {
        let is_told = |it: &&Self| !it.inbox.iter().any(|input| matches!(input, Input::Notes(_)));
        let reader = self.reader.as_deref().filter(is_told);
        [self].into_iter().chain(reader).map(|it| &it.node).filter(|node| node.has_seat())
    }

    /// Of both threads.
    pub fn unsent_frames(&self) -> impl Iterator<Item = (Option<SocketId>, &Vec<u8>)> {
        [self].into_iter().chain(self.reader.as_deref()).flat_map(|thread| {
            thread.unsent.0.iter().filter_map(|output| match output {
                Output::Frame(link, body) => Some((thread.socket(*link), body)),
                _ => None,
            })
        })
    }

    fn socket(&self, link: LinkId) -> Option<SocketId> {
        self.sockets.get(&link).copied()
    }

    /// The next turn will use this reading, however late it comes.
    pub fn read_clock(&mut self, now: Now) {
        self.reader.iter_mut().for_each(|reader| reader.read_clock(now));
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
        let reader = node.detachable_reader();
        let mut reader = NodeProcess::new(reader, mirror.clone(), None);
        reader.due = Nanos::MAX;
        self.nodes[n] = Some(NodeProcess::new(node, mirror, Some(reader)));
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
        let Some(process) = &mut self.nodes[n] else { return };
        let is_readers = match &input {
            Input::Packet(socket, _) => process.half(Half::Reader).links.contains_key(&socket.0),
            Input::Job(_, job, _) => matches!(job, Job::Lookups(_)) && process.mirror.is_detached(),
            Input::Leave | Input::Notes(_) => false,
        };
        self.give_thread(n, if is_readers { Half::Reader } else { Half::Member }, input, true);
    }

    fn give_thread(&mut self, n: usize, half: Half, input: Input, wakes: bool) {
        let Some(thread) = self.nodes[n].as_mut().map(|it| it.half(half)) else { return };
        thread.inbox.push(input);
        if wakes {
            let due = self.queue.now() + self.dice.between(MICRO, self.setup.reaction);
            thread.due = thread.due.min(due.max(thread.busy_until));
            self.queue.wake(Host::Node(n), thread.due);
        }
    }

    /// Whether this thread of the node can take a step now.
    fn runs(&self, n: usize, half: Half) -> bool {
        let spared = Some((half, self.paused_until(Host::Node(n))));
        self.is_running(Host::Node(n))
            || self.nodes[n].as_ref().is_some_and(|it| it.spared == spared)
    }

    /// Gives a turn to each of the node's threads that is due.
    pub(crate) fn node_turn(&mut self, n: usize) {
        let (host, now) = (Host::Node(n), self.now());
        if let Some(process) = self.nodes[n].as_mut()
            && process.half(Half::Reader).due > now
        {
            process.due = now;
        }
        for half in [Half::Member, Half::Reader] {
            let Some(due) = self.nodes[n].as_mut().map(|it| it.half(half).due) else { return };
            if !self.runs(n, half) {
                self.queue.wake(host, self.paused_until(host));
            } else if due <= now {
                self.thread_turn(n, half);
            } else if due < Nanos::MAX {
                self.queue.wake(host, due);
            }
        }
    }

    fn thread_turn(&mut self, n: usize, half: Half) {
        let host = Host::Node(n);
        self.send_output(n, half, usize::MAX);
        let Some(mut process) = self.nodes[n].take() else { return };
        let was_detached = process.mirror.is_detached();
        let thread = process.half(half);
        let fresh = (self.clock(host), thread.inbox.len());
        let (now, arrived) = thread.stale_reading.take().unwrap_or(fresh);
        let mut inbox = std::mem::take(&mut thread.inbox);
        self.tracer.running(host);
        for input in inbox.drain(..arrived) {
            self.feed(thread, input, now);
        }
        let spent = Duration::from_nanos(self.setup.cost * arrived as Nanos);
        thread.node.add_busy(spent);
        if self.setup.network.is_some() {
            thread.unsent.1.clear();
            for (&link, &socket) in &thread.sockets {
                if matches!(self.net.remote(socket), Host::Server(_)) {
                    thread.unsent.1.push((link, self.net.socket(socket).tcp.undelivered()));
                }
            }
        }
        let next = thread.node.poll(now, &mut thread.unsent);
        let next =
            if next == Moment::NEVER { Nanos::MAX } else { self.clocks[host.index()].when(next) };
        let next = if inbox.is_empty() { next } else { 0 };
        let steps = arrived + thread.unsent.0.len();
        let busy_until = self.now() + self.setup.work * steps as Nanos;
        (thread.busy_until, thread.due) =
            (busy_until, next.max(self.now() + 10 * MICRO).max(busy_until));
        if thread.due < Nanos::MAX {
            self.queue.wake(host, thread.due);
        }
        thread.inbox = inbox;
        thread.node.audit();
        thread.node.strains().for_each(|strain| self.tally.add(strain, 1));
        if busy_until > self.now() + 5 * MILLI {
            process.held_up_until = process.held_up_until.max(busy_until);
        }
        if process.mirror.is_detached() != was_detached {
            self.tally.add(if was_detached { "attachments" } else { "detachments" }, 1);
        }
        self.nodes[n] = Some(process);

        if half == Half::Member {
            self.run_ledger_disk();
            self.check_exclusive(n);
            self.check_writer(n);
        }
        self.watch_for_cues(n);
        if self.runs(n, half) {
            self.send_output(n, half, usize::MAX);
            self.exit_if_left(n);
        }
    }

    fn feed(&mut self, process: &mut NodeProcess, input: Input, now: Now) {
        let (socket, packet) = match input {
            Input::Job(ticket, job, by) => return process.node.submit(ticket, job, by, now),
            Input::Leave => return process.node.leave(),
            Input::Notes(notes) => {
                return notes.into_iter().for_each(|note| process.node.noted(note, now));
            }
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
        self.send_output(n, Half::Member, most);
        if let Some(unsent @ 1..) =
            self.nodes[n].as_mut().map(|it| it.half(Half::Reader).unsent.0.len())
        {
            let most = self.dice.below(unsent + 1);
            self.send_output(n, Half::Reader, most);
        }
    }

    fn send_output(&mut self, n: usize, half: Half, most: usize) {
        for _ in 0..most {
            let Some(thread) = self.nodes[n].as_mut().map(|it| it.half(half)) else { return };
            match thread.unsent.0.pop_front() {
                None => return,
                Some(Output::Dial(link, to, identity)) => {
                    let socket = self.dial(Host::Node(n), to, identity);
                    self.nodes[n].as_mut().expect("seen above").half(half).bind(link, socket);
                }
                Some(Output::Close(link)) => {
                    if let Some(socket) = thread.unbind(link) {
                        self.close(socket, 0);
                    }
                }
                Some(Output::Frame(link, body)) => {
                    if let Some(socket) = thread.socket(link) {
                        self.send(socket, Packet::Frame(body));
                    }
                }
                Some(Output::Complete(ticket, done)) => self.job_ended(ticket, done),
                Some(Output::Notes(notes, is_urgent)) => {
                    let other = if half == Half::Member { Half::Reader } else { Half::Member };
                    self.give_thread(n, other, Input::Notes(notes), is_urgent);
                }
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
