//! Jobs between a caller's hand-off and its result. Each gets a result, whatever the node does.

mod callers;
mod drafts;

use std::collections::VecDeque;
use std::thread;

use hotshard_format::packed::PackedWrite;
use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_link::clock::boot_nanos;
use hotshard_node::{Deadline, Done, Job, Lookups, Ticket};
use hotshard_wire::prefetch::{prefetch_each, prefetch_span, prefetch_whole};
use hotshard_wire::ring::Ring;
use smallvec::SmallVec;

use self::callers::{CallerId, Callers};
use crate::mailbox::Envelope;
use crate::metrics::Latencies;
use crate::queue::Parcel;
use crate::shared::Half;

/// So many requests of a parcel are loaded ahead.
const FORESEEN: usize = 64;
/// A batch is loaded this many jobs before it starts. The processor would drop most of one burst for all.
const BATCHES_AHEAD: usize = 8;

/// A job that is no write. It takes a tenth of the room of a [`Job`], which counts where it changes cores.
pub(crate) enum Query {
    Lookups(Lookups),
    Scan { cursor: u64, count: u32 },
    ScanKeys { cursor: u64, count: u32 },
    Count,
}

impl Query {
    #[inline]
    pub fn kind(&self) -> Kind {
        match self {
            Self::Lookups(_) => Kind::Lookups,
            Self::Scan { .. } | Self::ScanKeys { .. } => Kind::Scan,
            Self::Count => Kind::Count,
        }
    }

    /// Its result if it never ran.
    pub fn refused(self) -> Done {
        match self {
            Self::Lookups(lookups) => Done::Lookups(lookups),
            other => other.kind().failure(),
        }
    }
}

impl From<Query> for Job {
    #[inline]
    fn from(query: Query) -> Self {
        match query {
            Query::Lookups(lookups) => Self::Lookups(lookups),
            Query::Scan { cursor, count } => Self::Scan { cursor, count },
            Query::ScanKeys { cursor, count } => Self::ScanKeys { cursor, count },
            Query::Count => Self::Count,
        }
    }
}

/// A job on its way to the engine.
pub(crate) struct Request<J = Query> {
    pub job: J,
    pub began: Moment,
    pub deadline: Deadline,
    pub token: u64,
}

impl Request {
    #[inline]
    fn prefetch_batch(&self) {
        if let Query::Lookups(lookups) = &self.job {
            lookups.prefetch_head();
        }
    }
}

pub(crate) type WriteRequest = Request<PackedWrite>;

/// Enough of a job to fail it after the node has taken it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Lookups,
    Write,
    Scan,
    Count,
}

impl Kind {
    pub fn failure(self) -> Done {
        match self {
            // The keys are lost with the node. Its caller kept them: see `GiveUp::end_with`.
            Self::Lookups => Done::Lookups(Lookups::new()),
            Self::Write => Done::Write(Err(Error::Unknown)),
            Self::Scan => Done::Scan(Err(Error::TryAgain)),
            Self::Count => Done::Count(Err(Error::TryAgain)),
        }
    }
}

struct Running {
    kind: Kind,
    began: Moment,
    deadline: Moment,
    draft_due: Moment,
    token: u64,
    caller: CallerId,
}

/// Requests in the lists in which they came.
struct Lists<R>(VecDeque<(CallerId, smallvec::IntoIter<[R; 1]>)>);

impl<R> Default for Lists<R> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<R> Lists<R> {
    fn add(&mut self, caller: CallerId, list: SmallVec<[R; 1]>) {
        if !list.is_empty() {
            prefetch_span(list.as_ptr().cast(), list.len().min(FORESEEN) * size_of::<R>());
            self.0.push_back((caller, list.into_iter()));
        }
    }

    fn first(&self) -> impl Iterator<Item = &R> {
        self.0.iter().flat_map(|(_, list)| list.as_slice()).take(4 * FORESEEN)
    }

    #[inline]
    fn pop(&mut self) -> Option<(CallerId, R)> {
        loop {
            let (caller, list) = self.0.front_mut()?;
            match list.next() {
                Some(request) => return Some((*caller, request)),
                None => self.0.pop_front(),
            };
        }
    }
}

/// The engine's jobs.
#[derive(Default)]
pub(crate) struct Jobs {
    /// Taken from the callers. The same turn sorts them into `writes` and `others`, and empties those.
    pub arrived: Vec<Envelope>,
    writes: Lists<WriteRequest>,
    others: Lists<Request>,
    running: Ring<Running>,
    finished: Vec<(Ticket, Done)>,
    callers: Callers,
    /// No batch needs a draft before this.
    drafts_due: Moment,
}

