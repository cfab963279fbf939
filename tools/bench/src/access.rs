//! Turns the command line into what each generator needs.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::args::{Access, Load, LookupRoute, Via};
use crate::generator::{Dataset, Incident, Plan, Route, TICKS_PER_SECOND};
use crate::limits::{Limits, duration};
use crate::rig::{sizes, valkey};
use crate::target::{Endpoints, NodeSetup};
use crate::traffic::Workload;

/// The shares of their limits for which lookups and writes gather before they go to Valkey. Each send
/// costs its servers a system call, and each `WAIT` a round trip to the replica.
const VALKEY_GATHER: [f64; 2] = [0.15, 0.3];
/// The same for hotshard's ports, whose nodes gather requests again.
const PORT_GATHER: [f64; 2] = [0.0, 0.08];

impl Load {
    pub fn dataset(&self, seed: u64, generators: u32) -> Result<Dataset> {
        let workload = Workload::find(self.workload.as_deref().context("name a workload")?, seed)?;
        if let Some(at) = self.excess_at {
            ensure!((1.0..=100.0).contains(&self.excess), "--excess must be from 1 to 100");
            let ends = at.saturating_add(self.excess_for);
            ensure!(ends <= self.duration, "the excess must end within --duration");
        }
        Ok(Dataset { workload, keys: self.keys, seed, generators, threads: self.generator_threads })
    }

    pub fn warm_up(&self) -> u32 {
        self.warm_up.unwrap_or((self.duration / 4).clamp(1, 3))
    }

    pub fn cadence(&self, limits: &Limits) -> Duration {
        self.cadence_us.map_or(limits.cadence(), Duration::from_micros)
    }

    pub fn all_rates(&self) -> Vec<f64> {
        if self.rates.is_empty() { vec![self.rate] } else { self.rates.clone() }
    }

    /// The plan of a benchmark's run number `ordinal`. Each has traffic and hot sets of its own.
    pub fn plan(
        &self,
        data: &Dataset,
        limits: Limits,
        ordinal: usize,
        rate: f64,
        seconds: u32,
        at: Duration,
    ) -> Plan {
        let measured =
            self.warm_up() * TICKS_PER_SECOND..(self.warm_up() + seconds) * TICKS_PER_SECOND;
        let mut plan = Plan {
            unix_start: at,
            lookups_per_s: rate,
            seed: xxh3_64_with_seed(&(ordinal as u64).to_le_bytes(), data.seed),
            shifts: Plan::shifts(&data.workload, &measured),
            measured,
            deadline: if self.tight_deadline { duration(limits.on_time_ms) } else { self.deadline },
            tight_deadline: self.tight_deadline,
            cadence: self.cadence(&limits),
            limits,
            incident: None,
        };
        plan.incident = self.excess_at.map(|at| Incident::Excess {
            ticks: plan.tick_at(at)..plan.tick_at(at + self.excess_for),
            factor: self.excess,
        });
        plan
    }
}

impl Access {
    /// Whether the store is one that the user runs.
    pub fn is_given(&self) -> bool {
        !self.coordinators.is_empty() || !self.addresses.is_empty()
    }

    /// Refuses flags that would do nothing for this target.
    pub fn check(&self, workload: &Workload) -> Result<()> {
        if self.via == Via::Library {
            ensure!(self.addresses.is_empty(), "--addresses needs --via redis or --via valkey");
            return Ok(());
        }
        ensure!(self.coordinators.is_empty(), "--coordinators is for the library; use --addresses");
        ensure!(self.caller.is_none(), "--caller is for the library");
        ensure!(
            !self.no_copies
                && !self.unbatched_invalidations
                && self.route == LookupRoute::Auto
                && self.least_changes.is_none(),
            "the comparison switches work only through the library"
        );
        ensure!(self.via != Via::Valkey || !workload.budget_ids, "Valkey has no writes with an id");
        if workload.needs_layout() {
            bail!("{:?} follows hotshard's shards, so it needs --via library", workload.name);
        }
        Ok(())
    }

