//! When to queue more victims and how many, and when to survey.
//!
//! Small batches follow each other without waiting, so that the free room stays level. Only while puts are
//! stopped does each wait for the last and for a survey, since the verdict on a full pool rests on what they gain.

use std::time::Duration;

use hotshard_format::ids::SegmentId;
use hotshard_map::{Cleaning, Counters, LEAST_SPARES};
use tracing::debug;

use super::crowding::live;
use super::loss::share_at_risk;
use super::marks::{Marks, Outlook};
use super::victims::{Candidate, MAX_VICTIMS, Selection, candidates};
use super::{Cleaner, Clearer, DENSE, STALE};
use crate::clock::Awake;
use crate::command::Step;
use crate::pool::Supply;
use crate::repair::{self, needs_repair};
use crate::reports::Reports;
use crate::servers::ServerWatch;
use crate::state::{Homes, Kind};
use crate::view::View;

/// The least time from a batch that gains no space to the next.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// The same, after there was nothing worth cleaning, and between two surveys that no shortage waits for.
const FRUITLESS_PAUSE: Duration = Duration::from_millis(300);
/// How often a full pool is looked at while no report shows a write, in case one was lost.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
/// The least time from a batch that looks at every segment to the next, for each of those. It keeps such
/// batches to a few hundredths of the leader's time.
const SEARCH_GAP: Duration = Duration::from_micros(3);
/// Cleaning goes by a survey until one part in this many of the pool has been written. So what surveys cost
/// follows the writes, whatever the pool's size.
const SURVEY_PARTS: u64 = 64;
/// What each steward moves in a second for repair, however busy it is: 60,000 usual records, which is a tenth of
/// a core. Those with time to spare get their next batch sooner.
pub(super) const REPAIR_BYTES: f64 = 24e6;

/// How things stood when the last batch was planned.
#[derive(Debug, Default)]
pub(super) struct Plan {
    at: Awake,
    pub totals: Counters,
    sealed: u64,
    /// It had no victim that pays, though it had findings from after the last victims were queued.
    pub fruitless: bool,
    /// Repair waited for room, and cleaning had none to give.
    pub spent: bool,
    /// What its victims should gain. Emptying one that is short of a replica may use more than it frees.
    gain: f64,
    /// The part of that which a shortage has yet to compare with the free space.
    pub promised: Option<f64>,
}

/// Two token buckets, which meter what is queued. Sizes are in segments.
#[derive(Debug, Default)]
pub(super) struct Meter {
    filled: Awake,
    /// What may be gained for puts, and moved for repair. A whole victim may overdraw the first.
    gain: f64,
    moves: f64,
    /// The live share of the last victims.
    density: f64,
    /// When the last survey was asked for, and the count of changes then.
    pub surveyed: (Awake, u64),
}

impl Meter {
    /// Each holds what one pass takes, since more would come as a burst. Stewards that have nothing left to do get a full one for repair.
    fn fill(&mut self, marks: Marks, view: View) {
        let passed = (view.awake - std::mem::replace(&mut self.filled, view.awake)).as_secs_f64();
        let pass = view.map.globals.cleaning.usual_pass().as_secs_f64();
        let stewards = view.state.holdings().count() as f64;
        let moves = stewards * REPAIR_BYTES / f64::from(view.map.settings.segment_bytes);
        let longest = pass.max(SEARCH_GAP.as_secs_f64() * view.map.segments.len() as f64);
        self.gain = (self.gain + marks.pace * passed).min(marks.pace * longest);
        self.moves = (self.moves + moves * passed).min((moves * pass).max(1.0));
        if view.state.victims.is_empty() {
            (self.gain, self.moves) = (self.gain.max(f64::EPSILON), (moves * pass).max(1.0));
        }
    }
}

pub(super) fn changes(totals: &Counters) -> u64 {
    totals.writes + totals.expirations
}

impl Cleaner {
    /// The segments that may be queued. Unless the caller `needs_all`, only those that space is cheapest in.
    pub(super) fn candidates(&self, supply: Supply, needs_all: bool, view: View) -> Vec<Candidate> {
        let all = (0..view.map.segments.len() as u32).map(SegmentId).take_while(|_| needs_all);
        let listed = self.shortlist.iter().copied().take_while(|_| !needs_all);
        let among = all.chain(listed).filter(|id| !self.damaged.contains_key(id));
        candidates(&view.state, view.stock.found(), supply, &self.supervisor.backlog, among)
    }

