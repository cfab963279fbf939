//! A thread that calls the library in every way that it allows, and records what it is told.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use hotshard_client::{
    Answer, Condition, Done, Error, Expiry, Job, Lookups, Outcome, Pending, Store, Write,
};
use hotshard_history::{self as history, Action, FINAL_AFTER, Operation, Reply};

use crate::clients::recorder::{Request, SILENCE};
use crate::clients::resp::{expand, label};
use crate::clients::{Kind, Log, Mix, Site};

const MS: u64 = 1_000_000;
const LONGEST: Duration = Duration::from_secs(2);
const DEADLINES_US: [u64; 6] = [300, 2000, 10_000, 50_000, 2_000_000, 2_000_000];
/// A pipeline's tokens are used again as soon as they are free.
const TOKENS: u64 = 48;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// It waits or pauses in a pipeline, and so comes to run the node.
    Steady,
    /// It also drives and arms its pipeline, and sleeps elsewhere.
    Fickle,
    /// It polls plain calls, with a new waker each time.
    Polls,
    Waits,
}

pub struct Caller {
    site: Arc<Site>,
    store: Store,
    stop: Arc<AtomicBool>,
    id: u32,
    mixes: [Mix; 4],
    rng: Rng,
    log: Log,
}

/// One write, or a batch of lookups.
struct Sent {
    requests: Vec<Request>,
    call: u64,
    within: Duration,
}

impl Sent {
    fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.requests.iter().map(|(key, _)| key.as_bytes())
    }

    fn write(&self) -> Option<(&[u8], Write)> {
        let (key, action) = &self.requests[0];
        let write = match *action {
            Action::Get => return None,
            Action::Put { ref value, return_old, .. } => {
                let (condition, expiry) = (Condition::Always, Expiry::Never);
                Write::Put { value: expand(value), condition, expiry, return_old }
            }
            Action::Delete { return_old } => Write::Delete { return_old },
            Action::Expire(history::Expiry::After(nanos)) => {
                Write::Expire { expiry: Expiry::AfterMillis(nanos / MS), guard: Default::default() }
            }
            _ => unreachable!("no mix of a caller has {action}"),
        };
        Some((key.as_bytes(), write))
    }
}

enum Call {
    Read(Pending<Lookups>),
    Write(Pending<Outcome>),
}

impl Call {
    fn wait(self) -> Done {
        match self {
            Self::Read(read) => batch_done(read.wait()),
            Self::Write(write) => Done::Write(write.wait()),
        }
    }

    fn poll(&mut self, waker: &Waker) -> Poll<Done> {
        let context = &mut Context::from_waker(waker);
        match self {
            Self::Read(read) => Pin::new(read).poll(context).map(batch_done),
            Self::Write(write) => Pin::new(write).poll(context).map(Done::Write),
        }
    }
}

fn batch_done(batch: Result<Lookups, Error>) -> Done {
    Done::Lookups(batch.expect("the batch is within the limits"))
}

/// Sends the number of a call, and that of its poll.
struct Tell(mpsc::Sender<(usize, Option<u32>)>, usize, u32);

impl Wake for Tell {
    fn wake(self: Arc<Self>) {
        _ = self.0.send((self.1, Some(self.2)));
    }
}

impl Caller {
    pub fn new(site: &Arc<Site>, store: Store, stop: Arc<AtomicBool>) -> Self {
        let id = site.client_id(site.nodes.len());
        let kinds = [Kind::Auctions, Kind::HotReads, Kind::Overwrites, Kind::Tangles];
        let mixes = kinds.map(|kind| site.client(site.nodes.len(), kind).1);
        let rng = Rng::with_seed(site.seed << 32 | u64::from(id));
        Self { site: site.clone(), store, stop, id, mixes, rng, log: Log::default() }
    }

