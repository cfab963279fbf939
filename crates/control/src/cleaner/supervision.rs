//! Watches the queue of victims and the survey in progress, and gives up what is stuck.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_map::Counters;
use tracing::warn;

use crate::ages::{Aged, taken_over};
use crate::clock::Awake;
use crate::command::Step;
use crate::pool::Supply;
use crate::reports::Reports;
use crate::state::{Homes, Victim};
use crate::view::View;

/// The queue is withdrawn when those who owe its oldest victim have moved, searched and walked nothing for this long.
const STALL: Duration = Duration::from_secs(5);
/// The same, when there is no space to move records to.
const STARVED: Duration = Duration::from_secs(1);
/// A survey is given up when nothing has been walked or answered for this long, which a failover does not take.
const SILENCE: Duration = Duration::from_secs(2);
/// A steward lags once it has owed a victim for so many passes. Even one that cuts its passes short has ended two by then.
const LAG_PASSES: u32 = 5;

/// What is in the queue. Sizes are in segments.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// How many will be freed, and the room that is yet to be filled for that.
    pub frees: f64,
    pub unmoved: f64,
    /// What was live in the victims, by the steward that has most of each.
    pub by_mover: BTreeMap<Option<Incarnation>, f64>,
    /// The stewards that are far behind with victims of which they have the most.
    pub laggards: BTreeSet<Incarnation>,
    /// How many stewards owe any victim.
    pub debtors: usize,
}

impl Backlog {
    /// The room that the queue has taken or will soon take. A laggard takes its part only slowly.
    pub fn live(&self) -> f64 {
        let prompt = self.by_mover.iter().filter(|(mover, _)| !self.is_laggard(**mover));
        prompt.map(|(_, live)| live).sum()
    }

    pub fn is_laggard(&self, mover: Option<Incarnation>) -> bool {
        mover.is_some_and(|mover| self.laggards.contains(&mover))
    }
}

#[derive(Debug, Default)]
pub(super) struct Supervisor {
    pub backlog: Backlog,
    /// When the newest batches were first seen, the oldest first, back to one that is overdue.
    batches: VecDeque<(MapVersion, Awake)>,
    /// What has been queued and not moved, by the stewards' counts, and their count when that was last taken off.
    unmoved_bytes: (u64, u64),
    /// The oldest victim's batch, its debtors, and their steps.
    queue: Option<Aged<(MapVersion, usize, u64)>>,
    survey: Option<Aged<(MapVersion, u64)>>,
}

fn steps(counters: &Counters) -> u64 {
    counters.relocations + counters.forfeits + counters.search_steps + counters.pages_walked
}

/// For how long a value has stayed the same. The log has shown no progress since `logged`.
fn standstill<T: PartialEq + Copy>(
    watch: &mut Option<Aged<T>>,
    value: T,
    (logged, patience): (Awake, Duration),
    now: Awake,
) -> Duration {
    let aged = watch.get_or_insert(Aged { value, since: taken_over(logged, patience, now) });
    aged.follow(value, now);
    now - aged.since
}

