//! A node in the generator's own process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hotshard_client::{
    Config, Done, Job, Pipeline, REQUEST_LIMIT, Secret, Store, Tuning, Write, less_hand_back,
};
use serde::{Deserialize, Serialize};

use super::Target;
use crate::args::LookupRoute;

/// How a generator calls the library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Caller {
    /// A Pipeline that calls wait, and so lets the library choose the node's thread
    Pipeline,
    /// A Pipeline that calls arm, with the node on its own thread
    Arm,
    /// A Pipeline whose thread does the node's work too
    Drive,
    /// Store::get_many and Store::write from ordinary threads, which wait for the answers
    Threads,
    /// Store::get_many and Store::write from a tokio task for each request
    Tokio,
}

/// How to join the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSetup {
    pub coordinators: Vec<String>,
    pub listen: SocketAddr,
    pub advertise: Option<String>,
    pub secret_file: Option<PathBuf>,
    pub memory_budget: u64,
    /// The most of that budget to touch before joining.
    pub most_prefaulted: u64,
    pub no_shards: bool,
    pub no_copies: bool,
    pub unbatched_invalidations: bool,
    pub least_changes: Option<u64>,
    pub bulk_bytes_per_second: Option<u64>,
    pub gather: Duration,
    pub route: LookupRoute,
    pub caller: Option<Caller>,
}

impl NodeSetup {
    pub fn caller(&self) -> Caller {
        self.caller.unwrap_or(Caller::Pipeline)
    }

    /// Joins, and waits until the node serves.
    pub fn join(&self, patience: Duration) -> Result<Store> {
        // The node's messages go to standard error, unless the program has chosen a place already.
        let _ = tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).try_init();
        let mut config = Config::new(self.coordinators.clone());
        config.listen = self.listen;
        config.advertise.clone_from(&self.advertise);
        config.secret = Secret::load(self.secret_file.as_deref())?;
        config.memory_budget = self.memory_budget;
        config.no_shards = self.no_shards;
        config.tuning = Tuning {
            guest: false,
            no_copies: self.no_copies,
            unbatched_invalidations: self.unbatched_invalidations,
            least_changes: self.least_changes,
            bulk_bytes_per_second: self.bulk_bytes_per_second,
            gather: self.gather,
            ..self.route.tuning()
        };
        hotshard_link::prefault_heap(self.memory_budget.min(self.most_prefaulted));
        let store = Store::join(config)?;
        ensure!(
            store.wait_ready(patience),
            "the cluster at {} did not serve this node within {patience:.0?}",
            self.coordinators.join(",")
        );
        Ok(store)
    }
}

pub struct Embedded {
    pipeline: Pipeline,
    caller: Caller,
}

impl Embedded {
    /// For use on the calling thread.
    pub fn new(store: &Store, caller: Caller, may_drive: bool) -> Self {
        let caller = if caller == Caller::Drive && !may_drive { Caller::Arm } else { caller };
        let thread = thread::current();
        Self { pipeline: store.pipeline(move || thread.unpark()), caller }
    }
}

impl Target for Embedded {
    #[inline]
    fn submit(&mut self, token: u64, job: Job, within: Duration) {
        let is_auction = matches!(job, Job::Lookups(_));
        self.pipeline.submit(token, job, if is_auction { less_hand_back(within) } else { within });
    }

    #[inline]
    fn write(&mut self, token: u64, key: &[u8], write: Write) -> Option<Write> {
        self.pipeline.write(token, key, &write, REQUEST_LIMIT);
        Some(write)
    }

    #[inline]
    fn collect(&mut self, ended: &mut Vec<(u64, Done)>) {
        self.pipeline.drain(ended);
    }

    #[inline]
    fn turn(&mut self, ended: &mut Vec<(u64, Done)>) {
        match self.caller {
            Caller::Pipeline => self.pipeline.wait(Duration::ZERO),
            Caller::Drive => self.pipeline.drive(Duration::ZERO),
            _ => self.pipeline.flush(),
        }
        self.pipeline.drain(ended);
    }

    fn sleep(&mut self, most: Duration) {
        if hotshard_wire::trial::knob(b'l') == 0 && self.pipeline.rest() {
            return;
        }
        match self.caller {
            Caller::Pipeline => self.pipeline.wait(most),
            Caller::Drive => self.pipeline.drive(most),
            _ if self.pipeline.arm() => thread::park_timeout(most),
            _ => {}
        }
    }

    fn nap(&mut self, span: Duration, ended: &mut Vec<(u64, Done)>) {
        if hotshard_wire::trial::knob(b'l') == 0 && self.pipeline.rest() {
            return;
        }
        let until = Instant::now() + span;
        while let Some(left) = until.checked_duration_since(Instant::now()) {
            match self.caller {
                Caller::Pipeline => self.pipeline.pause(left),
                Caller::Drive => self.pipeline.drive(left),
                _ => return thread::sleep(left),
            }
            let before = ended.len();
            self.pipeline.drain(ended);
            if ended[before..].iter().any(|(_, done)| matches!(done, Done::Lookups(_))) {
                return;
            }
        }
    }
}
