//! Follows Raft's progress: decides when this coordinator may campaign, tells the desk when it has
//! caught up and when it leads, and hands leadership over.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hotshard_link::clock;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::desk::Event;
use crate::peer::Peer;
use crate::raft::{Metrics, Raft};
use crate::shared::Shared;
use crate::stamps::{Stamp, position};
use crate::{Error, Phase, era, restart};

const REVIEW: Duration = Duration::from_millis(50);
/// A leader that no majority has answered for this long stops acting as one.
const QUORUM_SILENCE: Duration = Duration::from_millis(500);
/// Raft remembers a leader until there is another. After this long, it no longer counts as one.
const LEADER_SILENCE: Duration = Duration::from_secs(1);
/// A drained coordinator campaigns after all if it has heard of no leader for this long.
const DRAINED_PATIENCE: Duration = Duration::from_secs(3);
const HAND_OVER_LIMIT: Duration = Duration::from_secs(2);
/// For how long one that has failed to take the lead is passed over. It doubles with each failure.
const PASSED_OVER: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));

/// The coordinators whose last offer of the lead failed: when, and for how long that counts. Each such
/// offer costs an election.
#[derive(Default)]
pub struct Offers(Mutex<BTreeMap<u64, (Instant, Duration)>>);

impl Offers {
    fn is_due(&self, id: u64) -> bool {
        self.0.lock().get(&id).is_none_or(|(failed, pause)| failed.elapsed() >= *pause)
    }

    fn record(&self, id: u64, taken: bool) {
        let failures = &mut *self.0.lock();
        let last = failures.remove(&id).filter(|(failed, _)| failed.elapsed() < 2 * PASSED_OVER.1);
        if !taken {
            let pause = last.map_or(PASSED_OVER.0, |(_, pause)| (2 * pause).min(PASSED_OVER.1));
            failures.insert(id, (Instant::now(), pause));
        }
    }
}

/// Runs until Raft or the desk fails.
pub async fn supervise(shared: &Shared, raft: &Raft) -> Error {
    let mut metrics = raft.metrics();
    let mut calm_until = shared.log.calm_until();
    let (mut campaigning, mut caught_up) = (false, false);
    let mut led_at = None;
    loop {
        let latest = metrics.borrow_watched().clone();
        if let Err(fatal) = &latest.running_state {
            return Error::Raft(fatal.to_string());
        }
        led_at = led_at.max(latest.last_leader_contact).max(latest.last_quorum_acked);
        let leaderless_for = led_at.map_or(Duration::MAX, |at| at.elapsed());
        let disk_is_late = shared.monitor.health().disk.late;
        let calm = Instant::now() < *calm_until.borrow_and_update()
            || !shared.turns.has_come(
                &shared.roster,
                latest.current_leader,
                leaderless_for,
                disk_is_late,
            );
        if campaigning != (!calm && may_campaign(shared, leaderless_for)) {
            campaigning = !campaigning;
            raft.runtime_config().elect(campaigning);
        }
        for event in update_health(shared, &latest, leaderless_for, &mut caught_up) {
            if shared.desk.send(event).await.is_err() {
                return Error::Desk;
            }
        }
        tokio::select! {
            changed = metrics.changed() => if changed.is_err() {
                return Error::Raft("it ended unasked".into());
            },
            _ = calm_until.changed() => {}
            () = shared.turns.changed.notified() => {}
            () = sleep(REVIEW) => {}
        }
    }
}

fn may_campaign(shared: &Shared, leaderless_for: Duration) -> bool {
    let health = shared.monitor.health();
    if health.phase != Phase::Serving {
        restart::review_floor(shared);
    }
    shared.reaches_floor(shared.log.last())
        && (!health.drained || leaderless_for > DRAINED_PATIENCE)
}

