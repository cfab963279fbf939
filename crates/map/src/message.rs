//! What nodes and coordinators say to each other. A frame holds one message, in postcard's encoding.

use std::time::Duration;

use hotshard_format::Fingerprint;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId};
use hotshard_format::lateness::Reading;
use hotshard_format::time::{LEASE, Moment, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::{Applicant, Counters, Deltas, PackedMap, Placement, Proposal};

/// A link between two members carries a frame each way at least this often.
pub const PING: Duration = Duration::from_millis(200);
/// A link that has carried nothing for this long may be cut. It has missed a ping, or four renewals.
pub const SUSPECT: Duration = PING.saturating_mul(2);
/// The most that any limit on silence is raised for a node whose links lose packets. It takes each past two of TCP's
/// time-outs in a row, and leaves a failover within 2 s.
pub const MOST_GRACE: Duration = Duration::from_millis(600);
/// A node closes its link to a coordinator after this much silence, and dials again.
pub const REDIAL_AFTER: Duration = Duration::from_secs(2);

/// From a node. `Renew`, `Reach`, `Survey` and `Grown` go to every coordinator, the rest to those that
/// say they lead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    Renew(Renewal),
    /// Does nothing if a member has this nonce, or if one was removed after this version of the
    /// sender's map. That may have been the applicant, whose request a cut link had held up.
    Join(Applicant, MapVersion),
    Propose(Incarnation, Vec<Proposal>),
    Report(Incarnation, Box<Report>),
    Survey(Incarnation, Survey),
    /// By how many bytes the sender's live data has grown since it last said so. The next survey makes
    /// up for one that is lost.
    Grown(i64),
    Reach(Incarnation, Reach),
    /// One memory server's answer to [`ToNode::ReadEra`]. The server is named by its incarnation.
    Era {
        asked: Moment,
        server: u64,
        stamp: StampWords,
    },
}

/// Asks for a lease, and says how far the node has followed the map. It is the first message on a
/// link. Every coordinator answers it with a [`Grant`] and with the part of the map that the node
/// lacks; from then on the leader also sends each delta as it is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// `None` until the node has found itself in the map.
    pub member: Option<Incarnation>,
    /// The cluster whose map it has, or zero. A coordinator of another cluster grants nothing.
    pub cluster: u64,
    pub sent: Moment,
    pub have: MapVersion,
    /// This node's part of [`Globals::settled`](crate::Globals::settled).
    pub settled: MapVersion,
    /// How long the node has waited for this coordinator to answer, beyond what its own stalls
    /// explain. It shows a link that works only one way.
    pub unanswered: Duration,
    /// How much longer than usual its links may be silent, since they have lately lost packets.
    pub grace: Duration,
    /// The [`Grant::clock`] of the last grant on this link. It shows that the node ran after that time,
    /// however long this message has lain unread.
    pub echo: Moment,
}

impl Renewal {
    /// Whether no answers get through, so that it earns no lease.
    pub fn is_one_way(&self) -> bool {
        self.unanswered >= LEASE + self.grace.min(MOST_GRACE)
    }
}

/// What a member cannot reach. It goes with each renewal, once the member has tried every server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Servers in the map, down ones too, that have been silent for 200 ms or have no link.
    pub silent_servers: Vec<ServerId>,
    /// Members that have been silent for [`SUSPECT`] or have no link.
    pub silent_peers: Vec<Incarnation>,
    /// The longest that it has left its links unattended in about the last second.
    pub stall: Duration,
    /// The servers that are up and have not answered all its writes and swaps. Barriers wait for those.
    pub writing_to: Vec<ServerId>,
    /// It is a stream of a dump or a load, for whose sake nobody is left out.
    pub is_guest: bool,
    /// Its links to the servers that have answered, down ones too.
    pub links: Vec<PoolLink>,
    pub strain: Strain,
    /// The members that it reaches only through a third.
    pub relayed_peers: Vec<Incarnation>,
    /// The members that can be stewards and are not prompt towards it, each beside the rest.
    pub slow_peers: Vec<(Incarnation, Reading)>,
}

/// How hard a member's thread has lately found its work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// By how much the thread would have been late for a request that came at a random moment, in most tenths of a
    /// second. Its own long turns count, and so does time for which it was kept from running.
    pub wait: Duration,
    pub busy_percent: u8,
    /// What it has served as a steward.
    pub requests_per_s: u64,
}

/// How a member's link to a memory server has lately done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolLink {
    pub server: ServerId,
    pub round_trip: Duration,
    /// Both ways together.
    pub bytes_per_s: u64,
}

/// From a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToNode {
    /// Also sent unasked, with no lease, by a coordinator that has just come to lead.
    Grant(Grant),
    /// Consecutive versions. A node skips those that it has, and ignores those after a gap.
    Deltas(Deltas),
    /// The whole map, for a node that is too far behind for deltas.
    Map(PackedMap),
    Advice(Vec<Advice>),
    /// An operator has accepted that the tables of these shards, in these epochs, are lost. Their
    /// steward rebuilds them from whatever it has in memory.
    Forfeit(Vec<(ShardId, Epoch)>),
    /// These open segments, with their births, are in the way of a table. Their writer closes them.
    Close(Vec<(SegmentId, MapVersion)>),
    /// From a coordinator that is cut from the pool.
    ReadEra(Errand),
}

