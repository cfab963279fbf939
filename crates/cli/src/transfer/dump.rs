//! `hotshard dump`: copies every key of a live cluster into a file.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::iter::StepBy;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::{Done, Entry, Error, Job, Page, REQUEST_LIMIT, Store};
use hotshard_control::Era;
use hotshard_format::record::Record;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::backup::Draft;
use super::census::{Census, Counts, Fate};
use super::losses::Outset;
use super::pace::Pace;
use super::summary::Summary;
use super::{Membership, PAUSE, Progress, allow_retry, flush_and_wait, join_all};
use super::{pipeline, progress_bar, resp};
use crate::files::compression::{Packing, plain_name};
use crate::files::dump::Writer;
use crate::files::label::Label;
use crate::files::{self, Notes, extension, jsonl};
use crate::output::{Output, note};
use crate::signals::Stop;
use crate::{settings, stdio};

const PAGE_KEYS: u64 = 500;
/// With `--rate`, pages are so small that a second has this many.
const PACE_STEPS: u64 = 100;
/// How many shards each stream reads at once.
const PAGES_IN_FLIGHT: usize = 8;
const QUEUED_PAGES: usize = 16;

/// Names that promise what `dump` does not write.
const OTHER_FORMATS: [&str; 14] = [
    "csv", "tsv", "txt", "parquet", "orc", "avro", "xlsx", "rdb", "zip", "tar", "xz", "bz2", "lz4",
    "snappy",
];

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// Binary, with checksums
    Dump,
    /// JSON Lines, which other programs can read too
    Jsonl,
    /// Commands for `valkey-cli --pipe`
    Resp,
}

#[derive(clap::Args)]
pub struct Args {
    /// The file to write; - for standard output. An earlier dump is replaced only by a whole one,
    /// and is kept as FILE.kept-N if an older release made it or data may have been lost since. A name that ends in .gz or
    /// .zst is compressed
    file: PathBuf,
    /// The file's format [default: jsonl if it is named so, else dump]
    #[arg(long)]
    format: Option<Format>,
    /// Save only this one of N parts of the keys. Each part can be run, and run again, by itself
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = settings::part)]
    part: (NonZeroU32, NonZeroU32),
    /// The most keys to read each second, to spare a cluster that is serving traffic
    #[arg(long, value_name = "KEYS")]
    rate: Option<NonZeroU64>,
    /// Save only the keys that begin with this. Can be given several times
    #[arg(long, value_name = "TEXT")]
    prefix: Vec<OsString>,
    #[command(flatten)]
    slots: resp::Slots,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
}

