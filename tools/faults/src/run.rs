//! One run, from an empty cluster to a verdict.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use hotshard_cluster::Role;
use hotshard_history::{History, Options, Report, Verdict};
use serde::Serialize;

use crate::billing::Billing;
use crate::clients::{self, Clients, Log, Site, Workload};
use crate::discount::{Misses, Pauses};
use crate::figures::{Figures, Timeline};
use crate::host::Watch;
use crate::scenario::{KnownIssue, Limit, Scenario};
use crate::script::Script;
use crate::stage::credentials::FIRST_PASSWORD;
use crate::stage::{Monitor, Stage};

const NONE: Limit = Limit { min: None, max: Some(0.0) };
/// Limits that every scenario has, unless it gives the figure another.
const REQUIRE: [(&str, Limit); 3] = [
    ("served", Limit { min: Some(1000.0), max: None }),
    ("data_loss", NONE),
    ("out_of_memory", NONE),
];
const TIMING: [(&str, Limit); 2] =
    [("longest_request_ms", Limit { min: None, max: Some(2000.0) }), ("unanswered", NONE)];

/// A sweep that takes longer is listed among the events.
const STALL: u64 = 250_000_000;

#[derive(Debug, Default, Serialize)]
pub struct Run {
    pub seed: u64,
    /// Wrong answers, crashes, a cluster that stays broken, and missed `require` limits.
    pub failures: Vec<String>,
    #[serde(flatten)]
    pub timing: Misses,
    pub figures: Figures,
    /// The figures without the host's pauses, if the host was watched.
    pub discounted: Option<Figures>,
    /// Each with its time in seconds after `started`, which is in seconds since 1970.
    pub events: Vec<(f64, String)>,
    pub started: f64,
    /// Keys expire by the wall clock, so the check allows for its step.
    #[serde(skip)]
    wall_step: Duration,
    /// Where the logs and the history of a run that did not pass are kept.
    pub folder: Option<PathBuf>,
}

impl Run {
    /// An error means that the runner could not do its own part.
    pub fn of_scenario(
        scenario: &Scenario,
        program: &Path,
        seed: u64,
        timed: bool,
    ) -> Result<Self> {
        let watch = timed.then(Watch::start).transpose().context("cannot watch the host")?;
        let folder = tempfile::Builder::new().prefix("hotshard-faults-").tempdir()?;
        let mut run = Self { seed, ..Self::default() };
        // The thread may move to a private network.
        let play = || run.play(scenario, program, folder.path(), watch);
        let played = thread::scope(|scope| scope.spawn(play).join().expect("no step panics"));
        let log = played.unwrap_or_else(|error| {
            run.failures.push(format!("{error:#}"));
            Log::default()
        });
        run.judge(&log, &scenario.require, &scenario.timing, &scenario.known_issues);
        if !run.passed() {
            log.history.save(File::create(folder.path().join("history"))?)?;
            run.folder = Some(folder.keep());
        }
        Ok(run)
    }

    /// Records against a cluster that something else runs and breaks.
    pub fn against(
        nodes: Vec<SocketAddr>,
        password: Option<String>,
        workload: Workload,
        time: Duration,
    ) -> (Self, Log) {
        let (mut run, mut log) = (Self::default(), Log::default());
        let site = run.site(nodes, password, workload);
        let done = clients::prepare(&site, &mut log).and_then(|()| {
            let clients = Clients::start(&site);
            thread::sleep(time);
            log.merge(clients.stop());
            clients::audit(&site, &mut log)
        });
        run.failures.extend(done.err().map(|error| format!("{error:#}")));
        run.measure(&site, &log, Timeline::default());
        // Which nodes were up is not known here, so no timing can be judged.
        run.judge(
            &log,
            &BTreeMap::new(),
            &TIMING.map(|(it, _)| (it.into(), Limit::default())).into(),
            &BTreeMap::new(),
        );
        (run, log)
    }

    pub fn passed(&self) -> bool {
        self.failures.is_empty() && self.timing.late.is_empty() && self.timing.expected.is_empty()
    }

    pub fn discounted(&self, name: &str) -> Option<f64> {
        self.discounted.as_ref().unwrap_or(&self.figures).get(name)
    }

    fn site(
        &mut self,
        nodes: Vec<SocketAddr>,
        password: Option<String>,
        workload: Workload,
    ) -> Arc<Site> {
        self.started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        Site::new(nodes, password, workload, self.seed)
    }

