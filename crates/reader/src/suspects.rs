//! What has failed a check in a lookup. The node can answer from the other replica without ever meeting the
//! damage, so it has to be told.

use std::collections::BTreeSet;

use hotshard_format::checksum::Address;
use hotshard_format::ids::ShardId;

/// A late read may have met memory that is in another use, so each is to be read again before it counts as damaged.
#[derive(Debug, Default)]
pub struct Suspects {
    pub tables: BTreeSet<ShardId>,
    /// With the lengths that were read.
    pub records: Vec<(Address, u32)>,
}

impl Suspects {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.records.is_empty()
    }
}
