//! The ordered, reliable stream of messages between two incarnations, and their pair leases.
//!
//! A frame is kept until it is confirmed and is sent again after a reconnection, so a broken link
//! loses nothing and repeats nothing. A session ends only when one side is evicted.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId, Seat};
use hotshard_format::peer::{Head, Message};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, PAIR_LEASE, less_drift};
use hotshard_wire::frame;
use zerocopy::IntoBytes;

use crate::dial::Dial;

/// Pair leases are asked for until this long after the last use of one.
pub const KEEP_LEASED: Duration = Duration::from_millis(500);
/// How long an ordinary confirmation may wait for a frame to ride on.
pub const CONFIRM: Duration = Duration::from_millis(20);
/// A frame is ended once it is this long.
const FRAME_BYTES: usize = 256 << 10;
/// The age and the size of the unconfirmed frames at which a peer is swamped.
const SWAMPED: (Duration, usize) = (Duration::from_millis(100), 256 << 10);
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

#[derive(Debug)]
struct Kept {
    bytes: Vec<u8>,
    /// When it was first due to leave.
    at: Moment,
}

/// What a node offers and asks in the heads of its frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    pub now: Moment,
    /// The end of the node's own lease, or zero if it gives no pair leases.
    pub lease: Moment,
    pub wants_lease: bool,
    /// See [`crate::scheduler::Scheduler`].
    pub period: Duration,
    pub patience: Duration,
}

#[derive(Debug, Default)]
pub struct Session {
    pub peer: Peer,
    pub dial: Dial,
    /// The frame being filled; empty if it has no message.
    open: Vec<u8>,
    /// Ended frames that are not confirmed. The first has the number `confirmed + 1`.
    kept: VecDeque<Kept>,
    kept_bytes: usize,
    /// How many of `kept` the present connection has carried.
    carried: usize,
    spare: Vec<Vec<u8>>,
    pub confirmed: u64,
    received: u64,
    /// When a frame must leave, with messages or without.
    pub due: Moment,
    /// The next frame has a patient message in it, or a confirmation that a write waits for.
    patient: bool,
    /// The number of the last frame with lookups in it.
    asked: u64,
    /// The next frame has a request or a reply in it.
    pub has_traffic: bool,
    /// The next frame serves copies.
    pub for_copies: bool,
    urgent: bool,
    /// The peer's newest request for a pair lease that is not met yet.
    lease_asked: Moment,
    /// The end, on our clock, of the pair lease that we gave.
    pub lease_given: Moment,
    /// The end of the pair lease that we hold, and until when direct reads want it renewed.
    lease_held: Moment,
    direct_until: Moment,
    /// A reading of the peer's clock, and our own clock some time after it was taken.
    reading: Option<(Moment, Moment)>,
    pub last_sent: Moment,
    pub last_ping: Moment,
    pub last_heard: Moment,
}

impl Session {
    pub fn new(peer: Peer, now: Moment) -> Self {
        Self { peer, due: Moment::NEVER, last_heard: now, ..Self::default() }
    }

    /// The least that the peer's clock will show when ours shows `moment`, which is not in the past.
    #[inline]
    pub fn least_clock(&self, moment: Moment) -> Option<Moment> {
        self.reading.map(|(theirs, ours)| theirs + less_drift(moment - ours))
    }

    /// Whether the tables of the peer's pooled shards may be read directly. The pair lease is its
    /// word that no write of theirs that has ended is still on its way there.
    #[inline]
    pub fn allows_direct_read(&mut self, now: Moment) -> bool {
        self.direct_until = now + KEEP_LEASED;
        now < self.lease_held
    }

    pub fn reads_directly(&self, now: Moment) -> bool {
        now < self.direct_until
    }

    /// The number of the frame that the next message goes into.
    #[inline]
    pub fn open_number(&self) -> u64 {
        self.confirmed + self.kept.len() as u64 + 1
    }

    /// The number of the frame with the last message so far.
    pub fn last_number(&self) -> u64 {
        self.open_number() - u64::from(self.open.is_empty())
    }

    /// Adds a request or a reply that is to leave at once.
    #[inline(always)]
    pub fn send(&mut self, message: &Message<'_>) {
        (self.has_traffic, self.due) = (true, Moment::default());
        self.push(message);
    }

    /// Sends a lookup, which the peer answers before it confirms the frame.
    #[inline(always)]
    pub fn ask(&mut self, request: RequestId, of: Fingerprint) {
        self.asked = self.open_number();
        self.send(&Message::Lookup(request, of));
    }

    #[inline]
    pub fn awaits_answers(&self) -> bool {
        self.confirmed < self.asked
    }

    /// Adds a message that can wait for the link's next frame.
    #[inline(always)]
    pub fn send_patiently(&mut self, message: &Message<'_>) {
        self.patient = true;
        self.push(message);
    }

    /// When the next frame must leave.
    #[inline]
    pub fn due(&self, patience: Duration) -> Moment {
        if self.patient { self.due.min(self.last_sent + patience) } else { self.due }
    }

    #[inline(always)]
    fn push(&mut self, message: &Message<'_>) {
        self.begin();
        message.encode(&mut self.open);
        if self.open.len() >= FRAME_BYTES {
            self.end_plain();
        }
    }

    /// Makes sure that there is an open frame, which the peer will have to confirm.
    #[inline]
    pub fn begin(&mut self) {
        if self.open.is_empty() {
            self.open.resize(BODY_AT, 0);
        }
    }

