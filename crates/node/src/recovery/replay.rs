//! Replaying a decided tail into all current tables. Any node may do this any number of times, at
//! the same time as the evicted node's late swaps. A stale table reads the tail when it catches up.

use hotshard_format::batch::{Entry, Stored};
use hotshard_format::checksum::Address;
use hotshard_format::ids::Incarnation;
use hotshard_map::{Span, Tail};

use crate::advance::Advancing;
use crate::channel::pool::Unreadable;
use crate::context::Context;
use crate::purpose::{Purpose, Reader, Step};

pub struct Replaying {
    spans: Vec<Span>,
    /// The spans to read, by their places in `spans`, and how many are being read.
    unread: Vec<u32>,
    reading: usize,
    pub slots: Advancing,
}

impl Replaying {
    pub fn new(tail: &Tail) -> Self {
        let unread = (0..tail.records.len() as u32).collect();
        Self { spans: tail.records.clone(), unread, reading: 0, slots: Advancing::default() }
    }

    /// Goes on, and says whether all current tables have the tail.
    pub fn poll(&mut self, ctx: &mut Context, evicted: Incarnation) -> bool {
        self.unread.retain(|&which| {
            let read: Result<(), Unreadable> =
                ctx.read_span(self.spans[which as usize], Reader::Tail(evicted, which));
            self.reading += usize::from(read.is_ok());
            // With both replicas of a part of the tail gone, the map takes the shards for lost.
            read == Err(Unreadable::ForNow)
        });
        self.slots.poll(
            ctx,
            |slot, tables| {
                tables.replicas.iter().copied().find(|replica| replica.server == slot.server)
            },
            |slot| Purpose::Recovery(evicted, Step::Replay(slot)),
        );
        self.unread.is_empty() && self.reading == 0 && self.slots.is_done()
    }

    pub fn batch_read(&mut self, ctx: &Context, which: u32, batch: Option<(Address, Stored)>) {
        self.reading -= 1;
        let Some((at, batch)) = batch else { return self.unread.push(which) };
        for entry in batch.entries {
            let Entry::Update(update) = entry else { continue };
            let new = update.slot.placed(at.segment, at.offset);
            for replica in &ctx.shard(update.shard).tables.replicas {
                self.slots.push(update.shard, replica.server, update.position, new);
            }
        }
    }
}
