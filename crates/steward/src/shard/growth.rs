//! How fast tables grow: as slowly as the inserts allow, so that lookups hardly notice.
//!
//! Keys spread evenly, so all tables fill together and must all be rebuilt before the inserts have
//! used the few slots that are left.

use std::time::Duration;

use hotshard_channel::pace::Rate;
use hotshard_format::time::Moment;

/// Rebuilding a table takes 230 bytes of work for each key. At this many for each insert, all tables have
/// grown before they have a tenth more keys, and inserts would fail only at a quarter more.
const BYTES_FOR_INSERT: u64 = 2400;
/// The pace is never under the full one divided by this.
const SLOWEST: u64 = 5;
/// With no lookup for this long, there is nobody to spare.
const LULL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Growth {
    pub looked_up: Moment,
    pub inserts: Rate,
}

impl Growth {
    /// The pace in bytes a second, if it may be less than the `full` one.
    pub fn gentle_rate(&self, full: u64, now: Moment) -> Option<u64> {
        let rate = (self.inserts.per_second() * BYTES_FOR_INSERT).max(full / SLOWEST);
        (rate < full && now - self.looked_up <= LULL).then_some(rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: u64 = 200_000_000;

    /// The gentle rate after two seconds of lookups and this many inserts a second, and `idle` more.
    fn rate(inserts: u64, idle: Duration) -> Option<u64> {
        let mut growth = Growth::default();
        for review in 1..=200 {
            growth.looked_up = Moment(review * 10_000_000);
            growth.inserts.count(inserts / 100, growth.looked_up);
        }
        growth.gentle_rate(FULL, growth.looked_up + idle)
    }

    #[test]
    fn the_pace_follows_the_inserts_while_lookups_come() {
        assert_eq!(rate(100, Duration::ZERO), Some(FULL / SLOWEST));
        assert_eq!(rate(50_000, Duration::ZERO).map(|rate| rate.div_ceil(1_000_000)), Some(120));
        assert_eq!(rate(200_000, Duration::ZERO), None);
        assert_eq!(rate(100, 2 * LULL), None);
    }
}
