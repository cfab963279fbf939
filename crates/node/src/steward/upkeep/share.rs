//! Bounds the relocations under way by what the pool's links are seen to carry.
//!
//! A relocation goes ahead of clients' writes once it has begun, so this bound is what clients wait behind.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;

use crate::channel::window::Window;

/// The window is at least what clients lately stored in as long a time, within these bounds. Slow round trips
/// must not starve the cleaning that their writes call for, and yet slow links must get no burst. A quarter
/// of the upper bound leaves most of the log's smallest window to clients.
const LEAST: (usize, usize) = (48 << 10, 128 << 10);
/// For how long the links count as full. It spans many round trips, so that upkeep does not take back
/// each gap that it has left.
const MEMORY: Duration = Duration::from_millis(250);
/// The window stops growing once a relocation takes twice its span, even if the pool is only far away. So
/// cleaning that is needed may also have what its pace moves during a relocation, within these multiples
/// of what clients store.
const OUTRUN: (usize, usize) = (2, 6);
/// A pass ends with its last relocation, and a review that may just have missed that.
const LAG_TRIPS: u32 = 2;
/// The longest time that a relocation counts for there.
const LONGEST_TRIP: Duration = Duration::from_millis(250);
const SPAN_MILLIS: u64 = 50;

#[derive(Default)]
pub struct Share {
    window: Window<SPAN_MILLIS>,
    clients: Window<SPAN_MILLIS>,
    /// How long relocations have lately taken.
    trip: Duration,
    /// The bytes that the free space calls for in a span.
    needed: usize,
    /// For each group of relocations under way, the oldest first: how many had begun with it, its size, and when it began.
    begun: VecDeque<(usize, usize, Moment)>,
    count: usize,
    full_until: Moment,
}

impl Share {
    /// Takes in what clients have stored since the last call.
    pub fn follow(&mut self, bytes: usize, now: Moment) {
        self.clients.sent(bytes);
        self.clients.answered(bytes, now, now);
    }

    pub fn needs(&mut self, bytes_per_second: f64) {
        self.needed = (bytes_per_second * SPAN_MILLIS as f64 / 1000.0) as usize;
    }

    /// How much longer a pass takes to end than to begin its relocations.
    pub fn lag(&self) -> Duration {
        self.trip * LAG_TRIPS
    }

    pub fn begin(&mut self, count: usize, bytes: u32, now: Moment) {
        self.window.sent(bytes as usize);
        self.count += count;
        self.begun.push_back((self.count, bytes as usize, now));
    }

    /// Takes all but the newest `under_way` as ended. They end in about the order in which they began.
    pub fn keep(&mut self, under_way: usize, now: Moment) {
        while let Some((_, bytes, began)) =
            self.begun.pop_front_if(|(count, ..)| *count + under_way <= self.count)
        {
            self.window.answered(bytes, began, now);
            self.trip = (self.trip * 7 + LONGEST_TRIP.min(now - began)) / 8;
        }
    }

    /// Takes note that requests wait for the links.
    pub fn give_way(&mut self, now: Moment) {
        self.full_until = now + MEMORY;
    }

    /// Whether another may begin. It `is_needed` if the free space would not last without it.
    pub fn has_room(&self, is_needed: bool, now: Moment) -> bool {
        let least = self.clients.size(LEAST.0).min(LEAST.1);
        let window = self.window.size(least);
        let clients = self.clients.size(0);
        let pace = self.needed.clamp(OUTRUN.0 * clients, OUTRUN.1 * clients);
        let beside = pace * self.trip.as_millis() as usize / SPAN_MILLIS as usize;
        self.window.in_flight()
            < match (now < self.full_until, is_needed) {
                (false, true) => (4 * window).max(beside),
                (false, false) => window.max(2 * least),
                (true, true) => (window / 2).max(beside),
                (true, false) => window / 4,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MB that are moved a second over six trips of 150 ms, beside clients that store 10.
    fn moved(needed: Option<usize>, links_are_full: bool) -> usize {
        let (mut share, mut under_way, mut groups) = (Share::default(), VecDeque::new(), 0);
        share.needs(needed.unwrap_or(0) as f64 * 1e6);
        for millis in 0..3000 {
            let now = Moment(millis * 1_000_000);
            share.follow(10_000, now);
            if links_are_full {
                share.give_way(now);
            }
            under_way.retain(|began| began + 150 > millis);
            share.keep(under_way.len(), now);
            // The pace would allow 30 MB a second more than is needed.
            let most = under_way.len() + 3 + needed.unwrap_or(0) / 10;
            while under_way.len() < most && share.has_room(needed.is_some(), now) {
                share.begin(1, 10_000, now);
                under_way.push_back(millis);
                groups += usize::from(millis >= 2100);
            }
        }
        (groups + 45) / 90
    }

    #[test]
    fn needed_cleaning_keeps_up_with_clients_in_a_distant_pool() {
        assert!([false, true].into_iter().all(|full| (19..=22).contains(&moved(Some(0), full))));
        assert!((38..=42).contains(&moved(Some(40), true)));
        assert!((57..=63).contains(&moved(Some(80), true)));
        assert!(moved(None, false) <= 2 && moved(None, true) == 0);
    }
}
