//! Finds out what buckets hold from what each table has there, and writes that where a table has
//! something else.

use arrayvec::ArrayVec;
use hotshard_format::cell::Cell;
use hotshard_format::slot::{BUCKET_SLOTS, SLOT_BYTES, Slot};
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::ShardState;
use super::judge::Case;
use crate::context::Context;
use crate::damage::Bounds;
use crate::purpose::Purpose;
use crate::steward::write::key_queue::KeyQueues;

const BUCKET: usize = BUCKET_BYTES as usize;
/// A search for two flipped bits reads dozens of records, so only this many are under way for a fetch.
const SEARCHES: u32 = 8;
/// Each awaited slot takes memory, and may keep segments from the cleaner. Beyond this many in a shard,
/// a bucket with such damage is not taken in.
const MOST_AWAITED: usize = 1 << 12;

pub struct Reconciling<'a> {
    ctx: &'a mut Context,
    shard: &'a mut ShardState,
    queues: &'a mut KeyQueues,
    /// It also rewrites cells that are only of an older pool format, or unwritten.
    renews: bool,
    has_checks: bool,
    is_written: bool,
    flaws: u32,
    damaged: u64,
    unsettled: u32,
}

impl<'a> Reconciling<'a> {
    /// Gives the good bytes of the buckets with these `numbers`, and how many flaws the tables had
    /// there. It gives nothing if some position cannot be told yet.
    pub fn run(
        ctx: &'a mut Context,
        (shard, queues): (&'a mut ShardState, &'a mut KeyQueues),
        renews: bool,
        numbers: impl Iterator<Item = u32>,
        opinions: &[(Extent, &[u8])],
    ) -> Option<(Vec<u8>, u32)> {
        let (has_checks, is_written) = (ctx.map.has_checks(shard.id), ctx.map.is_written(shard.id));
        let (flaws, damaged, unsettled, mut good): (_, _, _, Vec<u8>) = Default::default();
        let mut it =
            Self { ctx, shard, queues, renews, has_checks, is_written, flaws, damaged, unsettled };
        for (at, bucket) in numbers.enumerate() {
            let parts = opinions.iter().map(|&(table, all)| (table, &all[at * BUCKET..][..BUCKET]));
            good.extend(it.bucket(bucket, &ArrayVec::<_, 2>::from_iter(parts)));
        }
        it.ctx.note_damaged_slots(it.shard.id, it.damaged);
        (it.unsettled == 0).then_some((good, it.flaws))
    }

    fn bounds(&self) -> Bounds {
        Bounds::new(&self.ctx.map, self.shard.index.buckets())
    }

    /// Whether a table's bucket has worse damage than a flipped bit, which may have hit any of its cells.
    fn is_tainted(&self, bucket: u32, bytes: &[u8]) -> bool {
        let is_slot =
            |cell: Cell| cell.corrected().is_some_and(|it| self.bounds().admit(it, bucket));
        self.has_checks
            && !Cell::all_in(bytes).all(|cell| !self.is_written && cell.is_blank() || is_slot(cell))
    }

    fn bucket(&mut self, bucket: u32, opinions: &[(Extent, &[u8])]) -> [u8; BUCKET] {
        let (first, mut good) = (opinions[0].1, [0; BUCKET]);
        if self.has_checks
            && opinions.iter().all(|&(_, bytes)| bytes == first)
            && self.bounds().are_plain(first, [bucket])
            && !self.shard.index.awaits_in(bucket..bucket + 1)
        {
            good.copy_from_slice(first);
            return good;
        }
        let tainted = opinions.iter().map(|(_, bytes)| self.is_tainted(bucket, bytes));
        let tainted = ArrayVec::<_, 2>::from_iter(tainted);
        // For each table, the cells that are flawed, and those of them that are to be rewritten.
        let (mut marked, unsettled) = ([(0u32, 0u32); 2], self.unsettled);
        for (at, new) in good.as_chunks_mut().0.iter_mut().enumerate() {
            let cell = |(_, bytes): &(_, &[u8])| Cell::all_in(&bytes[at * SLOT_BYTES..]).next();
            let cells = ArrayVec::<_, 2>::from_iter(opinions.iter().filter_map(cell));
            let position = bucket * BUCKET_SLOTS as u32 + at as u32;
            let Some(slot) = self.slot(position, &cells, &tainted) else {
                self.unsettled += 1;
                continue;
            };
            let right = Cell::of(slot);
            *new = *right.as_bytes();
            for (&cell, (flawed, rewritten)) in cells.iter().zip(&mut marked) {
                if cell != right && !slot.is_awaited() && self.is_flawed(bucket, cell) {
                    *flawed |= 1 << at;
                    *rewritten |= u32::from(self.rewrites(position, slot, cell)) << at;
                }
            }
        }
        // The plain damage must stay until the whole bucket is settled, or a wrong cell that passes its check would be believed.
        if self.unsettled > unsettled {
            return good;
        }
        for (&opinion, (flawed, rewritten)) in opinions.iter().zip(marked) {
            self.flaws += (flawed & !(flawed << 1)).count_ones();
            self.rewrite(bucket, opinion, rewritten, &good);
        }
        good
    }

