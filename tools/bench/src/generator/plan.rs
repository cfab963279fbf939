//! The schedule of one run, which every generator follows by the clock.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use crate::limits::Limits;
use crate::traffic::Workload;

/// The step of the timeline. Shifts and all windows begin on a tick.
pub const TICK: Duration = Duration::from_millis(100);
pub const TICKS_PER_SECOND: u32 = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// When the warm-up begins, since 1970.
    pub unix_start: Duration,
    /// For all generators together.
    pub lookups_per_s: f64,
    pub seed: u64,
    /// The ticks that count. Those before are the warm-up.
    pub measured: Range<u32>,
    /// The ticks at whose start the heat shifts.
    pub shifts: Vec<u32>,
    /// The deadline of each auction, from its intended start.
    pub deadline: Duration,
    /// Whether a Redis port is told of it too.
    pub tight_deadline: bool,
    /// The time between two wakes of a busy generator.
    pub cadence: Duration,
    pub limits: Limits,
    pub incident: Option<Incident>,
}

/// Something that befalls a run, at the start of a tick.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Incident {
    /// A node and a memory server die together.
    Kill { at: u32 },
    /// One node is held to a fraction of its speed for the rest of the run.
    Slow { at: u32 },
    /// The rate is multiplied for a while.
    Excess { ticks: Range<u32>, factor: f64 },
}

pub fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Plan {
    /// The first shift comes half a period into the measured ticks, or sooner in a short run. The
    /// last leaves the two seconds in which it is judged.
    pub fn shifts(workload: &Workload, measured: &Range<u32>) -> Vec<u32> {
        let Some(period) = workload.shift_seconds.map(|seconds| seconds * TICKS_PER_SECOND) else {
            return Vec::new();
        };
        let first = measured.start + (period / 2).min(measured.len() as u32 / 3);
        let last = measured.end.saturating_sub(2 * TICKS_PER_SECOND).max(first);
        (first..=last).step_by(period as usize).collect()
    }

    /// It may have passed. The requests that were due meanwhile are then late.
    pub fn start(&self) -> Instant {
        let (now, unix) = (Instant::now(), unix_now());
        now + self.unix_start.saturating_sub(unix) - unix.saturating_sub(self.unix_start)
    }

    /// The tick that begins this long into the measured ones.
    pub fn tick_at(&self, seconds: u32) -> u32 {
        self.measured.start + seconds * TICKS_PER_SECOND
    }

    /// Returns when `tick` begins.
    pub fn sleep_until(&self, tick: u32) {
        std::thread::sleep((self.unix_start + TICK * tick).saturating_sub(unix_now()));
    }

    /// A run of these ticks at the standard limits.
    #[cfg(test)]
    pub fn plain(lookups_per_s: f64, measured: Range<u32>, shifts: Vec<u32>) -> Self {
        Self {
            unix_start: Duration::ZERO,
            lookups_per_s,
            seed: 2,
            measured,
            shifts,
            deadline: hotshard_client::REQUEST_LIMIT,
            tight_deadline: false,
            cadence: Limits::STANDARD.cadence(),
            limits: Limits::STANDARD,
            incident: None,
        }
    }

    /// The measured seconds.
    pub fn seconds(&self) -> f64 {
        self.measured.len() as f64 / f64::from(TICKS_PER_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shifts_fit_the_run() {
        let shifts = |name, measured| Plan::shifts(&Workload::named(name), &measured);
        assert_eq!(shifts("auction", 30..430), [80, 180, 280, 380]);
        assert_eq!(shifts("auction", 30..90), [50]);
        assert_eq!(shifts("auction", 0..10), [3]);
        assert_eq!(shifts("steady", 30..430), [0u32; 0]);
    }
}
