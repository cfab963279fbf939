//! A process can be started while its killed predecessor still holds the ports, or before names resolve.

use std::fs::{self, File};
use std::io::Read;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream};

use hotshard_cluster::{PortRange, Role, Signal};

use crate::support::{Local, PATIENCE, Running, eventually, hotshard};

#[test]
fn every_role_waits_for_each_of_its_ports() {
    let ports = PortRange::reserve(2).unwrap();
    let [held, nobody] =
        [0, 1].map(|at| SocketAddr::from((Ipv4Addr::LOCALHOST, ports.first() + at)));
    let server = "memory-server --memory 32MiB";
    for line in [
        format!("{server} --listen {held}"),
        format!("{server} --listen 127.0.0.1:0 --metrics {held}"),
        format!("node --coordinators {nobody} --no-redis --listen {held}"),
        format!("node --coordinators {nobody} --redis {held}"),
        format!("coordinator --id 0 --data data --memory-servers {nobody} --coordinators {held}"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("log");
        let predecessor = TcpListener::bind(held).unwrap();
        let mut command = hotshard(line.split(' '));
        let _process =
            Running::start(command.current_dir(&dir).stderr(File::create(&log).unwrap()));
        let says = |text| fs::read_to_string(&log).unwrap().contains(text);
        eventually(&format!("`{line}` waits"), || says("the port is in use; waiting"));
        drop(predecessor);
        eventually(&format!("`{line}` listens"), || {
            says(" started") && TcpStream::connect(held).is_ok()
        });
    }
}

#[test]
fn nodes_and_ledgers_wait_for_the_names_of_the_coordinators() {
    for role in ["node --no-redis", "ledger --data data --prefix a"] {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("log");
        // No name server is asked about an empty label.
        let mut command = hotshard(role.split(' ').chain(["--coordinators", "not..yet:1"]));
        command.env("HOTSHARD_SECRET", "a secret that is long enough").current_dir(&dir);
        let mut process = Running::start(command.stderr(File::create(&log).unwrap()));
        eventually("it waits", || {
            assert_eq!(process.0.try_wait().unwrap(), None);
            fs::read_to_string(&log).unwrap().contains("waiting for one")
        });
        process.stop(Signal::TERM);
    }
}

#[test]
fn a_caller_that_says_nothing_does_not_keep_a_coordinators_port() {
    let local = Local::start();
    let mut silent =
        TcpStream::connect(local.cluster.process(Role::Coordinator, 0).address).unwrap();
    silent.set_read_timeout(Some(PATIENCE)).unwrap();
    silent.read_to_end(&mut Vec::new()).expect("the coordinator closes it");
}

#[test]
fn a_name_is_served_on_both_ip_families_once_there_is_a_secret() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(1).unwrap());
    let port = ports.first();
    let line = "coordinator --id 0 --data data --memory-servers localhost:1 --coordinators";
    let mut command = hotshard(line.split(' '));
    command.arg(format!("localhost:{port}")).env("HOTSHARD_SECRET", "a secret that is long enough");
    let _coordinator = Running::start(command.current_dir(&dir));
    eventually("it listens", || TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok());
    let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
    assert_eq!(TcpStream::connect((Ipv6Addr::LOCALHOST, port)).is_ok(), has_ipv6);
}
