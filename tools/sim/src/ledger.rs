//! Follows each job from its call to its end, and writes the history.

use std::collections::BTreeMap;
use std::time::Duration;

use hotshard_format::time::{Now, REQUEST_LIMIT};
use hotshard_format::write::{self, Error, Outcome, Write};
use hotshard_history::{Action, Condition, Expiry, FINAL_AFTER, History, Operation, Reply};
use hotshard_node::{Answer, Done, Job, Page, Phase, Ticket};
use rustc_hash::FxHashSet;

use crate::dice::{MICRO, MILLI, Nanos};
use crate::host::{FIRST_WALL, Host};
use crate::node::Input;
use crate::report::Check;
use crate::world::{Event, World};

/// The longest deadline.
pub const PATIENT: Nanos = REQUEST_LIMIT.as_nanos() as Nanos;
/// How late a running node may end a job.
const GRACE: Nanos = 25 * MILLI;

#[derive(Default)]
pub struct Ledger {
    pub history: History,
    /// By ticket. `None` once a job has ended.
    jobs: Vec<Option<Open>>,
    pub open: usize,
    /// Jobs that ended in an error.
    pub errors: u64,
    /// What the newest count found.
    pub count: Option<u64>,
    /// The scan that is under way.
    pub scan: Option<Scan>,
}

struct Open {
    node: usize,
    call: Nanos,
    deadline: Nanos,
    /// A short deadline, or a node that is not serving, explains any refusal or unknown outcome.
    excused: bool,
    write: Option<(Vec<u8>, Action)>,
    /// Until the caller's thread has handed it to the node.
    with_caller: Option<(Job, Now)>,
}

pub struct Scan {
    node: usize,
    /// By key, the earliest time whose value the scan may show.
    horizons: BTreeMap<Vec<u8>, Nanos>,
    seen: FxHashSet<Vec<u8>>,
}

impl World {
    /// Calls node `n`. The caller's thread reads the clock, and is then held up for `stall`.
    pub(crate) fn call(&mut self, n: usize, job: Job, within: Nanos, stall: Nanos) {
        let Some(phase) = self.phase(n) else { return };
        let (ticket, now) = (self.ledger.jobs.len(), self.clock(Host::Node(n)));
        let write = match &job {
            Job::Write { key, write } => {
                self.workload.write_began(key, self.now());
                Some((key.clone(), action(write)))
            }
            _ => None,
        };
        self.trace_job(n, ticket, &job);
        self.ledger.open += 1;
        self.ledger.jobs.push(Some(Open {
            node: n,
            call: self.now(),
            deadline: self.clocks[n].when(now.moment + Duration::from_nanos(within)),
            excused: within < PATIENT || stall > 0 || phase != Phase::Serving,
            write,
            with_caller: Some((job, now)),
        }));
        match stall {
            0 => self.caller_goes_on(ticket),
            _ => self.queue.after(stall, Event::Caller(ticket)),
        }
    }

    pub(crate) fn caller_goes_on(&mut self, ticket: usize) {
        let Some(open) = &mut self.ledger.jobs[ticket] else { return };
        let (mut job, now) = open.with_caller.take().expect("a caller goes on once");
        let (n, ticket) = (open.node, Ticket(ticket as u64));
        let deadline = self.clocks[n].read(open.deadline).moment;
        open.deadline = open.deadline.max(self.queue.now());
        if let (Job::Lookups(lookups), Some(process)) = (&mut job, &self.nodes[n]) {
            process.copies.answer(lookups, now);
            self.tally
                .add("lookups on a caller's thread", (lookups.len() - lookups.unanswered()) as u64);
            if lookups.unanswered() == 0 {
                return self.job_ended(ticket, Done::Lookups(std::mem::take(lookups)));
            }
        }
        self.give_node(n, Input::Job(ticket, job, deadline));
    }

