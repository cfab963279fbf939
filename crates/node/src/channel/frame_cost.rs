//! The period that a node needs its peers to keep, so that frames leave it time for its work.
//!
//! A steward exchanges frames with every node in each round. What that costs depends on their number,
//! the kernel and how crowded the cores are, so it is measured.

use std::time::Duration;

use hotshard_format::time::Moment;

/// The share of a node's thread that frames may take.
const SHARE: f64 = 1.0 / 3.0;
/// Time beyond this for each frame sent went to copying bytes, which a longer period would not save.
const DEAREST_FRAME: Duration = Duration::from_micros(40);
const SPAN: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub struct FrameCost {
    /// When this span began, and how many frames had been sent by then.
    began: (Moment, u64),
    spent: Duration,
    pub needed: Duration,
}

impl FrameCost {
    /// Takes note of time in socket calls, while rounds are `period` apart. `sent` counts all frames
    /// so far.
    pub fn add(&mut self, time: Duration, sent: u64, period: Duration, now: Moment) {
        self.spent += time;
        let span = now - self.began.0;
        if span >= SPAN {
            let most = DEAREST_FRAME.mul_f64((sent - self.began.1) as f64);
            let share = self.spent.min(most).div_duration_f64(span);
            self.needed = (3 * self.needed + period.mul_f64(share / SHARE)) / 4;
            (self.began, self.spent) = ((now, sent), Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The need after a second of rounds with ten frames that cost `micros` each.
    fn needed(micros: u64, period: Duration) -> u128 {
        let (mut cost, mut now, mut sent) = (FrameCost::default(), Moment::default(), 0);
        while now - Moment::default() < Duration::from_secs(1) {
            (now, sent) = (now + period, sent + 10);
            cost.add(Duration::from_micros(10 * micros), sent, period, now);
        }
        (cost.needed.as_nanos() + 500) / 1000
    }

    #[test]
    fn the_need_follows_what_a_round_costs_and_not_the_present_period() {
        for period in [500, 4000].map(Duration::from_micros) {
            assert_eq!([needed(5, period), needed(20, period)], [150, 600]);
        }
    }

    #[test]
    fn large_frames_count_for_no_more_than_dear_small_ones() {
        let period = Duration::from_millis(5);
        assert_eq!(needed(400, period), needed(40, period));
    }
}
