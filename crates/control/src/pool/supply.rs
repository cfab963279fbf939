//! How many more segments the pool can give, and how many of them are held back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hotshard_format::ids::ServerId;
use hotshard_map::{Domain, LEAST_SPARES, Map, Tables};
use hotshard_wire::region::FIRST_EXTENT;
use serde::{Deserialize, Serialize};

use super::{Arena, Pool};

/// Repair leaves up to one part in this many of the pool free above the reserve.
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
    /// The part of that which cleaning uses only a little of at a time, so that deletes have a segment.
    pub deep: u64,
    /// What freeing room needs. It is only for moving records out of victims, and for deletes that leave
    /// no record. Tombstones and second replicas stop here.
    pub last: u64,
    /// A domain with more room than all the others together, and by how many blocks.
    pub surplus: Option<(Domain, u64)>,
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

/// The sums for each key, in the keys' order.
fn sums<K: Ord, const N: usize>(blocks: impl Iterator<Item = (K, [u64; N])>) -> Vec<(K, [u64; N])> {
    let mut sums = Vec::from_iter(blocks);
    sums.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    sums.dedup_by(|(key, more), (kept, sums)| {
        sums.iter_mut().zip(more).filter(|_| key == kept).for_each(|(sum, more)| *sum += *more);
        key == kept
    });
    sums
}

/// How many pairs of blocks with different keys can be made.
pub(super) fn pairs<K: Ord>(blocks: impl Iterator<Item = (K, u64)>) -> u64 {
    pairs_of(sums(blocks.map(|(key, count)| (key, [count]))).into_iter().map(|(_, [sum])| sum))
}

/// The same, from the sum for each key. Every count of room goes through here.
fn pairs_of(sums: impl Iterator<Item = u64>) -> u64 {
    let (sum, most) = sums.fold((0, 0), |(sum, most), each| (sum + each, most.max(each)));
    (sum / 2).min(sum - most)
}

/// The domains and sizes that these servers would have by themselves. If one rack is all that is left,
/// its servers pair among themselves.
fn regions(map: &Map, servers: impl Iterator<Item = ServerId>) -> Vec<(Domain, u64)> {
    let servers = Vec::from_iter(servers);
    let is_split = map.has_pair(servers.iter().copied());
    let domain = |id| if is_split { map.domain_of(id) } else { Domain(id) };
    servers.iter().map(|id| (domain(*id), map.servers[id].region_bytes)).collect()
}

/// Many tables are small ones, and those fit if their bytes do.
fn has_many_tables(map: &Map) -> bool {
    map.shards.len() > 32 * map.servers.len()
}

/// The deep reserve and the whole one, for a pool of this capacity.
fn reserves(capacity: u64, members: u64) -> (u64, u64) {
    // Every member may need a segment for deletes, and losing a server takes up to a third of what is free.
    // Cleaning may make every member open a segment before it frees any.
    let deep = (4 + members).min(capacity / 12).max(2);
    let working = (8 + members + capacity / 100).min(capacity / 5).max(2);
    (deep, deep + working)
}

/// What these regions leave for records beside so many blocks of tables, the reserve and the stewards' open segments.
fn room_beside(tables: u64, regions: &[(Domain, u64)], map: &Map, crew: Crew) -> i64 {
    let block = u64::from(map.settings.segment_bytes).max(1);
    let all = pairs(regions.iter().map(|(domain, size)| (domain, size / block)));
    let room = all as i64 - (tables + reserves(all.saturating_sub(tables), crew.members).1) as i64;
    // In a pool with hardly more, stewards do with fewer, and the records lie in those.
    room - (LEAST_SPARES as i64 * crew.stewards as i64).min(room.max(0) * 2 / 3)
}

impl Pool {
    /// The segments for records that the other usable servers would have, beside the gaps that are too
    /// short for a table and what repair keeps free. It is negative if not even the tables would fit.
    pub fn room_without(&self, lost: &[ServerId], map: &Map, crew: Crew) -> i64 {
        if let homeless @ 1.. = self.homeless_bytes(lost, map) {
            return -(homeless.div_ceil(map.settings.segment_bytes.into()) as i64);
        }
        let others = self.others(lost, map);
        let gaps = self.table_blocks(map) / map.shards.len().max(1) as u64 / 2;
        let room = self.room_on(&others, map, crew);
        let blocks = others
            .iter()
            .map(|(key, size)| (key, size / u64::from(map.settings.segment_bytes).max(1)));
        let for_repair = pairs(blocks).saturating_sub(self.table_blocks(map)) / REPAIR_SHARE;
        // Segments do fit in the gaps, so the two allowances overlap.
        let beside_gaps = self.room_on(&others, map, Crew { stewards: 0, ..crew }) - gaps as i64;
        beside_gaps.min(room - (for_repair as i64).min(room.max(0) / 2))
    }

