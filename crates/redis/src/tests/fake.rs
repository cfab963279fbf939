//! A store in a map. It applies jobs late and in a random order, and fails keys by their names:
//! `stalled…` at its deadline, `unknown…`, `full…` and `lost…` at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use fastrand::Rng;
use hotshard_client::{
    Answer, Condition, Done, Entry, Error, Job, Lookups, Outcome, Page, UnixMillis, Write,
    parse_counter,
};

use super::client::Client;
use crate::backend::Backend;
use crate::{Config, ServeError, Server};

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
    /// The jobs submitted so far, and the keys that they looked up.
    pub jobs: usize,
    pub lookups: usize,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(|_| {}).unwrap()
    }

    pub fn with(adjust: impl FnOnce(&mut Config)) -> Result<Self, ServeError> {
        let mut config = Config::new(([127, 0, 0, 1], 0).into());
        adjust(&mut config);
        let state = Arc::<Mutex<State>>::default();
        let fake = Fake { state: state.clone(), running: Vec::new(), rng: Rng::with_seed(7) };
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
        let deadline = Instant::now() + Duration::from_secs(60);
        while !holds(self) {
            assert!(Instant::now() < deadline, "waited in vain: {:?}", self.server.stats());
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
    running: Vec<(u64, Job, Instant)>,
    rng: Rng,
}

impl Backend for Fake {
    fn submit(&mut self, token: u64, job: Job, within: Duration) {
        let stalls = |key: &[u8]| key.starts_with(b"stalled");
        let mut state = self.state.lock().unwrap();
        state.jobs += 1;
        let stalled = match &job {
            Job::Lookups(keys) => {
                state.lookups += keys.len();
                (0..keys.len()).any(|index| stalls(keys.key(index)))
            }
            Job::Write { key, .. } => stalls(key),
            _ => false,
        };
        let wait = if stalled { within } else { Duration::ZERO };
        self.running.push((token, job, Instant::now() + wait));
    }

    fn flush(&mut self) {}

    fn drain(&mut self, out: &mut Vec<(u64, Done)>) {
        let mut state = self.state.lock().unwrap();
        let (paused, now) = (state.paused, Instant::now());
        self.rng.shuffle(&mut self.running);
        let ends = |job: &mut (_, _, Instant)| !paused && job.2 <= now && self.rng.bool();
        let ended = self.running.extract_if(.., ends);
        out.extend(ended.map(|(token, job, _)| (token, state.apply(job))));
    }

    fn arm(&mut self) -> bool {
        std::thread::yield_now();
        self.running.is_empty()
    }

    fn wall(&self) -> UnixMillis {
        UnixMillis(1_700_000_000_000)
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
        match job {
            Job::Lookups(lookups) => Done::Lookups(self.look_up(lookups)),
            Job::Write { key, write } => Done::Write(self.write(key, write)),
            Job::Count => Done::Count(Ok(self.keys.len() as u64)),
            Job::Scan { cursor, .. } => Done::Scan(Ok(self.page(cursor as usize))),
        }
    }

    fn look_up(&self, mut lookups: Lookups) -> Lookups {
        for index in 0..lookups.len() {
            let key = lookups.key(index);
            let answer = match (failure(key), self.keys.get(key)) {
                (Err(error), _) => Answer::Unavailable(error),
                (_, Some(value)) => Answer::Value { value, expires: None },
                (_, None) => Answer::Absent,
            };
            lookups.set(index, answer);
        }
        lookups
    }

    /// Each key is a shard of its own.
    fn page(&self, shard: usize) -> Page {
        let entry = |key: &Vec<u8>| Entry {
            key: key.clone(),
            kind: Default::default(),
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
        let old = self.keys.get(&key).cloned();
        let counter = old.as_deref().map_or(Some(0), parse_counter).ok_or(Error::NotAnInteger);
        let counted = |number: i64| (true, number, Some(number.to_string().into_bytes()));
        let (applied, number, new) = match write {
            Write::Put { value, condition, .. } => {
                let holds = match condition {
                    Condition::Always => true,
                    Condition::Absent => old.is_none(),
                    Condition::Present => old.is_some(),
                    Condition::Equals(expected) => old == Some(expected),
                };
                (holds, 0, Some(value))
            }
            Write::Delete { .. } => (old.is_some(), 0, None),
            Write::Increment(by) => counted(counter?.checked_add(by).ok_or(Error::Overflow)?),
            Write::Spend(amount) if old.is_some() && counter? >= amount as i64 => {
                counted(counter? - amount as i64)
            }
            Write::Spend(_) => (false, counter?, None),
            Write::Expire { .. } | Write::Inspect => (old.is_some(), 0, old.clone()),
            _ => unreachable!("no test here sends {write:?}"),
        };
        match new {
            Some(value) if applied => self.keys.insert(key, value),
            None if applied => self.keys.remove(&key),
            _ => None,
        };
        Ok(Outcome { applied, existed: old.is_some(), number, old, ..Outcome::default() })
    }
}
