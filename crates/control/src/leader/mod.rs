//! What only the leader does. All of it is rebuilt from the state and from fresh reports when
//! another coordinator takes over. The exceptions are [`crate::group`], [`crate::ages`] and the cleaner's
//! stock, which followers work out too.

mod batcher;
mod last_rack;
mod ledgers;
mod loss;
mod members;
mod muster;
mod requests;
mod tables;

use std::time::Duration;

use hotshard_format::time::{Moment, RENEWAL};
use hotshard_map::{Map, Proposal, Settings, ToCoordinator, ToNode};
use tracing::warn;

use crate::cleaner::{Cleaner, Clearer};
use crate::clock::{Awake, Streak, TICK};
use crate::command::{Command, FeedStep, Hints, Step};
use crate::feed::Feed;
use crate::group::{LASTING, OUTDONE};
use crate::planner::Planner;
use crate::repair::Repairer;
use crate::reports::Reports;
use crate::servers::ServerWatch;
use crate::state::Draft;
use crate::view::View;
use crate::{Decision, Output, Probe, Probed, State};
use batcher::{Batcher, LEISURELY_GAP, ROUTINE_GAP};
use ledgers::LedgerWatch;
use loss::Acceptance;
use members::MemberWatch;
use muster::Muster;
use tables::Spreader;

/// The longest address of a node or memory server.
const MAX_ADDRESS: usize = 300;
/// Forming is a large step, so one that failed is not tried again at once.
const FORM_RETRY: Duration = Duration::from_secs(1);
/// How long a hand-over of the lead may take before it is tried again.
const HAND_OVER: Duration = Duration::from_millis(500);

pub(crate) struct Leader {
    batcher: Batcher,
    /// The commands that are yet to be decided.
    pub commands: Vec<Command>,
    /// It is made for the first command.
    pub draft: Option<Draft>,
    pub members: MemberWatch,
    pub reports: Reports,
    pub servers: ServerWatch,
    pub cleaner: Cleaner,
    pub planner: Planner,
    repairer: Repairer,
    spreader: Spreader,
    ledgers: LedgerWatch,
    acceptance: Acceptance,
    muster: Muster,
    /// Since when the usable servers have all been in one rack.
    one_rack_since: Option<Moment>,
    next_tick: Moment,
    next_review: Moment,
    next_form: Awake,
    /// For how long it has been clear who is in the group, and that another should lead.
    settled: Streak,
    outdone: Streak,
    /// For how long another has had a better standing, which is not yet a reason to hand over.
    rivalled: Streak,
    next_hand_over: Awake,
}

impl Leader {
    pub fn new(view: View) -> Self {
        Self {
            batcher: Batcher::new((view.seed.id << 56).wrapping_add(view.now.0)),
            commands: Vec::new(),
            draft: None,
            members: MemberWatch::new(view),
            reports: Reports::default(),
            servers: ServerWatch::default(),
            cleaner: Cleaner::new(view),
            planner: Planner::default(),
            repairer: Repairer::default(),
            spreader: Spreader::default(),
            ledgers: LedgerWatch::default(),
            acceptance: Acceptance::default(),
            muster: Muster::default(),
            one_rack_since: None,
            next_tick: view.now,
            next_review: view.now,
            next_form: view.awake,
            settled: Streak::default(),
            outdone: Streak::default(),
            rivalled: Streak::default(),
            // Two coordinators that each have old news of the other must not pass the lead to and fro.
            next_hand_over: view.awake + RENEWAL,
        }
    }

    /// Follows an entry that `state` is about to take.
    pub fn applied(&mut self, entry: &Decision, state: &State, now: Awake) {
        if let Some(again) = self.draft.as_mut().and_then(|draft| draft.follow(entry, state)) {
            self.draft = None;
            self.commands.splice(..0, again);
        }
        if state.is_base_of(entry) {
            self.batcher.applied(entry.tag, now);
        }
        self.muster.applied(entry.tag);
    }

