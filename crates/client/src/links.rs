//! The node's connections: dialling, accepting, reading and sending.

use std::collections::VecDeque;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use hotshard_format::time::Moment;
use hotshard_link::{Arrivals, Chore, Connection, Input, LinkError, Ready, Secret, clock};
use hotshard_node::{LinkId, Node};
use hotshard_wire::Identity;
use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::config::address_facing;
use crate::inlet::Inlet;
use crate::resolver::Resolver;
use crate::shared::Shared;

const LISTENER: Token = Token(usize::MAX - 1);
pub(crate) const WAKER: Token = Token(usize::MAX - 2);

/// An inbound connection has between one and two of these to prove itself.
const SWEEP: Duration = Duration::from_secs(1);
/// Past this many inbound handshakes, a new one displaces the oldest.
const MAX_STRANGERS: usize = 256;
const WARNING_GAP: Duration = Duration::from_secs(10);

pub(crate) struct Links {
    shared: Arc<Shared>,
    registry: Registry,
    /// The engine's own.
    inlet: Arc<Inlet>,
    /// The port that peers reach a member at.
    listener: Option<TcpListener>,
    secret: Option<Secret>,
    resolver: Resolver,
    /// Keyed by token.
    links: Slab<Link>,
    keys: FxHashMap<LinkId, usize>,
    /// Dials that wait for their name.
    resolving: Vec<Dial>,
    /// Inbound links that have not proved themselves, oldest first, with when they came.
    strangers: Vec<(usize, Moment)>,
    /// Links to serve in the next turn.
    ready: VecDeque<usize>,
    arrivals: Arrivals,
    /// Links whose end the node has not heard of yet.
    ended: Vec<LinkId>,
    next_sweep: Moment,
    next_warning: Moment,
    /// The time spent in reading and writing sockets, until the engine takes it.
    pub socket_time: Duration,
    /// Likewise, that spent on new inbound connections. It is no load, since it gives way.
    pub greeting_time: Duration,
}

struct Link {
    connection: Connection,
    /// An inbound link has none until the node has accepted it.
    id: Option<LinkId>,
    /// Kept by an outbound link until its handshake completes.
    dial: Option<Box<Dial>>,
    /// It is in the list of links to serve.
    is_ready: bool,
}

struct Dial {
    id: LinkId,
    name: String,
    local: Identity,
    /// The name's addresses that have not been tried, last first.
    untried: Vec<SocketAddr>,
    trying: Option<SocketAddr>,
}

impl Links {
    pub fn new(
        (shared, inlet): (Arc<Shared>, Arc<Inlet>),
        registry: Registry,
        mut listener: Option<TcpListener>,
        secret: Option<Secret>,
    ) -> io::Result<Self> {
        if let Some(listener) = &mut listener {
            registry.register(listener, LISTENER, Interest::READABLE)?;
        }
        Ok(Self {
            resolver: Resolver::new(inlet.waker.clone()),
            inlet,
            listener,
            shared,
            registry,
            secret,
            links: Slab::new(),
            keys: FxHashMap::default(),
            resolving: Vec::new(),
            strangers: Vec::new(),
            ready: VecDeque::new(),
            arrivals: Arrivals::default(),
            ended: Vec::new(),
            next_sweep: Moment(0),
            next_warning: Moment(0),
            socket_time: Duration::ZERO,
            greeting_time: Duration::ZERO,
        })
    }

    /// When [`Links::serve`] has something to do even without an event.
    pub fn due(&self) -> Moment {
        let is_idle =
            self.ready.is_empty() && self.ended.is_empty() && !self.arrivals.are_waiting();
        if is_idle { self.next_sweep } else { Moment(0) }
    }

