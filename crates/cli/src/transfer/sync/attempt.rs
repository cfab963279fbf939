//! One pass over all keys and the following of changes after it, for as long as nothing is missed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use anyhow::Result;
use hotshard_client::{Page, Store};
use parking_lot::Mutex;
use redis::ProtocolVersion;

use super::POLL;
use super::fetch::Fetcher;
use super::layout::{Account, Layout, Life};
use super::server::{Access, Setback};
use super::target::{self, Import, Target};
use super::tracker::{Changes, Tracker};
use super::worker::{BATCH_KEYS, Standing, Worker};

pub struct Attempt<'a> {
    pub access: &'a Access,
    pub layout: Layout,
    pub stores: &'a [Store],
    pub import: Option<&'a Import>,
    pub deletes_first: bool,
    pub standings: &'a [Mutex<Standing>],
}

/// Stops all threads when the first fails.
#[derive(Default)]
struct Crew {
    has_ended: AtomicBool,
    error: Mutex<Option<anyhow::Error>>,
}

impl Crew {
    fn goes_on(&self) -> bool {
        !self.has_ended.load(Ordering::Relaxed)
    }

    /// An error that another attempt would not mend outranks a setback.
    fn end(&self, result: Result<()>) {
        let mut kept = self.error.lock();
        if let Err(error) = result
            && kept.as_ref().is_none_or(|it| it.is::<Setback>() && !error.is::<Setback>())
        {
            *kept = Some(error);
        }
        self.has_ended.store(true, Ordering::Relaxed);
    }
}

impl Attempt<'_> {
    /// Works until `is_over` says so, or anything fails.
    pub fn run(&self, mut is_over: impl FnMut() -> Result<bool>) -> Result<()> {
        let has_own_keys = target::count(&self.stores[0])? > 0;
        let (crew, count) = (&Crew::default(), self.standings.len());
        let changes = Vec::from_iter((0..count).map(|_| Mutex::<Changes>::default()));
        // All tracking begins before any key is read.
        let links = (0..count).map(|place| self.connect(place)).collect::<Result<Vec<_>>>()?;
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..count).map(|_| mpsc::sync_channel(4)).unzip();
        thread::scope(|scope| {
            for (place, ((mut tracker, fetcher, life), listed)) in
                links.into_iter().zip(receivers).enumerate()
            {
                let (changes, standing) = (&changes[place], &self.standings[place]);
                let mut track = move || {
                    while crew.goes_on() {
                        tracker.catch_up(changes)?;
                        thread::sleep(POLL);
                    }
                    Ok(())
                };
                scope.spawn(move || crew.end(track()));
                scope.spawn(move || {
                    let (&Self { access, ref layout, import, deletes_first, .. }, target) =
                        (self, Target::new(&self.stores[place % self.stores.len()]));
                    let worker = Worker {
                        access,
                        layout,
                        place,
                        life,
                        fetcher,
                        target,
                        import,
                        deletes_first,
                        changes,
                        standing,
                    };
                    crew.end(worker.run(listed, || crew.goes_on()));
                });
            }
            scope.spawn(move || {
                // The workers take a closed channel for the last key, so a failure must show first.
                if has_own_keys && let Err(error) = self.list_own_keys(&senders, crew) {
                    crew.end(Err(error));
                }
            });
            while crew.goes_on() {
                match is_over() {
                    Ok(false) => thread::sleep(POLL),
                    ended => crew.end(ended.map(drop)),
                }
            }
        });
        crew.error.lock().take().map_or(Ok(()), Err)
    }

    fn connect(&self, place: usize) -> Result<(Tracker, Fetcher, Life)> {
        let address = &self.layout.primaries[place].address;
        let mut server = self.access.connect(address, ProtocolVersion::RESP2)?;
        let Account { layout, life, .. } = Account::of(&mut server, self.access)?;
        if layout != self.layout {
            return Err(server.setback("does not yet agree with the others on who has which slots"));
        }
        let tracker = Tracker::start(self.access.connect(address, ProtocolVersion::RESP3)?)?;
        Ok((tracker, Fetcher::new(server)?, life))
    }

    /// Gives each of hotshard's keys to its worker, which finds those that the source lacks.
    fn list_own_keys(&self, workers: &[SyncSender<Vec<Vec<u8>>>], crew: &Crew) -> Result<()> {
        let (mut target, mut next) = (Target::new(&self.stores[0]), Some(0));
        let mut batches = vec![Vec::new(); workers.len()];
        while let Some(from) = next.filter(|_| crew.goes_on()) {
            let Page { entries, cursor } = target.keys_from(from, BATCH_KEYS as u32)?;
            next = Some(cursor).filter(|it| *it != 0);
            entries.into_iter().for_each(|it| batches[self.layout.owner_of(&it.key)].push(it.key));
            for (batch, worker) in batches.iter_mut().zip(workers) {
                // A worker that has ended has ended the attempt.
                if batch.len() >= BATCH_KEYS || next.is_none() {
                    _ = worker.send(std::mem::take(batch));
                }
            }
        }
        Ok(())
    }
}
