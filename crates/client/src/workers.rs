//! The node's other threads, which read records while its own has too much to do.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::{io, panic, thread};

use hotshard_format::time::Moment;
use hotshard_link::{Poller, Secret, clock};
use hotshard_node::{Fetch, Fetcher};

use crate::engine::Outputs;
use crate::jobs::{Jobs, Running};
use crate::links::{Links, WAKER};
use crate::shared::Shared;

/// A worker with this many batches gets no more, and the node reads those records itself.
const MOST_BATCHES: usize = 1024;

/// A fetch, with the job of each of its batches.
type Parcel = (Fetch, Vec<Running>);

struct Handle {
    parcels: mpsc::Sender<Parcel>,
    waker: Arc<mio::Waker>,
    /// The batches that it has been given and has not ended.
    batches: Arc<AtomicUsize>,
}

/// The engine's side. The workers end when it is dropped.
#[derive(Default)]
pub(crate) struct Workers {
    all: Vec<Handle>,
}

impl Workers {
    pub fn start(count: usize, shared: &Arc<Shared>, secret: Option<&Secret>) -> io::Result<Self> {
        let all = (0..count).map(|_| Worker::start(shared, secret)).collect::<io::Result<_>>()?;
        Ok(Self { all })
    }

    pub fn have_room(&self) -> bool {
        self.all.iter().any(|worker| worker.batches.load(Relaxed) < MOST_BATCHES)
    }

    pub fn give(&mut self, fetch: Fetch, jobs: &mut Jobs) {
        let running = Vec::from_iter(fetch.batches.iter().map(|batch| jobs.take(batch.ticket)));
        let idlest = self.all.iter().min_by_key(|worker| worker.batches.load(Relaxed));
        let worker = idlest.expect("reads are handed off only if there is a worker");
        worker.batches.fetch_add(running.len(), Relaxed);
        let sent = worker.parcels.send((fetch, running));
        worker.waker.wake().expect("an open eventfd can be written");
        if let Err(mpsc::SendError((_, running))) = sent {
            running.into_iter().for_each(|job| _ = jobs.adopt(job));
            panic!("a worker has stopped");
        }
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for Handle { parcels, waker, .. } in self.all.drain(..) {
            drop(parcels);
            waker.wake().expect("an open eventfd can be written");
        }
    }
}

struct Worker {
    fetcher: Fetcher,
    outputs: Outputs,
    shared: Arc<Shared>,
    poller: Poller,
    parcels: mpsc::Receiver<Parcel>,
    batches: Arc<AtomicUsize>,
}

impl Worker {
    fn start(shared: &Arc<Shared>, secret: Option<&Secret>) -> io::Result<Handle> {
        let (poller, (sender, parcels)) = (Poller::new()?, mpsc::channel());
        let waker = Arc::new(mio::Waker::new(poller.registry(), WAKER)?);
        let registry = poller.registry().try_clone()?;
        let links = Links::new(shared.clone(), registry, waker.clone(), None, secret.cloned())?;
        let handle = Handle { parcels: sender, waker, batches: Arc::default() };
        let worker = Self {
            fetcher: Fetcher::new(shared.copies.clone()),
            outputs: Outputs { links, jobs: Jobs::default(), workers: Workers::default() },
            shared: shared.clone(),
            poller,
            parcels,
            batches: handle.batches.clone(),
        };
        thread::Builder::new().name("hotshard-fetch".into()).spawn(|| worker.run())?;
        Ok(handle)
    }

    /// However it ends, no caller is left waiting, and the node stops with it.
    fn run(mut self) {
        hotshard_link::ask_for_short_slices();
        if !matches!(panic::catch_unwind(panic::AssertUnwindSafe(|| self.serve())), Ok(Ok(()))) {
            tracing::error!("the node stopped: one of its threads failed");
            self.shared.order(|orders| orders.stop = true);
        }
        self.outputs.jobs.abandon();
        for (_, running) in &self.parcels {
            running.into_iter().for_each(|job| _ = self.outputs.jobs.adopt(job));
            self.outputs.jobs.abandon();
        }
    }

    fn serve(&mut self) -> io::Result<()> {
        let (mut events, mut due) = (Vec::new(), Moment(0));
        loop {
            self.poller.wait(due.min(self.outputs.links.due()).0, &mut events)?;
            let now = clock::now();
            loop {
                let (mut fetch, running) = match self.parcels.try_recv() {
                    Ok(parcel) => parcel,
                    Err(mpsc::TryRecvError::Empty) => break,
                    Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
                };
                for (batch, job) in fetch.batches.iter_mut().zip(running) {
                    batch.ticket = self.outputs.jobs.adopt(job);
                }
                self.fetcher.submit(fetch, now);
                self.fetcher.poll(now, &mut self.outputs);
            }
            self.outputs.links.serve(&events, &mut self.fetcher, (now.moment, Moment::NEVER));
            due = self.fetcher.poll(clock::now(), &mut self.outputs);
            self.batches.fetch_sub(self.outputs.jobs.finished(), Relaxed);
            let unfinished = self.outputs.jobs.take_unfinished(now.moment);
            if !unfinished.is_empty() {
                self.shared.submit(crate::queue::Parcel {
                    others: unfinished.into(),
                    ..Default::default()
                });
            }
            self.outputs.jobs.time_finished(&self.shared.latencies);
            self.outputs.jobs.hand_back();
        }
    }
}
