//! Bytes read from a socket, cut into frames where they lie.

use std::ops::Range;
use std::os::fd::AsFd;

use hotshard_wire::frame::{self, PREFIX, TooLong};
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};

use crate::buffers::{self, MAX_IDLE_CAPACITY};

/// The room for a read starts small, since the sender is not yet trusted, and doubles whenever a
/// read fills it.
const FIRST_ROOM: usize = 1 << 10;
const MAX_ROOM: usize = 256 << 10;

pub(crate) struct Inbox {
    bytes: Vec<u8>,
    /// Everything before this was handed out.
    taken: usize,
    room: usize,
}

impl Inbox {
    pub fn new() -> Self {
        Self { bytes: Vec::new(), taken: 0, room: FIRST_ROOM }
    }

    /// Reads once. Returns the number of bytes, and whether they used all the room.
    pub fn read(&mut self, socket: impl AsFd) -> rustix::io::Result<(usize, bool)> {
        // This moves at most a part of one frame, and no byte twice.
        self.bytes.drain(..self.taken);
        self.taken = 0;
        if self.bytes.capacity() > MAX_IDLE_CAPACITY && self.bytes.len() <= MAX_ROOM {
            self.bytes.shrink_to(2 * MAX_ROOM);
        }
        self.bytes.reserve(self.room);
        let (count, _) = recv(socket, spare_capacity(&mut self.bytes), RecvFlags::empty())?;
        let full = self.bytes.len() == self.bytes.capacity();
        if full {
            self.room = (self.room * 2).min(MAX_ROOM);
        }
        Ok((count, full))
    }

    pub fn borrow_buffer(&mut self) {
        buffers::borrow(&mut self.bytes);
    }

    /// Gives its buffer back, unless a part of a frame is left in it.
    #[inline]
    pub fn release(&mut self) {
        if self.taken == self.bytes.len() {
            buffers::give_back(&mut self.bytes);
            self.taken = 0;
        }
    }

    /// Whether [`Inbox::take`] has a frame or an error to give.
    pub fn has_frame(&self, limit: usize) -> bool {
        frame::take(&mut &self.bytes[self.taken..], limit) != Ok(None)
    }

    /// Takes the next whole frame, and returns the place of its body.
    #[inline]
    pub fn take(&mut self, limit: usize) -> Result<Option<Range<usize>>, TooLong> {
        let start = self.taken + PREFIX;
        Ok(frame::take(&mut &self.bytes[self.taken..], limit)?.map(|body| {
            self.taken = start + body.len();
            start..self.taken
        }))
    }

    /// A body that was taken since the last read or release.
    #[inline]
    pub fn body(&self, place: Range<usize>) -> &[u8] {
        &self.bytes[place]
    }
}
