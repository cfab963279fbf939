//! This node's part of a cleaning round: relocate the live records that lie in victims, and tell the
//! coordinators how many live bytes all other segments have.
//!
//! The [`Inventory`] has both. A shard's index is walked only if it is not counted there yet.
//! Nothing is ever pointed at a victim anew, so once a shard's relocations are in all its tables, the
//! shard is clean for good.

use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::{Proposal, SegmentState, Space};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::context::asker::Waiter;
use crate::pace::Every;
use crate::steward::log::Log;
use crate::steward::log::inventory::{Inventory, Item};
use crate::steward::shard::ShardState;
use crate::steward::shard::Shards;
use crate::steward::shard::unclaimed::Unclaimed;
use crate::steward::shard::walk::{Next, Walk, has_come};
use crate::steward::upkeep::effort::{Aim, Effort, Pages};
use crate::steward::upkeep::emptied::{Emptied, LetGo};
use crate::steward::upkeep::moves::{Moves, Parts};
use crate::steward::upkeep::survey::Surveyor;

/// The most pages that are being fetched, which is 4 MiB.
const FETCHES: u32 = 256;
/// All is counted anew once one part in this many of the inventory is a surplus, which shards leave as they go.
const SURPLUS_SHARE: u64 = 12;
/// The pages that a shortage walks in a fifth of a second.
const SHORT_WALK: u64 = 64_000;
const SAMPLE: usize = 1024;
const REVIEW: Duration = Duration::from_millis(2);
/// While only the pace holds relocations back, no shard can become clean, and reviews are this much rarer.
const RARER: u32 = 5;
/// How often all clean shards are reported again while the round goes on.
const REPEAT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unwalked,
    Relocating,
    /// Clean once the log has finished the batches before this.
    Flushing(BatchNumber),
    Clean,
    /// A record in a victim is lost, so the shard points at that until it leaves the round.
    GivenUp,
}

/// One shard's progress.
#[derive(Default)]
pub struct Cleaning {
    round: MapVersion,
    stage: Stage,
    /// A key queue has been asked for a relocation.
    pub relocates: bool,
    is_surveyed: bool,
    walk: Walk,
    /// The pages that the walk has asked for and not yet visited.
    awaited: FxHashSet<u32>,
    unclaimed: Option<Box<Unclaimed>>,
    /// The most steps that a search has taken in this round.
    searched: u64,
    let_go: LetGo,
}

impl Cleaning {
    fn begin(&mut self, round: MapVersion, unclaimed: Option<Unclaimed>) {
        let before = Some(std::mem::take(self)).filter(|it| it.round == round);
        let Self { searched, let_go, .. } = before.unwrap_or_default();
        let unclaimed = unclaimed.map(Box::new);
        *self = Self { round, unclaimed, searched, let_go, ..Self::default() };
    }

    pub fn give_up(&mut self) {
        self.stage = Stage::GivenUp;
    }

    /// Whether the present round may be told that the shard has nothing in this segment.
    pub fn has_let_go(&self, ctx: &Context, segment: SegmentId) -> bool {
        Some(self.round) == ctx.map.globals.round
            && (matches!(self.stage, Stage::Flushing(_) | Stage::Clean) || self.let_go.has(segment))
            && is_victim(ctx, segment)
    }
}

#[derive(Default)]
pub struct Cleaner {
    round: Option<MapVersion>,
    victims: FxHashSet<SegmentId>,
    /// Segments in which this round has found a record with no good replica, or one that an awaited slot
    /// may point at. They leave it, so that the rest can be freed.
    pub damaged: BTreeSet<SegmentId>,
    /// One of them has left it since the last review.
    has_spared: bool,
    /// Shards to walk, the present one last.
    queue: Vec<ShardId>,
    fetches: u32,
    moves: Moves,
    surveyor: Surveyor,
    emptied: Emptied,
    /// It has taken a step since clean shards were last reported again.
    has_advanced: bool,
    unreported: BTreeSet<ShardId>,
    /// Some shard was not clean at the last review.
    unfinished: bool,
    effort: Effort,
    review: Every,
    reporting: Every,
    repeat: Every,
}

