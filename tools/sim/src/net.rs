//! Links: ordered streams of frames that can stall, arrive late, and break at one end at a time.

use std::collections::VecDeque;

use hotshard_wire::{Identity, frame, handshake};

use crate::dice::{MILLI, Nanos, SECOND};
use crate::host::{HOSTS, Host, MOST_SERVERS};
use crate::network::{Fabric, Tcp};
use crate::world::{Event, World};

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(pub usize);

impl SocketId {
    pub fn other_end(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub enum Packet {
    /// The dialer's half of the handshake.
    Hello(Identity),
    /// The acceptor's half.
    Welcome(Identity),
    Frame(Vec<u8>),
    /// Bytes have come that do not end a frame.
    Progress,
    Closed,
}

impl Packet {
    /// What it takes of a stream.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Hello(_) | Self::Welcome(_) => handshake::PADDING as u64,
            Self::Frame(body) => (frame::PREFIX + body.len()) as u64,
            Self::Progress | Self::Closed => 1,
        }
    }
}

pub struct Socket {
    pub host: Host,
    /// Whether a process has it open.
    pub open: bool,
    /// Nothing reaches it until then. It does not look idle meanwhile, as if bytes trickled in.
    pub held_until: Nanos,
    inbound: VecDeque<(Nanos, Packet)>,
    /// What it sends, in a plan with a network.
    pub tcp: Tcp,
    /// It hears of the other end's closing only then.
    hears_close_at: Nanos,
}

pub struct Net {
    sockets: Vec<Socket>,
    pub fabric: Fabric,
    /// By sender and receiver.
    cut_until: [[Nanos; HOSTS]; HOSTS],
    /// When each memory server's network is free again, for what it is sent and for what it sends.
    free_at: [[Nanos; 2]; MOST_SERVERS],
}

impl Net {
    pub fn new() -> Self {
        Self {
            sockets: Vec::new(),
            fabric: Fabric::new(),
            cut_until: [[0; HOSTS]; HOSTS],
            free_at: Default::default(),
        }
    }

    pub fn socket(&mut self, id: SocketId) -> &mut Socket {
        &mut self.sockets[id.0]
    }

    /// The host at the other end.
    pub fn remote(&self, id: SocketId) -> Host {
        self.sockets[id.other_end().0].host
    }

    pub fn open_on(&self, host: Host) -> Vec<SocketId> {
        let all = (0..).map(SocketId).zip(&self.sockets);
        all.filter(|(_, socket)| socket.open && socket.host == host).map(|(id, _)| id).collect()
    }

    pub fn cut(&mut self, from: Host, to: Host, until: Nanos) {
        let end = &mut self.cut_until[from.index()][to.index()];
        *end = until.max(*end);
    }

    pub fn cut_until(&self, from: Host, to: Host) -> Nanos {
        self.cut_until[from.index()][to.index()]
    }

    pub fn connects(&self, a: Host, b: Host, now: Nanos) -> bool {
        self.cut_until(a, b).max(self.cut_until(b, a)) <= now
    }
}

impl World {
    pub(crate) fn dial(&mut self, from: Host, to: Host, identity: Identity) -> SocketId {
        let id = SocketId(self.net.sockets.len());
        let least_time_out = self.setup.network.map_or(0, |it| it.least_time_out);
        for (host, open) in [(from, true), (to, false)] {
            let (inbound, tcp) = (VecDeque::new(), Tcp::new(least_time_out));
            self.net.sockets.push(Socket {
                host,
                open,
                held_until: 0,
                inbound,
                tcp,
                hears_close_at: 0,
            });
        }
        self.send(id, Packet::Hello(identity));
        id
    }

    pub(crate) fn latency(&mut self) -> Nanos {
        if let Some(network) = self.setup.network {
            return self.modelled_delay(network);
        }
        let usual = self.setup.latency;
        let most = if self.dice.percent(2) { 8 * usual } else { usual };
        self.dice.between(usual / 2, most)
    }

    pub(crate) fn send(&mut self, from: SocketId, packet: Packet) {
        if self.net.socket(from).open {
            self.carry(from, packet, 0);
        }
    }

