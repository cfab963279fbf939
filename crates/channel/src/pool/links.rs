//! Keeps a link open to each memory server of the map.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;
use hotshard_map::Map;
use hotshard_wire::verb::{self, Verb};
use hotshard_wire::{Identity, Role, handshake};

use super::{Pool, Server, Token};
use crate::dial::Links;
use crate::io::{LinkId, Sockets};

/// An idle link carries a read of the fence word this often.
const HEARTBEAT: Duration = Duration::from_millis(80);
/// The reads in a connection's first frame. Each is as long as its result.
const OPENING_READS: usize = handshake::PADDING / verb::HEAD;

impl<T: Token> Pool<T> {
    /// Follows the map's servers. The link to one that went down is dropped, so that nothing goes
    /// on waiting for it.
    pub fn follow(&mut self, map: &Map, now: Moment, links: &mut Links) {
        for at in (0..self.servers.len()).rev() {
            let row = map.servers.get(&self.servers[at].id);
            let up = row.is_some_and(|row| row.up);
            // One that was reported while it was down must answer before it counts as regained.
            if let server @ Server { up: false, ready: false, .. } = &mut self.servers[at] {
                server.pulse.heard = Moment::default();
            }
            if std::mem::replace(&mut self.servers[at].up, up) && !up || row.is_none() {
                self.close(at, now, links);
            }
            if row.is_none() {
                self.servers.remove(at);
                self.positions = self.servers.iter().map(|it| it.id).zip(0..).collect();
            }
        }
        for (&id, row) in &map.servers {
            if self.position(id).is_none() {
                let mut server = Server::new(id, now);
                server.up = row.up;
                self.add(server);
            }
        }
        self.servers.iter_mut().for_each(|server| server.version = map.version);
    }

    pub(super) fn add(&mut self, server: Server<T>) {
        self.positions.insert(server.id, self.servers.len());
        self.servers.push(server);
    }

    /// As [`find`](Self::find), for a link whose handshake is done.
    #[inline]
    pub fn find_open(&self, link: LinkId) -> Option<usize> {
        self.position(*self.by_link.get(&link)?).filter(|&at| self.servers[at].dial.is(link))
    }

    pub fn find(&self, link: LinkId) -> Option<usize> {
        self.servers.iter().position(|server| server.dial.is(link))
    }

    /// A new connection carries nothing until the fence word has been read on it. That frame and its
    /// reply are long, since a path may drop only long packets.
    pub fn opened(
        &mut self,
        at: usize,
        link: LinkId,
        remote: Identity,
        map: &Map,
        now: Moment,
        links: &mut Links,
    ) {
        let expected = map.servers[&self.servers[at].id].incarnation;
        if remote.role != Role::MemoryServer || remote.incarnation != expected {
            return self.close(at, now, links);
        }
        self.servers[at].dial.opened(link, links);
        let id = self.servers[at].id;
        self.by_link.retain(|_, other| *other != id && self.positions.contains_key(other));
        self.by_link.insert(link, id);
        let mut reads = vec![Verb::Read { offset: 0, length: verb::HEAD as u32 }; OPENING_READS];
        reads[0] = self.fence_read();
        self.servers[at].push(&reads, T::HEARTBEAT);
    }

    pub fn close(&mut self, at: usize, now: Moment, links: &mut Links) {
        let server = &mut self.servers[at];
        server.dial.close(now, links);
        if server.ready {
            self.broken.push((server.id, server.abandon(now).collect()));
        } else {
            server.abandon(now).for_each(drop);
        }
    }

    pub fn link_to(&self, id: ServerId) -> Option<LinkId> {
        self.servers[self.position(id)?].dial.open()
    }

    /// The links whose oldest frame left before that moment, and has made progress since.
    pub fn progressing(&self, since: Moment) -> impl Iterator<Item = LinkId> {
        let is_moving = move |it: &&Server<T>| it.pulse.heard > since && it.has_waited_since(since);
        self.servers.iter().filter(is_moving).filter_map(|server| server.dial.open())
    }

    /// Closes every link. Unless the next ones are carried, they are dialled at once.
    pub fn start_afresh(&mut self, is_carried: bool, now: Moment, links: &mut Links) {
        self.is_carried = is_carried;
        for at in 0..self.servers.len() {
            self.close(at, now, links);
            self.servers[at].dial = Default::default();
        }
    }

    /// Closes every link, and returns all tokens that have not come back.
    pub fn close_all(&mut self, now: Moment, links: &mut Links) -> Vec<T> {
        (0..self.servers.len()).for_each(|at| self.close(at, now, links));
        self.broken.drain(..).flat_map(|(_, tokens)| tokens).collect()
    }

    /// Dials, and gives an idle link something to carry.
    pub fn maintain(
        &mut self,
        map: &Map,
        now: Moment,
        local: Identity,
        links: &mut Links,
        io: &mut impl Sockets,
    ) {
        let heartbeat = self.fence_read();
        for server in &mut self.servers {
            let Some(link) = server.dial.open() else {
                if !self.is_carried {
                    server.dial.poll(now, &map.servers[&server.id].address, local, links, io);
                }
                continue;
            };
            server.follow_delivery(now, || io.undelivered(link));
            let idle = server.sent.is_empty() && now - server.last_sent >= HEARTBEAT;
            if idle && server.open.is_empty() {
                server.push(&[heartbeat], T::HEARTBEAT);
            }
        }
    }
}
