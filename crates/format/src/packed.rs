//! A write as it travels, made on its caller's thread.
//!
//! The key and the value are so freed where they were allocated, and a node reads the writes of one
//! caller from one run of memory. All that it does with them is to copy them into frames.

use std::cell::Cell;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::Deserialize;

use crate::MAX_KEY;
use crate::ids::RequestId;
use crate::peer::SentWrite;
use crate::time::Moment;
use crate::write::{Condition, Error, Expiry, Write};

/// Writes share chunks of this size, each of which is freed with the last of them.
const CHUNK: usize = 16 << 10;
/// What most writes take besides their key and payload. One that takes more makes its chunk grow.
const FRAMING: usize = 128;

thread_local!(static ROOM: Cell<BytesMut> = Cell::default());

/// A [`Message::Write`](crate::peer::Message::Write) that lacks only its request id and deadline.
#[derive(Debug)]
pub struct PackedWrite {
    /// The key and then the write.
    bytes: Bytes,
    key_length: u16,
    /// In milliseconds. It is zero unless this is a bulk write.
    pub patience: u16,
    /// See [`Write::stores`].
    pub stores: bool,
    /// See [`Write::may_repeat`].
    pub may_repeat: bool,
}

impl PackedWrite {
    /// Fails if the write is past a limit on requests.
    #[inline]
    pub fn new(key: &[u8], write: &Write, patience: Duration) -> Result<Self, Error> {
        if key.len() > MAX_KEY {
            return Err(Error::KeyTooLong);
        }
        write.check()?;
        // A thread that is ending may write from a destructor, when it has no room any more.
        let mut room = ROOM.try_with(Cell::take).unwrap_or_default();
        let wanted = key.len() + write.payload() + FRAMING;
        if room.capacity() < wanted {
            room = BytesMut::with_capacity(wanted.max(CHUNK));
        }
        room.extend_from_slice(key);
        crate::encoding::append(write, &mut room);
        let bytes = room.split().freeze();
        if bytes.len() < CHUNK {
            let _ = ROOM.try_with(|kept| kept.set(room));
        }
        let least = u16::from(!patience.is_zero());
        let patience = patience.as_millis().try_into().unwrap_or(u16::MAX).max(least);
        let (stores, may_repeat) = (write.stores(), write.may_repeat());
        Ok(Self { bytes, key_length: key.len() as u16, patience, stores, may_repeat })
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.bytes[..self.key_length.into()]
    }

    /// For prefetching.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Of the key and the write.
    #[inline]
    pub fn length(&self) -> usize {
        self.bytes.len()
    }

    /// Moves it out of its chunk, for a write that may outlive the others there by far.
    pub fn isolate(&mut self) {
        if self.length() < CHUNK {
            self.bytes = Bytes::copy_from_slice(&self.bytes);
        }
    }

    /// Appends its message to a frame.
    #[inline]
    pub fn encode(&self, request: RequestId, deadline: Moment, out: &mut Vec<u8>) {
        let Self { ref bytes, key_length, patience, .. } = *self;
        SentWrite { request, deadline, patience, key_length, bytes }.encode(out);
    }
}

/// A write as its steward first reads it. A put's value is left where it lies, to be copied from there into the log.
#[derive(Debug)]
pub struct LentWrite<'a> {
    /// Its own value is empty if there is one beside it.
    pub write: Write,
    pub value: Option<&'a [u8]>,
}

impl<'a> LentWrite<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        /// The first variant of [`Write`].
        #[derive(Deserialize)]
        struct Put<'a>(#[serde(borrow, with = "serde_bytes")] &'a [u8], Condition, Expiry, bool);

        let [0, put @ ..] = bytes else {
            return Some(Self { write: postcard::from_bytes(bytes).ok()?, value: None });
        };
        let Put(value, condition, expiry, return_old) = postcard::from_bytes(put).ok()?;
        let write = Write::Put { value: Vec::new(), condition, expiry, return_old };
        Some(Self { write, value: Some(value) })
    }

    /// See [`Write::payload`].
    #[inline]
    pub fn payload(&self) -> usize {
        self.write.payload() + self.value.map_or(0, <[u8]>::len)
    }

    #[inline]
    pub fn into_owned(mut self) -> Write {
        if let (Write::Put { value, .. }, Some(lent)) = (&mut self.write, self.value) {
            *value = lent.into();
        }
        self.write
    }
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use super::*;
    use crate::peer::Message;

    #[test]
    fn a_bulk_write_is_one_however_little_patience_it_has() {
        let pack =
            |micros| PackedWrite::new(b"", &Write::Increment(1), Duration::from_micros(micros));
        assert_eq!([0, 250, 2500].map(|micros| pack(micros).unwrap().patience), [0, 1, 2]);
    }

    #[test]
    fn writes_of_any_length_come_out_as_they_went_in() {
        let write = |length| Write::Atomic(vec![Write::DeleteIfEquals(vec![7; length]); 90]);
        let lengths = (0..400).map(|nth| nth * nth % 401);
        let key = &[1; MAX_KEY][..];
        let pack = |length| PackedWrite::new(&key[..length], &write(length), Duration::MAX);
        for (length, packed) in Vec::from_iter(lengths.map(|it| (it, pack(it).unwrap()))) {
            let (request, deadline, mut frame) = (RequestId(u64::MAX), Moment(5), Vec::new());
            packed.encode(request, deadline, &mut frame);
            let (key, write) = (&key[..length], Cow::Owned(write(length)));
            let message = Message::Write { request, deadline, patience: u16::MAX, key, write };
            assert_eq!(Message::decode(&frame), Some((message, &[][..])));
        }
    }
}
