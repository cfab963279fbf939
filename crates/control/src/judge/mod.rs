//! The one judge of parts that are slow but not silent.
//!
//! Nodes react to delay by themselves, in ways that cost nothing to undo: they read the other replica, and append
//! elsewhere. The judge decides the costly steps, which are to empty a node and to set a server aside.
//!
//! Nobody knows whether a delay will last, so this is the ski-rental problem: the judge bears a part's harm until
//! that has cost as much as the step would. It learns from harm that passed by itself, and takes one step at a time.
//! A delay that fails requests need only stand out from those that have passed. Every coordinator judges, so that a
//! new leader has the same verdicts.

mod evidence;
mod spread;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::lateness::{CONFIRM, FORGIVING, Finding, Harm, Verdict, most_within};
use hotshard_format::time::RENEWAL;
use tracing::info;

use crate::State;
use crate::clock::Awake;
pub(crate) use evidence::Testimony;
use evidence::{Charge, Evidence};

/// Hearings are this far apart for each link between a member and a server, which keeps them to about a hundredth of
/// a thread. They are no rarer than the members' reports.
const TIME_FOR_LINK: Duration = Duration::from_micros(20);
/// The bytes a second at which repair copies a server's data, and at which each taker loads a node's tables.
const COPY_RATE: f64 = 200e6;
/// No step costs more harm than this. Copying is paced, so its disturbance does not grow with its length.
const MOST_COST: Duration = Duration::from_secs(10);
/// No more harm than this is ever awaited. A delay of 400 ms does it in half a second, and one of 120 ms in 4 s.
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// A stall and its backlog, which a lease bounds, are over by then.
const LEAST_LATENESS: Duration = Duration::from_secs(1);
/// A part must do this many times the harm that has lately passed by itself in another.
const BEYOND_PASSING: u32 = 2;
/// The time in which that memory fades to a third.
const PASSING_MEMORY: Duration = Duration::from_secs(300);
/// The cluster's budget is one step in this time. Steps against fatal delays go beyond it, each later than the last.
const BUDGET_SPAN: Duration = Duration::from_secs(60);

/// What is known of one server or member.
#[derive(Clone, Copy, Debug, Default)]
struct Case {
    charge: Option<Charge>,
    verdict: Verdict,
    /// For how long its delay has been fatal, less what has been forgiven.
    fatal_for: Duration,
    /// Its harm with no allowance for noise, and the most that it has lately done and then stopped doing.
    plain: Harm,
    passed: Duration,
    /// It has done more harm than is usual for parts that then recover.
    stands_out: bool,
    /// It has done the harm that its step would cost, whether or not the cluster can afford that.
    deserves_step: bool,
}

impl Case {
    fn note(&mut self, charge: Option<Charge>, span: Duration) {
        self.charge = charge;
        self.passed = self.passed.mul_f64((-span.div_duration_f64(PASSING_MEMORY)).exp());
        let Some(charge) = charge else { return };
        if charge.plain == Finding::Prompt {
            self.passed = self.passed.max(self.plain.done);
        }
        // A real fault may last for any time once it is dealt with, and must not excuse the next for as long.
        let is_dealt_with = self.verdict.is_condemned() && charge.plain.is_late();
        self.plain.note(if is_dealt_with { Finding::Unclear } else { charge.plain }, span);
        let fatal_for = self.fatal_for + span.mul_f64(charge.fatality);
        self.fatal_for = fatal_for.saturating_sub(span / FORGIVING);
        self.verdict.note(charge.finding, span);
        if self.verdict.is_condemned() {
            self.fatal_for = Duration::ZERO;
        }
    }

    fn is_late_now(&self) -> bool {
        self.charge.is_some_and(|it| it.finding.is_late())
    }

    /// Notes whether it deserves a step that copies for so long. `passed` has the harm of each part, the most first.
    fn weigh(&mut self, copying: Duration, passed: &[Duration]) {
        // A part whose delay comes and goes must not excuse itself.
        let own = passed.iter().position(|it| *it == self.passed);
        let mut others = passed.iter().enumerate().filter(|(at, _)| Some(*at) != own);
        let mut next = || others.next().map_or(Duration::ZERO, |(_, it)| *it * BEYOND_PASSING);
        let has_done = |harm: Duration| self.verdict.harm() >= harm.min(MOST_PATIENCE);
        let cost = ((CONFIRM + copying) * self.verdict.backoff()).min(MOST_COST);
        self.deserves_step = has_done(cost + next()) && self.verdict.lasted() >= LEAST_LATENESS;
        // One other part that recovered may have had a fault, but two show how this cluster is.
        self.stands_out = has_done(next());
    }

    fn condemn(&mut self, address: &str) {
        let (harm, reading) = (self.verdict.harm(), self.charge.map(|it| it.reading));
        info!(?address, ?harm, fatal_for = ?self.fatal_for, ?reading, "a part is late");
        self.verdict.condemn();
    }

