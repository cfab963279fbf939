//! This node's part of cleaning: relocate the live records that lie in victims, and tell the coordinators
//! how many live bytes each segment has.
//!
//! It works in *passes*, at its own pace. A pass has the shards and the victims of the map in which it began.
//! The [`Inventory`] has their records, and a shard's index is walked only if it is not counted there yet.
//! A victim that has lost its lists is left to a later pass, while the [`Relister`] brings them back.
//! Nothing is ever pointed at a victim anew, so once a shard's relocations are in all its tables, the
//! shard is clean for good.

use std::collections::BTreeSet;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Proposal, Space};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::log::Log;
use crate::log::inventory::Inventory;
use crate::shard::index::PAGE_BYTES;
use crate::shard::unclaimed::Unclaimed;
use crate::shard::walk::{Next, Walk, has_come};
use crate::shard::{ShardState, Shards};
use crate::upkeep::effort::{Aim, Effort, Pages, rested};
use crate::upkeep::moves::{Moves, Parts};
use crate::upkeep::relist::Relister;
use crate::upkeep::survey::Surveyor;
use crate::upkeep::victims::Victims;

/// The most pages that are being fetched, which is 4 MiB.
pub(super) const FETCHES: u32 = 256;
/// A relisting begins once one part in this many of the inventory is a surplus, which shards leave as they go.
const SURPLUS_SHARE: u64 = 12;
const SAMPLE: usize = 1024;
const REVIEW: Duration = Duration::from_millis(2);
/// While only the pace holds relocations back, no shard can become clean, and reviews are this much rarer.
const RARER: u32 = 5;
/// How often the last report is repeated while any of its victims is queued.
const REPEAT: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unwalked,
    Relocating,
    /// Clean once the log has finished the batches before this.
    Flushing(BatchNumber),
    Clean,
    /// A record in a victim is lost, so the shard points at that until it leaves the queue.
    GivenUp,
}

/// One shard's progress.
#[derive(Default)]
pub struct Cleaning {
    /// The map that brought it from another steward.
    came: MapVersion,
    /// The last pass in which it was clean, and the last survey that it is in.
    clean_in: u64,
    surveyed_in: MapVersion,
    progress: Progress,
    /// A key queue has been asked for a relocation.
    pub relocates: bool,
    /// The most steps that a search has taken in this pass.
    searched: u64,
}

#[derive(Default)]
struct Progress {
    /// The number of its pass.
    pass: u64,
    stage: Stage,
    walk: Walk,
    /// The pages that the walk has asked for and not yet visited.
    awaited: FxHashSet<u32>,
    unclaimed: Option<Box<Unclaimed>>,
}

impl Cleaning {
    fn begin(&mut self, pass: u64, unclaimed: Option<Unclaimed>) {
        self.searched *= u64::from(self.progress.pass == pass);
        self.progress =
            Progress { pass, unclaimed: unclaimed.map(Box::new), ..Progress::default() };
        self.relocates = false;
    }

    pub fn give_up(&mut self) {
        self.progress.stage = Stage::GivenUp;
    }

    /// Whether the coordinators may be told that the shard has nothing in this segment.
    pub fn has_let_go(&self, ctx: &Context, victims: &Victims, segment: SegmentId) -> bool {
        victims.was_in(ctx, self.clean_in, segment)
    }
}

#[derive(Clone, Copy)]
struct Pass {
    /// Two may begin in one map.
    number: u64,
    as_of: MapVersion,
    began: Moment,
    /// The survey that it answers.
    survey: Option<MapVersion>,
    /// It counts the whole index anew.
    walks: bool,
}

#[derive(Default)]
pub struct Cleaner {
    pub victims: Victims,
    pass: Option<Pass>,
    passes: u64,
    /// The map of the last pass.
    last: MapVersion,
    /// It has left victims, or a shard has come since it began.
    is_wanted: bool,
    rests_until: Moment,
    /// Segments in which a record has no good replica, or that an awaited slot may point at. They leave the
    /// queue, so that the pass can end.
    pub damaged: BTreeSet<SegmentId>,
    /// One of them has left it since the last review.
    has_spared: bool,
    /// Shards to walk, the present one last.
    queue: Vec<ShardId>,
    fetches: u32,
    /// When a page was last counted.
    walked: Moment,
    pub relister: Relister,
    moves: Moves,
    surveyor: Surveyor,
    /// The last pass that ended, while any of its victims is queued.
    ended: Option<Pass>,
    effort: Effort,
    review: Every,
    cutting: Every,
    sparing: Every,
    repeat: Every,
}

