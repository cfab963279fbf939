//! When to begin a cleaning round and with which victims, and what stewards are told about space.

mod balance;
mod crowding;
mod early_end;
mod forfeit;
mod loss;
mod marks;
mod racks;
mod shortage;
mod sites;
mod stock;
mod supervision;
mod survey;
mod victims;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_format::time::REQUEST_LIMIT;
use hotshard_map::{Counters, LEAST_SPARES, Mark, Proposal, Server, Space};
use tracing::warn;

use crate::ages::Aged;
use crate::clock::Awake;
use crate::command::Step;
use crate::leader::ServerWatch;
use crate::pool::{Supply, usable};
use crate::repair::{self, may_return, needs_repair};
use crate::state::{Homes, Kind, Tally};
use crate::view::View;
use balance::Balance;
use marks::{Demand, Marks};
use shortage::Shortage;
pub(crate) use sites::Clearer;
pub(crate) use stock::Stock;
use supervision::Running;
use survey::Findings;
use victims::{Candidate, Selection, candidates};

/// Older findings are still upper bounds, but make for poor victims.
const STALE: Duration = Duration::from_secs(5);
/// A segment that was spared for a damaged slot, and has no lost record, is tried again after this long.
const SPARED: Duration = Duration::from_secs(5);
/// The least time from the start of a round that gains no space to the start of the next.
const LEAST_PAUSE: Duration = Duration::from_millis(100);
/// The same, after a round that had nothing worth cleaning.
const FRUITLESS_PAUSE: Duration = Duration::from_millis(300);
/// How often a full pool is looked at while no report shows a write, in case one was lost.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
/// While a decision depends on the live data, that is surveyed again once this share of the pool has
/// been written, or after this long if there were any writes. Deletes take next to no room.
const RESURVEY_SHARE: u64 = 32;
const RESURVEY_AFTER: Duration = Duration::from_secs(30);
/// Once writes have rested for this long, a later survey would find nothing more.
const AT_REST: Duration = Duration::from_secs(3);
/// Repair that has had no room for this long shares with puts what cleaning frees.
const REPAIR_PATIENCE: Duration = Duration::from_secs(3);
/// Segments with more than this share live are not worth cleaning for space.
const DENSE: f64 = 0.9;

/// How things stood when the last round was planned.
#[derive(Debug, Default)]
struct Plan {
    at: Awake,
    totals: Counters,
    sealed: u64,
    /// The count of finished rounds.
    finished: u64,
    /// It had no victim that pays, though it had findings to go by.
    fruitless: bool,
    /// Repair waited for room, and cleaning had none to give.
    spent: bool,
    /// What its victims should gain. Emptying one that is short of a replica may use more than it frees.
    gain: f64,
    /// The part of that which a shortage has yet to compare with the free space.
    promised: Option<f64>,
}

impl Plan {
    /// Whether any key has changed since.
    fn wrote(&self, totals: &Counters) -> bool {
        totals.writes != self.totals.writes || totals.expirations != self.totals.expirations
    }
}

#[derive(Debug)]
pub(crate) struct Cleaner {
    demand: Demand,
    clearer: Clearer,
    balance: Balance,
    /// When this coordinator came to lead.
    began: Awake,
    /// The round of the newest findings that it has looked at.
    surveyed: Option<MapVersion>,
    running: Option<Running>,
    /// The last round that was abandoned, until the segments that it emptied are known.
    stuck: Option<MapVersion>,
    /// The few stewards that the last round did not wait for.
    slow: BTreeSet<Incarnation>,
    shortage: Option<Shortage>,
    /// The stewards' open segments have made the pool look full since it became crowded.
    needs_spares: bool,
    /// Some decision waits for fresh findings.
    wants_survey: bool,
    planned: Plan,
    /// The count of writes and expirations.
    changes: Aged<u64>,
    /// How many segments of ids have been taken.
    ids: Aged<u64>,
    /// The births of segments that a round could not empty because of damage, each with when that was.
    damaged: BTreeMap<SegmentId, (MapVersion, Awake)>,
    /// The count of twins begun, while repair waits for room. It is kept once that has taken too long.
    repair_waits: Option<Aged<u64>>,
}

impl Cleaner {
    pub fn new(view: View) -> Self {
        Self {
            demand: Demand::new(view),
            clearer: Clearer::default(),
            balance: Balance::default(),
            began: view.awake,
            surveyed: None,
            running: None,
            stuck: view.stock.abandoned.map(|(round, _)| round),
            slow: BTreeSet::new(),
            shortage: None,
            needs_spares: false,
            wants_survey: false,
            planned: Plan::default(),
            changes: Aged { value: 0, since: view.awake },
            ids: Aged { value: 0, since: view.awake },
            damaged: BTreeMap::new(),
            repair_waits: None,
        }
    }