    /// What [`Self::room_with_all`] would be, if the other usable servers were all.
    pub fn room_on_others(&self, lost: &[ServerId], map: &Map, crew: Crew) -> i64 {
        self.room_on(&self.others(lost, map), map, crew)
    }

    fn others(&self, lost: &[ServerId], map: &Map) -> Vec<(Domain, u64)> {
        regions(map, self.usable(map).map(|(id, ..)| id).filter(|id| !lost.contains(id)))
    }

    /// The bytes of these servers' tables for which no other has the room, even with no segment in the way.
    fn homeless_bytes(&self, lost: &[ServerId], map: &Map) -> u64 {
        if has_many_tables(map) {
            return 0;
        }
        let others = || self.usable(map).filter(|(id, ..)| !lost.contains(id));
        let is_split = map.has_pair(others().map(|(id, ..)| id));
        let mut free = Vec::from_iter(
            others().map(|(id, it, size)| (size.saturating_sub(FIRST_EXTENT + it.table_bytes), id)),
        );
        let is_beside = |tables: &Tables, id| {
            let mut kept =
                tables.all_replicas().map(|it| it.server).filter(|it| !lost.contains(it));
            kept.any(|it| it == id || is_split && !map.are_apart(it, id))
        };
        let mut tables = Vec::from_iter(map.shards.iter().map(|row| &row.tables));
        tables.retain(|tables| tables.all_replicas().any(|it| lost.contains(&it.server)));
        tables.sort_by_key(|tables| Reverse(tables.bytes()));
        let homeless = tables.into_iter().filter(|tables| {
            let fit =
                free.iter_mut().filter(|it| it.0 >= tables.bytes() && !is_beside(tables, it.1));
            fit.max().map(|(left, _)| *left -= tables.bytes()).is_none()
        });
        homeless.map(Tables::bytes).sum()
    }

    /// Whether it is plain that no one server's loss leaves a table homeless. Packing each one's tables in turn
    /// would take time with the cube of their number.
    fn has_homes_for_any(&self, map: &Map) -> bool {
        if has_many_tables(map) {
            return true;
        }
        let tables = || map.shards.iter().map(|row| &row.tables);
        let held = sums(tables().flat_map(Tables::all_replicas).map(|it| (it.server, [1])));
        let bytes = tables().map(Tables::bytes).fold(1, u64::max);
        let others = tables().map(|it| it.all_replicas().count()).fold(1, usize::max) - 1;
        let homes = || {
            self.usable_rows(map).map(|(id, it, row)| {
                let free = row.region_bytes.saturating_sub(FIRST_EXTENT + it.table_bytes);
                (row.domain(id), [free / bytes])
            })
        };
        // At worst, the lost server and the domains of a table's other replicas have the most homes.
        let mut domains = Vec::from_iter(sums(homes()).into_iter().map(|(_, [sum])| sum));
        domains.sort_unstable_by_key(|sum| Reverse(*sum));
        let lost = homes().map(|(_, [own])| own).max().unwrap_or(0);
        let left = domains.iter().skip(others).sum::<u64>().saturating_sub(lost);
        held.iter().all(|(_, [count])| *count <= left)
    }

    /// The segments that would be free if this server had so many bytes fewer.
    pub fn free_without(&self, server: ServerId, bytes: u64, map: &Map) -> u64 {
        let taken =
            |id| if id == server { bytes / u64::from(map.settings.segment_bytes) } else { 0 };
        self.pairs(map, |id, it, _| it.holes.blocks().saturating_sub(taken(id)))
    }

    /// Tells whether a server can give so many bytes and leave `least` segments free. Unless that is
    /// close, it needs no pass over the others.
    pub(super) fn can_spare(&self, map: &Map, bytes: u64, least: u64) -> impl Fn(ServerId) -> bool {
        let blocks = bytes / u64::from(map.settings.segment_bytes);
        let is_ample = self.pairs(map, |_, it, _| it.holes.blocks()) >= least + blocks;
        move |server| is_ample || self.free_without(server, bytes, map) >= least
    }

