//! For how long a reader stays detached after the load has called for it.
//!
//! Each change of threads dials the pool anew and drops the copies. Cleaning and repair come in bursts, so a reader that
//! was taken back in vain stays through the next such lull.

use std::time::Duration;

use hotshard_format::time::Moment;

const LEAST: Duration = Duration::from_secs(3);
/// After a longer lull than this, a change of threads costs less than the second thread's wake-ups would have.
const LONGEST_LULL: Duration = Duration::from_secs(120);
/// Lulls differ, so it outlasts the one that it has seen by this factor.
const MARGIN: u32 = 3;

#[derive(Default)]
pub struct Hold {
    called: Option<Moment>,
    length: Duration,
}

impl Hold {
    /// Takes note that the load calls for a second thread.
    pub fn renew(&mut self, now: Moment) {
        let lull = self.called.replace(now).map_or(Duration::MAX, |last| now - last);
        if lull >= self.length {
            self.length =
                if lull < LONGEST_LULL { (lull * MARGIN).min(LONGEST_LULL) } else { LEAST };
        }
    }

    pub fn lasts(&self, now: Moment) -> bool {
        self.called.is_some_and(|called| now < called + self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the reader changes threads, if the load calls in these seconds.
    fn changes(calls: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut hold, mut is_detached) = (Hold::default(), false);
        Vec::from_iter((0..2000).filter(|&second| {
            let now = Moment(second * 1_000_000_000);
            calls(second).then(|| hold.renew(now));
            std::mem::replace(&mut is_detached, hold.lasts(now)) != is_detached
        }))
    }

    #[test]
    fn bursts_cause_few_changes_of_threads_and_a_long_lull_is_forgotten() {
        assert_eq!(changes(|second| second < 10), [0, 12]);
        assert_eq!(changes(|second| second % 8 == 0 && second <= 800), [0, 3, 8, 824]);
        let calls = |second| [0, 100, 200, 300, 1000].contains(&second);
        assert_eq!(changes(calls), [0, 3, 100, 420, 1000, 1003]);
    }
}
