//! What a steward keeps for one of its shards.

pub mod bequests;
pub mod custody;
pub mod fetch;
mod forecast;
pub mod fresh;
mod growth;
pub mod index;
pub mod load;
#[cfg(test)]
mod mending_tests;
pub mod rebuild;
mod reconcile;
pub mod renew;
pub mod reshape;
#[cfg(test)]
mod restoring_tests;
mod run;
mod set;
mod size;
mod stage;
mod tag_table;
mod tally;
pub mod unclaimed;
pub mod walk;

use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::Moment;
use hotshard_map::{Mark, Shard, ShardLoad};
use rustc_hash::{FxHashMap, FxHashSet};

use self::custody::Custody;
use self::index::Index;
use self::rebuild::Rebuild;
use self::reconcile::Mends;
use self::renew::Renewal;
pub use self::set::{Ahead, Shards};
use self::size::Sparseness;
use self::stage::Stage;
use self::tag_table::TagTable;
use self::unclaimed::Latest;
use super::log::changes::Logged;
use super::read::cache::Cache;
use super::upkeep::census::Census;
use super::upkeep::clean::Cleaning;
use super::upkeep::slack::Slack;
use super::write::ids::Histories;

/// The number of requests whose cache misses overlap.
pub const STRIDE: usize = 32;

/// The public fields belong to the parts that answer, write and clean. The rest is the shard's own life.
///
/// The fields lie in order of use, so that a request has few cache lines to load: first those that
/// every lookup reads, then those of a write.
#[repr(C, align(64))]
pub struct ShardState {
    pub cache: Cache,
    pub load: ShardLoad,
    pub id: ShardId,
    /// Key queues that are to relocate or expire a record.
    pub in_upkeep: u32,
    /// Those of them that the cleaner has asked. While keys keep expiring, the rest never all end.
    pub relocating: u32,
    pub index: Index,
    pub epoch: Epoch,
    stage: Stage,
    /// The previous steward has said that it answers no more.
    released: bool,
    /// Its last change could not have done with its home bucket alone, and so the next is unlikely to.
    pub needs_all_buckets: bool,
    rebuild: Option<Box<Rebuild>>,
    unpublished: Unpublished,
    pub histories: Histories,
    pub census: Census,
    pub slack: Slack,
    /// The birth of the tables that `index` mirrors.
    born: MapVersion,
    loading: Loading,
    custody: Custody,
    fill: Fill,
    pub cleaning: Cleaning,
    pub latest: Latest,
    /// The fetches that wait for a proof, by its number.
    unproven: FxHashMap<u64, fetch::Unproven>,
    mends: Mends,
    pub renewal: Renewal,
    /// A record may have an expiry time and no timer.
    pub lacks_timers: bool,
    /// The reaper has been over all of it since it came here.
    pub was_walked: bool,
}

#[derive(Default)]
struct Loading {
    /// The whole index is to be loaded and kept.
    keep: bool,
    /// The next page to load.
    cursor: u32,
    /// The tables are lost, and an operator has accepted that. What is not in memory is taken for empty.
    forfeit: bool,
    /// From when that has begun: the tags whose cached records have no slot yet.
    slotless: Option<FxHashSet<u32>>,
}

/// What writes have shown of the room in the tables.
#[derive(Default)]
struct Fill {
    /// An insert has found little room.
    crowded: bool,
    /// Keys have left the places that they had in the last tables of this size.
    reordered: bool,
    /// A write has found no slot.
    full: bool,
    /// The size of the last draft that did not hold all keys, or zero.
    too_small: u32,
    /// The vacancies taken since the last review.
    inserts: u32,
    sparse: Sparseness,
}

/// What the shard has in the log.
#[derive(Default)]
struct Unpublished {
    /// The tags that have a change there, each with the earliest stamp of its writes, and its batch.
    stamps: TagTable<(Moment, BatchNumber)>,
    /// Empty slots that logged changes will fill.
    reserved: FxHashSet<u32>,
    /// The shard has nothing in the log once the batches before this are finished.
    needed: BatchNumber,
}

