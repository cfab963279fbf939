//! One generator's Poisson streams of auctions and of updates.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;

use super::zipf::Zipf;
use super::{Heat, Key, Keyspace, Kind, Profile, Workload};

/// A prime that scatters Zipf ranks over the ids.
const SCATTER: u64 = 4_294_967_291;
/// Bounds the search for a key in a hot shard, which a tiny data set may not have.
const ATTEMPTS: usize = 256;

/// A key that was drawn.
#[derive(Clone, Copy, Debug)]
pub struct Pick {
    pub key: Key,
    pub hot: bool,
    /// Whether its order is also checked across machines.
    pub sampled: bool,
    /// For an update: whether it deletes the key.
    pub deletes: bool,
}

/// A probability, in 63 bits. Unlike rand's `Bernoulli` it is always inlined, and most draws are of this sort.
#[derive(Clone, Copy)]
struct Chance(u64);

impl Chance {
    fn new(share: f64) -> Self {
        Self((share * 2f64.powi(63)) as u64)
    }

    #[inline(always)]
    fn comes(self, rng: &mut Xoshiro256PlusPlus) -> bool {
        rng.next_u64() >> 1 < self.0
    }
}

#[derive(Clone, Copy)]
struct FleetingChances {
    lookup: Chance,
    update: Chance,
    delete: Chance,
}

struct Stream {
    /// The first time that has not been given out.
    nanos: f64,
    mean_gap_nanos: f64,
}

impl Stream {
    fn new(per_second: f64, profile: &Profile, rng: &mut Xoshiro256PlusPlus) -> Self {
        let mut stream = Self { nanos: 0.0, mean_gap_nanos: 1e9 / per_second };
        stream.take(profile, rng);
        stream
    }

    #[inline]
    fn take(&mut self, profile: &Profile, rng: &mut Xoshiro256PlusPlus) -> u64 {
        let next = profile.after(self.nanos, rng.sample::<f64, _>(Exp1) * self.mean_gap_nanos);
        std::mem::replace(&mut self.nanos, next) as u64
    }
}

pub struct Arrivals {
    rng: Xoshiro256PlusPlus,
    space: Keyspace,
    batch: [(Kind, u32); 2],
    profile: Profile,
    auctions: Stream,
    updates: Stream,
    /// What the last time that was given out is for.
    is_update: bool,
    hot: Chance,
    increment: Chance,
    absent: Chance,
    fleeting: Option<FleetingChances>,
    /// Whether to insist on a hot shard. The other draws land on hot shards too, by chance.
    hot_shard: Option<Chance>,
    hot_budgets: Zipf,
    hot_features: Zipf,
    cold_features: Option<Zipf>,
}

