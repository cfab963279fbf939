//! The origin: takes callers' jobs, sends each part to the right place, and retries until the
//! deadline.

mod admission;
mod audit;
mod backlog;
mod large_reads;
mod lines;
mod lookup;
mod orphans;
mod scan;
mod shared_reads;
mod stalled;
mod write;

use std::time::Duration;

use hotshard_channel::scheduler::Jobs;
use hotshard_channel::session::Peer;
use hotshard_context::{Awaited, Context, Deadline, Done, Job, Ticket};
use hotshard_format::ids::{Incarnation, RequestId};
use hotshard_format::peer::Message;
use hotshard_format::record::{Content, Record};
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_format::time::{Moment, REQUEST_LIMIT};
use hotshard_format::write::Error;
use hotshard_reader::{Answer, Held, Lookups, SHALLOW};
use hotshard_wire::ring::Ring;
use rustc_hash::FxHashMap;

use self::admission::{Admission, CLASSES, Class, Pass, Quota};
use self::backlog::{Backlog, FIRST_SLICE, Pause};
use self::large_reads::{LARGE, LargeReads};
use self::lines::Lines;
use self::orphans::Orphans;
use self::scan::Scanning;
use self::shared_reads::SharedReads;
use self::stalled::Stalls;
use self::write::Writing;

/// A request's id is its job's id and then, in this many bits, its part of the job.
const PART_BITS: u32 = 14;
/// A request that was turned away has only a short pause while its job is younger than this.
const EAGER: Duration = Duration::from_millis(10);

fn request_of(job: u64, part: usize) -> RequestId {
    RequestId(job << PART_BITS | part as u64)
}

fn split(request: RequestId) -> (u64, usize) {
    (request.0 >> PART_BITS, request.index() % (1 << PART_BITS))
}

struct Running {
    ticket: Ticket,
    arrived: Moment,
    deadline: Moment,
    /// A write needs none.
    pass: Option<Pass>,
    work: Work,
}

impl Running {
    fn ends(&self) -> Moment {
        match &self.work {
            Work::Write(writing) if writing.steward.is_some() => writing.in_doubt,
            _ => self.deadline,
        }
    }
}

enum Work {
    Lookups(Lookups),
    Write(Writing),
    Scan(Box<Scanning>),
}

/// Each part of a job is in exactly one place at a time: with a peer, in the pool, in a line, or in the backlog.
#[derive(Default)]
pub struct Origin {
    jobs: Ring<Running>,
    /// Those of them that have more than one key.
    batches: usize,
    admissions: [Admission; CLASSES],
    quota: Quota,
    /// The share of batches that the reader had lately refused by then, and the part of a write that is due to be refused.
    excess: (f32, Moment),
    owed_refusals: f32,
    /// As of the last round.
    is_saturated: bool,
    stalls: Stalls,
    /// No job's deadline comes before this.
    next_deadline: Moment,
    /// The writes that have come since the last round, and those that wait for their stewards.
    new_writes: Vec<u64>,
    lines: Lines,
    writes: usize,
    backlog: Backlog,
    shared: SharedReads,
    large: LargeReads,
    pages: scan::PageTurns,
    /// For a lookup whose tag several slots have, those still to try.
    candidates: FxHashMap<RequestId, Vec<Slot>>,
    orphans: Orphans,
    /// The lookups that the reader has.
    pub with_reader: Held,
    pub done: Vec<(Ticket, Done)>,
}

impl Origin {
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn batches(&self) -> impl Iterator<Item = (Ticket, &Lookups)> {
        self.jobs.iter().filter_map(|(_, running)| match &running.work {
            Work::Lookups(lookups) => Some((running.ticket, lookups)),
            _ => None,
        })
    }

