//! A small cluster, and ways to talk to it.

use std::fs::{self, DirEntry};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};

use hotshard_cluster::{Cluster, Role, Signal, Spec};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_hotshard");
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub cluster: Cluster,
    pub folder: TempDir,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(|_, _| {})
    }

    /// Starts two nodes, after `adjust` has seen their settings and a folder for its own files.
    pub fn with(adjust: impl FnOnce(&mut Spec, &TempDir)) -> Self {
        let mut rig = Self::launched(adjust);
        rig.cluster.wait_serving(PATIENCE).unwrap();
        rig
    }

    /// The same, without waiting for them to serve.
    pub fn launched(adjust: impl FnOnce(&mut Spec, &TempDir)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut spec = Spec::new(PROGRAM, folder.path().join("cluster"));
        (spec.nodes, spec.memory_servers, spec.shards) = (2, 2, 64);
        adjust(&mut spec, &folder);
        Self { cluster: Cluster::launch(spec).unwrap(), folder }
    }

    pub fn until(&self, mut holds: impl FnMut() -> bool) {
        let start = Instant::now();
        while !holds() {
            assert!(start.elapsed() < PATIENCE, "waited in vain: {:?}", self.cluster.status());
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Returns once every thread of the process stands still, which a signal alone does not ensure.
    pub fn pause(&self, role: Role, index: usize) {
        self.cluster.signal(role, index, Signal::STOP).unwrap();
        let threads = format!("/proc/{}/task", self.cluster.process(role, index).pid);
        let status = |thread: DirEntry| fs::read_to_string(thread.path().join("status"));
        self.until(|| {
            let mut all = fs::read_dir(&threads).unwrap().flatten().flat_map(status);
            all.all(|status| status.contains("T (stopped)"))
        });
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        self.cluster.process(Role::Node, node).redis.unwrap()
    }

    pub fn port(&self, node: usize) -> String {
        self.address(node).port().to_string()
    }

    /// A connection of redis-rs, with its default settings.
    pub fn redis(&self, node: usize) -> redis::Connection {
        let client = redis::Client::open(format!("redis://{}", self.address(node))).unwrap();
        client.get_connection().unwrap()
    }

    pub fn raw(&self, node: usize) -> Raw<TcpStream> {
        let socket = TcpStream::connect(self.address(node)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        Raw(BufReader::new(socket))
    }
}

/// A connection that shows replies byte for byte.
pub struct Raw<S>(pub BufReader<S>);

impl<S: Read + Write> Raw<S> {
    pub fn send(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.0.get_mut().write_all(bytes.as_ref()).unwrap();
        self
    }

    /// The next reply, with all but printable ASCII escaped.
    pub fn reply(&mut self) -> String {
        self.bytes().escape_ascii().to_string()
    }

    pub fn bytes(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut due = 1;
        while due > 0 {
            let start = bytes.len();
            assert_ne!(self.0.read_until(b'\n', &mut bytes).unwrap(), 0, "the connection ended");
            let length = String::from_utf8_lossy(&bytes[start + 1..]).trim().parse::<u64>();
            match (bytes[start], length) {
                (b'$' | b'=', Ok(length)) => {
                    self.0.by_ref().take(length + 2).read_to_end(&mut bytes).unwrap();
                }
                (b'*' | b'~', Ok(length)) => due += length,
                (b'%', Ok(pairs)) => due += 2 * pairs,
                _ => {}
            }
            due -= 1;
        }
        bytes
    }
}

/// The path of a program beside these tests.
pub fn script(name: &str) -> String {
    format!("{}/tests/redis/{name}", env!("CARGO_MANIFEST_DIR"))
}

/// Runs a program that must succeed and complain of nothing, and returns what it printed.
pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success() && errors.is_empty(), "{command:?}:\n{out}\n{errors}");
    out.trim().into()
}
