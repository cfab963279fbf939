//! A segment's life: opened, sealed and retired.

use hotshard_format::ids::{BatchNumber, Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_map::{Change, Extent, Member, Segment, SegmentState, Space};

use super::{Kind, State};
use crate::pool::{Content, Supply};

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
        if self.formed() && self.map.globals.space.has_room() && self.lacks_reserve(supply) {
            self.map.globals.space = Space::Tight;
        }
        self.map.globals.scarce = self.formed() && supply.free <= supply.last;
    }

    /// Whether the reserve is touched. Cleaning may borrow a part of it for as many segments as it is about to free.
    pub(crate) fn lacks_reserve(&self, supply: Supply) -> bool {
        let coming = self.victims.len() as u64 + supply.soon_free.saturating_sub(supply.free);
        supply.free + coming.min(supply.reserve - supply.kept) <= supply.reserve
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
        if self.sealed_at.len() < self.map.segments.len() {
            self.sealed_at.set(self.map.segments.len() - 1, None);
        }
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
        self.sealed_at.set(id.index(), Some(self.next_version()));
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

    pub(super) fn segment_is(&self, id: SegmentId, born: MapVersion, state: SegmentState) -> bool {
        self.map.segment(id).is_some_and(|row| row.born == born && row.state == state)
    }

    pub(super) fn set_segment_state(&mut self, id: SegmentId, state: SegmentState) {
        let row = self.map.segment(id).expect("the segment is mapped");
        self.put_segment(id, Some(Segment { state, ..row.clone() }));
    }
}
