//! `hotshard load`: fills the store from files.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_client::{Expiry, Fields, Kind, Store};
use hotshard_control::{Era, Status};
use hotshard_format::ids::MapVersion;

use super::backup::kept_beside;
use super::census::{Census, Fate};
use super::in_doubt::InDoubt;
use super::losses::{Outset, persist};
use super::pace::Pace;
use super::receipts::{self, Receipt, Verdict};
use super::source::Source;
use super::spared::Spared;
use super::summary::{Summary, plural};
use super::writer::{self, Batch, Live};
use super::{Membership, join_all};
use crate::files::label::OtherParts;
use crate::files::{self, Notes, Row, quoted};
use crate::output::{Output, note};
use crate::signals::Stop;

const BATCH_BYTES: usize = 256 << 10;
const QUEUED_BATCHES: usize = 16;
/// With `--rate`, how much of a second's rows go out together.
const PACE_STEPS: u64 = 1000;
/// At most what a key takes in one replica besides its row: a record's head, an entry in the log, and a slot.
const KEY_OVERHEAD: u64 = 160;
const LOOK_FOR_LEDGERS: Duration = Duration::from_millis(100);
const PREVIEW_ROWS: u64 = 10;
const PREVIEW_FIELDS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// CSV, JSON Lines, Parquet or dumps, plain or in gzip or zstd, or folders of them; - for standard input
    #[arg(value_name = "PATH", required = true)]
    paths: Vec<PathBuf>,
    /// Leave keys that exist as they are, so that a restore overwrites no live write
    #[arg(long, conflicts_with = "merge")]
    if_absent: bool,
    /// Store a row even if it takes an expiry or a field from a live key by leaving it blank, or
    /// replaces a counter with a value like 1200.0
    #[arg(long, conflicts_with = "if_absent")]
    overwrite: bool,
    /// From a dump, also store the keys that a ledger has followed, which undoes their spends and deletes
    #[arg(long)]
    ledger_keys: bool,
    /// Only check the files and show their first rows. Needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// Do not read all files before loading them. A fault then stops the load part way
    #[arg(long, conflicts_with = "dry_run")]
    no_check: bool,
    /// The most keys to load each second, to spare a cluster that is serving traffic
    #[arg(long, value_name = "KEYS")]
    rate: Option<NonZeroU64>,
    /// Load only some parts of a dump, while other hosts load the rest, and leave a receipt in this folder
    #[arg(long, value_name = "FOLDER", conflicts_with = "dry_run")]
    receipts: Option<PathBuf>,
    /// Load nothing. Take the paths for receipts or folders of them, and fail unless the whole dump is loaded
    #[arg(long, conflicts_with_all = ["dry_run", "receipts"])]
    verify: bool,
    #[command(flatten)]
    membership: Membership,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    reading: files::Options,
}

pub fn run(args: Args) -> Result<()> {
    if args.verify {
        let outset = Outset::note(&args.membership)?;
        let verdict = Verdict::reach(&args.paths, &outset, args.reading.parts_within)?;
        return args.output.report(&verdict, verdict.text());
    }
    let (start, mut notes) = (Instant::now(), Notes::default());
    let files = files::folders::files(&args.paths, &args.reading, &mut notes)?;
    let mut source = Source::new(&files, &args.reading, notes);
    source.other_parts = match args.receipts {
        Some(_) => OtherParts::Elsewhere,
        None if files.len() > 1 || files != args.paths => OtherParts::Needed,
        None => OtherParts::Noted,
    };
    if args.dry_run {
        let (summary, preview) = dry_run(source, args.if_absent)?;
        let summary = summary.timed(start.elapsed());
        return args.output.report(&summary, preview + &summary.of_check(args.if_absent));
    }
    // A missing cluster should not come to light only after a long check.
    args.membership.target.access()?;
    args.receipts.as_deref().map(receipts::prepare).transpose()?;
    if !args.no_check {
        source.check().context("nothing was loaded")?;
        if args.receipts.is_some() && !source.has_pipe() {
            receipts::parts(source.signs()).context("nothing was loaded")?;
        }
    }
    let summary = load(&args, source)?.timed(start.elapsed());
    args.output.report(&summary, summary.of_load(args.if_absent))
}