impl Cleaner {
    /// Follows one segment's row in the map.
    pub fn follow_segment(&mut self, ctx: &Context, inventory: &mut Inventory, id: SegmentId) {
        if is_victim(ctx, id) {
            self.victims.insert(id);
        } else {
            self.has_spared |= self.victims.remove(&id) && self.damaged.contains(&id);
        }
        if ctx.map.segment(id).is_none() {
            inventory.forget(id);
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, (shards, log, writes): Parts<'_>) {
        self.effort.follow(ctx, shards.ids.len());
        if self.round != ctx.map.globals.round {
            self.begin(ctx, shards, &mut log.inventory);
        }
        let Some(round) = self.round else { return };
        // While puts wait for space, what they wait for is the cleaner.
        if ctx.map.globals.space.has_room()
            && (writes.queues.awaits_log() || ctx.pool.is_congested(ctx.now))
        {
            self.effort.share.give_way(ctx.now);
        }
        let period = REVIEW.max(Duration::from_micros(2) * shards.ids.len() as u32);
        if !(self.moves.has_unbegun() && self.queue.is_empty() && self.effort.has_room(ctx.now)) {
            self.review.hasten(period);
        }
        self.surveyor.poll(ctx, &mut log.inventory, round);
        if self.review.due(ctx.now, RARER * period) {
            self.review_shards(ctx, shards, log, round);
        }
        self.moves.log_some(ctx, (shards, log, writes));
        while self.step(ctx, (shards, log, writes)).is_some() {
            self.has_advanced = true;
        }
        if self.unfinished {
            ctx.wake_at(ctx.now + period);
        }
    }

    /// Begins some relocations, or else takes the next page. A late steward walks first, since no victim can be
    /// freed while one shard is not counted.
    fn step(&mut self, ctx: &mut Context, (shards, log, writes): Parts<'_>) -> Option<()> {
        let walks_first = self.effort.is_late && !self.queue.is_empty() && self.fetches < FETCHES;
        if self.moves.has_unbegun() && !walks_first {
            return self.moves.begin_some(ctx, &mut self.effort, (shards, log, writes));
        }
        let id = *self.queue.last()?;
        if self.fetches >= FETCHES || !self.effort.is_due(ctx) {
            return None;
        }
        let Some(shard) = shards.get_mut(id).filter(|shard| self.is_walking(shard)) else {
            self.queue.pop();
            return Some(());
        };
        let mut walk = shard.cleaning.walk;
        let next = walk.next(ctx, shard, Waiter::Cleaner);
        match next {
            Next::Page(page) => self.visit(ctx, shard, &mut log.inventory, page),
            Next::Fetching(page) => {
                self.fetches += 1;
                shard.cleaning.awaited.insert(page);
            }
            Next::Blocked | Next::End => {
                if shard.is_index_gone(ctx) {
                    shard.cleaning.stage = Stage::Relocating;
                }
                self.queue.pop();
                return Some(());
            }
        }
        shard.cleaning.walk = walk;
        ctx.counters.pages_walked += 1;
        self.effort.page(ctx, matches!(next, Next::Fetching(_)));
        Some(())
    }

    /// Visits a page as it comes, since it may soon be dropped from memory again.
    pub fn fetched(
        &mut self,
        ctx: &Context,
        shard: Option<&mut ShardState>,
        inventory: &mut Inventory,
        page: Option<u32>,
    ) {
        self.fetches -= 1;
        let shard = shard.filter(|shard| self.is_walking(shard));
        let Some((shard, page)) = shard.zip(page) else { return };
        if shard.cleaning.awaited.remove(&page) {
            if has_come(shard, page) {
                self.visit(ctx, shard, inventory, page);
            } else if !shard.cleaning.unclaimed.as_mut().is_some_and(|it| it.passes_over(page)) {
                shard.cleaning.walk.rewind(page);
            }
        }
    }

    /// Moves each shard to its next stage, sets the pace, and reports.
    fn review_shards(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        log: &mut Log,
        round: MapVersion,
    ) {
        let repeat = self.repeat.due(ctx.now, REPEAT);
        let spared = std::mem::take(&mut self.has_spared);
        let in_tables = log.in_tables();
        let mut relocating = self.moves.under_way(in_tables);
        let is_moving = relocating > 0 || self.moves.has_unbegun();
        let (mut left, mut under_way, mut unsurveyed) = (Pages::default(), relocating as u64, 0);
        self.queue.clear();
        self.unfinished = false;
        shards.for_each(|shard| {
            let begins_again = match shard.cleaning.stage {
                _ if shard.cleaning.round != round => shard.is_miscounted(),
                Stage::Unwalked | Stage::Relocating => shard.is_miscounted(),
                Stage::Flushing(_) | Stage::Clean => false,
                Stage::GivenUp => spared,
            };
            if begins_again {
                shard.begin_census();
            }
            if shard.cleaning.round != round || begins_again {
                shard.cleaning.begin(round, Unclaimed::new(ctx, &shard.index));
            }
            under_way += u64::from(shard.relocating);
            if shard.cleaning.relocates
                && matches!(shard.cleaning.stage, Stage::Unwalked | Stage::Relocating)
            {
                relocating += shard.relocating as usize;
            }
            if shard.cleaning.stage == Stage::Unwalked && !shard.census.is_whole {
                let unasked = shard.cleaning.walk.pages_left(shard);
                let away = unasked.min(shard.index.absent_pages());
                left.here += u64::from(unasked - away);
                left.away += u64::from(away);
                if unasked > 0 {
                    self.queue.push(shard.id);
                }
                shard.census.is_whole = unasked == 0 && shard.cleaning.awaited.is_empty();
            }
            if shard.cleaning.stage == Stage::Unwalked
                && (shard.census.is_whole && !shard.is_miscounted())
                && self.has_spared_unclaimed(ctx, shard)
            {
                shard.cleaning.stage = Stage::Relocating;
            }
            unsurveyed += usize::from(shard.census.is_whole && !shard.cleaning.is_surveyed);
            let (needed, stage) = (shard.needed(), &mut shard.cleaning.stage);
            // A round with nothing to move must end even if the log is out of room, since it may be what
            // makes room. The inventory has no change that is not committed.
            if *stage == Stage::Relocating
                && !is_moving
                && (shard.relocating == 0 || !shard.cleaning.relocates)
            {
                *stage = Stage::Flushing(needed.min(log.committed));
            }
            match *stage {
                Stage::Flushing(needed) if needed <= in_tables => {
                    *stage = Stage::Clean;
                    self.unreported.insert(shard.id);
                }
                Stage::Clean if repeat => _ = self.unreported.insert(shard.id),
                Stage::Clean => {}
                _ => self.unfinished = true,
            }
        });
        self.effort.share.keep(relocating, ctx.now);
        self.effort.review(ctx, left, under_way);
        // A survey is long, so there are few, as late as they can be. The last goes before the
        // last clean shard is reported, so that the round cannot end without it.
        let is_held_up = repeat && !std::mem::take(&mut self.has_advanced);
        let may_end_early = self.may_end_early(ctx, shards);
        let may_end = may_end_early || !self.unfinished;
        if unsurveyed > 0 && (is_held_up || may_end) && !self.surveyor.is_busy() {
            self.survey(ctx, shards, &mut log.inventory, round);
        }
        if self.surveyor.is_busy() {
            self.unfinished = true;
            return;
        }
        if may_end_early {
            self.list_emptied(ctx, shards, log, round);
        }
        ctx.proposals.extend(self.emptied.take_report(in_tables));
        // Each report is a change to the map, so only the last is sent at once.
        if !self.unfinished || self.reporting.proposal_due(ctx.now) {
            self.report(ctx, round);
        }
    }

    /// Whether it is time to say which victims are emptied, and the inventory alone can tell.
    fn may_end_early(&self, ctx: &Context, shards: &Shards) -> bool {
        self.unfinished
            && self.effort.is_late
            && matches!(self.effort.aim, Aim::Space | Aim::Repair)
            && self.emptied.is_due(ctx.now)
            && shards.all().all(|shard| {
                shard.census.is_whole
                    && !matches!(shard.cleaning.stage, Stage::Unwalked | Stage::GivenUp)
                    && !is_unsteady(ctx, shard)
            })
    }

    fn list_emptied(
        &mut self,
        ctx: &Context,
        shards: &mut Shards,
        log: &mut Log,
        round: MapVersion,
    ) {
        let all = (shards.all().map(|shard| shard.id).collect(), log.committed);
        self.emptied.begin(&mut log.inventory, (round, &self.victims), all, ctx.now);
        shards.for_each(|shard| self.emptied.note_in(&mut shard.cleaning.let_go));
    }

    /// Whether no victim is left that an awaited slot may point at. It asks for those to leave the round.
    fn has_spared_unclaimed(&mut self, ctx: &mut Context, shard: &mut ShardState) -> bool {
        let Some(unclaimed) = &mut shard.cleaning.unclaimed else { return true };
        let needed = unclaimed.poll(ctx, shard.id, &mut shard.latest);
        // The leader takes these for progress, so a search that keeps beginning again must not add to them.
        let further = unclaimed.steps.saturating_sub(shard.cleaning.searched);
        shard.cleaning.searched += further;
        ctx.counters.search_steps += further;
        let Some(mut needed) = needed else { return false };
        needed.retain(|&segment| is_victim(ctx, segment));
        self.damaged.extend(&needed);
        needed.is_empty()
    }

    fn begin(&mut self, ctx: &Context, shards: &mut Shards, inventory: &mut Inventory) {
        (self.round, self.moves) = (ctx.map.globals.round, Moves::default());
        let victims = &self.victims;
        let is_listed = inventory.set_victims(victims.iter().copied().collect())
            || !upheld(Rule::WalkForUnlisted);
        if self.round.is_none() {
            return;
        }
        let is_whole = !has_much_to_repair(ctx);
        let aims =
            victims.iter().filter_map(|&id| ctx.map.segment(id)).map(|row| match row.state {
                SegmentState::Forfeit => Aim::Forfeit,
                _ if is_whole => Aim::Space,
                _ => Aim::Repair,
            });
        let aim = aims.max();
        let pages = shards.all().map(|shard| u64::from(shard.index.pages())).sum();
        let is_exact = needs_exact_count(aim, ctx.map.globals.space, pages);
        self.effort.begin(inventory.left_in_victims(), aim.unwrap_or_default());
        if !is_listed
            || has_surplus(shards, inventory, is_exact)
            || shards.all().any(|shard| is_unsteady(ctx, shard))
        {
            inventory.clear();
            shards.for_each(ShardState::begin_census);
        }
        (self.has_advanced, self.has_spared) = (true, false);
        (self.moves, self.emptied) = (Moves::new(inventory), Emptied::new(ctx.now));
        self.surveyor = Surveyor::default();
        self.unreported.clear();
        self.damaged.clear();
        self.review.reset();
    }

    fn is_walking(&self, shard: &ShardState) -> bool {
        Some(shard.cleaning.round) == self.round
            && shard.cleaning.stage == Stage::Unwalked
            && !shard.census.is_whole
    }

    fn visit(
        &mut self,
        ctx: &Context,
        shard: &mut ShardState,
        inventory: &mut Inventory,
        page: u32,
    ) {
        if !shard.count_page(ctx, inventory, page) {
            return;
        }
        shard.index.used_slots(page).for_each(|slot| {
            shard.cleaning.unclaimed.iter_mut().for_each(|unclaimed| unclaimed.claim(slot));
            if !slot.is_lost() && self.victims.contains(&slot.segment()) {
                if self.effort.is_late && inventory.is_victim(slot.segment()) {
                    self.moves.lists_have_more = true;
                    self.effort.expect(slot.size());
                } else {
                    self.moves.add(Item::new(shard.id, slot));
                }
            }
        });
    }

    /// Begins a survey of the shards that are counted by now.
    fn survey(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        inventory: &mut Inventory,
        round: MapVersion,
    ) {
        let mut counted = Vec::new();
        shards.for_each(|shard| {
            if shard.census.is_whole && !std::mem::replace(&mut shard.cleaning.is_surveyed, true) {
                counted.push((shard.id, shard.census.live));
                shard.slack.add_to(&mut self.surveyor.slack);
            }
        });
        self.surveyor.begin(counted);
        self.surveyor.poll(ctx, inventory, round);
    }

    /// Reports clean shards, and asks for damaged victims to leave the round.
    fn report(&mut self, ctx: &mut Context, round: MapVersion) {
        for &segment in &self.damaged {
            if is_victim(ctx, segment) {
                ctx.proposals.push(Proposal::Spare { round, segment });
            }
        }
        if !self.unreported.is_empty() {
            let shards = std::mem::take(&mut self.unreported).into_iter().collect();
            ctx.proposals.push(Proposal::Cleaned { round, shards });
        }
    }
}

/// A round that is only for a survey bears no surplus, and neither does one on which the verdict of a full pool rests.
/// But puts that wait for a round's victims should not wait for a long walk of the index's `pages` too.
fn needs_exact_count(aim: Option<Aim>, space: Space, pages: u64) -> bool {
    aim.is_none_or(|aim| aim == Aim::Forfeit)
        || space == Space::Full
        || space == Space::Tight && pages <= SHORT_WALK
}

/// Whether the inventory holds too much beyond the shards' own records.
fn has_surplus(shards: &Shards, inventory: &mut Inventory, is_exact: bool) -> bool {
    let held = inventory.live_bytes();
    let own: u64 = shards.all().map(|shard| shard.census.live).sum();
    held.abs_diff(own) > if is_exact { 0 } else { held / SURPLUS_SHARE }
}

/// Whether slots may come to the shard's index, or leave it, without being published. Each round then walks.
fn is_unsteady(ctx: &Context, shard: &ShardState) -> bool {
    let tables = &ctx.shard(shard.id).tables;
    let lacks_tables = tables.are_lost() || shard.awaits_bequest(ctx);
    shard.census.has_begun()
        && (shard.is_miscounted()
            || shard.census.has_gaps
            || shard.index.has_lost_slots()
            || lacks_tables && shard.index.keys().is_none())
}

/// It goes by a sample of the segments, since a pass over a large map would hold up requests.
fn has_much_to_repair(ctx: &Context) -> bool {
    let sample = ctx.map.segments.iter().step_by((ctx.map.segments.len() / SAMPLE) | 1);
    sample.flatten().any(|row| !ctx.map.is_whole(&row.replicas))
}

fn is_victim(ctx: &Context, segment: SegmentId) -> bool {
    ctx.map.segment(segment).is_some_and(|row| row.state.is_victim())
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::ServerId;
    use hotshard_format::slot::Slot;
    use hotshard_map::{Change, Extent, Segment, Server};

    use super::*;
    use crate::steward::shard::with_tables;

    #[test]
    fn a_search_counts_only_while_it_gets_further_than_before_in_its_round() {
        let away = Extent { server: ServerId(1), offset: 0 };
        let ctx = &mut with_tables([away]);
        ctx.map.settings.segment_bytes = 1 << 20;
        let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
        let row = Server { address, incarnation, region_bytes, up: false, draining, swept, berth };
        ctx.map.servers.insert(away.server, row);
        let shard = &mut ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        shard.index.settle(3, Slot::LOST);
        // In each round it gets past the lost victims, and then waits for the first.
        for (round, victims, steps) in [(1, 3, 2), (1, 3, 2), (1, 4, 3), (2, 4, 6)] {
            for id in 0..victims {
                let replicas = (id == 0).then_some(away).into_iter().collect();
                let row = Segment { born: MapVersion(0), replicas, state: SegmentState::Victim };
                ctx.map.change(Change::Segment(SegmentId(id), Some(row)));
            }
            shard.cleaning.begin(MapVersion(round), Unclaimed::new(ctx, &shard.index));
            for _ in 0..2 {
                assert!(!Cleaner::default().has_spared_unclaimed(ctx, shard));
                assert_eq!(ctx.counters.search_steps, steps);
            }
        }
    }

    #[test]
    fn a_large_index_is_not_counted_anew_while_puts_wait_for_victims() {
        let is_exact = |aim, space| [1, 1_600_000].map(|it| needs_exact_count(aim, space, it));
        assert_eq!(is_exact(Some(Aim::Space), Space::Tight), [true, false]);
        assert_eq!(is_exact(Some(Aim::Space), Space::Full), [true; 2]);
        assert_eq!(is_exact(None, Space::Tight), [true; 2]);
    }
}