impl Cleaner {
    /// Follows one segment's row in the map.
    pub fn follow_segment(&mut self, ctx: &Context, inventory: &mut Inventory, id: SegmentId) {
        self.has_spared |= self.victims.follow(ctx, id) && self.damaged.contains(&id);
        if ctx.map.segment(id).is_none() {
            inventory.forget(id);
        }
    }

    /// Takes in a shard. One that `came` from another steward waits for the next pass, so that passes end however
    /// many come. Any other may have begun anew, and the coordinators still count it in the present one.
    pub fn welcome(&mut self, shard: &mut ShardState, came: Option<MapVersion>) {
        (shard.cleaning.came, self.is_wanted) = (came.unwrap_or_default(), true);
    }

    pub fn poll(&mut self, ctx: &mut Context, (shards, log, writes): Parts<'_>) {
        ctx.background.follow(ctx.now, ctx.pacing.last_pool_round, ctx.counters.busy_micros);
        if self.victims.were_withdrawn(ctx) {
            (self.pass, self.moves, self.is_wanted) = (None, Moves::default(), true);
        }
        self.surveyor.poll(ctx);
        self.repeat_report(ctx);
        let mut slice = ctx.turn.fresh();
        let parts = (&mut *shards, &mut log.inventory);
        self.is_wanted |= self.relister.poll(ctx, self.effort.aim, parts, &mut slice);
        if self.pass.is_none() && !shards.ids.is_empty() && self.is_due(ctx) {
            self.begin(ctx, shards, &mut log.inventory);
        }
        let Some(pass) = self.pass else { return };
        let period = REVIEW.max(Duration::from_micros(2) * shards.ids.len() as u32);
        if !(self.moves.has_listed() && self.queue.is_empty() && self.effort.has_room(log, ctx.now))
        {
            self.review.hasten(period);
        }
        if self.review.due(ctx.now, RARER * period) && self.review_shards(ctx, shards, log, pass) {
            return self.end(ctx, pass);
        }
        self.moves.log_some(ctx, (shards, log, writes));
        // A pass can be cut short only once all is counted, so no walk waits for relocations.
        // Its pace may be more than the thread can do, and then each long turn would earn a longer one.
        while self.walk(ctx, shards, &mut log.inventory).is_some() {
            slice.pay(PAGE_BYTES as usize);
            if slice.is_quarter_spent() {
                ctx.wake_at(ctx.now);
                break;
            }
        }
        if self.queue.is_empty() && self.fetches == 0 && self.moves.end_walk(&mut log.inventory) {
            self.effort.expect(log.inventory.left_in(&self.victims.taken()));
        }
        while self.moves.has_listed()
            && !log.segments.are_for_puts(ctx)
            && self.moves.begin_some(ctx, &mut self.effort, (shards, log, writes)).is_some()
        {
        }
        ctx.wake_at(ctx.now + period);
    }

    /// Whether there is something that no pass has had.
    fn is_due(&self, ctx: &mut Context) -> bool {
        let cleaning = ctx.map.globals.cleaning;
        if cleaning.survey.is_some_and(|name| self.is_wanted || name > self.surveyor.name) {
            return true;
        }
        let has_work = (self.is_wanted || cleaning.queued > self.last) && !self.victims.is_empty();
        let rests = ctx.now < self.rests_until && ctx.map.globals.space.has_room();
        if has_work && rests {
            ctx.wake_at(self.rests_until);
        }
        has_work && !rests
    }

