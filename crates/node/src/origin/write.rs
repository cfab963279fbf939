//! A write on its way to its steward.
//!
//! A write that ends at its deadline with no reply must be final by then. So it carries that deadline, and its
//! steward finds it [overdue](crate::cutoff) early enough.

use std::borrow::Cow;
use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::peer::Message;
use hotshard_format::time::{ASK_EVERY, FINAL_AFTER, LONG_LAG, Moment};
use hotshard_format::write::{Error, Outcome, Write};
use hotshard_map::Settings;

use super::{DEEP, Origin, STORES, Work, failed, split};
use crate::context::Context;
use crate::{Done, Job};

/// A write with less time left would be overdue at any steward.
const LEAST_LEFT: Duration = FINAL_AFTER.saturating_sub(LONG_LAG).saturating_add(ASK_EVERY);

pub struct Writing {
    key: Vec<u8>,
    pub write: Write,
    /// The steward that has the request. While there is one, the write may have been applied.
    pub steward: Option<Incarnation>,
    /// In milliseconds. It is zero unless this is a bulk write.
    pub patience: u16,
    /// See [`Deadline::in_doubt`](crate::Deadline::in_doubt).
    pub in_doubt: Moment,
}

impl Writing {
    pub fn new(key: Vec<u8>, write: Write, patience: Duration, in_doubt: Moment) -> Self {
        let patience = patience.as_millis().try_into().unwrap_or(u16::MAX);
        Self { key, write, steward: None, patience, in_doubt }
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
            return if self.write.payload() >= Job::LARGE_WRITE {
                Ok(false)
            } else {
                Err(Error::TryAgain)
            };
        }
        let deadline = ctx.missed.shown_deadline(deadline);
        let (patience, write) = (self.patience, Cow::Borrowed(&self.write));
        session.send(&Message::Write { request, deadline, patience, key: &self.key, write });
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
