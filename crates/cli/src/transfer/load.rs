//! `hotshard load`: fills the store from a file.

use std::fs::File;
use std::io::{self, Read};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_client::{Expiry, Fields, Kind};
use indicatif::ProgressBar;

use super::backup::kept_beside;
use super::census::{Census, Counts, Fate};
use super::losses::Outset;
use super::spared::Spared;
use super::summary::Summary;
use super::writer::{self, Batch, Live};
use super::{Membership, Progress, join_all, progress_bar};
use crate::files::{self, Columns, Notes, Row, Rows, quoted};
use crate::output::{Output, note};
use crate::signals::Stop;
use crate::stdio;

const BATCH_BYTES: usize = 128 << 10;
const QUEUED_BATCHES: usize = 16;
/// With `--rate`, how much of a second's rows go out together.
const PACE_STEPS: u64 = 1000;
/// With `--rate`, how much lost time is made up for. It covers sleeps that end late.
const MOST_CREDIT: Duration = Duration::from_millis(20);
const ROWS_BETWEEN_UPDATES: u64 = 4096;
const CHECK_THREADS: usize = 8;
const PREVIEW_ROWS: u64 = 10;
const PREVIEW_FIELDS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// A CSV file, a JSON Lines file or a dump; - for standard input
    file: PathBuf,
    /// Leave keys that exist as they are, so that a restore overwrites no live write
    #[arg(long)]
    if_absent: bool,
    /// Store a row even if it takes an expiry or a field from a live key by leaving it blank, or
    /// replaces a counter with a value like 1200.0
    #[arg(long, conflicts_with = "if_absent")]
    overwrite: bool,
    /// From a dump that is older than a loss, also store the keys that a ledger can restore
    #[arg(long)]
    ledger_keys: bool,
    /// Only check the file and show its first rows. Needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Do not read the whole file before loading it. A fault then stops the load part way
    #[arg(long, conflicts_with = "dry_run")]
    no_check: bool,
    /// The most keys to load each second, to spare a cluster that is serving traffic
    #[arg(long, value_name = "KEYS")]
    rate: Option<NonZeroU64>,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    reading: files::Options,
}

pub fn run(args: Args) -> Result<()> {
    let (start, name) = (Instant::now(), args.file.display());
    if args.dry_run {
        let (summary, preview) = dry_run(&args).with_context(|| name.to_string())?;
        let summary = summary.timed(start.elapsed());
        return args.output.report(&summary, preview + &summary.of_check(args.if_absent));
    }
    // A missing cluster should not come to light only after a long check.
    args.membership.target.access()?;
    let checked = !args.no_check && args.file != Path::new("-") && !is_stream(&args.file);
    let columns = match checked.then(|| quick_check(&args)) {
        None => Columns::default(),
        Some(Some(columns)) => columns,
        Some(None) => check(&args).with_context(|| format!("nothing was loaded: {name}"))?,
    };
    let summary = load(&args, columns)?.timed(start.elapsed());
    args.output.report(&summary, summary.of_load(args.if_absent))
}

/// A pipe can be read only once.
fn is_stream(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| !metadata.is_file())
}

/// `None` unless the file is text and has no fault.
fn quick_check(args: &Args) -> Option<Columns> {
    let length = args.file.metadata().map_or(0, |metadata| metadata.len());
    let threads = thread::available_parallelism().map_or(1, usize::from).min(CHECK_THREADS);
    if length == 0 {
        return None;
    }
    let bar = progress_bar("checking", Some(length)).ok()?;
    files::parts::check(&args.file, threads as u64, &args.reading, &bar)
}

/// The file, being read.
struct Source {
    rows: Box<dyn Rows>,
    notes: Notes,
    columns: Columns,
    /// The rows that were left out for lack of a value. They are not in `progress`.
    skipped: u64,
    bar: ProgressBar,
    progress: Progress,
    rows_between_updates: u64,
}