    /// Notes damaged segments, and tables that need room.
    pub fn proposed(&mut self, proposal: &Proposal, view: View) {
        match *proposal {
            Proposal::Spare { round, segment } if view.map.globals.round == Some(round) => {
                let row = view.map.segment(segment);
                self.damaged.extend(row.map(|row| (segment, (row.born, view.awake))));
            }
            Proposal::Draft { shard, buckets, .. } => self.clearer.asked(shard, buckets, view),
            _ => {}
        }
    }

    /// For how long puts have been stopped, once that is longer than they can wait.
    pub fn long_shortage(&self, view: View) -> Option<Duration> {
        Some(view.awake - self.shortage.as_ref()?.since).filter(|span| *span > REQUEST_LIMIT)
    }

    /// The free segments that twins must leave.
    pub fn repair_floor(&mut self, view: View, servers: &ServerWatch) -> u64 {
        let (supply, globals) = (view.state.supply(), view.map.globals);
        let marks = Marks::new(supply, self.spare(supply, view), &self.demand, true);
        let floor = self.lowest(marks, supply, self.planned.spent, view) as u64;
        let owed = self.owed(view);
        // Without garbage to make up for it, what twins take would stop puts for good.
        let may_share = !self.planned.spent && view.stock.room_without(&[], &view.state) > 0;
        if !may_share || supply.free > floor + owed || !repair::is_waiting(view, servers) {
            self.repair_waits = None;
            return floor + owed;
        }
        let begun = Aged { value: globals.twins_begun, since: view.awake };
        let waits = self.repair_waits.get_or_insert(begun);
        let is_starved = view.awake - waits.since >= REPAIR_PATIENCE;
        if !is_starved {
            waits.follow(globals.twins_begun, view.awake);
        }
        owed + if is_starved && globals.space.has_room() { floor.min(supply.kept) } else { floor }
    }

