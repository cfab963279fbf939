//! A steward's part in the time that has [passed](hotshard_map::Passed), by which readers call keys expired that
//! have no delete yet.
//!
//! It raises that time while its deletes lag, and says when nothing that it judged earlier can appear any more. Later it says
//! which shards have no key left that expires by it. Once that is so of all, the map forgets the time, which may have come from a wrong clock.
//! No steward stores such a key, so a shard that is once found without any stays so.

use std::time::Duration;

use hotshard_channel::clocks::wall::WallClocks;
use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::{BatchNumber, MapVersion, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, NotAhead, REQUEST_LIMIT, plus_drift};
use hotshard_map::Proposal;

use super::reap::Reaper;
use super::timers::Timers;
use crate::Steward;
use crate::shard::Shards;

const LOOK: Duration = Duration::from_millis(50);
/// The least time between two raises by one steward.
const RAISE_EVERY: Duration = Duration::from_millis(10);
/// A raise ends every key that is due at one stroke, while deletes take minutes in a large cluster. A step of the clocks
/// may be a mistake that is soon corrected, so after one of this size a steward raises nothing for this long.
const STEP: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));

#[derive(Default)]
pub struct Passing {
    raising: Every,
    /// The last time that it has judged by, and until when it distrusts that after a step.
    last_wall: Option<(Moment, NotAhead)>,
    distrusted_until: Moment,
    /// The last raise that it has seen, and the first batch with no change that was judged before that.
    seen: (MapVersion, BatchNumber),
    confirming: Every,
}

impl Passing {
    #[inline]
    fn follow_wall(&mut self, now: Moment, wall: NotAhead) {
        let (then, before) = self.last_wall.replace((now, wall)).unwrap_or((now, wall));
        if before.until(wall.0) > plus_drift(now - then) + STEP.0 {
            self.distrusted_until = now + STEP.1;
        }
    }
}

impl Steward {
    /// Must be told of each new map before it judges a write by that.
    pub fn follow_passed(&mut self, ctx: &Context) {
        if self.passing.seen.0 != ctx.map.passed.raised {
            self.passing.seen = (ctx.map.passed.raised, self.log.unused_number());
            self.passing.confirming.reset();
        }
    }

    /// No change can bring back a key that has expired by the final time.
    pub fn audit_passed(&self, ctx: &Context) {
        let (passed, judged_earlier) = (ctx.map.passed, self.passing.seen.1);
        let is_awaited = passed.is_none() || !passed.is_final();
        assert!(is_awaited || self.log.has_published(judged_earlier), "a time is final too early");
    }

    pub fn pass_time(&mut self, ctx: &mut Context, clocks: &WallClocks) {
        let (passed, passing, timers) =
            (ctx.map.passed, &mut self.passing, &mut self.writes.timers);
        if ctx.may_answer() {
            passing.follow_wall(ctx.now, ctx.walls.judging);
        }
        if !passed.is_final() {
            let has_published =
                self.log.has_published(passing.seen.1) && !self.shards.ids.is_empty();
            if has_published && passing.confirming.proposal_due(ctx.now) {
                ctx.proposals.push(Proposal::Judged { raised: passed.raised });
            }
            timers.missed = None;
            return;
        }
        let backlog =
            timers.nth_key_in(self.reaper.deletes_in_time(), passed.time, ctx.walls.judging.0);
        let may_raise = ctx.may_answer() && ctx.now >= passing.distrusted_until;
        let Some(wanted) = timers.missed.take().or(backlog).filter(|_| may_raise) else { return };
        // The time ends keys in all shards, so it takes more than one clock.
        let time = clocks.reached_by_most(ctx.walls.judging, ctx.now);
        if time >= wanted && time > passed.time && passing.raising.due(ctx.now, RAISE_EVERY) {
            ctx.proposals.push(Proposal::Passed(time));
        }
    }
}

/// Shards in which all such keys have a delete in the log.
struct Found {
    raised: MapVersion,
    shards: Vec<ShardId>,
    /// The deletes are in the batches before this.
    needed: BatchNumber,
    /// When the lookups have ended that had a slot from before those deletes.
    quiet_at: Option<Moment>,
}

#[derive(Default)]
pub struct Clearance {
    look: Every,
    found: Option<Found>,
}

impl Clearance {
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        (shards, timers, reaper): (&Shards, &Timers, &Reaper),
        finished: BatchNumber,
    ) {
        let passed = ctx.map.passed;
        self.found.take_if(|found| found.raised != passed.raised);
        if passed.is_none() || !self.look.due(ctx.now, LOOK) {
            return;
        }
        if let Some(found) = self.found.as_mut().filter(|found| found.needed <= finished) {
            let quiet_at = *found.quiet_at.get_or_insert(ctx.now + plus_drift(REQUEST_LIMIT));
            found.shards.retain(|id| !ctx.map.reaped.contains(id));
            if found.shards.is_empty() {
                self.found = None;
            } else if ctx.now >= quiet_at {
                let (raised, shards) = (found.raised, found.shards.clone());
                ctx.proposals.push(Proposal::Reaped { raised, shards });
            }
        }
        if self.found.is_none() {
            let has_none = !timers.may_have_key_until(passed.time);
            let clear = shards.all().filter(|shard| {
                let is_clear = has_none && shard.in_upkeep == 0 && reaper.has_timed(shard);
                !ctx.map.reaped.contains(&shard.id)
                    && (is_clear || !upheld(Rule::ReapBeforeForgetting))
            });
            let (shards, needed): (Vec<_>, Vec<_>) = clear.map(|it| (it.id, it.needed())).unzip();
            let found = |needed| Found { raised: passed.raised, shards, needed, quiet_at: None };
            self.found = needed.into_iter().max().map(found);
        }
    }
}
