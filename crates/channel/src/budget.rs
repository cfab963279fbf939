//! The budget for extra traffic: one token bucket for all that a node asks twice.
//!
//! A hedge shortens one request's wait. But in an overload every request waits, and hedges for all would add to it.

use std::cell::Cell;

use hotshard_format::time::Moment;

use crate::pace::Rate;

/// So much traffic earns one part of extra. Hedges earn too, and what waits for a server that is gone is repeated
/// beyond the budget, so this keeps them under a twentieth.
const SHARE: usize = 32;
/// What a request weighs beside its bytes, since a server takes as long over it as over copying these.
const REQUEST_BYTES: usize = 256;
/// The bucket holds what this fraction of a second earns. That is 8 ms of all traffic, and so more than is under way
/// on one link when it stops.
const FRACTION: usize = 4;
/// At any rate, it holds a long batch of the log.
const LEAST_BYTES: usize = 256 << 10;

/// All sums are in the weight of the traffic that earns them.
#[derive(Debug, Default)]
pub struct Budget {
    /// What it would take to fill the bucket.
    lacks: Cell<usize>,
    /// Since `rate` last took it in.
    traffic: usize,
    rate: Rate,
}

impl Budget {
    #[inline]
    pub fn earn(&mut self, requests: usize, bytes: usize) {
        self.lacks.set(self.lacks.get().saturating_sub(weight(requests, bytes)));
        self.traffic += weight(requests, bytes);
    }

    /// Has the bucket's size follow the traffic.
    pub fn review(&mut self, now: Moment) {
        self.rate.count(std::mem::take(&mut self.traffic) as u64, now);
        self.charge(0, 0);
    }

    #[inline]
    fn size(&self) -> usize {
        (self.rate.per_second() as usize / FRACTION).max(SHARE * LEAST_BYTES)
    }

    #[inline]
    pub fn is_spent(&self) -> bool {
        self.lacks.get() >= self.size()
    }

    /// Pays for a repeat. One that is larger than what is left overdraws the bucket, but by no more than its size.
    pub fn charge(&self, requests: usize, bytes: usize) {
        self.lacks.set((self.lacks.get() + SHARE * weight(requests, bytes)).min(2 * self.size()));
    }
}

#[inline]
fn weight(requests: usize, bytes: usize) -> usize {
    requests * REQUEST_BYTES + bytes
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn under_a_twentieth_is_hedged_however_much_wants_to_be() {
        for bytes in [8, 400, 100_000] {
            let (mut budget, mut hedges) = (Budget::default(), 0);
            for nth in 0..1_000_000 {
                let hedge = usize::from(!budget.is_spent());
                budget.charge(hedge, hedge * bytes);
                budget.earn(1 + hedge, (1 + hedge) * bytes);
                budget.review(Moment(0) + Duration::from_micros(10 * nth));
                hedges += hedge;
            }
            assert!((30_000..40_000).contains(&hedges), "{hedges} of {bytes} bytes");
        }
    }
}
