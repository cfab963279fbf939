//! Answers an operator's questions.

use std::io;
use std::time::Duration;

use hotshard_control::{Progress, Refusal, Request};
use hotshard_format::ids::ShardId;
use hotshard_link::clock;
use hotshard_map::{ClusterVersion, MemberState, Placement};
use hotshard_wire::Release;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{Answer, CoordinatorStatus, Overview, Question, Witness};
use crate::config::check_address;
use crate::connection::{Connection, within};
use crate::desk::Event;
use crate::drain::{self, Needed};
use crate::peer::{self, Peer};
use crate::shared::Shared;
use crate::stamps::UNWITNESSED;
use crate::{Error, Phase, Status, era, leadership, lineup, restart};

const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// How long every process gets to be heard for a checked status, and how often that is looked at.
const MUSTER_LIMIT: Duration = Duration::from_millis(800);
const MUSTER_POLL: Duration = Duration::from_millis(10);
const MAY_BE_IN_USE: &str = "the coordinators have yet to check their map against the pool, so they \
    cannot tell what that server holds, or whether earlier coordinators still use it; bring it back \
    within their reach, or if it is off for good start an empty one at its IP address and port";

pub async fn serve(shared: &Shared, mut connection: Connection) -> io::Result<()> {
    loop {
        let question = within(IDLE_LIMIT, connection.receive()).await?;
        let answer = answer(shared, question).await?;
        within(IDLE_LIMIT, connection.send(&answer)).await?;
    }
}

async fn answer(shared: &Shared, question: Question) -> io::Result<Answer> {
    if let Question::Request(Request::AddServer(address)) = &question {
        shared.fitness.reach.ask_for(address);
    }
    Ok(match question {
        Question::Status => status(shared, Vec::new()).await?,
        Question::CheckedStatus => checked_status(shared).await?,
        Question::StepAside(id) => step_aside(shared, id).await,
        Question::Readdress { id, address, serial } => {
            readdress(shared, id, address, serial).await?
        }
        _ if !shared.monitor.health().leading => Answer::NotNow(Refusal::NotLeader.to_string()),
        Question::Request(Request::RemoveServer { lose_data: false, .. })
            if shared.log.takeover().is_pending() =>
        {
            Answer::Impossible(MAY_BE_IN_USE.into())
        }
        Question::Request(request) => {
            if let Request::Finalize(version) = request
                && let Some(waits) = upgrade_waits(shared, version).await?
            {
                return Ok(Answer::Impossible(waits));
            }
            match ask_desk(shared, |reply| Event::Request(request, reply)).await? {
                Ok(progress) => Answer::Progress(progress),
                Err(refusal @ Refusal::NotLeader) => Answer::NotNow(refusal.to_string()),
                Err(refusal) => Answer::Refused(refusal),
            }
        }
        Question::Place(shard, placement) => place(shared, shard, placement).await?,
    })
}

async fn ask_desk<T>(
    shared: &Shared,
    event: impl FnOnce(oneshot::Sender<T>) -> Event,
) -> io::Result<T> {
    let (reply, answer) = oneshot::channel();
    shared.desk.send(event(reply)).await.map_err(|_| io::Error::other(Error::Desk))?;
    answer.await.map_err(|_| io::Error::other(Error::Desk))
}

/// The processes that keep the cluster from rising to this version, if any do.
async fn upgrade_waits(shared: &Shared, version: ClusterVersion) -> io::Result<Option<String>> {
    let Answer::Status(status, coordinators, coordinator_counters) =
        status(shared, Vec::new()).await?
    else {
        unreachable!("it is a status")
    };
    let is_done = status.cluster_version == version.to_string();
    let waits =
        Overview { status: *status, coordinators, coordinator_counters }.upgrade_waits(version);
    Ok((!is_done && !waits.is_empty()).then(|| waits.join("; ")))
}

/// A crash takes a moment to show in a status, and a restart in turn must not go on in that moment.
async fn checked_status(shared: &Shared) -> io::Result<Answer> {
    let (roster, asked) = (&shared.roster, clock::now().moment);
    let mut answer = status(shared, Vec::new()).await?;
    let is_healthy = |answer: &Answer| matches!(answer, Answer::Status(it, ..) if it.healthy);
    if is_healthy(&answer) {
        roster.others().iter().for_each(|peer| roster.nudge(peer.id).notify_one());
    }
    while is_healthy(&answer) {
        let mut awaited = ask_desk(shared, |reply| Event::Muster(asked, reply)).await?;
        let peers = roster.others().into_iter().filter(|peer| peer.asked <= Some(asked));
        awaited.extend(peers.map(|peer| format!("coordinator {} at {}", peer.id, peer.address)));
        if awaited.is_empty() || clock::now().moment - asked >= MUSTER_LIMIT {
            let late = awaited.iter().map(|who| format!("{who} has not answered in time"));
            return status(shared, late.collect()).await;
        }
        sleep(MUSTER_POLL).await;
        answer = status(shared, Vec::new()).await?;
    }
    Ok(answer)
}

