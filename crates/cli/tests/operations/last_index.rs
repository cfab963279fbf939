//! After two memory servers are lost, no drain or signal costs a key that could still be read.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use hotshard_client::{Config, Error, Job, Pipeline, Store, Trouble};
use hotshard_cluster::{Role, Signal};

use crate::support::{Content, Local, PATIENCE, eventually, fails, succeeds};

/// The keys that are not lost. Each must have its value.
fn readable(store: &Store, content: &Content) -> Content {
    let is_readable = |(key, value): &(Vec<u8>, Vec<u8>)| {
        let mut found = Err(Error::TryAgain);
        eventually("the key is answered", || {
            found = store.get(key).wait();
            found != Err(Error::TryAgain)
        });
        assert!(found == Err(Error::DataLoss) || found == Ok(Some(value.clone())), "{found:?}");
        found.is_ok()
    };
    content.clone().into_iter().filter(is_readable).collect()
}

#[track_caller]
fn assert_ends(local: &mut Local, node: usize) {
    assert!(local.cluster.wait_exit(Role::Node, node, PATIENCE).is_some_and(|it| it.success()));
}

#[test]
fn last_indexes_pass_from_node_to_node_and_the_last_node_waits() {
    let mut local = Local::start();
    let content = local.fill(3000);
    let bidder = local.embed();
    // Or else the third server could get every table between the two losses, and no index would be the last.
    local.cluster.signal(Role::MemoryServer, 2, Signal::STOP).unwrap();
    (0..2).for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    eventually("the map shows none", || local.json("status")["memory_servers"] == 0);
    local.cluster.signal(Role::MemoryServer, 2, Signal::CONT).unwrap();
    // Or else repair would begin, and its writes would wait for a second server.
    eventually("the map shows both", || local.json("status")["memory_servers"] == 1);
    for nth in 0..2 {
        succeeds(&mut local.command(&format!("remove memory-server-{nth} --lose-data")));
    }
    let left = readable(&bidder, &content);
    assert!(!left.is_empty());

    succeeds(&mut local.command("drain node-0"));
    assert_ends(&mut local, 0);
    local.cluster.signal(Role::Node, 1, Signal::TERM).unwrap();
    assert_ends(&mut local, 1);
    assert_eq!(readable(&bidder, &left).len(), left.len());

    fails(&mut local.command("drain node-2"), "holds the last index");
    local.cluster.signal(Role::Node, 2, Signal::TERM).unwrap();
    let log = local.cluster.process(Role::Node, 2).log.clone();
    let says = |text| fs::read_to_string(&log).unwrap().contains(text);
    eventually("it says why it stays", || says("holds the last index") && says("a second signal"));
    assert_eq!(readable(&bidder, &left).len(), left.len());

    local.cluster.restart(Role::Node, 0).unwrap();
    assert_ends(&mut local, 2);
    assert!(!says("without a hand-over"));
    assert_eq!(readable(&bidder, &left).len(), left.len());
}

/// The coordinators refuse to drain an evicted life. That must not end the process, whose next life has the indexes.
#[test]
fn a_node_that_is_evicted_in_its_hand_over_joins_again_before_it_stops() {
    let mut local = Local::start();
    let content = local.fill(300);
    let log = local.cluster.process(Role::Node, 0).log.clone();
    let count = |text| fs::read_to_string(&log).unwrap().matches(text).count();
    let signal_coordinators = |signal| {
        (0..3).for_each(|nth| local.cluster.signal(Role::Coordinator, nth, signal).unwrap())
    };
    signal_coordinators(Signal::STOP);
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    eventually("it asks for a drain", || count("a second signal") == 1);
    local.cluster.signal(Role::Node, 0, Signal::STOP).unwrap();
    let lives = count("joined");
    signal_coordinators(Signal::CONT);
    let address = local.cluster.process(Role::Node, 0).address.to_string();
    eventually("it is evicted", || {
        let status = local.cluster.status().unwrap_or_default();
        let nodes = status["node_list"].as_array();
        nodes.is_some_and(|nodes| nodes.iter().all(|node| node["address"] != address))
    });
    local.cluster.signal(Role::Node, 0, Signal::CONT).unwrap();
    assert_ends(&mut local, 0);
    assert_eq!((count("joined"), count("without a hand-over")), (lives + 1, 0));
    assert_eq!(readable(&local.embed(), &content).len(), content.len());
}

/// By default, systemd kills a process 90 s after it has asked it to stop.
#[test]
fn no_packaged_unit_kills_a_node_that_stays() {
    let units = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/systemd"));
    let units = units.unwrap().map(|unit| fs::read_to_string(unit.unwrap().path()).unwrap());
    let of_nodes = Vec::from_iter(units.filter(|unit| unit.contains("/hotshard node ")));
    assert!(!of_nodes.is_empty());
    for unit in of_nodes {
        assert!(unit.lines().any(|line| line == "TimeoutStopSec=infinity"), "{unit}");
    }
}

