//! Makes the values right again after a gap, by a scan of the cluster. It also follows each loss of data,
//! once the keys are restored or given up, to learn which of them are left.

use std::collections::VecDeque;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hotshard_client::{Entry, Page, Pending, REQUEST_LIMIT, Store};
use hotshard_format::time::plus_drift;

use crate::Selection;
use crate::sorter::{Found, Parts, Sorter};
use crate::values::{Present, Row, Stamp, Value, Values};

const PAGES_AT_ONCE: usize = 16;
const PAGE_KEYS: u32 = 1000;
const AFTER_REFUSAL: Duration = Duration::from_millis(20);

/// What calls for a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    /// Since when the feed is whole.
    pub since: Stamp,
    /// A scan must have begun at this version or later.
    pub from: Stamp,
    /// A restore has given the cluster back what it lost.
    pub is_restored: bool,
}

/// The pages of a scan that are yet to be read.
pub struct Pages {
    cursors: VecDeque<u64>,
    asked: VecDeque<(u64, Pending<Page>)>,
}

impl Pages {
    pub fn new(shards: u32) -> Self {
        Self { cursors: (0..shards).map(Page::cursor_of_shard).collect(), asked: VecDeque::new() }
    }

    pub fn are_read(&self) -> bool {
        self.cursors.is_empty() && self.asked.is_empty()
    }

    /// The selected keys of the next page. If that is refused, it waits a moment, and will ask again.
    pub fn read(&mut self, store: &Store, selection: &Selection) -> Option<Vec<Entry>> {
        let more = self.cursors.len().min(PAGES_AT_ONCE - self.asked.len());
        self.asked.extend(self.cursors.drain(..more).map(|it| (it, store.scan(it, PAGE_KEYS))));
        let (cursor, page) = self.asked.pop_front()?;
        let Ok(Page { mut entries, cursor }) = page.wait() else {
            self.cursors.push_back(cursor);
            thread::sleep(AFTER_REFUSAL);
            return None;
        };
        self.cursors.extend((cursor != 0).then_some(cursor));
        entries.retain(|entry| selection.has(&entry.key));
        Some(entries)
    }
}

pub struct Scan {
    pub need: Need,
    /// A write that no steward noted may still be under way until then.
    begins: Instant,
    pages: Pages,
    sorter: Sorter,
    /// What is left to store, once all pages are read and the sorter is emptied.
    parts: Option<Parts>,
}

impl Scan {
    /// Every steward must know of the ledger by now.
    pub fn new(need: Need, shards: u32, folder: &Path) -> Result<Self> {
        tracing::info!("scanning the cluster for the present values");
        let begins = Instant::now() + plus_drift(REQUEST_LIMIT);
        let (pages, sorter) = (Pages::new(shards), Sorter::new(folder)?);
        Ok(Self { need, begins, pages, sorter, parts: None })
    }

    /// Reads a page or stores some of the keys, and says whether all are stored.
    pub fn step(
        &mut self,
        store: &Store,
        selection: &Selection,
        values: &mut Values,
    ) -> Result<bool> {
        if Instant::now() < self.begins {
            thread::sleep(AFTER_REFUSAL);
            return Ok(false);
        }
        if !self.pages.are_read() {
            for Entry { key, kind, value, expires } in
                self.pages.read(store, selection).unwrap_or_default()
            {
                self.sorter.add(Found { key, value: Value { kind, bytes: value, expires } })?;
            }
            return Ok(false);
        }
        let parts = self.parts.take().map_or_else(|| Parts::of(self.sorter.take()?), Ok)?;
        let Some((found, rest)) = parts.next()? else { return Ok(true) };
        self.parts = Some(rest);
        values.merge(found, self.need.since, (self.need.from, store.wall())).map(|()| false)
    }
}

impl Need {
    /// Ends a scan, by the era that the leader has named since. A key that it did not find was deleted in
    /// the gap, unless it may have been lost and was not restored. Then the ledger has the last copy.
    pub fn meet(self, present: Present, selection: &Selection, values: &mut Values) -> Result<()> {
        let mut unfound = Vec::new();
        values.each(|key, row| {
            unfound.extend(
                (row.is_unfound(self.from) && selection.has(key)).then(|| (key.to_vec(), ())),
            );
            Ok(())
        })?;
        (values.head.scanned, values.head.scans) = (self.from, values.head.scans + 1);
        let time = hotshard_link::clock::now().wall;
        values.edit(unfound, |row, ()| {
            row.map(|row| match row.value {
                None => Row { stamp: self.from, ..row },
                Some(_) if self.is_restored || present.has(row.stamp) => {
                    Row { stamp: self.from, time, value: None }
                }
                Some(_) => Row { stamp: Stamp::GIVEN_UP, ..row },
            })
        })
    }
}
