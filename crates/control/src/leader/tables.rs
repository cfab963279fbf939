//! Spreads tables over the memory servers, so that one that is new or has restarted takes its share
//! of write-backs and direct reads.
//!
//! The leader only gives a shard a draft elsewhere; its steward then rebuilds it as usual. Each
//! rebuild narrows a gap without opening the opposite one, so an even pool is left alone.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ServerId};
use hotshard_map::Tables;

use crate::clock::Awake;
use crate::command::Step;
use crate::pool::sides_are_even;
use crate::servers::ServerWatch;
use crate::state::{Homes, Kind};
use crate::view::View;

/// A turn rebuilds at most this many tables for each steward, and about this many bytes in all.
const TURN: Duration = Duration::from_millis(200);
/// The pause after a turn that found nothing to do. Each takes a pass over the shards.
const EVEN_TURN: Duration = Duration::from_secs(2);
const EACH_STEWARD: u32 = 4;
const TURN_BYTES: u64 = 16 << 20;
/// A search for better homes looks at every server. A turn ends after so many looks, and the next goes on from there.
const TURN_LOOKS: usize = 50_000;
/// Two servers are even while the lighter has at least this share of the heavier's load.
const EVEN: f64 = 0.85;

#[derive(Debug, Default)]
pub(super) struct Spreader {
    next_turn: Awake,
    next_shard: usize,
}

impl Spreader {
    pub fn decide(&mut self, view: View, servers: &ServerWatch, steps: &mut Vec<Step>) {
        if view.awake < self.next_turn {
            return;
        }
        self.next_turn = view.awake + TURN;
        // The last turn's rebuilds must be done, and a lost table has nowhere to move from.
        let census = &view.state.census;
        let short = census.count_short(view.map, |kind, _| kind == Kind::Tables);
        if census.total(Kind::Draft) + short > 0 || !servers.is_calm(view) {
            return;
        }
        // Unless something is found below, tables are even until they change, which they do slowly.
        self.next_turn = view.awake + EVEN_TURN;
        let mut loads = Loads::new(view);
        let mut begun: BTreeMap<Incarnation, u32> = BTreeMap::new();
        let supply = view.state.supply();
        let spare = supply.free.saturating_sub(supply.reserve);
        let room = spare * u64::from(view.map.settings.segment_bytes) / 2;
        let mut bytes = 0;
        let splits = sides_are_even(view.map);
        let is_lopsided = |kind, homes: Homes| kind == Kind::Tables && homes.on_one_side(view.map);
        let are_split = !splits || view.state.census.count(is_lopsided) == 0;
        for (shard, row) in view.map.all_shards().skip(std::mem::take(&mut self.next_shard)) {
            if are_split && loads.are_even
                || bytes >= TURN_BYTES
                || bytes + row.tables.bytes() > room
            {
                return;
            } else if loads.looks >= TURN_LOOKS {
                return self.next_shard = shard.index();
            }
            let count = begun.entry(row.placement.steward).or_default();
            if *count < EACH_STEWARD
                && let Some(homes) = loads.improve(&row.tables, splits, view)
            {
                (*count, bytes) = (*count + 1, bytes + row.tables.bytes());
                self.next_turn = view.awake + TURN;
                steps.push(Step::MoveTables { shard, epoch: row.epoch, homes });
            }
        }
    }
}

/// One server's tables, each as a share of its region.
#[derive(Clone, Copy, Default)]
struct Load {
    /// What one byte adds.
    unit: f64,
    replicas: f64,
    primaries: f64,
}

#[derive(Default)]
struct Loads {
    of: BTreeMap<ServerId, Load>,
    /// The least share that any server's replicas take.
    lightest: f64,
    are_even: bool,
    looks: usize,
}

impl Loads {
    fn new(view: View) -> Self {
        let empty = |(id, row): (&ServerId, &hotshard_map::Server)| {
            (*id, Load { unit: 1.0 / row.region_bytes as f64, ..Load::default() })
        };
        let mut loads =
            Self { of: view.map.servers.iter().map(empty).collect(), ..Self::default() };
        for row in &view.map.shards {
            loads.add(homes(&row.tables), row.tables.bytes() as f64);
        }
        loads.compare();
        loads
    }

    fn add(&mut self, homes: [ServerId; 2], bytes: f64) {
        for (id, primary) in homes.into_iter().zip([bytes, 0.0]) {
            let load = self.of.get_mut(&id).expect("tables lie on mapped servers");
            load.replicas += bytes * load.unit;
            load.primaries += primary * load.unit;
        }
    }

    fn compare(&mut self) {
        let even = |of: fn(&Load) -> f64| {
            let most = self.of.values().map(of).fold(0.0, f64::max);
            self.of.values().all(|load| of(load) >= EVEN * most)
        };
        self.are_even = even(|load| load.replicas) && even(|load| load.primaries);
        self.lightest = self.of.values().map(|load| load.replicas).fold(f64::MAX, f64::min);
    }

    /// Whether a table should go from one server to the other, by this measure.
    fn narrows(&self, from: ServerId, to: ServerId, bytes: f64, of: fn(&Load) -> f64) -> bool {
        let (from, to) = (&self.of[&from], &self.of[&to]);
        of(to) < EVEN * of(from) && of(to) + bytes * to.unit < of(from) - bytes * from.unit / 2.0
    }

    /// Finds better homes for these tables, the primary first, and counts them as moved there. If the
    /// pool `splits` evenly, those are on different sides.
    fn improve(&mut self, tables: &Tables, splits: bool, view: View) -> Option<[ServerId; 2]> {
        let (old, bytes) = (homes(tables), tables.bytes() as f64);
        let all = &self.of;
        let replicas = |id: &ServerId| all[id].replicas;
        let fits = |id: &ServerId| view.state.pool.has_room(*id, tables.bytes());
        let heavier = usize::from(replicas(&old[1]) > replicas(&old[0]));
        let are_split = |one, other| !splits || view.map.side_of(one) != view.map.side_of(other);
        let may_gain = !are_split(old[0], old[1]) || self.lightest < EVEN * replicas(&old[heavier]);
        self.looks += usize::from(may_gain) * 2 * self.of.len();
        let better = |moved: usize| {
            let (from, kept) = may_gain.then_some((old[moved], old[1 - moved]))?;
            let suits = |id: &ServerId| {
                *id != from && view.map.are_apart(*id, kept) && are_split(*id, kept)
            };
            let others = self.of.keys().copied().filter(|id| suits(id) && fits(id));
            let to = others.min_by(|a, b| replicas(a).total_cmp(&replicas(b)))?;
            let gains =
                !are_split(from, kept) || self.narrows(from, to, bytes, |load| load.replicas);
            gains.then_some((moved, to))
        };
        let mut new = old;
        match better(heavier).or_else(|| better(1 - heavier)) {
            Some((moved, to)) => new[moved] = to,
            None if self.narrows(old[0], old[1], bytes, |load| load.primaries) => new.reverse(),
            None => return None,
        }
        if !new.iter().all(fits) {
            return None;
        }
        self.add(old, -bytes);
        if new.iter().any(|id| !old.contains(id)) {
            new.sort_by(|a, b| self.of[a].primaries.total_cmp(&self.of[b].primaries));
        }
        self.add(new, bytes);
        self.compare();
        Some(new)
    }
}

fn homes(tables: &Tables) -> [ServerId; 2] {
    [0, 1].map(|nth| tables.replicas[nth].server)
}
