//! `hotshard coordinator`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::ArgAction;
use hotshard_coordinator::{ClusterConfig, Config, Monitor, Phase, Policy, Status};
use hotshard_map::Space;
use hotshard_metrics::{Samples, Subject};
use serde::de::{Deserialize, IntoDeserializer, value};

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
    /// Where to listen [default: its own entry in --coordinators, if that is an IP address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The folder for the map's log and snapshot
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The memory servers. One that is new to the cluster is added
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', action = ArgAction::Set, required = true)]
    memory_servers: Vec<String>,
    /// Start without hearing from enough other coordinators. Only if --data is just as this one left it
    #[arg(long)]
    vouch: bool,
    #[command(flatten)]
    common: Common,
    #[command(flatten)]
    creation: Creation,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Read only when the cluster is created")]
struct Creation {
    /// How many nodes must join before the cluster forms, not counting any with --no-shards
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::default().nodes)]
    nodes: u32,
    /// How many shards the index has. It never changes
    #[arg(long, value_name = "N", default_value_t = ClusterConfig::default().shards)]
    shards: u32,
    /// The size of the log's segments, from 4MiB to 16MiB
    #[arg(long, value_name = "SIZE", default_value = "4MiB", value_parser = settings::bytes)]
    segment_size: u64,
    /// How many keys to size the first tables for. Tables grow when there are more
    #[arg(long, value_name = "N")]
    expected_keys: Option<u64>,
    /// How shards are placed: planner, or for comparison static, rank or pooled
    #[arg(long, default_value = "planner", value_parser = parse_policy)]
    policy: Policy,
}

fn parse_policy(name: &str) -> Result<Policy, value::Error> {
    Policy::deserialize(name.into_deserializer())
}

impl Creation {
    fn config(&self, servers: Vec<String>) -> Result<ClusterConfig> {
        let buckets = self.expected_keys.map(|keys| ClusterConfig::buckets_for(keys, self.shards));
        Ok(ClusterConfig {
            shards: self.shards,
            segment_bytes: self.segment_size.try_into().context("--segment-size is too large")?,
            first_buckets: buckets.unwrap_or(ClusterConfig::default().first_buckets),
            servers,
            nodes: self.nodes,
            policy: self.policy,
        })
    }
}

pub fn run(args: Args) -> Result<()> {
    let own = args.coordinators.get(args.id).context("--id is past the end of --coordinators")?;
    let listen = args.listen.or(own.parse().ok());
    let listen =
        listen.with_context(|| format!("{own:?} is not an IP and a port; give --listen"))?;
    let mut process = Process::start(&args.common, listen)?;
    let config = Config {
        id: args.id as u64,
        coordinators: args.coordinators,
        listen,
        data: args.data,
        secret: process.secret.clone(),
        vouch: args.vouch,
        cluster: args.creation.config(args.memory_servers)?,
    };
    let monitor = Monitor::default();
    process.serve_metrics(Measured(monitor.clone()))?;
    tracing::info!(id = args.id, %listen, "coordinator started");
    hotshard_coordinator::run(config, monitor, process.stop.requested())?;
    tracing::info!("stopped");
    Ok(())
}

struct Measured(Monitor);

impl Subject for Measured {
    fn health(&self) -> Result<(), String> {
        let (health, status) = (self.0.health(), self.0.status());
        match (health.phase, health.leader) {
            (Phase::Serving, Some(_)) if status.formed && status.memory_servers < 2 => {
                Err("fewer than two memory servers are up".to_owned())
            }
            (Phase::Serving, Some(_)) if status.unreadable > 0 => {
                Err("some data has no replica that can be read".to_owned())
            }
            (Phase::Serving, Some(_)) => Ok(()),
            (Phase::Asking, _) => Err("waiting to hear from the other coordinators".to_owned()),
            (_, None) => Err("there is no leader".to_owned()),
            (Phase::CatchingUp, _) => Err("catching up".to_owned()),
        }
    }

