//! Keeps the [footers](hotshard_format::footer) of the log's segments current.

use std::collections::VecDeque;
use std::ops::Range;

use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::batch::Marks;
use hotshard_format::checksum::Address;
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::BatchNumber;
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use super::Log;

/// A footer for both replicas of one segment.
pub struct Footing {
    offset: u32,
    bytes: [u8; FOOTER],
}

impl Footing {
    /// For a segment whose batches reach to `end`, and are all below `next`.
    pub fn new(
        ctx: &Context,
        (trimmed, end): (u32, Address),
        next: BatchNumber,
        marks: Marks,
    ) -> Self {
        let at = Footer::address(end, ctx.map.settings.segment_bytes);
        let bytes = Footer { trimmed, end: end.offset, next, marks }.encode(at, &ctx.checksums);
        Self { offset: at.offset, bytes }
    }

    pub fn write(&self, replica: Extent) -> Verb<'_> {
        Verb::Write { offset: replica.offset + u64::from(self.offset), bytes: &self.bytes }
    }
}

/// How much of a segment a recovery need not read.
#[derive(Default)]
pub struct Trimmed {
    pub offset: u32,
    /// The batches placed so far are below this.
    above: BatchNumber,
    /// The appends behind `offset`, in their order.
    appends: VecDeque<Append>,
}

struct Append {
    bytes: Range<u32>,
    /// It and all that lie before it are below this. A batch that is appended again is out of order.
    above: BatchNumber,
    /// So both replicas have it, and all before it.
    is_committed: bool,
}

impl Trimmed {
    pub fn placed(&mut self, batch: BatchNumber, bytes: Range<u32>) {
        self.above = self.above.max(batch.next());
        self.appends.push_back(Append { bytes, above: self.above, is_committed: false });
    }

    pub fn committed(&mut self, offset: u32) {
        if let Ok(at) = self.appends.binary_search_by_key(&offset, |append| append.bytes.start) {
            self.appends[at].is_committed = true;
        }
    }

    pub fn follow(&mut self, trim: BatchNumber) {
        while let Some(append) = self.appends.pop_front_if(|append| append.above <= trim) {
            if append.is_committed {
                self.offset = append.bytes.end;
            }
        }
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
            let footing =
                Footing::new(ctx, (self.segments.trimmed(end), end), self.open_number(), marks);
            for &replica in replicas {
                let _ = ctx.pool.send(replica.server, &[footing.write(replica)], Purpose::Nothing);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recovery_leaps_only_over_what_is_trimmed_and_in_both_replicas() {
        let mut trimmed = Trimmed::default();
        // Batch 1 failed elsewhere and came here after 2. The append of 3 was given up.
        for (nth, (batch, commits)) in (0..).zip([(0, true), (2, true), (1, true), (3, false)]) {
            trimmed.placed(BatchNumber(batch), nth * 100..(nth + 1) * 100);
            if commits {
                trimmed.committed(nth * 100);
            }
        }
        for (trim, offset) in [(0, 0), (1, 100), (2, 100), (3, 300), (4, 300)] {
            trimmed.follow(BatchNumber(trim));
            assert_eq!(trimmed.offset, offset, "with the mark at {trim}");
        }
    }
}
