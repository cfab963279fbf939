//! A write on its way to its steward.
//!
//! A write that ends at its deadline with no reply must be final by then. So it carries that deadline, and its
//! steward finds it [overdue](crate::cutoff) early enough.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::packed::PackedWrite;
use hotshard_format::time::{ASK_EVERY, FINAL_AFTER, LONG_LAG, Moment, REQUEST_LIMIT};
use hotshard_format::write::{Error, Outcome};
use hotshard_map::{Settings, Space};
use hotshard_wire::prefetch::prefetch_start;

use super::{Class, Origin, Work, failed, split};
use crate::context::Context;
use crate::pace::OVERLOAD;
use crate::{Deadline, Done, Job, Ticket};

/// A write with less time left would be overdue at any steward.
const LEAST_LEFT: Duration = FINAL_AFTER.saturating_sub(LONG_LAG).saturating_add(ASK_EVERY);

pub struct Writing {
    pub write: PackedWrite,
    /// The steward that has the request. While there is one, the write may have been applied.
    pub steward: Option<Incarnation>,
    /// See [`Deadline::in_doubt`](crate::Deadline::in_doubt).
    pub in_doubt: Moment,
}

impl Writing {
    #[inline]
    pub fn fingerprint(&self, settings: &Settings) -> Fingerprint {
        Fingerprint::of(self.write.key(), settings.seed, settings.shards)
    }

    /// Returns false if the steward is out of reach. If the steward is swamped, or it is too late to
    /// try again, the write would end as unknown, so that is an error at once. But large
    /// writes swamp a steward by themselves, and wait for each other.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        deadline: Moment,
    ) -> Result<bool, Error> {
        if deadline - ctx.now < LEAST_LEFT {
            return Err(Error::TryAgain);
        }
        if ctx.map.shards.is_empty() {
            return Ok(false);
        }
        let steward = ctx.shard(self.fingerprint(&ctx.map.settings).shard()).placement.steward;
        let Some(session) = ctx.peers.responsive(steward, ctx.now) else { return Ok(false) };
        // Faults come together, so for a while after an eviction a write needs the time for another.
        if !ctx.map.recoveries.is_empty() && deadline - ctx.now < FINAL_AFTER {
            return Err(Error::TryAgain);
        }
        if session.is_swamped(ctx.now) {
            return if self.write.length() >= Job::LARGE_WRITE {
                Ok(false)
            } else {
                Err(Error::TryAgain)
            };
        }
        let deadline = ctx.missed.shown_deadline(deadline);
        session.send_write(&self.write, request, deadline);
        self.steward = Some(steward);
        Ok(true)
    }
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
        prefetch_start(write.as_bytes());
        ctx.counters.writes += 1;
        // Deletes must not wait with the puts for the space that they would free.
        write.patience *= u16::from(write.stores || ctx.map.globals.space != Space::Tight);
        let weight = 4 + write.length() / 512;
        let work = Work::Write(Writing { write, steward: None, in_doubt });
        let open = open
            && (work.class() != Class::Stores
                || self.shedding.takes_write(self.admissions[Class::Stores].weight()));
        self.admit(ctx, ticket, (weight, work), deadline, open);
    }

    pub fn starts_writes_promptly(&self, now: Moment) -> bool {
        let writes = [&self.admissions[Class::Stores], &self.admissions[Class::Bulk]];
        writes.iter().all(|it| !it.has_queue() || it.is_busy_and_prompt(now))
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
        let work = self.jobs.get(id).map(|running| &running.work);
        if matches!(result, Err(Error::TryAgain))
            && matches!(work, Some(Work::Write(Writing { steward: Some(_), .. })))
        {
            self.overloaded_until = ctx.now + OVERLOAD.1;
        }
        match (work, result) {
            (Some(Work::Lookups(_)), result) => self.inspected(request, result),
            (Some(Work::Scan(_)), Ok(outcome)) => self.doubt_settled(ctx, request, outcome),
            (_, Ok(outcome)) => self.finish(id, |_| Done::Write(Ok(outcome))),
            (_, Err(error)) => self.finish(id, |work| failed(ctx, work, error)),
        }
    }
}
