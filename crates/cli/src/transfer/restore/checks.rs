//! What must hold before a restore stores anything.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::{Entry, Kind, REQUEST_LIMIT, Store, UnixMillis};
use hotshard_format::ids::MapVersion;
use hotshard_ledger::{Last, Pages, Present, Readiness, Saved};
use hotshard_map::{Guard, Map};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Args;
use crate::transfer::summary::plural;
use crate::transfer::{PATIENCE, PAUSE, allow_retry};

const LOOK: Duration = Duration::from_millis(100);
/// A ledger that has just been started joins within this time.
const STARTING: Duration = Duration::from_secs(5);
const KEYS_AT_ONCE: usize = 256;
const OR_STALE: &str =
    "to store its values all the same, which can undo spends and deletes, add --stale";
const OR_NEW_CLUSTER: &str = "restore it in a new cluster";

pub struct Checks<'a> {
    pub args: &'a Args,
    pub store: &'a Store,
    pub present: Present,
}

impl Checks<'_> {
    /// The map, once it is at least this new.
    pub fn map(&self, least: MapVersion) -> Result<Map> {
        self.await_version(least, |map| map.version)?;
        self.store.with_map(Map::clone).context("this command's node does not answer")
    }

    pub fn await_version(&self, least: MapVersion, of: fn(&Map) -> MapVersion) -> Result<()> {
        let began = Instant::now();
        while self.store.with_map(of) < Some(least) {
            ensure!(
                began.elapsed() < PATIENCE,
                "the cluster's map does not move on; see `hotshard status`"
            );
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    /// The guard that the keys get during this restore, or `None` if it has nothing to do.
    pub fn guard(&self, saved: &Saved, map: &Map) -> Result<Option<Guard>> {
        let (restores, keys) = (&map.feed.restores, &saved.selection);
        let guard = restores.guard_of_any(keys);
        let has_no_past = saved.is_whole && saved.cluster() == map.settings.cluster;
        ensure!(
            self.args.stale || guard != Some(Guard::Foreign) || !has_no_past,
            "these keys wait for an earlier cluster's values, and this ledger began with the present one; \
             use another ledger's folder, or {OR_STALE}"
        );
        let runs = || restores.runs_of_any(keys);
        // A folder that has moved cannot be told from a backup.
        let others = || runs().filter(|run| run.folder != saved.identity);
        ensure!(
            !others().any(|run| !run.has_ended),
            "a restore of these keys from another folder has not ended, and its values do not go with this \
             one's ids; run that again, or {OR_NEW_CLUSTER}"
        );
        if self.args.replace {
            ensure!(
                !runs().any(|run| run.has_ended),
                "these keys have been restored already, and --replace would undo what was written since; \
                 if this folder has better values, {OR_NEW_CLUSTER}"
            );
            return Ok(Some(Guard::Replaced));
        }
        ensure!(
            guard != Some(Guard::Replaced),
            "a restore with --replace has not ended; run that again"
        );
        ensure!(
            guard.is_some() || others().next().is_none(),
            "these keys have been restored already, from another folder or before this one was moved; \
             if this folder has better values, {OR_NEW_CLUSTER}"
        );
        if restores.have_ended(keys) {
            return Ok(None);
        }
        if saved.cluster() != map.settings.cluster {
            let is_kept = keys.prefixes.iter().any(|prefix| restores.kept.contains(prefix));
            ensure!(
                self.args.stale || guard == Some(Guard::Foreign) || !is_kept,
                "this cluster has had these keys, and the ledger has not followed it; {OR_STALE}"
            );
            return Ok(Some(Guard::Foreign));
        }
        if guard.is_none() {
            let mut has_any = false;
            saved.each_value(self.present, |_, last| {
                has_any |= matches!(last, Last::Earlier(Some(_)) | Last::GivenUp(_));
            })?;
            ensure!(
                self.args.stale || !has_any,
                "the ledger's keys were given up, and may have been written since; {OR_STALE}"
            );
            return Ok(has_any.then_some(Guard::Lost));
        }
        Ok(guard)
    }

    /// Waits until the folder has the changes that were made `before` that version.
    pub fn await_ledger(&self, before: MapVersion) -> Result<()> {
        let began = Instant::now();
        loop {
            match Readiness::of(&self.args.data, &self.map(before)?, before)? {
                Readiness::Current => return Ok(()),
                Readiness::CatchingUp if began.elapsed() < PATIENCE => {}
                _ if self.args.stale => return Ok(()),
                Readiness::Stopped if began.elapsed() < STARTING => {}
                other => bail!(complaint(other)),
            }
            thread::sleep(LOOK);
        }
    }

    /// Fails unless the folder has all changes so far, or is getting them.
    pub fn expect_ledger(&self, map: &Map) -> Result<()> {
        match Readiness::of(&self.args.data, map, map.version.next())? {
            found @ (Readiness::Stopped | Readiness::Stale) if !self.args.stale => {
                bail!(complaint(found))
            }
            _ => Ok(()),
        }
    }

    /// No key is stored that the folder has heard of since the last loss, so the cluster must hold those as the
    /// folder does. A key may differ only because a running ledger has yet to read its next change.
    pub fn expect_live_values(&self) -> Result<()> {
        let read = || -> Result<_> {
            let (saved, mut rows) = (Saved::open(&self.args.data)?, FxHashMap::default());
            let now = self.store.wall();
            saved.each_present(self.present, |key, value, time| {
                let value = value.filter(|it| it.expires.is_none_or(|at| at > now));
                let hash = value.map(|it| digest(it.kind, &it.bytes, it.expires));
                rows.insert(key.to_vec(), (hash, time));
            })?;
            Ok((saved, rows))
        };
        let (saved, mut differing) = read()?;
        if differing.is_empty() {
            return Ok(());
        }
        let (live, began) = (self.live_keys(&saved)?, Instant::now());
        drop(saved);
        differing.retain(|key, (hash, _)| live.get(key) != hash.as_ref());
        while !differing.is_empty() {
            let map = self.map(MapVersion(1))?;
            let readiness = Readiness::of(&self.args.data, &map, map.version.next())?;
            ensure!(
                began.elapsed()
                    < if readiness == Readiness::CatchingUp { PATIENCE } else { STARTING },
                "the cluster has later values for {} of the ledger's, and a restore goes back only across a loss; \
                 leave out --replace to restore only the keys that were lost, or go back to this folder's values \
                 in a new cluster",
                plural(differing.len() as u64, "key")
            );
            thread::sleep(LOOK);
            let (_, rows) = read()?;
            differing.retain(|key, row| rows.get(key) == Some(row));
        }
        Ok(())
    }

    /// Counts the lost keys whose last changes the ledger may lack.
    pub fn count_doubtful(&self, guarded: MapVersion) -> Result<u64> {
        // Until then the map may list a steward that has died.
        self.await_version(guarded, |map| map.globals.settled)?;
        let (map, mut keys, mut count) = (self.map(guarded)?, Vec::new(), 0);
        Saved::open(&self.args.data)?.each_doubtful(self.present, &map, |key| {
            keys.push(key.to_vec());
            if keys.len() == KEYS_AT_ONCE {
                count += self.count_absent(std::mem::take(&mut keys))?;
            }
            Ok(())
        })?;
        Ok(count + self.count_absent(keys)?)
    }

    fn count_absent(&self, mut keys: Vec<Vec<u8>>) -> Result<u64> {
        let (mut count, mut failing_since) = (0, None);
        while !keys.is_empty() {
            let found = self.store.get_many(&keys, REQUEST_LIMIT).wait()?;
            let mut contents = (0..keys.len()).map(|nth| found.content(nth));
            keys.retain(|_| match contents.next() {
                Some(Ok(content)) => {
                    count += u64::from(content.is_none());
                    false
                }
                _ => true,
            });
            if let Some(error) = (0..found.len()).find_map(|nth| found.content(nth).err()) {
                allow_retry(error, &mut failing_since)?;
                thread::sleep(PAUSE);
            }
        }
        Ok(count)
    }

    /// The ledger's keys that the cluster has, each with a hash of what it holds.
    pub fn live_keys(&self, saved: &Saved) -> Result<FxHashMap<Vec<u8>, u64>> {
        let (mut pages, mut live) = (Pages::new(self.store.status().shards), FxHashMap::default());
        let mut advanced = Instant::now();
        while !pages.are_read() {
            if let Some(entries) = pages.read(self.store, &saved.selection) {
                let digested = |it: Entry| (it.key, digest(it.kind, &it.value, it.expires));
                live.extend(entries.into_iter().map(digested));
                advanced = Instant::now();
            }
            ensure!(
                advanced.elapsed() < PATIENCE,
                "the cluster cannot be scanned; see `hotshard status`"
            );
        }
        Ok(live)
    }

    /// Before a new cluster has heard of a ledger, its keys may be made from nothing or from an old dump.
    pub fn refuse_rivals(&self, saved: &Saved) -> Result<()> {
        let (live, mut rivals) = (self.live_keys(saved)?, 0);
        if !live.is_empty() {
            // A running ledger hears of each key that is set while it is guarded.
            thread::sleep(Duration::from_secs(1));
            Saved::open(&self.args.data)?.each_value(self.present, |key, last| {
                if let (Last::Earlier(value), Some(hash)) = (last, live.get(key)) {
                    rivals += u64::from(
                        value.is_none_or(|it| digest(it.kind, &it.bytes, it.expires) != *hash),
                    );
                }
            })?;
        }
        ensure!(
            rivals == 0,
            "this cluster has other values for {} of the ledger's, which may come from an old dump or from a \
             write that found nothing; add --replace to overwrite them, or --keep-live if they are right",
            plural(rivals, "key")
        );
        Ok(())
    }
}

fn digest(kind: Kind, value: &[u8], expires: Option<UnixMillis>) -> u64 {
    xxh3_64_with_seed(value, expires.map_or(0, |at| at.0) << 2 | kind as u64)
}

fn complaint(readiness: Readiness) -> String {
    match readiness {
        Readiness::Stale => format!(
            "the ledger's values may be out of date, since it was behind when data was lost, or its scan \
             after a gap had not ended; use another ledger's folder, or {OR_STALE}"
        ),
        Readiness::Stopped => format!("the pool may have changes that the ledger has not read; start the ledger, or {OR_STALE}"),
        _ => "the ledger is still catching up; run this again when it has, with the folder that it runs on".to_owned(),
    }
}
