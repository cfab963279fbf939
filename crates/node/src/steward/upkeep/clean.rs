//! This node's part of a cleaning round: walk each shard's index, relocate the records that lie in
//! victims, and count the live bytes of all other segments on the way.
//!
//! Nothing is ever pointed at a victim anew, so once a shard's walk and its relocations are in all
//! its tables, the shard is clean for good. Dead records are never read.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{BatchNumber, MapVersion, SegmentId, ShardId};
use hotshard_map::{Proposal, SegmentState, Survey};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::pace::Every;
use crate::steward::log::segments::is_whole;
use crate::steward::shard::ShardState;
use crate::steward::shard::walk::{Next, Walk, has_come};
use crate::steward::upkeep::damage::Damage;
use crate::steward::upkeep::effort::{Aim, Effort, Pages};
use crate::steward::{Steward, Waiter};

/// The most pages that are being fetched, which is 4 MiB.
const FETCHES: u32 = 256;
/// About what a record's update takes in its batch's trailer.
const UPDATE_BYTES: u32 = 24;
const REVIEW: Duration = Duration::from_millis(2);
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
    /// The walk found a record in a victim.
    relocates: bool,
    walk: Walk,
    /// The pages that the walk has asked for and not yet visited.
    awaited: FxHashSet<u32>,
}

impl Cleaning {
    pub fn give_up(&mut self) {
        self.stage = Stage::GivenUp;
    }
}

#[derive(Default)]
pub struct Cleaner {
    round: Option<MapVersion>,
    victims: Vec<bool>,
    pub damage: Damage,
    /// Shards to walk, the present one last.
    queue: Vec<ShardId>,
    fetches: u32,
    /// The records in visited pages that are still to be relocated, with their sizes.
    found: VecDeque<(Fingerprint, u32)>,
    /// Live bytes by segment, in the shards walked since the last survey.
    live: Vec<u32>,
    walked: u32,
    /// The sum of the round's surveys, and the number of records in them.
    surveyed: Vec<u32>,
    records: u64,
    unreported: BTreeSet<ShardId>,
    /// Some shard was not clean at the last review.
    unfinished: bool,
    effort: Effort,
    review: Every,
    reporting: Every,
    repeat: Every,
}

impl Steward {
    pub fn poll_cleaner(&mut self, ctx: &mut Context) {
        let cleaner = &mut self.cleaner;
        cleaner.effort.follow(ctx, self.shards.ids.len());
        if cleaner.round != ctx.map.globals.round {
            cleaner.begin(ctx);
        }
        let Some(round) = cleaner.round else { return };
        let period = REVIEW.max(Duration::from_micros(2) * self.shards.ids.len() as u32);
        if cleaner.review.due(ctx.now, period) {
            self.review_cleaning(ctx, round);
        }
        while self.clean_step(ctx).is_some() {}
        if self.cleaner.unfinished {
            ctx.wake_at(ctx.now + period);
        }
    }

    /// Begins one relocation, or else takes the next page.
    fn clean_step(&mut self, ctx: &mut Context) -> Option<()> {
        let cleaner = &mut self.cleaner;
        if let Some(&(of, bytes)) = cleaner.found.front() {
            if self.log.is_backed_up() || !cleaner.effort.has_room() || !cleaner.effort.is_due(ctx)
            {
                return None;
            }
            cleaner.found.pop_front();
            cleaner.effort.record(bytes);
            if let Some(held) = self.shards.get_mut(of.shard()) {
                Self::ask_upkeep(&mut self.queues, held, of.tag());
                held.cleaning.relocates = true;
            }
            return Some(());
        }
        let id = *cleaner.queue.last()?;
        if cleaner.fetches >= FETCHES || !cleaner.effort.is_due(ctx) {
            return None;
        }
        let Some(held) = self.shards.get_mut(id).filter(|held| cleaner.is_walking(held)) else {
            cleaner.queue.pop();
            return Some(());
        };
        let mut walk = held.cleaning.walk;
        let next = walk.next(ctx, held, Waiter::Cleaner);
        match next {
            Next::Page(page) => cleaner.visit(ctx, held, page),
            Next::Fetching(page) => {
                cleaner.fetches += 1;
                held.cleaning.awaited.insert(page);
            }
            Next::Blocked | Next::End => {
                if ctx.shard(id).tables.are_lost() && held.index.bytes() == 0 {
                    // The whole index is lost, so nothing points anywhere.
                    held.cleaning.stage = Stage::Relocating;
                }
                cleaner.queue.pop();
                return Some(());
            }
        }
        held.cleaning.walk = walk;
        cleaner.effort.page(ctx, matches!(next, Next::Fetching(_)));
        Some(())
    }

