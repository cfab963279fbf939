//! The running processes.

use std::path::{self, Path};
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use crate::error::{During, Error};
use crate::folder::{self, Folder};
use crate::layout::Layout;
use crate::manifest::{Manifest, Process, Role};
use crate::ports::{self, PortRange};
use crate::probe::http_get;
use crate::spawner::{self, Spawner};
use crate::spec::{SPARE, Setup, Spec};

const AWAITS_RESTORE: &str = "keys wait for `hotshard restore`";
const POLL: Duration = Duration::from_millis(25);
const LEDGER_LEAD: Duration = Duration::from_secs(15);
const LOG_LINES_SHOWN: usize = 15;

/// A running cluster. Dropping it kills every process, and so does the death of its holder.
///
/// Methods that take a role and an index panic if there is no such process.
pub struct Cluster {
    layout: Layout,
    manifest: Manifest,
    /// In the order of `manifest.processes`. `None` once the process has ended and been reaped.
    children: Vec<Option<Child>>,
    /// `cluster.json` exists, and is kept up to date.
    published: bool,
    spawner: Spawner,
    folder: Folder,
    _ports: Option<PortRange>,
}

impl Cluster {
    /// Starts every process, waits until the cluster serves, and writes `cluster.json`.
    pub fn start(spec: Spec) -> Result<Self, Error> {
        let patience = spec.patience;
        let mut cluster = Self::launch(spec)?;
        cluster.wait_serving(patience)?;
        Ok(cluster)
    }

    /// Starts every process, and does not wait for the cluster. Follow it with [`Cluster::wait_serving`].
    pub fn launch(mut spec: Spec) -> Result<Self, Error> {
        spec.check()?;
        spec.program = path::absolute(&spec.program).during("find the program")?;
        spec.dir = path::absolute(&spec.dir).during("find the folder")?;
        let (first_port, _ports) = match spec.port {
            Some(port) => (port, None),
            None => PortRange::reserve(spec.ports()?).map(|range| (range.first(), Some(range)))?,
        };
        let folder = Folder::take(&spec.dir)?;
        let mut manifest = Manifest::empty();
        let admin_secret = spec.secured.then(|| spec.dir.join(folder::ADMIN_SECRET));
        manifest.admin_secret_file = admin_secret.map(folder::write_secret).transpose()?;
        if spec.secured || spec.setups.values().any(|setup| !setup.host.is_loopback()) {
            manifest.secret_file = Some(folder::write_secret(spec.dir.join(folder::SECRET))?);
            manifest.password_file = Some(folder::write_secret(spec.dir.join(folder::PASSWORD))?);
        }
        let layout = Layout { spec, first_port };
        let mut processes = Vec::new();
        for role in [Role::MemoryServer, Role::Coordinator, Role::Ledger, Role::Node] {
            let indexes = 0..layout.spec.count(role);
            processes.extend(indexes.map(|index| layout.process(role, index, &manifest)));
        }
        processes.iter().try_for_each(|process| check_ports(&layout, process))?;
        let spawner = Spawner::new().during("start a thread")?;
        let children = Vec::new();
        let mut cluster =
            Self { layout, manifest, children, published: false, spawner, folder, _ports };
        for process in processes {
            let ledger = process.metrics.filter(|_| process.role == Role::Ledger);
            cluster.adopt(process)?;
            ledger.into_iter().for_each(await_ledger);
        }
        Ok(cluster)
    }

    /// Waits until the coordinators call the cluster healthy and every running process says that
    /// it is ready, then writes `cluster.json`. Fails at once if a process ends by itself.
    pub fn wait_serving(&mut self, patience: Duration) -> Result<(), Error> {
        let start = Instant::now();
        loop {
            if let Some((process, status)) = self.reap().pop() {
                return Err(Error::Exited { name: process.name(), status, log: log_end(&process) });
            }
            match self.obstacle() {
                None => break,
                Some(reason) if start.elapsed() >= patience => {
                    return Err(Error::NotServing { waited: patience, reason });
                }
                Some(_) => thread::sleep(POLL),
            }
        }
        self.published = true;
        self.manifest.write(self.dir())
    }

