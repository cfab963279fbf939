//! The log's open batches. Records that are likely to live about as long as each other go in batches
//! and segments of their own, so that a segment dies together and leaves little to move.

use arrayvec::ArrayVec;
use hotshard_format::batch::{Batch, Builder, HEAD};

use super::changes::Changes;

/// Hot records have their own stream while they are one part in this many of what is written.
const HOT_SHARE: usize = 16;

/// Which kind of records a batch or a segment is for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stream {
    #[default]
    New,
    /// Of hot keys, which will probably be written again soon.
    Hot,
    /// Moved by the cleaner. They have outlived their neighbours, and will probably last.
    Moved,
    /// The changes that stale tables miss. Their segments are not cleaned while any table is stale.
    Missed,
    /// The notes for ledgers. Their segments are retained until those have them.
    Feed,
}

#[derive(Default)]
pub struct OpenBatch {
    pub builder: Builder,
    pub changes: Changes,
}

/// One open batch for each stream. They are numbered in the order of their first use, so they must
/// be closed together.
#[derive(Default)]
pub struct Streams {
    batches: [OpenBatch; 5],
    used: ArrayVec<Stream, 5>,
    /// Hot records are so few that they go with the new ones. Their own batch would cost two frames.
    mixes_hot: bool,
    /// The bytes of hot and of all written records since that was decided.
    written: (usize, usize),
}

impl Streams {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.used.is_empty()
    }

    /// The length that all the batches would have now.
    #[inline]
    pub fn length(&self) -> usize {
        self.lengths().sum::<usize>() + HEAD * self.used.remaining_capacity()
    }

    #[inline]
    pub fn lengths(&self) -> impl Iterator<Item = usize> {
        self.used.iter().map(|&stream| self.batches[stream as usize].builder.length())
    }

    #[inline]
    pub fn count_written(&mut self, stream: Stream, bytes: usize) {
        self.written.0 += if stream == Stream::Hot { bytes } else { 0 };
        self.written.1 += bytes;
    }

    /// Decides anew where hot records go, if so many `bytes` have been written. No batch may be open.
    pub fn review(&mut self, bytes: usize) {
        if self.written.1 >= bytes {
            let (hot, all) = std::mem::take(&mut self.written);
            self.mixes_hot = hot * HOT_SHARE < all;
        }
    }

    #[inline]
    fn taking(&self, stream: Stream) -> Stream {
        if stream == Stream::Hot && self.mixes_hot { Stream::New } else { stream }
    }

    /// The stream's batch, to which the caller adds an entry, and how many open ones come before it.
    #[inline]
    pub fn open(&mut self, stream: Stream) -> (&mut OpenBatch, u64) {
        let stream = self.taking(stream);
        let nth = self.used.iter().position(|used| *used == stream).unwrap_or_else(|| {
            self.used.push(stream);
            self.used.len() - 1
        });
        (&mut self.batches[stream as usize], nth as u64)
    }

    /// Whether `first` would have the lower number, if both were opened now in this order.
    pub fn would_precede(&self, first: Stream, second: Stream) -> bool {
        let [first, second] = [first, second].map(|stream| self.taking(stream));
        self.used.iter().find(|used| [first, second].contains(used)) != Some(&second)
    }

    /// Takes back one of the stream's batches once it is committed.
    pub fn recycle(&mut self, stream: Stream, batch: Batch) {
        self.batches[stream as usize].builder.recycle(batch);
    }

    pub fn changes(&self) -> impl Iterator<Item = &Changes> {
        self.used.iter().map(|&stream| &self.batches[stream as usize].changes)
    }

    /// The next batch, which the caller closes.
    pub fn next_used(&mut self) -> Option<(Stream, &mut OpenBatch)> {
        let stream = self.used.pop_at(0)?;
        Some((stream, &mut self.batches[stream as usize]))
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::batch::{Entry, Marks, Update};
    use hotshard_format::checksum::Checksums;
    use hotshard_format::ids::{BatchNumber, Epoch, ShardId};
    use hotshard_format::slot::Slot;

    use super::Stream::{Hot, Moved, New};
    use super::*;

    #[test]
    fn hot_records_have_their_own_batch_only_while_they_are_many() {
        let mut streams = Streams::default();
        for (hot, batches) in [(10, 1), (100, 2), (0, 1)] {
            streams.count_written(New, 1000);
            streams.count_written(Hot, hot);
            streams.review(1000);
            streams.open(New);
            assert_eq!(streams.would_precede(Moved, Hot), batches == 2);
            streams.open(Hot);
            assert_eq!(std::iter::from_fn(|| streams.next_used().map(drop)).count(), batches);
        }
    }

    #[test]
    fn batches_close_in_the_order_of_the_numbers_that_they_were_given() {
        let update = Update { shard: ShardId(0), epoch: Epoch(0), position: 0, slot: Slot::UNUSED };
        let mut streams = Streams::default();
        for uses in [[Moved, New, Moved], [New, New, Moved], [Hot, Moved, New], [Hot; 3]] {
            let numbers = uses.map(|stream| {
                let (batch, nth) = streams.open(stream);
                batch.builder.entry(&Entry::Update(update));
                nth as usize
            });
            let mut closed = Vec::new();
            while let Some((stream, batch)) = streams.next_used() {
                batch.builder.finish(BatchNumber(0), Marks::default(), &Checksums::new(0));
                closed.push(stream);
            }
            assert!(numbers.map(|nth| closed[nth]) == uses && streams.is_empty());
        }
    }
}
