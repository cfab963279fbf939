//! A write at its origin, from its caller to its result.
//!
//! ```text
//!   submit_write ─► route ─► send ─► its steward ─► written
//!                    ▲ │      ▲          │
//!                    │ └► line┘          │ turned away, or not in the tail of its steward's log
//!                    └───── retry ◄──────┘
//! ```
//!
//! It waits in its steward's [line](super::lines) while that steward has no [credit](hotshard_channel::credit) left or
//! is out of reach. A write that ends at its deadline with no reply must be final by then. So it carries that deadline,
//! and its steward finds it [overdue](hotshard_channel::clocks::cutoff) early enough.

use std::time::Duration;

use hotshard_channel::credit::Lane;
use hotshard_channel::session::Peer;
use hotshard_context::{Awaited, Context, Deadline, Done, Job, Ticket};
use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId, ShardId};
use hotshard_format::packed::PackedWrite;
use hotshard_format::time::{ASK_EVERY, FINAL_AFTER, LONG_LAG, Moment, REQUEST_LIMIT};
use hotshard_format::write::{Error, Outcome};
use hotshard_map::Space;
use hotshard_wire::prefetch::{prefetch, prefetch_start};

use super::lines::{Address, Waiter};
use super::{Origin, Running, Work, failed, request_of, split};

/// A write with less time left would be overdue at any steward.
const LEAST_LEFT: Duration = FINAL_AFTER.saturating_sub(LONG_LAG).saturating_add(ASK_EVERY);
/// What a write costs in credit beside its length: its framing, and its reply.
const OVERHEAD: usize = 64;
/// A lost update costs more than a lost auction. So none is refused for the lookups' sake until, over about this long,
/// that share of the batches has been.
const SHEDDING: (Duration, f32) = (Duration::from_secs(1), 0.25);
/// To refuse any of so few writes under way would relieve nothing.
const FEW: usize = 16;
/// So many writes wait for memory together.
const STRIDE: usize = 32;

pub struct Writing {
    write: PackedWrite,
    shard: Option<ShardId>,
    /// The steward that has the request. While there is one, the write may have been applied.
    pub steward: Option<Peer>,
    /// See [`Deadline::in_doubt`](hotshard_context::Deadline::in_doubt).
    pub in_doubt: Moment,
}

/// Why a write was not sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unsent {
    NoCredit,
    OutOfReach,
    /// It might end as unknown.
    TooLate,
}

impl Origin {
    /// Accepts a write, or ends it at once if `open` is false or the node is overloaded.
    #[inline]
    pub fn submit_write(
        &mut self,
        ctx: &mut Context,
        ticket: Ticket,
        mut write: PackedWrite,
        Deadline { at, in_doubt }: Deadline,
        open: bool,
    ) {
        let [deadline, in_doubt] = [at, in_doubt.max(at)].map(|it| it.min(ctx.now + REQUEST_LIMIT));
        ctx.counters.writes += 1;
        // Deletes must not yield while puts wait for the space that they would free.
        write.patience *= u16::from(write.stores || ctx.map.globals.space != Space::Tight);
        let is_shed = open && write.patience == 0 && self.sheds_write();
        ctx.counters.writes_shed += u64::from(is_shed);
        let work = Work::Write(Writing { write, shard: None, steward: None, in_doubt });
        if !open || is_shed {
            return self.done.push((ticket, failed(ctx, work, Error::TryAgain)));
        }
        let id = self.jobs.next_id();
        self.insert(ctx, id, Running { ticket, arrived: ctx.now, deadline, pass: None, work });
        self.new_writes.push(id);
        self.writes += 1;
    }

    /// Takes in the share of batches that the reader refuses, which comes in waves.
    #[inline]
    pub fn follow_excess(&mut self, excess: f32, now: Moment) {
        let passed = now - std::mem::replace(&mut self.excess.1, now);
        self.excess.0 += (excess - self.excess.0) * passed.div_duration_f32(passed + SHEDDING.0);
    }

