//! Many requests in flight from one thread.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use hotshard_format::time::{LEAST_WRITE_TIME, Moment};
use hotshard_format::write::Error;
use hotshard_link::clock;
use hotshard_node::{Done, Job};

use crate::jobs::Request;
use crate::mailbox::Mailbox;
use crate::{Flow, Store};

/// Lets one thread keep many requests in flight, with one hand-off to the node for each
/// [`flush`](Self::flush). Requests run in no particular order, even on one key.
///
/// A pipeline that keeps many writes in flight and looks little up is taken for a bulk job, whose
/// writes yield to live requests.
///
/// ```no_run
/// # use std::{thread, time::Duration};
/// # use hotshard_client::{Job, Store, Write};
/// # fn example(store: &Store) {
/// let this_thread = thread::current();
/// let mut pipeline = store.pipeline(move || this_thread.unpark());
/// for token in 0..1000 {
///     let key = format!("views:{token}").into_bytes();
///     let job = Job::Write { key, write: Write::Increment(1) };
///     pipeline.submit(token, job, Duration::from_secs(1));
/// }
/// pipeline.flush();
///
/// let mut results = Vec::new();
/// while results.len() < 1000 {
///     if pipeline.arm() {
///         thread::park();
///     }
///     pipeline.drain(&mut results);
/// }
/// # }
/// ```
pub struct Pipeline {
    store: Store,
    mailbox: Arc<Mailbox>,
    waker: Waker,
    unsent: Vec<Request>,
    /// Jobs that have ended without the node.
    answered: Vec<(u64, Done)>,
    drove: bool,
    flow: Option<Flow>,
}

struct Callback<F>(F);

impl<F: Fn()> Wake for Callback<F> {
    fn wake(self: Arc<Self>) {
        (self.0)();
    }
}

impl Pipeline {
    pub(crate) fn new(store: Store, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let waker = Arc::new(Callback(wake)).into();
        Self {
            store,
            mailbox: Arc::default(),
            waker,
            unsent: Vec::new(),
            answered: Vec::new(),
            drove: false,
            flow: Some(Flow::default()),
        }
    }

    /// Makes it a pipeline for many callers, which takes no write for bulk work by itself. Keep a
    /// [`Flow`] for each caller instead.
    #[must_use]
    pub fn shared(mut self) -> Self {
        self.flow = None;
        self
    }

    /// Queues a job until the next flush. It ends after `within` at the latest, or after
    /// [`REQUEST_LIMIT`](crate::REQUEST_LIMIT) if that is shorter, and its result carries `token`.
    /// A write gets at least [`LEAST_WRITE_TIME`], so that it is final when it ends.
    #[inline]
    pub fn submit(&mut self, token: u64, job: Job, within: Duration) {
        let now = Moment(clock::boot_nanos());
        let job = self.begin(job, now);
        self.queue(token, job, now, within);
    }

    /// As [`submit`](Self::submit), but nothing moves `deadline`, not even a pause of this thread. A
    /// write that has less than [`LEAST_WRITE_TIME`] left ends with [`Error::TryAgain`].
    #[inline]
    pub fn submit_by(&mut self, token: u64, job: Job, deadline: Instant) {
        // In this order, time that passes between the two readings only shortens the job's life.
        let now = Moment(clock::boot_nanos());
        let within = deadline.saturating_duration_since(Instant::now());
        let job = self.begin(job, now);
        if job.is_write() && within < LEAST_WRITE_TIME {
            return self.answered.push((token, Done::Write(Err(Error::TryAgain))));
        }
        self.queue(token, job, now, within);
    }

    #[inline]
    fn begin(&mut self, job: Job, now: Moment) -> Job {
        let Some(flow) = &mut self.flow else { return job };
        if let Job::Lookups(lookups) = &job {
            flow.look_up(lookups.len());
        }
        if job.is_write() { job.yielding(flow.begin_write_at(now)) } else { job }
    }

    #[inline]
    fn queue(&mut self, token: u64, mut job: Job, now: Moment, within: Duration) {
        if let Job::Lookups(lookups) = &mut job
            && self.store.shared().prepare(lookups, clock::at(now))
        {
            return self.answered.push((token, Done::Lookups(std::mem::take(lookups))));
        }
        let least = if job.is_write() { LEAST_WRITE_TIME } else { Duration::ZERO };
        let deadline = now + within.clamp(least, crate::REQUEST_LIMIT);
        self.unsent.push(Request {
            job,
            began: now,
            deadline,
            token,
            mailbox: self.mailbox.clone(),
        });
    }

    /// Hands the queued jobs to the node. Jobs that are never flushed never run.
    pub fn flush(&mut self) {
        if !self.unsent.is_empty() {
            self.store.shared().submit(self.unsent.drain(..));
        }
    }

    /// Flushes, and does one turn of the node's work on this thread. If there is none it may sleep
    /// for up to `wait`, until there is.
    ///
    /// This is for an event loop that has to share one core with the node. The node's own thread
    /// rests while the calls keep coming, and takes over at [`arm`](Self::arm) or 2 ms after the
    /// last. The node also serves other nodes, so any time between two calls adds to their latency.
    /// Let one thread drive.
    pub fn drive(&mut self, wait: Duration) {
        self.flush();
        self.drove = true;
        let waits = !self.answered.is_empty() || self.mailbox.is_filled();
        self.store.drive(if waits { Duration::ZERO } else { wait.min(crate::REQUEST_LIMIT) });
    }

    /// Appends the results that are ready to `out`. It never blocks, and is nearly free if none is.
    #[inline]
    pub fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        let before = out.len();
        out.append(&mut self.answered);
        self.mailbox.drain(out);
        if let Some(flow) = &mut self.flow {
            let writes = out[before..].iter().filter(|(_, done)| matches!(done, Done::Write(_)));
            writes.for_each(|_| flow.end_write());
        }
    }

    /// Call this before sleeping. It returns false if results wait already. Otherwise the
    /// pipeline's `wake` is called once, when the next one comes.
    pub fn arm(&mut self) -> bool {
        if std::mem::take(&mut self.drove) {
            self.store.stop_driving();
        }
        self.answered.is_empty() && self.mailbox.arm(&self.waker)
    }
}
