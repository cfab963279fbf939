//! Watches the round in progress.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_map::Counters;
use tracing::warn;

use super::Cleaner;
use super::early_end::Late;
use crate::ages::{Aged, taken_over};
use crate::command::Step;
use crate::pool::Supply;
use crate::state::{Homes, Round};
use crate::view::View;

/// A round in which nothing is moved, searched or cleaned for this long is abandoned. It doubles each time.
const STALL: Duration = Duration::from_secs(5);
/// The same, without doubling, when there is no space to move records to.
const STARVED: Duration = Duration::from_secs(1);

/// The round in progress, as this leader has seen it.
#[derive(Debug)]
pub(super) struct Running {
    pub round: MapVersion,
    pub late: Late,
    /// The pending shards and the count of relocations, searches' steps and surveys' parts.
    advanced: Aged<(usize, u64)>,
    /// The count of relocated bytes when it was first seen, and last.
    relocated: (u64, u64),
}

impl Cleaner {
    /// The segments that the round in progress has yet to fill.
    pub(super) fn owed(&self, view: View) -> u64 {
        let Some(round) = &view.state.round else { return 0 };
        let running = self.running.as_ref().filter(|it| Some(it.round) == view.map.globals.round);
        let moved = running.map_or(0, |it| it.relocated.1.saturating_sub(it.relocated.0));
        let by_shards =
            round.live_bytes * round.pending.len() as u64 / view.map.shards.len() as u64;
        by_shards.min(round.live_bytes.saturating_sub(moved))
            / u64::from(view.map.settings.segment_bytes)
    }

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
        let steps = totals.relocations + totals.forfeits + totals.search_steps + view.stock.parts;
        let value = (round.pending.len(), steps);
        let running = match &mut self.running {
            Some(running) if running.round == name => running,
            other => {
                let since = taken_over(view.ages.round.since, patience, view.awake);
                other.insert(Running {
                    round: name,
                    late: Late::default(),
                    advanced: Aged { value, since },
                    relocated: (totals.relocated_bytes, 0),
                })
            }
        };
        running.advanced.follow(value, view.awake);
        running.relocated.1 = totals.relocated_bytes;
        let is_recent = view.awake - running.advanced.since < patience;
        // One that was planned before a server was lost could use up the segments that deletes need.
        let is_too_large = (1..=supply.deep.min(self.owed(view))).contains(&supply.free);
        if is_recent && !is_too_large {
            return None;
        }
        warn!(pending = round.pending.len(), "abandoning a cleaning round that is stuck");
        (self.running, self.stuck) = (None, Some(name));
        Some(Step::AbandonRound(name))
    }
}
