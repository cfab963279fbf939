//! Running counts of where replicas lie, so that no question about them needs a scan of the map.

use std::collections::{BTreeMap, BTreeSet};

use hotshard_format::ids::ServerId;
use hotshard_map::{Extent, Extents, Map, Mark, Shard, Space};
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

/// Where the segments lie that only ledgers need, if there is room to repair them. No cleaning mends a flawed one.
pub(crate) fn retained(map: &Map) -> impl Iterator<Item = Homes> {
    let is_worth_it = |id| map.globals.space == Space::Ample && !map.is_marked(Mark::Flawed(id));
    let all = map.feed.retained.iter().filter(move |(id, _)| is_worth_it(**id));
    all.map(|(_, row)| Homes::of(&row.replicas)).filter(|homes| homes.readable(map))
}

type Counts = BTreeMap<(Kind, Homes), u64>;

/// A pool of 200 servers has tens of thousands of pairs, so what is asked at each tick has an index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub(crate) struct Census {
    counts: Counts,
    /// The keys of `counts`, under each of their servers, and under `None` if they lack one.
    by_server: BTreeMap<Option<ServerId>, BTreeSet<(Kind, Homes)>>,
    primaries: BTreeMap<(Kind, Option<ServerId>), u64>,
}

impl From<Counts> for Census {
    fn from(counts: Counts) -> Self {
        let mut census = Self::default();
        counts.into_iter().for_each(|(key, count)| census.add(key, count));
        census
    }
}

impl From<Census> for Counts {
    fn from(census: Census) -> Self {
        census.counts
    }
}

/// Takes one off a count, and says whether that was the last.
fn take_one<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K) -> bool {
    let count = counts.get_mut(&key).expect("the row was counted");
    *count -= 1;
    *count == 0 && counts.remove(&key).is_some()
}

impl Census {
    /// Counts one row's change from `old` replicas to `new` ones.
    pub fn replace(&mut self, kind: Kind, old: Option<&Extents>, new: Option<&Extents>) {
        let [old, new] = [old, new].map(|replicas| Some((kind, Homes::of(replicas?))));
        if old != new {
            new.into_iter().for_each(|key| self.add(key, 1));
            old.into_iter().for_each(|key| self.remove(key));
        }
    }

    fn add(&mut self, key @ (kind, Homes(servers)): (Kind, Homes), count: u64) {
        *self.counts.entry(key).or_default() += count;
        *self.primaries.entry((kind, servers[0])).or_default() += count;
        for server in servers {
            self.by_server.entry(server).or_default().insert(key);
        }
    }

    fn remove(&mut self, key @ (kind, Homes(servers)): (Kind, Homes)) {
        take_one(&mut self.primaries, (kind, servers[0]));
        if take_one(&mut self.counts, key) {
            for server in servers {
                let keys = self.by_server.entry(server).or_default();
                keys.remove(&key);
                if keys.is_empty() {
                    self.by_server.remove(&server);
                }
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

    /// Goes over every pair of servers.
    pub fn count(&self, wanted: impl Fn(Kind, Homes) -> bool) -> u64 {
        let all = self.counts.iter();
        all.filter(|&(&(kind, homes), _)| wanted(kind, homes)).map(|(_, n)| n).sum()
    }

    pub fn total(&self, kind: Kind) -> u64 {
        self.primaries
            .range((kind, None)..)
            .take_while(|(key, _)| key.0 == kind)
            .map(|it| it.1)
            .sum()
    }

    /// Counts among what has a replica on any of these servers.
    pub fn count_on(
        &self,
        servers: impl IntoIterator<Item = ServerId>,
        wanted: impl Fn(Kind, Homes) -> bool,
    ) -> u64 {
        self.sum(self.under(servers.into_iter().map(Some).collect()), wanted)
    }

    /// Counts among what is [short](Homes::short), which in a healthy pool takes no time.
    pub fn count_short(&self, map: &Map, wanted: impl Fn(Kind, Homes) -> bool) -> u64 {
        self.sum(self.short(map), wanted)
    }

    /// What is short, or has both replicas in one domain, with how many there are of each.
    pub fn not_whole(&self, map: &Map) -> impl Iterator<Item = (Kind, Homes, u64)> {
        let mut domains = BTreeMap::<_, Vec<ServerId>>::new();
        for (id, row) in map.servers.iter().filter(|(_, row)| usable(row)) {
            domains.entry(row.domain(*id)).or_default().push(*id);
        }
        let misplaced = domains.into_values().filter(|all| all.len() > 1).flat_map(move |all| {
            let keys = self.under(all.iter().copied().map(Some).collect());
            keys.filter(move |(_, homes)| {
                homes.0.iter().all(|id| id.is_some_and(|id| all.binary_search(&id).is_ok()))
            })
        });
        self.short(map).chain(misplaced).map(|key| (key.0, key.1, self.counts[&key]))
    }

    fn short(&self, map: &Map) -> impl Iterator<Item = (Kind, Homes)> + use<'_> {
        let unusable = map.servers.iter().filter(|(_, row)| !usable(row)).map(|(id, _)| Some(*id));
        self.under([None].into_iter().chain(unusable).collect())
    }

    /// Each key that is under any of these, once.
    fn under(&self, servers: BTreeSet<Option<ServerId>>) -> impl Iterator<Item = (Kind, Homes)> {
        let all = servers.clone().into_iter().flat_map(|server| {
            self.by_server.get(&server).into_iter().flatten().map(move |key| (server, *key))
        });
        let is_first = move |(server, (_, Homes([first, _]))): &(_, (Kind, Homes))| {
            first == server || !servers.contains(first)
        };
        all.filter(is_first).map(|(_, key)| key)
    }

    fn sum(
        &self,
        keys: impl Iterator<Item = (Kind, Homes)>,
        wanted: impl Fn(Kind, Homes) -> bool,
    ) -> u64 {
        keys.filter(|(kind, homes)| wanted(*kind, *homes)).map(|key| self.counts[&key]).sum()
    }

    /// The segments and tables that have no replica left.
    pub fn lost(&self) -> u64 {
        self.sum(self.under([None].into()), |_, homes| homes.servers().next().is_none())
    }

    /// Orders a new pair so that the server with fewer primaries of these kinds gets this one.
    pub fn order(&self, mut pair: [Extent; 2], kinds: &[Kind]) -> Extents {
        pair.sort_by_key(|replica| {
            let of = |kind: &Kind| self.primaries.get(&(*kind, Some(replica.server)));
            kinds.iter().filter_map(of).sum::<u64>()
        });
        pair.into()
    }
}
