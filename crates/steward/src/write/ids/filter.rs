//! Which of a key's chunks may hold an id: 44 bits of the id's hash and 20 of the chunk's number.
//!
//! A hot key has millions of ids, and to resize one table of them would stop the node for a tenth of
//! a second. So the filter is many small tables, and grows by splitting one at a time.
//!
//! After a move, writes wait until all of a key's ids are in. An insert into so large a filter misses
//! every cache, so those ids are only piled up by their parts. A part gets its table when it is first used.

use std::hash::BuildHasher;
use std::ops::Range;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

const CHUNK_BITS: u32 = 20;
const CHUNK_MASK: u64 = (1 << CHUNK_BITS) - 1;
/// The most chunks that one key can have.
pub const MOST_CHUNKS: u64 = CHUNK_MASK / 2;
/// A table is split off for each so many entries. One that is yet to be split has up to twice the
/// entries of one that has been, and this leaves both a little short of making their table double.
const PART: usize = 1600;
/// The most that a filter which is made for some number of ids takes for each.
pub const BYTES_FOR_ID: u64 = 24;

pub struct Filter {
    parts: Vec<HashTable<u64>>,
    /// For the parts that it began with. One that has a pile has an empty table.
    piles: Vec<Vec<u64>>,
    entries: usize,
    bytes: usize,
    /// The next part to purge.
    purging: usize,
}

#[inline]
fn place(entry: &u64) -> u64 {
    FxBuildHasher.hash_one(entry >> CHUNK_BITS)
}

/// The chunk among `live` that an entry may stand for.
#[inline]
fn chunk_of(entry: u64, live: &Range<u64>) -> Option<u64> {
    Some(live.start + (entry.wrapping_sub(live.start) & CHUNK_MASK)).filter(|it| *it < live.end)
}

/// A pile counts as the table that it may turn into.
fn pile_bytes(pile: &Vec<u64>) -> usize {
    pile.capacity() * 2 * size_of::<u64>()
}

impl Filter {
    /// An empty filter with room for about this many ids.
    pub fn new(ids: usize) -> Self {
        let count = ids.div_ceil(PART).next_power_of_two();
        let each = ids / count;
        let (listed, piled) = if count > 1 { (0, count) } else { (each, 0) };
        let parts: Vec<_> = (0..count).map(|_| HashTable::with_capacity(listed)).collect();
        // Chance moves a count by about its square root.
        let piles = Vec::from_iter((0..piled).map(|_| Vec::with_capacity(each + 4 * each.isqrt())));
        let bytes =
            parts.iter().map(HashTable::allocation_size).chain(piles.iter().map(pile_bytes));
        Self { bytes: bytes.sum(), parts, piles, entries: 0, purging: 0 }
    }

    /// With those of chunks that are gone.
    pub fn entries(&self) -> usize {
        self.entries
    }

    pub fn bytes(&self) -> usize {
        self.bytes
            + self.parts.capacity() * size_of::<HashTable<u64>>()
            + size_of_val(&self.piles[..])
    }

    #[inline]
    fn part_of(&self, entry: u64) -> usize {
        let span = self.parts.len().next_power_of_two();
        let part = (entry >> CHUNK_BITS) as usize % span;
        if part < self.parts.len() { part } else { part - span / 2 }
    }

