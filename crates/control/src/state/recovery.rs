//! The map's side of recovering an evicted node.

use hotshard_format::ids::{Incarnation, SegmentId, ServerId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Border, Change, Recovery, SegmentState, Span, Tail};

use super::State;
use crate::command::Hints;

impl State {
    /// Finds a recoverer for each recovery that has none, or one that is being evicted.
    pub(super) fn staff_recoveries(&mut self, hints: &Hints) {
        let unstaffed: Vec<(Incarnation, u32)> = (self.map.recoveries.iter())
            .filter(|(_, row)| !row.done && !row.recoverer.is_some_and(|id| self.may_propose(id)))
            .map(|(evicted, row)| (*evicted, row.attempt))
            .collect();
        for (evicted, attempt) in unstaffed {
            self.reassign(evicted, attempt, hints);
        }
    }

    pub(super) fn reassign(&mut self, evicted: Incarnation, attempt: u32, hints: &Hints) {
        let Some(mut row) = self.recovery(evicted).filter(|row| row.attempt == attempt) else {
            return;
        };
        let busy_with = |id| {
            self.map
                .recoveries
                .values()
                .filter(|row| !row.done && row.recoverer == Some(id))
                .count()
        };
        // Going round the members in order means that a stuck recovery tries each of them.
        let takers = self.takers(hints, row.recoverer).into_iter();
        let recoverer = takers.min_by_key(|id| (busy_with(*id), Some(*id) < row.recoverer));
        if recoverer == row.recoverer {
            return;
        }
        if !upheld(Rule::DecideOnce) {
            row.tail = None;
        }
        if row.tail.is_none() {
            self.retire_room(&mut row);
        }
        let row = Recovery { recoverer, attempt: attempt + 1, ..row };
        self.change(Change::Recovery(evicted, Some(row)));
    }

    pub(super) fn room(
        &mut self,
        from: Incarnation,
        evicted: Incarnation,
        attempt: u32,
        segments: u32,
        avoid: &[ServerId],
    ) {
        let Some(mut row) = self.undecided(from, evicted, attempt) else { return };
        let supply = self.supply();
        let may_spare = supply.free >= u64::from(segments) + supply.kept;
        let avoid = (0..if may_spare { segments } else { 0 }).map(|_| avoid);
        let Some(room) = self.open_segments(SegmentState::Pinned(evicted), avoid) else { return };
        self.retire_room(&mut row);
        self.change(Change::Recovery(
            evicted,
            Some(Recovery { room, attempt: attempt + 1, ..row }),
        ));
    }

    pub(super) fn furnish(&mut self, evicted: Incarnation, avoid: &[ServerId], hints: &Hints) {
        self.reassign(evicted, 0, hints);
        if let Some(Recovery { recoverer: Some(id), attempt: 1, .. }) = self.recovery(evicted) {
            self.room(id, evicted, 1, 1, avoid);
        }
    }

    pub(super) fn retire_unused(
        &mut self,
        from: Incarnation,
        evicted: Incarnation,
        attempt: u32,
        segments: &[SegmentId],
    ) {
        if self.undecided(from, evicted, attempt).is_none() {
            return;
        }
        for &id in segments {
            if self.is_open_for(evicted, id) {
                self.retire_segment(id);
            }
        }
    }

    pub(super) fn decide(
        &mut self,
        from: Incarnation,
        evicted: Incarnation,
        attempt: u32,
        (tail, border): (Tail, Border),
    ) {
        if let Some(mut row) = self.undecided(from, evicted, attempt) {
            self.end_feed(evicted, border);
            // A copy is written with its footers.
            let named = tail.records.iter().chain(&tail.replies).map(|span| span.segment);
            named.filter(|id| row.room.contains(id)).for_each(|id| self.note_footed(id));
            self.pin_in_place(evicted, &mut row, &tail);
            self.change(Change::Recovery(evicted, Some(Recovery { tail: Some(tail), ..row })));
            self.fenced(evicted);
        }
    }

    pub(super) fn tail_damaged(&mut self, from: Incarnation, evicted: Incarnation) {
        if let Some(mut row) = self.recovery(evicted).filter(|row| row.recoverer == Some(from))
            && let Some(tail) = row.tail.as_mut().filter(|tail| !tail.lost)
        {
            tail.lost = true;
            self.change(Change::Recovery(evicted, Some(row)));
        }
    }

    pub(super) fn recovered(&mut self, evicted: Incarnation, hints: &Hints) {
        let Some(row) = self.recovery(evicted) else { return };
        let Some(tail) = row.tail.as_ref().filter(|_| !self.takers(hints, None).is_empty()) else {
            return;
        };
        let gone =
            |span: &Span| self.map.segment(span.segment).is_none_or(|row| row.replicas.is_empty());
        let lost = tail.lost || tail.records.iter().any(gone);
        let left = self.map.all_shards().filter(|(_, shard)| shard.placement.steward == evicted);
        let left: Vec<ShardId> = left.map(|(id, _)| id).collect();
        if !self.map.is_out_of_sight(evicted, self.map.globals.floor) {
            return;
        }
        let open = self.map.all_segments().filter(|(_, s)| s.state == SegmentState::Open(evicted));
        for id in open.map(|(id, _)| id).collect::<Vec<SegmentId>>() {
            self.seal(id);
        }
        let start = self.next_starts.remove(&evicted).unwrap_or_default();
        self.deal_out(&left, start, lost, hints);
        self.change(Change::Recovery(evicted, Some(Recovery { done: true, ..row })));
    }

    pub(super) fn forget(&mut self, evicted: Incarnation) {
        let Some(row) = self.map.recoveries.get(&evicted).filter(|row| row.done) else { return };
        for id in row.room.clone() {
            self.seal(id);
        }
        self.change(Change::Recovery(evicted, None));
    }

    /// A recovery that is not done.
    fn recovery(&self, evicted: Incarnation) -> Option<Recovery> {
        self.map.recoveries.get(&evicted).filter(|row| !row.done).cloned()
    }

    pub(super) fn undecided(
        &self,
        from: Incarnation,
        evicted: Incarnation,
        attempt: u32,
    ) -> Option<Recovery> {
        let row = self.recovery(evicted)?;
        let open = row.tail.is_none() || !upheld(Rule::DecideOnce);
        (open && row.recoverer == Some(from) && row.attempt == attempt).then_some(row)
    }

    pub(super) fn retire_room(&mut self, row: &mut Recovery) {
        for id in std::mem::take(&mut row.room) {
            self.retire_segment(id);
        }
    }
}
