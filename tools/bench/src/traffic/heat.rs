//! The keys and shards that are hot between two shifts.

use hotshard_format::Fingerprint;
use hotshard_format::ids::Incarnation;
use hotshard_map::Placement;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashSet;

use super::{Key, Keyspace, Kind, Workload};

/// Candidates for one rank. If a tiny data set has none that fits, any key serves.
const ATTEMPTS: usize = 4096;

/// Which shard each key is in, and where that shard is.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub seed: u64,
    pub placements: Vec<Placement>,
}

impl Layout {
    #[inline]
    fn shard_of(&self, key: Key) -> usize {
        Fingerprint::of(&key.name(), self.seed, self.placements.len() as u32).shard().index()
    }

    fn some_stewards(&self, count: u32, rng: &mut Xoshiro256PlusPlus) -> Vec<Incarnation> {
        let mut stewards: Vec<_> = self.placements.iter().map(|place| place.steward).collect();
        stewards.sort_unstable();
        stewards.dedup();
        stewards.sample(rng, count as usize).copied().collect()
    }
}

/// Every generator draws the same one from the same seed and layout.
#[derive(Debug, Default)]
pub struct Heat {
    /// Ids by rank.
    pub budgets: Vec<u32>,
    pub features: Vec<u32>,
    layout: Layout,
    hot_shards: Vec<bool>,
}

impl Heat {
    /// The heat after `shift` shifts. `layout` matters only if the workload needs one.
    pub fn draw(
        workload: &Workload,
        space: Keyspace,
        seed: u64,
        shift: u32,
        layout: Layout,
    ) -> Self {
        let mut heat = Self { layout, ..Self::default() };
        if let Some(hot) = workload.hot_shards {
            // Each shift takes the next stretch of one shuffled order, so it avoids the last one's.
            let mut order: Vec<usize> = (0..heat.layout.placements.len()).collect();
            order.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
            let count = (order.len() as f64 * hot.shard_share).ceil() as usize;
            heat.hot_shards = vec![false; order.len()];
            for at in shift as usize * count..(shift as usize + 1) * count {
                heat.hot_shards[order[at % order.len()]] = true;
            }
        }
        if let Some(hot) = workload.hot_keys {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ u64::from(shift) << 32);
            let mut choice = rng.fork();
            let layout = &heat.layout;
            let stewards = hot.stewards.map(|count| layout.some_stewards(count, &mut choice));
            let fits = |key| {
                let steward = || layout.placements[layout.shard_of(key)].steward;
                stewards.as_ref().is_none_or(|stewards| stewards.contains(&steward()))
            };
            heat.budgets = ranked(Kind::Budget, hot.budgets, space, &mut rng, fits);
            heat.features = ranked(Kind::Feature, hot.features, space, &mut rng, fits);
        }
        heat
    }

    #[inline]
    pub fn in_hot_shard(&self, key: Key) -> bool {
        self.hot_shards[self.layout.shard_of(key)]
    }
}

/// Each rank has its own stream of candidates. So if two generators saw the map at slightly
/// different times, they differ only in the ranks that the difference touches.
fn ranked(
    kind: Kind,
    count: u32,
    space: Keyspace,
    rng: &mut Xoshiro256PlusPlus,
    fits: impl Fn(Key) -> bool,
) -> Vec<u32> {
    let mut taken = FxHashSet::default();
    let mut pick = |_| {
        let mut stream = rng.fork();
        let mut candidate = || stream.random_range(0..space.count(kind));
        let mut fitting = (0..ATTEMPTS).map(|_| candidate()).filter(|&id| fits(Key { kind, id }));
        // A repeated key is better than one that does not fit.
        let first = fitting.next();
        let fresh = first.into_iter().chain(fitting.take(8)).find(|&id| taken.insert(id));
        fresh.or(first).unwrap_or_else(candidate)
    };
    (0..count).map(&mut pick).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn layout() -> Layout {
        let place = |shard: u64| Placement { steward: Incarnation(1 + shard % 10), owned: true };
        Layout { seed: 9, placements: (0..1000).map(place).collect() }
    }

    fn heat(name: &str, shift: u32, layout: Layout) -> Heat {
        let workload = Workload::named(name);
        Heat::draw(&workload, Keyspace::new(&workload, 20_000_000), 4, shift, layout)
    }

    #[test]
    fn a_clustered_hot_set_lies_on_two_nodes() {
        let layout = layout();
        let steward =
            |&id| layout.placements[layout.shard_of(Key { kind: Kind::Feature, id })].steward;
        let features = heat("clustered", 1, layout.clone()).features;
        assert_eq!(features.iter().collect::<FxHashSet<_>>().len(), 2400);
        assert_eq!(features.iter().map(steward).collect::<FxHashSet<_>>().len(), 2);
    }

    #[test]
    fn generators_whose_maps_differ_a_little_agree_on_most_ranks() {
        let mut moved = layout();
        moved.placements[..10].rotate_left(1);
        let (one, other) = (heat("clustered", 1, layout()), heat("clustered", 1, moved));
        let same = one.features.iter().zip(&other.features).filter(|(a, b)| a == b).count();
        assert!((2300..2400).contains(&same), "{same}");
    }

    #[test]
    fn a_shift_changes_what_is_hot() {
        assert_ne!(heat("auction", 0, layout()).budgets, heat("auction", 1, layout()).budgets);
        let [before, after] = [0, 1].map(|shift| heat("tight-memory", shift, layout()).hot_shards);
        assert_eq!(after.iter().filter(|&&hot| hot).count(), 200);
        assert!(before.iter().zip(&after).all(|(&before, &after)| !(before && after)));
    }
}
