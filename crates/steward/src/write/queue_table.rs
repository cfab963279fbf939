//! Holds the key queues side by side, so that whoever has a queue's id knows its address.
//!
//! A queue that has waited for a read is thus found again with no search.

use hotshard_context::tokens::QueueId;
use hotshard_format::Fingerprint;
use hotshard_wire::prefetch::{prefetch, prefetch_each, prefetch_whole};

/// So many places are kept, however few are used.
const LEAST_PLACES: usize = 4096;
/// There are at least this many chains, and this many for each queue, so a search for a key without one seldom meets any.
const CHAINS: (usize, usize) = (256, 8);
/// Opening a queue starts to load the place that will be taken this many later.
const AHEAD: usize = 3;
const NONE: u32 = u32::MAX;

#[derive(Default)]
#[repr(align(64))]
struct Place<Q> {
    of: Fingerprint,
    is_used: bool,
    /// The next place in its chain.
    next: u32,
    queue: Q,
}

/// A queue that is closed stays in its place with its buffers, for the next to use.
#[derive(Default)]
pub struct QueueTable<Q> {
    places: Vec<Place<Q>>,
    /// The first place of each chain of keys with one hash. Unlike in a `HashMap`, the one line that a
    /// search reads can be asked for ahead.
    chains: Vec<u32>,
    /// The last is used first, since it is the likeliest to be in the processor's cache.
    free: Vec<u32>,
}

