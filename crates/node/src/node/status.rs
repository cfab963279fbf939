//! What a node says of itself.

use hotshard_format::ids::Incarnation;
use hotshard_map::Counters;

use crate::Trouble;

/// Where a node is in its life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// Not a member, without a lease, yet to reach the pool, or in a cluster that has not formed.
    #[default]
    Joining,
    Serving,
    /// Still serving, while it hands its shards over.
    Draining,
    /// Gone for good. It refuses every request.
    Left,
}

/// A node's state and totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Status {
    pub phase: Phase,
    /// What keeps it from serving every key, if anything does.
    pub trouble: Option<Trouble>,
    pub incarnation: Option<Incarnation>,
    /// The number of shards in the cluster.
    pub shards: u32,
    pub counters: Counters,
    pub index_bytes: u64,
    pub id_bytes: u64,
    pub cache_bytes: u64,
    pub copy_bytes: u64,
    pub has_copies: bool,
}
