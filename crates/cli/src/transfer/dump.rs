//! `hotshard dump`: copies every key of a live cluster into a file.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hotshard_client::{Done, Entry, Error, Job, Page, REQUEST_LIMIT, Store};
use hotshard_control::Era;
use hotshard_format::record::Record;
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;

use super::backup::Draft;
use super::census::{Census, Counts, Fate};
use super::losses::Outset;
use super::summary::Summary;
use super::{Membership, PAUSE, Progress, allow_retry, flush_and_wait, join_all};
use super::{pipeline, progress_bar};
use crate::files::Notes;
use crate::files::dump::Writer;
use crate::output::{Output, note};
use crate::signals::Stop;
use crate::stdio;

const PAGE_KEYS: u32 = 500;
/// How many shards each stream reads at once.
const PAGES_IN_FLIGHT: usize = 8;
const QUEUED_PAGES: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The file to write; - for standard output. An earlier dump is replaced only by a whole one,
    /// and is kept as FILE.kept-N if data may have been lost since
    file: PathBuf,
    /// Save only the keys that begin with this. Can be given several times
    #[arg(long, value_name = "TEXT")]
    prefix: Vec<OsString>,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    if args.file == Path::new("-") {
        ensure!(!io::stdout().is_terminal(), "a dump is binary; name a file or use a pipe");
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
        notes.add(earlier, "since data may have been lost after it was made");
    }
    notes.fresh().iter().for_each(note);
    Ok(summary.with_notes(notes))
}

fn dump(args: &Args, output: impl Write) -> Result<(Summary, Era)> {
    let (start, stop) = (Instant::now(), Stop::on_signal()?);
    let guests = args.membership.join()?;
    let outset = Outset::note(&args.membership)?;
    let era = outset.status.era.context(Error::DataLoss)?;
    let shards = Shards { count: guests.0[0].status().shards, next: AtomicU32::new(0) };
    let bar = progress_bar("dumping", Some(shards.count.into()))?;
    let mut writer = Writer::new(output, era)?;
    let (progress, counts) = thread::scope(|scope| {
        let (sender, pages) = mpsc::sync_channel(QUEUED_PAGES);
        let (shards, bar) = (&shards, &bar);
        let start = |(store, sender)| {
            let sieve = Sieve { prefixes: &args.prefix, census: Census::new(guests.0.len()) };
            scope.spawn(move || scan(store, shards, sieve, &sender, bar))
        };
        let senders = std::iter::repeat_n(sender, guests.0.len());
        let streams = guests.0.iter().zip(senders).map(start).collect();
        let written = write_pages(pages, &mut writer, bar, &stop);
        let scanned = join_all(streams);
        written.and_then(|progress| Ok((progress, scanned?)))
    })?;
    // A key that was lost and then given up fails no page.
    ensure!(outset.is_same_era()?, "data was lost while the dump ran");
    writer.finish()?;
    Ok((Summary::new(progress, counts).timed(start.elapsed()), era))
}

fn write_pages(
    pages: Receiver<Result<Vec<Entry>>>,
    writer: &mut Writer<impl Write>,
    bar: &ProgressBar,
    stop: &Stop,
) -> Result<Progress> {
    let mut progress = Progress::default();
    for page in pages {
        ensure!(!stop.is_requested(), "interrupted");
        for Entry { key, kind, value, expires } in page? {
            writer.add(Record { key: &key, kind, value: &value, expires, ..Record::default() })?;
            progress.add(&key, &value);
        }
        progress.show(bar);
    }
    Ok(progress)
}

/// Picks the keys that are to be saved, and counts them.
struct Sieve<'a> {
    prefixes: &'a [OsString],
    census: Census,
}

impl Sieve<'_> {
    fn pass(&mut self, mut entries: Vec<Entry>) -> Vec<Entry> {
        if !self.prefixes.is_empty() {
            let prefixes = self.prefixes.iter().map(|prefix| prefix.as_encoded_bytes());
            entries.retain(|entry| prefixes.clone().any(|prefix| entry.key.starts_with(prefix)));
        }
        entries.iter().for_each(|entry| self.census.add(Census::hash(&entry.key), Fate::Stored));
        entries
    }
}

/// Hands each shard to one stream.
struct Shards {
    count: u32,
    next: AtomicU32,
}

impl Shards {
    fn take(&self) -> Option<u32> {
        let after = |next| (next < self.count).then_some(next + 1);
        self.next.fetch_update(Ordering::Relaxed, Ordering::Relaxed, after).ok()
    }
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
    pages: &SyncSender<Result<Vec<Entry>>>,
    bar: &ProgressBar,
) -> Result<Counts> {
    let mut pipeline = pipeline(store);
    // By shard, which is also the request's token.
    let mut asked = FxHashMap::<u64, Bookmark>::default();
    let (mut due, mut results) = (Vec::new(), Vec::new());
    loop {
        while asked.len() + due.len() < PAGES_IN_FLIGHT
            && let Some(shard) = shards.take()
        {
            due.push((shard.into(), Bookmark::at(Page::cursor_of_shard(shard))));
        }
        if due.iter().any(|(_, bookmark)| bookmark.failing_since.is_some()) {
            thread::sleep(PAUSE);
        }
        for (shard, bookmark) in due.drain(..) {
            let job = Job::Scan { cursor: bookmark.cursor, count: PAGE_KEYS };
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
                    let entries = allowed.map(|()| Vec::new());
                    entries.with_context(|| format!("cannot read shard {shard}"))
                }
            };
            pages.send(entries).ok().context("the dump has stopped")?;
        }
    }
}
