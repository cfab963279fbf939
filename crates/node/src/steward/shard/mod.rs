//! What a steward keeps for one of its shards.

pub mod growth;
pub mod index;
pub mod load;
pub mod rebuild;
pub mod reshape;
pub mod tally;
pub mod walk;

use arrayvec::ArrayVec;
use hotshard_format::ids::{BatchNumber, Epoch, MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::buckets_of;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_map::{Shard, ShardLoad};
use hotshard_wire::prefetch::{prefetch, prefetch_whole};
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::pool::{Purpose, Unreadable};
use crate::steward::Waiter;
use crate::steward::read::cache::Cache;
use crate::steward::shard::index::{Index, Search};
use crate::steward::shard::rebuild::Rebuild;
use crate::steward::shard::reshape::{Advised, Frozen};
use crate::steward::upkeep::clean::Cleaning;
use crate::steward::write::ids::Histories;

pub const STRIDE: usize = 32;

pub struct ShardState {
    pub id: ShardId,
    pub epoch: Epoch,
    /// The birth of the tables that `index` mirrors.
    pub born: MapVersion,
    pub index: Index,
    /// The whole index is to be loaded and kept.
    pub keep: bool,
    /// The next page to load.
    pub load_cursor: u32,
    pub cache: Cache,
    pub histories: Histories,
    /// Empty slots that logged writes will fill.
    pub reserved: FxHashSet<u32>,
    /// The shard has nothing in the log once the batches before this are finished.
    pub needed: BatchNumber,
    /// The previous steward has said that it answers no more.
    pub released: bool,
    /// Logged writes that direct readers may see before this node does.
    pub exposed: u32,
    /// Its tables are lost, and an operator has accepted that. What is not in memory is taken for empty.
    pub forfeit: bool,
    /// A bucket is full.
    pub crowded: bool,
    /// A write has found no slot.
    pub full: bool,
    /// The vacancies taken since the last review.
    pub inserts: u32,
    pub advised: Option<Advised>,
    pub frozen: Option<Frozen>,
    pub rebuild: Option<Box<Rebuild>>,
    pub cleaning: Cleaning,
    /// Key queues that are to relocate or expire a record.
    pub in_upkeep: u32,
    /// A slot may be expiring.
    pub may_expire: bool,
    pub load: ShardLoad,
}

impl ShardState {
    pub fn new(id: ShardId, row: &Shard) -> Self {
        Self {
            id,
            epoch: row.epoch,
            born: row.tables.born,
            index: Index::new(row.tables.buckets),
            keep: false,
            load_cursor: 0,
            cache: Cache::default(),
            histories: Histories::default(),
            reserved: FxHashSet::default(),
            needed: BatchNumber(0),
            released: false,
            exposed: 0,
            forfeit: false,
            crowded: false,
            full: false,
            inserts: 0,
            advised: None,
            frozen: None,
            rebuild: None,
            cleaning: Cleaning::default(),
            in_upkeep: 0,
            may_expire: true,
            load: ShardLoad { shard: id, ..ShardLoad::default() },
        }
    }

    /// Whether everyone who could answer for the shard from an older state has stopped.
    pub fn barriers_passed(&self, ctx: &Context) -> bool {
        let (row, settled) = (ctx.shard(self.id), ctx.map.globals.settled);
        // A direct reader relies on the pair lease of the steward that its own map names.
        let released =
            self.released && !(ctx.has_direct_readers(self.id) && upheld(Rule::DirectLease));
        (released || row.handed_over <= settled) && row.retabled <= settled
            || !upheld(Rule::Barrier)
    }

    #[inline]
    pub fn takes_writes(&self, ctx: &Context) -> bool {
        self.frozen.is_none() && ctx.may_answer() && self.barriers_passed(ctx)
    }

    /// Reads the two buckets of a tag from the primary table.
    pub fn fetch_buckets(
        &self,
        ctx: &mut Context,
        of: Fingerprint,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        let ranges = buckets_of(of.tag(), self.index.buckets()).map(|bucket| bucket..bucket + 1);
        self.fetch(ctx, ranges, Purpose::Buckets { of, epoch: self.epoch, page: None, waiter })
    }

    pub fn fetch_page(
        &self,
        ctx: &mut Context,
        page: u32,
        waiter: Waiter,
    ) -> Result<(), Unreadable> {
        let of = Fingerprint::new(self.id, 0);
        let purpose = Purpose::Buckets { of, epoch: self.epoch, page: Some(page), waiter };
        self.fetch(ctx, [self.index.page_range(page)], purpose)
    }

    fn fetch<const N: usize>(
        &self,
        ctx: &mut Context,
        ranges: [std::ops::Range<u32>; N],
        purpose: Purpose,
    ) -> Result<(), Unreadable> {
        let tables = &ctx.shard(self.id).tables;
        let missing = if tables.are_lost() { Unreadable::Lost } else { Unreadable::ForNow };
        let primary = *tables.copies.first().ok_or(missing)?;
        let reads = ranges.map(|range| Verb::Read {
            offset: primary.offset + u64::from(range.start) * BUCKET_BYTES,
            length: range.len() as u32 * BUCKET_BYTES as u32,
        });
        ctx.pool.send(primary.server, &reads, purpose).then_some(()).ok_or(Unreadable::ForNow)
    }
}

/// The shards that this node stewards.
#[derive(Default)]
pub struct Shards {
    by_id: Vec<Option<Box<ShardState>>>,
    /// In no particular order.
    pub ids: Vec<ShardId>,
}

impl Shards {
    #[inline]
    pub fn get(&self, id: ShardId) -> Option<&ShardState> {
        self.by_id.get(id.index())?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, id: ShardId) -> Option<&mut ShardState> {
        self.by_id.get_mut(id.index())?.as_deref_mut()
    }

    /// Overlaps the cache misses of up to [`STRIDE`] searches that are about to be made.
    #[inline]
    pub fn prefetch(&self, searches: impl Iterator<Item = Fingerprint>) {
        let mut held = ArrayVec::<_, STRIDE>::new();
        held.extend(searches.filter_map(|of| Some((self.get(of.shard())?, of.tag()))));
        held.iter().for_each(|(held, tag)| held.index.prefetch_pages(*tag));
        let mut searches = ArrayVec::<_, STRIDE>::new();
        searches.extend(held.iter().filter_map(|(held, tag)| held.index.search(*tag)));
        held.iter().for_each(|(held, tag)| held.cache.prefetch(*tag));
        searches.iter().for_each(Search::prefetch_slots);
    }

    /// Starts to load what a lookup reads of the shard's own state.
    #[inline]
    pub fn prefetch_held(&self, id: ShardId) {
        if let Some(held) = self.get(id) {
            prefetch(&held.index);
            prefetch_whole(&held.cache);
            prefetch(&held.load);
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &ShardState> {
        self.ids.iter().filter_map(|&id| self.get(id))
    }

    pub fn for_each(&mut self, mut visit: impl FnMut(&mut ShardState)) {
        for id in &self.ids {
            self.by_id[id.index()].as_deref_mut().map(&mut visit);
        }
    }

    pub fn insert(&mut self, held: ShardState) {
        let id = held.id;
        self.by_id.resize_with(self.by_id.len().max(id.index() + 1), || None);
        self.by_id[id.index()] = Some(Box::new(held));
        self.ids.push(id);
    }

    pub fn remove(&mut self, id: ShardId) -> Option<Box<ShardState>> {
        self.ids.retain(|held| *held != id);
        self.by_id[id.index()].take()
    }
}
