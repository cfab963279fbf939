//! Carries a session's frames through a third member while its own link is cut.
//!
//! An end that misses the other *calls* it through one member after another. An end that keeps getting calls
//! by such a *relay*, or misses the caller too, copies its stream through that relay. So a peer that is dead,
//! paused or swamped costs only calls. The link itself is dialled, watched and reported all the while.
//!
//! Relayed frames may be repeated or late, and the session drops those. They may be lost too, so
//! an end that gets no confirmations sends its frames again, through the relay by which it hears the other.

use std::time::Duration;

use hotshard_format::time::Moment;

use super::heartbeat::MISSED;
use super::session::{Peer, Session};
use crate::pace::Every;

const BETWEEN_CALLS: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub struct Detour {
    /// The relay that gets a copy of the stream.
    pub via: Option<Peer>,
    /// One that has just brought something from the peer.
    offered: Option<Peer>,
    /// When the first and the last of the peer's latest run of calls came.
    called: (Moment, Moment),
    /// How many frames the peer has confirmed, and since when the next has been owed.
    confirmed: (u64, Moment),
    calling: Every,
    calls: usize,
}

impl Detour {
    /// Takes note that a call or frames have come by this relay.
    pub fn came_by(&mut self, relay: Peer, is_call: bool, now: Moment) {
        self.offered = Some(relay);
        if is_call {
            let (first, last) = self.called;
            self.called = (if now - last < MISSED { first } else { now }, now);
        }
    }

    /// A node that wakes from a pause gets all its calls at once.
    fn is_called(&self, now: Moment) -> bool {
        let (first, last) = self.called;
        last - first > 2 * BETWEEN_CALLS && now - last < MISSED
    }
}

pub enum Step {
    /// The relay has changed.
    Turned,
    /// Call through the relay, or else the member with this number, counted round those that can relay.
    Call(usize),
}

impl Session {
    /// Whether frames can leave, on the link or by a relay.
    #[inline]
    pub fn has_way(&self) -> bool {
        self.dial.open().is_some() || self.detour.via.is_some()
    }

    /// Whether it may carry the frames of other sessions. One with a detour does not, or frames could go round.
    pub(super) fn can_relay(&self, now: Moment) -> bool {
        self.dial.open().is_some() && self.detour.via.is_none() && !self.is_missed(now)
    }

    /// Begins or ends the detour. Only a session that `has_steward` at one end is worth calls.
    #[inline]
    pub(super) fn steer(&mut self, has_steward: bool, now: Moment) -> Option<Step> {
        let (is_missed, offered) = (self.is_missed(now), self.detour.offered.take());
        let is_needed = is_missed || self.detour.is_called(now);
        let ends = !is_needed || now - self.last_heard >= 2 * MISSED;
        if self.detour.via.take_if(|_| ends).is_some() {
            return Some(Step::Turned);
        }
        if self.confirmed > self.detour.confirmed.0 || self.confirmed == self.last_number() {
            self.detour.confirmed = (self.confirmed, now);
        }
        let carries = self.detour.via.is_some() && now - self.detour.confirmed.1 < MISSED;
        if is_needed && !carries && offered.is_some() {
            (self.detour.via, self.detour.confirmed.1) = (offered, now);
            self.stream_anew(now);
            return Some(Step::Turned);
        }
        (is_missed && has_steward && self.detour.calling.due(now, BETWEEN_CALLS)).then(|| {
            self.detour.calls += 1;
            Step::Call(self.detour.calls + self.peer.seat.index())
        })
    }
}
