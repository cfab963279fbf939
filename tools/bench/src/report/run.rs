//! One run's figures and its verdict.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::costs::{Cpu, Nodes, Pool};
use super::incidents::Incidents;
use super::timeline::{Point, Timeline, seconds};
use super::{NetworkFigures, Raw, Rules, ratio, share};
use crate::check::{Wrongs, check_order, check_totals};
use crate::generator::{Dataset, TICKS_PER_SECOND, Tick};
use crate::limits::Limits;

/// Each shift is judged over this many ticks.
const SHIFT_TICKS: u32 = 2 * TICKS_PER_SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Purpose {
    Full,
    /// A short run that guides a search. It never gives the headline.
    Probe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub purpose: Purpose,
    pub limits: Limits,
    /// Whether it kept those limits.
    pub pass: bool,
    /// Why it did not pass.
    pub failures: Vec<String>,
    pub wrong_answers: u64,
    pub wrong_examples: Vec<String>,
    /// The lookups a second that were asked for.
    pub rate: f64,
    pub seconds: f64,
    /// Answered within the measured time.
    pub lookups_per_s: f64,
    pub updates_per_s: f64,
    /// Lookups answered, of those that the generators which reported were to start.
    pub completed_share: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub over_10ms_share: f64,
    /// Whole auctions that were answered within the limits' `on_time_ms`, and their lookups.
    pub on_time_share: f64,
    pub on_time_lookups_per_s: f64,
    /// With no shift it is `p99_ms`.
    pub worst_shift_p99_ms: f64,
    pub update_p50_ms: f64,
    pub update_p99_ms: f64,
    pub update_p999_ms: f64,
    pub failed_auctions: u64,
    pub failed_updates: u64,
    /// Those of the failed updates whose outcome is unknown.
    pub unknown_updates: u64,
    /// The puts of the workload's rewrite, for each second that it lasted.
    pub rewrites_per_s: Option<f64>,
    /// Requests that failed because a generator could not send them in time.
    pub unsent: u64,
    /// The first error that a server gave in words.
    pub complaint: Option<String>,
    pub lost_generators: u32,
    pub budgets_audited: u64,
    /// For separate machines: sampled lookups that followed an update of their key.
    pub order_checks_across_machines: Option<u64>,
    pub shifts: Vec<Shift>,
    #[serde(flatten)]
    pub incidents: Incidents,
    pub cpu: Cpu,
    pub nodes: Option<Nodes>,
    pub pool: Option<Pool>,
    pub network: Option<NetworkFigures>,
    pub timeline: Vec<Point>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shift {
    pub at_s: f64,
    /// Over the 2 s before it.
    pub before_p99_ms: f64,
    /// Over the 2 s after it, less the workload's time to settle.
    pub p99_ms: f64,
    /// Until five ticks in a row were within the limit. `None` if that never came.
    pub over_limit_ms: Option<u32>,
    /// From 200 to 300 ms after it.
    pub hot_feature_local_share: Option<f64>,
    /// From 500 ms to 1 s after it.
    pub busiest_over_mean: Option<f64>,
    /// In the 2 s after it.
    pub moves: Option<u32>,
}

impl Run {
    pub fn new(raw: &Raw, dataset: &Dataset, rules: Rules, purpose: Purpose) -> Self {
        let (plan, timeline) = (&raw.plan, Timeline::new(raw));
        let settle = dataset.workload.settle_ms.div_ceil(1000 / TICKS_PER_SECOND);
        let settling = |tick: &u32| plan.shifts.iter().any(|at| (*at..at + settle).contains(tick));
        let all = timeline.merged(plan.measured.clone());
        let judged = timeline.merged(plan.measured.clone().filter(|tick| !settling(tick)));
        let shifts: Vec<_> = plan.shifts.iter().map(|&at| shift(&timeline, at, settle)).collect();
        let lost_generators = dataset.generators - raw.parts.len() as u32;
        let checks = Checks::new(raw, rules, lost_generators);
        let batch = f64::from(dataset.workload.batch_keys());
        let on_time = all.auctions.count_within(plan.limits.on_time_ms) as f64;
        let p99_ms = judged.auctions.quantile_ms(0.99);
        let mut run = Self {
            purpose,
            limits: plan.limits,
            pass: false,
            failures: Vec::new(),
            wrong_answers: checks.wrongs.count,
            wrong_examples: checks.wrongs.examples,
            rate: plan.lookups_per_s,
            seconds: plan.seconds(),
            lookups_per_s: (all.lookups_answered as f64 / plan.seconds()).round(),
            updates_per_s: (all.updates_acknowledged as f64 / plan.seconds()).round(),
            completed_share: ratio(
                all.lookups_answered as f64,
                all.auctions.count() as f64 * batch,
            ),
            p50_ms: judged.auctions.quantile_ms(0.5),
            p99_ms,
            p999_ms: judged.auctions.quantile_ms(0.999),
            over_10ms_share: ratio(
                all.auctions.count_over(10.0) as f64,
                all.auctions.count() as f64,
            ),
            on_time_share: ratio(on_time, all.auctions.count() as f64),
            on_time_lookups_per_s: (on_time * batch / plan.seconds()).round(),
            worst_shift_p99_ms: shifts
                .iter()
                .map(|it| it.p99_ms)
                .reduce(f64::max)
                .unwrap_or(p99_ms),
            update_p50_ms: judged.updates.quantile_ms(0.5),
            update_p99_ms: judged.updates.quantile_ms(0.99),
            update_p999_ms: judged.updates.quantile_ms(0.999),
            failed_auctions: all.failed_auctions,
            failed_updates: all.failed_updates,
            unknown_updates: all.unknown_updates,
            rewrites_per_s: dataset.workload.rewrite.map(|rewrite| {
                let puts: u64 = raw.parts.iter().map(|part| part.offered.rewritten).sum();
                (puts as f64 / plan.seconds() / (1.0 - rewrite.start_share)).round()
            }),
            unsent: all.unsent,
            complaint: raw.parts.iter().find_map(|part| part.offered.complaint.clone()),
            lost_generators,
            budgets_audited: checks.budgets,
            order_checks_across_machines: checks.order,
            shifts,
            incidents: Incidents::new(raw, &timeline, batch, dataset.workload.updates_per_lookup),
            cpu: Cpu::new(raw, dataset, &all),
            nodes: Nodes::new(raw, &timeline, &all),
            pool: Pool::new(raw, dataset),
            network: raw.network.clone(),
            timeline: timeline.points(),
        };
        run.failures = run.failures(&judged, rules);
        run.pass = run.failures.is_empty();
        run
    }

    fn failures(&self, judged: &Tick, rules: Rules) -> Vec<String> {
        let (Limits { auction_ms, update_ms, .. }, waived) =
            (self.limits, rules.waive_update_limit);
        let shift_late = self.shifts.iter().any(|it| it.p99_ms > auction_ms);
        let updates_failed = judged.failed_updates * 100 > judged.updates.count();
        let tests = [
            (self.wrong_answers > 0, "wrong answers".to_owned()),
            (judged.auctions.count() == 0, "no auction was measured".to_owned()),
            (self.p99_ms > auction_ms, format!("auction p99 over {auction_ms} ms")),
            (shift_late, format!("a shift's p99 over {auction_ms} ms")),
            (!waived && self.update_p99_ms > update_ms, format!("update p99 over {update_ms} ms")),
            (waived && updates_failed, "over 1% of the updates failed".to_owned()),
        ];
        tests.into_iter().filter(|test| test.0).map(|test| test.1).collect()
    }
}

fn shift(timeline: &Timeline<'_>, at: u32, settle: u32) -> Shift {
    let p99 = |ticks: Range<u32>| timeline.merged(ticks).auctions.quantile_ms(0.99);
    let early = timeline.merged(at + 2..at + 3);
    Shift {
        at_s: seconds(timeline.plan(), at),
        before_p99_ms: p99(at.saturating_sub(SHIFT_TICKS)..at),
        p99_ms: p99(at + settle..at + SHIFT_TICKS),
        over_limit_ms: timeline.calm_after_ms(at, timeline.plan().limits.auction_ms),
        hot_feature_local_share: share(early.hot_features_local, early.hot_features),
        busiest_over_mean: super::costs::busiest_over_mean(&timeline.busy(at + 5..at + 10)),
        moves: timeline.moves(at..at + SHIFT_TICKS),
    }
}

/// The checks that need every generator's part.
struct Checks {
    wrongs: Wrongs,
    budgets: u64,
    order: Option<u64>,
}

impl Checks {
    fn new(raw: &Raw, rules: Rules, lost_generators: u32) -> Self {
        let mut wrongs = Wrongs::default();
        for part in &raw.parts {
            wrongs.merge(&part.offered.wrongs);
            wrongs.merge(&part.audit.wrongs);
        }
        let totals: Vec<_> =
            raw.parts.iter().flat_map(|part| &part.audit.totals).copied().collect();
        let every_ledger = !rules.separate_machines || lost_generators == 0;
        let budgets = check_totals(&totals, every_ledger, &mut wrongs);
        let events = raw.parts.iter().flat_map(|part| &part.offered.events);
        let order = rules.separate_machines.then(|| check_order(events, &mut wrongs));
        Self { wrongs, budgets, order }
    }
}
