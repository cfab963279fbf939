//! Decides what a position holds in tables of pool formats 1 to 3, whose checks cannot be trusted.
//!
//! Such a table is believed only where the other agrees, or once an operator has accepted it. Where they
//! differ, each slot must be borne out. If both are and nothing shows which is the damaged one, the slot is lost.

use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_format::batch::{Entry, Stored};
use hotshard_format::checksum::Address;
use hotshard_format::former::FormerCell;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::layout::Shape;
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::chunk_owner;
use hotshard_format::slot::Slot;
use hotshard_format::table::Cell;
use hotshard_format::time::Moment;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use super::unclaimed::name_of;
use crate::context::Context;
use crate::log_reader::Reply;
use crate::owned_record::OwnedRecord;
use crate::pace::Every;
use crate::purpose::Purpose;

/// No inquiry begins while those of its shard may read this many bytes. The others wait their turn, so that
/// damage of any extent is settled a part at a time. Reads of batches may take as much again.
const MOST_BYTES: u64 = 8 << 20;
/// A record's batch is sought this far on either side of it. The releases closed a batch at 128 KiB.
const BATCH_REACH: u32 = 160 << 10;
/// An inquiry gives up its place if nobody has asked for its position for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

/// A cell that some release could have written, and what it says.
type Reading = (FormerCell, Slot);

/// What is being read to settle differences between a shard's tables.
#[derive(Default)]
pub struct Witnesses {
    /// By position.
    inquiries: FxHashMap<u32, Inquiry>,
    bytes: u64,
    sweeping: Every,
    /// Which of the tables have shown that cells of theirs were wiped.
    wiped: [bool; 2],
}

/// What has been read about one position. The tables are mended as verdicts fall, so it serves only one.
struct Inquiry {
    likely: ArrayVec<Reading, 2>,
    asked: Moment,
    may_read_batch: bool,
    /// By the server, and the offset and length there.
    reads: FxHashMap<(ServerId, u64, u32), Reply>,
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
        let likely =
            ArrayVec::<Reading, 2>::from_iter(cells.iter().filter_map(|cell| read(&cell[..])));
        let begun = self.take(position).filter(|it| it.likely == likely);
        match likely[..] {
            [(_, only)] if cells.len() == 1 => return Some(only),
            [(_, one), (_, other)] if one.says_the_same(other) => {
                return Some(if shape.is_after(other, one) { other } else { one });
            }
            _ => {}
        }
        let has_room = self.has_room(ctx.now);
        let mut inquiry = match begun {
            Some(inquiry) => inquiry,
            None if has_room => Inquiry {
                likely,
                asked: ctx.now,
                may_read_batch: false,
                reads: FxHashMap::default(),
            },
            None => return None,
        };
        let (place, fits_batch) = ((shard, shape, position), self.bytes < 2 * MOST_BYTES);
        let Some(winner) = inquiry.winner(ctx, place, &mut self.wiped, fits_batch) else {
            self.bytes += inquiry.bytes();
            self.inquiries.insert(position, Inquiry { asked: ctx.now, ..inquiry });
            return None;
        };
        let lost = shape.lost_at(position).after(FormerCell::at_start(&cells[0]).unchecked());
        Some(winner.map_or(lost, |it| it.1))
    }

    fn take(&mut self, position: u32) -> Option<Inquiry> {
        self.inquiries.remove(&position).inspect(|inquiry| self.bytes -= inquiry.bytes())
    }

    fn has_room(&mut self, now: Moment) -> bool {
        if self.sweeping.due(now, ABANDONED_AFTER) {
            let abandoned = self.inquiries.extract_if(|_, it| now - it.asked >= ABANDONED_AFTER);
            self.bytes -= abandoned.map(|(_, inquiry)| inquiry.bytes()).sum::<u64>();
        }
        self.bytes < MOST_BYTES
    }
}

impl Inquiry {
    /// What it has read, and at least the usual: two replicas of each slot's record and of its two buckets.
    fn bytes(&self) -> u64 {
        let usual = self.likely.iter().map(|(_, it)| 2 * (u64::from(it.size()) + 2 * BUCKET_BYTES));
        self.reads.keys().map(|&(.., length)| u64::from(length)).sum::<u64>().max(usual.sum())
    }

