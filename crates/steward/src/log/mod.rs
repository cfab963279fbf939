//! The write-ahead log: numbered batches, each appended to both replicas of a segment.
//!
//! A batch is *committed* when both replicas have it, neither is fenced, and all earlier batches are
//! committed. It is *finished* when its changes are published and in all current tables, and those that
//! stale tables missed are committed again. The trim mark passes it when its origins have their
//! replies too, or those are in a later batch.
//!
//! A slot takes its version from the batch that changes it: the batch's number, plus the log's *lead*.

mod catch_up;
pub mod changes;
mod feed;
mod first_footers;
mod footers;
mod growth;
pub mod inventory;
mod last_pages;
mod missed;
mod progress;
pub mod segments;
pub mod streams;
mod trim;
mod watermark;
pub mod write_back;

use std::collections::VecDeque;
use std::time::Duration;

use arrayvec::ArrayVec;
use hotshard_channel::clocks::cutoff::Dates;
use hotshard_channel::control::Control;
use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::batch::{Batch, Entry, Marks, Update};
use hotshard_format::checksum::Address;
use hotshard_format::ids::{BatchNumber, ServerId};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::{Moment, REQUEST_LIMIT};
use hotshard_map::{Map, Shard};
use hotshard_wire::verb::Verb;

use crate::log::changes::Changes;
use crate::log::footers::Footing;
use crate::log::growth::Growth;
use crate::log::segments::{Segments, capacity, is_usable};
use crate::log::streams::{OpenBatch, Stream, Streams};
use crate::log::trim::NextTrim;

/// The open batches are closed once one is this long, or all are an eighth of a segment.
const BATCH_BYTES: usize = 128 << 10;
/// The log may always have this much on its way.
const LEAST_WINDOW: usize = 16 << 10;
/// The most that an entry for a missed change takes in a batch.
const MISSED_BYTES: usize = 56;

const TRIM_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Closed {
    /// Given back at the commit.
    batch: Batch,
    version: u64,
    stream: Stream,
    length: usize,
    at: Moment,
    attempt: u32,
    /// Where the present attempt went.
    address: Option<Address>,
    /// If that fails, the next begins no earlier than this.
    retry_at: Moment,
    /// The servers that have not answered it.
    awaited: ArrayVec<ServerId, 2>,
    committed: bool,
    /// It is the last of its cycle.
    ends_cycle: bool,
    changes: Changes,
    unpublished: usize,
    /// The swaps that they wait for, and from when each is published without waiting for the others.
    awaited_swaps: usize,
    splits_at: Moment,
    /// No write in it has earlier ones.
    dates: Dates,
    swaps: usize,
    missed: usize,
}

impl Closed {
    /// Where both replicas have it.
    fn stored_at(&self) -> Option<Address> {
        self.address.filter(|_| self.awaited.is_empty())
    }

    fn is_in_tables(&self) -> bool {
        self.unpublished == 0 && self.swaps == 0
    }
}

#[derive(Default)]
pub struct Log {
    open: Streams,
    /// The earliest dates of the writes in the open batches, and dates no later than those of any
    /// write that is not yet published.
    open_dates: Dates,
    oldest: Dates,
    /// The batches from `finished` on.
    closed: VecDeque<Closed>,
    spare_changes: Vec<Changes>,
    /// The first batch that is not finished, and the first that is not committed.
    pub finished: BatchNumber,
    pub committed: BatchNumber,
    /// The first that is not published.
    pub published: BatchNumber,
    /// What the open batches add to their numbers.
    lead: u64,
    bytes: usize,
    /// The bytes of the batches that are closed and not committed, and how many the pool's links hold.
    in_flight: usize,
    window: Control,
    /// Live writes are about to be refused, or there are no live requests at all.
    pub patient_until: Moment,
    /// How many more bytes may be logged. An append is never abandoned, so a batch that the segments
    /// have no room for holds up all later ones, the cleaner's too.
    credit: usize,
    last_pages: last_pages::LastPages,
    /// The same for missed changes. They finish batches, so they do not wait for that.
    room: usize,
    pub trim: BatchNumber,
    next_trim: Option<NextTrim>,
    /// The marks when it last came to rest.
    rested: Marks,
    /// The bytes of all batches so far.
    logged: u64,
    trimming: Every,
    growth: Growth,
    feeder: feed::Feeder,
    /// Paces the proposals that stand in for the deletes of expired keys while it has no room.
    pub passing: Every,
    pub segments: Segments,
    pub inventory: inventory::Inventory,
}