impl ShardState {
    /// How many of its first bytes a lookup reads, and a write.
    const FOR_LOOKUP: usize = std::mem::offset_of!(Self, index) + Index::FOR_SEARCH;
    const FOR_WRITE: usize = std::mem::offset_of!(Self, born);

    pub(super) fn new(id: ShardId, row: &Shard, released: bool) -> Self {
        Self {
            id,
            epoch: row.epoch,
            stage: Stage::Serving,
            released,
            needs_all_buckets: false,
            born: row.tables.born,
            index: Index::new(row.tables.geometry()),
            loading: Loading::default(),
            custody: Custody::default(),
            fill: Fill::default(),
            rebuild: None,
            unpublished: Unpublished::default(),
            cache: Cache::default(),
            histories: Histories::default(),
            census: Census::default(),
            slack: Slack::default(),
            cleaning: Cleaning::default(),
            latest: Latest::default(),
            unproven: FxHashMap::default(),
            mends: Mends::default(),
            renewal: Renewal::default(),
            in_upkeep: 0,
            relocating: 0,
            lacks_timers: true,
            was_walked: false,
            load: ShardLoad { shard: id, ..ShardLoad::default() },
        }
    }

    /// Whether everyone who could answer for the shard from an older state has stopped.
    pub fn barriers_passed(&self, ctx: &Context) -> bool {
        let (row, globals) = (ctx.shard(self.id), &ctx.map.globals);
        (self.released || row.handed_over <= globals.settled || !upheld(Rule::Barrier))
            && (row.retabled <= ctx.floor() || !upheld(Rule::PublishAfterFloor))
    }

    /// A slot that is wiped in unwritten tables would pass for an unused one, so those must have no key.
    #[inline]
    pub fn takes_writes(&self, ctx: &Context) -> bool {
        let is_marked = || !ctx.map.is_written(self.id) || self.must_stay_as_bequeathed(ctx);
        self.may_change(ctx) && (ctx.map.marks.is_empty() || !is_marked())
    }

