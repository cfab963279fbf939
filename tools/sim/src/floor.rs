//! Checks the floor against the servers' real words, as if every node read every shard by any route at
//! any moment, with a clock that had stopped.

use hotshard_format::ids::MapVersion;
use hotshard_map::{Change, Delta, Map, Shard};
use hotshard_wire::region::FLOOR;

use crate::host::{Host, Hosts};
use crate::report::Check;
use crate::world::World;

impl World {
    /// The running nodes whose maps are older than `version`, and would still pass some circle.
    fn readers_before(&self, version: MapVersion) -> impl Iterator<Item = (usize, &Map)> {
        let running = self.nodes.iter().enumerate().filter_map(|(n, it)| Some((n, it.as_ref()?)));
        let nodes = running.flat_map(|(n, process)| process.readers().map(move |node| (n, node)));
        let behind = nodes.filter(move |(_, node)| node.map().version < version);
        behind.map(|(n, node)| (n, node.map())).filter(|(_, map)| {
            let allows = |id| {
                self.floor_word(map.servers[id].incarnation).is_some_and(|word| word <= map.version)
            };
            map.circles.current.iter().any(|circle| circle.iter().all(allows))
        })
    }

    fn floor_word(&self, incarnation: u64) -> Option<MapVersion> {
        let server = self.servers.iter().flatten().find(|it| it.incarnation == incarnation)?;
        let word = server.region.bytes()[FLOOR as usize..].first_chunk()?;
        Some(MapVersion(u64::from_le_bytes(*word)))
    }

    /// No map passes that is below the floor, or below the version whose memory may be used again. Nor does
    /// one that would miss the tail of a node whose shards this version deals out.
    pub(crate) fn check_floor(&mut self, delta: &Delta) {
        let (globals, before) = (self.map().globals, &self.map_before);
        let changed = delta.changes.iter().filter_map(|change| match change {
            Change::Shard(id, row) => Some((id.index(), before.shards.get(id.index())?, row)),
            _ => None,
        });
        let dealt = changed.filter(|(_, old, row)| {
            old.epoch != row.epoch && !before.members.contains_key(&old.placement.steward)
        });
        let dealt = Vec::from_iter(dealt);
        let is_outdated = |map: &Map| {
            map.version < globals.floor.max(globals.settled)
                || dealt.iter().any(|(at, old, _)| {
                    map.members.contains_key(&old.placement.steward)
                        || misses(&map.shards[*at], old)
                })
        };
        let passing = self.readers_before(delta.version).find(|(_, map)| is_outdated(map));
        if let Some((n, version)) = passing.map(|(n, map)| (n, map.version)) {
            self.fail(Check::Floor, format!("node{n} can read by map {version}, with {globals:?}"));
        }
        if globals.floor > self.map_before.globals.floor {
            self.tally_passed(globals.floor);
        }
    }

    /// Counts the running nodes that the floor leaves behind.
    fn tally_passed(&mut self, floor: MapVersion) {
        for node in self.nodes.iter().flatten().map(|process| &process.node) {
            let Some(id) = node.status().incarnation.filter(|_| node.map().version < floor) else {
                continue;
            };
            let is_member = self.raft.state.map().members.contains_key(&id);
            self.tally.add(
                if is_member { "late readers shut out" } else { "evicted readers shut out" },
                1,
            );
        }
    }

    /// The servers of one of the map's circles.
    pub(crate) fn any_circle(&mut self) -> Hosts {
        let map = self.raft.state.map();
        let circle = self.dice.choose(map.circles.current.iter()).into_iter().flatten();
        circle
            .map(|id| Hosts::only(Host::parse(&map.servers[id].address)))
            .fold(Hosts(0), Hosts::and)
    }

    /// No map passes that would miss a write which node `n` may make now.
    pub(crate) fn check_writer(&mut self, n: usize) {
        let Some(node) = self.nodes[n].as_ref().map(|process| &process.node) else { return };
        let takes_writes = |id| node.serves(id, self.clock(Host::Node(n))).is_some_and(|it| it.1);
        let blind = self.readers_before(node.map().version).find_map(|(reader, map)| {
            let mut rows = map.all_shards().zip(&node.map().shards);
            let ((id, _), _) =
                rows.find(|((id, old), new)| misses(old, new) && takes_writes(*id))?;
            Some(format!(
                "node{n} takes writes in shard {id}, which node{reader} can read by map {}",
                map.version
            ))
        });
        if let Some(detail) = blind {
            self.fail(Check::Floor, detail);
        }
    }
}

/// Whether a reader by the `old` row has a table to read, or a steward to go by, that the `new` one lacks.
fn misses(old: &Shard, new: &Shard) -> bool {
    old.placement.steward != new.placement.steward
        || old.tables.replicas.iter().any(|table| !new.tables.replicas.contains(table))
}
