//! Where a key lives in the index, and the 24 bytes that point at its record.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::checksum::Address;
use crate::ids::{SegmentId, ShardId};
use crate::rules::{Rule, upheld};

/// The size of a slot.
pub const SLOT_BYTES: usize = 24;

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

#[inline]
pub(crate) fn scale(hash: u32, range: u32) -> u32 {
    ((u64::from(hash) * u64::from(range)) >> 32) as u32
}

/// 59 bits of a key's hash, by a keyed function that has nothing to do with the [`Fingerprint`]'s. Never zero.
///
/// A slot that has one says without its record whose it is, and that the key has no ids to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyProof(NonZeroU64);

impl KeyProof {
    pub(crate) fn from_hash(hash: u64) -> Self {
        Self(NonZeroU64::new(hash >> PROOF_AT).unwrap_or(NonZeroU64::MIN))
    }
}

/// From the lowest bit: tag (32), size class (8), expiring (1), offset in 8-byte units (21), segment (22),
/// the version's lower bits (43), hidden (1), its upper bits (4), whether the proven key is a hash (1), and
/// the [`KeyProof`] or zero (59). An empty slot has tag zero and keeps a version. A hidden slot has no proof, and
/// the bit for a hash then says that it is [buried](Slot::buried).
///
/// The slot of a [patch](crate::patch) points at its base too. It has size class 1, which no record has, and in
/// place of a proof the patch's size class, and the base's size class, offset and segment.
///
/// The version is that of the batch which last changed this one slot, so no content recurs at an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot {
    #[serde(with = "postcard::fixint::le")]
    low: u64,
    #[serde(with = "postcard::fixint::le")]
    high: u64,
    #[serde(with = "postcard::fixint::le")]
    top: u64,
}

const SIZE: (u32, u32) = (32, 8);
const EXPIRING: (u32, u32) = (40, 1);
const OFFSET: (u32, u32) = (41, 21);
const SEGMENT: (u32, u32) = (62, 22);
const LOW_VERSION: (u32, u32) = (84, 43);
const HIDDEN: (u32, u32) = (127, 1);
/// In the top word. The bits below the first are the version's.
const HASH_AT: u32 = 4;
const PROOF_AT: u32 = HASH_AT + 1;
const TOP_VERSION: u64 = (1 << HASH_AT) - 1;
const PATCHED: u64 = 1;

impl Slot {
    /// Versions have this many bits, and never wrap. At 100,000 batches a second they last 44 years.
    pub const VERSION_BITS: u32 = LOW_VERSION.1 + HASH_AT;

    /// The largest size that it can show.
    pub const MOST_BYTES: u32 = 8 * (31 << 14);

    /// A slot that was never used.
    pub const UNUSED: Self = Self { low: 0, high: 0, top: 0 };

    /// Stands for a slot or a record that cannot be read any more. It is hidden, has a location of all
    /// ones, and no record has its size of zero.
    pub const LOST: Self = Self::lost_with(1);

    pub(crate) const fn lost_with(tag: u32) -> Self {
        let high = 1 << 63 | ((1 << (LOW_VERSION.0 - 64)) - 1);
        Self { low: !0 << OFFSET.0 | tag as u64, high, top: 0 }
    }

    /// A slot for a record of `length` bytes at `offset` in a batch that has no place yet.
    #[inline]
    pub fn in_batch(tag: u32, offset: u32, length: u32, expiring: bool) -> Self {
        Self::from_low_bits(tag.into())
            .with(SIZE, size_class(length).into())
            .with(EXPIRING, expiring.into())
            .with(OFFSET, (offset / 8).into())
    }

    /// This slot, once its batch lies at `offset` in `segment`.
    #[inline]
    pub fn placed(self, segment: SegmentId, offset: u32) -> Self {
        if self.is_empty() || self.is_buried() {
            return self;
        }
        self.with(SEGMENT, segment.0.into()).with(OFFSET, ((self.offset() + offset) / 8).into())
    }

    /// This slot, with the version that follows that of `previous`. Only an unused slot has version zero.
    #[inline]
    pub fn after(self, previous: Self) -> Self {
        self.with_version(previous.version() + 1)
    }

