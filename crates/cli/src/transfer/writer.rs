//! One stream of a load: many puts in flight, but never two for one key.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use anyhow::{Context, Result};
use hotshard_client::{
    Condition, Done, Error, Expiry, Fields, Job, Kind, Outcome, Pipeline, REQUEST_LIMIT, Store,
    Write,
};
use rustc_hash::FxHashMap;

use super::census::{Census, Counts, Fate};
use super::spared::Spared;
use super::{PAUSE, allow_retry, flush_and_wait, pipeline};
use crate::files::{Gaps, Row, quoted};

/// No more rows are taken while this much is held.
const WINDOW_BYTES: usize = 2 << 20;

/// What a row counts for, in a batch or a window, besides its key and value.
const ROW_OVERHEAD: usize = 128;

fn weight(row: &Row) -> usize {
    row.key.len() + row.value.len() + ROW_OVERHEAD
}

/// Rows in the file's order. They share one buffer, because freeing each of them on another thread
/// would slow the one thread that reads the file.
#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    rows: Vec<Head>,
}

/// All of a row but its bytes.
struct Head {
    hash: u64,
    /// Of its key and its value.
    lengths: [usize; 2],
    kind: Kind,
    expiry: Expiry,
    gaps: Option<Gaps>,
}

impl Batch {
    pub fn push(&mut self, hash: u64, row: &Row) {
        self.bytes.extend_from_slice(&row.key);
        self.bytes.extend_from_slice(&row.value);
        let (lengths, &Row { kind, expiry, gaps, .. }) = ([row.key.len(), row.value.len()], row);
        self.rows.push(Head { hash, lengths, kind, expiry, gaps });
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + self.rows.len() * ROW_OVERHEAD
    }

    /// Takes the rows, and leaves room for as many again.
    pub fn take(&mut self) -> Self {
        let bytes = Vec::with_capacity(self.bytes.capacity());
        mem::replace(self, Self { bytes, rows: Vec::with_capacity(self.rows.capacity()) })
    }

    fn rows(&self) -> impl Iterator<Item = (u64, Row<'static>)> {
        let mut end = 0;
        self.rows.iter().map(move |&Head { hash, lengths, kind, expiry, gaps }| {
            let mut next = |length| {
                end += length;
                self.bytes[end - length..end].to_vec().into()
            };
            (hash, Row { key: next(lengths[0]), kind, value: next(lengths[1]), expiry, gaps })
        })
    }
}

/// What becomes of a key that exists.
#[derive(Clone, Copy)]
pub enum Live<'a> {
    Keep,
    Overwrite,
    /// It is replaced, unless its row would [harm](Row::harm_to) it.
    Spare(&'a Spared),
}

impl Live<'_> {
    /// Whether the row is first stored only if its key is absent, and otherwise compared with it.
    fn looks_first(self, row: &Row) -> bool {
        matches!(self, Self::Spare(_)) && row.may_harm()
    }
}

struct Flight {
    row: Row<'static>,
    failing_since: Option<Instant>,
    /// An earlier try may have applied.
    is_in_doubt: bool,
    /// Later rows with the same hash. They wait, so that a key's rows apply in order.
    behind: VecDeque<Row<'static>>,
}

struct Writer<'a> {
    pipeline: Pipeline,
    /// By hash, which is also the request's token.
    flights: FxHashMap<u64, Flight>,
    retries: VecDeque<(Instant, u64)>,
    held_bytes: usize,
    live: Live<'a>,
    census: Census,
}

/// Stores every row that `batches` brings, and returns once all are acknowledged.
pub fn run(
    store: &Store,
    batches: Receiver<Batch>,
    live: Live<'_>,
    census: Census,
) -> Result<Counts> {
    let (flights, retries, held_bytes) = Default::default();
    let pipeline = pipeline(store);
    let mut writer = Writer { pipeline, flights, retries, held_bytes, live, census };
    let mut results = Vec::new();
    loop {
        if writer.flights.is_empty() {
            let Ok(batch) = batches.recv() else { return Ok(writer.census.counts()) };
            writer.take(batch);
        }
        while writer.held_bytes < WINDOW_BYTES
            && let Ok(batch) = batches.try_recv()
        {
            writer.take(batch);
        }
        writer.retry_due();
        flush_and_wait(&mut writer.pipeline);
        writer.pipeline.drain(&mut results);
        results.drain(..).try_for_each(|(hash, done)| writer.finish(hash, done))?;
    }
}