    /// The lookups and writes that came before this time, each with a key that holds it up.
    pub fn waits(
        &mut self,
        ctx: &Context,
        before: Moment,
    ) -> impl Iterator<Item = (Vec<u8>, Awaited<Incarnation>, Moment)> {
        let late = self
            .jobs
            .iter_mut()
            .filter(move |(_, it)| it.arrived <= before && !ctx.map.shards.is_empty());
        late.filter_map(|(_, running)| {
            let (key, awaited) = match &mut running.work {
                Work::Write(writing) => writing.awaited(ctx),
                Work::Lookups(lookups) => lookup::awaited(ctx, lookups)?,
                Work::Scan(_) => return None,
            };
            Some((key, awaited, running.arrived))
        })
    }

    /// Whether replies to lookups are on their way.
    pub fn has_started_lookups(&self) -> bool {
        self.admissions[Class::Light].has_started() || self.admissions[Class::Deep].has_started()
    }

    pub fn jobs(&self) -> Jobs {
        let any_started = self.admissions.iter().any(Admission::has_started)
            || self.writes > self.new_writes.len();
        Jobs { under_way: self.jobs.len(), any_started, all_single: self.batches == 0 }
    }

    /// Accepts a job, or ends it at once if it is too large, `open` is false or the node is overloaded.
    pub fn submit(
        &mut self,
        ctx: &mut Context,
        ticket: Ticket,
        job: Job,
        deadline: impl Into<Deadline>,
        open: bool,
    ) {
        let given = deadline.into();
        let deadline = given.at.min(ctx.now + REQUEST_LIMIT);
        let (weight, work) = match job {
            Job::Lookups(lookups) if lookups.unanswered() == 0 => {
                return self.done.push((ticket, Done::Lookups(lookups)));
            }
            Job::Lookups(lookups) => {
                lookups.claim();
                lookups.prefetch_shards(&ctx.map);
                (lookups.unanswered(), Work::Lookups(lookups))
            }
            Job::Write { .. } | Job::BulkWrite { .. } => {
                return match job.packed().expect("it is a write") {
                    Ok(write) => self.submit_write(ctx, ticket, write, given, open),
                    Err(error) => self.done.push((ticket, Done::Write(Err(error)))),
                };
            }
            Job::Scan { cursor, count } => (256, Work::Scan(Scanning::page(cursor, count))),
            Job::ScanKeys { cursor, count } => (256, Work::Scan(Scanning::keys(cursor, count))),
            Job::Count => (256, Work::Scan(Scanning::count())),
        };
        self.admit(ctx, ticket, (weight, work), deadline, open);
    }

    #[inline(always)]
    fn admit(
        &mut self,
        ctx: &mut Context,
        ticket: Ticket,
        (weight, work): (usize, Work),
        deadline: Moment,
        open: bool,
    ) {
        let id = self.jobs.next_id();
        let line = &mut self.admissions[work.class()];
        match open.then(|| line.admit(id, weight, ctx.now, deadline)).flatten() {
            None => self.done.push((ticket, failed(ctx, work, Error::TryAgain))),
            pass => {
                self.insert(ctx, id, Running { ticket, arrived: ctx.now, deadline, pass, work })
            }
        }
    }

    #[inline(always)]
    fn insert(&mut self, ctx: &mut Context, id: u64, running: Running) {
        let deadline = running.deadline;
        self.batches += usize::from(running.work.is_batch());
        self.jobs.insert(id, running);
        self.next_deadline = self.next_deadline.min(deadline);
        ctx.scheduler.job_arrived(self.jobs.len() + self.with_reader.batches, ctx.now, deadline);
    }

    /// Does what does not wait for a round.
    pub fn poll(&mut self, ctx: &mut Context) {
        if ctx.now >= self.next_deadline {
            self.expire(ctx);
        }
        self.large.limit(ctx.pool.bulk_window());
        self.start_large_reads(ctx);
        self.read_pages(ctx);
        self.poll_orphans(ctx);
    }

