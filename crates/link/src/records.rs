//! The records in which an encrypted link carries its bytes.
//!
//! ```text
//! | length: u24 | kind: u8 | `length` bytes, encrypted | tag: 16 bytes |
//! ```
//!
//! The tag covers the header and the record's number, so a record that was changed, left out or repeated ends the link.
//! Both ends count records, and take the next key when rustls says that one has had its share.

use std::ops::Range;

use rustls::quic::{PacketKey, PacketKeySet, Secrets};

use crate::LinkError;

const HEADER: usize = 4;
const TAG: usize = 16;
/// A key's share of records holds for those of up to 64 KiB.
pub(crate) const MAX_CONTENT: usize = (64 << 10) - HEADER - TAG;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The next part of the stream of frames.
    Frames = 0,
    /// See [`Trust`](crate::trust::Trust).
    Proofs = 1,
}

/// The keys of one direction.
struct Keys {
    key: Box<dyn PacketKey>,
    /// The next record's number.
    number: u64,
    /// How many more records `key` may protect.
    left: u64,
    later: Box<Secrets>,
}

impl Keys {
    fn new(key: Box<dyn PacketKey>, later: Secrets) -> Self {
        Self { left: key.confidentiality_limit(), key, number: 0, later: Box::new(later) }
    }

    /// The key and the number of the next record.
    #[inline]
    fn next(&mut self, pick: fn(PacketKeySet) -> Box<dyn PacketKey>) -> (&dyn PacketKey, u64) {
        if self.left == 0 {
            self.key = pick(self.later.next_packet_keys());
            self.left = self.key.confidentiality_limit();
        }
        self.left -= 1;
        self.number += 1;
        (&*self.key, self.number - 1)
    }
}

pub(crate) struct Sealer(Keys);

impl Sealer {
    pub fn new(key: Box<dyn PacketKey>, later: Secrets) -> Self {
        Self(Keys::new(key, later))
    }

    /// Appends `bytes` to `out`, in as few records as hold them.
    pub fn seal(&mut self, kind: Kind, bytes: &[u8], out: &mut Vec<u8>) {
        out.reserve(bytes.len() + bytes.len().div_ceil(MAX_CONTENT) * (HEADER + TAG));
        for content in bytes.chunks(MAX_CONTENT) {
            let header = (content.len() as u32 | (kind as u32) << 24).to_le_bytes();
            out.extend_from_slice(&header);
            let start = out.len();
            out.extend_from_slice(content);
            let (key, number) = self.0.next(|keys| keys.local);
            let tag = key.encrypt_in_place(number, &header, &mut out[start..]);
            out.extend_from_slice(tag.expect("a record is not too long").as_ref());
        }
    }
}

pub(crate) struct Opener(Keys);

/// A record that was opened where it lay.
pub(crate) struct Opened {
    pub kind: Kind,
    pub content: Range<usize>,
    pub end: usize,
}

impl Opener {
    pub fn new(key: Box<dyn PacketKey>, later: Secrets) -> Self {
        Self(Keys::new(key, later))
    }

    /// Opens the record at the start of `bytes`, if all of it is there.
    pub fn open(&mut self, bytes: &mut [u8]) -> Result<Option<Opened>, LinkError> {
        let Some((kind, end)) = peek(bytes)? else { return Ok(None) };
        let (header, sealed) = bytes[..end].split_at_mut(HEADER);
        let (key, number) = self.0.next(|keys| keys.remote);
        key.decrypt_in_place(number, header, sealed).map_err(|_| LinkError::Altered)?;
        Ok(Some(Opened { kind, content: HEADER..end - TAG, end }))
    }
}

/// The kind and the end of the record at the start of `bytes`, if all of it is there.
#[inline]
pub(crate) fn peek(bytes: &[u8]) -> Result<Option<(Kind, usize)>, LinkError> {
    let Some(&[low, middle, high, kind]) = bytes.first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
    let kind = [Kind::Frames, Kind::Proofs].get(usize::from(kind)).copied();
    let kind = kind.filter(|_| length <= MAX_CONTENT).ok_or(LinkError::Altered)?;
    Ok(Some((kind, HEADER + length + TAG)).filter(|(_, end)| *end <= bytes.len()))
}

#[cfg(test)]
mod tests {
    use hotshard_wire::frame;
    use hotshard_wire::handshake::Side;

    use super::*;
    use crate::tls::{Exchange, MAX_FLIGHT};

    /// One direction's two ends.
    fn pair() -> (Sealer, Opener) {
        let (mut sent, mut keys) = (Vec::new(), [None, None]);
        let mut ends = [Side::Dialer, Side::Acceptor].map(|side| Exchange::start(side, &mut sent));
        for end in [1, 0, 1] {
            let mut stream = &std::mem::take(&mut sent)[..];
            while let Ok(Some(body)) = frame::take(&mut stream, MAX_FLIGHT) {
                keys[end] = ends[end].receive(body, &mut sent).unwrap();
            }
        }
        let [(_, (sealer, _)), (_, (_, opener))] = keys.map(Option::unwrap);
        (sealer, opener)
    }

    fn sealed(sealer: &mut Sealer) -> Vec<u8> {
        let mut record = Vec::new();
        sealer.seal(Kind::Frames, b"content", &mut record);
        record
    }

    #[test]
    fn no_record_opens_that_was_changed_or_is_out_of_turn() {
        for bit in 0..(HEADER + b"content".len() + TAG) * 8 {
            let (mut sealer, mut opener) = pair();
            let mut record = sealed(&mut sealer);
            record[bit / 8] ^= 1 << (bit % 8);
            record.resize(1 << 17, 0);
            assert!(matches!(opener.open(&mut record), Err(LinkError::Altered)), "{bit}");
        }
        for wrong in [0, 2] {
            let (mut sealer, mut opener) = pair();
            let mut records = [(); 3].map(|()| sealed(&mut sealer));
            assert!(matches!(opener.open(&mut records[0].clone()), Ok(Some(_))));
            assert!(matches!(opener.open(&mut records[wrong]), Err(LinkError::Altered)));
        }
    }

    #[test]
    fn both_ends_take_the_next_key_at_the_same_record() {
        for (left, opens) in [(2, true), (3, false)] {
            let (mut sealer, mut opener) = pair();
            (sealer.0.left, opener.0.left) = (2, left);
            let opened = [(); 3].map(|()| opener.open(&mut sealed(&mut sealer)).is_ok());
            assert_eq!(opened, [true, true, opens]);
        }
    }
}
