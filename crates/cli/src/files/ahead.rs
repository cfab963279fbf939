//! Rows that other threads have parsed, since the one that gives them out would bound a load's speed.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};
use std::{thread, vec};

use anyhow::{Context, Result};
use indicatif::ProgressBar;

use super::{Notes, Options, Row, Rows, open_path};

/// About the memory that a run of a whole file's rows takes.
const RUN_BYTES: usize = 1 << 20;

/// A run of rows, whose keys and values share a buffer.
#[derive(Default)]
pub(super) struct Parsed {
    bytes: Vec<u8>,
    /// With [the bounds of its bytes](Row::append_to).
    rows: vec::IntoIter<(Row<'static>, [usize; 4])>,
    notes: Notes,
    /// How the input ends after these rows, if it does.
    pub end: Option<Result<()>>,
}

impl Parsed {
    /// Takes rows until they need `most` bytes.
    pub fn of(input: &mut dyn Rows, mut notes: Notes, most: usize) -> Self {
        let (mut bytes, mut rows, mut end) = (Vec::new(), Vec::new(), None);
        while end.is_none() && bytes.len() + size_of_val(&rows[..]) < most {
            match input.next_row(&mut notes) {
                Ok(Some(row)) => {
                    let (bounds, Row { kind, expiry, merges, gaps, era, .. }) =
                        (row.append_to(&mut bytes), row);
                    rows.push((Row { kind, expiry, merges, gaps, era, ..Row::default() }, bounds));
                }
                other => end = Some(other.map(drop)),
            }
        }
        Self { bytes, rows: rows.into_iter(), notes, end }
    }

    pub fn receive(parser: &Receiver<Result<Self>>) -> Result<Self> {
        parser.recv().context("a thread that reads the file has stopped")?
    }

    /// These rows, and then those of each `next` run, up to one that has an end.
    pub fn followed_by(self, next: impl FnMut() -> Result<Self> + 'static) -> Box<dyn Rows> {
        Box::new(Runs { parsed: self, next })
    }
}

struct Runs<F> {
    parsed: Parsed,
    next: F,
}

impl<F: FnMut() -> Result<Parsed>> Rows for Runs<F> {
    fn next_row(&mut self, notes: &mut Notes) -> Result<Option<Row<'_>>> {
        while self.parsed.rows.len() == 0 {
            if let Some(end) = &mut self.parsed.end {
                return std::mem::replace(end, Ok(())).map(|()| None);
            }
            self.parsed = (self.next)()?;
            notes.append(std::mem::take(&mut self.parsed.notes));
        }
        let Parsed { bytes, rows, .. } = &mut self.parsed;
        Ok(rows.next().map(|(row, [key, value, lasting, end])| Row {
            key: bytes[key..value].into(),
            value: bytes[value..lasting].into(),
            lasting: bytes[lasting..end].into(),
            ..row
        }))
    }
}

/// A file that cannot be cut into [parts](super::parts), and that a thread begins before its turn.
pub struct Ahead(Receiver<Result<Parsed>>);

impl Ahead {
    /// The thread waits while its rows take about `room` bytes.
    pub fn begin(path: &Path, options: &Options, room: usize, bar: &ProgressBar) -> Self {
        let (path, options, bar) = (path.to_owned(), options.clone(), bar.clone());
        let (sender, parser) = mpsc::sync_channel(room / RUN_BYTES);
        thread::spawn(move || {
            let mut notes = Notes::default();
            let mut input = match open_path(&path, &options, &mut notes, &bar) {
                Ok(input) => input,
                Err(error) => return drop(sender.send(Err(error))),
            };
            loop {
                let parsed = Parsed::of(&mut *input, std::mem::take(&mut notes), RUN_BYTES);
                let is_last = parsed.end.is_some();
                if sender.send(Ok(parsed)).is_err() || is_last {
                    return;
                }
            }
        });
        Self(parser)
    }

    /// Gives what [`open_path`] would have.
    pub fn open(self, notes: &mut Notes) -> Result<Box<dyn Rows>> {
        let mut first = Parsed::receive(&self.0)?;
        notes.append(std::mem::take(&mut first.notes));
        Ok(first.followed_by(move || Parsed::receive(&self.0)))
    }
}
