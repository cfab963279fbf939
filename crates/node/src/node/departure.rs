//! Leaving the cluster without costing any client an error, or for a moment, to begin a new life.

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::Incarnation;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{LEASE, Moment, REQUEST_LIMIT};
use hotshard_map::{Member, MemberState, Proposal};
use hotshard_steward::Steward;

use crate::Trouble;

/// How long a node that has given its shards away waits for a moment with nothing under way.
const LINGER: Duration = REQUEST_LIMIT;
/// How often a node that cannot leave says why.
const EXPLAIN: Duration = Duration::from_secs(10);
/// How long an abandoned node waits for the pool to show that it has the tables, before it begins to leave.
const POOLS_ANSWER: Duration = Duration::from_millis(250);
/// How long an abandoned node stays for anything but a last index.
pub const LAST_HAND_OVER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    #[default]
    Staying,
    /// It serves as before, while the planner moves its shards away and their heirs load them.
    Draining,
    /// It takes no new jobs, and finishes the rest. It began to at this time.
    Closing(Moment),
    /// It has given up its lease, and asks to be evicted.
    Departing,
    Left,
}

/// How far a node is whose program has no more use for it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Abandonment {
    #[default]
    Wanted,
    /// It was abandoned at this time, and waits to hear that the pool has what it has.
    Asking(Moment),
    /// It has not heard that, and so leaves.
    Leaving(Moment),
    MayStop,
}

#[derive(Default)]
pub struct Departure {
    pub stage: Stage,
    abandonment: Abandonment,
    /// The life that has given its lease up so that its log is recovered, if any has.
    given_up: Option<Incarnation>,
    /// It is leaving, and has an index that is nowhere else.
    pub holds_last_index: bool,
    /// It is leaving, and keeps an index for an heir. Only a member can find out whether that is needed.
    has_bequests: bool,
    repeat: Every,
    explaining: Every,
}

impl Departure {
    pub fn takes_jobs(&self) -> bool {
        self.stage <= Stage::Draining
    }

    /// Whether it applies to be a member, if it is none.
    pub fn joins(&self) -> bool {
        self.stage == Stage::Staying || self.has_bequests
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

    pub fn abandon(&mut self, ctx: &Context, steward: &Steward) {
        self.abandonment = Abandonment::Asking(ctx.now);
        self.review_abandonment(ctx, steward);
    }

    #[inline]
    pub fn may_stop(&self) -> bool {
        self.abandonment == Abandonment::MayStop
    }

    /// Only what the pool has answered since counts. The map, and so the node's trouble, is late with a loss.
    fn review_abandonment(&mut self, ctx: &Context, steward: &Steward) {
        let (Abandonment::Asking(since) | Abandonment::Leaving(since)) = self.abandonment else {
            return;
        };
        let is_under_way = self.abandonment == Abandonment::Leaving(since) && ctx.holds_lease();
        let has_work = is_under_way || steward.has_bequests() && steward.is_needed_by_heirs(ctx);
        let stays = steward.holds_last_index(ctx, since.max(ctx.now.before(LEASE)))
            || has_work && ctx.now < since + LAST_HAND_OVER;
        if !stays || self.stage == Stage::Left {
            self.abandonment = Abandonment::MayStop;
        } else if ctx.now >= since + POOLS_ANSWER {
            self.abandonment = Abandonment::Leaving(since);
            self.stage = self.stage.max(Stage::Draining);
        }
    }

    fn next_stage(&mut self, ctx: &Context, steward: &Steward, is_idle: bool) -> Stage {
        let state = ctx.map.members.get(&ctx.me).map(|member| member.state);
        let is_leaving = matches!(self.stage, Stage::Draining | Stage::Closing(_));
        let lately = Moment(ctx.now.0.saturating_sub(LEASE.as_nanos() as u64));
        self.holds_last_index = is_leaving && steward.holds_last_index(ctx, lately);
        self.has_bequests = is_leaving
            && steward.has_bequests()
            && (self.holds_last_index || upheld(Rule::RejoinToBequeath));
        let has_heir = || ctx.map.members.values().any(Member::takes_shards);
        match (self.stage, state) {
            (Stage::Staying, Some(MemberState::Draining)) => Stage::Draining,
            (Stage::Staying, _) => Stage::Staying,
            _ if self.holds_last_index => Stage::Draining,
            (_, None) if self.has_bequests => Stage::Draining,
            (_, None) => Stage::Left,
            (stage, _) if is_leaving && steward.is_needed_by_heirs(ctx) => stage,
            (Stage::Draining, Some(MemberState::Draining))
                if !steward.has_shards() || !has_heir() =>
            {
                Stage::Closing(ctx.now)
            }
            (Stage::Closing(since), _)
                if (is_idle || ctx.now >= since + LINGER)
                    && !steward.holds_last_index(ctx, since) =>
            {
                Stage::Departing
            }
            (stage, _) => stage,
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, steward: &Steward, is_idle: bool) {
        self.review_abandonment(ctx, steward);
        self.stage = self.next_stage(ctx, steward, is_idle);
        if self.holds_last_index && self.explaining.due(ctx.now, EXPLAIN) {
            tracing::warn!("{}", Trouble::LastIndex);
        }
        let state = ctx.map.members.get(&ctx.me).map(|member| member.state);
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
            _ if departs => Proposal::Depart,
            _ => return,
        };
        if self.repeat.proposal_due(ctx.now) {
            ctx.proposals.push(proposal);
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_map::Applicant;

    use super::*;
    use crate::Config;

    #[test]
    fn a_member_that_is_being_evicted_gives_its_lease_up_and_says_so() {
        let (mut departure, ctx) = (Departure::default(), &mut Context::new(Config::for_tests()));
        let (nonce, address, index_budget, seat, trim, allocations) = Default::default();
        let (applicant, state) = (
            Applicant {
                nonce,
                release: hotshard_wire::Release::THIS,
                redis_address: None,
                address,
                index_budget,
            },
            MemberState::Evicting,
        );
        (ctx.me, ctx.lease) = (Incarnation(1), ctx.now + LEASE);
        ctx.map
            .members
            .insert(ctx.me, Member { applicant, seat, state, trim, allocations, rack: None });
        departure.poll(ctx, &Steward::default(), false);
        assert!(!ctx.holds_lease() && departure.takes_jobs());
        assert_eq!(ctx.proposals, [Proposal::Depart]);
    }
}
