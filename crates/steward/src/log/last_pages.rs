//! Keeps the feed's last pages in memory, and appends them again if both their servers fall silent.
//!
//! Their changes may live on in tables on other servers. A ledger that lacked them would then undo a delete.

use std::collections::VecDeque;

use hotshard_context::Context;
use hotshard_format::batch::{Entry, MOST_FRAMING};
use hotshard_format::checksum::Address;
use hotshard_format::feed::{AGED, Part};
use hotshard_format::ids::BatchNumber;
use hotshard_format::time::Moment;

use super::Log;
use super::streams::Stream;

/// Beyond this the oldest go, which a ledger has probably read.
const MOST_BYTES: usize = 8 << 20;
/// At most what an entry takes in a batch beside its group.
const ENTRY_BYTES: usize = 16;

struct Page {
    batch: BatchNumber,
    /// Where and when that was last appended.
    place: Option<(Address, Moment)>,
    entries: Vec<Entry<'static>>,
    bytes: usize,
}

impl Page {
    fn memory(&self) -> usize {
        self.bytes + size_of_val(&self.entries[..])
    }
}

#[derive(Default)]
pub struct LastPages {
    /// In the order of their batches.
    pages: VecDeque<Page>,
    memory: usize,
}

impl LastPages {
    /// Takes an entry that has been added to this open batch.
    pub fn add(&mut self, batch: BatchNumber, entry: Entry<'static>) {
        let bytes = if let Entry::Feed(Part::Group(_, group)) = &entry {
            group.len() + ENTRY_BYTES
        } else {
            while self.memory > MOST_BYTES && self.pop().is_some() {}
            self.pages.push_back(Page { batch, place: None, entries: Vec::new(), bytes: 0 });
            0
        };
        let page = self.pages.back_mut().expect("a group follows its page's head");
        page.entries.push(entry);
        (page.bytes, self.memory) =
            (page.bytes + bytes, self.memory + bytes + size_of::<Entry<'_>>());
    }

    pub fn placed(&mut self, batch: BatchNumber, at: Address, now: Moment) {
        let first = self.pages.partition_point(|page| page.batch < batch);
        let own = self.pages.range_mut(first..).take_while(|page| page.batch == batch);
        own.for_each(|page| page.place = Some((at, now)));
    }

    fn pop(&mut self) -> Option<Page> {
        self.pages.pop_front().inspect(|page| self.memory -= page.memory())
    }
}

impl Log {
    /// Forgets the pages that have aged, and returns the last batch that it has put any other in.
    pub(super) fn rescue_pages(&mut self, ctx: &Context) -> Option<BatchNumber> {
        let mut last = None;
        while let Some(page) = self.last_pages.pages.front().filter(|it| it.batch < self.committed)
            && let Some((at, written)) = page.place
        {
            let row = ctx.map.log_segment(at.segment).filter(|row| row.born == at.born);
            let servers = || row.iter().flat_map(|row| &row.replicas).map(|replica| replica.server);
            if row.is_none() || servers().any(|id| ctx.pool.has_answered(id, written + AGED)) {
                self.last_pages.pop();
                continue;
            }
            // A batch that could not be placed would keep an idle steward from handing its shards over.
            let silent = ctx.pool.silent(ctx.now);
            let needed = self.open.length() + page.bytes + 2 * MOST_FRAMING;
            if !servers().all(|id| silent.contains(&id))
                || needed > self.room.min(self.segments.healthy_room(ctx))
            {
                break;
            }
            self.close(ctx);
            let batch = *last.insert(self.open_number());
            for entry in self.last_pages.pop()?.entries {
                self.open.open(Stream::Feed).0.builder.entry(&entry);
                self.last_pages.add(batch, entry);
            }
            self.close(ctx);
        }
        last
    }
}
