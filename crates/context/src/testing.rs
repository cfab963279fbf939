//! Contexts and a clock for the tests of this crate, and of those above it.

use std::cell::Cell;
use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::time::Moment;
use hotshard_map::{Change, Extent, Placement, Shard, Tables};

use crate::{Config, Context};

impl Config {
    pub fn for_tests() -> Self {
        let (address, coordinators, memory_budget, no_shards, remember_ids_for, rack, tuning) =
            Default::default();
        Self {
            address,
            redis_address: None,
            coordinators,
            memory_budget,
            no_shards,
            remember_ids_for,
            rack,
            tuning,
        }
    }
}

/// A context with one shard of one bucket.
pub fn with_tables<const N: usize>(replicas: [Extent; N]) -> Context {
    let mut ctx = Context::new(Config::for_tests());
    let placement = Placement { steward: Default::default(), owned: true };
    let tables = Tables::new(Default::default(), 1, replicas);
    let (epoch, draft, retabled, handed_over) = Default::default();
    let row = Shard { placement, epoch, tables, draft, retabled, handed_over, start: 0 };
    ctx.map.change(Change::Shard(ShardId(0), row));
    ctx
}

/// A clock by which a millisecond passes between any two readings.
pub fn slow_clock() -> Moment {
    thread_local!(static NOW: Cell<Moment> = Cell::default());
    NOW.replace(NOW.get() + Duration::from_millis(1))
}