    /// The time between two sends on a connection for lookups, and on one for writes.
    pub fn gather(&self, limits: &Limits) -> [Duration; 2] {
        let shares = match self.via {
            Via::Library => [0.0; 2],
            Via::Redis => PORT_GATHER,
            Via::Valkey => VALKEY_GATHER,
        };
        let lookups = duration(shares[0] * limits.auction_ms);
        let lookups = self.gather_us.map_or(lookups, Duration::from_micros);
        [lookups, duration(shares[1] * limits.update_ms).max(lookups)]
    }

    pub fn node_memory(&self, dataset: &Dataset, share: f64) -> u64 {
        self.node_memory.unwrap_or_else(|| sizes::node_memory(dataset, share))
    }

    /// An embedded node of the running cluster.
    pub fn node(&self, dataset: &Dataset) -> NodeSetup {
        NodeSetup {
            coordinators: self.coordinators.clone(),
            listen: self.listen,
            advertise: None,
            secret_file: self.secret_file.clone(),
            memory_budget: self.node_memory(dataset, 1.0 / f64::from(dataset.generators)),
            most_prefaulted: sizes::most_prefaulted(dataset),
            no_shards: false,
            no_copies: self.no_copies,
            route: self.route,
            unbatched_invalidations: self.unbatched_invalidations,
            least_changes: self.least_changes,
            bulk_bytes_per_second: dataset.workload.cluster.bulk_bytes_per_second,
            gather: Duration::from_micros(self.gather_us.unwrap_or(0)),
            caller: self.caller,
        }
    }

    /// Each generator's way to the servers at `addresses`, or to the running cluster.
    pub fn routes(
        &self,
        dataset: &Dataset,
        limits: &Limits,
        addresses: &[String],
        password_file: Option<&PathBuf>,
    ) -> Result<Vec<Route>> {
        let endpoints = |addresses, slots| {
            let gather = self.gather(limits);
            let hash_fields = dataset.workload.data.hash_fields;
            let password_file = password_file.cloned();
            Route::Resp(Endpoints { addresses, slots, password_file, gather, hash_fields })
        };
        let count = dataset.generators as usize;
        Ok(match self.via {
            Via::Library => vec![Route::Library(self.node(dataset)); count],
            Via::Redis => {
                even_shares(addresses, count).map(|share| endpoints(share, None)).collect()
            }
            Via::Valkey => {
                let password = Endpoints::password(password_file)?;
                let (primaries, slots) = valkey::slot_map(&addresses[0], password.as_deref())?;
                vec![endpoints(primaries, Some(slots)); count]
            }
        })
    }

    /// A running store, in words.
    pub fn given_target(&self) -> String {
        match self.via {
            Via::Library => "a running hotshard cluster, through the library".to_owned(),
            Via::Redis => format!("{} running Redis-protocol servers", self.addresses.len()),
            Via::Valkey => "a running Valkey Cluster".to_owned(),
        }
    }
}

/// The fewest addresses for each of `count` generators that load none a tenth more than the mean.
pub fn even_shares<T: Clone>(addresses: &[T], count: usize) -> impl Iterator<Item = Vec<T>> {
    let is_even = |links: usize| links.next_multiple_of(addresses.len()) - links <= links / 10;
    let each = (1..).find(|each| is_even(each * count)).unwrap_or(1);
    let mut addresses = addresses.iter().cloned().cycle();
    (0..count).map(move |_| addresses.by_ref().take(each).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_server_gets_the_same_load() {
        let shares = |servers: &str, count| {
            let addresses: Vec<_> = servers.chars().map(String::from).collect();
            even_shares(&addresses, count).map(|share| share.concat()).collect::<Vec<_>>()
        };
        assert_eq!(shares("ab", 4), ["a", "b", "a", "b"]);
        assert_eq!(shares("abcd", 2), ["ab", "cd"]);
        assert_eq!(shares("abcdef", 4), ["abc", "def", "abc", "def"]);
        assert_eq!(shares("abc", 11).join(" "), "a b c a b c a b c a b");
    }
}
