//! Stops the live data from growing before cleaning becomes hopeless, so that keys which are there
//! can still be written, and the ids of their spends remembered.
//!
//! A survey is too slow for that, since a bulk load can fill a small pool while one goes on. So
//! stewards also say by how much their data has grown, a segment at a time.

use hotshard_map::{LEAST_SPARES, Map, Space};

use super::{Cleaner, DENSE};
use crate::command::Step;
use crate::pool::Supply;
use crate::view::View;

/// A crowded pool takes new keys again below this share of its limit, so that it does not turn with
/// every survey.
pub(super) const RELIEF: f64 = 0.98;
/// New keys leave room for more ids than there are: so many bytes, which 12,000 spends a second fill,
/// and this share of the ceiling. In a small pool it is no more than the second share.
const ID_BYTES: f64 = (32 << 20) as f64;
const ID_SHARES: (f64, f64) = (0.01, 0.125);
/// A pool of few segments loses much to its reserve, and ids also have the [slack](most). So the room is
/// at most so many segments, or else this share of those past the last number.
const FEW_SEGMENTS: (f64, f64, f64) = (3.0, 0.25, 28.0);
/// A pool is packed once ids have taken this share of all that they may.
const PACKED: f64 = 0.5;
/// That, and the rationing of ids, end once this share of it is free again.
const ID_RELIEF: f64 = 0.1;

/// Past the limit there is little garbage, so a shortage cleans segments with up to this share live.
const DENSEST: f64 = 0.98;

/// What the live data has grown by since this coordinator began to count, in bytes.
#[derive(Debug, Default)]
pub(super) struct Growth {
    total: i64,
    /// The total when the newest survey began.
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

    pub fn survey_began(&mut self) {
        self.begun = self.total;
    }

    /// A walk sees any part of what changes while it goes on, and a bulk load can change much. So a
    /// survey corrects the running count only as far as it is sure to be wrong.
    pub fn surveyed(&mut self, live_bytes: u64) {
        let [least, most] = [self.begun.max(self.total), self.begun.min(self.total)]
            .map(|seen| live_bytes as i64 - seen);
        let guess = self.start.unwrap_or(if least > 0 { least.midpoint(most) } else { 0 });
        (self.start, self.blur) = (Some(guess.clamp(least, most)), least.abs_diff(most) / 2);
    }

    pub fn is_surveyed(&self) -> bool {
        self.start.is_some()
    }

    /// Before the first survey, this is the least that can be live.
    pub fn live_bytes(&self) -> i64 {
        self.start.unwrap_or(0) + self.total
    }
}

/// The most live data, in segments, that leaves the average sealed segment worth cleaning.
fn ceiling(view: View) -> Option<f64> {
    let room = view.state.pool.room_with_all(view.map, view.state.crew);
    (room > 0).then_some(room as f64 * DENSE)
}

/// The part of the ceiling that is kept for ids. Nothing tells beforehand how many will come.
fn id_room(ceiling: f64, map: &Map) -> f64 {
    let fixed = ID_BYTES / f64::from(map.settings.segment_bytes);
    let (least, share, past) = FEW_SEGMENTS;
    let most = (ceiling * ID_SHARES.1).min(least.max((ceiling - past) * share));
    (fixed + ceiling * ID_SHARES.0).min(most)
}

/// The live data at which new keys are refused.
fn limit(view: View) -> Option<f64> {
    limit_of(view.state.pool.room_with_all(view.map, view.state.crew), view.map)
}

/// The same, for a pool with `room` for so many segments of records.
pub(super) fn limit_of(room: i64, map: &Map) -> Option<f64> {
    let ceiling = room as f64 * DENSE;
    (room > 0).then(|| ceiling - id_room(ceiling, map))
}

/// The live data at which ids are rationed. They may take the slack that the ceiling leaves for cleaning,
/// as far as the stewards' open segments make up for it. In a packed pool each gives up two. One is for
/// the ids that it takes while they are rationed, and the other holds garbage.
fn most(view: View) -> Option<f64> {
    let open = LEAST_SPARES as f64 * view.state.crew.stewards as f64;
    ceiling(view).map(|ceiling| (ceiling / DENSE).min(ceiling + open))
}

