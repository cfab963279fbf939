//! A store in a map. It applies jobs late and in a random order, and fails keys by their names:
//! `stalled…` at its deadline, `unknown…`, `full…` and `lost…` at once. `busy…` refuses its first few
//! writes, and `crowded…` has no room for a value to grow.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;
use hotshard_client::{
    Answer, Condition, Done, Entry, Error, IdDigest, Job, Kind, Lookups, MAX_VALUE, Moment,
    Outcome, Page, UnixMillis, Version, Write, moment, most_returned, parse_counter,
};

use super::client::Client;
use crate::backend::Backend;
use crate::{Config, ServeError, Server};

/// How often a busy key refuses.
const REFUSALS: usize = 2;

/// A running front end and the store behind it.
pub struct Rig {
    pub server: Server,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct State {
    pub keys: BTreeMap<Vec<u8>, Vec<u8>>,
    /// While set, no job ends.
    pub paused: bool,
    /// While set, no write does.
    pub holds_writes: bool,
    /// The jobs submitted so far, and the keys that they looked up.
    pub jobs: usize,
    pub lookups: usize,
    pub ended: usize,
    /// The most lookups that a batch has said its connection has under way.
    pub deepest: usize,
    /// The bytes of the values that lookups have brought.
    pub fetched: usize,
    /// The most bytes that the writes so far could return, were each key's value the largest.
    pub may_return: usize,
    /// While set, each lookup of this counter adds one to it, as another client might.
    pub rising: Option<Vec<u8>>,
    /// While set, an answer for a counter has that as its version. Spaces may follow it.
    pub has_versions: bool,
    /// The deadline of each batch comes just before the answer for this place in it.
    pub unanswered: Option<usize>,
    /// The front end's thread stands still for this long at its next turn.
    pub pause: Option<Duration>,
    /// The time that the front end's clock has missed.
    pub frozen: Duration,
    /// The bytes that the writes so far have carried.
    pub written: usize,
    /// A count takes this long, and fails if its deadline comes first.
    pub counting: Duration,
    /// While set, a batch that is submitted after its deadline gets no answers.
    pub keeps_deadlines: bool,
    /// While set, the front end's clock counts a busy turn as at most 1 ms, however little CPU it gets.
    pub is_prompt: bool,
    /// How many writes each key has refused for being busy.
    refusals: HashMap<Vec<u8>, usize>,
    /// The first outcome of each write that had an id.
    ids: HashMap<(Vec<u8>, IdDigest), Outcome>,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(|_| {}).unwrap()
    }

    pub fn with(adjust: impl FnOnce(&mut Config)) -> Result<Self, ServeError> {
        let mut config = Config::new(([127, 0, 0, 1], 0).into());
        adjust(&mut config);
        let state = Arc::<Mutex<State>>::default();
        let fake = Fake {
            state: state.clone(),
            running: Vec::new(),
            late: HashSet::new(),
            rng: Rng::with_seed(7),
            clock: [moment(); 2],
            is_idle: false,
        };
        Ok(Self { server: Server::start(config, |_| fake)?, state })
    }