    /// The true one, if there is any, once that is known.
    fn winner(
        &mut self,
        ctx: &mut Context,
        place @ (shard, ..): (ShardId, Shape, u32),
        wiped: &mut [bool; 2],
        fits_batch: bool,
    ) -> Option<Option<Reading>> {
        let mut likely = self.likely.clone();
        let verdicts = Vec::from_iter(likely.iter().map(|&it| self.is_borne_out(ctx, shard, it)));
        let mut verdicts = Option::<Vec<_>>::from_iter(verdicts)?.into_iter();
        likely.retain(|_| verdicts.next() == Some(true));
        let [one, other] = likely[..] else { return Some(likely.first().copied()) };
        let twins = [(0, one.1), (1, other.1)].map(|it| self.twin(ctx, place, it));
        Some(match [twins[0]?, twins[1]?] {
            [Twin::None, Twin::Copy] => Some(one),
            [Twin::Copy, Twin::None] => Some(other),
            [Twin::LeftOver, Twin::None] if wiped[1] => Some(one),
            [Twin::None, Twin::LeftOver] if wiped[0] => Some(other),
            pair @ ([Twin::LeftOver, Twin::None] | [Twin::None, Twin::LeftOver]) => {
                let used = if pair[0] == Twin::LeftOver { one } else { other };
                self.may_read_batch |= fits_batch;
                self.may_read_batch
                    .then(|| self.was_logged_at(ctx, place, used.1))??
                    .then_some(used)
            }
            [Twin::None, Twin::None] => {
                for (nth, [(_, own), (_, rival)]) in [(0, [one, other]), (1, [other, one])] {
                    wiped[nth] |= own == Slot::UNUSED && !rival.is_empty() && !rival.is_lost();
                }
                match undamaged(one, other) {
                    None if self.are_alike(ctx, [one.1, other.1])? => {
                        Some(if place.1.is_after(other.1, one.1) { other } else { one })
                    }
                    winner => winner,
                }
            }
            _ => None,
        })
    }

