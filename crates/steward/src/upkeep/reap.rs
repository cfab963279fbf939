//! Deletes keys as they expire. Most have a [timer](super::timers). A walk finds those that have
//! none, because their shard has come from another node or there was no room.

use std::time::Duration;

use hotshard_channel::pace::{Every, Pace, Rate};
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_format::Fingerprint;
use hotshard_format::ids::{MapVersion, ShardId};
use hotshard_format::slot::Slot;
use hotshard_map::Space;

use super::allowance::Allowance;
use super::timers::{LATE, Timers};
use crate::shard::walk::{Next, Walk, has_come};
use crate::shard::{ShardState, Shards};
use crate::write::Writes;
use crate::write::key_queue::KeyQueues;

const TICK: Duration = Duration::from_millis(10);
/// The least and the most deletions a second that time to spare allows. More are allowed if keys
/// that expire are written at over half that rate.
const SPEEDS: (u64, u64) = (25_000, 250_000);
/// The records that a walk checks in a second: at least, and for each key that expires. It so leaves
/// at most a quarter of them expired.
const LEAST_CHECKS: u64 = 3200;
const CHECKS_FOR_EXPIRY: u64 = 4;
/// A page counts as this many checks.
const PAGE_CHECKS: u64 = 8;
/// The most checks of one shard that are under way, and the most pages.
const CHECKS_AT_ONCE: u32 = 256;
const PAGES_AT_ONCE: usize = 4;
/// That many checks of records below this size come to 256 KiB.
const SMALL: u32 = 1 << 10;
/// The least time between the starts of two walks over all shards. One starts this long before a
/// key that has no timer is due.
const REST: Duration = Duration::from_secs(1);
/// A node that is otherwise idle waits this long, so that its frames are worth sending.
const GATHER: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Reaper {
    tick: Every,
    written: Rate,
    expired: Rate,
    expirations: u64,
    /// The deletions and the walk's checks that a second may have, and their paces.
    speeds: [u64; 2],
    firing: Pace,
    checking: Pace,
    allowance: Allowance,
    walking: Option<(ShardId, Walk)>,
    /// That shard has come from another node, so none of its older keys has a timer.
    is_first_walk: bool,
    fetching: usize,
    queue: Vec<ShardId>,
    /// The tags and sizes of expiring records in the last pages.
    found: Vec<(u32, u32)>,
    rest: Every,
    /// The last change of any shard's row that it has seen.
    shards_changed: MapVersion,
    /// The pool has refused new keys since it was last ample, so walks also look for forgotten ids.
    seeks_ids: bool,
}

