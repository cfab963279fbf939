//! The keys of which a load cannot tell whether it has stored their rows.

use std::io::{self, BufWriter};
use std::path::PathBuf;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use super::summary::plural;
use crate::files::{jsonl, quoted};

/// Shared by a load's streams.
#[derive(Default)]
pub struct InDoubt(Mutex<Vec<Vec<u8>>>);

impl InDoubt {
    pub fn add(&self, key: &[u8]) {
        self.0.lock().push(key.into());
    }

    /// Fails if there are any.
    pub fn refuse(self) -> Result<()> {
        let keys = self.0.into_inner();
        let Some(first) = keys.first() else { return Ok(()) };
        let list = match save(&keys) {
            Ok(path) => format!("Their keys are listed in {}", path.display()),
            Err(error) => format!("Their keys cannot be listed in a file: {error}"),
        };
        bail!(
            "it is not known what became of {}, such as that of {}. The load or a node was paused or cut \
             off, and each was either not stored, or stored and then changed by a client. Loading them \
             again would undo such changes. {list}",
            plural(keys.len() as u64, "row"),
            quoted(first)
        )
    }
}

fn save(keys: &[Vec<u8>]) -> io::Result<PathBuf> {
    let mut file = BufWriter::new(NamedTempFile::with_prefix("hotshard-in-doubt-")?);
    keys.iter().try_for_each(|key| jsonl::dump::write_key(&mut file, key))?;
    Ok(file.into_inner()?.keep()?.1)
}
