//! What the map tells stewards about cleaning, beside which segments are victims.

use std::time::Duration;

use hotshard_format::ids::MapVersion;
use serde::{Deserialize, Serialize};

/// A pass over the victims takes one part in this many of the time that the free room lasts. A victim waits for
/// a pass and a half on average, so about a quarter of that room is in the queue at any time.
const PASSES: u32 = 6;
/// A shorter pass would mostly wait for its last round trips, and a longer one is no smoother.
const PASS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A pass that has to walk an index, or to give way on full links, may take one part in this many.
const SLOW_PASSES: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleaning {
    /// The version that last added victims to the queue.
    pub queued: MapVersion,
    /// The version that last took all victims out of the queue and freed none. It may have added others.
    pub withdrawn: MapVersion,
    /// For how long puts and relocations would have room if nothing were freed.
    pub lasts_millis: u32,
    /// The survey in progress, named by the version that began it.
    pub survey: Option<MapVersion>,
    /// A decision waits for that survey, so it must not count the records of shards that have left.
    pub is_exact: bool,
}

impl Cleaning {
    pub fn lasts(self) -> Duration {
        Duration::from_millis(self.lasts_millis.into())
    }

    /// The time over which a steward spreads the relocations of one pass.
    pub fn usual_pass(self) -> Duration {
        (self.lasts() / PASSES).clamp(PASS.0, PASS.1)
    }

    /// The time by which a pass should end, whatever it has to give way to.
    pub fn longest_pass(self) -> Duration {
        (self.lasts() / SLOW_PASSES).max(PASS.0)
    }
}
