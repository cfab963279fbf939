//! Notices that two coordinators have made different states from the same entries, as a bug or bad memory could.
//!
//! Each gives nodes its own map. So one that differs from another serves only while a majority has the same state as
//! it, and stops if a majority has not.

use std::collections::{BTreeMap, VecDeque};

use crate::raft::LogId;

/// Another's digest is compared unless it is more than this many behind, which is many seconds.
const KEPT: usize = 4096;

#[derive(Debug, Default)]
pub struct Checksums {
    /// The last [digests](hotshard_control::State::digest).
    own: VecDeque<(LogId, u64)>,
    /// For each coordinator, the newest entry at which it agreed.
    agreeing: BTreeMap<u64, LogId>,
    /// For those that have differed since, the first entry at which they did.
    differing: BTreeMap<u64, LogId>,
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
            self.agreeing.insert(coordinator, entry);
        } else if !self.differing.contains_key(&coordinator) {
            self.agreeing.remove(&coordinator);
            self.differing.insert(coordinator, entry);
            tracing::error!(coordinator, %entry, "it has made another map from the same log");
        }
    }

    pub fn differing(&self) -> impl Iterator<Item = u64> {
        self.differing.keys().copied()
    }

    /// Whether nobody differs, or a majority has agreed with this coordinator since.
    pub fn is_upheld(&self, voters: u8) -> bool {
        self.differing.values().max().is_none_or(|since| {
            self.agreeing.values().filter(|at| *at >= since).count() >= usize::from(voters / 2)
        })
    }
}

#[cfg(test)]
mod tests {
    use openraft::type_config::alias::CommittedLeaderIdOf;

    use super::*;

    #[test]
    fn after_a_difference_only_a_newer_agreement_upholds_a_state() {
        let at = |index| LogId::new(CommittedLeaderIdOf::<crate::raft::Types>::new(1), index);
        let mut checksums = Checksums::default();
        (1..4).for_each(|index| checksums.record(at(index), 7));
        let told = [(1, 1, 7), (2, 2, 8), (2, 3, 8), (1, 2, 7), (1, 3, 8)];
        let verdicts = told.map(|(coordinator, index, checksum)| {
            checksums.compare(coordinator, (at(index), checksum));
            checksums.is_upheld(3)
        });
        assert_eq!(verdicts, [true, false, false, true, false]);
    }
}
