//! The requests on their way from callers to the engine, and when they are worth waking it for.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_node::Done;
use smallvec::SmallVec;

use crate::jobs::{Query, Request, WriteRequest};
use crate::mailbox::{Envelope, Letter, Mailbox};
use crate::pile::{Layer, Pile};
use crate::sync::{AtomicU64, AtomicUsize, fence};

/// Past this many requests waiting for the engine, more are refused as retryable.
const MAX_QUEUED: usize = 1 << 16;
/// In place of the number of requests that would wake the engine.
const AWAKE: usize = usize::MAX;

/// Requests of one caller that change threads together.
#[derive(Default)]
pub(crate) struct Parcel {
    pub writes: SmallVec<[WriteRequest; 1]>,
    pub others: SmallVec<[Request; 1]>,
}

impl Parcel {
    #[inline]
    pub fn sealed(self, mailbox: Arc<Mailbox>) -> Envelope {
        Layer::new(Letter { requests: Some((self, mailbox)), results: SmallVec::new() })
    }

    /// Takes what is beyond `room`.
    pub fn excess(&mut self, room: usize) -> Self {
        if self.len() <= room {
            return Self::default();
        }
        let others = self.others.drain(room.min(self.others.len())..).collect();
        let writes =
            self.writes.drain((room - self.others.len()).min(self.writes.len())..).collect();
        Self { writes, others }
    }

    /// Takes the batches of lookups.
    #[inline]
    pub fn take_lookups(&mut self) -> Self {
        let is_lookups = |request: &Request| matches!(request.job, Query::Lookups(_));
        let mut others = std::mem::take(&mut self.others);
        if !others.iter().all(is_lookups) {
            (others, self.others) = others.into_iter().partition(is_lookups);
        }
        Self { others, ..Self::default() }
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

    /// Ends all its requests.
    pub fn refuse(self, mailbox: &Mailbox, write_error: Error) {
        if !self.is_empty() {
            let writes =
                self.writes.into_iter().map(|it| (it.token, Done::Write(Err(write_error))));
            let others = self.others.into_iter().map(|it| (it.token, it.job.refused()));
            mailbox.deliver(writes.chain(others));
        }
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
    requests: Pile<Letter>,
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
    pub fn add(&self, requests: Parcel, mailbox: Arc<Mailbox>, start_by: Moment) -> bool {
        let count = requests.len();
        self.requests.add_layer(requests.sealed(mailbox));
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

    pub fn take(&self, out: &mut Vec<Envelope>) {
        self.wakes_for.swap(AWAKE, SeqCst);
        self.count.swap(0, SeqCst);
        self.start_by.swap(Moment::NEVER.0, SeqCst);
        out.extend(self.requests.take_layers());
    }

    /// For the engine: asks to be woken, or returns false if there is reason to stay awake.
    pub fn doze(&self, sleep: Sleep) -> bool {
        self.sleeps_until.store(sleep.until.0, SeqCst);
        self.wakes_for.swap(sleep.requests.min(AWAKE - 1), SeqCst);
        fence(SeqCst);
        !self.is_worth(sleep)
    }
}
