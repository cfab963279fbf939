//! Giving stewards to shards that have none: all of them when the cluster forms, and an evicted
//! node's when its recovery ends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hotshard_format::BUCKET_BYTES;
use hotshard_format::ids::{Epoch, Incarnation, MapVersion, ServerId, ShardId};
use hotshard_format::peer::Cursor;
use hotshard_format::table::Geometry;
use hotshard_map::{Change, Mark, Placement, Settings, Shard, Tables};

use super::{State, poolable};
use crate::Policy;
use crate::command::Hints;
use crate::pool::{Haunts, usable};

/// Choosing two servers takes a pass over all of them, and every coordinator forms the cluster in one step. So
/// it makes only about this many choices, which still fill the servers evenly.
const LEAST_CHOICES: usize = 1024;
const CHOICES_FOR_SERVER: usize = 12;
/// A shard takes no write until its first tables are written. A steward writes this much of them in about a second.
const QUICK_BYTES: u64 = 64 << 20;
/// Smaller tables go ahead of the expected ones only if those are this many times as large.
const LEAST_GROWTH: u32 = 4;

/// No victim is freed until every heir has read its new tables. So one that has been dealt more than [`QUICK_BYTES`]
/// of them, and this many even shares, is passed over.
const MOST_SHARES: u64 = 2;

/// Where one steward's first tables have gone.
#[derive(Default)]
struct Homing {
    haunts: Haunts,
    /// The servers that were chosen last, and how many more tables they are to get.
    last: Option<([ServerId; 2], usize)>,
}

impl Homing {
    /// Places one shard's tables. A `run` of shards go to the same two servers, if those have the room.
    fn place(&mut self, state: &mut State, buckets: u32, run: usize) -> Option<Tables> {
        let bytes = u64::from(buckets) * BUCKET_BYTES;
        let has_room = |pair: &[ServerId; 2]| pair.iter().all(|id| state.pool.has_room(*id, bytes));
        let (pair, left) = match self.last.filter(|(pair, left)| *left > 0 && has_room(pair)) {
            Some((pair, left)) => (pair.map(|id| state.pool.take_table(id, bytes)), left),
            None => (state.pool.take_tables(&state.map, bytes, &self.haunts)?, run),
        };
        self.last = Some((pair.map(|replica| replica.server), left - 1));
        let tables = state.tables_on(pair, buckets);
        self.haunts.add(&tables);
        Some(tables)
    }
}

/// The members that take shards, with what each has been dealt so far.
struct Dealer {
    takers: Vec<Taker>,
    /// What a shard weighs besides its load: the mean load, since heat shifts and shards stay.
    shard_weight: u64,
    offload: bool,
    /// The bytes of tables at which a taker has enough to read.
    enough: u64,
}

struct Taker {
    id: Incarnation,
    weight: u64,
    budget_left: u64,
    to_read: u64,
}

impl Dealer {
    /// The shards have so many bytes of tables that their takers will have to read.
    fn new(state: &State, hints: &Hints, to_read: u64) -> Self {
        let loads: BTreeMap<Incarnation, u64> = hints.loads.members.iter().copied().collect();
        let shard_weight = 1 + loads.values().sum::<u64>() / u64::from(state.map.settings.shards);
        let takers = state.takers(hints, None).into_iter().map(|id| {
            let holding = state.holding(id);
            let budget = state.map.members[&id].applicant.index_budget;
            Taker {
                id,
                weight: loads.get(&id).unwrap_or(&0) + shard_weight * u64::from(holding.shards()),
                budget_left: budget.saturating_sub(holding.index_bytes),
                to_read: 0,
            }
        });
        Self::among(takers.collect(), shard_weight, state.policy != Policy::Pooled, to_read)
    }

    fn among(takers: Vec<Taker>, shard_weight: u64, offload: bool, to_read: u64) -> Self {
        let enough = QUICK_BYTES.max(MOST_SHARES * to_read / takers.len().max(1) as u64);
        Self { takers, shard_weight, offload, enough }
    }

