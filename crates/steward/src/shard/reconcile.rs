//! Finds out what buckets hold from what each table has there, and writes that where a table has
//! something else.
//!
//! A cell that passes its check is true. If none does, one with a single flipped bit is put right. Else
//! the slot is awaited while a table is out of reach, and lost once none is.
//!
//! A put gives the key of a lost slot another one. If a mend then brought the first back, the key would have two. So
//! only reads that came behind every mend can show that a slot is lost.

use arrayvec::ArrayVec;
use hotshard_context::Context;
use hotshard_context::placeholder::{is_placeholder, may_recur};
use hotshard_context::purpose::Purpose;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::ShardId;
use hotshard_format::slot::Slot;
use hotshard_format::table::{CELL_BYTES, Cell, Checks, bucket_of, cells_in, positions_in};
use hotshard_map::{Extent, Place};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use super::ShardState;
use super::index::PAGE_BUCKETS;

const BUCKET: usize = BUCKET_BYTES as usize;
/// Each awaited slot takes memory, and may keep segments from the cleaner. Beyond this many in a shard,
/// a bucket with such damage is not taken in.
pub const MOST_AWAITED: usize = 1 << 12;

/// The version for a slot that is lost. Nothing says which it had, and an earlier change of it may still be
/// in a log from which a stale table catches up. This is no lower than any that is published, and below the next.
pub fn version_of_lost(ctx: &Context, shard: ShardId) -> u64 {
    let row = ctx.shard(shard);
    row.start.max(if row.placement.steward == ctx.me { ctx.watermark } else { 0 }).max(1)
}

/// Whether an earlier steward's swap could still arrive at one of the shard's tables.
pub fn may_get_late_swaps(ctx: &Context, shard: ShardId) -> bool {
    let (row, globals) = (ctx.shard(shard), &ctx.map.globals);
    let mut servers = row.tables.all_replicas().filter_map(|it| ctx.map.servers.get(&it.server));
    row.handed_over > globals.settled || servers.any(|it| it.swept < globals.last_eviction)
}

/// The mends that this steward has sent to a shard's tables. A link keeps its order, so a read sees those that
/// were sent before it.
#[derive(Default)]
pub struct Mends {
    sent: u64,
    /// For each page that has had one, the number of its last.
    last: FxHashMap<u32, u64>,
}

impl Mends {
    /// How many a read that is sent now comes behind, unless an earlier steward's could still follow it.
    pub fn before_read(&self, ctx: &Context, shard: ShardId) -> Option<u64> {
        (!may_get_late_swaps(ctx, shard)).then_some(self.sent)
    }

    fn note(&mut self, bucket: u32) {
        self.sent += 1;
        self.last.insert(bucket / PAGE_BUCKETS, self.sent);
    }

    /// Whether a read that came `behind` so many has seen all that can reach the bucket.
    fn were_seen(&self, bucket: u32, behind: Option<u64>) -> bool {
        behind >= Some(self.last.get(&(bucket / PAGE_BUCKETS)).copied().unwrap_or(0))
    }
}

pub struct Reconciling<'a> {
    ctx: &'a mut Context,
    shard: &'a mut ShardState,
    checks: Checks,
    /// It also rewrites cells that are only unwritten.
    renews: bool,
    /// What [`Mends::before_read`] said when the first table was read.
    behind: Option<u64>,
    /// The buckets that it has sent mends to. Those touch no cell that it has yet to judge.
    mended: Vec<u32>,
    is_written: bool,
    flaws: u32,
    damaged: u64,
}

impl<'a> Reconciling<'a> {
    /// Gives the slots of the buckets with these `numbers`, and how many flaws the tables had
    /// there. It gives nothing if some position cannot be told yet.
    pub fn run(
        ctx: &'a mut Context,
        shard: &'a mut ShardState,
        (renews, behind): (bool, Option<u64>),
        numbers: impl Iterator<Item = u32>,
        opinions: &[(Extent, &[u8])],
    ) -> Option<(Vec<Slot>, u32)> {
        let (checks, is_written) = (ctx.map.checks(shard.id), ctx.map.is_written(shard.id));
        let (mended, flaws, damaged) = Default::default();
        let mut it =
            Self { ctx, shard, checks, renews, behind, mended, is_written, flaws, damaged };
        let mut slots = Vec::new();
        for (at, bucket) in numbers.enumerate() {
            let parts = opinions.iter().map(|&(table, all)| (table, &all[at * BUCKET..][..BUCKET]));
            it.bucket(bucket, &ArrayVec::<_, 2>::from_iter(parts), &mut slots);
        }
        it.mended.into_iter().for_each(|bucket| it.shard.mends.note(bucket));
        it.ctx.note_damaged_slots(it.shard.id, it.damaged);
        Some((Option::from_iter(slots)?, it.flaws))
    }

    fn bucket(&mut self, bucket: u32, opinions: &[(Extent, &[u8])], slots: &mut Vec<Option<Slot>>) {
        let checks = self.checks;
        let mut tables = ArrayVec::<_, 2>::from_iter(opinions.iter().map(|it| cells_in(it.1)));
        // For each table, the cells that are flawed, and those of them that are to be rewritten.
        let (mut marked, mut good) = ([(0u32, 0u32); 2], [0; BUCKET]);
        for (at, position) in positions_in(bucket..bucket + 1).enumerate() {
            let cells = ArrayVec::<_, 2>::from_iter(tables.iter_mut().filter_map(Iterator::next));
            slots.push(self.slot(position, &cells));
            let Some(slot) = slots[slots.len() - 1].filter(|slot| !slot.is_awaited()) else {
                continue;
            };
            let right = checks.cell(position, slot);
            good[at * CELL_BYTES..][..CELL_BYTES].copy_from_slice(&right);
            for (cell, (flawed, rewritten)) in cells.iter().zip(&mut marked) {
                if *cell != right && self.is_flawed(position, cell) {
                    *flawed |= 1 << at;
                    *rewritten |= u32::from(self.rewrites(position, slot, cell)) << at;
                }
            }
        }
        for (&opinion, (flawed, rewritten)) in opinions.iter().zip(marked) {
            self.flaws += (flawed & !(flawed << 1)).count_ones();
            self.rewrite(bucket, opinion, rewritten, &good);
        }
    }

