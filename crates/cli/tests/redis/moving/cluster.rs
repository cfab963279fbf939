//! The whole move from a Valkey Cluster under traffic, and back, with one client's code throughout.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use hotshard_cluster::{Role, Signal};
use redis::cluster::{ClusterClient, ClusterConnection};
use redis::{Commands, InfoDict};

use super::{FOLLOWING, Process, Valkey, ask, tell};
use crate::rig::{PROGRAM, Rig};

const BUDGETS: usize = 50;
const USERS: u32 = 5000;
const START: i64 = 1_000_000_000;

struct Bidder {
    spent: [AtomicI64; BUDGETS],
}

fn connect(address: &str) -> ClusterConnection {
    ClusterClient::new([format!("redis://{address}")]).unwrap().get_connection().unwrap()
}

impl Bidder {
    fn total(&self) -> i64 {
        self.spent.iter().map(|it| it.load(Ordering::Relaxed)).sum()
    }

    /// Bids at this address for as long as `events` takes.
    fn bids_during(&self, address: &str, events: impl FnOnce()) {
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let has_stopped = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut store = connect(address);
                while !has_stopped.load(Ordering::Relaxed) {
                    self.bid(&mut store).unwrap();
                }
            });
            let _stop = Stop(&has_stopped);
            events();
        });
    }

    fn bid(&self, store: &mut ClusterConnection) -> redis::RedisResult<()> {
        let (budget, price, user) =
            (fastrand::usize(..BUDGETS), fastrand::i64(1..100), fastrand::u32(..USERS));
        let () = store.decr(format!("budget:{budget}"), price)?;
        self.spent[budget].fetch_add(price, Ordering::Relaxed);
        let (profile, segments) = (format!("user:{user}"), format!("segments:{}", user % 100));
        match price % 6 {
            0 => store.del(profile),
            1 => store.pexpire_at(profile, 4_000_000_000_000 + price),
            2 => store.sadd(segments, price),
            3 => store.srem(segments, price - 1),
            _ => store.hset(profile, price % 5, price),
        }
    }

    fn bids_on(&self, rig: &Rig) {
        let before = self.total();
        rig.until(|| self.total() > before + 20_000);
    }

    #[track_caller]
    fn finds_budgets_exact(&self, address: &str) {
        let mut store = connect(address);
        for (nth, spent) in self.spent.iter().enumerate() {
            assert_eq!(
                store.get(format!("budget:{nth}")),
                Ok(START - spent.load(Ordering::Relaxed))
            );
        }
    }
}

/// The first three are the primaries.
fn start_cluster(rig: &Rig) -> Vec<Valkey> {
    let flags = "--cluster-enabled yes --repl-diskless-sync-delay 0";
    let nodes = Vec::from_iter((0..6).map(|_| Valkey::start(rig, flags)));
    let mut create = Command::new("valkey-cli");
    create.args(["--cluster", "create"]).args(nodes.iter().map(Valkey::address));
    Process::start(rig, create.args(["--cluster-replicas", "1", "--cluster-yes"])).ends(
        rig,
        true,
        "slots covered",
    );
    for node in &nodes {
        rig.until(|| ask::<String>(&mut node.connect(), "CLUSTER INFO").contains("state:ok"));
    }
    for replica in &nodes[3..] {
        rig.until(|| {
            ask::<String>(&mut replica.connect(), "INFO replication").contains("link_status:up")
        });
    }
    nodes
}

fn is_primary(node: &Valkey) -> bool {
    ask::<InfoDict>(&mut node.connect(), "INFO replication").get("role")
        == Some(String::from("master"))
}

#[test]
#[ignore = "needs valkey-server"]
fn budgets_stay_exact_there_and_back() {
    let rig = Rig::with(|spec, _| {
        spec.ledger = ["budget:", "user:", "segments:"].map(String::from).into();
        spec.add_flags(Role::Node, ["--emulate-cluster"]);
    });
    let nodes = start_cluster(&rig);
    let (valkey, hotshard) = (&nodes[0].address(), &rig.address(0).to_string());
    let (bidder, mut store) =
        (Bidder { spent: std::array::from_fn(|_| 0.into()) }, connect(valkey));
    (0..BUDGETS).for_each(|nth| store.set(format!("budget:{nth}"), START).unwrap());
    (0..USERS).for_each(|nth| store.hset(format!("user:{nth}"), "name", nth).unwrap());

    let mut sync = nodes[0].sync(&rig, "--follow");
    bidder.bids_during(valkey, || {
        sync.until_it_says(&rig, FOLLOWING, 1);
        sync.signal(Signal::KILL);
        bidder.bids_on(&rig);
        sync = nodes[1].sync(&rig, "--follow");
        sync.until_it_says(&rig, FOLLOWING, 1);

        let mut reshard = Command::new("valkey-cli");
        let [from, to] = [0, 1].map(|nth| ask::<String>(&mut nodes[nth].connect(), "CLUSTER MYID"));
        reshard.args(["--cluster", "reshard", valkey, "--cluster-slots", "30", "--cluster-yes"]);
        Process::start(&rig, reshard.args(["--cluster-from", &from, "--cluster-to", &to])).ends(
            &rig,
            true,
            "Moving slot",
        );
        sync.until_it_says(&rig, FOLLOWING, 2);

        sync.signal(Signal::STOP);
        tell(&mut nodes[3].connect(), "CLUSTER FAILOVER");
        rig.until(|| is_primary(&nodes[3]));
        bidder.bids_on(&rig);
        sync.signal(Signal::CONT);
        bidder.bids_on(&rig);
    });
    sync.signal(Signal::INT);
    sync.ends(&rig, true, "Both sides hold the same");
    nodes[0].sync(&rig, "--verify").ends(&rig, true, "Both sides hold the same");
    bidder.finds_budgets_exact(hotshard);

    bidder.bids_during(hotshard, || (0..5).for_each(|_| bidder.bids_on(&rig)));
    bidder.finds_budgets_exact(hotshard);
    let mut ours = rig.redis(0);
    let ends = Vec::from_iter((0..200).map(|nth| format!("user:end-{nth}")));
    ends.iter().for_each(|key| ours.set(key, 1).unwrap());
    // Every steward has some of those, and its changes reach the ledger in order.
    rig.until(|| {
        let tail = Command::new(PROGRAM)
            .arg("tail")
            .arg(rig.folder.path().join("cluster/ledger-0"))
            .output();
        String::from_utf8_lossy(&tail.unwrap().stdout).matches("user:end-").count() == ends.len()
    });
    for primary in nodes.iter().filter(|it| is_primary(it)) {
        let all: String = ask(&mut primary.connect(), "CLUSTER NODES");
        let slots = Vec::from_iter(
            all.lines().find(|it| it.contains("myself")).unwrap().split(' ').skip(8),
        );
        primary.take(
            &rig,
            &format!("tail cluster/ledger-0 --format resp --slots {}", slots.join(",")),
        );
    }
    bidder.finds_budgets_exact(valkey);
    nodes[0].sync(&rig, "--verify").ends(&rig, true, "Both sides hold the same");
}
