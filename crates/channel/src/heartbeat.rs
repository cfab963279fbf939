//! When a link between members is pinged, and when its silence is reported.
//!
//! A steward's links carry its read leases, and a cut of one stalls requests. But most links are *idle*:
//! they join two members that have no shards. Those are pinged the less often the more members there are,
//! so that they cost a node the same in any cluster. The coordinators must hear together of all links that
//! were cut together, so none of a node's links is idle while it misses a steward.

use std::time::Duration;

use hotshard_format::time::{ASK_EVERY, Moment};
use hotshard_map::{PING, SUSPECT};

use super::liveness::Pulse;
use super::session::{CONFIRM, Session};

/// The time between pings on an idle link, for each member.
const IDLE_GAP: Duration = Duration::from_millis(5);
/// A link that is not idle, and works, is heard more often than this.
pub const MISSED: Duration = Duration::from_millis(160);

const _: () = {
    assert!(ASK_EVERY.as_millis() + 2 * CONFIRM.as_millis() < MISSED.as_millis());
    assert!(
        MISSED.as_millis() < PING.as_millis(),
        "an idle link is reported within a ping of the others"
    );
};

#[derive(Debug, Default)]
pub struct Heartbeat {
    pinged: Moment,
    /// Of the link itself, and not a relay.
    pub pulse: Pulse,
    /// Silence counts only from here, since the link was idle.
    excused_until: Moment,
}

/// What one end knows of a link.
#[derive(Clone, Copy)]
pub struct Watch {
    pub dials: bool,
    pub is_idle: bool,
    pub members: usize,
}

impl Session {
    /// Takes note that bytes have come on the link itself. The next are due within a ping.
    #[inline]
    pub(super) fn hear(&mut self, now: Moment) {
        let Heartbeat { pulse, excused_until, .. } = &mut self.heartbeat;
        pulse.hear(pulse.heard.max(*excused_until) + ASK_EVERY, now);
        self.last_heard = now;
    }

    pub(super) fn is_missed(&self, now: Moment) -> bool {
        self.heartbeat.pulse.silence(self.heartbeat.excused_until, now) >= MISSED
    }

    pub(super) fn is_suspect(&self, now: Moment) -> bool {
        self.heartbeat.pulse.silence(self.heartbeat.excused_until, now) >= SUSPECT
    }

    /// Confirmations that come by a relay say nothing of the link.
    pub(super) fn silence_of_link(&self, now: Moment) -> Duration {
        self.detour.via.map_or(self.silence(now), |_| now - self.heartbeat.pulse.heard)
    }

    /// Pings if it is time to, and says whether it was.
    pub(super) fn beat(&mut self, Watch { dials, is_idle, members }: Watch, now: Moment) -> bool {
        let since = now - self.heartbeat.pinged;
        let is_due = if is_idle {
            if self.confirmed == self.last_number() {
                self.heartbeat.excused_until = now.before(ASK_EVERY);
            }
            dials && since >= PING.max(IDLE_GAP * members as u32)
        } else if dials {
            since >= PING || now - self.last_sent >= ASK_EVERY
        } else {
            // The other end may take the link for idle.
            now - self.last_heard >= MISSED && self.confirmed == self.last_number()
        };
        if is_due {
            self.heartbeat.pinged = now;
            self.ping(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::peer::Head;

    use super::*;
    use crate::session::{Peer, Terms, Way};

    /// Runs one end of a link among 400 members for 10 s. Returns its pings, and when it was first suspect.
    fn run(dials: bool, idle_until: u64, cut_at: u64) -> (usize, Option<u64>) {
        let (mut session, mut pings) = (Session::new(Peer::default(), Moment(0)), 0);
        let suspect = (0..10_000).step_by(10).find(|&millis| {
            let now = Moment::default() + Duration::from_millis(millis);
            if session.lag(now) >= CONFIRM && millis < cut_at {
                let confirmed = session.last_number().into();
                session.receive(
                    &Head { confirmed, flags: Head::BARE, ..Head::default() },
                    Way::Stream,
                    now,
                );
            }
            if session.beat(Watch { dials, is_idle: millis < idle_until, members: 400 }, now) {
                session.flush(Terms { now, ..Terms::default() }, |_| pings += 1);
            }
            session.is_suspect(now)
        });
        (pings, suspect)
    }

    #[test]
    fn an_idle_link_is_seldom_pinged_and_not_suspect_when_it_is_needed() {
        assert_eq!(run(true, 0, u64::MAX), (99, None));
        assert_eq!(run(true, u64::MAX, u64::MAX), (4, None));
        assert_eq!(run(false, u64::MAX, u64::MAX), (0, None));
        assert_eq!([true, false].map(|dials| run(dials, 3900, u64::MAX).1), [None; 2]);
    }

    #[test]
    fn both_ends_report_an_idle_link_soon_after_a_stewards_that_was_cut_with_it() {
        let [missed, suspect] = [MISSED, SUSPECT].map(|it| 2500 + it.as_millis() as u64);
        assert_eq!([true, false].map(|dials| run(dials, missed, 2500).1), [Some(suspect + 50); 2]);
        assert_eq!(run(true, u64::MAX, 2500).1, Some(4300));
    }
}
