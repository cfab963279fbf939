//! What a coordinator does if it must compare the folders with the stamps, and cannot read those.
//!
//! The folders may all be stale, or be copies whose originals still run. A power cut of the pool looks
//! the same, and only the log can make a pool anew. So Raft starts, but as a pending
//! [takeover](crate::takeover), which serves no node until the pool has been read or replaced.

use tokio::time::sleep;

use crate::shared::Shared;
use crate::{Phase, restart, takeover};

pub const OUT_OF_REACH: &str = "the memory servers, of which it reaches too few to check its folder \
    and shut out any earlier run, or a majority of the coordinators that has done so";

/// Returns whether a takeover must wait for the pool. `rivals` says that this run's predecessor may be one
/// of a majority that still runs, to which the other servers would be enough.
pub async fn needs_takeover(shared: &Shared, rivals: bool, is_vouched_for: bool) -> bool {
    let is_newcomer = shared.log.notes().lineup.newcomer;
    let is_needed = loop {
        // Of a majority that takes part, all have run on, or one has seen the stamps or waits to.
        if restart::most(shared, |it| it.health.phase != Phase::Asking) {
            break false;
        }
        let round = restart::reach_the_stamps(shared).await;
        let is_blind = round.is_blind || rivals && !round.is_decisive;
        shared.era.set_blind(is_blind);
        if !is_blind || !is_newcomer && (is_vouched_for || restart::most(shared, |it| it.vouched)) {
            break false;
        }
        // A minority must not hold up others that can see.
        if is_newcomer
            || shared.log.takeover().is_pending()
            || restart::most(shared, |it| it.is_blind)
        {
            break true;
        }
        sleep(takeover::RETRY).await;
    };
    shared.era.set_blind(false);
    is_needed
}
