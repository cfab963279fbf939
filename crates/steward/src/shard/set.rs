//! The shards that this node stewards.

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::ids::ShardId;
use hotshard_format::table::positions_in;
use hotshard_wire::prefetch::{prefetch, prefetch_each, prefetch_span, prefetch_whole};

use super::index::prefetch_slots;
use super::{STRIDE, ShardState};
use crate::read::cache::Cached;

/// A pass over all shards asks for the state of the one that is this many further on.
const AHEAD: usize = 4;

/// The tags of a stride of requests, with their shards. Each loop over them loads only what the loop
/// before has asked for, and is so short that the processor overlaps its misses.
pub struct Ahead<'a>(ArrayVec<(&'a ShardState, u32), STRIDE>);

impl<'a> Ahead<'a> {
    /// Starts to load the slots that have the tags, the notes of their changes, and the cached records.
    #[inline]
    pub fn prefetch_searches(&self) {
        self.prefetch_buckets(|_| true);
    }

    /// The same for [sure](super::index::Index::find_sure) searches.
    #[inline]
    pub fn prefetch_homes(&self) {
        self.prefetch_buckets(|shard| shard.needs_all_buckets);
    }

    #[inline]
    fn prefetch_buckets(&self, needs_all: impl Fn(&ShardState) -> bool) {
        let mut places = ArrayVec::<_, { 3 * STRIDE }>::new();
        for &(shard, tag) in &self.0 {
            let (index, geometry) = (&shard.index, shard.index.geometry());
            let (home, others) = geometry.choices(tag);
            let mut add = |at: u32| places.push((index, positions_in(at..at + 1)));
            home.into_iter().for_each(&mut add);
            if home.is_none() || needs_all(shard) {
                others.into_iter().for_each(add);
            }
        }
        self.prefetch_changes();
        prefetch_slots(&places);
        self.prefetch_cached().iter().for_each(|cached| cached.record.prefetch());
    }

    /// The same for slots whose positions are known.
    #[inline]
    pub fn prefetch_positions(&self, positions: impl Iterator<Item = u32>) {
        let places =
            self.0.iter().zip(positions).map(|((shard, _), at)| (&shard.index, at..at + 1));
        self.prefetch_changes();
        prefetch_slots(&ArrayVec::<_, STRIDE>::from_iter(places));
        self.prefetch_cached();
    }

    #[inline]
    fn prefetch_changes(&self) {
        prefetch_each(self.0.iter().map(|(shard, tag)| shard.unpublished.stamps.addresses(*tag)));
    }

    /// Starts to load the tags' entries in the value caches.
    #[inline]
    fn prefetch_cached(&self) -> ArrayVec<&'a Cached, STRIDE> {
        // A branch on the filter would be mispredicted, which ends the overlap.
        let (mut likely, mut count) = ([0; STRIDE], 0);
        for (at, (shard, tag)) in self.0.iter().enumerate() {
            likely[count] = at;
            count += usize::from(shard.cache.may_have(*tag));
        }
        let found = likely[..count].iter().filter_map(|&at| self.0[at].0.cache.get(self.0[at].1));
        found.inspect(|cached| prefetch_whole::<Cached>(cached)).collect()
    }
}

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

    /// Starts to load the address of the shard's state.
    #[inline]
    pub fn prefetch_address(&self, id: ShardId) {
        self.by_id.get(id.index()).into_iter().for_each(prefetch);
    }

    /// Starts to load what up to [`STRIDE`] lookups read of their shards' own state.
    #[inline]
    pub fn prefetch_for_lookups(&self, keys: impl Iterator<Item = Fingerprint>) -> Ahead<'_> {
        self.prefetch(keys, ShardState::FOR_LOOKUP)
    }

    #[inline]
    pub fn prefetch_for_writes(&self, keys: impl Iterator<Item = Fingerprint>) -> Ahead<'_> {
        self.prefetch(keys, ShardState::FOR_WRITE)
    }

    #[inline]
    fn prefetch(&self, keys: impl Iterator<Item = Fingerprint>, bytes: usize) -> Ahead<'_> {
        let mut ahead = Ahead(ArrayVec::new());
        ahead.0.extend(keys.filter_map(|of| Some((self.get(of.shard())?, of.tag()))));
        for &(shard, _) in &ahead.0 {
            prefetch_span(std::ptr::from_ref(shard).cast(), bytes);
        }
        ahead
    }

    pub fn all(&self) -> impl Iterator<Item = &ShardState> {
        self.ids.iter().filter_map(|&id| self.get(id))
    }

    pub fn into_all(self) -> impl Iterator<Item = Box<ShardState>> {
        self.by_id.into_iter().flatten()
    }

    pub fn for_each(&mut self, mut visit: impl FnMut(&mut ShardState)) {
        for (at, id) in self.ids.iter().enumerate() {
            self.ids.get(at + 2 * AHEAD).into_iter().for_each(|&it| self.prefetch_address(it));
            self.ids
                .get(at + AHEAD)
                .and_then(|&it| self.get(it))
                .into_iter()
                .for_each(prefetch_whole);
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
