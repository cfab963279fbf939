//! A coordinator's part in `hotshard upgrade`.

use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use hotshard_control::{Outlook, State};
use hotshard_format::ids::ServerId;
use hotshard_link::clock;
use hotshard_map::{Server, Space};
use hotshard_wire::verb::Verb;
use hotshard_wire::{Role, region};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Answer;
use super::server::{MUSTER_LIMIT, MUSTER_POLL, ask_desk, status};
use crate::connection::{Connection, within};
use crate::desk::Event;
use crate::raft::Raft;
use crate::shared::Shared;
use crate::store::Format;

const SERVER_LIMIT: Duration = Duration::from_secs(1);

/// How far one coordinator is on the way to the next release.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Crossing {
    pub id: u64,
    /// Its state is frozen.
    pub is_frozen: bool,
    /// Its folder has that state, and no command.
    pub is_stored: bool,
    /// What the leader waits for, in sentences.
    pub waits: Vec<String>,
    /// What of that only the operator can change.
    pub refusals: Vec<String>,
    /// From a leader that waits for nothing: what to name in [`super::Request::Bridge`].
    pub cleared: Option<ServerId>,
}

pub async fn crossing(shared: &Shared) -> io::Result<Crossing> {
    let mut crossing = Crossing { id: shared.roster.id, ..Crossing::default() };
    let Some(raft) = shared.raft.get() else { return Ok(crossing) };
    match ask_desk(shared, Event::Outlook).await? {
        (true, _) => (crossing.is_frozen, crossing.is_stored) = (true, store(shared, raft).await?),
        (false, Some(Outlook { refusals, leftovers, servers, last_server })) => {
            let clocks = join_all(servers.iter().map(|it| lacks_clock(shared, it))).await;
            crossing.refusals = refusals;
            crossing.waits = problems(shared).await?;
            if crossing.waits.is_empty() {
                crossing.waits = leftovers;
            }
            for (server, lacks_clock) in servers.iter().zip(clocks) {
                let address = server.address.escape_debug();
                match lacks_clock {
                    Ok(false) => {}
                    Ok(true) => crossing.refusals.push(format!(
                        "memory server {address} is of 0.2.0 or earlier, and shows no clock; run `hotshard \
                         drain {address}`, stop it, and start one of this release in its place"
                    )),
                    Err(error) => crossing.waits.push(format!(
                        "memory server {address} has yet to show its clock: {error}"
                    )),
                }
            }
            if crossing.waits.is_empty() && crossing.refusals.is_empty() {
                crossing.waits = unheard(shared).await?;
                crossing.cleared = crossing.waits.is_empty().then_some(last_server);
            }
        }
        (false, None) => {}
    }
    Ok(crossing)
}

/// A pool that is full is handed on as it is.
async fn problems(shared: &Shared) -> io::Result<Vec<String>> {
    let Answer::Status(mut status, ..) = status(shared, Vec::new()).await? else {
        unreachable!("a status is all that it gives")
    };
    status.problems.retain(|it| it != "the pool is full");
    if status.space == Space::Tight {
        status.problems.push("the cleaner is making room".into());
    }
    Ok(status.problems)
}

/// A new leader takes an earlier release's nodes for alive until their leases are over.
async fn unheard(shared: &Shared) -> io::Result<Vec<String>> {
    let asked = clock::now().moment;
    loop {
        let mut awaited = ask_desk(shared, |reply| Event::Muster(asked, reply)).await?;
        // One that is out of the map has left no log, and need not come back.
        awaited.retain(|who| !who.contains("has lately left"));
        if awaited.is_empty() || clock::now().moment - asked >= MUSTER_LIMIT {
            return Ok(awaited.iter().map(|who| format!("{who} has not answered")).collect());
        }
        sleep(MUSTER_POLL).await;
    }
}

async fn lacks_clock(shared: &Shared, server: &Server) -> io::Result<bool> {
    within(SERVER_LIMIT, async {
        let secret = shared.secret.as_ref();
        let (mut link, found) =
            Connection::dial(&server.address, Role::Admin, Role::MemoryServer, secret).await?;
        if found.incarnation != server.incarnation {
            return Err(io::Error::other("another process has taken its place"));
        }
        Ok(link.run(&[Verb::Read { offset: region::CLOCK, length: 8 }]).await? == [0])
    })
    .await
}

/// Takes the next step towards a folder with a frozen snapshot and no command, and says whether it is there.
async fn store(shared: &Shared, raft: &Raft) -> io::Result<bool> {
    let applied = raft.metrics().borrow_watched().last_applied;
    let snapshot = raft.get_snapshot().await.map_err(io::Error::other)?;
    let snapshot = snapshot.filter(|it| State::is_bridged_snapshot(&it.snapshot));
    match snapshot.map(|it| it.meta.last_log_id) {
        Some(_) if !shared.log.has_commands() => {
            shared.log.note(|notes| notes.convert_moves(&shared.roster.others())).await?;
            return shared.log.raise_format(Format::BRIDGED).await.map(|()| true);
        }
        Some(Some(last)) if Some(last) >= applied => raft.trigger().purge_log(last.index).await,
        _ => raft.trigger().snapshot().await,
    }
    .map(|()| false)
    .map_err(io::Error::other)
}
