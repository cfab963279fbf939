//! The relocations of a pass over victims.
//!
//! Neighbouring records are read together, and each is logged again if its slot still points at it. From
//! then on it is a change like any other, so a write of its key comes after it, in a recovery too.
//! Whatever is unusual is left to the record's key queue: damage, ids, expiry, a patch's base, or an index that is not in memory.

use std::collections::VecDeque;
use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::batch::MOST_FRAMING;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, SegmentId, ServerId};
use hotshard_format::record::{Record, Role};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use rustc_hash::FxHashSet;

use crate::log::Log;
use crate::log::changes::Change;
use crate::log::inventory::{Inventory, Item, ZoneId};
use crate::shard::{STRIDE, ShardState, Shards};
use crate::upkeep::effort::{Aim, Effort};
use crate::write::Writes;
use crate::write::change::{Logger, unasked};

/// Dead bytes between two records are read along up to this length, at which they cost as much as a verb.
const GAP: u32 = 512;
/// A longer record costs little more by way of its key queue, which does not read it if it has died meanwhile.
const LONGEST: u32 = 4 << 10;
/// A group takes no more records once it has this many bytes.
const GROUP_BYTES: u32 = 16 << 10;
/// Reads are paced, but after a stall their answers come together. A poll logs this many records, or one for
/// each microsecond since the last if that is more.
const AT_ONCE: usize = 512;

pub type Parts<'a> = (&'a mut Shards, &'a mut Log, &'a mut Writes);

/// Records of one segment that are being read.
struct Group {
    start: Address,
    /// Each with its place in the reply.
    items: Vec<(Item, u32)>,
    server: ServerId,
    reply: Reply,
}

#[derive(Default)]
pub struct Moves {
    /// The victims in which a walk has met records, until it is over.
    met: FxHashSet<SegmentId>,
    /// The victims' zones, the next last, and the records from those that come next.
    zones: Vec<ZoneId>,
    found: VecDeque<Item>,
    reading: VecDeque<Group>,
    /// How many records of each group are logged and not yet in all tables, by their last batch.
    logged: VecDeque<(BatchNumber, usize)>,
}

impl Moves {
    pub fn new(inventory: &mut Inventory, victims: &[SegmentId]) -> Self {
        Self { zones: inventory.zones_to_empty(victims), ..Self::default() }
    }

    /// Takes note that a walk has given the inventory a record in this victim.
    pub fn meet(&mut self, victim: SegmentId) {
        self.met.insert(victim);
    }

    /// Takes in what the walk has met, if anything. Only now are neighbours read together, and is it known which victims are light.
    pub fn end_walk(&mut self, inventory: &mut Inventory) -> bool {
        if self.met.is_empty() {
            return false;
        }
        self.zones.retain(|(segment, _)| !self.met.contains(segment));
        self.found.retain(|item| !self.met.contains(&item.segment));
        let mut met = Vec::from_iter(self.met.drain());
        met.sort_unstable();
        self.zones.splice(..0, inventory.zones_to_empty(&met));
        inventory.put_lightest_last(&mut self.zones);
        true
    }

    pub fn has_listed(&self) -> bool {
        !(self.found.is_empty() && self.zones.is_empty())
    }

    pub fn has_unbegun(&self) -> bool {
        self.has_listed() || !self.met.is_empty()
    }

    /// The segments that have records whose relocation has not begun.
    pub fn unfinished(&self) -> FxHashSet<SegmentId> {
        let listed = self.zones.iter().map(|(segment, _)| *segment).chain(self.met.iter().copied());
        listed.chain(self.found.iter().map(|item| item.segment)).collect()
    }

