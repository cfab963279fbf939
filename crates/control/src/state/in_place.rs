//! Tails that are decided where they lie, which takes no free room and no second server.
//!
//! A tail may end in batches that only one server has. If their other server is out of reach, the map
//! keeps their bytes until it is back, or until repair has replaced it.

use std::collections::BTreeSet;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_map::{Bytes, Change, InPlace, Recovery, SegmentState, Tail};

use super::{Homes, State};

impl State {
    /// Keeps from the cleaner those of the evicted node's own segments that a tail names.
    pub(super) fn pin_in_place(&mut self, evicted: Incarnation, row: &mut Recovery, tail: &Tail) {
        let named = tail.records.iter().chain(&tail.replies).map(|span| span.segment);
        let own = BTreeSet::from_iter(named.filter(|id| self.is_open_for(evicted, *id)));
        if own.is_empty() {
            return;
        }
        self.retire_room(row);
        own.iter().for_each(|id| self.set_segment_state(*id, SegmentState::Pinned(evicted)));
        row.room.extend(own);
        if !tail.records.is_empty() {
            let held = self.map.all_shards().filter(|(_, row)| row.placement.steward == evicted);
            let epochs = held.map(|(id, row)| (id, row.epoch)).collect();
            let in_place = InPlace { records: tail.records.clone(), epochs };
            self.change(Change::InPlace(evicted, Some(in_place)));
        }
    }

    /// Forgets the tails whose segments are no longer kept, since no stale table can need those.
    pub(super) fn release_tails(&mut self) {
        let writer = |id| self.map.segment(id).and_then(|row| row.state.writer());
        let unneeded = self.map.tails_in_place.iter().filter(|(evicted, tail)| {
            tail.records.iter().take(1).any(|span| writer(span.segment) != Some(**evicted))
        });
        for evicted in Vec::from_iter(unneeded.map(|(evicted, _)| *evicted)) {
            self.change(Change::InPlace(evicted, None));
        }
    }

    pub(super) fn owe(
        &mut self,
        from: Incarnation,
        evicted: Incarnation,
        attempt: u32,
        (id, server): (SegmentId, ServerId),
        (offset, bytes): (u32, Bytes),
    ) {
        let kept = self.map.owed.get(&(id, server)).and_then(|parts| parts.get(&offset));
        let is_new = kept.is_none_or(|kept| kept.len() < bytes.len());
        let is_there =
            self.map.segment(id).is_some_and(|it| Homes::of(&it.replicas).include(server));
        let is_due = self.undecided(from, evicted, attempt).is_some();
        if is_new && is_there && is_due && self.is_open_for(evicted, id) {
            self.change(Change::Owed(id, server, Some((offset, bytes))));
        }
    }

    pub(super) fn paid(&mut self, (id, server): (SegmentId, ServerId), born: MapVersion) {
        let row = self.map.segment(id).filter(|row| row.born == born);
        if row.is_some_and(|row| !matches!(row.state, SegmentState::Open(_))) {
            self.write_off(id, |each| each == server);
        }
    }

    /// Drops what the map keeps for the segment's replicas on the servers that are `done`.
    pub(super) fn write_off(&mut self, id: SegmentId, done: impl Fn(ServerId) -> bool) {
        let owed = self.map.owed.range((id, ServerId(0))..(id.next(), ServerId(0)));
        let servers = owed.map(|(&(_, server), _)| server).filter(|server| done(*server));
        for server in Vec::from_iter(servers) {
            self.change(Change::Owed(id, server, None));
        }
    }

    pub(super) fn is_open_for(&self, writer: Incarnation, id: SegmentId) -> bool {
        self.map.segment(id).is_some_and(|row| row.state == SegmentState::Open(writer))
    }
}
