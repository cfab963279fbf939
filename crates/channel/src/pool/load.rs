//! How full the links are, and how long their queues.

use std::time::Duration;

use hotshard_format::MAX_VALUE;
use hotshard_format::ids::ServerId;
use hotshard_format::time::Moment;

use super::health::SILENT;
use super::{Pool, Server, Token};

/// One record of this size fills the smallest window of a link, so a bound for each link is too loose.
pub const BULKY: u32 = 128 << 10;
/// Queues this long have taken all of an auction's time.
const SATURATED: Duration = Duration::from_millis(10);
/// The bounds on the queue that reads may make on a link. A node's own turns take about the least, and switches hold the most.
const TARGETS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(10));

impl<T: Token> Pool<T> {
    /// Sets the queue that windows keep to, for batches that may wait this long, of which they stand in two. A node's own
    /// `lag` delays every reply, whatever the window.
    pub fn keep_queues_to(&mut self, patience: Duration, lag: Duration) {
        self.target = (patience / 2).clamp(TARGETS.0, TARGETS.1) + 2 * lag;
    }

    /// Whether the server is ready, and its window is not full.
    pub fn has_room(&self, id: ServerId) -> bool {
        let server = self.position(id).map(|at| &self.servers[at]);
        server.is_some_and(|it| it.ready && it.room() > 0)
    }

    /// The bytes that the reader may ask a server for. It keeps to the window of a link that has a queue, since
    /// full links hold back the origin's jobs and the reads that writes need.
    pub fn room(&self, id: ServerId) -> usize {
        self.with_queue(id).map_or(usize::MAX, Server::room)
    }

    /// The most that a read may ask for which waits for no room. On a link that has a queue, that is one window.
    pub fn longest_read(&self, id: ServerId) -> usize {
        self.with_queue(id).map_or(usize::MAX, Server::window)
    }

    fn with_queue(&self, id: ServerId) -> Option<&Server<T>> {
        self.position(id).map(|at| &self.servers[at]).filter(|it| it.queueing() >= SATURATED / 2)
    }

    /// Whether new lookups should wait. One full link is no reason, since the other replicas can be
    /// read, and neither is a server that has stopped.
    pub fn is_congested(&self, now: Moment) -> bool {
        let congested = |server: &&Server<T>| server.is_full(1) && server.waited(now) < SILENT;
        self.servers.iter().filter(congested).count() >= 2
    }

    /// By how much round trips lately exceed the shortest, on average over the prompt servers.
    pub fn queueing(&self) -> Duration {
        let healthy = self.servers.iter().filter(|server| server.is_prompt());
        let (sum, count) = healthy
            .fold((Duration::ZERO, 0), |(sum, count), server| (sum + server.queueing(), count + 1));
        sum / count.max(1)
    }

    pub fn has_long_queues(&self) -> bool {
        self.queueing() >= SATURATED
    }

    /// Among the servers that are not late and have not stopped: the round trip of the farthest with no queue,
    /// and the age of the oldest frame that has no answer.
    pub fn waits(&self, now: Moment) -> (Duration, Duration) {
        let usual = self
            .servers
            .iter()
            .filter(|it| it.ready && !it.late && !(it.slow && it.has_stopped(now)));
        usual.map(|it| it.waits(now)).fold(Default::default(), |a, b| (b.0.max(a.0), b.1.max(a.1)))
    }

    /// The longest that frames have kept standing in the queue of a server that is in use.
    #[inline]
    pub fn backlog(&self) -> Duration {
        let ready = self.servers.iter().filter(|server| server.ready && server.up);
        ready.map(|server| server.backlog.standing()).max().unwrap_or_default()
    }

    /// The bytes of lookups or of pages that may be on their way: what the links hold together.
    #[inline]
    pub fn bulk_window(&self) -> usize {
        let ready = self.servers.iter().filter(|server| server.ready);
        ready.map(Server::window).sum::<usize>().max(1)
    }

    /// Whether a bulky record must wait. Lookups overstep their window by one record at most, so they
    /// cannot keep other readers out, and neither can a server that has stopped.
    #[inline]
    pub(super) fn lacks_room_for(&self, length: u32) -> bool {
        let owed = self.servers.iter().filter(|it| !it.silent).map(|it| it.owed);
        length >= BULKY && owed.sum::<usize>() >= self.bulk_window() + MAX_VALUE
    }
}
