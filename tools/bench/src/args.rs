//! The command line.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Subcommand, ValueEnum, value_parser};
use hotshard_client::{Route, Tuning};

use crate::rig::NetworkArgs;
use crate::target::Caller;
use crate::{hosts, operations, plot, units};

/// The arguments of `hotshard bench`.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) tool: Option<Tool>,
    #[command(flatten)]
    pub(crate) bench: Bench,
}

#[derive(Debug, Subcommand)]
pub enum Tool {
    /// Run one of several generators on separate hosts, and write its results to a file
    Generator(Box<hosts::GeneratorArgs>),
    /// Make the report from the generators' result files
    Merge(hosts::MergeArgs),
    /// Time each operation through the library and through the Redis port
    Operations(operations::Args),
    /// Draw reports as SVG
    Plot(plot::Args),
    /// One generator process of a benchmark on this machine
    #[command(hide = true)]
    Worker { socket: PathBuf, index: u32 },
}

#[derive(Debug, clap::Parser)]
pub struct Bench {
    #[command(flatten)]
    pub load: Load,
    /// Find the highest rate that passes, starting from --rate
    #[arg(long, conflicts_with = "rates")]
    pub search: bool,
    /// Seconds of each of a search's probes
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u32).range(1..=3600))]
    pub probe_duration: u32,
    /// Most seconds to go on overwriting keys before the first run, once the cleaner is at work
    /// [default: a quarter of --duration, and at most 10]
    #[arg(long, value_name = "SECONDS")]
    pub ageing: Option<u32>,
    /// Kill a node and a memory server together, this many seconds into the run
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["search", "rates", "excess_at", "via", "coordinators"])]
    pub kill_at: Option<u32>,
    /// Hold one node to a fifth of its speed, from this many seconds into the run
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["search", "kill_at", "excess_at", "via", "coordinators"])]
    pub slow_at: Option<u32>,
    /// Seed of the data and the traffic [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Print only one line for each run
    #[arg(long, conflicts_with = "json")]
    pub brief: bool,
    /// Judge without the limit on the updates' latency
    #[arg(long)]
    pub waive_update_limit: bool,
    /// Keep the processes' logs in this folder, where `--dir` of other commands finds the cluster
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Target")]
    pub access: Access,
    #[command(flatten, next_help_heading = "Processes that the benchmark starts")]
    pub shape: Shape,
    #[command(flatten, next_help_heading = "Emulated network")]
    pub network: NetworkArgs,
}