    /// Picks the lightest member that can own the shard, or else the lightest of all.
    fn deal(&mut self, bytes: u64, to_read: u64, load: u64, poolable: bool) -> Placement {
        let can_own = |taker: &Taker| self.offload && taker.budget_left >= bytes;
        let rank = |taker: &Taker| (!can_own(taker), taker.to_read >= self.enough, taker.weight);
        let taker = self.takers.iter_mut().min_by_key(|taker| rank(taker));
        let taker = taker.expect("the caller has found a member");
        let owned = can_own(taker) || !poolable;
        taker.weight += load + self.shard_weight;
        taker.to_read += to_read;
        taker.budget_left = taker.budget_left.saturating_sub(if owned { bytes } else { 0 });
        Placement { steward: taker.id, owned }
    }
}

impl State {
    /// What to tell an operator if the first tables have been found not to fit.
    pub(crate) fn lack_of_room(&self) -> String {
        let bytes = u64::from(self.map.settings.first_buckets) * BUCKET_BYTES;
        format!(
            "the pool has no room for two tables of {bytes} bytes for each shard; add a memory server, or start anew with more shards or fewer expected keys"
        )
    }

    /// What the cluster lacks to form, as far as that shows without placing any table.
    pub(crate) fn lacks_parts(&self) -> Option<String> {
        let servers = self.map.servers.values().filter(|server| usable(server)).count();
        let wanted = self.roster.watched().count().max(2);
        let nodes = self.map.members.values().filter(|member| member.takes_shards()).count();
        let settings = self.map.settings;
        let tables = u64::from(settings.shards) * u64::from(settings.first_buckets) * BUCKET_BYTES;
        let supply = self.supply();
        let room = supply.free.saturating_sub(supply.reserve) * u64::from(settings.segment_bytes);
        if servers < wanted {
            let is_up = |at| self.map.servers.values().any(|it| usable(it) && it.address == at);
            let missing = self.roster.watched().find(|at| !is_up(at.as_str()));
            let first = missing.map(|at| format!(", and {at} is not")).unwrap_or_default();
            Some(format!("waiting for memory servers: {servers} of {wanted} are up{first}"))
        } else if nodes < self.first_nodes.max(1) as usize {
            Some(format!("waiting for nodes: {nodes} of {} have joined", self.first_nodes))
        } else if tables >= room {
            Some(format!("the pool is too small: the index needs {tables} bytes of {room} usable"))
        } else {
            None
        }
    }

    /// Nothing is allocated before this, so the first tables lie in memory that is still zero.
    pub(super) fn form(&mut self, hints: &Hints) {
        let wide = Geometry::wide(self.map.settings.first_buckets);
        // A table of one bucket has no homes to narrow.
        let narrow = Some(wide.narrowed())
            .filter(|it| wide.homes() > 0 && self.map.affords_narrow(it.buckets));
        if !self.formed()
            && self.lacks_parts().is_none()
            && let Some(formed) =
                narrow.into_iter().chain([wide]).find_map(|it| self.with_first_shards(hints, it))
        {
            *self = formed;
        }
    }

    /// The state with all shards dealt, unless some table has no place.
    fn with_first_shards(
        &self,
        hints: &Hints,
        Geometry { buckets, layout }: Geometry,
    ) -> Option<Self> {
        let mut formed = self.clone();
        formed.change(Change::Settings(Settings { first_buckets: buckets, ..self.map.settings }));
        let before_rows = formed.effects.changes.len();
        let mut dealer = Dealer::new(self, hints, 0);
        let mut homes = BTreeMap::<_, Homing>::new();
        let choices = LEAST_CHOICES.max(CHOICES_FOR_SERVER * self.map.servers.len());
        let run = (self.map.settings.shards as usize / choices).max(1);
        let sample = Tables { layout, ..Tables::new(self.next_version(), buckets, []) };
        for id in (0..self.map.settings.shards).map(ShardId) {
            let placement = dealer.deal(sample.index_bytes(), 0, 0, true);
            let homing = homes.entry(placement.steward).or_default();
            let tables = Tables { layout, ..homing.place(&mut formed, buckets, run)? };
            let none = MapVersion(0);
            let row = Shard {
                placement,
                epoch: Epoch(1),
                tables,
                draft: None,
                retabled: none,
                handed_over: none,
                start: 0,
            };
            formed.put_shard(id, row);
        }
        // Each row is told only once, as it ends up. The small tables come last, so that they leave no gaps.
        formed.effects.changes.truncate(before_rows);
        let quick = QUICK_BYTES * dealer.takers.len() as u64 / BUCKET_BYTES;
        let small = Cursor::before(buckets, (quick / formed.map.shards.len() as u64) as u32);
        for id in (0..self.map.settings.shards).map(ShardId) {
            let mut row = formed.map.shards[id.index()].clone();
            if small <= buckets / LEAST_GROWTH {
                formed.begin_small(&mut row, small);
            }
            formed.put_shard(id, row);
            formed.set_mark(Mark::Unwritten(id), true);
        }
        Some(formed)
    }

