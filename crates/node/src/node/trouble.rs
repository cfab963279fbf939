//! Why a node cannot serve.

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_format::ids::{Incarnation, MapVersion, SegmentId, ShardId};
use hotshard_format::time::Moment;
use hotshard_map::{Harm, Map, Place};
use rustc_hash::FxHashSet;

/// A failover may stall a shard for this long. Only a longer stall is trouble, or else each failover
/// would make every node look unhealthy.
const FAILOVER: Duration = Duration::from_secs(2);
/// How often the stewards are looked over.
const LOOK: Duration = Duration::from_millis(100);

/// What keeps a node from serving every key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Trouble {
    /// It has not joined or reached the pool yet, or has lost its lease. It keeps trying.
    #[error("joining")]
    Joining,
    /// Only a new node can join that cluster.
    #[error("the coordinators now belong to another cluster; restart this node to join that one")]
    OtherCluster,
    /// The cluster has been upgraded beyond this release, or has yet to be upgraded to the one before it.
    #[error(transparent)]
    Release(hotshard_map::Unsupported),
    /// No write can be stored, and few keys can be read if any.
    #[error("fewer than two memory servers are within reach")]
    NoPool,
    /// Lost keys answer `DataLoss`. The others are served.
    #[error("the pool has lost data; `hotshard accept-loss` lets the cluster go on without it")]
    DataLost,
    /// The keys of those shards answer `TryAgain`. The others are served.
    #[error("some shards have had no steward within reach for over 2 s")]
    NoSteward,
    #[error("leaving")]
    Leaving,
    /// It serves on, and leaves once the index is in the pool again or with another node.
    #[error(
        "it cannot leave yet, since it holds the last index of some shards; bring memory servers \
         back or add one, or add a node"
    )]
    LastIndex,
    /// It has left or failed, and refuses every request.
    #[error("the node has stopped")]
    Stopped,
}

/// One row of the map that shows a loss, if any does. The whole map is searched only when that
/// row has changed.
#[derive(Default)]
pub struct Loss {
    row: Option<Place>,
    is_marked: bool,
}

impl Loss {
    pub fn exists(&self) -> bool {
        self.row.is_some() || self.is_marked
    }

    /// Follows a version of the map that has changed these rows.
    pub fn follow(&mut self, map: &Map, shards: &[ShardId], segments: &[SegmentId]) {
        self.is_marked = map.harm_in_marks() == Harm::Lost;
        let is_lost = |row: &Place| map.harm_in_row(*row) == Harm::Lost;
        self.row = match self.row {
            Some(row) if is_lost(&row) => return,
            Some(_) => map.places().find(is_lost),
            None => {
                let segments = segments.iter().copied().map(Place::Segment);
                segments.chain(shards.iter().copied().map(Place::Tables)).find(is_lost)
            }
        };
    }
}

/// Watches whether each shard has a steward that this node can reach.
#[derive(Default)]
pub struct Stewards {
    /// Those that the map named at this version.
    named: (MapVersion, FxHashSet<Incarnation>),
    missed_since: Option<Moment>,
    look: Every,
}

impl Stewards {
    pub fn watch(&mut self, ctx: &mut Context) {
        if !self.look.due(ctx.now, LOOK) {
            return;
        }
        if self.named.0 != ctx.shards_changed {
            let stewards = ctx.map.shards.iter().map(|shard| shard.placement.steward);
            self.named = (ctx.shards_changed, stewards.collect());
        }
        let is_any_missed =
            self.named.1.iter().any(|&it| ctx.peers.responsive(it, ctx.now).is_none());
        self.missed_since = is_any_missed.then(|| self.missed_since.unwrap_or(ctx.now));
    }

    pub fn are_missed(&self, now: Moment) -> bool {
        self.missed_since.is_some_and(|since| now - since >= FAILOVER)
    }
}