    fn begin(&mut self, ctx: &Context, shards: &mut Shards, inventory: &mut Inventory) {
        let (as_of, cleaning) = (ctx.map.version, ctx.map.globals.cleaning);
        let mut unlisted = inventory.set_victims(self.victims.ids().collect());
        let aim = match self.victims.is_empty() {
            true => Aim::Survey,
            false if self.victims.has_forfeits(ctx) => Aim::Forfeit,
            false if has_much_to_repair(ctx) => Aim::Repair,
            false => Aim::Space,
        };
        let survey = cleaning.survey;
        let is_new = survey.is_some_and(|name| name > self.surveyor.name);
        let is_exact = aim == Aim::Forfeit
            || is_new && (cleaning.is_exact || ctx.map.globals.space == Space::Full);
        let (held, own) = (inventory.live_bytes(), shards.all().map(|it| it.census.live).sum());
        let has_surplus = held > own && held - inventory.surplus() > own + own / SURPLUS_SHARE;
        // The first victims are chosen by this answer, and none is waiting yet.
        let walks = is_new && aim == Aim::Survey && has_surplus
            || is_exact && held != own
            || own > held + held / SURPLUS_SHARE
            || unlisted.iter().any(|id| self.victims.is_taken(*id))
                && upheld(Rule::WalkForUnlisted)
            || shards.all().any(|shard| shard.is_unsteady(ctx));
        if walks || !upheld(Rule::WalkForUnlisted) {
            unlisted.clear();
        }
        self.relister.is_wanted = !unlisted.is_empty() || has_surplus;
        (self.passes, self.last) = (self.passes + 1, as_of);
        let victims = self.victims.take(self.passes, &unlisted);
        self.effort.begin(ctx, inventory.left_in(&victims), aim);
        if walks {
            inventory.clear();
            self.relister.give_up();
            shards.for_each(ShardState::begin_census);
        }
        if let Some(name) = survey.filter(|_| is_new) {
            self.surveyor = Surveyor::new(name);
        }
        self.pass = Some(Pass { number: self.passes, as_of, began: ctx.now, survey, walks });
        (self.moves, self.has_spared) = (Moves::new(inventory, &victims), false);
        self.is_wanted = false;
        self.damaged.clear();
        self.review.reset();
    }

    /// A pass that is overdue leaves the victims that it has not emptied to the next, so that the others need
    /// not wait for those. What it has moved out of them is gone from the inventory.
    fn cut_short(&mut self, ctx: &Context, pass: Pass) {
        let left = self.moves.unfinished();
        let is_awaited = ctx.map.globals.cleaning.survey > pass.survey;
        if !left.is_empty() && (is_awaited || self.victims.gains_without(pass.number, &left)) {
            self.moves.retain(|id| self.victims.was_in(ctx, pass.number - 1, id));
            if upheld(Rule::CutPassLeavesVictims) {
                self.victims.leave(pass.number, &left);
            }
            self.is_wanted = true;
        }
    }

    fn end(&mut self, ctx: &mut Context, pass: Pass) {
        if pass.walks && self.effort.aim == Aim::Space {
            self.rests_until = rested(ctx, pass.began);
        }
        self.ended = self.pass.take();
        self.repeat.reset();
        self.repeat_report(ctx);
        ctx.wake_at(ctx.now);
    }

    fn repeat_report(&mut self, ctx: &mut Context) {
        if let Some(Pass { number, as_of, .. }) = self.ended
            && self.repeat.due(ctx.now, REPEAT)
        {
            let mut victims = self.victims.taken();
            victims.retain(|id| self.victims.was_in(ctx, number, *id));
            self.ended.take_if(|_| victims.is_empty());
            ctx.proposals.extend(self.ended.map(|_| Proposal::Cleaned { as_of, victims }));
        }
    }

