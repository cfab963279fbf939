//! A record held in a node's own memory.

use bytes::Bytes;
use hotshard_format::record::{Flags, Record, Role};
use hotshard_format::time::UnixMillis;
use hotshard_wire::prefetch::prefetch_start;

#[derive(Clone, Debug)]
pub struct OwnedRecord {
    /// The key, the value, the patch and the ids. Clones share them.
    parts: Bytes,
    patch_length: u32,
    key_length: u16,
    /// No segment has room for more than three bytes can say.
    value_length: [u8; 3],
    /// The flags have it too, but its unused values keep the enums that hold a record from growing.
    role: Role,
    flags: Flags,
    /// Zero for never.
    expires: UnixMillis,
}

impl OwnedRecord {
    #[inline]
    pub fn get(&self) -> Record<'_> {
        let (key, rest) = self.parts.split_at(self.key_length.into());
        let [low, middle, high] = self.value_length;
        let (value, rest) = rest.split_at(u32::from_le_bytes([low, middle, high, 0]) as usize);
        let (patch, ids) = rest.split_at(self.patch_length as usize);
        let expires = (self.expires.0 != 0).then_some(self.expires);
        Record { key, role: self.role, value, expires, ids, patch, ..self.flags.record() }
    }

    /// Starts to load its bytes, or the first of many.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_start(&self.parts);
    }

    /// The memory that it takes outside itself.
    pub fn bytes(&self) -> u64 {
        self.parts.len().max(1).next_multiple_of(16) as u64
    }
}

impl From<Record<'_>> for OwnedRecord {
    #[inline]
    fn from(record: Record<'_>) -> Self {
        let [value_length @ .., _] = (record.value.len() as u32).to_le_bytes();
        Self {
            parts: [record.key, record.value, record.patch, record.ids].concat().into(),
            patch_length: record.patch.len() as u32,
            key_length: record.key.len() as u16,
            value_length,
            role: record.role,
            flags: Flags::of(&record),
            expires: record.expires.unwrap_or_default(),
        }
    }
}
