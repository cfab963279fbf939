//! Whether a note that a write waits for gets a frame of its own, or waits for one to ride on.

use std::time::Duration;

use hotshard_format::time::Moment;

/// The longest wait. A write may have three: its invalidations, their confirmations and its reply.
const WAIT: Duration = Duration::from_millis(2);
/// A link that sent this recently is likely to send again within the wait.
const LATELY: Duration = Duration::from_millis(8);
/// After this many waits in vain in a row, nothing waits for this long. A link can look busy while its
/// only caller waits for that very write, and any link is sometimes quiet by chance.
const GIVE_UP: (u8, Duration) = (3, Duration::from_millis(200));

/// One link's luck with rides.
#[derive(Debug, Default)]
pub struct Rides {
    waiting: bool,
    in_vain: u8,
    none_until: Moment,
}

impl Rides {
    /// When a note must leave.
    pub fn due(&mut self, now: Moment, last_sent: Moment) -> Moment {
        let waits = now - last_sent < LATELY && now >= self.none_until;
        self.waiting |= waits;
        if waits { now + WAIT } else { now }
    }

    /// Takes note of a frame, which has a request or a reply in it or not.
    pub fn sent(&mut self, now: Moment, has_traffic: bool) {
        if std::mem::take(&mut self.waiting) {
            self.in_vain = if has_traffic { 0 } else { GIVE_UP.0.min(self.in_vain + 1) };
            if self.in_vain == GIVE_UP.0 {
                self.none_until = now + GIVE_UP.1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_stop_waiting_only_while_rides_keep_failing() {
        let mut rides = Rides::default();
        let mut waited = |millis: u64, has_traffic| {
            let now = Moment(millis * 1_000_000);
            let due = rides.due(now, now);
            rides.sent(due, has_traffic);
            due > now
        };
        assert!(waited(10, false) && waited(20, false) && waited(30, true));
        assert!(waited(40, false) && waited(50, false) && waited(60, false));
        assert!(!waited(70, false) && !waited(260, true));
        assert!(waited(270, false) && !waited(280, false));
        assert!(waited(480, true) && waited(490, false) && waited(500, false));
    }

    #[test]
    fn nothing_waits_on_a_quiet_link() {
        let now = Moment(0) + LATELY;
        assert_eq!(Rides::default().due(now, Moment(0)), now);
    }
}
