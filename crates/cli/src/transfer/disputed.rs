//! Saves what `accept-loss` would destroy where a shard's two tables of an earlier release differ.
//!
//! Nothing may show which table is right, but the records that they lead to have checksums. A steward leaves such
//! cells and their records alone until the acceptance, so they can be read straight from the memory servers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::num::NonZeroU8;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hotshard_client::{Answer, Error, MAX_KEYS, REQUEST_LIMIT, Secret, Store};
use hotshard_control::Era;
use hotshard_coordinator::admin::RegionReader;
use hotshard_format::checksum::Checksums;
use hotshard_format::former::{CELL_BYTES, FormerCell};
use hotshard_format::ids::{SegmentId, ServerId, ShardId};
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::{Extent, Map};

use super::Membership;
use crate::admin::Target;
use crate::files::jsonl;

/// How much of a table is read at once.
const PIECE: u64 = 1 << 20;
/// The keys of about this many bytes of values are looked up together, since a refusal may take all of a request's time.
const BATCH_BYTES: usize = 16 << 20;

/// A file of JSON Lines, which is made for the first value.
#[derive(Default)]
pub struct Disputed {
    /// Those whose values are all on disk.
    pub shards: Vec<ShardId>,
    pub file: Option<(File, PathBuf)>,
    /// The hashes of its lines.
    lines: BTreeSet<u128>,
}

impl Disputed {
    pub fn values(&self) -> usize {
        self.lines.len()
    }

    /// Saves every value that only one of a shard's tables leads to, unless the cluster can answer for its key.
    pub fn save(&mut self, target: &Target, folder: &Path, shards: &[ShardId]) -> Result<()> {
        let parallel = NonZeroU8::new(1);
        let guests = Membership { target: target.clone(), parallel, host: None }.join(None)?;
        let (store, secret) = (&guests.0[0], target.access()?.secret);
        for &shard in shards {
            let mut pool = Pool { map: map_of(store)?, secret: &secret, links: BTreeMap::new() };
            let slots = pool.differing_slots(shard)?;
            let (mut values, mut bytes) = (Vec::new(), 0);
            for &slot in &slots {
                let Some(value) = pool.value(shard, slot)? else { continue };
                bytes += value.line.len();
                values.push(value);
                if bytes >= BATCH_BYTES || values.len() == MAX_KEYS {
                    self.add_refused(store, folder, &values)?;
                    (values, bytes) = Default::default();
                }
            }
            self.add_refused(store, folder, &values)?;
            // Memory that has been put to another use would pass for damage.
            let later = map_of(store)?;
            let places = |map| places(map, shard, &slots);
            ensure!(places(&pool.map) == places(&later), "shard {shard} moved while it was read");
            if let Some((file, _)) = &self.file {
                file.sync_all()?;
                File::open(folder)?.sync_all()?;
            }
            self.shards.push(shard);
        }
        Ok(())
    }

    fn add_refused(&mut self, store: &Store, folder: &Path, values: &[Value]) -> Result<()> {
        let found = store.get_many(values.iter().map(|value| &value.key), REQUEST_LIMIT).wait()?;
        let is_refused = |it| matches!(it, Answer::Unavailable(why) if why != Error::WrongType);
        let mut refused = values.iter().zip(found.answers()).filter(|&(_, it)| is_refused(it));
        refused.try_for_each(|(value, _)| self.add(folder, &value.line))
    }

    fn add(&mut self, folder: &Path, line: &[u8]) -> Result<()> {
        let hash = xxhash_rust::xxh3::xxh3_128(line);
        if !self.lines.contains(&hash) {
            let (file, _) = match &mut self.file {
                Some(made) => made,
                none => none.insert(create(folder).with_context(|| {
                    format!("cannot write to {}; name a folder with --save-in", folder.display())
                })?),
            };
            // No part of a line may stay, since the next try writes all of it.
            let length = file.metadata()?.len();
            file.write_all(line).inspect_err(|_| _ = file.set_len(length))?;
            self.lines.insert(hash);
        }
        Ok(())
    }
}

/// Under a new name, so that it replaces no earlier one.
fn create(folder: &Path) -> Result<(File, PathBuf)> {
    let mut name = tempfile::Builder::new();
    name.prefix("disputed-").suffix(".jsonl").append(true);
    Ok(name.tempfile_in(path::absolute(folder)?)?.keep()?)
}

fn map_of(store: &Store) -> Result<Map> {
    store.with_map(Map::clone).context("this command's node does not answer")
}

/// Where the shard's tables and these slots' records lie.
fn places(map: &Map, shard: ShardId, slots: &[Slot]) -> impl PartialEq + use<> {
    let segments = BTreeSet::<SegmentId>::from_iter(slots.iter().map(|slot| slot.segment()));
    let rows = segments.into_iter().map(|id| map.segment(id).map(|it| it.replicas.clone()));
    (Vec::from_iter(map.shards[shard.index()].tables.all_replicas()), Vec::from_iter(rows))
}

struct Value {
    key: Vec<u8>,
    line: Vec<u8>,
}

struct Pool<'a> {
    map: Map,
    secret: &'a Option<Secret>,
    links: BTreeMap<ServerId, RegionReader>,
}

impl Pool<'_> {
    /// What both tables have wherever they differ, if that points into a segment.
    fn differing_slots(&mut self, shard: ShardId) -> Result<Vec<Slot>> {
        let (tables, mut slots) = (self.map.shards[shard.index()].tables.clone(), Vec::new());
        let ([one, other], true) = (&Vec::from_iter(tables.all_replicas())[..], tables.is_former())
        else {
            return Ok(slots);
        };
        let bytes = u64::from(tables.buckets) * BUCKET_BYTES;
        for from in (0..bytes).step_by(PIECE as usize) {
            let length = PIECE.min(bytes - from) as u32;
            let (one, other) = (self.read(*one, from, length)?, self.read(*other, from, length)?);
            let pairs = one.chunks(CELL_BYTES).zip(other.chunks(CELL_BYTES));
            let cells = pairs.filter(|(one, other)| one != other).flat_map(<[_; 2]>::from);
            slots.extend(cells.map(|cell| FormerCell::at_start(cell).unchecked()).filter(|slot| {
                !(slot.is_empty() || slot.is_lost()) && self.map.segment(slot.segment()).is_some()
            }));
        }
        Ok(slots)
    }

    /// The slot's value, if any replica has a good record of the shard there.
    fn value(&mut self, shard: ShardId, slot: Slot) -> Result<Option<Value>> {
        let Some((at, length @ 1..)) = self.map.known_record(slot, self.map.version) else {
            return Ok(None);
        };
        let (settings, mut found) = (self.map.settings, Ok(None));
        let replicas = self.map.segment(at.segment).map(|row| row.replicas.clone());
        for replica in replicas.into_iter().flatten() {
            let bytes = self.read(replica, at.offset.into(), length);
            let Ok(bytes) = bytes.map_err(|error| found = Err(error)) else { continue };
            if let Some(record) = Record::decode(&bytes, at, &Checksums::new(settings.seed)) {
                let home = Fingerprint::of(record.key, settings.seed, settings.shards).shard();
                let mut line = Vec::new();
                if record.role != Role::Value || home != shard {
                    return Ok(None);
                }
                jsonl::dump::write(
                    &mut line,
                    record,
                    Era::new(settings.cluster, self.map.last_forfeit),
                )?;
                return Ok(Some(Value { key: record.key.to_vec(), line }));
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