    /// Gives the node what has happened on its links.
    pub fn serve(&mut self, events: &[Ready], node: &mut Node, now: Moment) {
        let mut knocked = false;
        for event in events {
            knocked |= event.token == LISTENER;
            if let Some(link) = self.links.get_mut(event.token.0) {
                link.connection.note(event);
                self.list(event.token.0);
            }
        }
        for _ in 0..self.ready.len() {
            let key = self.ready.pop_front().expect("it was counted");
            self.serve_one(key, node);
            self.show_life(node);
        }

        // A failed accept raises no new event, so each sweep tries again.
        if knocked || now >= self.next_sweep {
            self.arrivals.knock();
        }
        if self.arrivals.are_waiting() {
            self.greet(node, now);
        }
        if now >= self.next_sweep {
            self.sweep(now);
        }
        self.dial_resolved();
        self.ended.drain(..).for_each(|id| node.closed(id, clock::now()));
    }

    pub fn show_life(&mut self, node: &mut Node) {
        node.show_life(Moment(clock::boot_nanos()), |link, frames| self.send(link, frames));
    }

    fn list(&mut self, key: usize) {
        let link = &mut self.links[key];
        match (mem::replace(&mut link.is_ready, true), link.id) {
            (true, _) => {}
            (false, Some(_)) => self.ready.push_back(key),
            (false, None) => self.arrivals.list(key),
        }
    }

    fn greet(&mut self, node: &mut Node, now: Moment) {
        let (began, socket_time) = (Moment(clock::boot_nanos()), self.socket_time);
        while let Some(chore) = self.arrivals.next_chore(clock::boot_nanos()) {
            match chore {
                Chore::Accept => self.accept(node.identity(), now),
                Chore::Serve(key) => {
                    self.serve_one(key, node);
                    if self.late_strangers(now).any(|late| late == key) {
                        self.remove(key);
                    }
                }
            }
        }
        self.socket_time = socket_time;
        self.greeting_time += Moment(clock::boot_nanos()) - began;
    }

    fn serve_one(&mut self, key: usize, node: &mut Node) {
        let Some(link) = self.links.get_mut(key) else { return };
        link.is_ready = false;
        let Err(error) = self.read(key, node) else {
            if self.links[key].connection.has_input() {
                self.list(key);
            }
            return;
        };
        let Link { id, dial, .. } = self.remove(key);
        match dial {
            // The right host answered, so its other addresses would only hide the reason.
            Some(dial) if matches!(error, LinkError::Handshake(_)) => self.give_up(&dial, &error),
            Some(dial) => self.try_next_address(*dial, &error),
            None => self.ended.extend(id),
        }
    }

    fn read(&mut self, key: usize, node: &mut Node) -> Result<(), LinkError> {
        let link = &mut self.links[key];
        let began = Moment(clock::boot_nanos());
        // Until it has joined, a node dials nothing but coordinators.
        let name = link.dial.as_ref().filter(|_| node.lacks_address()).map(|dial| &dial.name);
        let address = name.zip(self.listener.as_ref()).map(|(name, listener)| {
            let own = link.connection.local_address()?.ip().to_canonical();
            address_facing(name, own, listener.local_addr()?).map_err(io::Error::other)
        });
        let mut address = address.transpose()?;
        link.connection.flush()?;
        let mut is_partial = link.connection.read()? > 0 && link.connection.is_established();
        // Leases depend on this being read after the bytes arrived, and the floor on the notes being taken after that.
        self.inlet.deliver_notes(node);
        let now = clock::now();
        self.socket_time += now.moment - began;
        while let Some(input) = link.connection.receive()? {
            is_partial = false;
            match (input, link.id) {
                (Input::Frame(body), Some(id)) => node.received(id, body, now),
                (Input::Established(remote), Some(id)) => {
                    link.dial = None;
                    address.take().into_iter().for_each(|it| node.advertise(it));
                    node.connected(id, remote, now);
                }
                (Input::Established(remote), None) => {
                    let id = node.accepted(remote, now).ok_or(LinkError::Closed)?;
                    link.id = Some(id);
                    self.keys.insert(id, key);
                    self.strangers.retain(|(stranger, _)| *stranger != key);
                }
                (Input::Frame(_), None) => unreachable!("frames follow the handshake"),
            }
        }
        link.id.filter(|_| is_partial).into_iter().for_each(|id| node.progressed(id, now));
        Ok(())
    }

