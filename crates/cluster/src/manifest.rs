//! `cluster.json`: the processes of a local cluster.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use crate::error::{During, Error};

pub(crate) const FILE: &str = "cluster.json";
const VERSION: u32 = 1;

/// The kind of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Node,
    MemoryServer,
    Coordinator,
    Ledger,
}

impl fmt::Display for Role {
    /// The role's subcommand.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Node => "node",
            Self::MemoryServer => "memory-server",
            Self::Coordinator => "coordinator",
            Self::Ledger => "ledger",
        })
    }
}

/// One process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub role: Role,
    /// Its number among the processes of its role, from zero.
    pub index: usize,
    pub pid: u32,
    /// The argument list that starts it again, from any folder.
    pub command: Vec<String>,
    /// Where the cluster's other processes reach it.
    pub address: SocketAddr,
    /// Where it serves `/metrics` and `/health`. Absent for a node with a custom command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
    /// A node's Redis port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redis: Option<SocketAddr>,
    /// A coordinator's or a ledger's folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    pub log: PathBuf,
}

impl Process {
    /// Its role and index, such as `node-3`.
    pub fn name(&self) -> String {
        format!("{}-{}", self.role, self.index)
    }
}

/// The content of `cluster.json`. It names the files that hold secrets, never the secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    version: u32,
    pub processes: Vec<Process>,
    /// The file with the cluster secret. Only a cluster that is secured or beyond loopback has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret_file: Option<PathBuf>,
    /// The file with the admin secret. Only a secured cluster has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_secret_file: Option<PathBuf>,
    /// The file with the Redis password, if there is a secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub password_file: Option<PathBuf>,
}

impl Manifest {
    pub(crate) fn empty() -> Self {
        Self {
            version: VERSION,
            processes: Vec::new(),
            secret_file: None,
            admin_secret_file: None,
            password_file: None,
        }
    }

    /// Reads `dir/cluster.json`.
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(FILE);
        let action = format!("read {}", path.display());
        let manifest: Self =
            serde_json::from_slice(&fs::read(&path).during(&action)?).during(&action)?;
        if manifest.version != VERSION {
            let (path, found) = (path.display(), manifest.version);
            return Err(Error::Spec(format!("{path} has version {found}, not {VERSION}")));
        }
        Ok(manifest)
    }

    /// Replaces the file in one step, because scripts poll for it.
    pub(crate) fn write(&self, dir: &Path) -> Result<(), Error> {
        let (draft, path) = (dir.join("cluster.json.new"), dir.join(FILE));
        let action = format!("write {}", path.display());
        fs::write(&draft, serde_json::to_vec_pretty(self).during(&action)?).during(&action)?;
        fs::rename(draft, path).during(action)
    }

    /// The processes of one role, in order.
    pub fn of(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.role == role)
    }

    /// The coordinators' addresses, in the order of their ids.
    pub fn coordinators(&self) -> Vec<String> {
        self.of(Role::Coordinator).map(|process| process.address.to_string()).collect()
    }
}
