//! The operations of a run.
//!
//! They are kept encoded, in about a quarter of the room, and dealt into piles by key. A check
//! unpacks one pile at a time on each thread, so a history of a hundred million operations fits.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::explain::{Finding, check_key};
use crate::{Operation, Report};

/// What a saved history starts with. The number is the format's version.
const HEADER: &[u8] = b"hotshard history 2\n";
const PILES: usize = 256;

/// Every operation on some keys, each of which was absent at the start.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Pairs of a key and an operation. There are no piles until the first.
    piles: Vec<Vec<u8>>,
    operations: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How much earlier or later than its time a key may expire. With [`Duration::MAX`], a key that
    /// has an expiry may vanish at any time, but still must not come back.
    pub expiry_slack: Duration,
    /// How much later yet it may.
    pub expiry_lag: Duration,
    /// The steps that one search may take, beyond a few hundred for each operation.
    pub effort: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            expiry_slack: Duration::from_millis(100),
            expiry_lag: Duration::ZERO,
            effort: 5_000_000,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("this is not a history, or not of a version that this release reads")]
    Header,
    #[error("the history is cut short or damaged: {0}")]
    Body(#[from] postcard::Error),
}

impl History {
    /// Adds an operation. The order of recording does not matter.
    pub fn record(&mut self, key: &[u8], operation: Operation) {
        assert!(operation.call <= operation.end, "ends before its call: {operation}");
        self.piles.resize(PILES, Vec::new());
        let pile = &mut self.piles[FxBuildHasher.hash_one(key) as usize % PILES];
        postcard::to_io(&(key, operation), pile).expect("a vector takes any operation");
        self.operations += 1;
    }

    /// Adds what another thread or process recorded on the same clock.
    pub fn merge(&mut self, other: Self) {
        self.piles.resize(PILES, Vec::new());
        self.piles.iter_mut().zip(other.piles).for_each(|(pile, more)| pile.extend(more));
        self.operations += other.operations;
    }

    pub fn keys(&self) -> BTreeSet<&[u8]> {
        let keys_in = |pile| unpack(pile).map(|(key, _)| key).collect::<FxHashSet<_>>();
        self.piles.iter().flat_map(|pile| keys_in(pile)).collect()
    }

    pub fn save(&self, mut file: impl io::Write) -> io::Result<()> {
        let count = postcard::to_extend(&self.operations, HEADER.to_vec());
        file.write_all(&count.expect("a vector takes any number"))?;
        self.piles.iter().try_for_each(|pile| file.write_all(pile))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LoadError> {
        let (count, mut rest) =
            postcard::take_from_bytes::<u64>(bytes.strip_prefix(HEADER).ok_or(LoadError::Header)?)?;
        let mut history = Self::default();
        for _ in 0..count {
            let ((key, operation), after): ((&[u8], Operation), _) =
                postcard::take_from_bytes(rest)?;
            if operation.end < operation.call {
                return Err(postcard::Error::DeserializeBadEncoding.into());
            }
            history.record(key, operation);
            rest = after;
        }
        Ok(history)
    }

    /// Checks every key.
    pub fn check(&self, options: &Options) -> Report {
        self.check_on(NonZeroUsize::MIN, options)
    }

    /// The same, on this many threads.
    pub fn check_on(&self, threads: NonZeroUsize, options: &Options) -> Report {
        let mut piles = Vec::from_iter(&self.piles);
        // The largest go first, so that none of them is left to the end.
        piles.sort_by_key(|pile| pile.len());
        let shared = Mutex::new((piles, Report::default()));
        let lock = || shared.lock().expect("nothing panics under the lock");
        let next = || lock().0.pop();
        let work = || {
            while let Some(pile) = next() {
                let report = check_pile(pile, options);
                lock().1.merge(report);
            }
        };
        std::thread::scope(|scope| {
            (1..threads.get()).for_each(|_| _ = scope.spawn(work));
            work();
        });
        let mut report = std::mem::take(&mut lock().1);
        report.violations.sort_by(|one, other| one.key.cmp(&other.key));
        report.undecided.sort();
        report
    }
}

fn unpack(mut pile: &[u8]) -> impl Iterator<Item = (&[u8], Operation)> {
    std::iter::from_fn(move || {
        (!pile.is_empty()).then(|| {
            let pair;
            (pair, pile) = postcard::take_from_bytes(pile).expect("a pile holds what was recorded");
            pair
        })
    })
}

fn check_pile(pile: &[u8], options: &Options) -> Report {
    let mut keys: FxHashMap<_, Vec<_>> = FxHashMap::default();
    unpack(pile).for_each(|(key, operation)| keys.entry(key).or_default().push(operation));
    let mut report = Report::default();
    for (key, operations) in keys {
        report.keys += 1;
        report.operations += operations.len() as u64;
        match check_key(key, &operations, options) {
            Finding::Linearizable => {}
            Finding::Violated(violation) => report.violations.push(*violation),
            Finding::Undecided => report.undecided.push(key.to_vec()),
        }
    }
    report
}
