//! What an operator chooses when a cluster is created.

use hotshard_format::peer::Cursor;
use hotshard_format::table::Layout;
use hotshard_format::{MAX_SEGMENT_BYTES, MIN_SEGMENT_BYTES};
use hotshard_wire::region::FENCE_WORDS;
use serde::{Deserialize, Serialize};

/// The first leader commits its own, and from then on that one counts. Only `ledgers` and `servers`
/// are read again: a leader adds the addresses that the cluster has never known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    pub shards: u32,
    pub segment_bytes: u32,
    /// The size of each shard's first table, if that is wide. See [`Config::buckets_for`].
    pub first_buckets: u32,
    /// The memory servers' addresses. The cluster forms when all of them, and at least two, answer.
    pub servers: Vec<String>,
    /// How many nodes that take shards must have joined before the cluster forms.
    pub nodes: u32,
    pub policy: Policy,
    /// Keys with these prefixes wait for a restore from the start, since a ledger may have their past.
    pub ledger_prefixes: Vec<String>,
    /// Once so many ledgers of such a prefix have joined with no values, it has no past and waits no more.
    pub ledgers: u32,
}

/// How shards are placed. All but the first exist to be compared with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// Moves, owns and pools shards when the gain exceeds the cost.
    #[default]
    Planner,
    /// Load moves nothing. Shards move only off draining nodes and onto nodes that have too few.
    Static,
    /// FlexKV's rule: each second, sorts shards into ranks and gives each node one of each rank.
    Rank,
    /// No offloading: like `Static`, with every shard pooled.
    Pooled,
}

/// Why a [`Config`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{setting} must be from {least} to {most}, but is {given}")]
pub struct ConfigError {
    setting: &'static str,
    least: u32,
    most: u32,
    given: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            shards: 1024,
            segment_bytes: MIN_SEGMENT_BYTES,
            first_buckets: 16,
            servers: Vec::new(),
            nodes: 1,
            policy: Policy::default(),
            ledger_prefixes: Vec::new(),
            ledgers: 1,
        }
    }
}

impl Config {
    /// The `first_buckets` with which `keys` fit without any table having to grow.
    pub fn buckets_for(keys: u64, shards: u32) -> u32 {
        let mean = keys.div_ceil(shards.max(1).into());
        let fullest = mean + 4 * mean.isqrt();
        Layout::Wide.buckets_for(fullest).clamp(2, Cursor::BUCKETS.into()) as u32
    }

    /// How many of `members` are stewards, unless memory or load calls for more. Each node's frames
    /// grow with that number and each steward's work falls with it, so the best grows as the root.
    pub fn stewards_among(members: usize) -> usize {
        match members {
            ..=12 => members,
            _ => 10.max((1.5 * (members as f64).sqrt()).ceil() as usize),
        }
    }

    /// Checks an operator's choices. A simulation may skip this to use tiny segments.
    pub fn check(&self) -> Result<(), ConfigError> {
        let ranges = [
            ("shards", 1, Cursor::SHARDS, self.shards),
            ("segment_bytes", MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES, self.segment_bytes),
            ("first_buckets", 1, Cursor::BUCKETS, self.first_buckets),
            ("nodes", 1, FENCE_WORDS.into(), self.nodes),
            ("ledgers", 1, FENCE_WORDS.into(), self.ledgers),
        ];
        for (setting, least, most, given) in ranges {
            if !(least..=most).contains(&given) {
                return Err(ConfigError { setting, least, most, given });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_can_name_every_bucket_of_a_first_table() {
        let last = Config::buckets_for(4_000_000_000, 1) - 1;
        assert_eq!(Cursor(0).at(last, last + 1).bucket(last + 1), last);
        assert!(Config { first_buckets: last + 2, ..Config::default() }.check().is_err());
    }
}
