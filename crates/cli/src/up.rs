//! `hotshard up`: a whole cluster on this machine.

use std::env;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use hotshard_cluster::{Cluster, Error, Role, Spec};
use hotshard_memory_server::{Limits, Room};

use crate::output::{note, say};
use crate::serve::memory_server::Prefault;
use crate::settings;
use crate::signals::Stop;

/// Where `up` keeps a cluster, and where the admin commands look for one.
pub const DEFAULT_DIR: &str = "hotshard-local";

/// The most and the least that a memory server has by default.
const REGION: u64 = 1 << 30;
const LEAST_REGION: u64 = 128 << 20;
/// The bytes a second at which even a busy VM hands out memory.
const SLOWEST_TAKING: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for logs, the coordinators' data and cluster.json
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How many nodes to start
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: usize,
    /// How many memory servers to start
    #[arg(long, value_name = "M", default_value_t = 3)]
    memory_servers: usize,
    /// Deal the processes of each role over this many racks
    #[arg(long, value_name = "R")]
    racks: Option<NonZeroUsize>,
    /// The size of each memory server [default: 1GiB, or less if the pool would take over half of the available memory]
    #[arg(long, value_name = "SIZE", value_parser = settings::bytes)]
    memory: Option<u64>,
    /// Each node's budget for index, cached values and copies
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = settings::bytes)]
    node_memory: u64,
    /// Node i speaks Redis on this port plus i. Every other port is below this plus 1000
    #[arg(long, value_name = "P", default_value_t = 7379)]
    port: u16,
    /// Have each node answer as a Valkey Cluster, so that cluster clients connect
    #[arg(long)]
    emulate_cluster: bool,
    /// The time from which a command goes into its node's SLOWLOG [default: 10ms]
    #[arg(long, value_name = "DURATION")]
    slow_log: Option<humantime::Duration>,
    /// How many shards the index has
    #[arg(long, value_name = "N", default_value_t = hotshard_cluster::SHARDS)]
    shards: u32,
    /// How many keys to size the first tables for. Tables grow when there are more
    #[arg(long, value_name = "N")]
    expected_keys: Option<u64>,
    /// Start a ledger for the keys that begin with this. Its folder outlasts the cluster
    #[arg(long, value_name = "PREFIX", num_args = 1..)]
    ledger: Vec<String>,
    #[command(flatten)]
    prefault: Prefault,
    /// Microseconds that each memory server adds to every round trip
    #[arg(long, value_name = "N")]
    delay_us: Option<u64>,
}

pub fn run(args: Args) -> Result<()> {
    let stop = Stop::on_signal()?;
    let memory = region_bytes(&args, Limits::find().room())?;
    let mut spec = Spec {
        nodes: args.nodes,
        memory_servers: args.memory_servers,
        racks: args.racks,
        memory,
        node_memory: args.node_memory,
        port: Some(args.port),
        shards: args.shards,
        expected_keys: args.expected_keys,
        ledger: args.ledger.clone(),
        ..Spec::new(env::current_exe()?, &args.dir)
    };
    spec.add_flags(Role::MemoryServer, args.delay_us.map(|delay| format!("--delay-us={delay}")));
    spec.add_flags(Role::MemoryServer, (!args.prefault.is_on()).then_some("--no-prefault"));
    spec.add_flags(Role::Node, args.emulate_cluster.then_some("--emulate-cluster"));
    spec.add_flags(Role::Node, args.slow_log.map(|it| format!("--slow-log={it}")));
    let patience = spec.patience + Duration::from_secs(memory / SLOWEST_TAKING);
    let mut cluster = Cluster::launch(spec)?;
    if cluster.reused_folder() {
        note(
            "the data of this folder's last cluster ended with its memory servers; starting empty",
        );
        if let Some(data) = cluster.manifest().of(Role::Ledger).find_map(|it| it.data.as_deref()) {
            note(format!(
                "keys that its ledger has kept wait for `hotshard restore {}`; `hotshard accept-loss --no-restore` gives them up",
                data.display()
            ));
        }
    }
    if !wait_serving(&mut cluster, patience, &stop)? {
        return Ok(());
    }
    announce(&cluster, &args, memory)?;
    stop.wait_unless(|| {
        for (process, status) in cluster.reap() {
            note(format!("{} ended ({status}); see {}", process.name(), process.log.display()));
        }
        false
    });
    Ok(())
}

/// The size of each memory server. Each checks only its own region, so the sum is checked here.
fn region_bytes(args: &Args, room: Option<Room>) -> Result<u64> {
    let Some(room) = room else { return Ok(args.memory.unwrap_or(REGION)) };
    let each = room.bytes / (args.memory_servers as u64).max(1);
    let memory = args.memory.unwrap_or((each / 2).clamp(LEAST_REGION, REGION) >> 20 << 20);
    ensure!(
        memory <= each || !args.prefault.is_on(),
        "{} memory servers of {} do not fit: {room}; give a smaller --memory",
        args.memory_servers,
        ByteSize(memory)
    );
    Ok(memory)
}

/// False if asked to stop first.
fn wait_serving(cluster: &mut Cluster, patience: Duration, stop: &Stop) -> Result<bool> {
    let start = Instant::now();
    while !stop.is_requested() {
        match cluster.wait_serving(Duration::from_millis(100)) {
            Ok(()) => return Ok(true),
            Err(Error::NotServing { reason, .. }) if start.elapsed() >= patience => {
                return Err(Error::NotServing { waited: patience, reason }.into());
            }
            Err(Error::NotServing { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

fn announce(cluster: &Cluster, args: &Args, memory: u64) -> Result<()> {
    let Args { nodes, memory_servers, port, .. } = args;
    let (memory, dir) = (ByteSize(memory), args.dir.display());
    let ledger = cluster.manifest().of(Role::Ledger).flat_map(|ledger| &ledger.data);
    let ledger = String::from_iter(
        ledger.map(|data| format!("Ledger feed:   hotshard tail {}\n  ", data.display())),
    );
    say(format!(
        "Serving with {nodes} nodes and {memory_servers} memory servers of {memory}.\n  \
         Redis ports:   127.0.0.1:{port} to {last}\n  \
         Coordinators:  {coordinators}\n  \
         {ledger}Watch it:      hotshard top --dir {dir}\n\
         Ctrl-C stops the cluster and discards its data.",
        last = usize::from(*port) + nodes - 1,
        coordinators = cluster.manifest().coordinators().join(","),
    ))
}
