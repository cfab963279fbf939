//! Bounds the relocations under way by what the pool's links are seen to carry.
//!
//! A relocation goes ahead of clients' writes once it has begun, so this bound is what clients wait behind.

use std::collections::VecDeque;
use std::time::Duration;

use hotshard_format::time::Moment;

use crate::channel::window::Window;

/// The smallest window. A quarter of it leaves most of the log's smallest window to clients.
const LEAST: usize = 128 << 10;
/// For how long the links count as full. It spans many round trips, so that upkeep does not take back
/// each gap that it has left.
const MEMORY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Share {
    window: Window<50>,
    /// The size of each relocation under way and when it began, the oldest first.
    begun: VecDeque<(usize, Moment)>,
    full_until: Moment,
}

impl Share {
    pub fn begin(&mut self, bytes: u32, now: Moment) {
        self.window.sent(bytes as usize);
        self.begun.push_back((bytes as usize, now));
    }

    /// Takes all but the newest `under_way` as ended. They end in about the order in which they began.
    pub fn keep(&mut self, under_way: usize, now: Moment) {
        for (bytes, began) in self.begun.drain(..self.begun.len().saturating_sub(under_way)) {
            self.window.answered(bytes, began, now);
        }
    }

    /// Takes note that requests wait for the links.
    pub fn give_way(&mut self, now: Moment) {
        self.full_until = now + MEMORY;
    }

    /// Whether another may begin. It `is_needed` if the free space would not last without it.
    pub fn has_room(&self, is_needed: bool, now: Moment) -> bool {
        let window = self.window.size(LEAST);
        self.window.in_flight()
            < match (now < self.full_until, is_needed) {
                (false, true) => 4 * window,
                (false, false) => window.max(2 * LEAST),
                (true, true) => window / 2,
                (true, false) => window / 4,
            }
    }
}
