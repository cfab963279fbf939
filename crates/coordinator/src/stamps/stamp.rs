//! What the coordinators keep in each memory server.

use hotshard_map::StampWords;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::raft::LogId;

/// An entry's term and index, which order logs as Raft does.
pub type Position = (u64, u64);

/// A bound that no entry is past.
pub const ANY_ENTRY: Position = (u64::MAX, u64::MAX);

pub fn position(entry: Option<LogId>) -> Position {
    entry.map_or((0, 0), |entry| (*entry.leader_id, entry.index))
}

/// How far the coordinators have come. Each part only rises, and does so by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub era: u64,
    /// The latest term in which a vote was given.
    pub term: u64,
    /// The latest entry that was acknowledged.
    pub last: Position,
}

impl Stamp {
    pub(crate) fn join(self, other: Self) -> Self {
        Self {
            era: self.era.max(other.era),
            term: self.term.max(other.term),
            last: self.last.max(other.last),
        }
    }

    pub(crate) fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// With a checksum, except that the default is the zeros of a new region.
    pub fn encode(self) -> StampWords {
        if self == Self::default() {
            return StampWords::default();
        }
        let body @ [era, term, last_term, index] = [self.era, self.term, self.last.0, self.last.1];
        [era, term, last_term, index, xxh3_64(body.map(u64::to_le_bytes).as_flattened())]
    }

    /// Returns `None` if the words are damaged.
    pub(crate) fn decode(words @ [era, term, last_term, index, _]: StampWords) -> Option<Self> {
        Some(Self { era, term, last: (last_term, index) }).filter(|it| it.encode() == words)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_believed() {
        for stamp in [Stamp::default(), Stamp { era: 1, term: 2, last: (2, 70) }] {
            assert_eq!(Stamp::decode(stamp.encode()), Some(stamp));
            for bit in 0..5 * 64 {
                let mut words = stamp.encode();
                words[bit / 64] ^= 1 << (bit % 64);
                assert_eq!(Stamp::decode(words), None);
            }
        }
    }
}
