//! A segment's life: opened, sealed, marked as a victim, retired.

use std::collections::BTreeSet;

use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_map::{Change, Extent, Map, Member, Segment, SegmentState, Space};
use serde::{Deserialize, Serialize};

use super::{Homes, Kind, State};
use crate::pool::Content;

/// The cleaning round in progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Round {
    pub victims: Vec<SegmentId>,
    /// The most that it has to move.
    pub live_bytes: u64,
    /// The shards that may still point at a victim.
    pub pending: BTreeSet<ShardId>,
}

impl Round {
    /// Whether it deletes what it cannot read.
    fn forfeits(&self, map: &Map) -> bool {
        let first = self.victims.first().and_then(|id| map.segment(*id));
        first.is_some_and(|row| row.state == SegmentState::Forfeit)
    }
}

impl State {
    pub(super) fn allocate(&mut self, from: Incarnation, ordinal: u64, avoid: &[Option<ServerId>]) {
        let supply = self.supply();
        // The reserve is given out one segment at a time, so that no node can hoard it.
        let most = supply.free.saturating_sub(supply.reserve).max(1);
        let avoid = &avoid[..avoid.len().min(most as usize)];
        if !self.formed() || self.map.members[&from].allocations != ordinal {
            return;
        }
        let has_choice = self.pool.has_choice(&self.map, supply);
        let avoid = avoid.iter().map(|server| if has_choice { server.as_slice() } else { &[] });
        if self.open_segments(SegmentState::Open(from), avoid).is_some() {
            let member = Member { allocations: ordinal + 1, ..self.map.members[&from].clone() };
            self.change(Change::Member(from, Some(member)));
        }
    }

    /// Shows the headroom, and stops puts in the very version that first touches the reserve, and
    /// tombstones in that which touches its last part. The leader would be too late.
    pub(super) fn guard_reserve(&mut self) {
        let supply = self.supply();
        self.map.globals.headroom = supply.headroom().try_into().unwrap_or(u32::MAX);
        if self.formed() && self.map.globals.space.has_room() && supply.free <= supply.reserve {
            self.map.globals.space = Space::Tight;
        }
        self.map.globals.scarce = self.formed() && supply.free <= supply.last;
    }

