//! Which keys have *spilled* out of their homes into overflow buckets.
//!
//! Such a key takes a third round trip, unless its three buckets are read at once. Few keys spill, but a batch waits
//! for its last. So a reader that is surprised by one *sweeps* the overflow buckets, and keeps their tags
//! in a Bloom filter of half a bit for each key of the store. That only says what to read, and no answer rests on it.
//!
//! A sweep asks the owner for those tags if it can, since they are a hundredth of the buckets' bytes.

use std::collections::VecDeque;

use hotshard_format::ids::ShardId;
use hotshard_format::table::CELL_BYTES;
use hotshard_format::{BUCKET_BYTES, Fingerprint};
use hotshard_wire::prefetch::prefetch;

use crate::Host;
use crate::atlas::{Atlas, Row};
use crate::batch::Key;
use crate::parcels::{Parcels, Step};

/// The filter has a word for so many buckets. It errs for 0.4% of keys in a new table, and 4% in one that is due to grow.
const BUCKETS_FOR_WORD: usize = 36;
/// There is no filter if it would take more than one part in so many of the node's budget.
const BUDGET_SHARE: u64 = 16;
/// A sweep makes one request for so many keys that begin. It covers this many buckets of a table, or this many of an owner's index.
const KEYS_FOR_PAGE: usize = 128;
const TABLE_PAGE: u32 = 128;
const INDEX_PAGE: u32 = 1024;
/// A table is swept again after one surprise for so many overflow buckets.
const BUCKETS_FOR_SURPRISE: u32 = 32;

#[derive(Clone, Copy, Default)]
struct Sweep {
    /// While it is in the queue, how many buckets it has asked for.
    done: Option<u32>,
    /// Otherwise it is due after so many more surprises.
    surprises: u32,
    /// The owner did not have those buckets.
    shuns_owner: bool,
}

#[derive(Default)]
pub struct Spills {
    most_words: usize,
    /// Each shard has the same number, since the hash gives them all about as many keys.
    words: Vec<u64>,
    words_for_shard: usize,
    /// The filter is sized at the next surprise, so a node that looks nothing up has none.
    is_sized: bool,
    sweeps: Vec<Sweep>,
    queue: VecDeque<ShardId>,
    credit: usize,
}

