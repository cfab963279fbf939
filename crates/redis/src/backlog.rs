//! The commands that may have waited while the node stood still.
//!
//! Their client may have given up and gone on elsewhere, so a write among them must not take effect
//! late. They need not all have arrived: once the socket is full, the rest waits at the client or in
//! a proxy, and nothing marks its end but a silence.

use std::ops::Range;
use std::time::Duration;

use hotshard_client::{Moment, REQUEST_LIMIT};

use crate::waiting::LONGEST_WAIT;

/// No socket is full with this few bytes, so nothing was held back behind them.
const FEW_BYTES: usize = 1 << 10;
/// The silence that ends a longer backlog, and the time after the pause by which it must have begun.
pub const QUIET: Duration = Duration::from_secs(1);
/// After a pause of up to this, only a full socket needs that silence, and only for its writes.
const SHORT_PAUSE: Duration = Duration::from_millis(1150);
/// The longest that TCP waits before it sends lost bytes again.
const LONGEST_BACKOFF: Duration = Duration::from_secs(120);

/// The time in which clients' kernels send again what was lost while this host was `halted`, if that is
/// too old for a write. They double each wait, so the last is about as long as all before it.
pub fn resending(earlier: &Range<Moment>, halted: Duration, now: Moment) -> Option<Range<Moment>> {
    let before = if now < earlier.end { 2 * (earlier.end - earlier.start) } else { Duration::ZERO };
    (halted > SHORT_PAUSE).then(|| now..now + (before + halted).min(LONGEST_BACKOFF) + QUIET)
}

/// What a socket had received as the node woke.
#[derive(Clone, Copy)]
pub struct Received {
    /// With TLS it counts too many.
    pub bytes: usize,
    /// Whether it is known to have had room for all that was sent.
    pub had_room: bool,
}

pub struct Backlog {
    /// How long the node has stood still since the first of them may have been sent.
    pause: Duration,
    woke: Moment,
    /// How many more bytes were in the socket then.
    unread: usize,
    silence: Duration,
    /// Whether the socket may have made the client or a proxy hold some back.
    was_full: bool,
    idle_since: Option<Moment>,
    first_write: Option<Moment>,
    /// From then on an empty socket ends it, if it has had no write.
    lapses: Option<Moment>,
}

#[derive(PartialEq, Eq)]
pub enum Verdict {
    Lasts,
    Ended,
    /// Commands keep coming, so those that are too old for a write cannot be told from the new.
    Endless,
}

impl Backlog {
    /// Whether a socket with this many bytes may have held more back.
    pub fn may_go_on_behind(bytes: usize) -> bool {
        bytes > FEW_BYTES
    }

    /// The node wakes from `pause`.
    pub fn new(earlier: Option<Self>, pause: Duration, received: Received, now: Moment) -> Self {
        let is_long = Self::may_go_on_behind(received.bytes);
        let new = Self {
            pause,
            woke: now,
            unread: received.bytes,
            silence: if is_long { QUIET } else { Duration::ZERO },
            was_full: is_long && !received.had_room,
            idle_since: None,
            first_write: None,
            lapses: None,
        };
        let Some(old) = earlier else { return new };
        let both = Self {
            pause: old.pause + pause,
            silence: new.silence.max(old.silence),
            was_full: new.was_full || old.was_full,
            first_write: old.first_write,
            lapses: old.lapses.filter(|_| !new.is_too_old_for_writes()).map(|at| at + pause),
            ..new
        };
        // Short pauses add up only against bytes that have surely waited through them all.
        if old.pause > SHORT_PAUSE {
            Self { woke: old.woke, ..both }
        } else if old.unread > 0 {
            both
        } else if old.is_too_old_for_writes() {
            Self { pause: old.pause.max(pause), ..both }
        } else {
            new
        }
    }

    /// The first bytes have come that may have been [sent again](resending). More can follow behind however
    /// few, so it is as after a short pause with a full socket: reads go on, and writes need a silence.
    /// A client that only reads `until` no more can be sent again needs none.
    pub fn resent(earlier: Option<Self>, until: Moment, now: Moment) -> Self {
        earlier.filter(Self::holds_replies).unwrap_or(Self {
            pause: SHORT_PAUSE,
            woke: now,
            unread: 0,
            silence: QUIET,
            was_full: true,
            idle_since: None,
            first_write: None,
            lapses: Some(until.max(now + QUIET)),
        })
    }

    /// How long a write that is taken now counts as having waited.
    pub fn charge(&self) -> Duration {
        if self.is_too_old_for_writes() { REQUEST_LIMIT } else { self.pause }
    }

