//! The snapshots of releases 0.1.0 to 0.3.0, and what they mean today.
//!
//! Postcard stores fields by position, so the structs here never change. Only their conversions do.
//! They share with today's state the types that have not changed since.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hotshard_format::ids::{
    BatchNumber, Epoch, Incarnation, MapVersion, Seat, SegmentId, ServerId, ShardId,
};
use hotshard_map::{
    self as today, Ageing, Applicant, Bytes, Extents, InPlace, Mark, MemberState, Passed,
    Placement, Recovery, Rules, Segment, Settings, Space, Stale,
};
use serde::Deserialize;

use crate::Policy;
use crate::pool::{Crew, Pool};
use crate::state::{self, Census, Drained, Effects, Holding, Keeping, Roster, Round, Tally};

pub(super) fn decode(bytes: &[u8]) -> postcard::Result<state::State> {
    let (first, rest) = postcard::take_from_bytes(bytes)?;
    let appended = if rest.is_empty() { Appended::default() } else { postcard::from_bytes(rest)? };
    Ok(convert(first, appended))
}

/// All that 0.1.0 and 0.2.0 stored.
#[derive(Deserialize)]
struct Snapshot {
    version: MapVersion,
    settings: Settings,
    globals: Globals,
    members: BTreeMap<Incarnation, Member>,
    fences: BTreeMap<Seat, Incarnation>,
    servers: BTreeMap<ServerId, Server>,
    shards: Vec<Shard>,
    segments: Vec<Option<Segment>>,
    recoveries: BTreeMap<Incarnation, Recovery>,
    policy: Policy,
    first_nodes: u32,
    last_incarnation: Incarnation,
    roster: Roster,
    pool: Pool,
    census: Census,
    holdings: BTreeMap<Incarnation, Holding>,
    sealed_at: Vec<MapVersion>,
    keeping: Keeping,
    round: Option<Round>,
    tally: Tally,
}

/// What 0.3.0 stored after that.
#[derive(Default, Deserialize)]
struct Appended {
    last_forfeit: MapVersion,
    ageing: Ageing,
    tails_in_place: BTreeMap<Incarnation, InPlace>,
    owed: BTreeMap<(SegmentId, ServerId), BTreeMap<u32, Bytes>>,
    marks: BTreeSet<Mark>,
    packed: Option<MapVersion>,
    rationed: Option<MapVersion>,
    passed: Passed,
    reaped: BTreeSet<ShardId>,
    footed: BTreeSet<SegmentId>,
    drained: Drained,
    crew: Crew,
    sockets: BTreeMap<ServerId, SocketAddr>,
    sightings: BTreeMap<String, u64>,
    givers: BTreeMap<ShardId, Incarnation>,
}

fn convert(old: Snapshot, appended: Appended) -> state::State {
    let turned_owned = (0..).map(ShardId).zip(old.shards.iter().map(|row| row.direct_until));
    let turned_owned = turned_owned.filter(|(_, version)| *version > MapVersion(0)).collect();
    let map = today::Map {
        version: old.version,
        settings: old.settings,
        globals: old.globals.into(),
        members: old.members.into_iter().map(|(id, row)| (id, row.into())).collect(),
        fences: old.fences,
        servers: old.servers.into_iter().map(|(id, row)| (id, row.convert(id))).collect(),
        circles: today::Circles::default(),
        shards: old.shards.into_iter().map(Into::into).collect(),
        segments: old.segments,
        recoveries: old.recoveries,
        last_forfeit: appended.last_forfeit,
        ageing: appended.ageing,
        tails_in_place: appended.tails_in_place,
        owed: appended.owed,
        marks: appended.marks,
        packed: appended.packed,
        rationed: appended.rationed,
        passed: appended.passed,
        reaped: appended.reaped,
        footed: appended.footed,
        twins: BTreeMap::new(),
        feed: today::Feed::default(),
    };
    state::State {
        map,
        policy: old.policy,
        first_nodes: old.first_nodes,
        last_incarnation: old.last_incarnation,
        roster: old.roster,
        pool: old.pool,
        census: old.census,
        holdings: old.holdings,
        sealed_at: old.sealed_at,
        keeping: old.keeping,
        round: old.round,
        tally: old.tally,
        drained: appended.drained,
        crew: appended.crew,
        sockets: appended.sockets,
        sightings: appended.sightings,
        givers: appended.givers,
        racks_are_waived: false,
        turned_owned,
        leads: Default::default(),
        awaited: Default::default(),
        former_holders: Default::default(),
        next_starts: Default::default(),
        is_bridged: false,
        effects: Effects::default(),
    }
}

#[derive(Deserialize)]
struct Globals {
    settled: MapVersion,
    awaited: MapVersion,
    last_eviction: MapVersion,
    space: Space,
    headroom: u32,
    round: Option<MapVersion>,
}

impl From<Globals> for today::Globals {
    fn from(old: Globals) -> Self {
        Self {
            settled: old.settled,
            floor: MapVersion(0),
            last_retabling: MapVersion(0),
            awaited: old.awaited,
            last_eviction: old.last_eviction,
            space: old.space,
            headroom: old.headroom,
            twins_begun: 0,
            round: old.round,
            rules: Rules::UpToV0_3,
            scarce: false,
        }
    }
}

#[derive(Deserialize)]
struct Member {
    applicant: Applicant,
    seat: Seat,
    state: MemberState,
    trim: BatchNumber,
    allocations: u64,
}

impl From<Member> for today::Member {
    fn from(old: Member) -> Self {
        Self {
            applicant: old.applicant,
            seat: old.seat,
            state: old.state,
            trim: old.trim,
            allocations: old.allocations,
            rack: None,
        }
    }
}

#[derive(Deserialize)]
struct Server {
    address: String,
    incarnation: u64,
    region_bytes: u64,
    up: bool,
    draining: bool,
    swept: MapVersion,
}

impl Server {
    fn convert(self, id: ServerId) -> today::Server {
        today::Server {
            address: self.address,
            incarnation: self.incarnation,
            region_bytes: self.region_bytes,
            up: self.up,
            draining: self.draining,
            swept: self.swept,
            berth: today::Berth { side: today::Side::nth(id.index()), ..Default::default() },
        }
    }
}

#[derive(Deserialize)]
struct Shard {
    placement: Placement,
    epoch: Epoch,
    tables: Tables,
    draft: Option<Tables>,
    direct_until: MapVersion,
    retabled: MapVersion,
    handed_over: MapVersion,
}

impl From<Shard> for today::Shard {
    fn from(old: Shard) -> Self {
        Self {
            placement: old.placement,
            epoch: old.epoch,
            tables: old.tables.into(),
            draft: old.draft.map(Into::into),
            retabled: old.retabled,
            handed_over: old.handed_over,
            start: 0,
        }
    }
}

#[derive(Deserialize)]
struct Tables {
    born: MapVersion,
    buckets: u32,
    replicas: Extents,
    stale: Vec<Stale>,
}

impl From<Tables> for today::Tables {
    fn from(old: Tables) -> Self {
        Self {
            stale: old.stale,
            generation: None,
            ..Self::new(old.born, old.buckets, old.replicas)
        }
    }
}
