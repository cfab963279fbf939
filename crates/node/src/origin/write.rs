//! A write on its way to its steward.
//!
//! A write that ends at its deadline with no reply must be final by then. So it carries a *limit*
//! on the steward's clock, which comes a pair lease before the deadline. Past the limit the steward
//! does not log it. If it is logged but still hidden, the steward answers no read of its key and gives
//! no pair lease, and so by the deadline nobody can read what it replaces.

use std::borrow::Cow;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::peer::Message;
use hotshard_format::time::{Moment, PAIR_LEASE};
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_map::Settings;

use super::{DEEP, Origin, STORES, Work, failed, split};
use crate::context::Context;
use crate::{Done, Job};

/// A write is not sent with less time than this left, since it could hardly be logged by its limit.
const LEAST_LEFT: Duration = PAIR_LEASE.saturating_mul(2);
/// Nor is it sent again with less than this, or than half of its time. That is kept back for an
/// overloaded steward to commit or refuse it, so that it ends as not applied and not as unknown.
const MARGIN: Duration = Duration::from_millis(400);
/// About how long it takes to evict a steward that is cut off, and to recover it. Faults come together, so
/// for a while after an eviction, a write is sent again only if it could wait for another.
const SETTLING: Duration = Duration::from_millis(1000);

pub struct Writing {
    key: Vec<u8>,
    pub write: Write,
    /// The steward that has the request. While there is one, the write may have been applied.
    pub steward: Option<Incarnation>,
    /// In milliseconds. It is zero unless this is a bulk write.
    pub patience: u16,
    /// It was sent before, or had to wait.
    delayed: bool,
    /// See [`Deadline::in_doubt`](crate::Deadline::in_doubt).
    pub in_doubt: Moment,
}

impl Writing {
    pub fn new(key: Vec<u8>, write: Write, patience: Duration, in_doubt: Moment) -> Self {
        let patience = patience.as_millis().try_into().unwrap_or(u16::MAX);
        Self { key, write, steward: None, patience, delayed: false, in_doubt }
    }

    pub fn fingerprint(&self, settings: &Settings) -> Fingerprint {
        Fingerprint::of(&self.key, settings.seed, settings.shards)
    }

    /// Returns false if the steward is out of reach. If the steward is swamped, or it is too late to
    /// try again, the write would end as unknown, so that is an error at once. But large
    /// writes swamp a steward by themselves, and wait for each other.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        (arrived, deadline): (Moment, Moment),
    ) -> Result<bool, Error> {
        let (left, margin) = (deadline - ctx.now, ((deadline - arrived) / 2).min(MARGIN));
        let is_delayed = std::mem::replace(&mut self.delayed, true);
        if left < LEAST_LEFT || is_delayed && left < margin {
            return Err(Error::TryAgain);
        }
        if ctx.map.shards.is_empty() {
            return Ok(false);
        }
        let steward = ctx.shard(self.fingerprint(&ctx.map.settings).shard()).placement.steward;
        let Some(end) = ctx.peers.least_clock(steward, deadline) else { return Ok(false) };
        let end = if steward == ctx.me { end + ctx.missed.total() } else { end };
        let Some(session) = ctx.peers.responsive(steward, ctx.now) else { return Ok(false) };
        let settling = ((self.in_doubt - arrived) * 3 / 5).min(SETTLING);
        if is_delayed && !ctx.map.recoveries.is_empty() && self.in_doubt - ctx.now < settling {
            return Err(Error::TryAgain);
        }
        if session.is_swamped(ctx.now) {
            return if self.write.payload() >= Job::LARGE_WRITE {
                Ok(false)
            } else {
                Err(Error::TryAgain)
            };
        }
        let limit = Moment(end.0.saturating_sub(PAIR_LEASE.as_nanos() as u64));
        let (patience, write) = (self.patience, Cow::Borrowed(&self.write));
        session.send(&Message::Write { request, limit, patience, key: &self.key, write });
        self.steward = Some(steward);
        Ok(true)
    }
}

impl Origin {
    pub fn starts_writes_promptly(&self, now: Moment) -> bool {
        let writes = &self.admissions[STORES..DEEP];
        writes.iter().all(|it| !it.has_queue() || it.is_busy_and_prompt(now))
    }

    /// Ends a request with its steward's result.
    pub(super) fn written(
        &mut self,
        ctx: &mut Context,
        request: RequestId,
        result: Result<Outcome, Error>,
    ) {
        let id = split(request).0;
        match (self.jobs.get(id).map(|running| &running.work), result) {
            (Some(Work::Lookups(_)), result) => self.inspected(request, result),
            (Some(Work::Scan(_)), Ok(outcome)) => self.doubt_settled(ctx, request, outcome),
            (_, Ok(outcome)) => self.finish(id, |_| Done::Write(Ok(outcome))),
            (_, Err(error)) => self.finish(id, |work| failed(ctx, work, error)),
        }
    }
}
