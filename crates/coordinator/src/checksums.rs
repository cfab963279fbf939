//! Notices that two coordinators have applied the same entry differently, as a bug, bad memory or two releases could make them.
//!
//! Each gives nodes its own map, so one that differs from a majority stops.

use std::collections::{BTreeSet, VecDeque};

use crate::raft::LogId;

/// Another's checksum is compared unless it is more than this many entries behind, which is many seconds.
const KEPT: usize = 4096;

#[derive(Debug, Default)]
pub struct Checksums {
    /// The state's, after each of the last entries.
    own: VecDeque<(LogId, u64)>,
    /// The coordinators whose last one that could be compared was another.
    differing: BTreeSet<u64>,
}

impl Checksums {
    pub fn record(&mut self, entry: LogId, checksum: u64) {
        if self.own.len() == KEPT {
            self.own.pop_front();
        }
        self.own.push_back((entry, checksum));
    }

    pub fn newest(&self) -> Option<(LogId, u64)> {
        self.own.back().copied()
    }

    /// One that is ahead compares in its turn, and so does this one once the other rests at an entry.
    pub fn compare(&mut self, coordinator: u64, (entry, checksum): (LogId, u64)) {
        let Ok(at) = self.own.binary_search_by_key(&entry, |(entry, _)| *entry) else { return };
        if self.own[at].1 == checksum {
            self.differing.remove(&coordinator);
        } else if self.differing.insert(coordinator) {
            tracing::error!(coordinator, %entry, "it has made another map from the same log");
        }
    }

    pub fn differing(&self) -> impl Iterator<Item = u64> {
        self.differing.iter().copied()
    }
}
