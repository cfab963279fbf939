//! Stops the live data from growing before cleaning becomes hopeless, so that keys which are there
//! can still be written, and the ids of their spends remembered.
//!
//! A survey is too slow for that, since a bulk load can fill a small pool while one goes on. So
//! stewards also say by how much their data has grown, a segment at a time.

use hotshard_map::{LEAST_SPARES, Space};

use super::Cleaner;
use crate::command::Step;
use crate::pool::Supply;
use crate::stock::{DENSE, RELIEF, limit_of};
use crate::view::View;

/// A pool is packed once ids have taken this share of all that they may.
const PACKED: f64 = 0.5;
/// That, and the rationing of ids, end once this share of it is free again.
const ID_RELIEF: f64 = 0.1;

/// Past the limit there is little garbage, so a shortage cleans segments with up to this share live.
const DENSEST: f64 = 0.98;

/// The most live data, in segments, that leaves the average sealed segment worth cleaning.
fn ceiling(view: View) -> Option<f64> {
    let room = view.state.pool.room_with_all(view.map, view.state.crew);
    (room > 0).then_some(room as f64 * DENSE)
}

/// The live data at which new keys are refused.
fn limit(view: View) -> Option<f64> {
    limit_of(view.state.pool.room_with_all(view.map, view.state.crew), view.map)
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
        if stands && !view.stock.growth.is_surveyed() {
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
        let is_unknown = !view.stock.growth.is_surveyed() && self.may_be_crowded(view);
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
