//! The changes to the map that a node can ask for.

use bytes::Bytes;
use hotshard_format::ids::{
    BatchNumber, Epoch, Incarnation, MapVersion, SegmentId, ServerId, ShardId,
};
use hotshard_format::table::Layout;
use hotshard_format::time::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::{Place, Placement, Tail};

/// The fewest segments with room that a steward keeps open: with three servers, one for each pair.
pub const LEAST_SPARES: usize = 3;

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    /// Random, and new for each life. The node finds itself in the map by it.
    pub nonce: u64,
    /// Where peers reach it. It also names the node to operators.
    pub address: String,
    /// The most that the tables of its owned shards may add up to.
    pub index_budget: u64,
    /// Where its process takes Redis cluster clients. An unspecified IP stands for the host of `address`.
    pub redis_address: Option<String>,
    pub release: hotshard_wire::Release,
}

impl Applicant {
    pub fn knows(&self, version: crate::ClusterVersion) -> bool {
        crate::ClusterVersion::of(self.release) >= version
    }

    /// The nonce of the same process's next life. It is one step of a full-period generator, so none recurs.
    pub fn next_nonce(nonce: u64) -> u64 {
        nonce.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407)
    }
}

/// A request to change the map. It gets no reply: the node repeats it until the map shows its
/// effect. So each is conditional, and harmless when it arrives twice or late. One from a node that
/// is not a member, or is being evicted, does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proposal {
    /// If the member's `allocations` equals `ordinal` and there is room, opens one segment for it
    /// for each entry of `avoid`, on two servers that are up and, if possible, not that one. When
    /// room is short it opens fewer.
    Allocate {
        ordinal: u64,
        avoid: Vec<Option<ServerId>>,
    },
    /// Raises the trim mark and seals the listed segments, if they are open for this member and
    /// were born in the given versions.
    Seal {
        trim: BatchNumber,
        segments: Vec<(SegmentId, MapVersion)>,
    },
    /// Gives the shard a draft, if the epoch matches, it has none, and there is room. If the shard is
    /// short of a replica and does not get to grow, the draft has only that replica, at the present size.
    Draft {
        shard: ShardId,
        epoch: Epoch,
        buckets: u32,
        layout: Layout,
    },
    /// Of the shards that the member had in the map `as_of`, no table points at these victims of that map, or
    /// ever will again. It says nothing of a shard that came later, or of a segment that was queued again.
    Cleaned {
        as_of: MapVersion,
        victims: Vec<SegmentId>,
    },
    /// Raises the server's `swept`.
    Swept {
        server: ServerId,
        version: MapVersion,
    },
    /// From the recoverer, in this attempt, before a tail is decided: replaces `room` with that
    /// many fresh segments, avoiding those servers if possible. If the pool cannot spare them, the
    /// attempt rises and `room` is left empty.
    Room {
        evicted: Incarnation,
        attempt: u32,
        segments: u32,
        avoid: Vec<ServerId>,
    },
    /// The decided tail is in all mapped tables. Once the evicted node is
    /// [out of sight](crate::Map::is_out_of_sight), this seals its segments and deals its shards out under
    /// new epochs. If the tail or its copy is lost, the shards lose their tables instead.
    Recovered {
        evicted: Incarnation,
    },
    /// The member wants to leave: it turns draining.
    Drain,
    /// The member has stopped using its lease for good. It is evicted at once.
    Depart,
    /// A record in this victim has no good replica and cannot be moved. The segment leaves the queue, unless
    /// it was queued after the map `as_of`.
    Spare {
        as_of: MapVersion,
        segment: SegmentId,
    },
    /// From the recoverer, in this attempt, before a tail is decided: a fenced replica of each of these
    /// open segments of the evicted node has no batch, so they are retired. Cleaning cannot free
    /// anything before the recovery is done, and the recovery may need the room.
    Unused {
        evicted: Incarnation,
        attempt: u32,
        segments: Vec<SegmentId>,
    },
    /// The stale table on this server has every change that the steward has published, and from
    /// now on the rest wait for it. If the epoch and its `left` match, it turns current.
    CaughtUp {
        shard: ShardId,
        epoch: Epoch,
        server: ServerId,
        left: MapVersion,
    },
    /// Like [`Self::Seal`], for segments that hold no change that a stale table has missed. They are
    /// not kept from the cleaner.
    SealPlain {
        trim: BatchNumber,
        segments: Vec<(SegmentId, MapVersion)>,
    },
    /// From the recoverer, in this attempt, before a tail is decided: these bytes of an open segment of
    /// the evicted node cannot be written to its replica on this server. The map keeps them for it.
    Owe {
        evicted: Incarnation,
        attempt: u32,
        replica: (SegmentId, ServerId),
        part: (u32, Bytes),
    },
    /// All that the map keeps for this replica is written there. Nothing is added to that once the
    /// segment is no longer open, and only then does this count.
    Paid {
        replica: (SegmentId, ServerId),
        born: MapVersion,
    },
    /// From the recoverer: a batch of the decided tail is damaged in every replica, so the tail is lost.
    TailDamaged {
        evicted: Incarnation,
    },
    /// A batch that the stale table on this server may need is damaged in every replica. If the
    /// epoch matches, that table is dropped.
    LogDamaged {
        shard: ShardId,
        epoch: Epoch,
        server: ServerId,
    },
    /// A record in the segment has no good replica. It is marked, if it was born in that version.
    LostRecords {
        segment: SegmentId,
        born: MapVersion,
    },
    /// A slot has no good replica. The shard is marked, if the epoch matches.
    LostSlots {
        shard: ShardId,
        epoch: Epoch,
    },
    /// Every slot in all tables of these shards has its check, and with `true` none is lost. Where the
    /// epoch matches, the marks that say otherwise go.
    Renewed {
        shards: Vec<(ShardId, Epoch, bool)>,
    },
    /// From any member: a table of the shard has a damaged slot. The shard is marked.
    Doubtful {
        shard: ShardId,
    },
    /// Raises the time that has [passed](crate::Passed) for every node, unless the last raise is not settled.
    Passed(UnixMillis),
    /// The member has published every change that it judged before it had the time that passed in this version.
    Judged {
        raised: MapVersion,
    },
    /// A record or slot is damaged, and its other replica is on this server. If that is down, it is marked.
    Needed {
        server: ServerId,
        place: Place,
    },
    /// These shards have no key left that expires by the time that passed in this version.
    Reaped {
        raised: MapVersion,
        shards: Vec<ShardId>,
    },
    /// Both replicas of these segments have a footer. They are [footed](crate::Map::is_footed), if they are
    /// open for this member and were born in the given versions. It `is_urgent` if the member has no spare.
    Footed {
        segments: Vec<(SegmentId, MapVersion)>,
        is_urgent: bool,
    },
    /// The member has the index with which the steward of this epoch began. If the epoch matches and the
    /// shard has no bequest, it gets a late one.
    Offer {
        shard: ShardId,
        epoch: Epoch,
    },
    /// From the steward or the giver: ends the shard's bequest, if the epoch matches.
    Waive {
        shard: ShardId,
        epoch: Epoch,
    },
    /// Says in which rack the member runs.
    Rack(crate::Rack),
    /// Floor words at or above this version [shut all circles](crate::Map::shuts_all_circles).
    Floor(MapVersion),
    /// Ends the epoch of a frozen and flushed shard, and raises its [start](crate::Shard::start). If the epoch
    /// matches it always rises, even if the placement or the draft (named by its birth) can no longer be had: that
    /// is what lets the steward unfreeze. A draft that is not adopted is dropped.
    EndEpoch {
        shard: ShardId,
        epoch: Epoch,
        placement: Placement,
        adopt: Option<MapVersion>,
        /// From a steward that has the whole index in memory. If the shard moves, the map then shows a
        /// [`Bequest`](crate::Bequest), which is a sole one unless the map and the steward both see a table.
        sees_table: Option<bool>,
        start: u64,
        /// Where the steward's feed stood once the shard was flushed.
        fed: hotshard_format::feed::Progress,
    },
    /// The [twins](crate::Twin) that these versions began have all of their segments. Each becomes a
    /// replica, unless it has been dropped.
    Copied {
        twins: Vec<(SegmentId, MapVersion)>,
    },
    /// The twin that this version began cannot be completed. It is dropped, and its segment is
    /// [marked](crate::Mark::Flawed).
    Flawed {
        segment: SegmentId,
        begun: MapVersion,
    },
    /// From the recoverer, in this attempt: decides the tail, unless one is decided, and tells the ledgers where the
    /// evicted node's feed ends. The tail lies in `room`, or else in that node's open segments, which are then pinned.
    EndLog {
        evicted: Incarnation,
        attempt: u32,
        tail: Tail,
        border: crate::Border,
    },
    Feed(crate::FeedProposal),
    /// An [`Self::Allocate`] of one segment that the member does not need yet.
    AllocateAhead {
        ordinal: u64,
    },
    /// Sets a [mark](crate::Mark::FalseFloor), unless the map has reached that version.
    FalseFloor {
        server: ServerId,
        word: MapVersion,
    },
}
