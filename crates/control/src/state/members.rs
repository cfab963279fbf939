//! Nodes joining and leaving.

use std::collections::BTreeSet;

use hotshard_format::ids::{BatchNumber, Incarnation, Seat};
use hotshard_map::{Applicant, Change, Member, MemberState, Recovery, Tail};
use hotshard_wire::region::FENCE_WORDS;

use super::State;
use crate::command::Hints;

impl State {
    pub(crate) fn has_joined(&self, applicant: &Applicant) -> bool {
        self.map.members.values().any(|member| member.applicant.nonce == applicant.nonce)
    }

    pub(super) fn join(&mut self, applicant: Applicant) {
        let recovering = self.map.recoveries.values().filter(|row| !row.done).map(|row| row.seat);
        let taken: BTreeSet<Seat> =
            self.map.members.values().map(|member| member.seat).chain(recovering).collect();
        let free = (0..FENCE_WORDS).map(Seat).find(|seat| !taken.contains(seat));
        let is_fit = applicant.knows(self.map.globals.cluster_version);
        let Some(seat) = free.filter(|_| is_fit && !self.has_joined(&applicant)) else { return };
        self.last_incarnation = self.last_incarnation.next();
        let state = MemberState::Active;
        let member =
            Member { applicant, seat, state, trim: BatchNumber(0), allocations: 0, rack: None };
        self.change(Change::Member(self.last_incarnation, Some(member)));
    }

    pub(super) fn set_member_state(&mut self, id: Incarnation, state: MemberState) {
        if self.may_propose(id) && self.map.members[&id].state != state {
            let member = Member { state, ..self.map.members[&id].clone() };
            self.change(Change::Member(id, Some(member)));
        }
    }

    pub(super) fn evicted(&mut self, id: Incarnation) {
        if self.map.members.get(&id).is_some_and(|member| member.state == MemberState::Evicting) {
            self.tally.evictions += 1;
            self.remove_member(id);
            self.await_fence(id);
            self.list_open_segments(id);
        }
    }

    pub(super) fn remove_member(&mut self, id: Incarnation) {
        let Member { seat, trim, allocations, .. } = self.map.members[&id];
        // A node with neither a log nor shards leaves no work. Its seat must not wait for a
        // recoverer, which may need a seat itself.
        let is_bare = allocations == 0 && self.holding(id).shards() == 0;
        let done = !self.formed() || is_bare;
        let tail = done.then(Tail::default);
        let recovery =
            Recovery { seat, trim, recoverer: None, attempt: 0, room: Vec::new(), tail, done };
        self.giver_gone(id);
        self.bound_versions(id);
        self.change(Change::Member(id, None));
        self.change(Change::Fence(seat, id));
        self.change(Change::Recovery(id, Some(recovery)));
        self.map.globals.last_eviction = self.next_version();
    }

    /// The members best fit for new work. It is empty only if all are clients or being evicted.
    pub(super) fn takers(&self, hints: &Hints, except: Option<Incarnation>) -> Vec<Incarnation> {
        let unfitness = |id: Incarnation| {
            let draining = self.map.members[&id].state == MemberState::Draining;
            (Some(id) == except, !hints.fit.contains(&id), draining)
        };
        let stewards = || self.map.members.iter().filter(|(_, row)| row.applicant.index_budget > 0);
        let able = || stewards().map(|(id, _)| *id).filter(|id| self.may_propose(*id));
        let best = able().map(unfitness).min();
        able().filter(|id| Some(unfitness(*id)) == best).collect()
    }
}
