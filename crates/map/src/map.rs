//! The map, and the deltas that carry it from one version to the next.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::checksum::Address;
use hotshard_format::ids::{Incarnation, MapVersion, Seat, SegmentId, ServerId, ShardId};
use hotshard_format::slot::Slot;
use hotshard_format::table::Checks;
use hotshard_format::time::Uptime;
use serde::{Deserialize, Serialize};

use crate::{
    Circles, Cleaning, ClusterVersion, InPlace, Mark, Member, Passed, Recovery, Segment, Server,
    Shard, Twin,
};

/// A pool with fewer segments than this keeps all but the smallest tables wide.
const FEW_SEGMENTS: u64 = 128;

/// What is fixed when a cluster is created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Random and not zero. It claims the memory servers' regions.
    pub cluster: u64,
    /// Random, and never shown to clients. It keys the hash of keys and every checksum.
    pub seed: u64,
    pub shards: u32,
    pub segment_bytes: u32,
    /// The size of each shard's first table.
    /// Until the cluster has formed it is the size of a wide table, and from then on that of the first ones.
    pub first_buckets: u32,
}

/// How much room the pool has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Space {
    #[default]
    Ample,
    /// Only the reserve is left, but the cleaner can free more. Writes that store a value wait.
    Tight,
    /// Only the reserve is left, and cleaning would not help. Writes that store a value fail.
    Full,
    /// There is room, but the cleaner could not keep it if the live data grew. Writes that add a key
    /// or lengthen a value fail, so that all others can go on.
    Crowded,
}

impl Space {
    /// Whether there is more than the reserve.
    #[inline]
    pub fn has_room(self) -> bool {
        matches!(self, Self::Ample | Self::Crowded)
    }
}

/// The map's single values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Globals {
    /// The barrier. Every member has seen this version, and no write or swap that it sent under an
    /// earlier one can still run on a server that is up in it. Members that are being evicted
    /// count. It is never above the floor.
    pub settled: MapVersion,
    /// No lookup by an older map [passes](crate::FloorCheck) any more, not even an evicted node's. It
    /// does not wait for a member that is late.
    pub floor: MapVersion,
    /// The newest [`Shard::retabled`].
    pub last_retabling: MapVersion,
    /// The newest version that something waits to see settled. Nodes hurry to confirm it.
    pub awaited: MapVersion,
    /// The version of the newest eviction.
    pub last_eviction: MapVersion,
    pub space: Space,
    /// The segments above the reserve that are free, or will be as soon as a barrier passes.
    pub headroom: u32,
    /// How many twins have ever begun.
    pub twins_begun: u64,
    pub cleaning: Cleaning,
    pub cluster_version: ClusterVersion,
    /// Only the room is left that freeing room needs. No record may be logged but in place of one in a victim.
    pub scarce: bool,
    pub import: Import,
}

/// The right of one run of `hotshard sync` to overwrite keys. The first write of anyone else ends it, and waits
/// for that. So while it stands, every value in the cluster is a copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    pub run: Option<u64>,
    /// The version that last began or ended one.
    pub changed: MapVersion,
}

/// The cluster at one version. Version zero is the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    pub version: MapVersion,
    pub settings: Settings,
    pub globals: Globals,
    pub members: BTreeMap<Incarnation, Member>,
    /// The highest evicted incarnation of each seat.
    pub fences: BTreeMap<Seat, Incarnation>,
    /// A server that restarted or was removed is in no row of the map any more.
    pub servers: BTreeMap<ServerId, Server>,
    pub circles: Circles,
    /// Empty until the cluster has formed.
    pub shards: Vec<Shard>,
    pub segments: Vec<Option<Segment>>,
    /// By the evicted incarnation. One appears in the version that removes the member.
    pub recoveries: BTreeMap<Incarnation, Recovery>,
    /// The version that last began or finished giving lost data up, or zero. While it stays the same
    /// and nothing is lost, no key vanishes.
    pub last_forfeit: MapVersion,
    pub ageing: Ageing,
    /// By the evicted incarnation. One stays for as long as a stale table may need it.
    pub tails_in_place: BTreeMap<Incarnation, InPlace>,
    /// What a replica may lack of a tail that was decided in place while its server was out of reach, by
    /// offset. Until that is written there, the map is its second replica.
    pub owed: BTreeMap<(SegmentId, ServerId), BTreeMap<u32, Bytes>>,
    pub marks: BTreeSet<Mark>,
    /// Since this version the pool is *packed*: live data has taken half of the room for ids. Stewards
    /// then do with one spare segment.
    pub packed: Option<MapVersion>,
    /// Since this version it has taken all of that room, and stewards ration new ids.
    pub rationed: Option<MapVersion>,
    pub passed: Passed,
    /// The shards that have no key left which expires by that time. With the last one, it is forgotten.
    pub reaped: BTreeSet<ShardId>,
    /// The unsealed and kept segments whose replicas were both given a footer. Any other has no batch that
    /// counts.
    pub footed: BTreeSet<SegmentId>,
    pub twins: BTreeMap<SegmentId, Twin>,
    pub feed: crate::Feed,
}

/// The time by which ids age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ageing {
    pub uptime: Uptime,
    /// When data was last lost. No id that went with it is younger.
    pub last_loss: Option<Uptime>,
    /// The same, for the losses that have been accepted, whose keys now seem to be absent.
    pub accepted_loss: Option<Uptime>,
}