impl Reaper {
    /// `spare` is [the rate](crate::spare::Spare::rate) that bulk work may have.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        Writes { queues, timers, .. }: &mut Writes,
        spare: Option<u64>,
    ) {
        if self.tick.due(ctx.now, TICK) {
            let (records, bytes) = std::mem::take(&mut timers.written);
            self.allowance.review(ctx.now, queues, bytes, std::mem::take(&mut timers.rewritten));
            self.set_speeds(ctx, records, spare);
            self.plan_walk(ctx, shards, timers);
        }
        self.allowance.follow(ctx.now, queues);
        while self.fire(ctx, shards, queues, timers).is_some() {}
        while self.checking.free_at() <= ctx.now && self.walk(ctx, shards, queues).is_some() {}
        if self.walking.is_some() && self.speeds[1] > LEAST_CHECKS {
            ctx.wake_at(ctx.now + GATHER);
        }
    }

    /// Whether each of the shard's records that expire was given a timer, or is in upkeep.
    pub fn has_timed(&self, shard: &ShardState) -> bool {
        !shard.lacks_timers && self.walking.is_none_or(|(id, _)| id != shard.id)
    }

    /// How many keys it can take up before they are [late](LATE).
    pub fn deletes_in_time(&self) -> usize {
        (self.speeds[0].max(SPEEDS.0) as f64 * LATE.as_secs_f64()) as usize
    }

    fn set_speeds(&mut self, ctx: &Context, written: u64, spare: Option<u64>) {
        let expirations = ctx.counters.expirations + ctx.counters.id_records_expired;
        let expired = expirations - std::mem::replace(&mut self.expirations, expirations);
        self.expired.count(expired, ctx.now);
        self.written.count(written, ctx.now);
        let speed = spare.unwrap_or(SPEEDS.1).max(SPEEDS.0).max(2 * self.written.per_second());
        // Writes are refused until the walk has ended, if the time that has passed is wrong.
        let least = if ctx.walls.judging.0 > ctx.walls.setting.0 {
            speed
        } else if self.is_first_walk || ctx.map.globals.space == Space::Crowded {
            spare.unwrap_or(SPEEDS.1).max(LEAST_CHECKS)
        } else {
            LEAST_CHECKS
        };
        let checks = (CHECKS_FOR_EXPIRY * self.expired.per_second()).clamp(least, 2 * speed);
        self.speeds = [speed, checks];
    }

    fn plan_walk(&mut self, ctx: &Context, shards: &mut Shards, timers: &mut Timers) {
        // A shard that has just come may have keys that expired while nobody served it.
        if std::mem::replace(&mut self.shards_changed, ctx.shards_changed) != ctx.shards_changed {
            self.rest.reset();
        }
        let space = ctx.map.globals.space;
        let seeks_ids = if space == Space::Tight { self.seeks_ids } else { space != Space::Ample };
        if !std::mem::replace(&mut self.seeks_ids, seeks_ids) && seeks_ids {
            shards.for_each(|shard| shard.lacks_timers = true);
            self.rest.reset();
        }
        if self.queue.is_empty() && self.walking.is_none() && self.rest.due(ctx.now, REST) {
            if timers.take_dropped(ctx, REST) {
                shards.for_each(|shard| shard.lacks_timers = true);
            }
            self.queue.extend(shards.all().filter(|it| it.lacks_timers).map(|shard| shard.id));
        }
    }

    /// Acts on the first timer, or else asks for a poll when it can.
    fn fire(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        queues: &mut KeyQueues,
        timers: &mut Timers,
    ) -> Option<()> {
        let (at, of, size) = timers.first(ctx)?;
        let due = ctx.now + at.left(ctx);
        let due = due.max(self.firing.free_at());
        // A shard that is held up must not hold up the others' timers.
        let is_busy = |it: &ShardState| it.in_upkeep >= CHECKS_AT_ONCE && it.takes_writes(ctx);
        if due > ctx.now || shards.get(of.shard()).is_some_and(is_busy) {
            ctx.wake_at(due.max(ctx.now + GATHER));
            return None;
        }
        match shards.get_mut(of.shard()) {
            Some(shard) if shard.in_upkeep < CHECKS_AT_ONCE => {
                self.check(ctx, shard, queues, (of.tag(), size))?;
            }
            Some(shard) => shard.lacks_timers = true,
            None => {}
        }
        timers.cancel(at, of);
        self.firing.spend(ctx.pacing.last_pool_round, 1, self.speeds[0]);
        Some(())
    }

    /// Has a record read, and deleted or given a timer, unless the links have no room for it yet.
    fn check(
        &mut self,
        ctx: &mut Context,
        shard: &mut ShardState,
        queues: &mut KeyQueues,
        (tag, size): (u32, u32),
    ) -> Option<()> {
        // The checks of a shard that is held up all go on at once, so only a few bytes of them may gather.
        if !shard.takes_writes(ctx) {
            match size < SMALL {
                true => queues.ask_upkeep(shard, tag),
                false => shard.lacks_timers = true,
            }
        } else if self.allowance.admits(ctx, Fingerprint::new(shard.id, tag), size) {
            queues.ask_upkeep(shard, tag);
        } else {
            ctx.wake_at(ctx.now + GATHER);
            return None;
        }
        Some(())
    }

    /// Takes one step of the walk, if it can.
    fn walk(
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
        // A walk that misses a page sets this again.
        shard.lacks_timers &= begun;
        self.is_first_walk = !shard.was_walked;
        self.walking = Some((id, walk));
        if let Some(&found) = self.found.last().filter(|_| shard.in_upkeep < CHECKS_AT_ONCE) {
            self.check(ctx, shard, queues, found)?;
            self.found.pop();
            self.checking.spend(ctx.pacing.last_pool_round, 1, self.speeds[1]);
            return Some(());
        }
        let is_last = self.fetching > 0 && walk.pages_left(shard) == 0;
        if !self.found.is_empty() || self.fetching == PAGES_AT_ONCE || is_last {
            return None;
        }
        let next = walk.next(ctx, shard, Waiter::Reaper);
        self.walking = Some((id, walk));
        self.checking.spend(ctx.pacing.last_pool_round, PAGE_CHECKS, self.speeds[1]);
        match next {
            Next::Page(page) => self.visit(shard, page),
            Next::Fetching(_) => self.fetching += 1,
            Next::Blocked => (shard.lacks_timers, self.walking) = (true, None),
            Next::End => {
                (shard.was_walked, self.walking) = (shard.was_walked || !shard.lacks_timers, None)
            }
        }
        Some(())
    }

    pub fn fetched(&mut self, shards: &mut Shards, id: ShardId, page: Option<u32>) {
        self.fetching -= 1;
        let Some(shard) = shards.get_mut(id) else { return };
        let current = self.walking.is_some_and(|(walked, _)| walked == id);
        match page.filter(|&page| current && has_come(shard, page)) {
            Some(page) => self.visit(shard, page),
            None => shard.lacks_timers = true,
        }
    }

    fn visit(&mut self, shard: &ShardState, page: u32) {
        // A slot proves its key unless the record has ids.
        let may_be_due = |slot: &Slot| {
            slot.is_expiring() || self.seeks_ids && slot.proof().is_none() && !slot.is_lost()
        };
        let due = shard.index.used_slots(page).filter(may_be_due);
        self.found.extend(due.map(|slot| (slot.tag(), slot.size())));
    }
}
