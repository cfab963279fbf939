//! Whether the pool could do without one of its servers.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use tracing::warn;

use super::{Cleaner, DENSE};
use crate::command::Step;
use crate::leader::View;
use crate::pool::usable;
use crate::state::Kind;

const STANDSTILL: Duration = Duration::from_secs(2);

fn segments_without(server: ServerId, view: View) -> i64 {
    view.state.pool.room_without(server, view.map, view.state.holdings().count() as u64)
}

impl Cleaner {
    /// Calls off a drain that can no longer end, whether or not anyone still waits for it. Meanwhile
    /// another server may have failed, or the data grown, and writes then need this one.
    pub(super) fn call_off_drain(&mut self, view: View) -> Option<Step> {
        let others = view.map.servers.values().filter(|row| usable(row)).count();
        let left = |id| view.state.census.count(|_, homes| homes.include(id));
        let draining =
            view.map.servers.iter().filter(|(id, row)| row.draining && row.up && left(**id) > 0);
        let draining = Vec::from_iter(draining.map(|(id, _)| *id));
        // What is being moved takes its room twice, so only a drain that stands still is judged again.
        let drafts = view.state.census.count(|kind, _| kind == Kind::Draft);
        let all_left: u64 = draining.iter().copied().map(left).sum();
        if all_left != self.draining.0 || drafts > 0 {
            self.draining = (all_left, view.awake);
        }
        let is_stuck = view.awake - self.draining.1 >= STANDSTILL;
        let mut is_needed =
            |id| others < 2 || is_stuck && self.fits_without(id, view) == Some(false);
        let server = draining.into_iter().find(|id| is_needed(*id))?;
        warn!(%server, "calling off a drain, since the other memory servers have no room");
        Some(Step::DrainServer { server, draining: false, revision: view.state.roster.revision })
    }

    /// Whether the other servers hold two replicas of everything, with room to clean. If only a survey
    /// can tell, one is begun.
    pub fn fits_without(&mut self, server: ServerId, view: View) -> Option<bool> {
        if let Some(fits) = self.is_plain(server, view) {
            return Some(fits);
        }
        self.wants_survey |= self.recent_findings(view).is_none();
        self.recent_findings(view).and_then(|_| self.room_without(server, view)).map(|it| it >= 0)
    }

    /// How many more bytes of records the pool could take and still do without its largest server.
    /// It is negative if it holds too many already, and unknown until a survey that is due has ended.
    pub fn room_after_loss(&self, view: View) -> Option<i64> {
        self.room_without(view.state.pool.largest(view.map)?, view)
    }

    /// Whether only a survey can say if the pool could do without its largest server.
    pub(super) fn doubts_room_after_loss(&self, view: View) -> bool {
        let largest = view.state.pool.largest(view.map);
        largest.is_some_and(|server| self.is_plain(server, view).is_none())
    }

    /// Whether the data fits without this server, if that does not depend on how much is garbage.
    fn is_plain(&self, server: ServerId, view: View) -> Option<bool> {
        let room = segments_without(server, view);
        (room < 0 || self.needed(view) <= room as f64).then_some(room >= 0)
    }

    fn room_without(&self, server: ServerId, view: View) -> Option<i64> {
        let bytes = |segments: f64| segments * DENSE * f64::from(view.map.settings.segment_bytes);
        let live = match self.is_plain(server, view) {
            Some(_) => bytes(self.needed(view)),
            None => self.live_bytes().and(Some(self.growth.live_bytes()))? as f64,
        };
        Some((bytes(segments_without(server, view) as f64) - live).floor() as i64)
    }
}
