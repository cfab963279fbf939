//! Decides what a position holds, when the tables' cells for it fail their checks or differ.
//!
//! A cell that passes is believed, unless another that passes differs or it lies alone among damage.
//! Noise can pass too, so then the records decide. If none passes, each gives the slot that it was if only one bit has
//! flipped, or else those that it may have been if two have. Such a slot is believed once its record
//! has borne it out. If nothing is left and no table can still be asked, the slot is lost.

use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::cell::Cell;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{ServerId, ShardId};
use hotshard_format::record::{Record, Role};
use hotshard_format::slot::Slot;
use hotshard_map::{Extent, Place};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::damage::Bounds;
use crate::pace::Every;
use crate::purpose::Purpose;

/// A record that has not been heard of is read again this often.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The most records that are remembered for a shard. It is several times what a page can need.
const REMEMBERED: usize = 1 << 14;

/// Several flipped bits can be corrected to any version. From here on, that may wrap around to seem earlier
/// than a stale table's, which would then take no more changes. So such a correction waits for that table.
const FAR_VERSION: u64 = 1 << 33;

/// A table that is behind lacks far fewer changes of a slot than this, and noise all but never comes so close.
const NEAR_VERSIONS: u64 = 1 << 20;

/// One position, with its cell in each table that was read.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub shard: ShardId,
    pub bucket: u32,
    pub buckets: u32,
    pub cells: &'a [Cell],
    /// For each, whether its table has worse than a flipped bit in this bucket.
    pub tainted: &'a [bool],
    /// The position is known to have been written, so zeros there are damage.
    pub is_written: bool,
    /// The shard has no other table, not even a stale one.
    pub are_all: bool,
    /// Two flipped bits may be searched for now.
    pub may_search: bool,
    /// If only a stale table can tell, the slot may be [awaited](Slot::is_awaited).
    pub may_await: bool,
}

#[derive(Default)]
struct Testimony {
    bears_out: bool,
    /// The servers whose replicas do not.
    against: Vec<ServerId>,
    asking: Every,
}

/// What records have said of doubtful slots, by the slots' bits.
#[derive(Default)]
pub struct Witnesses(FxHashMap<u128, Testimony>);

impl Witnesses {
    /// The slot, or nothing if that cannot be told yet.
    pub fn judge(&mut self, ctx: &mut Context, case: Case<'_>) -> Option<Slot> {
        let Case { shard, bucket, buckets, cells, are_all, .. } = case;
        let has_checks = ctx.map.has_checks(shard);
        let fits = |slot: &Slot| slot.fits(bucket, buckets);
        // An older format's cell may pass by chance, also when it is damaged.
        let with_checks =
            cells.iter().zip(case.tainted).filter(|it| has_checks || it.0.has_a_check());
        let bounds = Bounds::new(&ctx.map, buckets);
        let sound = with_checks.filter_map(|(cell, &is_tainted)| Some((cell.sound()?, is_tainted)));
        let sound = ArrayVec::<_, 2>::from_iter(sound.filter(|it| bounds.admit(it.0, bucket)));
        match sound[..] {
            [(slot, false)] => return Some(slot),
            [(one, _), (other, _)] if one == other => return Some(one),
            _ => {}
        }
        let likely = self.borne_out(ctx, case, sound.iter().map(|it| it.0))?;
        if let Some(slot) = newest(likely.into_iter()) {
            // A change whose record is lost still came later, and the value before it is no answer.
            let follows = |later: &Slot| {
                has_checks
                    && later.is_after(slot)
                    && later.version().abs_diff(slot.version()) < NEAR_VERSIONS
            };
            return Some(sound.iter().map(|it| it.0).find(follows).unwrap_or(slot));
        }
        // No record vouches for a version. Of two old slots that differ, the one that looks newer is
        // the one that writers have passed over.
        if let (false, &[one, other]) = (has_checks, cells)
            && !one.unchecked().says_the_same(other.unchecked())
            && one.may_have_missed(other) != other.may_have_missed(one)
        {
            let cells = &[if one.may_have_missed(other) { other } else { one }];
            return self.judge(ctx, Case { cells, ..case });
        }
        let said = || cells.iter().map(|cell| cell.unchecked()).filter(|_| !has_checks);
        if cells.iter().any(|cell| cell.is_bare() || cell.sound().is_some())
            && let Some(slot) = said().next().filter(|&first| said().all(|other| other == first))
            && fits(&slot)
        {
            return Some(slot);
        }
        let correctable = cells.iter().filter(|cell| has_checks || !cell.is_bare());
        let corrected = correctable.filter_map(|cell| cell.corrected());
        let corrected = corrected.filter(|slot| are_all || slot.version() < FAR_VERSION);
        // Zeros are no rival of a slot that is borne out, since nothing but damage makes them.
        let doubtful = said().filter(|&slot| slot != Slot::UNUSED).chain(corrected);
        let likely = self.borne_out(ctx, case, doubtful)?;
        let likely = || likely.iter().copied();
        // A flipped bit can lead to an older record of the same key, and that is no less sound.
        let is_rivalled = |slot: &Slot| {
            likely()
                .any(|other| !(other.says_the_same(*slot) || has_checks && slot.is_after(other)))
        };
        let lost = || Slot::lost_in(bucket, buckets).after(cells[0].unchecked());
        let slot = match newest(likely()) {
            Some(slot) => Some(slot).filter(|slot| !is_rivalled(slot)),
            None if !case.is_written && cells.iter().any(|cell| cell.is_blank()) => {
                Some(Slot::UNUSED)
            }
            None if has_checks => self.search(ctx, case)?,
            None => None,
        };
        let slot = slot.or_else(|| are_all.then(lost));
        if slot.is_none() {
            ctx.need_servers(Place::Tables(shard), ctx.shard(shard).tables.clone().all_replicas());
        }
        slot.or_else(|| case.may_await.then(|| Slot::lost_in(bucket, buckets)))
    }

