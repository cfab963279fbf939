//! Whether frames take much of a node's time while lookups want it. If so, what only a write waits for
//! gets no frame of its own.

use hotshard_format::time::Moment;
use hotshard_map::Counters;

/// Frames sent a second, and lookups a second.
const DENSE: u64 = 40_000;

#[derive(Default)]
pub struct Density {
    sampled: (Moment, u64, u64),
    dense: bool,
}

impl Density {
    pub fn sample(&mut self, now: Moment, counters: &Counters) {
        let frames = counters.peer_frames + counters.pool_frames;
        let lookups = counters.lookups_served + counters.lookups_owner + counters.lookups_direct;
        let before = std::mem::replace(&mut self.sampled, (now, frames, lookups));
        let fewer = (frames - before.1).min(lookups - before.2);
        self.dense = fewer * 1_000_000 > DENSE * (now - before.0).as_micros() as u64;
    }

    #[inline]
    pub fn is_dense(&self) -> bool {
        self.dense
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_held_back_only_for_the_sake_of_lookups() {
        let (mut density, mut counters) = (Density::default(), Counters::default());
        counters.pool_frames += 500;
        density.sample(Moment(5_000_000), &counters);
        assert!(!density.dense);
        (counters.pool_frames, counters.lookups_served) = (1000, 500);
        density.sample(Moment(10_000_000), &counters);
        assert!(density.dense);
    }
}
