//! Reads tables and records straight from the memory servers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use hotshard_client::Secret;
use hotshard_control::Era;
use hotshard_coordinator::admin::RegionReader;
use hotshard_format::Fingerprint;
use hotshard_format::checksum::Checksums;
use hotshard_format::former::{CELL_BYTES, FormerCell};
use hotshard_format::ids::{SegmentId, ServerId, ShardId};
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_map::{Extent, Map};

use crate::files::jsonl;

/// How much is read at once.
const PIECE: u64 = 1 << 20;

/// Where the shard's tables and these slots' records lie.
pub fn places(map: &Map, shard: ShardId, slots: &[Slot]) -> impl PartialEq + use<> {
    let segments = BTreeSet::<SegmentId>::from_iter(slots.iter().map(|slot| slot.segment()));
    let rows = segments.into_iter().map(|id| map.segment(id).map(|it| it.replicas.clone()));
    (Vec::from_iter(map.shards[shard.index()].tables.all_replicas()), Vec::from_iter(rows))
}

pub struct Value {
    pub key: Vec<u8>,
    pub line: Vec<u8>,
}

pub struct Pool<'a> {
    pub map: Map,
    secret: &'a Option<Secret>,
    links: BTreeMap<ServerId, RegionReader>,
}

impl<'a> Pool<'a> {
    pub fn new(map: Map, secret: &'a Option<Secret>) -> Self {
        Self { map, secret, links: BTreeMap::new() }
    }

    /// The first `bytes` of a table or a segment.
    pub fn whole(&mut self, extent: Extent, bytes: u64) -> Result<Vec<u8>> {
        let mut all = Vec::new();
        for from in (0..bytes).step_by(PIECE as usize) {
            all.extend(self.read(extent, from, PIECE.min(bytes - from) as u32)?);
        }
        Ok(all)
    }

    /// What both tables have wherever they differ, if that points into a segment.
    pub fn differing_slots(&mut self, shard: ShardId) -> Result<Vec<Slot>> {
        let (tables, mut slots) = (self.map.shards[shard.index()].tables.clone(), Vec::new());
        let ([one, other], true) = (&Vec::from_iter(tables.all_replicas())[..], tables.is_former())
        else {
            return Ok(slots);
        };
        let (one, other) = (self.whole(*one, tables.bytes())?, self.whole(*other, tables.bytes())?);
        let pairs = one.chunks(CELL_BYTES).zip(other.chunks(CELL_BYTES));
        let cells = pairs.filter(|(one, other)| one != other).flat_map(<[_; 2]>::from);
        slots.extend(cells.map(|cell| FormerCell::at_start(cell).unchecked()).filter(|slot| {
            !(slot.is_empty() || slot.is_lost()) && self.map.segment(slot.segment()).is_some()
        }));
        Ok(slots)
    }

    /// The slot's value, if any replica has a good record of the shard there.
    pub fn value(&mut self, shard: ShardId, slot: Slot) -> Result<Option<Value>> {
        let (settings, last_forfeit) = (self.map.settings, self.map.last_forfeit);
        let value = self.record(slot, |record| {
            let home = Fingerprint::of(record.key, settings.seed, settings.shards).shard();
            let mut line = Vec::new();
            if record.role != Role::Value || home != shard {
                return Ok(None);
            }
            jsonl::dump::write(&mut line, record, Era::new(settings.cluster, last_forfeit))?;
            Ok(Some(Value { key: record.key.to_vec(), line }))
        })?;
        value.unwrap_or(Ok(None))
    }

    /// What `see` makes of the slot's record, if any replica has a good one there.
    pub fn record<T>(
        &mut self,
        slot: Slot,
        see: impl FnOnce(Record<'_>) -> T,
    ) -> Result<Option<T>> {
        let Some((at, length @ 1..)) = self.map.known_record(slot, self.map.version) else {
            return Ok(None);
        };
        let (checksums, mut found) = (Checksums::new(self.map.settings.seed), Ok(None));
        let replicas = self.map.segment(at.segment).map(|row| row.replicas.clone());
        for replica in replicas.into_iter().flatten() {
            let bytes = self.read(replica, at.offset.into(), length);
            let Ok(bytes) = bytes.map_err(|error| found = Err(error)) else { continue };
            if let Some(record) = Record::decode(&bytes, at, &checksums) {
                return Ok(Some(see(record)));
            }
        }
        found
    }

    fn read(&mut self, Extent { server, offset }: Extent, at: u64, length: u32) -> Result<Vec<u8>> {
        let kept = self.links.get_mut(&server).and_then(|link| link.read(offset + at, length).ok());
        if let Some(bytes) = kept {
            return Ok(bytes);
        }
        let row = self.map.servers.get(&server).context("a memory server is gone")?;
        ensure!(row.up, "memory server {} is down; start it, or remove it", row.address);
        let failed = || format!("cannot read from memory server {}", row.address);
        let mut link = RegionReader::connect(row, self.secret.as_ref()).with_context(failed)?;
        let bytes = link.read(offset + at, length).with_context(failed)?;
        self.links.insert(server, link);
        Ok(bytes)
    }
}