/// Tells what loading the files into an empty store would do, and gives their first rows as text.
fn dry_run(mut source: Source, if_absent: bool) -> Result<(Summary, String)> {
    let (mut census, mut preview) = (Census::new(1), String::new());
    source.read("checking", |_, number, row| {
        if number <= PREVIEW_ROWS {
            preview += &describe(row);
        }
        let hash = Census::hash(&row.key);
        census.add(
            hash,
            if if_absent && census.has(hash) { Fate::Existed } else { Fate::of_storing(row) },
        );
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
        _ if row.deletes() => return format!("{} is deleted\n", quoted(&row.key)),
        Kind::String => quoted(&row.value),
        kind => {
            let field = |(name, value)| match kind {
                Kind::Set => quoted(name),
                _ => format!("{}: {}", quoted(name), quoted(value)),
            };
            let fields = Fields::new(&row.value);
            let shown = Vec::from_iter(fields.iter().take(PREVIEW_FIELDS).map(field)).join(", ");
            let more = if fields.len() > PREVIEW_FIELDS { ", ..." } else { "" };
            format!("{} {{{shown}{more}}}", kind.name())
        }
    };
    format!("{} = {value}{expiry}\n", quoted(&row.key))
}

/// The keys that tables may grow for before those have come. A load that may not fit names none, so that no
/// room goes to the slots of keys that are refused.
fn announcement(args: &Args, source: &Source) -> Option<u64> {
    let client = args.rate.is_none().then(|| args.membership.target.access().ok())??.client();
    let (status, (mut keys, mut bytes)) = (client.status().ok()?.status, source.size());
    // The parts of a dump are about alike.
    if let Some(own) = args.receipts.as_ref().and_then(|_| receipts::parts(source.signs()).ok()) {
        [keys, bytes] = [keys, bytes].map(|it| it * u64::from(own[0].parts) / own.len() as u64);
    }
    let used = status.pool_used_bytes + 2 * (bytes + keys * KEY_OVERHEAD);
    Some(if used <= status.pool_bytes / 4 * 3 { keys } else { 0 })
}

fn load(args: &Args, mut source: Source) -> Result<Summary> {
    let stop = Stop::on_signal()?;
    source.rows_between_updates =
        source.rows_between_updates.min(args.rate.map_or(u64::MAX, u64::from));
    let kept = source.files.iter().flat_map(|file| kept_beside(file));
    let kept = Vec::from_iter(kept.map(|it| it.1.display().to_string()));
    if !kept.is_empty() {
        let earlier = || format!("earlier dumps are kept as {},", kept.join(", "));
        source.notes.add(earlier, "and may have keys that were lost before this one was made");
    }
    let guests = args.membership.join(announcement(args, &source))?;
    let outset = Outset::note(&args.membership)?;
    ensure!(
        outset.status.era.is_some() && outset.status.unreadable == 0,
        "nothing was loaded, since data is being given up, or still is lost or out of reach. See \
         `hotshard status`; after a loss, run `hotshard accept-loss` and any `hotshard restore` first"
    );
    let mut ledger_keys = LedgerKeys::new(&outset.status, &guests.0[0])?;
    let (spared, in_doubt) = (Spared::default(), InDoubt::default());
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
            streams.push(scope.spawn(|| writer::run(store, batches, live, &in_doubt, census)));
        }
        let mut dealer = Dealer { feeders, pace: args.rate.map(Pace::new) };
        let go_on = || (!stop.is_requested()).then_some(()).context("interrupted");
        let mut lookout =
            Lookout { store: &guests.0[0], since: outset.status.map_version, looked: None };
        let dealt = source.read("loading", |file, number, row| {
            go_on()?;
            let is_old = !args.ledger_keys && row.predates(outset.status.era);
            if is_old {
                lookout.meet_old_row()?;
            }
            let is_left_out = !args.ledger_keys && ledger_keys.leave_out(row);
            if is_left_out {
                Ok(())
            } else {
                dealer.deal(file, number, row, is_old.then_some(lookout.since))
            }
        });
        let flushed = lookout.look().and_then(|()| dealer.flush());
        drop(dealer);
        let counts = join_all(streams);
        lookout.look()?;
        let counts = counts.context("the file is only partly loaded")?;
        let count = source.progress.rows;
        // The signal may have ended the program that writes the input, which then only seems whole.
        dealt
            .and(flushed)
            .and_then(|()| go_on())
            .with_context(|| format!("only the first {count} rows were loaded"))?;
        ensure!(
            outset.has_kept_writes()?,
            "data was lost or put out of reach while the load ran, or still is; run it again"
        );
        Ok(counts)
    });
    let spared = spared.report(source.files, args.reading.skip_missing, &mut source.notes);
    source.notes.fresh().iter().for_each(note);
    let counts = counts.and_then(|counts| spared.map(|()| counts));
    // No other failure may hide these rows, since it would be taken as a reason to load them again.
    let counts = match (counts, in_doubt.refuse()) {
        (Err(error), Err(doubt)) => bail!("{error:#}. Also, {doubt}"),
        (counts, doubt) => doubt.and(counts)?,
    };
    let left_out = ledger_keys.report(args.if_absent, &mut source.notes)?;
    if let Some(folder) = &args.receipts {
        Receipt::new(outset.status.era, source.signs(), source.progress.rows)
            .and_then(|receipt| receipt.leave_in(folder))
            .context("all rows were loaded, but there is no receipt")?;
    }
    source.progress.rows -= left_out;
    Ok(source.summary(counts).with_ledger_keys(left_out))
}