    /// Takes the next page.
    fn walk(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        inventory: &mut Inventory,
    ) -> Option<()> {
        let id = *self.queue.last()?;
        if self.fetches >= FETCHES || !self.effort.is_due(ctx) {
            return None;
        }
        let Some(shard) = shards.get_mut(id).filter(|shard| self.is_walking(shard)) else {
            self.queue.pop();
            return Some(());
        };
        let mut walk = shard.cleaning.progress.walk;
        let next = walk.next(ctx, shard, Waiter::Cleaner);
        match next {
            Next::Page(page) => self.visit(ctx, shard, inventory, page),
            Next::Fetching(page) => {
                self.fetches += 1;
                shard.cleaning.progress.awaited.insert(page);
            }
            Next::Blocked | Next::End => {
                if shard.is_index_gone(ctx) {
                    shard.cleaning.progress.stage = Stage::Relocating;
                }
                self.queue.pop();
                return Some(());
            }
        }
        shard.cleaning.progress.walk = walk;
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
        if shard.cleaning.progress.awaited.remove(&page) {
            if has_come(shard, page) {
                return self.visit(ctx, shard, inventory, page);
            }
            let Progress { unclaimed, walk, .. } = &mut shard.cleaning.progress;
            if !unclaimed.as_mut().is_some_and(|it| it.passes_over(page)) {
                walk.rewind(page);
            }
        }
    }

    /// Moves each shard of the pass to its next stage, sets the pace, and says whether all are clean.
    fn review_shards(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        log: &mut Log,
        pass: Pass,
    ) -> bool {
        let spared = std::mem::take(&mut self.has_spared);
        let in_tables = log.in_tables();
        let mut relocating = self.moves.under_way(in_tables);
        let is_moving = relocating > 0 || self.moves.has_unbegun();
        let (mut left, mut under_way) = (Pages::default(), relocating as u64);
        let (mut is_clean, mut is_counted, mut is_surveyed) = (true, true, true);
        self.queue.clear();
        shards.for_each(|shard| {
            if shard.cleaning.came > pass.as_of {
                return;
            }
            self.begin_if_needed(shard, pass, spared);
            under_way += u64::from(shard.relocating);
            let stage = shard.cleaning.progress.stage;
            if shard.cleaning.relocates && matches!(stage, Stage::Unwalked | Stage::Relocating) {
                relocating += shard.relocating as usize;
            }
            if stage == Stage::Unwalked {
                self.review_walk(ctx, shard, &mut left);
            }
            let (needed, cleaning) = (shard.needed(), &mut shard.cleaning);
            let stage = &mut cleaning.progress.stage;
            is_counted &= shard.census.is_whole || *stage != Stage::Unwalked;
            is_surveyed &= !shard.census.is_whole || Some(cleaning.surveyed_in) >= pass.survey;
            // A pass with nothing to move must end even if the log is out of room, since it may be what
            // makes room. The inventory has no change that is not committed.
            if *stage == Stage::Relocating
                && !is_moving
                && (shard.relocating == 0 || !cleaning.relocates)
            {
                (*stage, cleaning.clean_in) =
                    (Stage::Flushing(needed.min(log.committed)), pass.number);
            }
            if matches!(*stage, Stage::Flushing(needed) if needed <= in_tables) {
                *stage = Stage::Clean;
            }
            is_clean &= *stage == Stage::Clean
                || *stage != Stage::Unwalked && !upheld(Rule::CleanedInTables);
        });
        self.effort.under_way.keep(relocating, ctx.now);
        self.effort.review(ctx, left, under_way);
        if is_counted
            && self.effort.is_overdue(self.walked, ctx.now)
            && self.cutting.proposal_due(ctx.now)
        {
            self.cut_short(ctx, pass);
        }
        // An answer is long, so there are few. But a shard that cannot be walked must not keep back the rest.
        let is_due = is_counted || ctx.now - self.walked.max(pass.began) >= REPEAT;
        if let Some(name) = pass.survey.filter(|_| !is_surveyed && is_due) {
            self.survey(shards, &mut log.inventory, name);
            self.surveyor.poll(ctx);
        }
        if !self.damaged.is_empty() && self.sparing.proposal_due(ctx.now) {
            let victims = self.damaged.iter().filter(|id| is_victim(ctx, **id));
            let spare = |&segment| Proposal::Spare { as_of: ctx.map.version, segment };
            let spared = Vec::from_iter(victims.map(spare));
            ctx.proposals.extend(spared);
        }
        is_clean
    }