    /// Starts the jobs that there is room for, and sends again what was turned away. Says whether
    /// there was any. `behind` says that this node's steward has left writes or relocations undone.
    pub fn start_round(&mut self, ctx: &mut Context, behind: bool) -> bool {
        let (mut any, mut started) = (self.send_writes(ctx), 0);
        self.set_stalled_aside(ctx);
        let is_congested = ctx.pool.is_congested(ctx.now);
        self.admissions.iter_mut().for_each(|it| it.held_back = is_congested);
        self.is_saturated = ctx.is_saturated();
        // A steward works in bursts, and a round that meets one says nothing of whether it keeps up.
        let behind = !std::mem::take(&mut ctx.pacing.has_caught_up) && behind;
        let quota = if self.is_saturated { Quota::LEAST } else { self.quota.next(behind) };
        for class in Class::ALL {
            let mut left = quota;
            while left > 0
                && let Some(id) = self.admissions[class].next(ctx.now)
            {
                let weight = self.start(ctx, id);
                (left, started, any) =
                    (left.saturating_sub(weight), started + weight.min(FIRST_SLICE), true);
            }
        }
        self.send_backlog(ctx, started) || any
    }

    /// When `poll` has something to do even if nothing comes in.
    pub fn wake(&self) -> Moment {
        self.next_deadline
    }

    /// When a round would have something to do even if nothing comes in.
    pub fn wants_round(&self) -> Moment {
        if self.admissions.iter().any(Admission::can_start)
            || !self.new_writes.is_empty()
            || self.lines.has_news
        {
            return Moment::default();
        }
        self.backlog.wants_round().min(self.next_stall_search())
    }

    /// Tries the backlog at the next poll, since what it waits for may have happened.
    pub fn nudge(&mut self) {
        self.backlog.nudge();
    }

    /// Returns the job's weight.
    fn start(&mut self, ctx: &mut Context, id: u64) -> usize {
        let Some(running @ Running { pass: Some(_), .. }) = self.jobs.get_mut(id) else { return 0 };
        let weight = self.admissions[running.work.class()].start(running.pass.as_mut().unwrap());
        match &mut running.work {
            Work::Lookups(lookups) => {
                if let Some(patience) =
                    ctx.peers.outworn_patience(running.deadline - running.arrived)
                {
                    lookup::refuse_stalled(ctx, lookups, patience);
                }
                self.look_up(ctx, id);
            }
            Work::Write(_) | Work::Scan(_) => self.send(ctx, request_of(id, 0)),
        }
        weight
    }

    /// Asks for the open keys of a batch for the first time, or for a slice of them.
    #[inline]
    fn look_up(&mut self, ctx: &mut Context, id: u64) {
        let Some(Running { work: Work::Lookups(lookups), .. }) = self.jobs.get_mut(id) else {
            return;
        };
        let (mut asked, mut rest) = (0, Vec::new());
        for part in 0..lookups.len() {
            let request = request_of(id, part);
            asked += usize::from(lookups.is_open(part));
            if asked > FIRST_SLICE {
                rest.extend(lookups.is_open(part).then_some((request, Pause::None)));
            } else if !lookup::ask(ctx, &mut self.shared, lookups, request) {
                rest.push((request, Pause::Sweep));
            }
        }
        if lookups.unanswered() == 0 {
            self.all_answered(request_of(id, 0));
        }
        rest.into_iter().for_each(|(request, pause)| self.put_off(ctx, request, pause));
    }

    /// Sends one part of a job, or puts it off.
    fn send(&mut self, ctx: &mut Context, request: RequestId) {
        let Some(running) = self.jobs.get_mut(split(request).0) else { return };
        let sent = match &mut running.work {
            Work::Lookups(lookups) => {
                self.candidates.remove(&request);
                lookup::ask(ctx, &mut self.shared, lookups, request)
            }
            Work::Write(_) => return self.route(ctx, split(request).0),
            Work::Scan(_) => return self.send_scan(ctx, request),
        };
        if !sent {
            self.put_off(ctx, request, Pause::Sweep);
        }
    }

