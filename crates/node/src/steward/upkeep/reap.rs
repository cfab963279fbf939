//! Deletes expired keys that nobody asks for, by walking the shards that may have any.

use std::time::Duration;

use hotshard_format::ids::ShardId;

use crate::context::Context;
use crate::pace::Every;
use crate::steward::Waiter;
use crate::steward::shard::ShardState;
use crate::steward::shard::Shards;
use crate::steward::shard::walk::{Next, Walk, has_come};
use crate::steward::write::key_queue::KeyQueues;

const TICK: Duration = Duration::from_millis(10);
/// The records checked in a tick, when the last tick found few that had expired, and at most.
const CHECKS: (usize, usize) = (32, 256);
const PAGES: usize = 4;
/// The pause after a walk over all shards.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reaper {
    walking: Option<(ShardId, Walk)>,
    fetching: usize,
    queue: Vec<ShardId>,
    /// The tags of expiring records in the last pages.
    found: Vec<u32>,
    checks: usize,
    expirations: u64,
    tick: Every,
    rest: Every,
}

impl Reaper {
    pub fn poll(&mut self, ctx: &mut Context, shards: &mut Shards, queues: &mut KeyQueues) {
        if !self.tick.due(ctx.now, TICK) {
            return;
        }
        let expirations = ctx.counters.expirations + ctx.counters.id_records_expired;
        let expired = expirations - std::mem::replace(&mut self.expirations, expirations);
        self.checks = (expired as usize * 4).clamp(CHECKS.0, CHECKS.1);
        if self.queue.is_empty() && self.walking.is_none() && self.rest.due(ctx.now, REST) {
            self.queue.extend(shards.all().filter(|shard| shard.may_expire).map(|shard| shard.id));
        }
        for _ in 0..PAGES {
            if self.reap_page(ctx, shards, queues).is_none() {
                break;
            }
        }
    }

    fn reap_page(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        queues: &mut KeyQueues,
    ) -> Option<()> {
        let begun = self.walking.is_some();
        let (id, mut walk) = self.walking.or_else(|| Some((self.queue.pop()?, Walk::default())))?;
        let Some(shard) = shards.get_mut(id) else {
            self.walking = None;
            self.found.clear();
            return Some(());
        };
        // The walk, and any write that becomes visible during it, will set this again if need be.
        shard.may_expire &= begun;
        self.walking = Some((id, walk));
        while let Some(&tag) = self.found.last() {
            self.checks =
                self.checks.checked_sub(1).filter(|_| shard.in_upkeep < CHECKS.1 as u32)?;
            queues.ask_upkeep(shard, tag);
            self.found.pop();
        }
        if self.fetching == PAGES || self.fetching > 0 && walk.pages_left(shard) == 0 {
            return None;
        }
        let next = walk.next(ctx, shard, Waiter::Reaper);
        self.walking = Some((id, walk));
        match next {
            Next::Page(page) => self.visit(shard, page),
            Next::Fetching(_) => self.fetching += 1,
            Next::Blocked => (shard.may_expire, self.walking) = (true, None),
            Next::End => self.walking = None,
        }
        Some(())
    }

    pub fn fetched(&mut self, shards: &mut Shards, id: ShardId, page: Option<u32>) {
        self.fetching -= 1;
        let Some(shard) = shards.get_mut(id) else { return };
        let current = self.walking.is_some_and(|(walked, _)| walked == id);
        match page.filter(|&page| current && has_come(shard, page)) {
            Some(page) => self.visit(shard, page),
            None => shard.may_expire = true,
        }
    }

    fn visit(&mut self, shard: &mut ShardState, page: u32) {
        let expiring = shard.index.used_slots(page).filter(|slot| slot.is_expiring());
        self.found.extend(expiring.map(|slot| slot.tag()));
        shard.may_expire |= !self.found.is_empty();
    }
}
