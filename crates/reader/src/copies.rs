//! What the reader keeps of the keys that it is asked for most.
//!
//! A copy's record answers for a slot that points at its address. Records never change, so it cannot be
//! stale. The slot comes from one cell of a table, or from an owner. An owner may *grant* it, and it then
//! holds until that owner says otherwise.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::checksum::Address;
use hotshard_format::fields::Large;
use hotshard_format::ids::Incarnation;
use hotshard_format::record::{Content, Kind, Record};
use hotshard_format::slot::Slot;
use hotshard_format::table::Checks;
use hotshard_format::time::{Moment, UnixMillis};
use hotshard_wire::prefetch::{prefetch, prefetch_start};

use crate::Version;
use crate::batch::Key;
use crate::lookup::patched::Base;

/// The places that one fingerprint's copy may take.
const WAYS: usize = 4;
/// There is a place for each so many bytes of the node's budget, within these bounds.
const BYTES_FOR_PLACE: u64 = 1024;
const SETS: (u64, u64) = (8, 1 << 16);
/// With memory to spare, the evictor does one of its steps this often: all of them in about 10 s.
const STEPS: usize = 1024;
const AGING: Duration = Duration::from_millis(10);
/// A key gets a copy if it comes twice within one stretch of so many lookups of keys with none. With a longer
/// memory, evenly spread keys would get copies that nobody reads.
const STRETCH: u32 = 1 << 16;
/// A key that its owner could not locate is read from a table until it has not changed for so long.
const RESTLESS: Duration = Duration::from_secs(1);

/// All that a lookup in a table needs is in the first line of the processor's cache.
#[repr(C, align(64))]
pub(crate) struct Copy {
    of: Fingerprint,
    /// The key and the value of the record at this address, if it has a `kind`.
    bytes: Box<[u8]>,
    at: Address,
    /// Zero for never.
    expires: UnixMillis,
    /// The tables in which its slot was last seen, and the position there plus one.
    seen_in: Checks,
    seen_at: Option<NonZeroU32>,
    key_length: u16,
    kind: Option<Kind>,
    is_idle: bool,
    /// A large value is here and not in `bytes`, so that answers can share it.
    large: Option<Arc<Large>>,
    /// What its values' indexes are counted as. A caller may have built one since.
    index_bytes: u32,
    /// If the record is a patch, its base, so that the next change costs only its own patch.
    base: Option<Base>,
    pub grant: Option<Grant>,
    /// Until when it is restless, and its address when that was set.
    restless: (Moment, Address),
}

#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub owner: Incarnation,
    /// Where the record was. It may have been moved since, with the same value.
    pub record: (Address, u32),
    pub version: Version,
    pub uses: u32,
}

/// It has short marks of fingerprints, so that a cold key costs one line of the processor's cache.
#[derive(Default)]
#[repr(align(64))]
struct Set {
    held: [u16; WAYS],
    /// Of keys with no copy that were lately asked for. One that comes again gets a copy.
    seen: [u16; WAYS],
    places: [Option<Box<Copy>>; WAYS],
}

impl Set {
    #[inline(always)]
    fn way_for(&self, mark: u16) -> Option<usize> {
        let matches =
            (0..WAYS).fold(0u32, |all, way| all | u32::from(self.held[way] == mark) << way);
        (matches != 0).then_some(matches.trailing_zeros() as usize % WAYS)
    }
}

pub struct Copies {
    sets: Box<[Set]>,
    /// Counts the lookups of keys with no copy.
    misses: u32,
    /// What the copies take, and the most that they may.
    taken: u64,
    budget: u64,
    evictor: usize,
    next_step: Moment,
}

