//! Copying an evicted node's tail to fresh segments, and having that copy decided.
//!
//! The tail may end in batches that only one server has, and two recoverers may read different
//! ends. The first copy that the map takes is therefore the only one that counts.

use std::collections::BTreeMap;

use hotshard_context::Context;
use hotshard_context::purpose::{Purpose, Step};
use hotshard_format::batch::{Batch, Builder, Entry, IN_TAIL, Marks, Stored, Update};
use hotshard_format::checksum::Address;
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::{Incarnation, SegmentId, ServerId};
use hotshard_format::slot::Slot;
use hotshard_map::{Proposal, Recovery, Span, Tail};
use hotshard_wire::verb::Verb;

use super::Changes;
use super::survivors::Survivors;

/// A copy of up to this many bytes is read back for its replay, which checks it and holds nobody up.
const SHORT: u64 = 128 << 10;

/// A batch of the copy, with its place in the room.
struct Piece {
    batch: Batch,
    is_replies: bool,
    segment: usize,
    offset: u32,
}

#[derive(Default)]
pub struct Copying {
    pieces: Vec<Piece>,
    /// The evicted node's segments that have no batch.
    pub unused: Vec<SegmentId>,
    /// The attempt whose room was written, the writes that are unanswered, and whether one failed.
    attempt: Option<u32>,
    unanswered: usize,
    failed: bool,
    /// The last attempt in which it asked for room.
    asked: Option<u32>,
}

impl Copying {
    /// Takes the gap-free run of batches past the trim mark: the last record for each slot in the
    /// epochs that the node still held, and every reply to a node that is still a member.
    pub fn new(ctx: &Context, evicted: Incarnation, log: &Survivors) -> Self {
        let mut copying = Self { unused: log.unused.clone(), ..Self::default() };
        let (mut builder, mut last) = (Builder::default(), BTreeMap::new());
        for batch in &log.run {
            for entry in &batch.stored.entries {
                match entry {
                    Entry::Update(_) if batch.stored.number < log.marks.finished => {}
                    Entry::Update(update) => {
                        let place = (update.shard, update.epoch, update.position);
                        last.insert(place, (batch, *update));
                    }
                    Entry::Reply { origin, .. } if ctx.map.members.contains_key(origin) => {
                        builder.entry(entry)
                    }
                    _ => {}
                }
                copying.cut(ctx, &mut builder, true, false);
            }
        }
        copying.cut(ctx, &mut builder, true, true);
        for (batch, update @ Update { slot: old, .. }) in last.into_values() {
            let row = ctx.shard(update.shard);
            if (row.placement.steward, row.epoch) != (evicted, update.epoch) {
                continue;
            }
            let slot = if old.is_empty() {
                Slot::UNUSED
            } else if old.is_buried() {
                old
            } else if let Some(record) = batch.record(old, &ctx.checksums) {
                builder.record(old.tag(), record, &ctx.checksums)
            } else {
                builder.damaged_record(old, &ctx.checksums)
            };
            // The next version is above any that the evicted node can still swap in.
            builder.entry(&Entry::Update(Update { slot: slot.after(old), ..update }));
            copying.cut(ctx, &mut builder, false, false);
        }
        copying.cut(ctx, &mut builder, false, true);
        copying
    }

    /// Ends the builder's batch if it is long enough or the `last`, and finds it a place.
    fn cut(&mut self, ctx: &Context, builder: &mut Builder, is_replies: bool, last: bool) {
        let size = ctx.map.settings.segment_bytes - FOOTER as u32;
        if builder.is_empty() || !last && builder.length() < size as usize / 16 {
            return;
        }
        let batch = builder.finish(IN_TAIL, Marks::default(), &ctx.checksums);
        let (segment, end) = self
            .pieces
            .last()
            .map_or((0, 0), |piece| (piece.segment, piece.offset + piece.batch.length()));
        let (segment, offset) =
            if end + batch.length() <= size { (segment, end) } else { (segment + 1, 0) };
        self.pieces.push(Piece { batch, is_replies, segment, offset });
    }