    fn measure(&self, samples: &mut Samples) {
        let (health, counters) = (self.0.health(), self.0.counters());
        for (name, help, value) in [
            ("leading", "Whether it leads", health.leading.into()),
            ("term", "Its Raft term", health.term),
            ("applied", "The last log entry that it has applied", health.applied),
            ("log_entries", "The entries that its log holds", health.log_entries),
            ("node_links", "Open links from nodes", health.node_links),
        ] {
            samples.gauge(format!("coordinator_{name}"), help, value as f64);
        }
        for (name, help, total) in [
            ("leases_granted", "Leases granted", counters.leases_granted),
            ("commits", "Commands that it proposed and saw applied", counters.commits),
            ("commit_micros", "Microseconds that those commands took", counters.commit_micros),
            ("syncs", "Writes to the log", counters.syncs),
            ("sync_micros", "Microseconds that those took to reach the disk", counters.sync_micros),
            ("snapshots", "Snapshots written", counters.snapshots),
            ("elections_won", "Elections won", counters.elections_won),
            (
                "slow_links_closed",
                "Links closed because the node did not read",
                counters.slow_links_closed,
            ),
            (
                "failed_handshakes",
                "Connections closed before they proved themselves",
                counters.failed_handshakes,
            ),
        ] {
            samples.counter(format!("coordinator_{name}"), help, total);
        }
        // Only the leader knows the loads, and a sum over all coordinators stays right.
        if health.leading {
            measure_cluster(&self.0.status(), samples);
        }
    }
}

fn measure_cluster(status: &Status, samples: &mut Samples) {
    for (name, help, value) in [
        ("healthy", "Whether nodes and memory servers have no problem", status.healthy.into()),
        ("nodes", "Nodes that are alive", status.nodes.into()),
        ("memory_servers", "Memory servers that are up", status.memory_servers.into()),
        ("shards_owned", "Shards whose index is on a node", status.shards_owned.into()),
        ("shards_pooled", "Shards that are read in the pool", status.shards_pooled.into()),
        ("shards_recovering", "Shards whose steward is dead", status.shards_recovering.into()),
        ("under_replicated", "Segments and tables short of a replica", status.under_replicated),
        ("unreadable", "Segments and tables with no replica that is up", status.unreadable),
        ("lost", "Segments and tables whose loss has yet to be accepted", status.lost),
        (
            "pool_crowded",
            "Whether new keys and longer values are refused",
            (status.space == Space::Crowded).into(),
        ),
        ("pool_bytes", "The size of the servers that are up", status.pool_bytes),
        (
            "pool_used_bytes",
            "What is allocated on them, both replicas counted",
            status.pool_used_bytes,
        ),
    ] {
        samples.gauge(format!("cluster_{name}"), help, value as f64);
    }
    if let Some(live) = status.live_bytes {
        samples.gauge(
            "cluster_live_bytes",
            "Live records at the last survey, one replica counted",
            live as f64,
        );
    }
    if let Some(room) = status.room_after_loss_bytes {
        samples.gauge(
            "cluster_room_after_loss_bytes",
            "How much more it could hold without its largest server; below zero, that loss stops puts",
            room as f64,
        );
    }
    for (name, help, total) in [
        ("moves", "Shards given to another steward", status.moves),
        ("evictions", "Nodes evicted", status.evictions),
        ("segments_cleaned", "Segments that the cleaner freed", status.segments_cleaned),
        ("segments_repaired", "Segments emptied for lack of a replica", status.segments_repaired),
    ] {
        samples.counter(format!("cluster_{name}"), help, total);
    }
    let alive = status.node_list.iter().filter(|node| node.alive);
    let busy = alive.map(|node| (node.address.clone(), node.busy));
    samples.gauges(
        "cluster_node_busy",
        "The share of its time in which a node had work, socket calls aside",
        "node",
        busy,
    );
    let up = status.server_list.iter().filter(|server| server.up);
    let used = up.map(|server| (server.address.clone(), server.used_bytes as f64));
    samples.gauges("cluster_server_used_bytes", "What is allocated on a server", "server", used);
}
