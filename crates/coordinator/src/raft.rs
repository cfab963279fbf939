//! The types and timings with which openraft is used.

use std::collections::BTreeSet;
use std::fmt;

use hotshard_control::Decision;
use openraft::impls::{OneshotResponder, leader_id_std};
use openraft::type_config::alias;
use openraft::{EmptyNode, EntryPayload, Membership, SnapshotPolicy};
use serde::{Deserialize, Serialize};

use crate::store::{Image, Machine};

openraft::declare_raft_types!(
    pub Types:
        D = Logged,
        R = (),
        Node = EmptyNode,
        LeaderId = leader_id_std::LeaderId<u64, u64>,
        Responder<T> = OneshotResponder<Self, T>,
);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Metrics = openraft::RaftMetrics<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Image>;

/// A decision in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Logged(pub Decision);

impl fmt::Display for Logged {
    /// The content is left out, because one decision carries the cluster's hash seed.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("decision")
    }
}

/// About what an entry takes on a link.
pub fn bytes_of(entry: &Entry) -> usize {
    if let EntryPayload::Normal(Logged(decision)) = &entry.payload { decision.bytes() } else { 0 }
}

/// The first entry of every log. It names no address and no creator, so it is the same everywhere,
/// and a coordinator with an empty folder can write it without creating anything.
pub fn first_entry(voters: u8) -> Entry {
    let ids: BTreeSet<u64> = (0..voters.into()).collect();
    Entry {
        log_id: LogId::new(alias::CommittedLeaderIdOf::<Types>::new(0), 0),
        payload: EntryPayload::Membership(Membership::new_with_defaults(vec![ids], [])),
    }
}

pub fn config() -> openraft::Config {
    openraft::Config {
        cluster_name: "hotshard".into(),
        heartbeat_interval: 30,
        // A follower waits for the maximum and then for a time between the two: 200 to 280 ms.
        election_timeout_min: 60,
        election_timeout_max: 140,
        enable_pre_vote: Some(true),
        backoff: Some("30ms 30ms 30ms".into()),
        broadcast_submitted_on_append: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(4096),
        max_in_snapshot_log_to_keep: 1024,
        // These three are what `restart` needs of Raft.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..openraft::Config::default()
    }
}