async fn status(shared: &Shared, more_problems: Vec<String>) -> io::Result<Answer> {
    let id = shared.roster.id;
    let mut status = match shared.raft.get() {
        Some(_) => Status::clone(&*ask_desk(shared, Event::Status).await?),
        None => {
            let waits = |missing| format!("coordinator {id} waits for {missing}");
            let problems = restart::obstacles(shared).into_iter().map(waits).collect();
            Status { coordinator: id, problems, ..Status::default() }
        }
    };
    let own = shared.monitor.health();
    status.leading &= own.leading;
    let mut coordinators = Vec::new();
    for peer in shared.roster.all() {
        let health = if peer.id == id { Some(own) } else { peer.present().map(|it| it.health) };
        let flaws = peer.present().map_or(shared.fitness.flaws(), |it| it.flaws);
        let problem = match health.map(|health| health.phase) {
            Some(Phase::Serving) => flaws.complaint(),
            Some(Phase::CatchingUp) => Some("is catching up"),
            Some(Phase::Asking) => Some("is waiting to hear from the others"),
            None => Some("does not answer"),
        };
        let name = |problem| format!("coordinator {} at {} {problem}", peer.id, peer.address);
        status.problems.extend(problem.map(name));
        let late = health.and_then(|health| health.disk.complaint());
        let of_disk =
            |late| format!("the disk of coordinator {} at {} {late}", peer.id, peer.address);
        status.warnings.extend(late.map(of_disk));
        let release =
            if peer.id == id { Some(Release::THIS) } else { peer.present().map(|it| it.release) };
        coordinators.push(CoordinatorStatus {
            id: peer.id,
            address: peer.address,
            release,
            health,
        });
    }
    let doubt = shared.monitor.doubt();
    status.problems.extend(doubt.map(|why| format!("coordinator {id} serves no node: {why}")));
    if doubt.is_none() && !era::may_grant(shared, clock::now().moment) {
        status.problems.push(format!("coordinator {id} grants no lease: {}", era::NO_LEASES));
    }
    if shared.stamps.has_withheld() {
        status.problems.push(format!("coordinator {id} withholds its word: {UNWITNESSED}"));
    }
    status.problems.extend(shared.monitor.edit().checksums.differing().map(|other| {
        format!("coordinators {id} and {other} have made different maps from the same log")
    }));
    if restart::log_is_lost(shared) {
        let lost = "no coordinator has the cluster's log; bring back one that has, or to begin a new \
            cluster stop all coordinators and empty their folders";
        status.problems.push(lost.into());
    }
    if !status.leading {
        status.problems.push(format!("no leader answered; this is coordinator {id}'s view"));
    }
    status.problems.extend(more_problems);
    status.healthy &= status.problems.is_empty();
    Ok(Answer::Status(Box::new(status), coordinators, shared.monitor.counters()))
}

async fn place(shared: &Shared, shard: ShardId, placement: Placement) -> io::Result<Answer> {
    let status = ask_desk(shared, Event::Status).await?;
    match status.node_list.iter().find(|node| node.incarnation == placement.steward) {
        Some(node) if node.state == MemberState::Active => {}
        _ => return Ok(Answer::Impossible(format!("{} is not an active node", placement.steward))),
    }
    Ok(match ask_desk(shared, |reply| Event::Place(shard, placement, reply)).await? {
        Some(row) => Answer::Shard(Box::new(row)),
        None => Answer::Impossible(format!("there is no shard {shard}")),
    })
}

async fn step_aside(shared: &Shared, id: u64) -> Answer {
    let voters = shared.roster.voters();
    if id >= voters.into() {
        return Answer::Impossible(Error::Id { id, count: voters.into() }.to_string());
    }
    if id != shared.roster.id {
        return Answer::NotNow(format!("it is coordinator {}", shared.roster.id));
    }
    match drain::stand_down(shared).await {
        Ok(()) => {}
        Err(why @ Needed::ForMajority) => return Answer::Impossible(why.to_string()),
        // These pass by themselves just after a restart.
        Err(why) => return Answer::NotNow(why.to_string()),
    }
    match leadership::step_aside(shared).await {
        true => Answer::Progress(Progress::Done),
        false => Answer::NotNow("no other coordinator has taken over yet".into()),
    }
}

async fn readdress(
    shared: &Shared,
    id: u64,
    address: String,
    serial: Option<u64>,
) -> io::Result<Answer> {
    let peers = shared.roster.all();
    let Some(peer) = peers.iter().find(|peer| peer.id == id) else {
        return Ok(Answer::Impossible(Error::Id { id, count: peers.len() }.to_string()));
    };
    if let Err(error) = check_address(&address) {
        return Ok(Answer::Impossible(error.to_string()));
    }
    if peers.iter().any(|other| other.id != id && other.address == address) {
        return Ok(Answer::Impossible(Error::Repeated(address).to_string()));
    }
    if id == shared.roster.id {
        return Ok(Answer::NotNow("it is the coordinator that is being replaced".into()));
    }
    let own = peer::own_account(shared);
    // Before there is a cluster, nobody has a log and there is nothing to lose.
    let is_new = |it: &Peer| {
        [id, shared.roster.id].contains(&it.id) || it.present().is_some_and(|it| it.cluster == 0)
    };
    if !(own.has_log() || own.cluster == 0 && peers.iter().all(is_new)) {
        return Ok(Answer::NotNow("its folder is empty".into()));
    }
    if let Some(serial) = serial {
        lineup::readdress(shared, peer, serial, address).await?;
    }
    Ok(Answer::Witness(Witness {
        id: shared.roster.id,
        needed: if own.vouched { 1 } else { shared.roster.voters() / 2 + 1 },
        serial: own.lineup.moves.get(&id).map_or(0, |newest| newest.serial),
    }))
}
