//! The part of a shard's table that its steward has in memory.
//!
//! A bucket that is here is the truth: it shows every visible write, written back or not. One that
//! is not here has no write outstanding, so the primary table is the truth. An owner loads all pages
//! and keeps them; other stewards fetch buckets as writes need them, and soon drop them.

use std::collections::BTreeSet;

use hotshard_format::BUCKET_BYTES;
use hotshard_format::cell::Cell;
use hotshard_format::ids::BatchNumber;
use hotshard_format::slot::{BUCKET_SLOTS, Slot, buckets_of};
use hotshard_wire::prefetch::{prefetch, prefetch_span, prefetch_whole};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use wide::i32x4;

use crate::steward::shard::tally::Tally;

/// The number of buckets that are loaded, walked and written together.
pub const PAGE_BUCKETS: u32 = 64;
pub const PAGE_BYTES: u64 = PAGE_BUCKETS as u64 * BUCKET_BYTES;
/// In pages. This is 4 MiB, and takes tens of microseconds.
const FREED_AT_ONCE: usize = 256;
/// A walk asks for the bucket that is this many further on.
const WALK_AHEAD: usize = 8;
const SLOTS: u32 = BUCKET_SLOTS as u32;

/// The slots that have one tag, each with its position in the table.
pub type Candidates = SmallVec<[(u32, Slot); 1]>;

/// The tags fill one cache line, so a search reads the other three only where a tag matches.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u32; BUCKET_SLOTS],
    rest: [[u32; 3]; BUCKET_SLOTS],
}

impl Bucket {
    /// The cells have been [checked](super::fetch).
    fn decode(bytes: &[u8]) -> Self {
        let mut bucket = Self::default();
        Cell::all_in(bytes).enumerate().for_each(|(at, cell)| bucket.set(at, cell.unchecked()));
        bucket
    }

    #[inline]
    fn get(&self, at: usize) -> Slot {
        let [a, b, c] = self.rest[at].map(u128::from);
        Slot::from_bits(u128::from(self.tags[at]) | a << 32 | b << 64 | c << 96)
    }

    #[inline]
    fn set(&mut self, at: usize, slot: Slot) {
        self.tags[at] = slot.tag();
        self.rest[at] = [32, 64, 96].map(|shift| (slot.bits() >> shift) as u32);
    }

    /// One bit for each slot with this tag.
    #[inline]
    fn matches(&self, tag: u32) -> u32 {
        let (quads, wanted) = (self.tags.as_chunks::<4>().0, i32x4::splat(tag.cast_signed()));
        let mask = |quad: &[u32; 4]| {
            i32x4::from_array(quad.map(u32::cast_signed)).simd_eq(wanted).to_bitmask()
        };
        quads.iter().rev().fold(0, |all, quad| all << 4 | mask(quad))
    }

    fn keys(&self) -> u32 {
        SLOTS - self.matches(0).count_ones()
    }
}

#[inline]
fn bits(mut mask: u32) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let at = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(at)
    })
}

/// A search whose tags are on their way to the processor's cache.
pub struct Search<'a> {
    tag: u32,
    buckets: [&'a Bucket; 2],
}

impl Search<'_> {
    /// Starts to bring in the rest of the slots that match.
    #[inline]
    pub fn prefetch_slots(&self) {
        let both = self.buckets[0].matches(self.tag) | self.buckets[1].matches(self.tag) << SLOTS;
        let at = both.trailing_zeros() % (2 * SLOTS);
        let rest = &self.buckets[(at / SLOTS) as usize].rest[(at % SLOTS) as usize];
        prefetch(&rest[0]);
        prefetch(&rest[2]);
    }
}

/// Buckets in memory, which may be dropped once the log has finished the batches before `needed`.
struct Resident<T> {
    buckets: T,
    needed: BatchNumber,
}

type Page = Resident<Box<[Bucket]>>;

