//! Keeps the keys of one primary the same in hotshard, or only compares them.
//!
//! There is one step, which reads some keys on both sides and stores those that differ. It is taken for every key that
//! either side lists, and again for each that changes. No other thread takes these keys, so a later read is stored later.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hotshard_client::{MAX_KEY, MAX_KEYS, UnixMillis};
use indexmap::IndexSet;
use parking_lot::Mutex;
use redis::cmd;

use super::fetch::{BATCH_BYTES, Fetcher, Found};
use super::layout::{Account, Layout, Life, SKEW_MILLIS, check_clock};
use super::server::Access;
use super::target::{Import, Target};
use super::tracker::Changes;
use super::value::agree;
use crate::files::{self, quoted};
use crate::output::note;

/// The source is asked for this many keys at once.
pub const BATCH_KEYS: usize = 2000;
/// A step takes several batches, since most of the time for one would go to waiting for hotshard's round trips.
/// These fit in one request, though a page can have a few more keys than it was asked for.
const SCAN_PAGES: usize = MAX_KEYS / BATCH_KEYS - 1;
/// Of the keys that differ, one primary's worker knows this many by name.
const MOST_NAMED: usize = 100_000;
/// The layout is looked at no more often than this.
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// What a worker has come to.
#[derive(Default)]
pub struct Standing {
    pub listed: u64,
    pub stored: u64,
    pub deleted: u64,
    /// It has been through all keys, and through every change before this time.
    pub complete_at: Option<Instant>,
    /// When the last change came that made a key differ.
    pub changed_at: Option<Instant>,
    /// The keys that hotshard cannot hold.
    pub unfit: BTreeMap<Vec<u8>, String>,
    /// If it only compares, the keys that differ and how, and whether there are further ones.
    pub differing: BTreeMap<Vec<u8>, &'static str>,
    pub has_more_differing: bool,
}

pub struct Worker<'a> {
    pub access: &'a Access,
    pub layout: &'a Layout,
    pub place: usize,
    pub life: Life,
    pub fetcher: Fetcher,
    pub target: Target<'a>,
    /// Without one it only compares.
    pub import: Option<&'a Import>,
    /// It stores nothing until it has deleted the keys that the source lacks.
    pub deletes_first: bool,
    pub changes: &'a Mutex<Changes>,
    pub standing: &'a Mutex<Standing>,
}

