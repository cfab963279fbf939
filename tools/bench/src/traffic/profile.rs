//! How one generator's rate changes in a run.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;

use super::workload::{Surges, Uneven, Workload};

const STEP_MS: u32 = 10;
const STEP_NANOS: f64 = STEP_MS as f64 * 1e6;

/// For each step of a run, the generator's rate over an even share of the run's. Past the end it is 1.
#[derive(Default)]
pub struct Profile(Vec<f32>);

impl Profile {
    /// All generators draw the same surges and the same shares from the same seed.
    pub fn draw(workload: &Workload, seed: u64, ms: u32, generator: u32, generators: u32) -> Self {
        let mut profile = Self(vec![1.0; (ms / STEP_MS) as usize]);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
        if let Some(surges) = workload.surges {
            profile.add_surges(surges, ms, &mut rng);
        }
        if let Some(uneven) = workload.uneven {
            for from in (0..ms).step_by(uneven.change_ms as usize) {
                let share = shares(uneven, generators, &mut rng)[generator as usize];
                profile.scale(from..from + uneven.change_ms, share);
            }
        }
        profile
    }

    /// The run's rate is that of a surge, so it is the gaps that are scaled.
    fn add_surges(&mut self, surges: Surges, ms: u32, rng: &mut Xoshiro256PlusPlus) {
        let mut about = |mean: u32| rng.random_range(mean / 2..=mean + mean / 2);
        let mut at = 0;
        while at < ms {
            let gap = about(surges.gap_ms);
            self.scale(at..at + gap, surges.height.recip());
            at += gap + about(surges.length_ms);
        }
    }

    pub fn scale(&mut self, ms: Range<u32>, factor: f64) {
        let [from, to] = [ms.start, ms.end].map(|ms| (ms / STEP_MS) as usize);
        self.0.iter_mut().take(to).skip(from).for_each(|step| *step *= factor as f32);
    }

    /// The time that follows `nanos` by `gap`, where a gap passes as much faster as the rate is higher.
    #[inline]
    pub fn after(&self, mut nanos: f64, mut gap: f64) -> f64 {
        let mut step = (nanos / STEP_NANOS) as usize;
        while let Some(&factor) = self.0.get(step) {
            step += 1;
            let (factor, end) = (f64::from(factor), step as f64 * STEP_NANOS);
            let room = (end - nanos) * factor;
            if gap < room {
                return nanos + gap / factor;
            }
            (nanos, gap) = (end, gap - room);
        }
        nanos + gap
    }
}

/// Each generator's rate over the mean.
fn shares(uneven: Uneven, generators: u32, rng: &mut Xoshiro256PlusPlus) -> Vec<f64> {
    let weight = |_| (uneven.sigma * rng.sample::<f64, _>(StandardNormal)).exp();
    let mut weights: Vec<f64> = (0..generators).map(weight).collect();
    weights[rng.random_range(0..generators) as usize] *= uneven.busiest;
    let mean = weights.iter().sum::<f64>() / f64::from(generators);
    weights.iter().map(|weight| weight / mean).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profiles(name: &str) -> Vec<Vec<f32>> {
        let workload = Workload::named(name);
        (0..10).map(|generator| Profile::draw(&workload, 5, 40_000, generator, 10).0).collect()
    }

    #[test]
    fn a_gap_stretches_over_steps_of_different_rates() {
        let profile = Profile(vec![2.0, 0.5]);
        let after = |gap_ms: f64| profile.after(5e6, gap_ms * 1e6) / 1e6;
        assert_eq!([4.0, 12.0, 18.0].map(after), [7.0, 14.0, 23.0]);
    }

    #[test]
    fn surges_reach_the_runs_rate_on_all_generators_at_once() {
        let all = profiles("surges");
        assert!(all.iter().all(|profile| *profile == all[0]));
        assert!(all[0].iter().all(|&factor| factor == 1.0 || factor <= 0.5));
        assert!(all[0].windows(2).filter(|pair| pair[0] < pair[1]).count() >= 10);
    }

    #[test]
    fn uneven_shares_change_and_keep_the_total() {
        let all = profiles("uneven");
        for step in 0..4000 {
            assert!((all.iter().map(|profile| profile[step]).sum::<f32>() - 10.0).abs() < 1e-3);
        }
        assert!(all[0][0] != all[1][0] && all[0][0] != all[0][3999]);
    }

    #[test]
    fn one_busy_bidder_has_three_times_the_others_traffic() {
        let mut rates: Vec<f32> = profiles("busy-bidder").iter().map(|it| it[2000]).collect();
        rates.sort_by(f32::total_cmp);
        assert!(rates[0] == rates[8] && (rates[9] / rates[0] - 3.0).abs() < 1e-3);
    }
}