    /// This slot with another version, which must fit in [`Self::VERSION_BITS`].
    #[inline]
    pub fn with_version(self, version: u64) -> Self {
        assert!(version < 1 << Self::VERSION_BITS, "a slot's version overflowed");
        let top = self.top & !TOP_VERSION | version >> LOW_VERSION.1;
        Self { top, ..self.with(LOW_VERSION, version % (1 << LOW_VERSION.1)) }
    }

    /// Whether its version is later than that of `other`, which is for the same position.
    #[inline]
    pub fn is_after(self, other: Self) -> bool {
        self.version() > other.version()
    }

    #[inline]
    pub(crate) fn with_proof(self, proof: KeyProof, is_hash: bool) -> Self {
        let proven = proof.0.get() << PROOF_AT | u64::from(is_hash) << HASH_AT;
        Self { top: self.top & TOP_VERSION | proven, ..self }
    }

    /// This slot of a patch, whose base lies at this address and has this size.
    pub(crate) fn with_base(self, (at, size): (Address, u32)) -> Self {
        let fields = [
            (at.segment.0.into(), SEGMENT),
            ((at.offset / 8).into(), OFFSET),
            (size_class(size).into(), SIZE),
            (self.field(SIZE), SIZE),
        ];
        let bits = fields
            .into_iter()
            .fold(0, |bits, (value, (_, width)): (u64, _)| bits << width | (value % (1 << width)));
        Self { top: self.top & TOP_VERSION | bits << PROOF_AT, ..self.with(SIZE, PATCHED) }
    }

    #[inline]
    pub fn is_patched(self) -> bool {
        self.field(SIZE) == PATCHED
    }

    /// This slot without any base.
    #[inline]
    pub fn own(self) -> Self {
        if !self.is_patched() {
            return self;
        }
        let class = (self.top >> PROOF_AT) % (1 << SIZE.1);
        Self { top: self.top & TOP_VERSION, ..self.with(SIZE, class) }
    }

    /// A slot for its patch's base, or this one if its record is whole.
    #[inline]
    pub fn base(self) -> Self {
        if !self.is_patched() {
            return self;
        }
        let mut bits = self.top >> (PROOF_AT + SIZE.1);
        [SIZE, OFFSET, SEGMENT].into_iter().fold(self.own(), |slot, field| {
            let value = bits % (1 << field.1);
            bits >>= field.1;
            slot.with(field, value)
        })
    }

    /// A slot for each record that it keeps alive. Whoever asks which segments a slot needs must go by these.
    #[inline]
    pub fn parts(self) -> impl Iterator<Item = Self> + Clone {
        let has_base = self.is_patched() && upheld(Rule::BaseIsLive);
        std::iter::once(self.own()).chain(has_base.then(|| self.base()))
    }

    /// Whether it has a [proof](Self::proof), and its key holds a hash.
    #[inline]
    pub fn proves_hash(self) -> bool {
        self.top >> HASH_AT & 1 == 1 && !self.is_hidden()
    }

