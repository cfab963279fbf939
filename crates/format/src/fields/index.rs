//! A long value in memory, and the hash table of its fields that repeated searches earn it.

use std::hash::BuildHasher;
use std::ops::Deref;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering};

use foldhash::quality::RandomState;

use super::{Field, Fields};

/// An index costs about as much as this many searches without one, so it is built after them.
const SEARCHES: u8 = 8;
/// A cell has a field's offset plus one in so many low bits, and a part of its name's hash above them.
const OFFSET_BITS: u32 = 24;

/// A long value, which a copy and the answers from it share. It never changes.
#[doc(hidden)]
#[derive(Debug, Default)]
pub struct Large {
    bytes: Vec<u8>,
    searches: AtomicU8,
    index: OnceLock<Index>,
}

impl Large {
    /// The memory that it takes, which grows when it gets its index.
    pub fn size(&self) -> usize {
        self.bytes.len() + self.index.get().map_or(0, |index| size_of_val(&*index.cells))
    }

    /// The index, if there is one by now. A caller that gets none is expected to search.
    pub(super) fn index(&self) -> Option<&Index> {
        self.index.get().or_else(|| {
            // Only one caller builds it, and no other waits for that.
            let count = |it: u8| (it <= SEARCHES).then(|| it + 1);
            let before = self.searches.fetch_update(Ordering::Relaxed, Ordering::Relaxed, count);
            (before == Ok(SEARCHES) && self.bytes.len() < 1 << OFFSET_BITS)
                .then(|| self.index.get_or_init(|| Index::of(&self.bytes)))
        })
    }
}

impl From<Vec<u8>> for Large {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }
}

impl From<Large> for Vec<u8> {
    fn from(large: Large) -> Self {
        large.bytes
    }
}

impl Clone for Large {
    fn clone(&self) -> Self {
        self.bytes.clone().into()
    }
}

impl Deref for Large {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Open addressing with linear probing, at most two thirds full.
#[derive(Debug)]
pub(super) struct Index {
    cells: Box<[u32]>,
    hasher: RandomState,
    pub count: usize,
}

impl Index {
    fn of(bytes: &[u8]) -> Self {
        let mut rest = Fields::new(bytes);
        let count = rest.len();
        let cells = vec![0; count + count / 2 + 1].into();
        let mut index = Self { cells, hasher: RandomState::default(), count };
        while let offset = bytes.len() - rest.0.len()
            && let Some((field, _)) = rest.take_first()
        {
            let (mut places, tag) = index.places(field.name);
            let free = places.find(|&at| index.cells[at] == 0).expect("a third of them are free");
            index.cells[free] = tag << OFFSET_BITS | (offset as u32 + 1);
        }
        index
    }

    /// The cells that a name may have, in the order in which they are tried, and its tag.
    #[inline]
    fn places(&self, name: &[u8]) -> (impl Iterator<Item = usize> + use<>, u32) {
        let (hash, cells) = (self.hasher.hash_one(name), self.cells.len());
        let first = (((hash >> 32) * cells as u64) >> 32) as usize;
        ((first..cells).chain(0..first), hash as u32 >> OFFSET_BITS)
    }

    /// Finds a field in the bytes that it was made of.
    pub fn find<'a>(&self, bytes: &'a [u8], name: &[u8]) -> Option<Field<'a>> {
        let (places, tag) = self.places(name);
        let cells = places.map(|at| self.cells[at]).take_while(|&cell| cell != 0);
        cells.filter(|cell| cell >> OFFSET_BITS == tag).find_map(|cell| {
            let offset = cell as usize % (1 << OFFSET_BITS) - 1;
            Some(Fields::new(&bytes[offset..]).take_first()?.0).filter(|it| it.name == name)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::fields::FieldsBuf;
    use crate::time::UnixMillis;

    proptest! {
        #[test]
        fn an_index_finds_what_a_search_does(
            all in vec((vec(0u8..4, 0..6), vec(0u8..4, 0..140), 0u64..3), 0..600),
            names in vec(vec(0u8..4, 0..6), 10..60),
        ) {
            let time = |at: u64| (at > 0).then_some(UnixMillis(at));
            let mut hash = FieldsBuf::stored(all.iter().filter_map(|it| time(it.2)).min(), 0);
            hash.extend(all.iter().map(|(name, value, at)| Field { name, value, expires: time(*at) }));
            let large = Large::from(hash.into_bytes());
            let mut fields = Fields::new(&large).within(Some(&large));
            let first = |name: &Vec<u8>| Fields::new(&large).entries().find(|it| it.name == name);
            for name in &names {
                prop_assert_eq!(fields.find_many([name].into_iter()).next(), Some(first(name)));
                prop_assert_eq!(fields.get(name), first(name).map(|it| it.value));
            }
            prop_assert!(large.size() > large.len() && fields.len() == all.len());
            prop_assert!(fields.find_many(names.iter()).eq(names.iter().map(first)));
            fields.take_first();
            prop_assert_eq!(fields.len(), all.len().saturating_sub(1));
        }
    }

    #[test]
    fn a_value_that_is_seldom_searched_gets_no_index() {
        let large = Large::from(FieldsBuf::names(["a", "b"]).into_bytes());
        for _ in 0..SEARCHES {
            assert!(Fields::new(&large).within(Some(&large)).get("b").is_some());
        }
        assert_eq!(large.size(), large.len());
    }
}