    /// The slot that cells with two flipped bits must have been, if there is one, once that is known.
    ///
    /// No writer leaves such a cell behind: it replaces it, or else [ruins](Cell::ruined) it.
    fn search(&mut self, ctx: &mut Context, case: Case<'_>) -> Option<Option<Slot>> {
        case.may_search.then_some(())?;
        let likely = self.borne_out(ctx, case, case.cells.iter().flat_map(|it| it.readings()))?;
        // The true version is among them, and one that is too high only skips some.
        let highest = likely.iter().copied().max_by_key(|slot| slot.version());
        Some(highest.filter(|slot| {
            likely.iter().all(|other| other.says_the_same(*slot))
                && (case.are_all || slot.version() < FAR_VERSION)
        }))
    }

    /// Those of the slots that fit and that their records bear out, once that is known of all.
    fn borne_out(
        &mut self,
        ctx: &mut Context,
        case: Case<'_>,
        slots: impl Iterator<Item = Slot>,
    ) -> Option<Vec<Slot>> {
        let (mut likely, mut are_known) = (Vec::new(), true);
        for slot in slots.filter(|slot| slot.fits(case.bucket, case.buckets)) {
            let is_true = self.ask(ctx, case, slot);
            are_known &= is_true.is_some();
            likely.extend((is_true == Some(true)).then_some(slot));
        }
        are_known.then_some(likely)
    }

    /// Whether the slot's record bears it out, once that is known.
    fn ask(&mut self, ctx: &mut Context, case: Case<'_>, slot: Slot) -> Option<bool> {
        let Case { shard, are_all, .. } = case;
        // Damage to another slot would have to flip dozens of bits to give one of these.
        if slot.is_empty() || slot.is_lost() {
            return Some(true);
        }
        let Some((at, length)) = ctx.known_record(slot, ctx.map.version).filter(|it| it.1 > 0)
        else {
            return Some(false);
        };
        if self.0.len() >= REMEMBERED {
            self.0.clear();
        }
        let testimony = self.0.entry(slot.bits()).or_default();
        let mut unheard = ctx.map.segment(at.segment)?.replicas.clone();
        unheard.retain(|replica| !testimony.against.contains(&replica.server));
        if testimony.bears_out || unheard.is_empty() {
            return Some(testimony.bears_out);
        }
        // Most readings of a cell point at no record, and must not all wait for a server that is down.
        let is_down = |it: &Extent| ctx.map.servers.get(&it.server).is_some_and(|row| !row.up);
        if !are_all && !testimony.against.is_empty() && unheard.iter().all(is_down) {
            return Some(false);
        }
        if testimony.asking.due(ctx.now, ASK_AGAIN) {
            // While another table may come back, the record is not the only way to tell.
            if are_all && !testimony.against.is_empty() {
                ctx.need_servers(Place::Tables(shard), unheard.iter().copied());
            }
            for replica in unheard.iter().filter(|it| !ctx.map.owes(at.segment, it.server)) {
                let read = Verb::Read { offset: replica.offset + u64::from(at.offset), length };
                let _ = ctx.pool.send(replica.server, &[read], Purpose::Witness(shard, slot, at));
            }
        }
        None
    }