#[repr(C)]
pub struct Index {
    pages: Vec<Option<Page>>,
    /// The positions of the lost slots that have been seen, whether or not their buckets are still here.
    lost: BTreeSet<u32>,
    buckets: u32,
    /// The number of buckets in `pages`, and of the keys in them.
    paged: u32,
    keys: u32,
    pub tally: Tally,
    /// Single buckets whose pages are not here.
    loose: FxHashMap<u32, Resident<Box<Bucket>>>,
    /// Those of the `lost` that are only [awaited](Slot::is_awaited).
    awaited: BTreeSet<u32>,
    /// How often a slot has come to be awaited.
    pub awaitings: u32,
}

impl Index {
    /// How many of its first bytes a search of a page reads.
    pub const FOR_SEARCH: usize = std::mem::offset_of!(Self, paged);

    /// An index of a table of this size, with nothing in memory.
    pub fn new(buckets: u32) -> Self {
        let pages = (0..buckets.div_ceil(PAGE_BUCKETS)).map(|_| None).collect();
        let tally = Tally::new(buckets.div_ceil(PAGE_BUCKETS));
        let (loose, lost, awaited) = Default::default();
        Self { buckets, pages, lost, loose, paged: 0, keys: 0, tally, awaited, awaitings: 0 }
    }

    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    pub fn pages(&self) -> u32 {
        self.pages.len() as u32
    }

    pub fn absent_pages(&self) -> u32 {
        (self.buckets - self.paged).div_ceil(PAGE_BUCKETS)
    }

    pub fn bytes(&self) -> u64 {
        (u64::from(self.paged) + self.loose.len() as u64) * BUCKET_BYTES
    }

    /// The number of keys, if the whole table is here.
    pub fn keys(&self) -> Option<u32> {
        (self.paged == self.buckets).then_some(self.keys)
    }

    pub fn has_page(&self, page: u32) -> bool {
        self.pages[page as usize].is_some()
    }

    pub fn has_bucket(&self, at: u32) -> bool {
        self.bucket(at).is_some()
    }

    /// The positions of the lost slots that have been seen in these buckets.
    pub fn lost_in(&self, buckets: std::ops::Range<u32>) -> impl Iterator<Item = u32> {
        self.lost.range(buckets.start * SLOTS..buckets.end * SLOTS).copied()
    }

