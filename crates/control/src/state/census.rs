//! Running counts of where replicas lie, so that no question about them needs a scan of the map.

use std::collections::BTreeMap;

use hotshard_format::ids::ServerId;
use hotshard_map::{Extent, Extents, Map, Shard};
use serde::{Deserialize, Serialize};

use crate::pool::usable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    Segment,
    /// A shard's current tables, or if it has none, one stale table.
    Tables,
    Draft,
    /// All tables of a shard that has a stale one.
    Stale,
}

/// The servers that hold something, the primary first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Homes([Option<ServerId>; 2]);

impl Homes {
    pub fn of(replicas: &[Extent]) -> Self {
        Self([0, 1].map(|nth| replicas.get(nth).map(|replica| replica.server)))
    }

    pub fn servers(self) -> impl Iterator<Item = ServerId> {
        self.0.into_iter().flatten()
    }

    pub fn include(self, server: ServerId) -> bool {
        self.0.contains(&Some(server))
    }

    /// Whether both are usable but in one domain, so that repair has to move one.
    pub fn misplaced(self, map: &Map) -> bool {
        !self.short(map) && !map.has_pair(self.servers())
    }

    /// Whether repair has to make another replica.
    pub fn short(self, map: &Map) -> bool {
        self.servers().filter(|id| usable(&map.servers[id])).count() < 2
    }

    pub fn on_one_side(self, map: &Map) -> bool {
        let [one, other] = self.0.map(|server| map.side_of(server?));
        one.is_some() && one == other
    }

    pub fn readable(self, map: &Map) -> bool {
        self.servers().any(|id| map.servers[&id].up)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Census(BTreeMap<(Kind, Homes), u64>);

impl Census {
    /// Counts one row's change from `old` replicas to `new` ones.
    pub fn replace(&mut self, kind: Kind, old: Option<&Extents>, new: Option<&Extents>) {
        if let Some(new) = new {
            *self.0.entry((kind, Homes::of(new))).or_default() += 1;
        }
        if let Some(old) = old {
            let key = (kind, Homes::of(old));
            let count = self.0.get_mut(&key).expect("the row was counted");
            *count -= 1;
            if *count == 0 {
                self.0.remove(&key);
            }
        }
    }

    pub fn replace_shard(&mut self, old: Option<&Shard>, new: &Shard) {
        let parts = |Shard { tables, draft, .. }: &Shard| {
            let current = tables.all_replicas().take(tables.replicas.len().max(1)).collect();
            let draft = draft.as_ref().map(|draft| draft.replicas.clone());
            [
                Some(current),
                draft,
                (!tables.stale.is_empty()).then(|| tables.all_replicas().collect()),
            ]
        };
        let both = old.map(parts).unwrap_or_default().into_iter().zip(parts(new));
        for (kind, (old, new)) in [Kind::Tables, Kind::Draft, Kind::Stale].into_iter().zip(both) {
            self.replace(kind, old.as_ref(), new.as_ref());
        }
    }

    pub fn count(&self, wanted: impl Fn(Kind, Homes) -> bool) -> u64 {
        self.0.iter().filter(|&(&(kind, homes), _)| wanted(kind, homes)).map(|(_, n)| n).sum()
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = (Homes, u64)> {
        self.0.iter().filter(move |((of, _), _)| *of == kind).map(|(&(_, homes), n)| (homes, *n))
    }

    /// The segments and tables that have no replica left.
    pub fn lost(&self) -> u64 {
        self.count(|_, homes| homes.servers().next().is_none())
    }

    /// Orders a new pair so that the server with fewer primaries of these kinds gets this one.
    pub fn order(&self, mut pair: [Extent; 2], kinds: &[Kind]) -> Extents {
        pair.sort_by_key(|replica| {
            self.count(|kind, homes| homes.0[0] == Some(replica.server) && kinds.contains(&kind))
        });
        pair.into()
    }
}
