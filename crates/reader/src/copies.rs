//! What the reader keeps of the keys that it is asked for most.
//!
//! A copy's record answers for a slot that points at its address. Records never change, so it cannot be
//! stale. The slot comes from one cell of a table, or from an owner. An owner may *grant* it, and it then
//! holds until that owner says otherwise.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_format::record::{Content, Kind, Record};
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_wire::prefetch::{prefetch, prefetch_start, prefetch_whole};

use crate::Version;

/// The places that one fingerprint's copy may take.
const WAYS: usize = 4;
/// There is a place for each so many bytes of the node's budget, within these bounds.
const BYTES_FOR_PLACE: u64 = 1024;
const SETS: (u64, u64) = (8, 1 << 16);
/// With memory to spare, the evictor does one of its steps this often: all of them in about 10 s.
const STEPS: usize = 1024;
const AGING: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Copy {
    of: Fingerprint,
    /// The generation of the tables in which its slot was last seen, and the position there.
    pub seen_at: Option<(MapVersion, u32)>,
    pub grant: Option<Grant>,
    kept: Option<Kept>,
    /// The key and the value.
    bytes: Box<[u8]>,
    is_idle: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub owner: Incarnation,
    /// Where the record was. It may have been moved since, with the same value.
    pub record: (Address, u32),
    pub version: Version,
    pub uses: u32,
}

#[derive(Clone, Copy)]
struct Kept {
    at: Address,
    key_length: usize,
    kind: Kind,
    expires: Option<UnixMillis>,
}

/// Short marks of fingerprints, so that a cold key costs one line of the processor's cache.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
struct Set {
    held: [u16; WAYS],
    /// Of keys with no copy that were lately asked for. One that comes again gets a copy.
    seen: [u16; WAYS],
}

pub struct Copies {
    sets: Box<[Set]>,
    places: Box<[Option<Box<Copy>>]>,
    /// What the copies take, and the most that they may.
    taken: u64,
    budget: u64,
    evictor: usize,
    next_step: Moment,
}

impl Copies {
    /// No copies, with room that suits a node of this memory budget.
    pub(crate) fn new(memory_budget: u64) -> Self {
        let places = Self::places(memory_budget);
        let (sets, places) =
            (vec![Set::default(); places / WAYS].into(), (0..places).map(|_| None).collect());
        Self { sets, places, taken: 0, budget: 0, evictor: 0, next_step: Moment::default() }
    }

    /// The most copies that a node of this memory budget holds.
    pub fn places(memory_budget: u64) -> usize {
        (memory_budget / BYTES_FOR_PLACE / WAYS as u64).clamp(SETS.0, SETS.1) as usize * WAYS
    }

    /// A fingerprint's set, and its mark there, which is never zero.
    #[inline]
    fn marked(&self, of: Fingerprint) -> (usize, u16) {
        ((of.tag() as usize * self.sets.len()) >> 32, (of.tag() as u16).max(1))
    }

    #[inline]
    fn likely_place(&self, of: Fingerprint) -> Option<usize> {
        let (set, mark) = self.marked(of);
        Some(set * WAYS + self.sets[set].held.iter().position(|it| *it == mark)?)
    }

    #[inline]
    fn find(&self, of: Fingerprint) -> Option<usize> {
        let place = self.likely_place(of)?;
        self.places[place].as_ref().filter(|copy| copy.of == of).map(|_| place)
    }

    /// Each of these three starts to load what the next one needs.
    #[inline]
    pub(crate) fn prefetch_set(&self, of: Fingerprint) {
        let (set, _) = self.marked(of);
        prefetch(&self.sets[set]);
        prefetch(&self.places[set * WAYS]);
    }

    #[inline]
    pub(crate) fn prefetch_copy(&self, of: Fingerprint) {
        self.likely_place(of).and_then(|place| self.places[place].as_deref()).map(prefetch_whole);
    }

    #[inline]
    pub(crate) fn prefetch_record(&self, of: Fingerprint) {
        self.find(of)
            .and_then(|place| self.places[place].as_ref())
            .inspect(|it| prefetch_start(&it.bytes));
    }

    pub fn has(&self, of: Fingerprint) -> bool {
        self.find(of).is_some()
    }

    #[inline]
    pub(crate) fn get(&mut self, of: Fingerprint) -> Option<&mut Copy> {
        self.places[self.find(of)?].as_deref_mut()
    }

    /// Counts a lookup, and gives the key's copy if it deserves one. That may have nothing in it yet.
    #[inline]
    pub(crate) fn seek(&mut self, of: Fingerprint) -> Option<&mut Copy> {
        let place = self.find(of).or_else(|| {
            let (set, mark) = self.marked(of);
            let seen = &mut self.sets[set].seen[usize::from(mark) % WAYS];
            (std::mem::replace(seen, mark) == mark).then(|| self.admit(of))?
        })?;
        let copy = self.places[place].as_deref_mut()?;
        copy.is_idle = false;
        Some(copy)
    }

