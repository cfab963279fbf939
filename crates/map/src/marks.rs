//! What is known to be amiss inside tables and segments.

use hotshard_format::ids::{MapVersion, SegmentId, ServerId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Bequest, Map, Stranded};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    /// A slot is damaged beyond repair in all of the shard's tables.
    LostSlots(ShardId),
    /// A record in the segment has no good replica.
    LostRecords(SegmentId),
    /// Damage was seen in one of the shard's tables, so its steward is to go over them all.
    Doubtful(ShardId),
    /// The server is down, and its replica of a damaged record or slot may be the only good one.
    Needed(ServerId, Place),
    /// The shard's first tables are fresh memory, and its steward has yet to write their unused slots.
    /// It takes no write until then.
    Unwritten(ShardId),
    /// A server that was needed for a slot is gone. Only the steward can tell whether the slot went with it.
    Unsettled(ShardId),
    /// A former steward still has the whole index of the shard.
    Bequeathed(ShardId, Bequest),
    /// A copier could not show that it had all of the segment. Only stewards know which of its records
    /// matter, so it is repaired by cleaning.
    Flawed(SegmentId),
    /// No table of the shard can be loaded, and an evicted node that may still run had its index.
    Stranded(ShardId, Stranded),
    /// The server's floor word had this value before the map had that version, so it was damaged. Nobody relies
    /// on that value there again, which lets anyone swap it for a lower one, however late the swap runs.
    FalseFloor(ServerId, MapVersion),
}

/// Where damage lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    Tables(ShardId),
    Segment(SegmentId),
}

impl Map {
    #[inline]
    pub fn is_marked(&self, mark: Mark) -> bool {
        self.marks.contains(&mark)
    }

    /// Whether every slot in the shard's tables has been written, so that zeros there are damage.
    #[inline]
    pub fn is_written(&self, shard: ShardId) -> bool {
        !self.is_marked(Mark::Unwritten(shard))
    }

    #[inline]
    pub fn unwritten_shards(&self) -> impl Iterator<Item = ShardId> {
        let from = self.marks.range(Mark::Unwritten(ShardId(0))..);
        from.map_while(|mark| if let Mark::Unwritten(id) = *mark { Some(id) } else { None })
    }

    pub fn shards_with_lost_slots(&self) -> impl Iterator<Item = ShardId> {
        let from = self.marks.range(Mark::LostSlots(ShardId(0))..);
        from.map_while(|mark| if let Mark::LostSlots(id) = *mark { Some(id) } else { None })
    }

    pub fn unsettled_shards(&self) -> impl Iterator<Item = ShardId> {
        let from = self.marks.range(Mark::Unsettled(ShardId(0))..);
        from.map_while(|mark| if let Mark::Unsettled(id) = *mark { Some(id) } else { None })
    }

    /// In the order of the servers.
    pub fn needed_replicas(&self) -> impl Iterator<Item = (ServerId, Place)> {
        let from = self.marks.range(Mark::Needed(ServerId(0), Place::Tables(ShardId(0)))..);
        from.map_while(|mark| if let Mark::Needed(id, at) = *mark { Some((id, at)) } else { None })
    }

    pub fn flawed_segments(&self) -> impl Iterator<Item = SegmentId> {
        let from = self.marks.range(Mark::Flawed(SegmentId(0))..);
        from.map_while(|mark| if let Mark::Flawed(id) = *mark { Some(id) } else { None })
    }

    pub fn segments_with_lost_records(&self) -> impl Iterator<Item = SegmentId> {
        let from = self.marks.range(Mark::LostRecords(SegmentId(0))..);
        from.map_while(|mark| if let Mark::LostRecords(id) = *mark { Some(id) } else { None })
    }
}