impl Writer<'_> {
    fn take(&mut self, batch: Batch) {
        for (hash, row) in batch.rows() {
            self.held_bytes += weight(&row);
            match self.flights.entry(hash) {
                Entry::Vacant(vacant) => {
                    let flight = Flight {
                        row,
                        failing_since: None,
                        is_in_doubt: false,
                        behind: VecDeque::new(),
                    };
                    vacant.insert(flight).submit(&mut self.pipeline, hash, self.live);
                }
                Entry::Occupied(occupied) => {
                    let behind = &mut occupied.into_mut().behind;
                    let replaces = !matches!(self.live, Live::Keep) && !self.live.looks_first(&row);
                    let is_moot = |last: &mut Row| last.key == row.key && replaces;
                    self.held_bytes -= behind.pop_back_if(is_moot).as_ref().map_or(0, weight);
                    behind.push_back(row);
                }
            }
        }
    }

    fn retry_due(&mut self) {
        let now = Instant::now();
        while let Some((_, hash)) = self.retries.pop_front_if(|(due, _)| *due <= now) {
            self.flights[&hash].submit(&mut self.pipeline, hash, self.live);
        }
    }

    fn finish(&mut self, hash: u64, done: Done) -> Result<()> {
        let (Done::Write(result), Entry::Occupied(mut entry)) = (done, self.flights.entry(hash))
        else {
            unreachable!("only the rows in flight are submitted");
        };
        let flight = entry.get_mut();
        match result {
            Ok(outcome) => match (self.live, outcome.steps().next().and_then(Result::ok)) {
                (Live::Spare(spared), Some(ref found)) if let Some(live) = found.inspected() => {
                    let Some(harm) = flight.row.harm_to(live) else {
                        // The row is no longer in doubt, and goes again as a plain put.
                        (flight.row.gaps, flight.failing_since) = (None, None);
                        flight.submit(&mut self.pipeline, hash, self.live);
                        return Ok(());
                    };
                    spared.add(flight.row.gaps.unwrap_or_default().line, harm);
                    self.census.add(hash, Fate::Existed);
                }
                _ => self.census.add(hash, flight.fate(&outcome)),
            },
            Err(error) => {
                allow_retry(error, &mut flight.failing_since)
                    .with_context(|| format!("cannot store {}", quoted(&flight.row.key)))?;
                flight.is_in_doubt |= error == Error::Unknown;
                self.retries.push_back((Instant::now() + PAUSE, hash));
                return Ok(());
            }
        }
        self.held_bytes -= weight(&flight.row);
        match flight.behind.pop_front() {
            Some(next) => {
                (flight.row, flight.failing_since, flight.is_in_doubt) = (next, None, false);
                flight.submit(&mut self.pipeline, hash, self.live);
            }
            None => drop(entry.remove()),
        }
        Ok(())
    }
}

impl Flight {
    fn submit(&self, pipeline: &mut Pipeline, hash: u64, live: Live<'_>) {
        let &Row { ref key, kind, ref value, expiry, .. } = &self.row;
        let looks_first = live.looks_first(&self.row);
        let if_absent = looks_first || matches!(live, Live::Keep);
        let condition = if if_absent { Condition::Absent } else { Condition::Always };
        let write = match kind {
            Kind::String => {
                Write::Put { value: value.to_vec(), condition, expiry, return_old: false }
            }
            Kind::Hash => Write::PutHash { fields: Fields::new(value).into(), condition, expiry },
        };
        // If the earlier try applied, this one finds the key there, and only its value tells whose it is.
        let asks_value = looks_first || if_absent && self.is_in_doubt;
        let write = if asks_value { Write::Atomic(vec![Write::Inspect, write]) } else { write };
        let job = Job::BulkWrite { key: key.to_vec(), write, patience: REQUEST_LIMIT };
        pipeline.submit(hash, job, REQUEST_LIMIT);
    }

    fn fate(&self, outcome: &Outcome) -> Fate {
        let is_ours = |found: Outcome| found.old.is_none_or(|old| *old == *self.row.value);
        let stored = match outcome.steps().next() {
            Some(inspected) => inspected.is_ok_and(is_ours),
            None => outcome.applied,
        };
        if stored { Fate::of_storing(self.row.expiry) } else { Fate::Existed }
    }
}
