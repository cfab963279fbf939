//! Stops the live data from growing before cleaning becomes hopeless, so that keys which are there
//! can still be written.
//!
//! A survey is too slow for that, since a bulk load can fill a small pool within one round. So
//! stewards also say by how much their data has grown, a segment at a time.

use hotshard_map::Space;

use super::{Cleaner, DENSE};
use crate::leader::View;

/// A crowded pool takes new keys again below this share of its limit, so that it does not turn with
/// every survey.
const RELIEF: f64 = 0.98;

/// What the live data has grown by since this coordinator began to count, in bytes.
#[derive(Debug, Default)]
pub(super) struct Growth {
    total: i64,
    /// The total when the newest round began.
    begun: i64,
    /// The live data when the total was zero, once a survey has shown that, and by how much the last
    /// one may be off.
    start: Option<i64>,
    blur: u64,
}

impl Growth {
    pub fn add(&mut self, bytes: i64) {
        self.total = self.total.saturating_add(bytes);
    }

    pub fn round_began(&mut self) {
        self.begun = self.total;
    }

    /// A walk sees any part of what changes while it goes on, and a bulk load can change much. So a
    /// survey corrects the running count only as far as it is sure to be wrong.
    pub fn round_surveyed(&mut self, live_bytes: u64) {
        let [least, most] = [self.begun.max(self.total), self.begun.min(self.total)]
            .map(|seen| live_bytes as i64 - seen);
        let guess = self.start.unwrap_or(least.midpoint(most).max(0));
        (self.start, self.blur) = (Some(guess.clamp(least, most)), least.abs_diff(most) / 2);
    }

    /// Before the first survey, this is the least that can be live.
    pub fn live_bytes(&self) -> i64 {
        self.start.unwrap_or(0) + self.total
    }
}

/// The most live data, in segments, that leaves the average sealed segment worth cleaning.
fn limit(view: View) -> Option<f64> {
    let room = view.state.pool.room_with_all(view.map, view.state.holdings().count() as u64);
    (room > 0).then_some(room as f64 * DENSE)
}

impl Cleaner {
    /// What stewards are told while there is more than the reserve.
    pub(super) fn crowding(&self, view: View) -> Space {
        // An earlier leader's verdict stands until this one has its own.
        let stands = view.map.globals.space == Space::Crowded && self.may_be_crowded(view);
        if stands && view.stock.growth.start.is_none() {
            return Space::Crowded;
        }
        let live =
            view.stock.growth.live_bytes() as f64 / f64::from(view.map.settings.segment_bytes);
        let share = if view.map.globals.space == Space::Crowded { RELIEF } else { 1.0 };
        let is_over = limit(view).is_some_and(|limit| live >= limit * share);
        if is_over { Space::Crowded } else { Space::Ample }
    }

    /// Whether it would be, if all that was written since the last survey were live.
    pub(super) fn may_be_crowded(&self, view: View) -> bool {
        limit(view).is_some_and(|limit| self.needed(view) >= limit)
    }

    /// Whether puts are refused on findings that changes during their round have blurred.
    pub(super) fn doubts_crowding(&self, view: View) -> bool {
        view.map.globals.space == Space::Crowded
            && view.stock.growth.blur > view.map.settings.segment_bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_is_counted_in_full_before_any_survey_and_after_one_that_saw_little_of_it() {
        let mut growth = Growth { total: 100, ..Growth::default() };
        assert_eq!(growth.live_bytes(), 100);
        for seen in [0, 10, 0] {
            let before = growth.total;
            growth.round_began();
            growth.total += 100;
            growth.round_surveyed((before + seen) as u64);
            assert_eq!(growth.live_bytes(), growth.total);
        }
        growth.round_began();
        growth.round_surveyed(50);
        assert_eq!(growth.live_bytes(), 50);
    }
}
