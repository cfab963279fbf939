//! `hotshard add`, `remove`, `label` and `replace`: changes to the set of memory servers and coordinators.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hotshard_coordinator::admin::{Error, Request};
use hotshard_map::Rack;
use serde_json::json;

use super::Target;
use crate::output::Output;

/// Well over the time for which a leader acts on a request to add a server.
const LAST_REQUEST: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Add {
    /// The HOST:PORT of a running memory server, as the nodes reach it
    address: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

impl Add {
    pub fn run(self) -> Result<()> {
        let access = self.target.access()?;
        let address = access.address(&self.address);
        hotshard_link::check_reach(&address, &access.coordinators)?;
        let client = access.client();
        match client.add_server(&address) {
            Err(error @ Error::TimedOut(_)) => {
                // The last request may still take effect, and the verdict must be final.
                thread::sleep(LAST_REQUEST);
                let servers = client.status().map(|it| it.status.server_list).unwrap_or_default();
                ensure!(
                    servers.iter().any(|it| it.address == address && it.up && !it.draining),
                    "cannot add {address}: {error}; does a memory server listen there?"
                );
            }
            added => added.with_context(|| format!("cannot add {address}"))?,
        }
        self.output.report(&json!({"added": address}), format!("{address} is in the pool."))
    }
}

#[derive(clap::Args)]
pub struct Remove {
    /// The memory server's HOST:PORT. For one that still runs, use `hotshard drain` first
    address: String,
    /// Go on even if it holds the last replica of something. Those keys then answer DATALOSS
    #[arg(long)]
    lose_data: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

impl Remove {
    pub fn run(self) -> Result<()> {
        let access = self.target.access()?;
        let address = access.address(&self.address);
        let removed = access.client().remove_server(&address, self.lose_data);
        removed.with_context(|| format!("cannot remove {address}"))?;
        self.output.report(&json!({"removed": address}), format!("{address} is out of the pool."))
    }
}

#[derive(clap::Args)]
pub struct Label {
    /// The rack or zone. Give the servers the same in --rack, since a restart forgets this label
    #[arg(long, value_name = "NAME")]
    rack: Rack,
    /// The memory servers' HOST:PORT
    #[arg(required = true)]
    addresses: Vec<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

impl Label {
    pub fn run(self) -> Result<()> {
        let (access, rack) = (self.target.access()?, self.rack);
        let addresses = Vec::from_iter(self.addresses.iter().map(|name| access.address(name)));
        for address in &addresses {
            let request = Request::LabelServer { address: address.clone(), rack };
            access
                .client()
                .carry_out(request, drop)
                .with_context(|| format!("cannot label {address}"))?;
        }
        let text = format!("Rack {rack} has {}.", addresses.join(", "));
        self.output.report(&json!({"rack": rack, "labelled": addresses}), text)
    }
}

#[derive(clap::Args)]
pub struct Replace {
    /// The id of the coordinator that is gone
    id: u64,
    /// The HOST:PORT of the one that takes over its id
    address: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

impl Replace {
    pub fn run(self) -> Result<()> {
        let Self { id, address, target, output } = self;
        let replaced = target.access()?.client().replace_coordinator(id, &address);
        replaced.with_context(|| format!("cannot replace coordinator {id}"))?;
        let text =
            format!("Coordinator {id} is now at {address}. Update --coordinators everywhere.");
        output.report(&json!({"coordinator": id, "address": address}), text)
    }
}
