//! The fault runner uses only the Redis port, so this records what the library's callers get while processes fail.

use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use hotshard_client::{Answer, Config, Error, Route, Store};
use hotshard_cluster::{Role, Signal};
use hotshard_history::{Action, History, Operation, Options, Reply, Verdict};

use crate::support::{Local, PATIENCE};

/// Of strings, and of budgets. They are few, so that nodes have copies of them.
const KEYS: usize = 12;
const CALLERS: u32 = 6;

struct Caller {
    store: Store,
    client: u32,
    began: Instant,
    rng: fastrand::Rng,
    history: History,
    /// The keys that it has read, and its writes that were answered.
    served: [u64; 2],
}

impl Caller {
    fn now(&self) -> u64 {
        self.began.elapsed().as_nanos() as u64
    }

    fn record(&mut self, key: &str, call: u64, action: Action, reply: Reply) {
        let is_served = !matches!(reply, Reply::Refused | Reply::Unknown);
        self.served[usize::from(!action.only_reads())] += u64::from(is_served);
        let operation = Operation { client: self.client, call, end: self.now(), action, reply };
        self.history.record(key.as_bytes(), operation);
    }

    /// Most deadlines are so short that a batch often ends with a part of its answers.
    fn read(&mut self) {
        let keys = [(); 6].map(|()| self.rng.usize(..2 * KEYS).to_string());
        let within = Duration::from_micros(500 << self.rng.u32(..10));
        let call = self.now();
        let batch = self.store.get_many(&keys, within).wait().unwrap();
        for (key, answer) in keys.iter().zip(batch.answers()) {
            let reply = match answer {
                Answer::Value { value, .. } => Reply::Value(Some(value.into())),
                Answer::Absent => Reply::Value(None),
                Answer::Unavailable(error) => failure(error),
            };
            self.record(key, call, Action::Get, reply);
        }
    }

    fn write(&mut self) {
        let (store, call, id) = (&self.store, self.now(), self.rng.u64(..));
        let (kind, name) = (self.rng.u8(..6), id.to_string());
        let key = (self.rng.usize(..KEYS) + if kind < 4 { 0 } else { KEYS }).to_string();
        let (action, reply) = match kind {
            0..3 => {
                let value = name.repeat(if kind == 0 { 40 } else { 1 });
                let result = store.put(&key, &*value).wait();
                (Action::put(value), result.map(|it| Reply::Applied(it.applied)))
            }
            3 => {
                let result = store.delete(&key).wait();
                (Action::Delete { return_old: false }, result.map(|it| Reply::Applied(it.applied)))
            }
            4 => {
                let result = store.increment(&key, 5).wait();
                (Action::Increment(5), result.map(|it| Reply::Number(it.number)))
            }
            _ => {
                let result = store.spend_once(&key, 7, name).wait();
                let spent = result.map(|it| Reply::Spent { applied: it.applied, left: it.number });
                (Action::Once { id, action: Action::Spend(7).into() }, spent)
            }
        };
        self.record(&key, call, action, reply.unwrap_or_else(failure));
    }
}

fn failure(error: Error) -> Reply {
    match error {
        Error::TryAgain => Reply::Refused,
        Error::Unknown => Reply::Unknown,
        _ => panic!("no fault here explains {error:?}"),
    }
}

fn break_processes(local: &mut Local) {
    let wait = |millis| sleep(Duration::from_millis(millis));
    for (role, index, millis) in
        [(Role::Node, 0, 150), (Role::Node, 1, 1500), (Role::MemoryServer, 0, 1500)]
    {
        wait(500);
        local.cluster.signal(role, index, Signal::STOP).unwrap();
        wait(millis);
        local.cluster.signal(role, index, Signal::CONT).unwrap();
        local.wait_serving();
    }
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::Node, 0, PATIENCE).is_some());
    local.cluster.restart(Role::Node, 0).unwrap();
    local.wait_serving();
    local.cluster.restart(Role::Node, 2).unwrap();
    local.lose_server(1);
    wait(500);
}

#[test]
fn callers_on_every_route_get_linearizable_answers_while_processes_fail() {
    let mut local = Local::with(|spec| (spec.shards, spec.memory_servers) = (8, 4));
    let stores = [Route::Auto, Route::Table, Route::Owner].map(|route| {
        let mut config = Config::new(local.cluster.manifest().coordinators());
        (config.no_shards, config.tuning.route) = (route != Route::Auto, route);
        Store::join(config).unwrap()
    });
    assert!(stores.iter().all(|store| store.wait_ready(PATIENCE)));
    let (began, running) = (Instant::now(), Arc::new(()));
    let callers = Vec::from_iter((0..CALLERS).zip(stores.iter().cycle()).map(|(client, store)| {
        let (store, rng) = (store.clone(), fastrand::Rng::with_seed(client.into()));
        let (history, served, running) = (History::default(), [0; 2], Arc::downgrade(&running));
        let mut caller = Caller { store, client, began, rng, history, served };
        thread::spawn(move || {
            while running.strong_count() > 0 {
                caller.read();
                // A write waits out a failover, in which the others must go on reading.
                if client % 2 == 0 {
                    caller.write();
                }
            }
            caller
        })
    }));
    break_processes(&mut local);
    drop(running);
    let mut history = History::default();
    for caller in callers.into_iter().map(|thread| thread.join().unwrap()) {
        let [reads, writes] = caller.served;
        assert!(reads > 100 && (writes > 10 || caller.client % 2 == 1), "{reads} and {writes}");
        history.merge(caller.history);
    }
    let report = history.check(&Options::default());
    println!("{report}");
    assert_eq!(report.verdict(), Verdict::Linearizable);
    assert!(stores.iter().all(|store| store.status().counters.lookups_local > 0));
}
