//! The leader's watch over nodes: the barrier, evictions and recoveries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hotshard_format::ids::{Incarnation, MapVersion};
use hotshard_map::{Map, MemberState};
use tracing::warn;

use super::View;
use super::reports::Reports;
use crate::clock::Awake;
use crate::command::Step;

/// How long a member that holds a lease may be of no use. It is well above the time that it takes
/// to find a dead server or peer, so that those are blamed first.
const USELESS_AFTER: Duration = Duration::from_millis(900);
/// The same, when most members are late, which more likely has another cause.
const MANY_USELESS_AFTER: Duration = Duration::from_secs(5);
/// The pause after evicting a useless member, in which complaints that it caused die down.
const BETWEEN_EVICTIONS: Duration = Duration::from_millis(700);
/// A recoverer that shows no progress for this long is replaced. It doubles each time.
const RECOVERER_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than any request to the evicted node can wait, on any clock.
const KEEP_RECOVERY: Duration = Duration::from_secs(5);
/// An eviction that is not in the map by then is taken to be lost.
const COMMITTED_WITHIN: Duration = Duration::from_secs(2);

/// When a recovery last advanced.
#[derive(Debug, Default)]
struct Stage {
    /// Its attempt, whether the tail is decided, and whether it is done.
    reached: (u32, bool, bool),
    since: Awake,
    reassigned: u32,
}

#[derive(Debug, Default)]
pub(crate) struct MemberWatch {
    /// Unsettled versions that something waits for, with when the wait began.
    awaited: VecDeque<(MapVersion, Awake)>,
    stages: BTreeMap<Incarnation, Stage>,
    next_eviction: Awake,
    /// When each recent eviction was decided.
    decided: BTreeMap<Incarnation, Awake>,
}

/// Raises the barrier as far as the members allow, if anything waits for it.
pub(super) fn settle(view: View) -> Option<Step> {
    let Map { globals, members, version, .. } = view.map;
    if globals.settled >= globals.awaited {
        return None;
    }
    let reached = members.keys().map(|id| view.leases.settled(*id)).fold(*version, Ord::min);
    (reached > globals.settled).then_some(Step::Settle(reached))
}

/// Ends the evictions whose leases have run out.
pub(super) fn finish_evictions(view: View) -> impl Iterator<Item = Step> {
    let evicting = view.map.members.iter().filter(|(_, row)| row.state == MemberState::Evicting);
    evicting
        .filter(move |(id, _)| view.leases.run_out(**id, view.map, view.now))
        .map(|(id, _)| Step::Evicted(*id))
}

impl MemberWatch {
    pub(super) fn decide(&mut self, view: View, reports: &Reports, steps: &mut Vec<Step>) {
        let lapsed =
            view.leases.lapsed(view.awake).into_iter().map(|id| (id, "it stopped renewing"));
        let mut doomed: Vec<_> = lapsed.filter(|(id, _)| view.state.may_propose(*id)).collect();
        self.note_awaited(view);
        if doomed.is_empty() && view.awake >= self.next_eviction {
            doomed.extend(self.useless(view, reports));
        }
        self.decided.retain(|_, at| view.awake - *at < COMMITTED_WITHIN);
        for (id, reason) in doomed {
            self.decided.insert(id, view.awake);
            let address = &view.map.members[&id].applicant.address;
            warn!(node = %id, ?address, reason, "evicting a node");
            self.next_eviction = view.awake + BETWEEN_EVICTIONS;
            steps.push(Step::Evicting(id));
        }
        self.watch_recoveries(view, steps);
    }

    /// Whether its eviction is decided, though the map may not show that yet.
    pub fn is_doomed(&self, id: Incarnation) -> bool {
        self.decided.contains_key(&id)
    }

