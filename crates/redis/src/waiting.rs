//! How long a connection's commands have waited before they were taken, and what that leaves them.

use std::ops::Range;
use std::time::Duration;

use hotshard_client::{LEAST_WRITE_TIME, Moment, REQUEST_LIMIT};

use crate::backlog::{Backlog, Received, Verdict};

/// A longer wait for room in the schedule is a stall, and counts in full against the commands that
/// were read before it.
const STALL: Duration = Duration::from_millis(100);
/// Shorter waits are the client's own queue moving along. They count too, but leave each command
/// this long, beyond the least that a write needs, so that a long pipeline is never refused just for its length.
const LEAST: Duration = Duration::from_millis(150);
/// A write that has waited for longer may be refused.
pub const LONGEST_WAIT: Duration =
    REQUEST_LIMIT.saturating_sub(LEAST).saturating_sub(LEAST_WRITE_TIME);
/// A socket that has not been emptied for this long gets commands faster than they are taken.
const BEHIND: Duration = Duration::from_millis(20);

/// When the jobs of a command must end.
#[derive(Clone, Copy)]
pub struct Deadlines {
    pub read: Moment,
    /// A write takes effect by then or never.
    pub write: Moment,
}

#[derive(Default)]
pub struct Waiting {
    /// Since when the socket has had bytes that are not read.
    unread_since: Option<Moment>,
    /// The earliest that the bytes of the last read can have arrived.
    arrived: Option<Moment>,
    /// Since when the input has waited for the schedule, and the stalls since it was read.
    held_since: Option<Moment>,
    stalled: Duration,
    backlog: Option<Backlog>,
    /// The next bytes that arrive in this time may be from before the host was halted.
    resending: Option<Range<Moment>>,
    /// The socket has bytes that it took before the halt, which say nothing of those that it missed.
    has_older_bytes: bool,
}

impl Waiting {
    /// Says whether the socket may have bytes that are not read.
    pub fn readable(&mut self, readable: bool, now: Moment) {
        self.has_older_bytes &= readable;
        self.unread_since = readable.then(|| self.unread_since.unwrap_or(now));
    }

    /// Bytes were read from the socket.
    pub fn read(&mut self, bytes: usize) {
        self.backlog.iter_mut().for_each(|backlog| backlog.read(bytes));
        (self.arrived, self.stalled) = (self.unread_since, Duration::ZERO);
        if !self.has_older_bytes
            && let Some(time) = self.resending.take_if(|time| self.arrived >= Some(time.start))
            && let Some(arrived) = self.arrived.filter(|at| *at < time.end)
        {
            self.backlog = Some(Backlog::resent(self.backlog.take(), time.end, arrived));
        }
    }

    pub fn expect_resending(&mut self, time: Range<Moment>, has_older_bytes: bool) {
        (self.resending, self.has_older_bytes) = (Some(time), has_older_bytes);
    }

    /// The schedule has no room for the next command.
    pub fn held(&mut self, now: Moment) {
        self.held_since.get_or_insert(now);
    }

    /// Whether it is the port, and not the client, that sets the pace of the commands.
    pub fn is_behind(&self, now: Moment) -> bool {
        self.held_since.is_some() || self.unread_since.is_some_and(|since| now - since >= BEHIND)
    }

    /// The node has stood still for `pause`, and has commands or bytes from before.
    pub fn woke(&mut self, pause: Duration, received: Received, now: Moment) {
        self.backlog = Some(Backlog::new(self.backlog.take(), pause, received, now));
    }

    /// A write is among the commands that were taken.
    pub fn took_write(&mut self, now: Moment) {
        self.backlog.iter_mut().for_each(|backlog| backlog.took_write(now));
    }

    /// Looks whether the commands from before a pause have ended. Returns false if that cannot be
    /// told, and they are too old for any write.
    pub fn can_go_on(&mut self, is_idle: bool, now: Moment) -> bool {
        let Some(backlog) = &mut self.backlog else { return true };
        match backlog.review(is_idle, now) {
            Verdict::Lasts => {}
            Verdict::Endless => return false,
            Verdict::Ended => self.backlog = None,
        }
        true
    }

    pub fn holds_replies(&self) -> bool {
        self.backlog.as_ref().is_some_and(Backlog::holds_replies)
    }

    /// The deadlines of the commands that are taken now.
    pub fn deadlines(&mut self, now: Moment) -> Deadlines {
        let held = self.held_since.take().map(|since| now - since);
        self.stalled += held.filter(|held| *held > STALL).unwrap_or_default();
        // A socket that has not been empty for a whole limit carries a stream, whose commands
        // arrived at times that cannot be told.
        let queued = self.arrived.map(|at| now - at).filter(|queued| *queued < REQUEST_LIMIT);
        let queued = queued.unwrap_or_default().min(REQUEST_LIMIT - LEAST);
        let paused = self.backlog.as_ref().map_or(Duration::ZERO, Backlog::charge);
        let for_write = queued.min(LONGEST_WAIT).max(paused);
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
        let (start, mut waiting) = (hotshard_client::moment(), Waiting::default());
        let mut now = start;
        for wait in waits {
            waiting.readable(true, now);
            waiting.read(1);
            waiting.deadlines(now);
            waiting.held(now);
            now = now + Duration::from_millis(*wait);
        }
        (waiting.deadlines(now).read - start).as_millis()
    }

    #[test]
    fn a_port_is_behind_while_its_schedule_is_full_or_the_socket_stays_so() {
        let (now, mut waiting) = (hotshard_client::moment(), Waiting::default());
        waiting.readable(true, now);
        assert!(!waiting.is_behind(now) && waiting.is_behind(now + BEHIND));
        waiting.readable(false, now);
        waiting.held(now);
        assert!(waiting.is_behind(now));
        waiting.deadlines(now);
        assert!(!waiting.is_behind(now + BEHIND));
    }

    #[test]
    fn bytes_from_before_a_suspend_do_not_pass_for_those_that_are_sent_again() {
        let (woke, mut waiting) = (hotshard_client::moment(), Waiting::default());
        waiting.expect_resending(woke..woke + Duration::from_secs(5), true);
        let refuses_write = [0, 3].map(|seconds| {
            let now = woke + Duration::from_secs(seconds);
            waiting.readable(true, now);
            waiting.read(10);
            waiting.readable(false, now);
            let is_refused = waiting.deadlines(now).write == now;
            assert!(
                [now, now + 2 * LEAST_WRITE_TIME].iter().all(|at| waiting.can_go_on(true, *at))
            );
            is_refused
        });
        assert_eq!(refuses_write, [false, true]);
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
