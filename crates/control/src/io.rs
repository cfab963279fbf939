//! What passes between a [`Control`](crate::Control) and the code that drives it.

use std::net::SocketAddr;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_format::time::Moment;
use hotshard_map::{Rack, ToNode};
use serde::{Deserialize, Serialize};

use crate::Decision;
use crate::standing::Standing;

/// The driver's name for a link from a node. It is never used for a second link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Who a coordinator is.
#[derive(Clone, Copy, Debug)]
pub struct Seed {
    /// From zero to one less than `voters`.
    pub id: u64,
    /// How many coordinators there are.
    pub voters: u8,
    /// Random for each process. If this one creates the cluster, they become its id and hash seed.
    pub random: [u64; 2],
}

/// Something for the driver to do. Any of them may fail in silence: what matters is repeated.
#[derive(Clone, Debug)]
pub enum Output {
    /// In order. If the link's queue is too long, close the link.
    Send(LinkId, ToNode),
    /// Append this to the replicated log.
    Propose(Decision),
    /// Send this to every other coordinator.
    Gossip(Gossip),
    Probe(Probe),
    /// Give the lead to the first of these coordinators that will take it.
    HandOver(Vec<u64>),
}

/// What one coordinator tells the others about its leases, about 20 times a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gossip {
    pub(crate) from: u64,
    pub(crate) cluster: u64,
    /// Members that have stopped renewing with the sender.
    pub(crate) quiet: Vec<Incarnation>,
    /// Members being evicted whose last grant from the sender has run out.
    pub(crate) expired: Vec<Incarnation>,
    /// Members that the sender grants leases to.
    pub heard: Vec<Incarnation>,
    /// The coordinators whose gossip the sender hears.
    pub(crate) listens_to: Vec<u64>,
    /// How well the cluster would serve if the sender led.
    pub(crate) standing: Standing,
}

impl Gossip {
    /// Whether the nodes would be served at least as well under its sender as under the other's.
    pub fn stands_as_well_as(&self, other: &Self) -> bool {
        self.standing >= other.standing
    }

    /// The same from a coordinator that is not to be offered the lead.
    #[must_use]
    pub fn without_standing(self) -> Self {
        Self { standing: Standing::default(), ..self }
    }
}

/// Asks the driver to shake hands with a memory server, look at its claim word and whether it wants
/// to leave, and hand this back with the result. It should give up after about a second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Probe {
    pub address: String,
    pub cluster: u64,
    /// Whether to swap the claim word from zero to `cluster`.
    pub claims: bool,
    /// What to tell the server, if it has this incarnation.
    pub notice: Option<(u64, Notice)>,
    /// Likewise.
    pub answer: Option<(u64, Readiness)>,
    /// The server that the map had at this address before the probe began. Only that one can be
    /// shown to be gone, however late the result is.
    pub(crate) known: Option<ServerId>,
    pub(crate) began: Moment,
}

/// What a memory server is told about stopping.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The cluster will never need it again.
    Released,
    /// Why it cannot be drained. Empty if it can.
    Refusal(String),
}

/// Whether the pool could lose a server, at some time after a memory server asked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readiness {
    pub question: u64,
    /// Why it could not.
    pub objection: Option<String>,
}

/// The result of a [`Probe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probed {
    /// No other cluster has claimed it.
    Found {
        incarnation: u64,
        region_bytes: u64,
        /// Where the address led, if it is a name.
        resolved: Option<SocketAddr>,
        /// It has been told to stop.
        leaving: bool,
        /// Its newest question about the pool, unless that has been answered.
        question: Option<u64>,
        /// The rack that it was started with.
        rack: Option<Rack>,
        release: hotshard_wire::Release,
    },
    /// Another cluster has claimed it.
    Foreign,
    /// It is of release 0.2.0 or earlier.
    Clockless,
    Unreachable,
}

