//! When the keys that expire soonest are due, so that they are deleted before a reader finds them.
//!
//! A timer is only a hint to look at a key. One too many costs a read, and one too few a walk.

use std::collections::BTreeSet;

use hotshard_format::Fingerprint;
use hotshard_format::time::UnixMillis;

/// What a timer takes in a tree whose nodes are half full.
const BYTES: u64 = 32;
/// Timers take at most this part of the node's memory, and are within these numbers.
const PART_OF_MEMORY: u64 = 16;
const COUNTS: (u64, u64) = (8, 1 << 22);

#[derive(Default)]
pub struct Timers {
    due: BTreeSet<(UnixMillis, Fingerprint)>,
    /// The earliest of those that there was no room for.
    dropped_from: Option<UnixMillis>,
    /// How many records with an expiry time were written since this was last taken.
    pub written: u64,
}

impl Timers {
    pub fn bytes(&self) -> u64 {
        self.due.len() as u64 * BYTES
    }

    /// With no room in a node of this `memory`, the latest timer is dropped.
    pub fn set(&mut self, at: UnixMillis, of: Fingerprint, memory: u64) {
        let most = (memory / PART_OF_MEMORY / BYTES).clamp(COUNTS.0, COUNTS.1);
        self.due.insert((at, of));
        if self.due.len() as u64 > most {
            let dropped = self.due.pop_last().map(|(at, _)| at);
            self.dropped_from = self.dropped_from.into_iter().chain(dropped).min();
        }
    }

    pub fn cancel(&mut self, at: UnixMillis, of: Fingerprint) {
        self.due.remove(&(at, of));
    }

    pub fn first(&self) -> Option<(UnixMillis, Fingerprint)> {
        self.due.first().copied()
    }

    /// Whether a timer that was dropped would be due by `time`. If so, the caller must search for them all.
    pub fn take_dropped(&mut self, time: UnixMillis) -> bool {
        self.dropped_from.take_if(|from| *from <= time).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_soonest_are_kept_and_the_rest_are_searched_for_in_time() {
        let mut timers = Timers::default();
        for at in (1..=20).rev().chain(1..=20) {
            timers.set(UnixMillis(at), Fingerprint(at), 0);
        }
        timers.cancel(UnixMillis(1), Fingerprint(1));
        assert_eq!((timers.first().unwrap().0, timers.bytes()), (UnixMillis(2), 7 * BYTES));
        let searches = [8, 9, 9].map(|time| timers.take_dropped(UnixMillis(time)));
        assert_eq!(searches, [false, true, false]);
    }
}
