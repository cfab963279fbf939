//! The leader's probes, which learn what memory server answers at each address.
//!
//! A server is its incarnation. An address only says where to look, and a name can lead to the wrong
//! host, so finding another process there does not prove that a server has lost its data.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;
use tracing::{info, warn};

use crate::ages::taken_over;
use crate::clock::Awake;
use crate::command::Step;
use crate::io::Notice;
use crate::view::View;
use crate::{Output, Probe, Probed, Readiness, Refusal};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A probe is a new connection. So servers that answer, and that the nodes use, get one in this time between them.
const STEADY_GAP: Duration = Duration::from_millis(5);
/// The least time between two probes of one server, or two entries of the log, that only questions call for.
pub(crate) const HURRIED_GAP: Duration = Duration::from_millis(40);
/// A server that was removed may come back, and then needs to hear that it can stop.
const PROBE_REMOVED_EVERY: Duration = Duration::from_secs(2);
/// An operator's wish to add or remove a server stands for this long after each request.
const WANTED_FOR: Duration = Duration::from_millis(500);
/// A probe that has not come back by then is taken for lost.
const PROBE_LOST: Duration = Duration::from_millis(1500);
/// A probe that takes longer counts as failing.
const PROBE_SLOW: Duration = Duration::from_millis(300);
/// How long an unexpected process must answer at an address before that is no passing mistake.
const LASTING: Duration = Duration::from_secs(3);

/// The probing of one address.
#[derive(Debug, Default)]
struct Target {
    next: Awake,
    waiting_since: Option<Awake>,
    /// The last result, with the server that the map had there when that probe began.
    last: Option<(Option<ServerId>, Probed)>,
    /// When the probe that gave the last result began.
    asked: Moment,
    /// Since when the same process has answered.
    since: Awake,
    /// Why the process that answers may not leave.
    refusal: Option<Refusal>,
    /// The last probe claimed the region, if it was nobody's.
    claimed: bool,
    /// The process that answers has been told that it is not needed.
    released: bool,
    inquiry: Option<Inquiry>,
}

/// What the process that answers has asked about the pool.
#[derive(Debug)]
enum Inquiry {
    Open {
        question: u64,
        asked: Moment,
    },
    /// The next probe carries it.
    Answered(Readiness),
}

impl Target {
    /// The incarnation that answered last.
    fn found(&self) -> Option<u64> {
        match self.last? {
            (_, Probed::Found { incarnation, .. }) => Some(incarnation),
            _ => None,
        }
    }

    /// The map's server at this address, if it answered last, and at the socket that the map has for it.
    fn as_mapped(&self, address: &str, view: View) -> Option<ServerId> {
        let (Some(id), Probed::Found { incarnation, resolved, .. }) = self.last? else {
            return None;
        };
        let row = view.map.servers.get(&id)?;
        let has_stayed = resolved.is_none_or(|socket| view.state.sockets.get(&id) == Some(&socket));
        (row.incarnation == incarnation && row.address == address && has_stayed).then_some(id)
    }

    fn has_lasted(&self, view: View) -> bool {
        view.awake - self.since >= LASTING
    }

    fn notice(&self, view: View) -> Option<(u64, Notice)> {
        let (_, Probed::Found { incarnation, region_bytes, leaving, .. }) = self.last? else {
            return None;
        };
        if view.state.is_useless(incarnation, region_bytes) {
            return Some((incarnation, Notice::Released));
        }
        let refusal = self.refusal.as_ref().map(Refusal::to_string);
        leaving.then(|| (incarnation, Notice::Refusal(refusal.unwrap_or_default())))
    }

    fn take_answer(&mut self) -> Option<(u64, Readiness)> {
        match self.inquiry.take_if(|it| matches!(it, Inquiry::Answered(_)))? {
            Inquiry::Answered(answer) => self.found().zip(Some(answer)),
            Inquiry::Open { .. } => None,
        }
    }

    /// Whether whatever is at this removed address is known to need no more from the cluster.
    fn is_settled(&self, view: View) -> bool {
        match self.last {
            None | Some((_, Probed::Unreachable)) => false,
            _ => self.released || !self.found().is_some_and(|it| view.state.has_had(it)),
        }
    }

