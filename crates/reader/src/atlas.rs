//! What a lookup needs of its shard, in one line of the processor's cache. The map's own row takes four.

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, MapVersion, ServerId, ShardId};
use hotshard_format::table::{Checks, Geometry, Layout};
use hotshard_map::{Extent, Map};

use crate::parcels::NOWHERE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(64))]
pub(crate) struct Row {
    pub steward: Incarnation,
    pub is_owned: bool,
    pub start: u64,
    /// Its low bits.
    pub epoch: u32,
    pub checks: Checks,
    buckets: u32,
    layout: Layout,
    servers: [ServerId; 2],
    offsets: [u64; 2],
}

const _: () = assert!(size_of::<Row>() == 64);

impl Row {
    fn of(map: &Map, id: ShardId) -> Self {
        let shard = &map.shards[id.index()];
        let tables = &shard.tables;
        let replicas = [0, 1].map(|nth| *tables.replicas.get(nth).unwrap_or(&NOWHERE));
        Self {
            steward: shard.placement.steward,
            is_owned: shard.placement.owned,
            start: shard.start,
            epoch: shard.epoch.0 as u32,
            checks: map.checks(id),
            buckets: tables.buckets,
            layout: tables.geometry().layout,
            servers: replicas.map(|it| it.server),
            offsets: replicas.map(|it| it.offset),
        }
    }

    #[inline(always)]
    pub fn geometry(&self) -> Geometry {
        Geometry { buckets: self.buckets, layout: self.layout }
    }

    /// The current tables. One that is missing is [`NOWHERE`].
    #[inline(always)]
    pub fn tables(&self) -> [Extent; 2] {
        let table = |nth: usize| Extent { server: self.servers[nth], offset: self.offsets[nth] };
        [table(0), table(1)]
    }
}

#[derive(Default)]
pub(crate) struct Atlas {
    version: MapVersion,
    rows: Vec<Row>,
}

impl Atlas {
    /// Takes in the rows of these shards, and names each whose slots may have new places.
    pub fn follow(&mut self, map: &Map, changed: &[ShardId], mut rebuilt: impl FnMut(ShardId)) {
        self.version = map.version;
        let new = (self.rows.len()..map.shards.len()).map(|id| Row::of(map, ShardId(id as u32)));
        self.rows.extend(new);
        for &id in changed {
            let new = Row::of(map, id);
            if std::mem::replace(&mut self.rows[id.index()], new).checks != new.checks {
                rebuilt(id);
            }
        }
    }

    /// A claim is judged by the map, so it must not have been made by an older row.
    #[inline]
    pub fn assert_follows(&self, map: &Map) {
        assert_eq!(self.version, map.version, "the reader is told of each new map");
    }

    #[inline(always)]
    pub fn row(&self, of: Fingerprint) -> &Row {
        self.shard(of.shard())
    }

    #[inline(always)]
    pub fn shard(&self, id: ShardId) -> &Row {
        &self.rows[id.index()]
    }

    /// The number of shards, and of the keys that an average table is made for.
    pub fn size(&self) -> (usize, usize) {
        let keys: usize = self.rows.iter().map(|row| row.geometry().capacity() as usize).sum();
        (self.rows.len(), keys / self.rows.len().max(1))
    }
}
