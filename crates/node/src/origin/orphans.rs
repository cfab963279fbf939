//! Writes whose steward was evicted before it replied.
//!
//! Once its tail is decided, that says what became of each: if its reply is there it
//! was applied, and if not it never will be and may go to the new steward.

use std::collections::BTreeMap;

use hotshard_format::batch::{Entry, Stored};
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_map::Span;
use rustc_hash::FxHashSet;

use super::{Origin, split};
use crate::context::Context;
use crate::log_reader::{Found, SpanReader};

#[derive(Default)]
pub struct Orphans(BTreeMap<Incarnation, Left>);

#[derive(Default)]
struct Left {
    requests: Vec<RequestId>,
    replies: Option<SpanReader>,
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
        let (mut batches, mut read) = (Vec::new(), Vec::new());
        self.orphans.0.retain(|&steward, left| {
            // With no tail to go by, the writes end as unknown at their deadlines.
            let Some(recovery) = ctx.map.recoveries.get(&steward) else { return false };
            let Some(tail) = &recovery.tail else { return true };
            if tail.lost {
                return false;
            }
            let all = if upheld(Rule::OnceOnly) { &tail.replies[..] } else { &[] };
            let spans = all.strip_suffix(&[Span::LOST]).unwrap_or(all);
            let has_all = spans.len() == all.len();
            let replies = left.replies.get_or_insert_with(|| SpanReader::new(spans));
            while let Some(found) = replies.next(ctx) {
                let Found::Batch(batch) = found else {
                    read.push((steward, matches!(found, Found::End) && has_all));
                    break;
                };
                batches.push((steward, batch.stored));
            }
            true
        });
        for (steward, batch) in batches {
            self.replies_read(ctx, steward, batch);
        }
        let mut unapplied = Vec::new();
        for (steward, is_whole) in read {
            let left = self.orphans.0.remove(&steward).filter(|_| is_whole);
            unapplied.extend(left.into_iter().flat_map(|left| left.requests));
        }
        for request in unapplied {
            // After that the steward was free to forget a reply, so absence proves nothing.
            if self.jobs.get(split(request).0).is_some_and(|running| ctx.now < running.ends()) {
                self.retry(ctx, request);
                self.nudge();
            }
        }
    }

    /// Takes in one batch of an evicted steward's replies.
    pub(super) fn replies_read(&mut self, ctx: &mut Context, steward: Incarnation, batch: Stored) {
        let Some(left) = self.orphans.0.get_mut(&steward) else { return };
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
