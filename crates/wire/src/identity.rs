//! Who is at the other end of a link.

use serde::{Deserialize, Serialize};

/// The kind of process at one end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Node,
    MemoryServer,
    Coordinator,
    Admin,
}

impl Role {
    /// The oldest and the newest version that this release speaks on links that this role accepts. Two ends
    /// must have one in common, and which of those they use is for the cluster's version to say.
    ///
    /// Memory servers have a version of their own, so that their data outlives an upgrade of all
    /// other processes.
    pub const fn link_versions(self) -> [u16; 2] {
        match self {
            Self::MemoryServer => [1, 1],
            Self::Node | Self::Coordinator | Self::Admin => [6, 6],
        }
    }
}

/// What each end shows in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    /// The cluster that a node belongs to. Zero when not yet known, and for other roles.
    pub cluster: u64,
    /// A node's incarnation (zero before it has joined), or a memory server's (random, not zero).
    pub incarnation: u64,
    /// The size of a memory server's region. Zero for other roles.
    pub region_bytes: u64,
}

impl Identity {
    /// An identity that says nothing but its role.
    pub const fn anonymous(role: Role) -> Self {
        Self { role, cluster: 0, incarnation: 0, region_bytes: 0 }
    }
}
