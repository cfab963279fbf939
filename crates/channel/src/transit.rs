//! How long frames take to another member and back.
//!
//! Each head echoes our clock, and shows for how long the peer has held that reading, so no frame is sent for this.

use std::time::Duration;

use hotshard_format::peer::Head;
use hotshard_format::time::{Moment, plus_drift};

/// Even a quiet link has two frames in this time.
const WINDOW: Duration = Duration::from_millis(250);

/// The shortest round trips of the present window and of the one before. Only the shortest counts, since
/// frames also wait behind a busy node's other work, which is the planner's to relieve.
#[derive(Debug, Default)]
pub struct Transit {
    least: [Option<Duration>; 2],
    began: Moment,
}

impl Transit {
    /// Returns the round trip that the head shows, if any. `now` is on the clock that peers are shown.
    #[inline]
    pub fn note(&mut self, head: &Head, now: Moment) -> Option<Duration> {
        let [echo, assumed] = [head.echo, head.assumed].map(|it| Moment(it.get()));
        if echo == Moment::default() {
            return None;
        }
        let round_trip = (now - echo).saturating_sub(plus_drift(assumed - echo));
        if now - self.began >= WINDOW {
            *self = Self { least: [None, self.least[0]], began: now };
        }
        self.least[0] = Some(self.least[0].map_or(round_trip, |it| it.min(round_trip)));
        Some(round_trip)
    }

    /// `None` in the first window.
    pub fn least(&self) -> Option<Duration> {
        self.least[0].min(self.least[1])
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::less_drift;

    use super::*;

    #[test]
    fn neither_the_peers_silence_nor_a_passing_queue_is_delay() {
        let (mut transit, millis) = (Transit::default(), Duration::from_millis);
        let mut after = |sent, held, on_the_way| {
            let echo = Moment(0) + millis(sent);
            let assumed = (echo + less_drift(millis(held))).0.into();
            let head = Head { echo: echo.0.into(), assumed, ..Head::default() };
            transit.note(&head, echo + millis(held + on_the_way));
            transit.least().map(|it| it.as_millis())
        };
        assert_eq!([after(1000, 90, 80), after(1400, 90, 1)], [None, Some(1)]);
        assert_eq!([after(1500, 0, 40), after(1800, 0, 40)], [Some(1); 2]);
        assert_eq!(after(2100, 0, 40), Some(40));
    }
}
