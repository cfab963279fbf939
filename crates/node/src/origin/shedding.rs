//! Turns whole batches away while the cluster is overloaded, so that the others end in time.
//!
//! Queues at stewards and memory servers are first come, first served. If they were left to grow, every
//! batch would be late, and all the work done for it wasted. So once they have taken a good part of the
//! callers' time for a while, the origin keeps a *window* on its lookups under way, which shrinks until
//! the queues are short again.
//!
//! Only replies are timed. A steward that has stopped sends none, so it makes nobody lose the answers
//! of the others.

use std::time::Duration;

use hotshard_format::time::Moment;

/// Queues may take one part in this many of a batch's time, and at least as long as a busy thread's turn.
const PARTS: f64 = 3.0;
const LEAST_TARGET: Duration = Duration::from_millis(1);
/// Queues that are too long for less than this are a hiccup, which passes by itself.
const PERSISTENCE: Duration = Duration::from_millis(30);
/// The window is dropped when it has turned nothing away for this long.
const CALM: Duration = Duration::from_millis(100);
/// One step leaves at least this much of the window, and never less than a few batches.
const LEAST_KEPT: f64 = 0.75;
const LEAST_WINDOW: usize = 64;
/// So many lookups are less work than the least target, for all who serve them together. Refusing them relieves nobody.
const HARMLESS: usize = 256;
/// A batch with this many times the usual time can wait for the queues.
const UNHURRIED: f64 = 4.0;
/// Averages are over about this many batches.
const RECENT: f64 = 64.0;

#[derive(Debug, Default)]
pub struct Shedding {
    /// One over the time that recent batches were given, on average. The hurried ones decide it.
    haste: f64,
    stepped: Moment,
    /// At that step.
    queueing: Duration,
    too_long_since: Option<Moment>,
    limit: Option<Limit>,
}

#[derive(Debug)]
struct Limit {
    window: usize,
    /// That of the batches for whose sake it began.
    haste: f64,
    last_refusal: Moment,
    /// The most that was under way since the last step, when a batch came that need not fit the window.
    bypassed: usize,
}

