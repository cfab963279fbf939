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

#[derive(Default)]
pub struct Share {
    window: Window<50>,
    clients: Window<50>,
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
        self.window.in_flight()
            < match (now < self.full_until, is_needed) {
                (false, true) => 4 * window,
                (false, false) => window.max(2 * least),
                (true, true) => window / 2,
                (true, false) => window / 4,
            }
    }
}
