//! A table that gives its values rising ids, and finds each value's place from its id alone.
//!
//! A reply names its job, and by then that has left the processor's caches. Here its memory can be
//! asked for without reading anything first, and jobs that began together lie together.

use crate::prefetch::prefetch_whole;

const LEAST_PLACES: usize = 64;
/// A table of up to so many places is not worth shrinking.
const FEW_PLACES: usize = 2048;

pub struct Ring<V> {
    /// As many as a power of two, and at most half in use. An id's low bits are its place.
    places: Vec<Option<(u64, V)>>,
    len: usize,
    last_id: u64,
}

impl<V> Default for Ring<V> {
    fn default() -> Self {
        Self { places: empty(LEAST_PLACES), len: 0, last_id: 0 }
    }
}

fn empty<V>(count: usize) -> Vec<Option<V>> {
    (0..count).map(|_| None).collect()
}

impl<V> Ring<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// What a walk over all values has to look at.
    pub fn places(&self) -> usize {
        self.places.len()
    }

    #[inline]
    fn place(&self, id: u64) -> usize {
        id as usize & (self.places.len() - 1)
    }

    #[inline]
    pub fn prefetch(&self, id: u64) {
        prefetch_whole(&self.places[self.place(id)]);
    }

    pub fn contains_key(&self, id: u64) -> bool {
        self.get(id).is_some()
    }

    #[inline]
    pub fn get(&self, id: u64) -> Option<&V> {
        self.places[self.place(id)].as_ref().filter(|(own, _)| *own == id).map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, id: u64) -> Option<&mut V> {
        let place = self.place(id);
        self.places[place].as_mut().filter(|(own, _)| *own == id).map(|(_, value)| value)
    }

    /// An id above all before it, which may be [inserted](Self::insert) until the next call.
    #[inline]
    pub fn next_id(&mut self) -> u64 {
        if self.len >= self.places.len() / 2 {
            self.resize(2 * self.places.len());
        }
        self.last_id += 1;
        while self.places[self.place(self.last_id)].is_some() {
            self.last_id += 1;
        }
        self.prefetch(self.last_id + 12);
        self.last_id
    }

    pub fn last_id(&self) -> u64 {
        self.last_id
    }

    /// Inserts a value under the next id. Once in each lap, it gives back the room that a burst took.
    #[inline]
    pub fn add(&mut self, value: V) -> u64 {
        let before = self.place(self.last_id);
        let id = self.next_id();
        self.insert(id, value);
        if self.place(id) < before {
            self.shrink_if_sparse();
        }
        id
    }

    #[inline]
    pub fn shrink_if_sparse(&mut self) {
        if self.places.len() > FEW_PLACES.max(16 * self.len) {
            self.shrink();
        }
    }

    #[inline]
    pub fn insert(&mut self, id: u64, value: V) {
        let place = self.place(id);
        assert!(self.places[place].is_none(), "a value takes a free place");
        (self.places[place], self.len) = (Some((id, value)), self.len + 1);
    }

    #[inline]
    pub fn remove(&mut self, id: u64) -> Option<V> {
        let place = self.place(id);
        let (_, value) = self.places[place].take_if(|(own, _)| *own == id)?;
        self.len -= 1;
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.places.iter().flatten().map(|(id, value)| (*id, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut V)> {
        self.places.iter_mut().flatten().map(|(id, value)| (*id, value))
    }

    /// Gives back the room that a burst took, as far as the ids in use allow.
    pub fn shrink(&mut self) {
        let oldest = self.iter().map(|(id, _)| id).min().unwrap_or(self.last_id);
        let wanted = (4 * (self.last_id - oldest) as usize).next_power_of_two().max(LEAST_PLACES);
        if wanted < self.places.len() {
            self.resize(wanted);
        }
    }

    /// No two ids may share a place afterwards.
    #[cold]
    fn resize(&mut self, count: usize) {
        self.len = 0;
        for (id, value) in std::mem::replace(&mut self.places, empty(count)).into_iter().flatten() {
            self.insert(id, value);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_map(steps in prop::collection::vec((0..400usize, 0..400usize, 1..4usize), 1..20)) {
            let (mut ring, mut map, mut ids) = (Ring::default(), BTreeMap::new(), vec![0]);
            for (inserts, removals, stride) in steps {
                for _ in 0..inserts {
                    let id = ring.next_id();
                    prop_assert!(id > ids[ids.len() - 1]);
                    ring.insert(id, !id);
                    map.insert(id, !id);
                    ids.push(id);
                }
                for id in Vec::from_iter(map.keys().copied().step_by(stride).take(removals)) {
                    prop_assert_eq!(ring.remove(id), map.remove(&id));
                }
                ring.shrink();
                prop_assert!(ids.iter().all(|id| ring.get(*id) == map.get(id)));
                prop_assert_eq!((ring.len(), ring.iter().count()), (map.len(), map.len()));
            }
            ids.iter().for_each(|&id| _ = ring.remove(id));
            ring.shrink();
            prop_assert_eq!(ring.places.len(), LEAST_PLACES);
        }
    }
}