    /// Begins a shard's part of the pass, or begins it again.
    fn begin_if_needed(&self, shard: &mut ShardState, pass: Pass, spared: bool) {
        let is_new = shard.cleaning.progress.pass != pass.number;
        let counts_again = match shard.cleaning.progress.stage {
            _ if is_new => shard.is_miscounted(),
            Stage::Unwalked | Stage::Relocating => shard.is_miscounted(),
            Stage::Flushing(_) | Stage::Clean => false,
            Stage::GivenUp => spared,
        };
        if counts_again {
            shard.begin_census();
        }
        if is_new || counts_again {
            let awaits = shard.index.awaited().len() > 0;
            let unclaimed = awaits.then(|| Unclaimed::new(&self.victims.taken(), &shard.index));
            shard.cleaning.begin(pass.number, unclaimed.flatten());
        }
    }

    /// Queues a shard's walk, and adds its pages to those that are `left`. Once it is counted, it goes on to relocate.
    fn review_walk(&mut self, ctx: &mut Context, shard: &mut ShardState, left: &mut Pages) {
        if !shard.census.is_whole {
            let unasked = shard.cleaning.progress.walk.pages_left(shard);
            left.add(shard, unasked);
            if unasked > 0 {
                self.queue.push(shard.id);
            }
            shard.census.is_whole = unasked == 0 && shard.cleaning.progress.awaited.is_empty();
        }
        if shard.census.is_whole && !shard.is_miscounted() && self.has_spared_unclaimed(ctx, shard)
        {
            shard.cleaning.progress.stage = Stage::Relocating;
        }
    }

    /// Whether no victim is left that an awaited slot may point at. It asks for those to leave the queue.
    fn has_spared_unclaimed(&mut self, ctx: &mut Context, shard: &mut ShardState) -> bool {
        let Some(unclaimed) = &mut shard.cleaning.progress.unclaimed else { return true };
        let needed = unclaimed.poll(ctx, shard.id, &mut shard.latest);
        // The leader takes these for progress, so a search that keeps beginning again must not add to them.
        let further = unclaimed.steps.saturating_sub(shard.cleaning.searched);
        shard.cleaning.searched += further;
        ctx.counters.search_steps += further;
        let Some(mut needed) = needed else { return false };
        needed.retain(|&segment| self.victims.is_taken(segment));
        self.damaged.extend(&needed);
        needed.is_empty()
    }

    fn is_walking(&self, shard: &ShardState) -> bool {
        self.pass.is_some_and(|pass| pass.number == shard.cleaning.progress.pass)
            && shard.cleaning.progress.stage == Stage::Unwalked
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
        self.walked = ctx.now;
        shard.index.used_slots(page).for_each(|slot| {
            let unclaimed = &mut shard.cleaning.progress.unclaimed;
            unclaimed.iter_mut().for_each(|unclaimed| unclaimed.claim(slot));
            for part in
                slot.parts().filter(|it| !it.is_lost() && self.victims.is_taken(it.segment()))
            {
                self.moves.meet(part.segment());
            }
        });
    }

    /// Answers a survey for the shards that are counted by now.
    fn survey(&mut self, shards: &mut Shards, inventory: &mut Inventory, name: MapVersion) {
        let (mut counted, mut slack) = (Vec::new(), FxHashMap::default());
        shards.for_each(|shard| {
            if shard.census.is_whole {
                shard.slack.add_to(&mut slack);
                if std::mem::replace(&mut shard.cleaning.surveyed_in, name) < name {
                    counted.push((shard.id, shard.census.live));
                }
            }
        });
        self.surveyor.answer(counted, &slack, inventory);
    }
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
    use hotshard_context::testing::slow_clock;
    use hotshard_context::testing::with_tables;
    use hotshard_context::turn::Turn;
    use hotshard_format::ids::ServerId;
    use hotshard_format::slot::Slot;
    use hotshard_format::table::positions_in;
    use hotshard_map::{Change, Extent, Segment, SegmentState, Server, Tables};

    use super::*;

