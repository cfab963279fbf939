//! Positions at which the [former](super::former) tables differ, and nothing nearby shows which is right.
//!
//! Such a slot is [awaited](Slot::is_awaited), so both tables and the records stay as they are. Most are a key that may
//! have been wiped in one table, or be a deleted one's stray copy in the other. The logs settle that if they are
//! [complete](Mark::Uncleaned). The rest wait for an operator.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::batch::{Entry, Update};
use hotshard_format::checksum::Address;
use hotshard_format::former::{FormerCell, is_after, is_within};
use hotshard_format::ids::{Epoch, ShardId};
use hotshard_format::slot::Slot;
use hotshard_map::Mark;

use crate::context::Context;
use crate::log_reader::{Checked, Found, LogReader};

/// The most slots that one pass over the logs is for.
const AT_ONCE: usize = 64;
/// An epoch had the present tables if they fit all its puts and later ones, and it has this many. A few may fit by chance.
const TELLING_PUTS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The logs have every change, and none has replaced it.
    Live,
    /// It was logged for another position, and replaced there.
    Stray,
    Unknown,
}

#[derive(Clone, Copy, Default)]
pub struct Dispute {
    pub cells: [FormerCell; 2],
    /// What each table says, unless that is known to be damage.
    pub sides: [Option<Slot>; 2],
    /// The likelier slot, or a lost one if neither is.
    pub slot: Slot,
    /// Its batch is no older than the tables, and names another of its key's positions.
    pub was_elsewhere: bool,
    /// It is no copy from the present tables. But an outgrown table stays in memory, with keys of whose deletes
    /// a later rebuild has left no trace.
    pub is_likely: bool,
    pub finding: Option<Finding>,
}

impl Dispute {
    /// The table that lacks the slot.
    pub fn facing(&self) -> usize {
        usize::from(self.cells[0].unchecked() == self.slot)
    }

    /// Whether the slot is true unless both tables are damaged, given which have shown damage.
    pub fn is_settled(&self, flawed: [bool; 2]) -> bool {
        self.is_likely && flawed[self.facing()]
    }

