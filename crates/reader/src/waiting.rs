//! The batches that have keys yet to be asked for. These lines are a node's own queue, and the only sign of its load.
//!
//! Windows keep the queues in the pool short, so an excess gathers here, where a whole batch can be refused before it has
//! cost anything. A line takes up a burst. Once it has stood for an interval and overflowed, it keeps to a target, as in CoDel.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;

use crate::Lookups;

/// A caller with more lookups than this under way queues apart, so as not to hold up those who ask for little.
pub const SHALLOW: usize = 256;
/// For this long after a shallow batch, a round takes this many times fewer keys of deep ones.
const SLICE: (Duration, usize) = (Duration::from_secs(1), 2);
/// The most keys that begin in one round, so that a turn takes a few milliseconds however many wait. While the
/// host has other work left over, they are this many times fewer.
const ROUND: (usize, usize) = (2048, 4);
/// A batch is refused if it would wait for a quarter of its time, or for longer than a burst may take, or behind this many keys.
const PARTS: u32 = 4;
const LONGEST_WAIT: Duration = Duration::from_millis(250);
const MOST_KEYS: usize = 1 << 19;
/// A line *stands* once rounds have left keys in it for this long, with no break as long as the second. That outlasts the
/// backlog of any pause that leaves a node its lease.
const INTERVAL: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(20));
/// The wait that is left to shallow batches while such a line refuses this share of them. A line that refuses none may be
/// only the callers that wait for their answers, as those of deep batches do.
const TARGET: (Duration, f32) = (Duration::from_millis(100), 0.01);
/// Means are over about so many batches, and so many rounds.
const RECENT: (f32, f32) = (256.0, 16.0);

/// A batch none of whose keys has begun. It is small, since a line may be far longer than the processor's caches.
pub(crate) struct Waiter {
    pub ticket: u64,
    pub came: Moment,
    pub deadline: Moment,
    pub lookups: Lookups,
}

#[derive(Default)]
pub(crate) struct Line {
    /// The place of a batch that has begun in part, and when it came. It is ahead of the others.
    pub first: Option<(u32, Moment)>,
    pub batches: VecDeque<Waiter>,
    pub keys: usize,
    /// The last round left some of them for want of room.
    is_blocked: bool,
    /// The first and the last round of late that did so.
    blocked: (Moment, Moment),
    /// The keys that such a round has lately begun, and the seconds since the one before.
    drain: (f32, f32),
    /// The most keys that the last round could take, unless the window stopped it.
    pub quota: Option<usize>,
}

impl Line {
    /// Takes note of a round that has `begun` so many of its keys.
    pub fn end_round(&mut self, begun: usize, now: Moment) {
        let was_blocked = std::mem::replace(&mut self.is_blocked, self.keys > 0);
        let (since, last) = self.blocked;
        if was_blocked {
            let (keys, seconds) = &mut self.drain;
            *keys += (begun as f32 - *keys) / RECENT.1;
            *seconds += ((now - last).as_secs_f32() - *seconds) / RECENT.1;
        }
        if self.is_blocked || was_blocked {
            self.blocked = (if was_blocked || now - last < INTERVAL.1 { since } else { now }, now);
        }
    }

    #[inline]
    fn stands(&self, now: Moment) -> bool {
        let (since, last) = self.blocked;
        last - since >= INTERVAL.0 && (self.is_blocked || now - last < INTERVAL.1)
    }

    /// Whether a batch that joins now would wait for longer.
    #[inline]
    fn is_longer_than(&self, limit: Duration, now: Moment) -> bool {
        if self.stands(now) {
            // The first batch shows a wait only once it is over, so going by that would make refusals come in waves.
            return self.keys as f32 * self.drain.1 > limit.as_secs_f32() * self.drain.0;
        }
        let came = self.first.map(|(_, came)| came).or(self.batches.front().map(|it| it.came));
        self.is_blocked && now - came.unwrap_or(now) > limit
    }

    #[inline]
    fn fills_round(&self) -> bool {
        self.quota.is_some_and(|quota| self.keys >= quota)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.batches.len() + usize::from(self.first.is_some())
    }

    /// Takes out the waiters whose time is up, and returns the next deadline.
    pub fn end_late(&mut self, now: Moment, mut end: impl FnMut(Waiter)) -> Moment {
        if self.batches.iter().any(|it| it.deadline <= now) {
            let mut all = Vec::from(std::mem::take(&mut self.batches));
            for late in all.extract_if(.., |it| it.deadline <= now) {
                self.keys -= late.lookups.len();
                end(late);
            }
            self.batches = all.into();
        }
        self.batches.iter().map(|it| it.deadline).min().unwrap_or(Moment::NEVER)
    }
}

#[derive(Default)]
pub(crate) struct Waiting {
    pub shallow: Line,
    pub deep: Line,
    sliced_until: Moment,
    is_held_back: bool,
    /// The mean of the seconds for which shallow batches may wait.
    patience: f32,
    /// The share of them that a standing line refuses.
    refused: f32,
}

impl Waiting {
    pub fn hold_back(&mut self, holds: bool) {
        self.is_held_back = holds;
    }

    /// Takes note of the lines that no round can take from, with so many bytes under way.
    pub fn watch(&mut self, bytes: usize, window: usize, now: Moment) {
        for (line, _, window) in self.turns(now, window, false) {
            if bytes >= window {
                line.end_round(0, now);
            }
        }
    }

    /// For how long the usual batch may wait.
    pub fn patience(&self) -> Duration {
        if self.patience > 0.0 { Duration::from_secs_f32(self.patience) } else { LONGEST_WAIT }
    }

