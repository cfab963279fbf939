//! What a node tells the coordinators.

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::MapVersion;
use hotshard_format::lateness::{ROUNDS, most_within};
use hotshard_format::time::{Moment, RENEWAL};
use hotshard_map::{
    Applicant, ClusterVersion, Reach, Renewal, Report, Strain, Survey, ToCoordinator,
};

use super::Node;
use super::trouble::Trouble;

#[derive(Default)]
pub struct Reporter {
    every: Every,
    last: Moment,
    pub busy: Duration,
    busy_reported: Duration,
    shed_reported: u64,
    /// See [`Node::set_fullness`].
    fullness: f64,
    certificate_expires: Option<i64>,
    /// When the pool round that was last seen began.
    pool_round: Moment,
    /// The longest pool round in the time of each recent report, the present one first.
    pool_rounds: [Duration; 10],
    /// The sum of the squares of the microseconds by which pool rounds were overdue, since the last report.
    squares: u128,
    /// The wait in the time of each recent report, the newest first.
    waits: [Duration; ROUNDS],
}

impl Reporter {
    /// The poll that is under way `now` was `due` then. An idle node sleeps until that, which delays nothing.
    fn time_pool_round(&mut self, began: Moment, due: Moment, now: Moment) {
        let seen = std::mem::replace(&mut self.pool_round, began);
        if seen != Moment::default() {
            self.pool_rounds[0] = self.pool_rounds[0].max(now - seen);
            self.squares += (now - due).as_micros().pow(2);
        }
    }

    /// It looks as far back as round trips do, and as they do leaves a single stall out.
    fn strain(&mut self, report: &Report) -> Strain {
        let micros = report.micros.max(1);
        let wait = std::mem::take(&mut self.squares) / u128::from(2 * micros);
        self.waits.rotate_right(1);
        self.waits[0] = Duration::from_micros(wait as u64);
        let served = report.shards.iter().map(|it| u64::from(it.lookups) + u64::from(it.writes));
        Strain {
            wait: most_within(self.waits).unwrap_or_default(),
            busy_percent: (report.busy_micros * 100 / micros).min(100) as u8,
            requests_per_s: served.sum::<u64>().saturating_mul(1_000_000) / micros,
        }
    }

    /// The longest recent pool round. Each call forgets the oldest report's.
    fn stall(&mut self) -> Duration {
        let longest = self.pool_rounds.into_iter().max().unwrap_or_default();
        self.pool_rounds.rotate_right(1);
        self.pool_rounds[0] = Duration::ZERO;
        longest
    }
}

/// How much of this life's growth the coordinators know of, and knew after the last `Grown`.
#[derive(Default)]
pub struct Told {
    all: i64,
    in_steps: i64,
    shrinking: Every,
}

impl Told {
    /// Tells of growth at each segment of it, and of all that is untold with each survey. Puts may
    /// wait for the room that deletes have made, so those are told of soon, however few they are.
    fn update(&mut self, ctx: &mut Context, mut tell: impl FnMut(ToCoordinator)) {
        let is_awaited = ctx.grown < self.all
            && ctx.map.globals.space != hotshard_map::Space::Ample
            && self.shrinking.due(ctx.now, Duration::from_millis(200));
        let mut untold = || ctx.grown - std::mem::replace(&mut self.all, ctx.grown);
        if is_awaited || ctx.grown.abs_diff(self.in_steps) >= ctx.map.settings.segment_bytes.into()
        {
            self.in_steps = ctx.grown;
            tell(ToCoordinator::Grown(untold()));
        }
        for survey in ctx.unreported.surveys.drain(..) {
            tell(ToCoordinator::Survey(ctx.me, Survey { grown: untold(), ..survey }));
        }
    }
}

impl Node {
    /// Takes note of the share of the time in which its process has lately had no core to spare.
    pub fn set_fullness(&mut self, share: f64) {
        self.reporter.fullness = share;
    }

    pub fn set_certificate_expiry(&mut self, seconds: i64) {
        self.reporter.certificate_expires = Some(seconds);
    }

