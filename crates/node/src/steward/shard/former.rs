//! Decides what a position holds in tables of pool formats 1 to 3, whose checks cannot be trusted.
//!
//! Such a table is believed only where the other agrees, or once an operator has accepted it. Where they
//! differ, each slot must be borne out. If both are and nothing shows which is the damaged one, the slot is lost.

use arrayvec::ArrayVec;
use hotshard_format::former::FormerCell;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::layout::Shape;
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_format::table::Cell;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::log_reader::Reply;
use crate::purpose::Purpose;

/// The most reads that are kept for a shard, and the most verdicts. A page can need half as many of each.
const REMEMBERED: usize = 1 << 13;

/// A cell that some release could have written, and what it says.
type Reading = (FormerCell, Slot);

/// What has been read to settle differences between a shard's tables.
#[derive(Default)]
pub struct Witnesses {
    /// By the slot that they are about, the server and the offset there.
    reads: FxHashMap<(Slot, ServerId, u64), Reply>,
    borne_out: FxHashMap<Slot, bool>,
}

impl Witnesses {
    /// The slot for a position's cells in all tables, or nothing if that cannot be told yet.
    pub fn judge(
        &mut self,
        ctx: &mut Context,
        (shard, position): (ShardId, u32),
        cells: &[Cell],
    ) -> Option<Slot> {
        let (layout, shape) = (ctx.map.layout(shard), ctx.shard(shard).tables.shape());
        let read = |cell| {
            Some((FormerCell::at_start(cell), layout.legible(position, cell.try_into().ok()?)?))
        };
        let mut likely =
            ArrayVec::<Reading, 2>::from_iter(cells.iter().filter_map(|cell| read(&cell[..])));
        match likely[..] {
            [(_, only)] if cells.len() == 1 => return Some(only),
            [(_, one), (_, other)] if one.says_the_same(other) => {
                return Some(if shape.is_after(other, one) { other } else { one });
            }
            _ => {}
        }
        if self.reads.len().max(self.borne_out.len()) >= REMEMBERED {
            *self = Self::default();
        }
        let lost = shape.lost_at(position).after(FormerCell::at_start(&cells[0]).unchecked());
        let verdicts = Vec::from_iter(likely.iter().map(|&it| self.is_borne_out(ctx, shard, it)));
        let mut verdicts = Option::<Vec<_>>::from_iter(verdicts)?.into_iter();
        likely.retain(|_| verdicts.next() == Some(true));
        let [one, other] = likely[..] else { return Some(likely.first().map_or(lost, |it| it.1)) };
        let twins =
            [(0, one.1), (1, other.1)].map(|it| self.twin(ctx, (shard, shape, position), it));
        self.forget_buckets(&twins, [one.1, other.1]);
        let winner = match [twins[0]?, twins[1]?] {
            [Twin::None, Twin::Copy] => Some(one),
            [Twin::Copy, Twin::None] => Some(other),
            [Twin::None, Twin::None] => undamaged(one, other),
            _ => None,
        };
        Some(winner.map_or(lost, |it| it.1))
    }

    /// The tables are mended as verdicts fall, so what was read of them serves only one.
    fn forget_buckets(&mut self, twins: &[Option<Twin>], slots: [Slot; 2]) {
        if twins.iter().all(Option::is_some) {
            self.reads.retain(|(slot, ..), _| !slots.contains(slot));
        }
    }

    /// The bytes, once they have come. It asks again if the link broke.
    fn read(
        &mut self,
        ctx: &mut Context,
        key: (Slot, ServerId, u64),
        length: u32,
    ) -> Option<Reply> {
        let reply = self.reads.entry(key).or_insert_with(|| {
            let (reply, read) = (Reply::default(), Verb::Read { offset: key.2, length });
            if !ctx.pool.send(key.1, &[read], Purpose::Log(reply.clone())) {
                reply.clone().set(None);
            }
            reply
        });
        if reply.get()?.is_empty() {
            self.reads.remove(&key);
            return None;
        }
        Some(reply.clone())
    }

