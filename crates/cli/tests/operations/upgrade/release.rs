//! Clusters of earlier releases, and the steps of their upgrade.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use hotshard_cluster::{COORDINATORS, Role, Signal, Spec};

use crate::support::{Local, PATIENCE, PROGRAM, eventually, fails, succeeds};

pub const NODES: usize = 3;
pub const SERVERS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    V0_1,
    V0_2,
    V0_3,
    V0_4,
    V0_5,
    Bridge,
}

impl Release {
    pub fn binary(self) -> &'static Path {
        static BUILT: [OnceLock<PathBuf>; 6] = [const { OnceLock::new() }; 6];
        BUILT[self as usize].get_or_init(|| {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/old-release");
            let version = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.5.1"][self as usize];
            succeeds(Command::new(script).arg(version)).trim_end().into()
        })
    }

    pub fn has_ids_and_hashes(self) -> bool {
        self != Self::V0_1
    }

    pub fn cluster(self, policy: &str) -> Local {
        self.cluster_with(policy, |_| {})
    }

    /// Its processes start from a link, which [`link`] changes.
    pub fn cluster_with(self, policy: &str, change: impl FnOnce(&mut Spec)) -> Local {
        Local::with(|spec| {
            *spec = Spec { shards: 64, ..Spec::new(spec.dir.join("hotshard"), &spec.dir) };
            symlink(self.binary(), &spec.program).unwrap();
            spec.add_flags(Role::Coordinator, ["--policy", policy]);
            if self.has_ids_and_hashes() {
                spec.add_flags(Role::Node, ["--remember-ids", "3600"]);
            }
            change(spec);
        })
    }

    /// One of its admin commands, in the cluster's folder.
    pub fn command(self, local: &Local, line: &str) -> Command {
        let mut command = Command::new(self.binary());
        command.args(line.split(' ').chain(["--dir", "."])).current_dir(local.dir.path());
        command
    }

    pub fn run(self, local: &Local, line: &str) {
        succeeds(&mut self.command(local, line));
    }
}

pub fn link(local: &Local, binary: &Path) {
    fs::remove_file(local.path("hotshard")).unwrap();
    symlink(binary, local.path("hotshard")).unwrap();
}

pub fn nodes() -> impl Iterator<Item = (Role, usize)> {
    (0..NODES).map(|index| (Role::Node, index))
}

pub fn coordinators() -> impl Iterator<Item = (Role, usize)> {
    (0..COORDINATORS).map(|id| (Role::Coordinator, id))
}

/// The coordinators come first, so that they recover no node that is killed after them.
pub fn everything_but_the_pool() -> impl Iterator<Item = (Role, usize)> {
    coordinators().chain(nodes())
}

pub fn kill(local: &mut Local, processes: impl IntoIterator<Item = (Role, usize)>) {
    processes.into_iter().for_each(|(role, index)| local.cluster.kill(role, index).unwrap());
}

pub fn restart(local: &mut Local, processes: impl IntoIterator<Item = (Role, usize)>) {
    processes.into_iter().for_each(|(role, index)| local.cluster.restart(role, index).unwrap());
}

/// Kills the nodes and coordinators, and starts those of this binary.
pub fn switch_to(local: &mut Local, binary: &Path) {
    kill(local, everything_but_the_pool());
    link(local, binary);
    restart(local, everything_but_the_pool());
}

/// Puts a server of the linked binary in its place. One of 0.1.0 cannot ask for its own drain.
pub fn replace_server(local: &mut Local, index: usize) {
    let drain = ["drain", &format!("memory-server-{index}"), "--dir", "."];
    succeeds(Command::new(local.path("hotshard")).args(drain).current_dir(&local.dir));
    local.cluster.signal(Role::MemoryServer, index, Signal::TERM).unwrap();
    assert!(local.cluster.wait_exit(Role::MemoryServer, index, PATIENCE).is_some());
    assert_eq!(local.cluster.status().unwrap()["under_replicated"], 0);
    local.cluster.restart(Role::MemoryServer, index).unwrap();
    local.wait_serving();
}

/// The operator's steps while the bridge runs.
pub fn finalize(local: &mut Local, from: Release) {
    for server in (0..SERVERS).filter(|_| from < Release::V0_3) {
        local.wait_serving();
        fails(&mut Release::Bridge.command(local, "upgrade --finalize --wait 1"), "shows no clock");
        replace_server(local, server);
    }
    Release::Bridge.run(local, "upgrade --finalize");
}

pub fn cross_the_bridge(local: &mut Local, from: Release) {
    switch_to(local, Release::Bridge.binary());
    finalize(local, from);
}

/// Starts this release, and waits until it has recovered the logs of the bridge's nodes.
pub fn arrive(local: &mut Local) {
    let evictions = local.cluster.status().unwrap()["evictions"].as_u64().unwrap();
    switch_to(local, Path::new(PROGRAM));
    eventually("the bridge's nodes are evicted", || {
        local
            .cluster
            .status()
            .is_ok_and(|it| it["evictions"].as_u64() >= Some(evictions + NODES as u64))
    });
    local.wait_serving();
}

pub fn upgrade(local: &mut Local, from: Release) {
    cross_the_bridge(local, from);
    arrive(local);
}
