//! What callers' threads and the engine share.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Sender;
use std::time::Duration;

use hotshard_format::time::{Moment, Now};
use hotshard_format::write::Error;
use hotshard_link::clock::boot_nanos;
use hotshard_map::Placement;
use hotshard_node::{Copies, Lookups, Phase, Status, start_by};
use parking_lot::{Condvar, Mutex};

use crate::jobs::Request;
use crate::metrics::Latencies;
use crate::sync::{self, AtomicBool};

/// Past this many requests waiting for the engine, more are refused as retryable.
const MAX_QUEUED: usize = 1 << 16;

/// The seed of the keys' hash, and each shard's placement.
type Placements = (u64, Vec<Placement>);

pub(crate) struct Shared {
    pub copies: Arc<Copies>,
    /// The id of the node's cluster, or zero before it has one. It never changes after that.
    pub cluster: AtomicU64,
    /// Set, under the queue's lock, once the engine has ended.
    stopped: AtomicBool,
    waker: Arc<mio::Waker>,
    queue: Apart<sync::Mutex<Queue>>,
    pub latencies: Latencies,
    status: Mutex<Status>,
    phase_changed: Condvar,
    pub last_dial_error: Mutex<Option<String>>,
    /// Callers of `Store::placements` that wait.
    pub placements_for: Mutex<Vec<Sender<Placements>>>,
}

/// Keeps a busy lock off the cache lines that every local lookup reads.
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
struct Queue {
    requests: VecDeque<Request>,
    /// The latest time at which all of them may be started.
    start_by: Option<Moment>,
    orders: Orders,
    /// The engine will not look at the queue until it is woken, or its own time comes.
    asleep: Option<Sleep>,
}

/// What is worth waking the engine for.
#[derive(Clone, Copy)]
pub(crate) struct Sleep {
    /// This many requests, or one that must start before this time.
    pub requests: usize,
    pub until: Moment,
}

impl Queue {
    fn is_worth(&self, sleep: Sleep) -> bool {
        self.requests.len() >= sleep.requests || self.start_by.is_some_and(|by| by < sleep.until)
    }
}

/// What the engine is asked to do besides jobs.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Orders {
    pub leave: bool,
    pub stop: bool,
    pub show_placements: bool,
}

impl Shared {
    pub fn new(copies: Arc<Copies>, waker: Arc<mio::Waker>, status: Status) -> Self {
        Self {
            copies,
            cluster: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
            waker,
            queue: Apart(sync::Mutex::default()),
            latencies: Latencies::default(),
            status: Mutex::new(status),
            phase_changed: Condvar::new(),
            last_dial_error: Mutex::new(None),
            placements_for: Mutex::default(),
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Begins an attempt at a batch, and returns whether every key has its answer already.
    #[inline]
    pub fn prepare(&self, lookups: &mut Lookups, now: Now) -> bool {
        lookups.begin(self.cluster.load(Ordering::Relaxed));
        if !self.is_stopped() {
            self.copies.prepare(lookups, now);
        }
        lookups.unanswered() == 0
    }

    /// Hands requests to the engine. It is not woken for those that its next round will take.
    pub fn submit(&self, mut requests: impl Iterator<Item = Request>) {
        let now = Moment(boot_nanos());
        let mut queue = self.queue.0.lock();
        let stopped = self.is_stopped();
        let room = if stopped { 0 } else { MAX_QUEUED - queue.requests.len() };
        let mut deadline = Moment::NEVER;
        let taken = requests.by_ref().take(room);
        queue.requests.extend(taken.inspect(|request| deadline = deadline.min(request.deadline)));
        queue.start_by = queue.start_by.into_iter().chain([start_by(now, deadline)]).min();
        let wakes = queue.asleep.is_some_and(|sleep| queue.is_worth(sleep));
        queue.asleep.take_if(|_| wakes);
        drop(queue);
        if wakes {
            self.wake();
        }
        // Clients retry `TryAgain` by themselves, and a stopped node would have them do so for ever.
        let write_error = if stopped { Error::Unknown } else { Error::TryAgain };
        requests.for_each(|request| request.refuse(write_error));
    }

    pub fn order(&self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.queue.0.lock().orders);
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an open eventfd can be written");
    }

    /// For the engine: takes the requests, in exchange for an empty queue, and the orders.
    pub fn take(&self, empty: &mut VecDeque<Request>) -> Orders {
        let mut queue = self.queue.0.lock();
        (queue.asleep, queue.start_by) = (None, None);
        mem::swap(&mut queue.requests, empty);
        mem::take(&mut queue.orders)
    }

    /// For the engine: asks to be woken, or returns false if there is reason to stay awake.
    pub fn doze(&self, sleep: Sleep) -> bool {
        let mut queue = self.queue.0.lock();
        queue.asleep = Some(sleep).filter(|&sleep| !queue.is_worth(sleep));
        queue.asleep.is_some()
    }

    /// For the engine, as it ends: refuses all later requests and moves the queued ones to `out`.
    pub fn close(&self, out: &mut VecDeque<Request>) {
        let mut queue = self.queue.0.lock();
        self.stopped.store(true, Ordering::Relaxed);
        out.append(&mut queue.requests);
    }

    pub fn publish(&self, status: Status) {
        let phase = status.phase;
        if mem::replace(&mut *self.status.lock(), status).phase != phase {
            self.phase_changed.notify_all();
        }
    }

    pub fn status(&self) -> Status {
        *self.status.lock()
    }

    /// Waits until the node is in the phase `wanted` or has left, and returns whether it is.
    pub fn wait_for(&self, wanted: Phase, timeout: Duration) -> bool {
        let mut status = self.status.lock();
        let early = |status: &mut Status| status.phase != wanted && status.phase != Phase::Left;
        self.phase_changed.wait_while_for(&mut status, early, timeout);
        status.phase == wanted
    }
}