impl Log {
    #[cfg(test)]
    pub fn with_room() -> Self {
        Self { credit: usize::MAX, ..Self::default() }
    }

    #[inline]
    pub fn is_backed_up(&self) -> bool {
        self.credit == 0
    }

    /// Whether the pool's links have as much of the log as they hold.
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.in_flight + self.open.length() >= self.window()
    }

    #[inline]
    pub fn window(&self) -> usize {
        self.window.size().max(LEAST_WINDOW)
    }

    /// Whether a change of this size may be logged. If not, it asks for a segment with that much room.
    #[inline]
    pub fn admits(&mut self, bytes: usize) -> bool {
        let needed = self.open.length() + bytes;
        if needed > self.credit {
            self.segments.want(needed);
        }
        needed <= self.credit
    }

    pub fn is_empty(&self) -> bool {
        self.trim == self.open_number() && self.open.is_empty()
    }

    /// The first batch that still takes records.
    pub fn open_number(&self) -> BatchNumber {
        BatchNumber(self.finished.0 + self.closed.len() as u64)
    }

    /// Whether all changes in the batches before this one are published.
    pub fn has_published(&self, end: BatchNumber) -> bool {
        let closed = self.closed.iter().map(|it| it.unpublished);
        let all = closed.chain(self.open.changes().map(|it| it.list.len()));
        all.take(end.0.saturating_sub(self.finished.0) as usize).all(|count| count == 0)
    }

    /// The first batch that has no change yet.
    pub fn unused_number(&self) -> BatchNumber {
        BatchNumber(self.open_number().0 + self.open.lengths().count() as u64)
    }

    #[inline]
    pub fn lead(&self) -> u64 {
        self.lead
    }

    /// No closed batch has a higher version, and every other batch has.
    pub fn last_version(&self) -> u64 {
        (self.lead + self.open_number().0).saturating_sub(1)
    }

    /// Goes on with versions above the start of a shard.
    pub fn follow_start(&mut self, ctx: &Context, row: &Shard) {
        if row.lead_at(self.open_number()) > self.lead && upheld(Rule::NumberAboveStart) {
            self.close(ctx);
            self.lead = row.lead_at(self.open_number()).max(self.lead);
        }
    }

    #[inline]
    fn get(&mut self, number: BatchNumber) -> Option<&mut Closed> {
        self.closed.get_mut(number.0.checked_sub(self.finished.0)? as usize)
    }

    /// No write that is logged and not published has an earlier stamp.
    #[inline]
    pub fn oldest_stamp(&self) -> Moment {
        self.oldest.stamp
    }

    /// The open batch, to which the caller is about to add a change. Another stream's may have a
    /// higher number.
    #[inline]
    pub fn open_batch(&mut self, stream: Stream, dates: Dates) -> (BatchNumber, &mut OpenBatch) {
        (self.open_dates, self.oldest) = (self.open_dates.min(dates), self.oldest.min(dates));
        let first = self.open_number();
        let (batch, nth) = self.open.open(stream);
        (BatchNumber(first.0 + nth), batch)
    }

    #[inline]
    pub fn count_written(&mut self, stream: Stream, bytes: usize) {
        self.open.count_written(stream, bytes);
    }

    /// Adds a missed change to the open batch, or else asks for a segment with room for it.
    pub fn add_missed(&mut self, ctx: &Context, update: Update) -> Option<BatchNumber> {
        self.add_entry(ctx, (Stream::Missed, MISSED_BYTES), &Entry::Missed(update))
    }

    /// Adds an entry of up to so many bytes that earlier batches wait for, and so needs no credit.
    fn add_entry(
        &mut self,
        ctx: &Context,
        (stream, bytes): (Stream, usize),
        entry: &Entry<'_>,
    ) -> Option<BatchNumber> {
        let (needed, first) = (self.open.length() + bytes, self.open_number());
        if needed > self.room {
            self.segments.want(needed);
            return None;
        }
        let (batch, nth) = self.open.open(stream);
        batch.builder.entry(entry);
        self.close_if_long(ctx);
        Some(BatchNumber(first.0 + nth))
    }

    #[inline]
    pub fn close_if_long(&mut self, ctx: &Context) {
        if self.open.lengths().any(|length| length >= BATCH_BYTES)
            || self.open.length() >= ctx.map.settings.segment_bytes as usize / 8
        {
            self.close(ctx);
        }
    }

    pub fn close(&mut self, ctx: &Context) {
        let marks = self.marks();
        let dates = std::mem::take(&mut self.open_dates);
        while let (number, Some((stream, open))) = (self.open_number(), self.open.next_used()) {
            let batch = open.builder.finish(number, marks, &ctx.checksums);
            let spare = self.spare_changes.pop().unwrap_or_default();
            let changes = std::mem::replace(&mut open.changes, spare);
            let (length, unpublished, at) = (batch.length() as usize, changes.list.len(), ctx.now);
            self.bytes += length;
            self.logged += length as u64;
            self.in_flight += length;
            self.credit = self.credit.saturating_sub(length);
            self.room = self.room.saturating_sub(length);
            let closed = Closed {
                batch,
                version: self.lead + number.0,
                stream,
                length,
                at,
                changes,
                unpublished,
                dates,
                ..Closed::default()
            };
            self.closed.push_back(closed);
        }
        self.open.review(4 * long_batch(&ctx.map));
    }

    pub fn end_cycle(&mut self, ctx: &Context) {
        self.close(ctx);
        self.closed.back_mut().into_iter().for_each(|last| last.ends_cycle = true);
    }

    /// Appends every closed batch that has no place or waits on a stuck server.
    pub fn append(&mut self, ctx: &mut Context) {
        let (mut all_placed, mut pauses) = (true, false);
        let (next, marks) = (self.open_number(), self.marks());
        let skip = (self.committed.0 - self.finished.0) as usize;
        for (number, closed) in
            (self.committed.0..).map(BatchNumber).zip(self.closed.range_mut(skip..))
        {
            let hedge = closed.address.is_some();
            let is_late =
                || closed.awaited.iter().any(|&server| ctx.pool.is_worth_leaving(server, ctx.now));
            if hedge && !is_late() {
                continue;
            }
            pauses |= !hedge && ctx.now < closed.retry_at;
            if pauses && !hedge {
                all_placed = false;
                continue;
            }
            let Some((address, replicas)) =
                self.segments.place(ctx, (number, closed.stream), closed.batch.length(), hedge)
            else {
                all_placed &= hedge;
                continue;
            };
            if hedge {
                ctx.counters.hedges += 1;
                ctx.pool.budget.charge(replicas.len(), replicas.len() * closed.length);
            }
            (closed.address, closed.attempt) = (Some(address), closed.attempt + 1);
            if closed.stream == Stream::Feed {
                self.feeder.placed(ctx, address);
                self.last_pages.placed(number, address, ctx.now);
            }
            closed.retry_at = ctx.now + retry_pause(closed.attempt);
            closed.awaited = replicas.iter().map(|replica| replica.server).collect();
            let untrimmed = (self.segments.trimmed(address), address.plus(closed.batch.length()));
            let footing = Footing::new(ctx, untrimmed, next, marks);
            let bytes = closed.batch.bytes_for(address, &ctx.checksums);
            for replica in replicas {
                let write =
                    Verb::Write { offset: replica.offset + u64::from(address.offset), bytes };
                let purpose = Purpose::Append { batch: number, attempt: closed.attempt };
                let verbs = [write, footing.write(replica), ctx.pool.fence_read()];
                let sent = ctx.pool.send(replica.server, &verbs, purpose);
                assert!(sent, "a batch is placed only on servers that are ready");
            }
        }
        let waits = !all_placed
            || self.segments.are_too_many()
            || self.bytes > 0 && self.bytes as u64 > most_unfinished(&ctx.map);
        self.room = if all_placed { self.segments.most_room(ctx) } else { 0 };
        self.credit = if waits { 0 } else { self.room };
        if self.credit == 0 && !waits {
            self.segments.want(0);
        }
    }

    /// Notes that one replica of an attempt was stored, or may not have been.
    pub fn answered(&mut self, server: ServerId, number: BatchNumber, attempt: u32, stored: bool) {
        let Some(closed) = self.get(number).filter(|one| one.attempt == attempt && !one.committed)
        else {
            return;
        };
        if !stored {
            closed.address = None;
        }
        closed.awaited.retain(|awaited| *awaited != server && upheld(Rule::TwoReplicas));
    }

    /// Whether reads wait for a change that cannot be committed, since only one server is usable, and a
    /// recovery would find all that it needs to decide it.
    pub fn is_stranded(&self, ctx: &Context) -> bool {
        let is_overdue = |closed: &Closed| {
            ctx.shown() >= closed.dates.limit || ctx.now >= closed.at + REQUEST_LIMIT
        };
        ctx.map.servers.keys().filter(|&&server| is_usable(ctx, server)).count() < 2
            && self.closed.iter().any(|it| !it.committed && it.unpublished > 0 && is_overdue(it))
            && self.segments.are_readable(ctx)
    }

    /// The first batch that is not yet published and in all current tables. Unlike `finished`, it moves
    /// on even if the log has no room.
    pub fn in_tables(&self) -> BatchNumber {
        let done = self.closed.iter().take_while(|closed| closed.is_in_tables()).count();
        BatchNumber(self.finished.0 + done as u64).min(self.committed)
    }

    /// Moves the marks, and looks after the segments.
    pub fn poll(&mut self, ctx: &mut Context, shards: usize) {
        if let Some(until) = self.growth.pause(&ctx.map, shards, ctx.grown, ctx.now) {
            self.credit = 0;
            ctx.wake_at(until);
        }
        self.raise_watermark(ctx);
        while self.finished < self.committed
            && let Some(closed) =
                self.closed.pop_front_if(|first| first.is_in_tables() && first.missed == 0)
        {
            self.bytes -= closed.length;
            self.finished = self.finished.next();
            self.recycle(closed.changes);
        }
        if self.trimming.due(ctx.now, TRIM_EVERY) {
            let unpublished = self.closed.iter().filter(|closed| closed.unpublished > 0);
            self.oldest = unpublished.map(|closed| closed.dates).fold(self.open_dates, Dates::min);
            self.move_trim(ctx);
            self.segments.follow_trim(self.trim);
            self.come_to_rest(ctx);
            self.tell_committed(ctx);
            let unlisted = self.feeder.list_segments(ctx);
            let attempts = self.closed.iter().filter(|closed| !closed.committed);
            let attempts = attempts.filter_map(|closed| closed.address);
            self.segments.seal(ctx, self.trim, |id| {
                unlisted.contains(&id) || attempts.clone().any(|at| at.segment == id)
            });
        }
        self.segments.replenish(ctx, shards > 0);
    }
}

/// A broken link closes the segments that it led to. So if links keep breaking, attempts are spaced out,
/// or they would use up the pool faster than the cleaner frees it.
fn retry_pause(attempt: u32) -> Duration {
    Duration::from_millis(20) * ((1 << attempt.saturating_sub(2).min(4)) - 1)
}

/// The length at which a batch is closed.
#[inline]
fn long_batch(map: &Map) -> usize {
    BATCH_BYTES.min(map.settings.segment_bytes as usize / 8)
}

/// No write begins while more than this is not finished. A recovery would have to write all of it
/// again, and if a server is away and the pool has no room, to the coordinators.
fn most_unfinished(map: &Map) -> u64 {
    let segment = u64::from(map.settings.segment_bytes);
    if !map.globals.space.has_room() {
        return segment / 2;
    }
    (capacity(map) / 32).clamp(segment, 16 * segment).min(64 << 20)
}