    fn accept(&mut self, local: Identity, now: Moment) {
        let Some(Ok((stream, _))) = self.listener.as_ref().map(TcpListener::accept) else { return };
        self.arrivals.knock();
        if self.strangers.len() == MAX_STRANGERS {
            self.remove(self.strangers[0].0);
        }
        let connection = Connection::accept(stream, local, self.secret.as_ref());
        if let Ok(key) = connection.and_then(|connection| self.insert(connection)) {
            self.strangers.push((key, now));
        }
    }

    fn sweep(&mut self, now: Moment) {
        self.next_sweep = now + SWEEP;
        Vec::from_iter(self.late_strangers(now)).into_iter().for_each(|key| self.list(key));
    }

    fn late_strangers(&self, now: Moment) -> impl Iterator<Item = usize> {
        self.strangers.iter().take_while(move |(_, came)| now - *came >= SWEEP).map(|it| it.0)
    }

    fn insert(&mut self, mut connection: Connection) -> io::Result<usize> {
        connection.register(&self.registry, Token(self.links.vacant_key()))?;
        let (id, dial, is_ready) = Default::default();
        Ok(self.links.insert(Link { connection, id, dial, is_ready }))
    }

    fn remove(&mut self, key: usize) -> Link {
        let link = self.links.remove(key);
        match link.id {
            Some(id) => drop(self.keys.remove(&id)),
            None => self.strangers.retain(|(stranger, _)| *stranger != key),
        }
        link
    }

    pub fn dial(&mut self, id: LinkId, name: &str, local: Identity) {
        let untried = Vec::from_iter(name.parse().ok());
        let dial = Dial { id, name: name.to_owned(), local, untried, trying: None };
        if !dial.untried.is_empty() {
            return self.connect(dial);
        }
        self.resolver.start(name);
        self.resolving.push(dial);
    }

    fn dial_resolved(&mut self) {
        while let Some((name, addresses)) = self.resolver.finished() {
            let dials: Vec<_> = self.resolving.extract_if(.., |dial| dial.name == name).collect();
            for mut dial in dials {
                match &addresses {
                    Ok(addresses) => {
                        dial.untried.extend(addresses.iter().rev());
                        self.try_next_address(dial, &"the name has no address");
                    }
                    Err(error) => self.give_up(&dial, error),
                }
            }
        }
    }

    fn try_next_address(&mut self, dial: Dial, last_error: &dyn Display) {
        if dial.untried.is_empty() { self.give_up(&dial, last_error) } else { self.connect(dial) }
    }

    fn connect(&mut self, mut dial: Dial) {
        let address = dial.untried.pop().expect("there is an address to try");
        dial.trying = Some(address);
        let connection = Connection::dial(address, dial.local, self.secret.as_ref());
        match connection.and_then(|connection| self.insert(connection)) {
            Ok(key) => {
                self.keys.insert(dial.id, key);
                self.links[key].id = Some(dial.id);
                self.links[key].dial = Some(Box::new(dial));
            }
            Err(error) => self.try_next_address(dial, &error),
        }
    }

    fn give_up(&mut self, dial: &Dial, error: &dyn Display) {
        self.ended.push(dial.id);
        let message = format!("cannot connect to {:?}: {error}", dial.name);
        let now = clock::now().moment;
        if now >= self.next_warning {
            self.next_warning = now + WARNING_GAP;
            tracing::warn!("{message}");
        }
        self.shared.last_dial_error.store(Some(message.into()));
    }

    pub fn close(&mut self, id: LinkId) {
        self.resolving.retain(|dial| dial.id != id);
        let Some(&key) = self.keys.get(&id) else { return };
        if let Some(address) = self.remove(key).dial.and_then(|dial| dial.trying) {
            self.resolver.note_unanswered(address.ip());
        }
    }

    pub fn undelivered(&self, id: LinkId) -> Option<usize> {
        self.links[*self.keys.get(&id)?].connection.undelivered()
    }

    pub fn send(&mut self, id: LinkId, frames: &[u8]) {
        let began = Moment(clock::boot_nanos());
        let Some(&key) = self.keys.get(&id) else { return };
        if self.links[key].connection.send(frames).is_err() {
            self.remove(key);
            self.ended.push(id);
        }
        self.socket_time += Moment(clock::boot_nanos()) - began;
    }
}
