//! The leader's watch over nodes: the barrier, evictions and recoveries.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::Incarnation;
use hotshard_format::lateness::DISK_SLACK;
use hotshard_format::time::REQUEST_LIMIT;
use hotshard_map::{Map, MemberState, Proposal, Reach};
use tracing::warn;

use super::batcher::Link;
use crate::ages::OWN_WATCH;
use crate::clock::Awake;
use crate::command::Step;
use crate::view::View;

/// How long a member whose links all work may hold up a barrier.
const WEDGED_AFTER: Duration = Duration::from_millis(900);
/// The same, when it waits for a server or most members are late, which has another cause.
const BACKLOGGED_AFTER: Duration = Duration::from_secs(5);
/// The pause after an eviction, in which the delays that its node caused die down.
const BETWEEN_EVICTIONS: Duration = Duration::from_millis(700);
/// A recoverer that shows no progress for this long is replaced. It doubles each time.
const RECOVERER_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than any request to the evicted node can wait, on any clock.
const KEEP_RECOVERY: Duration = Duration::from_secs(5);
const _: () = assert!(KEEP_RECOVERY.as_millis() > 2 * REQUEST_LIMIT.as_millis());
/// An eviction that is not in the map by then is taken to be lost.
const COMMITTED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct MemberWatch {
    /// When this coordinator came to lead.
    began: Awake,
    /// When each recovery was last found stuck.
    stuck: BTreeMap<Incarnation, Awake>,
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
    let reached = view.map.settled_by(reached);
    (reached > globals.settled).then_some(Step::Settle(reached))
}

/// On a slow disk, gives room to the recoveries that these steps begin. Asking for it would cost a sync.
pub(super) fn furnish(view: View, steps: &[Step]) -> Vec<Step> {
    let unused = || view.map.servers.keys().filter(|id| view.group.uses(**id) == Some(false));
    let furnish = |step: &Step| match *step {
        Step::Evicted(evicted) if view.sync_time >= DISK_SLACK => {
            Some(Step::Furnish { evicted, avoid: unused().copied().collect() })
        }
        _ => None,
    };
    steps.iter().filter_map(furnish).collect()
}

/// Whether a failover is under way on a slow disk, and whether its next step is due or among those `queued`.
pub(super) fn next_link<'a>(view: View, mut queued: impl Iterator<Item = &'a Step>) -> Link {
    let Map { members, recoveries, .. } = view.map;
    let is_under_way = || {
        members.values().any(|row| row.state == MemberState::Evicting)
            || recoveries.values().any(|row| !row.done && row.recoverer.is_some())
    };
    // Nodes repeat their proposals, so most that wait are of the link before.
    let is_next = |step: &Step| match step {
        Step::Proposal(
            _,
            Proposal::Room { evicted, attempt, .. } | Proposal::EndLog { evicted, attempt, .. },
        ) => recoveries.get(evicted).is_some_and(|it| it.tail.is_none() && it.attempt == *attempt),
        Step::Proposal(_, Proposal::Recovered { evicted }) => {
            recoveries.get(evicted).is_some_and(|row| !row.done)
        }
        _ => false,
    };
    if view.sync_time < DISK_SLACK || !is_under_way() {
        Link::None
    } else if finish_evictions(view).next().is_some() || queued.any(is_next) {
        Link::Here
    } else {
        Link::Coming
    }
}

/// Ends the evictions whose leases have run out.
pub(super) fn finish_evictions(view: View) -> impl Iterator<Item = Step> {
    let evicting = view.map.members.iter().filter(|(_, row)| row.state == MemberState::Evicting);
    evicting
        .filter(move |(id, _)| view.leases.run_out(**id, view.now))
        .map(|(id, _)| Step::Evicted(*id))
}

impl MemberWatch {
    pub(super) fn new(view: View) -> Self {
        let (stuck, decided) = Default::default();
        Self { began: view.awake, stuck, next_eviction: view.awake + OWN_WATCH, decided }
    }