impl Copies {
    /// No copies, with room that suits a node of this memory budget.
    pub fn new(memory_budget: u64) -> Self {
        let sets = (0..Self::places(memory_budget) / WAYS).map(|_| Set::default()).collect();
        Self { sets, misses: 0, taken: 0, budget: 0, evictor: 0, next_step: Moment::default() }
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

    #[inline(always)]
    pub(crate) fn find(&self, of: Fingerprint) -> Option<usize> {
        let (set, mark) = self.marked(of);
        let way = self.sets[set].way_for(mark)?;
        self.sets[set].places[way].as_ref().filter(|copy| copy.of == of).map(|_| way)
    }

    #[inline(always)]
    pub(crate) fn prefetch_set(&self, of: Fingerprint) {
        prefetch(&self.sets[self.marked(of).0]);
    }

    /// Starts to load the copy that is likely to be this key's. This and the next need the set.
    #[inline(always)]
    pub(crate) fn prefetch_likely(&self, of: Fingerprint) {
        let (set, mark) = self.marked(of);
        self.sets[set].way_for(mark).inspect(|&way| self.prefetch_copy(of, way));
    }

    #[inline(always)]
    pub(crate) fn prefetch_copy(&self, of: Fingerprint, way: usize) {
        self.sets[self.marked(of).0].places[way].as_deref().map(prefetch);
    }

    pub fn has(&self, of: Fingerprint) -> bool {
        self.find(of).is_some()
    }

    #[inline]
    pub(crate) fn get(&mut self, of: Fingerprint) -> Option<&mut Copy> {
        let (set, way) = (self.marked(of).0, self.find(of)?);
        self.sets[set].places[way].as_deref_mut()
    }

    /// The key's copy, if that is where it was when the key began.
    #[inline(always)]
    pub(crate) fn of(&mut self, key: Key) -> Option<&mut Copy> {
        let (way, set) = (key.way()?, self.marked(key.of).0);
        self.sets[set].places[way].as_deref_mut().filter(|copy| copy.of == key.of)
    }

    /// Counts a lookup, and gives the way of the key's copy if it deserves one. That may have nothing in it yet.
    #[inline(always)]
    pub(crate) fn seek(&mut self, of: Fingerprint) -> Option<usize> {
        let (set, mark) = self.marked(of);
        let Some(way) = self.find(of) else {
            self.misses = self.misses.wrapping_add(1);
            let dated = mark ^ (self.misses / STRETCH) as u16;
            let seen = &mut self.sets[set].seen[usize::from(mark) % WAYS];
            return (std::mem::replace(seen, dated) == dated).then(|| self.admit(of))?;
        };
        self.sets[set].places[way].as_mut()?.is_idle = false;
        Some(way)
    }

    /// It takes only the place of a copy that has gone unused since some key last tried.
    #[cold]
    fn admit(&mut self, of: Fingerprint) -> Option<usize> {
        let (at, mark) = self.marked(of);
        let set = &mut self.sets[at];
        let way = (set.way_for(mark))
            .or_else(|| set.places.iter().position(Option::is_none))
            .or_else(|| set.places.iter_mut().flatten().position(|copy| copy.pass()))?;
        self.vacate(at, way);
        self.take(size_of::<Copy>() as u64).then_some(())?;
        let set = &mut self.sets[at];
        (set.held[way], set.places[way]) = (mark, Some(Box::new(Copy::new(of))));
        Some(way)
    }

    /// Puts a record into its key's copy, if it has one, or drops the copy if that does not fit.
    #[inline(always)]
    pub(crate) fn keep(
        &mut self,
        of: Key,
        at: Address,
        record: Record<'_>,
        (large, base): (Option<&Arc<Large>>, Option<&Base>),
    ) {
        let (taken, budget, key) = (self.taken, self.budget, record.key);
        let (Some(way), Some(copy)) = (of.way(), self.of(of)) else { return };
        let Content { kind, value, expires } = record.content();
        let bytes = key.len() + value.len() + base.map_or(0, |it| it.1.len());
        let taken = taken - copy.size() + (size_of::<Copy>() + bytes) as u64;
        if taken > budget {
            self.vacate(self.marked(of.of).0, way);
            return self.evict();
        }
        let value = if large.is_some() { &[] } else { value };
        (copy.large, copy.index_bytes, copy.base) = (large.cloned(), 0, base.cloned());
        if copy.bytes.len() == key.len() + value.len() {
            copy.bytes[..key.len()].copy_from_slice(key);
            copy.bytes[key.len()..].copy_from_slice(value);
        } else {
            copy.bytes = [key, value].concat().into();
        }
        (copy.at, copy.key_length) = (at, key.len() as u16);
        (copy.kind, copy.expires) = (Some(kind), expires.unwrap_or_default());
        self.taken = taken;
    }

    /// Counts an index that the key's large value or its base has got. The evictor makes up for it.
    #[inline(never)]
    pub(crate) fn recount(&mut self, key: Key) {
        let Some(copy) = self.of(key) else { return };
        let bytes = copy.shared().map(|it| (it.size() - it.len()) as u32).sum();
        let counted = std::mem::replace(&mut copy.index_bytes, bytes);
        self.taken += u64::from(bytes - counted);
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
        self.taken + size_of_val(&*self.sets) as u64
    }

    fn vacate(&mut self, set: usize, way: usize) {
        self.sets[set].held[way] = 0;
        self.taken -= self.sets[set].places[way].take().map_or(0, |copy| copy.size());
    }

    /// Sheds copies slowly at all times, and fast while over `budget`.
    pub(crate) fn age(&mut self, now: Moment, budget: u64) {
        self.budget = budget.saturating_sub(self.bytes() - self.taken);
        let steps = if self.taken > self.budget { 16 } else { (now >= self.next_step).into() };
        for _ in 0..steps {
            self.evict();
            self.next_step = now + AGING;
        }
    }

    /// Drops the copies in the next few places that were not used since the last visit.
    fn evict(&mut self) {
        let places = self.sets.len() * WAYS;
        for _ in 0..places.div_ceil(STEPS) {
            self.evictor = (self.evictor + 1) % places;
            let (set, way) = (self.evictor / WAYS, self.evictor % WAYS);
            if self.sets[set].places[way].as_mut().is_some_and(|copy| copy.pass()) {
                self.vacate(set, way);
            }
        }
    }

    /// Drops everything. Owners do not list a new life as a sharer of what the old one held.
    pub fn clear(&mut self) {
        (0..self.sets.len() * WAYS).for_each(|place| self.vacate(place / WAYS, place % WAYS));
    }
}

impl Copy {
    fn new(of: Fingerprint) -> Self {
        let (segment, born, shard) = Default::default();
        let (at, seen_in) = (Address { segment, born, offset: 0 }, Checks::new(0, shard, born));
        let (bytes, expires, seen_at, key_length, kind, is_idle, grant) = Default::default();
        let restless = (Moment::default(), at);
        Self {
            of,
            bytes,
            at,
            expires,
            seen_in,
            seen_at,
            key_length,
            kind,
            is_idle,
            large: None,
            index_bytes: 0,
            base: None,
            grant,
            restless,
        }
    }