    /// What an operator's acceptance makes of it, given which tables have shown damage. A key in doubt is
    /// given up, since it may be a deleted one. The leader lets that happen only once its value is saved.
    pub fn accepted(&self, flawed: [bool; 2]) -> Option<Slot> {
        match flawed {
            [true, false] => self.sides[1],
            [false, true] => self.sides[0],
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Disputes {
    /// By position.
    pub open: BTreeMap<u32, Dispute>,
    search: Option<Box<Search>>,
}

/// A pass over all logs.
struct Search {
    traces: Vec<Trace>,
    unread: Vec<Address>,
    reader: Option<LogReader>,
    /// The latest epoch that has put a slot where the present tables cannot have it.
    outdated: Option<Epoch>,
    puts: BTreeMap<Epoch, u64>,
}

/// What the logs have shown of one slot so far.
struct Trace {
    position: u32,
    slot: Slot,
    own: Option<Update>,
    /// The other changes in its buckets whose versions are close to its own.
    near: Vec<Update>,
    /// The epochs with a change that may have replaced it in a table of another size.
    ends_anywhere: BTreeSet<Epoch>,
}

impl Trace {
    fn new(position: u32, slot: Slot) -> Self {
        Self { position, slot, own: None, near: vec![], ends_anywhere: BTreeSet::new() }
    }

    fn see(&mut self, update: Update, is_in_its_buckets: bool) {
        if update.slot.says_the_same(self.slot) {
            self.own = Some(update);
        } else if is_within(update.slot, self.slot, 2) {
            self.ends_anywhere.extend(self.may_end(&update).then_some(update.epoch));
            self.near.extend(is_in_its_buckets.then_some(update));
        }
    }

    /// A delete names no key.
    fn may_end(&self, change: &Update) -> bool {
        change.slot.is_empty() || change.slot.tag() == self.slot.tag()
    }

    /// Whether it may have been replaced before the `present` epoch, when the tables may have been others.
    fn may_have_ended_before(&self, present: Option<Epoch>) -> bool {
        let first = self.own.and_then(|own| self.ends_anywhere.range(own.epoch..).next());
        first.is_some_and(|&first| present.is_none_or(|present| first < present))
    }

    /// Whether the logs show that this change replaced another slot.
    fn is_explained(&self, change: &Update) -> bool {
        self.near.iter().any(|it| {
            (it.epoch, it.position, it.slot.version() + 1)
                == (change.epoch, change.position, change.slot.version())
        })
    }

    /// It speaks only of the present tables, which no epoch up to the `outdated` one had. A recovery
    /// in place raises a version by one and logs nothing, so that change may be two versions on.
    fn finding(&self, was_elsewhere: bool, outdated: Option<Epoch>) -> Finding {
        let Some(own) = self.own.filter(|own| is_within(self.slot, own.slot, 1)) else {
            return Finding::Unknown;
        };
        let follows_own = |it: &&Update| (it.epoch, it.position) == (own.epoch, own.position);
        let ends = Vec::from_iter(self.near.iter().filter(|it| {
            self.may_end(it)
                && (is_after(it.slot, own.slot) && (it.epoch > own.epoch || follows_own(it)))
                && (Some(it.epoch) > outdated && !self.is_explained(it))
        }));
        match ends[..] {
            [] => Finding::Live,
            _ if was_elsewhere && ends.iter().any(follows_own) => Finding::Stray,
            _ => Finding::Unknown,
        }
    }
}

impl Search {
    /// The first epoch that is known to have had the present tables.
    fn present(&self) -> Option<Epoch> {
        let telling = self.puts.iter().filter(|(_, puts)| **puts >= TELLING_PUTS);
        telling.map(|(&epoch, _)| epoch).find(|&epoch| Some(epoch) > self.outdated)
    }

    /// Says whether all logs could be read, once that is known.
    fn read(&mut self, ctx: &mut Context, shard: ShardId) -> Option<bool> {
        while let Some(&start) = self.unread.last() {
            let reader = self.reader.get_or_insert_with(|| reader_of(ctx, start));
            match reader.next(ctx)? {
                Found::Batch(batch) => self.see(ctx, shard, &batch),
                Found::End | Found::Freed => (_, self.reader) = (self.unread.pop(), None),
                Found::Damaged | Found::Unsure if !reader.unasked.is_empty() => return None,
                Found::Damaged | Found::Unsure | Found::Lost => return Some(false),
            }
        }
        Some(true)
    }

    fn see(&mut self, ctx: &Context, shard: ShardId, batch: &Checked) {
        let shape = ctx.shard(shard).tables.shape();
        for entry in &batch.stored.entries {
            if let Entry::Update(update) = *entry
                && update.shard == shard
            {
                let slot = update.slot.placed(batch.at.segment, batch.at.offset);
                let is_outdated = !shape.fits(update.position, slot)
                    || shape.bucket_of(update.position) >= shape.buckets;
                *self.puts.entry(update.epoch).or_default() += u64::from(!slot.is_empty());
                self.outdated = self.outdated.max(is_outdated.then_some(update.epoch));
                for trace in &mut self.traces {
                    trace.see(Update { slot, ..update }, shape.fits(update.position, trace.slot));
                }
            }
        }
    }
}

/// Two replicas of a segment that is being written may differ, which would pass for damage.
fn reader_of(ctx: &Context, start: Address) -> LogReader {
    let reader = LogReader::new(&ctx.map, start, |server| ctx.pool.rank(server));
    let first = reader.servers().next();
    match ctx.map.segment(start.segment).and_then(|row| row.state.writer()) {
        Some(_) => reader.among(|server| Some(server) == first),
        None => reader,
    }
}

impl Disputes {
    pub fn need_a_search(&self) -> bool {
        self.open.values().any(|it| it.finding.is_none())
    }

    /// Reads on in the logs, and says whether any slot is still without a finding.
    pub fn search(&mut self, ctx: &mut Context, shard: ShardId) -> bool {
        let search = self.search.get_or_insert_with(|| {
            let new = self.open.iter().filter(|(_, it)| it.finding.is_none()).take(AT_ONCE);
            let traces = new.map(|(&position, it)| Trace::new(position, it.slot));
            let segments = ctx.map.all_segments();
            let unread =
                segments.map(|(segment, row)| Address { segment, born: row.born, offset: 0 });
            Box::new(Search {
                traces: traces.collect(),
                unread: unread.collect(),
                reader: None,
                outdated: None,
                puts: BTreeMap::new(),
            })
        });
        let is_wanted = search.traces.iter().any(|it| self.open.contains_key(&it.position));
        let is_complete = match is_wanted && ctx.map.is_marked(Mark::Uncleaned) {
            true => search.read(ctx, shard),
            false => Some(false),
        };
        let Some(is_complete) = is_complete else { return true };
        for trace in &search.traces {
            if let Some(it) = self.open.get_mut(&trace.position).filter(|it| it.slot == trace.slot)
            {
                let is_sure = !trace.may_have_ended_before(search.present());
                let finding = trace.finding(it.was_elsewhere, search.outdated);
                it.is_likely |= is_complete && finding == Finding::Live;
                let holds = is_complete && (is_sure || finding != Finding::Live);
                it.finding = Some(if holds { finding } else { Finding::Unknown });
            }
        }
        self.search = None;
        self.need_a_search()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acceptance_takes_a_table_only_if_the_other_alone_has_shown_damage() {
        let sides = [7, 8].map(|tag| Some(Slot::in_batch(tag, 0, 24, false)));
        let dispute = Dispute { sides, slot: Slot::LOST, ..Dispute::default() };
        assert_eq!([[false, true], [true, false]].map(|it| dispute.accepted(it)), sides);
        assert_eq!([[false; 2], [true; 2]].map(|it| dispute.accepted(it)), [None; 2]);
    }

    #[test]
    fn acceptance_keeps_no_key_that_may_be_a_stray_copy() {
        let slot = Slot::in_batch(7, 0, 24, false);
        let dispute =
            Dispute { sides: [Some(slot), Some(Slot::UNUSED)], slot, ..Dispute::default() };
        let flaws = [[false, false], [true, true], [true, false], [false, true]];
        assert_eq!(flaws.map(|it| dispute.accepted(it) == Some(slot)), [false, false, false, true]);
    }

    #[test]
    fn a_delete_at_any_position_of_earlier_tables_may_have_ended_a_slot() {
        let (shard, slot) = (ShardId(0), Slot::in_batch(7, 0, 24, false).with_version(1));
        let mut trace = Trace::new(2, slot);
        for (epoch, slot) in
            [(1, Slot::UNUSED.after(slot)), (2, slot), (4, Slot::UNUSED.after(slot))]
        {
            trace.see(Update { shard, epoch: Epoch(epoch), position: 99, slot }, false);
        }
        let presents = [Some(Epoch(4)), Some(Epoch(5)), None];
        assert_eq!(presents.map(|it| trace.may_have_ended_before(it)), [false, true, true]);
    }

    #[test]
    fn a_slot_is_live_only_if_no_logged_change_can_have_replaced_it() {
        let used = |tag, offset| Slot::in_batch(tag, offset, 24, false);
        let update = |epoch, position, slot: Slot, version| {
            let (shard, slot) = (ShardId(0), slot.with_version(version));
            Update { shard, epoch: Epoch(epoch), position, slot }
        };
        for (version, other, finding) in [
            (5, update(2, 3, used(8, 64), 6), Finding::Live),
            (5, update(2, 3, Slot::UNUSED, 5), Finding::Live),
            (5, update(2, 3, Slot::UNUSED, 8), Finding::Live),
            (5, update(2, 3, Slot::UNUSED, 6), Finding::Unknown),
            (5, update(2, 3, Slot::UNUSED, 7), Finding::Unknown),
            (6, update(2, 3, used(7, 64), 7), Finding::Unknown),
            (5, update(1, 4, Slot::UNUSED, 6), Finding::Live),
            (5, update(2, 1, Slot::UNUSED, 6), Finding::Unknown),
            (5, update(1, 1, Slot::UNUSED, 6), Finding::Stray),
            // Its version is damaged.
            (21, update(2, 3, Slot::UNUSED, 6), Finding::Unknown),
        ] {
            let slot = used(7, 0).with_version(version);
            let mut trace = Trace::new(2, slot);
            [other, update(1, 1, slot, 5)].into_iter().for_each(|it| trace.see(it, true));
            assert_eq!(trace.finding(true, None), finding, "{version} and {other:?}");
            if (version, other.position) == (5, 3) {
                assert_eq!(trace.finding(true, Some(other.epoch)), Finding::Live);
                trace.see(update(2, 3, used(8, 64), other.slot.version() - 1), true);
                assert_eq!(trace.finding(true, None), Finding::Live);
            }
        }
    }
}
