//! Follows each job from its call to its end, and writes the history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hotshard_format::ids::ShardId;
use hotshard_format::record::Kind;
use hotshard_format::time::{LEAST_WRITE_TIME, Now, REQUEST_LIMIT};
use hotshard_format::write::{Error, Write};
use hotshard_history::{Action, FINAL_AFTER, History, Operation, Reply};
use hotshard_node::{Answer, Deadline, Done, Job, Lookups, Page, Phase, Ticket};

use crate::dice::{MICRO, MILLI, Nanos};
use crate::figures::Request;
use crate::host::{Host, Hosts};
use crate::node::Input;
use crate::report::{Check, Failure};
use crate::world::{Event, World};
use crate::{keys, translate};

/// The longest deadline.
pub const PATIENT: Nanos = REQUEST_LIMIT.as_nanos() as Nanos;
/// The least time with which a write is sent.
pub const SENDABLE: Nanos = hotshard_format::time::FINAL_AFTER.as_nanos() as Nanos;
/// With this much memory, a node has room for all the ids that a run can send.
const ROOM_FOR_IDS: u64 = 1 << 20;
/// How late a running node may end a job.
const GRACE: Nanos = 25 * MILLI;

#[derive(Default)]
pub struct Ledger {
    pub history: History,
    /// By ticket. `None` once a job has ended.
    jobs: Vec<Option<Box<Open>>>,
    pub open: usize,
    /// Jobs that ended in an error.
    pub errors: u64,
    /// For each node and shard, the call of the newest job that failed although it had all the time it could ask.
    /// A count or a scan has no one shard.
    pub last_failed: BTreeMap<(usize, Option<ShardId>), Nanos>,
    /// The times at which all nodes were asked for every key, with when each answered and the shards that it lacked.
    pub probes: BTreeMap<Nanos, Vec<(Nanos, BTreeSet<ShardId>)>>,
    /// The shard, the call and the description of each job that ended in `DATALOSS` and had no excuse yet.
    losses: Vec<(Option<ShardId>, Nanos, String)>,
    /// What the newest count found.
    pub count: Option<u64>,
    /// The scan that is under way.
    pub scan: Option<Scan>,
}

impl Ledger {
    pub fn next_ticket(&self) -> Ticket {
        Ticket(self.jobs.len() as u64)
    }
}

struct Open {
    node: usize,
    call: Nanos,
    deadline: Nanos,
    /// Until when a write may wait to learn what became of it.
    in_doubt: Nanos,
    /// A short deadline, or a node that is not serving, explains any refusal or unknown outcome.
    excused: bool,
    /// Its deadline is short but its time in doubt is not, which explains only a refusal.
    may_be_refused: bool,
    /// It is a write whose caller was held up until it had less than the least time.
    is_late: bool,
    write: Option<Sent>,
    /// Until the caller's thread has handed it to the node.
    with_caller: Option<(Job, Now)>,
}

struct Sent {
    key: Vec<u8>,
    write: Write,
}

pub struct Scan {
    node: usize,
    began: Nanos,
    unseen: BTreeSet<Vec<u8>>,
}

impl World {
    /// Calls node `n`. The caller's thread reads the clock, and is then held up for `stall`.
    pub(crate) fn call(&mut self, n: usize, job: Job, within: Nanos, stall: Nanos) {
        self.call_until(n, job, (within, within), stall);
    }

    /// The same, with more time for a write that is in doubt.
    pub(crate) fn call_until(
        &mut self,
        n: usize,
        job: Job,
        (within, in_doubt): (Nanos, Nanos),
        stall: Nanos,
    ) {
        let Some(phase) = self.phase(n) else { return };
        let (ticket, now) = (self.ledger.jobs.len(), self.clock(Host::Node(n)));
        let write = match &job {
            Job::Write { key, write } | Job::BulkWrite { key, write, .. } => {
                self.workload.write_began(key);
                Some(Sent { key: key.clone(), write: write.clone() })
            }
            _ => None,
        };
        self.trace_job(n, ticket, &job);
        self.ledger.open += 1;
        let after = |span| self.clocks[n].when(now.moment + Duration::from_nanos(span));
        self.ledger.jobs.push(Some(Box::new(Open {
            node: n,
            call: self.now(),
            deadline: after(within),
            in_doubt: after(in_doubt),
            excused: in_doubt < PATIENT || stall > 0 || phase != Phase::Serving,
            may_be_refused: within < PATIENT,
            is_late: write.is_some() && stall + LEAST_WRITE_TIME.as_nanos() as Nanos > within,
            write,
            with_caller: Some((job, now)),
        })));
        match stall {
            0 => self.caller_goes_on(ticket),
            _ => self.queue.after(stall, Event::Caller(ticket)),
        }
    }

