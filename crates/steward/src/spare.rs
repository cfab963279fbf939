//! How much bulk work a steward can do beside its live requests without making them late.
//!
//! Most lookups pass no steward, so each node says in its frames whether its callers are making any.

use std::time::Duration;

use hotshard_context::background::BUSY;
use hotshard_format::time::{ASK_EVERY, Moment};

/// Live requests are counted in spans of this length.
const SPAN: Duration = Duration::from_millis(100);
/// Fewer keys in a span are probes or someone at a prompt, which no bulk job should slow down for.
const LEAST_LOOKUPS: usize = 8;
/// Writes a second: while the node and the pool have nothing else to do, and however busy they are.
const RATES: (f64, f64) = (100_000.0, 1000.0);
/// Nothing is to spare once requests queue for this long in the pool.
const QUEUEING: Duration = Duration::from_millis(1);
/// Between machines, round trips waver by several times their least with no queue at all.
const DISTANCES: u32 = 4;
/// The time over which those two are averaged.
const SMOOTHING: Duration = Duration::from_millis(50);

/// A reading of the node's totals.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub now: Moment,
    pub busy_micros: u64,
    pub live_writes: u64,
    pub queueing: Duration,
    /// The pool's round trip with no queue.
    pub distance: Duration,
}

#[derive(Default)]
pub struct Spare {
    last: Reading,
    /// The greater of the two shares that are used, of [`BUSY`] and of [`QUEUEING`].
    strain: f64,
    /// When the present run of live writes began, and when its last one came.
    writing: (Moment, Moment),
    writes_until: Moment,
    /// The keys that this node's callers have looked up in the span that ends then.
    looked_up: (usize, Moment),
    own_lookups_until: Moment,
    lookups_until: Moment,
}

impl Spare {
    /// Takes note that this node's callers look up so many keys.
    #[inline]
    pub fn look_up(&mut self, keys: usize, now: Moment) {
        if now >= self.looked_up.1 {
            self.looked_up = (0, now + SPAN);
        }
        self.looked_up.0 += keys;
        if self.looked_up.0 >= LEAST_LOOKUPS {
            self.own_lookups_until = now + ASK_EVERY;
        }
    }

    /// What to say in frames.
    pub fn looks_up(&self, now: Moment) -> bool {
        now < self.own_lookups_until
    }

    /// Takes note of a frame that says so.
    #[inline]
    pub fn hear_of_lookups(&mut self, now: Moment) {
        self.lookups_until = now + 2 * ASK_EVERY;
    }

    /// Whether bulk work must leave time unused. Live writes only need to go first.
    pub fn has_lookups(&self) -> bool {
        self.last.now < self.lookups_until
    }

    /// Whether it has anything to yield to.
    #[inline]
    pub fn has_live(&self) -> bool {
        self.has_lookups() || self.last.now < self.writes_until
    }

    pub fn follow(&mut self, reading: Reading) {
        let (before, now) = (std::mem::replace(&mut self.last, reading), reading.now);
        let passed = (now - before.now).as_secs_f64().max(1e-6);
        let busy = (reading.busy_micros - before.busy_micros) as f64 / 1e6 / passed;
        let queueing =
            reading.queueing.div_duration_f64(QUEUEING.max(DISTANCES * reading.distance));
        let strain = (busy.min(1.0) / BUSY).max(queueing);
        self.strain +=
            (strain.min(2.0) - self.strain) * passed / (passed + SMOOTHING.as_secs_f64());
        if reading.live_writes > before.live_writes {
            let (began, last) = self.writing;
            self.writing = (if now - last > SPAN { now } else { began }, now);
        }
        // A bulk job's first writes pass for live ones, so writes count only if they keep coming.
        let keep_coming = self.writing.1 == now && now - self.writing.0 >= SPAN;
        if keep_coming {
            self.writes_until = now + 2 * SPAN;
        }
    }

    /// The writes a second that bulk work may have, or `None` if there is nobody to yield to.
    pub fn rate(&self) -> Option<u64> {
        // Latency rises ever faster with the strain, so the rate falls faster than in proportion.
        let rate = RATES.0 * (1.0 - self.strain).max(0.0).powi(2);
        self.has_live().then_some(rate.max(RATES.1) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate after a second in which each review has `step` change the totals.
    fn rate(step: impl Fn(u64, &mut Reading)) -> Option<u64> {
        let (mut spare, mut reading) = (Spare::default(), Reading::default());
        for review in 1..=100 {
            reading.now = Moment((1000 + review * 10) * 1_000_000);
            step(review, &mut reading);
            spare.follow(reading);
        }
        spare.rate()
    }

    #[test]
    fn bulk_work_yields_only_to_writes_that_keep_coming() {
        assert_eq!(rate(|_, it| it.busy_micros += 10_000), None);
        assert_eq!(rate(|review, it| it.live_writes += u64::from(review == 99) * 64), None);
        assert!(rate(|review, it| it.live_writes += u64::from(review % 5 == 0)).is_some());
    }

    #[test]
    fn it_yields_to_one_auction_on_any_node_but_not_to_probes() {
        let at = |millis| Moment::default() + Duration::from_millis(millis);
        let (mut bidder, mut steward) = (Spare::default(), Spare::default());
        for now in (0..1000).step_by(25).map(at) {
            bidder.look_up(1, now);
            assert!(!bidder.looks_up(now));
        }
        bidder.look_up(20, at(1000));
        assert!(bidder.looks_up(at(1099)) && !bidder.looks_up(at(1100)));
        steward.hear_of_lookups(at(1099));
        let yields = [1200, 1300].map(|millis| {
            steward.follow(Reading { now: at(millis), ..Reading::default() });
            steward.has_lookups() && steward.rate().is_some()
        });
        assert_eq!(yields, [true, false]);
    }

    #[test]
    fn the_jitter_of_a_long_path_leaves_bulk_work_its_time() {
        let step = |_, it: &mut Reading| {
            it.live_writes += 1;
            (it.distance, it.queueing) = (Duration::from_millis(1), Duration::from_millis(2));
        };
        assert!(rate(step).unwrap() > 20 * RATES.1 as u64);
    }

    #[test]
    fn a_busy_node_or_a_queue_in_the_pool_leaves_less_but_never_nothing() {
        let with = |busy: u64, queueing: u64| {
            let step = |_, it: &mut Reading| {
                (it.live_writes, it.busy_micros) =
                    (it.live_writes + 1, it.busy_micros + busy * 100);
                it.queueing = Duration::from_micros(queueing);
            };
            rate(step).unwrap()
        };
        assert!(with(0, 0) > with(30, 0) && with(30, 0) > with(30, 600));
        assert_eq!([with(100, 0), with(0, 5000)], [RATES.1 as u64; 2]);
    }
}
