//! Keeping, dropping and evicting copies. One may answer a lookup only once its owner has
//! [vouched](crate::origin) for it.

use std::sync::Arc;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::Incarnation;
use hotshard_format::record::Record;
use hotshard_format::time::Moment;

use crate::owned_record::OwnedRecord;
use crate::pace::Every;

/// The places that one fingerprint's copy may take.
const WAYS: usize = 4;
/// There is a place for each so many bytes of the node's budget, within these bounds.
const BYTES_FOR_PLACE: u64 = 1024;
const SETS: (u64, u64) = (8, 1 << 16);
/// With memory to spare, the evictor does one of its steps this often: all of them in about 10 s.
const STEPS: usize = 1024;
const AGING: Duration = Duration::from_millis(10);

struct Copy {
    record: Arc<OwnedRecord>,
    owner: Incarnation,
    hits: u32,
    /// `hits` when the evictor last passed.
    hits_seen: u32,
}

pub struct Sharer {
    /// For each place, or zero if it is empty. Only the key in a copy's record says whose it is.
    fingerprints: Box<[Fingerprint]>,
    places: Box<[Option<Copy>]>,
    /// What the copies' records take.
    record_bytes: u64,
    evictor: usize,
    aging: Every,
    /// How many lookups have waited for an owner to vouch for a copy.
    pub sought: u64,
}

impl Sharer {
    /// No copies, with room that suits a node of this memory budget.
    pub fn new(memory_budget: u64) -> Self {
        let places = || 0..Self::places(memory_budget);
        Self {
            fingerprints: places().map(|_| Fingerprint(0)).collect(),
            places: places().map(|_| None).collect(),
            record_bytes: 0,
            evictor: 0,
            aging: Every::default(),
            sought: 0,
        }
    }

    /// The most copies that a node of this memory budget holds.
    pub fn places(memory_budget: u64) -> usize {
        (memory_budget / BYTES_FOR_PLACE / WAYS as u64).clamp(SETS.0, SETS.1) as usize * WAYS
    }

    #[inline]
    fn ways(&self, of: Fingerprint) -> std::ops::Range<usize> {
        let first = ((of.tag() as usize * (self.places.len() / WAYS)) >> 32) * WAYS;
        first..first + WAYS
    }

    #[inline]
    fn find(&self, of: Fingerprint) -> Option<usize> {
        self.ways(of).find(|&place| self.fingerprints[place] == of)
    }

    pub fn has(&self, of: Fingerprint) -> bool {
        self.find(of).is_some()
    }

    #[inline]
    fn copy(&mut self, of: Fingerprint, key: &[u8], owner: Incarnation) -> Option<&mut Copy> {
        let place = self.has_copies().then(|| self.find(of))??;
        self.places[place].as_mut().filter(|it| it.owner == owner && it.record.get().key == key)
    }

    /// Whether there is a copy of the key from this owner.
    #[inline]
    pub fn holds(&mut self, of: Fingerprint, key: &[u8], owner: Incarnation) -> bool {
        self.copy(of, key, owner).is_some()
    }

    /// That copy, to answer a lookup with.
    #[inline]
    pub fn read(
        &mut self,
        of: Fingerprint,
        key: &[u8],
        owner: Incarnation,
    ) -> Option<Arc<OwnedRecord>> {
        let copy = self.copy(of, key, owner)?;
        copy.hits = copy.hits.saturating_add(1);
        Some(copy.record.clone())
    }

    pub fn has_copies(&self) -> bool {
        self.record_bytes > 0
    }

    /// The memory that copies take, with their empty places.
    pub fn bytes(&self) -> u64 {
        self.record_bytes + (size_of_val(&*self.fingerprints) + size_of_val(&*self.places)) as u64
    }