    /// Whether the slot points at a record that it was made for, once that is known. One that has passed a
    /// check needs only a segment, since a later value must not yield to an earlier for being unreadable.
    fn is_borne_out(
        &mut self,
        ctx: &mut Context,
        shard: ShardId,
        (cell, slot): Reading,
    ) -> Option<bool> {
        if slot.is_empty() || slot.is_lost() {
            return Some(true);
        }
        let Some((at, length)) = ctx.known_record(slot, ctx.map.version).filter(|it| it.1 > 0)
        else {
            return Some(false);
        };
        let replicas = ctx.map.segment(at.segment)?.replicas.clone();
        if cell.has_a_check() || replicas.is_empty() {
            return Some(true);
        }
        if let Some(&verdict) = self.borne_out.get(&slot) {
            return Some(verdict);
        }
        let (mut is_own, mut are_heard) = (false, true);
        for replica in replicas {
            let key = (slot, replica.server, replica.offset + u64::from(at.offset));
            let reply = self.read(ctx, key, length);
            let record =
                reply.as_ref().and_then(|it| Record::decode(it.get()?, at, &ctx.checksums));
            is_own |= record.is_some_and(|record| is_slot_of(ctx, (shard, slot), record));
            are_heard &= reply.is_some();
        }
        (is_own || are_heard).then(|| {
            self.reads.retain(|key, _| key.0 != slot);
            self.borne_out.insert(slot, is_own);
            is_own
        })
    }

    /// Looks for the slot's tag elsewhere in its buckets, since a misplaced copy is borne out as well as the
    /// true slot, and a key must not end up with two.
    fn twin(
        &mut self,
        ctx: &mut Context,
        (shard, shape, own): (ShardId, Shape, u32),
        (source, slot): (usize, Slot),
    ) -> Option<Twin> {
        if slot.is_empty() || slot.is_lost() {
            return Some(Twin::None);
        }
        let (mut twins, mut are_heard) = (Vec::new(), true);
        for bucket in shape.buckets_of(slot.tag()) {
            for (nth, table) in ctx.shard(shard).tables.replicas.clone().into_iter().enumerate() {
                let key = (slot, table.server, table.offset + u64::from(bucket) * BUCKET_BYTES);
                let reply = self.read(ctx, key, BUCKET_BYTES as u32);
                are_heard &= reply.is_some();
                let cells = reply
                    .iter()
                    .filter_map(Reply::get)
                    .flat_map(|it| it.chunks(shape.cell_bytes()));
                let slots =
                    shape.positions(bucket..bucket + 1).zip(cells.map(FormerCell::at_start));
                let slots = slots.filter_map(|(position, cell)| Some((position, cell.slot()?)));
                let others =
                    slots.filter(|&(position, it)| position != own && it.tag() == slot.tag());
                twins.extend(others.map(|(_, twin)| {
                    match nth == source && twin.says_the_same(slot) {
                        true => Twin::Copy,
                        false => Twin::Rival,
                    }
                }));
            }
        }
        are_heard.then(|| twins.into_iter().max().unwrap_or(Twin::None))
    }
}

/// What other slots with a slot's tag say of it, the most telling last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Twin {
    None,
    /// Its key may be elsewhere, and nothing says which place is the true one.
    Rival,
    /// Its own table has it twice, and so is the damaged one.
    Copy,
}

/// The one of two that are borne out, if the other looks like damage: it was never used, as zeros and most
/// misplaced cells say, or it has missed a change.
fn undamaged(one: Reading, other: Reading) -> Option<Reading> {
    let is_damaged = |(cell, slot): Reading, (rival, _): Reading| {
        slot == Slot::UNUSED || cell.may_have_missed(rival)
    };
    match (is_damaged(one, other), is_damaged(other, one)) {
        (false, true) => Some(one),
        (true, false) => Some(other),
        _ => None,
    }
}

/// Whether a steward would have made this slot, but for its version, for the record that it points at.
fn is_slot_of(ctx: &Context, (shard, slot): (ShardId, Slot), record: Record<'_>) -> bool {
    let of = Fingerprint::of(record.key, ctx.map.settings.seed, ctx.map.settings.shards);
    let own = record.slot(of.tag(), 0).placed(slot.segment(), slot.offset());
    own.says_the_same(slot) && (of.shard() == shard || record.role == Role::Chunk)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checked(slot: Slot) -> Reading {
        (FormerCell::of(slot), slot)
    }

    fn bare(slot: Slot) -> Reading {
        (FormerCell::at_start(&slot.to_bytes()), slot)
    }

    #[test]
    fn of_two_slots_that_are_borne_out_one_wins_only_by_a_sign_of_damage() {
        let used = |version| Slot::in_batch(7, 0, 24, false).with_version(version);
        let empty = |version| Slot::UNUSED.with_version(version);
        for (good, bad, is_decided) in [
            (checked(used(5)), checked(Slot::UNUSED), true),
            (bare(used(5)), checked(Slot::UNUSED), true),
            (checked(used(5)), bare(Slot::UNUSED), true),
            (checked(empty(6)), bare(used(5 + 8)), false),
            (bare(empty(6)), bare(used(5 + (1 << 30))), true),
            (checked(used(5)), checked(empty(2)), false),
            (bare(used(5)), bare(empty(2)), false),
        ] {
            assert_eq!(
                [undamaged(good, bad), undamaged(bad, good)],
                [is_decided.then_some(good); 2]
            );
        }
    }
}