    pub fn has_lost_slots(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Whether a slot is lost for good, and not only awaited.
    pub fn has_lost_for_good(&self) -> bool {
        self.lost.len() > self.awaited.len()
    }

    pub fn awaited(&self) -> impl ExactSizeIterator<Item = u32> {
        self.awaited.iter().copied()
    }

    pub fn awaits_in(&self, buckets: std::ops::Range<u32>) -> bool {
        self.awaited.range(buckets.start * SLOTS..buckets.end * SLOTS).next().is_some()
    }

    /// Puts what has been found out in place of a slot that was awaited.
    pub fn settle(&mut self, position: u32, slot: Slot) {
        match self.has_bucket(position / SLOTS) {
            true => self.set(position, slot),
            false => self.note_loss(position, slot),
        }
    }

    /// Takes note of whether the slot that has come to this position is lost.
    #[inline]
    pub fn note_loss(&mut self, position: u32, slot: Slot) {
        if slot.is_lost() {
            self.lost.insert(position);
        } else if self.has_lost_slots() {
            self.lost.remove(&position);
        } else {
            return;
        }
        let is_new = slot.is_awaited() && self.awaited.insert(position);
        self.awaitings += u32::from(is_new);
        if is_new || !slot.is_awaited() && self.awaited.remove(&position) {
            self.count_page(page_of(position));
        }
    }

    fn count_page(&mut self, page: u32) {
        if !self.has_page(page) || self.awaits_in(self.page_range(page)) {
            return self.tally.forget(page);
        }
        let keys = self.used_slots(page).filter(|slot| slot.is_visible()).count();
        self.tally.learn(page, keys as u32);
    }

    /// The buckets that a page holds.
    pub fn page_range(&self, page: u32) -> std::ops::Range<u32> {
        page * PAGE_BUCKETS..((page + 1) * PAGE_BUCKETS).min(self.buckets)
    }

    #[inline]
    fn bucket(&self, at: u32) -> Option<&Bucket> {
        match &self.pages[(at / PAGE_BUCKETS) as usize] {
            Some(page) => Some(&page.buckets[(at % PAGE_BUCKETS) as usize]),
            None => self.loose.get(&at).map(|loose| &*loose.buckets),
        }
    }

    fn bucket_mut(&mut self, at: u32) -> (&mut Bucket, &mut BatchNumber) {
        match &mut self.pages[(at / PAGE_BUCKETS) as usize] {
            Some(page) => (&mut page.buckets[(at % PAGE_BUCKETS) as usize], &mut page.needed),
            None => {
                let loose = self.loose.get_mut(&at).expect("a bucket stays while it is needed");
                (&mut loose.buckets, &mut loose.needed)
            }
        }
    }

    /// The tag's buckets with their numbers, if they are here.
    #[inline]
    fn pair(&self, tag: u32) -> Option<impl Iterator<Item = (u32, &Bucket)>> {
        let [first, second] = buckets_of(tag, self.buckets);
        let both = [(first, self.bucket(first)?), (second, self.bucket(second)?)];
        Some(both.into_iter().take(1 + usize::from(first != second)))
    }

    /// Starts to bring in the addresses of the tag's buckets.
    #[inline]
    pub fn prefetch_pages(&self, tag: u32) {
        for bucket in buckets_of(tag, self.buckets) {
            prefetch_whole(&self.pages[(bucket / PAGE_BUCKETS) as usize]);
        }
    }

    /// Starts to bring in the address of the bucket with this position.
    #[inline]
    pub fn prefetch_page(&self, position: u32) {
        self.pages.get(page_of(position) as usize).into_iter().for_each(prefetch_whole);
    }

    /// Starts to bring in the slot at a position, and the tags beside it.
    #[inline]
    pub fn prefetch_slot(&self, position: u32) {
        if let Some(bucket) = self.bucket(position / SLOTS) {
            prefetch(&bucket.tags);
            prefetch_whole(&bucket.rest[(position % SLOTS) as usize]);
        }
    }

    /// Starts to bring the tags of the tag's buckets into the processor's cache.
    #[inline]
    pub fn search(&self, tag: u32) -> Option<Search<'_>> {
        let [first, second] = buckets_of(tag, self.buckets);
        let buckets = [self.bucket(first)?, self.bucket(second)?];
        buckets.iter().for_each(|bucket| prefetch(&bucket.tags));
        Some(Search { tag, buckets })
    }

    /// The slots with this tag, and then the lost ones that may have had it, if its buckets are here.
    #[inline]
    pub fn find(&self, tag: u32) -> Option<Candidates> {
        let numbers = buckets_of(tag, self.buckets);
        let buckets = [self.bucket(numbers[0])?, self.bucket(numbers[1])?];
        // One mask for both, so that no branch depends on which bucket has the tag.
        let second = buckets[1].matches(tag) * u32::from(numbers[0] != numbers[1]);
        let mut found = Candidates::new();
        for bit in bits(buckets[0].matches(tag) | second << SLOTS) {
            let (which, at) = ((bit / SLOTS) as usize % 2, bit % SLOTS);
            found.push((numbers[which] * SLOTS + at, buckets[which].get(at as usize)));
        }
        if self.has_lost_slots() {
            self.add_lost(tag, &mut found);
        }
        Some(found)
    }

    #[cold]
    fn add_lost(&self, tag: u32, found: &mut Candidates) {
        for (number, bucket) in self.pair(tag).into_iter().flatten() {
            let all = (0..SLOTS).map(|at| (number * SLOTS + at, bucket.get(at as usize)));
            found.extend(all.filter(|(_, slot)| slot.is_lost() && slot.tag() != tag));
        }
    }

