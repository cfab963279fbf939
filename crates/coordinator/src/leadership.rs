//! Follows Raft's progress: decides when this coordinator may campaign, tells the desk when it has
//! caught up and when it leads, and hands leadership over.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hotshard_link::clock;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use crate::desk::Event;
use crate::peer::Peer;
use crate::raft::{Metrics, Raft};
use crate::shared::Shared;
use crate::{Error, Phase, era, restart};

const REVIEW: Duration = Duration::from_millis(50);
/// A leader that no majority has answered for this long stops acting as one.
const QUORUM_SILENCE: Duration = Duration::from_millis(500);
/// Raft remembers a leader until there is another. After this long, it no longer counts as one.
const LEADER_SILENCE: Duration = Duration::from_secs(1);
/// A drained coordinator campaigns after all if it has heard of no leader for this long.
const DRAINED_PATIENCE: Duration = Duration::from_secs(3);
const HAND_OVER_LIMIT: Duration = Duration::from_secs(2);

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
        let calm = Instant::now() < *calm_until.borrow_and_update();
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
    let leading = metrics.state.is_leader()
        && metrics.last_applied.is_some_and(|last| *last.leader_id == metrics.current_term)
        && (shared.roster.voters() == 1
            || metrics.last_quorum_acked.is_some_and(|at| at.elapsed() < QUORUM_SILENCE));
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
    if *caught_up && health.leader.is_some() {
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
    match successors(shared).iter().max_by_key(|peer| matched.get(&peer.id)) {
        Some(next) => transfer(raft, next).await,
        None => false,
    }
}

/// Gives leadership to the first of the `wanted` coordinators that can take it.
pub async fn hand_over(shared: &Shared, wanted: &[u64]) {
    let able = successors(shared);
    let next = wanted.iter().find_map(|id| able.iter().find(|peer| peer.id == *id));
    if let Some((raft, next)) = shared.raft.get().filter(|raft| raft.is_leader()).zip(next) {
        transfer(raft, next).await;
    }
}

async fn transfer(raft: &Raft, next: &Peer) -> bool {
    tracing::info!(to = next.id, "handing leadership over");
    let another_leads = |now: &Metrics| now.current_leader.is_some_and(|leader| leader != now.id);
    let transfer = async {
        raft.trigger().transfer_leader(next.id).await.is_ok()
            && raft.wait(None).metrics(another_leads, "hand-over").await.is_ok()
    };
    timeout(HAND_OVER_LIMIT, transfer).await.unwrap_or(false)
}
