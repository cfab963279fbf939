//! Whether the pool could do without one of its servers.

use hotshard_format::ids::ServerId;

use super::{Cleaner, DENSE};
use crate::leader::View;

impl Cleaner {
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
        let room = view.state.pool.room_without(server, view.map);
        (room < 0 || self.needed(view) <= room as f64).then_some(room >= 0)
    }

    fn room_without(&self, server: ServerId, view: View) -> Option<i64> {
        let bytes = |segments: f64| segments * DENSE * f64::from(view.map.settings.segment_bytes);
        let live = match self.is_plain(server, view) {
            Some(_) => bytes(self.needed(view)),
            None => self.live_bytes()? as f64,
        };
        Some((bytes(view.state.pool.room_without(server, view.map) as f64) - live).floor() as i64)
    }
}