    /// A hash table takes no hint, so this looks the entry up.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        std::hint::black_box(self.parts[self.part_of(hash)].iter_hash(place(&hash)).next());
    }

    /// The chunks among `live` that may hold the id with this hash.
    #[inline]
    pub fn candidates(&mut self, hash: u64, live: Range<u64>) -> impl Iterator<Item = u64> {
        let at = self.part_of(hash);
        if self.piles.get(at).is_some_and(|pile| !pile.is_empty()) {
            self.rebuild(at, &live);
        }
        let near = self.parts[at].iter_hash(place(&hash));
        near.filter(move |&entry| (entry ^ hash) >> CHUNK_BITS == 0)
            .filter_map(move |&entry| chunk_of(entry, &live))
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, chunk: u64, live: &Range<u64>) {
        if self.entries >= self.parts.len() * PART {
            self.split(live);
        }
        let (at, entry) = (self.part_of(hash), hash & !CHUNK_MASK | chunk & CHUNK_MASK);
        self.entries += 1;
        if let Some(pile) = self.piles.get_mut(at).filter(|pile| pile.len() < pile.capacity()) {
            return pile.push(entry);
        }
        if self.parts[at].len() == self.parts[at].capacity() {
            self.rebuild(at, live);
        }
        self.parts[at].insert_unique(place(&hash), entry, place);
    }

    /// Drops the entries of chunks that are gone from one more part.
    pub fn purge_some(&mut self, live: &Range<u64>) {
        self.purging = (self.purging + 1) % self.parts.len();
        self.rebuild(self.purging, live);
    }

    fn split(&mut self, live: &Range<u64>) {
        self.parts.push(HashTable::new());
        let new = self.parts.len() - 1;
        let old = new - self.parts.len().next_power_of_two() / 2;
        let entries = self.take(old, live);
        let (moved, kept): (Vec<_>, _) = entries.iter().partition(|&&it| self.part_of(it) == new);
        self.fill(old, &kept);
        self.fill(new, &moved);
    }

    fn rebuild(&mut self, at: usize, live: &Range<u64>) {
        let entries = self.take(at, live);
        self.fill(at, &entries);
    }

    /// Empties a part, and returns its live entries.
    fn take(&mut self, at: usize, live: &Range<u64>) -> Vec<u64> {
        let part = std::mem::take(&mut self.parts[at]);
        let mut entries = self.piles.get_mut(at).map(std::mem::take).unwrap_or_default();
        self.entries -= part.len() + entries.len();
        self.bytes -= part.allocation_size() + pile_bytes(&entries);
        entries.extend(part);
        entries.retain(|&entry| chunk_of(entry, live).is_some());
        entries
    }

    /// Fills an empty part, with enough room to spare that it is not soon rebuilt again.
    fn fill(&mut self, at: usize, entries: &[u64]) {
        let mut part = HashTable::with_capacity(entries.len() + entries.len() / 4 + 1);
        for entry in entries {
            part.insert_unique(place(entry), *entry, place);
        }
        self.entries += part.len();
        self.bytes += part.allocation_size();
        self.parts[at] = part;
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::write::WriteId;

    use super::*;

    fn hash(chunk: u64, nth: u64) -> u64 {
        WriteId::new((chunk * 1000 + nth).to_le_bytes()).unwrap().digest().short(0)
    }

    /// The window slides over the point at which the chunks' numbers wrap round in an entry.
    #[test]
    fn a_sliding_window_finds_all_its_ids_in_bounded_memory() {
        let (start, window, each) = (CHUNK_MASK - 2000, 500, 100);
        let mut filter = Filter::new(0);
        for end in start..start + 6 * window {
            let live = (end - window).max(start)..end + 1;
            (0..each).for_each(|nth| filter.insert(hash(end, nth), end, &live));
            for chunk in [live.start, live.start.midpoint(end), end] {
                let found = |nth| filter.candidates(hash(chunk, nth), live.clone()).eq([chunk]);
                assert!((0..each).all(found), "chunk {chunk} of {live:?}");
            }
            assert_eq!(filter.candidates(hash(live.start - 1, 0), live.clone()).count(), 0);
            if filter.entries() as u64 > window * each * 9 / 8 {
                filter.purge_some(&live);
            }
            assert!(filter.bytes() as u64 <= window * each * BYTES_FOR_ID);
        }
        let recount = filter.parts.iter().map(HashTable::allocation_size).sum::<usize>();
        assert_eq!(filter.bytes, recount);
    }

    /// Twice as many come as it was made for, so that piles overflow and parts split too.
    #[test]
    fn loading_builds_no_table_and_every_id_is_found_before_and_after_one_is_built() {
        let (chunks, each, live) = (200, 500, 0..200);
        let mut filter = Filter::new((chunks / 2 * each) as usize);
        for half in [0..chunks / 2, chunks / 2..chunks] {
            let (first, end) = (half.start == 0, half.end);
            half.for_each(|chunk| {
                (0..each).for_each(|nth| filter.insert(hash(chunk, nth), chunk, &live))
            });
            assert_eq!(filter.parts.iter().all(HashTable::is_empty), first);
            assert_eq!(filter.entries() as u64, end * each);
            let mut is_found =
                |chunk, nth| filter.candidates(hash(chunk, nth), live.clone()).eq([chunk]);
            assert!((0..end).all(|chunk| {
                (0..each).all(|nth| first && chunk + nth > 9 || is_found(chunk, nth))
            }));
        }
        assert_eq!(filter.bytes, filter.parts.iter().map(HashTable::allocation_size).sum());
    }

    #[test]
    fn a_filter_that_is_made_for_its_ids_keeps_to_its_estimate() {
        for ids in [100, 1_601, 3_200, 7_300, 60_000] {
            let mut filter = Filter::new(ids as usize);
            (0..ids).for_each(|nth| filter.insert(hash(0, nth), 0, &(0..1)));
            assert!(filter.bytes() as u64 <= ids * BYTES_FOR_ID, "{ids}: {}", filter.bytes());
            (0..ids).for_each(|nth| assert_eq!(filter.candidates(hash(0, nth), 0..1).count(), 1));
            assert!(filter.bytes() as u64 <= ids * BYTES_FOR_ID, "{ids}: {}", filter.bytes());
        }
    }
}
