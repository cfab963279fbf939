//! Servers that speak the Redis protocol: one that takes any key, or the primaries of a cluster.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hotshard_client::{Answer, Done, Error, Job, Lookups, Outcome, Write};
use rustix::event::{Timespec, poll};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::Target;
use super::connection::{Connection, Expected};
use super::reply::Reply;

pub const SLOTS: usize = 16_384;

/// Where one generator connects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoints {
    pub addresses: Vec<String>,
    /// For a cluster, each slot's place in `addresses`, and writes are confirmed with `WAIT 1`.
    /// Without it any address takes any key, and they take turns.
    pub slots: Option<Vec<u16>>,
    pub password_file: Option<PathBuf>,
    /// The time between two sends on a connection for lookups, and on one for writes.
    pub gather: [Duration; 2],
}

impl Endpoints {
    pub fn password(file: Option<&PathBuf>) -> Result<Option<String>> {
        let read = |path| std::fs::read_to_string(path).with_context(|| format!("read {path:?}"));
        Ok(file.map(read).transpose()?.map(|text| text.trim().to_owned()))
    }
}

pub struct Resp {
    /// For each address, one for lookups and then one for writes.
    connections: Vec<Connection>,
    /// For each connection, the writes that wait for their `WAIT`.
    unconfirmed: Vec<Vec<(u64, Outcome)>>,
    slots: Option<Vec<u16>>,
    jobs: Slab<(u64, Lookups)>,
    submitted: usize,
    ready: Vec<usize>,
    complaint: Option<String>,
}

impl Resp {
    pub fn connect(endpoints: &Endpoints) -> Result<Self> {
        let password = Endpoints::password(endpoints.password_file.as_ref())?;
        let mut connections = Vec::new();
        for address in &endpoints.addresses {
            for (confirms, gather) in
                [false, endpoints.slots.is_some()].into_iter().zip(endpoints.gather)
            {
                let mut connection = Connection::open(address, gather, confirms)
                    .with_context(|| format!("connect to {address:?}"))?;
                if let Some(password) = &password {
                    connection.command(2, [b"AUTH", password.as_bytes()]);
                    connection.expect(Expected::Auth);
                }
                connections.push(connection);
            }
        }
        let (unconfirmed, slots) = (vec![Vec::new(); connections.len()], endpoints.slots.clone());
        let (jobs, ready) = (Slab::new(), Vec::new());
        Ok(Self { connections, unconfirmed, slots, jobs, submitted: 0, ready, complaint: None })
    }

    /// The connection for a key's lookups. The benchmark's keys have no hash tags.
    #[inline]
    fn route(&self, key: &[u8]) -> usize {
        let slot = || usize::from(crc16::State::<crc16::XMODEM>::calculate(key)) % SLOTS;
        let in_turn = || self.submitted % (self.connections.len() / 2);
        2 * self.slots.as_ref().map_or_else(in_turn, |slots| usize::from(slots[slot()]))
    }

    fn look_up(&mut self, token: u64, lookups: Lookups) {
        let (job, count) = (self.jobs.vacant_key(), lookups.len());
        if self.slots.is_none() {
            let at = self.route(&[]);
            let (connection, keys) = (&mut self.connections[at], 0..count);
            let words = keys.clone().map(|index| lookups.key(index));
            connection.command(count + 1, [&b"MGET"[..]].into_iter().chain(words));
            connection.expect(Expected::Array(count));
            keys.for_each(|index| connection.expect(Expected::Key { job, index }));
        } else {
            // A cluster refuses an MGET across slots.
            for index in 0..count {
                let at = self.route(lookups.key(index));
                self.connections[at].command(2, [b"GET", lookups.key(index)]);
                self.connections[at].expect(Expected::Key { job, index });
            }
        }
        self.jobs.insert((token, lookups));
    }

    /// Waits up to `most`, and lists the connections that are ready.
    fn poll(&mut self, most: Duration) {
        let interests = self.connections.iter().enumerate();
        let (places, mut sockets): (Vec<_>, Vec<_>) =
            interests.filter_map(|(at, connection)| Some((at, connection.interest()?))).unzip();
        self.ready.clear();
        if sockets.is_empty() && most.is_zero() {
            return;
        }
        // An interrupted wait lists nothing, and the next turn repeats it.
        if poll(&mut sockets, Timespec::try_from(most).ok().as_ref()).is_ok() {
            let ready = places.iter().zip(&sockets).filter(|(_, fd)| !fd.revents().is_empty());
            self.ready.extend(ready.map(|(at, _)| at));
        }
    }