    /// Takes in what `server` has where a doubtful slot points.
    pub fn heard(
        &mut self,
        ctx: &Context,
        (shard, slot, at): (ShardId, Slot, Address),
        server: ServerId,
        bytes: &[u8],
    ) {
        let Some(testimony) = self.0.get_mut(&slot.bits()) else { return };
        let record = Record::decode(bytes, at, &ctx.checksums);
        if record.is_some_and(|record| is_slot_of(ctx, (shard, slot), record)) {
            testimony.bears_out = true;
        } else if ctx.replica_offset(server, at).is_some() && !testimony.against.contains(&server) {
            testimony.against.push(server);
        }
    }
}

fn newest(slots: impl Iterator<Item = Slot>) -> Option<Slot> {
    slots.reduce(|one, other| if other.is_after(one) { other } else { one })
}

/// Whether a steward would have made this slot, but for its version, for the record that it points at.
fn is_slot_of(ctx: &Context, (shard, slot): (ShardId, Slot), record: Record<'_>) -> bool {
    let of = Fingerprint::of(record.key, ctx.map.settings.seed, ctx.map.settings.shards);
    let own = record.slot(of.tag(), 0).placed(slot.segment(), slot.offset());
    own.says_the_same(slot) && (of.shard() == shard || record.role == Role::Chunk)
}

#[cfg(test)]
pub(super) mod tests {
    use hotshard_map::{Change, Mark, Placement, Shard, Tables};

    use super::*;
    use crate::Config;

    fn cell(bits: u128) -> Cell {
        Cell::all_in(&bits.to_le_bytes()).next().unwrap()
    }

    fn case(cells: &[Cell], are_all: bool) -> Case<'_> {
        Case {
            shard: ShardId(0),
            bucket: 0,
            buckets: 1,
            cells,
            tainted: &[false; 2],
            is_written: false,
            are_all,
            may_search: true,
            may_await: false,
        }
    }

    #[test]
    fn an_old_slot_that_a_flipped_version_kept_from_a_change_never_wins() {
        let mut ctx = Context::new(Config::for_tests());
        ctx.map.change(Change::Mark(Mark::Unchecked(ShardId(0)), true));
        let empty = Slot::UNUSED.after(Slot::UNUSED);
        let used = Slot::in_batch(7, 0, 24, false);
        for (old, new) in
            [(empty, used.after(empty)), (used.after(Slot::UNUSED), empty.after(empty))]
        {
            for bit in 85..127 {
                let (behind, good) = (cell(old.bits() | 1 << bit), cell(new.bits()));
                for cells in [&[behind, good], &[good, behind]] {
                    let slot = Witnesses::default().judge(&mut ctx, case(cells, true)).unwrap();
                    // One that passes this format's check by chance cannot be told from a true one.
                    assert!(
                        slot == new || behind.sound().is_some() && !slot.is_visible(),
                        "bit {bit}"
                    );
                }
            }
        }
    }

    /// A context with one shard of one bucket.
    pub fn with_tables<const N: usize>(replicas: [Extent; N]) -> Context {
        let mut ctx = Context::new(Config::for_tests());
        let born = Default::default();
        let (placement, tables) = (
            Placement { steward: Default::default(), owned: true },
            Tables::new(born, 1, replicas),
        );
        let (epoch, draft, direct_until, retabled, handed_over) = Default::default();
        let row = Shard { placement, epoch, tables, draft, direct_until, retabled, handed_over };
        ctx.map.change(Change::Shard(ShardId(0), row));
        ctx
    }

    #[test]
    fn a_later_slot_whose_record_is_lost_does_not_yield_to_the_one_before() {
        let mut ctx = with_tables([]);
        ctx.map.segments.push(None);
        let old = Slot::UNUSED.after(Slot::UNUSED);
        let new = Slot::in_batch(7, 0, 24, false).after(old);
        for cells in [[old, new], [new, old]].map(|slots| slots.map(Cell::of)) {
            assert_eq!(Witnesses::default().judge(&mut ctx, case(&cells, true)), Some(new));
        }
    }

    #[test]
    fn a_correction_to_a_far_version_waits_for_the_other_table() {
        let mut ctx = with_tables([]);
        for (version, are_all, is_taken) in
            [(5, false, true), (1 << 34, false, false), (1 << 34, true, true)]
        {
            let slot = Slot::from_bits(version << 84);
            let cells = &[cell(u128::from_le_bytes(*Cell::of(slot).as_bytes()) ^ 1 << 90)];
            let case = case(cells, are_all);
            assert_eq!(Witnesses::default().judge(&mut ctx, case), is_taken.then_some(slot));
        }
    }
}
