//! The batches that have keys yet to be asked for.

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
/// A batch is refused if it would wait for this long, or for a quarter of its time, or behind this many keys.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
const MOST_KEYS: usize = 1 << 19;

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
    pub is_blocked: bool,
}

impl Line {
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
}

impl Waiting {
    pub fn hold_back(&mut self, holds: bool) {
        self.is_held_back = holds;
        for line in [&mut self.shallow, &mut self.deep] {
            line.is_blocked |= holds;
        }
    }

    /// The line for a batch, unless that is too long.
    #[inline]
    pub fn line_for(&mut self, lookups: &Lookups, now: Moment, by: Moment) -> Option<&mut Line> {
        let line = if lookups.depth() > SHALLOW {
            &mut self.deep
        } else {
            self.sliced_until = now + SLICE.0;
            &mut self.shallow
        };
        let came = line.first.map(|(_, came)| came).or(line.batches.front().map(|it| it.came));
        let waited = now - came.unwrap_or(now);
        let is_slow = line.is_blocked && waited > LONGEST_WAIT.min((by - now) / 4);
        (!is_slow && line.keys < MOST_KEYS).then_some(line)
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
        let window = if self.is_held_back { 0 } else { window };
        self.shallow.len() > 0 && bytes < window || self.deep.len() > 0 && bytes < window / 2
    }

    pub fn len(&self) -> usize {
        self.shallow.len() + self.deep.len()
    }
}
