//! `hotshard bench merge`: makes one report from the generators' files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::results::{Observed, Results};
use crate::check::{Offset, best_reference};
use crate::generator::Part;
use crate::report::{Conditions, Purpose, Raw, Report, Rules, Run};
use crate::units;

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

/// How the stages went that are in no run. There is at least one file.
fn stages(files: &[Results]) -> String {
    let mut times = Vec::from_iter(files.iter().map(|file| file.load_time));
    times.sort();
    let [half, most, all] = [50, 90, 100].map(|it| times[(times.len() * it).div_ceil(100) - 1]);
    let read = files.iter().filter_map(|file| file.read_back);
    let read = read.reduce(|(all, most), (keys, time)| (all + keys, most.max(time)));
    let read = read.map(|(keys, time)| format!(" At the end {keys} were read back in {time:.1?}."));
    format!(
        "The keys were loaded in {all:.1?}. Half of the generators took at most {half:.1?}, and 90% {most:.1?}.{}",
        read.unwrap_or_default()
    )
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
    let (planned, ran) = (plans.len(), files.iter().map(|file| file.runs.len()).max().unwrap_or(0));
    ensure!(ran > 0, "no generator has finished a run");
    for (at, plan) in plans.into_iter().enumerate().take(ran) {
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
        let raw = Raw {
            plan,
            parts,
            generator_kind,
            cpu,
            status,
            repair,
            running_share: 1.0,
            network: None,
        };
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
        (ran < planned).then(|| format!("Only {ran} of the {planned} runs were finished.")),
        (args.lost > 0).then(|| "A lost generator is in none of its run's figures.".to_owned()),
    ];
    let (hardware, notes) = (hardware.into_iter().collect(), notes.into_iter().flatten().collect());
    let conditions = Conditions { target, hardware, notes, ..Conditions::default() };
    Report::new(dataset, conditions, runs)?.deliver(args.json)
}