    /// Opens one segment for each list of servers to avoid, or none at all.
    pub(super) fn open_segments<'a>(
        &mut self,
        state: SegmentState,
        avoid: impl ExactSizeIterator<Item = &'a [ServerId]>,
    ) -> Option<Vec<SegmentId>> {
        let wanted = avoid.len() as u64;
        if self.supply().free < wanted {
            return None;
        }
        let ids = (0..wanted).rev().zip(avoid).map(|(more, avoid)| {
            let pair =
                self.pool.take_segment(&self.map, avoid, more).expect("the supply was checked");
            let replicas = self.census.order(pair, &[Kind::Segment]);
            let id = self.pool.take_id(&self.map);
            self.put_segment(id, Some(Segment { born: self.next_version(), replicas, state }));
            id
        });
        let ids = ids.collect();
        self.tally.segments_opened += wanted;
        self.sealed_at.resize(self.map.segments.len(), MapVersion(0));
        Some(ids)
    }

    pub(super) fn footed(&mut self, from: Incarnation, segments: &[(SegmentId, MapVersion)]) {
        for &(id, born) in segments {
            if self.segment_is(id, born, SegmentState::Open(from)) {
                self.note_footed(id);
            }
        }
    }

    pub(super) fn note_footed(&mut self, id: SegmentId) {
        if !self.map.is_footed(id) {
            self.change(Change::Footed(id));
        }
    }

    pub(super) fn seal_log(
        &mut self,
        from: Incarnation,
        trim: BatchNumber,
        segments: &[(SegmentId, MapVersion)],
        seal: fn(&mut Self, SegmentId),
    ) {
        let member = &self.map.members[&from];
        if trim > member.trim {
            self.change(Change::Member(from, Some(Member { trim, ..member.clone() })));
        }
        for &(id, born) in segments {
            if self.segment_is(id, born, SegmentState::Open(from)) {
                seal(self, id);
            }
        }
    }

    /// Seals a segment that stale tables may need.
    pub(super) fn seal(&mut self, id: SegmentId) {
        let was = self.map.segment(id).expect("the segment is mapped").state;
        let state = self.keeping.sealed(id, was);
        self.seal_as(id, state);
    }

    pub(super) fn seal_plain(&mut self, id: SegmentId) {
        self.seal_as(id, SegmentState::Sealed);
    }

    fn seal_as(&mut self, id: SegmentId, state: SegmentState) {
        self.sealed_at[id.index()] = self.next_version();
        self.tally.segments_sealed += 1;
        self.set_segment_state(id, state);
    }

    pub(super) fn retire_segment(&mut self, id: SegmentId) {
        if !self.retain(id) {
            self.free_segment(id);
        }
        self.put_segment(id, None);
    }

    pub(super) fn free_segment(&mut self, id: SegmentId) {
        let version = self.barrier();
        for replica in self.map.log_segment(id).expect("the segment is mapped").replicas.clone() {
            self.retire_block(replica);
        }
        self.pool.retire_id(id, version);
    }

    pub(super) fn retire_block(&mut self, extent: Extent) {
        let version = self.barrier();
        self.retire_block_at(extent, version);
    }

    pub(super) fn retire_block_at(&mut self, extent: Extent, version: MapVersion) {
        self.pool.retire(extent, Content::Segment, version, &self.map);
        self.forget_stub(extent);
    }

    pub(super) fn begin_round(
        &mut self,
        ordinal: u64,
        wanted: &[(SegmentId, MapVersion)],
        live_bytes: u64,
    ) {
        if !self.formed() || self.round.is_some() || ordinal != self.tally.rounds_begun {
            return;
        }
        let mut victims = Vec::new();
        for &(id, born) in wanted {
            if self.segment_is(id, born, SegmentState::Sealed) {
                self.set_segment_state(id, SegmentState::Victim);
                victims.push(id);
            }
        }
        self.open_round(victims, live_bytes);
    }

    /// Begins a round, in place of any other, whose victims are the lost segments and these.
    pub(super) fn forfeit(&mut self, ordinal: u64, damaged: &[(SegmentId, MapVersion)]) {
        if !self.formed() || ordinal != self.tally.rounds_begun {
            return;
        }
        if let Some(round) = self.map.globals.round {
            self.abandon_round(round);
        }
        let doomed = self.map.all_segments().filter(|(id, row)| {
            row.state == SegmentState::Sealed
                && (row.replicas.is_empty() || damaged.contains(&(*id, row.born)))
        });
        let victims: Vec<SegmentId> = doomed.map(|(id, _)| id).collect();
        victims.iter().for_each(|id| self.set_segment_state(*id, SegmentState::Forfeit));
        self.open_round(victims, 0);
        if !damaged.is_empty() {
            self.note_accepted_damage();
        }
        self.note_forfeit();
    }

    /// Tells dumps, and whatever else spans this version, that keys may have vanished.
    pub(super) fn note_forfeit(&mut self) {
        self.change(Change::LastForfeit(self.next_version()));
        self.note_accepted_loss();
    }

    fn note_end_of_forfeit(&mut self, round: &Round) {
        if round.forfeits(&self.map) {
            self.note_forfeit();
        }
    }

    pub(crate) fn is_forfeiting(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.forfeits(&self.map))
    }

    fn open_round(&mut self, victims: Vec<SegmentId>, live_bytes: u64) {
        let pending = self.map.all_shards().map(|(id, _)| id).collect();
        self.round = Some(Round { victims, live_bytes, pending });
        self.map.globals.round = Some(self.next_version());
        self.tally.rounds_begun += 1;
    }

    pub(super) fn cleaned(&mut self, from: Incarnation, round: MapVersion, shards: &[ShardId]) {
        let Some(present) = self.round.as_mut().filter(|_| self.map.globals.round == Some(round))
        else {
            return;
        };
        for id in shards {
            if self.map.shards.get(id.index()).is_some_and(|row| row.placement.steward == from) {
                present.pending.remove(id);
            }
        }
    }

    /// The victims that leave are not sealed anew, since this round's surveys have what is left in them.
    pub(super) fn emptied(
        &mut self,
        from: Incarnation,
        round: MapVersion,
        shards: &[ShardId],
        emptied: &[SegmentId],
    ) {
        let may_end = self.map.globals.round == Some(round) && !self.is_forfeiting();
        let Some(present) = self.round.as_mut().filter(|_| may_end) else { return };
        let others = present.victims.extract_if(.., |id| emptied.binary_search(id).is_err());
        for id in Vec::from_iter(others) {
            self.set_segment_state(id, SegmentState::Sealed);
        }
        self.cleaned(from, round, shards);
    }

    pub(super) fn spare(&mut self, round: MapVersion, id: SegmentId) {
        let present = self.round.as_mut().filter(|_| self.map.globals.round == Some(round));
        let is_victim = self.map.segment(id).is_some_and(|row| row.state == SegmentState::Victim);
        if let Some(present) = present.filter(|_| is_victim) {
            present.victims.retain(|victim| *victim != id);
            self.seal(id);
        }
    }

    /// Retires the victims once no index can point at one. Even a shard with no table left must say
    /// so, because its steward may have the index in memory.
    pub(super) fn finish_round(&mut self) {
        let Some(round) = self.round.take_if(|round| round.pending.is_empty()) else {
            return;
        };
        self.map.globals.round = None;
        self.tally.rounds_finished += 1;
        self.note_end_of_forfeit(&round);
        for id in round.victims {
            let homes = Homes::of(&self.map.segment(id).expect("a victim is mapped").replicas);
            self.tally.segments_cleaned += 1;
            self.tally.segments_repaired += u64::from(homes.short(&self.map));
            self.retire_segment(id);
        }
    }

    pub(super) fn abandon_round(&mut self, round: MapVersion) {
        if let Some(round) = self.round.take_if(|_| self.map.globals.round == Some(round)) {
            self.map.globals.round = None;
            self.note_end_of_forfeit(&round);
            // Sealing them anew voids the round's surveys for them: a steward that is stuck may not be in those.
            for id in round.victims {
                self.seal(id);
            }
        }
    }

    pub(super) fn segment_is(&self, id: SegmentId, born: MapVersion, state: SegmentState) -> bool {
        self.map.segment(id).is_some_and(|row| row.born == born && row.state == state)
    }

    pub(super) fn set_segment_state(&mut self, id: SegmentId, state: SegmentState) {
        let row = self.map.segment(id).expect("the segment is mapped");
        self.put_segment(id, Some(Segment { state, ..row.clone() }));
    }
}
