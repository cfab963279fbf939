//! Finds the victims of a pass that an [awaited](Slot::is_awaited) slot may point at,
//! so that all others can be freed.
//!
//! A live record's batch has an update with its slot. So the record is one whose update could sit in
//! that bucket, whose key no readable slot has, and that no later update has outdone.

use std::collections::BTreeSet;

use hotshard_context::Context;
use hotshard_context::log_reader::{Checked, Found, LogReader};
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::batch::{Entry, Update};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Epoch, SegmentId, ShardId};
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_format::table::{Geometry, positions_in};
use rustc_hash::{FxHashMap, FxHashSet};

use super::index::{Index, PAGE_BUCKETS};
use super::reconcile::MOST_AWAITED;

/// The latest updates that have been seen for each tag and position. It outlasts passes, or each would
/// spare another of a hot key's records.
#[derive(Default)]
pub struct Latest(FxHashMap<(u32, u32), Seen>);

/// Each is an epoch and a slot.
struct Seen {
    latest: (Epoch, Slot),
    /// The latest that another of its epoch has followed. The last one may not have been committed.
    committed: Option<(Epoch, Slot)>,
}

fn order(&(epoch, slot): &(Epoch, Slot)) -> (Epoch, u64) {
    (epoch, slot.version())
}

impl Latest {
    fn add(&mut self, Update { epoch, position, slot, .. }: Update) {
        let first = Seen { latest: (epoch, slot), committed: None };
        let seen = self.0.entry((slot.tag(), position)).or_insert(first);
        let mut pair = [seen.latest, (epoch, slot)];
        pair.sort_by_key(order);
        let [earlier, latest] = pair;
        let followed = (earlier.0 == latest.0 && latest.1.is_after(earlier.1)).then_some(earlier);
        *seen = Seen {
            latest,
            committed: seen.committed.into_iter().chain(followed).max_by_key(order),
        };
    }

    /// A later patch may rest on the update's record, if its base is in that `segment`.
    fn outdoes(&self, segment: SegmentId, Update { epoch, position, slot, .. }: Update) -> bool {
        let committed = self.0.get(&(slot.tag(), position)).and_then(|seen| seen.committed);
        let committed =
            committed.filter(|(_, it)| !it.is_patched() || it.base().segment() != segment);
        committed.is_some_and(|later| later.0 >= epoch && later.1.is_after(slot))
    }
}

/// A chunk of ids may have the same bytes for its key as a value.
fn name_of(record: Record<'_>) -> (Vec<u8>, bool) {
    (record.key.to_vec(), record.role == Role::Chunk)
}

/// One shard's search in one pass.
pub struct Unclaimed {
    positions: BTreeSet<u32>,
    /// Pages with more damage than the index takes in. All their slots count as awaited.
    pages: FxHashSet<u32>,
    geometry: Geometry,
    /// The slots that the pass's walk has found and that could sit beside those positions, until their keys are read.
    claimed: Vec<Slot>,
    reply: Option<Reply>,
    keys: FxHashSet<(Vec<u8>, bool)>,
    unread: Vec<SegmentId>,
    reader: Option<LogReader>,
    updates: Vec<(SegmentId, Update)>,
    unreadable: Vec<SegmentId>,
    /// The keys, batches and victims that it has got past.
    pub steps: u64,
}

impl Unclaimed {
    pub fn new(victims: &[SegmentId], index: &Index) -> Option<Self> {
        let positions = BTreeSet::from_iter(index.awaited());
        (!positions.is_empty()).then(|| Self {
            positions,
            pages: FxHashSet::default(),
            geometry: index.geometry(),
            claimed: Vec::new(),
            reply: None,
            keys: FxHashSet::default(),
            unread: victims.to_vec(),
            reader: None,
            updates: Vec::new(),
            unreadable: Vec::new(),
            steps: 0,
        })
    }

    /// Says whether the walk may go on without a page that has not come.
    pub fn passes_over(&mut self, page: u32) -> bool {
        self.pages.extend((self.positions.len() >= MOST_AWAITED).then_some(page));
        self.pages.contains(&page)
    }

