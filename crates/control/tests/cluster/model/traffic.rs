//! Requests for each shard, and what they cost the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::ids::{Incarnation, ShardId};
use hotshard_format::time::RENEWAL;
use hotshard_map::{Map, Report, ShardLoad, Strain};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand_distr::{Distribution, Exp, Normal, Poisson};

use super::recording::Recording;
use super::{Cluster, ms};

const WRITES_PER_LOOKUP: f64 = 0.12;
/// Not what the planner assumes, so that the model does not flatter it.
const WRITE_COST: f64 = 6.0;
/// Requests waited 1.3 ms for real nodes, and 12 ms for one that ran for a fifth of the time.
const WAIT_MICROS: f64 = 1300.0;
const WAIT_POWER: f64 = 1.4;

/// The keys whose load stays on their stewards, and their share of all load.
#[derive(Clone, Copy, Debug)]
pub struct HotSet {
    pub keys: u32,
    pub share: f64,
    /// No key has more load than the one of this rank, as when shared reads merge its lookups.
    pub top: u32,
}

impl HotSet {
    /// Every hot key is written too often to be copied.
    pub const STORM: Self = Self { keys: 3000, share: 1.0 / 3.0, top: 1 };
    /// Copies answer for all but the budgets.
    pub const AUCTION: Self = Self { keys: 600, share: 0.15, top: 1 };
    /// No key fills one node of 40.
    pub const SHARED_READS: Self = Self { top: 3, ..Self::STORM };
}

/// What other tenants of the nodes' hosts do to them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hosts {
    /// The standard deviation of the logarithm of a node's speed, and how long it takes to change.
    wander: f64,
    seconds: f64,
    /// The chance that a report includes a stall, and the stall's mean share of that report's time.
    stalls: f64,
    stall: f64,
}

impl Hosts {
    pub const SHARED: Self = Self { wander: 0.06, seconds: 3.0, stalls: 0.05, stall: 0.07 };
    pub const UNEVEN: Self = Self { wander: 0.2, seconds: 10.0, stalls: 0.2, stall: 0.1 };

    /// A node's drift, one report later.
    pub fn drift(self, drift: f64, random: &mut Xoshiro256PlusPlus) -> f64 {
        if self.wander == 0.0 {
            return 0.0;
        }
        let kept = (-RENEWAL.as_secs_f64() / self.seconds).exp();
        Normal::new(drift * kept, self.wander * (1.0 - kept * kept).sqrt()).unwrap().sample(random)
    }