    pub fn client(&self) -> Client {
        Client::connect(self.server.address())
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Waits until `holds` does.
    pub fn until(&self, holds: impl Fn(&Self) -> bool) {
        let deadline = moment() + Duration::from_secs(60);
        while !holds(self) {
            assert!(moment() < deadline, "waited in vain: {:?}", self.server.stats());
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Lets the jobs end a little after the shutdown has begun.
    pub fn shut_down_and_resume(self) {
        let Self { server, state } = self;
        let address = server.address();
        let stopping = std::thread::spawn(|| server.shutdown());
        while std::net::TcpStream::connect(address).is_ok() {
            std::thread::sleep(Duration::from_millis(2));
        }
        state.lock().unwrap().paused = false;
        stopping.join().unwrap();
    }
}

struct Fake {
    state: Arc<Mutex<State>>,
    running: Vec<(u64, Job, Moment)>,
    /// The tokens of the jobs that will miss their deadlines.
    late: HashSet<u64>,
    rng: Rng,
    /// The front end's last reading, and the true time then.
    clock: [Moment; 2],
    is_idle: bool,
}

impl Backend for Fake {
    fn submit(&mut self, token: u64, mut job: Job, deadline: Moment) {
        let stalls = |key: &[u8]| key.starts_with(b"stalled");
        let mut state = self.state.lock().unwrap();
        state.jobs += 1;
        let stalled = match &job {
            Job::Lookups(keys) => {
                state.lookups += keys.len();
                state.deepest = state.deepest.max(keys.depth());
                (0..keys.len()).any(|index| stalls(keys.key(index)))
            }
            Job::Write { key, .. } | Job::BulkWrite { key, .. } => stalls(key),
            _ => false,
        };
        if stalled && let Job::Lookups(lookups) = &mut job {
            lookups.refund();
        }
        if let Job::Write { write, .. } | Job::BulkWrite { write, .. } = &job {
            state.written += write.payload();
            state.may_return += most_returned(write.steps()).min(MAX_VALUE);
        }
        let takes = if matches!(job, Job::Count) { state.counting } else { Duration::ZERO };
        let ends = if stalled { deadline } else { moment() + takes };
        self.late.extend((!takes.is_zero() && ends > deadline).then_some(token));
        let is_late = state.keeps_deadlines && deadline <= moment();
        self.late.extend((is_late && matches!(job, Job::Lookups(_))).then_some(token));
        self.running.push((token, job, ends.min(deadline)));
    }

    fn flush(&mut self) {
        let pause = self.state.lock().unwrap().pause.take();
        pause.into_iter().for_each(std::thread::sleep);
    }

    fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        let mut state = self.state.lock().unwrap();
        let (paused, now) = (state.paused, moment());
        self.rng.shuffle(&mut self.running);
        let holds_writes = state.holds_writes;
        let is_held = |job: &Job| paused || holds_writes && !matches!(job, Job::Lookups(_));
        let ends = |job: &mut (_, _, Moment)| !is_held(&job.1) && job.2 <= now && self.rng.bool();
        let ended = self.running.extract_if(.., ends);
        out.extend(ended.map(|(token, job, _)| match (self.late.remove(&token), job) {
            (true, Job::Lookups(lookups)) => (token, Done::Lookups(lookups)),
            (true, _) => (token, Done::Count(Err(Error::TryAgain))),
            (false, job) => (token, state.apply(job)),
        }));
    }

    fn arm(&mut self) -> bool {
        // On a busy host each yield costs a time slice, which jobs that are due cannot spare.
        let now = moment();
        if self.state.lock().unwrap().paused || self.running.iter().all(|job| job.2 > now) {
            std::thread::yield_now();
        }
        self.is_idle = self.running.is_empty();
        self.is_idle
    }

    fn now(&mut self) -> Moment {
        let most = match (self.state.lock().unwrap().is_prompt, std::mem::take(&mut self.is_idle)) {
            (false, _) => Duration::MAX,
            (true, true) => crate::limits::SWEEP,
            (true, false) => Duration::from_millis(1),
        };
        let ([shown, then], now) = (self.clock, moment());
        self.clock = [shown + (now - then).min(most), now];
        self.clock[0]
    }

    fn frozen(&self) -> Duration {
        self.state.lock().unwrap().frozen
    }

    fn wall(&self) -> UnixMillis {
        UnixMillis(1_700_000_000_000)
    }

    fn memory(&self) -> u64 {
        0
    }
}

fn failure(key: &[u8]) -> Result<(), Error> {
    let failures = [
        ("stalled", Error::TryAgain),
        ("unknown", Error::Unknown),
        ("full", Error::OutOfMemory),
        ("lost", Error::DataLoss),
    ];
    failures.iter().find(|(name, _)| key.starts_with(name.as_bytes())).map_or(Ok(()), |f| Err(f.1))
}

impl State {
    fn apply(&mut self, job: Job) -> Done {
        self.ended += 1;
        match job {
            Job::Lookups(lookups) => Done::Lookups(self.look_up(lookups)),
            Job::Write { key, write } | Job::BulkWrite { key, write, .. } => {
                Done::Write(self.write(key, write))
            }
            Job::Count => Done::Count(Ok(self.keys.len() as u64)),
            Job::Scan { cursor, .. } | Job::ScanKeys { cursor, .. } => {
                Done::Scan(Ok(self.page(cursor as usize)))
            }
        }
    }

    /// The keys are looked up from the last to the first.
    fn look_up(&mut self, mut lookups: Lookups) -> Lookups {
        for index in (0..lookups.len()).rev() {
            let key = lookups.key(index);
            if self.rising.as_deref() == Some(key) {
                self.write(key.to_vec(), Write::Increment(1)).unwrap();
            }
            let in_time =
                if self.unanswered == Some(index) { Err(Error::TryAgain) } else { Ok(()) };
            let answer = match (failure(key).and(in_time), self.keys.get(key)) {
                (Err(error), _) => Answer::Unavailable(error),
                (_, Some(value)) => Answer::Value { value, expires: None },
                (_, None) => Answer::Absent,
            };
            lookups.set(index, answer);
            if let Answer::Value { value, .. } = lookups.answer(index) {
                self.fetched += value.len();
                let version = parse_counter(value.trim_ascii_end()).filter(|_| self.has_versions);
                lookups.set_version(index, Version(version.unwrap_or(0) as u64));
            }
        }
        lookups
    }

    /// Each key is a shard of its own.
    fn page(&self, shard: usize) -> Page {
        let entry = |key: &Vec<u8>| Entry {
            key: key.clone(),
            kind: Kind::String,
            value: Vec::new(),
            expires: None,
        };
        let next = if shard + 1 < self.keys.len() { shard + 1 } else { 0 };
        Page {
            entries: self.keys.keys().nth(shard).map(entry).into_iter().collect(),
            cursor: next as u64,
        }
    }

    fn write(&mut self, key: Vec<u8>, write: Write) -> Result<Outcome, Error> {
        failure(&key)?;
        if key.starts_with(b"busy") && *self.refusals.entry(key.clone()).or_default() < REFUSALS {
            *self.refusals.entry(key).or_default() += 1;
            return Err(Error::TryAgain);
        }
        if key.starts_with(b"crowded")
            && self.keys.get(&key).is_some_and(|old| write.payload() > old.len())
        {
            return Err(Error::OutOfMemory);
        }
        if let Write::Atomic(steps) = write {
            let most = most_returned(&steps);
            // This runs on the port's thread. Copying each large value only to refuse it would use up the writes' time.
            if steps.get(1) == Some(&Write::Inspect)
                && matches!(steps[0], Write::ReturnAtMost(_))
                && self.keys.get(&key).is_some_and(|value| value.len() > most)
            {
                return Err(Error::ListTooLong);
            }
            let (mut outcome, before) = (Outcome::default(), self.keys.get(&key).cloned());
            let ids = steps.iter().filter_map(|step| Some((key.clone(), step.id()?)));
            let new_ids = Vec::from_iter(ids.filter(|id| !self.ids.contains_key(id)));
            steps.into_iter().for_each(|step| outcome.push_step(&self.write(key.clone(), step)));
            if outcome.old.as_ref().unwrap().len() > most {
                new_ids.iter().for_each(|id| _ = self.ids.remove(id));
                self.keys.remove(&key);
                self.keys.extend(before.map(|value| (key, value)));
                return Err(Error::ListTooLong);
            }
            return Ok(outcome);
        }
        if let Write::ReturnAtMost(_) = write {
            return Ok(Outcome::default());
        }
        let Some(id) = write.id().map(|id| (key.clone(), id)) else {
            return self.change(key, write);
        };
        let outcome = self.ids.get(&id).cloned().map_or_else(|| self.change(key, write), Ok)?;
        Ok(self.ids.entry(id).or_insert(outcome).clone())
    }

    fn change(&mut self, key: Vec<u8>, write: Write) -> Result<Outcome, Error> {
        let old = self.keys.get(&key).cloned();
        let counter = old.as_deref().map_or(Some(0), parse_counter).ok_or(Error::NotAnInteger);
        let counted = |number: i64| (true, number, Some(number.to_string().into_bytes()));
        let (applied, number, new) = match write {
            Write::Put { value, condition, .. } => {
                let holds = match condition {
                    Condition::Always | Condition::Unguarded { .. } => true,
                    Condition::Absent => old.is_none(),
                    Condition::Present => old.is_some(),
                    Condition::Equals(expected) => old == Some(expected),
                };
                (holds, 0, Some(value))
            }
            Write::Delete { .. } => (old.is_some(), 0, None),
            Write::Increment(by) | Write::IncrementOnce { by, .. } => {
                counted(counter?.checked_add(by).ok_or(Error::Overflow)?)
            }
            Write::SpendOnce { amount, .. } if old.is_some() && counter? >= amount as i64 => {
                counted(counter? - amount as i64)
            }
            Write::SpendOnce { .. } => (false, counter?, None),
            Write::Expire { .. } | Write::Inspect => {
                let existed = old.is_some();
                return Ok(Outcome { applied: existed, existed, old, ..Outcome::default() });
            }
            // Hashes and the rest are tested against a real cluster.
            _ => return Err(Error::WrongType),
        };
        match new {
            Some(value) if applied => self.keys.insert(key, value),
            None if applied => self.keys.remove(&key),
            _ => None,
        };
        Ok(Outcome { applied, existed: old.is_some(), kind: Kind::String, number, old })
    }
}
