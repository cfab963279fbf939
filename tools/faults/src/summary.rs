//! The verdict on a scenario over all its runs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::discount::Misses;
use crate::run::Run;
use crate::scenario::Scenario;

const ALWAYS_SHOWN: [&str; 6] = [
    "operations",
    "longest_request_ms",
    "host.withheld_ms",
    "host.longest_pause_ms",
    "host.others_share",
    "host.wall_step_ms",
];

#[derive(Debug, Serialize)]
pub struct Summary {
    pub name: String,
    /// No run had a failure.
    pub correct: bool,
    /// No run and no median missed a timing limit, but for misses that are excused or expected.
    pub timely: bool,
    pub medians: Misses,
    /// The figures that the scenario sets limits on.
    pub figures: BTreeMap<String, Spread>,
    pub runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub least: f64,
    /// Of an even number, the higher of the middle two.
    pub median: f64,
    pub most: f64,
}

impl Spread {
    fn of(values: impl Iterator<Item = Option<f64>>) -> Option<Self> {
        let mut values: Vec<_> = values.flatten().collect();
        values.sort_by(f64::total_cmp);
        let (least, most) = (*values.first()?, *values.last()?);
        Some(Self { least, median: values[values.len() / 2], most })
    }
}

impl Summary {
    pub fn new(scenario: &Scenario, runs: Vec<Run>) -> Self {
        let limited = [&scenario.require, &scenario.timing, &scenario.median];
        let limited = limited.into_iter().flat_map(|limits| limits.keys().map(String::as_str));
        let names: BTreeSet<_> = limited.chain(ALWAYS_SHOWN).collect();
        let spread = |name: &str| {
            Some((name.to_owned(), Spread::of(runs.iter().map(|run| run.figures.get(name)))?))
        };
        let figures: BTreeMap<_, _> = names.into_iter().filter_map(spread).collect();
        let mut medians = Misses::default();
        for (name, limit) in &scenario.median {
            let discounted = Spread::of(runs.iter().map(|run| run.discounted(name)));
            let values = [figures.get(name).copied(), discounted].map(|it| Some(it?.median));
            medians.judge(&format!("the median of {name}"), *limit, values, None);
        }
        Self {
            name: scenario.name.clone(),
            correct: runs.iter().all(|run| run.failures.is_empty()),
            timely: medians.late.is_empty() && runs.iter().all(|run| run.timing.late.is_empty()),
            medians,
            figures,
            runs,
        }
    }

    /// Whether a limit holds only without the host's pauses.
    pub fn needs_excuse(&self) -> bool {
        self.misses().any(|it| !it.excused.is_empty())
    }

    pub fn shows_known_issue(&self) -> bool {
        self.misses().any(|it| !it.expected.is_empty())
    }

    fn misses(&self) -> impl Iterator<Item = &Misses> {
        self.runs.iter().map(|run| &run.timing).chain([&self.medians])
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match (self.correct, self.timely) {
            (false, _) => "FAILED",
            (true, false) => "correct, but LATE",
            (true, true) if self.shows_known_issue() => "correct, but late by a KNOWN ISSUE",
            (true, true) if self.needs_excuse() => "correct, and late only by the HOST",
            (true, true) => "passed",
        };
        writeln!(f, "{}: {verdict}", self.name)?;
        for (name, Spread { least, median, most }) in &self.figures {
            match self.runs.len() {
                1 => writeln!(f, "  {name:<32} {median}")?,
                _ => writeln!(f, "  {name:<32} {median} ({least} to {most})")?,
            }
        }
        self.medians.fmt(f)?;
        self.runs
            .iter()
            .try_for_each(|run| if run.passed() { run.timing.fmt(f) } else { run.fmt(f) })
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  seed {}, started at {:.3}", self.seed, self.started)?;
        self.folder.iter().try_for_each(|folder| writeln!(f, "  logs in {}", folder.display()))?;
        self.events.iter().try_for_each(|(at, what)| writeln!(f, "  {at:9.3} s {what}"))?;
        self.failures.iter().try_for_each(|failure| writeln!(f, "  failed: {failure}"))?;
        self.timing.fmt(f)
    }
}

impl fmt::Display for Misses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.late.iter().try_for_each(|miss| writeln!(f, "  late: {miss}"))?;
        self.expected.iter().try_for_each(|miss| writeln!(f, "  known issue: {miss}"))?;
        self.excused.iter().try_for_each(|miss| writeln!(f, "  excused: {miss}"))
    }
}
