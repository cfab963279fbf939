//! The allocator: which bytes of each memory server are free, and when retired ones become so.

mod holes;
mod pairs;
mod sides;
mod site;
mod supply;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hotshard_format::edits::Tracked;
use hotshard_format::ids::{MapVersion, SegmentId, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::{MAX_SEGMENTS, editable};
use hotshard_map::{Extent, Map, Server};
use serde::{Deserialize, Serialize};

use holes::Holes;
pub(crate) use pairs::Haunts;
pub(crate) use sides::sides_are_even;
use site::Site;
pub(crate) use supply::{Crew, REPAIR_SHARE, Supply};

/// Whether a server gets new extents, and its replicas count.
pub(crate) fn usable(server: &Server) -> bool {
    server.is_usable()
}

/// What an extent holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Content {
    Segment,
    Table { bytes: u64 },
}

/// The books of one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arena {
    /// The free bytes outside the site.
    holes: Holes,
    pub site: Site,
    /// The version in which the server last went up or down.
    pub since: MapVersion,
    /// Version, offset and length of the extents that a verb may still reach, oldest first.
    retired: VecDeque<(MapVersion, u64, u64)>,
    retired_bytes: u64,
    table_bytes: u64,
    /// How far it is behind its share of new segments.
    credit: i64,
}

editable!(Arena { whole: since, retired_bytes, table_bytes, credit; in_parts: holes, site, retired; });

impl Arena {
    pub fn free_bytes(&self) -> u64 {
        self.holes.bytes() + self.site.holes.bytes() + self.retired_bytes
    }

    pub fn has_retired(&self) -> bool {
        !self.retired.is_empty()
    }
}

pub(crate) fn usable_servers(map: &Map) -> impl Iterator<Item = ServerId> {
    map.servers.iter().filter(|(_, row)| usable(row)).map(|(id, _)| *id)
}

/// Whether nothing can be allocated, though two servers are usable.
pub(crate) fn has_one_domain(map: &Map) -> bool {
    usable_servers(map).count() >= 2 && !map.has_pair(usable_servers(map))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pool {
    pub arenas: BTreeMap<ServerId, Arena>,
    free_ids: Tracked<BTreeSet<SegmentId>>,
    retired_ids: VecDeque<(MapVersion, SegmentId)>,
    /// Counts choices, to vary the pairs.
    draws: u64,
}

editable!(Pool { whole: draws; in_parts: arenas, free_ids, retired_ids; });

impl Pool {
    pub fn add(&mut self, id: ServerId, region_bytes: u64, block: u32, since: MapVersion) {
        let holes = Holes::new(region_bytes, block.into());
        self.arenas.insert(id, Arena { holes, since, ..Arena::default() });
    }

    pub fn arena(&mut self, id: ServerId) -> &mut Arena {
        self.arenas.get_mut(&id).expect("every server in the map has an arena")
    }

    fn free_ids(&self, map: &Map) -> u64 {
        (self.free_ids.len() + MAX_SEGMENTS as usize - map.segments.len()) as u64
    }

    /// The caller has checked the supply, and puts the row in the map before it asks again.
    pub fn take_id(&mut self, map: &Map) -> SegmentId {
        let free = self.free_ids.first().copied().inspect(|id| self.free_ids.set(*id, None));
        free.unwrap_or(SegmentId(map.segments.len() as u32))
    }

    pub fn retire_id(&mut self, id: SegmentId, version: MapVersion) {
        self.retired_ids.push_back((version, id));
    }

    pub fn retire(&mut self, extent: Extent, content: Content, version: MapVersion, map: &Map) {
        let arena = self.arena(extent.server);
        let bytes = match content {
            Content::Segment => map.extent_bytes(extent).into(),
            Content::Table { bytes } => {
                arena.table_bytes -= bytes;
                bytes
            }
        };
        arena.retired.push_back((version, extent.offset, bytes));
        arena.retired_bytes += bytes;
    }

    /// Frees what no verb can reach any more: the barrier vouches for the members' verbs on servers
    /// that are up, and the sweep for those of evicted nodes.
    pub fn release(&mut self, map: &Map) {
        let settled = map.globals.settled;
        while let Some((_, id)) = self.retired_ids.pop_front_if(|(at, _)| *at <= settled) {
            self.free_ids.set(id, Some(()));
        }
        for (id, arena) in &mut self.arenas {
            let server = &map.servers[id];
            let quiet =
                server.up && arena.since <= settled && server.swept >= map.globals.last_eviction;
            let safe = |at| (quiet && at <= settled) || !upheld(Rule::ReuseAfterSweep);
            while let Some((_, offset, bytes)) = arena.retired.pop_front_if(|row| safe(row.0)) {
                arena.give_back(offset..offset + bytes);
                arena.retired_bytes -= bytes;
            }
        }
    }

    fn usable<'a>(&'a self, map: &'a Map) -> impl Iterator<Item = (ServerId, &'a Arena, u64)> {
        self.usable_rows(map).map(|(id, arena, row)| (id, arena, row.region_bytes))
    }

    /// Each new segment takes several passes over the servers, so they look nothing up.
    fn usable_rows<'a>(
        &'a self,
        map: &'a Map,
    ) -> impl Iterator<Item = (ServerId, &'a Arena, &'a Server)> {
        self.arenas.iter().zip(&map.servers).filter_map(|((id, arena), (mapped, row))| {
            assert_eq!(id, mapped, "every server in the map has an arena");
            usable(row).then_some((*id, arena, row))
        })
    }
}
