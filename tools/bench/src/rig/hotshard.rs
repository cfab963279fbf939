//! A hotshard cluster of the benchmark's own.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use hotshard_cluster::{COORDINATORS, Role, Spec};
use hotshard_control::Config;
use hotshard_format::BUCKET_BYTES;
use hotshard_format::table::Geometry;
use serde_json::json;

use super::cores::{Cores, Load};
use super::network::{Hosts, Tier};
use super::sizes;
use crate::args::{Bench, Shape};
use crate::generator::Dataset;
use crate::machine;
use crate::report::Conditions;

/// The cores of each node. Those with one come first, so that a kill takes a full node.
pub fn node_cores(shape: &Shape, dataset: &Dataset) -> Vec<u32> {
    let weak = (f64::from(shape.nodes) * dataset.workload.cluster.one_core_share) as u32;
    let cores = |node| if (weak..shape.nodes).contains(&node) { shape.node_cores } else { 1 };
    (0..shape.nodes + shape.stewards).map(cores).collect()
}

/// The cores of each group of nodes that share them.
pub fn group_cores(shape: &Shape, dataset: &Dataset) -> Vec<u32> {
    node_cores(shape, dataset).into_iter().step_by(shape.nodes_sharing as usize).collect()
}

/// How many of the last nodes are to steward, if not all and no further nodes do.
fn few_stewards(shape: &Shape) -> Option<usize> {
    let nodes = shape.nodes as usize;
    let uneven = shape.stewards == 0 && !shape.even_memory;
    Some(Config::stewards_among(nodes)).filter(|&few| uneven && few < nodes)
}

/// The budget of each node, with those that only steward last.
pub fn node_memory(args: &Bench, dataset: &Dataset) -> Vec<u64> {
    let (nodes, stewards) = (args.shape.nodes as usize, args.shape.stewards as usize);
    let theirs = if stewards > 0 { sizes::stewards_share(dataset) } else { 0.0 };
    let own = sizes::shares(nodes, few_stewards(&args.shape).unwrap_or(nodes));
    let shares = own.into_iter().map(|share| share * (1.0 - theirs));
    let shares = shares.chain(std::iter::repeat_n(theirs / stewards as f64, stewards));
    shares.map(|share| args.access.node_memory(dataset, share)).collect()
}

/// The cluster to start. With `worker`, each node is a generator's process. Coordinators get the
/// cores that are left, so take any others first.
pub fn spec(
    args: &Bench,
    dataset: &Dataset,
    dir: &Path,
    cores: &mut Cores,
    worker: Option<Vec<String>>,
) -> Result<Spec> {
    let (shape, wishes) = (&args.shape, dataset.workload.cluster);
    let stewards = if shape.stewards > 0 { shape.stewards } else { shape.nodes };
    let mut spec = Spec::new(std::env::current_exe()?, dir);
    spec.nodes = (shape.nodes + shape.stewards) as usize;
    spec.secured = shape.secret;
    spec.add_flags(Role::MemoryServer, shape.plain_pool_links.then_some("--plain-pool-links"));
    spec.memory_servers = shape.memory_servers as usize;
    spec.shards = shape.shards.or(wishes.shards).unwrap_or(Config::default().shards);
    spec.segment_bytes = shape.segment_size.try_into().context("--segment-size is too large")?;
    Config { shards: spec.shards, segment_bytes: spec.segment_bytes, ..Config::default() }
        .check()?;
    let keys_for =
        |table| table / BUCKET_BYTES * Geometry::wide(1).capacity() * u64::from(spec.shards);
    spec.expected_keys = Some(wishes.table_bytes.map_or(dataset.keys.into(), keys_for));
    let pool = sizes::pool(dataset, stewards, shape.segment_size);
    spec.memory = shape.memory.unwrap_or((pool / u64::from(shape.memory_servers)) >> 20 << 20);
    check_memory(&spec, dataset, pool)?;
    spec.add_flags(Role::MemoryServer, ["--delay-us".to_owned(), shape.delay_us.to_string()]);
    // The first touch of a huge page can stall a server for milliseconds.
    let prefault = spec.memory * spec.memory_servers as u64 <= machine::available_memory()? / 4 * 3;
    if prefault {
        spec.patience *= 4;
    } else {
        spec.add_flags(Role::MemoryServer, ["--no-prefault"]);
    }
    spec.add_flags(
        Role::Coordinator,
        ["--policy", &shape.policy, "--nodes", &stewards.to_string()],
    );
    // Each round waits for its slowest server, so none should wait behind a node's turn.
    let apart =
        shape.server_cores.unwrap_or(shape.memory_servers.min(cores.all().len() as u32 / 5));
    let apart = Some(apart).filter(|count| *count > 0 && !cores.pinned);
    let apart = apart.map(|count| cores.set_apart(count)).transpose()?;
    let heavy = spec.nodes - few_stewards(shape).unwrap_or(shape.stewards as usize);
    let mut groups = Vec::new();
    // The heavy ones choose first, so that the others even the load out.
    for (nth, count) in group_cores(shape, dataset).into_iter().enumerate().rev() {
        let is_heavy = nth * shape.nodes_sharing as usize >= heavy;
        groups.insert(0, cores.take(count, if is_heavy { Load::Heavy } else { Load::Usual }));
    }
    for (node, budget) in node_memory(args, dataset).into_iter().enumerate() {
        let (setup, only_stewards) = (spec.setup(Role::Node, node), node >= shape.nodes as usize);
        setup.cpus.clone_from(&groups[node / shape.nodes_sharing as usize]);
        if worker.is_some() && !only_stewards {
            continue;
        }
        setup.flags.extend(["--memory".to_owned(), budget.to_string()]);
        setup
            .flags
            .extend((shape.stewards > 0 && !only_stewards).then(|| "--no-shards".to_owned()));
        setup.flags.extend(prefault.then(|| "--prefault".to_owned()));
    }
    for server in 0..spec.memory_servers {
        spec.setup(Role::MemoryServer, server).cpus = match &apart {
            Some(cpus) => vec![cpus[server % cpus.len()]],
            None => cores.take(1, Load::Usual),
        };
    }
    if shape.ledger {
        spec.ledger.push("budgets:".to_owned());
        spec.setup(Role::Ledger, 0).cpus = cores.take(1, Load::Usual);
    }
    for coordinator in 0..COORDINATORS {
        spec.setup(Role::Coordinator, coordinator).cpus = cores.spare();
    }
    if let Some(line) = worker {
        let generators = shape.nodes as usize;
        spec.node_command = Some(Arc::new(move |slot| {
            (slot.index < generators).then(|| [&line[..], &[slot.index.to_string()]].concat())
        }));
    }
    Ok(spec)
}

