//! How long a connection's commands have waited before they were taken, and what that leaves them.

use std::time::{Duration, Instant};

use hotshard_client::{LEAST_WRITE_TIME, REQUEST_LIMIT};

/// A longer wait for room in the schedule is a stall, and counts in full against the commands that
/// were read before it.
const STALL: Duration = Duration::from_millis(100);
/// Shorter waits are the client's own queue moving along. They count too, but leave each command
/// this long, beyond the least that a write needs, so that a long pipeline is never refused just for its length.
const LEAST: Duration = Duration::from_millis(150);

/// When the jobs of a command must end.
#[derive(Clone, Copy)]
pub struct Deadlines {
    pub read: Instant,
    /// A write takes effect by then or never.
    pub write: Instant,
}

#[derive(Default)]
pub struct Waiting {
    /// Since when the socket has had bytes that are not read.
    unread_since: Option<Instant>,
    /// The earliest that the bytes of the last read can have arrived.
    arrived: Option<Instant>,
    /// Since when the input has waited for the schedule, and the stalls since it was read.
    held_since: Option<Instant>,
    stalled: Duration,
    /// The next this many bytes were already waiting when the node woke from pauses this long.
    paused_bytes: usize,
    paused: Duration,
}

impl Waiting {
    /// Says whether the socket may have bytes that are not read.
    pub fn readable(&mut self, readable: bool, now: Instant) {
        self.unread_since = readable.then(|| self.unread_since.unwrap_or(now));
    }

    /// Bytes were read from the socket.
    pub fn read(&mut self) {
        (self.arrived, self.stalled) = (self.unread_since, Duration::ZERO);
    }

    /// The schedule has no room for the next command.
    pub fn held(&mut self, now: Instant) {
        self.held_since.get_or_insert(now);
    }

    /// The node has stood still for `pause`, and `bytes` may have waited all that time. Their client
    /// may have given up and gone on elsewhere, so a write among them must not take effect late.
    pub fn woke(&mut self, pause: Duration, bytes: usize) {
        self.paused = pause + if self.paused_bytes > 0 { self.paused } else { Duration::ZERO };
        self.paused_bytes = bytes;
    }

    /// This many bytes have been taken. Returns whether that has changed the deadlines.
    pub fn taken(&mut self, bytes: usize) -> bool {
        let before = self.paused_bytes;
        self.paused_bytes = before.saturating_sub(bytes);
        before > 0 && self.paused_bytes == 0
    }

    /// The deadlines of the commands that are taken now.
    pub fn deadlines(&mut self, now: Instant) -> Deadlines {
        let held = self.held_since.take().map(|since| now - since);
        self.stalled += held.filter(|held| *held > STALL).unwrap_or_default();
        // A socket that has not been empty for a whole limit carries a stream, whose commands
        // arrived at times that cannot be told.
        let queued = self.arrived.map(|at| now - at).filter(|queued| *queued < REQUEST_LIMIT);
        let queued = queued.unwrap_or_default().min(REQUEST_LIMIT - LEAST);
        let paused = if self.paused_bytes > 0 { self.paused } else { Duration::ZERO };
        let for_write = queued.min(REQUEST_LIMIT - LEAST - LEAST_WRITE_TIME).max(paused);
        let [read, write] = [queued, for_write]
            .map(|waited| now + REQUEST_LIMIT.saturating_sub(self.stalled.max(waited)));
        Deadlines { read, write }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The deadline, in milliseconds from its arrival, of the end of a pipeline that is read in
    /// pieces, with these waits for the schedule between them.
    fn deadline_after(waits: &[u64]) -> u128 {
        let (start, mut waiting) = (Instant::now(), Waiting::default());
        let mut now = start;
        for wait in waits {
            waiting.readable(true, now);
            waiting.read();
            waiting.deadlines(now);
            waiting.held(now);
            now += Duration::from_millis(*wait);
        }
        (waiting.deadlines(now).read - start).as_millis()
    }

    #[test]
    fn time_in_the_socket_counts_against_a_pipeline_but_not_against_a_stream() {
        assert_eq!(deadline_after(&[50; 10]), 1800);
        assert_eq!(deadline_after(&[300, 300, 10]), 1800);
        assert_eq!(deadline_after(&[1700]), 1800);
        assert_eq!(deadline_after(&[50; 30]), 1800);
        assert_eq!(deadline_after(&[50; 35]), 1750 + 150);
        assert_eq!(deadline_after(&[50; 100]), 5000 + 1800);
    }
}
