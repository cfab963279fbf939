//! The one version that says which formats a cluster uses.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Map;

/// The newest release whose messages and stored formats every process of the cluster knows. A process
/// sends and stores nothing newer, whatever its own release is. It only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of release 0.6.0. No earlier release serves together with another.
    pub const FIRST: Self = Self(6);
    /// That of this release.
    pub const LATEST: Self = Self::FIRST;
}

impl Map {
    /// Whether every process can read [patches](hotshard_format::patch), so that stewards may log them.
    #[inline]
    pub fn allows_patches(&self) -> bool {
        self.globals.cluster_version >= ClusterVersion(6)
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0.{}", self.0)
    }
}