    fn stalled(self, random: &mut Xoshiro256PlusPlus) -> f64 {
        match self.stalls > 0.0 && random.random_bool(self.stalls) {
            true => Exp::new(1.0 / self.stall).unwrap().sample(random),
            false => 0.0,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Traffic {
    /// Lookups a second, by shard.
    pub rates: Vec<f64>,
    /// The share of its time that a usual node needs for the mean load.
    pub demand: f64,
    /// The part of that which it needs even with no shards.
    pub fixed_share: f64,
    /// Busy time is demand to this power. Below one, the engine batches more as its load rises.
    pub batching: f64,
    /// The standard deviation of a report's busy time, as a share of it.
    pub noise: f64,
    /// Whether a node reports all that is asked of it. A real one reports what it gets through.
    pub reports_demand: bool,
    pub hosts: Hosts,
    /// In place of `hosts`, `noise` and the level of `demand`.
    pub recording: Option<Recording>,
    pub hot_set: HotSet,
    /// The share of lookups that stewards answer from their caches.
    pub cached: f64,
    /// The share of lookups that readers make in the tables of owned shards.
    pub direct: f64,
    /// The lookups are left out of the reports.
    pub only_writes: bool,
    /// What nodes say of their readers.
    pub is_detached: bool,
    /// By steward, the writes that were refused in the time of its last report.
    pub refused: BTreeMap<Incarnation, f64>,
    /// The share of all requests that the pool can serve.
    pub pool_serves: f64,
}

impl Traffic {
    pub fn idle(shards: u32) -> Self {
        Self {
            rates: vec![0.0; shards as usize],
            demand: 0.0,
            fixed_share: 0.4,
            batching: 1.0,
            noise: 0.05,
            reports_demand: false,
            hosts: Hosts::default(),
            recording: None,
            hot_set: HotSet::STORM,
            cached: 0.0,
            direct: 0.0,
            only_writes: false,
            is_detached: false,
            refused: BTreeMap::new(),
            pool_serves: 1.0,
        }
    }

    /// The share of a shard's lookups that its steward answers.
    fn asked(&self, row: &hotshard_map::Shard) -> f64 {
        if row.placement.owned { 1.0 - self.direct } else { 0.0 }
    }

    /// What a node needs of its time. Over one, it cannot keep up.
    pub fn demand_on(&self, id: Incarnation, map: &Map, slowness: f64) -> f64 {
        let cost = |(shard, row): (ShardId, &hotshard_map::Shard)| {
            let each = WRITE_COST * WRITES_PER_LOOKUP + self.asked(row);
            (row.placement.steward, self.rates[shard.index()] * each)
        };
        let (own, all) =
            map.all_shards().map(cost).fold((0.0, 0.0), |(own, all), (steward, load)| {
                (own + if steward == id { load } else { 0.0 }, all + load)
            });
        let share = own * map.members.len() as f64 / f64::max(all, 1.0);
        self.demand * slowness * (self.fixed_share + (1.0 - self.fixed_share) * share)
    }

    /// The lookups a second in a node's shards.
    pub fn rate_at(&self, id: Incarnation, map: &Map) -> f64 {
        let own = map.all_shards().filter(|(_, row)| row.placement.steward == id);
        own.map(|(shard, _)| self.rates[shard.index()]).sum()
    }

    /// A report's load and busy time. The node's link carries the writes of `ceiling` lookups a second.
    pub fn report(
        &mut self,
        id: Incarnation,
        map: &Map,
        (slowness, ceiling): (f64, Option<f64>),
        random: &mut Xoshiro256PlusPlus,
    ) -> Report {
        let demand = self.demand_on(id, map, slowness);
        let noisy = demand.powf(self.batching).min(1.0)
            * Normal::new(1.0, self.noise).unwrap().sample(random);
        let busy = noisy + self.hosts.stalled(random);
        let served = if self.reports_demand { 1.0 } else { 1.0 / demand.max(1.0) };
        let rate = self.rate_at(id, map);
        let served = served.min(ceiling.map_or(1.0, |it| it / rate)).min(self.pool_serves);
        self.refused.insert(id, (1.0 - served) * rate * WRITES_PER_LOOKUP * RENEWAL.as_secs_f64());
        let mut report = self.report_with(id, map, (served, busy), random);
        let shares = self.refused.iter().map(|(id, all)| (*id, all / map.members.len() as f64));
        report.refused = shares.map(|(id, it)| (id, it as u32)).filter(|it| it.1 > 0).collect();
        report
    }

    pub fn strain(&self, report: &Report, slowness: f64) -> Strain {
        let served = report.shards.iter().map(|it| u64::from(it.lookups + it.writes)).sum::<u64>();
        // The recordings have no waits.
        let slowness = if self.recording.is_some() { 0.0 } else { slowness };
        Strain {
            wait: Duration::from_micros((WAIT_MICROS * slowness.powf(WAIT_POWER)) as u64),
            busy_percent: (report.busy_micros * 100 / report.micros) as u8,
            requests_per_s: served * 1_000_000 / report.micros,
        }
    }

    /// The report of a node that has served this share of its requests, and was this busy.
    pub fn report_with(
        &self,
        id: Incarnation,
        map: &Map,
        (served, busy): (f64, f64),
        random: &mut Xoshiro256PlusPlus,
    ) -> Report {
        let mut report = Report { micros: RENEWAL.as_micros() as u64, ..Report::default() };
        report.is_detached = self.is_detached;
        if self.demand == 0.0 {
            return report;
        }
        let mut count = |rate: f64| {
            Poisson::new(served * rate * RENEWAL.as_secs_f64())
                .map_or(0, |each| each.sample(random) as u32)
        };
        let each = served * self.rates.iter().sum::<f64>() / map.members.len() as f64;
        let stride = Report::stride_for((each * RENEWAL.as_secs_f64()) as u64);
        for (shard, row) in map.all_shards() {
            let (rate, mine) = (self.rates[shard.index()], row.placement.steward == id);
            let (all, asked) = (if self.only_writes { 0.0 } else { rate }, self.asked(row));
            if asked < 1.0 {
                let own = all * (1.0 - asked) / map.members.len() as f64;
                report.direct.push((shard, stride * count(own / f64::from(stride))));
            }
            if mine {
                let (lookups, writes) = (count(all * asked), count(rate * WRITES_PER_LOOKUP));
                report.shards.push(ShardLoad { shard, lookups, writes });
            }
        }
        report.busy_micros = (busy.min(1.0) * report.micros as f64) as u64;
        report
    }
}

/// What one spell of a hot set showed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spell {
    /// The greatest demand on a node over the mean: right at the shift, 500 ms later, and at the end.
    pub imbalance: [f64; 3],
    pub moves: u64,
    /// Those made over a second after the shift.
    pub late_moves: u64,
}

impl Cluster {
    /// Spreads `rate` lookups a second evenly.
    pub fn steady(&mut self, rate: f64, demand: f64) {
        let traffic = &mut self.world.traffic;
        let each = rate / traffic.rates.len() as f64;
        traffic.rates.fill(each);
        traffic.demand = demand;
    }

    /// Puts part of the traffic on new hot keys, by Zipf's law, in shards that `stewards` have.
    pub fn shift(&mut self, stewards: &[usize]) {
        let ids: Vec<Option<Incarnation>> =
            stewards.iter().map(|nth| self.nodes[*nth].id).collect();
        let theirs =
            self.map().all_shards().filter(|(_, row)| ids.contains(&Some(row.placement.steward)));
        let theirs: Vec<ShardId> = theirs.map(|(id, _)| id).collect();
        let hot = self.world.traffic.hot_set;
        let (rates, random) = (&mut self.world.traffic.rates, &mut self.world.random);
        let total: f64 = rates.iter().sum();
        let each = total * (1.0 - hot.share) / rates.len() as f64;
        rates.fill(each);
        let weights = || (1..=hot.keys).map(|rank| f64::from(rank.max(hot.top)).powf(-0.99));
        let scale = total * hot.share / weights().sum::<f64>();
        weights()
            .for_each(|weight| rates[theirs.choose(random).unwrap().index()] += weight * scale);
    }

    /// Puts 80% of the traffic on the `nth` fifth of the shards.
    pub fn heat_fifth(&mut self, nth: usize) {
        self.heat_fifth_by(nth, |shard| shard);
    }

    /// The same, with the shards in the order that `place` gives.
    pub fn heat_fifth_by(&mut self, nth: usize, place: impl Fn(usize) -> usize) {
        let rates = &mut self.world.traffic.rates;
        let (mean, count) = (rates.iter().sum::<f64>() / rates.len() as f64, rates.len());
        for (shard, rate) in rates.iter_mut().enumerate() {
            *rate = mean * if place(shard) * 5 / count == nth % 5 { 4.0 } else { 0.25 };
        }
    }

    pub fn imbalance(&self) -> f64 {
        let demand = |node: &super::Node| {
            Some(self.world.traffic.demand_on(node.id?, self.map(), node.slowness_now()))
        };
        let all: Vec<f64> = self.nodes.iter().filter_map(demand).collect();
        all.iter().copied().fold(0.0, f64::max) * all.len() as f64 / all.iter().sum::<f64>()
    }

    /// The share of lookups that fall on owned shards.
    pub fn owned_share(&self) -> f64 {
        let rates = &self.world.traffic.rates;
        let owned = self.map().all_shards().filter(|(_, row)| row.placement.owned);
        owned.map(|(id, _)| rates[id.index()]).sum::<f64>() / rates.iter().sum::<f64>()
    }

    pub fn spell(&mut self, stewards: &[usize]) -> Spell {
        self.shift(stewards);
        let [start, soon, settled, end] =
            [Duration::ZERO, ms(500), ms(500), ms(9000)].map(|span| {
                self.run(span);
                (self.imbalance(), self.status().moves)
            });
        let imbalance = [start.0, soon.0, end.0];
        Spell { imbalance, moves: end.1 - start.1, late_moves: end.1 - settled.1 }
    }
}