impl Jobs {
    pub fn new(half: Half) -> Self {
        let mut jobs = Self::default();
        jobs.callers.half = half;
        jobs
    }

    /// Sorts what has arrived. Other cores wrote all of it, so this also starts to load it.
    fn unpack(&mut self) {
        let requests = self.arrived.iter().filter_map(|envelope| envelope.thing.requests.as_ref());
        requests.for_each(|(_, mailbox)| prefetch_whole(&**mailbox));
        for envelope in self.arrived.drain(..) {
            let (caller, Parcel { writes, others }) = self.callers.open(envelope);
            self.writes.add(caller, writes);
            self.others.add(caller, others);
        }
        prefetch_each(self.writes.first().map(|write| [write.job.as_bytes().as_ptr()]));
        self.others.first().take(BATCHES_AHEAD).for_each(Request::prefetch_batch);
    }

    /// Gives the next job that is no write its ticket.
    #[inline]
    pub fn start_next(&mut self) -> Option<(Ticket, Query, Deadline)> {
        if !self.arrived.is_empty() {
            self.unpack();
        }
        self.others.first().nth(BATCHES_AHEAD).into_iter().for_each(Request::prefetch_batch);
        let (caller, request) = self.others.pop()?;
        Some(self.start(request.job.kind(), caller, request))
    }

    /// Gives the next write its ticket.
    #[inline]
    pub fn start_write(&mut self) -> Option<(Ticket, PackedWrite, Deadline)> {
        if !self.arrived.is_empty() {
            self.unpack();
        }
        let (caller, request) = self.writes.pop()?;
        Some(self.start(Kind::Write, caller, request))
    }

    #[inline]
    fn start<J>(
        &mut self,
        kind: Kind,
        caller: CallerId,
        Request { job, began, deadline, token }: Request<J>,
    ) -> (Ticket, J, Deadline) {
        let draft_due = self.plan_draft(kind, began, deadline.at);
        let running = Running { kind, began, deadline: deadline.at, draft_due, token, caller };
        (Ticket(self.running.add(running)), job, deadline)
    }

    #[inline]
    pub fn finish(&mut self, ticket: Ticket, done: Done) {
        self.running.prefetch(ticket.0);
        self.finished.push((ticket, done));
    }

    /// Records how long the finished jobs have taken.
    pub fn time_finished(&self, latencies: &Latencies) {
        let Some(now) = self.finished.first().map(|_| Moment(boot_nanos())) else { return };
        for (kind, histogram) in
            [(Kind::Lookups, &latencies.lookups), (Kind::Write, &latencies.writes)]
        {
            let jobs = self.finished.iter().filter_map(|(ticket, _)| self.running.get(ticket.0));
            histogram.record_all(jobs.filter(|job| job.kind == kind).map(|job| now - job.began));
        }
    }

    /// Delivers the finished jobs.
    pub fn hand_back(&mut self) {
        self.sort_finished();
        assert!(self.callers.deliver(), "a caller's `wake` panicked");
    }

    fn sort_finished(&mut self) {
        for (ticket, done) in self.finished.drain(..) {
            let Some(job) = self.running.remove(ticket.0) else { continue };
            self.callers.end(job.caller, job.token, done);
        }
    }

    /// Ends every job, because the node is gone. A write that the node had may still be logged, so
    /// it ends only at its deadline.
    pub fn abandon(&mut self) {
        self.sort_finished();
        self.unpack();
        let Self { mut writes, mut others, running, mut callers, .. } = std::mem::take(self);
        while let Some((caller, request)) = writes.pop() {
            callers.end(caller, request.token, Done::Write(Err(Error::Unknown)));
        }
        while let Some((caller, request)) = others.pop() {
            callers.end(caller, request.token, request.job.refused());
        }
        let mut in_doubt = Vec::new();
        for (_, job) in running.iter() {
            match job.kind {
                Kind::Write => in_doubt.push((job.deadline, job.caller, job.token)),
                kind => callers.end(job.caller, job.token, kind.failure()),
            }
        }
        callers.deliver();
        if !in_doubt.is_empty() {
            in_doubt.sort_unstable_by_key(|(deadline, ..)| *deadline);
            thread::spawn(move || {
                for (deadline, caller, token) in in_doubt {
                    thread::sleep(deadline - Moment(boot_nanos()));
                    callers.end(caller, token, Done::Write(Err(Error::Unknown)));
                    callers.deliver();
                }
            });
        }
    }
}
