//! `hotshard bench generator`: one machine's part of the load.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use hotshard_client::Secret;
use hotshard_coordinator::admin::WallClock;

use super::results::{Observed, Results};
use crate::args::{Access, Load, Via};
use crate::check::Offset;
use crate::generator::{
    Dataset, Generator, Incident, Meeting, Part, Plan, Route, Setup, TICK, Tick, unix_now,
};
use crate::limits::Limits;
use crate::observer::Observer;
use crate::rig::valkey;
use crate::target::Endpoints;
use crate::units::{self, Count};
use crate::worker::JOIN_PATIENCE;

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
    /// The result file. It is written again after each run, and compressed if its name ends in .zst
    #[arg(long)]
    out: PathBuf,
    /// Measured seconds of each of the --rates, in place of one --duration for all
    #[arg(long, value_name = "SECONDS,...", value_delimiter = ',', conflicts_with = "excess_at", value_parser = value_parser!(u32).range(1..=86_400))]
    durations: Vec<u32>,
    /// The puts under way while loading and overwriting. It gets no more done in the time that one takes [default: 8192]
    #[arg(long, value_name = "PUTS", value_parser = value_parser!(u32).range(1..=1 << 18))]
    load_window: Option<u32>,
    /// After loading, overwrite keys to set the cleaner going, at most until the start is near
    #[arg(long, requires = "coordinators")]
    wake_cleaner: bool,
    /// You will kill processes this many seconds into the last run. Report on what follows
    #[arg(long, value_name = "SECONDS", conflicts_with = "excess_at", value_parser = value_parser!(u32).range(..=86_400))]
    kill_at: Option<u32>,
    /// The last run goes on for this long after the kill, whatever --duration is
    #[arg(long, value_name = "SECONDS", requires = "kill_at", value_parser = value_parser!(u32).range(1..=86_400))]
    kill_for: Option<u32>,
    /// After the last run, read and check every key, or a random sample of so many. With --kill-at
    /// the last generator has no share in that, so it is the one to kill
    #[arg(long, value_name = "KEYS", require_equals = true, value_parser = units::keys)]
    read_back: Option<Option<u32>>,
    /// The address that other nodes dial, if it is not --listen
    #[arg(long, value_name = "HOST:PORT", requires = "coordinators")]
    advertise: Option<String>,
    #[command(flatten, next_help_heading = "Target")]
    access: Access,
}

fn sleep_until(unix: Duration) {
    std::thread::sleep(unix.saturating_sub(unix_now()));
}

impl GeneratorArgs {
    fn check(&self) -> Result<()> {
        ensure!(self.index < self.count, "--index must be below --count");
        ensure!(self.access.is_given(), "give --coordinators, or --addresses with --via");
        let runs = self.load.all_rates().len();
        ensure!([0, runs].contains(&self.durations.len()), "give --durations for all {runs} rates");
        let in_time = self.kill_for.is_some() || self.kill_at < Some(self.seconds(runs - 1));
        ensure!(in_time, "--kill-at must lie within --duration");
        ensure!(self.kill_at.is_none() || self.count > 1, "--kill-at needs two generators or more");
        ensure!(self.start().is_none_or(|start| start > unix_now()), "--start-at has passed");
        Ok(())
    }

    fn start(&self) -> Option<Duration> {
        self.start_at.map(|at| Duration::from_secs(at.into()))
    }

    fn seconds(&self, nth: usize) -> u32 {
        self.durations.get(nth).copied().unwrap_or(self.load.duration)
    }

    /// The runs, of which the first starts at `first`. A kill falls in the last.
    fn plans(&self, dataset: &Dataset, first: Duration) -> Vec<Plan> {
        let (load, rates) = (&self.load, self.load.all_rates());
        let length =
            |nth| Duration::from_secs((load.warm_up() + self.seconds(nth)).into()) + DRAIN + AUDIT;
        let plan = |(nth, &rate)| {
            let kill_at = self.kill_at.filter(|_| nth + 1 == rates.len());
            let seconds =
                kill_at.zip(self.kill_for).map_or(self.seconds(nth), |(at, more)| at + more);
            let start = first + (0..nth).map(length).sum::<Duration>();
            let plan = load.plan(dataset, Limits::STANDARD, nth, rate, seconds, start);
            let kill = kill_at.map(|at| Incident::Kill { at: plan.tick_at(at) });
            Plan { incident: kill.or(plan.incident), ..plan }
        };
        rates.iter().enumerate().map(plan).collect()
    }

    fn join(&self, dataset: &Dataset) -> Result<Generator> {
        let Self { access, index, .. } = self;
        let password_file = access.password_file.as_ref();
        let mut routes =
            access.routes(dataset, &Limits::STANDARD, &access.addresses, password_file)?;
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
        let (began, window) = (Instant::now(), self.load_window.map(|puts| puts as usize));
        generator.load(window)?;
        results.load_time = began.elapsed();
        eprintln!("Loaded in {:.0?}.", results.load_time);
        if let Some(observer) = observer.filter(|_| self.wake_cleaner) {
            let is_early = || self.start().is_none_or(|start| unix_now() + CALM < start);
            let round =
                || if is_early() { generator.churn(window).map(|()| true) } else { Ok(false) };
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
    // Only here. One whose audit outlasts the pause between two runs begins the next late, and its requests count so.
    ensure!(unix_now() < first, "this generator was not ready in time; give a later --start-at");
    results.plans = args.plans(&results.dataset, first);
    results.write(&args.out)?;
    results.plans.iter().for_each(announce);
    for plan in results.plans.clone() {
        let observer = observer.as_ref().filter(|_| *index == 0);
        let run = carry_out(&mut generator, &plan, access, observer)?;
        sum_up(&plan, &run.0);
        results.runs.push(run);
        results.write(&args.out)?;
    }
    // The others' audits may still need this node's shards.
    let last = results.plans.last().context("there is no rate")?;
    sleep_until(last.unix_start + TICK * last.measured.end + DRAIN + AUDIT);
    let readers = args.count - u32::from(args.kill_at.is_some());
    if let Some(sample) = args.read_back.filter(|_| *index < readers) {
        results.read_back(&generator, readers, sample)?;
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

fn sum_up(plan: &Plan, part: &Part) {
    let all = Tick::merged(part.ticks.iter().skip(plan.measured.start as usize));
    eprintln!(
        "Ran {}/s: {} wrong. Here {} auctions and {} updates failed, and the auctions' p99 was {} ms.",
        Count(plan.lookups_per_s),
        part.offered.wrongs.count,
        all.failed_auctions,
        all.failed_updates,
        all.auctions.quantile_ms(0.99)
    );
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

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: GeneratorArgs,
    }

    #[test]
    fn each_run_has_its_own_length_and_begins_after_the_last_ones_audit() {
        let parse = |more: &str| {
            let line = format!(
                "generator auction --index 0 --count 2 --seed 1 --out x --coordinators a:1 --rates 1M,2M,3M {more}"
            );
            Line::parse_from(line.split(' ')).args
        };
        let args = parse("--durations 20,300,10 --kill-at 9");
        args.check().unwrap();
        let plans = args.plans(&args.load.dataset(1, 2).unwrap(), Duration::ZERO);
        let times = plans.iter().map(|plan| (plan.unix_start.as_secs(), plan.seconds()));
        assert_eq!(Vec::from_iter(times), [(0, 20.0), (31, 300.0), (342, 10.0)]);
        assert!(parse("--durations 20,300").check().is_err());
        assert!(parse("--durations 20,300,10 --kill-at 10").check().is_err());
    }
}
