//! What a restore tells a steward, and what the feed says of it.

use serde::{Deserialize, Serialize};

use crate::seen::Seen;

/// Begins each list of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoring {
    /// The list applies only while the map has this run for its key.
    pub run: u64,
    /// With this list, the key has been given back all its ids up to that one.
    pub up_to: Option<[u8; size_of::<Seen>()]>,
    /// The ledger's value may have been charged by ids that it does not have.
    pub lacks_ids: bool,
}

impl Restoring {
    /// The operands of [notes](crate::feed::Op::Remember) that have no id. The first says that the key
    /// got its value from a restore, and the second that it may have been left without some ids.
    pub const STORED: &[u8] = b"stored";
    pub const LACKING: &[u8] = b"lacking";
}
