//! Tells the coordinators of the live bytes in each segment.
//!
//! Once shards have moved, each steward has records in most segments, and all end a round together. So a long
//! survey goes in paced parts, or the coordinators would be kept from renewing leases.

use hotshard_format::ids::{MapVersion, SegmentId, ShardId};
use hotshard_map::Survey;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::pace::Pace;
use crate::steward::log::inventory::Inventory;

/// One round's surveys.
#[derive(Default)]
pub struct Surveyor {
    /// Their sum, by segment.
    told: Vec<u32>,
    /// The shards that the present one covers, and its next segment. They go with its last part.
    present: Option<(Vec<(ShardId, u64)>, SegmentId)>,
    /// The [slack](super::slack) in each segment, which does not count as live.
    pub slack: FxHashMap<SegmentId, u32>,
    pace: Pace,
}

impl Surveyor {
    pub fn is_busy(&self) -> bool {
        self.present.is_some()
    }

    /// The inventory must have all records of these shards.
    pub fn begin(&mut self, shards: Vec<(ShardId, u64)>) {
        self.present = Some((shards, SegmentId(0)));
    }

    /// Sends the next part if it is due, with what the inventory has beyond the round's earlier surveys.
    pub fn poll(&mut self, ctx: &mut Context, inventory: &mut Inventory, round: MapVersion) {
        if let Some((shards, from)) = self.present.take_if(|_| self.pace.free_at() <= ctx.now) {
            let mut survey = Survey { round, shards, live: Vec::new(), grown: 0 };
            let sums = inventory.live(from);
            self.told.resize(from.index() + sums.len(), 0);
            let ids = (from.0..).map(SegmentId);
            for ((id, sum), told) in ids.zip(sums).zip(&mut self.told[from.index()..]) {
                if survey.live.len() == Survey::PART {
                    self.present = Some((std::mem::take(&mut survey.shards), id));
                    let of_all = Survey::PART * ctx.peers.stewards().count().max(1);
                    self.pace.spend(ctx.now, of_all as u64, Survey::RATE);
                    break;
                }
                let sum = sum.saturating_sub(self.slack.get(&id).copied().unwrap_or(0));
                if sum > *told {
                    survey.live.push((id, sum - std::mem::replace(told, sum)));
                }
            }
            ctx.surveys.push(survey);
        }
        if self.is_busy() {
            ctx.wake_at(self.pace.free_at());
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::Fingerprint;

    use super::*;
    use crate::Config;
    use crate::steward::log::inventory::Item;

    #[test]
    fn a_long_survey_goes_in_paced_parts_and_names_its_shards_last() {
        let (ctx, mut inventory) = (&mut Context::new(Config::for_tests()), Inventory::default());
        let ids = (0..10_000).map(|nth| SegmentId(3 * nth));
        for segment in ids.clone() {
            inventory
                .add(Item { segment, offset: 0, size: 8, of: Fingerprint::new(ShardId(0), 1) }, 8);
        }
        let mut surveyor = Surveyor::default();
        surveyor.begin(vec![(ShardId(0), 80_000)]);
        for parts in 1..=3 {
            (0..2).for_each(|_| surveyor.poll(ctx, &mut inventory, MapVersion(1)));
            assert_eq!((ctx.surveys.len(), surveyor.is_busy()), (parts, parts < 3));
            assert_eq!(ctx.surveys[parts - 1].shards.is_empty(), parts < 3);
            ctx.now = surveyor.pace.free_at();
        }
        surveyor.begin(Vec::new());
        surveyor.poll(ctx, &mut inventory, MapVersion(1));
        assert!(ctx.surveys.drain(..).flat_map(|it| it.live).eq(ids.map(|id| (id, 8))));
    }
}
