//! What a scenario file can say.

use std::collections::BTreeMap;
use std::fs;
use std::num::{NonZeroU32, NonZeroUsize};

use anyhow::{Context, Result, ensure};
use hotshard_cluster::Role;
use include_dir::{Dir, include_dir};
use serde::Deserialize;

use crate::clients::{Group, Kind, Workload};

static BUILT_IN: Dir = include_dir!("$CARGO_MANIFEST_DIR/scenarios");

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(skip)]
    pub name: String,
    pub about: String,
    /// It runs only when asked for by name.
    #[serde(default)]
    pub long: bool,
    #[serde(default)]
    pub cluster: Shape,
    #[serde(default)]
    pub load: Workload,
    pub steps: Vec<Step>,
    /// Limits that hold on any machine. Some show that the run exercised what it was meant to.
    #[serde(default)]
    pub require: BTreeMap<String, Limit>,
    /// Limits that hold when every process gets a CPU as soon as it needs one.
    #[serde(default)]
    pub timing: BTreeMap<String, Limit>,
    /// Limits on the median of a figure over all runs. They count as timing.
    #[serde(default)]
    pub median: BTreeMap<String, Limit>,
    /// Those of the `timing` limits that an open bug breaks at times.
    #[serde(default)]
    pub known_issues: BTreeMap<String, KnownIssue>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownIssue {
    /// The bug's page in the repository.
    pub page: String,
    /// A figure above this is more than the bug explains.
    pub up_to: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    pub nodes: usize,
    /// Further nodes in the runner's own process, with rude callers of the library. No step can name them.
    pub embedded_nodes: usize,
    /// Every steward detaches its reader, as it would under a far higher load. It takes two cores.
    pub detached_readers: bool,
    pub memory_servers: usize,
    /// The processes of each role are dealt over this many racks.
    pub racks: Option<NonZeroUsize>,
    pub memory_mib: u64,
    pub node_memory_mib: u64,
    pub shards: u32,
    pub expected_keys: Option<u64>,
    /// Each process gets a network namespace, so that links can be cut. It takes root.
    pub namespaces: bool,
    /// The coordinators' disks can be slowed. It takes a C compiler.
    pub slow_disks: bool,
    /// A ledger follows budgets that more clients spend from, and the run [ends in a power cut](crate::billing).
    /// It takes a C compiler.
    pub ledger: bool,
    /// Processes can run `hotshard-next`, which lies beside the program.
    pub upgrades: bool,
    /// It has secrets and users even on loopback, so that they can be changed.
    pub secured: bool,
    pub flags: BTreeMap<Role, Vec<String>>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: 4,
            embedded_nodes: 0,
            detached_readers: false,
            memory_servers: 4,
            racks: None,
            memory_mib: 512,
            node_memory_mib: 64,
            shards: 32,
            expected_keys: None,
            namespaces: false,
            slow_disks: false,
            ledger: false,
            upgrades: false,
            secured: false,
            flags: BTreeMap::new(),
        }
    }
}

/// Processes, as [`Stage::pick`](crate::stage::Stage::pick) reads them.
pub type Targets = Vec<String>;

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// Milliseconds.
    Wait(u64),
    WaitBetween(u64, u64),
    /// Waits, and gives the requests of that time their own figures, named `name.figure`.
    Measure {
        name: String,
        ms: u64,
    },
    /// SIGKILL.
    Kill(Targets),
    /// SIGSTOP.
    Pause(Targets),
    /// SIGCONT, with all else left broken.
    Resume(Targets),
    /// SIGTERM. `Mend` waits for the process to end.
    Terminate(Targets),
    /// Drops what the first processes send to the second.
    Mute(Targets, Targets),
    /// Drops what the second processes send to the first.
    Deafen(Targets, Targets),
    /// Drops both.
    Cut(Targets, Targets),
    /// Drops only the long packets, both ways.
    Narrow(Targets, Targets),
    /// Adds to each round trip of a node or a memory server, or to each sync of a coordinator.
    Slow {
        on: Targets,
        ms: u64,
    },
    /// Limits these processes' links to a rate, each way. They drop a packet that would wait longer
    /// than `queue_ms`. Their clients are still owed service.
    Throttle {
        on: Targets,
        mbit: NonZeroU32,
        queue_ms: u64,
    },
    /// Makes the network between all processes a real one. Their clients are still owed service.
    Noise(Noise),
    /// Has these processes share so few cores. Their clients are still owed service.
    Crowd {
        on: Targets,
        cores: NonZeroUsize,
    },
    /// Leaves each of their threads a seventieth of one core. Mending that takes root.
    Starve(Targets),
    /// These nodes' clients expect service again from now on, although a fault has touched them.
    Expect(Targets),
    /// Drops a share of the packets between these processes, and repeats a share. Their clients are
    /// still owed service.
    Spoil {
        on: Targets,
        lose_percent: u8,
        repeat_percent: u8,
    },
    /// Copies a dead coordinator's folder, puts that copy back, or empties the folder.
    SaveDisk(Targets),
    RestoreDisk(Targets),
    WipeDisk(Targets),
    /// Restarts these processes with a release, in turn and in good order.
    Roll {
        on: Targets,
        to: crate::stage::Release,
    },
    /// `upgrade --finalize`, which must work, or must name the processes that are behind.
    Finalize,
    FailToFinalize,
    /// Restarts each of these with the old release, which must be refused, and then with the new one.
    FailToRollBack(Targets),
    /// Replaces the secrets and the Redis password in every process.
    Rotate,
    /// Heals the network, resumes what is paused and restarts what is dead.
    Mend,
    /// Waits until every process is back and repair is done.
    Settle,
    /// Runs more clients for a while.
    Burst {
        kind: Kind,
        group: Group,
        ms: u64,
    },
    /// Puts new keys until the pool has refused them for some seconds.
    Fill,
    /// Deletes those keys, and waits until a put is taken again.
    Unfill,
    Repeat {
        times: u32,
        steps: Vec<Step>,
    },
    /// Runs lists of steps, drawn at random, until the time is up.
    Draw {
        seconds: u64,
        from: Vec<Vec<Step>>,
    },
}