    /// Whether nothing keeps this steward from changing the shard's keys or its row.
    #[inline]
    fn may_change(&self, ctx: &Context) -> bool {
        !self.is_frozen() && ctx.may_answer() && self.barriers_passed(ctx)
    }

    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.stage.is_frozen()
    }

    #[inline]
    pub fn grants_copies(&self) -> bool {
        self.stage.is_serving() && !self.loading.forfeit && !self.renewal.forfeits
    }

    /// The shard has nothing in the log once the batches before this are finished.
    pub fn needed(&self) -> BatchNumber {
        self.unpublished.needed
    }

    #[inline]
    pub fn born(&self) -> MapVersion {
        self.born
    }

    /// The memory that its index takes, with that of a rebuild.
    pub fn index_bytes(&self) -> u64 {
        self.index.bytes() + self.rebuild.as_ref().map_or(0, |rebuild| rebuild.bytes())
    }

    /// Takes what is not in memory for empty, if the tables of this epoch are lost. Lost slots are deleted.
    pub fn forfeit(&mut self, ctx: &Context, epoch: Epoch) {
        self.loading.forfeit |= self.epoch == epoch && self.has_no_source(ctx);
        // Cached keys get other places, and only a new size makes the scans that are under way begin again.
        self.fill.reordered |=
            self.loading.forfeit && self.index.keys().is_none() && self.cache.bytes > 0;
        self.fill.crowded |= self.fill.reordered;
        // This order can overtake the map that has the acceptance.
        self.renewal.forfeits |= self.epoch == epoch
            && ctx.map.feed.is_guarded()
            && ctx.map.is_marked(Mark::LostSlots(self.id));
    }

    /// Whether no key has left the place that it had in the last tables of this size.
    pub fn is_in_order(&self) -> bool {
        self.loading.slotless.is_none() && !self.fill.reordered
    }

    /// Whether keys that were only cached have yet to get their slots in forfeit tables.
    pub fn is_restoring(&self) -> bool {
        self.loading.slotless.as_ref().is_some_and(|tags| !tags.is_empty())
    }

    /// Whether this tag's cached record is one of those.
    #[inline]
    pub fn is_slotless(&self, tag: u32) -> bool {
        self.loading.slotless.as_ref().is_some_and(|tags| tags.contains(&tag))
    }

    /// Counts such a record as lost with the tables.
    pub fn give_up_slotless(&mut self, ctx: &mut Context, tag: u32) {
        self.cache.remove(ctx, Fingerprint::new(self.id, tag));
        self.loading.slotless.iter_mut().for_each(|tags| _ = tags.remove(&tag));
    }

    /// An empty slot for a new record with this tag, and its position.
    pub fn vacancy(&mut self, tag: u32) -> Option<(u32, Slot)> {
        let vacancy =
            self.index.vacancy(tag, |position| self.unpublished.reserved.contains(&position));
        self.fill.crowded |= vacancy.is_none_or(|(_, _, is_crowded)| is_crowded);
        self.fill.full |= vacancy.is_none();
        self.fill.inserts += u32::from(vacancy.is_some());
        vacancy.map(|(position, slot, _)| (position, slot))
    }

    /// Whether the tag has a change that is logged and not published.
    #[inline]
    pub fn is_changing(&self, tag: u32) -> bool {
        self.logged_stamp(tag).is_some()
    }

    /// The earliest stamp of the writes in that change.
    #[inline]
    pub fn logged_stamp(&self, tag: u32) -> Option<Moment> {
        self.unpublished.stamps.get(tag).map(|(stamp, _)| stamp)
    }

    #[inline]
    pub fn logged_in(&self, tag: u32) -> Option<BatchNumber> {
        self.unpublished.stamps.get(tag).map(|(_, batch)| batch)
    }

    /// Takes note that a change of this slot is in `batch`.
    #[inline]
    pub fn note_logged(
        &mut self,
        (tag, stamp): (u32, Moment),
        (position, old): (u32, Slot),
        batch: BatchNumber,
    ) {
        let is_only = self.unpublished.stamps.insert(tag, (stamp, batch));
        assert!(is_only, "a fingerprint has one change in the log at a time");
        self.index.pin(position, batch);
        self.slack.forget(tag);
        self.needs_all_buckets = old.proof().is_none() || old.is_expiring();
        self.unpublished.needed = self.unpublished.needed.max(batch.next());
        if old.is_empty() {
            self.unpublished.reserved.insert(position);
        }
    }

    pub fn shrink(&mut self) {
        let Unpublished { stamps, reserved, .. } = &mut self.unpublished;
        stamps.shrink();
        reserved.shrink_to(reserved.capacity() / 2);
    }

    /// Puts a committed change in the index.
    #[inline]
    pub fn publish(&mut self, logged: &Logged) {
        self.unpublished.stamps.remove(logged.of.tag());
        self.index.set(logged.position, logged.new);
        if logged.old.is_empty() {
            self.unpublished.reserved.remove(&logged.position);
            self.loading.slotless.iter_mut().for_each(|tags| _ = tags.remove(&logged.new.tag()));
        }
        if let Some(rebuild) = &mut self.rebuild {
            rebuild.mirror(
                (self.index.page_of(logged.position), logged.position),
                logged.old,
                logged.new,
            );
        }
    }

    /// Its counts agree with the `changes` that it has in the log, and with a recount.
    pub fn audit(&self, changes: &[(BatchNumber, &Logged)], in_upkeep: usize) {
        let Unpublished { stamps, reserved, needed } = &self.unpublished;
        let inserts = changes.iter().filter(|(_, change)| change.old.is_empty());
        assert_eq!(*reserved, inserts.map(|(_, change)| change.position).collect());
        assert!(changes.iter().all(|(batch, it)| batch < needed && self.is_changing(it.of.tag())));
        assert_eq!(stamps.len(), changes.len());
        assert_eq!(self.in_upkeep as usize, in_upkeep);
        assert!(self.relocating <= self.in_upkeep);
        assert_eq!(self.cache.bytes, self.cache.recount());
        assert_eq!(self.histories.bytes(), self.histories.recount());
    }
}
