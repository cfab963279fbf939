//! A workload's description, as its TOML file gives it.
//!
//! A file may name a built-in workload as its `base`, and may give any number as a range
//! `[least, most]`, from which each benchmark draws one by its seed.

use anyhow::{Context, Result, ensure};
use hotshard_format::{MAX_KEYS, MAX_VALUE};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::recipe::{self, BUILT_IN};
use super::values::LEAST_FEATURE_BYTES;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub updates_per_lookup: f64,
    /// How often the hot keys and hot shards change. Without it they never do.
    pub shift_seconds: Option<u32>,
    /// The time after each shift in which latency is not judged.
    #[serde(default)]
    pub settle_ms: u32,
    /// Whether each increment of a budget has an id.
    #[serde(default)]
    pub budget_ids: bool,
    pub batch: Batch,
    pub data: Data,
    pub hot_keys: Option<HotKeys>,
    pub hot_shards: Option<HotShards>,
    pub surges: Option<Surges>,
    pub uneven: Option<Uneven>,
    pub rewrite: Option<Rewrite>,
    pub fleeting: Option<Fleeting>,
    #[serde(default)]
    pub cluster: Cluster,
}

/// The keys of one auction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub budgets: u32,
    pub features: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Data {
    /// The share of the keys that are budgets. The rest are features.
    #[serde(default)]
    pub budget_share: f64,
    /// The mean size of a feature's key and value together.
    pub feature_bytes: u32,
    /// The standard deviation of the logarithm of a value's size.
    #[serde(default)]
    pub sigma: f64,
    /// Gives sizes a Pareto distribution of this shape instead. The lower, the heavier its tail.
    pub pareto: Option<f64>,
    /// Makes each feature a hash with this many fields.
    #[serde(default)]
    pub hash_fields: u8,
    /// The share of feature lookups outside the hot set that are for keys that do not exist.
    #[serde(default)]
    pub absent_share: f64,
    /// The skew of features outside the hot set. Without it they are uniform.
    pub zipf: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotKeys {
    /// Their share of the lookups, and of the updates.
    pub share: f64,
    pub budgets: u32,
    pub features: u32,
    pub zipf: f64,
    /// The share of hot updates that increment a budget. The rest put a feature.
    pub increment_share: f64,
    /// Draws each hot set from the shards that this many nodes steward.
    pub stewards: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotShards {
    /// Their share of the traffic outside the hot keys.
    pub share: f64,
    /// The share of the shards that are hot.
    pub shard_share: f64,
}

/// The run's rate is that of a surge. Each length and gap is from half to one and a half of these.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surges {
    /// The rate in a surge over that in a gap.
    pub height: f64,
    pub length_ms: u32,
    pub gap_ms: u32,
}

/// The generators' shares of the run's rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Uneven {
    /// The standard deviation of the logarithm of a share.
    pub sigma: f64,
    /// One generator's share is multiplied by this.
    pub busiest: f64,
    /// How often all of that is drawn again.
    pub change_ms: u32,
}

/// Puts of all features in order, on top of the run's rate. Their latency is not judged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rewrite {
    /// How many generators share the work, each on one more thread.
    pub bidders: u32,
    /// The puts that each keeps under way.
    pub window: u32,
    /// The share of the measured time that passes first. It then goes on to the end.
    pub start_share: f64,
}

/// Keys that are put with an expiry, and deleted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleeting {
    /// How many there are for each key of the data set.
    pub key_share: f64,
    /// Their share of the feature lookups, and of the updates, outside the hot set.
    pub lookup_share: f64,
    pub update_share: f64,
    /// The share of their updates that delete.
    pub delete_share: f64,
    pub lifetime_ms: u32,
}

/// What the workload asks of a cluster that the benchmark starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    /// The share of the nodes that get a single core.
    pub one_core_share: f64,
    pub shards: Option<u32>,
    /// The size of each shard's first table.
    pub table_bytes: Option<u64>,
    pub bulk_bytes_per_second: Option<u64>,
    /// The memory of all nodes as a multiple of the index's size, in place of a fifth of the data.
    pub index_share: Option<f64>,
}