impl Supervisor {
    /// Sums up the queue, which is short beside the pool.
    pub fn follow(&mut self, view: View, totals: &Counters) {
        let (cleaning, victims) = (view.map.globals.cleaning, &view.state.victims);
        let seen = self.batches.back().map(|(version, _)| *version);
        self.batches
            .extend((seen < Some(cleaning.queued)).then_some((cleaning.queued, view.awake)));
        let is_overdue =
            |(_, at): &(_, Awake)| view.awake - *at > cleaning.usual_pass() * LAG_PASSES;
        while self.batches.get(1).is_some_and(is_overdue) {
            self.batches.pop_front();
        }
        let overdue = self.batches.front().filter(|it| is_overdue(it)).map(|(version, _)| *version);

        let (block, stewards) =
            (f64::from(view.map.settings.segment_bytes), view.state.holdings().count());
        let (mut backlog, mut debtors, mut new_bytes) = (Backlog::default(), BTreeSet::new(), 0);
        for (&id, victim) in victims {
            let mover = view.stock.found().and_then(|found| found.mover(id));
            let mover_owes = mover.is_none_or(|mover| victim.is_owed_by(mover));
            let share =
                if mover_owes { 1.0 } else { victim.debtors().len() as f64 / stewards as f64 };
            let live = f64::from(victim.live_bytes) / block;
            // One that a ledger has yet to read is only retained.
            let row = view.map.segment(id).filter(|_| view.state.topic_of(id).is_none());
            backlog.frees += row.map_or(0.0, |row| {
                row.replicas.iter().filter(|it| view.map.servers[&it.server].is_usable()).count()
                    as f64
                    / 2.0
            });
            backlog.unmoved += live * share;
            *backlog.by_mover.entry(mover).or_default() += live;
            backlog.laggards.extend(mover.filter(|_| mover_owes && Some(victim.queued) <= overdue));
            debtors.extend(victim.debtors().take_while(|_| backlog.debtors < stewards));
            backlog.debtors = debtors.len();
            new_bytes += if Some(victim.queued) > seen { u64::from(victim.live_bytes) } else { 0 };
        }
        // When most are behind, the cause is not theirs.
        if 2 * backlog.laggards.len() > stewards {
            backlog.laggards.clear();
        }
        let (unmoved, counted) = self.unmoved_bytes;
        let unmoved = unmoved.saturating_sub(totals.relocated_bytes - counted) + new_bytes;
        backlog.unmoved = backlog.unmoved.min(unmoved as f64 / block);
        self.unmoved_bytes = ((backlog.unmoved * block) as u64, totals.relocated_bytes);
        self.backlog = backlog;
    }

    /// Withdraws victims that cannot be freed, so that others can be queued.
    pub fn watch_queue(&mut self, supply: Supply, view: View, reports: &Reports) -> Option<Step> {
        let victims = &view.state.victims;
        let Some(oldest) = victims.values().min_by_key(|victim| victim.queued) else {
            self.queue = None;
            return None;
        };
        let is_unreadable = |(id, victim): (_, &Victim)| {
            let homes = view.map.segment(id).map(|row| Homes::of(&row.replicas));
            victim.live_bytes > 0 && homes.is_some_and(|homes| !homes.readable(view.map))
        };
        let starved =
            supply.free <= supply.deep || victims.iter().any(|(id, it)| is_unreadable((*id, it)));
        let patience = if starved { STARVED } else { STALL };
        let taken =
            oldest.debtors().filter_map(|id| reports.last(id)).map(|it| steps(&it.counters));
        let value = (oldest.queued, oldest.debtors().len(), taken.sum());
        let logged = (view.ages.queue.since, patience);
        let is_recent = standstill(&mut self.queue, value, logged, view.awake) < patience;
        // Those that were queued before a server was lost could use up the segments that deletes need.
        let is_too_large =
            (1..=supply.deep.min(self.backlog.unmoved as u64)).contains(&supply.free);
        if is_recent && !is_too_large {
            return None;
        }
        warn!(victims = victims.len(), "withdrawing victims that cannot be emptied");
        Some(Step::Withdraw { ordinal: view.state.tally.batches })
    }

    /// Ends the survey once every shard is in it. One that lacks a few counts only if the one before failed too.
    pub fn watch_survey(&mut self, view: View, totals: &Counters) -> Option<Step> {
        let Some(name) = view.map.globals.cleaning.survey else {
            self.survey = None;
            return None;
        };
        let found = view.stock.gathering.as_ref().filter(|found| found.name == name);
        let is_whole = found.is_some_and(|found| found.missing(&view.state).0 == 0);
        let value = (name, view.stock.parts + totals.pages_walked);
        let logged = (view.ages.survey.since, SILENCE);
        let is_silent = standstill(&mut self.survey, value, logged, view.awake) >= SILENCE;
        let will_do =
            view.stock.has_failed && found.is_some_and(|found| found.is_usable(&view.state));
        (is_whole || is_silent || found.is_none())
            .then_some(Step::EndSurvey { name, is_finished: is_whole || will_do })
    }
}
