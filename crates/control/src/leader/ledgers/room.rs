//! Lets ledgers hold whatever room the live data leaves, until a write would wait for it.
//!
//! Garbage counts as room, since cleaning frees it whether or not a ledger is dropped.

use hotshard_map::Space;
use tracing::warn;

use crate::command::FeedStep;
use crate::view::View;

/// One part in this many of the pool covers a ledger that is only a moment behind, so it is never taken away.
const LEAST_SHARE: u64 = 128;
const LEAST_SEGMENTS: u64 = 2;

/// Drops the ledgers that are furthest behind, if what is retained for them is in the way.
pub(super) fn reclaim(view: View) -> Option<FeedStep> {
    let (state, retained) = (&view.state, view.map.feed.retained.len() as u64);
    if retained <= LEAST_SEGMENTS {
        return None;
    }
    // With fewer than two servers, no room would let a write go on.
    let supply = Some(state.supply()).filter(|it| it.capacity > 0)?;
    let least = (supply.capacity / LEAST_SHARE).max(LEAST_SEGMENTS);
    let spare = view.stock.room_without(&[], state).max(0) as u64
        / u64::from(view.map.settings.segment_bytes);
    // What a dropped ledger held is free only after a barrier, and stewards go on allocating until then.
    let margin = least.max(supply.reserve / 2);
    let (most, has_time_for_stubs) = match view.map.globals.space {
        Space::Crowded | Space::Full => (least, false),
        _ if supply.headroom() > margin => (spare, true),
        // Puts are about to stop. Ledgers are to blame if they hold more than there is garbage.
        _ => (spare / 2, false),
    };
    let most = most.max(least);
    let taken = || if has_time_for_stubs { state.retained_need() } else { state.retained_room() };
    let oldest = (retained > most && taken() > most).then(|| state.oldest_retained())??;
    warn!(retained, spare, "dropping a ledger, since the pool needs the room of its changes");
    Some(FeedStep::Drop(oldest))
}