impl Workload {
    /// The built-in workload of this name, or else the TOML file at this path.
    pub fn find(name: &str, seed: u64) -> Result<Self> {
        if let Some(text) = recipe::built_in(name) {
            return Self::parse(text, seed);
        }
        let text = std::fs::read_to_string(name).with_context(|| {
            let names: Vec<_> = BUILT_IN.iter().map(|(known, _)| *known).collect();
            format!("{name:?} is neither a readable file nor one of {}", names.join(", "))
        })?;
        Self::parse(&text, seed).with_context(|| format!("in the workload {name:?}"))
    }

    #[cfg(test)]
    pub fn named(name: &str) -> Self {
        Self::find(name, 0).unwrap()
    }

    /// Both ends of the ranges are tried too, so that a mistake in one shows with every seed.
    fn parse(text: &str, seed: u64) -> Result<Self> {
        let (table, mut rng) = (recipe::parse(text)?, Xoshiro256PlusPlus::seed_from_u64(seed));
        Self::drawn(table.clone(), &mut || 0.0)?;
        Self::drawn(table.clone(), &mut || 1.0)?;
        Self::drawn(table, &mut || rng.random())
    }

    fn drawn(mut table: toml::Table, place: &mut dyn FnMut() -> f64) -> Result<Self> {
        recipe::draw(&mut table, place)?;
        let workload: Self = table.try_into()?;
        for (name, given, least, most) in
            workload.ranges().into_iter().chain(workload.untidy_ranges())
        {
            ensure!((least..=most).contains(&given), "{name} must be from {least} to {most}");
        }
        workload.check_kinds()?;
        Ok(workload)
    }

    fn ranges(&self) -> Vec<(&'static str, f64, f64, f64)> {
        let Self { batch, data, cluster, .. } = self;
        let keys = f64::from(batch.budgets) + f64::from(batch.features);
        let (least, most) = (LEAST_FEATURE_BYTES as f64, MAX_VALUE as f64);
        let mut ranges = vec![
            ("updates_per_lookup", self.updates_per_lookup, 0.0, 1000.0),
            ("shift_seconds", self.shift_seconds.unwrap_or(2).into(), 2.0, 86_400.0),
            ("settle_ms", self.settle_ms.into(), 0.0, 1000.0),
            ("the batch's size", keys, 1.0, MAX_KEYS as f64),
            ("budget_share", data.budget_share, 0.0, 0.25),
            ("feature_bytes", data.feature_bytes.into(), least, most),
            ("sigma", data.sigma, 0.0, 2.0),
            ("absent_share", data.absent_share, 0.0, 1.0),
            ("data.zipf", data.zipf.unwrap_or(0.0), 0.0, 4.0),
            ("one_core_share", cluster.one_core_share, 0.0, 1.0),
            ("index_share", cluster.index_share.unwrap_or(1.0), 0.01, 1000.0),
        ];
        if let Some(hot) = self.hot_keys {
            ranges.extend([
                ("hot_keys.share", hot.share, 0.0, 1.0),
                ("hot_keys.budgets", hot.budgets.into(), 0.0, 1e5),
                ("hot_keys.features", hot.features.into(), 0.0, 1e5),
                ("hot_keys.zipf", hot.zipf, 0.0, 4.0),
                ("increment_share", hot.increment_share, 0.0, 1.0),
                ("stewards", hot.stewards.unwrap_or(1).into(), 1.0, 1024.0),
            ]);
        }
        if let Some(hot) = self.hot_shards {
            ranges.push(("shard_share", hot.shard_share, 0.05, 0.95));
            ranges.push(("hot_shards.share", hot.share, hot.shard_share, 1.0));
        }
        ranges
    }

