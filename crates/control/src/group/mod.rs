//! The group: the members that reach one another, the servers in use, the leader and a majority of
//! the coordinators. Only they are given work, and whoever drops out of it is relieved of its work.
//!
//! Every coordinator works out the group that it would have as the leader. So a new leader need not
//! wait for evidence, and a leader can tell when another would do better.

mod choice;
mod search;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::time::{LEASE, RENEWAL};
use hotshard_map::{PING, Reach, SUSPECT, Space};

use crate::State;
use crate::clock::{Awake, Streak, TICK};
use crate::judge::{Judge, Means, Testimony};
use crate::leases::Leases;
use crate::standing::{Damage, Standing, Worth};
use crate::state::Kind;
use crate::stock::Stock;
use choice::Choice;
use search::{Candidate, Servers};

/// A review goes over all members several times, so reviews are this far apart for each, and half a tick at least.
const REVIEW_GAP: Duration = Duration::from_micros(50);
/// How long a member stays out of the group before it is left out.
const CONFIRM: Duration = Duration::from_millis(500);
/// The same for one that is cut from a peer or from the pool. Its shards are stalled meanwhile, and
/// their next steward may be cut off in turn.
const CONFIRM_STALL: Duration = Duration::from_millis(350);
/// Links that heal together are all in use again this long after the first. A node gives an attempt
/// to connect 700 ms, pauses for 100 ms, and says so in its next report.
const REDIAL: Duration = Duration::from_millis(900);
/// The longest that a member is excused for missing a server that others keep losing and regaining.
const SWAMPED: Duration = Duration::from_secs(5);
/// How long a better arrangement must last before one that works is given up for it.
pub(crate) const LASTING: Duration = REDIAL.saturating_add(CONFIRM);
/// How long another coordinator must have a better standing to be offered the lead. All hear of a
/// change within two renewals.
pub(crate) const OUTDONE: Duration = RENEWAL.saturating_mul(2);

// All links that were cut together are suspected before anyone is left out for the first of them.
const _: () = assert!(CONFIRM_STALL.as_millis() > PING.as_millis() + RENEWAL.as_millis());
// One renewal does not carry a member through its trial.
const _: () = assert!(CONFIRM.as_millis() > SUSPECT.as_millis());
// The lead changes hands before the old leader evicts those that it cannot hear.
const _: () = assert!(OUTDONE.as_millis() < CONFIRM.as_millis());
// Two cuts in a row leave a quarter of a second each for the report and the recovery.
const _: () = assert!(2 * (SUSPECT.as_millis() + CONFIRM_STALL.as_millis()) <= 1500);
// Suspicion, its report, its confirmation and the lease leave a quarter of 2 s for the recovery.
const _: () = assert!(
    SUSPECT.as_millis() + RENEWAL.as_millis() + CONFIRM.as_millis() + LEASE.as_millis() <= 1500
);

/// Why a member is not in the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// It has not said yet what it reaches.
    New,
    /// No coordinator hears it. Its lease decides its fate.
    Silent,
    Leader,
    Coordinators,
    Server(ServerId),
    Peer(Incarnation),
    /// No member that could take shards is in reach.
    NoSteward,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::New => write!(f, "it has not said what it reaches"),
            Self::Silent => write!(f, "no coordinator hears it"),
            Self::Leader => write!(f, "it is cut from the leading coordinator"),
            Self::Coordinators => write!(f, "it is cut from most coordinators"),
            Self::Server(id) => write!(f, "it is cut from memory server {id}"),
            Self::Peer(id) => write!(f, "it is cut from node {id}"),
            Self::NoSteward => write!(f, "no node that takes shards is in reach"),
        }
    }
}

/// What is known of one member.
#[derive(Debug, Default)]
struct Entry {
    address: String,
    is_steward: bool,
    has_shards: bool,
    reach: Option<(Awake, Reach)>,
    /// The servers that it missed in the report before that one.
    missed_before: Vec<ServerId>,
    /// See [`Leases::grace`].
    grace: Duration,
    is_incumbent: bool,
    /// Since when it has been out of the group without a break, and the present reason.
    out: Option<(Awake, Reason)>,
    is_left_out: bool,
    /// It regained a peer while it was left out, and its other links may take until then to follow.
    redials_until: Awake,
    /// It misses several servers that the group uses, and has under two left to append to.
    is_cut_from_pool: bool,
    /// Until when it gets no work, because coordinators have only just begun to hear it again. That
    /// may be old renewals, which a healed link delivers although the node has long closed it.
    on_trial_until: Option<Awake>,
}

