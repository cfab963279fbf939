//! Taking over the state of an older release.
//!
//! A coordinator replays the older release's log, and must reach the very map by which the running
//! pool is laid out. So a stored type only ever gains variants at its end, and a change to what an
//! existing step does keeps the old way for as long as [`State::is_of_older_release`] holds. A
//! new field goes into [`hotshard_map::Additions`] or [`super::Additions`], which follow the rest of
//! a snapshot.

use std::collections::BTreeMap;

use hotshard_format::POOL_FORMAT;
use hotshard_format::ids::{Incarnation, MapVersion, Seat, ServerId, ShardId};
use hotshard_map::{
    Additions, Change, Globals, Map, Mark, Member, Recovery, Segment, Server, Settings, Shard,
};
use serde::{Deserialize, Serialize};

use super::State;

/// The first pool format in which tables hold a check with each slot.
const FIRST_WITH_CHECKS: u16 = 3;

/// The map as every release's snapshot begins with it.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Map")]
pub(super) struct MapWithoutAdditions {
    version: MapVersion,
    settings: Settings,
    globals: Globals,
    members: BTreeMap<Incarnation, Member>,
    fences: BTreeMap<Seat, Incarnation>,
    servers: BTreeMap<ServerId, Server>,
    shards: Vec<Shard>,
    segments: Vec<Option<Segment>>,
    recoveries: BTreeMap<Incarnation, Recovery>,
    #[serde(skip)]
    additions: Additions,
}

impl State {
    /// The state as a snapshot holds it.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.map.additions, &self.additions))
            .expect("the state has only types that postcard encodes")
    }

    /// Reads a snapshot of this release or an older one.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut state, additions): (Self, &[u8]) = postcard::take_from_bytes(bytes)?;
        if !additions.is_empty() {
            (state.map.additions, state.additions) = postcard::from_bytes(additions)?;
        }
        Ok(state)
    }

    /// Whether all commands so far came from an older release.
    pub(crate) fn is_of_older_release(&self) -> bool {
        self.created() && self.map.settings.pool_format < POOL_FORMAT
    }

    pub(super) fn upgrade(&mut self, pool_format: u16) {
        if (self.map.settings.pool_format + 1..=pool_format).contains(&FIRST_WITH_CHECKS) {
            let shards = (0..self.map.shards.len() as u32).map(ShardId);
            shards.for_each(|id| self.set_mark(Mark::Unchecked(id), true));
        }
        if self.map.settings.pool_format < pool_format {
            self.change(Change::Settings(Settings { pool_format, ..self.map.settings }));
        }
    }
}
