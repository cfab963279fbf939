//! Whether an event loop is busy for most of its time.

/// The share of its time at which a loop counts as busy, and at which it no longer does.
const BUSY_PERCENT: (u64, u64) = (60, 35);
const SPAN_NANOS: u64 = 10_000_000;

/// A busy loop is right to spin through its short gaps, since a core that sleeps loses its caches.
/// Any other would only burn the core.
#[derive(Debug, Default)]
pub struct Duty {
    since: u64,
    worked: u64,
    busy: bool,
}

impl Duty {
    /// Notes a turn from `start` to `end`, in [`boot_nanos`](crate::clock::boot_nanos).
    pub fn worked(&mut self, start: u64, end: u64) {
        self.worked += end - start;
        if end - self.since >= SPAN_NANOS {
            let least = if self.busy { BUSY_PERCENT.1 } else { BUSY_PERCENT.0 };
            let busy = self.worked >= (end - self.since) / 100 * least;
            *self = Self { since: end, worked: 0, busy };
        }
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_between_the_two_shares_stays_as_it_was() {
        let (mut duty, mut now) = (Duty::default(), 0);
        let busy = [50, 70, 50, 20].map(|percent| {
            for _ in 0..300 {
                duty.worked(now, now + percent * 1000);
                now += 100_000;
            }
            duty.is_busy()
        });
        assert_eq!(busy, [false, true, true, false]);
    }
}
