//! Tells a link that is lossy from one that is cut, in the same way for members, memory servers and coordinators.
//!
//! Any byte is a sign of life, so a link that is only slow is never silent. But TCP answers a lost packet with 200 ms
//! of silence, and doubles that for each further loss. A silence that ends by itself is a *lull*, and where there have been
//! lulls, the next may be twice as long. So a silence gets that much *grace* before it counts, as in an accrual detector.
//!
//! A full port hits all links of its host, and each sees too few lulls to learn in time. So a node that has had lulls on
//! two links gives grace to all, and asks the coordinators for as much. That is Lifeguard's local health.
//! One lull proves nothing, since any process may pause once. A network that loses nothing gives no grace.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_map::MOST_GRACE;

/// A shorter silence is no time-out of TCP's, and every limit on silence is far above it.
const LEAST_LULL: Duration = Duration::from_millis(100);
/// It outlasts the calm that follows when many connections have backed off together.
const REMEMBERED: Duration = Duration::from_secs(4);
/// The node itself was stopped if two reviews are this far apart.
const OWN_STALL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default)]
struct Lull {
    length: Duration,
    ended: Moment,
}

/// The signs of life on one link.
#[derive(Debug, Default)]
pub struct Pulse {
    /// When bytes last came.
    pub heard: Moment,
    /// It has yet to be reviewed.
    fresh: Option<Lull>,
    /// The two longest of late, the longer first.
    lulls: [Lull; 2],
    /// How much longer than usual it may be silent, as of the last review.
    pub grace: Duration,
}

impl Pulse {
    /// How long nothing has come, of the time since something was `due`.
    #[inline]
    pub fn silence(&self, due: Moment, now: Moment) -> Duration {
        now - due.max(self.heard)
    }

    #[inline]
    pub fn hear(&mut self, due: Moment, now: Moment) {
        let length = self.silence(due, now);
        if length >= LEAST_LULL {
            self.fresh = Some(Lull { length, ended: now });
        }
        self.heard = now;
    }
}

/// What all of a node's links show of its own port.
#[derive(Debug, Default)]
pub struct LocalHealth {
    reviewed: Moment,
    /// The end of the node's last stall. Silence before that may have been its own.
    woke: Moment,
    /// The longest lulls of two links.
    lulls: [Duration; 2],
}

impl LocalHealth {
    pub fn grace(&self) -> Duration {
        grace_after(self.lulls[1])
    }

    /// It must be called many times in [`OWN_STALL`].
    pub fn review<'a>(&mut self, pulses: impl Iterator<Item = &'a mut Pulse>, now: Moment) {
        if now - std::mem::replace(&mut self.reviewed, now) >= OWN_STALL {
            self.woke = now;
        }
        let (for_all, mut longest) = (self.grace(), [Duration::ZERO; 2]);
        for pulse in pulses {
            if pulse.fresh.is_some() || !pulse.lulls[0].length.is_zero() {
                let fresh = pulse.fresh.take().unwrap_or_default();
                let fresh = Lull { length: fresh.length.min(fresh.ended - self.woke), ..fresh };
                let counts = |it: &Lull| it.length >= LEAST_LULL && now - it.ended < REMEMBERED;
                let mut all = [fresh, pulse.lulls[0], pulse.lulls[1]]
                    .map(|it| Some(it).filter(counts).unwrap_or_default());
                all.sort_by_key(|it| std::cmp::Reverse(it.length));
                pulse.lulls = [all[0], all[1]];
                longest =
                    [longest[0].max(all[0].length), longest[1].max(longest[0].min(all[0].length))];
            }
            pulse.grace = for_all.max(grace_after(pulse.lulls[1].length));
        }
        self.lulls = longest;
    }
}

fn grace_after(lull: Duration) -> Duration {
    MOST_GRACE.min(2 * lull)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The grace of a node and of its three links after `end` ms. Each lull is a link, and when it began and ended.
    fn graces(lulls: &[(usize, u64, u64)], stall: std::ops::Range<u64>, end: u64) -> [u128; 4] {
        let at = |millis| Moment(0) + Duration::from_millis(millis);
        let (mut health, mut pulses) = (LocalHealth::default(), <[Pulse; 3]>::default());
        for millis in (0..end).filter(|it| !stall.contains(it)) {
            for &(link, began, _) in lulls.iter().filter(|it| it.2 == millis) {
                pulses[link].hear(at(began), at(millis));
            }
            health.review(pulses.iter_mut(), at(millis));
        }
        [health.grace(), pulses[0].grace, pulses[1].grace, pulses[2].grace].map(|it| it.as_millis())
    }

    #[test]
    fn one_pause_earns_no_grace_and_one_lossy_link_only_its_own() {
        assert_eq!(graces(&[(0, 0, 450)], 0..0, 1000), [0; 4]);
        assert_eq!(graces(&[(0, 0, 450), (0, 500, 700)], 0..0, 1000), [0, 400, 0, 0]);
    }

    #[test]
    fn lulls_on_two_links_earn_all_a_bounded_grace_for_a_while() {
        assert_eq!(graces(&[(0, 0, 450), (1, 500, 700)], 0..0, 1000), [400; 4]);
        assert_eq!(graces(&[(0, 0, 900), (1, 0, 900)], 0..0, 1000), [MOST_GRACE.as_millis(); 4]);
        assert_eq!(graces(&[(0, 0, 450), (1, 500, 700)], 0..0, 5000), [0; 4]);
    }

    #[test]
    fn a_nodes_own_pause_is_no_lull() {
        assert_eq!(graces(&[(0, 0, 450), (1, 0, 450)], 10..450, 1000), [0; 4]);
    }
}
