//! Bytes read from a socket, decrypted and cut into frames where they lie.
//!
//! ```text
//! | handed out | frames | headers and tags | records, not opened yet |
//!            taken    plain              sealed
//! ```
//!
//! On a link that is not encrypted, `plain` and `sealed` are both the end.

use std::ops::Range;
use std::os::fd::AsFd;

use hotshard_wire::frame::{self, PREFIX, TooLong};
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recv};

use crate::LinkError;
use crate::buffers::{self, MAX_IDLE_CAPACITY};
use crate::records::{self, Kind, Opened, Opener};

/// The room for a read starts small, since the sender is not yet trusted, and doubles whenever a
/// read fills it.
const FIRST_ROOM: usize = 1 << 10;
const MAX_ROOM: usize = 256 << 10;

pub(crate) struct Inbox {
    bytes: Vec<u8>,
    taken: usize,
    plain: usize,
    sealed: usize,
    room: usize,
    opener: Option<Opener>,
}

impl Inbox {
    pub fn new() -> Self {
        Self { bytes: Vec::new(), taken: 0, plain: 0, sealed: 0, room: FIRST_ROOM, opener: None }
    }

    /// Takes all that follows the last frame for records.
    pub fn expect_records(&mut self, opener: Opener) {
        (self.plain, self.sealed, self.opener) = (self.taken, self.taken, Some(opener));
    }

    /// Reads once. Returns the number of bytes, and whether they used all the room.
    pub fn read(&mut self, socket: impl AsFd) -> rustix::io::Result<(usize, bool)> {
        // This moves at most a part of one frame and of one record.
        self.bytes.drain(self.plain..self.sealed);
        self.bytes.drain(..self.taken);
        self.plain -= self.taken;
        (self.taken, self.sealed) = (0, self.plain);
        if self.bytes.capacity() > MAX_IDLE_CAPACITY && self.bytes.len() <= MAX_ROOM {
            self.bytes.shrink_to(2 * MAX_ROOM);
        }
        self.bytes.reserve(self.room);
        let (count, _) = recv(socket, spare_capacity(&mut self.bytes), RecvFlags::empty())?;
        if self.opener.is_none() {
            (self.plain, self.sealed) = (self.bytes.len(), self.bytes.len());
        }
        let full = self.bytes.len() == self.bytes.capacity();
        if full {
            self.room = (self.room * 2).min(MAX_ROOM);
        }
        Ok((count, full))
    }

    pub fn borrow_buffer(&mut self) {
        buffers::borrow(&mut self.bytes);
    }

    /// Gives its buffer back, unless a part of a frame or of a record is left in it.
    #[inline]
    pub fn release(&mut self) {
        if self.taken == self.plain && self.sealed == self.bytes.len() {
            buffers::give_back(&mut self.bytes);
            (self.taken, self.plain, self.sealed) = (0, 0, 0);
        }
    }

    /// Whether [`Inbox::take`] or [`Inbox::open`] has anything to give, which may be an error.
    #[inline]
    pub fn has_input(&self, limit: usize) -> bool {
        frame::take(&mut &self.bytes[self.taken..self.plain], limit) != Ok(None)
            || !matches!(records::peek(&self.bytes[self.sealed..]), Ok(None))
    }

    /// Takes the next whole frame, and returns the place of its body.
    #[inline]
    pub fn take(&mut self, limit: usize) -> Result<Option<Range<usize>>, TooLong> {
        let start = self.taken + PREFIX;
        Ok(frame::take(&mut &self.bytes[self.taken..self.plain], limit)?.map(|body| {
            self.taken = start + body.len();
            start..self.taken
        }))
    }

    /// Opens the next whole record, and returns its kind and the place of its content. Frames are then there to take.
    #[inline]
    pub fn open(&mut self) -> Result<Option<(Kind, Range<usize>)>, LinkError> {
        let Some(opener) = &mut self.opener else { return Ok(None) };
        let Some(Opened { kind, content, end }) = opener.open(&mut self.bytes[self.sealed..])?
        else {
            return Ok(None);
        };
        let content = self.sealed + content.start..self.sealed + content.end;
        self.sealed += end;
        match kind {
            Kind::Proofs => {}
            Kind::Frames if self.taken == self.plain => {
                (self.taken, self.plain) = (content.start, content.end);
            }
            Kind::Frames => {
                self.bytes.copy_within(content.clone(), self.plain);
                self.plain += content.len();
            }
        }
        Ok(Some((kind, content)))
    }

    /// What was taken or opened since the last read or release.
    #[inline]
    pub fn body(&self, place: Range<usize>) -> &[u8] {
        &self.bytes[place]
    }
}
