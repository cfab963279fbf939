//! What a benchmark found: one JSON object, or the same in lines.

mod costs;
mod incidents;
mod network;
mod run;
mod text;
mod timeline;

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use hotshard_control::Status;
use serde::{Deserialize, Serialize};

use crate::generator::{Dataset, Part, Plan};
use crate::limits::CORES_PER_BIDDER;
use crate::observer::Repairing;
use crate::traffic::Workload;
pub use network::{NetworkFigures, Reactions};
pub use run::{Purpose, Run};
pub use timeline::Point;

/// How the note begins that says where the logs were kept.
pub const SOMETHING_WRONG: &str = "Something went wrong";
pub const FORMAT: u32 = 2;

/// All that was gathered in one run.
pub struct Raw {
    pub plan: Plan,
    pub parts: Vec<Part>,
    /// What a generator's process is called in the account of CPU time.
    pub generator_kind: &'static str,
    /// CPU seconds of the other processes in the measured ticks, by kind.
    pub cpu: BTreeMap<String, f64>,
    /// The coordinators' view at the start and the end of the measured ticks.
    pub status: Option<[Status; 2]>,
    /// After a kill.
    pub repair: Vec<Repairing>,
    /// The share of the time for which a slowed node was let run.
    pub running_share: f64,
    pub network: Option<NetworkFigures>,
}

/// How runs are judged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rules {
    pub waive_update_limit: bool,
    /// The generators shared no ledger, so the order of their events is checked.
    pub separate_machines: bool,
}

/// What was measured on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    /// The store and the way to it, in words.
    pub target: String,
    pub hardware: Vec<String>,
    /// The emulated network, in words.
    pub emulated_network: Option<String>,
    /// What that did while the keys were loaded.
    pub network_in_load: Option<NetworkFigures>,
    /// The CPUs that all processes were confined to.
    pub cores: Option<usize>,
    /// Whether each process had CPUs of its own.
    pub pinned: bool,
    /// The settings of servers that the benchmark started.
    pub settings: BTreeMap<String, serde_json::Value>,
    /// Whatever a reader must know before comparing the figures.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub format: u32,
    pub workload: Workload,
    pub keys: u32,
    pub seed: u64,
    pub generators: u32,
    #[serde(flatten)]
    pub conditions: Conditions,
    /// The fastest full-length run that passed, or else the slowest that ran. Its wrong answers are
    /// those of all runs.
    #[serde(flatten)]
    pub headline: Run,
    /// Every run, in order.
    pub runs: Vec<Run>,
}

impl Report {
    pub fn new(dataset: Dataset, mut conditions: Conditions, runs: Vec<Run>) -> Result<Self> {
        let by_rate = |a: &&Run, b: &&Run| a.rate.total_cmp(&b.rate);
        let full = runs.iter().filter(|run| run.purpose != Purpose::Probe);
        let best = full.clone().filter(|run| run.pass).max_by(by_rate);
        let headline = best.or_else(|| full.min_by(by_rate)).or(runs.last());
        let mut headline = headline.context("there was no run")?.clone();
        let wrong_answers = runs.iter().map(|run| run.wrong_answers).sum();
        if wrong_answers > headline.wrong_answers {
            headline.failures.push("wrong answers in another run".to_owned());
            (headline.pass, headline.wrong_answers) = (false, wrong_answers);
        }
        conditions.notes.extend(shortfalls(&dataset, &headline));
        let Dataset { workload, keys, seed, generators, .. } = dataset;
        Ok(Self { format: FORMAT, workload, keys, seed, generators, conditions, headline, runs })
    }

    /// Prints it, and fails if any answer was wrong.
    pub fn deliver(&self, json: bool) -> Result<()> {
        let text = if json { serde_json::to_string(self)? } else { self.to_string() };
        writeln!(std::io::stdout(), "{text}")?;
        self.check_answers()
    }

    /// Prints only the wrong answers, and the notes if something went wrong.
    pub fn deliver_faults(&self) -> Result<()> {
        let examples = self.runs.iter().flat_map(|run| &run.wrong_examples);
        let notes = &self.conditions.notes;
        let broken = notes.iter().any(|note| note.starts_with(SOMETHING_WRONG));
        examples.chain(notes.iter().filter(|_| broken)).for_each(|line| eprintln!("{line}"));
        self.check_answers()
    }

    pub fn check_answers(&self) -> Result<()> {
        let wrong = self.headline.wrong_answers;
        ensure!(wrong == 0, "{wrong} answers were wrong");
        Ok(())
    }
}

/// The ways in which a run is too light to give a headline figure.
fn shortfalls(dataset: &Dataset, run: &Run) -> Option<String> {
    let updates = dataset.workload.updates_per_lookup > 0.0;
    let lacks = [
        (dataset.keys < 20_000_000, "under 20M keys"),
        (run.seconds < 40.0, "under 40 s"),
        (run.cpu.cores_per_bidder > CORES_PER_BIDDER.into(), "over 2 cores for each bidder"),
        (run.pool.as_ref().is_some_and(|pool| pool.used_share < 0.6), "pool under 60% full"),
        (run.pool.as_ref().is_some_and(|pool| updates && !pool.cleaner_at_work), "cleaner idle"),
    ];
    let lacks: Vec<_> = lacks.iter().filter(|lack| lack.0).map(|lack| lack.1).collect();
    (!lacks.is_empty()).then(|| format!("Too light for a headline figure: {}.", lacks.join(", ")))
}

/// `part / whole`, rounded for reading, or zero if there is no whole.
fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { (part / whole * 1e6).round() / 1e6 } else { 0.0 }
}

/// The share that `part` is of `whole`, if there is any.
fn share(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| ratio(part as f64, whole as f64))
}

#[cfg(test)]
pub mod tests;