    pub(crate) fn job_ended(&mut self, ticket: Ticket, done: Done) {
        let Some(mut open) = self.ledger.jobs.get_mut(ticket.0 as usize).and_then(Option::take)
        else {
            return self.fail(Check::EndsOnce, format!("{ticket:?} ended twice, or never began"));
        };
        self.trace_done(open.node, ticket.0, &done);
        self.ledger.open -= 1;
        let due = self.due(&open);
        if self.now() > due + GRACE {
            let late = (self.now() - due) / MICRO;
            self.fail(Check::EndsOnce, format!("{ticket:?} ended {late} µs after its deadline"));
        }
        match (done, open.write.take()) {
            (Done::Write(result), Some((key, action))) => {
                if let Err(error) = result {
                    self.note_error(&open, ticket, error);
                }
                self.workload
                    .write_ended(&key, (result == Err(Error::Unknown)).then(|| self.now()));
                let reply = reply(&action, result);
                self.record(&open, &key, action, reply);
            }
            (Done::Lookups(lookups), None) => {
                let is_refused = |answer| answer == Answer::Unavailable(Error::TryAgain);
                let early = self.now() + MILLI < open.deadline && lookups.answers().any(is_refused);
                self.tally.add("lookups refused early", early.into());
                for (index, answer) in lookups.answers().enumerate() {
                    match answer {
                        Answer::Value { value, .. } => {
                            self.saw(&open, lookups.key(index), Some(value))
                        }
                        Answer::Absent => self.saw(&open, lookups.key(index), None),
                        Answer::Unavailable(error) => self.note_error(&open, ticket, error),
                    }
                }
            }
            (Done::Scan(Ok(page)), None) => self.page_ended(open, page),
            (Done::Scan(Err(error)), None) => {
                self.ledger.scan = None;
                self.note_error(&open, ticket, error);
            }
            (Done::Count(Ok(count)), None) => self.ledger.count = Some(count),
            (Done::Count(Err(error)), None) => self.note_error(&open, ticket, error),
            (done, _) => {
                self.fail(Check::EndsOnce, format!("{ticket:?} ended as another job: {done:?}"))
            }
        }
    }

    /// A job's deadline, or the first time after it at which its node could take a turn.
    fn due(&self, open: &Open) -> Nanos {
        let busy_until = self.nodes[open.node].as_ref().map_or(0, |process| process.held_up_until);
        open.deadline.max(busy_until).max(self.paused_until(Host::Node(open.node)))
    }

    fn note_error(&mut self, open: &Open, ticket: Ticket, error: Error) {
        let (name, for_lack_of_time) = match error {
            Error::NotAnInteger | Error::Overflow => return,
            Error::TryAgain => ("TRYAGAIN", true),
            Error::Unknown => ("UNKNOWN", true),
            Error::OutOfMemory => ("OOM", false),
            _ => ("DATALOSS", false),
        };
        self.tally.add(name, 1);
        self.ledger.errors += 1;
        self.judge_losses();
        let excused =
            for_lack_of_time && (open.excused || self.phase(open.node) != Some(Phase::Serving));
        if !excused && !self.faults.excuses.explain(error, open.call, self.now()) {
            let (node, call) = (open.node, open.call as f64 / 1e9);
            let detail =
                format!("{ticket:?}, called on node{node} at {call:.6} s, ended in {error:?}");
            self.fail(Check::Explained, detail);
        }
    }

    fn saw(&mut self, open: &Open, key: &[u8], value: Option<&[u8]>) {
        self.workload.saw(key, value);
        self.record(open, key, Action::Get, Reply::Value(value.map(Vec::from)));
    }

    fn record(&mut self, open: &Open, key: &[u8], action: Action, reply: Reply) {
        self.record_until(self.now(), open, key, action, reply);
    }

    fn record_until(&mut self, end: Nanos, open: &Open, key: &[u8], action: Action, reply: Reply) {
        self.tally.operations += 1;
        let (client, call) = (open.node as u32, open.call);
        self.ledger.history.record(key, Operation { client, call, end, action, reply });
    }

    pub(crate) fn begin_scan(&mut self, n: usize) {
        if self.ledger.scan.is_none() && self.nodes[n].is_some() {
            let horizons = self.workload.scan_horizons(self.now());
            self.ledger.scan = Some(Scan { node: n, horizons, seen: FxHashSet::default() });
            self.ask_for_page(n, 0);
        }
    }

    fn ask_for_page(&mut self, n: usize, cursor: u64) {
        let count = self.dice.spread(4, 200) as u32;
        self.call(n, Job::Scan { cursor, count }, PATIENT, 0);
    }

