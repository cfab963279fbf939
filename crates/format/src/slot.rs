//! Where a key lives in the index, and the 16 bytes that point at its record.

use serde::{Deserialize, Serialize};

use crate::ids::{SegmentId, ShardId};

/// The number of slots in a bucket.
pub const BUCKET_SLOTS: usize = 16;
/// The size of a slot.
pub const SLOT_BYTES: usize = 16;

/// A key's shard and its 32-bit tag within that shard. Never zero.
///
/// Different keys may share a fingerprint, so only the key in a record says whose it is.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    /// The fingerprint of `key` in a cluster with this seed and number of shards.
    #[inline]
    pub fn of(key: &[u8], seed: u64, shards: u32) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(key, seed);
        Self::new(ShardId(scale((hash >> 32) as u32, shards)), (hash as u32).max(1))
    }

    #[inline]
    pub fn new(shard: ShardId, tag: u32) -> Self {
        Self(u64::from(shard.0) << 32 | u64::from(tag))
    }

    #[inline]
    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> 32) as u32)
    }

    #[inline]
    pub fn tag(self) -> u32 {
        self.0 as u32
    }
}

/// The two buckets that a tag may sit in. They differ unless the table has only one.
///
/// They depend on the tag alone, so a table can be rebuilt without reading any key.
#[inline]
pub fn buckets_of(tag: u32, buckets: u32) -> [u32; 2] {
    let first = scale(tag, buckets);
    let second = first + 1 + scale(tag.wrapping_mul(0x9E37_79B1), buckets - 1);
    [first, if second >= buckets { second - buckets } else { second }]
}

#[inline]
fn scale(hash: u32, range: u32) -> u32 {
    ((u64::from(hash) * u64::from(range)) >> 32) as u32
}

/// From the lowest bit: tag (32), size class (8), expiring (1), offset in 8-byte units (21),
/// segment (22), version (35), room for a table's [check](crate::cell) (8), hidden (1). An empty slot
/// has tag zero and keeps a version.
///
/// The version counts the changes of this one slot and wraps around, so no content recurs at an
/// address for as long as any verb can be under way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    #[serde(with = "postcard::fixint::le")]
    low: u64,
    #[serde(with = "postcard::fixint::le")]
    high: u64,
}

const SIZE: (u32, u32) = (32, 8);
const EXPIRING: (u32, u32) = (40, 1);
const OFFSET: (u32, u32) = (41, 21);
const SEGMENT: (u32, u32) = (62, 22);
const VERSION: (u32, u32) = (84, VERSION_BITS);
pub(crate) const VERSION_BITS: u32 = 35;
const VERSIONS: u64 = 1 << VERSION.1;
const HIDDEN: (u32, u32) = (127, 1);

impl Slot {
    /// A slot that was never used.
    pub const UNUSED: Self = Self { low: 0, high: 0 };

    /// Stands for a slot or a record that cannot be read any more. No record has its size of zero, and
    /// its location of all ones keeps it dozens of flipped bits from an empty slot.
    pub const LOST: Self =
        Self { low: !0 << OFFSET.0 | 1, high: 1 << 63 | ((1 << (VERSION.0 - 64)) - 1) };

    /// What takes the place of a slot in this bucket that is damaged beyond repair. Any key that may
    /// sit in the bucket may have been its key.
    pub fn lost_in(bucket: u32, buckets: u32) -> Self {
        let tag = (u64::from(bucket) << 32).div_ceil(buckets.into());
        Self { low: Self::LOST.low & !1 | tag.max(1), ..Self::LOST }
    }

    /// A slot for a record of `length` bytes at `offset` in a batch that has no place yet.
    #[inline]
    pub fn in_batch(tag: u32, offset: u32, length: u32, expiring: bool) -> Self {
        Self::from_bits(tag.into())
            .with(SIZE, size_class(length).into())
            .with(EXPIRING, expiring.into())
            .with(OFFSET, (offset / 8).into())
    }

    /// This slot, once its batch lies at `offset` in `segment`.
    #[inline]
    pub fn placed(self, segment: SegmentId, offset: u32) -> Self {
        if self.is_empty() {
            return self;
        }
        self.with(SEGMENT, segment.0.into()).with(OFFSET, ((self.offset() + offset) / 8).into())
    }

    /// This slot, with the version that follows that of `previous`. Only an unused slot has version zero.
    #[inline]
    pub fn after(self, previous: Self) -> Self {
        self.with(VERSION, ((previous.version() + 1) % VERSIONS).max(1))
    }

    /// Whether its version is later than that of `other`, which is for the same position.
    #[inline]
    pub fn is_after(self, other: Self) -> bool {
        (1..VERSIONS / 2).contains(&(self.version().wrapping_sub(other.version()) % VERSIONS))
    }

    /// Whether they differ in nothing but their versions.
    pub fn says_the_same(self, other: Self) -> bool {
        self.with(VERSION, 0) == other.with(VERSION, 0)
    }

