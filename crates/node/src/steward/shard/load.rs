//! Which indexes are kept in memory, and loading them in the background. No lookup waits for a
//! load: one whose buckets are not here yet fetches just those.

use std::time::Duration;

use hotshard_format::ids::{Epoch, ServerId, ShardId};
use hotshard_format::slot::buckets_of;
use hotshard_format::{BUCKET_BYTES, Fingerprint};

use crate::context::Context;
use crate::pool::Unreadable;
use crate::steward::read::cache::Cache;
use crate::steward::shard::index::PAGE_BYTES;
use crate::steward::shard::rebuild;
use crate::steward::{Steward, Waiter};

/// The default pace of loading and rebuilding tables, in bytes a second.
const BULK_RATE: u64 = 200 << 20;
const LOADS_IN_FLIGHT: u32 = 8;
const REVIEW: Duration = Duration::from_millis(10);

pub fn bulk_rate(ctx: &Context) -> u64 {
    ctx.config.tuning.bulk_bytes_per_second.unwrap_or(BULK_RATE)
}

impl Steward {
    /// Takes an operator's word that the shard's lost tables are not coming back.
    pub fn forfeit(&mut self, ctx: &Context, shard: ShardId, epoch: Epoch) {
        if let Some(held) = self.shards.get_mut(shard).filter(|held| held.epoch == epoch) {
            held.forfeit |= ctx.shard(shard).tables.are_lost();
            self.hasten_review();
        }
    }

    /// Brings the next review forward. It takes time for each shard, so while many shards change,
    /// most of the time is still left to requests.
    pub fn hasten_review(&mut self) {
        self.review.hasten(Duration::from_micros(3) * self.shards.ids.len() as u32);
    }

    /// Goes over all shards: which to keep in memory, which to rebuild, and what that leaves for
    /// values.
    pub fn review(&mut self, ctx: &mut Context) {
        let period = REVIEW.max(Duration::from_micros(20) * self.shards.ids.len() as u32);
        if !self.review.due(ctx.now, period) {
            return;
        }
        let (budget, kept) = (ctx.config.memory_budget, self.choose_kept(ctx));
        let mut planned = kept;
        let (mut index_bytes, mut id_bytes, mut cache_bytes, mut inserts) = (0, 0, 0, 0);
        self.loading.clear();
        self.urgent_waits = false;
        self.shards.for_each(|held| {
            let tables = &ctx.shard(held.id).tables;
            if tables.copies.is_empty() && held.index.keys().is_none() && !held.forfeit {
                // There is nothing left to rebuild from.
                held.rebuild = None;
            }
            if tables.copies.len() == 2 && held.frozen.is_none() && !rebuild::is_due(ctx, held) {
                // A stale table has caught up first.
                held.rebuild.take_if(|rebuild| !rebuild.has_draft());
            }
            let size = tables.bytes();
            let need = size * if held.keep { 2 } else { 3 };
            if held.rebuild.is_some() {
                planned += need;
            } else if held.frozen.is_none() && rebuild::is_due(ctx, held) {
                let urgent = rebuild::gentle_rate(ctx, held, &self.growth).is_none();
                let most = rebuild::most_at_once(size, urgent);
                if self.rebuilding.is_empty()
                    || self.rebuilding.len() < most && planned + need <= budget
                {
                    held.rebuild = Some(Box::default());
                    self.rebuilding.push(held.id);
                    planned += need;
                } else {
                    self.urgent_waits |= urgent;
                }
            }
            if !held.keep && held.rebuild.is_none() {
                held.index.shed(self.log.finished);
                held.load_cursor = 0;
            } else if held.index.keys().is_none() {
                self.loading.push(held.id);
            }
            index_bytes += held.index.bytes() + held.rebuild.as_ref().map_or(0, |one| one.bytes());
            id_bytes += held.histories.bytes();
            cache_bytes += held.cache.bytes;
            inserts += u64::from(std::mem::take(&mut held.inserts));
        });
        self.growth.count(inserts, ctx.now);
        // The busiest shards, and those that wait to be rebuilt, are loaded first.
        self.loading.sort_by_key(|&id| {
            self.shards.get(id).map(|held| (held.rebuild.is_some(), held.load.lookups))
        });
        (self.index_bytes, self.cache_bytes) = (index_bytes, cache_bytes);
        // A tenth of the budget is kept free, for tables that arrive between reviews.
        let values = (budget - budget / 10).saturating_sub(planned.max(index_bytes) + id_bytes);
        // Ids come before values, since a write is refused for want of room for them.
        self.ids.set_limit(budget.saturating_sub(kept).min(budget / 2), id_bytes);
        (self.cache_budget, self.copy_budget) = (values / 3, values - values / 3);
        self.cache_room = self.cache_budget.saturating_sub(cache_bytes);
    }

