//! The node's side of the pool: one link to each memory server, and the verbs on it.

mod backlog;
mod health;
mod links;
mod load;
mod replicas;
mod server;
mod tail;

use std::time::Duration;

use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, MapVersion, Seat, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Counters, Map};
use hotshard_wire::region;
use hotshard_wire::verb::{DONE, Encoded, Verb};
use rustc_hash::FxHashMap;

pub use self::load::BULKY;
use self::server::Server;
pub use self::server::Tokens;
use crate::budget::Budget;
use crate::io::{LinkId, Sockets};
use crate::pace::Every;

/// Copying this many bytes costs several times what their frame does.
const LADEN: usize = 128 << 10;

/// Why a segment cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// It is not in this node's map, or no replica is within reach or has room on its link.
    ForNow,
    /// Both replicas are gone.
    Lost,
}

/// What the pool must know of the tokens that say why verbs were sent.
pub trait Token: Default {
    /// For a read of the fence word. The default is for a result that is of no use.
    const HEARTBEAT: Self;

    /// For a read of a server's clock.
    fn clock(sent: Moment) -> Self;

    /// Where it reads, if either replica of a segment can give the result.
    fn address(&self) -> Option<Address>;

    fn holds_up_a_lookup(&self) -> bool;

    /// Whether its write does no harm however late it runs, so that no barrier waits for it.
    fn may_be_late(&self) -> bool;

    /// For the reads that requests can cause without limit: how many times full a link must be to
    /// refuse one.
    fn refused_at(&self) -> Option<usize>;
}

#[derive(Debug, Default)]
pub struct Pool<T> {
    servers: Vec<Server<T>>,
    /// Where each of them is, by its id. A search among them would miss the processor's caches at each.
    positions: FxHashMap<ServerId, usize>,
    /// Has all open links, and may have closed ones.
    by_link: FxHashMap<LinkId, ServerId>,
    seat: Seat,
    me: Incarnation,
    /// Breaks ties between replicas.
    turn: usize,
    /// Servers whose links broke, with the tokens that will get no result.
    pub broken: Vec<(ServerId, Vec<T>)>,
    /// A fence word named this life: it has been evicted.
    pub fenced: bool,
    /// Its links are a detached reader's connections. That reader dials them, and counts their frames.
    pub is_carried: bool,
    verbs: u64,
    pub budget: Budget,
    /// Replicas that did not hold the record that was expected there.
    bad_replicas: FxHashMap<Address, ServerId>,
    comparing: Every,
    /// The queue that windows keep to.
    target: Duration,
}

impl<T: Token> Pool<T> {
    pub fn new(seat: Seat, me: Incarnation) -> Self {
        Self { seat, me, ..Self::default() }
    }

    #[inline]
    pub fn position(&self, id: ServerId) -> Option<usize> {
        self.positions.get(&id).copied()
    }

    /// Whether verbs can be sent to the server.
    #[inline]
    pub fn is_ready(&self, id: ServerId) -> bool {
        self.position(id).is_some_and(|at| self.servers[at].ready)
    }

    /// Whether verbs for the server are about to leave.
    pub fn has_frame(&self, id: ServerId) -> bool {
        self.position(id).is_some_and(|at| !self.servers[at].out.is_empty())
    }

    pub fn has_frames(&self) -> bool {
        self.servers.iter().any(|server| !server.out.is_empty())
    }

    pub fn is_ready_at(&self, at: usize) -> bool {
        self.servers[at].ready
    }

    /// Sends verbs whose results come back together, unless the server is not ready, or they are a
    /// lookup's and its link has no room.
    #[inline]
    #[must_use]
    pub fn send(&mut self, id: ServerId, verbs: &[Verb<'_>], token: T) -> bool {
        self.taker(id, &token).inspect(|&at| self.push(at, verbs, token)).is_some()
    }

    /// The position of the server, if it would be [sent](Self::send) verbs with this token.
    #[inline]
    pub fn taker(&self, id: ServerId, token: &T) -> Option<usize> {
        self.position(id).filter(|&at| self.servers[at].takes(token))
    }

    #[inline]
    pub fn push_encoded(&mut self, at: usize, verbs: &Encoded<impl AsRef<[u8]>>, token: T) {
        self.verbs += verbs.count() as u64;
        self.servers[at].push_encoded(verbs, token);
    }

    #[inline]
    pub fn push(&mut self, at: usize, verbs: &[Verb<'_>], token: T) {
        self.verbs += verbs.len() as u64;
        self.servers[at].push(verbs, token);
    }

    /// The verb that reads this life's fence word.
    pub fn fence_read(&self) -> Verb<'static> {
        Verb::Read { offset: region::fence(self.seat.0), length: 8 }
    }

    /// Takes in the result of a fence read, and says whether this life may go on.
    pub fn passes_fence(&mut self, word: &[u8]) -> bool {
        self.fenced |= word_at(word) >= self.me.0 && upheld(Rule::FenceRead);
        !self.fenced
    }

    /// Matches a reply with its frame. Returns the server, the tokens and their results.
    pub fn answered<'a>(
        &mut self,
        at: usize,
        body: &'a [u8],
        now: Moment,
    ) -> Option<(ServerId, Tokens<T>, &'a [u8])> {
        let server = &mut self.servers[at];
        let (&DONE, results) = body.split_first()? else { return None };
        server.sent.front().filter(|sent| sent.reply_bytes == results.len())?;
        server.carried += if server.ready { results.len() } else { 0 };
        server.ready = true;
        self.budget.earn(0, results.len());
        Some((server.id, server.answered(self.target, now)?, results))
    }

    pub fn recycle(&mut self, at: usize, tokens: Tokens<T>) {
        self.servers[at].recycle(tokens);
    }

    /// This node's part of the barrier.
    pub fn settled(&self, map: &Map) -> MapVersion {
        let up = self.servers.iter().filter(|server| server.up);
        up.filter_map(Server::changing_from).min().unwrap_or(map.version)
    }

    /// The servers that are up and on which a write or swap may still run.
    pub fn writing_to(&self) -> Vec<ServerId> {
        let writing = self.servers.iter().filter(|one| one.up && one.changing_from().is_some());
        writing.map(|server| server.id).collect()
    }

    /// The number of servers.
    pub fn count(&self) -> usize {
        self.servers.len()
    }

    /// Whether a lookup waits for verbs that have not left.
    pub fn holds_up_lookups(&self) -> bool {
        self.servers.iter().any(|server| server.hurried)
    }

    /// Whether a link has gathered so much that waiting for more would save nothing.
    pub fn is_laden(&self) -> bool {
        self.servers.iter().any(|server| server.out.len() >= LADEN)
    }

    /// Sends the verbs gathered for each server.
    pub fn send_all(&mut self, now: Moment, counters: &mut Counters, io: &mut impl Sockets) {
        let counted = u64::from(!self.is_carried);
        self.budget.earn(self.verbs as usize, 0);
        counters.pool_verbs += counted * std::mem::take(&mut self.verbs);
        let first = self.seat.index() % self.servers.len().max(1);
        let (before, after) = self.servers.split_at_mut(first);
        for server in after.iter_mut().chain(before) {
            if let Some(link) = server.dial.open().filter(|_| !server.out.is_empty()) {
                counters.pool_frames += counted * server.depart(now);
                self.budget.earn(0, server.out.len());
                io.send(link, &server.out);
                server.out.clear();
            }
        }
    }

    pub fn audit(&self) {
        self.servers.iter().for_each(Server::audit);
    }
}

/// The little-endian word at the start of a result.
pub fn word_at(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a word was read"))
}

mod testing;
#[cfg(test)]
mod tests;