    /// Whether a steward could have put it in this bucket.
    #[inline]
    pub fn fits(self, bucket: u32, buckets: u32) -> bool {
        match self.tag() {
            0 => self.with(VERSION, 0) == Self::UNUSED,
            _ if self.is_lost() => self.says_the_same(Self::lost_in(bucket, buckets)),
            tag => buckets_of(tag, buckets).contains(&bucket),
        }
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.tag() == 0
    }

    #[inline]
    pub fn is_lost(self) -> bool {
        !self.is_empty() && self.field(SIZE) == 0
    }

    /// Whether it stands for a slot that cannot be read until a stale table is back. That is a lost slot
    /// with no version, and no table ever holds it.
    #[inline]
    pub fn is_awaited(self) -> bool {
        self.is_lost() && self.version() == 0
    }

    /// This slot, for a record that only the steward reads.
    #[inline]
    pub fn hidden(self) -> Self {
        self.with(HIDDEN, 1)
    }

    /// Whether it is a key's: neither empty nor hidden. Lookups, scans and counts skip the others.
    #[inline]
    pub fn is_visible(self) -> bool {
        !self.is_empty() && !self.is_hidden()
    }

    #[inline]
    pub fn is_hidden(self) -> bool {
        self.field(HIDDEN) == 1
    }

    #[inline]
    pub fn tag(self) -> u32 {
        self.low as u32
    }

    /// At least the record's length, and at most a sixteenth more.
    #[inline]
    pub fn size(self) -> u32 {
        let class = self.field(SIZE) as u32;
        8 * if class < 16 { class } else { (16 + class % 16) << (class / 16 - 1) }
    }

    /// Whether the record has an expiry time.
    #[inline]
    pub fn is_expiring(self) -> bool {
        self.field(EXPIRING) == 1
    }

    #[inline]
    pub fn offset(self) -> u32 {
        self.field(OFFSET) as u32 * 8
    }

    #[inline]
    pub fn segment(self) -> SegmentId {
        SegmentId(self.field(SEGMENT) as u32)
    }

    #[inline]
    pub fn version(self) -> u64 {
        self.field(VERSION)
    }

    #[inline]
    pub fn bits(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    #[inline]
    pub fn from_bits(bits: u128) -> Self {
        Self { low: bits as u64, high: (bits >> 64) as u64 }
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; SLOT_BYTES] {
        self.bits().to_le_bytes()
    }

    #[inline]
    fn field(self, (shift, width): (u32, u32)) -> u64 {
        (self.bits() >> shift) as u64 & ((1 << width) - 1)
    }

    #[inline]
    fn with(self, (shift, width): (u32, u32), value: u64) -> Self {
        assert!(value < 1 << width, "a slot's field overflowed");
        Self::from_bits(self.bits() & !(((1 << width) - 1) << shift) | u128::from(value) << shift)
    }
}

/// Rounds a length up to a number with a 4-bit exponent and a 4-bit mantissa, in 8-byte units.
#[inline]
fn size_class(length: u32) -> u32 {
    let units = length.div_ceil(8);
    let shift = units.max(16).ilog2() - 4;
    16 * shift + units.div_ceil(1 << shift)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn fields_survive(
            tag in 1u32.., at in 0u32..1 << 20, base in 0u32..1 << 20, length in 24u32..2 << 20,
            expiring: bool, segment in 0..crate::MAX_SEGMENTS, version in 0..VERSIONS - 1,
        ) {
            let slot = Slot::in_batch(tag, at * 8, length, expiring)
                .after(Slot::UNUSED.with(VERSION, version))
                .placed(SegmentId(segment), base * 8);
            let slot = crate::cell::Cell::of(slot).sound().unwrap();
            prop_assert_eq!(
                (slot.tag(), slot.offset(), slot.is_expiring(), slot.segment().0, slot.version()),
                (tag, (at + base) * 8, expiring, segment, version + 1)
            );
            prop_assert!((length..=length + length / 16 + 8).contains(&slot.size()));
        }

        #[test]
        fn versions_keep_their_order_where_they_wrap(before in 1u64..4, steps in 1..8) {
            let first = Slot::UNUSED.with(VERSION, VERSIONS - before);
            let last = (0..steps).fold(first, |slot, _| Slot::UNUSED.after(slot));
            prop_assert!(last.is_after(first) && !first.is_after(last) && !last.is_after(last));
        }

        #[test]
        fn a_lost_slot_fits_its_bucket(place: u32, buckets in 1u32..=1 << 22) {
            let slot = Slot::lost_in(place % buckets, buckets);
            prop_assert!(slot.is_lost() && !slot.is_visible() && slot.fits(place % buckets, buckets));
        }

        #[test]
        fn buckets_are_distinct_and_in_range(tag: u32, buckets in 1u32..1 << 22) {
            let [first, second] = buckets_of(tag, buckets);
            prop_assert!(first < buckets && second < buckets);
            prop_assert_eq!(first == second, buckets == 1);
        }
    }
}
