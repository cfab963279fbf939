//! Finds the last values of the keys in a shard's last table of an earlier release.
//!
//! Its cells have no check, but batches and records do. So the logs show where a batch has replaced or deleted
//! what a slot leads to.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use hotshard_format::batch::{Entry, Stored, Update};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::former::is_after;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, SegmentId, ShardId};
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::pool::Pool;

/// A hash of a record's key. A chunk of ids may have the same bytes for its key as a value.
type Name = u128;

/// A logged change that stored a record.
#[derive(Clone, Copy)]
struct Put {
    /// A recovery's copy has the highest number of its epoch.
    order: (Epoch, BatchNumber),
    position: u32,
    slot: Slot,
    /// A hash of all that the record says.
    content: u128,
}

/// What the logs say of one shard's tables.
#[derive(Default)]
pub struct Audit {
    /// The used slots of each current table, with their positions.
    tables: Vec<Vec<(u32, Slot)>>,
    /// By the places of those slots' records: the changes that stored them.
    origins: HashMap<(SegmentId, u32), Option<(Name, Put)>>,
    last_puts: HashMap<Name, Put>,
    /// By position: the last delete there in each epoch.
    deletes: HashMap<u32, BTreeMap<Epoch, Slot>>,
    born: MapVersion,
    /// The first epoch with a change in a segment that is younger than the tables. It may have built them, so only
    /// later ones are sure to have had them.
    building: Option<Epoch>,
    /// The present steward changes only what it has in memory, and may do so while this reads.
    present: Epoch,
}

fn place(slot: Slot) -> (SegmentId, u32) {
    (slot.segment(), slot.offset())
}

fn hashes(record: Record<'_>) -> (Name, u128) {
    let name = xxh3_128_with_seed(record.key, u64::from(record.role == Role::Chunk));
    let expires = record.expires.map_or(0, |it| it.0).to_le_bytes();
    let parts = [&[record.role as u8, record.kind as u8][..], &expires, record.ids, record.value];
    (name, parts.into_iter().fold(0, |seed, part| xxh3_128_with_seed(part, seed as u64)))
}

impl Audit {
    /// Reads these shards' tables, and then all logs.
    pub fn of(pool: &mut Pool, shards: &[ShardId]) -> Result<BTreeMap<ShardId, Self>> {
        let mut audits = BTreeMap::new();
        for &id in shards {
            let (row, layout) = (pool.map.shards[id.index()].clone(), pool.map.layout(id));
            let mut audit = Self { born: row.tables.born, present: row.epoch, ..Self::default() };
            for &table in &row.tables.replicas {
                let bytes = pool.whole(table, row.tables.bytes())?;
                let cells = (0..).zip(layout.cells(&bytes));
                let slots = cells.filter_map(|(at, cell)| Some((at, layout.legible(at, &cell)?)));
                audit.add_table(slots.filter(|(_, it)| !(it.is_empty() || it.is_lost())).collect());
            }
            audits.insert(id, audit);
        }
        let (settings, segments) = (pool.map.settings, pool.map.all_segments());
        for (segment, mut row) in Vec::from_iter(segments.map(|(id, row)| (id, row.clone()))) {
            let is_lost = row.replicas.is_empty();
            row.replicas.retain(|it| pool.map.servers[&it.server].up);
            ensure!(is_lost || !row.replicas.is_empty(), "the servers of a segment are down");
            for replica in row.replicas {
                let bytes = pool.whole(replica, settings.segment_bytes.into())?;
                let start = Address { segment, born: row.born, offset: 0 };
                read_segment(&mut audits, &bytes, start, &Checksums::new(settings.seed));
            }
        }
        Ok(audits)
    }

    fn add_table(&mut self, slots: Vec<(u32, Slot)>) {
        self.origins.extend(slots.iter().map(|&(_, slot)| (place(slot), None)));
        self.tables.push(slots);
    }

    /// Takes in a change with its slot placed, from a segment that was `born` then.
    fn see(
        &mut self,
        Update { epoch, position, slot, .. }: Update,
        (born, number): (MapVersion, BatchNumber),
        record: Option<Record<'_>>,
    ) {
        if born >= self.born {
            self.building = Some(self.building.map_or(epoch, |first| first.min(epoch)));
        }
        if slot.is_empty() && epoch < self.present {
            let last = self.deletes.entry(position).or_default().entry(epoch).or_insert(slot);
            *last = if is_after(slot, *last) { slot } else { *last };
        }
        let Some((name, content)) = record.map(hashes) else { return };
        let put = Put { order: (epoch, number), position, slot, content };
        self.origins.entry(place(slot)).and_modify(|origin| *origin = Some((name, put)));
        if epoch < self.present {
            let last = self.last_puts.entry(name).or_insert(put);
            *last = if put.order > last.order { put } else { *last };
        }
    }