impl Source {
    fn open(args: &Args, verb: &'static str) -> Result<Self> {
        let (input, length): (Box<dyn Read>, _) = if args.file == Path::new("-") {
            (Box::new(stdio::as_file(io::stdin())?), None)
        } else {
            let file = File::open(&args.file)?;
            let metadata = file.metadata()?;
            (Box::new(file), metadata.is_file().then_some(metadata.len()))
        };
        let (bar, mut notes) = (progress_bar(verb, length)?, Notes::default());
        let rows = files::open(bar.wrap_read(input), &args.file, &args.reading, &mut notes)?;
        let rows_between_updates = args.rate.map_or(u64::MAX, u64::from).min(ROWS_BETWEEN_UPDATES);
        let (columns, skipped, progress) = Default::default();
        Ok(Self { rows, notes, columns, skipped, bar, progress, rows_between_updates })
    }

    /// Gives each row to `take` with its number, from 1. With `aloud` it prints the notes too.
    fn read(&mut self, aloud: bool, mut take: impl FnMut(u64, &Row) -> Result<()>) -> Result<()> {
        loop {
            let row = self.rows.next_row(&mut self.notes);
            for text in self.notes.fresh().iter().filter(|_| aloud) {
                self.bar.suspend(|| note(text));
            }
            let Some(mut row) = row? else { return Ok(()) };
            self.columns.compare(&mut row);
            if row.is_skipped() {
                self.skipped += 1;
                continue;
            }
            take(self.progress.rows + 1, &row)?;
            self.progress.add(&row.key, &row.value);
            if self.progress.rows.is_multiple_of(self.rows_between_updates) {
                self.progress.show(&self.bar);
            }
        }
    }

    fn summary(self, counts: Counts) -> Summary {
        Summary::new(self.progress, counts).with_skipped(self.skipped).with_notes(self.notes)
    }
}

/// Reads the whole file. The load that follows prints the notes.
fn check(args: &Args) -> Result<Columns> {
    let mut source = Source::open(args, "checking")?;
    source.read(false, |_, _| Ok(()))?;
    Ok(source.columns)
}

/// Tells what loading the file into an empty store would do, and gives its first rows as text.
fn dry_run(args: &Args) -> Result<(Summary, String)> {
    let mut source = Source::open(args, "checking")?;
    let (mut census, mut preview) = (Census::new(1), String::new());
    source.read(true, |number, row| {
        if number <= PREVIEW_ROWS {
            preview += &describe(row);
        }
        census.add(Census::hash(&row.key), Fate::of_storing(row.expiry));
        Ok(())
    })?;
    Ok((source.summary(census.counts()), preview))
}

fn describe(row: &Row) -> String {
    let expiry = match row.expiry {
        Expiry::AfterMillis(millis) => format!(", expires {} s after loading", millis / 1000),
        Expiry::At(at) => format!(", expires at {} ms", at.0),
        Expiry::Never | Expiry::Keep => String::new(),
    };
    let value = match row.kind {
        Kind::String => quoted(&row.value),
        Kind::Hash => {
            let field = |(name, value)| format!("{}: {}", quoted(name), quoted(value));
            let fields = Fields::new(&row.value);
            let shown = Vec::from_iter(fields.iter().take(PREVIEW_FIELDS).map(field)).join(", ");
            format!("hash {{{shown}{}}}", if fields.len() > PREVIEW_FIELDS { ", ..." } else { "" })
        }
    };
    format!("{} = {value}{expiry}\n", quoted(&row.key))
}

