//! The changes in a decided tail, as the tables are to have them.

use std::collections::BTreeMap;

use hotshard_context::Context;
use hotshard_context::log_reader::{Found, SpanReader};
use hotshard_format::batch::{Entry, IN_TAIL, Stored, Update};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, Epoch, Incarnation, ShardId};
use hotshard_map::{Map, Span};

pub struct Changes {
    batches: SpanReader,
    /// See [`hotshard_map::InPlace::epochs`]. A copy has no changes of other epochs.
    epochs: Vec<(ShardId, Epoch)>,
    /// The last one for each slot, with the number of its batch.
    last: BTreeMap<(ShardId, u32), (BatchNumber, Update)>,
}

impl Changes {
    pub fn new(map: &Map, evicted: Incarnation, records: &[Span]) -> Self {
        let in_place = map.tails_in_place.get(&evicted);
        let epochs = in_place.map(|tail| tail.epochs.clone()).unwrap_or_default();
        Self { batches: SpanReader::new(records), epochs, last: BTreeMap::new() }
    }

    pub(super) fn none() -> Self {
        Self { batches: SpanReader::new(&[]), epochs: Vec::new(), last: BTreeMap::new() }
    }

    /// Goes on. At the end it gives out the changes, once, and says whether those were all.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
    ) -> Option<(impl Iterator<Item = Update> + use<>, bool)> {
        loop {
            match self.batches.next(ctx)? {
                Found::Batch(batch) => self.add(batch.at, batch.stored),
                end => {
                    let changes = std::mem::take(&mut self.last).into_values();
                    return Some((changes.map(|(_, update)| update), matches!(end, Found::End)));
                }
            }
        }
    }

    pub(super) fn add(&mut self, at: Address, stored: Stored) {
        for entry in stored.entries {
            let Entry::Update(update @ Update { shard, epoch, position, slot }) = entry else {
                continue;
            };
            let slot = match stored.number {
                IN_TAIL => slot,
                // The next version is above any that the evicted node can still swap in. It may have
                // committed the same batch at another address.
                _ if self.epochs.binary_search(&(shard, epoch)).is_ok() => slot.after(slot),
                _ => continue,
            };
            let update = Update { slot: slot.placed(at.segment, at.offset), ..update };
            let last = self.last.entry((shard, position)).or_insert((stored.number, update));
            if last.0 <= stored.number {
                *last = (stored.number, update);
            }
        }
    }
}
