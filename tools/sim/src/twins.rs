//! Compares each twin that is adopted with the replicas that it was made from.

use hotshard_format::batch::{Entry, Stored, Update};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::record::Record;
use hotshard_map::{Change, Delta, Extent, SegmentState};

use crate::report::Check;
use crate::world::World;

impl World {
    pub(crate) fn check_twins(&mut self, delta: &Delta) {
        for change in &delta.changes {
            let Change::Twin(segment, None) = *change else { continue };
            let Some(twin) = self.map_before.twins.get(&segment).copied() else { continue };
            let row =
                self.map().log_segment(segment).filter(|it| it.replicas.contains(&twin.extent));
            let Some(row) = row.cloned() else {
                let is_freed = self.map().log_segment(segment).is_none();
                self.tally.add("twins dropped", 1);
                self.tally.add("segments freed with a twin", is_freed.into());
                continue;
            };
            self.tally.add("twins adopted", 1);
            let is_stub = self.map().feed.stubs.length(twin.extent).is_some();
            self.tally.add("stubs adopted", is_stub.into());
            self.tally
                .add("kept segments copied", matches!(row.state, SegmentState::Kept(_)).into());
            let before = self.map_before.log_segment(segment);
            let was_whole = before.is_some_and(|it| self.map_before.is_whole(&it.replicas));
            self.tally.add("kept segments moved for a table", was_whole.into());
            if row.replicas[0].server == row.replicas[1].server {
                self.fail(Check::Durable, format!("segment {segment} lies twice on one server"));
            }
            let start = Address { segment, born: row.born, offset: 0 };
            let Some(whole) = self.whole_bytes(&twin.extent, start) else { continue };
            // An append that was given up may still come, so only what was trimmed is sure to count.
            let old =
                self.map_before.log_segment(segment).into_iter().flat_map(|row| &row.replicas);
            let trimmed = old.filter_map(|it| Some(self.footer(it, start)?.trimmed)).max();
            let end = self.footer(&twin.extent, start).map(|footer| footer.end);
            if end.is_none_or(|end| end > whole) || trimmed > Some(whole) {
                let detail = format!("the twin of segment {segment} has only {whole} good bytes");
                self.fail(Check::Durable, detail);
            }
        }
    }

    /// The replica may just have left the map.
    fn extent_bytes(&self, replica: &Extent) -> usize {
        let stub = [self.map(), &self.map_before].map(|map| map.feed.stubs.length(*replica));
        stub[0].or(stub[1]).unwrap_or(self.setup.segment_bytes) as usize
    }

    /// A replica's bytes, if its server still runs.
    fn bytes_of(&self, replica: &Extent) -> Option<&[u8]> {
        self.map().servers.get(&replica.server)?;
        let (s, base) = self.place_of(replica)?;
        let region = self.servers[s].as_ref()?.region.bytes();
        Some(&region[base as usize..][..self.extent_bytes(replica)])
    }

    pub(crate) fn footer(&self, replica: &Extent, start: Address) -> Option<Footer> {
        let at = Footer::address(start, self.setup.segment_bytes);
        let checksums = Checksums::new(self.map().settings.seed);
        Footer::decode(self.bytes_of(replica)?.last_chunk::<FOOTER>()?, at, &checksums)
    }

    /// Where the run of undamaged batches ends that begins `at` this address.
    pub(crate) fn whole_bytes(&self, replica: &Extent, mut at: Address) -> Option<u32> {
        let (bytes, checksums) =
            (self.bytes_of(replica)?, Checksums::new(self.map().settings.seed));
        let from = |at: Address| &bytes[at.offset as usize..];
        while let Ok(batch) = Stored::decode(from(at), at, &checksums) {
            let is_damaged = |entry: &Entry<'_>| {
                let Entry::Update(Update { slot, .. }) = *entry else { return false };
                let record = at.plus(slot.offset());
                slot.brings_record() && Record::decode(from(record), record, &checksums).is_none()
            };
            if batch.entries.iter().any(is_damaged) {
                break;
            }
            at = at.plus(batch.length);
        }
        Some(at.offset)
    }
}
