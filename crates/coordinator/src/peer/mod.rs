//! What coordinators say to each other. A link opens with a [`Hello`], and then carries each
//! [`Call`] and its answer in order.

mod ballot;
mod client;
mod network;
mod pipeline;
mod roll_call;
mod roster;
mod server;
mod spares;

use std::time::Duration;

use hotshard_control::Gossip;
use hotshard_format::ids::Incarnation;
pub use network::Network;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
pub use roll_call::call_roll;
pub use roster::{Peer, Roster};
use serde::{Deserialize, Serialize};
pub use server::{own_account, serve};
pub use spares::{Spares, keep_spares};

use crate::Health;
use crate::fitness::Flaws;
use crate::lineup::Lineup;
use crate::raft::{LogId, SnapshotMeta, Types, Vote};
use crate::seat::Seat;
use crate::stamps::Stamp;
use crate::store::Image;

/// One life of a coordinator's process. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run(pub(crate) u64);

/// Every answer on a link. A refusal says why, for the operator.
type Answer<T> = Result<T, String>;

/// Answered with the callee's [`Run`].
#[derive(Debug, Serialize, Deserialize)]
struct Hello {
    from: u64,
    run: Run,
    to: u64,
    voters: u8,
    /// Zero if not known.
    cluster: u64,
}

#[derive(Serialize, Deserialize)]
enum Call {
    /// Answered with an [`Account`], even by a coordinator that is itself still asking.
    Roll(Option<Gossip>),
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    /// Answered with Raft's response and the voter's [`Account::runs`].
    Vote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Image),
    HandOver(TransferLeaderRequest<Types>),
}

/// What a coordinator says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// The run that it takes for each coordinator. It read these before the term and the log, so
    /// those two cover all that it will ever tell an earlier run.
    pub runs: Vec<Option<Run>>,
    /// It has seen a later run take the caller's place.
    pub caller_replaced: bool,
    pub seat: Seat,
    /// The run that had that seat last.
    pub predecessor: Option<Run>,
    pub term: u64,
    pub last: Option<LogId>,
    /// As much of those two, and of its era, as is on its disk.
    pub stored: Stamp,
    pub health: Health,
    pub release: hotshard_wire::Release,
    /// The last entry that it has applied, and the [checksum](crate::checksums) of its state then.
    pub checksum: Option<(LogId, u64)>,
    /// Zero if not known.
    pub cluster: u64,
    pub lineup: Lineup,
    /// The coordinators that it finds at another socket than the one where they last served.
    pub displaced: Vec<u64>,
    pub vouched: bool,
    /// It could not read enough stamps as it started.
    pub is_blind: bool,
    /// The other coordinators that answer it, and those to which it can open no new link.
    pub reaches: Vec<u64>,
    pub cannot_dial: Vec<u64>,
    /// The incarnations of the memory servers that it can dial.
    pub reaches_servers: Vec<u64>,
    /// Those of them that have been told to stop.
    pub leaving: Vec<u64>,
    pub flaws: Flaws,
    /// Its newest gossip.
    pub said: Option<Gossip>,
    /// How long ago the pool last showed it no later era than its own.
    pub assured_for: Option<Duration>,
    /// The servers of which any one is enough for a lease, as long as `runs` are the coordinators.
    pub anchors: Vec<u64>,
}

impl Account {
    /// The members that it grants leases to.
    pub fn hears(&self) -> &[Incarnation] {
        self.said.as_ref().map_or(&[], |said| &said.heard)
    }

    /// Whether its log has more than the first entry, which an empty folder has too.
    pub fn has_log(&self) -> bool {
        self.last.is_some_and(|last| last.index > 0)
    }
}

#[test]
fn golden() {
    use openraft::raft::{SnapshotResponse, StreamAppendResult, VoteResponse};
    (hotshard_golden::Golden::default().shape::<(Hello, Call, Account)>())
        .shape::<(StreamAppendResult<Types>, VoteResponse<Types>, SnapshotResponse<Types>)>()
        .check("coordinators");
}
