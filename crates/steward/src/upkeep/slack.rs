//! The *slack* of a shard's records: what they would lose if they were logged again.
//!
//! A pool with no room cannot write a record anew only to drop its expired fields, its forgotten ids or its deleted
//! value. Surveys count those bytes as dead all the same. The cleaner then takes the segments that have most, and
//! their records shrink as they leave.

use hotshard_context::Context;
use hotshard_format::ids::SegmentId;
use hotshard_format::slot::Slot;
use rustc_hash::FxHashMap;

use crate::log::inventory::footprint;

/// The notes take about one part in this many of a node's memory, at so many bytes each.
const PART_OF_MEMORY: u64 = 64;
const NOTE_BYTES: u64 = 16;
const LEAST_NOTES: u64 = 256;

#[derive(Default)]
pub struct Slack {
    by_tag: FxHashMap<u32, (SegmentId, u32)>,
    /// There were too many, so it has none from this segment on. Every shard favours the same segments,
    /// since slack that is spread thinly makes none worth cleaning.
    end: Option<SegmentId>,
}

impl Slack {
    /// Takes note that the slot's record needs only this `length`, or none.
    pub fn note(&mut self, ctx: &Context, slot: Slot, length: Option<usize>) {
        let room = |size| footprint(size, ctx.map.settings.segment_bytes);
        // Even an empty slot takes an entry in the log, so its segment must not look dead.
        let left = Slot::in_batch(slot.tag(), 0, length.unwrap_or(0) as u32, false);
        // Only a base that moves is written anew.
        let slot = slot.base();
        let bytes = room(slot.size()).saturating_sub(room(left.size()));
        let of_node = ctx.config.memory_budget / PART_OF_MEMORY / NOTE_BYTES;
        let most = of_node * ctx.map.members.len() as u64 / ctx.map.shards.len() as u64;
        if bytes > 0 {
            self.insert(slot.tag(), (slot.segment(), bytes), most.max(LEAST_NOTES) as usize);
        }
    }

    fn insert(&mut self, tag: u32, (segment, bytes): (SegmentId, u32), most: usize) {
        self.end.take_if(|_| self.by_tag.len() < most / 4);
        if self.end.is_none_or(|end| segment < end) {
            self.by_tag.insert(tag, (segment, bytes));
        }
        if self.by_tag.len() > most {
            let mut segments = Vec::from_iter(self.by_tag.values().map(|(segment, _)| *segment));
            let end = *segments.select_nth_unstable(most / 2).1;
            let mut spare = most / 2 - segments[..most / 2].iter().filter(|it| **it < end).count();
            self.by_tag.retain(|_, (segment, _)| {
                let is_spared = *segment == end && spare > 0;
                spare -= usize::from(is_spared);
                *segment < end || is_spared
            });
            self.end = Some(end);
        }
    }

    /// Takes note that a slot with this tag is changing.
    #[inline]
    pub fn forget(&mut self, tag: u32) {
        if !self.by_tag.is_empty() && self.by_tag.remove(&tag).is_some() && self.by_tag.is_empty() {
            *self = Self::default();
        }
    }

    pub fn add_to(&self, sums: &mut FxHashMap<SegmentId, u32>) {
        self.by_tag
            .values()
            .for_each(|&(segment, bytes)| *sums.entry(segment).or_default() += bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_notes_leave_the_first_segments_whole() {
        let (mut slack, mut sums) = (Slack::default(), FxHashMap::default());
        for tag in (0..10_000).chain(0..10_000) {
            slack.insert(tag, (SegmentId(tag * 7 % 100), 1), 1000);
            assert!(slack.by_tag.len() <= 1000);
        }
        slack.forget(0);
        slack.add_to(&mut sums);
        assert_eq!([0, 1, 2, 3].map(|id| sums[&SegmentId(id)]), [99, 100, 100, 100]);
    }
}