impl<Q: Default> QueueTable<Q> {
    pub fn len(&self) -> usize {
        self.places.len() - self.free.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    fn chain_of(&self, of: Fingerprint) -> usize {
        let hash = of.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        ((hash * self.chains.len() as u64) >> 32) as usize
    }

    /// The places in the key's chain.
    #[inline]
    fn chain(&self, of: Fingerprint) -> impl Iterator<Item = (u32, &Place<Q>)> {
        let at = |place: u32| Some((place, self.places.get(place as usize)?));
        let first = self.chains.get(self.chain_of(of)).and_then(|&first| at(first));
        std::iter::successors(first, move |(_, before)| at(before.next))
    }

    #[inline]
    pub fn find(&self, of: Fingerprint) -> Option<QueueId> {
        self.chain(of).find(|(_, it)| it.of == of).map(|(place, _)| QueueId { of, place })
    }

    #[inline]
    pub fn get(&self, id: QueueId) -> Option<&Q> {
        let place = self.places.get(id.place as usize)?;
        (place.is_used && place.of == id.of).then_some(&place.queue)
    }

    #[inline]
    pub fn get_mut(&mut self, id: QueueId) -> Option<&mut Q> {
        let place = self.places.get_mut(id.place as usize)?;
        (place.is_used && place.of == id.of).then_some(&mut place.queue)
    }

    #[inline]
    pub fn prefetch(&self, id: QueueId) {
        self.places.get(id.place as usize).into_iter().for_each(prefetch_whole);
        self.chains.get(self.chain_of(id.of)).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn prefetch_searches(&self, keys: impl Iterator<Item = Fingerprint>) {
        prefetch_each(keys.map(|of| [self.chains.as_ptr().wrapping_add(self.chain_of(of)).cast()]));
    }

    /// The key's queue. If it had none, `opened` is told of the new one.
    #[inline]
    pub fn open(&mut self, of: Fingerprint, opened: impl FnOnce(QueueId)) -> &mut Q {
        if let Some(id) = self.find(of) {
            return &mut self.places[id.place as usize].queue;
        }
        if CHAINS.1 * self.len() >= self.chains.len() {
            self.rechain();
        }
        let place = self.free.pop().unwrap_or_else(|| {
            self.places.push(Place::default());
            self.places.len() as u32 - 1
        });
        let later = self.free.iter().nth_back(AHEAD - 1);
        later.into_iter().for_each(|&later| prefetch_whole(&self.places[later as usize]));
        opened(QueueId { of, place });
        let taken = &mut self.places[place as usize];
        (taken.of, taken.is_used) = (of, true);
        self.link(place);
        &mut self.places[place as usize].queue
    }

    #[inline]
    fn link(&mut self, place: u32) {
        let chain = self.chain_of(self.places[place as usize].of);
        self.places[place as usize].next = std::mem::replace(&mut self.chains[chain], place);
    }

    /// The caller has made the queue as good as new.
    #[inline]
    pub fn close(&mut self, QueueId { of, place }: QueueId) {
        let closed = &mut self.places[place as usize];
        assert!(std::mem::take(&mut closed.is_used), "a key queue is closed once");
        let (next, chain) = (closed.next, self.chain_of(of));
        let mut link = &mut self.chains[chain];
        while *link != place {
            let before = *link as usize;
            link = &mut self.places[before].next;
        }
        *link = next;
        self.free.push(place);
    }

    pub fn iter(&self) -> impl Iterator<Item = (QueueId, &Q)> {
        let used = (0..).zip(&self.places).filter(|(_, it)| it.is_used);
        used.map(|(place, it)| (QueueId { of: it.of, place }, &it.queue))
    }

    /// Makes twice the chains that the present queues need.
    fn rechain(&mut self) {
        self.chains = vec![NONE; CHAINS.0.max(2 * CHAINS.1 * self.len())];
        Vec::from_iter(self.iter().map(|(id, _)| id.place))
            .into_iter()
            .for_each(|it| self.link(it));
    }

    /// After a burst, gives back the places at the end, and has the first ones used from now on.
    pub fn shrink(&mut self) {
        let kept = LEAST_PLACES.max(4 * self.len());
        if self.places.len() > 2 * kept {
            let end = self.places.iter().rposition(|it| it.is_used).map_or(0, |last| last + 1);
            self.places.truncate(end.max(kept));
            self.places.shrink_to_fit();
            self.free.retain(|&place| (place as usize) < self.places.len());
            self.free.sort_unstable_by(|one, other| other.cmp(one));
        }
        if self.chains.len() > 8 * CHAINS.1 * self.len().max(CHAINS.0 / 4) {
            self.rechain();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::write::key_queue::KeyQueue;

    fn open(table: &mut QueueTable<u64>, key: u64) -> QueueId {
        *table.open(Fingerprint(key), |_| ()) = key;
        table.find(Fingerprint(key)).unwrap()
    }

    #[test]
    fn a_key_queue_takes_two_cache_lines() {
        assert_eq!(size_of::<Place<KeyQueue>>(), 2 * 64);
    }

    proptest! {
        #[test]
        fn agrees_with_a_set(keys in proptest::collection::vec(0u64..900, 1..2000)) {
            let (mut table, mut twin) = (QueueTable::default(), BTreeSet::new());
            for key in keys.into_iter().map(|key| key.pow(5)) {
                let found = table.find(Fingerprint(key));
                prop_assert_eq!(found.and_then(|id| table.get(id).copied()), twin.take(&key));
                match found {
                    Some(id) => table.close(id),
                    None => _ = twin.insert(open(&mut table, key).of.0),
                }
            }
            prop_assert_eq!(BTreeSet::from_iter(table.iter().map(|(_, key)| *key)), twin);
        }
    }

    #[test]
    fn an_id_does_not_name_the_next_queue_in_its_place() {
        let mut table = QueueTable::default();
        let first = open(&mut table, 1);
        table.close(first);
        assert_eq!(table.get(first), None);
        let second = open(&mut table, 2);
        assert_eq!((second.place, table.get(first), table.get(second)), (0, None, Some(&2)));
    }

    #[test]
    fn the_places_of_a_burst_are_given_back_once_its_last_queue_closes() {
        let mut table = QueueTable::default();
        let ids = Vec::from_iter((0..20_000).map(|key| open(&mut table, key)));
        let (first, last) = (ids[0], ids[15_000]);
        ids.iter().filter(|id| ![first, last].contains(id)).for_each(|&id| table.close(id));
        table.shrink();
        assert_eq!((open(&mut table, 7).place, table.get(last)), (1, Some(&15_000)));
        table.close(last);
        table.shrink();
        assert_eq!((table.get(first), table.places.len()), (Some(&0), LEAST_PLACES));
    }
}
