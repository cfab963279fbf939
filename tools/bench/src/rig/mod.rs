//! Everything that runs during a benchmark on one machine: the store, unless the user runs it, and
//! the generators' processes.

mod children;
mod cores;
mod crew;
mod hotshard;
mod measure;
mod network;
pub mod sizes;
pub mod valkey;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hotshard_client::Secret;
use hotshard_cluster::{Cluster, Role};
use serde_json::json;
use tempfile::TempDir;

use crate::access::even_shares;
use crate::args::{Bench, Via};
use crate::check::{Ledger, SharedFile};
use crate::generator::{Dataset, Route, Setup};
use crate::limits::{FULL_BIDDERS, Limits};
use crate::machine;
use crate::observer::Observer;
use crate::report::{Conditions, SOMETHING_WRONG};
use crate::target::NodeSetup;
use crate::worker::Order;
use children::Children;
use cores::{Cores, Load};
use crew::{Crew, Muster};
pub use network::NetworkArgs;
use network::{Hosts, Tier};
use valkey::Valkey;

/// The memory servers of full shape.
const FULL_SERVERS: u32 = 12;
const SERVING_PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub dataset: Dataset,
    pub limits: Limits,
    pub conditions: Conditions,
    crew: Crew,
    store: Servers,
    observer: Option<Observer>,
    embedded: bool,
    generators: Children,
    hosts: Hosts,
    _ledger: SharedFile,
    logs: Logs,
}

enum Servers {
    Hotshard(Box<Cluster>),
    Valkey(Valkey),
    Given,
}

/// What a store's processes are started on.
pub struct Site<'a> {
    dir: &'a Path,
    cores: &'a mut Cores,
    hosts: &'a mut Hosts,
}

/// The folder for logs. A temporary one is removed, unless something went wrong.
struct Logs {
    path: PathBuf,
    temporary: Option<TempDir>,
}

impl Logs {
    fn new(given: Option<&Path>) -> Result<Self> {
        if let Some(path) = given {
            std::fs::create_dir_all(path).with_context(|| format!("create {path:?}"))?;
            return Ok(Self { path: std::path::absolute(path)?, temporary: None });
        }
        let folder = tempfile::Builder::new().prefix("hotshard-bench-").tempdir()?;
        Ok(Self { path: folder.path().to_owned(), temporary: Some(folder) })
    }

    fn keep(&mut self) -> String {
        self.temporary.take().map(TempDir::keep);
        format!("the logs are in {}", self.path.display())
    }
}

impl Rig {
    /// Starts every process, and returns when each generator can reach the store.
    pub fn start(args: &Bench) -> Result<Self> {
        let embedded = args.access.via == Via::Library;
        let generators = args.shape.generators.unwrap_or(args.shape.nodes);
        ensure!(!embedded || generators == args.shape.nodes, "each node holds one generator");
        // Within what JSON readers hold exactly, so that a reported seed can be given again.
        let seed = args.seed.unwrap_or_else(|| rand::random_range(0..1 << 48));
        let dataset = args.load.dataset(seed, generators)?;
        args.access.check(&dataset.workload)?;
        let (logs, muster) = (Logs::new(args.dir.as_deref())?, Muster::new()?);
        let mut cores =
            Cores::new(args.shape.cores, cores_wanted(args, &dataset), args.shape.group_cores)?;
        let limits = Limits::on_one_machine(generators, cores.all().len() as u32);
        let all_cores = cores.all().len();
        let mut hosts = Hosts::new(&args.network, &mut cores)?;
        let mut conditions = conditions(args, &dataset, &cores, &limits)?;
        conditions.cores = Some(all_cores);

        let mut children = Children::default();
        let in_cluster = embedded && !args.access.is_given();
        let each = if embedded { args.shape.node_cores } else { dataset.threads };
        let apart = if in_cluster { 0 } else { generators as usize };
        // The store takes all cores that are left. If they are shared, its busier processes choose first.
        let first = if cores.pinned { apart } else { 0 };
        let own = Vec::from_iter((0..first).map(|_| cores.take(each, Load::Usual)));
        let worker = in_cluster.then(|| muster.command()).transpose()?;
        let site = Site { dir: &logs.path, cores: &mut cores, hosts: &mut hosts };
        let store = Servers::start(args, &dataset, site, worker, &mut conditions)?;
        for index in 0..apart {
            let node = store.own_node(args, index, apart);
            let prefix = match &node {
                Some(node) => node.prefix.clone(),
                None => hosts.add(Tier::Bidder)?.prefix,
            };
            let line = [prefix, muster.command()?, vec![index.to_string()]].concat();
            let log = logs.path.join(format!("generator-{index}.log"));
            let cpus = own.get(index).cloned().or(node.map(|node| node.cpus));
            children.start(&line, &cpus.unwrap_or_else(|| cores.take(each, Load::Usual)), &log)?;
        }
        let pins = store.unpin_memory_servers(cores.all())?;
        machine::pin(&cores.spare())?;

        let (crew, ledger) = (muster.gather(generators)?, SharedFile::new()?);
        let (routes, observer, path) =
            (store.routes(args, &dataset, &limits)?, store.observer(args)?, ledger.path());
        let mut rig = Self {
            dataset,
            limits,
            conditions,
            crew,
            store,
            observer,
            embedded,
            generators: children,
            hosts,
            _ledger: ledger,
            logs,
        };
        rig.guarded(|rig| rig.prepare(&routes, &path))?;
        pins.iter().try_for_each(|(pid, cpus)| machine::pin_process(*pid, cpus))?;
        rig.hosts.pause(rig.store.pids().into_iter().chain(rig.generators.pids()))?;
        Ok(rig)
    }