    /// It takes only the place of a copy that has gone unused since some key last tried.
    #[cold]
    fn admit(&mut self, of: Fingerprint) -> Option<usize> {
        let (set, mark) = self.marked(of);
        let ways = &mut self.places[set * WAYS..][..WAYS];
        let way = (self.sets[set].held.iter().position(|it| *it == mark))
            .or_else(|| ways.iter().position(Option::is_none))
            .or_else(|| ways.iter_mut().flatten().position(|copy| copy.pass()))?;
        let (place, copy) = (set * WAYS + way, Box::new(Copy { of, ..Copy::default() }));
        self.vacate(place);
        self.take(copy.size()).then_some(())?;
        (self.sets[set].held[way], self.places[place]) = (mark, Some(copy));
        Some(place)
    }

    /// Puts a record into its key's copy, or drops the copy if that does not fit.
    pub(crate) fn keep(&mut self, of: Fingerprint, at: Address, record: Record<'_>) {
        let Some(place) = self.find(of) else { return };
        let (copy, key) = (self.places[place].as_mut().expect("it was found"), record.key);
        let Content { kind, value, expires } = record.content();
        let taken = self.taken - copy.bytes.len() as u64 + (key.len() + value.len()) as u64;
        if taken > self.budget {
            self.vacate(place);
            return self.evict();
        }
        copy.kept = Some(Kept { at, key_length: key.len(), kind, expires });
        (self.taken, copy.bytes) = (taken, [key, value].concat().into());
    }

    fn take(&mut self, bytes: u64) -> bool {
        if self.taken + bytes > self.budget {
            self.evict();
        }
        let fits = self.taken + bytes <= self.budget;
        self.taken += if fits { bytes } else { 0 };
        fits
    }

    /// Ends a grant, and returns how many lookups it served.
    pub fn invalidate(&mut self, of: Fingerprint) -> u32 {
        self.get(of).and_then(|copy| copy.grant.take()).map_or(0, |grant| grant.uses)
    }

    pub fn has_copies(&self) -> bool {
        self.taken > 0
    }

    /// The memory that copies take, with their empty places.
    pub fn bytes(&self) -> u64 {
        self.taken + (size_of_val(&*self.sets) + size_of_val(&*self.places)) as u64
    }

    fn vacate(&mut self, place: usize) {
        self.sets[place / WAYS].held[place % WAYS] = 0;
        self.taken -= self.places[place].take().map_or(0, |copy| copy.size());
    }

    /// Sheds copies slowly at all times, and fast while over `budget`.
    pub fn age(&mut self, now: Moment, budget: u64) {
        self.budget = budget.saturating_sub(self.bytes() - self.taken);
        let steps = if self.taken > self.budget { 16 } else { (now >= self.next_step).into() };
        for _ in 0..steps {
            self.evict();
            self.next_step = now + AGING;
        }
    }

    /// Drops the copies in the next few places that were not used since the last visit.
    fn evict(&mut self) {
        for _ in 0..self.places.len().div_ceil(STEPS) {
            self.evictor = (self.evictor + 1) % self.places.len();
            if self.places[self.evictor].as_mut().is_some_and(|copy| copy.pass()) {
                self.vacate(self.evictor);
            }
        }
    }

    /// Drops everything. Owners do not list a new life as a sharer of what the old one held.
    pub fn clear(&mut self) {
        (0..self.places.len()).for_each(|place| self.vacate(place));
    }
}

impl Copy {
    /// The record at this address, if that is the one it has.
    #[inline]
    pub fn record(&self, at: Address) -> Option<Record<'_>> {
        let Kept { key_length, kind, expires, .. } = self.kept.filter(|kept| kept.at == at)?;
        let (key, value) = self.bytes.split_at(key_length);
        Some(Record::new(key, Content { kind, value, expires }))
    }

    /// The owner that has granted the record which it has.
    #[inline]
    pub fn granter(&self) -> Option<Incarnation> {
        self.grant.filter(|grant| self.record(grant.record.0).is_some()).map(|grant| grant.owner)
    }

    /// Says whether it has gone unused since the last call.
    fn pass(&mut self) -> bool {
        std::mem::replace(&mut self.is_idle, true)
    }

    fn size(&self) -> u64 {
        (size_of::<Self>() + self.bytes.len()) as u64
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::SegmentId;
    use proptest::prelude::*;

    use super::*;

    const BUDGET: u64 = 3000;

    proptest! {
        /// More keys than places. A copy may be gone at any time, but never has another address's record.
        #[test]
        fn a_copy_has_the_record_at_its_address(steps in proptest::collection::vec((0u8..60, 0u8..4), 1..400)) {
            let mut copies = Copies::new(0);
            copies.age(Moment(0), BUDGET);
            let at = |step| Address { segment: SegmentId(0), born: MapVersion(0), offset: step as u32 };
            for (step, &(key, action)) in steps.iter().enumerate() {
                let (of, value) = (Fingerprint::of(&[key], 0, 4), vec![key; step]);
                match action {
                    0 => copies.evict(),
                    1 => _ = copies.seek(of),
                    _ => copies.keep(of, at(step), Record { key: &[key], value: &value, ..Record::default() }),
                }
                for earlier in 0..=step {
                    if let Some(record) = copies.get(of).and_then(|copy| copy.record(at(earlier))) {
                        prop_assert_eq!((record.key, record.value), (&[steps[earlier].0][..], &value[..earlier]));
                    }
                }
                prop_assert!(copies.bytes() <= BUDGET);
            }
            copies.clear();
            prop_assert!(!copies.has_copies());
        }
    }
}
