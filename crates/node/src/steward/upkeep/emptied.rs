//! Tells the leader which victims a late steward has emptied so far, so that the round can end without the rest.
//!
//! It says just what it would say in a round that had only those victims: the [`Inventory`] has nothing
//! in them, and all changes that it has followed are in all tables.

use std::sync::Arc;
use std::time::Duration;

use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::Proposal;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::steward::log::inventory::Inventory;

/// The time from a round's beginning to the first report, and between two.
const PERIOD: Duration = Duration::from_millis(100);

/// By victim: when it was last called emptied.
type Named = Arc<FxHashMap<SegmentId, Moment>>;

/// What the reports of one round have said of one shard. The leader may act on any of them.
#[derive(Default)]
pub struct LetGo(Option<(Moment, Named)>);

impl LetGo {
    pub fn has(&self, segment: SegmentId) -> bool {
        self.0.as_ref().is_some_and(|(first, named)| named.get(&segment) >= Some(first))
    }
}

#[derive(Default)]
pub struct Emptied {
    last: Moment,
    named: Named,
    /// The next report, which holds once the batches before this one are in all tables.
    flushing: Option<(BatchNumber, Proposal)>,
}

impl Emptied {
    pub fn new(now: Moment) -> Self {
        Self { last: now, ..Self::default() }
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.flushing.is_none() && self.last + PERIOD <= now
    }

    /// Begins a report. The inventory must have all records of these shards, as of the batches before `needed`.
    pub fn begin(
        &mut self,
        inventory: &mut Inventory,
        (round, victims): (MapVersion, &FxHashSet<SegmentId>),
        (mut shards, needed): (Vec<ShardId>, BatchNumber),
        now: Moment,
    ) {
        let mut victims = Vec::from_iter(victims.iter().copied());
        victims.retain(|&id| inventory.has_none_in(id) || !upheld(Rule::EmptiedIfUncounted));
        victims.sort_unstable();
        shards.sort_unstable();
        Arc::make_mut(&mut self.named).extend(victims.iter().map(|&id| (id, now)));
        self.flushing = Some((needed, Proposal::Emptied { round, shards, victims }));
        self.last = now;
    }

    /// Call this for each shard of the report that has just begun.
    pub fn note_in(&self, let_go: &mut LetGo) {
        let first = let_go.0.take().map_or(self.last, |(first, _)| first);
        let_go.0 = Some((first, self.named.clone()));
    }

    pub fn take_report(&mut self, in_tables: BatchNumber) -> Option<Proposal> {
        self.flushing.take_if(|(needed, _)| *needed <= in_tables).map(|(_, report)| report)
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::Fingerprint;

    use super::*;
    use crate::steward::log::inventory::Item;

    #[test]
    fn a_report_waits_for_the_tables_and_binds_only_the_shards_that_it_names() {
        let (mut emptied, mut inventory) = (Emptied::default(), Inventory::default());
        let (round, ids) = (MapVersion(1), [0, 1, 2].map(SegmentId));
        let mut shards = Vec::new();
        // Each shard comes with a record in the victim of its number.
        for nth in 0..2 {
            let of = Fingerprint::new(ShardId(nth), 1);
            inventory.add(Item { segment: SegmentId(nth), offset: 0, size: 8, of }, 8);
            shards.push(LetGo::default());
            let (named, now) = (Vec::from_iter((0..=nth).map(ShardId)), Moment(0) + PERIOD * nth);
            let victims = FxHashSet::from_iter(ids);
            emptied.begin(&mut inventory, (round, &victims), (named.clone(), BatchNumber(5)), now);
            shards.iter_mut().for_each(|shard| emptied.note_in(shard));
            assert_eq!(emptied.take_report(BatchNumber(4)), None);
            let victims = ids[nth as usize + 1..].to_vec();
            let report = Proposal::Emptied { round, shards: named, victims };
            assert_eq!(emptied.take_report(BatchNumber(5)), Some(report));
        }
        let has = Vec::from_iter(shards.iter().map(|shard| ids.map(|id| shard.has(id))));
        assert_eq!(has, [[false, true, true], [false, false, true]]);
    }
}
