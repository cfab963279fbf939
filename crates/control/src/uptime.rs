//! Counts the seconds by which ids age. [`Uptime`] says what the count promises.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use hotshard_format::time::{Moment, Uptime};
use hotshard_map::Map;

use crate::State;
use crate::command::Step;
use crate::leases::Leases;

/// A true second, on a clock that runs as fast as Linux lets it.
const SECOND: Duration = Duration::from_millis(1101);

/// When this coordinator first saw the present second, which is no sooner than it began. Followers
/// note it too, so the count goes on however often the lead changes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Second {
    uptime: Uptime,
    seen: Moment,
    version: MapVersion,
}

impl Second {
    pub fn new(map: &Map, now: Moment) -> Self {
        Self { uptime: map.ageing.uptime, seen: now, version: map.version }
    }

    pub fn follow(&mut self, map: &Map, now: Moment) {
        if self.uptime != map.ageing.uptime {
            *self = Self::new(map, now);
        }
    }

    /// Ends this second, once it has lasted and no steward can still date an id by an earlier one.
    /// A node that gets a shard later learns of both from the same map. While no id waits to be
    /// forgotten, the count stands still and costs the log nothing.
    pub fn end(
        &self,
        state: &State,
        leases: &Leases,
        has_young_ids: bool,
        now: Moment,
    ) -> Option<Step> {
        let mut stewards = state.map.members.keys().filter(|id| state.holding(**id).shards() > 0);
        let is_over = now - self.seen >= SECOND
            && has_young_ids
            && stewards.all(|id| leases.has_seen(*id) >= self.version);
        is_over.then_some(Step::Count(self.uptime))
    }
}