/// `columns` are those that the check found, if there was one.
fn load(args: &Args, columns: Columns) -> Result<Summary> {
    let name = args.file.display();
    let mut source = Source::open(args, "loading").with_context(|| name.to_string())?;
    source.columns = columns;
    let stop = Stop::on_signal()?;
    let kept = Vec::from_iter(kept_beside(&args.file).iter().map(|it| it.1.display().to_string()));
    if !kept.is_empty() {
        let earlier = || format!("earlier dumps are kept as {},", kept.join(", "));
        source.notes.add(earlier, "and may have keys that were lost before this one was made");
    }
    let guests = args.membership.join()?;
    let outset = Outset::note(&args.membership)?;
    // They would bring back what was spent or erased since, and the ledger would take that for news.
    let is_old = !args.ledger_keys && source.rows.predates(outset.status.era);
    let restorable = if is_old { &outset.status.restorable_prefixes[..] } else { &[] };
    let (spared, mut left_out) = (Spared::default(), 0);
    let live = match args.overwrite || args.reading.as_written {
        _ if args.if_absent => Live::Keep,
        true => Live::Overwrite,
        false => Live::Spare(&spared),
    };
    let counts = thread::scope(|scope| {
        let (mut feeders, mut streams) = (Vec::new(), Vec::new());
        for store in &guests.0 {
            let (sender, batches) = mpsc::sync_channel(QUEUED_BATCHES);
            feeders.push(Feeder { sender, batch: Batch::default() });
            let census = Census::new(guests.0.len());
            streams.push(scope.spawn(|| writer::run(store, batches, live, census)));
        }
        source.bar.reset_elapsed();
        let mut dealer = Dealer { feeders, rate: args.rate, due: Instant::now() };
        let go_on = || (!stop.is_requested()).then_some(()).context("interrupted");
        let dealt = source.read(true, |number, row| {
            go_on()?;
            let is_restorable = restorable.iter().any(|it| row.key.starts_with(it.as_bytes()));
            left_out += u64::from(is_restorable);
            if is_restorable { Ok(()) } else { dealer.deal(number, row) }
        });
        let flushed = dealer.flush();
        drop(dealer);
        let counts = join_all(streams).context("the file is only partly loaded")?;
        let count = source.progress.rows;
        // The signal may have ended the program that writes the input, which then only seems whole.
        dealt
            .and(flushed)
            .and_then(|()| go_on())
            .with_context(|| format!("only the first {count} rows were loaded: {name}"))?;
        ensure!(
            outset.has_kept_writes()?,
            "data was lost or put out of reach while the load ran, or still is; run it again"
        );
        Ok(counts)
    })?;
    if left_out > 0 {
        note(format!(
            "{left_out} keys were left for `hotshard restore`, since a ledger has followed them; --ledger-keys loads them too"
        ));
        (source.progress.rows, source.skipped) =
            (source.progress.rows - left_out, source.skipped + left_out);
    }
    if !args.reading.skip_missing {
        spared.refuse().with_context(|| name.to_string())?;
    }
    Ok(source.summary(counts))
}

/// Gives each row to the stream that its key belongs to, which keeps a key's rows in order.
struct Dealer {
    feeders: Vec<Feeder>,
    rate: Option<NonZeroU64>,
    /// With a rate, when the rows so far may have gone out.
    due: Instant,
}

struct Feeder {
    sender: SyncSender<Batch>,
    batch: Batch,
}

impl Feeder {
    fn flush(&mut self) -> Result<()> {
        if self.batch.weight() == 0 {
            return Ok(());
        }
        self.sender.send(self.batch.take()).ok().context("a stream has stopped")
    }
}

impl Dealer {
    fn deal(&mut self, number: u64, row: &Row) -> Result<()> {
        let (hash, count) = (Census::hash(&row.key), self.feeders.len());
        let feeder = &mut self.feeders[(hash >> 32) as usize % count];
        feeder.batch.push(hash, row);
        if feeder.batch.weight() >= BATCH_BYTES {
            feeder.flush()?;
        }
        if let Some(rate) = self.rate.map(NonZeroU64::get)
            && number.is_multiple_of(rate.div_ceil(PACE_STEPS))
        {
            self.flush()?;
            let (now, rows) = (Instant::now(), rate.div_ceil(PACE_STEPS));
            self.due = self.due.max(now - MOST_CREDIT);
            self.due += Duration::from_secs_f64(rows as f64 / rate as f64);
            thread::sleep(self.due.saturating_duration_since(now));
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.feeders.iter_mut().try_for_each(Feeder::flush)
    }
}