impl Worker<'_> {
    /// Runs for as long as it `goes_on`. Hotshard's own keys come through `listed`, which closes after the last.
    pub fn run(mut self, listed: Receiver<Vec<Vec<u8>>>, goes_on: impl Fn() -> bool) -> Result<()> {
        let (mut cursor, mut listed, mut checked) = (Some(0), Some(listed), Instant::now());
        while goes_on() {
            let Changes { keys, last, until, .. } = self.changes.lock().take();
            let mut keys = Vec::from_iter(keys);
            // The scan will then come to every key that the source has.
            let only_deletes = self.deletes_first && listed.is_some();
            if only_deletes {
                keys = self.fetcher.absent(keys)?;
            }
            if self.settle(&keys)? {
                self.standing.lock().changed_at = last;
            }
            // A busy source must not starve the passes.
            for nth in 0..=keys.len() / BATCH_KEYS {
                if !only_deletes && nth % SCAN_PAGES == 0 {
                    cursor = cursor.map(|it| self.scan(it)).transpose()?.flatten();
                }
                match listed.as_ref().map(Receiver::try_recv) {
                    Some(Ok(keys)) => {
                        let absent = self.fetcher.absent(keys)?;
                        self.settle(&absent)?;
                    }
                    Some(Err(TryRecvError::Disconnected)) => listed = None,
                    Some(Err(_)) if cursor.is_none() || only_deletes => {
                        thread::sleep(Duration::from_millis(1));
                    }
                    _ => {}
                }
            }
            let is_through = cursor.is_none() && listed.is_none();
            if checked.elapsed() >= CHECK_EVERY {
                // Another sync may be mending them.
                let differing = Vec::from_iter(
                    self.standing.lock().differing.keys().filter(|_| is_through).cloned(),
                );
                self.settle(&differing)?;
                self.check()?;
                checked = Instant::now();
                self.standing.lock().complete_at = until.filter(|_| is_through);
            } else if is_through && keys.is_empty() {
                thread::sleep(super::POLL);
            }
        }
        Ok(())
    }

    /// Fails unless the primary still has the keys that it had when the tracking began.
    fn check(&mut self) -> Result<()> {
        let server = &mut self.fetcher.server;
        let Account { layout, life, .. } = Account::of(server, self.access)?;
        if (&layout, &life) != (self.layout, &self.life) {
            return Err(
                server.setback("has seen a failover, a move of slots or a swap of databases")
            );
        }
        check_clock(server)
    }

    /// Settles some pages of the primary's keys, and gives the cursor of the next.
    fn scan(&mut self, mut cursor: u64) -> Result<Option<u64>> {
        // A key must not come twice in a step, where two writes of it would have no order.
        let mut keys = IndexSet::<Vec<u8>>::new();
        for _ in 0..SCAN_PAGES {
            let page: Vec<Vec<u8>>;
            (cursor, page) =
                self.fetcher.server.ask(cmd("SCAN").arg((cursor, "COUNT", BATCH_KEYS)))?;
            keys.extend(page);
            if cursor == 0 {
                break;
            }
        }
        self.standing.lock().listed += keys.len() as u64;
        self.settle(&Vec::from_iter(keys))?;
        Ok(Some(cursor).filter(|it| *it != 0))
    }

    /// Says whether any of the keys differed by more than what is about to expire.
    fn settle(&mut self, keys: &[Vec<u8>]) -> Result<bool> {
        // A migration that was given up can leave keys on a server that no client can ask for them.
        let own = Vec::from_iter(
            keys.iter().filter(|it| self.layout.owner_of(it) == self.place).cloned(),
        );
        let (mut rest, mut differed) = (&own[..], false);
        while !rest.is_empty() {
            let (step, mut found, mut bytes) = (&rest[..rest.len().min(MAX_KEYS)], Vec::new(), 0);
            while let Some(batch) = step[found.len()..].chunks(BATCH_KEYS).next()
                && bytes < BATCH_BYTES
            {
                let more = self.fetcher.fetch(batch)?;
                bytes += more.iter().flat_map(Found::value).map(|it| it.bytes.len()).sum::<usize>();
                found.extend(more);
            }
            differed |= self.settle_found(&rest[..found.len()], &found)?;
            rest = &rest[found.len()..];
        }
        Ok(differed)
    }

    fn settle_found(&mut self, keys: &[Vec<u8>], found: &[Found]) -> Result<bool> {
        self.note_unfit(keys, found);
        let storable = || keys.iter().zip(found).filter(|it| it.0.len() <= MAX_KEY);
        let held = self.target.read(storable().map(|it| &it.0[..]))?;
        let (horizon, mut differed, mut stale) =
            (UnixMillis(files::now().0 + SKEW_MILLIS), false, Vec::new());
        let mut standing = self.standing.lock();
        for (nth, (key, found)) in storable().enumerate() {
            let value = found.value();
            let sides = [value.map(|it| it.content()), held.content(nth)?];
            let differs = !agree(sides, horizon);
            differed |= differs;
            if self.import.is_some() {
                stale
                    .extend((differs || !agree(sides, UnixMillis(0))).then_some((&key[..], value)));
            } else if !differs {
                standing.differing.remove(key);
            } else if standing.differing.len() < MOST_NAMED || standing.differing.contains_key(key)
            {
                let how = match sides {
                    [None, _] => "is only in hotshard",
                    [_, None] => "is not in hotshard",
                    _ => "has another value or expiry in hotshard",
                };
                standing.differing.insert(key.clone(), how);
            } else {
                standing.has_more_differing = true;
            }
        }
        let deleted = stale.iter().filter(|it| it.1.is_none()).count() as u64;
        (standing.stored, standing.deleted) =
            (standing.stored + stale.len() as u64 - deleted, standing.deleted + deleted);
        drop(standing);
        self.import.map_or(Ok(()), |import| self.target.store(import, stale))?;
        Ok(differed)
    }

    fn note_unfit(&self, keys: &[Vec<u8>], found: &[Found]) {
        let unfit = &mut self.standing.lock().unfit;
        for (key, found) in keys.iter().zip(found) {
            match found {
                Found::Unfit(why) if unfit.insert(key.clone(), why.clone()).is_none() => {
                    note(format_args!("the key {} {why}", quoted(key)));
                }
                Found::Unfit(_) => {}
                _ => _ = unfit.remove(key),
            }
        }
    }
}
