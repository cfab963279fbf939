//! Watches the cluster's status and its processes' memory, for figures that clients cannot see.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hotshard_cluster::{Cluster, Role, http_get};
use serde_json::Value;

use crate::clients::Site;
use crate::figures::{Figures, States};

const POLL: Duration = Duration::from_millis(250);
const TOTALS: [&str; 4] = ["moves", "segments_repaired", "segments_cleaned", "pool_bytes"];
/// Each figure is the time for which a count in the status was not zero.
const STATES: [(&str, &str); 2] = [("stale_ms", "shards_stale"), ("short_ms", "under_replicated")];
const COUNTERS: [&str; 12] = [
    "catch_ups",
    "lookups_local",
    "lookups_direct",
    "lookups_owner",
    "invalidations",
    "reshapes",
    "relocations",
    "repaired_bytes",
    "expirations",
    "hedges",
    "lookups_shed",
    "peer_frames",
];

/// Polls `hotshard status` on a thread of its own, because a call can take seconds during a fault.
pub struct Monitor {
    stop: Sender<()>,
    thread: JoinHandle<Watched>,
}

pub struct Watched {
    pub figures: Figures,
    pub states: States,
    pub evictions: Vec<Range<u64>>,
}

impl Monitor {
    pub fn start(cluster: &Cluster, site: Arc<Site>) -> Self {
        let (line, (stop, stopped)) = (cluster.admin_command("status"), mpsc::channel());
        let thread = thread::spawn(move || {
            let (mut figures, mut pooled) = (Figures::default(), None);
            let (mut states, mut since_poll) = (States::new(), 0..site.now());
            let (mut evictions, mut last_answered) = (Vec::new(), 0);
            while stopped.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) {
                let asked = site.now();
                let output = Command::new(&line[0]).args(&line[1..]).arg("--json").output();
                let status = output.ok().and_then(|it| serde_json::from_slice(&it.stdout).ok());
                since_poll = since_poll.end..site.now();
                if let Some(status) = status.filter(|status: &Value| status["leading"] == true) {
                    note(&status, &mut pooled, &mut figures);
                    let count = status["evictions"].as_u64().unwrap_or_default() as usize;
                    evictions.resize(count.max(evictions.len()), last_answered..since_poll.end);
                    last_answered = asked;
                    for (name, count) in STATES {
                        let span = (status[count] != 0).then(|| since_poll.clone());
                        states.entry(name).or_default().extend(span);
                    }
                }
            }
            Watched { figures, states, evictions }
        });
        Self { stop, thread }
    }

    pub fn stop(self) -> Watched {
        drop(self.stop);
        self.thread.join().expect("the monitor does not panic")
    }
}

/// How far behind the ledger says that it is, if there is one and it answers.
pub fn ledger_lag_ms(cluster: &Cluster) -> Option<f64> {
    let metrics = cluster.manifest().of(Role::Ledger).next()?.metrics?;
    let (_, text) = http_get(metrics, "/metrics").ok()?;
    let seconds = text.lines().find_map(|it| it.strip_prefix("hotshard_ledger_lag_seconds "))?;
    Some(seconds.parse::<f64>().ok()? * 1e3)
}

/// A node's counters restart with it, so each figure is the highest sum seen: a lower bound.
fn note(status: &Value, pooled: &mut Option<f64>, figures: &mut Figures) {
    for name in TOTALS {
        figures.raise(name, status[name].as_f64().unwrap_or_default());
    }
    figures.lower("fewest_memory_servers", status["memory_servers"].as_f64().unwrap_or_default());
    let nodes = || status["node_list"].as_array().into_iter().flatten();
    for name in COUNTERS {
        figures.raise(name, nodes().filter_map(|node| node["counters"][name].as_f64()).sum());
    }
    let now = status["shards_pooled"].as_f64().unwrap_or_default();
    let change = now - pooled.replace(now).unwrap_or(now);
    figures.add("shards_turned_pooled", change.max(0.0));
    figures.add("shards_turned_owned", (-change).max(0.0));
}

/// For each role, the resident size of its largest process, once for each sample.
#[derive(Default)]
pub struct Footprints(BTreeMap<Role, Vec<f64>>);

impl Footprints {
    pub fn sample(&mut self, running: impl Iterator<Item = (Role, u32)>) {
        let mut largest = BTreeMap::new();
        for (role, pid) in running {
            let size = largest.entry(role).or_insert(0f64);
            *size = size.max(resident_mib(pid).unwrap_or_default());
        }
        largest.into_iter().for_each(|(role, size)| self.0.entry(role).or_default().push(size));
    }

    /// The first third of a run is left for caches and the pool to fill.
    pub fn report(&self, figures: &mut Figures) {
        for (role, sizes) in self.0.iter().filter(|(_, sizes)| sizes.len() >= 3) {
            let peak = |sizes: &[f64]| sizes.iter().copied().fold(0.0, f64::max);
            let (middle, last) = sizes[sizes.len() / 3..].split_at(sizes.len() / 3);
            figures.raise(&format!("{role}.peak_mib"), peak(sizes));
            figures.raise(&format!("{role}.growth"), peak(last) / peak(middle));
        }
    }
}

fn resident_mib(pid: u32) -> Option<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? / 1024.0)
}