    pub fn received(&mut self, message: ToCoordinator, view: View) {
        let state = &view.state;
        match message {
            ToCoordinator::Join(applicant, have)
                if applicant.address.len() <= MAX_ADDRESS
                    && have >= view.map.globals.last_eviction
                    && !state.has_joined(&applicant)
                    && view.leases.is_in_touch(view.awake)
                    // The next leader may not hear the applicant, and would have to evict it.
                    && !self.may_lose_lead(view) =>
            {
                self.batcher.push(Step::Join(applicant));
            }
            ToCoordinator::Propose(from, proposals) if state.may_propose(from) => {
                for each in proposals {
                    let Some(each) = Cleaner::unless_known(from, each, view) else { continue };
                    self.cleaner.proposed(&each, view);
                    if is_awaited(&each, view.map) {
                        self.batcher.push_awaited(Step::Proposal(from, each));
                    } else {
                        let gap = patience(&each, view);
                        self.batcher.push_routine(Step::Proposal(from, each), gap);
                    }
                }
            }
            // One that is being evicted has given its lease up.
            ToCoordinator::Propose(from, proposals) if proposals.contains(&Proposal::Depart) => {
                self.batcher.push(Step::Evicted(from));
            }
            ToCoordinator::Report(from, report) if state.may_propose(from) => {
                self.reports.record(from, *report, view.awake);
            }
            _ => {}
        }
    }

    pub fn probed(&mut self, probe: Probe, result: Probed, view: View) {
        let address = probe.address.clone();
        if let Some(leaving) = self.servers.probes.probed(probe, result, view) {
            let refusal = self.drain_server(leaving, view).err();
            self.servers.probes.tell(&address, refusal);
        }
    }

    /// Returns when to call it again.
    pub fn poll(&mut self, view: View, feed: &Feed, out: &mut Vec<Output>) -> Moment {
        if view.now >= self.next_tick {
            self.next_tick = view.now + TICK;
            self.reports.follow(view);
            self.acceptance.poll(view, feed, out);
            self.offer_lead(view, out);
            self.answer_servers(view);
            self.servers.probes.probe(self.muster.called, view, out);
            let advice = self.planner.poll(view, &self.reports).into_iter();
            let advice = advice.map(|(steward, advice)| (steward, ToNode::Advice(advice)));
            let close = Clearer::in_the_way(view).into_iter().chain(self.cleaner.surplus(view));
            for (steward, message) in advice.chain(close.map(|(id, all)| (id, ToNode::Close(all))))
            {
                let link = feed.link_of(steward, view.map);
                out.extend(link.map(|link| Output::Send(link, message)));
            }
        }
        let mut decisions = Vec::new();
        self.batcher.sync_time = view.sync_time;
        self.batcher.set_size(view.map.servers.len(), view.map.members.len());
        self.batcher.link = members::next_link(view, self.batcher.queued());
        if self.batcher.may_decide(view.awake) {
            self.decide(view, &mut decisions);
            decisions.extend(members::furnish(view, &decisions));
        }
        while let Some(mut command) = self.next_entry(std::mem::take(&mut decisions), view) {
            command.hints = self.hints(&command.steps, view);
            self.commands.push(command);
        }
        let held = self.batcher.held_for(view.awake);
        held.map_or(self.next_tick, |span| self.next_tick.min(view.now + span))
    }

    fn next_entry(&mut self, decisions: Vec<Step>, view: View) -> Option<Command> {
        let entry = self.batcher.next(decisions, view.awake);
        if !self.muster.wants_entry(view.now) {
            return entry;
        }
        let entry = entry.unwrap_or_else(|| self.batcher.empty(view.awake));
        self.muster.proposed(entry.tag, view.now);
        Some(entry)
    }

    fn offer_lead(&mut self, view: View, out: &mut Vec<Output>) {
        self.may_lose_lead(view);
        let successors = view.group.successors();
        if !successors.is_empty() && view.awake >= self.next_hand_over {
            warn!(?successors, "another coordinator reaches more nodes");
            self.next_hand_over = view.awake + HAND_OVER;
            out.push(Output::HandOver(successors.to_vec()));
        }
    }

    /// Notes whether there is a rival, and says whether a hand-over to it may be about to happen.
    fn may_lose_lead(&mut self, view: View) -> bool {
        let has_rival = view.group.has_rival();
        !self.rivalled.lasted(has_rival, OUTDONE + HAND_OVER, view.awake) && has_rival
    }