    /// Each entry is a read. A key on no page must have been absent at some time during the scan.
    fn page_ended(&mut self, mut open: Open, page: Page) {
        let Some(mut scan) = self.ledger.scan.take() else { return };
        for entry in page.entries {
            open.call =
                *scan.horizons.get(&entry.key).expect("a scan lists only keys that were written");
            self.saw(&open, &entry.key, Some(&entry.value));
            scan.seen.insert(entry.key);
        }
        if page.cursor != 0 {
            self.ledger.scan = Some(scan);
            return self.ask_for_page(open.node, page.cursor);
        }
        self.tally.add("whole scans", 1);
        for (key, &horizon) in scan.horizons.iter().filter(|(key, _)| !scan.seen.contains(*key)) {
            open.call = horizon;
            self.record(&open, key, Action::Get, Reply::Value(None));
        }
    }

    /// The node has died, and its callers with it.
    pub(crate) fn abandon_jobs(&mut self, n: usize) {
        self.ledger.scan.take_if(|scan| scan.node == n);
        for ticket in 0..self.ledger.jobs.len() {
            let Some(mut open) = self.ledger.jobs[ticket].take_if(|open| open.node == n) else {
                continue;
            };
            self.ledger.open -= 1;
            self.ledger.errors += 1;
            if let Some((key, action)) = open.write.take() {
                let end = open.call + FINAL_AFTER;
                self.tally.add("writes whose node died", 1);
                self.workload.write_ended(&key, Some(end));
                self.record_until(end, &open, &key, action, Reply::Unknown);
            }
        }
    }

    /// Fails the run if a job is still open after its deadline.
    pub(crate) fn check_deadlines(&mut self) {
        let late = self.ledger.jobs.iter().position(|open| {
            let handed_over = open.as_ref().filter(|open| open.with_caller.is_none());
            handed_over.is_some_and(|open| self.now() > self.due(open) + GRACE)
        });
        if let Some(ticket) = late {
            self.fail(
                Check::EndsOnce,
                format!("Ticket({ticket}) is still open after its deadline"),
            );
        }
    }
}

pub fn action(write: &Write) -> Action {
    let expiry = |expiry: &write::Expiry| match *expiry {
        write::Expiry::Never => Expiry::Never,
        write::Expiry::Keep => Expiry::Keep,
        write::Expiry::AfterMillis(span) => Expiry::After(span * MILLI),
        write::Expiry::At(time) => Expiry::At((time.0 - FIRST_WALL) * MILLI),
    };
    match write {
        Write::Put { value, condition, expiry: life, return_old } => Action::Put {
            value: value.clone(),
            condition: match condition {
                write::Condition::Always => Condition::Always,
                write::Condition::Absent => Condition::Absent,
                write::Condition::Present => Condition::Present,
                write::Condition::Equals(old) => Condition::Equals(old.clone()),
            },
            expiry: expiry(life),
            return_old: *return_old,
        },
        Write::Delete { return_old } => Action::Delete { return_old: *return_old },
        Write::Increment(amount) => Action::Increment(*amount),
        Write::Spend(amount) => Action::Spend(*amount),
        Write::Expire { expiry: life, .. } => Action::Expire(expiry(life)),
        Write::Inspect => Action::Get,
        _ => unreachable!("no client sends {write:?}"),
    }
}

fn reply(action: &Action, result: Result<Outcome, Error>) -> Reply {
    match (action, result) {
        (_, Err(Error::Unknown)) => Reply::Unknown,
        (_, Err(Error::NotAnInteger)) => Reply::NotAnInteger,
        (_, Err(Error::Overflow)) => Reply::Overflow,
        (_, Err(_)) => Reply::Refused,
        (
            Action::Get
            | Action::Put { return_old: true, .. }
            | Action::Delete { return_old: true },
            Ok(outcome),
        ) => Reply::Value(outcome.old),
        (Action::Increment(_), Ok(outcome)) => Reply::Number(outcome.number),
        (Action::Spend(_), Ok(Outcome { applied, number, .. })) => {
            Reply::Spent { applied, left: number }
        }
        (_, Ok(outcome)) => Reply::Applied(outcome.applied),
    }
}
