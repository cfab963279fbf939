//! A high percentile of a link's round trips, which is how long a request waits before it is hedged.

use std::time::Duration;

use hotshard_format::time::Moment;

/// About one round trip in this many is longer.
const RARITY: u32 = 32;
/// Each of those raises the estimate by one part in this many.
const STEP: u32 = 8;

/// It steps up at a longer round trip and a little down at a shorter one, and so settles where the two balance.
/// A mean and a deviation would be thrown far off by one pause.
#[derive(Debug, Default)]
pub struct Tail {
    estimate: Duration,
    /// Frames that had left by the end of the last long round trip were held up with it, and do not count.
    exceeded_at: Moment,
}

impl Tail {
    #[inline]
    pub fn note(&mut self, sent: Moment, now: Moment) {
        if self.estimate.is_zero() {
            self.estimate = 2 * (now - sent);
        } else if sent >= self.exceeded_at && now - sent > self.estimate {
            (self.estimate, self.exceeded_at) = (self.estimate + self.estimate / STEP, now);
        } else if sent >= self.exceeded_at {
            self.estimate -= self.estimate / (STEP * RARITY);
        }
    }

    #[inline]
    pub fn get(&self) -> Duration {
        self.estimate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_a_high_percentile_and_one_pause_hardly_moves_it() {
        let (mut tail, mut now) = (Tail::default(), Moment(0));
        for nth in 0..20_000 {
            let sent = now;
            now = now + Duration::from_micros(100 * (1 + nth * 37 % 100));
            tail.note(sent, now);
        }
        let settled = tail.get();
        assert!((9000..11_000).contains(&settled.as_micros()), "{settled:?}");
        (0..1000).for_each(|_| tail.note(now, now + Duration::from_secs(1)));
        assert_eq!(tail.get(), settled + settled / STEP);
    }
}