    /// What requests may be waiting for is decided at once, the rest about once a tick.
    fn decide(&mut self, view: View, steps: &mut Vec<Step>) {
        steps.extend(members::finish_evictions(view));
        steps.extend(members::settle(view));
        if view.now < self.next_review {
            return;
        }
        self.next_review = view.now + TICK / 2;
        if !view.state.created() {
            steps.push(create(view));
            let prefixes = view.config.ledger_prefixes.iter().map(|it| it.clone().into_bytes());
            steps.push(Step::Feed(FeedStep::Expect(prefixes.collect())));
            return;
        }
        let is_outdone = !view.group.successors().is_empty();
        let given_up = self.outdone.lasted(is_outdone, HAND_OVER, view.awake);
        self.members.decide(view, is_outdone && !given_up, steps);
        self.servers.decide(view, steps);
        self.ledgers.decide(view, &self.servers, steps);
        if view.state.formed() {
            steps.extend(self.go_on_in_last_rack(view));
            let has_young_ids =
                self.reports.fresh(view.awake).any(|(_, it)| it.report.has_young_ids);
            steps.extend(view.second.end(&view.state, &view.leases, has_young_ids, view.now));
            self.cleaner.decide(view, &self.reports, &self.servers, steps);
            let least = self.cleaner.repair_floor(view, &self.servers);
            let parked = self.cleaner.parked();
            self.repairer.decide(view, &self.reports, &self.servers, (least, parked), steps);
            self.spreader.decide(view, &self.servers, steps);
        } else if self.has_gathered(view)
            && view.awake >= self.next_form
            && view.lacks_to_form().is_none()
        {
            self.next_form = view.awake + FORM_RETRY;
            steps.push(Step::Form);
        }
    }

    /// Whether the first shards need wait for no more members to come into the group.
    fn has_gathered(&mut self, view: View) -> bool {
        self.settled.lasted(view.group.is_settled(), LASTING, view.awake)
            || view.map.members.keys().all(|id| view.group.has(*id))
    }

    /// What the state needs to know to give work to the right members in these steps.
    fn hints(&self, steps: &[Step], view: View) -> Hints {
        let mut hints = Hints::default();
        let mut recovered = Vec::new();
        let mut staffing = false;
        for step in steps {
            match step {
                Step::Proposal(_, Proposal::Recovered { evicted }) => recovered.push(*evicted),
                Step::Evicting(_) | Step::Evicted(_) | Step::Reassign { .. } => staffing = true,
                Step::Form | Step::Proposal(_, Proposal::Depart) => staffing = true,
                _ => {}
            }
        }
        if staffing || !recovered.is_empty() {
            hints.fit = self.planner.takers(view);
        }
        if !recovered.is_empty() {
            hints.loads = self.planner.heat.for_dealing(&recovered, view.map);
        }
        hints
    }
}

/// For how long after the last entry a proposal may wait. While there is room, a node asks for segments
/// before it runs out, unless it has to get away from a server.
fn patience(proposal: &Proposal, view: View) -> Duration {
    match proposal {
        _ if !view.map.globals.space.has_room() => Duration::ZERO,
        Proposal::AllocateAhead { .. } => LEISURELY_GAP,
        // An heir that has no segment yet holds its writes back.
        Proposal::Allocate { ordinal: 0, .. } => Duration::ZERO,
        Proposal::Allocate { avoid, .. } if avoid.iter().all(Option::is_none) => ROUTINE_GAP,
        Proposal::Footed { is_urgent: false, segments } if segments.len() == 1 => LEISURELY_GAP,
        Proposal::Footed { is_urgent: false, .. } | Proposal::Copied { .. } => ROUTINE_GAP,
        Proposal::Seal { segments, .. } | Proposal::SealPlain { segments, .. } => {
            match segments.len() {
                0 => Duration::ZERO,
                1 => LEISURELY_GAP,
                _ => ROUTINE_GAP,
            }
        }
        Proposal::Cleaned { .. } => ROUTINE_GAP,
        _ => Duration::ZERO,
    }
}

/// Whether it is the next step of the only recovery under way.
fn is_awaited(proposal: &Proposal, map: &Map) -> bool {
    let step = match *proposal {
        Proposal::EndLog { evicted, .. } => (evicted, false),
        Proposal::Recovered { evicted } => (evicted, true),
        _ => return false,
    };
    let open = map.recoveries.iter().filter(|(_, row)| !row.done);
    open.map(|(evicted, row)| (*evicted, row.tail.is_some())).eq([step])
}

fn create(view: View) -> Step {
    let config = &view.config;
    let [cluster, seed] = view.seed.random;
    let settings = Settings {
        cluster: cluster.max(1),
        seed,
        shards: config.shards,
        segment_bytes: config.segment_bytes,
        first_buckets: config.first_buckets,
    };
    let addresses = config.servers.clone();
    Step::Create { settings, nodes: config.nodes, policy: config.policy, addresses }
}