    /// The room that one replica of every table takes, in segments.
    fn table_blocks(&self, map: &Map) -> u64 {
        let bytes: u64 = self.arenas.values().map(|arena| arena.table_bytes).sum();
        bytes.div_ceil(2 * u64::from(map.settings.segment_bytes).max(1))
    }

    /// The segments for records that all servers have, unless they are draining. One that is down will be
    /// back, or be replaced.
    pub fn room_with_all(&self, map: &Map, crew: Crew) -> i64 {
        let staying = map.servers.iter().filter(|(_, row)| !row.draining).map(|(id, _)| *id);
        room_beside(self.table_blocks(map), &regions(map, staying), map, crew)
    }

    /// The segments for records that the usable servers would have in these domains.
    pub fn room_by(&self, domain: impl Fn(ServerId) -> Domain, map: &Map, crew: Crew) -> i64 {
        let regions = Vec::from_iter(self.usable(map).map(|(id, _, size)| (domain(id), size)));
        self.room_on(&regions, map, crew)
    }

    fn room_on(&self, regions: &[(Domain, u64)], map: &Map, crew: Crew) -> i64 {
        room_beside(self.table_blocks(map), regions, map, crew)
    }

    /// The usable server whose loss would take the most room.
    pub fn largest(&self, map: &Map) -> Option<ServerId> {
        let all =
            sums(self.usable_rows(map).map(|(id, _, row)| (row.domain(id), [row.region_bytes])));
        let (domains, mut known) = (BTreeMap::from_iter(all), BTreeMap::new());
        // Most servers are alike, and what is left depends only on the sizes of one and of its domain.
        let mut left = |lost, size: u64| {
            let others = self.usable(map).map(|(id, ..)| id).filter(|id| *id != lost);
            let known = known.entry((domains[&map.domain_of(lost)], size));
            Reverse(*known.or_insert_with(|| pairs(regions(map, others).into_iter())))
        };
        let has_homes = self.has_homes_for_any(map);
        let loss = |&(id, _, size): &(ServerId, _, u64)| {
            (if has_homes { 0 } else { self.homeless_bytes(&[id], map) }, left(id, size), size)
        };
        self.usable(map).max_by_key(loss).map(|(id, ..)| id)
    }

    /// The part of all replicas that a server can hold in an evenly filled pool. No domain has over half.
    pub fn share(&self, server: ServerId, map: &Map) -> f64 {
        let sizes =
            || map.servers.iter().map(|(id, row)| (row.domain(*id), row.region_bytes as f64));
        let domain = map.domain_of(server);
        let own: f64 = sizes().filter(|it| it.0 == domain).map(|it| it.1).sum();
        let all: f64 = sizes().map(|it| it.1).sum();
        map.servers[&server].region_bytes as f64 / all.max(2.0 * own)
    }

    /// The pairs that the usable servers can make of so many blocks each.
    fn pairs(&self, map: &Map, blocks: impl Fn(ServerId, &Arena, u64) -> u64) -> u64 {
        pairs(
            self.usable_rows(map)
                .map(|(id, it, row)| (row.domain(id), blocks(id, it, row.region_bytes))),
        )
    }

    /// The domain with the most free blocks.
    pub(super) fn emptiest(&self, map: &Map) -> Option<Domain> {
        let free = self.usable_rows(map).map(|(id, it, row)| (row.domain(id), [it.holes.blocks()]));
        sums(free).into_iter().max_by_key(|(_, blocks)| *blocks).map(|(domain, _)| domain)
    }

    /// A rack with half of the pool or more, so that any pair without it wastes room.
    pub(super) fn dominant_rack(&self, map: &Map) -> Option<Domain> {
        let sizes =
            sums(self.usable_rows(map).map(|(id, _, row)| (row.domain(id), [row.region_bytes])));
        let all: u64 = sizes.iter().map(|(_, [size])| size).sum();
        let (domain, [most]) = sizes.iter().max_by_key(|it| it.1)?;
        let is_rack = map.servers.values().any(|row| row.berth.domain == Some(*domain));
        (is_rack && sizes.len() > 2 && 2 * most >= all).then_some(*domain)
    }

