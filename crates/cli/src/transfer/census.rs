//! Counts the distinct keys among a transfer's rows, by what became of them, in bounded memory.
//!
//! It remembers the hash of each key. Past its bound it halves the share of keys that it follows, and
//! a repeat of one of those stands for the repeats that it no longer sees.

use std::hash::{Hash, Hasher};
use std::ops::Add;

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::files::Row;

/// For all streams together. They take about 300 MB.
const MOST_KEYS: usize = 28_000_000;
const FATE_BITS: u32 = 3;
/// Among those bits: the key was absent until the transfer stored it.
const NEW: u64 = 4;

/// What a row did to its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Stored,
    /// Its expiry time had passed, so the key is absent.
    Expired,
    /// The key had a value, and was left as it was.
    Existed,
    Deleted,
}

impl Fate {
    pub fn of_storing(row: &Row) -> Self {
        match row {
            _ if row.deletes() => Self::Deleted,
            _ if row.has_expired() => Self::Expired,
            _ => Self::Stored,
        }
    }
}

/// The number of distinct keys with each fate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    keys: [u64; 4],
    /// Repeats were counted in a sample of the keys.
    pub is_estimate: bool,
}

impl Counts {
    pub fn of(self, fate: Fate) -> u64 {
        self.keys[fate as usize]
    }
}

impl Add for Counts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let keys = std::array::from_fn(|at| self.keys[at] + other.keys[at]);
        Self { keys, is_estimate: self.is_estimate || other.is_estimate }
    }
}

/// A key's hash with its fate in the lowest bits. Only the hash is compared.
#[derive(Clone, Copy, Eq)]
struct Seen(u64);

impl Seen {
    fn new(hash: u64, fate: Fate) -> Self {
        Self(hash << FATE_BITS | fate as u64)
    }

    fn key(self) -> u64 {
        self.0 >> FATE_BITS
    }

    fn fate(self) -> usize {
        (self.0 % NEW) as usize
    }
}

impl PartialEq for Seen {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Hash for Seen {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key().hash(hasher);
    }
}

pub struct Census {
    seen: FxHashSet<Seen>,
    most: usize,
    /// It follows the keys whose hashes end in this many zero bits.
    halvings: u32,
    /// By fate: all rows, and those that another row of their key makes moot.
    rows: [u64; 4],
    moot: [u64; 4],
}

impl Census {
    /// The census of one of so many streams, no two of which get the same key.
    pub fn new(streams: usize) -> Self {
        let (seen, rows, moot) = Default::default();
        Self { seen, most: MOST_KEYS / streams, halvings: 0, rows, moot }
    }

    pub fn hash(key: &[u8]) -> u64 {
        xxh3_64(key)
    }

    pub fn has(&self, hash: u64) -> bool {
        self.seen.contains(&Seen::new(hash, Fate::Stored))
    }

    /// Whether the key is known to have been absent until an earlier row stored it.
    pub fn is_new(&self, hash: u64) -> bool {
        self.seen.get(&Seen::new(hash, Fate::Stored)).is_some_and(|seen| seen.0 & NEW != 0)
    }

    pub fn add(&mut self, hash: u64, fate: Fate) {
        self.add_row(hash, fate, false);
    }

    /// A key's rows must come in the order in which they applied.
    pub fn add_row(&mut self, hash: u64, fate: Fate, was_absent: bool) {
        self.rows[fate as usize] += 1;
        if hash.trailing_zeros() < self.halvings {
            return;
        }
        let row = Seen(Seen::new(hash, fate).0 | (u64::from(was_absent) * NEW));
        let moot = match fate {
            Fate::Existed => (!self.seen.insert(row)).then_some(row),
            Fate::Stored | Fate::Expired | Fate::Deleted => self.seen.replace(row),
        };
        if let Some(moot) = moot {
            self.moot[moot.fate()] += 1 << self.halvings;
            if fate != Fate::Existed && (moot.0 ^ row.0) & NEW != 0 {
                self.seen.replace(Seen(row.0 ^ NEW));
            }
        } else if self.seen.len() > self.most {
            self.halvings += 1;
            let is_followed = |seen: &Seen| seen.key().trailing_zeros() >= self.halvings;
            // Removing in place would leave marks behind, which make the table grow.
            self.seen = self.seen.iter().copied().filter(is_followed).collect();
        }
    }

    pub fn counts(&self) -> Counts {
        let keys = std::array::from_fn(|at| self.rows[at].saturating_sub(self.moot[at]));
        Counts { keys, is_estimate: self.halvings > 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(most: usize, rows: impl IntoIterator<Item = (u64, Fate)>) -> Counts {
        let mut census = Census { most, ..Census::new(1) };
        for (key, fate) in rows {
            census.add(Census::hash(&key.to_le_bytes()), fate);
            assert!(census.seen.len() <= most);
        }
        census.counts()
    }

    #[test]
    fn a_key_counts_once_with_the_fate_of_its_last_row_that_applied() {
        use Fate::*;
        let rows = [(1, Stored), (2, Expired), (1, Expired), (2, Stored), (2, Existed)];
        let counts = count(10, rows.into_iter().chain([(3, Existed), (3, Existed), (4, Stored)]));
        assert_eq!(counts, Counts { keys: [2, 1, 1, 0], is_estimate: false });
    }

    #[test]
    fn past_its_bound_it_estimates_only_the_repeats() {
        let distinct = count(4000, (0..100_000).map(|key| (key, Fate::Stored)));
        assert_eq!(distinct, Counts { keys: [100_000, 0, 0, 0], is_estimate: true });
        let repeating = count(4000, (0..130_000).map(|row| (row % 100_000, Fate::Stored)));
        assert!(repeating.of(Fate::Stored).abs_diff(100_000) < 3000, "{repeating:?}");
    }
}
