//! Whether the pool could do without one of its servers.

use std::time::Duration;

use hotshard_format::ids::ServerId;
use tracing::warn;

use super::{Cleaner, DENSE};
use crate::ages::{Aged, OWN_WATCH};
use crate::command::Step;
use crate::leader::View;
use crate::pool::usable;

const STANDSTILL: Duration = Duration::from_secs(2);

fn segments_without(server: ServerId, view: View) -> i64 {
    view.state.pool.room_without(&[server], view.map, view.state.crew)
}

impl Cleaner {
    /// Calls off a drain that can no longer end, whether or not anyone still waits for it. Meanwhile
    /// another server may have failed, or the data grown, and writes then need this one.
    pub(super) fn call_off_drain(&mut self, view: View) -> Option<Step> {
        let others = view.map.servers.values().filter(|row| usable(row)).count();
        // What is being moved takes its room twice, so only a drain that stands still is judged again.
        let Aged { value: left, since } = view.ages.drain;
        let is_stuck = left.is_some()
            && view.awake - since >= STANDSTILL
            && view.awake - self.began >= OWN_WATCH;
        let mut is_needed =
            |id| others < 2 || is_stuck && self.fits_without(id, view) == Some(false);
        let server = view.state.drains().map(|(id, _)| id).find(|id| is_needed(*id))?;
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
            None => view.stock.found().and(Some(view.stock.growth.live_bytes()))? as f64,
        };
        Some((bytes(segments_without(server, view) as f64) - live).floor() as i64)
    }
}
