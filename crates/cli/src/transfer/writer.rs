//! One stream of a load: many puts in flight, but never two for one key.
//!
//! A write is sent again only if it is known not to have applied. One that ends as unknown may have, and a
//! client may have changed its key since. So the key is only read, and the row is *in doubt* unless it shows there.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hint::black_box;
use std::mem;
use std::rc::Rc;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use anyhow::{Context, Result};
use hotshard_client::{
    Done, Error, Expiry, Job, Kind, Outcome, Pipeline, REQUEST_LIMIT, Store, UnixMillis, Write,
};
use hotshard_format::ids::MapVersion;
use hotshard_format::record::Content;
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_128;

use super::census::{Census, Counts, Fate};
use super::effect;
use super::in_doubt::InDoubt;
use super::spared::Spared;
use super::{PAUSE, allow_retry, flush_and_wait, pipeline};
use crate::files::{Gaps, Row, now, quoted};

/// No more rows are taken while this much is held.
const WINDOW_BYTES: usize = 3 << 20;

/// What a row counts for besides its key and value. The window then has about twice the rows that a node
/// keeps under way. More would only queue there, and leave the caches.
const ROW_OVERHEAD: usize = 768;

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
    /// [Those of its bytes](Row::append_to).
    bounds: [u32; 4],
    kind: Kind,
    expiry: Expiry,
    merges: bool,
    gaps: Option<Gaps>,
    file: usize,
    old_since: Option<MapVersion>,
}

impl Batch {
    pub fn push(&mut self, hash: u64, file: usize, row: &Row, old_since: Option<MapVersion>) {
        let bounds = row.append_to(&mut self.bytes).map(|at| at as u32);
        let &Row { kind, expiry, merges, gaps, .. } = row;
        self.rows.push(Head { hash, bounds, kind, expiry, merges, gaps, file, old_since });
    }

    pub fn weight(&self) -> usize {
        self.bytes.len() + self.rows.len() * ROW_OVERHEAD
    }

    /// Takes the rows, and leaves room for as many again.
    pub fn take(&mut self) -> Self {
        let bytes = Vec::with_capacity(self.bytes.capacity());
        mem::replace(self, Self { bytes, rows: Vec::with_capacity(self.rows.capacity()) })
    }
}

/// A row that is not done. It stays in its batch, which counts against the window until all are.
struct Held {
    batch: Rc<Batch>,
    index: u32,
    stage: Stage,
    /// If its write succeeds, it is stored. By then the row has left the caches, and is not read again.
    is_plain: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Fresh,
    /// Its key has been looked at, and it does no harm.
    Harmless,
    /// It cannot be merged into its key, and replaces it.
    Replacing,
}

impl Held {
    fn new(batch: Rc<Batch>, index: u32, live: Live<'_>) -> Self {
        let held = Self { batch, index, stage: Stage::Fresh, is_plain: false };
        let row = held.row();
        let is_plain =
            held.replaces(live) && !row.deletes() && !matches!(row.expiry, Expiry::At(_));
        Self { is_plain, ..held }
    }

    /// Whether it is stored whatever its key holds.
    fn replaces(&self, live: Live<'_>) -> bool {
        !matches!(live, Live::Keep) && !self.row().merges && !self.looks_first(live)
    }

