//! Whether a session's frames may leave as datagrams, and when one counts as lost.
//!
//! A datagram costs about half of what a frame on a stream does. The stream stays for all that
//! datagrams are bad at: large frames, bursts, repeats after a loss, and networks that block them.

use std::time::Duration;

use hotshard_format::time::Moment;

use crate::pace::Every;

/// The most datagrams in one flush. More would cost more than one write to the stream.
pub const BURST: usize = 3;
/// The most unconfirmed bytes. Past that, only the stream's congestion control will do.
pub const WINDOW: usize = 64 << 10;
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A peer can be kept off its core for this long on a healthy machine.
const LEAST_TIMEOUT: Duration = Duration::from_millis(3);

#[derive(Debug, Default)]
pub struct DatagramPath {
    /// The longest body that the link's path carries, or zero.
    longest: usize,
    /// The peer has got a datagram since the last one that timed out.
    works: bool,
    /// The peer has not been told of the last datagram that came from it.
    pub got_one: bool,
    probe: Every,
    /// From a frame with lookups to its confirmation.
    round_trip: Duration,
}

impl DatagramPath {
    pub fn new(longest: usize) -> Self {
        Self { longest, ..Self::default() }
    }

    /// The longest body that may leave as a datagram now, if any may.
    #[inline]
    pub fn room(&self) -> Option<usize> {
        self.works.then_some(self.longest)
    }

    pub fn reached_peer(&mut self) {
        self.works = self.longest > 0;
    }

    pub fn timed_out(&mut self) {
        self.works = false;
    }

    /// The length of the probe to send, if one is due. It is as long as any datagram, since a path
    /// may drop only the long ones.
    pub fn probe_due(&mut self, now: Moment) -> Option<usize> {
        (!self.works && self.longest > 0 && self.probe.due(now, PROBE_EVERY))
            .then_some(self.longest)
    }

    pub fn timed(&mut self, round_trip: Duration) {
        self.round_trip = (self.round_trip * 7 + round_trip) / 8;
    }

    /// How long a prompt confirmation may take.
    pub fn timeout(&self) -> Duration {
        LEAST_TIMEOUT + 2 * self.round_trip
    }
}
