//! Many requests in flight from one thread.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use hotshard_format::time::{LEAST_WRITE_TIME, Moment};
use hotshard_format::write::Error;
use hotshard_link::clock;
use hotshard_node::Deadline;
use hotshard_node::{Done, Job};

use crate::alarm::Alarm;
use crate::give_up::{Flights, GiveUp};
use crate::jobs::Request;
use crate::mailbox::Mailbox;
use crate::queue::Parcel;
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
    unsent: Parcel,
    flights: Flights,
    /// [`arm`](Self::arm) has returned true, and no result has been drained since.
    is_armed: bool,
    alarm: Option<Arc<Alarm>>,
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
            unsent: Parcel::default(),
            flights: Flights::default(),
            is_armed: false,
            alarm: None,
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
    /// A write gets at least [`LEAST_WRITE_TIME`], so that it is final when it ends. It takes effect
    /// in its time or never, but if its steward has not answered by then, it waits for up to the limit
    /// to learn which.
    #[inline]
    pub fn submit(&mut self, token: u64, mut job: Job, within: Duration) {
        let now = Moment(clock::boot_nanos());
        self.begin(&mut job, now);
        self.queue(token, job, now, (within, crate::REQUEST_LIMIT));
    }

    /// As [`submit`](Self::submit), but nothing moves `deadline`, not even a pause of this thread. A
    /// write that has less than [`LEAST_WRITE_TIME`] left ends with [`Error::TryAgain`], and one whose
    /// steward fails ends with [`Error::Unknown`] unless it has the time for a recovery.
    #[inline]
    pub fn submit_by(&mut self, token: u64, job: Job, deadline: Instant) {
        self.submit_until(token, job, deadline, deadline);
    }

    /// As [`submit_by`](Self::submit_by), but a write that its steward has not answered by `deadline`
    /// waits until `in_doubt` to learn what became of it.
    #[doc(hidden)]
    #[inline]
    pub fn submit_until(&mut self, token: u64, mut job: Job, deadline: Instant, in_doubt: Instant) {
        // In this order, time that passes between the two readings only shortens the job's life.
        let now = Moment(clock::boot_nanos());
        let within = deadline.saturating_duration_since(Instant::now());
        self.begin(&mut job, now);
        if job.is_write() && within < LEAST_WRITE_TIME {
            return self.answered.push((token, Done::Write(Err(Error::TryAgain))));
        }
        self.queue(
            token,
            job,
            now,
            (within, within + in_doubt.saturating_duration_since(deadline)),
        );
    }

    #[inline]
    fn begin(&mut self, job: &mut Job, now: Moment) {
        let Some(flow) = &mut self.flow else { return };
        if let Job::Lookups(lookups) = job {
            flow.look_up(lookups.len());
        }
        let patience = if job.is_write() { flow.begin_write_at(now) } else { Duration::ZERO };
        if !patience.is_zero() {
            *job = std::mem::replace(job, Job::Count).yielding(patience);
        }
    }

    #[inline]
    fn queue(
        &mut self,
        token: u64,
        mut job: Job,
        now: Moment,
        (within, in_doubt): (Duration, Duration),
    ) {
        if let Job::Lookups(lookups) = &mut job
            && self.store.shared().prepare(lookups, clock::at(now))
        {
            return self.answered.push((token, Done::Lookups(std::mem::take(lookups))));
        }
        let after = |span: Duration, least| now + span.clamp(least, crate::REQUEST_LIMIT);
        let deadline = if job.is_write() {
            let [at, in_doubt] = [within, in_doubt].map(|span| after(span, LEAST_WRITE_TIME));
            Deadline { at, in_doubt }
        } else {
            after(within, Duration::ZERO).into()
        };
        let request = Request { job, began: now, deadline, token, mailbox: self.mailbox.clone() };
        if let Err(error) = self.unsent.push(request) {
            self.answered.push((token, Done::Write(Err(error))));
        }
    }

    /// Hands the queued jobs to the node. Jobs that are never flushed never run.
    pub fn flush(&mut self) {
        let has_jobs = !self.unsent.is_empty();
        if has_jobs {
            for Request { job, began, deadline, token, .. } in &mut self.unsent.others {
                *token = self.flights.begin(*token, GiveUp::of(job, *began, deadline.in_doubt));
            }
            for Request { deadline, token, .. } in &mut self.unsent.writes {
                *token = self.flights.begin(*token, GiveUp::of_write(deadline.in_doubt));
            }
            self.store.shared().submit(self.unsent.take());
        }
        if self.is_armed && (has_jobs || !self.answered.is_empty()) {
            self.set_alarm();
        }
    }

    fn set_alarm(&mut self) {
        // A job that ended without the node has rung no mailbox.
        let due = if self.answered.is_empty() { self.flights.next_due() } else { Some(Moment(0)) };
        // One whose time has come may have rung before the mailbox was armed.
        let ahead =
            self.alarm.as_ref().map(|alarm| alarm.at).filter(|at| at.0 > clock::boot_nanos());
        if due != ahead || due.is_none() {
            let node = || Arc::downgrade(self.store.shared());
            self.alarm = due.map(|at| Alarm::set(at, &self.mailbox, node()));
        }
    }

    /// Adds the node's results to `out`, and ends the jobs that it is late with.
    #[inline]
    fn collect(flights: &mut Flights, mailbox: &Mailbox, out: &mut Vec<(u64, Done)>) {
        // The clock is read first, so that a result which came before then always counts.
        let now = (!flights.is_empty()).then(|| Moment(clock::boot_nanos()));
        let deliveries = mailbox.take_deliveries();
        // A draft comes before its result, so in this order none is left for a later job with that token.
        mailbox.drafts.take().for_each(|(token, draft)| flights.keep(token, draft));
        deliveries.for_each(|results| flights.end(results, out));
        now.into_iter().for_each(|now| flights.give_up(now, out));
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
        let mut left = || self.flights.next_due().map(|due| due - Moment(clock::boot_nanos()));
        let mut most = || left().unwrap_or(Duration::MAX).min(crate::REQUEST_LIMIT);
        self.store.drive(if waits || wait.is_zero() { Duration::ZERO } else { wait.min(most()) });
    }

    /// Appends the results that are ready to `out`. It never blocks, and is nearly free if none is.
    #[inline]
    pub fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        let before = out.len();
        out.append(&mut self.answered);
        Self::collect(&mut self.flights, &self.mailbox, out);
        self.is_armed &= out.len() == before;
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
        Self::collect(&mut self.flights, &self.mailbox, &mut self.answered);
        self.is_armed = self.answered.is_empty() && self.mailbox.arm(&self.waker);
        if self.is_armed {
            self.set_alarm();
        }
        self.is_armed
    }
}