    fn status(&self) -> crate::Lateness {
        let is_late = self.deserves_step || self.verdict.is_condemned();
        crate::Lateness::new(self.charge.map(|it| it.reading), is_late)
    }
}

/// One life of a node.
#[derive(Debug, Default)]
struct Member {
    case: Case,
    address: String,
    has_shards: bool,
    has_had_shards: bool,
    /// It is condemned for what its earlier lives did.
    is_on_probation: bool,
    was_emptied: bool,
    /// It is condemned, and others can do its work.
    is_relieved: bool,
}

/// What is left of a node's earlier lives.
#[derive(Clone, Copy, Debug, Default)]
struct Past {
    verdict: Verdict,
    was_emptied: bool,
}

/// When each recent step was taken.
#[derive(Debug, Default)]
struct Budget(VecDeque<Awake>);

impl Budget {
    /// Whether a part's delay has failed requests for too long. That is one confirmation for the first two steps, as
    /// a second fault may well follow, and doubles with each further one.
    fn is_urgent(&self, case: &Case) -> bool {
        let doublings = self.0.len().saturating_sub(1).min(8);
        case.stands_out && case.fatal_for >= CONFIRM * (1 << doublings)
    }

    fn allows(&self, case: &Case) -> bool {
        self.0.is_empty() && case.deserves_step && case.is_late_now()
    }
}

/// How well the pool could do without a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Means {
    /// Data would be out of reach, or would not fit.
    Lacking,
    /// Puts could suffer from the repair, or from the cleaning of a fuller pool.
    Bare,
    Ample,
}

#[derive(Debug, Default)]
pub(crate) struct Judge {
    evidence: Evidence,
    servers: BTreeMap<ServerId, Case>,
    members: BTreeMap<Incarnation, Member>,
    /// By address, which a node keeps through its lives: what its next life inherits.
    past: BTreeMap<String, Past>,
    budget: Budget,
    reviewed: Awake,
}

impl Judge {
    /// Follows the map's members. Some faults show only under the work that shards bring, so that each new life looks
    /// well and each eviction stalls its shards. A node that fails again is therefore put on probation, and so
    /// is one that was condemned when it went.
    pub fn follow(&mut self, state: &State) {
        for (_, gone) in self.members.extract_if(.., |id, _| !state.may_propose(*id)) {
            if gone.has_shards || gone.case.verdict.is_condemned() {
                let past = self.past.entry(gone.address).or_default();
                past.verdict.succeed(gone.case.verdict, gone.has_shards);
                past.was_emptied = gone.was_emptied && !gone.has_shards;
            }
        }
        for (id, row) in state.map.members.iter().filter(|(id, _)| state.may_propose(**id)) {
            let member = self.members.entry(*id).or_insert_with(|| {
                let address = row.applicant.address.clone();
                let Past { verdict, was_emptied } =
                    self.past.get(&address).copied().unwrap_or_default();
                let case = Case { verdict, ..Case::default() };
                Member {
                    case,
                    address,
                    was_emptied,
                    is_on_probation: verdict.is_condemned(),
                    ..Member::default()
                }
            });
            member.has_shards = state.holding(*id).shards() > 0;
            member.has_had_shards |= member.has_shards;
        }
    }

    /// Takes in what the members tell. Only time for which a member `is_in` the group counts towards its term.
    pub fn hear(
        &mut self,
        all: &[Testimony],
        is_in: impl Fn(Incarnation) -> bool,
        state: &State,
        now: Awake,
    ) {
        let (span, links) = (now - self.reviewed, all.len() * state.map.servers.len());
        if span < (TIME_FOR_LINK * links as u32).min(RENEWAL) {
            return;
        }
        self.reviewed = now;
        while self.budget.0.pop_front_if(|at| now - *at >= BUDGET_SPAN).is_some() {}
        self.past.retain(|_, Past { verdict, .. }| {
            verdict.note(Finding::Prompt, span);
            verdict.backoff() > 1
        });
        let mut charges = BTreeMap::from_iter(self.evidence.on_servers(all, span));
        self.servers.retain(|id, _| state.map.servers.contains_key(id));
        for id in state.map.servers.keys() {
            self.servers.entry(*id).or_default().note(charges.remove(id), span);
        }
        let mut charges = BTreeMap::from_iter(self.evidence.on_members(all, span));
        for (id, member) in &mut self.members {
            member.case.note(charges.remove(id), span);
            if !is_in(*id) {
                member.case.verdict.restart_term();
            }
            // It was given shards because no other could take them.
            if member.is_on_probation && member.has_shards {
                member.case.verdict.pardon();
            }
            member.is_on_probation &= member.case.verdict.is_condemned();
        }
        self.weigh(state);
    }

