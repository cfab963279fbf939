//! A process can be started while its killed predecessor still holds the ports.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use hotshard_cluster::PortRange;

use crate::support::{Running, eventually, hotshard};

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
