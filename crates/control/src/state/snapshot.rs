//! The state as coordinators store it.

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

    /// Whether the bridge wrote this snapshot of a frozen state.
    pub fn is_bridged(snapshot: &[u8]) -> bool {
        snapshot.starts_with(&bridged::HEADER)
    }
}