    /// Keeps a copy if it fits in `budget`, making some room first if it does not. In a full set it
    /// replaces the copy that was used least of late.
    pub fn keep(&mut self, of: Fingerprint, owner: Incarnation, record: Record<'_>, budget: u64) {
        let copy = Copy { record: Arc::new(record.into()), owner, hits: 0, hits_seen: 0 };
        let recent_hits = |&at: &usize| self.places[at].as_ref().map(|it| it.hits - it.hits_seen);
        let place = self.find(of).or_else(|| self.ways(of).min_by_key(recent_hits));
        let place = place.expect("a set has places");
        self.vacate(place);
        if self.bytes() + copy.bytes() > budget {
            self.evict();
        }
        if self.bytes() + copy.bytes() <= budget {
            self.record_bytes += copy.bytes();
            (self.fingerprints[place], self.places[place]) = (of, Some(copy));
        }
    }

    /// Drops a copy, and returns how many lookups it answered.
    pub fn drop_copy(&mut self, of: Fingerprint) -> u32 {
        self.find(of).map_or(0, |place| self.vacate(place))
    }

    /// Empties a place, and returns how many lookups its copy answered.
    fn vacate(&mut self, place: usize) -> u32 {
        let Some(copy) = self.places[place].take() else { return 0 };
        self.fingerprints[place] = Fingerprint(0);
        self.record_bytes -= copy.bytes();
        copy.hits
    }

    /// Sheds copies slowly at all times, and fast while over `budget`.
    pub fn age(&mut self, now: Moment, budget: u64) {
        let over = self.has_copies() && self.bytes() > budget;
        let steps = if over { 16 } else { self.aging.due(now, AGING).into() };
        (0..steps).for_each(|_| self.evict());
    }

    /// Drops the copies in the next few places that were not used since the last visit.
    fn evict(&mut self) {
        for _ in 0..self.places.len().div_ceil(STEPS) {
            self.evictor = (self.evictor + 1) % self.places.len();
            let is_idle =
                |copy: &mut Copy| std::mem::replace(&mut copy.hits_seen, copy.hits) == copy.hits;
            if self.places[self.evictor].as_mut().is_some_and(is_idle) {
                self.vacate(self.evictor);
            }
        }
    }

    /// Drops everything. Owners do not list a new life as a sharer of what the old one held.
    pub fn clear(&mut self) {
        (0..self.places.len()).for_each(|place| _ = self.vacate(place));
    }
}

impl Copy {
    fn bytes(&self) -> u64 {
        self.record.bytes() + size_of::<(OwnedRecord, [usize; 2])>() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const OWNER: Incarnation = Incarnation(9);
    const BUDGET: u64 = 5000;

    proptest! {
        /// More keys than places. A copy may be gone at any time, but is never an old or a dropped one.
        #[test]
        fn a_copy_is_the_last_that_was_kept(steps in proptest::collection::vec((0u8..60, 0u8..4), 1..400)) {
            let (mut sharer, mut twin) = (Sharer::new(0), BTreeMap::new());
            let of = |key: u8| Fingerprint::of(&[key], 0, 4);
            for (step, (key, action)) in steps.into_iter().enumerate() {
                let value = step.to_le_bytes();
                match action {
                    0 => drop((sharer.drop_copy(of(key)), twin.remove(&key))),
                    1 => sharer.evict(),
                    _ => {
                        sharer.keep(of(key), OWNER, Record { key: &[key], value: &value, ..Record::default() }, BUDGET);
                        twin.insert(key, value);
                    }
                }
                prop_assert!(action < 2 || sharer.holds(of(key), &[key], OWNER));
                prop_assert!(!sharer.holds(of(key), &[key], OWNER.next()) && !sharer.holds(of(key), b"", OWNER));
                for key in 0..60 {
                    if let Some(record) = sharer.read(of(key), &[key], OWNER) {
                        prop_assert_eq!(Some(record.get().value), twin.get(&key).map(|value| &value[..]));
                    }
                }
                prop_assert!(sharer.bytes() <= BUDGET);
            }
            sharer.clear();
            prop_assert!(!sharer.has_copies());
        }
    }
}
