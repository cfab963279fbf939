//! Whether the pool could do without one of its servers.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::ServerId;
use tracing::warn;

use super::Cleaner;
use super::batches::REPAIR_BYTES;
use super::crowding::live;
use super::marks::FREE_SHARE;
use crate::ages::{Aged, OWN_WATCH};
use crate::command::Step;
use crate::pool::usable;
use crate::stock::{DENSE, limit_without};
use crate::view::View;

const STANDSTILL: Duration = Duration::from_secs(2);
/// The seconds that a put and a relocation take of a steward's thread, and of both memory servers together, as measured
/// with records of so many bytes.
const COSTS: [(f64, f64); 2] = [(2.0e-6, 1.3e-6), (0.56e-6, 0.56e-6)];
const RECORD_BYTES: f64 = 400.0;
/// The share of each thread which they may have. Lookups and copying need the rest.
const BUSIEST: f64 = 0.6;

/// The records that are moved for each put, if puts are spread evenly and sealed segments are this `full` on average.
/// A segment decays exponentially, so the emptiest has the live share `d` for which `full = (d - 1) / ln d`.
fn moves_for_put(full: f64) -> f64 {
    let emptiest = (0..200).fold(0.0, |d: f64, _| ((d - 1.0) / full).exp());
    emptiest / (1.0 - emptiest)
}

/// The share of the pool that the worst failure takes which could be repaired: the largest rack's, or else the
/// largest server's.
pub(super) fn share_at_risk(view: View) -> f64 {
    let servers = || view.map.servers.iter().filter(|(_, row)| usable(row));
    let bytes =
        |ids: &[ServerId]| ids.iter().map(|id| view.map.servers[id].region_bytes).sum::<u64>();
    let mut racks: BTreeMap<_, Vec<ServerId>> = BTreeMap::new();
    servers().for_each(|(id, row)| racks.entry(row.berth.rack).or_default().push(*id));
    let has_racks = !racks.contains_key(&None) && !view.state.racks_are_waived;
    let rack = racks.into_values().max_by_key(|ids| bytes(ids)).filter(|_| has_racks);
    let server = servers().max_by_key(|(_, row)| row.region_bytes).map(|(id, _)| vec![*id]);
    let lost =
        rack.into_iter().chain(server).find(|ids| view.stock.room_without(ids, &view.state) > 0);
    let all: u64 = servers().map(|(_, row)| row.region_bytes).sum();
    lost.map_or(0.0, |ids| bytes(&ids) as f64 / all as f64)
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

    /// How many stewards and memory servers the present puts, their cleaning and the repair would need without these
    /// servers, if so many stewards were `left`. The pool is then fuller, so each put costs more.
    pub fn threads_needed_without(&self, lost: &[ServerId], left: u64, view: View) -> [u64; 2] {
        let room = view.state.pool.room_without(lost, view.map, view.state.crew).max(1) as f64;
        let sealed = room - (room - live(view)) * FREE_SHARE;
        let for_put = moves_for_put((live(view) / sealed).clamp(f64::EPSILON, DENSE));
        let for_repair = left.min(view.state.crew.stewards) as f64 * REPAIR_BYTES / RECORD_BYTES;
        let (puts, moves) = (self.demand.records, self.demand.records * for_put + for_repair);
        COSTS.map(|(put, relocation)| ((puts * put + moves * relocation) / BUSIEST).ceil() as u64)
    }

    /// Whether only a survey can say if the pool could do without its largest server.
    pub(super) fn doubts_room_after_loss(&self, view: View) -> bool {
        let largest = view.state.pool.largest(view.map);
        largest.is_some_and(|server| self.is_plain(server, view).is_none())
    }

    /// Segments that were written since the last survey may be denser than cleaning would leave them.
    fn most_live(&self, view: View) -> f64 {
        (self.needed(view) * DENSE).max(live(view))
    }

    /// Whether the data fits without this server, if that does not depend on how much is garbage.
    fn is_plain(&self, server: ServerId, view: View) -> Option<bool> {
        let limit = limit_without(&[server], &view.state);
        // Each steward may have grown by a segment that it has not told of.
        let untold = live(view) + view.state.crew.stewards as f64;
        (limit < 0.0 || self.most_live(view).max(untold) <= limit).then_some(limit >= 0.0)
    }

    fn room_without(&self, server: ServerId, view: View) -> Option<i64> {
        if self.is_plain(server, view).is_none() {
            return view.stock.found().map(|_| view.stock.room_without(&[server], &view.state));
        }
        let segments = limit_without(&[server], &view.state) - self.most_live(view);
        Some((segments * f64::from(view.map.settings.segment_bytes)).floor() as i64)
    }
}
