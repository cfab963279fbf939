//! The shards that this node stewards.

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::ids::ShardId;
use hotshard_wire::prefetch::{prefetch, prefetch_whole};

use super::index::Search;
use super::{STRIDE, ShardState};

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
        let mut shards = ArrayVec::<_, STRIDE>::new();
        shards.extend(searches.filter_map(|of| Some((self.get(of.shard())?, of.tag()))));
        shards.iter().for_each(|(shard, tag)| shard.index.prefetch_pages(*tag));
        let mut searches = ArrayVec::<_, STRIDE>::new();
        searches.extend(shards.iter().filter_map(|(shard, tag)| shard.index.search(*tag)));
        shards.iter().for_each(|(shard, tag)| shard.cache.prefetch(*tag));
        searches.iter().for_each(Search::prefetch_slots);
    }

    /// Starts to load what a lookup reads of the shard's own state.
    #[inline]
    pub fn prefetch_state(&self, id: ShardId) {
        if let Some(shard) = self.get(id) {
            prefetch(&shard.index);
            prefetch_whole(&shard.cache);
            prefetch(&shard.load);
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

    pub fn insert(&mut self, shard: ShardState) {
        let id = shard.id;
        self.by_id.resize_with(self.by_id.len().max(id.index() + 1), || None);
        self.by_id[id.index()] = Some(Box::new(shard));
        self.ids.push(id);
    }

    pub fn remove(&mut self, id: ShardId) -> Option<Box<ShardState>> {
        self.ids.retain(|other| *other != id);
        self.by_id[id.index()].take()
    }
}
