//! Why a node cannot serve.

use hotshard_format::ids::{SegmentId, ShardId};
use hotshard_map::Map;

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
    /// No write can be stored, and few keys can be read if any.
    #[error("fewer than two memory servers are within reach")]
    NoPool,
    /// Lost keys answer `DataLoss`. The others are served.
    #[error("the pool has lost data; `hotshard accept-loss` lets the cluster go on without it")]
    DataLost,
    #[error("leaving")]
    Leaving,
    /// It has left or failed, and refuses every request.
    #[error("the node has stopped")]
    Stopped,
}

#[derive(Clone, Copy)]
enum Row {
    Shard(ShardId),
    Segment(SegmentId),
}

impl Row {
    fn is_lost(self, map: &Map) -> bool {
        match self {
            Self::Shard(id) => map.shards[id.index()].tables.are_lost(),
            Self::Segment(id) => map.segment(id).is_some_and(|row| row.replicas.is_empty()),
        }
    }
}

/// One row of the map that has no replica left, if any has. The whole map is searched only when that
/// row has changed.
#[derive(Default)]
pub struct Loss(Option<Row>);

impl Loss {
    pub fn exists(&self) -> bool {
        self.0.is_some()
    }

    /// Follows a version of the map that has changed these rows.
    pub fn follow(&mut self, map: &Map, shards: &[ShardId], segments: &[SegmentId]) {
        let is_lost = |row: &Row| row.is_lost(map);
        self.0 = match self.0 {
            Some(row) if row.is_lost(map) => return,
            Some(_) => {
                let segments = map.all_segments().map(|(id, _)| Row::Segment(id));
                segments.chain(map.all_shards().map(|(id, _)| Row::Shard(id))).find(is_lost)
            }
            None => {
                let segments = segments.iter().copied().map(Row::Segment);
                segments.chain(shards.iter().copied().map(Row::Shard)).find(is_lost)
            }
        };
    }
}
