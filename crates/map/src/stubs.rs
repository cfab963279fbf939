//! *Stubs*: extents that are only as long as a [retained](crate::Feed::retained) segment needs.
//!
//! Each fault seals segments that have next to nothing in them, and no cleaning can move a page. A stub has the
//! segment's first bytes and then its footer. Addresses stay as they are, and what lies between reads as zeros.

use std::collections::BTreeMap;

use hotshard_format::BUCKET_BYTES;
use hotshard_format::footer::FOOTER;
use hotshard_format::ids::{SegmentId, ServerId};
use serde::{Deserialize, Serialize};

use crate::map::set;
use crate::{Extent, Map, Mark};

/// A segment's first stub has one part in this many of its size. If that is too little, the copier says so.
const FIRST_SHARE: u32 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stubs {
    /// The length of each replica and twin that is a stub, by its place.
    lengths: BTreeMap<(ServerId, u64), u32>,
    /// How far the batches reach, for each retained segment that has outgrown a stub.
    ends: BTreeMap<SegmentId, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StubChange {
    Length(Extent, Option<u32>),
    End(SegmentId, Option<u32>),
}

impl Stubs {
    pub fn length(&self, extent: Extent) -> Option<u32> {
        self.lengths.get(&(extent.server, extent.offset)).copied()
    }

    pub fn end(&self, id: SegmentId) -> Option<u32> {
        self.ends.get(&id).copied()
    }

    pub(crate) fn change(&mut self, change: StubChange) {
        match change {
            StubChange::Length(at, length) => {
                set(&mut self.lengths, (at.server, at.offset), length)
            }
            StubChange::End(id, end) => set(&mut self.ends, id, end),
        }
    }
}

impl Map {
    /// The length of a segment's replica or twin.
    pub fn extent_bytes(&self, extent: Extent) -> u32 {
        self.feed.stubs.length(extent).unwrap_or(self.settings.segment_bytes)
    }

    /// How far batches can reach in it. Its footer lies there.
    pub fn batch_room(&self, extent: Extent) -> u32 {
        self.extent_bytes(extent).saturating_sub(FOOTER as u32)
    }

    /// The length that the segment's extents need, as far as is known. A stub must save half.
    pub fn needed_bytes(&self, id: SegmentId) -> u32 {
        let whole = self.settings.segment_bytes;
        let may_shrink = self.feed.retained.contains_key(&id) && !self.is_marked(Mark::Flawed(id));
        let end = self.feed.stubs.end(id).map(|end| end.min(whole) + FOOTER as u32);
        // Tables are cut from the same holes, and need their alignment.
        let stub = end.unwrap_or(whole / FIRST_SHARE).next_multiple_of(BUCKET_BYTES as u32);
        if may_shrink && stub <= whole / 2 { stub } else { whole }
    }

    /// Whether the segment is retained, and a stub could take the place of one of its replicas.
    pub fn is_oversized(&self, id: SegmentId) -> bool {
        let mut replicas = self.feed.retained.get(&id).into_iter().flat_map(|row| &row.replicas);
        replicas.any(|it| self.feed.stubs.length(*it).is_none())
            && self.needed_bytes(id) < self.settings.segment_bytes
    }
}