    /// An empty slot in the emptier of the tag's buckets that is not `reserved`, and whether it is
    /// that bucket's last.
    pub fn vacancy(&self, tag: u32, reserved: impl Fn(u32) -> bool) -> Option<(u32, Slot, bool)> {
        let free = self.pair(tag)?.map(|(number, bucket)| {
            let mut mask = bucket.matches(0);
            bits(mask).filter(|at| reserved(number * SLOTS + at)).for_each(|at| mask ^= 1 << at);
            (number, bucket, mask)
        });
        let (number, bucket, mask) = free.min_by_key(|&(_, _, mask)| mask.count_zeros())?;
        let at = bits(mask).next()?;
        Some((number * SLOTS + at, bucket.get(at as usize), mask.count_ones() == 1))
    }

    /// Keeps the bucket with this position in memory until the log has finished `batch`.
    pub fn pin(&mut self, position: u32, batch: BatchNumber) {
        let needed = self.bucket_mut(position / SLOTS).1;
        *needed = batch.next().max(*needed);
    }

    pub fn set(&mut self, position: u32, slot: Slot) {
        let (bucket, at) = (self.bucket_mut(position / SLOTS).0, (position % SLOTS) as usize);
        let old = bucket.get(at);
        bucket.set(at, slot);
        self.tally.follow(page_of(position), old.is_visible(), slot.is_visible());
        self.note_loss(position, slot);
        if self.has_page(position / SLOTS / PAGE_BUCKETS) {
            self.keys = self.keys + u32::from(!slot.is_empty()) - u32::from(!old.is_empty());
        }
    }

    /// Takes in a bucket from the primary table, unless it is here already.
    pub fn install_bucket(&mut self, at: u32, bytes: &[u8]) {
        if self.bucket(at).is_none() {
            let buckets = Box::new(Bucket::decode(bytes));
            self.loose.insert(at, Resident { buckets, needed: BatchNumber(0) });
        }
    }

    /// Takes in a page from the primary table, but for the buckets that are here already. Buckets
    /// beyond the end of `bytes` are empty.
    pub fn install_page(&mut self, page: u32, bytes: &[u8]) {
        if self.has_page(page) {
            return;
        }
        let (mut needed, mut stored) = (BatchNumber(0), bytes.chunks(BUCKET_BYTES as usize));
        let merge = |at| match (stored.next(), self.loose.remove(&at)) {
            (_, Some(loose)) => {
                needed = needed.max(loose.needed);
                *loose.buckets
            }
            (bytes, None) => bytes.map(Bucket::decode).unwrap_or_default(),
        };
        let range = page * PAGE_BUCKETS..((page + 1) * PAGE_BUCKETS).min(self.buckets);
        let buckets: Box<[Bucket]> = range.map(merge).collect();
        self.paged += buckets.len() as u32;
        self.keys += buckets.iter().map(Bucket::keys).sum::<u32>();
        self.pages[page as usize] = Some(Resident { buckets, needed });
        self.count_page(page);
    }

    /// Drops what the primary table has too, given that the log has finished the batches before
    /// `finished`. Of many pages it drops only a part, so as not to hold up requests.
    pub fn shed(&mut self, finished: BatchNumber) {
        self.loose.retain(|_, loose| loose.needed > finished);
        if self.paged == 0 {
            return;
        }
        let most = FREED_AT_ONCE.max((self.paged / PAGE_BUCKETS / 32) as usize);
        let unneeded = |page: &mut Option<Page>| page.take_if(|page| page.needed <= finished);
        for page in self.pages.iter_mut().filter_map(unneeded).take(most) {
            self.paged -= page.buckets.len() as u32;
            self.keys -= page.buckets.iter().map(Bucket::keys).sum::<u32>();
        }
    }

    /// The slots of a bucket that is here, empty ones too.
    pub fn slots(&self, bucket: u32) -> impl Iterator<Item = Slot> {
        let bucket = self.bucket(bucket).expect("the caller saw the bucket here");
        (0..BUCKET_SLOTS).map(|at| bucket.get(at))
    }

