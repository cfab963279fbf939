//! One pipelined connection to a server that speaks the Redis protocol.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use hotshard_link::{Congestion, clock};
use rustix::event::{PollFd, PollFlags};

use super::reply::{self, Reply};

/// The room for input at first. It doubles when one element fills it.
const INPUT_BYTES: usize = 256 << 10;
const WAIT: [&[u8]; 3] = [b"WAIT", b"1", b"1800"];

/// What the next element of the replies answers.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    Auth,
    /// The header of an array with this many keys or fields.
    Array(usize),
    Key {
        job: usize,
        index: usize,
    },
    /// One of the values that `HMGET` gives for a key.
    Field {
        job: usize,
        index: usize,
        nth: u8,
    },
    Write {
        token: u64,
    },
    /// Confirms every write before it.
    Wait,
}

pub struct Connection {
    /// `None` once it has failed.
    stream: Option<TcpStream>,
    congestion: Congestion,
    gathered: Vec<u8>,
    sending: VecDeque<u8>,
    input: Vec<u8>,
    filled: usize,
    expected: VecDeque<Expected>,
    /// The mean time between two sends, while there is something to send.
    gather: Duration,
    next_send: Instant,
    /// Each send ends with a `WAIT`. The server reads nothing while it waits, so the next send is
    /// held back until then and needs only one more.
    confirms: bool,
    confirming: bool,
}

impl Connection {
    pub fn open(address: &str, gather: Duration, confirms: bool) -> io::Result<Self> {
        let connect = |address: SocketAddr| {
            let socket = hotshard_link::tuned_socket(address)?;
            socket.connect(&address.into()).map(|()| TcpStream::from(socket))
        };
        let mut stream = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in address.to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| connect(address));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self {
            stream: Some(stream),
            congestion: Congestion::default(),
            gathered: Vec::new(),
            sending: VecDeque::new(),
            input: vec![0; INPUT_BYTES],
            filled: 0,
            expected: VecDeque::new(),
            gather,
            next_send: Instant::now(),
            confirms,
            confirming: false,
        })
    }

    /// Queues a command of `count` words.
    #[inline]
    pub fn command<'a>(&mut self, count: usize, words: impl IntoIterator<Item = &'a [u8]>) {
        let mut digits = itoa::Buffer::new();
        let mut header = |out: &mut Vec<u8>, kind: u8, number: usize| {
            out.push(kind);
            out.extend_from_slice(digits.format(number).as_bytes());
            out.extend_from_slice(b"\r\n");
        };
        header(&mut self.gathered, b'*', count);
        for word in words {
            header(&mut self.gathered, b'$', word.len());
            self.gathered.extend_from_slice(word);
            self.gathered.extend_from_slice(b"\r\n");
        }
    }

    #[inline]
    pub fn expect(&mut self, expected: Expected) {
        self.expected.push_back(expected);
    }

    /// When what has been gathered will be sent.
    pub fn due(&self) -> Option<Instant> {
        (!self.gathered.is_empty() && !self.confirming).then_some(self.next_send)
    }

    /// What to wait for, if anything.
    pub fn interest(&self) -> Option<PollFd<'_>> {
        let output = if self.sending.is_empty() { PollFlags::empty() } else { PollFlags::OUT };
        let stream = self.stream.as_ref().filter(|_| !self.expected.is_empty())?;
        Some(PollFd::new(stream, PollFlags::IN | output))
    }

    pub fn send(&mut self, now: Instant) -> io::Result<()> {
        if self.due().is_some_and(|due| due <= now) {
            if self.confirms {
                self.command(WAIT.len(), WAIT);
                self.expect(Expected::Wait);
                self.confirming = true;
            }
            self.sending.extend(&self.gathered);
            self.gathered.clear();
            // Counted from when it was due, so that a late turn does not put off the next send.
            self.next_send = (self.next_send + self.gather).max(now + self.gather / 2);
        }
        while !self.sending.is_empty() {
            let stream = self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?;
            self.congestion.tend(&*stream, clock::boot_nanos());
            match stream.write(self.sending.as_slices().0) {
                Ok(count) if count == self.sending.len() => self.sending.clear(),
                Ok(count) => drop(self.sending.drain(..count)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads once, and passes on each whole element with what it answers.
    pub fn receive(&mut self, mut take: impl FnMut(Expected, Reply<'_>)) -> io::Result<()> {
        let stream = self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        match stream.read(&mut self.input[self.filled..]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => self.filled += count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            Err(error) => return Err(error),
        }
        let mut at = 0;
        while let Some((reply, length)) = reply::split(&self.input[at..self.filled])? {
            at += length;
            let unasked = || io::Error::other("the server sent a reply to nothing");
            match (self.expected.pop_front().ok_or_else(unasked)?, reply) {
                (Expected::Array(keys), Reply::Array(count)) if count == keys as i64 => {}
                (Expected::Array(keys), Reply::Error(_)) => {
                    self.expected.drain(..keys).for_each(|key| take(key, reply));
                }
                // `HS.MGET` wraps the word that says that a key was late.
                (key @ Expected::Key { .. }, Reply::Array(1)) => self.expected.push_front(key),
                (Expected::Array(_), _) => return Err(unasked()),
                (expected, _) => {
                    self.confirming &= !matches!(expected, Expected::Wait);
                    take(expected, reply);
                }
            }
        }
        self.input.copy_within(at..self.filled, 0);
        self.filled -= at;
        if self.filled == self.input.len() {
            self.input.resize(2 * self.filled, 0);
        }
        Ok(())
    }

    /// Gives the connection up. Everything that was expected, now or later, gets this error.
    pub fn fail(&mut self, error: &str, mut take: impl FnMut(Expected, Reply<'_>)) {
        (self.stream, self.confirming) = (None, false);
        self.gathered.clear();
        self.sending.clear();
        for expected in self.expected.drain(..).chain([Expected::Wait]) {
            take(expected, Reply::Error(error.as_bytes()));
        }
    }
}
