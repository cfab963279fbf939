//! Records that fail their checksum. The other replica is tried, and if that is no better the record
//! counts as lost, and its segment is taken out of the cleaning round so that the rest can be freed.

use std::collections::BTreeSet;

use hotshard_format::checksum::Address;
use hotshard_format::ids::{MapVersion, SegmentId, ServerId};
use rustc_hash::FxHashMap;

use crate::context::Context;

/// The most bad replicas that are remembered. One that is forgotten is just read again.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Damage {
    /// For each record with one bad replica, the server that has it.
    bad_replicas: FxHashMap<(SegmentId, MapVersion, u32), ServerId>,
    /// Segments in which a record has been found with no good replica, during this round.
    pub segments: BTreeSet<SegmentId>,
}

impl Damage {
    /// `server` answered a read with bytes that are not the record at `at`. Says whether the record
    /// has no good replica.
    pub fn misread(&mut self, ctx: &mut Context, server: ServerId, at: Address) -> bool {
        // A slow read may be answered after its segment was freed and its memory used again.
        let Some(row) = ctx.map.segment(at.segment).filter(|row| row.born == at.born) else {
            return false;
        };
        if self.bad_replicas.len() >= REMEMBERED {
            self.bad_replicas.clear();
        }
        let first =
            *self.bad_replicas.entry((at.segment, at.born, at.offset)).or_insert_with(|| {
                ctx.counters.damaged_records += 1;
                tracing::warn!(%server, segment = %at.segment, at.offset, "a record is damaged");
                server
            });
        let hopeless = row.replicas.iter().all(|it| [first, server].contains(&it.server));
        self.segments.extend(hopeless.then_some(at.segment));
        hopeless
    }
}

#[cfg(test)]
mod tests {
    use hotshard_map::{Change, Segment, SegmentState};

    use super::*;
    use crate::Config;

    #[test]
    fn a_read_that_outlives_its_segment_is_no_damage() {
        let mut ctx = Context::new(Config::for_tests());
        let mut damage = Damage::default();
        let (segment, born) = (SegmentId(0), MapVersion(9));
        let row = Segment { born, replicas: Default::default(), state: SegmentState::Sealed };
        ctx.map.change(Change::Segment(segment, Some(row)));
        for (born, damaged) in [(MapVersion(3), 0), (born, 1)] {
            let at = Address { segment, born, offset: 0 };
            damage.misread(&mut ctx, ServerId(1), at);
            assert_eq!(ctx.counters.damaged_records, damaged);
        }
    }
}