/// The traffic.
#[derive(Debug, clap::Args)]
pub struct Load {
    /// auction, storm, steady, clustered, heavy-shards, tight-memory, hot-counter, ycsb-a, ycsb-b,
    /// ycsb-c, auction-ids, auction-hashes, surges, uneven, busy-bidder, rewrite, heavy-tail,
    /// fleeting, tiny-values, or a TOML file
    #[arg(required = true)]
    pub workload: Option<String>,
    /// Keys to load
    #[arg(long, default_value = "1M", value_parser = units::keys)]
    pub keys: u32,
    /// Lookups a second, from all generators together
    #[arg(long, default_value = "200k", value_parser = units::rate)]
    pub rate: f64,
    /// Run each of these rates in turn, on the same data
    #[arg(long, value_delimiter = ',', value_parser = units::rate, conflicts_with = "rate")]
    pub rates: Vec<f64>,
    /// Measured seconds of each run
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..=86_400))]
    pub duration: u32,
    /// Seconds of traffic before each run's measured ones [default: a quarter of --duration, from
    /// 1 to 3]
    #[arg(long, value_parser = value_parser!(u32).range(0..=3600))]
    pub warm_up: Option<u32>,
    /// Threads that share each generator's load
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=32))]
    pub generator_threads: u32,
    /// Microseconds between two wakes of a busy generator. With 0 it wakes for every request and
    /// every answer [default: a twentieth of the auctions' limit]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=10_000))]
    pub cadence_us: Option<u64>,
    /// Deadline of each auction, through the library
    #[arg(long = "deadline-ms", value_name = "MS", default_value = "1800", value_parser = units::millis)]
    pub deadline: Duration,
    /// Give each auction only the time in which it counts as on time: 8 ms, or 40 ms at full shape.
    /// A Redis port is told with HS.MGET
    #[arg(long, conflicts_with = "deadline")]
    pub tight_deadline: bool,
    /// Offer more than the rate for a while, from this many seconds into the run
    #[arg(long, value_name = "SECONDS")]
    pub excess_at: Option<u32>,
    /// For how long
    #[arg(long, value_name = "SECONDS", default_value_t = 5, requires = "excess_at", value_parser = value_parser!(u32).range(1..=86_400))]
    pub excess_for: u32,
    /// How many times the rate
    #[arg(long, value_name = "FACTOR", default_value_t = 2.0, requires = "excess_at")]
    pub excess: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Via {
    /// A hotshard node in each generator's process
    Library,
    /// Redis ports that take any key
    Redis,
    /// A Valkey Cluster, with slot routing and WAIT 1
    Valkey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum LookupRoute {
    /// As a node does by default
    Auto,
    /// In the pool's tables, with no message to an owner
    Table,
    /// From the owner of each shard that has one
    Owner,
    /// From the steward, after a proof, as for unusual keys
    Steward,
}

impl LookupRoute {
    pub fn tuning(self) -> Tuning {
        let route = match self {
            Self::Auto | Self::Steward => Route::Auto,
            Self::Table => Route::Table,
            Self::Owner => Route::Owner,
        };
        Tuning { route, no_reader: self == Self::Steward, ..Tuning::default() }
    }
}

/// How generators reach the store.
#[derive(Debug, clap::Args)]
pub struct Access {
    /// How to reach the store
    #[arg(long, value_enum, default_value_t = Via::Library)]
    pub via: Via,
    /// Join this running cluster instead of starting one. The benchmark's keys stay in it
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', conflicts_with = "addresses")]
    pub coordinators: Vec<String>,
    /// With --via redis or valkey: use these servers instead of starting any. The benchmark's keys
    /// stay in them
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub addresses: Vec<String>,
    /// File with the running cluster's secret
    #[arg(long, requires = "coordinators")]
    pub secret_file: Option<PathBuf>,
    /// File with the password for --addresses
    #[arg(long, requires = "addresses")]
    pub password_file: Option<PathBuf>,
    /// Where a node that joins a running cluster listens [default: a free port, on the address that faces the coordinators]
    #[arg(long, default_value_t = hotshard_client::Config::ANY_ADDRESS, hide_default_value = true)]
    #[arg(requires = "coordinators")]
    pub listen: SocketAddr,
    /// Memory budget of each node [default: its share of 20% of the data]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    pub node_memory: Option<u64>,
    /// How to call the library [default: drive on a single core, else pipeline]
    #[arg(long, value_enum)]
    pub caller: Option<Caller>,
    /// Microseconds between two sends on a connection [default: 15% of the auctions' limit for
    /// Valkey, else 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=10_000))]
    pub gather_us: Option<u64>,
    /// For comparison: how nodes find keys
    #[arg(long, value_enum, default_value_t = LookupRoute::Auto)]
    pub route: LookupRoute,
    /// For comparison: make no copies of hot keys
    #[arg(long)]
    pub no_copies: bool,
    /// For comparison: send each invalidation in a frame of its own
    #[arg(long)]
    pub unbatched_invalidations: bool,
    /// For comparison: the changes a second from which a steward's lookups get a thread of their own
    #[arg(long, value_name = "N")]
    pub least_changes: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct Shape {
    /// Nodes. Through the library each holds a generator
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=256))]
    pub nodes: u32,
    /// Further nodes, of one core each, that take no requests from generators and steward all shards
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=256))]
    pub stewards: u32,
    /// Memory servers
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(2..=64))]
    pub memory_servers: u32,
    /// Size of each memory server [default: so that live data fills 60% of the pool]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    pub memory: Option<u64>,
    /// Microseconds of delay that memory servers inject
    #[arg(long, default_value_t = 10)]
    pub delay_us: u32,
    /// Shards [default: 1024, unless the workload says]
    #[arg(long)]
    pub shards: Option<u32>,
    /// Have a ledger follow the budgets, on a core of its own if there are enough
    #[arg(long)]
    pub ledger: bool,
    /// Give the cluster a secret, so that its links are encrypted. With --network it always has one
    #[arg(long)]
    pub secret: bool,
    /// Leave the memory servers' links unencrypted all the same
    #[arg(long)]
    pub plain_pool_links: bool,
    /// Size of a log segment
    #[arg(long, value_name = "SIZE", default_value = "4MiB", value_parser = units::bytes)]
    pub segment_size: u64,
    /// How shards are placed; all but planner are for comparison
    #[arg(long, default_value = "planner", value_parser = ["planner", "static", "rank", "pooled"])]
    pub policy: String,
    /// Cores for all processes together [default: all that this one may use]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub cores: Option<u32>,
    /// Cores for each node's process
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=64))]
    pub node_cores: u32,
    /// Let this many nodes share those cores, to fit a large cluster on one machine evenly
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub nodes_sharing: u32,
    /// When there are too few cores for each process to have its own, keep each on a group of
    /// this many. With 0 all share all
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub group_cores: usize,
    /// Give all nodes the same memory. Otherwise, of over 12, those that are to steward get more
    #[arg(long)]
    pub even_memory: bool,
    /// Generator processes for --via redis or valkey [default: as many as --nodes]
    #[arg(long, value_parser = value_parser!(u32).range(1..=256))]
    pub generators: Option<u32>,
    /// Valkey primaries, each with one replica [default: as many as --memory-servers]
    #[arg(long, value_parser = value_parser!(u32).range(1..=64))]
    pub primaries: Option<u32>,
    /// Valkey's io-threads, for each primary
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=64))]
    pub io_threads: u32,
    /// Cores that Valkey's processes share [default: one for each of their threads]. For
    /// hotshard with too few cores, those that the memory servers have to themselves [default: up to a fifth]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    pub server_cores: Option<u32>,
}
