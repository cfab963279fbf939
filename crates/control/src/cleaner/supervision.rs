//! Watches the round in progress.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_map::Counters;
use tracing::warn;

use super::{Cleaner, owed};
use crate::ages::{Aged, taken_over};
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
    /// The pending shards and the count of relocations.
    advanced: Aged<(usize, u64)>,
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
        let unreadable =
            |id| view.map.segment(id).is_some_and(|s| !Homes::of(&s.replicas).readable(view.map));
        let starved = supply.free <= supply.deep
            || round.live_bytes > 0 && round.victims.iter().copied().any(unreadable);
        let patience = if starved { STARVED } else { STALL * (1 << view.stock.failures().min(4)) };
        let value = (round.pending.len(), totals.relocations + totals.forfeits);
        let running = match &mut self.running {
            Some(running) if running.round == name => running,
            other => {
                let since = taken_over(view.ages.round.since, patience, view.awake);
                other.insert(Running { round: name, advanced: Aged { value, since } })
            }
        };
        running.advanced.follow(value, view.awake);
        // One that was planned before a server was lost could use up the segments that deletes need.
        let is_too_large = (1..=supply.deep.min(owed(view))).contains(&supply.free);
        if view.awake - running.advanced.since < patience && !is_too_large {
            return None;
        }
        warn!(pending = round.pending.len(), "abandoning a cleaning round that is stuck");
        (self.running, self.stuck) = (None, Some(name));
        Some(Step::AbandonRound(name))
    }
}