    /// Queues everything for the leader, and returns the renewal to send if one is due.
    pub(super) fn tell_coordinators(&mut self) -> Renewal {
        let ctx = &mut self.ctx;
        self.reporter.time_pool_round(self.pool_round_began, self.poll_due, ctx.now);
        // The cluster's version never falls. A node that it has left behind would be sent the map on each new link.
        let is_left_behind =
            matches!(self.refusal, Some(Trouble::Release(it)) if it.0 > ClusterVersion::LATEST);
        let renewal = Renewal {
            member: ctx.is_member().then_some(ctx.me),
            cluster: ctx.map.settings.cluster,
            sent: ctx.now,
            have: if is_left_behind { MapVersion(u64::MAX) } else { ctx.map.version },
            settled: ctx.pool.settled(&ctx.map),
            grace: self.health.grace(),
            ..Renewal::default()
        };
        if !ctx.is_member() {
            if self.departure.joins() && self.joining.proposal_due(ctx.now) {
                let (address, index_budget) =
                    (ctx.config.address.clone(), ctx.config.index_budget());
                let applicant = Applicant {
                    nonce: self.nonce,
                    release: hotshard_wire::Release::THIS,
                    redis_address: ctx.config.redis_address.clone(),
                    address,
                    index_budget,
                };
                self.coordinators.apply(&applicant, ctx.map.version, ctx.now);
            }
            return renewal;
        }
        if (self.life.told_settled.next()..=renewal.settled).contains(&ctx.map.globals.awaited) {
            self.life.told_settled = renewal.settled;
            self.coordinators.hurry_renewal();
        }
        self.life.told_grown.update(ctx, |news| self.coordinators.tell_all(&news));
        let is_unlabelled = ctx.map.members.get(&ctx.me).is_some_and(|me| me.rack.is_none());
        if let Some(rack) = ctx.config.rack.filter(|_| is_unlabelled)
            && self.joining.proposal_due(ctx.now)
        {
            ctx.proposals.push(hotshard_map::Proposal::Rack(rack));
        }
        if !ctx.proposals.is_empty() {
            self.coordinators
                .tell_leader(&ToCoordinator::Propose(ctx.me, std::mem::take(&mut ctx.proposals)));
        }
        // The first report makes a member eligible for shards, so it must name what is out of reach.
        self.life.reports |= ctx.pool.is_known(ctx.now);
        if self.life.reports && self.reporter.every.due(ctx.now, RENEWAL) {
            let report = Box::new(self.report());
            let reach = self.reach(&report);
            self.coordinators.tell_reach(self.ctx.me, reach);
            self.coordinators.tell_leader(&ToCoordinator::Report(self.ctx.me, report));
        }
        renewal
    }

    fn reach(&mut self, report: &Report) -> Reach {
        let ctx = &self.ctx;
        Reach {
            silent_peers: ctx.peers.suspects(ctx.now),
            relayed_peers: ctx.peers.relayed(),
            slow_peers: ctx.peers.slow(),
            silent_servers: ctx.pool.silent(ctx.now),
            links: ctx.pool.links(ctx.now),
            strain: self.reporter.strain(report),
            stall: self.reporter.stall(),
            writing_to: ctx.pool.writing_to(),
            is_guest: ctx.config.is_guest(),
        }
    }

    fn report(&mut self) -> Report {
        let ((direct, hot_keys), copy_bytes) = (self.heat(), self.copy_bytes());
        let (ctx, reporter) = (&mut self.ctx, &mut self.reporter);
        // A node that turns its own lookups away is no witness to what holds its writes up.
        let shed = ctx.counters.lookups_shed;
        let is_witness = std::mem::replace(&mut reporter.shed_reported, shed) == shed;
        let busy = reporter.busy - std::mem::replace(&mut reporter.busy_reported, reporter.busy);
        let micros = (ctx.now - std::mem::replace(&mut reporter.last, ctx.now)).as_micros();
        let mut report = Report {
            micros: micros as u64,
            busy_micros: busy.as_micros() as u64,
            is_detached: self.lender.is_reading(),
            may_detach: self.lender.may_detach(),
            refused: ctx.unreported.refused.drain().filter(|_| is_witness).collect(),
            direct: direct.into_iter().collect(),
            taken_micros: (micros as f64 * reporter.fullness - busy.as_micros() as f64) as u64,
            counters: ctx.counters,
            certificate_expires: self.reporter.certificate_expires,
            has_young_ids: self.life.steward.has_young_ids(ctx),
            hot_keys,
            copy_bytes,
            ..Report::default()
        };
        self.life.steward.report(ctx, &mut report);
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn time_off_the_processor_is_told_once_it_recurs_and_sleep_never() {
        let (mut reporter, mut now) = (Reporter::default(), Moment(1));
        reporter.time_pool_round(now, now, now);
        let report = Report { micros: RENEWAL.as_micros() as u64, ..Report::default() };
        let waits = [0, 0, 80, 0, 0, 80, 80].map(|overdue| {
            now = now + RENEWAL;
            reporter.time_pool_round(now, Moment(now.0 - overdue * 1_000_000), now);
            reporter.strain(&report).wait.as_millis()
        });
        assert_eq!(waits, [0, 0, 0, 0, 0, 0, 32]);
    }

    #[test]
    fn no_growth_that_a_survey_has_seen_is_told_after_it() {
        let (ctx, mut told) = (&mut Context::new(Config::for_tests()), Told::default());
        ctx.map.settings.segment_bytes = 100;
        let mut news = Vec::new();
        for (grown, surveys) in [(130, 0), (190, 2), (240, 0), (290, 0)] {
            let (round, shards, live, none) = Default::default();
            ctx.unreported.surveys =
                vec![Survey { name: round, shards, live, grown: none }; surveys];
            ctx.grown = grown;
            told.update(ctx, |message| match message {
                ToCoordinator::Survey(_, Survey { grown, .. }) | ToCoordinator::Grown(grown) => {
                    news.push(grown);
                }
                _ => unreachable!(),
            });
        }
        assert_eq!(news, [130, 60, 0, 50]);
    }

    #[test]
    fn few_deletes_are_told_of_only_in_a_pool_that_lacks_room() {
        let (mut told, ctx) = (Told::default(), &mut Context::new(crate::Config::for_tests()));
        (ctx.grown, ctx.map.settings.segment_bytes) = (-1000, 1 << 20);
        let counts = [hotshard_map::Space::Ample, hotshard_map::Space::Crowded].map(|space| {
            let mut count = 0;
            ctx.map.globals.space = space;
            told.update(ctx, |_| count += 1);
            count
        });
        assert_eq!(counts, [0, 1]);
    }
}
