//! The rows of the map.

use arrayvec::ArrayVec;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{
    BatchNumber, Epoch, Incarnation, MapVersion, Seat, SegmentId, ServerId, ShardId,
};
use hotshard_format::table::{Checks, Geometry};
use serde::{Deserialize, Serialize};

use crate::{Applicant, Berth, Rack};

/// A steward takes 24 bytes for a used slot, 8 for one that was emptied and about 6 more for each bucket. A
/// table grows when it has about five keys for each bucket of eight.
pub const INDEX_BYTES_PER_BUCKET: u64 = 144;

/// A node that has joined and is not yet evicted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub applicant: Applicant,
    /// No other member, and no recovery that is not done, has the same one.
    pub seat: Seat,
    pub state: MemberState,
    /// The trim mark: recovery needs no batch below it.
    pub trim: BatchNumber,
    /// How many [`Proposal::Allocate`](crate::Proposal::Allocate) of its have been met.
    pub allocations: u64,
    pub rack: Option<Rack>,
}

impl Member {
    pub fn is_active(&self) -> bool {
        self.state == MemberState::Active
    }

    /// Whether it may be given shards. One with no index budget only takes requests.
    pub fn takes_shards(&self) -> bool {
        self.is_active() && self.applicant.index_budget > 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Active,
    /// It gets no more shards, and is advised to give away those that it has.
    Draining,
    /// No coordinator that has seen this grants it a lease. There is no way back.
    Evicting,
}

/// One life of a memory server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub address: String,
    /// What its handshake must show.
    pub incarnation: u64,
    pub region_bytes: u64,
    /// A server that is down gets no appends and no new extents. It may come back as it was.
    pub up: bool,
    /// It gets no new extents, and its replicas count as missing, so that repair empties it.
    pub draining: bool,
    /// Every node evicted at or before this version is fenced here and has no connection left.
    pub swept: MapVersion,
    pub berth: Berth,
}

/// Where one replica of a table or segment starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub server: ServerId,
    pub offset: u64,
}

/// Up to two replicas, on different servers. With none left, the data is lost.
pub type Extents = ArrayVec<Extent, 2>;

/// The replicas of one shard's index. The steward reads the first, the primary table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tables {
    /// The version that allocated them. Slots keep their places while it stays the same.
    pub born: MapVersion,
    pub buckets: u32,
    /// The replicas that get every change.
    pub replicas: Extents,
    /// The replicas that fell behind. With `replicas` they are at most two, on different servers.
    pub stale: Vec<Stale>,
    /// What their checks are bound to. It is `born`, unless a repair has kept one of the tables before.
    pub generation: MapVersion,
}

/// A table whose server went down. Nobody reads it, and what it misses goes to the log instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stale {
    pub replica: Extent,
    /// The version that made it stale, and the shard's epoch then. It has all earlier epochs' changes.
    pub since: MapVersion,
    pub epoch: Epoch,
    /// The version in which its server last went down.
    pub left: MapVersion,
    /// The shard's stewards since it fell behind.
    pub writers: Writers,
}

/// A few nodes, or once they are too many to list, all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writers(Option<Vec<Incarnation>>);

impl Writers {
    const LISTED: usize = 8;

    pub fn only(writer: Incarnation) -> Self {
        Self(Some(vec![writer]))
    }

    pub fn include(&self, writer: Incarnation) -> bool {
        self.0.as_ref().is_none_or(|listed| listed.contains(&writer))
    }

    pub fn add(&mut self, writer: Incarnation) {
        if !self.include(writer) {
            self.0.take_if(|listed| listed.len() == Self::LISTED);
            self.0.iter_mut().for_each(|listed| listed.push(writer));
        }
    }
}

impl Tables {
    pub fn new(born: MapVersion, buckets: u32, replicas: impl IntoIterator<Item = Extent>) -> Self {
        let replicas = replicas.into_iter().collect();
        Self { born, buckets, replicas, stale: Vec::new(), generation: born }
    }

    #[inline]
    pub fn geometry(&self) -> Geometry {
        Geometry { buckets: self.buckets }
    }

    #[inline]
    pub fn checks(&self, seed: u64, shard: ShardId) -> Checks {
        Checks::new(seed, shard, self.generation)
    }

    /// The current replicas, and then the stale ones.
    pub fn all_replicas(&self) -> impl Iterator<Item = Extent> {
        self.replicas.iter().copied().chain(self.stale.iter().map(|stale| stale.replica))
    }

    pub fn stale_on(&self, server: ServerId) -> Option<&Stale> {
        self.stale.iter().find(|stale| stale.replica.server == server)
    }

    /// Whether no replica is left, not even one that could catch up.
    pub fn are_lost(&self) -> bool {
        self.replicas.is_empty() && self.stale.is_empty()
    }

    /// The size of each replica.
    pub fn bytes(&self) -> u64 {
        u64::from(self.buckets) * BUCKET_BYTES
    }

