//! Sets and clears the map's marks, which outlast a leader because they are replicated.

use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_map::{Change, Mark};

use super::State;

impl State {
    pub(super) fn set_mark(&mut self, mark: Mark, is_set: bool) {
        if self.map.is_marked(mark) != is_set {
            self.change(Change::Mark(mark, is_set));
        }
    }

    pub(super) fn lost_records(&mut self, id: SegmentId, born: MapVersion) {
        if self.map.segment(id).is_some_and(|row| row.born == born) {
            self.set_mark(Mark::LostRecords(id), true);
        }
    }

    pub(super) fn lost_slots(&mut self, from: Incarnation, id: ShardId, epoch: Epoch) {
        if self.stewarded(from, id, epoch).is_some() {
            self.set_mark(Mark::LostSlots(id), true);
        }
    }

    pub(super) fn doubtful(&mut self, id: ShardId) {
        if id.index() < self.map.shards.len() {
            self.set_mark(Mark::Doubtful(id), true);
        }
    }

    pub(super) fn renewed(&mut self, from: Incarnation, shards: &[(ShardId, Epoch, bool)]) {
        for &(id, epoch, is_whole) in shards {
            if self.stewarded(from, id, epoch).is_none() {
                continue;
            }
            self.set_mark(Mark::Unchecked(id), false);
            self.set_mark(Mark::Doubtful(id), false);
            if is_whole && self.map.is_marked(Mark::LostSlots(id)) {
                self.set_mark(Mark::LostSlots(id), false);
                self.note_accepted_damage();
                self.note_forfeit();
            }
        }
    }
}