impl Arrivals {
    pub fn new(
        workload: &Workload,
        space: Keyspace,
        lookups_per_s: f64,
        profile: Profile,
        seed: u64,
    ) -> Self {
        let chance = Chance::new;
        let auctions = lookups_per_s / f64::from(workload.batch_keys());
        let updates = lookups_per_s * workload.updates_per_lookup;
        let hot = workload.hot_keys;
        let skew = hot.map_or(0.0, |hot| hot.zipf);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            auctions: Stream::new(auctions, &profile, &mut rng),
            updates: Stream::new(updates, &profile, &mut rng),
            is_update: false,
            rng,
            space,
            batch: [
                (Kind::Budget, workload.batch.budgets),
                (Kind::Feature, workload.batch.features),
            ],
            profile,
            hot: chance(hot.map_or(0.0, |hot| hot.share)),
            increment: chance(hot.map_or(0.0, |hot| hot.increment_share)),
            absent: chance(workload.data.absent_share),
            fleeting: workload.fleeting.map(|it| FleetingChances {
                lookup: chance(it.lookup_share),
                update: chance(it.update_share),
                delete: chance(it.delete_share),
            }),
            hot_shard: workload
                .hot_shards
                .map(|hot| chance((hot.share - hot.shard_share) / (1.0 - hot.shard_share))),
            hot_budgets: Zipf::new(hot.map_or(0, |hot| hot.budgets), skew),
            hot_features: Zipf::new(hot.map_or(0, |hot| hot.features), skew),
            cold_features: workload.data.zipf.map(|skew| Zipf::new(space.features, skew)),
        }
    }

    /// When the next request is to start, in nanoseconds from the start of the run.
    #[inline]
    pub fn next_time(&mut self) -> u64 {
        self.is_update = self.updates.nanos < self.auctions.nanos;
        let stream = if self.is_update { &mut self.updates } else { &mut self.auctions };
        stream.take(&self.profile, &mut self.rng)
    }

    /// If that request is an update, when the first auction after it is to start.
    #[inline]
    pub fn auction_after_update(&self) -> Option<u64> {
        self.is_update.then_some(self.auctions.nanos as u64)
    }

    /// Draws the key of the next request, if that is an update.
    #[inline]
    pub fn next_update(&mut self, heat: &Heat) -> Option<Pick> {
        self.is_update.then(|| {
            if !self.hot.comes(&mut self.rng) {
                self.cold_update(heat)
            } else if self.increment.comes(&mut self.rng) {
                self.ranked(Kind::Budget, heat)
            } else {
                self.ranked(Kind::Feature, heat)
            }
        })
    }

    #[inline]
    fn cold_update(&mut self, heat: &Heat) -> Pick {
        match self.fleeting.filter(|chances| chances.update.comes(&mut self.rng)) {
            Some(it) => {
                Pick { deletes: it.delete.comes(&mut self.rng), ..self.cold(Kind::Fleeting, heat) }
            }
            None => self.cold(Kind::Feature, heat),
        }
    }

    /// Draws an auction, and appends its keys to `picks`.
    #[inline]
    pub fn next_auction(&mut self, heat: &Heat, picks: &mut Vec<Pick>) {
        for (kind, count) in self.batch {
            let (first, key) = (picks.len(), Key { kind, id: 0 });
            let blank = Pick { key, hot: false, sampled: false, deletes: false };
            picks.resize(first + count as usize, blank);
            for part in picks[first..].chunks_mut(u64::BITS as usize) {
                self.fill(part, kind, heat);
            }
        }
    }

    /// No processor can guess which keys are hot. So that is first drawn for all, as the bits of a word,
    /// and then each sort of key has a loop of its own.
    #[inline]
    fn fill(&mut self, picks: &mut [Pick], kind: Kind, heat: &Heat) {
        let hot =
            picks.iter().fold(0, |bits, _| bits << 1 | u64::from(self.hot.comes(&mut self.rng)));
        for place in ones(hot ^ u64::MAX >> (u64::BITS as usize - picks.len())) {
            let kind = if kind == Kind::Feature { self.cold_feature() } else { kind };
            picks[place] = self.cold(kind, heat);
        }
        ones(hot).for_each(|place| picks[place] = self.ranked(kind, heat));
    }

    /// What a lookup of a feature outside the hot set asks for.
    #[inline(always)]
    fn cold_feature(&mut self) -> Kind {
        if self.fleeting.is_some_and(|chances| chances.lookup.comes(&mut self.rng)) {
            return Kind::Fleeting;
        }
        if self.absent.comes(&mut self.rng) { Kind::Missing } else { Kind::Feature }
    }

    #[inline(always)]
    fn ranked(&mut self, kind: Kind, heat: &Heat) -> Pick {
        let (ranks, ids) = match kind {
            Kind::Budget => (&mut self.hot_budgets, &heat.budgets),
            _ => (&mut self.hot_features, &heat.features),
        };
        let rank = ranks.draw(&mut self.rng);
        let sampled = in_sample(rank) || ids.len() == 1;
        Pick { key: Key { kind, id: ids[rank as usize] }, hot: true, sampled, deletes: false }
    }

    #[inline(always)]
    fn cold(&mut self, kind: Kind, heat: &Heat) -> Pick {
        let mut pick = self.anywhere(kind);
        if self.hot_shard.is_some_and(|insist| insist.comes(&mut self.rng)) {
            for _ in 0..ATTEMPTS {
                if heat.in_hot_shard(pick.key) {
                    break;
                }
                pick = self.anywhere(kind);
            }
        }
        pick
    }

    #[inline(always)]
    fn anywhere(&mut self, kind: Kind) -> Pick {
        let count = self.space.count(kind);
        let (id, position) = match &mut self.cold_features {
            Some(ranks) if kind != Kind::Budget => {
                let rank = ranks.draw(&mut self.rng);
                ((u64::from(rank) * SCATTER % u64::from(count)) as u32, rank)
            }
            _ => {
                let id = self.rng.random_range(0..count);
                (id, id)
            }
        };
        Pick { key: Key { kind, id }, hot: false, sampled: in_sample(position), deletes: false }
    }
}

