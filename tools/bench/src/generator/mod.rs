//! One load generator: what it does in its process, and what it hands back.

mod bulk;
mod meeting;
mod open_loop;
mod plan;
mod reach;
mod sampler;
mod tape;
mod ticks;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use hotshard_client::Store;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::check::{Judge, Ledger, Offset, SharedFile, Total, Wrongs};
use crate::target::{Embedded, Endpoints, NodeSetup, Resp};
use crate::traffic::{Arrivals, Key, Keyspace, Kind, Profile, Rewrite, Workload};
pub use meeting::Meeting;
pub use open_loop::Offered;
pub use plan::{Incident, Plan, TICK, TICKS_PER_SECOND, unix_now};
use reach::{Reach, with_target};
pub use sampler::{MapSample, Sample, Watched};
use ticks::Merger;
pub use ticks::Tick;

/// The names of the threads that make the load.
pub const THREAD: &str = "generator";
pub const REWRITER: &str = "rewriter";
/// So many rounds of overwriting make as many puts as there are features.
pub const CHURN_ROUNDS: u32 = 50;
/// What a generator without a node needs for its connections and a backlog.
const RESP_HEAP: u64 = 128 << 20;
const LEAVE_PATIENCE: Duration = Duration::from_secs(5);

/// What all generators of a benchmark have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    pub workload: Workload,
    pub keys: u32,
    pub seed: u64,
    pub generators: u32,
    /// The threads of each generator.
    pub threads: u32,
}

impl Dataset {
    /// The threads of all generators that offer the run's rate.
    pub fn all_threads(&self) -> u32 {
        self.generators * self.threads
    }

    /// The threads of one generator that write. One more may rewrite.
    fn writers_each(&self) -> u32 {
        self.threads + u32::from(self.workload.rewrite.is_some())
    }

    pub fn writers(&self) -> u32 {
        self.generators * self.writers_each()
    }

    pub fn space(&self) -> Keyspace {
        Keyspace::new(&self.workload, self.keys)
    }

    /// The requests of one thread of one generator.
    fn arrivals(&self, plan: &Plan, generator: u32, thread: u32) -> Arrivals {
        let writer = generator * self.threads + thread;
        let seed = plan.seed.wrapping_add(u64::from(writer) + 1).rotate_left(17);
        let rate = plan.lookups_per_s / f64::from(self.all_threads());
        let ms = |tick: u32| tick * (1000 / TICKS_PER_SECOND);
        let mut profile = Profile::draw(
            &self.workload,
            plan.seed,
            ms(plan.measured.end),
            generator,
            self.generators,
        );
        if let Some(Incident::Excess { ticks, factor }) = &plan.incident {
            profile.scale(ms(ticks.start)..ms(ticks.end), *factor);
        }
        Arrivals::new(&self.workload, self.space(), rate, profile, seed)
    }

    /// One generator's part of a rewrite, over and over.
    fn to_rewrite(&self, rewrite: Rewrite, generator: u32) -> impl Iterator<Item = Key> + use<> {
        let step = rewrite.bidders.min(self.generators) as usize;
        let ids = (generator..self.space().features).step_by(step).cycle();
        ids.map(|id| Key { kind: Kind::Feature, id })
    }

    pub fn bytes(&self) -> u64 {
        self.space().data_bytes(&self.workload)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Route {
    Library(NodeSetup),
    Resp(Endpoints),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub dataset: Dataset,
    pub index: u32,
    /// The ledger that all share, if they are on one machine.
    pub ledger: Option<PathBuf>,
    pub route: Route,
}

/// One generator's part of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    pub offered: Offered,
    /// From the start of the warm-up.
    pub ticks: Vec<Tick>,
    pub watched: Watched,
    pub audit: Audit,
    /// On a separate machine: its offset from each reference clock, if that answered.
    #[serde(default)]
    pub clocks: Vec<Option<Offset>>,
}

/// The budgets as they were after a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub totals: Vec<Total>,
    pub wrongs: Wrongs,
}

pub struct Generator {
    dataset: Dataset,
    index: u32,
    /// One for each thread that writes. The unmeasured stages use the first.
    judges: Vec<Judge>,
    reach: Reach,
}

impl Generator {
    /// Reaches the store, waiting up to `patience` for it to serve.
    pub fn new(setup: Setup, patience: Duration) -> Result<Self> {
        let Setup { dataset, index, ledger, route } = setup;
        let writers = index * dataset.writers_each()..(index + 1) * dataset.writers_each();
        let ledger = match ledger {
            Some(path) => Ledger::shared(&path, dataset.space(), dataset.writers()),
            None => Ledger::alone(&SharedFile::new()?.path(), dataset.space(), writers.clone()),
        };
        let ledger = Arc::new(ledger.context("map the ledger")?);
        let judge = |writer| Judge::new(ledger.clone(), &dataset.workload, dataset.seed, writer);
        let judges = writers.map(judge).collect();
        let reach = match route {
            Route::Library(node) => Reach::Library(node.join(patience)?, node.caller()),
            Route::Resp(endpoints) => {
                // Page faults would slow a generator most just when it has fallen behind.
                hotshard_link::prefault_heap(RESP_HEAP);
                Reach::Resp(endpoints)
            }
        };
        Ok(Self { dataset, index, judges, reach })
    }

    pub fn store(&self) -> Option<&Store> {
        match &self.reach {
            Reach::Library(store, _) => Some(store),
            Reach::Resp(_) => None,
        }
    }