    /// Where its slot was last seen, if that was in the tables with these checks.
    #[inline(always)]
    pub fn position(&self, checks: Checks) -> Option<u32> {
        self.seen_at.filter(|_| self.seen_in == checks).map(|it| it.get() - 1)
    }

    #[inline(always)]
    pub fn note_position(&mut self, checks: Checks, position: u32) {
        (self.seen_in, self.seen_at) = (checks, NonZeroU32::new(position.wrapping_add(1)));
    }

    pub fn forget_position(&mut self) {
        self.seen_at = None;
    }

    /// Its owner could not locate it, which as a rule means that it was changing. That costs a round trip.
    pub fn stir(&mut self, now: Moment) {
        self.restless = (now + RESTLESS, self.at);
    }

    /// Whether a lookup had better not go to the owner.
    pub fn is_restless(&mut self, now: Moment) -> bool {
        let (until, at) = self.restless;
        if now < until && at != self.at {
            self.stir(now);
        }
        now < until
    }

    /// Starts to load its record. Gives the value's length if that seems to be this slot's, or else zero.
    #[inline(always)]
    pub fn prefetch_record(&self, slot: Slot) -> u32 {
        prefetch_start(&self.bytes);
        let length = self.bytes.len() as u32 - u32::from(self.key_length);
        if self.at.offset == slot.offset() { length } else { 0 }
    }

    /// The record at this address, if that is the one it has.
    #[inline(always)]
    pub fn record(&self, at: Address) -> Option<Record<'_>> {
        let kind = self.kind.filter(|_| self.at == at)?;
        let (key, value) = self.bytes.split_at(self.key_length.into());
        let large = value.is_empty().then(|| self.large_value()).flatten();
        let value = large.map_or(value, |large| large);
        let expires = (self.expires.0 != 0).then_some(self.expires);
        Some(Record::new(key, Content { kind, value, expires }))
    }

    pub fn large_value(&self) -> Option<&Arc<Large>> {
        self.large.as_ref()
    }

    /// The whole record at this address, if it has that.
    pub fn base(&self, at: Address) -> Option<Base> {
        let own = |it: Record<'_>| {
            self.large.clone().unwrap_or_else(|| Arc::new(it.value.to_vec().into()))
        };
        self.base.clone().filter(|it| it.0 == at).or_else(|| Some((at, own(self.record(at)?))))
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

    fn shared(&self) -> impl Iterator<Item = &Arc<Large>> {
        self.large.iter().chain(self.base.as_ref().map(|it| &it.1))
    }

    fn size(&self) -> u64 {
        let own = size_of::<Self>() + self.bytes.len() + self.index_bytes as usize;
        (own + self.shared().map(|it| it.len()).sum::<usize>()) as u64
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::fields::{Fields, FieldsBuf};
    use hotshard_format::ids::{MapVersion, SegmentId};
    use proptest::prelude::*;

    use super::*;

    const BUDGET: u64 = 3000;

    #[test]
    fn an_index_counts_against_the_budget_until_its_copy_goes() {
        let (mut copies, of) = (Copies::new(0), Fingerprint::of(b"set", 0, 4));
        copies.age(Moment(0), 1 << 20);
        let key = Key::new(of, 0, 0).with_way(copies.seek(of).or_else(|| copies.seek(of)));
        let names = FieldsBuf::names((0..1000).map(u32::to_le_bytes));
        let large = Arc::new(Large::from(names.into_bytes()));
        let at = Address { segment: SegmentId(0), born: MapVersion(0), offset: 0 };
        copies.keep(key, at, Record { value: &large, ..Record::default() }, (Some(&large), None));
        let before = copies.bytes();
        for _ in 0..100 {
            assert_eq!(Fields::new(&large).within(Some(&large)).len(), 1000);
            copies.recount(key);
        }
        assert_eq!(copies.bytes() - before, (large.size() - large.len()) as u64);
        assert!(copies.bytes() > before);
        copies.clear();
        assert!(!copies.has_copies());
    }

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
                    _ => copies.keep(Key::new(of, 0, 0).with_way(copies.find(of)), at(step), Record { key: &[key], value: &value, ..Record::default() }, ((action == 3).then(|| Arc::new(value.clone().into())).as_ref(), None)),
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