    /// Whether a process that is newer than it answers in place of a server, and if so,
    /// whether it does at the very socket where the server did.
    fn successor(&self, id: ServerId, view: View) -> Option<Successor> {
        let (known, Probed::Found { incarnation, resolved, .. }) = self.last? else { return None };
        let home = view.state.sockets.get(&id);
        let place = if resolved.is_none_or(|socket| home == Some(&socket)) {
            Successor::SamePlace
        } else {
            Successor::Elsewhere
        };
        if known != Some(id) {
            return None;
        }
        // A server with two addresses may have joined again under the other. A wrong route to a later
        // member looks just the same, so that is never proof enough to give last replicas up.
        let has_rejoined =
            place == Successor::SamePlace && view.state.server_with(incarnation) > known;
        has_rejoined
            .then_some(Successor::Elsewhere)
            .or((!view.state.has_had(incarnation)).then_some(place))
    }

    /// Whether to give up the map's server at this address. That cannot be undone, so the more it
    /// would cost to be wrong, the more evidence it takes.
    fn shows_gone(&self, id: ServerId, view: View) -> bool {
        let Some(successor) = self.successor(id, view).filter(|_| !view.map.servers[&id].up) else {
            return false;
        };
        match (successor, view.state.last_replicas(id)) {
            (Successor::Elsewhere, _) if view.is_forked => false,
            (Successor::SamePlace, 0) => true,
            (Successor::SamePlace, _) | (Successor::Elsewhere, 0) => self.has_lasted(view),
            (Successor::Elsewhere, _) => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Successor {
    SamePlace,
    Elsewhere,
}

#[derive(Debug, Default)]
pub(crate) struct Probes {
    targets: BTreeMap<String, Target>,
    /// Addresses that operators are asking to add, and until when. The log gets one only together
    /// with its server, so a request that fails leaves nothing behind.
    wanted: BTreeMap<String, Awake>,
    /// Servers that operators are asking to remove: since when, and until when that request stands.
    removals: BTreeMap<ServerId, (Moment, Awake)>,
    /// The same for addresses that they are asking to add, and to which there is an objection.
    appeals: BTreeMap<String, (Moment, Awake)>,
}

impl Probes {
    /// Every server is to be probed soon after `called`.
    pub fn probe(&mut self, called: Moment, view: View, out: &mut Vec<Output>) {
        let roster = &view.state.roster;
        self.removals.retain(|_, (_, until)| view.awake < *until);
        self.appeals.retain(|_, (_, until)| view.awake < *until);
        self.wanted.retain(|address, until| view.awake < *until && !roster.watches(address));
        let addresses = || roster.addresses.keys().chain(self.wanted.keys());
        if !self.targets.keys().eq(addresses()) {
            self.targets
                .retain(|at, _| roster.addresses.contains_key(at) || self.wanted.contains_key(at));
            addresses().for_each(|address| _ = self.targets.entry(address.clone()).or_default());
        }
        let slack = (STEADY_GAP * self.targets.len() as u32).saturating_sub(PROBE_EVERY);
        for (address, target) in &mut self.targets {
            let is_used = |id| view.map.servers[&id].up && view.group.uses(id) != Some(false);
            if view.awake < target.next + slack
                && target.asked >= called
                && target.inquiry.is_none()
                && target.as_mapped(address, view).is_some_and(is_used)
            {
                continue;
            }
            let is_sought = roster.watches(address) || self.wanted.contains_key(address);
            let is_owed =
                target.found().is_some() || view.awake >= target.next + PROBE_REMOVED_EVERY;
            if !is_sought && (target.is_settled(view) || !is_owed) {
                continue;
            }
            let known = view.state.server_at(address);
            // A process that answers by mistake may be meant for another cluster.
            let claims = is_sought && known.is_none_or(|id| target.shows_gone(id, view));
            let is_awaited = known.is_some() && target.asked < called
                || matches!(target.inquiry, Some(Inquiry::Answered(_)));
            let hurries = target.waiting_since.is_none()
                && (claims && !target.claimed
                    || is_awaited && view.now - target.asked >= HURRIED_GAP);
            if hurries || view.awake >= target.next {
                target.next = view.awake + PROBE_LOST;
                target.waiting_since.get_or_insert(view.awake);
                out.push(Output::Probe(Probe {
                    address: address.clone(),
                    cluster: view.map.settings.cluster,
                    claims,
                    known,
                    began: view.now,
                    notice: target.notice(view),
                    answer: target.take_answer(),
                }));
            }
        }
    }

    /// An operator asks to add the server at this address, which is not watched.
    pub fn want(&mut self, address: String, view: View) {
        if self.wanted.insert(address.clone(), view.awake + WANTED_FOR).is_none() {
            // What an earlier probe found there may be long out of date.
            self.targets.remove(&address);
        }
    }

    /// An operator's request to add this address has met an objection. Returns whether that comes from
    /// a probe that began after the request, since the server may have restarted just before.
    pub fn has_looked_again(&mut self, address: &str, view: View) -> bool {
        let since = self.appeals.remove(address).map_or(view.now, |(since, _)| since);
        let is_fresh = self.targets.get(address).is_some_and(|target| target.asked > since);
        if !is_fresh {
            self.appeals.insert(address.to_owned(), (since, view.awake + WANTED_FOR));
        }
        is_fresh
    }

    /// Returns the server that answered, if it is in the map and wants to leave.
    pub fn probed(&mut self, probe: Probe, result: Probed, view: View) -> Option<ServerId> {
        let target = self.targets.get_mut(&probe.address)?;
        let (before, is_first) = (target.found(), target.last.is_none());
        (target.last, target.claimed) = (Some((probe.known, result)), probe.claims);
        target.asked = probe.began;
        (target.next, target.waiting_since) = (view.awake + PROBE_EVERY, None);
        if target.found() != before {
            // The first result may only confirm what earlier leaders have seen.
            let sighted = view.ages.sightings.get(&probe.address);
            let sighted = sighted.filter(|it| is_first && Some(it.value) == target.found());
            let since = sighted.map_or(view.awake, |it| taken_over(it.since, LASTING, view.awake));
            (target.since, target.refusal, target.inquiry) = (since, None, None);
        }
        let Probed::Found { incarnation, leaving, question, .. } = result else { return None };
        let new = question.map(|question| Inquiry::Open { question, asked: view.now });
        target.inquiry = target.inquiry.take().or(new);
        target.released = probe.notice == Some((incarnation, Notice::Released));
        view.state.server_with(incarnation).filter(|_| leaving)
    }

    /// Notes why the server at this address may not leave, or that it may, for the next probe to say.
    pub fn tell(&mut self, address: &str, refusal: Option<Refusal>) {
        if let Some(target) = self.targets.get_mut(address) {
            target.refusal = refusal;
        }
    }

    /// The address and incarnation of each server that waits for an answer about the pool, and when it
    /// was heard to ask.
    pub fn questions(&self) -> Vec<(String, u64, Moment)> {
        let open = |(address, target): (&String, &Target)| match target.inquiry {
            Some(Inquiry::Open { asked, .. }) => Some((address.clone(), target.found()?, asked)),
            _ => None,
        };
        self.targets.iter().filter_map(open).collect()
    }

    pub fn answer(&mut self, address: &str, objection: Option<String>) {
        if let Some(target) = self.targets.get_mut(address)
            && let Some(Inquiry::Open { question, .. }) = target.inquiry
        {
            target.inquiry = Some(Inquiry::Answered(Readiness { question, objection }));
        }
    }

    /// Whether the last probe missed this server, or found that it has been told to stop.
    pub fn is_going(&self, id: ServerId, view: View) -> bool {
        let row = &view.map.servers[&id];
        let last = self.targets.get(&row.address).and_then(|target| target.last);
        last.is_some_and(|(_, result)| {
            !matches!(result, Probed::Found { incarnation, leaving: false, .. } if incarnation == row.incarnation)
        })
    }

    /// Whether the process that answered last at this address has been told to stop.
    pub fn is_leaving(&self, address: &str) -> bool {
        let last = self.targets.get(address).and_then(|target| target.last);
        matches!(last, Some((_, Probed::Found { leaving: true, .. })))
    }

    /// Why the server that answers at an address is not in the map, if there is a lasting reason.
    pub fn objection(&self, address: &str, view: View) -> Option<&'static str> {
        let target = self.targets.get(address)?;
        if let Some(id) = view.state.server_at(address) {
            return self.may_be_elsewhere(id, view).then_some(if view.is_forked {
                "the name leads to a new address, and the server that had it holds last replicas; if that \
                 one is off for good, start an empty one at its IP address and port, or if no server has \
                 kept its data, start all processes again, the coordinators with empty folders, and run \
                 `hotshard restore` or `hotshard load`"
            } else {
                "the name may lead to the wrong host, and the server that had it holds last replicas; \
                 if that one is gone for good, run `hotshard remove --lose-data`, then `hotshard add`"
            });
        }
        match target.last? {
            (_, Probed::Clockless) => Some(
                "it is of release 0.2.0 or earlier, and shows no clock; start a newer one in its place",
            ),
            (_, Probed::Foreign) => Some("another cluster has claimed it"),
            (None, Probed::Found { incarnation, .. })
                if self.strayed(incarnation, view).is_some() =>
            {
                None
            }
            (None, Probed::Found { incarnation, region_bytes, .. }) => {
                view.state.objection(incarnation, region_bytes)
            }
            _ => None,
        }
    }

    /// Nothing while the server does not answer.
    pub fn release(&self, row: &hotshard_map::Server) -> Option<hotshard_wire::Release> {
        match self.targets.get(&row.address)?.last? {
            (_, Probed::Found { incarnation, release, .. }) if incarnation == row.incarnation => {
                Some(release)
            }
            _ => None,
        }
    }

    /// Whether this server is kept for its last replicas, though another process answers at its address.
    pub fn may_be_elsewhere(&self, id: ServerId, view: View) -> bool {
        let row = &view.map.servers[&id];
        let successor = self.targets.get(&row.address).and_then(|it| it.successor(id, view));
        successor == Some(Successor::Elsewhere) && !row.up && view.state.last_replicas(id) > 0
    }

    /// Whether the probe does not reach this server at its address.
    pub fn failing(&self, id: ServerId, view: View) -> bool {
        let row = &view.map.servers[&id];
        self.targets.get(&row.address).is_some_and(|target| {
            target.waiting_since.is_some_and(|since| view.awake - since > PROBE_SLOW)
                || (target.last.is_some() && target.found() != Some(row.incarnation))
        })
    }

    /// Whether the last probe found nothing at this server's address, or a process that replaced it.
    pub fn is_unreachable(&self, id: ServerId, view: View) -> bool {
        self.targets.get(&view.map.servers[&id].address).is_some_and(|target| {
            target.last == Some((Some(id), Probed::Unreachable))
                || target.successor(id, view) == Some(Successor::SamePlace)
        })
    }

    /// An operator asks to remove this server. Returns whether all the others that are up have
    /// answered since the first request, so that their replicas can be counted on.
    pub fn others_confirm(&mut self, id: ServerId, view: View) -> bool {
        let (since, until) = self.removals.entry(id).or_insert_with(|| {
            let idle = self.targets.values_mut().filter(|target| target.waiting_since.is_none());
            idle.for_each(|target| target.next = view.awake);
            (view.now, view.awake)
        });
        *until = view.awake + WANTED_FOR;
        let span = view.now - *since;
        let mut others = view.map.servers.iter().filter(|(other, row)| row.up && **other != id);
        others.all(|(other, _)| self.confirms(*other, span, view))
    }

    /// Succeeds if every server that is up has answered a probe that began no longer than `span` ago.
    pub fn confirm(&self, span: Duration, view: View) -> Result<(), Refusal> {
        let silent = self.silent(span, view);
        if silent.is_empty() { Ok(()) } else { Err(Refusal::Unconfirmed(silent)) }
    }

    /// The addresses of those that have not.
    pub fn silent(&self, span: Duration, view: View) -> Vec<String> {
        let up = view.map.servers.iter().filter(|(_, row)| row.up);
        let silent = up.filter(|(id, _)| !self.confirms(**id, span, view));
        silent.map(|(_, row)| row.address.clone()).collect()
    }

    /// Whether this server has answered a probe that began no longer than `span` ago, and no other since.
    pub fn confirms(&self, id: ServerId, span: Duration, view: View) -> bool {
        let target = self.targets.get(&view.map.servers[&id].address);
        target.is_some_and(|target| target.last.is_some() && target.asked + span >= view.now)
            && !self.failing(id, view)
    }

    /// The map's server with this incarnation, if its own address no longer leads to it.
    fn strayed(&self, incarnation: u64, view: View) -> Option<ServerId> {
        view.state.server_with(incarnation).filter(|id| self.failing(*id, view))
    }

    pub(super) fn decide(&self, view: View, steps: &mut Vec<Step>) {
        let roster = &view.state.roster;
        if let Some(new) = view.config.servers.iter().find(|a| !roster.addresses.contains_key(*a)) {
            steps.push(Step::Watch {
                address: new.clone(),
                watched: true,
                revision: roster.revision,
            });
        }
        let is_news = |(address, target): &(&String, &Target)| {
            target.as_mapped(address, view).is_none() || view.state.sightings.contains_key(*address)
        };
        let news = Vec::from_iter(self.targets.iter().filter(is_news));
        for (address, target) in news.iter().filter(|(it, _)| roster.watches(it)) {
            self.follow(address, target, view, steps);
        }
        Self::note_sightings(&news, view, steps);
        for (address, target) in self.targets.iter().filter(|(it, _)| self.wanted.contains_key(*it))
        {
            if target.claimed && target.found().is_some() && self.objection(address, view).is_none()
            {
                let revision = roster.revision;
                steps.push(Step::Watch { address: address.clone(), watched: true, revision });
                self.follow(address, target, view, steps);
            }
        }
    }

    /// Keeps the log's list of unexpected processes true, so that the next leader need not time them anew.
    fn note_sightings(targets: &[(&String, &Target)], view: View, steps: &mut Vec<Step>) {
        let state = &view.state;
        for &(address, target) in targets.iter().filter(|(_, it)| it.last.is_some()) {
            let own = state.server_at(address).map(|id| view.map.servers[&id].incarnation);
            let is_unexpected = |found: &u64| match own {
                Some(own) => own != *found,
                None => state.roster.watches(address) && state.server_with(*found).is_some(),
            };
            let incarnation = target.found().filter(is_unexpected);
            if state.sightings.get(address) != incarnation.as_ref() {
                steps.push(Step::Sight { address: address.clone(), incarnation });
            }
        }
    }

    /// What the last probe of an address calls for.
    fn follow(&self, address: &str, target: &Target, view: View, steps: &mut Vec<Step>) {
        let Some((_, Probed::Found { incarnation, region_bytes, resolved, rack, .. })) =
            target.last
        else {
            return;
        };
        let own = view
            .state
            .server_with(incarnation)
            .filter(|id| view.map.servers[id].address == address);
        if let Some((server, socket)) = own.zip(resolved)
            && view.state.sockets.get(&server) != Some(&socket)
        {
            steps.push(Step::Locate { server, socket });
        }
        if let Some(server) = self.strayed(incarnation, view) {
            let from = &view.map.servers[&server].address;
            if from != address && target.has_lasted(view) {
                warn!(%server, ?from, to = ?address, "a memory server has another address");
                steps.push(Step::Readdress { server, from: from.clone(), to: address.to_owned() });
            }
            return;
        }
        if !target.claimed {
            return;
        }
        if let Some(server) = view.state.server_at(address) {
            let own = Some(view.map.servers[&server].incarnation);
            if !target.shows_gone(server, view) || self.targets.values().any(|it| it.found() == own)
            {
                return;
            }
            warn!(%server, ?address, "a memory server has restarted and lost its replicas");
            steps.push(Step::ServerGone(server));
            // If only its name has moved on, it may come back, and must then hear that it can stop.
            let home = view.state.sockets.get(&server).filter(|it| Some(**it) != resolved);
            let home = home.map(ToString::to_string).filter(|it| !view.state.roster.watches(it));
            let revision = view.state.roster.revision;
            steps.extend(home.map(|address| Step::Watch { address, watched: false, revision }));
        }
        if view.state.objection(incarnation, region_bytes).is_none() {
            info!(?address, region_bytes, "adding a memory server");
            steps.push(Step::AddServer { address: address.to_owned(), incarnation, region_bytes });
            steps.extend(rack.map(|to| Step::Label { incarnation, from: None, to }));
        }
    }
}
