//! `hotshard demo`: the auction workload on a cluster that fits this machine, a line a second.

use std::collections::BTreeMap;
use std::io::{Write, stdout};

use anyhow::Result;
use clap::Parser;

use crate::args::Bench;
use crate::generator::{Plan, TICKS_PER_SECOND, Tick};
use crate::local::Sitting;
use crate::machine;
use crate::report::{Purpose, Run};
use crate::traffic::Workload;
use crate::units::Count;

const SECONDS: u32 = 20;
const WARM_UP: u32 = 1;
/// The first rate is halved at most this often.
const HALVINGS: u32 = 4;

const SLOW: &str = "Unless a note above names a process that died, this machine is too slow or \
                    too busy for the limits, which assume a free core for each thread.";

/// The arguments of `hotshard demo`.
#[derive(Debug, clap::Args)]
pub struct DemoArgs {
    /// Print the report as one JSON object, and the lines on standard error
    #[arg(long)]
    json: bool,
}

/// The `bench` arguments for a machine. The rate is the first to try, and leaves a fast one half idle.
fn sized(cpus: u32, memory: u64) -> String {
    let servers = if cpus >= 12 { 3 } else { 2 };
    let nodes = (cpus.saturating_sub(servers + 1) / 2).clamp(2, 10);
    let has_own_cores = cpus >= 2 * nodes + servers;
    let rate = if has_own_cores { 100_000 * nodes } else { 10_000 * cpus };
    // A key takes about 1.5 KB of pool, and the demo a quarter of the free memory at most.
    let keys = (u64::from(cpus) * 125_000).min(memory / 6000).clamp(20_000, 4_000_000);
    format!(
        "auction --nodes {nodes} --memory-servers {servers} --keys {keys} --rate {rate} \
         --duration {SECONDS} --warm-up {WARM_UP} --probe-duration 2"
    )
}

/// Starts a cluster, runs the auction workload through two shifts, and prints the verdict.
pub fn demo(args: DemoArgs) -> Result<()> {
    let line = sized(machine::cpus()?.len() as u32, machine::available_memory()?);
    let bench = Bench::try_parse_from(["bench"].into_iter().chain(line.split(' ')))?;
    let mut sitting = Sitting::begin(&bench)?;
    let rate = carried(bench.load.rate, |rate| {
        let run = sitting.run(rate, Purpose::Probe, None)?;
        eprintln!("Tried {} lookups/s: the p99 was {:.2} ms.", Count(rate), run.p99_ms);
        Ok((!run.pass && run.wrong_answers == 0).then_some(run.p99_ms))
    })?;
    let Bench { shape, load, .. } = &bench;
    eprintln!(
        "This is `hotshard bench auction --nodes {} --memory-servers {} --keys {} --rate {rate} \
         --duration {SECONDS}`.",
        shape.nodes, shape.memory_servers, load.keys
    );
    let measured = WARM_UP * TICKS_PER_SECOND..(WARM_UP + SECONDS) * TICKS_PER_SECOND;
    let mut ticker = Ticker {
        shifts: Plan::shifts(&Workload::find("auction", 0)?, &measured),
        generators: bench.shape.nodes,
        seconds: BTreeMap::new(),
        out: if args.json { Box::new(std::io::stderr()) } else { Box::new(stdout()) },
    };
    ticker.line("second  lookups/s  updates/s   p50 ms   p99 ms  update p99  hot from copies");
    sitting.run(rate, Purpose::Full, Some(&mut |at, tick| ticker.take(at, tick)))?;
    ticker.line("");
    let report = sitting.report()?;
    let delivered = report.deliver(args.json);
    ticker.line(&format!("\n{}", meaning(&report.headline)));
    delivered
}