/// Kills two of the three servers, and returns the third with the keys that outlive them.
fn lose_two_servers(local: &mut Local, bidder: &Store) -> (usize, Content) {
    let content = local.fill(300);
    let holds_a_record = |&nth: &usize| {
        memchr::memmem::find(&crate::damage::read_region(local, nth), b"key:1").is_some()
    };
    let spared = (0..3).rfind(holds_a_record).unwrap();
    let lost = || (0..3).filter(|nth| *nth != spared);
    lost().for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    eventually("the map shows both", || local.json("status")["memory_servers"] == 1);
    for nth in lost() {
        succeeds(&mut local.command(&format!("remove memory-server-{nth} --lose-data")));
    }
    (spared, readable(bidder, &content))
}

fn small(nodes: usize) -> Local {
    Local::with(|spec| (spec.nodes, spec.memory, spec.segment_bytes) = (nodes, 192 << 20, 4 << 20))
}

/// Every other process has been killed. To the node, that is like a firewall which resets all its links.
#[track_caller]
fn assert_stays_until_a_second_signal(local: &mut Local) {
    assert_eq!(local.cluster.wait_exit(Role::Node, 0, Duration::from_secs(3)), None);
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::Node, 0, PATIENCE).is_some());
}

#[test]
fn a_node_stays_while_the_last_server_is_paused_or_seems_to_have_ended() {
    let mut local = small(1);
    let bidder = local.embed();
    let (last, left) = lose_two_servers(&mut local, &bidder);
    let signal_last =
        |local: &Local, it| local.cluster.signal(Role::MemoryServer, last, it).unwrap();
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    signal_last(&local, Signal::STOP);
    eventually("the map shows none", || local.json("status")["memory_servers"] == 0);
    assert_eq!(local.cluster.wait_exit(Role::Node, 0, Duration::from_secs(3)), None);
    signal_last(&local, Signal::CONT);
    assert_eq!(readable(&bidder, &left).len(), left.len());
    eventually("it is back", || local.json("status")["memory_servers"] == 1);

    (0..3).for_each(|nth| local.cluster.kill(Role::Coordinator, nth).unwrap());
    signal_last(&local, Signal::KILL);
    assert_stays_until_a_second_signal(&mut local);
}

/// To the node, paused servers and coordinators are like a cut, behind which any server may have been lost.
#[test]
fn a_node_stays_while_the_whole_cluster_is_silent_or_seems_to_have_ended() {
    let mut local = small(1);
    local.fill(300);
    let signal_others = |local: &Local, signal| {
        for role in [Role::Coordinator, Role::MemoryServer] {
            (0..3).for_each(|nth| local.cluster.signal(role, nth, signal).unwrap());
        }
    };
    signal_others(&local, Signal::STOP);
    assert_eq!(local.cluster.wait_exit(Role::Node, 0, Duration::from_secs(3)), None);
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    let log = local.cluster.process(Role::Node, 0).log.clone();
    eventually("it says why it stays", || {
        fs::read_to_string(&log).unwrap().contains("holds the last index")
    });
    assert_eq!(local.cluster.wait_exit(Role::Node, 0, Duration::from_secs(12)), None);
    signal_others(&local, Signal::KILL);
    assert_stays_until_a_second_signal(&mut local);
}

#[test]
fn no_key_is_called_lost_while_a_paused_node_has_its_index() {
    let mut local = small(2);
    let bidder = local.embed();
    let (_, left) = lose_two_servers(&mut local, &bidder);
    let address = |nth| local.cluster.process(Role::Node, nth).address.to_string();
    for node in 0..2 {
        let is_member = || local.json("status")["node_list"].to_string().contains(&address(node));
        local.cluster.signal(Role::Node, node, Signal::STOP).unwrap();
        eventually("its shards are dealt out", || {
            !is_member() && local.json("status")["shards_recovering"] == 0
        });
        let reads = Vec::from_iter(left.keys().map(|key| bidder.get(key)));
        assert!(reads.into_iter().all(|read| read.wait() != Err(Error::DataLoss)));
        local.cluster.signal(Role::Node, node, Signal::CONT).unwrap();
        assert_eq!(readable(&bidder, &left).len(), left.len());
        eventually("it is back", is_member);
    }
}

/// After the loss of two servers: a bidder, a `Store` that stewards the keys that are left, and those keys.
fn with_last_indexes_in_a_store(local: &mut Local) -> (Store, Store, Content) {
    let bidder = local.embed();
    let (_, left) = lose_two_servers(local, &bidder);
    let heir = Store::join(Config::new(local.cluster.manifest().coordinators())).unwrap();
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    assert_ends(local, 0);
    local.cluster.restart(Role::Node, 0).unwrap();
    eventually("it is back", || {
        local.json("status")["nodes"] == 3 && heir.status().trouble == Some(Trouble::NoPool)
    });
    (bidder, heir, left)
}

#[test]
fn a_store_that_is_dropped_hands_its_last_indexes_over() {
    let mut local = small(1);
    let (bidder, heir, left) = with_last_indexes_in_a_store(&mut local);
    drop(heir);
    assert_eq!(readable(&bidder, &left).len(), left.len());
}

