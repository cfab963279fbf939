//! Runs the command, and reads and writes through the Redis port.

#[path = "turns.rs"]
mod turns;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use hotshard_client::{Config, Store};
use hotshard_cluster::{Cluster, Role, Signal, Spec};
use redis::Commands;
use rustix::process::{Pid, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_hotshard");

/// How long anything may take before a test gives up on it.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Content = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn hotshard(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let_children_hear_hangups();
    let mut command = Command::new(PROGRAM);
    command.args(arguments);
    for variable in [
        "HOTSHARD_SECRET",
        "HOTSHARD_ADMIN_SECRET",
        "HOTSHARD_REDIS_PASSWORD",
        "HOTSHARD_COORDINATORS",
    ] {
        command.env_remove(variable);
    }
    command
}

/// Under `nohup` they would inherit that the signal is ignored. A handler is not inherited.
fn let_children_hear_hangups() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let unread = std::sync::Arc::new(std::sync::atomic::AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGHUP, unread).unwrap();
    });
}

/// The standard output of a command that must succeed.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Runs a command that must fail with this complaint, and returns all of its standard error.
#[track_caller]
pub fn fails(command: &mut Command, complaint: &str) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains(complaint), "{command:?}: {stderr}");
    stderr
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

pub fn connect(address: SocketAddr) -> redis::Connection {
    redis::Client::open(format!("redis://{address}")).unwrap().get_connection().unwrap()
}

/// A child that is killed when the test ends, however it ends.
pub struct Running(pub Child);

impl Running {
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Sends a signal, and returns whether the process then ended with success.
    pub fn stop(&mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        eventually("the process ends", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A cluster in a temporary folder.
pub struct Local {
    pub cluster: Cluster,
    pub dir: TempDir,
}

impl Local {
    pub fn start() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Spec)) -> Self {
        turns::take();
        let_children_hear_hangups();
        let dir = tempfile::tempdir().unwrap();
        let mut spec = Spec { shards: 64, memory: 512 << 20, ..Spec::new(PROGRAM, dir.path()) };
        // Many tests run at once, and each stores little.
        spec.add_flags(Role::MemoryServer, ["--no-prefault"]);
        change(&mut spec);
        Self { cluster: Cluster::start(spec).unwrap_or_else(|error| panic!("{error}")), dir }
    }

    /// An admin command, run in the cluster's folder.
    pub fn command(&self, line: &str) -> Command {
        let mut command = hotshard(line.split(' ').chain(["--dir", "."]));
        command.current_dir(self.dir.path());
        command
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&succeeds(self.command(line).arg("--json"))).unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Writes a CSV file a row at a time. Every fork stalls this process, with the nodes embedded in
    /// it, for as long as its page tables take to copy, so it must stay small.
    pub fn write_rows(&self, name: &str, prefix: &str, count: usize, value: &str) {
        let mut file = File::create(self.path(name)).unwrap();
        writeln!(file, "key,value").unwrap();
        (0..count).for_each(|nth| writeln!(file, "{prefix}{nth},{value}").unwrap());
    }

    pub fn redis_address(&self, node: usize) -> SocketAddr {
        self.cluster.process(Role::Node, node).redis.unwrap()
    }

    pub fn redis(&self, node: usize) -> redis::Connection {
        connect(self.redis_address(node))
    }

    /// A node in the test's own process, which keeps copies and stewards nothing.
    pub fn embed(&self) -> Store {
        let config =
            Config { no_shards: true, ..Config::new(self.cluster.manifest().coordinators()) };
        let store = Store::join(config).unwrap();
        assert!(store.wait_ready(PATIENCE));
        store
    }

    pub fn wait_serving(&mut self) {
        self.cluster.wait_serving(PATIENCE).unwrap_or_else(|error| panic!("{error}"));
    }

    /// Restarts a memory server without a drain, and waits until its replicas have been made again.
    /// The cluster is called healthy until the loss is seen, so that alone would not show it.
    pub fn lose_server(&mut self, index: usize) {
        let address = self.cluster.process(Role::MemoryServer, index).address.to_string();
        let id_in = |status: &Value| {
            let mut servers = status["server_list"].as_array().unwrap().iter();
            servers.find(|server| server["address"] == address)?["id"].as_u64()
        };
        let old = id_in(&self.json("status")).unwrap();
        self.cluster.restart(Role::MemoryServer, index).unwrap();
        eventually("the loss is seen and repaired", || {
            let status = self.json("status");
            id_in(&status) > Some(old) && status["healthy"] == true
        });
    }

    /// Stores `count` keys, and returns them.
    pub fn fill(&self, count: usize) -> Content {
        let pair = |n: usize| (format!("key:{n}").into(), n.to_string().repeat(n % 50).into());
        let content: Content = (0..count).map(pair).collect();
        let mut redis = self.redis(0);
        for pairs in Vec::from_iter(&content).chunks(500) {
            let () = redis.mset(pairs).unwrap();
        }
        content
    }

    /// The store has exactly these keys and values.
    #[track_caller]
    pub fn assert_holds(&self, node: usize, content: &Content) {
        let mut redis = self.redis(node);
        for pairs in Vec::from_iter(content).chunks(500) {
            let keys: Vec<_> = pairs.iter().map(|(key, _)| key).collect();
            let found: Vec<Option<Vec<u8>>> =
                redis::cmd("MGET").arg(keys).query(&mut redis).unwrap();
            for ((key, value), found) in pairs.iter().zip(found) {
                assert!(found.as_ref() == Some(value), "{} is wrong", key.escape_ascii());
            }
        }
        assert_eq!(redis::cmd("DBSIZE").query(&mut redis), Ok(content.len()));
    }
}