    fn segments(&self) -> usize {
        self.pieces.last().map_or(0, |piece| piece.segment + 1)
    }

    /// Whether the map has answered that it cannot spare the room.
    pub fn is_refused(&self, row: &Recovery) -> bool {
        self.asked.is_some_and(|asked| asked < row.attempt) && row.room.len() < self.segments()
    }

    /// Goes on, and returns the proposal that is due.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        evicted: Incarnation,
        row: &Recovery,
        log: &Survivors,
    ) -> Option<Proposal> {
        let (attempt, segments) = (row.attempt, self.segments());
        if row.room.len() >= segments && self.attempt != Some(attempt) {
            (self.attempt, self.unanswered, self.failed) = (Some(attempt), 0, false);
            self.failed = self.write(ctx, evicted, row).is_none();
            return None;
        }
        if self.attempt != Some(attempt) || self.failed {
            let avoid: Vec<ServerId> =
                ctx.map.servers.keys().copied().filter(|&id| !ctx.pool.is_prompt(id)).collect();
            self.asked = Some(attempt);
            return Some(Proposal::Room { evicted, attempt, segments: segments as u32, avoid });
        }
        let tail = || log.tail(self.spans(row, false), self.spans(row, true));
        (self.unanswered == 0).then(|| Proposal::EndLog {
            evicted,
            attempt,
            tail: tail(),
            border: log.border(),
        })
    }

    fn spans(&self, row: &Recovery, of_replies: bool) -> Vec<Span> {
        let span = |&Piece { segment, offset, ref batch, .. }| Span {
            segment: row.room[segment],
            offset,
            length: batch.length(),
        };
        self.pieces.iter().filter(|piece| piece.is_replies == of_replies).map(span).collect()
    }

    /// The changes of the decided `tail`, if that is this copy and is long. Origins read its replies meanwhile, and would
    /// queue behind a reading of all its records.
    pub fn changes(&mut self, ctx: &Context, row: &Recovery, tail: &Tail) -> Option<Changes> {
        (self.attempt == Some(row.attempt) && row.room.len() >= self.segments()).then_some(())?;
        let length: u64 = tail.records.iter().map(|span| u64::from(span.length)).sum();
        (length > SHORT && tail.records == self.spans(row, false)).then_some(())?;
        let mut changes = Changes::none();
        for piece in self.pieces.iter_mut().filter(|piece| !piece.is_replies) {
            let segment = row.room[piece.segment];
            let at =
                Address { segment, born: ctx.map.segment(segment)?.born, offset: piece.offset };
            let bytes = piece.batch.bytes_for(at, &ctx.checksums);
            changes.add(at, Stored::decode(bytes, at, &ctx.checksums).ok()?);
        }
        Some(changes)
    }

    fn write(&mut self, ctx: &mut Context, evicted: Incarnation, row: &Recovery) -> Option<()> {
        for piece in &mut self.pieces {
            let segment = row.room[piece.segment];
            let room = ctx.map.segment(segment).filter(|room| room.replicas.len() == 2)?;
            let at = Address { segment, born: room.born, offset: piece.offset };
            // By this, a stale table's catch-up knows that one replica has shown it all of the copy.
            let foot = Footer::address(at, ctx.map.settings.segment_bytes);
            let footer = Footer { end: at.offset + piece.batch.length(), ..Footer::default() };
            let footer = footer.encode(foot, &ctx.checksums);
            let bytes = piece.batch.bytes_for(at, &ctx.checksums);
            for replica in &room.replicas {
                let writes = [(at, bytes), (foot, &footer[..])].map(|(at, bytes)| Verb::Write {
                    offset: replica.offset + u64::from(at.offset),
                    bytes,
                });
                let purpose = Purpose::Recovery(evicted, Step::Write { attempt: row.attempt });
                ctx.pool.send(replica.server, &writes, purpose).then_some(())?;
                self.unanswered += 1;
            }
        }
        Some(())
    }

    pub fn written(&mut self, attempt: u32, stored: bool) {
        if self.attempt == Some(attempt) {
            self.unanswered -= 1;
            self.failed |= !stored;
        }
    }
}
