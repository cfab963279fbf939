//! `hotshard up`, as a script would use it.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use hotshard_cluster::{Manifest, PortRange, Role, Signal, Spec};
use redis::{Commands, ConnectionLike};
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
        let largest = Spec { ledger: vec![String::new()], ..Spec::new("", "") };
        let ports = PortRange::reserve(largest.ports().unwrap()).unwrap();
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
        self.start(self.up_command())
    }

    fn start(&self, mut up_command: Command) -> (Running, Manifest) {
        let read = || Manifest::read(&self.dir.path().join("hotshard-local")).ok();
        let earlier = read();
        let up = Running::start(up_command.stdout(Stdio::null()));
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

/// The commands that need only `up`, on other ports and with less memory. A comment gives a reply's numbers.
#[test]
fn the_readmes_first_commands_do_what_it_says() {
    let readme = include_str!("../../../../README.md");
    let (first, _) = readme.split_once("## Use it from Rust").unwrap();
    let blocks = first.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let place = Place::new();
    let (mut up, mut replies_checked) = (None, 0);
    for line in blocks.flat_map(str::lines) {
        let (command, comment) = line.split_once('#').unwrap_or((line, ""));
        match Vec::from_iter(command.split_whitespace())[..] {
            ["cargo", "install", ..] | ["hotshard", "demo"] => {}
            ["hotshard", "up", ref flags @ ..] => {
                let mut command = place.command("up");
                command.args(flags).args([
                    "--memory",
                    "256MiB",
                    "--port",
                    &place.ports.first().to_string(),
                ]);
                up = Some(place.start(command).0);
            }
            ["hotshard", name, ref rest @ ..] => _ = succeeds(place.command(name).args(rest)),
            ["printf", ..] => {
                _ = succeeds(Command::new("sh").args(["-c", command]).current_dir(&place.dir))
            }
            ["redis-cli", "-p", port, name, ref rest @ ..] => {
                let mut node = place.redis(port.parse::<u16>().unwrap() - 7379);
                let reply = node.req_command(redis::cmd(name).arg(rest)).unwrap();
                assert!(!matches!(reply, redis::Value::ServerError(_)), "{line}: {reply:?}");
                if let Ok(numbers @ [_, _, ..]) =
                    redis::from_redis_value::<Vec<i64>>(reply).as_deref()
                {
                    let numbers = Vec::from_iter(numbers.iter().map(i64::to_string)).join(", ");
                    let said = comment.rsplit(':').next().unwrap().split('.').next().unwrap();
                    assert_eq!(numbers, said.trim(), "{line}");
                    replies_checked += 1;
                }
            }
            _ => panic!("this test does not know how to run {line:?}"),
        }
    }
    assert_eq!(replies_checked, 3);
    let has_ledger = || succeeds(&mut place.command("status")).contains("\nLedgers\n  ledger-0 ");
    eventually("status lists the ledger", has_ledger);
    assert!(up.unwrap().stop(Signal::INT));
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