    pub(super) fn plan(
        &mut self,
        supply: Supply,
        view: View,
        reports: &Reports,
        servers: &ServerWatch,
        steps: &mut Vec<Step>,
    ) {
        let totals = &reports.totals;
        let uncopied = repair::left_to_cleaning(view, servers);
        let is_waiting = repair::is_waiting(view, servers);
        let must_empty = self.clearer.waits || self.balance.is_wanted() || !uncopied.is_empty();
        let mut marks = self.marks(supply, is_waiting || must_empty, view, servers);
        let lacks_room = is_waiting && marks.free < marks.low.max(marks.floor + 1.0);
        self.planned.spent &= lacks_room;
        // A segment that nobody can read may turn out to be dead.
        let is_unreadable = |kind, homes: Homes| {
            kind == Kind::Segment && !homes.readable(view.map) && needs_repair(homes, view, servers)
        };
        let repair =
            must_empty || lacks_room || view.state.census.count_short(view.map, is_unreadable) > 0;
        if supply.capacity == 0 || view.map.members.is_empty() {
            return;
        }
        // Nothing is freed while a steward is gone, and puts need the room that relocations would take meanwhile.
        let is_stopped = !view.state.victims.is_empty()
            && view.state.holdings().any(|(steward, _)| !reports.is_fresh(steward, view.awake));
        let needed = (repair || marks.free < marks.low) && !is_stopped;
        if !(needed && self.may_queue(supply, view) && self.due(view, totals, repair)) {
            steps.extend(self.hasten(supply, view));
            return steps.extend(self.survey(false, view, totals));
        }

        let is_idle = view.state.victims.is_empty();
        let all = self.candidates(supply, repair || self.shortage.is_some(), view);
        // Stuck stewards may have emptied most of their victims, which only a new survey can show.
        // Those are freed alone, since the next batch to move anything may get stuck for lack of them.
        let survey = view.stock.found().map(|found| found.name);
        if self.stuck.is_some() && (survey <= self.stuck || all.iter().any(Candidate::is_dead)) {
            (marks.budget, marks.repair_budget) = (0.0, 0.0);
        }
        let is_careful = self.is_careful();
        self.stuck.take_if(|stuck| survey > Some(*stuck));
        let ids_will_go = self.ids_will_go(view);
        if let Some((shortage, survey)) = self.shortage.as_mut().zip(survey).filter(|_| is_idle) {
            shortage.judge(&all, survey, supply, ids_will_go, view);
        }

        self.meter.fill(marks, view);
        let backlog = &self.supervisor.backlog;
        let (mut selection, lack) = (Selection::beside(backlog), marks.low - marks.free);
        let informed = self.is_informed(view);
        let budget = marks.budget - backlog.live();
        let dense = self.shortage.as_ref().map_or(DENSE, |shortage| shortage.dense);
        if self.shortage.is_some() {
            selection.pick_for_space(&all, marks.batch, budget, dense);
        } else if informed {
            selection.pick_for_space(&all, lack.min(self.meter.gain), budget, dense);
        }
        let (for_puts, moved_for_puts) = (selection.prompt_gain.max(0.0), selection.live);
        let urgent = Clearer::urgent_floor(supply, view).filter(|_| self.clearer.waits);
        let metered = if urgent.is_some() { f64::INFINITY } else { self.meter.moves };
        let share = (marks.repair_budget - backlog.live() - moved_for_puts).min(metered).max(0.0);
        marks.repair_budget = moved_for_puts + share;
        if informed && lacks_room {
            // Beside a twin, emptying it gains as much as emptying any other segment that is as dense.
            let is_cheap = |it: &&Candidate| {
                it.live <= self.meter.density && needs_repair(it.homes, view, servers)
            };
            selection.pick_for_repair(all.iter().filter(is_cheap), marks);
        }
        if informed && repair {
            // While there is room to move them to, victims that must go get half of repair's share.
            let halves = must_empty && marks.free > marks.floor;
            let part = if halves { (share / 2.0).max(share.min(1.0)) } else { share };
            let for_sites = if self.clearer.waits { share } else { 0.0 };
            let wanted = lack.max(marks.floor + 1.0 - marks.free) + for_sites;
            selection.pick_for_space(&all, wanted, moved_for_puts + part, dense);
        }
        let spent = if is_idle { informed && selection.gain < 1.0 } else { self.planned.spent };
        marks.floor = self.lowest(marks, supply, spent, view);
        // Emptying a segment that is mostly dead gives room, where its twin would take some.
        let must_go = |it: &&Candidate| {
            it.in_site
                || uncopied.contains(&it.id)
                || it.gain() >= 0.0 && needs_repair(it.homes, view, servers)
        };
        if let Some(floor) = urgent {
            let marks = Marks { floor: marks.floor.min(floor as f64), ..marks };
            selection.pick_for_repair(all.iter().filter(|it| it.in_site), marks);
        }
        selection.pick_for_repair(all.iter().filter(must_go), marks);
        if informed && self.balance.is_wanted() {
            selection.pick_for_repair(self.balance.victims(&all, view).into_iter(), marks);
        }

        let (count, gain) = (selection.len(), selection.gain);
        debug!(
            count,
            gain,
            live = selection.live,
            informed,
            ?marks,
            ?supply,
            ?backlog,
            "planned a batch"
        );
        // Puts wait in a shortage, so what it takes is not held against them afterwards.
        self.meter.gain -= if is_careful { 0.0 } else { for_puts };
        self.meter.moves -= (selection.live - moved_for_puts).min(self.meter.moves.max(0.0));
        if count > 0 {
            self.meter.density = selection.live / count as f64;
            let (ordinal, victims) =
                (view.state.tally.batches, selection.into_victims(&view.state));
            let lasts_millis = self.demand.lasts(supply, self.meter.density.min(DENSE));
            steps.push(Step::Queue { ordinal, victims, lasts_millis });
        }
        self.planned = Plan {
            at: view.awake,
            totals: *totals,
            sealed: view.state.tally.segments_sealed,
            fruitless: informed
                && is_idle
                && count == 0
                && survey >= Some(view.map.globals.cleaning.queued),
            spent: spent && lacks_room,
            gain: if is_idle && count == 0 {
                0.0
            } else {
                gain.max(f64::from(u8::from(!is_careful)))
            },
            // Puts that were let in meanwhile would hide what it gains, and so would other victims.
            promised: (self.shortage.is_some() && is_idle).then_some(gain),
        };
        let is_aged = view.stock.found().is_none_or(|found| {
            view.state.tally.segments_opened - found.opened > supply.capacity / SURVEY_PARTS
        });
        let is_due = is_aged && view.awake - self.meter.surveyed.0 >= FRUITLESS_PAUSE;
        steps.extend(self.survey(
            is_careful || !informed || is_idle && count == 0 || is_due,
            view,
            totals,
        ));
    }