    /// While the lead is `changing_hands`, it is for the next leader to say who is left out.
    pub(super) fn decide(&mut self, view: View, changing_hands: bool, steps: &mut Vec<Step>) {
        if !view.leases.has_news {
            return;
        }
        let lapsed = view.leases.lapsed(view.awake);
        let verdict = |id| match view.group.left_out(id) {
            _ if lapsed.contains(&id) => Some("it stopped renewing".to_owned()),
            reason => reason.filter(|_| !changing_hands).map(|reason| reason.to_string()),
        };
        let mut doomed: Vec<_> = members(view)
            .filter_map(|id| Some((id, verdict(id)?)))
            .filter(|(id, _)| is_in_the_way(*id, view))
            .collect();
        if doomed.is_empty() && view.awake >= self.next_eviction {
            doomed.extend(self.wedged(view).map(|id| (id, "it holds up a barrier".to_owned())));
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
        for id in view.state.index_holders() {
            match view.roll.may_return(id, view.now) {
                None => steps.push(Step::NodeGone(id)),
                Some(_) if view.state.awaited.contains_key(&id) => {}
                Some(applicant) => steps.push(Step::AwaitHolder(id, applicant.clone())),
            }
        }
    }

    /// Whether its eviction is decided, though the map may not show that yet.
    pub fn is_doomed(&self, id: Incarnation) -> bool {
        self.decided.contains_key(&id)
    }

    /// A member that is heard, but does not confirm a barrier.
    fn wedged(&self, view: View) -> Option<Incarnation> {
        let heard = || members(view).filter(|id| view.leases.hears(*id, view.awake));
        let overdue = |id, limit| {
            let is_writing = view.group.reach(id).is_some_and(|reach| !reach.writing_to.is_empty());
            let first = view.ages.barriers.iter().find(|aged| aged.value > view.leases.settled(id));
            let limit = if is_writing { BACKLOGGED_AFTER } else { limit + view.leases.grace(id) };
            first.is_some_and(|aged| view.awake - aged.since > limit)
        };
        let late = members(view).filter(|id| overdue(*id, WEDGED_AFTER));
        let many = late.count() * 2 > members(view).count();
        heard().find(|id| overdue(*id, if many { BACKLOGGED_AFTER } else { WEDGED_AFTER }))
    }

    fn watch_recoveries(&mut self, view: View, steps: &mut Vec<Step>) {
        self.stuck.retain(|id, _| view.map.recoveries.contains_key(id));
        for (&evicted, row) in &view.map.recoveries {
            let stage = &view.ages.recoveries[&evicted];
            let since =
                stage.reached.since.max(self.stuck.get(&evicted).copied().unwrap_or_default());
            let is_stuck = view.awake - since
                >= RECOVERER_PATIENCE * (1 << stage.reassigned.min(4))
                && view.awake - self.began >= OWN_WATCH
                || row.recoverer.is_some_and(|id| {
                    view.group.left_out(id).is_some()
                        || view.group.is_cut_from_pool(id)
                        || view.group.relieves(id)
                });
            let could_take_over = |id| {
                let member = view.map.members.get(&id);
                Some(id) != row.recoverer && member.is_some_and(|it| it.applicant.index_budget > 0)
            };
            if row.done && view.awake - stage.reached.since >= KEEP_RECOVERY {
                steps.push(Step::Forget(evicted));
            } else if !row.done && is_stuck && view.group.fit().any(could_take_over) {
                warn!(node = %evicted, "a recovery is stuck; trying another recoverer");
                self.stuck.insert(evicted, view.awake);
                steps.push(Step::Reassign { evicted, attempt: row.attempt });
            }
        }
    }
}

/// Those that are not being evicted.
fn members(view: View) -> impl Iterator<Item = Incarnation> {
    view.map.members.keys().copied().filter(move |id| view.state.may_propose(*id))
}

/// Whether a member outside the group has a duty that only its eviction ends: shards that are out of reach,
/// or a part in barriers that it cannot play. Its next life has none, so it stays until it fits in again.
fn is_in_the_way(id: Incarnation, view: View) -> bool {
    let is_stuck =
        |reach: &Reach| reach.writing_to.iter().any(|id| reach.silent_servers.contains(id));
    view.state.holding(id).shards() > 0 && !view.group.steps_aside(id)
        || !view.leases.hears(id, view.awake)
        || view.group.reach(id).is_some_and(is_stuck)
}
