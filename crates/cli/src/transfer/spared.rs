//! The rows that a load leaves out, because they would have harmed live keys.

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Result, bail};

use crate::files::Place;

/// Shared by a load's streams.
#[derive(Default)]
pub struct Spared(Mutex<Option<Cases>>);

struct Cases {
    rows: u64,
    /// The file and the place of the earliest, and the harm that it would have done.
    first: (usize, Place, String),
}

impl Spared {
    pub fn add(&self, file: usize, at: Place, harm: String) {
        let mut cases = self.0.lock().expect("nothing panics under the lock");
        *cases = Some(match cases.take() {
            Some(Cases { rows, first }) => {
                Cases { rows: rows + 1, first: first.min((file, at, harm)) }
            }
            None => Cases { rows: 1, first: (file, at, harm) },
        });
    }

    /// Fails if there are any.
    pub fn refuse(self, files: &[PathBuf]) -> Result<()> {
        match self.0.into_inner().expect("nothing panics under the lock") {
            None => Ok(()),
            Some(Cases { rows, first: (file, at, harm) }) => bail!(
                "{}: {at}: {harm}, or pass --overwrite if the row is meant, or --skip-missing to \
                 leave such keys as they are. Rows like this were not stored ({rows} in all), and \
                 all others were",
                files[file].display()
            ),
        }
    }
}
