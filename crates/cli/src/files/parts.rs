//! Reads a text file on several threads, since one would bound a load's speed.
//!
//! It is cut at line breaks. If one of those is inside a quoted field, the part before it has a quote
//! that is never closed. So when all parts pass the check, each begins with a row.

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};
use encoding_rs::{Encoding, UTF_8};
use indicatif::ProgressBar;

use super::ahead::Parsed;
use super::steady::{CHANGED, Stamp};
use super::{
    Columns, Format, MAX_ROW_BYTES, Notes, Options, Rows, buffered, csv, format, head, jsonl, peek,
    text,
};

/// About how long a part should be. A few for each thread are held in memory.
pub const PART_BYTES: u64 = 512 << 10;
/// A part that fails is tried again together with up to this many that follow it.
const MOST_JOINED: usize = 3;

/// The rows of a text, whose lines have numbers.
pub trait Lines: Rows {
    /// The number of the line after the last that was read.
    fn next_line(&mut self) -> &mut u64;
}

/// A file that has passed the check in parts.
pub struct Parts {
    path: PathBuf,
    stamp: Option<Stamp>,
    options: Options,
    /// `None` for JSON Lines.
    shape: Option<csv::Shape>,
    /// Each part's bytes, and the lines before it.
    list: Vec<(Range<u64>, u64)>,
}

/// The file's columns, if every row is valid and in UTF-8. If not, reading it in order tells why.
pub fn check(
    path: &Path,
    (count, threads): (u64, usize),
    options: &Options,
    bar: &ProgressBar,
) -> Option<(Columns, Parts)> {
    let file = File::open(path).ok()?;
    let mut parts = Parts::new(path, &file, options).ok()?;
    let cuts = cuts(path, count).ok()?;
    let check_share = |first| {
        let mut columns = Columns::default();
        let share = cuts.windows(2).skip(first).step_by(threads);
        let share = share.inspect(|cut| bar.inc(cut[1].saturating_sub(cut[0])));
        let lines =
            Vec::from_iter(share.map(|cut| parts.check(&file, cut[0]..cut[1], &mut columns)));
        (columns, lines)
    };
    let (columns, lines): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let all = Vec::from_iter((0..threads).map(|nth| scope.spawn(move || check_share(nth))));
        all.into_iter().map(|thread| thread.join().ok()).collect::<Option<_>>()
    })?;
    let mut columns = columns.into_iter().fold(Columns::default(), Columns::merge);
    let (mut from, mut before) = (0, 0);
    while from + 1 < cuts.len() {
        let alone = lines[from % threads][from / threads].map(|lines| (from + 1, lines));
        let joined = |to| Some((to, parts.check(&file, cuts[from]..*cuts.get(to)?, &mut columns)?));
        let (to, lines) = alone.or_else(|| (from + 2..).take(MOST_JOINED).find_map(joined))?;
        parts.list.push((cuts[from]..cuts[to], before));
        (from, before) = (to, before + lines);
    }
    Some((columns, parts))
}

impl Parts {
    fn new(path: &Path, file: &File, options: &Options) -> Result<Self> {
        let stamp = Stamp::of(file.metadata());
        let shape = match format_in_utf8(path, options)? {
            Format::Jsonl => None,
            _ => Some(csv::Shape::find(
                head(&peek(text::decoded(file), MAX_ROW_BYTES as u64)?),
                options,
            )?),
        };
        Ok(Self { path: path.into(), stamp, options: options.clone(), shape, list: Vec::new() })
    }

    pub fn are_several(&self) -> bool {
        self.list.len() > 1
    }

