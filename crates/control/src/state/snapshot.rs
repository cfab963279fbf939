//! The state as coordinators store and compare it.

use hotshard_format::edits::take;
use hotshard_map::{ClusterVersion, Unsupported};
use xxhash_rust::xxh3::xxh3_64;

use super::{State, bridged};

/// The cluster's version follows, and then the state in the format of that version.
const HEADER: [u8; 2] = [0, 8];
/// On average, a digest encodes at most this many shards and segments for each entry of the log.
const ROWS_FOR_ENTRY: usize = 256;

/// Why a snapshot or a decision cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error(transparent)]
    Release(#[from] Unsupported),
    #[error("{0} cannot be decoded")]
    Malformed(String),
}

impl State {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(HEADER, self.map.globals.cluster_version, self))
            .expect("the state has only types that postcard encodes")
    }

    /// Reads a snapshot of a version that this release knows, or the last one of the bridge.
    pub fn decode(snapshot: &[u8]) -> Result<Self, Unreadable> {
        let malformed = || Unreadable::Malformed("the snapshot".into());
        match snapshot.split_first_chunk() {
            Some((&HEADER, mut body)) => {
                take::<ClusterVersion>(&mut body).ok_or_else(malformed)?.check()?;
                let state = take(&mut body);
                state.filter(|_| body.is_empty()).ok_or_else(malformed)
            }
            Some((&bridged::HEADER, body)) => bridged::decode(body)
                .map_err(|why| Unreadable::Malformed(format!("the bridge's snapshot ({why})"))),
            _ => Err(malformed()),
        }
    }

    /// It covers every decision that has changed the state, and so names the state that the next one needs.
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// A hash of all that the state holds, if one is due after the entry with this index.
    pub fn digest(&self, index: u64) -> Option<u64> {
        let rows = self.map.shards.len() + self.map.segments.len();
        let period = rows.div_ceil(ROWS_FOR_ENTRY).next_power_of_two();
        index.is_multiple_of(period as u64).then(|| xxh3_64(&self.encode()))
    }

    /// Whether the bridge wrote this snapshot of a frozen state.
    pub fn is_bridged(snapshot: &[u8]) -> bool {
        snapshot.starts_with(&bridged::HEADER)
    }
}