    /// Each entry of the log and each new segment asks for this, so it takes one pass over the servers.
    pub fn supply(&self, map: &Map) -> Supply {
        let block = u64::from(map.settings.segment_bytes).max(1);
        let domains = sums(self.usable_rows(map).map(|(id, it, row)| {
            let (free, all) = (it.holes.blocks(), (row.region_bytes - it.table_bytes) / block);
            (row.domain(id), [free, free + it.retired_bytes / block, all])
        }));
        let [free, soon_free, capacity] =
            [0, 1, 2].map(|nth| pairs_of(domains.iter().map(|(_, blocks)| blocks[nth])));
        // A node with no index budget never opens a segment.
        let members = map.members.values();
        let members = members.filter(|row| row.applicant.index_budget > 0).count();
        let recovering = map.recoveries.values().filter(|row| !row.done).count();
        let (deep, reserve) = reserves(capacity, (members + recovering) as u64);
        let kept = deep.midpoint(reserve);
        // A lost server takes free space and the members' open segments at once, and cleaning must go on.
        let deep = if map.servers.values().all(|server| server.up) { deep } else { deep / 2 };
        // To empty one victim, every member may need a segment, while a third of its last one is still unused.
        let last = (members as u64 * 4 / 3 + 2).min(kept).max(deep);
        let blocks = || domains.iter().map(|&(domain, [free, ..])| (domain, free));
        let all: u64 = blocks().map(|it| it.1).sum();
        let surplus = blocks().find(|it| 2 * it.1 > all).map(|(domain, it)| (domain, 2 * it - all));
        Supply {
            free: free.min(self.free_ids(map)),
            soon_free,
            capacity,
            reserve,
            kept,
            deep,
            last,
            surplus,
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::BUCKET_BYTES;
    use hotshard_format::ids::{Epoch, MapVersion};
    use hotshard_map::{Berth, Extent, Placement, Server, Shard};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Servers with a domain and so many buckets free, and tables with a size and two servers.
    fn pool_of(servers: &[(u16, u64)], tables: &[(u32, [usize; 2])]) -> (Pool, Map) {
        let (mut pool, mut map) = (Pool::default(), Map::default());
        for (id, &(domain, free)) in (0..).map(ServerId).zip(servers) {
            let (address, incarnation, draining, swept) = Default::default();
            let berth = Berth { domain: Some(Domain(ServerId(domain.into()))), ..Berth::default() };
            let (region_bytes, up) = (FIRST_EXTENT + free * BUCKET_BYTES, true);
            let row = Server { address, incarnation, region_bytes, up, draining, swept, berth };
            map.servers.insert(id, row);
            pool.add(id, region_bytes, 4096, MapVersion(0));
        }
        for &(buckets, homes) in tables {
            let home = |nth| Extent { server: ServerId((nth % servers.len()) as _), offset: 0 };
            let (draft, retabled, handed_over, start, steward) = Default::default();
            let (placement, epoch) = (Placement { steward, owned: true }, Epoch(1));
            let tables = Tables::new(MapVersion(0), buckets, homes.map(home));
            map.shards.push(Shard {
                placement,
                epoch,
                tables,
                draft,
                retabled,
                handed_over,
                start,
            });
        }
        (pool, map)
    }

    #[test]
    fn the_largest_of_many_servers_is_found_without_packing_any_table() {
        for racks in [2, 3, 160] {
            let servers = Vec::from_iter((0..160).map(|nth| (nth % racks, 1000)));
            let tables = Vec::from_iter((0..1024).map(|nth| (100, [nth, nth + 1])));
            let (pool, map) = pool_of(&servers, &tables);
            assert!(pool.has_homes_for_any(&map), "{racks}");
        }
    }

    proptest! {
        #[test]
        fn no_table_is_homeless_where_all_are_said_to_have_homes(
            servers in vec((0..5u16, 0..40u64), 2..9),
            tables in vec((1..12u32, [0..9usize, 0..9usize]), 1..12),
        ) {
            let (pool, map) = pool_of(&servers, &tables);
            let mut homeless = map.servers.keys().map(|id| pool.homeless_bytes(&[*id], &map));
            prop_assert!(!pool.has_homes_for_any(&map) || homeless.all(|bytes| bytes == 0));
        }
    }
}
