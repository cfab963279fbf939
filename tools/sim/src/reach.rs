//! Tallies the states that a run must be seen to reach, as the map and the planner show them.

use hotshard_map::{Advice, Change, Delta, MemberState, SegmentState, Space};

use crate::world::World;

impl World {
    /// Only the balancing of load takes a shard to a node that has as many as its steward.
    pub(crate) fn planner_advised(&mut self, advice: &Advice) {
        let map = self.map();
        let (from, to) =
            (map.shards[advice.shard.index()].placement.steward, advice.placement.steward);
        let held = |node| map.shards.iter().filter(|row| row.placement.steward == node).count();
        let stays = map.members.get(&from).is_some_and(|row| row.state == MemberState::Active);
        if from != to && stays && held(to) >= held(from) {
            let among_many = map.members.len() > 32;
            self.tally.add("moves for load", 1);
            self.tally.add("moves for load among over 32 nodes", among_many.into());
        }
    }

    pub(crate) fn tally_changes(&mut self, delta: &Delta) {
        for change in &delta.changes {
            match change {
                Change::Recovery(_, Some(row)) if row.done => self.tally.add("recoveries", 1),
                Change::Recovery(_, Some(row))
                    if row.tail.as_ref().is_some_and(|t| !t.records.is_empty()) =>
                {
                    self.tally.add("tails with records", 1);
                }
                Change::Shard(_, row) if row.tables.born == delta.version => {}
                Change::Shard(_, row)
                    if row.draft.as_ref().is_some_and(|d| d.born == delta.version) =>
                {
                    self.tally.add("drafts", 1);
                }
                Change::Shard(_, row) if row.tables.copies.is_empty() && !row.tables.are_lost() => {
                    self.tally.add("shards with only stale tables", 1);
                }
                Change::Segment(_, Some(row)) if matches!(row.state, SegmentState::Kept(_)) => {
                    self.tally.add("segments kept", 1);
                }
                Change::Segment(_, None) => self.tally.add("segments freed", 1),
                Change::Globals(globals) if globals.space == Space::Full => {
                    self.tally.add("full pools", 1)
                }
                _ => {}
            }
        }
    }
}
