//! The cluster under test, and what can be done to it.

mod cores;
pub mod credentials;
mod filters;
mod monitor;
mod power;
mod releases;
mod slow_disks;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_cluster::{Cluster, Role, Signal, Spec};
use hotshard_network::{Link, Network, Paths, Pauses, Wiring};

use self::cores::Rival;
pub use self::monitor::{Footprints, Monitor, ledger_lag_ms};
use self::power::Power;
pub use self::releases::Release;
use self::releases::Releases;
use self::slow_disks::SlowDisks;
use crate::scenario::{Noise, Scenario};

/// How long a process gets to end after SIGTERM, and the cluster to be whole again.
const PATIENCE: Duration = Duration::from_secs(60);

pub type Id = (Role, usize);

pub fn name((role, index): Id) -> String {
    format!("{role}-{index}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Killed,
    Paused,
    Terminated,
}

pub struct Stage {
    pub cluster: Cluster,
    /// Members that are no process of the cluster.
    pub embedded_nodes: usize,
    /// A process's place in this list is its host in the network.
    all: Vec<Id>,
    network: Option<Network>,
    disks: Option<SlowDisks>,
    power: Option<Power>,
    releases: Option<Releases>,
    deaf: BTreeSet<usize>,
    slowed: BTreeSet<Id>,
    throttled: BTreeSet<usize>,
    /// While the network is noisy.
    noise: Option<Pauses>,
    /// The ids of the processes that are crowded or starved.
    confined: BTreeSet<u32>,
    rival: Option<Rival>,
    harmed: BTreeMap<Id, Harm>,
    /// The memory servers' ids when the cluster last settled, and the servers restarted since.
    server_ids: BTreeMap<SocketAddr, u64>,
    restarted: Vec<SocketAddr>,
}

impl Stage {
    /// With namespaces, this moves the calling thread to the private network for good.
    pub fn start(program: &Path, dir: &Path, scenario: &Scenario) -> Result<Self> {
        let shape = &scenario.cluster;
        let releases = shape.upgrades.then(|| Releases::new(program, dir)).transpose()?;
        let program = releases.as_ref().map_or(program, |it| &it.link);
        let mut spec = Spec {
            nodes: shape.nodes,
            memory_servers: shape.memory_servers,
            racks: shape.racks,
            memory: shape.memory_mib << 20,
            node_memory: shape.node_memory_mib << 20,
            shards: shape.shards,
            expected_keys: shape.expected_keys,
            ledger: Vec::from_iter(shape.ledger.then(|| crate::billing::PREFIX.to_owned())),
            secured: shape.secured,
            flags: shape.flags.clone(),
            ..Spec::new(program, dir)
        };
        // A light load would take only one route, so the nodes take each in turn.
        if !shape.flags.values().flatten().any(|flag| flag == "--route") {
            for (node, route) in (0..spec.nodes).zip(["auto", "owner", "table"].iter().cycle()) {
                spec.setup(Role::Node, node).flags.push(format!("--route={route}"));
            }
        }
        if shape.secured {
            credentials::write_users(dir, &[credentials::FIRST_PASSWORD])?;
            let users = credentials::users_file(dir);
            spec.add_flags(Role::Node, [format!("--acl-file={}", users.display())]);
        }
        if shape.detached_readers {
            spec.add_flags(Role::Node, ["--least-changes=0"]);
        }
        let all: Vec<Id> = [Role::Node, Role::MemoryServer, Role::Coordinator, Role::Ledger]
            .into_iter()
            .flat_map(|role| (0..spec.count(role)).map(move |index| (role, index)))
            .collect();
        let threads = Network::threads_for(std::thread::available_parallelism()?.get());
        let wiring =
            if scenario.shapes_links() { Wiring::Switch { threads } } else { Wiring::Bridge };
        let mut network = shape.namespaces.then(|| Network::enter(wiring)).transpose()?;
        if let Some(network) = &mut network {
            for &(role, index) in &all {
                let (host, setup) = (network.add_host()?, spec.setup(role, index));
                filters::prepare(network, host)?;
                (setup.host, setup.prefix) = (Network::address(host), network.prefix(host));
            }
        }
        let disks = shape.slow_disks.then(SlowDisks::build).transpose()?;
        for index in 0..spec.count(Role::Coordinator) {
            let prefix = disks.iter().flat_map(|disks| disks.prefix(index));
            spec.setup(Role::Coordinator, index).prefix.extend(prefix);
        }
        let power = shape.ledger.then(Power::build).transpose()?;
        for &(role, index) in
            all.iter().filter(|id| matches!(id.0, Role::Coordinator | Role::Ledger))
        {
            spec.setup(role, index).prefix.extend(power.iter().flat_map(Power::prefix));
        }
        let cluster = Cluster::start(spec)?;
        let (deaf, slowed, confined, rival, harmed, server_ids, restarted) = Default::default();
        let mut stage = Self {
            cluster,
            embedded_nodes: 0,
            all,
            network,
            disks,
            power,
            releases,
            deaf,
            slowed,
            throttled: BTreeSet::new(),
            noise: None,
            confined,
            rival,
            harmed,
            server_ids,
            restarted,
        };
        stage.settle(false)?;
        Ok(stage)
    }

    pub fn harm(&mut self, victims: &[Id], harm: Harm) -> Result<()> {
        let signal = match harm {
            Harm::Killed => Signal::KILL,
            Harm::Paused => Signal::STOP,
            Harm::Terminated => Signal::TERM,
        };
        for &(role, index) in victims {
            self.cluster.signal(role, index, signal)?;
            self.harmed.insert((role, index), harm);
        }
        // Only now, so that the signals are as good as simultaneous.
        for &(role, index) in victims.iter().filter(|_| harm == Harm::Killed) {
            self.cluster.kill(role, index)?;
        }
        Ok(())
    }

    /// Kills every process at once, and drops what it had not synced.
    pub fn cut_power(&mut self) -> Result<()> {
        // The ledger goes first, so that it gains no time.
        self.harm(&Vec::from_iter(self.all.iter().rev().copied()), Harm::Killed)?;
        let power = self.power.as_ref().context("that takes `ledger = true`")?;
        let mut folders = self.cluster.manifest().processes.iter().flat_map(|it| &it.data);
        folders.try_for_each(|data| power.cut(data))
    }

    fn network(&self) -> Result<&Network> {
        self.network.as_ref().context("that takes `namespaces = true`")
    }

    fn hosts(&self, ids: &[Id]) -> Vec<usize> {
        (0..self.all.len()).filter(|host| ids.contains(&self.all[*host])).collect()
    }

    /// Limits these processes' links to so many bits a second, each way.
    pub fn throttle(&mut self, ids: &[Id], rate: f64, queue: Duration) -> Result<()> {
        let (rate_in, rate_out) = (Some(rate), Some(rate));
        for host in self.hosts(ids) {
            self.network()?
                .change_link(host, |it| *it = Link { rate_in, rate_out, queue, ..*it })?;
            self.throttled.insert(host);
        }
        Ok(())
    }

    pub fn make_noise(&mut self, noise: &Noise) -> Result<()> {
        self.network()?.set_paths(Paths {
            round_trip: Duration::from_millis(noise.round_trip_ms),
            round_trip_p99: Duration::from_millis(noise.p99_ms),
            loss: noise.loss_percent / 100.0,
        })?;
        let pids = self.running().map(|it| it.1);
        self.noise = Some(Pauses::start(pids, noise.pause_percent / 100.0)?);
        Ok(())
    }

    /// How many packets the paths have lost, and how many full queues have dropped, since the last call.
    pub fn take_losses(&self) -> Option<(u64, u64)> {
        self.network.as_ref()?.take_traffic().ok().map(|it| (it.lost, it.dropped))
    }

    /// Drops every packet from `senders` to `receivers` that has over `longest` bytes.
    pub fn mute(&mut self, senders: &[Id], receivers: &[Id], longest: u16) -> Result<()> {
        let network = self.network()?;
        for host in self.hosts(receivers) {
            filters::deafen(network, host, &self.hosts(senders), longest)?;
        }
        self.deaf.extend(self.hosts(receivers));
        Ok(())
    }

    pub fn spoil(&mut self, ids: &[Id], lose: u8, repeat: u8) -> Result<()> {
        for host in self.hosts(ids) {
            filters::spoil(self.network()?, host, &self.hosts(ids), lose, repeat)?;
            self.deaf.insert(host);
        }
        Ok(())
    }

    pub fn slow(&mut self, ids: &[Id], delay: Duration) -> Result<()> {
        for (host, &id) in self.all.iter().enumerate().filter(|(_, id)| ids.contains(id)) {
            if let (Role::Coordinator, index) = id {
                self.disks.as_ref().context("that takes `slow_disks = true`")?.set(index, delay)?;
            } else {
                self.network()?.change_link(host, |link| link.delay = delay)?;
            }
            self.slowed.insert(id);
        }
        Ok(())
    }

    pub fn crowd(&mut self, ids: &[Id], count: NonZeroUsize) -> Result<()> {
        self.confine(ids).into_iter().try_for_each(|process| cores::crowd(process, count.get()))
    }

    pub fn starve(&mut self, ids: &[Id]) -> Result<()> {
        let processes = self.confine(ids);
        let rival = self.rival.insert(Rival::start()?);
        processes.into_iter().try_for_each(|process| rival.starve(process))
    }

    fn confine(&mut self, ids: &[Id]) -> Vec<u32> {
        let processes = Vec::from_iter(ids.iter().map(|id| self.cluster.process(id.0, id.1).pid));
        self.confined.extend(&processes);
        processes
    }

    pub fn resume(&mut self, (role, index): Id) -> Result<()> {
        self.harmed.remove(&(role, index));
        Ok(self.cluster.signal(role, index, Signal::CONT)?)
    }

    pub fn mend(&mut self) -> Result<()> {
        self.rival = None;
        let confined = std::mem::take(&mut self.confined);
        self.running()
            .map(|it| it.1)
            .filter(|it| confined.contains(it))
            .try_for_each(cores::release)?;
        self.slow(&Vec::from_iter(self.slowed.iter().copied()), Duration::ZERO)?;
        if let Some(network) = &self.network {
            for host in std::mem::take(&mut self.deaf) {
                filters::clear(network, host)?;
            }
            for host in std::mem::take(&mut self.throttled) {
                network.change_link(host, |link| *link = Link::default())?;
            }
            if self.noise.take().is_some() {
                network.set_paths(Paths::default())?;
            }
        }
        while let Some(((role, index), harm)) = self.harmed.pop_first() {
            if harm == Harm::Terminated
                && let Some(status) = self.cluster.wait_exit(role, index, PATIENCE)
            {
                ensure!(status.success(), "after SIGTERM, {role}-{index} ended with {status}");
            }
            if role == Role::MemoryServer && harm != Harm::Paused {
                self.restarted.push(self.cluster.process(role, index).address);
            }
            self.releases.iter().try_for_each(|it| it.prepare((role, index)))?;
            match harm {
                Harm::Paused => self.resume((role, index))?,
                _ => self.cluster.restart(role, index)?,
            }
        }
        Ok(())
    }

    /// Waits until every process serves and everything has two replicas. A pool that was `filled` on
    /// purpose may stay full, but have no other problem.
    ///
    /// For a moment after a quick restart, the status still describes the process before. So each
    /// memory server that was restarted must have a new id, and no node may be listed twice.
    pub fn settle(&mut self, filled: bool) -> Result<()> {
        let start = Instant::now();
        let has_racks = self.cluster.process(Role::MemoryServer, 0).rack.is_some();
        loop {
            self.cluster.wait_serving(PATIENCE.saturating_sub(start.elapsed()))?;
            let status = self.cluster.status()?;
            let rows = |list| status[list].as_array().map_or(&[][..], Vec::as_slice);
            let ids: BTreeMap<_, _> = (rows("server_list").iter())
                .filter_map(|row| {
                    Some((row["address"].as_str()?.parse().ok()?, row["id"].as_u64()?))
                })
                .collect();
            let just_full = filled && Cluster::is_just_full(&status);
            if (Cluster::is_sound(&status) || just_full)
                && status["leading"] == true
                && status["under_replicated"] == 0
                && (!has_racks || status["survives_rack_loss"] == true)
                && rows("node_list").len()
                    == self.cluster.manifest().of(Role::Node).count() + self.embedded_nodes
                && self.restarted.iter().all(|at| ids.get(at) > self.server_ids.get(at))
            {
                (self.server_ids, self.restarted) = (ids, Vec::new());
                return Ok(());
            }
            ensure!(start.elapsed() < PATIENCE, "not whole again after {PATIENCE:?}: {status}");
        }
    }

    /// Fails if a process has ended that nothing told to.
    pub fn check_alive(&mut self) -> Result<()> {
        for (process, status) in self.cluster.reap() {
            let told = self.harmed.get(&(process.role, process.index)) == Some(&Harm::Terminated);
            if !told || !status.success() {
                bail!("{} ended by itself ({status}); see {:?}", process.name(), process.log);
            }
        }
        Ok(())
    }

    pub fn running(&self) -> impl Iterator<Item = (Role, u32)> {
        let whole = self.all.iter().filter(|id| !self.harmed.contains_key(id));
        whole.map(|&(role, index)| (role, self.cluster.process(role, index).pid))
    }

    /// A dead coordinator's folder, and the place of its saved copy.
    fn disk(&self, id: Id) -> Result<(PathBuf, PathBuf)> {
        ensure!(self.harmed.get(&id) == Some(&Harm::Killed), "kill {} first", name(id));
        let data = self.cluster.process(id.0, id.1).data.clone();
        let data = data.with_context(|| format!("{} has no disk", name(id)))?;
        Ok((data.clone(), data.with_extension("saved")))
    }

    pub fn save_disk(&self, id: Id) -> Result<()> {
        let (data, saved) = self.disk(id)?;
        let copied = Command::new("cp").arg("-aT").args([&data, &saved]).status()?;
        ensure!(copied.success(), "cannot copy {data:?}");
        Ok(())
    }

    pub fn wipe_disk(&self, id: Id) -> Result<()> {
        Ok(fs::remove_dir_all(self.disk(id)?.0)?)
    }

    pub fn restore_disk(&self, id: Id) -> Result<()> {
        let (data, saved) = self.disk(id)?;
        self.wipe_disk(id)?;
        fs::rename(saved, data).with_context(|| format!("{} has no saved disk", name(id)))
    }
}
