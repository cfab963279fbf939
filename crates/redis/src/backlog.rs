//! The commands that may have waited while the node stood still.
//!
//! Their client may have given up and gone on elsewhere, so a write among them must not take effect
//! late. They need not all have arrived: once the socket is full, the rest waits at the client or in
//! a proxy, and nothing marks its end but a silence.

use std::time::Duration;

use hotshard_client::Moment;

use crate::waiting::LONGEST_WAIT;

/// No socket is full with this few bytes, so nothing was held back behind them.
const FEW_BYTES: usize = 1 << 10;
/// The silence that ends a longer backlog, and the time after the pause by which it must have begun.
pub const QUIET: Duration = Duration::from_secs(1);
/// After a pause of up to this, a backlog needs no silence, and ends [`QUIET`] later if the port has caught up with it.
const SHORT_PAUSE: Duration = Duration::from_millis(1150);

pub struct Backlog {
    /// How long the node has stood still since the first of them may have been sent.
    pub pause: Duration,
    woke: Moment,
    /// How many more bytes were in the socket then. With TLS it counts too many.
    unread: usize,
    silence: Duration,
    idle_since: Option<Moment>,
    has_caught_up: bool,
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

    /// `unread` bytes are in the socket, as the node wakes from `pause`.
    pub fn new(earlier: Option<Self>, pause: Duration, unread: usize, now: Moment) -> Self {
        let silence = if Self::may_go_on_behind(unread) { QUIET } else { Duration::ZERO };
        let new =
            Self { pause, woke: now, unread, silence, idle_since: None, has_caught_up: false };
        match earlier {
            Some(old) if old.pause > SHORT_PAUSE => Self {
                pause: old.pause + pause,
                woke: old.woke,
                silence: silence.max(old.silence),
                ..new
            },
            // Short pauses add up only against bytes that have surely waited through them all.
            Some(old) if old.unread > 0 => {
                Self { pause: old.pause + pause, silence: silence.max(old.silence), ..new }
            }
            _ => new,
        }
    }

    /// Whether it has to end with a silence, or else with its connection. A client that sends more
    /// whenever it gets replies falls silent only if it gets none.
    pub fn holds_replies(&self) -> bool {
        self.pause > SHORT_PAUSE && !self.silence.is_zero()
    }

    pub fn read(&mut self, bytes: usize) {
        self.unread = self.unread.saturating_sub(bytes);
    }

    /// `is_idle` says that every command so far has been taken.
    pub fn review(&mut self, is_idle: bool, now: Moment) -> Verdict {
        let since = self.idle_since.or(is_idle.then_some(now));
        self.idle_since = since.filter(|_| is_idle);
        self.unread = if is_idle { 0 } else { self.unread };
        self.has_caught_up |= is_idle;
        if since.is_some_and(|since| now - since >= self.silence) {
            Verdict::Ended
        } else if !is_idle && now - self.woke >= QUIET {
            let longest = if self.has_caught_up { SHORT_PAUSE } else { LONGEST_WAIT };
            if self.pause > longest { Verdict::Endless } else { Verdict::Ended }
        } else {
            Verdict::Lasts
        }
    }
}
