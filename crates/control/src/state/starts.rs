//! Gives each epoch of a shard its [start](Shard::start).
//!
//! A steward's versions are its batches' numbers plus a *lead*, which it raises when a start requires that.
//! At a reshape it says how far they have come. An evicted one cannot, but the state knows a bound for its
//! lead, and its batches past the trim mark all lie in its open segments.

use hotshard_format::batch::HEAD;
use hotshard_format::ids::Incarnation;
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{SegmentState, Shard};

use super::State;

impl State {
    /// Allows for the lead that the row asks of its steward.
    pub(super) fn note_start(&mut self, row: &Shard) {
        let steward = row.placement.steward;
        if let Some(member) = self.map.members.get(&steward) {
            let lead = self.leads.entry(steward).or_default();
            *lead = row.lead_at(member.trim).max(*lead);
        }
    }

    /// Fixes the start with which a member's shards are to be dealt out. It is above the version of any batch
    /// that can lie in its log, so also above its watermarks, and no lower than what a replay swaps in.
    pub(super) fn bound_versions(&mut self, evicted: Incarnation) {
        let lead = self.leads.remove(&evicted).unwrap_or_default();
        if self.holding(evicted).shards() > 0 {
            let open =
                self.map.all_segments().filter(|it| it.1.state == SegmentState::Open(evicted));
            let bytes = open.count() as u64 * u64::from(self.map.settings.segment_bytes);
            let batches = if upheld(Rule::StartAboveLog) { bytes / HEAD as u64 } else { 0 };
            self.next_starts.insert(evicted, lead + self.map.members[&evicted].trim.0 + batches);
        }
    }
}