    fn weigh(&mut self, state: &State) {
        let cases = self.servers.values().chain(self.members.values().map(|it| &it.case));
        let mut passed = Vec::from_iter(cases.map(|case| case.passed));
        passed.sort_unstable_by(|a, b| b.cmp(a));
        let copying = |bytes: u64| Duration::from_secs_f64(bytes as f64 / COPY_RATE);
        for (id, case) in &mut self.servers {
            let used = state.map.servers[id].region_bytes - state.pool.arenas[id].free_bytes();
            case.weigh(copying(used), &passed);
        }
        let takers = state.holdings().count().max(2) as u64 - 1;
        for (id, Member { case, .. }) in &mut self.members {
            case.weigh(copying(state.holding(*id).index_bytes / takers), &passed);
        }
    }

    /// Decides which members are relieved. That needs another that is well and `can_take` shards.
    pub fn rule_on_members(&mut self, can_take: impl Fn(Incarnation) -> bool, now: Awake) {
        let is_well =
            |(id, it): &(&Incarnation, &Member)| can_take(**id) && !it.case.verdict.is_condemned();
        let mut well = self.members.iter().filter(is_well).count();
        for (id, member) in &mut self.members {
            let (case, is_counted) = (&mut member.case, usize::from(can_take(*id)));
            let is_due = self.budget.is_urgent(case)
                || self.budget.allows(case)
                || case.deserves_step && !member.has_shards;
            if is_due && !case.verdict.is_condemned() && well > is_counted {
                case.condemn(&member.address);
                well -= is_counted;
                member.was_emptied |= member.has_had_shards;
                self.budget.0.extend(member.has_shards.then_some(now));
            }
        }
        for member in self.members.values_mut() {
            member.is_relieved = well > 0 && member.case.verdict.is_condemned();
        }
    }

    /// The server to do without. It is only ever one, since the pool need not have room for the loss of more.
    pub fn rule_on_servers(
        &mut self,
        means: impl Fn(ServerId) -> Means,
        state: &State,
        now: Awake,
    ) -> Option<ServerId> {
        let is_down = |id: &ServerId| !state.map.servers[id].up;
        let condemned = self.servers.iter().filter(|(_, case)| case.verdict.is_condemned());
        let spared = condemned.filter(|(id, _)| means(**id) > Means::Lacking);
        if let Some(id) = spared.map(|(id, _)| *id).max_by_key(is_down) {
            let is_wanted = self.servers.values().any(|case| self.budget.is_urgent(case));
            let case = self.servers.get_mut(&id)?;
            if !is_wanted || case.is_late_now() {
                return Some(id);
            }
            // It is only serving its term, while another fails requests.
            case.verdict.pardon();
        }
        let is_due = |(id, case): &(&ServerId, &mut Case)| match case {
            // One that is down already costs nothing more.
            case if self.budget.is_urgent(case) || case.deserves_step && is_down(id) => {
                means(**id) > Means::Lacking
            }
            case => self.budget.allows(case) && means(**id) == Means::Ample,
        };
        let due = self.servers.iter_mut().filter(is_due);
        let (id, case) =
            due.max_by_key(|(id, case)| (is_down(id), case.charge.map(|it| it.reading.own)))?;
        case.condemn(&state.map.servers[id].address);
        self.budget.0.push_back(now);
        Some(*id)
    }

    /// What most members have to most servers.
    pub fn round_trip(&self) -> Duration {
        most_within(self.servers.values().filter_map(|it| Some(it.charge?.reading.own)))
            .unwrap_or_default()
    }

    /// Whether a member is to have no shards and no other work.
    pub fn relieves(&self, id: Incarnation) -> bool {
        self.members.get(&id).is_some_and(|it| it.is_relieved)
    }

    /// Whether a member is far behind the others just now, however usual that is. Its busy time then shows its host
    /// and not its shards, and it should be given none that could go elsewhere.
    pub fn suspects(&self, id: Incarnation) -> bool {
        self.members.get(&id).and_then(|it| it.case.charge).is_some_and(|it| it.plain.is_late())
    }

    /// Whether a member has had to give up its shards for being late.
    pub fn has_emptied(&self, id: Incarnation) -> bool {
        self.members.get(&id).is_some_and(|it| it.was_emptied)
    }

    pub fn of_server(&self, id: ServerId) -> crate::Lateness {
        self.servers.get(&id).map(Case::status).unwrap_or_default()
    }

    pub fn of_member(&self, id: Incarnation) -> crate::Lateness {
        let Some(member) = self.members.get(&id) else { return crate::Lateness::default() };
        let status = member.case.status();
        crate::Lateness {
            late: status.late && (member.case.deserves_step || !member.is_on_probation),
            ..status
        }
    }
}
