//! What the map says of the wall time, so that keys can be called expired before they are deleted.

use hotshard_format::ids::MapVersion;
use hotshard_format::time::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::Map;

/// A wall time that has passed for every node, whatever its clock says. Stewards raise it while their deletes
/// lag behind expiry. It is forgotten once no key depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passed {
    pub time: UnixMillis,
    /// The version that last raised or forgot it, and what it was before.
    pub raised: MapVersion,
    pub before: UnixMillis,
    /// Every member knows of this time, and every change that was judged by an earlier one is published. So a lookup
    /// that begins now may call a key absent that has expired by it.
    pub final_time: UnixMillis,
    /// The version that last forgot it.
    pub forgotten: MapVersion,
}

impl Passed {
    pub fn is_none(self) -> bool {
        self.time == UnixMillis::default()
    }

    /// Whether the last raise is final.
    pub fn is_final(self) -> bool {
        self.final_time == self.time
    }
}

impl Map {
    /// The least time by which a node with this map judges expiry. No key is stored that expires by it.
    #[inline]
    pub fn passed_here(&self) -> UnixMillis {
        let Passed { time, raised, before, .. } = self.passed;
        if raised <= self.globals.settled { time } else { time.max(before) }
    }

    /// No member judges expiry by an earlier time than this, for as long as a key has such an expiry.
    pub fn passed_for_all(&self) -> UnixMillis {
        let Passed { time, raised, before, .. } = self.passed;
        if raised <= self.globals.settled { time } else { time.min(before) }
    }
}
