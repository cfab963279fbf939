//! Disks that a power cut leaves with only what was synced, by standing in for the C library's syncs.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use tempfile::TempDir;

use super::slow_disks::compile;

pub struct Power(TempDir);

impl Power {
    pub fn build() -> Result<Self> {
        compile("power", include_str!("power.c")).map(Self)
    }

    /// A command that runs the rest of its arguments on such a disk.
    pub fn prefix(&self) -> [String; 3] {
        let folder = self.0.path().display();
        ["env".to_owned(), format!("LD_PRELOAD={folder}/power.so"), format!("SYNCED={folder}")]
    }

    /// Takes from a dead process's folder all that it had not synced.
    pub fn cut(&self, data: &Path) -> Result<()> {
        for file in fs::read_dir(data)? {
            let path = file?.path();
            match fs::copy(self.0.path().join(path.metadata()?.ino().to_string()), &path) {
                Err(error) if error.kind() == ErrorKind::NotFound => fs::remove_file(path)?,
                copied => drop(copied?),
            }
        }
        Ok(())
    }
}
