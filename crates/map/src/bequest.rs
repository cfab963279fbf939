//! An index that a shard's former steward keeps in its memory, until the heir has no more need of it.

use std::collections::BTreeSet;

use hotshard_format::ids::{Epoch, Incarnation, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Map, Mark, Tables};

/// While the map has one, the shard does not move. It is the index as the present steward found it,
/// so it is right for each bucket that this steward has not changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bequest {
    pub giver: Incarnation,
    pub kind: BequestKind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BequestKind {
    /// The shard moved with a table in reach. The heir writes at once, so this ends if it is evicted.
    #[default]
    Spare,
    /// It moved with no table. The heir changes nothing meanwhile, so this holds for the next heir too.
    Sole,
    /// It was offered later, as by a node that has joined again. The recovery may have pointed the tables
    /// at other copies of its records, so it is used only once the tables are gone for good.
    Late,
}

/// An index that may yet be offered. Its keys are not lost until its holder is known to be gone, or is given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stranded {
    pub holder: Incarnation,
    /// No steward has changed a key since this epoch began, and none does while this stands.
    pub unchanged_since: Option<Epoch>,
}

impl Map {
    #[inline]
    pub fn stranded(&self, shard: ShardId) -> Option<Stranded> {
        self.stranded_from(shard).next().and_then(|(id, it)| (id == shard).then_some(it))
    }

    pub fn stranded_indexes(&self) -> impl Iterator<Item = (ShardId, Stranded)> {
        self.stranded_from(ShardId(0))
    }

    /// The evicted lives that have those.
    pub fn index_holders(&self) -> BTreeSet<Incarnation> {
        self.stranded_indexes().map(|(_, it)| it.holder).collect()
    }

    fn stranded_from(&self, first: ShardId) -> impl Iterator<Item = (ShardId, Stranded)> {
        let from = self.marks.range(Mark::Stranded(first, Stranded::default())..);
        from.map_while(
            |mark| if let Mark::Stranded(id, it) = *mark { Some((id, it)) } else { None },
        )
    }

    #[inline]
    pub fn bequest(&self, shard: ShardId) -> Option<Bequest> {
        match self.marks.range(Mark::Bequeathed(shard, Bequest::default())..).next() {
            Some(&Mark::Bequeathed(id, bequest)) if id == shard => Some(bequest),
            _ => None,
        }
    }

    pub fn bequests(&self) -> impl Iterator<Item = (ShardId, Bequest)> {
        let from = self.marks.range(Mark::Bequeathed(ShardId(0), Bequest::default())..);
        from.map_while(
            |mark| if let Mark::Bequeathed(id, it) = *mark { Some((id, it)) } else { None },
        )
    }

    /// The shards whose indexes this node keeps for their heirs.
    pub fn bequests_of(&self, giver: Incarnation) -> impl Iterator<Item = ShardId> {
        self.bequests().filter_map(move |(id, bequest)| (bequest.giver == giver).then_some(id))
    }

    /// Whether a steward could load the index from these tables.
    pub fn can_load(&self, tables: &Tables) -> bool {
        tables.replicas.iter().any(|it| self.servers.get(&it.server).is_some_and(|row| row.up))
    }

    /// The giver from which the shard's steward is to load its index, if it has to.
    pub fn supplier(&self, shard: ShardId) -> Option<Incarnation> {
        let (Bequest { giver, kind }, tables) =
            (self.bequest(shard)?, &self.shards[shard.index()].tables);
        let is_needed = match kind {
            BequestKind::Spare | BequestKind::Sole => !self.can_load(tables),
            BequestKind::Late => tables.are_lost(),
        };
        is_needed.then_some(giver)
    }
}
