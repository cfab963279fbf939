//! Writes whose steward was evicted before it replied.
//!
//! Once its tail is decided, that says what became of each: if its reply is there it
//! was applied, and if not it never will be and may go to the new steward. Direct readers may miss one
//! that was applied until the recovery is done, so its caller is told only then. If its time will be up sooner, this
//! node raises the floor words to a map with the tail, which keeps readers from those tables.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_context::Context;
use hotshard_context::log_reader::{Found, SpanReader};
use hotshard_format::batch::{Entry, Stored};
use hotshard_format::ids::{Incarnation, MapVersion, RequestId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::FINAL_AFTER;
use hotshard_format::write::{Error, Outcome};
use hotshard_map::Span;

use super::{Origin, split};

#[derive(Default)]
pub struct Orphans {
    unknown: BTreeMap<Incarnation, Left>,
    /// The results that were found in each steward's tail.
    found: BTreeMap<Incarnation, Vec<Reply>>,
    /// For each tail whose writes are short of time, a version of the map that has it.
    shutting: BTreeMap<Incarnation, MapVersion>,
}

type Reply = (RequestId, Result<Outcome, Error>);

#[derive(Default)]
struct Left {
    requests: BTreeSet<RequestId>,
    replies: Option<SpanReader>,
    /// The tail may lie on one server only. So what it has applied is not acknowledged, and ends as unknown.
    is_owed: bool,
}

impl Orphans {
    pub fn add(&mut self, steward: Incarnation, request: RequestId) {
        self.unknown.entry(steward).or_default().requests.insert(request);
    }
}

impl Origin {
    pub(super) fn poll_orphans(&mut self, ctx: &mut Context) {
        if !self.orphans.unknown.is_empty() {
            self.read_tails(ctx);
        }
        let is_done = |steward: &Incarnation, _: &mut _| {
            ctx.map.recoveries.get(steward).is_none_or(|row| row.done)
                || !upheld(Rule::ReportWhenDone)
        };
        let found = Vec::from_iter(self.orphans.found.extract_if(.., is_done));
        for (request, result) in found.into_iter().flat_map(|(_, results)| results) {
            self.written(ctx, request, result);
        }
        self.shut_tails(ctx);
    }

    /// It waits for a write's last second, since readers may use the tables until about then.
    fn shut_tails(&mut self, ctx: &mut Context) {
        let Orphans { unknown, found, shutting } = &mut self.orphans;
        shutting.retain(|steward, _| ctx.map.is_replaying(*steward));
        for &steward in unknown.keys().chain(found.keys()) {
            let sought = unknown.get(&steward).into_iter().flat_map(|left| &left.requests);
            let known = found.get(&steward).into_iter().flatten().map(|(request, _)| request);
            let mut jobs = sought.chain(known).filter_map(|it| self.jobs.get(split(*it).0));
            if ctx.map.is_replaying(steward)
                && upheld(Rule::ShutBeforeReport)
                && !shutting.contains_key(&steward)
                && jobs.any(|running| running.ends() <= ctx.now + FINAL_AFTER)
            {
                shutting.insert(steward, ctx.map.version);
                ctx.to_shut = ctx.map.version;
            }
        }
    }

    /// Ends the writes whose time is up with the results that are known. No reader's lease outlasts them, but
    /// an acknowledgement must hold whatever clocks do.
    pub(super) fn end_orphans(&mut self, ctx: &mut Context) {
        let mut due = Vec::new();
        for (steward, results) in &mut self.orphans.found {
            let is_shut = self.orphans.shutting.get(steward).is_some_and(|it| *it <= ctx.shut);
            if !is_shut && upheld(Rule::ShutBeforeReport) {
                continue;
            }
            due.extend(results.extract_if(.., |(request, _)| {
                self.jobs.get(split(*request).0).is_some_and(|running| running.ends() <= ctx.now)
            }));
        }
        due.into_iter().for_each(|(request, result)| self.written(ctx, request, result));
    }

    fn read_tails(&mut self, ctx: &mut Context) {
        let (mut batches, mut read) = (Vec::new(), Vec::new());
        self.orphans.unknown.retain(|&steward, left| {
            // With no tail to go by, the writes end as unknown at their deadlines.
            let Some(recovery) = ctx.map.recoveries.get(&steward) else { return false };
            let Some(tail) = &recovery.tail else { return true };
            if tail.lost {
                return false;
            }
            let spans = tail.records.iter().chain(&tail.replies);
            left.is_owed |=
                spans.map(|it| it.segment).any(|id| ctx.map.owed.keys().any(|it| it.0 == id));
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
            self.orphans.replies_read(ctx.me, steward, batch);
        }
        let mut unapplied = Vec::new();
        for (steward, is_whole) in read {
            let left = self.orphans.unknown.remove(&steward).filter(|_| is_whole);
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
}

impl Orphans {
    /// Takes in one batch of an evicted steward's replies.
    pub fn replies_read(&mut self, me: Incarnation, steward: Incarnation, batch: Stored) {
        let Some(left) = self.unknown.get_mut(&steward) else { return };
        for entry in batch.entries {
            if let Entry::Reply { origin, request, result } = entry
                && origin == me
                // The tail also has replies that did arrive, and a scan uses its request id again.
                && left.requests.remove(&request)
                && !left.is_owed
            {
                self.found.entry(steward).or_default().push((request, result.into_owned()));
            }
        }
    }
}
