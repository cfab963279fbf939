//! Decides what a position holds in tables of pool formats 1 to 3, whose checks cannot be trusted.
//!
//! Such a table is believed only where the other agrees, or once an operator has accepted it. Where they
//! differ, each slot must be borne out. If both are and nothing shows which is the damaged one, the slot is
//! [disputed](super::disputes).

use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_format::batch::{Entry, Stored, Update};
use hotshard_format::checksum::Address;
use hotshard_format::former::{FormerCell, is_within};
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::layout::Shape;
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::chunk_owner;
use hotshard_format::slot::Slot;
use hotshard_format::table::Cell;
use hotshard_format::time::Moment;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::{Extent, Mark};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use super::disputes::{Dispute, Disputes, Finding};
use super::reconcile::MOST_AWAITED;
use super::unclaimed::name_of;
use crate::context::Context;
use crate::context::purpose::Purpose;
use crate::context::tokens::Reply;
use crate::pace::Every;
use crate::steward::owned_record::OwnedRecord;

/// No inquiry begins while those of its shard may read this many bytes. The others wait their turn, so that
/// damage of any extent is settled a part at a time. Reads of batches may take as much again.
const MOST_BYTES: u64 = 8 << 20;
/// A record's batch is sought this far on either side of it. The releases closed a batch at 128 KiB.
const BATCH_REACH: u32 = 160 << 10;
/// An inquiry gives up its place if nobody has asked for its position for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(1);

/// A cell that some release could have written, and what it says.
type Reading = (FormerCell, Slot);

enum Verdict {
    Is(Slot),
    Disputed(Dispute),
    Lost,
}

/// What is being read to settle differences between a shard's tables.
#[derive(Default)]
pub struct Witnesses {
    /// By position.
    inquiries: FxHashMap<u32, Inquiry>,
    bytes: u64,
    sweeping: Every,
    /// Which of the tables have shown damage. That decides nothing unasked, since the other's may not show.
    flawed: [bool; 2],
    /// The servers of those tables. They change places when the first has been away.
    servers: [ServerId; 2],
    pub disputes: Disputes,
}

/// What has been read about one position. The tables are mended as verdicts fall, so it serves only one.
#[derive(Default)]
struct Inquiry {
    likely: ArrayVec<Reading, 2>,
    /// The table that the first of those is from.
    first: usize,
    /// The tables' cells differ in a single bit, so both had the same slot.
    is_one_flip: bool,
    /// Which tables' cells have turned out to be damage. To lose a verdict does not show that.
    faulty: [bool; 2],
    asked: Moment,
    may_read_batch: bool,
    /// By the server, and the offset and length there.
    reads: FxHashMap<(ServerId, u64, u32), Reply>,
}

impl Witnesses {
    /// The slot for a position's cells in all tables, or nothing if that cannot be told yet. A disputed one is
    /// decided if the shard's damage `is_accepted`.
    pub fn judge(
        &mut self,
        ctx: &mut Context,
        (shard, position): (ShardId, u32),
        cells: &[Cell],
        is_accepted: bool,
    ) -> Option<Slot> {
        let awaited = ctx.shard(shard).tables.shape().lost_at(position);
        let lost = awaited.after(FormerCell::at_start(&cells[0]).unchecked());
        let slot = match self.verdict(ctx, (shard, position), cells, lost)? {
            Verdict::Is(slot) => slot,
            Verdict::Lost => lost,
            Verdict::Disputed(it) => match it.finding {
                Some(Finding::Stray) => lost,
                Some(Finding::Live) => {
                    self.flawed[it.facing()] = true;
                    it.slot
                }
                _ if it.is_settled(self.flawed) => it.slot,
                Some(Finding::Unknown) if is_accepted => it.accepted(self.flawed).unwrap_or(lost),
                _ => {
                    let open = &mut self.disputes.open;
                    let has_room = open.len() < MOST_AWAITED || open.contains_key(&position);
                    return has_room.then(|| open.insert(position, it)).and(Some(awaited));
                }
            },
        };
        self.disputes.open.remove(&position);
        Some(slot)
    }

