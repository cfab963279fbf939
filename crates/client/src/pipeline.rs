//! Many requests in flight from one thread.

use std::sync::Arc;
use std::task::{Wake, Waker};
use std::thread;
use std::time::{Duration, Instant};

use hotshard_format::packed::PackedWrite;
use hotshard_format::time::{LEAST_WRITE_TIME, Moment};
use hotshard_format::write::{Error, Write};
use hotshard_link::clock;
use hotshard_node::Deadline;
use hotshard_node::{Done, Job};
use hotshard_wire::prefetch::claim;
use smallvec::SmallVec;

use crate::alarm::Alarm;
use crate::catching_up::CatchingUp;
use crate::flights::Flights;
use crate::give_up::GiveUp;
use crate::habits::Habits;
use crate::helm::{STANDBY, let_go};
use crate::jobs::{Query, Request};
use crate::mailbox::Mailbox;
use crate::pending::unparker;
use crate::queue::Parcel;
use crate::{Flow, Store};

/// About as long as two writes.
const CLAIMED: usize = 1024;

/// Lets one thread keep many requests in flight, with one hand-off to the node for each
/// [`flush`](Self::flush). Requests run in no particular order, even on one key.
///
/// A pipeline that keeps many writes in flight and looks little up is taken for a bulk job, whose
/// writes yield to live requests.
///
/// ```no_run
/// # use std::time::Duration;
/// # use hotshard_client::{Job, Store, Write};
/// # fn example(store: &Store) {
/// let mut pipeline = store.pipeline(|| ());
/// for token in 0..1000 {
///     let key = format!("views:{token}").into_bytes();
///     let job = Job::Write { key, write: Write::Increment(1) };
///     pipeline.submit(token, job, Duration::from_secs(1));
/// }
///
/// let mut results = Vec::new();
/// while results.len() < 1000 {
///     pipeline.wait(Duration::MAX);
///     pipeline.drain(&mut results);
/// }
/// # }
/// ```
pub struct Pipeline {
    store: Store,
    mailbox: Arc<Mailbox>,
    waker: Waker,
    unsent: Parcel,
    /// How many writes and other jobs the last flush had.
    usual: (usize, usize),
    flights: Flights,
    /// [`arm`](Self::arm) has returned true, and no result has been drained since.
    is_armed: bool,
    alarm: Option<Alarm>,
    /// Jobs that have ended without the node.
    answered: Vec<(u64, Done)>,
    drove: bool,
    /// The node that it has driven needs no turn before this.
    rests_until: Moment,
    habits: Habits,
    catching_up: CatchingUp,
    flow: Option<Flow>,
}

/// When a job was submitted, and how long it has.
#[derive(Clone, Copy)]
struct Term {
    now: Moment,
    within: Duration,
    /// See [`Deadline::in_doubt`].
    in_doubt: Duration,
    /// A write with too little time is refused, and not given more.
    is_firm: bool,
}

impl Term {
    #[inline]
    fn within(within: Duration) -> Self {
        let now = clock::moment();
        Self { now, within, in_doubt: crate::REQUEST_LIMIT, is_firm: false }
    }

    #[inline]
    fn until(deadline: Moment, in_doubt: Moment) -> Self {
        let now = clock::moment();
        Self { now, within: deadline - now, in_doubt: in_doubt.max(deadline) - now, is_firm: true }
    }
}

