//! Watches the queue of victims and the survey in progress, and gives up what is stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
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
/// A steward lags once it has owed a victim for so many passes, and so many times as long as most have. Even one that
/// cuts its passes short has ended two by then.
const LAG: (u32, u32) = (5, 2);

/// What is in the queue. Sizes are in segments. A victim that is overdue and waits only for laggards is *parked*: nothing
/// counts on it, so that others are queued in its place.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    pub parked: BTreeSet<SegmentId>,
    /// What the others will free, and the room that is yet to be filled for all victims.
    pub frees: f64,
    pub unmoved: f64,
    /// What was live in those that are not parked, by the steward that has most of each.
    pub by_mover: BTreeMap<Option<Incarnation>, f64>,
    /// The few stewards that owe an overdue victim.
    pub laggards: BTreeSet<Incarnation>,
    /// No more than half of the stewards owe any victim.
    pub most_are_idle: bool,
}

impl Backlog {
    /// The room that the queue has taken or will soon take. A laggard takes its part only slowly.
    pub fn live(&self) -> f64 {
        let is_laggard = |mover: &Option<_>| mover.is_some_and(|it| self.laggards.contains(&it));
        self.by_mover.iter().filter(|(mover, _)| !is_laggard(mover)).map(|(_, live)| live).sum()
    }
}

#[derive(Debug, Default)]
pub(super) struct Supervisor {
    pub backlog: Backlog,
    /// When each batch in the queue was first seen.
    batches: BTreeMap<MapVersion, Awake>,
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
    /// Finds the laggards, and gives the age from which a victim is parked.
    fn find_laggards(&self, backlog: &mut Backlog, view: View) -> Duration {
        let mut all = Vec::from_iter(view.state.victims.values());
        all.sort_by_key(|victim| victim.queued);
        let (stewards, mut ages) = (view.state.holdings().count(), BTreeMap::new());
        // For so long have most stewards owed something. That is the doing of the links or of a failover, and not theirs.
        let usual = all.into_iter().find_map(|victim| {
            let age = view.awake - self.batches[&victim.queued];
            victim.debtors().for_each(|id| _ = ages.entry(id).or_insert(age));
            (2 * ages.len() > stewards).then_some(age)
        });
        let overdue =
            (view.map.globals.cleaning.usual_pass() * LAG.0).max(usual.unwrap_or_default() * LAG.1);
        backlog.most_are_idle = usual.is_none();
        backlog.laggards.extend(ages.into_iter().filter(|it| it.1 > overdue).map(|it| it.0));
        overdue
    }

    /// Sums up the queue, which is short beside the pool.
    pub fn follow(&mut self, view: View, totals: &Counters) {
        let (victims, seen) = (&view.state.victims, std::mem::take(&mut self.batches));
        let since = |version| (version, seen.get(&version).copied().unwrap_or(view.awake));
        self.batches = victims.values().map(|victim| since(victim.queued)).collect();

        let (block, stewards) =
            (f64::from(view.map.settings.segment_bytes), view.state.holdings().count());
        let (mut backlog, mut new_bytes) = (Backlog::default(), 0);
        let overdue = self.find_laggards(&mut backlog, view);
        for (&id, victim) in victims.iter() {
            let mover = view.stock.found().and_then(|found| found.mover(id));
            let mover_owes = mover.is_none_or(|mover| victim.is_owed_by(mover));
            let share =
                if mover_owes { 1.0 } else { victim.debtors().len() as f64 / stewards as f64 };
            let live = f64::from(victim.live_bytes) / block;
            backlog.unmoved += live * share;
            let is_new = !seen.contains_key(&victim.queued);
            new_bytes += if is_new { u64::from(victim.live_bytes) } else { 0 };
            if view.awake - self.batches[&victim.queued] > overdue {
                backlog.parked.insert(id);
                continue;
            }
            // One that a ledger has yet to read is only retained.
            let row = view.map.segment(id).filter(|_| view.state.topic_of(id).is_none());
            backlog.frees += row.map_or(0.0, |row| {
                row.replicas.iter().filter(|it| view.map.servers[&it.server].is_usable()).count()
                    as f64
                    / 2.0
            });
            *backlog.by_mover.entry(mover).or_default() += live;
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