/// What the coordinators keep in each memory server, beginning with their era. Only they decode it.
pub type StampWords = [u64; 5];

/// Asks a node to read each server's stamp.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errand {
    /// The time by the coordinator's own clock.
    pub asked: Moment,
    /// To be made first: a server's incarnation, the stamp that is expected there, and the new one.
    pub swaps: Vec<(u64, StampWords, StampWords)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The renewal's `sent`, if a lease was granted.
    pub lease_from: Option<Moment>,
    /// This coordinator's id. A node counts each id once, whatever addresses it was given.
    pub coordinator: u64,
    /// How many coordinators there are. It is fixed for the cluster's life: a replacement takes
    /// over the id of the one that it replaces.
    pub voters: u8,
    pub leading: bool,
    pub cluster: u64,
    pub wall: UnixMillis,
    /// For how long this process has run by its boot clock, read after the renewal came. The boot
    /// clock itself could leap ahead when the coordinator moves to another host.
    pub clock: Moment,
    /// When it started, which tells it from the processes that had its id before.
    pub started: Moment,
    /// A node that cannot keep to it may not even be able to read the map.
    pub cluster_version: crate::ClusterVersion,
}

/// The planner's wish for a shard, sent to its steward, who reshapes it if the epoch still matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub placement: Placement,
}

/// A reader notes about this many of its lookups for each [report](Report::direct), so that a shard with a large share of
/// them stands out from chance at any rate.
const HEAT_SAMPLES: u64 = 128;
/// It notes at least one in this many.
const LONGEST_STRIDE: u32 = 31;

/// What a node saw since its last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The time that the report covers.
    pub micros: u64,
    /// The part of that time in which the node worked or was kept from its work, socket calls aside.
    pub busy_micros: u64,
    /// Its own lookups have another thread, and are no part of that.
    pub is_detached: bool,
    /// The part of its time in which it could not have worked, since the rest of its program had the last core.
    pub taken_micros: u64,
    /// The shards with any load.
    pub shards: Vec<ShardLoad>,
    /// About how many lookups it made in each shard's tables, which no steward saw. Those that ran out of time count too.
    pub direct: Vec<(ShardId, u32)>,
    pub hot_keys: Vec<HotKey>,
    /// Totals since the process started.
    pub counters: Counters,
    pub index_bytes: u64,
    pub cache_bytes: u64,
    pub copy_bytes: u64,
    /// It has met ids that are yet to be forgotten, so the uptime has to be counted.
    pub has_young_ids: bool,
    pub last_indexes: Vec<LastIndex>,
    /// Its lookups would get another thread, and that a core, if it had more to do as a steward.
    pub may_detach: bool,
    /// For each steward, how many of this node's live writes it did not take or answer in time.
    pub refused: Vec<(Incarnation, u32)>,
    /// When the certificate of its Redis port expires, in seconds since 1970.
    pub certificate_expires: Option<i64>,
    /// How many of its shards it knows the number of keys of, and the sum of those.
    pub counted: (u32, u64),
}

impl Report {
    /// A reader with this many lookups to a report notes one in so many, and counts it as so many.
    pub fn stride_for(lookups: u64) -> u32 {
        (lookups / HEAT_SAMPLES).clamp(1, LONGEST_STRIDE.into()) as u32
    }

    /// An upper bound on the stride behind `direct`, whose counts are multiples of it.
    pub fn stride(&self) -> u32 {
        let counts = self.direct.iter().map(|(_, count)| *count).filter(|count| *count > 0);
        counts.fold(LONGEST_STRIDE, u32::min)
    }
}

/// A shard that would lose its index with its steward. Either that has it all in memory and no table is on
/// a server that is up, or a part of the steward's log is on none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastIndex {
    pub shard: ShardId,
    /// It has changes in the log, which have to be finished before it can move.
    pub has_open_writes: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: ShardId,
    /// Lookups that this node answered as the steward without granting a copy,
    /// and writes that were combined with another, which cost about as much.
    pub lookups: u32,
    /// Other writes that it ordered as the steward.
    pub writes: u32,
}

/// One of the keys that a node's callers asked for most in the last second, by a sample.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKey {
    /// The key, or the start of a long one.
    pub key: Vec<u8>,
    pub of: Fingerprint,
    /// Lookups, whatever answered them, and writes.
    pub requests_per_s: u64,
    pub writes_per_s: u64,
    pub has_copy: bool,
}

/// The live bytes that a steward has in each segment, beyond those in its earlier answers to the same
/// [survey](crate::Cleaning::survey). It may be lost, and a shard that moves may be in two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub name: MapVersion,
    /// Each shard with the live bytes that it has in all segments.
    pub shards: Vec<(ShardId, u64)>,
    pub live: Vec<(SegmentId, u32)>,
    /// As in [`ToCoordinator::Grown`]. The walk has seen that growth, which would count twice if it were told later.
    pub grown: i64,
}

impl Survey {
    /// The most segments in one message.
    pub const PART: usize = 4096;
    /// The most that all stewards name in a second, which takes about a third of a coordinator's thread.
    pub const RATE: u64 = 12_000_000;
}