/// The share of a segment that may be live, if a shortage is to clean it.
pub(super) fn densest(view: View) -> f64 {
    if limit(view).is_some_and(|limit| live(view) >= limit) { DENSEST } else { DENSE }
}

/// Under spends, open segments hold little that is live. So one more of them for each steward than the
/// limit allows for stops puts that much sooner.
fn is_near_limit(ids_will_go: bool, view: View) -> bool {
    let open = if ids_will_go { view.state.crew.stewards as f64 } else { 0.0 };
    limit(view).is_some_and(|limit| live(view) + open >= limit * RELIEF)
}

/// Whether puts would have room in a crowded pool, if it had no garbage and each steward one open segment.
/// One that is a whole segment past the rationing of ids has too little garbage to be worth the wait, unless
/// ids that are about to go have filled it.
pub(super) fn is_crowded_but_fits(supply: Supply, ids_will_go: bool, view: View) -> bool {
    let taken = supply.reserve + 1 + view.state.crew.stewards;
    let is_within = ids_will_go || most(view).is_some_and(|most| live(view) < most + 1.0);
    is_near_limit(ids_will_go, view)
        && is_within
        && live(view) + taken as f64 <= supply.capacity as f64
}

pub(super) fn live(view: View) -> f64 {
    view.stock.growth.live_bytes() as f64 / f64::from(view.map.settings.segment_bytes)
}

impl Cleaner {
    /// What stewards are told while there is more than the reserve.
    pub(super) fn crowding(&self, view: View) -> Space {
        // An earlier leader's verdict stands until this one has its own.
        let stands = view.map.globals.space == Space::Crowded && self.may_be_crowded(view);
        if stands && view.stock.growth.start.is_none() {
            return Space::Crowded;
        }
        let share = if view.map.globals.space == Space::Crowded { RELIEF } else { 1.0 };
        let is_over = limit(view).is_some_and(|limit| live(view) >= limit * share);
        if is_over { Space::Crowded } else { Space::Ample }
    }

    /// Ids, more nodes or fewer servers can take a crowded pool past its limit. Stewards are then told.
    /// A pool that has once needed their spares stays packed for as long as it is crowded.
    pub(super) fn packing(&mut self, view: View) -> impl Iterator<Item = Step> {
        self.needs_spares = is_near_limit(self.ids_will_go(view), view)
            && (self.needs_spares || self.doubts_verdict());
        let is_unknown = view.stock.growth.start.is_none() && self.may_be_crowded(view);
        let turns = |was: bool, share: f64, must: bool| {
            let left = 1.0 - share + if was { ID_RELIEF } else { 0.0 };
            let is_over = |(limit, most): (f64, f64)| live(view) >= most - left * (most - limit);
            let is_over = limit(view).zip(most(view)).is_some_and(is_over);
            Some(was && is_unknown || is_over || must).filter(|is| *is != was)
        };
        let pack = turns(view.map.packed.is_some(), PACKED, self.needs_spares).map(Step::Pack);
        pack.into_iter().chain(turns(view.map.rationed.is_some(), 1.0, false).map(Step::Ration))
    }

    /// Whether it would be crowded, if all that was written since the last survey were live.
    pub(super) fn may_be_crowded(&self, view: View) -> bool {
        limit(view).is_some_and(|limit| self.needed(view) >= limit)
    }

    /// Whether puts are refused on findings that changes during their survey have blurred.
    pub(super) fn doubts_crowding(&self, view: View) -> bool {
        view.map.globals.space == Space::Crowded
            && view.stock.growth.blur > view.map.settings.segment_bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_survey_that_saw_all_of_a_load_counts_none_of_it_twice() {
        let mut growth = Growth::default();
        growth.survey_began();
        growth.add(100);
        growth.surveyed(100);
        assert_eq!(growth.live_bytes(), 100);
    }

    #[test]
    fn a_load_is_counted_in_full_before_any_survey_and_after_one_that_saw_little_of_it() {
        let mut growth = Growth { total: 100, ..Growth::default() };
        assert_eq!(growth.live_bytes(), 100);
        for seen in [0, 10, 0] {
            let before = growth.total;
            growth.survey_began();
            growth.total += 100;
            growth.surveyed((before + seen) as u64);
            assert_eq!(growth.live_bytes(), growth.total);
        }
        growth.survey_began();
        growth.surveyed(50);
        assert_eq!(growth.live_bytes(), 50);
    }
}