    pub(crate) fn caller_goes_on(&mut self, ticket: usize) {
        let Some(open) = &mut self.ledger.jobs[ticket] else { return };
        let (mut job, now) = open.with_caller.take().expect("a caller goes on once");
        let (n, ticket) = (open.node, Ticket(ticket as u64));
        let [at, in_doubt] =
            [open.deadline, open.in_doubt].map(|it| self.clocks[n].read(it).moment);
        open.deadline = open.deadline.max(self.queue.now());
        if let (Job::Lookups(lookups), Some(process)) = (&mut job, &self.nodes[n]) {
            process.mirror.prepare(lookups, now.moment);
        }
        self.give_node(n, Input::Job(ticket, job, Deadline { at, in_doubt }));
    }

    /// A node's jobs end by its own clock, which is about to stand still.
    pub(crate) fn prolong_jobs(&mut self, n: usize, span: Nanos) {
        for open in self.ledger.jobs.iter_mut().flatten().filter(|open| open.node == n) {
            open.deadline += span;
            open.in_doubt += span;
        }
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
        let is_loaded = self.count_in_figures(ticket, open.call, &done);
        match (done, open.write.take()) {
            (Done::Write(result), Some(sent)) => {
                if let Err(error) = result {
                    self.note_error_of_write(&open, ticket, &sent, error);
                }
                let is_late = self.now() > open.deadline + GRACE && result != Err(Error::Unknown);
                self.tally.add("writes answered past their deadlines", is_late.into());
                let in_pause = self.faults.paused_until.iter().any(|until| *until > self.now());
                let took = if in_pause && !open.excused { self.now() - open.call } else { 0 };
                self.tally.add("writes that took 20 ms in a pause", (took > 20 * MILLI).into());
                self.tally.add("writes that took 50 ms in a pause", (took > 50 * MILLI).into());
                self.note_for_feed(&sent.key, &sent.write, &result);
                let action = translate::action(&sent.write);
                // The repeat of an id stores nothing.
                let is_stored = !matches!(action, Action::Once { .. })
                    && result.as_ref().is_ok_and(|outcome| outcome.applied);
                let running = (0..self.setup.servers).filter(|&s| self.is_running(Host::Server(s)));
                let is_alone = is_stored && !self.map().owed.is_empty() && running.count() < 2;
                self.tally.add("changes acknowledged with one server", is_alone.into());
                let reply = translate::reply(&action, result);
                // These would swamp the history. The value of one that applied all the same would have no writer there.
                if is_loaded && reply == Reply::Refused {
                    return self.workload.write_ended(&sent.key, None);
                }
                // Its answer may come later, but it takes effect by its deadline or never.
                self.write_ended(&open, self.now().min(open.deadline), sent, action, reply);
            }
            (Done::Lookups(lookups), None) => self.lookups_ended(&open, ticket, &lookups),
            (Done::Scan(Ok(page)), None) => self.page_ended(*open, page),
            (Done::Scan(Err(error)), None) => {
                self.ledger.scan = None;
                self.note_error_of_all_shards(&open, ticket, error);
            }
            (Done::Count(Ok(count)), None) => self.ledger.count = Some(count),
            (Done::Count(Err(error)), None) => self.note_error_of_all_shards(&open, ticket, error),
            (done, _) => {
                self.fail(Check::EndsOnce, format!("{ticket:?} ended as another job: {done:?}"))
            }
        }
    }