    pub fn run(mut self, manner: Manner) -> Log {
        while !self.stop.load(Relaxed) {
            if matches!(manner, Manner::Polls | Manner::Waits) {
                self.call(manner);
                continue;
            }
            let mut flights = HashMap::new();
            let life = catch_unwind(AssertUnwindSafe(|| self.use_pipeline(manner, &mut flights)));
            assert!(life.err().is_none_or(|panic| panic.is::<()>()), "the library panicked");
            flights.into_values().for_each(|sent| self.abandon(sent));
        }
        self.log
    }

    fn draw(&mut self) -> Sent {
        let [auctions, hot_reads, overwrites, tangles] = &mut self.mixes;
        let (mix, count) = match self.rng.u8(..16) {
            ..7 => (auctions, self.rng.u64(1..60)),
            7..11 => (hot_reads, self.rng.u64(1..17)),
            11..14 => (overwrites, 1),
            _ => (tangles, 1),
        };
        let requests = Vec::from_iter((0..count).map(|place| mix.request(place)));
        let short = Duration::from_micros(DEADLINES_US[self.rng.usize(..DEADLINES_US.len())]);
        let within = if requests[0].1.only_reads() { short } else { LONGEST };
        Sent { requests, call: self.site.now(), within }
    }

    /// One pipeline's life, which ends with jobs in flight, by a drop or a panic.
    fn use_pipeline(&mut self, manner: Manner, flights: &mut HashMap<u64, Sent>) {
        let (tell, told) = mpsc::channel();
        let mut pipeline = self.store.pipeline(move || _ = tell.send(()));
        let (mut results, mut spares) = (Vec::new(), Vec::<Lookups>::new());
        let until = self.site.now() + self.rng.u64(200..4000) * MS;
        let style = self.rng.u8(..if manner == Manner::Steady { 2 } else { 8 });
        loop {
            for _ in 0..self.rng.u8(1..3) {
                let Some(token) = (0..TOKENS).find(|it| !flights.contains_key(it)) else { break };
                let sent = self.draw();
                if let Some((key, write)) = sent.write() {
                    pipeline.write(token, key, &write, sent.within);
                } else {
                    let mut batch = spares.pop().unwrap_or_default();
                    batch.clear();
                    sent.keys().for_each(|key| batch.push(key).expect("the key is short"));
                    pipeline.submit(token, Job::Lookups(batch), sent.within);
                }
                flights.insert(token, sent);
            }
            pipeline.flush();
            if self.stop.load(Relaxed) || self.site.now() > until {
                if self.rng.bool() {
                    resume_unwind(Box::new(()));
                }
                return;
            }
            match if style > 3 { self.rng.u8(..6) } else { style } {
                0 => pipeline.wait(Duration::MAX),
                1 => pipeline.pause(Duration::from_micros(self.rng.u64(..3000))),
                2 => pipeline.drive(Duration::from_millis(self.rng.u64(..3000))),
                3 => {
                    told.try_iter().count();
                    if pipeline.arm() && told.recv_timeout(SILENCE).is_err() {
                        self.complain("an armed pipeline was never woken");
                    }
                }
                4 => pipeline.wait(Duration::ZERO),
                _ => thread::sleep(Duration::from_micros(self.rng.u64(..1500))),
            }
            pipeline.drain(&mut results);
            for (token, done) in results.drain(..) {
                match flights.remove(&token) {
                    Some(sent) => self.end(sent, &done),
                    None => self.complain("a job had a second result"),
                }
                if let Done::Lookups(batch) = done {
                    spares.push(batch);
                }
            }
        }
    }