    /// Marks the shards whose whole index stays in memory, and returns their size.
    fn choose_kept(&mut self, ctx: &Context) -> u64 {
        let mut planned = 0;
        // What is kept already has the first claim on the budget.
        for first in [true, false] {
            self.shards.for_each(|held| {
                if held.keep != first {
                    return;
                }
                let row = ctx.shard(held.id);
                let fits = planned + row.tables.bytes() <= ctx.config.index_budget();
                // With no table left, a whole index can still be saved, and a part of one cannot.
                held.keep = match row.tables.copies.is_empty() {
                    true => held.index.keys().is_some(),
                    false => row.placement.owned && fits,
                };
                planned += if held.keep { row.tables.bytes() } else { 0 };
            });
        }
        planned
    }

    pub fn poll_loads(&mut self, ctx: &mut Context) {
        while self.loads < LOADS_IN_FLIGHT
            && let Some(&id) = self.loading.last()
        {
            if self.bulk.free_at() > ctx.now {
                return ctx.wake_at(self.bulk.free_at());
            }
            let next = self.shards.get_mut(id).and_then(|held| {
                let page = (held.load_cursor..held.index.pages())
                    .find(|&page| !held.index.has_page(page))?;
                if held.forfeit {
                    // A cached value would outlive its slot.
                    held.cache.recall_all(ctx, id).then_some(())?;
                    held.cache = Cache::default();
                    held.index.install_page(page, &[]);
                } else {
                    held.fetch_page(ctx, page, Waiter::Load).ok()?;
                    self.loads += 1;
                }
                held.load_cursor = page + 1;
                Some(())
            });
            if next.is_none() {
                self.loading.pop();
                continue;
            }
            let bytes = PAGE_BYTES.min(ctx.shard(id).tables.bytes());
            self.bulk.spend(ctx.last_lap, bytes, bulk_rate(ctx));
        }
    }

    /// Takes in fetched buckets, or none if the link broke, and resumes whoever waited.
    ///
    /// They are current if they come from the primary table of this epoch: write-backs travel on the
    /// same link, and a bucket leaves memory only after its write-backs are answered.
    pub fn fetched(
        &mut self,
        ctx: &mut Context,
        (of, epoch, page): (Fingerprint, Epoch, Option<u32>),
        waiter: Waiter,
        server: ServerId,
        bytes: Option<&[u8]>,
    ) {
        let primary = ctx.shard(of.shard()).tables.copies.first().map(|copy| copy.server);
        let mut installed = false;
        if let Some(held) = self.shards.get_mut(of.shard()) {
            let bytes = bytes.filter(|_| held.epoch == epoch && primary == Some(server));
            match (bytes, page) {
                (Some(bytes), Some(page)) => held.index.install_page(page, bytes),
                (Some(bytes), None) => {
                    let both = buckets_of(of.tag(), held.index.buckets()).into_iter();
                    for (at, bytes) in both.zip(bytes.chunks(BUCKET_BYTES as usize)) {
                        held.index.install_bucket(at, bytes);
                    }
                }
                (None, _) => held.load_cursor = 0,
            }
            installed = bytes.is_some();
        }
        match waiter {
            Waiter::Lookup(asker) if installed => self.answer(ctx, asker, of),
            Waiter::Scan(asker, cursor, count) if installed => self.scan(ctx, asker, cursor, count),
            Waiter::Lookup(asker) | Waiter::Scan(asker, ..) => {
                asker.turn_away(ctx, Unreadable::ForNow)
            }
            Waiter::KeyQueue => self.advance(ctx, of),
            Waiter::Load => self.loads -= 1,
            Waiter::Cleaner => self.cleaner_fetched(ctx, of.shard(), page),
            Waiter::Reaper => self.reaper_fetched(of.shard(), page),
        }
    }
}
