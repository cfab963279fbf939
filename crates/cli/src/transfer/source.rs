//! The files of a load, read one after another.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;

use super::census::Counts;
use super::summary::Summary;
use super::{Progress, progress_bar};
use crate::files::ahead::Ahead;
use crate::files::label::{self, OtherParts, Sign};
use crate::files::parts::{self, PART_BYTES, Parts};
use crate::files::steady::{CHANGED, Stamp, Steady};
use crate::files::{self, Columns, Empty, Notes, Options, Row, Rows};
use crate::output::note;
use crate::stdio;

const ROWS_BETWEEN_UPDATES: u64 = 4096;
const MOST_THREADS: usize = 16;
/// The rows that are parsed ahead of their turn, of each file that a thread has begun.
const AHEAD_BYTES: usize = 32 << 20;

pub struct Source<'a> {
    pub files: &'a [PathBuf],
    options: &'a Options,
    pub notes: Notes,
    /// What the check has found, and the rows so far.
    columns: Columns,
    /// By index, the files that it has cut into parts.
    parts: BTreeMap<usize, Parts>,
    /// Those of the files before the check, if there was one.
    stamps: Vec<Option<Stamp>>,
    /// The rows that were left out. They are not in `progress`.
    pub skipped: u64,
    pub progress: Progress,
    pub rows_between_updates: u64,
    pub other_parts: OtherParts,
}

impl<'a> Source<'a> {
    pub fn new(files: &'a [PathBuf], options: &'a Options, notes: Notes) -> Self {
        let (columns, parts, stamps, skipped, progress, other_parts) = Default::default();
        let rows_between_updates = ROWS_BETWEEN_UPDATES;
        Self {
            files,
            options,
            notes,
            columns,
            parts,
            stamps,
            skipped,
            progress,
            rows_between_updates,
            other_parts,
        }
    }

    fn bar(&self, verb: &'static str) -> Result<ProgressBar> {
        progress_bar(verb, self.files.iter().map(|path| length(path)).sum())
    }

    /// `None` for one of several files that is empty, as a part with no rows is.
    fn open(
        &self,
        (path, begun): (&Path, Option<Ahead>),
        notes: &mut Notes,
        bar: &ProgressBar,
    ) -> Result<Option<Box<dyn Rows>>> {
        let rows = match begun {
            Some(ahead) => ahead.open(notes),
            None if path == Path::new("-") => {
                files::open(Steady::new(stdio::as_file(io::stdin())?), path, self.options, notes)
            }
            None => files::open_path(path, self.options, notes, bar),
        };
        match rows {
            Err(error) if error.is::<Empty>() && self.files.len() > 1 => Ok(None),
            rows => rows.map(Some),
        }
    }

    /// Reads all files but pipes, on several threads. The load that follows prints the notes.
    pub fn check(&mut self) -> Result<()> {
        self.stamps = self.files.iter().map(|path| Stamp::of(path.metadata())).collect();
        let (threads, bar, next) = (threads(), self.bar("checking")?, AtomicUsize::new(0));
        let work = || {
            let (mut all, mut cut) = (Columns::default(), Vec::new());
            while let nth = next.fetch_add(1, Ordering::Relaxed)
                && let Some(path) = self.files.get(nth)
            {
                let found = self.check_file(path, threads.div_ceil(self.files.len()), &bar);
                let (columns, parts) = found.map_err(|error| {
                    next.store(self.files.len(), Ordering::Relaxed);
                    (nth, error.context(path.display().to_string()))
                })?;
                all = all.merge(columns);
                cut.extend(parts.map(|parts| (nth, parts)));
            }
            Ok((all, cut))
        };
        let mut found: Vec<Result<_, (usize, anyhow::Error)>> = thread::scope(|scope| {
            let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            workers.into_iter().map(|it| it.join().expect("no file causes a panic")).collect()
        });
        found.sort_by_key(|result| result.as_ref().err().map(|(nth, _)| *nth));
        for result in found {
            let (columns, cut) = result.map_err(|it| it.1)?;
            self.columns = columns.merge(std::mem::take(&mut self.columns));
            self.parts.extend(cut);
        }
        match self.has_pipe() {
            true => Ok(()),
            false => self.check_dumps(&self.columns.signs, &mut Notes::default()),
        }
    }

    fn check_dumps(&self, signs: &[Sign], notes: &mut Notes) -> Result<()> {
        if self.options.as_written {
            Ok(())
        } else {
            label::check(signs, self.other_parts, self.options.parts_within, notes)
        }
    }

    /// About how many distinct keys the check has found to store, and the bytes of their rows.
    pub fn size(&self) -> (u64, u64) {
        (self.columns.keys.count(), self.columns.bytes)
    }