    /// A later put of the same key, unless that only copied the record.
    fn successor(&self, (name, put): (Name, Put)) -> Option<Put> {
        let last = self.last_puts.get(&name).copied();
        last.filter(|last| last.order > put.order && last.content != put.content)
    }

    /// Whether a delete has followed the put, whose slot a table has at this position. A delete names only its
    /// position, which means nothing in other tables.
    fn is_deleted(&self, put: Put, position: u32) -> bool {
        let has_these_tables = |epoch| self.building.is_some_and(|building| epoch > building);
        let later = |position| {
            let all =
                self.deletes.get(&position).into_iter().flat_map(|it| it.range(put.order.0..));
            all.filter(move |(_, delete)| is_after(**delete, put.slot)).map(|(&epoch, _)| epoch)
        };
        later(put.position).any(|epoch| epoch == put.order.0 || has_these_tables(put.order.0))
            || later(position).any(has_these_tables)
    }

    /// For each slot, that of its key's last record, unless the logs show that the key was deleted.
    pub fn latest_slots(&self) -> Vec<Slot> {
        let latest = self.tables.iter().flatten().filter_map(|&(position, slot)| {
            let Some(origin) = self.origins[&place(slot)] else { return Some(slot) };
            let (put, position) =
                self.successor(origin).map_or((origin.1, position), |it| (it, it.position));
            (!self.is_deleted(put, position)).then_some(put.slot)
        });
        latest.collect()
    }
}

/// Shows the audits every batch in a replica, also those behind damage.
fn read_segment(
    audits: &mut BTreeMap<ShardId, Audit>,
    bytes: &[u8],
    start: Address,
    checksums: &Checksums,
) {
    let mut at = start;
    while let Some(rest) = bytes.get(at.offset as usize..).filter(|rest| !rest.is_empty()) {
        let Ok(batch) = Stored::decode(rest, at, checksums) else {
            at = at.plus(8);
            continue;
        };
        for entry in batch.entries {
            if let Entry::Update(update) = entry.modern()
                && let Some(audit) = audits.get_mut(&update.shard)
            {
                let offset = update.slot.offset();
                let bytes = rest.get(offset as usize..).filter(|_| !update.slot.is_empty());
                let record = bytes.and_then(|it| Record::decode(it, at.plus(offset), checksums));
                let slot = update.slot.placed(at.segment, at.offset);
                audit.see(Update { slot, ..update }, (at.born, batch.number), record);
            }
        }
        at = at.plus(batch.length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn used(offset: u32, version: u64) -> Slot {
        Slot::in_batch(7, offset, 24, false).with_version(version)
    }

    /// The table is built in epoch 2. Each change is an epoch, a position, a slot and a value.
    fn audit(table: &[(u32, Slot)], log: &[(u32, u32, Slot, &str)]) -> Vec<Slot> {
        let mut audit = Audit { born: MapVersion(2), present: Epoch(9), ..Audit::default() };
        audit.add_table(table.to_vec());
        let building = (2, 99, Slot::UNUSED, "");
        for (number, &(epoch, position, slot, value)) in (0..).zip(log.iter().chain([&building])) {
            let update = Update { shard: ShardId(0), epoch: Epoch(epoch.into()), position, slot };
            let record = Record { key: b"key", value: value.as_bytes(), ..Record::default() };
            let record = (!slot.is_empty()).then_some(record);
            audit.see(update, (MapVersion(epoch.into()), BatchNumber(number)), record);
        }
        audit.latest_slots()
    }

    #[test]
    fn the_last_value_of_each_key_is_saved() {
        let (old, new) = (used(0, 1), used(64, 2));
        let log = [(1, 5, old, "1000"), (1, 5, new, "900")];
        assert_eq!(audit(&[(5, new)], &log), [new]);
        assert_eq!(audit(&[(5, old)], &log), [new]);
    }

    #[test]
    fn a_delete_counts_only_in_the_tables_whose_position_it_names() {
        let (slot, delete) = (used(0, 1), Slot::UNUSED.with_version(2));
        for (put_in, (epoch, position), is_deleted) in [
            (1, (1, 5), true),
            (1, (1, 6), false),
            (1, (2, 6), false),
            (1, (3, 5), false),
            (1, (3, 6), true),
            (3, (4, 5), true),
            (4, (3, 6), false),
        ] {
            let found =
                audit(&[(6, slot)], &[(put_in, 5, slot, "1"), (epoch, position, delete, "")]);
            let slots = Vec::from_iter((!is_deleted).then_some(slot));
            assert_eq!(found, slots, "{put_in} {epoch} {position}");
        }
    }
}
