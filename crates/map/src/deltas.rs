//! Deltas and whole maps as they are kept and sent: encoded once, and shared by every message that carries them.

use std::ops::Deref;

use bytes::Bytes;
use hotshard_format::encoding;
use hotshard_format::ids::MapVersion;
use serde::{Deserialize, Serialize};

use crate::{Delta, Map};

/// A [`Delta`] with its changes encoded. Cloning it copies nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    pub version: MapVersion,
    changes: Bytes,
}

impl Packed {
    pub fn new(delta: &Delta) -> Self {
        let mut changes = Vec::new();
        encoding::append(&delta.changes, &mut changes);
        Self { version: delta.version, changes: Bytes::copy_from_slice(&changes) }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.changes.len()
    }

    fn unpack(self) -> Option<Delta> {
        Some(Delta { version: self.version, changes: postcard::from_bytes(&self.changes).ok()? })
    }
}

/// A [`Map`], encoded. Cloning it copies nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedMap {
    pub version: MapVersion,
    rows: Bytes,
}

impl PackedMap {
    pub fn new(map: &Map) -> Self {
        let mut rows = Vec::new();
        encoding::append(map, &mut rows);
        Self { version: map.version, rows: rows.into() }
    }

    /// `None` if it is malformed.
    pub fn unpack(&self) -> Option<Map> {
        postcard::from_bytes(&self.rows).ok().filter(|map: &Map| map.version == self.version)
    }
}

/// Consecutive versions. Iterating decodes them, and ends at one that is malformed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deltas(pub Vec<Packed>);

impl Deref for Deltas {
    type Target = [Packed];

    fn deref(&self) -> &[Packed] {
        &self.0
    }
}

impl IntoIterator for Deltas {
    type Item = Delta;
    type IntoIter = std::iter::MapWhile<std::vec::IntoIter<Packed>, fn(Packed) -> Option<Delta>>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter().map_while(Packed::unpack)
    }
}