/// Adds a request to a list, which is made with room for about its usual length.
#[inline]
fn push<T>(list: &mut SmallVec<[T; 1]>, usual: usize, request: T) {
    if list.is_empty() {
        list.reserve_exact((usual + usual / 2).next_power_of_two());
    }
    list.push(request);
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
            usual: (0, 0),
            flights: Flights::default(),
            is_armed: false,
            alarm: None,
            answered: Vec::new(),
            drove: false,
            rests_until: Moment(0),
            habits: Habits::default(),
            catching_up: CatchingUp::default(),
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
    pub fn submit(&mut self, token: u64, job: Job, within: Duration) {
        self.queue(token, job, Term::within(within));
    }

    /// As [`submit`](Self::submit) with a [`Job::Write`], but it only borrows the key and the write, so their
    /// memory can be used again at once.
    #[inline]
    pub fn write(&mut self, token: u64, key: &[u8], write: &Write, within: Duration) {
        self.queue_write(token, (key, write), None, Term::within(within));
    }

    /// As [`submit`](Self::submit), but nothing moves `deadline`, not even a pause of this thread. A
    /// write that has less than [`LEAST_WRITE_TIME`] left ends with [`Error::TryAgain`], and one whose
    /// steward fails ends with [`Error::Unknown`] unless it has the time for a recovery.
    #[inline]
    pub fn submit_by(&mut self, token: u64, job: Job, deadline: Instant) {
        // In this order, time that passes between the two readings only shortens the job's life.
        let deadline = clock::moment() + deadline.saturating_duration_since(Instant::now());
        self.submit_until(token, job, deadline, deadline);
    }

    /// As [`submit_by`](Self::submit_by), but a write that its steward has not answered by `deadline`
    /// waits until `in_doubt` to learn what became of it.
    #[doc(hidden)]
    #[inline]
    pub fn submit_until(&mut self, token: u64, job: Job, deadline: Moment, in_doubt: Moment) {
        self.queue(token, job, Term::until(deadline, in_doubt));
    }

    #[inline]
    fn queue(&mut self, token: u64, job: Job, term: Term) {
        let job = match job {
            Job::Write { ref key, ref write } => {
                return self.queue_write(token, (key, write), None, term);
            }
            Job::BulkWrite { ref key, ref write, patience } => {
                return self.queue_write(token, (key, write), Some(patience), term);
            }
            Job::Lookups(mut lookups) => {
                self.flow.iter_mut().for_each(|flow| flow.look_up(lookups.len()));
                if self.store.shared().prepare(&mut lookups, term.now) {
                    return self.answered.push((token, Done::Lookups(lookups)));
                }
                Query::Lookups(lookups)
            }
            Job::Scan { cursor, count } => Query::Scan { cursor, count },
            Job::ScanKeys { cursor, count } => Query::ScanKeys { cursor, count },
            Job::Count => Query::Count,
        };
        let deadline = (term.now + term.within.min(crate::REQUEST_LIMIT)).into();
        push(
            &mut self.unsent.others,
            self.usual.1,
            Request { job, began: term.now, deadline, token },
        );
    }

    /// A write with no `patience` of its own gets what the pipeline's flow says.
    fn queue_write(
        &mut self,
        token: u64,
        (key, write): (&[u8], &Write),
        patience: Option<Duration>,
        Term { now, within, in_doubt, is_firm }: Term,
    ) {
        let patience = patience.or(self.flow.as_mut().map(|flow| flow.begin_write_at(now)));
        let packed = match is_firm && within < LEAST_WRITE_TIME {
            true => Err(Error::TryAgain),
            false => PackedWrite::new(key, write, patience.unwrap_or_default()),
        };
        let job = match packed {
            Ok(job) => job,
            Err(error) => return self.answered.push((token, Done::Write(Err(error)))),
        };
        // The next write goes there, and the node's core was the last to read it.
        claim(job.as_bytes().as_ptr_range().end, CLAIMED);
        let [at, in_doubt] =
            [within, in_doubt].map(|span| now + span.clamp(LEAST_WRITE_TIME, crate::REQUEST_LIMIT));
        let request = Request { job, began: now, deadline: Deadline { at, in_doubt }, token };
        push(&mut self.unsent.writes, self.usual.0, request);
    }

    /// Hands the queued jobs to the node. Jobs that are never flushed never run.
    pub fn flush(&mut self) {
        let has_jobs = !self.unsent.is_empty();
        if has_jobs {
            self.catching_up.bring();
            for Request { job, began, deadline, token, .. } in &mut self.unsent.others {
                *token = self.flights.begin(*token, GiveUp::of(job, *began, deadline.in_doubt));
            }
            for Request { deadline, token, .. } in &mut self.unsent.writes {
                *token = self.flights.begin(*token, GiveUp::of_write(deadline.in_doubt));
            }
            self.usual = (self.unsent.writes.len(), self.unsent.others.len());
            self.store.shared().submit(std::mem::take(&mut self.unsent), &self.mailbox);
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
        let now = (!flights.is_empty()).then(clock::moment);
        let deliveries = mailbox.take_deliveries();
        // A draft comes before its result, so in this order none is left for a later job with that token.
        mailbox.drafts.take().for_each(|(token, draft)| flights.keep(token, draft));
        deliveries.for_each(|results| flights.end(results, out));
        now.into_iter().for_each(|now| flights.give_up(now, out));
    }

    /// Flushes, and returns once there are results to [`drain`](Self::drain), or after `most`.
    ///
    /// Meanwhile this thread does the node's work, whenever that is better than leaving it to the node's own:
    /// if it is seldom away for over a millisecond, has no lower priority, no other thread does that
    /// work, and one core is enough for both.
    pub fn wait(&mut self, most: Duration) {
        self.pass(most, true);
    }

    /// As [`wait`](Self::wait), for a loop that works at a steady pace: no result wakes it. It returns before
    /// `span` has passed only with results that it found by doing the node's work.
    pub fn pause(&mut self, span: Duration) {
        self.pass(span, false);
    }

    /// Flushes, and sleeps until the node needs its next turn, if this thread does the node's work and the node
    /// is gathering requests. Otherwise it returns false at once.
    ///
    /// Jobs that are submitted before the next [`wait`](Self::wait) or [`drive`](Self::drive) join that turn, so a
    /// loop that can choose when to take its input wakes only as often as the node does.
    pub fn rest(&mut self) -> bool {
        self.flush();
        let now = clock::moment();
        let left = self.rests_until - now;
        if !left.is_zero() {
            self.habits.come(now, || self.store.helm().threads());
            self.catching_up.skips(left, now);
            self.rest_for(left);
            self.habits.leave(clock::moment());
        }
        !left.is_zero()
    }

    /// Whether this thread did the node's work when it last waited, and has not given that back.
    #[doc(hidden)]
    pub fn drives(&self) -> bool {
        self.drove
    }

    fn pass(&mut self, span: Duration, ends_at_result: bool) {
        self.disarm();
        self.flush();
        let began = clock::moment();
        let mut now = began;
        loop {
            self.habits.come(now, || self.store.helm().threads());
            let mut left = span.saturating_sub(now - began).min(crate::REQUEST_LIMIT);
            if ends_at_result {
                let due = if self.answered.is_empty() { self.flights.soonest() } else { Some(now) };
                left = due.map_or(left, |due| left.min(due - now));
            }
            self.idle(left, ends_at_result);
            Self::collect(&mut self.flights, &self.mailbox, &mut self.answered);
            now = clock::moment();
            self.habits.leave(now);
            if now - began >= span || (ends_at_result || self.drove) && !self.answered.is_empty() {
                return;
            }
        }
    }

    /// Runs the node or sleeps, for at most so long.
    fn idle(&mut self, most: Duration, ends_at_result: bool) {
        let (helm, shared) = (self.store.helm(), self.store.shared());
        if self.habits.may_drive && helm.is_free() && !shared.is_stopped() {
            return self.turn(most, most.min(STANDBY));
        }
        self.stop_driving();
        if !ends_at_result {
            thread::sleep(most);
        } else if !most.is_zero() && self.mailbox.arm(&unparker()) {
            thread::park_timeout(most);
            self.mailbox.disarm();
        }
    }

    /// [Drives](crate::helm::Helm::drive) the node, unless it rests for longer than the `wait`, or this thread is
    /// [catching up](crate::catching_up).
    fn turn(&mut self, wait: Duration, patience: Duration) {
        self.drove = true;
        let began = clock::moment();
        if self.catching_up.skips(wait, began) {
            return;
        }
        let wait = if self.mailbox.is_filled() { Duration::ZERO } else { wait };
        if began + wait >= self.rests_until || !self.rest_for(wait) {
            let [ended, rests_until] =
                self.store.helm().drive(&self.mailbox, began, wait, patience);
            self.catching_up.turned(began, ended);
            self.rests_until = rests_until;
        }
    }

    /// Says whether the node rests on.
    fn rest_for(&mut self, span: Duration) -> bool {
        let rests_on = self.store.helm().rest(span);
        if !rests_on {
            self.rests_until = Moment(0);
        }
        rests_on
    }

    fn disarm(&mut self) {
        if std::mem::take(&mut self.is_armed) {
            self.mailbox.disarm();
        }
        self.alarm = None;
    }

    fn stop_driving(&mut self) {
        if std::mem::take(&mut self.drove) {
            self.rests_until = Moment(0);
            self.store.helm().give_back();
        }
        let_go();
    }

    /// Flushes, and does one turn of the node's work on this thread. If there is none, or the node is
    /// gathering requests, it may sleep for up to `wait`, until there is.
    ///
    /// This is for an event loop that has to share one core with the node. The node's own thread
    /// rests while the calls keep coming, and takes over at [`arm`](Self::arm) or 2 ms after the
    /// last, or up to 15 ms in a cluster that is short of time. The node also serves other nodes,
    /// so any time between two calls adds to their latency. Let one thread drive.
    pub fn drive(&mut self, wait: Duration) {
        self.disarm();
        self.flush();
        let waits = !self.answered.is_empty() || self.mailbox.is_filled();
        let mut left = || self.flights.next_due().map(|due| due - clock::moment());
        let mut most = || left().unwrap_or(Duration::MAX).min(crate::REQUEST_LIMIT);
        let wait = if waits || wait.is_zero() { Duration::ZERO } else { wait.min(most()) };
        self.turn(wait, wait.max(STANDBY));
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
        self.stop_driving();
        Self::collect(&mut self.flights, &self.mailbox, &mut self.answered);
        self.is_armed = self.answered.is_empty() && self.mailbox.arm(&self.waker);
        if self.is_armed {
            self.set_alarm();
        }
        self.is_armed
    }
}

impl Drop for Pipeline {
    fn drop(&mut self) {
        self.stop_driving();
    }
}
