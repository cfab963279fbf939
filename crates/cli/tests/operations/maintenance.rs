//! Taking processes out of service, and adding them, while clients go on.

use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hotshard_cluster::{PortRange, Role, Signal};
use redis::Commands;

use crate::support::{
    Content, Local, PATIENCE, Running, connect, eventually, fails, hotshard, succeeds,
};

/// A client that never retries. It counts on every shard, and checks each answer exactly.
struct Client {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Content>,
}

impl Client {
    /// Its keys start with `name`.
    fn start(address: SocketAddr, name: String) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let stopping = stop.clone();
        let keys: Vec<_> = (0..256).map(|n| format!("{name}:{n}")).collect();
        let mut redis = connect(address);
        let run = move || {
            let mut increments = redis::pipe();
            keys.iter().for_each(|key| _ = increments.incr(key, 1));
            let mut round = 0;
            while round == 0 || !stopping.load(Ordering::Relaxed) {
                round += 1;
                assert_eq!(increments.query(&mut redis), Ok(vec![round; keys.len()]));
                assert_eq!(redis.mget(&keys), Ok(vec![round; keys.len()]));
                thread::sleep(Duration::from_millis(2));
            }
            keys.into_iter().map(|key| (key.into(), round.to_string().into())).collect()
        };
        Self { stop, thread: thread::spawn(run) }
    }

    fn finish(self) -> Content {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.join().expect("a client saw an error or a wrong answer")
    }
}

/// Does `work` while every node but `spared` has a client, and adds their keys to `content`.
fn under_load(
    local: &mut Local,
    spared: Option<usize>,
    content: &mut Content,
    work: impl FnOnce(&mut Local),
) {
    let nodes = (0..3).filter(|&node| Some(node) != spared);
    let start =
        |node| Client::start(local.redis_address(node), format!("{}:{node}", content.len()));
    let clients: Vec<_> = nodes.map(start).collect();
    work(local);
    content.extend(clients.into_iter().flat_map(Client::finish));
}

fn assert_ends_cleanly(local: &mut Local, role: Role, index: usize) {
    let status = local.cluster.wait_exit(role, index, PATIENCE);
    let log = std::fs::read_to_string(&local.cluster.process(role, index).log).unwrap();
    let clean =
        status.is_some_and(|status| status.success()) && !log.contains("without a hand-over");
    assert!(clean, "{role}-{index} ended with {status:?}:\n{log}");
}

#[test]
fn a_rolling_restart_of_every_process_gives_other_clients_no_error() {
    let mut local = Local::start();
    let mut content = local.fill(20_000);
    for role in [Role::Coordinator, Role::MemoryServer, Role::Node] {
        for index in 0..3 {
            let spared = (role == Role::Node).then_some(index);
            under_load(&mut local, spared, &mut content, |local| {
                local.cluster.signal(role, index, Signal::TERM).unwrap();
                assert_ends_cleanly(local, role, index);
                let status = local.json("status");
                assert_eq!(status["under_replicated"], 0, "{role}-{index} took a replica with it");
                local.cluster.restart(role, index).unwrap();
                local.wait_serving();
            });
        }
    }
    local.assert_holds(0, &content);
    assert_eq!(local.json("status")["evictions"], 0);
}

#[test]
fn a_drained_process_can_be_killed_unnoticed() {
    let mut local = Local::start();
    let mut content = local.fill(20_000);
    under_load(&mut local, Some(2), &mut content, |local| {
        succeeds(&mut local.command("drain node-2"));
        assert_ends_cleanly(local, Role::Node, 2);

        succeeds(&mut local.command("drain memory-server-0"));
        local.cluster.kill(Role::MemoryServer, 0).unwrap();
        let status = local.json("status");
        assert_eq!((&status["nodes"], &status["memory_servers"]), (&2.into(), &2.into()));
        assert_eq!(status["healthy"], true, "{status}");
        let text = succeeds(&mut local.command("status"));
        assert!(
            text.contains("only 2 of the 3 nodes") && text.find("node-0") < text.find("node-1")
        );

        let leader = status["coordinator"].as_u64().unwrap() as usize;
        let address = local.cluster.process(Role::Coordinator, leader).address;
        succeeds(&mut local.command(&format!("drain {address}")));
        assert_ne!(local.json("status")["coordinator"], leader);
        local.cluster.kill(Role::Coordinator, leader).unwrap();
    });
    local.assert_holds(1, &content);
}