    fn check_file(
        &self,
        path: &Path,
        threads: usize,
        bar: &ProgressBar,
    ) -> Result<(Columns, Option<Parts>)> {
        if is_pipe(path) {
            return Ok(Default::default());
        }
        let count = length(path).unwrap_or(0).div_ceil(PART_BYTES);
        if let Some((columns, parts)) = parts::check(path, (count, threads), self.options, bar) {
            return Ok((columns, Some(parts).filter(Parts::are_several)));
        }
        let rows = self.open((path, None), &mut Notes::default(), bar)?;
        Ok((rows.map(|mut rows| Columns::of(&mut *rows)).transpose()?.unwrap_or_default(), None))
    }

    /// Gives each row to `take`, with its file's index and its number among all rows, from 1.
    pub fn read(
        &mut self,
        verb: &'static str,
        mut take: impl FnMut(usize, u64, &Row) -> Result<()>,
    ) -> Result<()> {
        let (bar, mut notes) = (self.bar(verb)?, std::mem::take(&mut self.notes));
        let mut ahead = BTreeMap::new();
        for (nth, path) in self.files.iter().enumerate() {
            self.begin_ahead(nth, &mut ahead, &bar);
            notes.file = (self.files.len() > 1).then(|| path.clone());
            self.read_file((nth, ahead.remove(&nth)), &mut notes, &bar, |number, row| {
                take(nth, number, row)
            })
            .with_context(|| path.display().to_string())?;
        }
        notes.file = None;
        self.columns.signs = std::mem::take(&mut notes.signs);
        self.check_dumps(&self.columns.signs, &mut notes)?;
        self.notes = notes;
        Ok(())
    }

    /// Those that the check has found, or once the files have been read, all.
    pub fn signs(&self) -> &[Sign] {
        &self.columns.signs
    }

    pub fn has_pipe(&self) -> bool {
        self.files.iter().any(|path| is_pipe(path))
    }

    /// Has a thread at work on each of the next few files, unless it is in parts or is a pipe.
    fn begin_ahead(&self, first: usize, ahead: &mut BTreeMap<usize, Ahead>, bar: &ProgressBar) {
        for (nth, path) in self.files.iter().enumerate().skip(first).take(threads() / 2) {
            if !self.parts.contains_key(&nth) && path != Path::new("-") && path.is_file() {
                let begin = || Ahead::begin(path, self.options, AHEAD_BYTES, bar);
                ahead.entry(nth).or_insert_with(begin);
            }
        }
    }

    fn read_file(
        &mut self,
        (nth, begun): (usize, Option<Ahead>),
        notes: &mut Notes,
        bar: &ProgressBar,
        mut take: impl FnMut(u64, &Row) -> Result<()>,
    ) -> Result<()> {
        let is_same = |stamp: &_| *stamp == Stamp::of(self.files[nth].metadata());
        ensure!(self.stamps.get(nth).is_none_or(is_same), CHANGED);
        let rows = match self.parts.remove(&nth).and_then(|it| it.read(threads() / 2, bar)) {
            None => self.open((&self.files[nth], begun), notes, bar)?,
            in_parts => in_parts,
        };
        let Some(mut rows) = rows else {
            notes.add(|| "the file".into(), "is empty");
            return Ok(());
        };
        let mut judged = 0;
        loop {
            let row = rows.next_row(notes);
            // A pipe has had no check, and the rows of a second dump must not be stored first.
            if std::mem::replace(&mut judged, notes.signs.len()) < judged
                && !self.options.as_written
            {
                label::refuse_overlap(&notes.signs)?;
            }
            notes.fresh().iter().for_each(|text| bar.suspend(|| note(text)));
            let Some(mut row) = row? else { return Ok(()) };
            self.columns.compare(&mut row);
            if row.is_skipped() {
                self.skipped += 1;
                continue;
            }
            if self.options.merge {
                row.merge();
            }
            take(self.progress.rows + 1, &row)?;
            self.progress.add(&row.key, &row.value);
            if self.progress.rows.is_multiple_of(self.rows_between_updates) {
                self.progress.show(bar);
            }
        }
    }

    pub fn summary(mut self, counts: Counts) -> Summary {
        let summary = Summary::new(self.progress, counts);
        if self.files.len() > 1 && summary.has_repeats() {
            self.notes.add(
                || "some keys have several rows;".into(),
                "files were read in the order given, and a folder's in the order of their names",
            );
        }
        self.notes.fresh().iter().for_each(note);
        summary.with_skipped(self.skipped).with_notes(self.notes)
    }
}

/// A pipe can be read only once.
fn is_pipe(path: &Path) -> bool {
    path == Path::new("-") || path.exists() && !path.is_file()
}

fn length(path: &Path) -> Option<u64> {
    path.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| metadata.len())
}

fn threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS)
}
