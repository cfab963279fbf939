//! A limit on bytes in flight that follows the rate at which they come back.
//!
//! What is in flight waits in sockets, where nothing can overtake it and it cannot be taken back.
//! A fixed limit is too low for a fast network or seconds long on a slow one, so this one is in time.

use std::time::Duration;

use hotshard_format::time::Moment;

/// Allows about as many bytes as came back in the last `MILLIS`, and so keeps the queue about that
/// long. While round trips are much shorter, it doubles with each.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window<const MILLIS: u64> {
    in_flight: usize,
    /// What has come back, fading with age. It does not fade while nothing comes.
    carried: usize,
    faded: Moment,
}

impl<const MILLIS: u64> Window<MILLIS> {
    #[inline]
    pub fn sent(&mut self, bytes: usize) {
        self.in_flight += bytes;
    }

    /// Bytes that took longer than the span count for less. Otherwise a link that answers a whole
    /// window at once, however late, would never shrink it.
    pub fn answered(&mut self, bytes: usize, sent: Moment, now: Moment) {
        let span = Duration::from_millis(MILLIS).as_micros() as usize;
        let passed = (now - self.faded).as_micros() as usize;
        let took = (now - sent).as_micros() as usize;
        self.carried = self.carried * span / (span + passed) + bytes * span / took.max(span);
        self.faded = self.faded + Duration::from_micros(passed as u64);
        self.in_flight -= bytes;
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    #[inline]
    pub fn size(&self, least: usize) -> usize {
        self.carried.max(least)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PIECE: usize = 10_000;

    /// A link that is kept full, and whose answers come `lump` pieces at a time.
    #[derive(Default)]
    struct Link {
        window: Window<50>,
        sent: VecDeque<Moment>,
        now: Moment,
    }

    impl Link {
        /// The round trip in milliseconds, after a long time at one piece in each `micros`.
        fn settles_at(&mut self, micros: u64, lump: usize) -> u128 {
            let mut round_trip = Duration::ZERO;
            for _ in 0..100_000 / lump.min(1000) {
                while self.window.in_flight() < self.window.size(PIECE) {
                    self.window.sent(PIECE);
                    self.sent.push_back(self.now);
                }
                let count = lump.min(self.sent.len());
                self.now = self.now + Duration::from_micros(micros * count as u64);
                for sent in self.sent.drain(..count) {
                    self.window.answered(PIECE, sent, self.now);
                    round_trip = self.now - sent;
                }
            }
            round_trip.as_millis()
        }
    }

    #[test]
    fn the_queue_takes_about_the_same_time_however_the_link_changes() {
        let mut link = Link::default();
        for (micros, lump) in [(10, 1), (1000, 1), (100, 10), (100, usize::MAX), (1000, usize::MAX)]
        {
            let millis = link.settles_at(micros, lump);
            assert!(
                (45..=90).contains(&millis),
                "{millis} ms at {micros} µs a piece, {lump} at once"
            );
        }
    }
}
