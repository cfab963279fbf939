//! Hints that a batch's memory will be used soon. No answer rests on them.

use hotshard_format::record::Content;
use hotshard_map::Map;
use hotshard_wire::prefetch::{claim, prefetch, prefetch_at, prefetch_span, prefetch_whole};

use super::{CLAIM, FORESEEN, Lookups};

impl Lookups {
    /// Starts to move the keys and their states from the caller's core to this one.
    #[doc(hidden)]
    #[inline]
    pub fn claim(&self) {
        claim(self.items.as_ptr(), size_of_val(&self.items[..]).min(CLAIM));
        claim(self.bytes.as_ptr(), self.bytes.len().min(CLAIM));
    }

    /// Where its states, keys and values begin, and two more places in the values. A burst of prefetches for
    /// these finds the pages of several batches side by side.
    #[doc(hidden)]
    #[inline]
    pub fn landmarks(&self) -> [*const u8; 4] {
        let bytes = |at| self.bytes.as_ptr().wrapping_add(at);
        let last = self.bytes.len().min(FORESEEN).saturating_sub(1);
        [self.items.as_ptr().cast(), bytes(0), bytes(last / 2), bytes(last)]
    }

    /// Starts to move the keys' states back to the caller's core.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_states(&self) {
        claim(self.items.as_ptr(), size_of_val(&self.items[..]).min(CLAIM));
    }

    /// Starts to move the values to the caller's core, and the keys so that it can write new ones.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_answers(&self) {
        claim(self.bytes.as_ptr(), (self.len() * self.last_key_length).min(CLAIM));
        prefetch_span(self.bytes.as_ptr(), self.bytes.len().min(FORESEEN));
    }

    /// Starts to load the value at `index`.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_value(&self, index: usize) {
        if let Ok(Some(Content { value, .. })) = self.content(index) {
            prefetch_span(value.as_ptr(), value.len().min(CLAIM));
        }
    }

    /// Starts to load the map's rows for the first keys' shards.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_shards(&self, map: &Map) {
        for item in self.items.iter().take(64) {
            if let Some(row) = map.shards.get(item.fingerprint.shard().index()) {
                prefetch(&row.placement);
            }
        }
    }

    /// Starts to load what any use of the batch needs first.
    #[doc(hidden)]
    #[inline(always)]
    pub fn prefetch_head(&self) {
        prefetch_whole(&*self.0);
    }

    /// Starts to load the state of the key at `index`.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_item(&self, index: usize) {
        prefetch_at(self.items.as_ptr().wrapping_add(index).cast());
        prefetch_at(self.items.as_ptr().wrapping_add(index + 1).cast::<u8>().wrapping_sub(1));
    }

    /// Starts to load the key at `index`, if all keys are as long.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_key(&self, index: usize) {
        prefetch_at(self.bytes.as_ptr().wrapping_add(index * self.last_key_length));
    }
}
