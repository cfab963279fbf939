//! A benchmark across machines. Someone starts a generator on each; they share nothing but their
//! arguments and the clock. Each writes a file, and `merge` makes the report from those.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use hotshard_client::Secret;
use hotshard_control::Status;
use hotshard_coordinator::admin::WallClock;
use serde::{Deserialize, Serialize};

use crate::args::{Access, Load, Via};
use crate::check::{Offset, best_reference};
use crate::generator::{Dataset, Generator, Incident, Part, Plan, Route, Setup, TICK, unix_now};
use crate::limits::Limits;
use crate::observer::{Observer, Repairing};
use crate::report::{Conditions, FORMAT, Purpose, Raw, Report, Rules, Run};
use crate::rig::valkey;
use crate::target::Endpoints;
use crate::worker::JOIN_PATIENCE;
use crate::{machine, units};

/// From a run's end until every generator's requests have ended, so that budgets can be audited.
const DRAIN: Duration = Duration::from_secs(4);
/// From the audit to the next run.
const AUDIT: Duration = Duration::from_secs(4);
/// No round of overwriting begins this close to the first run. In a full pool one takes seconds.
const CALM: Duration = Duration::from_secs(20);
/// The clocks of the target's first few servers are read, this long before and after each run.
const REFERENCES: usize = 3;
const QUIET: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct GeneratorArgs {
    #[command(flatten)]
    load: Load,
    /// This generator's number, from 0
    #[arg(long)]
    index: u32,
    /// How many generators there are
    #[arg(long, value_parser = value_parser!(u32).range(1..=4096))]
    count: u32,
    /// Seed of the data and the traffic, the same for all
    #[arg(long)]
    seed: u64,
    /// When the first run starts, in seconds since 1970. All must have loaded their keys by then
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: u32,
    /// The result file. It is written again after each run
    #[arg(long)]
    out: PathBuf,
    /// After loading, overwrite keys to set the cleaner going, at most until the start is near
    #[arg(long, requires = "coordinators")]
    wake_cleaner: bool,
    /// You will kill processes this many seconds into the run. Report on what follows
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["rates", "excess_at"])]
    kill_at: Option<u32>,
    /// The address that other nodes dial, if it is not --listen
    #[arg(long, value_name = "HOST:PORT", requires = "coordinators")]
    advertise: Option<String>,
    #[command(flatten, next_help_heading = "Target")]
    access: Access,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// The generators' result files
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Trust the hosts' clocks to be this close, instead of using the offsets that were measured
    #[arg(long = "clock-skew-ms", value_name = "MS", value_parser = units::millis)]
    clock_skew: Option<Duration>,
    /// How many generators may be missing from a run, because they were killed on purpose
    #[arg(long, default_value_t = 0)]
    lost: usize,
    /// Judge without the limit on the updates' latency
    #[arg(long)]
    waive_update_limit: bool,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
}

/// A result file.
#[derive(Serialize, Deserialize)]
struct Results {
    format: u32,
    dataset: Dataset,
    index: u32,
    target: String,
    embedded: bool,
    hardware: String,
    plans: Vec<Plan>,
    /// For the plans that it has carried out.
    runs: Vec<(Part, Observed)>,
}

/// What the coordinators told the first generator.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Observed {
    status: Option<[Status; 2]>,
    repair: Vec<Repairing>,
}

impl Results {
    /// Replaces the file in one step, since its generator may be killed at any time.
    fn write(&self, path: &Path) -> Result<()> {
        let draft = path.with_added_extension("new");
        let written = std::fs::write(&draft, serde_json::to_vec(self)?);
        written
            .and_then(|()| std::fs::rename(draft, path))
            .with_context(|| format!("write {path:?}"))
    }

    fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(path)?)?);
        let results = read().with_context(|| format!("read the result file {path:?}"))?;
        ensure!(results.format == FORMAT, "{path:?} has format {}, not {FORMAT}", results.format);
        Ok(results)
    }
}

fn sleep_until(unix: Duration) {
    std::thread::sleep(unix.saturating_sub(unix_now()));
}

