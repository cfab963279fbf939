//! Tells the clients beyond the limit why they are turned away. Over TLS that takes a handshake.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use hotshard_client::Moment;

use crate::limits::{MAX_SURPLUS, PATIENCE};
use crate::listener::open_files;
use crate::stream::Stream;

const REASON: &[u8] = b"-ERR max number of clients reached\r\n";
/// A client that has more for us than this many reads take ends the turn, and goes on in the next round.
const MOST_READS: usize = 16;

pub struct Surplus {
    clients: VecDeque<Unwanted>,
    most: usize,
    /// Whether any of their sockets has had an event.
    pub has_news: bool,
    /// How many of the last clients have yet to be served in this round.
    left: usize,
}

struct Unwanted {
    stream: Stream,
    came: Moment,
    is_told: bool,
}

impl Surplus {
    /// It keeps to a part of the process's files, beside the half that clients may have.
    pub fn new() -> Self {
        let most = (open_files() / 16).clamp(1, MAX_SURPLUS);
        Self { clients: VecDeque::new(), most, has_news: false, left: 0 }
    }

    /// Takes a client, in place of the oldest if need be.
    pub fn add(&mut self, mut stream: Stream, now: Moment) {
        if self.clients.len() >= self.most {
            self.clients.pop_front();
        }
        if stream.write(REASON).is_ok() {
            self.clients.push_back(Unwanted { stream, came: now, is_told: false });
            self.left += usize::from(self.left > 0);
        }
    }

    pub fn serve(&mut self, now: Moment) {
        while self.clients.pop_front_if(|client| now - client.came > PATIENCE).is_some() {}
        if self.left == 0 && std::mem::take(&mut self.has_news) {
            self.left = self.clients.len();
        }
        self.left = self.left.min(self.clients.len());
        while self.left > 0 {
            let at = self.clients.len() - self.left;
            self.left -= 1;
            match self.clients[at].go_on() {
                Ok(()) => return self.has_news = true,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => _ = self.clients.remove(at),
            }
        }
    }

    /// Whether another turn would do something, with no event to prompt it.
    pub fn has_work(&self) -> bool {
        self.has_news || self.left > 0
    }
}

impl Unwanted {
    /// Succeeds if there is more to read, and else gives `WouldBlock` until the client hangs up.
    /// Closing before that would fail its sending, and it would never read the reason.
    fn go_on(&mut self) -> io::Result<()> {
        for _ in 0..MOST_READS {
            while self.stream.has_unsent() {
                self.stream.write(&[])?;
            }
            if !self.stream.is_handshaking() && !std::mem::replace(&mut self.is_told, true) {
                self.stream.finish();
            }
            match self.stream.read(&mut [0; 4096]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
