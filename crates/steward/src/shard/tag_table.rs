//! A small hash table for a shard's unpublished changes. Unlike in a `HashMap`, the line that a key will touch
//! can be asked for ahead.

use hotshard_wire::prefetch::ends;

const LEAST_PLACES: usize = 16;

/// Its keys are not zero, which marks a free place. At most half of the places are used.
pub struct TagTable<V> {
    places: Box<[(u32, V)]>,
    len: usize,
    /// The most that `len` has been since the last [`Self::shrink`].
    peak: usize,
}

impl<V: Copy + Default> Default for TagTable<V> {
    fn default() -> Self {
        Self { places: [Default::default(); LEAST_PLACES].into(), len: 0, peak: 0 }
    }
}

impl<V: Copy + Default> TagTable<V> {
    #[inline]
    fn first_place(&self, key: u32) -> usize {
        ((u64::from(key.wrapping_mul(0x9E37_79B1)) * self.places.len() as u64) >> 32) as usize
    }

    /// Where the key is, or would go.
    #[inline]
    fn place(&self, key: u32) -> usize {
        let mut at = self.first_place(key);
        while self.places[at].0 != key && self.places[at].0 != 0 {
            at = (at + 1) & (self.places.len() - 1);
        }
        at
    }

    #[inline]
    pub fn addresses(&self, key: u32) -> [*const u8; 2] {
        ends(&self.places[self.first_place(key)])
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, key: u32) -> Option<V> {
        let (found, value) = (self.len > 0).then(|| self.places[self.place(key)])?;
        (found != 0).then_some(value)
    }

    /// Says whether the key is new.
    #[inline]
    pub fn insert(&mut self, key: u32, value: V) -> bool {
        assert!(key != 0);
        if 2 * self.len >= self.places.len() {
            self.resize(2 * self.places.len());
        }
        let at = self.place(key);
        let is_new = std::mem::replace(&mut self.places[at], (key, value)).0 == 0;
        self.len += usize::from(is_new);
        self.peak = self.peak.max(self.len);
        is_new
    }

    #[inline]
    pub fn remove(&mut self, key: u32) {
        let (mut gap, mask) = (self.place(key), self.places.len() - 1);
        if self.places[gap].0 == 0 {
            return;
        }
        let mut at = (gap + 1) & mask;
        // Those that had to pass the gap move up.
        while let later @ (1.., _) = self.places[at] {
            if at.wrapping_sub(self.first_place(later.0)) & mask >= at.wrapping_sub(gap) & mask {
                (self.places[gap], gap) = (later, at);
            }
            at = (at + 1) & mask;
        }
        (self.places[gap].0, self.len) = (0, self.len - 1);
    }

    /// Gives back some of what a burst has made it take.
    pub fn shrink(&mut self) {
        let peak = std::mem::replace(&mut self.peak, self.len);
        if self.places.len() > LEAST_PLACES.max(8 * peak) {
            self.resize(self.places.len() / 2);
        }
    }

    #[cold]
    fn resize(&mut self, places: usize) {
        let old = std::mem::replace(&mut self.places, vec![Default::default(); places].into());
        for entry in old.into_iter().filter(|(key, _)| *key != 0) {
            self.places[self.place(entry.0)] = entry;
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
        fn agrees_with_a_map(keys in proptest::collection::vec(1u32..300, 1..1000)) {
            let (mut table, mut twin) = (TagTable::default(), BTreeMap::new());
            for (nth, key) in keys.into_iter().map(|key| key.pow(3)).enumerate() {
                prop_assert_eq!(table.insert(key, nth), twin.insert(key, nth).is_none());
                if nth % 3 == 0 {
                    table.remove(twin.pop_first().unwrap().0);
                }
            }
            while let Some((key, nth)) = twin.pop_last() {
                prop_assert_eq!(table.get(key), Some(nth));
                table.remove(key);
                table.shrink();
                prop_assert_eq!((table.get(key), table.len()), (None, twin.len()));
            }
        }
    }
}