    fn is_near(&self, slot: Slot) -> bool {
        let has_one = |at: u32| {
            self.pages.contains(&(at / PAGE_BUCKETS))
                || self.positions.range(positions_in(at..at + 1)).next().is_some()
        };
        !slot.is_empty() && !slot.is_lost() && self.geometry.buckets_of(slot.tag()).any(has_one)
    }

    /// Takes note of a slot that the walk has found.
    pub fn claim(&mut self, slot: Slot) {
        if self.is_near(slot) {
            self.claimed.push(slot);
        }
    }

    /// Learns whose the claimed slots are, since two keys may share a tag. A slot whose record cannot be
    /// read claims nothing.
    fn read_keys(&mut self, ctx: &mut Context) -> Option<()> {
        while let Some(&slot) = self.claimed.last() {
            if let Some((at, length)) = ctx.map.known_record(slot, ctx.map.version) {
                let reply = self.reply.get_or_insert_with(|| {
                    let reply = Reply::default();
                    let read = Purpose::Log(reply.clone());
                    if ctx.pool.read_segment(&ctx.map, at, length, read).is_err() {
                        reply.clone().set(None);
                    }
                    reply
                });
                self.keys.extend(Record::decode(reply.get()?, at, &ctx.checksums).map(name_of));
            }
            self.claimed.pop();
            self.reply = None;
            self.steps += 1;
        }
        Some(())
    }

    /// An update from before a change of size has another position, so that says nothing.
    fn may_be_awaited(&self, ctx: &Context, batch: &Checked, slot: Slot) -> bool {
        self.is_near(slot)
            && slot.brings_record()
            && batch.record(slot, &ctx.checksums).is_none_or(|it| !self.keys.contains(&name_of(it)))
    }

    /// Reads the victims, once the walk has ended. In the end it gives those that must stay.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shard: ShardId,
        latest: &mut Latest,
    ) -> Option<Vec<SegmentId>> {
        self.read_keys(ctx)?;
        while let Some(&segment) = self.unread.last() {
            let born = ctx.map.segment(segment).map(|row| row.born).unwrap_or_default();
            let start = Address { segment, born, offset: 0 };
            let begin = || LogReader::new(&ctx.map, start, |server| ctx.pool.rank(server));
            let found = self.reader.get_or_insert_with(begin).next(ctx)?;
            self.steps += 1;
            match found {
                Found::Batch(batch) => {
                    for entry in &batch.stored.entries {
                        if let Entry::Update(update) = *entry
                            && (update.shard == shard
                                && self.may_be_awaited(ctx, &batch, update.slot))
                        {
                            latest.add(update);
                            self.updates.push((segment, update));
                        }
                    }
                    continue;
                }
                Found::Damaged | Found::Unsure => self.unreadable.push(segment),
                Found::End | Found::Lost | Found::Freed => {}
            }
            self.updates.retain(|&(segment, update)| !latest.outdoes(segment, update));
            self.unread.pop();
            self.reader = None;
        }
        let needed = self.updates.iter().map(|&(segment, _)| segment);
        Some(needed.chain(self.unreadable.iter().copied()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_committed_change_of_the_same_slot_outdoes_an_update() {
        let update = |epoch, position, version| {
            let first = Slot::in_batch(7, 0, 24, false);
            let slot = (0..version).fold(first, |slot, _| slot.after(slot));
            Update { shard: ShardId(0), epoch: Epoch(epoch), position, slot }
        };
        let mut latest = Latest::default();
        for seen in [update(2, 5, 30), update(2, 5, 3), update(2, 5, 8), update(1, 5, 40)] {
            latest.add(seen);
        }
        let others =
            [update(2, 5, 7), update(1, 5, 7), update(2, 5, 8), update(2, 6, 1), update(3, 5, 1)];
        assert_eq!(
            others.map(|it| latest.outdoes(SegmentId(0), it)),
            [true, true, false, false, false]
        );
    }
}