/// A node with no lease shows no other trouble than `Joining`, and cannot leave within the time of the drop.
#[test]
fn a_store_that_is_dropped_without_a_lease_hands_its_last_indexes_over_later() {
    let mut local = small(1);
    let (bidder, heir, left) = with_last_indexes_in_a_store(&mut local);
    let signal_coordinators = |signal| {
        (0..3).for_each(|nth| local.cluster.signal(Role::Coordinator, nth, signal).unwrap())
    };
    signal_coordinators(Signal::STOP);
    eventually("its lease ends", || heir.status().trouble == Some(Trouble::Joining));
    let address = heir.address();
    drop(heir);
    signal_coordinators(Signal::CONT);
    eventually("it has stopped", || TcpStream::connect(address).is_err());
    assert_eq!(readable(&bidder, &left).len(), left.len());
}

#[test]
fn a_store_that_is_dropped_in_a_waker_hands_its_last_indexes_over() {
    let mut local = small(1);
    let (bidder, heir, left) = with_last_indexes_in_a_store(&mut local);
    let (address, (give, take)) = (heir.address(), mpsc::channel::<Pipeline>());
    let take = Mutex::new(take);
    let mut pipeline = heir.pipeline(move || drop(take.lock().unwrap().recv()));
    drop(heir);
    assert!(pipeline.arm());
    pipeline.submit(0, Job::Count, Duration::ZERO);
    pipeline.flush();
    give.send(pipeline).unwrap();
    eventually("it has stopped", || TcpStream::connect(address).is_err());
    assert_eq!(readable(&bidder, &left).len(), left.len());
}

#[test]
fn a_store_that_is_dropped_after_a_pause_hands_its_last_indexes_over() {
    let mut local = small(1);
    let (bidder, heir, left) = with_last_indexes_in_a_store(&mut local);
    let (address, life) = (heir.address(), heir.status().incarnation);
    let (resume, resumed) = mpsc::channel::<()>();
    let resumed = Mutex::new(resumed);
    let mut pipeline = heir.pipeline(move || {
        // If the node's thread is late, the one that serves all of this process's deadlines calls instead.
        if thread::current().name() != Some("hotshard-alarm") {
            _ = resumed.lock().unwrap().recv_timeout(PATIENCE);
        }
    });
    eventually("it is evicted", || {
        pipeline.drain(&mut Vec::new());
        pipeline.arm();
        pipeline.submit(0, Job::Count, Duration::ZERO);
        pipeline.flush();
        let status = local.cluster.status().unwrap_or_default();
        let nodes = status["node_list"].as_array();
        nodes.is_some_and(|nodes| nodes.iter().all(|node| node["address"] != address.to_string()))
    });
    drop((resume, pipeline));
    let woke = Instant::now();
    while heir.status().incarnation == life {
        assert!(woke.elapsed() < PATIENCE, "it never learns of its eviction");
        thread::sleep(Duration::from_millis(1));
    }
    drop(heir);
    eventually("it has stopped", || TcpStream::connect(address).is_err());
    assert_eq!(readable(&bidder, &left).len(), left.len());
}

#[test]
fn a_store_that_is_dropped_before_it_has_seen_the_loss_hands_its_last_indexes_over() {
    let mut local = small(1);
    let bidder = local.embed();
    let steward = Store::join(Config::new(local.cluster.manifest().coordinators())).unwrap();
    assert!(steward.wait_ready(PATIENCE));
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    assert_ends(&mut local, 0);
    let mut left = Content::from_iter((100..400).map(|n| (format!("kept:{n}").into(), vec![7])));
    for (key, value) in &left {
        eventually("it is stored", || bidder.put(key, &value[..]).wait().is_ok());
    }
    let homes = [0, 1, 2].map(|nth| {
        let region = crate::damage::read_region(&local, nth);
        let found = memchr::memmem::find_iter(&region, b"kept:");
        BTreeSet::from_iter(found.map(|at| region[at..at + 8].to_vec()))
    });
    let spared = (0..3).max_by_key(|&nth| homes[nth].len()).unwrap();
    let lost = || (0..3).filter(|nth| *nth != spared);
    // An append that is slow is made again on other servers, and only one of the two records counts.
    left.retain(|key, _| {
        homes[spared].contains(key) && !lost().all(|nth| homes[nth].contains(key))
    });
    assert!(left.len() >= 30, "only {} keys are left to lose", left.len());
    local.cluster.restart(Role::Node, 0).unwrap();
    eventually("it is back", || local.json("status")["nodes"] == 3);

    lost().for_each(|nth| local.cluster.kill(Role::MemoryServer, nth).unwrap());
    let address = steward.address();
    drop(steward);
    lost().for_each(|nth| local.cluster.restart(Role::MemoryServer, nth).unwrap());
    eventually("it has stopped", || TcpStream::connect(address).is_err());
    assert_eq!(readable(&bidder, &left).len(), left.len());
}
