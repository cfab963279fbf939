//! How many more segments the pool can give, and how many of them are held back.

use hotshard_format::ids::ServerId;
use hotshard_map::Map;

use super::Pool;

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

/// How many pairs of blocks on different servers can be made.
fn pairs(blocks: impl Iterator<Item = u64>) -> u64 {
    let (sum, most) = blocks.fold((0, 0), |(sum, most), each| (sum + each, each.max(most)));
    (sum / 2).min(sum - most)
}

/// The deep reserve and the whole one, for a pool of this capacity.
fn reserves(capacity: u64, map: &Map) -> (u64, u64) {
    let recovering = map.recoveries.values().filter(|row| !row.done).count();
    let members = (map.members.len() + recovering) as u64;
    // Every member may need a segment for deletes, and losing a server takes up to a third of what is free.
    // Cleaning may make every member open a segment before it frees any.
    // And rounds that fit in a small reserve are too short to gain on the writes.
    let deep = (4 + members).max(24).min(capacity / 12).max(2);
    let working = (8 + members + capacity / 100).min(capacity / 5).max(2);
    (deep, deep + working)
}

impl Pool {
    /// The segments above the reserve that the other usable servers would hold, beside all tables and
    /// the gaps that are too short for one. It is negative if they could not even hold those and the reserve.
    pub fn room_without(&self, lost: ServerId, map: &Map) -> i64 {
        let others = self.usable(map).filter(|(id, ..)| *id != lost).map(|(.., size)| size);
        let gaps = self.table_blocks(map) / map.shards.len().max(1) as u64 / 2;
        self.room_on(others, map) - gaps as i64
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

    /// The segments above the reserve that all servers hold beside the tables, unless they are draining.
    /// One that is down will be back, or be replaced.
    pub fn room_with_all(&self, map: &Map) -> i64 {
        self.room_on(
            map.servers.values().filter(|row| !row.draining).map(|row| row.region_bytes),
            map,
        )
    }

    fn room_on(&self, regions: impl Iterator<Item = u64>, map: &Map) -> i64 {
        let block = u64::from(map.settings.segment_bytes).max(1);
        let all = pairs(regions.map(|size| size / block));
        let tables = self.table_blocks(map);
        all as i64 - (tables + reserves(all.saturating_sub(tables), map).1) as i64
    }

    /// The usable server whose loss would take the most room.
    pub fn largest(&self, map: &Map) -> Option<ServerId> {
        self.usable(map).max_by_key(|(.., size)| *size).map(|(id, ..)| id)
    }

    pub fn supply(&self, map: &Map) -> Supply {
        let block = u64::from(map.settings.segment_bytes).max(1);
        let free = || self.usable(map).map(|(_, arena, _)| arena.holes.blocks());
        let soon = self.usable(map).map(|(_, a, _)| a.holes.blocks() + a.retired_bytes / block);
        let capacity = pairs(self.usable(map).map(|(_, a, size)| (size - a.table_bytes) / block));
        let (deep, reserve) = reserves(capacity, map);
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
