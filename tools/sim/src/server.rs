//! Drives the real [`Region`] of each memory server.

use std::collections::BTreeMap;

use hotshard_control::Probed;
use hotshard_map::{Rack, SegmentState};
use hotshard_memory_server::{Place, Region};
use hotshard_wire::region::CLAIM;
use hotshard_wire::verb::Verb;
use hotshard_wire::{Identity, Role, frame};

use crate::dice::{Dice, Nanos, SECOND};
use crate::host::Host;
use crate::net::{Packet, SocketId};
use crate::report::Check;
use crate::world::World;

const IDLE: Nanos = 2 * SECOND;
/// Damage flips one bit in about this many bytes.
const BYTES_FOR_FLIP: u32 = 256;

pub struct Server {
    pub incarnation: u64,
    /// Whether the map has it.
    pub mapped: bool,
    pub region: Region,
    /// Each with the time of its last frame.
    links: BTreeMap<SocketId, (Place, Nanos)>,
}

impl Server {
    /// What a coordinator's probe does.
    pub fn claim(&mut self, cluster: u64, rack: Option<Rack>) -> Probed {
        let new = cluster.to_le_bytes();
        self.run(Verb::Swap { offset: CLAIM, expected: &[0; 8], new: &new });
        let (incarnation, bytes) = (self.incarnation, self.region.bytes());
        match bytes[CLAIM as usize..].starts_with(&new) {
            true => Probed::Found {
                incarnation,
                region_bytes: bytes.len() as u64,
                resolved: None,
                leaving: false,
                question: None,
                release: hotshard_wire::Release::THIS,
                rack,
            },
            false => Probed::Foreign,
        }
    }

    pub fn run(&mut self, verb: Verb<'_>) {
        let mut request = Vec::new();
        verb.encode(&mut request);
        self.region.execute(&request, &mut Vec::new()).expect("the verb is in range");
    }

    /// Flips one bit of the byte at `offset`.
    pub fn flip(&mut self, offset: u64, dice: &mut Dice) {
        let flipped = self.region.bytes()[offset as usize] ^ 1 << dice.below(8);
        self.run(Verb::Write { offset, bytes: &[flipped] });
    }

    fn detach(&mut self, socket: SocketId) {
        if let Some((place, _)) = self.links.remove(&socket) {
            self.region.detach(place);
        }
    }
}

impl World {
    pub(crate) fn start_server(&mut self, s: usize) {
        let region = Region::new(self.setup.region_bytes).expect("a small region can be mapped");
        let incarnation = self.dice.any() | 1;
        self.servers[s] =
            Some(Server { incarnation, mapped: false, region, links: BTreeMap::new() });
    }

    pub(crate) fn server_receives(&mut self, s: usize, socket: SocketId, packet: Packet) {
        let (now, clock) = (self.now(), self.clock(Host::Server(s)));
        let is_old = s < self.setup.old_servers;
        let Some(server) = &mut self.servers[s] else { return };
        match packet {
            Packet::Hello(remote) => {
                let place = server.region.attach(remote).expect("the header has room").place;
                let older = server.links.extract_if(.., |_, link| link.0 == place).next();
                server.links.insert(socket, (place, now));
                let (incarnation, region_bytes) = (server.incarnation, self.setup.region_bytes);
                let me = Identity {
                    incarnation,
                    region_bytes,
                    ..Identity::anonymous(Role::MemoryServer)
                };
                self.send(socket, Packet::Welcome(me));
                if let Some((older, _)) = older {
                    self.close(older, 0);
                }
            }
            Packet::Frame(body) => {
                server.links.get_mut(&socket).expect("frames follow a handshake").1 = now;
                server.region.set_clock(if is_old { 0 } else { clock.moment.0 });
                let mut reply = Vec::new();
                if let Err(refusal) = server.region.execute(&body, &mut reply) {
                    self.fail(Check::Invariant, format!("server{s} refused a frame: {refusal}"));
                }
                reply.drain(..frame::PREFIX);
                self.send(socket, Packet::Frame(reply));
            }
            Packet::Closed => server.detach(socket),
            Packet::Welcome(_) | Packet::Progress => {
                unreachable!("a server got {packet:?}")
            }
        }
    }

    pub(crate) fn damage(&mut self, s: usize) {
        let s = *self.faults.damaged.get_or_insert(s);
        let sealed = self.map().all_segments().filter(|(_, row)| row.state == SegmentState::Sealed);
        let places = sealed
            .map(|(_, row)| Vec::from_iter(row.replicas.iter().filter_map(|it| self.place_of(it))));
        let here = places.filter(|both| both.len() == 2).flatten().filter(|place| place.0 == s);
        for (_, base) in Vec::from_iter(here) {
            let server = self.servers[s].as_mut().expect("it has the replica");
            for _ in 0..self.setup.segment_bytes / BYTES_FOR_FLIP {
                let offset = base + self.dice.below(self.setup.segment_bytes as usize) as u64;
                server.flip(offset, &mut self.dice);
            }
        }
    }

    pub(crate) fn close_idle_links(&mut self, s: usize) {
        let now = self.now();
        let Some(server) = &mut self.servers[s] else { return };
        let idle: Vec<SocketId> = (server.links.iter())
            .filter(|&(&id, &(_, active))| {
                active.max(self.net.socket(id).held_until) + IDLE < now
                    && !self.net.socket(id.other_end()).tcp.is_in_mid_frame()
            })
            .map(|(&id, _)| id)
            .collect();
        idle.iter().for_each(|&socket| server.detach(socket));
        idle.iter().for_each(|&socket| self.close(socket, 0));
        self.tally.add("links that servers gave up", idle.len() as u64);
        self.queue.wake(Host::Server(s), now + SECOND / 2);
    }
}
