//! The cluster that is copied into, and the [import](hotshard_map::Import) that keeps a copy from undoing clients' writes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::{
    Condition, Done, Error, Expiry, Job, Lookups, Page, Pipeline, REQUEST_LIMIT, Store, Write,
};
use hotshard_control::{Request, Status};
use hotshard_format::ids::MapVersion;

use super::value::Value;
use crate::files::quoted;
use crate::transfer::losses::Outset;
use crate::transfer::{PAUSE, allow_retry, flush_and_wait, pipeline};

const HAS_DATA: &str = "the cluster has keys that no sync has stored, or clients have written to it since. A sync would \
                        overwrite or delete those; add --replace if that is meant";
const ENDED: &str = "a client has written to hotshard, or another sync has begun, so this one has stopped copying. Later \
                     changes of the source are not in hotshard";
const UNRESTORED: &str = "a ledger's keys wait for a restore, which could bring back keys that the source has deleted. \
                          Give them up with `hotshard accept-loss --no-restore`, or wait if the ledger has yet to join";
const LOST: &str = "hotshard has lost the key, or keeps it for a ledger that has yet to join; `hotshard status` says which";

/// This run's right to write.
pub struct Import {
    run: u64,
    began: MapVersion,
    has_ended: AtomicBool,
}

impl Import {
    /// Once this returns, no write of an earlier run can apply, and any other write ends the import first.
    pub fn begin(outset: &Outset, store: &Store, replaces: bool) -> Result<Self> {
        ensure!(outset.status.unrestored_prefixes == 0, UNRESTORED);
        let before = outset.status.import;
        let may_overwrite = replaces || before.run.is_some();
        ensure!(may_overwrite || count(store)? == 0, HAS_DATA);
        let run = fastrand::u64(..);
        outset.request(&Request::Import { run: Some(run), after: before.changed })?;
        let now = outset.status_now()?.import;
        ensure!(now.run == Some(run), ENDED);
        // A key may have come between the first look and the import.
        if !may_overwrite && count(store)? > 0 {
            outset.request(&Request::Import { run: None, after: now.changed })?;
            bail!(HAS_DATA);
        }
        Ok(Self { run, began: now.changed, has_ended: false.into() })
    }

    pub fn check(&self, status: &Status) -> Result<()> {
        self.has_ended.fetch_or(status.import.changed > self.began, Ordering::Relaxed);
        ensure!(!self.has_ended.load(Ordering::Relaxed), ENDED);
        ensure!(status.unrestored_prefixes == 0, UNRESTORED);
        Ok(())
    }
}

pub fn count(store: &Store) -> Result<u64> {
    insist(|| store.count().wait()).context("cannot count hotshard's keys")
}

fn insist<T>(mut ask: impl FnMut() -> Result<T, Error>) -> Result<T> {
    let mut failing_since = None;
    loop {
        match ask() {
            Ok(answer) => return Ok(answer),
            Err(Error::DataLoss) => bail!(LOST),
            Err(error) => allow_retry(error, &mut failing_since)?,
        }
        thread::sleep(PAUSE);
    }
}

/// One thread's way to the cluster.
pub struct Target<'a> {
    store: &'a Store,
    pipeline: Pipeline,
}

impl<'a> Target<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self { store, pipeline: pipeline(store) }
    }

    /// Each of the keys gets an answer.
    pub fn read<'k>(&self, mut keys: impl Iterator<Item = &'k [u8]>) -> Result<Lookups> {
        let mut lookups = Lookups::new();
        keys.try_for_each(|key| lookups.push(key))?;
        insist(|| {
            lookups = self.store.look_up(lookups.clone(), REQUEST_LIMIT).wait()?;
            (0..lookups.len()).try_for_each(|nth| lookups.content(nth).map(drop))
        })
        .context("cannot read from hotshard")?;
        Ok(lookups)
    }

    pub fn keys_from(&mut self, cursor: u64, count: u32) -> Result<Page> {
        insist(|| match self.run([Job::ScanKeys { cursor, count }]).pop() {
            Some((_, Done::Scan(page))) => page,
            _ => unreachable!("it was a scan"),
        })
        .context("cannot list hotshard's keys")
    }

    /// Gives each key its value, or deletes it. Nothing else writes them, so a write in doubt is sent again.
    pub fn store(&mut self, import: &Import, mut keys: Vec<(&[u8], Option<&Value>)>) -> Result<()> {
        let mut failing_since: Option<Instant> = None;
        while !keys.is_empty() {
            ensure!(!import.has_ended.load(Ordering::Relaxed), ENDED);
            let jobs = keys.iter().map(|(key, value)| {
                let write = value.map_or(Write::Delete { return_old: false }, |it| {
                    Write::put_any(
                        it.kind,
                        &it.bytes,
                        Condition::Always,
                        it.expires.map_or(Expiry::Never, Expiry::At),
                    )
                });
                let write =
                    Write::Atomic(vec![Write::AllOrNone, Write::Importing(import.run), write]);
                Job::BulkWrite { key: key.to_vec(), write, patience: REQUEST_LIMIT }
            });
            let failed = self.run(jobs).into_iter().filter_map(|(nth, done)| match done {
                Done::Write(result) => Some((keys[nth as usize], result.err()?)),
                _ => unreachable!("they were writes"),
            });
            let failed = Vec::from_iter(failed);
            failing_since = failing_since.filter(|_| failed.len() == keys.len());
            for ((key, _), error) in &failed {
                let allowed = if *error == Error::DataLoss {
                    Err(anyhow::anyhow!(LOST))
                } else {
                    allow_retry(*error, &mut failing_since)
                };
                allowed.with_context(|| format!("cannot store {}", quoted(key)))?;
            }
            keys = failed.into_iter().map(|it| it.0).collect();
            thread::sleep(PAUSE * u32::from(!keys.is_empty()));
        }
        Ok(())
    }

    /// The results, each with the place of its job.
    fn run(&mut self, jobs: impl IntoIterator<Item = Job>) -> Vec<(u64, Done)> {
        let count =
            (0..).zip(jobs).map(|(nth, job)| self.pipeline.submit(nth, job, REQUEST_LIMIT)).count();
        let mut results = Vec::with_capacity(count);
        while results.len() < count {
            flush_and_wait(&mut self.pipeline);
            self.pipeline.drain(&mut results);
        }
        results
    }
}
