//! Which slots of a new cluster's tables have ever been used, while the others are still zeros.
//!
//! A shard's first steward has seen every insert. So it can tell damage from unwritten memory with no
//! second table, which no later steward can.

use hotshard_format::slot::BUCKET_SLOTS;

/// A bit for each slot, by bucket.
pub struct Filled(Vec<u16>);

impl Filled {
    pub fn new(buckets: u32) -> Self {
        Self(vec![0; buckets as usize])
    }

    #[inline]
    pub fn note(&mut self, position: u32) {
        if let Some(bits) = self.0.get_mut(position as usize / BUCKET_SLOTS) {
            *bits |= 1 << (position as usize % BUCKET_SLOTS);
        }
    }

    /// Whether this position has been written in tables of so many buckets. Those of another size
    /// were rebuilt, and so written whole.
    pub fn is_written(&self, position: u32, buckets: u32) -> bool {
        let (bucket, at) = (position as usize / BUCKET_SLOTS, position as usize % BUCKET_SLOTS);
        self.0.len() != buckets as usize || self.0[bucket] >> at & 1 == 1
    }
}
