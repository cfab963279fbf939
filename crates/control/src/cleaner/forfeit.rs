//! Carries out an operator's acceptance that data is lost.
//!
//! No key is just declared absent, since a steward may have its value cached and nodes may hold
//! copies. Cleaning deletes each slot whose record cannot be read, as any delete does, and writes
//! anew a record that its steward still has. A shard whose tables are lost is rebuilt empty, and
//! one that has lost only some slots has them deleted by its steward.

use std::collections::BTreeMap;

use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_map::{Harm, Harms, Mark, Segment, SegmentState};

use super::Cleaner;
use crate::command::Step;
use crate::view::View;

impl Cleaner {
    /// How many segments and tables are lost or damaged.
    pub fn losses(view: View) -> u64 {
        // Damage that waits for a server or a steward may yet turn out to be a loss.
        let undecided = view.map.marks.iter().filter(|mark| mark.harm().0 == Harm::Unreachable);
        let Harms { unreadable, lost } = view.map.harms();
        unreadable.min(lost + undecided.count() as u64)
    }

    /// Queues what is lost to be deleted, unless that is under way. Segments that are not yet sealed
    /// are left to a later batch. Stewards give no table up before a batch has recorded the acceptance.
    pub fn forfeit(view: View) -> Option<Step> {
        let is_news = !view.map.has_accepted_losses() && !Self::lost_shards(view).is_empty();
        if view.state.is_forfeiting() && !is_news {
            return None;
        }
        let mut sealed = view.map.all_segments().filter(|(_, row)| row.state.writer().is_none());
        let is_damaged = |id| view.map.is_marked(Mark::LostRecords(id));
        (is_news || sealed.any(|(id, row)| row.replicas.is_empty() || is_damaged(id))).then(|| {
            let damaged = damaged(view).map(|(id, row)| (id, row.born)).collect();
            Step::Forfeit { ordinal: view.state.tally.batches, damaged }
        })
    }

    /// The damaged segments that are still being written, by their writers, who have to close them first.
    pub fn open_and_damaged(view: View) -> BTreeMap<Incarnation, Vec<(SegmentId, MapVersion)>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, row) in damaged(view) {
            if let SegmentState::Open(writer) = row.state {
                all.entry(writer).or_default().push((id, row.born));
            }
        }
        all
    }

    /// The shards whose tables are lost or have lost slots, by their stewards.
    pub fn lost_shards(view: View) -> BTreeMap<Incarnation, Vec<(ShardId, Epoch)>> {
        let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, row) in view.map.all_shards() {
            if row.tables.are_lost() || view.map.is_marked(Mark::LostSlots(id)) {
                all.entry(row.placement.steward).or_default().push((id, row.epoch));
            }
        }
        all
    }
}

fn damaged(view: View<'_>) -> impl Iterator<Item = (SegmentId, &Segment)> {
    view.map.segments_with_lost_records().filter_map(move |id| Some((id, view.map.segment(id)?)))
}