    /// The levels, with the queue taken as done.
    fn marks(&self, supply: Supply, repair: bool, view: View, servers: &ServerWatch) -> Marks {
        let left = Supply { soon_free: supply.soon_free.saturating_sub(unopened(view)), ..supply };
        let open = LEAST_SPARES as u64 * view.state.crew.stewards;
        let room =
            supply.capacity.saturating_sub(supply.reserve + open + view.state.retained_room());
        let (live, at_risk) = (live(view), (!repair).then(|| share_at_risk(view)));
        let backlog = &self.supervisor.backlog;
        let (garbage, moved) = (room as f64 - live, (backlog.live() - backlog.unmoved).max(0.0));
        let queued = self.queued(view);
        let mut marks =
            Marks::new(left, &self.demand, Outlook { live, garbage, at_risk, queued, moved });
        marks.low += self.clearer.needs as f64 + repair::room_needed(view, servers);
        marks.free += backlog.frees - backlog.unmoved;
        marks
    }

    /// The room that the queue takes.
    pub(super) fn queued(&self, view: View) -> f64 {
        self.demand.queued(view.map.globals.cleaning, self.meter.density.min(DENSE))
    }

    /// Whether the findings are good enough to choose victims by. Old ones are still upper bounds.
    fn is_informed(&self, view: View) -> bool {
        view.stock.findings.as_ref().is_some_and(|(at, found)| {
            let opened = view.state.tally.segments_opened - found.opened;
            view.awake - *at < STALE
                || !view.state.victims.is_empty()
                    && opened < 2 * view.map.segments.len() as u64 / SURVEY_PARTS
        })
    }

