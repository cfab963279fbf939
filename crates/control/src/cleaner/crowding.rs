//! Stops the live data from growing before cleaning becomes hopeless, so that keys which are there
//! can still be written.
//!
//! A survey is too slow for that, since a bulk load can fill a small pool within one round. So
//! stewards also say by how much their data has grown, a segment at a time.

use hotshard_map::{LEAST_SPARES, Space};

use super::{Cleaner, DENSE};
use crate::leader::View;

/// A crowded pool takes new keys again below this share of its limit, so that it does not turn with
/// every survey.
const RELIEF: f64 = 0.98;

/// What the live data has grown by since this coordinator came to lead, in bytes.
#[derive(Debug, Default)]
pub(super) struct Growth {
    total: i64,
    /// The total when the newest round began.
    begun: i64,
    /// The total that the findings stand for, and by how much that may be off.
    surveyed: (i64, u64),
}

impl Growth {
    pub fn round_began(&mut self) {
        self.begun = self.total;
    }

    /// A walk sees about half of what changes while it goes on.
    pub fn round_surveyed(&mut self) {
        self.surveyed = (self.begun.midpoint(self.total), self.begun.abs_diff(self.total) / 2);
    }
}

/// The most live data, in segments, that leaves the average sealed segment worth cleaning.
fn limit(view: View) -> Option<f64> {
    let spares = LEAST_SPARES * view.state.holdings().count();
    let room = view.state.pool.room_with_all(view.map) - spares as i64;
    (room > 0).then_some(room as f64 * DENSE)
}

impl Cleaner {
    pub fn grown(&mut self, bytes: i64) {
        self.growth.total = self.growth.total.saturating_add(bytes);
    }

    /// What stewards are told while there is more than the reserve.
    pub(super) fn crowding(&self, view: View) -> Space {
        let Some(surveyed) = self.live_bytes() else {
            // An earlier leader's verdict stands until this one has its own.
            let stands = view.map.globals.space == Space::Crowded && self.may_be_crowded(view);
            return if stands { Space::Crowded } else { Space::Ample };
        };
        let live = surveyed as i64 + self.growth.total - self.growth.surveyed.0;
        let live = live as f64 / f64::from(view.map.settings.segment_bytes);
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
            && self.growth.surveyed.1 > view.map.settings.segment_bytes.into()
    }
}