    /// Why the cluster does not serve yet.
    fn obstacle(&self) -> Option<String> {
        let running = self.manifest.processes.iter().zip(&self.children);
        let running: Vec<_> =
            running.filter_map(|(it, child)| child.as_ref().map(|_| it)).collect();
        for process in &running {
            match process.metrics.map(|address| http_get(address, "/health")) {
                None | Some(Ok((200, _))) => {}
                Some(Ok((_, body))) if body.contains(AWAITS_RESTORE) => {}
                Some(Ok((_, body))) => return Some(format!("{}: {}", process.name(), body.trim())),
                Some(Err(error)) => return Some(format!("{}: {error}", process.name())),
            }
        }
        let status = match self.status() {
            Ok(status) => status,
            Err(error) => return Some(error.to_string()),
        };
        let alive = |field: &str, role| {
            let wanted = running.iter().filter(|process| process.role == role).count();
            status[field].as_u64() >= Some(wanted as u64)
        };
        let serves = (Self::is_sound(&status) || Self::is_just_full(&status))
            && alive("nodes", Role::Node)
            && alive("memory_servers", Role::MemoryServer);
        (!serves).then(|| format!("its status is {status}"))
    }

    /// Whether a status is healthy, or would be after a restore, which needs a cluster that serves.
    pub fn is_sound(status: &Value) -> bool {
        status["healthy"] == true || count_problems(status) == Some(0)
    }

    /// Whether a full pool is the only problem in a status. Such a cluster serves all but puts.
    pub fn is_just_full(status: &Value) -> bool {
        status["space"] == "Full" && count_problems(status) == Some(1)
    }

    /// What `hotshard status --json` prints.
    pub fn status(&self) -> Result<Value, Error> {
        let action = "get the cluster's status";
        let mut command = spawner::command(&self.admin_command("status")).during(action)?;
        let output = command.arg("--json").output().during(action)?;
        if !output.status.success() {
            let complaint = String::from_utf8_lossy(&output.stderr);
            return Err(std::io::Error::other(complaint.trim())).during(action);
        }
        serde_json::from_slice(&output.stdout).during(action)
    }

    /// The argument list of an admin subcommand, such as `drain`, aimed at this cluster.
    pub fn admin_command(&self, name: &str) -> Vec<String> {
        self.layout.subcommand(name, &self.manifest)
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.layout.spec.dir
    }

    /// Whether the folder held an earlier cluster's state, which has been removed.
    pub fn reused_folder(&self) -> bool {
        self.folder.reused
    }

    /// Every process, running or not.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// One process, running or not.
    pub fn process(&self, role: Role, index: usize) -> &Process {
        &self.manifest.processes[self.position(role, index)]
    }

    /// Where a process runs.
    pub fn setup(&self, role: Role, index: usize) -> Setup {
        self.layout.setup(role, index)
    }

    fn position(&self, role: Role, index: usize) -> usize {
        let mut processes = self.manifest.processes.iter();
        let found = processes.position(|process| process.role == role && process.index == index);
        found.unwrap_or_else(|| panic!("the cluster has no {role}-{index}"))
    }

    /// Sends a signal, unless the process has ended. After SIGSTOP it waits until the process has
    /// stopped, since its other threads run on until the one that takes the signal gets a CPU.
    pub fn signal(&self, role: Role, index: usize, signal: Signal) -> Result<(), Error> {
        let child = self.children[self.position(role, index)].as_ref();
        let sent = child.map(Pid::from_child).map_or(Ok(()), |pid| {
            kill_process(pid, signal)?;
            if signal == Signal::STOP {
                let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                retry_on_intr(|| waitid(WaitId::Pid(pid), until))?;
            }
            rustix::io::Result::Ok(())
        });
        sent.during(format!("signal {role}-{index}"))
    }

    /// Ends a process with SIGKILL, and waits until it is gone.
    pub fn kill(&mut self, role: Role, index: usize) -> Result<(), Error> {
        let position = self.position(role, index);
        if let Some(mut child) = self.children[position].take() {
            child.kill().and_then(|()| child.wait()).during(format!("kill {role}-{index}"))?;
        }
        Ok(())
    }

