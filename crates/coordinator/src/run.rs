//! Puts the parts of a coordinator together.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::peer::{self, Network, Roster};
use crate::raft::Raft;
use crate::shared::Shared;
use crate::store::{self, Machine};
use crate::{
    Config, Error, Monitor, Phase, desk, era, fitness, leadership, lineup, listener, raft, restart,
    stamps,
};

/// How long a coordinator that has been told to stop waits for its disk.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// Runs a coordinator on this thread until `shutdown` resolves, and then hands leadership over.
/// `shutdown` is polled inside a tokio runtime, so it may wait for one of tokio's signals.
pub fn run(
    config: Config,
    monitor: Monitor,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
    config.check()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(serve(config, monitor, shutdown));
    runtime.shutdown_timeout(DISK_PATIENCE);
    outcome
}

async fn serve(
    config: Config,
    monitor: Monitor,
    shutdown: impl Future<Output = ()>,
) -> Result<(), Error> {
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
        } => return Ok(()),
    };
    let (log, machine) =
        opened.map_err(|cause| Error::Folder { path: config.data.clone(), cause })?;
    if config.vouch && log.vote().is_none() {
        return Err(Error::NothingToVouchFor(config.data));
    }
    let roster = Roster::new(config.id, &config.coordinators);
    let notes = log.notes();
    for peer in roster.others() {
        if let Some(address) = notes.moved.get(&peer.listed)
            && !notes.lineup.moves.contains_key(&peer.id)
        {
            roster.set_address(peer.id, address.clone());
        }
    }
    let shared = Arc::new(Shared {
        secret: config.secret.clone(),
        roster,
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
        } => Ok(()),
    }
}

/// Returns only on failure. Dropping it stops the desk.
async fn take_part(
    shared: &Arc<Shared>,
    config: &Config,
    machine: Machine,
    queue: mpsc::Receiver<desk::Event>,
) -> Result<(), Error> {
    restart::ask_the_others(shared, config.vouch).await?;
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