    /// Hands the node's shards over, if there is any other node to take them.
    pub fn leave(&self) {
        if let Some(store) = self.store() {
            store.leave(LEAVE_PATIENCE);
        }
    }

    /// Stores this generator's share of the keys, with so many puts under way.
    pub fn load(&mut self, window: Option<usize>) -> Result<()> {
        let judge = &self.judges[0];
        let window = bulk::Window::of_puts(judge, window);
        let keys = self.dataset.space().share(self.index, self.dataset.generators);
        let keys = bulk::with_progress("Loaded", keys);
        with_target!(&self.reach, true, |target| bulk::load(target, window, judge, keys))
    }

    /// Reads and judges its share of the keys, of which the first `readers` generators have one each.
    /// With a `sample`, they read about so many together.
    pub fn read_back(&self, readers: u32, sample: Option<u32>) -> Result<(u64, Wrongs)> {
        let chance = sample.map_or(1.0, |keys| f64::from(keys) / f64::from(self.dataset.keys));
        let (share, mut rng) = (self.dataset.space().share(self.index, readers), rand::rng());
        let keys = share.filter(move |_| rng.random_bool(chance.min(1.0)));
        let keys = bulk::with_progress("Read back", keys);
        with_target!(&self.reach, true, |target| bulk::read_back(target, &self.judges[0], keys))
    }

    /// Takes back the arrivals that an earlier benchmark with this seed has left in the store.
    pub fn clear_meetings(&self) -> Result<()> {
        let (seed, index) = (self.dataset.seed, self.index);
        with_target!(&self.reach, true, |target| meeting::clear(target, seed, index))
    }

    /// Waits for the first `count` generators. Returns when the last one came, since 1970.
    pub fn meet(&self, meeting: Meeting, count: u32) -> Result<Duration> {
        let (seed, index) = (self.dataset.seed, self.index);
        with_target!(&self.reach, true, |target| meeting.attend(target, seed, index, count))
    }

    /// Does one round of overwriting its share of the features, as fast as the store takes it.
    pub fn churn(&mut self, window: Option<usize>) -> Result<()> {
        let (index, step) = (self.index, self.dataset.generators);
        let share = self.dataset.space().features.saturating_sub(index).div_ceil(step);
        let mut rng = rand::rng();
        let key = |_| Key { kind: Kind::Feature, id: index + step * rng.random_range(0..share) };
        let keys = (0..share.div_ceil(CHURN_ROUNDS)).map(key);
        let window = bulk::Window::of_puts(&self.judges[0], window);
        with_target!(&self.reach, true, |target| bulk::overwrite(
            target,
            window,
            &mut self.judges[0],
            keys
        ))
    }

    /// Offers this generator's share of the load, and tells `progress` of each tick as it ends.
    pub fn run(&mut self, plan: &Plan, progress: impl FnMut(u32, &Tick)) -> Result<Part> {
        self.run_from(plan.start(), plan, progress)
    }

    /// The same, for a caller that has to know from when the events' times count.
    pub fn run_from(
        &mut self,
        start: Instant,
        plan: &Plan,
        mut progress: impl FnMut(u32, &Tick),
    ) -> Result<Part> {
        let store = self.store().cloned();
        let Self { dataset, index, judges, reach } = self;
        let heats: Vec<_> = (0..=plan.shifts.len()).map(|_| OnceLock::new()).collect();
        let sampler = sampler::Sampler::new(dataset, plan, store, *index == 0, &heats)?;
        let (mut merger, sampled) = (Merger::default(), OnceLock::new());
        thread::scope(|scope| {
            let spawn = |(nth, judge): (u32, _)| {
                let (arrivals, ended) = (dataset.arrivals(plan, *index, nth), merger.source());
                let run = open_loop::Run { plan, start, heats: &heats, arrivals, judge, ended };
                let (reach, sampled) = (&*reach, &sampled);
                let offer = move || reach.offer(run, nth, sampled);
                thread::Builder::new().name(THREAD.to_owned()).spawn_scoped(scope, offer)
            };
            let (judges, spare) = judges.split_at_mut(dataset.threads as usize);
            let mut threads: Vec<_> = (0..).zip(judges).map(spawn).collect();
            if let (Some(rewrite), [judge]) = (dataset.workload.rewrite, spare)
                && *index < rewrite.bidders
            {
                let (keys, reach, sampled) =
                    (dataset.to_rewrite(rewrite, *index), &*reach, &sampled);
                let work = move || {
                    let done = reach.rewrite(rewrite, plan, judge, keys);
                    sampled.wait();
                    done
                };
                threads.push(
                    thread::Builder::new().name(REWRITER.to_owned()).spawn_scoped(scope, work),
                );
            }
            let watched = sampler.watch(start, || merger.collect(&mut progress));
            sampled.get_or_init(|| ());
            let mut offered = Offered::default();
            for thread in threads {
                offered.merge(thread?.join().map_err(|_| anyhow!("the generator panicked"))??);
            }
            Ok(Part { offered, ticks: merger.finish(&mut progress), watched, ..Part::default() })
        })
    }

    /// Reads every budget that was incremented. Call it when no generator has an update under way.
    pub fn audit(&mut self) -> Result<Audit> {
        with_target!(&self.reach, true, |target| bulk::audit(target, &self.judges[0]))
    }
}
