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

#[derive(Default)]
pub(crate) struct Line {
    /// Each by its place, with when it came.
    pub batches: VecDeque<(u32, Moment)>,
    pub keys: usize,
    /// The last round left some of them for want of room.
    pub is_blocked: bool,
}

#[derive(Default)]
pub(crate) struct Waiting {
    pub shallow: Line,
    pub deep: Line,
    sliced_until: Moment,
}

impl Waiting {
    /// The line for a batch, unless that is too long.
    #[inline]
    pub fn line_for(&mut self, lookups: &Lookups, now: Moment, by: Moment) -> Option<&mut Line> {
        let line = if lookups.depth() > SHALLOW {
            &mut self.deep
        } else {
            self.sliced_until = now + SLICE.0;
            &mut self.shallow
        };
        let waited = line.batches.front().map_or(Duration::ZERO, |(_, came)| now - *came);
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
        let most = ROUND.0 / if yields { ROUND.1 } else { 1 };
        let slice = if now < self.sliced_until { most / SLICE.1 } else { most };
        [(&mut self.shallow, most, window), (&mut self.deep, slice, window / 2)]
    }

    /// Whether a round would take any key, with so many bytes under way.
    pub fn can_start(&self, bytes: usize, window: usize) -> bool {
        !self.shallow.batches.is_empty() && bytes < window
            || !self.deep.batches.is_empty() && bytes < window / 2
    }

    pub fn len(&self) -> usize {
        self.shallow.batches.len() + self.deep.batches.len()
    }
}
