//! Reads the feed with no lock, so that no consumer can keep the ledger from reusing its log.
//!
//! The ledger may then overwrite what is being read. The checksums show that, and the read is made again.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;

use crate::feed::{Block, Head, LOG, Reader, witnessed};

/// What changes whenever the ledger stores something.
#[derive(Clone, Copy, PartialEq)]
struct Signs {
    synced: Option<u64>,
    written: Option<SystemTime>,
}

impl Signs {
    fn of(folder: &Path) -> Self {
        let written = fs::metadata(folder.join(LOG)).and_then(|it| it.modified()).ok();
        Self { synced: witnessed(folder), written }
    }
}

pub struct Onlooker {
    folder: PathBuf,
    /// It shows the feed as it was just after these signs.
    view: Option<(Reader, Signs)>,
}

impl Onlooker {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), view: None }
    }

    /// The present head. It leaves out a block that is yet to be synced, which a power cut would take back.
    pub fn head(&mut self) -> Result<Head> {
        self.view.take_if(|(_, signs)| *signs != Signs::of(&self.folder));
        self.read(|reader, signs| {
            let mut head = reader.head()?;
            head.blocks.end = head.blocks.end.min(signs.synced.unwrap_or(u64::MAX));
            Ok(head)
        })
    }

    pub fn block(&mut self, number: u64) -> Result<Option<(Block, u64)>> {
        self.read(|reader, _| reader.block(number))
    }

    /// An error counts only if the folder has stood still since the view was opened.
    fn read<T>(&mut self, read: impl Fn(&Reader, Signs) -> Result<T>) -> Result<T> {
        loop {
            let (signs, reader) = match self.view.take() {
                Some((reader, signs)) => (signs, Ok(reader)),
                None => (Signs::of(&self.folder), Reader::open_unlocked(&self.folder)),
            };
            let result = reader.and_then(|it| read(&self.view.insert((it, signs)).0, signs));
            if result.is_ok() || signs == Signs::of(&self.folder) {
                return result;
            }
            self.view = None;
        }
    }
}
