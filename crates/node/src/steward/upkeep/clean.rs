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
use crate::steward::Waiter;
use crate::steward::log::Log;
use crate::steward::shard::ShardState;
use crate::steward::shard::Shards;
use crate::steward::shard::unclaimed::Unclaimed;
use crate::steward::shard::walk::{Next, Walk, has_come};
use crate::steward::upkeep::effort::{Aim, Effort, Pages};
use crate::steward::write::key_queue::KeyQueues;

/// The most pages that are being fetched, which is 4 MiB.
const FETCHES: u32 = 256;
/// About what a record's update takes in its batch's trailer.
const UPDATE_BYTES: u32 = 32;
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
    /// The live bytes that the walk has found outside the victims.
    live: u64,
    walk: Walk,
    /// The pages that the walk has asked for and not yet visited.
    awaited: FxHashSet<u32>,
    /// What the index had counted when the walk began. A slot that is awaited later may have been passed over.
    awaitings: u32,
    unclaimed: Option<Box<Unclaimed>>,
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
    /// Segments in which this round has found a record with no good replica, or one that an awaited slot
    /// may point at. They leave it, so that the rest can be freed.
    pub damaged: BTreeSet<SegmentId>,
    /// Shards to walk, the present one last.
    queue: Vec<ShardId>,
    fetches: u32,
    /// The records in visited pages that are still to be relocated, with their sizes.
    found: VecDeque<(Fingerprint, u32)>,
    /// Live bytes by segment, in the shards walked since the last survey.
    live: Vec<u32>,
    walked: Vec<(ShardId, u64)>,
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

