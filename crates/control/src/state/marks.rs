//! Sets and clears the map's marks, which outlast a leader because they are replicated.

use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_map::{Change, Mark, Place, Segment};

use super::{Homes, State};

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
            self.set_mark(Mark::Unsettled(id), false);
        }
    }

    pub(super) fn doubtful(&mut self, id: ShardId) {
        if id.index() < self.map.shards.len() {
            self.set_mark(Mark::Doubtful(id), true);
        }
    }

    pub(super) fn false_floor(&mut self, server: ServerId, word: MapVersion) {
        if word > self.next_version() && self.map.servers.contains_key(&server) {
            self.set_mark(Mark::FalseFloor(server, word), true);
        }
    }

    /// Such a mark lasts as long as its server.
    pub(super) fn review_false_floors(&mut self) {
        let from = self.map.marks.range(Mark::FalseFloor(ServerId(0), MapVersion(0))..);
        let is_over = |mark: &Mark| matches!(mark, Mark::FalseFloor(id, _) if !self.map.servers.contains_key(id));
        for mark in Vec::from_iter(from.copied().filter(is_over)) {
            self.set_mark(mark, false);
        }
    }

    pub(super) fn needed(&mut self, id: ServerId, place: Place) {
        let is_down = self.map.servers.get(&id).is_some_and(|row| !row.up);
        let is_needed = is_down && !self.is_replaced(id, place);
        self.set_mark(Mark::Needed(id, place), is_needed && self.loss_at(place).is_some());
    }

    /// Whether a twin has taken the place of this server's replica. It had every record.
    fn is_replaced(&self, server: ServerId, place: Place) -> bool {
        let Place::Segment(id) = place else { return false };
        let is_elsewhere = |row: &Segment| !Homes::of(&row.replicas).include(server);
        self.map.segment(id).is_some_and(is_elsewhere)
    }

    /// A replica is needed only until its server is back. If that is gone instead, a record is lost.
    /// A slot may not be, since the server could have been the one with the damage.
    pub(super) fn review_needed(&mut self) {
        for (id, place) in Vec::from_iter(self.map.needed_replicas()) {
            self.needed(id, place);
            if let Some(loss) = self.loss_at(place).filter(|_| !self.map.servers.contains_key(&id))
            {
                self.set_mark(loss, true);
                if let Place::Tables(shard) = place {
                    self.doubtful(shard);
                }
            }
        }
    }

    /// The mark for the loss of a server that was needed at this place, if the map has the place.
    fn loss_at(&self, place: Place) -> Option<Mark> {
        match place {
            Place::Tables(id) => self.map.shards.get(id.index()).map(|_| Mark::Unsettled(id)),
            Place::Segment(id) => self.map.segment(id).map(|_| Mark::LostRecords(id)),
        }
    }

    pub(super) fn renewed(&mut self, from: Incarnation, shards: &[(ShardId, Epoch, bool)]) {
        for &(id, epoch, is_whole) in shards {
            if self.stewarded(from, id, epoch).is_none() {
                continue;
            }
            self.set_mark(Mark::Unwritten(id), false);
            self.set_mark(Mark::Doubtful(id), false);
            self.set_mark(Mark::Unsettled(id), false);
            let needed = self.map.needed_replicas().filter(|(_, at)| *at == Place::Tables(id));
            for (server, place) in Vec::from_iter(needed) {
                self.set_mark(Mark::Needed(server, place), false);
            }
            if is_whole && self.map.is_marked(Mark::LostSlots(id)) {
                self.set_mark(Mark::LostSlots(id), false);
                self.note_accepted_damage();
                self.note_forfeit();
            }
        }
    }
}
