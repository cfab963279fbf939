//! Nodes in the runner's own process, whose [callers](caller) use the library rudely.
//!
//! The nodes take the routes in turn, and hold shards. The thread that usually runs a node is stalled at
//! random, at times for longer than a lease.

mod caller;

use std::os::unix::thread::JoinHandleExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use hotshard_client::{Config, Route, Secret, Store};
use hotshard_cluster::Manifest;

use self::caller::{Caller, Manner};
use super::{Log, Site};
use crate::scenario::Shape;

const PATIENCE: Duration = Duration::from_secs(30);
const STALLS_MS: [u64; 8] = [3, 3, 20, 20, 100, 300, 700, 2600];
const BETWEEN_STALLS: Duration = Duration::from_millis(600);

pub struct Embedded {
    stores: Vec<Store>,
    stop: Arc<AtomicBool>,
    /// It gives the callers' threads back when it ends.
    staller: JoinHandle<Vec<JoinHandle<Log>>>,
}

impl Embedded {
    pub fn start(site: &Arc<Site>, manifest: &Manifest, shape: &Shape) -> Result<Self> {
        let nodes = shape.embedded_nodes;
        let routes = [Route::Owner, Route::Table, Route::Auto].into_iter().cycle().take(nodes);
        let stores: Vec<_> =
            routes.map(|route| join(manifest, shape, route)).collect::<Result<_>>()?;
        let (stop, mut threads) = (Arc::<AtomicBool>::default(), Vec::new());
        for manner in [Manner::Steady, Manner::Fickle, Manner::Polls, Manner::Waits] {
            for store in &stores {
                let caller = Caller::new(site, store.clone(), stop.clone());
                threads.push(thread::spawn(move || caller.run(manner)));
            }
        }
        let (stopped, mut rng) = (stop.clone(), Rng::with_seed(site.seed));
        let staller = thread::spawn(move || {
            while nodes > 0 && !stopped.load(Relaxed) {
                stall(&threads[rng.usize(..nodes)], STALLS_MS[rng.usize(..STALLS_MS.len())]);
                thread::sleep(BETWEEN_STALLS);
            }
            threads
        });
        Ok(Self { stores, stop, staller })
    }

    pub fn stop(self) -> Log {
        self.stop.store(true, Relaxed);
        let mut log = Log::default();
        for thread in self.staller.join().expect("stalling does not panic") {
            log.merge(thread.join().expect("a caller does not panic"));
        }
        for store in self.stores.iter().filter(|store| !store.leave(PATIENCE)) {
            log.complaints.push(format!("an embedded node stayed: {:?}", store.status().trouble));
        }
        log
    }
}

fn join(manifest: &Manifest, shape: &Shape, route: Route) -> Result<Store> {
    let mut config = Config::new(manifest.coordinators());
    config.secret = manifest.secret_file.as_deref().map(Secret::from_file).transpose()?;
    config.memory_budget = 64 << 20;
    config.tuning.route = route;
    config.tuning.least_changes = shape.detached_readers.then_some(0);
    let store = Store::join(config)?;
    ensure!(store.wait_ready(PATIENCE), "an embedded node: {:?}", store.last_dial_error());
    Ok(store)
}

/// Stops a thread wherever it is, and returns when it goes on.
#[allow(unsafe_code)]
fn stall(victim: &JoinHandle<Log>, ms: u64) {
    static MS: AtomicU64 = AtomicU64::new(0);
    extern "C" fn sleep(_: i32) {
        thread::sleep(Duration::from_millis(MS.load(Relaxed)));
    }
    MS.store(ms, Relaxed);
    // SAFETY: the handler only sleeps, and the thread has not been joined.
    unsafe {
        libc::signal(libc::SIGUSR1, sleep as *const () as usize);
        libc::pthread_kill(victim.as_pthread_t(), libc::SIGUSR1);
    }
    thread::sleep(Duration::from_millis(ms));
}