    /// Asks for a frame back without the usual wait for a confirmation.
    pub fn urge(&mut self) {
        (self.urgent, self.for_copies, self.patient) = (true, true, true);
    }

    /// Ends the open frame with a head that has no news of leases.
    pub fn end_plain(&mut self) {
        self.end(Head { confirmed: self.received.into(), ..Head::default() }, Moment::NEVER);
    }

    fn end(&mut self, head: Head, at: Moment) {
        let head = Head { number: self.open_number().into(), ..head };
        let mut bytes = std::mem::replace(&mut self.open, self.spare.pop().unwrap_or_default());
        bytes[frame::PREFIX..BODY_AT].copy_from_slice(head.as_bytes());
        frame::end(&mut bytes, 0);
        self.kept_bytes += bytes.len();
        self.kept.push_back(Kept { bytes, at });
    }

    /// Gives `send` every frame that the connection has not carried, the open one included.
    ///
    /// A pair lease is given only here, in the last frame, and so follows every invalidation that
    /// was queued before it.
    pub fn flush(&mut self, terms: Terms, mut send: impl FnMut(&[u8])) {
        let mut head = Head {
            confirmed: self.received.into(),
            clock: terms.now.0.into(),
            wants_lease: (terms.wants_lease || self.reads_directly(terms.now)).into(),
            period: (terms.period.as_micros() as u16).into(),
            urgent: std::mem::take(&mut self.urgent).into(),
            ..Head::default()
        };
        let left = if upheld(Rule::PairLeaseCap) { terms.lease - terms.now } else { PAIR_LEASE };
        let (asked, length) = (std::mem::take(&mut self.lease_asked), left.min(PAIR_LEASE));
        if asked != Moment::default() && !length.is_zero() {
            self.lease_given = self.lease_given.max(terms.now + length);
            head.lease_until = (asked + less_drift(length)).0.into();
        }
        let bare = self.open.is_empty();
        if !bare {
            self.end(head, terms.now);
        }
        for kept in self.kept.range_mut(self.carried..) {
            kept.at = kept.at.min(terms.now);
            send(&kept.bytes);
        }
        if bare {
            let mut bytes = [0; BODY_AT];
            bytes[frame::PREFIX..].copy_from_slice(head.as_bytes());
            frame::end(&mut bytes, 0);
            send(&bytes);
        }
        self.carried = self.kept.len();
        (self.due, self.last_sent) = (Moment::NEVER, terms.now);
        (self.has_traffic, self.for_copies, self.patient) = (false, false, false);
    }

    /// Starts over on a new connection.
    pub fn reconnected(&mut self, now: Moment) {
        (self.carried, self.due, self.last_heard) = (0, now, now);
    }

    /// Takes in a frame's head. Says whether the frame is new, or `None` if it is out of order.
    pub fn receive(&mut self, head: &Head, now: Moment) -> Option<bool> {
        let (number, confirmed) = (head.number.get(), head.confirmed.get());
        if number > self.received + 1 || confirmed >= self.open_number() {
            return None;
        }
        self.last_heard = now;
        self.dial.works();
        while self.confirmed < confirmed {
            let mut bytes = self.kept.pop_front()?.bytes;
            self.kept_bytes -= bytes.len();
            (self.confirmed, self.carried) = (self.confirmed + 1, self.carried.saturating_sub(1));
            if self.spare.len() < 8 && bytes.capacity() <= 2 * FRAME_BYTES {
                bytes.clear();
                self.spare.push(bytes);
            }
        }
        if number != 0 {
            self.due = self.due.min(now + CONFIRM);
            if number <= self.received {
                return Some(false);
            }
            self.received = number;
        }
        if head.urgent != 0 {
            (self.for_copies, self.patient) = (true, true);
        }
        let clock = Moment(head.clock.get());
        if head.wants_lease != 0 {
            self.lease_asked = self.lease_asked.max(clock);
        }
        if clock > self.least_clock(now).unwrap_or_default() {
            self.reading = Some((clock, now));
        }
        self.lease_held = self.lease_held.max(Moment(head.lease_until.get()));
        Some(true)
    }

    /// Whether the peer answers, but has fallen far behind in reading what it is sent.
    #[inline]
    pub fn is_swamped(&self, now: Moment) -> bool {
        self.lag(now) > SWAMPED.0
            && now - self.last_heard < SWAMPED.0 / 2
            && self.kept_bytes > SWAMPED.1
    }

    /// Whether the peer should be sent a cached value, and not only the slot that it can read it by.
    /// A hot steward's values can fill its network link, and the appends and proposals that would
    /// move its shards away then queue behind them. A copy is worth that, within a bound.
    #[inline]
    pub fn has_room_for_value(&self, bytes: usize, is_copy: bool, now: Moment) -> bool {
        bytes <= SHORT_VALUE
            || self.kept_bytes < BACKED_UP.1 && (is_copy || self.lag(now) <= BACKED_UP.0)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_swamped_only_while_it_answers_with_much_unread() {
        let at = |millis: u64| Moment(millis * 1_000_000);
        let mut session = Session::new(Peer::default(), at(0));
        while session.open_number() < 3 {
            session.send(&Message::Refused(RequestId(0)));
        }
        session.flush(Terms::default(), |_| {});
        assert!(!session.is_swamped(at(40)) && !session.is_swamped(at(150)));
        session.receive(&Head::default(), at(150));
        assert!(session.is_swamped(at(150)));
        session.receive(&Head { confirmed: 2.into(), ..Head::default() }, at(150));
        assert!(!session.is_swamped(at(150)));
    }
}
