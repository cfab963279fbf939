//! Jobs between a caller's hand-off and its result. Each gets a result, whatever the node does.

mod drafts;

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use hotshard_format::packed::PackedWrite;
use hotshard_format::time::Moment;
use hotshard_format::write::Error;
use hotshard_link::clock::boot_nanos;
use hotshard_node::{Deadline, Done, Job, Lookups, Ticket};
use slab::Slab;

use crate::mailbox::Mailbox;
use crate::metrics::Latencies;
use crate::queue::Parcel;

const LARGE: usize = Job::LARGE_WRITE;
/// The most bytes of large writes that the node has, and that wait for their turn.
const MOST_RUNNING: usize = 64 << 20;
const MOST_HELD: usize = 1 << 30;
/// The time that a write must have left after its wait for a turn.
const LEFT: Duration = Duration::from_millis(800);

/// A job on its way to the engine.
pub(crate) struct Request<J = Job> {
    pub job: J,
    pub began: Moment,
    pub deadline: Deadline,
    pub token: u64,
    pub mailbox: Arc<Mailbox>,
}

impl<J> Request<J> {
    /// Ends a request that the node never saw.
    pub fn end(self, result: impl FnOnce(J) -> Done) {
        self.mailbox.deliver([(self.token, result(self.job))]);
    }
}

pub(crate) type WriteRequest = Request<PackedWrite>;

impl WriteRequest {
    /// Its bytes if it is large, or else zero.
    #[inline]
    fn large_bytes(&self) -> usize {
        Some(self.job.length()).filter(|&bytes| bytes >= LARGE).unwrap_or(0)
    }

    /// When its wait for a turn ends.
    fn held_until(&self) -> Moment {
        self.deadline.at.before(LEFT)
    }

    pub fn refuse(self, error: Error) {
        self.end(|_| Done::Write(Err(error)));
    }
}

/// The result of a job that never ran.
pub(crate) fn refuse(job: Job, write_error: Error) -> Done {
    match job {
        Job::Lookups(lookups) => Done::Lookups(lookups),
        other => Kind::of(&other).failure(write_error),
    }
}

/// Enough of a job to fail it after the node has taken it.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Lookups,
    Write,
    Scan,
    Count,
}

impl Kind {
    pub fn of(job: &Job) -> Self {
        match job {
            Job::Lookups(_) => Self::Lookups,
            Job::Write { .. } | Job::BulkWrite { .. } => Self::Write,
            Job::Scan { .. } => Self::Scan,
            Job::Count => Self::Count,
        }
    }

    pub fn failure(self, write_error: Error) -> Done {
        match self {
            // The keys are lost with the node. Its caller kept them: see `GiveUp::end_with`.
            Self::Lookups => Done::Lookups(Lookups::new()),
            Self::Write => Done::Write(Err(write_error)),
            Self::Scan => Done::Scan(Err(Error::TryAgain)),
            Self::Count => Done::Count(Err(Error::TryAgain)),
        }
    }
}

pub(crate) struct Running {
    kind: Kind,
    large_bytes: usize,
    began: Moment,
    deadline: Deadline,
    draft_due: Moment,
    token: u64,
    mailbox: Arc<Mailbox>,
}

impl Running {
    fn end_at_deadline(self) {
        thread::sleep(self.deadline.at - Moment(boot_nanos()));
        self.mailbox.deliver([(self.token, self.kind.failure(Error::Unknown))]);
    }
}

/// The engine's jobs.
#[derive(Default)]
pub(crate) struct Jobs {
    /// Taken from the callers and not yet given to the node.
    pub arrived: Parcel,
    /// Large writes that wait for their turn, each with the end of its wait.
    held: VecDeque<(WriteRequest, Moment)>,
    held_bytes: usize,
    /// None of those waits ends before this.
    held_until: Moment,
    running: Slab<Running>,
    running_bytes: usize,
    finished: Vec<(Running, Done)>,
    /// No batch needs a draft before this.
    drafts_due: Moment,
}

impl Jobs {
    /// Gives the next job that is no write its ticket.
    pub fn start_next(&mut self) -> Option<(Ticket, Job, Deadline)> {
        let request = self.arrived.others.pop_front()?;
        Some(self.start(Kind::of(&request.job), 0, request))
    }

    /// Gives the next write that may start its ticket. `is_prompt` says that the node starts writes soon.
    /// It refuses them otherwise, and each refusal would give the next its turn to be refused.
    #[inline]
    pub fn start_write(
        &mut self,
        now: Moment,
        is_prompt: bool,
    ) -> Option<(Ticket, PackedWrite, Deadline)> {
        let has_room = is_prompt && self.running_bytes < MOST_RUNNING;
        let request = self.next_held(now, has_room).or_else(|| self.next_arrived(has_room))?;
        Some(self.start(Kind::Write, request.large_bytes(), request))
    }

    #[inline]
    fn start<J>(
        &mut self,
        kind: Kind,
        large_bytes: usize,
        request: Request<J>,
    ) -> (Ticket, J, Deadline) {
        let Request { job, began, deadline, token, mailbox } = request;
        let draft_due = self.plan_draft(kind, began, deadline.at);
        let running = Running { kind, large_bytes, began, deadline, draft_due, token, mailbox };
        (self.adopt(running), job, deadline)
    }

    /// Also refuses the writes that have waited in vain.
    #[inline]
    fn next_held(&mut self, now: Moment, has_room: bool) -> Option<WriteRequest> {
        if now >= self.held_until {
            let (late, held) = self.held.drain(..).partition(|(_, until)| *until <= now);
            self.held = held;
            self.held_until =
                self.held.iter().map(|(_, until)| *until).min().unwrap_or(Moment::NEVER);
            for (request, _) in late {
                self.held_bytes -= request.large_bytes();
                request.refuse(Error::TryAgain);
            }
        }
        let (request, _) = self.held.pop_front_if(|_| has_room)?;
        self.held_bytes -= request.large_bytes();
        Some(request)
    }

