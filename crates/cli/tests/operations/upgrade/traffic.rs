//! Clients that go on through an upgrade. They may be refused, but every answer must be right.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use redis::{Connection, Pipeline, Value};

use super::release::NODES;
use super::stored::{Key, PIECE, Stored};
use crate::support::{Local, eventually};

const COUNTERS: usize = 2_000;
/// A write takes effect within this time or never.
const FINAL: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(5);

/// The values that a counter may have. Zero stands for an absent one.
type Possible = BTreeSet<i64>;

struct Shared {
    nodes: Vec<SocketAddr>,
    stopped: AtomicBool,
    /// In how many rounds every write was acknowledged.
    whole_rounds: AtomicU64,
}

pub struct Traffic {
    shared: Arc<Shared>,
    threads: Option<(JoinHandle<()>, JoinHandle<Vec<Possible>>)>,
}

impl Traffic {
    /// Reads what is stored, which must not change meanwhile, and writes counters of its own.
    pub fn start(local: &Local, stored: &Stored) -> Self {
        let nodes = (0..NODES).map(|node| local.redis_address(node)).collect();
        let shared = Arc::new(Shared { nodes, stopped: false.into(), whole_rounds: 0.into() });
        let (reader, writer, reads) = (shared.clone(), shared.clone(), stored.reads());
        let threads =
            (thread::spawn(move || reader.read(&reads)), thread::spawn(move || writer.write()));
        let traffic = Self { shared, threads: Some(threads) };
        traffic.await_writes(10);
        traffic
    }

    fn await_writes(&self, rounds: u64) {
        let done = || self.shared.whole_rounds.load(Ordering::Relaxed);
        let (wanted, (_, writer)) = (done() + rounds, self.threads.as_ref().unwrap());
        eventually("writes flow", || done() >= wanted || writer.is_finished());
    }

    /// Adds the counters to `stored`. Every one has by then been written by this release.
    pub fn stop(mut self, stored: &mut Stored) {
        self.await_writes(2);
        self.shared.stopped.store(true, Ordering::Relaxed);
        let (reader, writer) = self.threads.take().unwrap();
        reader.join().expect("a read was wrong");
        for (nth, possible) in writer.join().expect("a write was wrong").into_iter().enumerate() {
            match Vec::from_iter(possible)[..] {
                [0] => _ = stored.deleted.insert(counter(nth)),
                [value] => _ = stored.strings.insert(counter(nth), value.to_string().into()),
                _ => panic!("a write ended unknown in a healthy cluster"),
            }
        }
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
    }
}

fn counter(nth: usize) -> Key {
    format!("counter:{nth}").into()
}

impl Shared {
    /// The number of each turn in which a node can be reached, with a connection to it.
    fn turns(&self) -> impl Iterator<Item = (usize, Connection)> {
        let connect = |turn: usize| {
            thread::sleep(PAUSE);
            let client = redis::Client::open(format!("redis://{}", self.nodes[turn % NODES]));
            Some((turn, client.unwrap().get_connection().ok()?))
        };
        (1..).take_while(|_| !self.stopped.load(Ordering::Relaxed)).filter_map(connect)
    }

    fn read(&self, reads: &[(Key, Option<Vec<u8>>)]) {
        for ((_, redis), piece) in self.turns().zip(reads.chunks(PIECE).cycle()) {
            let mut pipeline = redis::pipe();
            piece.iter().for_each(|(key, _)| _ = pipeline.get(key));
            for ((key, value), reply) in piece.iter().zip(replies(redis, &pipeline)) {
                let is_right = match &reply {
                    Value::ServerError(error) => error.code() == "TRYAGAIN",
                    found => *found == value.clone().map_or(Value::Nil, Value::BulkString),
                };
                assert!(is_right, "{} reads as {reply:?}", key.escape_ascii());
            }
        }
    }

    /// Raises each counter by the turn's number, so that no value comes twice, or deletes it.
    fn write(&self) -> Vec<Possible> {
        let mut counters = vec![Possible::from([0]); COUNTERS];
        for (turn, redis) in self.turns() {
            let amount = |nth: usize| {
                (nth.is_multiple_of(2) || !(turn + nth).is_multiple_of(5)).then_some(turn as i64)
            };
            let mut pipeline = redis::pipe();
            for nth in 0..COUNTERS {
                match amount(nth) {
                    Some(amount) => pipeline.incr(counter(nth), amount),
                    None => pipeline.del(counter(nth)),
                };
            }
            let replies = replies(redis, &pipeline);
            for (nth, possible) in counters.iter_mut().enumerate() {
                let next = follow(possible, amount(nth), replies.get(nth));
                assert!(!next.is_empty(), "counter {nth} of {possible:?}: {:?}", replies.get(nth));
                *possible = next;
            }
            if replies.len() < COUNTERS {
                thread::sleep(FINAL);
            } else if replies.iter().all(|reply| matches!(reply, Value::Int(_))) {
                self.whole_rounds.fetch_add(1, Ordering::Relaxed);
            }
        }
        counters
    }
}

/// The replies that come before the connection breaks.
fn replies(mut redis: Connection, pipeline: &Pipeline) -> Vec<Value> {
    let sent = redis.send_packed_command(&pipeline.get_packed_pipeline());
    let expected = if sent.is_ok() { pipeline.len() } else { 0 };
    (0..expected).map_while(|_| redis.recv_response().ok()).collect()
}

/// What a counter may be after an increment, or with no amount a delete. It is empty if the reply is wrong.
fn follow(before: &Possible, amount: Option<i64>, reply: Option<&Value>) -> Possible {
    let applied = |value: &i64| amount.map_or(0, |amount| value + amount);
    let answer = |value: &i64| amount.map_or(i64::from(*value != 0), |_| applied(value));
    let either = || before.iter().map(applied).chain(before.iter().copied()).collect();
    match reply {
        Some(Value::Int(got)) => {
            before.iter().filter(|it| answer(it) == *got).map(applied).collect()
        }
        Some(Value::ServerError(error)) if error.code() == "TRYAGAIN" => before.clone(),
        Some(Value::ServerError(error)) if error.code() == "UNKNOWN" => either(),
        Some(_) => Possible::new(),
        None => either(),
    }
}
