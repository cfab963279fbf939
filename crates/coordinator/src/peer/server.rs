//! The answering end of a link between coordinators.

use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use hotshard_control::Gossip;
use hotshard_link::clock;
use openraft::raft::{StreamAppendError, VoteRequest};
use serde::Serialize;

use super::{Account, Answer, Call, Hello};
use crate::connection::{Connection, framed};
use crate::desk::Event;
use crate::raft::{LogId, Raft, Snapshot, Types};
use crate::shared::Shared;
use crate::stamps::{Stamp, position, witness};
use crate::{era, lineup, restart};

/// Answers calls until the link ends.
pub async fn serve(shared: &Shared, mut connection: Connection) -> io::Result<()> {
    let hello: Hello = connection.receive().await?;
    if let Err(why) = admit(shared, &hello) {
        return connection.send(&refusal(why)).await;
    }
    connection.send(&Answer::Ok(shared.roster.run)).await?;
    loop {
        let call = connection.receive().await?;
        // An empty folder admits anyone, but only until it has learnt its cluster.
        if let Err(why) = admit(shared, &hello) {
            return connection.send(&refusal(why)).await;
        }
        let answer = match call {
            Call::Roll(gossip) => Ok(framed(&Answer::Ok(account(shared, &hello, gossip)))),
            call => pass_to_raft(shared, &hello, call).await,
        };
        connection.send_frame(&answer.unwrap_or_else(|why| framed(&refusal(why)))).await?;
    }
}

fn refusal(why: String) -> Answer<()> {
    Err(why)
}

fn admit(shared: &Shared, hello: &Hello) -> Answer<()> {
    let (id, voters) = (shared.roster.id, shared.roster.voters());
    if (hello.to, hello.voters) != (id, voters) || hello.from >= voters.into() || hello.from == id {
        return Err(format!("it is coordinator {id} of {voters}, so the address lists differ"));
    }
    let cluster = shared.log.notes().cluster;
    if cluster != 0 && hello.cluster != 0 && cluster != hello.cluster {
        return Err("its folder and this one belong to different clusters".into());
    }
    Ok(())
}

fn account(shared: &Shared, caller: &Hello, gossip: Option<Gossip>) -> Account {
    let roster = &shared.roster;
    if !roster.counts(caller.from, caller.run) {
        roster.nudge(caller.from).notify_one();
    } else if let Some(gossip) = gossip.filter(|_| lineup::may_deal(shared, caller.from).is_ok()) {
        let is_lesser = shared.fitness.outranks(caller.from);
        let gossip = if is_lesser { gossip.without_standing() } else { gossip };
        // More will come, so it can be dropped if the desk is behind.
        shared.desk.try_send(Event::Gossip(gossip)).ok();
    }
    Account { caller_replaced: roster.is_retired(caller.from, caller.run), ..own_account(shared) }
}

pub fn own_account(shared: &Shared) -> Account {
    let notes = shared.log.notes();
    let checksum = shared.monitor.edit().checksums.newest();
    Account {
        checksum,
        release: hotshard_wire::Release::THIS,
        runs: shared.roster.runs(),
        caller_replaced: false,
        seat: shared.seat,
        predecessor: shared.predecessor,
        term: shared.log.vote().map_or(0, |vote| vote.leader_id.term),
        last: shared.log.last(),
        stored: shared.log.stored(),
        health: shared.monitor.health(),
        cluster: notes.cluster,
        displaced: lineup::displaced(shared),
        reaches: shared
            .roster
            .others()
            .iter()
            .filter(|it| it.present().is_some())
            .map(|it| it.id)
            .collect(),
        cannot_dial: shared.spares.failing(),
        reaches_servers: shared.fitness.reach.reached(),
        leaving: shared.fitness.reach.leaving(),
        flaws: shared.fitness.flaws(),
        said: shared.roster.said.lock().clone(),
        vouched: shared.vouched.load(Relaxed),
        is_blind: shared.era.is_blind(),
        assured_for: shared.era.assured_for(notes.lineup.era, clock::now().moment),
        anchors: era::anchors(shared),
        lineup: notes.lineup.clone(),
    }
}

/// The caller must count both before and after. Otherwise a replaced leader could get an entry
/// acknowledged that the account given to its replacement did not cover.
async fn pass_to_raft(shared: &Shared, caller: &Hello, call: Call) -> Answer<Vec<u8>> {
    let counts = || match shared.roster.counts(caller.from, caller.run) {
        true => lineup::may_deal(shared, caller.from).map_err(str::to_owned),
        false => Err("it knows another process as this coordinator".to_owned()),
    };
    let raft = shared.raft.get().ok_or("it is still asking the others")?;
    counts()?;
    let answer = dispatch(shared, raft, call).await?;
    counts()?;
    if restart::may_be_replaced(&shared.roster, clock::now().moment) {
        return Err("too few of the others have confirmed it lately".into());
    }
    Ok(answer)
}

async fn dispatch(shared: &Shared, raft: &Raft, call: Call) -> Answer<Vec<u8>> {
    let may_lead = |last: Option<LogId>| match shared.reaches_floor(last) {
        true => Ok(()),
        false => Err("that log may lack entries that were committed".to_owned()),
    };
    match call {
        Call::Roll(_) => unreachable!("a roll call is answered without Raft"),
        Call::Append(request) => {
            let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
            let result = raft.append_entries(request).await;
            if matches!(result, Ok(Ok(_))) {
                witness(shared, Stamp { last: position(last), ..Stamp::default() }).await?;
            }
            answer(result.map(|appended| appended.map_err(StreamAppendError::from)))
        }
        Call::PreVote(request) => {
            may_lead(request.last_log_id)?;
            let stamp = in_term(&request);
            let response = raft.pre_vote(request).await;
            // A campaign whose votes would be withheld only raises the term.
            if response.as_ref().is_ok_and(|it| it.vote_granted) && !shared.roster.all_answer() {
                witness(shared, stamp).await?;
            }
            answer(response)
        }
        Call::Vote(request) => {
            may_lead(request.last_log_id)?;
            let stamp = in_term(&request);
            let response = raft.vote(request).await;
            if response.as_ref().is_ok_and(|it| it.vote_granted) {
                shared.turns.take_part(&shared.roster, shared.fitness.majority_sync());
                witness(shared, stamp).await?;
            }
            answer(response.map(|response| (response, shared.roster.runs())))
        }
        Call::Snapshot(vote, meta, snapshot) => {
            answer(raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await)
        }
        Call::HandOver(request) => {
            if *request.to_node_id() == shared.roster.id {
                may_lead(shared.log.last())?;
            }
            answer(raft.handle_transfer_leader(request).await)
        }
    }
}

fn in_term(request: &VoteRequest<Types>) -> Stamp {
    Stamp { term: request.vote.leader_id.term, ..Stamp::default() }
}

fn answer(result: Result<impl Serialize, impl Display>) -> Answer<Vec<u8>> {
    result.map(|value| framed(&Answer::Ok(value))).map_err(|error| error.to_string())
}
