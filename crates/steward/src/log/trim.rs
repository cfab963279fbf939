//! The trim mark, below which a recovery needs nothing.
//!
//! An origin takes a write whose reply is not in the tail for one that never applied. So the mark passes
//! a reply only when its origin has confirmed it, when the origin's deadline has passed, or when it is
//! logged again in a later batch. The last keeps a silent origin from holding up the whole log.

use std::borrow::Cow;
use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_channel::peers::Receipt;
use hotshard_context::Context;
use hotshard_format::batch::{Entry, MOST_FRAMING, MOST_REPLY};
use hotshard_format::ids::BatchNumber;
use hotshard_format::peer::Message;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{REQUEST_LIMIT, plus_drift};

use super::streams::Stream;
use super::{Log, TRIM_EVERY};

/// By this long after a reply was sent, its origin's deadline has passed on any clock.
const REMEMBER: Duration = plus_drift(REQUEST_LIMIT);
/// How long origins get to confirm their replies. A working one needs a fraction of that.
const PATIENCE: Duration = Duration::from_millis(60);
/// They get less once this many segments have been logged meanwhile, since none of those can be cleaned.
const PATIENT_SEGMENTS: u64 = 4;

/// What the trim mark will be once the replies sent before are safe.
pub struct NextTrim {
    mark: BatchNumber,
    receipts: Vec<Receipt>,
    /// [`Log::logged`] when the wait began.
    logged: u64,
    reviewing: Every,
    carrying: Option<Carrying>,
}

/// The unconfirmed replies, on their way to the log once more.
struct Carrying {
    unlogged: Vec<Entry<'static>>,
    /// The others are in the batches before this.
    end: BatchNumber,
}

impl Log {
    pub(super) fn move_trim(&mut self, ctx: &mut Context) {
        let mark = if upheld(Rule::TrimAfterWriteBack) { self.finished } else { self.committed };
        if let Some(mut next) = self.next_trim.take() {
            while next.receipts.pop_if(|last| !ctx.peers.awaits_origin(last, ctx.now)).is_some() {}
            if next.receipts.is_empty()
                || !upheld(Rule::TrimAfterReplies)
                || self.carry(ctx, &mut next, mark)
            {
                self.trim = next.mark;
            } else {
                self.next_trim = Some(next);
            }
        }
        if self.next_trim.is_none() && self.trim < mark {
            let (receipts, mut reviewing) =
                (ctx.peers.receipts(ctx.now + REMEMBER), Every::default());
            reviewing.due(ctx.now, PATIENCE);
            let logged = self.logged;
            self.next_trim = Some(NextTrim { mark, receipts, logged, reviewing, carrying: None });
        }
    }

    /// Logs the unconfirmed replies again if that pays, and says whether all of them are committed.
    /// Those are all that are out by then, so the trim mark can pass everything before `mark`.
    fn carry(&mut self, ctx: &mut Context, next: &mut NextTrim, mark: BatchNumber) -> bool {
        let segment = u64::from(ctx.map.settings.segment_bytes);
        if self.logged - next.logged >= PATIENT_SEGMENTS * segment {
            next.reviewing.hasten(TRIM_EVERY);
        }
        if next.carrying.is_none()
            && self.segments.any_awaits(self.trim)
            && next.reviewing.due(ctx.now, PATIENCE)
        {
            let receipts = ctx.peers.receipts(ctx.now + REMEMBER);
            let unlogged = unconfirmed_replies(ctx, &receipts);
            let bytes = unlogged.iter().map(most_bytes).sum::<usize>() as u64;
            if bytes <= (segment / 8).max((self.logged - next.logged) / 2) {
                (next.mark, next.receipts) = (mark, receipts);
                next.carrying = Some(Carrying { unlogged, end: BatchNumber(0) });
            }
        }
        let Some(Carrying { unlogged, end }) = &mut next.carrying else { return false };
        while let Some(reply) = unlogged.last()
            && let Some(batch) =
                self.add_entry(ctx, (Stream::Hot, most_bytes(reply) + MOST_FRAMING), reply)
        {
            unlogged.pop();
            *end = batch.next();
            ctx.wake_at(ctx.now);
        }
        unlogged.is_empty() && *end <= self.committed
    }
}

/// The results that these origins have not confirmed, and may still wait for.
fn unconfirmed_replies(ctx: &mut Context, receipts: &[Receipt]) -> Vec<Entry<'static>> {
    let mut replies = Vec::new();
    for receipt in receipts {
        let Some(session) = ctx.peers.session(receipt.peer) else { continue };
        replies.extend(session.unconfirmed(ctx.now, ctx.now + REMEMBER).filter_map(|message| {
            let (request, result) = match message {
                Message::Written(request, outcome) => (request, Ok(outcome.into_owned())),
                Message::Failed(request, error) => (request, Err(error)),
                _ => return None,
            };
            let (origin, result) = (receipt.peer.incarnation, Cow::Owned(result));
            Some(Entry::Reply { origin, request, result })
        }));
    }
    replies
}

fn most_bytes(reply: &Entry<'_>) -> usize {
    let Entry::Reply { result, .. } = reply else { return MOST_REPLY };
    MOST_REPLY + result.iter().flat_map(|outcome| &outcome.old).map(Vec::len).sum::<usize>()
}
