//! Decides whether the cluster can do without this coordinator.

use std::time::Duration;

use hotshard_format::time::Moment;
use hotshard_link::clock;
use tokio::time::timeout;

use crate::peer::{self, Account, Peer};
use crate::shared::Shared;
use crate::{era, leadership};

/// How long a drain waits to hear from the others.
const FRESH_ANSWERS: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Needed {
    #[error("without it, no majority of coordinators would serve")]
    ForMajority,
    #[error("without it, no majority of coordinators would have a disk that works")]
    ForDisk,
    #[error("without it, no majority of coordinators would reach one another")]
    AsLink,
    #[error("without it, some node would hold no lease; that node's list may be out of date")]
    ForLeases,
    #[error("the other coordinators reach too few memory servers to do without it")]
    ForPool,
}

/// Takes this coordinator out of the count, unless it is needed.
///
/// It shows as drained before it asks, and believes only answers to what it asks afterwards. So of two
/// drains at once, at least one sees the other.
pub async fn stand_down(shared: &Shared) -> Result<(), Needed> {
    let (roster, _alone) = (&shared.roster, shared.draining.lock().await);
    let was_drained = std::mem::replace(&mut shared.monitor.edit().health.drained, true);
    let began = Some(clock::now().moment);
    roster.others().iter().for_each(|peer| roster.nudge(peer.id).notify_one());
    let mut changes = roster.changes();
    let answers = async {
        while judge(shared, began).is_err() && roster.others().iter().any(|it| it.asked <= began) {
            changes.changed().await.ok();
        }
    };
    timeout(FRESH_ANSWERS, answers).await.ok();
    let verdict = judge(shared, began);
    shared.monitor.edit().health.drained = verdict.is_ok() || was_drained;
    verdict
}

fn judge(shared: &Shared, began: Option<Moment>) -> Result<(), Needed> {
    let half = usize::from(shared.roster.voters() / 2);
    let successors = leadership::successors(shared);
    let fresh = successors.iter().filter(|peer| peer.asked > began);
    let mut rest: Vec<(u64, &Account)> =
        fresh.filter_map(|peer: &Peer| Some((peer.id, peer.present()?))).collect();
    if rest.len() <= half {
        return Err(Needed::ForMajority);
    }
    rest.retain(|(_, it)| !it.flaws.disk_hangs);
    if rest.len() <= half {
        return Err(Needed::ForDisk);
    }
    let all = rest.clone();
    rest.retain(|(id, one)| {
        let both_ways =
            |(other, it): &&(u64, &Account)| one.reaches.contains(other) && it.reaches.contains(id);
        all.iter().filter(both_ways).count() >= half
    });
    let grants = |member| rest.iter().filter(|(_, it)| it.hears().contains(member)).count();
    let own = peer::own_account(shared);
    if rest.len() <= half {
        Err(Needed::AsLink)
    } else if own.hears().iter().any(|member| grants(member) == half) {
        Err(Needed::ForLeases)
    } else if !era::pool_assures(shared, rest.iter().map(|(_, it)| *it)) {
        Err(Needed::ForPool)
    } else {
        Ok(())
    }
}