    fn verdict(
        &mut self,
        ctx: &mut Context,
        (shard, position): (ShardId, u32),
        cells: &[Cell],
        lost: Slot,
    ) -> Option<Verdict> {
        let (layout, shape) = (ctx.map.layout(shard), ctx.shard(shard).tables.shape());
        let read = |cell| {
            Some((FormerCell::at_start(cell), layout.legible(position, cell.try_into().ok()?)?))
        };
        let likely =
            ArrayVec::<Reading, 2>::from_iter(cells.iter().filter_map(|cell| read(&cell[..])));
        let begun = self.take(position).filter(|it| it.likely == likely);
        match likely[..] {
            [(_, only)] if cells.len() == 1 => return Some(Verdict::Is(only)),
            [] => return Some(Verdict::Lost),
            [(_, one), (_, other)] if one.says_the_same(other) => {
                return Some(Verdict::Is(if shape.is_after(other, one) { other } else { one }));
            }
            _ => {}
        }
        self.follow(ctx, shard);
        let pair = [0, 1].map(|nth| FormerCell::at_start(&cells[nth]));
        if let Some(&dispute) = self.disputes.open.get(&position).filter(|it| it.cells == pair) {
            return Some(Verdict::Disputed(dispute));
        }
        let has_room = self.has_room(ctx.now);
        let mut inquiry = match begun {
            Some(inquiry) => inquiry,
            None if has_room => Inquiry {
                likely,
                first: cells.iter().take_while(|cell| read(&cell[..]).is_none()).count(),
                is_one_flip: (pair[0].0 ^ pair[1].0).is_power_of_two(),
                ..Inquiry::default()
            },
            None => return None,
        };
        let (place, fits_batch) = ((shard, shape, position), self.bytes < 2 * MOST_BYTES);
        let Some(verdict) = inquiry.verdict(ctx, place, fits_batch, self.flawed) else {
            self.bytes += inquiry.bytes();
            self.inquiries.insert(position, Inquiry { asked: ctx.now, ..inquiry });
            return None;
        };
        let sides = [0, 1].map(|nth| Some(read(&cells[nth])?.1).filter(|_| !inquiry.faulty[nth]));
        for (flawed, side) in self.flawed.iter_mut().zip(sides) {
            *flawed |= side.is_none();
        }
        Some(match verdict {
            Verdict::Disputed(it) => Verdict::Disputed(Dispute { cells: pair, sides, ..it }),
            Verdict::Lost if sides != [None; 2] => {
                Verdict::Disputed(Dispute { cells: pair, sides, ..beyond_logs(lost) })
            }
            verdict => verdict,
        })
    }

    /// Mending removes the signs of damage, so the map keeps what earlier stewards saw.
    fn follow(&mut self, ctx: &Context, shard: ShardId) {
        let servers = [0, 1].map(|nth| ctx.shard(shard).tables.replicas[nth].server);
        if std::mem::replace(&mut self.servers, servers) != servers {
            self.flawed.reverse();
        }
        for (flawed, server) in self.flawed.iter_mut().zip(servers) {
            *flawed |= ctx.map.is_marked(Mark::Blamed(shard, server));
        }
    }

    /// A server whose table has shown damage, if the map has yet to know that for an operator's sake.
    pub fn unblamed(&self, ctx: &Context, shard: ShardId) -> Option<ServerId> {
        let mut flawed = self.servers.into_iter().zip(self.flawed).filter(|it| it.1).map(|it| it.0);
        let server = flawed.find(|&server| !ctx.map.is_marked(Mark::Blamed(shard, server)));
        server.filter(|_| self.need_an_operator())
    }

