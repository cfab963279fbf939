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
/// The wait between two copies of frames that stay unconfirmed doubles from [`MISSED`] up to this. The peer's port may
/// be full and not cut, and then each copy makes it worse.
const LONGEST_BACKOFF: Duration = Duration::from_millis(640);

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
    /// The last frame of the last such copy, when that was made, and how long the next must wait.
    copied: (u64, Moment, Duration),
    /// The relay is yet to get the frames that left before the detour began.
    pub(super) lacks_earlier: bool,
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
        let (last, copied_at, backoff) = self.detour.copied;
        let backoff = if self.confirmed >= last { Duration::ZERO } else { backoff };
        if is_needed && !carries && offered.is_some() && now - copied_at >= backoff {
            (self.detour.via, self.detour.confirmed.1) = (offered, now);
            self.detour.copied =
                (self.last_number(), now, (2 * backoff).clamp(MISSED, LONGEST_BACKOFF));
            (self.detour.lacks_earlier, self.last_heard) = (true, now);
            self.send_alone();
            return Some(Step::Turned);
        }
        (is_missed && has_steward && self.detour.calling.due(now, BETWEEN_CALLS)).then(|| {
            self.detour.calls += 1;
            Step::Call(self.detour.calls + self.peer.seat.index())
        })
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::RequestId;
    use hotshard_format::peer::Message;

    use super::*;
    use crate::session::Terms;

    #[test]
    fn relays_that_come_and_go_get_few_copies_and_the_link_none() {
        let (mut session, mut on_link, mut copied) =
            (Session::new(Peer::default(), Moment(0)), 0, Vec::new());
        (0..100).for_each(|_| session.send(&Message::Refused(RequestId(0))));
        for millis in (0..2000).step_by(20) {
            let now = Moment(0) + Duration::from_millis(millis);
            session.detour.came_by(Peer::default(), true, now);
            session.steer(true, now);
            copied.extend((!session.earlier_for_relay().is_empty()).then_some(millis));
            session.flush(Terms { now, ..Terms::default() }, |bytes| {
                on_link += usize::from(bytes.len() > 200)
            });
            session.detour.via = None;
        }
        assert_eq!((on_link, &copied[..]), (1, &[60, 220, 540, 1180, 1820][..]));
    }
}
