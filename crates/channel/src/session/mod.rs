//! The ordered, reliable flow of messages between two incarnations.
//!
//! Frames are numbered, and each is kept until it is confirmed. A new link or a detour carries every kept
//! frame again, and a frame that comes twice or out of order is dropped. So a broken link neither loses
//! nor repeats a message. A session ends only when one side is evicted.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, RequestId, Seat};
use hotshard_format::packed::PackedWrite;
use hotshard_format::peer::{Head, Message};
use hotshard_format::time::{Moment, NotAhead, UnixMillis};
use hotshard_wire::frame;
use zerocopy::{FromBytes, IntoBytes};

use crate::agenda::Times;
use crate::credit::Credit;
use crate::detour::Detour;
use crate::dial::Dial;
use crate::heartbeat::Heartbeat;
use crate::read_leases::{Grantable, ReadLeases};
use crate::transit::Transit;

/// How long an ordinary confirmation may wait for a frame to ride on.
pub const CONFIRM: Duration = Duration::from_millis(20);
/// A frame is ended once it is this long.
const FRAME_BYTES: usize = 256 << 10;
/// Copying frames of this length in all costs less than a system call for each.
const JOINED_BYTES: usize = 64 << 10;
/// The age or the size of the unconfirmed frames at which a peer is sent only short values.
const BACKED_UP: (Duration, usize) = (Duration::from_millis(15), 1 << 20);
const SHORT_VALUE: usize = 64;
const BODY_AT: usize = frame::PREFIX + size_of::<Head>();

/// One life of a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peer {
    pub seat: Seat,
    pub incarnation: Incarnation,
}

/// The ways that a frame can come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Stream,
    /// A copy of the stream, which has taken a [`Detour`].
    Relay,
}

#[derive(Debug)]
struct Kept {
    bytes: Vec<u8>,
    /// When it first left.
    at: Moment,
    /// It has lookups in it, so its confirmation comes at once.
    asks: bool,
    /// No request that it answers has a later deadline.
    needed_until: Moment,
}

/// What a node offers and asks in the heads of its frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    pub now: Moment,
    /// What the clock that is shown is ahead of `now`.
    pub missed: Duration,
    pub wall: UnixMillis,
    pub judging: NotAhead,
    pub grantable: Grantable,
    /// See [`crate::scheduler::Scheduler`].
    pub period: Duration,
    pub patience: Duration,
    pub looks_up: bool,
}

#[derive(Debug, Default)]
pub struct Session {
    pub peer: Peer,
    pub may_steward: bool,
    /// It has had a shard.
    pub is_steward: bool,
    pub dial: Dial,
    /// Its [times](Self::times) may have changed since the agenda was told them.
    pub(super) is_touched: bool,
    pub leases: ReadLeases,
    pub transit: Transit,
    pub credit: Credit,
    /// The frame being filled; empty if it has no message.
    open: Vec<u8>,
    /// Ended frames that are not confirmed. The first has the number `confirmed + 1`.
    kept: VecDeque<Kept>,
    kept_bytes: usize,
    /// How many of `kept` have left, and how many the present stream has carried.
    sent: usize,
    streamed: usize,
    spare: Vec<Vec<u8>>,
    pub confirmed: u64,
    /// When the newest confirmed frame first left.
    pub confirmed_left: Moment,
    received: u64,
    /// The number of the last frame with lookups in it.
    asked: u64,
    /// When a frame must leave, with messages or without.
    due: Moment,
    next: Next,
    pub last_sent: Moment,
    pub(super) heartbeat: Heartbeat,
    pub last_heard: Moment,
    pub detour: Detour,
}

/// What is known of the next frame.
#[derive(Debug, Default)]
struct Next {
    /// It has a patient message in it, or a confirmation that a write waits for.
    patient: bool,
    /// It has a request or a reply in it; it serves copies.
    has_traffic: bool,
    for_copies: bool,
}

