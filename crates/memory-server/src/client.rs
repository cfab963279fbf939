//! The server's side of one connection.

use std::collections::VecDeque;
use std::io;

use hotshard_link::{Connection, buffers};

use crate::Place;

/// The replies that the injected network may hold for one connection.
const MAX_HELD: usize = 2 << 20;

pub(crate) struct Client {
    pub connection: Connection,
    /// Set once the handshake is complete.
    pub place: Option<Place>,
    /// When it connected or, after the handshake, when bytes last moved.
    pub last_active: u64,
    /// It is in the list of clients to serve.
    pub is_listed: bool,
    /// Replies that the injected network still holds, after `released` bytes that it has let go.
    pub replies: Vec<u8>,
    released: usize,
    /// The departure time and the length of each run of held replies.
    held: VecDeque<(u64, usize)>,
}

impl Client {
    pub fn new(connection: Connection, now: u64) -> Self {
        let (is_listed, replies, held) = Default::default();
        Self { connection, place: None, last_active: now, is_listed, replies, released: 0, held }
    }

    /// Whether its requests must wait for earlier replies to leave, so that TCP holds the sender back.
    /// A full socket keeps the link busy, and more replies would only take memory.
    pub fn is_blocked(&self) -> bool {
        self.connection.backlog() > 0 || self.replies.len() - self.released >= MAX_HELD
    }

    /// Whether to serve it again without waiting for an event.
    pub fn is_ready(&self) -> bool {
        !self.is_blocked() && self.connection.has_input()
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Holds the last `length` bytes of `replies` until `departure`, and behind all earlier ones.
    pub fn hold(&mut self, departure: u64, length: usize) {
        self.held.push_back((departure, length));
    }

    /// Sends, in one piece, the replies whose time has come.
    pub fn release(&mut self, now: u64) -> io::Result<()> {
        let start = self.released;
        while let Some((_, length)) = self.held.pop_front_if(|(departure, _)| *departure <= now) {
            self.released += length;
            self.last_active = now;
        }
        self.connection.send_and_spoil(&mut self.replies[start..self.released])?;
        if self.released == self.replies.len() {
            buffers::give_back(&mut self.replies);
            self.released = 0;
        } else if self.released >= self.replies.len() - self.released {
            self.replies.drain(..self.released);
            self.replies.shrink_to(2 * MAX_HELD);
            self.released = 0;
        }
        Ok(())
    }
}
