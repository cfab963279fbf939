//! A record held in a node's own memory.

use hotshard_format::record::{Kind, Record};
use hotshard_format::time::UnixMillis;

#[derive(Clone, Debug)]
pub struct OwnedRecord {
    key_then_value: Box<[u8]>,
    key_length: u16,
    kind: Kind,
    /// Zero for never.
    expires: UnixMillis,
}

impl OwnedRecord {
    #[inline]
    pub fn get(&self) -> Record<'_> {
        let (key, value) = self.key_then_value.split_at(self.key_length.into());
        Record {
            key,
            kind: self.kind,
            value,
            expires: (self.expires.0 != 0).then_some(self.expires),
        }
    }

    /// The memory that it takes outside itself.
    pub fn bytes(&self) -> u64 {
        self.key_then_value.len().max(1).next_multiple_of(16) as u64
    }
}

impl From<Record<'_>> for OwnedRecord {
    #[inline]
    fn from(record: Record<'_>) -> Self {
        Self {
            key_then_value: [record.key, record.value].concat().into(),
            key_length: record.key.len() as u16,
            kind: record.kind,
            expires: record.expires.unwrap_or_default(),
        }
    }
}
