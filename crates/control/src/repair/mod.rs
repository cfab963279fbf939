//! Which segments get a twin, and which members copy them.
//!
//! The leader only hands the work out. Each copier paces itself, and gets a new twin for each that it ends.

mod backlog;
mod copiers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{SegmentId, ServerId};
use hotshard_map::{Map, Segment, Space};

use crate::command::Step;
use crate::pool::{Supply, usable};
use crate::reports::Reports;
use crate::servers::ServerWatch;
use crate::state::{Homes, Kind, retained};
use crate::view::View;
use backlog::Backlog;
use copiers::Copiers;

/// A server that is merely down may come back with its replicas, so repair waits this long.
const REPAIR_DELAY: Duration = Duration::from_secs(3);

/// A twin that waits for its copier holds room that cleaning could use. So beyond the few that keep each copier
/// busy, one is under way for this many blocks that they may take.
const BLOCKS_FOR_TWIN: u64 = 8;

#[derive(Debug, Default)]
pub(crate) struct Repairer {
    backlog: Backlog,
    copiers: Copiers,
}

impl Repairer {
    /// Twins leave `least` segments free. Of the victims only those get one that are `parked`, since the others are about to be freed.
    pub fn decide(
        &mut self,
        view: View,
        reports: &Reports,
        servers: &ServerWatch,
        (least, parked): (u64, &BTreeSet<SegmentId>),
        steps: &mut Vec<Step>,
    ) {
        steps.extend(self.copiers.relieve(view, reports));
        self.backlog.follow(view, overdue(view, servers).map(|(homes, _)| homes).collect());
        let is_done = self.backlog.is_empty() && oversized(view.map).next().is_none();
        // Every put adds to the kept log until the tables have their sites, so those go before puts and other twins.
        let mut in_sites = kept_in_sites(view).peekable();
        let mut others = self.backlog.by_ref().chain(oversized(view.map));
        let (segments, least): (&mut dyn Iterator<Item = SegmentId>, _) = match in_sites.peek() {
            Some(_) => (&mut in_sites, least.min(view.state.supply().deep)),
            None if is_done => return,
            None => (&mut others, least),
        };
        let mut has_room = BTreeMap::new();
        let stays = |id: &SegmentId| !view.state.victims.contains_key(id) || parked.contains(id);
        let segments = segments.filter(stays).filter(|id| {
            view.state.staying_replica(*id).is_some_and(|beside| {
                let look = || view.state.pool.has_room_for_twin(view.map, beside.server, least);
                *has_room.entry(beside.server).or_insert_with(look)
            })
        });
        let most = most_twins(view.state.supply(), least);
        let vacancies = self.copiers.vacancies(most, view, reports).into_iter();
        let orders = Vec::from_iter(vacancies.zip(segments).map(|(copier, id)| (id, copier)));
        steps.extend((!orders.is_empty()).then_some(Step::BeginTwins { orders, least }));
    }
}

/// The kept segments that are in the way of a table, and have no twin yet.
fn kept_in_sites(view: View) -> impl Iterator<Item = SegmentId> {
    let state = &view.shared.state;
    let has_sites = state.pool.arenas.values().any(|arena| !arena.site.range.is_empty());
    state.kept_segments().take_while(move |_| has_sites).filter(move |&id| {
        state.map.segment(id).is_some_and(|row| state.is_kept_in_site(row))
            && state.staying_replica(id).is_some()
    })
}

/// How many may be under way, if they must leave `least` segments free.
fn most_twins(supply: Supply, least: u64) -> usize {
    let unpaired = supply.surplus.map_or(0, |(_, blocks)| blocks);
    let blocks = 2 * supply.free.saturating_sub(least) + unpaired;
    (blocks / BLOCKS_FOR_TWIN) as usize
}

/// Where the segments lie that repair has yet to do and can read, with how many they are.
fn overdue(view: View, servers: &ServerWatch) -> impl Iterator<Item = (Homes, u64)> {
    let all = view.shared.state.census.not_whole(view.map).filter(|it| it.0 == Kind::Segment);
    let all = all
        .map(|(_, homes, count)| (homes, count))
        .chain(retained(view.map).map(|homes| (homes, 1)));
    all.filter(move |(homes, _)| homes.readable(view.map) && needs_repair(*homes, view, servers))
}

/// The retained segments that wait for a stub. One that is short of a replica gets it by repair.
fn oversized(map: &Map) -> impl Iterator<Item = SegmentId> {
    let all = map.feed.retained.iter().take_while(|_| map.globals.space == Space::Ample);
    all.filter(|(id, row)| map.is_oversized(**id) && map.is_whole(&row.replicas)).map(|(id, _)| *id)
}

/// The free segments that repair has yet to take. A replica that only changes racks gives its room back.
pub(crate) fn room_needed(view: View, servers: &ServerWatch) -> f64 {
    let missing =
        |homes: Homes| 2 - homes.servers().filter(|id| usable(&view.map.servers[id])).count();
    let blocks: u64 = overdue(view, servers).map(|(homes, n)| missing(homes) as u64 * n).sum();
    blocks.saturating_sub(view.map.twins.len() as u64) as f64 / 2.0
}

/// Whether any segment waits for a twin.
pub(crate) fn is_waiting(view: View, servers: &ServerWatch) -> bool {
    overdue(view, servers).map(|(_, count)| count).sum::<u64>() > view.map.twins.len() as u64
}

/// The flawed segments that need repair.
pub(crate) fn left_to_cleaning(view: View, servers: &ServerWatch) -> BTreeSet<SegmentId> {
    let is_overdue = |row: &Segment| needs_repair(Homes::of(&row.replicas), view, servers);
    view.map.flawed_segments().filter(|id| view.map.segment(*id).is_some_and(is_overdue)).collect()
}

/// Whether a server is usable, or has been down so briefly that repair waits for it.
pub(crate) fn may_return(id: ServerId, view: View, servers: &ServerWatch) -> bool {
    let row = &view.map.servers[&id];
    usable(row) || (!row.draining && servers.unchanged_for(id, view) < REPAIR_DELAY)
}

/// Whether something is short of a replica that is not about to come back, or has both in one rack.
pub(crate) fn needs_repair(homes: Homes, view: View, servers: &ServerWatch) -> bool {
    !view.map.has_pair(homes.servers().filter(|id| may_return(*id, view, servers)))
}