    /// Visits a page as it comes, since it may soon be dropped from memory again.
    pub fn cleaner_fetched(&mut self, ctx: &Context, id: ShardId, page: Option<u32>) {
        let cleaner = &mut self.cleaner;
        cleaner.fetches -= 1;
        let held = self.shards.get_mut(id).filter(|held| cleaner.is_walking(held));
        let Some((held, page)) = held.zip(page) else { return };
        if held.cleaning.awaited.remove(&page) {
            match has_come(held, page) {
                true => cleaner.visit(ctx, held, page),
                false => held.cleaning.walk.rewind(page),
            }
        }
    }

    /// Moves each shard to its next stage, sets the pace, and reports.
    fn review_cleaning(&mut self, ctx: &mut Context, round: MapVersion) {
        let cleaner = &mut self.cleaner;
        let repeat = cleaner.repeat.due(ctx.now, REPEAT);
        let spared = cleaner.forget_spared(ctx);
        let (mut left, mut under_way) = (Pages::default(), 0);
        let in_tables = self.log.in_tables();
        cleaner.queue.clear();
        cleaner.unfinished = false;
        self.shards.for_each(|held| {
            if held.cleaning.round != round || spared && held.cleaning.stage == Stage::GivenUp {
                held.cleaning = Cleaning { round, ..Cleaning::default() };
            }
            under_way += u64::from(held.in_upkeep);
            if held.cleaning.stage == Stage::Unwalked {
                let unasked = held.cleaning.walk.pages_left(held);
                let away = unasked.min(held.index.absent_pages());
                left.here += u64::from(unasked - away);
                left.away += u64::from(away);
                if unasked > 0 {
                    cleaner.queue.push(held.id);
                } else if held.cleaning.awaited.is_empty()
                    && cleaner.found.iter().all(|(of, _)| of.shard() != held.id)
                {
                    (held.cleaning.stage, cleaner.walked) = (Stage::Relocating, cleaner.walked + 1);
                }
            }
            let stage = &mut held.cleaning.stage;
            // A round with nothing to move must end even if the log is out of room, since it may be what
            // makes room. The walk has seen no change that is not committed.
            if *stage == Stage::Relocating && (held.in_upkeep == 0 || !held.cleaning.relocates) {
                *stage = Stage::Flushing(held.needed.min(self.log.committed));
            }
            match *stage {
                Stage::Flushing(needed) if needed <= in_tables => {
                    *stage = Stage::Clean;
                    if cleaner.effort.aim == Aim::Forfeit {
                        held.histories.forget_losses();
                    }
                    cleaner.unreported.insert(held.id);
                }
                Stage::Clean if repeat => _ = cleaner.unreported.insert(held.id),
                Stage::Clean => {}
                _ => cleaner.unfinished = true,
            }
        });
        cleaner.effort.review(ctx, left, under_way);
        // A survey is long, so it is sent in few parts. The last goes before the last clean shard is
        // reported, so that the round cannot end without it.
        let much = repeat && cleaner.walked as usize * 4 >= self.shards.ids.len();
        if cleaner.walked > 0 && (much || !cleaner.unfinished) {
            cleaner.survey(ctx, round);
        }
        // Each report is a change to the map, so only the last is sent at once.
        if !cleaner.unfinished || cleaner.reporting.proposal_due(ctx.now) {
            cleaner.report(ctx, round);
        }
    }
}