    /// Sends a part again after a pause. A write must be known not to have been applied.
    fn retry(&mut self, ctx: &mut Context, request: RequestId) {
        let (id, part) = split(request);
        let Some(running) = self.jobs.get_mut(id) else { return };
        if let Work::Write(writing) = &mut running.work {
            self.lines.has_news |= writing.take_back(ctx);
        }
        running.work.unsend(part);
        self.next_deadline = self.next_deadline.min(running.deadline);
        ctx.counters.retries += 1;
        let pause = if ctx.now - running.arrived < EAGER { Pause::Short } else { Pause::Sweep };
        self.put_off(ctx, request, pause);
    }

    fn take(&mut self, id: u64) -> Option<Running> {
        let running = self.jobs.remove(id)?;
        self.batches -= usize::from(running.work.is_batch());
        self.large.job_ended(id);
        match running.pass {
            Some(pass) => self.admissions[running.work.class()].finish(pass),
            None => self.writes -= 1,
        }
        Some(running)
    }

    fn finish(&mut self, id: u64, done: impl FnOnce(Work) -> Done) {
        if let Some(running) = self.take(id) {
            self.done.push((running.ticket, done(running.work)));
        }
    }

    /// Ends the jobs whose time is up. The more jobs there are, the less often they are searched.
    fn expire(&mut self, ctx: &mut Context) {
        self.end_orphans(ctx);
        let mut next = Moment::NEVER;
        let mut late = Vec::new();
        for (id, running) in self.jobs.iter_mut() {
            if running.ends() <= ctx.now {
                late.push(id);
            } else {
                next = next.min(running.ends());
            }
        }
        for id in late {
            self.finish(id, |work| {
                let error = if work.may_have_applied() { Error::Unknown } else { Error::TryAgain };
                failed(ctx, work, error)
            });
        }
        self.admissions.iter_mut().for_each(|one| one.retain(|id| self.jobs.contains_key(id)));
        self.candidates.retain(|&request, _| self.jobs.contains_key(split(request).0));
        self.jobs.shrink();
        self.next_deadline =
            next.max(ctx.now + Duration::from_nanos(25 * self.jobs.places() as u64));
    }

    /// Starts to load the job that a reply is for.
    #[inline]
    pub fn prefetch_job(&self, request: RequestId) {
        self.jobs.prefetch(split(request).0);
    }

    /// Whether the reply to this request answers others too.
    #[inline]
    pub fn is_shared(&self, request: RequestId) -> bool {
        self.shared.has_followers(request)
    }

    /// Takes in a steward's reply.
    pub fn replied(&mut self, ctx: &mut Context, request: RequestId, reply: Message<'_>) {
        for follower in self.shared.followers(request) {
            self.replied(ctx, follower, reply.clone());
        }
        match reply {
            Message::Absent(_) => self.answer(request, Answer::Absent),
            Message::Found(_, slot) => self.found(ctx, request, slot),
            Message::Several(_, slots) => self.found_among(ctx, request, slots),
            Message::Value { value, .. } if !self.admits_value(ctx, request, value.len()) => {
                self.retry(ctx, request)
            }
            Message::Value { key, kind, value, expires, .. } => {
                self.read(ctx, request, Record::new(key, Content { kind, value, expires }));
            }
            Message::Written(_, outcome) => self.written(ctx, request, Ok(outcome.into_owned())),
            Message::Failed(_, error) => self.written(ctx, request, Err(error)),
            Message::NoRoom(_) => self.wait_for_room(ctx, request),
            Message::Page { whole, keys, slots, next, .. } => {
                self.page(ctx, request, scan::Reply { whole, keys, slots: &slots, next });
            }
            _ => self.retry(ctx, request),
        }
    }

    /// Whether a lookup may copy this value now. One reply, or one copy, can be for any number of them.
    #[inline]
    fn admits_value(&mut self, ctx: &mut Context, request: RequestId, bytes: usize) -> bool {
        if bytes < LARGE as usize {
            return true;
        }
        let admits = !ctx.turn.is_half_spent()
            && self.jobs.contains_key(split(request).0)
            && self.large.admits_value(request, bytes);
        ctx.turn.pay(if admits { bytes } else { 0 });
        admits
    }