    /// Whether each batch waits for the one before, and for a survey.
    fn is_careful(&self) -> bool {
        self.shortage.is_some() || self.stuck.is_some()
    }

    /// A few stewards that are slow keep no batch from the others, unless the pool is about full.
    fn may_queue(&self, supply: Supply, view: View) -> bool {
        let (victims, survey) = (view.state.victims.len(), view.map.globals.cleaning.survey);
        let most_are_idle = || {
            self.supervisor.backlog.most_are_idle
                && view.awake - self.planned.at >= LEAST_PAUSE
                && self.spare(supply, view) > 0
        };
        victims < MAX_VICTIMS
            && !view.state.is_forfeiting()
            && (!self.is_careful()
                || victims == 0 && survey.is_none()
                || self.stuck.is_none() && most_are_idle())
    }

    /// Whether another batch could be worth its cost. When nobody writes, only a shortage or
    /// missing replicas are a reason for one.
    fn due(&self, view: View, totals: &Counters, repair: bool) -> bool {
        let Plan { at, sealed, fruitless, gain, .. } = &self.planned;
        let wrote = changes(totals) != changes(&self.planned.totals);
        let is_idle = view.state.victims.is_empty();
        let pause = if !wrote && !repair && self.shortage.is_none() {
            Duration::MAX
        } else if *gain >= 1.0 && is_idle && (repair || self.shortage.is_some()) {
            Duration::ZERO
        } else if *gain >= 1.0 || !is_idle {
            view.map.globals.cleaning.usual_pass() / 2
        } else if !fruitless
            || self.doubts_verdict()
            || self.shortage.as_ref().is_some_and(|it| it.needs_recount)
        {
            LEAST_PAUSE
        } else if wrote || (repair && view.state.tally.segments_sealed != *sealed) {
            FRUITLESS_PAUSE
        } else {
            IDLE_PAUSE
        };
        let searched = if repair || self.shortage.is_some() { view.map.segments.len() } else { 0 };
        view.awake - *at >= pause.max(SEARCH_GAP * searched as u32)
    }

    /// Tells the stewards, if the room will last much less long than they think.
    fn hasten(&self, supply: Supply, view: View) -> Option<Step> {
        let lasts_millis = self.demand.lasts(supply, self.meter.density.min(DENSE));
        let told = view.map.globals.cleaning;
        let is_news = 2 * Cleaning { lasts_millis, ..told }.longest_pass() < told.longest_pass();
        (is_news && !view.state.victims.is_empty()).then_some(Step::Queue {
            ordinal: view.state.tally.batches,
            victims: Vec::new(),
            lasts_millis,
        })
    }

    /// Begins a survey if cleaning `needs` one, or some decision waits for it.
    fn survey(&mut self, needs: bool, view: View, totals: &Counters) -> Option<Step> {
        let is_exact = self.wants_survey && view.awake - self.meter.surveyed.0 >= FRUITLESS_PAUSE;
        ((needs || is_exact) && view.map.globals.cleaning.survey.is_none()).then_some(())?;
        self.meter.surveyed = (view.awake, changes(totals));
        // An exact count takes a walk once a shard has left, and victims would have to wait for it.
        let is_busy = self.planned.gain > 0.0 && view.awake - self.planned.at < STALE;
        let may_be_full = self.shortage.as_ref().is_some_and(|shortage| {
            shortage.needs_recount || self.spare(view.state.supply(), view) == 0
        });
        let is_exact = may_be_full || !is_busy && (is_exact || self.planned.fruitless);
        Some(Step::BeginSurvey { is_exact })
    }
}

/// The segments that new stewards are about to open. Cleaning must not count on those.
fn unopened(view: View) -> u64 {
    let is_dealing = view.map.recoveries.values().any(|row| !row.done);
    let new = view.map.members.iter().filter(|(id, row)| {
        row.allocations == 0
            && (is_dealing && row.takes_shards() || view.state.holding(**id).shards() > 0)
    });
    (new.count() as u64).min(view.state.crew.stewards) * LEAST_SPARES as u64
}
