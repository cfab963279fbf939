//! The one version that says which formats a cluster uses.

use std::fmt;

use hotshard_wire::Release;
use serde::{Deserialize, Serialize};

use crate::Map;

/// The major and minor numbers of the newest release whose messages and stored formats every process of the cluster
/// knows. A process sends and stores nothing newer, whatever its own release is. Only `hotshard upgrade --finalize`
/// raises it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// That of release 0.6.0. No earlier release serves together with another.
    pub const FIRST: Self = Self(6);
    /// The oldest that this release can keep to.
    pub const OLDEST: Self = Self::FIRST;
    /// That of this release.
    pub const LATEST: Self = Self::of(Release::THIS);

    /// The newest that a release knows.
    pub const fn of(release: Release) -> Self {
        Self((release.0 >> 16) as u32)
    }

    /// Whether this release can take part in a cluster of this version.
    pub fn check(self) -> Result<(), Unsupported> {
        (Self::OLDEST..=Self::LATEST).contains(&self).then_some(()).ok_or(Unsupported(self))
    }
}

impl Map {
    /// Whether what a release brought may be sent and stored. Only senders and writers ask: a receiver takes every
    /// form that it knows, since the sender's map may be newer than its own.
    #[inline]
    pub fn allows(&self, version: ClusterVersion) -> bool {
        self.globals.cluster_version >= version
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.0 >> 16, self.0 & 0xffff)
    }
}

/// The version of a cluster in which this release can take no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsupported(pub ClusterVersion);

impl std::error::Error for Unsupported {}

impl fmt::Display for Unsupported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (version, oldest) = (self.0, ClusterVersion::OLDEST);
        write!(f, "the cluster has version {version}, and this is release {}; ", Release::THIS)?;
        match version < oldest {
            true => write!(f, "first upgrade the cluster to {oldest}, and finalize that"),
            false => write!(f, "start release {version} in its place"),
        }
    }
}
