//! The commands that may have waited while the node stood still.
//!
//! Their client may have given up and gone on elsewhere, so a write among them must not take effect
//! late. They need not all have arrived: once the socket is full, the rest waits at the client or in
//! a proxy, and nothing marks its end but a silence.

use std::time::{Duration, Instant};

/// No socket is full with this few bytes, so nothing was held back behind them.
const FEW_BYTES: usize = 1 << 10;
/// The silence that ends a longer backlog, and the time after the pause by which it must have begun.
const QUIET: Duration = Duration::from_secs(1);

pub struct Backlog {
    /// How long the node has stood still since the first of them may have been sent.
    pub pause: Duration,
    woke: Instant,
    silence: Duration,
    idle_since: Option<Instant>,
}

#[derive(PartialEq, Eq)]
pub enum Verdict {
    Lasts,
    Ended,
    /// Commands keep coming, so the old ones cannot be told from the new.
    Endless,
}

impl Backlog {
    /// `unread` bytes are in the socket, as the node wakes from `pause`.
    pub fn new(earlier: Option<Self>, pause: Duration, unread: usize, now: Instant) -> Self {
        let silence = if unread <= FEW_BYTES { Duration::ZERO } else { QUIET };
        let (before, least) = earlier.map(|it| (it.pause, it.silence)).unwrap_or_default();
        Self { pause: before + pause, woke: now, silence: silence.max(least), idle_since: None }
    }

    /// `is_idle` says that every command so far has been taken.
    pub fn review(&mut self, is_idle: bool, now: Instant) -> Verdict {
        let since = self.idle_since.or(is_idle.then_some(now));
        self.idle_since = since.filter(|_| is_idle);
        if since.is_some_and(|since| now - since >= self.silence) {
            Verdict::Ended
        } else if !is_idle && now - self.woke >= QUIET {
            Verdict::Endless
        } else {
            Verdict::Lasts
        }
    }
}
