//! Which segments are cleaned and when, and what stewards are told about space.

mod balance;
mod batches;
mod crowding;
mod forfeit;
mod loss;
mod marks;
mod racks;
mod shortage;
mod sites;
mod supervision;
mod victims;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ServerId};
use hotshard_format::time::REQUEST_LIMIT;
use hotshard_map::{Counters, Mark, Proposal, Server, Space};
use tracing::warn;

use crate::ages::Aged;
use crate::clock::Awake;
use crate::command::Step;
use crate::pool::{Supply, usable};
use crate::repair::{self, may_return};
use crate::reports::Reports;
use crate::servers::ServerWatch;
use crate::state::{Homes, Kind};
use crate::stock::{DENSE, Findings};
use crate::view::View;
use balance::Balance;
use batches::{Meter, Plan, changes};
use marks::{Demand, Marks, Outlook};
use shortage::Shortage;
pub(crate) use sites::Clearer;
use supervision::Supervisor;

/// Older findings are still upper bounds, but make for poor victims.
const STALE: Duration = Duration::from_secs(5);
/// A segment that was spared for a damaged slot, and has no lost record, is tried again after this long.
const SPARED: Duration = Duration::from_secs(5);
/// While a decision depends on the live data, that is surveyed again once this share of the pool has
/// been written, or after this long if there were any writes. Deletes take next to no room.
const RESURVEY_SHARE: u64 = 32;
const RESURVEY_AFTER: Duration = Duration::from_secs(30);
/// Once writes have rested for this long, a later survey would find nothing more.
const AT_REST: Duration = Duration::from_secs(3);
/// Repair that has had no room for this long shares with puts what cleaning frees.
const REPAIR_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Cleaner {
    demand: Demand,
    clearer: Clearer,
    balance: Balance,
    /// When this coordinator came to lead.
    began: Awake,
    /// The newest survey that it has looked at, and the emptiest segments by that.
    surveyed: Option<MapVersion>,
    shortlist: Vec<SegmentId>,
    supervisor: Supervisor,
    meter: Meter,
    /// The last withdrawal that it has seen, and the same until the segments that were emptied by then are known.
    withdrawn: MapVersion,
    stuck: Option<MapVersion>,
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
    /// The births of segments that could not be emptied because of damage, each with when that was.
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
            shortlist: Vec::new(),
            supervisor: Supervisor::default(),
            meter: Meter::default(),
            withdrawn: view.stock.found().map(|found| found.name).unwrap_or_default(),
            stuck: None,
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

    /// Leaves out of a steward's word on victims what the state has already. Each names the whole queue again.
    pub fn unless_known(from: Incarnation, proposal: Proposal, view: View) -> Option<Proposal> {
        let Proposal::Cleaned { as_of, mut victims } = proposal else { return Some(proposal) };
        victims.retain(|id| view.state.victims.get(id).is_some_and(|it| it.awaits(from, as_of)));
        (!victims.is_empty()).then_some(Proposal::Cleaned { as_of, victims })
    }

    /// The victims that wait only for a few slow stewards.
    pub fn parked(&self) -> &BTreeSet<SegmentId> {
        &self.supervisor.backlog.parked
    }

    /// The segments that the queue has yet to fill.
    fn owed(&self) -> u64 {
        self.supervisor.backlog.unmoved as u64
    }

    /// Notes damaged segments, and tables that need room.
    pub fn proposed(&mut self, proposal: &Proposal, view: View) {
        match *proposal {
            Proposal::Spare { as_of, segment }
                if view.state.victims.get(&segment).is_some_and(|it| it.queued <= as_of) =>
            {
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
        let outlook = Outlook { queued: self.queued(view), ..Outlook::default() };
        let marks = Marks::new(supply, &self.demand, outlook);
        let floor = self.lowest(marks, supply, self.planned.spent, view) as u64;
        let owed = self.owed();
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
        reports: &Reports,
        servers: &ServerWatch,
        steps: &mut Vec<Step>,
    ) {
        let totals = &reports.totals;
        self.supervisor.follow(view, totals);
        self.demand.sample(view, totals, view.state.victims.len() - self.parked().len());
        self.changes.follow(changes(totals), view.awake);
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
        steps.extend(self.clearer.decide(view, supply, (spare, self.owed()), &self.damaged));
        self.take_stock(supply, view, totals, servers);
        steps.extend(self.supervisor.watch_survey(view, totals));
        match self.supervisor.watch_queue(supply, view, reports) {
            Some(withdrawal) => steps.push(withdrawal),
            None => self.plan(supply, view, reports, servers, steps),
        }
        steps.extend(self.balance.favour(self.demand.rate, view));
        steps.extend(self.call_off_drain(view));
        steps.extend(view.ages.tenure.lapse(view.state.crew, view.config.nodes));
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

    /// Takes in what the last batch and the last survey have shown, and sees whether another survey is needed.
    fn take_stock(&mut self, supply: Supply, view: View, totals: &Counters, servers: &ServerWatch) {
        let withdrawn = view.map.globals.cleaning.withdrawn;
        if withdrawn > self.withdrawn {
            (self.withdrawn, self.stuck, self.planned.promised) =
                (withdrawn, Some(withdrawn), None);
        }
        let is_idle = view.state.victims.is_empty();
        if is_idle
            && let Some((gain, shortage)) = self.planned.promised.take().zip(self.shortage.as_mut())
        {
            // Tombstones may have taken the gain, which says nothing of how records pack.
            let stored = totals.stored_bytes.saturating_sub(self.planned.totals.stored_bytes);
            let taken = stored as f64 / f64::from(view.map.settings.segment_bytes);
            shortage.learn((gain - taken).max(0.0), supply, view);
        }
        let findings = view.stock.found();
        let survey = findings.map(|found| found.name);
        let are_new = std::mem::replace(&mut self.surveyed, survey) < survey;
        if let Some(findings) = findings.filter(|_| are_new) {
            (self.wants_survey, self.shortlist) =
                (false, victims::shortlist(&view.state, findings));
        }
        let ids_will_go = self.ids_will_go(view);
        // The next batch would judge these too, but writes cannot wait for as long as it may be put off.
        let judges = are_new && is_idle && self.planned.fruitless && self.shortage.is_some();
        let all = judges.then(|| self.candidates(supply, true, view));
        if let Some(((shortage, survey), all)) = self.shortage.as_mut().zip(survey).zip(all) {
            shortage.judge(&all, survey, supply, ids_will_go, view);
            self.planned.fruitless =
                shortage.hopeless || !all.iter().any(|each| each.pays(shortage.dense));
        }
        let are_old = view.stock.findings.as_ref().is_none_or(|(at, found)| {
            let opened = view.state.tally.segments_opened - found.opened;
            let is_time =
                view.awake - *at > RESURVEY_AFTER || view.awake - self.changes.since > AT_REST;
            opened > supply.capacity / RESURVEY_SHARE + view.map.members.len() as u64
                || is_time && changes(totals) != self.meter.surveyed.1
        });
        let calm = servers.is_calm(view);
        self.balance.review(findings, calm, view);
        self.wants_survey |= are_old
            && (self.doubts_room_after_loss(view) || self.may_be_crowded(view))
            || self.doubts_crowding(view)
            || calm && self.balance.needs_survey(findings, view);
    }

    fn space(&mut self, supply: Supply, view: View, servers: &ServerWatch) -> Space {
        // Puts must not take the space that the queue still needs.
        let backlog = &self.supervisor.backlog;
        let is_repaid = view.map.globals.space.has_room()
            && !view.state.lacks_reserve(supply)
            && supply.soon_free as f64 + backlog.frees - backlog.unmoved > supply.reserve as f64;
        let roomy = (supply.free > supply.reserve || is_repaid)
            && supply.soon_free > (supply.reserve + supply.deep) / 2 + self.owed();
        if roomy && !self.repair_needs_the_rest(supply, view) {
            (self.shortage, self.planned.promised) = (None, None);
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
        // down may come back with its room. Only a later survey can tell.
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
            && view.state.census.count_short(view.map, repairable) > 0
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

/// Whether a stale table keeps new segments from being cleaned.
fn is_keeping(view: View) -> bool {
    view.state.census.total(Kind::Stale) > 0
}
