//! Which indexes are kept in memory, and loading them in the background. No lookup waits for a
//! load: one whose buckets are not here yet fetches just those.

use hotshard_channel::pace::Pace;
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_format::ids::{BatchNumber, ShardId};
use rustc_hash::FxHashSet;

use super::index::PAGE_BYTES;
use super::{ShardState, Shards};
use crate::write::key_queue::KeyQueues;

/// The default pace of loading and rebuilding tables, in bytes a second.
const BULK_RATE: u64 = 200 << 20;
const LOADS_IN_FLIGHT: u32 = 8;

pub fn bulk_rate(ctx: &Context) -> u64 {
    ctx.config.tuning.bulk_bytes_per_second.unwrap_or(BULK_RATE)
}

/// Whether more than a few of the shard's pages may be on their way. A fixed number would let a network's round trip
/// set the pace.
pub fn links_have_room(ctx: &Context, id: ShardId) -> bool {
    ctx.shard(id).tables.replicas.iter().all(|table| ctx.pool.has_room(table.server))
}

#[derive(Default)]
pub struct Loader {
    /// The shards to load, the next one last.
    queue: Vec<ShardId>,
    in_flight: u32,
    /// Urgent rebuilds share it.
    pub bulk: Pace,
}

impl Loader {
    /// Marks the shards whose whole index stays in memory, and returns their size.
    pub fn begin_review(&mut self, ctx: &Context, shards: &mut Shards) -> u64 {
        self.queue.clear();
        let mut planned = 0;
        // What is kept already has the first claim on the budget.
        for first in [true, false] {
            shards.for_each(|shard| {
                if shard.loading.keep != first {
                    return;
                }
                let row = ctx.shard(shard.id);
                let fits = planned + row.tables.index_bytes() <= ctx.config.index_budget();
                // With no table left, a whole index can still be saved, and a part of one cannot.
                shard.loading.keep = row.placement.owned && fits && !row.tables.replicas.is_empty()
                    || !ctx.map.can_load(&row.tables) && shard.has_custody(ctx);
                planned += if shard.loading.keep { row.tables.index_bytes() } else { 0 };
            });
        }
        planned
    }

    /// Queues the shard's load if its whole index is wanted, and else drops what is not needed.
    pub fn review(&mut self, ctx: &Context, shard: &mut ShardState, finished: BatchNumber) {
        if !shard.loading.keep && shard.rebuild.is_none() && shard.loading.slotless.is_none() {
            return shard.shed_index(ctx, finished);
        }
        shard.keep_index();
        if shard.index.keys().is_none() {
            self.queue.push(shard.id);
        }
    }

    /// The busiest shards, and those that wait to be rebuilt, are loaded first.
    pub fn end_review(&mut self, shards: &Shards) {
        self.queue.sort_by_key(|&id| {
            shards.get(id).map(|shard| (shard.rebuild.is_some(), shard.load.lookups))
        });
    }

    pub fn page_came(&mut self) {
        self.in_flight -= 1;
    }

    pub fn poll(&mut self, ctx: &mut Context, shards: &mut Shards, queues: &mut KeyQueues) {
        while let Some(&id) = self.queue.last()
            && (self.in_flight < LOADS_IN_FLIGHT || links_have_room(ctx, id))
        {
            if self.bulk.free_at() > ctx.now {
                return ctx.wake_at(self.bulk.free_at());
            }
            let next = shards.get_mut(id).and_then(|shard| {
                let page = (shard.loading.cursor..shard.index.pages())
                    .find(|&page| !shard.index.has_page(page))?;
                if shard.loading.forfeit {
                    restore_cached(shard, queues);
                    shard.index.install_page(page, &[]);
                } else {
                    shard.fetch_page(ctx, page, Waiter::Load).ok()?;
                    self.in_flight += 1;
                }
                shard.loading.cursor = page + 1;
                Some(())
            });
            if next.is_none() {
                self.queue.pop();
                continue;
            }
            let bytes = PAGE_BYTES.min(ctx.shard(id).tables.bytes());
            self.bulk.spend(ctx.pacing.last_pool_round, bytes, bulk_rate(ctx));
        }
    }
}

/// Has each cached record whose slot was lost with the tables written anew. That comes before any write
/// of its key, and lookups are answered from the cache meanwhile, so the key is never absent.
fn restore_cached(shard: &mut ShardState, queues: &mut KeyQueues) {
    if shard.loading.slotless.is_some() {
        return;
    }
    shard.census.doubt();
    let mut slotless = FxHashSet::default();
    for tag in Vec::from_iter(shard.cache.tags()) {
        for bucket in shard.index.geometry().buckets_of(tag) {
            shard.index.install_bucket(bucket, &[]);
        }
        if shard.index.find(tag).is_some_and(|found| found.iter().all(|it| it.1.is_lost())) {
            slotless.insert(tag);
            queues.ask_upkeep(shard, tag);
        }
    }
    shard.loading.slotless = Some(slotless);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hotshard_channel::pool::Pool;
    use hotshard_context::asker::Asker;
    use hotshard_context::testing::with_tables;
    use hotshard_format::Fingerprint;
    use hotshard_map::{Change, Extent};

    use super::*;

    #[test]
    fn a_load_has_more_pages_in_flight_on_a_link_that_has_carried_more() {
        let in_flight = |carried| {
            let (id, mut loader, mut shards) = (ShardId(0), Loader::default(), Shards::default());
            let ctx = &mut with_tables([Extent { server: Default::default(), offset: 0 }]);
            let mut row = ctx.shard(id).clone();
            row.tables.buckets = 1 << 14;
            ctx.map.change(Change::Shard(id, row));
            (ctx.pool, ctx.now) = (Pool::answering(carried, 4), ctx.now + Duration::from_millis(5));
            shards.insert(ShardState::new(id, ctx.shard(id), false));
            loader.queue.push(id);
            loader.poll(ctx, &mut shards, &mut KeyQueues::default());
            loader.in_flight
        };
        assert_eq!(in_flight(8), LOADS_IN_FLIGHT);
        assert!((20..40).contains(&in_flight(LOADS_IN_FLIGHT * PAGE_BYTES as u32)));
    }

    #[test]
    fn lookups_in_a_shard_that_is_not_loaded_leave_room_on_its_link_for_writes() {
        let ctx = &mut with_tables([Extent { server: Default::default(), offset: 0 }]);
        ctx.pool = Pool::answering(8, 4);
        let (shard, of) = (
            ShardState::new(ShardId(0), ctx.shard(ShardId(0)), false),
            Fingerprint::new(ShardId(0), 1),
        );
        let lookup =
            Waiter::Lookup(Asker { peer: Default::default(), request: Default::default() });
        assert!((0..1000).any(|_| shard.fetch_buckets(ctx, of, lookup).is_err()));
        assert!(shard.fetch_buckets(ctx, of, Waiter::KeyQueue).is_ok());
    }
}
