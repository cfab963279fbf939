//! The front end's one thread.
//!
//! A turn reads once from each connection that has something to say, hands all their jobs to the
//! node in one flush, and writes once to each connection that has replies.

use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use hotshard_client::{Done, Moment};
use mio::{Events, Poll, Token};

use crate::acl::Users;
use crate::backend::Backend;
use crate::backlog::{QUIET, resending};
use crate::commands::Client;
use crate::connection::{Connection, Shared};
use crate::limits::{MAX_BUFFERED, MAX_HELD, SWEEP};
use crate::listener::Listener;
use crate::stats::Stats;
use crate::stream::Stream;
use crate::surplus::Surplus;

/// Any other token is a connection's id.
pub const WAKER: Token = Token(usize::MAX);
pub const LISTENER: Token = Token(usize::MAX - 1);
const SURPLUS: Token = Token(usize::MAX - 2);

/// Turns that are further apart than this show that the process has stood still.
const PAUSE: Duration = SWEEP.saturating_mul(2);
/// A busy connection's buffers shrink on every this many sweeps, so that they rarely have to grow again.
const SWEEPS_TO_SHRINK: u64 = 20;
/// The most clients accepted in a turn, so that a flood of them does not hold up the others.
const TURN_ACCEPTS: usize = 16;
/// Connections that would move at least this many bytes take turns, and a turn takes on only so many
/// bytes of theirs. However many they are, the others then wait no longer than for a few.
const BULKY: usize = 32 << 10;
const TURN_BULK: usize = 2 << 20;

/// What the thread shares with its handle.
#[derive(Default)]
pub struct Mailbox {
    pub stop: AtomicBool,
    pub stats: Mutex<Stats>,
    pub credentials: Mutex<Option<Credentials>>,
}

/// What can change while the port is open.
pub struct Credentials {
    pub users: Users,
    pub tls: Option<Arc<rustls::ServerConfig>>,
}

pub struct EventLoop<B> {
    poll: Poll,
    mailbox: Arc<Mailbox>,
    shared: Shared<B>,
    /// Dropped when the shutdown starts.
    listener: Option<Listener>,
    accepting: bool,
    /// How long the clients that are not yet accepted may have waited for a node that stood still.
    paused: Duration,
    was_frozen: bool,
    /// For how long the host had been suspended in all, as of the last pause.
    suspended: Duration,
    /// When the bytes that were lost in the host's last freeze or suspend may come again.
    resending: Range<Moment>,
    connections: HashMap<u32, Connection>,
    surplus: Surplus,
    last_id: u32,
    /// The connections that the turn serves.
    listed: Vec<u32>,
    /// Those that wait for a later turn, with their bulk. They count as listed.
    bulky: VecDeque<(u32, usize)>,
    completions: Vec<(u64, Done)>,
    sweeps: u64,
}

impl<B: Backend> EventLoop<B> {
    pub fn new(poll: Poll, listener: Listener, shared: Shared<B>, mailbox: Arc<Mailbox>) -> Self {
        Self {
            poll,
            mailbox,
            shared,
            listener: Some(listener),
            accepting: false,
            paused: Duration::ZERO,
            was_frozen: false,
            suspended: Duration::ZERO,
            resending: Range::default(),
            connections: HashMap::default(),
            surplus: Surplus::new(),
            last_id: 0,
            listed: Vec::new(),
            bulky: VecDeque::new(),
            completions: Vec::new(),
            sweeps: 0,
        }
    }

