//! Which of two answers for one key is the later.

use hotshard_format::slot::Slot;

use crate::atlas::Row;

/// The version of the slot that an answer came from, below the low bits of its shard's epoch. The default says nothing.
///
/// Within an epoch, each change of a key has a higher version than the last. Nothing here relies on more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version(pub u64);

impl Version {
    #[inline]
    pub(crate) fn of(slot: Slot, row: &Row) -> Self {
        Self(u64::from(row.epoch) << Slot::VERSION_BITS | slot.version())
    }

    /// The later of the two, if that can be told.
    #[inline]
    pub fn later(self, other: Self) -> Option<Self> {
        let is_known = self.0.min(other.0) != 0 && (self.0 ^ other.0) >> Slot::VERSION_BITS == 0;
        is_known.then_some(Self(self.0.max(other.0)))
    }
}