impl Session {
    pub fn new(peer: Peer, now: Moment) -> Self {
        let leases = ReadLeases::new(now);
        Self { peer, due: Moment::NEVER, last_heard: now, leases, ..Self::default() }
    }

    /// The number of the frame that the next message is likely to go into, or else of the one before.
    #[inline]
    pub fn open_number(&self) -> u64 {
        self.confirmed + self.kept.len() as u64 + 1
    }

    /// The number of the frame with the last message so far.
    #[inline]
    pub fn last_number(&self) -> u64 {
        self.open_number() - u64::from(self.open.is_empty())
    }

    /// Adds a request or a reply that is to leave at once.
    #[inline(always)]
    pub fn send(&mut self, message: &Message<'_>) {
        (self.next.has_traffic, self.due) = (true, Moment::default());
        self.push(|frame| message.encode(frame));
    }

    /// Adds a write. A live one can wait for the link's next frame, and bulk ones fill their own.
    #[inline(always)]
    pub fn send_write(&mut self, write: &PackedWrite, request: RequestId, deadline: Moment) {
        (self.next.has_traffic, self.next.patient) = (true, true);
        if write.patience > 0 {
            self.due = Moment::default();
        }
        self.push(|frame| write.encode(request, deadline, frame));
    }

    /// Sends a request that the peer answers as it confirms the frame.
    #[inline(always)]
    pub fn ask(&mut self, message: &Message<'_>) {
        self.send(message);
        self.asked = self.last_number();
    }

    /// When the oldest lookups that have no answers yet left.
    #[inline]
    fn awaits_answers_since(&self) -> Moment {
        let asks = self.kept.iter().take(self.asked.saturating_sub(self.confirmed) as usize);
        asks.filter(|kept| kept.asks).map(|kept| kept.at).next().unwrap_or(Moment::NEVER)
    }

    /// Adds a message that can wait for the link's next frame.
    #[inline(always)]
    pub fn send_patiently(&mut self, message: &Message<'_>) {
        self.next.patient = true;
        let is_for_copies = matches!(message, Message::Invalidate(_) | Message::Used(..));
        self.next.for_copies |= is_for_copies;
        self.next.has_traffic |= !is_for_copies;
        self.push(|frame| message.encode(frame));
    }

    /// Ends the open frame, and sends it at once.
    pub fn send_alone(&mut self) {
        if !self.open.is_empty() {
            self.end_plain();
        }
        self.due = Moment::default();
    }

    /// Sends a frame that the peer must confirm, which shows whether the link works.
    pub fn ping(&mut self, now: Moment) {
        self.due = now;
        self.begin();
    }

    /// When the next frame must leave.
    #[inline]
    pub fn due(&self, patience: Duration) -> Moment {
        self.times().due(patience)
    }

    #[inline]
    pub(super) fn times(&self) -> Times {
        Times {
            due: self.due,
            quiet_since: if self.next.patient { self.last_sent } else { Moment::NEVER },
            asked_at: self.awaits_answers_since(),
        }
    }

    /// Whether the next frame is only for the sake of copies.
    pub fn is_for_copies(&self) -> bool {
        self.next.for_copies && !self.next.has_traffic
    }