    #[inline]
    fn next_arrived(&mut self, has_room: bool) -> Option<WriteRequest> {
        loop {
            let request = self.arrived.writes.pop_front()?;
            let bytes = if has_room { 0 } else { request.large_bytes() };
            if bytes == 0 {
                return Some(request);
            }
            if self.held_bytes >= MOST_HELD {
                request.refuse(Error::TryAgain);
                continue;
            }
            let until = request.held_until();
            (self.held_bytes, self.held_until) =
                (self.held_bytes + bytes, self.held_until.min(until));
            self.held.push_back((request, until));
        }
    }

    fn adopt(&mut self, running: Running) -> Ticket {
        self.running_bytes += running.large_bytes;
        Ticket(self.running.insert(running) as u64)
    }

    pub fn finish(&mut self, ticket: Ticket, done: Done) {
        let running = self.running.remove(ticket.0 as usize);
        self.running_bytes -= running.large_bytes;
        self.finished.push((running, done));
    }

    /// Records how long the finished jobs have taken.
    pub fn time_finished(&self, latencies: &Latencies) {
        let Some(now) = self.finished.first().map(|_| Moment(boot_nanos())) else { return };
        for (job, _) in &self.finished {
            match job.kind {
                Kind::Lookups => latencies.lookups.record(now - job.began),
                Kind::Write => latencies.writes.record(now - job.began),
                Kind::Scan | Kind::Count => {}
            }
        }
    }

    /// Delivers the finished jobs, with one lock and at most one wake-up for each mailbox.
    pub fn hand_back(&mut self) {
        assert!(self.deliver_all(), "a caller's `wake` panicked");
    }

    /// Returns whether every `wake` returned.
    fn deliver_all(&mut self) -> bool {
        // A thread that waits for several calls in turn would otherwise be woken for each.
        let mut asleep = smallvec::SmallVec::<[_; 16]>::new();
        self.finished.sort_unstable_by_key(|(job, _)| Arc::as_ptr(&job.mailbox));
        while let Some((last, _)) = self.finished.last() {
            let mailbox = last.mailbox.clone();
            let others = |(job, _): &(Running, Done)| !Arc::ptr_eq(&job.mailbox, &mailbox);
            let first = self.finished.partition_point(others);
            if mailbox.leave(self.finished.drain(first..).map(|(job, done)| (job.token, done))) {
                asleep.push(mailbox);
            }
        }
        asleep.iter().filter(|mailbox| !mailbox.wake()).count() == 0
    }

    /// Ends every job, because the node is gone. A write that the node had may still be logged, so
    /// it ends only at its deadline.
    pub fn abandon(&mut self) {
        self.held.drain(..).for_each(|(request, _)| request.refuse(Error::Unknown));
        self.arrived.refuse(Error::Unknown);
        let mut writes = Vec::new();
        for job in self.running.drain() {
            match job.kind {
                Kind::Write => writes.push(job),
                kind => self.finished.push((job, kind.failure(Error::Unknown))),
            }
        }
        self.deliver_all();
        if !writes.is_empty() {
            writes.sort_unstable_by_key(|job| job.deadline.at);
            thread::spawn(|| writes.into_iter().for_each(Running::end_at_deadline));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use hotshard_format::write::{Condition, Expiry, Outcome, Write};

    use super::*;

    #[test]
    fn large_writes_take_turns_and_hold_up_nothing_else() {
        let (mut jobs, mailbox, start) = (Jobs::default(), Arc::<Mailbox>::default(), Moment(0));
        let put = |bytes, within| {
            let (value, condition, expiry) = (vec![0; bytes], Condition::Always, Expiry::Never);
            let write = Write::Put { value, condition, expiry, return_old: false };
            let job = PackedWrite::new(&[], &write, Duration::ZERO).unwrap();
            Request {
                job,
                began: start,
                deadline: (start + within).into(),
                token: 0,
                mailbox: mailbox.clone(),
            }
        };
        let started = |jobs: &mut Jobs, now| {
            iter::from_fn(|| jobs.start_write(now, true))
                .map(|(ticket, ..)| ticket)
                .collect::<Vec<_>>()
        };
        let [short, medium, long] = [200, 500, 1000].map(|it| LEFT + Duration::from_millis(it));
        jobs.arrived.writes.extend((0..70).map(|_| put(1 << 20, long)));
        let first = started(&mut jobs, start);
        assert_eq!(first.len(), 64);
        jobs.finish(first[0], Done::Write(Ok(Outcome::default())));
        assert_eq!(started(&mut jobs, start).len(), 1);

        jobs.arrived.writes.extend([put(LARGE - 8, long), put(LARGE, medium), put(LARGE, short)]);
        assert_eq!(started(&mut jobs, start).len(), 1);
        jobs.finish(first[1], Done::Write(Ok(Outcome::default())));
        assert!(jobs.start_write(start, false).is_none());
        assert_eq!(started(&mut jobs, start).len(), 1);

        for (millis, refused) in [(199, 0), (200, 1), (499, 0), (500, 1), (999, 0), (1000, 4)] {
            assert_eq!(started(&mut jobs, start + Duration::from_millis(millis)), []);
            let ends = Vec::from_iter(mailbox.take());
            assert!(ends.iter().all(|(_, end)| matches!(end, Done::Write(Err(Error::TryAgain)))));
            assert_eq!(ends.len(), refused, "after {millis} ms");
        }
        assert_eq!(jobs.held_bytes, 0);
    }
}