pub fn generate(args: &GeneratorArgs) -> Result<()> {
    let GeneratorArgs { load, access, index, .. } = args;
    ensure!(*index < args.count, "--index must be below --count");
    ensure!(access.is_given(), "give --coordinators, or --addresses with --via");
    ensure!(args.kill_at < Some(load.duration), "--kill-at must lie within --duration");
    let first = Duration::from_secs(args.start_at.into());
    let patience =
        first.checked_sub(unix_now()).context("--start-at has passed")?.max(JOIN_PATIENCE);
    let dataset = load.dataset(args.seed, args.count)?;
    access.check(&dataset.workload)?;
    let length = Duration::from_secs((load.warm_up() + load.duration).into()) + DRAIN + AUDIT;
    let plan = |(at, rate)| {
        let start = first + length * at as u32;
        let plan = load.plan(&dataset, Limits::STANDARD, at, rate, load.duration, start);
        let kill = args.kill_at.map(|at| Incident::Kill { at: plan.tick_at(at) });
        Plan { incident: kill.or(plan.incident), ..plan }
    };
    let mut results = Results {
        format: FORMAT,
        dataset: dataset.clone(),
        index: *index,
        target: access.given_target(),
        embedded: access.via == Via::Library,
        hardware: machine::describe()?,
        plans: load.all_rates().into_iter().enumerate().map(plan).collect(),
        runs: Vec::new(),
    };
    results.write(&args.out)?;

    let mut route =
        access.routes(&dataset, &Limits::STANDARD, &access.addresses)?.swap_remove(*index as usize);
    if let Route::Library(node) = &mut route {
        node.advertise.clone_from(&args.advertise);
    }
    let mut generator =
        Generator::new(Setup { dataset, index: *index, ledger: None, route }, patience)?;
    let observer = Observer::of(access)?;
    generator.load()?;
    eprintln!("Loaded, with {:.0?} to go.", first.saturating_sub(unix_now()));
    if let Some(observer) = observer.as_ref().filter(|_| args.wake_cleaner) {
        let round =
            || if unix_now() + CALM < first { generator.churn().map(|()| true) } else { Ok(false) };
        observer.wake_cleaner(&results.dataset, Duration::MAX, round)?;
    }
    for plan in results.plans.clone() {
        let observer = observer.as_ref().filter(|_| *index == 0);
        let run = carry_out(&mut generator, &plan, access, observer)?;
        eprintln!(
            "Ran {}/s: {} wrong.",
            units::Count(plan.lookups_per_s),
            run.0.offered.wrongs.count
        );
        results.runs.push(run);
        results.write(&args.out)?;
    }
    // The others' audits may still need this node's shards.
    sleep_until(first + length * results.plans.len() as u32);
    generator.leave();
    Ok(())
}

/// Measures the clock of the coordinator or Redis-protocol server at `address` against `start`.
fn offset(address: &str, access: &Access, start: Instant) -> Result<Offset> {
    if access.via == Via::Library {
        let secret = Secret::load(access.secret_file.as_deref())?;
        let mut clock = WallClock::connect(address, secret.as_ref())?;
        return Offset::measure(start, 1000, || Ok(clock.read()?.0.saturating_mul(1000)));
    }
    let password = Endpoints::password(access.password_file.as_ref())?;
    let mut server = valkey::connect_within(QUIET / 2, address, password.as_deref())?;
    Offset::measure(start, 1, || {
        let (seconds, micros): (u32, u32) = redis::cmd("TIME").query(&mut server)?;
        Ok(u64::from(seconds) * 1_000_000 + u64::from(micros))
    })
}