/// The places of the bits that are set.
#[inline]
fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        place
    })
}

/// One rank or id in 1,024. Rank 15 is hot enough to be copied and written all the time, yet takes
/// few enough requests for each to be recorded.
#[inline]
fn in_sample(position: u32) -> bool {
    position % 1024 == 15
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::heat::tests::layout;

    /// The lookups and updates of one second at a million lookups a second.
    fn second(name: &str) -> (Vec<Pick>, Vec<Pick>, Heat) {
        let workload = Workload::named(name);
        let space = Keyspace::new(&workload, 1_000_000);
        let heat = Heat::draw(&workload, space, 1, 0, layout());
        let mut arrivals = Arrivals::new(&workload, space, 1e6, Profile::default(), 2);
        let (mut lookups, mut updates) = (Vec::new(), Vec::new());
        while arrivals.next_time() < 1_000_000_000 {
            if let Some(pick) = arrivals.next_update(&heat) {
                updates.push(pick);
            } else {
                arrivals.next_auction(&heat, &mut lookups);
            }
        }
        (lookups, updates, heat)
    }

    #[track_caller]
    fn assert_share(picks: &[Pick], share: f64, counts: impl Fn(&Pick) -> bool) {
        let seen = picks.iter().filter(|pick| counts(pick)).count() as f64 / picks.len() as f64;
        assert!((seen / share - 1.0).abs() < 0.03, "{seen} is not {share}");
    }

    #[test]
    fn auction_has_its_mix() {
        let (lookups, updates, _) = second("auction");
        assert!(lookups.len().abs_diff(1_000_000) < 15_000);
        assert!(updates.len().abs_diff(120_000) < 1_500);
        assert_share(&lookups, 1.0 / 3.0, |pick| pick.hot);
        assert_share(&lookups, 0.15, |pick| pick.key.kind == Kind::Budget);
        assert_share(&lookups, 0.85 * 2.0 / 3.0 * 0.05, |pick| pick.key.kind == Kind::Missing);
        assert_share(&updates, 1.0 / 3.0, |pick| pick.hot);
        assert_share(&updates, 0.99 / 3.0, |pick| pick.key.kind == Kind::Budget);
    }

    #[test]
    fn fleeting_keys_get_their_shares() {
        let ((lookups, updates, _), shares) =
            (second("fleeting"), Workload::named("fleeting").fleeting.unwrap());
        let is_fleeting = |pick: &Pick| pick.key.kind == Kind::Fleeting;
        assert_share(&lookups, 0.85 * 2.0 / 3.0 * shares.lookup_share, is_fleeting);
        assert_share(&updates, 2.0 / 3.0 * shares.update_share, is_fleeting);
        assert_share(&updates, 2.0 / 3.0 * shares.update_share * shares.delete_share, |it| {
            it.deletes
        });
    }

    #[test]
    fn storm_updates_follow_its_lookups() {
        assert_share(&second("storm").1, 0.85 / 3.0, |pick| {
            pick.hot && pick.key.kind == Kind::Feature
        });
    }

    #[test]
    fn tight_memory_has_four_fifths_on_the_hot_shards() {
        let (lookups, updates, heat) = second("tight-memory");
        assert_share(&lookups, 0.8, |pick| heat.in_hot_shard(pick.key));
        assert_share(&updates, 0.8, |pick| heat.in_hot_shard(pick.key));
    }

    #[test]
    fn hot_counter_has_one_key() {
        let (lookups, updates, _) = second("hot-counter");
        assert!(lookups.iter().chain(&updates).all(|pick| pick.key == updates[0].key));
    }
}
