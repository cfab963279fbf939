//! Deletes expired keys that nobody asks for, by walking the shards that may have any.

use std::time::Duration;

use hotshard_format::ids::ShardId;

use crate::context::Context;
use crate::pace::Every;
use crate::steward::shard::ShardState;
use crate::steward::shard::walk::{Next, Walk, has_come};
use crate::steward::{Steward, Waiter};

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

impl Steward {
    pub fn poll_reaper(&mut self, ctx: &mut Context) {
        let reaper = &mut self.reaper;
        if !reaper.tick.due(ctx.now, TICK) {
            return;
        }
        let expirations = ctx.counters.expirations + ctx.counters.id_records_expired;
        let expired = expirations - std::mem::replace(&mut reaper.expirations, expirations);
        reaper.checks = (expired as usize * 4).clamp(CHECKS.0, CHECKS.1);
        if reaper.queue.is_empty() && reaper.walking.is_none() && reaper.rest.due(ctx.now, REST) {
            reaper
                .queue
                .extend(self.shards.all().filter(|held| held.may_expire).map(|held| held.id));
        }
        for _ in 0..PAGES {
            if self.reap_page(ctx).is_none() {
                break;
            }
        }
    }

    fn reap_page(&mut self, ctx: &mut Context) -> Option<()> {
        let reaper = &mut self.reaper;
        let begun = reaper.walking.is_some();
        let (id, mut walk) =
            reaper.walking.or_else(|| Some((reaper.queue.pop()?, Walk::default())))?;
        let Some(held) = self.shards.get_mut(id) else {
            reaper.walking = None;
            reaper.found.clear();
            return Some(());
        };
        // The walk, and any write that becomes visible during it, will set this again if need be.
        held.may_expire &= begun;
        reaper.walking = Some((id, walk));
        while let Some(&tag) = reaper.found.last() {
            reaper.checks =
                reaper.checks.checked_sub(1).filter(|_| held.in_upkeep < CHECKS.1 as u32)?;
            Self::ask_upkeep(&mut self.queues, held, tag);
            reaper.found.pop();
        }
        if reaper.fetching == PAGES || reaper.fetching > 0 && walk.pages_left(held) == 0 {
            return None;
        }
        let next = walk.next(ctx, held, Waiter::Reaper);
        reaper.walking = Some((id, walk));
        match next {
            Next::Page(page) => reaper.visit(held, page),
            Next::Fetching(_) => reaper.fetching += 1,
            Next::Blocked => (held.may_expire, reaper.walking) = (true, None),
            Next::End => reaper.walking = None,
        }
        Some(())
    }

    pub fn reaper_fetched(&mut self, id: ShardId, page: Option<u32>) {
        let reaper = &mut self.reaper;
        reaper.fetching -= 1;
        let Some(held) = self.shards.get_mut(id) else { return };
        let current = reaper.walking.is_some_and(|(walked, _)| walked == id);
        match page.filter(|&page| current && has_come(held, page)) {
            Some(page) => reaper.visit(held, page),
            None => held.may_expire = true,
        }
    }
}

impl Reaper {
    fn visit(&mut self, held: &mut ShardState, page: u32) {
        let expiring = held.index.used_slots(page).filter(|slot| slot.is_expiring());
        self.found.extend(expiring.map(|slot| slot.tag()));
        held.may_expire |= !self.found.is_empty();
    }
}
