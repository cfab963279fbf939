//! Puts the parts of a coordinator together.

use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::monitor::Readings;
use crate::peer::{self, Network, Roster};
use crate::raft::Raft;
use crate::seat::Seat;
use crate::shared::Shared;
use crate::store::{self, Machine};
use crate::{
    Config, Error, Monitor, Phase, desk, era, fitness, leadership, lineup, listener, raft, restart,
    stamps,
};

/// How long a coordinator that has been told to stop waits for its disk.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// Runs a coordinator until `shutdown` resolves, and then hands leadership over.
/// `shutdown` is polled inside a tokio runtime, so it may wait for one of tokio's signals.
pub fn run(
    config: Config,
    monitor: Monitor,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    config.check()?;
    let (stop, stopping) = watch::channel(false);
    let runtime = new_runtime()?;
    let lives = thread::Builder::new()
        .name("hotshard-raft".into())
        .spawn(move || live(config, &monitor, stopping))?;
    runtime.block_on(async {
        tokio::select! {
            () = stop.closed() => {}
            () = shutdown => stop.send(true).unwrap_or_default(),
        }
    });
    lives.join().unwrap_or_else(|panic| resume_unwind(panic))
}

fn new_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// Why a run has ended well.
#[derive(PartialEq, Eq)]
enum End {
    Stopped,
    LogIsVoid,
}

/// Each run has a runtime of its own, so that none of its tasks outlives it.
fn live(mut config: Config, monitor: &Monitor, stop: watch::Receiver<bool>) -> Result<(), Error> {
    loop {
        let (runtime, mut stop) = (new_runtime()?, stop.clone());
        let shutdown = async move { _ = stop.wait_for(|stop| *stop).await };
        let end = runtime.block_on(serve(config.clone(), monitor.clone(), shutdown));
        runtime.shutdown_timeout(DISK_PATIENCE);
        if end? == End::Stopped {
            return Ok(());
        }
        config.vouch = false;
        let readings = &mut *monitor.edit();
        *readings = Readings { counters: readings.counters, ..Readings::default() };
    }
}

async fn serve(
    config: Config,
    monitor: Monitor,
    shutdown: impl Future<Output = ()>,
) -> Result<End, Error> {
    monitor.edit().health.rack = config.rack;
    let mut shutdown = pin!(futures_util::future::maybe_done(shutdown));
    let listener = hotshard_link::listen(config.listen, config.secret.as_ref())?;
    let (events, queue) = mpsc::channel(desk::QUEUE);
    let opening = spawn_blocking({
        let (config, events, monitor) = (config.clone(), events.clone(), monitor.clone());
        move || store::open(&config.data, config.id, config.voters(), events, &monitor)
    });
    let opened = tokio::select! {
        opened = opening => opened.map_err(std::io::Error::from)?,
        () = async {
            shutdown.as_mut().await;
            sleep(DISK_PATIENCE).await;
        } => return Ok(End::Stopped),
    };
    let (log, machine) =
        opened.map_err(|cause| Error::Folder { path: config.data.clone(), cause })?;
    if config.vouch && log.vote().is_none() {
        return Err(Error::NothingToVouchFor(config.data));
    }
    let roster = Roster::new(config.id, &config.coordinators);
    let seat = Seat::at(listener.local_addr()?);
    let shared = Arc::new(Shared {
        secret: config.secret.clone(),
        admin_secret: config.admin_secret.clone(),
        predecessor: stamps::succeed(seat, roster.run, &config.data)?,
        roster,
        seat,
        is_seated: false.into(),
        spares: Default::default(),
        fitness: Default::default(),
        turns: Default::default(),
        offers: Default::default(),
        log,
        raft: OnceLock::new(),
        floor: Mutex::new(None),
        era: era::Watch::default(),
        stamps: Default::default(),
        vouched: config.vouch.into(),
        log_is_void: Default::default(),
        draining: Default::default(),
        desk: events,
        monitor,
    });
    lineup::follow_moves(&shared);
    tokio::spawn(listener::accept_all(shared.clone(), TcpListener::from_std(listener)?));
    let mut roll_calls = JoinSet::new();
    for peer in shared.roster.others() {
        roll_calls.spawn(peer::call_roll(shared.clone(), peer.id));
        tokio::spawn(peer::keep_spares(shared.clone(), peer.id));
    }
    tokio::select! {
        failed = take_part(&shared, &config, machine, queue) => failed,
        Some(ended) = roll_calls.join_next() => Err(ended.map_err(std::io::Error::from)?),
        () = async {
            shutdown.await;
            let _alone = shared.draining.lock().await;
            leadership::step_aside(&shared).await;
        } => Ok(End::Stopped),
        noted = async {
            shared.log_is_void.notified().await;
            tracing::warn!("another coordinator has more of the old log, so this one's is given up");
            shared.log.note(|notes| notes.lineup.log_is_void = true).await
        } => Ok(noted.map(|()| End::LogIsVoid)?),
    }
}

/// Returns only on failure. Dropping it stops the desk.
async fn take_part(
    shared: &Arc<Shared>,
    config: &Config,
    machine: Machine,
    queue: mpsc::Receiver<desk::Event>,
) -> Result<End, Error> {
    restart::ask_the_others(shared, &config.data, config.vouch).await?;
    // Only now, so that the bridge can start again on a folder whose coordinator never joined.
    shared.log.raise_format().await?;
    stamps::sweep(shared.seat, &config.data);
    let state = machine.state().clone();
    let network = Network::new(shared.clone());
    let raft = Raft::new(config.id, raft::config().into(), network, shared.log.clone(), machine)
        .await
        .map_err(|fatal| Error::Raft(fatal.to_string()))?;
    let raft = shared.raft.get_or_init(|| raft);
    shared.monitor.edit().health.phase = Phase::CatchingUp;
    let _desk = desk::start(shared.clone(), raft.clone(), config.cluster.clone(), state, queue)?;
    tokio::select! {
        error = leadership::supervise(shared, raft) => Err(error),
        error = era::keep_watch(shared) => Err(error.into()),
        () = fitness::keep_fit(shared) => unreachable!("it never returns"),
        () = stamps::keep_stamping(shared) => unreachable!("it never returns"),
        () = shared.desk.closed() => Err(Error::Desk),
    }
}
