//! The leased copies on this node. The node's thread changes them; callers' threads read them.

#[cfg(all(test, feature = "loom"))]
mod interleavings;
mod sharer;

use std::sync::OnceLock;
#[cfg(not(all(test, feature = "loom")))]
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU32};

use arrayvec::ArrayVec;
use hotshard_format::Fingerprint;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, NotAhead, Now, UnixMillis};
use hotshard_map::Settings;
use hotshard_wire::prefetch::{prefetch, prefetch_span};
use hotshard_wire::region::FENCE_WORDS;
#[cfg(not(all(test, feature = "loom")))]
use parking_lot::RwLock;

#[cfg(all(test, feature = "loom"))]
use self::interleavings::{AtomicU64, RwLock};
pub use self::sharer::Sharer;
use crate::Lookups;
use crate::channel::session::Peer;
use crate::hot_keys::Sampler;
use crate::owned_record::OwnedRecord;

/// The places that one fingerprint's copy may take.
const WAYS: usize = 4;
/// There is a place for each so many bytes of the node's budget, within these bounds.
const BYTES_FOR_PLACE: u64 = 1024;
const SETS: (u64, u64) = (8, 1 << 16);
/// The keys whose cache misses overlap.
const STRIDE: usize = 32;

struct Copy {
    record: OwnedRecord,
    owner: Peer,
    hits: AtomicU32,
    /// `hits` when the evictor last passed.
    hits_seen: u32,
}

#[derive(Default)]
#[repr(align(64))]
struct Place(RwLock<Option<Copy>>);

/// What the places of a set hold, readable without their locks. Only the key in a copy's record
/// says whose it is.
#[derive(Default)]
#[repr(align(64))]
struct Set {
    /// Zero for an empty place.
    fingerprints: [AtomicU64; WAYS],
    /// For prefetching only: each record's address, and above bit 48 its length.
    records: [AtomicU64; WAYS],
}

#[derive(Default)]
struct PairLease {
    owner: AtomicU64,
    until: AtomicU64,
}

/// A node's copies of hot keys, which any thread can read.
pub struct Copies {
    settings: OnceLock<Settings>,
    sets: Box<[Set]>,
    /// `WAYS` for each set.
    places: Box<[Place]>,
    /// By the owner's seat.
    leases: Box<[PairLease]>,
    /// By how many milliseconds the node last found its wall clock to be ahead.
    wall_ahead: AtomicI64,
    /// The time that has [passed](hotshard_map::Passed) for every node.
    passed: std::sync::atomic::AtomicU64,
    hits: AtomicU64,
    /// It is here because every lookup passes here first.
    sampler: Sampler,
}

impl Copies {
    /// No copies, with room that suits a node of this memory budget.
    pub fn new(memory_budget: u64) -> Self {
        let sets = Self::places(memory_budget) / WAYS;
        Self {
            settings: OnceLock::new(),
            sets: (0..sets).map(|_| Set::default()).collect(),
            places: (0..sets * WAYS).map(|_| Place::default()).collect(),
            leases: (0..FENCE_WORDS).map(|_| PairLease::default()).collect(),
            wall_ahead: AtomicI64::new(0),
            passed: Default::default(),
            hits: AtomicU64::new(0),
            sampler: Sampler::default(),
        }
    }

    /// The most copies that a node of this memory budget holds.
    pub(crate) fn places(memory_budget: u64) -> usize {
        (memory_budget / BYTES_FOR_PLACE / WAYS as u64).clamp(SETS.0, SETS.1) as usize * WAYS
    }

    /// Answers the keys that have a valid copy, and works out the fingerprints of the rest.
    ///
    /// `now` must be read after the request began.
    pub fn answer(&self, lookups: &mut Lookups, now: Now) {
        let Some(settings) = self.settings.get() else { return };
        self.sampler.offer_lookups(lookups, settings, now.moment.0);
        let (wall, before) = (self.wall(now), lookups.unanswered());
        for first in (0..lookups.len()).step_by(STRIDE) {
            let stride = first..lookups.len().min(first + STRIDE);
            for index in stride.clone() {
                prefetch(&self.sets[self.set_of(lookups.fingerprint(index, settings))]);
            }
            let mut found = ArrayVec::<_, STRIDE>::new();
            for index in stride {
                if let Some(place) = self.find(lookups.fingerprint(index, settings)) {
                    self.prefetch_copy(place);
                    found.push((index, place));
                }
            }
            for (index, place) in found {
                if lookups.is_open(index)
                    && let Some(copy) = &*self.places[place].0.read()
                    && self.is_leased(copy.owner, now.moment)
                    && let record = copy.record.get()
                    && record.key == lookups.key(index)
                    && !record.has_expired(wall)
                {
                    // A lost count does no harm, and a plain store is cheaper than an atomic add.
                    copy.hits.store(copy.hits.load(Relaxed).saturating_add(1), Relaxed);
                    lookups.set_content(index, Ok(Some(record.content())));
                }
            }
        }
        if lookups.unanswered() < before {
            self.hits.fetch_add((before - lookups.unanswered()) as u64, Relaxed);
        }
    }

    #[inline]
    fn set_of(&self, of: Fingerprint) -> usize {
        (of.tag() as usize * self.sets.len()) >> 32
    }

    /// The place of the fingerprint's copy. Only for the node's thread is that sure to be current.
    #[inline]
    fn find(&self, of: Fingerprint) -> Option<usize> {
        let set = self.set_of(of);
        let ways = self.sets[set].fingerprints.iter().rev();
        let matches = ways.fold(0u32, |all, way| all << 1 | u32::from(way.load(Relaxed) == of.0));
        (matches != 0).then(|| set * WAYS + matches.trailing_zeros() as usize)
    }

    #[inline]
    fn prefetch_copy(&self, place: usize) {
        prefetch(&self.places[place]);
        let hint = self.sets[place / WAYS].records[place % WAYS].load(Relaxed) as usize;
        let (address, length) = (hint & ((1 << 48) - 1), hint >> 48);
        prefetch_span(std::ptr::without_provenance(address), length);
    }

    /// The time by which callers' threads judge expiry. It follows a step of the clock a little late,
    /// which is harmless: they leave a key that seems to have expired to its steward.
    #[inline]
    pub fn wall(&self, now: Now) -> NotAhead {
        let own = now.wall.0.saturating_sub_signed(self.wall_ahead.load(Relaxed));
        NotAhead(UnixMillis(own.max(self.passed.load(SeqCst))))
    }

    /// Called with the copy's place locked. An invalidation takes that lock before the renewal
    /// that follows it is stored, so the lease seen here was given while the copy was good. The
    /// owner is read second because it is stored first.
    #[inline]
    fn is_leased(&self, owner: Peer, now: Moment) -> bool {
        let lease = &self.leases[owner.seat.index()];
        (now.0 < lease.until.load(Acquire) || !upheld(Rule::PairLease))
            && lease.owner.load(Acquire) == owner.incarnation.0
    }
}
