//! What `--rate` does.

use std::num::NonZeroU64;
use std::thread;
use std::time::{Duration, Instant};

/// How much lost time is made up for. It covers sleeps that end late.
const MOST_CREDIT: Duration = Duration::from_millis(20);

pub struct Pace {
    rate: NonZeroU64,
    /// When the keys so far may have passed.
    due: Instant,
}

impl Pace {
    pub fn new(rate: NonZeroU64) -> Self {
        Self { rate, due: Instant::now() }
    }

    /// How many keys pass together, if a second has this many `steps`.
    pub fn step(&self, steps: u64) -> u64 {
        self.rate.get().div_ceil(steps)
    }

    /// Sleeps for what is left of the time that these keys may take.
    pub fn wait_after(&mut self, keys: u64) {
        let now = Instant::now();
        self.due = self.due.max(now - MOST_CREDIT);
        self.due += Duration::from_secs_f64(keys as f64 / self.rate.get() as f64);
        thread::sleep(self.due.saturating_duration_since(now));
    }
}
