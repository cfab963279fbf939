//! `hotshard up`, as a script would use it.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use hotshard_cluster::{Manifest, PortRange, Role, Signal, Spec};
use redis::Commands;
use rustix::process::{Pid, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{PROGRAM, Running, connect, eventually, fails, hotshard, succeeds};

struct Place {
    dir: TempDir,
    ports: PortRange,
}

impl Place {
    fn new() -> Self {
        let ports = PortRange::reserve(Spec::new("", "").ports().unwrap()).unwrap();
        Self { dir: tempfile::tempdir().unwrap(), ports }
    }

    /// It relies on the default folder, so that the other commands need no flag.
    fn command(&self, name: &str) -> Command {
        let mut command = hotshard([name]);
        command.current_dir(self.dir.path());
        command
    }

    fn up_command(&self) -> Command {
        let mut command = self.command("up");
        command.args([
            "--nodes",
            "2",
            "--memory",
            "256MiB",
            "--port",
            &self.ports.first().to_string(),
        ]);
        command
    }

    fn up(&self) -> (Running, Manifest) {
        let read = || Manifest::read(&self.dir.path().join("hotshard-local")).ok();
        let earlier = read();
        let up = Running::start(self.up_command().stdout(Stdio::null()));
        eventually("cluster.json is written", || read().is_some_and(|new| Some(new) != earlier));
        (up, read().unwrap())
    }

    fn redis(&self, node: u16) -> redis::Connection {
        connect((Ipv4Addr::LOCALHOST, self.ports.first() + node).into())
    }

    fn status(&self) -> Value {
        serde_json::from_str(&succeeds(self.command("status").arg("--json"))).unwrap()
    }
}

fn all_ended(manifest: &Manifest) -> bool {
    manifest.processes.iter().all(|process| TcpStream::connect(process.address).is_err())
}

#[test]
fn up_serves_stops_on_a_signal_and_starts_empty_in_a_used_folder() {
    let place = Place::new();
    for signal in [Signal::INT, Signal::TERM, Signal::HUP] {
        let (mut up, manifest) = place.up();
        assert_eq!(place.redis(0).exists("greeting"), Ok(false));
        let () = place.redis(0).set("greeting", "hello").unwrap();
        assert_eq!(place.redis(1).get("greeting"), Ok("hello".to_owned()));

        fails(&mut place.up_command(), "a cluster is still running");
        let status = place.status();
        assert_eq!(status["healthy"], true);
        for (field, count) in [("nodes", 2), ("memory_servers", 3), ("under_replicated", 0)] {
            assert_eq!(status[field], count, "{field}");
        }

        assert!(up.stop(signal));
        assert!(all_ended(&manifest));
    }
}

#[test]
fn under_nohup_a_hangup_is_ignored() {
    let place = Place::new();
    let mut command = Command::new("nohup");
    command.arg(PROGRAM).args(place.up_command().get_args()).current_dir(&place.dir);
    let mut up = Running::start(command.stdout(Stdio::null()));
    eventually("it serves", || Manifest::read(&place.dir.path().join("hotshard-local")).is_ok());
    kill_process(Pid::from_child(&up.0), Signal::HUP).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    assert!(up.0.try_wait().unwrap().is_none());
    assert_eq!(place.redis(0).exists("greeting"), Ok(false));
    assert!(up.stop(Signal::TERM));
}

#[test]
fn no_process_outlives_a_killed_up() {
    let place = Place::new();
    let (mut up, manifest) = place.up();
    up.stop(Signal::KILL);
    eventually("every process has ended", || all_ended(&manifest));
}

#[test]
fn a_killed_process_of_each_role_rejoins_from_its_command() {
    let place = Place::new();
    let (_up, manifest) = place.up();
    let () = place.redis(0).set("budget", 7).unwrap();
    let mut restarted = Vec::new();
    for role in [Role::Node, Role::MemoryServer, Role::Coordinator] {
        let process = manifest.of(role).next().unwrap();
        let pid = Pid::from_raw(process.pid as i32).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
        eventually("up has reaped it", || test_kill_process(pid).is_err());
        eventually("its absence shows", || noticed(&place, role));

        let log = fs::File::options().append(true).open(&process.log).unwrap();
        let mut command = hotshard(&process.command[1..]);
        restarted.push(Running::start(command.current_dir("/").stderr(log)));
        eventually("the cluster is whole", || {
            let status = place.status();
            status["healthy"] == true && status["nodes"] == 2 && status["memory_servers"] == 3
        });
    }
    assert_eq!(place.redis(0).get("budget"), Ok(7));
}

fn noticed(place: &Place, role: Role) -> bool {
    let status = place.status();
    if role == Role::Node { status["nodes"] == 1 } else { status["healthy"] == false }
}

#[test]
fn up_refuses_what_cannot_work() {
    let place = Place::new();
    fails(place.up_command().args(["--memory-servers", "1"]), "at least two memory servers");
    fails(place.up_command().args(["--nodes", "400"]), "do not fit in 1000 ports");
    fails(place.up_command().args(["--memory", "lots"]), "expected a size");
    fails(place.up_command().args(["--memory", "1PiB"]), "memory servers of 1.0 PiB do not fit");
    fails(place.up_command().args(["--shards", "0"]), "shards must be from 1");
    let taken = TcpListener::bind((Ipv4Addr::LOCALHOST, place.ports.first() + 1)).unwrap();
    fails(&mut place.up_command(), &format!("{} for node-1", taken.local_addr().unwrap()));
    fails(&mut place.command("status"), "no cluster found");
}