    /// About the most memory that a steward takes for their index.
    pub fn index_bytes(&self) -> u64 {
        u64::from(self.buckets) * INDEX_BYTES_PER_BUCKET
    }
}

/// Who orders a shard's writes, and whether that node also holds its index and answers lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub steward: Incarnation,
    pub owned: bool,
}

/// A part of the index.
///
/// Only a reshape or the end of a recovery changes the epoch. Within an epoch, the loss of a server
/// may make a replica of the tables stale (or drop it, if that server is gone for good), drop the draft,
/// turn the shard owned and raise its barriers; and a stale replica may turn current again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The steward stays an evicted node until that node's recovery is done.
    pub placement: Placement,
    pub epoch: Epoch,
    pub tables: Tables,
    /// Tables that only the steward writes, and that a reshape will put in place of `tables`. If it
    /// has one replica, the reshape keeps a current table as the other.
    pub draft: Option<Tables>,
    /// The version that last took a current table away, changed the steward or turned it owned. Older
    /// maps would miss its writes, so none begins or becomes visible until the floor has reached this.
    pub retabled: MapVersion,
    /// The version of the last reshape that changed the steward. The old steward may answer reads
    /// until that is settled or it says that it has let go, so until then no write may begin.
    pub handed_over: MapVersion,
    /// Every change from before this epoch has at most this version, and every later one a higher version.
    pub start: u64,
}

impl Shard {
    /// Never settled. It is `handed_over` while an old steward that may not have seen the move is
    /// evicted, but not yet fenced.
    pub const AWAITS_FENCE: MapVersion = MapVersion(u64::MAX);
}

impl Shard {
    /// Takes out the current table on this server. With none left for readers, the shard turns owned.
    pub fn unmap_table(&mut self, server: ServerId) -> Option<Extent> {
        let at = self.tables.replicas.iter().position(|replica| replica.server == server)?;
        self.placement.owned |= self.tables.replicas.len() == 1;
        Some(self.tables.replicas.remove(at))
    }
}

/// An append-only run of batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The version that allocated it: its generation, which every checksum in it covers.
    pub born: MapVersion,
    pub replicas: Extents,
    pub state: SegmentState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentState {
    /// Part of this node's log. It stays open after an eviction until the recovery is done.
    Open(Incarnation),
    /// It holds a part of this evicted node's tail, or is room for a copy of that.
    Pinned(Incarnation),
    /// Wholly below its writer's trim mark, so no slot will be pointed at it any more.
    Sealed,
    /// Sealed, and queued to be emptied and freed.
    Victim,
    /// Sealed, but not to be cleaned yet: it may say what a stale table has missed of this node's
    /// changes.
    Kept(Incarnation),
    /// A victim whose loss an operator has accepted. A record in it that cannot be read is deleted.
    Forfeit,
}

impl SegmentState {
    /// The node whose changes it holds, while a stale table may need those.
    pub fn writer(self) -> Option<Incarnation> {
        match self {
            Self::Open(writer) | Self::Pinned(writer) | Self::Kept(writer) => Some(writer),
            Self::Sealed | Self::Victim | Self::Forfeit => None,
        }
    }

    /// Whether it is queued to be emptied.
    #[inline]
    pub fn is_victim(self) -> bool {
        matches!(self, Self::Victim | Self::Forfeit)
    }
}

/// The work that an evicted node left behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub seat: Seat,
    pub trim: BatchNumber,
    /// The member that does the work, if there is any member.
    pub recoverer: Option<Incarnation>,
    /// Rises whenever room is given or refused, or `recoverer` changes.
    pub attempt: u32,
    /// Fresh pinned segments that only the present recoverer writes, in this attempt only. Once a tail is
    /// decided in place, the segments that it lies in.
    pub room: Vec<SegmentId>,
    /// The tail, once it is decided. It never changes.
    pub tail: Option<Tail>,
    /// The tail is in all tables and the shards are dealt out. The row and the pinned segments
    /// stay until the deadline of every request to the evicted node has passed.
    pub done: bool,
}

/// Where an evicted node's last batches lie: in a copy, or in place in its own segments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// Batches with the changes that tables may lack.
    pub records: Vec<Span>,
    /// Batches with every request's result.
    pub replies: Vec<Span>,
    /// Both replicas of a part of the log are gone, so the node's shards cannot be trusted.
    pub lost: bool,
}

/// The changes of a tail that was decided in place. Nothing in its batches says that they count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InPlace {
    pub records: Vec<Span>,
    /// The shards that the evicted node still held, in order. Other changes are in the tables, where
    /// later ones may have followed them.
    pub epochs: Vec<(ShardId, Epoch)>,
}

/// Whole batches that follow each other in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub segment: SegmentId,
    pub offset: u32,
    pub length: u32,
}

impl Span {
    /// Stands in a tail's `replies` for those that are damaged in every replica. A write that has
    /// no reply in such a tail may still have applied.
    pub const LOST: Self = Self { segment: SegmentId(u32::MAX), offset: 0, length: 0 };
}
