//! Writing good bytes over a replica that has failed a check.

use hotshard_format::checksum::Address;
use hotshard_format::footer::Footer;
use hotshard_format::ids::ServerId;
use hotshard_format::record::Record;
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;
use rustc_hash::FxHashMap;

use crate::Context;
use crate::purpose::Purpose;
use crate::tokens::Reply;

/// No further suspect is read while this many bytes are on their way.
const CHECKUP_BYTES: u32 = 64 << 10;

/// The records that have failed a lookup's check, and whose replicas are to be compared.
#[derive(Default)]
pub struct Checkups {
    /// With their lengths.
    pub waiting: FxHashMap<Address, u32>,
    reading: Vec<(Address, Vec<(ServerId, Reply)>)>,
}

impl Context {
    /// Mends the suspects that have been read, and then reads some more.
    pub fn check_suspects(&mut self) {
        // The reads of a life that has ended get no replies.
        if !self.holds_lease() {
            return self.damage.checkups.reading.clear();
        }
        let mut replies = self.damage.checkups.reading.iter().flat_map(|(_, replies)| replies);
        if replies.any(|(_, reply)| reply.get().is_none()) {
            return;
        }
        for (at, replies) in std::mem::take(&mut self.damage.checkups.reading) {
            let records = Vec::from_iter(replies.iter().filter_map(|(server, reply)| {
                let bytes = reply.get().filter(|bytes| !bytes.is_empty())?;
                Some((
                    *server,
                    Record::decode(bytes, at, &self.checksums).map(|it| &bytes[..it.length()]),
                ))
            }));
            let Some(good) = records.iter().find_map(|(_, record)| *record) else { continue };
            let bad = records.iter().filter(|(_, record)| record.is_none());
            bad.for_each(|(server, _)| self.mend(*server, at, good));
        }
        let mut bytes = 0;
        while bytes < CHECKUP_BYTES
            && let Some((at, length)) =
                { self.damage.checkups.waiting.extract_if(|_, _| true).next() }
        {
            bytes += length;
            let replicas = self.map.segment(at.segment).map(|row| row.replicas.clone());
            let replies = Vec::from_iter(replicas.into_iter().flatten().filter_map(
                |Extent { server, .. }| {
                    let offset = self
                        .replica_offset(server, at)
                        .filter(|_| !self.map.owes(at.segment, server))?;
                    let (read, reply) = (Verb::Read { offset, length }, Reply::default());
                    self.pool
                        .send(server, &[read], Purpose::Log(reply.clone()))
                        .then_some((server, reply))
                },
            ));
            self.damage.checkups.reading.push((at, replies));
        }
    }

    /// Where `at` lies on this server, while that memory is certain to be the segment's.
    ///
    /// An extent is used again only when every member has confirmed a map without it and has no
    /// earlier write under way, and every evicted node is fenced and has lost its connections. So a
    /// read that comes back while this holds saw the segment, and a write that leaves hits it.
    pub fn replica_offset(&self, server: ServerId, at: Address) -> Option<u64> {
        let replica = self.replica(server, at)?;
        let is_stubs_footer = self.map.feed.stubs.length(replica).is_some()
            && at == Footer::address(at, self.map.settings.segment_bytes);
        let offset = if is_stubs_footer { self.map.batch_room(replica) } else { at.offset };
        Some(replica.offset + u64::from(offset))
    }

    /// The extent on this server of the segment that `at` is in, on the same terms.
    pub fn replica(&self, server: ServerId, at: Address) -> Option<Extent> {
        let row = self.map.log_segment(at.segment).filter(|row| row.born == at.born)?;
        row.replicas.iter().find(|it| it.server == server && !self.pool.fenced).copied()
    }

    /// How many of the `length` bytes from `at` on lie past the batches of a stub, where the memory is not its own.
    pub fn past_stub(&self, server: ServerId, at: Address, length: u32) -> u32 {
        let stub = self.replica(server, at).filter(|it| self.map.feed.stubs.length(*it).is_some());
        stub.map_or(0, |it| {
            length.saturating_sub(self.map.batch_room(it).saturating_sub(at.offset))
        })
    }

    /// Replaces a damaged record or batch with the `good` bytes, which have passed their check at
    /// that address. Nobody waits for it: if the write is lost, the next reader mends it.
    pub fn mend(&mut self, server: ServerId, at: Address, good: &[u8]) {
        let fits = self.past_stub(server, at, good.len() as u32) == 0;
        let Some(offset) = self.replica_offset(server, at).filter(|_| fits) else { return };
        self.counters.damaged_records += 1;
        tracing::warn!(%server, segment = %at.segment, at.offset, "mending a damaged replica");
        let _ = self.pool.send(server, &[Verb::Write { offset, bytes: good }], Purpose::Nothing);
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::{MapVersion, SegmentId};
    use hotshard_map::{Change, Segment, SegmentState};

    use super::*;
    use crate::Config;

    #[test]
    fn a_mend_goes_only_to_memory_that_the_segment_still_has() {
        let at = Address { segment: SegmentId(0), born: MapVersion(9), offset: 8 };
        let row = |born, server| {
            let replicas = [Extent { server: ServerId(server), offset: 0 }].into_iter().collect();
            Some(Segment { born: MapVersion(born), replicas, state: SegmentState::Sealed })
        };
        let cases = [
            (row(9, 1), false, 1),
            (None, false, 0),
            (row(12, 1), false, 0),
            (row(9, 2), false, 0),
            (row(9, 1), true, 0),
        ];
        for (row, is_fenced, mends) in cases {
            let mut ctx = Context::new(Config::for_tests());
            ctx.map.change(Change::Segment(at.segment, row));
            ctx.pool.fenced = is_fenced;
            ctx.mend(ServerId(1), at, &[7; 8]);
            assert_eq!(ctx.counters.damaged_records, mends);
        }
    }
}