    /// The share of shallow batches that it refuses for a lasting overload.
    #[inline]
    pub fn excess(&self, now: Moment) -> f32 {
        if self.shallow.stands(now) { self.refused } else { 0.0 }
    }

    /// The line for a batch, unless that is too long.
    #[inline]
    pub fn line_for(&mut self, lookups: &Lookups, now: Moment, by: Moment) -> Option<&mut Line> {
        let limit = LONGEST_WAIT.min((by - now) / PARTS);
        if lookups.depth() > SHALLOW {
            let takes = self.deep.keys < MOST_KEYS && !self.deep.is_longer_than(limit, now);
            return takes.then_some(&mut self.deep);
        }
        let (line, stands) = (&self.shallow, self.shallow.stands(now));
        let limit = if stands && self.refused > TARGET.1 { limit.min(TARGET.0) } else { limit };
        let takes = line.keys < MOST_KEYS && !line.is_longer_than(limit, now);
        self.sliced_until = now + SLICE.0;
        self.patience += (limit.as_secs_f32() - self.patience) / RECENT.0;
        self.refused += (f32::from(stands && !takes) - self.refused) / RECENT.0;
        takes.then_some(&mut self.shallow)
    }

    /// Each line, with the most keys that a round takes from it, and the bytes under way at which it stops.
    pub fn turns(
        &mut self,
        now: Moment,
        window: usize,
        yields: bool,
    ) -> [(&mut Line, usize, usize); 2] {
        let window = if self.is_held_back { 0 } else { window };
        let most = ROUND.0 / if yields { ROUND.1 } else { 1 };
        let slice = if now < self.sliced_until { most / SLICE.1 } else { most };
        [(&mut self.shallow, most, window), (&mut self.deep, slice, window / 2)]
    }

    /// Whether a round would take any key, with so many bytes under way.
    pub fn can_start(&self, bytes: usize, window: usize) -> bool {
        self.any_open(bytes, window, |line| line.len() > 0)
    }

    /// Whether it would take as many as it may.
    pub fn fills_round(&self, bytes: usize, window: usize) -> bool {
        self.any_open(bytes, window, Line::fills_round)
    }

    fn any_open(&self, bytes: usize, window: usize, is_it: impl Fn(&Line) -> bool) -> bool {
        let window = if self.is_held_back { 0 } else { window };
        is_it(&self.shallow) && bytes < window || is_it(&self.deep) && bytes < window / 2
    }

    pub fn len(&self) -> usize {
        self.shallow.len() + self.deep.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: usize = 20;
    const MILLI: Duration = Duration::from_millis(1);

    /// Each step is a millisecond, in which so many batches come, and a round takes so many.
    /// Returns the waits of those that were taken, and the number that were refused.
    fn run(
        waiting: &mut Waiting,
        within: Duration,
        steps: impl Iterator<Item = (u64, usize, usize)>,
    ) -> (Vec<Duration>, usize) {
        let (mut waits, mut refused) = (Vec::new(), 0);
        for (millis, offered, served) in steps {
            let now = Moment::default() + MILLI * millis as u32;
            for _ in 0..offered {
                let (lookups, deadline) = (Lookups::new(), now + within);
                match waiting.line_for(&lookups, now, deadline) {
                    Some(line) => {
                        line.keys += BATCH;
                        line.batches.push_back(Waiter { ticket: 0, came: now, deadline, lookups });
                    }
                    None => refused += 1,
                }
            }
            let line = &mut waiting.shallow;
            let count = served.min(line.len());
            waits.extend(line.batches.drain(..count).map(|it| now - it.came));
            line.keys -= count * BATCH;
            line.end_round(count * BATCH, now);
        }
        (waits, refused)
    }

    #[test]
    fn twice_the_capacity_is_served_in_full_with_a_short_wait_and_the_excess_ends_with_it() {
        for (within, target) in [(12 * MILLI, 3 * MILLI), (1800 * MILLI, TARGET.0)] {
            let waiting = &mut Waiting::default();
            run(waiting, within, (0..1500).map(|millis| (millis, 20, 10)));
            for from in (1500..2500).step_by(50) {
                let (waits, _) = run(waiting, within, (from..from + 50).map(|it| (it, 20, 10)));
                assert!(waits.len() == 500 && waits.iter().all(|it| *it <= target + MILLI));
                let excess = waiting.excess(Moment::default() + MILLI * (from as u32 + 50));
                assert!((0.45..0.55).contains(&excess), "{excess}");
            }
            let (_, refused) = run(waiting, within, (2500..3000).map(|it| (it, 5, 10)));
            assert_eq!((refused, waiting.excess(Moment::default() + 3000 * MILLI)), (0, 0.0));
        }
    }

    #[test]
    fn callers_that_wait_for_their_answers_are_not_refused_for_their_number() {
        let steps = (0..3000).map(|millis| (millis, if millis == 0 { 2000 } else { 10 }, 10));
        assert_eq!(run(&mut Waiting::default(), 1800 * MILLI, steps).1, 0);
    }

    #[test]
    fn pauses_refuse_no_batch_that_can_wait_and_are_no_overload() {
        let steps = |to| (0..to).map(|millis| (millis, 5, if millis % 150 < 30 { 0 } else { 10 }));
        assert_eq!(run(&mut Waiting::default(), 200 * MILLI, steps(3000)).1, 0);
        for to in 2850..3000 {
            let waiting = &mut Waiting::default();
            run(waiting, 20 * MILLI, steps(to));
            assert_eq!(waiting.excess(Moment::default() + MILLI * to as u32), 0.0);
        }
    }
}
