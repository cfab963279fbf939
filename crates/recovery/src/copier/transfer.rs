//! Copies one segment to its twin.
//!
//! Adopting a twin may drop a replica. So it gets only batches that are whole, up to an end that a
//! footer vouches for, and the log's reader takes from the other replica what is damaged in the first.

use std::collections::VecDeque;

use hotshard_context::Context;
use hotshard_context::log_reader::{Found, LogReader};
use hotshard_context::purpose::Purpose;
use hotshard_context::tokens::Reply;
use hotshard_format::checksum::Address;
use hotshard_format::footer::Footer;
use hotshard_format::ids::SegmentId;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::time::Moment;
use hotshard_map::{Extent, Server};
use hotshard_wire::verb::Verb;

use super::flow::{Flow, PIECES};

pub enum Outcome {
    Written,
    Flawed,
    /// The twin is a stub, and the batches reach at least this far.
    Outgrown(u32),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Reading,
    /// All batches have been read.
    Read,
    /// They and the footer are on their way.
    Sent,
    Flawed,
    Outgrown(u32),
}

pub struct Transfer {
    target: Extent,
    /// How far batches can reach in it, if it is a stub.
    stub_room: Option<u32>,
    stage: Stage,
    reader: LogReader,
    /// The checked bytes that are yet to be sent, and where they belong.
    unsent: Vec<u8>,
    next: Address,
    /// Each with its length, and when it was sent.
    writes: VecDeque<(Reply, usize, Moment)>,
}

impl Transfer {
    /// It reads the replica that stays, since those are spread over many servers.
    pub fn new(ctx: &Context, segment: SegmentId, target: Extent) -> Self {
        let born = ctx.map.log_segment(segment).map(|row| row.born).unwrap_or_default();
        let next = Address { segment, born, offset: 0 };
        let stays = |id| ctx.map.servers.get(&id).is_some_and(Server::is_usable);
        let reader = LogReader::new(&ctx.map, next, |id| (!stays(id), ctx.pool.rank(id)));
        let (unsent, writes) = Default::default();
        let stub_room = ctx.map.feed.stubs.length(target).map(|_| ctx.map.batch_room(target));
        Self { target, stub_room, stage: Stage::Reading, reader, unsent, next, writes }
    }

    pub fn in_flight(&self) -> usize {
        self.writes.iter().map(|(_, length, _)| length).sum()
    }

    pub fn take_answers(&mut self, ctx: &Context, flow: &mut Flow) {
        while let Some((reply, length, sent)) = self.writes.pop_front_if(|it| it.0.get().is_some())
        {
            if !reply.get().is_some_and(<[u8]>::is_empty) {
                flow.answered(ctx, length, sent);
            } else if upheld(Rule::TwinIsWritten) {
                *self = Self::new(ctx, self.next.segment, self.target);
            }
        }
    }

    pub fn poll(&mut self, ctx: &mut Context, flow: &mut Flow) -> Option<Outcome> {
        self.read(ctx, flow);
        while self.write(ctx, flow).is_some() {
            self.read(ctx, flow);
        }
        match self.stage {
            Stage::Sent if self.writes.is_empty() => Some(Outcome::Written),
            Stage::Flawed => Some(Outcome::Flawed),
            Stage::Outgrown(end) => Some(Outcome::Outgrown(end)),
            _ => None,
        }
    }

    /// Reads on until it has a piece, so that the writes set the pace.
    fn read(&mut self, ctx: &mut Context, flow: &Flow) {
        let room = self.reader.servers().next().map_or(0, |source| ctx.pool.room(source));
        self.reader.longest_read = room.clamp(PIECES.0, flow.longest_read()) as u32;
        while self.stage == Stage::Reading && self.unsent.len() < flow.piece() {
            match self.reader.next(ctx) {
                // The map drops the twin of a segment that is lost or freed.
                None | Some(Found::Lost | Found::Freed) => return,
                Some(Found::Batch(batch)) if batch.is_whole => self.take(&batch.bytes),
                Some(_) if self.awaits_replica(ctx) => return,
                Some(Found::End) if self.reader.is_at_footed_end() => self.stage = Stage::Read,
                Some(_) if upheld(Rule::WholeTwin) => self.stage = Stage::Flawed,
                Some(_) => self.stage = Stage::Read,
            }
        }
    }

    fn take(&mut self, batch: &[u8]) {
        let end = self.reader.place().offset;
        if self.stub_room.is_some_and(|room| end > room) {
            self.stage =
                Stage::Outgrown(self.reader.footers().map(|it| it.end).fold(end, u32::max));
        } else {
            self.unsent.extend(batch);
        }
    }

    /// A stub replaces a good replica, which may have the only copy of a dead steward's last batches.
    fn awaits_replica(&self, ctx: &Context) -> bool {
        let is_up = |id| ctx.map.servers.get(id).is_some_and(|row| row.up);
        self.stub_room.is_some() && self.reader.unasked.iter().any(is_up)
    }

    /// Sends the next piece if it may, and with the last one the footer.
    fn write(&mut self, ctx: &mut Context, flow: &mut Flow) -> Option<()> {
        let length = self.unsent.len().min(flow.piece());
        let is_last = match self.stage {
            Stage::Reading if length == flow.piece() => false,
            Stage::Read => length == self.unsent.len(),
            _ => return None,
        };
        flow.is_due(ctx).then_some(())?;
        let (end, foot) = (
            self.next.plus(length as u32),
            Footer::address(self.next, ctx.map.settings.segment_bytes),
        );
        let footer = Footer { end: end.offset, ..Footer::default() }.encode(foot, &ctx.checksums);
        let Extent { server, offset: start } = self.target;
        let write = |at: u32, bytes| Verb::Write { offset: start + u64::from(at), bytes };
        // A write has no result, so the read tells its answer from a broken link.
        let piece = write(self.next.offset, &self.unsent[..length]);
        let verbs =
            [ctx.pool.fence_read(), piece, write(self.stub_room.unwrap_or(foot.offset), &footer)];
        let (verbs, reply) = (&verbs[..2 + usize::from(is_last)], Reply::default());
        ctx.pool.send(server, verbs, Purpose::Log(reply.clone())).then_some(())?;
        self.writes.push_back((reply, length, ctx.now));
        self.unsent.drain(..length);
        self.next = end;
        if is_last {
            self.stage = Stage::Sent;
        }
        flow.sent(ctx, length);
        Some(())
    }
}
