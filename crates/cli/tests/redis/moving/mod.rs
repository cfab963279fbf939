//! `sync` from real Valkey servers, and the way back to them.

mod cluster;
mod server;

use std::process::Command;

use hotshard_cluster::PortRange;
use redis::{Connection, FromRedisValue};

use crate::process::Process;
use crate::rig::{PROGRAM, Rig};

const FOLLOWING: &str = "changes are being followed";

struct Valkey {
    port: u16,
    process: Process,
    _ports: PortRange,
}

impl Valkey {
    fn start(rig: &Rig, flags: &str) -> Self {
        let ports = PortRange::reserve(2).unwrap();
        let port = ports.first();
        let own = format!(
            "--bind 127.0.0.1 --port {port} --cluster-port {} --cluster-config-file {port}.conf --dbfilename {port}.rdb {flags}",
            port + 1
        );
        let mut process = Process::start(
            rig,
            Command::new("valkey-server").args(own.split_whitespace()).args(["--save", ""]),
        );
        process.until_it_says(rig, "Ready to accept", 1);
        Self { port, process, _ports: ports }
    }

    fn address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }

    fn connect(&self) -> Connection {
        redis::Client::open(format!("redis://{}", self.address()))
            .unwrap()
            .get_connection()
            .unwrap()
    }

    fn sync(&self, rig: &Rig, flags: &str) -> Process {
        let line = format!("sync --dir cluster --parallel 1 --from {} {flags}", self.address());
        Process::start(rig, Command::new(PROGRAM).args(line.split_whitespace()))
    }

    /// Sends it what this command of hotshard's prints.
    fn take(&self, rig: &Rig, line: &str) {
        let script =
            format!("set -o pipefail; '{PROGRAM}' {line} | valkey-cli -p {} --pipe", self.port);
        Process::start(rig, Command::new("bash").args(["-c", &script])).ends(
            rig,
            true,
            "errors: 0,",
        );
    }
}

#[track_caller]
fn ask<T: FromRedisValue>(server: &mut Connection, line: &str) -> T {
    let mut words = line.split(' ');
    redis::cmd(words.next().unwrap()).arg(Vec::from_iter(words)).query(server).unwrap()
}

#[track_caller]
fn tell(server: &mut Connection, lines: &str) {
    lines.split("; ").for_each(|line| _ = ask::<redis::Value>(server, line));
}