fn carry_out(
    generator: &mut Generator,
    plan: &Plan,
    access: &Access,
    observer: Option<&Observer>,
) -> Result<(Part, Observed)> {
    let edges = [plan.measured.start, plan.measured.end].map(|tick| plan.unix_start + TICK * tick);
    let observe = |observer: &Observer| {
        sleep_until(edges[0]);
        let (before, repair) = (observer.status().ok(), observer.follow_repair(plan));
        sleep_until(edges[1]);
        Observed { status: before.zip(observer.status().ok()).map(Into::into), repair }
    };
    let ready = unix_now() < plan.unix_start;
    ensure!(ready, "this generator was not ready in time; give a later --start-at");
    let start = plan.start();
    let bracket = |address| {
        sleep_until(plan.unix_start - QUIET);
        let before = offset(address, access, start).ok()?;
        sleep_until(edges[1] + QUIET);
        Some(before.until(offset(address, access, start).ok()?))
    };
    let (part, observed, clocks) = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| observer.map(observe));
        let references = access.coordinators.iter().chain(&access.addresses).take(REFERENCES);
        let readers: Vec<_> = references.map(|address| scope.spawn(|| bracket(address))).collect();
        let part = generator.run_from(start, plan, |_, _| {});
        let clocks = readers.into_iter().map(|reader| reader.join().ok().flatten()).collect();
        (part, watcher.join().ok().flatten().unwrap_or_default(), clocks)
    });
    sleep_until(edges[1] + DRAIN);
    Ok((Part { audit: generator.audit()?, clocks, ..part? }, observed))
}

/// Puts all parts' events on one clock. Returns the greatest doubt in any generator's times.
fn align(parts: &mut [Part], trusted: Option<Duration>) -> Option<Duration> {
    let offsets = match trusted {
        Some(skew) => vec![Offset::trusted(skew); parts.len()],
        None => best_reference(&parts.iter().map(|part| &part.clocks[..]).collect::<Vec<_>>())?,
    };
    for (part, offset) in parts.iter_mut().zip(&offsets) {
        part.offered.events.iter_mut().for_each(|event| offset.apply(event));
    }
    offsets.into_iter().map(Offset::doubt).max()
}

pub fn merge(args: &MergeArgs) -> Result<()> {
    let mut files =
        args.files.iter().map(|path| Results::read(path)).collect::<Result<Vec<_>>>()?;
    let Results { dataset, plans, target, embedded, .. } = &files[0];
    let (dataset, plans, target) = (dataset.clone(), plans.clone(), target.clone());
    let generator_kind = if *embedded { "nodes" } else { "generators" };
    let mut indexes = BTreeSet::new();
    for (file, path) in files.iter().zip(&args.files) {
        let same =
            file.dataset == dataset && file.plans == plans && file.index < dataset.generators;
        ensure!(same, "{path:?} is from a generator with other arguments than {:?}", args.files[0]);
        ensure!(indexes.insert(file.index), "generator {} is given twice", file.index);
    }
    files.sort_by_key(|file| file.index);
    let rules = Rules { waive_update_limit: args.waive_update_limit, separate_machines: true };
    let (mut runs, mut doubt) = (Vec::new(), Duration::ZERO);
    for (at, plan) in plans.into_iter().enumerate() {
        let (mut parts, observed): (Vec<_>, Vec<Observed>) =
            files.iter().filter_map(|file| file.runs.get(at).cloned()).unzip();
        let missing = dataset.generators as usize - parts.len();
        ensure!(missing <= args.lost, "run {} lacks {missing} generators; see --lost", at + 1);
        let aligned = align(&mut parts, args.clock_skew).with_context(|| {
            format!("in run {}, no server's clock was read by all; see --clock-skew-ms", at + 1)
        });
        doubt = doubt.max(aligned?);
        let (cpu, observed) =
            (BTreeMap::new(), observed.into_iter().find(|it| it.status.is_some()));
        let Observed { status, repair } = observed.unwrap_or_default();
        let raw = Raw { plan, parts, generator_kind, cpu, status, repair, running_share: 1.0 };
        runs.push(Run::new(&raw, &dataset, rules, Purpose::Full));
    }
    let hardware: BTreeSet<_> = files.into_iter().map(|file| file.hardware).collect();
    let known = if args.clock_skew.is_some() { "trusted to" } else { "measured to" };
    let notes = [
        Some("CPU time covers the generators' processes only.".to_owned()),
        Some(format!(
            "Order across machines was checked on a sample, with clocks {known} {doubt:.1?}."
        )),
        args.waive_update_limit.then(|| "The limit on the updates' latency was waived.".to_owned()),
        (args.lost > 0).then(|| "A lost generator is in none of its run's figures.".to_owned()),
    ];
    let (hardware, notes) = (hardware.into_iter().collect(), notes.into_iter().flatten().collect());
    let conditions = Conditions { target, hardware, notes, ..Conditions::default() };
    Report::new(dataset, conditions, runs)?.deliver(args.json)
}
