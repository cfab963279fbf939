//! Clients spend, repeat, set and delete through two losses and the manual's steps after each, while those
//! commands are paused and killed. Each key has one client, which checks every reply against all that the key may hold.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::RwLock;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use hotshard_cluster::{Role, Signal};
use redis::{Connection, Value};
use rustix::process::{Pid, kill_process};

use super::restoring::{cut_power, settle};
use crate::support::{Local, Running, connect, eventually, succeeds};

const SEED: u64 = 1;
const CLIENTS: u64 = 6;
const KEYS_EACH: u64 = 10;

#[derive(Clone, Copy, Debug)]
enum Action {
    Get,
    Set(i64),
    Delete,
    Add(i64),
    /// The amount is its id too.
    Spend(i64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    value: Option<i64>,
    replies: BTreeMap<i64, [i64; 2]>,
}

impl State {
    fn apply(&mut self, action: Action) -> Value {
        let balance = self.value.unwrap_or(0);
        match action {
            Action::Get => {
                self.value.map_or(Value::Nil, |it| Value::BulkString(it.to_string().into()))
            }
            Action::Set(value) => {
                self.value = Some(value);
                Value::Okay
            }
            Action::Delete => Value::Int(self.value.take().is_some().into()),
            Action::Add(by) => Value::Int(*self.value.insert(balance + by)),
            Action::Spend(amount) => {
                let reply = self.replies.entry(amount).or_insert_with(|| match balance >= amount {
                    true => [1, *self.value.insert(balance - amount)],
                    false => [0, balance],
                });
                Value::Array(reply.map(Value::Int).into())
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Whole,
    /// A lost key may read as absent.
    Unrestored,
    /// The same, while `restore` is paused.
    Restoring,
    Over,
}

struct Key {
    name: String,
    /// There are several after an `UNKNOWN`.
    states: Vec<State>,
    last_id: i64,
    record: Vec<String>,
}

impl Key {
    /// Says whether there was an answer.
    fn send(&mut self, redis: &mut Connection, action: Action, phase: Phase) -> bool {
        let (name, may_be_lost) =
            (&self.name, matches!(phase, Phase::Unrestored | Phase::Restoring));
        let line = match action {
            Action::Get => format!("GET {name}"),
            Action::Set(value) => format!("SET {name} {value}"),
            Action::Delete => format!("DEL {name}"),
            Action::Add(by) => format!("INCRBY {name} {by}"),
            Action::Spend(amount) => format!("HS.SPEND {name} {amount} {amount}"),
        };
        let result = redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).query::<Value>(redis);
        self.record.push(format!("{phase:?}: {line} gave {result:?}"));
        let mut after = self.states.clone();
        match result.as_ref().map_err(|error| error.code()) {
            Ok(reply) => {
                let seems_absent = matches!(
                    (action, reply),
                    (Action::Get, Value::Nil) | (Action::Delete, Value::Int(0))
                );
                after.retain_mut(|it| it.apply(action) == *reply || seems_absent && may_be_lost);
            }
            Err(Some("UNKNOWN")) => {
                after.iter_mut().for_each(|it| drop(it.apply(action)));
                after.extend(self.states.clone());
            }
            Err(Some("TRYAGAIN")) => {}
            Err(Some("DATALOSS")) if may_be_lost || matches!(action, Action::Spend(_)) => {}
            Err(_) => after.clear(),
        }
        assert!(!after.is_empty(), "{:#?}\nbut the key had one of {:?}", self.record, self.states);
        after.sort();
        after.dedup();
        self.states = after;
        result.is_ok()
    }

    fn choose(&mut self, rng: &mut Rng, phase: Phase) -> Action {
        // Most keys are seldom replaced, so that a restore has to bring them back.
        let seldom = if phase == Phase::Restoring { 40 } else { 600 };
        match rng.u32(..if self.name.ends_with(['0', '1']) { 12 } else { seldom }) {
            0 => Action::Delete,
            1 | 2 => Action::Set(rng.i64(1..1_000_000)),
            nth if nth % 4 == 0 => Action::Get,
            nth if nth % 4 == 1 => Action::Add(rng.i64(1..100)),
            nth if nth % 4 == 2 => Action::Spend(rng.i64(1..=self.last_id)),
            _ => {
                self.last_id += 1;
                Action::Spend(self.last_id)
            }
        }
    }
}

/// Returns how many of its keys take a new spend at the end.
fn client(nth: u64, node: SocketAddr, phase: &RwLock<Phase>) -> usize {
    let (mut rng, mut keys) = (Rng::with_seed(SEED * CLIENTS + nth), Vec::new());
    for name in names().skip((nth * KEYS_EACH) as usize).take(KEYS_EACH as usize) {
        let states = vec![State { value: Some(1_000_000), ..State::default() }];
        keys.push(Key { name, states, last_id: 1, record: Vec::new() });
    }
    let (mut redis, mut last) = (connect(node), Phase::Whole);
    while last != Phase::Over {
        thread::sleep(Duration::from_millis(10));
        let phase = phase.read().unwrap();
        if std::mem::replace(&mut last, *phase) != *phase {
            eventually("the node listens", || std::net::TcpStream::connect(node).is_ok());
            redis = connect(node);
        }
        let key = &mut keys[rng.usize(..KEYS_EACH as usize)];
        let action = key.choose(&mut rng, *phase);
        key.send(&mut redis, action, *phase);
    }
    keys.retain_mut(|key| {
        (1..=key.last_id).for_each(|id| _ = key.send(&mut redis, Action::Spend(id), last));
        eventually("the key is read", || key.send(&mut redis, Action::Get, last));
        key.send(&mut redis, Action::Spend(key.last_id + 1), last)
    });
    keys.len()
}

fn names() -> impl Iterator<Item = String> {
    (0..CLIENTS * KEYS_EACH).map(|nth| format!("budget:{nth}"))
}

/// One run is killed and another is paused, each once it `is_under_way`. A third follows them.
fn run_with_faults(
    local: &Local,
    line: &str,
    mut is_under_way: impl FnMut() -> bool,
    while_paused: impl FnOnce(),
) {
    let mut runs = [Signal::KILL, Signal::STOP].map(|signal| {
        let mut run =
            Running::start(local.command(line).stdout(Stdio::null()).stderr(Stdio::null()));
        while run.0.try_wait().unwrap().is_none() {
            if is_under_way() {
                kill_process(Pid::from_child(&run.0), signal).unwrap();
                break;
            }
            thread::sleep(Duration::from_millis(1));
        }
        run
    });
    while_paused();
    if runs[1].0.try_wait().unwrap().is_none() {
        runs[1].stop(Signal::CONT);
    }
    succeeds(&mut local.command(line));
}

/// The first run has begun in the map, and the second has stored one of the keys that come before the clients'.
fn restore_with_faults(local: &Local, phase: &RwLock<Phase>) {
    let (store, mut has_begun) = (local.embed(), false);
    let is_under_way = || match has_begun {
        true => store.get("budget:!0").wait().is_ok_and(|value| value.is_some()),
        false => {
            has_begun = store.with_map(|map| !map.feed.restores.runs.is_empty()) == Some(true);
            has_begun
        }
    };
    run_with_faults(local, "restore ledger-0", is_under_way, || {
        *phase.write().unwrap() = Phase::Restoring;
        settle(local);
    });
    store.leave(crate::support::PATIENCE);
}

/// Ends the clients, however the test ends.
struct Ending<'a>(&'a RwLock<Phase>);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.write().into_iter().for_each(|mut phase| *phase = Phase::Over);
    }
}

