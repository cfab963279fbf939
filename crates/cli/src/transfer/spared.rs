//! The rows that a load leaves out, because they would have harmed live keys, and what others took from theirs.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use hotshard_format::record::Content;
use parking_lot::Mutex;

use crate::files::{Notes, Place, Row};

/// Shared by a load's streams.
#[derive(Default)]
pub struct Spared {
    cases: Mutex<Option<Cases>>,
    notes: Mutex<Notes>,
}

struct Cases {
    rows: u64,
    /// The file and the place of the earliest, and the harm that it would have done.
    first: (usize, Place, String),
}

impl Spared {
    pub fn add(&self, file: usize, at: Place, harm: String) {
        let mut cases = self.cases.lock();
        *cases = Some(match cases.take() {
            Some(Cases { rows, first }) => {
                Cases { rows: rows + 1, first: first.min((file, at, harm)) }
            }
            None => Cases { rows: 1, first: (file, at, harm) },
        });
    }

    pub fn note_loss(&self, row: &Row, live: Content<'_>) {
        row.note_loss(live, |subject, remark| self.notes.lock().add(|| subject, remark));
    }

    /// Fails if any row was left out, unless it `may_skip` them.
    pub fn report(self, files: &[PathBuf], may_skip: bool, notes: &mut Notes) -> Result<()> {
        notes.append(self.notes.into_inner());
        let Some(Cases { rows, first: (file, at, harm) }) = self.cases.into_inner() else {
            return Ok(());
        };
        let first = format!(
            "{}: {at}: {harm}, or pass --overwrite if the row is meant",
            files[file].display()
        );
        ensure!(
            may_skip,
            "{first}, or --skip-missing to leave such keys as they are. Rows like this were not stored \
             ({rows} in all), and all others were"
        );
        notes.add(|| format!("{first}. Rows like this ({rows} in all)"), "were not stored");
        Ok(())
    }
}