/// An operator's wish. Repeat it, to whoever leads, until it is [`Progress::Done`].
/// [`Status`](crate::Status) gives the ids that belong to an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Done when a server at this address is in the map.
    AddServer(String),
    /// Done when the server is empty and out of the map. Refused once it has left in any other way.
    DrainServer(ServerId),
    /// Gives up for good what the server at this address holds, and stops probing the address.
    /// Refused if a last replica would be lost, unless `lose_data` is set.
    RemoveServer { address: String, lose_data: bool },
    /// Done when the node has handed over its shards and left. Refused once it has been evicted, and
    /// it does not begin while it has a shard whose index no other node could load.
    DrainNode(Incarnation),
    /// Done when every key that was lost is absent, and every shard has tables. Refused while a server
    /// that is down has a last replica, unless `give_up_servers` is set. Only what the servers have shown
    /// in the time that the operator has `waited` counts.
    AcceptLoss { give_up_servers: bool, waited: Duration },
    /// Done when every server that is up has answered in the time that the operator has `waited`.
    /// It changes nothing.
    ConfirmServers { waited: Duration },
    /// Done when the map has the server at this address in this rack.
    LabelServer { address: String, rack: Rack },
    /// Done when the map has taken the step, or never will.
    Restore(hotshard_map::RestoreStep),
    /// The first half of [`DrainServer`](Self::DrainServer). Done when the map shows the drain.
    BeginDrain(ServerId),
    /// The second half. It never begins the drain again, and is refused once that has been called off.
    FinishDrain(ServerId),
    /// Gives the [import](hotshard_map::Import) to this run, or ends it, unless it has changed `after` that version.
    /// Done when every member has seen whichever change came next.
    Import { run: Option<u64>, after: hotshard_format::ids::MapVersion },
    /// Done when the cluster has this version. The driver first makes sure that every process knows it.
    Finalize(hotshard_map::ClusterVersion),
}

/// How far a [`Request`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// With the number of shards, tables and segments that have yet to move.
    Pending(u64),
    Done,
}

/// Why a [`Request`] is not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this coordinator does not lead")]
    NotLeader,
    #[error("the cluster has never had that node or memory server")]
    Unknown,
    #[error("no other node could take its shards")]
    LastNode,
    #[error("the other memory servers have no room for two replicas of everything")]
    NoRoom,
    #[error("it holds the last replica of {0} segments and tables")]
    LastReplicas(u64),
    #[error("the memory server cannot be used: {0}")]
    Unusable(String),
    #[error("memory servers that are down may still hold the last replica of some data: {}", .0.join(", ").escape_debug())]
    MayReturn(Vec<String>),
    #[error("fewer than two memory servers are up")]
    NoPool,
    #[error("the cluster has not formed")]
    Unformed,
    #[error("memory servers have yet to show that they still hold their data: {}", .0.join(", ").escape_debug())]
    Unconfirmed(Vec<String>),
    #[error("no node that takes shards is running")]
    NoSteward,
    #[error("the shards of a dead node have yet to be recovered")]
    Recovering,
    #[error(
        "it restarted or was removed before it was empty; a server that now runs at its address \
         is in use, so wait for repair and drain it again"
    )]
    ServerLost,
    #[error("it was evicted before it had left; if it still runs it rejoins, so drain it again")]
    NodeEvicted,
    #[error(
        "earlier coordinators may still use memory servers that are out of reach: {}; bring each \
         back, or if it is off for good start an empty one at its IP address and port; if no server has \
         kept its data, you can instead start all processes again, the coordinators with empty folders",
        .0.join(", ").escape_debug()
    )]
    MayBeInUse(Vec<String>),
    #[error(
        "it holds the last index of {0} shards, and no other node has the memory for them; bring \
         memory servers back, or add one or a node, and drain it again"
    )]
    LastIndexes(u64),
    #[error(
        "new processes answer in place of memory servers that held the last replica of some data, \
         but nothing shows that they are on the same hosts: {}",
        .0.join(", ").escape_debug()
    )]
    MayBeElsewhere(Vec<String>),
    #[error(
        "it holds the last index of {0} shards whose writes wait for a second memory server; bring \
         one back or add one, and drain it again"
    )]
    OpenWrites(u64),
    #[error("nodes that are out of reach may still hold the last index of some shards: {}", .0.join(", ").escape_debug())]
    MayHoldIndexes(Vec<String>),
    #[error("the drain was called off, as `hotshard add` does, so the server stays in the pool")]
    CalledOff,
}
