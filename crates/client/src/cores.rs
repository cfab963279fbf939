//! How much of the time this process has no core to spare.
//!
//! A node that is busy for half of its time can take no more if its program uses the other half of their only core.

use std::time::Duration;

use hotshard_format::time::Moment;
use rustix::time::{ClockId, clock_gettime};

/// The kernel counts the time of other running threads only at each tick, so a shorter span would be mostly noise.
const SPAN: Duration = Duration::from_millis(50);
/// A process that uses this many times its cores has more than this thread may run on.
const BEYOND: f64 = 1.2;

pub(crate) struct Cores {
    /// By its affinity and its cgroup's quota.
    count: u32,
    /// When the span began, and the process's CPU time until then.
    began: (Moment, Duration),
}

impl Cores {
    pub fn new() -> Self {
        let count = std::thread::available_parallelism().map_or(u32::MAX, |it| it.get() as u32);
        Self { count, began: Default::default() }
    }

    /// Once a span has ended, gives the share of it in which no core was idle, if each was filled before the next.
    pub fn fullness(&mut self, now: Moment) -> Option<f64> {
        let span = Some(now - self.began.0).filter(|span| *span >= SPAN)?;
        let time = clock_gettime(ClockId::ProcessCPUTime);
        let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
        let (_, before) = std::mem::replace(&mut self.began, (now, time));
        Some(fullness(time.saturating_sub(before).div_duration_f64(span), self.count.into()))
    }
}

fn fullness(used: f64, cores: f64) -> f64 {
    if used > cores * BEYOND { 0.0 } else { (1.0 + used - cores).clamp(0.0, 1.0) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_core_counts() {
        let cases = [(0.75, 1.0), (0.75, 2.0), (1.75, 2.0), (1.1, 1.0), (6.0, 1.0)];
        assert_eq!(cases.map(|(used, cores)| fullness(used, cores)), [0.75, 0.0, 0.75, 1.0, 0.0]);
    }
}
