//! A benchmark across machines. Someone starts a generator on each; they share nothing but their
//! arguments, the clock and the store. Each writes a file, and `merge` makes the report from those.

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
use crate::generator::{
    Dataset, Generator, Incident, Meeting, Part, Plan, Route, Setup, TICK, unix_now,
};
use crate::limits::Limits;
use crate::observer::{Observer, Repairing};
use crate::report::{Conditions, FORMAT, Purpose, Raw, Report, Rules, Run};
use crate::rig::valkey;
use crate::target::Endpoints;
use crate::units::Count;
use crate::worker::JOIN_PATIENCE;
use crate::{machine, units};

/// From a run's end until every generator's requests have ended, so that budgets can be audited.
const DRAIN: Duration = Duration::from_secs(4);
/// From the audit to the next run.
const AUDIT: Duration = Duration::from_secs(4);
/// No round of overwriting begins this close to the first run. In a full pool one takes seconds.
const CALM: Duration = Duration::from_secs(20);
/// Without a time to start at: how long a generator waits for the cluster to serve, how long it goes on
/// overwriting once the cleaner is at work, and the time from the last one's arrival to the first run.
const OPEN_PATIENCE: Duration = Duration::from_secs(600);
const AGEING: Duration = Duration::from_secs(10);
const LEAD: Duration = Duration::from_secs(8);
/// The clocks of the target's first few servers are read, this long before and after each run.
const REFERENCES: usize = 3;
const QUIET: Duration = Duration::from_secs(2);
const TRIES: u32 = 8;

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
    /// [default: once all have]
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    /// The result file. It is written again after each run
    #[arg(long)]
    out: PathBuf,
    /// After loading, overwrite keys to set the cleaner going, at most until the start is near
    #[arg(long, requires = "coordinators")]
    wake_cleaner: bool,
    /// You will kill processes this many seconds into the last run. Report on what follows
    #[arg(long, value_name = "SECONDS", conflicts_with = "excess_at", value_parser = value_parser!(u32).range(..=86_400))]
    kill_at: Option<u32>,
    /// The last run goes on for this long after the kill, whatever --duration is
    #[arg(long, value_name = "SECONDS", requires = "kill_at", value_parser = value_parser!(u32).range(1..=86_400))]
    kill_for: Option<u32>,
    /// After the last run, read and check every key. With --kill-at the last generator has no share
    /// in that, so it is the one to kill
    #[arg(long)]
    read_back: bool,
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
    load_time: Duration,
    /// It has none until it has loaded its keys.
    plans: Vec<Plan>,
    /// For the plans that it has carried out.
    runs: Vec<(Part, Observed)>,
    /// The keys that it has read back, and how long that took.
    read_back: Option<(u64, Duration)>,
}

/// What the coordinators told the first generator.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Observed {
    status: Option<[Status; 2]>,
    repair: Vec<Repairing>,
}

impl Results {
    fn new(dataset: Dataset, index: u32, access: &Access) -> Result<Self> {
        Ok(Self {
            format: FORMAT,
            dataset,
            index,
            target: access.given_target(),
            embedded: access.via == Via::Library,
            hardware: machine::describe()?,
            load_time: Duration::ZERO,
            plans: Vec::new(),
            runs: Vec::new(),
            read_back: None,
        })
    }

    /// Wrong answers count against the last run.
    fn read_back(&mut self, generator: &Generator, readers: u32) -> Result<()> {
        let began = Instant::now();
        let (keys, wrongs) = generator.read_back(readers)?;
        eprintln!("Read back {keys} keys: {} wrong.", wrongs.count);
        self.read_back = Some((keys, began.elapsed()));
        self.runs.last_mut().context("there was no run")?.0.audit.wrongs.merge(&wrongs);
        Ok(())
    }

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

impl GeneratorArgs {
    fn check(&self) -> Result<()> {
        ensure!(self.index < self.count, "--index must be below --count");
        ensure!(self.access.is_given(), "give --coordinators, or --addresses with --via");
        let in_time = self.kill_for.is_some() || self.kill_at < Some(self.load.duration);
        ensure!(in_time, "--kill-at must lie within --duration");
        ensure!(self.kill_at.is_none() || self.count > 1, "--kill-at needs two generators or more");
        ensure!(self.start().is_none_or(|start| start > unix_now()), "--start-at has passed");
        Ok(())
    }

    fn start(&self) -> Option<Duration> {
        self.start_at.map(|at| Duration::from_secs(at.into()))
    }

    /// The runs, of which the first starts at `first`. A kill falls in the last.
    fn plans(&self, dataset: &Dataset, first: Duration) -> Vec<Plan> {
        let (load, rates) = (&self.load, self.load.all_rates());
        let length = Duration::from_secs((load.warm_up() + load.duration).into()) + DRAIN + AUDIT;
        let plan = |(nth, &rate)| {
            let kill_at = self.kill_at.filter(|_| nth + 1 == rates.len());
            let seconds = kill_at.zip(self.kill_for).map_or(load.duration, |(at, more)| at + more);
            let start = first + length * nth as u32;
            let plan = load.plan(dataset, Limits::STANDARD, nth, rate, seconds, start);
            let kill = kill_at.map(|at| Incident::Kill { at: plan.tick_at(at) });
            Plan { incident: kill.or(plan.incident), ..plan }
        };
        rates.iter().enumerate().map(plan).collect()
    }