    /// The slots in use in a page that is here.
    pub fn used_slots(&self, page: u32) -> impl Iterator<Item = Slot> {
        let page = self.pages[page as usize].as_ref().expect("the caller saw the page here");
        let used = |bucket: &Bucket| {
            let later = std::ptr::from_ref(bucket).wrapping_add(WALK_AHEAD);
            prefetch_span(later.cast(), size_of::<Bucket>());
            bits(bucket.matches(0) ^ 0xFFFF)
        };
        page.buckets.iter().flat_map(move |bucket| used(bucket).map(|at| bucket.get(at as usize)))
    }
}

/// The pages of indexes that are no longer used. Freeing a large one at once would hold up requests
/// for milliseconds.
#[derive(Default)]
pub struct Retired(Vec<Vec<Option<Page>>>);

impl Retired {
    pub fn add(&mut self, index: Index) {
        self.0.push(index.pages);
    }

    /// Frees a few pages, and says whether any are left.
    pub fn free_some(&mut self) -> bool {
        let mut allowance = FREED_AT_ONCE;
        while let Some(whole) = self.0.pop_if(|pages| pages.len() <= allowance) {
            allowance -= whole.len();
        }
        self.0.last_mut().map(|pages| pages.truncate(pages.len() - allowance)).is_some()
    }
}

/// The page that a position is in.
pub fn page_of(position: u32) -> u32 {
    position / SLOTS / PAGE_BUCKETS
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn retired_indexes_go_a_few_pages_at_a_time() {
        let mut retired = Retired::default();
        for pages in [600, 1, 100, 200] {
            retired.add(Index::new(pages * PAGE_BUCKETS));
        }
        let left = [(); 4].map(|()| (retired.free_some(), retired.0.iter().map(Vec::len).sum()));
        assert_eq!(left, [(true, 645), (true, 389), (true, 133), (false, 0)]);
    }

    #[test]
    fn a_large_index_is_shed_in_parts() {
        let mut index = Index::new(600 * PAGE_BUCKETS);
        (0..600).for_each(|page| index.install_page(page, &[]));
        let absent = [(); 3].map(|()| {
            index.shed(BatchNumber(0));
            index.absent_pages()
        });
        assert_eq!(absent, [256, 512, 600]);
    }

    proptest! {
        /// Inserts and deletes, with buckets and pages fetched and dropped, against a plain map.
        #[test]
        fn agrees_with_a_map(
            buckets in 1u32..150,
            steps in proptest::collection::vec((1u32..200, 0u8..8), 1..600),
        ) {
            let mut table = vec![0u8; buckets as usize * 256];
            let (mut index, mut twin) = (Index::new(buckets), BTreeMap::new());
            for (key, action) in steps {
                let tag = key.wrapping_mul(0x85EB_CA6B);
                let page = key % index.pages();
                match action {
                    0 => index.shed(BatchNumber(1)),
                    1 => index.install_page(page, &table[(page * PAGE_BUCKETS) as usize * 256..]),
                    _ => {}
                }
                for at in buckets_of(tag, buckets) {
                    index.install_bucket(at, &table[at as usize * 256..][..256]);
                }
                let found = index.find(tag).unwrap();
                prop_assert_eq!(found.iter().map(|found| found.1).collect::<Vec<_>>(), Vec::from_iter(twin.remove(&tag)));
                let (position, slot) = match (found.first(), index.vacancy(tag, |_| false)) {
                    (Some(&(position, old)), _) => (position, Slot::UNUSED.after(old)),
                    (None, Some((position, old, _))) => {
                        prop_assert!(old.is_empty());
                        (position, *twin.entry(tag).or_insert(Slot::in_batch(tag, 0, 24, false).after(old)))
                    }
                    (None, None) => continue,
                };
                index.set(position, slot);
                table[position as usize * 16..][..16].copy_from_slice(Cell::of(slot).as_bytes());
                prop_assert!(index.tally.of_table().is_none_or(|keys| keys as usize == twin.len()));
            }
            for page in 0..index.pages() {
                index.install_page(page, &table[(page * PAGE_BUCKETS) as usize * 256..]);
            }
            prop_assert_eq!(index.keys(), Some(twin.len() as u32));
        }
    }
}
