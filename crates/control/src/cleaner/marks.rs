//! How much free space the cleaner aims for.

use std::time::Duration;

use hotshard_map::{Cleaning, Counters, Space};

use crate::clock::Awake;
use crate::pool::{REPAIR_SHARE, Supply};
use crate::view::View;

/// Beside what the queue takes, the headroom is to last clients this long.
const LEAD_SECONDS: f64 = 1.0;
/// Nothing is freed from a steward's death until its lease has ended, its log is recovered, and its heirs have loaded
/// and counted their shards. Between distant machines that takes this long.
const FAILOVER_SECONDS: f64 = 3.0;
/// The bounds on that headroom, as shares of the pool. What is kept free is not there for victims to die in.
const LEAD_SHARES: [f64; 2] = [1.0 / 100.0, 1.0 / 8.0];
/// The most of the garbage that is kept free. That makes victims denser, and costs about half as many relocations again.
pub(super) const FREE_SHARE: f64 = 0.3;
/// While segments are no fuller than this, cleaning moves a record for every third put at most, and any room may be free.
const SPARSE: f64 = 0.55;
/// From when it is queued, a victim takes about so many passes to be free.
const QUEUED_PASSES: f64 = 2.0;
/// What is remembered of the queue's length from one sample to the next. Half is gone in about 10 s.
const QUEUE_MEMORY: f64 = 0.983;
/// The share of the headroom that the queue's relocations may take. It bounds how far the other stewards run
/// ahead of one that has stopped.
const MOVED_SHARE: f64 = 0.5;
/// The same for repair, which leaves some of that to cleaning for space.
const REPAIRED_SHARE: f64 = 0.4;
/// Below the low mark, cleaning gains this many times what puts use: with all of the lead left, and with none.
const HASTE: (f64, f64) = (1.5, 4.0);
/// The longest time that the room is said to last.
const LONGEST: f64 = 60.0;
const SAMPLE: Duration = Duration::from_millis(250);

/// Segments that clients' writes fill each second. Allocations would be a poor guide: they come in
/// lumps and rise with the cleaner's own work, so a long lead would feed on itself.
#[derive(Debug)]
pub(super) struct Demand {
    /// When, and the bytes and the records stored by then.
    sampled: (Awake, [u64; 2]),
    pub rate: f64,
    /// The records that those are.
    pub records: f64,
    /// The most victims that have lately been on their way through the queue.
    longest_queue: f64,
}

impl Demand {
    pub fn new(view: View) -> Self {
        Self { sampled: (view.awake, [u64::MAX; 2]), rate: 0.0, records: 0.0, longest_queue: 0.0 }
    }

    pub fn sample(&mut self, view: View, totals: &Counters, queued: usize) {
        let (at, before) = self.sampled;
        self.longest_queue = self.longest_queue.max(queued as f64);
        if view.awake - at >= SAMPLE {
            let stored = [totals.stored_bytes, totals.records.saturating_sub(totals.relocations)];
            self.sampled = (view.awake, stored);
            let [bytes, records] = [0, 1].map(|nth| {
                stored[nth].saturating_sub(before[nth]) as f64 / (view.awake - at).as_secs_f64()
            });
            // Each rises at once, and falls slowly. Puts that wait for room are still to come.
            let fall = if view.map.globals.space == Space::Tight { 0.0 } else { 0.3 };
            let follow = |old: f64, new: f64| new.max(old + (new - old) * fall);
            self.rate =
                follow(self.rate, bytes / f64::from(view.map.settings.segment_bytes.max(1)));
            self.records = follow(self.records, records);
            self.longest_queue *= QUEUE_MEMORY;
        }
    }

    /// The room that is filled while a victim of this density waits in the queue. A slow steward makes that longer.
    pub fn queued(&self, cleaning: Cleaning, density: f64) -> f64 {
        let usual =
            self.rate / (1.0 - density) * cleaning.usual_pass().as_secs_f64() * QUEUED_PASSES;
        usual.min(self.rate * LEAD_SECONDS).max(self.longest_queue)
    }

