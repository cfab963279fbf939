//! Keeping, dropping and evicting copies, which only the node's thread does.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::Seat;
use hotshard_format::record::Record;
use hotshard_format::time::{Moment, NotAhead, Now, UnixMillis};
use hotshard_map::{HotKey, Settings};
use hotshard_wire::region::FENCE_WORDS;

use super::{Copies, Copy, WAYS};
use crate::channel::session::Peer;
use crate::hot_keys::HotKeys;
use crate::pace::Every;

/// With memory to spare, the evictor does one of its steps this often: all of them in about 10 s.
const STEPS: usize = 1024;
const AGING: Duration = Duration::from_millis(10);
/// The most bytes of a record that a lookup prefetches.
const PREFETCHED: u64 = 512;

/// The node's own handle on its [`Copies`], through which alone they change.
pub struct Sharer {
    copies: Arc<Copies>,
    /// What the copies' records take.
    record_bytes: u64,
    /// The number of copies, by the owner's seat.
    held: Vec<u32>,
    evictor: usize,
    aging: Every,
    hot_keys: HotKeys,
    writes: u64,
}

impl Sharer {
    pub fn new(copies: Arc<Copies>) -> Self {
        Self {
            copies,
            record_bytes: 0,
            held: vec![0; FENCE_WORDS.into()],
            evictor: 0,
            aging: Default::default(),
            hot_keys: HotKeys::default(),
            writes: 0,
        }
    }

    /// Tells callers' threads what the node has made of this reading of its clocks.
    pub fn follow_wall(&self, now: Now, judging: NotAhead) {
        let ahead = now.wall.0.wrapping_sub(judging.0.0).cast_signed();
        if self.copies.wall_ahead.load(Relaxed) != ahead {
            self.copies.wall_ahead.store(ahead, Relaxed);
        }
    }

    pub fn follow_passed(&self, time: UnixMillis) {
        self.copies.passed.store(time.0, SeqCst);
    }

    pub fn set_settings(&self, settings: Settings) {
        self.copies.settings.get_or_init(|| settings);
    }

    /// The number of lookups that copies have answered.
    pub fn hits(&self) -> u64 {
        self.copies.hits.load(Relaxed)
    }

    /// Counts a write towards the hot keys.
    #[inline]
    pub fn written(&mut self, key: &[u8]) {
        self.writes += 1;
        if let Some(settings) = self.copies.settings.get() {
            self.copies.sampler.offer_write(key, settings, self.writes);
        }
    }

    /// The keys that this node's callers ask for most.
    pub fn hot_keys(&mut self, now: Moment) -> Vec<HotKey> {
        let hottest = self.hot_keys.collect(&self.copies.sampler, now).iter();
        hottest
            .map(|hot| HotKey { has_copy: self.copies.find(hot.of).is_some(), ..hot.clone() })
            .collect()
    }

    pub fn holds_copies_of(&self, seat: Seat) -> bool {
        self.held[seat.index()] > 0
    }

    pub fn has_copies(&self) -> bool {
        self.record_bytes > 0
    }

    /// The memory that copies take, with their empty places.
    pub fn bytes(&self) -> u64 {
        let Copies { sets, places, .. } = &*self.copies;
        self.record_bytes + (size_of_val(&**sets) + size_of_val(&**places)) as u64
    }

    /// Keeps a copy if it fits in `budget`, making some room first if it does not. In a full set it
    /// replaces the copy that was used least of late.
    pub fn keep(&mut self, of: Fingerprint, owner: Peer, record: Record<'_>, budget: u64) {
        let copy = Copy { record: record.into(), owner, hits: AtomicU32::new(0), hits_seen: 0 };
        let first = self.copies.set_of(of) * WAYS;
        let ways = || first..first + WAYS;
        let place = self.copies.find(of).or_else(|| ways().find(|&place| !self.is_taken(place)));
        let place = place.or_else(|| ways().min_by_key(|&place| self.recent_hits(place)));
        let place = place.expect("a set has places");
        self.vacate(place);
        if self.bytes() + copy.record.bytes() > budget {
            self.evict();
        }
        if self.bytes() + copy.record.bytes() <= budget {
            self.record_bytes += copy.record.bytes();
            self.held[owner.seat.index()] += 1;
            let address = copy.record.get().key.as_ptr().addr() as u64;
            let hint = copy.record.bytes().min(PREFETCHED) << 48 | address & ((1 << 48) - 1);
            *self.copies.places[place].0.write() = Some(copy);
            let set = &self.copies.sets[place / WAYS];
            set.records[place % WAYS].store(hint, Relaxed);
            set.fingerprints[place % WAYS].store(of.0, Relaxed);
        }
    }

    /// Drops a copy, and returns how many lookups it answered.
    pub fn drop_copy(&mut self, of: Fingerprint) -> u32 {
        self.copies.find(of).map_or(0, |place| self.vacate(place))
    }

