//! The steward: orders the writes of its shards, and as an owner answers their lookups.
//!
//! [`Steward`] has no logic of its own. It holds the parts, polls them in order, and in `inputs.rs`
//! gives each message and result to the part that it is for.

mod budget;
mod inputs;
mod last_index;
mod log;
mod read;
mod shard;
mod spare;
mod upkeep;
mod write;

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_channel::read_leases::Grantable;
use hotshard_context::Context;
use hotshard_format::ids::{Epoch, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::Report;

use self::budget::{Budget, Usage};
use self::log::Log;
use self::log::write_back::WriteBack;
use self::read::{Reads, Sources};
use self::shard::Shards;
use self::shard::bequests::Bequests;
use self::shard::custody::review_bequests;
use self::shard::load::Loader;
use self::shard::rebuild::Rebuilder;
use self::shard::renew::Renewer;
use self::shard::reshape::Reshaper;
use self::spare::{Reading, Spare};
use self::upkeep::clean::Cleaner;
use self::upkeep::passed::{Clearance, Passing};
use self::upkeep::reap::Reaper;
use self::write::{Parts, Writes};

/// How often stalled key queues are tried again, and committed changes looked at, with no other cause.
const RECHECK: Duration = Duration::from_millis(2);
/// How often all shards are reviewed, unless they are many.
const REVIEW: Duration = Duration::from_millis(10);
/// The evictor visits a tenth of the shards this often.
const EVICT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Steward {
    shards: Shards,
    reads: Reads,
    bypasses: read::bypass::Bypasses,
    writes: Writes,
    log: Log,
    write_back: WriteBack,
    loader: Loader,
    rebuilder: Rebuilder,
    renewer: Renewer,
    reshaper: Reshaper,
    bequests: Bequests,
    cleaner: Cleaner,
    reaper: Reaper,
    passing: Passing,
    clearance: Clearance,
    budget: Budget,
    pub spare: Spare,
    /// The writes that it was sent, less the bulk ones.
    live_writes: u64,
    review: Every,
    evict: Every,
    /// The place in the list of shards that the evictor visited last.
    evictor: usize,
}

impl Steward {
    pub fn has_shards(&self) -> bool {
        !self.shards.ids.is_empty()
    }

    /// Whether lookups have come in since the last were answered.
    pub fn has_lookups(&self) -> bool {
        self.reads.has_waiting()
    }

    /// Whether more writes were ready than the last poll began.
    pub fn is_behind(&self) -> bool {
        self.writes.is_behind()
    }

    /// The queue that its origins' credit is to keep short.
    #[inline]
    pub fn write_delay(&self, ctx: &Context) -> Duration {
        self.writes.delay(ctx)
    }

    /// Whether every write that it took has been replied to, and the reply confirmed.
    pub fn is_idle(&self) -> bool {
        self.writes.is_empty() && self.log.is_empty()
    }

    pub fn advance_cutoff(&self, ctx: &mut Context) {
        let mut cutoff = std::mem::take(&mut ctx.cutoff);
        cutoff.advance(ctx.shown(), self.log.oldest_stamp());
        let has_passed = |id| self.shards.get(id).is_some_and(|it| it.barriers_passed(ctx));
        cutoff.follow_heirs(ctx.shown(), has_passed);
        ctx.cutoff = cutoff;
    }

    /// Which asks for read leases it can meet. Time that was missed after one came only delays that.
    pub fn grantable(&self, ctx: &Context) -> Grantable {
        let unless_off = |rule, moment| if upheld(rule) { moment } else { Moment::NEVER };
        let cutoff = ctx.cutoff.at(ctx.shown());
        let tables = unless_off(Rule::GrantAfterCutoff, cutoff)
            .min(unless_off(Rule::WithholdLease, self.log.oldest_stamp()));
        let [answers, tables] = [cutoff, tables].map(|it| it.before(ctx.missed.total()));
        Grantable { answers, tables }
    }

    /// The epoch in which this node answers for the shard, and whether it takes writes.
    pub fn serves(&self, ctx: &Context, id: ShardId) -> Option<(Epoch, bool)> {
        let shard = self.shards.get(id)?;
        Some((shard.epoch, !shard.is_frozen() && shard.barriers_passed(ctx)))
    }

    /// For how long the newest advice has waited for sharers or the log, if any does.
    pub fn advice_waited(&self, now: Moment) -> Option<Duration> {
        self.reshaper.advice_waited(&self.shards, now)
    }

    /// Timers and the inventory count too, as indexes by time and by place.
    pub fn index_bytes(&self) -> u64 {
        self.budget.used.index + self.budget.used.timers + self.budget.used.inventory
    }

    /// The memory that finding ids in chunks takes.
    pub fn id_bytes(&self) -> u64 {
        self.writes.ids.used()
    }

    pub fn cache_bytes(&self) -> u64 {
        self.budget.used.cache
    }

    /// The memory that it leaves for the node's copies.
    pub fn copy_budget(&self) -> u64 {
        self.budget.copies
    }

    #[inline]
    fn writing(&mut self) -> (&mut Writes, Parts<'_>) {
        let Self { writes, shards, log, reads, .. } = self;
        (writes, Parts { shards, log, reads })
    }

    #[inline]
    fn reading(&mut self) -> (&mut Reads, Sources<'_>) {
        (&mut self.reads, (&mut self.shards, &self.log))
    }

    /// Answers the lookups that have come in.
    pub fn answer_all(&mut self, ctx: &mut Context) {
        for request in self.bypasses.release(ctx, (&self.shards, &self.log)) {
            self.answer(ctx, request);
        }
        if self.has_lookups() {
            self.rebuilder.note_lookups(ctx.now);
            let (reads, sources) = self.reading();
            reads.answer_waiting(ctx, sources);
        }
    }

    fn publish(&mut self, ctx: &mut Context) {
        let (writes, mut parts) = self.writing();
        writes.publish(ctx, &mut parts);
    }

    /// When the writes that have gathered are to get their proof.
    pub fn proof_due(&self, ctx: &Context) -> Moment {
        self.writes.inbox.proof_due(ctx)
    }

    /// Whether changes are on their way into the tables.
    pub fn awaits_swaps(&self) -> bool {
        self.log.awaits_swaps()
    }

    /// When it needs a poll for the sake of writes that have theirs.
    pub fn cycle_due(&self, ctx: &Context) -> Moment {
        let Writes { inbox, queues, .. } = &self.writes;
        if let Some(by) = inbox.closes_by.filter(|_| !inbox.is_mid_cycle()) {
            if queues.is_reading() { by } else { ctx.now }
        } else if !inbox.has_proven() && !queues.has_ready() {
            Moment::NEVER
        } else {
            inbox.cycle_due(ctx)
        }
    }

    /// Tells a reader where these fingerprints' keys are.
    pub fn locate(
        &mut self,
        ctx: &mut Context,
        peer: hotshard_channel::session::Peer,
        parcel: u64,
        fingerprints: &[u8],
    ) {
        self.rebuilder.note_lookups(ctx.now);
        self.reads.locate_all(ctx, &mut self.shards, (peer, parcel), fingerprints);
    }

    /// Does the work that requests wait for.
    pub fn serve(&mut self, ctx: &mut Context) {
        self.answer_all(ctx);
        let (writes, mut parts) = self.writing();
        ctx.pacing.has_caught_up |= !writes.is_behind();
        writes.serve(ctx, &mut parts);
    }

    /// Does the background work, begins a cycle if one is due, and appends.
    pub fn poll(&mut self, ctx: &mut Context) {
        self.write_back.poll(ctx, &mut self.log, &self.shards.ids);
        // Their reads would take frames of their own after each slice.
        if !self.writes.inbox.is_mid_cycle() || self.is_behind() {
            self.cleaner.poll(ctx, (&mut self.shards, &mut self.log, &mut self.writes));
            self.reaper.poll(ctx, &mut self.shards, &mut self.writes, self.spare.rate());
        }
        let expiring = (&self.shards, &self.writes.timers, &self.reaper);
        self.clearance.poll(ctx, expiring, self.log.finished);
        self.writes.release_bulk(ctx, &self.spare, &self.log);
        self.publish(ctx);
        let due = self.writes.inbox.cycle_due(ctx);
        if due <= ctx.now {
            self.serve(ctx);
            if !self.writes.inbox.is_mid_cycle() || self.is_behind() {
                self.writes.inbox.closes_by.get_or_insert(ctx.now + ctx.pacing.gathering / 2);
            }
            if !self.is_behind() {
                self.writes.inbox.emptied = ctx.now;
            }
        } else {
            ctx.wake_at(due);
        }
        let Writes { inbox, queues, .. } = &mut self.writes;
        if inbox.closes_by.take_if(|by| *by <= ctx.now || !queues.is_reading()).is_some() {
            self.log.end_cycle(ctx);
        }
        self.write_back.follow_commits(ctx, &mut self.log);
        self.log.append(ctx);
        self.log.poll(ctx, self.shards.ids.len());
        self.review(ctx);
        self.loader.poll(ctx, &mut self.shards, &mut self.writes.queues);
        self.renewer.poll(ctx, &mut self.shards);
        let freezing = (&mut self.reshaper, &mut self.writes.queues);
        self.rebuilder.poll(ctx, &mut self.shards, &mut self.loader.bulk, freezing);
        self.reshaper.poll(ctx, &mut self.shards, &self.log);
        if self.evict.due(ctx.now, EVICT) {
            self.evict(ctx);
            self.measure_spare(ctx);
        }
        if self.bequests.retired.free_some()
            || self.reshaper.is_busy()
            || self.writes.queues.needs_recheck()
        {
            ctx.wake_at(ctx.now + RECHECK);
        }
    }

    pub fn post_watermark(&mut self, ctx: &mut Context) {
        if self.has_shards() {
            self.bypasses.watch(ctx, &self.log);
            self.write_back.poster.post(ctx);
        }
    }

    /// Brings the next review forward. It takes time for each shard, so while many shards change,
    /// most of the time is still left to requests.
    fn hasten_review(&mut self) {
        self.review.hasten(Duration::from_micros(3) * self.shards.ids.len() as u32);
    }

    /// Goes over all shards: which to keep in memory, which to rebuild, and what that leaves.
    fn review(&mut self, ctx: &mut Context) {
        let period = REVIEW.max(Duration::from_micros(20) * self.shards.ids.len() as u32);
        if !self.review.due(ctx.now, period) {
            return;
        }
        let kept = self.loader.begin_review(ctx, &mut self.shards);
        self.rebuilder.begin_review(ctx, &self.shards, &self.spare);
        self.renewer.begin_review();
        let (index, timers) = (self.bequests.bytes(), self.writes.timers.bytes());
        self.writes.ids.moved.sweep(ctx.now);
        let (ids, inventory) = (self.writes.ids.moved.bytes(), self.log.inventory.bytes());
        let (mut planned, mut used) =
            (kept + index, Usage { index, timers, ids, inventory, ..Usage::default() });
        self.shards.for_each(|shard| {
            planned += self.rebuilder.review(ctx, shard, planned);
            self.loader.review(ctx, shard, self.log.finished);
            self.renewer.review(ctx, shard, &mut self.writes.queues);
            used.add(shard);
        });
        self.rebuilder.end_review(ctx, self.spare.has_lookups());
        self.loader.end_review(&self.shards);
        review_bequests(ctx, &mut self.shards);
        self.bequests.review(ctx);
        self.budget = Budget::divide(ctx.config.memory_budget, (kept, planned), used);
        self.log.inventory.fit(self.budget.inventory, ctx.map.settings.segment_bytes);
        self.writes.ids.set_limit(self.budget.ids, used.ids);
        self.reads.set_room(self.budget.cache_room());
    }

    fn measure_spare(&mut self, ctx: &Context) {
        self.spare.follow(Reading {
            now: ctx.now,
            busy_micros: ctx.counters.busy_micros,
            live_writes: self.live_writes,
            queueing: ctx.pool.queueing(),
            distance: ctx.pool.waits(ctx.now).0,
        });
        if !self.spare.has_live() {
            self.log.patient_until = self.log.patient_until.max(ctx.now + 10 * EVICT);
        }
    }

    fn evict(&mut self, ctx: &mut Context) {
        self.writes.queues.shrink();
        self.reads.set_horizon(ctx, self.shards.ids.len());
        let pressed = self.budget.is_cache_pressed(self.reads.room());
        for _ in 0..self.shards.ids.len().div_ceil(10) {
            self.evictor = (self.evictor + 1) % self.shards.ids.len();
            if let Some(shard) = self.shards.get_mut(self.shards.ids[self.evictor]) {
                if !shard.is_restoring() {
                    shard.cache.evict(ctx, shard.id, pressed);
                }
                shard.shrink();
                shard.histories.sweep(ctx, &self.writes.ids);
            }
        }
    }

    /// Adds its part to a report, and starts counting again.
    pub fn report(&mut self, ctx: &Context, report: &mut Report) {
        report.last_indexes = self.last_indexes(ctx);
        (report.index_bytes, report.cache_bytes) = (self.index_bytes(), self.cache_bytes());
        self.shards.for_each(|shard| {
            if let Some(keys) = shard.index.tally.of_table() {
                report.counted = (report.counted.0 + 1, report.counted.1 + u64::from(keys));
            }
            if shard.load.lookups > 0 || shard.load.writes > 0 {
                report.shards.push(shard.load);
                (shard.load.lookups, shard.load.writes) = (0, 0);
            }
        });
    }

    /// Panics unless each key queue is in exactly one place, and each count that is kept by hand
    /// equals a recount. It goes over everything, so it is for the simulator.
    pub fn audit(&self) {
        let queues = &self.writes.queues;
        queues.audit(|of| self.shards.get(of.shard()).is_some_and(|it| it.is_changing(of.tag())));
        self.writes.bulk.audit();
        let (changes, in_upkeep) =
            (Vec::from_iter(self.log.unpublished()), Vec::from_iter(queues.in_upkeep()));
        let mut busy = changes.iter().map(|(_, it)| &it.of).chain(&in_upkeep);
        assert!(busy.all(|of| self.shards.get(of.shard()).is_some()), "work outlived its shard");
        for shard in self.shards.all() {
            let own = changes.iter().filter(|(_, it)| it.of.shard() == shard.id);
            let in_upkeep = in_upkeep.iter().filter(|of| of.shard() == shard.id).count();
            shard.audit(&Vec::from_iter(own.copied()), in_upkeep);
        }
        self.log.audit(&self.write_back);
        self.reshaper.audit(&self.shards);
        self.rebuilder.audit(&self.shards);
        assert!(self.id_bytes() >= self.shards.all().map(|shard| shard.histories.bytes()).sum());
    }
}
