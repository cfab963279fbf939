//! `hotshard coordinator`.

mod metrics;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ArgAction;
use hotshard_coordinator::{ClusterConfig, Config, Monitor, Policy};
use hotshard_link::check_reach;
use serde::de::{Deserialize, IntoDeserializer, value};

use self::metrics::Measured;
use super::{Common, Process};
use crate::settings;

#[derive(clap::Args)]
pub struct Args {
    /// This coordinator's place in --coordinators, from 0
    #[arg(long, value_name = "N")]
    id: usize,
    /// All 1, 3 or 5 coordinators, in the same order on each
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set, required = true)]
    coordinators: Vec<String>,
    /// Where to listen [default: its own entry in --coordinators, or for a name its port on every address, or on 127.0.0.1 without a secret]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The folder for the map's log and snapshot
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The memory servers. One that is new to the cluster is added
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set, required = true)]
    memory_servers: Vec<String>,
    /// How many nodes must join before the cluster forms, not counting any with --no-shards. The pool
    /// always keeps room for this many, so lower it if the cluster shrinks for good
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::default().nodes)]
    nodes: u32,
    // It brings a majority back while another coordinator is gone. It is off because an older folder
    // can lose the map's newest changes, so only an operator may say it. See journal/design/coordinators/coordinator-disks.md.
    /// Start without hearing from enough other coordinators. Only if --data is just as this one left it
    #[arg(long)]
    vouch: bool,
    /// The file with the admin secret, which commands that can destroy data then need [default: $HOTSHARD_ADMIN_SECRET]
    #[arg(long, value_name = "FILE")]
    admin_secret_file: Option<PathBuf>,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    creation: Creation,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Read only when the cluster is created")]
struct Creation {
    /// How many shards the index has. It never changes
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::default().shards)]
    shards: u32,
    /// The size of the log's segments, from 4MiB to 16MiB
    #[arg(long, value_name = "SIZE", default_value = "4MiB", value_parser = settings::bytes)]
    segment_size: u64,
    /// How many keys to size the first tables for. Tables grow when there are more
    #[arg(long, value_name = "N")]
    expected_keys: Option<u64>,
    /// The ledgers' prefixes. Their keys take only SET and DEL until they are restored, or prove to be new
    #[arg(long, value_name = "TEXT", num_args = 1..)]
    ledger_prefix: Vec<String>,
    /// How many ledgers follow each of those. The keys are new if all join with empty folders
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::default().ledgers, requires = "ledger_prefix")]
    ledgers: u32,
    // The other policies only show what the planner gains, and are for benchmarks. See journal/design/placement/placement.md.
    /// How shards are placed: planner, or for comparison static, rank or pooled
    #[arg(long, default_value = "planner", value_parser = parse_policy)]
    policy: Policy,
}

fn parse_policy(name: &str) -> Result<Policy, value::Error> {
    Policy::deserialize(name.into_deserializer())
}

impl Creation {
    fn config(&self, servers: Vec<String>, nodes: u32) -> Result<ClusterConfig> {
        let buckets = self.expected_keys.map(|keys| ClusterConfig::buckets_for(keys, self.shards));
        Ok(ClusterConfig {
            shards: self.shards,
            segment_bytes: self.segment_size.try_into().context("--segment-size is too large")?,
            first_buckets: buckets.unwrap_or(ClusterConfig::default().first_buckets),
            servers,
            nodes,
            policy: self.policy,
            ledger_prefixes: self.ledger_prefix.clone(),
            ledgers: self.ledgers,
        })
    }
}

pub fn run(args: Args) -> Result<()> {
    let own = args.coordinators.get(args.id).context("--id is past the end of --coordinators")?;
    let port = own.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let port = port.with_context(|| format!("{own:?} is not an address of the form host:port"))?;
    let mut process = Process::start(&args.common)?;
    let listen = process.address(args.listen.or(own.parse().ok()), port);
    process.admin_secret = crate::admin::load_admin_secret(args.admin_secret_file.as_deref())?;
    if process.secret.is_some() {
        if process.admin_secret.is_none() {
            tracing::warn!(
                "without --admin-secret-file, whoever has the cluster secret may run commands \
                 that destroy data"
            );
        }
        let mut given_out = args.coordinators.iter().chain(&args.memory_servers);
        given_out.try_for_each(|address| check_reach(address, &args.coordinators))?;
    }
    let config = Config {
        id: args.id as u64,
        coordinators: args.coordinators,
        listen,
        data: args.data,
        secret: process.secret.clone(),
        admin_secret: process.admin_secret.clone(),
        vouch: args.vouch,
        rack: args.common.rack,
        cluster: args.creation.config(args.memory_servers, args.nodes)?,
    };
    let monitor = Monitor::default();
    process.attend(Measured(monitor.clone()), || ())?;
    tracing::info!(id = args.id, %listen, "coordinator started");
    hotshard_coordinator::run(config, monitor, process.stop.requested())?;
    tracing::info!("stopped");
    Ok(())
}