/// One row's new content, or with `None` its removal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Settings(Settings),
    Globals(Globals),
    Member(Incarnation, Option<Member>),
    Fence(Seat, Incarnation),
    Server(ServerId, Option<Server>),
    Circles(Circles),
    /// A new shard has the next id.
    Shard(ShardId, Shard),
    Segment(SegmentId, Option<Segment>),
    Recovery(Incarnation, Option<Recovery>),
    LastForfeit(MapVersion),
    Ageing(Ageing),
    InPlace(Incarnation, Option<InPlace>),
    /// One more part that a replica is owed, or with `None` the end of all that it is owed.
    Owed(SegmentId, ServerId, Option<(u32, Bytes)>),
    /// Sets or clears it.
    Mark(Mark, bool),
    Packed(Option<MapVersion>),
    Rationed(Option<MapVersion>),
    /// No shard is reaped up to the new time.
    Passed(Passed),
    Reaped(Vec<ShardId>),
    /// It ends by itself when the segment's row has no writer any more.
    Footed(SegmentId),
    Twin(SegmentId, Option<Twin>),
    Feed(crate::FeedChange),
}

/// The changes that make `version` from the version before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub version: MapVersion,
    pub changes: Vec<Change>,
}

impl Map {
    /// The place and length of the record for a slot that was asked for when the map had `version`.
    ///
    /// A segment that was in the map then, and still is, is the one that the slot meant. A younger
    /// one may have taken over its id since.
    #[inline]
    pub fn known_record(&self, slot: Slot, version: MapVersion) -> Option<(Address, u32)> {
        let born = self.segment(slot.segment()).filter(|row| row.born <= version)?.born;
        let length =
            slot.own().size().min(self.settings.segment_bytes.saturating_sub(slot.offset()));
        Some((Address { segment: slot.segment(), born, offset: slot.offset() }, length))
    }

    /// Changes one row. The caller moves the version.
    pub fn change(&mut self, change: Change) {
        match change {
            Change::Settings(settings) => self.settings = settings,
            Change::Globals(globals) => self.globals = globals,
            Change::Member(id, row) => set(&mut self.members, id, row),
            Change::Fence(seat, fenced) => set(&mut self.fences, seat, Some(fenced)),
            Change::Server(id, row) => set(&mut self.servers, id, row),
            Change::Circles(circles) => self.circles = circles,
            Change::Recovery(id, row) => set(&mut self.recoveries, id, row),
            Change::Mark(mark, true) => drop(self.marks.insert(mark)),
            Change::Mark(mark, false) => drop(self.marks.remove(&mark)),
            Change::Passed(passed) => {
                (self.passed, self.reaped) = (passed, BTreeSet::new());
            }
            Change::Reaped(shards) => self.reaped.extend(shards),
            Change::Footed(id) => drop(self.footed.insert(id)),
            Change::Twin(id, row) => set(&mut self.twins, id, row),
            Change::Feed(change) => self.feed.change(change),
            Change::Rationed(since) => self.rationed = since,
            Change::Packed(since) => self.packed = since,
            Change::Ageing(ageing) => self.ageing = ageing,
            Change::LastForfeit(version) => self.last_forfeit = version,
            Change::InPlace(id, row) => set(&mut self.tails_in_place, id, row),
            Change::Owed(id, server, None) => drop(self.owed.remove(&(id, server))),
            Change::Owed(id, server, Some((offset, bytes))) => {
                self.owed.entry((id, server)).or_default().insert(offset, bytes);
            }
            Change::Shard(id, row) if id.index() == self.shards.len() => self.shards.push(row),
            Change::Shard(id, row) => self.shards[id.index()] = row,
            Change::Segment(id, row) => {
                if self.segments.len() <= id.index() {
                    self.segments.resize(id.index() + 1, None);
                }
                if row.as_ref().and_then(|row| row.state.writer()).is_none() {
                    self.footed.remove(&id);
                }
                self.segments[id.index()] = row;
            }
        }
    }

    #[inline]
    pub fn segment(&self, id: SegmentId) -> Option<&Segment> {
        self.segments.get(id.index())?.as_ref()
    }

    /// Whether the segment's replica on this server may lack records that slots point at.
    #[inline]
    pub fn owes(&self, id: SegmentId, server: ServerId) -> bool {
        self.owed.contains_key(&(id, server))
    }

    /// Whether both of the segment's replicas were given a footer, so that zeros there are damage.
    pub fn is_footed(&self, id: SegmentId) -> bool {
        self.footed.contains(&id)
    }

    /// Whether the pool can spare the room for every shard to have narrow tables of this size. They may take two fifths
    /// of it, which is their share with tiny values in a pool that is 70% live. A pool of few segments already
    /// loses over a fifth to its reserve and to open segments, so it spares only the one segment that any tables take.
    pub fn affords_narrow(&self, buckets: u32) -> bool {
        let pool: u64 = self.servers.values().map(|server| server.region_bytes).sum();
        let tables = u64::from(self.settings.shards) * u64::from(buckets) * BUCKET_BYTES;
        let segment = u64::from(self.settings.segment_bytes);
        tables <= pool / 5 && (tables <= segment || pool / 2 >= FEW_SEGMENTS * segment)
    }

    /// Every segment, with its id.
    pub fn all_segments(&self) -> impl Iterator<Item = (SegmentId, &Segment)> {
        (0..).map(SegmentId).zip(&self.segments).filter_map(|(id, row)| Some((id, row.as_ref()?)))
    }

    /// What makes and checks the cells of the shard's tables.
    #[inline]
    pub fn checks(&self, id: ShardId) -> Checks {
        self.shards[id.index()].tables.checks(self.settings.seed, id)
    }

    /// Every shard, with its id.
    pub fn all_shards(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        (0..).map(ShardId).zip(&self.shards)
    }
}

pub(crate) fn set<K: Ord, V>(rows: &mut BTreeMap<K, V>, key: K, row: Option<V>) {
    match row {
        Some(row) => rows.insert(key, row),
        None => rows.remove(&key),
    };
}
