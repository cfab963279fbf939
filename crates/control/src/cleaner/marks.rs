//! How much free space the cleaner aims for.

use std::time::Duration;

use hotshard_map::{Counters, ROUND_SHARE};

use crate::clock::Awake;
use crate::pool::{REPAIR_SHARE, Supply};
use crate::view::View;

/// Rounds are sized to begin when the headroom would last clients this long.
const LEAD_SECONDS: f64 = 1.0;
/// The bounds on that headroom, as shares of the pool. What is kept free is not there for victims to die in.
const LEAD_SHARES: (f64, f64) = (1.0 / 100.0, 1.0 / 8.0);
/// The least share while room is needed for repair, which keeps [a part](REPAIR_SHARE) of the pool free.
const REPAIR_LEAD_SHARE: f64 = 1.0 / 20.0;
/// The most of the spare room that is kept free in case a server is lost.
const CUSHION_SHARE: f64 = 1.0 / 3.0;
/// The low mark is this many times that headroom above the reserve.
const EARLY: f64 = 1.25;
/// A round that begins with too little headroom frees this share of it, so that it grows by a quarter.
/// A larger round's relocations would leave none for clients.
const CATCH_UP: f64 = 0.9;
/// The share of the headroom that a round's relocations may take. It is below [`ROUND_SHARE`].
const MOVED_SHARE: f64 = 0.6;
/// The same for repair. Clients get what is left of the round's share, so the pace is about twice
/// theirs at this share, and nine times theirs at [`MOVED_SHARE`]. Only a lack of space is worth that.
const REPAIRED_SHARE: f64 = 0.45;
const SAMPLE: Duration = Duration::from_millis(250);

/// Segments that clients' writes fill each second. Allocations would be a poor guide: they come in
/// lumps and rise with the cleaner's own work, so a long lead would feed on itself.
#[derive(Debug)]
pub(super) struct Demand {
    /// When, and the bytes stored by then.
    sampled: (Awake, u64),
    rate: f64,
}

impl Demand {
    pub fn new(view: View) -> Self {
        Self { sampled: (view.awake, u64::MAX), rate: 0.0 }
    }

    pub fn sample(&mut self, view: View, totals: &Counters) {
        let (at, stored) = self.sampled;
        if view.awake - at >= SAMPLE {
            self.sampled = (view.awake, totals.stored_bytes);
            let filled = totals.stored_bytes.saturating_sub(stored) as f64
                / f64::from(view.map.settings.segment_bytes.max(1));
            let rate = filled / (view.awake - at).as_secs_f64();
            // It rises at once, and falls slowly.
            self.rate = rate.max(self.rate + (rate - self.rate) * 0.3);
        }
    }
}

/// Levels of free space, in segments.
#[derive(Clone, Copy, Debug)]
pub(super) struct Marks {
    /// What is free, or will be as soon as a barrier passes.
    pub free: f64,
    /// Repair uses no space below this.
    pub floor: f64,
    /// Below this, cleaning starts.
    pub low: f64,
    /// How many segments a round frees. One that begins at the low mark uses about as many, so
    /// under load rounds follow each other with next to no rest.
    pub batch: f64,
    /// The most live data that a round may have to move, and the most that repair may bring it to.
    pub budget: f64,
    pub repair_budget: f64,
}

impl Marks {
    /// `spare` is the segments above the reserve that the live data does not need.
    pub fn new(supply: Supply, spare: u64, demand: &Demand, repair: bool) -> Self {
        let [free, capacity, reserve, deep, headroom] =
            [supply.free, supply.capacity, supply.reserve, supply.deep, supply.headroom()]
                .map(|count| count as f64);
        let least = if repair { REPAIR_LEAD_SHARE } else { LEAD_SHARES.0 };
        let (least, most) = (capacity * least, capacity * LEAD_SHARES.1);
        // A lost server takes up to a third of what is free, the reserve included. In a small pool
        // that would stop puts, so its lead is as long as the reserve if the garbage allows.
        let least = reserve.min(spare as f64 * CUSHION_SHARE).clamp(least, most);
        let lead = (demand.rate * LEAD_SECONDS).clamp(least, most).max(1.0);
        // A round gives back more than it takes, so any victim may have the last free segment. Even with
        // nothing to allocate, the members' open segments have some room.
        let least = if free > 0.0 { (free.min(deep) / 4.0).max(1.0) } else { 0.25 };
        let room = ((free.min(reserve) - deep) / 2.0).max(least);
        let [budget, repair_budget] =
            [MOVED_SHARE, REPAIRED_SHARE].map(|share| (headroom.min(most) * share).max(room));
        let for_puts = (demand.rate * LEAD_SECONDS).max(reserve);
        let floor = reserve + for_puts.min(capacity / REPAIR_SHARE as f64).max(1.0);
        let batch = (lead * ROUND_SHARE).min((headroom * CATCH_UP).max(reserve - deep)).max(1.0);
        let low = reserve + lead * EARLY;
        Self { free: supply.soon_free as f64, floor, low, batch, budget, repair_budget }
    }
}
