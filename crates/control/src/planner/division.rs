//! Divides the nodes' memory between index and values.

use std::time::Duration;

use hotshard_map::Counters;

use super::board::{Board, DWELL};
use crate::clock::Awake;

/// While values pay, they get one part in so many of what the index could have.
const PARTS: u64 = 7;
/// They pay if they answer one lookup in so many. A seventh of the index, and that its coldest,
/// serves no more than this of a skewed load.
const ONE_IN: u64 = 10;
/// Fewer lookups than this say too little.
const SAMPLE: u64 = 1000;
/// Values keep their part for this long after they last paid. Each change of the division loads or
/// drops tables as moves do, so it is made no more often.
const HOLD: Duration = DWELL;

#[derive(Debug, Default)]
pub(super) struct Divider {
    /// The cluster's totals when the present sample began.
    begun: Counters,
    values_pay_until: Awake,
}

impl Divider {
    /// Lowers each node's budget for index on the board, if values need the memory.
    pub fn divide(&mut self, board: &mut Board, totals: &Counters) {
        let (new, now) = (totals.zip(&self.begun, u64::wrapping_sub), board.view.awake);
        let lookups = new.lookups_local + new.lookups_owner + new.lookups_direct;
        if lookups >= SAMPLE {
            self.begun = *totals;
            if new.lookups_local + new.cache_hits >= lookups / ONE_IN {
                self.values_pay_until = now + HOLD;
            }
        }
        if now < self.values_pay_until {
            board.nodes.iter_mut().for_each(|node| node.budget -= node.budget / PARTS);
        }
    }
}
