//! Memory servers coming, going down, draining and going for good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use hotshard_format::ids::{MapVersion, SegmentId, ServerId};
use hotshard_map::{Berth, Change, Segment, Server, Side, Tables};
use hotshard_wire::region::FIRST_EXTENT;
use serde::{Deserialize, Serialize};

use super::drained::remember;
use super::{Homes, Kind, State};

/// How many addresses are remembered.
const REMEMBERED: usize = 1024;

/// Where to look for memory servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// With whether it is probed. One that an operator removed stays listed, so that a coordinator's
    /// own configuration does not bring it back.
    pub addresses: BTreeMap<String, bool>,
    /// Counts operators' changes, so that a late one cannot undo a newer one.
    pub revision: u64,
    pub last_server: ServerId,
    /// The incarnations of removed servers. Old verbs may still reach them, so they are never used.
    removed: VecDeque<u64>,
}

impl Roster {
    pub fn watched(&self) -> impl Iterator<Item = &String> {
        self.addresses.iter().filter(|(_, watched)| **watched).map(|(address, _)| address)
    }

    pub fn watches(&self, address: &str) -> bool {
        self.addresses.get(address) == Some(&true)
    }
}

impl State {
    /// Where a leader looks for memory servers, if its own configuration names these.
    pub fn sought<'a>(&'a self, configured: &'a [String]) -> impl Iterator<Item = &'a String> {
        let new = configured.iter().filter(|it| !self.roster.addresses.contains_key(*it));
        self.roster.watched().chain(new)
    }

    /// Whether a leader would add this server, unless another cluster has claimed it.
    pub fn would_add(&self, incarnation: u64, region_bytes: u64) -> bool {
        self.objection(incarnation, region_bytes).is_none()
    }

    /// Where each server that is listed by a name was last found, by incarnation.
    pub fn sockets(&self) -> impl Iterator<Item = (u64, SocketAddr)> {
        let known = self.sockets.iter();
        known.filter_map(|(id, socket)| Some((self.map.servers.get(id)?.incarnation, *socket)))
    }

    /// The incarnation of each server that is down, with the version at which it went down.
    pub fn outages(&self) -> impl Iterator<Item = (u64, MapVersion)> {
        let down = self.map.servers.iter().filter(|(_, row)| !row.up);
        down.map(|(id, row)| (row.incarnation, self.pool.arenas[id].since))
    }

    pub(crate) fn server_at(&self, address: &str) -> Option<ServerId> {
        self.map.servers.iter().find(|(_, row)| row.address == address).map(|(id, _)| *id)
    }

    pub(crate) fn server_with(&self, incarnation: u64) -> Option<ServerId> {
        self.map.servers.iter().find(|(_, row)| row.incarnation == incarnation).map(|(id, _)| *id)
    }

    /// Whether this incarnation is in the map, or has been.
    pub(crate) fn has_had(&self, incarnation: u64) -> bool {
        self.roster.removed.contains(&incarnation) || self.server_with(incarnation).is_some()
    }

    /// Whether a server can never be in the map again. This stays true once it is, so even a
    /// coordinator that is behind may say so.
    pub(crate) fn is_useless(&self, incarnation: u64, region_bytes: u64) -> bool {
        self.server_with(incarnation).is_none()
            && self.objection(incarnation, region_bytes).is_some()
    }

    /// How many of a server's segments and tables have no replica on another server that is up. Damage
    /// that only it could mend counts too.
    pub(crate) fn last_replicas(&self, server: ServerId) -> u64 {
        let needed = self.map.needed_replicas().filter(|(id, _)| *id == server).count();
        needed as u64
            + self.census.count_on([server], |kind, homes| {
                let other_is_up =
                    homes.servers().any(|id| id != server && self.map.servers[&id].up);
                kind != Kind::Draft && !other_is_up
            })
    }