    fn recent_findings<'a>(&self, view: View<'a>) -> Option<&'a Findings> {
        view.shared
            .stock
            .findings
            .as_ref()
            .filter(|(at, _)| view.awake - *at < STALE)
            .map(|(_, found)| found)
    }

    pub fn decide(
        &mut self,
        view: View,
        totals: &Counters,
        servers: &ServerWatch,
        steps: &mut Vec<Step>,
    ) {
        self.demand.sample(view, totals);
        self.changes.follow(totals.writes + totals.expirations, view.awake);
        self.follow_ids(totals, view);
        self.damaged.retain(|&id, &mut (born, since)| {
            view.map.segment(id).filter(|row| row.born == born).is_some_and(|row| {
                row.replicas.is_empty()
                    || view.map.is_marked(Mark::LostRecords(id))
                    || view.awake - since < SPARED
            })
        });
        // All else depends on the room, which this changes.
        if let Some(step) = self.review_waiver(view, servers) {
            return steps.push(step);
        }
        let supply = view.state.supply();
        let spare = self.spare(supply, view);
        steps.extend(self.clearer.decide(view, supply, (spare, self.owed(view)), &self.damaged));
        if let Some((round, name)) = view.state.round.as_ref().zip(view.map.globals.round) {
            steps.extend(self.supervise(round, name, supply, view, totals));
            // The verdict on a pool that is about full needs rounds that did all that they promised.
            if spare > 0 {
                steps.extend(self.end_early(round, view).into_iter().flatten());
            }
        } else {
            self.take_stock(supply, view, totals, servers);
            steps.extend(self.begin(supply, view, totals, servers));
        }
        steps.extend(self.balance.favour(view));
        steps.extend(self.call_off_drain(view));
        steps.extend(view.ages.tenure.lapse(view));
        steps.extend(self.packing(view));
        let (from, to) = (view.map.globals.space, self.space(supply, view, servers));
        if from != to {
            if to == Space::Full {
                warn!(
                    ?supply,
                    live = crowding::live(view),
                    "the pool is full: puts are refused until keys are deleted or a memory server brings room"
                );
            }
            steps.push(Step::Space { from, to });
        }
    }

    /// Between rounds, takes in what the last one has shown, and sees whether a survey is needed.
    fn take_stock(&mut self, supply: Supply, view: View, totals: &Counters, servers: &ServerWatch) {
        // A short round may have come and gone since the last call.
        if self.planned.finished < view.state.tally.rounds_finished
            && let Some((gain, shortage)) = self.planned.promised.take().zip(self.shortage.as_mut())
        {
            // Tombstones may have taken the gain, which says nothing of how records pack.
            let stored = totals.stored_bytes.saturating_sub(self.planned.totals.stored_bytes);
            let taken = stored as f64 / f64::from(view.map.settings.segment_bytes);
            shortage.learn((gain - taken).max(0.0), supply, view);
        }
        let findings = view.stock.found();
        let round = findings.map(|found| found.round);
        let are_new = std::mem::replace(&mut self.surveyed, round) < round;
        self.wants_survey &= !are_new;
        let ids_will_go = self.ids_will_go(view);
        // The next round would judge these too, but writes cannot wait for as long as it may be put off.
        if let Some((shortage, round)) = self.shortage.as_mut().zip(round)
            && are_new
            && self.planned.fruitless
        {
            let mut all = candidates(&view.state, findings, supply, true);
            all.retain(|each| !self.damaged.contains_key(&each.id));
            shortage.judge(&all, round, supply, ids_will_go, view);
            self.planned.fruitless =
                shortage.hopeless || !all.iter().any(|each| each.pays(shortage.dense));
        }
        let are_old = view.stock.findings.as_ref().is_none_or(|(at, found)| {
            let opened = view.state.tally.segments_opened - found.opened;
            let is_time =
                view.awake - *at > RESURVEY_AFTER || view.awake - self.changes.since > AT_REST;
            opened > supply.capacity / RESURVEY_SHARE + view.map.members.len() as u64
                || is_time && self.planned.wrote(totals)
        });
        let calm = servers.is_calm(view);
        self.balance.review(findings, calm, view);
        self.wants_survey |= are_old
            && (self.doubts_room_after_loss(view) || self.may_be_crowded(view))
            || self.doubts_crowding(view)
            || calm && self.balance.needs_survey(findings, view);
    }

    fn space(&mut self, supply: Supply, view: View, servers: &ServerWatch) -> Space {
        // Puts must not take the space that the round in progress still needs.
        let roomy = supply.free > supply.reserve
            && supply.soon_free > (supply.reserve + supply.deep) / 2 + self.owed(view);
        if roomy && !self.repair_needs_the_rest(supply, view) {
            self.shortage = None;
            return self.crowding(view);
        }
        let shortage = self.shortage.get_or_insert_with(|| {
            self.planned.fruitless = false;
            let mut new = Shortage::new(supply, view);
            // An earlier leader's verdict stands until this one has its own.
            new.hopeless = view.map.globals.space == Space::Full;
            new
        });
        // The log that a stale table keeps may be all garbage, and a server that has only just gone
        // down may come back with its room. Only a later round can tell.
        let is_away = |(id, row): (&ServerId, &Server)| !row.up && may_return(*id, view, servers);
        shortage.follow(is_keeping(view) || view.map.servers.iter().any(is_away), supply, view);
        // With fewer than two servers the pool is not full but broken, and a put may be retried.
        if shortage.hopeless && supply.capacity > 0 { Space::Full } else { Space::Tight }
    }

    /// The segments that the live data needs.
    fn needed(&self, view: View) -> f64 {
        // Until the next survey, whatever has been written since the last one counts as live.
        let (surveyed, opened) =
            view.stock.found().map_or((0, 0), |found| (found.live_bytes, found.opened));
        let segments = view.state.census.total(Kind::Segment);
        let since = view.state.tally.segments_opened - opened;
        let surveyed = surveyed as f64 / f64::from(view.map.settings.segment_bytes);
        (surveyed / DENSE + since as f64).min(segments as f64)
    }

    /// The segments above the reserve that neither the live data nor a ledger needs.
    fn spare(&self, supply: Supply, view: View) -> u64 {
        let retained = view.state.retained_room();
        supply.capacity.saturating_sub(supply.reserve + self.needed(view) as u64 + retained)
    }

    /// Whether the free space only looks free, because the missing second replicas will take it all.
    fn repair_needs_the_rest(&self, supply: Supply, view: View) -> bool {
        let repairable = |kind, homes: Homes| {
            kind == Kind::Segment && homes.short(view.map) && homes.readable(view.map)
        };
        self.needed(view) >= supply.capacity.saturating_sub(supply.reserve) as f64
            && view.map.servers.values().all(usable)
            && view.state.census.count(repairable) > 0
    }

    fn begin(
        &mut self,
        supply: Supply,
        view: View,
        totals: &Counters,
        servers: &ServerWatch,
    ) -> Option<Step> {
        let uncopied = repair::left_to_cleaning(view, servers);
        let is_waiting = repair::is_waiting(view, servers);
        let must_empty = self.clearer.waits || self.balance.is_wanted() || !uncopied.is_empty();
        let left = Supply { soon_free: supply.soon_free.saturating_sub(unopened(view)), ..supply };
        let mut marks =
            Marks::new(left, self.spare(supply, view), &self.demand, is_waiting || must_empty);
        marks.low += self.clearer.needs as f64 + repair::room_needed(view, servers);
        let lacks_room = is_waiting && marks.free < marks.low.max(marks.floor + 1.0);
        self.planned.spent &= lacks_room;
        // A segment that nobody can read may turn out to be dead.
        let is_unreadable = |kind, homes: Homes| {
            kind == Kind::Segment && !homes.readable(view.map) && needs_repair(homes, view, servers)
        };
        let repair = must_empty || lacks_room || view.state.census.count(is_unreadable) > 0;

        let able = supply.capacity > 0 && !view.map.members.is_empty();
        let needed = repair || marks.free < marks.low;
        let surveys = self.wants_survey && view.awake - self.planned.at >= FRUITLESS_PAUSE;
        if !able || !(surveys || needed && self.due(view, totals, repair)) {
            return None;
        }

        let findings = view.stock.found();
        let mut all = candidates(&view.state, findings, supply, repair || self.shortage.is_some());
        all.retain(|each| !self.damaged.contains_key(&each.id));
        // A stuck round may have emptied most of its victims, which only a new survey can show.
        // Those are freed alone, since the next round to move anything may get stuck for lack of them.
        let is_surveyed = findings.map(|found| found.round) > self.stuck;
        if self.stuck.is_some() && (!is_surveyed || all.iter().any(Candidate::is_dead)) {
            (marks.budget, marks.repair_budget) = (0.0, 0.0);
        }
        self.stuck.take_if(|_| is_surveyed);
        let informed = self.recent_findings(view).is_some();
        let ids_will_go = self.ids_will_go(view);
        let mut selection = Selection::beside(std::mem::take(&mut self.slow));
        if let Some((shortage, findings)) = self.shortage.as_mut().zip(findings) {
            shortage.judge(&all, findings.round, supply, ids_will_go, view);
        }
        if informed && needed || self.shortage.is_some() {
            let dense = self.shortage.as_ref().map_or(DENSE, |shortage| shortage.dense);
            selection.pick_for_space(&all, marks, dense, repair);
        }
        let spent = informed && selection.gain < 1.0;
        marks.floor = self.lowest(marks, supply, spent, view);
        // Emptying a segment that is mostly dead gives room, where its twin would take some.
        let must_go = |it: &&Candidate| {
            it.in_site
                || uncopied.contains(&it.id)
                || it.gain() >= 0.0 && needs_repair(it.homes, view, servers)
        };
        if let Some(floor) = Clearer::urgent_floor(supply, view) {
            let marks = Marks { floor: marks.floor.min(floor as f64), ..marks };
            selection.pick_for_repair(all.iter().filter(|it| it.in_site), marks);
        }
        selection.pick_for_repair(all.iter().filter(must_go), marks);
        selection.pick_for_repair(self.balance.victims(&all, view).into_iter(), marks);
        let (fruitless, gain) = (informed && selection.is_empty(), selection.gain);
        let Tally { segments_sealed: sealed, rounds_finished: finished, .. } = view.state.tally;
        // Puts that were let in during a round would hide what it gains.
        let promised = self.shortage.is_some().then_some(gain);
        let (at, spent) = (view.awake, spent && lacks_room);
        self.planned =
            Plan { at, totals: *totals, sealed, finished, fruitless, spent, gain, promised };
        Some(selection.into_step(&view.state))
    }

    /// Whether another round could be worth its cost. When nobody writes, only a shortage or
    /// missing replicas are a reason for one.
    fn due(&self, view: View, totals: &Counters, repair: bool) -> bool {
        let Plan { at, sealed, fruitless, gain, .. } = &self.planned;
        let wrote = self.planned.wrote(totals);
        let pause = if !wrote && !repair && self.shortage.is_none() {
            Duration::MAX
        } else if *gain >= 1.0 {
            Duration::ZERO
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
        view.awake - *at >= pause
    }

    /// How far repair may take the free space. Once cleaning is `spent` and there is no server to wait for,
    /// second replicas go before puts. While keys have ids, they leave each steward room for tombstones.
    fn lowest(&self, marks: Marks, supply: Supply, spent: bool, view: View) -> f64 {
        if !spent || !view.map.servers.values().all(usable) {
            return marks.floor;
        }
        let for_tombstones = if self.ids_will_go(view) { 2 * view.state.crew.stewards } else { 0 };
        (supply.last + 1 + for_tombstones).min(supply.reserve).max(supply.deep + 2) as f64
    }
}

/// The segments that new stewards are about to open. A round must not count on those.
fn unopened(view: View) -> u64 {
    let is_dealing = view.map.recoveries.values().any(|row| !row.done);
    let new = view.map.members.iter().filter(|(id, row)| {
        row.allocations == 0
            && (is_dealing && row.takes_shards() || view.state.holding(**id).shards() > 0)
    });
    (new.count() as u64).min(view.state.crew.stewards) * LEAST_SPARES as u64
}

/// Whether a stale table keeps new segments from being cleaned.
fn is_keeping(view: View) -> bool {
    view.state.census.total(Kind::Stale) > 0
}
