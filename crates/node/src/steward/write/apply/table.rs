//! A hash while a group of writes changes it.
//!
//! A stored hash is a list, which each write would have to go through. So after the first few it gets
//! an index, and every write then costs only what it carries and returns. A hash can have 200,000
//! fields, so this keeps about ten bytes for each, and makes no allocation for any.

use std::cell::OnceCell;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hotshard_format::fields::{Fields, FieldsBuf};

/// Making the index takes about as long as this many searches without it.
const PLAIN_SEARCHES: u8 = 3;
const REMOVED: u32 = u32::MAX;

#[derive(Clone, Debug, Default)]
pub struct Table {
    list: List,
    /// The places of the fields that exist, by their names.
    index: Option<HashTable<u32>>,
    hasher: RandomState,
    searches: u8,
    /// The number of those fields, and their length when encoded.
    count: usize,
    length: usize,
    encoded: OnceCell<Vec<u8>>,
}

#[derive(Clone, Debug, Default)]
struct List {
    /// The stored fields, and then each one that was set since.
    log: FieldsBuf,
    /// Where each field now starts in that, or [`REMOVED`]. A field's *place* here is its age.
    starts: Vec<u32>,
}

impl List {
    #[inline]
    fn end(&self) -> usize {
        self.log.fields().as_bytes().len()
    }

    /// A field's name and value, and its encoding.
    #[inline]
    fn field(&self, place: u32) -> (&[u8], &[u8], &[u8]) {
        let bytes = &self.log.fields().as_bytes()[self.starts[place as usize] as usize..];
        let (name, value, rest) = Fields::new(bytes).split_first().expect("a field starts there");
        (name, value, &bytes[..bytes.len() - rest.as_bytes().len()])
    }

    #[inline]
    fn places(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.starts).filter(|(_, start)| **start != REMOVED).map(|(place, _)| place)
    }

    fn encode(&self, places: impl Iterator<Item = u32>, room: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(room);
        places.for_each(|place| bytes.extend_from_slice(self.field(place).2));
        bytes
    }
}

