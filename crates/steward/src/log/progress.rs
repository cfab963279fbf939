//! Follows each batch from its commit until its changes are published and in all tables.

use std::time::Duration;

use hotshard_channel::control::{Aim, Sample};
use hotshard_context::Context;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, ShardId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::Space;

use super::changes::{Changes, Logged, Progress};
use super::inventory::Inventory;
use super::write_back::WriteBack;
use super::{LEAST_WINDOW, Log, long_batch};
use crate::RECHECK;

/// The lists of this many finished batches are kept for use again.
const SPARES: usize = 24;
/// The queue that appends may make on the pool's links, where lookups, barriers and recoveries stand behind them.
const TARGET: Duration = Duration::from_millis(10);

impl Log {
    /// Whether the stored batches are to wait for the rest of their cycle, so that all share the frames of their swaps.
    pub(super) fn holds_commits(&self, ctx: &mut Context) -> bool {
        let uncommitted = self.closed.range((self.committed.0 - self.finished.0) as usize..);
        let mut stored = uncommitted.take_while(|it| it.stored_at().is_some()).peekable();
        let Some(until) = stored.peek().map(|first| first.at + ctx.pacing.gathering) else {
            return false;
        };
        let holds = ctx.now < until && !self.is_crowded() && !stored.any(|it| it.ends_cycle);
        ctx.wake_at(if holds { until } else { Moment::NEVER });
        holds
    }

    /// Commits the next batch if it can be, and returns its place. Its changes are to be given back
    /// to [`Self::begin_swaps`].
    pub(super) fn next_committed(
        &mut self,
        ctx: &Context,
    ) -> Option<(BatchNumber, Address, Changes)> {
        while self.get(self.committed).is_some_and(|closed| closed.committed) {
            self.committed = self.committed.next();
        }
        let end =
            if upheld(Rule::CommitInOrder) { self.committed.next() } else { self.open_number() };
        (self.committed.0..end.0).map(BatchNumber).find_map(|number| {
            let closed = self.get(number).filter(|closed| !closed.committed)?;
            let address = closed.stored_at()?;
            closed.committed = true;
            let (stream, batch) = (closed.stream, std::mem::take(&mut closed.batch));
            let (length, at, changes) =
                (closed.length, closed.at, std::mem::take(&mut closed.changes));
            self.follow_round_trip(ctx, length, at);
            self.segments.committed(number, address);
            self.open.recycle(stream, batch);
            Some((number, address, changes))
        })
    }

    /// Sizes the window by a batch that was closed then.
    fn follow_round_trip(&mut self, ctx: &Context, completed: usize, began: Moment) {
        let (in_flight, round_trip) = (self.in_flight, ctx.now - began);
        let sample = Sample { in_flight, completed, began, round_trip, ..Sample::default() };
        let (target, burst) =
            (TARGET + ctx.pacing.gathering + 2 * ctx.pacing.lag, long_batch(&ctx.map));
        // While the pool is tight, all puts wait for relocations.
        let is_patient = ctx.now < self.patient_until || ctx.map.globals.space == Space::Tight;
        let aim = Aim { target, burst, least: LEAST_WINDOW, is_patient, ..Aim::default() };
        self.window.follow(sample, aim, ctx.now);
        self.in_flight -= completed;
    }

    pub(super) fn begin_swaps(
        &mut self,
        ctx: &mut Context,
        number: BatchNumber,
        changes: Changes,
        [swaps, awaited]: [usize; 2],
    ) {
        let closed = self.get(number).expect("it has just been committed");
        (closed.changes, closed.awaited_swaps) = (changes, awaited);
        (closed.swaps, closed.splits_at) = (closed.swaps + swaps, ctx.now + RECHECK);
        ctx.pacing.pool_is_due = true;
    }

    pub(super) fn change(&self, batch: BatchNumber, nth: u32) -> &Logged {
        &self.closed[(batch.0 - self.finished.0) as usize].changes.list[nth as usize]
    }

    pub(super) fn owes_swap(&mut self, number: BatchNumber) {
        self.get(number).expect("a batch with a missed change is not finished").swaps += 1;
    }

    /// Takes note that a swap is owed no more, and perhaps that its change need not wait for that table.
    #[inline]
    pub(super) fn swapped(&mut self, (batch, nth): (BatchNumber, u32), releases: bool) {
        let closed = self.get(batch).expect("a batch that owes a swap is not finished");
        closed.swaps -= 1;
        closed.awaited_swaps -= usize::from(releases);
        if releases && let Progress::Awaits(tables) = &mut closed.changes.progress[nth as usize] {
            *tables -= 1;
        }
    }