    /// Begins nothing more in segments that are not `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(SegmentId) -> bool) {
        self.met.retain(|segment| wanted(*segment));
        self.zones.retain(|(segment, _)| wanted(*segment));
        self.found.retain(|item| wanted(item.segment));
    }

    /// How many have begun and not ended, apart from those that key queues have.
    pub fn under_way(&mut self, in_tables: BatchNumber) -> usize {
        self.logged.retain(|&(batch, _)| batch >= in_tables);
        let reading = self.reading.iter().map(|group| group.items.len());
        reading.chain(self.logged.iter().map(|&(_, records)| records)).sum()
    }

    /// Begins to read the next group, if that is due.
    pub fn begin_some(
        &mut self,
        ctx: &mut Context,
        effort: &mut Effort,
        (shards, log, writes): Parts<'_>,
    ) -> Option<()> {
        let Some(&Item { segment, .. }) = self.found.front() else {
            let (zone, is_here) = (self.zones.pop()?, |id| shards.get(id).is_some());
            self.found = log.inventory.items(zone, is_here, ctx.map.settings.segment_bytes).into();
            // Nothing else bounds a poll that meets only the records of shards that have left.
            if self.found.is_empty() {
                ctx.wake_at(ctx.now);
                return None;
            }
            return Some(());
        };
        if log.is_backed_up() || !effort.has_room(log, ctx.now) || !effort.is_due(ctx) {
            return None;
        }
        let (mut items, mut parts) = (Vec::new(), ArrayVec::<Range<u32>, STRIDE>::new());
        let (mut records, mut bytes, mut read) = (0, 0, 0);
        while records < STRIDE
            && bytes < GROUP_BYTES
            && let Some(item) = self.found.pop_front_if(|next| next.segment == segment)
        {
            (records, bytes) = (records + 1, bytes + item.size);
            let is_in_memory =
                shards.get(item.of.shard()).is_some_and(|it| it.index.keys().is_some());
            let end = (item.offset + item.size).min(ctx.map.settings.segment_bytes);
            if !is_in_memory
                || item.size > LONGEST
                || end <= item.offset
                || effort.aim == Aim::Forfeit
            {
                ask_key_queue(shards, writes, item);
                continue;
            }
            let is_near =
                |last: &&mut Range<u32>| (last.start..=last.end + GAP).contains(&item.offset);
            if parts.last_mut().filter(is_near).is_none() {
                read += parts.last().map_or(0, |last| last.end - last.start);
                parts.push(item.offset..end);
            }
            let last = parts.last_mut().expect("there is one by now");
            last.end = last.end.max(end);
            items.push((item, read + item.offset - last.start));
        }
        // A lost record is not read, so its size is no measure of the work.
        effort.records(ctx, records, if effort.aim == Aim::Forfeit { 0 } else { bytes });
        ctx.counters.relocated_bytes += u64::from(bytes);
        if !items.is_empty() {
            let born = ctx.map.segment(segment).map(|row| row.born).unwrap_or_default();
            let (start, reply) = (Address { segment, born, offset: 0 }, Reply::default());
            match ctx.pool.read_parts(&ctx.map, start, &parts, Purpose::Log(reply.clone())) {
                Some(server) => self.reading.push_back(Group { start, items, server, reply }),
                None => items.into_iter().for_each(|(item, _)| ask_key_queue(shards, writes, item)),
            }
        }
        Some(())
    }

    /// Logs the groups that have been read, while the log has room.
    pub fn log_some(&mut self, ctx: &mut Context, (shards, log, writes): Parts<'_>) {
        let mut allowance =
            AT_ONCE.max((ctx.now - ctx.pacing.last_pool_round).as_micros() as usize);
        while allowance > 0 {
            let has_ended =
                |it: &Group| it.reply.get().is_some() || ctx.pool.is_stuck(it.server, ctx.now);
            let next = self.reading.iter().position(has_ended);
            let next = next.filter(|_| !(log.is_backed_up() || log.is_crowded()));
            let Some(group) = next.and_then(|at| self.reading.remove(at)) else { return };
            shards
                .prefetch_for_writes(group.items.iter().map(|(item, _)| item.of))
                .prefetch_homes();
            allowance = allowance.saturating_sub(group.items.len());
            let (mut last, mut records) = (BatchNumber(0), 0);
            for (item, place) in group.items {
                let bytes = group.reply.get().and_then(|bytes| bytes.get(place as usize..));
                let at = group.start.plus(item.offset);
                let record = bytes.and_then(|bytes| Record::decode(bytes, at, &ctx.checksums));
                let Some(shard) = shards.get_mut(item.of.shard()) else { continue };
                match judge(ctx, (shard, log, writes), item, record) {
                    Verdict::Dead => {}
                    Verdict::Unusual => ask_key_queue(shards, writes, item),
                    Verdict::Live(position, old) => {
                        let logger = Logger { ctx, shard, log, timers: &mut writes.timers };
                        last = logger.log(
                            item.of.tag(),
                            (position, old),
                            record,
                            Change::Relocation,
                            unasked(),
                        );
                        records += 1;
                    }
                }
            }
            ctx.counters.relocations += records as u64;
            self.logged.extend((records > 0).then_some((last, records)));
        }
        ctx.wake_at(ctx.now);
    }
}