    fn prepare(&mut self, routes: &[Route], ledger: &Path) -> Result<()> {
        // Mapped here first, so that generators do not race to make its pages huge.
        Ledger::shared(ledger, self.dataset.space(), self.dataset.writers())?;
        let setup = |index: usize| Setup {
            dataset: self.dataset.clone(),
            index: index as u32,
            ledger: Some(ledger.to_owned()),
            route: routes[index].clone(),
        };
        self.crew.ask(|index| Order::Prepare(Box::new(setup(index))))?;
        // This also writes `cluster.json`, so that other commands can find the cluster.
        if let Servers::Hotshard(cluster) = &mut self.store {
            cluster.wait_serving(SERVING_PATIENCE)?;
        }
        Ok(())
    }

    /// Runs a stage. If it fails, the logs are kept.
    pub fn guarded<T>(&mut self, stage: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        stage(self).with_context(|| format!("the benchmark broke off ({})", self.logs.keep()))
    }

    /// Takes the generators' nodes out of a cluster that lives on. Notes any process that died.
    pub fn finish(&mut self, keep_logs: bool) {
        let died = match &mut self.store {
            Servers::Hotshard(cluster) => cluster.reap(),
            Servers::Valkey(_) => Vec::new(),
            Servers::Given => {
                // The cluster recovers the shards of a node that could not leave.
                let _ = self.crew.ask(|_| Order::Leave);
                Vec::new()
            }
        };
        let notes = &mut self.conditions.notes;
        notes.extend(died.iter().map(|(it, end)| format!("{} died ({end}).", it.name())));
        if keep_logs || !died.is_empty() {
            notes.push(format!("{SOMETHING_WRONG}; {}.", self.logs.keep()));
        }
    }

    /// The CPU time so far of each process that is not a generator's.
    fn cpu_seconds(&self) -> BTreeMap<(&'static str, u32), f64> {
        let mut processes = vec![("driver", std::process::id())];
        match &self.store {
            Servers::Hotshard(cluster) => {
                let generators = if self.embedded { self.dataset.generators as usize } else { 0 };
                let kinds = [
                    (Role::MemoryServer, "memory_servers", 0),
                    (Role::Coordinator, "coordinators", 0),
                    (Role::Node, if self.embedded { "stewards" } else { "nodes" }, generators),
                ];
                for (role, kind, skipped) in kinds {
                    let each = cluster.manifest().of(role).skip(skipped);
                    processes.extend(each.map(|it| (kind, it.pid)));
                }
            }
            Servers::Valkey(valkey) => {
                processes.extend(valkey.primaries().iter().map(|&pid| ("primaries", pid)));
                processes.extend(valkey.replicas().iter().map(|&pid| ("replicas", pid)));
            }
            Servers::Given => {}
        }
        processes.into_iter().filter_map(|it| Some((it, machine::process_seconds(it.1)?))).collect()
    }
}

impl Servers {
    fn start(
        args: &Bench,
        dataset: &Dataset,
        site: Site<'_>,
        worker: Option<Vec<String>>,
        conditions: &mut Conditions,
    ) -> Result<Self> {
        if args.access.is_given() {
            conditions.target = args.access.given_target();
            conditions.notes.push("CPU time covers the generators' processes only.".to_owned());
            return Ok(Self::Given);
        }
        if args.access.via == Via::Valkey {
            return Valkey::start(&args.shape, site, conditions).map(Self::Valkey);
        }
        // Embedded nodes join only once they have their orders, so the cluster cannot serve yet.
        let start = if worker.is_some() { Cluster::launch } else { Cluster::start };
        let mut spec = hotshard::spec(args, dataset, site.dir, site.cores, worker)?;
        hotshard::place(&mut spec, site.hosts)?;
        hotshard::describe(&spec, args, dataset, conditions);
        Ok(Self::Hotshard(Box::new(start(spec)?)))
    }

    fn pids(&self) -> Vec<u32> {
        match self {
            Self::Hotshard(cluster) => {
                cluster.manifest().processes.iter().map(|it| it.pid).collect()
            }
            Self::Valkey(valkey) => [valkey.primaries(), valkey.replicas()].concat(),
            Self::Given => Vec::new(),
        }
    }

    /// Where a generator's node runs, if it has only one. A bidder's node is on the bidder's host.
    fn own_node(
        &self,
        args: &Bench,
        index: usize,
        generators: usize,
    ) -> Option<hotshard_cluster::Setup> {
        let Self::Hotshard(cluster) = self else { return None };
        let nodes = Vec::from_iter(0..args.shape.nodes as usize);
        let [node] = even_shares(&nodes, generators).nth(index)?[..] else { return None };
        Some(cluster.setup(Role::Node, node))
    }

