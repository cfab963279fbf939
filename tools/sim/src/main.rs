//! The simulator's command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use anstream::println;
use clap::Parser;
use hotshard_sim::{Findings, Links, Plan, SECOND, Sizes, Theme, run, search, shrink};

/// Runs simulated hotshard clusters under faults, one for each seed.
#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(default_value_t = 0)]
    first: u64,
    /// How many seeds to run
    #[arg(short = 'n', long, default_value_t = 1)]
    count: usize,
    /// Skip the seeds of other themes
    #[arg(long)]
    theme: Option<Theme>,
    /// Also damage the logs in one memory server, or for some seeds in all, and litter new segments
    #[arg(long)]
    damage: bool,
    /// Also flip bits in the tables
    #[arg(long)]
    damage_tables: bool,
    /// Stop the clocks too in half or all of the pauses
    #[arg(long)]
    freeze: bool,
    /// Also make a server, a node or a disk slow for a while
    #[arg(long)]
    slow: bool,
    /// Also use fields that expire, budgets in fields, and caps
    #[arg(long)]
    campaigns: bool,
    /// Have nodes detach their readers, as they do under a far higher load
    #[arg(long)]
    detach: bool,
    /// Also change hashes that are long enough to be logged as patches
    #[arg(long)]
    large_hashes: bool,
    /// Also run a ledger, and check its feed
    #[arg(long)]
    ledger: bool,
    /// Draw small and full pools, two servers, long tails and large tables
    #[arg(long, conflicts_with = "theme")]
    scarce: bool,
    /// Put the hosts in racks, and lose whole ones
    #[arg(long, conflicts_with = "scarce")]
    racks: bool,
    /// Make no fault, and fail if the store takes these links for one. Prints what the clients got
    #[arg(long, conflicts_with_all = ["theme", "scarce", "racks"])]
    links: Option<Links>,
    #[command(flatten)]
    sizes: Sizes,
    /// Put the cloud network's jitter, loss and pauses under the plan
    #[arg(long)]
    noise: bool,
    /// How many seeds to run at once [default: one for each core]
    #[arg(short = 'j', long)]
    threads: Option<NonZeroUsize>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value = "10")]
    most_failures: NonZeroUsize,
    /// Print the plan and every step of one seed
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// First drop the faults that one seed's failure does not need
    #[arg(long, conflicts_with = "count")]
    shrink: bool,
    /// Print how often each path was reached
    #[arg(long)]
    tally: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let threads = args.threads.or(std::thread::available_parallelism().ok());
    let wanted = |seed: &u64| args.theme.is_none_or(|theme| Theme::of(*seed) == theme);
    let (seeds, start) = ((args.first..=u64::MAX).filter(wanted).take(args.count), Instant::now());
    let findings =
        search(seeds, threads.map_or(1, usize::from), args.most_failures.get(), |seed| {
            let plan = match args.links {
                Some(links) => Plan::with_links(links, args.sizes, seed),
                None if args.scarce => Plan::scarce(seed),
                None => Plan::random(seed),
            };
            let plan = if args.noise { plan.with_noise() } else { plan };
            let plan = if args.racks { plan.with_racks() } else { plan };
            let plan = if args.campaigns { plan.with_campaigns() } else { plan };
            let plan = if args.detach { plan.with_detached_readers() } else { plan };
            let plan = if args.large_hashes { plan.with_large_hashes() } else { plan };
            let plan = if args.ledger { plan.with_ledger() } else { plan };
            let plan = if args.freeze { plan.with_freezes() } else { plan };
            let plan = if args.slow { plan.with_slowness() } else { plan };
            let plan = if args.damage { plan.with_damaged_logs() } else { plan };
            let plan = if args.damage_tables { plan.with_damaged_tables() } else { plan };
            let plan = if args.shrink { shrink(plan) } else { plan };
            let kind = args.links.map_or(format!("{:?}", Theme::of(seed)), |it| format!("{it:?}"));
            if args.trace || args.shrink {
                println!("{kind}\n{:?}\n{:?}", plan.setup, plan.load);
                plan.prologue.iter().for_each(|fault| println!("{fault:?}"));
                plan.scenes.iter().for_each(|scene| println!("{scene:?}"));
                plan.cuts.iter().for_each(|cuts| println!("{cuts:?}"));
            }
            let report = run(&plan, args.trace);
            if let Some(failure) = &report.failure {
                println!("seed {seed} ({kind}) failed: {failure}");
            }
            report
        });

    let Findings { seeds, failures, tally } = findings;
    for (name, count) in tally.counts.iter().filter(|_| args.tally) {
        println!("{count:>14} {name}");
    }
    if args.links.is_some() {
        println!("{}", tally.figures);
    }
    println!(
        "{} of {seeds} seeds failed: {} operations and {} events in {} simulated s, in {:.1} s",
        failures.len(),
        tally.operations,
        tally.events,
        tally.simulated / SECOND,
        start.elapsed().as_secs_f64(),
    );
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
