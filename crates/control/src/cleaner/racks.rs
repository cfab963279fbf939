//! Whether the pool has the room to keep racks apart.
//!
//! Growth stops where the racks' room ends. But labels on a full pool, or the loss of most of a rack, can
//! leave less room than the data has taken. Writes then go on, with both replicas in one rack.

use hotshard_format::ids::ServerId;
use hotshard_map::Domain;
use tracing::{info, warn};

use super::crowding::live;
use super::{Cleaner, DENSE};
use crate::command::Step;
use crate::pool::has_one_domain;
use crate::repair::{may_return, needs_repair};
use crate::servers::ServerWatch;
use crate::state::rack_domain;
use crate::view::View;

/// Racks are waived when the live data has this share of their room. It is past the ceiling, where they
/// count again, so that growth alone does not get there. Between the two, they are waived once puts wait.
const OVERFULL: f64 = 0.95;

impl Cleaner {
    pub(super) fn review_waiver(&mut self, view: View, servers: &ServerWatch) -> Option<Step> {
        let (map, state) = (view.map, &view.state);
        let overdue =
            || state.census.not_whole(map).any(|(_, homes, _)| needs_repair(homes, view, servers));
        let has_racks = map.servers.values().any(|row| row.berth.rack.is_some());
        // The limit on growth counts the room of a server that is down.
        let is_any_down = map.servers.keys().any(|id| !may_return(*id, view, servers));
        (has_racks && (state.racks_are_waived || is_any_down || overdue())).then_some(())?;
        let room = |domain: &dyn Fn(ServerId) -> Domain| {
            state.pool.room_by(domain, map, state.crew) as f64
        };
        let (apart, together) = (room(&|id| rack_domain(map, id)), room(&Domain));
        let is_free = apart >= together;
        if !state.racks_are_waived {
            let is_overfull = live(view) >= apart * OVERFULL
                || self.shortage.is_some() && live(view) > apart * DENSE;
            (!is_free && is_overfull && !has_one_domain(map)).then_some(())?;
            warn!("the racks have too little room to keep replicas apart");
            return Some(Step::WaiveRacks(true));
        }
        let may_fit = apart > 0.0 && (is_free || live(view) <= apart * DENSE);
        let is_sure = is_free || view.stock.growth.is_surveyed() || self.needed(view) <= apart;
        self.wants_survey |= may_fit && !is_sure;
        (may_fit && is_sure).then_some(())?;
        info!("keeping replicas in different racks");
        Some(Step::WaiveRacks(false))
    }

    /// The bytes of live data that would not fit in so many segments, as far as is known.
    pub fn excess(&self, room: i64, view: View) -> u64 {
        let excess = live(view).max(0.0) - room as f64 * DENSE;
        (excess * f64::from(view.map.settings.segment_bytes)).ceil() as u64
    }
}
