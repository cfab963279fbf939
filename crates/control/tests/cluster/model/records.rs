//! Where each key's record lies. A key stands for many real ones, so that a large pool is cheap.

use hotshard_format::ids::{MapVersion, SegmentId, ShardId};
use hotshard_map::Map;

use super::{Cluster, SEGMENT, ms};

pub const BYTES: u32 = SEGMENT as u32 / 64;

#[derive(Debug, Default)]
pub struct Records {
    /// By key. A key's shard is its remainder.
    pub homes: Vec<Option<(SegmentId, MapVersion)>>,
    /// Puts a second at each node, of keys drawn evenly from its shards.
    pub put_rate: f64,
    /// Keys that were never written come first.
    pub loading: bool,
    /// So many of the first keys are not written any more.
    pub cold: usize,

    /// How many records fewer fit in a segment than their size suggests.
    pub waste: u32,
    /// Each record fills a whole segment, which keeps the model of a huge pool small.
    pub huge: bool,
    /// Stewards keep so many more open segments, as real ones do when all of theirs are on one server.
    pub extra_spares: usize,
    /// Closed segments stay open for now, as they do until origins have confirmed their replies.
    pub seals_wait: bool,
    pub puts: u64,
    pub held: u64,
    pub refused: u64,
    pub moved: u64,
}

impl Records {
    /// Makes room for as many keys as fill this many segments.
    pub fn size_for(&mut self, segments: u64) {
        self.homes.resize((segments * SEGMENT / u64::from(self.bytes())) as usize, None);
    }

    pub fn bytes(&self) -> u32 {
        if self.huge { SEGMENT as u32 } else { BYTES }
    }

    pub fn per_segment(&self) -> u32 {
        SEGMENT as u32 / self.bytes() - self.waste
    }

    pub fn keys_of(&self, shard: ShardId, map: &Map) -> impl Iterator<Item = usize> + use<> {
        (shard.index()..self.homes.len()).step_by(map.shards.len())
    }

    pub fn stored(&self) -> usize {
        self.homes.iter().flatten().count()
    }

    #[track_caller]
    pub fn assert_none_freed(&self, map: &Map) {
        for &(id, born) in self.homes.iter().flatten() {
            assert_eq!(map.segment(id).map(|row| row.born), Some(born), "a live segment was freed");
        }
    }
}

impl Cluster {
    /// Writes as many keys as fill this many segments, and stops.
    pub fn load(&mut self, segments: u64) {
        let records = &mut self.world.records;
        records.size_for(segments);
        (records.loading, records.put_rate) = (true, 2000.0);
        self.within(ms(600_000), |c| {
            c.run(ms(100));
            c.world.records.stored() == c.world.records.homes.len()
        });
        let Records { homes, huge, .. } = std::mem::take(&mut self.world.records);
        self.world.records = Records { homes, huge, ..Records::default() };
    }
}
