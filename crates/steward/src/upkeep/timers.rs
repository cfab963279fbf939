//! When the keys that expire soonest are due, so that they are deleted before a reader finds them.
//!
//! A timer too many costs a read. One too few costs a walk, and must be noted, so that no key is overlooked.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_context::Context;
use hotshard_format::Fingerprint;
use hotshard_format::record::{Record, Role};
use hotshard_format::seen::Until;
use hotshard_format::time::{NotAhead, UnixMillis};

use crate::write::ids::forgetting_time;

/// What a timer takes in a tree whose nodes are half full.
const BYTES: u64 = 32;
/// Timers take at most this part of the node's memory, and are within these numbers.
const PART_OF_MEMORY: u64 = 16;
const COUNTS: (u64, u64) = (8, 1 << 22);
const SIZE_UNIT: u32 = 64;
/// A delete that has not begun this long after its time would keep lookups waiting for longer than a
/// raise of the time that has [passed](super::passed) does.
pub const LATE: Duration = Duration::from_millis(5);

/// When a record is to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    /// A value expires by the wall clock.
    Key(UnixMillis),
    /// A tombstone or a chunk goes with its last id.
    Ids(Until),
}

impl End {
    #[inline]
    pub fn of(record: Record<'_>) -> Option<Self> {
        record.first_expiry().map(|at| match record.role {
            Role::Value | Role::Patch => Self::Key(at),
            Role::Tombstone | Role::Chunk => Self::Ids(Until::from_expiry(at)),
        })
    }

    /// How long it is yet to take. Ids wait for news from the map, and not for a time.
    #[inline]
    pub fn left(self, ctx: &Context) -> Duration {
        match self {
            Self::Key(at) => ctx.walls.judging.until(at),
            Self::Ids(until) if until.has_come(forgetting_time(ctx)) => Duration::ZERO,
            Self::Ids(_) => Duration::MAX,
        }
    }
}

/// The timers of one kind of [`End`].
#[derive(Default)]
struct Queue {
    /// With the size of the record, in `SIZE_UNIT`s. A pooled shard's slots are not at hand to tell it.
    due: BTreeMap<(End, Fingerprint), u16>,
    /// The earliest of those that there was no room for.
    dropped_from: Option<End>,
}

#[derive(Default)]
pub struct Timers {
    queues: [Queue; 2],
    /// How many records with an expiry time were written since this was last taken, and their bytes.
    pub written: (u64, u64),
    /// The bytes of hashes that expiry has stored again since this was last taken.
    pub rewritten: u64,
    /// The expiry of a key that a lookup has found [late](LATE), since this was last taken.
    pub missed: Option<UnixMillis>,
}

impl Timers {
    pub fn bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.due.len() as u64 * BYTES).sum()
    }

    fn queue(&mut self, at: End) -> &mut Queue {
        &mut self.queues[usize::from(matches!(at, End::Ids(_)))]
    }

    /// With no room in a node of this `memory`, the latest timer of the commoner kind is dropped.
    pub fn set(&mut self, at: End, of: Fingerprint, size: u32, memory: u64) {
        let most = (memory / PART_OF_MEMORY / BYTES).clamp(COUNTS.0, COUNTS.1);
        let units = size.div_ceil(SIZE_UNIT).try_into().unwrap_or(u16::MAX);
        self.queue(at).due.insert((at, of), units);
        if self.bytes() > most * BYTES
            && let Some(queue) = self.queues.iter_mut().max_by_key(|queue| queue.due.len())
        {
            let dropped = queue.due.pop_last().map(|((at, _), _)| at);
            queue.dropped_from = queue.dropped_from.into_iter().chain(dropped).min();
        }
    }

    pub fn cancel(&mut self, at: End, of: Fingerprint) {
        self.queue(at).due.remove(&(at, of));
    }

    /// The timer that is due soonest, with the size of its record.
    pub fn first(&self, ctx: &Context) -> Option<(End, Fingerprint, u32)> {
        let firsts = self.queues.iter().filter_map(|queue| queue.due.first_key_value());
        let (&(at, of), &units) = firsts.min_by_key(|((at, _), _)| at.left(ctx))?;
        Some((at, of, u32::from(units) * SIZE_UNIT))
    }

    /// Takes note that a lookup has come to the steward for this record.
    pub fn note_lookup(&mut self, record: Record<'_>, wall: NotAhead) {
        let is_late = |at: &UnixMillis| NotAhead(*at).until(wall.0) >= LATE;
        self.missed = record.first_expiry().filter(is_late).max(self.missed);
    }

    /// The time of the `nth` key among those that are due after `from`, if that is due `by` then.
    #[inline]
    pub fn nth_key_in(&self, nth: usize, from: UnixMillis, by: UnixMillis) -> Option<UnixMillis> {
        let [first, last] = [from.min(by), by].map(|at| (End::Key(at), Fingerprint(u64::MAX)));
        match self.queues[0].due.range(first..last).nth(nth)?.0.0 {
            End::Key(at) => Some(at),
            End::Ids(_) => None,
        }
    }

    /// Whether a key's timer, kept or dropped, is for `time` or earlier.
    pub fn may_have_key_until(&self, time: UnixMillis) -> bool {
        let Queue { due, dropped_from } = &self.queues[0];
        due.first_key_value()
            .map(|((at, _), _)| at)
            .into_iter()
            .chain(dropped_from)
            .any(|at| *at <= End::Key(time))
    }

    /// Whether a timer that was dropped would be due `within` that time. If so, the caller must search
    /// for them all.
    pub fn take_dropped(&mut self, ctx: &Context, within: Duration) -> bool {
        let take = |queue: &mut Queue| queue.dropped_from.take_if(|at| at.left(ctx) <= within);
        self.queues.iter_mut().filter_map(take).count() > 0
    }
}

#[cfg(test)]
mod tests {
    use hotshard_context::Config;

    use super::*;

    #[test]
    fn the_soonest_are_kept_and_the_rest_are_searched_for_in_time() {
        let (mut timers, ctx) = (Timers::default(), Context::new(Config::for_tests()));
        let key = |at| End::Key(UnixMillis(at));
        for at in (1..=20).rev().chain(1..=20) {
            timers.set(key(at), Fingerprint(at), 100, 0);
        }
        timers.cancel(key(1), Fingerprint(1));
        assert_eq!((timers.first(&ctx).unwrap().0, timers.bytes()), (key(2), 7 * BYTES));
        let searches = [8, 9, 9].map(|time| timers.take_dropped(&ctx, Duration::from_millis(time)));
        assert_eq!(searches, [false, true, false]);
    }
}
