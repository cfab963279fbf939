//! Clears the marks that the map has on a shard's tables, by going over all their pages.
//!
//! A new cluster's get their [unused slots](super::fresh).
//! Doubtful ones are mended. Lost slots are reported, and deleted once an operator has accepted the loss.

use std::time::Duration;

use hotshard_channel::pace::{Every, Pace};
use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_context::tokens::FreshRun;
use hotshard_format::ids::{Epoch, ServerId, ShardId};
use hotshard_map::{Mark, Place, Proposal};

use super::fetch::Fetched;
use super::fresh::{Ended, may_get_late_runs, new_run, run_swapped, send_run};
use super::index::PAGE_BYTES;
use super::load::links_have_room;
use super::reconcile::version_of_lost;
use super::{ShardState, Shards};
use crate::read::cache::Cache;
use crate::write::key_queue::KeyQueues;

/// The most pages that are being read, each of another shard.
const IN_FLIGHT: u32 = 4;
/// The most swaps in a second. A page's reads count as this many.
const SWAPS_PER_SECOND: u64 = 400_000;
const SWAPS_FOR_PAGE: u64 = 64;
/// In bytes of a table a second. Nothing else is going on, and the cluster waits for it.
const FRESH_RATE: u64 = 400 << 20;
const ASK_AGAIN: Duration = Duration::from_millis(50);

/// One shard's progress.
#[derive(Default)]
pub struct Renewal {
    /// In the pages before this, every table has been seen to hold only sound cells.
    pub(super) page: u32,
    is_reading: bool,
    /// Unwritten tables have more than zeros somewhere before this page.
    spoiled_before: u32,
    /// This node has seen damage, whatever the map says.
    is_wanted: bool,
    /// An operator has accepted that the lost slots' keys are gone.
    pub forfeits: bool,
    /// No value of those keys is cached or copied any more.
    pub may_delete: bool,
    proposing: Every,
    asking: Every,
}

impl Renewal {
    /// For other tables.
    pub fn begin_again(&mut self) {
        *self = Self::default();
    }
}

#[derive(Default)]
pub struct Renewer {
    /// The shards that have pages left, the next one last.
    queue: Vec<ShardId>,
    in_flight: u32,
    pace: Pace,
    /// The shards whose marks can go, with whether they have no lost slot.
    renewed: Vec<(ShardId, Epoch, bool)>,
}

impl Renewer {
    pub fn begin_review(&mut self) {
        self.queue.clear();
    }

    pub fn review(&mut self, ctx: &mut Context, shard: &mut ShardState, queues: &mut KeyQueues) {
        let (id, epoch, has_lost) = (shard.id, shard.epoch, shard.index.has_lost_for_good());
        if !ctx.map.is_marked(Mark::LostSlots(id)) {
            (shard.renewal.forfeits, shard.renewal.may_delete) = (false, false);
            if has_lost {
                if shard.renewal.proposing.proposal_due(ctx.now) {
                    ctx.proposals.push(Proposal::LostSlots { shard: id, epoch });
                }
                return;
            }
        }
        if shard.index.awaited().len() > 0 {
            return self.review_awaited(ctx, shard);
        }
        // Damage that is seen during a walk may lie behind it, and so calls for another.
        let is_between =
            !shard.renewal.is_reading && shard.renewal.page.is_multiple_of(shard.index.pages());
        if is_between && ctx.damage.unmended.remove(&id) {
            (shard.renewal.page, shard.renewal.is_wanted) = (0, true);
        }
        if !(shard.renewal.forfeits || shard.renewal.is_wanted || is_suspect(ctx, id))
            || !can_finish(ctx, shard)
        {
            shard.renewal.page = 0;
        } else if shard.renewal.page < shard.index.pages() {
            self.queue.extend((!shard.renewal.is_reading).then_some(id));
        } else if shard.renewal.forfeits && has_lost {
            delete_lost(ctx, shard, queues);
        } else if !may_get_late_runs(ctx, id) && shard.renewal.proposing.proposal_due(ctx.now) {
            shard.renewal.is_wanted = false;
            self.renewed.push((id, epoch, !has_lost));
        }
    }

