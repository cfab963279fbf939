//! Coordinators' disks that can be slowed, by standing in for the C library's syncs.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

pub struct SlowDisks {
    folder: TempDir,
}

impl SlowDisks {
    pub fn build() -> Result<Self> {
        Ok(Self { folder: compile("slow_disk", include_str!("slow_disk.c"))? })
    }

    /// A command that runs the rest of its arguments on that coordinator's disk.
    pub fn prefix(&self, coordinator: usize) -> [String; 3] {
        let folder = self.folder.path().display();
        let library = format!("LD_PRELOAD={folder}/slow_disk.so");
        ["env".to_owned(), library, format!("SYNC_DELAY={folder}/{coordinator}")]
    }

    pub fn set(&self, coordinator: usize, delay: Duration) -> Result<()> {
        Ok(fs::write(
            self.folder.path().join(coordinator.to_string()),
            delay.as_millis().to_string(),
        )?)
    }
}

/// A folder with the library `NAME.so`.
pub(super) fn compile(name: &str, source: &str) -> Result<TempDir> {
    let folder = TempDir::new()?;
    fs::write(folder.path().join("source.c"), source)?;
    let mut cc = Command::new("cc");
    cc.current_dir(&folder).args(["-shared", "-fPIC", "source.c", "-o", &format!("{name}.so")]);
    ensure!(cc.status().context("cannot run cc")?.success(), "cannot build {name}.so");
    Ok(folder)
}