#[test]
fn every_reply_is_right_through_two_losses_and_faults_in_the_commands_after_them() {
    let mut local = Local::with(|spec| {
        spec.ledger = vec!["budget:".into()];
        spec.add_flags(Role::Node, ["--remember-ids=3600"]);
    });
    names().for_each(|name| super::ask(&mut local.redis(0), &format!("SET {name} 1000000")));
    local.write_rows("idle.csv", "budget:!", 20_000, "1");
    succeeds(&mut local.command("load idle.csv"));
    succeeds(&mut local.command("dump old.dump"));
    let (phase, mut rng) = (&RwLock::new(Phase::Whole), Rng::with_seed(SEED));
    let spending: usize = thread::scope(|scope| {
        let ending = Ending(phase);
        let nodes = (0..CLIENTS).map(|nth| (nth, local.redis_address(nth as usize % 3)));
        let clients =
            Vec::from_iter(nodes.map(|(nth, node)| scope.spawn(move || client(nth, node, phase))));
        for is_total in [true, false] {
            settle(&local);
            // The clients rest until the ledger has it all, since a loss may take its last second.
            let mut resting = phase.write().unwrap();
            settle(&local);
            match is_total {
                true => cut_power(&mut local),
                false => (0..2).for_each(|it| local.cluster.kill(Role::MemoryServer, it).unwrap()),
            }
            *resting = Phase::Unrestored;
            drop(resting);
            if !is_total {
                (0..2).for_each(|it| local.cluster.restart(Role::MemoryServer, it).unwrap());
            }
            run_with_faults(&local, "accept-loss", || rng.u8(..50) == 0, || {});
            restore_with_faults(&local, phase);
            *phase.write().unwrap() = Phase::Whole;
            run_with_faults(
                &local,
                "load old.dump --if-absent --parallel 1",
                || rng.u8(..100) == 0,
                || {},
            );
        }
        drop(ending);
        clients.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert!(spending >= names().count() / 2, "only {spending} keys take spends");
}