impl Entry {
    fn is_in(&self) -> bool {
        self.out.is_none() && self.on_trial_until.is_none()
    }

    fn is_guest(&self) -> bool {
        self.reach.as_ref().is_some_and(|(_, reach)| reach.is_guest)
    }

    fn missed(&self) -> &[ServerId] {
        self.reach.as_ref().map_or(&[], |(_, reach)| &reach.silent_servers)
    }

    /// The longest that it has recently been too busy, or too paused, to attend to its links.
    fn stall(&self, now: Awake) -> Duration {
        let stall = |(at, reach): &(Awake, Reach)| reach.stall.max(now - (*at + RENEWAL));
        self.reach.as_ref().map_or(Duration::ZERO, stall)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Group {
    /// The members that are not being evicted, as of the last review.
    entries: BTreeMap<Incarnation, Entry>,
    pub judge: Judge,
    /// The server that the group does without only because it is late.
    set_aside: Option<ServerId>,
    choice: Choice,
    /// The servers that the group does without. `None` while there is no group.
    unused: Option<Servers>,
    /// Those that the map has as down.
    down: Servers,
    /// Until when nobody is left out, because there was no group and links are coming back.
    healing_until: Awake,
    /// Until when nobody is left out for missing a server. Another member has just regained it, so
    /// it is coming back, or is so swamped that it answers each in turn.
    returning_until: BTreeMap<(ServerId, Incarnation), Awake>,
    could_be_larger: Streak,
    standing: Standing,
    /// For how long another coordinator has had a better standing.
    outdone: Streak,
    successors: Vec<u64>,
    next_review: Awake,
}

impl Group {
    pub fn told(&mut self, from: Incarnation, reach: Reach, now: Awake) {
        let is_back = |peer| self.entries.contains_key(peer) && !reach.silent_peers.contains(peer);
        let has_regained = self.left_out(from).is_some()
            && self.reach(from).is_some_and(|last| last.silent_peers.iter().any(is_back));
        let Some(entry) = self.entries.get_mut(&from) else { return };
        if has_regained {
            entry.redials_until = now + REDIAL;
        }
        let missed = entry.reach.take().map(|(_, last)| last.silent_servers).unwrap_or_default();
        // Every node drops its link to a server that goes down, and may miss it for one report.
        let was_lost = |id: &&ServerId| !self.down.contains(id) || entry.missed_before.contains(id);
        let regained =
            missed.iter().filter(was_lost).filter(|id| !reach.silent_servers.contains(id));
        self.returning_until.extend(regained.map(|id| ((*id, from), now + LASTING)));
        (entry.missed_before, entry.reach) = (missed, Some((now, reach)));
    }

    pub fn exists(&self) -> bool {
        self.unused.is_some()
    }

    pub fn has(&self, id: Incarnation) -> bool {
        self.entries.get(&id).is_some_and(Entry::is_in)
    }

    /// The members to give work to. While there is no group, or all its stewards are on trial, those of
    /// the last one are the best guess.
    pub fn fit(&self) -> impl Iterator<Item = Incarnation> {
        let tests: [fn(&Entry) -> bool; 3] = [
            Entry::is_in,
            |entry| entry.is_incumbent && entry.on_trial_until.is_none(),
            |entry| entry.is_incumbent,
        ];
        let stewards = || self.entries.values().filter(|entry| entry.is_steward);
        let is_fit = tests.into_iter().find(|test| stewards().any(test)).unwrap_or(tests[2]);
        let fit =
            self.entries.iter().filter(move |(id, entry)| is_fit(entry) && !self.relieves(**id));
        fit.map(|(id, _)| *id)
    }

    /// Whether a member is to give up its work because it is late, or keeps failing.
    pub fn relieves(&self, id: Incarnation) -> bool {
        self.judge.relieves(id)
    }

    /// Whether the group does without a server because it is late.
    pub fn sets_aside(&self, server: ServerId) -> bool {
        self.set_aside == Some(server)
    }

    /// Why a member is out of the group, if that is beyond doubt.
    pub fn left_out(&self, id: Incarnation) -> Option<Reason> {
        self.entries.get(&id).filter(|entry| entry.is_left_out)?.out.map(|(_, reason)| reason)
    }

    /// Why a member cannot serve, if it is left out or has long had no lease. Nobody is left out while there is no group.
    pub fn hindrance(&self, id: Incarnation, now: Awake) -> Option<Reason> {
        let (since, reason) = self.entries.get(&id)?.out?;
        let has_no_lease = reason == Reason::Coordinators && now - since >= LASTING;
        self.left_out(id).or(has_no_lease.then_some(reason))
    }

    /// Whether a member is left out only for links that relays stand in for. It can then hand its shards over.
    pub fn steps_aside(&self, id: Incarnation) -> bool {
        let is_lost = |one, other| {
            let lacks =
                |it: &Reach| it.silent_peers.contains(&other) && !it.relayed_peers.contains(&other);
            self.reach(one).is_some_and(lacks)
        };
        let mut group = self.entries.iter().filter(|(_, entry)| entry.out.is_none());
        matches!(self.left_out(id), Some(Reason::Peer(_)))
            && !group.any(|(peer, _)| is_lost(id, *peer) || is_lost(*peer, id))
    }

    /// Whether a member says that it can do no work in the pool, though others can.
    pub fn is_cut_from_pool(&self, id: Incarnation) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_cut_from_pool)
    }