impl Args {
    fn format(&self) -> Result<Format> {
        let kind = extension(&plain_name(&self.file));
        match self.format {
            Some(format) => Ok(format),
            None if files::Format::named_by(&self.file) == files::Format::Jsonl => {
                Ok(Format::Jsonl)
            }
            None if OTHER_FORMATS.contains(&kind.as_str()) => bail!(
                "dump writes no .{kind} files. End the name in .jsonl for text that other programs \
                 can read, or in .dump for a backup, and add .gz or .zst to compress it"
            ),
            None => Ok(Format::Dump),
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let is_text = args.format()? == Format::Jsonl;
    args.slots.check(args.format()? == Format::Resp)?;
    if args.file == Path::new("-") {
        ensure!(
            is_text || !io::stdout().is_terminal(),
            "a dump is binary; name a file or use a pipe"
        );
        ensure!(!args.output.json, "--json needs standard output, so the dump must go to a file");
        let output = stdio::as_file(io::stdout()).context("cannot write to standard output")?;
        let (summary, _) = dump(&args, &output)?;
        if output.metadata()?.is_file() {
            output.sync_all()?;
        }
        note(summary.of_dump());
        return Ok(());
    }
    let start = Instant::now();
    let summary = to_file(&args)
        .with_context(|| format!("{} was not written", args.file.display()))?
        .timed(start.elapsed());
    args.output.report(&summary, summary.of_dump())
}

fn to_file(args: &Args) -> Result<Summary> {
    let draft = Draft::new(&args.file)?;
    let (summary, era) = dump(args, draft.file())?;
    let mut notes = Notes::default();
    if let Some(kept) = draft.commit(era)? {
        let earlier = || format!("the earlier dump is kept as {},", kept.display());
        notes.add(
            earlier,
            "since it is from another cluster or release, or data may have been lost after it was made",
        );
    }
    notes.fresh().iter().for_each(note);
    Ok(summary.with_notes(notes))
}

fn dump(args: &Args, output: impl Write) -> Result<(Summary, Era)> {
    let (start, stop) = (Instant::now(), Stop::on_signal()?);
    let guests = args.membership.join(None)?;
    let outset = Outset::note(&args.membership)?;
    let era = outset.status.era.context(Error::DataLoss)?;
    let (pace, (part, parts)) = (args.rate.map(Pace::new), args.part);
    let all = (part.get() - 1..guests.0[0].status().shards).step_by(parts.get() as usize);
    let bar = progress_bar("dumping", Some(all.len() as u64))?;
    let page_keys = pace.as_ref().map_or(PAGE_KEYS, |it| it.step(PACE_STEPS).min(PAGE_KEYS)) as u32;
    let shards = Shards { left: Mutex::new(all), page_keys };
    let mut output = Packing::new(output, &args.file)?;
    let prefixes = args.prefix.iter().map(|it| it.as_encoded_bytes().to_vec()).collect();
    let label = Label { era, part: part.get(), parts: parts.get(), began: files::now(), prefixes };
    let mut writer = match args.format()? {
        Format::Dump => Sink::Dump(Writer::new(output.writer(), label)?),
        Format::Jsonl => Sink::Jsonl(jsonl::dump::Writer::new(output.writer(), label)),
        Format::Resp => Sink::Resp(io::BufWriter::new(output.writer())),
    };
    let (progress, counts) = thread::scope(|scope| {
        let (sender, pages) = mpsc::sync_channel(QUEUED_PAGES);
        let (shards, bar) = (&shards, &bar);
        let start = |(store, sender)| {
            let sieve = Sieve {
                prefixes: &args.prefix,
                slots: &args.slots,
                census: Census::new(guests.0.len()),
            };
            scope.spawn(move || scan(store, shards, sieve, &sender, bar))
        };
        let senders = std::iter::repeat_n(sender, guests.0.len());
        let streams = guests.0.iter().zip(senders).map(start).collect();
        let written = write_pages(pages, &mut writer, pace, bar, &stop);
        let scanned = join_all(streams);
        written.and_then(|progress| Ok((progress, scanned?)))
    })?;
    // A key that was lost and then given up fails no page.
    ensure!(outset.is_same_era()?, "data was lost while the dump ran");
    writer.finish()?;
    output.finish()?;
    Ok((Summary::new(progress, counts).timed(start.elapsed()), era))
}

enum Sink<W: Write> {
    Dump(Writer<W>),
    Jsonl(jsonl::dump::Writer<W>),
    Resp(io::BufWriter<W>),
}

impl<W: Write> Sink<W> {
    fn add(&mut self, record: Record) -> io::Result<()> {
        match self {
            Self::Dump(writer) => writer.add(record),
            Self::Jsonl(writer) => writer.add(record),
            Self::Resp(output) => {
                output.write_all(&resp::commands(record.key, Some(record.content())))
            }
        }
    }

    fn finish(self) -> io::Result<()> {
        match self {
            Self::Dump(writer) => writer.finish(),
            Self::Jsonl(writer) => writer.finish(),
            Self::Resp(mut output) => output.flush(),
        }
    }
}

/// What is to be saved of a page, and how many keys it had.
#[derive(Default)]
struct Sifted {
    entries: Vec<Entry>,
    read: u64,
}

fn write_pages(
    pages: Receiver<Result<Sifted>>,
    writer: &mut Sink<impl Write>,
    mut pace: Option<Pace>,
    bar: &ProgressBar,
    stop: &Stop,
) -> Result<Progress> {
    let mut progress = Progress::default();
    for page in pages {
        ensure!(!stop.is_requested(), "interrupted");
        let Sifted { entries, read } = page?;
        for Entry { key, kind, value, expires } in entries {
            writer.add(Record { key: &key, kind, value: &value, expires, ..Record::default() })?;
            progress.add(&key, &value);
        }
        progress.show(bar);
        pace.iter_mut().for_each(|pace| pace.wait_after(read));
    }
    Ok(progress)
}

/// Picks the keys that are to be saved, and counts them.
struct Sieve<'a> {
    prefixes: &'a [OsString],
    slots: &'a resp::Slots,
    census: Census,
}

impl Sieve<'_> {
    fn pass(&mut self, mut entries: Vec<Entry>) -> Sifted {
        let read = entries.len() as u64;
        if !self.prefixes.is_empty() {
            let prefixes = self.prefixes.iter().map(|prefix| prefix.as_encoded_bytes());
            entries.retain(|entry| prefixes.clone().any(|prefix| entry.key.starts_with(prefix)));
        }
        entries.retain(|entry| self.slots.has(&entry.key));
        entries.iter().for_each(|entry| self.census.add(Census::hash(&entry.key), Fate::Stored));
        Sifted { entries, read }
    }
}