enum Verdict {
    Dead,
    /// With its slot's position and content. It can be logged at once.
    Live(u32, Slot),
    Unusual,
}

/// `record` is the item's, if that was read well.
#[inline]
fn judge(
    ctx: &Context,
    (shard, log, writes): (&ShardState, &mut Log, &mut Writes),
    item: Item,
    record: Option<Record<'_>>,
) -> Verdict {
    let is_item = |part| Item::new(shard.id, part) == item || !upheld(Rule::MoveIfUnchanged);
    let is_same = |slot: Slot| slot.parts().any(is_item);
    let Some(found) = shard.index.find_sure(item.of.tag(), is_same) else {
        return Verdict::Unusual;
    };
    let Some(&(position, slot)) = found.iter().find(|(_, slot)| is_same(*slot)) else {
        return Verdict::Dead;
    };
    let is_plain = |it: Record<'_>| {
        it.role == if slot.is_patched() { Role::Patch } else { Role::Value }
            && it.ids.is_empty()
            && it.loss.is_none()
            && !it.has_expired(ctx.walls.judging)
    };
    let is_usual = record.is_some_and(is_plain)
        && !slot.is_buried()
        && !shard.is_changing(item.of.tag())
        && shard.takes_writes(ctx)
        && !writes.outlook.at(ctx).has_late_table(ctx, shard.id)
        && log.admits(item.size as usize + MOST_FRAMING);
    if is_usual { Verdict::Live(position, slot) } else { Verdict::Unusual }
}

fn ask_key_queue(shards: &mut Shards, writes: &mut Writes, item: Item) {
    if let Some(shard) = shards.get_mut(item.of.shard()) {
        writes.queues.ask_relocation(shard, item.of.tag());
        shard.cleaning.relocates = true;
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;
    use hotshard_format::ids::ShardId;

    use super::*;

    /// Where victims have few of a steward's records, its groups have one record each.
    #[test]
    fn a_poll_is_bounded_in_records_and_not_in_groups() {
        let (mut moves, (mut shards, mut writes)) = (Moves::default(), Default::default());
        let item = Item::new(ShardId(0), Slot::in_batch(7, 0, 64, false));
        let start = Address { segment: item.segment, born: Default::default(), offset: 0 };
        for _ in 0..AT_ONCE + 5 {
            let reply = Reply::default();
            reply.clone().set(None);
            moves.reading.push_back(Group {
                start,
                items: vec![(item, 0)],
                server: ServerId(1),
                reply,
            });
        }
        let ctx = &mut with_tables([]);
        ctx.map.settings.segment_bytes = 1 << 20;
        moves.log_some(ctx, (&mut shards, &mut Log::with_room(), &mut writes));
        assert_eq!(moves.under_way(BatchNumber(0)), 5);
    }
}
