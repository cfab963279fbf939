//! Keeps the [footers](hotshard_format::footer) of the log's segments current.

use hotshard_format::batch::Marks;
use hotshard_format::checksum::Address;
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::BatchNumber;
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::Log;
use crate::context::Context;
use crate::purpose::Purpose;

/// A footer for both replicas of one segment.
pub struct Footing {
    offset: u32,
    bytes: [u8; FOOTER],
}

impl Footing {
    /// For a segment whose batches reach to `end`, and are all below `next`.
    pub fn new(ctx: &Context, end: Address, next: BatchNumber, marks: Marks) -> Self {
        let at = Footer::address(end, ctx.map.settings.segment_bytes);
        let bytes = Footer { end: end.offset, next, marks }.encode(at, &ctx.checksums);
        Self { offset: at.offset, bytes }
    }

    pub fn write(&self, replica: Extent) -> Verb<'_> {
        Verb::Write { offset: replica.offset + u64::from(self.offset), bytes: &self.bytes }
    }
}

impl Log {
    pub(super) fn marks(&self) -> Marks {
        Marks { trim: self.trim, finished: self.finished }
    }

    /// Writes the marks that no append is going to carry. A recovery then needs none of the batches,
    /// so damage to the last ones costs no more than damage to any other.
    pub(super) fn come_to_rest(&mut self, ctx: &mut Context) {
        let marks = self.marks();
        if !self.closed.is_empty() || std::mem::replace(&mut self.rested, marks) == marks {
            return;
        }
        for (end, replicas) in self.segments.in_use() {
            let footing = Footing::new(ctx, end, self.open_number(), marks);
            for &replica in replicas {
                let _ = ctx.pool.send(replica.server, &[footing.write(replica)], Purpose::Nothing);
            }
        }
    }
}
