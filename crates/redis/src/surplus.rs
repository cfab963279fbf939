//! Tells the clients beyond the limit why they are turned away. Over TLS that takes a handshake.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};

use hotshard_client::Moment;

use crate::limits::{MAX_SURPLUS, PATIENCE};
use crate::listener::open_files;
use crate::stream::Stream;

const REASON: &[u8] = b"-ERR max number of clients reached\r\n";
/// A handshake and a first command need fewer reads at a time.
const MOST_READS: usize = 16;

pub struct Surplus {
    clients: VecDeque<Unwanted>,
    most: usize,
    /// Whether any of their sockets has had an event.
    pub has_news: bool,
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
        Self { clients: VecDeque::new(), most, has_news: false }
    }

    /// Takes a client, in place of the oldest if need be.
    pub fn add(&mut self, mut stream: Stream, now: Moment) {
        if self.clients.len() >= self.most {
            self.clients.pop_front();
        }
        if stream.write(REASON).is_ok() {
            self.clients.push_back(Unwanted { stream, came: now, is_told: false });
        }
    }

    pub fn serve(&mut self, now: Moment) {
        while self.clients.pop_front_if(|client| now - client.came > PATIENCE).is_some() {}
        if std::mem::take(&mut self.has_news) {
            self.clients.retain_mut(|client| {
                client.go_on().is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            });
        }
    }
}

impl Unwanted {
    /// Gives `WouldBlock` until the client hangs up. Closing with bytes unread could lose it the reason.
    fn go_on(&mut self) -> io::Result<()> {
        for _ in 0..MOST_READS {
            while self.stream.has_unsent() {
                self.stream.write(&[])?;
            }
            if !self.stream.is_handshaking() && !std::mem::replace(&mut self.is_told, true) {
                self.stream.finish();
            }
            match self.stream.read(&mut [0; 4096]) {
                Ok(0) => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
