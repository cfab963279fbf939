//! The choice of two servers for a new segment or table.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hotshard_format::ids::ServerId;
use hotshard_map::{Extent, Map, Tables};

use super::sides::{sides_are_even, sides_matter};
use super::{Pool, Supply};

/// One replica of one segment, in the unit of an arena's credit.
const ONE: i64 = 1 << 16;
/// The most turns by which a server can be ahead of its share, or behind it.
const MOST_TURNS: i64 = 4;
/// A table goes to its steward's haunts, or to the other of two uneven sides, unless its server there is ahead of the
/// lightest by over one part in this many.
const TABLE_LEAD: u128 = 8;
/// In a smaller pool, a steward's segments lead it to nearly every server anyway.
const SERVERS_FOR_HAUNTS: usize = 6;

/// How many of one steward's tables each server has. Each of its cycles takes a frame to all of those
/// servers and waits for the slowest, so they should be few.
#[derive(Default)]
pub(crate) struct Haunts(BTreeMap<ServerId, u32>);

impl Haunts {
    pub fn add(&mut self, tables: &Tables) {
        tables.replicas.iter().for_each(|table| *self.0.entry(table.server).or_default() += 1);
    }
}

/// The reasons not to give a server a block, the weightiest first.
type Drawbacks = [bool; 4];

impl Pool {
    /// Servers take turns in proportion to their free space. One that is far emptier than the
    /// median gets only half as much again, so that it fills without taking every append.
    ///
    /// If the supply had room for `more` segments besides this one, it still has afterwards.
    pub fn take_segment(
        &mut self,
        map: &Map,
        avoid: &[ServerId],
        more: u64,
    ) -> Option<[Extent; 2]> {
        let order = self.earn_credit(map);
        let order = self.rank(order, map, avoid, more);
        let (_, first) = *order.first()?;
        let second = self.second(first, &order, map)?;
        Some([first, second].map(|server| self.take_block(server, ONE)))
    }

    /// Takes a block or a stub to go with the replica on `beside`, where a block would leave `least` segments free.
    pub fn take_twin(
        &mut self,
        map: &Map,
        beside: ServerId,
        bytes: u32,
        least: u64,
    ) -> Option<Extent> {
        let homes = Vec::from_iter(self.homes_for_twin(map, beside, least));
        homes.first()?;
        let is_stub = bytes < map.settings.segment_bytes;
        if !is_stub {
            self.earn_credit(map);
        }
        let order = self.rank(homes, map, &[], 0);
        let server = self.second(beside, &order, map).unwrap_or(order[0].1);
        if is_stub {
            return Some(Extent { server, offset: self.arena(server).holes.take(bytes.into())? });
        }
        // Credit is earned for two replicas at a time.
        Some(self.take_block(server, 2 * ONE))
    }

    pub fn has_room_for_twin(&self, map: &Map, beside: ServerId, least: u64) -> bool {
        self.homes_for_twin(map, beside, least).next().is_some()
    }