    /// Whether it has to end with a silence, or else with its connection. A client that sends more
    /// whenever it gets replies falls silent only if it gets none.
    pub fn holds_replies(&self) -> bool {
        self.needs_silence_since().is_some() && !self.silence.is_zero()
    }

    pub fn read(&mut self, bytes: usize) {
        self.unread = self.unread.saturating_sub(bytes);
    }

    pub fn took_write(&mut self, now: Moment) {
        self.first_write.get_or_insert(now);
    }

    /// `is_idle` says that every command so far has been taken.
    pub fn review(&mut self, is_idle: bool, now: Moment) -> Verdict {
        let since = self.idle_since.or(is_idle.then_some(now));
        self.idle_since = since.filter(|_| is_idle);
        self.unread = if is_idle { 0 } else { self.unread };
        let has_lapsed = self.first_write.is_none() && self.lapses.is_some_and(|at| at <= now);
        if since.is_some_and(|since| now - since >= self.silence) || is_idle && has_lapsed {
            return Verdict::Ended;
        }
        if is_idle || now - self.woke < QUIET {
            return Verdict::Lasts;
        }
        let is_past = self.pause <= LONGEST_WAIT || self.unread == 0;
        match self.needs_silence_since() {
            Some(since) if now - since >= QUIET => Verdict::Endless,
            None if is_past && !self.is_too_old_for_writes() => Verdict::Ended,
            _ => Verdict::Lasts,
        }
    }

    /// An empty socket does not end that, since it is empty whenever a proxy takes its time.
    fn is_too_old_for_writes(&self) -> bool {
        self.pause > if self.was_full { LONGEST_WAIT } else { SHORT_PAUSE }
    }

    fn needs_silence_since(&self) -> Option<Moment> {
        let since = if self.pause > SHORT_PAUSE { Some(self.woke) } else { self.first_write };
        since.filter(|_| self.is_too_old_for_writes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A command comes every 100 ms after a pause, and each from `writes_from` on is a write.
    /// Returns how the backlog ends, and at which command.
    fn ending(pause: u64, had_room: bool, writes_from: u32) -> Option<(Verdict, u32)> {
        let (woke, received) = (hotshard_client::moment(), Received { bytes: 20_000, had_room });
        let mut backlog = Backlog::new(None, Duration::from_millis(pause), received, woke);
        (0..100).find_map(|count| {
            let now = woke + count * Duration::from_millis(100);
            let verdict = backlog.review(false, now);
            if count >= writes_from {
                assert!(had_room || backlog.charge() == REQUEST_LIMIT);
                backlog.took_write(now);
            }
            backlog.review(true, now);
            (verdict != Verdict::Lasts).then_some((verdict, count))
        })
    }

    #[test]
    fn lost_bytes_are_expected_for_as_long_again_as_a_long_halt_lasted() {
        let now = hotshard_client::moment();
        let length = |earlier: &Range<Moment>, seconds| {
            let time = resending(earlier, Duration::from_secs(seconds), now)?;
            Some((time.end - now).as_secs())
        };
        let lengths = [1, 4, 3600].map(|seconds| length(&Range::default(), seconds));
        assert_eq!(lengths, [None, Some(5), Some(121)]);
        assert_eq!(length(&(now..now + Duration::from_secs(5)), 4), Some(15));
    }

    #[test]
    fn a_client_that_keeps_reading_may_write_once_nothing_can_be_sent_again() {
        let (start, step) = (hotshard_client::moment(), Duration::from_millis(100));
        let ends_at = |until: u32, writes: bool| {
            let mut backlog = Backlog::resent(None, start + until * step, start);
            (0..100).find(|&count| {
                let now = start + count * step;
                assert!(backlog.review(false, now) != Verdict::Ended);
                if writes {
                    backlog.took_write(now);
                }
                backlog.review(true, now) == Verdict::Ended
            })
        };
        let ends = [ends_at(30, false), ends_at(1, false), ends_at(30, true)];
        assert_eq!(ends, [Some(30), Some(10), None]);
    }

    #[test]
    fn a_short_pause_ends_only_a_connection_that_was_full_and_keeps_writing() {
        for pause in [600, 1100] {
            assert!(ending(pause, true, 0) == Some((Verdict::Ended, 10)));
            assert!(ending(pause, false, u32::MAX).is_none());
            assert!(ending(pause, false, 0) == Some((Verdict::Endless, 10)));
            assert!(ending(pause, false, 50) == Some((Verdict::Endless, 60)));
        }
        assert!(ending(1200, true, u32::MAX) == Some((Verdict::Endless, 10)));
    }
}