    /// Makes a new shard's tables its draft, if their servers have the room for smaller ones to serve meanwhile.
    /// The steward fills a draft by plain writes, and beside the traffic.
    fn begin_small(&mut self, row: &mut Shard, buckets: u32) {
        let (homes, bytes) = (row.tables.replicas.clone(), u64::from(buckets) * BUCKET_BYTES);
        if homes.iter().all(|home| self.pool.has_room(home.server, bytes)) {
            let replicas = homes.iter().map(|home| self.pool.take_table(home.server, bytes));
            // A shard's tables are told apart by the version of their birth.
            let small = Tables::new(self.map.version, buckets, replicas);
            row.draft = Some(std::mem::replace(&mut row.tables, small));
        }
    }

    /// Deals an evicted node's shards out, the hottest first. With `lost`, they lose their tables.
    pub(super) fn deal_out(&mut self, shards: &[ShardId], start: u64, lost: bool, hints: &Hints) {
        let loads: BTreeMap<ShardId, u64> = hints.loads.shards.iter().copied().collect();
        let mut shards: Vec<(ShardId, u64)> =
            shards.iter().map(|id| (*id, loads.get(id).copied().unwrap_or(0))).collect();
        shards.sort_by_key(|&(id, load)| {
            Reverse((self.map.shards[id.index()].placement.owned, load))
        });
        let to_read = shards.iter().map(|(id, _)| self.map.shards[id.index()].tables.bytes()).sum();
        let mut dealer = Dealer::new(self, hints, to_read);
        for (id, load) in shards {
            let mut row = self.map.shards[id.index()].clone();
            if let Some(draft) = row.draft.take() {
                self.retire_tables(&draft);
            }
            if lost {
                self.retire_tables(&row.tables);
                (row.tables.replicas, row.tables.stale) = Default::default();
            }
            let old = row.placement;
            let (tables, poolable) = (&row.tables, poolable(&row.tables, &self.map));
            row.placement = dealer.deal(tables.index_bytes(), tables.bytes(), load, poolable);
            (row.epoch, row.start) = (row.epoch.next(), row.start.max(start));
            self.steward_gone(id, old, &row);
            self.replace_shard(id, row);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most that one of 39 heirs gets of 528 shards with tables of this size. It had none, and the others have 450.
    fn most_dealt(buckets: u32) -> usize {
        let taker = |nth| Taker {
            id: Incarnation(nth),
            weight: if nth == 0 { 0 } else { 450 },
            budget_left: u64::MAX,
            to_read: 0,
        };
        let bytes = u64::from(buckets) * BUCKET_BYTES;
        let mut dealer = Dealer::among((0..39).map(taker).collect(), 1, true, 528 * bytes);
        let heirs = (0..528).map(|_| dealer.deal(bytes / 4, bytes, 0, true).steward);
        heirs.filter(|id| *id == Incarnation(0)).count()
    }

    #[test]
    fn no_heir_has_to_read_most_of_a_dead_stewards_tables_unless_they_are_small() {
        assert_eq!([most_dealt(1 << 15), most_dealt(16)], [28, 452]);
    }
}
