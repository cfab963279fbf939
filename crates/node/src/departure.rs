//! Leaving the cluster without costing any client an error, or for a moment, to begin a new life.

use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_format::time::{Moment, REQUEST_LIMIT};
use hotshard_map::{Member, MemberState, Proposal};

use crate::context::Context;
use crate::pace::Every;

/// How long a node that has given its shards away waits for a moment with nothing under way.
const LINGER: Duration = REQUEST_LIMIT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    #[default]
    Staying,
    /// It serves as before, while the planner moves its shards away.
    Draining,
    /// It takes no new jobs, and finishes the rest until this time.
    Closing(Moment),
    /// It has given up its lease, and asks to be evicted once its pair leases have run out.
    Departing,
    Left,
}

#[derive(Default)]
pub struct Departure {
    pub stage: Stage,
    /// The life that has given its lease up so that its log is recovered, if any has.
    given_up: Option<Incarnation>,
    repeat: Every,
}

impl Departure {
    pub fn takes_jobs(&self) -> bool {
        self.stage <= Stage::Draining
    }

    /// Whether this life uses no lease any more.
    pub fn has_given_up(&self, me: Incarnation) -> bool {
        self.stage >= Stage::Departing || self.given_up == Some(me)
    }

    /// Ends this life, though not the node. A steward cannot take back a change that it has logged, and
    /// cannot commit it on one server. A recovery can decide it.
    pub fn start_over(&mut self, ctx: &Context) {
        if self.given_up.replace(ctx.me) != Some(ctx.me) {
            tracing::warn!("writes cannot reach a second memory server; rejoining to settle them");
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, has_shards: bool, is_idle: bool) {
        let state = ctx.map.members.get(&ctx.me).map(|member| member.state);
        let has_heir = || ctx.map.members.values().any(Member::takes_shards);
        self.stage = match (self.stage, state) {
            (Stage::Staying, Some(MemberState::Draining)) => Stage::Draining,
            (Stage::Staying, _) => Stage::Staying,
            (_, None) => Stage::Left,
            (Stage::Draining, Some(MemberState::Draining)) if !has_shards || !has_heir() => {
                Stage::Closing(ctx.now + LINGER)
            }
            (Stage::Closing(until), _) if is_idle || ctx.now >= until => Stage::Departing,
            (stage, _) => stage,
        };
        // Its shards then need not wait until the coordinators are sure that its lease has run out.
        if state == Some(MemberState::Evicting) {
            self.given_up = Some(ctx.me);
        }
        let departs = self.stage != Stage::Left && self.has_given_up(ctx.me);
        if departs {
            ctx.lease = Moment::default();
        }
        let proposal = match (self.stage, state) {
            (Stage::Draining, Some(MemberState::Active)) => Proposal::Drain,
            _ if departs && ctx.now >= ctx.peers.leases_given() => Proposal::Depart,
            _ => return,
        };
        if self.repeat.proposal_due(ctx.now) {
            ctx.proposals.push(proposal);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::time::LEASE;
    use hotshard_map::Applicant;

    use super::*;
    use crate::Config;

    #[test]
    fn a_member_that_is_being_evicted_gives_its_lease_up_and_says_so() {
        let (mut departure, ctx) = (Departure::default(), &mut Context::new(Config::for_tests()));
        let (nonce, address, index_budget, seat, trim, allocations) = Default::default();
        let (applicant, state) =
            (Applicant { nonce, address, index_budget }, MemberState::Evicting);
        (ctx.me, ctx.lease) = (Incarnation(1), ctx.now + LEASE);
        ctx.map.members.insert(ctx.me, Member { applicant, seat, state, trim, allocations });
        departure.poll(ctx, true, false);
        assert!(!ctx.holds_lease() && departure.takes_jobs());
        assert_eq!(ctx.proposals, [Proposal::Depart]);
    }
}