    /// Serves until told to stop, and then until the commands that it took are answered.
    pub fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut now = self.shared.backend.now();
        let (mut next_sweep, mut frozen) = (now, self.shared.backend.frozen());
        while self.listener.is_some() || !self.connections.is_empty() {
            let busy = !self.listed.is_empty() || !self.bulky.is_empty() || self.accepting;
            let idle = !busy && !self.surplus.has_work() && self.shared.backend.arm();
            let due = self.shared.census.due(now).map_or(next_sweep, |due| due.min(next_sweep));
            let wait = if idle { due - now } else { Duration::ZERO };
            match self.poll.poll(&mut events, Some(wait)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => self.notice(&events),
            }
            let last_turn = std::mem::replace(&mut now, self.shared.backend.now());
            let was_frozen = std::mem::replace(&mut frozen, self.shared.backend.frozen());
            let pause = now - last_turn + (frozen - was_frozen);
            if pause > PAUSE {
                self.wake_from(pause, frozen - was_frozen, last_turn, now);
            }
            if self.listener.is_some() && self.mailbox.stop.load(Ordering::Relaxed) {
                self.wind_up();
            }
            if let Some(credentials) =
                self.mailbox.credentials.try_lock().ok().and_then(|mut it| it.take())
            {
                self.change_credentials(credentials);
            }
            self.accept(now);
            self.surplus.serve(now);
            self.turn(now);
            if now >= next_sweep {
                next_sweep = now + SWEEP;
                self.sweep(now);
            }
        }
        Ok(())
    }

    fn notice(&mut self, events: &Events) {
        for event in events {
            match event.token() {
                WAKER => self.resume_handshakes(),
                LISTENER => self.accepting = true,
                SURPLUS => self.surplus.has_news = true,
                Token(id) => {
                    if let Some(connection) = self.list(id as u32) {
                        connection.notice(event);
                    }
                }
            }
        }
    }

    fn resume_handshakes(&mut self) {
        let signer = self.listener.iter().flat_map(|it| &it.tls);
        for token in Vec::from_iter(signer.flat_map(|(_, signer)| signer.answered.try_iter())) {
            match token {
                SURPLUS => self.surplus.has_news = true,
                Token(id) => {
                    self.list(id as u32).into_iter().for_each(Connection::resume_handshake)
                }
            }
        }
    }

    fn wake_from(&mut self, pause: Duration, frozen: Duration, last_turn: Moment, now: Moment) {
        let was_frozen = !frozen.is_zero();
        let earlier = std::mem::replace(&mut self.suspended, self.shared.backend.suspended());
        let halted = frozen + self.suspended.saturating_sub(earlier);
        if let Some(time) = resending(&self.resending, halted, now) {
            self.connections.values_mut().for_each(|one| one.expect_resending(&time, was_frozen));
            self.resending = time;
        }
        // What was read longer ago has been followed by the silence that ends a backlog.
        let since = if was_frozen { last_turn.before(QUIET) } else { last_turn };
        self.connections.values_mut().for_each(|one| one.woke(pause, was_frozen, since, now));
        self.was_frozen |= was_frozen;
        (self.paused, self.accepting) = (self.paused + pause, true);
    }

    /// Has the turn serve a connection, unless it is closed.
    fn list(&mut self, id: u32) -> Option<&mut Connection> {
        let connection = self.connections.get_mut(&id)?;
        if !std::mem::replace(&mut connection.listed, true) {
            self.listed.push(id);
        }
        Some(connection)
    }

    /// All deadlines of a turn count from `now`, so a pause in the middle of it extends none.
    fn turn(&mut self, now: Moment) {
        self.take_completions(now);
        if self.shared.budget.credit.take_news() {
            self.connections.values_mut().for_each(|one| one.count(&mut self.shared.budget));
        }
        self.ration_bulk();
        for id in &self.listed {
            if let Some(connection) = self.connections.get_mut(id) {
                connection.receive(&mut self.shared, now);
            }
        }
        self.shared.census.start(&mut self.shared.backend, now);
        self.shared.backend.flush();
        // Lookups that local copies answered have ended already.
        self.take_completions(now);
        self.listed.retain(|id| {
            let Some(connection) = self.connections.get_mut(id) else { return false };
            connection.send(&mut self.shared, now);
            if connection.is_over(now) {
                let over = self.connections.remove(id);
                over.into_iter().for_each(|over| over.close(&mut self.shared));
                return false;
            }
            connection.listed = connection.has_work(&self.shared.budget);
            connection.listed
        });
        self.wake_waiters(false);
        self.shared.stats.clients = self.connections.len() as u64;
    }

    fn ration_bulk(&mut self) {
        self.listed.retain(|id| {
            let bulk = self.connections.get(id).map_or(0, Connection::bulk);
            self.bulky.extend((bulk >= BULKY).then_some((*id, bulk)));
            bulk < BULKY
        });
        let mut taken = 0;
        while let Some((id, bulk)) = self.bulky.pop_front_if(|_| taken < TURN_BULK) {
            self.listed.push(id);
            taken += bulk;
        }
    }

    /// Has the next turn serve the connections that the budget now has room for, or `all` that wait.
    fn wake_waiters(&mut self, all: bool) {
        for id in self.shared.budget.wake(all) {
            match self.list(id) {
                Some(connection) => connection.queued = false,
                None => self.shared.budget.end_favour(id),
            }
        }
    }

    fn take_completions(&mut self, now: Moment) {
        let mut completions = std::mem::take(&mut self.completions);
        self.shared.backend.drain(&mut completions);
        self.shared.backend.tell_waits(&mut self.shared.slow_log);
        self.shared.census.hand_out(&mut completions, now);
        for (token, done) in completions.drain(..) {
            let (id, tag) = Connection::untangle(token);
            if let Some(connection) = self.list(id) {
                connection.complete(tag, done, now);
            }
        }
        self.completions = completions;
    }

    fn accept(&mut self, now: Moment) {
        for _ in 0..TURN_ACCEPTS {
            let Some(listener) = self.listener.as_ref().filter(|_| self.accepting) else {
                self.accepting = false;
                return;
            };
            // After an error, such as too many open files, the next sweep tries again.
            if let Err(error) = listener.accept().and_then(|stream| self.admit(stream, now)) {
                self.accepting = false;
                match error.kind() {
                    ErrorKind::WouldBlock => (self.paused, self.was_frozen) = Default::default(),
                    _ => tracing::warn!(%error, "cannot accept a Redis client"),
                }
            }
        }
    }

    fn admit(&mut self, mut stream: Stream, now: Moment) -> io::Result<()> {
        if self.connections.len() >= self.shared.facts.max_clients {
            self.shared.stats.rejected += 1;
            stream.register(self.poll.registry(), SURPLUS)?;
            self.surplus.add(stream, now);
            return Ok(());
        }
        self.last_id = self.last_id.wrapping_add(1);
        while self.connections.contains_key(&self.last_id) {
            self.last_id = self.last_id.wrapping_add(1);
        }
        let id = self.last_id;
        stream.register(self.poll.registry(), Token(id as usize))?;
        let has_waited = !self.paused.is_zero() && stream.begins_with_commands();
        self.shared.roster.insert(id, Client::new(stream.peer(), stream.local(), now));
        let mut connection = Connection::new(id, stream, &self.shared, now);
        if has_waited {
            connection.woke(self.paused, self.was_frozen, now, now);
            connection.expect_resending(&self.resending, self.was_frozen);
        }
        self.connections.insert(id, connection);
        self.shared.stats.accepted += 1;
        self.shared.stats.clients += 1;
        self.list(id);
        Ok(())
    }

    fn change_credentials(&mut self, Credentials { users, tls }: Credentials) {
        if let Some(((old, _), new)) =
            self.listener.as_mut().and_then(|it| it.tls.as_mut()).zip(tls)
        {
            *old = new;
        }
        self.tell_all(|connection| connection.follow_users(&users));
        self.shared.facts.users = users;
    }

    fn wind_up(&mut self) {
        self.listener = None;
        self.tell_all(Connection::wind_up);
    }

    fn tell_all(&mut self, news: impl Fn(&mut Connection)) {
        for id in Vec::from_iter(self.connections.keys().copied()) {
            self.list(id).map(&news);
        }
    }

    fn sweep(&mut self, now: Moment) {
        self.sweeps += 1;
        self.accepting = true;
        let (is_stopping, shrinks) =
            (self.listener.is_none(), self.sweeps.is_multiple_of(SWEEPS_TO_SHRINK));
        let ended = self.connections.extract_if(|_, connection| {
            connection.sweep(shrinks);
            match connection.overdue(is_stopping, now) {
                Some(why) => !connection.cut_off(why, &mut self.shared, now),
                None => connection.is_over(now),
            }
        });
        Vec::from_iter(ended).into_iter().for_each(|(_, it)| it.close(&mut self.shared));
        if self.shared.budget.has_waiters() {
            let excess = self.shared.budget.held().saturating_sub(MAX_HELD / 2);
            let why = "has stopped reading, and others need the room of its replies";
            self.cut_off_largest(excess, why, now, |connection| connection.hoarded(now));
            // Each must look at its deadline.
            self.wake_waiters(true);
        }
        let excess = self.buffered().saturating_sub(MAX_BUFFERED);
        let why = "has the largest buffers, and all together are full";
        self.cut_off_largest(excess, why, now, |connection| Some(connection.buffered()));
        self.shared.budget.writes.beside = self.buffered();
        let buffered = self.shared.budget.writes.with_others();
        let mut room = MAX_BUFFERED.saturating_sub(buffered);
        let mut roused = Vec::new();
        for (&id, connection) in &mut self.connections {
            let (claimed, resumed) = (connection.claim_room(&mut room, now), connection.resume());
            roused.extend((claimed || resumed || connection.can_write()).then_some(id));
        }
        for id in roused {
            self.list(id);
        }
        self.shared.stats.buffered_bytes = buffered as u64;
        self.shared.stats.clients = self.connections.len() as u64;
        if let Ok(mut published) = self.mailbox.stats.try_lock() {
            *published = self.shared.stats;
        }
    }

    fn buffered(&self) -> usize {
        self.connections.values().map(Connection::buffered).sum()
    }

    /// Cuts off the connections of the greatest `size`, until that has freed `excess`.
    fn cut_off_largest(
        &mut self,
        mut excess: usize,
        why: &str,
        now: Moment,
        size: impl Fn(&Connection) -> Option<usize>,
    ) {
        if excess == 0 {
            return;
        }
        let sizes = self.connections.iter().filter_map(|(id, one)| Some((size(one)?, *id)));
        let mut sizes: BinaryHeap<_> = sizes.collect();
        while excess > 0
            && let Some((bytes, client)) = sizes.pop()
            && let Some(mut connection) = self.connections.remove(&client)
        {
            if connection.cut_off(why, &mut self.shared, now) {
                excess += connection.buffered();
                sizes.push((connection.buffered(), client));
                self.connections.insert(client, connection);
            } else {
                connection.close(&mut self.shared);
            }
            excess = excess.saturating_sub(bytes);
        }
    }
}
