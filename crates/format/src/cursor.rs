//! Where a scan goes on.

use serde::{Deserialize, Serialize};

use crate::ids::ShardId;

/// A place in a scan. From the top: shard (20 bits), the tables' birth (its low 22), bucket (22).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor(pub u64);

impl Cursor {
    /// The most buckets in a table.
    pub const BUCKETS: u32 = 1 << 22;
    const FIELD: u64 = Self::BUCKETS as u64 - 1;

    pub fn start_of(shard: ShardId) -> Self {
        Self::new(shard, 0, 0)
    }

    pub fn new(shard: ShardId, born: u64, bucket: u32) -> Self {
        Self(u64::from(shard.0) << 44 | (born & Self::FIELD) << 22 | u64::from(bucket))
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> 44) as u32)
    }

    /// The bucket to go on from. In tables of another birth slots have moved, so that is the first.
    pub fn bucket(self, born: u64) -> u32 {
        if (self.0 >> 22 ^ born) & Self::FIELD == 0 { (self.0 & Self::FIELD) as u32 } else { 0 }
    }
}