    /// For how many milliseconds the headroom lasts, if this share of each victim has to be moved.
    pub fn lasts(&self, supply: Supply, density: f64) -> u32 {
        let seconds = supply.headroom() as f64 * (1.0 - density) / self.rate.max(f64::EPSILON);
        (seconds.min(LONGEST) * 1000.0) as u32
    }
}

/// Levels of free space, in segments.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Marks {
    /// What will be free once the queue is done.
    pub free: f64,
    /// Repair uses no space below this.
    pub floor: f64,
    /// Below this, victims are queued.
    pub low: f64,
    /// The most that cleaning should gain in a second, and with one batch while puts wait.
    pub pace: f64,
    pub batch: f64,
    /// The most live data that the queue may have, and the most that repair may bring it to.
    pub budget: f64,
    pub repair_budget: f64,
}

/// What the marks depend on beside the supply and the demand.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outlook {
    /// The segments above the reserve that are live, and that are dead or free.
    pub live: f64,
    pub garbage: f64,
    /// The share of the pool that one failure may take, unless a repair is using the room for that.
    pub at_risk: Option<f64>,
    /// The room that the queue takes at any time.
    pub queued: f64,
    /// The room that its relocations have taken so far.
    pub moved: f64,
}

impl Marks {
    pub fn new(
        supply: Supply,
        demand: &Demand,
        Outlook { live, garbage, at_risk, queued, moved }: Outlook,
    ) -> Self {
        let [free, capacity, reserve, deep, headroom] =
            [supply.free, supply.capacity, supply.reserve, supply.deep, supply.headroom()]
                .map(|count| count as f64);
        let [least, most] = LEAD_SHARES.map(|share| share * capacity);
        let lead = (demand.rate * LEAD_SECONDS).clamp(least, most).max(1.0);
        // A failure takes its share of the reserve, and stewards replace their open segments. That is much of a small pool.
        let for_failover = (reserve + demand.rate * FAILOVER_SECONDS).min(most);
        // With a failure's share free, its repair waits for no cleaning, and victims are no denser after it than before.
        // The repair leaves only what it takes for each steward to open a segment.
        let for_loss = capacity * at_risk.unwrap_or(0.0);
        let cushion = at_risk.map_or(reserve / 2.0, |_| for_failover + for_loss);
        let floor = (lead + queued).max(reserve / 3.0).min(capacity / REPAIR_SHARE as f64).max(1.0);
        let affordable = (garbage * FREE_SHARE).max(garbage + live - live / SPARSE);
        let head_start = (cushion.max(lead) + queued.min(most)).min(for_loss.max(2.0 * most));
        let head_start = head_start.min(affordable);
        // Whatever it costs, puts need their lead beside the queue's room, and twins some room above their floor.
        let needed = lead.max(if at_risk.is_none() { floor + reserve / 8.0 } else { 0.0 });
        let head_start = head_start.max(needed + queued.min(lead));
        // A victim gives back more than it takes, so any may have the last free segment. Even with
        // nothing to allocate, the members' open segments have some room.
        let least = if free > 0.0 { (free.min(deep) / 4.0).max(1.0) } else { 0.25 };
        let room = ((free.min(reserve) - deep) / 2.0).max(least);
        let [budget, repair_budget] = [MOVED_SHARE, REPAIRED_SHARE]
            .map(|share| ((headroom + moved).min(most) * share).max(room));
        let pace = demand.rate * (HASTE.1 - (HASTE.1 - HASTE.0) * (headroom / lead).min(1.0));
        let batch = lead.min(headroom.max(reserve - deep)).max(1.0);
        let (floor, low) = (reserve + floor, reserve + head_start);
        Self { free: supply.soon_free as f64, floor, low, pace, batch, budget, repair_budget }
    }
}
