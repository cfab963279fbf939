//! A process that is told to stop hands its work over, and takes no needed replica with it.

use std::fs;
use std::io::{Read, Write};
use std::process::Stdio;
use std::time::Duration;

use hotshard_cluster::{Role, Signal};
use redis::Commands;

use crate::support::{Local, PATIENCE, Running, eventually, hotshard, succeeds};

const SERVER: Role = Role::MemoryServer;

fn log(local: &Local, index: usize) -> String {
    fs::read_to_string(&local.cluster.process(SERVER, index).log).unwrap()
}

#[track_caller]
fn assert_left_whole(local: &Local, servers: u32) {
    let status = local.json("status");
    let listed = status["server_list"].as_array().unwrap().len();
    assert!(listed == servers as usize && status["under_replicated"] == 0, "{status}");
}

#[track_caller]
fn assert_ends(local: &mut Local, index: usize) {
    let status = local.cluster.wait_exit(SERVER, index, PATIENCE);
    assert!(status.is_some_and(|it| it.success()), "{status:?}: {}", log(local, index));
}

#[test]
fn every_stop_signal_drains_a_server() {
    let mut local = Local::start();
    let content = local.fill(20_000);
    for (index, signal) in [Signal::TERM, Signal::INT].into_iter().enumerate() {
        local.cluster.signal(SERVER, index, signal).unwrap();
        assert_ends(&mut local, index);
        assert_left_whole(&local, 2);
        local.cluster.restart(SERVER, index).unwrap();
        local.wait_serving();
    }
    local.assert_holds(0, &content);
}

#[test]
fn a_server_that_was_never_told_of_the_coordinators_is_drained_too() {
    let mut local = Local::start();
    let address = local.cluster.process(SERVER, 0).address.to_string();
    succeeds(&mut local.command("drain memory-server-0"));
    local.cluster.kill(SERVER, 0).unwrap();
    let line = ["memory-server", "--memory", "256MiB", "--listen", &address];
    let mut server = Running::start(hotshard(line).stderr(Stdio::null()));
    eventually("it is in the pool", || local.json("status")["memory_servers"] == 3);
    succeeds(&mut local.command("drain memory-server-1"));
    local.cluster.restart(SERVER, 1).unwrap();
    eventually("that one is back", || local.json("status")["memory_servers"] == 3);
    let content = local.fill(5_000);
    assert!(server.stop(Signal::TERM));
    assert_left_whole(&local, 2);
    local.assert_holds(0, &content);
}

#[test]
fn a_server_whose_drain_is_refused_serves_until_there_is_room_or_a_second_signal() {
    let mut local = Local::with(|spec| (spec.nodes, spec.memory_servers) = (1, 2));
    local.fill(1_000);
    local.cluster.signal(SERVER, 0, Signal::TERM).unwrap();
    eventually("it says why it stays", || log(&local, 0).contains("no room"));
    local.cluster.signal(SERVER, 0, Signal::HUP).unwrap();
    let content = local.fill(5_000);
    assert_left_whole(&local, 2);

    local.cluster.add(SERVER).unwrap();
    succeeds(&mut local.command("add memory-server-2"));
    assert_ends(&mut local, 0);
    assert_left_whole(&local, 2);

    local.cluster.signal(SERVER, 1, Signal::TERM).unwrap();
    eventually("it says why it stays", || log(&local, 1).contains("no room"));
    local.cluster.signal(SERVER, 1, Signal::TERM).unwrap();
    assert!(!local.cluster.wait_exit(SERVER, 1, PATIENCE).unwrap().success());
    local.assert_holds(0, &content);
}

#[test]
fn of_servers_that_are_told_to_stop_together_two_stay() {
    let mut local = Local::with(|spec| spec.memory_servers = 4);
    let content = local.fill(20_000);
    (0..4).for_each(|index| local.cluster.signal(SERVER, index, Signal::TERM).unwrap());
    let mut ended = Vec::new();
    eventually("two have ended", || {
        ended.extend(local.cluster.reap().into_iter().map(|(process, _)| process.index));
        ended.len() >= 2
    });
    for index in (0..4).filter(|index| !ended.contains(index)) {
        eventually("it says why it stays", || log(&local, index).contains("no room"));
    }
    assert_left_whole(&local, 2);
    local.assert_holds(0, &content);
}

#[test]
fn a_server_waits_for_coordinators_however_long_they_are_away() {
    let mut local = Local::start();
    let content = local.fill(5_000);
    let coordinators = 0..local.cluster.manifest().of(Role::Coordinator).count();
    coordinators.clone().for_each(|id| local.cluster.kill(Role::Coordinator, id).unwrap());
    local.cluster.signal(SERVER, 0, Signal::TERM).unwrap();
    // This is longer than a node waits for its own hand-over.
    assert_eq!(local.cluster.wait_exit(SERVER, 0, Duration::from_secs(32)), None);
    coordinators.for_each(|id| local.cluster.restart(Role::Coordinator, id).unwrap());
    assert_ends(&mut local, 0);
    local.wait_serving();
    assert_left_whole(&local, 2);
    local.assert_holds(0, &content);
}

#[test]
fn a_server_that_was_drained_or_removed_stops_at_the_first_signal() {
    let mut local = Local::with(|spec| spec.memory_servers = 4);
    for (index, command) in ["drain memory-server-0", "remove memory-server-1"].iter().enumerate() {
        succeeds(&mut local.command(command));
        local.cluster.signal(SERVER, index, Signal::TERM).unwrap();
        assert_ends(&mut local, index);
    }
}

#[test]
fn a_hangup_ends_no_server() {
    let mut local = Local::with(|spec| spec.ledger = vec!["budget:".into()]);
    let roles = [SERVER, Role::Coordinator, Role::Node, Role::Ledger];
    roles.iter().for_each(|&role| local.cluster.signal(role, 0, Signal::HUP).unwrap());
    let content = local.fill(20_000);
    for role in roles {
        assert_eq!(local.cluster.wait_exit(role, 0, Duration::from_millis(500)), None);
    }
    assert_left_whole(&local, 3);
    local.assert_holds(0, &content);
}

#[test]
fn a_server_that_was_removed_while_away_stops_when_it_is_back() {
    let mut local = Local::with(|spec| spec.memory_servers = 4);
    local.cluster.signal(SERVER, 0, Signal::STOP).unwrap();
    eventually("it is down", || local.json("status")["memory_servers"] == 3);
    succeeds(&mut local.command("remove memory-server-0"));
    // The next leader has never heard from it.
    let leader = local.json("status")["coordinator"].as_u64().unwrap();
    succeeds(&mut local.command(&format!("drain coordinator-{leader}")));
    std::thread::sleep(Duration::from_secs(2));
    local.cluster.signal(SERVER, 0, Signal::CONT).unwrap();
    local.cluster.signal(SERVER, 0, Signal::TERM).unwrap();
    assert_ends(&mut local, 0);
}

#[test]
fn a_client_that_reads_slowly_does_not_hold_up_a_nodes_hand_over() {
    let local = Local::start();
    let () = local.redis(0).set("large", vec![0; 1 << 20]).unwrap();
    let mut client = std::net::TcpStream::connect(local.redis_address(0)).unwrap();
    client.write_all("GET large\r\n".repeat(100).as_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    local.cluster.signal(Role::Node, 0, Signal::TERM).unwrap();
    eventually("it has left", || {
        client.read_exact(&mut [0; 16 << 10]).unwrap();
        local.json("status")["nodes"] == 2
    });
}
