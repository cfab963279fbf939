//! A range of one region that is kept from segments, so that cleaning can make a long free run of it.

use std::ops::Range;

use hotshard_map::{Extent, Map};
use serde::{Deserialize, Serialize};

use super::{Arena, Holes, Pool};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Site {
    /// Empty if the server has no site.
    pub range: Range<u64>,
    /// The free bytes within it. Only tables get them.
    pub(super) holes: Holes,
}

hotshard_format::editable!(Site { whole: range; in_parts: holes; });

impl Site {
    /// The part of `other` that lies within it. It is empty if there is none.
    pub fn overlap(&self, other: &Range<u64>) -> Range<u64> {
        let clamp = |at: u64| at.clamp(other.start, other.end);
        clamp(self.range.start)..clamp(self.range.end)
    }
}

impl Pool {
    /// Whether this replica of a segment is in the way of a table.
    pub fn is_in_site(&self, replica: &Extent, map: &Map) -> bool {
        let block = replica.offset..replica.offset + u64::from(map.extent_bytes(*replica));
        !self.arenas[&replica.server].site.overlap(&block).is_empty()
    }
}

impl Arena {
    /// Replaces the site. The old one's free bytes are for anything again.
    pub fn set_site(&mut self, range: Range<u64>) {
        for run in std::mem::take(&mut self.site.holes).within(0..u64::MAX) {
            self.holes.give_back(run.start, run.end - run.start);
        }
        self.site = Site { holes: self.holes.split_off(range.clone()), range };
    }

    /// The free bytes that a site there would take from segments at once.
    pub fn free_within(&self, range: Range<u64>) -> u64 {
        self.holes.within(range).map(|run| run.end - run.start).sum()
    }

    /// Where a run of this length is free already, outside the site.
    pub fn free_run(&self, bytes: u64) -> Option<u64> {
        self.holes.find(bytes)
    }

    pub(super) fn give_back(&mut self, extent: Range<u64>) {
        let inside = self.site.overlap(&extent);
        self.holes.give_back(extent.start, inside.start - extent.start);
        self.site.holes.give_back(inside.start, inside.end - inside.start);
        self.holes.give_back(inside.end, extent.end - inside.end);
    }
}
