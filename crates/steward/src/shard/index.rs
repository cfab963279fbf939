//! The part of a shard's table that its steward has in memory.
//!
//! A bucket that is here is the truth: it shows every visible write, written back or not. One that
//! is not here has no write outstanding, so the primary table is the truth. An owner loads all pages
//! and keeps them; other stewards fetch buckets as writes need them, and soon drop them.

use std::collections::BTreeSet;
use std::ops::Range;

use arrayvec::ArrayVec;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::BatchNumber;
use hotshard_format::slot::Slot;
use hotshard_format::table::{BUCKET_CELLS, Geometry, bucket_of, positions_in};
use hotshard_wire::prefetch::{ends, prefetch, prefetch_each, prefetch_span};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::STRIDE;
use super::run::{RUN_SLOTS, Run};
use super::tally::Tally;

/// The number of buckets that are loaded, walked and written together.
pub const PAGE_BUCKETS: u32 = 64;
pub const PAGE_BYTES: u64 = PAGE_BUCKETS as u64 * BUCKET_BYTES;
/// In pages. This is 2 MiB, and takes tens of microseconds.
const FREED_AT_ONCE: usize = 256;
/// Sheddings are at least 10 ms apart, so these last as long as a write waits for the log.
const GRACE: u8 = 25;
/// A table should grow once an overflow bucket gets this many keys. That is at about a quarter over its
/// [capacity](Geometry::capacity).
const CROWDED_OVERFLOW: u32 = 5;

/// The slots that have one tag, each with its position in the table.
pub type Candidates = SmallVec<[(u32, Slot); 1]>;

#[inline]
fn bits(mut mask: u32) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let at = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(at)
    })
}

/// Starts to load the slots of a stride's searches. Each range lies in one bucket. It waits for memory twice.
#[inline]
pub fn prefetch_slots(places: &[(&Index, Range<u32>)]) {
    let pages = places.iter().filter_map(|(it, at)| it.pages.get(it.page_of(at.start) as usize));
    prefetch_each(pages.map(ends));
    let mut runs = ArrayVec::<_, { 3 * STRIDE }>::new();
    for (index, at) in places {
        runs.extend(index.run(bucket_of(at.start)).map(|run| (run, at)));
    }
    runs.iter().for_each(|(run, _)| prefetch::<Run>(run));
    prefetch_each(runs.iter().map(|&(run, at)| {
        let [first, last] = ends(run.slots(at));
        [first, first.wrapping_add(64).min(last), last]
    }));
}

/// Buckets in memory, which may be dropped once the log has finished the batches before `needed`.
struct Resident<T> {
    runs: T,
    needed: BatchNumber,
}

/// A bucket whose page is not here.
struct Loose {
    bucket: Resident<Run>,
    /// It outlasts this many sheddings, for the sake of a write that waits.
    grace: u8,
}

type Page = Resident<Box<[Run]>>;

#[repr(C)]
pub struct Index {
    pages: Vec<Option<Page>>,
    /// The positions of the lost slots that have been seen, whether or not their buckets are still here.
    lost: BTreeSet<u32>,
    geometry: Geometry,
    /// The number of buckets in `pages`, and of the keys in them.
    paged: u32,
    keys: u32,
    /// The memory that all runs take.
    bytes: u64,
    pub tally: Tally,
    loose: FxHashMap<u32, Loose>,
    /// Those of the `lost` that are only [awaited](Slot::is_awaited).
    awaited: BTreeSet<u32>,
    /// How often a slot has come to be awaited.
    pub awaitings: u32,
}

impl Index {
    /// How many of its first bytes a search of a page reads.
    pub const FOR_SEARCH: usize = std::mem::offset_of!(Self, paged);

    /// An index of such a table, with nothing in memory.
    pub fn new(geometry: Geometry) -> Self {
        let pages = (0..geometry.buckets.div_ceil(PAGE_BUCKETS)).map(|_| None).collect();
        let tally = Tally::new(geometry.buckets.div_ceil(PAGE_BUCKETS));
        let (loose, lost, awaited, paged, keys, bytes, awaitings) = Default::default();
        Self { geometry, pages, lost, loose, paged, keys, bytes, tally, awaited, awaitings }
    }

    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    pub fn buckets(&self) -> u32 {
        self.geometry.buckets
    }