    /// The bytes, once they have come. It asks again if the link broke.
    fn read(
        &mut self,
        ctx: &mut Context,
        key @ (server, offset, length): (ServerId, u64, u32),
    ) -> Option<Reply> {
        let reply = self.reads.entry(key).or_insert_with(|| {
            let (reply, read) = (Reply::default(), Verb::Read { offset, length });
            if !ctx.pool.send(server, &[read], Purpose::Log(reply.clone())) {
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

    /// Whether the slot points at a record of this shard that it was made for, once that is known. A check
    /// passes in any shard's table. It counts only if the record is unreadable, so that a later value does
    /// not yield to an earlier.
    fn is_borne_out(
        &mut self,
        ctx: &mut Context,
        shard: ShardId,
        (cell, slot): Reading,
    ) -> Option<bool> {
        if slot.is_empty() || slot.is_lost() {
            return Some(true);
        }
        if ctx.map.known_record(slot, ctx.map.version).is_none_or(|(_, length)| length == 0) {
            return Some(false);
        }
        let is_gone = ctx.map.segment(slot.segment())?.replicas.is_empty();
        let is_own =
            self.record(ctx, slot, |ctx, record| is_slot_of(ctx, (shard, slot), record))?;
        Some(is_own.unwrap_or(is_gone || cell.has_a_check()))
    }

    /// What `see` makes of the slot's record if any replica has a good one, once that is known.
    fn record<T>(
        &mut self,
        ctx: &mut Context,
        slot: Slot,
        see: impl Fn(&Context, Record<'_>) -> T,
    ) -> Option<Option<T>> {
        let Some((at, length @ 1..)) = ctx.map.known_record(slot, ctx.map.version) else {
            return Some(None);
        };
        self.either_replica(ctx, (at, length), |ctx, bytes| {
            Some(see(ctx, Record::decode(bytes, at, &ctx.checksums)?))
        })
    }

    /// Whether the batch of the slot's record put it at this position, once that is known. A rebuild leaves no
    /// such trace, and a batch from before it speaks of other tables.
    fn was_logged_at(
        &mut self,
        ctx: &mut Context,
        (shard, _, position): (ShardId, Shape, u32),
        slot: Slot,
    ) -> Option<bool> {
        let record = ctx.map.known_record(slot, ctx.map.version);
        let Some((at, length)) = record.filter(|(at, _)| at.born >= ctx.shard(shard).tables.born)
        else {
            return Some(false);
        };
        let from = Address { offset: at.offset.saturating_sub(BATCH_REACH), ..at };
        let end = (at.offset + length + BATCH_REACH).min(ctx.map.settings.segment_bytes);
        let is_named = self.either_replica(ctx, (from, end - from.offset), |ctx, bytes| {
            let (head, batch) = (0..(at.offset - from.offset) / 8).rev().find_map(|word| {
                let (head, bytes) = (from.plus(8 * word), bytes.get(8 * word as usize..)?);
                Some((head, Stored::decode(bytes, head, &ctx.checksums).ok()?))
            })?;
            Some(batch.entries.into_iter().any(|entry| {
                matches!(entry.modern(), Entry::Update(it) if (it.shard, it.position) == (shard, position)
                    && it.slot.placed(head.segment, head.offset).says_the_same(slot))
            }))
        });
        Some(is_named? == Some(true))
    }

    /// The first thing that `see` makes of a replica of these bytes, if any, once that is known.
    fn either_replica<T>(
        &mut self,
        ctx: &mut Context,
        (at, length): (Address, u32),
        see: impl Fn(&Context, &[u8]) -> Option<T>,
    ) -> Option<Option<T>> {
        let mut are_heard = true;
        for Extent { server, offset } in ctx.map.segment(at.segment)?.replicas.clone() {
            let reply = self.read(ctx, (server, offset + u64::from(at.offset), length));
            if let Some(seen) = reply.as_ref().and_then(|it| see(ctx, it.get()?)) {
                return Some(Some(seen));
            }
            are_heard &= reply.is_some();
        }
        are_heard.then_some(None)
    }

    /// Whether two slots lead to equal records, as one and its copy by a recovery are, once that is known.
    fn are_alike(&mut self, ctx: &mut Context, slots: [Slot; 2]) -> Option<bool> {
        let owned = |_: &Context, record: Record<'_>| OwnedRecord::from(record);
        let [one, other] = slots.map(|slot| self.record(ctx, slot, owned));
        Some(one?.zip(other?).is_some_and(|(one, other)| one.get() == other.get()))
    }

    /// Whether their records show that two slots with one tag are of different keys, once that is known.
    fn are_strangers(&mut self, ctx: &mut Context, slots: [Slot; 2]) -> Option<bool> {
        let [one, other] = slots.map(|slot| self.record(ctx, slot, |_, record| name_of(record)));
        Some(one?.zip(other?).is_some_and(|(one, other)| one != other))
    }

    /// Looks for the slot's key elsewhere in its buckets, since a misplaced copy is borne out as well as the
    /// true slot, and a key must not end up with two. A lost slot there may have been any key's.
    fn twin(
        &mut self,
        ctx: &mut Context,
        (shard, shape, own): (ShardId, Shape, u32),
        (source, slot): (usize, Slot),
    ) -> Option<Twin> {
        if slot.is_empty() || slot.is_lost() {
            return Some(Twin::None);
        }
        let (mut tables, mut are_heard) = ([Vec::new(), Vec::new()], true);
        for bucket in shape.buckets_of(slot.tag()) {
            for (table, read) in ctx.shard(shard).tables.replicas.clone().iter().zip(&mut tables) {
                let offset = table.offset + u64::from(bucket) * BUCKET_BYTES;
                let reply = self.read(ctx, (table.server, offset, BUCKET_BYTES as u32));
                are_heard &= reply.is_some();
                let cells = reply
                    .iter()
                    .filter_map(Reply::get)
                    .flat_map(|it| it.chunks(shape.cell_bytes()));
                let slots =
                    shape.positions(bucket..bucket + 1).zip(cells.map(FormerCell::at_start));
                read.extend(slots.filter_map(|(position, cell)| Some((position, cell.slot()?))));
            }
        }
        let twins = (0..).zip(&tables).flat_map(|(nth, table)| {
            let others = table.iter().filter(|&&(position, it)| {
                let is_lost = it.is_lost() && shape.fits(position, it);
                position != own && (it.tag() == slot.tag() || is_lost)
            });
            others.map(move |&(_, twin)| (nth, twin))
        });
        let twins = Vec::from_iter(twins.map(|(nth, twin)| {
            Some(match nth == source && twin.says_the_same(slot) {
                true => Twin::Copy,
                false if self.are_strangers(ctx, [slot, twin])? => Twin::None,
                false => Twin::Rival,
            })
        }));
        let twins = Option::<Vec<_>>::from_iter(twins).filter(|_| are_heard)?;
        let left_over = may_be_left_over(shape, (own, slot), &tables[source], &tables[1 - source]);
        Some(
            twins
                .into_iter()
                .chain(left_over.then_some(Twin::LeftOver))
                .max()
                .unwrap_or(Twin::None),
        )
    }
}

/// Whether a slot whose position the `other` table never used may be a stray copy of one that has changed
/// since, as by a delete. The tables are given by the legible slots in its buckets, with their positions.
fn may_be_left_over(
    shape: Shape,
    (own, slot): (u32, Slot),
    table: &[(u32, Slot)],
    other: &[(u32, Slot)],
) -> bool {
    let is_extra = |&&(position, it): &&(u32, Slot)| {
        let is_near = shape.bucket_of(position) == shape.bucket_of(own);
        is_near && !it.is_empty() && other.contains(&(position, Slot::UNUSED))
    };
    let could_all_come_from = |bucket| {
        table
            .iter()
            .filter(is_extra)
            .all(|(_, it)| shape.buckets_of(it.tag()).any(|it| it == bucket))
    };
    let is_source = |&(position, it): &(u32, Slot)| {
        shape.is_after(it, slot) && could_all_come_from(shape.bucket_of(position))
    };
    // Keys take a bucket's cells in order, so a never-used one before a used one was wiped.
    let stand_ins = table.iter().filter(|(position, _)| other.iter().all(|it| it.0 != *position));
    let is_gap = other.iter().chain(stand_ins).any(|&(position, it)| {
        position > own && shape.bucket_of(position) == shape.bucket_of(own) && it != Slot::UNUSED
    });
    is_extra(&&(own, slot)) && !is_gap && other.iter().any(is_source)
}

/// What other slots with a slot's tag say of it, the most telling last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Twin {
    None,
    /// Its key may have been elsewhere, and deleted there.
    LeftOver,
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
    let of = |key| Fingerprint::of(key, ctx.map.settings.seed, ctx.map.settings.shards);
    let own = record.slot(of(record.key).tag(), 0).placed(slot.segment(), slot.offset());
    let owner = if record.role == Role::Chunk { chunk_owner(record.key) } else { record.key };
    own.says_the_same(slot) && of(owner).shard() == shard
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

    fn first_bucket(shape: Shape) -> impl Iterator<Item = (u32, Slot)> {
        let is_at_home = move |&tag: &u32| shape.buckets_of(tag).next() == Some(0);
        let tags = (1..).map(|nth| nth * 7919).filter(is_at_home);
        (0..).zip(tags.map(|tag| Slot::in_batch(tag, 0, 24, false).with_version(1)))
    }

    #[test]
    fn a_wiped_bucket_is_not_taken_for_copies_however_often_other_slots_have_changed() {
        let shape = Shape { buckets: 100, is_former: true };
        let table = Vec::from_iter(first_bucket(shape).take(12));
        let far = shape.buckets_of(table[0].1.tag()).last().unwrap() * shape.width();
        let wiped = (0..16).map(|position| (position, Slot::UNUSED));
        let other = Vec::from_iter(wiped.chain([(far, Slot::UNUSED.with_version(2))]));
        assert!(!may_be_left_over(shape, table[0], &table, &other));
        assert!(may_be_left_over(shape, table[0], &table[..1], &other));
    }

    #[test]
    fn a_wiped_slot_is_not_taken_for_a_copy_because_the_next_one_is_illegible() {
        let shape = Shape { buckets: 100, is_former: true };
        let table = Vec::from_iter(first_bucket(shape).take(3));
        let changed = (0, table[0].1.with_version(2));
        let other = [changed, (1, Slot::UNUSED), (3, Slot::UNUSED)];
        assert!(!may_be_left_over(shape, table[1], &table, &other));
        let short = [changed, table[1], (2, Slot::UNUSED)];
        assert!(may_be_left_over(shape, table[1], &short, &other));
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