impl Spills {
    pub fn new(memory_budget: u64) -> Self {
        let most_words = (memory_budget / BUDGET_SHARE) as usize / size_of::<u64>();
        Self { most_words, ..Self::default() }
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.words[..]) as u64
    }

    /// A fingerprint's word, and its three bits there.
    #[inline(always)]
    fn place(&self, of: Fingerprint) -> (usize, u64) {
        let (tag, words) = (of.tag(), self.words_for_shard);
        let bits = 1 << (tag % 64) | 1 << ((tag >> 6) % 64) | 1 << ((tag >> 12) % 64);
        (of.shard().index() * words + ((tag as usize * words) >> 32), bits)
    }

    #[inline(always)]
    pub fn prefetch(&self, of: Fingerprint) {
        self.words.get(self.place(of).0).into_iter().for_each(prefetch);
    }

    #[inline(always)]
    pub fn may_have(&self, of: Fingerprint) -> bool {
        let (word, bits) = self.place(of);
        self.words.get(word).is_some_and(|word| word & bits == bits)
    }

    fn add(&mut self, of: Fingerprint) {
        let (word, bits) = self.place(of);
        self.words.get_mut(word).into_iter().for_each(|word| *word |= bits);
    }

    fn clear(&mut self, shard: ShardId) {
        self.words[shard.index() * self.words_for_shard..][..self.words_for_shard].fill(0);
    }

    /// The shard has new tables.
    pub fn forget(&mut self, shard: ShardId) {
        self.is_sized = false;
        if let Some(sweep) = self.sweeps.get_mut(shard.index()) {
            *sweep = Sweep { done: sweep.done.and(Some(0)), ..Sweep::default() };
            self.clear(shard);
        }
    }

    /// This key was found outside its home, and the filter had not said so.
    #[cold]
    pub(crate) fn surprised(&mut self, atlas: &Atlas, of: Fingerprint) {
        if !std::mem::replace(&mut self.is_sized, true) {
            self.resize(atlas.size());
        }
        self.add(of);
        let Some(sweep) = self.sweeps.get_mut(of.shard().index()) else { return };
        if sweep.done.is_none() && sweep.surprises == 0 {
            sweep.done = Some(0);
            self.queue.push_back(of.shard());
        }
        sweep.surprises = sweep.surprises.saturating_sub(1);
    }

    /// Starts afresh if the tables have grown by a quarter, or shrunk by half.
    fn resize(&mut self, (shards, buckets): (usize, usize)) {
        let (wanted, had) = (buckets.div_ceil(BUCKETS_FOR_WORD), self.words_for_shard);
        if (had / 2..=had + had / 4).contains(&wanted) {
            return;
        }
        let shards = if wanted * shards <= self.most_words { shards } else { 0 };
        (self.words, self.words_for_shard) = (vec![0; wanted * shards], wanted);
        self.sweeps = vec![Sweep { done: Some(0), ..Sweep::default() }; shards];
        self.queue = (0..shards as u32).map(ShardId).collect();
    }

    /// Goes on with the sweeps, as far as so many more `keys` have paid for.
    #[inline]
    pub(crate) fn sweep(
        &mut self,
        host: &mut impl Host,
        atlas: &Atlas,
        parcels: &mut Parcels,
        keys: usize,
    ) {
        self.credit = (self.credit + keys).min(2 * KEYS_FOR_PAGE);
        while self.credit >= KEYS_FOR_PAGE
            && let Some(&shard) = self.queue.front()
        {
            self.credit -= KEYS_FOR_PAGE;
            let done = self.ask_for_page(host, shard, atlas.shard(shard), parcels);
            self.sweeps[shard.index()].done = done;
            self.queue.pop_front_if(|_| done.is_none());
        }
    }

    /// Says how far the shard's sweep has come, unless it has ended.
    fn ask_for_page(
        &mut self,
        host: &mut impl Host,
        shard: ShardId,
        row: &Row,
        parcels: &mut Parcels,
    ) -> Option<u32> {
        let (sweep, geometry) = (&mut self.sweeps[shard.index()], row.geometry());
        let (first, asks) = (geometry.homes() + sweep.done?, row.is_owned && !sweep.shuns_owner);
        if first == geometry.homes() {
            sweep.surprises = (geometry.buckets - first) / BUCKETS_FOR_SURPRISE;
            self.clear(shard);
        }
        let mut end = geometry.buckets.min(first + INDEX_PAGE);
        if !(asks && parcels.ask_for_tags(host, row.steward, shard, first..end)) {
            end = end.min(first + TABLE_PAGE);
            let table = parcels.choose(row.tables(), shard.0)?;
            let (offset, length) =
                (u64::from(first) * BUCKET_BYTES, (end - first) * BUCKET_BYTES as u32);
            parcels.read(
                table.server,
                [(table.offset + offset, length)],
                Key::NONE,
                Step::Sweep(shard),
            );
        }
        (end < geometry.buckets).then_some(end - geometry.homes())
    }

    /// A page will not come, so the next surprise begins another sweep.
    pub fn lost(&mut self, shard: ShardId) {
        self.sweeps.get_mut(shard.index()).into_iter().for_each(|sweep| sweep.surprises = 0);
    }

    /// Takes in an owner's reply.
    pub fn told(&mut self, shard: ShardId, tags: &[u8]) {
        if let ([], Some(sweep)) = (tags, self.sweeps.get_mut(shard.index())) {
            (sweep.shuns_owner, sweep.surprises) = (true, 0);
        }
        self.add_all::<{ size_of::<u32>() }>(shard, tags);
    }

    /// Takes in some of a table's overflow buckets.
    pub fn swept(&mut self, shard: ShardId, buckets: &[u8]) {
        self.add_all::<CELL_BYTES>(shard, buckets);
    }

    /// Each `N` bytes begin with a tag, or with zero.
    fn add_all<const N: usize>(&mut self, shard: ShardId, bytes: &[u8]) {
        for tag in bytes.as_chunks::<N>().0.iter().filter_map(|it| it.first_chunk()) {
            let tag = u32::from_le_bytes(*tag);
            (tag != 0).then(|| self.add(Fingerprint::new(shard, tag)));
        }
    }
}
