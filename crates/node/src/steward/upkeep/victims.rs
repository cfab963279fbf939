//! The queue of victims as this steward sees it, and which of them its passes have taken.

use std::time::Duration;

use hotshard_format::ids::{MapVersion, SegmentId};
use hotshard_map::SegmentState;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::steward::log::inventory::Inventory;

/// A steward that has needed longer than this, and twice what it was given, takes less in its next pass. A victim
/// in which it has nothing then waits no longer than that for its word. A pause or a failover takes less.
const LONGEST_PASS: Duration = Duration::from_secs(1);

struct Queued {
    /// The map in which this node first saw it so.
    seen: MapVersion,
    /// The number of the first pass that took it. All later ones do, since they may have shards that were not in that.
    taken: Option<u64>,
}

#[derive(Default)]
pub struct Victims {
    all: FxHashMap<SegmentId, Queued>,
    withdrawn: MapVersion,
    /// The most live bytes that a pass takes, once one has been too long.
    most_bytes: Option<u64>,
}

impl Victims {
    /// Follows one segment's row in the map, and says whether it has left the queue.
    pub fn follow(&mut self, ctx: &Context, id: SegmentId) -> bool {
        if ctx.map.segment(id).is_some_and(|row| row.state.is_victim()) {
            self.all.entry(id).or_insert(Queued { seen: ctx.map.version, taken: None });
            return false;
        }
        self.all.remove(&id).is_some()
    }

    /// Whether the queue has been withdrawn since the last call. A segment may have come back in the same version.
    pub fn were_withdrawn(&mut self, ctx: &Context) -> bool {
        let withdrawn = ctx.map.globals.cleaning.withdrawn;
        let is_news = std::mem::replace(&mut self.withdrawn, withdrawn) < withdrawn;
        if is_news {
            self.all.values_mut().for_each(|it| it.taken = None);
        }
        is_news
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = SegmentId> {
        self.all.keys().copied()
    }

    /// The victims of the present pass, or else of the last, in the order of their ids.
    pub fn taken(&self) -> Vec<SegmentId> {
        let mut taken = Vec::from_iter(self.ids().filter(|id| self.is_taken(*id)));
        taken.sort_unstable();
        taken
    }

    #[inline]
    pub fn is_taken(&self, id: SegmentId) -> bool {
        self.all.get(&id).is_some_and(|it| it.taken.is_some())
    }

    /// Whether it is still queued since this pass had it.
    pub fn was_in(&self, ctx: &Context, pass: u64, id: SegmentId) -> bool {
        ctx.map.globals.cleaning.withdrawn == self.withdrawn
            && self.all.get(&id).and_then(|it| it.taken).is_some_and(|taken| taken <= pass)
    }

    pub fn has_forfeits(&self, ctx: &Context) -> bool {
        self.ids()
            .filter_map(|id| ctx.map.segment(id))
            .any(|row| row.state == SegmentState::Forfeit)
    }

    /// Takes victims for a pass, and says whether any is left. A slow steward takes those in which it has nothing,
    /// and the oldest others. One that has to walk its index anyway takes all.
    pub fn take(&mut self, pass: u64, inventory: &mut Inventory, walks: bool) -> bool {
        let mut left = self.most_bytes.filter(|_| !walks).unwrap_or(u64::MAX).max(1);
        let untaken = self.all.iter_mut().filter(|(_, it)| it.taken.is_none());
        let mut untaken = Vec::from_iter(untaken.map(|(id, it)| (inventory.live_in(*id), *id, it)));
        untaken.sort_unstable_by_key(|(live, id, it)| (it.seen, *live, *id));
        untaken.retain_mut(|(live, _, it)| {
            it.taken = (left > 0 || *live == 0).then_some(pass);
            left = left.saturating_sub(*live);
            it.taken.is_none()
        });
        !untaken.is_empty()
    }

    /// Takes note that a pass which was `given` some time `took` this long to move so many bytes.
    pub fn passed(&mut self, bytes: u64, took: Duration, given: Duration) {
        let longest = LONGEST_PASS.max(2 * given);
        let in_time = (bytes as f64 * longest.div_duration_f64(took)) as u64;
        self.most_bytes = match took > longest {
            true if bytes > 0 => Some(in_time),
            _ => self.most_bytes.map(|most| most.max(in_time)),
        };
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::Fingerprint;
    use hotshard_format::ids::ShardId;

    use super::*;
    use crate::steward::log::inventory::Item;

    #[test]
    fn a_slow_steward_takes_its_oldest_victims_and_all_in_which_it_has_nothing() {
        let (mut victims, mut inventory) = (Victims::default(), Inventory::default());
        for (nth, live) in (0..).zip([100, 100, 100, 0, 100]) {
            let (segment, of) = (SegmentId(nth), Fingerprint::new(ShardId(0), 1));
            victims.all.insert(segment, Queued { seen: MapVersion(nth.into()), taken: None });
            inventory.add(Item { segment, offset: 0, size: 8, of }, live);
        }
        victims.passed(1500, 10 * LONGEST_PASS, Duration::ZERO);
        assert!(victims.take(1, &mut inventory, false));
        assert_eq!(victims.taken(), [0, 1, 3].map(SegmentId));
        victims.passed(200, LONGEST_PASS / 2, Duration::ZERO);
        assert!(!victims.take(2, &mut inventory, false));
    }
}
