//! The steady exchange with each other coordinator. It carries the gossip about leases, and keeps
//! the [`Roster`](super::Roster) true. It touches neither Raft nor a disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hotshard_link::clock;
use tokio::time::{sleep, timeout};

use super::client::Client;
use super::{Account, Call};
use crate::shared::Shared;
use crate::{Error, Phase, era, lineup, seat};

const PERIOD: Duration = Duration::from_millis(60);
/// The period while this coordinator waits for answers before it starts.
const ASKING_PERIOD: Duration = Duration::from_millis(15);
const LEAST_GAP: Duration = Duration::from_millis(2);
const ANSWER_LIMIT: Duration = Duration::from_millis(500);
/// A link on which this run has not counted for this long may lead to the wrong host.
const USELESS_LIMIT: Duration = Duration::from_millis(500);

/// Calls coordinator `id` until it says that this process has been replaced.
pub async fn call_roll(shared: Arc<Shared>, id: u64) -> Error {
    let roster = &shared.roster;
    let mut client = Client::new(shared.clone(), id);
    let (mut answered, mut useful) = (false, clock::now().moment);
    loop {
        let sent = clock::now().moment;
        let address = roster.address(id);
        let outcome = ask(&shared, &mut client, id).await;
        if roster.address(id) != address {
            continue;
        }
        if outcome.as_ref().is_ok_and(|account| roster.is_counted_by(account)) {
            useful = sent;
        } else if sent - useful > USELESS_LIMIT {
            useful = sent;
            client.hang_up();
        }
        match &outcome {
            Ok(account) if account.caller_replaced => return Error::Replaced,
            Ok(account) if differs_from_most(&shared, id, account) => return Error::Diverged,
            Ok(_) if !answered => tracing::info!(coordinator = id, "a coordinator answers"),
            Err(error) if answered => {
                tracing::warn!(coordinator = id, %error, "lost a coordinator")
            }
            _ => {}
        }
        answered = outcome.is_ok();
        roster.record(id, sent..clock::now().moment, outcome.map_err(|error| error.to_string()));
        let asking = shared.monitor.health().phase == Phase::Asking;
        sleep(LEAST_GAP).await;
        let period = if asking && answered { ASKING_PERIOD } else { PERIOD };
        timeout(period, roster.nudge(id).notified()).await.ok();
    }
}

async fn ask(shared: &Shared, client: &mut Client, id: u64) -> io::Result<Account> {
    let (run, socket) = client.connect().await?;
    shared.roster.recognise(id, run, socket);
    let mut account: Account =
        client.call(&Call::Roll(shared.roster.take_gossip(id)), ANSWER_LIMIT).await?;
    account.caller_replaced |= seat::is_lost(shared, &account);
    lineup::learn(shared, id, socket, &account);
    era::adopt_anchors(shared, &account);
    Ok(account)
}

/// A fork's entries can have the same ids as this log's, so only those who deal with each other compare.
fn differs_from_most(shared: &Shared, id: u64, account: &Account) -> bool {
    let notes = shared.log.notes();
    let is_same_log = account.cluster == notes.cluster
        && account.lineup.takeover == notes.lineup.takeover
        && lineup::may_deal(shared, id).is_ok();
    let checksums = &mut shared.monitor.edit().checksums;
    account.checksum.filter(|_| is_same_log).into_iter().for_each(|it| checksums.compare(id, it));
    checksums.differing().count() > usize::from(shared.roster.voters() / 2)
}
