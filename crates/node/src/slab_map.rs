//! A map for large values that come and go quickly. A value takes the place of the last one that
//! left, so the memory in use is little and stays in the processor's cache.

use rustc_hash::FxHashMap;
use slab::Slab;

pub struct SlabMap<V> {
    places: FxHashMap<u64, usize>,
    values: Slab<(u64, V)>,
}

impl<V> Default for SlabMap<V> {
    fn default() -> Self {
        Self { places: FxHashMap::default(), values: Slab::new() }
    }
}

impl<V> SlabMap<V> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.places.contains_key(&key)
    }

    #[inline]
    pub fn get(&self, key: u64) -> Option<&V> {
        Some(&self.values[*self.places.get(&key)?].1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        Some(&mut self.values[*self.places.get(&key)?].1)
    }

    /// The key must be new.
    #[inline]
    pub fn insert(&mut self, key: u64, value: V) {
        let old = self.places.insert(key, self.values.insert((key, value)));
        assert!(old.is_none(), "a key is inserted once");
    }

    #[inline]
    pub fn remove(&mut self, key: u64) -> Option<V> {
        Some(self.values.remove(self.places.remove(&key)?).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.values.iter().map(|(_, (key, value))| (*key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut V)> {
        self.values.iter_mut().map(|(_, (key, value))| (*key, value))
    }

    /// Gives back the room that a burst took.
    pub fn shrink(&mut self) {
        if self.values.capacity() > self.len().max(256) * 8 {
            self.values.compact(|(key, _), _, to| self.places.insert(*key, to).is_some());
            self.places.shrink_to(self.len() * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_keep_their_keys_through_shrinking() {
        let mut map = SlabMap::default();
        (0..5000).for_each(|key| map.insert(key, key * 3));
        (0..5000).filter(|key| key % 100 != 7).for_each(|key| _ = map.remove(key));
        map.shrink();
        assert!(map.values.capacity() < 100);
        for key in 0..5000 {
            assert_eq!(map.get(key).copied(), (key % 100 == 7).then_some(key * 3));
        }
    }
}