#[test]
fn a_drain_that_would_do_harm_is_refused_until_a_server_is_added() {
    let mut local = Local::with(|spec| (spec.nodes, spec.memory_servers) = (1, 2));
    let content = local.fill(5_000);
    fails(&mut local.command("drain node-0"), "no other node");
    fails(&mut local.command("drain memory-server-0"), "no room");
    fails(&mut local.command("drain node-7"), "nothing called");

    local.cluster.add(Role::MemoryServer).unwrap();
    succeeds(&mut local.command("add memory-server-2"));
    succeeds(&mut local.command("drain memory-server-0"));
    local.cluster.kill(Role::MemoryServer, 0).unwrap();

    // Only the new server is left, so it must have a replica of everything.
    local.cluster.kill(Role::MemoryServer, 1).unwrap();
    succeeds(&mut local.command("remove memory-server-1"));
    fails(&mut local.command("remove memory-server-2"), "last replica");
    local.assert_holds(0, &content);
}

/// Three servers have room to spare, so no round is needed. Two could not hold the records.
#[test]
fn a_drain_that_cannot_fit_is_refused_without_a_recent_survey() {
    const MEMORY: usize = 512 << 20;
    let local = Local::with(|spec| (spec.nodes, spec.memory) = (1, MEMORY as u64));
    let (mut redis, value) = (local.redis(0), "v".repeat(100_000));
    for key in 0..MEMORY / value.len() {
        eventually("the put ends", || redis.set::<_, _, ()>(key, &value).is_ok());
    }
    // The leader goes by a survey for 5 s.
    thread::sleep(Duration::from_secs(6));
    let mut drain = Running::start(local.command("drain memory-server-0").stderr(Stdio::piped()));
    eventually("the drain ends", || drain.0.try_wait().unwrap().is_some());
    let complaint = std::io::read_to_string(drain.0.stderr.take().unwrap()).unwrap();
    assert!(complaint.contains("no room"), "{complaint}");
    let status = local.json("status");
    assert!(status["server_list"].as_array().unwrap().iter().all(|it| it["draining"] == false));
    assert!(status["warnings"].to_string().contains("the loss of a memory server"), "{status}");
    assert_eq!(redis.set("another", &value), Ok(()));
}

#[test]
fn a_coordinator_whose_host_is_gone_is_replaced_at_another_address() {
    let mut local = Local::start();
    let mut content = local.fill(1_000);
    let gone = local.cluster.process(Role::Coordinator, 0).clone();
    local.cluster.kill(Role::Coordinator, 0).unwrap();

    let ports = PortRange::reserve(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.first());
    let (folder, old_address) = (gone.data.unwrap(), gone.address.to_string());
    std::fs::remove_dir_all(folder).unwrap();
    let words = gone.command[1..].iter().map(|word| word.replace(&old_address, &address));
    let _new = Running::start(hotshard(words).stderr(Stdio::null()));

    fails(&mut local.command(&format!("replace 3 {address}")), "cannot replace coordinator 3");
    let taken = local.cluster.process(Role::Coordinator, 1).address;
    fails(&mut local.command(&format!("replace 0 {taken}")), "cannot replace coordinator 0");
    assert_eq!(local.json(&format!("replace 0 {address}"))["address"], address);
    eventually("the new coordinator serves", || local.json("status")["healthy"] == true);
    assert_eq!(local.json("status")["coordinators"][0]["address"], address);

    under_load(&mut local, None, &mut content, |_| {});
    local.assert_holds(0, &content);
}

#[test]
fn an_added_server_takes_over_tables_even_if_they_are_nearly_full() {
    let mut local = Local::with(|spec| (spec.memory_servers, spec.shards) = (2, 256));
    let content = local.fill(256 * 200);
    local.cluster.add(Role::MemoryServer).unwrap();
    succeeds(&mut local.command("add memory-server-2"));
    eventually("the tables are spread, and stay so", || {
        let before = local.json("status");
        thread::sleep(Duration::from_secs(1));
        before["server_list"][2]["tables"].as_u64() > Some(256 / 3)
            && local.json("status")["map_version"] == before["map_version"]
    });
    local.assert_holds(0, &content);
}
