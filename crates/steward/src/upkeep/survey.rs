//! Tells the coordinators of the live bytes in each segment.
//!
//! Once shards have moved, each steward has records in most segments, and all answer together. So a long
//! survey goes in paced parts, or the coordinators would be kept from renewing leases.

use hotshard_channel::pace::Pace;
use hotshard_context::Context;
use hotshard_format::ids::{MapVersion, SegmentId, ShardId};
use hotshard_map::Survey;
use rustc_hash::FxHashMap;

use crate::log::inventory::Inventory;

/// The answers to one survey.
#[derive(Default)]
pub struct Surveyor {
    pub name: MapVersion,
    /// Their sum, by segment.
    told: Vec<u32>,
    /// What is yet to be sent, the next last. The shards go with the last part.
    live: Vec<(SegmentId, u32)>,
    shards: Vec<(ShardId, u64)>,
    pace: Pace,
}

impl Surveyor {
    pub fn new(name: MapVersion) -> Self {
        Self { name, ..Self::default() }
    }

    /// Answers for these shards, with what the inventory has beyond the earlier answers. It must have all their
    /// records. Their [slack](super::slack) in each segment does not count as live.
    pub fn answer(
        &mut self,
        shards: Vec<(ShardId, u64)>,
        slack: &FxHashMap<SegmentId, u32>,
        inventory: &mut Inventory,
    ) {
        let sums = inventory.live();
        self.told.resize(self.told.len().max(sums.len()), 0);
        for ((id, sum), told) in (0..).map(SegmentId).zip(sums).zip(&mut self.told) {
            let sum = sum.saturating_sub(slack.get(&id).copied().unwrap_or(0));
            if sum > *told {
                self.live.push((id, sum - std::mem::replace(told, sum)));
            }
        }
        self.shards.extend(shards);
    }

    /// Sends the next part if it is due.
    pub fn poll(&mut self, ctx: &mut Context) {
        if !self.shards.is_empty() && self.pace.free_at() <= ctx.now {
            let live = self.live.split_off(self.live.len().saturating_sub(Survey::PART));
            let of_all = live.len() * ctx.peers.stewards().count().max(1);
            self.pace.spend(ctx.now, of_all as u64, Survey::RATE);
            let shards =
                if self.live.is_empty() { std::mem::take(&mut self.shards) } else { Vec::new() };
            ctx.unreported.surveys.push(Survey { name: self.name, shards, live, grown: 0 });
        }
        if !self.shards.is_empty() {
            ctx.wake_at(self.pace.free_at());
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;
    use hotshard_format::Fingerprint;

    use super::*;
    use crate::log::inventory::Item;

    #[test]
    fn a_long_survey_goes_in_paced_parts_and_names_its_shards_last() {
        let (ctx, mut inventory) = (&mut Context::new(Config::for_tests()), Inventory::default());
        let ids = (0..10_000).map(|nth| SegmentId(3 * nth));
        for segment in ids.clone() {
            inventory
                .add(Item { segment, offset: 0, size: 8, of: Fingerprint::new(ShardId(0), 1) }, 8);
        }
        let mut surveyor = Surveyor::default();
        surveyor.answer(vec![(ShardId(0), 80_000)], &FxHashMap::default(), &mut inventory);
        for parts in 1..=3 {
            (0..2).for_each(|_| surveyor.poll(ctx));
            assert_eq!(ctx.unreported.surveys.len(), parts);
            assert_eq!(ctx.unreported.surveys[parts - 1].shards.is_empty(), parts < 3);
            ctx.now = surveyor.pace.free_at();
        }
        surveyor.answer(vec![(ShardId(1), 0)], &FxHashMap::default(), &mut inventory);
        surveyor.poll(ctx);
        let mut told = Vec::from_iter(ctx.unreported.surveys.drain(..).flat_map(|it| it.live));
        told.sort_unstable();
        assert!(told.into_iter().eq(ids.map(|id| (id, 8))));
    }
}
