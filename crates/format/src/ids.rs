//! One type for each kind of id, so that none can be taken for another.

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            /// This id as a position in a table.
            #[inline]
            pub const fn index(self) -> usize {
                self.0 as usize
            }

            /// The id after this one.
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

ids! {
    /// Counts the changes to the map.
    MapVersion(u64);
    /// One life of a node, from joining to eviction. Later lives have higher ids; none is zero.
    Incarnation(u64);
    /// A small number that a member holds while it lives. It selects the member's fence word.
    Seat(u16);
    /// One life of a memory server. Never used again.
    ServerId(u32);
    /// A part of the index.
    ShardId(u32);
    /// Counts the reshapes of one shard.
    Epoch(u64);
    /// A segment. The id is used again only after a barrier.
    SegmentId(u32);
    /// The place of a batch in one incarnation's log, from zero.
    BatchNumber(u64);
    /// A request among those of one origin incarnation.
    RequestId(u64);
    /// One stretch in which a ledger follows the feed without a gap. It is random.
    LedgerId(u64);
}