    /// When a packet has left, after those that stand before it in a memory server's queue.
    fn transmit(&mut self, from: SocketId, packet: &Packet) -> Nanos {
        let (Some(bandwidth), Packet::Frame(body)) = (self.setup.bandwidth, packet) else {
            return self.now();
        };
        let free_at = match (self.net.remote(from), self.net.remote(from.other_end())) {
            (Host::Server(s), _) => &mut self.net.free_at[s][0],
            (_, Host::Server(s)) => &mut self.net.free_at[s][1],
            _ => return self.now(),
        };
        *free_at = self.queue.now().max(*free_at) + body.len() as u64 * SECOND / bandwidth;
        *free_at
    }

    fn carry(&mut self, from: SocketId, packet: Packet, extra: Nanos) {
        if self.setup.network.is_some() {
            return self.write_to_tcp(from, packet);
        }
        let due = self.latency() + extra;
        self.reach(from.other_end(), packet, due);
    }

    /// Has a packet reach a socket after `delay`, and what slowness and a server's bandwidth add.
    pub(crate) fn reach(&mut self, to: SocketId, packet: Packet, delay: Nanos) {
        let delay = delay + self.detour([to, to.other_end()].map(|end| self.net.remote(end)));
        let due = self.transmit(to.other_end(), &packet) + delay;
        let Socket { inbound, hears_close_at, .. } = self.net.socket(to);
        let due = if matches!(packet, Packet::Closed) { due.max(*hears_close_at) } else { due };
        inbound.push_back((due, packet));
        if inbound.len() == 1 {
            self.queue.at(due, Event::Arrival(to));
        }
    }

    /// What was sent still arrives, though its tail may be lost. The other end hears after `lag`.
    pub(crate) fn close(&mut self, id: SocketId, lag: Nanos) {
        if !std::mem::take(&mut self.net.socket(id).open) {
            return;
        }
        let under_way = &mut self.net.socket(id.other_end()).inbound;
        if !under_way.is_empty() && self.dice.percent(50) {
            under_way.truncate(self.dice.below(under_way.len()));
            self.net.socket(id).tcp.discard();
        }
        self.net.socket(id.other_end()).hears_close_at = self.now() + lag;
        self.carry(id, Packet::Closed, lag);
    }

    /// Hands the socket's process what is due, unless something is in the way.
    pub(crate) fn arrive(&mut self, id: SocketId) {
        let (from, to) = (self.net.remote(id), self.net.socket(id).host);
        while let Some(&(due, _)) = self.net.socket(id).inbound.front() {
            let cut_until = self.net.cut_until(from, to);
            let mut due = due.max(self.net.socket(id).held_until).max(self.paused_until(to));
            if cut_until > self.now() {
                // The sender's kernel tries again some time after the path is back.
                due = due.max(cut_until + self.dice.spread(MILLI, 400 * MILLI));
            }
            if due > self.now() {
                return self.queue.at(due, Event::Arrival(id));
            }
            let (_, packet) = self.net.socket(id).inbound.pop_front().expect("seen above");
            self.deliver(id, packet);
        }
    }

    fn deliver(&mut self, id: SocketId, packet: Packet) {
        let host = self.net.socket(id).host;
        if let Packet::Hello(_) = packet {
            self.net.socket(id).open = true;
            if !self.is_up(host) {
                return self.close(id, 0);
            }
        }
        if self.net.socket(id).open {
            self.net.socket(id).open = !matches!(packet, Packet::Closed);
            self.hand_over(id, packet);
        } else if matches!(packet, Packet::Frame(_)) {
            // It resets the connection.
            self.net.socket(id.other_end()).tcp.discard();
        }
    }

    /// Gives a packet to the process that has the socket.
    pub(crate) fn hand_over(&mut self, id: SocketId, packet: Packet) {
        self.trace_packet(id, &packet);
        match self.net.socket(id).host {
            Host::Node(n) => self.node_receives(n, id, packet),
            Host::Server(s) => self.server_receives(s, id, packet),
            Host::Coordinator(c) => self.coordinator_receives(c, id, packet),
        }
    }
}