    #[inline]
    fn row(&self) -> Row<'_> {
        let Head { bounds, kind, expiry, merges, gaps, .. } = self.batch.rows[self.index as usize];
        let part =
            |nth: usize| self.batch.bytes[bounds[nth] as usize..bounds[nth + 1] as usize].into();
        let merges = merges && self.stage != Stage::Replacing;
        Row {
            key: part(0),
            kind,
            value: part(1),
            lasting: part(2),
            expiry,
            merges,
            gaps,
            era: None,
        }
    }

    /// Whether it has yet to be compared with its key.
    fn looks_first(&self, live: Live<'_>) -> bool {
        matches!(live, Live::Spare(_)) && self.stage == Stage::Fresh && self.row().may_harm()
    }

    fn spare(&self, spared: &Spared, harm: String) -> Fate {
        let Head { file, gaps, .. } = self.batch.rows[self.index as usize];
        spared.add(file, gaps.unwrap_or_default().at, harm);
        Fate::Existed
    }

    /// Returns the bytes that this frees in the window.
    fn end(self) -> usize {
        Rc::into_inner(self.batch).map_or(0, |batch| batch.weight())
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

struct Flight {
    held: Held,
    failing_since: Option<Instant>,
    /// Its write may have applied, so from now on it only reads.
    is_in_doubt: bool,
    /// Later rows with the same hash. They wait, so that a key's rows apply in order.
    behind: VecDeque<Held>,
}

struct Writer<'a> {
    pipeline: Pipeline,
    /// By hash, which is also the request's token.
    flights: FxHashMap<u64, Flight>,
    retries: VecDeque<(Instant, u64)>,
    held_bytes: usize,
    /// When a row last ended. Refusals count against the cluster only from then, since a new one's shards
    /// get their large tables one after another.
    served: Instant,
    live: Live<'a>,
    in_doubt: &'a InDoubt,
    began: UnixMillis,
    /// Of the rows that have just ended. The census takes them together, so that its cache misses overlap.
    /// With each, whether its key was absent.
    fates: Vec<(u64, Fate, bool)>,
    census: Census,
    /// With [`Live::Keep`], the long hashes of the keys whose first rows leave nothing that would stop later ones.
    ended: FxHashSet<u128>,
}

/// Stores every row that `batches` brings, and returns once all are acknowledged.
pub fn run(
    store: &Store,
    batches: Receiver<Batch>,
    live: Live<'_>,
    in_doubt: &InDoubt,
    census: Census,
) -> Result<Counts> {
    let (flights, retries, held_bytes, fates, ended) = Default::default();
    let pipeline = pipeline(store);
    let mut writer = Writer {
        pipeline,
        flights,
        retries,
        held_bytes,
        served: Instant::now(),
        live,
        in_doubt,
        began: now(),
        fates,
        census,
        ended,
    };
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
        // A pass with nothing else in it lets the cache misses overlap.
        black_box(results.iter().filter(|(hash, _)| writer.flights[hash].held.is_plain).count());
        results.drain(..).try_for_each(|(hash, done)| writer.finish(hash, done))?;
        if !writer.fates.is_empty() {
            writer.served = Instant::now();
        }
        for (hash, fate, was_absent) in writer.fates.drain(..) {
            writer.census.add_row(hash, fate, was_absent);
        }
    }
}