    fn note_awaited(&mut self, view: View) {
        let globals = view.map.globals;
        self.awaited.retain(|(version, _)| *version > globals.settled);
        let newest = self.awaited.back().map_or(globals.settled, |(version, _)| *version);
        // Only the oldest few can be overdue, so the rest need not be timed yet.
        if globals.awaited > newest && self.awaited.len() < 256 {
            self.awaited.push_back((globals.awaited, view.awake));
        }
    }

    /// A member that holds a lease but harms the others.
    fn useless(&mut self, view: View, reports: &Reports) -> Option<(Incarnation, &'static str)> {
        let members = || view.map.members.keys().copied().filter(|id| view.state.may_propose(*id));
        if !members().any(|id| view.leases.renewed_within(id, USELESS_AFTER / 4, view.awake)) {
            // Nobody can confirm a barrier to a leader that hears nobody.
            self.awaited.clear();
            return None;
        }
        let overdue = |id, limit| {
            let queued = reports.last(id).is_some_and(|report| report.is_queued);
            let limit = if queued { MANY_USELESS_AFTER } else { limit };
            let first = self.awaited.iter().find(|(version, _)| *version > view.leases.settled(id));
            first.is_some_and(|(_, since)| view.awake - *since > limit)
                && view.leases.renewed_within(id, Duration::MAX, view.awake)
        };
        let unheard = |id, limit| view.leases.silence(id, view.awake) > limit;
        let late =
            members().filter(|id| overdue(*id, USELESS_AFTER) || unheard(*id, USELESS_AFTER));
        let many = late.count() * 2 > members().count();
        let limit = if many { MANY_USELESS_AFTER } else { USELESS_AFTER };
        members().find_map(|id| {
            let reason = if overdue(id, limit) {
                Some("it holds up a barrier")
            } else if unheard(id, limit) {
                Some("it cannot reach the leader")
            } else if view.state.holding(id).shards() > 0 {
                cut_off(id, view, reports)
            } else {
                None
            };
            reason.map(|reason| (id, reason))
        })
    }

    fn watch_recoveries(&mut self, view: View, steps: &mut Vec<Step>) {
        self.stages.retain(|id, _| view.map.recoveries.contains_key(id));
        for (&evicted, row) in &view.map.recoveries {
            let reached = (row.attempt, row.tail.is_some(), row.done);
            let new = Stage { reached, since: view.awake, reassigned: 0 };
            let stage = self.stages.entry(evicted).or_insert(new);
            if stage.reached != reached {
                (stage.reached, stage.since) = (reached, view.awake);
            }
            let waited = view.awake - stage.since;
            if row.done && waited >= KEEP_RECOVERY {
                steps.push(Step::Forget(evicted));
            } else if !row.done && waited >= RECOVERER_PATIENCE * (1 << stage.reassigned.min(4)) {
                warn!(node = %evicted, "a recovery is stuck; trying another recoverer");
                (stage.since, stage.reassigned) = (view.awake, stage.reassigned + 1);
                steps.push(Step::Reassign { evicted, attempt: row.attempt });
            }
        }
    }
}

/// Why a steward cannot serve its shards, if many reports in a row say so.
fn cut_off(id: Incarnation, view: View, reports: &Reports) -> Option<&'static str> {
    let long = |silence: Option<Duration>| silence.is_some_and(|span| span > USELESS_AFTER);
    let fresh = || reports.fresh(view.awake);
    let (_, own) = fresh().find(|(from, _)| *from == id)?;
    let most_hear = |server| {
        fresh().filter(|(_, heard)| heard.server_silence(server).is_none()).count() * 2
            > fresh().count()
    };
    if own.missed_servers(view.map).any(|each| long(own.server_silence(each)) && most_hear(each)) {
        return Some("it cannot reach a memory server that the others can");
    }
    // Evicting either end of one broken link would not mend it.
    let accusers = fresh().filter(|(_, heard)| long(heard.peer_silence(id))).count();
    (accusers >= 2 && accusers * 2 >= fresh().count()).then_some("its peers cannot reach it")
}
