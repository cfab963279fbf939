//! The stages of a benchmark on one machine: load, warm the cleaner, and run.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hotshard_cluster::{Role, Signal};
use hotshard_control::Status;

use super::crew::Replies;
use super::{Rig, Servers};
use crate::generator::{Incident, Part, Plan, TICK, Tick};
use crate::limits::duration;
use crate::machine;
use crate::report::Raw;
use crate::worker::{Order, Reply};

/// The share of the time for which a slowed node runs.
const SLOWED_SHARE: f64 = 0.2;

impl Rig {
    /// Time for every generator to get its order and be ready.
    pub fn lead(&self) -> Duration {
        Duration::from_millis(700) + Duration::from_millis(10) * self.dataset.generators
    }

    pub fn load(&mut self) -> Result<()> {
        let watch = self.hosts.watch(self.observer.clone())?;
        let (began, mut replies, mut seconds) = (Instant::now(), Replies::new(), BTreeMap::new());
        self.crew.order(|_| Order::Load)?;
        for (name, percent) in [("half", 50), ("nine_tenths", 90), ("last", 100)] {
            let count = (self.dataset.generators as usize * percent).div_ceil(100);
            self.crew.wait_for(count, None, &mut replies, &mut |_, _| {})?;
            seconds.insert(name, began.elapsed().as_secs_f64());
        }
        self.conditions.settings.insert("load_seconds".to_owned(), serde_json::json!(seconds));
        self.conditions.network_in_load = self.hosts.figures(watch)?;
        Ok(())
    }

    /// Returns the share of the features that it overwrote.
    pub fn wake_cleaner(&mut self, ageing: Duration) -> Result<f64> {
        let Some(observer) = &self.observer else { return Ok(0.0) };
        observer
            .wake_cleaner(&self.dataset, ageing, || self.crew.ask(|_| Order::Churn).map(|_| true))
    }

    /// Carries out one plan. `progress`, if any, hears of each generator's ticks as they end.
    pub fn run(&mut self, plan: Plan, progress: Option<&mut dyn FnMut(u32, Tick)>) -> Result<Raw> {
        let (live, start) = (progress.is_some(), plan.start());
        let (mut ignore, mut replies) = (|_, _| {}, Replies::new());
        let progress: &mut dyn FnMut(u32, Tick) = match progress {
            Some(progress) => progress,
            None => &mut ignore,
        };
        let mut wait = |rig: &Self, tick: Option<u32>| {
            rig.crew.wait(
                tick.map(|tick| -> Instant { start + TICK * tick }),
                &mut replies,
                progress,
            )
        };
        self.crew.order(|_| Order::Run(plan.clone(), live))?;
        wait(self, Some(plan.measured.start))?;
        let watch = self.hosts.watch(self.observer.clone())?;
        let (cpu_before, status_before) = (self.cpu_seconds(), self.status());
        let mut running_share = 1.0;
        match plan.incident {
            Some(Incident::Kill { at }) => wait(self, Some(at)).and_then(|()| self.kill())?,
            Some(Incident::Slow { at }) => {
                wait(self, Some(at))?;
                running_share = self.slow_down(&plan)?;
            }
            Some(Incident::Excess { .. }) | None => {}
        }
        let repair = self.observer.as_ref().map_or(Vec::new(), |it| it.follow_repair(&plan));
        wait(self, Some(plan.measured.end))?;
        let (seconds, status_after) =
            (machine::since(self.cpu_seconds(), &cpu_before), self.status());
        let network = self.hosts.figures(watch)?;
        wait(self, None)?;

        let mut cpu = BTreeMap::<_, f64>::new();
        seconds
            .iter()
            .for_each(|((kind, _), it)| *cpu.entry((*kind).to_owned()).or_default() += it);
        if let Some(carrying) = network.as_ref().map(|it| it.traffic.cpu_seconds) {
            cpu.entry("driver".to_owned()).and_modify(|it| *it = (*it - carrying).max(0.0));
            cpu.insert("network".to_owned(), carrying);
        }
        let mut parts = self.audited(replies)?;
        // The slowed node's generator was slowed with it, unless that node is a steward.
        let slowed = matches!(plan.incident, Some(Incident::Slow { .. })) && !self.has_stewards();
        if let Some(part) = parts.last_mut().filter(|_| slowed) {
            part.ticks.clear();
        }
        Ok(Raw {
            plan,
            parts,
            generator_kind: if self.embedded { "nodes" } else { "generators" },
            cpu,
            status: status_before.zip(status_after).map(Into::into),
            repair,
            running_share,
            network,
        })
    }

    /// The generators' parts of a run, each with the budgets as it finds them now.
    fn audited(&self, ran: Replies) -> Result<Vec<Part>> {
        let join = |replies| match replies {
            (Reply::Ran(part), Reply::Audited(audit)) => Ok(Part { audit, ..*part }),
            _ => bail!("a generator answered another order"),
        };
        ran.into_values().zip(self.crew.ask(|_| Order::Audit)?.into_values()).map(join).collect()
    }

    fn has_stewards(&self) -> bool {
        let Servers::Hotshard(cluster) = &self.store else { return false };
        cluster.manifest().of(Role::Node).count() > self.dataset.generators as usize
    }

    /// A run is still worth its report if the coordinators did not answer.
    fn status(&self) -> Option<Status> {
        self.observer.as_ref()?.status().inspect_err(|error| eprintln!("{error:#}")).ok()
    }

    /// Stops and continues the last node's process until the run ends, twice within each limit on
    /// the auctions' latency. Returns the share of the time for which it was let run.
    fn slow_down(&self, plan: &Plan) -> Result<f64> {
        let Servers::Hotshard(cluster) = &self.store else { bail!("there is no node to slow") };
        let victim = cluster.manifest().of(Role::Node).count() - 1;
        let (began, end) = (Instant::now(), plan.start() + TICK * plan.measured.end);
        let (slice, mut ran) =
            (duration(plan.limits.auction_ms / 2.0 * SLOWED_SHARE), Duration::ZERO);
        while Instant::now() < end {
            let continued = Instant::now();
            std::thread::sleep(slice);
            cluster.signal(Role::Node, victim, Signal::STOP)?;
            // A slice that came out too long is made up for.
            ran += continued.elapsed();
            std::thread::sleep((began + ran.div_f64(SLOWED_SHARE)).min(end) - Instant::now());
            cluster.signal(Role::Node, victim, Signal::CONT)?;
        }
        Ok(ran.as_secs_f64() / began.elapsed().as_secs_f64())
    }

    /// Kills the last node and the last memory server.
    fn kill(&mut self) -> Result<()> {
        let Servers::Hotshard(cluster) = &mut self.store else { bail!("there is nothing to kill") };
        let victims = [Role::Node, Role::MemoryServer];
        let victims = victims.map(|role| (role, cluster.manifest().of(role).count() - 1));
        self.crew.dismiss(victims[0].1);
        // Reaping a large process takes a while, so both get the signal first.
        for (role, index) in victims {
            cluster.signal(role, index, Signal::KILL)?;
        }
        victims.into_iter().try_for_each(|(role, index)| Ok(cluster.kill(role, index)?))
    }
}