    /// In an overload of lookups, live writes are refused too. They would otherwise take all of the node's time.
    #[inline]
    fn sheds_write(&mut self) -> bool {
        if self.excess.0 <= SHEDDING.1 || self.writes < FEW {
            return false;
        }
        self.owed_refusals += (self.excess.0 - SHEDDING.1) / (1.0 - SHEDDING.1);
        let sheds = self.owed_refusals >= 1.0;
        self.owed_refusals -= f32::from(sheds);
        sheds
    }

    /// Sends the writes that there is credit for, the oldest first. Says whether it had any to try.
    pub(super) fn send_writes(&mut self, ctx: &mut Context) -> bool {
        let any = self.serve_lines(ctx) || !self.new_writes.is_empty();
        let mut new = std::mem::take(&mut self.new_writes);
        for stride in new.chunks(STRIDE) {
            self.prefetch_writes(ctx, stride.iter().copied());
            stride.iter().for_each(|&id| self.route(ctx, id));
        }
        new.clear();
        self.new_writes = new;
        any
    }

    /// Sends a write, or puts it in its steward's line.
    #[inline]
    pub(super) fn route(&mut self, ctx: &mut Context, id: u64) {
        let Some(Running { work: Work::Write(writing), deadline, .. }) = self.jobs.get_mut(id)
        else {
            return;
        };
        let (address, lane) = (writing.address(ctx), writing.lane());
        let steward = address.steward(ctx);
        if !self.lines.has_any(steward, lane) {
            match writing.send(ctx, id, *deadline, false) {
                Ok(()) => return,
                Err(Unsent::TooLate) => return self.refuse_write(ctx, id),
                // The next round tells the steward that writes wait.
                Err(Unsent::NoCredit) => self.lines.has_news = true,
                Err(Unsent::OutOfReach) => {}
            }
        }
        ctx.counters.writes_queued += 1;
        let waiter =
            Waiter { job: id, since: ctx.now, address, length: writing.write.length() as u32 };
        match self.lines.join(steward, lane, waiter) {
            Some(line) if line.is_stalled(ctx.now) => writing.write.isolate(),
            Some(_) => {}
            None => self.refuse_write(ctx, id),
        }
    }

    /// Ends a request with its steward's result.
    #[inline]
    pub fn written(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        result: Result<Outcome, Error>,
    ) {
        let id = split(request).0;
        let work = self.jobs.get_mut(id).map(|running| &mut running.work);
        match (work, result) {
            (Some(Work::Lookups(_)), result) => self.inspected(request, result),
            (Some(Work::Scan(_)), Ok(outcome)) => self.doubt_settled(ctx, request, outcome),
            (Some(Work::Write(writing)), Ok(outcome)) => {
                self.lines.has_news |= writing.take_back(ctx);
                self.finish(id, |_| Done::Write(Ok(outcome)));
            }
            (_, Err(error)) => self.finish(id, |work| failed(ctx, work, error)),
            (None, Ok(_)) => {}
        }
    }

    pub(super) fn refuse_write(&mut self, ctx: &mut Context, id: u64) {
        self.finish(id, |work| failed(ctx, work, Error::TryAgain));
    }

    /// Takes back a write that its steward has no room for. That has shown it to be no repeat.
    pub(super) fn wait_for_room(&mut self, ctx: &mut Context, request: RequestId) {
        if let Some(Running { work: Work::Write(writing), .. }) =
            self.jobs.get_mut(split(request).0)
        {
            writing.write.may_repeat &= ctx.map.globals.space != Space::Tight;
        }
        self.retry(ctx, request);
    }

    /// Starts to load what these writes need to be sent.
    pub(super) fn prefetch_writes(
        &mut self,
        ctx: &Context,
        ids: impl Iterator<Item = u64> + Clone,
    ) {
        ids.clone().for_each(|id| self.jobs.prefetch(id));
        for id in ids.clone() {
            if let Some(Running { work: Work::Write(writing), .. }) = self.jobs.get(id) {
                prefetch_start(writing.write.as_bytes());
            }
        }
        for id in ids {
            if let Some(Running { work: Work::Write(writing), .. }) = self.jobs.get_mut(id)
                && let Some(shard) = writing.address(ctx).shard
            {
                prefetch(&ctx.shard(shard).placement.steward);
            }
        }
    }
}

