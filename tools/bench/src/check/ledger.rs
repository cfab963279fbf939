//! What has been written and acknowledged, in memory that the generators of one machine share.
//!
//! A put takes its key's next version as it begins. The *floor* is the key's highest acknowledged
//! version. Two puts that overlap may apply in either order, so a read below the floor is not yet
//! wrong. Each put therefore also logs its *reach*: the highest version that had begun when it was
//! acknowledged. A read is stale exactly if the reach of the put that it saw is below the floor at
//! the read's start, for then a later put both began after that one and ended before the read.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU32;

use super::words::Words;
use crate::traffic::{Key, Keyspace, Kind};

/// Puts of one generator whose reach is kept. Later ones count as never acknowledged.
const LOG_WORDS: usize = 1 << 30;
/// The most puts of one generator that are recorded without a page fault.
const RESIDENT_PUTS: usize = 1 << 24;
/// The most features that a generator on its own tracks. It then takes every n-th id.
const MOST_TRACKED_ALONE: u32 = 1 << 22;

/// The words of every key.
pub const BEGUN: usize = 0;
pub const FLOOR: usize = 1;
/// The further words of a budget.
pub const ACKNOWLEDGED: usize = 2;
pub const REFUSED: usize = 3;
/// The further words of a fleeting key. A write is open until it has a definite end.
pub const OPEN_PUTS: usize = 2;
pub const OPEN_DELETES: usize = 3;
/// The highest reach of its acknowledged deletes.
pub const DELETE_REACH: usize = 4;
pub const ALIVE_UNTIL: usize = 5;
const FLEETING_WORDS: usize = 8;

pub struct Ledger {
    words: Words,
    space: Keyspace,
    stride_bits: u32,
    features_at: usize,
    fleeting_at: usize,
    logs_at: usize,
    /// The threads that write here.
    writers: Range<u32>,
    complete: bool,
}

impl Ledger {
    /// The ledger that all `writers` share. Each thread of a generator is one.
    pub fn shared(path: &Path, space: Keyspace, writers: u32) -> io::Result<Self> {
        Self::open(path, space, 0..writers, true)
    }

    /// The ledger of a generator that has its machine to itself.
    pub fn alone(path: &Path, space: Keyspace, writers: Range<u32>) -> io::Result<Self> {
        Self::open(path, space, writers, false)
    }

    fn open(path: &Path, space: Keyspace, writers: Range<u32>, complete: bool) -> io::Result<Self> {
        let stride = if complete { 1 } else { space.features.div_ceil(MOST_TRACKED_ALONE) };
        let stride_bits = stride.next_power_of_two().ilog2();
        let features_at = space.budgets as usize * 4;
        let tracked = |count: u32| (count >> stride_bits) as usize + 1;
        let fleeting_at =
            (features_at + tracked(space.features) * 2).next_multiple_of(FLEETING_WORDS);
        let logs_at = fleeting_at + tracked(space.fleeting) * FLEETING_WORDS;
        let words = Words::open(path, logs_at + writers.len() * LOG_WORDS)?;
        words.make_resident(0, logs_at);
        let puts = (space.features as usize * 8 / writers.len()).min(RESIDENT_PUTS);
        (0..writers.len()).for_each(|nth| words.make_resident(logs_at + nth * LOG_WORDS, puts));
        Ok(Self { words, space, stride_bits, features_at, fleeting_at, logs_at, writers, complete })
    }

    /// Whether it knows of every generator's writes.
    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// The lowest writer that shares it.
    pub fn id(&self) -> u32 {
        self.writers.start
    }

    pub fn budgets(&self) -> impl Iterator<Item = Key> + use<> {
        (0..self.space.budgets).map(|id| Key { kind: Kind::Budget, id })
    }

    /// The words of `key`, if it is tracked.
    #[inline(always)]
    pub fn entry(&self, key: Key) -> Option<&[AtomicU32]> {
        let (id, place) = (key.id as usize, (key.id >> self.stride_bits) as usize);
        match key.kind {
            Kind::Budget => Some(&self.words[id * 4..][..4]),
            _ if key.id.trailing_zeros() < self.stride_bits => None,
            Kind::Feature => Some(&self.words[self.features_at + place * 2..][..2]),
            Kind::Fleeting => {
                Some(&self.words[self.fleeting_at + place * FLEETING_WORDS..][..FLEETING_WORDS])
            }
            Kind::Missing => None,
        }
    }

    /// What to prefetch for `key`.
    #[inline]
    pub fn address(&self, key: Key) -> *const u8 {
        self.entry(key).map_or(std::ptr::from_ref(self).cast(), |entry| entry.as_ptr().cast())
    }

    /// Whether the puts of `writer` take their versions here.
    #[inline]
    pub fn knows(&self, writer: u32) -> bool {
        self.writers.contains(&writer)
    }

    /// The reach of a put by a writer that it knows: zero until the put has a definite end.
    #[inline]
    pub fn reach(&self, writer: u32, serial: u32) -> Option<&AtomicU32> {
        let log = self.logs_at + (writer - self.writers.start) as usize * LOG_WORDS;
        self.words[log..][..LOG_WORDS].get(serial as usize)
    }
}