impl Writer<'_> {
    fn take(&mut self, batch: Batch) {
        self.held_bytes += batch.weight();
        let batch = Rc::new(batch);
        for (index, &Head { hash, .. }) in (0..).zip(&batch.rows) {
            let held = Held::new(batch.clone(), index, self.live);
            if matches!(self.live, Live::Keep) && self.follows_end(&held.row()) {
                continue;
            }
            match self.flights.entry(hash) {
                Entry::Vacant(vacant) => {
                    let flight = Flight {
                        held,
                        failing_since: None,
                        is_in_doubt: false,
                        behind: VecDeque::new(),
                    };
                    vacant.insert(flight).submit(&mut self.pipeline, hash, self.live);
                }
                Entry::Occupied(occupied) => {
                    let (behind, row) = (&mut occupied.into_mut().behind, held.row());
                    let replaces = held.replaces(self.live);
                    let is_moot = |last: &mut Held| last.row().key == row.key && replaces;
                    self.held_bytes -= behind.pop_back_if(is_moot).map_or(0, Held::end);
                    behind.push_back(held);
                }
            }
        }
        self.held_bytes -= Rc::into_inner(batch).map_or(0, |batch| batch.weight());
    }

    /// Whether an earlier row has deleted the row's key, or had expired.
    fn follows_end(&mut self, row: &Row) -> bool {
        let hash = xxh3_128(&row.key);
        match effect::leaves_nothing(row, now()) {
            true => !self.ended.insert(hash),
            false => self.ended.contains(&hash),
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
        let was_absent = result.as_ref().is_ok_and(|it| !it.existed);
        let fate = match result {
            Ok(found) if flight.is_in_doubt => {
                flight.settle(&found, self.live, self.began).unwrap_or_else(|| {
                    self.in_doubt.add(&flight.held.row().key);
                    Fate::Existed
                })
            }
            Ok(outcome) if flight.held.is_plain && outcome.kind == Kind::String => Fate::Stored,
            // A key that is lost has nothing left to harm.
            found @ (Ok(_) | Err(Error::DataLoss))
                if let Live::Spare(spared) = self.live
                    && flight.held.looks_first(self.live) =>
            {
                // What only this load has stored is not live, and the last row wins.
                let live = found.as_ref().ok().and_then(Outcome::inspected);
                let (live, row) = (live.filter(|_| !self.census.is_new(hash)), flight.held.row());
                let Some(harm) = live.and_then(|live| row.harm_to(live)) else {
                    live.into_iter().for_each(|live| spared.note_loss(&row, live));
                    (flight.held.stage, flight.failing_since) = (Stage::Harmless, None);
                    flight.submit(&mut self.pipeline, hash, self.live);
                    return Ok(());
                };
                flight.held.spare(spared, harm)
            }
            Ok(outcome) => flight.fate(&outcome, self.live),
            Err(Error::WrongType) if let Live::Spare(spared) = self.live => {
                flight.held.spare(spared, flight.held.row().clash())
            }
            Err(Error::WrongType) if flight.held.row().merges => {
                (flight.held.stage, flight.failing_since) = (Stage::Replacing, None);
                flight.submit(&mut self.pipeline, hash, self.live);
                return Ok(());
            }
            Err(error) => {
                if error == Error::TryAgain {
                    flight.failing_since = flight.failing_since.map(|it| it.max(self.served));
                }
                allow_retry(error, &mut flight.failing_since)
                    .with_context(|| format!("cannot store {}", quoted(&flight.held.row().key)))?;
                flight.is_in_doubt |= error == Error::Unknown;
                self.retries.push_back((Instant::now() + PAUSE, hash));
                return Ok(());
            }
        };
        self.fates.push((hash, fate, was_absent));
        let done = match flight.behind.pop_front() {
            Some(next) => {
                let done = mem::replace(&mut flight.held, next);
                (flight.failing_since, flight.is_in_doubt) = (None, false);
                flight.submit(&mut self.pipeline, hash, self.live);
                done
            }
            None => entry.remove().held,
        };
        self.held_bytes -= done.end();
        Ok(())
    }
}

impl Flight {
    fn reads(&self, live: Live<'_>) -> bool {
        self.is_in_doubt || !self.held.is_plain && self.held.looks_first(live)
    }

    fn submit(&self, pipeline: &mut Pipeline, hash: u64, live: Live<'_>) {
        let row = self.held.row();
        let old_since = self.held.batch.rows[self.held.index as usize].old_since;
        let write = match self.reads(live) {
            true => Write::Inspect,
            false => effect::write(&row, matches!(live, Live::Keep), old_since),
        };
        let job = Job::BulkWrite { key: row.key.to_vec(), write, patience: REQUEST_LIMIT };
        pipeline.submit(hash, job, REQUEST_LIMIT);
    }

    fn fate(&self, outcome: &Outcome, live: Live<'_>) -> Fate {
        match live {
            Live::Keep if outcome.existed => Fate::Existed,
            Live::Spare(spared) if outcome.existed && self.held.stage == Stage::Fresh => {
                let row = self.held.row();
                spared.note_loss(&row, Content { kind: outcome.kind, ..Content::default() });
                Fate::of_storing(&row)
            }
            _ => Fate::of_storing(&self.held.row()),
        }
    }

    /// The fate of a row whose write may have applied, if sending it again would change nothing.
    fn settle(&self, found: &Outcome, live: Live<'_>, began: UnixMillis) -> Option<Fate> {
        let row = self.held.row();
        match effect::shows(&row, found.inspected(), began..=now()) {
            true => Some(Fate::of_storing(&row)),
            false => (found.existed && matches!(live, Live::Keep)).then_some(Fate::Existed),
        }
    }
}