    /// Makes a few plain calls together, and drops some of them.
    fn call(&mut self, manner: Manner) {
        let mut calls = Vec::new();
        for _ in 0..self.rng.u8(1..8) {
            let sent = self.draw();
            let call = match sent.write() {
                Some((key, write)) => Call::Write(self.store.write(key, write)),
                None => Call::Read(self.store.get_many(sent.keys(), sent.within)),
            };
            // Many unknown writes to one key would make its history too slow to check.
            if self.rng.u8(..40) == 0 && !sent.requests[0].0.contains("tangle") {
                self.abandon(sent);
            } else {
                calls.push((sent, call));
            }
        }
        if manner == Manner::Polls {
            self.poll(calls);
        } else {
            calls.sort_by_key(|(sent, _)| sent.within);
            calls.into_iter().for_each(|(sent, call)| self.end(sent, &call.wait()));
        }
        thread::sleep(Duration::from_millis(1));
    }

    /// Polls each call a few times unasked, and then only when the waker of its last poll is woken.
    fn poll(&mut self, calls: Vec<(Sent, Call)>) {
        let (tell, told) = mpsc::channel();
        let mut open = HashMap::new();
        for (nth, (sent, call)) in calls.into_iter().enumerate() {
            open.insert(nth, (sent, call, 0));
            (0..self.rng.u8(1..4)).for_each(|_| _ = tell.send((nth, None)));
        }
        while !open.is_empty() {
            let Ok((nth, poll)) = told.recv_timeout(SILENCE) else {
                open.into_values().for_each(|(sent, ..)| self.abandon(sent));
                return self.complain("a task was never woken");
            };
            if let Some((_, call, polls)) = open.get_mut(&nth)
                && poll.is_none_or(|poll| poll == *polls)
            {
                *polls += 1;
                if let Poll::Ready(done) =
                    call.poll(&Arc::new(Tell(tell.clone(), nth, *polls)).into())
                    && let Some((sent, ..)) = open.remove(&nth)
                {
                    self.end(sent, &done);
                }
            }
        }
    }

    fn abandon(&mut self, Sent { requests, call, .. }: Sent) {
        let end = self.site.now() + FINAL_AFTER;
        for (key, action) in requests.into_iter().filter(|(_, action)| !action.only_reads()) {
            let operation = Operation { client: self.id, call, end, action, reply: Reply::Unknown };
            self.log.history.record(key.as_bytes(), operation);
        }
    }

    fn end(&mut self, sent: Sent, done: &Done) {
        let (call, end) = (sent.call, self.site.now());
        if let Done::Lookups(batch) = done
            && !(0..batch.len()).map(|nth| batch.key(nth)).eq(sent.keys())
        {
            return self.complain(&format!("got {batch:?} for {:?}", sent.requests));
        }
        for (nth, (key, action)) in sent.requests.into_iter().enumerate() {
            let Some(reply) = reply(&action, done, nth) else {
                return self.complain(&format!("{key} {action} gave {done:?}"));
            };
            self.log.library_served += u64::from(!matches!(reply, Reply::Refused | Reply::Unknown));
            let operation = Operation { client: self.id, call, end, action, reply };
            self.log.history.record(key.as_bytes(), operation);
        }
    }

    fn complain(&mut self, what: &str) {
        self.log.complaints.push(format!("caller {}: {what}", self.id));
    }
}

/// Nothing, if no fault excuses the result.
fn reply(action: &Action, done: &Done, nth: usize) -> Option<Reply> {
    Some(match (done, action) {
        (Done::Lookups(batch), Action::Get) => match batch.answer(nth) {
            Answer::Value { value, .. } => Reply::Value(Some(label(value))),
            Answer::Absent => Reply::Value(None),
            Answer::Unavailable(Error::TryAgain) => Reply::Refused,
            _ => return None,
        },
        (
            Done::Write(Ok(outcome)),
            Action::Put { return_old: true, .. } | Action::Delete { .. },
        ) => Reply::Value(outcome.old.as_deref().map(label)),
        (Done::Write(Ok(outcome)), _) => Reply::Applied(outcome.applied),
        (Done::Write(Err(Error::TryAgain)), _) => Reply::Refused,
        (Done::Write(Err(Error::Unknown)), _) => Reply::Unknown,
        _ => return None,
    })
}
