//! Servers that speak the Redis protocol: one that takes any key, or the primaries of a cluster.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hotshard_client::{Done, Expiry, Job, Lookups, Write};
use rustix::event::{Timespec, poll};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::Target;
use super::connection::{Connection, Expected};
use super::sink::{Partial, Sink};
use crate::traffic::{Key, field_name};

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
    /// The fields of each feature, or zero if features are strings.
    pub hash_fields: u8,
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
    partial: Vec<Partial>,
    /// Whether a batch goes as `HS.MGET`, where any address takes any key.
    pub tells_deadlines: bool,
    field_names: Vec<[u8; 2]>,
    /// The id of the last increment. The port takes an id's own bytes, which a [`Write`] lacks.
    last_id: u128,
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
        Ok(Self {
            partial: vec![Partial::default(); connections.len()],
            connections,
            tells_deadlines: false,
            field_names: (0..endpoints.hash_fields).map(field_name).collect(),
            last_id: rand::random(),
            slots: endpoints.slots.clone(),
            jobs: Slab::new(),
            submitted: 0,
            ready: Vec::new(),
            complaint: None,
        })
    }

    /// The connection for a key's lookups. The benchmark's keys have no hash tags.
    #[inline]
    fn route(&self, key: &[u8]) -> usize {
        let slot = || usize::from(crc16::State::<crc16::XMODEM>::calculate(key)) % SLOTS;
        let in_turn = || self.submitted % (self.connections.len() / 2);
        2 * self.slots.as_ref().map_or_else(in_turn, |slots| usize::from(slots[slot()]))
    }

    fn look_up(&mut self, token: u64, lookups: Lookups, within: Duration) {
        let (job, count) = (self.jobs.vacant_key(), lookups.len());
        if self.slots.is_none() && self.field_names.is_empty() {
            let (at, mut digits) = (self.route(&[]), itoa::Buffer::new());
            let head: &[&[u8]] = match self.tells_deadlines {
                true => &[b"HS.MGET", digits.format(within.as_micros().max(1)).as_bytes()],
                false => &[b"MGET"],
            };
            let (connection, keys) = (&mut self.connections[at], 0..count);
            let words = keys.clone().map(|index| lookups.key(index));
            connection.command(head.len() + count, head.iter().copied().chain(words));
            connection.expect(Expected::Array(count));
            keys.for_each(|index| connection.expect(Expected::Key { job, index }));
        } else {
            // A cluster refuses an MGET across slots, and no command reads several hashes.
            (0..count).for_each(|index| self.look_up_one(lookups.key(index), job, index));
        }
        self.jobs.insert((token, lookups));
    }

    #[inline]
    fn look_up_one(&mut self, key: &[u8], job: usize, index: usize) {
        let at = self.route(key);
        let (connection, names) = (&mut self.connections[at], &self.field_names);
        if names.is_empty() || !Key::names_feature(key) {
            connection.command(2, [b"GET", key]);
            return connection.expect(Expected::Key { job, index });
        }
        let words = [b"HMGET", key].into_iter().chain(names.iter().map(|name| &name[..]));
        connection.command(2 + names.len(), words);
        connection.expect(Expected::Array(names.len()));
        (0..names.len() as u8)
            .for_each(|nth| connection.expect(Expected::Field { job, index, nth }));
    }

    #[inline]
    fn queue_write(&mut self, token: u64, key: &[u8], write: &Write) {
        let at = self.route(key) + 1;
        let connection = &mut self.connections[at];
        match write {
            Write::Put { value, expiry: Expiry::At(time), .. } => {
                let mut digits = itoa::Buffer::new();
                connection
                    .command(5, [b"SET", key, value, b"PXAT", digits.format(time.0).as_bytes()]);
            }
            Write::Put { value, .. } => connection.command(3, [b"SET", key, value]),
            // A feature always has the same fields, so setting them all replaces it.
            Write::PutHash { fields, .. } => {
                let pairs = fields.fields().iter().flat_map(<[_; 2]>::from);
                connection
                    .command(2 + pairs.clone().count(), [b"HSET", key].into_iter().chain(pairs));
            }
            Write::Delete { .. } => connection.command(2, [b"DEL", key]),
            Write::Increment(1) => connection.command(2, [b"INCR", key]),
            Write::IncrementOnce { by: 1, .. } => {
                self.last_id = self.last_id.wrapping_add(1);
                connection.command(4, [b"HS.INCRBY", key, b"1", &self.last_id.to_le_bytes()]);
            }
            write => unreachable!("the generator made {write:?}"),
        }
        connection.expect(Expected::Write { token });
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
            partial: &mut self.partial[at],
            confirms: self.slots.is_some(),
            hash_fields: self.field_names.len(),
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
    fn submit(&mut self, token: u64, job: Job, within: Duration) {
        self.submitted += 1;
        match job {
            Job::Lookups(lookups) => self.look_up(token, lookups, within),
            Job::Write { key, write } => self.queue_write(token, &key, &write),
            job => unreachable!("the generator made {job:?}"),
        }
    }

    #[inline]
    fn write(&mut self, token: u64, key: &[u8], write: Write) -> Option<Write> {
        self.submitted += 1;
        self.queue_write(token, key, &write);
        Some(write)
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