impl Writing {
    pub(super) fn awaited(&mut self, ctx: &Context) -> (Vec<u8>, Awaited<Incarnation>) {
        let awaited = match (self.steward, self.address(ctx).shard) {
            (Some(steward), _) => Awaited::Steward(steward.incarnation),
            (None, Some(shard)) if ctx.map.globals.space != Space::Tight => {
                Awaited::Line(ctx.shard(shard).placement.steward)
            }
            _ => Awaited::Pool(None),
        };
        (self.write.key().into(), awaited)
    }

    #[inline]
    fn address(&mut self, ctx: &Context) -> Address {
        if self.shard.is_none() && !ctx.map.shards.is_empty() {
            let settings = &ctx.map.settings;
            self.shard =
                Some(Fingerprint::of(self.write.key(), settings.seed, settings.shards).shard());
        }
        // A repeat needs no room, but only its steward can tell that it is one.
        Address { shard: self.shard, needs_room: self.write.stores && !self.write.may_repeat }
    }

    #[inline]
    fn lane(&self) -> Lane {
        match self.write.patience {
            0 if self.write.length() < Job::LARGE_WRITE => Lane::Live,
            0 => Lane::Large,
            _ => Lane::Bulk,
        }
    }

    #[inline]
    fn cost(&self) -> usize {
        self.write.length() + OVERHEAD
    }

    /// Sends it if it may go. `is_queued` says that its line has been short of credit.
    #[inline]
    pub(super) fn send(
        &mut self,
        ctx: &mut Context,
        id: u64,
        deadline: Moment,
        is_queued: bool,
    ) -> Result<(), Unsent> {
        let frozen = ctx.missed.frozen_since(self.in_doubt.before(REQUEST_LIMIT));
        let left = (deadline - ctx.now).saturating_sub(frozen);
        // Behind a queue, even a refusal can take most of a second to come back.
        if left < LEAST_LEFT || is_queued && self.in_doubt - ctx.now < FINAL_AFTER {
            return Err(Unsent::TooLate);
        }
        let steward = self.address(ctx).steward(ctx);
        let session = ctx.peers.responsive(steward, ctx.now).ok_or(Unsent::OutOfReach)?;
        // Faults come together, so for a while after an eviction a write needs the time for another.
        if left < FINAL_AFTER && !ctx.map.recoveries.is_empty() {
            return Err(Unsent::TooLate);
        }
        if !session.credit.account.has_room(self.lane()) {
            return Err(Unsent::NoCredit);
        }
        // The steward's frames would give a fresh stamp to a write from before a freeze that is not found yet.
        if !ctx.missed.check_until(session.leases.outran_at, ctx.now) {
            return Err(Unsent::OutOfReach);
        }
        let deadline = ctx.missed.shown_deadline(deadline).min(ctx.now + ctx.missed.total() + left);
        session.send_write(&self.write, request_of(id, 0), deadline);
        session.credit.account.spend(self.lane(), self.cost(), ctx.now);
        self.steward = Some(session.peer);
        Ok(())
    }

    /// Counts a live write against its steward, if it was on its way there and ran out of time.
    pub(super) fn blame_steward(&self, ctx: &mut Context, error: &Error) {
        let is_late = matches!(error, Error::TryAgain | Error::Unknown)
            && self.lane() == Lane::Live
            && ctx.map.globals.space != Space::Tight;
        if let Some(shard) = self.shard.filter(|_| is_late) {
            *ctx.unreported.refused.entry(ctx.shard(shard).placement.steward).or_default() += 1;
        }
    }

    /// Takes note that no steward has it any more, which frees its credit. Says whether other writes wait for that.
    #[inline]
    pub(super) fn take_back(&mut self, ctx: &mut Context) -> bool {
        let session = self.steward.take().and_then(|steward| ctx.peers.session(steward));
        session.is_some_and(|session| {
            session.credit.account.repay(self.lane(), self.cost(), ctx.now);
            session.credit.account.is_awaited
        })
    }
}
