//! The files of a load, read one after another.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result};
use indicatif::ProgressBar;

use super::census::Counts;
use super::summary::Summary;
use super::{Progress, progress_bar};
use crate::files::{self, Columns, Empty, Notes, Options, Row, Rows};
use crate::output::note;
use crate::stdio;

const ROWS_BETWEEN_UPDATES: u64 = 4096;
const CHECK_THREADS: usize = 8;

pub struct Source<'a> {
    pub files: &'a [PathBuf],
    options: &'a Options,
    pub notes: Notes,
    /// What the check has found, and the rows so far.
    columns: Columns,
    /// The rows that were left out. They are not in `progress`.
    pub skipped: u64,
    pub progress: Progress,
    pub rows_between_updates: u64,
}

impl<'a> Source<'a> {
    pub fn new(files: &'a [PathBuf], options: &'a Options, notes: Notes) -> Self {
        let (columns, skipped, progress) = Default::default();
        let rows_between_updates = ROWS_BETWEEN_UPDATES;
        Self { files, options, notes, columns, skipped, progress, rows_between_updates }
    }

    fn bar(&self, verb: &'static str) -> Result<ProgressBar> {
        progress_bar(verb, self.files.iter().map(|path| length(path)).sum())
    }

    /// `None` for one of several files that is empty, as a part with no rows is.
    fn open(
        &self,
        path: &Path,
        notes: &mut Notes,
        bar: &ProgressBar,
    ) -> Result<Option<Box<dyn Rows>>> {
        let rows = match path == Path::new("-") {
            true => files::open(stdio::as_file(io::stdin())?, path, self.options, notes),
            false => files::open_path(path, self.options, notes, bar),
        };
        match rows {
            Err(error) if error.is::<Empty>() && self.files.len() > 1 => Ok(None),
            rows => rows.map(Some),
        }
    }

    /// Reads all files but pipes, on several threads. The load that follows prints the notes.
    pub fn check(&mut self) -> Result<()> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(CHECK_THREADS);
        let (bar, next) = (self.bar("checking")?, AtomicUsize::new(0));
        let work = || {
            let mut all = Columns::default();
            while let nth = next.fetch_add(1, Ordering::Relaxed)
                && let Some(path) = self.files.get(nth)
            {
                let found = self.check_file(path, threads.div_ceil(self.files.len()), &bar);
                all = all.merge(found.map_err(|error| {
                    next.store(self.files.len(), Ordering::Relaxed);
                    (nth, error.context(path.display().to_string()))
                })?);
            }
            Ok(all)
        };
        let mut found: Vec<Result<_, (usize, anyhow::Error)>> = thread::scope(|scope| {
            let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
            workers.into_iter().map(|it| it.join().expect("no file causes a panic")).collect()
        });
        found.sort_by_key(|result| result.as_ref().err().map(|(nth, _)| *nth));
        let merge = |all: Columns, more: Result<_, _>| more.map(|more| all.merge(more));
        self.columns = found.into_iter().try_fold(Columns::default(), merge).map_err(|it| it.1)?;
        Ok(())
    }

    fn check_file(&self, path: &Path, threads: usize, bar: &ProgressBar) -> Result<Columns> {
        // A pipe can be read only once.
        if path == Path::new("-") || path.exists() && !path.is_file() {
            return Ok(Columns::default());
        }
        if let Some(columns) = files::parts::check(path, threads as u64, self.options, bar) {
            return Ok(columns);
        }
        let rows = self.open(path, &mut Notes::default(), bar)?;
        rows.map_or_else(|| Ok(Columns::default()), |mut rows| Columns::of(&mut *rows))
    }

    /// Gives each row to `take`, with its file's index and its number among all rows, from 1.
    pub fn read(
        &mut self,
        verb: &'static str,
        mut take: impl FnMut(usize, u64, &Row) -> Result<()>,
    ) -> Result<()> {
        let (bar, mut notes) = (self.bar(verb)?, std::mem::take(&mut self.notes));
        for (nth, path) in self.files.iter().enumerate() {
            notes.file = (self.files.len() > 1).then(|| path.clone());
            self.read_file(path, &mut notes, &bar, |number, row| take(nth, number, row))
                .with_context(|| path.display().to_string())?;
        }
        notes.file = None;
        self.notes = notes;
        Ok(())
    }

    fn read_file(
        &mut self,
        path: &Path,
        notes: &mut Notes,
        bar: &ProgressBar,
        mut take: impl FnMut(u64, &Row) -> Result<()>,
    ) -> Result<()> {
        let Some(mut rows) = self.open(path, notes, bar)? else {
            notes.add(|| "the file".into(), "is empty");
            return Ok(());
        };
        loop {
            let row = rows.next_row(notes);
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

fn length(path: &Path) -> Option<u64> {
    path.metadata().ok().filter(|metadata| metadata.is_file()).map(|metadata| metadata.len())
}