    fn slot(&mut self, position: u32, cells: &[Cell], tainted: &[bool]) -> Option<Slot> {
        let ShardState { id: shard, ref mut index, ref mut witnesses, .. } = *self.shard;
        let (bucket, buckets) = (position / BUCKET_SLOTS as u32, index.buckets());
        let here = index.has_bucket(bucket).then(|| index.slots(bucket));
        let here = here.and_then(|mut slots| slots.nth(position as usize % BUCKET_SLOTS));
        if let Some(slot) = here.filter(|&slot| !slot.is_awaited()) {
            index.note_loss(position, slot);
            return Some(slot);
        }
        let slot = if !self.is_written && cells.iter().all(|&cell| cell == Cell::default()) {
            Slot::UNUSED
        } else {
            let tables = &self.ctx.shard(shard).tables;
            let case = Case {
                shard,
                bucket,
                buckets,
                cells,
                tainted,
                is_written: self.is_written,
                are_all: cells.len() == tables.all_replicas().count(),
                may_search: self.unsettled < SEARCHES,
                may_await: !tables.stale.is_empty()
                    && (index.awaited().len() < MOST_AWAITED
                        || index.awaits_in(bucket..bucket + 1)),
            };
            witnesses.judge(self.ctx, case)?
        };
        index.settle(position, slot);
        Some(slot)
    }

    /// Beside a bucket in memory, a sound cell that differs is a write-back on its way.
    fn is_flawed(&self, bucket: u32, cell: Cell) -> bool {
        let index = &self.shard.index;
        !(index.has_bucket(bucket)
            && (self.has_checks || cell.has_a_check())
            && cell.sound().is_some_and(|it| self.bounds().admit(it, bucket)))
    }

    /// Whether a flawed cell is to be replaced by `slot` now. It counts those that are damaged.
    fn rewrites(&mut self, position: u32, slot: Slot, cell: Cell) -> bool {
        let is_here = self.shard.index.has_bucket(position / BUCKET_SLOTS as u32);
        let is_old = !self.has_checks && cell.is_bare() && cell.unchecked() == slot;
        let is_unwritten =
            !self.is_written && cell == Cell::default() && (is_here || slot == Slot::UNUSED);
        let is_whole = is_old || is_unwritten;
        let rewrites = (self.renews || !is_whole) && !(is_here && self.is_changing(position, slot));
        self.damaged += u64::from(rewrites && !is_whole && (self.has_checks || !is_here));
        rewrites
    }

    /// Whether the tables may be ahead of the index at this position, which holds `slot`.
    fn is_changing(&mut self, position: u32, slot: Slot) -> bool {
        self.shard.unpublished.reserved.contains(&position)
            || self.queues.logged_mut(Fingerprint::new(self.shard.id, slot.tag())).is_some()
    }

    /// Swaps the `good` bytes in for each run of the cells whose bits are set.
    ///
    /// A swap cannot replace a newer slot. The table is in the map, so the barrier keeps its memory
    /// from other use until the swap has run.
    fn rewrite(&mut self, bucket: u32, (table, old): (Extent, &[u8]), mut cells: u32, good: &[u8]) {
        while cells != 0 {
            let first = cells.trailing_zeros();
            let end = first + (cells >> first).trailing_ones();
            cells &= !0 << end;
            let run = first as usize * SLOT_BYTES..end as usize * SLOT_BYTES;
            let offset = table.offset + u64::from(bucket) * BUCKET_BYTES + run.start as u64;
            let swap = Verb::Swap { offset, expected: &old[run.clone()], new: &good[run] };
            let _ = self.ctx.pool.send(table.server, &[swap], Purpose::Nothing);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::ShardId;

    use super::super::with_tables;
    use super::*;

    #[test]
    fn an_awaited_slot_is_settled_by_tables_that_have_no_damage_left() {
        let table = Extent { server: Default::default(), offset: 0 };
        let mut ctx = with_tables([table]);
        let mut shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        shard.index.install_page(0, &[]);
        shard.index.settle(3, Slot::lost_in(0, 1));
        let bytes = Cell::of(Slot::UNUSED).as_bytes().repeat(BUCKET_SLOTS);
        let parts = (&mut shard, &mut KeyQueues::default());
        Reconciling::run(&mut ctx, parts, true, 0..1, &[(table, &bytes)]).unwrap();
        assert!(!shard.index.has_lost_slots() && shard.index.tally.of_table() == Some(0));
    }
}
