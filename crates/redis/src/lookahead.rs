//! Empties the socket of a client whose writes yield, to see whether it has a pace of its own.
//!
//! Behind a full socket, a live client with a backlog looks like a pipe: both send just as fast as they are served. Only the
//! backlog has an end, and what comes after that shows the client's pace. Nothing runs sooner for having been read.
//!
//! To the rest of the port these bytes are still in the socket, which has only become longer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use hotshard_client::Moment;

use crate::input::MAX_READ;
use crate::limits::{MAX_AHEAD, MAX_ALL_AHEAD};

/// A long pipeline that is through in this time is not worth a look.
const AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unwanted,
    Wanted {
        since: Moment,
    },
    /// Other connections have the room. It tries again when its own bytes are used up.
    Crowded,
    /// It has found no end, so the client is a pipe until it has been caught up with.
    Endless,
}

/// What a look has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    /// It did not look.
    None,
    /// The socket may have more.
    Part,
    All,
}

#[derive(Default)]
pub struct Lookahead {
    pieces: VecDeque<VecDeque<u8>>,
    bytes: usize,
    state: State,
    /// Whether the stream has nothing after these bytes.
    has_ended: bool,
    /// Whether the last look has left something.
    has_more: bool,
}

impl Lookahead {
    pub fn len(&self) -> usize {
        self.bytes
    }

    pub fn has_work(&self) -> bool {
        self.has_more
    }

    pub fn is_wanted(&self) -> bool {
        matches!(self.state, State::Wanted { .. })
    }

    /// Whether [`read`](Self::read) takes the place of the socket's.
    pub fn is_in_use(&self) -> bool {
        self.bytes > 0 || self.has_ended
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(piece) = self.pieces.front_mut() else { return Ok(0) };
        let count = piece.read(buffer)?;
        self.bytes -= count;
        self.pieces.pop_front_if(|piece| piece.is_empty());
        Ok(count)
    }

    /// Takes note that the port has taken all that the client has sent.
    pub fn catch_up(&mut self) {
        self.state = State::Unwanted;
    }

    /// Reads once if a look `is_wanted` and due. All connections together hold `all` bytes.
    pub fn look(
        &mut self,
        is_wanted: bool,
        all: usize,
        now: Moment,
        read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
    ) -> Sight {
        self.has_more = false;
        self.state = match self.state {
            State::Unwanted if is_wanted => State::Wanted { since: now },
            State::Wanted { .. } if !is_wanted => State::Unwanted,
            State::Wanted { .. } if self.bytes >= MAX_AHEAD => State::Endless,
            State::Wanted { .. } if all >= MAX_ALL_AHEAD => State::Crowded,
            State::Crowded if self.bytes == 0 => State::Unwanted,
            same => same,
        };
        let is_due = matches!(self.state, State::Wanted { since } if now - since >= AFTER);
        if self.has_ended || !is_due {
            return Sight::None;
        }
        let mut buffer = [0; MAX_READ / 2];
        match read(&mut buffer) {
            Ok(count @ 1..) => self.push(&buffer[..count]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Sight::All,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Ok(0) | Err(_) => self.has_ended = true,
        }
        self.has_more = !self.has_ended;
        Sight::Part
    }

    fn push(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len();
        match self.pieces.back_mut() {
            Some(last) if last.capacity() - last.len() >= bytes.len() => last.extend(bytes),
            _ => {
                // Short reads share a piece, and at most half of the memory is unused.
                let mut piece = VecDeque::with_capacity(bytes.len().max(4 << 10));
                piece.extend(bytes);
                self.pieces.push_back(piece);
            }
        }
    }

    /// The client has gone. What its socket could not have held would have gone with it, and must not run long after.
    pub fn cut_to(&mut self, socket: usize) {
        while let Some(last) = self.pieces.pop_back_if(|last| self.bytes - last.len() >= socket) {
            (self.bytes, self.has_ended) = (self.bytes - last.len(), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks at `source` until there is nothing to do, and returns the last sight.
    fn look_at(ahead: &mut Lookahead, others: usize, mut source: impl Read) -> Sight {
        let start = Moment(0);
        ahead.look(true, others, start, |_| Err(ErrorKind::WouldBlock.into()));
        loop {
            let sight = ahead.look(true, others + ahead.len(), start + AFTER, |to| {
                source.read(to)?.checked_sub(1).map(|it| it + 1).ok_or(ErrorKind::WouldBlock.into())
            });
            if !ahead.has_work() {
                return sight;
            }
        }
    }

    fn drain(ahead: &mut Lookahead) -> Vec<u8> {
        let (mut all, mut buffer) = (Vec::new(), [0; 3000]);
        while let count @ 1.. = ahead.read(&mut buffer).unwrap() {
            all.extend(&buffer[..count]);
        }
        all
    }

    #[test]
    fn it_finds_the_end_of_a_backlog_and_keeps_its_order() {
        let (mut ahead, sent) =
            (Lookahead::default(), Vec::from_iter((0..=250).cycle().take(1 << 20)));
        for part in [&sent[..900_000]].into_iter().chain(sent[900_000..].chunks(777)) {
            assert_eq!(look_at(&mut ahead, 0, part), Sight::All);
        }
        assert!(drain(&mut ahead) == sent && !ahead.is_in_use());
    }

    #[test]
    fn a_pipe_is_looked_at_once_but_again_if_others_had_the_room() {
        let mut ahead = Lookahead::default();
        let mut held = |others| {
            assert_eq!(look_at(&mut ahead, others, io::repeat(7)), Sight::None);
            let bytes = drain(&mut ahead).len();
            ahead.look(false, 0, Moment(0), |_| unreachable!());
            bytes
        };
        assert_eq!([MAX_ALL_AHEAD - (1 << 20), 0, 0].map(&mut held), [1 << 20, MAX_AHEAD, 0]);
    }

    #[test]
    fn a_client_that_has_gone_leaves_only_what_its_socket_could_hold() {
        for (sent, left) in [(100_000, 100_000), (4 << 20, 1 << 20)] {
            let mut ahead = Lookahead::default();
            look_at(&mut ahead, 0, io::repeat(7).take(sent));
            ahead.cut_to(1 << 20);
            assert_eq!((drain(&mut ahead).len() as u64, ahead.is_in_use()), (left, left < sent));
        }
    }
}