    /// The page that a position is in.
    #[inline]
    pub fn page_of(&self, position: u32) -> u32 {
        bucket_of(position) / PAGE_BUCKETS
    }

    pub fn pages(&self) -> u32 {
        self.pages.len() as u32
    }

    pub fn absent_pages(&self) -> u32 {
        (self.buckets() - self.paged).div_ceil(PAGE_BUCKETS)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The number of keys, if the whole table is here.
    pub fn keys(&self) -> Option<u32> {
        (self.paged == self.buckets()).then_some(self.keys)
    }

    pub fn has_page(&self, page: u32) -> bool {
        self.pages[page as usize].is_some()
    }

    pub fn has_bucket(&self, at: u32) -> bool {
        self.run(at).is_some()
    }

    /// The positions of the lost slots that have been seen in these buckets.
    pub fn lost_in(&self, buckets: Range<u32>) -> impl Iterator<Item = u32> {
        self.lost.range(positions_in(buckets)).copied()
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

    pub fn awaits_in(&self, buckets: Range<u32>) -> bool {
        self.awaited.range(positions_in(buckets)).next().is_some()
    }

    /// Puts what has been found out in place of a slot that was awaited.
    pub fn settle(&mut self, position: u32, slot: Slot) {
        match self.has_bucket(bucket_of(position)) {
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
            self.count_page(self.page_of(position));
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
    pub fn page_range(&self, page: u32) -> Range<u32> {
        page * PAGE_BUCKETS..((page + 1) * PAGE_BUCKETS).min(self.buckets())
    }

    #[inline]
    fn positions(&self, bucket: u32) -> Range<u32> {
        positions_in(bucket..bucket + 1)
    }

    /// Which of its page's runs has a bucket.
    #[inline]
    fn nth_run(&self, bucket: u32) -> usize {
        (bucket % PAGE_BUCKETS * BUCKET_CELLS as u32 / RUN_SLOTS) as usize
    }

    /// The run that has a bucket, if that is here.
    #[inline(always)]
    fn run(&self, bucket: u32) -> Option<&Run> {
        match &self.pages[(bucket / PAGE_BUCKETS) as usize] {
            Some(page) => Some(&page.runs[self.nth_run(bucket)]),
            None => self.loose.get(&bucket).map(|loose| &loose.bucket.runs),
        }
    }

    #[inline]
    fn run_mut(&mut self, position: u32) -> (&mut Run, &mut BatchNumber) {
        let bucket = bucket_of(position);
        let nth = self.nth_run(bucket);
        match &mut self.pages[(bucket / PAGE_BUCKETS) as usize] {
            Some(page) => (&mut page.runs[nth], &mut page.needed),
            None => {
                let loose = self.loose.get_mut(&bucket).expect("a bucket stays while it is needed");
                (&mut loose.bucket.runs, &mut loose.bucket.needed)
            }
        }
    }

    /// The slots with this tag, and then the lost ones that may have had it, if its buckets are here.
    #[inline]
    pub fn find(&self, tag: u32) -> Option<Candidates> {
        let mut found = Candidates::new();
        let buckets = self.geometry.buckets_of(tag);
        self.gather(buckets.clone(), &mut found, |slot| slot.tag() == tag)?;
        if self.has_lost_slots() {
            self.gather(buckets, &mut found, |slot| slot.is_lost() && slot.tag() != tag);
        }
        Some(found)
    }

    /// The same, but if the first slot with the tag in its home `is_sought`, only that one. Most keys are there.
    #[inline]
    pub fn find_sure(&self, tag: u32, is_sought: impl FnOnce(Slot) -> bool) -> Option<Candidates> {
        if let Some(home) = self.geometry.choices(tag).0.filter(|_| !self.has_lost_slots())
            && let (mask, slots) = self.run(home)?.bucket(self.positions(home))
            && let Some((place, &slot)) = bits(mask).zip(slots).find(|(_, it)| it.tag() == tag)
            && is_sought(slot)
        {
            return Some(Candidates::from_buf([(self.positions(home).start + place, slot)]));
        }
        self.find(tag)
    }

    /// Whether the tag has a home that is not here.
    pub fn lacks_home(&self, tag: u32) -> bool {
        self.geometry.choices(tag).0.is_some_and(|home| !self.has_bucket(home))
    }

    #[inline]
    fn gather(
        &self,
        buckets: impl Iterator<Item = u32>,
        found: &mut Candidates,
        is_wanted: impl Fn(Slot) -> bool,
    ) -> Option<()> {
        for bucket in buckets {
            let positions = self.positions(bucket);
            let (mask, slots) = self.run(bucket)?.bucket(positions.clone());
            for (place, &slot) in bits(mask).zip(slots) {
                if is_wanted(slot) {
                    found.push((positions.start + place, slot));
                }
            }
        }
        Some(())
    }

    /// An empty slot for the tag that is not `reserved`, and whether taking it leaves the table crowded.
    pub fn vacancy(&self, tag: u32, reserved: impl Fn(u32) -> bool) -> Option<(u32, Slot, bool)> {
        let taken = |bucket| {
            let (run, positions) = (self.run(bucket)?, self.positions(bucket));
            let mut mask = run.bucket(positions.clone()).0;
            let free = bits(!mask % (1 << BUCKET_CELLS));
            free.filter(|at| reserved(positions.start + at)).for_each(|at| mask |= 1 << at);
            Some((positions.start, mask))
        };
        let (home, others) = self.geometry.choices(tag);
        let at_home = home.and_then(taken).and_then(|it| self.geometry.place_at_home(tag, it.1));
        let (position, is_crowded) = at_home.map(|position| (position, false)).or_else(|| {
            let (first, mask) =
                others.into_iter().filter_map(taken).min_by_key(|it| it.1.count_ones())?;
            let is_crowded = mask.count_ones() + 1 >= CROWDED_OVERFLOW;
            bits(!mask % (1 << BUCKET_CELLS)).next().map(|at| (first + at, is_crowded))
        })?;
        Some((position, self.get(position)?, is_crowded))
    }

    /// Keeps the bucket with this position in memory until the log has finished `batch`.
    pub fn pin(&mut self, position: u32, batch: BatchNumber) {
        let needed = self.run_mut(position).1;
        *needed = batch.next().max(*needed);
    }

    /// Takes note of whether a write waits that would otherwise have to fetch the tag's buckets again.
    #[inline]
    pub fn hold(&mut self, tag: u32, is_wanted: bool) {
        if !self.loose.is_empty() {
            for at in self.geometry.buckets_of(tag) {
                self.loose.entry(at).and_modify(|it| it.grace = GRACE * u8::from(is_wanted));
            }
        }
    }

    /// The slot at a position, if its bucket is here.
    pub fn get(&self, position: u32) -> Option<Slot> {
        Some(self.run(bucket_of(position))?.get(position))
    }

    #[inline]
    pub fn set(&mut self, position: u32, slot: Slot) {
        match self.run_mut(position).0.used_mut(position) {
            Some(old) if old.is_visible() && slot.is_visible() => {
                *old = slot;
                self.note_loss(position, slot);
            }
            _ => self.set_and_count(position, slot),
        }
    }

    fn set_and_count(&mut self, position: u32, slot: Slot) {
        let (page, run) = (self.page_of(position), self.run_mut(position).0);
        let (old, before) = (run.get(position), run.bytes());
        run.set(position, slot);
        let after = run.bytes();
        self.bytes = self.bytes + after - before;
        self.tally.follow(page, old.is_visible(), slot.is_visible());
        self.note_loss(position, slot);
        if self.has_page(page) {
            self.keys = self.keys + u32::from(!slot.is_empty()) - u32::from(!old.is_empty());
        }
    }

    /// Takes in a bucket's slots, unless it is here already. Those beyond the end of `slots` are unused.
    pub fn install_bucket(&mut self, at: u32, slots: &[Slot]) {
        if !self.has_bucket(at) {
            let runs = Run::new(self.positions(at).start, slots);
            self.bytes += runs.bytes();
            let bucket = Resident { runs, needed: BatchNumber(0) };
            self.loose.insert(at, Loose { bucket, grace: 0 });
        }
    }

    /// The same for a page, but for the buckets that are here already.
    pub fn install_page(&mut self, page: u32, slots: &[Slot]) {
        if self.has_page(page) {
            return;
        }
        let (buckets, mut parts) = (self.page_range(page), slots.chunks(RUN_SLOTS as usize));
        let firsts = positions_in(buckets.clone()).step_by(RUN_SLOTS as usize);
        let mut runs =
            Box::from_iter(firsts.map(|first| Run::new(first, parts.next().unwrap_or_default())));
        let mut needed = BatchNumber(0);
        for bucket in buckets.clone() {
            if let Some(Loose { bucket: loose, .. }) = self.loose.remove(&bucket) {
                let run = &mut runs[self.nth_run(bucket)];
                self.positions(bucket)
                    .for_each(|position| run.set(position, loose.runs.get(position)));
                (needed, self.bytes) = (needed.max(loose.needed), self.bytes - loose.runs.bytes());
            }
        }
        self.paged += buckets.len() as u32;
        for run in &runs {
            self.keys += run.used().len() as u32;
            self.bytes += run.bytes();
        }
        self.pages[page as usize] = Some(Resident { runs, needed });
        self.count_page(page);
    }

    /// Drops what the primary table has too, given that the log has finished the batches before
    /// `finished`. Of many pages it drops only a part, so as not to hold up requests.
    pub fn shed(&mut self, finished: BatchNumber) {
        let dropped = self.loose.extract_if(|_, Loose { bucket, grace }| {
            std::mem::replace(grace, grace.saturating_sub(1)) == 0 && bucket.needed <= finished
        });
        self.bytes -= dropped.map(|(_, loose)| loose.bucket.runs.bytes()).sum::<u64>();
        let mut allowance = FREED_AT_ONCE.max((self.paged / PAGE_BUCKETS / 32) as usize);
        for number in 0..self.pages() {
            if self.paged == 0 || allowance == 0 {
                return;
            }
            if let Some(page) = self.pages[number as usize].take_if(|page| page.needed <= finished)
            {
                allowance -= 1;
                self.paged -= self.page_range(number).len() as u32;
                for run in &page.runs {
                    self.keys -= run.used().len() as u32;
                    self.bytes -= run.bytes();
                }
            }
        }
    }

    /// The slots of a bucket that is here, empty ones too.
    pub fn slots(&self, bucket: u32) -> impl Iterator<Item = Slot> {
        let run = self.run(bucket).expect("the caller saw the bucket here");
        self.positions(bucket).map(|position| run.get(position))
    }

    /// The slots in use in a page that is here.
    pub fn used_slots(&self, page: u32) -> impl Iterator<Item = Slot> {
        let page = self.pages[page as usize].as_ref().expect("the caller saw the page here");
        let lists = page.runs.iter().map(Run::used);
        lists.clone().for_each(|used| prefetch_span(used.as_ptr().cast(), size_of_val(used)));
        lists.flatten().copied()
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hotshard_format::table::Layout;
    use proptest::prelude::*;

    use super::*;

    fn index_of(buckets: u32) -> Index {
        Index::new(Geometry::narrow(buckets))
    }

    /// The keys are spread as by a hash.
    #[test]
    fn a_table_is_crowded_long_before_an_insert_fails_and_its_index_is_dense() {
        for geometry in [Layout::Narrow, Layout::Wide].map(|layout| Geometry::new(4096, layout)) {
            let (mut index, mut crowded) = (Index::new(geometry), None);
            let (capacity, mut spilled) = (geometry.capacity(), 0);
            (0..index.pages()).for_each(|page| index.install_page(page, &[]));
            let tags = (0u32..)
                .map(|nth| hotshard_format::Fingerprint::of(&nth.to_le_bytes(), 1, 1).tag());
            for (keys, tag) in (0u64..).zip(tags) {
                let Some((position, old, is_crowded)) = index.vacancy(tag, |_| false) else {
                    break;
                };
                index.set(position, Slot::in_batch(tag, 0, 24, false).after(old));
                spilled += u64::from(keys < capacity && !geometry.home(tag).contains(&position));
                crowded = crowded.or(is_crowded.then(|| (keys, index.bytes())));
            }
            let (keys, bytes) = crowded.unwrap();
            assert!(keys > capacity * 9 / 8 && u64::from(index.keys().unwrap()) > keys * 9 / 8);
            assert!(bytes < 27 * keys && bytes < capacity * hotshard_map::INDEX_BYTES_PER_KEY);
            assert!(spilled < capacity / 60, "{spilled} of {capacity} lie outside their homes");
        }
    }

    #[test]
    fn retired_indexes_go_a_few_pages_at_a_time() {
        let mut retired = Retired::default();
        for pages in [600, 1, 100, 200] {
            retired.add(index_of(pages * PAGE_BUCKETS));
        }
        let left = [(); 4].map(|()| (retired.free_some(), retired.0.iter().map(Vec::len).sum()));
        assert_eq!(left, [(true, 645), (true, 389), (true, 133), (false, 0)]);
    }

    #[test]
    fn buckets_stay_for_a_write_that_waits_but_not_for_ever() {
        let mut index = index_of(100);
        for (is_released, expected) in [(true, 0), (false, GRACE.into())] {
            index.geometry.buckets_of(7).for_each(|at| index.install_bucket(at, &[]));
            index.hold(7, true);
            index.hold(7, !is_released);
            let sheddings = std::iter::from_fn(|| (index.shed(BatchNumber(0)), index.find(7)).1);
            assert_eq!(sheddings.count(), expected);
        }
    }

    #[test]
    fn a_large_index_is_shed_in_parts() {
        let mut index = index_of(600 * PAGE_BUCKETS);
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
            layout in prop_oneof![Just(Layout::Narrow), Just(Layout::Wide)],
            steps in proptest::collection::vec((1u32..200, 0u8..8), 1..600),
        ) {
            let geometry = Geometry::new(buckets, layout);
            let width = BUCKET_CELLS;
            let mut table = vec![Slot::UNUSED; buckets as usize * width];
            let (mut index, mut twin) = (Index::new(geometry), BTreeMap::new());
            for (key, action) in steps {
                let tag = key.wrapping_mul(0x85EB_CA6B);
                let page = key % index.pages();
                match action {
                    0 => index.shed(BatchNumber(1)),
                    1 => index.install_page(page, &table[(page * PAGE_BUCKETS) as usize * width..]),
                    _ => {}
                }
                for at in geometry.buckets_of(tag) {
                    index.install_bucket(at, &table[at as usize * width..][..width]);
                }
                let found = index.find(tag).unwrap();
                prop_assert_eq!(found.iter().map(|found| found.1).collect::<Vec<_>>(), Vec::from_iter(twin.remove(&tag)));
                let (position, slot) = match (found.first(), index.vacancy(tag, |_| false)) {
                    (Some(&(position, old)), _) => (position, Slot::UNUSED.after(old)),
                    (None, Some((position, old, _))) => {
                        prop_assert!(old.is_empty() && geometry.cells_of(tag).iter().any(|it| it.contains(&position)));
                        (position, *twin.entry(tag).or_insert(Slot::in_batch(tag, 0, 24, false).after(old)))
                    }
                    (None, None) => continue,
                };
                index.set(position, slot);
                table[position as usize] = slot;
                prop_assert!(index.tally.of_table().is_none_or(|keys| keys as usize == twin.len()));
            }
            for page in 0..index.pages() {
                index.install_page(page, &table[(page * PAGE_BUCKETS) as usize * width..]);
            }
            prop_assert_eq!(index.keys(), Some(twin.len() as u32));
            prop_assert!((0..buckets).flat_map(|at| index.slots(at)).eq(table));
            index.shed(BatchNumber(1));
            prop_assert_eq!(index.bytes(), 0);
        }
    }
}