    /// Says whether the job was a loader's.
    fn count_in_figures(&mut self, ticket: Ticket, call: Nanos, done: &Done) -> bool {
        let is_failure = |error: &Error| !translate::is_answer(*error);
        let (request, error) = match done {
            Done::Write(result) => {
                (Request::Update, result.as_ref().err().copied().filter(is_failure))
            }
            Done::Lookups(all) => {
                let errors = (0..all.len()).filter_map(|index| all.content(index).err());
                (Request::Lookups, errors.into_iter().find(is_failure))
            }
            _ => return false,
        };
        let (is_loaded, now) = (self.loader_goes_on(ticket, error.is_some()), self.now());
        if self.calm.span.contains(&now) {
            let request = if is_loaded { Request::Put } else { request };
            self.tally.figures.requests.entry(request).or_default().note(now - call, error);
        }
        is_loaded
    }

    fn shard_of(&self, key: &[u8]) -> ShardId {
        keys::shard_of(&self.map().settings, key)
    }

    /// A job's deadline, or the first time after it at which its node could take a turn.
    fn due(&self, open: &Open) -> Nanos {
        let busy_until = self.nodes[open.node].as_ref().map_or(0, |process| process.held_up_until);
        open.deadline
            .max(open.in_doubt)
            .max(busy_until)
            .max(self.paused_until(Host::Node(open.node)))
    }

    /// A key whose lost record a put has replaced still refuses ids, since it cannot tell them from those that it has
    /// lost. The pool's bytes no longer show that, so it is no sign of a failed node. A loss must still explain it.
    fn note_error_of_write(&mut self, open: &Open, ticket: Ticket, sent: &Sent, error: Error) {
        let lacks_ids = error == Error::DataLoss
            && sent.write.id().is_some()
            && self.faults.excuses.replicas_lost;
        let before = lacks_ids.then(|| self.ledger.last_failed.clone());
        self.note_error(open, ticket, Some(self.shard_of(&sent.key)), error);
        before.into_iter().for_each(|before| self.ledger.last_failed = before);
    }

    /// A count or a scan also needs the shards that have no key. So it is no sign of a failed node if it is
    /// refused while a damaged log waits for its other replica. A fault must still explain it.
    fn note_error_of_all_shards(&mut self, open: &Open, ticket: Ticket, error: Error) {
        let before = self.ledger.last_failed.clone();
        self.note_error(open, ticket, None, error);
        if error == Error::TryAgain && !self.shards_awaiting_a_replica().is_empty() {
            self.ledger.last_failed = before;
        }
    }

    fn note_error(&mut self, open: &Open, ticket: Ticket, shard: Option<ShardId>, error: Error) {
        let (name, for_lack_of_time) = match error {
            _ if translate::is_answer(error) => return,
            Error::TooManyIds => ("too many ids", false),
            Error::TryAgain => ("TRYAGAIN", true),
            Error::Unknown => ("UNKNOWN", true),
            Error::OutOfMemory => ("OOM", false),
            _ => ("DATALOSS", false),
        };
        self.tally.add(name, 1);
        self.tally
            .add("TRYAGAIN in spite of time", (error == Error::TryAgain && !open.is_late).into());
        let is_bystander = || !open.excused && !self.was_cut_off(Host::Node(open.node));
        let harms_bystander = error == Error::Unknown && is_bystander();
        self.tally.add("UNKNOWN on nodes that were not cut off", harms_bystander.into());
        self.ledger.errors += 1;
        self.judge_losses();
        let hurried = open.excused
            || open.may_be_refused && error == Error::TryAgain
            || self.was_slow(Host::Node(open.node), open.call)
            || self.phase(open.node) != Some(Phase::Serving);
        let excused = for_lack_of_time && hurried
            || error == Error::TooManyIds && self.setup.node_memory < ROOM_FOR_IDS;
        if !excused {
            self.tally.add("errors of patient callers", 1);
            let is_onset = self.faults.excuses.follows_onset(self.now());
            self.tally.add("errors as a part turned slow", is_onset.into());
            let newest = self.ledger.last_failed.entry((open.node, shard)).or_default();
            *newest = open.call.max(*newest);
        }
        if !excused
            && !self.faults.excuses.explain(error, Host::Node(open.node), open.call, self.now())
        {
            let (node, call) = (open.node, open.call as f64 / 1e9);
            let detail =
                format!("{ticket:?}, called on node{node} at {call:.6} s, ended in {error:?}");
            match error {
                Error::DataLoss if self.faults.excuses.pool_was_harmed => {
                    self.ledger.losses.push((shard, open.call, detail))
                }
                _ if self.upset(Check::Explained, detail.clone()) => {}
                _ => self.fail(Check::Explained, detail),
            }
        }
    }

