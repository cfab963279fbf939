//! Writes whose steward was evicted before it replied.
//!
//! Once the recovery is done, the decided tail says what became of each: if its reply is there it
//! was applied, and if not it never will be and may go to the new steward.

use std::collections::BTreeMap;

use hotshard_format::batch::{Entry, Stored};
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::rules::{Rule, upheld};
use rustc_hash::FxHashSet;

use super::{Origin, split};
use crate::context::Context;
use crate::purpose::Reader;

#[derive(Default)]
pub struct Orphans(BTreeMap<Incarnation, Left>);

#[derive(Default)]
struct Left {
    requests: Vec<RequestId>,
    /// How many of the tail's batches of replies have been read.
    read: usize,
    reading: bool,
}

impl Orphans {
    pub fn add(&mut self, steward: Incarnation, request: RequestId) {
        self.0.entry(steward).or_default().requests.push(request);
    }
}

impl Origin {
    pub(super) fn poll_orphans(&mut self, ctx: &mut Context) {
        if self.orphans.0.is_empty() {
            return;
        }
        let mut unapplied = Vec::new();
        self.orphans.0.retain(|&steward, left| {
            // With no tail to go by, the writes end as unknown at their deadlines.
            let Some(recovery) = ctx.map.recoveries.get(&steward) else { return false };
            let Some(tail) = recovery.tail.as_ref().filter(|_| recovery.done) else { return true };
            match tail.replies.get(left.read).filter(|_| upheld(Rule::OnceOnly)) {
                _ if tail.lost => return false,
                Some(_) if left.reading => {}
                Some(&span) => left.reading = ctx.read_span(span, Reader::Replies(steward)).is_ok(),
                None => unapplied.append(&mut left.requests),
            }
            !left.requests.is_empty()
        });
        for request in unapplied {
            // After the deadline the steward was free to forget a reply, so absence proves nothing.
            if self.jobs.get(split(request).0).is_some_and(|running| ctx.now < running.deadline) {
                self.retry(ctx, request);
                self.nudge();
            }
        }
    }

    /// Takes in one batch of an evicted steward's replies, or none if the read failed.
    pub fn replies_read(&mut self, ctx: &mut Context, steward: Incarnation, batch: Option<Stored>) {
        let Some(left) = self.orphans.0.get_mut(&steward) else { return };
        left.reading = false;
        let Some(batch) = batch else { return };
        left.read += 1;
        // The tail also has replies that did arrive, and a scan uses its request id again.
        let awaited: FxHashSet<RequestId> = left.requests.iter().copied().collect();
        for entry in batch.entries {
            if let Entry::Reply { origin, request, result } = entry
                && origin == ctx.me
                && awaited.contains(&request)
            {
                self.written(ctx, request, result.into_owned());
            }
        }
    }
}
