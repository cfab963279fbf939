//! Puts the events of generators on separate machines on one clock.
//!
//! Each generator reads a few servers' clocks before and after a run. An answer was made between its
//! question's sending and its own arrival, which bounds the offset whatever the network does.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Event;

/// One measurement asks this often, unless it has taken this long.
const QUESTIONS: (usize, Duration) = (32, Duration::from_millis(200));
/// Added at each end, for drift that is not steady and so leaves the range of the two measurements.
const WANDER_MICROS: u64 = 500;

/// The earliest and the latest that a reference clock can have shown at a generator's start of a
/// run, in microseconds. Adding an event's time to them gives the same for that event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offset {
    pub least: u64,
    pub most: u64,
}

impl Offset {
    /// `read` asks the reference for its time in microseconds, which it rounds down by under `step`.
    pub fn measure(
        start: Instant,
        step: u64,
        mut read: impl FnMut() -> Result<u64>,
    ) -> Result<Self> {
        let at_start = |shown: u64, at: Instant| {
            let [after, before] = [at - start, start - at].map(|span| span.as_micros() as u64);
            shown.saturating_add(before).saturating_sub(after)
        };
        let (began, mut least, mut most) = (Instant::now(), 0, u64::MAX);
        for _ in (0..QUESTIONS.0).take_while(|_| began.elapsed() < QUESTIONS.1) {
            let (asked, shown) = (Instant::now(), read()?);
            least = least.max(at_start(shown, Instant::now()));
            most = most.min(at_start(shown + step, asked));
        }
        // The bounds cross if a clock drifted or was set meanwhile.
        Ok(Self { least: least.min(most), most: most.max(least) })
    }

    /// What holds all the way from this measurement to a later one.
    pub fn until(self, later: Self) -> Self {
        Self {
            least: self.least.min(later.least).saturating_sub(WANDER_MICROS),
            most: self.most.max(later.most).saturating_add(WANDER_MICROS),
        }
    }

    /// For clocks that are taken on trust to be within `skew` of each other.
    pub fn trusted(skew: Duration) -> Self {
        Self { least: 0, most: skew.as_micros() as u64 }
    }

    pub fn doubt(self) -> Duration {
        Duration::from_micros(self.most.saturating_sub(self.least))
    }

    /// Stretches a request over all the time that it may have taken by the reference.
    pub fn apply(self, event: &mut Event) {
        event.began = event.began.saturating_add(self.least);
        event.acknowledged = event.acknowledged.map(|at| at.saturating_add(self.most));
    }
}

/// Given each generator's offset from each reference, returns those from the reference that all of
/// them reached and that leaves the least doubt.
pub fn best_reference(generators: &[&[Option<Offset>]]) -> Option<Vec<Offset>> {
    let offsets = |nth: usize| generators.iter().map(|each| *each.get(nth)?).collect();
    (0..generators.first()?.len())
        .filter_map(offsets)
        .min_by_key(|all: &Vec<Offset>| all.iter().map(|offset| offset.doubt()).max())
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;

    #[test]
    fn the_true_offset_lies_within_the_bounds_however_the_delay_is_split() {
        let (origin, ms) = (Instant::now(), Duration::from_millis);
        for (lead, out, back) in [(0, 0, 0), (1000, 3, 0), (1000, 0, 3)] {
            let truth = 7_000_123 + lead * 1000;
            let read = || {
                sleep(ms(out));
                let shown = 7_000_123 + origin.elapsed().as_micros() as u64;
                sleep(ms(back));
                Ok(shown / 1000 * 1000)
            };
            let Offset { least, most } = Offset::measure(origin + ms(lead), 1000, read).unwrap();
            assert!(least <= truth + 2 && truth <= most + 2, "{least} {truth} {most}");
        }
    }

    #[test]
    fn drift_during_a_run_widens_the_bounds() {
        let [before, after] = [10_000, 12_000].map(|least| Offset { least, most: least + 100 });
        assert_eq!(before.until(after), Offset { least: 9500, most: 12_600 });
        assert_eq!(after.until(before), before.until(after));
    }

    #[test]
    fn the_reference_is_the_surest_of_those_that_all_reached() {
        let within = |most| Some(Offset { least: 0, most });
        let (near, far) = ([within(1), within(9), within(4)], [None, within(2), within(5)]);
        assert_eq!(best_reference(&[&near, &far]), [within(4), within(5)].into_iter().collect());
        assert_eq!(best_reference(&[&near[..1], &far]), None);
        assert_eq!(best_reference(&[&near, &[]]), None);
    }
}
