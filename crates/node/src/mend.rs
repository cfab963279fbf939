//! Writing good bytes over a replica that has failed a check.

use hotshard_format::checksum::Address;
use hotshard_format::ids::ServerId;
use hotshard_wire::verb::Verb;

use crate::context::Context;
use crate::purpose::Purpose;

impl Context {
    /// Where `at` lies on this server, while that memory is certain to be the segment's.
    ///
    /// An extent is used again only when every member has confirmed a map without it and has no
    /// earlier write under way, and every evicted node is fenced and has lost its connections. So a
    /// read that comes back while this holds saw the segment, and a write that leaves hits it.
    pub fn replica_offset(&self, server: ServerId, at: Address) -> Option<u64> {
        let row = self.map.segment(at.segment).filter(|row| row.born == at.born)?;
        let replica = row.replicas.iter().find(|replica| replica.server == server)?;
        (!self.pool.fenced).then_some(replica.offset + u64::from(at.offset))
    }

    /// Replaces a damaged record or batch with the `good` bytes, which have passed their check at
    /// that address. Nobody waits for it: if the write is lost, the next reader mends it.
    pub fn mend(&mut self, server: ServerId, at: Address, good: &[u8]) {
        let Some(offset) = self.replica_offset(server, at) else { return };
        self.counters.damaged_records += 1;
        tracing::warn!(%server, segment = %at.segment, at.offset, "mending a damaged replica");
        let _ = self.pool.send(server, &[Verb::Write { offset, bytes: good }], Purpose::Nothing);
    }
}