/// The room that a record needs wherever it is moved. If only three fit in a segment, each takes a
/// third of it, and moving them frees nothing however much of it they leave unused.
#[inline]
pub fn footprint(size: u32, segment_bytes: u32) -> u32 {
    if size < segment_bytes / 64 {
        size + UPDATE_BYTES
    } else {
        segment_bytes / (segment_bytes / size).max(1)
    }
}

impl Cleaner {
    fn begin(&mut self, ctx: &Context) {
        self.round = ctx.map.globals.round;
        if self.round.is_none() {
            return;
        }
        let ids = || (0..ctx.map.segments.len() as u32).map(SegmentId);
        self.victims = ids().map(|id| is_victim(ctx, id)).collect();
        let victims = ctx.map.all_segments().filter(|(id, _)| self.victims[id.index()]);
        let aims = victims.map(|(_, row)| match row.state {
            SegmentState::Forfeit => Aim::Forfeit,
            _ if is_whole(ctx, &row.copies) => Aim::Space,
            _ => Aim::Repair,
        });
        self.effort.begin(self.expected(), aims.max().unwrap_or_default());
        (self.live, self.walked) = (vec![0; self.victims.len()], 0);
        (self.surveyed, self.records) = (self.live.clone(), 0);
        self.found.clear();
        self.unreported.clear();
        self.damage.segments.clear();
        self.review.reset();
    }

    /// About how many records and bytes this node had in the victims during the last round.
    fn expected(&self) -> (u64, u64) {
        let (mut all, mut bytes) = (0, 0);
        for (&live, &victim) in self.surveyed.iter().zip(&self.victims) {
            all += u64::from(live);
            bytes += if victim { u64::from(live) } else { 0 };
        }
        (bytes / (all / self.records.max(1)).max(u64::from(UPDATE_BYTES)), bytes)
    }

    fn is_walking(&self, held: &ShardState) -> bool {
        Some(held.cleaning.round) == self.round && held.cleaning.stage == Stage::Unwalked
    }

    fn visit(&mut self, ctx: &Context, held: &ShardState, page: u32) {
        let segment_bytes = ctx.map.settings.segment_bytes;
        held.index.used_slots(page).for_each(|slot| {
            let segment = slot.segment().index();
            if self.victims.get(segment) == Some(&true) {
                // A lost record is not read, so its size is no measure of the work.
                let bytes = if self.effort.aim == Aim::Forfeit { 0 } else { slot.size() };
                self.found.push_back((Fingerprint::new(held.id, slot.tag()), bytes));
            } else if let Some(live) = self.live.get_mut(segment) {
                *live = live.saturating_add(footprint(slot.size(), segment_bytes));
                self.records += 1;
            }
        });
    }

    /// Says whether a damaged victim has just left the round.
    fn forget_spared(&mut self, ctx: &Context) -> bool {
        let mut spared = false;
        for &segment in self.damage.segments.iter().filter(|&&segment| !is_victim(ctx, segment)) {
            spared |= self.victims.get_mut(segment.index()).is_some_and(std::mem::take);
        }
        spared
    }

    fn survey(&mut self, ctx: &mut Context, round: MapVersion) {
        for (sum, live) in self.surveyed.iter_mut().zip(&self.live) {
            *sum = sum.saturating_add(*live);
        }
        let live = (0..).map(SegmentId).zip(self.live.iter_mut().map(std::mem::take));
        let live = live.filter(|&(_, bytes)| bytes > 0).collect();
        ctx.surveys.push(Survey { round, shards: std::mem::take(&mut self.walked), live });
    }

    /// Reports clean shards, and asks for damaged victims to leave the round.
    fn report(&mut self, ctx: &mut Context, round: MapVersion) {
        for &segment in &self.damage.segments {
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

fn is_victim(ctx: &Context, segment: SegmentId) -> bool {
    ctx.map.segment(segment).is_some_and(|row| row.state.is_victim())
}