/// Returns what the desk has to be told. The state machine has sent it every applied entry by now,
/// on the same queue, so the desk acts on these with the state that they describe.
fn update_health(
    shared: &Shared,
    metrics: &Metrics,
    leaderless_for: Duration,
    caught_up: &mut bool,
) -> Vec<Event> {
    let at_floor = metrics.last_applied.is_some() && shared.reaches_floor(metrics.last_applied);
    // Heartbeats need no stamp, so Raft keeps a leader that has been shut out.
    let leading = metrics.state.is_leader()
        && !shared.era.is_past(shared.log.era())
        && metrics.last_applied.is_some_and(|last| *last.leader_id == metrics.current_term)
        && (shared.roster.voters() == 1
            || metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < QUORUM_SILENCE));
    // A follower's stamps may be missing from servers that are new, or that only the leader reaches.
    shared.stamps.want(Stamp { last: position(metrics.last_applied), ..Stamp::default() });
    let log_entries = shared.log.entry_count();
    let (doubt, taking_over) =
        (era::doubt(shared, clock::now().moment), shared.era.is_taking_over());

    let mut events = Vec::new();
    let readings = &mut *shared.monitor.edit();
    readings.doubt = doubt;
    let health = &mut readings.health;
    if at_floor && !std::mem::replace(caught_up, true) {
        events.push(Event::CaughtUp);
    }
    if *caught_up && !taking_over {
        health.phase = Phase::Serving;
    }
    // Another coordinator may have led between two looks, so a new term is a new leadership.
    let same_leadership = leading && health.leading && health.term == metrics.current_term;
    if health.leading && !same_leadership {
        events.push(Event::Leading(false));
    }
    if leading && !same_leadership {
        readings.counters.elections_won += 1;
        events.push(Event::Leading(true));
    }
    health.leading = leading;
    health.leader = metrics.current_leader.filter(|_| leading || leaderless_for < LEADER_SILENCE);
    if *caught_up && health.leader.is_some() && !shared.era.is_taking_over() {
        shared.vouched.store(false, Relaxed);
    }
    health.term = metrics.current_term;
    health.applied = metrics.last_applied.map_or(0, |last| last.index);
    health.log_entries = log_entries;
    events
}

/// The other coordinators that serve and are not about to be stopped.
pub fn successors(shared: &Shared) -> Vec<Peer> {
    let mut others = shared.roster.others();
    others.retain(|peer| {
        peer.present().is_some_and(|it| it.health.phase == Phase::Serving && !it.health.drained)
    });
    others
}

/// Stops seeking leadership, and gives it to the successor with the longest log. Returns whether
/// this coordinator is rid of it.
pub async fn step_aside(shared: &Shared) -> bool {
    shared.monitor.edit().health.drained = true;
    let Some(raft) = shared.raft.get().filter(|raft| raft.is_leader()) else { return true };
    let matched = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
    let merit = |peer: &&Peer| (!shared.fitness.outranks(peer.id), matched.get(&peer.id));
    match successors(shared).iter().max_by_key(merit) {
        Some(next) => transfer(raft, next).await.is_some(),
        None => false,
    }
}

/// Gives leadership to the first of the `wanted` coordinators that can take it.
pub async fn hand_over(shared: &Shared, wanted: &[u64]) {
    let able = successors(shared);
    let is_open = |id: &&u64| shared.offers.is_due(**id) && !shared.fitness.outranks(**id);
    let mut wanted = wanted.iter().filter(is_open);
    let next = wanted.find_map(|id| able.iter().find(|peer| peer.id == *id));
    if let Some((raft, next)) = shared.raft.get().filter(|raft| raft.is_leader()).zip(next) {
        shared.offers.record(next.id, transfer(raft, next).await == Some(next.id));
    }
}

/// Returns the other coordinator that leads afterwards.
async fn transfer(raft: &Raft, next: &Peer) -> Option<u64> {
    tracing::info!(to = next.id, "handing leadership over");
    let term = raft.metrics().borrow_watched().current_term;
    let is_over = |now: &Metrics| now.current_leader.is_some() && now.current_term > term;
    let transfer = async {
        raft.trigger().transfer_leader(next.id).await.ok()?;
        let now = raft.wait(None).metrics(is_over, "hand-over").await.ok()?;
        now.current_leader.filter(|leader| *leader != now.id)
    };
    timeout(HAND_OVER_LIMIT, transfer).await.ok()?
}
