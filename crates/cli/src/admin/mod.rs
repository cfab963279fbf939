//! The commands that talk to the coordinators.

pub mod drain;
pub mod loss;
pub mod members;
pub mod status;
pub mod upgrade;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::ArgAction;
use hotshard_client::Secret;
use hotshard_cluster::{Manifest, Process};
use hotshard_coordinator::admin::Client;

use crate::up::DEFAULT_DIR;

/// Which cluster a command is for.
#[derive(Clone, clap::Args)]
pub struct Target {
    /// The folder of a cluster that `hotshard up` started [default: hotshard-local]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The coordinators of any cluster. --dir overrides it
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set)]
    #[arg(env = "HOTSHARD_COORDINATORS", hide_env_values = true)]
    pub coordinators: Vec<String>,
    /// The file with the cluster secret [default: $HOTSHARD_SECRET]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
}

/// The way into a cluster.
pub struct Access {
    pub coordinators: Vec<String>,
    pub secret: Option<Secret>,
    /// Known only for a local cluster.
    pub processes: Vec<Process>,
}

impl Target {
    pub fn access(&self) -> Result<Access> {
        if self.dir.is_none() && !self.coordinators.is_empty() {
            let secret = Secret::load(self.secret_file.as_deref())?;
            return Ok(Access {
                coordinators: self.coordinators.clone(),
                secret,
                processes: Vec::new(),
            });
        }
        let manifest = Manifest::read(self.dir.as_deref().unwrap_or(Path::new(DEFAULT_DIR)))
            .context("no cluster found; run `hotshard up`, or give --dir or --coordinators")?;
        let secret_file = self.secret_file.as_ref().or(manifest.secret_file.as_ref());
        let secret = secret_file.map(Secret::from_file).transpose()?;
        Ok(Access { coordinators: manifest.coordinators(), secret, processes: manifest.processes })
    }
}

impl Access {
    pub fn client(&self) -> Client {
        Client::new(self.coordinators.clone(), self.secret.clone())
    }

    /// What to call the process at `address`: its name in a local cluster, or else the address.
    pub fn name(&self, address: &str) -> String {
        let local = self.processes.iter().find(|process| process.address.to_string() == address);
        local.map_or_else(|| address.escape_debug().to_string(), Process::name)
    }

    /// The address that `name` stands for. A local process also goes by its name and Redis port.
    fn address(&self, name: &str) -> String {
        let is_named = |process: &&Process| {
            process.name() == name || process.redis.is_some_and(|redis| redis.to_string() == name)
        };
        let local = self.processes.iter().find(is_named);
        local.map_or_else(|| name.to_owned(), |process| process.address.to_string())
    }
}
