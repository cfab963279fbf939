//! The parts of a [detour](crate::detour) that take two sessions.

use hotshard_format::ids::Incarnation;
use hotshard_format::peer::Message;
use hotshard_format::time::Moment;

use super::{Peers, touch};
use crate::detour::Step;
use crate::heartbeat::MISSED;
use crate::session::{Peer, Session};

impl Peers {
    /// The members that are reached through a relay.
    pub fn relayed(&self) -> Vec<Incarnation> {
        self.all().filter(|it| it.detour.via.is_some()).map(|it| it.peer.incarnation).collect()
    }

    /// Passes on a call or frames as their relay. Frames are dropped while its own wait for long, or they would
    /// gather here without bound.
    pub fn relay(&mut self, from: Peer, to: Incarnation, frames: &[u8], now: Moment) {
        let onward = self.named(to).and_then(|to| self.session(to));
        let has_room = |it: &Session| frames.is_empty() || it.lag(now) < MISSED;
        if let Some(onward) = onward.filter(|it| it.can_relay(now) && has_room(it)) {
            onward.send(&Message::Relayed(from.incarnation, frames));
        }
    }

    pub(super) fn steer(&mut self, now: Moment) {
        let (is_steward, mut calls) =
            (self.get(self.me).is_some_and(|it| it.is_steward), Vec::new());
        for session in self.by_seat.iter_mut().flatten().filter(|it| it.peer != self.me) {
            match session.steer(is_steward || session.is_steward, now) {
                Some(Step::Turned) => touch(session, &mut self.touched),
                Some(Step::Call(nth)) => {
                    calls.push((session.peer.incarnation, session.detour.via, nth))
                }
                None => {}
            }
        }
        if calls.is_empty() {
            return;
        }
        let relays = Vec::from_iter(self.all().filter(|it| it.can_relay(now)).map(|it| it.peer));
        for (to, via, nth) in calls {
            let Some(at) = (nth + self.me.seat.index()).checked_rem(relays.len()) else { return };
            self.send(via.unwrap_or(relays[at]), &Message::Relay(to, &[]));
        }
    }

    /// Gives a session's relay the pieces of its stream that have just left, or ends a detour that has lost it.
    #[cold]
    pub(super) fn send_around(&mut self, to: Peer, via: Peer, pieces: &[Vec<u8>], now: Moment) {
        let changed = match self.session(via).filter(|it| it.can_relay(now)) {
            Some(relay) => {
                pieces.iter().for_each(|it| relay.send(&Message::Relay(to.incarnation, it)));
                via
            }
            None => {
                self.session(to).into_iter().for_each(|it| it.detour.via = None);
                to
            }
        };
        let times = super::times_on_link(self.get(changed).expect("it was just used"));
        self.agenda.set(changed.seat.index(), times);
    }
}