    pub fn need_an_operator(&self) -> bool {
        let mut disputes = self.disputes.open.values();
        disputes.any(|it| it.finding == Some(Finding::Unknown) && !it.is_settled(self.flawed))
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

    fn verdict(
        &mut self,
        ctx: &mut Context,
        place @ (shard, ..): (ShardId, Shape, u32),
        fits_batch: bool,
        flawed: [bool; 2],
    ) -> Option<Verdict> {
        let mut likely = self.likely.clone();
        let verdicts = Vec::from_iter(likely.iter().map(|&it| self.is_borne_out(ctx, shard, it)));
        let mut verdicts = Option::<Vec<_>>::from_iter(verdicts)?.into_iter();
        for (faulty, is_borne_out) in self.faulty[self.first..].iter_mut().zip(verdicts.clone()) {
            *faulty |= !is_borne_out;
        }
        likely.retain(|_| verdicts.next() == Some(true));
        let (one, other) = match likely[..] {
            [one, other] => (one, other),
            [(_, only)] if self.is_one_flip => return Some(Verdict::Is(only)),
            [only] => return self.beside_noise(ctx, place, only, fits_batch),
            _ => return Some(Verdict::Lost),
        };
        let twins = [(0, one.1, other.1), (1, other.1, one.1)].map(|it| self.twin(ctx, place, it));
        let twins = [twins[0]?, twins[1]?];
        match twins {
            [Twin::None, Twin::Copy] => return Some(Verdict::Is(one.1)),
            [Twin::Copy, Twin::None] => return Some(Verdict::Is(other.1)),
            [Twin::LeftOver, Twin::None] | [Twin::None, Twin::LeftOver] => {}
            [Twin::None, Twin::None] => {
                // The release that wrote checks left no zeros in a table that it rebuilt.
                for (nth, (cell, _), (rival, slot)) in [(0, one, other), (1, other, one)] {
                    self.faulty[nth] |= (cell.0 == 0 && rival.has_a_check() && !slot.is_lost())
                        && self.record(ctx, slot, |_, _| ())?.is_some();
                }
                let flawed = [0, 1].map(|nth| flawed[nth] || self.faulty[nth]);
                if let Some((_, slot)) = undamaged([one, other], flawed) {
                    return Some(Verdict::Is(slot));
                }
            }
            _ => {
                for (nth, slot) in [one.1, other.1].into_iter().enumerate() {
                    self.faulty[nth] |=
                        !(slot.is_empty() || slot.is_lost() || self.faulty.contains(&true))
                            && self.was_logged_at(ctx, place, slot, fits_batch)? == Some(false);
                }
                return Some(Verdict::Lost);
            }
        }
        let slots = [one.1, other.1];
        match slots.iter().position(|it| it.is_empty()) {
            _ if slots.iter().any(|it| it.is_lost()) => Some(Verdict::Lost),
            Some(empty) => {
                let (slot, is_unused) = (slots[1 - empty], slots[empty] == Slot::UNUSED);
                Some(match self.was_logged_at(ctx, place, slot, fits_batch)? {
                    Some(true) if is_unused => {
                        self.faulty[empty] = true;
                        Verdict::Is(slot)
                    }
                    logged => disputed(slot, logged, is_unused && twins == [Twin::None; 2]),
                })
            }
            None => self.between_records(ctx, place, slots, fits_batch),
        }
    }

    /// A slot beside noise is true, unless something shows that it may be damage too.
    fn beside_noise(
        &mut self,
        ctx: &mut Context,
        place: (ShardId, Shape, u32),
        only @ (_, slot): Reading,
        fits_batch: bool,
    ) -> Option<Verdict> {
        let source = self.first + usize::from(self.likely[0] != only);
        let twin = self.twin(ctx, place, (source, slot, Slot::UNUSED))?;
        if twin == Twin::None {
            return Some(Verdict::Is(slot));
        }
        Some(match (self.was_logged_at(ctx, place, slot, fits_batch)?, twin) {
            (logged @ Some(false), Twin::LeftOver) => disputed(slot, logged, false),
            (Some(false), _) | (None, Twin::Copy) => Verdict::Lost,
            _ => Verdict::Is(slot),
        })
    }

    /// Judges two used slots. A flipped bit can lead to an older record of the key, but that was logged with
    /// another version. A recovery in place raises a version by one without logging it.
    fn between_records(
        &mut self,
        ctx: &mut Context,
        (shard, shape, _): (ShardId, Shape, u32),
        slots @ [one, other]: [Slot; 2],
        fits_batch: bool,
    ) -> Option<Verdict> {
        if self.are_alike(ctx, slots)? {
            return Some(Verdict::Is(if shape.is_after(other, one) { other } else { one }));
        }
        if one.version() != other.version() || !self.is_one_flip {
            return Some(Verdict::Lost);
        }
        let [first, second] = slots.map(|slot| self.update_of(ctx, shard, slot, fits_batch));
        let Some((first, second)) = first?.zip(second?) else { return Some(Verdict::Lost) };
        let logged = [first.slot, second.slot];
        Some(match logged.map(|it| is_within(one, it, 1)) {
            [first, second] if first != second => {
                self.faulty[usize::from(first)] = true;
                Verdict::Is(slots[usize::from(second)])
            }
            // The later one is true, unless such a recovery has left it out.
            [true, true] if logged[0].version() != logged[1].version() => {
                let slot = if shape.is_after(logged[1], logged[0]) { other } else { one };
                Verdict::Disputed(beyond_logs(slot))
            }
            _ => Verdict::Lost,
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

    /// Whether the batch of the slot's record put it at this position or at another, once that is known. A rebuild
    /// leaves no such trace, and a batch from before its end speaks of other tables. Tables are born when it
    /// begins, so only a position outside the key's buckets gives away a batch that was logged meanwhile.
    fn was_logged_at(
        &mut self,
        ctx: &mut Context,
        (shard, shape, position): (ShardId, Shape, u32),
        slot: Slot,
        fits_batch: bool,
    ) -> Option<Option<bool>> {
        if ctx.map.segment(slot.segment()).is_none_or(|row| row.born < ctx.shard(shard).tables.born)
        {
            return Some(None);
        }
        let update = self.update_of(ctx, shard, slot, fits_batch)?;
        Some(update.filter(|it| shape.fits(it.position, slot)).map(|it| it.position == position))
    }

    /// What the batch of the slot's record has for it, if that can be found, once that is known.
    fn update_of(
        &mut self,
        ctx: &mut Context,
        shard: ShardId,
        slot: Slot,
        fits_batch: bool,
    ) -> Option<Option<Update>> {
        let Some((at, length)) = ctx.map.known_record(slot, ctx.map.version) else {
            return Some(None);
        };
        self.may_read_batch |= fits_batch;
        if !self.may_read_batch {
            return None;
        }
        let from = Address { offset: at.offset.saturating_sub(BATCH_REACH), ..at };
        let end = (at.offset + length + BATCH_REACH).min(ctx.map.settings.segment_bytes);
        self.either_replica(ctx, (from, end - from.offset), |ctx, bytes| {
            let (head, batch) = (0..(at.offset - from.offset) / 8).rev().find_map(|word| {
                let (head, bytes) = (from.plus(8 * word), bytes.get(8 * word as usize..)?);
                Some((head, Stored::decode(bytes, head, &ctx.checksums).ok()?))
            })?;
            let is_own = |it: Slot| it.placed(head.segment, head.offset).says_the_same(slot);
            batch.entries.into_iter().find_map(|entry| match entry.modern() {
                Entry::Update(it) if it.shard == shard && is_own(it.slot) => Some(it),
                _ => None,
            })
        })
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
    /// The other table is taken to have `facing` in its place.
    fn twin(
        &mut self,
        ctx: &mut Context,
        (shard, shape, own): (ShardId, Shape, u32),
        (source, slot, facing): (usize, Slot, Slot),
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
                false => {
                    self.faulty[source] |= nth == source && !twin.is_lost();
                    Twin::Rival
                }
            })
        }));
        let twins = Option::<Vec<_>>::from_iter(twins).filter(|_| are_heard)?;
        self.faulty[source] |= twins.contains(&Twin::Copy);
        self.faulty[1 - source] |= facing == Slot::UNUSED
            && tables[1 - source].iter().any(|it| is_used_later(shape, own, it));
        tables[1 - source].retain(|(position, _)| *position != own);
        tables[1 - source].push((own, facing));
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

fn disputed(slot: Slot, was_logged_here: Option<bool>, is_likely: bool) -> Verdict {
    let was_elsewhere = was_logged_here == Some(false);
    Verdict::Disputed(Dispute { slot, was_elsewhere, is_likely, ..Dispute::default() })
}

/// A dispute that no search of the logs would settle.
fn beyond_logs(slot: Slot) -> Dispute {
    Dispute { slot, finding: Some(Finding::Unknown), ..Dispute::default() }
}

/// Keys take a bucket's cells in order, so a never-used one before a used one was wiped. An emptied or lost
/// one shows nothing, since a stray can put that into both tables.
fn is_used_later(shape: Shape, own: u32, &(position, slot): &(u32, Slot)) -> bool {
    position > own
        && shape.bucket_of(position) == shape.bucket_of(own)
        && !(slot.is_empty() || slot.is_lost())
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
    // This table stands in for an illegible cell, unless its own may have been copied along with the slot.
    let facing = |position| other.iter().find(|it| it.0 == position).map(|it| it.1);
    let explains_stand_ins = |source| {
        let mut stand_ins =
            table.iter().filter(|it| is_used_later(shape, own, it) && facing(it.0).is_none());
        stand_ins.all(|&(position, copy)| {
            facing(source + position - own).is_none_or(|it| it == copy || shape.is_after(it, copy))
        })
    };
    is_extra(&&(own, slot))
        && !other.iter().any(|it| is_used_later(shape, own, it))
        && other.iter().any(|it| is_source(it) && explains_stand_ins(it.0))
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

/// The one of two that are borne out, if the other looks like damage: it has missed a change, or it was never
/// used, as zeros and most misplaced cells say.
///
/// A true cell can look so too beside a stray from an outgrown table, so that counts only in a table that is `flawed`.
fn undamaged([one, other]: [Reading; 2], flawed: [bool; 2]) -> Option<Reading> {
    let is_damaged = |(cell, slot): Reading, (rival, _): Reading, is_flawed: bool| {
        is_flawed && (slot == Slot::UNUSED || cell.may_have_missed(rival))
    };
    match (is_damaged(one, other, flawed[0]), is_damaged(other, one, flawed[1])) {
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
    use hotshard_format::batch::Builder;
    use hotshard_map::{Change, Segment, SegmentState};

    use super::*;
    use crate::steward::with_tables;

    #[test]
    fn a_batch_from_the_time_of_a_rebuild_does_not_call_a_true_slot_stray() {
        let (mut ctx, shape) = (with_tables([]), Shape { buckets: 100, is_former: true });
        let (shard, epoch, server, segment, born, number, marks) = Default::default();
        let (head, replicas) =
            (Address { segment, born, offset: 0 }, [Extent { server, offset: 0 }]);
        let row =
            Segment { born, replicas: replicas.into_iter().collect(), state: SegmentState::Sealed };
        ctx.map.settings.segment_bytes = BATCH_REACH;
        ctx.map.change(Change::Segment(segment, Some(row)));
        let tag = first_bucket(shape).next().unwrap().1.tag();
        let foreign = (0..).find(|&it| shape.buckets_of(tag).all(|own| own != shape.bucket_of(it)));
        for (position, verdict) in [(0, Some(true)), (1, Some(false)), (foreign.unwrap(), None)] {
            let (mut builder, reply) = (Builder::default(), Reply::default());
            let slot = builder.record(tag, Record::default(), &ctx.checksums).with_version(1);
            builder.entry(&Entry::Update(Update { shard, epoch, position, slot }));
            let mut batch = builder.finish(number, marks, &ctx.checksums);
            reply.clone().set(Some(batch.bytes_for(head, &ctx.checksums)));
            let reads = FxHashMap::from_iter([((server, 0, BATCH_REACH), reply)]);
            let mut inquiry = Inquiry { reads, ..Inquiry::default() };
            let found =
                inquiry.was_logged_at(&mut ctx, (shard, shape, 0), slot.placed(segment, 0), true);
            assert_eq!(found, Some(verdict), "logged at {position}");
        }
    }

    /// Its batch was logged during a rebuild, for a position that the new tables give to a busier key.
    #[test]
    fn a_slot_that_looks_stray_is_true_beside_a_flipped_bit_and_kept_beside_noise() {
        for (damage, is_decided) in [(1 << 120, true), (u128::MAX / 7, false)] {
            let tables = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 });
            let ctx = &mut with_a_segment(tables);
            let (shard, epoch, server, segment, born, number, marks) = Default::default();
            let head = Address { segment, born, offset: 0 };
            let (mut builder, record) = (Builder::default(), Record::default());
            let tag = Fingerprint::of(record.key, ctx.map.settings.seed, 1).tag();
            let slot = builder.record(tag, record, &ctx.checksums).with_version(1);
            builder.entry(&Entry::Update(Update { shard, epoch, position: 0, slot }));
            let mut batch = builder.finish(number, marks, &ctx.checksums);
            let batch = batch.bytes_for(head, &ctx.checksums).to_vec();
            let (layout, busier) = (ctx.map.layout(shard), Slot::in_batch(!tag, 0, 24, false));
            let slots = [busier.with_version(3), slot].into_iter().chain([Slot::UNUSED; 14]);
            let good = layout.encode(0, slots);
            let mut bad = good.clone();
            bad[16..32].copy_from_slice(&(FormerCell::of(slot).0 ^ damage).to_le_bytes());
            let cells = [&good, &bad].map(|table| layout.cells(table).nth(1).unwrap());

            let mut witnesses = Witnesses::default();
            assert_eq!(witnesses.judge(ctx, (shard, 1), &cells, false), None);
            for (key, bytes) in [
                ((server, 0, BATCH_REACH), &batch[..]),
                ((server, slot.offset().into(), slot.size()), &batch[slot.offset() as usize..]),
                ((tables[0].server, 0, BUCKET_BYTES as u32), &good),
                ((tables[1].server, 0, BUCKET_BYTES as u32), &bad),
            ] {
                let reads = &mut witnesses.inquiries.get_mut(&1).unwrap().reads;
                reads.entry(key).insert_entry(Reply::default()).get().clone().set(Some(bytes));
            }
            witnesses.bytes = witnesses.inquiries[&1].bytes();
            let verdict = witnesses.judge(ctx, (shard, 1), &cells, false).unwrap();
            assert!(if is_decided { verdict.says_the_same(slot) } else { verdict.is_awaited() });
            assert!(!witnesses.disputes.search(ctx, shard));
            assert!(
                is_decided
                    || witnesses.judge(ctx, (shard, 1), &cells, true).unwrap().says_the_same(slot)
            );
        }
    }

    #[test]
    fn an_acceptance_that_has_reached_one_table_does_not_blame_the_other() {
        let ctx = &mut with_tables([1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }));
        ctx.map.shards[0].tables.generation = None;
        let (shard, mut witnesses) = (ShardId(0), Witnesses::default());
        let layout = ctx.map.layout(shard);
        let lost = layout.shape().lost_at(0).with_version(2);
        let cells = [lost, Slot::UNUSED].map(|slot| layout.cell(0, slot));
        assert!(witnesses.judge(ctx, (shard, 0), &cells, false).unwrap().is_lost());
        assert_eq!(witnesses.flawed, [false; 2]);
    }

    /// The first is a key that was deleted and stored again. In the second, a check passes with no record behind it.
    #[test]
    fn a_stray_that_leads_to_an_equal_record_or_to_none_does_not_blame_the_other_table() {
        for has_record in [true, false] {
            let tables = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 });
            let ctx = &mut with_a_segment(tables);
            let (mut builder, record, shard) = (Builder::default(), Record::default(), ShardId(0));
            let tag = Fingerprint::of(record.key, ctx.map.settings.seed, 1).tag();
            let [stray, own] =
                [3, 1].map(|it| builder.record(tag, record, &ctx.checksums).with_version(it));
            let mut batch = builder.finish(Default::default(), Default::default(), &ctx.checksums);
            let (segment, born) = Default::default();
            let mut batch =
                batch.bytes_for(Address { segment, born, offset: 0 }, &ctx.checksums).to_vec();
            let mut cells = [stray, own].map(|slot| ctx.map.layout(shard).cell(0, slot));
            if !has_record {
                (batch, cells[1]) = Default::default();
            }
            let (mut witnesses, regions) =
                (Witnesses::default(), [&batch[..], &cells[0], &cells[1]]);
            while witnesses.judge(ctx, (shard, 0), &cells, false).is_none() {
                let reads = &mut witnesses.inquiries.get_mut(&0).unwrap().reads;
                let records = [stray, own].map(|it| (0, it.offset(), it.size()));
                let wholes =
                    [(0, 0, BATCH_REACH), (1, 0, BUCKET_BYTES as u32), (2, 0, BUCKET_BYTES as u32)];
                for (server, offset, length) in records.into_iter().chain(wholes) {
                    let (mut region, reply) = (regions[server as usize].to_vec(), Reply::default());
                    region.resize((offset + length) as usize, 0);
                    reply.clone().set(Some(&region[offset as usize..]));
                    reads.insert((ServerId(server), offset.into(), length), reply);
                }
                witnesses.bytes = witnesses.inquiries[&0].bytes();
            }
            assert_eq!(witnesses.flawed, [false; 2], "{has_record}");
        }
    }

    fn with_a_segment(tables: [Extent; 2]) -> Context {
        let (mut ctx, (server, segment, born)) = (with_tables(tables), Default::default());
        let replicas = [Extent { server, offset: 0 }].into_iter().collect();
        let row = Segment { born, replicas, state: SegmentState::Sealed };
        ctx.map.change(Change::Segment(segment, Some(row)));
        (ctx.map.settings.segment_bytes, ctx.map.settings.shards) = (BATCH_REACH, 1);
        ctx.map.shards[0].tables.generation = None;
        ctx
    }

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
    fn a_stray_run_is_not_taken_for_a_wipe_because_its_end_faces_an_illegible_cell() {
        let shape = Shape { buckets: 100, is_former: true };
        let earlier = Vec::from_iter(first_bucket(shape).take(2));
        let deleted = (0, Slot::UNUSED.with_version(2));
        let table = [deleted, earlier[1], (2, earlier[0].1), (3, earlier[1].1)];
        assert!(may_be_left_over(
            shape,
            table[2],
            &table,
            &[deleted, earlier[1], (2, Slot::UNUSED)]
        ));
    }

    #[test]
    fn a_stray_copy_is_not_taken_for_a_wipe_because_a_later_cell_is_emptied_or_lost() {
        let shape = Shape { buckets: 100, is_former: true };
        let (copy, emptied) = (first_bucket(shape).next().unwrap().1, Slot::UNUSED.with_version(2));
        for later in [emptied, shape.lost_at(2)] {
            let [table, other] = [copy, Slot::UNUSED].map(|it| [(0, emptied), (1, it), (2, later)]);
            assert!(may_be_left_over(shape, table[1], &table, &other));
        }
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
                [undamaged([good, bad], [false, true]), undamaged([bad, good], [true, false])],
                [is_decided.then_some(good); 2]
            );
        }
    }

    #[test]
    fn a_busy_keys_version_is_not_taken_for_a_flipped_one_beside_its_first_slot() {
        let first = Slot::in_batch(7, 0, 24, false).with_version(1);
        for last in [Slot::in_batch(7, 64, 24, false), Slot::UNUSED] {
            assert_eq!(undamaged([first, last.with_version(4096)].map(bare), [false; 2]), None);
        }
    }

    #[test]
    fn an_unused_cell_of_a_flawless_table_does_not_yield() {
        let used = Slot::in_batch(7, 0, 24, false).with_version(5);
        assert_eq!(undamaged([used, Slot::UNUSED].map(checked), [false; 2]), None);
    }
}