    pub fn awaits_swaps(&self) -> bool {
        let skip = self.published.0.saturating_sub(self.finished.0) as usize;
        self.closed.get(skip).is_some_and(|first| first.awaited_swaps > 0)
    }

    pub(super) fn owes_missed(&mut self, number: BatchNumber) {
        self.get(number).expect("a batch that owes a swap is not finished").missed += 1;
    }

    pub(super) fn kept_missed(&mut self, number: BatchNumber) {
        self.get(number).expect("a batch with a missed change is not finished").missed -= 1;
    }

    /// Shows `publish` the changes of each batch that is in its tables, and from time to time those of one that
    /// a late table or a barrier holds up. It says how many it has published.
    #[inline]
    pub fn publish(
        &mut self,
        ctx: &mut Context,
        mut publish: impl FnMut(&mut Context, &mut Inventory, &mut Changes) -> usize,
    ) {
        let skip = self.published.0.saturating_sub(self.finished.0) as usize;
        for closed in self.closed.range_mut(skip..).filter(|it| it.committed && it.unpublished > 0)
        {
            if closed.awaited_swaps == 0 || closed.splits_at <= ctx.now {
                closed.unpublished -= publish(ctx, &mut self.inventory, &mut closed.changes);
                closed.splits_at = ctx.now + RECHECK;
            }
            if closed.unpublished > 0 {
                ctx.wake_at(closed.splits_at);
            } else {
                // They are still in the processor's cache.
                closed.changes.replies.clear();
                closed.changes.records.clear();
            }
        }
        self.raise_watermark(ctx);
    }

    pub(super) fn recycle(&mut self, mut changes: Changes) {
        if self.spare_changes.len() < SPARES {
            changes.list.clear();
            changes.progress.clear();
            self.spare_changes.push(changes);
        }
    }

    pub(super) fn raise_watermark(&mut self, ctx: &mut Context) {
        while self.published < self.committed
            && self.get(self.published).is_some_and(|closed| closed.unpublished == 0)
        {
            self.published = self.published.next();
        }
        let first = if upheld(Rule::PostPublished) { self.published } else { self.committed };
        let waiting = self.get(first).map(|closed| closed.version.saturating_sub(1));
        let watermark = waiting.unwrap_or_else(|| self.last_version());
        ctx.pacing.pool_is_due |= std::mem::replace(&mut ctx.watermark, watermark) < watermark;
    }

    /// Gives up the unpublished changes of a shard that this node has lost.
    pub fn abandon(&mut self, ctx: &Context, shard: ShardId) {
        self.close(ctx);
        for Changes { list, progress, .. } in self.closed.iter_mut().map(|it| &mut it.changes) {
            for (logged, progress) in list.iter().zip(progress) {
                if logged.of.shard() == shard && *progress != Progress::Published {
                    *progress = Progress::Abandoned;
                }
            }
        }
    }

    /// The changes that are logged and may yet be published, each with its batch.
    pub fn unpublished(&self) -> impl Iterator<Item = (BatchNumber, &Logged)> {
        let batches = self.closed.iter().map(|closed| &closed.changes).chain(self.open.changes());
        (self.finished.0..).zip(batches).flat_map(|(number, it)| {
            let all = it.list.iter().zip(&it.progress);
            all.filter(|(_, it)| matches!(it, Progress::Uncommitted | Progress::Awaits(_)))
                .map(move |(logged, _)| (BatchNumber(number), logged))
        })
    }

    /// Each batch's counts agree with its changes and with what write-back still holds.
    /// A swap that is on its way is known only to the pool, so those give just a lower bound.
    pub fn audit(&self, write_back: &WriteBack) {
        assert!(self.trim <= self.committed && self.finished <= self.committed);
        assert_eq!(self.bytes, self.closed.iter().map(|closed| closed.length).sum());
        let mut counts = vec![[0; 2]; self.closed.len()];
        let at = |batch: BatchNumber| (batch.0 - self.finished.0) as usize;
        write_back.missed().for_each(|swap| counts[at(swap.batch)][0] += 1);
        write_back.unsent().for_each(|swap| counts[at(swap.batch)][1] += 1);
        for (closed, [missed, unsent]) in self.closed.iter().zip(counts) {
            let (mut unpublished, mut awaited) = (0, 0);
            for &progress in &closed.changes.progress {
                unpublished += usize::from(progress != Progress::Published);
                match progress {
                    Progress::Uncommitted => assert!(!closed.committed),
                    Progress::Awaits(tables) => awaited += usize::from(tables),
                    Progress::Published => assert!(closed.committed),
                    Progress::Abandoned => panic!("a change outlived its shard"),
                }
            }
            let kept = [closed.unpublished, closed.awaited_swaps, closed.missed];
            assert!(kept == [unpublished, awaited, missed] && closed.swaps >= unsent);
        }
    }
}
