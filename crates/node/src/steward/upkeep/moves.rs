//! The relocations of a cleaning round.

use std::collections::VecDeque;

use hotshard_format::ids::SegmentId;

use crate::context::Context;
use crate::steward::log::Log;
use crate::steward::log::inventory::{Inventory, Item, Taken};
use crate::steward::shard::Shards;
use crate::steward::upkeep::effort::{Aim, Effort};
use crate::steward::write::key_queue::KeyQueues;

type Parts<'a> = (&'a mut Shards, &'a mut Log, &'a mut KeyQueues);

#[derive(Default)]
pub struct Moves {
    /// The victims' lists, and the records from those or from a walk that come next.
    lists: Vec<Taken>,
    found: VecDeque<Item>,
    /// How many records and bytes the inventory had in the victims.
    pub expected: (u64, u64),
}

impl Moves {
    /// Says whether the lists have all that is counted in the victims.
    pub fn take_lists(
        &mut self,
        ctx: &Context,
        inventory: &mut Inventory,
        victims: &[SegmentId],
    ) -> bool {
        let mut is_whole = true;
        for &victim in victims {
            is_whole &= inventory.take(victim, ctx.map.settings.segment_bytes, &mut self.lists);
        }
        for (records, bytes) in self.lists.iter().map(Taken::size) {
            self.expected = (self.expected.0 + records, self.expected.1 + bytes);
        }
        is_whole
    }

    pub fn add(&mut self, item: Item) {
        self.found.push_back(item);
    }

    pub fn has_unbegun(&self) -> bool {
        !(self.found.is_empty() && self.lists.is_empty())
    }

    pub fn is_busy(&self) -> bool {
        self.has_unbegun()
    }

    pub fn begin_some(
        &mut self,
        ctx: &mut Context,
        effort: &mut Effort,
        (shards, log, queues): Parts<'_>,
    ) -> Option<()> {
        if self.found.is_empty() {
            self.found.extend(self.lists.pop()?.into_items());
            return Some(());
        }
        if log.is_backed_up() || !effort.has_room(ctx.now) || !effort.is_due(ctx) {
            return None;
        }
        let item = self.found.pop_front()?;
        // A lost record is not read, so its size is no measure of the work.
        effort.record(if effort.aim == Aim::Forfeit { 0 } else { item.size }, ctx.now);
        ctx.counters.relocated_bytes += u64::from(item.size);
        if let Some(shard) = shards.get_mut(item.of.shard()) {
            queues.ask_relocation(shard, item.of.tag());
            shard.cleaning.relocates = true;
        }
        Some(())
    }
}
