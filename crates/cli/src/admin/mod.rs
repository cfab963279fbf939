//! The commands that talk to the coordinators.

pub mod drain;
pub mod loss;
pub mod members;
pub mod status;
pub mod upgrade;

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use clap::ArgAction;
use hotshard_client::Secret;
use hotshard_cluster::{Manifest, Process};
use hotshard_coordinator::admin::Client;

use crate::up::DEFAULT_DIR;

/// How often a command that runs for long reads its secrets' files again.
const FOLLOW: Duration = Duration::from_millis(200);

/// Which cluster a command is for.
#[derive(Clone, Default, clap::Args)]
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
    /// The file with the admin secret, for commands that can destroy data [default: $HOTSHARD_ADMIN_SECRET]
    #[arg(long, value_name = "FILE")]
    pub admin_secret_file: Option<PathBuf>,
}

/// The way into a cluster.
pub struct Access {
    pub coordinators: Vec<String>,
    pub secret: Option<Secret>,
    admin_secret: Option<Secret>,
    /// Known only for a local cluster.
    pub processes: Vec<Process>,
}

impl Target {
    /// The secrets follow their files, since to a command SIGHUP means that its terminal has closed.
    pub fn access(&self) -> Result<Access> {
        let access = self.find()?;
        let secrets = access.secret.iter().chain(&access.admin_secret).cloned();
        for secret in secrets.filter(|it| it.file().is_some_and(Path::is_file)) {
            thread::Builder::new().name("hotshard-reload".into()).spawn(move || {
                loop {
                    thread::sleep(FOLLOW);
                    // The file may be half written.
                    _ = secret.reload();
                }
            })?;
        }
        Ok(access)
    }

    pub fn find(&self) -> Result<Access> {
        if self.dir.is_none() && !self.coordinators.is_empty() {
            let secret = Secret::load(self.secret_file.as_deref())?;
            return Ok(Access {
                coordinators: self.coordinators.clone(),
                secret,
                admin_secret: load_admin_secret(self.admin_secret_file.as_deref())?,
                processes: Vec::new(),
            });
        }
        let manifest = Manifest::read(self.dir.as_deref().unwrap_or(Path::new(DEFAULT_DIR)))
            .context("no cluster found; run `hotshard up`, or give --dir or --coordinators")?;
        let secret_file = self.secret_file.as_ref().or(manifest.secret_file.as_ref());
        let secret = secret_file.map(Secret::from_file).transpose()?;
        let admin_file = self.admin_secret_file.as_ref().or(manifest.admin_secret_file.as_ref());
        let admin_secret = load_admin_secret(admin_file.map(PathBuf::as_path))?;
        let coordinators = manifest.coordinators();
        Ok(Access { coordinators, secret, admin_secret, processes: manifest.processes })
    }
}

pub fn load_admin_secret(file: Option<&Path>) -> Result<Option<Secret>> {
    let from_env = || env::var_os("HOTSHARD_ADMIN_SECRET").map(|it| Secret::new(it.as_bytes()));
    file.map(Secret::from_file)
        .or_else(from_env)
        .transpose()
        .context("the admin secret is unusable")
}

impl Access {
    pub fn client(&self) -> Client {
        Client::new(self.coordinators.clone(), self.secret.clone())
            .with_admin_secret(self.admin_secret.clone())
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