    /// Has the awaited slots judged again and again, until a table is back or given up.
    fn review_awaited(&mut self, ctx: &mut Context, shard: &mut ShardState) {
        (shard.renewal.page, shard.renewal.is_wanted, shard.renewal.may_delete) = (0, true, false);
        let tables = ctx.shard(shard.id).tables.clone();
        ctx.need_servers(Place::Tables(shard.id), tables.all_replicas());
        if tables.are_lost() {
            for position in Vec::from_iter(shard.index.awaited()) {
                let lost = tables.geometry().lost_at(position);
                shard.index.settle(position, lost.with_version(version_of_lost(ctx, shard.id)));
            }
        } else if !shard.renewal.is_reading && shard.renewal.asking.due(ctx.now, ASK_AGAIN) {
            self.queue.push(shard.id);
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, shards: &mut Shards) {
        if !self.renewed.is_empty() {
            ctx.proposals.push(Proposal::Renewed { shards: std::mem::take(&mut self.renewed) });
        }
        while self.queue.last().is_some_and(|&id| self.has_room_for(ctx, id)) {
            if self.pace.free_at() > ctx.now {
                return ctx.wake_at(self.pace.free_at());
            }
            if let Some(shard) = self.queue.pop().and_then(|id| shards.get_mut(id))
                && (!shard.renewal.is_reading && shard.renewal.page < shard.index.pages())
                && (can_finish(ctx, shard) || shard.index.awaited().len() > 0)
                && begin_page(ctx, shard)
            {
                shard.renewal.is_reading = true;
                self.in_flight += 1;
            }
        }
    }

    fn has_room_for(&self, ctx: &Context, id: ShardId) -> bool {
        let is_new = ctx.map.is_marked(Mark::Unwritten(id));
        self.in_flight < IN_FLIGHT || is_new && links_have_room(ctx, id)
    }

    /// Takes in what a swap found in a new cluster's table.
    pub fn fresh_swapped(
        &mut self,
        ctx: &mut Context,
        shards: &mut Shards,
        run: FreshRun,
        answer: (ServerId, Option<&[u8]>),
    ) {
        let (id, pages) = (run.shard, run.pages.clone());
        let Some(ended) = run_swapped(run, ctx, answer) else { return };
        self.in_flight -= 1;
        let Some(shard) = shards.get_mut(id) else { return };
        shard.renewal.is_reading = false;
        match ended {
            Ended::Written if pages.start == shard.renewal.page && can_finish(ctx, shard) => {
                shard.renewal.page = pages.end;
            }
            Ended::Spoiled => shard.renewal.spoiled_before = pages.end,
            Ended::Written | Ended::Failed => return,
        }
        self.pace.spend(ctx.pacing.last_pool_round, pages.len() as u64 * PAGE_BYTES, FRESH_RATE);
        self.queue.push(id);
    }

    /// A page with flaws is read again, behind the swaps that mend them.
    pub fn fetched(
        &mut self,
        ctx: &Context,
        shard: Option<&mut ShardState>,
        page: Option<u32>,
        fetched: Fetched,
    ) {
        self.in_flight -= 1;
        let Some(shard) = shard else { return };
        shard.renewal.is_reading = false;
        let Fetched::Installed { flaws } = fetched else { return };
        let is_done = flaws == 0 && page == Some(shard.renewal.page) && can_finish(ctx, shard);
        shard.renewal.page += u32::from(is_done);
        self.pace.spend(
            ctx.pacing.last_pool_round,
            SWAPS_FOR_PAGE + u64::from(flaws),
            SWAPS_PER_SECOND,
        );
        let is_stuck = page.is_some()
            && page == shard.index.awaited().next().map(|at| shard.index.page_of(at));
        self.queue.extend((!is_stuck).then_some(shard.id));
    }
}

/// Says whether anything was sent for the next page.
fn begin_page(ctx: &mut Context, shard: &ShardState) -> bool {
    let Renewal { page, spoiled_before, .. } = shard.renewal;
    if let Some(position) = shard.index.awaited().next() {
        return shard.fetch_page(ctx, shard.index.page_of(position), Waiter::Renewal).is_ok();
    }
    match ctx.map.is_marked(Mark::Unwritten(shard.id)) && page >= spoiled_before {
        true => send_run(new_run(shard, ctx.map.checks(shard.id), page), ctx).is_none(),
        false => shard.fetch_page(ctx, page, Waiter::Renewal).is_ok(),
    }
}

fn is_suspect(ctx: &Context, id: ShardId) -> bool {
    !ctx.map.is_written(id) || ctx.map.is_marked(Mark::Doubtful(id))
}

/// A stale table has to be gone over too, so it must first catch up or be replaced. An operator does
/// not wait for that, unless slots have yet to be written.
fn can_finish(ctx: &Context, shard: &ShardState) -> bool {
    ctx.shard(shard.id).tables.stale.is_empty()
        || shard.renewal.forfeits && ctx.map.is_written(shard.id)
}

fn delete_lost(ctx: &mut Context, shard: &mut ShardState, queues: &mut KeyQueues) {
    // A cached value would outlive its slot. One that is being restored must get its new slot first.
    if !shard.renewal.may_delete && !shard.is_restoring() {
        shard.cache.recall_all(ctx, shard.id);
        (shard.cache, shard.renewal.may_delete) = (Cache::default(), true);
    }
    if shard.renewal.may_delete {
        let buckets = shard.index.buckets();
        for position in Vec::from_iter(shard.index.lost_in(0..buckets)) {
            queues.ask_upkeep(shard, shard.index.geometry().lost_at(position).tag());
        }
    }
}