impl Step {
    fn shapes_links(&self) -> bool {
        match self {
            Self::Repeat { steps, .. } => steps.iter().any(Self::shapes_links),
            Self::Draw { from, .. } => from.iter().flatten().any(Self::shapes_links),
            _ => matches!(self, Self::Slow { .. } | Self::Throttle { .. } | Self::Noise(_)),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Noise {
    /// The median, and the 99th percentile.
    pub round_trip_ms: u64,
    pub p99_ms: u64,
    /// Of the packets, each way.
    pub loss_percent: f64,
    /// Of each process's time, 5 to 30 ms at once. Each pause ends with SIGCONT, which also ends a `Pause`.
    pub pause_percent: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limit {
    pub min: Option<f64>,
    pub max: Option<f64>,
}

impl Limit {
    /// What is wrong with a figure. One that was not measured is wrong too.
    pub fn complaint(self, name: &str, value: Option<f64>) -> Option<String> {
        let Some(value) = value else { return Some(format!("{name} was not measured")) };
        let low = self.min.filter(|min| value < *min).map(|min| format!("below {min}"));
        let high = self.max.filter(|max| value > *max).map(|max| format!("above {max}"));
        low.or(high).map(|fault| format!("{name} is {value}, {fault}"))
    }
}

impl Scenario {
    /// Whether a step gives links a delay or a rate, which the kernel's bridge cannot.
    pub fn shapes_links(&self) -> bool {
        self.steps.iter().any(Step::shapes_links)
    }

    pub fn built_in() -> Result<Vec<Self>> {
        let read = |file: &include_dir::File| {
            let name = file.path().with_extension("").display().to_string();
            Self::parse(&name, str::from_utf8(file.contents())?)
        };
        BUILT_IN.files().map(read).collect()
    }

    /// A built-in scenario, or else the one in the file of that name.
    pub fn find(name: &str) -> Result<Self> {
        if let Some(scenario) = Self::built_in()?.into_iter().find(|it| it.name == name) {
            return Ok(scenario);
        }
        let text = fs::read_to_string(name)
            .with_context(|| format!("{name:?} is neither a built-in scenario nor a file"))?;
        Self::parse(name, &text)
    }

    fn parse(name: &str, text: &str) -> Result<Self> {
        let scenario: Self =
            toml::from_str(text).with_context(|| format!("bad scenario {name:?}"))?;
        for figure in scenario.known_issues.keys() {
            ensure!(
                scenario.timing.contains_key(figure),
                "bad scenario {name:?}: {figure} has a known issue, but no limit under `timing`"
            );
        }
        Ok(Self { name: name.to_owned(), ..scenario })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn every_known_issue_has_its_page() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        for scenario in Scenario::built_in().unwrap() {
            for KnownIssue { page, .. } in scenario.known_issues.values() {
                assert!(root.join(page).is_file(), "{} names {page}", scenario.name);
            }
        }
    }

    #[test]
    fn only_a_limit_on_time_can_have_a_known_issue() {
        let parses = |table| {
            let text =
                "about = ''\nsteps = []\nknown_issues.unknown = { page = 'bug.md', up_to = 1 }";
            Scenario::parse("", &format!("{text}\n{table}.unknown.max = 0")).is_ok()
        };
        assert_eq!(["timing", "require", "median"].map(parses), [true, false, false]);
    }
}
