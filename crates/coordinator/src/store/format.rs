//! Which folders this release opens: its own, and those that the bridge has finalized.

use std::io;

use serde::{Deserialize, Serialize};

/// The version of the folder's layout. From 1.8 on, each decision and snapshot also names the cluster's version, so
/// a later release that changes only those leaves this as it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Format(u16, u16);

impl Format {
    pub const LATEST: Self = Self(1, 8);
    /// The bridge has begun to finalize the folder.
    const BRIDGE: Self = Self(1, 7);

    /// A folder `is_finalized` if it has the bridge's frozen state, and no command.
    pub fn check(self, is_finalized: impl FnOnce() -> io::Result<bool>) -> io::Result<()> {
        if self == Self::LATEST || self == Self::BRIDGE && is_finalized()? {
            return Ok(());
        }
        let advice = match self < Self::LATEST {
            true => {
                "which is of an earlier release, and nothing in it was changed. Leave the memory servers \
                 running. Start all coordinators and nodes with hotshard-0.5.1, the bridge that comes \
                 with this release, and run `hotshard-0.5.1 upgrade --finalize`. Then start this release \
                 again. If most coordinators run this release already, move this folder aside instead"
            }
            false => "which is of a later release; start that",
        };
        Err(io::Error::other(format!("it has format {}.{}, {advice}", self.0, self.1)))
    }
}