impl Cleaner {
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        log: &Log,
        queues: &mut KeyQueues,
    ) {
        self.effort.follow(ctx, shards.ids.len());
        if self.round != ctx.map.globals.round {
            self.begin(ctx);
        }
        let Some(round) = self.round else { return };
        // While puts wait for space, what they wait for is the cleaner.
        if ctx.map.globals.space.has_room()
            && (queues.awaits_log() || ctx.pool.is_congested(ctx.now))
        {
            self.effort.share.give_way(ctx.now);
        }
        let period = REVIEW.max(Duration::from_micros(2) * shards.ids.len() as u32);
        if self.review.due(ctx.now, period) {
            self.review_shards(ctx, shards, log, round);
        }
        while self.step(ctx, shards, log, queues).is_some() {}
        if self.unfinished {
            ctx.wake_at(ctx.now + period);
        }
    }

    /// Begins one relocation, or else takes the next page.
    fn step(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        log: &Log,
        queues: &mut KeyQueues,
    ) -> Option<()> {
        if let Some(&(of, bytes)) = self.found.front() {
            if log.is_backed_up() || !self.effort.has_room(ctx.now) || !self.effort.is_due(ctx) {
                return None;
            }
            self.found.pop_front();
            self.effort.record(bytes, ctx.now);
            if let Some(shard) = shards.get_mut(of.shard()) {
                queues.ask_relocation(shard, of.tag());
                shard.cleaning.relocates = true;
            }
            return Some(());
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
            Next::Page(page) => self.visit(ctx, shard, page),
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
        self.effort.page(ctx, matches!(next, Next::Fetching(_)));
        Some(())
    }

    /// Visits a page as it comes, since it may soon be dropped from memory again.
    pub fn fetched(&mut self, ctx: &Context, shards: &mut Shards, id: ShardId, page: Option<u32>) {
        self.fetches -= 1;
        let shard = shards.get_mut(id).filter(|shard| self.is_walking(shard));
        let Some((shard, page)) = shard.zip(page) else { return };
        if shard.cleaning.awaited.remove(&page) {
            match has_come(shard, page) {
                true => self.visit(ctx, shard, page),
                false => shard.cleaning.walk.rewind(page),
            }
        }
    }

    /// Moves each shard to its next stage, sets the pace, and reports.
    fn review_shards(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        log: &Log,
        round: MapVersion,
    ) {
        let repeat = self.repeat.due(ctx.now, REPEAT);
        let spared = self.forget_spared(ctx);
        let (mut left, mut under_way, mut relocating) = (Pages::default(), 0, 0);
        let in_tables = log.in_tables();
        self.queue.clear();
        self.unfinished = false;
        shards.for_each(|shard| {
            let awaitings = shard.index.awaitings;
            let begins_again = match shard.cleaning.stage {
                Stage::Unwalked | Stage::Relocating => shard.cleaning.awaitings != awaitings,
                Stage::Flushing(_) | Stage::Clean => false,
                Stage::GivenUp => spared,
            };
            if shard.cleaning.round != round || begins_again {
                let unclaimed = Unclaimed::new(ctx, &shard.index).map(Box::new);
                shard.cleaning = Cleaning { round, awaitings, unclaimed, ..Cleaning::default() };
            }
            under_way += u64::from(shard.relocating);
            if shard.cleaning.relocates
                && matches!(shard.cleaning.stage, Stage::Unwalked | Stage::Relocating)
            {
                relocating += shard.relocating as usize;
            }
            if shard.cleaning.stage == Stage::Unwalked {
                let unasked = shard.cleaning.walk.pages_left(shard);
                let away = unasked.min(shard.index.absent_pages());
                left.here += u64::from(unasked - away);
                left.away += u64::from(away);
                if unasked > 0 {
                    self.queue.push(shard.id);
                } else if shard.cleaning.awaited.is_empty()
                    && self.found.iter().all(|(of, _)| of.shard() != shard.id)
                    && self.has_spared_unclaimed(ctx, shard)
                {
                    shard.cleaning.stage = Stage::Relocating;
                    self.walked.push((shard.id, shard.cleaning.live));
                }
            }
            let (needed, stage) = (shard.needed(), &mut shard.cleaning.stage);
            // A round with nothing to move must end even if the log is out of room, since it may be what
            // makes room. The walk has seen no change that is not committed.
            if *stage == Stage::Relocating && (shard.relocating == 0 || !shard.cleaning.relocates) {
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
        // A survey is long, so it is sent in few parts. The last goes before the last clean shard is
        // reported, so that the round cannot end without it.
        let much = repeat && self.walked.len() * 4 >= shards.ids.len();
        if !self.walked.is_empty() && (much || !self.unfinished) {
            self.survey(ctx, round);
        }
        // Each report is a change to the map, so only the last is sent at once.
        if !self.unfinished || self.reporting.proposal_due(ctx.now) {
            self.report(ctx, round);
        }
    }

    /// Whether no victim is left that an awaited slot may point at. It asks for those to leave the round.
    fn has_spared_unclaimed(&mut self, ctx: &mut Context, shard: &mut ShardState) -> bool {
        let Some(unclaimed) = &mut shard.cleaning.unclaimed else { return true };
        let Some(mut needed) = unclaimed.poll(ctx, shard.id, &mut shard.latest) else {
            return false;
        };
        needed.retain(|&segment| is_victim(ctx, segment));
        self.damaged.extend(&needed);
        needed.is_empty()
    }

    fn begin(&mut self, ctx: &Context) {
        self.round = ctx.map.globals.round;
        if self.round.is_none() {
            return;
        }
        let ids = || (0..ctx.map.segments.len() as u32).map(SegmentId);
        self.victims = ids().map(|id| is_victim(ctx, id)).collect();
        let victims = ctx.map.all_segments().filter(|(id, _)| self.victims[id.index()]);
        let is_whole = ctx.map.all_segments().all(|(_, row)| ctx.map.is_whole(&row.replicas));
        let aims = victims.map(|(_, row)| match row.state {
            SegmentState::Forfeit => Aim::Forfeit,
            _ if is_whole => Aim::Space,
            _ => Aim::Repair,
        });
        self.effort.begin(self.expected(), aims.max().unwrap_or_default());
        (self.live, self.walked) = (vec![0; self.victims.len()], Vec::new());
        (self.surveyed, self.records) = (self.live.clone(), 0);
        self.found.clear();
        self.unreported.clear();
        self.damaged.clear();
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

    fn is_walking(&self, shard: &ShardState) -> bool {
        Some(shard.cleaning.round) == self.round && shard.cleaning.stage == Stage::Unwalked
    }

    fn visit(&mut self, ctx: &Context, shard: &mut ShardState, page: u32) {
        let segment_bytes = ctx.map.settings.segment_bytes;
        shard.index.used_slots(page).for_each(|slot| {
            let segment = slot.segment().index();
            shard.cleaning.unclaimed.iter_mut().for_each(|unclaimed| unclaimed.claim(slot));
            if self.victims.get(segment) == Some(&true) {
                // A lost record is not read, so its size is no measure of the work.
                let bytes = if self.effort.aim == Aim::Forfeit { 0 } else { slot.size() };
                self.found.push_back((Fingerprint::new(shard.id, slot.tag()), bytes));
            } else if let Some(live) = self.live.get_mut(segment) {
                let bytes = footprint(slot.size(), segment_bytes);
                *live = live.saturating_add(bytes);
                shard.cleaning.live += u64::from(bytes);
                self.records += 1;
            }
        });
    }

    /// Says whether a damaged victim has just left the round.
    fn forget_spared(&mut self, ctx: &Context) -> bool {
        let mut spared = false;
        for &segment in self.damaged.iter().filter(|&&segment| !is_victim(ctx, segment)) {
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
        let shards = std::mem::take(&mut self.walked);
        ctx.surveys.push(Survey { round, shards, live, grown: 0 });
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

fn is_victim(ctx: &Context, segment: SegmentId) -> bool {
    ctx.map.segment(segment).is_some_and(|row| row.state.is_victim())
}
