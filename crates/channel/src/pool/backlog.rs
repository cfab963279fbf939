//! How long frames have lately stood in a server's queue, behind those of all nodes.

use std::time::Duration;

use hotshard_format::time::Moment;

#[derive(Debug, Default)]
pub struct Backlog {
    /// The longest wait in each of the last round trips, the present one first.
    waits: [Duration; 4],
    /// When the present one began. Frames that had left by then belong to it, so that one stall
    /// counts once, however many frames it held up.
    began: Moment,
    standing: Duration,
}

impl Backlog {
    pub fn note(&mut self, wait: Duration, sent: Moment, now: Moment) {
        if sent >= self.began {
            self.waits.rotate_right(1);
            (self.waits[0], self.began) = (Duration::ZERO, now);
        }
        self.waits[0] = self.waits[0].max(wait);
        let mut waits = self.waits;
        waits.sort_unstable();
        self.standing = waits[waits.len() - 2];
    }

    pub fn longest(&self) -> Duration {
        self.waits.into_iter().max().unwrap_or_default()
    }

    /// The longest wait that was seen twice, and so is a queue and not a stall.
    #[inline]
    pub fn standing(&self) -> Duration {
        self.standing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_no_queue_and_a_queue_is_soon_forgotten() {
        let (mut backlog, mut now) = (Backlog::default(), Moment(0));
        let mut round_trip = |millis| {
            let (sent, wait) = (now, Duration::from_millis(millis));
            now = now + wait;
            (0..10).for_each(|_| backlog.note(wait, sent, now));
            (backlog.longest().as_millis(), backlog.standing().as_millis())
        };
        assert_eq!([1, 300, 1, 200].map(&mut round_trip), [(1, 0), (300, 1), (300, 1), (300, 200)]);
        assert_eq!([1; 4].map(round_trip), [(300, 200), (200, 1), (200, 1), (1, 1)]);
    }
}
