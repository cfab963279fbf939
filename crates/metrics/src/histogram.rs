//! A distribution of times.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The buckets' upper bounds. They are closest within the 10 ms of an auction.
const BOUNDS_MICROS: [u64; 18] = [
    25, 50, 100, 200, 350, 500, 750, 1000, 2000, 3500, 5000, 10_000, 25_000, 50_000, 100_000,
    250_000, 1_000_000, 2_000_000,
];

/// Counts times by bucket. It takes no lock, so a scrape holds up nobody who records.
#[derive(Debug, Default)]
pub struct Histogram {
    /// The last is for times past every bound.
    buckets: [AtomicU64; BOUNDS_MICROS.len() + 1],
    sum_micros: AtomicU64,
}

impl Histogram {
    #[inline]
    pub fn record(&self, time: Duration) {
        self.record_all(std::iter::once(time));
    }

    /// As [`record`](Self::record) for each, with one write to each bucket in all.
    #[inline]
    pub fn record_all(&self, times: impl Iterator<Item = Duration>) {
        let (mut counts, mut sum) = ([0; BOUNDS_MICROS.len() + 1], 0u64);
        for time in times {
            let micros = (time.as_nanos() as u64).div_ceil(1000);
            counts[BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += 1;
            sum = sum.wrapping_add(micros);
        }
        let all = self.buckets.iter().zip(counts).chain([(&self.sum_micros, sum)]);
        all.filter(|(_, more)| *more > 0)
            .for_each(|(total, more)| _ = total.fetch_add(more, Relaxed));
    }

    /// The sum in seconds, and each bucket's bound in seconds with its own count.
    pub(crate) fn read(&self) -> (f64, Vec<(f64, u64)>) {
        let seconds = |micros| micros as f64 / 1e6;
        let bounds = BOUNDS_MICROS.map(seconds).into_iter().chain([f64::INFINITY]);
        let counts = self.buckets.iter().map(|bucket| bucket.load(Relaxed));
        (seconds(self.sum_micros.load(Relaxed)), bounds.zip(counts).collect())
    }
}
