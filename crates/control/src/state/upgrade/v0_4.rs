//! The snapshots of release 0.4.0, and what they mean today. The rules of [`super::released`] hold here too.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::feed::Selection;
use hotshard_format::ids::{Incarnation, LedgerId, MapVersion, Seat, SegmentId, ServerId, ShardId};
use hotshard_map::{
    self as today, Ageing, Bytes, Circles, InPlace, Item, Ledger, Mark, Member, Passed, Recovery,
    Rules, Segment, Server, Settings, Shard, Space, Topic, Twin,
};
use serde::Deserialize;

use crate::State;

pub(super) const HEADER: [u8; 2] = [0, 5];

/// The map comes first, and what follows it has only gained two empty collections at its end.
pub(super) fn decode(bytes: &[u8]) -> postcard::Result<State> {
    let (map, rest) = postcard::take_from_bytes::<Map>(bytes)?;
    postcard::from_bytes(&[&postcard::to_stdvec(&today::Map::from(map))?, rest, &[0, 0]].concat())
}

#[derive(Deserialize)]
struct Map {
    version: MapVersion,
    settings: Settings,
    globals: Globals,
    members: BTreeMap<Incarnation, Member>,
    fences: BTreeMap<Seat, Incarnation>,
    servers: BTreeMap<ServerId, Server>,
    circles: Circles,
    shards: Vec<Shard>,
    segments: Vec<Option<Segment>>,
    recoveries: BTreeMap<Incarnation, Recovery>,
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
    twins: BTreeMap<SegmentId, Twin>,
    feed: Feed,
}

impl From<Map> for today::Map {
    fn from(old: Map) -> Self {
        Self {
            version: old.version,
            settings: old.settings,
            globals: old.globals.into(),
            members: old.members,
            fences: old.fences,
            servers: old.servers,
            circles: old.circles,
            shards: old.shards,
            segments: old.segments,
            recoveries: old.recoveries,
            last_forfeit: old.last_forfeit,
            ageing: old.ageing,
            tails_in_place: old.tails_in_place,
            owed: old.owed,
            marks: old.marks,
            packed: old.packed,
            rationed: old.rationed,
            passed: old.passed,
            reaped: old.reaped,
            footed: old.footed,
            twins: old.twins,
            feed: old.feed.into(),
        }
    }
}

#[derive(Deserialize)]
struct Feed {
    ledgers: BTreeMap<LedgerId, Ledger>,
    items: BTreeMap<Topic, Item>,
    retained: BTreeMap<SegmentId, Segment>,
    restored: Vec<Selection>,
}

impl From<Feed> for today::Feed {
    fn from(Feed { ledgers, items, retained, restored }: Feed) -> Self {
        Self { ledgers, items, retained, restored, ..Self::default() }
    }
}

#[derive(Deserialize)]
struct Globals {
    settled: MapVersion,
    floor: MapVersion,
    last_retabling: MapVersion,
    awaited: MapVersion,
    last_eviction: MapVersion,
    space: Space,
    headroom: u32,
    twins_begun: u64,
    round: Option<MapVersion>,
    rules: Rules,
}

impl From<Globals> for today::Globals {
    fn from(old: Globals) -> Self {
        Self {
            settled: old.settled,
            floor: old.floor,
            last_retabling: old.last_retabling,
            awaited: old.awaited,
            last_eviction: old.last_eviction,
            space: old.space,
            headroom: old.headroom,
            twins_begun: old.twins_begun,
            cleaning: Default::default(),
            rules: old.rules,
            scarce: false,
        }
    }
}
