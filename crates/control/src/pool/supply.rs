//! How many more segments the pool can give, and how many of them are held back.

use std::cmp::Reverse;

use hotshard_format::ids::ServerId;
use hotshard_map::{LEAST_SPARES, Map, Tables};
use hotshard_wire::region::FIRST_EXTENT;
use serde::{Deserialize, Serialize};

use super::Pool;

/// Repair leaves one part in this many of the pool free above the reserve.
pub(crate) const REPAIR_SHARE: u64 = 24;

/// All counts are of segments with two replicas, on servers that are up and not draining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Supply {
    pub free: u64,
    /// What will be free once the retired extents are.
    pub soon_free: u64,
    /// What would be free with no segment at all.
    pub capacity: u64,
    /// Puts stop here. The rest is for deletes, cleaning, repair and recovery.
    pub reserve: u64,
    /// The part of the reserve that only stewards' logs get, for deletes and cleaning. No table and no
    /// copy of a tail is taken from it.
    pub kept: u64,
    /// The part of that which rounds are not planned to use, so that deletes always have a segment.
    pub deep: u64,
    /// A server with more room than all the others together, and by how many blocks.
    pub surplus: Option<(ServerId, u64)>,
}

impl Supply {
    pub fn headroom(&self) -> u64 {
        self.soon_free.saturating_sub(self.reserve)
    }
}

/// The nodes with an index budget for which the pool keeps room: the most that it has had of late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Crew {
    pub members: u64,
    pub stewards: u64,
}

/// How many pairs of blocks on different servers can be made.
fn pairs(blocks: impl Iterator<Item = u64>) -> u64 {
    let (sum, most) = blocks.fold((0, 0), |(sum, most), each| (sum + each, each.max(most)));
    (sum / 2).min(sum - most)
}

/// The deep reserve and the whole one, for a pool of this capacity.
fn reserves(capacity: u64, members: u64) -> (u64, u64) {
    // Every member may need a segment for deletes, and losing a server takes up to a third of what is free.
    // Cleaning may make every member open a segment before it frees any.
    // And rounds that fit in a small reserve are too short to gain on the writes.
    let deep = (4 + members).max(24).min(capacity / 12).max(2);
    let working = (8 + members + capacity / 100).min(capacity / 5).max(2);
    (deep, deep + working)
}

impl Pool {
    /// The segments for records that the other usable servers would have, beside the gaps that are too
    /// short for a table and what repair keeps free. It is negative if not even the tables would fit.
    pub fn room_without(&self, lost: ServerId, map: &Map, crew: Crew) -> i64 {
        if let homeless @ 1.. = self.homeless_bytes(lost, map) {
            return -(homeless.div_ceil(map.settings.segment_bytes.into()) as i64);
        }
        let others = self.usable(map).filter(|(id, ..)| *id != lost);
        let others = Vec::from_iter(others.map(|(.., size)| size));
        let gaps = self.table_blocks(map) / map.shards.len().max(1) as u64 / 2;
        let room = self.room_on(others.iter().copied(), map, crew);
        let blocks = others.iter().map(|size| size / u64::from(map.settings.segment_bytes).max(1));
        let for_repair = pairs(blocks).saturating_sub(self.table_blocks(map)) / REPAIR_SHARE;
        // Segments do fit in the gaps, so the two allowances overlap.
        let beside_gaps =
            self.room_on(others.into_iter(), map, Crew { stewards: 0, ..crew }) - gaps as i64;
        beside_gaps.min(room - (for_repair as i64).min(room.max(0) / 2))
    }