    /// Waits for a process to end by itself, as after SIGTERM. `None` if it still runs after
    /// `patience`, or had been reaped before.
    pub fn wait_exit(
        &mut self,
        role: Role,
        index: usize,
        patience: Duration,
    ) -> Option<ExitStatus> {
        let (position, start) = (self.position(role, index), Instant::now());
        while self.children[position].is_some() && start.elapsed() < patience {
            match self.reap_one(position) {
                Some(status) => return Some(status),
                None => thread::sleep(POLL),
            }
        }
        None
    }

    /// Runs a process's command again, killing the process first if it still runs.
    pub fn restart(&mut self, role: Role, index: usize) -> Result<(), Error> {
        self.kill(role, index)?;
        self.spawn(self.position(role, index))
    }

    /// Starts one more node or memory server, and returns its index. A memory server is used only
    /// once `hotshard add` has named it to the coordinators.
    pub fn add(&mut self, role: Role) -> Result<usize, Error> {
        let index = self.manifest.of(role).count();
        if index >= self.layout.spec.room(role) {
            let limit = format!("a local cluster can add {SPARE} nodes and {SPARE} memory servers");
            return Err(Error::Spec(limit));
        }
        self.adopt(self.layout.process(role, index, &self.manifest))?;
        Ok(index)
    }

    /// The processes that have ended since the last call, other than by this value's own methods.
    pub fn reap(&mut self) -> Vec<(Process, ExitStatus)> {
        let positions = 0..self.children.len();
        let ended = |at| self.reap_one(at).map(|end| (self.manifest.processes[at].clone(), end));
        positions.filter_map(ended).collect()
    }

    fn reap_one(&mut self, position: usize) -> Option<ExitStatus> {
        let status = self.children[position].as_mut()?.try_wait().ok()??;
        self.children[position] = None;
        Some(status)
    }

    /// What a test that fails leaves to go by, since its folder goes with it.
    fn last_words(&self) -> String {
        let status =
            self.status().map_or_else(|it| it.to_string(), |it| it["problems"].to_string());
        let logs =
            self.manifest.processes.iter().map(|it| format!("\n{}:\n{}", it.name(), log_end(it)));
        format!("The cluster's problems: {status}{}", String::from_iter(logs))
    }

    fn adopt(&mut self, process: Process) -> Result<(), Error> {
        self.manifest.processes.push(process);
        self.children.push(None);
        self.spawn(self.children.len() - 1)
    }

    fn spawn(&mut self, position: usize) -> Result<(), Error> {
        let process = &mut self.manifest.processes[position];
        let cpus = self.layout.setup(process.role, process.index).cpus;
        let child =
            self.spawner.spawn(process, &cpus).during(format!("start {}", process.name()))?;
        process.pid = child.id();
        self.children[position] = Some(child);
        if self.published { self.manifest.write(self.dir()) } else { Ok(()) }
    }
}

impl Drop for Cluster {
    /// The data lives in the memory servers, so with all of them ending there is nothing to save.
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.last_words());
        }
        // Both calls fail only for a child that is already gone.
        self.children.iter_mut().flatten().for_each(|child| drop(child.kill()));
        self.children.iter_mut().flatten().for_each(|child| drop(child.wait()));
    }
}

/// It leaves out that keys wait for a restore.
fn count_problems(status: &Value) -> Option<usize> {
    let all = status["problems"].as_array()?.iter();
    Some(all.filter(|it| !it.to_string().contains(AWAITS_RESTORE)).count())
}

/// A ledger that follows before the nodes have formed the cluster begins with no gap. If it is late, it scans.
fn await_ledger(metrics: std::net::SocketAddr) {
    let start = Instant::now();
    while start.elapsed() < LEDGER_LEAD && !matches!(http_get(metrics, "/health"), Ok((200, _))) {
        thread::sleep(POLL);
    }
}

/// Fails before anything starts, so that no new process can join another cluster on these ports.
fn check_ports(layout: &Layout, process: &Process) -> Result<(), Error> {
    if !layout.setup(process.role, process.index).prefix.is_empty() {
        return Ok(());
    }
    for address in [Some(process.address), process.metrics, process.redis].into_iter().flatten() {
        ports::probe(address).during(format!("use {address} for {}", process.name()))?;
    }
    Ok(())
}

fn log_end(process: &Process) -> String {
    let log = fs::read(&process.log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
}