    /// Whether it is beyond doubt who is in the group.
    pub fn is_settled(&self) -> bool {
        self.exists() && self.entries.values().all(|entry| entry.out.is_none() || entry.is_left_out)
    }

    pub fn reach(&self, id: Incarnation) -> Option<&Reach> {
        self.entries.get(&id)?.reach.as_ref().map(|(_, reach)| reach)
    }

    /// Whether the group wants a server up, if there is a group.
    pub fn uses(&self, server: ServerId) -> Option<bool> {
        self.unused.as_ref().map(|unused| !unused.contains(&server))
    }

    /// How many incumbents miss a server, of those that the coordinators hear.
    pub fn missing(&self, server: ServerId) -> usize {
        let counts = |entry: &&Entry| {
            entry.is_incumbent
                && matches!(entry.out, None | Some((_, Reason::Server(_) | Reason::Peer(_))))
        };
        let reaches = self.entries.values().filter(counts).filter_map(|one| one.reach.as_ref());
        reaches.filter(|(_, reach)| reach.silent_servers.contains(&server)).count()
    }

    /// Whether any member has just said that a server answers it.
    pub fn anyone_hears(&self, server: ServerId, now: Awake) -> bool {
        let mut reaches = self.entries.values().filter_map(|entry| entry.reach.as_ref());
        reaches.any(|(at, reach)| {
            now - *at <= RENEWAL + TICK && !reach.silent_servers.contains(&server)
        })
    }

    /// Whether a member has only just regained a server, as one after another does while it is swamped.
    pub fn just_regained(&self, server: ServerId, now: Awake) -> bool {
        let mut all = self.returning_until.iter();
        all.any(|((id, _), until)| *id == server && now + LASTING < *until + SUSPECT)
    }