    /// Runs `step` on a connection. If that fails, so does all that the connection carries.
    fn step(&mut self, at: usize, step: Step, ended: &mut Vec<(u64, Done)>) {
        let mut sink = Sink {
            jobs: &mut self.jobs,
            unconfirmed: self.slots.as_ref().map(|_| &mut self.unconfirmed[at]),
            complaint: &mut self.complaint,
            ended,
        };
        let connection = &mut self.connections[at];
        let result = match step {
            Step::Send(now) => connection.send(now),
            Step::Receive => connection.receive(|expected, reply| sink.take(expected, reply)),
        };
        if let Err(error) = result {
            let error = format!("the connection failed: {error}");
            connection.fail(&error, |expected, reply| sink.take(expected, reply));
        }
    }
}

enum Step {
    Send(Instant),
    Receive,
}

impl Target for Resp {
    #[inline]
    fn submit(&mut self, token: u64, job: Job, _within: Duration) {
        self.submitted += 1;
        let (key, write) = match job {
            Job::Lookups(lookups) => return self.look_up(token, lookups),
            Job::Write { key, write } => (key, write),
            job => unreachable!("the generator made {job:?}"),
        };
        let at = self.route(&key) + 1;
        match &write {
            Write::Put { value, .. } => self.connections[at].command(3, [&b"SET"[..], &key, value]),
            Write::Increment(1) => self.connections[at].command(2, [&b"INCR"[..], &key]),
            write => unreachable!("the generator made {write:?}"),
        }
        self.connections[at].expect(Expected::Write { token });
    }

    fn turn(&mut self, ended: &mut Vec<(u64, Done)>) {
        let now = Instant::now();
        for at in 0..self.connections.len() {
            self.step(at, Step::Send(now), ended);
        }
        self.poll(Duration::ZERO);
        while let Some(at) = self.ready.pop() {
            self.step(at, Step::Receive, ended);
        }
    }

    fn sleep(&mut self, most: Duration) {
        let now = Instant::now();
        let due = self.connections.iter().filter_map(Connection::due).min();
        self.poll(due.map_or(most, |due| most.min(due - now)));
    }

    fn complaint(&self) -> Option<String> {
        self.complaint.clone()
    }
}

/// Turns one connection's replies into ends of jobs.
struct Sink<'a> {
    jobs: &'a mut Slab<(u64, Lookups)>,
    unconfirmed: Option<&'a mut Vec<(u64, Outcome)>>,
    complaint: &'a mut Option<String>,
    ended: &'a mut Vec<(u64, Done)>,
}

impl Sink<'_> {
    #[inline]
    fn take(&mut self, expected: Expected, reply: Reply<'_>) {
        if let Reply::Error(text) = reply {
            self.complaint.get_or_insert_with(|| text.escape_ascii().to_string());
        }
        match expected {
            Expected::Auth | Expected::Array(_) => {}
            Expected::Key { job, index } => {
                let lookups = &mut self.jobs[job].1;
                let answer = match reply {
                    Reply::Bulk(value) => Answer::Value { value, expires: None },
                    Reply::Null => Answer::Absent,
                    _ => Answer::Unavailable(error_of(reply)),
                };
                lookups.set(index, answer);
                if lookups.unanswered() == 0 {
                    let (token, lookups) = self.jobs.remove(job);
                    self.ended.push((token, Done::Lookups(lookups)));
                }
            }
            Expected::Write { token } => match (outcome_of(reply), &mut self.unconfirmed) {
                (Ok(outcome), Some(unconfirmed)) => unconfirmed.push((token, outcome)),
                (end, _) => self.ended.push((token, Done::Write(end))),
            },
            Expected::Wait => {
                let replicated = matches!(reply, Reply::Integer(1..));
                for (token, outcome) in self.unconfirmed.iter_mut().flat_map(|all| all.drain(..)) {
                    let end = if replicated { Ok(outcome) } else { Err(Error::Unknown) };
                    self.ended.push((token, Done::Write(end)));
                }
            }
        }
    }
}

fn outcome_of(reply: Reply<'_>) -> Result<Outcome, Error> {
    let applied = Outcome { applied: true, ..Outcome::default() };
    match reply {
        Reply::Status => Ok(applied),
        Reply::Integer(number) => Ok(Outcome { number, ..applied }),
        _ => Err(error_of(reply)),
    }
}

fn error_of(reply: Reply<'_>) -> Error {
    let Reply::Error(text) = reply else { return Error::Unknown };
    match text.split(|&byte| byte == b' ').next() {
        Some(b"TRYAGAIN" | b"MOVED" | b"ASK" | b"CLUSTERDOWN" | b"LOADING") => Error::TryAgain,
        Some(b"OOM") => Error::OutOfMemory,
        Some(b"DATALOSS") => Error::DataLoss,
        _ => Error::Unknown,
    }
}