    fn slot(&mut self, position: u32, cells: &[Cell]) -> Option<Slot> {
        if let Some(slot) = self.shard.index.get(position).filter(|slot| !slot.is_awaited()) {
            self.shard.index.note_loss(position, slot);
            return Some(slot);
        }
        let slot = self.judge(position, cells)?;
        self.shard.index.settle(position, slot);
        Some(slot)
    }

    /// The slot, or nothing if that cannot be told yet.
    fn judge(&mut self, position: u32, cells: &[Cell]) -> Option<Slot> {
        let latest = |read: fn(Checks, u32, &Cell) -> Option<Slot>| {
            cells
                .iter()
                .filter_map(|cell| read(self.checks, position, cell))
                .max_by_key(|it| it.version())
        };
        // A shard takes no write until its tables are written.
        let unwritten = (!self.is_written).then_some(Slot::UNUSED);
        if let Some(slot) = latest(Checks::slot).or(unwritten).or_else(|| latest(Checks::corrected))
        {
            return Some(slot);
        }
        let index = &self.shard.index;
        let (lost, tables) =
            (index.geometry().lost_at(position), self.ctx.shard(self.shard.id).tables.clone());
        let bucket = bucket_of(position);
        if cells.len() == tables.all_replicas().count() {
            let is_final = self.shard.mends.were_seen(bucket, self.behind);
            return is_final.then(|| lost.with_version(version_of_lost(self.ctx, self.shard.id)));
        }
        self.ctx.need_servers(Place::Tables(self.shard.id), tables.all_replicas());
        let has_room = index.awaited().len() < MOST_AWAITED || index.awaits_in(bucket..bucket + 1);
        (!tables.stale.is_empty() && has_room).then_some(lost)
    }

    fn is_here(&self, position: u32) -> bool {
        self.shard.index.has_bucket(bucket_of(position))
    }

    /// Beside a bucket in memory, a sound cell that differs is a write-back on its way.
    fn is_flawed(&self, position: u32, cell: &Cell) -> bool {
        !(self.is_here(position) && self.checks.slot(position, cell).is_some())
    }

    /// Whether a flawed cell is to be replaced by `slot` now. It counts those that are damaged.
    fn rewrites(&mut self, position: u32, slot: Slot, cell: &Cell) -> bool {
        let is_unwritten = !self.is_written && *cell == Cell::default();
        let rewrites = (self.renews || !is_unwritten)
            && !(self.is_here(position) && self.is_changing(position, slot));
        self.damaged += u64::from(rewrites && !is_unwritten && !is_placeholder(cell));
        rewrites
    }

    /// Whether the tables may be ahead of the index at this position, which holds `slot`.
    fn is_changing(&mut self, position: u32, slot: Slot) -> bool {
        self.shard.unpublished.reserved.contains(&position) || self.shard.is_changing(slot.tag())
    }

    /// Swaps the `good` bytes in for each run of the cells whose bits are set. Damage that may recur gets a
    /// [placeholder](hotshard_context::placeholder) instead, which a later read mends.
    ///
    /// A swap cannot replace a newer slot. The table is in the map, so the barrier keeps its memory
    /// from other use until the swap has run.
    fn rewrite(&mut self, bucket: u32, (table, old): (Extent, &[u8]), mut cells: u32, good: &[u8]) {
        self.mended.extend((cells != 0).then_some(bucket));
        while cells != 0 {
            let first = cells.trailing_zeros();
            let end = first + (cells >> first).trailing_ones();
            cells &= !0 << end;
            let run = first as usize * CELL_BYTES..end as usize * CELL_BYTES;
            let offset = table.offset + u64::from(bucket) * BUCKET_BYTES + run.start as u64;
            let (expected, mut new) = (&old[run.clone()], good[run].to_vec());
            let positions = positions_in(bucket..bucket + 1).skip(first as usize);
            for ((position, old), new) in
                positions.zip(cells_in(expected)).zip(new.as_chunks_mut().0)
            {
                if self.is_written && may_recur(self.checks, position, &old) {
                    *new = self.ctx.new_placeholder();
                }
            }
            let swap = Verb::Swap { offset, expected, new: &new };
            let _ = self.ctx.pool.send(table.server, &[swap], Purpose::Nothing);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::testing::with_tables;

    use super::*;

    #[test]
    fn an_awaited_slot_is_settled_by_tables_that_have_no_damage_left() {
        let table = Extent { server: Default::default(), offset: 0 };
        let mut ctx = with_tables([table]);
        let mut shard = ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        shard.index.install_page(0, &[]);
        shard.index.settle(3, Slot::LOST);
        let bytes = ctx.map.checks(shard.id).encode(0, [Slot::UNUSED; 8]);
        Reconciling::run(&mut ctx, &mut shard, (true, None), 0..1, &[(table, &bytes)]).unwrap();
        assert!(!shard.index.has_lost_slots() && shard.index.tally.of_table() == Some(0));
    }
}
