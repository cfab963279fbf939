//! Clusters of earlier releases, and the steps of their upgrade.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use hotshard_cluster::{COORDINATORS, Role, Signal, Spec};

use crate::support::{Local, PATIENCE, PROGRAM, succeeds};

pub const NODES: usize = 3;
pub const SERVERS: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    V0_1,
    V0_2,
    V0_3,
    V0_4,
    V0_5,
}

impl Release {
    pub fn binary(self) -> &'static Path {
        static BUILT: [OnceLock<PathBuf>; 5] = [const { OnceLock::new() }; 5];
        BUILT[self as usize].get_or_init(|| {
            let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/old-release");
            let version = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"][self as usize];
            succeeds(Command::new(script).arg(version)).trim_end().into()
        })
    }

    pub fn pool_format(self) -> u16 {
        [1, 2, 3, 4, 5][self as usize]
    }

    pub fn has_ids_and_hashes(self) -> bool {
        self != Self::V0_1
    }

    /// Whether its nodes' recoveries have gone as far as they can while a server is away. A log without
    /// footers waits for both its replicas.
    pub fn is_recovered_without_a_server(self, status: &serde_json::Value) -> bool {
        self.pool_format() < 3 || status["shards_recovering"] == 0
    }

    pub fn cluster(self, policy: &str) -> Local {
        self.cluster_with(policy, |_| {})
    }

    /// Its processes start from a link, which [`install`] changes.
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

    /// Runs one of its admin commands in the cluster's folder.
    pub fn run(self, local: &Local, line: &str) {
        let arguments = line.split(' ').chain(["--dir", "."]);
        succeeds(Command::new(self.binary()).args(arguments).current_dir(local.dir.path()));
    }
}

pub fn install(local: &Local) {
    link(local, Path::new(PROGRAM));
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

/// Stops one after the other, and leaves only the memory servers running.
pub fn stop_in_order(local: &mut Local) {
    for (role, index) in nodes().chain(coordinators()) {
        local.cluster.signal(role, index, Signal::TERM).unwrap();
        assert!(local.cluster.wait_exit(role, index, PATIENCE).is_some());
    }
}

/// Kills what still runs of the old release, apart from the memory servers, and starts this one.
pub fn begin_upgrade(local: &mut Local) {
    kill(local, everything_but_the_pool());
    install(local);
    restart(local, everything_but_the_pool());
}

pub fn upgrade(local: &mut Local) {
    begin_upgrade(local);
    local.wait_serving();
}