    /// Its log has no room, so it moves nothing. The walk meets its one record on the first of many pages.
    #[test]
    fn a_steward_that_is_behind_lets_go_of_the_victims_in_which_it_has_nothing() {
        let (ctx, mut cleaner) = (&mut with_tables([]), Cleaner::default());
        let (mut shards, mut log, mut writes) = <(Shards, Log, _)>::default();
        let mut row = ctx.shard(ShardId(0)).clone();
        row.tables =
            Tables::new(row.tables.born, 4096, [Extent { server: ServerId(1), offset: 0 }]);
        let mut shard = ShardState::new(ShardId(0), &row, true);
        ctx.map.change(Change::Shard(shard.id, row));
        for page in 0..shard.index.pages() {
            let slots = vec![Slot::UNUSED; positions_in(shard.index.page_range(page)).len()];
            shard.index.install_page(page, &slots);
        }
        shard.index.set(0, Slot::in_batch(7, 0, 64, false).placed(SegmentId(0), 64));
        shards.insert(shard);
        ctx.map.settings.segment_bytes = 1 << 20;
        (ctx.map.version, ctx.map.globals.cleaning.queued) = (MapVersion(1), MapVersion(1));
        for id in [0, 1].map(SegmentId) {
            let (born, replicas) = Default::default();
            let row = Segment { born, replicas, state: SegmentState::Victim };
            ctx.map.change(Change::Segment(id, Some(row)));
            cleaner.follow_segment(ctx, &mut log.inventory, id);
        }
        while ctx.proposals.is_empty() && ctx.now < Moment(0) + Duration::from_secs(1) {
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, ctx.now + Duration::from_millis(1));
            cleaner.poll(ctx, (&mut shards, &mut log, &mut writes));
        }
        let cleaned = Proposal::Cleaned { as_of: MapVersion(1), victims: vec![SegmentId(1)] };
        assert_eq!(ctx.proposals, [cleaned]);
    }

    /// One shard of many pages has been counted, and has one record, in the first of two segments.
    fn counted() -> (Context, Cleaner, (Shards, Log, crate::write::Writes)) {
        let (mut ctx, mut cleaner) = (with_tables([]), Cleaner::default());
        let (mut shards, mut log, writes) = <(Shards, Log, _)>::default();
        let mut row = ctx.shard(ShardId(0)).clone();
        row.tables =
            Tables::new(row.tables.born, 1 << 16, [Extent { server: ServerId(1), offset: 0 }]);
        let mut shard = ShardState::new(ShardId(0), &row, true);
        ctx.map.change(Change::Shard(shard.id, row));
        ctx.map.settings.segment_bytes = 1 << 20;
        for page in 0..shard.index.pages() {
            let slots = vec![Slot::UNUSED; positions_in(shard.index.page_range(page)).len()];
            shard.index.install_page(page, &slots);
        }
        shard.index.set(0, Slot::in_batch(7, 0, 64, false).placed(SegmentId(0), 64));
        (0..shard.index.pages()).for_each(|it| _ = shard.count_page(&ctx, &mut log.inventory, it));
        shard.census.is_whole = true;
        shards.insert(shard);
        (ctx.map.version, ctx.map.globals.cleaning.queued) = (MapVersion(1), MapVersion(1));
        ctx.map.globals.cleaning.lasts_millis = 60_000;
        for id in [0, 1].map(SegmentId) {
            let (born, replicas) = Default::default();
            let row = Segment { born, replicas, state: SegmentState::Victim };
            ctx.map.change(Change::Segment(id, Some(row)));
            cleaner.follow_segment(&ctx, &mut log.inventory, id);
        }
        (ctx, cleaner, (shards, log, writes))
    }

    #[test]
    fn a_victim_with_no_list_holds_up_no_other() {
        let (mut ctx, mut cleaner, (mut shards, mut log, mut writes)) = counted();
        log.inventory.fit(0, 1 << 20);
        let cleaned = Proposal::Cleaned { as_of: MapVersion(1), victims: vec![SegmentId(1)] };
        for millis in 1..200 {
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, ctx.now + Duration::from_millis(1));
            cleaner.poll(&mut ctx, (&mut shards, &mut log, &mut writes));
            assert!(millis < 5 || !ctx.proposals.is_empty());
        }
        assert!(ctx.proposals.iter().all(|it| *it == cleaned));
        assert_eq!((ctx.counters.pages_walked, cleaner.moves.unfinished().len()), (1024, 1));
    }

    #[test]
    fn the_records_of_shards_that_have_left_hold_up_no_victim() {
        let (mut ctx, mut cleaner, (mut shards, mut log, mut writes)) = counted();
        let left = Slot::in_batch(7, 0, 64, false).placed(SegmentId(2), 64);
        log.inventory.add(crate::log::inventory::Item::new(ShardId(1), left), 1000);
        for millis in 1..200 {
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, ctx.now + Duration::from_millis(1));
            cleaner.poll(&mut ctx, (&mut shards, &mut log, &mut writes));
            assert!(millis < 5 || cleaner.moves.has_listed());
        }
        assert_eq!((ctx.counters.pages_walked, log.inventory.surplus()), (1024, 1000));
    }

    /// Its turns have become long, and each would earn the walk a longer one.
    #[test]
    fn an_urgent_walk_leaves_most_of_each_turn_to_writes() {
        let (ctx, mut cleaner) = (&mut with_tables([]), Cleaner::default());
        let (mut shards, mut log, mut writes) = <(Shards, Log, _)>::default();
        let mut row = ctx.shard(ShardId(0)).clone();
        row.tables =
            Tables::new(row.tables.born, 1 << 16, [Extent { server: ServerId(1), offset: 0 }]);
        let mut shard = ShardState::new(ShardId(0), &row, true);
        ctx.map.change(Change::Shard(shard.id, row));
        let pages = shard.index.pages();
        (0..pages).for_each(|page| shard.index.install_page(page, &[]));
        shards.insert(shard);
        (ctx.map.settings.segment_bytes, ctx.map.globals.space) = (1 << 20, Space::Tight);
        (ctx.map.version, ctx.map.globals.cleaning.queued) = (MapVersion(1), MapVersion(1));
        let (born, replicas) = Default::default();
        let row = Segment { born, replicas, state: SegmentState::Victim };
        ctx.map.change(Change::Segment(SegmentId(0), Some(row)));
        cleaner.follow_segment(ctx, &mut log.inventory, SegmentId(0));
        // By this clock a page takes a millisecond.
        ctx.turn = Turn::timed_by(slow_clock);
        for _ in 0..pages {
            let before = ctx.counters.pages_walked;
            (ctx.pacing.last_pool_round, ctx.now) = (ctx.now, ctx.now + Duration::from_millis(20));
            cleaner.poll(ctx, (&mut shards, &mut log, &mut writes));
            let walked = ctx.counters.pages_walked - before;
            assert!(walked <= 4, "{walked} of {pages} pages in one turn");
        }
        assert_eq!(ctx.counters.pages_walked, u64::from(pages));
    }

    #[test]
    fn a_search_counts_only_while_it_gets_further_than_before_in_its_pass() {
        let away = Extent { server: ServerId(1), offset: 0 };
        let ctx = &mut with_tables([away]);
        ctx.map.settings.segment_bytes = 1 << 20;
        let (address, incarnation, region_bytes, draining, swept, berth) = Default::default();
        let row = Server { address, incarnation, region_bytes, up: false, draining, swept, berth };
        ctx.map.servers.insert(away.server, row);
        let shard = &mut ShardState::new(ShardId(0), ctx.shard(ShardId(0)), true);
        shard.index.settle(3, Slot::LOST);
        // In each pass it gets past the lost victims, and then waits for the first.
        for (pass, victims, steps) in [(1, 3, 2), (1, 3, 2), (1, 4, 3), (2, 4, 6)] {
            for id in 0..victims {
                let replicas = (id == 0).then_some(away).into_iter().collect();
                let row = Segment { born: MapVersion(0), replicas, state: SegmentState::Victim };
                ctx.map.change(Change::Segment(SegmentId(id), Some(row)));
            }
            let victims = Vec::from_iter((0..victims).map(SegmentId));
            shard.cleaning.begin(pass, Unclaimed::new(&victims, &shard.index));
            for _ in 0..2 {
                assert!(!Cleaner::default().has_spared_unclaimed(ctx, shard));
                assert_eq!(ctx.counters.search_steps, steps);
            }
        }
    }
}