/// The first rate that is in time, halving from `first`. `lateness` gives the p99 of one that is not.
/// If none is, it takes the least late, since a host that is busy with other work is late at any rate.
fn carried(first: f64, mut lateness: impl FnMut(f64) -> Result<Option<f64>>) -> Result<f64> {
    let (mut best, mut least) = (first, f64::INFINITY);
    for rate in (0..=HALVINGS).map(|halvings| (first / f64::from(1 << halvings)).round()) {
        let Some(p99) = lateness(rate)? else { return Ok(rate) };
        if p99 <= least {
            (best, least) = (rate, p99);
        }
    }
    Ok(best)
}

/// What the verdict says about the store, and what only about the machine.
fn meaning(run: &Run) -> String {
    let failed = run.failed_auctions + run.failed_updates;
    match (run.wrong_answers, run.pass, failed) {
        (0, true, _) => "Every answer was right, and they came in time.".to_owned(),
        (0, false, 0) => format!("Every answer was right, but too many were late. {SLOW}"),
        (0, false, _) => format!("No answer was wrong, but {failed} requests got none. {SLOW}"),
        (wrong, ..) => {
            format!("{wrong} answers were WRONG. That is a fault in the store, on any machine.")
        }
    }
}

/// Prints a second when every generator has sent all of it.
struct Ticker {
    shifts: Vec<u32>,
    generators: u32,
    seconds: BTreeMap<u32, Vec<Tick>>,
    out: Box<dyn Write>,
}

impl Ticker {
    fn take(&mut self, at: u32, tick: Tick) {
        let second = at / TICKS_PER_SECOND;
        let ticks = self.seconds.entry(second).or_default();
        ticks.push(tick);
        let whole = ticks.len() as u32 == self.generators * TICKS_PER_SECOND;
        if !whole || !(WARM_UP..WARM_UP + SECONDS).contains(&second) {
            return;
        }
        let all = Tick::merged(ticks.iter());
        let shifted = self.shifts.iter().any(|shift| shift / TICKS_PER_SECOND == second);
        self.line(&format!(
            "{:>6} {:>10} {:>10} {:>8.3} {:>8.3} {:>11.3} {:>15.0}%{}",
            second - WARM_UP + 1,
            Count(all.lookups_answered as f64),
            Count(all.updates_acknowledged as f64),
            all.auctions.quantile_ms(0.5),
            all.auctions.quantile_ms(0.99),
            all.updates.quantile_ms(0.99),
            100.0 * all.hot_features_local as f64 / all.hot_features.max(1) as f64,
            if shifted { "  <- new hot set" } else { "" },
        ));
    }

    fn line(&mut self, text: &str) {
        // If the reader has gone, printing the report says so.
        let _ = writeln!(self.out, "{text}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slower_machine_gets_a_lower_rate() {
        let rate = |most: f64| carried(1e6, |rate| Ok((rate > most).then_some(2000.0))).unwrap();
        assert_eq!([2e6, 3e5, 0.0].map(rate), [1e6, 2.5e5, 62_500.0]);
    }

    #[test]
    fn a_busy_machine_keeps_the_rate_at_which_it_did_best() {
        let mut p99s = [22.0, 6.8, 14.6, 10.6, 8.1].into_iter();
        assert_eq!(carried(1e6, |_| Ok(p99s.next())).unwrap(), 5e5);
    }

    #[test]
    fn a_wrong_answer_is_told_apart_from_a_slow_machine() {
        let slow = crate::report::tests::run("auction", 2e5, 30..430, Purpose::Full);
        assert!(meaning(&slow).starts_with("Every answer was right, but"));
        let wrong = meaning(&Run { wrong_answers: 3, ..slow });
        assert!(wrong.starts_with("3 answers were WRONG") && !wrong.contains("slow"));
    }

    #[test]
    fn it_fits_small_and_large_machines() {
        assert!(sized(2, 1 << 30).contains("--nodes 2 --memory-servers 2 --keys 178956"));
        assert!(sized(32, 1 << 36).contains("--nodes 10 --memory-servers 3 --keys 4000000"));
    }
}