    /// The session with `steward` has ended, so no more replies will come from it.
    pub fn steward_gone(&mut self, ctx: &mut Context, steward: Incarnation) {
        self.shared.forget(steward);
        let mut unsent = Vec::new();
        for (id, running) in self.jobs.iter_mut() {
            for part in running.work.parts_sent_to(steward) {
                if running.work.may_have_applied() {
                    self.orphans.add(steward, request_of(id, part));
                } else {
                    running.work.unsend(part);
                    unsent.push(request_of(id, part));
                }
            }
        }
        unsent.into_iter().for_each(|request| self.put_off(ctx, request, Pause::Sweep));
        self.nudge();
        self.poll_orphans(ctx);
    }

    /// Ends the writes that have waited through an eviction. If the node's clock stood still meanwhile,
    /// they are much older than their deadlines say, and their callers have gone on without them.
    pub fn refuse_unsent_writes(&mut self, ctx: &mut Context) {
        let is_unsent = |work: &Work| matches!(work, Work::Write(_)) && !work.may_have_applied();
        let unsent = self.jobs.iter_mut().filter(|(_, running)| is_unsent(&running.work));
        for id in Vec::from_iter(unsent.map(|(id, _)| id)) {
            self.finish(id, |work| failed(ctx, work, Error::TryAgain));
        }
        self.admissions.iter_mut().for_each(|one| one.retain(|id| self.jobs.contains_key(id)));
    }

    /// This life is over. A write that it sent can be neither traced nor repeated by the next, so it
    /// waits for its deadline, as if it had gone to a steward that nobody knows.
    pub fn evicted(&mut self, ctx: &mut Context, stewards: &[Incarnation]) {
        for (_, running) in self.jobs.iter_mut() {
            if let Work::Write(Writing { steward: Some(steward), in_doubt, .. }) = &mut running.work
            {
                *steward = Peer::default();
                *in_doubt =
                    if upheld(Rule::UnknownAtDeadline) { running.deadline } else { ctx.now };
                self.next_deadline = self.next_deadline.min(*in_doubt);
            }
        }
        self.orphans = Orphans::default();
        stewards.iter().for_each(|&steward| self.steward_gone(ctx, steward));
    }
}

impl Work {
    fn class(&self) -> Class {
        match self {
            Self::Lookups(lookups) if lookups.depth() > SHALLOW => Class::Deep,
            _ => Class::Light,
        }
    }

    fn is_batch(&self) -> bool {
        matches!(self, Self::Lookups(lookups) if lookups.len() > 1)
    }

    fn may_have_applied(&self) -> bool {
        matches!(self, Self::Write(writing) if writing.steward.is_some())
    }

    fn unsend(&mut self, part: usize) {
        match self {
            Self::Lookups(lookups) => {
                lookups.asked(part).into_iter().for_each(|asked| *asked = Default::default());
            }
            Self::Write(writing) => writing.steward = None,
            Self::Scan(scanning) => scanning.unsend(part),
        }
    }

    fn parts_sent_to(&mut self, steward: Incarnation) -> Vec<usize> {
        match self {
            Self::Lookups(lookups) => (0..lookups.len())
                .filter(|&part| {
                    lookups.asked(part).is_some_and(|asked| { asked.steward } == steward)
                })
                .collect(),
            Self::Write(writing) => {
                Vec::from_iter(writing.steward.filter(|it| it.incarnation == steward).map(|_| 0))
            }
            Self::Scan(scanning) => scanning.parts_sent_to(steward),
        }
    }
}

fn failed(ctx: &mut Context, work: Work, error: Error) -> Done {
    match work {
        Work::Lookups(lookups) => {
            ctx.counters.lookups_unavailable += lookups.unanswered() as u64;
            Done::Lookups(lookups)
        }
        Work::Write(mut writing) => {
            writing.take_back(ctx);
            writing.blame_steward(ctx, &error);
            ctx.counters.writes_refused += u64::from(error == Error::TryAgain);
            ctx.counters.writes_unknown += u64::from(error == Error::Unknown);
            Done::Write(Err(error))
        }
        Work::Scan(scanning) => scanning.failed(error),
    }
}
