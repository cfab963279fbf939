//! A benchmark on one machine, from start to report.

use std::io::{Write, stdout};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::args::Bench;
use crate::generator::{Incident, Tick, unix_now};
use crate::report::{Purpose, Report, Rules, Run};
use crate::rig::Rig;
use crate::search::search;
use crate::units::Count;

/// A loaded store, and the runs that it has had.
pub struct Sitting<'a> {
    args: &'a Bench,
    rig: Rig,
    runs: Vec<Run>,
}

pub fn bench(args: &Bench) -> Result<()> {
    if let Some(at) = args.kill_at {
        ensure!(at < args.load.duration, "--kill-at must lie within --duration");
        let spare = args.shape.nodes >= 2 && args.shape.memory_servers >= 3;
        ensure!(spare, "--kill-at needs at least 2 nodes and 3 memory servers");
    }
    if let Some(at) = args.slow_at {
        ensure!(at < args.load.duration, "--slow-at must lie within --duration");
        ensure!(args.shape.nodes >= 2, "--slow-at needs at least 2 nodes");
    }
    let mut sitting = Sitting::begin(args)?;
    let mut attempt = |rate, purpose| {
        let run = sitting.run(rate, purpose, None)?;
        match args.brief {
            true => write!(stdout(), "{}\n{}", run.summary(), run.incidents)?,
            false => eprintln!("{}", run.summary()),
        }
        anyhow::Ok((run.wrong_answers == 0).then_some(run.pass))
    };
    let ended = match args.search {
        true => search(args.load.rate, attempt),
        false => (args.load.all_rates().into_iter())
            .try_for_each(|rate| attempt(rate, Purpose::Full).map(drop)),
    };
    match ended {
        Ok(()) if args.brief => sitting.report()?.deliver_faults(),
        Ok(()) => sitting.report()?.deliver(args.json),
        Err(error) if sitting.runs.is_empty() => Err(error),
        // The runs that did end are still worth their report.
        Err(error) => {
            sitting.rig.conditions.notes.push(format!("Not every run ended: {error:#}."));
            sitting.report()?.deliver(args.json).and(Err(error))
        }
    }
}

impl<'a> Sitting<'a> {
    /// Starts the store and the generators, loads the keys and sets the cleaner going.
    pub fn begin(args: &'a Bench) -> Result<Self> {
        let start = Instant::now();
        let mut rig = Rig::start(args)?;
        eprintln!("Started in {:.1} s.", start.elapsed().as_secs_f64());
        let (keys, start) = (f64::from(rig.dataset.keys), Instant::now());
        eprintln!("Loading {} keys into {}.", Count(keys), rig.conditions.target);
        rig.guarded(Rig::load)?;
        let (seconds, start) = (start.elapsed().as_secs_f64(), Instant::now());
        eprintln!("Loaded in {seconds:.1} s, {} keys/s.", Count(keys / seconds));
        rig.conditions.network_in_load.iter().for_each(|figures| eprintln!("  {figures}"));
        let ageing = args.ageing.unwrap_or((args.load.duration / 4).min(10));
        let share = rig.guarded(|rig| rig.wake_cleaner(Duration::from_secs(ageing.into())))?;
        if share > 0.0 {
            let (puts, seconds) = (Count(share * keys), start.elapsed().as_secs_f64());
            eprintln!("Overwrote {puts} keys in {seconds:.1} s, to set the cleaner going.");
            rig.conditions.settings.insert("overwritten_share".to_owned(), share.into());
        }
        Ok(Self { args, rig, runs: Vec::new() })
    }

    pub fn run(
        &mut self,
        rate: f64,
        purpose: Purpose,
        progress: Option<&mut dyn FnMut(u32, Tick)>,
    ) -> Result<&Run> {
        let Bench { load, probe_duration, kill_at, slow_at, waive_update_limit, .. } = self.args;
        let seconds = if purpose == Purpose::Probe { *probe_duration } else { load.duration };
        let start = unix_now() + self.rig.lead();
        let mut plan =
            load.plan(&self.rig.dataset, self.rig.limits, self.runs.len(), rate, seconds, start);
        let kill = kill_at.map(|at| Incident::Kill { at: plan.tick_at(at) });
        let slow = slow_at.map(|at| Incident::Slow { at: plan.tick_at(at) });
        plan.incident = plan.incident.or(kill).or(slow);
        let raw = self.rig.guarded(|rig| rig.run(plan, progress))?;
        let rules = Rules { waive_update_limit: *waive_update_limit, separate_machines: false };
        Ok(self.runs.push_mut(Run::new(&raw, &self.rig.dataset, rules, purpose)))
    }

    pub fn report(mut self) -> Result<Report> {
        self.rig.finish(self.runs.iter().any(|run| run.wrong_answers > 0));
        Report::new(self.rig.dataset.clone(), self.rig.conditions.clone(), self.runs)
    }
}