    /// Only a visible value with no ids and no mark of their loss may have one, and an older release's has
    /// none. Without it, only the record says whose the slot is.
    #[inline]
    pub fn proof(self) -> Option<KeyProof> {
        NonZeroU64::new(self.top >> PROOF_AT).filter(|_| !self.is_patched()).map(KeyProof)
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

    /// This slot of a value, once the key is deleted and the record stays where it is as [its tombstone](crate::record::Record::buried).
    pub fn buried(self) -> Self {
        Self { top: self.top & TOP_VERSION | 1 << HASH_AT, ..self.own().hidden().with(EXPIRING, 1) }
    }

    #[inline]
    pub fn is_buried(self) -> bool {
        self.is_hidden() && self.top >> HASH_AT == 1
    }

    /// As the slot of a batch's update: whether that batch has a record for it.
    #[inline]
    pub fn brings_record(self) -> bool {
        !self.is_empty() && !self.is_buried()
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

    /// At least the length of the record and of any base, and at most a sixteenth more.
    #[inline]
    pub fn size(self) -> u32 {
        match self.field(SIZE) {
            PATCHED => {
                let class = |nth| u32::from((self.top >> (PROOF_AT + nth * SIZE.1)) as u8);
                size_of_class(class(0)) + size_of_class(class(1))
            }
            class => size_of_class(class as u32),
        }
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
        self.field(LOW_VERSION) | (self.top & TOP_VERSION) << LOW_VERSION.1
    }

    #[inline]
    pub(crate) fn low_bits(self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }

    #[inline]
    pub(crate) fn from_low_bits(bits: u128) -> Self {
        Self { low: bits as u64, high: (bits >> 64) as u64, top: 0 }
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; SLOT_BYTES] {
        zerocopy::transmute!([self.low, self.high, self.top].map(u64::to_le))
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; SLOT_BYTES]) -> Self {
        let words: [u64; 3] = zerocopy::transmute!(bytes);
        let [low, high, top] = words.map(u64::from_le);
        Self { low, high, top }
    }

    #[inline]
    fn field(self, (shift, width): (u32, u32)) -> u64 {
        (self.low_bits() >> shift) as u64 & ((1 << width) - 1)
    }

    #[inline]
    fn with(self, (shift, width): (u32, u32), value: u64) -> Self {
        assert!(value < 1 << width, "a slot's field overflowed");
        let bits = self.low_bits() & !(((1 << width) - 1) << shift) | u128::from(value) << shift;
        Self { top: self.top, ..Self::from_low_bits(bits) }
    }
}

/// Rounds a length up to a number with a 4-bit exponent and a 4-bit mantissa, in 8-byte units.
#[inline]
fn size_class(length: u32) -> u32 {
    let units = length.div_ceil(8);
    let shift = units.max(16).ilog2() - 4;
    16 * shift + units.div_ceil(1 << shift)
}

#[inline]
fn size_of_class(class: u32) -> u32 {
    8 * if class < 16 { class } else { (16 + class % 16) << (class / 16 - 1) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn fields_survive(
            tag in 1u32.., at in 0u32..1 << 20, base in 0u32..1 << 20, length in 24u32..2 << 20,
            expiring: bool, segment in 0..crate::MAX_SEGMENTS, version in 0..(1u64 << Slot::VERSION_BITS) - 1, hash: u64,
            is_hash: bool,
        ) {
            let slot = Slot::in_batch(tag, at * 8, length, expiring)
                .with_proof(KeyProof::from_hash(hash), is_hash)
                .after(Slot::UNUSED.with_version(version))
                .placed(SegmentId(segment), base * 8);
            let slot = Slot::from_bytes(slot.to_bytes());
            prop_assert!(slot.is_visible() && slot.proof() == Some(KeyProof::from_hash(hash)));
            prop_assert_eq!(
                (slot.tag(), slot.offset(), slot.is_expiring(), slot.segment().0, slot.version()),
                (tag, (at + base) * 8, expiring, segment, version + 1)
            );
            prop_assert_eq!(slot.proves_hash(), is_hash);
            prop_assert!((length..=length + length / 16 + 8).contains(&slot.size()));
        }

        #[test]
        fn a_patchs_slot_has_both_records(
            tag in 1u32.., places in [(0..crate::MAX_SEGMENTS, 0u32..1 << 21, 24u32..2 << 20), (0..crate::MAX_SEGMENTS, 0u32..1 << 21, 24u32..2 << 20)],
            version in 0..1u64 << Slot::VERSION_BITS,
        ) {
            let [own, base] = places.map(|(segment, at, length)| {
                Slot::in_batch(tag, 0, length, false).with_version(version).placed(SegmentId(segment), at * 8)
            });
            let at = Address { segment: base.segment(), born: Default::default(), offset: base.offset() };
            let slot = Slot::in_batch(tag, 0, own.size(), false).with_base((at, base.size()));
            let slot = slot.with_version(version).placed(own.segment(), own.offset());
            prop_assert!(slot.is_visible() && slot.proof().is_none() && !slot.proves_hash() && !slot.is_lost());
            prop_assert_eq!((Vec::from_iter(slot.parts()), slot.size()), (vec![own, base], own.size() + base.size()));
            prop_assert_eq!(Vec::from_iter(slot.buried().parts()), [own.buried()]);
        }
    }
}
