//! Zipf ranks in constant time, from a table that fits in the processor's cache.

use rand::{Rng, RngExt};
use rand_distr::weighted::WeightedAliasIndex;

/// A bin spans at most this fraction of its first rank, and is uniform inside.
const FINENESS: u32 = 512;
/// A wake finds the tables out of the cache, so this many ranks are drawn at once.
const AT_ONCE: usize = 1024;

pub struct Zipf {
    bins: WeightedAliasIndex<f32>,
    /// Each bin's first rank and width.
    spans: Vec<(u32, u32)>,
    drawn: Vec<u32>,
}

impl Zipf {
    /// Ranks below `count`, or only rank zero if `count` is zero.
    pub fn new(count: u32, exponent: f64) -> Self {
        let (mut spans, mut weights) = (Vec::new(), Vec::new());
        let (mut first, count) = (0, count.max(1));
        while first < count {
            let width = (first / FINENESS).clamp(1, count - first);
            let middle = f64::from(first) + f64::from(width + 1) / 2.0;
            spans.push((first, width));
            weights.push((f64::from(width) * middle.powf(-exponent)) as f32);
            first += width;
        }
        let bins = WeightedAliasIndex::new(weights).expect("rank zero has weight 1");
        Self { bins, spans, drawn: Vec::new() }
    }

    #[inline]
    pub fn draw(&mut self, rng: &mut impl Rng) -> u32 {
        self.drawn.pop().unwrap_or_else(|| self.draw_many(rng))
    }

    #[inline(never)]
    fn draw_many(&mut self, rng: &mut impl Rng) -> u32 {
        (1..AT_ONCE).for_each(|_| self.drawn.push(self.draw_one(rng)));
        self.draw_one(rng)
    }

    #[inline]
    fn draw_one(&self, rng: &mut impl Rng) -> u32 {
        let bin = rng.sample(&self.bins);
        // The first bins have one rank each, and take most draws.
        if bin < 2 * FINENESS as usize {
            return bin as u32;
        }
        let (first, width) = self.spans[bin];
        first + rng.random_range(0..width)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn ranks_follow_the_exact_distribution() {
        let (count, draws) = (1_000_000, 400_000);
        let mut zipf = Zipf::new(count, 0.99);
        let mut rng = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(1);
        let ranks: Vec<u32> = (0..draws).map(|_| zipf.draw(&mut rng)).collect();
        let weight = |below: u32| (1..=below).map(|rank| f64::from(rank).powf(-0.99)).sum::<f64>();
        for below in [1, 10, 1000, 100_000, count] {
            let seen = ranks.iter().filter(|&&rank| rank < below).count() as f64 / draws as f64;
            assert!((seen - weight(below) / weight(count)).abs() < 0.003, "below {below}: {seen}");
        }
    }
}
