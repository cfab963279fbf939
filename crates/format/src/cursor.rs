//! Where a scan goes on.

use serde::{Deserialize, Serialize};

use crate::ids::ShardId;

const BUCKET_BITS: u32 = 22;
/// A table's size is kept as its power of two (5 bits), the bit after its first, and its generation.
const SIZE_BITS: u32 = 10;
const GENERATION_BITS: u32 = 4;
/// No table shrinks below this. A smaller one has too few sizes to show a generation.
const LEAST_SHRUNK: u32 = 64;
const SHARD_SHIFT: u32 = BUCKET_BITS + SIZE_BITS;
const SHARD_BITS: u32 = 20;
const ONE_SHARD: u64 = 1 << (SHARD_SHIFT + SHARD_BITS);

/// Some clients keep a cursor in a double, which must hold it exactly.
const _: () = assert!(ONE_SHARD < 1 << f64::MANTISSA_DIGITS);

/// A place in a scan. From the top: whether the scan ends with this shard (1 bit), the shard (20),
/// the size of its table (10) and the bucket (22).
///
/// The size says whether the bucket still means anything. Keys keep their places when a table is
/// rebuilt at the same size, so it is enough that no size comes back. The remainder of a size by
/// [`GENERATIONS`](Self::GENERATIONS) is the table's *generation*. Growing keeps it, and shrinking
/// takes the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor(pub u64);

impl Cursor {
    /// The most buckets in a table.
    pub const BUCKETS: u32 = 1 << BUCKET_BITS;
    /// A table can shrink one time fewer than this.
    pub const GENERATIONS: u32 = 1 << GENERATION_BITS;
    /// The most shards in a cluster.
    pub const SHARDS: u32 = 1 << SHARD_BITS;

    /// The start of a scan of this shard alone.
    pub fn only(shard: ShardId) -> Self {
        Self(Self::start_of(shard).0 | ONE_SHARD)
    }

    pub fn start_of(shard: ShardId) -> Self {
        Self(u64::from(shard.0) << SHARD_SHIFT)
    }

    /// The same scan at a bucket of its shard's table, which has so many `buckets`.
    pub fn at(self, bucket: u32, buckets: u32) -> Self {
        Self(
            self.0 >> SHARD_SHIFT << SHARD_SHIFT | size(buckets) << BUCKET_BITS | u64::from(bucket),
        )
    }

    pub fn shard(self) -> ShardId {
        ShardId(((self.0 & !ONE_SHARD) >> SHARD_SHIFT) as u32)
    }

    pub fn ends_with_shard(self) -> bool {
        self.0 & ONE_SHARD != 0
    }

    /// The bucket to go on from in a table of so many. If its size has changed, that is the first.
    pub fn bucket(self, buckets: u32) -> u32 {
        let bucket = self.0 as u32 % Self::BUCKETS;
        if self == self.at(bucket, buckets) && bucket < buckets { bucket } else { 0 }
    }

    /// Whether a scan can tell that a table of `old` buckets was replaced by one of `new`.
    pub fn tells_apart(old: u32, new: u32) -> bool {
        size(new) != size(old)
    }

    /// The size for a table of `old` buckets that needs `wanted`, which is at least half as many more.
    pub fn grown(old: u32, wanted: u32) -> u32 {
        if old < LEAST_SHRUNK { wanted } else { in_generation(wanted, old).min(Self::BUCKETS) }
    }

    /// The size for a table of about `wanted` buckets that is to grow into one of `later`.
    pub fn before(later: u32, wanted: u32) -> u32 {
        in_generation(wanted.max(LEAST_SHRUNK), later)
    }

    /// The size for a table of `old` buckets that needs only `wanted`. `grown` are the sizes of a table
    /// of its cluster that only grows. No table returns to that generation, so none ever returns to
    /// any. One of the greatest size has lost its generation, and stays as it is too.
    pub fn shrunk(old: u32, wanted: u32, mut grown: impl Iterator<Item = u32>) -> Option<u32> {
        let first = grown.find(|&buckets| buckets >= LEAST_SHRUNK)?;
        let is_last = (old + 1) % Self::GENERATIONS == first % Self::GENERATIONS;
        (old < Self::BUCKETS && !is_last).then(|| in_generation(wanted.max(LEAST_SHRUNK), old + 1))
    }
}

/// The first size from `least` on that is of the same generation as `other`.
fn in_generation(least: u32, other: u32) -> u32 {
    least + other.wrapping_sub(least) % Cursor::GENERATIONS
}

fn size(buckets: u32) -> u64 {
    let exponent = buckets.max(1).ilog2();
    let magnitude = exponent << 1 | (buckets << 1 >> exponent) & 1;
    u64::from(magnitude << GENERATION_BITS | (buckets % Cursor::GENERATIONS))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_cursor_survives_a_double_and_restarts_in_any_larger_table(
            shard in prop_oneof![0..Cursor::SHARDS, Just(Cursor::SHARDS - 1)],
            (magnitude, buckets, bucket, more) in (0..BUCKET_BITS, any::<u32>(), any::<u32>(), any::<u32>()),
            only: bool,
        ) {
            let buckets = 1 + buckets % (2 << magnitude);
            let start = if only { Cursor::only } else { Cursor::start_of }(ShardId(shard));
            let cursor = Cursor(start.at(bucket % buckets, buckets).0 as f64 as u64);
            prop_assert!(cursor.0 < 1 << 53);
            prop_assert_eq!((cursor.shard().0, cursor.ends_with_shard()), (shard, only));
            prop_assert_eq!((start.bucket(buckets), cursor.bucket(buckets)), (0, bucket % buckets));
            let grown = Cursor::grown(buckets, buckets + buckets.div_ceil(2) + more % buckets);
            prop_assert!(grown == buckets || cursor.bucket(grown) == 0);
        }
    }
}