    /// The bytes of this server's tables for which no other has the room, even with no segment in the way.
    fn homeless_bytes(&self, lost: ServerId, map: &Map) -> u64 {
        // Many tables are small ones, and those fit if their bytes do.
        if map.shards.len() > 32 * map.servers.len() {
            return 0;
        }
        let others = self.usable(map).filter(|(id, ..)| *id != lost);
        let mut free = Vec::from_iter(
            others.map(|(id, it, size)| (size.saturating_sub(FIRST_EXTENT + it.table_bytes), id)),
        );
        let is_on = |tables: &Tables, id| tables.all_replicas().any(|it| it.server == id);
        let mut tables = Vec::from_iter(map.shards.iter().map(|row| &row.tables));
        tables.retain(|tables| is_on(tables, lost));
        tables.sort_by_key(|tables| Reverse(tables.bytes()));
        let homeless = tables.into_iter().filter(|tables| {
            let fit = free.iter_mut().filter(|it| it.0 >= tables.bytes() && !is_on(tables, it.1));
            fit.max().map(|(left, _)| *left -= tables.bytes()).is_none()
        });
        homeless.map(Tables::bytes).sum()
    }

    /// The segments that would be free if this server had so many bytes fewer.
    pub fn free_without(&self, server: ServerId, bytes: u64, map: &Map) -> u64 {
        let taken =
            |id| if id == server { bytes / u64::from(map.settings.segment_bytes) } else { 0 };
        pairs(self.usable(map).map(|(id, it, _)| it.holes.blocks().saturating_sub(taken(id))))
    }

    /// The room that one replica of every table takes, in segments.
    fn table_blocks(&self, map: &Map) -> u64 {
        let bytes: u64 = self.arenas.values().map(|arena| arena.table_bytes).sum();
        bytes.div_ceil(2 * u64::from(map.settings.segment_bytes).max(1))
    }

    /// The segments for records that all servers have, unless they are draining. One that is down will be
    /// back, or be replaced.
    pub fn room_with_all(&self, map: &Map, crew: Crew) -> i64 {
        let regions = map.servers.values().filter(|row| !row.draining).map(|row| row.region_bytes);
        self.room_on(regions, map, crew)
    }

    /// What these regions leave for records beside the tables, the reserve and the stewards' open segments.
    fn room_on(&self, regions: impl Iterator<Item = u64>, map: &Map, crew: Crew) -> i64 {
        let block = u64::from(map.settings.segment_bytes).max(1);
        let all = pairs(regions.map(|size| size / block));
        let tables = self.table_blocks(map);
        let room =
            all as i64 - (tables + reserves(all.saturating_sub(tables), crew.members).1) as i64;
        // In a pool with hardly more, stewards do with fewer, and the records lie in those.
        room - (LEAST_SPARES as i64 * crew.stewards as i64).min(room.max(0) * 2 / 3)
    }

    /// The usable server whose loss would take the most room.
    pub fn largest(&self, map: &Map) -> Option<ServerId> {
        let loss = |&(id, _, size): &(ServerId, _, u64)| (self.homeless_bytes(id, map), size);
        self.usable(map).max_by_key(loss).map(|(id, ..)| id)
    }

    pub fn supply(&self, map: &Map) -> Supply {
        let block = u64::from(map.settings.segment_bytes).max(1);
        let free = || self.usable(map).map(|(_, arena, _)| arena.holes.blocks());
        let soon = self.usable(map).map(|(_, a, _)| a.holes.blocks() + a.retired_bytes / block);
        let capacity = pairs(self.usable(map).map(|(_, a, size)| (size - a.table_bytes) / block));
        // A node with no index budget never opens a segment, but releases up to 0.2.0 kept room for it.
        let counts_all = map.settings.pool_format < 3;
        let members = map.members.values();
        let members = members.filter(|row| counts_all || row.applicant.index_budget > 0).count();
        let recovering = map.recoveries.values().filter(|row| !row.done).count();
        let (deep, reserve) = reserves(capacity, (members + recovering) as u64);
        let kept = deep.midpoint(reserve);
        // A lost server takes free space and the members' open segments at once, and cleaning must go on.
        let deep = if map.servers.values().all(|server| server.up) { deep } else { deep / 2 };
        let emptiest = self.usable(map).map(|(id, arena, _)| (arena.holes.blocks(), id)).max();
        let surplus = emptiest.and_then(|(most, id)| {
            Some((id, (2 * most).checked_sub(free().sum::<u64>() + 1)? + 1))
        });
        Supply {
            free: pairs(free()).min(self.free_ids(map)),
            soon_free: pairs(soon),
            capacity,
            reserve,
            kept,
            deep,
            surplus,
        }
    }
}
