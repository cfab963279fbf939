//! The latencies by which a run is judged.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The bidders of the deployment that the store is made for, and the cores that each gives it.
pub const FULL_BIDDERS: u32 = 40;
pub const CORES_PER_BIDDER: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    /// Whether these are the longer limits for a whole deployment on one machine.
    pub full_shape: bool,
    /// The most that the p99 may be.
    pub auction_ms: f64,
    pub update_ms: f64,
    /// An auction is on time if all of it is answered within this.
    pub on_time_ms: f64,
}

impl Limits {
    pub const STANDARD: Self =
        Self { full_shape: false, auction_ms: 2.0, update_ms: 10.0, on_time_ms: 8.0 };
    /// All of a deployment's links on a third of its cores get five times as long.
    pub const FULL_SHAPE: Self =
        Self { full_shape: true, auction_ms: 10.0, update_ms: 50.0, on_time_ms: 40.0 };

    /// For this many bidders on one machine, where all processes together have `cores`.
    pub fn on_one_machine(bidders: u32, cores: u32) -> Self {
        let crowded = bidders >= FULL_BIDDERS && cores < bidders * CORES_PER_BIDDER;
        if crowded { Self::FULL_SHAPE } else { Self::STANDARD }
    }

    /// How often a generator may wake. It delays a request's start and the collection of its answer
    /// by at most this each, which is a tenth of the limit in all. An update may wait as large a part of its own.
    pub fn cadence(&self) -> Duration {
        duration(self.auction_ms / 20.0)
    }
}

pub fn duration(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_deployment_on_too_few_cores_gets_the_longer_limits() {
        let longer = |bidders, cores| Limits::on_one_machine(bidders, cores).full_shape;
        assert!(longer(40, 32) && longer(128, 32));
        assert!(!longer(10, 24) && !longer(10, 2) && !longer(40, 96));
    }
}