/// Hands each shard to one stream.
struct Shards {
    left: Mutex<StepBy<Range<u32>>>,
    page_keys: u32,
}

/// The next page of a shard, and since when it has been failing.
struct Bookmark {
    cursor: u64,
    failing_since: Option<Instant>,
}

impl Bookmark {
    fn at(cursor: u64) -> Self {
        Self { cursor, failing_since: None }
    }
}

/// Sends the pages of as many shards as it can get. It stops early only when nobody is listening.
fn scan(
    store: &Store,
    shards: &Shards,
    mut sieve: Sieve,
    pages: &SyncSender<Result<Sifted>>,
    bar: &ProgressBar,
) -> Result<Counts> {
    let mut pipeline = pipeline(store);
    // By shard, which is also the request's token.
    let mut asked = FxHashMap::<u64, Bookmark>::default();
    let (mut due, mut results) = (Vec::new(), Vec::new());
    loop {
        while asked.len() + due.len() < PAGES_IN_FLIGHT
            && let Some(shard) = shards.left.lock().next()
        {
            due.push((shard.into(), Bookmark::at(Page::cursor_of_shard(shard))));
        }
        if due.iter().any(|(_, bookmark)| bookmark.failing_since.is_some()) {
            thread::sleep(PAUSE);
        }
        for (shard, bookmark) in due.drain(..) {
            let job = Job::Scan { cursor: bookmark.cursor, count: shards.page_keys };
            pipeline.submit(shard, job, REQUEST_LIMIT);
            asked.insert(shard, bookmark);
        }
        if asked.is_empty() {
            return Ok(sieve.census.counts());
        }
        flush_and_wait(&mut pipeline);
        pipeline.drain(&mut results);
        for (shard, done) in results.drain(..) {
            let (Done::Scan(result), Some(mut bookmark)) = (done, asked.remove(&shard)) else {
                unreachable!("only scans are submitted")
            };
            let entries = match result {
                Ok(Page { entries, cursor }) => {
                    bar.inc((cursor == 0).into());
                    due.extend((cursor != 0).then(|| (shard, Bookmark::at(cursor))));
                    Ok(sieve.pass(entries))
                }
                Err(error) => {
                    let allowed = allow_retry(error, &mut bookmark.failing_since);
                    due.push((shard, bookmark));
                    let entries = allowed.map(|()| Sifted::default());
                    entries.with_context(|| format!("cannot read shard {shard}"))
                }
            };
            pages.send(entries).ok().context("the dump has stopped")?;
        }
    }
}
