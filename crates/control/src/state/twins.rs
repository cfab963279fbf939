//! A twin's life: allocated for a segment that needs repair or a stub, and then adopted as a replica or dropped.
//!
//! An extent that leaves the map here is retired like any other. So a copier that is paused or evicted
//! cannot write to memory that is in use again, and an old map reads the former replica unharmed.

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Change, Extent, FeedChange, Mark, Segment, SegmentState, StubChange, Twin};

use super::{Homes, Kind, State};
use crate::pool::usable;

impl State {
    /// The replica that a twin of the segment would join, if the segment can have one now. No batch that
    /// counts is added to a sealed or kept segment, or to a victim.
    pub(crate) fn staying_replica(&self, id: SegmentId) -> Option<Extent> {
        let map = &self.map;
        let row = map.log_segment(id).filter(|row| self.wants_twin(id, row))?;
        let is_still = matches!(
            row.state,
            SegmentState::Sealed | SegmentState::Kept(_) | SegmentState::Victim
        );
        let is_free = !map.twins.contains_key(&id) && !map.is_marked(Mark::Flawed(id));
        self.best_replica(row).filter(|_| is_still && is_free)
    }

    fn wants_twin(&self, id: SegmentId, row: &Segment) -> bool {
        (!self.map.is_whole(&row.replicas)
            || self.is_kept_in_site(row)
            || self.map.is_oversized(id))
            && Homes::of(&row.replicas).readable(&self.map)
    }

    fn best_replica(&self, row: &Segment) -> Option<Extent> {
        let moves = self.is_kept_in_site(row);
        row.replicas.iter().copied().min_by_key(|replica| {
            let server = &self.map.servers[&replica.server];
            let is_in_the_way = moves && self.pool.is_in_site(replica, &self.map);
            (!server.up, server.draining, is_in_the_way, self.map.extent_bytes(*replica))
        })
    }

    /// Whether it is in the way of a table, and only a twin can take it elsewhere.
    pub(crate) fn is_kept_in_site(&self, row: &Segment) -> bool {
        matches!(row.state, SegmentState::Kept(_))
            && row.replicas.iter().any(|replica| self.pool.is_in_site(replica, &self.map))
    }

    /// Gives each segment a twin for its copier, where that leaves `least` segments free.
    pub(super) fn begin_twins(&mut self, orders: &[(SegmentId, Incarnation)], least: u64) {
        for &(id, copier) in orders {
            let bytes = self.map.needed_bytes(id);
            if self.may_propose(copier)
                && let Some(beside) = self.staying_replica(id)
                && let Some(extent) = self.pool.take_twin(&self.map, beside.server, bytes, least)
            {
                if bytes < self.map.settings.segment_bytes {
                    self.change_stub(StubChange::Length(extent, Some(bytes)));
                }
                let twin = Twin { begun: self.next_version(), extent, copier };
                self.change(Change::Twin(id, Some(twin)));
                self.map.globals.twins_begun += 1;
            }
        }
    }

    pub(super) fn adopt_twins(&mut self, twins: &[(SegmentId, MapVersion)]) {
        for &(id, begun) in twins {
            let Some(twin) = self.twin(id, begun).filter(|twin| self.is_of_use(id, twin)) else {
                continue;
            };
            let row = self.map.log_segment(id).expect("a twin of use has a segment").clone();
            let stays = self.best_replica(&row).expect("and that has a replica");
            let only_shrinks = self.map.is_oversized(id) && self.map.is_whole(&row.replicas);
            self.tally.segments_repaired += u64::from(!only_shrinks);
            row.replicas.iter().filter(|it| **it != stays).for_each(|it| self.retire_replaced(*it));
            let replicas = self.census.order([stays, twin.extent], &[Kind::Segment]);
            self.change(Change::Twin(id, None));
            let row = Some(Segment { replicas, ..row });
            match self.map.segment(id) {
                Some(_) => self.put_segment(id, row),
                None => self.change(Change::Feed(FeedChange::Retained(id, row))),
            }
        }
    }

    /// A barrier hurries every member. A block on a server that is down needs none of its own, since it waits
    /// for the one that the server's return raises.
    fn retire_replaced(&mut self, extent: Extent) {
        if self.map.servers[&extent.server].up {
            self.retire_block(extent);
        } else {
            self.retire_block_at(extent, self.next_version());
        }
    }

    pub(super) fn flawed(&mut self, id: SegmentId, begun: MapVersion) {
        if self.twin(id, begun).is_some() {
            self.set_mark(Mark::Flawed(id), true);
        }
    }

    pub(super) fn outgrown(&mut self, id: SegmentId, begun: MapVersion, end: u32) {
        if self.twin(id, begun).is_some() && self.map.feed.retained.contains_key(&id) {
            self.change_stub(StubChange::End(id, Some(end)));
            self.drop_twins(|_, of, _| of == id);
        }
    }

    pub(super) fn change_stub(&mut self, change: StubChange) {
        self.change(Change::Feed(FeedChange::Stub(change)));
    }

    pub(super) fn forget_stub(&mut self, extent: Extent) {
        if self.map.feed.stubs.length(extent).is_some() {
            self.change_stub(StubChange::Length(extent, None));
        }
    }

    /// Drops the twins that this copier had been given by that version.
    pub(super) fn relieve_copier(&mut self, copier: Incarnation, version: MapVersion) {
        self.drop_twins(|_, _, twin| twin.copier == copier && twin.begun <= version);
    }

    pub(super) fn drop_useless_twins(&mut self) {
        self.drop_twins(|state, id, twin| !state.is_of_use(id, twin));
    }

    fn drop_twins(&mut self, is_doomed: impl Fn(&Self, SegmentId, &Twin) -> bool) {
        let doomed = self.map.twins.iter().filter(|(id, twin)| is_doomed(self, **id, twin));
        for (id, extent) in Vec::from_iter(doomed.map(|(id, twin)| (*id, twin.extent))) {
            if self.map.servers.contains_key(&extent.server) {
                self.retire_block(extent);
            }
            self.forget_stub(extent);
            self.change(Change::Twin(id, None));
        }
    }

    fn twin(&self, id: SegmentId, begun: MapVersion) -> Option<Twin> {
        self.map.twins.get(&id).copied().filter(|it| it.begun == begun || !upheld(Rule::SameTwin))
    }

    fn is_of_use(&self, id: SegmentId, twin: &Twin) -> bool {
        // One that shrinks a replica or takes it out of a site may lie beside that, and which replica stays can change.
        let joins = |row: &Segment, stays: Extent| match self.map.is_whole(&row.replicas) {
            true => self.map.are_apart(stays.server, twin.extent.server),
            false => stays.server != twin.extent.server,
        };
        let row = self.map.log_segment(id).filter(|row| self.wants_twin(id, row));
        let has_server = self.map.servers.get(&twin.extent.server).is_some_and(usable);
        has_server
            && row.is_some_and(|row| self.best_replica(row).is_some_and(|stays| joins(row, stays)))
            && !self.map.is_marked(Mark::Flawed(id))
            && self.may_propose(twin.copier)
    }
}