    fn join(&self, dataset: &Dataset) -> Result<Generator> {
        let Self { access, index, .. } = self;
        let mut routes = access.routes(dataset, &Limits::STANDARD, &access.addresses)?;
        let mut route = routes.swap_remove(*index as usize);
        if let Route::Library(node) = &mut route {
            node.advertise.clone_from(&self.advertise);
        }
        let left = self.start().map_or(OPEN_PATIENCE, |start| start.saturating_sub(unix_now()));
        let setup = Setup { dataset: dataset.clone(), index: *index, ledger: None, route };
        Generator::new(setup, left.max(JOIN_PATIENCE))
    }

    /// Loads the keys and readies the pool. Returns when the first run starts.
    fn prepare(
        &self,
        generator: &mut Generator,
        observer: Option<&Observer>,
        results: &mut Results,
    ) -> Result<Duration> {
        generator.clear_meetings()?;
        let began = Instant::now();
        generator.load()?;
        results.load_time = began.elapsed();
        eprintln!("Loaded in {:.0?}.", results.load_time);
        if let Some(observer) = observer.filter(|_| self.wake_cleaner) {
            let is_early = || self.start().is_none_or(|start| unix_now() + CALM < start);
            let round = || if is_early() { generator.churn().map(|()| true) } else { Ok(false) };
            let ageing = self.start().map_or(AGEING, |_| Duration::MAX);
            observer.wake_cleaner(&results.dataset, ageing, round)?;
        }
        match self.start() {
            Some(start) => Ok(start),
            None => Ok(generator.meet(Meeting::Loading, self.count)? + LEAD),
        }
    }
}

pub fn generate(args: &GeneratorArgs) -> Result<()> {
    let GeneratorArgs { load, access, index, .. } = args;
    args.check()?;
    let dataset = load.dataset(args.seed, args.count)?;
    access.check(&dataset.workload)?;
    let mut results = Results::new(dataset, *index, access)?;
    results.write(&args.out)?;

    let mut generator = args.join(&results.dataset)?;
    let observer = Observer::of(access)?;
    let first = args.prepare(&mut generator, observer.as_ref(), &mut results)?;
    results.plans = args.plans(&results.dataset, first);
    results.write(&args.out)?;
    results.plans.iter().for_each(announce);
    for plan in results.plans.clone() {
        let observer = observer.as_ref().filter(|_| *index == 0);
        let run = carry_out(&mut generator, &plan, access, observer)?;
        eprintln!("Ran {}/s: {} wrong.", Count(plan.lookups_per_s), run.0.offered.wrongs.count);
        results.runs.push(run);
        results.write(&args.out)?;
    }
    // The others' audits may still need this node's shards.
    let last = results.plans.last().context("there is no rate")?;
    sleep_until(last.unix_start + TICK * last.measured.end + DRAIN + AUDIT);
    let readers = args.count - u32::from(args.kill_at.is_some());
    if args.read_back && *index < readers {
        results.read_back(&generator, readers)?;
        results.write(&args.out)?;
        generator.meet(Meeting::ReadingBack, readers)?;
        // The others may have yet to see that all have come.
        std::thread::sleep(QUIET);
    }
    generator.leave();
    Ok(())
}

/// Tells whoever does the killing, or takes a profile, when that is due.
fn announce(plan: &Plan) {
    let unix = |tick| (plan.unix_start + TICK * tick).as_secs();
    let (from, to) = (unix(plan.measured.start), unix(plan.measured.end));
    eprintln!("{}/s is measured from Unix time {from} to {to}.", Count(plan.lookups_per_s));
    if let Some(Incident::Kill { at }) = plan.incident {
        eprintln!("The kill is due at {}.", unix(at));
    }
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
        // A lost packet can fail a try. Any reading before the run and any after it bound the offset.
        let read = |from: Duration| {
            sleep_until(from);
            let mut tries = (0..TRIES).take_while(|&nth| nth == 0 || unix_now() < from + QUIET);
            tries.find_map(|_| offset(address, access, start).ok())
        };
        Some(read(plan.unix_start - QUIET)?.until(read(edges[1] + QUIET)?))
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

/// How the stages went that are in no run, each by its slowest generator.
fn stages(files: &[Results]) -> String {
    let loading = files.iter().map(|file| file.load_time).max().unwrap_or_default();
    let read = files.iter().filter_map(|file| file.read_back);
    let read = read.reduce(|(all, most), (keys, time)| (all + keys, most.max(time)));
    let read = read.map(|(keys, time)| format!(" At the end {keys} were read back in {time:.1?}."));
    format!("The keys were loaded in {loading:.1?}.{}", read.unwrap_or_default())
}

pub fn merge(args: &MergeArgs) -> Result<()> {
    let mut files =
        args.files.iter().map(|path| Results::read(path)).collect::<Result<Vec<_>>>()?;
    let leader = files.iter().position(|file| !file.plans.is_empty());
    let leader = leader.context("no generator got as far as a run")?;
    let Results { dataset, plans, target, embedded, .. } = &files[leader];
    let (dataset, plans, target) = (dataset.clone(), plans.clone(), target.clone());
    let generator_kind = if *embedded { "nodes" } else { "generators" };
    let mut indexes = BTreeSet::new();
    for (file, path) in files.iter().zip(&args.files) {
        let agrees = file.plans.is_empty() || file.plans == plans;
        let same = file.dataset == dataset && agrees && file.index < dataset.generators;
        let other = &args.files[leader];
        ensure!(same, "{path:?} is from a generator with other arguments than {other:?}");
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
    let stages = stages(&files);
    let hardware: BTreeSet<_> = files.into_iter().map(|file| file.hardware).collect();
    let known = if args.clock_skew.is_some() { "trusted to" } else { "measured to" };
    let notes = [
        Some(stages),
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
