//! What to start.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use crate::error::Error;
use crate::manifest::Role;

/// How many coordinators a local cluster has.
pub const COORDINATORS: usize = 3;

/// How many shards a local cluster has, unless its spec is changed.
pub const SHARDS: u32 = 1024;

/// How many nodes, and how many memory servers, may be added after the start.
pub(crate) const SPARE: usize = 8;

const MAX_PORTS: usize = 1000;

/// Builds the whole argument list of a node, program first, or leaves it a `hotshard node`.
pub type NodeCommand = Arc<dyn Fn(&NodeSlot) -> Option<Vec<String>> + Send + Sync>;

/// What a custom node command needs in order to join.
#[derive(Clone, Debug)]
pub struct NodeSlot {
    pub index: usize,
    /// Where the node listens for its peers.
    pub listen: SocketAddr,
    /// The node's Redis port, which a custom command may use for anything.
    pub redis: SocketAddr,
    pub coordinators: Vec<String>,
    pub memory_budget: u64,
    pub secret_file: Option<PathBuf>,
}

/// How one process differs from the rest.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The address that it listens on. The starter must be able to reach it. If any is not
    /// loopback, the cluster gets a random secret and Redis password, named in the manifest.
    pub host: IpAddr,
    /// A command that executes the rest in its own place, such as `ip netns exec NAME`.
    pub prefix: Vec<String>,
    /// The CPUs that it may run on. Empty means any.
    pub cpus: Vec<usize>,
    /// Appended to its command.
    pub flags: Vec<String>,
}

impl Default for Setup {
    fn default() -> Self {
        let host = Ipv4Addr::LOCALHOST.into();
        Self { host, prefix: Vec::new(), cpus: Vec::new(), flags: Vec::new() }
    }
}

/// A cluster to start.
#[derive(Clone)]
pub struct Spec {
    /// The `hotshard` binary.
    pub program: PathBuf,
    /// The folder for logs, the coordinators' data and `cluster.json`.
    pub dir: PathBuf,
    pub nodes: usize,
    pub memory_servers: usize,
    /// The processes of each role are dealt over this many racks.
    pub racks: Option<NonZeroUsize>,
    /// The size of each memory server's region, in bytes.
    pub memory: u64,
    /// Each node's memory budget, in bytes.
    pub node_memory: u64,
    /// Node i's Redis port is this plus i. With `None`, a free range is found.
    pub port: Option<u16>,
    pub shards: u32,
    pub segment_bytes: u32,
    /// How many keys the first tables are sized for. They grow when there are more.
    pub expected_keys: Option<u64>,
    /// The prefixes that a ledger follows. With none, there is no ledger.
    pub ledger: Vec<String>,
    /// Whether the coordinators are told those prefixes. Those of 0.5.1 and earlier have no flag for that.
    pub guards_ledger: bool,
    /// It gets a secret and a Redis password even on loopback, and an admin secret.
    pub secured: bool,
    /// Appended to the command of every process of a role.
    pub flags: BTreeMap<Role, Vec<String>>,
    /// By role and index. It may name processes that are added later.
    pub setups: BTreeMap<(Role, usize), Setup>,
    /// Replaces `hotshard node`.
    pub node_command: Option<NodeCommand>,
    /// How long [`Cluster::start`](crate::Cluster::start) waits for the cluster to serve.
    pub patience: Duration,
}

impl Spec {
    /// Three nodes and three memory servers of 256 MiB, on free ports.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            dir: dir.into(),
            nodes: 3,
            memory_servers: 3,
            racks: None,
            memory: 256 << 20,
            node_memory: 256 << 20,
            port: None,
            shards: SHARDS,
            segment_bytes: 4 << 20,
            expected_keys: None,
            ledger: Vec::new(),
            guards_ledger: true,
            secured: false,
            flags: BTreeMap::new(),
            setups: BTreeMap::new(),
            node_command: None,
            patience: Duration::from_secs(60),
        }
    }

    /// The setup of one process, to change.
    pub fn setup(&mut self, role: Role, index: usize) -> &mut Setup {
        self.setups.entry((role, index)).or_default()
    }

    /// Appends flags to the command of every process of `role`.
    pub fn add_flags(&mut self, role: Role, flags: impl IntoIterator<Item = impl Into<String>>) {
        self.flags.entry(role).or_default().extend(flags.into_iter().map(Into::into));
    }

    /// How many processes of `role` there are at the start.
    pub fn count(&self, role: Role) -> usize {
        match role {
            Role::Node => self.nodes,
            Role::MemoryServer => self.memory_servers,
            Role::Coordinator => COORDINATORS,
            Role::Ledger => self.ledger.len().min(1),
        }
    }

    /// How many processes of `role` have ports set aside.
    pub(crate) fn room(&self, role: Role) -> usize {
        self.count(role).saturating_add(if matches!(role, Role::Coordinator | Role::Ledger) {
            0
        } else {
            SPARE
        })
    }

    /// How many consecutive ports the cluster takes. An error if that is over 1,000.
    pub fn ports(&self) -> Result<u16, Error> {
        let room = |role| self.room(role).min(MAX_PORTS);
        let ports = 3 * room(Role::Node)
            + 2 * (room(Role::MemoryServer) + COORDINATORS + room(Role::Ledger));
        if ports > MAX_PORTS {
            return Err(Error::Spec(format!(
                "{} nodes and {} memory servers do not fit in {MAX_PORTS} ports",
                self.nodes, self.memory_servers
            )));
        }
        Ok(ports as u16)
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let ports = self.ports()?;
        let problem = if self.nodes == 0 {
            "a cluster needs at least one node".to_owned()
        } else if self.memory_servers < 2 {
            "a cluster needs at least two memory servers, one for each replica".to_owned()
        } else if self.port.is_some_and(|port| port == 0 || port.checked_add(ports).is_none()) {
            format!("the first port must be from 1 to {}", u16::MAX - ports)
        } else {
            return Ok(());
        };
        Err(Error::Spec(problem))
    }
}
