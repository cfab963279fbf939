//! How the node's memory is divided: tables and timers first, then ids and the inventory, and what is left for values.

use super::shard::ShardState;

/// What the shards take now.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub index: u64,
    pub timers: u64,
    pub inventory: u64,
    pub ids: u64,
    pub cache: u64,
}

impl Usage {
    pub fn add(&mut self, shard: &ShardState) {
        self.index += shard.index_bytes();
        self.ids += shard.histories.bytes();
        self.cache += shard.cache.bytes;
    }
}

/// The result of the last review.
#[derive(Default)]
pub struct Budget {
    pub used: Usage,
    /// The most for ids, for the inventory, for the value cache, and for the node's copies.
    pub ids: u64,
    pub inventory: u64,
    pub cache: u64,
    pub copies: u64,
}

impl Budget {
    /// Of `all`, the tables that stay in memory will take `kept`, and with their rebuilds `planned`.
    pub fn divide(all: u64, (kept, planned): (u64, u64), used: Usage) -> Self {
        let left = all.saturating_sub(used.timers);
        // A tenth is kept free, for tables that arrive between reviews.
        let values = left.saturating_sub(all / 10 + planned.max(used.index) + used.ids);
        // The less the inventory has, the more often the index is walked. Its least part comes out of that tenth.
        let (least, inventory) = (all / 32, all / 32 + values * 3 / 4);
        let values = values.saturating_sub(used.inventory.saturating_sub(least));
        // Ids come before values, since a write is refused for want of room for them.
        let ids = left.saturating_sub(kept).min(all / 2);
        // Beside a full index, the copies' empty places would take all their share. So they get part of that tenth too.
        let taken = planned.max(used.index) + used.ids + used.inventory.max(least) + values;
        let copies = values - values / 3 + left.saturating_sub(taken).min(least);
        Self { used, ids, inventory, cache: values / 3, copies }
    }

    pub fn cache_room(&self) -> u64 {
        self.cache.saturating_sub(self.used.cache)
    }

    /// Whether the value cache is about full, with `room` left since the review.
    pub fn is_cache_pressed(&self, room: u64) -> bool {
        room < self.cache / 16 || self.used.cache > self.cache
    }
}

#[cfg(test)]
mod tests {
    use hotshard_reader::{Reader, Route};

    use super::*;

    #[test]
    fn copies_have_room_beside_a_full_index_but_none_past_the_budget() {
        let all = 64 << 20;
        let copies = |index, ids| {
            let used = Usage { index, ids, inventory: all / 32, ..Usage::default() };
            Budget::divide(all, (index, index), used).copies
        };
        let places = Reader::new(Route::Auto, all).copies().bytes();
        assert!(copies(all / 8 * 7, 0) > places + all / 50);
        assert_eq!([copies(all / 8 * 7, all / 32 * 3), copies(all, 0)], [0, 0]);
    }
}