    /// Parses the parts side by side, and gives out their rows in the file's order. `None` if threads would
    /// gain nothing, or the file has changed since its check.
    pub fn read(self, threads: usize, bar: &ProgressBar) -> Option<Box<dyn Rows>> {
        let (threads, parts) = (threads.min(self.list.len()), Arc::new(self));
        let file = Arc::new(File::open(&parts.path).ok()?);
        (threads > 1 && Stamp::of(file.metadata()) == parts.stamp).then_some(())?;
        let start = |first| {
            let ((sender, parser), parts, file) =
                (mpsc::sync_channel(1), parts.clone(), file.clone());
            let mut share = (first..parts.list.len()).step_by(threads);
            thread::spawn(move || share.all(|nth| sender.send(parts.parse(&file, nth)).is_ok()));
            parser
        };
        let (parsers, bar, mut next) = (Vec::from_iter((0..threads).map(start)), bar.clone(), 0);
        Some(Parsed::default().followed_by(move || {
            let (nth, (bytes, _)) = (next, &parts.list[next]);
            next += 1;
            bar.inc(bytes.end.saturating_sub(bytes.start));
            Parsed::receive(&parsers[nth % threads])
        }))
    }

    fn parse(&self, file: &File, nth: usize) -> Result<Parsed> {
        let mut notes = Notes::default();
        let mut rows = self.open(file, self.list[nth].clone(), &mut notes)?;
        let mut parsed = Parsed::of(&mut *rows, notes, usize::MAX);
        parsed.end.take_if(|end| end.is_ok() && nth + 1 < self.list.len());
        Ok(parsed)
    }

    /// The lines in these bytes, if all their rows are valid.
    fn check(&self, file: &File, bytes: Range<u64>, columns: &mut Columns) -> Option<u64> {
        let mut rows = self.open(file, (bytes, 1), &mut Notes::default()).ok()?;
        let found = Columns::of(&mut *rows).ok()?;
        *columns = std::mem::take(columns).merge(found);
        Some(*rows.next_line() - 2)
    }

    fn open(
        &self,
        file: &File,
        (bytes, before): (Range<u64>, u64),
        notes: &mut Notes,
    ) -> Result<Box<dyn Lines>> {
        // A blank line keeps a later part's first bytes from counting as a byte order mark.
        let lead: &[u8] = if bytes.start == 0 { b"" } else { b"\n" };
        let mut part = vec![0; bytes.end.saturating_sub(bytes.start) as usize];
        let read = file.read_exact_at(&mut part, bytes.start);
        anyhow::ensure!(Stamp::of(file.metadata()) == self.stamp, CHANGED);
        read.context("cannot read")?;
        let input = text::decoded(lead.chain(Cursor::new(part)));
        let mut rows: Box<dyn Lines> = match self.shape.clone() {
            None => Box::new(jsonl::Reader::new(buffered(input), &self.options)),
            Some(shape) => {
                let rows = csv::Reader::of_part(peek(input, 0)?, shape, &self.options);
                Box::new(if bytes.start == 0 { rows.past_header(notes)? } else { rows })
            }
        };
        *rows.next_line() = *rows.next_line() + before - lead.len() as u64;
        Ok(rows)
    }
}

fn format_in_utf8(path: &Path, options: &Options) -> Result<Format> {
    let input = peek(File::open(path)?, format::HEAD_BYTES)?;
    let chosen = options.format.or(Format::of_binary(head(&input))?);
    let is_text =
        matches!(chosen.unwrap_or_else(|| Format::named_by(path)), Format::Csv | Format::Jsonl);
    let marked = Encoding::for_bom(head(&input));
    anyhow::ensure!(is_text && marked.is_none_or(|(it, _)| it == UTF_8), "it cannot be cut");
    let input = peek(text::decoded(input), format::HEAD_BYTES)?;
    chosen.map_or_else(|| Format::of_text(head(&input), path), Ok)
}

/// Where the parts begin, and where the last one ends.
fn cuts(path: &Path, parts: u64) -> Result<Vec<u64>> {
    let mut file = BufReader::new(File::open(path)?);
    let length = file.get_ref().metadata()?.len();
    let mut cuts = vec![0];
    for part in 1..parts {
        let at = file.seek(SeekFrom::Start(length / parts * part))?;
        let rest = file.by_ref().take(MAX_ROW_BYTES as u64).skip_until(b'\n')?;
        anyhow::ensure!(rest < MAX_ROW_BYTES, "a line is too long");
        cuts.push(at + rest as u64);
    }
    cuts.push(length);
    Ok(cuts)
}
