//! Puts a dump in place of the one before it.
//!
//! A dump supersedes an earlier one only if both are of one era. Otherwise the earlier one may hold
//! keys that the cluster has lost since, so it is kept beside the new one.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hotshard_control::Era;
use tempfile::NamedTempFile;

use crate::files::dump::{Earlier, KEPT};

/// A file that takes its place only once it is whole and on disk.
pub struct Draft {
    path: PathBuf,
    file: NamedTempFile,
}

impl Draft {
    pub fn new(path: &Path) -> Result<Self> {
        let mut path = path::absolute(path)?;
        if path.exists() {
            ensure!(path.is_file(), "it is not a regular file; use - to write to standard output");
            ensure!(
                Earlier::of(File::open(&path)?)? != Earlier::Other,
                "it exists and is not a dump"
            );
            path = path.canonicalize()?;
        }
        let folder = path.parent().context("it has no folder")?;
        Ok(Self { file: NamedTempFile::with_suffix_in(".partial", folder)?, path })
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Returns where the earlier dump is now, if it had to be kept.
    pub fn commit(self, era: Era) -> Result<Option<PathBuf>> {
        self.file().sync_all()?;
        let folder = File::open(self.path.parent().context("it has no folder")?)?;
        let kept = self.must_keep_earlier(era)?.then(|| keep(&self.path)).transpose()?;
        folder.sync_all()?;
        self.file.persist(&self.path)?;
        folder.sync_all()?;
        Ok(kept)
    }

    fn must_keep_earlier(&self, era: Era) -> Result<bool> {
        let earlier = match File::open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            opened => opened?,
        };
        Ok(![Earlier::Empty, Earlier::Dump(Some(era))].contains(&Earlier::of(earlier)?))
    }
}

/// Gives the dump a second name. Unlike a rename, a link can overwrite nothing.
fn keep(path: &Path) -> Result<PathBuf> {
    let last = kept_beside(path).last().map_or(0, |(number, _)| *number);
    let name = path.with_added_extension(format!("{KEPT}{}", last + 1));
    fs::hard_link(path, &name).with_context(|| {
        format!("the earlier dump may be from before a loss, and cannot be kept as {name:?}")
    })?;
    Ok(name)
}

/// The dumps that were kept when this one's name was used again, by number, the oldest first.
pub fn kept_beside(path: &Path) -> Vec<(u64, PathBuf)> {
    let Ok(path) = path.canonicalize() else { return Vec::new() };
    let files = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    let numbered = |other: PathBuf| {
        let number = other.extension()?.to_str()?.strip_prefix(KEPT)?.parse().ok()?;
        (other.file_stem() == path.file_name()).then_some((number, other))
    };
    let mut kept = Vec::from_iter(files.flatten().filter_map(|file| numbered(file.path())));
    kept.sort();
    kept
}
