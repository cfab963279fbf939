//! Watches the round in progress.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_map::Counters;
use tracing::warn;

use super::{Cleaner, owed};
use crate::clock::Awake;
use crate::command::Step;
use crate::leader::View;
use crate::pool::Supply;
use crate::state::{Homes, Round};

/// A round in which nothing is moved or cleaned for this long is abandoned. It doubles each time.
const STALL: Duration = Duration::from_secs(5);
/// The same, without doubling, when there is no space to move records to.
const STARVED: Duration = Duration::from_secs(1);

/// The round in progress, as this leader has seen it.
#[derive(Debug)]
pub(super) struct Running {
    round: MapVersion,
    /// The pending shards and the count of relocations when it last advanced, and when that was.
    advanced: ((usize, u64), Awake),
}

impl Cleaner {
    /// Abandons a round that cannot end, so that one with other victims can begin.
    pub(super) fn supervise(
        &mut self,
        round: &Round,
        name: MapVersion,
        supply: Supply,
        view: View,
        totals: &Counters,
    ) -> Option<Step> {
        let advanced = ((round.pending.len(), totals.relocations + totals.forfeits), view.awake);
        let running = match &mut self.running {
            Some(running) if running.round == name => running,
            other => other.insert(Running { round: name, advanced }),
        };
        if running.advanced.0 != advanced.0 {
            running.advanced = advanced;
        }
        let unreadable =
            |id| view.map.segment(id).is_some_and(|s| !Homes::of(&s.replicas).readable(view.map));
        let starved = supply.free <= supply.deep
            || round.live_bytes > 0 && round.victims.iter().copied().any(unreadable);
        let patience = if starved { STARVED } else { STALL * (1 << self.abandoned.min(4)) };
        // One that was planned before a server was lost could use up the segments that deletes need.
        let is_too_large = (1..=supply.deep.min(owed(view))).contains(&supply.free);
        if view.awake - running.advanced.1 < patience && !is_too_large {
            return None;
        }
        warn!(pending = round.pending.len(), "abandoning a cleaning round that is stuck");
        if round.live_bytes == 0 {
            // Dead victims need no room, so the findings may have missed a shard.
            self.findings = None;
        }
        (self.running, self.abandoned, self.stuck) = (None, self.abandoned + 1, Some(name));
        Some(Step::AbandonRound(name))
    }
}