    /// Each `DATALOSS` needs a loss in its own shard, which the map may have shown only later.
    pub(crate) fn check_losses(&self) -> Result<(), Failure> {
        let mut losses = self.ledger.losses.iter();
        match losses.find(|(shard, ..)| !self.faults.excuses.explain_loss(*shard)) {
            Some((_, at, detail)) => {
                Err(Failure { check: Check::Explained, at: *at, detail: detail.clone() })
            }
            None => Ok(()),
        }
    }

    /// Whether it has ever been cut from all servers or all other nodes.
    fn was_cut_off(&self, node: Host) -> bool {
        [Hosts::SERVERS, Hosts::NODES].into_iter().any(|role| {
            let mut others =
                self.setup.hosts().iter().filter(|it| role.contains(*it) && *it != node);
            others.all(|other| self.net.cut_until(node, other) > 0)
        })
    }

    fn write_ended(&mut self, open: &Open, end: Nanos, sent: Sent, action: Action, reply: Reply) {
        self.workload.write_ended(&sent.key, (reply == Reply::Unknown).then_some(end));
        self.tally.add("atomic lists", matches!(reply, Reply::Steps(_)).into());
        self.consider_repeating(&sent.key, sent.write, &reply);
        self.record_until(end, open, &sent.key, action, reply);
    }

    fn lookups_ended(&mut self, open: &Open, ticket: Ticket, lookups: &Lookups) {
        let is_refused = |answer| answer == Answer::Unavailable(Error::TryAgain);
        let early = self.now() + MILLI < open.deadline && lookups.answers().any(is_refused);
        self.tally.add("lookups refused early", early.into());
        let is_quick = self.now() - open.call < 4 * self.setup.latency;
        self.tally
            .add(if is_quick { "batches within two round trips" } else { "slower batches" }, 1);
        if self.ledger.probes.contains_key(&open.call) && lookups.len() >= self.workload.load.keys {
            let unread = (0..lookups.len())
                .filter(|index| lookups.content(*index).is_err_and(|it| !translate::is_answer(it)));
            let answer = (self.now(), unread.map(|it| self.shard_of(lookups.key(it))).collect());
            self.ledger.probes.entry(open.call).or_default().push(answer);
        }
        for index in 0..lookups.len() {
            match lookups.content(index) {
                Ok(found) => {
                    self.saw(open, lookups.key(index), found.map(|it| (it.kind, it.value)))
                }
                Err(error) => {
                    self.note_error(open, ticket, Some(self.shard_of(lookups.key(index))), error)
                }
            }
        }
    }

    fn saw(&mut self, open: &Open, key: &[u8], found: Option<(Kind, &[u8])>) {
        self.workload.saw(key, found.map(|(_, value)| value));
        let (action, reply) = translate::read(found);
        self.tally.add("hashes read", (action == Action::GetFields).into());
        self.record(open, key, action, reply);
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
            let unseen = self.workload.names().cloned().collect();
            self.ledger.scan = Some(Scan { node: n, began: self.now(), unseen });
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
        open.call = scan.began;
        for entry in page.entries {
            assert!(self.workload.has(&entry.key), "a scan lists only keys that were written");
            self.saw(&open, &entry.key, Some((entry.kind, &entry.value)));
            scan.unseen.remove(&entry.key);
        }
        if page.cursor != 0 {
            self.ledger.scan = Some(scan);
            return self.ask_for_page(open.node, page.cursor);
        }
        self.tally.add("whole scans", 1);
        for key in &scan.unseen {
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
            if let Some(sent) = open.write.take() {
                self.tally.add("writes whose node died", 1);
                self.note_for_feed(&sent.key, &sent.write, &Err(Error::Unknown));
                let action = translate::action(&sent.write);
                self.write_ended(&open, open.call + FINAL_AFTER, sent, action, Reply::Unknown);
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
