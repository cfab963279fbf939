//! What the leader asks of the state. None of it is stored or sent, so a release may change it freely.

use std::net::SocketAddr;
use std::ops::Range;

use hotshard_format::feed::Progress;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::time::Uptime;
use hotshard_map::{Applicant, ClusterVersion, Proposal, Rack, Settings, Space, Topic};

use crate::Policy;
use crate::pool::Crew;

/// The steps of one [decision](crate::Decision). They are harmless when they are carried out late or twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Command {
    /// Lets the proposer recognise it.
    pub tag: u64,
    pub steps: Vec<Step>,
    pub hints: Hints,
}

/// What only the leader knows, for the steps that give work to members. It guides choices among
/// members and nothing else, so it may be empty or stale.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Hints {
    /// Members that seem to be alive and to reach everything. One that joins between the proposal
    /// and its commit has shown neither.
    pub fit: Vec<Incarnation>,
    pub loads: Loads,
}

/// In lookups a second.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Loads {
    pub members: Vec<(Incarnation, u64)>,
    /// Only the shards that are to be dealt out.
    pub shards: Vec<(ShardId, u64)>,
}

/// One change. Each names what it expects to find, and does nothing if that is no longer so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Create {
        settings: Settings,
        nodes: u32,
        policy: Policy,
        addresses: Vec<String>,
    },
    Form,
    Join(Applicant),
    Proposal(Incarnation, Proposal),
    Evicting(Incarnation),
    Evicted(Incarnation),
    Reassign {
        evicted: Incarnation,
        attempt: u32,
    },
    Forget(Incarnation),
    Settle(MapVersion),
    Space {
        from: Space,
        to: Space,
    },
    /// Adds a batch of victims, each with its birth and the most bytes that are live in it. `ordinal` counts the
    /// batches before. An empty one only says for how long the room [lasts](hotshard_map::Cleaning::lasts).
    Queue {
        ordinal: u64,
        victims: Vec<(SegmentId, MapVersion, u32)>,
        lasts_millis: u32,
    },
    /// Takes all victims out of the queue, unless a batch has been added since.
    Withdraw {
        ordinal: u64,
    },
    BeginSurvey {
        is_exact: bool,
    },
    /// The findings of one that is not finished are dropped.
    EndSurvey {
        name: MapVersion,
        is_finished: bool,
    },
    /// Starts or stops probing an address. `revision` counts the earlier changes to that list.
    Watch {
        address: String,
        watched: bool,
        revision: u64,
    },
    AddServer {
        address: String,
        incarnation: u64,
        region_bytes: u64,
    },
    /// `since` is the version in which the server last went up or down.
    ServerUp {
        server: ServerId,
        since: MapVersion,
        up: bool,
    },
    DrainServer {
        server: ServerId,
        draining: bool,
        revision: u64,
    },
    ServerGone(ServerId),
    /// Gives a shard a draft of its present size on these servers, the primary first.
    MoveTables {
        shard: ShardId,
        epoch: Epoch,
        homes: [ServerId; 2],
    },
    /// Keeps a range of a server for tables, in place of any other. An empty one keeps none.
    SetSite {
        server: ServerId,
        range: Range<u64>,
    },
    /// Gives a server this many turns at new segments ahead of the others.
    Favour {
        server: ServerId,
        turns: u64,
    },
    /// Gives a server the address at which it answers. A server that had `to` gets `from`.
    Readdress {
        server: ServerId,
        from: String,
        to: String,
    },
    /// Like `Queue`, for the lost segments and these damaged ones. What cannot be read is deleted.
    Forfeit {
        ordinal: u64,
        damaged: Vec<(SegmentId, MapVersion)>,
    },
    /// Hands the cleaner the segments that were kept for tables which are no longer stale.
    Unkeep,
    /// Ends this second of the uptime.
    Count(Uptime),
    /// Stewards are about to delete slots that have no good replica.
    AcceptDamage,
    /// A server has answered to its name at this socket.
    Locate {
        server: ServerId,
        socket: SocketAddr,
    },
    /// An unexpected process has begun to answer at this address, or with `None` has ceased to.
    Sight {
        address: String,
        incarnation: Option<u64>,
    },
    /// Says whether the pool is [packed](hotshard_map::Map::packed).
    Pack(bool),
    /// Says whether new ids are [rationed](hotshard_map::Map::rationed).
    Ration(bool),
    /// Gives up the room of nodes that have been gone for long.
    KeepRoomFor(Crew),
    /// Raises the cluster's version, unless a member does not know it, or one has been removed since `evicted`.
    Finalize {
        version: ClusterVersion,
        evicted: MapVersion,
    },
    /// Says in which rack a server is.
    Label {
        incarnation: u64,
        from: Option<Rack>,
        to: Rack,
    },
    /// Says whether both replicas may lie in one rack.
    WaiveRacks(bool),
    /// Gives each of these segments that needs one a twin for that member, where that leaves `least` segments free.
    BeginTwins {
        orders: Vec<(SegmentId, Incarnation)>,
        least: u64,
    },
    /// Drops the twins that a member had been given by this version.
    RelieveCopier {
        copier: Incarnation,
        version: MapVersion,
    },
    /// Gives a recovery that has just begun a segment for its copy, as if its recoverer had asked.
    Furnish {
        evicted: Incarnation,
        avoid: Vec<ServerId>,
    },
    Restore(hotshard_map::RestoreStep),
    /// This evicted life will offer no index any more.
    NodeGone(Incarnation),
    /// The process of this evicted life may still run, so later leaders wait for its stranded indexes too.
    AwaitHolder(Incarnation, hotshard_map::Applicant),
    Feed(FeedStep),
    /// Gives the [import](hotshard_map::Import) to this run, or ends it, unless it has changed `after` that version.
    Import {
        run: Option<u64>,
        after: MapVersion,
    },
}

/// What the leader decides about ledgers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum FeedStep {
    /// Guards these prefixes of a new cluster, since ledgers may yet bring values for them.
    Expect(Vec<Vec<u8>>),
    /// Ends that guard, unless a ledger or a restore has brought any.
    Open(Vec<u8>),
    /// Drops the ledgers that still need this item.
    Drop(Topic),
    /// Raises [`hotshard_map::Feed::aged`].
    Aged(Vec<(Topic, Progress)>),
}