impl Table {
    /// The names in a stored hash are distinct.
    pub fn of_stored(stored: Fields<'_>) -> Self {
        let (mut starts, mut rest, all) = (Vec::new(), stored, stored.as_bytes());
        while let Some((.., after)) = rest.split_first() {
            starts.push((all.len() - rest.as_bytes().len()) as u32);
            rest = after;
        }
        let (count, length) = (starts.len(), all.len() - rest.as_bytes().len());
        let list = List { log: Fields::new(&all[..length]).into(), starts };
        Self { list, count, length, ..Self::default() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn bytes(&self) -> &[u8] {
        self.encoded.get_or_init(|| self.list.encode(self.list.places(), self.length))
    }

    #[inline]
    fn find(&mut self, name: &[u8]) -> Option<u32> {
        let (list, hasher) = (&self.list, &self.hasher);
        let is_named = |place: &u32| list.field(*place).0 == name;
        if self.searches < PLAIN_SEARCHES {
            self.searches += 1;
            return list.places().find(is_named);
        }
        let index = self.index.get_or_insert_with(|| {
            let hash = |place: &u32| hasher.hash_one(list.field(*place).0);
            let mut index = HashTable::with_capacity(self.count);
            list.places().for_each(|place| _ = index.insert_unique(hash(&place), place, hash));
            index
        });
        index.find(hasher.hash_one(name), is_named).copied()
    }

    pub fn get(&mut self, name: &[u8]) -> Option<&[u8]> {
        self.find(name).map(|place| self.list.field(place).1)
    }

    /// Sets fields, and returns how many are new. Unless `replace` is set, those that existed are left
    /// alone. If the hash would then be longer than `most`, it changes nothing and returns `None`.
    pub fn set(&mut self, given: Fields<'_>, replace: bool, most: usize) -> Option<usize> {
        let (places, length) = (self.list.starts.len() as u32, self.length);
        let mut replaced = Vec::new();
        for (name, value) in given.iter() {
            let (found, start) = (self.find(name), self.list.end());
            match found {
                Some(place) if place < places && !replace => continue,
                Some(place) => {
                    self.length -= self.list.field(place).2.len();
                    let old = &mut self.list.starts[place as usize];
                    replaced.push((place, std::mem::replace(old, start as u32)));
                }
                None => self.list.starts.push(start as u32),
            }
            self.list.log.push(name, value);
            self.length += self.list.end() - start;
            if found.is_none() {
                self.list_newest();
            }
        }
        let added = self.list.starts.len() - places as usize;
        if added + replaced.len() == 0 {
            return Some(0);
        }
        if self.length <= most {
            self.encoded.take();
            return Some(added);
        }
        replaced.into_iter().rev().for_each(|(place, old)| self.list.starts[place as usize] = old);
        (places..places + added as u32).for_each(|place| self.unlist(place));
        self.list.starts.truncate(places as usize);
        self.length = length;
        None
    }

    fn list_newest(&mut self) {
        let hash = |place: &u32| self.hasher.hash_one(self.list.field(*place).0);
        let place = self.list.starts.len() as u32 - 1;
        self.index.iter_mut().for_each(|index| _ = index.insert_unique(hash(&place), place, hash));
        self.count += 1;
    }

    fn unlist(&mut self, place: u32) {
        if let Some(index) = &mut self.index {
            let hash = self.hasher.hash_one(self.list.field(place).0);
            index.find_entry(hash, |it| *it == place).expect("every field is listed").remove();
        }
        self.list.starts[place as usize] = REMOVED;
        self.count -= 1;
    }

    /// Says whether the field existed.
    pub fn remove(&mut self, name: &[u8]) -> bool {
        let Some(place) = self.find(name) else { return false };
        self.encoded.take();
        self.length -= self.list.field(place).2.len();
        self.unlist(place);
        // Or else each read of what is left would pass all the places that were emptied.
        if self.list.starts.len() > 4 * self.count + 64 {
            self.compact();
        }
        true
    }

    /// The values are copied only if that drops as many bytes, since a few fields can be most of a hash.
    fn compact(&mut self) {
        if self.list.end() > 2 * self.length {
            *self = Self::of_stored(Fields::new(self.bytes()));
        } else {
            self.list.starts.retain(|start| *start != REMOVED);
            self.index = None;
        }
    }

    /// Those of the named fields that exist, encoded as a hash.
    pub fn select(&mut self, names: Fields<'_>) -> Vec<u8> {
        let mut places = Vec::from_iter(names.iter().filter_map(|(name, _)| self.find(name)));
        places.sort_unstable();
        places.dedup();
        self.list.encode(places.into_iter(), 0)
    }

    /// The fields with only their `names`, or else only their values.
    pub fn half(&self, names: bool) -> Vec<u8> {
        let half = |(name, value, _)| if names { (name, &[][..]) } else { (&[][..], value) };
        FieldsBuf::from_iter(self.list.places().map(|place| half(self.list.field(place))))
            .into_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_fields_that_come_and_go_never_have_a_large_one_copied() {
        let stored = FieldsBuf::from_iter([("a", "1".into()), ("large", "v".repeat(1_000_000))]);
        let (mut table, mut end) = (Table::of_stored(stored.fields()), 0);
        for name in (0..2500).map(|nth: u32| nth.to_string()) {
            let small = FieldsBuf::from_iter([(&name, "1")]);
            assert_eq!(table.set(small.fields(), true, usize::MAX), Some(1));
            assert!(table.remove(name.as_bytes()) && table.list.starts.len() < 100);
            assert!(table.list.end() > std::mem::replace(&mut end, table.list.end()));
            assert_eq!(table.get(b"a"), Some(&b"1"[..]));
        }
        assert_eq!(table.bytes(), stored.fields().as_bytes());
    }
}