    /// Why a server that a probe found cannot be added, if it cannot.
    pub(crate) fn objection(&self, incarnation: u64, region_bytes: u64) -> Option<&'static str> {
        if self.roster.removed.contains(&incarnation) {
            Some("it was taken out of the cluster, and has to be restarted to be used again")
        } else if self.server_with(incarnation).is_some() {
            Some("it is in the cluster under another address")
        } else if region_bytes < FIRST_EXTENT + u64::from(self.map.settings.segment_bytes) {
            Some("its region is smaller than one segment")
        } else {
            None
        }
    }

    pub(super) fn watch(&mut self, address: String, watched: bool, revision: u64) {
        if revision != self.roster.revision {
            return;
        }
        self.roster.revision += 1;
        if let Some(server) = self.server_at(&address).filter(|_| !watched) {
            self.remove_server(server);
        }
        if self.roster.addresses.len() >= REMEMBERED {
            self.roster.addresses.retain(|_, watched| *watched);
        }
        if self.roster.addresses.len() < REMEMBERED || !watched {
            self.roster.addresses.insert(address, watched);
        }
    }

    pub(super) fn add_server(&mut self, address: String, incarnation: u64, region_bytes: u64) {
        let vacant = self.roster.watches(&address) && self.server_at(&address).is_none();
        if !vacant || self.objection(incarnation, region_bytes).is_some() {
            return;
        }
        let id = self.roster.last_server.next();
        self.roster.last_server = id;
        self.pool.add(id, region_bytes, self.map.settings.segment_bytes, self.next_version());
        let (swept, berth) =
            (MapVersion(0), Berth { side: Side::nth(id.index()), ..Berth::default() });
        let row =
            Server { address, incarnation, region_bytes, up: true, draining: false, swept, berth };
        self.change(Change::Server(id, Some(row)));
    }

    pub(super) fn locate(&mut self, id: ServerId, socket: SocketAddr) {
        if self.map.servers.contains_key(&id) {
            self.sockets.insert(id, socket);
        }
    }

    pub(super) fn sight(&mut self, address: String, incarnation: Option<u64>) {
        match incarnation {
            Some(incarnation) => self.sightings.insert(address, incarnation),
            None => self.sightings.remove(&address),
        };
    }

    pub(super) fn readdress(&mut self, id: ServerId, from: String, to: String) {
        if self.server_at(&from) != Some(id) || !self.roster.watches(&to) {
            return;
        }
        let displaced = self.server_at(&to).map(|other| (other, from));
        for (id, address) in displaced.into_iter().chain([(id, to)]) {
            let row = Server { address, ..self.map.servers[&id].clone() };
            self.change(Change::Server(id, Some(row)));
        }
    }

    pub(super) fn set_server_up(&mut self, id: ServerId, since: MapVersion, up: bool) {
        let Some(row) = self.map.servers.get(&id).filter(|row| row.up != up).cloned() else {
            return;
        };
        if self.pool.arena(id).since != since {
            return;
        }
        self.pool.arena(id).since = self.barrier();
        self.change(Change::Server(id, Some(Server { up, ..row })));
        if !up {
            self.drop_drafts(id);
            self.leave_tables_behind(id);
        }
    }

    pub(super) fn drain_server(&mut self, id: ServerId, draining: bool, revision: u64) {
        if let Some(row) = self.map.servers.get(&id).filter(|_| revision == self.roster.revision) {
            self.roster.revision += 1;
            self.change(Change::Server(id, Some(Server { draining, ..row.clone() })));
        }
    }

    pub(super) fn swept(&mut self, id: ServerId, version: MapVersion) {
        let sound = version <= self.map.version;
        if let Some(row) = self.map.servers.get(&id).filter(|row| sound && row.swept < version) {
            self.change(Change::Server(id, Some(Server { swept: version, ..row.clone() })));
        }
    }

    /// The replicas that a drain of the server waits for. Those that only ledgers need count while repair would copy them.
    pub(crate) fn left_on(&self, id: ServerId) -> u64 {
        let retained = super::retained(&self.map).filter(|homes| homes.include(id));
        self.census.count_on([id], |_, _| true) + retained.count() as u64
    }

    /// The servers that are up and draining, each with the replicas that it still has.
    pub(crate) fn drains(&self) -> impl Iterator<Item = (ServerId, u64)> {
        let draining = self.map.servers.iter().filter(|(_, row)| row.draining && row.up);
        let left = draining.map(|(&id, _)| (id, self.left_on(id)));
        left.filter(|(_, left)| *left > 0)
    }

    /// The sum of those replicas, unless there are none or a table is being rebuilt.
    pub(crate) fn left_to_drain(&self) -> Option<u64> {
        let left: u64 = self.drains().map(|(_, left)| left).sum();
        (left > 0 && self.census.total(Kind::Draft) == 0).then_some(left)
    }

    /// One that is up stays until nodes have stopped reading what was retired on it. Any stays until the
    /// floor has passed its circles, since it may go on running.
    pub(super) fn remove_drained_servers(&mut self) {
        let drained = self.map.servers.iter().filter(|&(id, row)| {
            row.draining
                && !(row.up && self.pool.arenas[id].has_retired())
                && self.left_on(*id) == 0
                && self.map.circles.all().all(|circle| !circle.contains(id))
        });
        for id in drained.map(|(id, _)| *id).collect::<Vec<ServerId>>() {
            self.release_server(id);
        }
    }

    pub(super) fn remove_server(&mut self, id: ServerId) {
        let Some(incarnation) = self.map.servers.get(&id).map(|row| row.incarnation) else {
            return;
        };
        self.drop_drafts(id);
        self.drop_tables(id);
        self.drop_retained_on(id);
        let hit = self.map.all_segments().filter(|(_, row)| Homes::of(&row.replicas).include(id));
        let hit: Vec<(SegmentId, Segment)> = hit.map(|(each, row)| (each, row.clone())).collect();
        let mut broken_logs = BTreeSet::new();
        for (segment, mut row) in hit {
            row.replicas.retain(|replica| replica.server != id);
            broken_logs.extend(row.state.writer().filter(|_| row.replicas.is_empty()));
            self.put_segment(segment, Some(row));
        }
        self.drop_stale(|stale| {
            stale.replica.server == id || broken_logs.iter().any(|by| stale.writers.include(*by))
        });
        self.pool.arenas.remove(&id);
        self.sockets.remove(&id);
        self.change(Change::Server(id, None));
        remember(&mut self.roster.removed, incarnation);
    }

    fn drop_drafts(&mut self, server: ServerId) {
        let here = |tables: &Tables| Homes::of(&tables.replicas).include(server);
        // A draft of one replica needs a current table for its other.
        let needs = |draft: &Tables, tables| here(draft) || draft.replicas.len() == 1 && tables;
        self.edit_shards(
            |row| row.draft.as_ref().is_some_and(|draft| needs(draft, here(&row.tables))),
            |state, row| state.retire_tables(&row.draft.take().expect("it has a draft")),
        );
    }

    fn drop_tables(&mut self, server: ServerId) {
        self.edit_shards(
            |row| Homes::of(&row.tables.replicas).include(server),
            |state, row| {
                let replica = row.unmap_table(server);
                state.retire_tables(&Tables::new(row.tables.born, row.tables.buckets, replica));
            },
        );
    }
}