    fn play(
        &mut self,
        scenario: &Scenario,
        program: &Path,
        folder: &Path,
        watch: Option<Watch>,
    ) -> Result<Log> {
        let stage = Stage::start(program, folder, scenario)?;
        let manifest = stage.cluster.manifest();
        let nodes = manifest.processes.iter().filter_map(|process| process.redis).collect();
        let password = manifest.password_file.as_deref().map(read_password).transpose()?;
        let password = scenario.cluster.secured.then(|| FIRST_PASSWORD.to_owned()).or(password);
        let site = self.site(nodes, password, scenario.load.clone());
        let monitor = Monitor::start(&stage.cluster, site.clone());
        let mut script = Script::new(stage, site.clone(), self.seed);

        // After a failed step, what was recorded until then is still checked.
        let done = clients::prepare(&site, &mut script.log).and_then(|()| {
            let billing = scenario.cluster.ledger.then(|| Billing::start(&site)).transpose()?;
            let clients = Clients::start(&site);
            let (stage, shape) = (&mut script.stage, &scenario.cluster);
            let embedded = clients::Embedded::start(&site, stage.cluster.manifest(), shape)?;
            stage.embedded_nodes = shape.embedded_nodes;
            let done = script.run(&scenario.steps);
            script.log.merge(clients.stop());
            script.log.merge(embedded.stop());
            script.stage.embedded_nodes = 0;
            script.figures.add("library_served", script.log.library_served as f64);
            done?;
            clients::audit(&site, &mut script.log)?;
            script.stage.check_alive()?;
            billing.map_or(Ok(()), |billing| billing.audit(&mut script.stage, &mut script.figures))
        });
        self.failures.extend(done.err().map(|error| format!("{error:#}")));
        if let Ok(status) = script.stage.cluster.status() {
            fs::write(folder.join("status.json"), format!("{status:#}"))?;
        }
        self.figures = script.figures;
        if scenario.cluster.detached_readers {
            for node in script.stage.cluster.manifest().of(Role::Node) {
                let detachments =
                    fs::read_to_string(&node.log)?.matches("is_detached=true").count();
                self.figures.add("detachments", detachments as f64);
            }
        }
        let watched = monitor.stop();
        self.figures.0.extend(watched.figures.0);
        script.timeline.states = watched.states;
        script.timeline.evictions = watched.evictions;
        script.footprints.report(&mut self.figures);
        drop(script.stage);
        if let Some(watch) = watch {
            let (pauses, others_share) = watch.stop()?;
            let pauses = pauses.iter().map(|it| site.time_of(it.start)..site.time_of(it.end));
            let pauses = Pauses::new(pauses.collect());
            self.discounted = Some(pauses.discount(&script.log, &script.timeline, &self.figures));
            pauses.report(&mut self.figures);
            self.figures.add("host.others_share", others_share);
        }
        self.measure(&site, &script.log, script.timeline);
        Ok(script.log)
    }

    fn measure(&mut self, site: &Site, log: &Log, mut timeline: Timeline) {
        self.wall_step = site.wall_step();
        self.figures.add("host.wall_step_ms", self.wall_step.as_millis() as f64);
        self.figures.measure(log, &timeline);
        for sweep in log.sweeps.iter().filter(|sweep| sweep.end - sweep.call > STALL) {
            let (node, ms) = (sweep.node, (sweep.end - sweep.call) / 1_000_000);
            timeline
                .events
                .push((sweep.call, format!("node-{node} took {ms} ms to reach every shard")));
        }
        let longest = log.batches.iter().max_by_key(|batch| batch.end - batch.call);
        if let Some(batch) = longest.filter(|batch| batch.end - batch.call > STALL) {
            let (kind, node, ms) = (batch.kind, batch.node, (batch.end - batch.call) / 1_000_000);
            let what = format!("{kind:?} made the longest request, of {ms} ms, at node-{node}");
            timeline.events.push((batch.call, what));
        }
        timeline.note_refusals(log);
        timeline.events.sort();
        let in_seconds = |(at, what): (u64, _)| ((at / 1_000_000) as f64 / 1e3, what);
        self.events = timeline.events.into_iter().map(in_seconds).collect();
    }

    fn judge(
        &mut self,
        log: &Log,
        require: &BTreeMap<String, Limit>,
        timing: &BTreeMap<String, Limit>,
        known_issues: &BTreeMap<String, KnownIssue>,
    ) {
        let report = check(&log.history, self.wall_step);
        for figures in self.discounted.iter_mut().chain([&mut self.figures]) {
            figures.add("operations", report.operations as f64);
            figures.add("keys", report.keys as f64);
            figures.add("keys_wrong", report.violations.len() as f64);
        }
        if report.verdict() != Verdict::Linearizable {
            self.failures.push(report.to_string());
        }
        self.failures.extend(log.complaints.iter().cloned());
        for (name, limit) in limits(&REQUIRE, require) {
            self.failures.extend(limit.complaint(name, self.figures.get(name)));
        }
        for (name, limit) in limits(&TIMING, timing) {
            let values = [self.figures.get(name), self.discounted(name)];
            self.timing.judge(name, limit, values, known_issues.get(name));
        }
    }
}

fn limits<'a>(
    usual: &[(&'a str, Limit)],
    own: &'a BTreeMap<String, Limit>,
) -> BTreeMap<&'a str, Limit> {
    let own = own.iter().map(|(name, limit)| (name.as_str(), *limit));
    usual.iter().copied().chain(own).collect()
}

/// Checks a history on all cores.
pub fn check(history: &History, wall_step: Duration) -> Report {
    let cores = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let usual = Options::default();
    history.check_on(cores, &Options { expiry_slack: usual.expiry_slack + wall_step, ..usual })
}

pub fn read_password(file: &Path) -> Result<String> {
    let text = fs::read_to_string(file).with_context(|| format!("cannot read {file:?}"))?;
    Ok(text.trim().to_owned())
}