    /// Memory servers that share a core would take their memory in turn. Returns the cores that each had.
    fn unpin_memory_servers(&self, all: &[usize]) -> Result<Vec<(u32, Vec<usize>)>> {
        let Self::Hotshard(cluster) = self else { return Ok(Vec::new()) };
        let servers = cluster.manifest().of(Role::MemoryServer);
        let pins =
            Vec::from_iter(servers.map(|it| (it.pid, cluster.setup(it.role, it.index).cpus)));
        pins.iter().try_for_each(|(pid, _)| machine::pin_process(*pid, all))?;
        Ok(pins)
    }

    fn routes(&self, args: &Bench, dataset: &Dataset, limits: &Limits) -> Result<Vec<Route>> {
        let access = &args.access;
        match self {
            Self::Given => {
                access.routes(dataset, limits, &access.addresses, access.password_file.as_ref())
            }
            Self::Valkey(valkey) => access.routes(dataset, limits, &[valkey.address(0)], None),
            Self::Hotshard(cluster) if access.via == Via::Redis => {
                let ports = cluster.manifest().of(Role::Node).filter_map(|node| node.redis);
                let ports = ports.take(args.shape.nodes as usize);
                access.routes(
                    dataset,
                    limits,
                    &ports.map(|port| port.to_string()).collect::<Vec<_>>(),
                    cluster.manifest().password_file.as_ref(),
                )
            }
            Self::Hotshard(cluster) => {
                let manifest = cluster.manifest();
                let budgets = hotshard::node_memory(args, dataset);
                let node = |listen, memory_budget| NodeSetup {
                    coordinators: manifest.coordinators(),
                    listen,
                    secret_file: manifest.secret_file.clone(),
                    memory_budget,
                    no_shards: args.shape.stewards > 0,
                    ..access.node(dataset)
                };
                let nodes = manifest.of(Role::Node).take(args.shape.nodes as usize);
                Ok(nodes
                    .zip(budgets)
                    .map(|(it, budget)| Route::Library(node(it.address, budget)))
                    .collect())
            }
        }
    }

    fn observer(&self, args: &Bench) -> Result<Option<Observer>> {
        match self {
            Self::Hotshard(cluster) => {
                let manifest = cluster.manifest();
                let secret = manifest.secret_file.as_ref().map(Secret::from_file).transpose()?;
                Ok(Some(Observer::new(manifest.coordinators(), secret)))
            }
            _ => Observer::of(&args.access),
        }
    }
}

fn cores_wanted(args: &Bench, dataset: &Dataset) -> u32 {
    let shape = &args.shape;
    let nodes: u32 = hotshard::group_cores(shape, dataset).iter().sum();
    let cluster = shape.memory_servers + nodes + u32::from(shape.ledger);
    match (args.access.via, args.access.is_given()) {
        (Via::Library, false) => cluster,
        (Via::Library, true) => dataset.generators * shape.node_cores,
        (Via::Redis, false) => dataset.all_threads() + cluster,
        (Via::Valkey, false) => dataset.all_threads() + valkey::server_cores(shape),
        (_, true) => dataset.all_threads(),
    }
}

fn conditions(
    args: &Bench,
    dataset: &Dataset,
    cores: &Cores,
    limits: &Limits,
) -> Result<Conditions> {
    let mut conditions = Conditions {
        hardware: vec![machine::describe()?],
        emulated_network: args.network.describe(),
        pinned: cores.pinned,
        ..Conditions::default()
    };
    let settings = [
        ("gather_us", json!(args.access.gather(limits)[0].as_micros())),
        ("cadence_us", json!(args.load.cadence(limits).as_micros())),
        ("generator_threads", json!(dataset.threads)),
        ("tight_deadline", json!(args.load.tight_deadline)),
        ("group_cores", json!(args.shape.group_cores)),
        ("threads", json!(args.access.threads)),
        ("caller", json!(args.access.caller)),
    ];
    conditions.settings.extend(settings.map(|(name, value)| (name.to_owned(), value)));
    let servers = args.access.via == Via::Valkey || args.shape.memory_servers == FULL_SERVERS;
    let full_shape = dataset.generators == FULL_BIDDERS && servers;
    let notes = [
        (!cores.pinned, "There were too few cores for each process to have its own."),
        (limits.full_shape, "Full shape is a test of scale, and no pass of the 2 ms limit."),
        (
            limits.full_shape && !full_shape,
            "It had the limits of full shape, but not its 40 bidders and 12 memory servers.",
        ),
        (
            args.network.network.is_some(),
            "No store keeps the limits on such a network, so compare runs.",
        ),
        (args.waive_update_limit, "The limit on the updates' latency was waived."),
        (args.kill_at.is_some(), "The killed node's generator is in none of the figures."),
        (args.slow_at.is_some(), "The slowed node's generator is in none of the latencies."),
    ];
    conditions.notes.extend(notes.iter().filter(|note| note.0).map(|note| note.1.to_owned()));
    Ok(conditions)
}