    /// A block that no other could be paired with costs nothing. A replica that is being drained will
    /// move too, so any rack suits it.
    fn homes_for_twin<'a>(
        &'a self,
        map: &'a Map,
        beside: ServerId,
        least: u64,
    ) -> impl Iterator<Item = ServerId> {
        let least = least.min(self.free_without(beside, 0, map));
        let moves = map.servers[&beside].draining;
        let open = self.usable(map).filter(|(_, arena, _)| arena.holes.blocks() > 0);
        let can_spare = self.can_spare(map, map.settings.segment_bytes.into(), least);
        open.map(|(id, ..)| id)
            .filter(move |&id| (moves || map.are_apart(beside, id)) && can_spare(id))
    }

    fn take_block(&mut self, server: ServerId, credit: i64) -> Extent {
        let arena = self.arena(server);
        arena.credit -= credit;
        Extent { server, offset: arena.holes.take_block().expect("it has a free block") }
    }

    /// Puts the servers in the order in which they should get a block, each with what speaks against it.
    fn rank(
        &mut self,
        servers: Vec<ServerId>,
        map: &Map,
        avoid: &[ServerId],
        more: u64,
    ) -> Vec<(Drawbacks, ServerId)> {
        let supply = self.supply(map);
        self.draws += 1;
        // A pair without the emptiest domain can cost two from the supply.
        let exact = more > 0 && supply.free < more + 2;
        let scarce = supply.surplus.is_some() && supply.free <= 2 * supply.reserve;
        let emptiest = self.emptiest(map);
        let dominant = self.dominant_rack(map);
        let low = self.low_mark(map, supply);
        let drawbacks = |id: ServerId| {
            let domain = Some(map.domain_of(id));
            let needed = domain == emptiest;
            let is_low = self.arenas[&id].holes.blocks() < low;
            [
                !(needed && exact),
                avoid.contains(&id),
                !(needed && scarce || domain == dominant),
                is_low,
            ]
        };
        let mut order = Vec::from_iter(servers.into_iter().map(|id| (drawbacks(id), id)));
        order.sort_by_cached_key(|&(against, id)| {
            (against, Reverse(self.arenas[&id].credit + self.jitter(id)))
        });
        order
    }

    /// The server for the replica that goes with one on `first`.
    fn second(
        &self,
        first: ServerId,
        order: &[(Drawbacks, ServerId)],
        map: &Map,
    ) -> Option<ServerId> {
        let mut others =
            order.iter().copied().filter(|(_, id)| map.are_apart(first, *id)).peekable();
        let best = *others.peek()?;
        // A side that is fuller gets ahead of its share, and is then passed over. One that is smaller
        // always would, so it gets no slack.
        let least_credit = if sides_are_even(map) { -MOST_TURNS / 2 * ONE } else { 0 };
        let suits = |(against, id): &(Drawbacks, ServerId)| {
            map.side_of(*id) != map.side_of(first)
                && *against == best.0
                && self.arenas[id].credit > least_credit
        };
        Some(others.find(suits).filter(|_| sides_matter(map)).unwrap_or(best).1)
    }

    /// Gives a server turns that it takes from the others in equal parts.
    pub fn favour(&mut self, server: ServerId, turns: u64) {
        let Some(credit) = self.arenas.get(&server).map(|arena| arena.credit) else { return };
        let gift = (turns.min(MOST_TURNS as u64) as i64 * ONE).min(MOST_TURNS * ONE - credit);
        let part = gift / (self.arenas.len() as i64 - 1).max(1);
        for (id, arena) in &mut self.arenas {
            arena.credit += if *id == server { gift } else { -part };
        }
    }

    /// With fewer free blocks than this, a server is into its part of the reserve ahead of the others.
    /// If one of three ran out, losing either of the other two would leave no pair for a recovery.
    fn low_mark(&self, map: &Map, supply: Supply) -> u64 {
        let (servers, blocks) = (self.usable(map)).fold((0, 0), |(servers, blocks), (_, it, _)| {
            (servers + 1, blocks + it.holes.blocks())
        });
        (2 * supply.reserve).min(blocks * 3 / 4) / u64::max(servers, 1)
    }

    /// Whether any one server can be avoided without taking from one that is low.
    pub fn has_choice(&self, map: &Map, supply: Supply) -> bool {
        let low = self.low_mark(map, supply);
        self.usable(map).filter(|(_, arena, _)| arena.holes.blocks() >= low).count() > 2
    }

    /// Shares out two replicas' worth of credit among the servers with a free block, and lists them.
    fn earn_credit(&mut self, map: &Map) -> Vec<ServerId> {
        let open: Vec<(ServerId, u128, u128)> = self
            .usable(map)
            .filter(|(_, arena, _)| arena.holes.blocks() > 0)
            .map(|(id, arena, size)| {
                (id, size.into(), (u128::from(arena.holes.bytes()) << 32) / u128::from(size))
            })
            .collect();
        let mut free_parts: Vec<u128> = open.iter().map(|&(_, _, part)| part).collect();
        free_parts.sort_unstable();
        let cap = free_parts.get(free_parts.len() / 2).map_or(0, |median| median * 3 / 2);
        let weight = |&(_, size, part): &(ServerId, u128, u128)| size * part.min(cap) + 1;
        let total: u128 = open.iter().map(weight).sum();
        for each in &open {
            let arena = self.arena(each.0);
            let share = (2 * ONE as u128 * weight(each) / total) as i64;
            arena.credit = (arena.credit + share).clamp(-MOST_TURNS * ONE, MOST_TURNS * ONE);
        }
        open.into_iter().map(|(id, ..)| id).collect()
    }

    /// The usable servers, those with the least of their region in tables first.
    pub fn by_table_share(&self, map: &Map) -> Vec<ServerId> {
        let mut order: Vec<(u128, i64, ServerId)> = self
            .usable(map)
            .map(|(id, arena, size)| {
                ((u128::from(arena.table_bytes) << 64) / u128::from(size), self.jitter(id), id)
            })
            .collect();
        order.sort_unstable();
        order.into_iter().map(|(.., server)| server).collect()
    }

    /// Takes the first of those that have room and a partner for it, but sites before any other.
    pub fn take_tables(&mut self, map: &Map, bytes: u64, haunts: &Haunts) -> Option<[Extent; 2]> {
        self.draws += 1;
        let mut order = self.by_table_share(map);
        if order.len() >= SERVERS_FOR_HAUNTS {
            let most = self.most_share(map, order[0], bytes);
            order.sort_by_cached_key(|id| {
                Reverse(haunts.0.get(id).filter(|_| self.table_share(map, *id, 0) < most))
            });
        }
        order.retain(|id| self.has_room(*id, bytes));
        order.sort_by_cached_key(|id| !self.site_has_room(*id, bytes));
        let first = *order.first()?;
        order.retain(|id| map.are_apart(first, *id));
        let has_site = self.site_has_room(*order.first()?, bytes);
        order.retain(|id| self.site_has_room(*id, bytes) == has_site);
        let second = self.partner(map, first, bytes, &order)?;
        Some([first, second].map(|server| self.take_table(server, bytes)))
    }

    fn table_share(&self, map: &Map, id: ServerId, more: u64) -> u128 {
        (u128::from(self.arenas[&id].table_bytes + more) << 32)
            / u128::from(map.servers[&id].region_bytes)
    }

    fn most_share(&self, map: &Map, lightest: ServerId, bytes: u64) -> u128 {
        let least = self.table_share(map, lightest, bytes);
        least + least / TABLE_LEAD
    }

    /// The server for a table's other replica, out of some that are in the order of their tables' share.
    fn partner(
        &self,
        map: &Map,
        beside: ServerId,
        bytes: u64,
        all: &[ServerId],
    ) -> Option<ServerId> {
        let lightest = *all.first()?;
        let most = self.most_share(map, lightest, bytes);
        let across = all.iter().copied().find(|id| map.side_of(*id) != map.side_of(beside));
        let suits = |id: &ServerId| {
            sides_matter(map) && (self.table_share(map, *id, 0) < most || sides_are_even(map))
        };
        Some(across.filter(suits).unwrap_or(lightest))
    }

    /// Takes one replica apart from `beside`, in a site if there is one, and else where it leaves
    /// `least` segments free.
    pub fn take_second_table(
        &mut self,
        map: &Map,
        bytes: u64,
        beside: ServerId,
        least: u64,
    ) -> Option<Extent> {
        let mut order = self.by_table_share(map);
        order.retain(|id| map.are_apart(beside, *id));
        if order.iter().any(|id| self.site_has_room(*id, bytes)) {
            order.retain(|id| self.site_has_room(*id, bytes));
        } else {
            let can_spare = self.can_spare(map, bytes, least);
            order.retain(|id| self.has_room(*id, bytes) && can_spare(*id));
        }
        let server = self.partner(map, beside, bytes, &order)?;
        self.draws += 1;
        Some(self.take_table(server, bytes))
    }

    /// Whether a server has one free run that holds a table.
    pub fn has_room(&self, server: ServerId, bytes: u64) -> bool {
        self.site_has_room(server, bytes) || self.arenas[&server].free_run(bytes).is_some()
    }

    fn site_has_room(&self, server: ServerId, bytes: u64) -> bool {
        self.arenas[&server].site.holes.find(bytes).is_some()
    }

    pub fn take_table(&mut self, server: ServerId, bytes: u64) -> Extent {
        let arena = self.arena(server);
        arena.table_bytes += bytes;
        let offset = arena.site.holes.take(bytes).or_else(|| arena.holes.take(bytes));
        Extent { server, offset: offset.expect("the table fits") }
    }

    /// Less than one turn's worth of scatter. Without it the same servers would always pair up, and
    /// one of them would serve all the reads and repair for the other.
    fn jitter(&self, server: ServerId) -> i64 {
        let draw = xxhash_rust::xxh3::xxh3_64_with_seed(&server.0.to_le_bytes(), self.draws);
        (draw % ONE as u64) as i64
    }
}
