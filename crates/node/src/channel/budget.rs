//! The budget for extra traffic: one token bucket for all that a node asks twice.
//!
//! A hedge shortens one request's wait. But in an overload every request waits, and hedges for all would add to it.

use std::cell::Cell;

/// So much traffic earns one part of extra. Hedges earn too, and what waits for a server that is gone is repeated beyond it,
/// so this keeps them under a twentieth.
const SHARE: usize = 25;
/// What a request weighs beside its bytes, since a server takes as long over it as over copying these.
const REQUEST_BYTES: usize = 256;
/// The size of the bucket. It holds what a busy node has under way on a link that stops.
const BURST: usize = 2 << 20;

#[derive(Debug, Default)]
pub struct Budget {
    /// The traffic that it would take to fill the bucket.
    lacks: Cell<usize>,
}

impl Budget {
    #[inline]
    pub fn earn(&mut self, requests: usize, bytes: usize) {
        self.lacks.set(self.lacks.get().saturating_sub(weight(requests, bytes)));
    }

    pub fn is_spent(&self) -> bool {
        self.lacks.get() >= SHARE * BURST
    }

    /// Pays for a repeat. One that is larger than what is left overdraws the bucket, but by no more than its size.
    pub fn charge(&self, requests: usize, bytes: usize) {
        self.lacks.set((self.lacks.get() + SHARE * weight(requests, bytes)).min(2 * SHARE * BURST));
    }
}

#[inline]
fn weight(requests: usize, bytes: usize) -> usize {
    requests * REQUEST_BYTES + bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn under_a_twentieth_is_hedged_however_much_wants_to_be() {
        for bytes in [8, 400, 100_000] {
            let (mut budget, mut hedges) = (Budget::default(), 0);
            for _ in 0..1_000_000 {
                let is_hedged = !budget.is_spent();
                budget.charge(is_hedged.into(), bytes * usize::from(is_hedged));
                budget.earn(1 + usize::from(is_hedged), bytes << usize::from(is_hedged));
                hedges += usize::from(is_hedged);
            }
            assert!((40_000..50_000).contains(&hedges), "{hedges} of {bytes} bytes");
        }
    }
}
