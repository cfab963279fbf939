//! The requests on their way from callers to the engine, and when they are worth waking it for.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_wire::prefetch::claim;

use crate::jobs::{Request, WriteRequest, refuse};
use crate::pile::Pile;
use crate::sync::{AtomicU64, AtomicUsize, fence};

/// Past this many requests waiting for the engine, more are refused as retryable.
const MAX_QUEUED: usize = 1 << 16;
/// About as long as a write.
const CLAIMED: usize = 512;
/// In place of the number of requests that would wake the engine.
const AWAKE: usize = usize::MAX;

/// Requests that change threads together.
#[derive(Default)]
pub(crate) struct Parcel {
    pub writes: VecDeque<WriteRequest>,
    pub others: VecDeque<Request>,
}

impl Parcel {
    /// Fails if it is a write that is past a limit.
    #[inline]
    pub fn push(&mut self, request: Request) -> Result<(), Error> {
        let Some(job) = request.job.packed().transpose()? else {
            self.others.push_back(request);
            return Ok(());
        };
        // The next write goes there, and the node's core was the last to read it.
        claim(job.as_bytes().as_ptr_range().end, CLAIMED);
        let Request { began, deadline, token, mailbox, .. } = request;
        self.writes.push_back(Request { job, began, deadline, token, mailbox });
        Ok(())
    }

    /// Takes the requests, and keeps the room.
    pub fn take(&mut self) -> Self {
        Self { writes: self.writes.drain(..).collect(), others: self.others.drain(..).collect() }
    }

    /// Takes what is beyond `room`.
    pub fn excess(&mut self, room: usize) -> Self {
        let others = self.others.split_off(room.min(self.others.len()));
        let writes = self.writes.split_off((room - self.others.len()).min(self.writes.len()));
        Self { writes, others }
    }

    pub fn len(&self) -> usize {
        self.writes.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn first_deadline(&self) -> Option<Moment> {
        let writes = self.writes.iter().map(|it| it.deadline.at);
        writes.chain(self.others.iter().map(|it| it.deadline.at)).min()
    }

    fn append(&mut self, mut later: Self) {
        self.writes.append(&mut later.writes);
        self.others.append(&mut later.others);
    }

    /// Ends all its requests.
    pub fn refuse(&mut self, write_error: Error) {
        self.writes.drain(..).for_each(|it| it.refuse(write_error));
        self.others.drain(..).for_each(|it| it.end(|job| refuse(job, write_error)));
    }
}

/// What is worth waking the engine for.
#[derive(Clone, Copy)]
pub(crate) struct Sleep {
    /// This many requests, or one that must start before this time.
    pub requests: usize,
    pub until: Moment,
}

/// It is kept off the cache lines that every lookup reads.
#[repr(align(128))]
pub(crate) struct Queue {
    requests: Pile<Parcel>,
    /// Their number, and the latest time at which all of them may be started. Callers add to these
    /// after the pile and the engine clears them before it, so they err only towards waking it.
    count: AtomicUsize,
    start_by: AtomicU64,
    /// The engine's [`Sleep`].
    wakes_for: AtomicUsize,
    sleeps_until: AtomicU64,
}

impl Queue {
    pub fn new() -> Self {
        Self {
            requests: Pile::default(),
            count: AtomicUsize::new(0),
            start_by: AtomicU64::new(Moment::NEVER.0),
            wakes_for: AtomicUsize::new(AWAKE),
            sleeps_until: AtomicU64::new(0),
        }
    }

    pub fn room(&self) -> usize {
        MAX_QUEUED.saturating_sub(self.count.load(Relaxed))
    }

    /// Returns whether the caller must wake the engine.
    pub fn add(&self, requests: Parcel, start_by: Moment) -> bool {
        let count = requests.len();
        self.requests.add(requests);
        self.count.fetch_add(count, SeqCst);
        self.start_by.fetch_min(start_by.0, SeqCst);
        fence(SeqCst);
        let requests = self.wakes_for.load(SeqCst);
        let sleep = Sleep { requests, until: Moment(self.sleeps_until.load(SeqCst)) };
        requests != AWAKE && self.is_worth(sleep) && self.wakes_for.swap(AWAKE, SeqCst) != AWAKE
    }

    fn is_worth(&self, sleep: Sleep) -> bool {
        self.count.load(SeqCst) >= sleep.requests || self.start_by.load(SeqCst) < sleep.until.0
    }

    pub fn take(&self, out: &mut Parcel) {
        self.wakes_for.swap(AWAKE, SeqCst);
        self.count.swap(0, SeqCst);
        self.start_by.swap(Moment::NEVER.0, SeqCst);
        self.requests.take().for_each(|requests| out.append(requests));
    }

    /// For the engine: asks to be woken, or returns false if there is reason to stay awake.
    pub fn doze(&self, sleep: Sleep) -> bool {
        self.sleeps_until.store(sleep.until.0, SeqCst);
        self.wakes_for.swap(sleep.requests.min(AWAKE - 1), SeqCst);
        fence(SeqCst);
        !self.is_worth(sleep)
    }
}