impl Shedding {
    pub fn is_on(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether to take a batch that has this much time, with this many lookups `under_way`.
    #[inline]
    pub fn takes_batch(&mut self, within: Duration, under_way: usize, now: Moment) -> bool {
        let haste = within.max(LEAST_TARGET).as_secs_f64().recip();
        self.haste += (haste - self.haste) / RECENT;
        let Some(limit) = &mut self.limit else { return true };
        let is_hurried = haste * UNHURRIED >= self.haste.max(limit.haste);
        if !is_hurried {
            limit.bypassed = limit.bypassed.max(under_way);
            return true;
        }
        let takes = under_way < limit.window.max(HARMLESS);
        if !takes {
            limit.last_refusal = now;
        }
        takes
    }

    /// Adjusts the window, if the last change has had time to show. `queueing` gives the time that
    /// a lookup now spends in queues.
    pub fn watch(&mut self, queueing: impl FnOnce() -> Duration, under_way: usize, now: Moment) {
        self.limit.take_if(|limit| now - limit.last_refusal >= CALM);
        let Ok(target) = Duration::try_from_secs_f64((self.haste * PARTS).recip()) else { return };
        let target = target.max(LEAST_TARGET);
        if now - self.stepped < target {
            return;
        }
        // A pause of this whole process does not count towards the queues' persistence.
        if now - std::mem::replace(&mut self.stepped, now) >= CALM {
            self.too_long_since = None;
        }
        let queueing = queueing();
        let before = std::mem::replace(&mut self.queueing, queueing);
        let bypassed = self.limit.as_mut().map_or(0, |limit| std::mem::take(&mut limit.bypassed));
        if queueing <= target {
            self.too_long_since = None;
            if let Some(limit) = &mut self.limit {
                // The queues have borne that much, and a smaller window would shut the hurried out.
                limit.window = limit.window.max(bypassed);
                limit.window += limit.window / 16;
            }
        } else if queueing < before || queueing == before && !self.is_on() {
            // The queues are draining, after the last step or after a stall.
        } else if now - *self.too_long_since.get_or_insert(now) >= PERSISTENCE || self.is_on() {
            let first =
                Limit { window: under_way, haste: self.haste, last_refusal: now, bypassed: 0 };
            let limit = self.limit.get_or_insert(first);
            let kept = target.div_duration_f64(queueing).sqrt().max(LEAST_KEPT);
            limit.window = LEAST_WINDOW.max((limit.window as f64 * kept) as usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const BATCH: usize = 20;
    const TIME: Duration = Duration::from_millis(12);

    /// For each millisecond, so many batches arrive, and a queue serves so many batches.
    /// Returns the batches that were on time and refused.
    fn run(shedding: &mut Shedding, steps: impl Iterator<Item = (usize, usize)>) -> [usize; 2] {
        let (mut queue, mut delay, mut counts) = (VecDeque::new(), Duration::ZERO, [0; 2]);
        for (millis, (offered, served)) in (1..).zip(steps) {
            let now = Moment::default() + Duration::from_millis(millis);
            for _ in 0..offered {
                match shedding.takes_batch(TIME, queue.len() * BATCH, now) {
                    true => queue.push_back(now),
                    false => counts[1] += 1,
                }
            }
            shedding.watch(|| delay, queue.len() * BATCH, now);
            for arrived in queue.drain(..served.min(queue.len())) {
                delay = now - arrived;
                counts[0] += usize::from(delay <= TIME);
            }
        }
        counts
    }

    #[test]
    fn twice_the_capacity_leaves_most_of_it_on_time() {
        let [on_time, _] = run(&mut Shedding::default(), (0..2000).map(|_| (20, 10)));
        assert!(on_time >= 18_000, "{on_time}");
    }

    #[test]
    fn a_hiccup_turns_nothing_away() {
        let steps = (0..1000).map(|millis| (5, if millis % 200 < 10 { 0 } else { 10 }));
        let [_, refused] = run(&mut Shedding::default(), steps);
        assert_eq!(refused, 0);
    }

    #[test]
    fn the_wake_of_a_pause_turns_nothing_away() {
        let mut shedding = Shedding::default();
        // The average of the round trips takes a while to forget the one that spans the pause.
        for millis in (1..100).chain(250..400) {
            let now = Moment::default() + Duration::from_millis(millis);
            assert!(shedding.takes_batch(Duration::from_millis(2), 300, now));
            let queueing = if millis < 100 { millis / 95 * 3000 } else { (400 - millis) / 2 * 100 };
            shedding.watch(|| Duration::from_micros(queueing), 300, now);
        }
    }

    #[test]
    fn a_node_with_few_lookups_refuses_none_however_long_the_queues() {
        let mut shedding = Shedding::default();
        for millis in 1..500 {
            let now = Moment::default() + Duration::from_millis(millis);
            assert!(shedding.takes_batch(TIME, 10 * BATCH, now));
            shedding.watch(|| Duration::from_millis(millis), 10 * BATCH, now);
        }
    }

    #[test]
    fn the_window_goes_soon_after_the_excess() {
        let mut shedding = Shedding::default();
        run(&mut shedding, (0..1300).map(|millis| (if millis < 1000 { 20 } else { 8 }, 10)));
        assert!(!shedding.is_on());
    }

    #[test]
    fn batches_that_can_wait_do_not_keep_the_others_out_once_the_queues_are_short() {
        let mut shedding = Shedding::default();
        run(&mut shedding, (0..500).map(|_| (20, 10)));
        let refusals = (500..1500).filter(|&millis| {
            let now = Moment::default() + Duration::from_millis(millis);
            (0..4).for_each(|_| _ = shedding.takes_batch(150 * TIME, 4000, now));
            shedding.watch(|| Duration::ZERO, 4000, now);
            millis % 12 == 0 && !shedding.takes_batch(TIME, 4000, now)
        });
        assert!(refusals.count() <= 2);
    }

    #[test]
    fn a_batch_that_can_wait_is_taken() {
        let mut shedding = Shedding::default();
        run(&mut shedding, (0..500).map(|_| (20, 10)));
        let takes = [TIME, 100 * TIME].map(|time| shedding.takes_batch(time, 9999, Moment(0)));
        assert_eq!(takes, [false, true]);
    }
}