    #[inline(always)]
    fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.begin();
        encode(&mut self.open);
        if self.open.len() > FRAME_BYTES {
            self.end_plain();
        }
    }

    #[inline]
    fn begin(&mut self) {
        if self.open.is_empty() {
            self.open.resize(BODY_AT, 0);
        }
    }

    /// Ends the open frame with a head that has no news of leases.
    #[cold]
    fn end_plain(&mut self) {
        self.end(Head { confirmed: self.received.into(), ..Head::default() });
    }

    fn end(&mut self, head: Head) {
        let number = self.open_number();
        let mut bytes = std::mem::replace(&mut self.open, self.spare.pop().unwrap_or_default());
        Self::write_head(Head { number: number.into(), ..head }, &mut bytes);
        self.kept_bytes += bytes.len();
        self.kept.push_back(Kept {
            bytes,
            at: Moment::NEVER,
            asks: self.asked == number,
            needed_until: Moment::NEVER,
        });
    }

    /// Gives `send` every frame that the present link has not carried, the open one included.
    pub fn flush(&mut self, terms: Terms, mut send: impl FnMut(&[u8])) {
        self.next = Next::default();
        let head = self.head(terms);
        let mut bare = [0; BODY_AT];
        let bare = if self.open.is_empty() {
            self.bare_frame(head, &mut bare);
            Some(&bare[..])
        } else {
            self.end(head);
            None
        };
        for kept in self.kept.range_mut(self.sent..) {
            kept.at = kept.at.min(terms.now);
            // A frame that was ended early may be read long before the last one comes.
            let early = Head::mut_from_bytes(&mut kept.bytes[frame::PREFIX..BODY_AT]);
            let early = early.expect("a frame begins with its head");
            let Head { number, confirmed, flags, .. } = *early;
            let flags = flags | head.flags & (Head::BULK | Head::WAITING | Head::PRESSED);
            *early = Head { number, confirmed, flags, ..head };
        }
        self.stream(bare, &mut send);
        (self.sent, self.due, self.last_sent) = (self.kept.len(), Moment::NEVER, terms.now);
    }

    fn head(&mut self, terms: Terms) -> Head {
        let [echo, assumed] = self.leases.peers_clock(terms.now);
        let given = self.leases.give(terms.grantable);
        let mut flags = 0;
        if terms.looks_up {
            flags |= Head::LOOKS_UP;
        }
        self.credit.show(Head {
            number: 0.into(),
            confirmed: self.received.into(),
            clock: (terms.now + terms.missed).0.into(),
            wall: terms.wall.0.into(),
            judging: terms.judging.0.0.into(),
            echo: echo.0.into(),
            assumed: assumed.0.into(),
            answers_lease: given.answers.asked.0.into(),
            tables_lease: given.tables.asked.0.into(),
            period: (terms.period.as_micros() as u16).into(),
            flags,
            ..Head::default()
        })
    }

    fn bare_frame(&self, head: Head, out: &mut [u8]) {
        let (number, flags) = (self.last_number().into(), head.flags | Head::BARE);
        Self::write_head(Head { number, flags, ..head }, out);
    }

    fn write_head(head: Head, out: &mut [u8]) {
        out[frame::PREFIX..BODY_AT].copy_from_slice(head.as_bytes());
        frame::end(out, 0);
    }

    /// Sends what the stream has not carried, in one piece unless it is too much to copy.
    fn stream(&mut self, bare: Option<&[u8]>, send: &mut impl FnMut(&[u8])) {
        let frames = self.kept.range(self.streamed..).map(|kept| &kept.bytes[..]).chain(bare);
        if frames.clone().count() > 1
            && frames.clone().map(<[u8]>::len).sum::<usize>() <= JOINED_BYTES
        {
            send(&Vec::from_iter(frames).concat());
        } else {
            frames.for_each(send);
        }
        self.streamed = self.kept.len();
    }

    /// Starts over on a new link, which carries all frames that are not confirmed once more.
    pub fn reconnected(&mut self, now: Moment) {
        (self.streamed, self.due, self.last_heard) = (0, now, now);
        self.heartbeat.pulse.heard = now;
    }

    /// The unconfirmed frames that a new relay lacks, and that the next flush will not give. The link has them already.
    #[inline]
    pub(super) fn earlier_for_relay(&mut self) -> Vec<Vec<u8>> {
        if !std::mem::take(&mut self.detour.lacks_earlier) {
            return Vec::new();
        }
        let mut pieces: Vec<Vec<u8>> = Vec::new();
        for Kept { bytes, .. } in self.kept.range(..self.streamed) {
            match pieces.last_mut().filter(|it| it.len() + bytes.len() <= JOINED_BYTES) {
                Some(piece) => piece.extend(bytes),
                None => pieces.push(bytes.clone()),
            }
        }
        pieces
    }

    /// Takes in a frame's head. Says whether to act on the frame, or `None` if it cannot be right.
    pub fn receive(&mut self, head: &Head, way: Way, now: Moment) -> Option<bool> {
        let (number, confirmed, bare) =
            (head.number.get(), head.confirmed.get(), head.has(Head::BARE));
        let is_early = number > self.received + u64::from(!bare);
        if is_early && way == Way::Stream || confirmed > self.confirmed + self.sent as u64 {
            return None;
        }
        match way {
            Way::Relay if is_early => return Some(false),
            Way::Relay => self.last_heard = now,
            Way::Stream => {
                self.hear(now);
                self.dial.works();
            }
        }
        self.take_confirmation(confirmed);
        if !bare {
            self.due = self.due.min(now + CONFIRM);
            if number <= self.received {
                return Some(false);
            }
            self.received = number;
        }
        Some(true)
    }

    /// Takes note that a part of a frame has come. Its sender is answered, so that it too hears of the progress.
    pub fn progressed(&mut self, now: Moment) {
        self.hear(now);
        self.due = self.due.min(now + CONFIRM);
    }

    fn take_confirmation(&mut self, confirmed: u64) {
        while self.confirmed < confirmed {
            let Kept { mut bytes, at, .. } = self.kept.pop_front().expect("the frame was sent");
            (self.confirmed, self.kept_bytes) = (self.confirmed + 1, self.kept_bytes - bytes.len());
            (self.sent, self.streamed) = (self.sent - 1, self.streamed.saturating_sub(1));
            self.confirmed_left = at;
            if self.spare.len() < 8 && bytes.capacity() <= 2 * FRAME_BYTES {
                bytes.clear();
                self.spare.push(bytes);
            }
        }
    }

    /// The messages that are not confirmed, but for those whose `until` of an earlier call has passed.
    pub fn unconfirmed(&mut self, now: Moment, until: Moment) -> impl Iterator<Item = Message<'_>> {
        if !self.open.is_empty() {
            self.send_alone();
        }
        self.kept.iter_mut().for_each(|kept| kept.needed_until = kept.needed_until.min(until));
        self.kept.iter().filter(move |kept| now < kept.needed_until).flat_map(|kept| {
            let mut rest = &kept.bytes[BODY_AT..];
            std::iter::from_fn(move || {
                let message;
                (message, rest) = Message::decode(rest)?;
                Some(message)
            })
        })
    }

    /// Whether the peer should be sent a cached value, and not only the slot that it can read it by.
    /// A hot steward's values can fill its network link, and the appends and proposals that would
    /// move its shards away then queue behind them.
    #[inline]
    pub fn has_room_for_value(&self, bytes: usize, now: Moment) -> bool {
        bytes <= SHORT_VALUE || self.kept_bytes < BACKED_UP.1 && self.lag(now) <= BACKED_UP.0
    }

    pub fn audit(&self) {
        let bytes = self.kept.iter().map(|kept| kept.bytes.len()).sum();
        assert_eq!(self.kept_bytes, bytes, "the bytes of the frames that are kept");
        assert!(
            self.streamed <= self.sent && self.sent <= self.kept.len(),
            "only frames that are kept count as sent"
        );
        let has_unsent = !self.open.is_empty() || self.sent < self.kept.len();
        assert!(
            !has_unsent || self.due(Duration::ZERO) != Moment::NEVER,
            "what is not sent is due at some time"
        );
    }

    /// The age of the oldest frame that is not confirmed.
    #[inline]
    pub fn lag(&self, now: Moment) -> Duration {
        self.kept.front().map_or(Duration::ZERO, |kept| now - kept.at)
    }

    /// How long the peer has been silent while it owed a confirmation.
    #[inline]
    pub fn silence(&self, now: Moment) -> Duration {
        self.kept.front().map_or(Duration::ZERO, |kept| now - kept.at.max(self.last_heard))
    }
}
