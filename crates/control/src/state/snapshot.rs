//! The state as coordinators store and compare it.

use hotshard_map::Delta;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{State, bridged};
use crate::STATE_FORMAT;

const HEADER: [u8; 2] = [0, STATE_FORMAT as u8];

impl State {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(HEADER, self))
            .expect("the state has only types that postcard encodes")
    }

    /// Reads a snapshot of this release, or the last one of the bridge.
    pub fn decode(snapshot: &[u8]) -> Result<Self, String> {
        match snapshot.split_first_chunk() {
            Some((&HEADER, body)) => postcard::from_bytes(body).map_err(|it| it.to_string()),
            Some((&bridged::HEADER, body)) => bridged::decode(body),
            _ => Err("the snapshot has an unknown format".into()),
        }
    }

    /// It covers every change that the map has had, so two coordinators that have once differed always do.
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    pub(super) fn add_to_checksum(&mut self, delta: &Delta) {
        let bytes =
            postcard::to_stdvec(delta).expect("a delta has only types that postcard encodes");
        self.checksum = xxh3_64_with_seed(&bytes, self.checksum);
    }

    /// Whether the bridge wrote this snapshot of a frozen state.
    pub fn is_bridged(snapshot: &[u8]) -> bool {
        snapshot.starts_with(&bridged::HEADER)
    }
}
