//! Carries out an operator's acceptance that data is lost.
//!
//! No key is just declared absent, since a steward may have its value cached and nodes may hold
//! copies. A round deletes each slot whose record cannot be read, as any delete does, and writes
//! anew a record that its steward still has. A shard whose tables are lost is rebuilt empty.

use std::collections::BTreeMap;

use hotshard_format::ids::{Epoch, Incarnation, ShardId};
use hotshard_map::SegmentState;

use super::Cleaner;
use crate::command::Step;
use crate::leader::View;

impl Cleaner {
    /// How many segments and tables are lost or damaged.
    pub fn losses(&self, view: View) -> u64 {
        view.state.census.lost() + self.damaged_segments()
    }

    /// Begins a round that deletes what is lost, unless one is under way. Segments that are not yet
    /// sealed are left to a later one.
    pub fn forfeit(&self, view: View) -> Option<Step> {
        let state = |id| view.map.segment(id).map(|row| row.state);
        let first = view.state.round.as_ref().and_then(|round| round.victims.first());
        if first.is_some_and(|id| state(*id) == Some(SegmentState::Forfeit)) {
            return None;
        }
        let mut sealed = view.map.all_segments().filter(|(_, row)| row.state.writer().is_none());
        sealed.any(|(id, row)| row.replicas.is_empty() || self.damaged.contains_key(&id)).then(
            || {
                let damaged = self.damaged.iter().map(|(id, born)| (*id, *born)).collect();
                Step::Forfeit { ordinal: view.state.tally.rounds_begun, damaged }
            },
        )
    }

    /// The shards whose tables are lost, by their stewards.
    pub fn lost_shards(view: View) -> BTreeMap<Incarnation, Vec<(ShardId, Epoch)>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, row) in view.map.all_shards().filter(|(_, row)| row.tables.are_lost()) {
            all.entry(row.placement.steward).or_default().push((id, row.epoch));
        }
        all
    }
}