    pub fn guests(&self) -> usize {
        self.entries.values().filter(|entry| entry.is_guest()).count()
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// Whether another coordinator has a better standing, for however short a time.
    pub fn has_rival(&self) -> bool {
        self.outdone.holds()
    }

    /// The coordinators that should lead instead of this one, the best first.
    pub fn successors(&self) -> &[u64] {
        &self.successors
    }

    pub fn review(
        &mut self,
        state: &State,
        stock: &Stock,
        leases: &Leases,
        leading: bool,
        now: Awake,
    ) {
        self.follow(state, leading, now);
        if now < self.next_review {
            return;
        }
        self.next_review = now + (REVIEW_GAP * self.entries.len() as u32).max(TICK / 2);
        let mut out: BTreeMap<Incarnation, Reason> = (self.entries.iter())
            .filter_map(|(&id, entry)| Some((id, unheard(id, entry, leases, now)?)))
            .collect();
        // A node keeps its address through its lives, so its rejoining breaks no tie another way.
        let mut ids: Vec<Incarnation> =
            self.entries.keys().copied().filter(|id| !out.contains_key(id)).collect();
        ids.sort_by_key(|id| &self.entries[id].address);
        let guests = Vec::from_iter(ids.extract_if(.., |id| self.entries[id].is_guest()));
        let testimonies = Vec::from_iter(ids.iter().filter_map(|&id| {
            let entry = &self.entries[&id];
            Some(Testimony { id, reach: &entry.reach.as_ref()?.1, has_shards: entry.has_shards })
        }));
        self.judge.hear(&testimonies, |id| self.entries[&id].out.is_none(), state, now);
        let places = self.select(&ids, state, stock, now);
        out.extend(ids.iter().zip(places).filter_map(|(id, reason)| Some((*id, reason?))));
        ids.retain(|id| !out.contains_key(id) && self.entries[id].is_steward);
        out.extend(guests.into_iter().filter_map(|id| Some((id, self.guest_lacks(id, &ids)?))));
        let used: Option<Servers> = (self.unused.as_ref()).map(|unused| {
            state.map.servers.keys().filter(|id| !unused.contains(id)).copied().collect()
        });
        for (id, entry) in &mut self.entries {
            entry.grace = leases.grace(*id);
            // One that wakes from a pause is not heard everywhere in the same instant.
            let before = entry.out.filter(|(_, reason)| *reason != Reason::Silent);
            let since = before.map_or(now, |(since, _)| since);
            entry.out = out.get(id).map(|reason| (since, *reason));
            entry.is_cut_from_pool = used.as_ref().is_some_and(|used| {
                let missed = entry.missed().iter().filter(|id| used.contains(id)).count();
                missed >= 2 && used.len() < missed + 2
            });
        }
        self.confirm(now);
        let can_take = |id| self.entries[&id].is_in() && state.map.members[&id].takes_shards();
        self.judge.rule_on_members(can_take, now);
        self.standing.callers = leases.callers();
        self.compare(leases, now);
    }

    fn follow(&mut self, state: &State, leading: bool, now: Awake) {
        self.judge.follow(state);
        self.entries.retain(|id, _| state.may_propose(*id));
        for (id, member) in state.map.members.iter().filter(|(id, _)| state.may_propose(**id)) {
            let (address, has_shards) =
                (&member.applicant.address, state.holding(*id).shards() > 0);
            let entry = self.entries.entry(*id).or_insert_with(|| Entry {
                address: address.clone(),
                is_steward: member.applicant.index_budget > 0,
                out: Some((now, Reason::New)),
                is_incumbent: has_shards,
                ..Entry::default()
            });
            entry.has_shards = has_shards;
            // Only the leader's verdicts are carried out, and the map shows what they were.
            entry.is_incumbent = entry.is_incumbent || !leading && has_shards;
        }
    }

    /// A guest has no say in the choice. It is in if it reaches the `stewards` and servers chosen.
    fn guest_lacks(&self, id: Incarnation, stewards: &[Incarnation]) -> Option<Reason> {
        let Some(unused) = &self.unused else { return Some(Reason::NoSteward) };
        let server = self.reach(id)?.silent_servers.iter().find(|server| !unused.contains(server));
        let misses =
            |one, other| self.reach(one).is_some_and(|it| it.silent_peers.contains(&other));
        let peer = stewards.iter().find(|steward| misses(id, **steward) || misses(**steward, id));
        server.copied().map(Reason::Server).or(peer.copied().map(Reason::Peer))
    }

    /// Until when a member is excused for missing a server. Its own regaining of it is no excuse.
    fn excused_until(&self, id: Incarnation, server: ServerId) -> Awake {
        let all = self.returning_until.iter().filter(|((it, by), _)| *it == server && *by != id);
        all.map(|(_, until)| *until).max().unwrap_or_default()
    }

    fn candidates(&self, ids: &[Incarnation], state: &State) -> Vec<Candidate> {
        let reach = |id| self.reach(id).expect("a member that has not told its reach is out");
        let servers = &state.map.servers;
        let candidate = |&id: &Incarnation| Candidate {
            is_steward: self.entries[&id].is_steward,
            is_incumbent: self.entries[&id].is_incumbent,
            misses: (reach(id).silent_servers.iter().copied())
                .filter(|server| servers.contains_key(server))
                .collect(),
            ..Candidate::default()
        };
        let mut all: Vec<Candidate> = ids.iter().map(candidate).collect();
        let places: BTreeMap<Incarnation, usize> = ids.iter().copied().zip(0..).collect();
        for (at, id) in ids.iter().enumerate() {
            for &other in reach(*id).silent_peers.iter().filter_map(|peer| places.get(peer)) {
                if other != at && (all[at].is_steward || all[other].is_steward) {
                    all[at].cut_from.insert(other);
                    all[other].cut_from.insert(at);
                }
            }
        }
        all
    }

    /// Applies the rule to the members that are heard, and says for each why it is out, if it is.
    fn select(
        &mut self,
        ids: &[Incarnation],
        state: &State,
        stock: &Stock,
        now: Awake,
    ) -> Vec<Option<Reason>> {
        self.choice.update(self.candidates(ids, state));
        let servers = &state.map.servers;
        self.down = servers.iter().filter(|(_, row)| !row.up).map(|(id, _)| *id).collect();
        let Some((mut unused, mut largest)) =
            self.choice.choose(&self.down, |down| damage(down, state))
        else {
            (self.unused, self.standing.service, self.set_aside) = Default::default();
            self.healing_until = now + LASTING;
            return vec![Some(Reason::NoSteward); ids.len()];
        };
        self.returning_until.retain(|_, until| now < *until);

        let mut group = self.choice.gather(&unused, true);
        // A search that was cut short may have found fewer than the incumbents.
        let worth = Worth::of(&largest, &unused).max(Worth::of(&group, &unused));
        self.standing.service = Some((Reverse(damage(&unused, state)), worth));
        // This has no part in the standing, or a coordinator that has yet to find it out would seem better.
        let aside = self.set_aside;
        let means = |late| means_without(late, aside == Some(late), &unused, state, stock);
        self.set_aside = self.judge.rule_on_servers(means, state, now);
        if let Some(late) = self.set_aside {
            unused.insert(late);
            (group, largest) =
                (self.choice.gather(&unused, true), self.choice.gather(&unused, false));
        }
        // Those that it displaces are left out only after their confirmation, which counts towards this.
        let lasting = LASTING - CONFIRM_STALL;
        if self.could_be_larger.lasted(largest.len() > group.len(), lasting, now) {
            group = largest;
            self.entries.values_mut().for_each(|entry| entry.is_incumbent = false);
        }
        group.sort_unstable();
        let reason = |(one, id): (&Candidate, &Incarnation)| {
            let missed = one.misses.difference(&unused).copied();
            let server = missed.min_by_key(|server| self.excused_until(*id, *server));
            let peers = one.cut_from.iter().filter(|at| group.binary_search(at).is_ok());
            let peer = peers.map(|at| ids[*at]).min_by_key(|id| self.entries[id].stall(now));
            server.map(Reason::Server).or(peer.map(Reason::Peer))
        };
        let reasons = self.choice.all.iter().zip(ids).map(reason).collect();
        self.unused = Some(unused);
        reasons
    }

    /// Leaves out those whose time is up. The members of that moment are then the incumbents, so
    /// that the going of the others cannot change the verdict.
    fn confirm(&mut self, now: Awake) {
        let is_due = |id: &Incarnation| self.due(*id, now).is_some_and(|due| now >= due);
        let due: Vec<bool> = self.entries.keys().map(is_due).collect();
        let settles = self.entries.values().zip(&due).any(|(one, due)| *due && one.is_incumbent);
        for (entry, due) in self.entries.values_mut().zip(due) {
            entry.is_left_out = due;
            entry.on_trial_until.take_if(|until| now >= *until);
            if let Some((since, Reason::Leader | Reason::Coordinators)) = entry.out
                && (now - since >= CONFIRM && !entry.is_incumbent)
            {
                entry.on_trial_until = Some(now + CONFIRM);
            }
            let stays = entry.out.is_none() || entry.is_incumbent && !settles;
            entry.is_incumbent = stays && !entry.is_guest();
        }
    }

    /// When a member that stays out is left out. A stall at either end of a link silences it too,
    /// and so do the backlog after it and packets that are lost at either end's port.
    fn due(&self, id: Incarnation, now: Awake) -> Option<Awake> {
        let entry = &self.entries[&id];
        let (since, reason) = entry.out?;
        let stalls_shards = matches!(reason, Reason::Peer(_)) || entry.is_cut_from_pool;
        let confirm = if stalls_shards { CONFIRM_STALL } else { CONFIRM };
        let confirmed = since + confirm + 2 * entry.stall(now);
        let due = match reason {
            Reason::Silent | Reason::NoSteward => return None,
            // It may still have to connect, or find itself in the map.
            Reason::New => confirmed + REDIAL,
            // The age of its last word is no sign of a stall here, but of the cut itself.
            Reason::Leader | Reason::Coordinators => match &entry.reach {
                Some((_, reach)) => since + CONFIRM + entry.grace.max(2 * reach.stall),
                None => since + CONFIRM + REDIAL,
            },
            Reason::Peer(other) => {
                let rival = &self.entries[&other];
                // One that was left out and has just regained a server may be about to regain this link.
                let is_healing =
                    !rival.has_shards && self.returning_until.keys().any(|(_, by)| *by == other);
                let latest = since + REDIAL;
                let healed = if is_healing { latest } else { latest.min(rival.redials_until) };
                let graced = since + confirm + entry.grace.max(rival.grace);
                (confirmed + 2 * rival.stall(now)).max(healed).max(graced)
            }
            // A server is reported sooner than a peer, but is given as long in all.
            Reason::Server(server) => {
                (confirmed + PING).max(self.excused_until(id, server).min(since + SWAMPED))
            }
        };
        Some(due.max(self.healing_until))
    }

    fn compare(&mut self, leases: &Leases, now: Awake) {
        let own = self.standing;
        let mut better: Vec<_> = leases.neighbours(now).filter(|it| it.standing > own).collect();
        better.sort_by_key(|gossip| Reverse(gossip.standing));
        let outdone = self.outdone.lasted(!better.is_empty(), OUTDONE, now);
        self.successors = better.iter().filter(|_| outdone).map(|gossip| gossip.from).collect();
    }
}

/// Why a member could not be in any group of this coordinator's, whatever else it reaches.
fn unheard(id: Incarnation, entry: &Entry, leases: &Leases, now: Awake) -> Option<Reason> {
    let others = leases.neighbours(now).filter(|it| it.heard.binary_search(&id).is_ok()).count();
    match (leases.hears(id, now), others) {
        (false, 0) => Some(Reason::Silent),
        (false, _) => Some(Reason::Leader),
        _ if others + 1 < leases.majority() => Some(Reason::Coordinators),
        _ => entry.reach.is_none().then_some(Reason::New),
    }
}

/// How well the pool could do without a `late` server, beside those that are `unused`.
fn means_without(
    late: ServerId,
    is_aside: bool,
    unused: &Servers,
    state: &State,
    stock: &Stock,
) -> Means {
    /// Cleaning stays cheap while there is room for this part of the live data more.
    const SPARE: u64 = 4;
    let (map, without) = (&state.map, unused | &Servers::from([late]));
    let left = map.servers.iter().filter(|(id, row)| !without.contains(id) && row.is_usable());
    // The first shards wait for every server.
    let is_possible = state.formed()
        && !unused.contains(&late)
        && left.count() >= 2
        && state.last_replicas(late) == 0
        && damage(&without, state) == damage(unused, state);
    let room = is_possible.then(|| stock.room_without(&Vec::from_iter(without), state));
    // The margin keeps a server from coming and going with every survey.
    let margin = if is_aside { 0 } else { map.settings.segment_bytes };
    let Some(room) = room.filter(|room| *room >= margin.into()) else { return Means::Lacking };
    let is_ample = map.globals.space == Space::Ample
        && room.unsigned_abs() >= stock.live_bytes().unwrap_or(0) / SPARE
        && state.census.count_short(map, |_, _| true) == 0;
    if is_ample { Means::Ample } else { Means::Bare }
}

fn damage(down: &Servers, state: &State) -> Damage {
    let only_there = |wanted| {
        state.census.count_on(down.iter().copied(), |kind, homes| {
            kind == wanted && homes.servers().all(|id| down.contains(&id))
        })
    };
    // A stale table counts as a replica, since it can catch up from the log. Its shard is also counted
    // under `Tables`, with only its first replica.
    let counted_twice = state.census.count_on(down.iter().copied(), |kind, homes| {
        kind == Kind::Stale && homes.servers().next().is_some_and(|id| down.contains(&id))
    });
    let all: u64 = [Kind::Segment, Kind::Tables, Kind::Stale].map(only_there).iter().sum();
    Damage {
        unreadable: all - counted_twice,
        stops_writes: state.map.servers.len() < down.len() + 2,
    }
}
