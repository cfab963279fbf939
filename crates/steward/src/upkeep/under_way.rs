//! The relocations that have begun and are not yet in all tables.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;

/// A pass ends with its last relocation, and a review that may just have missed that.
const LAG_TRIPS: u32 = 2;
/// The longest time that a relocation counts for there.
const LONGEST_TRIP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct UnderWay {
    pub bytes: usize,
    /// How long relocations have lately taken.
    trip: Duration,
    /// For each group, the oldest first: how many had begun with it, its size, and when it began.
    begun: VecDeque<(usize, usize, Moment)>,
    count: usize,
}

impl UnderWay {
    /// How much longer a pass takes to end than to begin its relocations.
    pub fn lag(&self) -> Duration {
        self.trip * LAG_TRIPS
    }

    pub fn begin(&mut self, count: usize, bytes: u32, now: Moment) {
        (self.count, self.bytes) = (self.count + count, self.bytes + bytes as usize);
        self.begun.push_back((self.count, bytes as usize, now));
    }

    /// Takes all but the newest `left` as ended. They end in about the order in which they began.
    pub fn keep(&mut self, left: usize, now: Moment) {
        while let Some((_, bytes, began)) = self.begun.pop_front_if(|it| it.0 + left <= self.count)
        {
            self.bytes -= bytes;
            self.trip = (self.trip * 7 + LONGEST_TRIP.min(now - began)) / 8;
        }
    }
}
