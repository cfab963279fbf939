//! Makes the values right again after a gap, by a scan of the cluster. It also follows each loss of data,
//! to learn which keys have survived it.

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
}

pub struct Scan {
    pub need: Need,
    /// A write that no steward noted may still be under way until then.
    begins: Instant,
    cursors: VecDeque<u64>,
    found: Vec<Entry>,
    bytes: usize,
}

impl Scan {
    /// Every steward must know of the ledger by now.
    pub fn new(need: Need, shards: u32) -> Self {
        tracing::info!("scanning the cluster for the present values");
        let (begins, cursors) =
            (Instant::now() + plus_drift(REQUEST_LIMIT), (0..shards).map(Page::cursor_of_shard));
        Self { need, begins, cursors: cursors.collect(), found: Vec::new(), bytes: 0 }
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
        let cursors = self.cursors.drain(..self.cursors.len().min(PAGES_AT_ONCE));
        for (cursor, page) in Vec::from_iter(cursors.map(|it| (it, store.scan(it, PAGE_KEYS)))) {
            let Ok(Page { entries, cursor }) = page.wait() else {
                self.cursors.push_back(cursor);
                self.begins = Instant::now() + AFTER_REFUSAL;
                continue;
            };
            self.cursors.extend((cursor != 0).then_some(cursor));
            for entry in entries.into_iter().filter(|entry| selection.has(&entry.key)) {
                self.bytes += size_of::<Entry>() + entry.key.len() + entry.value.len();
                self.found.push(entry);
            }
        }
        if self.bytes >= FOUND_BYTES || self.cursors.is_empty() {
            self.bytes = 0;
            values.merge(
                std::mem::take(&mut self.found),
                self.need.since,
                (self.need.from, store.wall()),
            )?;
        }
        Ok(self.cursors.is_empty())
    }
}

impl Need {
    /// Ends a scan, by the era that the leader has named since. A key that it did not find was deleted in
    /// the gap, unless it may have been lost. Then the ledger has the last copy.
    pub fn meet(self, present: Present, selection: &Selection, values: &mut Values) -> Result<()> {
        let mut deleted = Vec::new();
        values.each(|key, row| {
            let is_gone = present.has(row.stamp) && !row.stamp.has_reached(self.since);
            deleted.extend((is_gone && selection.has(key)).then(|| (key.to_vec(), ())));
            Ok(())
        })?;
        (values.head.scanned, values.head.scans) = (self.from, values.head.scans + 1);
        let time = hotshard_link::clock::now().wall;
        values.edit(deleted, |_, ()| Some(Row { stamp: self.from, time, value: None }))
    }
}