/// Gives each process of a cluster its host.
pub fn place(spec: &mut Spec, hosts: &mut Hosts) -> Result<()> {
    let tiers = [
        (Role::Node, Tier::Bidder),
        (Role::MemoryServer, Tier::Server),
        (Role::Coordinator, Tier::Control),
        (Role::Ledger, Tier::Control),
    ];
    for (role, tier) in tiers {
        for index in 0..spec.count(role) {
            let (host, setup) = (hosts.add(tier)?, spec.setup(role, index));
            (setup.host, setup.prefix) = (host.address, host.prefix);
        }
    }
    Ok(())
}

fn check_memory(spec: &Spec, dataset: &Dataset, fitted_pool: u64) -> Result<()> {
    let (pool, live) =
        (spec.memory.saturating_mul(spec.memory_servers as u64), sizes::live_bytes(dataset));
    let (pool_size, live_size) = (ByteSize(pool), ByteSize(live));
    ensure!(pool > live, "a pool of {pool_size} cannot hold {live_size}; raise --memory");
    // A larger pool than that may never be touched in full.
    let (needed, available) = (pool.min(fitted_pool), machine::available_memory()?);
    let (needed_size, available_size) = (ByteSize(needed), ByteSize(available));
    ensure!(
        needed < available,
        "the pool needs {needed_size} but this machine has {available_size} free; lower --keys"
    );
    Ok(())
}

pub fn describe(spec: &Spec, args: &Bench, dataset: &Dataset, conditions: &mut Conditions) {
    let way = if spec.node_command.is_some() { "the library" } else { "the Redis port" };
    let (nodes, stewards, servers) = (args.shape.nodes, args.shape.stewards, spec.memory_servers);
    let more = if stewards > 0 { format!(" and {stewards} that only steward") } else { "".into() };
    conditions.target =
        format!("hotshard through {way}, {nodes} nodes{more}, {servers} memory servers");
    let budgets = node_memory(args, dataset);
    let node_share = budgets.iter().sum::<u64>() as f64 / dataset.bytes() as f64;
    let settings = [
        ("nodes", json!(nodes)),
        ("stewards", json!(stewards)),
        ("node_cores", json!(node_cores(&args.shape, dataset))),
        ("nodes_sharing", json!(args.shape.nodes_sharing)),
        ("node_memory", json!(budgets)),
        ("node_memory_share_of_data", json!(node_share)),
        ("memory_servers", json!(servers)),
        ("memory", json!(spec.memory)),
        ("delay_us", json!(args.shape.delay_us)),
        ("shards", json!(spec.shards)),
        ("segment_size", json!(spec.segment_bytes)),
        ("policy", json!(args.shape.policy)),
        ("least_changes", json!(args.access.least_changes)),
        ("no_copies", json!(args.access.no_copies)),
        ("unbatched_invalidations", json!(args.access.unbatched_invalidations)),
    ];
    conditions.settings.extend(settings.map(|(name, value)| (name.to_owned(), value)));
    if node_share > 0.2 {
        let percent = node_share * 100.0;
        conditions.notes.push(format!("Nodes may hold {percent:.0}% of the data's size, not 20%."));
    }
}
