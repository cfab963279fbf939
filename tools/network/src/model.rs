//! When a packet gets through. Times count from the start of the switch.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

/// The share of the time for which a path is stalled, if it has a tail at all.
const STALLED_SHARE: f64 = 0.05;
/// A packet's delay is within this share of the usual one.
const JITTER: f64 = 0.15;

/// What lies between any two hosts. Packets from and to the hub do not pass it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Paths {
    /// The median.
    pub round_trip: Duration,
    /// What this is over the median comes from stalls, in which one way of one path holds all packets.
    /// They come by the clock and not by the packet, so a busy path is no later than an idle one.
    pub round_trip_p99: Duration,
    /// The share of packets that are lost, each way.
    pub loss: f64,
}

/// What joins one host to the paths. Packets from and to the hub get only its delay.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Link {
    /// Bits a second, if there is a limit.
    pub rate_in: Option<f64>,
    pub rate_out: Option<f64>,
    /// A packet that would wait longer for either rate is dropped.
    pub queue: Duration,
    /// Added to each of the host's round trips.
    pub delay: Duration,
}

/// One way of a link: a queue that drops its tail.
#[derive(Default)]
pub struct Queue {
    /// When the last packet that it took has left.
    pub empty_at: Duration,
}

impl Queue {
    /// Whether it takes a packet that comes `at` this time.
    pub fn admit(&mut self, at: Duration, bytes: usize, rate: f64, most: Duration) -> bool {
        let start = self.empty_at.max(at);
        let admitted = start - at <= most;
        if admitted {
            self.empty_at = start + Duration::from_secs_f64(bytes as f64 * 8.0 / rate);
        }
        admitted
    }
}

/// One way between two hosts. It keeps its packets in order.
#[derive(Default)]
pub struct Path {
    /// The present stall, or else the next.
    stall: Range<Duration>,
    last_arrival: Duration,
}

impl Path {
    /// When a packet that enters `at` this time comes out, with `added` by the two links.
    pub fn arrival(
        &mut self,
        at: Duration,
        paths: &Paths,
        added: Duration,
        rng: &mut Rng,
    ) -> Duration {
        let tail = paths.round_trip_p99.saturating_sub(paths.round_trip);
        let start = if tail.is_zero() { at } else { self.after_stall(at, tail, rng) };
        let delay = paths.round_trip.mul_f64(0.5 + JITTER * (rng.f64() - 0.5));
        self.last_arrival = self.last_arrival.max(start + delay + added);
        self.last_arrival
    }

    fn after_stall(&mut self, at: Duration, tail: Duration, rng: &mut Rng) -> Duration {
        // Stalls are exponential, and so is what is left of one. For a hundredth of the round trips
        // to wait longer than `tail`, half as many packets must.
        let mean = tail.div_f64((STALLED_SHARE / 0.005).ln());
        let mean_gap = mean.mul_f64((1.0 - STALLED_SHARE) / STALLED_SHARE);
        // After a long silence, the stalls that it had do not matter.
        self.stall.end = self.stall.end.max(at.saturating_sub(mean_gap * 10));
        while self.stall.end <= at {
            let start = self.stall.end + exponential(mean_gap, rng);
            self.stall = start..start + exponential(mean, rng);
        }
        if self.stall.contains(&at) { self.stall.end } else { at }
    }
}

pub fn exponential(mean: Duration, rng: &mut Rng) -> Duration {
    mean.mul_f64(-(1.0 - rng.f64()).ln())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn round_trips_have_their_median_and_p99_however_busy_the_path_is() {
        let paths = Paths { round_trip: 2 * MS, round_trip_p99: 12 * MS, loss: 0.0 };
        for gap in [MS / 10, 20 * MS, 5000 * MS] {
            let (mut ways, mut rng) = (<[Path; 2]>::default(), Rng::with_seed(1));
            let mut round_trip = |at| {
                let pass = |at, way: &mut Path| way.arrival(at, &paths, Duration::ZERO, &mut rng);
                ways.iter_mut().fold(at, pass) - at
            };
            let mut times = Vec::from_iter((0..2_000_000).map(|nth| round_trip(gap * nth)));
            times.sort_unstable();
            let [p50, p99] = [50, 99].map(|it| times[times.len() * it / 100].as_secs_f64() * 1e3);
            assert!((1.95..2.1).contains(&p50) && (11.0..13.2).contains(&p99), "{p50} {p99}");
        }
    }

    #[test]
    fn a_queue_passes_its_rate_and_drops_what_would_wait_too_long() {
        let mut queue = Queue::default();
        // Each packet takes a millisecond, and two come in that time.
        let admitted = (0..2000).filter(|nth| queue.admit(MS * *nth / 2, 1250, 1e7, 20 * MS));
        assert_eq!((admitted.count(), queue.empty_at), (1020, 1020 * MS));
        assert!(queue.admit(5000 * MS, 1250, 1e7, Duration::ZERO));
        assert_eq!(queue.empty_at, 5001 * MS);
    }
}