/// The rows of dumps that would bring back what was spent or erased since, which a ledger would take for news.
/// A dump of the present era has them too, since a loss that ends by itself begins no other.
struct LedgerKeys {
    era: Option<Era>,
    /// The prefixes whose past a ledger knows, beyond this era and within it.
    restorable: Vec<Vec<u8>>,
    followed: Vec<Vec<u8>>,
    /// How many were left out of dumps of other eras, and of this one.
    old: u64,
    recent: u64,
}

impl LedgerKeys {
    fn new(status: &Status, store: &Store) -> Result<Self> {
        let restorable = Vec::from_iter(status.restorable_prefixes.iter().cloned().map(Vec::from));
        let mut followed = persist(|| {
            let prefixes = store.with_map(|map| Vec::from_iter(map.feed.prefixes().cloned()));
            prefixes.context("this command's node does not answer")
        })?;
        followed.extend_from_slice(&restorable);
        Ok(Self { era: status.era, restorable, followed, old: 0, recent: 0 })
    }

    fn leave_out(&mut self, row: &Row) -> bool {
        let (prefixes, count) = match row.predates(self.era) {
            true => (&self.restorable, &mut self.old),
            false if row.era.is_some() => (&self.followed, &mut self.recent),
            false => return false,
        };
        let is_followed = prefixes.iter().any(|it| row.key.starts_with(it));
        *count += u64::from(is_followed);
        is_followed
    }

    /// Returns how many were left out. With nothing lost, a load that overwrites may be meant to set them back,
    /// so it must not pass for done.
    fn report(self, if_absent: bool, notes: &mut Notes) -> Result<u64> {
        let subject =
            |count| format!("left out {} that a ledger has followed,", plural(count, "key"));
        if self.old > 0 {
            notes.add(
                || subject(self.old),
                "which `hotshard restore` gives back; if the ledger's folder is lost, or it was retired, \
                 load them with --ledger-keys",
            );
        }
        if self.recent > 0 {
            let why =
                "since the dump would undo their spends and deletes; --ledger-keys loads them too";
            ensure!(if_absent, "{} {why}. All other rows were loaded", subject(self.recent));
            notes.add(|| subject(self.recent), why);
        }
        Ok(self.old + self.recent)
    }
}

/// Notices that keys have come to wait for a restore, as when a ledger joins a new cluster. Stewards then refuse
/// the old rows, and this says why.
struct Lookout<'a> {
    store: &'a Store,
    since: MapVersion,
    /// When it last looked for an old row's sake.
    looked: Option<Instant>,
}

impl Lookout<'_> {
    fn meet_old_row(&mut self) -> Result<()> {
        if self.looked.is_some_and(|at| at.elapsed() < LOOK_FOR_LEDGERS) {
            return Ok(());
        }
        self.looked = Some(Instant::now());
        self.look()
    }

    fn look(&self) -> Result<()> {
        let guarded =
            self.looked.and_then(|_| self.store.with_map(|map| map.feed.restores.guarded));
        ensure!(
            guarded <= Some(self.since),
            "the dump is only partly loaded, since a ledger's keys have come to wait for a restore; run \
             `hotshard restore`, and then this again"
        );
        Ok(())
    }
}

/// Gives each row to the stream that its key belongs to, which keeps a key's rows in order.
struct Dealer {
    feeders: Vec<Feeder>,
    pace: Option<Pace>,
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
    fn deal(
        &mut self,
        file: usize,
        number: u64,
        row: &Row,
        old_since: Option<MapVersion>,
    ) -> Result<()> {
        let (hash, count) = (Census::hash(&row.key), self.feeders.len());
        let feeder = &mut self.feeders[(hash >> 32) as usize % count];
        feeder.batch.push(hash, file, row, old_since);
        if feeder.batch.weight() >= BATCH_BYTES {
            feeder.flush()?;
        }
        if let Some(pace) = &mut self.pace
            && number.is_multiple_of(pace.step(PACE_STEPS))
        {
            self.feeders.iter_mut().try_for_each(Feeder::flush)?;
            pace.wait_after(pace.step(PACE_STEPS));
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.feeders.iter_mut().try_for_each(Feeder::flush)
    }
}
