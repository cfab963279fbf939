//! Breaks a cluster of real hotshard processes under load, and checks its promises.
//!
//! It knows the store only as users do: by the `hotshard` command and the Redis ports. A scenario
//! file says what cluster to start, what to do to it, and what limits the run's figures must meet.
//! Every reply goes into a history, which must be linearizable whatever the scenario.

mod awake;
mod billing;
mod clients;
mod crew;
mod discount;
mod figures;
mod host;
mod run;
mod scenario;
mod script;
mod stage;
mod summary;

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use hotshard_history::{History, Verdict};
use serde_json::json;

use crate::run::Run;
use crate::scenario::Scenario;
use crate::summary::Summary;

/// Checks hotshard's promises on real processes. Exits with 1 if one is broken.
#[derive(Parser)]
enum Command {
    /// Lists the built-in scenarios.
    List {
        /// Prints only the names, of those that are not long.
        #[arg(long)]
        short: bool,
    },
    /// Starts a cluster for each scenario, breaks it under load and judges the outcome.
    Run(RunArgs),
    /// Loads a running cluster while you break it, reads every key again, and checks the history.
    Record(RecordArgs),
    /// Checks a saved history.
    Check {
        file: PathBuf,
        /// Its run's `host.wall_step_ms`. Keys may expire that much earlier or later.
        #[arg(long, default_value_t = 0)]
        wall_step_ms: u64,
    },
}

#[derive(Args)]
struct RunArgs {
    /// Names or TOML files [default: every built-in scenario that is not long]
    scenarios: Vec<String>,
    /// How often to run each, with rising seeds.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    runs: u64,
    /// Decides the victims and the clients' requests, but not how they interleave.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The `hotshard` binary [default: the one beside this program]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Reports missed timing limits without failing, for a busy or small machine.
    #[arg(long)]
    ignore_timing: bool,
    /// Passes a run whose missed timing limits hold without the host's pauses.
    #[arg(long, conflicts_with = "ignore_timing")]
    excuse_pauses: bool,
    /// Passes over a missed limit that the scenario marks as a known issue.
    #[arg(long, conflicts_with = "ignore_timing")]
    expect_known_issues: bool,
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct RecordArgs {
    /// Each node's Redis address, as host:port. All must be up at the start and at the end.
    #[arg(required = true)]
    nodes: Vec<String>,
    #[arg(long)]
    password_file: Option<PathBuf>,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Takes the load from this scenario, by name or file, such as `heavy`.
    #[arg(long, value_name = "SCENARIO")]
    load: Option<String>,
    /// Writes the history to this file.
    #[arg(long)]
    save: Option<PathBuf>,
    #[arg(long)]
    json: bool,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::List { short } => list(short),
        Command::Run(args) => run(&args),
        Command::Record(args) => record(&args),
        Command::Check { file, wall_step_ms } => check(&file, Duration::from_millis(wall_step_ms)),
    };
    match passed {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn list(short: bool) -> Result<bool> {
    for scenario in Scenario::built_in()? {
        if !short {
            println!("{:<22} {}", scenario.name, scenario.about);
        } else if !scenario.long {
            println!("{}", scenario.name);
        }
    }
    Ok(true)
}

fn run(args: &RunArgs) -> Result<bool> {
    let scenarios: Vec<_> = match args.scenarios.is_empty() {
        true => Scenario::built_in()?.into_iter().filter(|scenario| !scenario.long).collect(),
        false => args.scenarios.iter().map(|name| Scenario::find(name)).collect::<Result<_>>()?,
    };
    let program = args.program.clone().unwrap_or(env::current_exe()?.with_file_name("hotshard"));
    ensure!(program.is_file(), "{program:?} is missing; build it with `cargo build -p hotshard`");
    let mut summaries = Vec::new();
    for scenario in &scenarios {
        let seeds = (0..args.runs).map(|n| args.seed.wrapping_add(n));
        let runs =
            seeds.map(|seed| Run::of_scenario(scenario, &program, seed, !args.ignore_timing));
        let summary = Summary::new(scenario, runs.collect::<Result<_>>()?);
        if args.json {
            eprint!("{summary}")
        } else {
            print!("{summary}")
        }
        summaries.push(summary);
    }
    let is_in_time = |it: &Summary| {
        it.timely
            && (args.excuse_pauses || !it.needs_excuse())
            && (args.expect_known_issues || !it.shows_known_issue())
    };
    let pass = summaries.iter().all(|it| it.correct && (args.ignore_timing || is_in_time(it)));
    if args.json {
        println!("{:#}", json!({ "pass": pass, "scenarios": summaries }));
    }
    Ok(pass)
}

fn record(args: &RecordArgs) -> Result<bool> {
    let resolve = |node: &String| {
        let address = node.to_socket_addrs().ok().and_then(|mut found| found.next());
        address.with_context(|| format!("{node:?} is not a known host and a port"))
    };
    let nodes = args.nodes.iter().map(resolve).collect::<Result<_>>()?;
    let password = args.password_file.as_deref().map(run::read_password).transpose()?;
    let scenario = args.load.as_deref().map(Scenario::find).transpose()?;
    let load = scenario.map(|scenario| scenario.load).unwrap_or_default();
    let (run, log) = Run::against(nodes, password, load, Duration::from_secs(args.seconds));
    if args.json {
        println!("{:#}", json!({ "pass": run.passed(), "run": run }));
    } else {
        println!("{}", if run.passed() { "passed" } else { "FAILED" });
        run.figures.0.iter().for_each(|(name, value)| println!("  {name:<32} {value}"));
        print!("{run}");
    }
    if let Some(file) = &args.save {
        (fs::File::create(file).and_then(|file| log.history.save(file)))
            .with_context(|| format!("cannot write {file:?}"))?;
    }
    Ok(run.passed())
}

fn check(file: &Path, wall_step: Duration) -> Result<bool> {
    let bytes = fs::read(file).with_context(|| format!("cannot read {file:?}"))?;
    let report = run::check(&History::from_bytes(&bytes)?, wall_step);
    println!("{report}");
    Ok(report.verdict() == Verdict::Linearizable)
}
