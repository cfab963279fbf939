//! Whether a client is taking its replies, and when its connection can close without losing any.
//!
//! Bytes that the kernel has taken are not yet delivered. Closing a socket lets it go on sending
//! them, but the client's next command then draws a reset, which discards them.

use std::time::Duration;

use hotshard_client::Moment;

use crate::limits::LINGER;

pub struct Delivery {
    /// When replies last moved toward the client, or there were none to move.
    moved_at: Moment,
    /// What the kernel had yet to deliver at the last look.
    queued: usize,
    /// Once the last reply is with the kernel, since when the client has been silent.
    silent_since: Option<Moment>,
}

impl Delivery {
    pub fn new(now: Moment) -> Self {
        Self { moved_at: now, queued: 0, silent_since: None }
    }

    pub fn moved(&mut self, now: Moment) {
        self.moved_at = now;
    }

    pub fn stalled_for(&self, now: Moment) -> Duration {
        now - self.moved_at
    }

    /// The kernel has this much to deliver. It takes no more until much of that has gone, so a
    /// slow reader shows only here.
    pub fn look(&mut self, queued: usize, now: Moment) {
        if std::mem::replace(&mut self.queued, queued) > queued {
            self.moved(now);
        }
    }

    /// The kernel has the last reply.
    pub fn finish(&mut self, queued: usize, now: Moment) {
        *self = Self { moved_at: now, queued, silent_since: Some(now) };
    }

    pub fn is_finished(&self) -> bool {
        self.silent_since.is_some()
    }

    /// The client has sent something.
    pub fn heard(&mut self, now: Moment) {
        self.silent_since = self.silent_since.and(Some(now));
    }

    /// Whether the client has every reply, and has sent nothing for a while.
    pub fn is_complete(&self, now: Moment) -> bool {
        self.queued == 0
            && self.silent_since.is_some_and(|at| now - at.max(self.moved_at) >= LINGER)
    }
}