    fn is_taken(&self, place: usize) -> bool {
        self.copies.sets[place / WAYS].fingerprints[place % WAYS].load(Relaxed) != 0
    }

    fn recent_hits(&self, place: usize) -> u32 {
        let copy = self.copies.places[place].0.read();
        copy.as_ref().map_or(0, |copy| copy.hits.load(Relaxed).saturating_sub(copy.hits_seen))
    }

    /// Empties a place, and returns how many lookups its copy answered.
    fn vacate(&mut self, place: usize) -> u32 {
        let Some(copy) = self.copies.places[place].0.write().take() else { return 0 };
        self.copies.sets[place / WAYS].fingerprints[place % WAYS].store(0, Relaxed);
        self.record_bytes -= copy.record.bytes();
        self.held[copy.owner.seat.index()] -= 1;
        copy.hits.into_inner()
    }

    /// Sheds copies slowly at all times, and fast while over `budget`.
    pub fn age(&mut self, now: Moment, budget: u64) {
        let over = self.has_copies() && self.bytes() > budget;
        let steps = if over { 16 } else { self.aging.due(now, AGING).into() };
        (0..steps).for_each(|_| self.evict());
    }

    /// Drops the copies in the next few places that were not used since the last visit.
    fn evict(&mut self) {
        let places = self.copies.places.len();
        for _ in 0..places.div_ceil(STEPS) {
            self.evictor = (self.evictor + 1) % places;
            let is_idle = |copy: &mut Copy| {
                let hits = *copy.hits.get_mut();
                std::mem::replace(&mut copy.hits_seen, hits) == hits
            };
            if self.is_taken(self.evictor)
                && self.copies.places[self.evictor].0.write().as_mut().is_some_and(is_idle)
            {
                self.vacate(self.evictor);
            }
        }
    }

    pub fn renewed(&self, owner: Peer, until: Moment) {
        let lease = &self.copies.leases[owner.seat.index()];
        if lease.owner.load(Relaxed) != owner.incarnation.0 {
            lease.until.store(0, Release);
            lease.owner.store(owner.incarnation.0, Release);
        }
        // Callers read this word for every hit, so it is not written for a small gain.
        if until.0 > lease.until.load(Relaxed) + 5_000_000 {
            lease.until.store(until.0, Release);
        }
    }

    /// Drops everything. Owners do not list a new life as a sharer of what the old one held.
    pub fn clear(&mut self) {
        self.copies.leases.iter().for_each(|lease| lease.until.store(0, Release));
        (0..self.copies.places.len()).for_each(|place| _ = self.vacate(place));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hotshard_format::ids::Incarnation;
    use hotshard_format::time::UnixMillis;
    use proptest::prelude::*;

    use super::*;
    use crate::{Answer, Lookups};

    const OWNER: Peer = Peer { seat: Seat(3), incarnation: Incarnation(9) };
    const BUDGET: u64 = 5000;

    proptest! {
        /// More keys than places. A copy may be gone at any time, but is never an old or a dropped one.
        #[test]
        fn a_copy_is_the_last_that_was_kept(steps in proptest::collection::vec((0u8..60, 0u8..4), 1..400)) {
            let copies = Arc::new(Copies::new(0));
            let (mut sharer, mut twin) = (Sharer::new(copies.clone()), BTreeMap::new());
            let settings = Settings { shards: 4, ..Settings::default() };
            sharer.set_settings(settings);
            sharer.renewed(OWNER, Moment(1 << 40));
            for (step, (key, action)) in steps.into_iter().enumerate() {
                let of = Fingerprint::of(&[key], settings.seed, settings.shards);
                let value = step.to_le_bytes();
                match action {
                    0 => drop((sharer.drop_copy(of), twin.remove(&key))),
                    1 => sharer.evict(),
                    _ => {
                        sharer.keep(of, OWNER, Record { key: &[key], value: &value, ..Record::default() }, BUDGET);
                        twin.insert(key, value);
                    }
                }
                let mut lookups = Lookups::new();
                (0..60).for_each(|key| lookups.push(&[key]).unwrap());
                copies.answer(&mut lookups, Now { moment: Moment(1), wall: UnixMillis(1) });
                prop_assert!(action < 2 || !lookups.is_open(key.into()));
                for (key, answer) in (0..).zip(lookups.answers()) {
                    if let Answer::Value { value, .. } = answer {
                        prop_assert_eq!(Some(value), twin.get(&key).map(|value| &value[..]));
                    }
                }
                prop_assert_eq!(sharer.held[3] as usize, 60 - lookups.unanswered());
                prop_assert!(sharer.bytes() <= BUDGET);
            }
            sharer.clear();
            prop_assert!(!sharer.has_copies() && !sharer.holds_copies_of(OWNER.seat));
        }
    }
}