    fn untidy_ranges(&self) -> Vec<(&'static str, f64, f64, f64)> {
        let fields = if self.data.hash_fields == 0 { 2 } else { self.data.hash_fields };
        let mut ranges = vec![
            ("pareto", self.data.pareto.unwrap_or(2.0), 1.0, 10.0),
            ("hash_fields", fields.into(), 2.0, 26.0),
        ];
        if let Some(Surges { height, length_ms, gap_ms }) = self.surges {
            ranges.push(("height", height, 1.0, 1000.0));
            ranges.push(("length_ms", length_ms.into(), 20.0, 1e6));
            ranges.push(("gap_ms", gap_ms.into(), 20.0, 1e6));
        }
        if let Some(Uneven { sigma, busiest, change_ms }) = self.uneven {
            ranges.push(("uneven.sigma", sigma, 0.0, 2.0));
            ranges.push(("busiest", busiest, 1.0, 1000.0));
            ranges.push(("change_ms", change_ms.into(), 10.0, 1e8));
        }
        if let Some(Rewrite { bidders, window, start_share }) = self.rewrite {
            ranges.push(("bidders", bidders.into(), 1.0, 4096.0));
            ranges.push(("window", window.into(), 1.0, 65_536.0));
            ranges.push(("start_share", start_share, 0.0, 0.9));
        }
        if let Some(fleeting) = self.fleeting {
            ranges.extend([
                ("key_share", fleeting.key_share, 0.001, 1.0),
                ("lookup_share", fleeting.lookup_share, 0.0, 1.0),
                ("update_share", fleeting.update_share, 0.0, 1.0),
                ("delete_share", fleeting.delete_share, 0.0, 1.0),
                ("lifetime_ms", fleeting.lifetime_ms.into(), 1.0, 1e8),
            ]);
        }
        ranges
    }

    /// Refuses traffic for a kind of key of which there are none.
    fn check_kinds(&self) -> Result<()> {
        let mut budgets = self.batch.budgets > 0;
        if let Some(hot) = self.hot_keys {
            budgets |= hot.increment_share > 0.0;
            let features = self.batch.features > 0 || hot.increment_share < 1.0;
            ensure!(!budgets || hot.budgets > 0, "hot_keys.budgets must be at least 1");
            ensure!(!features || hot.features > 0, "hot_keys.features must be at least 1");
            budgets |= hot.budgets > 0;
        }
        ensure!(!budgets || self.data.budget_share > 0.0, "budgets need a budget_share above 0");
        Ok(())
    }

    /// The number of keys in one auction.
    pub fn batch_keys(&self) -> u32 {
        self.batch.budgets + self.batch.features
    }

    /// Whether its keys depend on hotshard's shards, which only an embedded node can see.
    pub fn needs_layout(&self) -> bool {
        self.hot_shards.is_some() || self.hot_keys.is_some_and(|hot| hot.stewards.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn built_in_workloads_carry_their_own_names() {
        for &(name, _) in BUILT_IN {
            assert_eq!(Workload::named(name).name, name);
        }
    }

    #[test]
    fn ranges_are_drawn_by_the_seed_and_the_rest_is_the_bases() {
        let [one, same, other] = [1, 1, 2].map(|seed| Workload::find("fleeting", seed).unwrap());
        assert!(one == same && one.fleeting != other.fleeting);
        assert!((0.2..=0.4).contains(&one.data.absent_share));
        assert_eq!((one.data.sigma, one.hot_keys), (0.6, Workload::named("auction").hot_keys));
    }

    #[test]
    fn mistakes_are_named() {
        for (from, to, complaint) in [
            ("absent_share = 0.05", "absent_share = 5.0", "absent_share must be"),
            ("sigma = 0.6", "sigma = nan", "sigma must be"),
            ("sigma = 0.6", "sigma = [0.5, 2.01]", "sigma must be"),
            ("sigma = 0.6", "sigma = [0.5]", "the range of sigma"),
            ("name =", "base = \"mine\"\nname =", "not built in"),
            ("sigma", "stigma", "unknown field"),
            ("budget_share = 0.01", "", "budget_share above 0"),
            ("features = 2400", "features = 0", "hot_keys.features"),
        ] {
            let error = Workload::parse(&BUILT_IN[0].1.replace(from, to), 0).unwrap_err();
            assert!(error.to_string().contains(complaint), "{error}");
        }
        assert!(Workload::find("auctoin", 0).unwrap_err().to_string().contains("auction, storm"));
    }
}
