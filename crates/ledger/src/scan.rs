//! Makes the values right again after a gap, by a scan of the cluster. It also follows each loss of data,
//! once the keys are restored or given up, to learn which of them are left.

use std::collections::VecDeque;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hotshard_client::{Entry, Page, REQUEST_LIMIT, Store};
use hotshard_format::time::plus_drift;

use crate::Selection;
use crate::values::{Present, Row, Stamp, Values};

const PAGES_AT_ONCE: usize = 16;
const PAGE_KEYS: u32 = 1000;
/// What has been found is stored when it takes this much.
const FOUND_BYTES: usize = 16 << 20;
const AFTER_REFUSAL: Duration = Duration::from_millis(200);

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
pub struct Pages(VecDeque<u64>);

impl Pages {
    pub fn new(shards: u32) -> Self {
        Self((0..shards).map(Page::cursor_of_shard).collect())
    }

    pub fn are_read(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads a few, and says whether none was refused.
    pub fn read(
        &mut self,
        store: &Store,
        selection: &Selection,
        mut found: impl FnMut(Entry),
    ) -> bool {
        let (cursors, mut all_came) = (self.0.drain(..self.0.len().min(PAGES_AT_ONCE)), true);
        for (cursor, page) in Vec::from_iter(cursors.map(|it| (it, store.scan(it, PAGE_KEYS)))) {
            let Ok(Page { entries, cursor }) = page.wait() else {
                self.0.push_back(cursor);
                all_came = false;
                continue;
            };
            self.0.extend((cursor != 0).then_some(cursor));
            entries.into_iter().filter(|entry| selection.has(&entry.key)).for_each(&mut found);
        }
        all_came
    }
}

pub struct Scan {
    pub need: Need,
    /// A write that no steward noted may still be under way until then.
    begins: Instant,
    pages: Pages,
    found: Vec<Entry>,
    bytes: usize,
}

impl Scan {
    /// Every steward must know of the ledger by now.
    pub fn new(need: Need, shards: u32) -> Self {
        tracing::info!("scanning the cluster for the present values");
        let begins = Instant::now() + plus_drift(REQUEST_LIMIT);
        Self { need, begins, pages: Pages::new(shards), found: Vec::new(), bytes: 0 }
    }

    /// Reads a few pages, and says whether all are read.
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
        let keep = |entry: Entry| {
            self.bytes += size_of::<Entry>() + entry.key.len() + entry.value.len();
            self.found.push(entry);
        };
        if !self.pages.read(store, selection, keep) {
            self.begins = Instant::now() + AFTER_REFUSAL;
        }
        if self.bytes >= FOUND_BYTES || self.pages.are_read() {
            self.bytes = 0;
            values.merge(
                std::mem::take(&mut self.found),
                self.need.since,
                (self.need.from, store.wall()),
            )?;
        }
        Ok(self.pages.are_read())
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
